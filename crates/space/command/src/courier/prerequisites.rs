//! Delivers to a target the signed outcomes of the prerequisites of its commands.
//!
//! A gateway that holds such a command collects that *evidence* once it decides the command: every success, or one failure.
//! Evidence can start a command, so it travels as the target's data, behind the target's barrier. A report that arrives in any
//! other way counts for nothing here. Each satellite verifies the signature on arrival, so no sender is trusted.

use super::bundles::Priority;
use super::queue::{Item, Position, Rank};
use super::session::CourierSession;
use super::{Courier, ForwardedReport, OVERDUE_MS, Report, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::hash_value, *};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A satellite keeps evidence this long after a gateway has sent it, and longer only while its own command needs it.
const EVIDENCE_LIFETIME_MS: u64 = 2 * OVERDUE_MS;
/// The evidence on a satellite that none of its own commands needs.
const MAX_EVIDENCE_BYTES: usize = 2 << 20;
const MAX_EVIDENCE_BYTES_PER_SENDER: usize = MAX_EVIDENCE_BYTES / 4;

/// A report with the terminal outcome of `command`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrerequisiteReport {
    pub command: CommandId,
    pub forwarded: ForwardedReport,
}

struct Evidence {
    kind: OutcomeKind,
    tag: Tag,
    /// `None` on the target, which forwards nothing.
    report: Option<Arc<Report>>,
    received_at: MissionTime,
    expires_at: MissionTime,
    /// The sender and the bytes that count toward its limit.
    charge: Option<(NodeId, usize)>,
}

impl Evidence {
    fn new(now: MissionTime, target: NodeId, prerequisite: Prerequisite, kind: OutcomeKind) -> Self {
        Self {
            kind,
            tag: Tag::from_hash(hash_value("orbital/1/prerequisite-tag", &(target, prerequisite, kind.is_success()))),
            report: None,
            received_at: now,
            expires_at: now.add_ms(EVIDENCE_LIFETIME_MS),
            charge: None,
        }
    }
}

#[derive(Default)]
pub struct PrerequisiteStore {
    /// By target.
    evidence: BTreeMap<NodeId, BTreeMap<Prerequisite, Evidence>>,
    charged_bytes: BTreeMap<NodeId, usize>,
    /// On a gateway: the targets of the held commands with each prerequisite.
    targets: BTreeMap<Prerequisite, BTreeSet<NodeId>>,
    /// On a gateway: the targets whose evidence must be collected again.
    stale_targets: BTreeSet<NodeId>,
}

impl PrerequisiteStore {
    /// `outcomes` are a result of [`Self::list_outcomes`] for `node`.
    pub fn restore_outcomes(now: MissionTime, node: NodeId, outcomes: Vec<(Prerequisite, OutcomeKind)>) -> Self {
        let mut store = Self::default();
        for (prerequisite, kind) in outcomes {
            store.evidence.entry(node).or_default().insert(prerequisite, Evidence::new(now, node, prerequisite, kind));
        }
        store
    }

    pub fn list_outcomes(&self, target: NodeId) -> Vec<(Prerequisite, OutcomeKind)> {
        self.list_evidence(target).map(|(prerequisite, evidence)| (*prerequisite, evidence.kind)).collect()
    }

    pub fn list_targets(&self) -> impl Iterator<Item = NodeId> {
        self.evidence.keys().copied()
    }

    pub fn list_tags(&self, target: NodeId) -> impl Iterator<Item = Tag> {
        self.list_evidence(target).map(|(_, evidence)| evidence.tag)
    }

    /// On a gateway: lists the prerequisites of the held commands.
    pub fn list_prerequisites(&self) -> impl Iterator<Item = (NodeId, CommandId)> {
        self.targets.keys().map(|prerequisite| (prerequisite.satellite, prerequisite.command))
    }

    pub fn record_order(&mut self, order: &CommandOrder) {
        self.stale_targets.extend(order.list_prerequisites().first().map(|_| order.satellite));
    }

    pub fn record_outcome(&mut self, satellite: NodeId, command: CommandId) {
        self.stale_targets.extend(self.targets.get(&Prerequisite { satellite, command }).into_iter().flatten());
    }

    fn list_evidence(&self, target: NodeId) -> impl Iterator<Item = (&Prerequisite, &Evidence)> {
        self.evidence.get(&target).into_iter().flatten()
    }

