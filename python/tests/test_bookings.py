"""Operators' bookings, through the API, the planner service and the emulator's stations."""

from collections.abc import Iterator
from datetime import datetime, timedelta

import pytest
from conftest import CENTER, Deployment, run_deployment, wait_until

from orbital_ledger import ApiError, Booking, Client

LEAD = timedelta(hours=30)
SHIFT = timedelta(seconds=30)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    yield from run_deployment(tmp_path_factory.mktemp("deployment"), speed=60, has_planner=True)


@pytest.fixture
def planner(deployment: Deployment) -> Iterator[Client]:
    with deployment.create_client("planner") as client:
        yield client


def find_later_booking(client: Client, index: int) -> Booking:
    return client.list_bookings(start=client.list_bookings()[0].start + LEAD)[index]


def wait_for_state(client: Client, satellite: int, start: datetime, expected: str) -> Booking:
    def find_booking() -> Booking | None:
        bookings = client.list_bookings(node=satellite, start=start, end=start + SHIFT)
        return next((booking for booking in bookings if booking.state == expected), None)

    return wait_until(find_booking)


def test_add_booking_in_place_of_planned_pass_and_cancel_it(planner: Client) -> None:
    planned = find_later_booking(planner, 0)
    satellite = planned.satellite % 4 + 1
    added = planner.add_booking(satellite, CENTER, planned.start + SHIFT, planned.end)
    assert added.requested_by == planner.principal
    wait_for_state(planner, satellite, added.start, "booked")
    assert planned not in planner.list_bookings()

    rival = planner.add_booking(planned.satellite, CENTER, planned.start, planned.end)
    assert "an operator's pass" in wait_for_state(planner, rival.satellite, rival.start, "refused").reason
    planner.cancel_booking(added)
    wait_for_state(planner, satellite, added.start, "cancelled")
    wait_for_state(planner, rival.satellite, rival.start, "booked")


def test_report_refusal_of_station(deployment: Deployment, planner: Client) -> None:
    planned = find_later_booking(planner, 20)
    start_s = planner.genesis.convert_to_mission_ms(planned.start) // 1000
    with (deployment.directory / "cluster/emulator/node.toml").open("a") as file:
        file.write(f"\n[[stations.maintenance]]\ncenter = {CENTER}\nstart_s = {start_s}\nend_s = {start_s + 480}\n")
    wait_until(lambda: planned not in planner.list_bookings())
    planner.add_booking(planned.satellite, CENTER, planned.start, planned.end)
    assert "maintenance" in wait_for_state(planner, planned.satellite, planned.start, "refused").reason


def test_refuse_invalid_requests(deployment: Deployment, planner: Client) -> None:
    planned = find_later_booking(planner, 40)
    for satellite, peer, end, expected in [
        (9, CENTER, planned.end, "node 9 is not"),
        (1, 1, planned.end, "expected a satellite"),
        (1, CENTER, planned.start, "not after its start"),
        (1, CENTER, planned.end + timedelta(days=400), "366 days"),
    ]:
        with pytest.raises(ApiError, match=expected):
            planner.add_booking(satellite, peer, planned.start, end)
    with pytest.raises(ApiError, match="planner role"):
        deployment.create_client("operator-1").cancel_booking(planned)
    with pytest.raises(ApiError, match="no booking"):
        planner.cancel_booking(Booking(**vars(planned) | {"satellite": 1, "peer": 2}))
