//! The facts that keep a command from starting.

use super::StatusEvidence;
use crate::{CommandRefusal, CommandReport, CommandRequest, CommandStage, GroupOrder};
use orbital_protocol::*;
use std::fmt;

/// A command that is not expected to succeed, and that another one follows, directly or through others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoppedPredecessor {
    pub id: CommandId,
    /// False if it can still succeed, for example because its cancellation arrives too late.
    pub is_final: bool,
}

/// Why a command is not expected to start from now on, whether or not it has run. It displays as sentences.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The target has signed its cancellation.
    Cancelled,
    /// Its center has forked, and the root has not ruled.
    Contested,
    ForkLost,
    /// Governance has closed the epoch of its entry before that was root-final.
    EpochClosed,
    /// No log that was read has its approval, and it gets none.
    Unapprovable(CommandRefusal),
    /// Its approval is orphaned, and its order is not.
    ApprovalOrphaned,
    DeadlinePassed,
    WrongIncarnation,
    /// It was authorized, and no copy of it is under the newest registry, or its target is retired.
    Voided,
    /// It is approved again, and a copy that is now voided was uplinked before. The gate may refuse the command for that.
    VoidedCopySent,
    /// The cause of [`Self::Voided`], which it follows.
    OutsideLimits(LimitError),
    /// An authorized cancellation is on its way.
    CancellationPending,
    /// An authorized cancellation is contested or orphaned. The gate applies it, but only if a gateway has received it.
    CancellationUncertain,
    /// A governance operation has voided its cancellation, which stops it only if the target has applied it before.
    CancellationVoided,
    VoidingPending,
    Predecessor(StoppedPredecessor),
    ImageMissing,
    Stalled(StallCause),
    /// The target has signed the start of this other member of its group.
    Preempted(CommandId),
    /// This replacement or selection ends it, if the target has that in time.
    DecisionPending(CommandId),
    /// The same, for one that is contested or orphaned. It arrives only if a gateway has received it.
    DecisionUncertain(CommandId),
    /// The target has held it since it applied its selection, from a disk that may predate that.
    SelectionUncertain,
    /// It is an alternative, and the target has not signed for a selection of it.
    Unselected {
        is_selection_sent: bool,
    },
}

impl Obstacle {
    /// Returns the stable name of the variant, for programs.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Cancelled => "cancelled",
            Self::Contested => "contested",
            Self::ForkLost => "fork-lost",
            Self::EpochClosed => "epoch-closed",
            Self::Unapprovable(_) => "unapprovable",
            Self::ApprovalOrphaned => "approval-orphaned",
            Self::DeadlinePassed => "deadline-passed",
            Self::WrongIncarnation | Self::Stalled(StallCause::RejoinPending) => "wrong-incarnation",
            Self::Voided => "voided",
            Self::VoidedCopySent => "voided-copy-sent",
            Self::OutsideLimits(_) => "outside-limits",
            Self::CancellationPending => "cancellation-pending",
            Self::CancellationUncertain => "cancellation-uncertain",
            Self::CancellationVoided => "cancellation-voided",
            Self::VoidingPending => "voiding-pending",
            Self::Predecessor(_) | Self::Stalled(StallCause::PredecessorUnverifiable) => "predecessor-stopped",
            Self::ImageMissing => "image-missing",
            Self::Stalled(_) => "stalled",
            Self::Preempted(_) => "preempted",
            Self::DecisionPending(_) => "decision-pending",
            Self::DecisionUncertain(_) => "decision-uncertain",
            Self::SelectionUncertain => "selection-uncertain",
            Self::Unselected { is_selection_sent: false } => "unselected",
            Self::Unselected { is_selection_sent: true } => "selection-pending",
        }
    }

    /// Returns whether only a decision in its group, which operators intend, keeps the command from a forecast.
    pub fn is_undecided(&self) -> bool {
        matches!(
            self,
            Self::DecisionPending(_) | Self::DecisionUncertain(_) | Self::SelectionUncertain | Self::Unselected { .. }
        )
    }

    /// Returns whether the command is still expected to start, at an unknown time.
    pub fn is_delay(&self) -> bool {
        matches!(self.get_kind(), "image-missing" | "stalled" | "selection-pending")
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Cancelled => "The satellite has signed its cancellation, so it does not run.",
            Self::Contested => "Its center has forked, and its branch may still win.",
            Self::ForkLost => "It lost a fork and is never replayed.",
            Self::EpochClosed => "Governance closed its center's epoch before it was root-final, and it is never replayed.",
            Self::Unapprovable(refusal) => return write!(formatter, "It has no approval and gets none: {refusal}."),
            Self::OutsideLimits(cause) => return write!(formatter, "A signature no longer counts: {cause}."),
            Self::ApprovalOrphaned => "Its approval was orphaned by a fork or a closed epoch, and does not count.",
            Self::DeadlinePassed => "Its last start time has passed.",
            Self::WrongIncarnation => "The satellite has lost its disk, and refuses the orders that were issued before.",
            Self::Voided => "A governance operation has voided it, which the satellite may not know yet.",
            Self::VoidedCopySent => {
                "WARNING: a copy with a voided approval was uplinked. The satellite refuses the command if it learns of the \
                 voiding before the new approval arrives. To be certain, cancel it and issue it again."
            }
            Self::CancellationPending => "Its cancellation is logged, and the satellite has not signed it yet.",
            Self::CancellationUncertain => {
                "Its cancellation is contested or orphaned, and stops it only if a gateway has received that. Cancel it again."
            }
            Self::CancellationVoided => {
                "A governance operation may have voided its cancellation, unless that arrived first. Cancel it again."
            }
            Self::VoidingPending => {
                "WARNING: a pending governance operation voids it, unless it runs before that takes effect."
            }
            Self::Predecessor(StoppedPredecessor { id, is_final: true }) => {
                return write!(formatter, "It follows command {id}, which has ended without a success, so it cannot start.");
            }
            Self::Predecessor(StoppedPredecessor { id, is_final: false }) => {
                return write!(formatter, "It follows command {id}, which is not expected to run, and starts only if that does.");
            }
            Self::ImageMissing => {
                "Its image is missing at every gateway that answers. Unless the satellite has all of it, upload it again."
            }
            Self::Stalled(cause) => describe_stall(*cause),
            Self::Preempted(id) => return write!(formatter, "Command {id} of its group has started, so it does not."),
            Self::DecisionPending(id) => {
                return write!(formatter, "Replacement or selection {id} ends it, if that is on board before its start.");
            }
            Self::DecisionUncertain(id) => {
                return write!(
                    formatter,
                    "WARNING: replacement or selection {id} is contested or orphaned, so this command runs unless a \
                     gateway has sent that. Replace or select again."
                );
            }
            Self::SelectionUncertain => {
                "WARNING: the satellite has started from an old disk, and runs it only if that has its selection. Select \
                 it again, or cancel it."
            }
            Self::Unselected { is_selection_sent: false } => "It is an alternative, and runs only if two people select it.",
            Self::Unselected { is_selection_sent: true } => "Its selection is logged, and the satellite has not signed for that yet.",
        })
    }
}

