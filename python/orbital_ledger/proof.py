"""Verifies proofs from genesis, with the code of `orbital verify`."""

import json
from typing import Any, Self

from . import _native
from .entries import Position, VerifiedEntry
from .errors import ProofError
from .genesis import Genesis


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
        )

    def verify_outcome(self, entry: VerifiedEntry) -> dict[str, Any]:
        """Return the outcome in the entry if its satellite has signed it, with any key that it ever had."""
        outcome: dict[str, Any] = json.loads(self._native.verify_outcome(json.dumps(entry.entry)))
        return outcome
