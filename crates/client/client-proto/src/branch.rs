//! Reads the certified entries that lie outside the root's anchor, in a log that has forked or was cut off.
//!
//! A branch may survive on a single validator, or only on a mirror, so every read here asks all of them.

use crate::channel::{Channel, expect_response};
use crate::query::count_voters;
use crate::session::ValidatorSlot;
use crate::{Client, ClientError, ProvenEntry, Session};
use futures::StreamExt;
use futures::future::{join_all, try_join};
use futures::stream::FuturesUnordered;
use orbital_merkle::{CompactRange, hash_leaf};
use orbital_protocol::ledger::{EntryLocation, MAX_BATCH_ENTRY_COUNT, MAX_BRANCH_COUNT, Refusal, Request, Response};
use orbital_protocol::{
    Checkpoint, CheckpointCertificate, Ed25519PublicKey, EntryStatus, EpochStatus, Hash, Leaf, LogId, NodeId,
    ValidatorId, codec,
};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The entries of a certified tree that neither the root's anchor nor an earlier listed branch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogBranch {
    pub tree: Checkpoint,
    pub first_index: u64,
}

/// The newest certified trees that validators and mirrors hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedTrees {
    pub anchor: Checkpoint,
    /// The largest first.
    pub trees: Vec<Checkpoint>,
    /// The receipt of each of `trees`.
    pub certificates: Vec<Arc<CheckpointCertificate>>,
    /// Whether a quorum of some center holds a copy of the log.
    pub has_quorum: bool,
    /// The centers that may hold a further tree, and of which no quorum has answered.
    pub unread_centers: Vec<NodeId>,
    /// The validators of the log's own center that have not answered. After a fork, each may be the last that holds a branch.
    pub unread_validators: Vec<ValidatorId>,
}

impl CertifiedTrees {
    /// Like [`Self::check_holders_read`], and also fails if no quorum has a copy of the log.
    pub fn check_complete(&self) -> Result<(), ClientError> {
        self.check_holders_read()?;
        if self.has_quorum { Ok(()) } else { Err(Refusal::Unavailable.into()) }
    }

    /// Fails unless a quorum of every center that may hold the log has answered.
    pub(crate) fn check_holders_read(&self) -> Result<(), ClientError> {
        if self.unread_centers.is_empty() {
            return Ok(());
        }
        Err(ClientError::HoldersUnread { log: self.anchor.log, centers: self.unread_centers.clone() })
    }
}

/// Consecutive entries of a certified tree, of any status.
#[derive(Clone, Debug)]
pub struct BranchBatch {
    pub start: EntryLocation,
    /// Never empty.
    pub leaves: Vec<Leaf>,
    /// The tree before the first leaf.
    pub(crate) frontier: CompactRange,
}

impl Session {
    /// Returns whether the session or the root has evidence of a fork in `log`.
    pub fn has_forked(&self, log: LogId) -> bool {
        let head = self.get_head();
        self.get_evidence(log).is_some()
            || head.state.chain.logs.get(&log).is_some_and(|state| matches!(state.status, EpochStatus::Forked { .. }))
    }

    /// Returns the status of the entry at `index` of a [`LogBranch`] that was found against `anchor`.
    pub fn get_branch_status(&self, anchor: Checkpoint, index: u64) -> EntryStatus {
        let is_tail_orphaned = self.get_root_log(anchor.log).is_some_and(|state| state.is_tail_orphaned());
        if index < anchor.size || is_tail_orphaned { EntryStatus::Orphaned } else { EntryStatus::Contested }
    }

    /// Returns whether `log` has a known fork, or was open and has ended without an anchored closing entry.
    pub fn may_have_branches(&self, log: LogId) -> bool {
        let is_cut_off = self.get_head().state.chain.logs.get(&log).is_some_and(|state| {
            !state.status.is_active() && !state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing)
        });
        (is_cut_off && !self.0.outages.was_never_open(log)) || self.has_forked(log)
    }
}

