//! One log of the center, or the mirror of another center's: its storage, its threads and what they publish to readers.

mod finality_worker;
mod log_sync;
mod matching_head;
mod store;
mod stored_head;

pub(crate) use finality_worker::{FinalityHandle, FinalityInput};
pub(crate) use log_sync::LogSync;
pub use matching_head::{read_matching_head, write_matching_head};
pub(crate) use store::StoredLog;
pub use stored_head::{read_stored_head, read_stored_state, write_stored_head, write_stored_state};

use crate::{
    clients::TreeCache,
    consensus::{ConsensusHandle, LeaseClock},
    node::{Identity, Node},
    transfer::{TransferHandle, TransferInput},
};
use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use matching_head::MatchingHead;
use orbital_finality::{BranchStatus, Prover, RootKnowledge};
use orbital_ledger::LedgerStatus;
use orbital_protocol::{Checkpoint, LogId, Receipt, ValidatorId, codec};
use orbital_storage::archive::ObjectStore;
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader, StateStore, StoredState};
use parking_lot::{Mutex, RwLock};
use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    thread::JoinHandle,
    time::Duration,
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const STATE_FORMAT_VERSION: u8 = 1;
const STATE_NAME: &str = "root";
/// A mirror is rarely read, so it keeps less of its log in memory.
const MIRROR_CACHE_DIVISOR: usize = 8;
/// A third of the usual share of a core. With much less, a busy machine would let the mirror fall behind.
const MIRROR_NICE_INCREMENT: i32 = 5;
const LOG_DIRECTORY_NAME: &str = "log";

/// Returns where a validator with `data_directory` keeps the entries of `log`.
pub fn get_log_directory(data_directory: &Path, log: LogId) -> PathBuf {
    data_directory.join(get_epoch_directory_name(log)).join(LOG_DIRECTORY_NAME)
}

fn get_epoch_directory_name(log: LogId) -> String {
    format!("epoch-{}", log.epoch)
}

/// What an epoch stores besides its logs. Peers and gateways can supply it again, except for a lost branch's receipt.
#[derive(BorshSerialize, BorshDeserialize, PartialEq)]
struct EpochState {
    knowledge: RootKnowledge,
    /// The newest receipt of each branch.
    receipts: Vec<Arc<Receipt>>,
}

/// A branch of the log with its newest receipt.
#[derive(Clone)]
pub(crate) struct Branch {
    pub reader: LogReader,
    pub receipt: Option<Arc<Receipt>>,
}

impl Branch {
    /// Selects the largest of `receipts` that certifies a prefix of `reader`.
    fn new(reader: LogReader, receipts: &[Arc<Receipt>]) -> Self {
        let is_prefix = |receipt: &&Arc<Receipt>| {
            let checkpoint = receipt.checkpoint;
            Checkpoint::read(&reader, checkpoint.log, checkpoint.size) == Ok(checkpoint)
        };
        Self {
            receipt: receipts.iter().filter(is_prefix).max_by_key(|receipt| receipt.checkpoint.size).cloned(),
            reader,
        }
    }

    pub fn get_certified_size(&self) -> u64 {
        self.receipt.as_ref().map_or(0, |receipt| receipt.checkpoint.size)
    }
}

