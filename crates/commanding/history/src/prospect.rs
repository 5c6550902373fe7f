//! Whether a command may have run, and whether it can still start. Every interface decides with these functions.

use crate::{CommandRefusal, CommandReport, CommandRequest, CommandStage};
use orbital_protocol::*;

/// What is known about a command beyond the entries that name it. The default value excludes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunEvidence {
    /// Whether a gateway may have sent it without having logged that yet.
    pub may_lack_uplink_entry: bool,
    /// Whether its predecessor has not run, or its image cannot be complete on board.
    pub lacks_prerequisite: bool,
    /// Whether a pass that the reader's plan lacks can have completed its delivery, and its predecessor may have run. The
    /// two fields above count only planned passes.
    pub may_have_unplanned_delivery: bool,
    pub stopped_predecessor: Option<StoppedPredecessor>,
}

impl Default for RunEvidence {
    fn default() -> Self {
        Self {
            may_lack_uplink_entry: true,
            lacks_prerequisite: false,
            may_have_unplanned_delivery: false,
            stopped_predecessor: None,
        }
    }
}

/// A command that is not expected to succeed, and that another one follows, directly or through others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoppedPredecessor {
    pub id: CommandId,
    /// False if it can still succeed, for example because its cancellation arrives too late.
    pub is_final: bool,
}

/// Why a command is not expected to start from now on, whether or not it has run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StartObstacle {
    /// Its stage is terminal.
    Ended,
    /// The target has signed its cancellation.
    Cancelled,
    /// It has never had an approval, and gets none.
    Unapprovable(CommandRefusal),
    /// Its entry is contested or orphaned.
    Fork,
    DeadlinePassed,
    WrongIncarnation,
    /// It was authorized, and no copy of it is under the newest registry, or its target is retired.
    Voided,
    /// An authorized cancellation is on its way.
    PendingCancellation,
    /// An authorized cancellation is contested or orphaned. The gate applies it, but only if a gateway has received it.
    UncertainCancellation,
    /// A governance operation has voided its cancellation, which stops it only if the target has applied it before.
    VoidedCancellation,
    Predecessor(StoppedPredecessor),
}

impl CommandReport {
    /// Returns whether the command has run or may have run by `now`, for all that the centers have logged.
    pub fn may_have_run(&self, now: MissionTime) -> bool {
        self.may_have_run_given(RunEvidence::default(), now)
    }

    /// Does what [`Self::may_have_run`] does, with `evidence` from gateways and from the predecessor's report.
    pub fn may_have_run_given(&self, evidence: RunEvidence, now: MissionTime) -> bool {
        if let Some(kind) = self.get_terminal_outcome() {
            return kind.is_success() || kind.is_effect_unknown();
        }
        if self.get_stage_at(now).0 == CommandStage::OutcomeUnknown {
            return true;
        }
        let may_be_on_board = !(self.deliveries.is_empty() && self.outcomes.is_empty() && self.unread_centers.is_empty())
                || evidence.may_lack_uplink_entry
                // The entry of its uplink may be on the same branch.
                || matches!(self.status, EntryStatus::Contested | EntryStatus::Orphaned);
        (self.was_deliverable() || self.may_have_unread_approval() || self.may_have_unread_root_proof())
            && may_be_on_board
            && now >= self.earliest_run_time
            && !evidence.lacks_prerequisite
            && !self.has_signed_cancellation()
    }

    /// Returns whether a possible run replaces its forecast and the event that it awaits. An unlikely one does
    /// not, since approvers need both throughout an outage.
    pub fn is_run_plausible(&self, evidence: RunEvidence, now: MissionTime) -> bool {
        let is_center_isolated =
            self.unread_centers.contains(&self.location.log.center) && evidence.may_lack_uplink_entry;
        let is_unlikely = (self.may_have_unseen_approval && self.is_unseen_approval_unlikely)
            || (self.may_have_unread_root_proof() && !is_center_isolated);
        self.may_have_run_given(evidence, now) && !is_unlikely
    }

    /// Returns whether only the gateways can exclude that the command has run, since no entry shows an uplink.
    pub fn needs_uplink_evidence(&self, now: MissionTime) -> bool {
        self.deliveries.is_empty() && self.outcomes.is_empty() && !self.get_stage_at(now).1 && self.may_have_run(now)
    }

    /// Returns whether the command may have taken effect, and its target has not signed that it has.
    pub fn is_run_unknown(&self, evidence: RunEvidence, now: MissionTime) -> bool {
        !self.command.order.action.is_control()
            && !self.get_terminal_outcome().is_some_and(OutcomeKind::is_success)
            && self.may_have_run_in_any_pass(evidence, now)
    }

    /// Does what [`Self::may_have_run_given`] does, without assuming that the gateways follow the reader's plan.
    pub fn may_have_run_in_any_pass(&self, evidence: RunEvidence, now: MissionTime) -> bool {
        self.may_have_run_given(evidence, now) || (evidence.may_have_unplanned_delivery && self.may_have_run(now))
    }

