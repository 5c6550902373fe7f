//! An encoding of a block without what follows from its parent, for a peer that has the parent.

use crate::block::{BlockKey, get_block_key};
use crate::{Authorization, Block, Item, Parent, SignedBlock};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::sync::Arc;

/// A block of its parent's view. The proposer's signature covers the unpacked block, so a false field only invalidates it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBlock {
    pub(crate) parent: BlockKey,
    pub(crate) height: u64,
    content_hash: Hash,
    items: Vec<PackedItem>,
    authorization: Authorization,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum PackedItem {
    Anchor(PackedAnchor),
    Other(Item),
}

/// Extends the current log of `center` in the parent's state, which yields the checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PackedAnchor {
    center: NodeId,
    entry_count: u32,
    /// Bit `i`: the validator with index `i` has signed.
    signers: u8,
    signature: BlsSignature,
    #[borsh(serialize_with = "write_hashes", deserialize_with = "read_hashes")]
    hashes: Vec<Hash>,
}

impl PackedBlock {
    /// `signed` must be a valid child of `parent`. Returns `None` if it starts a view.
    pub(crate) fn from_block(signed: &SignedBlock, parent: Parent<'_>) -> Option<Self> {
        let block = &signed.block;
        let pack_item = |item: &Item| {
            let packed = item.as_anchor().and_then(|anchor| PackedAnchor::from_anchor(anchor, parent.state));
            packed.map_or_else(|| PackedItem::Other(item.clone()), PackedItem::Anchor)
        };
        (block.view == parent.id.view && block.justification.is_none()).then(|| Self {
            parent: get_block_key(&parent.id.hash),
            height: block.height,
            content_hash: block.content_hash,
            items: block.items.iter().map(pack_item).collect(),
            authorization: signed.authorization.clone(),
        })
    }

    /// Returns the unverified block, or `None` if an anchor does not extend the state of `parent`.
    pub(crate) fn to_block(&self, parent: Parent<'_>) -> Option<SignedBlock> {
        let unpack_item = |item: &PackedItem| match item {
            PackedItem::Anchor(packed) => Some(Item::Anchor(Arc::new(packed.to_anchor(parent.state)?))),
            PackedItem::Other(item) => Some(item.clone()),
        };
        let block = Block {
            committee_epoch: parent.id.committee_epoch,
            view: parent.id.view,
            height: self.height,
            parent_hash: parent.id.hash,
            content_hash: self.content_hash,
            items: self.items.iter().map(unpack_item).collect::<Option<_>>()?,
            justification: None,
        };
        Some(SignedBlock { block, authorization: self.authorization.clone() })
    }
}

impl PackedAnchor {
    fn from_anchor(anchor: &Anchor, state: &RootState) -> Option<Self> {
        let AnchorCertificate { statement, signers, signature } = &anchor.certificate;
        let (log, range) = (statement.checkpoint.log, &anchor.range);
        let is_derivable = state.registry.get_current_log(log.center) == Some(log)
            && state.get_log_size(log) == range.get_start()
            && !statement.is_closing
            && signers.count_bits() == u8::BITS as usize;
        is_derivable.then_some(())?;
        Some(Self {
            center: log.center,
            entry_count: (range.get_end() - range.get_start()).try_into().ok()?,
            signers: signers.list_indexes().map(|index| 1 << index).sum(),
            signature: *signature,
            hashes: range.get_hashes().to_vec(),
        })
    }

    fn to_anchor(&self, state: &RootState) -> Option<Anchor> {
        let log = state.registry.get_current_log(self.center)?;
        let mut frontier = state.chain.logs.get(&log)?.frontier.clone();
        let size = frontier.get_end().checked_add(self.entry_count.into())?;
        let range = CompactRange::from_hashes(frontier.get_end(), size, self.hashes.clone()).ok()?;
        frontier.append_range(&range).ok()?;
        let checkpoint = Checkpoint { log, size, root: frontier.compute_root().ok()? };
        let bit_count = u8::BITS as usize;
        let signers = Bitmap::from_indexes(bit_count, (0..bit_count).filter(|index| self.signers >> index & 1 == 1));
        let statement = AnchorStatement { checkpoint, is_closing: false };
        Some(Anchor { certificate: AnchorCertificate { statement, signers, signature: self.signature }, range })
    }
}

/// A range of fewer than 2^32 entries has at most 64 hashes, so their count takes one byte.
fn write_hashes(hashes: &[Hash], writer: &mut impl std::io::Write) -> std::io::Result<()> {
    u8::try_from(hashes.len()).map_err(std::io::Error::other)?.serialize(writer)?;
    hashes.iter().try_for_each(|hash| hash.serialize(writer))
}

fn read_hashes(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Hash>> {
    (0..u8::deserialize_reader(reader)?).map(|_| Hash::deserialize_reader(reader)).collect()
}
