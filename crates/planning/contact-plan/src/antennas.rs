//! How many passes each radio serves at a time.

use crate::{ContactPlan, MissionTime, NodeId, Pass, Radio, Site, Sites};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The capacity of every radio. By default each center has one antenna.
///
/// A schedule is feasible if at no time more passes than its capacity, each extended by the slew time, use one radio.
/// The antennas of a site are interchangeable, so that suffices to give each pass one of them.
#[derive(Clone, Debug, Default)]
pub struct Antennas {
    sites: Arc<Sites>,
    /// The capacity for the passes of a center that have no known site.
    center_counts: BTreeMap<NodeId, usize>,
}

impl Antennas {
    /// Takes the sites that either plan declares. A center without any has as many antennas as `operator_plan` uses at once.
    pub fn new(opportunities: &ContactPlan, operator_plan: &ContactPlan) -> Self {
        let sites = operator_plan.merge_sites(opportunities);
        let mut center_counts = BTreeMap::new();
        for site in sites.list_sites() {
            *center_counts.entry(site.center).or_default() += usize::from(site.antenna_count);
        }
        // The passes of one satellite share an antenna, as do the directions of a pass if their times differ.
        let mut pass_ends = BTreeMap::<NodeId, BTreeMap<NodeId, MissionTime>>::new();
        let mut used_counts = BTreeMap::<NodeId, usize>::new();
        for pass in operator_plan.get_contacts().iter().map(Pass::from) {
            if pass.satellite.is_satellite() && !pass.is_crosslink() && !center_counts.contains_key(&pass.peer) {
                let ends = pass_ends.entry(pass.peer).or_default();
                ends.retain(|_, end| *end > pass.start);
                ends.entry(pass.satellite).and_modify(|end| *end = pass.end.max(*end)).or_insert(pass.end);
                let count = used_counts.entry(pass.peer).or_default();
                *count = ends.len().max(*count);
            }
        }
        center_counts.extend(used_counts);
        Self { sites, center_counts }
    }

    /// Returns the radio of the satellite and that of the peer.
    pub fn get_radios(&self, pass: &Pass) -> [Radio; 2] {
        let [satellite, peer] = pass.get_nodes().map(|node| Radio::new(node, pass.is_crosslink()));
        [satellite, Radio { site_index: self.sites.find_site_index(pass), ..peer }]
    }

    pub fn get_site(&self, radio: Radio) -> Option<&Site> {
        radio.site_index.map(|index| &self.sites.list_sites()[usize::from(index)])
    }

    /// Returns the number of passes that `radio` serves at a time.
    pub fn get_capacity(&self, radio: Radio) -> usize {
        let site_count = self.get_site(radio).map(|site| site.antenna_count.into());
        site_count.or_else(|| self.center_counts.get(&radio.node).copied()).unwrap_or(1)
    }

    /// Returns whether the passes use one radio less than `slew_ms` apart, whatever its capacity.
    pub fn has_shared_radio(&self, first: &Pass, second: &Pass, slew_ms: u64) -> bool {
        first.is_within_slew(second, slew_ms)
            && first.get_nodes().iter().any(|node| second.has_node(*node))
            && self.get_radios(first).iter().any(|radio| self.get_radios(second).contains(radio))
    }

    /// Returns the passes of `booked` that must yield so that the radios can serve `pass`. Earlier ones yield first.
    pub fn list_displaced_passes(
        &self,
        pass: &Pass,
        booked: impl IntoIterator<Item = Pass>,
        slew_ms: u64,
    ) -> Vec<Pass> {
        let mut competing =
            Vec::from_iter(booked.into_iter().filter(|other| self.has_shared_radio(pass, other, slew_ms)));
        let mut displaced = Vec::new();
        // The last pass is the first to keep its radios.
        for index in (0..competing.len()).rev() {
            if self.find_conflict(pass, competing[index..].iter().copied(), slew_ms).is_some() {
                displaced.push(competing.remove(index));
            }
        }
        displaced
    }

    /// Returns a radio that cannot serve `pass` in addition to `booked`.
    pub fn find_conflict(&self, pass: &Pass, booked: impl IntoIterator<Item = Pass>, slew_ms: u64) -> Option<Radio> {
        let competing = Vec::from_iter(booked.into_iter().filter(|other| self.has_shared_radio(pass, other, slew_ms)));
        self.get_radios(pass).into_iter().find(|radio| {
            let users = Vec::from_iter(competing.iter().filter(|other| self.get_radios(other).contains(radio)));
            // The number of users is greatest at the start of one of them.
            users.iter().map(|user| user.start.max(pass.start)).any(|time| {
                let is_active = |user: &&&Pass| user.start <= time && time < user.end.add_ms(slew_ms);
                users.iter().filter(is_active).count() >= self.get_capacity(*radio)
            })
        })
    }
}