    fn find_evidence(&self, target: NodeId, prerequisite: Prerequisite) -> Option<&Evidence> {
        self.evidence.get(&target)?.get(&prerequisite)
    }

    fn has_capacity(&self, sender: NodeId, size: usize) -> bool {
        self.charged_bytes.get(&sender).unwrap_or(&0) + size <= MAX_EVIDENCE_BYTES_PER_SENDER
            && self.charged_bytes.values().sum::<usize>() + size <= MAX_EVIDENCE_BYTES
    }
}

impl Courier {
    /// Returns the state of the prerequisites of `order` by the verified evidence that this node has for its target.
    pub fn evaluate_prerequisites(&self, order: &CommandOrder) -> PrerequisiteState {
        order.evaluate_prerequisites(|required| Some(self.prerequisites.find_evidence(order.satellite, required)?.kind))
    }

    pub(super) fn handle_prerequisite_reports(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        target: NodeId,
        reports: Vec<PrerequisiteReport>,
    ) {
        let node = self.config.node;
        if node.is_center() || !self.root.registry.has_satellite(target) {
            return;
        }
        let needed = if target == node { self.collect_own_prerequisites() } else { BTreeSet::new() };
        for PrerequisiteReport { command, forwarded } in reports {
            if self.has_exhausted_failures(peer) {
                return;
            }
            let lifetime_ms = forwarded.get_lifetime_ms().min(EVIDENCE_LIFETIME_MS);
            let report = forwarded.report;
            let prerequisite = Prerequisite { satellite: report.get_satellite(), command };
            let outcome = report.list_outcomes().iter().find(|outcome| outcome.command == command);
            let Some(kind) = outcome.map(|outcome| outcome.kind).filter(|kind| kind.is_terminal()) else {
                self.record_failure(peer, &"the report has no terminal outcome of the prerequisite");
                continue;
            };
            let mut evidence = Evidence::new(now, target, prerequisite, kind);
            self.mark_known(peer, evidence.tag);
            // A success precedes what a boot without its record has signed.
            let known = self.prerequisites.find_evidence(target, prerequisite);
            let is_known = known.is_some_and(|known| known.kind.is_success() >= kind.is_success());
            let charge = (!needed.contains(&prerequisite)).then(|| (peer, codec::get_encoded_size(&report)));
            if is_known || charge.is_some_and(|(_, size)| !self.prerequisites.has_capacity(peer, size)) {
                continue;
            }
            match report.to_entry().verify_satellite_signature(&self.config.verifier) {
                Ok(KeyStatus::Current | KeyStatus::Retired) => {}
                Ok(KeyStatus::Replaced) => {
                    self.record_failure(peer, &"the outcome of a prerequisite has a replaced key");
                    continue;
                }
                Err(error) => {
                    self.invalid_count += 1;
                    self.record_failure(peer, &error);
                    continue;
                }
            }
            evidence.charge = charge;
            if target != node {
                evidence.report = Some(Arc::new(report));
                evidence.expires_at = now.add_ms(lifetime_ms);
            }
            *self.prerequisites.charged_bytes.entry(peer).or_default() += charge.map_or(0, |(_, size)| size);
            self.prerequisites.evidence.entry(target).or_default().insert(prerequisite, evidence);
            self.is_dirty |= target == node;
            self.changes.record_change(target);
        }
        if !needed.is_empty() {
            self.update_needed_blobs(now);
        }
    }

    /// Lists the evidence for `target` that `peer` should get. It takes the routes of a command.
    pub(super) fn list_prerequisite_items(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        target: NodeId,
    ) -> Vec<(Rank, Position, Item)> {
        if !self.prerequisites.evidence.contains_key(&target) || peer.is_center() || self.is_retired_peer(peer) {
            return Vec::new();
        }
        let is_useful_carrier = self.is_useful_carrier(now, peer, session, target);
        let priority = Priority::Hazardous;
        let rank = if target == peer { Rank::DirectBundle(priority) } else { Rank::CarriedBundle(priority) };
        let items = self.prerequisites.list_evidence(target).filter_map(|(prerequisite, evidence)| {
            let Evidence { tag, received_at, expires_at, .. } = *evidence;
            let is_due = !session.known.contains(&tag)
                && (is_useful_carrier || now.get_ms_since(received_at) >= OVERDUE_MS)
                && self.is_repetition_due(peer, session, received_at);
            let report = evidence.report.clone().filter(|_| is_due)?;
            let lifetime_ms = expires_at.get_ms_since(now);
            let item = Item::Prerequisite { target, command: prerequisite.command, tag, report, lifetime_ms };
            Some((rank, Position::Bundle(!is_useful_carrier, MissionTime::MAX, received_at, 0), item))
        });
        items.collect()
    }

