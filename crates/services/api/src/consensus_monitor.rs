//! Detects a center whose validators are ready and commit nothing, as when their clocks disagree.
//!
//! An idle committee keeps its view, and one that holds a submission without a commit changes it every few seconds.

use orbital_client::ValidatorStatus;
use orbital_protocol::LogId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Several times the longest timeout of a view. After this time in one view, no submission is waiting any more.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ConsensusMonitor(Mutex<BTreeMap<LogId, Progress>>);

struct Progress {
    size: u64,
    /// The view when the log was last seen to grow or to be idle.
    first_view: u64,
    view: u64,
    view_time: Instant,
}

impl ConsensusMonitor {
    /// Returns whether every validator of `log` has been leader since its last commit, and the view still changes. A
    /// restart of each validator in turn causes one change less.
    pub fn record_statuses(
        &self,
        log: LogId,
        statuses: &[ValidatorStatus],
        validator_count: usize,
        now: Instant,
    ) -> bool {
        // The median is the value of an honest validator, or between two of them.
        let compute_median = |get_value: fn(&ValidatorStatus) -> u64| {
            let ready_statuses = statuses.iter().filter(|status| status.log == log && status.is_ready);
            let mut values = Vec::from_iter(ready_statuses.map(get_value));
            values.sort_unstable();
            values.get(values.len() / 2).copied()
        };
        let Some((size, view)) = compute_median(|status| status.size).zip(compute_median(|status| status.view)) else {
            return false;
        };
        let mut logs = self.0.lock();
        let progress = logs.entry(log).or_insert(Progress { size, first_view: view, view, view_time: now });
        if size != progress.size || now.duration_since(progress.view_time) >= IDLE_TIMEOUT {
            *progress = Progress { size, first_view: view, view, view_time: now };
        } else if view > progress.view {
            progress.view = view;
            progress.view_time = now;
        }
        progress.view - progress.first_view > validator_count as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::ValidatorId;

    #[test]
    fn report_stall_from_a_full_rotation_of_leaders_until_a_commit_or_idle_timeout() {
        let monitor = ConsensusMonitor::default();
        let start_time = Instant::now();
        let is_stalled = |time_s, size, view| {
            let status = ValidatorStatus {
                log: TestFleet::LOG,
                validator: ValidatorId(1),
                is_ready: true,
                view,
                leader: ValidatorId(1),
                size,
                root_final_size: 0,
                root_height: 0,
                scrub_error_count: 0,
                anchored_size: 0,
                is_forked: false,
                available_disk_bytes: None,
                mirrors: Vec::new(),
            };
            let mut statuses = vec![status; 7];
            statuses[0].view = u64::MAX;
            statuses[1].size = time_s;
            monitor.record_statuses(TestFleet::LOG, &statuses, 7, start_time + Duration::from_secs(time_s))
        };
        for (time_s, size, view, expected) in [
            (0, 5, 3, false),
            (10, 5, 10, false),
            (15, 5, 11, true),
            (16, 6, 11, false),
            (30, 6, 19, true),
            (60, 6, 19, false),
        ] {
            assert_eq!(is_stalled(time_s, size, view), expected, "at {time_s} s");
        }
    }
}
