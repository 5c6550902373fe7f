//! Puts a [`CommandStatus`] into words, with the times of its forecast. Every interface shows this one account.
//!
//! The ground learns of a run only from a later downlink. Until then, no text here says or suggests that a command which
//! may be on board has not run, since an operator would issue it again.

use crate::{
    AwaitedEvent, Client, CommandProgress, CommandRefusal, CommandReport, CommandStage, CommandStatus, Obstacle,
};
use orbital_contact_plan::UtcScale;
use orbital_protocol::*;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Explanation {
    /// `None` if nothing further is expected.
    pub awaited: Option<AwaitedEvent>,
    /// When `awaited` is expected, if that can be forecast.
    #[serde(rename = "expected_ms")]
    pub expected_at: Option<MissionTime>,
    /// Whether the command may have taken effect, and its target has not signed that it has.
    pub is_run_unknown: bool,
    /// Whether it is expected to run, because the replacement or selection that would end it takes effect too late.
    pub is_decision_late: bool,
    /// Of an open replacement or selection: when another command of its group starts without it.
    #[serde(rename = "decision_deadline_ms")]
    pub decision_deadline: Option<MissionTime>,
    /// The decisive one comes first.
    pub obstacles: Vec<ObstacleText>,
    pub forecast_state: ForecastState,
    /// The sentences of `text` that a summary must show even beside a forecast.
    pub warnings: Vec<String>,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ObstacleText {
    pub kind: &'static str,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ForecastState {
    Available,
    /// The command has ended, may have run, has an obstacle, or waits only for the next pass.
    None,
    /// It could have a forecast, but an input was not read.
    Unknown,
}

impl Client {
    /// Returns [`CommandReport::derive_status`] under the session's head.
    pub fn derive_status(&self, report: &CommandReport, progress: &CommandProgress, now: MissionTime) -> CommandStatus {
        report.derive_status(&self.get_session().get_head().state, &progress.evidence, now)
    }

    /// Explains `report` at `now`. Without the `progress` from [`Self::forecast_commands`], the result has no times.
    pub fn explain_command(&self, report: &CommandReport, progress: CommandProgress, now: MissionTime) -> Explanation {
        let session = self.get_session();
        let state = &session.get_head().state;
        let status = &report.derive_status(state, &progress.evidence, now);
        let utc = UtcScale::from_genesis(session.get_genesis());
        let explainer = Explainer { report, status, progress, now, state, utc };
        let obstacles = Vec::from_iter(status.obstacles.iter().map(|obstacle| explainer.describe_obstacle(obstacle)));
        let mut sentences = Vec::from_iter(obstacles.iter().map(|obstacle| obstacle.text.clone()));
        let expectation = explainer.find_expectation();
        if status.is_terminal {
            sentences.extend(explainer.describe_end());
        } else {
            sentences.extend(explainer.describe_state());
            sentences.extend(explainer.give_advice().map(str::to_owned));
        }
        let describe_time = |(subject, time)| format!("{subject} is expected at {}.", explainer.format_time(time));
        sentences.extend(expectation.map(describe_time));
        let blocker = progress.forecast.and_then(|forecast| forecast.awaited);
        let blocker = blocker.filter(|_| status.allows_forecast() && status.awaited != Some(AwaitedEvent::Quorum));
        sentences.extend(blocker.map(|blocker| format!("It waits for {blocker}.")));
        let warnings = explainer.list_warnings();
        sentences.extend(warnings.iter().cloned());
        Explanation {
            awaited: status.awaited,
            expected_at: expectation.map(|(_, time)| time),
            is_run_unknown: status.is_run_unknown,
            is_decision_late: explainer.is_decision_late(),
            decision_deadline: Some(report.find_effective_deadline())
                .filter(|time| !status.is_terminal && *time < report.command.order.get_start_deadline()),
            obstacles,
            forecast_state: match progress.forecast {
                Some(_) if status.allows_forecast() => ForecastState::Available,
                None if status.allows_forecast() && report.expects_forecast() => ForecastState::Unknown,
                _ => ForecastState::None,
            },
            warnings,
            text: sentences.join(" "),
        }
    }
}

struct Explainer<'a> {
    report: &'a CommandReport,
    status: &'a CommandStatus,
    progress: CommandProgress,
    now: MissionTime,
    state: &'a RootState,
    utc: UtcScale,
}

