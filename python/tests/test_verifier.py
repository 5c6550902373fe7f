"""The verifier's primitives accept what the Rust verifier accepts. These tests need no cluster."""

import pytest

from orbital_ledger import merkle
from orbital_ledger.errors import ProofError
from orbital_ledger.signatures import verify_ed25519
from orbital_ledger.zip215 import GROUP_ORDER

MESSAGE = b"orbital"
# A = 5B and R = 7B + T, where T has order 8. Only the cofactored equation holds.
KEY = "edc876d6831fd2105d0b4389ca2e283166469289146e2ce06faefe98b22548df"
SIGNATURE = (
    "e9b2fe981587efae6478f48ba1fa60cec6126d0e26dde72a0a24f640dcd783e5"
    "47d926656db132cf44b3ac9e51658e9fe90db853de6d9ab14b9123fed69a5006"
)


def test_accept_signature_with_torsion_component():
    verify_ed25519(KEY, MESSAGE, SIGNATURE)


def test_reject_changed_message_and_changed_signature():
    with pytest.raises(ProofError):
        verify_ed25519(KEY, MESSAGE + b"!", SIGNATURE)
    signature = int.from_bytes(bytes.fromhex(SIGNATURE), "little")
    for changed in [signature + (GROUP_ORDER << 256), *(signature ^ 1 << bit for bit in range(0, 512, 15))]:
        with pytest.raises(ProofError):
            verify_ed25519(KEY, MESSAGE, changed.to_bytes(64, "little").hex())
    with pytest.raises(ProofError):
        verify_ed25519(KEY, MESSAGE, SIGNATURE + "00")


@pytest.mark.parametrize("index", [0.5, False])
def test_reject_index_that_is_not_an_integer(index):
    leaf_hash = merkle.hash_leaf(b"")
    merkle.verify_inclusion(leaf_hash, 0, 1, [], leaf_hash.hex())
    with pytest.raises(ProofError):
        merkle.verify_inclusion(leaf_hash, index, 1, [], leaf_hash.hex())