pub(crate) struct Epoch {
    pub log: LogId,
    /// `None` if none of this process's keys is in the log's validator set.
    pub own_id: Option<ValidatorId>,
    /// The key with `own_id`, or else any.
    pub identity: Identity,
    /// Whether the log is another center's.
    pub is_mirror: bool,
    pub directory: Directory,
    /// Where certified records are copied, if anywhere.
    pub archive: Option<Arc<dyn ObjectStore>>,
    /// The log's writer. Consensus holds it while it runs.
    pub writer: Mutex<Option<EntryLog>>,
    pub active_branch: watch::Sender<Branch>,
    /// The branches that lost a fork, oldest first.
    pub orphaned_branches: RwLock<Vec<Branch>>,
    /// Held while the active branch is scrubbed, archived or set aside.
    pub branch_lock: Mutex<()>,
    pub matching_head: MatchingHead,
    pub prover: watch::Sender<Arc<Prover>>,
    pub branch_status: watch::Sender<BranchStatus>,
    /// The size of the newest certified anchor, final or not.
    pub anchored_size: AtomicU64,
    /// Until when a quorum vouches that this validator's log and root head are current.
    pub lease_end: watch::Sender<Option<Duration>>,
    pub lease_clock: LeaseClock,
    /// `None` while consensus does not run.
    pub ledger_status: Mutex<Option<LedgerStatus>>,
    /// The write-ahead log cannot grow, so the validator refuses submissions.
    pub is_disk_full: AtomicBool,
    pub tree_cache: TreeCache,
    pub finality: FinalityHandle,
    pub log_sync: LogSync,
    pub transfer: TransferHandle,
    /// Once stopped, consensus does not start again.
    consensus: RwLock<Option<ConsensusHandle>>,
    consensus_thread: Mutex<ConsensusThread>,
    maintenance_stop_signal: CancellationToken,
    transfer_thread: Mutex<Option<JoinHandle<()>>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

enum ConsensusThread {
    NotStarted,
    Running(JoinHandle<()>),
    Stopped,
}

impl Epoch {
    /// Opens or creates the stores of `log`, adopts the root head in them, and starts every thread but consensus.
    pub fn open(
        node: &Arc<Node>,
        log: LogId,
        parent_directory: &Directory,
        archive: Option<Arc<dyn ObjectStore>>,
    ) -> anyhow::Result<Arc<Self>> {
        let directory = parent_directory.open_subdirectory(&get_epoch_directory_name(log))?;
        // The write-ahead log and the transfer bound the unwritten bytes, so the appender never has to write.
        let mut options = LogOptions { max_unwritten_bytes: u64::MAX, ..LogOptions::default() };
        let is_mirror = log.center != node.config.center;
        if is_mirror {
            options.recent_leaf_count /= MIRROR_CACHE_DIVISOR;
            options.recent_record_bytes /= MIRROR_CACHE_DIVISOR as u64;
        }
        let writer = EntryLog::open(&directory.open_subdirectory(LOG_DIRECTORY_NAME)?, log, options)?;
        if let Some(objects) = archive.clone() {
            writer.get_reader().attach_archive(orbital_storage::archive::LogArchive::new(objects, log.epoch));
        }
        let (state_store, stored) = StateStore::open(&directory, STATE_NAME)?;
        let EpochState { knowledge, receipts } = match stored {
            StoredState::Intact { payload, .. } => codec::decode_versioned(STATE_FORMAT_VERSION, &payload)?,
            StoredState::Empty | StoredState::Corrupt => {
                EpochState { knowledge: RootKnowledge::from_snapshot(node.get_snapshot()), receipts: Vec::new() }
            }
        };
        node.adopt_snapshot(knowledge.snapshot.clone())
            .with_context(|| format!("the root head in {} is not from this genesis", directory.get_path().display()))?;
        let matching_head =
            MatchingHead::open(&directory, &node.verifier, &writer.get_reader(), knowledge.snapshot.clone())?;
        let knowledge = RootKnowledge { snapshot: node.get_snapshot(), ..knowledge };
        let member = node.find_member(log);
        let (own_id, identity) = (member.map(|member| member.0), member.map_or(&node.identities[0], |member| member.1));
        let prover =
            Prover::new(node.get_context().genesis_hash, log, knowledge).context("the root head lacks the log")?;
        let (active_branch, orphaned_branches) = list_branches(&writer, &receipts);
        tracing::info!(%log, size = writer.get_size(), number = own_id.map(|id| id.0), "opened the log");

        let (finality, finality_inputs) = FinalityHandle::new();
        let (log_sync, sync_requests) = LogSync::new(&writer, state_store);
        let (transfer, transfer_inputs) = TransferHandle::new();
        let finality_start = finality_worker::LogStart::new(&writer);
        let syncer = writer.get_syncer();
        let epoch = Arc::new(Self {
            log,
            own_id,
            identity: identity.clone(),
            is_mirror,
            directory,
            archive,
            writer: Mutex::new(Some(writer)),
            active_branch: watch::Sender::new(active_branch),
            orphaned_branches: RwLock::new(orphaned_branches),
            branch_lock: Mutex::default(),
            matching_head,
            prover: watch::Sender::new(Arc::new(prover)),
            branch_status: watch::Sender::new(BranchStatus::Behind),
            anchored_size: AtomicU64::new(0),
            lease_end: watch::Sender::new(None),
            lease_clock: LeaseClock::new(),
            ledger_status: Mutex::new(None),
            is_disk_full: AtomicBool::new(false),
            tree_cache: TreeCache::default(),
            finality,
            log_sync,
            transfer,
            consensus: RwLock::new(None),
            consensus_thread: Mutex::new(ConsensusThread::NotStarted),
            maintenance_stop_signal: CancellationToken::new(),
            transfer_thread: Mutex::default(),
            threads: Mutex::default(),
        });
        *epoch.threads.lock() = vec![
            finality_worker::spawn_worker(node, &epoch, finality_start, finality_inputs)?,
            log_sync::spawn_worker(node, &epoch, sync_requests)?,
            crate::maintenance::spawn_worker(node, &epoch, syncer, epoch.maintenance_stop_signal.clone())?,
        ];
        *epoch.transfer_thread.lock() = Some(crate::transfer::spawn_worker(node, &epoch, transfer_inputs)?);
        Ok(epoch)
    }