impl Explainer<'_> {
    fn describe_obstacle(&self, obstacle: &Obstacle) -> ObstacleText {
        let text = match obstacle {
            Obstacle::Unapprovable(refusal) => self.describe_refusal(refusal),
            Obstacle::Voided if self.is_approvable() => {
                "A governance operation has voided its approval, which the satellite may not know yet.".into()
            }
            Obstacle::CancellationPending => self.describe_cancellation(),
            _ => obstacle.to_string(),
        };
        ObstacleText { kind: obstacle.get_kind(), text }
    }

    /// No center that answered has shown an approval, and `refusal` prevents one.
    fn describe_refusal(&self, refusal: &CommandRefusal) -> String {
        if self.report.unread_centers.is_empty() {
            return Obstacle::Unapprovable(refusal.clone()).to_string();
        }
        format!("Unless a center that did not answer has logged its approval, it never runs: {refusal}.")
    }

    /// An uplink to a carrier does not change when the cancellation arrives, so it changes neither sentence's verdict.
    fn describe_cancellation(&self) -> String {
        let request = self.report.find_effective_cancellation().expect("the obstacle is a pending cancellation");
        let delivery = if request.is_sent_to_target {
            "Its cancellation was sent, but the satellite has not signed it yet."
        } else {
            "Its cancellation is logged, but is not on board yet."
        };
        let prospect = match (self.progress.cancellation_arrival, self.progress.get_hypothetical_start()) {
            _ if self.status.may_have_run => return delivery.into(),
            _ if self.progress.evidence.is_cancellation_voiding_pending => "The command may still run.",
            _ if request.is_sent_to_target => "Until then, the command may still run.",
            (Some(arrival), Some(start)) if arrival > start => {
                "It is expected to arrive TOO LATE, after the command has run."
            }
            (Some(arrival), _)
                if self.progress.find_on_board_start(self.report).is_some_and(|start| arrival > start) =>
            {
                "It is expected to arrive TOO LATE if the command is on board already."
            }
            (Some(_), Some(_)) => {
                "It is expected to arrive in time. Until the satellite has signed it, the command may still run."
            }
            _ => "Until it is, the command may still run.",
        };
        format!("{delivery} {prospect}")
    }

    /// The stage is terminal. An orphaned command has its cause as an obstacle.
    fn describe_end(&self) -> Option<String> {
        let report = self.report;
        Some(match self.status.stage {
            CommandStage::Reported(kind) if kind.may_conceal_outcome() && !self.status.may_have_run => {
                "The satellite has lost its records, but no center has logged an approval, so it has not run.".into()
            }
            CommandStage::Reported(_)
                if !self.status.may_have_run && (report.repeated_as.is_some() || report.may_be_repeated(self.now)) =>
            {
                "The satellite has signed that it did not run under this identifier.".into()
            }
            CommandStage::Reported(kind) => {
                let other = describe_group_result(report).filter(|_| !kind.is_start());
                format!("{}{}", describe_outcome(kind, &report.command.order.action), other.unwrap_or_default())
            }
            CommandStage::OutcomeUnknown => "The satellite's outcome is overdue; the command may have run.".into(),
            CommandStage::Orphaned => return self.status.is_run_unknown.then(|| "It may have run.".into()),
            CommandStage::WindowEnded
                if report.unread_centers.is_empty() && self.now > report.command.order.not_after =>
            {
                "The validity window ended before approval; issue a new command.".into()
            }
            _ => {
                let refusal = report.check_approvability(self.state, self.now).err();
                self.describe_refusal(&refusal.unwrap_or(CommandRefusal::Expired(report.id)))
            }
        })
    }

    /// Says how far an open command has come, unless an obstacle has made that irrelevant.
    fn describe_state(&self) -> Option<String> {
        let CommandStatus { stage, may_have_run, awaited, .. } = *self.status;
        if self.is_approvable()
            && awaited.is_some()
            && !matches!(self.status.obstacles[..], [Obstacle::Unapprovable(_), ..])
        {
            return Some(self.describe_approval());
        }
        if !self.status.obstacles.iter().all(Obstacle::is_undecided) {
            return None;
        }
        Some(String::from(match stage {
            CommandStage::Reported(OutcomeKind::Held) if awaited == Some(AwaitedEvent::Outcome) => {
                "It was held, and its confirmation may be on board."
            }
            CommandStage::Reported(OutcomeKind::Held) => return Some(self.describe_hold()),
            CommandStage::Reported(_) if may_have_run => {
                "The satellite has accepted it, and its first start time has passed."
            }
            CommandStage::Reported(_) => "It waits on board.",
            _ if may_have_run && self.report.has_uplink() => "A gateway has sent it.",
            CommandStage::AwaitingRoot if may_have_run => {
                "It is approved. A center that did not answer may have its root proof, and may have sent it."
            }
            _ if may_have_run => "It is ready, and a gateway may have sent it without a log entry that could be read.",
            CommandStage::AwaitingRoot => match self.progress.missing_quorum {
                None => "It is approved, and is sent once it is root-final.",
                Some(quorum) => {
                    return Some(format!(
                        "It is approved, but the root needs the votes of {} satellites, and only {} are known to respond and vote.",
                        quorum.size, quorum.voting_count
                    ));
                }
            },
            CommandStage::Uplinked => {
                "A gateway has sent it, so it may be on board. The satellite has not answered yet."
            }
            _ => "It is ready, and no uplink is logged yet.",
        }))
    }

    fn describe_approval(&self) -> String {
        let deadline = self.format_time(self.report.find_effective_deadline());
        let had_approval = self.report.was_approved() || self.status.obstacles.contains(&Obstacle::ApprovalOrphaned);
        let article = if had_approval { "a new" } else { "an" };
        let mut text = format!("It needs {article} approval, and cannot start after {deadline}.");
        if self.report.find_awaited_owner(&self.state.registry).is_some() {
            text += " It has no signature, so its owner must approve it first.";
        }
        if !self.report.unread_centers.is_empty() {
            text += " A center that did not answer may have logged its approval.";
        }
        text
    }

    fn describe_hold(&self) -> String {
        let deadline = self.format_time(self.report.command.order.get_start_deadline());
        let confirmation = match self.report.list_current_confirmations().map(|request| request.is_authorized).max() {
            None => "It runs only if a confirmation arrives",
            Some(false) => "Its confirmation needs a second signature, and must arrive",
            Some(true) => "It is confirmed, and runs if the confirmation arrives",
        };
        format!(
            "The satellite has restarted, and cannot tell whether it ran or cancelled the command before. \
             {confirmation} by {deadline}."
        )
    }

    fn give_advice(&self) -> Option<&'static str> {
        let is_forked = matches!(self.status.stage, CommandStage::Contested | CommandStage::Orphaned);
        Some(match self.status.awaited? {
            AwaitedEvent::Outcome if self.report.command.order.action.is_control() => "Its outcome has not arrived.",
            AwaitedEvent::Outcome if self.status.may_have_run && is_forked => {
                "It may have run, so do not issue it again before its outcome arrives. Cancel it, since it may be on board."
            }
            AwaitedEvent::Outcome if self.status.may_have_run => {
                "It may have run, so do not issue it again before its outcome arrives."
            }
            AwaitedEvent::Outcome if is_forked => "It may be on board. Cancel it before you issue it again.",
            AwaitedEvent::Outcome => "Do not issue it again before its outcome arrives.",
            AwaitedEvent::RootFinality if is_forked => "Do not issue it again before the root has ruled.",
            AwaitedEvent::ImageUpload if self.status.may_have_run => {
                "If it has, the command may have run, so do not issue it again."
            }
            AwaitedEvent::Capacity => {
                "It is admitted once that ends, and may then run before the ground learns of it. Cancel it before another \
                 operator issues it again."
            }
            _ => return None,
        })
    }

    /// Returns the subject of a sentence about the awaited event, and its expected time.
    fn find_expectation(&self) -> Option<(&'static str, MissionTime)> {
        // An alternative has no start to forecast, but operators must know when they can select it.
        let is_unselected = matches!(self.status.obstacles[..], [Obstacle::Unselected { .. }]);
        let forecast = self.progress.forecast.filter(|_| self.status.allows_forecast());
        let forecast = forecast.or(self.progress.hypothetical_forecast.filter(|_| is_unselected));
        match self.status.awaited? {
            AwaitedEvent::RootFinality => Some(("That", forecast?.root_final.expected?)),
            AwaitedEvent::Uplink => Some(("Its arrival", forecast?.uplinked.expected?)),
            AwaitedEvent::Start => Some(("Its start", forecast?.executed.expected?)),
            AwaitedEvent::Acceptance | AwaitedEvent::Outcome => {
                Some(("The next downlink", self.progress.next_downlink?))
            }
            AwaitedEvent::Cancellation => Some(("The next uplink", self.progress.cancellation_arrival?)),
            _ => None,
        }
    }

    /// `progress` may be older than `status`.
    fn is_decision_late(&self) -> bool {
        self.progress.is_decision_late && matches!(self.status.obstacles[..], [Obstacle::DecisionPending(_)])
    }

    fn list_warnings(&self) -> Vec<String> {
        let report = self.report;
        let mut warnings = Vec::new();
        if !self.status.is_terminal {
            let is_held = |stage| stage == CommandStage::Reported(OutcomeKind::Held);
            let held = report.list_other_members().filter(|member| is_held(member.request.stage));
            warnings.extend(held.map(|member| {
                let id = member.get_id();
                format!("Command {id} of its group is held. If that can have run, none starts before its confirmation.")
            }));
            if is_held(self.status.stage) && report.command.order.get_group_role() == GroupRole::Alternative {
                warnings.push(
                    "The satellite may have lost a selection of it, so repeat that after the confirmation.".into(),
                );
            }
        }
        if self.is_decision_late() {
            let start = self.format_time(report.command.order.get_start_time());
            warnings.push(format!(
                "WARNING: the replacement or selection is expected to take effect too late, so this command runs, from \
                 {start} on. Cancel it if it must not."
            ));
        }
        let is_blocked = report.is_blocked_packet()
            || self.status.obstacles.iter().any(|obstacle| matches!(obstacle, Obstacle::Predecessor(_)));
        if let Some(id) = report.repeated_as {
            warnings.push(format!("Its mission gate has issued the packet again, as command {id}."));
        } else if is_blocked && report.may_be_repeated(self.now) {
            warnings.push(
                "Its mission gate may issue the packet again under a new identifier, unless it is cancelled.".into(),
            );
        }
        if report.has_pending_release() {
            warnings.push(
                "WARNING: a pending hazard table makes it routine. A gateway that has that table sends it without an \
                 approval until its last start time."
                    .into(),
            );
        }
        if let Some(outcome) = report.replaced_key_outcomes.last().filter(|_| !self.status.is_terminal) {
            warnings.push(format!(
                "The outcome {} has a key that governance replaces, and counts once the satellite confirms it under its \
                 new key. `orbital governance satellites` shows whether that key is on board.",
                CommandStage::Reported(outcome.kind)
            ));
        }
        if let Some(center) = self.progress.evidence.unread_governance_center.filter(|_| !self.status.is_terminal) {
            warnings.push(format!(
                "WARNING: center {center} has not listed its governance operations, so a pending one may void the command."
            ));
        }
        if self.progress.evidence.is_cancellation_voiding_pending {
            warnings.push(
                "WARNING: a pending governance operation voids its cancellation, unless that arrives first. Another \
                 operator should cancel it too."
                    .into(),
            );
        }
        if let Some(request) = report.find_open_cancellation().filter(|request| !request.is_authorized) {
            let names = request.format_signer_names();
            warnings.push(format!("{names} has requested its cancellation, which needs a second signature."));
        }
        if self.status.obstacles.contains(&Obstacle::CancellationPending) {
            warnings.extend(report.describe_replaced_member());
            let has_old_format = self.state.registry.get_format() < FleetFormat::V4;
            let min_version = FleetFormat::V4.get_min_software_version();
            let cause = match report.software_version.filter(|version| *version < min_version) {
                Some(version) => Some(format!("Its satellite has software version {version}")),
                None => has_old_format.then(|| "The fleet has format 3".into()),
            };
            warnings.extend(cause.map(|cause| {
                format!(
                    "{cause}. Only version {min_version} or later in format 4 or later ensures that no node which has the \
                     cancellation delivers the command, or one that starts it, first."
                )
            }));
        }
        warnings
    }

    fn is_approvable(&self) -> bool {
        self.report.check_approvability(self.state, self.now).is_ok()
    }

    fn format_time(&self, time: MissionTime) -> String {
        self.utc.format_time_from(self.utc.round_to_second(time), self.now)
    }
}

