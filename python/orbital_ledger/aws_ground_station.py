"""Books one center's passes as contacts of AWS Ground Station. It needs the extra `aws`; see docs/stations.md."""

import argparse
import math
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, ParamValidationError

from .station_server import (
    Exceptions,
    ProviderUnavailableError,
    Schedule,
    ScheduleIncompleteError,
    StationPass,
    StationServer,
    parse_time,
)
from .text_files import read_text_file

if TYPE_CHECKING:
    from types_boto3_groundstation.literals import ContactStatusType
    from types_boto3_groundstation.type_defs import ContactDataTypeDef

PASS_TAG = "orbital-pass"
PENDING_STATUSES: list["ContactStatusType"] = ["SCHEDULING", "SCHEDULED"]
BOOKED_STATUSES: list["ContactStatusType"] = [*PENDING_STATUSES, "PREPASS", "PASS"]
FAILED_STATUSES: list["ContactStatusType"] = ["FAILED_TO_SCHEDULE", "AWS_CANCELLED", "AWS_FAILED"]
# Any other error says nothing about the pass.
REFUSAL_CODES = {"InvalidParameterException", "ResourceLimitExceededException", "ResourceNotFoundException"}
THROTTLING_CODES = {"ThrottlingException", "TooManyRequestsException"}
# A refusal that no answer has reported yet spares its call for this long.
REFUSAL_LIFETIME_S = 600
# A station answers within 10 s, so no call starts after half of that.
CALL_START_TIMEOUT_S = 5
CONCURRENT_CALL_COUNT = 4
# ReserveContact is not idempotent, so only the next schedule repeats it, after a new list.
CLIENT_CONFIG = Config(connect_timeout=2, read_timeout=3, retries={"total_max_attempts": 1})

Argument = TypeVar("Argument")
ContactKey = tuple[str, str, datetime, datetime]
"""The satellite's ARN, the ground station, the start and the end."""


@dataclass
class AdapterConfig:
    center: int
    port: int
    token_file: str
    state_file: str
    region: str
    mission_profile_arn: str
    satellite_arns: dict[str, str]
    ground_station: str | None = None
    """Serves each pass without a site. A site has the name of its ground station."""


def format_tag(booked: StationPass) -> str:
    fields = [booked.peer, booked.satellite, booked.bytes_per_s, booked.start.isoformat(), booked.end.isoformat()]
    return " ".join(map(str, fields))


def parse_tag(contact: "ContactDataTypeDef") -> StationPass | None:
    try:
        peer, satellite, bytes_per_s, start, end = contact.get("tags", {})[PASS_TAG].split()
        return StationPass(parse_time(start), parse_time(end), int(satellite), int(peer), int(bytes_per_s))
    except (KeyError, ValueError):
        return None


def get_contact_key(contact: "ContactDataTypeDef") -> ContactKey:
    return contact.get("satelliteArn", ""), contact["groundStation"], contact["startTime"], contact["endTime"]


def describe_refusal(error: ClientError) -> str:
    if error.response["Error"]["Code"] in THROTTLING_CODES:
        raise ScheduleIncompleteError(str(error)) from error
    if error.response["Error"]["Code"] not in REFUSAL_CODES:
        raise error
    return error.response["Error"].get("Message") or error.response["Error"]["Code"]


