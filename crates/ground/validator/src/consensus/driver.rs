//! The loop that feeds the ledger and carries out its effects.

use super::{
    ConsensusHandle, Event, Heartbeat, Input, MAX_QUEUED_INPUT_COUNT, PeerMessage, lease::Lease, mesh::Mesh,
    signer::ConsensusSigner, wal_writer::WalWriter,
};
use crate::{
    clients::Ticket,
    epoch::{Epoch, FinalityInput, StoredLog},
    node::Node,
};
use anyhow::{Context, ensure};
use orbital_ledger::{Effect, Ledger, LedgerConfig, LedgerError, Limits, Message, VerificationJob};
use orbital_net::Frame;
use orbital_protocol::{CheckpointCertificate, EpochStatus, RootSnapshot, ValidatorId, compute_quorum_size};
use orbital_transfer::ChunkRequest;
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, watch};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A job up to this weight, at most 7 signatures, saves two thread switches by running on the consensus thread.
const MAX_INLINE_JOB_WEIGHT: usize = 8 << 10;
const LOG_WRITE_BYTES: u64 = 256 << 10;
/// The finality thread hears of ordinary commits once per mission second, and at least this often.
const MAX_PROGRESS_DELAY: Duration = Duration::from_millis(20);

pub(super) struct Driver {
    node: Arc<Node>,
    epoch: Arc<Epoch>,
    handle: ConsensusHandle,
    ledger: Ledger<StoredLog, Ticket>,
    wal: WalWriter,
    mesh: Mesh,
    lease: Lease,
    validator_count: usize,
    /// The origin of the ledger's time.
    started_at: Instant,
    now: Duration,
    snapshot: Arc<RootSnapshot>,
    heartbeat_at: Duration,
    wake_finality_at: Option<Duration>,
    needs_wal_snapshot: bool,
    pooled_job_count: usize,
    /// Each peer gets one chunk read or head verification at a time.
    served_peers: BTreeSet<ValidatorId>,
    superseding_peers: BTreeSet<ValidatorId>,
}

impl Driver {
    pub fn new(node: Arc<Node>, epoch: Arc<Epoch>, handle: ConsensusHandle) -> anyhow::Result<Self> {
        let snapshot = node.get_snapshot();
        let registry = node.client_registry.borrow().clone();
        let validators = registry.get_validators(epoch.log).context("the registry lacks the log")?.clone();
        let (wal, records) = WalWriter::open(&node, &epoch, handle.events.clone())?;
        let log = StoredLog::new(epoch.writer.lock().take().context("the log's writer is in use")?);
        let defaults = Limits::default();
        // Blocks are in flight for wall time, however fast the mission clock runs.
        let max_clock_difference_ms =
            (defaults.max_clock_difference_ms as f64 * node.clock.get_speed().max(1.0)) as u64;
        let limits = Limits { max_clock_difference_ms, propose_early: node.config.propose_early, ..defaults };
        let (context, signer) =
            (node.get_context().clone(), Arc::new(ConsensusSigner::new(epoch.identity.keys.clone())));
        let config = LedgerConfig { log: epoch.log, context, registry, signer, limits };
        let ledger = Ledger::new(Duration::ZERO, config, log, records, rand::random())?;
        Ok(Self {
            mesh: Mesh::new(&node, &epoch, ledger.get_own_id(), &validators, handle.inputs.clone()),
            lease: Lease::new(validators.members.len()),
            validator_count: validators.members.len(),
            node,
            epoch,
            handle,
            ledger,
            wal,
            started_at: Instant::now(),
            now: Duration::ZERO,
            snapshot,
            heartbeat_at: Duration::ZERO,
            wake_finality_at: None,
            needs_wal_snapshot: false,
            pooled_job_count: 0,
            served_peers: BTreeSet::new(),
            superseding_peers: BTreeSet::new(),
        })
    }

    /// Returns the log's writer to the epoch at the end.
    pub async fn run_until_stopped(
        mut self,
        mut inputs: mpsc::Receiver<Input>,
        mut events: mpsc::UnboundedReceiver<Event>,
    ) -> anyhow::Result<()> {
        let result = self.process_inputs(&mut inputs, &mut events).await;
        self.wal.stop_thread();
        self.ledger.cancel_submissions().for_each(|reply| reply.ticket.send_outcome(reply.submission, reply.outcome));
        *self.epoch.writer.lock() = Some(self.ledger.into_log().writer);
        *self.epoch.ledger_status.lock() = None;
        self.epoch.lease_end.send_replace(None);
        self.epoch.finality.wake_worker();
        match result {
            // Only more than two faulty validators can commit a block that does not fit the log. The process stays up to
            // serve reads and to learn the root's ruling. A failing disk stops it through the threads that write.
            Err(error) if error.is::<LedgerError>() => {
                tracing::error!(log = %self.epoch.log, "consensus stopped: {error}")
            }
            other => other?,
        }
        Ok(())
    }

