"""The trust root."""

import json
import os
from pathlib import Path
from typing import Any, Self

from . import merkle
from .borsh import U32
from .schemas import COMMITTEE, EPOCH_RECORD, GENESIS, LOG, REGISTRY, VALIDATOR_SET, hash_value

FORMAT_VERSION = 1
# An empty compact range: start and end are 0.
EMPTY_RANGE = bytes(16)


class Genesis:
    """A fleet's genesis file. It is trusted as given, so take it from a source that you trust."""

    def __init__(self, document: dict[str, Any]) -> None:
        if (version := document.get("format_version")) != FORMAT_VERSION:
            raise ValueError(f"genesis format_version {version} is not supported, expected {FORMAT_VERSION}")
        self.hash = hash_value("genesis", GENESIS.encode(document))
        self.registry: dict[str, Any] = document["registry"]

    @classmethod
    def read_file(cls, path: str | os.PathLike[str]) -> Self:
        return cls(json.loads(Path(path).read_bytes()))

    def compute_message(self, name: str, statement: bytes) -> bytes:
        """Return the 32 bytes that are signed for an encoded statement."""
        return hash_value(name, self.hash + statement)

    def create_header(self) -> dict[str, Any]:
        """Return the root block at height 0."""
        centers = sorted(map(int, self.registry["centers"]))
        logs = [{"center": center, "epoch": 0} for center in centers]
        record_hashes = [merkle.hash_leaf(EPOCH_RECORD.encode(self._create_record(log))) for log in logs]
        # Each log is open, empty and without an anchor; there is no rejoin and no history.
        log_states = b"".join(LOG.encode(log) + b"\0" + EMPTY_RANGE + b"\0" for log in logs)
        chain = U32.encode(len(logs)) + log_states + U32.encode(0) + EMPTY_RANGE
        state = {
            "committee_hash": hash_value("committee", COMMITTEE.encode(self.registry["committee"])).hex(),
            "history_root": merkle.EMPTY_ROOT.hex(),
            "records_root": merkle.compute_root([(1, record_hash) for record_hash in record_hashes]).hex(),
            "record_count": len(logs),
            "state_hash": hash_value("state", hash_value("registry", REGISTRY.encode(self.registry)) + chain).hex(),
        }
        view = {"term": 0, "rank": 0}
        hashes = {"parent_hash": bytes(32).hex(), "body_hash": self.hash.hex()}
        return {"committee_epoch": 0, "view": view, "height": 0, **hashes, "state": state}

    def _create_record(self, log: dict[str, int]) -> dict[str, Any]:
        validators = self.registry["centers"][str(log["center"])]["epochs"][0]
        return {
            "checkpoint": {"log": log, "size": 0, "root": merkle.EMPTY_ROOT.hex()},
            "status": "open",
            "validators_hash": hash_value("validator-set", VALIDATOR_SET.encode(validators)).hex(),
        }
