//! Passes on a submission that another client has signed, through a pipeline that holds only that one.

use super::driver::{Driver, Route};
use super::{Acknowledgement, SharedState, SubmitLimits};
use crate::{Client, ClientError, ProvenEntry};
use futures::channel::oneshot;
use orbital_protocol::{EntryLocation, SignedSubmission};

/// Per center. Each concurrent call has a connection of its own, because a receipt does not name its client.
const MAX_IDLE_ROUTE_COUNT: usize = 256;

impl Client {
    /// Logs `signed` and returns the verified location of its first entry. The client's key needs the relay role.
    ///
    /// A refusal counts once an honest validator must be among those that gave it. After
    /// [`ClientError::UnknownResult`], repeat the call with the same submission.
    pub async fn relay_submission(&self, signed: &SignedSubmission) -> Result<EntryLocation, ClientError> {
        Ok(self.relay_for_receipt(signed).await?.get_location(0))
    }

    /// Like [`Self::relay_submission`], and returns the submission's last entry with its proof.
    pub async fn relay_and_prove_submission(&self, signed: &SignedSubmission) -> Result<ProvenEntry, ClientError> {
        let receipt = self.relay_for_receipt(signed).await?;
        // During a fork, another branch can have another entry at that position.
        let leaf_hash = signed.submission.hash_leaves(receipt.time).last();
        let result = self.get_entry(receipt.get_location(receipt.entry_count - 1), leaf_hash).await;
        // The submission is logged, so no failure of this read may look like a refusal.
        let Acknowledgement { log, sequence, .. } = receipt;
        result.map_err(|cause| ClientError::UnknownResult { log, sequence, cause: Box::new(cause) })
    }

    async fn relay_for_receipt(&self, signed: &SignedSubmission) -> Result<Acknowledgement, ClientError> {
        let log = signed.submission.log;
        let sequence = signed.submission.sequence;
        signed.submission.check_limits()?;
        self.get_voters(log)?;
        let validator_count = self.get_session().get_slots(log.center)?.len();
        let shared =
            SharedState { is_relay: true, ..SharedState::new(self.clone(), log.center, SubmitLimits::UNLIMITED) };
        let (sender, mut result) = oneshot::channel();
        shared.pipeline.lock().insert_relayed(signed.clone(), Box::new(|result| drop(sender.send(result))));
        let idle_route = self.0.idle_routes.lock().get_mut(&log.center).and_then(Vec::pop);
        let mut driver = Driver::new(&shared, idle_route.unwrap_or_else(|| Route::new(self, log.center)));
        let run_attempts = async {
            for _ in 0..validator_count {
                driver.use_validator(log).await?;
                if shared.pipeline.lock().get_pending_count() == 0 {
                    break;
                }
            }
            Ok(())
        };
        let failure = self.limit_request(log.center, self.get_timeouts().request, run_attempts).await.err();
        let mut idle_routes = self.0.idle_routes.lock();
        let routes = idle_routes.entry(log.center).or_default();
        routes.push(driver.route);
        routes.truncate(MAX_IDLE_ROUTE_COUNT);
        match (result.try_recv(), failure.or_else(|| shared.last_failure.lock().take())) {
            (Ok(Some(result)), _) => result,
            (_, Some(error)) if error.is_ruling() => Err(error),
            (_, cause) => {
                let cause = Box::new(cause.expect("an attempt ends with a result or a failure"));
                Err(ClientError::UnknownResult { log, sequence, cause })
            }
        }
    }
}
