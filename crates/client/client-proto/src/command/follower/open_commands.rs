//! Follows the open commands for years, with a start and a memory that do not depend on the ended ones.

use super::{CommandFollower, CommandScope, UnreadLog};
use crate::{Client, LoggedPlanChanges};
use futures::future::{OptionFuture, join};
use orbital_history::CommandCatalog;
use orbital_protocol::{FleetFormat, MissionTime};
use std::time::Duration;

/// A follower keeps every entry that it reads, so a new one replaces it after this long.
const RENEWAL_INTERVAL_MS: u64 = 24 * 3_600_000;

pub struct OpenCommandFollower {
    current: CommandFollower,
    /// It replaces `current` once it has read every log.
    next: Option<CommandFollower>,
    renewal_time: MissionTime,
    max_share_bytes: usize,
    plan_lookback_ms: u64,
}

impl OpenCommandFollower {
    /// It also reads the plan changes that have expired up to `plan_lookback_ms` before `now`, and all later ones. See
    /// [`CommandCatalog::with_share_limit`] for `max_share_bytes`.
    pub fn new(client: &Client, now: MissionTime, max_share_bytes: usize, plan_lookback_ms: u64) -> Self {
        let current = create_follower(client, now, max_share_bytes, plan_lookback_ms);
        Self { current, next: None, renewal_time: now.add_ms(RENEWAL_INTERVAL_MS), max_share_bytes, plan_lookback_ms }
    }

    /// The result has at least the commands that were open at the last [`Self::read_logs`].
    pub fn get_follower(&self) -> &CommandFollower {
        &self.current
    }

    /// Calls [`CommandFollower::read_logs`], and returns the new plan changes too. A renewal repeats earlier ones.
    pub async fn read_logs(&mut self, now: MissionTime, timeout: Duration) -> (Vec<UnreadLog>, LoggedPlanChanges) {
        let client = self.current.client.clone();
        let registry = client.get_session().get_head().state.registry.clone();
        // In format 3 a new follower would read everything again.
        if now >= self.renewal_time && registry.get_format() >= FleetFormat::V4 {
            self.next = Some(create_follower(&client, now, self.max_share_bytes, self.plan_lookback_ms));
            self.renewal_time = now.add_ms(RENEWAL_INTERVAL_MS);
        }
        let read_next = OptionFuture::from(self.next.as_ref().map(|next| next.read_logs(timeout)));
        let (unread_logs, next_unread_logs) = join(self.current.read_logs(timeout), read_next).await;
        let changes = self.current.take_plan_changes().await;
        // Only `current` has the commands of a center that has failed since they were read.
        let is_exhausted = |unread: &UnreadLog| unread.is_remainder_read || !unread.has_active_holder(&registry);
        if next_unread_logs.is_some_and(|unread_logs| unread_logs.iter().all(is_exhausted)) {
            self.current = self.next.take().expect("next has been read");
        }
        (unread_logs, changes)
    }
}

fn create_follower(
    client: &Client,
    now: MissionTime,
    max_share_bytes: usize,
    plan_lookback_ms: u64,
) -> CommandFollower {
    let follower = CommandFollower::new(client, CommandCatalog::with_share_limit(max_share_bytes));
    let min_expiry = MissionTime(now.0.saturating_sub(plan_lookback_ms));
    CommandFollower { scope: CommandScope::OpenAt(now), min_plan_expiry: min_expiry, ..follower.keep_plan_changes() }
}
