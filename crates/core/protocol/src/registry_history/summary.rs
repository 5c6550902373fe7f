//! Lets a process continue with a history that an earlier one has verified. The old registries are replayed only once a caller
//! reads one, which the report of a recent command does not.

use super::{LoggedOperation, RegistryHistory, RegistryVersion};
use crate::{derive::*, *};
use std::sync::{Arc, LazyLock};
use std::{fmt, ops::Deref};

/// A summary holds this many of the newest registries.
const STORED_REGISTRY_COUNT: usize = 4;

type DeferredHistory = LazyLock<RegistryHistory, Box<dyn FnOnce() -> RegistryHistory + Send>>;

/// A registry, which its first use may have to replay.
#[derive(Clone)]
pub struct LazyRegistry {
    hash: Hash,
    source: Source,
}

#[derive(Clone)]
enum Source {
    Value(Hashed<Registry>),
    /// With the index of the version.
    Replay(Arc<DeferredHistory>, usize),
}

impl From<Hashed<Registry>> for LazyRegistry {
    fn from(registry: Hashed<Registry>) -> Self {
        Self { hash: registry.get_hash(), source: Source::Value(registry) }
    }
}

impl Deref for LazyRegistry {
    type Target = Hashed<Registry>;

    fn deref(&self) -> &Hashed<Registry> {
        match &self.source {
            Source::Value(registry) => registry,
            Source::Replay(history, index) => &history.versions[*index].registry,
        }
    }
}

impl PartialEq for LazyRegistry {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for LazyRegistry {}

impl fmt::Debug for LazyRegistry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Registry({})", self.hash)
    }
}

/// A complete history. Nothing verifies it again, so store it with a checksum, and take it from no other party.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RegistrySummary {
    genesis_hash: Hash,
    /// The time and the content of the operation that led to each version after genesis, and the hash of its registry.
    steps: Vec<(MissionTime, SignedGovernance, Hash)>,
    newest_registries: Vec<Hashed<Registry>>,
    key_history: Arc<PrincipalKeyHistory>,
    replayed_chain: ChainState,
}

impl RegistryHistory {
    /// Returns `None` unless the history is complete, has no competing versions, and is longer than what a summary holds in full.
    pub fn create_summary(&self, genesis_hash: Hash) -> Option<RegistrySummary> {
        let first_stored_index = self.versions.len().checked_sub(STORED_REGISTRY_COUNT).filter(|index| *index > 0)?;
        let operation_count =
            self.get_head_registry().governance_sequence - self.versions[0].registry.governance_sequence;
        if !self.is_complete || self.versions.len() as u64 != operation_count + 1 {
            return None;
        }
        let create_step = |version: &RegistryVersion| {
            let LoggedOperation { logged_at, governance } = version.operation.clone()?;
            Some((logged_at, governance, version.registry.hash))
        };
        Some(RegistrySummary {
            genesis_hash,
            steps: self.versions[1..].iter().map(create_step).collect::<Option<_>>()?,
            newest_registries: self.versions[first_stored_index..]
                .iter()
                .map(|version| (*version.registry).clone())
                .collect(),
            key_history: self.key_history.clone(),
            replayed_chain: self.replayed_chain.clone(),
        })
    }

    /// Returns `None` if `summary` is of another genesis.
    pub fn from_summary(context: &CryptoContext, genesis: &Genesis, summary: RegistrySummary) -> Option<Self> {
        let RegistrySummary { genesis_hash, steps, newest_registries, key_history, replayed_chain } = summary;
        let head_registry = newest_registries.last().filter(|_| genesis_hash == context.genesis_hash)?.clone();
        let first_stored_index = (steps.len() + 1).checked_sub(newest_registries.len())?;
        let steps = Vec::from_iter(
            steps.into_iter().map(|(logged_at, governance, hash)| (LoggedOperation { logged_at, governance }, hash)),
        );
        let operations = Vec::from_iter(steps.iter().map(|(operation, _)| operation.clone()));
        let (context, replay_genesis) = (context.clone(), genesis.clone());
        let replay = move || Self::reconstruct(&context, &replay_genesis, &head_registry, operations);
        let deferred = Arc::new(DeferredHistory::new(Box::new(replay)));
        let registry = genesis.registry.clone().into();
        let mut versions = vec![RegistryVersion { registry, earliest_time: MissionTime::ZERO, operation: None }];
        for (index, (operation, hash)) in (1_usize..).zip(steps) {
            let source = match index.checked_sub(first_stored_index) {
                Some(offset) => Source::Value(newest_registries[offset].clone()),
                None => Source::Replay(deferred.clone(), index),
            };
            let earliest_time = versions[index - 1].earliest_time.max(operation.logged_at);
            versions.push(RegistryVersion {
                registry: LazyRegistry { hash, source },
                earliest_time,
                operation: Some(operation),
            });
        }
        Some(Self { versions, is_complete: true, key_history, replayed_chain })
    }
}
