//! The pending anchors of one log, and how long each has been waiting.

use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Beyond this many anchors of one log, the least useful one is dropped or the newest two are merged.
const MAX_ANCHORS_PER_LOG: usize = 256;

/// A tree state that an anchor starts from or ends at. After a fork, the size alone is ambiguous.
pub(crate) type Boundary = (u64, Hash);

pub(crate) struct PendingAnchor {
    pub anchor: Arc<Anchor>,
    pub start: Boundary,
    /// The frontier at the anchor's end, which verifies the next anchor.
    pub frontier: CompactRange,
}

/// A graph whose vertices are boundaries and whose edges are anchors.
///
/// Relays keep anchors apart instead of merging them, since a merged anchor is useless to a proposer whose last block
/// ends inside it.
#[derive(Clone, Default)]
pub(crate) struct AnchorGraph {
    anchors: BTreeMap<(Boundary, Boundary), Arc<PendingAnchor>>,
    /// The tip's state of this log.
    base: Boundary,
    /// The consecutive anchors that lead furthest from `base`.
    path: Vec<Arc<PendingAnchor>>,
    /// Since when each boundary has been reachable from `base` and has had an anchor that starts at it.
    ///
    /// Anyone can merge public anchors into a new one, so a wait that belonged to an anchor could be restarted.
    wait_starts: BTreeMap<Boundary, MissionTime>,
    /// When the first anchor that ends at each boundary arrived.
    arrivals: BTreeMap<Boundary, MissionTime>,
}

pub(crate) fn get_boundary(checkpoint: &Checkpoint) -> Boundary {
    (checkpoint.size, checkpoint.root)
}

/// Returns one anchor that covers the consecutive anchors of `path`, or `None` if `path` is empty.
pub(crate) fn merge_path(path: &[Arc<PendingAnchor>]) -> Option<Arc<Anchor>> {
    let anchors = path.iter().map(|pending| Arc::clone(&pending.anchor));
    anchors.reduce(|merged, next| Arc::new(merged.merge(&next).expect("anchors of a path are adjacent")))
}

/// The last anchor of a path to each reachable boundary.
type LastSteps<'a> = BTreeMap<Boundary, &'a Arc<PendingAnchor>>;

fn collect_path<'a>(last_steps: &LastSteps<'a>, last: Option<&&'a Arc<PendingAnchor>>) -> Vec<Arc<PendingAnchor>> {
    let steps = std::iter::successors(last, |pending| last_steps.get(&pending.start));
    let mut path: Vec<_> = steps.map(|&pending| Arc::clone(pending)).collect();
    path.reverse();
    path
}

impl PendingAnchor {
    pub fn get_end(&self) -> Boundary {
        get_boundary(self.anchor.get_checkpoint())
    }

    fn get_key(&self) -> (Boundary, Boundary) {
        (self.start, self.get_end())
    }
}

impl AnchorGraph {
    pub fn new(base: Boundary) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn get_path(&self) -> &[Arc<PendingAnchor>] {
        &self.path
    }

    /// Lists the anchors of every branch, in ascending order of start.
    pub fn list_anchors(&self) -> impl DoubleEndedIterator<Item = &Arc<PendingAnchor>> + ExactSizeIterator {
        self.anchors.values()
    }

    /// Lists the anchors that the tip leads to, in ascending order of start.
    pub fn list_reachable_anchors(&self) -> impl Iterator<Item = &Arc<PendingAnchor>> {
        self.list_anchors().filter(|pending| self.wait_starts.contains_key(&pending.start))
    }

    /// Returns since when an anchor has extended the tip's state of the log.
    pub fn get_wait_start(&self) -> Option<MissionTime> {
        self.wait_starts.get(&self.base).copied()
    }

    pub fn get_arrival(&self, end: Boundary) -> Option<MissionTime> {
        self.arrivals.get(&end).copied()
    }

    /// Returns a resolution of the claims in `state`, if pending anchors lead from each of them to the next.
    pub fn build_resolution(&self, log: LogId, state: &LogState) -> Option<Resolution> {
        let mut start = state.get_checkpoint(log);
        let mut anchors = Vec::new();
        for claim in state.dispute.get_claims() {
            let end = claim.statement.checkpoint;
            let merged = self.find_anchor(&start, &end)?;
            anchors.push(Anchor { certificate: claim.clone(), range: merged.range.clone() });
            start = end;
        }
        Some(Resolution { log, anchors })
    }

