//! Passes on a submission that another client has signed.

use crate::query::Agreement;
use crate::read::limit_request;
use crate::session::ValidatorSlot;
use crate::{Client, ClientError};
use orbital_net::Frame;
use orbital_net::ledger::{ClientMessage, EntryLocation, Refusal, ServerMessage};
use orbital_protocol::SignedSubmission;
use std::time::Duration;

/// A retry at the next validator is harmless, so this only has to exceed a view change.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Logs `signed` and returns the verified location of its first entry. The client's key needs the relay role.
    ///
    /// A refusal counts once an honest validator must be among those that gave it. After
    /// [`ClientError::UnknownResult`], repeat the call with the same submission.
    pub async fn relay_submission(&self, signed: &SignedSubmission) -> Result<EntryLocation, ClientError> {
        let (log, sequence) = (signed.submission.log, signed.submission.sequence);
        signed.submission.check_limits()?;
        let slots = self.get_session().get_slots(log.center)?;
        let refusal_count = Agreement::OneHonest.get_answer_count(&*self.get_voters(log)?);
        let mut refusals = Vec::new();
        let mut cause = ClientError::UnknownCenter(log.center);
        for slot in slots.iter().cycle().skip(self.get_preferred_validator(log.center) % slots.len()).take(slots.len())
        {
            cause = match limit_request(log.center, ATTEMPT_TIMEOUT, self.relay_to_validator(slot, signed)).await {
                Ok(location) => return Ok(location),
                Err(error @ (ClientError::Forked(_) | ClientError::Orphaned(_))) => return Err(error),
                Err(error) => error,
            };
            self.get_session().record_failure(&slot.address, &cause);
            if let ClientError::Refused(refusal) = &cause
                && !matches!(refusal, Refusal::NotReady | Refusal::Overloaded | Refusal::StorageFailure(_))
            {
                refusals.push(refusal.clone());
                if refusals.iter().filter(|other| *other == refusal).count() >= refusal_count {
                    return Err(cause);
                }
            }
        }
        Err(ClientError::UnknownResult { log, sequence, cause: Box::new(cause) })
    }

    async fn relay_to_validator(
        &self,
        slot: &ValidatorSlot,
        signed: &SignedSubmission,
    ) -> Result<EntryLocation, ClientError> {
        let submission = &signed.submission;
        let mut connection = self.dial_validator(slot.address).await?;
        connection.writer.write_frames([&Frame::encode_message(&ClientMessage::Submit(signed.clone()))]).await?;
        let mut tree = None;
        let (run, tree) = loop {
            match (connection.reader.read_message().await?, tree) {
                (ServerMessage::Tree(newer), _) => tree = Some(newer),
                (ServerMessage::Committed(run), Some(tree)) => break (run, tree),
                (ServerMessage::Refused { refusal, .. }, _) => return Err(refusal.into()),
                _ => return Err(ClientError::from_invalid_answer("expected Tree, Committed or Refused")),
            }
        };
        let checkpoint = tree.certificate.get_checkpoint();
        run.proof
            .verify(submission.hash_leaves(run.time), checkpoint.size, checkpoint.root)
            .map_err(ClientError::from_invalid_answer)?;
        let accepted = self.accept_tree(submission.log, &tree, connection.peer_key, self.get_channel(slot)).await?;
        accepted.check_final(run.proof.after.get_start())?;
        Ok(EntryLocation { log: submission.log, index: run.proof.get_first_index() })
    }
}