/// Names what has taken the position of the ended command in its group.
fn describe_group_result(report: &CommandReport) -> Option<String> {
    let group = report.group.as_ref()?;
    if let Some(member) = group.find_started_member().filter(|member| member.get_id() != report.id) {
        return Some(format!(" Of its group, command {} has started.", member.get_id()));
    }
    let decision = group.find_last_decision().filter(|decision| decision.get_id() != report.id)?;
    Some(match decision.get_chosen_member() {
        None => " Operators have selected no command of its group.".into(),
        Some(member) if member == report.id => return None,
        Some(member) => format!(" Of its group, operators have chosen command {member}."),
    })
}

fn describe_outcome(kind: OutcomeKind, action: &CommandAction) -> &'static str {
    match kind {
        OutcomeKind::Executed if action.is_cancellation() => "The command that it names has ended without a run.",
        OutcomeKind::Executed if matches!(action, CommandAction::Select { .. }) => "The satellite has applied it.",
        OutcomeKind::Expired if matches!(action, CommandAction::Select { .. }) => {
            "The command that it names had ended, or was not on board in time."
        }
        OutcomeKind::Replaced => "The satellite has signed that a later decision overrides it, so it has no effect.",
        OutcomeKind::NotSelected => "The satellite has signed that it was not selected in time, and never runs.",
        OutcomeKind::Preempted => {
            "It came too late, and has no effect: another command of its group had started, or may have."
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
