"""Drives a browser through WebDriver."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException, TimeoutException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

from .signer import ConsoleSigner

TIMEOUT_S = 60
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
RECORD_ERRORS = """
    window.pageErrors ??= [];
    for (const type of ["error", "unhandledrejection", "securitypolicyviolation"])
        addEventListener(type, (event) => pageErrors.push(String(event.message ?? event.reason ?? event.blockedURI)));
"""


def find_program(*names):
    return next(filter(None, map(shutil.which, names)), None) or pytest.skip(f"{names[0]} is not on PATH")


def start_chromium(download_directory):
    options = webdriver.ChromeOptions()
    options.enable_bidi = True
    options.binary_location = find_program("chromium")
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    options.add_experimental_option("prefs", {"download.default_directory": str(download_directory)})
    return webdriver.Chrome(options, webdriver.ChromeService(find_program("chromedriver")))


def start_firefox(download_directory):
    options = webdriver.FirefoxOptions()
    options.enable_bidi = True
    options.binary_location = find_program("firefox-esr", "firefox")
    options.add_argument("--headless")
    options.set_preference("network.dns.disabled", True)
    options.set_preference("browser.download.folderList", 2)
    options.set_preference("browser.download.dir", str(download_directory))
    options.set_preference("browser.download.alwaysOpenPanel", False)
    return webdriver.Firefox(options, webdriver.FirefoxService(find_program("geckodriver")))


def format_row_selector(command_id):
    return f"#commands tr:has(a[title='{command_id}'])"


class Page:
    def __init__(self, driver, download_directory):
        self.driver, self.download_directory = driver, download_directory
        self.run_script = driver.execute_script
        self.signers = []
        # Firefox reports a refused connection to another origin as an error, also if the page handles it.
        self.unreachable_urls: list[str] = []

    def open_url(self, url):
        self.driver.get(url)
        self.run_script(RECORD_ERRORS)

    def sign_in(self, deployment, name="operator-1"):
        self.open_url(f"{deployment.url}/#token={deployment.run_orbital('token', '--as', name).stdout.strip()}")
        self.expect_text("#identity", name)
        self.find_element("#commands")

    def pair_signer(self, deployment, name) -> ConsoleSigner:
        """Start `orbital console`, and keep the page's token and state."""
        self.signers.append(ConsoleSigner(deployment, name))
        self.run_script("location.hash += `&signer=${arguments[0]}`", self.signers[-1].parameter)
        self.wait_until(lambda: "signer=" not in self.driver.current_url, "the pairing")
        return self.signers[-1]

    def wait_until(self, get_result, description="a condition"):
        try:
            return WebDriverWait(self.driver, TIMEOUT_S, 0.1, [StaleElementReferenceException]).until(
                lambda _: get_result()
            )
        except TimeoutException:
            raise AssertionError(f"timed out on {description}; the page shows:\n{self.get_text('body')}") from None

    def find_element(self, selector):
        return self.wait_until(lambda: self.driver.find_element(By.CSS_SELECTOR, selector), selector)

    def list_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText ?? node.textContent)"
        return self.run_script(script, selector)

    def get_text(self, selector):
        return "\n".join(self.list_texts(selector))

    def expect_text(self, selector, expected):
        self.wait_until(lambda: expected in self.get_text(selector), f"{expected!r} in {selector}")

    def click_button(self, label, scope="body"):
        def find_button():
            buttons = self.driver.find_elements(By.CSS_SELECTOR, f"{scope} button:not([aria-disabled=true])")
            return next((button for button in buttons if button.text.startswith(label)), None)

        self.wait_until(find_button, f"button {label!r}").click()

    def submit_text(self, name, text):
        field = self.find_element(f"input[name={name}]")
        field.clear()
        field.send_keys(text, webdriver.Keys.ENTER)

    def select_option(self, name, label):
        Select(self.find_element(f"select[name='{name}']")).select_by_visible_text(label)

    def set_viewport(self, width, height):
        context = self.driver.current_window_handle
        self.driver.browsing_context.set_viewport(context=context, viewport={"width": width, "height": height})

    def press_key(self, key):
        webdriver.ActionChains(self.driver).send_keys(key).perform()

    def open_command(self, command_id):
        self.run_script("location.hash = `command=${arguments[0]}`", command_id)
        self.expect_text("#command h2", command_id[:12])

    def reload_page(self) -> None:
        self.driver.refresh()
        self.run_script(RECORD_ERRORS)

    def has_focus(self, selector: str) -> bool:
        return bool(self.run_script("return document.activeElement.matches(arguments[0])", selector))

    def tab_to(self, selector: str) -> None:
        self.wait_until(lambda: self.has_focus(selector) or self.press_key(webdriver.Keys.TAB), f"focus on {selector}")

    def download_proof(self, scope, center, position):
        path = self.download_directory / f"proof-{center}-{position.epoch}-{position.entry_index}.json"
        self.click_button(path.name, scope)
        self.wait_until(lambda: path.exists() and path.read_text().endswith("\n}"), "the download")
        return path
