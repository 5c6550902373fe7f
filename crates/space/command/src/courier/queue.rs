//! The order in which one session sends cancellations, bundles, reports and proofs.
//!
//! Items go in rounds, and within a round by [`Rank`]. Each signer gets one message per rank and round, so an operator
//! or satellite that floods delays the others by one round at most.

use super::Tag;
use super::bundles::Priority;
use super::merged_proofs::MAX_MERGED_PROOF_COUNT;
use super::report::{Report, ReportProof};
use crate::gate::{get_command, get_order};
use orbital_protocol::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

const BUNDLES_PER_ROUND: usize = 8;
const WEIGHT_UNIT_BYTES: usize = 2048;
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

/// Orders the items of different satellites within one rank.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Position {
    /// Whether the bundle is flooded, its deadline, and its time and index in the ledger.
    Bundle(bool, MissionTime, MissionTime, u64),
    /// The recency, if that matters, whether the signer follows the wraparound of this pass, and the signer.
    Report(Option<Reverse<MissionTime>>, bool, NodeId),
    /// Whether none of its commands is on board, whether none is stored here, and its time of arrival.
    Cancellation(bool, bool, MissionTime),
    KeyOperation,
}

pub struct QueuedCommand {
    pub id: CommandId,
    pub tag: Tag,
    pub bundle: Arc<CommandBundle>,
}

pub enum Item {
    Cancellation {
        id: CommandId,
        tag: Tag,
        operator: PrincipalId,
        is_blocking: bool,
        size: usize,
        bundle: Arc<CommandBundle>,
    },
    /// One command, or several of one sequence in ledger order.
    Bundle {
        operator: PrincipalId,
        commands: Vec<QueuedCommand>,
    },
    Report {
        report: Arc<Report>,
        lifetime_ms: u64,
    },
    /// The outcome of `command`, which decides a command of `target`.
    Prerequisite {
        target: NodeId,
        command: CommandId,
        tag: Tag,
        report: Arc<Report>,
        lifetime_ms: u64,
    },
    Proof(Arc<ReportProof>),
    KeyOperation {
        tag: Tag,
        signed: SignedGovernance,
    },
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
            Self::Cancellation { operator, .. } | Self::Bundle { operator, .. } => Signer::Operator(*operator),
            Self::Report { report, .. } => Signer::Satellite(report.get_satellite()),
            Self::Prerequisite { target, .. } => Signer::Satellite(*target),
            Self::Proof(proof) => Signer::Satellite(proof.inclusion.satellite),
            Self::KeyOperation { .. } => Signer::Governance,
        }
    }

    /// A large cancellation or sequence takes several turns, so that it delays root traffic and other signers no more than
    /// small ones do.
    fn get_weight(&self) -> usize {
        match self {
            Self::Cancellation { size, .. } => size.div_ceil(WEIGHT_UNIT_BYTES),
            Self::Bundle { commands, .. } if commands.len() > 1 => {
                count_action_bytes(commands).div_ceil(WEIGHT_UNIT_BYTES)
            }
            _ => 1,
        }
    }

    fn get_round_size(&self) -> usize {
        match self {
            Self::Cancellation { .. } | Self::Bundle { .. } => BUNDLES_PER_ROUND,
            Self::Report { .. } | Self::Prerequisite { .. } => REPORTS_PER_ROUND,
            Self::Proof(proof) if proof.is_mergeable => MAX_MERGED_PROOF_COUNT,
            Self::Proof(_) => PROOFS_PER_ROUND,
            Self::KeyOperation { .. } => KEY_OPERATIONS_PER_ROUND,
        }
    }

    /// Bundles or proofs share a message only if they share their finality proof.
    fn can_share_message(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Bundle { commands, .. }, Self::Bundle { commands: others, .. }) => {
                matches!((&commands[..], &others[..]), ([command], [other]) if command.bundle.finality == other.bundle.finality)
            }
            // An entry has a message of its own, which release a96668e5 drops.
            (Self::Cancellation { bundle, .. }, Self::Cancellation { bundle: other, .. }) => {
                bundle.finality == other.finality
                    && [bundle, other].iter().all(|bundle| get_order(bundle).compute_cancelled_id().is_some())
            }
            (Self::Report { .. }, Self::Report { .. }) | (Self::KeyOperation { .. }, Self::KeyOperation { .. }) => true,
            (Self::Prerequisite { target, .. }, Self::Prerequisite { target: other, .. }) => target == other,
            (Self::Proof(proof), Self::Proof(other)) => proof.record == other.record,
            _ => false,
        }
    }
}

