//! Decides when a gateway that has started has the cancellations that its disk may lack.
//!
//! Any center can log the cancellation of any command. A quorum of validators confirms those of the gateway's own center,
//! and each other center's gateway confirms those of its center.

use orbital_command::courier::StoreStatus;
use orbital_protocol::{LogId, MissionTime, NodeId, Registry, ValidatorId};
use std::collections::BTreeSet;

/// The validators of another center have this long to connect, after the start and after their gateway's confirmation.
const RECONNECTION_TIMEOUT_WALL_MS: f64 = 2000.0;
/// A backlog counts as delivered once none of its cancellations has arrived for this long.
const IDLE_TIMEOUT_WALL_MS: f64 = 1000.0;
/// After this time the gateway delivers its commands, although a center may be down.
const CATCH_UP_TIMEOUT_WALL_MS: f64 = 30_000.0;

pub struct CatchUp {
    center: NodeId,
    clock_speed: f64,
    /// `None` before the first poll. Until then the gateway verifies its store, and no validator can connect.
    status: Option<StoreStatus>,
    /// The store is not current before this time.
    idle_deadline: Option<MissionTime>,
    catch_up_deadline: Option<MissionTime>,
    confirming_validators: BTreeSet<(LogId, ValidatorId)>,
    confirming_gateways: BTreeSet<NodeId>,
}

impl CatchUp {
    pub fn new(center: NodeId, clock_speed: f64) -> Self {
        let confirming_validators = BTreeSet::new();
        let deadline = Some(MissionTime::MAX);
        Self {
            center,
            clock_speed,
            status: None,
            idle_deadline: deadline,
            catch_up_deadline: deadline,
            confirming_validators,
            confirming_gateways: BTreeSet::new(),
        }
    }

    /// Call it for each [`orbital_protocol::ToGateway::CancellationsRepeated`].
    pub fn record_confirmation(&mut self, now: MissionTime, log: LogId, validator: ValidatorId) {
        if log.center == self.center && self.confirming_validators.insert((log, validator)) {
            self.extend_idle_deadline(now);
        }
    }

    /// Call it before each poll. The cancellations of a gateway follow its confirmation, so that lasts only as long as its session.
    pub fn set_confirming_gateways(&mut self, now: MissionTime, gateways: BTreeSet<NodeId>) {
        if self.catch_up_deadline.is_some() && !gateways.is_subset(&self.confirming_gateways) {
            self.idle_deadline = Some(self.add_wall_ms(now, RECONNECTION_TIMEOUT_WALL_MS));
        }
        self.confirming_gateways = gateways;
    }

    pub fn is_awaiting_validators(&self, registry: &Registry) -> bool {
        self.status != Some(StoreStatus::Current) && !self.has_quorum(registry)
    }

    /// Call it for each verified cancellation that the store has lacked.
    pub fn record_cancellation(&mut self, now: MissionTime, logged_at: MissionTime) {
        if matches!(self.status, Some(StoreStatus::CatchingUp { start_time }) if logged_at <= start_time) {
            self.extend_idle_deadline(now);
        }
    }

    pub fn poll_status(&mut self, now: MissionTime, registry: &Registry) -> StoreStatus {
        self.idle_deadline = self.update_deadline(now, self.idle_deadline, RECONNECTION_TIMEOUT_WALL_MS);
        self.catch_up_deadline = self.update_deadline(now, self.catch_up_deadline, CATCH_UP_TIMEOUT_WALL_MS);
        let mut status = self.status.unwrap_or(StoreStatus::CatchingUp { start_time: now });
        let awaits_other_center = self.catch_up_deadline.is_some() && self.has_unconfirmed_center(registry);
        let is_complete = self.idle_deadline.is_none() && self.has_quorum(registry) && !awaits_other_center;
        if status == StoreStatus::Current || is_complete {
            self.idle_deadline = None;
            self.catch_up_deadline = None;
            status = StoreStatus::Current;
        } else if self.catch_up_deadline.is_none() {
            status = StoreStatus::Unconfirmed;
        }
        if self.status.replace(status) != Some(status) {
            tracing::info!(center = %self.center, ?status, "the status of the command store has changed");
        }
        status
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.idle_deadline.into_iter().chain(self.catch_up_deadline).min()
    }

    /// Returns `None` once `deadline` has passed. Its bound takes effect at the first poll, and after a step back of the clock.
    fn update_deadline(
        &self,
        now: MissionTime,
        deadline: Option<MissionTime>,
        max_wall_ms: f64,
    ) -> Option<MissionTime> {
        let deadline = deadline?.min(self.add_wall_ms(now, max_wall_ms));
        (deadline > now).then_some(deadline)
    }

