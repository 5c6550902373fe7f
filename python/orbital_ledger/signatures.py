"""Ed25519 and BLS verification."""

from functools import lru_cache, reduce
from operator import add

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from . import zip215
from .errors import ProofError, require

BLS_CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def verify_ed25519(key: str, message: bytes, signature: str) -> None:
    """Verify under ZIP 215, as validators do. OpenSSL accepts a subset of those signatures."""
    key_bytes, signature_bytes = bytes.fromhex(key), bytes.fromhex(signature)
    try:
        Ed25519PublicKey.from_public_bytes(key_bytes).verify(signature_bytes, message)
    except InvalidSignature:
        if not zip215.is_valid_signature(key_bytes, message, signature_bytes):
            raise ProofError("Ed25519 signature is invalid") from None


def verify_bls_aggregate(groups: list[tuple[list[str], bytes]], signature: str) -> None:
    """Verify an aggregate over groups of distinct keys, each group with its message."""
    points = [G1Point.hash_to_curve(message, BLS_CIPHERSUITE) for _, message in groups]
    keys = [reduce(add, map(_decode_bls_key, keys)) for keys, _ in groups]
    aggregate = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    require(GT.pairing_check([*points, -aggregate], [*keys, G2Point()]), "BLS signature is invalid")


@lru_cache(maxsize=4096)
def _decode_bls_key(key: str) -> G2Point:
    return G2Point.from_compressed_bytes(bytes.fromhex(key))


def list_signers(bitmap: str, member_count: int) -> list[int]:
    data = bytes.fromhex(bitmap)
    bits = int.from_bytes(data, "little")
    require(len(data) == (member_count + 7) // 8 and bits >> member_count == 0, "signer bitmap is malformed")
    return [index for index in range(member_count) if bits >> index & 1]


def check_quorum(signers: list[int], member_count: int) -> None:
    quorum_size = 2 * member_count // 3 + 1
    require(len(set(signers)) == len(signers), "a signer is repeated")
    require(len(signers) >= quorum_size, f"signer_count {len(signers)} is less than quorum_size {quorum_size}")
