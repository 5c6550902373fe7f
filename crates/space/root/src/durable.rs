//! What a replica keeps on disk.

use crate::{
    BlockError, SignedBlock, ViewCertificate,
    safety::{TailMarks, VoteState, WitnessMarks},
};
use borsh::{BorshDeserialize, BorshSerialize, io};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// One record that replaces the previous one. The driver stores it atomically, with a checksum.
///
/// It holds the blocks behind the last votes too: if every node lost them in a joint restart, no later block could
/// extend the locks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    pub(crate) chain: TwoPhaseState,
    pub(crate) fast_path: FastPathState,
    pub(crate) witness: WitnessState,
    pub(crate) tails: TailMarks,
}

/// The whole record of the first format.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TwoPhaseState {
    pub(crate) genesis_hash: Hash,
    pub(crate) node: NodeId,
    pub(crate) votes: VoteState,
    pub(crate) view: View,
    pub(crate) view_certificate: Option<Arc<ViewCertificate>>,
    pub(crate) snapshot: Arc<RootSnapshot>,
    /// Parents first.
    pub(crate) blocks: Vec<Arc<SignedBlock>>,
    pub(crate) prepare_certificate: Option<Arc<QuorumCertificate>>,
}

/// What release 10e8ad4 stored about its fast votes. It is only read: a new record has the default.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FastPathState {
    last_vote: Option<BlockId>,
    /// A fast certificate may exist for this block.
    pub lock: Option<BlockId>,
    last_endorsed: Option<BlockId>,
    endorsements: BTreeMap<BlockId, BlsSignature>,
    releases: BTreeMap<BlockId, Option<(BlockId, Bitmap, BlsSignature)>>,
}

/// It has its default value until the committee has witness votes, and is then not stored.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessState {
    pub marks: WitnessMarks,
    pub certificate: Option<QuorumCertificate>,
}

impl DurableState {
    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        &self.chain.snapshot
    }
}

/// What the driver stores, and finds on disk at a start.
#[derive(Debug, Clone, Default)]
pub enum StoredState {
    /// The disk is empty or corrupt, so the node may have voted and forgotten it. A satellite must rejoin.
    #[default]
    Lost,
    /// The record that provisioning wrote: this key has never signed.
    Provisioned,
    Restored(Arc<DurableState>),
}

impl StoredState {
    /// Returns whether the record was written during a rejoin.
    pub fn is_rejoining(&self) -> bool {
        matches!(self, Self::Restored(state) if state.chain.votes.is_rejoining)
    }

    /// Returns whether release 10e8ad4 has stored a fast lock above the final head. A replica would have to rejoin.
    pub fn has_fast_lock(&self) -> bool {
        let Self::Restored(state) = self else { return false };
        let head_position = state.chain.snapshot.head.header.get_position();
        state.fast_path.lock.is_some_and(|lock| (lock.committee_epoch, lock.height) > head_position)
    }
}

/// The disk format of [`StoredState`]. The order of the variants is part of it.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredRecord<Chain, FastPath, Witness, Whole> {
    Lost,
    Provisioned,
    WithoutFastPath(Chain),
    WithFastPath(Chain, FastPath),
    WithWitnessState(Chain, FastPath, Witness),
    WithTailMarks(Whole),
}

impl BorshSerialize for StoredState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let record = match self {
            Self::Lost => StoredRecord::Lost,
            Self::Provisioned => StoredRecord::Provisioned,
            Self::Restored(state) if state.tails != TailMarks::default() => StoredRecord::WithTailMarks(state),
            Self::Restored(state) if state.witness != WitnessState::default() => {
                StoredRecord::WithWitnessState(&state.chain, &state.fast_path, &state.witness)
            }
            Self::Restored(state) if state.fast_path == FastPathState::default() => {
                StoredRecord::WithoutFastPath(&state.chain)
            }
            Self::Restored(state) => StoredRecord::WithFastPath(&state.chain, &state.fast_path),
        };
        record.serialize(writer)
    }
}

impl BorshDeserialize for StoredState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let restore_state = |chain, fast_path, witness| {
            Self::Restored(Arc::new(DurableState { chain, fast_path, witness, tails: TailMarks::default() }))
        };
        Ok(match StoredRecord::deserialize_reader(reader)? {
            StoredRecord::Lost => Self::Lost,
            StoredRecord::Provisioned => Self::Provisioned,
            StoredRecord::WithoutFastPath(chain) => {
                restore_state(chain, FastPathState::default(), WitnessState::default())
            }
            StoredRecord::WithFastPath(chain, fast_path) => restore_state(chain, fast_path, WitnessState::default()),
            StoredRecord::WithWitnessState(chain, fast_path, witness) => restore_state(chain, fast_path, witness),
            StoredRecord::WithTailMarks(state) => Self::Restored(state),
        })
    }
}

/// Why a stored state is unusable. The replica then starts as after [`StoredState::Lost`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    #[error("stored state belongs to node {node} of genesis {genesis_hash}")]
    WrongOwner { node: NodeId, genesis_hash: Hash },
    #[error("stored state lacks block {0}")]
    MissingBlock(Hash),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Block(#[from] BlockError),
}
