"""Serves the booking interface of a station (docs/stations.md) in front of a provider's scheduler."""

import hmac
import json
import os
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from .text_files import read_text_file

MAX_BODY_BYTES = 16 << 20
MIN_TOKEN_LENGTH = 16
READ_TIMEOUT_S = 10


@dataclass(frozen=True)
class StationPass:
    start: datetime
    end: datetime
    satellite: int
    peer: int
    bytes_per_s: int
    site: str | None = field(default=None, compare=False)

    def format_refusal(self, reason: str) -> dict[str, Any]:
        times = {"start_utc": self.start.isoformat(), "end_utc": self.end.isoformat()}
        return times | {
            "satellite": self.satellite,
            "peer": self.peer,
            "bytes_per_s": self.bytes_per_s,
            "reason": reason,
        }


@dataclass
class Schedule:
    first_start: datetime
    passes: list[StationPass]
    horizon: datetime
    """No pass of this or an earlier request ends later."""


@dataclass
class Exceptions:
    """The passes in which the provider differs from the request, each with its reason."""

    refused: dict[StationPass, str] = field(default_factory=dict)
    retained: dict[StationPass, str] = field(default_factory=dict)


class ProviderUnavailableError(Exception):
    """The schedule may be applied in part. The planner service sends it again."""


class ScheduleIncompleteError(ProviderUnavailableError):
    """The time was too short for all changes. The planner service continues at once with the same schedule."""


def parse_time(text: str) -> datetime:
    time = datetime.fromisoformat(text)
    if time.tzinfo is None:
        raise ValueError(f"the time {text!r} has no UTC offset")
    return time


def parse_passes(rows: Iterable[dict[str, Any]], center: int) -> list[StationPass]:
    passes = []
    for row in rows:
        start, end = parse_time(row["start_utc"]), parse_time(row["end_utc"])
        if row["peer"] != center or end <= start:
            raise ValueError(f"expected passes of center {center} that end after their start, found {row}")
        passes.append(StationPass(start, end, int(row["satellite"]), center, int(row["bytes_per_s"]), row.get("site")))
    return passes


class StationServer(ThreadingHTTPServer):
    """Serves `PUT /v1/schedules/CENTER`. `state_file` keeps the newest term across restarts."""

    def __init__(
        self,
        address: tuple[str, int],
        center: int,
        token_file: Path,
        state_file: Path,
        apply_schedule: Callable[[Schedule], Exceptions],
    ) -> None:
        self.center = center
        self.token_file = token_file
        self.state_file = state_file
        self.apply_schedule = apply_schedule
        self.lock = threading.Lock()
        self.read_token()
        self.state: dict[str, Any] = json.loads(state_file.read_text()) if state_file.exists() else {"term": 0}
        super().__init__(address, _RequestHandler)

    def read_token(self) -> str:
        token = read_text_file(self.token_file).strip()
        if len(token) < MIN_TOKEN_LENGTH:
            raise OSError(f"{self.token_file} has {len(token)} characters, expected at least {MIN_TOKEN_LENGTH}")
        return token

    def handle_schedule(self, body: bytes) -> tuple[HTTPStatus, object]:
        try:
            request = json.loads(body)
            term, first_start = int(request["term"]), parse_time(request["from_utc"])
            passes = parse_passes(request.get("passes") or [], self.center)
        except (ValueError, KeyError, TypeError) as error:
            return HTTPStatus.BAD_REQUEST, f"invalid schedule: {error!r}"
        with self.lock:
            if term < self.state["term"]:
                return HTTPStatus.CONFLICT, f"term {term} is lower than {self.state['term']}"
            earlier_horizon = parse_time(self.state["horizon"]) if "horizon" in self.state else first_start
            horizon = max(first_start, earlier_horizon, *(requested.end for requested in passes))
            self._store_state({"term": term, "horizon": horizon.isoformat()})
            exceptions = self.apply_schedule(Schedule(first_start, passes, horizon))
        return HTTPStatus.OK, {
            name: [listed.format_refusal(reason) for listed, reason in reasons.items()]
            for name, reasons in vars(exceptions).items()
        }

    def _store_state(self, state: dict[str, Any]) -> None:
        if state == self.state:
            return
        temporary_path = self.state_file.with_name(self.state_file.name + ".new")
        with temporary_path.open("w") as file:
            print(json.dumps(state), file=file, flush=True)
            os.fsync(file)
        temporary_path.replace(self.state_file)
        directory = os.open(self.state_file.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)
        self.state = state


class _RequestHandler(BaseHTTPRequestHandler):
    server: StationServer
    timeout = READ_TIMEOUT_S

    def do_PUT(self) -> None:
        is_incomplete = False
        try:
            status, value = self._answer_request()
        except (OSError, ProviderUnavailableError) as error:
            status, value = HTTPStatus.SERVICE_UNAVAILABLE, str(error)
            is_incomplete = isinstance(error, ScheduleIncompleteError)
            self.log_error("%s", error)
        body = (json.dumps(value) if status == HTTPStatus.OK else str(value)).encode()
        self.send_response(status)
        if is_incomplete:
            self.send_header("Retry-After", "1")
        self.send_header("Content-Type", "application/json" if status == HTTPStatus.OK else "text/plain; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _answer_request(self) -> tuple[HTTPStatus, object]:
        length = self.headers.get("Content-Length", "")
        if not length.isdecimal() or int(length) > MAX_BODY_BYTES:
            return HTTPStatus.BAD_REQUEST, f"expected a Content-Length of at most {MAX_BODY_BYTES}"
        body = self.rfile.read(int(length))
        expected = f"Bearer {self.server.read_token()}"
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), expected.encode()):
            return HTTPStatus.UNAUTHORIZED, "the token is invalid"
        if self.path != (path := f"/v1/schedules/{self.server.center}"):
            return HTTPStatus.NOT_FOUND, f"expected the path {path}"
        return self.server.handle_schedule(body)
