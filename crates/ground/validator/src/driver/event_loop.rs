//! The loop that feeds the state machine and carries out its effects.

use super::{
    DriverQueues, MAX_QUEUED_INPUT_COUNT,
    mesh::Mesh,
    wal_writer::WalWriter,
    workers::{Worker, Workers},
};
use crate::{
    clients::ReplyAddress,
    epoch::{DISK_FULL_RETRY_INTERVAL, Epoch, StoredLog},
    mirror::ControlFile,
    node::Node,
    transfer::SourceLinks,
};
use orbital_net::Frame;
use orbital_protocol::{LogId, NodeId};
use orbital_storage::StorageError;
use orbital_validator_proto::{CopyKind, Effects, Job, JobKind, LogEffect, Query, ReadResult, ValidatorNode};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::Instant};

/// A job up to this weight, at most 7 signatures, saves two thread switches by running on the consensus thread.
const MAX_INLINE_JOB_WEIGHT: usize = 8 << 10;
/// Bounds the lateness of a deadline in mission time after the wall clock has stepped.
const MAX_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Driver {
    pub machine: ValidatorNode<StoredLog, ReplyAddress>,
    pub is_stopping: bool,
    pub(super) node: Arc<Node>,
    /// The connections and the write-ahead log of each epoch that runs consensus. `None` while the latter is being read.
    pub(super) consensus: BTreeMap<LogId, Option<(Mesh, WalWriter)>>,
    source_links: BTreeMap<(LogId, CopyKind), Arc<SourceLinks>>,
    workers: Workers,
    pooled_job_count: usize,
    query_count: u64,
    query_senders: BTreeMap<u64, oneshot::Sender<ReadResult>>,
    /// Dropping a sender lets its gateway's connection deliver the next message.
    gateway_signals: Vec<(NodeId, oneshot::Sender<()>)>,
}

impl Driver {
    pub(super) fn new(node: Arc<Node>) -> Self {
        Self {
            machine: ValidatorNode::new(node.machine_config.clone(), node.get_snapshot(), node.read_clocks()),
            is_stopping: false,
            node,
            consensus: BTreeMap::new(),
            source_links: BTreeMap::new(),
            workers: Workers::default(),
            pooled_job_count: 0,
            query_count: 0,
            query_senders: BTreeMap::new(),
            gateway_signals: Vec::new(),
        }
    }

    pub fn handle_query(&mut self, query: Query, sender: oneshot::Sender<ReadResult>) {
        self.query_count += 1;
        self.query_senders.insert(self.query_count, sender);
        self.machine.handle_query(self.query_count, query);
    }

    /// Drops `signal` once the machine has handled every message of `gateway`.
    pub fn watch_gateway_backlog(&mut self, gateway: NodeId, signal: oneshot::Sender<()>) {
        self.gateway_signals.push((gateway, signal));
    }

