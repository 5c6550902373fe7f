//! Under any clock of the satellite, and whatever its author omits, a complete proof names every run of its period with
//! its signers.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::{OutcomeKind::*, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HOUR_MS: u64 = 3_600_000;
const COUNTERSIGNER: PrincipalId = PrincipalId(50);

struct Run {
    id: CommandId,
    true_time: MissionTime,
    signers: Vec<PrincipalId>,
}

/// A satellite whose links wait on board until its next pass. `ledger.now` is the true time.
struct Mission {
    ledger: Ledger,
    clock_offset_ms: i64,
    unsent_links: Vec<Entry>,
    accepted_copy: Option<(CommandOrder, Vec<PrincipalId>)>,
    runs: Vec<Run>,
}

impl Mission {
    fn new() -> Self {
        let mut ledger = Ledger::new();
        let key = ledger.fleet.create_signer(KeyOwner::Principal(COUNTERSIGNER)).get_ed25519_key();
        let principal = Principal { name: "operator-3".into(), key, roles: vec![Role::Approver] };
        ledger.apply_governance(GovernanceAction::SetPrincipal { id: COUNTERSIGNER, principal });
        ledger.now = MissionTime(10 * HOUR_MS);
        let mut mission =
            Self { ledger, clock_offset_ms: 0, unsent_links: Vec::new(), accepted_copy: None, runs: Vec::new() };
        mission.restart_satellite(0);
        mission.fly_pass();
        mission
    }

    fn get_satellite_time(&self) -> MissionTime {
        MissionTime(self.ledger.now.0.saturating_add_signed(self.clock_offset_ms))
    }

    fn sign_link(&mut self, event: ChainEvent) {
        let satellite_time = self.get_satellite_time();
        let true_time = std::mem::replace(&mut self.ledger.now, satellite_time);
        self.unsent_links.push(self.ledger.sign_link(event));
        self.ledger.now = true_time;
    }

    fn sign_outcome(&mut self, order: &CommandOrder, kind: OutcomeKind, copy: Option<Box<CommandCopy>>) {
        let outcome = Outcome { time: self.get_satellite_time(), ..self.ledger.create_outcome(order, kind) };
        self.sign_link(ChainEvent::Outcome { outcome, copy });
    }

    fn restart_satellite(&mut self, clock_offset_ms: i64) {
        self.clock_offset_ms = clock_offset_ms;
        self.ledger.chain.boot.0[0] += 1;
        self.sign_link(ChainEvent::Start { is_disk_current: true, disk_time: MissionTime(1) });
    }

    fn fly_pass(&mut self) {
        let signer = self.ledger.fleet.create_signer(self.ledger.satellite_key);
        let head = ChainHead { time: self.get_satellite_time(), ..self.ledger.chain };
        let signed = head.sign(&self.ledger.fleet.context, &*signer);
        let received = ReceivedChainHead { signed, received_at: self.ledger.now };
        self.ledger.log_entry(OTHER, Entry::ChainHead(Box::new(received)));
        self.carry_links();
    }

    fn carry_links(&mut self) {
        for link in std::mem::take(&mut self.unsent_links) {
            self.ledger.log_entry(HOME, link);
        }
    }

    /// Admits a new burn, or a copy of the waiting one with a further signature.
    fn admit_copy(&mut self) {
        let (order, signers) = match self.accepted_copy.take() {
            Some((order, _)) => (order, vec![OPERATOR, APPROVER, COUNTERSIGNER]),
            None => {
                let mut order = self.ledger.create_order(BURN_APID);
                order.extensions.issued_at = Some(self.ledger.now);
                (order, vec![OPERATOR, APPROVER])
            }
        };
        let EntryLocation { log, index } = self.ledger.log_order(HOME, &order, &signers);
        let header = LeafHeader::new(self.ledger.now, OPERATOR, 0, Default::default(), 0);
        let command = self.ledger.fleet.sign_command(order.clone(), &signers);
        self.sign_outcome(
            &order,
            Accepted,
            Some(Box::new(CommandCopy { log, index, header, command, ground_proof: None })),
        );
        self.accepted_copy = Some((order, signers));
    }

    fn run_burn(&mut self) {
        if let Some((order, signers)) = self.accepted_copy.take() {
            self.runs.push(Run { id: order.compute_id(), true_time: self.ledger.now, signers });
            self.sign_outcome(&order, Executed, None);
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.ledger.now = self.ledger.now.add_ms(duration_ms);
    }

    /// Returns the verified summary of an author who omits the entries for which `is_kept` fails.
    fn summarize_subset(&self, query: HistoryQuery, is_kept: impl FnMut(&LoggedEntry) -> bool) -> HistorySummary {
        let mut entries = self.ledger.entries.clone();
        entries.retain(is_kept);
        self.ledger.verify_json(&self.ledger.prove_history(query, &entries).to_json()).unwrap()
    }
}

fn generate_mission(rng: &mut ChaCha8Rng) -> Mission {
    let mut mission = Mission::new();
    let draw_offset_ms = |rng: &mut ChaCha8Rng| [0, 0, -3, -1, 1, 3][rng.random_range(0..6)] * HOUR_MS as i64;
    for _ in 0..24 {
        mission.advance_time(rng.random_range(1..HOUR_MS / 2));
        match rng.random_range(0..12) {
            0 => mission.restart_satellite(draw_offset_ms(rng)),
            1 => mission.clock_offset_ms = draw_offset_ms(rng),
            2 => mission.carry_links(),
            3..6 => mission.fly_pass(),
            6..10 => mission.admit_copy(),
            _ => mission.run_burn(),
        }
    }
    mission.advance_time(4 * HOUR_MS);
    mission.fly_pass();
    mission.ledger.finalize_logs();
    mission
}

#[test]
fn name_every_run_of_complete_period_under_clock_faults_and_omissions() {
    let mut checked_count = 0;
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mission = generate_mission(&mut rng);
        for run in &mission.runs {
            let from = MissionTime(run.true_time.0 - rng.random_range(0..HOUR_MS / 2));
            let to = run.true_time.add_ms(rng.random_range(0..HOUR_MS / 2));
            let query = HistoryQuery { satellite: SATELLITE, from: Some(from), to: Some(to) };
            for trial in 0..16 {
                let omission_probability = [0.0, 0.1, 0.3][trial % 3];
                let last_time = if trial % 2 == 0 { MissionTime::MAX } else { to.add_ms(rng.random_range(0..HOUR_MS)) };
                let summary = mission.summarize_subset(query, |entry| {
                    entry.leaf.time <= last_time && !rng.random_bool(omission_probability)
                });
                if !summary.is_complete || summary.adjacent_runs.iter().any(|adjacent| adjacent.id == run.id) {
                    continue;
                }
                let listed = summary.commands.iter().find(|command| command.id == run.id);
                let signers = listed.map(|command| &command.record.as_ref().unwrap().signers);
                let principals = signers.map(|signers| Vec::from_iter(signers.iter().map(|signer| signer.principal)));
                assert_eq!(principals.as_ref(), Some(&run.signers), "seed {seed}, trial {trial}: {summary:?}");
                checked_count += 1;
            }
        }
    }
    assert!(checked_count > 200, "checked_count {checked_count}");
}

