//! Each command rule of the observer fails on a history that breaks it, and passes on the nearest correct one.

use orbital_config::LinkConditions;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::{OutcomeKind::*, codec::Statement, *};
use orbital_scenario::*;

const LOG: LogId = TestFleet::LOG;
const TARGET: NodeId = NodeId(1);
const OPERATORS: [PrincipalId; 2] = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
const HOUR_COUNT: u64 = 24;

fn convert_hours(hours: f64) -> MissionTime {
    MissionTime::from_fractional_seconds(hours * 3600.0)
}

fn create_fault(kind: FaultKind, start_hours: f64, end_hours: f64) -> Fault {
    Fault { kind, start_s: start_hours * 3600.0, end_s: Some(end_hours * 3600.0) }
}

/// One burn for `TARGET`. Every satellite has a pass at each full hour, and the log is anchored at each half hour.
struct History {
    fleet: TestFleet,
    observer: Observer,
    order: CommandOrder,
    leaves: Vec<Leaf>,
    last_link: Option<ChainLink>,
    boot: BootId,
    last_anchor_hour: u64,
    /// From this time on, final heads lack the second operator.
    revocation_time: MissionTime,
    /// From this time on, `TARGET` has incarnation 1 in final heads.
    rejoin_time: MissionTime,
    /// When the burn's client has its root proof.
    proof_time: MissionTime,
}

impl History {
    fn new(execute_hours: Option<f64>, faults: Vec<Fault>) -> Self {
        let burn = ScenarioCommand::new(MissionTime::ZERO, LOG.center, TARGET, CommandKind::Burn);
        Self::from_commands(vec![ScenarioCommand { execute_time: execute_hours.map(convert_hours), ..burn }], faults)
    }

    /// Logs only the first of `commands`.
    fn from_commands(commands: Vec<ScenarioCommand>, faults: Vec<Fault>) -> Self {
        let size = FleetSize { satellite_count: 4, center_count: 1 };
        let directions = size.get_satellites().flat_map(|node| [(node, LOG.center), (LOG.center, node)]);
        let plan = ContactPlan::new(directions.flat_map(|(sender, receiver)| {
            let starts = (0..HOUR_COUNT).map(|hour| convert_hours(hour as f64));
            starts.map(move |start| Contact { start, end: start.add_ms(300_000), sender, receiver, bytes_per_s: 2000 })
        }));
        let scenario = Scenario {
            fleet: size,
            duration: convert_hours(HOUR_COUNT as f64),
            seed: 1,
            finality: FinalityMode::Witness,
            actual: plan.clone(),
            plan,
            commands,
            link: LinkConditions::default(),
            ground: GroundNetwork::default(),
            planner: None,
            faults,
        };
        let fleet = TestFleet::create_stand_in(&scenario.create_fleet_spec());
        let observer = Observer::new(&scenario, fleet.create_verifier());
        let order = scenario.create_order(0, 0).0;
        let leaves = Vec::new();
        let boot = BootId([0; 16]);
        let mut history = Self {
            fleet,
            observer,
            order,
            leaves,
            last_link: None,
            boot,
            last_anchor_hour: HOUR_COUNT,
            revocation_time: MissionTime::MAX,
            rejoin_time: MissionTime::MAX,
            proof_time: convert_hours(0.5),
        };
        history.log_order(0.0, history.order.clone());
        history.log_link(0.0, ChainEvent::Start { is_disk_current: true, disk_time: MissionTime::ZERO });
        history
    }

    fn log_order(&mut self, hours: f64, order: CommandOrder) {
        let entry = Entry::Command(Box::new(self.fleet.sign_command(order, &OPERATORS)));
        self.leaves.push(TestFleet::create_leaf(convert_hours(hours), entry));
    }

    fn log_link(&mut self, hours: f64, event: ChainEvent) {
        let (sequence, previous) =
            self.last_link.as_ref().map_or((0, Hash([0; 32])), |link| (link.sequence + 1, link.compute_hash()));
        let time = convert_hours(hours);
        let boot = self.boot;
        let link =
            ChainLink { satellite: TARGET, incarnation: 0, boot, sequence, previous, final_count: 0, time, event };
        let signed = link.clone().sign(&self.fleet.context, &*self.fleet.create_signer(KeyOwner::Satellite(TARGET)));
        self.leaves.push(TestFleet::create_leaf(time, signed.into()));
        self.last_link = Some(link);
    }

