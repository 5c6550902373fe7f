//! What is root-final in a log whose final anchor is of a tree that a hacked center has invented.
//!
//! Final heads skip heights, so the last anchor of the stored tree may appear only under a witnessed header.

use super::Observations;
use crate::record::{Answer, Event, Head};
use orbital_protocol::{Checkpoint, Hash, LogId};
use std::collections::HashMap;

/// The hash of each leaf that `orbital byzantine gateway` appends to the tree that the root has anchored.
pub const FILLER_LEAF_HASH: Hash = Hash([0xee; 32]);

/// Returns the size of each withheld log's stored tree that the anchor in `final_head` extends, from `proven_sizes` on.
pub(super) fn find_extended_sizes(
    run: &Observations,
    final_head: &Head,
    proven_sizes: &HashMap<LogId, u64>,
) -> HashMap<LogId, u64> {
    let anchors = final_head.anchors.iter().map(|(anchor, _)| anchor);
    let sizes = anchors.filter(|anchor| run.faults.is_withheld(anchor.log)).filter_map(|anchor| {
        let first_size = proven_sizes.get(&anchor.log).copied().unwrap_or(0);
        let tree = &run.logs.get(&anchor.log)?.tree;
        Some((anchor.log, tree.find_padded_prefix(first_size, FILLER_LEAF_HASH, anchor.size, anchor.root)?))
    });
    sizes.collect()
}

/// Lists the checkpoint of each proof under a witnessed header that a client has read.
pub(super) fn list_witnessed_checkpoints(run: &Observations) -> impl Iterator<Item = &Checkpoint> {
    let events = run.records.iter().chain(&run.python_records).flat_map(|record| &record.events);
    events.filter_map(|timed| {
        let Event::Read(read) = &timed.event else { return None };
        let Answer::Proof(proof) = &read.answer else { return None };
        proof.root_record.is_witnessed().then_some(&proof.root_record.record.checkpoint)
    })
}
