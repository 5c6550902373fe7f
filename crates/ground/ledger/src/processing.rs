//! Measures what a validator's disk and cores add to a round of votes.

use crate::SyncId;
use std::{collections::VecDeque, time::Duration};

#[derive(Default)]
pub(crate) struct ProcessingTimer {
    /// The unfinished syncs of the write-ahead log with their start times, oldest first.
    syncs: VecDeque<(SyncId, Duration)>,
    last_sync_time: Duration,
    last_job_time: Duration,
}

impl ProcessingTimer {
    pub fn start_sync(&mut self, now: Duration, sync_id: SyncId) {
        self.syncs.push_back((sync_id, now));
    }

    /// Completes `sync_id` and all earlier ones.
    pub fn finish_sync(&mut self, now: Duration, sync_id: SyncId) {
        self.last_sync_time = self.get_unfinished_sync_time(now);
        self.syncs.retain(|(other_id, _)| *other_id > sync_id);
    }

    pub fn record_job(&mut self, job_time: Duration) {
        self.last_job_time = job_time;
    }

    /// Returns the time of one sync and one verification job, with their queues.
    pub fn get_processing_time(&self, now: Duration) -> Duration {
        self.last_sync_time.max(self.get_unfinished_sync_time(now)) + self.last_job_time
    }

    fn get_unfinished_sync_time(&self, now: Duration) -> Duration {
        self.syncs.front().map_or(Duration::ZERO, |(_, started_at)| now - *started_at)
    }
}
