"""Approvals, cancellations and confirmations that the browser signs, as real satellites judge them."""

import hashlib
import json
import signal
from collections.abc import Callable

from conftest import BURN, Deployment, wait_until
from selenium.webdriver.support.select import Select

from orbital_ledger.entries import compute_command_id

from .browser import Page, format_row_selector
from .signer import ConsoleSigner

RECORD_REQUESTS = """
    const sendRequest = window.fetch;
    window.requests = [];
    window.fetch = (...parameters) => (requests.push(JSON.stringify(parameters)), sendRequest(...parameters));
"""
# A mock of a faulty server: replaces `window.replacement[0]` by `window.replacement[1]` in every response.
REPLACE_IN_RESPONSES = """
    const sendRequest = window.fetch;
    window.replacement = arguments[0];
    window.fetch = async (...parameters) => {
        const response = await sendRequest(...parameters);
        return new Response((await response.text()).replace(...replacement), { status: response.status });
    };
"""


def get_key_path(deployment, name):
    return deployment.directory / "cluster/clients" / name / "secret.key"


def request_cancellation(deployment: Deployment, command_id: str) -> None:
    result = deployment.run_orbital("command", "cancel", command_id, "--as", "operator-2", check=False)
    assert result.stdout.startswith("awaiting-approval"), result


def start_review(page, deployment, name, command_id, label):
    page.sign_in(deployment, name)
    page.open_command(command_id)
    page.click_button(label, "#actions")


def sign_draft(page, deployment, name):
    """Return the identifier of the signed order."""
    signer = page.pair_signer(deployment, name)
    page.click_button("Sign", "#review")
    signer.answer_prompt()
    return page.find_element("#actions [role=status] a").get_attribute("title")


def test_approve_burn_with_key_that_page_never_sees(deployment, operator, page):
    command_id = operator.issue_command(1, BURN)
    for name, refusal, expected in (
        ("auditor", "lacks the approver role", []),
        ("operator-1", "you have already signed", ["Cancel command…"]),
    ):
        page.sign_in(deployment, name)
        page.open_command(command_id)
        page.expect_text("#actions", refusal)
        assert page.list_texts("#actions button") == expected
    start_review(page, deployment, "operator-2", command_id, "Approve")
    page.expect_text("#review", f"run orbital console {deployment.url}")
    stopped_signer = page.pair_signer(deployment, "operator-2")
    stopped_signer.stop_process()
    page.unreachable_urls.append(f"http://127.0.0.1:{stopped_signer.parameter.split('-')[0]}/signatures")
    page.signers.clear()
    page.click_button("Sign", "#review")
    page.expect_text("#review [role=alert]", "does not answer")

    signer = ConsoleSigner(deployment, "operator-2")
    page.signers.append(signer)
    page.open_url(signer.link)
    page.wait_until(lambda: "signer=" not in page.driver.current_url, "the pairing")
    page.reload_page()
    page.open_command(command_id)
    page.click_button("Approve", "#actions")
    page.run_script(RECORD_REQUESTS)
    page.click_button("Sign", "#review")
    terminal_text = signer.answer_prompt("no")
    assert all(text in terminal_text for text in (command_id, "hazardous", "satellite 1", BURN.hex()))
    page.expect_text("#review [role=alert]", "declined in the terminal")
    page.click_button("Sign", "#review")
    signer.answer_prompt()
    assert page.find_element("#actions [role=status] a").get_attribute("title") == command_id
    key_path = get_key_path(deployment, "operator-2")
    page.expect_text("#stage .status", "executed")
    assert operator.get_command(command_id).outcome == "executed"
    exposed = page.run_script("return JSON.stringify([requests, sessionStorage, localStorage, document.cookie])")
    assert "submission_hex" in exposed and key_path.read_text().split()[1] not in exposed


