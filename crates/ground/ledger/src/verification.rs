//! Signature and role checks, packaged so that the driver can run them on any thread.

use crate::{Preparation, Rejection, SharedSubmission, batch::TURN_WEIGHT, mempool::Origin};
use orbital_bft::BlockId;
use orbital_protocol::{CryptoContext, Hashed, LogId, PrincipalId, Registry};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The weight of one job: about 230 single-entry submissions, beyond which a larger batch saves little per signature.
pub(crate) const JOB_WEIGHT: usize = 256 << 10;
/// A heavier submission does not extend a burst, because larger bursts use a slow link less evenly.
const MAX_EXCESS_SUBMISSION_WEIGHT: usize = 2 << 10;

/// Submissions that wait for verification or for the send window. Clients take turns, so that a busy one does not delay the others.
#[derive(Default)]
pub(crate) struct FairQueue {
    /// By origin too, because a peer can name any client. No queue is empty.
    queues: BTreeMap<(Origin, PrincipalId), VecDeque<SharedSubmission>>,
    turns: VecDeque<(Origin, PrincipalId)>,
}

impl FairQueue {
    pub fn push_submission(&mut self, origin: Origin, submission: SharedSubmission) {
        let key = (origin, submission.get_client());
        let queue = self.queues.entry(key).or_default();
        if queue.is_empty() {
            self.turns.push_back(key);
        }
        queue.push_back(submission);
    }

    /// Removes the submissions that `client` has sent to this validator and that satisfy `predicate`.
    pub fn remove_submissions(&mut self, client: PrincipalId, predicate: impl Fn(&SharedSubmission) -> bool) {
        for key in [false, true].map(|is_disseminated| (Origin { peer: None, is_disseminated }, client)) {
            let Some(queue) = self.queues.get_mut(&key) else { continue };
            queue.retain(|submission| !predicate(submission));
            if queue.is_empty() {
                self.queues.remove(&key);
                self.turns.retain(|turn| *turn != key);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns submissions of about `target_weight` with their origins, or `None` if nothing waits.
    ///
    /// A turn of small submissions may extend them to twice that weight. The parts of a split turn get separate
    /// receipts, and a pipelining client answers each with as many submissions, so its runs would only get shorter.
    pub fn take_submissions(&mut self, target_weight: usize) -> Option<(Vec<Origin>, Vec<SharedSubmission>)> {
        let mut origins = Vec::new();
        let mut submissions = Vec::new();
        let mut weight = 0;
        while weight < target_weight
            && let Some(key) = self.turns.pop_front()
        {
            let queue = self.queues.get_mut(&key).expect("each turn has a queue");
            let turn_end = (weight + TURN_WEIGHT).min(2 * target_weight);
            while weight < turn_end
                && let Some(submission) = queue
                    .pop_front_if(|next| weight < target_weight || next.get_weight() <= MAX_EXCESS_SUBMISSION_WEIGHT)
            {
                weight += submission.get_weight();
                origins.push(key.0);
                submissions.push(submission);
            }
            match queue.is_empty() {
                true => drop(self.queues.remove(&key)),
                false => self.turns.push_back(key),
            }
        }
        (!submissions.is_empty()).then_some((origins, submissions))
    }
}

pub(crate) enum Purpose {
    /// Entry to the mempool, with the origin of each submission.
    Admission(Vec<Origin>),
    /// One part of a proposed block.
    Block(BlockId),
    /// Hashing for the log, in place of any verification.
    Append(Preparation),
}

pub struct VerificationJob {
    pub(crate) log: LogId,
    pub(crate) context: CryptoContext,
    pub(crate) registry: Hashed<Registry>,
    pub(crate) purpose: Purpose,
    pub(crate) created_at: Duration,
    pub(crate) submissions: Vec<SharedSubmission>,
}

pub struct VerificationResult {
    pub(crate) job: VerificationJob,
    /// One per submission.
    pub(crate) verdicts: Vec<Result<(), Rejection>>,
}

impl VerificationJob {
    /// Returns a measure of the job's cost, in the unit of [`SharedSubmission::get_weight`].
    pub fn get_weight(&self) -> usize {
        self.submissions.iter().map(SharedSubmission::get_weight).sum()
    }

    /// Verifies all signatures in one batch, and one by one only if that fails.
    pub fn verify_submissions(self) -> VerificationResult {
        if let Purpose::Append(prepare_append) = &self.purpose {
            prepare_append();
            return VerificationResult { job: self, verdicts: Vec::new() };
        }
        self.submissions.iter().for_each(SharedSubmission::cache_encoding);
        let authorize = |signed: &SharedSubmission| match signed.submission.log == self.log {
            true => Ok(signed.create_claim(&self.context, signed.check_permissions(&self.registry)?)),
            false => Err(Rejection::WrongLog),
        };
        let claims: Vec<_> = self.submissions.iter().map(authorize).collect();
        let scheme = &self.context.scheme;
        let are_all_valid = scheme.verify_ed25519(&claims.iter().flatten().copied().collect::<Vec<_>>());
        let check_claim =
            |claim| (are_all_valid || scheme.verify_ed25519(&[claim])).then_some(()).ok_or(Rejection::InvalidSignature);
        let verdicts = claims.into_iter().map(|claim| claim.and_then(check_claim)).collect();
        VerificationResult { job: self, verdicts }
    }
}

/// Splits `submissions` into consecutive groups of at least `weight`, except for the last.
pub(crate) fn split_by_weight(
    submissions: impl IntoIterator<Item = SharedSubmission>,
    weight: usize,
) -> impl Iterator<Item = Vec<SharedSubmission>> {
    let mut submissions = submissions.into_iter();
    std::iter::from_fn(move || {
        let mut group = Vec::new();
        let mut group_weight = 0;
        while group_weight < weight
            && let Some(submission) = submissions.next()
        {
            group_weight += submission.get_weight();
            group.push(submission);
        }
        (!group.is_empty()).then_some(group)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{Entry, NodeId, SignedSubmission};

    /// Queues 16, 40 and 16 submissions of three clients, and returns the lengths of the runs in the first two groups.
    fn take_two_groups(entry_bytes: usize) -> [Vec<usize>; 2] {
        let mut queue = FairQueue::default();
        for (client, submission_count) in [(1, 16), (2, 40), (3, 16)] {
            let mut signed = SignedSubmission::create_closing(LogId { center: NodeId::FIRST_CENTER, epoch: 0 });
            signed.submission.client = PrincipalId(client);
            signed.submission.entries = vec![Entry::OperatorAction { bytes: vec![0; entry_bytes] }];
            for submission in vec![SharedSubmission::new(signed); submission_count] {
                queue.push_submission(Origin { peer: None, is_disseminated: true }, submission);
            }
        }
        std::array::from_fn(|_| {
            let (_, submissions) = queue.take_submissions(20 << 10).unwrap();
            crate::compact::list_runs(&submissions).map(<[_]>::len).collect()
        })
    }

    #[test]
    fn exceed_target_weight_only_to_continue_turn_of_small_submissions() {
        assert_eq!(take_two_groups(1), [[16, 21], [16, 19]]);
        assert_eq!(take_two_groups(10_000), [[2], [2]]);
    }
}
