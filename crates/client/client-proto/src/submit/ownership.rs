//! Tells a submitter's leaves from the equal ones of another process with the same key.
//!
//! In format 4 a leaf holds the stream's identifier, which decides. In format 3 it holds only the 24-bit tag. No stream starts with the tag of the key's previous submission, so a leaf
//! that directly follows one of a stream, with the same tag, is of that stream. Any other leaf may be of a stream that has
//! drawn the same tag. Its signature decides, which covers the whole identifier.

use super::pipeline::Pipeline;
use super::tagged_stream::{StreamPrefix, increment_counter};
use super::{Acknowledgement, SharedState};
use crate::ClientError;
use orbital_protocol::{Entry, Leaf, LogId, Submission, SubmissionStream};

impl SharedState {
    /// Draws a stream whose tag is neither `excluded_tag` nor 0, which is that of submissions without a stream.
    pub(super) fn draw_stream(&self, excluded_tag: u32) -> SubmissionStream {
        loop {
            let stream = SubmissionStream { id: self.client.get_session().draw_random(), ..Default::default() };
            if ![0, excluded_tag].contains(&stream.get_tag()) {
                return stream;
            }
        }
    }

    /// Returns the identifier of a stream that starts after `previous_leaf`, the key's newest in `log`.
    pub(super) fn draw_stream_id(&self, pipeline: &mut Pipeline, log: LogId, previous_leaf: Option<Leaf>) -> u64 {
        let Some(mut stream) = pipeline.tagged_stream.map(increment_counter) else {
            return self.draw_stream(previous_leaf.map_or(0, |leaf| leaf.stream_tag)).id;
        };
        let tag = stream.get_tag();
        if previous_leaf.is_some_and(|leaf| leaf.stream_tag == tag && !pipeline.may_have_logged(log, leaf.sequence)) {
            stream = stream.replace_tag(StreamPrefix::from_stream(stream).derive_next_tag());
        }
        pipeline.tagged_stream = Some(stream);
        stream.id
    }

    /// Returns whether the leaves of `logged`, which equal those of `submission`, acknowledge it.
    pub(super) async fn confirm_receipt(
        &self,
        submission: &Submission,
        logged: &Acknowledgement,
    ) -> Result<bool, ClientError> {
        // A second copy of an order or an operation has no effect, and an operation may revoke the key that would ask.
        let is_idempotent = |entry: &Entry| matches!(entry, Entry::Command(_) | Entry::Governance(_));
        if submission.stream.id == 0
            || submission.stream.has_id_in_leaves
            || self.pipeline.lock().follows_own_submission(submission)
            || submission.entries.iter().all(is_idempotent)
        {
            return Ok(true);
        }
        if self.has_foreign_signature(submission, logged).await? {
            return Ok(false);
        }
        self.pipeline.lock().confirm_stream(submission);
        Ok(true)
    }

    /// Returns whether the submission of `logged` has another signature than the pending `submission`.
    pub(super) async fn has_foreign_signature(
        &self,
        submission: &Submission,
        logged: &Acknowledgement,
    ) -> Result<bool, ClientError> {
        if submission.stream.has_id_in_leaves {
            return Ok(false);
        }
        // In a forked log, validators answer for different branches.
        let has_forked = || self.client.get_session().has_forked(submission.log);
        let location = logged.get_location(0);
        let own_signature = self.pipeline.lock().get_signature(submission.sequence);
        if has_forked() || Some(self.client.get_submission_signature(location).await?) == own_signature {
            return Ok(false);
        }
        self.client.compare_quorum_trees(&logged.certificate, location).await?;
        Ok(!has_forked())
    }
}
