//! Checkpoint locks: what a witness vote obliges a satellite to preserve, and which blocks preserve it.

use crate::{
    Parent,
    tree::{BlockTree, Node},
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};

/// A satellite's lock on one log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CheckpointLock {
    /// The satellite has witness-voted for `block`, whose state has this anchor.
    Anchor { block: BlockId, certificate: AnchorCertificate },
    /// The satellite has lost its disk and resumed at `block`, in which `log` is disputed. No chain covers this lock.
    Unknown { block: BlockId, log: LogId },
}

impl CheckpointLock {
    /// Lists the locks that a witness vote for `block` sets.
    pub(crate) fn list_witnessed(block: Parent<'_>) -> impl Iterator<Item = Self> {
        let certificates = block.state.chain.logs.values().filter_map(LogState::get_cosigned_certificate);
        certificates.map(move |certificate| Self::Anchor { block: block.id, certificate: certificate.clone() })
    }

    /// Lists the locks of a satellite that resumes at `block`. That block covers its lost locks on undisputed logs.
    pub(crate) fn list_unknown(block: Parent<'_>) -> impl Iterator<Item = Self> {
        let disputed_logs = block.state.chain.logs.iter().filter(|(_, state)| state.is_disputed());
        disputed_logs.map(move |(&log, _)| Self::Unknown { block: block.id, log })
    }

    pub fn get_log(&self) -> LogId {
        match self {
            Self::Anchor { certificate, .. } => certificate.statement.checkpoint.log,
            Self::Unknown { log, .. } => *log,
        }
    }

    pub fn get_block(&self) -> BlockId {
        let (Self::Anchor { block, .. } | Self::Unknown { block, .. }) = self;
        *block
    }

    pub fn get_certificate(&self) -> Option<&AnchorCertificate> {
        match self {
            Self::Anchor { certificate, .. } => Some(certificate),
            Self::Unknown { .. } => None,
        }
    }

    pub(crate) fn has_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.get_certificate().is_some_and(|certificate| certificate.statement.checkpoint == *checkpoint)
    }

    pub(crate) fn is_larger_than(&self, state: &RootState) -> bool {
        let size = state.get_log_size(self.get_log());
        self.get_certificate().is_none_or(|certificate| certificate.statement.checkpoint.size > size)
    }

    /// Returns whether the lock can affect no vote or denial after the final `head`.
    pub(crate) fn is_obsolete(&self, head: Parent<'_>) -> bool {
        let Some(state) = head.state.chain.logs.get(&self.get_log()) else { return false };
        if !self.is_larger_than(head.state) || state.is_tail_orphaned() {
            return true;
        }
        // A committee's locks start at its base. Older ones serve only the denials of the older committee.
        if self.get_block().committee_epoch < head.id.committee_epoch {
            return !state.is_tail_undecided();
        }
        matches!(self, Self::Unknown { block, .. } if *block <= head.id && !state.is_disputed())
    }
}

/// Judges blocks against locks for a prepare vote in `view`.
#[derive(Clone, Copy)]
pub(crate) struct LockCheck<'a> {
    pub tree: &'a BlockTree,
    pub view: View,
    /// The highest block of the judged chain that is known to be certified or final.
    pub certified: Parent<'a>,
}

impl<'a> LockCheck<'a> {
    /// Returns the check for `lock` in a chain through `overriding_base`. That block counts as certified if none of its
    /// children could satisfy the lock otherwise.
    pub fn apply_override(self, lock: &CheckpointLock, overriding_base: Option<Parent<'a>>) -> Self {
        match overriding_base {
            Some(base) if !self.allows_parent(lock, base) => Self { certified: base, ..self },
            _ => self,
        }
    }

    /// The tree keeps the block of this satellite's own `lock` while that descends from the final head.
    pub fn is_binding(&self, lock: &CheckpointLock) -> bool {
        self.is_binding_with_ancestry(lock, false)
    }

    /// Returns true if another satellite's `lock` binds it, or if that depends on a block which the tree lacks.
    pub fn may_be_binding(&self, lock: &CheckpointLock) -> bool {
        let block = lock.get_block();
        self.is_binding_with_ancestry(
            lock,
            block.view >= self.certified.id.view && block.height > self.certified.id.height,
        )
    }

