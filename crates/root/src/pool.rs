//! The verified items that are not final yet.

use crate::{Item, Parent, item::ItemKey, replica::Verdict, tree::BlockTree};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// Beyond this many anchors of one log, the newest ones are merged.
const MAX_ANCHORS_PER_LOG: usize = 256;
/// Operations with later sequence numbers, or competing ones beyond this count, wait on the ground.
const MAX_GOVERNANCE_COUNT: usize = 16;

/// A tree state that an anchor starts from or ends at. After a fork, the size alone is ambiguous.
type Boundary = (u64, Hash);

pub(crate) struct PendingAnchor {
    pub anchor: Arc<Anchor>,
    start: Boundary,
    /// At the anchor's end, to verify the next one.
    frontier: CompactRange,
    arrival: MissionTime,
}

/// The pending anchors of one log.
///
/// Relays keep them apart instead of merging them, since a merged anchor is useless to a proposer whose last block
/// ends inside it.
#[derive(Clone, Default)]
struct AnchorGraph {
    anchors: BTreeMap<(Boundary, Boundary), Arc<PendingAnchor>>,
    /// The tip's state of this log.
    base: Boundary,
    /// The consecutive anchors that lead furthest from `base`.
    path: Vec<Arc<PendingAnchor>>,
}

#[derive(Clone, Default)]
pub(crate) struct Pool {
    logs: BTreeMap<LogId, AnchorGraph>,
    items: BTreeMap<ItemKey, (Item, MissionTime)>,
    /// The keys of the `items` that apply in a child of the tip, in the order in which they apply.
    applicable_keys: Vec<ItemKey>,
}

fn get_boundary(checkpoint: &Checkpoint) -> Boundary {
    (checkpoint.size, checkpoint.root)
}

impl PendingAnchor {
    fn get_key(&self) -> (Boundary, Boundary) {
        (self.start, get_boundary(self.anchor.get_checkpoint()))
    }
}

impl AnchorGraph {
    fn update_path(&mut self) {
        // Of several anchors with one end the shortest wins, so that peers find their own size among the boundaries.
        let mut last_steps: BTreeMap<Boundary, &Arc<PendingAnchor>> = BTreeMap::new();
        for ((start, end), pending) in self.anchors.range((self.base, Boundary::default())..) {
            if *start == self.base || last_steps.contains_key(start) {
                last_steps.insert(*end, pending);
            }
        }
        let steps = std::iter::successors(last_steps.values().next_back(), |pending| last_steps.get(&pending.start));
        self.path = steps.map(|&pending| Arc::clone(pending)).collect();
        self.path.reverse();
    }

    fn insert_anchor(&mut self, pending: PendingAnchor) {
        let pending = Arc::new(pending);
        let extends_path = pending.start == self.path.last().map_or(self.base, |last| last.get_key().1)
            && self.anchors.last_key_value().is_none_or(|(key, _)| key.0 < pending.get_key().1);
        self.anchors.insert(pending.get_key(), Arc::clone(&pending));
        if extends_path {
            self.path.push(pending)
        } else {
            self.update_path()
        }
        if self.anchors.len() > MAX_ANCHORS_PER_LOG {
            self.evict_anchor();
        }
    }

    /// Drops the oldest anchor outside the path, or else merges the last two.
    fn evict_anchor(&mut self) {
        let is_on_path = |key| self.path.binary_search_by_key(key, |pending| pending.get_key()).is_ok();
        if let Some(key) = self.anchors.keys().find(|key| !is_on_path(key)).copied() {
            self.anchors.remove(&key);
        } else if let (Some(second), Some(first)) = (self.path.pop(), self.path.pop()) {
            self.anchors.remove(&first.get_key());
            self.anchors.remove(&second.get_key());
            let anchor = Arc::new(first.anchor.merge(&second.anchor).expect("anchors of a path are adjacent"));
            self.insert_anchor(PendingAnchor { anchor, frontier: second.frontier.clone(), ..*first });
        }
    }

