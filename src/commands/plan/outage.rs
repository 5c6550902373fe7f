//! `orbital plan outage`.

use super::loader::NameOptions;
use super::service_text::{format_outage, format_service};
use super::voided_notices::warn_of_pending_voiding;
use crate::commands::client_session::{ClientArguments, ClientSession};
use anyhow::Context;
use orbital_contact_plan::{FleetPlan, NodePeriod, Notice, NoticeSummary, ServiceState};
use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::{MissionTime, NodeId, Role};
use std::time::Duration;

/// Declare a station or satellite unavailable. The planner service moves its passes. Needs the planner role.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("period").required(true).multiple(true)))]
pub struct Arguments {
    /// The number or the name of a center or satellite.
    node: String,
    /// The start: RFC 3339, mission seconds, or as in +3h.
    #[arg(long, value_name = "TIME", default_value = "now", value_parser = parse_time)]
    from: TimeArgument,
    /// The end, in the same forms.
    #[arg(long, visible_alias = "until", value_name = "TIME", value_parser = parse_time, group = "period")]
    to: Option<TimeArgument>,
    /// The length instead of the end, as in 12h.
    #[arg(long, value_parser = orbital_contact_plan::parse_duration, group = "period", conflicts_with = "to")]
    duration: Option<Duration>,
    /// Declare the node available in the period instead [default end: that of its current or next outage].
    #[arg(long, group = "period")]
    withdraw: bool,
    /// The whole center is unavailable: clients also use other centers, and its alerts stay quiet.
    #[arg(long, conflicts_with = "withdraw")]
    maintenance: bool,
    #[command(flatten)]
    name_options: NameOptions,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session_with_failover(async |session| declare_outage(session, &arguments).await)
}

async fn declare_outage(session: &ClientSession, arguments: &Arguments) -> anyhow::Result<()> {
    session.require_role(Role::Planner)?;
    let names = arguments.name_options.read_names()?;
    let node = names.parse_node(&arguments.node).map_err(anyhow::Error::msg)?;
    let registry = &session.client.get_session().get_head().state.registry;
    let plan = session.client.get_fleet_plan().await?;
    let now = session.get_time()?;
    let summary = NoticeSummary::from_changes(&plan.changes, now);
    let resolve_time = |time: TimeArgument| time.resolve_time(session.utc, now).map_err(anyhow::Error::msg);
    let start = resolve_time(arguments.from)?;
    let end = match (arguments.to, arguments.duration) {
        (Some(time), _) => resolve_time(time)?,
        (None, Some(duration)) => start + duration,
        (None, None) => {
            find_outage_end(&summary, node, start).with_context(|| format!("node {node} has no declared outage"))?
        }
    };
    let period = NodePeriod { node, start, end };
    let notice = match (arguments.withdraw, arguments.maintenance) {
        (true, _) => Notice::OutageWithdrawal(period),
        (false, true) => Notice::Maintenance(period),
        (false, false) => Notice::Outage(period),
    };
    notice.validate_fields(registry, now)?;
    log_notices(session, &plan, &[notice]).await?;
    warn_of_pending_voiding(session, registry).await?;

    let outage = NodePeriod { node, start: start.max(now), end };
    let pass_count = plan.current.list_passes().iter().filter(|pass| outage.affects_pass(pass)).count();
    let result = serde_json::json!({
        "outage": period, "is_withdrawn": arguments.withdraw, "is_maintenance": arguments.maintenance,
        "booked_pass_count": pass_count, "planner": summary.service,
    });
    let verb = if arguments.withdraw { "Withdrawn" } else { "Declared" };
    let effect = match summary.service.state {
        ServiceState::Active => "The planner service now reschedules that period.".to_owned(),
        _ => format!("{} No pass moves until an instance runs.", format_service(&summary.service)),
    };
    let outage = format_outage(&period, arguments.maintenance, &names, session.utc);
    session
        .print_result(&result, format!("{verb}: {outage}, in which {pass_count} of its passes are booked.\n{effect}"))
}

/// Returns the end of the outage of `node` that is current at `start`, or else next. Maintenance that starts later is no part of it.
fn find_outage_end(summary: &NoticeSummary, node: NodeId, start: MissionTime) -> Option<MissionTime> {
    let mut outages = summary.outages.iter().filter(|outage| outage.node == node && outage.end > start);
    let first = outages.next()?;
    let end = outages.fold(first.end, |end, outage| if outage.start == end { outage.end } else { end });
    let is_later = |period: &&NodePeriod| period.node == node && period.start > first.start.max(start);
    Some(summary.maintenance.iter().find(is_later).map_or(end, |period| period.start.min(end)))
}

pub(super) async fn log_notices(session: &ClientSession, plan: &FleetPlan, notices: &[Notice]) -> anyhow::Result<()> {
    let planner = session.client.get_principal()?;
    plan.check_notice_count(planner, notices.len())?;
    let now = session.get_time()?;
    let changes =
        Vec::from_iter(notices.iter().map(|notice| notice.create_change(planner, plan.get_base_digest(), now)));
    Ok(session.client.log_plan_changes(session.center, &changes).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withdraw_no_later_outage_or_maintenance_by_default() {
        let node = NodeId(1002);
        let create_period = |(start, end)| NodePeriod { node, start: MissionTime(start), end: MissionTime(end) };
        let mut summary = NoticeSummary::default();
        summary.outages = [(0, 6), (6, 12), (30, 40), (40, 46), (72, 78)].map(create_period).into();
        summary.maintenance = [(40, 46), (72, 78)].map(create_period).into();
        let ends =
            [1, 20, 41, 50, 80].map(|start| find_outage_end(&summary, node, MissionTime(start)).map(|end| end.0));
        assert_eq!(ends, [Some(12), Some(40), Some(46), Some(78), None]);
    }
}
