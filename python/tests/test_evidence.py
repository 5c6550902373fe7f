"""Timestamps of `openssl ts`, exports, and every kind of proof, through the command line and through Python."""

import http.server
import json
import shutil
import subprocess
import threading
from datetime import UTC, datetime

import pytest
from conftest import BINARY, HOUSEKEEPING, REPOSITORY, wait_until

from orbital_ledger import Genesis, ProofError, UnprovenClaimError, Verifier, create_operator_action

SCRIPT = REPOSITORY / "crates/commanding/evidence/tests/authority.sh"
GENESIS = ("--genesis", "cluster/genesis.json")


class Authority(http.server.HTTPServer):
    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.directory, self.is_available, self.ca = directory, True, directory / "ca.pem"
        self.options = ("--authority", f"http://127.0.0.1:{self.server_port}/", "--authority-ca", self.ca)
        subprocess.run([SCRIPT, "create", "rsa:2048", "timeStamping"], cwd=directory, check=True)


class RequestHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request = self.rfile.read(int(self.headers["content-length"]))
        if self.server.is_available:
            response = subprocess.check_output([SCRIPT, "reply"], input=request, cwd=self.server.directory)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(response)


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    with Authority(tmp_path_factory.mktemp("authority")) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def verify_both_ways(deployment, name, authority, capture=None):
    """Return the result, which the command line and Python must agree on."""
    options = ("--authority-ca", authority.ca, *(("--capture", capture) if capture else ()))
    result = json.loads(deployment.run_orbital("verify", name, *GENESIS, *options, "--json").stdout)
    verifier = Verifier(deployment.read_genesis())
    assert verifier.verify_file(deployment.directory / name, authority_ca=authority.ca, capture=capture) == result
    assert result["timestamps"]["authorities"] == ["CN=Test authority"]
    return result


def test_prove_earliest_time_of_entry_across_outage_of_authority(deployment, operator, authority):
    assert "no timestamp authority" in deployment.run_orbital("timestamp", "head", check=False).stderr
    index = operator.submit_entries([create_operator_action("dated")]).position[1]
    deployment.run_orbital("get", index, "--wait", "--proof", "entry.json")
    authority.is_available = False
    failure = deployment.run_orbital("timestamp", "proof", "entry.json", *authority.options, check=False)
    assert failure.returncode == 1 and "no timestamp from the authority" in failure.stderr
    with pytest.raises(UnprovenClaimError, match="have no timestamp"):
        Verifier(deployment.read_genesis()).verify_file(deployment.directory / "entry.json", authority_ca=authority.ca)

    command = [BINARY, "timestamp", "head", "--follow", "--interval", "1s", "--json", *authority.options]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, cwd=deployment.directory, text=True, **pipes) as follower:
        try:
            assert "trying again" in follower.stderr.readline()
            authority.is_available, start_time = True, datetime.now(UTC).replace(microsecond=0)
            stamps = [json.loads(follower.stdout.readline())]
            wait_until(lambda: deployment.run_orbital("timestamp", "proof", "entry.json", check=False).returncode == 0)
            first_time = verify_both_ways(deployment, "entry.json", authority)["timestamps"]["proven_time"]
            operator.submit_entries([create_operator_action("causes a newer head")])
            while stamps[-1]["proven_time"] <= first_time:
                stamps.append(json.loads(follower.stdout.readline()))
        finally:
            follower.kill()
    assert datetime.fromisoformat(first_time) >= start_time

    # A proof under a newer head still gets the first timestamp.
    deployment.run_orbital("get", index, "--proof", "entry.json")
    deployment.run_orbital("timestamp", "proof", "entry.json", *authority.options)
    assert verify_both_ways(deployment, "entry.json", authority)["timestamps"]["proven_time"] == first_time
    text = deployment.run_orbital("verify", "entry.json", *GENESIS, "--authority-ca", authority.ca).stdout
    assert f"by {first_time}" in text and deployment.read_genesis().hash.hex() in text

    token = json.loads((deployment.directory / "entry.json.timestamps").read_text())["heads"][0]["token_hex"]
    (authority.directory / "token.der").write_bytes(bytes.fromhex(token))
    block_hash = next(stamp["head"]["hash"] for stamp in stamps if stamp["proven_time"] == first_time)
    check = ["openssl", "ts", "-verify", "-token_in", "-in", "token.der", "-digest", block_hash, "-CAfile", "ca.pem"]
    subprocess.run(check, cwd=authority.directory, check=True)


