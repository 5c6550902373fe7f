//! Submits the pending entries of an outbox, oldest first.

use super::outbox::{LeafFilter, ReceiptSpan, Stage, StoredBatch, count_submission_entries};
use super::route::{fetch_sequence_bound, retry_operation};
use super::{
    Attempt, DEFAULT_RECOVERY_ACTION, DurableEvent, OutboxError, SequenceBound, SharedSubmitter, SubmissionRoute,
};
use crate::{Acknowledgement, ClientError, SubmissionLookup};
use orbital_protocol::{Entry, LogId, NodeId, Submission, SubmissionStream};
use orbital_telemetry::OutboxMarker;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The submissions of one round trip. They carry 20,000 digests/s to a center that is 1.6 s away, and a submitter never
/// refuses so few as overload.
const MAX_SUBMISSION_COUNT: usize = 8;
/// How long a recovery waits for the stream of a logged submission, before its tag decides.
const STREAM_PREFIX_TIMEOUT: Duration = Duration::from_secs(5);

struct OutboxSubmission {
    numbers: Range<u64>,
    /// The entries `numbers`, after an [`OutboxMarker`] if they are copies.
    entries: Vec<Entry>,
}

impl SharedSubmitter {
    /// Logs `entry`, and then looks up the abandoned submissions of the route's center. None of them can be committed any
    /// more, since each but the first is valid only directly after its predecessor. Returns whether `entry` is logged.
    pub(super) async fn settle_attempt(&self, route: &mut SubmissionRoute, entry: Entry) -> Result<bool, OutboxError> {
        let Some(sequence_lock) = route.lock_sequence().await else { return Ok(false) };
        let result = route.get_submitter().submit_entries(vec![entry.clone()]);
        let Some(acknowledgement) = wait_for_receipt(route, vec![entry.clone()], result).await else {
            return Ok(false);
        };
        drop(sequence_lock);
        self.outbox.update_contents(|contents| {
            if let Ok(number) = contents.append_entry(entry) {
                contents.set_stage(number..number + 1, Some(create_stage(&acknowledgement)));
            }
        });
        let Some(mut attempt) = self.find_unsettled_attempt(route.get_center()) else { return Ok(true) };
        for OutboxSubmission { numbers, entries } in self.read_submissions(attempt.numbers.clone()).await? {
            let Some(lookup) = self.find_attempt(route, &attempt, &acknowledgement, entries).await else {
                return Ok(true);
            };
            let Some(acknowledgement) = lookup else { break };
            self.record_receipt(&mut attempt, numbers, &acknowledgement);
        }
        self.outbox.update_contents(|contents| contents.set_attempt(Attempt { numbers: 0..0, ..attempt }));
        Ok(true)
    }

    fn find_unsettled_attempt(&self, center: NodeId) -> Option<Attempt> {
        let attempts = self.outbox.read_state(|state| state.list_unsettled_attempts());
        attempts.into_iter().find(|attempt| attempt.start.log.center == center)
    }

    /// Divides the start of `numbers` into submissions, up to the first missing entry. The division depends only on the
    /// entries and on the stage of the first one, so that a later run finds the same submissions.
    async fn read_submissions(&self, mut numbers: Range<u64>) -> Result<Vec<OutboxSubmission>, OutboxError> {
        let stage = self.outbox.read_state(|state| state.stages.get(&numbers.start).copied());
        let mut submissions = Vec::new();
        let mut entries = Vec::new();
        while submissions.len() < MAX_SUBMISSION_COUNT {
            let first_number = numbers.start - entries.len() as u64;
            let marker = match stage {
                Some(Stage::Requeued { max_time }) => {
                    Some(OutboxMarker { first_number, max_time_ms: max_time }.create_entry())
                }
                _ => None,
            };
            let entry_count = count_submission_entries(marker.iter().chain(&entries)) - marker.iter().len();
            if entry_count == entries.len()
                && !numbers.is_empty()
                && let StoredBatch::Entries(batch) = self.outbox.read_batch(numbers.clone()).await?
            {
                numbers.start += batch.len() as u64;
                entries.extend(batch);
            } else if entry_count > 0 {
                submissions.push(OutboxSubmission {
                    numbers: first_number..first_number + entry_count as u64,
                    entries: marker.into_iter().chain(entries.drain(..entry_count)).collect(),
                });
            } else {
                break;
            }
        }
        Ok(submissions)
    }

    /// Removes the first submission, which has the entries `numbers`, from `attempt`.
    fn record_receipt(&self, attempt: &mut Attempt, numbers: Range<u64>, acknowledgement: &Acknowledgement) {
        assert!(
            numbers.start == attempt.numbers.start && numbers.end <= attempt.numbers.end,
            "a receipt for {numbers:?} is not for the start of {attempt:?}"
        );
        attempt.numbers.start = numbers.end;
        attempt.start = get_next_bound(acknowledgement);
        self.outbox.update_contents(|contents| {
            contents.set_stage(numbers, Some(create_stage(acknowledgement)));
            contents.set_attempt(attempt.clone());
        });
    }

