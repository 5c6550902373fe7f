#!/usr/bin/env python3
"""Time the issue, review and approval of a burn through each interface, with few and with many open commands.

Two centers run without satellites, so every command stays open. Each figure is the worst of three runs, in milliseconds.
It needs the package orbital_ledger.

Usage: benchmark_review.py ORBITAL
"""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import httpx

from orbital_ledger import Client, Genesis, SecretKey

SATELLITE_COUNT = 16
CAMPAIGN_COMMAND_COUNT = 2000
PACKET = "1100c0000001beef"
RUN_COUNT = 3


def run_orbital(directory: Path, arguments: str) -> str:
    command = [str(Path(sys.argv[1]).resolve()), *arguments.split()]
    return subprocess.run(command, cwd=directory, text=True, stdout=subprocess.PIPE, check=True).stdout


def measure_runs(label: str, run_action: Callable[[int], Any]) -> list[Any]:
    results, durations_s = [], []
    for index in range(RUN_COUNT):
        start_s = time.monotonic()
        results.append(run_action(index))
        durations_s.append(time.monotonic() - start_s)
    print(f"  {1000 * max(durations_s):6.0f}  {label}", flush=True)
    return results


def issue_open_commands(directory: Path, command_count: int) -> None:
    for start in range(0, command_count, CAMPAIGN_COMMAND_COUNT):
        indexes = range(start, min(start + CAMPAIGN_COMMAND_COUNT, command_count))
        rows = (f"{1 + index % SATELLITE_COUNT},{PACKET},+{7200 + 10 * index}s\n" for index in indexes)
        (directory / "burns.csv").write_text("satellite,packet,execute_at\n" + "".join(rows))
        run_orbital(directory, "campaign issue burns.csv --timeout 10min")


def measure_interfaces(directory: Path, url: str) -> None:
    def run_command(arguments: str) -> Any:
        return json.loads(run_orbital(directory, f"command {arguments} --json"))

    burn = f"issue --satellite 1 --packet {PACKET}"
    reports = measure_runs("issue", lambda index: run_command(f"{burn} --execute-at +{40 + index}h"))
    ids = [report["id"] for report in reports]
    measure_runs("approve", lambda index: run_command(f"approve {ids[index]} --as operator-2"))
    measure_runs("status", lambda index: run_command(f"status {ids[index]}"))
    measure_runs("issue --replaces", lambda index: run_command(f"{burn} --execute-at +46h --replaces {ids[index]}"))
    measure_runs("select --none", lambda index: run_command(f"select {ids[index]} --none"))
    measure_runs("issue of an untimed burn, which overlaps all", lambda _: run_command(f"{burn} --dry-run"))
    key = SecretKey.read_file(directory / "cluster/clients/operator-1/secret.key")
    with Client(url, Genesis.read_file(directory / "cluster/genesis.json"), key, 1001) as client:
        http = httpx.Client(base_url=url, headers={"Authorization": f"Bearer {client.create_token()}"}, timeout=60)
        while not http.get("/v1/commands").json().get("is_complete"):
            time.sleep(0.2)
        measure_runs("HTTP and console: one command", lambda index: http.get(f"/v1/commands/{ids[index]}").json()["id"])
        measure_runs("HTTP and console: a page", lambda _: http.get("/v1/commands").json()["items"])
        measure_runs("Python: get_command", lambda index: client.get_command(ids[index]))
        packet = bytes.fromhex(PACKET)
        measure_runs("Python: replaces", lambda index: client.issue_command(1, packet, replaces=ids[index]))


def main() -> None:
    for command_count in (10, 10_000):
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            pairs = [(1001, satellite) for satellite in range(1, SATELLITE_COUNT + 1)]
            contacts = (f"a contact +0 +900000 {a} {b} 2000\na contact +0 +900000 {b} {a} 2000\n" for a, b in pairs)
            (directory / "plan.ionrc").write_text("".join(contacts))
            fleet = f"--satellite-count {SATELLITE_COUNT} --center-count 2 --plan plan.ionrc --speed 1"
            run_orbital(directory, f"cluster init {fleet}")
            run_orbital(directory, "cluster up --only validator,gateway")
            command = [str(Path(sys.argv[1]).resolve()), "serve", "--listen", "127.0.0.1:0"]
            with subprocess.Popen(command, cwd=directory, text=True, stdout=subprocess.PIPE) as server:
                try:
                    assert server.stdout is not None
                    url = server.stdout.readline().split()[-1]
                    issue_open_commands(directory, command_count)
                    print(f"{command_count} open commands")
                    measure_interfaces(directory, url)
                finally:
                    server.kill()
                    run_orbital(directory, "cluster down")


if __name__ == "__main__":
    main()