def test_show_only_what_signed_bytes_contain(deployment, operator, page):
    http = deployment.open_http("auditor")
    load_id = operator.issue_software_load(1, b"image")
    execute_at_ms = http.get("/v1/overview").json()["time_ms"] + 40 * 3_600_000
    command_id = operator.issue_command(1, BURN, execute_at_ms=execute_at_ms, tolerance_ms=1500, predecessor=load_id)
    order_hex = http.get(f"/v1/commands/{command_id}").json()["order_hex"]
    page.sign_in(deployment, "operator-2")
    page.open_command(operator.issue_key_generation(1))
    page.expect_text(".order", "generate the satellite's next key")
    page.open_command(load_id)
    page.expect_text(".order", hashlib.sha256(b"image").hexdigest())
    page.expect_text(".order", "software-load of 5 bytes")
    page.run_script(REPLACE_IN_RESPONSES, [f'"bytes":"{BURN.hex()}"', '"bytes":"1010c00000010000"'])
    page.open_command(command_id)
    page.expect_text("#actions", "Approve")
    assert page.list_texts(".order pre") == [BURN.hex()]
    assert all(text in page.get_text(".order") for text in ("APID 256", "1.5 s", load_id[:12]))
    for altered_hex, expected in (
        (order_hex[:-2] + "00", "the bytes of another command"),
        (order_hex + "00", "Unexpected bytes"),
        (order_hex[:-2], "truncated"),
        (order_hex[:-26] + "ff" + order_hex[-26:], "tag 255"),
    ):
        page.run_script("window.replacement = arguments[0]", [order_hex, altered_hex])
        page.expect_text("#command [role=alert]", expected)
        assert page.list_texts("#actions, .order") == []


def test_cancel_at_another_center_during_outage(offline_deployment, page):
    deployment = offline_deployment
    command_id = deployment.create_client("operator-1", center=1002).issue_command(1, BURN)
    page.sign_in(deployment)
    page.expect_text("#commands", command_id[:12])
    deployment.kill_nodes("validator-1002")
    page.expect_text("#centers [data-label=State]", "unknown")
    page.open_command(command_id)
    page.click_button("Cancel command", "#actions")
    sign_draft(page, deployment, "operator-1")
    page.expect_text("#actions", "logged at center 1001")
    page.expect_text("#stage .status", "withdrawn")


def test_refuse_signature_on_stale_or_changed_state(offline_deployment, page):
    deployment, operator = offline_deployment, offline_deployment.create_client("operator-1")
    command_id = operator.issue_command(1, BURN)
    start_review(page, deployment, "operator-2", command_id, "Approve")
    signer = page.pair_signer(deployment, "operator-2")
    page.find_element("#review .primary[aria-disabled=false]")
    deployment.server.send_signal(signal.SIGSTOP)
    page.find_element("#review .primary[aria-disabled=true]").click()
    deployment.server.send_signal(signal.SIGCONT)
    page.find_element("#review .primary[aria-disabled=false]")
    page.click_button("Sign", "#review")
    signer.read_until("^Enter")
    operator.cancel_command(command_id)
    page.expect_text("#review", "state has changed")
    signer.read_until("withdrawn its request")
    page.find_element("#review .primary[aria-disabled=true]")
    assert operator.get_command(command_id).stage == "withdrawn"


def test_cancel_burn_of_another_operator_with_two_signers(private_deployment, page):
    deployment, owner = private_deployment, private_deployment.create_client("operator-1")
    command_id = owner.issue_command(1, BURN)
    start_review(page, deployment, "operator-2", command_id, "Cancel command")
    page.expect_text("#review", "until a second person approves")
    cancellation_id = sign_draft(page, deployment, "operator-2")
    assert owner.get_command(command_id).stage == "awaiting-approval"
    start_review(page, deployment, "operator-1", cancellation_id, "Approve cancellation")
    assert page.list_texts("#target pre") == [BURN.hex()]
    page.expect_text("#review", f"Your signature cancels command {command_id[:12]}")
    assert "Sign cancellation" in page.get_text("#review") and "releases" not in page.get_text("#command")
    sign_draft(page, deployment, "operator-1")
    page.expect_text("#target .status", "cancelled")
    assert owner.get_command(cancellation_id).outcome == "executed"


def test_show_cancellation_request_wherever_burn_is_shown(offline_deployment: Deployment, page: Page) -> None:
    deployment = offline_deployment
    command_id = deployment.create_client("operator-1").issue_command(1, BURN)
    start_review(page, deployment, "operator-2", command_id, "Approve")
    page.expect_text("#review", f"Your signature releases command {command_id[:12]}")
    request_cancellation(deployment, command_id)
    page.expect_text("#review", "state has changed")
    page.click_button("Back", "#review")
    page.click_button("Approve", "#actions")
    for selector in ("#review [role=alert]", "#command > [role=alert]"):
        page.expect_text(selector, f"operator-2 asked to cancel command {command_id[:12]}")
    page.click_button("Close")
    page.submit_text("query", command_id)
    for selector in (format_row_selector(command_id), "#lookup-command"):
        page.expect_text(selector, "cancellation requested")


