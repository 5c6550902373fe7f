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
from .errors import require
from .genesis import Genesis
from .keys import SecretKey
from .proof import Verifier

TOKEN_LIFETIME_S = 900
LONG_POLL_S = 20
RETRY_DELAY_S = 0.25
DEFAULT_VALIDITY_MS = 48 * 3_600_000

Json = dict[str, Any]


class ApiError(Exception):
    """The server refused a request. `code` is stable; openapi.yaml lists the values."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class OrphanedError(Exception):
    """The entries from `position` to the end of its epoch may have lost a fork. Those that won are delivered again."""

    def __init__(self, position: Position) -> None:
        super().__init__(f"entries from position {position} may be orphaned")
        self.position = position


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
        self._timeout_s = timeout_s
        self._http = httpx.Client(base_url=url, timeout=timeout_s + LONG_POLL_S, verify=tls or True)
        self._path = f"v1/centers/{center}"
        self._newest_head = (0, 0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    def create_token(self, lifetime_s: int = TOKEN_LIFETIME_S) -> str:
        expiry_unix_s = int(time.time()) + lifetime_s
        return self._key.create_token(self._genesis, self.principal, expiry_unix_s)

    def get_overview(self) -> Json:
        """Return the server's unproven view of the fleet."""
        return self._send_request("GET", "v1/overview")

    def submit_entries(self, entries: list[Entry]) -> VerifiedEntry:
        """Log the entries at consecutive indexes, exactly once, and return the last one."""
        return self._submit_entries("entries", entries)

    def get_entry(self, position: Position, leaf_hash: str | None = None, *, wait_s: int = 0) -> VerifiedEntry:
        """Read an entry. After a fork, leaf_hash selects the entry of a branch that lost."""
        parameters = {"leaf_hash": leaf_hash, "wait_s": wait_s}
        entry = self._verify_answer(self._send_request("GET", f"{self._path}/entries/{position}", parameters))
        require(entry.position == position and leaf_hash in (None, entry.leaf_hash), "proof is for another entry")
        return entry

    def wait_until_ruled(self, entry: VerifiedEntry) -> VerifiedEntry:
        """Wait, without a timeout, until the entry is root-final or orphaned."""
        while entry.status not in ("root-final", "orphaned"):
            entry = self.get_entry(entry.position, entry.leaf_hash, wait_s=LONG_POLL_S)
        return entry

    def search_entries(self, **parameters: str | int) -> Iterator[VerifiedEntry]:
        """Yield the entries that match, newest first. The parameters are those of the HTTP search."""
        return (self.get_entry(Position.parse_text(item["position"])) for item in self._list_items(parameters))

    def find_packet(self, packet: bytes) -> list[VerifiedEntry]:
        """Return every entry that records this telemetry or command packet."""
        digest = hashlib.sha256(packet).hexdigest()
        entries = list(self.search_entries(packet_digest=digest))
        require(all(_find_packet_digest(found.entry) == digest for found in entries), "entry is of another packet")
        return entries

    def subscribe_entries(self, cursor: Position | None = None, **filters: str | int) -> Iterator[VerifiedEntry]:
        """Yield each entry after `cursor` that matches, forever, resuming after a lost connection."""
        while True:
            parameters = filters | ({} if cursor is None else {"cursor": str(cursor)})
            try:
                for name, data in self._read_events(parameters):
                    if name == "orphaned":
                        raise OrphanedError(Position.parse_text(data))
                    if name == "entry":
                        position = Position.parse_text(data["position"])
                        yield self.get_entry(position)
                        cursor = position
                    elif data["code"] not in ("unauthorized", "retry"):
                        raise ApiError(data["code"], data["message"])
            except httpx.TransportError:
                time.sleep(RETRY_DELAY_S)

    def issue_command(
        self,
        satellite: int,
        packet: bytes,
        *,
        valid_for_ms: int = DEFAULT_VALIDITY_MS,
        execute_at_ms: int | None = None,
        predecessor: str | None = None,
        now_ms: int | None = None,
    ) -> str:
        """Sign and log a CCSDS packet for the satellite, and return the command's identifier.

        The validity window starts at now_ms, by default the server's mission time.
        """
        action = {"kind": "packet", "bytes": packet.hex()}
        return self._issue_action(satellite, action, valid_for_ms, execute_at_ms, predecessor, now_ms)

    def issue_software_load(self, satellite: int, image: bytes, *, valid_for_ms: int = DEFAULT_VALIDITY_MS) -> str:
        self._send_request("POST", "v1/blobs", content=image)
        action = {"kind": "software-load", "image": {"digest": hashlib.sha256(image).hexdigest(), "size": len(image)}}
        return self._issue_action(satellite, action, valid_for_ms, None, None, None)

    def approve_command(self, command_id: str) -> VerifiedEntry:
        """Add this principal's signature. Read the order with get_command first."""
        command = self.get_command(command_id).command.entry
        return self._submit_command(f"commands/{command_id}/approvals", command["order"], command["signatures"])

    def cancel_command(self, command_id: str) -> str:
        """Log a cancellation and return its identifier. It holds only once the outcome is "cancelled"."""
        target = self.get_command(command_id).command.entry["order"]
        order = json.loads(_native.create_cancellation(json.dumps(target), secrets.token_bytes(16)))
        self._submit_command(f"commands/{command_id}/cancellations", order, [])
        return compute_command_id(order)

    def get_command(self, command_id: str) -> CommandStatus:
        report = self._send_request("GET", f"{self._path}/commands/{command_id}")
        command = self.get_entry(Position(report["location"]["log"]["epoch"], report["location"]["index"]))
        is_expected = command.entry["kind"] == "command" and compute_command_id(command.entry["order"]) == command_id
        require(is_expected, f"entry is not command {command_id}")
        outcome = self._find_outcome(command_id, command, report["stage"]) if report["outcomes"] else None
        return CommandStatus(command_id, command, outcome, report["stage"], report.get("forecast"))

    def _find_outcome(self, command_id: str, command: VerifiedEntry, kind: str) -> str | None:
        expected = {"command": command_id, "satellite": command.entry["order"]["satellite"], "kind": kind}
        for item in self._list_items({"kind": "outcome", "satellite": expected["satellite"]}):
            entry = self.get_entry(Position.parse_text(item["position"]))
            if expected.items() <= self.verifier.verify_outcome(entry).items():
                return kind
        return None

    def _issue_action(
        self,
        satellite: int,
        action: Json,
        valid_for_ms: int,
        execute_at_ms: int | None,
        predecessor: str | None,
        now_ms: int | None,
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
            "action": action,
        }
        self._submit_command("commands", order, [])
        return compute_command_id(order)

    def _submit_command(self, path: str, order: Json, signatures: list[list[Any]]) -> VerifiedEntry:
        command_json = json.dumps({"order": order, "signatures": signatures})
        return self._submit_entries(
            path, [json.loads(self._key.sign_command(self._genesis, self.principal, command_json))]
        )

    def _submit_entries(self, path: str, entries: list[Entry]) -> VerifiedEntry:
        start = self._send_request("GET", f"{self._path}/sequence")
        entries_json = _native.normalize_entries(json.dumps(entries))
        signed = self._key.sign_submission(
            self._genesis, self.center, start["epoch"], self.principal, start["sequence"], entries_json
        )
        body = {"submission_hex": signed.hex()}
        last = self._verify_answer(self._send_request("POST", f"{self._path}/{path}", json=body))
        require(
            (last.position.epoch, last.client, last.sequence) == (start["epoch"], self.principal, start["sequence"])
            and last.entry == json.loads(entries_json)[-1],
            "proof is for another submission",
        )
        return last

    def _verify_answer(self, answer: Json) -> VerifiedEntry:
        entry = self.verifier.verify_proof(answer["proof"])
        require(entry.center == self.center, f"proof is for center {entry.center}, expected {self.center}")
        is_ruled = entry.status in ("root-final", "orphaned")
        require(
            is_ruled or entry.head >= self._newest_head, "status is older than a root head that this client has seen"
        )
        self._newest_head = max(self._newest_head, entry.head)
        return entry

    def _list_items(self, parameters: Json) -> Iterator[Json]:
        while True:
            page = self._send_request("GET", f"{self._path}/entries", parameters)
            yield from page["items"]
            if page["next_cursor"] is None:
                return
            parameters = parameters | {"cursor": page["next_cursor"]}

    def _create_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.create_token()}"}

    def _send_request(self, method: str, path: str, parameters: Json | None = None, **body: Any) -> Json:
        """Repeat the identical request through temporary failures until the timeout. Every request is idempotent."""
        present = {name: value for name, value in (parameters or {}).items() if value is not None}
        deadline = time.monotonic() + self._timeout_s
        while True:
            try:
                response = self._http.request(method, path, params=present, headers=self._create_headers(), **body)
                _check_response(response)
                answer: Json = response.json()
                return answer
            except (httpx.TransportError, ApiError) as error:
                if (isinstance(error, ApiError) and error.code != "retry") or time.monotonic() >= deadline:
                    raise
            time.sleep(RETRY_DELAY_S)

    def _read_events(self, parameters: Json) -> Iterator[tuple[str, Any]]:
        with self._http.stream(
            "GET", f"{self._path}/events", params=parameters, headers=self._create_headers()
        ) as response:
            _check_response(response)
            name = ""
            for line in response.iter_lines():
                field, _, value = line.partition(": ")
                if field == "event":
                    name = value
                elif field == "data":
                    yield name, json.loads(value)


def _check_response(response: httpx.Response) -> None:
    if response.is_success:
        return
    response.read()
    if response.headers.get("content-type") != "application/json":
        raise ApiError("retry" if response.is_server_error else "http-error", f"HTTP status {response.status_code}")
    raise ApiError(response.json()["code"], response.json()["message"])


def _find_packet_digest(entry: Entry) -> str | None:
    content = entry["order"]["action"] if entry["kind"] == "command" else entry
    if content["kind"] in ("packet", "command-record"):
        return hashlib.sha256(bytes.fromhex(content["bytes"])).hexdigest()
    digest: str | None = content.get("image", content).get("digest")
    return digest
