//! What satellites had voted for when they lost their disks. No node knows this, but the fault model counts by it.

use orbital_protocol::{BlockId, NodeId, Phase, View};
use orbital_root::{ReadmissionPlan, Replica};
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
struct VoteMarks {
    /// The greatest block that the satellite commit-voted for or held as final.
    lock: BlockId,
    /// The committee epoch and view of its last vote.
    view: (u32, View),
}

#[derive(Default)]
pub(crate) struct LostVotes {
    at_last_stop: BTreeMap<NodeId, VoteMarks>,
    at_disk_loss: BTreeMap<NodeId, VoteMarks>,
}

impl LostVotes {
    /// Records the marks of a satellite whose process is about to stop.
    pub fn record_stop(&mut self, satellite: NodeId, replica: &Replica) {
        let head = replica.get_snapshot().head.header.compute_id();
        let [prepared, lock] = [Phase::Prepare, Phase::Commit].map(|phase| {
            let own_votes = replica.list_newest_votes(phase).filter(|vote| vote.voter == satellite);
            own_votes.map(|vote| vote.statement.block).fold(head, BlockId::max)
        });
        let last = prepared.max(lock);
        self.at_last_stop.insert(satellite, VoteMarks { lock, view: (last.committee_epoch, last.view) });
    }

    /// Records that the disk of a satellite no longer holds the marks of its last stop.
    pub fn record_disk_loss(&mut self, satellite: NodeId) {
        self.at_disk_loss.extend(self.at_last_stop.remove_entry(&satellite));
    }

    /// Counts the satellites that `readmission` lets vote from below their lost votes. They are faulty under P2.
    pub fn count_faulty_satellites(&self, readmission: &ReadmissionPlan) -> usize {
        let reported_view = (readmission.base.committee_epoch, readmission.view);
        let lost_marks =
            readmission.requests.iter().filter_map(|request| self.at_disk_loss.get_key_value(&request.satellite));
        let lost_marks: BTreeMap<_, _> = lost_marks.collect();
        lost_marks.values().filter(|marks| marks.lock > readmission.base || marks.view > reported_view).count()
    }
}
