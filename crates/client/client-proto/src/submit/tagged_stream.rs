//! The streams of a tagged submitter, which a later process must recognize in the log.
//!
//! Their identifiers are `tag: 24 bits | instance: 16 bits | counter: 24 bits`, and the first one is random. In format 3, a leaf
//! has only the tag. The instance tells apart two processes whose tags collide, and the counter keeps the streams distinct.

use super::Acknowledgement;
use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use orbital_protocol::ledger::{Refusal, Request};
use orbital_protocol::{SignedSubmission, SubmissionStream};
use std::sync::Arc;

const COUNTER_BITS: u32 = 24;
const COUNTER_MASK: u64 = (1 << COUNTER_BITS) - 1;
const MAX_TAG: u32 = (1 << 24) - 1;

/// The bits that the stream identifiers of one tagged submitter share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamPrefix {
    pub tag: u32,
    pub instance: u16,
}

impl StreamPrefix {
    pub(super) fn from_stream(stream: SubmissionStream) -> Self {
        Self { tag: stream.get_tag(), instance: (stream.id >> COUNTER_BITS) as u16 }
    }

    /// Returns the nonzero tag that replaces `tag` once another process is seen to use that.
    pub fn derive_next_tag(self) -> u32 {
        (self.tag + u32::from(self.instance)) % MAX_TAG + 1
    }
}

pub(super) fn increment_counter(stream: SubmissionStream) -> SubmissionStream {
    SubmissionStream { id: (stream.id & !COUNTER_MASK) | (stream.id.wrapping_add(1) & COUNTER_MASK), ..stream }
}

impl Client {
    /// Returns the prefix of the stream under which this client's key has signed the submission of `logged`. In format 3,
    /// it fails if another key has signed it.
    pub async fn fetch_stream_prefix(&self, logged: &Acknowledgement) -> Result<StreamPrefix, ClientError> {
        if logged.stream.has_id_in_leaves {
            return Ok(StreamPrefix::from_stream(logged.stream));
        }
        // A faulty validator can hold a valid submission that has lost the sequence number.
        let signature = self.get_submission_signature(logged.get_location(0)).await?;
        let key = self.0.signer.get_public_key();
        let is_logged = &|signed: &SignedSubmission| {
            signed.signature == signature
                && signed.submission.hash_leaves(logged.time).next() == Some(logged.first_leaf_hash)
                && self.get_session().get_context().verify_ed25519(&key, &signed.submission, &signature)
        };
        let tree = *logged.certificate.get_checkpoint();
        let fetch_prefix = |channel: Arc<Channel>| async move {
            let request = Request::ReadBranchSubmissions { tree, start_index: logged.first_index };
            let submissions = expect_response!(channel, request, BranchSubmissions).submissions;
            let (_, signed) = submissions.iter().find(|(_, signed)| is_logged(signed)).ok_or(Refusal::Unavailable)?;
            Ok(StreamPrefix::from_stream(signed.submission.stream))
        };
        Ok(self.query_validators(Query::new(logged.log, Agreement::One), fetch_prefix).await?[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_prefix_when_counter_wraps() {
        let stream = SubmissionStream { id: u64::MAX, ..Default::default() };
        assert_eq!(increment_counter(stream).id, 0xffff_ffff_ff00_0000);
    }

    #[test]
    fn derive_different_nonzero_tag() {
        for (tag, instance, expected) in [(1, 0, 2), (MAX_TAG - 1, 0, MAX_TAG), (MAX_TAG, 0, 1), (MAX_TAG, 9, 10)] {
            assert_eq!(StreamPrefix { tag, instance }.derive_next_tag(), expected);
        }
    }
}