    pub(super) async fn run_until_stopped(
        mut self,
        DriverQueues { mut inputs, mut events }: DriverQueues,
    ) -> anyhow::Result<()> {
        let timer = tokio::time::sleep(Duration::ZERO);
        tokio::pin!(timer);
        let mut received_inputs = Vec::new();
        while !self.is_stopping {
            let mut event = None;
            tokio::select! {
                biased;
                received = events.recv() => event = received,
                _ = inputs.recv_many(&mut received_inputs, MAX_QUEUED_INPUT_COUNT) => {}
                () = &mut timer => {}
            }
            let clocks = self.node.read_clocks();
            self.machine.set_time(clocks);
            let new_events = event.into_iter().chain(std::iter::from_fn(|| events.try_recv().ok()));
            let new_inputs = received_inputs.drain(..).chain(std::iter::from_fn(|| inputs.try_recv().ok()));
            for apply_input in new_events.chain(new_inputs.take(MAX_QUEUED_INPUT_COUNT)) {
                apply_input(&mut self);
            }
            while let effects = self.machine.poll_effects()
                && !effects.is_empty()
            {
                self.apply_effects(effects)?;
            }
            self.gateway_signals.retain(|(gateway, _)| self.machine.has_gateway_backlog(*gateway));
            // A timer that fires early costs one idle iteration; moving it on every iteration would cost more.
            let deadline = self.compute_deadline(clocks.monotonic_time);
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            // The connections' tasks write the queued frames only while this loop is suspended.
            if !events.is_empty() || !inputs.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    fn compute_deadline(&self, now: Duration) -> Instant {
        let deadline = self.machine.get_deadline();
        let mission_delay = deadline.mission_time.map_or(MAX_SLEEP, |time| self.node.clock.get_wall_delay(time));
        let time = deadline.monotonic_time.into_iter().fold(now + mission_delay.min(MAX_SLEEP), Duration::min);
        Instant::from_std(self.node.started_at + time)
    }

    fn apply_effects(&mut self, effects: Effects<StoredLog, ReplyAddress>) -> anyhow::Result<()> {
        if let Some(view) = effects.view {
            self.node.publish_view(view);
        }
        for (log, effect) in effects.log_effects {
            self.apply_log_effect(log, effect)?;
        }
        for (gateway, message) in effects.gateway_messages {
            self.node.gateways.send_message(&self.node.get_snapshot().state.registry, gateway, &message);
        }
        for (reply_address, reply) in effects.replies {
            reply_address.send_reply(reply);
        }
        for (query_id, result) in effects.query_results {
            let _canceled = self.query_senders.remove(&query_id).expect("each query has one result").send(result);
        }
        for job in effects.jobs {
            self.start_job(job)?;
        }
        effects.failure.map_or(Ok(()), |failure| Err(failure.into()))
    }

    fn apply_log_effect(&mut self, log: LogId, effect: LogEffect) -> std::io::Result<()> {
        match (effect, self.consensus.get_mut(&log).and_then(Option::as_mut)) {
            (LogEffect::Open(kind), _) => self.open_copy(log, kind)?,
            (LogEffect::StartConsensus, _) => self.start_consensus(log)?,
            (LogEffect::StopConsensus, _) => drop(self.consensus.remove(&log)),
            (LogEffect::SyncLog, _) => self.node.get_epoch(log).log_sync.request_sync(),
            (LogEffect::RequestSource(kind, source, request), _) => {
                let node = self.node.clone();
                let links = self.get_source_links(log, kind);
                self.node.runtime.spawn(async move {
                    let reply = links.send_request(&node, source, request).await;
                    node.driver.send_event(move |driver| driver.machine.handle_source_reply(log, kind, source, reply));
                });
            }
            (LogEffect::CloseSources(kind), _) => self.get_source_links(log, kind).close_connections(&self.node),
            (LogEffect::FindSnapshot, _) => crate::maintenance::start_snapshot_search(&self.node, log)?,
            (LogEffect::Repair(records), _) => self.node.get_epoch(log).maintenance.deliver_repair(records),
            (_, None) => unreachable!("consensus does not run for {log}"),
            (LogEffect::Send(peer, message), Some((mesh, _))) => {
                mesh.send_frame(peer, &Frame::encode_message(&message))
            }
            (LogEffect::Disconnect(peer), Some((mesh, _))) => mesh.remove_link(peer),
            (LogEffect::AppendWal(record), Some((_, wal))) => wal.append_record(record),
            (LogEffect::SyncWal(sync_id), Some((_, wal))) => wal.request_sync(sync_id),
            (LogEffect::ReplaceWal { records, log_size }, Some((_, wal))) => wal.write_snapshot(records, log_size),
        }
        Ok(())
    }

    fn get_source_links(&mut self, log: LogId, kind: CopyKind) -> Arc<SourceLinks> {
        self.source_links.entry((log, kind)).or_insert_with(|| Arc::new(SourceLinks::new(log))).clone()
    }

    /// A mirror that fails to open does not stop the validator.
    fn open_copy(&mut self, log: LogId, kind: CopyKind) -> std::io::Result<()> {
        let node = self.node.clone();
        let is_mirror = log.center != self.node.config.center;
        let worker = if is_mirror { Worker::Mirrors } else { Worker::Transfer(log) };
        self.workers.spawn_task(&self.node, worker, move || {
            let result = match kind {
                CopyKind::Full => {
                    let opened = match is_mirror {
                        true => Epoch::open(&node, log).map(Some),
                        false => retry_on_full_disk(&node, log, || Epoch::open(&node, log)),
                    };
                    opened.map(|opened| {
                        node.driver.send_event(|driver| {
                            opened.into_iter().for_each(|opened| driver.machine.handle_log_opened(opened))
                        })
                    })
                }
                CopyKind::ControlEntries => ControlFile::open(&node, log).map(|copy| {
                    node.driver.send_event(move |driver| driver.machine.handle_control_store_opened(log, copy))
                }),
            };
            if let Err(error) = &result
                && is_mirror
            {
                tracing::error!(%log, "cannot open the mirror: {error:#}");
                node.driver.send_event(move |driver| driver.machine.handle_open_failure(log, kind));
                return Ok(());
            }
            result
        })
    }

    fn start_consensus(&mut self, log: LogId) -> std::io::Result<()> {
        self.consensus.insert(log, None);
        let node = self.node.clone();
        self.workers.spawn_task(&self.node, Worker::Transfer(log), move || {
            let open_wal = || WalWriter::open(&node, &node.get_epoch(log));
            let Some((wal, records)) = retry_on_full_disk(&node, log, open_wal)? else { return Ok(()) };
            node.driver.send_event(move |driver| {
                if let Some(consensus) = driver.consensus.get_mut(&log) {
                    driver.machine.handle_wal_opened(log, records, rand::random());
                    *consensus = Some((Mesh::new(&driver.node, log), wal));
                }
            });
            Ok(())
        })
    }

    fn start_job(&mut self, job: Job<StoredLog>) -> std::io::Result<()> {
        let kind = job.get_kind();
        // While the pool is busy, the consensus thread is the scarce resource.
        if matches!(kind, JobKind::Verification { weight: ..=MAX_INLINE_JOB_WEIGHT }) && self.pooled_job_count == 0 {
            self.machine.handle_job_result(job.run_job());
            return Ok(());
        }
        let handle = self.node.driver.clone();
        let pooled_count = usize::from(matches!(kind, JobKind::Verification { .. }));
        self.pooled_job_count += pooled_count;
        let run_job = move || {
            let result = job.run_job();
            handle.send_event(move |driver| {
                driver.pooled_job_count -= pooled_count;
                driver.machine.handle_job_result(result);
            });
            Ok(())
        };
        match kind {
            JobKind::Verification { .. } => drop(tokio::task::spawn_blocking(run_job)),
            JobKind::Root => self.workers.spawn_task(&self.node, Worker::Root, run_job)?,
            JobKind::Endorsement => self.workers.spawn_task(&self.node, Worker::Endorser, run_job)?,
            JobKind::Finality(log) => self.workers.spawn_task(&self.node, Worker::Finality(log), run_job)?,
            JobKind::Transfer(log) => self.workers.spawn_task(&self.node, Worker::Transfer(log), run_job)?,
            JobKind::Control(_) => self.workers.spawn_task(&self.node, Worker::Mirrors, run_job)?,
        }
        Ok(())
    }
}

/// Repeats `open_files` for as long as the disk is full. Returns `None` if the validator stops meanwhile.
fn retry_on_full_disk<T>(
    node: &Node,
    log: LogId,
    open_files: impl Fn() -> anyhow::Result<T>,
) -> anyhow::Result<Option<T>> {
    let mut is_reported = false;
    while !node.stop_signal.is_cancelled() {
        match open_files() {
            Err(error) if error.downcast_ref().is_some_and(StorageError::is_retryable) => {
                if !std::mem::replace(&mut is_reported, true) {
                    tracing::error!(%log, %error, "cannot open the epoch until the disk has space");
                }
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
            result => return result.map(Some),
        }
    }
    Ok(None)
}
