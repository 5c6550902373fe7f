import pytest
from conftest import run_deployment

from .browser import Page, start_chromium, start_firefox


@pytest.fixture(params=[start_chromium, start_firefox], ids=["chromium", "firefox"])
def page(request, tmp_path_factory):
    download_directory = tmp_path_factory.mktemp("downloads")
    with request.param(download_directory) as driver:
        driver.set_window_size(1400, 1100)
        # Unlike window.pageErrors, this includes errors during a page load and those of earlier documents.
        errors = []
        driver.script.add_javascript_error_handler(lambda error: errors.append(error.text))
        page = Page(driver, download_directory)
        yield page
        for signer in page.signers:
            signer.stop_process()
        assert driver.execute_script("return window.pageErrors") == []
        assert [text for text in errors if not any(url in text for url in page.unreachable_urls)] == []


@pytest.fixture
def three_center_deployment(tmp_path):
    yield from run_deployment(tmp_path, center_count=3)


@pytest.fixture
def slow_deployment(tmp_path):
    yield from run_deployment(tmp_path, center_count=2, speed=60)


@pytest.fixture
def offline_deployment(slow_deployment):
    """Two centers without a link to the satellites, so that every command stays in progress."""
    slow_deployment.kill_nodes("emulator")
    return slow_deployment
