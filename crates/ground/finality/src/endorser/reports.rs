//! What a validator learns from its peers after each start, before it signs.
//!
//! Its record may be lost or an old copy. Each endorsement that it has signed has four other signers in its center, so the
//! reports of five peers show it. The validator adopts their checkpoints, or abstains until a final head has passed them.

use super::{Adoption, Chain, EndorsementRecord, EndorsementSigner, get_size};
use crate::FinalityError;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// A validator with a record does without the fifth report once a request has waited this long. Otherwise a center with
/// two stopped validators could not resume.
const LAST_REPORT_TIMEOUT_MS: u64 = 1_000;
const MAX_REPORTED_RANGE_COUNT: usize = 256;

/// Between the validators of one endorsing center, over an authenticated channel.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EndorserMessage {
    /// The size from which the sender would continue each log. It is empty if the sender has no record.
    ReportRequest(BTreeMap<LogId, u64>),
    Report(EndorserReport),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorserReport {
    /// The largest checkpoint of each log that the sender has, or may have, endorsed.
    pub certificates: Vec<AnchorCertificate>,
    /// The links of the sender's chains that end above the requested sizes.
    pub ranges: BTreeMap<LogId, Vec<CompactRange>>,
}

#[derive(Default)]
pub(super) struct Recovery {
    certificates: BTreeMap<ValidatorId, Vec<AnchorCertificate>>,
    /// The newest request of each gateway for each log, with its arrival.
    deferred_requests: BTreeMap<(NodeId, LogId), (MissionTime, Anchor)>,
    first_request_time: Option<MissionTime>,
    has_timed_out: bool,
}

impl EndorsementSigner {
    /// Requests the report of `peer`, or of all peers, if this validator is an endorser and lacks reports.
    pub fn request_reports(&mut self, peer: Option<ValidatorId>) {
        let (Some(membership), Some(_)) = (&self.membership, &self.recovery) else { return };
        let active_logs = self.head.state.chain.logs.iter().filter(|(_, state)| state.status.is_active());
        let sizes = active_logs.filter_map(|(log, state)| {
            let chain_size = self.record.as_ref()?.chains.get(log).map_or(0, Chain::get_size);
            Some((*log, chain_size.max(state.get_size())))
        });
        self.effects.peer_messages.push((membership.log, peer, EndorserMessage::ReportRequest(sizes.collect())));
    }

    /// `sender` is another validator of `log`.
    pub fn handle_peer_message(
        &mut self,
        log: LogId,
        sender: ValidatorId,
        message: EndorserMessage,
    ) -> Result<(), FinalityError> {
        match message {
            EndorserMessage::ReportRequest(sizes) => {
                let report = EndorserMessage::Report(self.create_report(&sizes));
                self.effects.peer_messages.push((log, Some(sender), report));
            }
            EndorserMessage::Report(report) => {
                let is_member = self.membership.as_ref().is_some_and(|membership| membership.log == log);
                let is_new = |recovery: &Recovery| is_member && !recovery.certificates.contains_key(&sender);
                if let Some(recovery) = self.recovery.as_ref().filter(|recovery| is_new(recovery)) {
                    self.verify_certificates(recovery, &report.certificates)?;
                    self.merge_report(&report);
                    self.recovery.get_or_insert_default().certificates.insert(sender, report.certificates);
                    self.advance_recovery();
                }
            }
        }
        Ok(())
    }

    pub(super) fn defer_request(&mut self, now: MissionTime, gateway: NodeId, anchor: Anchor) {
        let Some(recovery) = &mut self.recovery else { return };
        let log = anchor.get_checkpoint().log;
        if self.head.state.get_active_validators(log).is_some() {
            recovery.deferred_requests.insert((gateway, log), (now, anchor));
        }
        let first_time = *recovery.first_request_time.get_or_insert(now);
        recovery.has_timed_out |= now.0.abs_diff(first_time.0) >= LAST_REPORT_TIMEOUT_MS;
        self.advance_recovery();
        self.request_reports(None);
    }

