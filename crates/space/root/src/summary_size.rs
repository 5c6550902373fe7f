//! Keeps a summary small, whatever the numbers of the satellites. A peer sends again what a summary omits.

use crate::summary::{MAX_SUMMARY_BYTES, Summary, SummaryExtension, create_signer_bitmap};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The least that a peer sends for each signer that a bitmap omits.
const SIGNATURE_ENTRY_BYTES: usize = 50;
/// A bitmap of this size is never shortened. It holds the numbers up to 1,000.
const MAX_UNCHECKED_BITMAP_BYTES: usize = 128;
/// Holds the complaints of four days among 1,000 satellites.
const MAX_COMPLAINT_BYTES: usize = 24 * 1024;

impl Summary {
    /// Expects bitmaps that are indexed by [`NodeId`].
    pub(crate) fn limit_size(&mut self, format: FleetFormat) {
        if format >= FleetFormat::V5 {
            self.index_signers();
        } else {
            self.list_bitmaps().for_each(omit_sparse_signers);
            self.complaints.retain(|(_, signers)| signers.count_indexes() > 0);
            self.votes.iter_mut().for_each(|group| group.offsets.truncate(group.voters.count_indexes()));
        }
        self.complaints.sort_by_key(|(complaint, _)| std::cmp::Reverse(complaint.period));
        let mut byte_count = 0;
        self.complaints.retain(|entry| {
            byte_count += codec::get_encoded_size(entry);
            byte_count <= MAX_COMPLAINT_BYTES
        });
        while codec::get_encoded_size(self) > MAX_SUMMARY_BYTES
            && (self.complaints.pop().is_some() || self.votes.pop().is_some())
        {}
    }

    /// Fills `signer_table` if that saves bytes.
    fn index_signers(&mut self) {
        let indexes = BTreeSet::from_iter(self.list_bitmaps().flat_map(|bitmap| bitmap.list_indexes()));
        let table = Vec::from_iter(indexes.into_iter().map(|index| NodeId(index as u16)));
        let (bitmap_count, bit_count) =
            self.list_bitmaps().fold((0, 0), |(count, sum), bitmap| (count + 1, sum + bitmap.count_bits()));
        if table.len() * (16 + bitmap_count) + 8 * bitmap_count >= bit_count {
            return;
        }
        for bitmap in self.list_bitmaps() {
            let indexes = bitmap.list_indexes().map(|number| table.partition_point(|id| usize::from(id.0) < number));
            *bitmap = Bitmap::from_indexes(table.len(), indexes);
        }
        self.signer_table = table;
    }

    fn list_bitmaps(&mut self) -> impl Iterator<Item = &mut Bitmap> {
        let (readiness, witness) = match &mut self.extension {
            SummaryExtension::None => (None, None),
            SummaryExtension::Witness(witness) => (None, Some(witness)),
            SummaryExtension::Readiness { signers, witness } => (Some(signers), witness.as_mut()),
        };
        (self.votes.iter_mut().map(|group| &mut group.voters))
            .chain(self.complaints.iter_mut().map(|entry| &mut entry.1))
            .chain(&mut self.reporters)
            .chain(readiness.into_iter().flatten().map(|entry| &mut entry.1))
            .chain(witness.into_iter().flat_map(|witness| &mut witness.denials).map(|entry| &mut entry.1))
    }
}

/// Omits the highest signers as far as their bits take more bytes than their signatures.
fn omit_sparse_signers(bitmap: &mut Bitmap) {
    let signers = Vec::from_iter(bitmap.list_indexes().map(|index| NodeId(index as u16)));
    let compute_cost = |&kept_count: &usize| {
        let bitmap_bytes = signers[..kept_count].last().map_or(0, |signer| usize::from(signer.0) / 8);
        bitmap_bytes.max(MAX_UNCHECKED_BITMAP_BYTES) + (signers.len() - kept_count) * SIGNATURE_ENTRY_BYTES
    };
    let kept_count = (0..=signers.len()).min_by_key(compute_cost).unwrap_or(0);
    *bitmap = create_signer_bitmap(signers[..kept_count].iter().copied());
}
