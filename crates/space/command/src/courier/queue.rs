//! The order in which one session sends bundles, reports and proofs.
//!
//! Items go in rounds, and within a round by [`Rank`]. Each signer gets one message per rank and round, so an operator
//! or satellite that floods delays the others by one round at most.

use super::Tag;
use super::bundles::Priority;
use super::report::{Report, ReportProof};
use crate::gate::get_order;
use orbital_protocol::{CommandBundle, CommandId, NodeId, PrincipalId, SignedGovernance, codec};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

const BUNDLES_PER_ROUND: usize = 8;
const REPORTS_PER_ROUND: usize = 8;
const PROOFS_PER_ROUND: usize = 8;
pub const KEY_OPERATIONS_PER_ROUND: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    DirectCancellation,
    CarriedCancellation,
    KeyOperation,
    DirectBundle(Priority),
    OwnReport,
    CarriedBundle(Priority),
    CarriedReport,
    DirectProof,
    CarriedProof,
}

impl Rank {
    /// Returns whether the item is neither for the peer nor from this node.
    pub fn is_carriage(self) -> bool {
        matches!(self, Self::CarriedCancellation | Self::CarriedBundle(_) | Self::CarriedReport | Self::CarriedProof)
    }
}

pub enum Item {
    Bundle { command: CommandId, tag: Tag, operator: PrincipalId, bundle: Arc<CommandBundle> },
    Report { report: Arc<Report>, lifetime_ms: u64 },
    Proof(Arc<ReportProof>),
    KeyOperation { tag: Tag, signed: SignedGovernance },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Signer {
    Operator(PrincipalId),
    Satellite(NodeId),
    Governance,
}

impl Item {
    fn get_signer(&self) -> Signer {
        match self {
            Self::Bundle { operator, .. } => Signer::Operator(*operator),
            Self::Report { report, .. } => Signer::Satellite(report.get_satellite()),
            Self::Proof(proof) => Signer::Satellite(proof.inclusion.satellite),
            Self::KeyOperation { .. } => Signer::Governance,
        }
    }

    fn get_command_target(&self) -> Option<NodeId> {
        let Self::Bundle { bundle, .. } = self else { return None };
        Some(get_order(bundle).satellite)
    }

    fn get_round_size(&self) -> usize {
        match self {
            Self::Bundle { .. } => BUNDLES_PER_ROUND,
            Self::Report { .. } => REPORTS_PER_ROUND,
            Self::Proof(_) => PROOFS_PER_ROUND,
            Self::KeyOperation { .. } => KEY_OPERATIONS_PER_ROUND,
        }
    }

    /// Bundles or proofs share a message only if they share their finality proof.
    fn can_share_message(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Bundle { bundle, .. }, Self::Bundle { bundle: other, .. }) => bundle.finality == other.finality,
            (Self::Report { .. }, Self::Report { .. }) | (Self::KeyOperation { .. }, Self::KeyOperation { .. }) => true,
            (Self::Proof(proof), Self::Proof(other)) => proof.record == other.record,
            _ => false,
        }
    }
}

#[derive(Default)]
pub struct SendQueue {
    /// With their round and rank, in that order.
    items: VecDeque<((usize, Rank), Item)>,
    sent_counts: BTreeMap<(Rank, Signer), usize>,
}

impl SendQueue {
    /// Replaces the content. Items of one signer and rank keep their order.
    pub fn set_items(&mut self, items: Vec<(Rank, Item)>) {
        let mut counts = self.sent_counts.clone();
        let assign_round = |(rank, item): (Rank, Item)| {
            let count = counts.entry((rank, item.get_signer())).or_default();
            *count += 1;
            (((*count - 1) / item.get_round_size(), rank), item)
        };
        self.items = items.into_iter().map(assign_round).collect();
        self.items.make_contiguous().sort_by_key(|(order, _)| *order);
    }

    /// Makes the next [`Self::set_items`] start at the first round.
    pub fn reset_rounds(&mut self) {
        self.sent_counts.clear();
    }

    pub fn retain_ranks(&mut self, is_retained: impl Fn(Rank) -> bool) {
        self.items.retain(|((_, rank), _)| is_retained(*rank));
    }

    /// Keeps only the first round of the items of `rank`.
    pub fn remove_later_rounds(&mut self, rank: Rank) {
        self.items.retain(|((round, item_rank), _)| *round == 0 || *item_rank != rank);
    }

    /// Returns about how many bytes the items have that are not carriage.
    pub fn count_direct_bytes(&self) -> usize {
        let get_size = |item: &Item| match item {
            Item::Bundle { bundle, .. } => codec::get_encoded_size(bundle),
            Item::Report { report, .. } => codec::get_encoded_size(report),
            Item::Proof(proof) => codec::get_encoded_size(&(&proof.record, &proof.inclusion)),
            Item::KeyOperation { signed, .. } => codec::get_encoded_size(signed),
        };
        self.items.iter().filter(|((_, rank), _)| !rank.is_carriage()).map(|(_, item)| get_size(item)).sum()
    }

    pub fn is_in_first_round(&self) -> bool {
        self.items.front().is_some_and(|((round, _), _)| *round == 0)
    }

    pub fn has_urgent_cancellation(&self) -> bool {
        self.items.front().is_some_and(|(order, _)| *order <= (0, Rank::CarriedCancellation))
    }

    /// Counts since the last [`Self::reset_rounds`].
    pub fn count_sent_cancellations(&self) -> usize {
        self.sent_counts
            .iter()
            .filter(|((rank, _), _)| *rank <= Rank::CarriedCancellation)
            .map(|(_, count)| count)
            .sum()
    }

    /// Takes the first item, and those of its round and rank that fit in the same message. No command overtakes another
    /// for its target, which starts a due command on arrival.
    pub fn pop_batch(&mut self) -> Option<(Rank, Vec<Item>)> {
        let (order, first) = self.items.pop_front()?;
        let mut batch = vec![first];
        let mut index = 0;
        let mut skipped_targets = BTreeSet::new();
        while batch.len() < batch[0].get_round_size()
            && let Some((_, item)) = self.items.get(index).filter(|(other_order, _)| *other_order == order)
        {
            let target = item.get_command_target();
            if batch[0].can_share_message(item) && target.is_none_or(|target| !skipped_targets.contains(&target)) {
                batch.extend(self.items.remove(index).map(|(_, item)| item));
            } else {
                skipped_targets.extend(target);
                index += 1;
            }
        }
        batch.iter().for_each(|item| *self.sent_counts.entry((order.1, item.get_signer())).or_default() += 1);
        Some((order.1, batch))
    }
}