    /// Ends the recovery once a quorum of peers has reported. If none has endorsed anything, this validator counts
    /// toward the quorum, so that a new center starts with as few validators as its ledger does.
    pub(super) fn advance_recovery(&mut self) {
        let Some(membership) = &self.membership else { return };
        let has_enough_reports = |recovery: &mut Recovery| {
            let counts_itself =
                recovery.certificates.values().all(Vec::is_empty) || (self.record.is_some() && recovery.has_timed_out);
            let peer_count = compute_quorum_size(membership.member_count) - usize::from(counts_itself);
            recovery.certificates.len() >= peer_count.min(membership.member_count - 1)
        };
        let Some(recovery) = self.recovery.take_if(has_enough_reports) else { return };
        if self.record.is_none() {
            let reported = select_largest_certificates(recovery.certificates.values().flatten());
            tracing::info!(reported_log_count = reported.len(), "created the endorsement record");
            self.record = Some(EndorsementRecord { chains: BTreeMap::new(), reported });
            self.is_record_changed = true;
        }
        for ((gateway, _), (time, anchor)) in recovery.deferred_requests {
            if let Err(error) = self.handle_request(time, gateway, &anchor) {
                tracing::debug!(%error, "the endorser ignored an invalid request");
            }
        }
    }

    fn create_report(&self, sizes: &BTreeMap<LogId, u64>) -> EndorserReport {
        let Some(record) = &self.record else { return EndorserReport::default() };
        let certificates = record.chains.values().map(|chain| &chain.last_certificate).chain(record.reported.values());
        let mut report = EndorserReport {
            certificates: select_largest_certificates(certificates).into_values().collect(),
            ranges: BTreeMap::new(),
        };
        let mut spare_count = MAX_REPORTED_RANGE_COUNT;
        for (log, chain) in &record.chains {
            let ranges = sizes.get(log).map(|size| chain.list_ranges_above(*size)).unwrap_or_default();
            if (1..=spare_count).contains(&ranges.len()) {
                spare_count -= ranges.len();
                report.ranges.insert(*log, ranges);
            }
        }
        report
    }

    /// Stores that the record lacks checkpoints of the verified `report`, and keeps their ranges for the adoption.
    fn merge_report(&mut self, report: &EndorserReport) {
        let Some(record) = &mut self.record else { return };
        for certificate in &report.certificates {
            let (log, size) = (certificate.statement.checkpoint.log, get_size(certificate));
            let Some(final_state) = self.head.state.chain.logs.get(&log) else { continue };
            let chain = record.chains.get(&log);
            if size <= chain.map_or(0, Chain::get_size).max(final_state.get_size()) || !final_state.status.is_active() {
                continue;
            }
            let ranges = report.ranges.get(&log).filter(|ranges| ranges.len() <= MAX_REPORTED_RANGE_COUNT);
            let adoption = self.adoptions.entry(log).or_insert_with(|| Adoption::new(chain.cloned()));
            adoption.add_report(certificate, ranges.map_or(&[], Vec::as_slice));
            record.reported = select_largest_certificates(record.reported.values().chain([certificate]));
            self.is_record_changed = true;
        }
    }

    /// A faulty peer must not name a size that no head can reach.
    fn verify_certificates(
        &self,
        recovery: &Recovery,
        certificates: &[AnchorCertificate],
    ) -> Result<(), FinalityError> {
        if !certificates.is_sorted_by(|left, right| left.statement.checkpoint.log < right.statement.checkpoint.log) {
            return Err(CertificateError::Malformed("the report's logs are not in strictly ascending order").into());
        }
        for certificate in certificates {
            let log = certificate.statement.checkpoint.log;
            let validators = self.head.state.registry.get_validators(log).ok_or(FinalityError::UnknownLog(log))?;
            if !recovery.certificates.values().flatten().any(|verified| verified == certificate) {
                certificate.verify(&self.context, validators)?;
            }
        }
        Ok(())
    }
}

fn select_largest_certificates<'a>(
    certificates: impl Iterator<Item = &'a AnchorCertificate>,
) -> BTreeMap<LogId, AnchorCertificate> {
    let mut certificates = Vec::from_iter(certificates);
    certificates.sort_by_key(|certificate| get_size(certificate));
    certificates.into_iter().map(|certificate| (certificate.statement.checkpoint.log, certificate.clone())).collect()
}
