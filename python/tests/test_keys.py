"""Keys on a token, in ssh-agent and under a passphrase, through the command line and Python."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import BINARY, BURN, CENTER, Deployment, format_plan, wait_until
from key_stores import MODULE_PATH, PIN, create_token, format_uri, run_agent, run_tool, set_agent_lock

from orbital_ledger import Client, SecretKey, SigningError, create_operator_action

SIGN = ("governance", "sign", "change.json", "--genesis", "cluster/genesis.json", "--key")


@pytest.fixture(scope="module")
def fleet():
    """operator-1 and governor-1 use a token, operator-2 and governor-2 an agent, and the auditor a passphrase."""
    # The path of a socket has at most 107 bytes.
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as monkeypatch:
        directory = Path(name)
        fleet, keys = Deployment(directory), directory / "keys"
        (directory / "plan.ionrc").write_text(format_plan())
        (directory / "pin").write_bytes(f"\ufeff{PIN}\r\n".encode())
        monkeypatch.setenv("ORBITAL_PASSPHRASE_FILE", str(directory / "pin"))
        create_token(directory, monkeypatch)
        for name in ("operator-1", "governor-1"):
            fleet.run_orbital("key", "generate", keys / f"{name}.key", "--pkcs11", format_uri(name))
        fleet.run_orbital("key", "generate", keys / "auditor.key", "--passphrase")
        nodes = [f"validator-{CENTER}-{number}" for number in range(1, 8)] + [f"gateway-{CENTER}"]
        nodes += [f"satellite-{number}" for number in range(1, 5)]
        programs = ["relay", "planner", "mission-gate", "submitter-1"]
        for name in [*nodes, *programs, "governor-3"]:
            fleet.run_orbital("key", "generate", keys / f"{name}.key")
        with run_agent(directory / "agent", monkeypatch):
            for name in ("operator-2", "governor-2"):
                run_tool("ssh-keygen", "-t", "ed25519", "-N", "", "-f", keys / name)
                run_tool("ssh-add", keys / name)
                (keys / name).unlink()
                shutil.copy(keys / f"{name}.pub", keys / f"{name}.key")
            sizes = ("--satellite-count", 4, "--center-count", 1, "--submitter-count", 1)
            fleet.run_orbital("cluster", "init", *sizes, "--public-keys", keys, "--plan", "plan.ionrc", "--speed", 600)
            for path in keys.glob("*.key"):
                for target in (directory / "cluster" / path.stem, directory / "cluster/clients" / path.stem):
                    if target.is_dir():
                        shutil.copy(path, target / "secret.key")
            for path in directory.glob("cluster/satellite-*/node.toml"):
                path.write_text(
                    f"{path.read_text()}\n[stand_ins]\nflight_software = true\ncounter_directory = '{keys}'\n"
                )
                (keys / path.parent.name).touch()
                shutil.rmtree(path.with_name("data"))
                fleet.run_orbital("satellite", "--config", path, "--provision")
            fleet.run_orbital("cluster", "up")
            try:
                fleet.start_main_server()
                yield fleet
            finally:
                fleet.stop_main_server()
                fleet.run_orbital("cluster", "down")


def get_error(fleet, *arguments):
    result = fleet.run_orbital(*arguments, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


def run_json(fleet, *arguments):
    return json.loads(fleet.run_orbital(*arguments, "--json", "--timeout", "120s").stdout)


def test_execute_burn_that_token_and_agent_have_signed(fleet):
    command_id = run_json(fleet, "command", "issue", "--satellite", 3, "--packet", BURN.hex())["id"]
    run_json(fleet, "command", "approve", command_id, "--as", "operator-2")
    wait_until(lambda: run_json(fleet, "command", "status", command_id)["stage"] == "executed", timeout_s=300)
    assert run_json(fleet, "command", "status", command_id, "--as", "auditor")["stage"] == "executed"


def test_log_operation_that_token_and_agent_have_signed(fleet, monkeypatch):
    run_tool("ssh-keygen", "-t", "ed25519", "-N", "", "-f", fleet.directory / "new")
    principal = ("20", "new.pub", "--name", "new", "--roles", "auditor")
    run_json(fleet, "governance", "draft", "change.json", "set-principal", *principal)
    fleet.run_orbital(*SIGN, "keys/governor-1.key")
    signed_text = (fleet.directory / "change.json").read_text()
    with monkeypatch.context() as context:
        context.setenv("SSH_AUTH_SOCK", str(fleet.directory / "absent"))
        assert "absent does not answer" in get_error(fleet, *SIGN, "keys/governor-2.key")
    assert (fleet.directory / "change.json").read_text() == signed_text
    assert "2 of 2 required signatures" in fleet.run_orbital(*SIGN, "keys/governor-2.key").stdout
    run_json(fleet, "governance", "submit", "change.json")


def test_repeat_approval_after_agent_is_unlocked(fleet):
    with fleet.create_client("operator-1") as operator, fleet.create_client("operator-2") as approver:
        command_id = operator.issue_command(2, BURN)
        approver.get_overview()
        set_agent_lock(fleet.directory, True)
        try:
            with pytest.raises(SigningError, match="locked"):
                approver.approve_command(command_id)
            assert "is locked or lacks the key" in get_error(fleet, "token", "--as", "operator-2")
        finally:
            set_agent_lock(fleet.directory, False)
        assert operator.get_command(command_id).stage == "awaiting-approval"
        approver.approve_command(command_id)
        assert operator.get_command(command_id).stage != "awaiting-approval"


def test_send_wrong_pin_once_and_prevent_restart(fleet):
    shutil.copytree(fleet.directory / "cluster/clients/operator-1", fleet.directory / "cluster/clients/wrong-pin")
    path = fleet.directory / "cluster/clients/wrong-pin/secret.key"
    path.touch(0o600)
    path.write_text(f"{format_uri('operator-1')}&pin-value=000001")
    result = fleet.run_orbital(
        "serve", "--profile", path.with_name("profile.toml"), "--listen", "127.0.0.1:0", check=False
    )
    unit = (Path(__file__).parents[2] / "deploy/orbital-ROLE@.service").read_text()
    assert f"\nRestartPreventExitStatus={result.returncode}\n" in unit
    # This process may be logged in already, in which case a token checks no PIN.
    script = f"""
