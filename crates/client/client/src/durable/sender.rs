//! Submits the pending entries of an outbox, oldest first.

use super::outbox::{ReceiptSpan, Stage, StoredBatch};
use super::route::{fetch_sequence_bound, retry_operation};
use super::{Attempt, DurableEvent, OutboxError, SequenceBound, SharedSubmitter, SubmissionRoute};
use crate::{Acknowledgement, ClientError, SubmissionLookup};
use orbital_protocol::{Entry, LogId, Submission};
use std::convert::Infallible;
use tokio::time::sleep;

impl SharedSubmitter {
    /// Logs `recovery_entry`, and then looks up the previous run's last submission, which can no longer be committed.
    pub(super) async fn recover_attempt(
        &self,
        route: &mut SubmissionRoute,
        recovery_entry: Entry,
    ) -> Result<(), OutboxError> {
        let acknowledgement = loop {
            if let Some(acknowledgement) = submit_batch(route, vec![recovery_entry.clone()]).await {
                break acknowledgement;
            }
        };
        self.outbox.update_contents(|contents| {
            if let Ok(number) = contents.append_entry(recovery_entry) {
                contents.set_stage(number..number + 1, Some(create_stage(&acknowledgement)));
            }
        });
        let Some(Attempt { start, numbers }) = self.outbox.read_state(|state| state.attempt.clone()) else {
            return Ok(());
        };
        let mut entries = Vec::new();
        while numbers.start + (entries.len() as u64) < numbers.end {
            match self.outbox.read_batch(numbers.start + entries.len() as u64..numbers.end).await? {
                StoredBatch::Entries(batch) => entries.extend(batch),
                StoredBatch::Missing(_) => return Ok(()),
            }
        }
        if start.log.center == route.get_center()
            && let Some(Some(acknowledgement)) =
                route.run_with_failover(retry_operation(|| self.find_attempt(start, entries.clone()))).await
        {
            self.outbox.update_contents(|contents| {
                contents.set_stage(numbers, Some(create_stage(&acknowledgement)));
                contents.set_attempt(None);
            });
        }
        Ok(())
    }

    async fn find_attempt(
        &self,
        SequenceBound { log, sequence }: SequenceBound,
        entries: Vec<Entry>,
    ) -> Result<Option<Acknowledgement>, ClientError> {
        let mut submission =
            Submission { log, client: self.client.get_principal()?, sequence, stream: Default::default(), entries };
        loop {
            let is_last_log = submission.log >= self.client.get_session().get_current_log(log.center)?;
            match self.client.look_up_submission(&submission).await {
                Ok(SubmissionLookup::Logged(acknowledgement)) => return Ok(Some(acknowledgement)),
                Ok(SubmissionLookup::Taken) => submission.sequence += 1,
                result if is_last_log => return result.map(|_| None),
                // An epoch that has ended may never answer again.
                _ => {
                    submission.log = LogId { epoch: submission.log.epoch + 1, ..log };
                    submission.sequence = 0;
                }
            }
        }
    }

    /// What arrives while a submission is in flight forms the next one, so there is no batching timer.
    pub(super) async fn submit_pending(&self) -> Result<Infallible, OutboxError> {
        loop {
            self.outbox.wait_for_pending().await?;
            self.submit_oldest(&mut *self.route.lock().await).await?;
        }
    }

    async fn submit_oldest(&self, route: &mut SubmissionRoute) -> Result<(), OutboxError> {
        let start = route.find_next_submission().await;
        let mut numbers = self.outbox.wait_for_pending().await?;
        let entries = match self.outbox.read_batch(numbers.clone()).await? {
            StoredBatch::Entries(entries) => entries,
            StoredBatch::Missing(entry_count) => {
                numbers.end = numbers.start + entry_count;
                self.events.send_event(DurableEvent::EntriesLost { entry_count });
                self.outbox.update_contents(|contents| contents.set_stage(numbers, None));
                return Ok(());
            }
        };
        numbers.end = numbers.start + entries.len() as u64;
        let attempt = Attempt { start, numbers: numbers.clone() };
        let ((), change) = self.outbox.update_contents(|contents| contents.set_attempt(Some(attempt)));
        self.outbox.wait_until_durable(change).await?;
        if let Some(acknowledgement) = submit_batch(route, entries).await {
            self.outbox.update_contents(|contents| {
                contents.set_stage(numbers, Some(create_stage(&acknowledgement)));
                contents.set_attempt(None);
            });
        }
        Ok(())
    }

    /// Changes back to the home center whenever it answers again.
    pub(super) async fn return_to_home_center(&self) -> Infallible {
        loop {
            sleep(self.failover_timeout).await;
            let center = self.route.lock().await.get_center();
            if center != self.home_center && fetch_sequence_bound(&self.client, self.home_center).await.is_ok() {
                self.route.lock().await.change_center(self.home_center);
                // A home center that answers and logs nothing then stalls the outbox for a fifth of the time.
                sleep(self.failover_timeout.saturating_mul(4)).await;
            }
        }
    }
}

/// Returns `None` if the route has changed instead. A submission whose result stays unknown is repeated.
async fn submit_batch(route: &mut SubmissionRoute, entries: Vec<Entry>) -> Option<Acknowledgement> {
    let submitter = route.get_submitter();
    let acknowledgement =
        route.run_with_failover(retry_operation(|| submitter.submit_entries(entries.clone()))).await?;
    route.next_submission = Some(SequenceBound { log: acknowledgement.log, sequence: acknowledgement.sequence + 1 });
    Some(acknowledgement)
}

fn create_stage(acknowledgement: &Acknowledgement) -> Stage {
    let tree = *acknowledgement.certificate.get_checkpoint();
    let end_index = acknowledgement.first_index + u64::from(acknowledgement.entry_count);
    assert!(end_index <= tree.size, "a receipt of size {} does not hold the entries below {end_index}", tree.size);
    Stage::Acknowledged(ReceiptSpan { tree, first_index: acknowledgement.first_index, merge_level: 0 })
}