    /// Returns the lowest block of the view in the tip's chain that the binding `lock` forbids a vote for. A vote
    /// counts for its ancestors in the view, so it forbids the later ones too.
    pub fn find_refused_block(&self, lock: &CheckpointLock) -> Option<BlockId> {
        let log = lock.get_log();
        let is_disputed = |state: &RootState| state.chain.logs.get(&log).is_some_and(LogState::is_disputed);
        (self.tree.get_tip_chain().iter())
            .filter(|node| node.id.height > self.certified.id.height)
            .take_while(|node| !has_anchor(node, lock))
            .filter(|node| node.id.view == self.view)
            .find(|node| !is_disputed(&node.state) || !self.has_certified_checkpoint(&node.state, log))
            .map(|node| node.id)
    }

    /// Returns whether the chain up to `block` has anchored exactly the checkpoint of the binding `lock`.
    pub fn is_covered(&self, lock: &CheckpointLock, block: &BlockId) -> bool {
        let ancestry = self.tree.list_ancestry(&block.hash);
        ancestry.take_while(|node| node.id.height > self.certified.id.height).any(|node| has_anchor(node, lock))
    }

    /// Returns whether a view's first block on `parent` can satisfy the binding `lock`, with claims if need be.
    pub fn allows_parent(&self, lock: &CheckpointLock, parent: Parent<'_>) -> bool {
        let log = lock.get_log();
        let is_disputable = !parent.changes_committee()
            && parent.state.chain.logs.get(&log).is_some_and(|state| !state.is_tail_orphaned());
        self.is_covered(lock, &parent.id) || (is_disputable && self.has_certified_checkpoint(parent.state, log))
    }

    fn has_certified_checkpoint(&self, state: &RootState, log: LogId) -> bool {
        state.get_log_size(log) == self.certified.state.get_log_size(log)
    }

    fn is_binding_with_ancestry(&self, lock: &CheckpointLock, is_missing_block_descendant: bool) -> bool {
        let block = lock.get_block();
        // The prepare votes of one view lie on one chain, which holds the block of the lock.
        let is_of_current_view = lock.get_certificate().is_some() && block.view == self.view;
        if is_of_current_view || !lock.is_larger_than(self.certified.state) {
            return false;
        }
        match self.certified.state.chain.logs.get(&lock.get_log()) {
            // Only a ruling changes a closed log, and its denials account for the locks.
            Some(state) if !state.status.is_active() => false,
            Some(state) if state.is_disputed() => true,
            _ if self.tree.contains_block(&block) => self.tree.is_ancestor(&self.certified.id, &block),
            _ => is_missing_block_descendant,
        }
    }
}

fn has_anchor(node: &Node, lock: &CheckpointLock) -> bool {
    let mut anchors = node.signed.block.items.iter().flat_map(|item| item.list_applied_anchors());
    anchors.any(|anchor| lock.has_checkpoint(anchor.get_checkpoint()))
}

/// Orders a satellite's reports within a committee epoch. It allows two per view, so no signer can flood the relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ReportVersion {
    pub view: View,
    /// The signer holds an equivocation proof, so it takes no further lock in `view`.
    pub has_equivocation: bool,
}

/// Tells the next proposer which checkpoints to claim. It serves liveness only.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockReport {
    pub committee_epoch: u32,
    pub version: ReportVersion,
    /// The locks on active logs, in strictly ascending order of log.
    pub locks: Vec<CheckpointLock>,
}

impl Statement for LockReport {
    const DOMAIN: &'static str = "orbital/1/lock-report";
}

impl LockReport {
    pub(crate) fn check_structure(&self) -> Result<(), CertificateError> {
        if !self.locks.is_sorted_by(|left, right| left.get_log() < right.get_log()) {
            return Err(CertificateError::Malformed("the locks of a report are repeated or out of order"));
        }
        let mut blocks = self.locks.iter().map(CheckpointLock::get_block);
        if blocks.any(|block| block.committee_epoch != self.committee_epoch || block.view > self.version.view) {
            return Err(CertificateError::Malformed("a report has a lock of another epoch or a later view"));
        }
        Ok(())
    }

    pub(crate) fn has_unknown_lock(&self, log: LogId) -> bool {
        self.locks.iter().any(|lock| lock.get_log() == log && lock.get_certificate().is_none())
    }

    /// Returns whether a node with the final `head` has no use for the report in `view`.
    pub(crate) fn is_obsolete(&self, head: Parent<'_>, view: View) -> bool {
        let is_closed = |log| head.state.chain.logs.get(&log).is_some_and(|state| !state.status.is_active());
        self.version.view < view && self.locks.iter().all(|lock| lock.is_obsolete(head) || is_closed(lock.get_log()))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLockReport {
    pub report: LockReport,
    pub signer: NodeId,
    pub signature: Ed25519Signature,
}
