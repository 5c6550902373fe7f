//! Stands in for the validators of every center.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct Ground {
    keys: TestFleet,
    pub logs: BTreeMap<NodeId, FillerLog>,
    /// The newest head that any gateway has delivered.
    pub head: RootSnapshot,
    released: BTreeSet<(NodeId, u64)>,
    /// What validators have sent, and repeat on each new connection.
    pub messages: Vec<(LogId, ToGateway)>,
    /// What gateways have logged, with the center that took it.
    pub gateway_entries: Vec<(NodeId, Entry)>,
}

impl Ground {
    pub fn new(keys: &TestFleet) -> Self {
        Self {
            keys: keys.clone(),
            logs: keys.genesis.registry.centers.keys().map(|center| (*center, FillerLog::default())).collect(),
            head: keys.genesis.create_snapshot(),
            released: BTreeSet::new(),
            messages: Vec::new(),
            gateway_entries: Vec::new(),
        }
    }

    /// Commits and anchors `entry`. Returns its bundle with a receipt.
    pub fn log_entry(&mut self, now: MissionTime, center: NodeId, entry: Entry) -> CommandBundle {
        let (log, view) = (LogId { center, epoch: 0 }, self.logs.get_mut(&center).unwrap());
        let previous_size = view.get_size();
        view.fill_to_size(previous_size + 1_000_003);
        let index = view.append_leaf(TestFleet::create_leaf(now, entry));
        self.messages.push((log, ToGateway::Anchor(self.keys.sign_anchor(view, log, previous_size, 1..=5))));
        let receipt = self.keys.sign_receipt(Checkpoint::read(view, log, index + 1).unwrap(), 1..=5);
        TestFleet::create_bundle(view, index, CommandFinality::GroundFinal(receipt))
    }

    pub fn release_bundle(&mut self, bundle: CommandBundle) {
        let log = bundle.get_checkpoint().log;
        if self.released.insert((log.center, bundle.index)) {
            self.messages.push((log, ToGateway::Command(Box::new(bundle))));
        }
    }

    /// Follows verified heads, and releases the commands that they make final.
    pub fn handle_message(&mut self, message: FromGateway) {
        let FromGateway::Head(update) = message else { return };
        let snapshot = update.into_snapshot(&self.head);
        if !snapshot.is_newer_than(&self.head) || self.keys.create_verifier().verify_snapshot(&snapshot).is_err() {
            return;
        }
        self.head = snapshot;
        let mut bundles = Vec::new();
        for (&center, view) in &self.logs {
            let proof = Arc::new(self.head.prove_record(LogId { center, epoch: 0 }).unwrap());
            for (index, _) in view.list_leaves(0).take_while(|(index, _)| *index < proof.record.checkpoint.size) {
                bundles.push(TestFleet::create_bundle(view, index, CommandFinality::RootFinal(proof.clone())));
            }
        }
        bundles
            .into_iter()
            .filter(|bundle| bundle.get_command().is_ok())
            .for_each(|bundle| self.release_bundle(bundle));
    }

    /// Lists the distinct outcomes that `satellite` has signed for `command` and that a gateway has logged.
    pub fn list_outcomes(&self, satellite: NodeId, command: CommandId) -> Vec<OutcomeKind> {
        let kinds = self.gateway_entries.iter().filter_map(|(_, entry)| match entry {
            Entry::Outcome(signed) if (signed.outcome.satellite, signed.outcome.command) == (satellite, command) => {
                Some(signed.outcome.kind)
            }
            _ => None,
        });
        kinds.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn list_deliveries(&self, command: CommandId) -> Vec<DeliveryEvent> {
        let events = self.gateway_entries.iter().filter_map(|(_, entry)| match entry {
            Entry::Delivery(delivery) if delivery.command == command => Some(delivery.event),
            _ => None,
        });
        events.collect()
    }
}
