"""A status does not depend on the search index, which keeps only a center's newest entries."""

from conftest import HOUSEKEEPING, wait_until

from orbital_ledger import client


def test_verify_outcome_that_no_search_finds(operator, monkeypatch):
    command_id = operator.issue_command(1, HOUSEKEEPING)
    monkeypatch.setattr(client, "_search_kinds", lambda *_: iter(()))
    wait_until(lambda: operator.get_command(command_id).outcome == "executed")
