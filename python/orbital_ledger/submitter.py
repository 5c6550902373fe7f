"""Logs a submission at most once, whatever the server claims.

A signed submission is repeated unchanged. It is signed again, for another sequence number or epoch, only after verified
entries have shown that the log can never hold the first copy. A refusal alone proves nothing.
"""

import json
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto

import httpx

from . import _native
from .entries import Entry, Position, VerifiedEntry
from .errors import ApiError, require
from .reader import LogReader
from .transport import RETRY_DELAY_S, Transport, is_temporary

# Processes that share a key wait a random part of this time, so that no one of them loses every conflict.
MAX_CONFLICT_DELAY_S = 0.02
# For this long after a receipt, the next sequence number is assumed and not requested. If the assumption is wrong, the
# log must be read from that receipt on.
MAX_PREDICTION_AGE_S = 2.0
SIGNATURE_BYTES = 64
# That of a server that names none.
FIRST_FORMAT = 3

# Takes the epoch, the sequence number and the entries as JSON text. Returns the submission and its `_get_stream_key`.
SignSubmission = Callable[[int, int, str], tuple[bytes, int]]


class Absence(Enum):
    # Another submission has the sequence number, or the epoch has ended without it.
    PERMANENT = auto()
    UNDECIDED = auto()


@dataclass(frozen=True)
class Submission:
    sequence: int
    entries: list[Entry]
    # The entries below it were certified before the signature existed, so the submission is not among them.
    min_position: Position
    signed_bytes: bytes
    stream_key: int


