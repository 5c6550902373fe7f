//! An encoding of a certificate with one number per signer, instead of one bitmap of all satellites per voted height.

use crate::block::{BlockKey, get_block_key};
use crate::tree::BlockTree;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// The most bytes that the bitmaps of an unpacked certificate take: those of one message.
const MAX_GROUP_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedCertificate {
    phase: Phase,
    pub(crate) height: u64,
    chain: PackedChain,
    signers: Bitmap,
    /// Bitmap `i` has bit `i` of each signer's [`SignerGroup::offset`], in the order of `signers`.
    offset_planes: Vec<Bitmap>,
    signature: BlsSignature,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum PackedChain {
    /// The fields of [`QuorumCertificate`].
    Listed { committee_epoch: u32, view: View, parent_hash: Hash, content_hash: Hash, descendants: Vec<Hash> },
    /// The receiver has the highest block that a signer voted for.
    Known(BlockKey),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnpackError {
    MissingBlock,
    Malformed,
}

impl PackedCertificate {
    /// `certificate` must be valid. `has_block` returns whether the receiver has a block.
    pub(crate) fn from_certificate(certificate: &QuorumCertificate, has_block: impl Fn(&BlockId) -> bool) -> Self {
        let QuorumCertificate { phase, committee_epoch, view, height, parent_hash, content_hash, signature, .. } =
            *certificate;
        let QuorumCertificate { descendants, groups, .. } = certificate;
        let offsets = groups.iter().flat_map(|group| group.signers.list_indexes().map(|index| (index, group.offset)));
        let offsets = BTreeMap::from_iter(offsets);
        let create_plane = |bit: u32| {
            let selected = offsets.values().enumerate().filter(|(_, offset)| *offset >> bit & 1 == 1);
            Bitmap::from_indexes(offsets.len(), selected.map(|(index, _)| index))
        };
        let chain = match certificate.compute_chain().pop().filter(has_block) {
            Some(last_block) => PackedChain::Known(get_block_key(&last_block.hash)),
            None => PackedChain::Listed {
                committee_epoch,
                view,
                parent_hash,
                content_hash,
                descendants: descendants.clone(),
            },
        };
        let member_count = groups.first().map_or(0, |group| group.signers.count_bits());
        Self {
            phase,
            height,
            chain,
            signers: Bitmap::from_indexes(member_count, offsets.keys().copied()),
            offset_planes: (0..usize::BITS - descendants.len().leading_zeros()).map(create_plane).collect(),
            signature,
        }
    }

    pub(crate) fn needs_blocks(&self) -> bool {
        matches!(self.chain, PackedChain::Known(_))
    }

    /// Returns the unverified certificate.
    pub(crate) fn to_certificate(&self, tree: &BlockTree) -> Result<QuorumCertificate, UnpackError> {
        let Self { phase, height, signature, .. } = *self;
        let (committee_epoch, view, parent_hash, content_hash, descendants) = match self.chain.clone() {
            PackedChain::Listed { committee_epoch, view, parent_hash, content_hash, descendants } => {
                (committee_epoch, view, parent_hash, content_hash, descendants)
            }
            PackedChain::Known(key) => {
                let last_block = tree.find_parent_by_key(key).ok_or(UnpackError::MissingBlock)?.id;
                let ancestry = tree.list_ancestry(&last_block.hash).map(|node| &node.header);
                let mut headers = Vec::from_iter(ancestry.take_while(|header| header.height >= height));
                let first = headers.pop().filter(|header| header.height == height).ok_or(UnpackError::MissingBlock)?;
                let descendants = headers.into_iter().rev().map(BlockHeader::compute_content_hash).collect();
                (first.committee_epoch, first.view, first.parent_hash, first.compute_content_hash(), descendants)
            }
        };
        let groups = self.unpack_groups().ok_or(UnpackError::Malformed)?;
        Ok(QuorumCertificate {
            phase,
            committee_epoch,
            view,
            height,
            parent_hash,
            content_hash,
            descendants,
            groups,
            signature,
        })
    }

    fn unpack_groups(&self) -> Option<Vec<SignerGroup>> {
        let member_count = self.signers.count_bits();
        if self.offset_planes.len() > u16::BITS as usize || member_count > usize::from(u16::MAX) + 1 {
            return None;
        }
        let mut groups = BTreeMap::new();
        for (signer_index, member_index) in self.signers.list_indexes().enumerate() {
            let append_bit = |offset: u16, plane: &Bitmap| offset << 1 | u16::from(plane.contains_index(signer_index));
            let offset = self.offset_planes.iter().rev().fold(0, append_bit);
            groups.entry(offset).or_insert_with(|| Bitmap::create_empty(member_count)).insert_index(member_index);
            if groups.len() * member_count / 8 > MAX_GROUP_BYTES {
                return None;
            }
        }
        Some(groups.into_iter().map(|(offset, signers)| SignerGroup { offset, signers }).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use std::sync::Arc;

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
            descendants: vec![Hash::compute(b"descendant"); 2 * (group_count - 1)],
            groups: (0..group_count).map(create_group).collect(),
            signature: BlsSignature([3; 48]),
        }
    }

    fn create_tree() -> BlockTree {
        BlockTree::new(Arc::new(TestFleet::create_stand_in(&FleetSpec::new(4, 1)).genesis.create_snapshot()))
    }

    #[test]
    fn restore_certificate_with_any_group_count() {
        let tree = create_tree();
        for (member_count, group_count) in
            [65, 648, 1001].into_iter().flat_map(|count| (1..40).map(move |n| (count, n)))
        {
            let certificate = create_certificate(member_count, group_count);
            let packed = PackedCertificate::from_certificate(&certificate, |_| false);
            assert_eq!(packed.to_certificate(&tree), Ok(certificate));
        }
    }

    #[test]
    fn pack_certificate_of_known_blocks_into_a_ninth_of_its_size() {
        let certificate = create_certificate(648, 30);
        let packed = PackedCertificate::from_certificate(&certificate, |_| true);
        assert!(9 * codec::get_encoded_size(&packed) < codec::get_encoded_size(&certificate));
        assert_eq!(packed.to_certificate(&create_tree()), Err(UnpackError::MissingBlock));
    }

    #[test]
    fn reject_malformed_and_oversized_groups() {
        let packed = PackedCertificate::from_certificate(&create_certificate(648, 6), |_| false);
        let excess_plane = PackedCertificate { offset_planes: vec![Bitmap::create_empty(8); 17], ..packed.clone() };
        let oversized = PackedCertificate::from_certificate(&create_certificate(60_000, 255), |_| false);
        for packed in [excess_plane, oversized] {
            assert_eq!(packed.to_certificate(&create_tree()), Err(UnpackError::Malformed));
        }
    }
}
