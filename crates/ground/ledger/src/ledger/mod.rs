//! The state machine that connects admission, consensus, the log and receipts.

mod certification;
mod intake;
mod ordering;
mod proposals;
mod supervision;
mod transfer;

use crate::{
    Batch, BlockTimes, Effect, LedgerConfig, LedgerLog, Limits, Message, Mode, RejectedBlocks, Rejection, Share,
    SharedSubmission, SyncId, VerificationResult, WalRecord,
    admission::Admission,
    committed_tree::CommittedTree,
    mempool::{Mempool, PeerWeights},
    processing::ProcessingTimer,
    progress::ProgressMonitor,
    receipts::ShareCollector,
    replay::{check_committed_blocks, list_stored_receipts},
    reservations::Reservations,
    tip::Tip,
    verification::{FairQueue, Purpose},
};
use orbital_bft::{BlockId, CommitteeKeys, Replica};
use orbital_merkle::{MerkleError, SourceError};
use orbital_protocol::{CryptoContext, Hashed, LogId, MissionTime, PrincipalId, Receipt, Registry, ValidatorId, codec};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// The memory for committed blocks that lagging peers can fetch, as [`orbital_bft::Payload`] counts it.
const RETAINED_BYTE_COUNT: usize = 64 << 20;

/// A failure after which the ledger must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error("the signer's key is not among the validators of {0}")]
    NotAValidator(LogId),
    #[error("the committed block at height {height} does not continue the log at size {size}: the center has forked")]
    DivergentBlock { height: u64, size: u64 },
    #[error(
        "the center has forked, and an earlier release has not recorded the branch of the block at height {height}; \
         keep the other validators running, which supply every entry that has a receipt"
    )]
    UnknownBranch { height: u64 },
    #[error(transparent)]
    Config(#[from] orbital_bft::ConfigError),
    #[error("the entry log failed: {0}")]
    Log(#[from] MerkleError),
}

impl From<SourceError> for LedgerError {
    fn from(error: SourceError) -> Self {
        Self::Log(error.into())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LedgerStatus {
    pub mode: Mode,
    pub view: u64,
    pub leader: Option<ValidatorId>,
    pub size: u64,
    /// The log holds its closing entry.
    pub is_closed: bool,
}

impl LedgerStatus {
    /// Returns whether the validator has caught up since its start, and may answer clients.
    pub fn is_ready(&self) -> bool {
        matches!(self.mode, Mode::Observing | Mode::Voting)
    }
}

/// Returns the identifier that every consensus signature of `log` is bound to.
pub fn compute_consensus_instance(context: &CryptoContext, log: LogId) -> orbital_bft::Digest {
    codec::hash_value("orbital/1/ground-consensus", &(context.genesis_hash, log)).0
}

/// One validator's state for one log. The crate documentation has the driver contract.
pub struct Ledger<Log, ReplyAddress> {
    log_id: LogId,
    own_id: ValidatorId,
    validator_count: usize,
    context: CryptoContext,
    registry: Hashed<Registry>,
    limits: Limits,
    now: Duration,
    mission_time: MissionTime,
    log: Log,
    committed_tree: CommittedTree,
    replica: Replica<Batch>,
    /// Drained before the next input.
    effects: VecDeque<Effect<ReplyAddress>>,
    /// Whether anything has happened since the last pass over timers, queues and the proposal slot.
    has_new_input: bool,
    failure: Option<LedgerError>,

    admission: Admission<ReplyAddress>,
    reservations: Reservations,
    /// Bounded by `admission` for clients and by `unverified_weights` for peers.
    unverified: FairQueue,
    unverified_weights: PeerWeights,
    admission_job_count: usize,
    mempool: Mempool,
    /// Retransmissions for the leader.
    unforwarded: Vec<SharedSubmission>,
    /// The view whose leader has been sent the mempool.
    forwarded_view: u64,
    prune_mempool_at: Option<Duration>,

    /// The view that the next three fields belong to.
    observed_view: u64,
    sent_proposals: VecDeque<proposals::SentProposal>,
    /// The key is the height.
    partial_proposals: BTreeMap<u64, proposals::PartialProposal>,
    /// When the first proposal for each uncommitted height arrived.
    proposal_times: BTreeMap<u64, Duration>,
    progress: ProgressMonitor,
    processing: ProcessingTimer,

    /// The state after the block that was last proposed or validated.
    tip: Option<Tip>,
    block_jobs: BTreeMap<BlockId, ordering::BlockJobs>,
    rejected_blocks: RejectedBlocks,
    /// When this validator learned that the root has replaced its set.
    closing_since: Option<Duration>,
    /// A proposed closing block that waits for that news.
    deferred_closing: Option<BlockId>,

    shares: ShareCollector,
    /// This validator signs checkpoints up to this size: they are in the write-ahead log or in the synced entry log.
    durable_size: u64,
    /// The newest receipt that the write-ahead log holds durably. No other is shown, because once the epoch is closed
    /// nobody signs its checkpoint again.
    receipt: Option<Arc<Receipt>>,
    /// The larger receipts, oldest first, each with the sync that it waits for.
    unsynced_receipts: VecDeque<(SyncId, Arc<Receipt>)>,
    /// The largest receipt of an earlier run, which each snapshot keeps until this run has a larger one.
    replayed_receipt: Option<Receipt>,
    /// For each append that no receipt covers, the size after it and a lower bound on the times of its entries.
    uncertified_times: VecDeque<(u64, MissionTime)>,
    deferred_shares: Vec<(ValidatorId, Share)>,
    send_shares_at: Option<Duration>,
    has_new_shares: bool,
    /// When to verify shares although no client waits for them.
    certify_at: Option<Duration>,
    request_shares_at: Option<Duration>,

    transfer: Option<transfer::Transfer>,
}

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    /// Starts from the durable `log` and the records of the write-ahead log. `nonce` is a fresh random number.
    pub fn new(
        now: Duration,
        LedgerConfig { log: log_id, context, registry, signer, limits }: LedgerConfig,
        log: Log,
        wal_records: impl IntoIterator<Item = WalRecord>,
        nonce: u64,
    ) -> Result<Self, LedgerError> {
        let validators = registry.get_validators(log_id).ok_or(LedgerError::NotAValidator(log_id))?.clone();
        let own_id = validators.find_validator(&signer.get_ed25519_key()).ok_or(LedgerError::NotAValidator(log_id))?;
        let validator_count = validators.members.len();
        let instance = compute_consensus_instance(&context, log_id);
        let consensus_config = orbital_bft::Config {
            base_timeout: limits.base_timeout,
            retained_byte_count: RETAINED_BYTE_COUNT,
            ..orbital_bft::Config::new(instance, validator_count as u8, own_id.0 - 1)
        };
        let member_keys = validators.members.iter().map(|member| member.ed25519).collect();
        let authenticator = Arc::new(CommitteeKeys { context: context.clone(), signer: signer.clone(), member_keys });
        let durable_size = log.get_view().get_size();
        let wal_records = Vec::from_iter(wal_records);
        let replayed_receipt = list_stored_receipts(&wal_records).max_by_key(|receipt| receipt.checkpoint.size);
        let mut committed_tree = CommittedTree::from_records(&wal_records);
        let failure = check_committed_blocks(&mut committed_tree, &log, &wal_records).err();
        let mut ledger = Self {
            log_id,
            own_id,
            validator_count,
            shares: ShareCollector::new(log_id, context.clone(), validators, signer, own_id),
            context,
            registry,
            limits,
            now,
            mission_time: MissionTime::ZERO,
            log,
            committed_tree,
            replica: Replica::new(now, consensus_config, authenticator, nonce, wal_records, durable_size)?,
            effects: VecDeque::new(),
            has_new_input: true,
            failure,
            admission: Admission::new(&limits),
            reservations: Reservations::default(),
            unverified: FairQueue::default(),
            unverified_weights: PeerWeights::default(),
            admission_job_count: 0,
            mempool: Mempool::default(),
            unforwarded: Vec::new(),
            forwarded_view: 0,
            prune_mempool_at: None,
            sent_proposals: VecDeque::new(),
            observed_view: 0,
            partial_proposals: BTreeMap::new(),
            proposal_times: BTreeMap::new(),
            progress: ProgressMonitor::new(validator_count, limits.base_timeout),
            processing: ProcessingTimer::default(),
            tip: None,
            block_jobs: BTreeMap::new(),
            rejected_blocks: RejectedBlocks::default(),
            closing_since: None,
            deferred_closing: None,
            durable_size,
            receipt: None,
            unsynced_receipts: VecDeque::new(),
            replayed_receipt,
            uncertified_times: VecDeque::new(),
            deferred_shares: Vec::new(),
            send_shares_at: None,
            has_new_shares: false,
            certify_at: None,
            request_shares_at: None,
            transfer: None,
        };
        ledger.record_uncertified_append(MissionTime::ZERO);
        ledger.sign_durable_checkpoint()?;
        Ok(ledger)
    }

    /// Sets both clocks. `now` is monotonic wall time since any fixed origin.
    pub fn set_time(&mut self, now: Duration, mission_time: MissionTime) {
        self.now = now;
        self.mission_time = mission_time;
        self.has_new_input = true;
    }

    /// Adopts a newer root-final registry, and drops the pending submissions of clients whose key or roles changed.
    pub fn set_registry(&mut self, registry: Hashed<Registry>) {
        let has_changed = |client: &PrincipalId| self.registry.get_client(*client) != registry.get_client(*client);
        let clients = self.mempool.list_clients().chain(self.admission.list_clients());
        for client in clients.filter(has_changed).collect::<Vec<_>>() {
            self.mempool.remove_client(client);
            self.admission.reject_client(client, &Rejection::NotReady);
        }
        self.registry = registry;
    }

    /// Reports that the root has opened the center's next epoch, so that this log must commit its closing entry.
    pub fn begin_closing(&mut self) {
        self.has_new_input = true;
        self.closing_since.get_or_insert(self.now);
        if let Some(block) = self.deferred_closing.take() {
            self.replica.handle_validated(self.now, block, true);
        }
    }

    /// Peers start as connected. A lost connection to the leader starts a view change without a timeout.
    pub fn set_peer_connected(&mut self, peer: ValidatorId, is_connected: bool) {
        self.has_new_input = true;
        self.replica.set_peer_connected(self.now, peer.0 - 1, is_connected);
        if is_connected && self.get_status().leader == Some(peer) {
            self.forwarded_view = 0;
        }
    }

    /// `sender` is an authenticated member of the log's validator set.
    pub fn handle_message(&mut self, sender: ValidatorId, message: Message) {
        if sender == self.own_id || sender.get_index() >= self.validator_count {
            return;
        }
        self.has_new_input = true;
        match message {
            Message::Consensus(message) => self.handle_consensus_message(sender, message),
            Message::Forward(submissions) => self.handle_peer_submissions(sender, submissions, false),
            Message::Disseminate(submissions) => self.handle_peer_submissions(sender, submissions, true),
            Message::CompactProposal(proposal) => self.handle_compact_proposal(sender, *proposal),
            Message::RunRequest { block, run_indexes } => self.handle_run_request(sender, block, run_indexes),
            Message::Runs { block, runs } => self.handle_runs(sender, block, runs),
            Message::Share(share) => self.handle_share(sender, share),
            Message::ShareRequest { size } => self.handle_share_request(sender, size),
            Message::Receipt(receipt) => self.handle_receipt(receipt),
            Message::Probe { sent_at_ns } => self.handle_probe(sender, sent_at_ns),
            Message::Echo { sent_at_ns, processing_time_us } => {
                self.handle_echo(sender, sent_at_ns, processing_time_us)
            }
        }
        self.drain_replica();
    }

    pub fn handle_verified(&mut self, VerificationResult { job, verdicts }: VerificationResult) {
        self.has_new_input = true;
        self.processing.record_job(self.now - job.created_at);
        match job.purpose {
            Purpose::Admission(origins) => self.admit_verified(&job.registry, origins, job.submissions, verdicts),
            Purpose::Append(_) => {}
            Purpose::Block(block) => self.finish_block_job(block, verdicts),
        }
        self.drain_replica();
    }

    pub fn handle_wal_synced(&mut self, sync_id: SyncId) {
        self.has_new_input = true;
        self.processing.finish_sync(self.now, sync_id);
        self.publish_synced_receipts(sync_id);
        self.replica.handle_synced(self.now, sync_id);
        self.drain_replica();
    }

    /// Returns the next effect, or the failure that ends this ledger.
    pub fn poll_effect(&mut self) -> Result<Option<Effect<ReplyAddress>>, LedgerError> {
        if self.effects.is_empty() && std::mem::take(&mut self.has_new_input) {
            self.drain_replica();
            self.restore_proposals();
            self.start_admission_jobs();
            self.forward_submissions();
            self.propose_blocks();
            self.prune_mempool();
            self.supervise_leader();
            self.advance_transfer();
            self.certify_log();
        }
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        Ok(self.effects.pop_front().or_else(|| self.take_reply().map(Effect::Reply)))
    }

    /// Returns when [`Self::set_time`] and [`Self::poll_effect`] are next due, if no input arrives before.
    pub fn get_deadline(&self) -> Option<Duration> {
        let transfer_deadline = self.transfer.as_ref().and_then(transfer::Transfer::get_deadline);
        let own_deadlines =
            [self.prune_mempool_at, self.send_shares_at, self.certify_at, self.request_shares_at, transfer_deadline];
        let timeout = self.replica.get_status().timeout;
        let part_deadlines = [
            self.replica.get_deadline(),
            self.admission.get_release_time(timeout),
            self.reservations.get_deadline(),
            self.progress.get_deadline(self.now),
        ];
        let request_times = self.partial_proposals.values().map(|partial| partial.request_at);
        own_deadlines.into_iter().chain(part_deadlines).chain(request_times).flatten().min()
    }

    pub fn get_status(&self) -> LedgerStatus {
        let status = self.replica.get_status();
        let leader = status.leader.map(|index| ValidatorId::from_index(index.into()));
        LedgerStatus {
            mode: status.mode,
            view: status.view,
            leader,
            size: self.get_size(),
            is_closed: self.is_closed(),
        }
    }

    pub fn get_block_times(&self) -> BlockTimes {
        let earliest_uncommitted = self.replica.list_uncommitted_payloads().map(|batch| batch.time).min();
        let earliest_uncertified = self.uncertified_times.front().map(|(_, time)| *time);
        BlockTimes { last_committed: self.log.get_last_time(), earliest_uncommitted, earliest_uncertified }
    }

    pub fn get_rejected_blocks(&self) -> &RejectedBlocks {
        &self.rejected_blocks
    }

    pub fn get_own_id(&self) -> ValidatorId {
        self.own_id
    }

    pub fn get_log(&self) -> &Log {
        &self.log
    }

    pub fn into_log(self) -> Log {
        self.log
    }

    /// Returns the records that replace the write-ahead log once they and the entry log's current size are durable.
    /// Call it after draining the effects.
    pub fn create_wal_snapshot(&self) -> Vec<WalRecord> {
        let receipts = self.get_newest_receipt().into_iter().chain(&self.replayed_receipt);
        let receipt = receipts.max_by_key(|receipt| receipt.checkpoint.size);
        let mut records = self.replica.create_snapshot();
        records.extend(receipt.map(|receipt| WalRecord::Application(codec::encode(receipt))));
        let position = self.replica.get_status().committed.position;
        records.extend(self.committed_tree.encode_frontier(&self.log, position).map(WalRecord::Application));
        records
    }

    fn get_size(&self) -> u64 {
        self.log.get_view().get_size()
    }

    fn is_leader(&self) -> bool {
        self.replica.get_status().leader == Some(self.own_id.0 - 1)
    }

    fn is_closed(&self) -> bool {
        self.log.get_next_sequence(PrincipalId::LEDGER) > 0
    }

    fn send_message(&mut self, recipient: ValidatorId, message: Message) {
        self.effects.push_back(Effect::Send { recipient, message });
    }

    fn record_failure(&mut self, result: Result<(), LedgerError>) {
        self.failure = self.failure.take().or(result.err());
    }

    /// Returns whether `deadline` is set and has passed.
    fn is_due(&self, deadline: Option<Duration>) -> bool {
        deadline.is_some_and(|deadline| deadline <= self.now)
    }
}
