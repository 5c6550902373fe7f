"""Verified reads of one center's log."""

import time
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import httpx

from .entries import Position, VerifiedEntry
from .errors import ApiError, OrphanedError, UnreadableRangeError, require
from .proof import Verifier
from .transport import RETRY_DELAY_S, Json, Transport, is_temporary

# Pages grow, so that a caller that stops early causes little work.
FIRST_PAGE_SIZE = 128
PAGE_GROWTH_FACTOR = 4
MAX_PAGE_SIZE = 32_768
PAGING_PARAMETERS = ("cursor", "limit", "order")
RULED_STATUSES = ("root-final", "orphaned")


class RootProgress(NamedTuple):
    """What the proofs that a reader has accepted show of the root."""

    head: tuple[int, int]
    # By epoch, the index after the last entry that was ruled on under a witnessed header.
    witnessed_sizes: dict[int, int]


class LogReader:
    def __init__(self, transport: Transport, verifier: Verifier, center: int) -> None:
        self.center = center
        self.path = f"v1/centers/{center}"
        self._transport = transport
        self._verifier = verifier
        self._progress = RootProgress((0, 0), {})

    def verify_proof(self, proof: Json) -> VerifiedEntry:
        return self._accept_entry(self._verifier.verify_proof(proof), self._progress)

    def get_entry(self, position: Position, leaf_hash: str | None = None, wait_s: int = 0) -> VerifiedEntry:
        parameters = {"leaf_hash": leaf_hash, "wait_s": wait_s}
        answer = self._transport.send_request("GET", f"{self.path}/entries/{position}", parameters)
        entry = self.verify_proof(answer["proof"])
        require(entry.position == position and leaf_hash in (None, entry.leaf_hash), "proof is for another entry")
        return replace(entry, holding_center_count=answer.get("holding_center_count"))

    def read_entries(self, start: Position) -> Iterator[VerifiedEntry]:
        (epoch, index), limit = start, FIRST_PAGE_SIZE
        while True:
            page = self._transport.send_request("GET", f"{self.path}/batches/{epoch}:{index}", {"limit": limit})
            for entry in self._verify_batches(page["items"], {}, self._progress):
                require(entry.position == (epoch, index), "entries are not consecutive")
                index += 1
                yield entry
            if page["next_position"] is None:
                return
            next_position = Position.parse_text(page["next_position"])
            require(next_position in ((epoch, index), (epoch + 1, 0)), "next_position skips entries")
            (epoch, index), limit = next_position, min(limit * PAGE_GROWTH_FACTOR, MAX_PAGE_SIZE)

    def search_entries(self, parameters: Json, *, checks_absence: bool = False) -> Iterator[VerifiedEntry]:
        """With `checks_absence`, a search without a match fails unless it is complete."""
        is_descending = parameters.get("order") != "ascending"
        limit, previous = FIRST_PAGE_SIZE, None
        # Of the entries at `previous`. A forked position has one per branch.
        leaf_hashes: set[str] = set()
        incomplete_from = None
        is_complete = True
        while True:
            page = self._transport.send_request("GET", f"{self.path}/batches", {"limit": limit} | parameters)
            for entry in self._verify_batches(page["items"], parameters, self._progress, is_descending):
                if previous is not None and entry.position != previous:
                    is_ordered = entry.position < previous if is_descending else entry.position > previous
                    require(is_ordered, "entries are repeated or out of order")
                    leaf_hashes.clear()
                require(entry.leaf_hash not in leaf_hashes, "entries are repeated or out of order")
                leaf_hashes.add(entry.leaf_hash)
                previous = entry.position
                yield entry
            is_complete &= page.get("is_complete", True)
            if not page["is_current"]:
                incomplete_from = page["indexed_until"]
            if page["next_cursor"] is None:
                break
            parameters = parameters | {"cursor": page["next_cursor"]}
            limit = min(limit * PAGE_GROWTH_FACTOR, MAX_PAGE_SIZE)
        if incomplete_from is not None:
            message = f"the server cannot search the log of center {self.center} from position {incomplete_from}"
            raise ApiError("unavailable", message)
        if checks_absence and previous is None and not is_complete:
            message = f"no entry matches, but center {self.center} may have lost one in a fork or an unclosed epoch"
            raise ApiError("unavailable", message)

    def subscribe_entries(self, start: Position | str | None, filters: Json) -> Iterator[VerifiedEntry]:
        cursor = str(Position(0, -1) if start is None else start)
        while True:
            try:
                for item in self._follow_stream(cursor, filters):
                    if isinstance(item, str):
                        cursor = item
                    else:
                        cursor = item.cursor
                        yield item
            except (httpx.TransportError, ApiError) as error:
                if not is_temporary(error):
                    raise
            time.sleep(RETRY_DELAY_S)

    def _follow_stream(self, cursor: str, filters: Json) -> Iterator[VerifiedEntry | str]:
        """Yield the entries of one connection, and the cursors after entries that the filters skip."""
        min_progress, is_filtered = self._progress, bool(_select_filters(filters))
        previous = Position.parse_text(cursor.partition("~")[0])
        events = self._transport.read_events(f"{self.path}/batch-events", filters | {"cursor": cursor})
        for name, event_id, data in events:
            if name == "orphaned":
                raise OrphanedError(Position.parse_text(data), event_id)
            if name == "batch":
                cursor_suffix = "".join(event_id.partition("~")[1:])
                for entry in self._verify_batches([data], filters, min_progress):
                    _check_successor(previous, entry.position, is_filtered)
                    previous = entry.position
                    vars(entry)["_cursor_suffix"] = cursor_suffix
                    yield entry
            elif data is None:
                position = Position.parse_text(event_id.partition("~")[0])
                require(is_filtered and position >= previous, "the cursor skips entries or goes back")
                previous = position
                yield event_id
            elif "unreadable_range" in data:
                error = _parse_unreadable_range(data)
                _check_successor(previous, error.position, is_filtered)
                raise error
            # The next connection has a new token.
            elif data["code"] != "unauthorized":
                raise ApiError(data["code"], data["message"])

    def _verify_batches(
        self, batches: list[str], parameters: Json, min_progress: RootProgress, is_descending: bool = False
    ) -> Iterator[VerifiedEntry]:
        for batch in batches:
            for entry in self._verifier.verify_batch(batch, _select_filters(parameters), is_descending=is_descending):
                yield self._accept_entry(entry, min_progress)

    def _accept_entry(self, entry: VerifiedEntry, min_progress: RootProgress) -> VerifiedEntry:
        """min_progress is what this reader had seen when it sent the request."""
        require(entry.center == self.center, "proof is for another center")
        epoch, index = entry.position
        if entry.status not in RULED_STATUSES:
            is_current = entry.head >= min_progress.head and index >= min_progress.witnessed_sizes.get(epoch, 0)
            require(is_current, "status is older than a root head that this client has seen")
        head, witnessed_sizes = self._progress
        if entry.is_witnessed:
            if index >= witnessed_sizes.get(epoch, 0):
                self._progress = RootProgress(head, witnessed_sizes | {epoch: index + 1})
        elif entry.head > head:
            self._progress = RootProgress(entry.head, witnessed_sizes)
        return entry


def _check_successor(previous: Position, position: Position, is_filtered: bool) -> None:
    is_next = position.entry_index == (previous.entry_index + 1 if position.epoch == previous.epoch else 0)
    require(position > previous and (is_filtered or is_next), "entries are not consecutive")


def _parse_unreadable_range(error: Json) -> UnreadableRangeError:
    body = error["unreadable_range"]
    position = Position.parse_text(body["position"])
    next_position = Position.parse_text(body["next_cursor"].partition("~")[0])
    require(next_position == (position.epoch + 1, -1), "next_cursor is not the start of the next epoch")
    return UnreadableRangeError(error["message"], position, body["end_index"], body["next_cursor"])


def _select_filters(parameters: Json) -> Json:
    """Return the filters among the parameters of a request. A number may be given as text."""
    present = ((name, value) for name, value in parameters.items() if value is not None)
    filters = ((name, value) for name, value in present if name not in PAGING_PARAMETERS)
    return {
        name: int(value) if name in ("satellite", "client", "from_ms", "to_ms") else value for name, value in filters
    }