    async fn process_inputs(
        &mut self,
        inputs: &mut mpsc::Receiver<Input>,
        events: &mut mpsc::UnboundedReceiver<Event>,
    ) -> anyhow::Result<()> {
        self.forward_changes(self.node.snapshot.subscribe(), |_| Event::RootChanged);
        self.forward_changes(self.node.client_registry.subscribe(), |_| Event::RootChanged);
        self.forward_changes(self.epoch.log_sync.durable_size.subscribe(), |size| Event::LogSynced(*size));
        let timer = tokio::time::sleep(Duration::ZERO);
        tokio::pin!(timer);
        let mut received_inputs = Vec::new();
        loop {
            let mut event = None;
            tokio::select! {
                biased;
                received = events.recv() => event = received,
                _ = inputs.recv_many(&mut received_inputs, MAX_QUEUED_INPUT_COUNT) => {}
                () = &mut timer => {}
            }
            self.now = self.started_at.elapsed();
            self.ledger.set_time(self.now, self.node.clock.get_time());
            for event in event.into_iter().chain(std::iter::from_fn(|| events.try_recv().ok())) {
                match event {
                    Event::Stop => return Ok(()),
                    event => self.handle_event(event),
                }
            }
            for input in received_inputs
                .drain(..)
                .chain(std::iter::from_fn(|| inputs.try_recv().ok()))
                .take(MAX_QUEUED_INPUT_COUNT)
            {
                self.handle_input(input)?;
            }
            while let Some(effect) = self.ledger.poll_effect()? {
                self.apply_effect(effect);
            }
            self.finish_iteration();
            // A timer that fires early costs one idle iteration; moving it on every iteration would cost more.
            let deadline = self
                .ledger
                .get_deadline()
                .into_iter()
                .chain(self.wake_finality_at)
                .fold(self.heartbeat_at, Duration::min);
            let deadline = tokio::time::Instant::from_std(self.started_at + deadline);
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            // The connections' tasks write the queued frames only while this loop is suspended.
            if !events.is_empty() || !inputs.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Sends an event for the current value, and for each later one.
    fn forward_changes<T: Send + Sync + 'static>(&self, mut values: watch::Receiver<T>, create_event: fn(&T) -> Event) {
        let events = self.handle.events.clone();
        values.mark_changed();
        tokio::spawn(async move {
            while values.changed().await.is_ok() && events.send(create_event(&values.borrow_and_update())).is_ok() {}
        });
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::WalSynced { sync_id, needs_snapshot } => {
                sync_id.into_iter().for_each(|sync_id| self.ledger.handle_wal_synced(sync_id));
                self.needs_wal_snapshot |= needs_snapshot;
            }
            Event::LogSynced(size) => self.ledger.handle_log_synced(size),
            Event::RootChanged => self.follow_root(),
            Event::Verified(result) => {
                self.pooled_job_count -= 1;
                self.ledger.handle_verified(result);
            }
            Event::PeerServed { peer, frame } => {
                self.served_peers.remove(&peer);
                frame.inspect(|frame| self.mesh.send_frame(Some(peer), frame));
            }
            Event::Stop => {}
        }
    }

