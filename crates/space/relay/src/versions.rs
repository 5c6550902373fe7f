//! Detects peers that use another version of the link frames or of the pass messages.

use orbital_protocol::NodeId;
use orbital_protocol::gateway::{LinkLayer, VersionMismatch};
use std::collections::BTreeMap;

/// A frame's version precedes its authentication, so a bit error can change it, but not in this many frames in a row.
const MIN_FRAME_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct VersionMonitor {
    /// Each mismatch with the number of consecutive inputs that had it.
    mismatches: BTreeMap<(NodeId, LinkLayer), (VersionMismatch, u32)>,
}

impl VersionMonitor {
    pub fn record_mismatch(&mut self, mismatch: VersionMismatch) {
        let (known, count) = self.mismatches.entry((mismatch.peer, mismatch.layer)).or_insert((mismatch, 0));
        *count = if *known == mismatch { count.saturating_add(1) } else { 1 };
        *known = mismatch;
        if *count == get_min_count(mismatch.layer) {
            tracing::error!("{mismatch}");
        }
    }

    /// Call it for each authentic input of the expected version.
    pub fn record_match(&mut self, peer: NodeId, layer: LinkLayer) {
        self.mismatches.remove(&(peer, layer));
    }

    pub fn list_mismatches(&self) -> Vec<VersionMismatch> {
        let confirmed = self.mismatches.values().filter(|(mismatch, count)| *count >= get_min_count(mismatch.layer));
        confirmed.map(|(mismatch, _)| *mismatch).collect()
    }
}

fn get_min_count(layer: LinkLayer) -> u32 {
    match layer {
        LinkLayer::Frame => MIN_FRAME_COUNT,
        LinkLayer::Message => 1,
    }
}
