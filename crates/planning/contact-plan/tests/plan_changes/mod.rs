//! The fixture of the tests of plan changes.

mod concurrency;
mod drafts;
mod properties;
mod requests;
mod shares;
mod validity;

use orbital_contact_plan::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::sync::Arc;

const HOUR_MS: u64 = 3_600_000;
const PLANNERS: [PrincipalId; 2] = [PrincipalId(5), PrincipalId(6)];

struct Fixture {
    keys: TestFleet,
    base: ContactPlan,
    changes: PlanChangeSet,
}

impl Fixture {
    fn new(base: ContactPlan, planner_count: usize) -> Self {
        Self::create_in_format(base, planner_count, FleetFormat::NEWEST)
    }

    fn create_in_format(base: ContactPlan, planner_count: usize, format: FleetFormat) -> Self {
        let mut spec = FleetSpec::new(4, 1).with_witness_votes();
        spec.format = format;
        for number in 0..planner_count {
            spec.add_principal(format!("planner-{number}"), vec![Role::Planner]);
        }
        let keys = TestFleet::create_stand_in(&spec);
        Self { changes: PlanChangeSet::new(&keys.genesis.registry), keys, base }
    }

    fn get_plan(&self) -> FleetPlan {
        FleetPlan::new(self.base.clone(), self.keys.genesis.registry.contact_plan.digest, self.changes.clone())
    }

    fn create_change(&self, planner: PrincipalId, sequence: u64, difference: Vec<u8>) -> PlanChange {
        let base_plan = self.keys.genesis.registry.contact_plan.digest;
        PlanChange { planner, base_plan, sequence, expires_at: MissionTime::MAX, difference }
    }

    fn insert_signed_change(&mut self, change: PlanChange, signer: PrincipalId) -> Result<bool, PlanChangeError> {
        let signed = change.sign_change(&self.keys.context, &*self.keys.create_signer(KeyOwner::Principal(signer)));
        self.changes.insert_change(&self.keys.context, MissionTime::ZERO, Arc::new(signed))
    }

    fn insert_difference(&mut self, planner: PrincipalId, sequence: u64, difference: Vec<u8>) -> bool {
        self.insert_signed_change(self.create_change(planner, sequence, difference), planner).unwrap()
    }

    /// Returns the size of each difference.
    fn update_plan(
        &mut self,
        target: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<usize>, DraftError> {
        self.changes.remove_expired_changes(now);
        let mut sizes = Vec::new();
        let previous = self.get_plan().current.select_unfinished_contacts(now);
        let unchanged = previous.subtract_plan(&previous.subtract_plan(target));
        for change in self.get_plan().draft_changes(target, planner, now)? {
            assert!(change.expires_at > now);
            sizes.push(change.difference.len());
            assert_eq!(self.insert_signed_change(change, planner), Ok(true));
            // The update can be interrupted here.
            let current = self.get_plan().current.select_unfinished_contacts(now);
            assert_eq!(unchanged.subtract_plan(&current).get_contacts().len(), 0, "contacts were lost");
            assert_eq!(current.subtract_plan(&previous).subtract_plan(target), ContactPlan::default());
        }
        assert_eq!(self.get_plan().current.select_unfinished_contacts(now), target.select_unfinished_contacts(now));
        Ok(sizes)
    }
}

fn create_pass(start_s: u64, satellite: u16) -> [Contact; 2] {
    let start = MissionTime::from_seconds(start_s);
    let sender = NodeId(satellite);
    let contact =
        Contact { start, end: start.add_ms(480_000), sender, receiver: NodeId::FIRST_CENTER, bytes_per_s: 2000 };
    [contact, contact.reverse_direction()]
}

/// The four satellites pass in turn, one every `interval_s`.
fn create_plan(pass_count: u16, interval_s: u64, first_start_s: u64) -> ContactPlan {
    ContactPlan::new(
        (0..pass_count).flat_map(|index| create_pass(first_start_s + u64::from(index) * interval_s, index % 4 + 1)),
    )
}

fn insert_notice(fixture: &mut Fixture, notice: Notice, time_ms: u64) {
    let change = notice.create_change(PLANNERS[0], fixture.get_plan().get_base_digest(), MissionTime(time_ms));
    fixture.insert_signed_change(change, PLANNERS[0]).unwrap();
}