    fn follow_root(&mut self) {
        let snapshot = self.node.get_snapshot();
        self.ledger.set_registry(self.node.client_registry.borrow().clone());
        if snapshot.state.chain.logs.get(&self.epoch.log).is_some_and(|log| log.status == EpochStatus::Closing) {
            self.ledger.begin_closing();
        }
        self.snapshot = snapshot;
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        match input {
            Input::Frame { peer, link_number, payload } => {
                let Some(link) = self.mesh.find_link(peer, link_number) else { return Ok(()) };
                link.received_at = self.now;
                match orbital_net::decode_message(&payload) {
                    Ok(message) => self.handle_peer_message(peer, link_number, message)?,
                    Err(error) => {
                        tracing::warn!(%peer, %error, "closing the connection to a validator");
                        self.disconnect_peer(peer);
                    }
                }
            }
            Input::NewLink(link) => {
                let peer = link.peer;
                if self
                    .mesh
                    .add_link(self.now, *link)
                    .inspect_err(|error| tracing::warn!(%peer, %error, "cannot use a connection"))
                    .unwrap_or(false)
                {
                    self.ledger.set_peer_connected(peer, true);
                    self.epoch.finality.try_send_input(FinalityInput::PeerUp(peer));
                    self.send_heartbeat(peer, None);
                }
            }
            Input::LinkClosed { peer, link_number } => {
                if self.mesh.find_link(peer, link_number).is_some() {
                    self.disconnect_peer(peer);
                }
            }
            Input::Submissions(ticket, submissions) => {
                submissions
                    .into_iter()
                    .for_each(|submission| self.ledger.handle_submission(ticket.clone(), submission));
            }
            Input::Outbound(recipient, frame) => self.mesh.send_frame(recipient, &frame),
        }
        Ok(())
    }

    fn disconnect_peer(&mut self, peer: ValidatorId) {
        self.mesh.remove_link(peer);
        self.ledger.set_peer_connected(peer, false);
    }

    fn handle_peer_message(&mut self, peer: ValidatorId, link_number: u64, message: PeerMessage) -> anyhow::Result<()> {
        match message {
            PeerMessage::Ledger(message) => self.ledger.handle_message(peer, message),
            PeerMessage::Finality(message) => {
                self.epoch.finality.try_send_input(FinalityInput::Peer(peer, message));
            }
            PeerMessage::Heartbeat(heartbeat) => {
                let link = self.mesh.find_link(peer, link_number);
                let previous = link.and_then(|link| link.newest_heartbeat.replace(heartbeat));
                self.handle_heartbeat(peer, heartbeat, previous);
            }
            PeerMessage::Head(update) => self.serve_peer(peer, move |node| {
                node.adopt_update(*update).unwrap_or_else(|error| tracing::debug!(%peer, %error, "invalid root head"));
                None
            }),
            PeerMessage::Superseded => {
                self.superseding_peers.insert(peer);
                let fault_count = self.validator_count - compute_quorum_size(self.validator_count);
                ensure!(self.superseding_peers.len() <= fault_count, "a newer process uses this validator's key");
                self.disconnect_peer(peer);
            }
        }
        Ok(())
    }

    fn handle_heartbeat(&mut self, peer: ValidatorId, heartbeat: Heartbeat, previous: Option<Heartbeat>) {
        self.lease.record_heartbeat(self.epoch.lease_clock.get_time(), peer, heartbeat);
        let Some(previous) = previous else { return self.send_heartbeat(peer, Some(heartbeat.sent_at_us)) };
        // A head that is merely in flight from a gateway does not stay behind for two heartbeats.
        let head_position = self.snapshot.head.header.get_position();
        if previous.head_position == heartbeat.head_position && heartbeat.head_position < head_position {
            let update = self.snapshot.create_update(Some(heartbeat.registry_hash));
            self.send_message(Some(peer), &PeerMessage::Head(Box::new(update)));
        }
    }

    fn send_heartbeat(&self, peer: ValidatorId, echoed_us: Option<u64>) {
        let heartbeat = Heartbeat {
            sent_at_us: self.epoch.lease_clock.get_time().as_micros() as u64,
            echoed_us,
            log_size: self.ledger.get_status().size,
            head_position: self.snapshot.head.header.get_position(),
            registry_hash: self.snapshot.state.registry.get_hash(),
        };
        self.send_message(Some(peer), &PeerMessage::Heartbeat(heartbeat));
    }

    fn send_message(&self, recipient: Option<ValidatorId>, message: &PeerMessage) {
        self.mesh.send_frame(recipient, &Frame::encode_message(message));
    }

