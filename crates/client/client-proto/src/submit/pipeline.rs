//! The submissions of one submitter that have no result yet, and its send window.

use super::{Acknowledgement, SubmitLimits};
use crate::ClientError;
use crate::channel::Channel;
use orbital_protocol::ledger::ClientMessage;
use orbital_protocol::{
    Ed25519Signature, FleetFormat, LogId, PrincipalId, SignedSubmission, Submission, SubmissionStream, codec,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const INITIAL_WINDOW: f64 = 64.0;
const MAX_WINDOW: f64 = 1024.0;
/// How long after its last refusal a center counts as overloaded.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(5);
/// With fewer pending submissions, a long wait is a stall of the center, and a refusal would shed no load.
const MIN_OVERLOADED_COUNT: usize = 8;
/// Bounds the bytes on one connection that have no answer. One submission always fits.
const MAX_WINDOW_BYTES: usize = 1 << 20;

pub(super) type Completion = Box<dyn FnOnce(Result<Acknowledgement, ClientError>) + Send>;

/// Where the next submission goes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    pub log: LogId,
    pub client: PrincipalId,
    pub next_sequence: u64,
    /// New for each position, so that no submission that was signed for an earlier one can continue this stream.
    pub stream_id: u64,
    /// Whether validators have confirmed the signature of a submission of this stream.
    pub is_confirmed: bool,
}

struct QueuedSubmission {
    /// Only its entries are set.
    submission: Submission,
    byte_count: usize,
    completion: Completion,
    queue_time: Duration,
    /// The length of the queue at `queue_time`.
    predecessor_count: usize,
}

struct SequencedSubmission {
    submission: Arc<Submission>,
    /// `None` while a thread is signing it.
    message: Option<Arc<ClientMessage>>,
    byte_count: usize,
    completion: Completion,
    /// Copies on the current connection that have no answer. Only the answer to the last one is acted on.
    unanswered_count: u32,
    send_time: Duration,
}

/// The state of sending on the current connection.
struct Transmission {
    channel: Channel,
    /// Signed submissions below this sequence number have been sent.
    next_sequence: u64,
    sent_count: usize,
    sent_bytes: usize,
    is_paused: bool,
}

pub(super) struct Pipeline {
    limits: SubmitLimits,
    queued: VecDeque<QueuedSubmission>,
    signed: BTreeMap<u64, SequencedSubmission>,
    byte_count: usize,
    /// Unknown at the start, and after anything that leaves the next sequence number in doubt.
    pub position: Option<Position>,
    /// The newest stream of a tagged submitter. Without it, each stream is random.
    pub tagged_stream: Option<SubmissionStream>,
    /// The greatest log and sequence number of a signed submission that has ended, with a known result or without.
    last_ended: Option<(LogId, u64)>,
    transmission: Option<Transmission>,
    /// How many submissions may await an answer. It doubles per round trip until the first overload, and then follows
    /// additive increase and multiplicative decrease.
    window: f64,
    last_overload_time: Option<Duration>,
}

