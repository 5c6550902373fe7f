//! Finds the intervals in which a center had submissions outstanding and gave no receipt.

use std::ops::Range;
use std::time::Duration;

/// Returns the stalls of one center. `waits` has, for each submission, the interval from its scheduled send time
/// until its receipt was verified; `unanswered` has the same for submissions that ended without a receipt.
pub(crate) fn find_stalls(waits: Vec<Range<Duration>>, unanswered: &[Range<Duration>]) -> Vec<Range<Duration>> {
    let mut receipt_times: Vec<_> = waits.iter().map(|wait| wait.end).collect();
    receipt_times.sort_unstable();
    let mut receipt_times = receipt_times.into_iter().peekable();
    let mut stalls = Vec::new();
    for busy_period in merge_intervals(waits.into_iter().chain(unanswered.iter().cloned()).collect()) {
        let mut start = busy_period.start;
        while let Some(end) = receipt_times.next_if(|time| *time <= busy_period.end) {
            stalls.push(start..end);
            start = end;
        }
        stalls.push(start..busy_period.end);
    }
    stalls.retain(|stall| !stall.is_empty());
    stalls
}

fn merge_intervals(mut intervals: Vec<Range<Duration>>) -> Vec<Range<Duration>> {
    intervals.sort_unstable_by_key(|interval| interval.start);
    intervals.dedup_by(|next, merged| {
        let is_overlapping = next.start <= merged.end;
        if is_overlapping {
            merged.end = merged.end.max(next.end);
        }
        is_overlapping
    });
    intervals
}

/// Returns the whole length of the longest stall that overlaps `window`.
pub(crate) fn get_longest_stall(stalls: &[Range<Duration>], window: Range<Duration>) -> Duration {
    let overlapping = stalls.iter().filter(|stall| stall.start < window.end && window.start < stall.end);
    overlapping.map(|stall| stall.end - stall.start).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_intervals(intervals_ms: &[(u64, u64)]) -> Vec<Range<Duration>> {
        intervals_ms.iter().map(|&(start, end)| Duration::from_millis(start)..Duration::from_millis(end)).collect()
    }

    #[test]
    fn exclude_idle_time_and_restart_at_each_receipt() {
        let stalls = find_stalls(create_intervals(&[(0, 3), (1000, 1200), (1001, 1002), (1100, 1201)]), &[]);
        assert_eq!(stalls, create_intervals(&[(0, 3), (1000, 1002), (1002, 1200), (1200, 1201)]));
        let windows = create_intervals(&[(0, 1000), (1100, 1101), (2000, 3000)]);
        let longest_ms: Vec<_> =
            windows.into_iter().map(|window| get_longest_stall(&stalls, window).as_millis()).collect();
        assert_eq!(longest_ms, [3, 198, 0]);
    }

    #[test]
    fn count_submission_without_receipt_until_it_ends() {
        let stalls = find_stalls(create_intervals(&[(0, 3)]), &create_intervals(&[(1, 500), (400, 900)]));
        assert_eq!(stalls, create_intervals(&[(0, 3), (3, 900)]));
    }
}
