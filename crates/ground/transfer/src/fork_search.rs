//! Finds where a local log leaves a trusted tree.

use crate::{LogRequest, LogResponse, SourceFault, TransferError};
use orbital_merkle::{Hash, MemoryTree, MerkleError};
use orbital_protocol::{Checkpoint, LogView};

/// Tree levels descended per round trip: 16 hashes, or 512 bytes.
const LEVELS_PER_REQUEST: u32 = 4;

/// The level, the index and the hash of a node of the winner.
type WinnerNode = (u32, u64, Hash);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SearchStep {
    /// Send the next request, to any source.
    Continue,
    /// The first differing index, or `None` if one log is a prefix of the other.
    Finished(Option<u64>),
}

/// Starts from the winner's frontier at the smaller of the two sizes and descends into the first subtree that differs.
/// Each response must hash to a node that is already verified, so a lying source causes an error and never a wrong index.
pub struct ForkSearch {
    winner: Checkpoint,
    common_size: u64,
    difference: Option<WinnerNode>,
}

impl ForkSearch {
    /// Returns `None` if one of the logs is empty.
    pub fn start_search(local_size: u64, winner: Checkpoint) -> Option<Self> {
        let common_size = local_size.min(winner.size);
        (common_size > 0).then_some(Self { winner, common_size, difference: None })
    }

    pub fn get_request(&self) -> LogRequest {
        let Some((parent_level, parent_index, _)) = self.difference else {
            return LogRequest::Prefix { prefix_size: self.common_size, tree_size: self.winner.size };
        };
        let height = parent_level.min(LEVELS_PER_REQUEST);
        let level = (parent_level - height) as u8;
        let first_index = parent_index << height;
        LogRequest::Nodes { level, first_index, count: 1 << height }
    }

    /// Takes the response to [`Self::get_request`]. After an error the search is unchanged.
    pub fn handle_response(&mut self, local: &dyn LogView, response: LogResponse) -> Result<SearchStep, TransferError> {
        let mut difference = None;
        for node @ (level, index, hash) in self.verify_nodes(response)? {
            if local.get_subtree_hash(level, index).map_err(MerkleError::from)? != hash {
                difference = Some(node);
                break;
            }
        }
        match (difference, self.difference) {
            (None, None) => Ok(SearchStep::Finished(None)),
            (Some((0, index, _)), _) => Ok(SearchStep::Finished(Some(index))),
            (Some(_), _) => {
                self.difference = difference;
                Ok(SearchStep::Continue)
            }
            // The local parent is not the hash of the local children, so the local tree is corrupt.
            (None, Some((level, index, expected_root))) => {
                let root = local.get_subtree_hash(level, index).map_err(MerkleError::from)?;
                Err(MerkleError::RootMismatch { root, expected_root }.into())
            }
        }
    }

    fn verify_nodes(&self, response: LogResponse) -> Result<Vec<WinnerNode>, SourceFault> {
        let mismatch = SourceFault::TreeMismatch { tree_size: self.winner.size };
        match (self.get_request(), response) {
            (LogRequest::Prefix { prefix_size, tree_size }, LogResponse::Prefix(proof)) => {
                proof.compute_prefix_root(prefix_size, tree_size, self.winner.root).map_err(|_| mismatch)?;
                Ok(proof.prefix.list_subtrees().collect())
            }
            (LogRequest::Nodes { level, first_index, count }, LogResponse::Nodes(hashes))
                if hashes.len() == usize::from(count) =>
            {
                let parent_hash = MemoryTree::from_iter(hashes.iter().copied()).compute_root();
                if self.difference.is_none_or(|(.., expected_hash)| expected_hash != parent_hash) {
                    return Err(mismatch);
                }
                Ok((first_index..).zip(hashes).map(|(index, hash)| (level.into(), index, hash)).collect())
            }
            (_, LogResponse::Unavailable) => Err(SourceFault::Unavailable),
            _ => Err(SourceFault::UnexpectedResponse),
        }
    }
}
