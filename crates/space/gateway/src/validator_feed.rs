//! What a gateway tells validators: new heads, witnessed anchors, claims, pending revocations, and the pending
//! certificates and evidence about their center.

use crate::ValidatorMessage;
use orbital_protocol::*;
use orbital_root::Replica;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The pending items are scanned at most this often.
const SCAN_INTERVAL_MS: u64 = 60_000;
/// An open request is repeated after this time: a mirror may have caught up, or further denials may have arrived.
const REQUEST_INTERVAL_MS: u64 = 600_000;

pub struct ValidatorFeed {
    snapshot: Arc<RootSnapshot>,
    witnessed_block: Option<Arc<WitnessedBlock>>,
    witnessed_anchors: WitnessedAnchors,
    /// The open requests, each with the time at which it was last sent.
    sent_requests: Vec<(ResolutionRequest, MissionTime)>,
    /// The items that were pending at the last scan.
    sent_keys: BTreeSet<PendingKey>,
    sent_revocations: BTreeSet<OperationId>,
    /// Set by input that may have added a pending item.
    scan_deadline: Option<MissionTime>,
}

impl ValidatorFeed {
    pub fn new(replica: &Replica) -> Self {
        Self {
            snapshot: replica.get_snapshot().clone(),
            witnessed_block: None,
            witnessed_anchors: WitnessedAnchors::default(),
            sent_requests: Vec::new(),
            sent_keys: BTreeSet::new(),
            sent_revocations: BTreeSet::new(),
            scan_deadline: None,
        }
    }

    pub fn schedule_scan(&mut self, now: MissionTime) {
        let deadline = now.add_ms(SCAN_INTERVAL_MS);
        self.scan_deadline = Some(self.scan_deadline.map_or(deadline, |scheduled| scheduled.min(deadline)));
    }

    /// Includes those of blocks that the root has abandoned, which the replica no longer has.
    pub fn list_witnessed_anchors(&self) -> Vec<RootAnchor> {
        self.witnessed_anchors.list_anchors().cloned().collect()
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.scan_deadline
    }

    pub fn poll_messages(&mut self, now: MissionTime, replica: &Replica) -> Vec<ValidatorMessage> {
        let mut messages = Vec::new();
        if !Arc::ptr_eq(&self.snapshot, replica.get_snapshot()) {
            let previous = std::mem::replace(&mut self.snapshot, replica.get_snapshot().clone());
            let update = self.snapshot.create_update(Some(previous.get_update_base()));
            let message = FromGateway::Head(Box::new(update));
            messages.push(ValidatorMessage { center: None, message });
            self.witnessed_anchors.prune_anchors(&self.snapshot);
        }
        let is_new = |block: &&_| self.witnessed_block.as_ref().is_none_or(|known| !Arc::ptr_eq(known, block));
        let anchors = replica.get_witnessed_block().filter(is_new).map(|block| {
            self.witnessed_block = Some(Arc::clone(block));
            let ancestors = replica.list_witnessed_ancestors(block);
            let blocks = std::iter::once(&**block).chain(&ancestors);
            blocks.flat_map(|block| self.witnessed_anchors.insert_block(&self.snapshot, block)).collect()
        });
        let broadcasts = anchors.and_then(create_witnessed_message).into_iter().chain(self.poll_requests(now, replica));
        messages.extend(broadcasts.map(|message| ValidatorMessage { center: None, message }));
        let previous_revocations = std::mem::take(&mut self.sent_revocations);
        for (id, signed) in list_revocations(replica) {
            self.sent_revocations.insert(id);
            if !previous_revocations.contains(&id) {
                messages.push(ValidatorMessage { center: None, message: FromGateway::Revocation(signed.clone()) });
            }
        }
        if self.scan_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let previous_keys = std::mem::take(&mut self.sent_keys);
            for item in list_pending_items(replica) {
                let key = item.get_key();
                if self.sent_keys.insert(key) && !previous_keys.contains(&key) {
                    messages.push(ValidatorMessage { center: Some(key.0.center), message: item.create_message() });
                }
            }
        }
        messages
    }

    /// Returns the head with its registry, the witnessed anchors, the claims, the pending revocations, and every pending
    /// item of `center`.
    pub fn list_initial_messages(&self, replica: &Replica, center: NodeId) -> Vec<FromGateway> {
        let mut messages = vec![FromGateway::Head(Box::new(replica.get_snapshot().create_update(None)))];
        messages.extend(create_witnessed_message(self.list_witnessed_anchors()));
        messages.extend(replica.list_resolution_requests().into_iter().map(FromGateway::Claims));
        messages.extend(list_revocations(replica).map(|(_, signed)| FromGateway::Revocation(signed.clone())));
        let pending = list_pending_items(replica).filter(|item| item.get_key().0.center == center);
        messages.extend(pending.map(|item| item.create_message()));
        messages
    }

    fn poll_requests(&mut self, now: MissionTime, replica: &Replica) -> Vec<FromGateway> {
        let mut requests = replica.list_resolution_requests();
        self.sent_requests
            .retain(|(sent, time)| requests.contains(sent) && now.0.abs_diff(time.0) < REQUEST_INTERVAL_MS);
        requests.retain(|request| self.sent_requests.iter().all(|(sent, _)| sent != request));
        self.sent_requests.extend(requests.iter().map(|request| (request.clone(), now)));
        requests.into_iter().map(FromGateway::Claims).collect()
    }
}

fn create_witnessed_message(anchors: Vec<RootAnchor>) -> Option<FromGateway> {
    (!anchors.is_empty()).then_some(FromGateway::Witnessed(anchors))
}

fn list_revocations(replica: &Replica) -> impl Iterator<Item = (OperationId, &SignedGovernance)> {
    let operations = replica.list_pending_operations().map(|(id, signed)| (id, &**signed));
    operations.filter(|(_, signed)| signed.operation.has_revocation())
}

enum PendingItem<'a> {
    Evidence(&'a ForkEvidence),
    Certificate(&'a AnchorCertificate),
}

/// The log, and for a certificate its size and root. The pool holds one piece of evidence per log.
type PendingKey = (LogId, Option<(u64, Hash)>);

impl PendingItem<'_> {
    fn get_key(&self) -> PendingKey {
        match self {
            Self::Evidence(evidence) => (evidence.get_log(), None),
            Self::Certificate(certificate) => {
                let Checkpoint { log, size, root } = certificate.statement.checkpoint;
                (log, Some((size, root)))
            }
        }
    }

    fn create_message(&self) -> FromGateway {
        match *self {
            Self::Evidence(evidence) => FromGateway::Evidence(Box::new(evidence.clone())),
            Self::Certificate(certificate) => {
                FromGateway::Certificate(CheckpointCertificate::Anchor(certificate.clone()))
            }
        }
    }
}

fn list_pending_items(replica: &Replica) -> impl Iterator<Item = PendingItem<'_>> {
    let evidence = replica.list_pending_evidence().map(|evidence| PendingItem::Evidence(evidence));
    let logs = replica.get_final_state().chain.logs.keys();
    evidence.chain(logs.flat_map(|log| replica.list_pending_certificates(*log)).map(PendingItem::Certificate))
}
