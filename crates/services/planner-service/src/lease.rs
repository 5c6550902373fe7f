//! Elects the instance that books, through heartbeats in the ledger.
//!
//! The gateways' plan changes are no consensus, so two instances can hold the lease during a partition. Stations then
//! obey only the greater term.

use crate::ledger::Ledger;
use orbital_contact_plan::{Heartbeat, InstanceReport, Notice, NoticeSummary, ServiceState, ServiceStatus};
use orbital_protocol::MissionTime;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

const LEASE_MS: u64 = 10 * 60_000;
const MIN_WALL_LEASE: Duration = Duration::from_secs(8);
/// A step of the planning cycle can wait for several timeouts of 10 s, whatever the speed of the clock.
const MIN_WALL_STEP: Duration = Duration::from_secs(25);
const POLLS_PER_LEASE: u64 = 10;
const DAY_MS: u64 = 86_400_000;
/// Nodes keep one heartbeat a day for this long, so that a dead service differs from a fleet that has none.
const RETENTION_MS: u64 = 4 * DAY_MS;

/// What the planning cycle and the heartbeat task share.
#[derive(Default)]
pub(crate) struct InstanceState {
    /// `None` until the input files have been read.
    pub report: Option<InstanceReport>,
    /// No heartbeat outlasts this time, so the lease of an instance whose planning cycle hangs expires.
    step_deadline: MissionTime,
    /// The term that this instance holds, and its expiry.
    lease: Option<(u64, MissionTime)>,
}

impl InstanceState {
    /// Records that the planning cycle has begun a step, which may last `extra_wall_duration` longer than a lease.
    pub fn record_progress(&mut self, ledger: &Ledger, extra_wall_duration: Duration) {
        let duration_ms =
            ledger.extend_duration_ms(LEASE_MS, MIN_WALL_STEP) + ledger.extend_duration_ms(0, extra_wall_duration);
        self.step_deadline = ledger.clock.get_time().add_ms(duration_ms);
    }

    pub fn get_term(&self, now: MissionTime) -> Option<u64> {
        let (term, expires_at) = self.lease?;
        (now < expires_at).then_some(term)
    }
}

pub(crate) struct HeartbeatTask {
    pub ledger: Arc<Ledger>,
    pub instance: String,
    pub state: Arc<Mutex<InstanceState>>,
    /// The last term that this process has claimed.
    pub claimed_term: Option<u64>,
}

impl HeartbeatTask {
    pub async fn send_heartbeats(mut self) -> Infallible {
        let lease_ms = self.ledger.extend_duration_ms(LEASE_MS, MIN_WALL_LEASE);
        loop {
            if let Err(error) = self.renew_lease(lease_ms).await {
                tracing::warn!("cannot log a heartbeat: {error:#}");
            }
            self.ledger.sleep_for_ms(lease_ms / POLLS_PER_LEASE).await;
        }
    }

    async fn renew_lease(&mut self, lease_ms: u64) -> anyhow::Result<()> {
        let Some(report) = self.state.lock().report.clone() else { return Ok(()) };
        let read_start = self.ledger.clock.get_time();
        let plan = self.ledger.read_plan().await?;
        let now = self.ledger.clock.get_time();
        let [earlier_status, status] =
            [read_start, now].map(|time| NoticeSummary::from_changes(&plan.changes, time).service);
        // A lease that has expired during the read, as in a pause of this process, may have been renewed or claimed since.
        if earlier_status.state == ServiceState::Active && status.state != ServiceState::Active {
            return Ok(());
        }
        let own_claim = self.claimed_term.map(|term| (term, self.instance.clone()));
        let own_term = if status.newest_claim == own_claim { self.claimed_term } else { None };
        // A claim counts only from the next poll on, by which time a simultaneous claim is visible.
        self.state.lock().lease = own_term.zip(status.get_active_instance().map(|holder| holder.expires_at));

        let term = select_term(&status, &self.instance, own_term, &report, now);
        let expires_at = now.add_ms(lease_ms).min(self.state.lock().step_deadline);
        let is_current = |last: &Heartbeat| {
            (&last.instance, last.term, &last.report) == (&self.instance, term, &report)
                && (last.expires_at.get_ms_since(now) > lease_ms * 2 / 3 || last.expires_at >= expires_at)
        };
        let is_resigning = term.is_none() && own_term.is_some() && status.state == ServiceState::Active;
        if is_resigning || expires_at <= now || status.instances.iter().any(is_current) {
            return Ok(());
        }
        let planner = self.ledger.client.get_principal()?;
        let mut changes = plan.draft_repetitions(planner, now)?;
        self.claimed_term = term;
        let heartbeat = Heartbeat { instance: self.instance.clone(), term, expires_at, report };
        let mut change = Notice::Heartbeat(heartbeat).create_change(planner, plan.get_base_digest(), now);
        if status.retained_until.get_ms_since(now) < RETENTION_MS - DAY_MS {
            change.expires_at = change.expires_at.max(now.add_ms(RETENTION_MS));
        }
        changes.push(change);
        self.ledger.log_changes(&changes).await
    }
}

/// Returns the term of the next heartbeat. `own_term` is set if the newest claim is this process's.
fn select_term(
    status: &ServiceStatus,
    instance: &str,
    own_term: Option<u64>,
    report: &InstanceReport,
    now: MissionTime,
) -> Option<u64> {
    let has_valid_inputs = |other: &Heartbeat| other.instance != instance && other.report.input_error.is_none();
    if report.input_error.is_some() && status.instances.iter().any(has_valid_inputs) {
        return None;
    }
    // After the expiry another instance may have had a greater term, of which no heartbeat is left.
    if status.state == ServiceState::Active {
        return own_term;
    }
    // The time keeps terms growing after every heartbeat has expired, or a new base plan has voided them.
    Some(status.newest_claim.as_ref().map_or(0, |(term, _)| term.saturating_add(1)).max(now.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(state: ServiceState, input_error: Option<String>) -> ServiceStatus {
        let report = InstanceReport { input_error, ..InstanceReport::default() };
        let other = Heartbeat { instance: "other".to_owned(), term: None, expires_at: MissionTime::MAX, report };
        ServiceStatus {
            state,
            instances: vec![other],
            newest_claim: Some((70, "any".to_owned())),
            ..Default::default()
        }
    }

    #[test]
    fn claim_greater_term_only_after_lease_has_expired() {
        for (state, own_term, now_ms, expected) in [
            (ServiceState::Active, None, 90, None),
            (ServiceState::Active, Some(70), 90, Some(70)),
            (ServiceState::Down, None, 90, Some(90)),
            (ServiceState::Down, None, 10, Some(71)),
            (ServiceState::Down, Some(70), 90, Some(90)),
        ] {
            let status = create_status(state, None);
            assert_eq!(
                select_term(&status, "own", own_term, &InstanceReport::default(), MissionTime(now_ms)),
                expected
            );
        }
    }

    #[test]
    fn resign_only_to_instance_with_valid_inputs() {
        let report = InstanceReport { input_error: Some("invalid".to_owned()), ..InstanceReport::default() };
        for (other_error, expected) in [(None, None), (report.input_error.clone(), Some(70))] {
            let status = create_status(ServiceState::Active, other_error);
            assert_eq!(select_term(&status, "own", Some(70), &report, MissionTime(90)), expected);
        }
    }
}
