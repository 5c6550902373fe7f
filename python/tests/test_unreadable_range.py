"""Subscriptions at a closed epoch whose root-final entries no center holds."""

import json
import shutil

import pytest
from conftest import CENTER, wait_until

from orbital_ledger import ApiError, create_operator_action


def test_resume_subscription_after_lost_epoch(private_deployment):
    deployment = private_deployment
    operator = deployment.create_client("operator-1")
    operator.submit_entries([create_operator_action("lost")])
    deployment.replace_validators()
    closing = next(entry for entry in operator.subscribe_entries() if entry.entry["kind"] == "closing")
    operator.wait_until_ruled(closing)
    operator.submit_entries([create_operator_action("kept")])
    deployment.stop_main_server()
    deployment.run_orbital("cluster", "down")
    epoch_directories = list(deployment.directory.glob(f"cluster/validator-{CENTER}-*/data/epoch-0"))
    assert len(epoch_directories) == 7
    for directory in epoch_directories:
        shutil.rmtree(directory)
    deployment.run_orbital("cluster", "up")
    wait_until(lambda: deployment.run_orbital("submit", "action", "restarted", check=False).returncode == 0)
    deployment.start_main_server()

    auditor = deployment.create_client("auditor")
    with pytest.raises(ApiError) as failure:
        next(auditor.subscribe_entries())
    error = failure.value
    assert (error.code, error.position, error.end_index) == ("unavailable", (0, 0), closing.position.entry_index + 1)
    assert next(auditor.subscribe_entries(error.next_cursor)).position == (1, 0)

    result = deployment.run_orbital("log", "--follow", "--epoch", 0, check=False)
    assert result.returncode == 1
    assert f"entries 0..{error.end_index} " in result.stderr
    assert f"--cursor {error.next_cursor}" in result.stderr
    result = deployment.run_orbital("log", "--follow", "--json", "--count", 1, "--cursor", error.next_cursor)
    line = json.loads(result.stdout)
    assert (line["log"]["epoch"], line["index"]) == (1, 0)
