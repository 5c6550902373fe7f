//! Selects the index from which a follower reads a log, and the earlier entries that it needs.

use super::CommandFollower;
use crate::ClientError;
use crate::command::report::CONCURRENT_LOOKUP_COUNT;
use futures::{StreamExt, TryStreamExt, stream};
use orbital_history::LoggedEntry;
use orbital_protocol::ledger::{CLOCK_MARGIN_MS, MAX_LOCATION_COUNT, OrderSelection};
use orbital_protocol::*;

/// The commands that a follower must find. It also reads every entry that is not root-final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandScope {
    All,
    /// Those that got any entry at this time or later.
    LoggedSince(MissionTime),
    /// The same, and those with an outcome that its satellite has dated at this time or later. In format 3 this reads all.
    Since(MissionTime),
    /// Those without a terminal outcome whose windows end at this time or later. In format 3 this reads all.
    OpenAt(MissionTime),
    /// Those of this many of the newest campaigns, by the first entries of their last commands. In format 3 this reads all.
    NewestCampaigns(u32),
}

/// The entries of a log below `end_index`, which are root-final.
pub(super) struct SkippedPrefix {
    pub end_index: u64,
    pub last_time: MissionTime,
    /// The governance entries among them, and the orders, outcomes and plan changes that the follower may need.
    pub entries: Vec<LoggedEntry>,
    /// Whether the ends of older campaigns precede those in `entries`.
    pub has_older_campaigns: bool,
}

impl CommandFollower {
    /// Does nothing after its first success for `log`.
    pub(super) async fn skip_old_entries(&self, log: LogId) -> Result<(), ClientError> {
        if self.logs.lock().entry(log).or_default().has_start_index {
            return Ok(());
        }
        let prefix = match self.find_prefix(log).await {
            Err(error @ (ClientError::Timeout { .. } | ClientError::ConflictingHeads { .. })) => return Err(error),
            // A read from index 0 finds whatever survives of the log.
            result => result.inspect_err(|error| tracing::debug!(%log, %error, "reading the whole log")).ok().flatten(),
        };
        let end_index = prefix.as_ref().map_or(0, |prefix| prefix.end_index);
        if let Some(prefix) = prefix {
            self.add_prefix(log, prefix).await;
        }
        let mut logs = self.logs.lock();
        let progress = logs.entry(log).or_default();
        progress.has_start_index = true;
        progress.next_index = end_index;
        progress.final_index = end_index;
        Ok(())
    }

    async fn find_prefix(&self, log: LogId) -> Result<Option<SkippedPrefix>, ClientError> {
        let client = &self.client;
        let head = client.get_session().get_head();
        let mut end_index = head.state.get_log_size(log);
        let mut end_time = MissionTime::MAX;
        let mut indexes = Vec::new();
        let mut has_older_campaigns = false;
        let selection = match self.scope {
            CommandScope::All => return Ok(None),
            // Nothing can be skipped, so the read needs no index, which a control copy lacks.
            CommandScope::Since(time) if time.0 <= CLOCK_MARGIN_MS => return Ok(None),
            CommandScope::LoggedSince(time) | CommandScope::Since(time) => {
                end_time = MissionTime(time.0.saturating_sub(CLOCK_MARGIN_MS));
                matches!(self.scope, CommandScope::Since(_))
                    .then_some(OrderSelection::PostdatedOutcomes { min_time: time })
            }
            CommandScope::OpenAt(min_window_end) => Some(OrderSelection::Open { min_window_end }),
            CommandScope::NewestCampaigns(max_count) if max_count > MAX_LOCATION_COUNT => return Ok(None),
            CommandScope::NewestCampaigns(max_count) => Some(OrderSelection::CampaignEnds { max_count }),
        };
        if let Some(selection) = selection {
            if head.state.registry.get_format() < FleetFormat::V4 || end_index == 0 {
                return Ok(None);
            }
            let orders = client.fetch_indexed_orders(log, selection).await?;
            let max_count =
                if let CommandScope::NewestCampaigns(max_count) = self.scope { max_count } else { u32::MAX };
            has_older_campaigns = orders.start_index > 0;
            if has_older_campaigns && orders.indexes.len() < max_count as usize {
                return Ok(None);
            }
            end_index = end_index.min(orders.end_index);
            indexes = orders.indexes;
            if self.plan_changes.is_some() {
                end_index = self.add_plan_change_indexes(log, end_index, &mut indexes).await?;
            }
            indexes.retain(|index| *index < end_index);
        }
        let Some((last_index, last_time)) = client.find_last_older_entry(log, end_index, end_time).await? else {
            return Ok(None);
        };
        let read_order = |index| client.get_entry(EntryLocation { log, index }, None);
        let orders = stream::iter(indexes).map(read_order).buffered(CONCURRENT_LOOKUP_COUNT);
        let (mut entries, operations) = futures::try_join!(
            orders.map_ok(|proven| LoggedEntry::from(proven.entry)).try_collect::<Vec<_>>(),
            client.fetch_governance_entries(log)
        )?;
        entries.extend(operations.into_iter().filter(|entry| entry.location.index <= last_index));
        Ok(Some(SkippedPrefix { end_index: last_index + 1, last_time, entries, has_older_campaigns }))
    }

    /// Adds the indexes of the needed plan changes below `end_index`. Returns the index up to which that has succeeded.
    async fn add_plan_change_indexes(
        &self,
        log: LogId,
        end_index: u64,
        indexes: &mut Vec<u64>,
    ) -> Result<u64, ClientError> {
        let mut start_index = 0;
        while start_index < end_index {
            let selection = OrderSelection::PlanChanges { min_expiry: self.min_plan_expiry, start_index };
            let page = self.client.fetch_indexed_orders(log, selection).await?;
            if page.start_index > start_index || page.end_index <= start_index {
                break;
            }
            indexes.extend(page.indexes.into_iter().filter(|index| *index >= start_index));
            start_index = page.end_index;
        }
        Ok(start_index.min(end_index))
    }
}
