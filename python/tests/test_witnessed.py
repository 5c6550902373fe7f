"""A witnessed header holds later answers to its checkpoint, and is never taken for a final head."""

from unittest.mock import Mock

import pytest

from orbital_ledger import Position, ProofError, VerifiedEntry
from orbital_ledger.reader import LogReader


def accept_entry(reader, status, index, height, is_witnessed=False):
    entry = VerifiedEntry(status, 1001, Position(0, index), 0, 1, 0, {}, "", (0, height), {}, 0, is_witnessed)
    return reader.verify_proof(entry)


def test_reject_ground_final_status_only_below_witnessed_entry():
    reader = LogReader(Mock(), Mock(verify_proof=lambda entry: entry), 1001)
    accept_entry(reader, "root-final", index=5, height=9, is_witnessed=True)
    assert accept_entry(reader, "ground-final", index=6, height=3).status == "ground-final"
    with pytest.raises(ProofError, match="older than"):
        accept_entry(reader, "ground-final", index=4, height=3)