    fn list_certificates(&self) -> impl DoubleEndedIterator<Item = &AnchorCertificate> {
        self.anchors.values().map(|pending| &pending.anchor.certificate)
    }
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
            (_, Some(key)) => self.insert_keyed_item(context, tree, now, key, item),
            (_, None) => Verdict::Ignored,
        }
    }

    /// Drops what the final `state` has made obsolete.
    pub fn prune_items(&mut self, context: &CryptoContext, state: &RootState) {
        self.logs.retain(|log, graph| {
            let Some(anchored) = state.chain.logs.get(log).filter(|log| log.status.is_active()) else { return false };
            graph.anchors.retain(|(start, _), _| start.0 >= anchored.get_size());
            !graph.anchors.is_empty()
        });
        // A rotation of keys invalidates pending signatures.
        self.items.retain(|key, (item, _)| !key.is_superseded(state) && is_item_valid(context, state, item));
    }

    /// Recomputes which items extend `tip`.
    pub fn update_tip(&mut self, context: &CryptoContext, tip: Parent<'_>) {
        for (log, graph) in &mut self.logs {
            let base = get_base(tip.state, *log);
            if base != graph.base {
                graph.base = base;
                graph.update_path();
            }
        }
        self.applicable_keys.clear();
        let mut state = None;
        for (key, (item, _)) in self.items.iter().filter(|(key, _)| !key.is_superseded(tip.state)) {
            if item.apply(context, state.get_or_insert_with(|| tip.state.clone()), |_| true).is_ok() {
                self.applicable_keys.push(*key);
            }
        }
    }

    /// Returns the arrival of the oldest item that the tip lacks and could apply.
    pub fn find_oldest_arrival(&self) -> Option<MissionTime> {
        let anchors = self.logs.values().filter_map(|graph| graph.path.first()).map(|pending| pending.arrival);
        anchors.chain(self.applicable_keys.iter().map(|key| self.items[key].1)).min()
    }

    /// Lists the items for a child of the tip, with one merged anchor per log. The anchors go first, since evidence and
    /// governance may close their epoch.
    pub fn list_candidates(&self) -> Vec<Item> {
        let merge_path = |(_, path): (LogId, &[Arc<PendingAnchor>])| {
            let anchors = path.iter().map(|pending| Arc::clone(&pending.anchor));
            anchors.reduce(|merged, next| Arc::new(merged.merge(&next).expect("anchors of a path are adjacent")))
        };
        let keyed_items = self.applicable_keys.iter().map(|key| self.items[key].0.clone());
        self.list_paths().filter_map(merge_path).map(Item::Anchor).chain(keyed_items).collect()
    }

    /// Lists the items other than anchors, whether or not the tip holds them.
    pub fn list_keyed_items(&self) -> impl Iterator<Item = (&ItemKey, &Item)> {
        self.items.iter().map(|(key, entry)| (key, &entry.0))
    }

    /// Lists the anchors beyond the tip, per log. Those of a forked log end before the known conflict.
    pub fn list_paths(&self) -> impl Iterator<Item = (LogId, &[Arc<PendingAnchor>])> {
        self.logs.iter().map(|(&log, graph)| {
            let Some((Item::Evidence(evidence), _)) = self.items.get(&ItemKey::Evidence(log)) else {
                return (log, &graph.path[..]);
            };
            let conflict_size = evidence.smaller.get_checkpoint().size;
            (
                log,
                &graph.path
                    [..graph.path.partition_point(|pending| pending.anchor.get_checkpoint().size < conflict_size)],
            )
        })
    }

    pub fn list_certificates(&self, log: LogId) -> impl DoubleEndedIterator<Item = &AnchorCertificate> {
        self.logs.get(&log).into_iter().flat_map(AnchorGraph::list_certificates)
    }

    pub fn is_verified(&self, certificate: &AnchorCertificate) -> bool {
        self.list_certificates(certificate.statement.checkpoint.log).rev().any(|known| known == certificate)
    }

    pub fn count_items(&self) -> usize {
        self.items.len() + self.logs.values().map(|graph| graph.anchors.len()).sum::<usize>()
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
        let (log, start_size, end) = (checkpoint.log, anchor.range.get_start(), get_boundary(checkpoint));
        let head = tree.get_root().state;
        let (Some(anchored), Some(validators)) = (head.chain.logs.get(&log), head.registry.get_validators(log)) else {
            return Verdict::Deferred;
        };
        if anchor.certificate.statement.is_closing && anchored.status == EpochStatus::Open {
            return Verdict::Deferred;
        }
        let known_anchors = || self.logs.get(&log).into_iter().flat_map(|graph| graph.anchors.values().rev());
        if !anchored.status.is_active()
            || start_size < anchored.get_size()
            || start_size >= checkpoint.size
            || known_anchors().any(|known| known.start.0 == start_size && known.get_key().1 == end)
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
        let graph =
            self.logs.entry(log).or_insert_with(|| AnchorGraph { base: get_base(tip, log), ..Default::default() });
        graph.insert_anchor(PendingAnchor {
            anchor: Arc::clone(anchor),
            start: (start_size, start_root),
            frontier,
            arrival: now,
        });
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
            ItemKey::Rejoin { satellite, previous_incarnation }
                if previous_incarnation > head.get_incarnation(satellite) =>
            {
                return Verdict::Deferred;
            }
            _ => {}
        }
        if !is_item_valid(context, head, item) {
            return Verdict::Invalid(CertificateError::Malformed("item does not apply to the final state").into());
        }
        self.items.insert(key, (item.clone(), now));
        let mut operations = self.items.keys().filter(|key| matches!(key, ItemKey::Governance { .. }));
        let evicted_key = operations.nth(MAX_GOVERNANCE_COUNT).copied();
        if let Some(evicted_key) = &evicted_key {
            self.items.remove(evicted_key);
        }
        self.update_tip(context, tree.get_tip());
        if evicted_key == Some(key) { Verdict::Ignored } else { Verdict::Accepted }
    }
}

/// Returns the boundary from which anchors of `log` extend `state`. No anchor starts from that of a closed log.
fn get_base(state: &RootState, log: LogId) -> Boundary {
    let active = state.chain.logs.get(&log).filter(|anchored| anchored.status.is_active());
    active.map_or((u64::MAX, Hash::default()), |anchored| get_boundary(&anchored.get_checkpoint(log)))
}

/// A governance operation with a later sequence number is valid if its signatures are.
fn is_item_valid(context: &CryptoContext, state: &RootState, item: &Item) -> bool {
    match item {
        Item::Governance(signed) if signed.operation.sequence > state.registry.governance_sequence => {
            signed.verify(context, &state.registry.governance_keys).is_ok()
        }
        _ => item.apply(context, &mut state.clone(), |_| false).is_ok(),
    }
}

/// Finds two roots for one size. Conflicts between different sizes need the log, so only validators find them.
fn find_conflict(known: &AnchorCertificate, anchor: &Anchor) -> Option<ForkEvidence> {
    let (left, right) = (&known.statement.checkpoint, anchor.get_checkpoint());
    (left.size == right.size && left.root != right.root).then(|| ForkEvidence {
        smaller: CheckpointCertificate::Anchor(known.clone()),
        larger: CheckpointCertificate::Anchor(anchor.certificate.clone()),
        prefix: None,
    })
}
