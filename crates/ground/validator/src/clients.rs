//! Serves [`Service::Ledger`] and [`Service::Receipts`]. One task per connection reads requests and writes the answers.

use crate::archive::Archive;
use crate::incomplete_logs::add_incomplete_logs;
use crate::node::Node;
use anyhow::Context;
use orbital_ledger::SharedSubmission;
use orbital_net::{
    Connection, Frame, FrameReader, FrameWriter, PeerKey, PrincipalQuota, Service,
    ledger::{ClientMessage, Refusal, Request, Response, ServerMessage},
    raise_connection_limit,
};
use orbital_protocol::{LogId, MAX_SUBMISSION_BYTES, PrincipalId, Registry};
use orbital_validator_proto::{AnswerEncoder, ClientRead, ReadEffects, SubmissionReply};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc, oneshot};

/// Leaves room for a submission just above the limit, which gets a refusal that names the limit.
const MAX_FRAME_BYTES: usize = MAX_SUBMISSION_BYTES + (64 << 10);
/// A connection is not read while it has this many requests that read the disk or wait.
const MAX_REQUEST_COUNT: usize = 64;
/// The same, for all connections of one key. It bounds that key's share of the threads that read the disk, and the
/// memory of its unsent responses.
const MAX_KEY_REQUEST_COUNT: usize = 512;
/// The reads that wait for a round of heartbeats outside those limits, which would otherwise bound the reads per round.
/// Further ones wait within them.
static ROUND_PERMITS: Semaphore = Semaphore::const_new(16_384);
/// One key gets at most half.
const MAX_CONNECTION_COUNT: usize = 8192;
/// A connection is not read while it has this many submissions without a written answer.
const MAX_SUBMISSION_COUNT: usize = 8192;
/// Submissions that arrived together go to consensus together, up to this weight.
const MAX_INPUT_WEIGHT: usize = 128 << 10;
const MAX_ANSWERS_PER_WRITE: usize = 256;
/// A client that does not read for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the connection of a revoked key stays open for the answers to its earlier submissions.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

enum Answer {
    Submission(SubmissionReply),
    /// To one request.
    Response(Frame, RequestPermits),
}

/// One request's part of the limits of its connection and of its key.
struct RequestPermits {
    semaphores: [Arc<Semaphore>; 2],
    held: Option<[OwnedSemaphorePermit; 2]>,
    round_permit: Option<SemaphorePermit<'static>>,
}

impl RequestPermits {
    async fn acquire_permits(&mut self) {
        if self.held.is_none() {
            let [connection, key] = self.semaphores.clone().map(Semaphore::acquire_owned);
            self.held = Some([connection.await, key.await].map(|permit| permit.expect("no semaphore is closed")));
            drop(self.round_permit.take());
        }
    }

    fn exchange_for_round_permit(&mut self) {
        if self.held.is_some()
            && let Ok(permit) = ROUND_PERMITS.try_acquire()
        {
            self.round_permit = Some(permit);
            self.held = None;
        }
    }
}

/// The way from the consensus thread to one connection. The connection's permits bound its queue.
#[derive(Clone)]
pub(crate) struct ReplyAddress(mpsc::UnboundedSender<Answer>);

impl ReplyAddress {
    pub fn send_reply(&self, reply: SubmissionReply) {
        self.send_answer(Answer::Submission(reply));
    }

    fn send_answer(&self, answer: Answer) {
        let _disconnected = self.0.send(answer);
    }
}

/// What the connections of all clients share.
pub(crate) struct ClientLimits {
    connections: PrincipalQuota,
    request_permits: Mutex<HashMap<PrincipalId, Arc<Semaphore>>>,
}

impl ClientLimits {
    pub fn new() -> Self {
        let connections = PrincipalQuota::new(raise_connection_limit(MAX_CONNECTION_COUNT));
        Self { connections, request_permits: Mutex::default() }
    }

    fn get_request_permits(&self, client: PrincipalId) -> Arc<Semaphore> {
        let create_permits = || Arc::new(Semaphore::new(MAX_KEY_REQUEST_COUNT));
        self.request_permits.lock().entry(client).or_insert_with(create_permits).clone()
    }
}