impl Pipeline {
    pub fn new(limits: SubmitLimits) -> Self {
        let (queued, signed) = Default::default();
        Self {
            limits,
            queued,
            signed,
            byte_count: 0,
            position: None,
            tagged_stream: None,
            last_ended: None,
            transmission: None,
            window: INITIAL_WINDOW,
            last_overload_time: None,
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.queued.len() + self.signed.len()
    }

    /// Returns whether the pipeline was empty before.
    pub fn queue_submission(
        &mut self,
        now: Duration,
        submission: Submission,
        completion: Completion,
    ) -> Result<bool, ClientError> {
        let submission_count = self.get_pending_count();
        let byte_count = codec::get_encoded_size(&submission);
        let is_full = submission_count >= self.limits.max_submission_count
            || self.byte_count + byte_count > self.limits.max_bytes;
        if (is_full && submission_count > 0) || self.is_overloaded(now) {
            return Err(ClientError::Overloaded { submission_count, byte_count: self.byte_count });
        }
        self.byte_count += byte_count;
        let predecessor_count = self.queued.len();
        self.queued.push_back(QueuedSubmission {
            submission,
            byte_count,
            completion,
            queue_time: now,
            predecessor_count,
        });
        Ok(submission_count == 0)
    }

    /// Predicts a new submission's wait from the rate at which the queue has drained since its oldest one arrived.
    fn is_overloaded(&self, now: Duration) -> bool {
        let predict_wait = |oldest: &QueuedSubmission| {
            let growth_factor = self.queued.len() as f64 / (oldest.predecessor_count + 1) as f64;
            now.saturating_sub(oldest.queue_time).mul_f64(growth_factor.max(1.0))
        };
        self.last_overload_time.is_some_and(|time| now < time + OVERLOAD_PERIOD)
            && self.get_pending_count() >= MIN_OVERLOADED_COUNT
            && self.queued.front().is_some_and(|oldest| predict_wait(oldest) > self.limits.max_overload_delay)
    }

    /// Arranges for every signed submission to be sent again, on a new connection.
    pub fn attach_connection(&mut self, channel: Channel) {
        self.signed.values_mut().for_each(|signed| signed.unanswered_count = 0);
        self.transmission =
            Some(Transmission { channel, next_sequence: 0, sent_count: 0, sent_bytes: 0, is_paused: false });
    }

    /// Returns whether the pipeline's own load explains a high latency, and would be costly to send again.
    pub fn has_backlog(&self) -> bool {
        !self.queued.is_empty() || self.byte_count > MAX_WINDOW_BYTES / 8
    }

    pub fn is_connected(&self) -> bool {
        self.transmission.is_some()
    }

    pub fn detach_connection(&mut self) {
        self.transmission = None;
    }

    /// Sends, in order of sequence number, as many signed submissions as the window allows.
    pub fn transmit_signed(&mut self, now: Duration) {
        let Some(transmission) = self.transmission.as_mut().filter(|transmission| !transmission.is_paused) else {
            return;
        };
        for (sequence, signed) in self.signed.range_mut(transmission.next_sequence..) {
            if transmission.sent_count >= self.window as usize || transmission.sent_bytes >= MAX_WINDOW_BYTES {
                return;
            }
            let Some(message) = &signed.message else { return };
            transmission.channel.send_message(message.clone());
            signed.unanswered_count += 1;
            signed.send_time = now;
            transmission.next_sequence = sequence + 1;
            transmission.sent_count += 1;
            transmission.sent_bytes += signed.byte_count;
        }
    }

    /// Gives the oldest queued submission its sequence number, if the window has room. The caller signs it without
    /// holding the lock, and then calls [`Self::attach_message`].
    pub fn assign_sequence(&mut self, format: FleetFormat) -> Option<Arc<Submission>> {
        let transmission = self.transmission.as_ref().filter(|transmission| !transmission.is_paused)?;
        if self.signed.len() >= self.window as usize || transmission.sent_bytes >= MAX_WINDOW_BYTES {
            return None;
        }
        let position = self.position.as_mut()?;
        let QueuedSubmission { submission, byte_count, completion, .. } = self.queued.pop_front()?;
        let Position { log, client, next_sequence: sequence, stream_id, .. } = *position;
        let stream = SubmissionStream {
            is_continuation: stream_id != 0 && !self.signed.is_empty(),
            ..SubmissionStream::new(stream_id, format)
        };
        position.next_sequence += 1;
        let submission = Arc::new(Submission { log, client, sequence, stream, entries: submission.entries });
        self.insert_submission(submission.clone(), None, byte_count, completion);
        Some(submission)
    }

    /// Adds a submission that another client has signed.
    pub fn insert_relayed(&mut self, signed: SignedSubmission, completion: Completion) {
        let submission = Arc::new(signed.submission.clone());
        let byte_count = codec::get_encoded_size(&signed);
        self.byte_count += byte_count;
        self.insert_submission(submission, Some(Arc::new(ClientMessage::Submit(signed))), byte_count, completion);
    }

    fn insert_submission(
        &mut self,
        submission: Arc<Submission>,
        message: Option<Arc<ClientMessage>>,
        byte_count: usize,
        completion: Completion,
    ) {
        let sequence = submission.sequence;
        let unanswered_count = 0;
        let send_time = Duration::ZERO;
        let signed = SequencedSubmission { submission, message, byte_count, completion, unanswered_count, send_time };
        let replaced = self.signed.insert(sequence, signed);
        assert!(replaced.is_none(), "two pending submissions have sequence {sequence}");
    }

    /// Discards the message if the submission was ended or queued again while it was being signed.
    pub fn attach_message(&mut self, submission: &Arc<Submission>, message: Arc<ClientMessage>) {
        if let Some(signed) =
            self.signed.get_mut(&submission.sequence).filter(|signed| Arc::ptr_eq(&signed.submission, submission))
        {
            signed.message = Some(message);
        }
    }

    /// Removes `unsigned`, whose signing has failed, and every later submission. None of them was sent, since
    /// [`Self::transmit_signed`] stops at the first without a signature, so their sequence numbers are free again.
    pub fn take_unsent(&mut self, unsigned: &Arc<Submission>) -> Vec<Completion> {
        if !self.signed.get(&unsigned.sequence).is_some_and(|signed| Arc::ptr_eq(&signed.submission, unsigned)) {
            return Vec::new();
        }
        let unsent = self.signed.split_off(&unsigned.sequence);
        self.byte_count -= unsent.values().map(|signed| signed.byte_count).sum::<usize>();
        if let Some(position) = self.position.as_mut().filter(|position| position.log == unsigned.log) {
            position.next_sequence = unsigned.sequence;
        }
        unsent.into_values().map(|signed| signed.completion).chain(self.take_queued()).collect()
    }

    /// Counts a refusal, and returns whether it answers the last copy of a submission that is awaited.
    pub fn count_refusal(&mut self, sequence: u64) -> bool {
        let (Some(transmission), Some(signed)) = (&self.transmission, self.signed.get_mut(&sequence)) else {
            return false;
        };
        signed.unanswered_count = signed.unanswered_count.saturating_sub(1);
        signed.unanswered_count == 0 && sequence < transmission.next_sequence
    }

    /// Pauses sending, and arranges for every signed submission from `sequence` on to be sent again.
    pub fn rewind_transmission(&mut self, sequence: u64) {
        let Some(transmission) = &mut self.transmission else { return };
        let next_sequence = transmission.next_sequence.min(sequence);
        let sent = self.signed.range(..next_sequence).map(|(_, signed)| signed.byte_count);
        transmission.sent_count = sent.clone().count();
        transmission.sent_bytes = sent.sum();
        transmission.next_sequence = next_sequence;
        transmission.is_paused = true;
    }

    pub fn resume_transmission(&mut self) {
        if let Some(transmission) = &mut self.transmission {
            transmission.is_paused = false;
        }
    }

    /// Halves the window relative to what the validator accepted. Call it after [`Self::rewind_transmission`].
    pub fn shrink_window(&mut self, now: Duration) {
        let accepted_count = self.transmission.as_ref().map_or(0, |transmission| transmission.sent_count);
        self.window = (self.window / 2.0).min(accepted_count as f64).max(1.0);
        self.last_overload_time = Some(now);
    }

    /// Returns the signed submissions in `sequences` that have no result, with the time of their last copy.
    pub fn list_signed(&self, sequences: impl std::ops::RangeBounds<u64>) -> Vec<(Arc<Submission>, Duration)> {
        self.signed.range(sequences).map(|(_, signed)| (signed.submission.clone(), signed.send_time)).collect()
    }

    /// Returns the oldest signed submission that has no result.
    pub fn get_first_signed(&self) -> Option<Arc<Submission>> {
        self.signed.first_key_value().map(|(_, signed)| signed.submission.clone())
    }

    /// Returns `None` while submission `sequence` is being signed, and so has never been sent.
    pub fn get_signature(&self, sequence: u64) -> Option<Ed25519Signature> {
        match &**self.signed.get(&sequence)?.message.as_ref()? {
            ClientMessage::Submit(signed) => Some(signed.signature),
            _ => None,
        }
    }

    /// Returns whether the log is known to hold this stream's submission directly before `submission`. Any other result
    /// than a receipt resets the position.
    pub fn follows_own_submission(&self, submission: &Submission) -> bool {
        self.position.is_some_and(|position| position.is_confirmed && position.stream_id == submission.stream.id)
            && self.signed.keys().next() == Some(&submission.sequence)
    }

    pub fn confirm_stream(&mut self, submission: &Submission) {
        if let Some(position) = &mut self.position {
            position.is_confirmed |= position.stream_id == submission.stream.id;
        }
    }

    pub fn may_have_logged(&self, log: LogId, sequence: u64) -> bool {
        Some((log, sequence)) <= self.last_ended || self.signed.contains_key(&sequence)
    }

    /// Removes a submission that has a result. The caller calls the completion after it has released the lock.
    pub fn remove_submission(&mut self, sequence: u64) -> Option<Completion> {
        let signed = self.signed.remove(&sequence)?;
        self.last_ended = self.last_ended.max(Some((signed.submission.log, sequence)));
        self.byte_count -= signed.byte_count;
        if let Some(transmission) =
            self.transmission.as_mut().filter(|transmission| sequence < transmission.next_sequence)
        {
            transmission.sent_count -= 1;
            transmission.sent_bytes -= signed.byte_count;
        }
        if !self.queued.is_empty() {
            let increase = if self.last_overload_time.is_some() { 1.0 / self.window } else { 1.0 };
            self.window = (self.window + increase).min(MAX_WINDOW);
        }
        Some(signed.completion)
    }

    /// Returns the signed submissions in `sequences` to the front of the queue, to be signed again. The caller has
    /// proof that none of them can be logged under its signature.
    pub fn requeue_submissions(&mut self, now: Duration, sequences: &[u64]) {
        for sequence in sequences.iter().rev() {
            if let Some(SequencedSubmission { submission, byte_count, completion, .. }) = self.signed.remove(sequence) {
                self.queued.push_front(QueuedSubmission {
                    submission: Arc::unwrap_or_clone(submission),
                    queue_time: now,
                    predecessor_count: self.queued.len(),
                    byte_count,
                    completion,
                });
            }
        }
        self.reset_position();
    }

    pub fn take_signed(&mut self) -> Vec<(Arc<Submission>, Completion)> {
        self.reset_position();
        let signed = std::mem::take(&mut self.signed);
        let last_signed = signed.last_key_value().map(|(sequence, signed)| (signed.submission.log, *sequence));
        self.last_ended = self.last_ended.max(last_signed);
        self.byte_count -= signed.values().map(|signed| signed.byte_count).sum::<usize>();
        signed.into_values().map(|signed| (signed.submission, signed.completion)).collect()
    }

    pub fn take_queued(&mut self) -> Vec<Completion> {
        self.byte_count -= self.queued.iter().map(|queued| queued.byte_count).sum::<usize>();
        self.queued.drain(..).map(|queued| queued.completion).collect()
    }

    fn reset_position(&mut self) {
        self.position = None;
        self.transmission = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_before_queue_holds_more_than_drains_in_max_overload_delay() {
        let mut pipeline = Pipeline::new(SubmitLimits::default());
        pipeline.shrink_window(Duration::ZERO);
        let log = LogId { center: orbital_protocol::NodeId::FIRST_CENTER, epoch: 0 };
        let mut max_wait = Duration::ZERO;
        // Ten submissions arrive for each that leaves.
        for time_ms in 1..3_000 {
            let now = Duration::from_millis(time_ms);
            let submission = Submission {
                log,
                client: PrincipalId(1),
                sequence: 0,
                stream: Default::default(),
                entries: Vec::new(),
            };
            let _refused = pipeline.queue_submission(now, submission, Box::new(drop));
            if let Some(sent) = pipeline.queued.pop_front_if(|_| time_ms % 10 == 0) {
                max_wait = max_wait.max(now - sent.queue_time);
            }
        }
        assert!((200..400).contains(&max_wait.as_millis()), "max_wait is {max_wait:?}");
    }
}
