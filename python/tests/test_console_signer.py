"""What `orbital console` refuses to sign."""

import concurrent.futures
import struct

import httpx
from conftest import BURN, CENTER
from console.signer import ConsoleSigner


def test_sign_only_confirmed_orders_for_paired_console(deployment, operator):
    order_hex = (
        deployment.open_http("auditor").get(f"/v1/commands/{operator.issue_command(1, BURN)}").json()["order_hex"]
    )
    # One entry: a command without signatures.
    submission_hex = struct.pack("<HIIQIB", CENTER, 0, 2, 0, 1, 3).hex() + order_hex + "00000000"
    signer = ConsoleSigner(deployment, "operator-2")
    port, secret = signer.parameter.split("-")

    def request_signatures(body, origin=deployment.url, secret=secret):
        headers = {"Origin": origin, "Authorization": f"Bearer {secret}"}
        return httpx.post(f"http://127.0.0.1:{port}/signatures", json=body, headers=headers, timeout=120)

    def request_order_signature(answer):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            response = executor.submit(request_signatures, {"orders_hex": [order_hex]})
            signer.answer_prompt(answer)
            return response.result().json()

    try:
        assert request_signatures({"orders_hex": [order_hex]}, origin="https://other.example").status_code == 403
        assert request_signatures({"orders_hex": [order_hex]}, secret="0" * 64).status_code == 403
        assert "malformed" in request_signatures({"orders_hex": [order_hex + "00"]}).json()["message"]
        assert "declined" in request_order_signature("y")["message"]
        assert "not confirmed" in request_signatures({"submission_hex": submission_hex}).json()["message"]
        assert len(request_order_signature(None)["signatures"]) == 1
        assert len(request_signatures({"submission_hex": submission_hex}).json()["signatures"]) == 1
    finally:
        signer.stop_process()
