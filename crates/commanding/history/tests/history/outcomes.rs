//! Outcomes that are logged out of order or under a replaced key, and the copy on which a target has acted.

use crate::ledger::*;
use crate::proofs::start_ledger;
use orbital_history::{CommandStage::*, SignatureEffect, SignerContext};
use orbital_protocol::{OutcomeKind::*, *};

const DEPUTY: PrincipalId = PrincipalId(50);
const NEW_KEY: KeyOwner = KeyOwner::Satellite(NodeId(99));

fn sign_outcome(ledger: &mut Ledger, order: &CommandOrder, kind: OutcomeKind) -> Entry {
    ledger.sign_link(ChainEvent::Outcome { outcome: ledger.create_outcome(order, kind), copy: None })
}

/// Starts another boot whose clock shows `time`, and logs its `held`. Returns that boot.
fn log_hold_at(ledger: &mut Ledger, order: &CommandOrder, time: MissionTime) -> BootId {
    ledger.log_start();
    let now = std::mem::replace(&mut ledger.now, time);
    let hold = sign_outcome(ledger, order, Held);
    ledger.now = now;
    ledger.log_entry(HOME, hold);
    ledger.chain.boot
}

fn log_outcome_with_copy(ledger: &mut Ledger, location: EntryLocation, kind: OutcomeKind) {
    let leaf = &ledger.entries.iter().find(|entry| entry.location == location).unwrap().leaf;
    let Entry::Command(command) = &leaf.entry else { panic!("expected a command at {location:?}") };
    let header = leaf.get_header();
    let EntryLocation { log, index } = location;
    let command = (**command).clone();
    let outcome = ledger.create_outcome(&command.order, kind);
    let copy = CommandCopy { log, index, header, command, ground_proof: None };
    ledger.log_link(ChainEvent::Outcome { outcome, copy: Some(Box::new(copy)) });
}

fn add_deputy(ledger: &mut Ledger) {
    let key = ledger.fleet.create_signer(KeyOwner::Principal(DEPUTY)).get_ed25519_key();
    let principal = Principal { name: "deputy".into(), key, roles: vec![Role::Operator, Role::Approver] };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id: DEPUTY, principal });
}

fn replace_satellite_key(ledger: &mut Ledger) {
    let keys = ledger.fleet.create_signer(NEW_KEY).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
}

#[test]
fn keep_hold_when_acceptance_of_earlier_boot_is_logged_later() {
    for is_clock_behind in [false, true] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        let acceptance = sign_outcome(&mut ledger, &burn, Accepted);
        let time = if is_clock_behind { MissionTime::ZERO } else { ledger.now.add_ms(1_000) };
        let boot = log_hold_at(&mut ledger, &burn, time);
        ledger.log_entry(HOME, acceptance);
        let report = ledger.create_report(&burn);
        assert_eq!((report.stage, report.held_boot), (Reported(Held), Some(boot)));
    }
}

#[test]
fn name_newest_boot_when_earlier_hold_is_logged_later() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let old_hold = sign_outcome(&mut ledger, &burn, Held);
    let time = ledger.now.add_ms(1_000);
    let boot = log_hold_at(&mut ledger, &burn, time);
    ledger.log_entry(HOME, old_hold);
    assert_eq!(ledger.create_report(&burn).held_boot, Some(boot));
}

#[test]
fn name_other_boot_after_confirmation_ends_as_wrong_boot() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let time = ledger.now;
    let old_boot = log_hold_at(&mut ledger, &burn, time);
    let boot = log_hold_at(&mut ledger, &burn, MissionTime::ZERO);
    let confirmation = burn.create_confirmation([0; 16], old_boot, CommandClass::Hazardous);
    ledger.log_order(HOME, &confirmation, &[OPERATOR, APPROVER]);
    ledger.log_outcome(&confirmation, WrongBoot);
    assert_eq!(ledger.create_report(&burn).held_boot, Some(boot));
}

