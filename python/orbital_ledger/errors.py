"""The exceptions of the package."""

from typing import Any

from .entries import Position


class ProofError(Exception):
    """A proof or an answer is malformed, or does not show what it claims."""


class UnprovenClaimError(ProofError):
    """A valid proof has a gap, differs from its capture, or lacks a timely timestamp. `result` has what it proves."""

    def __init__(self, message: str, result: dict[str, Any]) -> None:
        super().__init__(message, result)
        self.result = result

    def __str__(self) -> str:
        return str(self.args[0])


class ReplacedKeyError(ProofError):
    """The signature is valid under a key that has been replaced, and that may have leaked."""


class ApiError(Exception):
    """The server refused a request. `code` is stable; openapi.yaml lists the values."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return ": ".join(self.args)


class UnreadableRangeError(ApiError):
    """By the server's account, the entries of a closed epoch from `position` to below `end_index` are lost or withheld.

    To continue without them, subscribe again with `next_cursor`.
    """

    def __init__(self, message: str, position: Position, end_index: int, next_cursor: str) -> None:
        super().__init__("unavailable", message)
        self.position = position
        self.end_index = end_index
        self.next_cursor = next_cursor


class OrphanedError(Exception):
    """The entries from `position` on may have lost a fork, or a ruling has made earlier ones final.

    Discard them, and subscribe again with `cursor`. Those that are still final are delivered again.
    """

    def __init__(self, position: Position, cursor: str) -> None:
        super().__init__(f"entries from position {position} may be orphaned")
        self.position = position
        self.cursor = cursor


class SigningError(ValueError):
    """A key cannot be opened or has made no signature, so nothing was sent. The call can be repeated."""


class OutboxError(Exception):
    """The outbox of a durable submitter is locked by another one, or its disk has failed."""


class OutboxFullError(OutboxError):
    """Nothing was stored. The outbox has capacity again once earlier entries have receipts."""


def require(condition: bool, reason: str) -> None:
    if not condition:
        raise ProofError(reason)
