//! The rule by which a validator judges the leader: work that the leader has must commit within a time limit.
//!
//! While work is pending, the validator checks its age periodically, and complains once too many checks have failed.
//! Only the commit of that work counts, so no other message or block of the leader buys it time.
//!
//! The limit follows the *round time*: a round trip to a quorum, and a sync and a verification there. Each check
//! measures it with a [`crate::Message::Probe`], which waits in the same queues as the votes. Overload therefore raises
//! the limit, but faulty validators cannot, because the honest ones are a quorum without them. Every time that
//! consensus itself takes can be stretched by a leader and one abstainer. See `journal/leader-progress.md`.

use orbital_protocol::{ValidatorId, compute_quorum_size};
use std::{collections::BTreeMap, time::Duration};

/// The shortest time between two checks, and the time limit at a round time of zero.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// An honest leader needs 3.5 round trips and 4 syncs: for the submission, the block in flight, and its own block.
pub(crate) const ALLOWED_ROUND_COUNT: u32 = 4;
/// A failed check adds [`CHECK_INTERVAL`] to the lateness, and time without overdue work removes half its duration.
const MAX_LATENESS: Duration = Duration::from_millis(120);
/// A new leader draws no complaint for two timeouts, and at most this long. The timeout doubles with each view change,
/// so a center in which every leader is late changes its view at this interval.
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(2_500);

/// A check that waits for a quorum's echoes.
struct Check {
    started_at: Duration,
    retransmit_at: Duration,
    echoes: BTreeMap<ValidatorId, Echo>,
}

/// Both times include the peer's processing time.
struct Echo {
    completed_at: Duration,
    round_time: Duration,
}

enum Verdict {
    /// The last check found overdue work.
    Late,
    OnTime {
        since: Duration,
    },
}

pub(crate) struct ProgressMonitor {
    /// The number of peers that form a quorum with this validator.
    required_echo_count: usize,
    base_timeout: Duration,
    check: Option<Check>,
    /// When the last check completed.
    checked_at: Duration,
    next_check_at: Duration,
    /// Delays the next check further.
    backoff: Duration,
    /// It follows an increase at once, and a decrease by a quarter per check.
    round_time: Duration,
    /// Since when the current leader has had the oldest uncommitted work.
    pending_since: Option<Duration>,
    view_entered_at: Duration,
    grace_period: Duration,
    /// As of the start of `verdict`.
    lateness: Duration,
    verdict: Verdict,
}

impl ProgressMonitor {
    pub fn new(validator_count: usize, base_timeout: Duration) -> Self {
        Self {
            required_echo_count: compute_quorum_size(validator_count) - 1,
            base_timeout,
            check: None,
            checked_at: Duration::ZERO,
            next_check_at: Duration::ZERO,
            backoff: Duration::ZERO,
            round_time: Duration::ZERO,
            pending_since: None,
            view_entered_at: Duration::ZERO,
            grace_period: Duration::ZERO,
            lateness: Duration::ZERO,
            verdict: Verdict::OnTime { since: Duration::ZERO },
        }
    }

    /// `timeout` is that of consensus in the new view.
    pub fn enter_view(&mut self, now: Duration, timeout: Duration) {
        self.view_entered_at = now;
        self.grace_period = (timeout * 2).min(MAX_GRACE_PERIOD);
        self.next_check_at = now;
        self.lateness = Duration::ZERO;
        self.verdict = Verdict::OnTime { since: now };
    }

    pub fn set_pending_since(&mut self, now: Duration, pending_since: Option<Duration>) {
        self.pending_since = pending_since.map(|since| since.max(self.view_entered_at));
        if self.pending_since.is_none_or(|since| now < since + CHECK_INTERVAL) {
            self.record_on_time(now);
        }
        if self.pending_since.is_none() {
            self.check.take_if(|check| check.retransmit_at <= now);
        }
        // The interval grows with the age of the work, so that work which cannot commit causes little traffic.
        let age = self.pending_since.map_or(Duration::ZERO, |since| self.checked_at.saturating_sub(since));
        self.backoff = (age / 8).saturating_sub(CHECK_INTERVAL).min(MAX_GRACE_PERIOD);
    }

    fn record_on_time(&mut self, now: Duration) {
        if let Verdict::Late = self.verdict {
            self.verdict = Verdict::OnTime { since: now };
        }
    }

