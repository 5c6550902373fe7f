//! The state that the root chain agrees on, and the items that change it.

use crate::{
    codec::{self, Statement},
    derive::*,
    extension::EXTENSION_MARKER,
    *,
};
use borsh::io;
use orbital_merkle::{CompactRange, MemoryTree, MerkleError, hash_leaf};
use std::collections::BTreeMap;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum EpochStatus {
    #[default]
    Open,
    /// Governance has opened the next epoch. This one waits for the anchor of its closing entry.
    Closing,
    Closed,
    /// Closed by evidence.
    Forked {
        culprits: Vec<ValidatorId>,
    },
}

impl EpochStatus {
    /// Returns whether further entries can become root-final.
    pub fn is_active(&self) -> bool {
        matches!(self, Self::Open | Self::Closing)
    }
}

/// What the root knows about one log.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogState {
    pub status: EpochStatus,
    /// The last anchor's tree. Empty before the first anchor.
    pub frontier: CompactRange,
    /// The last anchor's certificate, from which a validator on another branch builds evidence.
    pub certificate: Option<AnchorCertificate>,
    pub dispute: Dispute,
    /// A block has held an [`Endorsement`] of the last anchor, and no claims since.
    pub is_endorsed: bool,
}

impl LogState {
    pub fn get_size(&self) -> u64 {
        self.frontier.get_end()
    }

    pub fn get_checkpoint(&self, log: LogId) -> Checkpoint {
        match &self.certificate {
            Some(certificate) => certificate.statement.checkpoint,
            None => Checkpoint { log, size: 0, root: Hash::compute(&[]) },
        }
    }

    /// Returns the anchor that a witness vote for a block with this state cosigns and locks, endorsed or not.
    pub fn get_cosigned_certificate(&self) -> Option<&AnchorCertificate> {
        self.certificate.as_ref().filter(|_| self.dispute == Dispute::Undisputed)
    }

    /// Returns the anchor that a witness certificate of `committee` for a block with this state makes root-final.
    pub fn get_witnessed_certificate(&self, committee: &Committee) -> Option<&AnchorCertificate> {
        self.get_cosigned_certificate().filter(|_| committee.can_witness_anchor(self.is_endorsed))
    }

    pub fn is_disputed(&self) -> bool {
        self.dispute.get_status() == DisputeStatus::Disputed
    }

    /// Returns whether the log is closed, and entries beyond its checkpoint may nevertheless be root-final.
    pub fn is_tail_undecided(&self) -> bool {
        !self.status.is_active() && self.is_disputed()
    }

    /// Returns whether no entry beyond the checkpoint is or will be root-final.
    pub fn is_tail_orphaned(&self) -> bool {
        !self.status.is_active() && !self.is_disputed()
    }

    pub(crate) fn compute_anchored_state(&self, anchor: &Anchor) -> Result<Self, StateError> {
        let Checkpoint { log, size, .. } = *anchor.get_checkpoint();
        let status = match (&self.status, anchor.certificate.statement.is_closing) {
            (EpochStatus::Closed | EpochStatus::Forked { .. }, _) => return Err(StateError::EpochClosed(log)),
            (EpochStatus::Open, true) => return Err(StateError::UnexpectedClosing(log)),
            (EpochStatus::Closing, true) => EpochStatus::Closed,
            (status, false) => status.clone(),
        };
        if self.is_disputed() {
            return Err(DisputeError::Disputed(log).into());
        }
        if size <= self.get_size() {
            return Err(StateError::StaleAnchor { log, size, anchored_size: self.get_size() });
        }
        Ok(Self {
            status,
            frontier: anchor.extend_frontier(&self.frontier)?,
            certificate: Some(anchor.certificate.clone()),
            dispute: Dispute::Undisputed,
            is_endorsed: false,
        })
    }
}

/// What follows [`EXTENSION_MARKER`] before an endorsed log or record, in place of the tag of a dispute.
const ENDORSED_TAG: u8 = 0x80;

/// The dispute of a log or record, and its flag `is_endorsed`. Only an undisputed one has the flag.
#[derive(Default, PartialEq)]
struct LogExtension<T>(T, bool);