struct ClientConnection {
    node: Arc<Node>,
    client: PrincipalId,
    service: Service,
    reply_address: ReplyAddress,
    request_permits: Arc<Semaphore>,
    key_request_permits: Arc<Semaphore>,
    submission_permits: Semaphore,
}

pub(crate) async fn serve_client(node: Arc<Node>, connection: Connection, client: PrincipalId) -> anyhow::Result<()> {
    // A refusal in the handshake would read as a revocation. After a closed connection the client tries again.
    let permit = node.client_limits.connections.acquire_permit(client);
    let _permit = permit.with_context(|| format!("client {client} has its whole share of the connections"))?;
    let Connection { peer_key, service, mut reader, writer } = connection;
    reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    let (sender, answers) = mpsc::unbounded_channel();
    let session = ClientConnection {
        key_request_permits: node.client_limits.get_request_permits(client),
        node,
        client,
        service,
        reply_address: ReplyAddress(sender),
        request_permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
        submission_permits: Semaphore::new(MAX_SUBMISSION_COUNT),
    };
    tokio::select! {
        biased;
        result = session.write_answers(writer, answers, peer_key) => result,
        result = session.read_until_revoked(reader, peer_key) => result,
    }
}

impl ClientConnection {
    async fn read_until_revoked(&self, reader: FrameReader, key: PeerKey) -> anyhow::Result<()> {
        tokio::select! {
            biased;
            result = self.wait_for_revocation(key) => result?,
            result = self.read_messages(reader) => return result,
        }
        let all_answers = self.submission_permits.acquire_many(MAX_SUBMISSION_COUNT as u32);
        let _has_timed_out = tokio::time::timeout(DRAIN_TIMEOUT, all_answers).await;
        anyhow::bail!("the key of client {} was revoked", self.client)
    }

    /// Completes when governance has revoked or rotated `key`. For [`Service::Receipts`], that must be root-final.
    async fn wait_for_revocation(&self, key: PeerKey) -> anyhow::Result<()> {
        let lacks_key = |registry: &Registry| registry.get_client(self.client).is_none_or(|(known, _)| *known != key);
        if self.service == Service::Receipts {
            self.node.snapshot.subscribe().wait_for(|head| lacks_key(&head.state.registry)).await?;
        } else {
            self.node.client_registry.subscribe().wait_for(|registry| lacks_key(registry)).await?;
        }
        Ok(())
    }

