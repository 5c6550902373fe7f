//! Separates the misses of a satellite's outage, of a station's outage and of chance.

use super::NodeHealth;
use crate::DEFAULT_MISS_PROBABILITY;
use orbital_contact_plan::GroundPass;
use orbital_protocol::{NodeId, PassResult};
use std::collections::{BTreeMap, BTreeSet};

/// [`DEFAULT_MISS_PROBABILITY`] counts as this many observed passes.
const PRIOR_PASS_COUNT: f64 = 20.0;
/// A satellite is unreliable if the median one would miss as many passes with less than this probability.
const UNRELIABILITY_SIGNIFICANCE: f64 = 0.001;
/// The same for the misses outside its longest run, so that one outage that has ended does not suffice.
const RECURRENCE_SIGNIFICANCE: f64 = 0.1;
/// A longer run of misses at one station says nothing about the reliability of its satellites.
const MAX_CHANCE_RUN_LENGTH: usize = 4;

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
/// its length, and independent misses keep their share. The passes of `excluded_satellites` are left out.
pub(super) fn estimate_miss_probability(passes: &PassResults, excluded_satellites: &[NodeId]) -> f64 {
    let mut has_missed_last = BTreeMap::new();
    let mut sample_count = PRIOR_PASS_COUNT;
    let mut miss_count = PRIOR_PASS_COUNT * DEFAULT_MISS_PROBABILITY;
    for (pass, is_missed) in list_attempts(passes).filter(|(pass, _)| !excluded_satellites.contains(&pass.satellite)) {
        let previous = [pass.satellite, pass.center].map(|node| has_missed_last.insert(node, is_missed));
        if !previous.contains(&Some(true)) {
            sample_count += 1.0;
            miss_count += f64::from(is_missed);
        }
    }
    miss_count / sample_count
}

/// Lists the satellites that are heard at times, and keep missing far more passes than the others. The worst is first.
pub(super) fn list_unreliable_satellites(passes: &PassResults) -> Vec<NodeId> {
    let satellite_runs = compute_run_lengths(passes, Side::Satellite);
    let station_runs = compute_run_lengths(passes, Side::Station);
    let mut histories: BTreeMap<NodeId, Vec<bool>> = BTreeMap::new();
    for (pass, is_missed) in list_attempts(passes) {
        if !is_missed || station_runs[&pass] <= satellite_runs[&pass].max(MAX_CHANCE_RUN_LENGTH) {
            histories.entry(pass.satellite).or_default().push(is_missed);
        }
    }
    let count_misses = |history: &[bool]| history.iter().filter(|is_missed| **is_missed).count();
    let mut shares =
        Vec::from_iter(histories.values().map(|history| count_misses(history) as f64 / history.len() as f64));
    shares.sort_by(f64::total_cmp);
    let typical_share = shares.get(shares.len() / 2).map_or(0.0, |share| share.max(DEFAULT_MISS_PROBABILITY));
    let mut outliers = Vec::new();
    for (satellite, history) in histories {
        let miss_count = count_misses(&history);
        let longest_run = history.split(|is_missed| !is_missed).map(<[bool]>::len).max().unwrap_or(0);
        let chance = compute_tail_probability(history.len(), miss_count, typical_share);
        let recurrence_chance =
            compute_tail_probability(history.len() - longest_run, miss_count - longest_run, typical_share);
        if chance < UNRELIABILITY_SIGNIFICANCE && recurrence_chance < RECURRENCE_SIGNIFICANCE {
            outliers.push((chance, satellite));
        }
    }
    outliers.sort_by(|left, right| left.0.total_cmp(&right.0));
    outliers.into_iter().map(|(_, satellite)| satellite).collect()
}

/// Returns the binomial probability of at least `miss_count` misses in `pass_count` passes.
fn compute_tail_probability(pass_count: usize, miss_count: usize, miss_share: f64) -> f64 {
    let mut combination_count = 1.0;
    let mut sum = 0.0;
    for heard_count in 0..=pass_count - miss_count {
        let other_count = pass_count - heard_count;
        sum += combination_count * (1.0 - miss_share).powi(heard_count as i32) * miss_share.powi(other_count as i32);
        combination_count *= other_count as f64 / (heard_count + 1) as f64;
    }
    sum
}

/// Lists for each of `nodes` the peer of each miss since it was last heard. A miss belongs to the end at which it is part of the
/// longer run of consecutive misses, and to both ends if the runs are equal.
pub(super) fn list_attributed_misses(
    passes: &PassResults,
    side: Side,
    nodes: &BTreeMap<NodeId, NodeHealth>,
) -> BTreeMap<NodeId, Vec<NodeId>> {
    let opposite_lengths = compute_run_lengths(passes, side.get_opposite());
    let mut peers = BTreeMap::<_, Vec<_>>::new();
    for (pass, length) in compute_run_lengths(passes, side) {
        let node = side.get_node(&pass);
        if length >= opposite_lengths[&pass] && nodes[&node].is_unheard_since(pass.start) {
            peers.entry(node).or_default().push(side.get_opposite().get_node(&pass));
        }
    }
    peers
}

/// Returns for each missed pass the length of the run of misses that holds it, among the passes of its node at `side`.
/// Once a station has heard a satellite again, only the misses of satellites that have returned still speak for its outage.
fn compute_run_lengths(passes: &PassResults, side: Side) -> BTreeMap<GroundPass, usize> {
    let mut attempts = Vec::from_iter(list_attempts(passes));
    let heard_passes = attempts.iter().filter(|(_, is_missed)| !is_missed);
    let last_heard_passes = BTreeMap::from_iter(heard_passes.map(|(pass, _)| (pass.satellite, *pass)));
    let has_returned = |pass: &GroundPass| last_heard_passes.get(&pass.satellite) > Some(pass);
    let mut lengths = BTreeMap::new();
    if side == Side::Station {
        let explained_misses = list_explained_misses(&attempts, has_returned);
        attempts.retain(|(pass, _)| !explained_misses.contains(pass));
        lengths.extend(explained_misses.into_iter().map(|pass| (pass, 0)));
    }
    attempts.sort_by_key(|(pass, _)| side.get_node(pass));
    for history in attempts.chunk_by(|left, right| side.get_node(&left.0) == side.get_node(&right.0)) {
        for run in history.split(|(_, is_missed)| !is_missed) {
            let mut length = run.len();
            if side == Side::Station && run.last() != history.last() {
                length = length.min(1 + run.iter().filter(|(pass, _)| has_returned(pass)).count());
            }
            lengths.extend(run.iter().map(|(pass, _)| (*pass, length)));
        }
    }
    lengths
}

/// Lists the last misses of each satellite that has missed several passes directly before one that their station heard. Its
/// own outage explains those misses, so they are no evidence against any station.
fn list_explained_misses(
    attempts: &[(GroundPass, bool)],
    has_returned: impl Fn(&GroundPass) -> bool,
) -> BTreeSet<GroundPass> {
    let mut is_next_missed = BTreeMap::new();
    let mut last_misses = BTreeMap::<_, (usize, Vec<_>)>::new();
    for &(pass, is_missed) in attempts.iter().rev() {
        let has_working_station = is_next_missed.insert(pass.center, is_missed) == Some(false);
        if is_missed && !has_returned(&pass) {
            let (isolated_count, misses) = last_misses.entry(pass.satellite).or_default();
            *isolated_count += usize::from(has_working_station);
            misses.push(pass);
        }
    }
    last_misses.into_values().filter(|(isolated_count, _)| *isolated_count > 1).flat_map(|(_, misses)| misses).collect()
}
