//! Finds the time below which no center can commit a further entry. An entry has the time of its block's proposal, and
//! can commit any time later.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError, CommandReport};
use futures::future::join_all;
use orbital_protocol::ledger::{Refusal, Request};
use orbital_protocol::{LogId, MissionTime};
use std::sync::Arc;

/// How many failover timeouts a client waits for a quorum without the validators that are behind.
const SECOND_QUORUM_TIMEOUT_FACTOR: u32 = 20;

impl Client {
    /// Returns the earliest last start time among `reports` that has passed, and that no watermark has confirmed.
    pub(super) fn find_unconfirmed_deadline<'a>(
        &self,
        reports: impl Iterator<Item = &'a CommandReport>,
    ) -> Option<MissionTime> {
        let now = self.get_session().0.mission_clock.as_ref().map(|get_time| get_time());
        reports.filter_map(|report| report.find_unconfirmed_deadline(now)).min()
    }

    /// Returns the least watermark of the open logs, if that is above `deadline`. A read that starts after this call finds
    /// every entry with an earlier time.
    pub(super) async fn fetch_watermark_above(&self, deadline: MissionTime) -> Option<MissionTime> {
        let session = self.get_session();
        let mut logs = Vec::from_iter(session.get_head().state.chain.logs.keys().copied());
        logs.retain(|log| session.is_log_open(*log));
        let watermarks = join_all(logs.into_iter().map(|log| Box::pin(self.fetch_log_watermark(log, deadline)))).await;
        // `None` is less than any time.
        watermarks.into_iter().min().unwrap_or(Some(deadline.add_ms(1)))
    }

    async fn fetch_log_watermark(&self, log: LogId, deadline: MissionTime) -> Option<MissionTime> {
        let first_quorum = self.collect_watermarks(log, MissionTime::ZERO);
        let mut watermarks = self.limit_optional_read(log.center, first_quorum).await.ok()?;
        let lagging_count = watermarks.iter().filter(|watermark| **watermark <= deadline).count();
        if lagging_count >= Agreement::OneHonest.get_answer_count(&*self.get_voters(log).ok()?) {
            return None;
        }
        if lagging_count > 0 {
            let timeout = self.get_timeouts().failover * SECOND_QUORUM_TIMEOUT_FACTOR;
            watermarks = self.limit_time(timeout, self.collect_watermarks(log, deadline.add_ms(1))).await?.ok()?;
        }
        watermarks.into_iter().min()
    }

    /// Returns the watermarks of a quorum of validators, each of which is at least `min_watermark`.
    async fn collect_watermarks(
        &self,
        log: LogId,
        min_watermark: MissionTime,
    ) -> Result<Vec<MissionTime>, ClientError> {
        let fetch_watermark = |channel: Arc<Channel>| async move {
            let watermark = expect_response!(channel, Request::GetWatermark { log }, Watermark);
            if watermark >= min_watermark { Ok(watermark) } else { Err(Refusal::Pending.into()) }
        };
        self.query_validators(Query::new(log, Agreement::Quorum), fetch_watermark).await
    }
}