    async fn read_messages(&self, mut reader: FrameReader) -> anyhow::Result<()> {
        loop {
            let mut submissions = Vec::new();
            let mut weight = 0;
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
        anyhow::ensure!(
            self.service == Service::Ledger || is_needed_for_receipt(&request),
            "client {} has sent a read on a connection for receipts",
            self.client
        );
        let mut permits = RequestPermits {
            semaphores: [self.request_permits.clone(), self.key_request_permits.clone()],
            held: None,
            round_permit: None,
        };
        permits.acquire_permits().await;
        let node = self.node.clone();
        let (client, reply_address) = (self.client, self.reply_address.clone());
        tokio::spawn(async move {
            let mut result = answer_read(&node, client, ClientRead::new(mirrored_log, request), &mut permits).await;
            if let Ok(Response::Status(status)) = &mut result {
                status.scrub_error_count = node.scrub_error_count.load(Ordering::Relaxed);
                status.available_disk_bytes = node.measure_available_disk_bytes();
                status.is_ready &= !node.epochs.read().get(&status.log).is_some_and(|epoch| epoch.is_wal_blocked());
                add_incomplete_logs(&node, status);
            }
            if let Ok(Response::Diagnostics(diagnostics)) = &mut result {
                diagnostics.archive = node.archive.as_ref().map(Archive::get_status);
            }
            let frame = Frame::encode_message(&ServerMessage::Response { id, result });
            reply_address.send_answer(Answer::Response(frame, permits));
        });
        Ok(())
    }

    async fn route_submissions(&self, submissions: Vec<SharedSubmission>) {
        let view = self.node.get_view();
        let reply_address = self.reply_address.clone();
        let mut accepted = Vec::new();
        for signed in submissions {
            match view.check_submission(self.client, &signed) {
                Ok(()) => accepted.push(signed),
                Err(refusal) => reply_address.send_reply(SubmissionReply::create_refusal(&signed, refusal)),
            }
        }
        if !accepted.is_empty() {
            let input = self.node.driver.send_input(move |driver| {
                accepted.into_iter().for_each(|signed| driver.machine.handle_submission(reply_address.clone(), signed));
            });
            input.await;
        }
    }

    async fn write_answers(
        &self,
        mut writer: FrameWriter,
        mut queue: mpsc::UnboundedReceiver<Answer>,
        key: PeerKey,
    ) -> anyhow::Result<()> {
        let mut answers = Vec::new();
        let mut encoder = AnswerEncoder::default();
        loop {
            queue.recv_many(&mut answers, MAX_ANSWERS_PER_WRITE).await;
            let mut frames = Vec::new();
            let mut request_permits = Vec::new();
            let answer_count = answers.len();
            for answer in answers.drain(..) {
                match answer {
                    Answer::Submission(SubmissionReply::Answer(answer)) => encoder.add_answer(answer),
                    Answer::Submission(SubmissionReply::Lookup(submission)) => {
                        let view = self.node.get_view();
                        let find_commit = move || view.find_commit(&submission);
                        encoder.add_answer(self.node.read_pools.clients.run_read(find_commit).await);
                    }
                    Answer::Response(frame, permit) => {
                        frames.push(frame);
                        request_permits.push(permit);
                    }
                }
            }
            frames.extend(encoder.take_messages(&self.node.get_view()).map(|message| Frame::encode_message(&message)));
            while self.node.has_unsynced_revocation(&self.node.get_view(), &key) {
                tokio::time::sleep(REVOCATION_POLL_INTERVAL).await;
            }
            tokio::time::timeout(WRITE_TIMEOUT, writer.write_frames(&frames)).await??;
            self.submission_permits.add_permits(answer_count - request_permits.len());
        }
    }
}

fn is_needed_for_receipt(request: &Request) -> bool {
    matches!(request, Request::GetStatus | Request::GetHead { .. } | Request::GetWitnessedAnchors { .. })
}

async fn answer_read(
    node: &Node,
    client: PrincipalId,
    mut read: ClientRead,
    permits: &mut RequestPermits,
) -> Result<Response, Refusal> {
    let mut views = node.view.subscribe();
    let mut requested_log = None;
    let mut needs_archive = false;
    loop {
        views.mark_unchanged();
        let effects = read.poll_effects(node.read_clocks(), &node.get_view());
        match effects.lease_request {
            Some(_) => permits.exchange_for_round_permit(),
            None => permits.acquire_permits().await,
        }
        match effects {
            ReadEffects { answer: Some(answer), .. } => return answer,
            ReadEffects { job: Some(job), .. } if needs_archive => {
                let result = node.read_pools.run_archive_read(client, || job.run_job()).await;
                read.handle_result(result.ok_or(Refusal::Overloaded)?);
            }
            // Without a result, the next poll returns the job again.
            ReadEffects { job: Some(job), .. } => {
                match node.read_pools.clients.run_local_read(|| job.run_job()).await {
                    Some(result) => read.handle_result(result),
                    None => needs_archive = true,
                }
            }
            ReadEffects { query: Some(query), .. } => {
                let (sender, result) = oneshot::channel();
                node.driver.send_input(|driver| driver.handle_query(query, sender)).await;
                read.handle_result(result.await.map_err(|_| Refusal::NotReady)?);
            }
            ReadEffects { lease_request, .. } => {
                if let Some((log, time)) = lease_request
                    && requested_log.replace(log) != Some(log)
                {
                    node.driver.send_event(move |driver| driver.machine.handle_lease_request(log, time));
                }
                let deadline = node.started_at + read.get_deadline().expect("a read without effects waits");
                let _timeout = tokio::time::timeout_at(deadline.into(), views.changed()).await;
            }
        }
    }
}
