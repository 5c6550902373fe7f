//! Decides whether a certified tree agrees with the root.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use orbital_merkle::{MerkleError, PrefixProof};
use orbital_protocol::ledger::{CertifiedTree, EntryLocation, Refusal, Request};
use orbital_protocol::{Checkpoint, CheckpointCertificate, Hash, LogId, RecordProof, RootSnapshot};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A tree that a quorum certified and that agrees with the session's largest root-final anchor.
#[derive(Clone, Debug)]
pub(crate) struct AcceptedTree {
    pub certificate: Arc<CheckpointCertificate>,
    pub root_final_size: u64,
    /// Entries below this index are at least ground-final. It is below the tree's size if the root has closed the
    /// epoch there, or if the log is contested from there on.
    pub final_size: u64,
    is_tail_orphaned: bool,
}

impl AcceptedTree {
    /// Fails unless every entry below `end_index` is final.
    pub fn check_final(&self, end_index: u64) -> Result<(), ClientError> {
        let log = self.certificate.get_checkpoint().log;
        match (end_index <= self.final_size, self.is_tail_orphaned) {
            (true, _) => Ok(()),
            (false, false) => Err(ClientError::Forked(log)),
            (false, true) => Err(ClientError::Orphaned(EntryLocation { log, index: end_index - 1 })),
        }
    }
}

impl Client {
    /// Returns whether `tree` extends `prefix`, by a proof from any validator or mirror that holds `tree`. With the root's
    /// anchor as `tree`, that is whether every entry under a receipt is root-final.
    pub async fn is_tree_prefix(&self, prefix: Checkpoint, tree: Checkpoint) -> Result<bool, ClientError> {
        if prefix.log != tree.log || prefix.size >= tree.size {
            return Ok(prefix == tree);
        }
        Ok(self.prove_prefix(prefix.size, tree).await?.1 == prefix.root)
    }

    /// Returns the verified split of `tree` at the smaller `prefix_size`, and the root of that prefix.
    pub async fn prove_prefix(&self, prefix_size: u64, tree: Checkpoint) -> Result<(PrefixProof, Hash), ClientError> {
        let fetch_proof = |channel: Arc<Channel>| async move { fetch_prefix_proof(&channel, prefix_size, &tree).await };
        let query = Query { asks_all: true, ..Query::new(tree.log, Agreement::One) };
        Ok(self.query_with_mirrors(query, fetch_proof, || true).await?.swap_remove(0))
    }

    /// Verifies a tree of `log` that arrived on `channel`. It sends a request only if the session and the
    /// validator know different root-final anchors.
    pub(crate) async fn accept_tree(
        &self,
        log: LogId,
        tree: &CertifiedTree,
        channel: &Channel,
    ) -> Result<AcceptedTree, ClientError> {
        let checkpoint = *tree.certificate.get_checkpoint();
        if checkpoint.log != log {
            return Err(ClientError::InvalidAnswer(format!(
                "the certificate is for {}, expected {log}",
                checkpoint.log
            )));
        }
        let server_anchor_size = tree.extension.as_ref().map_or(0, |proof| proof.prefix.get_end());
        let is_known = |head: &RootSnapshot| {
            head.state.chain.logs.contains_key(&log)
                && self.get_session().get_root_final_size(log) >= server_anchor_size
        };
        self.fetch_head_unless(channel, is_known).await?;
        let trust = self.get_trust();
        let verified = trust.verify_certificate(&tree.certificate)?;
        trust.sample_certificate(channel.key, &verified.certificate);

        let state = self.get_session().get_root_log(log).ok_or(ClientError::UnknownCenter(log.center))?;
        let anchor_size = state.get_size();
        if let Some(anchor) = &state.certificate
            && verified.consistent_anchor_size.load(Ordering::Relaxed) != anchor_size
        {
            let anchor = CheckpointCertificate::Anchor(anchor.clone());
            let extension = if server_anchor_size == anchor_size { tree.extension.as_ref() } else { None };
            self.compare_certificates(&anchor, &verified.certificate, extension, channel).await?;
            verified.consistent_anchor_size.store(anchor_size, Ordering::Relaxed);
        }
        let is_undisputed = state.status.is_active() && trust.get_evidence(log).is_none();
        let final_size = if is_undisputed { checkpoint.size } else { checkpoint.size.min(anchor_size) };
        Ok(AcceptedTree {
            certificate: verified.certificate.clone(),
            root_final_size: anchor_size,
            final_size,
            is_tail_orphaned: state.is_tail_orphaned(),
        })
    }