#[test]
fn allow_confirmation_of_hold_whose_clock_precedes_earlier_release() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.log_outcome(&burn, Held);
    ledger.log_outcome(&burn, Accepted);
    let boot = log_hold_at(&mut ledger, &burn, MissionTime::ZERO);
    assert_eq!(ledger.create_report(&burn).held_boot, Some(boot));
}

#[test]
fn name_signers_of_copy_that_target_has_admitted() {
    for is_first_approver_revoked in [false, true] {
        let (mut ledger, from) = start_ledger();
        add_deputy(&mut ledger);
        let burn = ledger.log_burn(HOME);
        if is_first_approver_revoked {
            ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
        }
        let location = ledger.log_order(HOME, &burn, &[OPERATOR, DEPUTY]);
        log_outcome_with_copy(&mut ledger, location, Accepted);
        ledger.log_chain_head();
        let after_acceptance = ledger.now;
        ledger.log_outcome(&burn, Executed);
        ledger.log_chain_head();
        let report = ledger.create_report(&burn);
        assert_eq!((list_names(&report.signers), report.location), (vec!["operator-1", "deputy"], location));
        for from in [from, after_acceptance] {
            let summary = ledger.summarize_history(from, None);
            let record = summary.commands[0].record.as_ref().unwrap();
            assert_eq!((list_names(&record.signers), summary.is_complete), (vec!["operator-1", "deputy"], true));
        }
    }
}

#[test]
fn name_signers_that_were_valid_at_execution_without_copy_of_target() {
    let mut ledger = Ledger::new();
    add_deputy(&mut ledger);
    let burn = ledger.log_burn(HOME);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    ledger.log_order(HOME, &burn, &[OPERATOR, DEPUTY]);
    ledger.log_outcome(&burn, Executed);
    assert_eq!(list_names(&ledger.create_report(&burn).signers), ["operator-1", "deputy"]);
}

#[test]
fn keep_outcome_under_replaced_key_that_chain_confirms() {
    let log_link = |ledger: &mut Ledger| ledger.log_start();
    for log_statement in [Ledger::log_chain_head, log_link] {
        let mut ledger = Ledger::new();
        let burn = ledger.log_burn(HOME);
        replace_satellite_key(&mut ledger);
        ledger.log_outcome(&burn, Executed);
        ledger.log_start();
        ledger.log_chain_head();
        assert_eq!(ledger.create_report(&burn).replaced_key_outcomes.len(), 1);
        ledger.satellite_key = NEW_KEY;
        log_statement(&mut ledger);
        let report = ledger.create_report(&burn);
        assert_eq!((report.stage, report.replaced_key_outcomes), (Reported(Executed), Vec::new()));
    }
}

#[test]
fn keep_outcome_that_a_head_has_confirmed_whatever_the_satellite_signs_later() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    replace_satellite_key(&mut ledger);
    ledger.log_outcome(&burn, Executed);
    for key in [KeyOwner::Satellite(SATELLITE), NEW_KEY] {
        ledger.satellite_key = key;
        (0..10).for_each(|_| ledger.log_chain_head());
    }
    assert_eq!(ledger.create_report(&burn).stage, Reported(Executed));
    let keys = ledger.fleet.create_signer(KeyOwner::Satellite(NodeId(98))).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
    (0..10).for_each(|_| ledger.log_chain_head());
    assert_eq!(ledger.create_report(&burn).stage, Reported(Executed), "after a second replacement");
    ledger.chain = ChainHead { incarnation: 1, link_count: 0, hash: Hash::default(), ..ledger.chain };
    ledger.satellite_key = KeyOwner::Satellite(NodeId(98));
    ledger.log_start();
    ledger.log_chain_head();
    assert_eq!(ledger.create_report(&burn).stage, Reported(Executed), "after the loss of the disk");
}

