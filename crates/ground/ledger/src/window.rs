//! Congestion control for the submissions that one validator disseminates.
//!
//! The signal is the time from a submission's release to its commit, which rises with a queue at any link, core or
//! disk of a quorum. Holding it at a target keeps the excess at its origin, where it delays no vote and no command, and
//! where it can still be refused. `journal/ground-dissemination.md` has the measurements.

use crate::{
    ValidatorMask,
    batch::{MAX_BATCH_WEIGHT, estimate_transmission_time},
    progress::ALLOWED_ROUND_COUNT,
};
use std::time::Duration;

const MIN_WEIGHT: usize = 32 << 10;
const INITIAL_WEIGHT: usize = 128 << 10;
/// One validator can fill the leader's pipeline.
const MAX_WEIGHT: usize = 4 << 20;
/// A window in use may send at least this part of the rate of the slowest supported link, up to one block per latency.
/// That is 1.4 MB of weight per second, twice the everyday load of a center's busiest validator.
const MIN_LINK_SHARE: f64 = 2.0 / 3.0;
/// The additive increase per round, by which the validators' windows converge to equal sizes.
const INCREASE_WEIGHT: usize = 4 << 10;
/// A window in use is at least this part of the mean of all senders. Otherwise the validator with the lowest target
/// would shrink to the minimum, take the others' queue for its base latency, and then displace them in turn.
const MIN_FAIR_SHARE: f64 = 0.8;
/// The leader's own submissions need one message less. With the same target it would fill the link that every proposal takes.
const LEADER_TARGET_FACTOR: f64 = 0.75;
/// On a slow network, the target is this multiple of the base latency.
const BASE_FACTOR: f64 = 1.5;
/// The same for a validator that sends most of the weight. Its window alone is too small to overlap blocks, so each submission
/// also waits for the block in flight, which takes up to one more base latency and is no queue.
const MAIN_ORIGIN_BASE_FACTOR: f64 = 2.0;
/// A latency beyond this, or the target if that is larger, shrinks the window to its minimum, where it is measured again. The bound
/// keeps one late commit, such as the first after a view change, from raising the target further.
const MAX_EMPTY_LATENCY: Duration = Duration::from_millis(40);
/// A window leaves in this many bursts, each of which shares one message and one signature batch.
const BURST_COUNT: usize = 6;
/// Pacing is this much faster than one window per latency, so that the window stays the limit.
const PACING_GAIN: f64 = 1.25;
/// How much of a late timer the next bursts make up for.
const MAX_PACING_CREDIT: Duration = Duration::from_millis(2);
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// The samples from one adjustment until the commit of a submission that was released after it.
#[derive(Default)]
struct Round {
    started_at: Duration,
    latency_sum: Duration,
    sample_count: u32,
    peak_weight: usize,
    /// The weight of the own submissions that have committed or were rejected.
    removed_weight: usize,
    /// The weight and the origins of all blocks of the round.
    committed_weight: usize,
    origins: ValidatorMask,
}

pub(crate) struct SendWindow {
    pub is_leader: bool,
    /// As [`crate::progress`] measures it.
    pub round_time: Duration,
    min_target: Duration,
    max_weight: usize,
    /// The lower bound of `max_weight` at its last adjustment.
    min_weight: usize,
    /// Whether most of the weight of the last round was this validator's.
    is_main_origin: bool,
    /// The weight that was released since `counted_since`, and is neither committed nor rejected.
    weight: usize,
    counted_since: Duration,
    /// How often a full window has opened by its timeout since the last commit.
    expiry_count: u32,
    last_release_at: Duration,
    next_release_at: Duration,
    /// The mean of the last round.
    latency: Duration,
    /// The latency that remained at the smallest or an empty window, and so is not caused by this validator.
    base_latency: Duration,
    /// The time of the newest release into an empty window, and the weight of all blocks since, until its first commit.
    empty_release: Option<(Duration, usize)>,
    round: Round,
}

impl SendWindow {
    pub fn new(target_latency: Duration) -> Self {
        Self {
            is_leader: false,
            round_time: Duration::ZERO,
            min_target: target_latency,
            max_weight: INITIAL_WEIGHT,
            min_weight: MIN_WEIGHT,
            is_main_origin: false,
            weight: 0,
            counted_since: Duration::ZERO,
            expiry_count: 0,
            last_release_at: Duration::ZERO,
            next_release_at: Duration::ZERO,
            latency: target_latency / 16,
            base_latency: Duration::ZERO,
            empty_release: None,
            round: Round::default(),
        }
    }

    /// Returns when the next burst may leave. A window that stays full opens after `timeout`, because a faulty client
    /// or leader can fill it with submissions that never commit.
    pub fn get_release_time(&self, timeout: Duration) -> Duration {
        if self.weight < self.max_weight {
            self.next_release_at
        } else {
            self.last_release_at + (timeout + estimate_transmission_time(self.weight)) * (1 << self.expiry_count)
        }
    }

    pub fn get_burst_weight(&self) -> usize {
        self.max_weight / BURST_COUNT
    }

    /// Returns the weight that the current rate commits in `duration`.
    pub fn estimate_weight(&self, duration: Duration) -> usize {
        (self.get_weight_per_s() * duration.as_secs_f64()) as usize
    }

