//! Every check of the observer fails on a history that breaks its promise, and passes on a correct one.

use orbital_config::LinkConditions;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_scenario::*;

const LOG: LogId = TestFleet::LOG;
const TARGET: NodeId = NodeId(1);
const PASS_START: MissionTime = MissionTime::from_seconds(100);
const RUN_END: MissionTime = MissionTime::from_seconds(1000);
const NOW: MissionTime = MissionTime::from_seconds(200);

struct History {
    fleet: TestFleet,
    observer: Observer,
    genesis: RootSnapshot,
    command: SignedCommand,
}

impl History {
    /// Four satellites, all in contact with one center from `PASS_START`, and one command for `TARGET`.
    fn new(fault_kind: Option<FaultKind>) -> Self {
        Self::with_passes(fault_kind, FinalityMode::Witness, |_| (PASS_START, RUN_END))
    }

    /// `get_pass` returns the start and end of the only pass of a satellite.
    fn with_passes(
        fault_kind: Option<FaultKind>,
        finality: FinalityMode,
        get_pass: impl Fn(NodeId) -> (MissionTime, MissionTime),
    ) -> Self {
        let size = FleetSize { satellite_count: 4, center_count: 1 };
        let directions = size.get_satellites().flat_map(|node| [(node, LOG.center), (LOG.center, node)]);
        let plan = ContactPlan::new(directions.map(|(sender, receiver)| {
            let (start, end) = get_pass(sender.min(receiver));
            Contact { start, end, sender, receiver, bytes_per_s: 1 }
        }));
        let scenario = Scenario {
            fleet: size,
            duration: RUN_END,
            seed: 1,
            finality,
            actual: plan.clone(),
            plan,
            commands: vec![ScenarioCommand::new(MissionTime::ZERO, LOG.center, TARGET, CommandKind::Burn)],
            link: LinkConditions::default(),
            ground: GroundNetwork::default(),
            planner: None,
            faults: fault_kind.into_iter().map(|kind| Fault { kind, start_s: 0.0, end_s: None }).collect(),
        };
        let fleet = TestFleet::create_stand_in(&scenario.create_fleet_spec());
        Self {
            observer: Observer::new(&scenario, fleet.create_verifier()),
            genesis: fleet.genesis.create_snapshot(),
            command: fleet
                .sign_command(scenario.create_order(0, 0).0, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]),
            fleet,
        }
    }

    fn create_forking() -> Self {
        Self::new(Some(FaultKind::CenterFork {
            nodes: vec![LOG.center],
            validators: [1, 2, 3].map(ValidatorId).into(),
        }))
    }

    /// Acknowledges `entry` as the only entry of a new branch.
    fn create_branch(&mut self, subject: Subject, entry: Entry) -> (FillerLog, EntryKey) {
        let mut branch = FillerLog::default();
        let leaf = TestFleet::create_leaf(MissionTime::ZERO, entry);
        let key = self.observer.observe_receipt(NOW, subject, LOG, branch.append_leaf(leaf.clone()), &leaf);
        (branch, key)
    }

    fn create_probe_branch(&mut self, label: u8) -> (FillerLog, EntryKey) {
        self.create_branch(Subject::Probe, Entry::OperatorAction { bytes: vec![label] })
    }

    fn log_command(&mut self) -> (FillerLog, EntryKey) {
        self.create_branch(Subject::Command(0), Entry::Command(Box::new(self.command.clone())))
    }

    fn execute_command(&mut self, time: MissionTime, satellite: NodeId) {
        self.observer.observe_execution(time, satellite, self.command.order.compute_id());
    }

    fn finalize_branch(&self, branch: &FillerLog) -> RootSnapshot {
        self.fleet.finalize_log(&self.genesis, branch, LOG)
    }

    fn witness_branch(&mut self, branch: &FillerLog) {
        let anchor = self.fleet.witness_log(&self.genesis, branch, LOG).get_anchor(LOG).unwrap();
        self.observer.observe_witnessed_anchor(NOW, &anchor);
    }

    /// Returns a final head in which the epoch is closed before its first entry.
    fn close_epoch(&self, status: EpochStatus) -> RootSnapshot {
        self.fleet.finalize_block(&self.genesis, |state| state.chain.logs.get_mut(&LOG).unwrap().status = status)
    }

    /// Proves the only entry of `branch` with the status that `snapshot` implies.
    fn prove_entry(&self, branch: &FillerLog, snapshot: &RootSnapshot) -> EntryProof {
        let checkpoint = Checkpoint::read(branch, LOG, 1).unwrap();
        let root_record = snapshot.prove_record(LOG).unwrap();
        let ground = GroundCertificate {
            certificate: CheckpointCertificate::Receipt(self.fleet.sign_receipt(checkpoint, 1..=5)),
            validators: snapshot.state.registry.get_validators(LOG).unwrap().clone(),
        };
        let verdict = match &root_record.record {
            record if record.checkpoint == checkpoint => Verdict::RootFinal {},
            record if record.status.is_active() => {
                Verdict::GroundFinal { ground, extension: orbital_merkle::PrefixProof::read(branch, 0, 1).unwrap() }
            }
            _ => Verdict::Orphaned { ground, winner: None },
        };
        EntryProof {
            format_version: PROOF_FORMAT_VERSION,
            genesis_hash: self.fleet.context.genesis_hash,
            leaf_bytes: codec::encode(&branch.read_leaf(0).unwrap()),
            index: 0,
            tree_size: 1,
            root: checkpoint.root,
            inclusion: Vec::new(),
            verdict,
            root_record,
            handovers: Vec::new(),
        }
    }

    fn read_entry(&mut self, (branch, key): &(FillerLog, EntryKey), snapshot: &RootSnapshot) -> Option<EntryStatus> {
        let proof = self.prove_entry(branch, snapshot);
        self.observer.observe_read(NOW, *key, &proof)
    }

    #[track_caller]
    fn assert_violation(self, promise: Promise, text: &str) {
        let violations = self.observer.create_report().violations;
        let is_expected = |violation: &Violation| violation.promise == promise && violation.description.contains(text);
        assert!(violations.iter().any(is_expected), "{violations:?}");
    }
}

