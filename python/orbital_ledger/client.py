"""The HTTP client. The server can withhold or delay an answer, but cannot forge one."""

import contextlib
import functools
import hashlib
import json
import os
import secrets
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, Self, TypedDict, Unpack

import httpx

from . import _native
from .bookings import DEFAULT_BYTES_PER_S, Booking
from .entries import Entry, Position, VerifiedEntry, compute_command_id
from .errors import ApiError, ReplacedKeyError, SigningError, require
from .genesis import Genesis
from .keys import SecretKey
from .orders import Campaign, OrderCodec, OrderReview
from .proof import Verifier
from .reader import RULED_STATUSES, LogReader
from .submitter import FIRST_FORMAT, Submitter
from .transport import RETRY_DELAY_S, Json, Transport, create_http_client, is_temporary

TOKEN_LIFETIME_S = 900
# No principal has this number.
READER_PRINCIPAL = 2**32 - 1
LONG_POLL_S = 20
# The outcomes of sequences share links, which are entries of the second kind.
OUTCOME_ENTRY_KINDS = ("outcome", "chain-link")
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
    # The packet's "result", "name", "arguments" and "text". None for an action that is not a packet.
    decoded: Json | None = None
    # The server's unproven name of the author, and its count of the image's bytes that were sent.
    author: str | None = None
    image_sent_bytes: int | None = None
    # For "approve", "countersign", "cancel" and "confirm": "is_allowed", the "effect" of a signature or the "reason", and a "text".
    actions: Json = field(default_factory=dict)
    # The cancellation that may still stop the command, also if it lacks its second signature.
    cancellation_request: Json | None = None
    # The server's unproven account: the "awaited" event, its "expected_ms" and a "text".
    explanation: Json = field(default_factory=dict)
    # The server's unproven list of its replacements, alternatives and selections, under "orders". None without any.
    group: Json | None = None
    # The server's unproven list of the target's other open hazardous commands that can start at the same time.
    conflicts: list[str] = field(default_factory=list)
    # Its summary of each attached file: the "name", the "digest", a "text", and of a CDM the "conjunction".
    attachments: list[Json] = field(default_factory=list)

    @property
    def order(self) -> Json:
        """The signed fields, such as "satellite", "reason" and "owner"."""
        return dict(_extract_command(self.command, self.id)["order"])


class OrderOptions(TypedDict, total=False):
    """A time is a datetime with a time zone or RFC 3339. With the suffix _ms it is mission time."""

    reason: str | None
    # The start of the validity window. The default is the server's time.
    not_before: datetime | str | None
    now_ms: int | None
    valid_for_ms: int
    # A timed command starts at most tolerance_ms (by default 60,000) after its time, or never.
    execute_at: datetime | str | None
    execute_at_ms: int | None
    tolerance_ms: int | None
    predecessor: str | None
    # At most one of these. The command runs instead of the named one if it is on board in time, or with the other two
    # only after select_command. It needs an approver.
    replaces: str | None
    alternative_to: str | None
    on_selection: bool
    # The paths of files to put under the signatures, such as a conjunction data message.
    attachments: Sequence[str | os.PathLike[str]]