fn describe_stall(cause: StallCause) -> &'static str {
    match cause {
        StallCause::NotAdmitted => {
            "The satellite has it, but its gate has not admitted it in two passes. Its operator has too many waiting or \
             recent commands there, or too many outcomes that are not root-final, or the satellite lacks a root block."
        }
        StallCause::NotStored => {
            "It was sent in two passes, and the satellite has not kept it. Its store holds too many commands that are \
             due earlier, or it cannot verify this one yet, or both passes ended early."
        }
        StallCause::ImageNotStored => {
            "The satellite has no space for its image, because the images of other loads fill its store."
        }
        StallCause::GatewayFull => {
            "A gateway holds too many commands of its operator, and takes those that are due first."
        }
        StallCause::PredecessorUnverifiable => {
            "The satellite has started from an old disk, and its predecessor's outcome has a replaced key. It starts only \
             if that disk or the flight software has that run. Otherwise cancel it, and omit the predecessor in its \
             replacement."
        }
        StallCause::CancellationPending => {
            "It would start a cancelled command on board, so gateways uplink it only once the satellite has signed for that \
             cancellation."
        }
        StallCause::RejoinPending => "The satellite has lost its disk, and refuses it once its rejoin is final.",
    }
}

impl CommandReport {
    /// A command that has ended keeps only the cause that its stage does not name.
    pub(super) fn list_obstacles(
        &self,
        state: &RootState,
        evidence: &StatusEvidence,
        now: MissionTime,
    ) -> Vec<Obstacle> {
        let (stage, is_terminal) = self.get_stage_at(now);
        let order = &self.command.order;
        let mut obstacles = Vec::new();
        if !is_terminal && self.has_signed_cancellation() {
            return vec![Obstacle::Cancelled];
        }
        if stage == CommandStage::Orphaned {
            let log_status = state.chain.logs.get(&self.location.log).map(|log| &log.status);
            let is_closed = log_status == Some(&EpochStatus::Closed);
            obstacles.push(if is_closed { Obstacle::EpochClosed } else { Obstacle::ForkLost });
        }
        let approval_obstacle = self.release.has_orphaned_approval.then_some(Obstacle::ApprovalOrphaned);
        if is_terminal || self.release.is_abandoned {
            obstacles.extend(approval_obstacle.filter(|_| stage == CommandStage::WindowEnded));
            return obstacles;
        }
        let closed_status = self.find_closing_after_lookup(state);
        let is_forked = matches!(closed_status, Some(EpochStatus::Forked { .. }));
        obstacles.extend((stage == CommandStage::Contested || is_forked).then_some(Obstacle::Contested));
        if !self.release.was_approved {
            let refusal = self.check_approvability(state, now).err().or_else(|| self.campaign_refusal.clone());
            obstacles.extend(refusal.filter(|_| obstacles.is_empty()).map(Obstacle::Unapprovable));
            obstacles.extend(approval_obstacle);
        } else {
            let is_retired = !state.registry.has_satellite(order.satellite);
            obstacles.extend((now > order.get_start_deadline()).then_some(Obstacle::DeadlinePassed));
            obstacles.extend(self.is_for_earlier_incarnation(state).then_some(Obstacle::WrongIncarnation));
            obstacles.extend((!self.release.has_valid_copy || is_retired).then_some(Obstacle::Voided));
            if !self.release.has_valid_copy {
                obstacles.extend(self.find_exceeded_limit(&state.registry).map(Obstacle::OutsideLimits));
            } else if self.has_sent_earlier_copy() {
                obstacles.push(Obstacle::VoidedCopySent);
            }
            obstacles.extend(self.find_cancellation_obstacle());
        }
        obstacles.extend(self.find_group_obstacle());
        let is_voiding_pending = evidence.is_voiding_pending || closed_status == Some(&EpochStatus::Closed);
        obstacles.extend(is_voiding_pending.then_some(Obstacle::VoidingPending));
        obstacles.extend(evidence.stopped_predecessor.map(Obstacle::Predecessor));
        if self.is_authorized && stage.is_under_way() {
            obstacles.extend(evidence.is_image_missing.then_some(Obstacle::ImageMissing));
            // A gateway takes an outcome under a replaced key for no answer, and so for a limit of the gate.
            let is_credible = |cause: &StallCause| !cause.is_capacity_limit() || self.replaced_key_outcomes.is_empty();
            obstacles.extend(evidence.stall_cause.filter(is_credible).map(Obstacle::Stalled));
        }
        obstacles
    }

