//! Answers reads: an entry's status with its proof.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, MerkleError, PrefixProof, hash_leaf, prove_inclusion};
use orbital_protocol::*;
use std::sync::Arc;

/// What a validator has learned about its log from outside. Storing it lets a restart answer without a gateway.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootKnowledge {
    /// The newest verified head.
    pub snapshot: Arc<RootSnapshot>,
    /// The newest record of a final head whose anchor the local log holds.
    pub matching_record: Option<Arc<RecordProof>>,
    pub evidence: Option<Arc<ForkEvidence>>,
    /// The largest witnessed anchor, while it exceeds the anchor in `snapshot`.
    pub witnessed_anchor: Option<RootAnchor>,
    /// The largest witnessed anchor that the local log holds, while it exceeds that of `matching_record`.
    pub matching_witnessed_anchor: Option<RootAnchor>,
}

impl RootKnowledge {
    pub fn from_snapshot(snapshot: Arc<RootSnapshot>) -> Self {
        Self {
            snapshot,
            matching_record: None,
            evidence: None,
            witnessed_anchor: None,
            matching_witnessed_anchor: None,
        }
    }

    /// Lists the records whose anchors the local log holds, that of a final head first.
    pub(crate) fn list_matching_records(&self) -> impl Iterator<Item = &Arc<RecordProof>> {
        self.matching_record.iter().chain(self.matching_witnessed_anchor.as_ref().map(|anchor| &anchor.proof))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("index {index} is not below log size {size}")]
    NotFound { index: u64, size: u64 },
    #[error("entry {0} is pending: no receipt covers it yet")]
    Pending(u64),
    #[error("entry {0} is unavailable: this validator does not hold the branch that the root anchored")]
    Unavailable(u64),
    #[error("cannot read the log: {0}")]
    Storage(#[from] MerkleError),
}

/// An immutable view of a log's status at the root. It checks each Merkle path before it returns it.
#[derive(Debug)]
pub struct Prover {
    genesis_hash: Hash,
    pub(crate) knowledge: RootKnowledge,
    pub(crate) record: Arc<RecordProof>,
    pub(crate) validators: Hashed<ValidatorSet>,
    pub(crate) log_state: LogState,
}

/// An entry and its path in one tree.
struct Inclusion {
    checkpoint: Checkpoint,
    index: u64,
    leaf_bytes: Vec<u8>,
    path: Vec<Hash>,
}

impl Prover {
    /// Returns `None` if the snapshot does not know `log`.
    pub fn new(genesis_hash: Hash, log: LogId, knowledge: RootKnowledge) -> Option<Self> {
        let snapshot = &knowledge.snapshot;
        Some(Self {
            genesis_hash,
            record: Arc::new(snapshot.prove_record(log)?),
            validators: snapshot.state.registry.get_validators(log)?.clone(),
            log_state: snapshot.state.chain.logs.get(&log)?.clone(),
            knowledge,
        })
    }

    pub fn get_knowledge(&self) -> &RootKnowledge {
        &self.knowledge
    }

    /// Returns what the newest head says about the log.
    pub fn get_record(&self) -> &Arc<RecordProof> {
        &self.record
    }

    /// Returns the number of entries that the newest head or a witnessed block has made root-final.
    pub fn get_root_final_size(&self) -> u64 {
        let witnessed_size = self.knowledge.witnessed_anchor.as_ref().map_or(0, |anchor| anchor.get_size());
        witnessed_size.max(self.log_state.get_size())
    }

    /// Returns whether new entries may be acknowledged: the epoch is active and no fork is known.
    pub fn is_acknowledging(&self) -> bool {
        self.log_state.status.is_active() && self.knowledge.evidence.is_none()
    }

    /// Proves that `checkpoint` of the local log extends the root's anchor, which must not be larger.
    pub fn prove_extension(&self, view: &dyn LogView, checkpoint: &Checkpoint) -> Result<PrefixProof, MerkleError> {
        let anchor_size = self.log_state.get_size();
        let suffix = CompactRange::read(view, anchor_size, checkpoint.size)?;
        let proof = PrefixProof { prefix: self.log_state.frontier.clone(), suffix };
        proof.compute_prefix_root(anchor_size, checkpoint.size, checkpoint.root)?;
        Ok(proof)
    }

    /// Proves the entry at `index` of `view`, whose newest certificate is `certificate`.
    ///
    /// If `view` is a branch that was set aside, `winner` is the log that the root anchored, as far as it is known.
    pub fn prove_entry(
        &self,
        view: &dyn LogView,
        certificate: Option<&CheckpointCertificate>,
        winner: Option<&dyn LogView>,
        index: u64,
    ) -> Result<EntryProof, ReadError> {
        if index < self.get_root_final_size() {
            return self.prove_anchored_entry(view, certificate, winner, index);
        }
        let (inclusion, ground) = self.read_ground_final(view, certificate, index)?;
        let verdict = if !self.log_state.status.is_active() {
            Verdict::from_closed_log(&self.record.record, ground)
        } else if let Some(evidence) = &self.knowledge.evidence {
            Verdict::Contested { ground, evidence: Box::new((**evidence).clone()) }
        } else {
            let extension = discard_mismatch(self.prove_extension(view, &inclusion.checkpoint))?;
            Verdict::GroundFinal { ground, extension: extension.ok_or(ReadError::Unavailable(index))? }
        };
        Ok(self.assemble_proof(inclusion, verdict, &self.record))
    }

