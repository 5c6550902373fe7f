//! The seeded arrival process of an open loop, and the shape of each submission.

use crate::specification::{EntryMix, Workload};
use orbital_protocol::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedIndex;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

/// Each window holds exactly its share of the entry rate; within it, arrival times are independent and uniform. At
/// the time scale of a receipt this is a Poisson process, and the offered rate has no sampling error.
const WINDOW_MS: u64 = 100;

/// Creates the random number generator of one named stream of a run.
pub fn create_rng(seed: u64, stream: impl Hash) -> SmallRng {
    SmallRng::seed_from_u64(BuildHasherDefault::<DefaultHasher>::default().hash_one((seed, stream)))
}

/// Returns a distribution over `0..count` in which index `i` has weight `(i + 1)^-exponent`.
pub(crate) fn create_zipf(count: usize, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-exponent))).expect("count is positive")
}

/// The kind and entry count of one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubmissionShape {
    /// Index into `Workload::entries`.
    pub mix_index: usize,
    pub entry_count: u32,
}

/// Draws shapes so that each `[[entry]]` table gets its `weight` as a share of entries.
#[derive(Clone)]
pub struct ShapeSampler {
    workload: Arc<Workload>,
    mixes: WeightedIndex<f64>,
}

impl ShapeSampler {
    pub fn new(workload: Arc<Workload>) -> Self {
        let mixes = WeightedIndex::new(workload.entries.iter().map(get_submission_weight));
        Self { mixes: mixes.expect("a validated workload has a positive weight"), workload }
    }

    pub fn draw_shape(&self, rng: &mut SmallRng) -> SubmissionShape {
        let mix_index = self.mixes.sample(rng);
        let [minimum, maximum] = self.workload.entries[mix_index].batch_size;
        SubmissionShape { mix_index, entry_count: rng.random_range(minimum..=maximum) }
    }
}

fn get_submission_weight(mix: &EntryMix) -> f64 {
    mix.weight / mix.get_mean_batch_size()
}

/// Returns the mean number of submissions per entry.
pub(crate) fn compute_submissions_per_entry(workload: &Workload) -> f64 {
    let total_weight: f64 = workload.entries.iter().map(|mix| mix.weight).sum();
    workload.entries.iter().map(get_submission_weight).sum::<f64>() / total_weight
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The scheduled send time, from the start of the load.
    pub time: Duration,
    pub client_index: usize,
    pub shape: SubmissionShape,
}

/// The arrivals of `rate_share` of one center's load.
pub struct ArrivalSchedule {
    shapes: ShapeSampler,
    clients: WeightedIndex<f64>,
    rng: SmallRng,
    rate_share: f64,
    window_index: u64,
    /// Entries due but not yet drawn. Negative after a batch has exceeded its window's share.
    entry_balance: f64,
}

impl ArrivalSchedule {
    /// Returns the schedule of one of `pacer_count` threads that share the load of `center`.
    pub fn create_for_pacer(workload: Arc<Workload>, center: NodeId, pacer_index: u32, pacer_count: u32) -> Self {
        let rng = create_rng(workload.seed, ("arrivals", center, pacer_index));
        let rate_share = 1.0 / f64::from(pacer_count);
        let clients = create_zipf(workload.client_count as usize, workload.client_zipf);
        Self { shapes: ShapeSampler::new(workload), clients, rng, rate_share, window_index: 0, entry_balance: 0.0 }
    }

    /// Returns the start time of the next window and its arrivals in time order.
    pub fn draw_window(&mut self) -> (Duration, Vec<Arrival>) {
        let length = Duration::from_millis(WINDOW_MS);
        let start = Duration::from_millis(WINDOW_MS * self.window_index);
        self.window_index += 1;
        let rate = self.shapes.workload.get_rate((start + length / 2).as_secs_f64());
        self.entry_balance += rate * self.rate_share * length.as_secs_f64();
        let mut arrivals = Vec::new();
        while self.entry_balance > 0.0 {
            let shape = self.shapes.draw_shape(&mut self.rng);
            self.entry_balance -= f64::from(shape.entry_count);
            let time = start + length.mul_f64(self.rng.random());
            arrivals.push(Arrival { time, client_index: self.clients.sample(&mut self.rng), shape });
        }
        arrivals.sort_unstable_by_key(|arrival| arrival.time);
        (start, arrivals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::specification::tests::WORKLOAD_TOML;

    fn draw_ten_seconds(seed: u64) -> Vec<Arrival> {
        let workload = Arc::new(Workload { seed, ..Workload::parse_text(WORKLOAD_TOML).unwrap() });
        let mut schedule = ArrivalSchedule::create_for_pacer(workload, NodeId::FIRST_CENTER, 0, 1);
        (0..10_000 / WINDOW_MS).flat_map(|_| schedule.draw_window().1).collect()
    }

    fn count_entries(arrivals: &[Arrival], predicate: impl Fn(&Arrival) -> bool) -> f64 {
        arrivals.iter().filter(|arrival| predicate(arrival)).map(|arrival| f64::from(arrival.shape.entry_count)).sum()
    }

    #[test]
    fn follow_rate_bursts_weights_and_skew() {
        let arrivals = draw_ten_seconds(1);
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.time));
        let total_count = count_entries(&arrivals, |_| true);
        assert!((320_000.0..320_064.0).contains(&total_count), "{total_count}");
        let burst_count = count_entries(&arrivals, |arrival| (2.0..3.5).contains(&arrival.time.as_secs_f64()));
        assert!((burst_count - 150_000.0).abs() < 64.0, "{burst_count}");
        let action_share = count_entries(&arrivals, |arrival| arrival.shape.mix_index == 1) / total_count;
        assert!((action_share - 0.1).abs() < 0.01, "{action_share}");
        let expected_share = 1.0 / (1..=200).map(|rank| f64::from(rank).powf(-1.1)).sum::<f64>();
        let first_client_share = count_entries(&arrivals, |arrival| arrival.client_index == 0) / total_count;
        assert!((first_client_share - expected_share).abs() < 0.02, "{first_client_share}");
    }

    #[test]
    fn repeat_schedule_for_the_same_seed_only() {
        assert!(draw_ten_seconds(1) == draw_ten_seconds(1));
        assert!(draw_ten_seconds(1) != draw_ten_seconds(2));
    }
}
