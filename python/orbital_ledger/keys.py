"""Secret key files."""

import os
from pathlib import Path
from typing import Self

from . import _native
from .text_files import read_text_file

KEY_FILE_TAG = "orbital-secret-key-v1"


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        self._native = _native.SigningKey(seed)
        self.public_key = self._native.get_public_key()

    @classmethod
    def read_file(cls, path: str | os.PathLike[str], passphrase: str | None = None) -> Self:
        """Open a key file of any kind: plain, encrypted, an OpenSSH public key for ssh-agent, or a PKCS#11 URI.

        `passphrase` is also a token's PIN. Its default is in the file ORBITAL_PASSPHRASE_FILE, or else is prompted for.
        """
        match read_text_file(Path(path)).split():
            case [tag, digits] if tag == KEY_FILE_TAG:
                return cls(bytes.fromhex(digits))
        key = cls.__new__(cls)
        key._native = _native.SigningKey.open_file(os.fspath(path), passphrase)
        key.public_key = key._native.get_public_key()
        return key
