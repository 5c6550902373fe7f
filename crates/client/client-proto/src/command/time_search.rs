//! Finds the index from which a reader of control entries covers a period.
//!
//! The search reads only control entries, which a validator keeps on its disk. The others may be in an archive.

use crate::channel::Channel;
use crate::listing::fetch_locations;
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use orbital_protocol::{ledger::Request, *};
use std::sync::Arc;

impl Client {
    /// Returns an index up to `size` below which every entry is older than `time`. No later control entry is, unless a read fails.
    pub(super) async fn find_start_index(&self, log: LogId, size: u64, time: MissionTime) -> u64 {
        let last_entry = Box::pin(self.find_last_older_entry(log, size, time)).await;
        last_entry.ok().flatten().map_or(0, |(index, _)| index + 1)
    }

    /// Returns the index and the time of the last control entry below `size` that is older than `time`. The search starts
    /// at the end, so its cost does not depend on the earlier entries.
    pub(super) async fn find_last_older_entry(
        &self,
        log: LogId,
        size: u64,
        time: MissionTime,
    ) -> Result<Option<(u64, MissionTime)>, ClientError> {
        let mut indexes = 0..if time == MissionTime::ZERO { 0 } else { size };
        let mut last_entry = None;
        let mut step = 1_u64;
        while !indexes.is_empty() {
            let start_index = indexes.start.midpoint(indexes.end).max(indexes.end.saturating_sub(step));
            step = step.saturating_mul(16);
            let index = self.fetch_next_control_index(log, start_index).await?.max(start_index);
            if index < indexes.end
                && let Leaf { time: entry_time, entry, .. } =
                    self.get_entry(EntryLocation { log, index }, None).await?.entry.leaf
                && entry_time < time
                && entry.is_control()
            {
                indexes.start = index + 1;
                last_entry = Some((index, entry_time));
            } else {
                indexes.end = start_index;
            }
        }
        Ok(last_entry)
    }

    /// Returns `u64::MAX` if there is none. A wrong result only lengthens the read, and a median is between two honest answers.
    async fn fetch_next_control_index(&self, log: LogId, start_index: u64) -> Result<u64, ClientError> {
        let request = &Request::ListControlEntries { log, start_index, max_count: 1 };
        let fetch_index = |channel: Arc<Channel>| async move {
            Ok(fetch_locations(&channel, log, request).await?.first().map_or(u64::MAX, |location| location.index))
        };
        let mut indexes = self.query_with_mirrors(Query::new(log, Agreement::Quorum), fetch_index, || true).await?;
        indexes.sort_unstable();
        Ok(indexes.get(indexes.len() / 2).copied().unwrap_or(u64::MAX))
    }
}