from orbital_ledger import SecretKey, SigningError
for _ in range(2):
    try:
        SecretKey.read_file({str(path)!r})
    except SigningError as error:
        print(error)
"""
    first, second = subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()
    assert "the PIN is wrong" in first and "has rejected its PIN" in second


def test_name_cause_of_unusable_token(fleet, monkeypatch, tmp_path):
    def show_key(uri):
        (tmp_path / "key").touch(0o600)
        (tmp_path / "key").write_text(uri)
        return get_error(fleet, "key", "show", tmp_path / "key")

    uri = format_uri("operator-1")
    assert "the PIN is wrong" in show_key(f"{uri}&pin-value=000000")
    assert 'not present; the module has the tokens ["Flight Team"]' in show_key(uri.replace("Team", "Crew"))
    assert "no private key" in show_key(format_uri("absent"))
    assert "cannot load the PKCS#11 module" in show_key(uri.replace(MODULE_PATH, str(tmp_path / "absent.so")))
    login = ("pkcs11-tool", "--module", MODULE_PATH, "--login", "--pin", PIN)
    run_tool(*login, "--keypairgen", "--key-type", "EC:prime256v1", "--label", "p256")
    assert "not an Ed25519 key" in show_key(format_uri("p256"))
    (tmp_path / "key").chmod(0o666)
    assert "chmod 600" in get_error(fleet, "key", "show", tmp_path / "key")

    monkeypatch.delenv("ORBITAL_PASSPHRASE_FILE")
    command = [BINARY, "key", "show", fleet.directory / "keys/operator-1.key"]
    result = subprocess.run(command, text=True, capture_output=True, check=False, start_new_session=True)
    assert "set ORBITAL_PASSPHRASE_FILE" in result.stderr


def test_generate_unextractable_key_and_adopt_existing_one(fleet, tmp_path):
    login = ("pkcs11-tool", "--module", MODULE_PATH, "--login", "--pin", PIN)
    objects = run_tool(*login, "--list-objects", "--type", "privkey").split("Private Key Object")
    assert "never extractable" in next(text for text in objects if "operator-1" in text)
    output = fleet.run_orbital("key", "generate", tmp_path / "key", "--pkcs11", format_uri("operator-1")).stdout
    assert "already had the key" in output
    assert (tmp_path / "key.pub").read_text() == (fleet.directory / "keys/operator-1.key.pub").read_text()


def test_keep_key_when_passphrase_changes(fleet, tmp_path):
    path = shutil.copy(fleet.directory / "keys/submitter-1.key", tmp_path)
    (tmp_path / "new").write_text("correct horse\n")
    fleet.run_orbital("key", "set-passphrase", path, "--new-passphrase-file", tmp_path / "new")
    assert (fleet.directory / "keys/submitter-1.key").read_text().split()[1] not in Path(path).read_text()
    with pytest.raises(SigningError, match="passphrase is wrong"):
        SecretKey.read_file(path)
    with Client(fleet.url, fleet.read_genesis(), SecretKey.read_file(path, "correct horse"), CENTER) as client:
        assert client.submit_entries([create_operator_action("signed")]).entry["kind"] == "operator-action"
