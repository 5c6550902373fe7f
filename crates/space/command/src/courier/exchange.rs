//! Selects the reports and proofs that a peer lacks, and the tags with which this node lists its own.

use super::bundles::Priority;
use super::outcome_store::StoreId;
use super::queue::{Item, Position, Rank};
use super::report::{ReportKey, get_required_center_count};
use super::report_store::{HeldReport, ReportStore};
use super::session::CourierSession;
use super::{Courier, Event, ForwardedReport, OVERDUE_MS, SessionKind, Share, Tag, TagSet};
use crate::HOUR_MS;
use orbital_protocol::*;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// A satellite requests the proofs of its oldest links, this many in one pass.
const MAX_PROOF_REQUEST_COUNT: usize = 256;
/// Per satellite. A carrier holds few reports, and nearly all of them are among the newest or the requested ones.
const MAX_CARRIED_TAG_COUNT: usize = 256;
/// Returned outcomes precede root traffic, so they get a small part of the pass.
const MAX_RETURNED_BYTES: usize = 32 * 1024;
/// A report that is not flooded lives this long on carriers: the longest usual time until a ground pass.
const SHORT_FORWARDING_PERIOD_MS: u64 = 6 * HOUR_MS;

impl Courier {
    /// Lists this node's requests for proofs, then the reports and proofs of `satellites`, those of `peer` first.
    /// `is_complete` adds this node's old links that `peer` has never listed.
    pub(super) fn list_report_tags(
        &self,
        now: MissionTime,
        peer: NodeId,
        satellites: &BTreeSet<NodeId>,
        is_complete: bool,
    ) -> Vec<Tag> {
        let node = self.config.node;
        let mut tags = Vec::new();
        for unproven in
            self.outcomes.chain.iter().flat_map(|chain| chain.list_requested_links(now)).take(MAX_PROOF_REQUEST_COUNT)
        {
            tags.push(unproven.key.tag.to_request_tag());
            tags.extend(unproven.final_centers.iter().map(|center| unproven.key.tag.to_proof_tag(*center)));
        }
        let mut listed = Vec::new();
        let ids = satellites.iter().copied().flat_map(StoreId::for_all_keys);
        for (id, store) in ids.filter_map(|id| self.outcomes.reports.get_key_value(&id)) {
            let is_offered_by_signer = id.satellite == peer && node.is_center();
            // The peer returns every outcome of a starting satellite that this list omits.
            let is_starting = id.satellite == node && !self.outcomes.has_returned_outcomes;
            let pinned_keys = self.list_evidence_requests(*id);
            let is_listed = |held: &&HeldReport| {
                let is_unlisted = is_complete && id.satellite == node && !held.listed_by.contains(&peer);
                is_offered_by_signer
                    || held.is_circulating(now)
                    || pinned_keys.contains(&held.key)
                    || ((is_starting || is_unlisted) && held.report.is_some())
            };
            let is_carrier = peer.is_satellite() && !is_offered_by_signer && !is_starting;
            let max_count = if is_carrier { MAX_CARRIED_TAG_COUNT } else { usize::MAX };
            let reports = store.get_reports().values().rev().filter(is_listed).take(max_count);
            listed.extend(reports.enumerate().map(|(rank, held)| (!is_offered_by_signer, rank, id, held)));
            for held in store.list_requested_keys(now).filter_map(|key| store.get_reports().get(&key)) {
                tags.extend(held.proofs.iter().map(|proof| proof.get_tag()).chain([held.key.tag]));
            }
        }
        // The satellites take turns, so that a truncated inventory omits only reports of the busiest ones.
        listed.sort_by_key(|(is_carried, rank, ..)| (*is_carried, *rank));
        tags.extend(listed.iter().map(|(.., held)| held.key.tag));
        // A command that has just been retired here is listed too, since the peer may not have the outcome yet.
        for (_, _, id, held) in listed {
            let outcomes = held.outcomes.iter().filter(|outcome| {
                now.get_ms_since(held.received_at) <= OVERDUE_MS
                    && self.is_retiring(id.satellite, outcome.kind)
                    && (outcome.kind.is_terminal() || self.outcomes.find_kind(id.satellite, outcome.command).is_some())
            });
            tags.extend(outcomes.map(|outcome| Tag::from_command(id.satellite, outcome.command)));
        }
        tags
    }