def test_show_refusal_for_revoked_author_and_approve_open_request(private_deployment: Deployment, page: Page) -> None:
    deployment = private_deployment
    public_key_path = deployment.directory / "auditor.pub"
    public_key_path.write_text(deployment.run_orbital("key", "show", get_key_path(deployment, "auditor")).stdout)
    deployment.apply_operation("set-principal", 3, public_key_path, "--name", "auditor", "--roles", "approver")
    command_id = deployment.create_client("operator-1").issue_command(1, BURN)
    request_cancellation(deployment, command_id)
    start_review(page, deployment, "auditor", command_id, "Cancel command")
    page.expect_text("#review", "Your signature cancels")
    request_id = page.find_element("#review [role=alert] a").get_attribute("title")
    assert sign_draft(page, deployment, "auditor") == request_id
    page.expect_text("#stage .status", "cancelled")

    command_id = deployment.create_client("operator-2").issue_command(1, BURN)
    page.open_command(command_id)
    page.expect_text("#actions button", "Approve")
    deployment.apply_operation("revoke-principal", 2)
    page.expect_text("#actions", "whose key or role was revoked")
    assert page.list_texts("#actions button") == []


def test_confirm_held_burn_with_two_signers(private_deployment, page):
    deployment, operator = private_deployment, private_deployment.create_client("operator-1")
    command_id = operator.issue_command(1, BURN)
    deployment.run_orbital("cluster", "down")
    (deployment.directory / "cluster/counters/satellite-1").write_bytes(b"")
    deployment.run_orbital("cluster", "up")
    deployment.create_client("operator-2").approve_command(command_id)
    start_review(page, deployment, "operator-1", command_id, "Confirm")
    page.expect_text("#stage .status", "held")
    confirmation_id = sign_draft(page, deployment, "operator-1")
    page.open_command(confirmation_id)
    page.expect_text("#actions", "cannot be cancelled")
    assert page.list_texts("#actions button") == []
    start_review(page, deployment, "operator-2", confirmation_id, "Approve")
    page.expect_text("#target .status", "held")
    sign_draft(page, deployment, "operator-2")
    wait_until(lambda: operator.get_command(command_id).outcome == "executed")


def test_log_cancellation_at_center_of_its_command_in_every_client(
    two_center_deployment: Deployment, page: Page
) -> None:
    deployment = two_center_deployment
    public_key_path = deployment.directory / "auditor.pub"
    public_key_path.write_text(deployment.run_orbital("key", "show", get_key_path(deployment, "auditor")).stdout)
    deployment.apply_operation("set-principal", 3, public_key_path, "--name", "auditor", "--roles", "approver")
    owner = deployment.create_client("operator-1", center=1002)
    requester, approver = (deployment.create_client(name) for name in ("operator-2", "auditor"))
    wait_until(lambda: "approver" in deployment.open_http("auditor").get("/v1/session").json()["roles"])
    # Without satellites, no outcome ends a cancellation before its copy is logged.
    deployment.kill_nodes("satellite-*")

    def sign_in_console(name: str, command_id: str, label: str) -> None:
        start_review(page, deployment, name, command_id, label)
        Select(page.find_element("#review select")).select_by_visible_text("1001")
        sign_draft(page, deployment, name)

    def list_signature_counts(center: int, cancellation_id: str) -> list[int]:
        lines = deployment.run_orbital("log", "--center", center, "--from", 0, "--json").stdout.splitlines()
        entries = [json.loads(line)["leaf"]["entry"] for line in lines]
        commands = [entry for entry in entries if entry["kind"] == "command"]
        return [len(item["signatures"]) for item in commands if compute_command_id(item["order"]) == cancellation_id]

    approvals: dict[str, Callable[[str, str], object]] = {
        "CLI approve": lambda _, request: deployment.run_orbital("command", "approve", request, "--as", "auditor"),
        "Python approve": lambda _, request: approver.approve_command(request),
        "Python cancel": lambda burn, _: approver.cancel_command(burn),
        "console approve": lambda _, request: sign_in_console("auditor", request, "Approve cancellation"),
        "console cancel": lambda burn, _: sign_in_console("auditor", burn, "Cancel command"),
    }
    for name, approve_request in approvals.items():
        burn_id = owner.issue_command(1, BURN)
        request_id = requester.cancel_command(burn_id)
        approve_request(burn_id, request_id)
        assert [list_signature_counts(center, request_id) for center in (1001, 1002)] == [[1, 2], [2]], name

    burn_id = owner.issue_command(1, BURN)
    sign_in_console("operator-1", burn_id, "Cancel command")
    cancellation_id = owner.get_command(burn_id).cancellation_request["id"]
    assert [list_signature_counts(center, cancellation_id) for center in (1001, 1002)] == [[1], [1]]
