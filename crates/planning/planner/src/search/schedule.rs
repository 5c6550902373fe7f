//! A schedule that changes in transactions, and the exchanges that each transaction adds and removes.

use super::problem::{Problem, Slot, SlotIndex};
use crate::fleet::TRANSFER_MARGIN_MS;
use orbital_contact_plan::Pass;

/// Most of a sweep.
const CROWDING_RADIUS_MS: u32 = 90 * 60_000;

/// Takes a block to a satellite and its vote back: a ground pass, or a crosslink during the peer's ground pass.
/// Times are milliseconds from the start of the plan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exchange {
    pub satellite: u16,
    /// The radio of the station.
    pub antenna: u16,
    pub start_ms: u32,
    pub end_ms: u32,
    /// `None` for a ground pass.
    pub crosslink: Option<SlotIndex>,
    /// 1 adds the exchange, and -1 removes it.
    pub sign: i8,
}

#[derive(Clone)]
pub(crate) struct Schedule<'a> {
    pub problem: &'a Problem<'a>,
    /// Per radio, its passes by start.
    bookings: Vec<Vec<Slot>>,
    /// The open transaction: each slot with 1 if it was booked, or -1 if it was released.
    changes: Vec<(Slot, i8)>,
    exchanges: Vec<Exchange>,
}

impl<'a> Schedule<'a> {
    /// Books the fixed passes, and each of `passes` that is an opportunity and finds its radios free.
    pub fn new(problem: &'a Problem<'a>, passes: &[Pass]) -> Self {
        let bookings = vec![Vec::new(); problem.radios.len()];
        let mut schedule = Self { problem, bookings, changes: Vec::new(), exchanges: Vec::new() };
        let fixed = problem.slots.iter().filter(|slot| problem.is_fixed(slot));
        let indexes = passes.iter().filter_map(|pass| problem.passes.binary_search(pass).ok());
        for slot in fixed.chain(indexes.map(|index| &problem.slots[index])) {
            if schedule.is_free(slot) {
                schedule.book_slot(*slot);
            }
        }
        schedule.commit_changes();
        schedule
    }

    pub fn get_bookings(&self, radio: u16) -> &[Slot] {
        &self.bookings[usize::from(radio)]
    }

    pub fn get_changes(&self) -> &[(Slot, i8)] {
        &self.changes
    }

    pub fn get_changed_exchanges(&self) -> &[Exchange] {
        &self.exchanges
    }

    /// Replaces `satellites` by those of the open transaction's passes, and the peers to which they can pass data on.
    pub fn list_affected_satellites(&self, satellites: &mut Vec<u16>) {
        let satellite_count = self.problem.satellite_count;
        satellites.clear();
        for (slot, _) in &self.changes {
            if self.problem.is_crosslink(slot) {
                satellites.extend(slot.radios.map(|radio| radio - satellite_count));
            } else {
                let radio = slot.radios[0] + satellite_count;
                let later = self.get_bookings(radio).iter().filter(|crosslink| crosslink.end_ms > slot.start_ms);
                satellites.push(slot.radios[0]);
                satellites.extend(later.map(|crosslink| crosslink.get_other_radio(radio) - satellite_count));
            }
        }
        satellites.sort_unstable();
        satellites.dedup();
    }

    pub fn list_slots(&self) -> impl Iterator<Item = &Slot> {
        (self.bookings.iter().zip(0..))
            .flat_map(|(slots, radio)| slots.iter().filter(move |slot| slot.radios[0] == radio))
    }

    pub fn list_passes(&self) -> Vec<Pass> {
        let mut passes: Vec<Pass> = self.list_slots().map(|slot| self.problem.passes[slot.index as usize]).collect();
        passes.sort_unstable();
        passes
    }

    pub fn list_exchanges(&self) -> Vec<Exchange> {
        let mut exchanges = Vec::new();
        for slot in self.list_slots().filter(|slot| !self.problem.is_crosslink(slot)) {
            self.append_exchanges(slot, 1, &mut exchanges);
        }
        exchanges
    }

