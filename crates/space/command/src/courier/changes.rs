//! Records which satellites' data has changed, so that queues and summaries are rebuilt for those alone.

use orbital_protocol::NodeId;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct ChangeLog {
    revision: u64,
    /// The last revision that changed the data of all satellites.
    reset_revision: u64,
    /// The last change of each satellite, and the inverse of that map.
    revisions: BTreeMap<NodeId, u64>,
    satellites: BTreeMap<u64, NodeId>,
}

impl ChangeLog {
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_satellite_revision(&self, satellite: NodeId) -> u64 {
        self.get_change_revision(satellite).max(self.reset_revision)
    }

    /// Like [`Self::get_satellite_revision`], without the resets.
    pub fn get_change_revision(&self, satellite: NodeId) -> u64 {
        self.revisions.get(&satellite).copied().unwrap_or(0)
    }

    /// Records a change that affects no queue.
    pub fn increment_revision(&mut self) {
        self.revision += 1;
    }

    pub fn record_change(&mut self, satellite: NodeId) {
        self.revision += 1;
        if let Some(previous) = self.revisions.insert(satellite, self.revision) {
            self.satellites.remove(&previous);
        }
        self.satellites.insert(self.revision, satellite);
    }

    pub fn record_reset(&mut self) {
        self.revision += 1;
        self.reset_revision = self.revision;
    }

    /// Lists the satellites whose data has changed after `revision`, or returns `None` if that of all has.
    pub fn list_changes_after(&self, revision: u64) -> Option<impl Iterator<Item = NodeId>> {
        (revision >= self.reset_revision)
            .then(|| self.satellites.range(revision + 1..).map(|(_, satellite)| *satellite))
    }
}
