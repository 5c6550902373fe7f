//! What a history proof lists, and the gaps that it names.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::{OutcomeKind::*, *};

/// Returns a ledger whose satellite has started and reported, and the time after that.
pub fn start_ledger() -> (Ledger, MissionTime) {
    let mut ledger = Ledger::new();
    ledger.log_start();
    ledger.log_chain_head();
    let from = ledger.now;
    (ledger, from)
}

pub fn execute_burn(ledger: &mut Ledger, log: LogId) -> CommandId {
    let burn = ledger.log_burn(log);
    ledger.log_outcome(&burn, Accepted);
    ledger.log_chain_head();
    ledger.log_outcome(&burn, Executed);
    ledger.log_chain_head();
    burn.compute_id()
}

fn list_ids(summary: &HistorySummary) -> Vec<CommandId> {
    summary.commands.iter().map(|command| command.id).collect()
}

fn list_causes(summary: &HistorySummary) -> Vec<UnprovenCause> {
    let get_cause = |gap: &HistoryGap| match gap {
        HistoryGap::UnprovenPeriod { cause, .. } => *cause,
        other => panic!("unexpected gap {other:?}"),
    };
    summary.gaps.iter().map(get_cause).collect()
}

#[test]
fn list_executions_of_period_from_all_centers() {
    let (mut ledger, _) = start_ledger();
    execute_burn(&mut ledger, HOME);
    let from = ledger.now;
    let missed = ledger.log_burn(HOME);
    ledger.log_outcome(&missed, Missed);
    let expected = [HOME, OTHER].map(|log| execute_burn(&mut ledger, log));
    let to = ledger.now;
    execute_burn(&mut ledger, HOME);
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    ledger.apply_governance(GovernanceAction::RetireSatellite { id: SATELLITE });

    let summary = ledger.summarize_history(from, Some(to));
    assert_eq!((summary.is_complete, list_ids(&summary)), (true, expected.to_vec()), "{:?}", summary.gaps);
    for (command, log) in summary.commands.iter().zip([HOME, OTHER]) {
        let record = command.record.as_ref().unwrap();
        assert_eq!((list_names(&record.signers), record.location.log), (vec!["operator-1", "operator-2"], log));
    }
}

#[test]
fn prove_that_nothing_ran_only_until_newest_statement() {
    let (mut ledger, from) = start_ledger();
    ledger.now = from.add_ms(50_000);
    ledger.log_chain_head();
    let summary = ledger.summarize_history(from, None);
    assert_eq!((summary.is_complete, summary.to, summary.commands.len()), (true, from.add_ms(49_999), 0));
    assert_eq!(list_causes(&ledger.summarize_history(from, Some(ledger.now))), [UnprovenCause::AfterLastPoint]);
}

#[test]
fn select_by_time_of_execution_and_not_of_its_link() {
    let (mut ledger, from) = start_ledger();
    let burns = [(); 2].map(|()| ledger.log_burn(HOME));
    let outcomes = burns.each_ref().map(|burn| ledger.create_outcome(burn, Executed));
    let executed_at = ledger.now;
    ledger.now = executed_at.add_ms(5);
    for outcome in outcomes {
        ledger.log_link(ChainEvent::Outcome { outcome, copy: None });
        assert_eq!(list_causes(&ledger.summarize_history(from, Some(executed_at))), [UnprovenCause::AfterLastPoint]);
    }
    ledger.log_chain_head();
    for (from, to, expected_count) in [(executed_at, Some(executed_at), 2), (executed_at.add_ms(1), None, 0)] {
        let summary = ledger.summarize_history(from, to);
        assert_eq!((summary.is_complete, summary.commands.len()), (true, expected_count));
    }
}

#[test]
fn name_period_between_last_head_and_restart() {
    let (mut ledger, from) = start_ledger();
    execute_burn(&mut ledger, HOME);
    let from_ms = ledger.now;
    ledger.log_chain_head();
    let to_ms = ledger.now;
    ledger.log_start();
    execute_burn(&mut ledger, HOME);
    let summary = ledger.summarize_history(from, None);
    assert_eq!(summary.gaps, [HistoryGap::UnprovenPeriod { from_ms, to_ms, cause: UnprovenCause::Restart }]);
    assert_eq!((summary.is_complete, summary.commands.len()), (false, 2));
}

#[test]
fn name_unlogged_and_unapproved_executions() {
    let (mut ledger, from) = start_ledger();
    let hidden = ledger.log_hidden_execution();
    let unapproved = ledger.create_order(BURN_APID);
    ledger.log_order(HOME, &unapproved, &[OPERATOR]);
    ledger.log_outcome(&unapproved, Executed);
    ledger.log_chain_head();
    let summary = ledger.summarize_history(from, None);
    let expected = [
        HistoryGap::MissingOrder { command: hidden.compute_id() },
        HistoryGap::MissingAuthorization { command: unapproved.compute_id() },
    ];
    assert_eq!(summary.gaps, expected);
    assert_eq!(list_names(&summary.commands[0].record.as_ref().unwrap().signers), ["operator-1"]);
}

