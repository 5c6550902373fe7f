//! Timeouts: when to retransmit, when to suspect the leader, and how the timeout adapts. Safety depends on none of it.

use std::time::Duration;

use crate::Config;

/// A leader is slow or censoring if the oldest work stays older than half a timeout for this many timeouts.
const OVERDUE_TIMEOUT_COUNT: u32 = 8;

/// The timeout halves after this many timeouts in which no commit took longer than a quarter of it.
const DECAY_TIMEOUT_COUNT: u32 = 16;

/// How often one wait is extended by half a timeout because this replica is slow itself.
const MAX_EXTENSION_COUNT: u32 = 4;

/// A wait for the leader that ends in suspicion.
#[derive(Clone, Copy, Debug, Hash)]
struct Wait {
    started_at: Duration,
    extension_count: u32,
    has_expired: bool,
}

impl Wait {
    fn new(now: Duration) -> Self {
        Self { started_at: now, extension_count: 0, has_expired: false }
    }

    fn get_deadline(&self, timeout: Duration) -> Option<Duration> {
        (!self.has_expired).then(|| self.started_at + timeout + timeout / 2 * self.extension_count)
    }
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Pacemaker {
    base_timeout: Duration,
    max_timeout: Duration,
    backoff_timeout: Duration,
    min_timeout: Duration,
    view_entered_at: Duration,
    /// The start of the period in which every commit was fast.
    fast_since: Duration,
    pending_since: Option<Duration>,
    overdue_since: Option<Duration>,
    /// The wait for a commit, while there is work.
    commit_wait: Option<Wait>,
    /// The wait for a sign of life from the leader, after activity or a peer's complaint.
    probe_wait: Option<Wait>,
    retry_at: Option<Duration>,
    retry_interval: Duration,
}

impl Pacemaker {
    pub fn new(now: Duration, config: &Config) -> Self {
        Self {
            base_timeout: config.base_timeout,
            max_timeout: config.max_timeout,
            backoff_timeout: config.base_timeout,
            min_timeout: Duration::ZERO,
            view_entered_at: now,
            fast_since: now,
            pending_since: None,
            overdue_since: None,
            commit_wait: None,
            probe_wait: None,
            retry_at: None,
            retry_interval: config.base_timeout / 2,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.backoff_timeout.max(self.min_timeout)
    }

    pub fn set_min_timeout(&mut self, min_timeout: Duration) {
        self.min_timeout = min_timeout.min(self.max_timeout);
    }

    /// Returns the time until which a new leader waits for reports beyond the quorum.
    pub fn get_report_deadline(&self) -> Duration {
        self.view_entered_at + self.get_timeout() / 8
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let waits = [self.commit_wait, self.probe_wait].into_iter().flatten();
        waits.filter_map(|wait| wait.get_deadline(self.get_timeout())).chain(self.retry_at).min()
    }

    pub fn set_pending_since(&mut self, pending_since: Option<Duration>) {
        self.pending_since = pending_since;
    }

    pub fn has_pending_work(&self) -> bool {
        self.pending_since.is_some()
    }

    /// Returns how long the current leader has had the oldest pending work.
    fn get_pending_age(&self, now: Duration) -> Duration {
        self.pending_since.map_or(Duration::ZERO, |since| now.saturating_sub(since.max(self.view_entered_at)))
    }

    /// Arms or cancels the timers. Without work, a probe or `needs_retry`, there is no deadline.
    pub fn update_timers(&mut self, now: Duration, has_work: bool, needs_retry: bool) {
        self.commit_wait = has_work.then(|| self.commit_wait.unwrap_or(Wait::new(now)));
        self.overdue_since =
            (self.get_pending_age(now) > self.get_timeout() / 2).then(|| self.overdue_since.unwrap_or(now));
        if has_work || needs_retry || self.probe_wait.is_some() {
            self.retry_at.get_or_insert(now + self.retry_interval);
        } else {
            self.reset_retry();
        }
    }

    fn reset_retry(&mut self) {
        self.retry_at = None;
        self.retry_interval = self.get_timeout() / 2;
    }

    /// Expires the waits that are due, and returns whether to retransmit.
    ///
    /// A wait is extended instead if `is_locally_busy`, or if this call is late: then the process was descheduled, and
    /// the leader's messages are probably waiting in its sockets.
    pub fn handle_timeout(&mut self, now: Duration, is_locally_busy: bool) -> bool {
        let timeout = self.get_timeout();
        for wait in [&mut self.commit_wait, &mut self.probe_wait].into_iter().flatten() {
            let Some(lateness) = wait.get_deadline(timeout).and_then(|deadline| now.checked_sub(deadline)) else {
                continue;
            };
            if (is_locally_busy || lateness > timeout / 4) && wait.extension_count < MAX_EXTENSION_COUNT {
                wait.started_at += lateness;
                wait.extension_count += 1;
            } else {
                wait.has_expired = true;
            }
        }
        let is_retry_due = self.retry_at.is_some_and(|retry_at| retry_at <= now);
        if is_retry_due {
            self.retry_at = None;
            self.retry_interval = (self.retry_interval * 2).min(self.max_timeout);
        }
        is_retry_due
    }

    /// Returns whether the leader is stalled, silent, slow or censoring.
    pub fn is_leader_suspect(&self, now: Duration) -> bool {
        [self.commit_wait, self.probe_wait].iter().flatten().any(|wait| wait.has_expired)
            || self.overdue_since.is_some_and(|since| now >= since + self.get_timeout() * OVERDUE_TIMEOUT_COUNT)
    }

    pub fn start_probe(&mut self, now: Duration) {
        self.probe_wait.get_or_insert(Wait::new(now));
    }

    pub fn cancel_probe(&mut self) {
        self.probe_wait = None;
    }

    /// Restarts the timers, and lowers the timeout after a long enough period of fast commits.
    pub fn handle_commit(&mut self, now: Duration) {
        let commit_delay = self.commit_wait.take().map_or(Duration::ZERO, |wait| now.saturating_sub(wait.started_at));
        if commit_delay.max(self.get_pending_age(now)) > self.get_timeout() / 4 {
            self.fast_since = now;
        } else if now >= self.fast_since + self.get_timeout() * DECAY_TIMEOUT_COUNT {
            self.backoff_timeout = (self.backoff_timeout / 2).max(self.base_timeout);
            self.fast_since = now;
        }
        self.cancel_probe();
        self.reset_retry();
    }

    /// Restarts the timers. The timeout doubles with `needs_backoff`: the old leader may have been merely slow.
    pub fn handle_view_entry(&mut self, now: Duration, needs_backoff: bool) {
        if needs_backoff {
            self.backoff_timeout = (self.backoff_timeout * 2).min(self.max_timeout);
        }
        self.view_entered_at = now;
        self.fast_since = now;
        self.overdue_since = None;
        self.commit_wait = None;
        self.cancel_probe();
        self.reset_retry();
    }
}
