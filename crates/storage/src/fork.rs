//! Finds where a local log leaves a certified branch.

use crate::transfer::{LogPeer, LogRequest, LogResponse, TransferError};
use orbital_merkle::{CompactRange, Hash, MemoryTree, MerkleError};
use orbital_protocol::{Checkpoint, LogView};

/// Tree levels descended per round trip: 16 hashes, or 512 bytes.
const LEVELS_PER_REQUEST: u32 = 4;

/// Returns the first index at which `local` differs from the log with checkpoint `winner`, or `None` if one is a
/// prefix of the other.
///
/// The search starts from the winner's frontier at the smaller of the two sizes and descends into the first subtree
/// that differs. Each response must hash to a node that is already verified, so a lying peer causes an error and
/// never a wrong index.
pub fn find_first_difference(
    local: &impl LogView,
    peer: &mut impl LogPeer,
    winner: &Checkpoint,
) -> Result<Option<u64>, TransferError> {
    let common_size = local.get_size().min(winner.size);
    if common_size == 0 {
        return Ok(None);
    }
    let mut difference = find_differing_node(local, request_frontier(peer, common_size, winner)?.list_subtrees())?;
    while let Some((parent_level @ 1.., parent_index, parent_hash)) = difference {
        let height = parent_level.min(LEVELS_PER_REQUEST);
        let (level, first_index) = (parent_level - height, parent_index << height);
        let hashes = match peer.send_request(&LogRequest::Nodes { level: level as u8, first_index, count: 1 << height })
        {
            LogResponse::Nodes(hashes) if hashes.len() == 1 << height => hashes,
            LogResponse::Unavailable => return Err(TransferError::Unavailable),
            _ => return Err(TransferError::InvalidResponse),
        };
        if MemoryTree::from_iter(hashes.iter().copied()).compute_root() != parent_hash {
            return Err(TransferError::InvalidResponse);
        }
        let nodes = (first_index..).zip(hashes).map(|(index, hash)| (level, index, hash));
        let Some(child) = find_differing_node(local, nodes)? else {
            // The local parent is not the hash of the local children, so the local tree is corrupt.
            let root = local.get_subtree_hash(parent_level, parent_index).map_err(describe_local_error)?;
            return Err(TransferError::LocalTree(MerkleError::RootMismatch { root, expected_root: parent_hash }));
        };
        difference = Some(child);
    }
    Ok(difference.map(|(_, index, _)| index))
}

fn request_frontier(peer: &mut impl LogPeer, size: u64, winner: &Checkpoint) -> Result<CompactRange, TransferError> {
    match peer.send_request(&LogRequest::Prefix { prefix_size: size, tree_size: winner.size }) {
        LogResponse::Prefix(proof) if proof.compute_prefix_root(size, winner.size, winner.root).is_ok() => {
            Ok(proof.prefix)
        }
        LogResponse::Unavailable => Err(TransferError::Unavailable),
        _ => Err(TransferError::InvalidResponse),
    }
}

/// Returns the first of the winner's `(level, index, hash)` nodes that `local` does not have.
fn find_differing_node(
    local: &impl LogView,
    nodes: impl Iterator<Item = (u32, u64, Hash)>,
) -> Result<Option<(u32, u64, Hash)>, TransferError> {
    for (level, index, hash) in nodes {
        if local.get_subtree_hash(level, index).map_err(describe_local_error)? != hash {
            return Ok(Some((level, index, hash)));
        }
    }
    Ok(None)
}

fn describe_local_error(error: orbital_merkle::SourceError) -> TransferError {
    TransferError::LocalTree(error.into())
}
