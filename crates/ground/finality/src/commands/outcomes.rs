//! Ends open commands by their terminal outcomes, in the own log or in a later one.

use super::CommandTracker;
use crate::outcome_keys::OutcomeKeys;
use orbital_protocol::*;

/// How far the outcomes of another log have been applied to every open command.
#[derive(Default)]
pub(super) struct LaterLog {
    next_index: u64,
    outcome_keys: OutcomeKeys,
}

impl CommandTracker {
    pub(crate) fn is_open(&self, index: u64) -> bool {
        self.open.contains_key(&index)
    }

    /// Makes the next release cover every open command.
    pub(crate) fn reset_releases(&mut self) {
        self.open.values_mut().for_each(|command| command.released = None);
    }

    pub(crate) fn has_deliverable_command(&self) -> bool {
        self.shares.values().any(|share| !share.deliverable_indexes.is_empty())
    }

    /// Returns the index of `log` from which [`Self::add_later_leaves`] needs the control leaves.
    pub(crate) fn get_later_index(&self, log: LogId) -> u64 {
        self.later_logs.get(&log).map_or(0, |later_log| later_log.next_index)
    }

    pub(crate) fn add_later_leaves(
        &mut self,
        verifier: &RootVerifier,
        registry: &Registry,
        now: MissionTime,
        log: LogId,
        leaves: &[(u64, Leaf)],
    ) {
        let mut later_log = self.later_logs.remove(&log).unwrap_or_default();
        for (index, leaf) in leaves {
            later_log.next_index = index + 1;
            later_log.outcome_keys.add_leaf(verifier, registry, now, leaf);
            for ended_index in self.list_ended_indexes(verifier, registry, &later_log.outcome_keys, leaf) {
                self.remove_command(ended_index);
            }
        }
        self.later_logs.insert(log, later_log);
    }

    /// Lists the open commands that `leaf` ends. `outcome_keys` are those of its log.
    pub(super) fn list_ended_indexes(
        &self,
        verifier: &RootVerifier,
        registry: &Registry,
        outcome_keys: &OutcomeKeys,
        leaf: &Leaf,
    ) -> Vec<u64> {
        let mut indexes = Vec::new();
        let outcomes = leaf.entry.list_outcomes();
        for &Outcome { command: id, satellite, kind, .. } in
            outcomes.iter().filter(|outcome| outcome.kind.is_terminal())
        {
            let is_ended = |index: &u64| {
                let open = &self.open[index];
                // Another satellite's word must not stop the delivery.
                open.satellite == satellite && (open.is_cancellable || kind != OutcomeKind::Cancelled)
            };
            indexes
                .extend(self.indexes_by_id.range((id, 0)..=(id, u64::MAX)).map(|(_, index)| *index).filter(is_ended));
        }
        // The outcomes of an authentic link are all of its signer.
        let is_authentic =
            !indexes.is_empty() && outcome_keys.is_authentic(verifier, registry, outcomes[0].satellite, leaf);
        if is_authentic { indexes } else { Vec::new() }
    }
}