    /// Searches below `end`. Skips the submissions of other processes that share the key, which may have equal entries and
    /// can be many, so the failover timeout applies to each lookup. Returns `None` if the route has changed instead.
    async fn find_attempt(
        &self,
        route: &mut SubmissionRoute,
        attempt: &Attempt,
        end: &Acknowledgement,
        entries: Vec<Entry>,
    ) -> Option<Option<Acknowledgement>> {
        let SequenceBound { log, sequence } = attempt.start;
        let stream = SubmissionStream::default();
        let stream_tags = attempt.list_stream_tags();
        let mut submission = Submission { log, client: end.client, sequence, stream, entries };
        while (submission.log, submission.sequence) < (end.log, end.sequence) {
            let look_up_submission = || async {
                match self.client.look_up_tagged_submission(&submission, &stream_tags).await {
                    // An epoch that has ended may never answer again.
                    Err(_) if submission.log < end.log => Ok(SubmissionLookup::Absent),
                    result => result,
                }
            };
            match route.run_with_failover(retry_operation(look_up_submission)).await? {
                SubmissionLookup::Logged(logged) if self.is_own_submission(attempt, &logged).await => {
                    return Some(Some(logged));
                }
                SubmissionLookup::Logged(_) | SubmissionLookup::Taken => submission.sequence += 1,
                SubmissionLookup::Absent => {
                    submission.log = LogId { epoch: submission.log.epoch + 1, ..log };
                    submission.sequence = 0;
                }
            }
        }
        Some(None)
    }

    /// Returns whether `logged`, which has the entries and one of the tags of `attempt`, is of that attempt. If its stream
    /// cannot be read, a collision of tags is far less likely than a duplicate would be.
    async fn is_own_submission(&self, attempt: &Attempt, logged: &Acknowledgement) -> bool {
        let Some(instance) = attempt.stream_instance else { return true };
        match timeout(STREAM_PREFIX_TIMEOUT, self.client.fetch_stream_prefix(logged)).await {
            Ok(Ok(prefix)) => prefix.instance == instance,
            Ok(Err(_)) | Err(_) => logged.stream.get_tag() == attempt.stream_tag,
        }
    }

    /// What arrives while submissions are in flight forms the next ones, so there is no batching timer.
    pub(super) async fn submit_pending(&self) -> Result<Infallible, OutboxError> {
        loop {
            self.outbox.wait_for_pending().await?;
            self.submit_oldest(&mut *self.route.lock().await).await?;
        }
    }

    async fn submit_oldest(&self, route: &mut SubmissionRoute) -> Result<(), OutboxError> {
        let start = route.find_next_submission().await;
        let mut numbers = self.outbox.wait_for_pending().await?;
        if self.find_unsettled_attempt(start.log.center).is_some() {
            let entry = Entry::OperatorAction { bytes: DEFAULT_RECOVERY_ACTION.into() };
            return self.settle_attempt(route, entry).await.map(drop);
        }
        self.outbox.requeue_if_late(&numbers);
        let submissions = self.read_submissions(numbers.clone()).await?;
        let Some(last_submission) = submissions.last() else {
            if let StoredBatch::Missing(entry_count) = self.outbox.read_batch(numbers.clone()).await? {
                numbers.end = numbers.start + entry_count;
                self.events.send_event(DurableEvent::EntriesLost { entry_count });
                self.outbox.update_contents(|contents| contents.set_stage(numbers, None));
            }
            return Ok(());
        };
        numbers.end = last_submission.numbers.end;
        let prefix = route.get_submitter().get_stream_prefix().expect("a route's submitter is tagged");
        let mut attempt = Attempt { start, numbers, stream_tag: prefix.tag, stream_instance: Some(prefix.instance) };
        let ((), change) = self.outbox.update_contents(|contents| contents.set_attempt(attempt.clone()));
        let stage = self.outbox.read_state(|state| state.stages.get(&attempt.numbers.start).copied());
        if !self.outbox.wait_for_timely_sync(change).await? && stage == Some(Stage::Pending) {
            // Only copies may be sent without a durable attempt.
            self.outbox.update_contents(|contents| {
                contents.mark_as_copies(&attempt.numbers);
                contents.set_attempt(Attempt { numbers: 0..0, ..attempt });
            });
            return Ok(());
        }
        let Some(_sequence_lock) = route.lock_sequence().await else { return Ok(()) };
        let submitter = route.get_submitter();
        let mut results = Vec::new();
        for submission in &submissions {
            results.push(submitter.submit_entries(submission.entries.clone()));
        }
        for (OutboxSubmission { numbers, entries }, result) in submissions.into_iter().zip(results) {
            let Some(acknowledgement) = wait_for_receipt(route, entries, result).await else { break };
            self.record_receipt(&mut attempt, numbers, &acknowledgement);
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

/// Submits `entries` again if `first_result` is an error. Returns `None` if the route has changed instead.
async fn wait_for_receipt(
    route: &mut SubmissionRoute,
    entries: Vec<Entry>,
    first_result: impl Future<Output = Result<Acknowledgement, ClientError>>,
) -> Option<Acknowledgement> {
    let submitter = route.get_submitter();
    let submit_until_logged = async {
        match first_result.await {
            Ok(acknowledgement) => acknowledgement,
            Err(_) => retry_operation(|| submitter.submit_entries(entries.clone())).await,
        }
    };
    let acknowledgement = route.run_with_failover(submit_until_logged).await?;
    route.advance_bound(get_next_bound(&acknowledgement));
    Some(acknowledgement)
}

fn get_next_bound(acknowledgement: &Acknowledgement) -> SequenceBound {
    SequenceBound { log: acknowledgement.log, sequence: acknowledgement.sequence + 1 }
}

fn create_stage(acknowledgement: &Acknowledgement) -> Stage {
    let tree = *acknowledgement.certificate.get_checkpoint();
    let end_index = acknowledgement.first_index + u64::from(acknowledgement.entry_count);
    assert!(end_index <= tree.size, "a receipt of size {} does not hold the entries below {end_index}", tree.size);
    let filter = Some(LeafFilter { stream_tag: acknowledgement.stream.get_tag(), max_time: acknowledgement.time });
    Stage::Acknowledged(ReceiptSpan { tree, first_index: acknowledgement.first_index, merge_level: 0, filter })
}
