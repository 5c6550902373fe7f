//! An encoding of a certificate with one number per satellite, instead of one bitmap of all satellites per voted height.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_link::MAX_MESSAGE_SIZE;
use orbital_protocol::{Bitmap, QuorumCertificate, SignerGroup};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedCertificate {
    /// Without its groups.
    certificate: QuorumCertificate,
    /// The [`SignerGroup::offset`] of each group.
    offsets: Vec<u16>,
    /// A satellite's number is 1 plus the index of its group, or 0 if it has not signed. Bitmap `i` has bit `i` of each number.
    bit_planes: Vec<Bitmap>,
}

impl PackedCertificate {
    /// `certificate` must be valid: its bitmaps are disjoint, and of one length.
    pub fn from_certificate(certificate: &QuorumCertificate) -> Self {
        let groups = &certificate.groups;
        let bit_count = groups.first().map_or(0, |group| group.signers.count_bits());
        let create_plane = |bit: u32| {
            let selected = (1usize..).zip(groups).filter(|(number, _)| number >> bit & 1 == 1);
            Bitmap::from_indexes(bit_count, selected.flat_map(|(_, group)| group.signers.list_indexes()))
        };
        Self {
            certificate: QuorumCertificate { groups: Vec::new(), ..certificate.clone() },
            offsets: groups.iter().map(|group| group.offset).collect(),
            bit_planes: (0..count_planes(groups.len())).map(create_plane).collect(),
        }
    }

    /// Returns the unverified certificate, or `None` if a number names no group or the result would exceed a message.
    pub fn into_certificate(self) -> Option<QuorumCertificate> {
        let Self { certificate, offsets, bit_planes } = self;
        let bit_count = bit_planes.first()?.count_bits();
        if bit_planes.len() != count_planes(offsets.len()) as usize
            || bit_count > usize::from(u16::MAX) + 1
            || offsets.len().saturating_mul(bit_count / 8) > MAX_MESSAGE_SIZE
        {
            return None;
        }
        let create_group = |offset| SignerGroup { offset, signers: Bitmap::create_empty(bit_count) };
        let mut groups = Vec::from_iter(offsets.into_iter().map(create_group));
        for index in 0..bit_count {
            let append_bit = |number: usize, plane: &Bitmap| number << 1 | usize::from(plane.contains_index(index));
            if let Some(group_index) = bit_planes.iter().rev().fold(0, append_bit).checked_sub(1) {
                groups.get_mut(group_index)?.signers.insert_index(index);
            }
        }
        Some(QuorumCertificate { groups, ..certificate })
    }
}

fn count_planes(group_count: usize) -> u32 {
    usize::BITS - group_count.leading_zeros()
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{BlsSignature, Hash, Phase, View, codec};

    /// Two thirds of the members sign, in turns by group.
    fn create_certificate(member_count: usize, group_count: usize) -> QuorumCertificate {
        let create_group = |index| {
            let signers = (index..member_count * 2 / 3).step_by(group_count);
            SignerGroup { offset: 2 * index as u16, signers: Bitmap::from_indexes(member_count, signers) }
        };
        QuorumCertificate {
            phase: Phase::Commit,
            committee_epoch: 1,
            view: View::default(),
            height: 7,
            parent_hash: Hash::compute(b"parent"),
            content_hash: Hash::compute(b"content"),
            descendants: Vec::new(),
            groups: (0..group_count).map(create_group).collect(),
            signature: BlsSignature([3; 48]),
        }
    }

    #[test]
    fn restore_certificate_with_any_group_count() {
        for (member_count, group_count) in
            [65, 648, 1001].into_iter().flat_map(|count| (1..40).map(move |n| (count, n)))
        {
            let certificate = create_certificate(member_count, group_count);
            assert_eq!(PackedCertificate::from_certificate(&certificate).into_certificate(), Some(certificate));
        }
    }

    #[test]
    fn pack_many_groups_into_a_quarter_of_their_size() {
        let certificate = create_certificate(648, 30);
        let packed = PackedCertificate::from_certificate(&certificate);
        assert!(4 * codec::get_encoded_size(&packed) < codec::get_encoded_size(&certificate));
    }

    #[test]
    fn reject_malformed_and_oversized_groups() {
        let packed = PackedCertificate::from_certificate(&create_certificate(648, 6));
        let unknown_group = PackedCertificate { offsets: packed.offsets[..5].to_vec(), ..packed.clone() };
        let missing_plane = PackedCertificate { bit_planes: packed.bit_planes[..2].to_vec(), ..packed.clone() };
        let oversized =
            PackedCertificate { offsets: vec![0; 255], bit_planes: vec![Bitmap::create_empty(60_000); 8], ..packed };
        assert_eq!(
            [unknown_group, missing_plane, oversized].map(PackedCertificate::into_certificate),
            [None, None, None]
        );
    }
}
