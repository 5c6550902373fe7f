//! What the status of a command takes from outside the entries that name it.

use super::{CommandStatus, StoppedPredecessor};
use orbital_protocol::*;

/// What the gateways, the contact plan and the predecessor's status add to a report. The default value excludes no run and
/// shows no obstacle, so it is the result of a failed read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatusEvidence {
    /// No root block with the command can be final before this time.
    pub earliest_root_final: MissionTime,
    /// Unless a log has an uplink of the command, it cannot be on board before this time.
    pub earliest_arrival: MissionTime,
    /// Its predecessor cannot have run, or its image cannot be complete, before this time.
    pub earliest_prerequisite: MissionTime,
    pub stopped_predecessor: Option<StoppedPredecessor>,
    pub stall_cause: Option<StallCause>,
    /// Whether a gateway needs the image, and every gateway that answers lacks it.
    pub is_image_missing: bool,
    /// Whether a governance operation that is not root-final yet voids the command.
    pub is_voiding_pending: bool,
    /// Whether such an operation voids each of its effective cancellations.
    pub is_cancellation_voiding_pending: bool,
    /// A center that has answered the lookup, but has not listed its governance operations. One of them may void the command.
    pub unread_governance_center: Option<NodeId>,
    /// Whether a quorum of the root needs satellites that are silent or do not vote.
    pub lacks_quorum: bool,
}

impl StatusEvidence {
    /// Adds the status of the command's predecessor, which cannot change before `next_change_time`.
    pub fn add_predecessor(&mut self, predecessor: &CommandStatus, next_change_time: MissionTime) {
        self.stopped_predecessor = predecessor.successor_obstacle;
        if !predecessor.may_have_run {
            self.earliest_prerequisite = self.earliest_prerequisite.max(next_change_time);
        }
    }

    /// Like [`Self::add_predecessor`] and after it, for a prerequisite. Its outcome cannot be on board before `next_change_time`.
    pub fn add_prerequisite(&mut self, prerequisite: &CommandStatus, next_change_time: MissionTime) {
        let obstacle = prerequisite.successor_obstacle;
        let obstacles = obstacle.into_iter().chain(self.stopped_predecessor);
        self.stopped_predecessor = obstacles.max_by_key(|stopped| stopped.is_final);
        if !prerequisite.may_have_run || obstacle.is_some_and(|stopped| stopped.is_final) {
            self.earliest_prerequisite = self.earliest_prerequisite.max(next_change_time);
        }
    }

    /// Returns the time from which newer evidence may deny a run that this evidence, which is of `now`, does not.
    pub fn find_expiry(&self, now: MissionTime) -> Option<MissionTime> {
        (self.earliest_prerequisite > now).then_some(self.earliest_prerequisite)
    }
}
