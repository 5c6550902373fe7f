//! The form in which commands of one sequence cross a link: in a bundle message, and as the copies in a chain link.
//!
//! Packing is lossless and needs no trust: the receiver restores each leaf with both of its paths, and verifies it like any
//! other. The hashes that follow from the commands are omitted. Each command is then subtracted bytewise from the one before
//! it, which leaves little but the packet and the time for DEFLATE.

use crate::codec::{self, DecodeError};
use crate::{derive::*, sequence::hash_member, *};
use orbital_merkle::{MerkleError, merge_inclusion_proofs, split_multiproof};

/// Holds [`MAX_SEQUENCE_COMMAND_COUNT`] commands with packets of 2 KiB.
const MAX_INFLATED_BYTES: usize = 192 * 1024;
const COMPRESSION_LEVEL: u8 = 6;

/// Leaves of one log whose commands [share a sequence](SignedCommand::shares_sequence), with their paths to one checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedCommands(Vec<u8>);

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedContent {
    signatures: Vec<(PrincipalId, Ed25519Signature)>,
    signer: PrincipalId,
    command_count: u8,
    sequence_hashes: Vec<Hash>,
    log_hashes: Vec<Hash>,
    /// The encoding of each [`Row`], less that of the row before it.
    differences: Vec<Vec<u8>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    log_index: u64,
    sequence_index: u8,
    header: LeafHeader,
    /// Its [references](list_references) have the identifier of the previous row's order subtracted.
    order: CommandOrder,
}

impl PackedCommands {
    /// Returns `None` unless `leaves` hold commands of one sequence, in the order of the log and of the sequence, and are within
    /// the limits. `tree_size` is that of the checkpoint.
    pub fn pack_leaves(tree_size: u64, leaves: &[IncludedLeaf]) -> Option<Self> {
        let first = leaves.first()?.leaf.entry.get_command()?;
        let SequenceProof { signer, command_count, .. } = *first.sequence.as_ref()?;
        let mut sequence_proofs = Vec::new();
        let mut differences = Vec::new();
        let (mut previous_id, mut previous_bytes) = (CommandId::default(), Vec::new());
        for IncludedLeaf { leaf, index, .. } in leaves {
            let command = leaf.entry.get_command()?;
            let proof = command.sequence.as_ref()?;
            sequence_proofs.push((proof.index.into(), &proof.inclusion[..]));
            let mut order = command.order.clone();
            list_references(&mut order).for_each(|id| combine_bytes(&mut id.0, &previous_id.0, u8::wrapping_sub));
            previous_id = command.order.compute_id();
            let row = Row { log_index: *index, sequence_index: proof.index, header: leaf.get_header(), order };
            let mut bytes = codec::encode(&row);
            let subtrahend = std::mem::replace(&mut previous_bytes, bytes.clone());
            combine_bytes(&mut bytes, &subtrahend, u8::wrapping_sub);
            differences.push(bytes);
        }
        let log_proofs = Vec::from_iter(leaves.iter().map(|included| (included.index, &included.inclusion[..])));
        let packed = Self(deflate_value(&PackedContent {
            signatures: first.signatures.clone(),
            signer,
            command_count,
            sequence_hashes: merge_inclusion_proofs(command_count.into(), &sequence_proofs).ok()?,
            log_hashes: merge_inclusion_proofs(tree_size, &log_proofs).ok()?,
            differences,
        }));
        // Commands can claim one sequence and have different roots.
        packed.unpack_leaves(tree_size).is_ok_and(|unpacked| unpacked == leaves).then_some(packed)
    }

    /// It verifies no signature and no path.
    pub fn unpack_leaves(&self, tree_size: u64) -> Result<Vec<IncludedLeaf>, DecodeError> {
        let PackedContent { signatures, signer, command_count, sequence_hashes, log_hashes, differences } =
            inflate_value(&self.0)?;
        if differences.len() > MAX_SEQUENCE_COMMAND_COUNT || signatures.len() > MAX_COMMAND_SIGNATURE_COUNT {
            let counts = format!("{} commands and {} signatures", differences.len(), signatures.len());
            return Err(DecodeError::Malformed(format!("a packed sequence has {counts}, which exceeds a limit")));
        }
        let mut rows = Vec::new();
        let (mut previous_id, mut previous_bytes) = (CommandId::default(), Vec::new());
        for mut bytes in differences {
            combine_bytes(&mut bytes, &previous_bytes, u8::wrapping_add);
            let mut row: Row = codec::decode(&bytes)?;
            list_references(&mut row.order).for_each(|id| combine_bytes(&mut id.0, &previous_id.0, u8::wrapping_add));
            (previous_id, previous_bytes) = (row.order.compute_id(), bytes);
            rows.push(row);
        }
        let convert_error = |error: MerkleError| DecodeError::Malformed(error.to_string());
        let members = Vec::from_iter(rows.iter().map(|row| (row.sequence_index.into(), hash_member(&row.order))));
        let paths = split_multiproof(command_count.into(), &members, &sequence_hashes).map_err(convert_error)?;
        let create_leaf = |(row, inclusion): (Row, Vec<Hash>)| {
            let sequence = Some(SequenceProof { signer, command_count, index: row.sequence_index, inclusion });
            let command = SignedCommand { order: row.order, signatures: signatures.clone(), sequence };
            (row.log_index, Leaf::from_header(row.header, Entry::Command(Box::new(command))))
        };
        let leaves = Vec::from_iter(rows.into_iter().zip(paths).map(create_leaf));
        let leaf_hashes = Vec::from_iter(leaves.iter().map(|(index, leaf)| (*index, leaf.compute_hash())));
        let paths = split_multiproof(tree_size, &leaf_hashes, &log_hashes).map_err(convert_error)?;
        Ok(leaves
            .into_iter()
            .zip(paths)
            .map(|((index, leaf), inclusion)| IncludedLeaf { leaf, index, inclusion })
            .collect())
    }
}

/// Lists the identifiers in `order` that usually name the command before it.
fn list_references(order: &mut CommandOrder) -> impl Iterator<Item = &mut CommandId> {
    let previous = order.extensions.campaign.as_mut().and_then(|link| link.previous.as_mut());
    order.predecessor.iter_mut().chain(previous)
}

fn combine_bytes(bytes: &mut [u8], operands: &[u8], operation: fn(u8, u8) -> u8) {
    bytes.iter_mut().zip(operands).for_each(|(byte, operand)| *byte = operation(*byte, *operand));
}

pub(crate) fn deflate_value(value: &impl BorshSerialize) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(&codec::encode(value), COMPRESSION_LEVEL)
}

pub(crate) fn inflate_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    let result = miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, MAX_INFLATED_BYTES);
    codec::decode(&result.map_err(|error| DecodeError::Malformed(error.to_string()))?)
}
