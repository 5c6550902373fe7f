#!/usr/bin/env python3
"""Time `orbital telemetry verify` and the offline check of its proof, on a local cluster with two centers.

Each round logs new packets, half at each center with an overlap of a tenth, so the logs age from round to round.
"""

import argparse
import json
import os
import random
import struct
import subprocess
import tempfile
import time
from pathlib import Path

PACKET_BYTES = 64


def write_capture(path: Path, numbers: range, period: int) -> None:
    with path.open("wb") as output:
        for number in numbers:
            output.write(struct.pack(">HHHQ50x", 0x0821, 0xC000 | number % 16384, PACKET_BYTES - 7, number % period))


def damage_capture(path: Path, edit_count: int) -> None:
    """Swap `edit_count` pairs of distant packets, and alter as many."""
    generator, packet_count = random.Random(1), path.stat().st_size // PACKET_BYTES
    with path.open("r+b") as file:
        for _ in range(edit_count):
            first, second, third = (generator.randrange(packet_count) * PACKET_BYTES for _ in range(3))
            packets = [os.pread(file.fileno(), PACKET_BYTES, offset) for offset in (first, second)]
            for data, offset in ((packets[0], second), (packets[1], first), (b"\xff", third + 20)):
                os.pwrite(file.fileno(), data, offset)


def measure_command(binary: str, name: str, arguments: str) -> None:
    start_time = time.monotonic()
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen([binary, *arguments.split(), "--json"], stdout=output, stderr=subprocess.DEVNULL)
        usage = os.wait4(process.pid, 0)[2]
        wall_s = time.monotonic() - start_time
        output.seek(0)
        report = json.load(output)
    counts = [report[f"{kind}_count"] for kind in ("packet", "altered", "reordered", "unlogged", "missing")]
    print(f"{name}: {wall_s:.2f} s, {usage.ru_utime + usage.ru_stime:.2f} CPU s, {usage.ru_maxrss >> 10} MiB, {counts}")


def run_rounds(binary: str, packet_counts: list[int]) -> None:
    def run_json(arguments: str) -> dict[str, int]:
        result: dict[str, int] = json.loads(subprocess.check_output([binary, *arguments.split(), "--json"]))
        return result

    def log_marker(center: int) -> float:
        index = run_json(f"submit action marker --center {center} --timeout 60s")["index"]
        entry = json.loads(subprocess.check_output([binary, "get", str(index), "--center", str(center), "--json"]))
        return float(entry["leaf"]["time_ms"] / 1000)

    for signed_count in packet_counts:
        count, period = abs(signed_count), 16384 if signed_count < 0 else 1 << 63
        from_s = log_marker(1001)
        for center, numbers in ((1001, range(count * 11 // 20)), (1002, range(count * 9 // 20, count))):
            write_capture(Path("capture"), numbers, period)
            run_json(f"submit telemetry --satellite 1 --capture capture --center {center} --timeout 60s")
        to_s = log_marker(1001)
        log_marker(1001)
        log_marker(1002)
        write_capture(Path("capture"), range(count), period)
        query = f"telemetry verify capture --satellite 1 --from {from_s} --to {to_s}"
        measure_command(binary, "online", f"{query} --proof proof")
        measure_command(binary, "offline", "verify proof --genesis cluster/genesis.json --capture capture")
        damage_capture(Path("capture"), count // 1000)
        measure_command(binary, "damaged", query)
        print(f"proof: {Path('proof').stat().st_size} bytes")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/orbital"))
    parser.add_argument("packet_counts", type=int, nargs="+", help="per round; if negative, the packets repeat")
    options = parser.parse_args()
    orbital = str(options.binary.resolve())
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        for step in ("init --satellite-count 4 --center-count 2 --speed 1", "up --only validator"):
            subprocess.run([orbital, "cluster", *step.split()], check=True, stdout=subprocess.DEVNULL)
        try:
            run_rounds(orbital, options.packet_counts)
        finally:
            subprocess.run([orbital, "cluster", "down"], check=False, stdout=subprocess.DEVNULL)
