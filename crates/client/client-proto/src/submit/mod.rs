//! Pipelined submission with idempotent retry and failover.
//!
//! A submission waits unsigned in a bounded queue until the send window has room. It then gets the next sequence
//! number and a signature, and from then on only those same bytes are sent, to whichever validator responds, until
//! its result is proven. `pipeline` has that state, `connection` runs it against one validator, and `driver` chooses
//! validators and handles epochs. `relay` uses the same three for a submission that arrives signed.

mod candidates;
mod connection;
mod driver;
mod lookup;
mod ownership;
mod pipeline;
mod relay;
mod tagged_stream;

pub(crate) use driver::Route;
pub use lookup::SubmissionLookup;
pub use tagged_stream::StreamPrefix;

use crate::machine::wait_until;
use crate::{Client, ClientError};
use event_listener::Event;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, abortable};
use orbital_protocol::ledger::{ClientMessage, EntryLocation};
use orbital_protocol::{
    CheckpointCertificate, Entry, Hash, Leaf, LeafHeader, LogId, MissionTime, NodeId, PrincipalId, SignedSubmission,
    SigningError, Submission, SubmissionStream,
};
use parking_lot::{Mutex, MutexGuard};
use pipeline::Pipeline;
use std::sync::Arc;
use std::time::Duration;

/// Proof has been checked that a submission's entries are ground-final at consecutive indexes.
#[derive(Clone, Debug)]
pub struct Acknowledgement {
    pub log: LogId,
    pub client: PrincipalId,
    pub sequence: u64,
    pub stream: SubmissionStream,
    pub first_index: u64,
    pub entry_count: u32,
    /// The time in the entries' leaves.
    pub time: MissionTime,
    /// Selects the first entry in a read, even if its branch loses a fork.
    pub first_leaf_hash: Hash,
    /// The receipt of a tree that holds the entries.
    pub certificate: Arc<CheckpointCertificate>,
}

impl Acknowledgement {
    /// Returns the leaf of `entry`, which the submission has at `position`.
    pub fn create_leaf(&self, position: u16, entry: Entry) -> Leaf {
        Leaf::from_header(LeafHeader::new(self.time, self.client, self.sequence, self.stream, position), entry)
    }

    /// Returns the location of the submission's entry at `position`.
    pub fn get_location(&self, position: u32) -> EntryLocation {
        EntryLocation { log: self.log, index: self.first_index + u64::from(position) }
    }
}

/// Bounds on the submissions of one [`Submitter`] that have no result yet.
#[derive(Clone, Copy, Debug)]
pub struct SubmitLimits {
    pub max_submission_count: usize,
    /// Encoded size.
    pub max_bytes: usize,
    /// While validators refuse submissions as overloaded, new ones are refused if they would wait longer than this to
    /// be sent. During an outage, and below 8 pending submissions, only the other two bounds apply.
    pub max_overload_delay: Duration,
}

impl SubmitLimits {
    /// For a caller that bounds its outstanding submissions itself.
    pub const UNLIMITED: Self =
        Self { max_submission_count: usize::MAX, max_bytes: usize::MAX, max_overload_delay: Duration::MAX };
}

impl Default for SubmitLimits {
    fn default() -> Self {
        Self { max_submission_count: 4096, max_bytes: 4 << 20, max_overload_delay: Duration::from_millis(250) }
    }
}

/// One key's ordered pipeline to one center, over a connection of its own.
///
/// Submissions are logged in the order of the calls. Submitters that share a key compete for sequence numbers, so one
/// that is never idle delays the others.
/// Dropping it ends every submission that has no result.
pub struct Submitter {
    shared: Arc<SharedState>,
    driver_task: AbortHandle,
}

struct SharedState {
    client: Client,
    center: NodeId,
    /// A relay does not sign, so it can neither choose a sequence number nor move a submission to another epoch.
    is_relay: bool,
    pipeline: Mutex<Pipeline>,
    /// Wakes the driver when the pipeline stops being empty.
    work_added: Event,
    connected: Event,
    last_failure: Mutex<Option<ClientError>>,
}

impl Client {
    /// Starts connecting in the background. Submissions may be made at once.
    pub fn open_submitter(&self, center: NodeId) -> Submitter {
        self.open_submitter_with_limits(center, SubmitLimits::default())
    }

    pub fn open_submitter_with_limits(&self, center: NodeId, limits: SubmitLimits) -> Submitter {
        self.start_submitter(SharedState::new(self.clone(), center, limits))
    }

    /// Like [`Self::open_submitter`], with one tag for all streams. A caller that stores [`Submitter::get_stream_prefix`] can
    /// tell their leaves from the equal ones of another process with the same key.
    pub fn open_tagged_submitter(&self, center: NodeId) -> Submitter {
        let shared = SharedState::new(self.clone(), center, SubmitLimits::default());
        shared.pipeline.lock().tagged_stream = Some(shared.draw_stream(0));
        self.start_submitter(shared)
    }

    fn start_submitter(&self, shared: SharedState) -> Submitter {
        let shared = Arc::new(shared);
        let (task, driver_task) = abortable(driver::run_driver(shared.clone()));
        self.start_task(task.map(drop));
        Submitter { shared, driver_task }
    }
}

impl Submitter {
    /// Signs `submission`. With the fields of an [`Acknowledgement`], validators recognize the result as a retry.
    pub fn sign_submission(&self, submission: Submission) -> Result<SignedSubmission, SigningError> {
        self.shared.sign_submission(submission)
    }

