"""Booked passes, and requests to the planner service."""

from dataclasses import dataclass
from datetime import datetime
from typing import Self

from .transport import Json

DEFAULT_BYTES_PER_S = 2000


@dataclass(frozen=True)
class Booking:
    """The server's unproven account of one pass."""

    satellite: int
    # A center, or the other satellite of a crosslink.
    peer: int
    start: datetime
    end: datetime
    bytes_per_s: int
    # "booked", "requested", "refused", "cancellation-requested", "cancellation-refused" or "cancelled".
    state: str
    # The principal whose request concerns the pass, and why that request was refused.
    requested_by: int | None
    reason: str | None

    @classmethod
    def from_json(cls, item: Json) -> Self:
        return cls(
            satellite=item["satellite"],
            peer=item["peer"],
            start=datetime.fromisoformat(item["start_utc"]),
            end=datetime.fromisoformat(item["end_utc"]),
            bytes_per_s=item["bytes_per_s"],
            state=item["state"],
            requested_by=item["requested_by"],
            reason=item["reason"],
        )
