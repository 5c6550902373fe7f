"""The trust root."""

import json
import os
from pathlib import Path
from typing import Any, Self

from . import _native


class Genesis:
    """A fleet's genesis file. It is trusted as given, so take it from a source that you trust."""

    def __init__(self, document: dict[str, Any]) -> None:
        self._document = document
        self._native = _native.Genesis(json.dumps(document))
        self.hash = self._native.get_hash()
        self.registry: dict[str, Any] = json.loads(self._native.format_registry())

    def __reduce__(self) -> tuple[type[Self], tuple[dict[str, Any]]]:
        return type(self), (self._document,)

    @classmethod
    def read_file(cls, path: str | os.PathLike[str]) -> Self:
        return cls(json.loads(Path(path).read_bytes()))
