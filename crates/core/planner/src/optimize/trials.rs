//! The objective of the last part of the search: the tail of the wait in many trials with missed passes.
//!
//! Unlike the coverage, it follows both voting paths, and knows that a missed ground pass also loses the vote that it
//! would have relayed. Each trial is one bit of a vector, and the vote counters are bit-sliced, so one instruction
//! advances hundreds of trials.

use super::coverage::Exchange;
use super::problem::Slot;
use super::schedule::Schedule;
use super::tune;
use crate::fleet::Quorums;
use rand::RngExt;
use rand::rngs::SmallRng;
use std::sync::Arc;

const COUNTER_BIT_COUNT: usize = 6;
/// In a larger fleet the misses average out, so the coverage is accurate, and a move would cost too much here.
pub(super) const MAX_SATELLITE_COUNT: usize = (1 << COUNTER_BIT_COUNT) - 1;
const WORD_COUNT: usize = 16;
const GROUP_COUNT: usize = 1;
const PATTERN_COUNT: usize = 4096;

/// One bit per trial of a group.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct TrialSet([u64; WORD_COUNT]);

impl TrialSet {
    const EMPTY: Self = Self([0; WORD_COUNT]);
    const FULL: Self = Self([u64::MAX; WORD_COUNT]);

    #[inline(always)]
    fn combine_sets(mut self, other: Self, combine_words: impl Fn(u64, u64) -> u64) -> Self {
        for index in 0..WORD_COUNT {
            self.0[index] = combine_words(self.0[index], other.0[index]);
        }
        self
    }

    #[inline(always)]
    fn count_trials(self) -> u32 {
        self.0.iter().fold(0, |count, word| count.wrapping_add(word.count_ones()))
    }
}

/// The votes of one kind that the ground holds, in each trial.
struct Tally {
    voters: [TrialSet; MAX_SATELLITE_COUNT + 1],
    counter_bits: [TrialSet; COUNTER_BIT_COUNT],
}

impl Tally {
    const EMPTY: Self =
        Self { voters: [TrialSet::EMPTY; MAX_SATELLITE_COUNT + 1], counter_bits: [TrialSet::EMPTY; COUNTER_BIT_COUNT] };

    #[inline(always)]
    fn add_vote(&mut self, satellite: u16, trials: TrialSet) {
        let voted = &mut self.voters[usize::from(satellite)];
        let mut carry = trials.combine_sets(*voted, |new, old| new & !old);
        *voted = trials.combine_sets(*voted, |new, old| new | old);
        for bit in &mut self.counter_bits {
            (*bit, carry) = (bit.combine_sets(carry, |a, b| a ^ b), bit.combine_sets(carry, |a, b| a & b));
        }
    }

    /// Adds to `trials` those whose count has just reached `quorum`. A greater count need not be recognized.
    #[inline(always)]
    fn mark_quorum(&self, quorum: usize, trials: &mut TrialSet) {
        let mut reached = TrialSet::FULL;
        for (index, bit) in self.counter_bits.iter().enumerate() {
            let ignored = (quorum as u64 >> index & 1).wrapping_sub(1);
            reached = reached.combine_sets(*bit, |a, b| a & (b | ignored));
        }
        *trials = trials.combine_sets(reached, |a, b| a | b);
    }
}

#[derive(Clone)]
pub(super) struct Trials {
    quorums: Quorums,
    last_submit_ms: u32,
    /// Random sets of the trials in which a pass occurs.
    patterns: Arc<[[TrialSet; GROUP_COUNT]]>,
    /// Per slot, an index into `patterns`.
    pattern_indexes: Vec<u16>,
    /// The exchanges of the schedule, by start.
    exchanges: Vec<Exchange>,
    max_exchange_ms: u32,
    first_submit_ms: u32,
    pub p99_wait_ms: u32,
    /// Per sampled submission time, the mean cost of its trials.
    costs: Vec<f32>,
    /// The indexes and values of the costs that the open transaction replaced.
    replaced_costs: Vec<(usize, f32)>,
    step: u32,
    a: f32,
    b: f32,
}

