"""A satellite's key is rotated without a shell on board."""

import json

from conftest import BURN, wait_until


def test_rotate_satellite_key_twice_by_command(private_deployment):
    deployment = private_deployment
    operator, approver = (deployment.create_client(name) for name in ("operator-1", "operator-2"))
    key_path = deployment.directory / "cluster/satellite-3/secret.key"

    def get_draft_error(command_id):
        return deployment.run_orbital(
            "governance", "draft", "no.json", "rekey-satellite", command_id, check=False
        ).stderr

    def run_command(command_id):
        approver.approve_command(command_id)
        assert wait_until(lambda: operator.get_command(command_id).outcome in ("executed", "failed"))
        assert operator.get_command(command_id).outcome == "executed"

    def rotate_key(command_id):
        assert "has proven no key" in get_draft_error(command_id)
        run_command(command_id)
        next_text = key_path.with_suffix(".key.next").read_text()
        assert next_text != key_path.read_text()
        deployment.apply_operation("rekey-satellite", command_id)
        wait_until(lambda: key_path.read_text() == next_text)

    issue = ("command", "issue", "--satellite", 3, "--generate-key", "--json")
    first_id = json.loads(deployment.run_orbital(*issue).stdout)["id"]
    rotate_key(first_id)
    rotate_key(operator.issue_key_generation(3))
    assert "is or was registered" in get_draft_error(first_id)

    deployment.run_orbital("cluster", "down")
    deployment.run_orbital("cluster", "up")
    burn_id = operator.issue_command(3, BURN)
    run_command(burn_id)
    assert "is not one of" in get_draft_error(burn_id)
