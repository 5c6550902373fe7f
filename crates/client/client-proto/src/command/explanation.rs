//! What is known about a command, what it waits for and until when. Every interface shows this one account.
//!
//! The ground learns of a run only from a later downlink. Until then, no text here says or suggests that a command which
//! may be on board has not run, since an operator would issue it again.

use crate::{Client, CommandProgress, CommandRefusal, CommandReport, CommandStage, StartObstacle};
use orbital_contact_plan::UtcScale;
use orbital_history::{CommandRequest, StoppedPredecessor};
use orbital_protocol::*;
use serde::Serialize;

const UNREAD_APPROVAL_TEXT: &str = "A center that did not answer may have logged its approval.";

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
    /// The target's answer to a cancellation.
    Cancellation,
    /// The downlink of the target's last word.
    Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    /// `None` if nothing further is expected.
    pub awaited: Option<AwaitedEvent>,
    /// When `awaited` is expected, if that can be forecast.
    #[serde(rename = "expected_ms")]
    pub expected_at: Option<MissionTime>,
    /// Whether the command may have taken effect, and its target has not signed that it has.
    pub is_run_unknown: bool,
    pub text: String,
}

impl Explanation {
    fn from_result(text: impl Into<String>) -> Self {
        Self { awaited: None, expected_at: None, is_run_unknown: false, text: text.into() }
    }

    fn from_event(awaited: AwaitedEvent, text: impl Into<String>) -> Self {
        Self { awaited: Some(awaited), ..Self::from_result(text) }
    }
}

impl Client {
    /// Explains `report` at `now`. Without the `progress` from [`Self::forecast_commands`], the result has no times.
    pub fn explain_command(&self, report: &CommandReport, progress: CommandProgress, now: MissionTime) -> Explanation {
        let session = self.get_session();
        let utc = UtcScale::from_genesis(session.get_genesis());
        let state = &session.get_head().state;
        let may_have_run = report.is_run_plausible(progress.evidence, now);
        let mut explanation = Explainer { report, progress, now, state, may_have_run, utc }.explain_command();
        explanation.is_run_unknown = report.is_run_unknown(progress.evidence, now);
        if explanation.is_run_unknown && !may_have_run {
            let condition = match report.may_have_run_given(progress.evidence, now) {
                true => "it was approved at a center that did not answer",
                false => "a gateway that is silent or has unlogged entries has flown a pass that the plan lacks",
            };
            explanation.text += &format!(" It may have run if {condition}, so do not issue it again.");
        }
        if report.has_pending_release && report.get_terminal_outcome().is_none() {
            explanation.text += " WARNING: a pending hazard table makes it routine. A gateway that has that table sends it \
                                 without an approval until its last start time.";
        }
        if progress.is_voiding_pending {
            explanation.text +=
                " WARNING: a pending governance operation voids it, unless it runs before that takes effect.";
        }
        if progress.is_cancellation_voiding_pending {
            explanation.text += " WARNING: a pending governance operation voids its cancellation, unless that arrives \
                                 first. Another operator should cancel it too.";
        }
        explanation
    }
}

struct Explainer<'a> {
    report: &'a CommandReport,
    progress: CommandProgress,
    now: MissionTime,
    state: &'a RootState,
    may_have_run: bool,
    utc: UtcScale,
}

