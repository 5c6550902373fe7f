//! Verifies and stores incoming reports, chain heads and proofs of root finality.

use super::cancellation_store::Authority;
use super::outcome_store::StoreId;
use super::report::{Report, ReportInclusion, ReportProof, get_required_center_count};
use super::report_store::{Claim, HeldReport, Retention};
use super::{Courier, Event, FORWARDING_PERIOD_MS, ForwardedReport, Share, Source};
use crate::HOUR_MS;
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A gateway logs at most one head of each satellite in this time.
const HEAD_LOG_INTERVAL_MS: u64 = HOUR_MS / 2;

/// An entry that is this much newer than its link's arrival counts as logged again; see [`super::merged_proofs`].
const MIN_RELOGGING_DELAY_MS: u64 = HOUR_MS;

impl Courier {
    /// Verifies and stores a report, and retires the bundle of its outcome.
    pub fn insert_report(&mut self, now: MissionTime, report: Report) -> Result<(), ChainError> {
        let satellite = report.get_satellite();
        self.accept_report(now, None, report, FORWARDING_PERIOD_MS)?;
        self.trim_stores(now, [satellite]);
        Ok(())
    }

    /// On a gateway: returns whether this node has a use for a proof that `center` has logged `report` at `logged_at`.
    pub fn needs_proof(&self, report: &Report, center: NodeId, logged_at: MissionTime) -> bool {
        let Some(link) = report.get_link() else { return false };
        match self.outcomes.find_report(report) {
            Some(held) => {
                let is_first_entry = logged_at < held.received_at.add_ms(MIN_RELOGGING_DELAY_MS);
                self.has_proof_capacity(held, center)
                    && (!report.is_batch() || !is_first_entry || held.is_proof_requested)
            }
            None => self
                .outcomes
                .get_store(link.satellite)
                .is_none_or(|store| !store.is_settled(&ChainPoint::from_link(link))),
        }
    }

    /// On a gateway: stores `report`, and for its signer the proof that `included` is root-final under `record`. The
    /// caller must have verified that proof.
    pub fn insert_final_report(
        &mut self,
        now: MissionTime,
        report: Report,
        record: Arc<RecordProof>,
        included: &IncludedLeaf,
    ) -> Result<(), ChainError> {
        let proof = ReportProof::new(&report, record, included);
        self.insert_report(now, report)?;
        self.store_proof(proof);
        Ok(())
    }

    /// Returns whether every report was examined.
    pub(super) fn handle_reports(&mut self, now: MissionTime, peer: NodeId, reports: Vec<ForwardedReport>) -> bool {
        let satellites: BTreeSet<_> = reports.iter().map(|forwarded| forwarded.report.get_satellite()).collect();
        let mut is_complete = true;
        for forwarded in reports {
            if self.has_exhausted_failures(peer) {
                is_complete = false;
                break;
            }
            let is_downlink = self.config.node.is_center() && peer.is_satellite();
            let is_first_on_ground = is_downlink && self.outcomes.find_report(&forwarded.report).is_none();
            let lifetime_ms = if is_first_on_ground { FORWARDING_PERIOD_MS } else { forwarded.get_lifetime_ms() };
            let tag = forwarded.report.compute_key().tag;
            match self.accept_report(now, Some(peer), forwarded.report, lifetime_ms) {
                Ok(()) => self.mark_known(peer, tag),
                Err(error) => self.record_failure(peer, &error),
            }
        }
        self.trim_stores(now, satellites);
        is_complete
    }

    /// A gateway takes a head only from its signer in a live pass, so that the two clock readings are simultaneous.
    pub(super) fn handle_chain_head(&mut self, now: MissionTime, peer: NodeId, signed: SignedChainHead) {
        if !self.config.node.is_center() || signed.head.satellite != peer || self.has_exhausted_failures(peer) {
            return;
        }
        match signed.verify(&self.config.verifier) {
            Ok(KeyStatus::Current | KeyStatus::Retired) => {}
            Ok(KeyStatus::Replaced) => return,
            Err(error) => return self.record_failure(peer, &error),
        }
        let store = self.outcomes.reports.entry(StoreId::for_last_key(peer)).or_default();
        let point = ChainPoint::from_head(&signed.head);
        let final_count = signed.head.final_count;
        store.record_claim(Claim { point, final_count, received_at: now });
        let is_due = store.logged_head.is_none_or(|last| now.0.abs_diff(last.received_at.0) >= HEAD_LOG_INTERVAL_MS);
        if is_due && !self.exhausted_shares.contains(&Share::Satellite(peer)) {
            let received = ReceivedChainHead { signed, received_at: now };
            store.logged_head = Some(received);
            self.events.push_back(Event::ChainHead(received));
        }
        self.mark_reports_unsaved(peer);
        self.changes.record_change(peer);
    }

    pub(super) fn handle_proofs(&mut self, peer: NodeId, record: &Arc<RecordProof>, inclusions: Vec<ReportInclusion>) {
        for inclusion in inclusions {
            if self.has_exhausted_failures(peer) {
                return;
            }
            let proof = ReportProof { record: record.clone(), inclusion, is_mergeable: false };
            self.mark_known(peer, proof.get_tag());
            let Some(report) = self.find_unproven_report(&proof) else { continue };
            match proof.verify(&self.config.verifier, report) {
                Ok(()) if proof.inclusion.satellite == self.config.node => self.record_own_finality(&proof),
                Ok(()) => self.store_proof(proof),
                Err(error) => {
                    self.invalid_count += 1;
                    self.record_failure(peer, &error);
                }
            }
        }
    }

