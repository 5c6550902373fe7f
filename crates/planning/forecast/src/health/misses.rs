//! Separates the misses of a satellite's outage, of a station's outage and of chance.

use super::NodeHealth;
use crate::DEFAULT_MISS_PROBABILITY;
use orbital_contact_plan::GroundPass;
use orbital_protocol::{NodeId, PassResult};
use std::collections::BTreeMap;

/// [`DEFAULT_MISS_PROBABILITY`] counts as this many observed passes.
const PRIOR_PASS_COUNT: f64 = 20.0;

type PassResults = BTreeMap<GroundPass, Option<PassResult>>;

/// One end of a ground pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Satellite,
    Station,
}

impl Side {
    pub fn get_node(self, pass: &GroundPass) -> NodeId {
        match self {
            Self::Satellite => pass.satellite,
            Self::Station => pass.center,
        }
    }

    fn get_opposite(self) -> Self {
        match self {
            Self::Satellite => Self::Station,
            Self::Station => Self::Satellite,
        }
    }
}

/// Lists the passes during which a gateway listened, and whether each was missed.
fn list_attempts(passes: &PassResults) -> impl Iterator<Item = (GroundPass, bool)> {
    passes.iter().filter_map(|(pass, result)| match (*result)? {
        PassResult::Heard => Some((*pass, false)),
        PassResult::Missed => Some((*pass, true)),
        PassResult::GatewayDown => None,
    })
}

/// Samples the passes before which neither node had missed its last one. An outage then counts as one miss, whatever
/// its length, and independent misses keep their share.
pub(super) fn estimate_miss_probability(passes: &PassResults) -> f64 {
    let mut has_missed_last = BTreeMap::new();
    let mut sample_count = PRIOR_PASS_COUNT;
    let mut miss_count = PRIOR_PASS_COUNT * DEFAULT_MISS_PROBABILITY;
    for (pass, is_missed) in list_attempts(passes) {
        let previous = [pass.satellite, pass.center].map(|node| has_missed_last.insert(node, is_missed));
        if !previous.contains(&Some(true)) {
            sample_count += 1.0;
            miss_count += f64::from(is_missed);
        }
    }
    miss_count / sample_count
}

/// Counts for each of `nodes` the misses since it was last heard. A miss belongs to the end at which it is part of the
/// longer run of consecutive misses, and to both ends if the runs are equal.
pub(super) fn count_attributed_misses(
    passes: &PassResults,
    side: Side,
    nodes: &BTreeMap<NodeId, NodeHealth>,
) -> BTreeMap<NodeId, i32> {
    let opposite_lengths = compute_run_lengths(passes, side.get_opposite());
    let mut counts = BTreeMap::new();
    for (pass, length) in compute_run_lengths(passes, side) {
        let node = side.get_node(&pass);
        if length >= opposite_lengths[&pass] && nodes[&node].is_unheard_since(pass.start) {
            *counts.entry(node).or_default() += 1;
        }
    }
    counts
}

/// Returns for each missed pass the length of the run of misses that holds it, among the passes of its node at `side`.
fn compute_run_lengths(passes: &PassResults, side: Side) -> BTreeMap<GroundPass, usize> {
    let mut attempts = Vec::from_iter(list_attempts(passes));
    attempts.sort_by_key(|(pass, _)| side.get_node(pass));
    let runs = attempts.chunk_by(|left, right| side.get_node(&left.0) == side.get_node(&right.0) && left.1 == right.1);
    runs.filter(|run| run[0].1).flat_map(|run| run.iter().map(|(pass, _)| (*pass, run.len()))).collect()
}
