//! The verified items that are not final yet.

mod endorsements;
mod operations;

use crate::{
    Item, Parent,
    anchor_graph::{AnchorGraph, Boundary, PendingAnchor, get_boundary, merge_path},
    anchor_transfer::{AnchorRanges, MAX_LISTED_RANGE_COUNT},
    block::MAX_BODY_BYTES,
    item::ItemKey,
    readiness::ReadinessTable,
    replica::Verdict,
    tree::BlockTree,
};
use orbital_protocol::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A satellite can replace its pending rejoin request this often at once, and then once per interval.
const REJOIN_REPLACEMENT_BURST: u64 = 4;
const REJOIN_REPLACEMENT_INTERVAL_MS: u64 = 10 * crate::MINUTE_MS;
const MAX_PRUNED_CERTIFICATE_COUNT: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Pool {
    logs: BTreeMap<LogId, AnchorGraph>,
    items: BTreeMap<ItemKey, (Item, MissionTime)>,
    /// The keys of the `items` that apply in a child of the tip, in the order in which they apply.
    applicable_keys: Vec<ItemKey>,
    /// The keys of the `items` that a dispute or missing signatures hold back. The wait of such an item starts when it leaves this list.
    blocked_keys: Vec<ItemKey>,
    /// The logs whose pending endorsement is by the endorsers of the tip, each with whether it is of the anchor in the tip.
    endorsed_logs: BTreeMap<LogId, bool>,
    /// The logs whose resolution must not be proposed yet.
    withheld_logs: Vec<LogId>,
    /// How often each satellite has replaced its pending rejoin request.
    replacement_counts: BTreeMap<NodeId, u64>,
    pub readiness: ReadinessTable,
    /// See [`crate::Replica::take_pruned_certificates`].
    pub pruned_certificates: Vec<AnchorCertificate>,
}

impl Pool {
    /// Verifies and adds `item`. The anchors of a valid block need no second verification.
    pub fn insert_item(
        &mut self,
        context: &CryptoContext,
        tree: &BlockTree,
        now: MissionTime,
        item: &Item,
        is_from_block: bool,
    ) -> Verdict {
        match (item, item.compute_key()) {
            (Item::Anchor(anchor), _) => self.insert_anchor(context, tree, now, anchor, is_from_block),
            (Item::Endorsement(endorsement), _) => {
                let states = (tree.get_root().state, tree.get_tip().state);
                self.insert_endorsement(context, states, now, endorsement, is_from_block)
            }
            // Its deadline would end every view.
            (Item::Resolution(_) | Item::PlainRuling(_) | Item::Ruling(_), _)
                if codec::get_encoded_size(std::slice::from_ref(item)) > MAX_BODY_BYTES =>
            {
                Verdict::Ignored
            }
            (Item::Resolution(resolution), Some(key)) => {
                // A resolution of other claims fails too, so a failure does not show that the sender is faulty.
                if self.items.contains_key(&key) || !is_resolution_valid(tree.get_tip().state, resolution) {
                    return Verdict::Ignored;
                }
                self.items.insert(key, (item.clone(), now));
                self.update_tip(context, now, tree.get_tip());
                Verdict::Accepted
            }
            (Item::ConfirmedGovernance(signed, _), Some(key)) => {
                self.insert_keyed_item(context, tree, now, key, &Item::Governance(Arc::clone(signed)))
            }
            (_, Some(key)) => self.insert_keyed_item(context, tree, now, key, item),
            (_, None) => Verdict::Ignored,
        }
    }

    /// Drops what the final `state` has made obsolete.
    pub fn prune_items(&mut self, context: &CryptoContext, state: &RootState) {
        self.logs.retain(|log, graph| {
            let Some(anchored) = state.chain.logs.get(log).filter(|log| log.status.is_active()) else { return false };
            self.pruned_certificates.extend(graph.prune_anchors(get_boundary(&anchored.get_checkpoint(*log))));
            graph.list_anchors().len() > 0
        });
        // An anchor can be both pending and in a block.
        let mut keys = BTreeSet::new();
        self.pruned_certificates.retain(|certificate| {
            let checkpoint = &certificate.statement.checkpoint;
            keys.insert((checkpoint.log, get_boundary(checkpoint)))
        });
        self.pruned_certificates.truncate(MAX_PRUNED_CERTIFICATE_COUNT);
        // A rotation of keys invalidates pending signatures.
        self.items.retain(|key, (item, _)| !key.is_superseded(state) && is_item_valid(context, state, item));
    }