    /// Returns the last booking of `radio` that starts before `time_ms`, and the next one.
    pub fn get_neighbors(&self, radio: u16, time_ms: u32) -> [Option<&Slot>; 2] {
        let bookings = self.get_bookings(radio);
        let index = bookings.partition_point(|booking| booking.start_ms < time_ms);
        [bookings.get(index.wrapping_sub(1)), bookings.get(index)]
    }

    /// Lists the bookings of `radio` that can relay for `slot`.
    pub fn list_relays(&self, radio: u16, slot: &Slot) -> impl Iterator<Item = &Slot> {
        let bookings = self.get_bookings(radio);
        let first_index = bookings.partition_point(|booking| booking.end_ms <= slot.start_ms);
        let overlapping = bookings[first_index..].iter().take_while(|booking| booking.start_ms < slot.end_ms);
        overlapping.filter(|booking| booking.can_relay(slot))
    }

    /// Returns a booking that keeps `radio` from serving `slot`. A booked slot conflicts with itself.
    pub fn find_conflict(&self, radio: u16, slot: &Slot) -> Option<Slot> {
        if self.problem.get_limits(radio).capacity > 1 {
            return self.find_site_conflict(radio, slot);
        }
        let [previous, next] = self.get_neighbors(radio, slot.start_ms);
        (previous.filter(|previous| self.problem.has_conflict(radio, previous, slot)))
            .or(next.filter(|next| self.problem.has_conflict(radio, slot, next)))
            .copied()
    }

    /// Does the same for a site with several antennas. The booking is not fixed, unless all at the busy time are.
    fn find_site_conflict(&self, radio: u16, slot: &Slot) -> Option<Slot> {
        let Problem { slew_ms, longest_slot_ms, .. } = *self.problem;
        let bookings = self.get_bookings(radio);
        let earlier = &bookings[..bookings.partition_point(|other| other.start_ms < slot.end_ms + slew_ms)];
        let nearby =
            earlier.iter().rev().take_while(|other| other.start_ms + longest_slot_ms + slew_ms > slot.start_ms);
        if nearby.clone().any(|other| other.index == slot.index) {
            return Some(*slot);
        }
        // The number of busy antennas is greatest at the start of one of their passes.
        nearby.clone().find_map(|other| {
            let time_ms = other.start_ms.max(slot.start_ms);
            let active = nearby.clone().filter(|other| other.start_ms <= time_ms && time_ms < other.end_ms + slew_ms);
            let is_busy = active.clone().count() >= self.problem.get_limits(radio).capacity;
            is_busy.then(|| active.min_by_key(|other| self.problem.is_fixed(other)).copied())?
        })
    }

    pub fn is_free(&self, slot: &Slot) -> bool {
        slot.radios.iter().all(|&radio| self.find_conflict(radio, slot).is_none())
    }

    /// Returns the passes of `radio` minus its budget.
    pub fn count_excess_passes(&self, radio: u16) -> f64 {
        self.get_bookings(radio).len() as f64 - self.problem.get_limits(radio).pass_count as f64
    }

    /// Books `slot` and releases the passes in its way. Returns `None` if one is fixed, or if `slot` is booked already.
    #[must_use]
    pub fn replace_conflicts(&mut self, slot: Slot) -> Option<()> {
        for radio in slot.radios {
            while let Some(conflict) = self.find_conflict(radio, &slot) {
                if conflict.index == slot.index {
                    return None;
                }
                self.release_slot(conflict)?;
            }
        }
        self.book_slot(slot);
        Some(())
    }

    /// The caller resolves conflicts first.
    pub fn book_slot(&mut self, slot: Slot) {
        self.record_change(slot, 1);
    }

    /// Returns `None` if the booked `slot` is fixed.
    #[must_use]
    pub fn release_slot(&mut self, slot: Slot) -> Option<()> {
        if self.problem.is_fixed(&slot) {
            return None;
        }
        self.record_change(slot, -1);
        Some(())
    }

    /// Returns whether the open transaction leaves a satellite too long without a ground pass.
    pub fn has_long_interval(&self) -> bool {
        let mut released = self.changes.iter().filter(|(slot, sign)| *sign < 0 && !self.problem.is_crosslink(slot));
        released.any(|(slot, _)| self.is_interval_too_long(slot.radios[0], slot.start_ms))
    }

