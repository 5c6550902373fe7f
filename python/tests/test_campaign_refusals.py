"""A campaign from Python names the satellites that the command line does, and is refused as a whole."""

import pytest
from conftest import BURN, CENTER, HOUSEKEEPING

from orbital_ledger import ApiError


def write_campaign(path, satellites, step_count, packet=HOUSEKEEPING):
    step = f'[[step]]\npacket = "{packet.hex()}"\n'
    path.write_text(f'name = "test"\nsatellites = "{satellites}"\n' + step * step_count)
    return path


def test_read_name_that_looks_like_a_range(private_deployment, tmp_path):
    (tmp_path / "served.csv").write_text("node,name\n4,DOVE\n4,2-2\n")
    private_deployment.stop_main_server()
    private_deployment.start_main_server("--names", "served.csv")
    reviews = private_deployment.create_client("operator-1").preview_campaign(
        write_campaign(tmp_path / "named.toml", "2-2", 1)
    )
    assert [review.order["satellite"] for review in reviews] == [4]


def test_log_no_part_of_large_campaign_outside_limits(private_deployment, tmp_path):
    private_deployment.apply_operation("limit-principal", 2, "--satellites", "1,2,3")
    limited = private_deployment.create_client("operator-2")
    packet = HOUSEKEEPING[:4] + (3999).to_bytes(2) + bytes(4000)
    with pytest.raises(ApiError) as failure:
        limited.issue_campaign(write_campaign(tmp_path / "large.toml", "1-4", 25, packet))
    assert failure.value.code == "forbidden"
    assert list(limited.search_entries(kind="command")) == []


def test_refuse_bytes_for_text_argument(operator):
    with pytest.raises(ValueError, match="expected a quoted string"):
        operator.preview_command(1, "delete_file", {"path": b"/cf/a"})


def test_forecast_successor_that_precedes_its_predecessor(deployment, operator, tmp_path):
    orders = [review.order for review in operator.preview_campaign(write_campaign(tmp_path / "pair.toml", "1", 2))]
    assert "predecessor" in orders[1]
    with deployment.open_http("auditor") as http:
        response = http.post(f"/v1/centers/{CENTER}/forecasts", json={"orders": [*orders[::-1], orders[0]]})
    assert len(response.json()["items"]) == 3


def test_reserve_no_capacity_for_refused_campaign(private_deployment, tmp_path):
    private_deployment.apply_operation("limit-principal", 2, "--satellites", "1,2,3")
    packet = BURN[:4] + (3999).to_bytes(2) + bytes(4000)

    def issue_campaign(satellites):
        steps = (f'[[step]]\npacket = "{packet.hex()}"\nexecute_at = "T+{101_800 + index}s"\n' for index in range(120))
        path = tmp_path / "timed.toml"
        path.write_text(f'name = "test"\nsatellites = "{satellites}"\n' + "".join(steps))
        return private_deployment.run_orbital("campaign", "issue", path, "--as", "operator-2", check=False)

    for _ in range(3):
        assert "may not command satellite 4" in issue_campaign("1,4").stderr
    assert issue_campaign("1").returncode == 0
