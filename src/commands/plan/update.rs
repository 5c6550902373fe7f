//! `orbital plan update`.

use super::loader::NameOptions;
use super::status::describe_plan_end;
use crate::commands::client_session::{ClientArguments, ClientSession};
use anyhow::{bail, ensure};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::{MissionTime, Role};
use std::path::PathBuf;

/// A file that starts this much later than the fleet's next pass is probably meant to continue the plan.
const MAX_IMPLICIT_GAP_MS: u64 = 3_600_000;

/// Change the plan of a running fleet. Needs the planner role. Only the difference travels.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("changes").required(true).multiple(true)))]
pub struct Arguments {
    /// Replace every pass that has not ended with the passes of this file.
    #[arg(group = "changes")]
    file: Option<PathBuf>,
    /// Replace only the passes that start at or after this time.
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "file")]
    from: Option<TimeArgument>,
    /// Remove the passes that overlap one of this file between the same nodes.
    #[arg(long, value_name = "FILE", group = "changes")]
    cancel: Option<PathBuf>,
    /// Add the passes of this file.
    #[arg(long, value_name = "FILE", group = "changes")]
    add: Option<PathBuf>,
    /// Print what would change, and log nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    name_options: NameOptions,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| update_plan(session, &arguments).await)
}

async fn update_plan(session: &ClientSession, arguments: &Arguments) -> anyhow::Result<()> {
    let (client, now) = (&session.client, session.get_time()?);
    let (plan, registry) = (client.get_fleet_plan().await?, &client.get_session().get_head().state.registry);
    let previous = plan.current.select_unfinished_contacts(now);
    let target = read_target(session, arguments, &previous, now)?.select_unfinished_contacts(now);
    // The plan may still have passes of a retired satellite, but a change adds none.
    let is_registered = |contact: &Contact| {
        [contact.sender, contact.receiver].iter().all(|&node| registry.get_node_keys(node).is_some())
    };
    let (added, removed) = (target.subtract_plan(&previous), previous.subtract_plan(&target));
    let satellites: Vec<_> = registry.committee.members.iter().map(|member| member.id).collect();
    let centers: Vec<_> = registry.centers.keys().copied().collect();
    target
        .filter_contacts(is_registered)
        .merge_plan(&added)
        .check_usability(&satellites, &centers, registry.parameters.has_wan, now)
        .map_err(|error| anyhow::Error::msg(error.format_message(session.utc)))?;

    let changes = if arguments.dry_run {
        plan.draft_changes(&target, client.get_principal()?, now)?
    } else {
        session.require_role(Role::Planner)?;
        client.update_contact_plan(session.center, &plan, &target, now).await?
    };
    let [added_count, removed_count] = [added, removed].map(|plan| plan.list_passes().count());
    let byte_count: usize = changes.iter().map(|change| change.difference.len()).sum();
    let ends_at = target.compute_quorum_end(&registry.committee);
    let result = serde_json::json!({
        "added_pass_count": added_count, "removed_pass_count": removed_count, "change_count": changes.len(),
        "difference_bytes": byte_count, "is_logged": !arguments.dry_run && !changes.is_empty(), "ends_at": ends_at,
    });
    let summary = format!("{added_count} passes added and {removed_count} removed, in {byte_count} bytes");
    let effect = match (changes.is_empty(), arguments.dry_run) {
        (true, _) => "The fleet already has this plan.".to_owned(),
        (false, true) => format!("Not logged: {summary}."),
        (false, false) => format!("Logged, and in use on the ground: {summary}."),
    };
    session.print_result(&result, format!("{effect}\n{}", describe_plan_end(session.utc, ends_at, now)))
}

fn read_target(
    session: &ClientSession,
    arguments: &Arguments,
    previous: &ContactPlan,
    now: MissionTime,
) -> anyhow::Result<ContactPlan> {
    let utc = session.utc;
    let mut loader = arguments.name_options.create_fleet_loader(session.utc)?;
    let mut target = previous.clone();
    if let Some(path) = &arguments.file {
        target = loader.read_plan(path)?;
        let find_next_start = |plan: &ContactPlan| {
            plan.get_contacts().iter().find(|contact| contact.end > now).map(|contact| contact.start.max(now))
        };
        if let Some(from) = arguments.from {
            let from = from.resolve_time(session.utc, now).map_err(anyhow::Error::msg)?;
            target = previous
                .filter_contacts(|contact| contact.start < from)
                .merge_plan(&target.filter_contacts(|contact| contact.start >= from));
        } else if let (Some(new_start), Some(old_start)) = (find_next_start(&target), find_next_start(previous))
            && new_start.get_ms_since(old_start) > MAX_IMPLICIT_GAP_MS
        {
            let start = utc.format_time(new_start);
            bail!(
                "{} has no pass before {start}; pass --from {start} to keep the passes until then, or --from now to cancel them",
                path.display()
            );
        }
    }
    if let Some(path) = &arguments.cancel {
        let mut matches = Vec::new();
        for cancelled in loader.read_plan(path)?.select_unfinished_contacts(now).get_contacts() {
            let (Contact { start, end, sender, receiver, .. }, previous_count) = (*cancelled, matches.len());
            matches.extend(target.get_contacts().iter().filter(|contact| {
                (contact.sender, contact.receiver) == (sender, receiver) && contact.start < end && start < contact.end
            }));
            ensure!(
                matches.len() > previous_count,
                "{}: the plan has no contact from {sender} to {receiver} at {}",
                path.display(),
                utc.format_time(start)
            );
        }
        target = target.subtract_plan(&ContactPlan::new(matches));
    }
    if let Some(path) = &arguments.add {
        target = target.merge_plan(&loader.read_plan(path)?);
    }
    Ok(target)
}