    /// Returns the prefix of [`Client::open_tagged_submitter`]. Its nonzero tag changes only if another process is seen to use it.
    pub fn get_stream_prefix(&self) -> Option<StreamPrefix> {
        self.shared.pipeline.lock().tagged_stream.map(StreamPrefix::from_stream)
    }

    pub fn get_center(&self) -> NodeId {
        self.shared.center
    }

    pub fn get_client(&self) -> &Client {
        &self.shared.client
    }

    /// Queues the entries as one submission and returns a future for its verified receipt.
    ///
    /// There is no timeout: the submission is retried through any outage, and dropping the future does not withdraw
    /// it. Call this repeatedly before awaiting to pipeline.
    pub fn submit_entries(
        &self,
        entries: Vec<Entry>,
    ) -> impl Future<Output = Result<Acknowledgement, ClientError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let queued = self.submit_with_callback(entries, move |result| drop(sender.send(result)));
        async move {
            queued?;
            receiver.await.unwrap_or(Err(ClientError::SubmitterDropped))
        }
    }

    /// Like [`Self::submit_entries`], from any thread and without a future. If it returns `Ok`, `handle_result` is
    /// called exactly once, and must not block.
    pub fn submit_with_callback(
        &self,
        entries: Vec<Entry>,
        handle_result: impl FnOnce(Result<Acknowledgement, ClientError>) + Send + 'static,
    ) -> Result<(), ClientError> {
        let log = LogId { center: self.shared.center, epoch: 0 };
        let submission = Submission { log, client: PrincipalId(0), sequence: 0, stream: Default::default(), entries };
        submission.check_limits()?;
        let was_empty = self.shared.pipeline.lock().queue_submission(
            self.shared.client.get_time(),
            submission,
            Box::new(handle_result),
        )?;
        self.shared.send_submissions(1);
        if was_empty {
            self.shared.work_added.notify(1);
        }
        Ok(())
    }

    /// Ends the submissions that have not been signed with [`ClientError::Cancelled`].
    pub fn cancel_unsent(&self) {
        let completions = self.shared.pipeline.lock().take_queued();
        completions.into_iter().for_each(|complete| complete(Err(ClientError::Cancelled)));
    }

    /// Returns the number of submissions that have no result yet.
    pub fn get_pending_count(&self) -> usize {
        self.shared.pipeline.lock().get_pending_count()
    }

    /// Waits until the submitter knows its sequence number and has a connection.
    pub async fn wait_until_connected(&self) {
        wait_until(&self.shared.connected, || self.shared.pipeline.lock().is_connected()).await;
    }

    /// Returns why the last attempt failed, for the message of a caller that stops waiting.
    pub fn get_last_failure(&self) -> Option<ClientError> {
        self.shared.last_failure.lock().clone()
    }
}

impl Drop for Submitter {
    fn drop(&mut self) {
        self.driver_task.abort();
        self.shared.fail_submissions(&ClientError::SubmitterDropped);
    }
}

impl SharedState {
    fn new(client: Client, center: NodeId, limits: SubmitLimits) -> Self {
        let (work_added, connected, last_failure) = Default::default();
        Self {
            client,
            center,
            is_relay: false,
            pipeline: Pipeline::new(limits).into(),
            work_added,
            connected,
            last_failure,
        }
    }

    fn sign_submission(&self, submission: Submission) -> Result<SignedSubmission, SigningError> {
        Ok(SignedSubmission { signature: self.client.sign_statement(&submission)?, submission })
    }

    /// Fills the window, signing up to `max_count` submissions. Signatures are the client's main cost, so they are made
    /// outside the lock: threads that share a submitter sign in parallel, and a refusal never waits for a signature.
    fn send_submissions(&self, max_count: usize) {
        let format = self.client.get_session().get_head().state.registry.get_format();
        let mut pipeline = self.pipeline.lock();
        pipeline.transmit_signed(self.client.get_time());
        for _ in 0..max_count {
            let Some(submission) = pipeline.assign_sequence(format) else { return };
            match MutexGuard::unlocked(&mut pipeline, || self.sign_submission((*submission).clone())) {
                Ok(signed) => pipeline.attach_message(&submission, Arc::new(ClientMessage::Submit(signed))),
                Err(error) => {
                    let completions = pipeline.take_unsent(&submission);
                    drop(pipeline);
                    return completions.into_iter().for_each(|complete| complete(Err(error.clone().into())));
                }
            }
            pipeline.transmit_signed(self.client.get_time());
        }
    }

    /// Ends every submission: signed ones with an unknown result, the others with `cause` itself.
    fn fail_submissions(&self, cause: &ClientError) {
        self.fail_signed(cause);
        let completions = self.pipeline.lock().take_queued();
        completions.into_iter().for_each(|complete| complete(Err(cause.clone())));
    }

    fn fail_signed(&self, cause: &ClientError) {
        let submissions = self.pipeline.lock().take_signed();
        for (submission, complete) in submissions {
            let log = submission.log;
            let sequence = submission.sequence;
            complete(Err(ClientError::UnknownResult { log, sequence, cause: Box::new(cause.clone()) }));
        }
    }

    fn complete_submission(&self, sequence: u64, result: Result<Acknowledgement, ClientError>) {
        let completion = self.pipeline.lock().remove_submission(sequence);
        if let Some(complete) = completion {
            complete(result);
        }
    }
}
