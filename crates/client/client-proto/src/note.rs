//! Collects the validators' signatures on a C2SP checkpoint.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use orbital_protocol::ledger::Request;
use orbital_protocol::{Checkpoint, CheckpointNote, NodeId, ValidatorId};
use std::sync::Arc;

/// A checkpoint as a signed note, with a quorum of signatures.
#[derive(Clone, Debug, serde::Serialize)]
pub struct SignedNote {
    pub checkpoint: Checkpoint,
    pub note: String,
    /// One per validator of the epoch.
    pub verifier_keys: Vec<String>,
    /// How many of those keys a verifier must require.
    pub quorum_size: usize,
}

impl Client {
    /// Returns a checkpoint of the center's current log that covers every entry that was ground-final before the call, or
    /// after a fork or a closing, the root's anchor.
    pub async fn get_signed_note(&self, center: NodeId) -> Result<SignedNote, ClientError> {
        let log = self.get_session().get_current_log(center)?;
        let session = self.get_session();
        let last_entry = if session.is_log_open(log) { self.find_last_entry(log, 0).await? } else { None };
        let checkpoint = match last_entry {
            Some(proven) if session.is_log_open(log) => proven.proof.get_checkpoint(),
            _ => session.get_root_log(log).unwrap_or_default().get_checkpoint(log),
        };
        let note = &CheckpointNote::new(self.get_session().get_context().genesis_hash, &checkpoint);
        let validators = &self.get_voters(log)?;
        let fetch_signature = |channel: Arc<Channel>| async move {
            let signature = expect_response!(channel, Request::SignNote { log, size: checkpoint.size }, NoteSignature);
            if let Some(validator) = validators.find_validator(&channel.key)
                && note.verify_signature(&channel.key, &signature)
            {
                Ok((validator, channel.key, signature))
            } else {
                Err(ClientError::from_invalid_answer("invalid note signature"))
            }
        };
        let signatures = self.query_validators(Query::new(log, Agreement::Quorum), fetch_signature).await?;
        let keys = validators.members.iter().enumerate();
        Ok(SignedNote {
            checkpoint,
            note: note.format_note(&signatures),
            verifier_keys: keys
                .map(|(index, keys)| note.format_verifier_key(ValidatorId::from_index(index), &keys.ed25519))
                .collect(),
            quorum_size: validators.get_quorum_size(),
        })
    }
}
