"""The life of tokens, and readers who sign in through OIDC."""

import base64

import httpx
import pytest
from conftest import BURN, CENTER, wait_until
from oidc_provider import fetch_id_token, run_provider, run_server

from orbital_ledger import Client, SigningError

DAY_S = 86_400


def get_session(url, token):
    """Return the first answer that is not a temporary failure of the ledger."""

    def send_request():
        response = httpx.get(f"{url}/v1/session", headers={"Authorization": f"Bearer {token}"}, timeout=60)
        return (response.status_code != 503 or "OIDC" in response.text) and response

    return wait_until(send_request)


def get_refusal(url, token):
    response = get_session(url, token)
    assert response.status_code == 401, response.text
    return response.json()["message"]


def test_refuse_token_that_lives_too_long(deployment, operator):
    assert get_session(deployment.url, deployment.run_orbital("token", "--valid-for", "90d").stdout.strip()).is_success
    assert "at most 90d" in deployment.run_orbital("token", "--valid-for", "3650d", check=False).stderr
    assert "more than 7776000 s from now" in get_refusal(deployment.url, operator.create_token(3650 * DAY_S))


def test_read_and_never_write_with_id_token(deployment, operator):
    command_id = operator.issue_command(1, BURN)
    with run_provider() as issuer, run_server(deployment, issuer, "--max-token-lifetime", "1d") as url:
        token = fetch_id_token(issuer, "member")
        session = get_session(url, token).json()
        assert (session["name"], session["roles"]) == ("member@example.org", ["auditor"])
        with Client(url, deployment.read_genesis(), None, CENTER, token=token) as reader:
            status = reader.get_command(command_id)
            assert status.stage == "awaiting-approval"
            assert not any(action["is_allowed"] for action in status.actions.values())
            with pytest.raises(SigningError, match="no key"):
                reader.issue_command(1, BURN)
        upload = httpx.post(
            f"{url}/v1/blobs", content=b"image", headers={"Authorization": f"Bearer {token}"}, timeout=60
        )
        assert upload.status_code == 403

        guest_token = fetch_id_token(issuer, "guest")
        header, claims, signature = token.split(".")
        unsigned_header, symmetric_header = (
            base64.urlsafe_b64encode(b'{"alg":"%s"}' % name).decode().rstrip("=") for name in (b"none", b"HS256")
        )
        for other_token, expected in (
            (guest_token, "none of the claims"),
            (fetch_id_token(issuer, "member", client_id="other"), "InvalidAudience"),
            (f"{header}.{claims}.{guest_token.split('.')[2]}", "InvalidSignature"),
            (f"{unsigned_header}.{claims}.", "ID token is invalid"),
            (f"{symmetric_header}.{claims}.{signature}", "no key for it"),
            (operator.create_token(2 * DAY_S), "more than 86400 s from now"),
        ):
            assert expected in get_refusal(url, other_token)


def test_refuse_expired_id_token_and_serve_principals_without_provider(deployment, operator):
    with run_provider(token_lifetime_s=1) as issuer, run_server(deployment, issuer) as url:
        token = fetch_id_token(issuer, "member")
        wait_until(lambda: "expired" in get_session(url, token).text.lower())
    with run_server(deployment, issuer) as url:
        assert "the OIDC provider is unavailable" in get_session(url, token).json()["message"]
        assert get_session(url, operator.create_token()).is_success