fn write_log_extension<T: BorshSerialize + Default + PartialEq>(
    dispute: &T,
    is_endorsed: bool,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if !extension::is_default(dispute) {
        return BorshSerialize::serialize(&(EXTENSION_MARKER, dispute), writer);
    }
    if is_endorsed {
        return BorshSerialize::serialize(&(EXTENSION_MARKER, ENDORSED_TAG), writer);
    }
    Ok(())
}

impl<T: BorshDeserialize + Default> BorshDeserialize for LogExtension<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            ENDORSED_TAG => Ok(Self(T::default(), true)),
            tag => Ok(Self(T::deserialize_reader(&mut io::Read::chain(&[tag][..], reader))?, false)),
        }
    }
}

/// A log without a dispute or an endorsement has the encoding of the first format. Otherwise, a [`LogExtension`] precedes it.
impl BorshSerialize for LogState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { status, frontier, certificate, dispute, is_endorsed } = self;
        write_log_extension(dispute, *is_endorsed, writer)?;
        BorshSerialize::serialize(&(status, frontier, certificate), writer)
    }
}

impl BorshDeserialize for LogState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (LogExtension(dispute, is_endorsed), mut reader) = extension::read_extension(reader, "log state")?;
        let (status, frontier, certificate) = BorshDeserialize::deserialize_reader(&mut reader)?;
        Ok(Self { status, frontier, certificate, dispute, is_endorsed })
    }
}

/// The root's verdict on one log: a leaf of [`StateDigest::records_root`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochRecord {
    /// The last anchor.
    pub checkpoint: Checkpoint,
    pub status: EpochStatus,
    pub validators_hash: Hash,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    pub dispute: DisputeStatus,
    /// See [`LogState::is_endorsed`].
    #[serde(default, skip_serializing_if = "extension::is_default")]
    pub is_endorsed: bool,
}

impl EpochRecord {
    pub fn compute_leaf_hash(&self) -> Hash {
        hash_leaf(&codec::encode(self))
    }

    pub fn is_disputed(&self) -> bool {
        self.dispute == DisputeStatus::Disputed
    }

    /// See [`LogState::is_tail_undecided`].
    pub fn is_tail_undecided(&self) -> bool {
        !self.status.is_active() && self.is_disputed()
    }

    /// See [`LogState::is_tail_orphaned`]. Only a final head proves it.
    pub fn is_tail_orphaned(&self) -> bool {
        !self.status.is_active() && !self.is_disputed()
    }
}

/// It is extended in the same way as [`LogState`].
impl BorshSerialize for EpochRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { checkpoint, status, validators_hash, dispute, is_endorsed } = self;
        write_log_extension(dispute, *is_endorsed, writer)?;
        BorshSerialize::serialize(&(checkpoint, status, validators_hash), writer)
    }
}

impl BorshDeserialize for EpochRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (LogExtension(dispute, is_endorsed), mut reader) = extension::read_extension(reader, "epoch record")?;
        let (checkpoint, status, validators_hash) = BorshDeserialize::deserialize_reader(&mut reader)?;
        Ok(Self { checkpoint, status, validators_hash, dispute, is_endorsed })
    }
}

/// The part of the root state that changes without governance.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    /// Every log that ever existed.
    pub logs: BTreeMap<LogId, LogState>,
    /// The last rejoin of each satellite that has rejoined.
    pub rejoins: BTreeMap<NodeId, RejoinRequest>,
    /// The frontier of the tree over the hashes of all earlier blocks.
    pub history: CompactRange,
}

/// The state after a block. Each `apply_*` method leaves it unchanged on failure.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootState {
    pub registry: Hashed<Registry>,
    pub chain: ChainState,
}

/// The commitments to a [`RootState`] that a header carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateDigest {
    /// The committee that votes from now on.
    pub committee_hash: Hash,
    /// The RFC 6962 root over the hashes of all earlier blocks.
    pub history_root: Hash,
    /// The RFC 6962 root over the [`EpochRecord`]s, in order of log.
    pub records_root: Hash,
    pub record_count: u32,
    /// Covers the whole state.
    pub state_hash: Hash,
}