impl Trials {
    /// Call [`Self::draw_trials`] before any other method.
    pub fn new(
        slots: &[Slot],
        quorums: Quorums,
        last_submit_ms: u32,
        miss_probability: f64,
        random: &mut SmallRng,
    ) -> Self {
        let mut draw_word = || (0..64).fold(0, |word, _| word << 1 | u64::from(!random.random_bool(miss_probability)));
        let draw_pattern = |_| std::array::from_fn(|_| TrialSet(std::array::from_fn(|_| draw_word())));
        Self {
            quorums,
            last_submit_ms,
            patterns: (0..PATTERN_COUNT).map(draw_pattern).collect(),
            pattern_indexes: vec![0; slots.len()],
            exchanges: Vec::new(),
            max_exchange_ms: slots.iter().map(|slot| slot.end_ms - slot.start_ms).max().unwrap_or(0),
            first_submit_ms: 0,
            p99_wait_ms: 0,
            costs: Vec::new(),
            replaced_costs: Vec::new(),
            step: (tune("STEP", 8.) * 60000.) as u32,
            a: tune("PA", 0.85) as f32,
            b: tune("PB", 1.05) as f32,
        }
    }

    /// Draws new misses and submission times, so that the search cannot fit the schedule to particular ones.
    pub fn draw_trials(&mut self, schedule: &Schedule<'_>, random: &mut SmallRng) {
        for slot in schedule.list_slots() {
            self.pattern_indexes[slot.index as usize] = random.random_range(0..PATTERN_COUNT as u16);
        }
        self.exchanges = schedule.list_exchanges();
        self.exchanges.sort_unstable_by_key(get_sort_key);
        self.first_submit_ms = random.random_range(0..self.step);
        let submission_count = self.last_submit_ms.div_ceil(self.step).max(1) as usize;
        let mut waits = Vec::new();
        for index in 0..submission_count {
            replay_trials(self, index, u32::MAX / 2, |wait_ms, trial_count| waits.push((wait_ms, trial_count)));
        }
        waits.sort_unstable();
        let mut tail_count = (submission_count * GROUP_COUNT * WORD_COUNT * 64 / 100) as u32;
        while tail_count > 0
            && let Some((wait_ms, trial_count)) = waits.pop()
        {
            (self.p99_wait_ms, tail_count) = (wait_ms.max(1000), tail_count.saturating_sub(trial_count));
        }
        self.costs = (0..submission_count).map(|index| self.compute_cost(index)).collect();
    }

    /// Gives each newly booked slot the misses of the slot that it replaces. Most of the noise then cancels out.
    pub fn inherit_patterns(&mut self, changes: &[(Slot, i8)], random: &mut SmallRng) {
        let mut released: Vec<&Slot> = changes.iter().filter(|(_, sign)| *sign < 0).map(|(slot, _)| slot).collect();
        for (slot, _) in changes.iter().filter(|(_, sign)| *sign > 0) {
            let same_slot = released.iter().position(|other| other.index == slot.index);
            let same_radio = |radio| released.iter().position(|other| other.radios.contains(radio));
            self.pattern_indexes[slot.index as usize] =
                match same_slot.or_else(|| slot.radios.iter().find_map(same_radio)) {
                    Some(index) => self.pattern_indexes[released.swap_remove(index).index as usize],
                    None => random.random_range(0..PATTERN_COUNT as u16),
                };
        }
    }

    /// Returns the change of the cost.
    pub fn apply_exchanges(&mut self, exchanges: &[Exchange]) -> f64 {
        self.replaced_costs.clear();
        let mut ranges = Vec::with_capacity(exchanges.len());
        for exchange in exchanges {
            self.update_exchanges(exchange, exchange.sign);
            let get_index = |time_ms: u32| time_ms.saturating_sub(self.first_submit_ms).div_ceil(self.step) as usize;
            ranges.push((
                get_index(exchange.start_ms.saturating_sub(self.get_max_wait_ms())),
                get_index(exchange.end_ms),
            ));
        }
        ranges.sort_unstable();
        let (mut change, mut next_index) = (0.0, 0);
        for (start, end) in ranges {
            for index in start.max(next_index)..end.min(self.costs.len()) {
                let cost = self.compute_cost(index);
                change += cost - self.costs[index];
                self.replaced_costs.push((index, std::mem::replace(&mut self.costs[index], cost)));
            }
            next_index = next_index.max(end);
        }
        f64::from(change)
    }