    /// Tests the interval around `time_ms` between two ground passes of `satellite`, or to a limit of the plan.
    pub fn is_interval_too_long(&self, satellite: u16, time_ms: u32) -> bool {
        let [previous, next] = self.get_neighbors(satellite, time_ms).map(|slot| slot.map(|slot| slot.start_ms));
        next.unwrap_or(self.problem.duration_ms) - previous.unwrap_or(0)
            > self.problem.get_limits(satellite).max_interval_ms
    }

    /// Returns how many more pairs of passes start within [`CROWDING_RADIUS_MS`] at one station after the open transaction. The
    /// fewer there are, the smaller is the share of any sweep that the loss of one station takes.
    pub fn compute_crowding_change(&self) -> i32 {
        let changes = self.changes.iter().filter(|(slot, _)| !self.problem.is_crosslink(slot));
        let mut total = 0;
        for (index, (slot, sign)) in changes.clone().enumerate() {
            let bookings = self.get_bookings(slot.radios[1]);
            let starts_ms =
                slot.start_ms.saturating_sub(CROWDING_RADIUS_MS)..=slot.start_ms.saturating_add(CROWDING_RADIUS_MS);
            let final_count = bookings.partition_point(|other| other.start_ms <= *starts_ms.end())
                - bookings.partition_point(|other| other.start_ms < *starts_ms.start());
            let later_change: i8 = (changes.clone().skip(index + 1))
                .filter(|(other, _)| other.radios[1] == slot.radios[1] && starts_ms.contains(&other.start_ms))
                .map(|(_, sign)| sign)
                .sum();
            total += i32::from(*sign) * (final_count as i32 - i32::from(later_change) - i32::from(*sign > 0));
        }
        total
    }

    pub fn commit_changes(&mut self) {
        self.changes.clear();
        self.exchanges.clear();
    }

    pub fn revert_changes(&mut self) {
        while let Some((slot, sign)) = self.changes.pop() {
            self.update_bookings(slot, -sign);
        }
        self.exchanges.clear();
    }

    fn record_change(&mut self, slot: Slot, sign: i8) {
        self.update_bookings(slot, sign);
        self.changes.push((slot, sign));
        let mut exchanges = std::mem::take(&mut self.exchanges);
        self.append_exchanges(&slot, sign, &mut exchanges);
        self.exchanges = exchanges;
    }

    fn update_bookings(&mut self, slot: Slot, sign: i8) {
        for radio in slot.radios {
            let bookings = &mut self.bookings[usize::from(radio)];
            match (bookings.binary_search_by_key(&slot.index, |booking| booking.index), sign > 0) {
                (Err(index), true) => bookings.insert(index, slot),
                (Ok(index), false) => drop(bookings.remove(index)),
                _ => unreachable!("slot {} is booked or released twice", slot.index),
            }
        }
    }

    /// Appends the exchanges that `slot` takes part in.
    fn append_exchanges(&self, slot: &Slot, sign: i8, exchanges: &mut Vec<Exchange>) {
        let satellite_count = self.problem.satellite_count;
        let create_exchange = |satellite: u16, relay: &Slot| Exchange {
            satellite,
            antenna: slot.radios[1].max(relay.radios[1]),
            start_ms: slot.start_ms.max(relay.start_ms),
            end_ms: slot.end_ms.min(relay.end_ms) - TRANSFER_MARGIN_MS as u32,
            crosslink: [slot, relay].into_iter().find(|slot| self.problem.is_crosslink(slot)).map(|slot| slot.index),
            sign,
        };
        if self.problem.is_crosslink(slot) {
            let [first, second] = slot.radios.map(|radio| radio - satellite_count);
            for (satellite, peer) in [(first, second), (second, first)] {
                exchanges.extend(self.list_relays(peer, slot).map(|relay| create_exchange(satellite, relay)));
            }
        } else if slot.can_relay(slot) {
            let radio = slot.radios[0] + satellite_count;
            exchanges.push(create_exchange(slot.radios[0], slot));
            for relay in self.list_relays(radio, slot) {
                exchanges.push(create_exchange(relay.get_other_radio(radio) - satellite_count, relay));
            }
        }
    }
}
