"""Entries and their positions."""

import hashlib
import json
from dataclasses import dataclass, field, fields
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Self

from . import _native

# An entry in its JSON form: "kind" and that kind's fields, with bytes in hexadecimal.
Entry = dict[str, Any]
Status = Literal["ground-final", "root-final", "contested", "orphaned"]


class Position(NamedTuple):
    """Where an entry is in a center's logs."""

    epoch: int
    entry_index: int

    @classmethod
    def parse_text(cls, text: str) -> Self:
        epoch, index = text.split(":")
        return cls(int(epoch), int(index))

    def __str__(self) -> str:
        return f"{self.epoch}:{self.entry_index}"


@dataclass(frozen=True)
class VerifiedEntry:
    """Every field but `holding_center_count` comes from a proof that has been verified from genesis."""

    status: Status
    center: int
    position: Position
    time_ms: int
    client: int
    sequence: int
    entry: Entry
    leaf_hash: str
    # The committee epoch and height of the root head under which the status holds.
    head: tuple[int, int]
    # What `orbital verify` accepts, once saved as JSON.
    proof: dict[str, Any] = field(repr=False)
    # Tells apart the submissions of processes that share a key.
    stream_tag: int = 0
    # Whether `head` is a witnessed header, not a final head. The status is final, but the block may be abandoned.
    is_witnessed: bool = False
    _cursor_suffix: str = field(default="", repr=False, compare=False)
    # The server's lower bound on the centers that hold the entry. Only get_entry and wait_until_ruled set it.
    holding_center_count: int | None = field(default=None, compare=False)
    # In format 4: the identifier whose upper 24 bits are `stream_tag`.
    stream_id: int | None = None

    @property
    def cursor(self) -> str:
        """Resumes the subscription that yielded this entry. Unlike `position`, it also names the branches that it read."""
        return f"{self.position}{self._cursor_suffix}"

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            """An entry from a batch derives its proof on first use."""
            if name != "proof":
                raise AttributeError(f"'VerifiedEntry' object has no attribute {name!r}")
            return vars(self).setdefault(name, json.loads(self._batch.format_proof(self.position.entry_index)))

    def __getstate__(self) -> dict[str, Any]:
        return {item.name: getattr(self, item.name) for item in fields(self)}


def create_telemetry(satellite: int, packet: bytes) -> Entry:
    return {"kind": "telemetry", "satellite": satellite, "digest": hashlib.sha256(packet).hexdigest()}


def create_command_record(satellite: int, packet: bytes) -> Entry:
    return {"kind": "command-record", "satellite": satellite, "bytes": packet.hex()}


def create_operator_action(text: str) -> Entry:
    return {"kind": "operator-action", "bytes": text.encode().hex()}


def compute_command_id(order: dict[str, Any]) -> str:
    return _native.compute_command_id(json.dumps(order))