    /// Recomputes which items extend `tip`.
    pub fn update_tip(&mut self, context: &CryptoContext, now: MissionTime, tip: Parent<'_>) {
        for (log, graph) in &mut self.logs {
            graph.set_base(now, get_base(tip.state, *log));
        }
        self.items.retain(|_, (item, _)| match item {
            Item::Resolution(resolution) => is_resolution_valid(tip.state, resolution),
            _ => true,
        });
        for (log, _) in tip.state.list_active_disputes() {
            self.derive_resolution(now, tip.state, log);
        }
        for key in self.blocked_keys.drain(..) {
            self.items.entry(key).and_modify(|(_, arrival)| *arrival = now);
        }
        self.applicable_keys.clear();
        self.readiness.retain_operations(|id| self.items.contains_key(&ItemKey::Governance(id)));
        self.update_endorsed_logs(tip.state);
        let mut state = None;
        let is_tested = |key: &ItemKey| !matches!(key, ItemKey::Endorsement { .. }) && !key.is_superseded(tip.state);
        let mut items: Vec<_> = self.items.iter().filter(|(key, _)| is_tested(key)).collect();
        // A resolution must precede the closing of its log, and a ruling the change of its committee. New governance keys
        // invalidate the signatures of the other operations.
        items.sort_by_key(|(_, (item, _))| match item {
            Item::Resolution(_) | Item::PlainRuling(_) | Item::Ruling(_) => 0,
            Item::Governance(signed) if signed.operation.is_taken_last() => 2,
            _ => 1,
        });
        let mut awaits_dispute = false;
        for (key, (item, _)) in items {
            if matches!(key, ItemKey::Resolution { log, .. } if self.withheld_logs.contains(log)) {
                self.blocked_keys.push(*key);
                continue;
            }
            let state = state.get_or_insert_with(|| tip.state.clone());
            // The operation can depend on the one that waits, as the retirement of a satellite does on its launch.
            if awaits_dispute && operations::is_refused(context, state, item) {
                self.blocked_keys.push(*key);
                continue;
            }
            let result = match item {
                Item::Governance(signed) => {
                    let has_signed = |subject, voter| self.readiness.has_signature(subject, voter);
                    state.apply_governance_if_ready(context, signed, has_signed)
                }
                _ => item.apply(context, state, |_| true),
            };
            awaits_dispute |= matches!(result, Err(StateError::Dispute(DisputeError::CommitteeChange(_))));
            match result {
                Ok(()) => self.applicable_keys.push(*key),
                Err(error) if is_temporary(&error) => self.blocked_keys.push(*key),
                Err(_) => {}
            }
        }
    }

    /// Keeps the resolutions of `logs` from blocks and deadlines.
    pub fn withhold_resolutions(
        &mut self,
        context: &CryptoContext,
        now: MissionTime,
        tip: Parent<'_>,
        logs: Vec<LogId>,
    ) {
        if logs != self.withheld_logs {
            self.withheld_logs = logs;
            self.update_tip(context, now, tip);
        }
    }

    pub fn has_resolution(&self, log: LogId) -> bool {
        self.items
            .keys()
            .any(|key| matches!(key, ItemKey::Resolution { log: resolved_log, .. } if *resolved_log == log))
    }

    pub fn has_ruling(&self, log: LogId) -> bool {
        self.items.contains_key(&ItemKey::Ruling(log))
    }

    /// Lists since when each item has waited that the tip lacks and could apply, with the center of an anchor.
    pub fn list_waits(&self) -> impl Iterator<Item = (Option<NodeId>, MissionTime)> {
        self.list_waits_without(None)
    }

    /// The same without the items that `center` can create at will: its anchors and its gateway's rejoin request.
    pub fn list_waits_without(&self, center: Option<NodeId>) -> impl Iterator<Item = (Option<NodeId>, MissionTime)> {
        let logs = self.logs.iter().filter(move |(log, _)| Some(log.center) != center);
        let anchors = logs.filter_map(|(log, graph)| Some((Some(log.center), graph.get_wait_start()?)));
        let keys = (self.applicable_keys.iter())
            .filter(move |key| !matches!(key, ItemKey::Rejoin { satellite, .. } if Some(*satellite) == center));
        let starts = keys.map(|key| self.items[key].1).chain(self.readiness.admission.get_due_time());
        anchors.chain(starts.map(|start| (None, start)))
    }