    /// Undoes the last call of [`Self::apply_exchanges`].
    pub fn revert_exchanges(&mut self, exchanges: &[Exchange]) {
        for exchange in exchanges.iter().rev() {
            self.update_exchanges(exchange, -exchange.sign);
        }
        for (index, cost) in self.replaced_costs.drain(..) {
            self.costs[index] = cost;
        }
    }

    fn update_exchanges(&mut self, exchange: &Exchange, sign: i8) {
        match (self.exchanges.binary_search_by_key(&get_sort_key(exchange), get_sort_key), sign > 0) {
            (Err(index), true) => self.exchanges.insert(index, *exchange),
            (Ok(index), false) => drop(self.exchanges.remove(index)),
            _ => unreachable!("{exchange:?} is added or removed twice"),
        }
    }

    fn get_max_wait_ms(&self) -> u32 {
        (self.p99_wait_ms as f32 * self.b) as u32
    }

    fn compute_cost(&self, index: usize) -> f32 {
        let (mut cost, scale) = (0.0, 1.0 / self.p99_wait_ms as f32);
        replay_trials(self, index, self.get_max_wait_ms(), |wait_ms, trial_count| {
            cost += trial_count as f32 * (wait_ms as f32 * scale - self.a).max(0.0).powi(2);
        });
        cost
    }
}

fn get_sort_key(exchange: &Exchange) -> (u32, [u32; 2], u16) {
    (exchange.start_ms, exchange.slots, exchange.satellite)
}

/// Calls `record_wait` with each wait of the submission `index` and its number of trials. No wait exceeds `max_wait_ms`.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512vl+avx512vpopcntdq", "x86_64+avx2+popcnt"))]
fn replay_trials<Recorder: FnMut(u32, u32)>(
    trials: &Trials,
    index: usize,
    max_wait_ms: u32,
    mut record_wait: Recorder,
) {
    let (submit_ms, quorums) = (trials.first_submit_ms + index as u32 * trials.step, trials.quorums);
    let find_index = |time_ms: u32| trials.exchanges.partition_point(|exchange| exchange.start_ms < time_ms);
    let exchanges = &trials.exchanges[find_index(submit_ms.saturating_sub(trials.max_exchange_ms))
        ..find_index(submit_ms.saturating_add(max_wait_ms))];
    for group in 0..GROUP_COUNT {
        let get_occurrence = |exchange: &Exchange| {
            let get_pattern = |slot: u32| trials.patterns[usize::from(trials.pattern_indexes[slot as usize])][group];
            get_pattern(exchange.slots[0]).combine_sets(get_pattern(exchange.slots[1]), |a, b| a & b)
        };
        let (mut prepare_votes, mut commit_votes) = (Tally::EMPTY, Tally::EMPTY);
        let (mut prepared, mut finalized) = (TrialSet::EMPTY, TrialSet::EMPTY);
        let (mut final_count, mut prepared_count, mut first_open_index) = (0, 0, 0);
        for (index, exchange) in exchanges.iter().enumerate().filter(|(_, exchange)| exchange.end_ms > submit_ms) {
            prepare_votes.add_vote(exchange.satellite, get_occurrence(exchange));
            if index + 1 < quorums.two_phase {
                continue;
            }
            prepare_votes.mark_quorum(quorums.two_phase, &mut prepared);
            // A new prepare certificate also goes up over the exchanges that are still open.
            let previous_count = std::mem::replace(&mut prepared_count, prepared.count_trials());
            let now_ms = exchange.start_ms.max(submit_ms);
            while exchanges[first_open_index].end_ms <= now_ms {
                first_open_index += 1;
            }
            let open = &exchanges[if prepared_count > previous_count { first_open_index } else { index }..=index];
            for other in open.iter().filter(|other| other.end_ms > now_ms) {
                commit_votes.add_vote(other.satellite, get_occurrence(other).combine_sets(prepared, |a, b| a & b));
                commit_votes.mark_quorum(quorums.two_phase, &mut finalized);
            }
            if let Some(quorum) = quorums.fast {
                prepare_votes.mark_quorum(quorum, &mut finalized);
            }
            let previous_count = std::mem::replace(&mut final_count, finalized.count_trials());
            record_wait(now_ms - submit_ms, final_count - previous_count);
            if final_count == TrialSet::FULL.count_trials() {
                break;
            }
        }
        record_wait(max_wait_ms, TrialSet::FULL.count_trials() - final_count);
    }
}
