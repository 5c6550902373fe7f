"""Verifies proof files from genesis, as docs/formats.md specifies."""

import json
from functools import lru_cache
from typing import Any

from . import merkle, schemas
from .borsh import U32, U64
from .entries import Position, VerifiedEntry
from .errors import ProofError, require
from .genesis import Genesis
from .schemas import HASH, hash_value
from .signatures import check_quorum, list_signers, verify_bls_aggregate, verify_ed25519

FORMAT_VERSION = 1
COMMIT_PHASE = b"\1"

Json = dict[str, Any]


class Verifier:
    """Remembers the committees and root heads that it has verified."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self._committees: list[Json] = [genesis.registry["committee"]]
        self._genesis_header = genesis.create_header()
        self._verify_head_text = lru_cache(maxsize=64)(lambda text: self._verify_new_head(json.loads(text)))

    def verify_proof(self, proof: Json) -> VerifiedEntry:
        """Return the proven entry, or raise ProofError."""
        try:
            return self._verify_entry(proof)
        except (AttributeError, LookupError, TypeError, ValueError) as error:
            raise ProofError(f"proof is malformed: {error!r}") from error

    def verify_outcome(self, entry: VerifiedEntry) -> None:
        """Check that the satellite that an outcome entry names has signed it, with any key that it ever had."""
        outcome = entry.entry["outcome"]
        message = self.genesis.compute_message("outcome", schemas.OUTCOME.encode(outcome))
        members = (member for committee in self._committees for member in committee["members"])
        for key in {member["keys"]["ed25519"] for member in members if member["id"] == outcome["satellite"]}:
            try:
                return verify_ed25519(key, message, entry.entry["signature"])
            except ProofError:
                continue
        raise ProofError(f"satellite {outcome['satellite']} did not sign the outcome")

    def _verify_entry(self, proof: Json) -> VerifiedEntry:
        require(proof["format_version"] == FORMAT_VERSION, f"format_version {proof['format_version']} is not supported")
        require(HASH.encode(proof["genesis_hash"]) == self.genesis.hash, "proof is for another genesis")
        leaf_bytes = bytes.fromhex(proof["entry_hex"])
        leaf_hash = merkle.hash_leaf(leaf_bytes)
        merkle.verify_inclusion(
            leaf_hash, proof["index"], proof["tree_size"], proof["inclusion_hex"], proof["root_hex"]
        )
        for epoch, handover in enumerate(proof["handovers"], 1):
            self._verify_handover(epoch, handover["head"], handover["committee"])

        root_record = proof["root_record"]
        header, record = root_record["head"]["header"], root_record["record"]
        self._verify_head_text(json.dumps(root_record["head"]))
        merkle.verify_inclusion(
            merkle.hash_leaf(schemas.EPOCH_RECORD.encode(record)),
            root_record["record_index"],
            header["state"]["record_count"],
            root_record["record_inclusion"],
            header["state"]["records_root"],
        )
        log = record["checkpoint"]["log"]
        tree = {"log": log, "size": proof["tree_size"], "root": proof["root_hex"]}
        self._verify_verdict(proof["verdict"], record, tree, proof["index"], leaf_hash)
        leaf = schemas.LEAF.decode(leaf_bytes)
        return VerifiedEntry(
            status=proof["verdict"]["status"],
            center=log["center"],
            position=Position(log["epoch"], proof["index"]),
            time_ms=leaf["time_ms"],
            client=leaf["client"],
            sequence=leaf["sequence"],
            entry=leaf["entry"],
            leaf_hash=leaf_hash.hex(),
            head=(header["committee_epoch"], header["height"]),
            proof=proof,
        )

    def _verify_handover(self, epoch: int, head: Json, committee: Json) -> None:
        header, committee_hash = head["header"], hash_value("committee", schemas.COMMITTEE.encode(committee))
        require(
            (header["committee_epoch"] + 1, committee["epoch"]) == (epoch, epoch)
            and committee_hash == HASH.encode(header["state"]["committee_hash"]),
            "handover does not name the next committee",
        )
        self._verify_head_text(json.dumps(head))
        if epoch == len(self._committees):
            self._committees.append(committee)
        require(self._committees[epoch] == committee, "handover contradicts a verified committee")

    def _verify_new_head(self, head: Json) -> None:
        header, certificate = head["header"], head["certificate"]
        if certificate is None:
            require(header == self._genesis_header, "head has no certificate")
            return
        content = HASH.encode(header["body_hash"]) + schemas.STATE_DIGEST.encode(header["state"])
        require(
            certificate["phase"] == "commit"
            and HASH.encode(certificate["content_hash"]) == hash_value("block-content", content)
            and all(certificate[key] == header[key] for key in ("committee_epoch", "view", "height", "parent_hash")),
            "certificate does not commit the head",
        )
        view_prefix = U32.encode(header["committee_epoch"]) + schemas.VIEW.encode(header["view"])
        block_hash, messages = HASH.encode(header["parent_hash"]), []
        for height, content_hash in enumerate(
            [certificate["content_hash"], *certificate["descendants"]], header["height"]
        ):
            block_prefix = view_prefix + U64.encode(height)
            block_hash = hash_value("block", block_prefix + block_hash + HASH.encode(content_hash))
            messages.append(self.genesis.compute_message("vote", COMMIT_PHASE + block_prefix + block_hash))

        members = self._committees[header["committee_epoch"]]["members"]
        groups = [(list_signers(group["signers"], len(members)), group["offset"]) for group in certificate["groups"]]
        offsets = [offset for _, offset in groups]
        require(offsets == sorted(set(offsets)) and offsets[0] >= 0, "signer groups are out of order")
        require(offsets[-1] == len(messages) - 1, "signer groups do not match the descendants")
        check_quorum([signer for signers, _ in groups for signer in signers], len(members))
        keyed_groups = [
            ([members[index]["keys"]["bls"] for index in signers], messages[offset]) for signers, offset in groups
        ]
        verify_bls_aggregate(keyed_groups, certificate["signature"])

    def _verify_verdict(self, verdict: Json, record: Json, tree: Json, index: int, leaf_hash: bytes) -> None:
        anchor, status = record["checkpoint"], verdict["status"]
        if status == "root-final":
            require(_is_same_tree(tree, anchor), "tree is not the root's anchor")
            return
        validators = verdict["ground"]["validators"]
        validators_hash = hash_value("validator-set", schemas.VALIDATOR_SET.encode(validators))
        require(validators_hash == HASH.encode(record["validators_hash"]), "validators are not those of the epoch")
        certified_tree = self._verify_checkpoint(verdict["ground"]["certificate"], validators)
        require(_is_same_tree(certified_tree, tree), "certificate is for another tree")
        if status == "orphaned" and (winner := verdict["winner"]) is not None:
            winning_hash = HASH.encode(winner["leaf_hash"])
            require(winning_hash != leaf_hash, "the root's anchor holds this entry")
            merkle.verify_inclusion(winning_hash, index, anchor["size"], winner["inclusion"], anchor["root"])
            return
        is_active = record["status"] in ("open", "closing")
        require(
            index >= anchor["size"] and is_active != (status == "orphaned"), f"the root's record contradicts {status}"
        )
        if status == "ground-final":
            prefix_root = merkle.compute_prefix_root(verdict["extension"], anchor["size"], tree)
            require(_is_same_tree(anchor | {"root": prefix_root}, anchor), "tree does not extend the root's anchor")
        elif status == "contested":
            self._verify_evidence(verdict["evidence"], anchor["log"], validators)
        else:
            require(status == "orphaned", f"status {status!r} is unknown")

    def _verify_evidence(self, evidence: Json, log: Json, validators: list[Json]) -> None:
        smaller, larger = (self._verify_checkpoint(evidence[side], validators) for side in ("smaller", "larger"))
        require(smaller["log"] == larger["log"] == log, "evidence is for another log")
        require((evidence["prefix"] is None) == (smaller["size"] == larger["size"]), "evidence lacks a prefix proof")
        if evidence["prefix"] is not None:
            larger = smaller | {"root": merkle.compute_prefix_root(evidence["prefix"], smaller["size"], larger)}
        require(not _is_same_tree(smaller, larger), "the certificates of the evidence agree")

    def _verify_checkpoint(self, certificate: Json, validators: list[Json]) -> Json:
        """Verify a receipt or an anchor certificate, and return its checkpoint."""
        if (receipt := certificate.get("receipt")) is not None:
            checkpoint: Json = receipt["checkpoint"]
            message = self.genesis.compute_message("checkpoint", schemas.CHECKPOINT.encode(checkpoint))
            check_quorum([number for number, _ in receipt["signatures"]], len(validators))
            for number, signature in receipt["signatures"]:
                require(number >= 1, f"validator {number} does not exist")
                verify_ed25519(validators[number - 1]["ed25519"], message, signature)
            return dict(checkpoint)
        anchor = certificate["anchor"]
        checkpoint = anchor["statement"]["checkpoint"]
        message = self.genesis.compute_message("anchor", schemas.ANCHOR_STATEMENT.encode(anchor["statement"]))
        signers = list_signers(anchor["signers"], len(validators))
        check_quorum(signers, len(validators))
        verify_bls_aggregate([([validators[index]["bls"] for index in signers], message)], anchor["signature"])
        return dict(checkpoint)


def _is_same_tree(first: Json, second: Json) -> bool:
    """Compare encodings, since two hexadecimal strings can differ in case alone."""
    return schemas.CHECKPOINT.encode(first) == schemas.CHECKPOINT.encode(second)