class ContactScheduler:
    """AWS holds the state. A contact is cancelled only if its tag names a pass of this center."""

    def __init__(self, config: AdapterConfig, session: boto3.Session) -> None:
        self.config = config
        self.client = session.client("groundstation", region_name=config.region, config=CLIENT_CONFIG)
        # Once a failed contact is reported, the next request for its pass reserves it again.
        self.reported_ids: set[str] = set()
        # By the name of the call and its pass: when and why AWS has refused it.
        self.unreported_refusals: dict[tuple[str, StationPass], tuple[float, str]] = {}

    def apply_schedule(self, schedule: Schedule) -> Exceptions:
        try:
            return self._reconcile_contacts(schedule, time.monotonic() + CALL_START_TIMEOUT_S)
        except (BotoCoreError, ClientError) as error:
            raise ProviderUnavailableError(str(error)) from error

    def _reconcile_contacts(self, schedule: Schedule, deadline: float) -> Exceptions:
        exceptions = Exceptions()
        requested: dict[ContactKey, StationPass] = {}
        contacts = self._list_contacts(schedule)
        booked = [contact for contact in contacts if contact["contactStatus"] in BOOKED_STATUSES]
        booked_keys = set(map(get_contact_key, booked))
        # A pass is identified by its five fields, so it keeps its contact whatever its site is now.
        tagged_keys = {parse_tag(contact): get_contact_key(contact) for contact in booked}
        for station_pass in schedule.passes:
            try:
                requested[tagged_keys.get(station_pass) or self._create_key(station_pass)] = station_pass
            except ValueError as error:
                exceptions.refused[station_pass] = str(error)
        cancellations: dict[StationPass, str] = {}
        failed_ids = set()
        for contact in contacts:
            key, status = get_contact_key(contact), contact["contactStatus"]
            tagged = parse_tag(contact)
            if tagged is None or tagged.peer != self.config.center:
                continue
            if status in PENDING_STATUSES and tagged.start >= schedule.first_start and key not in requested:
                cancellations[tagged] = contact["contactId"]
            if status in FAILED_STATUSES and key not in booked_keys and tagged not in tagged_keys:
                failed_ids.add(contact["contactId"])
                if contact["contactId"] not in self.reported_ids:
                    exceptions.refused[requested.pop(key, tagged)] = contact.get("errorMessage") or status
        # A cancellation can free the antenna that a reservation needs.
        exceptions.retained = self._run_calls(self._cancel_contact, cancellations, deadline)
        reservations = {station_pass: key for key, station_pass in requested.items() if key not in booked_keys}
        exceptions.refused |= self._run_calls(self._reserve_contact, reservations, deadline)
        self.reported_ids = failed_ids
        self.unreported_refusals.clear()
        return exceptions

    def _create_key(self, station_pass: StationPass) -> ContactKey:
        satellite_arn = self.config.satellite_arns.get(str(station_pass.satellite))
        if satellite_arn is None:
            raise ValueError(f"satellite_arns lacks satellite {station_pass.satellite}")
        ground_station = station_pass.site or self.config.ground_station
        if ground_station is None:
            raise ValueError("the pass has no site, and the adapter no ground_station")
        # AWS takes whole seconds.
        start_s, end_s = math.ceil(station_pass.start.timestamp()), math.floor(station_pass.end.timestamp())
        return satellite_arn, ground_station, datetime.fromtimestamp(start_s, UTC), datetime.fromtimestamp(end_s, UTC)

    def _list_contacts(self, schedule: Schedule) -> list["ContactDataTypeDef"]:
        pages = self.client.get_paginator("list_contacts").paginate(
            statusList=BOOKED_STATUSES + FAILED_STATUSES,
            startTime=min(datetime.now(UTC), schedule.first_start),
            endTime=schedule.horizon + timedelta(seconds=1),
            missionProfileArn=self.config.mission_profile_arn,
            PaginationConfig={"PageSize": 100},
        )
        return [contact for page in pages for contact in page.get("contactList", [])]

    def _cancel_contact(self, _: StationPass, contact_id: str) -> None:
        self.client.cancel_contact(contactId=contact_id)

    def _reserve_contact(self, station_pass: StationPass, key: ContactKey) -> None:
        satellite_arn, ground_station, start, end = key
        self.client.reserve_contact(
            missionProfileArn=self.config.mission_profile_arn,
            satelliteArn=satellite_arn,
            groundStation=ground_station,
            startTime=start,
            endTime=end,
            tags={PASS_TAG: format_tag(station_pass)},
        )

    def _run_calls(
        self, call: Callable[[StationPass, Argument], None], arguments: dict[StationPass, Argument], deadline: float
    ) -> dict[StationPass, str]:
        """Returns the reason for each call that AWS refuses. The earliest passes come first."""

        def run_call(station_pass: StationPass) -> str | None:
            refusal = self.unreported_refusals.get((call.__name__, station_pass))
            if refusal is not None and time.monotonic() < refusal[0] + REFUSAL_LIFETIME_S:
                return refusal[1]
            if time.monotonic() > deadline:
                raise ScheduleIncompleteError(f"{len(arguments)} changes take over {CALL_START_TIMEOUT_S} s")
            try:
                call(station_pass, arguments[station_pass])
            except (ClientError, ParamValidationError) as error:
                reason = describe_refusal(error) if isinstance(error, ClientError) else str(error)
                self.unreported_refusals[call.__name__, station_pass] = time.monotonic(), reason
                return reason
            return None

        passes = sorted(arguments, key=lambda station_pass: station_pass.start)
        with ThreadPoolExecutor(CONCURRENT_CALL_COUNT) as executor:
            reasons = list(executor.map(run_call, passes))
        return {station_pass: reason for station_pass, reason in zip(passes, reasons) if reason is not None}


def create_server(config_path: Path, session: boto3.Session) -> StationServer:
    """Listens on the loopback interface. Paths are relative to the configuration file."""
    config = AdapterConfig(**tomllib.loads(read_text_file(config_path)))
    token_file, state_file = (config_path.parent / name for name in (config.token_file, config.state_file))
    scheduler = ContactScheduler(config, session)
    return StationServer(("127.0.0.1", config.port), config.center, token_file, state_file, scheduler.apply_schedule)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path)
    config_path = parser.parse_args().config
    try:
        server = create_server(config_path, boto3.Session())
    except (OSError, TypeError, ValueError, BotoCoreError) as error:
        parser.exit(1, f"error: {config_path}: {error}\n")
    server.serve_forever()


if __name__ == "__main__":
    main()
