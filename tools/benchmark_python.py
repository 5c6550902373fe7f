#!/usr/bin/env python3
"""Measure the Python client's verified reads against a running local cluster and `orbital serve`.

It first logs new telemetry entries, skewed over 31 satellites, and compares every result with them.
"""

import argparse
import itertools
import random
import time
from collections.abc import Iterator
from pathlib import Path

from orbital_ledger import Client, Entry, Genesis, Position, SecretKey, VerifiedEntry, create_telemetry

SATELLITES = range(1, 32)
SUBMISSION_SIZE = 4000
RUN_COUNT = 3


def measure_rate(name: str, results: Iterator[VerifiedEntry], expected_entries: list[Entry]) -> None:
    results = (result for result in results if result.entry["kind"] == "telemetry")
    start_time = time.perf_counter()
    for result, expected in zip(itertools.islice(results, len(expected_entries)), expected_entries, strict=True):
        if result.entry != expected:
            raise SystemExit(f"{name}: position {result.position} has {result.entry}, expected {expected}")
    rate = len(expected_entries) / (time.perf_counter() - start_time)
    print(f"{name}: {len(expected_entries):,} entries, {rate:,.0f} entries/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--cluster", type=Path, default=Path("cluster"))
    parser.add_argument("--entry-count", type=int, default=400_000)
    arguments = parser.parse_args()
    key = SecretKey.read_file(arguments.cluster / "clients/submitter-1/secret.key")
    client = Client(arguments.url, Genesis.read_file(arguments.cluster / "genesis.json"), key, 1001)
    satellites = random.choices(SATELLITES, [1 / number for number in SATELLITES], k=arguments.entry_count)
    entries = [create_telemetry(satellite, random.randbytes(16)) for satellite in satellites]
    cursor = client.submit_entries(entries[:1]).position
    for offset in range(0, len(entries), SUBMISSION_SIZE):
        client.submit_entries(entries[offset : offset + SUBMISSION_SIZE])
    for _ in range(RUN_COUNT):
        measure_rate("read", client.read_entries(Position(cursor.epoch, cursor.entry_index + 1)), entries)
        measure_rate("follow", client.subscribe_entries(cursor), entries)
        measure_rate("search by kind", client.search_entries(kind="telemetry"), entries[::-1])
        for satellite in (1, 8, 31):
            matches = [entry for entry in reversed(entries) if entry["satellite"] == satellite]
            measure_rate(f"search for satellite {satellite}", client.search_entries(satellite=satellite), matches)


if __name__ == "__main__":
    main()