#[test]
fn report_correct_history_without_violation() {
    let mut history = History::new(None);
    let entry = history.log_command();
    let genesis = history.genesis.clone();
    let head = history.finalize_branch(&entry.0);
    assert_eq!(history.read_entry(&entry, &genesis), Some(EntryStatus::GroundFinal));
    assert_eq!(history.observer.list_unsettled_entries(LOG.center), [entry.1]);
    history.observer.observe_head(NOW, TARGET, &genesis);
    history.observer.observe_head(NOW, TARGET, &head);
    assert_eq!(history.read_entry(&entry, &head), Some(EntryStatus::RootFinal));
    assert_eq!(history.observer.list_unsettled_entries(LOG.center), []);
    history.execute_command(NOW.add_ms(500), TARGET);
    [0, 0, 2].into_iter().for_each(|rank| history.observer.observe_view(0, View { term: 0, rank }));

    let report = history.observer.create_report();
    assert_eq!(report.violations, []);
    let CommandReport { status, root_final_s, accepted_s, .. } = report.commands[0];
    assert_eq!((status, root_final_s, accepted_s), (CommandStatus::Executed, Some(200.0), Some(200.5)));
    assert_eq!((report.view_change_count, report.root_height, report.telemetry_never_final_count), (1, 1, 300));
}

#[test]
fn detect_two_receipts_for_one_index() {
    let mut history = History::new(None);
    history.create_probe_branch(1);
    history.create_probe_branch(2);
    history.assert_violation(Promise::P1, "replaces");
}

#[test]
fn detect_reordered_and_repeated_submissions() {
    for second_sequence in [4, 5] {
        let mut history = History::new(None);
        for (index, sequence) in [(0, 5), (1, second_sequence)] {
            let leaf = Leaf { sequence, ..TestFleet::create_leaf(NOW, Entry::Closing) };
            history.observer.observe_receipt(NOW, Subject::Probe, LOG, index, &leaf);
        }
        history.assert_violation(Promise::P1, "overtakes");
    }
}

#[test]
fn detect_replaced_entry_as_loss_or_as_unflagged_branch() {
    for (mut history, promise) in [(History::new(None), Promise::P1), (History::create_forking(), Promise::P3)] {
        let key = history.create_probe_branch(1).1;
        let mut other_branch = FillerLog::default();
        other_branch.fill_to_size(1);
        let head = history.finalize_branch(&other_branch);
        assert_eq!(history.read_entry(&(other_branch, key), &head), None);
        history.assert_violation(promise, "no longer readable");
    }
}

#[test]
fn detect_orphaned_entry_of_honest_center() {
    let mut history = History::new(None);
    let entry = history.create_probe_branch(1);
    let head = history.close_epoch(EpochStatus::Closed);
    history.read_entry(&entry, &head);
    history.assert_violation(Promise::P1, "did not fork");
}

