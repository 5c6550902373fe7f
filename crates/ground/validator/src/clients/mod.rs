//! Serves [`orbital_net::Service::Ledger`]. One task per connection reads requests and another writes the answers.

mod batches;
mod commits;
mod freshness;
mod mirror_reads;
mod note;
mod reads;
mod tree;

pub(crate) use reads::prove_entry;
pub(crate) use tree::TreeCache;

use crate::{consensus::ConsensusHandle, epoch::Epoch, node::Node};
use commits::Run;
use orbital_ledger::{Outcome, Rejection, SharedSubmission};
use orbital_net::{
    Connection, Frame, FrameReader, FrameWriter, PeerKey,
    ledger::{ClientMessage, Refusal, Request, ServerMessage},
};
use orbital_protocol::{LogId, MAX_SUBMISSION_BYTES, PrincipalId, Role, SignedSubmission};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Leaves room for a submission just above the limit, which gets a refusal that names the limit.
const MAX_FRAME_BYTES: usize = MAX_SUBMISSION_BYTES + (64 << 10);
/// A connection is not read while it has this many requests that read the disk or wait.
const MAX_REQUEST_COUNT: usize = 64;
/// A connection is not read while it has this many submissions without a written answer.
const MAX_SUBMISSION_COUNT: usize = 8192;
/// Submissions that arrived together go to consensus together, up to this weight.
const MAX_INPUT_WEIGHT: usize = 128 << 10;
const MAX_ANSWERS_PER_WRITE: usize = 256;
/// A client that does not read for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// Lets a client that has revoked itself get the receipt. The ledger refuses its submissions at once.
const REVOCATION_DRAIN_DELAY: std::time::Duration = std::time::Duration::from_millis(500);

enum Answer {
    /// To one submission.
    Committed(Run),
    /// To one submission.
    Refused { log: LogId, sequence: u64, refusal: Refusal },
    /// To one submission whose sequence number the log may hold already.
    Lookup(SharedSubmission),
    /// To one request.
    Response(Frame, OwnedSemaphorePermit),
}

/// The way from the consensus thread to one connection. The connection's permits bound its queue.
#[derive(Clone)]
pub(crate) struct Ticket(mpsc::UnboundedSender<Answer>);

impl Ticket {
    pub fn send_outcome(&self, submission: SharedSubmission, outcome: Outcome) {
        let refusal = match outcome {
            Outcome::Committed { placement, .. } => {
                return self.send_answer(Answer::Committed(Run::new(&submission, placement)));
            }
            Outcome::SequenceUsed { .. } | Outcome::Rejected(Rejection::Closed) => {
                return self.send_answer(Answer::Lookup(submission));
            }
            Outcome::Rejected(Rejection::Overloaded) => Refusal::Overloaded,
            Outcome::Rejected(Rejection::NotReady) => Refusal::NotReady,
            Outcome::Rejected(Rejection::SequenceGap { expected_sequence }) => {
                Refusal::SequenceGap { expected_sequence }
            }
            Outcome::Rejected(rejection) => Refusal::Invalid(rejection.to_string()),
        };
        self.send_refusal(&submission, refusal);
    }

    fn send_refusal(&self, signed: &SignedSubmission, refusal: Refusal) {
        self.send_answer(Answer::Refused { log: signed.submission.log, sequence: signed.submission.sequence, refusal });
    }

    fn send_answer(&self, answer: Answer) {
        let _disconnected = self.0.send(answer);
    }
}

struct Session {
    node: Arc<Node>,
    client: PrincipalId,
    ticket: Ticket,
    request_permits: Arc<Semaphore>,
    submission_permits: Semaphore,
}

pub(crate) async fn serve_client(node: Arc<Node>, connection: Connection, client: PrincipalId) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, writer, .. } = connection;
    reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    let (sender, answers) = mpsc::unbounded_channel();
    let session = Session {
        node,
        client,
        ticket: Ticket(sender),
        request_permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
        submission_permits: Semaphore::new(MAX_SUBMISSION_COUNT),
    };
    tokio::select! {
        biased;
        result = session.write_answers(writer, answers) => result,
        result = session.read_messages(reader) => result,
        result = session.watch_key(peer_key) => result,
    }
}

impl Session {
    /// Ends the connection when governance revokes or rotates the client's key.
    async fn watch_key(&self, key: PeerKey) -> anyhow::Result<()> {
        let mut registries = self.node.client_registry.subscribe();
        loop {
            let registered_key = registries.borrow_and_update().get_client(self.client).map(|(key, _)| *key);
            if registered_key != Some(key) {
                tokio::time::sleep(REVOCATION_DRAIN_DELAY).await;
                anyhow::bail!("the key of client {} was revoked", self.client);
            }
            registries.changed().await?;
        }
    }

