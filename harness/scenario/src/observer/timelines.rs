//! Indexes of a scenario's faults and contacts, so that a check costs the same in a run of any length.

use crate::{Conditions, Scenario};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

pub(super) struct ConditionTimeline {
    /// 0, and each later time at which a fault starts or ends.
    start_times: Vec<MissionTime>,
    conditions: Vec<Conditions>,
}

impl ConditionTimeline {
    pub fn new(scenario: &Scenario) -> Self {
        let mut start_times = scenario.get_fault_times();
        start_times.insert(MissionTime::ZERO);
        let conditions = start_times.iter().map(|time| scenario.compute_conditions(*time)).collect();
        Self { start_times: start_times.into_iter().collect(), conditions }
    }

    /// Lists all conditions that hold at `start`, or at some time up to `end`.
    pub fn list_conditions(&self, start: MissionTime, end: MissionTime) -> &[Conditions] {
        let [first, last] =
            [start, end.max(start)].map(|time| self.start_times.partition_point(|other| *other <= time) - 1);
        &self.conditions[first..=last]
    }
}

#[derive(Clone)]
pub(super) struct ContactIndex {
    /// By receiver, in the order of their starts.
    contacts: BTreeMap<NodeId, Vec<Contact>>,
    longest_contact_ms: u64,
}

impl ContactIndex {
    pub fn new(plan: &ContactPlan) -> Self {
        let mut index = Self { contacts: BTreeMap::new(), longest_contact_ms: 0 };
        for contact in plan.get_contacts() {
            index.contacts.entry(contact.receiver).or_default().push(*contact);
            index.longest_contact_ms = index.longest_contact_ms.max(contact.end.get_ms_since(contact.start));
        }
        index
    }

    /// Lists the contacts in which any node can transmit to `receiver` between `start` and `end`.
    pub fn list_contacts(
        &self,
        receiver: NodeId,
        start: MissionTime,
        end: MissionTime,
    ) -> impl Iterator<Item = &Contact> {
        let contacts = self.contacts.get(&receiver).map_or(&[][..], Vec::as_slice);
        let first_index = contacts.partition_point(|contact| contact.start.add_ms(self.longest_contact_ms) <= start);
        let started = contacts[first_index..].iter().take_while(move |contact| contact.start < end);
        started.filter(move |contact| contact.end > start)
    }
}
