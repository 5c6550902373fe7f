//! The immutable state that a validator publishes to its readers.

use crate::epoch::LEASE_DURATION;
use crate::storage::holds_checkpoint;
use crate::{
    BranchReader, ControlStore, CopyKind, EpochState, NodeConfig, clients::TreeCache, control_listing::ListingCache,
};
use orbital_finality::Prover;
use orbital_protocol::*;
use orbital_transfer::{MirrorProgress, TreeExtension};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A branch of the log with its newest receipt.
#[derive(Clone)]
pub struct Branch<Reader> {
    pub reader: Reader,
    pub receipt: Option<Arc<Receipt>>,
}

impl<Reader> Branch<Reader> {
    pub fn get_certified_size(&self) -> u64 {
        self.receipt.as_ref().map_or(0, |receipt| receipt.checkpoint.size)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ConsensusStatus {
    pub view: u64,
    pub leader: Option<ValidatorId>,
    /// This validator's log and root head lack nothing that a quorum knew before this lease time.
    pub confirmed_at: Option<Duration>,
    pub may_sign: bool,
    pub block_times: orbital_ledger::BlockTimes,
}

/// Which ground-final entries a copy may lack.
#[derive(Clone, Copy)]
pub(crate) enum CopyLag {
    Unknown,
    /// Those after this monotonic time.
    Since(Duration),
    Complete,
}

/// One log of the center, or the full mirror of another center's.
#[derive(Clone)]
pub struct EpochView<Reader> {
    pub log: LogId,
    /// `None` if none of this validator's keys is in the log's validator set.
    pub own_id: Option<ValidatorId>,
    pub active_branch: Branch<Reader>,
    /// The branches that lost a fork, whether this validator was on them or has copied them.
    pub orphaned_branches: Vec<Branch<Reader>>,
    pub prover: Arc<Prover>,
    /// The prover of the newest root head whose anchor the log holds. Normally that is the newest head. If the end of
    /// the log is lost, no entry can be proven against the newest anchor, but an older head still proves its entries.
    pub matching_prover: Option<Arc<Prover>>,
    /// The size of the newest certified anchor, final or not.
    pub(crate) anchored_size: u64,
    /// `None` while consensus does not run.
    pub(crate) consensus: Option<ConsensusStatus>,
    /// The write-ahead log cannot grow, so the validator refuses submissions.
    pub(crate) is_disk_full: bool,
    /// The root's record under which the log has had all that its sources offered.
    pub(crate) settled_record: Option<EpochRecord>,
    /// Whether, under `settled_record`, every mirror that could hold further entries has answered.
    pub(crate) has_whole_tail: bool,
    /// Whether a source may hold a losing branch that is not stored here.
    pub(crate) may_lack_branch: bool,
    /// See [`orbital_transfer::Replicator::has_uncopied_source`]. One silent source sets it, so only the status reads it.
    pub(crate) has_uncopied_source: bool,
    /// See [`orbital_transfer::Replicator::may_lack_tail`].
    pub(crate) may_lack_tail: bool,
    /// See [`orbital_transfer::Replicator::lacks_answers_of_holders`].
    pub(crate) lacks_answers_of_holders: bool,
    pub(crate) lag: CopyLag,
    /// What other centers hold of a log that this validator anchors. Its time is monotonic.
    pub(crate) mirror_progress: Option<MirrorProgress>,
    pub(crate) tree_cache: Arc<TreeCache>,
    pub(crate) listing_cache: Arc<ListingCache>,
    /// Proves the fetched records beyond the newest receipt to peers.
    pub(crate) extension: Option<Arc<TreeExtension>>,
}

impl<Reader: BranchReader> EpochView<Reader> {
    /// Returns what a restart should find. The log must be durable before it is stored.
    pub fn get_state(&self) -> EpochState {
        let branches = self.orphaned_branches.iter().chain([&self.active_branch]);
        let receipts = branches.filter_map(|branch| branch.receipt.clone()).collect();
        EpochState { knowledge: self.prover.get_knowledge().clone(), receipts }
    }

    /// Lists the active branch first.
    pub fn list_branches(&self) -> impl Iterator<Item = &Branch<Reader>> {
        std::iter::once(&self.active_branch).chain(&self.orphaned_branches)
    }

    /// Returns the newest receipt of each branch that is served.
    pub fn list_branch_receipts(&self) -> impl Iterator<Item = &Arc<Receipt>> {
        self.list_branches().filter_map(|branch| branch.receipt.as_ref()).take(ledger::MAX_BRANCH_COUNT)
    }

    /// It may wait for the disk.
    pub fn find_branch(&self, tree: &Checkpoint) -> Option<&Branch<Reader>> {
        self.list_branches().find(|branch| holds_checkpoint(&branch.reader, tree))
    }

    pub fn get_head(&self) -> &Arc<RootSnapshot> {
        &self.prover.get_knowledge().snapshot
    }

    /// Returns the head of [`Self::matching_prover`], if the newest head has an anchor that the log lacks.
    pub fn get_older_head(&self) -> Option<&Arc<RootSnapshot>> {
        let lacks_anchor = self.get_matching_size() < self.get_root_log().get_size();
        let prover = self.matching_prover.as_ref()?;
        lacks_anchor.then(|| &prover.get_knowledge().snapshot)
    }

    /// Returns the number of entries that this validator can prove against a final head.
    pub fn get_matching_size(&self) -> u64 {
        self.matching_prover.as_ref().map_or(0, |prover| prover.get_record().record.checkpoint.size)
    }

    /// Returns whether the log holds the largest anchor that the validator knows to be root-final.
    pub fn holds_root_final_anchor(&self) -> bool {
        self.get_held_anchor_size() >= self.prover.get_root_final_size()
    }

    /// Returns the size of the largest root-final anchor that the log holds, by a final head or by witness votes.
    pub(crate) fn get_held_anchor_size(&self) -> u64 {
        let witnessed_anchor = self.prover.get_knowledge().matching_witnessed_anchor.as_ref();
        self.get_matching_size().max(witnessed_anchor.map_or(0, RootAnchor::get_size))
    }

    /// Returns whether the copy lacks its oldest entries or the anchor of its head, or may lack a losing branch or entries above that anchor.
    pub(crate) fn is_incomplete(&self) -> bool {
        self.active_branch.reader.lacks_prefix()
            || self.may_lack_branch
            || self.may_lack_tail
            || self.get_matching_size() < self.get_root_log().get_size()
    }

    pub fn is_running_consensus(&self) -> bool {
        self.consensus.is_some()
    }

    pub fn has_passed_disk_check(&self) -> bool {
        self.consensus.is_some_and(|status| status.may_sign)
    }

    /// Returns whether the ledger takes submissions. Otherwise they are answered from the stored log.
    pub fn is_taking_submissions(&self) -> bool {
        self.consensus.is_some() && self.prover.is_acknowledging()
    }

    pub fn get_root_log(&self) -> &LogState {
        &self.get_head().state.chain.logs[&self.log]
    }

    pub(crate) fn has_lease(&self, lease_time: Duration) -> bool {
        self.is_confirmed_since(lease_time.saturating_sub(LEASE_DURATION))
    }

    pub(crate) fn is_confirmed_since(&self, lease_time: Duration) -> bool {
        self.consensus.and_then(|status| status.confirmed_at) >= Some(lease_time)
    }
}

#[derive(Clone)]
pub struct NodeView<Reader> {
    pub config: Arc<NodeConfig>,
    /// The newest verified root head.
    pub snapshot: Arc<RootSnapshot>,
    /// Whether the survey of the gateways has ended, one has answered, and `snapshot` covers their first heads.
    pub(crate) has_head_of_gateway: bool,
    pub witnessed_anchors: Arc<WitnessedAnchors>,
    /// The registry that authorizes clients: that of the head, without the principals whose revocation is pending.
    pub client_registry: Hashed<Registry>,
    pub revocations: Arc<[SignedGovernance]>,
    /// The center's logs, of which there is at least one, and the full mirrors. Closed epochs stay for reads.
    pub copies: BTreeMap<LogId, Arc<EpochView<Reader>>>,
    pub control_stores: Arc<BTreeMap<LogId, Arc<dyn ControlStore>>>,
}

impl<Reader> NodeView<Reader> {
    /// Returns a log of this validator's own center.
    pub fn get_epoch(&self, log: LogId) -> Option<&Arc<EpochView<Reader>>> {
        if log.center == self.config.center { self.copies.get(&log) } else { None }
    }

    /// Lists the logs of this validator's own center, oldest first.
    pub(crate) fn list_epochs(&self) -> impl DoubleEndedIterator<Item = &Arc<EpochView<Reader>>> {
        self.copies.values().filter(|epoch| epoch.log.center == self.config.center)
    }

    pub(crate) fn get_newest_epoch(&self) -> &Arc<EpochView<Reader>> {
        self.list_epochs().next_back().expect("no view is published before epoch 0 is open")
    }

    /// Returns the newest epoch that this validator is a member of, or else the newest one.
    pub(crate) fn get_own_epoch(&self) -> &Arc<EpochView<Reader>> {
        self.list_epochs().rfind(|epoch| epoch.own_id.is_some()).unwrap_or_else(|| self.get_newest_epoch())
    }

    /// Returns whether every log that this validator must store in full is open.
    pub fn has_opened_every_log(&self) -> bool {
        let state = &self.snapshot.state;
        let is_full =
            |log: &&LogId| self.config.select_copy_kind(&state.registry, log.center, false) == Some(CopyKind::Full);
        state.chain.logs.keys().filter(is_full).all(|log| self.copies.contains_key(log))
    }

    /// Returns the client that may connect with `key`.
    pub fn find_client(&self, key: &Ed25519PublicKey) -> Option<PrincipalId> {
        find_client(&self.client_registry, key)
    }

    /// Like [`Self::find_client`], and also while the revocation of `key` is pending.
    pub fn find_registered_client(&self, key: &Ed25519PublicKey) -> Option<PrincipalId> {
        find_client(&self.snapshot.state.registry, key)
    }

    /// Returns the newest epoch of `center` in which `key` is a validator's.
    pub fn identify_validator(&self, center: NodeId, key: &Ed25519PublicKey) -> Option<u32> {
        let epochs = &self.snapshot.state.registry.centers.get(&center)?.epochs;
        epochs.iter().rposition(|validators| validators.find_validator(key).is_some())?.try_into().ok()
    }
}

impl<Reader: BranchReader> NodeView<Reader> {
    /// Returns whether the root has anchored an epoch that lists this validator's key. `None` while the head is genesis,
    /// unless a gateway or a quorum has confirmed that it knows no newer one.
    pub fn has_anchor_of_own_key(&self) -> Option<bool> {
        let is_confirmed = self.get_own_epoch().consensus.is_some_and(|status| status.confirmed_at.is_some());
        if self.snapshot.head.header.height == 0 && !is_confirmed && !self.has_head_of_gateway {
            return None;
        }
        let mut logs = self.snapshot.state.chain.logs.iter();
        Some(logs.any(|(log, state)| state.get_size() > 0 && self.config.find_member(&self.snapshot, *log).is_some()))
    }

    /// Returns the log of the replaced validators that may hold more of `log`, also those that have never connected.
    pub fn find_awaited_predecessors(&self, log: LogId) -> Option<LogId> {
        let own_log = self.get_own_epoch().log;
        let is_replaced = |epoch: &&Arc<EpochView<Reader>>| epoch.log <= own_log && epoch.own_id.is_none();
        let copy = self.copies.get(&log)?;
        let may_lack_entries = copy.is_incomplete() || copy.lacks_answers_of_holders;
        if log.center != own_log.center {
            return self.list_epochs().rfind(is_replaced).filter(|_| may_lack_entries).map(|epoch| epoch.log);
        }
        let is_awaited = log == own_log || copy.get_root_log().status.is_active() || may_lack_entries;
        (is_replaced(&copy) && is_awaited).then_some(log)
    }
}

fn find_client(registry: &Registry, key: &Ed25519PublicKey) -> Option<PrincipalId> {
    let gateways =
        registry.centers.iter().map(|(id, center)| (PrincipalId::from_gateway(*id), &center.gateway.ed25519));
    let principals = registry.principals.iter().map(|(id, principal)| (*id, &principal.key));
    principals.chain(gateways).find(|(_, client_key)| *client_key == key).map(|(id, _)| id)
}