    fn apply_effect(&mut self, effect: Effect<Ticket>) {
        match effect {
            Effect::Send { recipient, message } => self.send_message(Some(recipient), &PeerMessage::Ledger(message)),
            Effect::Broadcast(message) => self.send_message(None, &PeerMessage::Ledger(message)),
            Effect::AppendWal(record) => self.wal.append_record(record),
            Effect::SyncWal(sync_id) => self.wal.request_sync(sync_id),
            Effect::SyncLog => self.epoch.log_sync.request_sync(),
            Effect::Verify(job) => self.run_job(job),
            Effect::ServeChunk { recipient, request } => self.serve_chunk(recipient, request),
            Effect::Appended(appended) => {
                if self.ledger.get_log().writer.get_unwritten_bytes() >= LOG_WRITE_BYTES {
                    self.epoch.log_sync.request_write();
                }
                self.schedule_finality_wake(appended.control_leaves.is_empty());
                let mut progress = self.epoch.finality.progress.lock();
                progress.end = Some((appended.size, appended.time));
                progress.control_leaves.extend(appended.control_leaves);
            }
            Effect::Certified(receipt) => {
                self.schedule_finality_wake(true);
                self.epoch.finality.progress.lock().receipt = Some(receipt.clone());
                self.epoch.active_branch.send_modify(|branch| branch.receipt = Some(receipt));
            }
            Effect::Conflict(receipt) => {
                self.epoch.finality.try_send_input(FinalityInput::Certificate(CheckpointCertificate::Receipt(receipt)));
            }
            Effect::Reply(reply) => reply.ticket.send_outcome(reply.submission, reply.outcome),
        }
    }

    fn schedule_finality_wake(&mut self, may_wait: bool) {
        let delay = self.node.clock.convert_to_wall_duration(Duration::from_secs(1)).min(MAX_PROGRESS_DELAY);
        let wake_at = if may_wait { self.now + delay } else { self.now };
        self.wake_finality_at = Some(self.wake_finality_at.map_or(wake_at, |earlier| earlier.min(wake_at)));
    }

    fn run_job(&mut self, job: VerificationJob) {
        // While the pool is busy, the consensus thread is the scarce resource.
        if job.get_weight() <= MAX_INLINE_JOB_WEIGHT && self.pooled_job_count == 0 {
            return self.ledger.handle_verified(job.verify_submissions());
        }
        self.pooled_job_count += 1;
        let events = self.handle.events.clone();
        tokio::task::spawn_blocking(move || drop(events.send(Event::Verified(job.verify_submissions()))));
    }

    fn serve_chunk(&mut self, peer: ValidatorId, request: ChunkRequest) {
        let source = self.epoch.get_active_branch().reader;
        self.serve_peer(peer, move |_| {
            let chunk = request.read_chunk(&source).inspect_err(|error| tracing::warn!(%error, "cannot read a chunk"));
            Some(Frame::encode_message(&PeerMessage::Ledger(Message::Chunk(Box::new(chunk.ok()?)))))
        });
    }

    /// Runs `work` on a `service` thread, unless earlier work for `peer` is unfinished.
    fn serve_peer(&mut self, peer: ValidatorId, work: impl FnOnce(&Node) -> Option<Frame> + Send + 'static) {
        if self.served_peers.insert(peer) {
            let (node, events) = (self.node.clone(), self.handle.events.clone());
            self.node.runtime.spawn_blocking(move || drop(events.send(Event::PeerServed { peer, frame: work(&node) })));
        }
    }

    /// Runs the timers of the driver, and publishes the ledger's state to the other threads.
    fn finish_iteration(&mut self) {
        let status = self.ledger.get_status();
        if std::mem::take(&mut self.needs_wal_snapshot) {
            self.wal.write_snapshot(self.ledger.create_wal_snapshot(), status.size);
        }
        if self.wake_finality_at.take_if(|wake_at| *wake_at <= self.now).is_some() {
            self.epoch.finality.wake_worker();
        }
        if self.heartbeat_at <= self.now {
            self.heartbeat_at = self.now + HEARTBEAT_INTERVAL;
            for (peer, link) in self.mesh.list_links() {
                self.send_heartbeat(peer, link.newest_heartbeat.map(|heartbeat| heartbeat.sent_at_us));
            }
            self.mesh.list_silent_peers(self.now).into_iter().for_each(|peer| self.disconnect_peer(peer));
        }
        let previous = self.epoch.ledger_status.lock().replace(status);
        if previous.is_none_or(|previous| (previous.view, previous.mode) != (status.view, status.mode)) {
            let leader = status.leader.map(|leader| leader.0);
            tracing::info!(log = %self.epoch.log, mode = ?status.mode, view = status.view, leader, size = status.size, "consensus");
        }
        // Reads use the prover's head, which can lag behind `self.snapshot`.
        let head_position = self.epoch.prover.borrow().get_knowledge().snapshot.head.header.get_position();
        let lease_end = self.lease.compute_end(status.size, head_position).filter(|_| status.is_ready());
        self.epoch.lease_end.send_if_modified(|published| std::mem::replace(published, lease_end) != lease_end);
    }
}
