//! Records which steps of a dispute occur in a run, to show what the random seeds cover.

use orbital_protocol::{BlockId, Checkpoint, LogState, NodeId};
use orbital_root::{Item, Replica};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DisputeStep {
    Claims,
    Resolution,
    /// A disputed log was closed.
    UndecidedTail,
    /// That tail held entries that were root-final already.
    RootFinalTail,
    /// A quorum's denials have removed a claim.
    Ruling,
}

#[derive(Default)]
pub(crate) struct DisputeRecorder {
    pub steps: BTreeSet<DisputeStep>,
    /// The checkpoint that the attacker of a [`super::VoteSplit`] has made root-final.
    pub witnessed_checkpoint: Option<Checkpoint>,
    tips: BTreeMap<NodeId, BlockId>,
}

impl DisputeRecorder {
    pub fn record_chain(&mut self, satellite: NodeId, replica: &Replica) {
        let tip = replica.get_tip();
        if self.tips.insert(satellite, tip.id) == Some(tip.id) {
            return;
        }
        if tip.state.chain.logs.values().any(|state| state.is_tail_undecided()) {
            self.steps.insert(DisputeStep::UndecidedTail);
        }
        if let Some(Checkpoint { log, size, .. }) = self.witnessed_checkpoint
            && tip.state.chain.logs.get(&log).is_some_and(|state| state.is_tail_undecided() && state.get_size() < size)
        {
            self.steps.insert(DisputeStep::RootFinalTail);
        }
        // Every step starts from a claim or from evidence, and a recovery report builds certificates.
        let has_conflict = |state: &LogState| state.is_disputed() || !state.status.is_active();
        if !tip.state.chain.logs.values().any(has_conflict) {
            return;
        }
        let blocks = replica.create_recovery_report().blocks;
        self.steps.extend(blocks.iter().flat_map(|signed| &signed.block.items).filter_map(|item| match item {
            Item::Claims(_) => Some(DisputeStep::Claims),
            Item::Resolution(_) => Some(DisputeStep::Resolution),
            Item::PlainRuling(_) | Item::Ruling(_) => Some(DisputeStep::Ruling),
            _ => None,
        }));
    }
}