#[test]
fn detect_failed_workload_check() {
    let mut history = History::new(None);
    let report =
        serde_json::json!({ "lost_count": 3, "duplicate_count": 0, "reordered_count": 0, "invalid_proof_count": 0 });
    history.observer.observe_workload(NOW, report);
    assert_eq!(history.observer.get_violations().len(), 1);
    history.assert_violation(Promise::P1, "lost_count 3");
}

#[test]
fn detect_conflicting_heads_at_equal_and_different_heights() {
    for (extra_block_count, expected) in [(0, "two blocks are final"), (1, "another final chain")] {
        let mut history = History::new(None);
        let first = history.fleet.finalize_block(&history.genesis, |_| {});
        let second = (0..extra_block_count)
            .fold(history.close_epoch(EpochStatus::Closed), |head, _| history.fleet.finalize_block(&head, |_| {}));
        history.observer.observe_head(NOW, NodeId(1), &first);
        history.observer.observe_head(NOW, NodeId(2), &second);
        history.assert_violation(Promise::P2, expected);
    }
}

#[test]
fn detect_reverted_head_unless_node_restarted() {
    let mut history = History::new(None);
    let genesis = history.genesis.clone();
    let head = history.close_epoch(EpochStatus::Closed);
    history.observer.observe_head(NOW, TARGET, &head);
    history.observer.observe_restart(TARGET);
    history.observer.observe_head(NOW, TARGET, &genesis);
    history.observer.observe_head(NOW, TARGET, &head);
    assert_eq!(history.observer.get_violations(), []);
    history.observer.observe_head(NOW, TARGET, &genesis);
    history.assert_violation(Promise::P2, "went back");
}

#[test]
fn detect_reverted_anchor() {
    let mut history = History::new(None);
    let branch = history.create_probe_branch(1).0;
    let first = history.finalize_branch(&branch);
    let second = history.fleet.finalize_block(&first, |state| drop(state.chain.logs.insert(LOG, LogState::default())));
    history.observer.observe_head(NOW, TARGET, &first);
    history.observer.observe_head(NOW, TARGET, &second);
    history.assert_violation(Promise::P2, "contradicts another final anchor");
}

#[test]
fn detect_head_without_certificate() {
    let mut history = History::new(None);
    let mut head = history.close_epoch(EpochStatus::Closed);
    head.head.certificate = None;
    history.observer.observe_head(NOW, TARGET, &head);
    history.assert_violation(Promise::P2, "invalid head");
}

#[test]
fn detect_final_status_against_root_final_entry() {
    let mut history = History::create_forking();
    let winner = history.create_probe_branch(1);
    let loser = history.create_probe_branch(2);
    let genesis = history.genesis.clone();
    let head = history.finalize_branch(&winner.0);
    history.read_entry(&winner, &head);
    assert_eq!(history.observer.get_violations(), []);
    history.read_entry(&loser, &genesis);
    history.assert_violation(Promise::P3, "reads as ground-final");
}

#[test]
fn detect_final_status_after_orphaned_status() {
    let mut history = History::create_forking();
    let entry = history.create_probe_branch(1);
    let genesis = history.genesis.clone();
    let head = history.close_epoch(EpochStatus::Closed);
    history.read_entry(&entry, &head);
    history.read_entry(&entry, &genesis);
    history.assert_violation(Promise::P3, "read as orphaned");
}

#[test]
fn accept_abandoned_block_whose_checkpoint_was_witnessed() {
    let mut history = History::new(None);
    let (branch, _) = history.create_probe_branch(1);
    history.witness_branch(&branch);
    history.observer.observe_head(NOW, TARGET, &history.fleet.close_disputed_log(&history.genesis, &branch, LOG));
    assert_eq!(history.observer.get_violations().len(), 0);
}

#[test]
fn detect_witnessed_checkpoints_on_two_branches() {
    for (size, expected) in [(1, "two trees"), (2, "contradicts another final anchor")] {
        let mut history = History::create_forking();
        let (first, _) = history.create_probe_branch(1);
        let (second, _) = history.create_probe_branch(2);
        for (mut branch, size) in [(first, size), (second, 2 * size - 1)] {
            branch.fill_to_size(size);
            history.witness_branch(&branch);
        }
        history.assert_violation(Promise::P2, expected);
    }
}

#[test]
fn detect_closing_below_witnessed_checkpoint() {
    let mut history = History::new(None);
    let (branch, _) = history.create_probe_branch(1);
    history.witness_branch(&branch);
    history.observer.observe_head(NOW, TARGET, &history.close_epoch(EpochStatus::Closed));
    history.assert_violation(Promise::P2, "is orphaned from index 0");
}

