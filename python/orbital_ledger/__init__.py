"""A client for the Orbital ledger that signs its own submissions and verifies every proof itself."""

from .bookings import Booking
from .client import Client, CommandStatus
from .durable import DurableEvent, DurableSubmitter, OutboxStatus
from .entries import Entry, Position, VerifiedEntry, create_command_record, create_operator_action, create_telemetry
from .errors import (
    ApiError,
    OrphanedError,
    OutboxError,
    OutboxFullError,
    ProofError,
    ReplacedKeyError,
    SigningError,
    UnprovenClaimError,
    UnreadableRangeError,
)
from .genesis import Genesis
from .keys import SecretKey
from .orders import Campaign, OrderReview
from .proof import Verifier

__all__ = [
    "ApiError",
    "Booking",
    "Campaign",
    "Client",
    "CommandStatus",
    "DurableEvent",
    "DurableSubmitter",
    "Entry",
    "Genesis",
    "OrderReview",
    "OrphanedError",
    "OutboxError",
    "OutboxFullError",
    "OutboxStatus",
    "Position",
    "ProofError",
    "ReplacedKeyError",
    "SecretKey",
    "SigningError",
    "UnprovenClaimError",
    "UnreadableRangeError",
    "VerifiedEntry",
    "Verifier",
    "create_command_record",
    "create_operator_action",
    "create_telemetry",
]
