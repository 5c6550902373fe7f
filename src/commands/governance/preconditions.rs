//! The conditions under which an operation may be drafted and logged, beyond those that the root checks.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use orbital_contact_plan::{NoticeSummary, ServiceState, ServiceStatus};
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;

/// A dead center delays an operation that changes the planners or the base plan by this long.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Silent gateways delay the revocation of a planner by this long.
const URGENT_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Checks the `sequence` of an operation that is not queued, and so applies only to the registry from which it was drafted.
pub fn check_exclusive_sequence(sequence: u64, head: &Registry, pending: &Registry) -> anyhow::Result<()> {
    ensure!(
        sequence >= head.governance_sequence,
        "another operation has changed the registry since this one was drafted; draft it again, into a new file"
    );
    ensure!(
        pending.governance_sequence == head.governance_sequence,
        "a retirement of a center applies only to the registry from which it was drafted, and pending_operation_count \
         is {}; draft it into a new file once those are in effect",
        pending.governance_sequence - head.governance_sequence
    );
    Ok(())
}

/// Checks that no remaining center can hold an unseen operation, if either that or `operation` could reopen a center that
/// the other retires. With a WAN, every gateway gets those.
pub fn check_unread_logs(
    operation: &GovernanceOperation,
    unread_logs: &[LogId],
    before: &RootState,
    after: &RootState,
) -> anyhow::Result<()> {
    if (!operation.is_queued() || changes_retirable_center(before, after))
        && !after.registry.parameters.has_wan
        && let Some(log) = unread_logs.iter().find(|log| after.has_open_epoch(log.center))
    {
        bail!(
            "{log} may hold a pending operation, and its validators do not answer; retry once they do, or \
             close that epoch first"
        );
    }
    Ok(())
}

/// Returns whether `after` changes a center whose gateway could be retired in `before`. Without a WAN, that needs all of
/// its logs to be closed.
fn changes_retirable_center(before: &RootState, after: &RootState) -> bool {
    let has_active_log = |id| before.chain.logs.iter().any(|(log, state)| log.center == id && state.status.is_active());
    let mut centers = before.registry.list_active_centers();
    centers.clone().count() > MIN_ACTIVE_CENTER_COUNT
        && centers.any(|id| !has_active_log(id) && before.registry.centers.get(&id) != after.registry.centers.get(&id))
}

/// Checks that an operation which another one can displace holds nothing that must never be lost.
pub fn check_urgent_actions(operation: &GovernanceOperation) -> anyhow::Result<()> {
    ensure!(
        operation.is_queued() || !operation.is_urgent(),
        "a revocation or a readmission must apply whatever else is pending, so it cannot share an operation with the \
         retirement of a center; draft it into a file of its own, and retire the center afterwards"
    );
    Ok(())
}

/// Checks the change from `before` to `after` that `operation` makes.
pub fn check_transition(operation: &GovernanceOperation, before: &RootState, after: &RootState) -> anyhow::Result<()> {
    match operation.check_invariants(&before.registry, &after.registry) {
        // `before` may have a key that is never proven. `check_satellite_numbers` compares with the root-final ones.
        Ok(()) | Err(GovernanceError::RetiredSatellite(_)) => {}
        Err(error) => bail!(error),
    }
    super::endorsers::check_finality(&before.registry, &after.registry)?;
    let Parameters { anchor_delay_ms, anchor_interval_ms, .. } = after.registry.parameters;
    ensure!(
        anchor_delay_ms <= anchor_interval_ms || before.registry.parameters == after.registry.parameters,
        "anchor_delay_ms is {anchor_delay_ms}, expected at most anchor_interval_ms, which is {anchor_interval_ms}"
    );
    for (&id, center) in &after.registry.centers {
        let Some(previous) = before.registry.centers.get(&id) else { continue };
        let is_new_proposer = after.registry.proposers.contains(&id) && !before.registry.proposers.contains(&id);
        ensure!(!previous.is_retired() || !is_new_proposer, GovernanceError::RetiredCenter(id));
        let opens_closed_epoch = center.epochs.len() > previous.epochs.len() && !after.has_open_epoch(id);
        let ends_center = opens_closed_epoch || center.is_retired() != previous.is_retired();
        ensure!(
            !operation.is_queued() || !ends_center,
            "the operation ends center {id} whatever the registry is by then; draft `retire-center {id}` into a new file"
        );
        ensure!(
            !ends_center || after.count_open_centers() >= MIN_ACTIVE_CENTER_COUNT,
            "{MIN_ACTIVE_CENTER_COUNT} centers with an open epoch must remain, since each outcome is logged at that many; \
             first add a center, or replace the validators of one whose log is closed"
        );
        let is_closing = after.chain.logs.iter().any(|(log, state)| log.center == id && state.status.is_active());
        let changes_plan = after.registry.contact_plan != before.registry.contact_plan;
        ensure!(
            after.registry.parameters.has_wan || !(opens_closed_epoch && is_closing && changes_plan),
            "without a WAN, center {id} needs its passes until its log is closed; set the plan with the second `retire-center`"
        );
    }
    Ok(())
}

