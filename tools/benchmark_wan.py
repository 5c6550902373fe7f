#!/usr/bin/env python3
"""Measures a fleet on many machines. Run it on every machine, with the same --start-unix-s and INIT_OPTIONS.

Each machine creates the same test cluster in --directory, and starts the nodes of its --host. The mission and the load
start at --start-unix-s, which must leave time for that.

With --center, a machine generates that center's load, and prints its own egress, the receipts' latency and the state of
the mirror that the center keeps. With --delay-s a center starts late, so that its mirror has a backlog.
With --scenario, the machine of the link emulator submits the scenario's commands, and checks the promises.
Give it no delay to any site: it stands for each site's antenna and operators. Apply the scenario's ground faults yourself.

The nodes keep running, since other machines may still be checking their logs. End them with `orbital cluster down`.
The exit status is 1 after a violation.

Build first: cargo build --release -p orbital -p orbital-workload --bin orbital --example watch_mirrors
"""

import argparse
import ipaddress
import json
import statistics
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "target/release"
WARMUP_S = 5


def parse_ip_address(text: str) -> str:
    return str(ipaddress.ip_address(text))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--orbital", type=Path, default=BUILD_DIRECTORY / "orbital")
    parser.add_argument("--watcher", type=Path, default=BUILD_DIRECTORY / "examples/watch_mirrors")
    parser.add_argument("--directory", type=Path, required=True, help="receives the cluster and the reports")
    parser.add_argument("--workload", type=Path, required=True)
    parser.add_argument("--start-unix-s", type=int, required=True)
    parser.add_argument(
        "--host", required=True, type=parse_ip_address, help="this machine's IP address in INIT_OPTIONS"
    )
    parser.add_argument("--interface", default="eth0", help="the network interface whose egress is counted")
    role = parser.add_mutually_exclusive_group()
    role.add_argument("--center", type=int)
    role.add_argument("--scenario", type=Path, help="INIT_OPTIONS must name its --plan and --satellite-count")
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


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the time that the hypervisor has given to other machines, and the total."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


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


def measure_center(arguments: argparse.Namespace, end_s: float) -> dict[str, Any]:
    center = str(arguments.center)
    report_path = arguments.directory / "workload-report.json"
    samples_path = arguments.directory / "mirror-samples.jsonl"
    generator = None
    if arguments.delay_s == 0:
        sleep_until(arguments.start_unix_s)
        options = ["--cluster", arguments.directory, "--center", center, "--report", report_path]
        command = [arguments.orbital, "workload", "run", arguments.workload, *options]
        generator = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        time.sleep(WARMUP_S)
    initial_steal_ticks, initial_ticks = read_cpu_ticks()
    with (
        samples_path.open("w") as output,
        subprocess.Popen([arguments.watcher, arguments.directory, center], stdout=output) as watcher,
    ):
        try:
            egress_mbit_s = measure_egress_mbit_s(arguments.interface, end_s)
        finally:
            watcher.terminate()
    steal_ticks, ticks = read_cpu_ticks()
    samples = [json.loads(line) for line in samples_path.read_text().split("\n")[:-1]]
    mirror = summarize_mirror(samples, arguments.center, has_backlog=arguments.delay_s > 0)
    result = {"center": arguments.center, "egress_mbit_s": egress_mbit_s, **mirror}
    result["steal_percent"] = round(100 * (steal_ticks - initial_steal_ticks) / (ticks - initial_ticks))
    if generator:
        generator.wait()
        report = json.loads(report_path.read_text())
        result["p99_ms"] = report["latency_ms"]["p99"]
        for key in ["acknowledged_count", "rejected_count", "root_final_count", "warnings", "violations"]:
            result[key] = report[key]
    return result


def run_cluster_command(arguments: argparse.Namespace, *options: str) -> None:
    command = [arguments.orbital, "cluster", *options, "--directory", arguments.directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def main() -> int:
    arguments = parse_arguments()
    workload = tomllib.loads(arguments.workload.read_text(encoding="utf-8-sig"))
    key_option = f"--insecure-key-seed={arguments.start_unix_s}"
    run_cluster_command(
        arguments,
        "init",
        f"--center-count={workload['center_count']}",
        f"--submitter-count={workload['center_count'] * workload['client_count']}",
        f"--mission-start-unix-ms={arguments.start_unix_s * 1000}",
        key_option,
        *arguments.init_options,
    )
    if arguments.scenario:
        options = ["--cluster", arguments.directory, "--report", arguments.directory / "scenario-report.json"]
        command = [arguments.orbital, "scenario", "run", arguments.scenario, "--mode=cluster", key_option, *options]
        return subprocess.run(command, check=False).returncode
    if arguments.no_mirror:
        for path in arguments.directory.glob("validator-*/node.toml"):
            path.write_text(path.read_text() + "\n[mirror]\nenabled = false\n")
    if arguments.delay_s > 0:
        sleep_until(arguments.start_unix_s + arguments.delay_s)
    manifest = tomllib.loads((arguments.directory / "cluster.toml").read_text())
    if any(address.rpartition(":")[0].strip("[]") == arguments.host for address in manifest["processes"].values()):
        run_cluster_command(arguments, "up", "--host", arguments.host)
    if not arguments.center:
        return 0
    result = measure_center(arguments, arguments.start_unix_s + workload["duration_s"])
    print(json.dumps(result))
    return 1 if result.get("violations") else 0


if __name__ == "__main__":
    sys.exit(main())
