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
    def read_file(cls, path: str | os.PathLike[str]) -> Self:
        match read_text_file(Path(path)).split():
            case [tag, digits] if tag == KEY_FILE_TAG:
                return cls(bytes.fromhex(digits))
        raise ValueError(f"{path}: expected `{KEY_FILE_TAG}` and 64 hexadecimal digits")
