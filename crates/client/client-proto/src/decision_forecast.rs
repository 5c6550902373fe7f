//! Forecasts whether a replacement or a selection takes effect before another command of its group starts.

use crate::forecast::ForecastSubject;
use crate::{Client, CommandProgress, CommandReport, CommandStage};
use orbital_contact_plan::ContactPlan;
use orbital_forecast::{Forecast, WindowWarning};
use orbital_history::{CommandGroup, GroupOrder};
use orbital_protocol::*;

/// Returns `order` of `group` as a subject that must be ready by the deadline of `decision`.
fn create_subject(
    group: &CommandGroup,
    order: &GroupOrder,
    decision: &CommandOrder,
    now: MissionTime,
) -> ForecastSubject {
    let mut subject = match order.request.stage {
        CommandStage::AwaitingApproval => {
            ForecastSubject::from_unapproved_order(order.get_order(), order.request.location.log, now)
        }
        _ => ForecastSubject::from_request(&order.request),
    };
    subject.decision_deadline = group.find_decision_deadline(decision);
    subject.unsent_rival_deadline = group.find_unsent_rival_deadline(decision);
    subject
}

/// Returns the command that the selection `decision` names. The target applies a selection only once that is ready.
fn find_choice<'a>(group: &'a CommandGroup, decision: &CommandOrder) -> Option<&'a GroupOrder> {
    let CommandAction::Select { choice } = decision.action else { return None };
    group.list_members().find(|member| Some(member.get_id()) == choice)
}

/// Returns the forecast of a selection whose command has the forecast `choice`.
fn limit_forecast(selection: Option<Forecast>, choice: Option<Forecast>) -> Option<Forecast> {
    let (selection, choice) = selection.zip(choice)?;
    Some(Forecast {
        on_time_probability: selection.on_time_probability.min(choice.on_time_probability),
        warning: selection.warning.max(choice.warning),
        ..selection
    })
}

impl Client {
    /// Limits the forecast of each selection by that of its command, and sets [`CommandProgress::is_decision_late`].
    /// `results` are those of `reports`.
    pub(crate) async fn add_decision_forecasts(
        &self,
        reports: &[&CommandReport],
        results: &mut [CommandProgress],
        plan: &ContactPlan,
        now: MissionTime,
    ) {
        let list_subjects = |report: &CommandReport| {
            let group = report.group.as_ref().filter(|_| report.stage.is_under_way())?;
            let runs_by_default = report.command.order.get_group_role() != GroupRole::Alternative
                || group.list_selections(report.id).next().is_some();
            let decision = report.find_excluding_decision().filter(|decision| runs_by_default && decision.is_open());
            let order = decision.map_or(&report.command.order, GroupOrder::get_order);
            Some([decision, find_choice(group, order)].map(|other| Some(create_subject(group, other?, order, now))))
        };
        let pairs = Vec::from_iter(reports.iter().map(|report| list_subjects(report).unwrap_or_default()));
        let subjects = Vec::from_iter(pairs.iter().flatten().flatten().cloned());
        if subjects.is_empty() {
            return;
        }
        let others = self.forecast_subjects(&[], subjects, plan, now).await;
        for (progress, pair) in results.iter_mut().zip(pairs) {
            match pair.map(|subject| subject.map(|subject| others[&subject.id].forecast)) {
                [None, None] => {}
                [None, Some(choice)] => {
                    progress.forecast = limit_forecast(progress.forecast, choice);
                    progress.hypothetical_forecast = limit_forecast(progress.hypothetical_forecast, choice);
                }
                forecasts => {
                    // The command may itself be too late, or arrive together with the decision, which then precedes it.
                    let own = progress
                        .hypothetical_forecast
                        .filter(|own| own.warning != Some(WindowWarning::ExpectedToMissWindow));
                    let start = own.and_then(|own| own.executed.expected);
                    let is_late = |other: Forecast| {
                        other.warning == Some(WindowWarning::ExpectedToMissWindow)
                            && start.is_some_and(|start| other.executed.expected.is_none_or(|time| time > start))
                    };
                    progress.is_decision_late = forecasts.into_iter().flatten().flatten().any(is_late);
                }
            }
        }
    }
}
