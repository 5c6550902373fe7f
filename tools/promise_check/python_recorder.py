"""Writes, reads and subscribes through the Python client and the HTTP API, and records the results without judging them."""

import argparse
import json
import os
import random
import signal
import threading
import time
from pathlib import Path
from typing import Any

import httpx

from orbital_ledger import (
    ApiError,
    Client,
    DurableSubmitter,
    Genesis,
    OrphanedError,
    Position,
    SecretKey,
    UnreadableRangeError,
    VerifiedEntry,
    create_telemetry,
)

# The checker indexes the digests of every satellite but 1.
SATELLITE = 3
WRITE_INTERVAL_S = 0.1
LAST_READ_COUNT = 200
# After the load, a subscription that is silent for this long counts as complete.
STREAM_IDLE_TIMEOUT_S = 30
ANSWERS = {"not-found": "absent", "orphaned": "orphaned", "unavailable": "unavailable"}


class Recorder:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._output = arguments.output.open("x", buffering=1)
        self._lock = threading.Lock()
        self._entries: list[VerifiedEntry] = []
        self._has_streamed = threading.Event()
        self._client = self._create_client()

    def _create_client(self) -> Client:
        cluster = self._arguments.cluster
        key = SecretKey.read_file(cluster / "clients/python/secret.key")
        return Client(self._arguments.url, Genesis.read_file(cluster / "genesis.json"), key, self._arguments.center)

    def _write_event(self, event: object) -> None:
        with self._lock:
            if not self._output.closed:
                self._output.write(json.dumps({"time_us": time.time_ns() // 1000, "event": event}) + "\n")
            if event == "finish":
                self._output.close()

    def _convert_position(self, position: Position) -> dict[str, Any]:
        return {"log": {"center": self._arguments.center, "epoch": position.epoch}, "index": position.entry_index}

    def _write_entry(self) -> None:
        entry = create_telemetry(SATELLITE, os.urandom(16))
        result: object
        try:
            self._entries.append(self._client.submit_entries([entry]))
            result = {"logged": self._convert_position(self._entries[-1].position)}
        except ApiError as error:
            result = {"unknown" if error.code in ("retry", "forked") else "refused": str(error)}
        except httpx.TransportError as error:
            result = {"unknown": repr(error)}
        self._write_event({"http-write": {"digest": entry["digest"], "result": result}})

    def _read_entry(self, entry: VerifiedEntry, is_last: bool) -> None:
        read = {"start_us": time.time_ns() // 1000, "location": self._convert_position(entry.position)}
        answer: object
        try:
            answer = {"proof": self._client.get_entry(entry.position, entry.leaf_hash).proof}
        except ApiError as error:
            answer = ANSWERS.get(error.code, {"error": str(error)})
        except httpx.TransportError as error:
            answer = {"error": repr(error)}
        read |= {"leaf_hash": entry.leaf_hash, "is_last": is_last, "is_http": True, "answer": answer}
        self._write_event({"read": read})

    def _follow_commands(self) -> None:
        client = self._create_client()
        cursor = None
        while True:
            try:
                for entry in client.subscribe_entries(cursor, kind="command"):
                    self._write_event({"streamed": self._convert_position(entry.position)})
                    self._has_streamed.set()
            except OrphanedError as error:
                self._write_event({"stream-rewound": self._convert_position(error.position)})
                cursor = error.cursor
            except UnreadableRangeError as error:
                start = self._convert_position(error.position)
                self._write_event({"stream-unreadable": {"start": start, "end_index": error.end_index}})
                cursor = error.next_cursor

    def record_run(self) -> None:
        """The load ends after --duration-s, or at SIGTERM."""
        arguments = self._arguments
        is_stopped = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: is_stopped.set())
        self._write_event({"start": {"center": arguments.center}})
        threading.Thread(target=self._follow_commands, daemon=True).start()
        with DurableSubmitter(arguments.durable_profile, arguments.durable_profile.with_suffix(".outbox")) as submitter:
            end_s = time.monotonic() + arguments.duration_s
            while time.monotonic() < end_s and not is_stopped.is_set():
                self._write_entry()
                entry = create_telemetry(SATELLITE, os.urandom(16))
                submitter.store_entries([entry])
                self._write_event({"durably-stored": entry["digest"]})
                if self._entries:
                    self._read_entry(random.choice(self._entries[-random.choice([1, 300, 10**9]) :]), is_last=False)
                time.sleep(WRITE_INTERVAL_S * arguments.sampling_divisor)
            self._write_event("stop")
            submitter.wait_until_released(arguments.settle_timeout_s)
        for logged in random.sample(self._entries, min(LAST_READ_COUNT, len(self._entries))):
            self._read_entry(logged, is_last=True)
        self._has_streamed.set()
        while self._has_streamed.wait(STREAM_IDLE_TIMEOUT_S):
            self._has_streamed.clear()
        self._write_event("finish")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True)
    for option in ["--cluster", "--durable-profile", "--output"]:
        parser.add_argument(option, type=Path, required=True)
    for option in ["--center", "--duration-s", "--settle-timeout-s", "--sampling-divisor"]:
        parser.add_argument(option, type=int, required=True)
    Recorder(parser.parse_args()).record_run()


if __name__ == "__main__":
    main()
