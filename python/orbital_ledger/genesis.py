"""The trust root."""

import json
import os
from datetime import UTC, datetime, timedelta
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
        self.mission_start = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=self._native.get_start_unix_ms())

    def convert_to_utc(self, time_ms: int) -> datetime:
        return self.mission_start + timedelta(milliseconds=time_ms)

    def convert_to_mission_ms(self, time: datetime | str) -> int:
        """Convert a datetime with a time zone, or RFC 3339. A time before the mission's start becomes 0."""
        parsed = datetime.fromisoformat(time.upper()) if isinstance(time, str) else time
        if parsed.utcoffset() is None:
            raise ValueError(f"time {time} has no time zone")
        return max(0, (parsed - self.mission_start) // timedelta(milliseconds=1))

    def __reduce__(self) -> tuple[type[Self], tuple[dict[str, Any]]]:
        return type(self), (self._document,)

    @classmethod
    def read_file(cls, path: str | os.PathLike[str], *, fingerprint: str | None = None) -> Self:
        """With `fingerprint`, the file may come from anyone: it raises ProofError for another fleet's."""
        genesis = cls(json.loads(Path(path).read_bytes()))
        if fingerprint is not None:
            genesis._native.check_fingerprint(fingerprint)
        return genesis
