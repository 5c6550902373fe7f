//! Connects the courier to the outbox: what a gateway logs, where, and what it accepts as proof of that.

use crate::outbox::Outbox;
use crate::{ValidatorMessage, WanMessage};
use orbital_command::courier::{Event, Report, Share, interleave_shares};
use orbital_protocol::*;
use orbital_relay::{Records, Relay};
use orbital_root::Item;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A validator that connects gets this many receipts: from each source, those of the largest trees.
const MAX_INITIAL_RECEIPT_COUNT: usize = 4096;
/// This many gateways get a copy of each uplink, so that it survives a lost disk and one faulty peer.
const BACKUP_GATEWAY_COUNT: usize = 2;

pub struct Accounting {
    pub outbox: Outbox,
    /// The logs that take no further anchor.
    closed_logs: BTreeSet<LogId>,
    backup_messages: Vec<WanMessage>,
}

impl Accounting {
    pub fn new(relay: &Relay, records: &mut Records) -> Self {
        let (mut outbox, is_complete) = Outbox::from_records(records);
        if !is_complete {
            for (report, share) in relay.get_courier().list_unsettled_reports() {
                outbox.queue_entry(relay.get_setup().node, Arc::new(report.to_entry()), share);
            }
        }
        Self { outbox, closed_logs: list_closed_logs(relay.get_root_state()), backup_messages: Vec::new() }
    }

    /// Queues what the courier reports. Every gateway logs every report at its own center, whichever center the report
    /// names, so that no center can suppress or divert one.
    pub fn handle_courier_events(&mut self, now: MissionTime, relay: &mut Relay) -> Vec<ValidatorMessage> {
        let own_center = relay.get_setup().node;
        let is_large = relay.get_replica().is_fleet_large();
        let mut messages = Vec::new();
        while let Some(event) = relay.get_courier_mut().poll_event() {
            match event {
                Event::Delivery { center, delivery, share } => {
                    let is_responsible = center == own_center || relay.list_peers().all(|peer| peer != center);
                    if delivery.event != DeliveryEvent::Expired || is_responsible {
                        self.backup_messages.push(WanMessage::Delivery { center, delivery: delivery.clone() });
                        self.outbox.queue_entry(center, Arc::new(Entry::Delivery(Box::new(delivery))), share);
                    }
                }
                Event::Report { report, share, peer, .. } => {
                    let entry = Arc::new(report.to_entry());
                    // The gateway of its downlink and that of its command's center log it at once.
                    let is_redundant = peer.is_some_and(NodeId::is_center)
                        && report.list_outcomes().iter().all(|outcome| outcome.center != own_center);
                    if is_large && is_redundant {
                        self.outbox.queue_deferred_entry(now, own_center, entry, share);
                    } else {
                        self.outbox.queue_entry(own_center, entry, share);
                    }
                }
                Event::ChainHead(received) => {
                    let share = Share::Satellite(received.signed.head.satellite);
                    self.outbox.queue_entry(own_center, Arc::new(Entry::ChainHead(Box::new(received))), share);
                }
                Event::Receipt(receipt) => messages.extend(check_receipt(now, relay, receipt)),
                Event::OutcomesMissing(commands) => {
                    let message = FromGateway::FindOutcomes(commands);
                    messages.push(ValidatorMessage { center: Some(own_center), message });
                }
                Event::BundlesDropped => {
                    messages.push(ValidatorMessage { center: None, message: FromGateway::RepeatCommands });
                }
            }
        }
        messages.extend(relay.take_returned_certificates().into_iter().map(|certificate| ValidatorMessage {
            center: Some(certificate.statement.checkpoint.log.center),
            message: FromGateway::Certificate(CheckpointCertificate::Anchor(certificate)),
        }));
        messages
    }

    pub fn handle_log_result(&mut self, id: u64, center: NodeId, is_logged: bool) {
        if !is_logged {
            return self.outbox.record_failure(id, center);
        }
        self.backup_messages.extend(self.outbox.get_own_delivery(id).cloned().map(WanMessage::DeliveryLogged));
        self.outbox.record_receipt(id, center);
    }

