//! The votes on one submission, and the time at which they reach a quorum.
//!
//! A move shifts each vote's rank by at most the number of satellites that it changes. It is therefore evaluated on a
//! fixed window of ranks around the quorum, in constant time at any fleet size.

/// The numbers of lost votes that a sweep distinguishes.
pub(super) const OUTCOME_COUNT: usize = 4;
/// The most votes that one transaction may replace.
pub(super) const MAX_EDIT_COUNT: usize = 6;
const WINDOW_SIZE: usize = OUTCOME_COUNT + 2 * MAX_EDIT_COUNT;

/// One value for each number of lost votes.
pub(super) type Outcomes = [f32; OUTCOME_COUNT];

pub(super) struct Sweep {
    pub probabilities: Outcomes,
    /// `vote_times_s` from `window_start` on, with the edits of the open transaction.
    window: [f32; WINDOW_SIZE],
    window_start: usize,
    /// Ascending, between copies of the infinities that let the window lie at either end.
    vote_times_s: Vec<f32>,
}

impl Sweep {
    /// `vote_times_s` has one time for each satellite that can still vote, and is not empty. The number of lost votes has
    /// a Poisson distribution with the mean `mean_loss`.
    pub fn new(mut vote_times_s: Vec<f32>, missing_count: usize, mean_loss: f64) -> Self {
        let missing_count = missing_count.clamp(1, vote_times_s.len());
        let spare_count = vote_times_s.len() - missing_count;
        let min_loss = ((mean_loss + 0.5 * mean_loss.sqrt()).round() as usize).saturating_sub(2).min(spare_count);
        let max_loss = (min_loss + OUTCOME_COUNT - 1).min(spare_count);
        let mut probabilities = [0.0; OUTCOME_COUNT];
        let mut log_probability = -mean_loss;
        for loss in 0..max_loss {
            probabilities[loss.saturating_sub(min_loss)] += log_probability.exp() as f32;
            log_probability += (mean_loss / (loss + 1) as f64).ln();
        }
        probabilities[max_loss - min_loss] += 1.0 - probabilities.iter().sum::<f32>();
        vote_times_s.extend([f32::NEG_INFINITY; MAX_EDIT_COUNT].into_iter().chain([f32::INFINITY; WINDOW_SIZE]));
        vote_times_s.sort_unstable_by(f32::total_cmp);
        let window_start = missing_count - 1 + min_loss;
        let mut sweep = Self { probabilities, window: [0.0; WINDOW_SIZE], window_start, vote_times_s };
        sweep.load_window();
        sweep
    }

    /// Returns the time of the quorum for each number of lost votes. An outcome that cannot occur has a finite time too.
    pub fn get_end_times_s(&self) -> Outcomes {
        std::array::from_fn(|index| self.window[MAX_EDIT_COUNT + index].min(1e7))
    }

    /// Moves a vote within the open transaction. Each edit invalidates at most one rank at each end of the window.
    pub fn edit_vote(&mut self, old_s: f32, new_s: f32) {
        let mut removed = [f32::NEG_INFINITY; WINDOW_SIZE + 1];
        for index in 0..WINDOW_SIZE {
            let next_s = self.window.get(index + 1).copied().unwrap_or(f32::INFINITY);
            removed[index + 1] = if self.window[index] < old_s { self.window[index] } else { next_s };
        }
        for index in 0..WINDOW_SIZE {
            let time_s = if removed[index + 1] < new_s { removed[index + 1] } else { new_s };
            self.window[index] = if time_s < removed[index] { removed[index] } else { time_s };
        }
    }

    /// Makes an edit permanent. [`Self::load_window`] must follow the last one.
    pub fn commit_edit(&mut self, old_s: f32, new_s: f32) {
        self.vote_times_s.remove(self.vote_times_s.partition_point(|time_s| *time_s < old_s));
        self.vote_times_s.insert(self.vote_times_s.partition_point(|time_s| *time_s < new_s), new_s);
    }

    /// Discards the edits that are not committed.
    pub fn load_window(&mut self) {
        self.window.copy_from_slice(&self.vote_times_s[self.window_start..][..WINDOW_SIZE]);
    }

    pub fn compute_mean(&self, values: Outcomes) -> f32 {
        values.iter().zip(self.probabilities).map(|(value, probability)| value * probability).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn end_at_same_times_as_sorted_votes_after_edits() {
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let voter_count = random.random_range(1..40);
            let missing_count = random.random_range(1..=voter_count);
            let mean_loss = random.random_range(0.0..6.0);
            let mut times_s = Vec::from_iter((0..voter_count).map(|_| random.random_range(0..30) as f32));
            let mut sweep = Sweep::new(times_s.clone(), missing_count, mean_loss);
            for _ in 0..MAX_EDIT_COUNT {
                let new_s = random.random_range(0..30) as f32;
                sweep.edit_vote(std::mem::replace(&mut times_s[random.random_range(0..voter_count)], new_s), new_s);
                assert_eq!(
                    sweep.get_end_times_s(),
                    Sweep::new(times_s.clone(), missing_count, mean_loss).get_end_times_s()
                );
            }
            assert!((sweep.compute_mean([1.0; OUTCOME_COUNT]) - 1.0).abs() < 1e-5);
        }
    }
}
