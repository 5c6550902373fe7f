//! Aligns each source with the capture, as a patience diff does: first the longest increasing subsequence of the unique
//! digests, then the repeated ones in each gap between those. A source that is a subsequence of the capture aligns whole.

use super::{CapturedPacket, DigestRecord, JoinedEntry, LeftoverEntry, NO_POSITION, PacketFault};
use crate::disk_array::DiskArray;
use crate::sorter::Sorter;
use std::io;
use std::ops::Range;

pub(super) struct Aligner<'a> {
    pub packets: &'a mut DiskArray<CapturedPacket>,
    /// The positions of the packets, sorted by digest.
    pub positions: &'a mut DiskArray<DigestRecord>,
    pub entries: &'a mut DiskArray<JoinedEntry>,
}

/// Consecutive entries that are not aligned, and the positions between the aligned ones around them.
struct Gap {
    slots: Range<u64>,
    positions: Range<u64>,
}

impl Aligner<'_> {
    /// Marks the aligned packets, and the unique ones that are out of order. Returns the remaining entries, sorted by digest.
    pub fn align_sources(mut self) -> io::Result<DiskArray<LeftoverEntry>> {
        let mut leftovers = Sorter::default();
        let mut reordered_positions = Sorter::default();
        let mut start = 0;
        while let Some(JoinedEntry { source, .. }) = self.entries.read_optional(start)? {
            let slots = start..self.entries.find_run_end(start, |entry| entry.source == source)?;
            self.align_unique_entries(slots.clone())?;
            self.visit_gaps(slots.clone(), Self::align_repeated_entries)?;
            self.visit_gaps(slots.clone(), |aligner, Gap { slots, positions }| {
                for slot in slots.clone() {
                    let JoinedEntry { digest, unique_position, .. } = aligner.entries.read_record(slot)?;
                    if unique_position != NO_POSITION {
                        reordered_positions.push_record(unique_position)?;
                        continue;
                    }
                    let expected_positions =
                        [positions.start + slot - slots.start, positions.end.wrapping_sub(slots.end - slot)];
                    let gap = [positions.start, positions.end];
                    leftovers.push_record(LeftoverEntry { digest, source, slot, gap, expected_positions })?;
                }
                Ok(())
            })?;
            start = slots.end;
            self.mark_aligned_packets(slots)?;
        }
        let mut reordered_positions = reordered_positions.into_sorted()?;
        for slot in 0..reordered_positions.get_length() {
            self.packets.get_mut(reordered_positions.read_record(slot)?)?.fault = PacketFault::Reordered as u16;
        }
        leftovers.into_sorted()
    }

    fn align_unique_entries(&mut self, slots: Range<u64>) -> io::Result<()> {
        // Element `n` has the position and the slot of the entry with the least position that ends a subsequence of `n + 1`.
        let mut tails = DiskArray::<[u64; 2]>::default();
        let mut predecessors = DiskArray::default();
        for slot in slots.clone() {
            let position = self.entries.read_record(slot)?.unique_position;
            if position == NO_POSITION {
                predecessors.push_record(NO_POSITION)?;
                continue;
            }
            let mut length = tails.get_length();
            if length > 0 && tails.read_record(length - 1)?[0] > position {
                length = tails.find_partition_point(0..length, |[tail, _]| *tail < position)?;
                *tails.get_mut(length)? = [position, slot];
            } else {
                tails.push_record([position, slot])?;
            }
            predecessors.push_record(if length > 0 { tails.read_record(length - 1)?[1] } else { NO_POSITION })?;
        }
        let Some(last_index) = tails.get_length().checked_sub(1) else { return Ok(()) };
        let mut slot = tails.read_record(last_index)?[1];
        while slot != NO_POSITION {
            let entry = self.entries.get_mut(slot)?;
            entry.position = entry.unique_position;
            slot = predecessors.read_record(slot - slots.start)?;
        }
        Ok(())
    }

    fn visit_gaps(
        &mut self,
        slots: Range<u64>,
        mut visit_gap: impl FnMut(&mut Self, Gap) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut first_slot, mut first_position) = (slots.start, 0);
        for slot in slots.start..=slots.end {
            let position =
                if slot < slots.end { self.entries.read_record(slot)?.position } else { self.packets.get_length() };
            if position == NO_POSITION {
                continue;
            }
            if first_slot < slot {
                visit_gap(self, Gap { slots: first_slot..slot, positions: first_position..position })?;
            }
            (first_slot, first_position) = (slot + 1, position + 1);
        }
        Ok(())
    }

    /// Taking each entry's first occurrence aligns all whenever that is possible. Otherwise it would jump far ahead for a
    /// missing packet, so the alignment continues at whichever entry skips the fewest entries and packets.
    fn align_repeated_entries(&mut self, Gap { mut slots, mut positions }: Gap) -> io::Result<()> {
        let is_subsequence = self.is_subsequence(slots.clone(), positions.clone())?;
        while let Some(first_slot) = slots.next() {
            let Some(mut position) = self.find_occurrence(first_slot, &positions)? else { continue };
            let mut slot = first_slot;
            for later_slot in slots.clone().take_while(|_| !is_subsequence) {
                // Only an occurrence below this position skips less.
                let end = (position + slot).saturating_sub(later_slot);
                if end <= positions.start {
                    break;
                }
                if let Some(earlier_position) = self.find_occurrence(later_slot, &(positions.start..end))? {
                    (slot, position) = (later_slot, earlier_position);
                }
            }
            self.entries.get_mut(slot)?.position = position;
            (slots.start, positions.start) = (slot + 1, position + 1);
        }
        Ok(())
    }

    /// Ignores the entries that are unique or have no packet.
    fn is_subsequence(&mut self, slots: Range<u64>, mut positions: Range<u64>) -> io::Result<bool> {
        for slot in slots {
            let JoinedEntry { occurrences: [start, end], unique_position, .. } = self.entries.read_record(slot)?;
            if start < end && unique_position == NO_POSITION {
                let Some(position) = self.find_occurrence(slot, &positions)? else { return Ok(false) };
                positions.start = position + 1;
            }
        }
        Ok(true)
    }

    /// Returns the first of `positions` that has the digest of the entry at `slot`.
    fn find_occurrence(&mut self, slot: u64, positions: &Range<u64>) -> io::Result<Option<u64>> {
        let JoinedEntry { digest, occurrences: [start, end], unique_position, .. } = self.entries.read_record(slot)?;
        if positions.is_empty() || start == end || unique_position != NO_POSITION {
            return Ok(None);
        }
        if self.packets.read_record(positions.start)?.digest == digest {
            return Ok(Some(positions.start));
        }
        let index = self.positions.find_partition_point(start..end, |record| record.value < positions.start)?;
        let position = if index < end { self.positions.read_record(index)?.value } else { NO_POSITION };
        Ok(positions.contains(&position).then_some(position))
    }

    fn mark_aligned_packets(&mut self, slots: Range<u64>) -> io::Result<()> {
        for slot in slots {
            let JoinedEntry { source, time, unique_position, position, .. } = self.entries.read_record(slot)?;
            if position == NO_POSITION {
                continue;
            }
            let packet = self.packets.get_mut(position)?;
            packet.is_aligned = 1;
            // The time of a repeated digest may be that of another occurrence, and a copy is later than its original.
            if position == unique_position {
                packet.min_time = packet.min_time.min(if source.copy_run == 0 { time } else { 0 });
                packet.max_time = packet.max_time.max(time);
            }
        }
        Ok(())
    }
}