    pub(super) fn trim_stores(&mut self, now: MissionTime, satellites: impl IntoIterator<Item = NodeId>) {
        let node = self.config.node;
        for id in satellites.into_iter().flat_map(StoreId::for_all_keys) {
            let retention = if node.is_center() || id.satellite == node { Retention::Full } else { Retention::Window };
            let pinned_keys = self.list_evidence_requests(id);
            let is_held = |command| self.bundles.find_bundle(command).is_some();
            if self
                .outcomes
                .reports
                .get_mut(&id)
                .is_some_and(|store| store.trim_reports(now, retention, &pinned_keys, is_held))
            {
                self.mark_reports_unsaved(id.satellite);
            }
        }
    }

    /// Stores a verified report, and retires the bundles and cancellations that its outcome ends.
    pub(super) fn store_report(&mut self, now: MissionTime, id: StoreId, held: HeldReport) {
        let outcomes = held.outcomes.clone();
        self.outcomes.reports.entry(id).or_default().insert_report(held);
        for &Outcome { command, .. } in outcomes.iter() {
            if self.cancellations.list_for_command(command).any(|held| held.authority == Authority::Unknown) {
                self.cancellations.increment_generation(id.satellite);
            }
            self.prerequisites.record_outcome(id.satellite, command);
            self.retire_bundles(now, command);
            self.retire_cancellations(
                now,
                self.cancellations.list_by_id(command).map(|held| (held.target, held.tag)).collect(),
            );
        }
        self.mark_reports_unsaved(id.satellite);
        self.changes.record_change(id.satellite);
    }

    fn accept_report(
        &mut self,
        now: MissionTime,
        peer: Option<NodeId>,
        report: Report,
        lifetime_ms: u64,
    ) -> Result<(), ChainError> {
        let satellite = report.get_satellite();
        let report = Arc::new(report);
        let mut held = HeldReport::new(now, report.clone(), lifetime_ms);
        for id in StoreId::for_all_keys(satellite) {
            if let Some(known) = self.outcomes.reports.get_mut(&id).and_then(|store| store.get_report_mut(held.key)) {
                known.forward_until = known.forward_until.max(held.forward_until);
                return Ok(());
            }
        }
        let key_status = report.to_entry().verify_satellite_signature(&self.config.verifier);
        self.invalid_count += u64::from(key_status.is_err());
        let id = StoreId { satellite, is_key_replaced: key_status? == KeyStatus::Replaced };
        held.is_settled =
            held.point.zip(self.outcomes.reports.get(&id)).is_some_and(|(point, store)| store.is_settled(&point))
                && !self.is_known_to_peer(satellite, held.key.tag.to_request_tag());
        let share = held.get_share(id);
        // The sender keeps the report, and offers it again because this node does not list it.
        if self.exhausted_shares.contains(&share) {
            return Ok(());
        }
        self.events.extend(report.get_receipt().cloned().map(Event::Receipt));
        let is_heartbeat = report.get_link().is_some_and(|link| matches!(link.event, ChainEvent::Heartbeat { .. }));
        self.events.push_back(Event::Report { report, peer, share, is_key_replaced: id.is_key_replaced });
        self.suppress_echo(peer.map_or(Source::Local, Source::Peer), held.key.tag);
        self.store_report(now, id, held);
        if is_heartbeat && self.config.node.is_center() {
            let keys = self.outcomes.reports[&id].list_requested_keys(now).collect();
            self.request_logging(satellite, keys);
        }
        Ok(())
    }

    /// Returns the report that `proof` names, if this node has a use for the proof.
    fn find_unproven_report(&self, proof: &ReportProof) -> Option<&Report> {
        let ReportInclusion { satellite, key, .. } = &proof.inclusion;
        let center = proof.get_center();
        if *satellite == self.config.node {
            let unproven = self.outcomes.chain.as_ref()?.get_unproven_link(*key)?;
            return (!unproven.final_centers.contains(&center)).then_some(&unproven.report);
        }
        let held = self.outcomes.get_store(*satellite)?.get_reports().get(key)?;
        if self.has_proof_capacity(held, center) { held.report.as_deref() } else { None }
    }

    fn has_proof_capacity(&self, held: &HeldReport, center: NodeId) -> bool {
        !held.is_settled
            && held.proofs.len() < get_required_center_count(&self.root.registry)
            && held.proofs.iter().all(|proof| proof.get_center() != center)
    }

    fn store_proof(&mut self, proof: ReportProof) {
        if self.find_unproven_report(&proof).is_some()
            && let Some(store) = self.outcomes.reports.get_mut(&StoreId::for_last_key(proof.inclusion.satellite))
            && let Some(held) = store.get_report_mut(proof.inclusion.key)
        {
            self.changes.record_change(proof.inclusion.satellite);
            held.proofs.push(Arc::new(proof));
        }
    }
}
