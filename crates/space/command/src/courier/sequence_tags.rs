//! Lists the commands of a sequence in an inventory as one tag and a bit mask, in place of a tag each.
//!
//! The recipient restores the tags of those members that it has held, which are the only ones that it could send.

use super::Tag;
use crate::HOUR_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// An inventory lists a command for some time after its end.
const RETENTION_MS: u64 = 24 * HOUR_MS;
/// The commands of a sequence that waits longer are listed one by one.
const MAX_WAIT_MS: u64 = 7 * 24 * HOUR_MS;

/// Bit `i` of `members` stands for the tag of the command with index `i`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SequenceMask {
    pub sequence: Tag,
    pub members: u64,
}

struct KnownSequence {
    member_tags: Vec<Option<Tag>>,
    expiry_time: MissionTime,
}

pub struct SequenceTags {
    max_sequence_count: usize,
    /// By the tag of the root, which fixes the order at each index, so no other operator can name a member.
    sequences: BTreeMap<Tag, KnownSequence>,
    positions: HashMap<Tag, (Tag, u8)>,
}

impl SequenceTags {
    pub fn new(max_sequence_count: usize) -> Self {
        Self { max_sequence_count, sequences: BTreeMap::new(), positions: HashMap::default() }
    }

    /// Records the verified command `signed`, whose order has `tag`, if it is part of a sequence.
    pub fn insert_command(&mut self, now: MissionTime, tag: Tag, signed: &SignedCommand) {
        let Some((proof, root)) = signed.sequence.as_ref().zip(signed.compute_sequence_root()) else { return };
        let sequence = Tag::from_hash(codec::hash_value("orbital/1/sequence-tag", &root));
        let is_full = self.sequences.len() >= self.max_sequence_count && !self.sequences.contains_key(&sequence);
        if is_full || self.positions.get(&tag).is_some_and(|(other, _)| *other != sequence) {
            return;
        }
        let create_sequence = || KnownSequence { member_tags: vec![None; root.command_count.into()], expiry_time: now };
        let known = self.sequences.entry(sequence).or_insert_with(create_sequence);
        known.member_tags[usize::from(proof.index)] = Some(tag);
        let end_time = signed.order.get_start_deadline().min(now.add_ms(MAX_WAIT_MS));
        known.expiry_time = known.expiry_time.max(end_time.add_ms(RETENTION_MS));
        self.positions.insert(tag, (sequence, proof.index));
    }

    pub fn remove_expired_sequences(&mut self, now: MissionTime) {
        for (_, known) in self.sequences.extract_if(.., |_, known| known.expiry_time < now) {
            known.member_tags.iter().flatten().for_each(|tag| _ = self.positions.remove(tag));
        }
    }

    /// Removes the tags of members from `tags`, and returns them as masks.
    pub fn extract_masks(&self, tags: &mut Vec<Tag>) -> Vec<SequenceMask> {
        let mut masks = HashMap::<Tag, u64>::default();
        tags.retain(|tag| {
            let Some(&(sequence, index)) = self.positions.get(tag) else { return true };
            *masks.entry(sequence).or_default() |= 1 << index;
            false
        });
        let mut masks = Vec::from_iter(masks.into_iter().map(|(sequence, members)| SequenceMask { sequence, members }));
        masks.sort_unstable_by_key(|mask| mask.sequence);
        masks
    }

    pub fn list_member_tags(&self, mask: SequenceMask) -> impl Iterator<Item = Tag> {
        let member_tags = self.sequences.get(&mask.sequence).into_iter().flat_map(|known| &known.member_tags);
        member_tags.enumerate().filter(move |(index, _)| mask.members >> index & 1 == 1).filter_map(|(_, tag)| *tag)
    }
}
