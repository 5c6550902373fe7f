//! Seven finality machines that exchange their effects without delay.

use orbital_finality::*;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use std::sync::Arc;

pub const LOG: LogId = TestFleet::LOG;
pub const ALL: [u8; 7] = [1, 2, 3, 4, 5, 6, 7];
const ENTRIES_PER_MS: u64 = 20;

pub struct Node {
    pub id: ValidatorId,
    pub machine: Finality,
}

/// Validators that share one log.
pub struct Branch {
    pub fleet: TestFleet,
    pub log: FillerLog,
    pub nodes: Vec<Node>,
    pub receipt: Option<Receipt>,
    pub now: MissionTime,
    /// Distinct messages, in order.
    pub gateway_messages: Vec<ToGateway>,
    pub broadcasts: Vec<(ValidatorId, PeerMessage)>,
}

impl Branch {
    pub fn new(fleet: &TestFleet, numbers: &[u8]) -> Self {
        let create_node = |&number| {
            let id = ValidatorId(number);
            let knowledge = RootKnowledge::from_snapshot(Arc::new(fleet.genesis.create_snapshot()));
            let signer = fleet.create_signer(KeyOwner::Validator(LOG, id));
            Node { id, machine: Finality::new(fleet.create_verifier(), signer, LOG, knowledge).unwrap() }
        };
        Self {
            fleet: fleet.clone(),
            log: FillerLog::default(),
            nodes: numbers.iter().map(create_node).collect(),
            receipt: None,
            now: MissionTime::ZERO,
            gateway_messages: Vec::new(),
            broadcasts: Vec::new(),
        }
    }

    /// Commits steady load up to `time_s`, then `entry`, and returns its index.
    pub fn commit_entry(&mut self, time_s: u64, entry: Entry) -> u64 {
        self.now = MissionTime::from_seconds(time_s);
        self.log.fill_to_size(self.now.0 * ENTRIES_PER_MS);
        // Entry times never decrease.
        let time = self.log.list_leaves(0).last().map_or(self.now, |(_, last)| last.time.max(self.now));
        let leaf = TestFleet::create_leaf(time, entry);
        let index = self.log.append_leaf(leaf.clone());
        let control_leaves: Vec<_> = leaf.entry.is_control().then_some((index, leaf)).into_iter().collect();
        let checkpoint = Checkpoint::read(&self.log, LOG, index + 1).unwrap();
        let receipt = self.fleet.sign_receipt(checkpoint, self.nodes.iter().map(|node| node.id.0));
        self.receipt = Some(receipt.clone());
        self.apply_input(|machine, log, now| {
            machine.handle_commit(log, now, index + 1, time, &control_leaves)?;
            machine.handle_receipt(log, now, receipt.clone())
        });
        index
    }

    pub fn commit_action(&mut self, time_s: u64, text: &str) -> u64 {
        self.commit_entry(time_s, Entry::OperatorAction { bytes: text.into() })
    }

    pub fn receive_snapshot(&mut self, snapshot: &RootSnapshot) {
        self.apply_input(|machine, log, now| machine.handle_snapshot(log, now, Arc::new(snapshot.clone())));
    }

    pub fn apply_input(&mut self, input: impl Fn(&mut Finality, &FillerLog, MissionTime) -> Result<(), FinalityError>) {
        self.nodes.iter_mut().for_each(|node| input(&mut node.machine, &self.log, self.now).unwrap());
        loop {
            let effects: Vec<_> = self.nodes.iter_mut().map(|node| (node.id, node.machine.poll_effects())).collect();
            if effects
                .iter()
                .all(|(_, effects)| effects.peer_messages.is_empty() && effects.gateway_messages.is_empty())
            {
                return;
            }
            effects.into_iter().for_each(|(sender, effects)| self.apply_effects(sender, effects));
        }
    }

    pub fn list_anchors(&self) -> Vec<Anchor> {
        let select =
            |message: &ToGateway| if let ToGateway::Anchor(anchor) = message { Some(anchor.clone()) } else { None };
        let mut anchors: Vec<_> = self.gateway_messages.iter().filter_map(select).collect();
        anchors.dedup_by(|left, right| left.range == right.range);
        anchors
    }

    /// Returns a child of `parent` with every anchor that extends it.
    pub fn finalize_anchors(&self, parent: &RootSnapshot) -> RootSnapshot {
        self.fleet.finalize_block(parent, |state| {
            let results =
                self.list_anchors().into_iter().map(|anchor| state.apply_anchor(&self.fleet.context, &anchor));
            assert_ne!(results.filter(Result::is_ok).count(), 0);
        })
    }

    pub fn prove_entry(&self, winner: Option<&dyn LogView>, index: u64) -> Result<EntryProof, ReadError> {
        let certificate = self.receipt.clone().map(CheckpointCertificate::Receipt);
        self.nodes.last().unwrap().machine.get_prover().prove_entry(&self.log, certificate.as_ref(), winner, index)
    }

    pub fn verify_status(&self, winner: Option<&dyn LogView>, index: u64) -> EntryStatus {
        self.prove_entry(winner, index).unwrap().verify(&self.fleet.create_verifier()).unwrap().status
    }

    fn apply_effects(&mut self, sender: ValidatorId, effects: Effects) {
        for message in effects.gateway_messages {
            if !self.gateway_messages.contains(&message) {
                self.gateway_messages.push(message);
            }
        }
        for (recipient, message) in effects.peer_messages {
            for node in
                self.nodes.iter_mut().filter(|node| node.id != sender && recipient.is_none_or(|id| id == node.id))
            {
                node.machine.handle_peer_message(&self.log, self.now, sender, message.clone()).unwrap();
            }
            self.broadcasts.extend(recipient.is_none().then_some((sender, message)));
        }
    }
}

pub fn create_fleet() -> TestFleet {
    let mut spec = FleetSpec { finality: FinalityMode::Witness, ..FleetSpec::new(4, 2) };
    spec.parameters.anchor_interval_ms = 600_000;
    spec.parameters.anchor_delay_ms = 10_000;
    TestFleet::create_stand_in(&spec)
}

pub fn create_command(fleet: &TestFleet, apid: u16, operator_count: u32) -> Entry {
    let operators: Vec<_> = (1..=operator_count).map(PrincipalId).collect();
    Entry::Command(Box::new(fleet.sign_command(TestFleet::create_order(NodeId(1), apid, 0), &operators)))
}

/// Cancels the command of [`create_command`].
pub fn create_cancellation(fleet: &TestFleet, apid: u16) -> Entry {
    let order = TestFleet::create_order(NodeId(1), apid, 0).create_cancellation([1; 16]);
    Entry::Command(Box::new(fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR])))
}