    /// Lists the reports and proofs of `satellite` that `session` has to send to `peer`.
    pub(super) fn list_report_items(
        &self,
        now: MissionTime,
        peer: NodeId,
        session: &CourierSession,
        satellite: NodeId,
    ) -> Vec<(Rank, Position, Item)> {
        let known = &session.known;
        let is_repetition_due = |received_at| self.is_repetition_due(peer, session, received_at);
        let is_flooding = satellite == peer || !session.is_direct;
        let mut items = Vec::new();
        let ids =
            StoreId::for_all_keys(satellite).into_iter().filter(|_| satellite == peer || !self.is_retired_peer(peer));
        for (id, store) in ids.filter_map(|id| Some((id, self.outcomes.reports.get(&id)?))) {
            let is_own = id.satellite == self.config.node;
            let pinned_keys = self.list_evidence_requests(id);
            let window = peer.is_satellite().then(|| store.compute_window(now, &pinned_keys));
            let serves_request = is_flooding || store.has_overdue_request(now);
            let requested_keys = BTreeSet::from_iter(store.list_requested_keys(now).take_while(|_| serves_request));
            for held in store.get_reports().values().filter(|held| !known.contains(&held.key.tag)) {
                let lifetime_ms = held.forward_until.get_ms_since(now);
                let (is_offered, lifetime_ms) = match &window {
                    // This node lists a pinned link, so no peer renews its lifetime.
                    None if pinned_keys.contains(&held.key) => (true, lifetime_ms),
                    None => (held.is_circulating(now) || (is_own && !held.listed_by.contains(&peer)), lifetime_ms),
                    Some(window) if !window.contains(&held.key) => continue,
                    Some(_) if requested_keys.contains(&held.key) || (is_flooding && self.is_flooded(held)) => {
                        (true, lifetime_ms)
                    }
                    Some(_) => (self.needs_carrier(held, known), lifetime_ms.min(SHORT_FORWARDING_PERIOD_MS)),
                };
                if is_offered && is_repetition_due(held.received_at) {
                    let rank = if is_own { Rank::OwnReport } else { Rank::CarriedReport };
                    items.extend(
                        held.report
                            .clone()
                            .map(|report| (held.received_at, rank, Item::Report { report, lifetime_ms })),
                    );
                }
            }
            let (rank, requested): (_, Vec<_>) = if satellite == peer {
                (Rank::DirectProof, list_directly_requested(store, known).collect())
            } else {
                let requested = requested_keys.iter().filter_map(|key| store.get_reports().get(key));
                (Rank::CarriedProof, requested.filter(|held| is_repetition_due(held.received_at)).collect())
            };
            for held in requested {
                let proofs = held.proofs.iter().filter(|proof| !known.contains(&proof.get_tag()));
                let proofs = proofs.take(self.count_missing_proofs(held, known));
                items.extend(proofs.map(|proof| (held.received_at, rank, Item::Proof(proof.clone()))));
            }
        }
        let lost_reports = (satellite == peer).then(|| self.list_lost_predecessor_reports(peer));
        for held in lost_reports.into_iter().flatten().filter(|held| !known.contains(&held.key.tag)) {
            let item = held.report.clone().map(|report| Item::Report { report, lifetime_ms: 0 });
            items.extend(item.map(|item| (now, Rank::DirectBundle(Priority::Hazardous), item)));
        }
        let locate_item = |(received_at, rank, item): (MissionTime, Rank, Item)| {
            // The budget may end before the list does, and a peer without an inventory most likely lacks the newest.
            let is_newest_first = session.kind == SessionKind::OneWayPass && rank.is_carriage();
            let recency = is_newest_first.then_some(Reverse(received_at));
            (rank, Position::Report(recency, Some(satellite) < session.first_report_signer, satellite), item)
        };
        items.into_iter().map(locate_item).collect()
    }

