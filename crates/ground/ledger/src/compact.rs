//! Proposals that name disseminated submissions by digest.
//!
//! Only the message is compact. A follower restores the whole block before consensus sees it, so a vote still means
//! that the voter holds every payload, and the write-ahead log stores whole blocks.

use crate::{Batch, SharedSubmission, ValidatorMask, batch::MAX_BATCH_SUBMISSION_COUNT, mempool::Mempool};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_bft::{Block, BlockId, Signature};
use orbital_protocol::{Hash, MissionTime, PrincipalId, codec};
use std::sync::Arc;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactProposal {
    pub view: u64,
    pub id: BlockId,
    /// The leader's prepare vote for `id`.
    pub signature: Signature,
    pub parent: BlockId,
    pub time: MissionTime,
    pub waiting_validators: ValidatorMask,
    pub runs: Vec<SubmissionRun>,
}

/// Consecutive submissions of one client.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SubmissionRun {
    Inline(Vec<SharedSubmission>),
    Reference { client: PrincipalId, first_sequence: u64, count: u16, digest: Hash },
}

/// Why a reference could not be replaced by its submissions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResolveError {
    Missing,
    /// The client has signed two submissions with one sequence number, or the leader is faulty.
    DigestMismatch,
}

impl SubmissionRun {
    fn create_reference(submissions: &[SharedSubmission]) -> Self {
        Self::Reference {
            client: submissions[0].get_client(),
            first_sequence: submissions[0].get_sequence(),
            count: submissions.len() as u16,
            digest: compute_run_digest(submissions),
        }
    }

    pub fn is_reference(&self) -> bool {
        matches!(self, Self::Reference { .. })
    }

    pub(crate) fn resolve_from_mempool(&mut self, mempool: &Mempool) -> Result<(), ResolveError> {
        let Self::Reference { client, first_sequence, count, .. } = *self else { return Ok(()) };
        let submissions = mempool.get_run(client, first_sequence, count).ok_or(ResolveError::Missing)?;
        self.resolve_reference(submissions)
    }

    pub(crate) fn resolve_reference(&mut self, submissions: Vec<SharedSubmission>) -> Result<(), ResolveError> {
        if let Self::Reference { count, digest, .. } = *self {
            if submissions.len() != usize::from(count) || compute_run_digest(&submissions) != digest {
                return Err(ResolveError::DigestMismatch);
            }
            *self = Self::Inline(submissions);
        }
        Ok(())
    }
}

fn compute_run_digest(submissions: &[SharedSubmission]) -> Hash {
    codec::hash_value("orbital/2/submission-run", &Vec::from_iter(submissions.iter().map(SharedSubmission::get_hash)))
}

/// Splits the submissions of a block into the runs of its [`CompactProposal`].
pub(crate) fn list_runs(submissions: &[SharedSubmission]) -> impl Iterator<Item = &[SharedSubmission]> {
    submissions.chunk_by(|left, right| left.get_client() == right.get_client())
}

impl CompactProposal {
    /// Returns the proposal and the submissions of each of its runs, or `None` if all would be inline.
    pub(crate) fn compress_block(
        view: u64,
        block: &Block<Batch>,
        signature: Signature,
        is_disseminated: impl Fn(&SharedSubmission) -> bool,
    ) -> Option<(Self, Vec<Vec<SharedSubmission>>)> {
        let Batch { time, ref submissions, waiting_validators } = block.payload;
        if !submissions.iter().any(&is_disseminated) {
            return None;
        }
        let is_same_kind =
            |left: &SharedSubmission, right: &SharedSubmission| is_disseminated(left) == is_disseminated(right);
        let contents: Vec<_> =
            list_runs(submissions).flat_map(|run| run.chunk_by(is_same_kind)).map(<[_]>::to_vec).collect();
        let create_run = |run: &Vec<SharedSubmission>| match is_disseminated(&run[0]) {
            true => SubmissionRun::create_reference(run),
            false => SubmissionRun::Inline(run.clone()),
        };
        let id = block.compute_id();
        let runs = contents.iter().map(create_run).collect();
        Some((Self { view, id, signature, parent: block.parent, time, waiting_validators, runs }, contents))
    }

    /// Returns whether the runs exceed the limits of a block, as far as they are resolved.
    pub(crate) fn is_oversized(&self) -> bool {
        let mut submission_count = 0;
        let mut weight = 0;
        for run in &self.runs {
            match run {
                SubmissionRun::Inline(submissions) => {
                    submission_count += submissions.len();
                    weight += submissions.iter().map(SharedSubmission::get_weight).sum::<usize>();
                }
                SubmissionRun::Reference { count, .. } => submission_count += usize::from(*count),
            }
        }
        submission_count.max(self.runs.len()) > MAX_BATCH_SUBMISSION_COUNT || weight > crate::batch::MAX_BATCH_WEIGHT
    }

    /// Returns the message for consensus. Every run must be inline.
    pub(crate) fn into_proposal(self) -> orbital_bft::Message<Batch> {
        let Self { view, id, signature, parent, time, waiting_validators, runs } = self;
        let take_submissions = |run| match run {
            SubmissionRun::Inline(submissions) => submissions,
            SubmissionRun::Reference { .. } => panic!("a run of block {id:?} is unresolved"),
        };
        let payload =
            Batch { time, submissions: runs.into_iter().flat_map(take_submissions).collect(), waiting_validators };
        orbital_bft::Message::Proposal {
            view,
            block: Arc::new(Block { parent, position: id.position, payload }),
            signature,
        }
    }
}