#[test]
fn keep_few_heads_of_an_idle_satellite() {
    let mut ledger = Ledger::new();
    (0..100).for_each(|_| ledger.log_chain_head());
    ledger.finalize_logs();
    let checkpoint = ledger.fill_catalog(Default::default()).create_checkpoint();
    assert!(codec::encode(&checkpoint).len() < 6 * codec::encode(&ledger.entries[0]).len());
}

#[test]
fn confirm_no_outcome_with_a_key_whose_replacement_is_pending() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    replace_satellite_key(&mut ledger);
    ledger.log_outcome(&burn, Executed);
    let keys = ledger.fleet.create_signer(KeyOwner::Satellite(NodeId(98))).get_node_keys();
    let operation = ledger.fleet.sign_governance(1, vec![GovernanceAction::SetSatellite { id: SATELLITE, keys }]);
    ledger.log_entry(HOME, Entry::Governance(Box::new(operation)));
    ledger.satellite_key = NEW_KEY;
    ledger.log_start();
    assert_eq!(ledger.create_report(&burn).replaced_key_outcomes.len(), 1);
}

#[test]
fn count_outcome_while_a_new_key_waits_for_its_proof() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    let (id, keys) = (SATELLITE, ledger.fleet.create_signer(NEW_KEY).get_node_keys());
    let actions = vec![GovernanceAction::SetSatellite { id, keys }, GovernanceAction::RequireProvenKey { id }];
    let operation = ledger.fleet.sign_governance(0, actions);
    ledger.log_entry(HOME, Entry::Governance(Box::new(operation)));
    ledger.log_outcome(&burn, Executed);
    assert_eq!(ledger.create_report(&burn).stage, orbital_history::CommandStage::Reported(Executed));
}

#[test]
fn ignore_outcome_under_replaced_key_outside_chain() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    replace_satellite_key(&mut ledger);
    let genuine_chain = ledger.chain;
    ledger.log_outcome(&burn, Cancelled);
    ledger.log_start();
    ledger.chain = genuine_chain;
    ledger.satellite_key = NEW_KEY;
    ledger.log_start();
    ledger.log_chain_head();
    assert_eq!(ledger.create_report(&burn).stage, AwaitingRoot);
}

#[test]
fn accept_cancellation_under_key_whose_rotation_was_pending() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.log_outcome(&burn, Accepted);
    let key = ledger.fleet.create_signer(KeyOwner::Principal(DEPUTY)).get_ed25519_key();
    let principal = Principal { key, ..ledger.head.state.registry.principals[&OPERATOR].clone() };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id: OPERATOR, principal });
    let cancellation = burn.create_cancellation([0; 16]);
    ledger.log_order(HOME, &cancellation, &[OPERATOR]);
    ledger.log_outcome(&cancellation, Executed);
    assert!(ledger.create_report(&burn).cancellations[0].is_authorized);
}

#[test]
fn let_signer_of_second_copy_cancel_alone() {
    for is_accepted in [false, true] {
        let mut ledger = Ledger::new();
        add_deputy(&mut ledger);
        let burn = ledger.log_burn(HOME);
        ledger.log_order(HOME, &burn, &[OPERATOR, DEPUTY]);
        if is_accepted {
            ledger.log_outcome(&burn, Accepted);
        }
        let signer = SignerContext { principal: DEPUTY, state: ledger.head.state.clone(), now: ledger.now };
        assert_eq!(signer.check_cancellation(&ledger.create_report(&burn)).unwrap().effect, SignatureEffect::Cancel);
        ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[DEPUTY]);
        assert!(ledger.create_report(&burn).cancellations[0].is_authorized);
    }
}

#[test]
fn release_hold_that_the_same_boot_accepts_in_its_next_incarnation() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    ledger.chain.link_count = 50;
    ledger.log_outcome(&burn, Held);
    ledger.chain.incarnation = 1;
    ledger.chain.link_count = 1;
    ledger.log_outcome(&burn, Accepted);
    let report = ledger.create_report(&burn);
    assert_eq!((report.stage, report.held_boot), (Reported(Accepted), None));
}
