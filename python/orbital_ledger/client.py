"""The HTTP client. The server can withhold or delay an answer, but cannot forge one."""

import hashlib
import json
import secrets
import ssl
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Self

import httpx

from . import _native
from .entries import Entry, Position, VerifiedEntry, compute_command_id
from .errors import ApiError, ReplacedKeyError, require
from .genesis import Genesis
from .keys import SecretKey
from .proof import Verifier
from .reader import RULED_STATUSES, LogReader
from .submitter import Submitter
from .transport import Json, Transport

TOKEN_LIFETIME_S = 900
LONG_POLL_S = 20
DEFAULT_VALIDITY_MS = 48 * 3_600_000


@dataclass(frozen=True)
class CommandStatus:
    id: str
    # The logged copy that has come furthest.
    command: VerifiedEntry
    # What the target has signed, such as "executed". None until that is logged.
    outcome: str | None
    # The server's unproven summary and forecast.
    stage: str
    forecast: Json | None
    # Set instead of `outcome` if only a replaced key of the target has signed it, before or after the replacement.
    replaced_key_outcome: str | None = None


class Client:
    """One principal's connection to one center. It is not safe for concurrent use."""

    def __init__(
        self,
        url: str,
        genesis: Genesis,
        key: SecretKey,
        center: int,
        *,
        principal: int | None = None,
        timeout_s: float = 30,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        """`principal` is needed only if governance added the key after genesis."""
        known = (
            int(number) for number, item in genesis.registry["principals"].items() if item["key"] == key.public_key
        )
        if principal is None and (principal := next(known, None)) is None:
            raise ValueError(f"key {key.public_key} is not in genesis; pass its principal")
        self.principal: int = principal
        self.center = center
        self.verifier = Verifier(genesis)
        self._key = key._native
        self._genesis = genesis._native
        self._http = httpx.Client(base_url=url, timeout=timeout_s + LONG_POLL_S, verify=tls or True)
        self._transport = Transport(self._http, self.create_token, timeout_s)
        self._reader = LogReader(self._transport, self.verifier, center)
        self._submitter = Submitter(self._transport, self._reader, principal, self._sign_submission)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    def create_token(self, lifetime_s: int = TOKEN_LIFETIME_S) -> str:
        expiry_unix_s = int(time.time()) + lifetime_s
        return self._key.create_token(self._genesis, self.principal, expiry_unix_s)

    def get_overview(self) -> Json:
        """Return the server's unproven view of the fleet."""
        return self._transport.send_request("GET", "v1/overview")

    def submit_entries(self, entries: list[Entry]) -> VerifiedEntry:
        """Log the entries at consecutive indexes, exactly once, and return the last one."""
        return self._submitter.submit_entries("entries", entries)

    def get_entry(self, position: Position, leaf_hash: str | None = None, *, wait_s: int = 0) -> VerifiedEntry:
        """Read an entry. After a fork, leaf_hash selects the entry of a branch that lost."""
        return self._reader.get_entry(position, leaf_hash, wait_s)

    def read_entries(self, start: Position | None = None) -> Iterator[VerifiedEntry]:
        """Yield every entry from `start`, by default the first, to the current end of the center's log."""
        return self._reader.read_entries(start or Position(0, 0))

    def wait_until_ruled(self, entry: VerifiedEntry) -> VerifiedEntry:
        """Wait, without a timeout, until the entry is root-final or orphaned."""
        while entry.status not in RULED_STATUSES:
            entry = self.get_entry(entry.position, entry.leaf_hash, wait_s=LONG_POLL_S)
        return entry

    def search_entries(self, **parameters: str | int) -> Iterator[VerifiedEntry]:
        """Yield the entries that match, newest first. The parameters are those of the HTTP search."""
        return self._reader.search_entries(parameters)

    def find_packet(self, packet: bytes) -> list[VerifiedEntry]:
        """Return every entry that records this telemetry or command packet."""
        return list(self.search_entries(packet_digest=hashlib.sha256(packet).hexdigest()))

    def subscribe_entries(self, cursor: Position | None = None, **filters: str | int) -> Iterator[VerifiedEntry]:
        """Yield each entry after `cursor` that matches, forever, resuming after a lost connection."""
        return self._reader.subscribe_entries(cursor, filters)

    def issue_command(
        self,
        satellite: int,
        packet: bytes,
        *,
        valid_for_ms: int = DEFAULT_VALIDITY_MS,
        execute_at_ms: int | None = None,
        predecessor: str | None = None,
        now_ms: int | None = None,
        tolerance_ms: int | None = None,
    ) -> str:
        """Sign and log a CCSDS packet for the satellite, and return the command's identifier.

        The validity window starts at now_ms, by default the server's mission time. A timed command starts at most
        tolerance_ms (by default 60,000) after execute_at_ms, or never.
        """
        action = {"kind": "packet", "bytes": packet.hex()}
        return self._issue_action(satellite, action, valid_for_ms, execute_at_ms, predecessor, now_ms, tolerance_ms)

    def issue_software_load(self, satellite: int, image: bytes, *, valid_for_ms: int = DEFAULT_VALIDITY_MS) -> str:
        self._transport.send_request("POST", "v1/blobs", content=image)
        action = {"kind": "software-load", "image": {"digest": hashlib.sha256(image).hexdigest(), "size": len(image)}}
        return self._issue_action(satellite, action, valid_for_ms, None, None, None)

    def approve_command(self, command_id: str) -> VerifiedEntry:
        """Add this principal's signature. Read the order with get_command first."""
        command = _extract_command(self.get_command(command_id).command)
        return self._submit_command(f"commands/{command_id}/approvals", command["order"], command["signatures"])

    def cancel_command(self, command_id: str) -> str:
        """Log a cancellation and return its identifier. It holds only once the outcome is "cancelled"."""
        target = _extract_command(self.get_command(command_id).command)["order"]
        order = json.loads(_native.create_cancellation(json.dumps(target), secrets.token_bytes(16)))
        self._submit_command(f"commands/{command_id}/cancellations", order, [])
        return compute_command_id(order)

    def confirm_command(self, command_id: str) -> str:
        """Let a held command run, although it may have run before the satellite restarted.

        Return the confirmation's identifier. That of a hazardous command then needs approve_command.
        """
        report = self._fetch_report(command_id)
        if report["held_boot"] is None:
            raise ApiError("invalid-request", f"command {command_id} has stage {report['stage']}, expected held")
        target_json = json.dumps(_extract_command(self._verify_report(command_id, report).command)["order"])
        nonce, boot = secrets.token_bytes(16), bytes.fromhex(report["held_boot"])
        order = json.loads(_native.create_confirmation(target_json, nonce, boot, json.dumps(report["class"])))
        self._submit_command("commands", order, [])
        return compute_command_id(order)

    def get_command(self, command_id: str) -> CommandStatus:
        return self._verify_report(command_id, self._fetch_report(command_id))

    def _fetch_report(self, command_id: str) -> Json:
        return self._transport.send_request("GET", f"{self._reader.path}/commands/{command_id}")

    def _verify_report(self, command_id: str, report: Json) -> CommandStatus:
        log, index = report["location"]["log"], report["location"]["index"]
        command = self._get_reader(log["center"]).get_entry(Position(log["epoch"], index))
        order = _extract_command(command)["order"]
        require(compute_command_id(order) == command_id, f"entry is not command {command_id}")
        kind = report["outcomes"][-1]["kind"] if report["outcomes"] else None
        if kind is not None:
            try:
                self._verify_outcome({"command": command_id, "satellite": order["satellite"], "kind": kind})
            except ReplacedKeyError:
                return CommandStatus(command_id, command, None, report["stage"], report.get("forecast"), kind)
        return CommandStatus(command_id, command, kind, report["stage"], report.get("forecast"))

    def _get_reader(self, center: int) -> LogReader:
        return self._reader if center == self.center else LogReader(self._transport, self.verifier, center)

    def _verify_outcome(self, expected: Json) -> None:
        """Find the signed outcome that the server reports. Any center may have logged it."""
        failures, key_error = [], None
        for center in dict.fromkeys([self.center, *(item["center"] for item in self.get_overview()["centers"])]):
            try:
                for entry in self._get_reader(center).search_entries(
                    {"kind": "outcome", "satellite": expected["satellite"]}
                ):
                    if expected.items() <= entry.entry["outcome"].items():
                        try:
                            self.verifier.verify_outcome(entry)
                            return
                        except ReplacedKeyError as error:
                            key_error = error
            except ApiError as error:
                failures.append(f"; center {center}: {error}")
        if key_error is not None:
            raise key_error
        raise ApiError("unavailable", f"the server reports outcome {expected} without its entry{''.join(failures)}")

    def _issue_action(
        self,
        satellite: int,
        action: Json,
        valid_for_ms: int,
        execute_at_ms: int | None,
        predecessor: str | None,
        now_ms: int | None,
        tolerance_ms: int | None = None,
    ) -> str:
        overview = self.get_overview()
        incarnations = {item["satellite"]: item["incarnation"] for item in overview["satellites"]}
        not_before = overview["time_ms"] if now_ms is None else now_ms
        order = {
            "nonce": secrets.token_hex(16),
            "satellite": satellite,
            "incarnation": incarnations.get(satellite, 0),
            "not_before": not_before,
            "not_after": not_before + valid_for_ms,
            "execute_at": execute_at_ms,
            "predecessor": predecessor,
            "issued_at": min(not_before, overview["time_ms"]),
            "owner": self.principal,
            "tolerance_ms": tolerance_ms,
            "action": action,
        }
        self._submit_command("commands", order, [])
        return compute_command_id(order)

    def _submit_command(self, path: str, order: Json, signatures: list[list[Any]]) -> VerifiedEntry:
        command_json = json.dumps({"order": order, "signatures": signatures})
        return self._submitter.submit_entries(
            path, [json.loads(self._key.sign_command(self._genesis, self.principal, command_json))]
        )

    def _sign_submission(self, epoch: int, sequence: int, entries_json: str) -> bytes:
        return self._key.sign_submission(self._genesis, self.center, epoch, self.principal, sequence, entries_json)


def _extract_command(entry: VerifiedEntry) -> Json:
    """Return the order and the signatures of a command entry, or of the copy in a satellite's outcome."""
    if entry.entry["kind"] == "command":
        return entry.entry
    require(entry.entry.get("copy") is not None, "entry holds no command")
    return dict(entry.entry["copy"]["command"])
