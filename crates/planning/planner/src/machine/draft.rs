//! The plan while a decision edits it.

use super::{BookingAction, BookingChange, BookingReason, Decision};
use orbital_contact_plan::{Antennas, Pass};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(crate) struct Draft {
    passes: BTreeSet<Pass>,
    /// The differences from the plan in force.
    changes: BTreeMap<Pass, BookingChange>,
    longest_pass_ms: u64,
    pub antennas: Antennas,
    slew_ms: u64,
}

impl Draft {
    pub fn new(passes: &[Pass], antennas: Antennas, slew_ms: u64) -> Self {
        let longest_pass_ms = passes.iter().map(|pass| pass.end.get_ms_since(pass.start)).max().unwrap_or(0);
        Self { passes: passes.iter().copied().collect(), changes: BTreeMap::new(), longest_pass_ms, antennas, slew_ms }
    }

    pub fn list_passes(&self, starts: Range<MissionTime>) -> impl Iterator<Item = Pass> {
        let first = Pass { start: starts.start, end: MissionTime::ZERO, satellite: NodeId(0), peer: NodeId(0) };
        self.passes.range(first..).copied().take_while(move |pass| pass.start < starts.end)
    }

    pub fn list_overlapping_passes(&self, period: Range<MissionTime>) -> impl Iterator<Item = Pass> {
        let first_start = MissionTime(period.start.0.saturating_sub(self.longest_pass_ms));
        self.list_passes(first_start..period.end).filter(move |pass| pass.end > period.start)
    }

    /// Lists the bookings that must yield their radios to `pass`, which includes `pass` if it is booked.
    pub fn list_displaced_passes(&self, pass: Pass) -> Vec<Pass> {
        self.antennas.list_displaced_passes(&pass, self.list_nearby_passes(pass), self.slew_ms)
    }

    /// Returns whether a booking uses a radio of `pass` at its time, whatever the capacity of that radio.
    pub fn has_shared_radio(&self, pass: Pass) -> bool {
        self.list_nearby_passes(pass).any(|other| self.antennas.has_shared_radio(&other, &pass, self.slew_ms))
    }

    fn list_nearby_passes(&self, pass: Pass) -> impl Iterator<Item = Pass> {
        self.list_overlapping_passes(
            MissionTime(pass.start.0.saturating_sub(self.slew_ms))..pass.end.add_ms(self.slew_ms),
        )
    }

    /// Returns whether the plan in force has `pass`, and this decision keeps it.
    pub fn is_in_force(&self, pass: &Pass) -> bool {
        self.passes.contains(pass) && !self.changes.contains_key(pass)
    }

    /// Returns why this decision changes `pass`, if it does.
    pub fn get_reason(&self, pass: &Pass) -> Option<BookingReason> {
        self.changes.get(pass).map(|change| change.reason)
    }

    pub fn book_pass(&mut self, pass: Pass, reason: BookingReason) {
        assert!(self.passes.insert(pass), "{pass} is booked twice");
        self.longest_pass_ms = self.longest_pass_ms.max(pass.end.get_ms_since(pass.start));
        self.record_change(BookingChange { action: BookingAction::Book, pass, reason });
    }

    pub fn cancel_pass(&mut self, pass: Pass, reason: BookingReason) {
        assert!(self.passes.remove(&pass), "{pass} is cancelled and was not booked");
        self.record_change(BookingChange { action: BookingAction::Cancel, pass, reason });
    }

    /// A second change of a pass undoes the first.
    fn record_change(&mut self, change: BookingChange) {
        if self.changes.remove(&change.pass).is_none() {
            self.changes.insert(change.pass, change);
        }
    }

    pub fn create_decision(&self) -> Decision {
        let mut changes = Vec::from_iter(self.changes.values().copied());
        changes.sort_unstable();
        Decision { changes }
    }
}
