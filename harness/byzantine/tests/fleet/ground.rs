//! Stands in for the validators of every center.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_gateway::LogRequest;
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
    /// The root-final leaves other than commands, with their center.
    pub final_entries: Vec<(NodeId, Leaf)>,
    /// What gateways have asked the validators to compare with their logs.
    pub certificates: Vec<CheckpointCertificate>,
    /// These gateways are compromised, and submit nothing.
    pub discarding_gateways: BTreeSet<NodeId>,
    /// These centers give receipts to gateways, and never anchor those entries.
    pub unanchored_centers: BTreeSet<NodeId>,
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
            final_entries: Vec::new(),
            certificates: Vec::new(),
            discarding_gateways: BTreeSet::new(),
            unanchored_centers: BTreeSet::new(),
        }
    }

    /// Commits and anchors `entry`. Returns its bundle with a receipt.
    pub fn log_entry(&mut self, now: MissionTime, center: NodeId, entry: Entry) -> CommandBundle {
        let log = LogId { center, epoch: 0 };
        let view = self.logs.get_mut(&center).unwrap();
        let previous_size = view.get_size();
        view.fill_to_size(previous_size + 1_000_003);
        let index = view.append_leaf(TestFleet::create_leaf(now, entry));
        self.messages.push((log, ToGateway::Anchor(self.keys.sign_anchor(view, log, previous_size, 1..=5))));
        let receipt = self.keys.sign_receipt(Checkpoint::read(view, log, index + 1).unwrap(), 1..=5);
        TestFleet::create_bundle(view, index, CommandFinality::GroundFinal(receipt))
    }

    /// Commits `commands` as one submission to the first center, and releases them with one receipt.
    pub fn release_commands(&mut self, now: MissionTime, commands: Vec<SignedCommand>) {
        let log = TestFleet::LOG;
        let view = self.logs.get_mut(&log.center).unwrap();
        let previous_size = view.get_size();
        for command in commands {
            view.append_leaf(TestFleet::create_leaf(now, Entry::Command(Box::new(command))));
        }
        self.messages.push((log, ToGateway::Anchor(self.keys.sign_anchor(view, log, previous_size, 1..=5))));
        let receipt = self.keys.sign_receipt(Checkpoint::read(view, log, view.get_size()).unwrap(), 1..=5);
        let create_bundle =
            |index| TestFleet::create_bundle(view, index, CommandFinality::GroundFinal(receipt.clone()));
        for bundle in Vec::from_iter((previous_size..view.get_size()).map(create_bundle)) {
            self.release_bundle(bundle);
        }
    }

    pub fn release_bundle(&mut self, bundle: CommandBundle) {
        let log = bundle.get_checkpoint().log;
        if self.released.insert((log.center, bundle.index)) {
            self.messages.push((log, ToGateway::Command(Box::new(bundle))));
        }
    }

    /// Follows verified heads, and releases the commands and proves the other entries that they make final.
    pub fn handle_message(&mut self, message: FromGateway) {
        let update = match message {
            FromGateway::Head(update) => update,
            FromGateway::FindOutcomes(commands) => return self.repeat_outcomes(&commands),
            FromGateway::Certificate(certificate) => return self.compare_certificate(certificate),
            _ => return,
        };
        let snapshot = update.into_snapshot(&self.head);
        if !snapshot.is_newer_than(&self.head) || self.keys.create_verifier().verify_snapshot(&snapshot).is_err() {
            return;
        }
        let previous = std::mem::replace(&mut self.head, snapshot);
        for center in self.logs.keys().copied().collect::<Vec<_>>() {
            let log = LogId { center, epoch: 0 };
            self.release_final_entries(log, previous.state.chain.logs[&log].get_size());
            // A full pool merges anchors, and drops one that the head ends within. Validators send it again from there.
            let (view, final_size) = (&self.logs[&center], self.head.state.get_log_size(log));
            if (previous.state.get_log_size(log) + 1..view.get_size()).contains(&final_size) {
                self.messages.push((log, ToGateway::Anchor(self.keys.sign_anchor(view, log, final_size, 1..=5))));
            }
        }
    }

    pub fn log_request(&mut self, now: MissionTime, gateway: NodeId, request: LogRequest) {
        let center = request.center;
        assert!(center == gateway || self.head.state.registry.parameters.has_wan);
        let is_open = self.head.state.get_active_validators(LogId { center, epoch: 0 }).is_some();
        if !is_open || self.discarding_gateways.contains(&gateway) {
            return;
        }
        self.gateway_entries.push((center, request.entry.clone()));
        // Heads stay unanchored, so that the root is idle between the steps of a test.
        if !self.unanchored_centers.contains(&center) && !matches!(request.entry, Entry::ChainHead(_)) {
            self.log_entry(now, center, request.entry);
        }
    }

    fn compare_certificate(&mut self, certificate: CheckpointCertificate) {
        let checkpoint @ Checkpoint { log, size, .. } = *certificate.get_checkpoint();
        let is_final = size <= self.head.state.get_log_size(log);
        if is_final && Checkpoint::read(&self.logs[&log.center], log, size) == Ok(checkpoint) {
            self.messages.push((log, ToGateway::MatchingAnchor(checkpoint)));
        }
        self.certificates.push(certificate);
    }

    fn repeat_outcomes(&mut self, commands: &[(NodeId, CommandId)]) {
        for (satellite, command) in commands {
            let answer = self.messages.iter().find(|(_, message)| {
                let ToGateway::FinalEntries { leaves, .. } = message else { return false };
                leaves[0].leaf.entry.list_outcomes().iter().any(|outcome| {
                    outcome.satellite == *satellite && outcome.command == *command && outcome.kind.is_terminal()
                })
            });
            self.messages.extend(answer.cloned());
        }
    }

    fn release_final_entries(&mut self, log: LogId, first_index: u64) {
        let view = &self.logs[&log.center];
        let record = Arc::new(self.head.prove_record(log).unwrap());
        let indexes = view.list_leaves(first_index).map(|(index, _)| index);
        let bundles = (indexes.take_while(|index| *index < record.record.checkpoint.size))
            .map(|index| TestFleet::create_bundle(view, index, CommandFinality::RootFinal(record.clone())));
        let (commands, others): (Vec<_>, _) = bundles.partition(|bundle| bundle.get_command().is_ok());
        commands.into_iter().for_each(|bundle| self.release_bundle(bundle));
        for CommandBundle { leaf, index, inclusion, .. } in others {
            self.final_entries.push((log.center, leaf.clone()));
            let record = record.clone();
            let leaves = vec![IncludedLeaf { leaf, index, inclusion }];
            self.messages.push((log, ToGateway::FinalEntries { record, leaves }));
        }
    }

    /// Lists the distinct outcomes that `satellite` has signed for `command` and that a gateway has logged.
    pub fn list_outcomes(&self, satellite: NodeId, command: CommandId) -> Vec<OutcomeKind> {
        let outcomes = self.gateway_entries.iter().flat_map(|(_, entry)| entry.list_outcomes());
        let kinds = outcomes
            .filter(|outcome| (outcome.satellite, outcome.command) == (satellite, command))
            .map(|outcome| outcome.kind);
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