    fn get_probe_time(&self) -> Option<Duration> {
        let pending_since = self.pending_since?;
        Some(match &self.check {
            Some(check) => check.retransmit_at,
            None => (self.next_check_at + self.backoff).max(pending_since + CHECK_INTERVAL),
        })
    }

    /// Returns whether to broadcast a probe with the time `now`.
    pub fn poll_probe(&mut self, now: Duration) -> bool {
        if self.get_probe_time().is_none_or(|probe_time| now < probe_time) {
            return false;
        }
        let retransmit_at = now + self.base_timeout;
        match &mut self.check {
            Some(check) => check.retransmit_at = retransmit_at,
            None => {
                self.round_time = self.get_round_time(now);
                self.next_check_at = now + CHECK_INTERVAL;
                self.check = Some(Check { started_at: now, retransmit_at, echoes: BTreeMap::new() });
            }
        }
        true
    }

    /// `sent_at` and `processing_time` are what `peer` claims.
    pub fn record_echo(&mut self, now: Duration, peer: ValidatorId, sent_at: Duration, processing_time: Duration) {
        if let Some(check) = &mut self.check
            && (check.started_at..=now).contains(&sent_at)
        {
            let completed_at = now + processing_time;
            check.echoes.entry(peer).or_insert(Echo { completed_at, round_time: completed_at - sent_at });
        }
    }

    /// Returns the least time that a quorum does not exceed, once that many echoes have arrived.
    fn find_quorum_time(&self, get_time: impl Fn(&Echo) -> Duration) -> Option<Duration> {
        let echo_times = self.check.as_ref()?.echoes.values().map(get_time);
        let mut times: Vec<_> = echo_times.chain([Duration::ZERO]).collect();
        times.sort_unstable();
        times.get(self.required_echo_count).copied()
    }

    /// Completes the check if a quorum has answered, and returns its cutoff: work that was due by then is overdue. Call
    /// [`Self::judge_leader`] next. `processing_time` is this validator's.
    pub fn complete_check(&mut self, now: Duration, processing_time: Duration) -> Option<Duration> {
        if now < self.find_quorum_time(|echo| echo.completed_at)? {
            return None;
        }
        let round_time = self.find_quorum_time(|echo| echo.round_time)?;
        let check = self.check.take()?;
        self.round_time = round_time.max(processing_time).max(self.round_time * 3 / 4);
        self.checked_at = now;
        Some(check.started_at.saturating_sub(self.get_time_limit(now)))
    }

    /// Returns whether the check has failed. `due_since` is the earliest due time of the pending work.
    pub fn judge_leader(&mut self, now: Duration, cutoff: Duration, due_since: Option<Duration>) -> bool {
        if due_since.is_none_or(|since| since.max(self.view_entered_at) > cutoff) {
            self.record_on_time(now);
            return false;
        }
        // The excess keeps a complaint up until the other validators have joined it.
        self.lateness = (self.get_lateness(now) + CHECK_INTERVAL).min(2 * MAX_LATENESS);
        self.verdict = Verdict::Late;
        true
    }

    /// An unanswered probe counts with its age, and an old measurement not at all.
    pub fn get_round_time(&self, now: Duration) -> Duration {
        match &self.check {
            Some(check) => self.round_time.max((now - check.started_at).min(self.base_timeout)),
            None if now < self.checked_at + self.base_timeout + self.round_time * ALLOWED_ROUND_COUNT => {
                self.round_time
            }
            None => Duration::ZERO,
        }
    }

    /// Returns the time within which work must commit.
    pub fn get_time_limit(&self, now: Duration) -> Duration {
        CHECK_INTERVAL + self.get_round_time(now) * ALLOWED_ROUND_COUNT
    }

    fn get_lateness(&self, now: Duration) -> Duration {
        match self.verdict {
            Verdict::Late => self.lateness,
            Verdict::OnTime { since } => self.lateness.saturating_sub((now - since) / 2),
        }
    }

    pub fn is_leader_slow(&self, now: Duration) -> bool {
        self.get_lateness(now) >= MAX_LATENESS && now >= self.view_entered_at + self.grace_period
    }

    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        let is_complaint_expiring = self.is_leader_slow(now) && matches!(self.verdict, Verdict::OnTime { .. });
        let withdrawal_time = is_complaint_expiring.then_some(now + CHECK_INTERVAL);
        let completion_time = self.find_quorum_time(|echo| echo.completed_at);
        [self.get_probe_time(), completion_time, withdrawal_time].into_iter().flatten().min()
    }
}
