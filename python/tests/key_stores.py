"""A SoftHSM token and an ssh-agent, each private to one test."""

import contextlib
import os
import subprocess
from pathlib import Path

from conftest import wait_until

MODULE_PATH = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "271828"


def run_tool(*arguments: object, **variables: str) -> str:
    command = list(map(str, arguments))
    return subprocess.run(command, env=os.environ | variables, text=True, capture_output=True, check=True).stdout


def create_token(directory: Path, monkeypatch) -> None:
    (directory / "tokens").mkdir()
    (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory}/tokens\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(directory / "softhsm2.conf"))
    run_tool("softhsm2-util", "--init-token", "--free", "--label", "Flight Team", "--pin", PIN, "--so-pin", "31415926")


def format_uri(label: str) -> str:
    return f"pkcs11:token=Flight%20Team;object={label}?module-path={MODULE_PATH}"


@contextlib.contextmanager
def run_agent(socket_path: Path, monkeypatch):
    monkeypatch.setenv("SSH_AUTH_SOCK", str(socket_path))
    with subprocess.Popen(["ssh-agent", "-D", "-a", socket_path], stdout=subprocess.DEVNULL) as agent:
        try:
            wait_until(socket_path.exists)
            yield
        finally:
            agent.terminate()


def set_agent_lock(directory: Path, is_locked: bool) -> None:
    program = directory / "print-password"
    program.write_text("#!/bin/sh\necho password\n")
    program.chmod(0o700)
    run_tool("ssh-add", "-x" if is_locked else "-X", SSH_ASKPASS=str(program), SSH_ASKPASS_REQUIRE="force")