class Client:
    """One principal's connection to one center. It is not safe for concurrent use."""

    def __init__(
        self,
        url: str,
        genesis: Genesis,
        key: SecretKey | None,
        center: int | str,
        *,
        principal: int | None = None,
        token: str | Callable[[], str] | None = None,
        timeout_s: float = 30,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        """`principal` is needed only if governance added the key after genesis.

        Without a key the client only reads, with `token`: one of `orbital token`, an OIDC ID token, or a function that
        returns a current one.
        """
        if (key is None) == (token is None):
            raise ValueError("pass either key or token")
        if principal is None:
            principal = _find_principal(genesis, key) if key else READER_PRINCIPAL
        self._token = token
        self.principal: int = principal
        self.genesis = genesis
        self.verifier = Verifier(genesis)
        self._secret_key = key
        self._genesis = genesis._native
        self._request_token = (0, "")
        self._http = create_http_client(url, timeout_s + LONG_POLL_S, tls)
        self._transport = Transport(self._http, self._get_request_token, timeout_s)
        self.center = self.resolve_node(center)
        self._reader = LogReader(self._transport, self.verifier, self.center)
        self._orders = OrderCodec(self._transport, self._genesis, self.verifier._native)
        self._submitter = Submitter(self._transport, self._reader, principal, self._sign_submission)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._http.close()

    @property
    def _key(self) -> _native.SigningKey:
        if self._secret_key is None:
            raise SigningError("the client has no key, so it can only read")
        return self._secret_key._native

    def create_token(self, lifetime_s: int = TOKEN_LIFETIME_S) -> str:
        expiry_unix_s = int(time.time()) + lifetime_s
        return self._key.create_token(self._genesis, self.principal, expiry_unix_s)

    def _get_request_token(self) -> str:
        """One token serves a minute of requests, because a signature of a hardware token is slow."""
        if self._token is not None:
            return self._token() if callable(self._token) else self._token
        minute = int(time.time()) // 60
        if self._request_token[0] != minute:
            self._request_token = (minute, self.create_token())
        return self._request_token[1]

    def get_overview(self) -> Json:
        """Return the server's unproven view of the fleet."""
        return self._transport.send_request("GET", "v1/overview")

    def list_installed_images(self) -> Json:
        """Return the server's unproven list of the image that each satellite has loaded last, in "items".

        An unknown image is None. The list may be outdated unless "is_complete".
        """
        return self._transport.send_request("GET", "v1/images")

    def resolve_node(self, node: int | str) -> int:
        """Return the number of a satellite or center. A string is a name of `orbital serve --names`, which no proof covers."""
        if not isinstance(node, str):
            return node
        return int(self._transport.send_request("GET", "v1/names", {"name": node})["items"][0]["node"])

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
        """Wait, without a timeout, until the entry is root-final or orphaned, also through outages."""
        while entry.status not in RULED_STATUSES:
            try:
                entry = self.get_entry(entry.position, entry.leaf_hash, wait_s=LONG_POLL_S)
            except (httpx.TransportError, ApiError) as error:
                if not is_temporary(error):
                    raise
                time.sleep(RETRY_DELAY_S)
        return entry

    def search_entries(self, **parameters: str | int | datetime) -> Iterator[VerifiedEntry]:
        """Yield the entries that match, newest first. The parameters are those of the HTTP search."""
        return self._reader.search_entries(self._convert_filter(parameters))

    def find_packet(self, packet: bytes) -> list[VerifiedEntry]:
        """Return every entry that records this telemetry or command packet.

        If there is none, and the center may have lost acknowledged entries, raise `ApiError` with code `unavailable`.
        """
        parameters = {"packet_digest": hashlib.sha256(packet).hexdigest()}
        return list(self._reader.search_entries(parameters, checks_absence=True))

    def subscribe_entries(
        self, cursor: Position | str | None = None, **filters: str | int | datetime
    ) -> Iterator[VerifiedEntry]:
        """Yield each entry after `cursor` that matches, forever, resuming after a lost connection.

        To resume in another process, save the `cursor` of the last entry.
        """
        return self._reader.subscribe_entries(cursor, self._convert_filter(filters))

    def issue_command(
        self, satellite: int | str, packet: bytes | str, arguments: Json | None = None, **options: Unpack[OrderOptions]
    ) -> str:
        """Sign and log a command, and return its identifier.

        `packet` is a CCSDS packet, or the name of a command in the fleet's dictionary that takes `arguments`.
        """
        return self._issue_order(self._draft_packet_order(satellite, packet, arguments, options), options)

    def preview_command(
        self, satellite: int | str, packet: bytes | str, arguments: Json | None = None, **options: Unpack[OrderOptions]
    ) -> OrderReview:
        """Return what issue_command would sign, with its forecast. Nothing is logged."""
        return self._preview_orders([self._draft_packet_order(satellite, packet, arguments, options)])[0]

    def issue_software_load(self, satellite: int | str, image: bytes, **options: Unpack[OrderOptions]) -> str:
        self._upload_image(image)
        action = {"kind": "software-load", "image": {"digest": hashlib.sha256(image).hexdigest(), "size": len(image)}}
        return self._issue_order(self._draft_order(satellite, action, **options), options)

    def issue_key_generation(self, satellite: int | str, **options: Unpack[OrderOptions]) -> str:
        """Let the satellite generate its next key, which `orbital governance draft FILE rekey-satellite ID` registers."""
        return self._issue_order(self._draft_order(satellite, {"kind": "generate-key"}, **options), options)

    def preview_campaign(self, path: str | os.PathLike[str]) -> list[OrderReview]:
        """Return what issue_campaign would sign, with forecasts. Nothing is logged or uploaded."""
        return self._preview_orders(self._orders.draft_campaign(path, self.principal)[0])

    def issue_campaign(self, path: str | os.PathLike[str]) -> str:
        """Sign and log every command of a TOML or CSV file, and return the campaign's identifier."""
        orders, images = self._orders.draft_campaign(path, self.principal)
        entries_json = self._orders.sign_orders(self._genesis, self._key, self.principal, orders)
        if len(json.loads(_native.split_submissions(entries_json))) > 1:
            self._check_orders(orders)
        for image in images:
            self._upload_image(image)
        self._submit_signed("commands", entries_json)
        return compute_command_id(orders[-1])

    def get_campaign(self, campaign_id: str) -> Campaign:
        """Read a campaign, and verify that its orders are exactly those that the identifier covers."""
        body = self._transport.send_request("GET", f"v1/campaigns/{campaign_id}", {"center": self.center})
        reports = body["commands"]
        orders = [report["command"]["order"] for report in reports]
        orders = json.loads(_native.verify_campaign(campaign_id, json.dumps(orders)))
        name = orders[0]["campaign"]["name"]
        return Campaign(campaign_id, name, self._review_orders(orders, reports), body["actions"])

    def approve_campaign(self, campaign_id: str, *, allow_conflicts: bool = False) -> int:
        """Sign each command that awaits approval, and return their number. Read them with get_campaign first."""
        _, reviews = self._select_campaign_commands(campaign_id, "approve", empty_reason="already-approved")
        commands = [{**review.report["command"], "order": review.order} for review in reviews]
        self._submit_commands(f"campaigns/{campaign_id}/approvals{_format_consent(allow_conflicts)}", commands)
        return len(commands)

    def cancel_campaign(self, campaign_id: str) -> int:
        """Log a cancellation of each command that has not ended and has none yet, and return their number."""
        action, reviews = self._select_campaign_commands(campaign_id, "cancel", empty_reason="nothing-to-cancel")
        targets = [{**review.report["command"], "order": review.order} for review in reviews]
        commands = [{"order": order, "signatures": []} for order in self._plan_cancellations(action, targets)]
        self._submit_commands(f"campaigns/{campaign_id}/cancellations", commands)
        self._copy_cancellations([review.report for review in reviews], commands)
        return len(reviews)

    def approve_command(self, command_id: str, *, allow_conflicts: bool = False) -> VerifiedEntry:
        """Add this principal's signature. Read the order with get_command first.

        Without `allow_conflicts`, an approved hazardous command that can start at the same time raises `ApiError`.
        """
        command = _extract_command(self.get_command(command_id).command, command_id)
        return self._submit_approval(command_id, command, allow_conflicts)

    def countersign_command(self, command_id: str) -> VerifiedEntry:
        """Add a further signature to an approved command. Once that is on board, it outlasts an earlier signer's revocation."""
        _, report, order = self._prepare_request(command_id, "countersign")
        signers = {signer["principal"] for signer in report["signers"] if signer["key_removed_at_ms"] is None}
        signatures = [item for item in report["command"]["signatures"] if item[0] in signers]
        return self._submit_command(f"commands/{command_id}/countersignatures", order, signatures)

    def cancel_command(self, command_id: str) -> str:
        """Log a cancellation and return its identifier. It holds only once the outcome is "cancelled".

        If this principal may not cancel the command alone, the cancellation awaits the same call by an approver.
        A mission gate's packet is cancelled under its newest identifier.
        """
        while True:
            action, report, target = self._prepare_request(self._find_newest_repetition(command_id), "cancel")
            command_id = compute_command_id(target)
            cancellation_id = self._log_cancellation(command_id, action, report, target)
            # The gate signs a repetition unless it has seen the cancellation, so one of the two sees the other.
            if target["predecessor"] is None or self._find_newest_repetition(command_id) == command_id:
                return cancellation_id

    def _find_newest_repetition(self, command_id: str) -> str:
        while (repetition_id := self._fetch_report(command_id).get("repeated_as")) is not None:
            command = _extract_command(
                self._fetch_command(repetition_id, self._fetch_report(repetition_id)), repetition_id
            )
            is_expected = command["order"].get("reason", "").startswith(f"replaces {command_id}")
            require(is_expected, f"command {repetition_id} does not repeat command {command_id}")
            command_id = repetition_id
        return command_id

    def _log_cancellation(self, command_id: str, action: Json, report: Json, target: Json) -> str:
        path = f"commands/{command_id}/cancellations"
        if action["request"] is not None or action["effect"] != "cancel":
            return self._submit_request(path, action, _create_cancellation(target))
        [order] = self._plan_cancellations(action, [{**report["command"], "order": target}])
        self._submit_command(path, order, [])
        self._copy_cancellations([report], [{"order": order, "signatures": []}])
        return compute_command_id(order)

    def confirm_command(self, command_id: str) -> str:
        """Let a held command run, although it may have run before the satellite restarted.

        Return the confirmation's identifier. That of a hazardous command awaits the same call by an approver.
        """
        action, report, target = self._prepare_request(command_id, "confirm")
        boot = bytes.fromhex(report["held_boot"])
        class_json = json.dumps(report["class"])
        order = json.loads(_native.create_confirmation(json.dumps(target), secrets.token_bytes(16), boot, class_json))
        return self._submit_request("commands", action, order)

    def select_command(self, command_id: str, *, none: bool = False) -> str:
        """Let this command run and no other of its group, or with `none` no command of that group.

        Return the selection's identifier. It awaits the same call by a second person, and holds once it is "executed".
        """
        action, _, target = self._prepare_request(command_id, "select_none" if none else "select")
        order = action["order"] | {"nonce": secrets.token_hex(16)}
        is_expected = order["action"] == {"kind": "select", "choice": None if none else command_id}
        require(is_expected and _is_in_group(order, target), f"the server drafted another selection: {order}")
        return self._submit_request("commands", action, order)

    def get_command(self, command_id: str) -> CommandStatus:
        return self._verify_report(command_id, self._fetch_report(command_id))

    def get_attachment(self, digest: str) -> bytes:
        """Return the file with this digest, which an order's "attachments" name."""
        content = bytes.fromhex(
            self._transport.send_request("GET", f"v1/attachments/{digest}")["leaf"]["entry"]["bytes"]
        )
        require(hashlib.sha256(content).hexdigest() == digest, f"the server sent another file than attachment {digest}")
        return content

    def list_bookings(
        self, *, start: datetime | str | None = None, end: datetime | str | None = None, node: int | str | None = None
    ) -> list[Booking]:
        """Return the planned and the requested passes that overlap the period, by default from now on."""
        parameters = self._convert_filter({"from_utc": start, "to_utc": end, "node": node})
        return [Booking.from_json(item) for item in self._fetch_bookings(parameters)["items"]]

    def add_booking(
        self,
        satellite: int | str,
        peer: int | str,
        start: datetime | str,
        end: datetime | str,
        bytes_per_s: int = DEFAULT_BYTES_PER_S,
    ) -> Booking:
        """Ask the planner service to book a pass and to keep it. It needs the planner role.

        The pass is "requested" until its station has answered, which list_bookings shows.
        """
        return self._request_booking(
            "book", self.resolve_node(satellite), self.resolve_node(peer), start, end, bytes_per_s
        )

    def cancel_booking(self, booking: Booking) -> Booking:
        """Ask the planner service to cancel a pass and not to book it again, or withdraw a request for one."""
        return self._request_booking(
            "cancel", booking.satellite, booking.peer, booking.start, booking.end, booking.bytes_per_s
        )

    def declare_maintenance(self, center: int | str, start: datetime | str, end: datetime | str) -> None:
        """Take a center out of service for a period. It needs the planner role. `get_overview` lists the periods."""
        self._declare_period("maintenance", center, start, end)

    def withdraw_maintenance(self, center: int | str, start: datetime | str, end: datetime | str) -> None:
        """Remove a period from the center's maintenance and outages."""
        self._declare_period("outage-withdrawal", center, start, end)

    def _declare_period(self, kind: str, node: int | str, start: datetime | str, end: datetime | str) -> None:
        node = self.resolve_node(node)
        start_ms, end_ms = map(self.genesis.convert_to_mission_ms, (start, end))
        self._log_notice({kind: {"node": node, "start_ms": start_ms, "end_ms": end_ms}}, {"node": node})

    def _log_notice(self, notice: Json, booking_filter: Json) -> None:
        plan = self._fetch_bookings(booking_filter)
        entry = self._key.sign_notice(
            self._genesis, self.principal, bytes.fromhex(plan["base_plan"]), plan["time_ms"], json.dumps(notice)
        )
        self._submitter.submit_entries("bookings", [json.loads(entry)])

    def _request_booking(
        self, kind: str, satellite: int, peer: int, start: datetime | str, end: datetime | str, bytes_per_s: int
    ) -> Booking:
        start_ms = self.genesis.convert_to_mission_ms(start)
        end_ms = self.genesis.convert_to_mission_ms(end)
        nodes = {"satellite": min(satellite, peer), "peer": max(satellite, peer)}
        period = {"from_ms": start_ms, "to_ms": end_ms, "node": satellite}
        booking = nodes | {"start_ms": start_ms, "end_ms": end_ms, "bytes_per_s": bytes_per_s}
        self._log_notice({kind: [booking]}, period)
        # The request reaches the gateways, which the server asks, after its receipt.
        deadline = time.monotonic() + self._transport.timeout_s
        while time.monotonic() < deadline:
            try:
                items = self._fetch_bookings(period)["items"]
            except ApiError as error:
                raise ApiError("retry", f"the request is logged, but its state is unknown: {error}") from error
            for item in items:
                has_kind = item["state"].startswith("cancel") == (kind == "cancel")
                if has_kind and item["requested_by"] == self.principal and nodes.items() <= item.items():
                    return Booking.from_json(item)
            time.sleep(RETRY_DELAY_S)
        raise ApiError("retry", "the request is logged, but no gateway has it, or a later one has replaced it")

    def _fetch_bookings(self, parameters: Json) -> Json:
        return self._transport.send_request("GET", "v1/bookings", parameters)

    def _select_campaign_commands(
        self, campaign_id: str, action_name: str, empty_reason: str
    ) -> tuple[Json, list[OrderReview]]:
        campaign = self.get_campaign(campaign_id)
        action = campaign.actions[action_name]
        if action["reason"] == empty_reason:
            return action, []
        command_ids = set(_require_permission(action)["command_ids"])
        return action, [review for review in campaign.commands if review.report["id"] in command_ids]

    def _plan_cancellations(self, action: Json, targets: list[Json]) -> list[Json]:
        fleet_format = action.get("format", FIRST_FORMAT)
        return list(json.loads(_native.plan_cancellations(fleet_format, self.principal, json.dumps(targets))))

    def _copy_cancellations(self, reports: list[Json], cancellations: list[Json]) -> None:
        """Log them at the other centers that release those commands. A failure leaves the delivery to this center."""
        centers = {report["location"]["log"]["center"] for report in reports}
        unread_centers = {center for report in reports for center in report["unread_centers"]}
        for center in centers - unread_centers - {self.center}:
            sign_submission = functools.partial(self._sign_submission, center=center)
            submitter = Submitter(self._transport, self._get_reader(center), self.principal, sign_submission)
            with contextlib.suppress(httpx.TransportError, ApiError):
                self._submit_commands("commands", cancellations, submitter)

    def _prepare_request(self, command_id: str, action_name: str) -> tuple[Json, Json, Json]:
        """Return the server's permission, its report, and the verified order."""
        report = self._fetch_report(command_id)
        action = _require_permission(report["actions"][action_name])
        return action, report, _extract_command(self._fetch_command(command_id, report), command_id)["order"]

    def _submit_request(self, path: str, action: Json, order: Json) -> str:
        """Approve the request that `action` names, or else issue `order`."""
        request_id: str | None = action["request"]
        if request_id is None:
            order = order | {"needs_approver": action["effect"].startswith("request-")}
            self._submit_command(path, order, [])
            return compute_command_id(order)
        request = _extract_command(self._fetch_command(request_id, self._fetch_report(request_id)), request_id)
        # The server chose the request, so it must be the order that this call would have signed.
        free_fields = {name: request["order"].get(name) for name in ("nonce", "issued_at")}
        expected_id = compute_command_id(order | free_fields | {"needs_approver": True})
        require(expected_id == request_id, f"request {request_id} is another order")
        self._submit_approval(request_id, request)
        return request_id

    def _submit_approval(self, command_id: str, command: Json, allow_conflicts: bool = False) -> VerifiedEntry:
        order, signatures = command["order"], command["signatures"]
        copy = {"order": order, "signatures": signatures, "sequence": command.get("sequence")}
        [entry] = self._submit_commands(f"commands/{command_id}/approvals{_format_consent(allow_conflicts)}", [copy])
        with contextlib.suppress(httpx.TransportError, ApiError):
            targets = [self._fetch_report(target_id) for target_id in _native.list_cancelled_ids(json.dumps(order))]
            self._copy_cancellations(targets, [{"order": order, "signatures": signatures}])
        return entry

    def _fetch_report(self, command_id: str) -> Json:
        return self._transport.send_request("GET", f"{self._reader.path}/commands/{command_id}")

    def _fetch_command(self, command_id: str, report: Json) -> VerifiedEntry:
        log, index = report["location"]["log"], report["location"]["index"]
        reader, position = self._get_reader(log["center"]), Position(log["epoch"], index)
        if report["status"] in ("contested", "orphaned"):
            # A read by position would return the entry of the winning branch.
            kinds = OUTCOME_ENTRY_KINDS if report["claimed_location"] else ("command",)
            for entry in _search_kinds(reader, kinds, report["command"]["order"]["satellite"]):
                if entry.position == position and _holds_command(entry, command_id):
                    return entry
        command = reader.get_entry(position)
        require(_holds_command(command, command_id), f"entry is not command {command_id}")
        return command

    def _verify_report(self, command_id: str, report: Json) -> CommandStatus:
        command = self._fetch_command(command_id, report)
        order = _extract_command(command, command_id)["order"]
        kind = report["outcomes"][-1]["kind"] if report["outcomes"] else None
        replaced_key_kind = None
        if kind is not None:
            try:
                expected = {"command": command_id, "satellite": order["satellite"], "kind": kind}
                self._verify_outcome(expected, report["outcome_locations"])
            except ReplacedKeyError:
                kind, replaced_key_kind = None, kind
        return CommandStatus(
            command_id,
            command,
            kind,
            report["stage"],
            report.get("forecast"),
            replaced_key_kind,
            self._orders.decode_orders([order])[0],
            report.get("author"),
            report.get("image_sent_bytes"),
            report["actions"],
            report["cancellation_request"],
            report["explanation"],
            report.get("group"),
            report.get("conflicts", []),
            report.get("attachments", []),
        )

    def _get_reader(self, center: int) -> LogReader:
        return self._reader if center == self.center else LogReader(self._transport, self.verifier, center)

    def _verify_outcome(self, expected: Json, locations: list[Json]) -> None:
        """Find the signed outcome that the server reports. If `locations` fail, any center may have a copy."""
        for location in reversed(locations):
            position = Position(location["log"]["epoch"], location["index"])
            with contextlib.suppress(ApiError, ReplacedKeyError):
                entry = self._get_reader(location["log"]["center"]).get_entry(position)
                if any(expected.items() <= outcome.items() for outcome in _list_outcomes(entry)):
                    self.verifier.verify_outcome(entry, expected["command"])
                    return
        failures, key_error = [], None
        overview = self.get_overview()
        centers = [item["center"] for item in overview["centers"] + overview.get("retired_centers", [])]
        for center in dict.fromkeys([self.center, *centers]):
            try:
                for entry in _search_kinds(self._get_reader(center), OUTCOME_ENTRY_KINDS, expected["satellite"]):
                    if any(expected.items() <= outcome.items() for outcome in _list_outcomes(entry)):
                        try:
                            self.verifier.verify_outcome(entry, expected["command"])
                            return
                        except ReplacedKeyError as error:
                            key_error = error
            except ApiError as error:
                failures.append(f"; center {center}: {error}")
        if key_error is not None:
            raise key_error
        raise ApiError("unavailable", f"the server reports outcome {expected} without its entry{''.join(failures)}")

    def _draft_packet_order(
        self, satellite: int | str, packet: bytes | str, arguments: Json | None, options: OrderOptions
    ) -> Json:
        self._orders.refresh_head()
        if isinstance(packet, str):
            packet = self._orders.encode_packet(packet, arguments or {})
        elif arguments:
            raise ValueError("arguments require a command's name, not a packet")
        order = self._draft_order(satellite, {"kind": "packet", "bytes": packet.hex()}, **options)
        return order | {"dictionary": self._orders.get_dictionary_digest()}

    def _draft_order(
        self,
        satellite: int | str,
        action: Json,
        *,
        reason: str | None = None,
        now_ms: int | None = None,
        not_before: datetime | str | None = None,
        valid_for_ms: int | None = None,
        execute_at_ms: int | None = None,
        execute_at: datetime | str | None = None,
        tolerance_ms: int | None = None,
        predecessor: str | None = None,
        replaces: str | None = None,
        alternative_to: str | None = None,
        on_selection: bool = False,
        attachments: Sequence[str | os.PathLike[str]] = (),
    ) -> Json:
        satellite = self.resolve_node(satellite)
        overview = self.get_overview()
        incarnations = {item["satellite"]: item["incarnation"] for item in overview["satellites"]}
        start_ms = self._select_time("not_before", not_before, now_ms)
        start_ms = overview["time_ms"] if start_ms is None else start_ms
        order = {
            "nonce": secrets.token_hex(16),
            "satellite": satellite,
            "incarnation": incarnations.get(satellite, 0),
            "not_before": start_ms,
            "not_after": start_ms + (DEFAULT_VALIDITY_MS if valid_for_ms is None else valid_for_ms),
            "execute_at": self._select_time("execute_at", execute_at, execute_at_ms),
            "predecessor": predecessor,
            "issued_at": min(start_ms, overview["time_ms"]),
            "owner": self.principal,
            "tolerance_ms": tolerance_ms,
            "reason": reason,
            "action": action,
        }
        if (replaces is not None) + (alternative_to is not None) + on_selection > 1:
            raise ValueError("replaces, alternative_to and on_selection exclude each other")
        if on_selection:
            link: Json = {"first": None, "revision": 0, "is_alternative": True, "rivals": []}
            order |= {"group": link, "needs_approver": True}
        elif (rival_id := replaces if replaces is not None else alternative_to) is not None:
            permission, _, rival = self._prepare_request(rival_id, "replace" if replaces else "add_alternative")
            if rival["satellite"] != satellite:
                raise ValueError(f"command {rival_id} is for satellite {rival['satellite']}, expected {satellite}")
            link = permission["group"]
            order |= {"group": link, "needs_approver": True, "predecessor": predecessor or rival["predecessor"]}
            is_expected = link["rivals"][0]["id"] == rival_id and link["is_alternative"] == (replaces is None)
            require(is_expected and _is_in_group(order, rival), f"the server drafted another group: {link}")
        if attachments:
            order["attachments"] = [_describe_attachment(Path(path)) for path in attachments]
            self._orders.check_limits(order | {"execute_at": None, "tolerance_ms": None})
        return order | {"not_after": self._orders.compute_window_end(order, valid_for_ms is None, overview["time_ms"])}

    def _select_time(self, name: str, utc: datetime | str | None, time_ms: int | None) -> int | None:
        if utc is not None and time_ms is not None:
            raise ValueError(f"{name} is given both in UTC and in milliseconds")
        return time_ms if utc is None else self.genesis.convert_to_mission_ms(utc)

    def _convert_filter(self, parameters: Json) -> Json:
        if "satellite" in parameters:
            parameters["satellite"] = self.resolve_node(parameters["satellite"])
        for bound in ("from", "to"):
            if (utc := parameters.pop(f"{bound}_utc", None)) is not None:
                parameters[f"{bound}_ms"] = self._select_time(bound, utc, parameters.get(f"{bound}_ms"))
        return parameters

    def _preview_orders(self, orders: list[Json]) -> list[OrderReview]:
        response = self._transport.send_request("POST", f"{self._reader.path}/forecasts", json={"orders": orders})
        return self._review_orders(orders, response["items"])

    def _check_orders(self, orders: list[Json]) -> None:
        """Raise what would refuse a later submission of `orders`, after the earlier ones have taken effect."""
        try:
            self._transport.send_request("POST", f"{self._reader.path}/forecasts", json={"orders": orders})
        except ApiError as error:
            # The forecast follows the checks, and needs a gateway.
            if not is_temporary(error):
                raise

    def _review_orders(self, orders: list[Json], reports: list[Json]) -> list[OrderReview]:
        return [
            OrderReview(*fields) for fields in zip(orders, self._orders.decode_orders(orders), reports, strict=True)
        ]

    def _issue_order(self, order: Json, options: OrderOptions | None = None) -> str:
        paths = options.get("attachments", ()) if options else ()
        for path, attachment in zip(paths, order.get("attachments", ()), strict=True):
            content = Path(path).read_bytes()
            if hashlib.sha256(content).hexdigest() != attachment["digest"]:
                raise ValueError(f"attachment {path} has changed while the order was drafted")
            self.submit_entries([{"kind": "attachment", "bytes": content.hex()}])
        self._submit_command("commands", order, [])
        return compute_command_id(order)

    def _submit_command(self, path: str, order: Json, signatures: list[list[Any]]) -> VerifiedEntry:
        return self._submit_commands(path, [{"order": order, "signatures": signatures}])[0]

    def _upload_image(self, image: bytes) -> None:
        signature = self._key.sign_upload(self._genesis, self.principal, bytes(image))
        self._transport.send_request("POST", "v1/blobs", {"signature": signature}, content=image)

    def _submit_commands(
        self, path: str, commands: list[Json], submitter: Submitter | None = None
    ) -> list[VerifiedEntry]:
        """Return the last entry of each submission."""
        entries = (self._key.sign_command(self._genesis, self.principal, json.dumps(command)) for command in commands)
        return self._submit_signed(path, f"[{','.join(entries)}]", submitter)

    def _submit_signed(self, path: str, entries_json: str, submitter: Submitter | None = None) -> list[VerifiedEntry]:
        submissions = json.loads(_native.split_submissions(entries_json))
        total_count = sum(map(len, submissions))
        results: list[VerifiedEntry] = []
        for submission in submissions:
            try:
                results.append((submitter or self._submitter).submit_entries(path, submission))
            except (httpx.TransportError, ApiError) as error:
                if not results:
                    raise
                logged_count = sum(map(len, submissions[: len(results)]))
                message = f"the first {logged_count} of {total_count} orders are logged, and can take effect"
                result = "may be logged too" if is_temporary(error) else "failed"
                raise ApiError("partly-logged", f"{message}; the next ones {result}: {error}") from error
        return results

    def _sign_submission(
        self, epoch: int, sequence: int, entries_json: str, center: int | None = None
    ) -> tuple[bytes, int]:
        return self._key.sign_submission(
            self._genesis,
            self._submitter.fleet_format,
            (center or self.center, epoch),
            self.principal,
            sequence,
            entries_json,
        )


def _require_permission(action: Json) -> Json:
    if not action["is_allowed"]:
        raise ApiError(action["code"], action["text"])
    return action


def _describe_attachment(path: Path) -> Json:
    content = path.read_bytes()
    return {"name": path.name, "digest": hashlib.sha256(content).hexdigest(), "size": len(content)}


def _format_consent(allow_conflicts: bool) -> str:
    return "?allow_conflicts=true" if allow_conflicts else ""


def _is_in_group(order: Json, member: Json) -> bool:
    first = (member.get("group") or {}).get("first")
    group_id = first["id"] if first else compute_command_id(member)
    return bool((order["satellite"], order["group"]["first"]["id"]) == (member["satellite"], group_id))


def _create_cancellation(target: Json) -> Json:
    return dict(json.loads(_native.create_cancellation(json.dumps(target), secrets.token_bytes(16))))


def _search_kinds(reader: LogReader, kinds: tuple[str, ...], satellite: int) -> Iterator[VerifiedEntry]:
    for kind in kinds:
        yield from reader.search_entries({"kind": kind, "satellite": satellite})


def _list_outcomes(entry: VerifiedEntry) -> list[Json]:
    return [entry.entry["outcome"]] if "outcome" in entry.entry else list(entry.entry.get("outcomes", []))


def _find_command(entry: VerifiedEntry, command_id: str) -> Json | None:
    """Return the order and the signatures of a command entry, or of a copy in a satellite's link."""
    copies = [entry.entry.get("copy"), *entry.entry.get("copies", [])]
    commands = [entry.entry] if entry.entry["kind"] == "command" else [copy["command"] for copy in copies if copy]
    return next((command for command in commands if compute_command_id(command["order"]) == command_id), None)


def _holds_command(entry: VerifiedEntry, command_id: str) -> bool:
    return _find_command(entry, command_id) is not None


def _extract_command(entry: VerifiedEntry, command_id: str) -> Json:
    command = _find_command(entry, command_id)
    require(command is not None, f"entry is not command {command_id}")
    return dict(command or {})


def _find_principal(genesis: Genesis, key: SecretKey) -> int:
    for number, item in genesis.registry["principals"].items():
        if item["key"] == key.public_key:
            return int(number)
    raise ValueError(f"key {key.public_key} is not in genesis; pass its principal")
