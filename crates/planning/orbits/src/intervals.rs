//! Finds the intervals in which a function with a bounded slope is positive.

const TOLERANCE_S: f64 = 0.05;

pub(crate) struct IntervalSearch {
    pub start_s: f64,
    pub end_s: f64,
    /// The function changes by at most this much per second.
    pub max_slope: f64,
    /// An interval or a gap that is shorter than this may be missed.
    pub min_step_s: f64,
}

impl IntervalSearch {
    /// Returns the start and end of each interval between `start_s` and `end_s` in which `compute_margin` is positive.
    ///
    /// Each step is the time that the margin needs to reach 0 at `max_slope`, so it passes no change of sign.
    pub fn find_intervals(&self, compute_margin: impl Fn(f64) -> f64) -> Vec<[f64; 2]> {
        if self.end_s <= self.start_s {
            return Vec::new();
        }
        let mut time_s = self.start_s;
        let mut margin = compute_margin(time_s);
        let mut boundaries = Vec::from_iter((margin > 0.0).then_some(time_s));
        while time_s < self.end_s {
            let next_time_s = (time_s + (margin.abs() / self.max_slope).max(self.min_step_s)).min(self.end_s);
            let next_margin = compute_margin(next_time_s);
            if (margin > 0.0) != (next_margin > 0.0) {
                let mut low_s = time_s;
                let mut high_s = next_time_s;
                while high_s - low_s > TOLERANCE_S {
                    let middle_s = low_s.midpoint(high_s);
                    *if (compute_margin(middle_s) > 0.0) == (margin > 0.0) { &mut low_s } else { &mut high_s } =
                        middle_s;
                }
                boundaries.push(low_s.midpoint(high_s));
            }
            time_s = next_time_s;
            margin = next_margin;
        }
        boundaries.extend((margin > 0.0).then_some(self.end_s));
        boundaries.as_chunks().0.to_vec()
    }
}

/// Joins each interval to the next one if that starts at its end.
pub(crate) fn join_intervals(intervals: impl Iterator<Item = [f64; 2]>) -> Vec<[f64; 2]> {
    let intervals = Vec::from_iter(intervals);
    intervals.chunk_by(|left, right| left[1] == right[0]).map(|run| [run[0][0], run[run.len() - 1][1]]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

        #[test]
        fn find_every_peak_of_a_cosine(half_width_s in 0.6..2000.0f64, first_peak_s in 2001.0..4000.0f64) {
            let period_s = 1000.0 * std::f64::consts::TAU;
            let search = IntervalSearch { start_s: 0.0, end_s: 3.0 * period_s, max_slope: 0.001, min_step_s: 1.0 };
            let intervals =
                search.find_intervals(|time_s| ((time_s - first_peak_s) / 1000.0).cos() - (half_width_s / 1000.0).cos());
            prop_assert_eq!(intervals.len(), 3);
            for ([start_s, end_s], index) in intervals.into_iter().zip(0..) {
                let peak_s = first_peak_s + f64::from(index) * period_s;
                prop_assert!((peak_s - half_width_s - start_s).abs().max((peak_s + half_width_s - end_s).abs()) < TOLERANCE_S);
            }
        }
    }
}