    /// Returns the status of the entry's log if `state` has closed it below the entry, which was proven under an older head.
    /// The closing is then no pending operation any more, and only the next lookup shows it in the stage.
    fn find_closing_after_lookup<'a>(&self, state: &'a RootState) -> Option<&'a EpochStatus> {
        let log = state.chain.logs.get(&self.location.log)?;
        // A command that its target has signed for outlives its entry.
        let depends_on_entry = self.status == EntryStatus::GroundFinal && self.outcomes.is_empty();
        (depends_on_entry && !log.status.is_active() && self.location.index >= log.get_size()).then_some(&log.status)
    }

    /// The valid copy is the first one, so an earlier approval is voided. The target's first outcome settles which it holds.
    fn has_sent_earlier_copy(&self) -> bool {
        let is_earlier_uplink = |delivery: &Delivery| {
            matches!(delivery.event, DeliveryEvent::Uplinked { .. }) && delivery.time < self.logged_at
        };
        self.outcomes.is_empty()
            && self.class == CommandClass::Hazardous
            && self.release.approved_at.is_some_and(|time| time < self.logged_at)
            && self.deliveries.iter().any(is_earlier_uplink)
    }

    fn find_group_obstacle(&self) -> Option<Obstacle> {
        let group = self.group.as_ref()?;
        let order = &self.command.order;
        let choice = if let CommandAction::Select { choice } = order.action { choice } else { Some(self.id) };
        if let Some(member) = group.find_started_member().filter(|member| Some(member.get_id()) != choice) {
            return Some(Obstacle::Preempted(member.get_id()));
        }
        let is_uncertain =
            |decision: &GroupOrder| matches!(decision.request.stage, CommandStage::Contested | CommandStage::Orphaned);
        if let Some(decision) = self.find_excluding_decision() {
            let id = decision.get_id();
            return Some(if is_uncertain(decision) {
                Obstacle::DecisionUncertain(id)
            } else {
                Obstacle::DecisionPending(id)
            });
        }
        let list_selections = || group.list_selections(self.id);
        // The disk from which the target held it may predate a selection.
        let held_at =
            self.outcomes.iter().rfind(|outcome| outcome.kind == OutcomeKind::Held).map(|outcome| outcome.time);
        let applied =
            list_selections().filter(|selection| selection.get_terminal_outcome() == Some(OutcomeKind::Executed));
        let applied_at = applied.filter_map(|selection| selection.last_outcome_time).max();
        let is_selection_sent = list_selections().any(|selection| selection.is_open() && !is_uncertain(selection));
        match applied_at {
            _ if order.get_group_role() != GroupRole::Alternative => None,
            Some(_) if applied_at >= held_at => None,
            Some(_) if !is_selection_sent => Some(Obstacle::SelectionUncertain),
            _ => Some(Obstacle::Unselected { is_selection_sent }),
        }
    }

    fn find_cancellation_obstacle(&self) -> Option<Obstacle> {
        let is_uncertain = |request: &CommandRequest| {
            request.is_authorized && matches!(request.stage, CommandStage::Contested | CommandStage::Orphaned)
        };
        if self.find_effective_cancellation().is_some() {
            Some(Obstacle::CancellationPending)
        } else if self.cancellations.iter().any(is_uncertain) {
            Some(Obstacle::CancellationUncertain)
        } else {
            self.cancellations.iter().any(|request| request.is_voided).then_some(Obstacle::CancellationVoided)
        }
    }
}