/// A sequence is split into items of about this size, which is that of one round of the largest commands.
const MAX_SEQUENCE_ITEM_BYTES: usize = BUNDLES_PER_ROUND * MAX_COMMAND_PACKET_BYTES;

/// About what `commands` add to a packed sequence.
fn count_action_bytes(commands: &[QueuedCommand]) -> usize {
    commands.iter().map(|command| codec::get_encoded_size(&get_order(&command.bundle).action)).sum()
}

/// Moves each command of a sequence into the first item of that sequence, if both have a receipt for one checkpoint or one root proof.
pub fn merge_sequences(items: impl Iterator<Item = (Rank, Position, Item)>) -> Vec<(Rank, Position, Item)> {
    let mut merged = Vec::<(Rank, Position, Item)>::new();
    let mut open_items = BTreeMap::<_, (usize, usize)>::new();
    for (rank, position, mut item) in items {
        if let Item::Bundle { commands, .. } = &mut item
            && let signed = get_command(&commands[0].bundle)
            && let (Some(_), Some(&(_, signature))) = (&signed.sequence, signed.signatures.first())
        {
            let bundle = &commands[0].bundle;
            let Checkpoint { log, root, .. } = *bundle.get_checkpoint();
            let key = (signature, signed.signatures.len(), log, root, bundle.get_receipt().is_some(), rank);
            let size = count_action_bytes(commands);
            if let Some((index, byte_count)) =
                open_items.get_mut(&key).filter(|(_, count)| count + size <= MAX_SEQUENCE_ITEM_BYTES)
                && let (.., Item::Bundle { commands: members, .. }) = &mut merged[*index]
            {
                let insertion_index = members.partition_point(|member| member.bundle.index < bundle.index);
                members.splice(insertion_index..insertion_index, commands.drain(..));
                *byte_count += size;
                continue;
            }
            open_items.insert(key, (merged.len(), size));
        }
        merged.push((rank, position, item));
    }
    merged
}

pub struct QueuedItem {
    /// The target of a command or cancellation, or the signer of a report. It is the peer for a key operation.
    pub satellite: NodeId,
    /// The item needs the barrier of `satellite`.
    pub is_guarded: bool,
    pub rank: Rank,
    pub position: Position,
    pub item: Item,
}

impl QueuedItem {
    /// A receiver discards a whole message for one barrier, which must not delay another satellite's data.
    fn can_share_message(&self, other: &Self) -> bool {
        self.item.can_share_message(&other.item)
            && (self.satellite == other.satellite || !(self.is_guarded || other.is_guarded))
    }
}

#[derive(Default)]
pub struct SendQueue {
    /// With their round, and in the order of round, rank and position.
    items: VecDeque<(usize, QueuedItem)>,
    sent_counts: BTreeMap<(Rank, Signer), usize>,
}