def test_verify_export_and_reject_each_edit(deployment, operator, authority):
    warning = deployment.directory / "warning 1.cdm"
    warning.write_bytes(b"\xff\r\nconjunction")
    command_id = operator.issue_command(3, HOUSEKEEPING, reason="Check\nthe heater", attachments=[warning])
    export = deployment.directory / "export"

    def export_history():
        shutil.rmtree(export, ignore_errors=True)
        result = deployment.run_orbital("export", "export", "--satellite", 3, *authority.options, check=False)
        return result.returncode == 0 and command_id in result.stdout

    wait_until(export_history)
    assert "not an empty directory" in deployment.run_orbital("export", "export", "--satellite", 3, check=False).stderr
    result = verify_both_ways(deployment, "export", authority)
    assert result == verify_both_ways(deployment, "export/history.json", authority)
    report, fingerprint = (export / "report.txt").read_text(), result["genesis_fingerprint"]
    for expected in (command_id, fingerprint, "Signed by  operator-1", r"Check\nthe heater", "; existed by 20"):
        assert expected in report
    deployment.run_orbital("verify", "export", "--fingerprint", fingerprint)
    assert "another fleet" in deployment.run_orbital("verify", "export", "--fingerprint", "0" * 64, check=False).stderr
    with pytest.raises(ProofError, match="another fleet"):
        Genesis.read_file(export / "genesis.json", fingerprint="0" * 64)

    verifier = Verifier(Genesis.read_file(export / "genesis.json", fingerprint=fingerprint))
    (dictionary,) = (export / "dictionaries").iterdir()
    (attachment,) = (export / "attachments").iterdir()
    assert attachment.read_bytes() == warning.read_bytes() and f"attachments/{attachment.name}\n" in report
    for path, content, expected in [
        (attachment, "harmless", "digest in its name"),
        (export / "report.txt", report.replace("operator-1", "operator-2"), "does not follow"),
        (dictionary, dictionary.read_text().replace("burn", "ping"), "digest in its name"),
        (export / "history.json", (export / "history.json").read_text().replace("heater", "cooler"), "not a valid"),
        (export / "history.json.timestamps", '{"format_version": 1, "heads": [], "links": []}', "does not follow"),
    ]:
        original = path.read_bytes()
        path.write_text(content)
        with pytest.raises(ProofError, match=expected):
            verifier.verify_file(export)
        path.write_bytes(original)
    (export / "report.txt").write_text("\ufeff" + report, newline="\r\n")
    assert verifier.verify_file(export)["is_complete"]
    (export / "report-final.txt").write_text("Burn of 5 m/s")
    with pytest.raises(ProofError, match="does not name"):
        verifier.verify_file(export)
    (export / "report-final.txt").unlink()
    attachment.rename(export / "attachments/other.cdm")
    (export / "report.txt").write_text(report.replace(attachment.name, f"{attachment.name}, NOT INCLUDED"))
    with pytest.raises(ProofError, match="does not name"):
        verifier.verify_file(export)
    (export / "attachments/other.cdm").unlink()
    with pytest.raises(UnprovenClaimError, match="lacks 1 attachments"):
        verifier.verify_file(export)


def test_verify_telemetry_proof_with_capture(deployment, operator, authority):
    capture = deployment.directory / "pass.tlm"
    capture.write_bytes(b"".join(bytes([8, 33, 0xC0, number, 0, 0, number]) for number in range(50)))
    deployment.run_orbital("submit", "telemetry", "--satellite", 2, "--capture", capture)
    entry = operator.wait_until_ruled(operator.submit_entries([create_operator_action("after")]))
    operator.submit_entries([create_operator_action("end")])
    period = ("--from", 0, "--to", entry.time_ms / 1000)
    deployment.run_orbital("telemetry", "verify", capture, "--satellite", 2, *period, "--proof", "pass.proof")
    stamp_proof = ("timestamp", "proof", "pass.proof", *authority.options)
    wait_until(lambda: deployment.run_orbital(*stamp_proof, check=False).returncode == 0)
    assert verify_both_ways(deployment, "pass.proof", authority, capture)["matching_count"] == 50
    capture.write_bytes(capture.read_bytes()[7:])
    with pytest.raises(UnprovenClaimError, match="missing_count 1") as failure:
        Verifier(deployment.read_genesis()).verify_file(deployment.directory / "pass.proof", capture=capture)
    assert failure.value.result["missing_packets"][0]["before_packet"] == 0