#[test]
fn end_no_period_at_link_of_boot_with_fast_clock() {
    let mut mission = Mission::new();
    mission.admit_copy();
    mission.fly_pass();
    let from = mission.ledger.now;
    mission.restart_satellite(2 * HOUR_MS as i64);
    mission.restart_satellite(0);
    mission.run_burn();
    mission.unsent_links.truncate(1);
    mission.advance_time(3 * HOUR_MS);
    mission.carry_links();
    let to = from.add_ms(HOUR_MS);
    let expected = HistoryGap::UnprovenPeriod { from_ms: from, to_ms: to, cause: UnprovenCause::AfterLastPoint };
    assert_eq!(mission.ledger.summarize_history(from, Some(to)).gaps, [expected]);
}

#[test]
fn list_run_that_is_dated_before_period_unless_heads_confirm_clock() {
    for (clock_offset_ms, expected_counts) in [(-(HOUR_MS as i64), (1, 0)), (0, (0, 1))] {
        let mut mission = Mission::new();
        mission.clock_offset_ms = clock_offset_ms;
        mission.admit_copy();
        mission.fly_pass();
        mission.run_burn();
        let from = mission.ledger.now.add_ms(1);
        mission.advance_time(2 * HOUR_MS);
        mission.fly_pass();
        let summary = mission.ledger.summarize_history(from, None);
        assert!(summary.is_complete, "{:?}", summary.gaps);
        assert_eq!((summary.commands.len(), summary.adjacent_runs.len()), expected_counts);
    }
}

#[test]
fn name_gap_without_link_of_countersigned_copy_also_in_file_of_version_1() {
    let mut mission = Mission::new();
    mission.admit_copy();
    mission.admit_copy();
    mission.fly_pass();
    let hidden_location = mission.ledger.entries.last().unwrap().location;
    mission.fly_pass();
    let from = mission.ledger.now;
    mission.run_burn();
    mission.advance_time(HOUR_MS);
    mission.fly_pass();
    mission.ledger.finalize_logs();
    let query = HistoryQuery { satellite: SATELLITE, from: Some(from), to: None };
    assert_eq!(mission.summarize_subset(query, |_| true).gaps, []);

    mission.ledger.entries.retain(|entry| entry.location != hidden_location);
    let mut proof = mission.ledger.prove_history(query, &mission.ledger.entries);
    let expected = [HistoryGap::MissingAdmission { command: mission.runs[0].id }];
    assert_eq!(proof.summary.gaps, expected);
    (proof.format_version, proof.summary.is_complete, proof.summary.gaps) = (1, true, Vec::new());
    assert_eq!(mission.ledger.verify_json(&proof.to_json()).unwrap().gaps, expected);
}

#[test]
fn accept_file_of_version_1_without_order_of_run_that_is_dated_before_its_period() {
    let mut mission = Mission::new();
    mission.admit_copy();
    mission.carry_links();
    mission.run_burn();
    let from = mission.ledger.now.add_ms(1);
    mission.advance_time(HOUR_MS);
    mission.admit_copy();
    mission.carry_links();
    mission.ledger.finalize_logs();
    let query = HistoryQuery { satellite: SATELLITE, from: Some(from), to: Some(from) };
    let mut summary = mission.ledger.prove_history(query, &mission.ledger.entries).summary;
    assert_eq!(summary.commands.len(), 1);

    // The links from the admission on, and the countersigner's operation.
    let links = Vec::from_iter(mission.ledger.entries.iter().filter(|entry| entry.leaf.entry.get_link().is_some()));
    let operation = &mission.ledger.entries[0];
    let evidence = std::collections::BTreeMap::from_iter(
        links[1..].iter().chain([&operation]).map(|entry| (entry.location, entry.leaf.compute_hash())),
    );
    summary.commands.clear();
    summary.content_hash = codec::hash_value("orbital/1/command-history", &(SATELLITE, from, from, &evidence));
    let proof = mission.ledger.assemble_proof(summary, &Vec::from_iter(evidence.into_keys()));
    let verified = mission.ledger.verify_json(&HistoryProof { format_version: 1, ..proof }.to_json()).unwrap();
    assert_eq!((verified.gaps, verified.adjacent_runs.len()), (Vec::new(), 1));
}
