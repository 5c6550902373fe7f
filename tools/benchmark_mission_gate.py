#!/usr/bin/env python3
"""Measure the mission gate's latency, memory and disk use under Poisson telemetry, on a new cluster with no root.

Each latency runs from the scheduled send time: until the packet is passed on, until a follower of the log has verified
its digest, and until the gate reports a routine telecommand as logged.
"""

import argparse
import hashlib
import json
import os
import random
import re
import select
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import accumulate
from multiprocessing import get_context
from pathlib import Path

TELEMETRY_HEADER = bytes.fromhex("0300c0000007")
COMMAND_HEADER = bytes.fromhex("1010c0000007")
PACKETS_PER_COMMAND = 2000
IDLE_TIMEOUT_S = 5
START_DELAY_S = 2
DIGEST_PATTERN = re.compile(rb'digest":"([0-9a-f]{64})')


def read_chunks(descriptor: int) -> list[tuple[float, bytes]]:
    chunks = []
    while select.select([descriptor], [], [], IDLE_TIMEOUT_S)[0] and (chunk := os.read(descriptor, 1 << 16)):
        chunks.append((time.monotonic(), chunk))
    return chunks


def time_datagrams(descriptor: int) -> dict[str, float]:
    return {hashlib.sha256(chunk).hexdigest(): arrival_time for arrival_time, chunk in read_chunks(descriptor)}


def time_printed_digests(descriptor: int) -> dict[str, float]:
    arrival_times = {}
    partial_line = b""
    for arrival_time, chunk in read_chunks(descriptor):
        lines, _, partial_line = (partial_line + chunk).rpartition(b"\n")
        for digest in DIGEST_PATTERN.findall(lines):
            arrival_times[digest.decode()] = arrival_time
    return arrival_times


def create_packet(header: bytes, number: int) -> bytes:
    return header + number.to_bytes(8, "big")


def send_packets(ports: dict[str, list[dict[str, dict[str, str]]]], offsets_s: list[float]) -> float:
    """Return the time of offset 0."""
    sender = socket.socket(type=socket.SOCK_DGRAM)
    command_address, telemetry_address = (
        ("127.0.0.1", int(ports[kind][0]["input"]["udp"].split(":")[1])) for kind in ("command", "telemetry")
    )
    start_time = time.monotonic() + START_DELAY_S
    for number, offset_s in enumerate(offsets_s):
        while time.monotonic() < start_time + offset_s:
            pass
        sender.sendto(create_packet(TELEMETRY_HEADER, number), telemetry_address)
        if number % PACKETS_PER_COMMAND == 0:
            sender.sendto(create_packet(COMMAND_HEADER, number), command_address)
    return start_time


def print_latency(name: str, header: bytes, send_times: dict[int, float], arrival_times: dict[str, float]) -> None:
    times_ms = []
    for number, send_time in send_times.items():
        digest = hashlib.sha256(create_packet(header, number)).hexdigest()
        if digest in arrival_times:
            times_ms.append((arrival_times[digest] - send_time) * 1e3)
    times_ms.sort()
    median_ms, p99_ms = (times_ms[len(times_ms) * percent // 100] for percent in (50, 99))
    print(f"{name}: {len(times_ms)} of {len(send_times)}, p50 {median_ms:.3f} ms, p99 {p99_ms:.3f} ms")


def measure_gate(binary: Path, offsets_s: list[float]) -> None:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
    receiver.bind(("127.0.0.1", 0))
    port = 'satellite = 1, input.udp = "127.0.0.1:0"'
    output = f'output.udp = "127.0.0.1:{receiver.getsockname()[1]}"'
    Path("gate.toml").write_text(f"version = 1\ncommand = [{{{port}}}]\ntelemetry = [{{{port}, {output}}}]")
    gate = subprocess.Popen([binary, "mission-gate", "--config", "gate.toml", "--json"], stdout=subprocess.PIPE)
    follower = subprocess.Popen([binary, "log", "--follow", "--json", "--as", "auditor"], stdout=subprocess.PIPE)
    assert gate.stdout and follower.stdout
    try:
        ports = json.loads(gate.stdout.readline())["ports"]
        with ProcessPoolExecutor(3, get_context("fork")) as pool:
            forwarded = pool.submit(time_datagrams, receiver.fileno())
            logged = pool.submit(time_printed_digests, follower.stdout.fileno())
            commands = pool.submit(time_printed_digests, gate.stdout.fileno())
            start_time = send_packets(ports, offsets_s)
        send_times = {number: start_time + offset_s for number, offset_s in enumerate(offsets_s)}
        print_latency("forwarded", TELEMETRY_HEADER, send_times, forwarded.result())
        print_latency("logged", TELEMETRY_HEADER, send_times, logged.result())
        command_times = dict(list(send_times.items())[::PACKETS_PER_COMMAND])
        print_latency("commands", COMMAND_HEADER, command_times, commands.result())
        peak_kib = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{gate.pid}/status").read_text())[0]
        disk_bytes = sum(path.stat().st_size for path in Path("cluster/clients").glob("**/mission-gate/**/*"))
        print(f"peak memory {int(peak_kib) / 1024:.1f} MiB, queue on disk {disk_bytes / 2**20:.1f} MiB")
        if unlogged_count := len(forwarded.result().keys() - logged.result().keys()):
            raise SystemExit(f"{unlogged_count} forwarded packets have no digest in the log")
    finally:
        for process in (gate, follower):
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/orbital"))
    parser.add_argument("--rate", type=int, default=20_000, help="telemetry packets per second")
    parser.add_argument("--duration-s", type=int, default=30)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    intervals_s = (random.expovariate(arguments.rate) for _ in range(arguments.rate * arguments.duration_s))
    offsets_s = list(accumulate(intervals_s))

    def run_orbital(command: str) -> None:
        subprocess.run([binary, *command.split()], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        run_orbital("cluster init --satellite-count 4 --center-count 1")
        try:
            run_orbital("cluster up --only validator")
            run_orbital("submit action start")
            measure_gate(binary, offsets_s)
        finally:
            run_orbital("cluster down")


if __name__ == "__main__":
    main()