class Submitter:
    def __init__(
        self, transport: Transport, reader: LogReader, principal: int, sign_submission: SignSubmission
    ) -> None:
        self._transport = transport
        self._reader = reader
        self._principal = principal
        self._sign_submission = sign_submission
        # As the server has last reported it.
        self.fleet_format = FIRST_FORMAT
        # The result of the last call, and until when it predicts the next sequence number.
        self._last_result: tuple[VerifiedEntry, float] | None = None

    def submit_entries(self, path: str, entries: list[Entry]) -> VerifiedEntry:
        entries_json = _native.normalize_entries(json.dumps(entries))
        deadline = time.monotonic() + self._transport.timeout_s
        submission = self._create_submission(entries_json)
        # Whether an earlier request may have logged `submission`. A later refusal then says nothing about it.
        may_be_logged = False
        while True:
            try:
                return self._post_submission(path, submission)
            except (httpx.TransportError, ApiError) as error:
                if not isinstance(error, ApiError) or is_temporary(error):
                    if time.monotonic() >= deadline:
                        raise
                    may_be_logged = True
                    time.sleep(RETRY_DELAY_S)
                    continue
                if error.code not in ("sequence-conflict", "sequence-gap", "epoch-closed"):
                    if may_be_logged and error.code != "forked":
                        raise _create_unknown_result_error(submission, error) from error
                    raise
                result = self._resolve_refusal(submission)
                if isinstance(result, VerifiedEntry):
                    return result
                if time.monotonic() >= deadline:
                    if result is Absence.PERMANENT:
                        raise
                    raise _create_unknown_result_error(submission, error) from error
            if result is Absence.UNDECIDED:
                time.sleep(RETRY_DELAY_S)
            else:
                time.sleep(random.uniform(0, MAX_CONFLICT_DELAY_S))
                submission = self._create_submission(entries_json)
                may_be_logged = False

    def _create_submission(self, entries_json: str) -> Submission:
        epoch, sequence, tree_size, previous_stream_tag = self._take_next_sequence()
        while True:
            signed_bytes, stream_key = self._sign_submission(epoch, sequence, entries_json)
            # The process that has logged the previous submission takes a following leaf with that tag for its own.
            if stream_key != previous_stream_tag:
                break
        return Submission(sequence, json.loads(entries_json), Position(epoch, tree_size), signed_bytes, stream_key)

    def _take_next_sequence(self) -> tuple[int, int, int, int]:
        """Return the epoch, the sequence number, an index below which the log lacks it, and the previous stream tag."""
        last_result, self._last_result = self._last_result, None
        if last_result is not None and time.monotonic() < last_result[1]:
            last = last_result[0]
            return last.position.epoch, last.sequence + 1, last.position.entry_index + 1, last.stream_tag
        start = self._transport.send_request("GET", f"{self._reader.path}/sequence")
        self.fleet_format = max(self.fleet_format, start.get("format", FIRST_FORMAT))
        previous_stream_tag = start.get("previous_stream_tag", 0)
        if (proof := start["proof"]) is None:
            return start["epoch"], start["sequence"], 0, previous_stream_tag
        require(self._reader.verify_proof(proof).position.epoch == start["epoch"], "proof is for another epoch")
        return start["epoch"], start["sequence"], proof["tree_size"], previous_stream_tag

    def _post_submission(self, path: str, submission: Submission) -> VerifiedEntry:
        body = {"submission_hex": submission.signed_bytes.hex()}
        answer = self._transport.send_request_once("POST", f"{self._reader.path}/{path}", json=body)
        last = self._reader.verify_proof(answer["proof"])
        is_expected = self._has_sequence(last, submission) and last.entry == submission.entries[-1]
        require(_get_stream_key(last) == submission.stream_key, "proof is for another submission")
        require(is_expected and last.position >= submission.min_position, "proof is for another submission")
        self._last_result = (last, time.monotonic() + MAX_PREDICTION_AGE_S)
        return last

    def _has_sequence(self, entry: VerifiedEntry, submission: Submission) -> bool:
        expected = (submission.min_position.epoch, self._principal, submission.sequence)
        return (entry.position.epoch, entry.client, entry.sequence) == expected

    def _resolve_refusal(self, submission: Submission) -> VerifiedEntry | Absence:
        """Look the submission up. A refusal of that read says nothing about the submission."""
        try:
            result = self._look_up_submission(submission)
            if isinstance(result, VerifiedEntry) and result.stream_id is None:
                self._check_logged_signature(submission, result.position)
        except ApiError as error:
            if error.code == "forked":
                raise
            raise _create_unknown_result_error(submission, error) from error
        return result

    def _check_logged_signature(self, submission: Submission, position: Position) -> None:
        """Detect equal leaves of another process. No proof covers the answer, so it never causes a second copy."""
        answer = self._transport.send_request("GET", f"{self._reader.path}/entries/{position}/signature")
        if answer["signature"] != submission.signed_bytes[-SIGNATURE_BYTES:].hex():
            raise ApiError("sequence-conflict", f"the server reports another signature for the equal entry {position}")

    def _look_up_submission(self, submission: Submission) -> VerifiedEntry | Absence:
        """Return the submission's last entry if it is logged."""
        epoch, min_index = submission.min_position
        found: list[VerifiedEntry] = []
        # The entry before min_index may be the one that closes the epoch.
        for entry in self._reader.read_entries(Position(epoch, max(min_index - 1, 0))):
            if entry.position.epoch != epoch or entry.status not in ("ground-final", "root-final"):
                raise ApiError("forked", f"epoch {epoch} did not end as planned; the submission may be orphaned")
            if entry.position.entry_index >= min_index and self._has_sequence(entry, submission):
                found.append(entry)
            elif found or entry.entry["kind"] == "closing":
                break
        else:
            # A certified tree never ends inside a submission.
            if not found or found[-1].proof["tree_size"] != found[-1].position.entry_index + 1:
                return Absence.UNDECIDED
        is_equal = [entry.entry for entry in found] == submission.entries
        return found[-1] if is_equal and _get_stream_key(found[0]) == submission.stream_key else Absence.PERMANENT


def _get_stream_key(entry: VerifiedEntry) -> int:
    """Return what the leaf holds of its stream's identifier: all of it, or in format 3 the tag."""
    return entry.stream_tag if entry.stream_id is None else entry.stream_id


def _create_unknown_result_error(submission: Submission, cause: ApiError) -> ApiError:
    name = f"submission {submission.sequence} of epoch {submission.min_position.epoch}"
    return ApiError("retry", f"the result of {name} is unknown: {cause}")
