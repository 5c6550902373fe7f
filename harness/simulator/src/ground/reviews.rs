//! An auditor reads statuses, forecasts and history proofs with the shipped client, for the observer to compare with what ran. An
//! approver tries to approve burns that the rules forbid.

use super::calls::OperatorCall;
use super::client::ClientId;
use super::read_audit::AuditedRead;
use super::{Branch, Ground, GroundEvent, Item, Origin};
use crate::context::Context;
use orbital_client_proto::{Client, ClientError, CommandProgress, CommandReport, CommandStage};
use orbital_history::{HistoryProof, HistoryQuery};
use orbital_protocol::*;
use orbital_scenario::{ForecastReading, Promise, StatusReading};

/// Each further review of a command comes at `REVIEW_AGE_FACTOR` times its age.
const FIRST_REVIEW_DELAY_MS: u64 = 1_800_000;
const REVIEW_AGE_FACTOR: u64 = 4;
/// A command is also reviewed this long after its issue, and after each of the next starts and ends of faults.
const FAULT_REVIEW_DELAY_MS: u64 = 60_000;
const MAX_FAULT_REVIEW_COUNT: usize = 5;
/// At each multiple of this time, the auditor reads all reports again and proves a history. The first precedes the
/// earliest end of a random run.
const AUDIT_INTERVAL_MS: u64 = 29 * 3_600_000;
/// Above the timeouts of a head's refresh and a read together.
const MAX_READ_DURATION_MS: u64 = 30_000;

