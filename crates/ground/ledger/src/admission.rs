//! The submissions that this validator's own clients wait for: their bound, its fair division, and their replies.

use crate::{Outcome, Placement, Rejection, Reply, SharedSubmission};
use orbital_protocol::{PrincipalId, Receipt};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

struct Waiter<Ticket> {
    ticket: Ticket,
    submission: SharedSubmission,
}

struct ClientWaiters<Ticket> {
    /// By sequence number. Retries and conflicting submissions share one.
    uncommitted: BTreeMap<u64, Vec<Waiter<Ticket>>>,
    /// Includes the client's waiters in [`Admission::uncertified`].
    weight: usize,
}

/// A committed submission that waits for a receipt of at least `size`.
struct Uncertified<Ticket> {
    size: u64,
    waiter: Waiter<Ticket>,
    placement: Option<Placement>,
}

pub(crate) struct Admission<Ticket> {
    max_weight: usize,
    weight: usize,
    clients: BTreeMap<PrincipalId, ClientWaiters<Ticket>>,
    /// In ascending order of size.
    uncertified: VecDeque<Uncertified<Ticket>>,
    /// Drained before the next input.
    pub replies: VecDeque<Reply<Ticket>>,
}

impl<Ticket> Admission<Ticket> {
    pub fn new(max_weight: usize) -> Self {
        Self { max_weight, weight: 0, clients: BTreeMap::new(), uncertified: VecDeque::new(), replies: VecDeque::new() }
    }

    /// A client may hold no more than is still free (the dynamic threshold of Choudhury and Hahne). So `n` busy
    /// clients get equal shares and leave `1 / (n + 1)` of the bound to newcomers.
    pub fn has_capacity(&self, client: PrincipalId) -> bool {
        self.clients.get(&client).map_or(0, |waiters| waiters.weight) < self.max_weight.saturating_sub(self.weight)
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

    pub fn add_waiter(&mut self, ticket: Ticket, submission: SharedSubmission) {
        let create_waiters = || ClientWaiters { uncommitted: BTreeMap::new(), weight: 0 };
        let waiters = self.clients.entry(submission.get_client()).or_insert_with(create_waiters);
        waiters.weight += submission.get_weight();
        self.weight += submission.get_weight();
        waiters.uncommitted.entry(submission.get_sequence()).or_default().push(Waiter { ticket, submission });
    }

    /// Records that the log of `size` entries holds `submission` at `placement`.
    pub fn mark_committed(&mut self, submission: &SharedSubmission, placement: Placement, size: u64) {
        let Some(waiters) = self.clients.get_mut(&submission.get_client()) else { return };
        for waiter in waiters.uncommitted.remove(&submission.get_sequence()).into_iter().flatten() {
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

    /// Rejects `submission` and, unless another one with its sequence number waits, its successors.
    pub fn reject_invalid(&mut self, submission: &SharedSubmission, rejection: &Rejection) {
        let (client, sequence) = (submission.get_client(), submission.get_sequence());
        let Some(waiters) = self.clients.get_mut(&client).and_then(|waiters| waiters.uncommitted.get_mut(&sequence))
        else {
            return;
        };
        let invalid: Vec<_> = waiters.extract_if(.., |waiter| waiter.submission == *submission).collect();
        let has_alternative = !waiters.is_empty();
        invalid.into_iter().for_each(|waiter| self.release_waiter(waiter, Outcome::Rejected(rejection.clone())));
        if !has_alternative {
            self.reject_from(client, sequence, &Rejection::SequenceGap { expected_sequence: sequence });
        }
    }

    fn reject_from(&mut self, client: PrincipalId, first_sequence: u64, rejection: &Rejection) {
        let Some(waiters) = self.clients.get_mut(&client) else { return };
        for waiter in waiters.uncommitted.split_off(&first_sequence).into_values().flatten() {
            self.release_waiter(waiter, Outcome::Rejected(rejection.clone()));
        }
    }

    fn release_waiter(&mut self, Waiter { ticket, submission }: Waiter<Ticket>, outcome: Outcome) {
        let client = submission.get_client();
        let waiters = self.clients.get_mut(&client).expect("a client with a waiter has weight");
        waiters.weight -= submission.get_weight();
        self.weight -= submission.get_weight();
        if waiters.weight == 0 {
            self.clients.remove(&client);
        }
        self.replies.push_back(Reply { ticket, submission, outcome });
    }
}
