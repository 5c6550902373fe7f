"""An OpenID Connect provider on loopback, and a server that trusts it."""

import contextlib
from collections.abc import Iterator
from datetime import timedelta

import httpx
from conftest import Deployment
from oidc_provider_mock import User, run_server_in_thread

CLIENT_ID = "orbital"
USERS = [User(sub="member", claims={"groups": ["flight"], "email": "member@example.org"}), User(sub="guest")]


@contextlib.contextmanager
def run_provider(token_lifetime_s: int = 3600) -> Iterator[str]:
    with run_server_in_thread(user_claims=USERS, access_token_max_age=timedelta(seconds=token_lifetime_s)) as server:
        yield f"http://127.0.0.1:{server.server_port}"


@contextlib.contextmanager
def run_server(deployment: Deployment, issuer: str, *options: object) -> Iterator[str]:
    (deployment.directory / "client-secret").write_text("secret\n")
    client = ("--oidc-client-id", CLIENT_ID, "--oidc-client-secret-file", "client-secret")
    # The two servers would share a data directory.
    deployment.stop_main_server()
    arguments = ("--listen", "127.0.0.1:0", "--oidc-issuer", issuer, *client, "--oidc-allow", "groups=flight")
    deployment.server, deployment.url = deployment.start_server(*arguments, *options)
    try:
        yield deployment.url
    finally:
        deployment.stop_main_server()
        deployment.start_main_server()


def fetch_id_token(issuer: str, subject: str, client_id: str = CLIENT_ID) -> str:
    redirect_uri = "http://127.0.0.1/"
    query = {"client_id": client_id, "redirect_uri": redirect_uri, "response_type": "code", "scope": "openid email"}
    with httpx.Client(base_url=issuer, trust_env=False, timeout=60) as http:
        location = http.post("/oauth2/authorize", params=query, data={"sub": subject}).headers["location"]
        form = {"grant_type": "authorization_code", "code": httpx.URL(location).params["code"]}
        response = http.post("/oauth2/token", data=form | {"redirect_uri": redirect_uri}, auth=(client_id, "secret"))
    return str(response.json()["id_token"])
