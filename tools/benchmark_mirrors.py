#!/usr/bin/env python3
"""Measures replication between centers. Run it on every machine, with the same --start-unix-s and INIT_OPTIONS.

Each machine creates the same test cluster, and starts the nodes of its --host. With --center it also generates that
center's load, and prints the machine's egress, the receipts' latency and the state of the mirror that the center keeps.
With --delay-s a center starts late, so that its mirror has a backlog. Data and processes are removed at the end.

Build first: cargo build --release -p orbital -p orbital-workload --bin orbital --example watch_mirrors
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "target/release"
STARTUP_S = 8
WARMUP_S = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--orbital", type=Path, default=BUILD_DIRECTORY / "orbital")
    parser.add_argument("--watcher", type=Path, default=BUILD_DIRECTORY / "examples/watch_mirrors")
    parser.add_argument("--workload", type=Path, required=True)
    parser.add_argument("--start-unix-s", type=int, required=True)
    parser.add_argument("--host", required=True, help="this machine, as INIT_OPTIONS name it")
    parser.add_argument("--interface", default="eth0", help="the network interface whose egress is counted")
    parser.add_argument("--center", type=int)
    parser.add_argument("--delay-s", type=float, default=0, help="start this much later, and generate no load")
    parser.add_argument("--no-mirror", action="store_true")
    parser.add_argument("init_options", nargs="*", metavar="INIT_OPTIONS", help="for `orbital cluster init`, after --")
    return parser.parse_args()


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def measure_egress_mbit_s(interface: str, end_s: float) -> float:
    counter_path = Path("/sys/class/net", interface, "statistics/tx_bytes")
    start_s = time.time()
    initial_bytes = int(counter_path.read_text())
    sleep_until(end_s)
    return round((int(counter_path.read_text()) - initial_bytes) * 8e-6 / (time.time() - start_s), 1)


def summarize_mirror(samples: list[dict[str, Any]], center: int, has_backlog: bool) -> dict[str, Any]:
    """Follows the fifth best of the seven copies. Its first known lag is the time that it took for its backlog."""
    lags_ms: list[int] = []
    backlog_count = 0
    for sample in samples:
        copies = [copy for status in sample["validators"] for copy in status["mirrors"]]
        other_centers = {copy["log"]["center"] for copy in copies} - {center}
        mirrored_center = max(other_centers, key=lambda other: (other < center, other), default=None)
        copies = [copy for copy in copies if copy["log"]["center"] == mirrored_center]
        known_lags_ms = sorted(copy["lag_ms"] for copy in copies if copy["lag_ms"] is not None)
        sizes = sorted((copy["size"] for copy in copies), reverse=True)
        if len(known_lags_ms) >= 5:
            lags_ms.append(known_lags_ms[4])
            backlog_count = sizes[4] if len(lags_ms) == 1 else backlog_count
    if not lags_ms:
        return {}
    if has_backlog:
        return {"backlog_count": backlog_count, "catch_up_ms": lags_ms[0]}
    return {"lag_ms": {"p50": statistics.median_low(lags_ms), "max": max(lags_ms)}}


def measure_center(arguments: argparse.Namespace, cluster: Path, end_s: float) -> dict[str, Any]:
    center = str(arguments.center)
    report_path = cluster / "report.json"
    samples_path = cluster / "samples.jsonl"
    generator = None
    if arguments.delay_s == 0:
        sleep_until(arguments.start_unix_s + STARTUP_S)
        options = ["--cluster", str(cluster), "--center", center, "--report", str(report_path)]
        command = [arguments.orbital, "workload", "run", arguments.workload, *options]
        generator = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        time.sleep(WARMUP_S)
    with (
        samples_path.open("w") as output,
        subprocess.Popen([arguments.watcher, cluster, center], stdout=output) as watcher,
    ):
        try:
            egress_mbit_s = measure_egress_mbit_s(arguments.interface, end_s)
        finally:
            watcher.terminate()
    samples = [json.loads(line) for line in samples_path.read_text().split("\n")[:-1]]
    mirror = summarize_mirror(samples, arguments.center, has_backlog=arguments.delay_s > 0)
    result = {"center": arguments.center, "egress_mbit_s": egress_mbit_s, **mirror}
    if generator:
        generator.wait()
        report = json.loads(report_path.read_text())
        result["p99_ms"] = report["latency_ms"]["p99"]
        for key in ["acknowledged_count", "rejected_count", "root_final_count", "violations"]:
            result[key] = report[key]
    return result


def main() -> None:
    arguments = parse_arguments()
    workload = tomllib.loads(arguments.workload.read_text(encoding="utf-8-sig"))
    end_s = arguments.start_unix_s + STARTUP_S + workload["duration_s"]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Path(directory, "cluster")

        def run_cluster_command(*options: str) -> None:
            command = [arguments.orbital, "cluster", *options, "--directory", cluster]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        run_cluster_command(
            "init",
            f"--center-count={workload['center_count']}",
            f"--submitter-count={workload['center_count'] * workload['client_count']}",
            f"--insecure-key-seed={arguments.start_unix_s}",
            f"--mission-start-unix-ms={arguments.start_unix_s * 1000}",
            *arguments.init_options,
        )
        if arguments.no_mirror:
            for path in cluster.glob("validator-*/node.toml"):
                path.write_text(path.read_text() + "\n[mirror]\nenabled = false\n")
        sleep_until(arguments.start_unix_s + arguments.delay_s)
        try:
            run_cluster_command("up", "--host", arguments.host)
            if arguments.center:
                print(json.dumps(measure_center(arguments, cluster, end_s)), flush=True)
            sleep_until(end_s + WARMUP_S)
        finally:
            run_cluster_command("down")


if __name__ == "__main__":
    main()