pub(crate) enum Review {
    Report(CommandId),
    History(HistoryQuery),
    Read(AuditedRead),
    ForbiddenApproval(CommandId, ForbiddenCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForbiddenCause {
    Overdue,
    CampaignStep,
    /// The approver tries only once the burn has lost a fork.
    Orphaned,
}

pub(super) enum ReviewResult {
    Status(Box<StatusReading>),
    /// Every center has answered that it lacks the command.
    AbsentCommand {
        start_time: MissionTime,
        id: CommandId,
    },
    /// The report expects a start, although gateways send no command to its retired target.
    CommandOfRetiredSatellite(CommandId),
    History(Box<HistoryProof>),
    Read(AuditedRead, Result<bool, ClientError>),
    ForbiddenApproval(CommandId, ForbiddenCause),
}

impl Review {
    /// Returns `None` if there is nothing to check, as after a lookup that fails without denying anything.
    async fn run_review(self, client: Client, center: NodeId, start_time: MissionTime) -> Option<ReviewResult> {
        let head_result = client.refresh_head(center).await;
        match self {
            Self::Read(read) => {
                let result = read.run_read(&client).await;
                Some(ReviewResult::Read(read, result))
            }
            _ if head_result.is_err() => None,
            Self::Report(id) => {
                let report = match client.get_command_report(center, id).await {
                    Err(error @ ClientError::CommandNotFound { .. }) if !error.is_retryable() => {
                        return Some(ReviewResult::AbsentCommand { start_time, id });
                    }
                    result => result.ok()?,
                };
                let reading = read_status(&client, center, start_time, report).await;
                let registry = &client.get_session().get_head().state.registry;
                let is_target_retired = !registry.has_satellite(reading.report.command.order.satellite);
                if is_target_retired && !reading.status.is_terminal && reading.status.obstacles.is_empty() {
                    return Some(ReviewResult::CommandOfRetiredSatellite(id));
                }
                Some(ReviewResult::Status(Box::new(reading)))
            }
            Self::History(query) => {
                let (proof, _) = client.prove_history(query).await.ok()?;
                Some(ReviewResult::History(Box::new(proof)))
            }
            Self::ForbiddenApproval(id, cause) => {
                let report = client.get_command_report(center, id).await.ok()?;
                if cause == ForbiddenCause::Orphaned && report.stage != CommandStage::Orphaned {
                    return None;
                }
                tracing::debug!(%start_time, ?cause, "an approver tries a forbidden approval");
                client.open_submitter(center).approve_command(report.command).await.ok()?;
                Some(ReviewResult::ForbiddenApproval(id, cause))
            }
        }
    }
}

/// Does what `orbital command status` does after its lookup.
async fn read_status(
    client: &Client,
    center: NodeId,
    start_time: MissionTime,
    mut report: CommandReport,
) -> StatusReading {
    report.apply_time(start_time);
    let mut progress = CommandProgress::default();
    if (report.expects_forecast() || report.depends_on_gateways(start_time))
        && let Ok(plan) = client.get_fleet_plan().await
    {
        let plan = plan.select_expected_passes(start_time);
        let results = if report.expects_forecast() {
            client.forecast_commands(&[&report], &plan, start_time).await.unwrap_or_default()
        } else {
            client.inspect_deliveries(&[&report], &plan, start_time).await
        };
        progress = results.first().copied().unwrap_or_default();
    }
    let status = client.derive_status(&report, &progress, start_time);
    tracing::debug!(%start_time, %center, ?status, ?progress, ?report.unread_centers, id = ?report.id, "an auditor has read a status");
    let forecast = progress.forecast.map(|forecast| ForecastReading {
        on_time_probability: forecast.on_time_probability,
        late_start: forecast.executed.late,
    });
    let head = client.get_session().get_head();
    let logs = (head.state.chain.logs.iter())
        .filter(|(log, state)| state.status == EpochStatus::Open && !report.unread_centers.contains(&log.center));
    StatusReading { center, start_time, read_logs: logs.map(|(log, _)| *log).collect(), report, status, forecast }
}

/// Every center reads the status of a command just after its run, when the ground knows least about that.
pub(crate) fn schedule_run_reviews(context: &mut Context, id: CommandId) {
    for center in context.scenario.fleet.get_centers() {
        context.schedule_after(1, GroundEvent::ReviewDue { center, review: Review::Report(id) });
    }
}

impl ReviewResult {
    pub fn notify_observer(self, ground: &Ground, context: &mut Context) {
        let now = context.now;
        match self {
            Self::Status(reading) => context.observer.observe_status(now, &reading),
            Self::AbsentCommand { start_time, id } => context.observer.observe_absent_command(start_time, now, id),
            Self::CommandOfRetiredSatellite(id) => {
                let description = format!("command {id:?} is reported as able to start, but its target is retired");
                context.observer.record_violation(now, Promise::Command, description);
            }
            Self::Read(read, result) => ground.check_read(context, read, result),
            Self::History(proof) => {
                tracing::debug!(%now, is_complete = proof.summary.is_complete, "an auditor has proven a history");
                context.observer.observe_history(now, &context.keys.genesis, &context.keys.create_verifier(), &proof)
            }
            Self::ForbiddenApproval(id, cause) => {
                let description = format!("the client approved command {id:?} despite the cause {cause:?}");
                context.observer.record_violation(now, Promise::Command, description);
            }
        }
    }
}

impl Ground {
    /// Schedules the reviews of `order`, which is that of the command with `index`, and issues a forbidden burn beside it.
    pub(super) fn schedule_reviews(
        &mut self,
        context: &mut Context,
        branch: Branch,
        index: usize,
        order: &CommandOrder,
    ) -> anyhow::Result<()> {
        let center = context.scenario.commands[index].center;
        let cause = [ForbiddenCause::Overdue, ForbiddenCause::Orphaned, ForbiddenCause::CampaignStep][index % 3];
        let forbidden = create_forbidden_burn(order, index, cause);
        let audit_times =
            (1..=context.scenario.duration.0 / AUDIT_INTERVAL_MS).map(|count| MissionTime(count * AUDIT_INTERVAL_MS));
        let audit_times = Vec::from_iter(audit_times.filter(|time| *time > context.now));
        let delays_ms = std::iter::successors(Some(FIRST_REVIEW_DELAY_MS), |ms| ms.checked_mul(REVIEW_AGE_FACTOR));
        let times = delays_ms.map(|ms| context.now.add_ms(ms)).take_while(|time| *time < context.scenario.duration);
        for time in Vec::from_iter(times.chain(audit_times.iter().copied())) {
            for review in [Review::Report(order.compute_id()), Review::ForbiddenApproval(forbidden.compute_id(), cause)]
            {
                context.schedule_at(time, GroundEvent::ReviewDue { center, review });
            }
        }
        // The centers take turns.
        let centers = context.scenario.fleet.get_centers().cycle().skip(index);
        let fault_times = context.scenario.get_fault_times().into_iter().filter(|time| *time > context.now);
        let times = Vec::from_iter([context.now].into_iter().chain(fault_times).take(MAX_FAULT_REVIEW_COUNT));
        for (time, center) in times.into_iter().zip(centers) {
            let review = Review::Report(order.compute_id());
            context.schedule_at(time.add_ms(FAULT_REVIEW_DELAY_MS), GroundEvent::ReviewDue { center, review });
        }
        if index == 0 {
            for time in audit_times {
                let query = HistoryQuery { satellite: order.satellite, from: None, to: None };
                context.schedule_at(time, GroundEvent::ReviewDue { center, review: Review::History(query) });
            }
        }
        let command = context.keys.sign_command(forbidden, &[FleetSpec::FIRST_OPERATOR]);
        let item = Item::from_call(command, Origin::Background, OperatorCall::Issue { approval: None });
        self.submit_item(context, center, branch, item)
    }

    pub(super) fn start_review(&mut self, context: &mut Context, center: NodeId, review: Review) -> anyhow::Result<()> {
        let is_approval = matches!(review, Review::ForbiddenApproval(..));
        let principal = if is_approval { FleetSpec::SECOND_OPERATOR } else { FleetSpec::AUDITOR };
        let id = ClientId { center, branch: Branch::First, principal };
        let process = self.wake_client(context, id);
        if matches!(review, Review::Read(_)) {
            process.audit_deadline = context.now.add_ms(MAX_READ_DURATION_MS);
        }
        let signals = process.signals.clone();
        let review = review.run_review(process.client.clone(), center, context.now);
        process.machine.handle_operation(async move {
            let result = review.await;
            signals.review_results.lock().extend(result);
        });
        self.poll_client(context, id)
    }
}

fn create_forbidden_burn(order: &CommandOrder, index: usize, cause: ForbiddenCause) -> CommandOrder {
    let bytes = create_telecommand_packet(BURN_APID, &(index as u64).to_le_bytes()).expect("apid has 11 bits");
    let execute_at = (cause == ForbiddenCause::Overdue).then_some(order.not_before);
    let mut burn =
        CommandOrder { execute_at, predecessor: None, action: CommandAction::Packet { bytes }, ..order.clone() };
    if cause == ForbiddenCause::CampaignStep {
        let link = CampaignLink { name: "maneuver".into(), index: 0, command_count: 2, previous: None };
        burn.extensions.campaign = Some(Box::new(link));
    }
    burn
}