    /// Returns the start of the longest wait in [`Self::list_waits`].
    pub fn find_oldest_arrival(&self) -> Option<MissionTime> {
        self.list_waits().map(|(_, start)| start).min()
    }

    /// Moves every wait that starts after a clock that stepped back.
    pub fn clamp_times(&mut self, now: MissionTime) {
        self.logs.values_mut().for_each(|graph| graph.clamp_times(now));
        self.items.values_mut().for_each(|(_, arrival)| *arrival = now.min(*arrival));
        self.readiness.clamp_times(now);
    }

    /// Lists the items for a child of the tip, with one merged anchor per log. The anchors go first, since evidence and
    /// governance may close their epoch. The admission goes last, since no item may follow it.
    pub fn list_candidates(&self, context: &CryptoContext, committee: &Committee) -> Vec<Item> {
        let keyed_items = self.applicable_keys.iter().map(|key| self.items[key].0.clone());
        let keyed_items = (keyed_items.map(|item| self.readiness.confirm_item(context, committee, item)))
            .chain(self.readiness.build_admission(context, committee));
        let anchors = self.list_paths().filter_map(|(_, path)| merge_path(path)).map(Item::Anchor);
        anchors.chain(self.list_applicable_endorsements()).chain(keyed_items).collect()
    }

    pub fn get_graph(&self, log: LogId) -> Option<&AnchorGraph> {
        self.logs.get(&log)
    }

    /// Lists the items other than anchors, whether or not the tip holds them.
    pub fn list_keyed_items(&self) -> impl Iterator<Item = (&ItemKey, &Item)> {
        self.items.iter().map(|(key, entry)| (key, &entry.0))
    }

    pub fn list_operations(&self) -> impl Iterator<Item = (OperationId, &Arc<SignedGovernance>)> {
        self.list_keyed_items().filter_map(|entry| match entry {
            (ItemKey::Governance(id), Item::Governance(signed)) => Some((*id, signed)),
            _ => None,
        })
    }

    /// Returns the nonce of the one pending rejoin request of `satellite`.
    pub fn find_rejoin_nonce(&self, satellite: NodeId) -> Option<[u8; 16]> {
        self.items.keys().find_map(|key| match *key {
            ItemKey::Rejoin { satellite: signer, nonce, .. } if signer == satellite => Some(nonce),
            _ => None,
        })
    }

    pub fn remove_rejoin(&mut self, satellite: NodeId) {
        self.items.retain(|key, _| !matches!(key, ItemKey::Rejoin { satellite: signer, .. } if *signer == satellite));
        self.applicable_keys.retain(|key| self.items.contains_key(key));
    }

    /// Lists the anchors beyond the tip, per log. Those of a forked log end before the known conflict.
    pub fn list_paths(&self) -> impl Iterator<Item = (LogId, &[Arc<PendingAnchor>])> {
        self.logs.iter().map(|(&log, graph)| {
            let path = graph.get_path();
            let Some((Item::Evidence(evidence), _)) = self.items.get(&ItemKey::Evidence(log)) else {
                return (log, path);
            };
            let conflict_size = evidence.smaller.get_checkpoint().size;
            (log, &path[..path.partition_point(|pending| pending.get_end().0 < conflict_size)])
        })
    }

    /// Lists the anchors beyond the tip for a summary.
    pub fn list_anchor_ranges(&self) -> Vec<(LogId, AnchorRanges)> {
        let max_count = MAX_LISTED_RANGE_COUNT / self.logs.len().max(1);
        let list_ranges = |graph: &AnchorGraph| AnchorRanges::from_anchors(graph.list_reachable_anchors(), max_count);
        self.logs.iter().filter_map(|(&log, graph)| Some((log, list_ranges(graph)?))).collect()
    }

    pub fn list_certificates(&self, log: LogId) -> impl DoubleEndedIterator<Item = &AnchorCertificate> {
        self.logs.get(&log).into_iter().flat_map(AnchorGraph::list_anchors).map(|pending| &pending.anchor.certificate)
    }

    pub fn list_last_certificates(&self) -> impl Iterator<Item = &AnchorCertificate> {
        self.logs.values().flat_map(AnchorGraph::list_last_certificates)
    }