    /// On a gateway: collects the evidence for the targets whose commands or prerequisites have changed.
    pub(super) fn collect_evidence(&mut self, now: MissionTime) {
        let targets = std::mem::take(&mut self.prerequisites.stale_targets);
        if self.config.node.is_center() {
            targets.into_iter().for_each(|target| self.collect_target_evidence(now, target));
        }
    }

    /// Drops the evidence that is no longer needed.
    pub(super) fn maintain_evidence(&mut self, now: MissionTime) {
        if self.config.node.is_center() {
            let store = &mut self.prerequisites;
            store.stale_targets.extend(std::mem::take(&mut store.targets).into_values().flatten());
            return self.collect_evidence(now);
        }
        if self.prerequisites.evidence.is_empty() {
            return;
        }
        let (node, needed) = (self.config.node, self.collect_own_prerequisites());
        let store = &mut self.prerequisites;
        store.charged_bytes.clear();
        store.evidence.retain(|target, target_evidence| {
            target_evidence.retain(|prerequisite, evidence| {
                let max_expiry = now.add_ms(EVIDENCE_LIFETIME_MS);
                let is_needed = *target == node && needed.contains(prerequisite);
                // The clock may have stepped back.
                evidence.expires_at = if is_needed { max_expiry } else { evidence.expires_at.min(max_expiry) };
                now < evidence.expires_at
            });
            for (sender, size) in target_evidence.values().filter_map(|evidence| evidence.charge) {
                *store.charged_bytes.entry(sender).or_default() += size;
            }
            !target_evidence.is_empty()
        });
    }

    fn collect_own_prerequisites(&self) -> BTreeSet<Prerequisite> {
        let entries = self.bundles.list_target_entries(self.config.node);
        entries.flat_map(|(_, held)| held.get_order().list_prerequisites()).copied().collect()
    }

    fn collect_target_evidence(&mut self, now: MissionTime, target: NodeId) {
        let find_outcome = |Prerequisite { satellite, command }| {
            let held = self.find_logged_or_held_report(satellite, command)?;
            Some((held.find_outcome(command)?.kind, held.report.clone()))
        };
        let mut required = BTreeSet::new();
        let mut collected = BTreeMap::new();
        for (_, held) in self.bundles.list_target_entries(target) {
            let order = held.get_order();
            required.extend(order.list_prerequisites().iter().copied());
            let decisive = match order.evaluate_prerequisites(|prerequisite| Some(find_outcome(prerequisite)?.0)) {
                PrerequisiteState::Met => order.list_prerequisites().to_vec(),
                PrerequisiteState::Open => Vec::new(),
                PrerequisiteState::Failed(prerequisite) => vec![prerequisite],
            };
            for prerequisite in decisive {
                let (kind, report) = find_outcome(prerequisite).expect("a decisive prerequisite has an outcome");
                let mut evidence = Evidence { report, ..Evidence::new(now, target, prerequisite, kind) };
                let known = self.prerequisites.find_evidence(target, prerequisite);
                let known = known.filter(|known| known.tag == evidence.tag);
                evidence.received_at = known.map_or(now, |known| known.received_at.min(now));
                collected.insert(prerequisite, evidence);
            }
        }
        let store = &mut self.prerequisites;
        for prerequisite in required {
            self.outcomes.requested.is_request_due |= !store.targets.contains_key(&prerequisite);
            store.targets.entry(prerequisite).or_default().insert(target);
        }
        if !store.list_tags(target).eq(collected.values().map(|evidence| evidence.tag)) {
            self.changes.record_change(target);
        }
        if collected.is_empty() {
            store.evidence.remove(&target);
        } else {
            store.evidence.insert(target, collected);
        }
    }
}
