//! `orbital plan update`.

use super::loader::{NameOptions, PlanLoader};
use super::outage::log_notices;
use super::status::describe_plan_end;
use super::voided_notices::warn_of_pending_voiding;
use crate::commands::client_session::{ClientArguments, ClientSession};
use anyhow::{Context, bail, ensure};
use orbital_contact_plan::{
    Contact, ContactPlan, FleetPlan, MAX_NOTICE_PASS_COUNT, Notice, NoticeSummary, RevertedChanges, ServiceState,
    UtcScale,
};
use orbital_orders::{TimeArgument, parse_time};
use orbital_planner::{Violation, check_added_passes};
use orbital_protocol::{MissionTime, Role};
use std::path::{Path, PathBuf};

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
    /// Keep the passes that planners have added and FILE lacks, and leave out those that they have cancelled.
    #[arg(long, requires = "file", conflicts_with = "revert_changes")]
    keep_changes: bool,
    /// Let FILE revert the planners' changes, if they concern exactly this many passes.
    #[arg(long, value_name = "PASS_COUNT", requires = "file")]
    revert_changes: Option<usize>,
    /// Add passes even if they overlap others on one radio, as for a station with several antennas.
    #[arg(long)]
    allow_overlaps: bool,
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
    arguments.client.run_session_with_failover(async |session| update_plan(session, &arguments).await)
}

