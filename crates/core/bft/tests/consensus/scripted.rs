//! One real replica in a committee of 4, with every other member played by the test.

use std::sync::Arc;
use std::time::Duration;

use orbital_bft::*;

use crate::support::*;

/// The member that leads views 1, 5, 9 and so on.
pub const LEADER: MemberIndex = 0;

pub fn create_block(parent: BlockId, entry: u64) -> Block<Entries> {
    Block { parent, position: parent.position + 1, payload: Entries(vec![entry]) }
}

pub fn get_genesis_id() -> BlockId {
    Certificate::create_genesis(&Config::new(INSTANCE, 4, 0)).vote.block
}

pub fn create_certificate(vote: Vote) -> Certificate {
    Certificate { vote, signatures: (0..4).map(|signer| (signer, sign_vote(signer, vote))).collect() }
}

pub fn create_view_certificate(view: u64) -> ViewCertificate {
    let statement = Statement::Complaint { instance: INSTANCE, next_view: view };
    ViewCertificate {
        view,
        signatures: (0..4).map(|signer| (signer, TestKeys(signer).sign_statement(&statement))).collect(),
    }
}

#[derive(Clone, Hash)]
pub struct ScriptedReplica {
    pub replica: Replica<Entries>,
    pub config: Config,
    /// The number of starts, which is also the nonce.
    pub start_count: u64,
    pub synced_records: Vec<Record<Entries>>,
    unsynced_records: Vec<Record<Entries>>,
    requested_sync: Option<SyncId>,
    /// The effects that concern neither the disk nor validation. Every block is valid.
    pub outputs: Vec<Effect<Entries>>,
}

impl ScriptedReplica {
    /// Starts a replica that has not recovered yet.
    pub fn start(config: Config, start_count: u64, synced_records: Vec<Record<Entries>>) -> Self {
        let keys = Arc::new(TestKeys(config.own_index));
        let replica =
            Replica::new(Duration::ZERO, config.clone(), keys, start_count, synced_records.clone(), 0).unwrap();
        let mut scripted = Self {
            replica,
            config,
            start_count,
            synced_records,
            unsynced_records: Vec::new(),
            requested_sync: None,
            outputs: Vec::new(),
        };
        scripted.process_effects();
        scripted.sync_records();
        scripted
    }

    /// Starts a replica with an empty disk and makes it vote in view 1.
    pub fn start_voting(config: Config) -> Self {
        let mut scripted = Self::start(config, 1, Vec::new());
        scripted.enter_view(0);
        scripted.enter_view(1);
        scripted.outputs.clear();
        scripted
    }

    /// Loses the unsynced records and starts again.
    pub fn restart(&mut self) {
        *self = Self::start(self.config.clone(), self.start_count + 1, std::mem::take(&mut self.synced_records));
    }

    /// Discards the disk of a replica that will not restart, so that states that differ only in it compare equal.
    pub fn clear_records(&mut self) {
        self.synced_records = Vec::new();
        self.unsynced_records = Vec::new();
    }

    fn process_effects(&mut self) {
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Append(record) => self.unsynced_records.push(record),
                Effect::Sync(sync_id) => self.requested_sync = Some(sync_id),
                Effect::Validate { id, .. } => self.replica.handle_validated(Duration::ZERO, id, true),
                effect => self.outputs.push(effect),
            }
        }
    }

    pub fn sync_records(&mut self) {
        while let Some(sync_id) = self.requested_sync.take() {
            self.synced_records.append(&mut self.unsynced_records);
            self.replica.handle_synced(Duration::ZERO, sync_id);
            self.process_effects();
        }
    }

    pub fn deliver_message(&mut self, sender: MemberIndex, message: TestMessage) {
        self.replica.handle_message(Duration::ZERO, sender, message);
        self.process_effects();
    }

    /// Returns a fresh report of a peer that holds nothing but `view`.
    pub fn create_report(&self, view: u64) -> Report {
        let genesis = Certificate::create_genesis(&self.config);
        Report {
            kind: ReportKind::Update,
            nonce: 0,
            recipient_nonce: Some(self.start_count),
            view: create_view_certificate(view),
            complaint: None,
            lock: genesis.clone(),
            committed: genesis,
            pruned_height: 0,
            proposal_height: 0,
        }
    }

    pub fn deliver_report(&mut self, sender: MemberIndex, report: Report) {
        self.deliver_message(sender, Message::Report(Box::new(report)));
    }

    /// Delivers every peer's report for `view`.
    pub fn deliver_reports(&mut self, view: u64) {
        (0..4).for_each(|sender| self.deliver_report(sender, self.create_report(view)));
    }

    pub fn enter_view(&mut self, view: u64) {
        self.deliver_reports(view);
        self.sync_records();
    }

    /// Delivers `block` from the leader of the replica's view.
    pub fn deliver_proposal(&mut self, block: &Block<Entries>) {
        let Status { view, leader, .. } = self.replica.get_status();
        if let Some(leader) = leader {
            self.deliver_message(leader, create_proposal(leader, view, block.clone()));
        }
    }

    /// Delivers a certificate for the last block of `chain`, and the blocks, as a reply to a fetch would.
    pub fn deliver_certificate(&mut self, sender: MemberIndex, phase: Phase, view: u64, chain: &[&Block<Entries>]) {
        let vote = Vote { phase, view, block: chain.last().unwrap().compute_id() };
        self.deliver_message(sender, Message::Certificate(create_certificate(vote)));
        chain.iter().rev().for_each(|block| self.deliver_message(sender, Message::Block(Arc::new((*block).clone()))));
    }

    /// Empties the outputs and returns the votes among them.
    pub fn take_votes(&mut self) -> Vec<Vote> {
        let messages = self.outputs.drain(..).filter_map(|effect| match effect {
            Effect::Broadcast(message) | Effect::Send { message, .. } => Some(message),
            _ => None,
        });
        messages.filter_map(|message| extract_vote(&message)).collect()
    }
}