    /// Verifies that the tree of `certificate` was once the root's anchor. Root finality is never reverted, so it needs
    /// no comparison with the newest anchor, whose entries may be lost.
    pub(crate) async fn accept_older_anchor(
        &self,
        certificate: &CheckpointCertificate,
        root_record: &RecordProof,
        channel: &Channel,
    ) -> Result<AcceptedTree, ClientError> {
        let trust = self.get_trust();
        let anchor = root_record.record.checkpoint;
        if *certificate.get_checkpoint() != anchor {
            return Err(ClientError::from_invalid_answer("the root record is for another tree"));
        }
        self.fetch_root_of_record(channel, root_record).await?;
        root_record.verify_anchor(&trust.verifier).map_err(ClientError::from_invalid_answer)?;
        if !root_record.is_witnessed() {
            crate::trust::check_same_block(&trust.get_head(), &root_record.head.header)?;
        }
        let certificate = trust.verify_certificate(certificate)?.certificate.clone();
        Ok(AcceptedTree { certificate, root_final_size: anchor.size, final_size: anchor.size, is_tail_orphaned: false })
    }

    /// Checks that the smaller of two verified trees is a prefix of the larger one. If it is not, records the evidence
    /// and fails with [`ClientError::Forked`]. `extension`, if given, splits `second` at the size of `first`.
    pub(crate) async fn compare_certificates(
        &self,
        first: &CheckpointCertificate,
        second: &CheckpointCertificate,
        extension: Option<&PrefixProof>,
        channel: &Channel,
    ) -> Result<(), ClientError> {
        let is_first_smaller = first.get_checkpoint().size <= second.get_checkpoint().size;
        let (smaller, larger) = if is_first_smaller { (first, second) } else { (second, first) };
        let prefix = smaller.get_checkpoint();
        let tree = larger.get_checkpoint();
        let (proof, prefix_root) = match extension {
            _ if prefix.size == tree.size => (None, tree.root),
            Some(proof) if is_first_smaller => {
                let root = proof.compute_prefix_root(prefix.size, tree.size, tree.root);
                (Some(proof.clone()), root.map_err(ClientError::from_invalid_answer)?)
            }
            _ => {
                let (proof, root) = fetch_prefix_proof(channel, prefix.size, tree).await?;
                (Some(proof), root)
            }
        };
        if prefix_root == prefix.root {
            return Ok(());
        }
        self.get_trust().accept_conflict(smaller, larger, proof)?;
        Err(ClientError::Forked(tree.log))
    }
}

/// Returns the verified split of `tree` at `prefix_size`, and the root of that prefix.
pub(crate) async fn fetch_prefix_proof(
    channel: &Channel,
    prefix_size: u64,
    tree: &Checkpoint,
) -> Result<(PrefixProof, Hash), ClientError> {
    let request = Request::GetPrefixProof { log: tree.log, prefix_size, tree_size: tree.size };
    let proof = expect_response!(channel, request, PrefixProof);
    match proof.compute_prefix_root(prefix_size, tree.size, tree.root) {
        Ok(root) => Ok((proof, root)),
        // The request names only a size, so an honest validator on another branch of a fork answers for its own tree.
        Err(MerkleError::RootMismatch { .. }) => Err(Refusal::Unavailable.into()),
        Err(error) => Err(ClientError::from_invalid_answer(error)),
    }
}
