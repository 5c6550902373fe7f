//! What a validator needs from its disk.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_finality::{CommandHistory, RootKnowledge};
use orbital_index::Index;
use orbital_ledger::{LedgerLog, WalRecord};
use orbital_merkle::{CompactRange, SourceError};
use orbital_protocol::*;
use orbital_transfer::{IndexedLog, LogRecord};
use std::{io, sync::Arc};

use crate::Branch;

/// A handle on one branch of a log, which sees every later append.
pub trait BranchReader: IndexedLog + Clone + Send + Sync + 'static {}

impl<Reader: IndexedLog + Clone + Send + Sync + 'static> BranchReader for Reader {}

/// The writer of one log. The methods that take `&mut self` are called only inside a job, and may wait for the disk.
pub trait EpochLog: LedgerLog {
    type Reader: BranchReader;

    fn get_reader(&self) -> Self::Reader;

    /// Lists the branches that were set aside or copied.
    fn list_orphaned_readers(&self) -> Vec<Self::Reader>;

    /// Reads the write-ahead log after consensus has ended. A log that never ran consensus here has no records.
    fn read_wal(&mut self) -> Result<Vec<WalRecord>, SourceError>;

    /// Prepares an append outside consensus. Fails if the disk has no room for it.
    fn reserve_space(&mut self) -> Result<(), SourceError>;

    /// Durably keeps the active branch as an orphaned one, and continues with its submissions before `fork_index`.
    fn detach_branch(&mut self, fork_index: u64) -> Result<(), SourceError>;

    /// Begins a copy of a losing branch that has the first `common_size` entries of the active one, in place of an
    /// unfinished copy. Returns the tree, of at most that size, that its first record continues.
    fn start_branch_copy(&mut self, common_size: u64) -> Result<CompactRange, SourceError>;

    /// Appends to that copy. With `is_last`, it durably becomes an orphaned branch. An error ends the copy.
    fn extend_branch_copy(&mut self, records: &[LogRecord], is_last: bool) -> Result<(), SourceError>;

    /// Makes the log durable, and then [`crate::EpochView::get_state`] of the newest published view.
    fn sync_epoch(&mut self) -> Result<(), SourceError>;
}

/// The control entries of another center's log, with their proofs. Every method but the first two may wait for the disk.
pub trait ControlStore: Send + Sync {
    /// Returns the index below which every control entry is stored.
    fn get_complete_size(&self) -> u64;
    fn set_complete_size(&self, size: u64);
    /// Each proof replaces any earlier one of its index. With them, every control entry below `final_size` has a
    /// root-final proof.
    fn store_proofs(&self, registry: &Registry, proofs: Vec<EntryProof>, final_size: u64) -> io::Result<()>;
    /// Reads the store again after an error, without its damaged part.
    fn reload_proofs(&self) -> io::Result<()>;
    fn read_final_size(&self) -> u64;
    /// Returns the proof as it was stored. A client evaluates it under its own root head.
    fn read_proof(&self, index: u64) -> io::Result<Option<Box<EntryProof>>>;
    fn read_history(&self, command: &CommandId) -> io::Result<Option<CommandHistory>>;
    fn read_overlapping_indexes(&self, query: orbital_protocol::ledger::OverlapQuery) -> io::Result<Vec<u64>>;
    fn read_control_indexes(&self, start_index: u64, max_count: usize) -> io::Result<Vec<u64>>;
    fn read_governance_indexes(&self, skip_count: usize, max_count: usize) -> io::Result<Vec<u64>>;
}

/// Holds one value. Both methods are called only inside a job, and may wait for the disk.
pub trait EndorsementStore: Send + Sync {
    /// Returns `None` if the value was never written or is lost.
    fn read_record(&self) -> io::Result<Option<Vec<u8>>>;
    /// Replaces the value, atomically and durably.
    fn write_record(&self, bytes: &[u8]) -> io::Result<()>;
}

/// What an epoch stores besides its logs. Peers and gateways can supply it again, except for a lost branch's receipt.
#[derive(Clone, BorshSerialize, BorshDeserialize, PartialEq)]
pub struct EpochState {
    pub knowledge: RootKnowledge,
    /// The newest receipt of each branch.
    pub receipts: Vec<Arc<Receipt>>,
}

impl EpochState {
    const FORMAT_VERSION: u8 = 2;
    /// It has no witnessed anchors.
    const FIRST_FORMAT_VERSION: u8 = 1;

    pub fn encode_state(&self) -> Vec<u8> {
        codec::encode_versioned(Self::FORMAT_VERSION, self)
    }