impl SendQueue {
    /// Replaces the items of the satellites for which `is_replaced` holds. Items with equal positions keep their order.
    pub fn replace_items(&mut self, is_replaced: impl Fn(NodeId) -> bool, new_items: Vec<QueuedItem>) {
        let previous_count = self.items.len();
        self.items.retain(|(_, queued)| !is_replaced(queued.satellite));
        if new_items.is_empty() && self.items.len() == previous_count {
            return;
        }
        self.items.extend(new_items.into_iter().map(|queued| (0, queued)));
        let items = self.items.make_contiguous();
        items.sort_by_key(|(_, queued)| queued.position);
        let mut counts = self.sent_counts.clone();
        for (round, queued) in items.iter_mut() {
            let count = counts.entry((queued.rank, queued.item.get_signer())).or_default();
            *round = *count / queued.item.get_round_size();
            *count += queued.item.get_weight();
        }
        items.sort_by_key(|(round, queued)| (*round, queued.rank));
    }

    /// Makes the next [`Self::replace_items`] start at the first round.
    pub fn reset_rounds(&mut self) {
        self.sent_counts.clear();
    }

    pub fn retain_ranks(&mut self, is_retained: impl Fn(Rank) -> bool) {
        self.items.retain(|(_, queued)| is_retained(queued.rank));
    }

    /// Keeps only the first round of the items of `rank`.
    pub fn remove_later_rounds(&mut self, rank: Rank) {
        self.items.retain(|(round, queued)| *round == 0 || queued.rank != rank);
    }

    /// Returns about how many bytes the items have that are not carriage.
    pub fn count_direct_bytes(&self) -> usize {
        let get_size = |item: &Item| match item {
            Item::Cancellation { size, .. } => *size,
            Item::Bundle { commands, .. } => {
                codec::get_encoded_size(&commands[0].bundle) + count_action_bytes(&commands[1..])
            }
            Item::Report { report, .. } | Item::Prerequisite { report, .. } => codec::get_encoded_size(report),
            Item::Proof(proof) => codec::get_encoded_size(&(&proof.record, &proof.inclusion)),
            Item::KeyOperation { signed, .. } => codec::get_encoded_size(signed),
        };
        self.list_items().filter(|queued| !queued.rank.is_carriage()).map(|queued| get_size(&queued.item)).sum()
    }

    pub fn list_items(&self) -> impl Iterator<Item = &QueuedItem> {
        self.items.iter().map(|(_, queued)| queued)
    }

    pub fn is_in_first_round(&self) -> bool {
        self.items.front().is_some_and(|(round, _)| *round == 0)
    }

    pub fn has_urgent_cancellation(&self) -> bool {
        self.items.front().is_some_and(|(round, queued)| *round == 0 && queued.rank <= Rank::CarriedCancellation)
    }

    /// Counts since the last [`Self::reset_rounds`].
    pub fn count_sent_cancellations(&self) -> usize {
        let counts = self.sent_counts.iter().filter(|((rank, _), _)| *rank <= Rank::CarriedCancellation);
        counts.map(|(_, count)| count).sum()
    }

    /// Takes the first item, and those of its round and rank that fit in the same message. No command overtakes another
    /// for its target, which starts a due command on arrival.
    pub fn pop_batch(&mut self) -> Option<Vec<QueuedItem>> {
        let (round, first) = self.items.pop_front()?;
        let rank = first.rank;
        let mut batch = vec![first];
        let mut index = 0;
        let mut skipped_targets = BTreeSet::new();
        while batch.len() < batch[0].item.get_round_size()
            && let Some((_, queued)) = self.items.get(index).filter(|other| (other.0, other.1.rank) == (round, rank))
        {
            let target = matches!(queued.item, Item::Bundle { .. }).then_some(queued.satellite);
            if batch[0].can_share_message(queued) && target.is_none_or(|target| !skipped_targets.contains(&target)) {
                batch.extend(self.items.remove(index).map(|(_, queued)| queued));
            } else {
                skipped_targets.extend(target);
                index += 1;
            }
        }
        batch.iter().for_each(|queued| {
            *self.sent_counts.entry((rank, queued.item.get_signer())).or_default() += queued.item.get_weight()
        });
        Some(batch)
    }
}