#[test]
fn list_unchained_outcome_in_unproven_period() {
    let mut ledger = Ledger::new();
    let [burn, forged] = [(); 2].map(|()| ledger.log_burn(HOME));
    for (order, signer) in [(&burn, SATELLITE), (&forged, NodeId(1))] {
        let signer = ledger.fleet.create_signer(KeyOwner::Satellite(signer));
        let outcome = ledger.create_outcome(order, Executed).sign(&ledger.fleet.context, &*signer);
        ledger.log_entry(HOME, Entry::Outcome(Box::new(outcome)));
    }
    ledger.log_start();
    ledger.log_chain_head();
    let summary = ledger.summarize_history(MissionTime::ZERO, None);
    assert_eq!(ledger.summarize_history(None, None), summary);
    assert_eq!(
        (list_ids(&summary), list_causes(&summary)),
        (vec![burn.compute_id()], vec![UnprovenCause::BeforeFirstPoint])
    );
}

#[test]
fn accept_replaced_key_only_under_chain_of_current_key() {
    let (mut ledger, from) = start_ledger();
    let early_chain = ledger.chain;
    let new_key = KeyOwner::Satellite(NodeId(99));
    let keys = ledger.fleet.create_signer(new_key).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: SATELLITE, keys });
    let burn = execute_burn(&mut ledger, HOME);
    let to = ledger.now;
    ledger.satellite_key = new_key;
    ledger.now = to.add_ms(1);
    ledger.log_chain_head();
    let summary = ledger.summarize_history(from, Some(to));
    assert_eq!((summary.is_complete, list_ids(&summary)), (true, vec![burn]));

    // The holder of the old key continues the chain as if the burn had not run, and omits the genuine links.
    ledger.entries.retain(|entry| entry.leaf.time <= from.add_ms(1_000));
    ledger.satellite_key = KeyOwner::Satellite(SATELLITE);
    ledger.chain = early_chain;
    ledger.log_chain_head();
    ledger.log_link(ChainEvent::Heartbeat { oldest_incarnation: 0, oldest_sequence: 0 });
    assert_eq!(list_causes(&ledger.summarize_history(from, Some(to))), [UnprovenCause::AfterLastPoint]);
}

#[test]
fn list_execution_that_one_center_logs_with_earlier_time() {
    let mut ledger = Ledger::new();
    ledger.log_start();
    let stale_time = ledger.now;
    let from = ledger.now.add_ms(50_000);
    ledger.now = from;
    let first_burn = execute_burn(&mut ledger, HOME);
    let burn = ledger.log_burn(HOME);
    let link = ledger.sign_link(ChainEvent::Outcome { outcome: ledger.create_outcome(&burn, Executed), copy: None });
    let honest_location = ledger.log_entry(HOME, link.clone());
    let to = std::mem::replace(&mut ledger.now, stale_time);
    ledger.log_entry(OTHER, link);
    ledger.now = to.add_ms(1);
    ledger.log_chain_head();
    for has_honest_copy in [true, false] {
        ledger.entries.retain(|entry| has_honest_copy || entry.location != honest_location);
        let summary = ledger.summarize_history(from, Some(to));
        assert_eq!((summary.is_complete, list_ids(&summary)), (true, vec![first_burn, burn.compute_id()]));
    }
    // The author omits every link and head of the period but the backdated one.
    ledger
        .entries
        .retain(|entry| ChainPoint::from_leaf(&entry.leaf).is_none() || !(from..=to).contains(&entry.leaf.time));
    assert!(!ledger.summarize_history(from, Some(to)).is_complete);
}

#[test]
fn take_no_start_with_clock_set_back_for_statement_before_period() {
    for has_first_links in [false, true] {
        let (mut ledger, start_time) = start_ledger();
        let from = start_time.add_ms(50_000);
        ledger.now = from;
        execute_burn(&mut ledger, HOME);
        let omitted_times = if has_first_links { from } else { MissionTime::ZERO }..=ledger.now;
        let now = std::mem::take(&mut ledger.now);
        ledger.chain.boot.0[0] += 1;
        let start = ledger.sign_link(ChainEvent::Start { is_disk_current: false, disk_time: MissionTime::ZERO });
        ledger.now = now;
        ledger.log_entry(HOME, start);
        ledger.log_chain_head();
        ledger.entries.retain(|entry| !omitted_times.contains(&entry.leaf.time));
        assert!(!ledger.summarize_history(from, None).is_complete, "has_first_links {has_first_links}");
    }
}