#[test]
fn detect_invalid_proof() {
    let mut history = History::new(None);
    let (branch, key) = history.create_probe_branch(1);
    let proof = EntryProof { verdict: Verdict::RootFinal {}, ..history.prove_entry(&branch, &history.genesis) };
    assert_eq!(history.observer.observe_read(NOW, key, &proof), None);
    history.assert_violation(Promise::P4, "is invalid");
}

#[test]
fn detect_execution_before_any_pass() {
    let mut history = History::new(None);
    history.log_command();
    history.execute_command(MissionTime::from_seconds(90), TARGET);
    history.assert_violation(Promise::P5, "before 3 satellites");
}

#[test]
fn detect_execution_after_one_sweep_only_before_witness_votes_are_enabled() {
    for (enabling_time, is_violation_expected) in [(MissionTime::ZERO, false), (RUN_END, true)] {
        // The target has the last of four consecutive passes.
        let mut history = History::with_passes(None, FinalityMode::TwoPhase, |satellite| {
            let start = PASS_START.add_ms(20_000 * u64::from(4 - satellite.0));
            (start, start.add_ms(10_000))
        });
        let head = history.fleet.finalize_block(&history.genesis, |state| {
            let actions = vec![GovernanceAction::EnableWitnessVotes {}];
            state.apply_governance(&history.fleet.context, &history.fleet.sign_governance(0, actions)).unwrap();
        });
        history.observer.observe_head(enabling_time, TARGET, &head);
        history.log_command();
        history.execute_command(NOW, TARGET);
        let violations = history.observer.create_report().violations;
        let has_violation = violations.iter().any(|violation| violation.description.contains("before 3 satellites"));
        assert_eq!(has_violation, is_violation_expected, "{violations:?}");
    }
}

#[test]
fn detect_execution_without_root_quorum() {
    let mut history = History::new(Some(FaultKind::SatelliteDown { nodes: vec![NodeId(3), NodeId(4)] }));
    history.log_command();
    history.execute_command(NOW, TARGET);
    history.assert_violation(Promise::P5, "before 3 satellites");
}

#[test]
fn detect_repeated_misdirected_and_unlogged_executions() {
    for (is_logged, satellites, expected) in [
        (true, vec![TARGET; 2], "ran again"),
        (true, vec![NodeId(2)], "another satellite"),
        (false, vec![TARGET], "never logged"),
    ] {
        let mut history = History::new(None);
        if is_logged {
            history.log_command();
        }
        satellites.into_iter().for_each(|satellite| history.execute_command(NOW, satellite));
        history.assert_violation(Promise::Command, expected);
    }
}

#[test]
fn detect_execution_from_orphaned_branch() {
    let mut history = History::create_forking();
    let entry = history.log_command();
    let head = history.close_epoch(EpochStatus::Closed);
    history.execute_command(NOW, TARGET);
    history.read_entry(&entry, &head);
    history.assert_violation(Promise::Command, "orphaned branch");
}

#[test]
fn accept_orphaned_receipt_only_if_anchored_branch_holds_its_command() {
    for is_on_both_branches in [false, true] {
        let mut history = History::create_forking();
        let orphaned = history.log_command();
        let mut winner = FillerLog::default();
        let entry = match is_on_both_branches {
            true => Entry::Command(Box::new(history.command.clone())),
            false => Entry::OperatorAction { bytes: vec![1] },
        };
        let leaf = TestFleet::create_leaf(MissionTime(1), entry);
        winner.append_leaf(leaf.clone());
        let head = history.fleet.finalize_block(&history.finalize_branch(&winner), |state| {
            state.chain.logs.get_mut(&LOG).unwrap().status = EpochStatus::Closed;
        });
        history.observer.observe_head(NOW, LOG.center, &head);
        history.observer.observe_control_entry(LOG, 0, &leaf);
        history.execute_command(NOW, TARGET);
        history.read_entry(&orphaned, &history.close_epoch(EpochStatus::Closed));
        let violations = history.observer.create_report().violations;
        let has_violation = violations.iter().any(|violation| violation.description.contains("orphaned branch"));
        assert_eq!(has_violation, !is_on_both_branches, "{violations:?}");
    }
}

#[test]
fn detect_conviction_of_honest_validator() {
    let mut history = History::create_forking();
    let head = history.close_epoch(EpochStatus::Forked { culprits: [1, 2, 4].map(ValidatorId).into() });
    history.observer.observe_head(NOW, TARGET, &head);
    history.assert_violation(Promise::Evidence, "honest validator 4");
}
