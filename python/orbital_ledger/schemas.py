"""The protocol's types. They mirror crates/protocol, field by field."""

import hashlib
from io import BytesIO
from typing import Any

from .borsh import BOOL, HEX, STRING, U8, U16, U32, U64, Schema
from .borsh import define_choice as choice
from .borsh import define_hex as fixed
from .borsh import define_list as vector
from .borsh import define_map as mapping
from .borsh import define_option as option
from .borsh import define_struct as struct
from .borsh import define_tagged as tagged
from .borsh import define_tuple as sequence


def hash_value(name: str, encoded: bytes) -> bytes:
    """Return the domain-separated hash of an encoded value."""
    return hashlib.sha256(STRING.encode(f"orbital/1/{name}") + encoded).digest()


HASH = fixed(32)
SIGNATURE = fixed(64)
LOG = struct(center=U16, epoch=U32)
BLOB = struct(digest=HASH, size=U32)

NODE_KEYS = struct(ed25519=HASH, bls=fixed(96), bls_possession=fixed(48), x25519=HASH)
VALIDATOR_SET = vector(NODE_KEYS)
COMMITTEE = struct(epoch=U32, members=vector(struct(id=U16, keys=NODE_KEYS)))
ROLE = choice("submitter", "operator", "approver", "auditor", "gateway", "relay")
PRINCIPAL = struct(name=STRING, key=HASH, roles=vector(ROLE))
HAZARD_TABLE = struct(routine=vector(struct(apid=U16, offset=U16, pattern_hex=HEX)))
GOVERNANCE_KEYS = struct(threshold=U8, keys=vector(HASH))
PARAMETERS = struct(
    anchor_interval_ms=U64,
    anchor_delay_ms=U64,
    max_command_validity_ms=U64,
    block_window=U16,
    lock_rule=choice("reports", "unlock"),
    has_sequencer=BOOL,
    has_wan=BOOL,
)
REGISTRY = struct(
    committee=COMMITTEE,
    centers=mapping(U16, struct(gateway=NODE_KEYS, epochs=vector(VALIDATOR_SET))),
    principals=mapping(U32, PRINCIPAL),
    hazard_table=HAZARD_TABLE,
    contact_plan=BLOB,
    proposers=vector(U16),
    governance_keys=GOVERNANCE_KEYS,
    governance_sequence=U64,
    parameters=PARAMETERS,
)
GENESIS = struct(format_version=U32, mission_start_unix_ms=U64, registry=REGISTRY)

COMMAND_ORDER = struct(
    nonce=fixed(16),
    satellite=U16,
    incarnation=U32,
    not_before=U64,
    not_after=U64,
    execute_at=option(U64),
    predecessor=option(HASH),
    action=tagged(
        "kind", {"packet": struct(bytes=HEX), "software-load": struct(image=BLOB), "cancel": struct(order_hash=HASH)}
    ),
)
OUTCOME_KINDS = (
    "accepted",
    "executed",
    "failed",
    "expired",
    "cancelled",
    "cancelled-too-late",
    "wrong-incarnation",
    "predecessor-failed",
    "unauthorized",
)
OUTCOME = struct(command=HASH, center=U16, satellite=U16, kind=choice(*OUTCOME_KINDS), time=U64)
DELIVERY_EVENT = tagged("kind", {"uplinked": struct(satellite=U16), "expired": struct()})
GOVERNANCE_ACTION = tagged(
    "action",
    {
        "set-principal": struct(id=U32, principal=PRINCIPAL),
        "revoke-principal": struct(id=U32),
        "set-satellite": struct(id=U16, keys=NODE_KEYS),
        "retire-satellite": struct(id=U16),
        "set-gateway": struct(center=U16, keys=NODE_KEYS),
        "add-center": struct(center=U16, gateway=NODE_KEYS, validators=VALIDATOR_SET),
        "replace-validators": struct(center=U16, validators=VALIDATOR_SET),
        "close-epoch": struct(log=LOG),
        "set-hazard-table": struct(table=HAZARD_TABLE),
        "set-contact-plan": struct(plan=BLOB, proposers=vector(U16)),
        "set-governance-keys": struct(keys=GOVERNANCE_KEYS),
        "set-parameters": struct(parameters=PARAMETERS),
    },
)
ENTRY = tagged(
    "kind",
    {
        "telemetry": struct(satellite=U16, digest=HASH),
        "command-record": struct(satellite=U16, bytes=HEX),
        "operator-action": struct(bytes=HEX),
        "command": struct(order=COMMAND_ORDER, signatures=vector(sequence(U32, SIGNATURE))),
        "delivery": struct(command=HASH, event=DELIVERY_EVENT, time=U64),
        "outcome": struct(outcome=OUTCOME, signature=SIGNATURE),
        "governance": struct(
            operation=struct(sequence=U64, actions=vector(GOVERNANCE_ACTION)),
            signatures=vector(sequence(HASH, SIGNATURE)),
        ),
        "closing": struct(),
    },
)
SUBMISSION = struct(log=LOG, client=U32, sequence=U64, entries=vector(ENTRY))
LEAF = struct(time_ms=U64, client=U32, sequence=U64, position=U16, entry=ENTRY)

CHECKPOINT = struct(log=LOG, size=U64, root=HASH)
ANCHOR_STATEMENT = struct(checkpoint=CHECKPOINT, is_closing=BOOL)
VIEW = struct(term=U32, rank=U16)
STATE_DIGEST = struct(committee_hash=HASH, history_root=HASH, records_root=HASH, record_count=U32, state_hash=HASH)

_EPOCH_STATUS_TAG = choice("open", "closing", "closed", "forked")
_FORK = struct(culprits=vector(U8))


def _encode_epoch_status(status: Any) -> bytes:
    if isinstance(status, str):
        return _EPOCH_STATUS_TAG.encode(status)
    return _EPOCH_STATUS_TAG.encode("forked") + struct(forked=_FORK).encode(status)


def _read_epoch_status(stream: BytesIO) -> Any:
    name = _EPOCH_STATUS_TAG.read(stream)
    return {name: _FORK.read(stream)} if name == "forked" else name


EPOCH_RECORD = struct(
    checkpoint=CHECKPOINT, status=Schema(_encode_epoch_status, _read_epoch_status), validators_hash=HASH
)
