//! Checks the authors' signatures of a branch. Validators that certify two branches can also invent entries, and a leaf
//! has no signature.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, count_voters};
use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_merkle::CompactRange;
use orbital_protocol::ledger::{Refusal, Request, SubmissionRange};
use orbital_protocol::{
    Checkpoint, Ed25519PublicKey, Entry, EpochStatus, Hash, LogId, RegistryHistory, SignedSubmission, codec,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Consecutive entries of a certified tree, of any status.
#[derive(Clone, Debug)]
pub struct SignedBranchBatch {
    /// Never empty. An entry is `None` unless some holder has its author's valid signature.
    pub entries: Vec<Option<Entry>>,
    /// The prefix of the tree that ends with the last entry.
    pub prefix: Checkpoint,
}

impl Client {
    /// Returns the registries under which a submission can have been valid, as far as their operations can be read.
    pub async fn collect_registries(&self) -> Arc<RegistryHistory> {
        self.fetch_registry_history(&self.list_centers()).await
    }

    /// Reads entries of `tree` from `start_index`. No proof covers a signature, so an invalid one is requested from
    /// every other holder too.
    pub async fn read_signed_entries(
        &self,
        tree: Checkpoint,
        start_index: u64,
        registries: &RegistryHistory,
    ) -> Result<SignedBranchBatch, ClientError> {
        let merged = &Mutex::new(None);
        let merge_answer = |channel: Arc<Channel>, _| async move {
            let range =
                expect_response!(channel, Request::ReadBranchSubmissions { tree, start_index }, BranchSubmissions);
            let answer = self.verify_submissions(range, tree, start_index, registries)?;
            let mut merged = merged.lock();
            let batch: &mut SignedBranchBatch = merged.get_or_insert_with(|| answer.clone());
            for (entry, other_entry) in batch.entries.iter_mut().zip(answer.entries) {
                *entry = entry.take().or(other_entry);
            }
            if batch.entries.iter().all(Option::is_some) { Ok(()) } else { Err(Refusal::Unavailable.into()) }
        };
        let result = self.query_holders(tree, start_index, merge_answer).await;
        let batch = merged.lock().take();
        batch.ok_or_else(|| result.expect_err("a successful attempt stores its batch"))
    }

    /// Returns whether an honest validator holds each of `submissions` in a branch of `log`: at that first index, and with
    /// that hash of its encoding. No proof covers a signature, so this takes equal answers from more than can be faulty.
    pub async fn confirm_branch_submissions(
        &self,
        log: LogId,
        submissions: &[(u64, Hash)],
    ) -> Result<bool, ClientError> {
        let trees = self.collect_certified_trees(log).await?.trees;
        let mut holders = BTreeMap::<Hash, BTreeSet<Ed25519PublicKey>>::new();
        for &(start_index, hash) in submissions {
            for &tree in trees.iter().filter(|tree| start_index < tree.size) {
                if holders.get(&hash).is_some_and(|keys| self.has_honest_validator(log, keys)) {
                    break;
                }
                let request = &Request::ReadBranchSubmissions { tree, start_index };
                let read_holder = |slot| {
                    self.limit_request(log.center, self.get_timeouts().request / 4, async move {
                        let channel = self.connect_holder(log, slot).await?;
                        Ok((channel.key, expect_response!(channel, request.clone(), BranchSubmissions).submissions))
                    })
                };
                for (key, held) in join_all(self.list_holders().map(read_holder)).await.into_iter().flatten() {
                    for (_, signed) in held {
                        holders.entry(Hash::compute(&codec::encode(&signed))).or_default().insert(key);
                    }
                }
            }
            if !holders.get(&hash).is_some_and(|keys| self.has_honest_validator(log, keys)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The culprits of the fork of `log` do not count.
    fn has_honest_validator(&self, log: LogId, keys: &BTreeSet<Ed25519PublicKey>) -> bool {
        let state = &self.get_session().get_head().state;
        let is_culprit = |key: &Ed25519PublicKey| {
            let number = state.registry.get_validators(log).and_then(|validators| validators.find_validator(key));
            let status = state.chain.logs.get(&log).map(|log| &log.status);
            matches!((status, number), (Some(EpochStatus::Forked { culprits }), Some(number)) if culprits.contains(&number))
        };
        state.registry.centers.values().flat_map(|center| &center.epochs).any(|validators| {
            count_voters(validators, keys.iter().filter(|key| !is_culprit(key)))
                >= Agreement::OneHonest.get_answer_count(validators)
        })
    }

    fn verify_submissions(
        &self,
        SubmissionRange { submissions, proof }: SubmissionRange,
        tree: Checkpoint,
        start_index: u64,
        registries: &RegistryHistory,
    ) -> Result<SignedBranchBatch, ClientError> {
        let first_index = proof.get_first_index();
        let mut leaf_hashes = Vec::new();
        for (time, signed) in &submissions {
            signed.submission.check_limits().map_err(ClientError::from_invalid_answer)?;
            leaf_hashes.extend(signed.submission.hash_leaves(*time));
        }
        leaf_hashes.truncate(tree.size.saturating_sub(first_index).try_into().unwrap_or(usize::MAX));
        let end_index = first_index + leaf_hashes.len() as u64;
        if !(first_index..end_index).contains(&start_index) {
            return Err(ClientError::from_invalid_answer("the submissions lack the requested entry"));
        }
        proof.verify(leaf_hashes.iter().copied(), tree.size, tree.root).map_err(ClientError::from_invalid_answer)?;
        let mut frontier: CompactRange = proof.before;
        leaf_hashes.iter().for_each(|leaf_hash| frontier.append_leaf(*leaf_hash));
        let root = frontier.compute_root().map_err(ClientError::from_invalid_answer)?;
        let mut entries = Vec::new();
        for (_, signed) in submissions {
            let is_valid = self.has_valid_signature(&signed, tree.log, registries);
            entries.extend(signed.submission.entries.into_iter().map(|entry| is_valid.then_some(entry)));
        }
        entries.truncate(leaf_hashes.len());
        entries.drain(..(start_index - first_index) as usize);
        Ok(SignedBranchBatch { entries, prefix: Checkpoint { log: tree.log, size: end_index, root } })
    }

    /// Any key counts under which the author has had the roles for the entries.
    fn has_valid_signature(&self, signed: &SignedSubmission, log: LogId, registries: &RegistryHistory) -> bool {
        let versions = registries.get_versions().iter();
        let keys = BTreeSet::from_iter(versions.filter_map(|version| signed.check_permissions(&version.registry).ok()));
        let context = self.get_session().get_context();
        let is_signed_by = |key| context.verify_ed25519(key, &signed.submission, &signed.signature);
        signed.submission.log == log && (signed.is_closing() || keys.into_iter().any(is_signed_by))
    }
}
