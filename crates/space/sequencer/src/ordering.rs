//! The rule that keeps the sequencer's blocks of one root view on one chain.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{BlockId, View, codec};
use orbital_root::Proposal;

/// The payload of the core.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequencedProposal(pub Arc<Proposal>);

impl orbital_bft::Payload for SequencedProposal {
    fn compute_digest(&self) -> orbital_bft::Digest {
        codec::hash_value("orbital/1/sequenced-proposal", self).0
    }

    fn get_byte_count(&self) -> usize {
        codec::get_encoded_size(self)
    }
}

/// The upper halves of a committee epoch and a term. Each era has its own instance of the core.
pub(crate) type Era = [u32; 2];

pub(crate) fn compute_era(committee_epoch: u32, view: View) -> Era {
    [committee_epoch, view.term].map(|number| number >> u16::BITS)
}

/// Packs a root block's height, and the lower halves of its committee epoch and term, into the core's position.
///
/// A commit certificate then holds all the state of the sequencer, so a gateway catches up without any transfer.
fn pack_position(committee_epoch: u32, view: View, height: u64) -> Option<u64> {
    let (epoch, term) = (committee_epoch as u16, view.term as u16);
    Some(u64::from(epoch) << 48 | u64::from(term) << 32 | u64::from(u32::try_from(height).ok()?))
}

/// Returns the position after `proposal`, or `None` if it may not follow `position`.
///
/// `root_tip` is the newest block of the local root replica. Positions increase, so the sequencer never signs two blocks
/// for one view and height. After more than `f` gateways have lost their disks, `position` can be behind `root_tip`.
pub(crate) fn advance_position(era: Era, position: u64, root_tip: BlockId, proposal: &Proposal) -> Option<u64> {
    let Proposal::Block(block) = proposal else { return Some(position) };
    if compute_era(block.committee_epoch, block.view) != era {
        return None;
    }
    let next_position = pack_position(block.committee_epoch, block.view, block.height)?;
    let is_tip_in_view = (root_tip.committee_epoch, root_tip.view) == (block.committee_epoch, block.view);
    let is_valid = if position != 0 && next_position >> 32 == position >> 32 {
        // Without items, a Byzantine leader could fill the root's window at no cost.
        next_position > position && is_tip_in_view && block.parent_hash == root_tip.hash && !block.items.is_empty()
    } else {
        next_position > position && (!is_tip_in_view || block.parent_hash == root_tip.hash)
    };
    is_valid.then_some(next_position)
}