    async fn read_messages(&self, mut reader: FrameReader) -> anyhow::Result<()> {
        loop {
            let (mut submissions, mut weight) = (Vec::new(), 0);
            let mut next_payload = Some(reader.read_frame().await?);
            while let Some(payload) = next_payload {
                match orbital_net::decode_message(&payload)? {
                    ClientMessage::Submit(signed) => {
                        let submission = SharedSubmission::new(signed);
                        weight += submission.get_weight();
                        submissions.push(submission);
                    }
                    ClientMessage::Request { id, request } => self.start_request(id, None, request).await?,
                    ClientMessage::MirrorRequest { id, log, request } => {
                        self.start_request(id, Some(log), request).await?
                    }
                }
                next_payload = if weight < MAX_INPUT_WEIGHT { reader.take_buffered_frame()? } else { None };
            }
            self.submission_permits.acquire_many(submissions.len() as u32).await?.forget();
            self.route_submissions(submissions).await;
        }
    }

    async fn start_request(&self, id: u64, mirrored_log: Option<LogId>, request: Request) -> anyhow::Result<()> {
        let permit = self.request_permits.clone().acquire_owned().await?;
        let (node, ticket) = (self.node.clone(), self.ticket.clone());
        tokio::spawn(async move {
            let result = match mirrored_log {
                Some(log) => mirror_reads::answer_request(node, log, request).await,
                None => reads::answer_request(node, request).await,
            };
            let frame = Frame::encode_message(&ServerMessage::Response { id, result });
            ticket.send_answer(Answer::Response(frame, permit));
        });
        Ok(())
    }

    async fn route_submissions(&self, mut submissions: Vec<SharedSubmission>) {
        submissions.retain(|signed| {
            self.check_submission(signed).map_err(|refusal| self.ticket.send_refusal(signed, refusal)).is_ok()
        });
        for run in submissions.chunk_by(|left, right| left.submission.log == right.submission.log) {
            match self.node.get_epoch(run[0].submission.log).as_deref().and_then(find_open_ledger) {
                Some(Ok(consensus)) => consensus.send_submissions(self.ticket.clone(), run.to_vec()).await,
                Some(Err(refusal)) => run.iter().for_each(|signed| self.ticket.send_refusal(signed, refusal.clone())),
                None => run.iter().for_each(|signed| self.ticket.send_answer(Answer::Lookup(signed.clone()))),
            }
        }
    }

    fn check_submission(&self, signed: &SignedSubmission) -> Result<(), Refusal> {
        let (submission, center) = (&signed.submission, self.node.config.center);
        if submission.log.center != center {
            Err(Refusal::Invalid(format!("the submission is for {}, but this is center {center}", submission.log)))
        } else if submission.client != self.client {
            self.check_relayed(signed).map_err(Refusal::Invalid)
        } else {
            submission.check_limits().map_err(|error| Refusal::Invalid(error.to_string()))
        }
    }

    /// A relayed submission is verified before admission, so that a forged one cannot take its client's share of the queue.
    fn check_relayed(&self, signed: &SignedSubmission) -> Result<(), String> {
        let (registry, context) = (&self.node.client_registry.borrow().clone(), self.node.get_context());
        if !registry.get_client(self.client).is_some_and(|(_, roles)| roles.contains(&Role::Relay)) {
            return Err(format!("client {} may not submit as client {}", self.client, signed.submission.client));
        }
        let claim = signed.authorize(context, registry).map_err(|error| error.to_string())?;
        context.scheme.verify_ed25519(&[claim]).then_some(()).ok_or_else(|| Rejection::InvalidSignature.to_string())
    }

    async fn write_answers(
        &self,
        mut writer: FrameWriter,
        mut queue: mpsc::UnboundedReceiver<Answer>,
    ) -> anyhow::Result<()> {
        let mut answers = Vec::new();
        let mut sent_tree = None;
        loop {
            queue.recv_many(&mut answers, MAX_ANSWERS_PER_WRITE).await;
            let (mut frames, mut runs, mut request_permits) = (Vec::new(), Vec::<Run>::new(), Vec::new());
            let answer_count = answers.len();
            for answer in answers.drain(..) {
                match answer {
                    Answer::Committed(commit) => commits::extend_runs(&mut runs, commit),
                    Answer::Refused { log, sequence, refusal } => {
                        frames.push(Frame::encode_message(&ServerMessage::Refused { log, sequence, refusal }));
                    }
                    Answer::Lookup(submission) => match commits::find_commit(&self.node, &submission).await {
                        Ok(commit) => commits::extend_runs(&mut runs, commit),
                        Err(refusal) => {
                            let (log, sequence) = (submission.submission.log, submission.get_sequence());
                            frames.push(Frame::encode_message(&ServerMessage::Refused { log, sequence, refusal }));
                        }
                    },
                    Answer::Response(frame, permit) => {
                        frames.push(frame);
                        request_permits.push(permit);
                    }
                }
            }
            runs.iter().for_each(|run| run.write_frames(&self.node, &mut sent_tree, &mut frames));
            tokio::time::timeout(WRITE_TIMEOUT, writer.write_frames(&frames)).await??;
            self.submission_permits.add_permits(answer_count - request_permits.len());
        }
    }
}

/// Returns `None` if the epoch can answer only from its stored log.
fn find_open_ledger(epoch: &Epoch) -> Option<Result<ConsensusHandle, Refusal>> {
    let consensus = epoch.get_consensus().filter(|_| epoch.prover.borrow().is_acknowledging())?;
    Some(match epoch.is_disk_full.load(Ordering::Relaxed) {
        true => Err(Refusal::StorageFailure("the disk is full".into())),
        false => Ok(consensus),
    })
}
