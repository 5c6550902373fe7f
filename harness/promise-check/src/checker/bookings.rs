//! Rules about the planner service: the plan that clients see against what the stations have booked.

use super::{Checker, Rule};
use crate::record::Event;
use orbital_contact_plan::Pass;
use std::collections::{BTreeMap, BTreeSet};

impl Checker<'_> {
    pub(super) fn check_bookings(&self) {
        // Without a planner service, the plan is whatever genesis and governance say.
        if self.run.schedule_updates.len() == 1 {
            return;
        }
        let mut held = BTreeSet::new();
        for update in &self.run.schedule_updates {
            held.retain(|pass| !update.cancelled.contains(pass));
            for pass in &update.booked {
                self.require(Rule::BookedOnce, held.insert(*pass), || format!("the stations book {pass:?} again"));
            }
        }
        self.check_overlaps("the stations", held.into_iter().collect());
        let accepted: BTreeSet<_> = self.run.schedule_updates.iter().flat_map(|update| &update.booked).collect();
        for record in &self.run.records {
            for timed in &record.events {
                let Event::Bookings(passes) = &timed.event else { continue };
                self.check_overlaps(&record.name, passes.clone());
                // Governance gives an added satellite its first passes without asking a station.
                let is_initial = |satellite| self.run.genesis.registry.committee.get_keys(satellite).is_some();
                let unbooked = passes.iter().find(|pass| is_initial(pass.satellite) && !accepted.contains(pass));
                self.require(Rule::PlannedIsBooked, unbooked.is_none(), || {
                    format!("{} at {} us: no station has accepted {unbooked:?}", record.name, timed.time_us)
                });
            }
        }
        self.add_count("schedule updates", self.run.schedule_updates.len() as u64 - 1);
    }

    /// An antenna, a satellite's ground radio and its crosslink radio each serve one pass at a time.
    fn check_overlaps(&self, source: &str, mut passes: Vec<Pass>) {
        passes.sort_unstable();
        let mut last_passes = BTreeMap::new();
        let mut uses = passes.iter().flat_map(|pass| [pass.satellite, pass.peer].map(|node| (node, pass)));
        let overlap = uses.find_map(|(node, pass)| {
            let previous = last_passes.insert((node, pass.peer.is_center()), pass)?;
            (pass.start < previous.end).then_some((previous, pass))
        });
        self.require(Rule::BookedOnce, overlap.is_none(), || format!("{source}: {overlap:?} overlap"));
    }
}