    fn create_outcome(&self, hours: f64, kind: OutcomeKind) -> Outcome {
        let command = self.order.compute_id();
        let time = convert_hours(hours);
        Outcome { command, center: LOG.center, satellite: TARGET, kind, time }
    }

    fn sign_outcome(&mut self, hours: f64, kind: OutcomeKind) {
        self.observer.observe_decision(convert_hours(hours), &self.create_outcome(hours, kind));
    }

    fn log_outcome(&mut self, hours: f64, kind: OutcomeKind) {
        self.sign_outcome(hours, kind);
        self.log_link(hours, ChainEvent::Outcome { outcome: self.create_outcome(hours, kind), copy: None });
    }

    fn execute_command(&mut self, hours: f64) {
        self.observer.observe_execution(convert_hours(hours), TARGET, self.order.compute_id());
    }

    fn execute_and_log(&mut self, hours: f64) {
        self.execute_command(hours);
        self.log_outcome(hours, Executed);
    }

    fn restore_disk(&mut self, hours: f64, backup_hours: f64) {
        self.observer.observe_disk_loss(convert_hours(hours), TARGET, convert_hours(backup_hours));
        self.observer.observe_start(convert_hours(hours), TARGET);
        self.boot.0[0] += 1;
    }

    /// Builds and anchors the log, with one more control entry after each pass, and shows it to the observer.
    fn create_report(self) -> Report {
        let Self { fleet, mut observer, mut leaves, .. } = self;
        let delivery = Delivery { command: Hash([0; 32]), event: DeliveryEvent::Expired, time: MissionTime::ZERO };
        leaves.extend((0..HOUR_COUNT).map(|hour| {
            TestFleet::create_leaf(convert_hours(hour as f64 + 0.2), Entry::Delivery(Box::new(delivery.clone())))
        }));
        leaves.sort_by_key(|leaf| leaf.time);
        leaves.iter_mut().zip(0..).for_each(|(leaf, sequence)| leaf.sequence = sequence);
        let mut log = FillerLog::default();
        let mut head = fleet.genesis.create_snapshot();
        for time in (0..self.last_anchor_hour).map(|hour| convert_hours(hour as f64 + 0.5)) {
            for leaf in leaves[log.get_size() as usize..].iter().take_while(|leaf| leaf.time <= time) {
                log.append_leaf(leaf.clone());
            }
            head = fleet.finalize_log(&head, &log, LOG);
            if time >= self.revocation_time {
                let mut registry = (*head.state.registry).clone();
                registry.principals.remove(&OPERATORS[1]);
                head = fleet.finalize_block(&head, |state| state.registry = Hashed::new(registry));
            }
            if time >= self.rejoin_time {
                let request = RejoinRequest { satellite: TARGET, previous_incarnation: 0, nonce: [0; 16] };
                head = fleet.finalize_block(&head, |state| state.chain.rejoins.extend([(TARGET, request)]));
            }
            observer.observe_head(time, LOG.center, &head);
        }
        for (leaf, index) in leaves.iter().zip(0..) {
            let subject = if index == 0 { Subject::Command(0) } else { Subject::Probe };
            observer.observe_receipt(leaf.time, subject, LOG, index, leaf);
            observer.observe_control_entry(LOG, index, leaf);
        }
        let root_record = head.prove_record(LOG).unwrap();
        let Checkpoint { size, root, .. } = root_record.record.checkpoint;
        let proof = EntryProof {
            format_version: PROOF_FORMAT_VERSION,
            genesis_hash: fleet.context.genesis_hash,
            leaf_bytes: codec::encode(&leaves[0]),
            index: 0,
            tree_size: size,
            root,
            inclusion: orbital_merkle::prove_inclusion(&log, 0, size).unwrap(),
            verdict: Verdict::RootFinal {},
            root_record,
            handovers: Vec::new(),
        };
        observer.observe_read(self.proof_time, observer.get_command_entry(0).unwrap(), &proof);
        observer.create_report()
    }

    /// Asserts one violation for each of `expected`, in any order, and no other.
    #[track_caller]
    fn assert_violations(self, expected: &[&str]) -> Report {
        let report = self.create_report();
        let is_reported = |text: &&str| report.violations.iter().any(|violation| violation.description.contains(text));
        assert!(
            report.violations.len() == expected.len() && expected.iter().all(is_reported),
            "{:?}",
            report.violations
        );
        report
    }
}