    fn prove_anchored_entry(
        &self,
        view: &dyn LogView,
        certificate: Option<&CheckpointCertificate>,
        winner: Option<&dyn LogView>,
        index: u64,
    ) -> Result<EntryProof, ReadError> {
        // A validator that lags behind the newest head still proves what an older head made final. A witnessed header
        // serves only if no final head does.
        let witnessed_record = self.knowledge.witnessed_anchor.as_ref().map(|anchor| &anchor.proof);
        for record in
            std::iter::once(&self.record).chain(self.knowledge.list_matching_records()).chain(witnessed_record)
        {
            let Some(anchored) = read_inclusion(winner.unwrap_or(view), record.record.checkpoint, index)? else {
                continue;
            };
            if winner.is_none() || index >= view.get_size() || read_leaf_bytes(view, index)? == anchored.leaf_bytes {
                return Ok(self.assemble_proof(anchored, Verdict::RootFinal {}, record));
            }
            let (inclusion, ground) = self.read_ground_final(view, certificate, index)?;
            let winner = Some(WinningLeaf { leaf_hash: hash_leaf(&anchored.leaf_bytes), inclusion: anchored.path });
            return Ok(self.assemble_proof(inclusion, Verdict::Orphaned { ground, winner }, record));
        }
        let contested = self.prove_contested_before_anchor(view, certificate, index)?;
        match contested {
            Some(proof) if winner.is_none() => Ok(proof),
            _ => Err(ReadError::Unavailable(index)),
        }
    }

    /// A validator stays on a losing branch until the epoch closes, and so lacks the winner's leaf. It proves the entry
    /// as contested under the last head that agreed with its log. A client completes the ruling from the winner's side.
    fn prove_contested_before_anchor(
        &self,
        view: &dyn LogView,
        certificate: Option<&CheckpointCertificate>,
        index: u64,
    ) -> Result<Option<EntryProof>, MerkleError> {
        let mut records = std::iter::once(&self.record).chain(&self.knowledge.matching_record);
        let record = records.find(|record| index >= record.record.checkpoint.size);
        let (Some(record), false) = (record, self.log_state.is_tail_orphaned()) else { return Ok(None) };
        let (inclusion, ground) = match self.read_ground_final(view, certificate, index) {
            Ok(certified) => certified,
            Err(ReadError::Storage(error)) => return Err(error),
            Err(_) => return Ok(None),
        };
        let verdict = match &self.knowledge.evidence {
            _ if record.record.is_tail_undecided() => Verdict::Undecided { ground },
            Some(evidence) => Verdict::Contested { ground, evidence: Box::new((**evidence).clone()) },
            None => return Ok(None),
        };
        Ok(Some(self.assemble_proof(inclusion, verdict, record)))
    }

    fn read_ground_final(
        &self,
        view: &dyn LogView,
        certificate: Option<&CheckpointCertificate>,
        index: u64,
    ) -> Result<(Inclusion, GroundCertificate), ReadError> {
        if index >= view.get_size() {
            return Err(ReadError::NotFound { index, size: view.get_size() });
        }
        let certificate = certificate.filter(|certificate| index < certificate.get_checkpoint().size);
        let certificate = certificate.ok_or(ReadError::Pending(index))?.clone();
        let inclusion =
            read_inclusion(view, *certificate.get_checkpoint(), index)?.ok_or(ReadError::Unavailable(index))?;
        Ok((inclusion, GroundCertificate { certificate, validators: self.validators.clone() }))
    }

    fn assemble_proof(&self, inclusion: Inclusion, verdict: Verdict, record: &RecordProof) -> EntryProof {
        let handovers = self.knowledge.snapshot.handovers.iter().take(record.head.header.committee_epoch as usize);
        EntryProof {
            format_version: PROOF_FORMAT_VERSION,
            genesis_hash: self.genesis_hash,
            leaf_bytes: inclusion.leaf_bytes,
            index: inclusion.index,
            tree_size: inclusion.checkpoint.size,
            root: inclusion.checkpoint.root,
            inclusion: inclusion.path,
            verdict,
            root_record: record.clone(),
            handovers: handovers.cloned().collect(),
        }
    }
}

fn read_leaf_bytes(view: &dyn LogView, index: u64) -> Result<Vec<u8>, MerkleError> {
    Ok(codec::encode(&view.read_leaf(index)?))
}

/// Returns `None` if `view` does not hold the tree of `checkpoint`, or that tree does not hold `index`.
fn read_inclusion(view: &dyn LogView, checkpoint: Checkpoint, index: u64) -> Result<Option<Inclusion>, MerkleError> {
    if index >= checkpoint.size || checkpoint.size > view.get_size() {
        return Ok(None);
    }
    let leaf_bytes = read_leaf_bytes(view, index)?;
    let path = prove_inclusion(view, index, checkpoint.size)?;
    let result = checkpoint.verify_inclusion(hash_leaf(&leaf_bytes), index, &path);
    discard_mismatch(result.map(|()| Inclusion { checkpoint, index, leaf_bytes, path }))
}

fn discard_mismatch<T>(result: Result<T, MerkleError>) -> Result<Option<T>, MerkleError> {
    match result {
        Err(MerkleError::RootMismatch { .. }) => Ok(None),
        other => other.map(Some),
    }
}
