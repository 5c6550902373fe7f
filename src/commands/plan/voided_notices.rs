//! Names the outages and booking requests that a governance operation voids, whichever of the two is logged first.

use super::service_text::format_outage;
use crate::commands::client_session::ClientSession;
use orbital_contact_plan::{NodeNames, NoticeSummary};
use orbital_protocol::{PrincipalId, Registry, Role};
use std::time::Duration;

/// Silent gateways delay an operation that voids plan changes by this long.
const PLAN_TIMEOUT: Duration = Duration::from_secs(30);
/// The same, for a revocation or a readmission.
const URGENT_PLAN_TIMEOUT: Duration = Duration::from_secs(2);

/// Describes each outage, and the booking requests, that are in force and that the step from `before` to `after` voids.
pub async fn describe_voided_notices(
    session: &ClientSession,
    before: &Registry,
    after: &Registry,
    is_urgent: bool,
) -> anyhow::Result<Vec<String>> {
    if !before.principals.keys().any(|planner| voids_changes(*planner, before, after)) {
        return Ok(Vec::new());
    }
    let timeout = if is_urgent { URGENT_PLAN_TIMEOUT } else { PLAN_TIMEOUT };
    let Ok(Ok(plan)) = tokio::time::timeout(timeout, session.client.get_fleet_plan()).await else {
        return Ok(vec!["the operation may void outages and booking requests, which no gateway has listed".into()]);
    };
    let mut remaining = plan.changes.clone();
    remaining.set_registry(after);
    let now = session.get_time()?;
    let [current, remaining] = [&plan.changes, &remaining].map(|changes| NoticeSummary::from_changes(changes, now));
    let outages = current.outages.iter().filter(|outage| !remaining.outages.contains(outage));
    let mut subjects =
        Vec::from_iter(outages.map(|outage| {
            format_outage(outage, current.maintenance.contains(outage), &NodeNames::default(), session.utc)
        }));
    let requests =
        current.list_requests().filter(|request| remaining.find_request(&request.booking.pass) != Some(request));
    let pass_count = requests.count();
    if pass_count > 0 {
        subjects.push(format!("operators' requests to book or cancel {pass_count} passes"));
    }
    let describe_subject = |subject| format!("the operation voids the {subject}; log that again once it is in effect");
    Ok(subjects.into_iter().map(describe_subject).collect())
}

/// Warns if a pending operation voids the changes that the session's principal has just logged.
pub(super) async fn warn_of_pending_voiding(session: &ClientSession, logged_registry: &Registry) -> anyhow::Result<()> {
    let pending = session.client.get_pending_state(None).await.registry;
    if voids_changes(session.client.get_principal()?, logged_registry, &pending) {
        eprintln!(
            "warning: a pending governance operation replaces the base plan or this planner's key, which voids this \
             change; repeat it once `orbital governance registry` shows that the operation is in effect"
        );
    }
    Ok(())
}

fn voids_changes(planner: PrincipalId, before: &Registry, after: &Registry) -> bool {
    let [key, next_key] = [before, after].map(|registry| {
        let principal = registry.principals.get(&planner)?;
        principal.roles.contains(&Role::Planner).then_some(principal.key)
    });
    key.is_some() && (key != next_key || before.contact_plan != after.contact_plan)
}