impl Explainer<'_> {
    fn explain_command(&self) -> Explanation {
        let report = self.report;
        let (stage, _) = report.get_stage_at(self.now);
        let Some(obstacle) = report.find_start_obstacle_given(self.progress.evidence, self.state, self.now) else {
            return if report.is_authorized {
                self.explain_delivery(stage)
            } else {
                self.await_approval("It needs an")
            };
        };
        match obstacle {
            StartObstacle::Ended => self.explain_end(stage),
            StartObstacle::Cancelled => {
                Explanation::from_result("The satellite has signed its cancellation, so it does not run.")
            }
            StartObstacle::Unapprovable(refusal) => self.explain_refusal(&refusal),
            StartObstacle::Fork if report.was_deliverable() => {
                self.await_outcome("Its center has forked, but it may be on board. Cancel it before you issue it again.")
            }
            StartObstacle::Fork => Explanation::from_event(
                AwaitedEvent::RootFinality,
                "Its center has forked, and its branch may still win. Do not issue it again before the root has ruled.",
            ),
            StartObstacle::DeadlinePassed => self.await_outcome("Its last start time has passed."),
            StartObstacle::WrongIncarnation => {
                self.await_outcome("The satellite has lost its disk, and refuses the orders that were issued before.")
            }
            StartObstacle::Voided if !self.may_have_run && report.check_approvability(self.state, self.now).is_ok() => {
                self.await_approval(
                    "A governance operation has voided its approval, which the satellite may not know yet. It needs a new",
                )
            }
            StartObstacle::Voided => {
                self.await_outcome("A governance operation has voided it, which the satellite may not know yet.")
            }
            StartObstacle::PendingCancellation => self.explain_cancellation(),
            StartObstacle::UncertainCancellation => self.await_new_cancellation(
                "Its cancellation is contested or orphaned, and stops it only if a gateway has received that.",
            ),
            StartObstacle::VoidedCancellation => self.await_new_cancellation(
                "A governance operation may have voided its cancellation, unless that arrived first.",
            ),
            StartObstacle::Predecessor(predecessor) => self.explain_predecessor(predecessor),
        }
    }

    fn await_new_cancellation(&self, fact: &str) -> Explanation {
        let text = format!("{fact} Cancel it again.");
        match self.may_have_run {
            true => self.await_outcome(&text),
            false => Explanation::from_event(AwaitedEvent::Cancellation, text),
        }
    }

    fn explain_predecessor(&self, StoppedPredecessor { id, is_final }: StoppedPredecessor) -> Explanation {
        let fact = match is_final {
            true => format!("It follows command {id}, which has ended without a success, so it cannot start."),
            false => format!("It follows command {id}, which is not expected to run, and starts only if that does."),
        };
        if self.may_have_run || (!is_final && self.report.is_authorized) {
            self.await_outcome(&fact)
        } else if is_final {
            Explanation::from_result(fact)
        } else {
            self.await_approval(&format!("{fact} It also needs an"))
        }
    }

    /// The report's `stage` is terminal.
    fn explain_end(&self, stage: CommandStage) -> Explanation {
        let report = self.report;
        let refusal = report.check_approvability(self.state, self.now).err();
        match (stage, refusal) {
            (CommandStage::Reported(kind), _) => {
                Explanation::from_result(describe_outcome(kind, &report.command.order.action))
            }
            (CommandStage::OutcomeUnknown, _) => {
                Explanation::from_result("The satellite's outcome is overdue; the command may have run.")
            }
            (CommandStage::Orphaned, _) => Explanation::from_result("It lost a fork and is never replayed."),
            (CommandStage::WindowEnded, _)
                if report.unread_centers.is_empty() && self.now > report.command.order.not_after =>
            {
                Explanation::from_result("The validity window ended before approval; issue a new command.")
            }
            (_, refusal) => self.explain_refusal(&refusal.unwrap_or(CommandRefusal::Expired(report.id))),
        }
    }

    /// No center that answered has shown an approval, and `refusal` prevents one.
    fn explain_refusal(&self, refusal: &CommandRefusal) -> Explanation {
        if self.report.unread_centers.is_empty() {
            return Explanation::from_result(format!("It has no approval and gets none: {refusal}."));
        }
        let text = format!("{UNREAD_APPROVAL_TEXT} Otherwise it never runs: {refusal}.");
        match self.may_have_run && !self.report.get_stage_at(self.now).1 {
            true => self.await_outcome(&text),
            false => Explanation::from_result(text),
        }
    }

    /// `introduction` ends with the article or adjective of "approval".
    fn await_approval(&self, introduction: &str) -> Explanation {
        let deadline = self.format_time(self.report.command.order.get_start_deadline());
        let mut text = format!("{introduction} approval, and cannot start after {deadline}.");
        if self.report.find_awaited_owner(&self.state.registry).is_some() {
            text += " It has no signature, so its owner must approve it first.";
        }
        if !self.report.unread_centers.is_empty() {
            text += &format!(" {UNREAD_APPROVAL_TEXT}");
        }
        self.add_request(match self.may_have_run {
            true => self.await_outcome(&text),
            false => Explanation::from_event(AwaitedEvent::Approval, text),
        })
    }

    fn explain_cancellation(&self) -> Explanation {
        let request = self.report.find_effective_cancellation().expect("the obstacle is a pending cancellation");
        let delivery = match request.stage {
            CommandStage::AwaitingUplink => "Its cancellation is logged, but is not on board yet.",
            _ => "Its cancellation was sent, but the satellite has not signed it yet.",
        };
        if self.may_have_run {
            return self.await_outcome(delivery);
        }
        let arrival = self.progress.cancellation_arrival;
        let prospect = match (arrival, self.progress.hypothetical_start) {
            _ if self.progress.is_cancellation_voiding_pending => "The command may still run.",
            _ if request.stage != CommandStage::AwaitingUplink => "Until then, the command may still run.",
            (Some(arrival), Some(start)) if arrival <= start => "It is expected to arrive in time.",
            (Some(_), Some(_)) => "It is expected to arrive TOO LATE, after the command has run.",
            _ => "Until it is, the command may still run.",
        };
        let explanation = Explanation::from_event(AwaitedEvent::Cancellation, format!("{delivery} {prospect}"));
        self.add_time(explanation, "The next uplink", arrival)
    }

    /// The command is approved, and can still start.
    fn explain_delivery(&self, stage: CommandStage) -> Explanation {
        let forecast = self.progress.forecast;
        let blocker = forecast.and_then(|forecast| forecast.awaited);
        let mut explanation = match stage {
            CommandStage::Reported(OutcomeKind::Held) => self.explain_hold(),
            _ if self.progress.is_image_missing => self.explain_missing_image(),
            _ if let Some(cause) = self.progress.stall_cause => self.explain_stall(cause),
            _ if self.may_have_run => self.await_outcome(self.describe_delivery(stage)),
            CommandStage::AwaitingRoot => self.explain_root_wait(),
            CommandStage::AwaitingUplink => {
                let explanation =
                    Explanation::from_event(AwaitedEvent::Uplink, "It is ready, and no uplink is logged yet.");
                self.add_time(explanation, "Its arrival", forecast.and_then(|forecast| forecast.uplinked.expected))
            }
            CommandStage::Uplinked => {
                let text = "A gateway has sent it, so it may be on board. The satellite has not answered yet.";
                let explanation = Explanation::from_event(AwaitedEvent::Acceptance, text);
                self.add_time(explanation, "The next downlink", self.progress.next_downlink)
            }
            _ => {
                let explanation = Explanation::from_event(AwaitedEvent::Start, "It waits on board.");
                self.add_time(explanation, "Its start", forecast.and_then(|forecast| forecast.executed.expected))
            }
        };
        if explanation.awaited != Some(AwaitedEvent::Quorum) {
            explanation.text.extend(blocker.map(|blocker| format!(" It waits for {blocker}.")));
        }
        self.add_request(explanation)
    }

    /// Returns why a command that is under way may have run.
    fn describe_delivery(&self, stage: CommandStage) -> &'static str {
        match stage {
            CommandStage::Reported(_) => "The satellite has accepted it, and its first start time has passed.",
            _ if !self.report.deliveries.is_empty() => "A gateway has sent it.",
            CommandStage::AwaitingRoot => "A center that did not answer may have its root proof, and may have sent it.",
            _ => "It is ready, and a gateway may have sent it without a log entry that could be read.",
        }
    }

    fn explain_stall(&self, cause: StallCause) -> Explanation {
        let fact = match cause {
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
                return self.await_outcome(
                    "The satellite has started from an old disk, and its predecessor's outcome has a replaced key. It starts \
                     only if that disk or the flight software has that run. Otherwise cancel it, and omit the predecessor \
                     in its replacement.",
                );
            }
            StallCause::CancellationPending => {
                "It would start a cancelled command on board, so gateways uplink it only once the satellite has signed for that \
                 cancellation."
            }
            StallCause::RejoinPending => {
                return self.await_outcome("The satellite has lost its disk, and refuses it once its rejoin is final.");
            }
        };
        // A report of a stall is as old as the last pass, in or after which the limit may have ended.
        if self.may_have_run {
            return self.await_outcome(&format!("{fact} That may have ended since."));
        }
        let advice = "It is admitted once that ends, and may then run before the ground learns of it. Cancel it before \
                      another operator issues it again.";
        Explanation::from_event(AwaitedEvent::Capacity, format!("{fact} {advice}"))
    }

    fn explain_missing_image(&self) -> Explanation {
        let mut text =
            "Its image is missing at every gateway that answers. Unless the satellite has all of it, upload it again."
                .to_owned();
        if self.may_have_run {
            text += " If it has, the command may have run, so do not issue it again.";
        }
        Explanation::from_event(AwaitedEvent::ImageUpload, text)
    }

    fn explain_root_wait(&self) -> Explanation {
        if let Some(quorum) = self.progress.missing_quorum {
            let text = format!(
                "It is approved, but the root needs the votes of {} satellites, and only {} are known to respond and vote.",
                quorum.size, quorum.voting_count
            );
            return Explanation::from_event(AwaitedEvent::Quorum, text);
        }
        let text = "It is approved, and is sent once it is root-final.";
        let time = self.progress.forecast.and_then(|forecast| forecast.root_final.expected);
        self.add_time(Explanation::from_event(AwaitedEvent::RootFinality, text), "That", time)
    }

    fn explain_hold(&self) -> Explanation {
        let deadline = self.format_time(self.report.command.order.get_start_deadline());
        let is_for_this_boot = |request: &&CommandRequest| matches!(request.command.order.action, CommandAction::Confirm { boot, .. } if Some(boot) == self.report.held_boot);
        let confirmations = self.report.confirmations.iter().filter(is_for_this_boot);
        let may_be_on_board = |request: &CommandRequest| {
            let is_sent = request.stage != CommandStage::AwaitingUplink || !self.report.unread_centers.is_empty();
            request.is_authorized && is_sent && request.stage != CommandStage::Reported(OutcomeKind::WrongBoot)
        };
        if self.may_have_run && confirmations.clone().any(may_be_on_board) {
            return self.await_outcome("It was held, and its confirmation may be on board.");
        }
        let confirmation = match confirmations.map(|request| request.is_authorized).max() {
            None => "It runs only if a confirmation arrives",
            Some(false) => "Its confirmation needs a second signature, and must arrive",
            Some(true) => "It is confirmed, and runs if the confirmation arrives",
        };
        let text = format!(
            "The satellite has restarted, and cannot tell whether it ran or cancelled the command before. \
             {confirmation} by {deadline}."
        );
        Explanation::from_event(AwaitedEvent::Confirmation, text)
    }

    fn await_outcome(&self, fact: &str) -> Explanation {
        let advice = if self.report.command.order.action.is_control() {
            "Its outcome has not arrived."
        } else if self.may_have_run {
            "It may have run, so do not issue it again before its outcome arrives."
        } else {
            "Do not issue it again before its outcome arrives."
        };
        let explanation = Explanation::from_event(AwaitedEvent::Outcome, format!("{fact} {advice}"));
        self.add_time(explanation, "The next downlink", self.progress.next_downlink)
    }

    fn add_time(&self, mut explanation: Explanation, subject: &str, time: Option<MissionTime>) -> Explanation {
        explanation.expected_at = time;
        explanation.text.extend(time.map(|time| format!(" {subject} is expected at {}.", self.format_time(time))));
        explanation
    }

    /// Mentions a cancellation that lacks its second signature.
    fn add_request(&self, mut explanation: Explanation) -> Explanation {
        if let Some(request) = self.report.find_open_cancellation() {
            let names = request.format_signer_names();
            explanation.text += &format!(" {names} has requested its cancellation, which needs a second signature.");
        }
        explanation
    }

    fn format_time(&self, time: MissionTime) -> String {
        self.utc.format_time_from(self.utc.round_to_second(time), self.now)
    }
}

fn describe_outcome(kind: OutcomeKind, action: &CommandAction) -> &'static str {
    match kind {
        OutcomeKind::Executed if matches!(action, CommandAction::Cancel { .. }) => {
            "The command that it names has ended without a run."
        }
        OutcomeKind::Executed => "The satellite has executed it.",
        OutcomeKind::Forwarded => {
            "The satellite's command handler acknowledges nothing; check telemetry for the effect."
        }
        OutcomeKind::Failed | OutcomeKind::WrongIncarnation | OutcomeKind::EffectUnknown => {
            "The effect is unknown: the command may have run, and will not run from now on."
        }
        OutcomeKind::CancelledTooLate => "The command that it names had already started.",
        OutcomeKind::WrongBoot => "The satellite had restarted again, so its command needs a new confirmation.",
        OutcomeKind::Expired
        | OutcomeKind::Missed
        | OutcomeKind::Cancelled
        | OutcomeKind::PredecessorFailed
        | OutcomeKind::Unauthorized => "The satellite has signed that it did not run and never will.",
        OutcomeKind::Accepted | OutcomeKind::Held => unreachable!("outcome {kind:?} is not terminal"),
    }
}