    /// Merges the anchors that lead from `start` to `end`, if any do.
    pub fn find_anchor(&self, start: &Checkpoint, end: &Checkpoint) -> Option<Arc<Anchor>> {
        let last_steps = self.find_last_steps(get_boundary(start));
        merge_path(&collect_path(&last_steps, last_steps.get(&get_boundary(end))))
    }

    pub fn set_base(&mut self, now: MissionTime, base: Boundary) {
        if base != self.base {
            self.base = base;
            self.update_path(now);
        }
    }

    pub fn insert_anchor(&mut self, now: MissionTime, pending: PendingAnchor) {
        self.arrivals.entry(pending.get_end()).or_insert(now);
        self.anchors.insert(pending.get_key(), Arc::new(pending));
        self.update_path(now);
        if self.anchors.len() > MAX_ANCHORS_PER_LOG {
            self.evict_anchor();
            let ends = BTreeSet::from_iter(self.anchors.keys().map(|(_, end)| *end));
            self.arrivals.retain(|end, _| ends.contains(end));
            self.update_path(now);
        }
    }

    /// Drops the anchors that start below `final_boundary`. Returns the certificates of those that neither end there nor
    /// have a successor, and so may be of another branch.
    pub fn prune_anchors(&mut self, final_boundary: Boundary) -> Vec<AnchorCertificate> {
        let continued = BTreeSet::from_iter(self.anchors.keys().map(|(start, _)| *start).chain([final_boundary]));
        self.arrivals.retain(|end, _| end.0 > final_boundary.0);
        let pruned = self.anchors.extract_if(.., |(start, _), _| start.0 < final_boundary.0);
        pruned
            .filter(|((_, end), _)| !continued.contains(end))
            .map(|(_, pending)| pending.anchor.certificate.clone())
            .collect()
    }

    /// Lists the certificates of the anchors without a successor.
    pub fn list_last_certificates(&self) -> impl Iterator<Item = &AnchorCertificate> {
        let continued = BTreeSet::from_iter(self.anchors.keys().map(|(start, _)| *start));
        let last_anchors = self.anchors.iter().filter(move |((_, end), _)| !continued.contains(end));
        last_anchors.map(|(_, pending)| &pending.anchor.certificate)
    }

    pub fn clamp_times(&mut self, now: MissionTime) {
        self.wait_starts.values_mut().chain(self.arrivals.values_mut()).for_each(|start| *start = now.min(*start));
    }

    /// Of several anchors with one end the shortest wins, so that peers find their own size among the boundaries.
    fn find_last_steps(&self, base: Boundary) -> LastSteps<'_> {
        let mut last_steps = LastSteps::new();
        for ((start, end), pending) in self.anchors.range((base, Boundary::default())..) {
            if *start == base || last_steps.contains_key(start) {
                last_steps.insert(*end, pending);
            }
        }
        last_steps
    }

    fn update_path(&mut self, now: MissionTime) {
        let last_steps = self.find_last_steps(self.base);
        let path = collect_path(&last_steps, last_steps.values().next_back());
        let starts = self.anchors.keys().map(|(start, _)| *start);
        let reachable_starts = starts.filter(|start| *start == self.base || last_steps.contains_key(start));
        self.wait_starts =
            reachable_starts.map(|start| (start, self.wait_starts.get(&start).copied().unwrap_or(now))).collect();
        self.path = path;
    }

    fn evict_anchor(&mut self) {
        if let Some(key) = self.select_victim() {
            self.anchors.remove(&key);
        } else if let Some(pair @ [first, second]) = self.path.last_chunk()
            && let Some(anchor) = merge_path(pair)
        {
            self.anchors.remove(&first.get_key());
            self.anchors.remove(&second.get_key());
            let merged = PendingAnchor { anchor, start: first.start, frontier: second.frontier.clone() };
            self.anchors.insert(merged.get_key(), Arc::new(merged));
        }
    }

    /// Returns the anchor outside the path whose loss ends the shortest wait: one that the tip does not lead to, or one
    /// beside a shorter anchor with the same start, or else the one with the highest start.
    fn select_victim(&self) -> Option<(Boundary, Boundary)> {
        let is_off_path = |key: &&_| self.path.binary_search_by_key(*key, |pending| pending.get_key()).is_err();
        let keys = || self.anchors.keys();
        let longer_siblings = keys().zip(keys().skip(1)).filter(|(left, right)| left.0 == right.0).map(|pair| pair.1);
        let unreachable_keys = keys().filter(|(start, _)| !self.wait_starts.contains_key(start));
        unreachable_keys.chain(longer_siblings).chain(keys().rev()).find(is_off_path).copied()
    }
}