/// Checks that no new satellite takes the number of a retired one. A command names its target only by that number, so the
/// new one would run the commands that the retired one has run, or that its retirement has voided.
pub fn check_satellite_numbers(
    session: &ClientSession,
    operation: &GovernanceOperation,
    before: &Registry,
    after: &Registry,
) -> anyhow::Result<()> {
    let session = session.client.get_session();
    let verifier = session.get_verifier();
    let committees = Vec::from_iter((0..).map_while(|epoch| verifier.get_committee(epoch).ok()));
    for Satellite { id, keys } in after.committee.list_satellites() {
        let present_keys = before.get_satellite_keys(*id);
        let is_rotation =
            present_keys.is_some() && !operation.actions.contains(&GovernanceAction::RetireSatellite { id: *id });
        let last_keys =
            present_keys.or_else(|| committees.iter().rev().find_map(|committee| committee.get_satellite_keys(*id)));
        ensure!(
            is_rotation || last_keys.is_none_or(|last_keys| last_keys == keys),
            GovernanceError::RetiredSatellite(*id)
        );
    }
    Ok(())
}

/// Checks that a principal remains who can log the next operation, even if the root takes only the revocations of
/// `operation` and refuses every pending registration.
pub fn check_remaining_principals(
    operation: &GovernanceOperation,
    head: &Registry,
    pending: &Registry,
) -> anyhow::Result<()> {
    let mut remaining = head.clone();
    remaining.principals.retain(|id, _| pending.principals.contains_key(id));
    remaining.remove_revoked_principals(operation);
    ensure!(
        !operation.has_revocation() || remaining.principals.values().any(|principal| !principal.roles.is_empty()),
        "no principal would remain to log a further operation; keep one of any role until a new one is in effect"
    );
    Ok(())
}

/// Checks that further planners do not shrink a planner's share of changes below what the plan needs.
pub async fn check_planner_shares(session: &ClientSession, before: &Registry, after: &Registry) -> anyhow::Result<()> {
    let [previous_share, share] = [before, after].map(|registry| PlanChangeSet::new(registry).get_share());
    if share >= previous_share {
        return Ok(());
    }
    let plan = session.client.get_fleet_plan().await.context("cannot check what a new planner does to the plan")?;
    if NoticeSummary::from_changes(&plan.changes, session.get_time()?).service.state != ServiceState::Unused {
        ServiceStatus::check_planner_count(after)?;
    }
    let notice_count = plan.count_evicted_notices(after, session.get_time()?);
    ensure!(
        notice_count == 0,
        "each planner would keep only {share} changes, which discards {notice_count} outages and booking requests; wait until \
         that many have ended, or add `set-contact-plan`, which voids all of them, and log them again"
    );
    let pass_count = plan.count_evicted_passes(after, session.get_time()?);
    ensure!(
        pass_count == 0,
        "each planner would keep only {share} changes, which reverts the changes to {pass_count} passes; the operation also \
         needs `set-contact-plan` with the file of `orbital plan status --output`, after which outages and booking \
         requests must be logged again"
    );
    Ok(())
}

/// Checks that the plan does not depend on the changes that a new key or a lost role voids. A revocation must not wait, so
/// it gets only a warning.
pub async fn check_remaining_plan(
    session: &ClientSession,
    operation: &GovernanceOperation,
    before: &Registry,
    after: &Registry,
) -> anyhow::Result<()> {
    if after.contact_plan != session.client.get_session().get_head().state.registry.contact_plan
        || list_planners(before).is_subset(&list_planners(after))
    {
        return Ok(());
    }
    let check = check_plan_end(session, before, after);
    if !operation.is_urgent() {
        return check.await;
    }
    if let Ok(Err(error)) = tokio::time::timeout(URGENT_CHECK_TIMEOUT, check).await {
        eprintln!("warning: {error:#}");
    }
    Ok(())
}

async fn check_plan_end(session: &ClientSession, before: &Registry, after: &Registry) -> anyhow::Result<()> {
    let plan = session.client.get_fleet_plan().await.context("cannot check which plan changes the operation voids")?;
    let now = session.get_time()?;
    let [previous_end, end] = [before, after]
        .map(|registry| plan.apply_registry(registry).compute_coverage_end(&before.committee, now).max(now));
    ensure!(
        end >= previous_end.min(now.add_ms(PLAN_END_WARNING_MS)),
        "the operation voids a planner's changes, without which the plan ends at {}; add `set-contact-plan` with the file \
         of `orbital plan status --output`, after which outages and booking requests must be logged again",
        session.utc.format_time(end)
    );
    Ok(())
}

