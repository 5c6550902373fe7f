#!/usr/bin/env python3
"""Measure one submission at a time through the Rust library, HTTP, Python and the command line, on a new cluster.

The Python package must be installed. The library's figure is the latency of a receipt.
"""

import argparse
import http.client
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from orbital_ledger import Client, Genesis, SecretKey, create_telemetry, submitter

CENTER = 1001
WORKLOAD = """
duration_s = 3
seed = 1
center_count = 1
rate = 100
client_count = 1
entry = [{ kind = "telemetry", weight = 1, payload_bytes = [32, 32], batch_size = [1, 1] }]
"""


def measure_calls(name: str, call_count: int, call: Callable[[], object]) -> None:
    times_ms = []
    for _ in range(call_count):
        # The same mean interval as in the workload, so that the validators are equally idle.
        time.sleep(random.expovariate(150))
        start_time = time.perf_counter()
        call()
        times_ms.append((time.perf_counter() - start_time) * 1e3)
    print(f"{name}: p50 {statistics.median(times_ms):.2f} ms, p99 {sorted(times_ms)[call_count * 99 // 100]:.2f} ms")


def measure_server(url: str, cluster: Path) -> None:
    key = SecretKey.read_file(cluster / "clients/operator-2/secret.key")
    client = Client(url, Genesis.read_file(cluster / "genesis.json"), key, CENTER)
    last = client.submit_entries([create_telemetry(1, b"")])
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    headers = {"Authorization": f"Bearer {client.create_token()}", "Content-Type": "application/json"}
    sequences = iter(range(last.sequence + 1, 1 << 32))

    def post_submission() -> None:
        signed, _ = client._sign_submission(0, next(sequences), json.dumps([create_telemetry(1, random.randbytes(16))]))
        connection.request("POST", f"/v1/centers/{CENTER}/entries", f'{{"submission_hex":"{signed.hex()}"}}', headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != 200:
            raise SystemExit(f"HTTP status {response.status}: {body!r}")

    def submit_entry() -> None:
        client.submit_entries([create_telemetry(1, random.randbytes(16))])

    measure_calls("HTTP", 200, post_submission)
    measure_calls("Python", 200, submit_entry)
    submitter.MAX_PREDICTION_AGE_S = 0
    measure_calls("Python after a pause", 200, submit_entry)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/orbital"))
    parser.add_argument("--satellite-count", type=int, default=301)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)

        def run_orbital(command_line: str) -> None:
            subprocess.run([binary, *command_line.split()], cwd=directory, check=True, stdout=subprocess.DEVNULL)

        def submit_without_state() -> None:
            for path in directory.glob("cluster/clients/operator-1/**/client-state"):
                path.unlink()
            run_orbital("submit action text")

        run_orbital(f"cluster init --satellite-count {arguments.satellite_count} --center-count 1 --plan-days 1")
        try:
            run_orbital("cluster up --only validator")
            (directory / "workload.toml").write_text(WORKLOAD)
            run_orbital("workload run workload.toml --cluster cluster --report report.json")
            latency_ms = json.loads((directory / "report.json").read_text())["latency_ms"]
            print(f"Rust library: p50 {latency_ms['p50']:.2f} ms, p99 {latency_ms['p99']:.2f} ms")
            measure_calls("command line, first call of a profile", 3, submit_without_state)
            measure_calls("command line", 5, lambda: run_orbital("submit action text"))
            command = [binary, "serve", "--listen", "127.0.0.1:0"]
            with subprocess.Popen(command, cwd=directory, text=True, stdout=subprocess.PIPE) as server:
                assert server.stdout is not None
                try:
                    measure_server(server.stdout.readline().split()[-1], directory / "cluster")
                finally:
                    server.kill()
        finally:
            run_orbital("cluster down")


if __name__ == "__main__":
    main()