    /// Returns a hash of all that the state says about `log`. A newer head alone does not change it.
    pub fn compute_log_hash(&self, log: LogId) -> Hash {
        let RootKnowledge { snapshot, matching_record, evidence, witnessed_anchor, matching_witnessed_anchor } =
            &self.knowledge;
        let record = matching_record.as_ref().map(|proof| &proof.record);
        let anchors = (witnessed_anchor, matching_witnessed_anchor);
        Hash::compute(&codec::encode(&(snapshot.state.chain.logs.get(&log), record, evidence, anchors, &self.receipts)))
    }

    pub fn decode_state(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        if bytes.first() != Some(&Self::FIRST_FORMAT_VERSION) {
            return codec::decode_versioned(Self::FORMAT_VERSION, bytes);
        }
        let (snapshot, matching_record, evidence, receipts) =
            codec::decode_versioned(Self::FIRST_FORMAT_VERSION, bytes)?;
        Ok(Self {
            knowledge: RootKnowledge { matching_record, evidence, ..RootKnowledge::from_snapshot(snapshot) },
            receipts,
        })
    }
}

/// A stored log whose root heads are verified.
pub struct OpenedLog<Log: EpochLog> {
    pub(crate) log: LogId,
    pub(crate) writer: Log,
    pub(crate) knowledge: Option<RootKnowledge>,
    /// The stored heads whose anchor the log holds.
    pub(crate) matching_heads: Vec<Arc<RootSnapshot>>,
    pub(crate) active_branch: Branch<Log::Reader>,
    pub(crate) orphaned_branches: Vec<Branch<Log::Reader>>,
    pub(crate) revocations: Vec<SignedGovernance>,
    pub(crate) index: Index,
}

impl<Log: EpochLog> OpenedLog<Log> {
    /// Reads the log and checks signatures. Fails if the head in `state` is not from the genesis of `verifier`.
    pub fn verify_log(
        verifier: &RootVerifier,
        log: LogId,
        writer: Log,
        state: Option<EpochState>,
        matching_head: Option<Arc<RootSnapshot>>,
    ) -> Result<Self, CertificateError> {
        let (knowledge, receipts) = state.map(|state| (state.knowledge, state.receipts)).unzip();
        let newest_head = knowledge.as_ref().map(|knowledge| knowledge.snapshot.clone());
        if let Some(head) = &newest_head {
            verifier.verify_snapshot(head)?;
        }
        let reader = writer.get_reader();
        let receipts = receipts.unwrap_or_default();
        let holds_anchor = |head: &Arc<RootSnapshot>| {
            let anchor = head.state.chain.logs.get(&log).map(|state| state.get_checkpoint(log));
            anchor.is_some_and(|anchor| holds_checkpoint(&reader, &anchor))
        };
        let heads = matching_head.filter(|head| verifier.verify_snapshot(head).is_ok()).into_iter().chain(newest_head);
        let matching_heads = heads.filter(holds_anchor).collect();
        let (active_branch, orphaned_branches) = list_branches(&writer, &receipts);
        let (revocations, index) = Default::default();
        Ok(Self { log, writer, knowledge, matching_heads, active_branch, orphaned_branches, revocations, index })
    }

    /// Replaces the empty index in memory by a stored one. It is rebuilt unless it is of this log.
    pub fn with_index(self, index: Index) -> Self {
        Self { index, ..self }
    }

    /// Adds the [`crate::NodeView::revocations`] of an earlier process to a log of the own center. The node verifies them.
    pub fn with_revocations(self, revocations: Vec<SignedGovernance>) -> Self {
        Self { revocations, ..self }
    }
}

/// Returns the active and the orphaned branches, each with the largest of `receipts` that certifies a prefix of it.
pub(crate) fn list_branches<Log: EpochLog>(
    writer: &Log,
    receipts: &[Arc<Receipt>],
) -> (Branch<Log::Reader>, Vec<Branch<Log::Reader>>) {
    let create_branch = |reader: Log::Reader| {
        let prefixes = receipts.iter().filter(|receipt| holds_checkpoint(&reader, &receipt.checkpoint));
        Branch { receipt: prefixes.max_by_key(|receipt| receipt.checkpoint.size).cloned(), reader }
    };
    (create_branch(writer.get_reader()), writer.list_orphaned_readers().into_iter().map(create_branch).collect())
}

pub(crate) fn holds_checkpoint(reader: &impl BranchReader, checkpoint: &Checkpoint) -> bool {
    checkpoint.size <= reader.get_size() && Checkpoint::read(reader, checkpoint.log, checkpoint.size) == Ok(*checkpoint)
}
