//! An encoding of a block without what follows from its parent, for a peer that has the parent.

use crate::block::{BlockKey, get_block_key};
use crate::tree::Node;
use crate::{Authorization, Block, BlockError, Item, Parent, SignedBlock};
use borsh::{BorshDeserialize, BorshSerialize, io};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use std::sync::Arc;

/// A block of its parent's view with only anchors and endorsements. The proposer's signature covers the unpacked block, so a false
/// field only invalidates it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBlock {
    pub(crate) parent: BlockKey,
    pub(crate) height: u64,
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    items: Vec<PackedItem>,
    authorization: Authorization,
}

/// An item of the current log of `center` in the parent's state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum PackedItem {
    /// Extends that log, which yields the checkpoint.
    Anchor {
        center: NodeId,
        entry_count: u32,
        /// Bit `i`: the validator with index `i` has signed.
        signers: u8,
        signature: BlsSignature,
        #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
        hashes: Vec<Hash>,
    },
    /// Endorses that log's last anchor, which may be in the same block.
    Endorsement { center: NodeId, signers: Bitmap, signature: BlsSignature },
}

impl PackedBlock {
    /// `signed` must be a valid child of `parent`. Returns `None` if it has no such encoding.
    pub(crate) fn from_block(signed: &SignedBlock, parent: Parent<'_>) -> Option<Self> {
        let block = &signed.block;
        if block.view != parent.id.view || block.justification.is_some() || block.items.len() > u8::MAX.into() {
            return None;
        }
        Some(Self {
            parent: get_block_key(&parent.id.hash),
            height: block.height,
            items: block.items.iter().map(|item| PackedItem::from_item(item, parent.state)).collect::<Option<_>>()?,
            authorization: signed.authorization.clone(),
        })
    }

    /// Returns the block with its state. No signature is verified.
    pub(crate) fn to_node(
        &self,
        context: &CryptoContext,
        parent: Parent<'_>,
        arrival: MissionTime,
    ) -> Result<Node, BlockError> {
        let mut items = Vec::new();
        for packed in &self.items {
            let error = CertificateError::Malformed("an item of a packed block does not extend its parent's log");
            items.push(packed.to_item(parent.state, &items).ok_or(error)?);
        }
        let mut block = Block {
            committee_epoch: parent.id.committee_epoch,
            view: parent.id.view,
            height: self.height,
            parent_hash: parent.id.hash,
            content_hash: Hash::default(),
            items,
            justification: None,
        };
        let (header, state) = block.apply_items(context, parent, |_| true)?;
        block.content_hash = header.compute_content_hash();
        let signed = Arc::new(SignedBlock { block, authorization: self.authorization.clone() });
        Ok(Node { id: header.compute_id(), header, state, signed, arrival })
    }
}

impl PackedItem {
    fn from_item(item: &Item, state: &RootState) -> Option<Self> {
        let find_center = |log: LogId| (state.registry.get_current_log(log.center) == Some(log)).then_some(log.center);
        if let Some(Endorsement { statement, signers, signature }) = item.as_endorsement() {
            let center = find_center(statement.checkpoint.log)?;
            return Some(Self::Endorsement { center, signers: signers.clone(), signature: *signature });
        }
        let Anchor { certificate: AnchorCertificate { statement, signers, signature }, range } = item.as_anchor()?;
        let log = statement.checkpoint.log;
        let is_derivable = state.get_log_size(log) == range.get_start()
            && !statement.is_closing
            && signers.count_bits() == u8::BITS as usize;
        is_derivable.then_some(())?;
        Some(Self::Anchor {
            center: find_center(log)?,
            entry_count: (range.get_end() - range.get_start()).try_into().ok()?,
            signers: signers.list_indexes().map(|index| 1 << index).sum(),
            signature: *signature,
            hashes: range.get_hashes().to_vec(),
        })
    }

    /// `earlier_items` precede this one in a child of the block with `state`.
    fn to_item(&self, state: &RootState, earlier_items: &[Item]) -> Option<Item> {
        let (Self::Anchor { center, .. } | Self::Endorsement { center, .. }) = self;
        let log = state.registry.get_current_log(*center)?;
        let log_state = state.chain.logs.get(&log)?;
        match self.clone() {
            Self::Anchor { entry_count, signers, signature, hashes, .. } => {
                let mut frontier = log_state.frontier.clone();
                let size = frontier.get_end().checked_add(entry_count.into())?;
                let range = CompactRange::from_hashes(frontier.get_end(), size, hashes).ok()?;
                frontier.append_range(&range).ok()?;
                let checkpoint = Checkpoint { log, size, root: frontier.compute_root().ok()? };
                let bit_count = u8::BITS as usize;
                let signers = Bitmap::from_indexes(bit_count, (0..bit_count).filter(|index| signers >> index & 1 == 1));
                let statement = AnchorStatement { checkpoint, is_closing: false };
                let certificate = AnchorCertificate { statement, signers, signature };
                Some(Item::Anchor(Arc::new(Anchor { certificate, range })))
            }
            Self::Endorsement { signers, signature, .. } => {
                let mut checkpoints = earlier_items.iter().filter_map(Item::as_anchor).map(Anchor::get_checkpoint);
                let checkpoint = checkpoints.rfind(|checkpoint| checkpoint.log == log).copied();
                let checkpoint = checkpoint.unwrap_or_else(|| log_state.get_checkpoint(log));
                let statement = state.registry.get_endorsers().create_statement(checkpoint);
                Some(Item::Endorsement(Arc::new(Endorsement { statement, signers, signature })))
            }
        }
    }
}

/// The length takes one byte. A range of fewer than 2^32 entries has at most 64 hashes.
fn write_list<T: BorshSerialize>(values: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    u8::try_from(values.len()).map_err(io::Error::other)?.serialize(writer)?;
    values.iter().try_for_each(|value| value.serialize(writer))
}

fn read_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    (0..u8::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}
