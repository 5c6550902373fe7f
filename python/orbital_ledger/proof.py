"""Verifies proofs from genesis, with the code of `orbital verify`."""

import json
import os
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any, Self

from . import _native
from .entries import Position, VerifiedEntry
from .errors import ProofError, ReplacedKeyError, UnprovenClaimError, require
from .genesis import Genesis

# Decoding a few rows at a time keeps them out of the garbage collector's older generations.
DECODED_ROW_COUNT = 256


class Verifier:
    """Remembers the committees and root heads that it has verified."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self._native = _native.Verifier(genesis._native)

    def __reduce__(self) -> tuple[type[Self], tuple[Genesis]]:
        return type(self), (self.genesis,)

    def verify_proof(self, proof: dict[str, Any]) -> VerifiedEntry:
        """Return the proven entry, or raise ProofError."""
        try:
            proof_json = json.dumps(proof)
        except (RecursionError, TypeError, ValueError) as error:
            raise ProofError(f"proof is not a JSON value: {error}") from error
        entry_json, leaf_hash = self._native.verify_proof(proof_json)
        entry = json.loads(entry_json)
        log, leaf, head = entry["log"], entry["leaf"], entry["head"]
        return VerifiedEntry(
            status=entry["status"],
            center=log["center"],
            position=Position(log["epoch"], entry["index"]),
            time_ms=leaf["time_ms"],
            client=leaf["client"],
            sequence=leaf["sequence"],
            entry=leaf["entry"],
            leaf_hash=leaf_hash,
            head=(head["committee_epoch"], head["height"]),
            proof=proof,
            stream_tag=leaf.get("stream_tag", 0),
            stream_id=int(leaf["stream_id"], 16) if "stream_id" in leaf else None,
            is_witnessed=entry["is_witnessed"],
        )

    def verify_file(
        self,
        path: str | os.PathLike[str],
        *,
        capture: str | os.PathLike[str] | None = None,
        header_bytes: int = 0,
        prefix_bytes: int = 0,
        zero_fill: bool = False,
        authority_ca: str | os.PathLike[str] | None = None,
        max_delay: timedelta | None = None,
    ) -> dict[str, Any]:
        """Verify a proof of an entry, a history or telemetry, or an export, and return the JSON of `orbital verify`.

        The arguments are that command's options. Where it exits with an error, this raises ProofError, and for a valid
        proof its subclass UnprovenClaimError.
        """
        if max_delay is not None and (authority_ca is None or max_delay < timedelta()):
            raise ValueError("max_delay needs authority_ca, and must not be negative")
        result_json, failure = self._native.verify_file(
            self.genesis._native,
            os.fspath(path),
            None if capture is None else (os.fspath(capture), header_bytes, prefix_bytes, zero_fill),
            None if authority_ca is None else Path(authority_ca).read_bytes(),
            None if max_delay is None else int(max_delay.total_seconds()),
        )
        result: dict[str, Any] = json.loads(result_json)
        if failure is not None:
            raise UnprovenClaimError(failure, result)
        return result

    def verify_batch(
        self, batch_base64: str, filters: dict[str, Any] | None = None, *, is_descending: bool = False
    ) -> Iterator[VerifiedEntry]:
        """Return the entries of a batch proof. Raise ProofError unless it is valid and all of them match `filters`."""
        return _list_entries(self._native.verify_batch(batch_base64, json.dumps(filters or {})), is_descending)

    def verify_outcome(self, entry: VerifiedEntry, command_id: str | None = None) -> dict[str, Any]:
        """Return the outcome in the entry if its satellite has signed it, or raise ProofError.

        `command_id` selects one of the outcomes of a sequence, which share an entry.
        The error is a ReplacedKeyError if a verified committee has a newer key for the satellite.
        """
        outcomes_json, is_key_replaced = self._native.verify_outcomes(bytes.fromhex(entry.proof["entry_hex"]))
        outcomes: list[dict[str, Any]] = json.loads(outcomes_json)
        outcomes = [outcome for outcome in outcomes if command_id in (None, outcome["command"])]
        require(len(outcomes) == 1, f"entry has {len(outcomes)} outcomes for command_id {command_id}, expected 1")
        if is_key_replaced:
            raise ReplacedKeyError(f"outcome is signed with a replaced key of satellite {outcomes[0]['satellite']}")
        return outcomes[0]


def _list_entries(batch: _native.Batch, is_descending: bool) -> Iterator[VerifiedEntry]:
    status, center, epoch, committee_epoch, height, is_witnessed = json.loads(batch.format_header())
    head, step = (committee_epoch, height), -1 if is_descending else 1
    for offset in range(0, len(batch), DECODED_ROW_COUNT)[::step]:
        rows = json.loads(batch.format_rows(offset, offset + DECODED_ROW_COUNT))
        for index, time_ms, client, sequence, stream_tag, stream_id, content, leaf_hash in rows[::step]:
            # The constructor would need the proof, which costs far more than all other fields.
            entry = object.__new__(VerifiedEntry)
            vars(entry).update(
                status=status,
                center=center,
                position=Position(epoch, index),
                time_ms=time_ms,
                client=client,
                sequence=sequence,
                stream_tag=stream_tag,
                stream_id=stream_id,
                entry=content,
                leaf_hash=leaf_hash,
                head=head,
                is_witnessed=is_witnessed,
                _batch=batch,
            )
            yield entry