    /// Does what [`Self::is_run_unknown`] does for a report of a catalog, which names no `unread_centers` itself.
    pub fn is_run_unknown_given(&self, unread_centers: &[NodeId], evidence: RunEvidence, now: MissionTime) -> bool {
        if unread_centers.is_empty() || self.get_terminal_outcome().is_some() {
            return self.is_run_unknown(evidence, now);
        }
        let mut report = self.clone();
        report.set_unread_centers(unread_centers);
        report.is_run_unknown(evidence, now)
    }

    /// Returns `None` if the command can still start with no other intervention than its approval or confirmation.
    pub fn find_start_obstacle(&self, state: &RootState, now: MissionTime) -> Option<StartObstacle> {
        let (stage, is_terminal) = self.get_stage_at(now);
        if is_terminal || self.is_abandoned {
            Some(StartObstacle::Ended)
        } else if self.has_signed_cancellation() {
            Some(StartObstacle::Cancelled)
        } else if matches!(stage, CommandStage::Contested | CommandStage::Orphaned) {
            Some(StartObstacle::Fork)
        } else if !self.was_approved {
            let refusal = self.check_approvability(state, now).err().or_else(|| self.campaign_refusal.clone());
            refusal.map(StartObstacle::Unapprovable)
        } else if now > self.command.order.get_start_deadline() {
            Some(StartObstacle::DeadlinePassed)
        } else if self.is_for_earlier_incarnation(state) {
            Some(StartObstacle::WrongIncarnation)
        } else if !self.has_valid_copy || state.registry.committee.get_keys(self.command.order.satellite).is_none() {
            Some(StartObstacle::Voided)
        } else if self.find_effective_cancellation().is_some() {
            Some(StartObstacle::PendingCancellation)
        } else {
            let is_uncertain = |request: &CommandRequest| {
                request.is_authorized && matches!(request.stage, CommandStage::Contested | CommandStage::Orphaned)
            };
            if self.cancellations.iter().any(is_uncertain) {
                return Some(StartObstacle::UncertainCancellation);
            }
            self.cancellations.iter().any(|request| request.is_voided).then_some(StartObstacle::VoidedCancellation)
        }
    }

    /// Does what [`Self::find_start_obstacle`] does, with `evidence` from the predecessor's report.
    pub fn find_start_obstacle_given(
        &self,
        evidence: RunEvidence,
        state: &RootState,
        now: MissionTime,
    ) -> Option<StartObstacle> {
        self.find_start_obstacle(state, now).or(evidence.stopped_predecessor.map(StartObstacle::Predecessor))
    }

    /// Returns [`RunEvidence::stopped_predecessor`] for the successors of this command.
    pub fn find_successor_obstacle(
        &self,
        evidence: RunEvidence,
        state: &RootState,
        now: MissionTime,
    ) -> Option<StoppedPredecessor> {
        let is_final = match self.get_terminal_outcome() {
            Some(kind) if kind.is_success() => return None,
            Some(kind) => !kind.may_conceal_outcome(),
            None if self.may_have_run_given(evidence, now) => return None,
            None => match self.find_start_obstacle_given(evidence, state, now)? {
                StartObstacle::Predecessor(earlier) => return Some(earlier),
                StartObstacle::Cancelled => true,
                StartObstacle::Ended => self.unread_centers.is_empty() && !self.has_pending_release,
                _ => false,
            },
        };
        Some(StoppedPredecessor { id: self.id, is_final })
    }

    /// Returns whether a caller that waits for the command's end can stop. Call [`Self::apply_time`] first.
    pub fn is_settled(&self) -> bool {
        self.is_terminal
            || (self.is_abandoned && !self.has_other_center(&self.unread_centers))
            || (self.stage == CommandStage::Withdrawn && !self.was_approved && self.unread_centers.is_empty())
    }

    /// Returns the authorized cancellation that is on its way to the target, or that the target has applied.
    pub fn find_effective_cancellation(&self) -> Option<&CommandRequest> {
        self.find_open_cancellation().filter(|request| request.is_authorized)
    }

    /// An approval cannot be root-final in a log that has orphaned the earlier order.
    fn may_have_unread_approval(&self) -> bool {
        let has_unread_log = if self.is_abandoned {
            self.has_other_center(&self.unread_centers)
        } else {
            !self.unread_centers.is_empty()
        };
        self.may_have_unseen_approval && has_unread_log
    }

    /// A center that is cut off from the reader still collects votes at its station, and can have a newer head.
    fn may_have_unread_root_proof(&self) -> bool {
        self.was_approved && !self.was_deliverable() && !self.is_abandoned && !self.unread_centers.is_empty()
    }

    /// Returns whether `centers` has any but that of `location`.
    pub(crate) fn has_other_center(&self, centers: &[NodeId]) -> bool {
        centers.iter().any(|center| *center != self.location.log.center)
    }

    fn has_signed_cancellation(&self) -> bool {
        let executed = CommandStage::Reported(OutcomeKind::Executed);
        self.cancellations.iter().any(|request| request.is_authorized && request.stage == executed)
    }
}
