//! A machine that starts from a checkpoint acts like one that reads the whole log.

use crate::branch::*;
use orbital_finality::{Finality, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_index::Index;
use orbital_protocol::*;
use std::sync::Arc;

/// Returns the machine after a start on `log` under `head`, and the index from which it has read the log.
fn start_machine(branch: &Branch, log: &FillerLog, head: &RootSnapshot, index: &Index) -> (Finality, u64) {
    let signer = branch.fleet.create_signer(KeyOwner::Validator(LOG, ValidatorId(1)));
    let knowledge = RootKnowledge::from_snapshot(Arc::new(head.clone()));
    let mut machine = Finality::new(branch.fleet.create_verifier(), signer, LOG, knowledge).unwrap();
    let start_index = machine.restore_checkpoint(log, branch.now, log.get_size(), index.copy_durable_state().unwrap());
    let leaves = Vec::from_iter(log.list_leaves(start_index).map(|(index, leaf)| (index, leaf.clone())));
    machine.handle_commit(log, branch.now, log.get_size(), branch.now, &leaves).unwrap();
    let receipt = branch.fleet.sign_receipt(Checkpoint::read(log, LOG, log.get_size()).unwrap(), ALL);
    machine.handle_receipt(log, branch.now, receipt).unwrap();
    (machine, start_index)
}

fn create_order(nonce: u64) -> CommandOrder {
    TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce.into())
}

/// Commits commands 0 to 2 of alternating operators and a revocation of the second operator, then writes a checkpoint, and
/// then commits the outcome of command 0 and command 3. Also returns the revocation, and the size at the checkpoint.
fn create_branch(index: &Index) -> (Branch, SignedGovernance, u64) {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    branch.nodes[0].machine.restore_checkpoint(&branch.log, branch.now, 0, index.clone());
    let sign_order = |nonce| {
        let operator = if nonce == 1 { FleetSpec::SECOND_OPERATOR } else { FleetSpec::FIRST_OPERATOR };
        Entry::Command(Box::new(fleet.sign_command(create_order(nonce), &[operator])))
    };
    for nonce in 0..3 {
        branch.commit_entry(nonce, sign_order(nonce));
    }
    let actions = vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }];
    let revocation = fleet.sign_queued_governance(0, 0, actions);
    let size = branch.commit_entry(3, Entry::Governance(Box::new(revocation.clone()))) + 1;
    branch.nodes[0].machine.create_checkpoint(&branch.log).unwrap();
    assert!(index.persist_checkpoint());
    let (command, satellite) = (create_order(0).compute_id(), NodeId(1));
    let outcome = Outcome { command, center: LOG.center, satellite, kind: OutcomeKind::Executed, time: branch.now };
    let signed = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
    branch.commit_entry(4, Entry::Outcome(Box::new(signed)));
    branch.commit_entry(5, sign_order(3));
    (branch, revocation, size)
}

#[test]
fn send_and_answer_the_same_from_a_checkpoint_under_its_registry_and_a_later_one() {
    let index = Index::default();
    let (branch, revocation, size) = create_branch(&index);
    let fleet = &branch.fleet;
    let genesis = fleet.genesis.create_snapshot();
    let later_head =
        fleet.finalize_block(&genesis, |state| state.apply_governance(&fleet.context, &revocation).unwrap());
    for (head, expected_command_count) in [(genesis, 3), (later_head, 2)] {
        let (restored, start_index) = start_machine(&branch, &branch.log, &head, &index);
        let (replayed, _) = start_machine(&branch, &branch.log, &head, &Index::default());
        assert_eq!(start_index, size);
        let messages = restored.list_gateway_messages(&branch.log).unwrap();
        assert_eq!(messages, replayed.list_gateway_messages(&branch.log).unwrap());
        let commands = messages.iter().filter(|message| matches!(message, ToGateway::Command(_)));
        assert_eq!(commands.count(), expected_command_count);
        assert!(
            restored.get_pending_operations().get_client_registry().get_client(FleetSpec::SECOND_OPERATOR).is_none()
        );
        for id in (0..4).map(|nonce| create_order(nonce).compute_id()) {
            let history = restored.get_command_history(&id).unwrap();
            assert!(history.is_some() && history == replayed.get_command_history(&id).unwrap());
        }
    }
}

#[test]
fn discard_the_checkpoint_of_a_longer_log_or_of_another_branch() {
    let index = Index::default();
    let (branch, _, size) = create_branch(&index);
    for other_size in [size - 1, size + 1] {
        let mut other_log = FillerLog::default();
        other_log.fill_to_size(other_size);
        let (machine, start_index) =
            start_machine(&branch, &other_log, &branch.fleet.genesis.create_snapshot(), &index);
        assert_eq!((start_index, machine.get_command_history(&create_order(1).compute_id()).unwrap()), (0, None));
    }
}
