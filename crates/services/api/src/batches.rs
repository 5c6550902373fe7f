//! Reads the entries at a list of positions, with one proof for each span of nearby ones.

use crate::blocking::join_task;
use crate::position::Position;
use futures::{StreamExt, stream};
use orbital_client::{Client, ClientError, EntryLocation};
use orbital_protocol::{BatchProof, Checkpoint, Leaf, NodeId, codec};
use orbital_search::{Filter, Order};
use tokio_util::task::AbortOnDropHandle;

const MAX_SPAN_LENGTH: u64 = 8192;
/// Each orphaned entry may need a proof of its own.
const MAX_BRANCH_SPAN_LENGTH: u64 = 128;
/// Reading this many entries that do not match costs about as much as one more proof.
const MAX_GAP_LENGTH: u64 = 1024;
const MAX_SPAN_BYTES: usize = 1 << 20;
/// A page ends with the span that takes it over this size.
const MAX_PAGE_BYTES: usize = 8 << 20;
const CONCURRENT_SPAN_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct BranchPosition {
    pub position: Position,
    /// The tree of a contested or orphaned branch. `None` selects the final entry.
    pub tree: Option<Checkpoint>,
}

enum SpanResult {
    Proofs(Vec<BatchProof>),
    /// The caller must divide the span.
    TooLong {
        max_length: u64,
    },
}

/// Proves the entries at a prefix of `positions` that match `filter`. Returns the proofs in `order`, which is that of
/// `positions`, and the length of the prefix, which ends with all branches of its last position.
pub(crate) async fn prove_positions(
    client: &Client,
    center: NodeId,
    positions: &[BranchPosition],
    order: Order,
    filter: Filter,
) -> Result<(Vec<BatchProof>, usize), ClientError> {
    let mut page = Vec::new();
    let mut byte_count = 0;
    let mut position_count = 0;
    let mut max_span_length = MAX_SPAN_LENGTH;
    let needs_more = |count: usize, byte_count| {
        count < positions.len()
            && (byte_count < MAX_PAGE_BYTES || positions[count - 1].position == positions[count].position)
    };
    while needs_more(position_count, byte_count) {
        let start_task = |span: Vec<BranchPosition>| {
            let client = client.clone();
            join_task(AbortOnDropHandle::new(tokio::spawn(async move {
                (span.len(), prove_span(&client, center, span, filter).await)
            })))
        };
        let spans = split_spans(&positions[position_count..], max_span_length);
        let mut results = stream::iter(spans).map(start_task).buffered(CONCURRENT_SPAN_COUNT);
        while needs_more(position_count, byte_count)
            && let Some((span_position_count, result)) = results.next().await
        {
            match result? {
                SpanResult::Proofs(mut proofs) => {
                    if order == Order::Descending {
                        proofs.reverse();
                    }
                    position_count += span_position_count;
                    byte_count += codec::get_encoded_size(&proofs);
                    page.extend(proofs);
                }
                SpanResult::TooLong { max_length } => {
                    assert!((1..max_span_length).contains(&max_length), "max_length {max_length} makes no progress");
                    max_span_length = max_length;
                    break;
                }
            }
        }
    }
    Ok((page, position_count))
}

fn split_spans(positions: &[BranchPosition], max_length: u64) -> Vec<Vec<BranchPosition>> {
    let is_same_span = |&BranchPosition { position: first, tree }: &BranchPosition, next: &BranchPosition| {
        let second = next.position;
        let max_length = if tree.is_some() { max_length.min(MAX_BRANCH_SPAN_LENGTH) } else { max_length };
        tree == next.tree
            && (first.epoch, first.index / max_length) == (second.epoch, second.index / max_length)
            && first.index.abs_diff(second.index) <= MAX_GAP_LENGTH
    };
    positions.chunk_by(is_same_span).map(<[_]>::to_vec).collect()
}

async fn prove_span(
    client: &Client,
    center: NodeId,
    span: Vec<BranchPosition>,
    filter: Filter,
) -> Result<SpanResult, ClientError> {
    let tree = span[0].tree;
    let mut span = Vec::from_iter(span.into_iter().map(|selected| selected.position));
    span.sort_unstable();
    let first = span[0].to_location(center);
    let end_index = span[span.len() - 1].index + 1;
    if span.len() == 1 && tree.is_none() {
        let proven = client.get_entry(first, None).await?;
        let proof = BatchProof { last_entry: proven.proof, runs: Vec::new() };
        return Ok(SpanResult::Proofs(Vec::from_iter(filter.matches_leaf(&proven.entry.leaf).then_some(proof))));
    }
    let is_selected = |index, leaf: &Leaf| {
        filter.matches_leaf(leaf) && span.binary_search_by_key(&index, |position| position.index).is_ok()
    };
    let mut proofs = Vec::new();
    let mut byte_count = 0;
    let mut index = first.index;
    while index < end_index {
        if byte_count >= MAX_SPAN_BYTES {
            return Ok(SpanResult::TooLong { max_length: index - first.index });
        }
        if let Some(tree) = tree {
            let batch = client.read_branch_entries(tree, index, (end_index - index) as u32).await?;
            proofs.extend(client.prove_branch_batch(&batch, is_selected).await?);
            index += batch.leaves.len() as u64;
            byte_count += codec::get_encoded_size(&batch.leaves);
            continue;
        }
        let batch = match client.read_entries(EntryLocation { index, ..first }, (end_index - index) as u32).await {
            // The log has forked or was closed since the search, so its ranges end at the anchor.
            Err(ClientError::Forked(_) | ClientError::Orphaned(_) | ClientError::EntryNotFound(_)) => {
                return Ok(SpanResult::TooLong { max_length: 1 });
            }
            batch => batch?,
        };
        proofs.extend(client.prove_batch(&batch, is_selected).await?);
        index += batch.leaves.len() as u64;
        byte_count += codec::get_encoded_size(&batch.leaves);
    }
    Ok(SpanResult::Proofs(proofs))
}
