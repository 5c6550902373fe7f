"""A change of the contact plan, as the API and the console show it."""

import re

from conftest import BURN, format_plan, wait_until

WARNING_S = 48 * 3600


def test_follow_plan_change_and_warn_before_its_end(slow_deployment, page):
    deployment, http = slow_deployment, slow_deployment.open_http("auditor")
    command_id = deployment.create_client("operator-1").issue_command(2, BURN)

    def read_remaining_s():
        values = re.findall(
            r"^orbital_gateway_plan_remaining_seconds\S* (\d+)", http.get("/metrics").text, re.MULTILINE
        )
        return max(map(int, values))

    def read_forecast_ms():
        forecast = wait_until(lambda: http.get(f"/v1/centers/1001/commands/{command_id}").json().get("forecast"))
        return forecast["root_final"]["expected_ms"]

    page.sign_in(deployment)
    page.expect_text("#summary", "Quorum")
    assert "contact plan" not in page.get_text("#summary")
    assert read_remaining_s() > WARNING_S
    assert read_forecast_ms() < 20 * 3_600_000

    # Each hour has 12 lines, so only the passes from hour 20 to hour 40 remain.
    (deployment.directory / "short.ionrc").write_text("\n".join(format_plan().splitlines()[240:480]))
    deployment.run_orbital("plan", "update", "short.ionrc", "--from", "now", "--as", "planner")
    page.expect_text("#summary [role=alert]", "The contact plan ends")
    wait_until(lambda: read_remaining_s() < WARNING_S)
    assert read_forecast_ms() > 20 * 3_600_000
