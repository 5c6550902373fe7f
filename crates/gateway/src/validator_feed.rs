//! What a gateway tells validators: new heads, and the pending certificates and evidence about their center.

use crate::ValidatorMessage;
use orbital_protocol::*;
use orbital_root::Replica;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The pending items are scanned at most this often.
const SCAN_INTERVAL_MS: u64 = 10_000;

pub struct ValidatorFeed {
    snapshot: Arc<RootSnapshot>,
    /// Hashes of the messages about items that were pending at the last scan.
    sent_hashes: BTreeSet<Hash>,
    /// Set by input that may have added a pending item.
    scan_deadline: Option<MissionTime>,
}

impl ValidatorFeed {
    pub fn new(replica: &Replica) -> Self {
        Self { snapshot: replica.get_snapshot().clone(), sent_hashes: BTreeSet::new(), scan_deadline: None }
    }

    pub fn schedule_scan(&mut self, now: MissionTime) {
        let deadline = now.add_ms(SCAN_INTERVAL_MS);
        self.scan_deadline = Some(self.scan_deadline.map_or(deadline, |scheduled| scheduled.min(deadline)));
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.scan_deadline
    }

    pub fn poll_messages(&mut self, now: MissionTime, replica: &Replica) -> Vec<ValidatorMessage> {
        let mut messages = Vec::new();
        if !Arc::ptr_eq(&self.snapshot, replica.get_snapshot()) {
            let previous = std::mem::replace(&mut self.snapshot, replica.get_snapshot().clone());
            let update = self.snapshot.create_update(Some(previous.state.registry.get_hash()));
            let message = FromGateway::Head(Box::new(update));
            messages.push(ValidatorMessage { center: None, message });
        }
        if self.scan_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let previous_hashes = std::mem::take(&mut self.sent_hashes);
            for (center, message) in list_pending_messages(replica) {
                let hash = codec::hash_value("orbital/1/validator-feed", &message);
                if self.sent_hashes.insert(hash) && !previous_hashes.contains(&hash) {
                    messages.push(ValidatorMessage { center: Some(center), message });
                }
            }
        }
        messages
    }
}

/// Returns the head with its registry, and every pending item of `center`.
pub fn list_initial_messages(replica: &Replica, center: NodeId) -> Vec<FromGateway> {
    let head = FromGateway::Head(Box::new(replica.get_snapshot().create_update(None)));
    let pending = list_pending_messages(replica).filter(|(other, _)| *other == center).map(|(_, message)| message);
    [head].into_iter().chain(pending).collect()
}

fn list_pending_messages(replica: &Replica) -> impl Iterator<Item = (NodeId, FromGateway)> {
    let evidence = (replica.list_pending_evidence())
        .map(|evidence| (evidence.get_log().center, FromGateway::Evidence(Box::new((**evidence).clone()))));
    let logs = replica.get_final_state().chain.logs.keys();
    evidence.chain(logs.flat_map(|log| {
        let certificates = replica.list_pending_certificates(*log).cloned().map(CheckpointCertificate::Anchor);
        certificates.map(|certificate| (log.center, FromGateway::Certificate(certificate)))
    }))
}