    pub fn is_verified(&self, certificate: &AnchorCertificate) -> bool {
        self.list_certificates(certificate.statement.checkpoint.log).rev().any(|known| known == certificate)
    }

    pub fn count_items(&self) -> usize {
        self.items.len() + self.logs.values().map(|graph| graph.list_anchors().len()).sum::<usize>()
    }

    /// Resolves the claims on `log` in `tip` from pending anchors, which saves the trip to a validator. Returns whether it
    /// has added a resolution.
    fn derive_resolution(&mut self, now: MissionTime, tip: &RootState, log: LogId) -> bool {
        let Some(state) = tip.chain.logs.get(&log) else { return false };
        if !state.is_disputed() || !state.status.is_active() || self.has_resolution(log) {
            return false;
        }
        let resolution = self.logs.get(&log).and_then(|graph| graph.build_resolution(log, state));
        let Some(resolution) = resolution.filter(|resolution| is_resolution_valid(tip, resolution)) else {
            return false;
        };
        let item = Item::Resolution(Arc::new(resolution));
        self.items.insert(item.compute_key().expect("a valid resolution has an anchor"), (item, now));
        true
    }

    fn insert_anchor(
        &mut self,
        context: &CryptoContext,
        tree: &BlockTree,
        now: MissionTime,
        anchor: &Arc<Anchor>,
        is_from_block: bool,
    ) -> Verdict {
        let checkpoint = anchor.get_checkpoint();
        let log = checkpoint.log;
        let start_size = anchor.range.get_start();
        let end = get_boundary(checkpoint);
        let head = tree.get_root().state;
        let (Some(anchored), Some(validators)) = (head.chain.logs.get(&log), head.registry.get_validators(log)) else {
            return Verdict::Deferred;
        };
        if anchor.certificate.statement.is_closing && anchored.status == EpochStatus::Open {
            return Verdict::Deferred;
        }
        let known_anchors = || self.logs.get(&log).into_iter().flat_map(|graph| graph.list_anchors().rev());
        if !anchored.status.is_active()
            || start_size < anchored.get_size()
            || start_size >= checkpoint.size
            || known_anchors().any(|known| known.start.0 == start_size && known.get_end() == end)
        {
            return Verdict::Ignored;
        }
        let block_states = tree.get_tip_chain().iter().rev().filter_map(|node| node.state.chain.logs.get(&log));
        let mut starts = (known_anchors().map(|known| &known.frontier))
            .chain(block_states.chain([anchored]).map(|state| &state.frontier))
            .filter(|frontier| frontier.get_end() == start_size)
            .peekable();
        if starts.peek().is_none() {
            return Verdict::Deferred;
        }
        // An anchor of another branch fails here too, so a failure does not show that the sender is faulty.
        let Some((start_root, frontier)) =
            starts.find_map(|start| Some((start.compute_root().ok()?, anchor.extend_frontier(start).ok()?)))
        else {
            return Verdict::Ignored;
        };
        drop(starts);
        if !is_from_block
            && !self.is_verified(&anchor.certificate)
            && let Err(error) = anchor.certificate.verify(context, validators)
        {
            return Verdict::Invalid(error.into());
        }
        let tip = tree.get_tip().state;
        let tip_certificate = tip.chain.logs.get(&log).and_then(|state| state.certificate.as_ref());
        let evidence =
            self.list_certificates(log).chain(tip_certificate).find_map(|other| find_conflict(other, anchor));
        let graph = self.logs.entry(log).or_insert_with(|| AnchorGraph::new(get_base(tip, log)));
        graph.insert_anchor(
            now,
            PendingAnchor { anchor: Arc::clone(anchor), start: (start_size, start_root), frontier },
        );
        if self.derive_resolution(now, tip, log) {
            self.update_tip(context, now, tree.get_tip());
        }
        if let Some(evidence) = evidence {
            self.insert_item(context, tree, now, &Item::Evidence(Arc::new(evidence)), false);
        }
        Verdict::Accepted
    }

