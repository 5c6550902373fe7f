//! Verified outcomes, bounded per satellite.

use super::Tag;
use crate::HOUR_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Every node forwards an outcome for this long. Its signer offers it for longer.
const FORWARDING_PERIOD_MS: u64 = 48 * HOUR_MS;
/// How far a signer's clock may be ahead.
const MAX_CLOCK_LEAD_MS: u64 = 6 * HOUR_MS;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldOutcome {
    pub signed: Arc<SignedOutcome>,
    pub tag: Tag,
    pub received_at: MissionTime,
    /// On the signer only: the gateways that have listed this outcome.
    pub confirmed_by: BTreeSet<NodeId>,
}

/// Returns whether nodes other than the signer forward `outcome`.
pub fn is_circulating(now: MissionTime, outcome: &Outcome) -> bool {
    now.get_ms_since(outcome.time) <= FORWARDING_PERIOD_MS && outcome.time.get_ms_since(now) <= MAX_CLOCK_LEAD_MS
}

/// A command can have several outcomes: acceptance, the result, and a refusal by a later incarnation.
type OutcomeKey = (CommandId, OutcomeKind);

#[derive(Default)]
pub struct OutcomeStore {
    by_satellite: BTreeMap<NodeId, BTreeMap<OutcomeKey, HeldOutcome>>,
}

impl OutcomeStore {
    pub fn list_outcomes(&self) -> impl Iterator<Item = &HeldOutcome> {
        self.by_satellite.values().flat_map(BTreeMap::values)
    }

    pub fn list_signed_by(&mut self, satellite: NodeId) -> impl Iterator<Item = &mut HeldOutcome> {
        self.by_satellite.get_mut(&satellite).into_iter().flat_map(BTreeMap::values_mut)
    }

    pub fn has_outcome(&self, outcome: &Outcome) -> bool {
        let outcomes = self.by_satellite.get(&outcome.satellite);
        outcomes.is_some_and(|outcomes| outcomes.contains_key(&(outcome.command, outcome.kind)))
    }

    /// Returns a terminal kind if `satellite` has signed one for `command`, else `Accepted` if it has signed that.
    pub fn find_kind(&self, satellite: NodeId, command: CommandId) -> Option<OutcomeKind> {
        let keys = self.by_satellite.get(&satellite)?.range((command, OutcomeKind::Accepted)..).map(|(key, _)| key);
        keys.take_while(|key| key.0 == command).last().map(|key| key.1)
    }

    /// Keeps the newest `max_count` outcomes of the signer. Returns whether `held` is among them.
    pub fn insert_outcome(&mut self, held: HeldOutcome, max_count: usize) -> bool {
        let Outcome { command, kind, satellite, .. } = held.signed.outcome;
        let outcomes = self.by_satellite.entry(satellite).or_default();
        outcomes.insert((command, kind), held);
        if outcomes.len() > max_count
            && let Some((&oldest, _)) = outcomes.iter().min_by_key(|(_, held)| held.signed.outcome.time)
        {
            outcomes.remove(&oldest);
        }
        outcomes.contains_key(&(command, kind))
    }

    /// Returns whether anything was removed.
    pub fn retain_outcomes(&mut self, mut is_kept: impl FnMut(&HeldOutcome) -> bool) -> bool {
        let previous_count = self.list_outcomes().count();
        self.by_satellite.retain(|_, outcomes| {
            outcomes.retain(|_, held| is_kept(held));
            !outcomes.is_empty()
        });
        self.list_outcomes().count() < previous_count
    }
}