impl Client {
    pub async fn collect_certified_trees(&self, log: LogId) -> Result<CertifiedTrees, ClientError> {
        let state = self.get_session().get_root_log(log).ok_or(ClientError::UnknownCenter(log.center))?;
        let anchor = state.get_checkpoint(log);
        let fetch_trees = |slot| async move {
            let result = self.limit_time(self.get_timeouts().failover * 20, self.fetch_trees(log, slot)).await;
            Some((slot.address, result?.ok()?))
        };
        let answers = Vec::from_iter(join_all(self.list_holders().map(fetch_trees)).await.into_iter().flatten());
        let mut certificates = Vec::from_iter(answers.iter().flat_map(|(_, (_, trees))| trees).flatten().cloned());
        certificates
            .sort_by_key(|certificate| (Reverse(certificate.get_checkpoint().size), certificate.get_checkpoint().root));
        certificates.dedup_by_key(|certificate| *certificate.get_checkpoint());
        let trees = Vec::from_iter(certificates.iter().map(|certificate| *certificate.get_checkpoint()));
        let keys = Vec::from_iter(answers.iter().map(|(_, (key, _))| *key));
        let copy_keys = Vec::from_iter(answers.iter().filter_map(|(_, (key, trees))| trees.as_ref().map(|_| *key)));
        let has_quorum = self.list_centers().into_iter().any(|center| self.is_center_quorum(center, &copy_keys));
        let mut unread_validators = Vec::new();
        for slot in self.get_session().get_slots(log.center).unwrap_or_default() {
            if answers.iter().all(|(address, _)| *address != slot.address) {
                unread_validators.push(slot.address.number);
            }
        }
        let unread_centers = self.list_unread_centers(log, &keys);
        Ok(CertifiedTrees { anchor, trees, certificates, has_quorum, unread_centers, unread_validators })
    }

    /// Finds where each tree leaves the anchor and the larger trees. A tree that nobody serves yields an error, as all do
    /// if nobody serves the anchor.
    pub async fn find_branches(&self, certified: &CertifiedTrees) -> Vec<Result<LogBranch, ClientError>> {
        let mut references = vec![certified.anchor];
        let mut branches = Vec::new();
        for &tree in &certified.trees {
            match self.find_first_new_index(tree, &references).await {
                Ok(first_index) if first_index == tree.size => {}
                Ok(first_index) => {
                    references.push(tree);
                    branches.push(Ok(LogBranch { tree, first_index }));
                }
                Err(error) => branches.push(Err(error)),
            }
        }
        branches
    }

    /// Reads from 1 to `max_count` entries of `tree`.
    pub async fn read_branch_entries(
        &self,
        tree: Checkpoint,
        start_index: u64,
        max_count: u32,
    ) -> Result<BranchBatch, ClientError> {
        let max_count = max_count.clamp(1, MAX_BATCH_ENTRY_COUNT);
        let fetch_batch = |channel: Arc<Channel>, first_batch| async move {
            if max_count == 1 { Ok(first_batch) } else { fetch_batch(&channel, tree, start_index, max_count).await }
        };
        self.query_holders(tree, start_index, fetch_batch).await
    }

    /// Returns the entries that other branches have at the position of `proven`: the root-final one first, then by leaf
    /// hash.
    pub async fn list_rival_entries(&self, proven: &ProvenEntry) -> Vec<ProvenEntry> {
        let location = EntryLocation { log: proven.entry.log, index: proven.entry.index };
        let mut entries = self.collect_position_entries(location, Some(proven.clone())).await;
        entries.retain(|other| other.proof.leaf_bytes != proven.proof.leaf_bytes);
        entries
    }

