"""The client and the nodes among proxies and under systemd."""

import socket
from pathlib import Path

import pytest
from conftest import CENTER

UNIT_PATH = Path(__file__).parents[2] / "deploy/orbital-ROLE@.service"
# The read-only paths of each value of ProtectSystem, from systemd.exec(5).
PROTECTED_PATHS = {"yes": ["/usr", "/boot", "/efi"], "full": ["/usr", "/boot", "/efi", "/etc"], "strict": ["/"]}


@pytest.mark.parametrize("variable", ["http_proxy", "HTTP_PROXY", "all_proxy"])
@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_send_no_cleartext_token_to_proxy(deployment, monkeypatch, variable, host):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("no_proxy", "NO_PROXY", "http_proxy"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv(variable, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with deployment.create_client("auditor", deployment.url.replace("127.0.0.1", host)) as client:
            assert client.get_overview()
        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()


def test_disable_proxy_buffering_of_event_stream(deployment):
    with deployment.open_http("operator-1") as http, http.stream("GET", f"/v1/centers/{CENTER}/events") as response:
        assert response.headers["X-Accel-Buffering"] == "no"


def is_writable_under_unit(path: str) -> bool:
    """The setting with the longest path that contains `path` decides."""
    lines = UNIT_PATH.read_text().replace("%j-%i", "validator-1").splitlines()
    settings = dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))
    rules = {"/": True} | dict.fromkeys(PROTECTED_PATHS[settings["ProtectSystem"]], False)
    for name, is_writable in (("ReadOnlyPaths", False), ("ReadWritePaths", True)):
        rules |= {prefix.lstrip("-"): is_writable for prefix in settings.get(name, "").split()}
    return rules[max((prefix for prefix in rules if Path(path).is_relative_to(prefix)), key=len)]


def test_let_unit_write_configured_directories_but_no_other_node():
    for path in ("/var/lib/orbital/validator-1/data", "/mnt/archive", "/srv/logs", "/cf"):
        assert is_writable_under_unit(path), path
    for path in ("/var/lib/orbital/genesis.json", "/var/lib/orbital/validator-2", "/usr/local/bin/orbital", "/etc"):
        assert not is_writable_under_unit(path), path
