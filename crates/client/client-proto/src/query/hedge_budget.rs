//! Limits the reads that a client repeats at a second validator because the first is slow.
//!
//! If the whole center is slow, each repetition adds to the load that makes it so.

use std::time::Duration;

/// This many reads earn one early repetition.
const READS_PER_HEDGE: u32 = 10;
const MAX_HEDGE_COUNT: u32 = 12;
const MAX_LATENCY_ESTIMATE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct HedgeBudget {
    /// The number of reads that would refill the budget.
    debt: u32,
    /// Of the answered attempts. It follows an increase at once and a decrease slowly.
    latency: Duration,
}

impl HedgeBudget {
    pub fn record_answer(&mut self, latency: Duration) {
        self.debt = self.debt.saturating_sub(1);
        self.latency = latency.max((self.latency * 15 + latency) / 16).min(MAX_LATENCY_ESTIMATE);
    }

    /// Returns whether to ask a further validator when the last one has been silent for `elapsed`. That is always
    /// allowed after twice the usual latency, so that a validator that has failed delays no read for long.
    pub fn acquire_hedge(&mut self, elapsed: Duration) -> bool {
        let has_budget = self.debt + READS_PER_HEDGE <= MAX_HEDGE_COUNT * READS_PER_HEDGE;
        let is_overdue = elapsed >= 2 * self.latency;
        if has_budget && !is_overdue {
            self.debt += READS_PER_HEDGE;
        }
        has_budget || is_overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeat_a_tenth_of_the_reads_of_a_slow_center_and_each_overdue_one() {
        let mut budget = HedgeBudget::default();
        let mut hedge_count = 0;
        for _ in 0..1000 {
            budget.record_answer(Duration::from_millis(400));
            hedge_count += (0..6).filter(|_| budget.acquire_hedge(Duration::from_millis(50))).count();
        }
        assert!((100..=112).contains(&hedge_count), "{hedge_count}");
        assert!(budget.acquire_hedge(Duration::from_millis(800)));
        (0..100).for_each(|_| budget.record_answer(Duration::from_millis(5)));
        assert!((0..1000).all(|_| budget.acquire_hedge(Duration::from_millis(50))));
    }
}
