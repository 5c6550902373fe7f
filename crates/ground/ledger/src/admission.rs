//! The submissions that this validator's own clients wait for: their bound, its fair division, their release to
//! the other validators, and their replies.

use crate::{
    Limits, Outcome, Placement, Rejection, Reply, SharedSubmission, mempool::Origin, verification::FairQueue,
    window::SendWindow,
};
use orbital_protocol::{PrincipalId, Receipt};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// Clients may queue as much as this validator commits in this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A few large submissions are not an overload, however slow the center is.
const MIN_QUEUE_WEIGHT: usize = 1 << 20;
/// Up to this waiting weight the load is light. A client may also have this much in urgent submissions at any load.
const LIGHT_LOAD_WEIGHT: usize = 16 << 10;

struct Waiter<ReplyAddress> {
    address: ReplyAddress,
    submission: SharedSubmission,
    /// When the submission entered the send window.
    released_at: Option<Duration>,
}

struct ClientWaiters<ReplyAddress> {
    /// By sequence number. Retries and conflicting submissions share one.
    uncommitted: BTreeMap<u64, Vec<Waiter<ReplyAddress>>>,
    /// Includes the client's waiters in [`Admission::uncertified`].
    weight: usize,
}

/// A committed submission that waits for a receipt of at least `size`.
struct Uncertified<ReplyAddress> {
    size: u64,
    waiter: Waiter<ReplyAddress>,
    placement: Option<Placement>,
}

pub(crate) struct Admission<ReplyAddress> {
    max_weight: usize,
    max_small_weight: usize,
    weight: usize,
    clients: BTreeMap<PrincipalId, ClientWaiters<ReplyAddress>>,
    /// The submissions that wait for `window`. One whose waiter is gone is dropped at its turn.
    backlog: FairQueue,
    pub window: SendWindow,
    /// In ascending order of size.
    uncertified: VecDeque<Uncertified<ReplyAddress>>,
    /// Drained before the next input.
    pub replies: VecDeque<Reply<ReplyAddress>>,
}

impl<ReplyAddress> Admission<ReplyAddress> {
    pub fn new(limits: &Limits) -> Self {
        Self {
            max_weight: limits.max_waiting_weight,
            max_small_weight: limits.max_small_weight,
            weight: 0,
            clients: BTreeMap::new(),
            backlog: FairQueue::default(),
            window: SendWindow::new(limits.target_latency),
            uncertified: VecDeque::new(),
            replies: VecDeque::new(),
        }
    }

    /// A client may hold no more than is still free (the dynamic threshold of Choudhury and Hahne). So `n` busy
    /// clients get equal shares and leave `1 / (n + 1)` of the bound to newcomers. The bound follows the measured rate,
    /// except for a client with nothing waiting and for an urgent submission.
    pub fn has_capacity(&self, submission: &SharedSubmission) -> bool {
        let client_weight = self.get_client_weight(submission.get_client());
        let mut max_weight = self.max_weight;
        if client_weight > 0 && !self.has_priority(submission) {
            max_weight = max_weight.min(self.window.estimate_weight(MAX_QUEUE_DELAY).max(MIN_QUEUE_WEIGHT));
        }
        client_weight < max_weight.saturating_sub(self.weight)
    }

    /// Returns whether a new submission goes to the leader at once, past the backlog and the window.
    pub fn is_express(&self, submission: &SharedSubmission) -> bool {
        self.has_priority(submission)
            || self.weight < LIGHT_LOAD_WEIGHT && submission.get_weight() <= self.max_small_weight
    }

    fn has_priority(&self, submission: &SharedSubmission) -> bool {
        submission.is_urgent()
            && self.get_client_weight(submission.get_client()) + submission.get_weight() <= LIGHT_LOAD_WEIGHT
    }

    fn get_client_weight(&self, client: PrincipalId) -> usize {
        self.clients.get(&client).map_or(0, |waiters| waiters.weight)
    }

