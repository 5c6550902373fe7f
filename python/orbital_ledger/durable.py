"""Keeps entries on disk until they are root-final, with the durable submitter of the Rust client."""

import json
import os
from collections.abc import Iterable
from typing import Literal, NamedTuple, NotRequired, Self, TypedDict

from . import _native
from .entries import Entry


class OutboxStatus(NamedTuple):
    # Entries that await a receipt.
    pending_count: int
    # Entries that have a receipt and await root finality.
    acknowledged_count: int
    disk_bytes: int


class DurableEvent(TypedDict):
    event: Literal["center-changed", "entries-requeued", "copies-discarded", "entries-lost"]
    # Of "center-changed".
    previous_center: NotRequired[int]
    center: NotRequired[int]
    # Of "entries-requeued": the "center" and "epoch" in which they did not become root-final.
    log: NotRequired[dict[str, int]]
    entry_count: NotRequired[int]


class DurableSubmitter:
    """Logs the entries of an outbox in background threads, again after a fork, and at another center during an outage.

    It connects to the validators that the profile names, not to an HTTP server. Threads may share it. A child of
    os.fork may not.
    """

    def __init__(
        self,
        profile_path: str | os.PathLike[str],
        outbox_directory: str | os.PathLike[str],
        *,
        center: int | None = None,
        max_disk_bytes: int | None = None,
        failover_timeout_s: float | None = None,
    ) -> None:
        """Open or create the outbox, and resume its work. The defaults are the profile's center, 128 GiB and 10 s."""
        self._native = _native.DurableSubmitter(
            os.fspath(profile_path), os.fspath(outbox_directory), center, max_disk_bytes, failover_timeout_s
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close_submitter()

    def store_entries(self, entries: Iterable[Entry]) -> None:
        """Store all of the entries or none, and return once they are synced to disk. No center needs to be up."""
        self._native.store_entries(json.dumps(list(entries)))

    def wait_until_acknowledged(self, timeout_s: float | None = None) -> None:
        """Wait until every entry that was stored before the call has a receipt, or raise TimeoutError."""
        if not self._native.wait_for_entries(False, timeout_s):
            raise TimeoutError(f"entries have no receipt after timeout_s {timeout_s}")

    def wait_until_released(self, timeout_s: float | None = None) -> None:
        """Wait until every earlier entry is root-final or counted in an "entries-lost" event, or raise TimeoutError."""
        if not self._native.wait_for_entries(True, timeout_s):
            raise TimeoutError(f"entries are not root-final after timeout_s {timeout_s}")

    def receive_event(self, timeout_s: float | None = None) -> DurableEvent | None:
        """Return the next event, or None after the timeout. Each event is also a warning on standard error."""
        event_json = self._native.receive_event(timeout_s)
        return None if event_json is None else json.loads(event_json)

    def get_status(self) -> OutboxStatus:
        return OutboxStatus(*self._native.get_status())

    def close_submitter(self) -> None:
        """Stop the work and unlock the outbox. The next submitter that opens it continues."""
        self._native.close_submitter()