    /// Returns the messages for the backups: the connected gateways that follow this one in the registry.
    pub fn take_wan_messages(&mut self, relay: &Relay) -> Vec<(NodeId, WanMessage)> {
        let mut backups = Vec::from_iter(relay.list_peers().filter(|peer| peer.is_center()));
        backups.sort_by_key(|peer| *peer < relay.get_setup().node);
        backups.truncate(BACKUP_GATEWAY_COUNT);
        let address_message = |message: WanMessage| backups.iter().map(move |peer| (*peer, message.clone()));
        self.backup_messages.drain(..).flat_map(address_message).collect()
    }

    pub fn handle_head(&mut self, now: MissionTime, root: &RootState) {
        let previous_logs = std::mem::replace(&mut self.closed_logs, list_closed_logs(root));
        self.outbox.handle_head(now, previous_logs != self.closed_logs);
    }

    /// Verifies each of a validator's proofs that the outbox or a satellite needs, up to the first invalid one.
    pub fn handle_final_entries(
        &mut self,
        now: MissionTime,
        relay: &mut Relay,
        record: &Arc<RecordProof>,
        leaves: &[IncludedLeaf],
    ) -> Result<(), ProofError> {
        let own_center = relay.get_setup().node;
        let center = record.record.checkpoint.log.center;
        for included in leaves {
            let entry = &included.leaf.entry;
            let report = Report::from_entry(entry);
            if let Some(report) = &report {
                relay.get_courier_mut().insert_requested_report(now, report);
            }
            let report = report.filter(|report| relay.get_courier().needs_proof(report, center, included.leaf.time));
            if report.is_none() && !self.outbox.needs_proof(entry, center) {
                continue;
            }
            included.verify_root_final(relay.get_verifier(), record)?;
            self.outbox.record_finality(entry, center, own_center);
            if let Some(report) = report
                && let Err(error) = relay.get_courier_mut().insert_final_report(now, report, record.clone(), included)
            {
                tracing::debug!(%center, index = included.index, %error, "ignored a logged report");
            }
        }
        Ok(())
    }
}

/// Lists the receipts that a validator of `center` must compare with its log when it connects. Those of reports are
/// unverified, so sources are served round-robin, and only identical receipts count as duplicates.
pub fn list_receipt_messages(relay: &Relay, center: NodeId) -> impl Iterator<Item = FromGateway> {
    let mut receipts = Vec::from_iter(relay.get_courier().list_receipts().filter(|(_, receipt)| {
        let log = receipt.checkpoint.log;
        log.center == center && relay.get_root_state().get_active_validators(log).is_some()
    }));
    receipts.sort_by_key(|(_, receipt)| std::cmp::Reverse(receipt.checkpoint.size));
    let mut digests = BTreeSet::new();
    let mut messages = Vec::new();
    for receipt in interleave_shares(receipts) {
        if messages.len() == MAX_INITIAL_RECEIPT_COUNT {
            break;
        }
        if digests.insert(Hash::compute(&codec::encode(receipt))) {
            messages.push(FromGateway::Certificate(CheckpointCertificate::Receipt(receipt.clone())));
        }
    }
    messages.into_iter()
}

/// Submits evidence if an anchor of the same size contradicts `receipt`. At other sizes the evidence needs hashes of the
/// log, so the result asks the center's validators to compare.
fn check_receipt(now: MissionTime, relay: &mut Relay, receipt: Receipt) -> Option<ValidatorMessage> {
    let Checkpoint { log, size, root } = receipt.checkpoint;
    let state = relay.get_root_state().chain.logs.get(&log)?;
    let rival = (state.certificate.iter().chain(relay.get_replica().list_pending_certificates(log)))
        .find(|anchor| anchor.statement.checkpoint.size == size && anchor.statement.checkpoint.root != root);
    let rival = rival.cloned();
    let receipt = CheckpointCertificate::Receipt(receipt);
    if let Some(anchor) = rival {
        let evidence =
            ForkEvidence { smaller: receipt.clone(), larger: CheckpointCertificate::Anchor(anchor), prefix: None };
        relay.get_replica_mut().submit_item(now, Item::Evidence(evidence.into()));
    }
    Some(ValidatorMessage { center: Some(log.center), message: FromGateway::Certificate(receipt) })
}

fn list_closed_logs(root: &RootState) -> BTreeSet<LogId> {
    root.chain.logs.iter().filter(|(_, state)| !state.status.is_active()).map(|(log, _)| *log).collect()
}
