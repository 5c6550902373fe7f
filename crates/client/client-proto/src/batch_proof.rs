//! Proves entries to a third party: many at once, or the last one of a log.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{BranchBatch, Client, ClientError, ProvenEntry, VerifiedBatch};
use orbital_merkle::CompactRange;
use orbital_protocol::ledger::{EntryLocation, Refusal, Request};
use orbital_protocol::{BatchProof, EntryStatus, Leaf, LogId, PrincipalId, codec};
use std::sync::Arc;

impl Client {
    /// Proves the entries of `batch` for which `is_selected(index, leaf)` holds, in log order, with one proof per status.
    pub async fn prove_batch(
        &self,
        batch: &VerifiedBatch,
        is_selected: impl Fn(u64, &Leaf) -> bool,
    ) -> Result<Vec<BatchProof>, ClientError> {
        self.prove_leaves(batch.start, &batch.leaves, &batch.frontiers[0], is_selected).await
    }

    /// Like [`Self::prove_batch`]. Each entry that the anchor has replaced needs a proof of its own.
    pub async fn prove_branch_batch(
        &self,
        batch: &BranchBatch,
        is_selected: impl Fn(u64, &Leaf) -> bool,
    ) -> Result<Vec<BatchProof>, ClientError> {
        self.prove_leaves(batch.start, &batch.leaves, &batch.frontier, is_selected).await
    }

    async fn prove_leaves(
        &self,
        EntryLocation { log, index: start_index }: EntryLocation,
        leaves: &[Leaf],
        frontier: &CompactRange,
        is_selected: impl Fn(u64, &Leaf) -> bool,
    ) -> Result<Vec<BatchProof>, ClientError> {
        let mut selection: Vec<_> =
            leaves.iter().zip(start_index..).map(|(leaf, index)| is_selected(index, leaf)).collect();
        let mut proofs = Vec::new();
        while let Some(offset) = selection.iter().rposition(|is_selected| *is_selected) {
            let location = EntryLocation { log, index: start_index + offset as u64 };
            let last_entry = self.get_entry(location, Some(leaves[offset].compute_hash())).await?.proof;
            let mut status_start_index = last_entry.get_status_start_index();
            if last_entry.verdict.get_status() != EntryStatus::RootFinal {
                // The proof names the final head's anchor, and a witnessed one may be larger.
                status_start_index = status_start_index.max(self.get_session().get_root_final_size(log));
            }
            let first_offset = offset.min(status_start_index.saturating_sub(start_index) as usize);
            let leaves =
                (0..offset).map(|offset| (codec::encode(&leaves[offset]), offset >= first_offset && selection[offset]));
            let proof = BatchProof::new(last_entry, frontier.clone(), leaves);
            // Both trees are certified, so they can differ only in a fork.
            proof.verify_runs().map_err(|_| ClientError::Forked(log))?;
            proofs.push(proof);
            selection.truncate(first_offset);
        }
        proofs.reverse();
        Ok(proofs)
    }

    /// Returns the last entry of an active `log`, or `None` if the log has at most `known_size` entries. The result
    /// accounts for every entry that was ground-final before the call.
    pub async fn find_last_entry(&self, log: LogId, known_size: u64) -> Result<Option<ProvenEntry>, ClientError> {
        // Each validator proves the size that it reports, so one that overstates it delays only its own answer.
        let fetch_last_entry = |channel: Arc<Channel>| async move {
            // Unlike the status, this request needs the validator's lease, so the size that follows it is current.
            let request = Request::FindSubmission { log, client: PrincipalId::LEDGER, sequence: Some(0) };
            let size = match expect_response!(channel, request, Location) {
                Some(closing) => closing.index.saturating_add(1),
                None => {
                    let status = expect_response!(channel, Request::GetStatus, Status);
                    (status.log == log).then_some(status.size).ok_or(Refusal::Pending)?
                }
            };
            if size <= known_size {
                return Ok(None);
            }
            self.fetch_entry(channel, EntryLocation { log, index: size - 1 }, None).await.map(Some)
        };
        let answers = self.query_validators(Query::new(log, Agreement::Quorum), fetch_last_entry).await?;
        Ok(answers.into_iter().flatten().max_by_key(|proven| proven.entry.index))
    }
}