    fn extend_idle_deadline(&mut self, now: MissionTime) {
        self.idle_deadline = self.idle_deadline.max(Some(self.add_wall_ms(now, IDLE_TIMEOUT_WALL_MS)));
    }

    fn add_wall_ms(&self, time: MissionTime, wall_ms: f64) -> MissionTime {
        time.add_ms((wall_ms * self.clock_speed) as u64)
    }

    fn has_unconfirmed_center(&self, registry: &Registry) -> bool {
        let is_unconfirmed = |center| center != self.center && !self.confirming_gateways.contains(&center);
        registry.parameters.has_wan && registry.list_active_centers().any(is_unconfirmed)
    }

    fn has_quorum(&self, registry: &Registry) -> bool {
        let Some(current_log) = registry.get_current_log(self.center) else { return false };
        let count = self.confirming_validators.iter().filter(|(log, _)| *log == current_log).count();
        registry.get_validators(current_log).is_some_and(|validators| count >= validators.get_quorum_size())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::FleetSpec;

    const CATCHING_UP: StoreStatus = StoreStatus::CatchingUp { start_time: MissionTime::ZERO };

    /// A quorum less `missing_count` confirms at `confirmation_ms`. Each of `polls` has a time, and the expected status and deadline.
    fn assert_polls(missing_count: usize, confirmation_ms: u64, polls: &[(u64, StoreStatus, Option<u64>)]) {
        let head = TestFleet::create_stand_in(&FleetSpec::new(4, 1)).genesis.create_snapshot();
        let registry = &head.state.registry;
        let quorum_size = registry.get_validators(TestFleet::LOG).unwrap().get_quorum_size();
        let mut catch_up = CatchUp::new(TestFleet::LOG.center, 1.0);
        assert_eq!(catch_up.poll_status(MissionTime::ZERO, registry), CATCHING_UP);
        for validator in (1..).map(ValidatorId).take(quorum_size - missing_count) {
            catch_up.record_confirmation(MissionTime(confirmation_ms), TestFleet::LOG, validator);
        }
        for &(time_ms, status, deadline_ms) in polls {
            assert_eq!(catch_up.poll_status(MissionTime(time_ms), registry), status, "time_ms {time_ms}");
            assert_eq!(catch_up.get_deadline(), deadline_ms.map(MissionTime), "time_ms {time_ms}");
        }
    }

    #[test]
    fn report_current_store_after_two_seconds_with_a_quorum() {
        assert_polls(0, 100, &[(1999, CATCHING_UP, Some(2000)), (2000, StoreStatus::Current, None)]);
    }

    #[test]
    fn report_current_store_one_second_after_a_late_quorum() {
        assert_polls(0, 10_000, &[(10_999, CATCHING_UP, Some(11_000)), (11_000, StoreStatus::Current, None)]);
    }

    /// The own quorum confirms at the start, and the gateway of the other center during `confirmation_ms`.
    fn measure_catch_up_ms(has_wan: bool, confirmation_ms: std::ops::Range<u64>) -> Option<u64> {
        let mut spec = FleetSpec::new(4, 2);
        spec.parameters.has_wan = has_wan;
        let head = TestFleet::create_stand_in(&spec).genesis.create_snapshot();
        let mut catch_up = CatchUp::new(TestFleet::LOG.center, 1.0);
        for validator in (1..=5).map(ValidatorId) {
            catch_up.record_confirmation(MissionTime::ZERO, TestFleet::LOG, validator);
        }
        (0..60_000).step_by(500).find(|time_ms| {
            let gateways = BTreeSet::from_iter(confirmation_ms.contains(time_ms).then_some(NodeId(1002)));
            catch_up.set_confirming_gateways(MissionTime(*time_ms), gateways);
            catch_up.poll_status(MissionTime(*time_ms), &head.state.registry) == StoreStatus::Current
        })
    }

    #[test]
    fn wait_for_another_center_only_with_a_wan_and_until_the_timeout() {
        assert_eq!(measure_catch_up_ms(true, 6000..60_000), Some(8000));
        assert_eq!(measure_catch_up_ms(true, 6000..6500), Some(30_000));
        assert_eq!(measure_catch_up_ms(true, 0..0), Some(30_000));
        assert_eq!(measure_catch_up_ms(false, 0..0), Some(2000));
    }

    #[test]
    fn report_unconfirmed_store_after_thirty_seconds_without_a_quorum() {
        let deadline_ms = Some(30_000);
        assert_polls(
            1,
            100,
            &[
                (2000, CATCHING_UP, deadline_ms),
                (29_999, CATCHING_UP, deadline_ms),
                (30_000, StoreStatus::Unconfirmed, None),
            ],
        );
    }
}
