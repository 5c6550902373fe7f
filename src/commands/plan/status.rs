//! `orbital plan status`.

use super::health::{format_nodes, format_quorum, format_site};
use super::loader::NameOptions;
use super::service_text::{format_outage, format_service};
use crate::commands::client_session::ClientArguments;
use orbital_contact_plan::{NoticeSummary, UtcScale};
use orbital_protocol::{MissionTime, PLAN_END_WARNING_MS};
use std::path::PathBuf;

/// Show the plan of a running fleet, its missed passes and silent nodes, and warn if it ends within two days.
#[derive(clap::Args)]
pub struct Arguments {
    /// Write the passes that have not ended: CSV if FILE ends in .csv, and otherwise ionrc.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Also show the health of each site that this plan or list of opportunities declares.
    #[arg(long, value_name = "FILE")]
    sites: Option<PathBuf>,
    #[command(flatten)]
    name_options: NameOptions,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let plan = session.client.get_fleet_plan().await?;
        let now = session.get_time()?;
        let remaining = plan.current.select_unfinished_contacts(now);
        let mut loader = arguments.name_options.create_fleet_loader(session.utc)?;
        let registry = &session.client.get_session().get_head().state.registry;
        if let Some(path) = &arguments.output {
            loader.write_plan(path, &super::update::select_active_contacts(&remaining, registry))?;
        }
        let ends_at = plan.current.compute_coverage_end(&registry.committee, now);
        let pass_count = remaining.list_contact_pairs().count();
        let change_count = plan.list_differences().count();
        let health = session.client.get_fleet_health(&plan.current, now).await;
        let NoticeSummary { service, outages, maintenance, .. } = NoticeSummary::from_changes(&plan.changes, now);
        let site_plan = arguments.sites.as_deref().map(|path| loader.read_plan(path)).transpose()?.unwrap_or_default();
        let sites = site_plan.get_sites();
        let sites = Vec::from_iter(sites.list_sites().iter().zip(health.assess_sites(now, sites)));
        let site_rows = sites
            .iter()
            .map(|(site, health)| serde_json::json!({"center": site.center, "name": site.name, "health": health}));
        let result = serde_json::json!({
            "base_plan": registry.contact_plan.digest, "change_count": change_count, "remaining_pass_count": pass_count,
            "ends_at": ends_at, "is_ending": is_ending(ends_at, now), "health": health, "planner": service,
            "outages": outages, "maintenance": maintenance, "sites": Vec::from_iter(site_rows),
        });
        let end = describe_plan_end(session.utc, ends_at, now);
        let quorum = format_quorum(&health);
        let mut nodes = format_nodes(&health, loader.get_context());
        nodes.extend(sites.iter().map(|(site, health)| format_site(site, health)));
        let other_outages = outages.iter().filter(|outage| !maintenance.contains(outage));
        let periods =
            maintenance.iter().map(|period| (period, true)).chain(other_outages.map(|period| (period, false)));
        let names = &loader.get_context().names;
        nodes.extend(periods.map(|(period, is_maintenance)| format_outage(period, is_maintenance, names, session.utc)));
        let nodes = nodes.join("\n  ");
        let service = format_service(&service);
        session.print_result(
            &result,
            format!(
                "{pass_count} passes remain, under {change_count} changes by planners.\n{end}\n{service}\n\
                 {quorum}\n  {nodes}"
            ),
        )
    })
}

fn is_ending(ends_at: MissionTime, now: MissionTime) -> bool {
    ends_at.get_ms_since(now) < PLAN_END_WARNING_MS
}

pub(super) fn describe_plan_end(utc: UtcScale, ends_at: MissionTime, now: MissionTime) -> String {
    let warning = if is_ending(ends_at, now) {
        "\nWARNING: less than two days remain; extend the plan with `orbital plan update`."
    } else {
        ""
    };
    format!("A quorum of satellites has passes until {}.{warning}", utc.format_time_from(ends_at, now))
}