#[test]
fn detect_start_outside_window_or_tolerance() {
    const OUTSIDE: &[&str] = &["may start only from"];
    for (execute_hours, start_hours, expected) in [
        (Some(5.5), 5.5, &[][..]),
        (Some(5.5), 5.5 + 60.0 / 3600.0, &[]),
        (Some(5.5), 5.5 + 61.0 / 3600.0, OUTSIDE),
        (Some(5.5), 5.5 - 1.0 / 3600.0, OUTSIDE),
        (None, 24.1, &["may start only from", "no terminal outcome"]),
    ] {
        let mut history = History::new(execute_hours, Vec::new());
        history.execute_and_log(start_hours);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_start_by_wrong_clock_once_a_correct_gateway_was_heard() {
    for (nodes, boot_hours, expected) in [
        (vec![TARGET], 4.9, &["may start only from"][..]),
        (vec![TARGET], 5.2, &[]),
        (vec![TARGET, LOG.center], 4.9, &[]),
    ] {
        let skew = create_fault(FaultKind::ClockSkew { nodes, offset_s: 720.0 }, 4.0, 6.0);
        let mut history = History::new(Some(5.5), vec![skew]);
        history.observer.observe_start(convert_hours(boot_hours), TARGET);
        history.execute_and_log(5.301);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_expiry_inside_window() {
    let skew = create_fault(FaultKind::ClockSkew { nodes: vec![TARGET], offset_s: 3e7 }, 1.0, 3.0);
    let mut history = History::new(None, vec![skew]);
    history.log_outcome(2.0, Expired);
    history.assert_violations(&["before the end of its window", "could have run"]);
}

#[test]
fn detect_run_after_signed_cancellation_that_a_rollback_erased() {
    let mut history = History::new(Some(5.5), Vec::new());
    history.sign_outcome(5.05, Cancelled);
    history.restore_disk(5.2, 2.2);
    history.execute_and_log(5.5);
    history.assert_violations(&["had signed Cancelled"]);
}

#[test]
fn detect_run_after_cancellation_that_a_pass_could_have_delivered() {
    let outage = create_fault(FaultKind::CenterDown { nodes: vec![LOG.center] }, 4.95, 5.2);
    for (cancel_hours, faults, expected) in
        [(4.9, Vec::new(), &["could have delivered"][..]), (5.2, Vec::new(), &[]), (4.9, vec![outage], &[])]
    {
        let mut history = History::new(Some(5.5), faults);
        history.log_order(cancel_hours, history.order.create_cancellation([1; 16]));
        history.execute_and_log(5.5);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_run_of_command_that_was_cancelled_during_an_outage() {
    for (outage_start_hours, expected) in [(3.5, &["no contact followed"][..]), (4.8, &[])] {
        let outage = create_fault(FaultKind::SatelliteDown { nodes: vec![TARGET] }, outage_start_hours, 5.3);
        let mut history = History::new(Some(5.5), vec![outage]);
        history.log_order(4.9, history.order.create_cancellation([1; 16]));
        history.observer.observe_start(convert_hours(5.3), TARGET);
        history.execute_and_log(5.5);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_run_after_revocation_that_a_pass_could_have_delivered() {
    for (revocation_hours, expected) in [(4.5, &["a registry that refuses it"][..]), (5.5, &[])] {
        let mut history =
            History { revocation_time: convert_hours(revocation_hours), ..History::new(Some(5.8), Vec::new()) };
        history.execute_and_log(5.8);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_second_run_after_wipe_or_rollback() {
    for backup_hours in [0.0, 1.0] {
        let mut history = History::new(None, Vec::new());
        history.execute_command(2.2);
        history.restore_disk(2.4, backup_hours);
        history.execute_and_log(3.0);
        history.assert_violations(&["ran again"]);
    }
}

#[test]
fn detect_missing_terminal_stage_unless_the_root_stopped() {
    for (last_anchor_hour, expected) in [(HOUR_COUNT, &["no terminal outcome"][..]), (5, &[])] {
        let mut history = History { last_anchor_hour, ..History::new(Some(5.5), Vec::new()) };
        history.log_outcome(1.0, Accepted);
        history.restore_disk(2.5, 0.0);
        assert_eq!(history.assert_violations(expected).commands[0].status, CommandStatus::Accepted);
    }
}

#[test]
fn detect_hold_that_is_unlogged_or_outlasts_its_confirmation() {
    const MISSING: &[&str] = &["no terminal outcome"];
    for (is_logged, is_confirmed, expected) in [(true, false, &[][..]), (true, true, MISSING), (false, false, MISSING)]
    {
        let mut history = History::new(None, Vec::new());
        history.observer.remove_monotonic_counters();
        if is_logged {
            history.log_outcome(1.0, Held)
        } else {
            history.sign_outcome(1.0, Held)
        }
        if is_confirmed {
            history.log_order(1.5, history.order.create_confirmation([1; 16], history.boot, CommandClass::Hazardous));
        }
        assert_eq!(history.assert_violations(expected).commands[0].status, CommandStatus::Held);
    }
}

#[test]
fn count_outcome_as_logged_only_when_root_final() {
    for (last_anchor_hour, expected) in [(3, Some(2.5 * 3600.0)), (2, None)] {
        let mut history = History { last_anchor_hour, ..History::new(None, Vec::new()) };
        history.execute_and_log(2.0);
        assert_eq!(history.assert_violations(&[]).commands[0].outcome_logged_s, expected);
    }
}

#[test]
fn detect_execution_on_private_receipt_whose_outcome_or_bundle_is_unlogged() {
    for (has_outcome, has_copy, expected) in
        [(true, true, &[][..]), (true, false, &["has its bundle"]), (false, false, &["has its outcome"])]
    {
        let mut history = History::new(None, Vec::new());
        history.execute_and_log(1.0);
        let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 32]).unwrap();
        history.order.action = CommandAction::Packet { bytes };
        history.execute_command(2.0);
        let command = history.fleet.sign_command(history.order.clone(), &OPERATORS[..1]);
        let time = convert_hours(2.0);
        let client = OPERATORS[0];
        let ground_proof = None;
        let copy = CommandCopy {
            log: LOG,
            index: 99,
            header: LeafHeader::new(time, client, 0, Default::default(), 0),
            command,
            ground_proof,
        };
        if has_outcome {
            let outcome = history.create_outcome(2.0, Executed);
            let copy = has_copy.then(|| Box::new(copy));
            history.log_link(2.0, ChainEvent::Outcome { outcome, copy });
        }
        let expected = [expected, if has_copy { &[] } else { &["never logged"] }].concat();
        assert_eq!(history.assert_violations(&expected).recovered_command_count, usize::from(has_copy));
    }
}

#[test]
fn require_log_to_show_loss_of_unsent_outcome() {
    for (loss_hours, is_disk_current, kind, expected) in [
        (2.4, false, Some(EffectUnknown), &[][..]),
        (2.4, true, Some(EffectUnknown), &[]),
        (2.4, false, None, &["no terminal outcome"]),
        (2.4, true, None, &["no terminal outcome", "shows a gap, branch or unknown effect"]),
        (3.4, false, Some(EffectUnknown), &["has its outcome"]),
    ] {
        let mut history = History::new(None, Vec::new());
        history.execute_command(2.2);
        history.restore_disk(loss_hours, 1.0);
        history.log_link(loss_hours, ChainEvent::Start { is_disk_current, disk_time: convert_hours(1.0) });
        kind.into_iter().for_each(|kind| history.log_outcome(4.0, kind));
        history.assert_violations(expected);
    }
}

#[test]
fn detect_logged_outcome_that_contradicts_what_ran() {
    let mut history = History::new(None, Vec::new());
    history.log_outcome(2.0, Executed);
    history.assert_violations(&["is logged as Executed, but it never ran"]);
    for kind in [Missed, Cancelled, Unauthorized, PredecessorFailed] {
        let mut history = History::new(Some(2.2), Vec::new());
        history.execute_and_log(2.2);
        history.restore_disk(2.4, 1.0);
        history.log_outcome(3.0, kind);
        history.assert_violations(&["but it ran"]);
    }
}

/// Returns the violations of a burn that is accepted at 2 h, is due at 10.5 h and ends as `kind`.
fn miss_burn(kind: OutcomeKind, faults: Vec<Fault>, restart_hours: Option<f64>) -> Vec<String> {
    let mut history = History::new(Some(10.5), faults);
    history.log_outcome(2.0, Accepted);
    restart_hours.inspect(|hours| history.observer.observe_start(convert_hours(*hours), TARGET));
    history.log_outcome(11.01, kind);
    history.create_report().violations.into_iter().map(|violation| violation.description).collect()
}

#[test]
fn excuse_miss_only_if_the_command_could_not_have_run() {
    let is_excused = |start_hours, end_hours| {
        let outage = create_fault(FaultKind::SatelliteDown { nodes: vec![TARGET] }, start_hours, end_hours);
        miss_burn(Missed, vec![outage], Some(end_hours)).is_empty()
    };
    assert!(miss_burn(Missed, Vec::new(), None)[0].contains("could have run"));
    assert!(!is_excused(10.2, 10.3), "a short outage needs no pass");
    assert!(!is_excused(5.0, 9.5), "a pass has confirmed the clock");
    assert!(is_excused(5.0, 10.3), "no pass has followed a long outage");
    assert!(is_excused(10.4, 10.6), "the target was off");
}

/// Returns when an untimed command could have started that is accepted at 10.3 h, after a restart at 10.2 h. An
/// untimed command from 1 h is on board, with a predecessor that is due at `predecessor_hours`.
fn find_start_after_restart(predecessor_hours: f64) -> Option<MissionTime> {
    let create_command = |hours| ScenarioCommand::new(convert_hours(hours), LOG.center, TARGET, CommandKind::Routine);
    let commands = vec![
        ScenarioCommand { execute_time: Some(convert_hours(predecessor_hours)), ..create_command(0.0) },
        ScenarioCommand { predecessor: Some(0), ..create_command(1.0) },
        create_command(10.25),
    ];
    let mut history = History::from_commands(commands.clone(), Vec::new());
    for (index, acceptance_hours) in [2.0, 2.0, 10.3].into_iter().enumerate() {
        history.order =
            CommandOrder { nonce: [index as u8; 16], execute_at: commands[index].execute_time, ..history.order };
        let entry = Entry::Command(Box::new(history.fleet.sign_command(history.order.clone(), &OPERATORS)));
        let leaf = Leaf { sequence: index as u64, ..TestFleet::create_leaf(commands[index].submit_time, entry) };
        history.observer.observe_receipt(leaf.time, Subject::Command(index), LOG, index as u64, &leaf);
        history.sign_outcome(acceptance_hours, Accepted);
    }
    history.observer.observe_start(convert_hours(10.2), TARGET);
    history.observer.find_missed_start(2, convert_hours(10.9))
}

#[test]
fn excuse_wait_of_new_command_only_behind_one_that_fell_due_before_the_start() {
    assert_eq!(find_start_after_restart(10.19), None);
    assert_eq!(find_start_after_restart(20.0), Some(convert_hours(10.3)));
}

#[test]
fn excuse_miss_if_the_only_peer_has_a_wrong_clock() {
    let is_excused = |end_hours| {
        let skew = create_fault(FaultKind::ClockSkew { nodes: vec![LOG.center], offset_s: 900.0 }, 5.0, end_hours);
        miss_burn(Missed, vec![skew], None).is_empty()
    };
    assert_eq!([is_excused(9.5), is_excused(10.2)], [false, true]);
}

#[test]
fn flag_hold_with_a_current_disk() {
    assert!(miss_burn(Held, Vec::new(), Some(10.2))[0].contains("disk was current"));
}

#[test]
fn flag_unknown_effect_after_outage_with_a_current_disk() {
    let outage = create_fault(FaultKind::SatelliteDown { nodes: vec![TARGET] }, 10.4, 10.6);
    assert!(miss_burn(EffectUnknown, vec![outage], Some(10.6))[0].contains("disk was current"));
}

#[test]
fn excuse_miss_after_start_with_wrong_clock_only_until_its_correction() {
    let is_excused = |end_hours| {
        let skew = create_fault(FaultKind::ClockSkew { nodes: vec![TARGET], offset_s: -900.0 }, 5.0, end_hours);
        miss_burn(Missed, vec![skew], Some(5.5)).is_empty()
    };
    assert_eq!([is_excused(9.5), is_excused(10.8)], [false, true]);
}

#[test]
fn excuse_miss_only_once_the_target_is_byzantine() {
    let is_excused = |start_hours| {
        let fault = create_fault(FaultKind::SatelliteByzantine { nodes: vec![TARGET] }, start_hours, 20.0);
        miss_burn(Missed, vec![fault], None).is_empty()
    };
    assert_eq!([is_excused(12.0), is_excused(10.0)], [false, true]);
}

#[test]
fn excuse_miss_only_by_cancellation_with_authority() {
    for (signer, expected) in [(OPERATORS[0], &[][..]), (FleetSpec::AUDITOR, &["could have run"])] {
        let mut history = History::new(Some(10.5), Vec::new());
        let cancellation = history.fleet.sign_command(history.order.create_cancellation([1; 16]), &[signer]);
        history.leaves.push(TestFleet::create_leaf(convert_hours(3.0), Entry::Command(Box::new(cancellation))));
        history.log_outcome(11.01, Missed);
        history.assert_violations(expected);
    }
}

#[test]
fn detect_run_before_predecessor() {
    for (start_hours, expected) in [(3.0, &[][..]), (1.0, &["its predecessor had not run"])] {
        let mut history = History::new(None, Vec::new());
        history.execute_and_log(2.0);
        history.order.predecessor = Some(history.order.compute_id());
        history.log_order(0.1, history.order.clone());
        history.execute_and_log(start_hours);
        history.assert_violations(expected);
    }
}

#[test]
fn limit_fork_to_its_time_and_epoch() {
    let validators = Vec::from_iter((1..=3).map(ValidatorId));
    let fork = create_fault(FaultKind::CenterFork { nodes: vec![LOG.center], validators }, 5.0, 6.0);
    let observer = History::new(None, vec![fork]).observer;
    let has_forked = |epoch, hours| observer.has_log_forked(LogId { epoch, ..LOG }, convert_hours(hours));
    assert_eq!([has_forked(0, 4.0), has_forked(0, 9.0), has_forked(1, 9.0)], [false, true, false]);
}

#[test]
fn excuse_miss_by_later_start_only_if_it_interrupts_the_rejoin() {
    for (restart_hours, expected) in [(2.8, &[][..]), (3.5, &["could have run"])] {
        let history = History::new(Some(10.5), Vec::new());
        let mut history = History { rejoin_time: convert_hours(2.5), proof_time: convert_hours(5.5), ..history };
        history.order.incarnation = 1;
        history.log_order(0.0, history.order.clone());
        history.leaves.swap_remove(0);
        history.restore_disk(1.2, 0.0);
        history.observer.observe_start(convert_hours(restart_hours), TARGET);
        let confirmation = history.order.create_confirmation([1; 16], history.boot, CommandClass::Hazardous);
        let outcome = Outcome { command: confirmation.compute_id(), ..history.create_outcome(7.0, Executed) };
        history.log_order(6.5, confirmation);
        history.observer.observe_decision(outcome.time, &outcome);
        history.log_outcome(11.01, Missed);
        history.assert_violations(expected);
    }
}

#[test]
fn excuse_miss_after_clock_step_only_if_a_peer_shared_the_error() {
    let is_excused = |step_hours, peer_offset_s| {
        let step = create_fault(FaultKind::ClockSkew { nodes: vec![TARGET], offset_s: 900.0 }, step_hours, 10.8);
        let skew = create_fault(FaultKind::ClockSkew { nodes: vec![LOG.center], offset_s: peer_offset_s }, 4.9, 5.5);
        miss_burn(Missed, vec![step, skew], None).is_empty()
    };
    assert!(is_excused(5.7, 900.0));
    assert!(!is_excused(5.7, -900.0), "the errors have opposite signs");
    assert!(!is_excused(6.5, 900.0), "the peer had corrected its report");
}

#[test]
fn excuse_miss_after_clock_step_only_if_it_may_be_a_freeze() {
    let is_excused = |step_hours, offset_s| {
        let step = create_fault(FaultKind::ClockSkew { nodes: vec![TARGET], offset_s }, step_hours, 10.8);
        miss_burn(Missed, vec![step], None).is_empty()
    };
    assert!(is_excused(10.2, 900.0));
    assert!(!is_excused(9.5, 900.0), "a pass has refuted the step");
    assert!(!is_excused(10.2, -900.0) && !is_excused(10.2, 3e7), "no freeze has that effect");
}

#[test]
fn count_pass_over_center_without_quorum() {
    let validators = Vec::from_iter((1..=3).map(ValidatorId));
    let faults = vec![
        create_fault(FaultKind::SatelliteDown { nodes: vec![TARGET] }, 5.0, 9.5),
        create_fault(FaultKind::ValidatorDown { nodes: vec![LOG.center], validators }, 9.9, 10.2),
    ];
    assert!(miss_burn(Missed, faults, Some(9.5))[0].contains("could have run"));
}

#[test]
fn count_deadline_of_released_command_from_its_confirmation() {
    for (confirmation_hours, expected) in [(20.5, &[][..]), (1.5, &["no terminal outcome"])] {
        let mut history = History::new(None, Vec::new());
        history.observer.remove_monotonic_counters();
        history.log_outcome(1.0, Held);
        let confirmation = history.order.create_confirmation([1; 16], history.boot, CommandClass::Hazardous);
        history.log_order(confirmation_hours, confirmation);
        history.log_outcome(21.0, Accepted);
        history.assert_violations(expected);
    }
}
