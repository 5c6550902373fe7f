//! The one function from facts to the status of a command: [`CommandReport::derive_status`].
//!
//! Every interface shows its result and derives nothing. The absence of an uplink or an outcome never denies a run. Only a
//! signature of the target, a release that every log lacks, or a lower bound on the start does.

mod evidence;
mod obstacle;
mod stage;

pub use evidence::StatusEvidence;
pub use obstacle::{Obstacle, StoppedPredecessor};

use crate::{CommandReport, CommandStage};
use orbital_protocol::*;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommandStatus {
    pub stage: CommandStage,
    /// Whether nothing further is expected. An outcome that arrives late can still replace `outcome-unknown`.
    pub is_terminal: bool,
    /// Whether a caller that waits for the command's end can stop.
    pub is_settled: bool,
    /// False only if the command has certainly not run.
    pub may_have_run: bool,
    /// Whether it may have taken effect, and its target has not signed that it has. False for a cancellation or confirmation.
    pub is_run_unknown: bool,
    /// Why it is not expected to start from now on, with the decisive cause first.
    pub obstacles: Vec<Obstacle>,
    /// `None` if nothing further is expected.
    pub awaited: Option<AwaitedEvent>,
    /// Set if its successors are not expected to start.
    pub successor_obstacle: Option<StoppedPredecessor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum AwaitedEvent {
    Approval,
    RootFinality,
    /// Too few satellites can vote.
    Quorum,
    Uplink,
    /// The target's word that it has the command.
    Acceptance,
    /// A limit of a gateway or of the target keeps it from the gate.
    Capacity,
    /// No gateway that answers has the image.
    ImageUpload,
    /// Its time, its image or its predecessor.
    Start,
    Confirmation,
    /// Two people have yet to select the alternative, or another member of its group.
    Selection,
    /// The target's answer to a cancellation.
    Cancellation,
    /// The downlink of the target's last word.
    Outcome,
}

impl CommandStatus {
    /// A forecast assumes that the command has not run, and that only time and an approval separate it from its start.
    pub fn allows_forecast(&self) -> bool {
        self.stage.is_under_way() && !self.may_have_run && self.obstacles.is_empty()
    }

    /// Returns the name under which a summary counts the command: its decisive obstacle while it is open, or else its stage.
    pub fn get_label(&self) -> String {
        match self.obstacles.first() {
            Some(obstacle) if !self.is_terminal && self.stage.is_under_way() => obstacle.get_kind().to_owned(),
            _ => self.stage.to_string(),
        }
    }
}

impl CommandReport {
    /// Derives the status at `now` from the entries, from the logs that were read, and from the newest root `state`.
    pub fn derive_status(&self, state: &RootState, evidence: &StatusEvidence, now: MissionTime) -> CommandStatus {
        let (stage, is_terminal) = self.get_stage_at(now);
        let outcome = self.get_terminal_outcome();
        let may_have_run = match outcome {
            Some(_) if self.is_certainly_unreleased(state) => false,
            Some(kind) => kind.is_success() || kind.is_effect_unknown(),
            None if stage == CommandStage::OutcomeUnknown => true,
            None => self.find_earliest_start(state, evidence).is_some_and(|start| start <= now),
        };
        let is_success = outcome.is_some_and(OutcomeKind::is_success);
        let is_withdrawn = (stage == CommandStage::Withdrawn || self.release.has_orphaned_approval)
            && self.find_authorized_cancellation().is_some();
        let mut status = CommandStatus {
            stage,
            is_terminal,
            is_settled: is_terminal
                || (self.release.is_abandoned && !self.has_other_center(&self.unread_centers))
                || (is_withdrawn && !self.release.was_approved && self.unread_centers.is_empty()),
            may_have_run,
            is_run_unknown: may_have_run && !is_success && !self.command.order.action.is_control(),
            obstacles: self.list_obstacles(state, evidence, now),
            awaited: None,
            successor_obstacle: None,
        };
        status.awaited = self.find_awaited_event(&status, state, evidence, now);
        status.successor_obstacle = self.find_successor_obstacle(&status);
        status
    }

    /// Returns a lower bound on the start of a command without a terminal outcome. Returns `None` if its target has signed
    /// its cancellation, or if every log that could have released it was read and has not.
    fn find_earliest_start(&self, state: &RootState, evidence: &StatusEvidence) -> Option<MissionTime> {
        if self.has_signed_cancellation() {
            return None;
        }
        let has_lost_tail = self.coverage.has_lost_tail(state);
        let is_unselected = self.command.order.get_group_role() == GroupRole::Alternative && !self.has_selection();
        if is_unselected && !has_lost_tail && self.unread_centers.is_empty() {
            return None;
        }
        let release_time = if self.release.was_deliverable {
            MissionTime::ZERO
        } else if !self.may_have_unread_release(has_lost_tail) {
            return None;
        } else if self.release.was_routine {
            MissionTime::ZERO
        } else {
            evidence.earliest_root_final
        };
        // An uplink in a contact that the plan lacks shows only in the log of its gateway, so every log must be whole.
        let may_hide_uplink = has_lost_tail
            || !self.unread_centers.is_empty()
            || matches!(self.status, EntryStatus::Contested | EntryStatus::Orphaned);
        let has_event = self.has_uplink() || !self.outcomes.is_empty() || !self.replaced_key_outcomes.is_empty();
        let arrival_time = if has_event || may_hide_uplink { MissionTime::ZERO } else { evidence.earliest_arrival };
        // A target that has lost its disk also requests an image that it had received before.
        let may_have_lost_image = matches!(self.command.order.action, CommandAction::SoftwareLoad { .. })
            && (self.is_for_earlier_incarnation(state)
                || self.outcomes.iter().any(|outcome| outcome.kind == OutcomeKind::Held));
        let prerequisite_time = if may_have_lost_image { MissionTime::ZERO } else { evidence.earliest_prerequisite };
        Some(self.release.earliest_run_time.max(release_time).max(arrival_time).max(prerequisite_time))
    }

    /// Returns whether it is hazardous, every log shows it without an approval, and its target has signed only that its records are
    /// lost. A target answers a cancellation in that way even if it has never had the command.
    fn is_certainly_unreleased(&self, state: &RootState) -> bool {
        self.release.approved_at.is_none()
            && !self.release.was_routine
            && self.unread_centers.is_empty()
            && !self.coverage.has_lost_tail(state)
            && !self.has_uplink()
            && self.replaced_key_outcomes.is_empty()
            && self.outcomes.iter().all(|outcome| outcome.kind.may_conceal_outcome())
    }

    /// Returns whether a log that is unread or lost can have the approval or the root proof that the reader lacks.
    fn may_have_unread_release(&self, has_lost_tail: bool) -> bool {
        let release = &self.release;
        if !release.may_have_unseen_approval {
            // A center that is cut off from the reader still collects votes at its station, and can have a newer head.
            return release.was_approved && !release.is_abandoned && !self.unread_centers.is_empty();
        }
        // An approval cannot be root-final in a log that has orphaned the earlier order.
        let has_unread_log = if release.is_abandoned {
            self.has_other_center(&self.unread_centers)
        } else {
            !self.unread_centers.is_empty()
        };
        // A lost tail was not root-final, so only a routine command can have run on it.
        has_unread_log || (has_lost_tail && release.was_routine)
    }

    fn find_awaited_event(
        &self,
        status: &CommandStatus,
        state: &RootState,
        evidence: &StatusEvidence,
        now: MissionTime,
    ) -> Option<AwaitedEvent> {
        let obstacle = status.obstacles.first();
        // These leave the command on its way to the target, where it may still run.
        let is_blocked = obstacle.is_some_and(|obstacle| !obstacle.is_undecided());
        if status.is_terminal || (self.release.is_abandoned && !status.may_have_run) {
            return None;
        }
        // These two need an operator whether or not the command has run.
        if obstacle == Some(&Obstacle::ImageMissing) {
            return Some(AwaitedEvent::ImageUpload);
        }
        let is_held = status.stage == CommandStage::Reported(OutcomeKind::Held);
        if is_held && !is_blocked && !(status.may_have_run && self.may_have_confirmation_on_board()) {
            return Some(AwaitedEvent::Confirmation);
        }
        let is_unselected =
            matches!(obstacle, Some(Obstacle::Unselected { is_selection_sent: false } | Obstacle::SelectionUncertain));
        if is_unselected && status.stage == CommandStage::Reported(OutcomeKind::Accepted) {
            return Some(AwaitedEvent::Selection);
        }
        if status.may_have_run {
            return Some(AwaitedEvent::Outcome);
        }
        let is_approvable = self.check_approvability(state, now).is_ok();
        Some(match obstacle {
            Some(Obstacle::Cancelled | Obstacle::Unapprovable(_)) => return None,
            Some(Obstacle::Predecessor(predecessor)) if predecessor.is_final => return None,
            Some(Obstacle::Voided) if !is_approvable && !self.has_uplink() && self.outcomes.is_empty() => {
                return None;
            }
            Some(Obstacle::Contested) if !self.release.was_deliverable => AwaitedEvent::RootFinality,
            Some(Obstacle::CancellationPending | Obstacle::CancellationUncertain | Obstacle::CancellationVoided) => {
                AwaitedEvent::Cancellation
            }
            _ if is_approvable => AwaitedEvent::Approval,
            Some(Obstacle::Stalled(StallCause::PredecessorUnverifiable | StallCause::RejoinPending)) => {
                AwaitedEvent::Outcome
            }
            Some(Obstacle::Stalled(_)) => AwaitedEvent::Capacity,
            _ if is_blocked => AwaitedEvent::Outcome,
            _ => match self.get_copy_stage() {
                CommandStage::AwaitingRoot if evidence.lacks_quorum => AwaitedEvent::Quorum,
                CommandStage::AwaitingRoot => AwaitedEvent::RootFinality,
                CommandStage::AwaitingUplink => AwaitedEvent::Uplink,
                CommandStage::Uplinked => AwaitedEvent::Acceptance,
                _ if obstacle.is_some() => AwaitedEvent::Outcome,
                _ => AwaitedEvent::Start,
            },
        })
    }

    fn find_successor_obstacle(&self, status: &CommandStatus) -> Option<StoppedPredecessor> {
        let is_final = match (self.get_terminal_outcome(), status.obstacles.first()) {
            (Some(kind), _) if kind.is_success() => return None,
            (Some(kind), _) => !kind.may_conceal_outcome(),
            _ if status.may_have_run => return None,
            _ if status.is_terminal || self.release.is_abandoned => {
                self.unread_centers.is_empty() && !self.release.has_pending_table
            }
            (None, Some(Obstacle::Predecessor(earlier))) => return Some(*earlier),
            (None, Some(obstacle)) if obstacle.is_delay() => return None,
            (None, obstacle) => *obstacle? == Obstacle::Cancelled,
        };
        Some(StoppedPredecessor { id: self.id, is_final })
    }

    fn may_have_confirmation_on_board(&self) -> bool {
        self.list_current_confirmations().any(|request| {
            let is_sent = request.stage != CommandStage::AwaitingUplink || !self.unread_centers.is_empty();
            request.is_authorized && is_sent && request.stage != CommandStage::Reported(OutcomeKind::WrongBoot)
        })
    }

    fn has_signed_cancellation(&self) -> bool {
        let executed = CommandStage::Reported(OutcomeKind::Executed);
        self.cancellations.iter().any(|request| request.is_authorized && request.stage == executed)
    }
}
