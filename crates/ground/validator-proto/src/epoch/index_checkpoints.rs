//! Decides when a log's index gets a checkpoint, and when that may become durable.

use orbital_index::Index;
use std::time::Duration;

/// Each checkpoint holds every open command, and its syncs delay the write-ahead log on the same disk.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// With this many new control entries the interval does not apply. It bounds the memory of a long replay.
const MAX_ENTRY_COUNT: usize = 16_384;
/// A checkpoint waits for one new entry per this many open commands in the last, so its cost per entry is constant.
const OPEN_COMMANDS_PER_ENTRY: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct CheckpointSchedule {
    /// The control entries since the last checkpoint.
    pub entry_count: usize,
    allowed_at: Duration,
    /// The open commands in the last checkpoint.
    open_command_count: usize,
    /// The log size of a checkpoint that is not durable yet. A start would discard one that is ahead of the log.
    pending_size: Option<u64>,
}

impl CheckpointSchedule {
    pub fn is_due(&self, now: Duration, min_entry_count: usize) -> bool {
        self.pending_size.is_none()
            && self.has_enough_entries(min_entry_count)
            && (self.allowed_at <= now || self.entry_count >= MAX_ENTRY_COUNT)
    }

    pub fn record_checkpoint(&mut self, now: Duration, log_size: u64, open_command_count: usize) {
        *self =
            Self { entry_count: 0, allowed_at: now + MIN_INTERVAL, open_command_count, pending_size: Some(log_size) };
    }

    pub fn persist_checkpoint(&mut self, index: &Index, durable_size: u64) {
        self.pending_size.take_if(|size| *size <= durable_size && index.persist_checkpoint());
    }

    /// Returns the time of the next step, if one remains without further entries.
    pub fn get_deadline(&self, now: Duration, min_entry_count: usize) -> Option<Duration> {
        let has_work = self.pending_size.is_some() || self.has_enough_entries(min_entry_count);
        has_work.then_some(self.allowed_at.max(now + RETRY_INTERVAL))
    }

    fn has_enough_entries(&self, min_entry_count: usize) -> bool {
        self.entry_count
            >= min_entry_count.max((self.open_command_count / OPEN_COMMANDS_PER_ENTRY).min(MAX_ENTRY_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_for_entries_in_proportion_to_open_commands() {
        for (open_command_count, expected_count) in [(0, 256), (16_000, 2000), (1_000_000, MAX_ENTRY_COUNT)] {
            let mut schedule = CheckpointSchedule { open_command_count, ..Default::default() };
            for (entry_count, expected) in [(expected_count - 1, false), (expected_count, true)] {
                schedule.entry_count = entry_count;
                assert_eq!(schedule.is_due(MIN_INTERVAL, 256), expected, "entry_count {entry_count}");
                assert_eq!(schedule.get_deadline(MIN_INTERVAL, 256).is_some(), expected);
            }
        }
    }
}
