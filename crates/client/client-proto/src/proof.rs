//! Reads one entry with a proof of its status under the session's newest head.

use crate::channel::{Channel, expect_response};
use crate::machine::wait_until;
use crate::query::{Agreement, Query};
use crate::tree::fetch_prefix_proof;
use crate::trust::{VerifiedRoot, check_same_block};
use crate::{Client, ClientError};
use futures::{FutureExt, select_biased};
use orbital_merkle::{CompactRange, NodeSource, SourceError, hash_leaf, prove_inclusion};
use orbital_protocol::ledger::{EntryLocation, Refusal, Request};
use orbital_protocol::{
    Checkpoint, CheckpointCertificate, EntryProof, EntryStatus, GroundCertificate, Hash, RecordProof, RootSnapshot,
    Verdict, VerifiedEntry, WinningLeaf,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After a ruling, validators of the losing branch answer `Unavailable` until they have fetched the winner.
const WINNER_FETCH_TIMEOUT: Duration = Duration::from_secs(120);

/// An entry, its status, and the proof that `orbital verify` accepts.
#[derive(Clone, Debug)]
pub struct ProvenEntry {
    pub entry: VerifiedEntry,
    pub proof: EntryProof,
}

impl Client {
    /// Reads the entry at `location`. After a fork, `leaf_hash` selects a branch's entry; without it, the result
    /// is the winning branch's, or if there is none, the one with the lowest leaf hash. [`Self::list_rival_entries`] has the
    /// others.
    ///
    /// Fails with [`ClientError::EntryNotFound`] if a quorum has no such index, and with [`Refusal::Unavailable`] if
    /// the root has anchored the index and no center has its data. The proof that an entry lost needs the
    /// winner's data too. If the root has closed the epoch below the index and no validator can prove the entry, it
    /// fails with [`ClientError::Orphaned`], which follows from the verified head alone. So it does if a forked log has
    /// another root-final entry than that of `leaf_hash`, and no reachable validator has the latter.
    pub async fn get_entry(
        &self,
        location: EntryLocation,
        leaf_hash: Option<Hash>,
    ) -> Result<ProvenEntry, ClientError> {
        let result = self.get_any_entry(location, leaf_hash).await;
        let is_ambiguous = match &result {
            Ok(proven) => {
                leaf_hash.is_none() && matches!(proven.entry.status, EntryStatus::Contested | EntryStatus::Orphaned)
            }
            // The branch may survive only on a mirror.
            Err(error) => matches!(
                error,
                ClientError::EntryNotFound(_) | ClientError::Orphaned(_) | ClientError::HoldersUnread { .. }
            ),
        };
        if !is_ambiguous {
            return result;
        }
        let entries = Box::pin(self.collect_position_entries(location, result.clone().ok())).await;
        let is_selected = |proven: &ProvenEntry| match leaf_hash {
            Some(leaf_hash) => leaf_hash == hash_leaf(&proven.proof.leaf_bytes),
            None => !matches!(proven.proof.verdict, Verdict::Orphaned { winner: Some(_), .. }),
        };
        entries.into_iter().find(is_selected).map_or(result, Ok)
    }

    async fn get_any_entry(
        &self,
        location: EntryLocation,
        leaf_hash: Option<Hash>,
    ) -> Result<ProvenEntry, ClientError> {
        let log = location.log;
        let is_uncertified = &AtomicBool::new(false);
        let read_entry = async |asks_all| {
            let fetch_entry = |channel| async move {
                let result = self.fetch_entry(channel, location, leaf_hash).await.and_then(|proven| {
                    let is_replaced = matches!(proven.proof.verdict, Verdict::Orphaned { winner: Some(_), .. });
                    if is_replaced && leaf_hash.is_none() { Err(Refusal::Unavailable.into()) } else { Ok(proven) }
                });
                is_uncertified.fetch_or(matches!(result, Err(ClientError::Refused(Refusal::Pending))), Relaxed);
                result
            };
            let answers = self
                .query_with_mirrors(Query { asks_all, ..Query::new(log, Agreement::One) }, fetch_entry, || true)
                .await;
            answers.map(|mut answers| answers.swap_remove(0))
        };
        let get_log_state = || self.get_session().get_root_log(log);
        let is_cut_off =
            || get_log_state().is_some_and(|state| state.is_tail_orphaned() && location.index >= state.get_size());
        let was_anchored = self.is_anchored(location);
        let mut result = read_entry(was_anchored).await;
        if matches!(result, Err(ClientError::Refused(Refusal::NotFound))) {
            self.refresh_head_from(log.center).await?;
            if !was_anchored && (self.is_anchored(location) || self.get_session().may_have_branches(log)) {
                result = read_entry(true).await;
            }
        }
        match self.resolve_mirror_end(location, result).await {
            Err(ClientError::Refused(Refusal::NotFound)) => Err(match leaf_hash {
                Some(_) if is_cut_off() => ClientError::Orphaned(location),
                None if self.is_anchored(location) => Refusal::Unavailable.into(),
                // Only the anchored entry itself shows that it is another one.
                Some(leaf_hash) if self.is_anchored(location) => {
                    let winner = Box::pin(self.get_any_entry(location, None)).await?;
                    if hash_leaf(&winner.proof.leaf_bytes) == leaf_hash {
                        return Ok(winner);
                    }
                    // The session's own receipt may be the only sign of the fork.
                    Box::pin(self.audit_certificates()).await;
                    match self.get_session().has_forked(log) {
                        true => ClientError::Orphaned(location),
                        false => ClientError::EntryNotFound(location),
                    }
                }
                _ => ClientError::EntryNotFound(location),
            }),
            Err(ClientError::Timeout { .. }) if is_uncertified.load(Relaxed) && is_cut_off() => {
                Err(ClientError::Orphaned(location))
            }
            result => result,
        }
    }

    /// Waits, without a timeout, until the entry is root-final or orphaned. It outlasts outages of the center.
    /// Without `leaf_hash` it follows the entry that it reads first, so a winner never stands in for a loser.
    pub async fn wait_until_ruled(
        &self,
        location: EntryLocation,
        mut leaf_hash: Option<Hash>,
    ) -> Result<ProvenEntry, ClientError> {
        let mut result = self.get_entry(location, leaf_hash).await;
        let mut unavailable_since = None;
        loop {
            match &result {
                Ok(answer) if matches!(answer.entry.status, EntryStatus::RootFinal | EntryStatus::Orphaned) => {
                    return result;
                }
                Ok(answer) => leaf_hash = Some(hash_leaf(&answer.proof.leaf_bytes)),
                Err(error) if error.is_retryable() => {}
                Err(ClientError::Refused(Refusal::Unavailable)) => {
                    let deadline = *unavailable_since.get_or_insert(self.get_time()) + WINNER_FETCH_TIMEOUT;
                    if self.get_time() >= deadline {
                        return result;
                    }
                    self.sleep_for(self.get_timeouts().failover).await;
                }
                Err(_) => return result,
            }
            self.wait_for_ruling(location).await;
            result = self.get_entry(location, leaf_hash).await;
        }
    }

    /// Waits until the root has anchored `location` or orphaned its log's tail. Of all concurrent waiters for a
    /// center, one polls its validators in turn.
    async fn wait_for_ruling(&self, EntryLocation { log, index }: EntryLocation) {
        let is_ruled = || {
            let state = self.get_session().get_root_log(log);
            state.is_some_and(|state| index < state.get_size() || state.is_tail_orphaned())
        };
        let poll_heads = async {
            let Some(validators) = self.get_session().0.validators.get(&log.center) else { return };
            let _single_poller = self.get_session().0.head_pollers[&log.center].lock().await;
            for slot in validators.iter().cycle() {
                let fetch_head = async { self.fetch_head(&*self.get_channel(slot).await?).await };
                if let Some(Err(error)) = self.limit_time(self.get_timeouts().failover * 20, fetch_head).await {
                    self.get_session().record_failure(&slot.address, &error);
                }
                self.sleep_for(HEAD_POLL_INTERVAL).await;
            }
        };
        select_biased! {
            () = wait_until(&self.get_trust().change, is_ruled).fuse() => {}
            () = poll_heads.fuse() => {}
        }
    }

    pub(crate) async fn fetch_entry(
        &self,
        channel: Arc<Channel>,
        EntryLocation { log, index }: EntryLocation,
        leaf_hash: Option<Hash>,
    ) -> Result<ProvenEntry, ClientError> {
        let trust = self.get_trust();
        let mut proof = *expect_response!(channel, Request::GetEntry { log, index, leaf_hash }, Entry);
        self.fetch_head_unless(&channel, |head| proof.is_committee_known(head)).await?;
        proof.restore_handovers(&trust.get_head());
        let mut entry = proof.verify(&trust.verifier).map_err(ClientError::from_invalid_answer)?;
        if (entry.log, entry.index) != (log, index)
            || leaf_hash.is_some_and(|hash| hash != hash_leaf(&proof.leaf_bytes))
        {
            return Err(ClientError::InvalidAnswer(format!(
                "the proof is for another entry, index {} of {}",
                entry.index, entry.log
            )));
        }
        // A validator on a losing branch proves a contested entry under an older head than its own.
        if entry.status == EntryStatus::Contested {
            self.fetch_head(&channel).await?;
        }
        self.fetch_root_of_record(&channel, &proof.root_record).await?;
        let root = trust.get_root();
        let head = &root.head;
        if !proof.root_record.is_witnessed() {
            check_same_block(head, &proof.root_record.head.header)?;
        } else if let Some(final_proof) = prove_against_head(&channel, &proof, head).await {
            proof = final_proof;
            entry = proof.verify(&trust.verifier).map_err(ClientError::from_invalid_answer)?;
        }
        let ground = match &proof.verdict {
            Verdict::RootFinal {} | Verdict::Orphaned { .. } => return Ok(ProvenEntry { entry, proof }),
            Verdict::GroundFinal { ground, .. } | Verdict::Undecided { ground } => ground.clone(),
            Verdict::Contested { ground, evidence } => {
                trust.accept_evidence((**evidence).clone())?;
                ground.clone()
            }
        };
        trust.sample_certificate(channel.key, &Arc::new(ground.certificate.clone()));
        let has_same_record = head.state.get_record(log).as_ref() == Some(&proof.root_record.record);
        let is_anchored = root.witnessed_anchors.get_root_final_size(head, log) > index;
        let lacks_evidence = entry.status == EntryStatus::GroundFinal && trust.get_evidence(log).is_some();
        if !has_same_record || is_anchored || lacks_evidence {
            self.rebase_proof(&channel, &mut proof, ground, &root).await?;
            entry = proof.verify(&trust.verifier).map_err(ClientError::from_invalid_answer)?;
        } else if head.head.header.get_position() > proof.root_record.head.header.get_position() {
            // Otherwise a verifier that has seen the newer head in another proof would reject this status as stale.
            replace_head(&mut proof, head)?;
            entry = proof.verify(&trust.verifier).map_err(ClientError::from_invalid_answer)?;
        }
        Ok(ProvenEntry { entry, proof })
    }

    /// Rewrites a ground-final or contested proof for what the session knows and the validator does not: a newer head, a
    /// witnessed anchor, or evidence. A validator that was paused or is cut off from the root thus cannot serve a stale
    /// status.
    async fn rebase_proof(
        &self,
        channel: &Arc<Channel>,
        proof: &mut EntryProof,
        ground: GroundCertificate,
        VerifiedRoot { head, witnessed_anchors }: &VerifiedRoot,
    ) -> Result<(), ClientError> {
        let tree = proof.get_checkpoint();
        replace_head(proof, head)?;
        let state = &head.state.chain.logs[&tree.log];
        if let Some(anchor) = witnessed_anchors.get_anchor(tree.log)
            && (state.get_size()..anchor.get_size()).contains(&proof.index)
        {
            replace_record(proof, (*anchor.proof).clone(), head);
        }
        let anchor = proof.root_record.record.checkpoint;
        if proof.index < anchor.size {
            let (leaf_hash, inclusion) = match proof.verdict.get_status() {
                // The validator may be on the losing branch.
                EntryStatus::Contested => {
                    let index = proof.index;
                    let fetch = |channel: Arc<Channel>| async move { fetch_inclusion(&channel, index, &anchor).await };
                    self.query_any_branch(tree.log, fetch).await.ok_or(Refusal::Unavailable)?
                }
                _ => fetch_inclusion(channel, proof.index, &anchor).await?,
            };
            if leaf_hash == hash_leaf(&proof.leaf_bytes) {
                set_root_final(proof, inclusion);
            } else {
                proof.verdict = Verdict::Orphaned { ground, winner: Some(WinningLeaf { leaf_hash, inclusion }) };
            }
            return Ok(());
        }
        if !state.status.is_active() {
            proof.verdict = Verdict::from_closed_log(&proof.root_record.record, ground);
            return Ok(());
        }
        let (extension, _) = fetch_prefix_proof(channel, anchor.size, &tree).await?;
        if let Some(certificate) = state.certificate.clone().map(CheckpointCertificate::Anchor) {
            match self.compare_certificates(&certificate, &ground.certificate, Some(&extension), channel).await {
                Ok(()) | Err(ClientError::Forked(_)) => {}
                Err(error) => return Err(error),
            }
        }
        proof.verdict = match self.get_trust().get_evidence(tree.log) {
            Some(evidence) => Verdict::Contested { ground, evidence: Box::new((*evidence).clone()) },
            None => Verdict::GroundFinal { ground, extension },
        };
        Ok(())
    }
}

fn replace_head(proof: &mut EntryProof, head: &RootSnapshot) -> Result<(), ClientError> {
    let log = proof.get_checkpoint().log;
    replace_record(proof, head.prove_record(log).ok_or(ClientError::UnknownCenter(log.center))?, head);
    Ok(())
}

/// `head` knows the committee of `record`.
fn replace_record(proof: &mut EntryProof, record: RecordProof, head: &RootSnapshot) {
    proof.root_record = record;
    proof.handovers = head.handovers.clone();
}

/// `inclusion` is the entry's path to the anchor in the record of `proof`.
fn set_root_final(proof: &mut EntryProof, inclusion: Vec<Hash>) {
    let anchor = proof.root_record.record.checkpoint;
    proof.tree_size = anchor.size;
    proof.root = anchor.root;
    proof.inclusion = inclusion;
    proof.verdict = Verdict::RootFinal {};
}

/// Rewrites a root-final proof against a witnessed header for `head`. Returns `None` unless the anchor of `head` covers
/// the entry and the validator holds that anchor.
async fn prove_against_head(channel: &Channel, witnessed: &EntryProof, head: &RootSnapshot) -> Option<EntryProof> {
    let anchor = head.state.get_record(witnessed.get_checkpoint().log)?.checkpoint;
    if witnessed.verdict.get_status() != EntryStatus::RootFinal || witnessed.index >= anchor.size {
        return None;
    }
    let (_, inclusion) = fetch_inclusion(channel, witnessed.index, &anchor).await.ok()?;
    let mut proof = witnessed.clone();
    replace_head(&mut proof, head).ok()?;
    set_root_final(&mut proof, inclusion);
    Some(proof)
}

/// Returns the leaf hash at `index` of `tree` and its inclusion proof, from the splits before and after that leaf.
async fn fetch_inclusion(channel: &Channel, index: u64, tree: &Checkpoint) -> Result<(Hash, Vec<Hash>), ClientError> {
    let (before, _) = fetch_prefix_proof(channel, index, tree).await?;
    let mut ranges = vec![before.prefix, before.suffix];
    if index + 1 < tree.size {
        let (after, _) = fetch_prefix_proof(channel, index + 1, tree).await?;
        ranges.extend([after.prefix, after.suffix]);
    }
    let source = RangeSource(ranges);
    let leaf_hash = source.get_subtree_hash(0, index).map_err(ClientError::from_invalid_answer)?;
    Ok((leaf_hash, prove_inclusion(&source, index, tree.size).map_err(ClientError::from_invalid_answer)?))
}

struct RangeSource(Vec<CompactRange>);

impl NodeSource for RangeSource {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        let mut subtrees = self.0.iter().flat_map(CompactRange::list_subtrees);
        let subtree = subtrees.find(|subtree| (subtree.0, subtree.1) == (level, index));
        subtree
            .map(|subtree| subtree.2)
            .ok_or_else(|| SourceError(format!("no subtree at level {level}, index {index}")))
    }
}
