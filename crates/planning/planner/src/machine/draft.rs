//! The plan while a decision edits it.

use super::{BookingAction, BookingChange, BookingReason, Decision};
use orbital_contact_plan::Pass;
use orbital_protocol::{MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(super) struct Draft {
    passes: BTreeSet<Pass>,
    /// The differences from the plan in force.
    changes: BTreeMap<Pass, BookingChange>,
    longest_pass_ms: u64,
}

impl Draft {
    pub fn new(passes: &[Pass]) -> Self {
        let longest_pass_ms = passes.iter().map(|pass| pass.end.get_ms_since(pass.start)).max().unwrap_or(0);
        Self { passes: passes.iter().copied().collect(), changes: BTreeMap::new(), longest_pass_ms }
    }

    pub fn list_passes(&self, starts: Range<MissionTime>) -> impl Iterator<Item = Pass> {
        let first = Pass { start: starts.start, end: MissionTime::ZERO, satellite: NodeId(0), peer: NodeId(0) };
        self.passes.range(first..).copied().take_while(move |pass| pass.start < starts.end)
    }

    pub fn list_overlapping_passes(&self, period: Range<MissionTime>) -> impl Iterator<Item = Pass> {
        let first_start = MissionTime(period.start.0.saturating_sub(self.longest_pass_ms));
        self.list_passes(first_start..period.end).filter(move |pass| pass.end > period.start)
    }

    /// Lists the bookings that need a radio of `pass`, which includes `pass` if it is booked.
    pub fn list_conflicts(&self, pass: Pass, slew_ms: u64) -> impl Iterator<Item = Pass> {
        let period = MissionTime(pass.start.0.saturating_sub(slew_ms))..pass.end.add_ms(slew_ms);
        self.list_overlapping_passes(period).filter(move |other| other.has_radio_conflict(&pass, slew_ms))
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
