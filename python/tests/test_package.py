"""The Debian package, installed below a temporary root, and a fleet that is set up with it host by host."""

import os
import re
import shutil
import socket
import subprocess

import pytest
from conftest import BINARY, REPOSITORY, format_plan

VALIDATORS = [f"validator-1001-{number}" for number in range(1, 8)]
HOSTS = {
    "first": [*VALIDATORS[:3], "gateway-1001", "alice", "planner-1"],
    "second": [*VALIDATORS[3:], "console", "planner-2"],
    "space": [f"satellite-{number}" for number in range(1, 5)],
    "people": ["bob", "carol"],
}


def run_command(*command, **options):
    result = subprocess.run([*map(str, command)], text=True, capture_output=True, check=False, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    environment = os.environ | {"DPKG_DEB_COMPRESSOR_TYPE": "none"}
    command = [REPOSITORY / "tools/build_package.sh", BINARY, tmp_path_factory.mktemp("package")]
    return subprocess.check_output(command, text=True, env=environment).strip()


@pytest.fixture(scope="module")
def root(package, tmp_path_factory):
    directory = tmp_path_factory.mktemp("root")
    run_command("dpkg-deb", "--extract", package, directory)
    return directory


@pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and chown need root")
def test_create_user_and_keep_keys_after_purge(package, tmp_path):
    dpkg = ("dpkg", f"--root={tmp_path}", "--force-depends", "--force-script-chrootless", "--log=/dev/null")
    (tmp_path / "etc").mkdir()
    run_command(*dpkg, "--install", package)
    directory = tmp_path / "var/lib/orbital"
    assert f"orbital:x:{directory.stat().st_uid}:" in (tmp_path / "etc/passwd").read_text()
    command = [tmp_path / "usr/bin/orbital", "host", "generate-keys", "gateway-1001", "--directory", directory]
    assert "run this as that user" in subprocess.run(command, text=True, capture_output=True, check=False).stderr
    (directory / "secret.key").touch()
    run_command(*dpkg, "--purge", "orbital")
    assert (directory / "secret.key").exists() and not (tmp_path / "usr/bin/orbital").exists()


def test_ship_every_page_readable_and_only_the_binary_executable(root):
    for path in (root / "usr").rglob("*"):
        assert path.stat().st_mode & 0o7777 == (0o755 if path.is_dir() or path.parent.name == "bin" else 0o644), path
    assert (root / "usr/share/doc/orbital/docs/protocol/formats.md").is_file()


def test_ship_valid_units_manuals_completions_and_alerts(root, tmp_path):
    units = sorted((root / "usr/lib/systemd/system").iterdir())
    assert len(units) == 6
    for unit in units:
        text = unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/")
        assert "Type=notify" in text
        (tmp_path / unit.name.replace("@", "@1")).write_text(text)
    assert "orbital" not in run_command("systemd-analyze", "verify", *tmp_path.glob("*.service"))
    assert "--satellite" in run_command("man", "-M", root / "usr/share/man", "orbital-telemetry-verify")
    complete = "COMP_WORDS=(orbital host gen); COMP_CWORD=2; _orbital orbital gen host; echo ${COMPREPLY[@]}"
    script = root / "usr/share/bash-completion/completions/orbital"
    assert run_command("bash", "-c", f"source {script}; {complete}") == "generate-keys\n"
    run_command("promtool", "check", "rules", root / "usr/share/orbital/prometheus-alerts.yml")


def test_run_fleet_whose_keys_never_leave_their_hosts(root, tmp_path):
    binary = root / "usr/bin/orbital"

    def run_orbital(arguments):
        return run_command(binary, *arguments.split(), cwd=tmp_path)

    def get_error(arguments):
        result = subprocess.run([binary, *arguments.split()], cwd=tmp_path, text=True, capture_output=True, check=False)
        assert result.returncode == 1
        return result.stderr

    # Neither file holds a key that `host` can read.
    (tmp_path / "people/clients/bob").mkdir(parents=True)
    run_command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", tmp_path / "bob")
    shutil.copy(tmp_path / "bob.pub", tmp_path / "people/clients/bob/secret.key")
    (tmp_path / "passphrase").write_text("a long passphrase of carol\n")
    (tmp_path / "passphrase").chmod(0o600)
    environment = os.environ | {"ORBITAL_PASSPHRASE_FILE": "passphrase"}
    run_command(
        binary, "key", "generate", "people/clients/carol/secret.key", "--passphrase", cwd=tmp_path, env=environment
    )
    for host, names in HOSTS.items():
        for _ in range(2):
            run_orbital(f"host generate-keys {' '.join(names)} --directory {host}")
        shutil.copytree(tmp_path / host / "public-keys", tmp_path / "keys", dirs_exist_ok=True)
    for name in ("validator-1001", "../alice", "governor-1"):
        assert name in get_error(f"host generate-keys {name} --directory first")
    for number in (1, 2, 3):
        run_orbital(f"key generate offline/governor-{number}.key")
        shutil.copy(tmp_path / f"offline/governor-{number}.key.pub", tmp_path / "keys")
    (tmp_path / "plan.ionrc").write_text(format_plan())
    output = run_orbital(
        "cluster init --directory fleet --public-keys keys --satellite-count 4 --center-count 1 --plan plan.ionrc "
        "--opportunities plan.ionrc --principal alice=operator --principal console=relay "
        "--principal planner-1=planner --principal planner-2=planner --principal bob=approver --principal carol=approver"
    )
    install = f"host install fleet --fingerprint {re.search('[0-9a-f]{64}', output)[0]} --directory"
    assert "expected 0000" in get_error(f"host install fleet --fingerprint {'0' * 64} --directory first")
    run_orbital("host generate-keys gateway-1001 --directory other")
    assert "does not list this host's key of gateway-1001" in get_error(f"{install} other")
    assert not (tmp_path / "other/genesis.json").exists()
    assert "orbital-planner@1" in run_orbital(f"{install} first --planner 1")
    assert "planner-1, whose key is on another host" in get_error(f"{install} second --planner 1")
    assert "orbital-validator@1001-4" in run_orbital(f"{install} second --planner 2")
    assert "Profile of carol" in run_orbital(f"{install} people")
    (tmp_path / "space/satellite-3/data/lost+found").mkdir(parents=True)
    run_orbital(f"{install} space")
    assert list((tmp_path / "space/satellite-3/data").glob("votes*"))

    # A repeated installation keeps local settings, and never provisions a satellite again.
    assert list((tmp_path / "space/satellite-2/data").iterdir())
    shutil.rmtree(tmp_path / "space/satellite-2/data")
    with (tmp_path / "space/satellite-1/node.toml").open("a") as config:
        config.write('\n[stand_ins]\nflight_software = true\ncounter_directory = "../counters"\n')
    assert "satellite-1/node.toml" in get_error(f"{install} space")
    assert not list((tmp_path / "space/satellite-2/data").iterdir())
    (tmp_path / "first/clients/alice/gate.toml").write_text(
        'version = 1\ncommand = [{ satellite = 1, input.udp = "127.0.0.1:0" }]'
    )

    processes = []

    def start_unit(host, role, instance):
        """Run the unit's command line, and wait as systemd does."""
        text = (root / f"usr/lib/systemd/system/orbital-{role}@.service").read_text()
        text = text.replace("/var/lib/orbital", str(tmp_path / host)).replace("%j", role).replace("%i", instance)
        settings = dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))
        arguments = settings["ExecStart"].replace("$ORBITAL_OPTIONS", "--listen 127.0.0.1:0").split()[1:]
        address = f"@orbital-test-{os.getpid()}-{instance}" if role == "planner" else f"{tmp_path}/{len(processes)}"
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.bind(address.replace("@", "\0"))
            manager.settimeout(120)
            environment = os.environ | {"NOTIFY_SOCKET": address}
            directory = settings.get("WorkingDirectory", "/")
            processes.append(subprocess.Popen([binary, *arguments], cwd=directory, env=environment))
            assert manager.recv(100).strip() == b"READY=1"

    try:
        start_unit("first", "planner", "1")
        start_unit("second", "planner", "2")
        for host, names in HOSTS.items():
            for name in names:
                if name in (*VALIDATORS, "gateway-1001", "satellite-1"):
                    start_unit(host, *name.split("-", 1))
        start_unit("second", "serve", "console")
        start_unit("first", "mission-gate", "alice")
        assert "ground-final" in run_orbital(
            "submit action first --profile first/clients/alice/profile.toml --timeout 120s"
        )
    finally:
        for process in processes:
            process.kill()
            process.wait()
    run_orbital(f"{install} space --replace")
    assert "stand_ins" in (tmp_path / "space/satellite-1/node.toml.old").read_text()
    assert not list((tmp_path / "fleet").rglob("*.key"))