    /// Lets consensus have a contended core before the calling thread, if that works for a mirror.
    pub fn lower_mirror_priority(&self) {
        // Only Linux keeps a nice value per thread.
        if self.is_mirror && cfg!(target_os = "linux") {
            let _best_effort = rustix::process::nice(MIRROR_NICE_INCREMENT);
        }
    }

    pub fn get_active_branch(&self) -> Branch {
        self.active_branch.borrow().clone()
    }

    pub fn get_prover(&self) -> Arc<Prover> {
        self.prover.borrow().clone()
    }

    pub fn get_consensus(&self) -> Option<ConsensusHandle> {
        self.consensus.read().clone().filter(ConsensusHandle::is_running)
    }

    pub fn has_lease(&self) -> bool {
        self.lease_end.borrow().is_some_and(|lease_end| lease_end > self.lease_clock.get_time())
    }

    /// Starts consensus if this process is one of the log's validators and has not run it yet.
    pub fn start_consensus(self: &Arc<Self>, node: &Arc<Node>) -> anyhow::Result<()> {
        let mut thread = self.consensus_thread.lock();
        // A validator that has changed branches must never sign in this epoch again, even if it has lost the ruling.
        let may_sign = self.own_id.is_some() && self.orphaned_branches.read().is_empty();
        if may_sign && matches!(*thread, ConsensusThread::NotStarted) {
            let (handle, join_handle) = crate::consensus::spawn_consensus(node, self)?;
            (*self.consensus.write(), *thread) = (Some(handle), ConsensusThread::Running(join_handle));
        }
        Ok(())
    }

    /// Blocks until consensus has ended for good and has returned [`Self::writer`].
    pub fn stop_consensus(&self) {
        let mut thread = self.consensus_thread.lock();
        if let ConsensusThread::Running(join_handle) = std::mem::replace(&mut *thread, ConsensusThread::Stopped) {
            self.consensus.write().take().inspect(ConsensusHandle::request_stop);
            join_thread(join_handle);
            self.log_sync.request_sync();
        }
    }

    /// Publishes the branches of `writer` to readers and to the finality thread, after a change other than by consensus.
    /// Call [`LogSync::sync_epoch`] before a branch is set aside, so that its receipt survives a restart.
    pub fn reload_branches(&self, writer: &EntryLog) {
        let (active_branch, orphaned_branches) = list_branches(writer, &self.list_receipts());
        *self.orphaned_branches.write() = orphaned_branches;
        self.active_branch.send_replace(active_branch);
        let (restart_signal, restarted) = crossbeam_channel::bounded(0);
        self.finality.send_input(FinalityInput::Restart(finality_worker::LogStart::new(writer), restart_signal));
        // The restart discards the reported progress, so nothing may be appended before it.
        let _disconnected = restarted.recv();
    }

    pub fn stop_threads(&self) {
        self.maintenance_stop_signal.cancel();
        self.transfer.send_input(TransferInput::Stop);
        self.stop_consensus();
        self.transfer_thread.lock().take().into_iter().for_each(join_thread);
        self.finality.send_input(FinalityInput::Stop);
        self.log_sync.request_stop();
        std::mem::take(&mut *self.threads.lock()).into_iter().for_each(join_thread);
    }

    fn list_receipts(&self) -> Vec<Arc<Receipt>> {
        let active_branch = self.get_active_branch();
        self.orphaned_branches
            .read()
            .iter()
            .chain([&active_branch])
            .filter_map(|branch| branch.receipt.clone())
            .collect()
    }
}

fn list_branches(writer: &EntryLog, receipts: &[Arc<Receipt>]) -> (Branch, Vec<Branch>) {
    let orphaned = writer.get_orphaned_branches().iter().map(|branch| Branch::new(branch.reader.clone(), receipts));
    (Branch::new(writer.get_reader(), receipts), orphaned.collect())
}

pub(crate) fn join_thread(thread: JoinHandle<()>) {
    if let Err(panic) = thread.join() {
        std::panic::resume_unwind(panic);
    }
}