async fn update_plan(session: &ClientSession, arguments: &Arguments) -> anyhow::Result<()> {
    let client = &session.client;
    let now = session.get_time()?;
    let plan = client.get_fleet_plan().await?;
    let registry = &client.get_session().get_head().state.registry;
    let previous = plan.current.select_unfinished_contacts(now);
    let (target, listed) = read_target(arguments, &plan, session.utc, now)?;
    let target = target.select_unfinished_contacts(now);
    let added = target.subtract_plan(&previous);
    let removed = previous.subtract_plan(&target);
    // The plan may still have passes of a retired node, but a change adds none.
    select_active_contacts(&target, registry)
        .merge_plan(&added)
        .check_fleet_usability(registry, now)
        .map_err(|error| anyhow::Error::msg(error.format_message(session.utc)))?;
    if !arguments.allow_overlaps
        && let Some(overlap) = describe_overlap(&target, &added, session.utc)
    {
        bail!("{overlap}; cancel one of them, or pass --allow-overlaps if the node has several radios");
    }

    let summary = NoticeSummary::from_changes(&plan.changes, now);
    let kept = added.merge_plan(&listed.subtract_plan(&listed.subtract_plan(&target)));
    let (marked_passes, notices) = draft_requests(&summary, &listed, &kept, &removed);
    let mut changes = plan.draft_marked_changes(&target, &marked_passes, client.get_principal()?, now)?;
    if !arguments.dry_run {
        session.require_role(Role::Planner)?;
        if !notices.is_empty() {
            log_notices(session, &plan, &notices).await?;
        }
        client.log_plan_changes(session.center, &changes).await?;
        warn_of_pending_voiding(session, registry).await?;
    }
    // A request for a pass that the plan has is no change of the plan.
    if target == previous {
        changes.clear();
    }
    let [added_count, removed_count] = [added, removed].map(|plan| plan.list_contact_pairs().count());
    let byte_count: usize = changes.iter().map(|change| change.difference.len()).sum();
    let ends_at = target.compute_coverage_end(&registry.committee, now);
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

/// Returns `plan` without the contacts of retired nodes.
pub(super) fn select_active_contacts(plan: &ContactPlan, registry: &orbital_protocol::Registry) -> ContactPlan {
    let is_active = |node| registry.get_node_keys(node).is_some() && !registry.is_center_retired(node);
    plan.filter_contacts(|contact: &Contact| is_active(contact.sender) && is_active(contact.receiver))
}

/// Returns the requests that keep the planner service from reverting the changes to `listed` passes, and that replace
/// earlier requests for any changed pass. `added` includes the listed passes that the plan already has.
///
/// Notices have a limit. A fleet without heartbeats may have no service, so its requests are passes whose edits are marked,
/// and it gets notices only where they must replace others.
fn draft_requests(
    summary: &NoticeSummary,
    listed: &ContactPlan,
    added: &ContactPlan,
    removed: &ContactPlan,
) -> (ContactPlan, Vec<Notice>) {
    let requested =
        listed.merge_plan(&ContactPlan::from_bookings(summary.list_requests().map(|request| request.booking)));
    if summary.service.state != ServiceState::Unused {
        return (ContactPlan::default(), create_notices(&requested, added, removed));
    }
    let with_notices = summary.list_requests().filter(|request| request.has_notice).map(|request| request.booking);
    let notices = create_notices(&ContactPlan::from_bookings(with_notices), added, removed);
    (added.merge_plan(removed).select_overlapping(&requested), notices)
}

fn create_notices(requested: &ContactPlan, added: &ContactPlan, removed: &ContactPlan) -> Vec<Notice> {
    let split_passes = |changed: &ContactPlan| {
        let passes = changed.select_overlapping(requested).list_bookings();
        Vec::from_iter(passes.chunks(MAX_NOTICE_PASS_COUNT).map(<[_]>::to_vec)).into_iter()
    };
    let cancellations = split_passes(&removed.subtract_overlapping(added)).map(Notice::Cancel);
    cancellations.chain(split_passes(added).map(Notice::Book)).collect()
}

/// Describes a pass of `added` that overlaps another pass of `plan` on one radio.
pub fn describe_overlap(plan: &ContactPlan, added: &ContactPlan, utc: UtcScale) -> Option<String> {
    let Err(Violation::RadioConflict { radio, first, second }) = check_added_passes(plan, added) else { return None };
    let [first_peer, second_peer] =
        [first, second].map(|pass| if pass.peer == radio.node { pass.satellite } else { pass.peer });
    Some(format!("{radio} has passes with both {first_peer} and {second_peer} at {}", utc.format_time(second.start)))
}

/// Returns the new plan, and the passes of `--cancel` and `--add`.
fn read_target(
    arguments: &Arguments,
    plan: &FleetPlan,
    utc: UtcScale,
    now: MissionTime,
) -> anyhow::Result<(ContactPlan, ContactPlan)> {
    let mut listed = ContactPlan::default();
    let mut loader = arguments.name_options.create_fleet_loader(utc)?;
    let mut target = plan.current.select_unfinished_contacts(now);
    if let Some(path) = &arguments.file {
        let replacement = loader.read_plan(path)?.select_unfinished_contacts(now);
        target = replace_passes(&target, replacement, arguments.from, utc, now)
            .and_then(|target| {
                resolve_reverted_changes(arguments, plan.find_reverted_changes(&target, now), target, utc)
            })
            .with_context(|| path.display().to_string())?;
    }
    if let Some(path) = &arguments.cancel {
        let cancelled = select_unfinished_passes(&read_cancellations(&mut loader, path)?, path, now)?;
        if let Some(Contact { start, sender, receiver, .. }) =
            cancelled.subtract_overlapping(&target).get_contacts().first()
        {
            bail!(
                "{}: the plan has no contact from {sender} to {receiver} at {}",
                path.display(),
                utc.format_time(*start)
            );
        }
        target = target.subtract_overlapping(&cancelled);
        listed = cancelled;
    }
    if let Some(path) = &arguments.add {
        let added = select_unfinished_passes(&loader.read_plan(path)?, path, now)?;
        target = target.merge_plan(&added);
        listed = listed.merge_plan(&added);
    }
    Ok((target, listed))
}

fn replace_passes(
    previous: &ContactPlan,
    replacement: ContactPlan,
    from: Option<TimeArgument>,
    utc: UtcScale,
    now: MissionTime,
) -> anyhow::Result<ContactPlan> {
    if let Some(from) = from {
        let from = from.resolve_time(utc, now).map_err(anyhow::Error::msg)?;
        let replacement = replacement.filter_contacts(|contact| contact.start >= from);
        ensure!(
            !replacement.get_contacts().is_empty(),
            "the file has no pass from {} on",
            utc.format_time(from.max(now))
        );
        return Ok(previous.filter_contacts(|contact| contact.start < from).merge_plan(&replacement));
    }
    let find_next_start = |plan: &ContactPlan| plan.get_contacts().first().map(|contact| contact.start.max(now));
    if let Some((new_start, old_start)) = find_next_start(&replacement).zip(find_next_start(previous))
        && new_start.get_ms_since(old_start) > MAX_IMPLICIT_GAP_MS
    {
        let start = utc.format_time(new_start);
        bail!(
            "the file has no pass before {start}; pass --from {start} to keep the passes until then, or --from now to \
             cancel them"
        );
    }
    Ok(replacement)
}

/// A file does not tell which changes its author knew, so one that reverts a change needs an explicit choice.
fn resolve_reverted_changes(
    arguments: &Arguments,
    reverted: RevertedChanges,
    target: ContactPlan,
    utc: UtcScale,
) -> anyhow::Result<ContactPlan> {
    if arguments.keep_changes {
        return Ok(target.merge_plan(&reverted.bookings).subtract_plan(&reverted.cancellations));
    }
    let [bookings, cancellations] = [&reverted.bookings, &reverted.cancellations].map(ContactPlan::list_passes);
    let Some(first) = bookings.iter().chain(&cancellations).min() else { return Ok(target) };
    let pass_count = bookings.len() + cancellations.len();
    ensure!(
        arguments.revert_changes == Some(pass_count),
        "the file may be older than the fleet's plan: it removes {} passes that planners have added, and restores {} \
         that they have cancelled, first that of nodes {} and {} at {}; pass --keep-changes or --revert-changes \
         {pass_count}",
        bookings.len(),
        cancellations.len(),
        first.satellite,
        first.peer,
        utc.format_time(first.start)
    );
    Ok(target)
}

/// A station's list of lost passes may mark every row as cancelled, or none.
fn read_cancellations(loader: &mut PlanLoader, path: &Path) -> anyhow::Result<ContactPlan> {
    let mut file = loader.read_file(path)?;
    ensure!(
        file.contacts.is_empty() || file.cancelled_contacts.is_empty(),
        "{} has both scheduled and cancelled passes; list only those to cancel",
        path.display()
    );
    file.contacts.append(&mut file.cancelled_contacts);
    ContactPlan::from_file(&file).with_context(|| path.display().to_string())
}

fn select_unfinished_passes(plan: &ContactPlan, path: &Path, now: MissionTime) -> anyhow::Result<ContactPlan> {
    ensure!(plan.get_last_end().is_none_or(|end| end > now), "{}: every pass has already ended", path.display());
    Ok(plan.select_unfinished_contacts(now))
}
