//! The logs of two centers, a root chain and one satellite's outcome chain.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_history::*;
use orbital_protocol::{codec::Statement, *};
use std::collections::BTreeMap;

pub const SATELLITE: NodeId = NodeId(7);
pub const HOME: LogId = TestFleet::LOG;
pub const OTHER: LogId = LogId { center: NodeId(1002), epoch: 0 };
pub const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;
pub const APPROVER: PrincipalId = FleetSpec::SECOND_OPERATOR;

/// Each entry is logged one second after the previous one.
pub struct Ledger {
    pub fleet: TestFleet,
    pub head: RootSnapshot,
    pub now: MissionTime,
    pub entries: Vec<LoggedEntry>,
    /// Whose key signs for `SATELLITE`.
    pub satellite_key: KeyOwner,
    pub chain: ChainHead,
    logs: BTreeMap<LogId, FillerLog>,
}

impl Ledger {
    pub fn new() -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(7, 2).with_witness_votes());
        let chain = ChainHead {
            satellite: SATELLITE,
            incarnation: 0,
            boot: BootId([0; 16]),
            link_count: 0,
            hash: Hash::default(),
            final_count: 0,
            time: MissionTime::ZERO,
        };
        Self {
            head: fleet.genesis.create_snapshot(),
            fleet,
            now: MissionTime::ZERO,
            entries: Vec::new(),
            satellite_key: KeyOwner::Satellite(SATELLITE),
            chain,
            logs: BTreeMap::new(),
        }
    }

    pub fn log_entry(&mut self, log: LogId, entry: Entry) -> EntryLocation {
        self.now = self.now.add_ms(1_000);
        let view = self.logs.entry(log).or_default();
        let leaf = TestFleet::create_leaf(self.now, entry);
        view.fill_to_size(view.get_size() + 2);
        let location = EntryLocation { log, index: view.append_leaf(leaf.clone()) };
        self.entries.push(LoggedEntry { location, status: EntryStatus::GroundFinal, leaf });
        location
    }

    pub fn log_order(&mut self, log: LogId, order: &CommandOrder, signers: &[PrincipalId]) -> EntryLocation {
        self.log_entry(log, Entry::Command(Box::new(self.fleet.sign_command(order.clone(), signers))))
    }

    pub fn create_order(&self, apid: u16) -> CommandOrder {
        TestFleet::create_order(SATELLITE, apid, self.now.0.into())
    }

    /// Issues and approves a burn.
    pub fn log_burn(&mut self, log: LogId) -> CommandOrder {
        let burn = self.create_order(BURN_APID);
        self.log_order(log, &burn, &[OPERATOR]);
        self.log_order(log, &burn, &[OPERATOR, APPROVER]);
        burn
    }

    /// Logs a burn as a mission gate does.
    pub fn log_unsigned_burn(&mut self, log: LogId) -> CommandOrder {
        let mut burn = self.create_order(BURN_APID);
        burn.extensions.owner = Some(OPERATOR);
        self.log_order(log, &burn, &[]);
        burn
    }

    pub fn sign_link(&mut self, event: ChainEvent) -> Entry {
        let ChainHead { satellite, incarnation, boot, link_count: sequence, hash: previous, final_count, .. } =
            self.chain;
        let link = ChainLink { satellite, incarnation, boot, sequence, previous, final_count, time: self.now, event };
        self.chain.link_count = sequence + 1;
        self.chain.hash = link.compute_hash();
        Entry::from(link.sign(&self.fleet.context, &*self.fleet.create_signer(self.satellite_key)))
    }

    /// Logs the next link at both centers.
    pub fn log_link(&mut self, event: ChainEvent) {
        let entry = self.sign_link(event);
        self.log_entry(OTHER, entry.clone());
        self.log_entry(HOME, entry);
    }

    pub fn log_start(&mut self) {
        self.chain.boot.0[0] += 1;
        self.log_link(ChainEvent::Start { is_disk_current: false, disk_time: MissionTime::ZERO });
    }

    pub fn create_outcome(&self, order: &CommandOrder, kind: OutcomeKind) -> Outcome {
        Outcome { command: order.compute_id(), center: HOME.center, satellite: SATELLITE, kind, time: self.now }
    }

    pub fn log_outcome(&mut self, order: &CommandOrder, kind: OutcomeKind) {
        self.log_link(ChainEvent::Outcome { outcome: self.create_outcome(order, kind), copy: None });
    }

    /// Logs the execution of a routine command that only the satellite's copy shows.
    pub fn log_hidden_execution(&mut self) -> CommandOrder {
        let order = self.create_order(HOUSEKEEPING_APID);
        let copy = CommandCopy {
            log: HOME,
            index: 900,
            header: LeafHeader::new(self.now, OPERATOR, 0, Default::default(), 0),
            command: self.fleet.sign_command(order.clone(), &[OPERATOR]),
            ground_proof: None,
        };
        let outcome = self.create_outcome(&order, OutcomeKind::Executed);
        self.log_link(ChainEvent::Outcome { outcome, copy: Some(Box::new(copy)) });
        order
    }

    pub fn log_chain_head(&mut self) {
        let signer = self.fleet.create_signer(self.satellite_key);
        let signed = ChainHead { time: self.now, ..self.chain }.sign(&self.fleet.context, &*signer);
        self.log_entry(OTHER, Entry::ChainHead(Box::new(ReceivedChainHead { signed, received_at: self.now })));
    }

    pub fn apply_governance(&mut self, action: GovernanceAction) {
        let governance = self.fleet.sign_governance(self.head.state.registry.governance_sequence, vec![action]);
        self.log_entry(OTHER, Entry::Governance(Box::new(governance.clone())));
        self.head = self
            .fleet
            .finalize_block(&self.head, |state| state.apply_governance(&self.fleet.context, &governance).unwrap());
    }

    pub fn finalize_logs(&mut self) {
        for (log, view) in &self.logs {
            if view.get_size() > self.head.state.chain.logs[log].get_size() {
                self.head = self.fleet.finalize_log(&self.head, view, *log);
            }
        }
        for entry in &mut self.entries {
            entry.status = EntryStatus::RootFinal;
        }
    }

    pub fn create_report(&self, order: &CommandOrder) -> CommandReport {
        self.fill_catalog(CommandCatalog::default()).get_report(order.compute_id()).unwrap().clone()
    }

    pub fn fill_catalog(&self, mut catalog: CommandCatalog) -> CommandCatalog {
        let verifier = self.create_verifier();
        let operations = self.entries.iter().filter_map(|entry| LoggedOperation::from_leaf(&entry.leaf));
        let registries = RegistryHistory::reconstruct(
            &self.fleet.context,
            &self.fleet.genesis,
            &self.head.state.registry,
            operations,
        );
        let keys = FleetKeys { verifier: &verifier, registries: &registries };
        // An update after each entry shows whether a later one invalidates the stored report.
        for entry in &self.entries {
            catalog.add_entry(entry.clone());
            catalog.update_reports(keys);
        }
        catalog
    }

    /// Derives the status without evidence from gateways.
    pub fn derive_status(&self, report: &CommandReport, now: MissionTime) -> CommandStatus {
        report.derive_status(&self.head.state, &StatusEvidence::default(), now)
    }

    pub fn find_obstacle(&self, order: &CommandOrder, now: MissionTime) -> Option<Obstacle> {
        self.derive_status(&self.create_report(order), now).obstacles.first().cloned()
    }

    /// Builds the proof that an author who holds only `entries` would.
    pub fn prove_history(&self, query: HistoryQuery, entries: &[LoggedEntry]) -> HistoryProof {
        let verifier = self.create_verifier();
        let basis = HistoryBasis { genesis: &self.fleet.genesis, verifier: &verifier, head: &self.head };
        let HistoryDraft { summary, locations, unanchored_operations } =
            HistoryDraft::from_entries(basis, query, entries).unwrap();
        HistoryProof { unanchored_operations, ..self.assemble_proof(summary, &locations) }
    }

    pub fn assemble_proof(&self, summary: HistorySummary, locations: &[EntryLocation]) -> HistoryProof {
        let verifier = self.create_verifier();
        let mut proof = HistoryProof::new(
            HistoryBasis { genesis: &self.fleet.genesis, verifier: &verifier, head: &self.head },
            summary,
        );
        for &EntryLocation { log, index } in locations {
            let view = &self.logs[&log];
            let record = self.head.prove_record(log).unwrap();
            let inclusion = orbital_merkle::prove_inclusion(view, index, record.record.checkpoint.size).unwrap();
            proof.add_entry(&record, index, codec::encode(&view.read_leaf(index).unwrap()), inclusion);
        }
        proof
    }

    /// Verifies a file from genesis alone.
    pub fn verify_json(&self, text: &str) -> Result<HistorySummary, HistoryError> {
        HistoryProof::from_json(text)?.verify(&self.fleet.genesis, &self.fleet.create_verifier())
    }

    /// Finalizes the logs, and returns the verified summary from `from` on.
    pub fn summarize_history(
        &mut self,
        from: impl Into<Option<MissionTime>>,
        to: Option<MissionTime>,
    ) -> HistorySummary {
        self.finalize_logs();
        let proof = self.prove_history(HistoryQuery { satellite: SATELLITE, from: from.into(), to }, &self.entries);
        self.verify_json(&proof.to_json()).unwrap()
    }

    fn create_verifier(&self) -> RootVerifier {
        let verifier = self.fleet.create_verifier();
        verifier.verify_snapshot(&self.head).unwrap();
        verifier
    }
}

pub fn list_names(signers: &[CommandSigner]) -> Vec<&str> {
    signers.iter().map(|signer| signer.name.as_str()).collect()
}
