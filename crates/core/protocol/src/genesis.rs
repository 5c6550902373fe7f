//! The trust root of a fleet.

use crate::{
    codec::{self, DecodeError, Statement},
    derive::*,
    *,
};
use orbital_merkle::CompactRange;
use std::{collections::BTreeMap, sync::Arc, thread};

pub const GENESIS_FORMAT_VERSION: u32 = 1;
const MIN_KEYS_PER_THREAD: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format_version: u32,
    /// The Unix time of mission time 0.
    pub mission_start_unix_ms: u64,
    pub registry: Hashed<Registry>,
}

impl Statement for Genesis {
    const DOMAIN: &'static str = "orbital/1/genesis";
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis must have committee epoch 0, no candidate and exactly one validator set per center")]
    InvalidEpoch,
    #[error("genesis must not have the extension `governance`, which records past operations")]
    UnexpectedHistory,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Endorsers(#[from] EndorsersError),
    #[error(transparent)]
    Registry(#[from] RegistryError),
}

impl Genesis {
    /// Parses a genesis file and verifies every key in it.
    pub fn from_json(text: &str, scheme: &dyn SignatureScheme) -> Result<Self, GenesisError> {
        let genesis: Self = codec::parse_versioned_json(GENESIS_FORMAT_VERSION, text)?;
        genesis.validate(scheme)?;
        Ok(genesis)
    }

    pub fn to_json(&self) -> String {
        codec::format_json(self)
    }

    pub fn validate(&self, scheme: &dyn SignatureScheme) -> Result<(), GenesisError> {
        let committee = &self.registry.committee;
        let first_committee = Committee::new(0, committee.finality, committee.members.clone());
        if **committee != first_committee || self.registry.centers.values().any(|center| center.epochs.len() != 1) {
            return Err(GenesisError::InvalidEpoch);
        }
        if self.registry.extensions.governance != GovernanceHistory::default() {
            return Err(GenesisError::UnexpectedHistory);
        }
        Endorsers::check_genesis(&self.registry)?;
        // Only after a failure is each key verified again, to name the invalid one.
        Ok(self.registry.validate(scheme, self.are_keys_valid(scheme).then_some(&*self.registry))?)
    }

    /// A proof of possession takes two pairings, so the keys of a large fleet are verified on all cores.
    fn are_keys_valid(&self, scheme: &dyn SignatureScheme) -> bool {
        let nodes = Vec::from_iter(self.registry.list_nodes().into_iter().map(|(_, keys)| keys));
        let thread_count = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| {
            let chunks = nodes.chunks(nodes.len().div_ceil(thread_count).max(MIN_KEYS_PER_THREAD));
            let threads = Vec::from_iter(
                chunks.map(|chunk| scope.spawn(|| chunk.iter().all(|keys| scheme.verify_node_keys(keys)))),
            );
            self.registry.list_client_keys().all(|(_, key)| scheme.verify_ed25519_key(key))
                && threads.into_iter().all(|thread| thread.join().expect("verification does not panic"))
        })
    }

    pub fn create_context(&self, scheme: Arc<dyn SignatureScheme>) -> CryptoContext {
        CryptoContext { genesis_hash: self.compute_hash(), scheme }
    }

    /// Returns the block at height 0 and its state.
    pub fn create_snapshot(&self) -> RootSnapshot {
        let logs =
            self.registry.centers.keys().map(|&center| (LogId { center, epoch: 0 }, LogState::default())).collect();
        let chain = ChainState { logs, rejoins: BTreeMap::new(), history: CompactRange::default() };
        let state = RootState { registry: self.registry.clone(), chain };
        let header = BlockHeader {
            committee_epoch: 0,
            view: View::default(),
            height: 0,
            parent_hash: Hash::default(),
            body_hash: self.compute_hash(),
            state: state.compute_digest(),
        };
        RootSnapshot::new(Vec::new(), CertifiedHeader { header, certificate: None }, state)
    }
}