    /// Lists the outcomes that `peer` has signed and may have lost with its disk, newest first.
    pub(super) fn list_returned_reports(&self, now: MissionTime, peer: NodeId, known: &TagSet) -> Vec<ForwardedReport> {
        let mut returned = Vec::new();
        let mut returned_bytes = 0;
        let reports = self.outcomes.get_store(peer).into_iter().flat_map(|store| store.get_reports().values().rev());
        // An old disk may have an ended member as pending, and would end its whole group as soon as this list has arrived.
        let reports = self.list_member_reports(peer).chain(reports);
        let mut tags = TagSet::default();
        let is_missing = |held: &&HeldReport| !held.outcomes.is_empty() && !known.contains(&held.key.tag);
        for held in reports.filter(is_missing).filter(|held| tags.insert(held.key.tag)) {
            let Some(report) = &held.report else { continue };
            returned_bytes += codec::get_encoded_size(&**report);
            if returned_bytes > MAX_RETURNED_BYTES {
                break;
            }
            returned.push(ForwardedReport::new((**report).clone(), held.forward_until.get_ms_since(now)));
        }
        returned
    }

    /// Acts on the `known` tags of the inventory of `peer`.
    pub(super) fn handle_report_tags(&mut self, now: MissionTime, peer: NodeId, known: &TagSet) {
        let node = self.config.node;
        if peer.is_center() && node.is_satellite() {
            self.outcomes.chain.iter_mut().for_each(|chain| chain.record_ground_pass(now, peer));
            let own_reports = self.outcomes.reports.entry(StoreId::for_last_key(node)).or_default().list_reports_mut();
            for held in own_reports.filter(|held| known.contains(&held.key.tag)) {
                self.is_dirty |= held.listed_by.insert(peer);
            }
        }
        if node.is_center()
            && let Some(store) = self.outcomes.reports.get_mut(&StoreId::for_last_key(peer))
        {
            // After a start from an old disk, the signer asks again for proofs that it had verified. It resends the links.
            store.reopen_reports(|held| known.contains(&held.key.tag.to_request_tag()));
            let lacks_proof = |held: &&HeldReport| !known.contains(&held.key.tag.to_proof_tag(node));
            let keys: Vec<_> = list_directly_requested(store, known).filter(lacks_proof).map(|held| held.key).collect();
            self.request_logging(peer, keys);
        }
    }

    /// On a gateway: asks its outbox for each of the requested links that it cannot prove, as after a restart.
    pub(super) fn request_logging(&mut self, satellite: NodeId, keys: Vec<ReportKey>) {
        let share = Share::Satellite(satellite);
        let node = self.config.node;
        let Some(store) = self.outcomes.reports.get_mut(&StoreId::for_last_key(satellite)) else { return };
        for key in keys {
            let Some(held) = store.get_report_mut(key) else { continue };
            held.is_proof_requested = held.report.as_ref().is_some_and(|report| report.is_batch());
            let is_proven = held.proofs.len() >= get_required_center_count(&self.root.registry)
                || held.proofs.iter().any(|proof| proof.get_center() == node);
            if !is_proven
                && !self.exhausted_shares.contains(&share)
                && let Some(report) = held.report.clone()
            {
                self.events.push_back(Event::Report { report, peer: None, share, is_key_replaced: false });
            }
        }
    }

    /// A link with a receipt is five times as large as another, so it goes to every satellite only without a WAN.
    fn is_flooded(&self, held: &HeldReport) -> bool {
        !self.root.registry.parameters.has_wan
            || held.report.as_ref().is_none_or(|report| report.get_receipt().is_none())
    }

    /// Returns whether the report may still have to reach the ground, or concerns a bundle or cancellation that the peer has
    /// listed. A carrier withholds a cancelled command until it holds the target's request for it; see [`Self::is_evidence_due`].
    fn needs_carrier(&self, held: &HeldReport, known: &TagSet) -> bool {
        let is_on_ground =
            self.config.node.is_center() || held.listed_by.len() >= get_required_center_count(&self.root.registry);
        let is_listed = |outcome: &Outcome| {
            known.contains(&Tag::from_command(outcome.satellite, outcome.command))
                || self.cancellations.list_by_id(outcome.command).any(|held| known.contains(&held.tag))
        };
        !is_on_ground || held.outcomes.iter().any(is_listed)
    }

    fn count_missing_proofs(&self, held: &HeldReport, known: &TagSet) -> usize {
        let centers = self.root.registry.centers.keys();
        let known_count = centers.filter(|center| known.contains(&held.key.tag.to_proof_tag(**center))).count();
        get_required_center_count(&self.root.registry).saturating_sub(known_count)
    }
}

fn list_directly_requested<'a>(store: &'a ReportStore, known: &TagSet) -> impl Iterator<Item = &'a HeldReport> {
    store.get_reports().values().filter(|held| known.contains(&held.key.tag.to_request_tag()))
}
