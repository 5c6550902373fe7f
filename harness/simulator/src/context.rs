//! What both tiers share: virtual time, the event queue, randomness, the current faults and the observer.

use crate::ground::GroundEvent;
use crate::space::SpaceEvent;
use orbital_fixtures::TestFleet;
use orbital_protocol::{ForkEvidence, KeyOwner, MissionTime, NodeId, Registry, Signer};
use orbital_scenario::{Conditions, Observer, Promise, Scenario};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// The one-way delay inside a center.
const LOCAL_DELAY_MS: u64 = 1;

pub(crate) enum Event {
    ConditionsChanged,
    PlannerPollDue,
    Ground(GroundEvent),
    Space(SpaceEvent),
}

impl From<GroundEvent> for Event {
    fn from(event: GroundEvent) -> Self {
        Self::Ground(event)
    }
}

impl From<SpaceEvent> for Event {
    fn from(event: SpaceEvent) -> Self {
        Self::Space(event)
    }
}

pub(crate) struct Context {
    pub now: MissionTime,
    pub scenario: Scenario,
    pub conditions: Conditions,
    pub keys: TestFleet,
    /// The keys that a node holds besides the one from genesis.
    pub installed_keys: BTreeMap<NodeId, Vec<Arc<dyn Signer>>>,
    /// The centers that a final head has named. The others run, and no center accepts their keys.
    pub registered_centers: BTreeSet<NodeId>,
    pub observer: Observer,
    pub random: ChaCha8Rng,
    /// Events of one time run in the order of their creation.
    pub events: BTreeMap<MissionTime, VecDeque<Event>>,
}

impl Context {
    pub fn schedule_at(&mut self, time: MissionTime, event: impl Into<Event>) {
        self.events.entry(time.max(self.now)).or_default().push_back(event.into());
    }

    pub fn schedule_after(&mut self, delay_ms: u64, event: impl Into<Event>) {
        self.schedule_at(self.now.add_ms(delay_ms), event);
    }

    pub fn get_next_event_time(&self) -> Option<MissionTime> {
        self.events.keys().next().copied()
    }

    pub fn pop_due_event(&mut self) -> Option<Event> {
        let mut entry = self.events.first_entry().filter(|entry| *entry.key() <= self.now)?;
        let event = entry.get_mut().pop_front();
        if entry.get().is_empty() {
            entry.remove();
        }
        event
    }

    /// Returns what the clock of a satellite or center shows.
    pub fn get_local_time(&self, node: NodeId) -> MissionTime {
        MissionTime(self.now.0.saturating_add_signed(self.conditions.get_clock_offset_ms(node)))
    }

    /// Returns the true time at which the clock of `node` shows `local_time`.
    pub fn convert_local_time(&self, node: NodeId, local_time: MissionTime) -> MissionTime {
        MissionTime(local_time.0.saturating_add_signed(-self.conditions.get_clock_offset_ms(node)))
    }

    /// Tests whether two centers, which may be the same one, have power and a network between them.
    pub fn are_centers_linked(&self, first: NodeId, second: NodeId) -> bool {
        let conditions = &self.conditions;
        conditions.is_center_online(first)
            && conditions.is_center_online(second)
            && conditions.are_centers_connected(first, second)
            && (first == second || [first, second].iter().all(|center| self.registered_centers.contains(center)))
    }

    /// Lists the centers that `center` can reach now, including itself.
    pub fn list_linked_centers(&self, center: NodeId) -> Vec<NodeId> {
        self.scenario.fleet.get_centers().filter(|&other| self.are_centers_linked(center, other)).collect()
    }

    /// Lists every key that a satellite or gateway holds.
    pub fn list_signers(&self, node: NodeId) -> Vec<Arc<dyn Signer>> {
        let owner = if node.is_satellite() { KeyOwner::Satellite(node) } else { KeyOwner::Gateway(node) };
        let installed = self.installed_keys.get(&node).into_iter().flatten().cloned();
        [self.keys.create_signer(owner)].into_iter().chain(installed).collect()
    }

    /// Shows the observer the evidence that an honest node holds.
    pub fn observe_evidence(&mut self, registry: &Registry, evidence: &ForkEvidence) {
        let log = evidence.get_log();
        match registry.get_validators(log).map(|validators| evidence.verify(&self.keys.context, validators)) {
            Some(Ok(culprits)) => self.observer.observe_evidence(self.now, log, &culprits),
            _ => self.observer.record_violation(
                self.now,
                Promise::Evidence,
                format!("invalid evidence about {log} was accepted"),
            ),
        }
    }

    /// Schedules the arrival of a message from one center at another.
    pub fn schedule_delivery(&mut self, sender: NodeId, recipient: NodeId, event: impl Into<Event>) {
        let wan_delay_ms = if sender == recipient { 0 } else { self.scenario.ground.wan_delay_ms };
        self.schedule_after(LOCAL_DELAY_MS + wan_delay_ms, event);
    }
}

/// The wake-up of one state machine. Its deadline changes with most inputs, so only the earliest one is queued.
#[derive(Default)]
pub(crate) struct Timer(Option<MissionTime>);

impl Timer {
    /// Queues `event` unless a wake-up is due by `deadline` already. A deadline that has passed waits 1 ms, so that a
    /// state machine that never clears it cannot stop virtual time.
    pub fn set_deadline(&mut self, context: &mut Context, deadline: Option<MissionTime>, event: impl Into<Event>) {
        let Some(deadline) = deadline.map(|deadline| deadline.max(context.now.add_ms(1))) else { return };
        if self.0.is_none_or(|queued| queued <= context.now || deadline < queued) {
            self.0 = Some(deadline);
            context.schedule_at(deadline, event);
        }
    }

    /// Tests whether a wake-up at `now` is the queued one rather than one that it replaced.
    pub fn take_expiry(&mut self, now: MissionTime) -> bool {
        self.0.take_if(|queued| *queued <= now).is_some()
    }
}