    /// Returns `known` and every other provable entry at `location`: the root-final one first, then by leaf hash.
    pub(crate) async fn collect_position_entries(
        &self,
        location: EntryLocation,
        known: Option<ProvenEntry>,
    ) -> Vec<ProvenEntry> {
        let mut entries = Vec::from_iter(known);
        if self.get_session().may_have_branches(location.log)
            && let Ok(CertifiedTrees { anchor, mut trees, .. }) = self.collect_certified_trees(location.log).await
        {
            trees.push(anchor);
            trees.retain(|tree| location.index < tree.size);
            for tree in trees {
                let known_hashes = &BTreeSet::from_iter(entries.iter().map(|proven| proven.entry.leaf.compute_hash()));
                let prove_if_new = |channel, batch: BranchBatch| async move {
                    let leaf_hash = batch.leaves[0].compute_hash();
                    if known_hashes.contains(&leaf_hash) {
                        return Ok(None);
                    }
                    self.fetch_entry(channel, location, Some(leaf_hash)).await.map(Some)
                };
                entries.extend(self.query_holders(tree, location.index, prove_if_new).await.unwrap_or_default());
            }
        }
        entries.sort_by_key(|proven| (proven.entry.status != EntryStatus::RootFinal, proven.entry.leaf.compute_hash()));
        entries
    }

    /// Returns the size of the longest prefix that `tree` shares with any of `references`.
    pub async fn find_first_new_index(&self, tree: Checkpoint, references: &[Checkpoint]) -> Result<u64, ClientError> {
        let mut shared_size = 0;
        for &reference in references {
            // Most trees are prefixes or extensions of the reference, so the first probe is at the largest size.
            let mut max_size = tree.size.min(reference.size);
            let mut probe_size = max_size;
            while shared_size < max_size {
                let (root, reference_root) =
                    try_join(self.fetch_prefix_root(tree, probe_size), self.fetch_prefix_root(reference, probe_size))
                        .await?;
                if root == reference_root {
                    shared_size = probe_size;
                } else {
                    max_size = probe_size - 1;
                }
                probe_size = shared_size.midpoint(max_size) + 1;
            }
        }
        Ok(shared_size)
    }

    async fn fetch_prefix_root(&self, tree: Checkpoint, size: u64) -> Result<Hash, ClientError> {
        if size == tree.size {
            return Ok(tree.root);
        }
        self.read_branch_entries(tree, size, 1).await?.frontier.compute_root().map_err(ClientError::from_invalid_answer)
    }

