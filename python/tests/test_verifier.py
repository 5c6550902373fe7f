"""Python and `orbital verify` give one verdict: a proof is valid only while it holds the same values."""

import copy
import json

import pytest

from orbital_ledger import ProofError, Verifier, create_operator_action


def list_mutations(value):
    """Yield changed copies of a JSON value, each with whether it only spells the same value differently."""
    if isinstance(value, dict):
        yield value | ({"note": 1} if "status" in value else {"status": "root-final"}), False
        yield list(value.values()), False
        yield dict(reversed(value.items())), True
        for key in value:
            yield {name: item for name, item in value.items() if name != key}, False
    elif isinstance(value, list) and value:
        yield from ((value[:-1], False), (value + value[-1:], False), (value[::-1], value[::-1] == value))
    elif isinstance(value, str):
        yield value.upper(), set(value) <= set("0123456789abcdef")
        yield from ((value[:2] + " " + value[2:], False), ({value: None}, False))
        yield value + "00", False
        for index in range(0, len(value), 31):
            yield value[:index] + ("1" if value[index] == "0" else "0") + value[index + 1 :], False
    elif isinstance(value, int) and not isinstance(value, bool):
        yield from ((item, False) for item in (float(value), bool(value), str(value), value + 1, value + 2**64))
    keys = value if isinstance(value, dict) else range(len(value[:1])) if isinstance(value, list) else ()
    for key in keys:
        for child, is_equivalent in list_mutations(value[key]):
            mutated = copy.copy(value)
            mutated[key] = child
            yield mutated, is_equivalent


def test_give_verdict_of_command_line_for_each_mutation(deployment, operator):
    ground_final = operator.submit_entries([create_operator_action("first"), create_operator_action("second")])
    verifier = Verifier(deployment.read_genesis())
    for entry in (ground_final, operator.wait_until_ruled(ground_final)):
        mutations = list(list_mutations(entry.proof))
        assert len(mutations) > 150
        for mutation, is_expected_valid in mutations:
            try:
                is_valid = verifier.verify_proof(mutation).status == entry.status
            except ProofError:
                is_valid = False
            (deployment.directory / "mutation.json").write_text(json.dumps(mutation))
            result = deployment.run_orbital("verify", "mutation.json", "--genesis", "cluster/genesis.json", check=False)
            assert (is_valid, result.returncode == 0) == (is_expected_valid, is_expected_valid), mutation


@pytest.mark.parametrize("proof", [None, [], {}, "text", {"format_version": 1, "index": b"0"}])
def test_raise_proof_error_for_value_that_is_no_proof(deployment, proof):
    with pytest.raises(ProofError):
        Verifier(deployment.read_genesis()).verify_proof(proof)


def test_refuse_entry_with_unknown_field(operator):
    with pytest.raises(ValueError, match="unknown field `note`"):
        operator.submit_entries([create_operator_action("text") | {"note": "would not be logged"}])
