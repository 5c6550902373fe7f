//! Finds out whether a submission without a receipt is in the log.

use super::Acknowledgement;
use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError, EntryLocation};
use orbital_protocol::ledger::{Refusal, Request};
use orbital_protocol::{Ed25519Signature, LogId, Submission};
use std::sync::Arc;

/// What a log holds under a submission's client and sequence number.
#[derive(Clone, Debug)]
pub enum SubmissionLookup {
    Logged(Acknowledgement),
    /// A submission with other entries, or of another stream, has the sequence number.
    Taken,
    Absent,
}

impl Client {
    /// The result accounts for every submission that was ground-final before the call. A `submission` that names no stream
    /// matches one of any stream.
    pub async fn look_up_submission(&self, submission: &Submission) -> Result<SubmissionLookup, ClientError> {
        self.search_entries(submission, false).await
    }

    /// Like [`Self::look_up_submission`], for a stream with any of `stream_tags`. An empty list matches every stream.
    pub async fn look_up_tagged_submission(
        &self,
        submission: &Submission,
        stream_tags: &[u32],
    ) -> Result<SubmissionLookup, ClientError> {
        self.search_tagged_entries(submission, stream_tags, false).await
    }

    /// Runs `read`, which finds and then proves a recent entry of `log`. That entry vanishes if the root closes `log` in between.
    pub async fn read_open_log<T>(
        &self,
        log: LogId,
        read: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        match read.await {
            Err(ClientError::Refused(Refusal::NotFound)) => {
                self.refresh_head_from(log.center).await?;
                let session = self.get_session();
                Err(if session.is_log_open(log) { Refusal::NotReady.into() } else { session.explain_closed_log(log) })
            }
            result => result,
        }
    }

    /// Returns the signature of the submission at `location`. No proof covers it, so it takes equal answers of which one
    /// must be honest. If they differ, the honest validators are a majority of any quorum, so theirs is the median.
    pub async fn get_submission_signature(&self, location: EntryLocation) -> Result<Ed25519Signature, ClientError> {
        let fetch_signature = |channel: Arc<Channel>| async move {
            Ok(expect_response!(channel, Request::GetSubmissionSignature(location), SubmissionSignature))
        };
        let create_query = |agreement| Query { is_broadcast: true, ..Query::new(location.log, agreement) };
        let mut signatures = self.query_validators(create_query(Agreement::OneHonest), fetch_signature).await?;
        if signatures.iter().any(|signature| *signature != signatures[0]) {
            signatures = self.query_validators(create_query(Agreement::Quorum), fetch_signature).await?;
        }
        signatures.sort_unstable();
        Ok(signatures[signatures.len() / 2])
    }

    /// With `is_closed_as_planned`, absence counts only from validators that hold the closing entry.
    pub(super) async fn search_entries(
        &self,
        submission: &Submission,
        is_closed_as_planned: bool,
    ) -> Result<SubmissionLookup, ClientError> {
        self.search_tagged_entries(submission, &[], is_closed_as_planned).await
    }

    async fn search_tagged_entries(
        &self,
        submission: &Submission,
        stream_tags: &[u32],
        is_closed_as_planned: bool,
    ) -> Result<SubmissionLookup, ClientError> {
        let Submission { log, client: principal, sequence, stream, ref entries } = *submission;
        let Some((start, first_leaf)) =
            self.search_submission(log, principal, Some(sequence), is_closed_as_planned).await?
        else {
            return Ok(SubmissionLookup::Absent);
        };
        if (stream.id != 0 && !stream.matches_leaf(&first_leaf))
            || (!stream_tags.is_empty() && !stream_tags.contains(&first_leaf.stream_tag))
        {
            return Ok(SubmissionLookup::Taken);
        }
        let mut position = 0;
        loop {
            let location = EntryLocation { log, index: start.index + position as u64 };
            let batch = match self.read_entries(location, (entries.len() - position) as u32).await {
                Err(ClientError::EntryNotFound(_)) => return Ok(SubmissionLookup::Taken),
                batch => batch?,
            };
            for leaf in &batch.leaves {
                if (leaf.client, leaf.sequence, &leaf.entry) != (principal, sequence, &entries[position]) {
                    return Ok(SubmissionLookup::Taken);
                }
                position += 1;
            }
            if position == entries.len() {
                return Ok(SubmissionLookup::Logged(Acknowledgement {
                    log,
                    client: principal,
                    sequence,
                    stream: stream.merge_leaf(&first_leaf),
                    first_index: start.index,
                    entry_count: entries.len() as u32,
                    time: first_leaf.time,
                    first_leaf_hash: first_leaf.compute_hash(),
                    certificate: batch.certificate,
                }));
            }
        }
    }
}