    pub fn queue_submission(&mut self, origin: Origin, submission: SharedSubmission) {
        self.backlog.push_submission(origin, submission);
    }

    /// Returns when [`Self::release_burst`] is due. `timeout` is that of consensus.
    pub fn get_release_time(&self, timeout: Duration) -> Option<Duration> {
        (!self.backlog.is_empty()).then(|| self.window.get_release_time(timeout))
    }

    /// Moves the next burst from the backlog to `unverified`.
    pub fn release_burst(&mut self, now: Duration, unverified: &mut FairQueue) {
        let (origins, submissions) = self.backlog.take_submissions(self.window.get_burst_weight()).unwrap_or_default();
        let mut weight = 0;
        for (origin, submission) in origins.into_iter().zip(submissions) {
            let waiters = self.clients.get_mut(&submission.get_client());
            let waiters = waiters.and_then(|waiters| waiters.uncommitted.get_mut(&submission.get_sequence()));
            let is_queued =
                |waiter: &&mut Waiter<ReplyAddress>| waiter.released_at.is_none() && waiter.submission == submission;
            if let Some(waiter) = waiters.into_iter().flatten().find(is_queued) {
                waiter.released_at = Some(now);
                weight += submission.get_weight();
                unverified.push_submission(origin, submission);
            }
        }
        self.window.record_release(now, weight);
    }

    /// Returns the first sequence number from `sequence` on for which no waiter exists.
    pub fn skip_waiting(&self, client: PrincipalId, sequence: u64) -> u64 {
        let last_waiting = self.clients.get(&client).and_then(|waiters| waiters.uncommitted.last_key_value());
        last_waiting.map_or(sequence, |(last_sequence, _)| sequence.max(last_sequence + 1))
    }

    pub fn list_clients(&self) -> impl Iterator<Item = PrincipalId> {
        self.clients.keys().copied()
    }

    pub fn needs_receipt(&self) -> bool {
        !self.uncertified.is_empty()
    }

    pub fn add_waiter(&mut self, address: ReplyAddress, submission: SharedSubmission) {
        let create_waiters = || ClientWaiters { uncommitted: BTreeMap::new(), weight: 0 };
        let waiters = self.clients.entry(submission.get_client()).or_insert_with(create_waiters);
        waiters.weight += submission.get_weight();
        self.weight += submission.get_weight();
        waiters.uncommitted.entry(submission.get_sequence()).or_default().push(Waiter {
            address,
            submission,
            released_at: None,
        });
    }

    /// Records that the log of `size` entries holds `submission` at `placement`.
    pub fn mark_committed(&mut self, now: Duration, submission: &SharedSubmission, placement: Placement, size: u64) {
        let end_index = placement.first_index + submission.get_entry_count();
        assert!(end_index <= size, "a receipt of size {size} would not cover end_index {end_index}");
        let Some(waiters) = self.clients.get_mut(&submission.get_client()) else { return };
        for mut waiter in waiters.uncommitted.remove(&submission.get_sequence()).into_iter().flatten() {
            if let Some(released_at) = waiter.released_at.take() {
                self.window.record_removal(released_at, waiter.submission.get_weight());
                self.window.record_latency(now, released_at);
            }
            let placement = (waiter.submission == *submission).then_some(placement);
            self.uncertified.push_back(Uncertified { size, waiter, placement });
        }
    }

    /// Records that the log of `size` entries holds the submissions of `client` below `next_sequence`.
    pub fn mark_sequences_used(&mut self, client: PrincipalId, next_sequence: u64, size: u64) {
        let Some(waiters) = self.clients.get_mut(&client) else { return };
        let used = waiters.uncommitted.extract_if(..next_sequence, |_, _| true).flat_map(|(_, waiters)| waiters);
        self.uncertified.extend(used.map(|waiter| Uncertified { size, waiter, placement: None }));
    }