#[test]
fn start_default_period_at_first_link_only_if_that_is_present() {
    let mut ledger = Ledger::new();
    ledger.now = MissionTime(5_000);
    ledger.log_start();
    let burn = execute_burn(&mut ledger, HOME);
    let summary = ledger.summarize_history(None, None);
    assert_eq!((summary.is_complete, summary.from, list_ids(&summary)), (true, MissionTime(5_001), vec![burn]));
    ledger.entries.drain(..2);
    let summary = ledger.summarize_history(None, None);
    assert_eq!((summary.is_complete, summary.from), (false, MissionTime::ZERO));
}

/// Returns the proof of a burn whose approver `action` then affects. The entry of that operation is orphaned.
fn prove_with_orphaned_operation(create_action: fn(&Ledger) -> GovernanceAction) -> (Ledger, HistoryProof) {
    let (mut ledger, from) = start_ledger();
    execute_burn(&mut ledger, HOME);
    ledger.apply_governance(create_action(&ledger));
    let operation_index = ledger.entries.len() - 1;
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: OPERATOR });
    ledger.finalize_logs();
    ledger.entries[operation_index].status = EntryStatus::Orphaned;
    let proof =
        ledger.prove_history(HistoryQuery { satellite: SATELLITE, from: Some(from), to: None }, &ledger.entries);
    (ledger, proof)
}

#[test]
fn carry_applied_operation_whose_entry_is_orphaned() {
    let (ledger, proof) = prove_with_orphaned_operation(|_| GovernanceAction::RevokePrincipal { id: APPROVER });
    let summary = ledger.verify_json(&proof.to_json()).unwrap();
    assert_eq!(summary.gaps, []);
    let record = summary.commands[0].record.as_ref().unwrap();
    assert_eq!(list_names(&record.signers), ["operator-1", "operator-2"]);
    assert!(record.signers[1].key_removed_at > Some(record.logged_at));

    let edits: [fn(&mut Vec<UnanchoredOperation>); 4] = [
        |operations| operations.clear(),
        |operations| operations.push(operations[0].clone()),
        |operations| operations[0].logged_at = MissionTime::MAX,
        |operations| *operations[0].governance_bytes.last_mut().unwrap() ^= 1,
    ];
    for edit_operations in edits {
        let mut edited = proof.clone();
        edit_operations(&mut edited.unanchored_operations);
        assert!(ledger.verify_json(&edited.to_json()).is_err());
    }
}

#[test]
fn take_no_time_from_orphaned_replacement_of_satellite_key() {
    let (ledger, mut proof) = prove_with_orphaned_operation(|ledger| {
        let keys = ledger.fleet.create_signer(KeyOwner::Satellite(NodeId(99))).get_node_keys();
        GovernanceAction::SetSatellite { id: SATELLITE, keys }
    });
    assert_eq!(proof.unanchored_operations[0].logged_at, MissionTime::ZERO);
    proof.unanchored_operations[0].logged_at = MissionTime(1);
    assert_eq!(ledger.verify_json(&proof.to_json()), Err(HistoryError::UnexpectedOperation));
}

#[test]
fn report_and_prove_each_command_of_a_batch_by_its_own_outcome() {
    let (mut ledger, _) = start_ledger();
    let orders =
        [1, 2, 3, 4].map(|nonce| orbital_fixtures::TestFleet::create_order(SATELLITE, HOUSEKEEPING_APID, nonce));
    let signer = ledger.fleet.create_signer(KeyOwner::Principal(OPERATOR));
    for command in
        SignedCommand::sign_orders(&ledger.fleet.context, &ledger.head.state.registry, OPERATOR, &*signer, &orders)
    {
        ledger.log_entry(HOME, Entry::Command(Box::new(command)));
    }
    let outcomes = Vec::from_iter(orders.iter().zip([Executed, Missed, Executed, Executed]).map(|(order, kind)| {
        ledger.now = ledger.now.add_ms(60_000);
        ledger.create_outcome(order, kind)
    }));
    ledger.log_link(ChainEvent::Outcomes(OutcomeBatch::new(&outcomes, &[]).unwrap()));
    ledger.log_chain_head();
    for (order, outcome) in orders.iter().zip(&outcomes) {
        let report = ledger.create_report(order);
        assert_eq!(
            (&report.outcomes[..], list_names(&report.signers)),
            (std::slice::from_ref(outcome), vec!["operator-1"])
        );
    }
    for (first, last, expected) in [(0, 3, &[0, 2, 3][..]), (1, 2, &[2]), (1, 1, &[]), (3, 3, &[3])] {
        let summary = ledger.summarize_history(outcomes[first].time, Some(outcomes[last].time));
        let expected = Vec::from_iter(expected.iter().map(|index| outcomes[*index].command));
        assert_eq!(
            (summary.is_complete, list_ids(&summary)),
            (true, expected),
            "{first} to {last}: {:?}",
            summary.gaps
        );
    }
}
