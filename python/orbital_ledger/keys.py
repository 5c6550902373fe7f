"""Secret key files."""

import os
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .schemas import hash_value

KEY_FILE_TAG = "orbital-secret-key-v1"


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise ValueError(f"seed has {len(seed)} bytes, expected 32")
        self._key = Ed25519PrivateKey.from_private_bytes(hash_value("key/ed25519", seed))
        self.public_key = self._key.public_key().public_bytes_raw().hex()

    @classmethod
    def read_file(cls, path: str | os.PathLike[str]) -> Self:
        match Path(path).read_text(encoding="utf-8-sig").split():
            case [tag, digits] if tag == KEY_FILE_TAG:
                return cls(bytes.fromhex(digits))
        raise ValueError(f"{path}: expected `{KEY_FILE_TAG}` and 64 hexadecimal digits")

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message)