/// A satellite's request to vote again after it lost its disk. In a fleet with a fast quorum, a gateway of release
/// 10e8ad4 signs one after each start.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RejoinRequest {
    pub satellite: NodeId,
    pub previous_incarnation: u32,
    /// Fresh, so that the block that holds the request is newer than the loss.
    pub nonce: [u8; 16],
}

impl Statement for RejoinRequest {
    const DOMAIN: &'static str = "orbital/1/rejoin";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRejoin {
    pub request: RejoinRequest,
    pub signature: Ed25519Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("{0} is unknown")]
    UnknownLog(LogId),
    #[error("{0} is closed")]
    EpochClosed(LogId),
    #[error("anchor of {log} has size {size}, expected more than {anchored_size}")]
    StaleAnchor { log: LogId, size: u64, anchored_size: u64 },
    #[error("anchor closes {0}, whose validators have not been replaced")]
    UnexpectedClosing(LogId),
    #[error("satellite {0} is not in the committee")]
    UnknownSatellite(NodeId),
    #[error("rejoin names previous_incarnation {incarnation}, expected {expected_incarnation}")]
    WrongIncarnation { incarnation: u32, expected_incarnation: u32 },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Merkle(#[from] MerkleError),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error(transparent)]
    Governance(#[from] GovernanceError),
    #[error(transparent)]
    Dispute(#[from] DisputeError),
    #[error(transparent)]
    Endorsement(#[from] EndorsementError),
    #[error(transparent)]
    Unconfirmed(#[from] UnconfirmedOperation),
    #[error("satellite {0} has not signed with the key that the operation gives it")]
    UnprovenKey(NodeId),
}

impl RootState {
    /// Returns the height of the block that has this state.
    pub fn get_height(&self) -> u64 {
        self.chain.history.get_end()
    }

    pub fn get_incarnation(&self, satellite: NodeId) -> u32 {
        self.chain.rejoins.get(&satellite).map_or(0, |rejoin| rejoin.previous_incarnation + 1)
    }

    /// Returns the validators of `log` if its entries can still become root-final.
    pub fn get_active_validators(&self, log: LogId) -> Option<&Hashed<ValidatorSet>> {
        self.chain.logs.get(&log).filter(|state| state.status.is_active())?;
        self.registry.get_validators(log)
    }

    pub fn get_record(&self, log: LogId) -> Option<EpochRecord> {
        let state = self.chain.logs.get(&log)?;
        let validators_hash = self.registry.get_validators(log)?.get_hash();
        Some(EpochRecord {
            checkpoint: state.get_checkpoint(log),
            status: state.status.clone(),
            validators_hash,
            dispute: state.dispute.get_status(),
            is_endorsed: state.is_endorsed,
        })
    }

    /// Returns 0 for an unknown log.
    pub fn get_log_size(&self, log: LogId) -> u64 {
        self.chain.logs.get(&log).map_or(0, LogState::get_size)
    }

    /// Proves the record of `log` under `head`, which must have this state.
    pub(crate) fn prove_record(&self, head: &CertifiedHeader, log: LogId) -> Option<RecordProof> {
        let tree = self.build_record_tree();
        let index = self.chain.logs.range(..log).count() as u64;
        Some(RecordProof {
            head: head.clone(),
            record: self.get_record(log)?,
            record_index: index.try_into().ok()?,
            record_inclusion: orbital_merkle::prove_inclusion(&tree, index, tree.get_size()).ok()?,
        })
    }

    pub fn compute_digest(&self) -> StateDigest {
        let records = self.build_record_tree();
        StateDigest {
            committee_hash: self.registry.committee.get_hash(),
            // Only a forged state has a history that is no frontier, and `state_hash` exposes it.
            history_root: self.chain.history.compute_root().unwrap_or_default(),
            records_root: records.compute_root(),
            record_count: records.get_size().try_into().expect("the encoding limits maps to u32::MAX entries"),
            state_hash: codec::hash_value("orbital/1/state", &(self.registry.get_hash(), &self.chain)),
        }
    }

    fn build_record_tree(&self) -> MemoryTree {
        self.chain.logs.keys().filter_map(|&log| Some(self.get_record(log)?.compute_leaf_hash())).collect()
    }

    /// Starts the state of a child of the block with `parent_hash`.
    pub fn begin_block(&mut self, parent_hash: Hash) {
        self.chain.history.append_leaf(hash_leaf(&parent_hash.0));
    }

    pub fn apply_anchor(&mut self, context: &CryptoContext, anchor: &Anchor) -> Result<(), StateError> {
        let log = anchor.get_checkpoint().log;
        let (state, validators) = self.get_log(log)?;
        let next = state.compute_anchored_state(anchor)?;
        anchor.certificate.verify(context, validators)?;
        self.chain.logs.insert(log, next);
        Ok(())
    }

    /// Like [`Self::apply_anchor`], for an anchor whose certificate the caller has verified.
    pub fn apply_verified_anchor(&mut self, anchor: &Anchor) -> Result<(), StateError> {
        let log = anchor.get_checkpoint().log;
        let next = self.get_log(log)?.0.compute_anchored_state(anchor)?;
        self.chain.logs.insert(log, next);
        Ok(())
    }

    /// Closes the forked epoch at its last anchor.
    pub fn apply_evidence(&mut self, context: &CryptoContext, evidence: &ForkEvidence) -> Result<(), StateError> {
        let log = evidence.get_log();
        let (state, validators) = self.get_log(log)?;
        if matches!(state.status, EpochStatus::Forked { .. }) {
            return Err(StateError::EpochClosed(log));
        }
        let status = EpochStatus::Forked { culprits: evidence.verify(context, validators)? };
        self.chain.logs.insert(log, LogState { status, ..state.clone() });
        Ok(())
    }

    pub fn apply_governance(
        &mut self,
        context: &CryptoContext,
        governance: &SignedGovernance,
    ) -> Result<(), StateError> {
        governance.verify(context, &self.registry.governance_keys)?;
        let mut next = governance.operation.consume(&*context.scheme, self, self.get_height())?;
        // The next committee holds no locks. The operation stays pending, so this is no `GovernanceError`.
        if next.registry.committee != self.registry.committee
            && let Some((log, _)) = next.list_active_disputes().next()
        {
            return Err(DisputeError::CommitteeChange(log).into());
        }
        next.update_endorsers();
        *self = next;
        Ok(())
    }

    pub fn apply_rejoin(&mut self, context: &CryptoContext, rejoin: &SignedRejoin) -> Result<(), StateError> {
        let RejoinRequest { satellite, previous_incarnation: incarnation, .. } = rejoin.request;
        let keys = match self.registry.committee.finality {
            FinalityMode::Fast(_) => self.registry.get_node_keys(satellite),
            _ => self.registry.get_satellite_keys(satellite),
        };
        let keys = keys.ok_or(StateError::UnknownSatellite(satellite))?;
        let expected_incarnation = self.get_incarnation(satellite);
        if incarnation != expected_incarnation {
            return Err(StateError::WrongIncarnation { incarnation, expected_incarnation });
        }
        // A member whose new keys are not on board regains its vote with the previous ones.
        let voting_keys = self.registry.committee.get_keys(satellite).filter(|voting_keys| *voting_keys != keys);
        let is_signer = |keys: &NodeKeys| context.verify_ed25519(&keys.ed25519, &rejoin.request, &rejoin.signature);
        if !is_signer(keys) && !voting_keys.is_some_and(is_signer) {
            return Err(CertificateError::InvalidSignature.into());
        }
        self.chain.rejoins.insert(satellite, rejoin.request.clone());
        Ok(())
    }

    pub(crate) fn get_log(&self, log: LogId) -> Result<(&LogState, &Hashed<ValidatorSet>), StateError> {
        self.chain.logs.get(&log).zip(self.registry.get_validators(log)).ok_or(StateError::UnknownLog(log))
    }
}