/// Lists for each planner the values that the validity of its changes depends on.
fn list_planners(registry: &Registry) -> BTreeSet<(PrincipalId, Ed25519PublicKey, Hash)> {
    let planners = registry.principals.iter().filter(|(_, principal)| principal.roles.contains(&Role::Planner));
    planners.map(|(id, principal)| (*id, principal.key, registry.contact_plan.digest)).collect()
}

/// Checks that no voided plan change becomes valid again. A node knows only the newest registry, so it would take such a
/// change from a log, or from a peer that has missed the voiding.
pub async fn check_voided_changes(session: &ClientSession, before: &Registry, after: &Registry) -> anyhow::Result<()> {
    if list_planners(after).is_subset(&list_planners(before)) {
        return Ok(());
    }
    let client = &session.client;
    let now = session.get_time()?;
    let is_revived = |signed: &SignedPlanChange| {
        let validities = [before, after].map(|registry| {
            PlanChangeSet::new(registry)
                .insert_change(client.get_session().get_context(), now, signed.clone().into())
                .is_ok()
        });
        validities == [false, true]
    };
    let find_revived_change = async |log| {
        let mut start = EntryLocation { log, index: 0 };
        let mut end_index = None;
        while start.index < end_index.unwrap_or(u64::MAX) {
            let page = tokio::time::timeout(PAGE_TIMEOUT, client.collect_bounded_entries(start, &mut end_index))
                .await??
                .entries;
            start.index = page.last().map_or(u64::MAX, |(last, _)| last.index + 1);
            for (_, proven) in page {
                if let Entry::PlanChange(signed) = proven.entry.leaf.entry
                    && is_revived(&signed)
                {
                    return Ok(Some(signed.change));
                }
            }
        }
        anyhow::Ok(None)
    };
    let logs = Vec::from_iter(client.get_session().get_head().state.chain.logs.keys().copied());
    for (log, result) in logs.iter().zip(join_all(logs.iter().map(|log| find_revived_change(*log))).await) {
        match result {
            Ok(None) => {}
            Ok(Some(PlanChange { planner, expires_at, .. })) => bail!(
                "a voided plan change of planner {planner}, which lasts until {}, would be valid again; the operation must \
                 also give that planner a new key, or set a base plan that the fleet has not had",
                session.utc.format_time(expires_at)
            ),
            Err(error) => {
                eprintln!("warning: the operation may revive plan changes of {log}, which was not read: {error}")
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;

    #[test]
    fn reopen_no_center_whose_retirement_an_unread_log_may_hold() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 3));
        let [unread_log, log] = [1002, 1003].map(|number| LogId { center: NodeId(number), epoch: 0 });
        let validators = fleet.fleet.create_validator_set(LogId { epoch: 1, ..log }, 7);
        let actions = vec![GovernanceAction::ReplaceValidators { center: log.center, validators }];
        let rotation = GovernanceOperation::create_queued(0, 0, actions);
        for (has_wan, status, is_refused) in
            [(false, EpochStatus::Closed, true), (false, EpochStatus::Open, false), (true, EpochStatus::Closed, false)]
        {
            let mut before = fleet.genesis.create_snapshot().state;
            let mut after = rotation.compute_next_state(&*fleet.context.scheme, &before).unwrap();
            let mut registry = Registry::clone(&after.registry);
            registry.parameters.has_wan = has_wan;
            after.registry = Hashed::new(registry);
            before.chain.logs.get_mut(&log).unwrap().status = status;
            assert_eq!(check_unread_logs(&rotation, &[unread_log], &before, &after).is_err(), is_refused);
            check_unread_logs(&rotation, &[], &before, &after).unwrap();
        }
    }

    #[test]
    fn count_no_center_whose_retirement_has_begun_as_remaining() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 3));
        let mut state = fleet.genesis.create_snapshot().state;
        let [first, second] = [1003, 1002].map(|number| {
            let before = state.clone();
            let actions = before.registry.create_closing_actions(NodeId(number)).unwrap();
            let governance = fleet.sign_governance(before.registry.governance_sequence, actions);
            state.apply_governance(&fleet.context, &governance).unwrap();
            check_transition(&governance.operation, &before, &state).map_err(|error| error.to_string())
        });
        assert_eq!(first, Ok(()));
        assert!(second.unwrap_err().contains("2 centers with an open epoch must remain"));
    }
}