    pub fn record_release(&mut self, now: Duration, weight: usize) {
        if self.weight == 0 {
            self.empty_release = Some((now, 0));
        }
        if self.weight >= self.max_weight {
            self.weight = 0;
            self.counted_since = now;
            // Without a queue the leader is the cause, and the backlog needs the window once it has been replaced.
            if self.round_time * ALLOWED_ROUND_COUNT > self.min_target {
                self.max_weight = (self.max_weight / 4).max(MIN_WEIGHT);
            }
            self.expiry_count = (self.expiry_count + 1).min(MAX_BACKOFF_EXPONENT);
        }
        self.weight += weight;
        self.round.peak_weight = self.round.peak_weight.max(self.weight);
        let interval =
            Duration::from_secs_f64(weight.min(self.max_weight) as f64 / self.get_weight_per_s() / PACING_GAIN);
        self.next_release_at = self.next_release_at.max(now.saturating_sub(MAX_PACING_CREDIT)) + interval;
        self.last_release_at = now;
    }

    /// Removes a submission that has committed or was rejected.
    pub fn record_removal(&mut self, released_at: Duration, weight: usize) {
        self.round.removed_weight = self.round.removed_weight.saturating_add(weight);
        if released_at >= self.counted_since {
            self.weight -= weight;
        }
    }

    pub fn record_block(&mut self, weight: usize, origins: ValidatorMask) {
        self.round.committed_weight = self.round.committed_weight.saturating_add(weight);
        self.round.origins.insert_validators(origins);
        if let Some((_, committed_weight)) = &mut self.empty_release {
            *committed_weight = committed_weight.saturating_add(weight);
        }
    }

    pub fn record_latency(&mut self, now: Duration, released_at: Duration) {
        self.round.latency_sum += now - released_at;
        self.round.sample_count += 1;
        self.expiry_count = 0;
        // Behind a greater weight, the submission may have waited in the other validators' queue.
        if let Some((_, ..=INITIAL_WEIGHT)) = self.empty_release.take_if(|(time, _)| *time == released_at) {
            let max_latency = self.min_target.max(MAX_EMPTY_LATENCY);
            self.base_latency = self.base_latency.max(max_latency.min(now - released_at));
        }
        if released_at < self.round.started_at {
            return;
        }
        let next_round = Round { started_at: now, peak_weight: self.weight, ..Round::default() };
        let round = std::mem::replace(&mut self.round, next_round);
        self.latency = (round.latency_sum / round.sample_count).max(Duration::from_millis(1));
        let is_used = round.peak_weight >= self.max_weight / 2;
        self.is_main_origin = round.removed_weight > round.committed_weight / 2;
        if is_used && self.max_weight <= self.min_weight || self.latency < self.base_latency {
            self.base_latency = self.latency;
        }
        let mut factor = self.get_target().div_duration_f64(self.latency).sqrt().clamp(0.5, 2.0);
        // A latency that the round time does not explain is the leader's delay, and no queue. If it closed the window,
        // a leader could throttle the center within its time limit.
        if self.latency > self.get_target().max(self.round_time * ALLOWED_ROUND_COUNT) {
            factor = factor.max((MAX_BATCH_WEIGHT as f64 / self.max_weight as f64).min(PACING_GAIN));
        }
        // The latency says nothing about a window that was not used.
        if is_used {
            let round_count = self.latency.div_duration_f64(self.latency.max(now - round.started_at));
            let mean_weight =
                round.committed_weight as f64 * round_count / round.origins.count_validators().max(1) as f64;
            // A late main origin must reach its minimum if it is not the cause. An increase would hold it above that.
            let increase_weight = if self.is_main_origin && factor < 1.0 { 0 } else { INCREASE_WEIGHT };
            let max_weight = (self.max_weight as f64 * factor) as usize + increase_weight;
            let fair_weight = (mean_weight * MIN_FAIR_SHARE * factor.min(1.0)) as usize;
            self.min_weight = self.compute_min_weight();
            self.max_weight = max_weight.max(fair_weight).clamp(self.min_weight, MAX_WEIGHT);
        }
    }

    /// Contended cores lengthen every round by an amount that varies, and that a smaller window does not reduce. A window
    /// that the slowest link sends within a part of the latency is not its cause. See `journal/ground-limits.md`.
    fn compute_min_weight(&self) -> usize {
        let weight = self.latency.div_duration_f64(estimate_transmission_time(1)) * MIN_LINK_SHARE;
        (weight as usize).clamp(MIN_WEIGHT, MAX_BATCH_WEIGHT)
    }

    fn get_target(&self) -> Duration {
        let role_factor = if self.is_leader { LEADER_TARGET_FACTOR } else { 1.0 };
        let base_factor = if self.is_main_origin { MAIN_ORIGIN_BASE_FACTOR } else { BASE_FACTOR * role_factor };
        self.min_target.mul_f64(role_factor).max(self.base_latency.mul_f64(base_factor))
    }

    fn get_weight_per_s(&self) -> f64 {
        self.max_weight as f64 / self.latency.min(self.get_target()).as_secs_f64()
    }
}