    fn insert_keyed_item(
        &mut self,
        context: &CryptoContext,
        tree: &BlockTree,
        now: MissionTime,
        key: ItemKey,
        item: &Item,
    ) -> Verdict {
        let head = tree.get_root().state;
        if self.items.contains_key(&key) || key.is_superseded(head) {
            return Verdict::Ignored;
        }
        match key {
            ItemKey::Evidence(log) if !head.chain.logs.contains_key(&log) => return Verdict::Deferred,
            ItemKey::Ruling(log) if !head.chain.logs.get(&log).is_some_and(LogState::is_tail_undecided) => {
                return Verdict::Deferred;
            }
            ItemKey::Rejoin { satellite, previous_incarnation, .. }
                if previous_incarnation > head.get_incarnation(satellite) =>
            {
                return Verdict::Deferred;
            }
            ItemKey::Rejoin { satellite, nonce, .. } if self.find_rejoin_nonce(satellite) > Some(nonce) => {
                return Verdict::Ignored;
            }
            _ => {}
        }
        if let Item::Ruling(ruling) = item {
            // One for another head fails before any signature is verified, and does not show that the sender is faulty.
            match head.clone().apply_ruling(context, ruling) {
                Ok(()) => {}
                Err(StateError::Dispute(error)) if error.depends_on_head() => return Verdict::Ignored,
                Err(error) => return Verdict::Invalid(error.into()),
            }
        } else if !is_item_valid(context, head, item) {
            return Verdict::Invalid(CertificateError::Malformed("item does not apply to the final state").into());
        }
        let mut arrival = now;
        if let ItemKey::Rejoin { satellite, previous_incarnation, .. } = key {
            let mut replacement_count = 0;
            if let Some(nonce) = self.find_rejoin_nonce(satellite) {
                let replaced = self.items.get(&ItemKey::Rejoin { satellite, previous_incarnation, nonce });
                arrival = replaced.map_or(now, |replaced| replaced.1.min(now));
                replacement_count = self.replacement_counts[&satellite] + 1;
            }
            if replacement_count > REJOIN_REPLACEMENT_BURST + now.get_ms_since(arrival) / REJOIN_REPLACEMENT_INTERVAL_MS
            {
                return Verdict::Ignored;
            }
            self.replacement_counts.insert(satellite, replacement_count);
            self.remove_rejoin(satellite);
        }
        self.items.insert(key, (item.clone(), arrival));
        self.evict_excess_operations(&head.registry);
        let is_kept = self.items.contains_key(&key);
        self.update_tip(context, now, tree.get_tip());
        if is_kept { Verdict::Accepted } else { Verdict::Ignored }
    }
}

/// Returns the boundary from which anchors of `log` extend `state`. No anchor starts from that of a closed or
/// disputed log.
fn get_base(state: &RootState, log: LogId) -> Boundary {
    let active = state.chain.logs.get(&log).filter(|anchored| anchored.status.is_active() && !anchored.is_disputed());
    active.map_or((u64::MAX, Hash::default()), |anchored| get_boundary(&anchored.get_checkpoint(log)))
}

fn is_resolution_valid(tip: &RootState, resolution: &Resolution) -> bool {
    tip.clone().apply_resolution(resolution).is_ok()
}

/// Checks `item` against the final `state`. A governance operation with a later sequence number is valid if its
/// signatures are. A resolution and an endorsement depend on the tip instead.
fn is_item_valid(context: &CryptoContext, state: &RootState, item: &Item) -> bool {
    match item {
        Item::Governance(signed) if signed.operation.sequence > state.registry.governance_sequence => {
            signed.verify(context, &state.registry.governance_keys).is_ok()
        }
        Item::Resolution(_) | Item::Endorsement(_) => true,
        _ => item.apply(context, &mut state.clone(), |_| false).err().is_none_or(|error| is_temporary(&error)),
    }
}

/// Returns whether an item that fails with `error` applies once a dispute has ended or more voters have signed.
fn is_temporary(error: &StateError) -> bool {
    matches!(
        error,
        StateError::Dispute(DisputeError::CommitteeChange(_)) | StateError::Unconfirmed(_) | StateError::UnprovenKey(_)
    )
}

/// Finds two roots for one size. Conflicts between different sizes need the log, so only validators find them.
fn find_conflict(known: &AnchorCertificate, anchor: &Anchor) -> Option<ForkEvidence> {
    let left = &known.statement.checkpoint;
    let right = anchor.get_checkpoint();
    (left.size == right.size && left.root != right.root).then(|| ForkEvidence {
        smaller: CheckpointCertificate::Anchor(known.clone()),
        larger: CheckpointCertificate::Anchor(anchor.certificate.clone()),
        prefix: None,
    })
}