    pub fn reply_certified(&mut self, receipt: &Arc<Receipt>) {
        while let Some(Uncertified { waiter, placement, .. }) =
            self.uncertified.pop_front_if(|uncertified| uncertified.size <= receipt.checkpoint.size)
        {
            let receipt = Arc::clone(receipt);
            let outcome = match placement {
                Some(placement) => Outcome::Committed { receipt, placement },
                None => Outcome::SequenceUsed { receipt },
            };
            self.release_waiter(waiter, outcome);
        }
    }

    /// Rejects every submission, committed or not.
    pub fn reject_all(&mut self, rejection: &Rejection) {
        for Uncertified { waiter, .. } in std::mem::take(&mut self.uncertified) {
            self.release_waiter(waiter, Outcome::Rejected(rejection.clone()));
        }
        self.list_clients().collect::<Vec<_>>().into_iter().for_each(|client| self.reject_client(client, rejection));
    }

    /// Rejects every uncommitted submission of `client`.
    pub fn reject_client(&mut self, client: PrincipalId, rejection: &Rejection) {
        self.reject_from(client, 0, rejection);
    }

    pub fn has_waiter(&self, submission: &SharedSubmission) -> bool {
        let waiters = self.clients.get(&submission.get_client());
        let waiters = waiters.and_then(|waiters| waiters.uncommitted.get(&submission.get_sequence()));
        waiters.into_iter().flatten().any(|waiter| waiter.submission == *submission)
    }

    /// Rejects `submission` and, unless another one with its sequence number waits, its successors. They leave the
    /// backlog and `unverified`, because no bound counts them any more. Returns whether the successors were rejected.
    pub fn reject_invalid(
        &mut self,
        submission: &SharedSubmission,
        rejection: &Rejection,
        unverified: &mut FairQueue,
    ) -> bool {
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        let Some(waiters) = self.clients.get_mut(&client).and_then(|waiters| waiters.uncommitted.get_mut(&sequence))
        else {
            return false;
        };
        let invalid: Vec<_> = waiters.extract_if(.., |waiter| waiter.submission == *submission).collect();
        if invalid.is_empty() {
            return false;
        }
        let has_alternative = !waiters.is_empty();
        invalid.into_iter().for_each(|waiter| self.release_waiter(waiter, Outcome::Rejected(rejection.clone())));
        if has_alternative {
            self.backlog.remove_submissions(client, |other| other == submission);
            unverified.remove_submissions(client, |other| other == submission);
        } else {
            self.reject_after_gap(client, sequence, unverified);
        }
        !has_alternative
    }

    /// Makes `client` send its submissions from `expected_sequence` on again.
    pub fn reject_after_gap(&mut self, client: PrincipalId, expected_sequence: u64, unverified: &mut FairQueue) {
        self.reject_from(client, expected_sequence, &Rejection::SequenceGap { expected_sequence });
        let is_rejected = |submission: &SharedSubmission| submission.get_sequence() >= expected_sequence;
        self.backlog.remove_submissions(client, is_rejected);
        unverified.remove_submissions(client, is_rejected);
    }

    fn reject_from(&mut self, client: PrincipalId, first_sequence: u64, rejection: &Rejection) {
        let Some(waiters) = self.clients.get_mut(&client) else { return };
        for waiter in waiters.uncommitted.split_off(&first_sequence).into_values().flatten() {
            self.release_waiter(waiter, Outcome::Rejected(rejection.clone()));
        }
    }

    fn release_waiter(&mut self, Waiter { address, submission, released_at }: Waiter<ReplyAddress>, outcome: Outcome) {
        if let Some(released_at) = released_at {
            self.window.record_removal(released_at, submission.get_weight());
        }
        let client = submission.get_client();
        let waiters = self.clients.get_mut(&client).expect("a client with a waiter has weight");
        waiters.weight -= submission.get_weight();
        self.weight -= submission.get_weight();
        if waiters.weight == 0 {
            self.clients.remove(&client);
        }
        self.replies.push_back(Reply { address, submission, outcome });
    }
}