    /// Asks all holders for the entry at `index` of `tree`, and runs `attempt` against those that have it, in the order
    /// of their answers, until one succeeds. It fails with [`Refusal::Unavailable`] only if a quorum of every center
    /// lacks the entry.
    pub(crate) async fn query_holders<T, Attempt>(
        &self,
        tree: Checkpoint,
        index: u64,
        attempt: impl Fn(Arc<Channel>, BranchBatch) -> Attempt,
    ) -> Result<T, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let timeout = self.get_timeouts().request;
        let mut probes = FuturesUnordered::new();
        for slot in self.list_holders() {
            probes.push(self.limit_request(tree.log.center, timeout, async move {
                let channel = self.connect_holder(tree.log, slot).await?;
                let result = fetch_batch(&channel, tree, index, 1).await;
                Ok((channel, result))
            }));
        }
        let mut lacking_keys = Vec::new();
        let mut attempt_error = None;
        while let Some(probe) = probes.next().await {
            match probe {
                Ok((channel, Ok(batch))) => {
                    match self.limit_request(tree.log.center, timeout / 4, attempt(channel, batch)).await {
                        Ok(answer) => return Ok(answer),
                        Err(error) if error.is_retryable() => attempt_error = Some(error),
                        Err(_) => {}
                    }
                }
                Ok((channel, Err(ClientError::Refused(Refusal::NotFound | Refusal::Unavailable)))) => {
                    lacking_keys.push(channel.key);
                }
                _ => {}
            }
        }
        match self.list_unread_centers(tree.log, &lacking_keys) {
            centers if centers.is_empty() => Err(attempt_error.unwrap_or(Refusal::Unavailable.into())),
            centers => Err(ClientError::HoldersUnread { log: tree.log, centers }),
        }
    }

    /// Any center may hold any log: a copy stays where it is when governance changes the assignment of mirrors.
    pub(crate) fn list_holders(&self) -> impl Iterator<Item = &ValidatorSlot> {
        self.get_session().0.validators.values().flatten()
    }

    fn is_center_quorum(&self, center: NodeId, keys: &[Ed25519PublicKey]) -> bool {
        let head = self.get_session().get_head();
        let mut epochs = head.state.registry.centers.get(&center).into_iter().flat_map(|center| &center.epochs);
        epochs.any(|validators| count_voters(validators, keys.iter()) >= validators.get_quorum_size())
    }

    /// Lists the active centers of which `keys` are no quorum. A session may have addresses of only some centers, so
    /// one without an address is left out if a quorum of the validators that wrote `log` has answered.
    fn list_unread_centers(&self, log: LogId, keys: &[Ed25519PublicKey]) -> Vec<NodeId> {
        let session = self.get_session();
        let has_author_quorum =
            self.get_voters(log).is_ok_and(|voters| count_voters(&voters, keys.iter()) >= voters.get_quorum_size());
        let mut centers = Vec::from_iter(session.get_head().state.registry.list_active_centers());
        centers.retain(|center| !has_author_quorum || session.get_slots(*center).is_ok());
        centers.retain(|center| !self.is_center_quorum(*center, keys));
        centers
    }

    pub(crate) async fn connect_holder(&self, log: LogId, slot: &ValidatorSlot) -> Result<Arc<Channel>, ClientError> {
        let channel = self.get_channel(slot).await?;
        Ok(if slot.address.center == log.center { channel } else { channel.select_mirror(log) })
    }

    /// Returns the validator's key, and its verified receipts unless it is of another center and has no full copy.
    async fn fetch_trees(
        &self,
        log: LogId,
        slot: &ValidatorSlot,
    ) -> Result<(Ed25519PublicKey, Option<Vec<Arc<CheckpointCertificate>>>), ClientError> {
        let channel = self.connect_holder(log, slot).await?;
        let receipts = match channel.send_request(Request::ListBranches { log }).await {
            Ok(Response::Branches(receipts)) => receipts,
            Ok(_) => return Err(ClientError::from_invalid_answer("expected Branches")),
            Err(ClientError::Refused(Refusal::NotFound)) if slot.address.center != log.center => {
                return Ok((channel.key, None));
            }
            Err(error) => return Err(error),
        };
        if receipts.len() > MAX_BRANCH_COUNT || receipts.iter().any(|receipt| receipt.checkpoint.log != log) {
            return Err(ClientError::from_invalid_answer("the receipts are too many or of another log"));
        }
        let verify_receipt = |receipt| {
            let verified = self.get_trust().verify_certificate(&CheckpointCertificate::Receipt(receipt))?;
            Ok(verified.certificate.clone())
        };
        Ok((channel.key, Some(receipts.into_iter().map(verify_receipt).collect::<Result<_, ClientError>>()?)))
    }
}

pub(crate) async fn fetch_batch(
    channel: &Channel,
    tree: Checkpoint,
    start_index: u64,
    max_count: u32,
) -> Result<BranchBatch, ClientError> {
    let range = expect_response!(channel, Request::ReadBranchEntries { tree, start_index, max_count }, BranchEntries);
    if range.proof.get_first_index() != start_index || !(1..=max_count as usize).contains(&range.leaves.len()) {
        return Err(ClientError::from_invalid_answer("the batch is not the requested range"));
    }
    let leaf_hashes = range.leaves.iter().map(|bytes| hash_leaf(bytes));
    range.proof.verify(leaf_hashes, tree.size, tree.root).map_err(ClientError::from_invalid_answer)?;
    let leaves = range.leaves.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>();
    Ok(BranchBatch {
        start: EntryLocation { log: tree.log, index: start_index },
        leaves: leaves.map_err(ClientError::from_invalid_answer)?,
        frontier: range.proof.before,
    })
}
