//! A schedule that changes in transactions, and the exchanges that each transaction adds and removes.

use super::coverage::Exchange;
use super::problem::{Problem, Slot, SlotState};
use crate::Pass;
use crate::fleet::TRANSFER_MARGIN_MS;

#[derive(Clone)]
pub(super) struct Schedule<'a> {
    pub problem: &'a Problem,
    /// Per radio, its passes by start.
    bookings: Vec<Vec<Slot>>,
    /// The open transaction: each slot with 1 if it was booked, or -1 if it was released.
    changes: Vec<(Slot, i8)>,
    exchanges: Vec<Exchange>,
}

impl<'a> Schedule<'a> {
    pub fn new(problem: &'a Problem, passes: &[Pass]) -> Self {
        let bookings = vec![Vec::new(); problem.radios.len()];
        let mut schedule = Self { problem, bookings, changes: Vec::new(), exchanges: Vec::new() };
        for pass in passes {
            schedule.book_slot(problem.slots[problem.passes.binary_search(pass).expect("the problem has the pass")]);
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
        let [previous, next] = self.get_neighbors(radio, slot.start_ms);
        (previous.filter(|previous| self.has_conflict(radio, previous, slot)))
            .or(next.filter(|next| self.has_conflict(radio, slot, next)))
            .copied()
    }

    fn has_conflict(&self, radio: u16, earlier: &Slot, later: &Slot) -> bool {
        later.start_ms - earlier.start_ms < self.problem.get_limits(radio).min_interval_ms
            || later.start_ms < earlier.end_ms.saturating_add(self.problem.slew_ms)
    }

    /// Lists the bookings that are withdrawn or in conflict. Only a baseline brings them.
    pub fn list_invalid_slots(&self) -> Vec<Slot> {
        let is_withdrawn = |slot: &&Slot| self.problem.states[slot.index as usize] == SlotState::Withdrawn;
        let conflicts = (self.bookings.iter().zip(0..)).flat_map(|(slots, radio)| {
            slots.windows(2).filter(move |pair| self.has_conflict(radio, &pair[0], &pair[1])).flatten()
        });
        self.list_slots().filter(is_withdrawn).chain(conflicts).copied().collect()
    }

    /// The caller resolves conflicts first.
    pub fn book_slot(&mut self, slot: Slot) {
        self.record_change(slot, 1);
    }

    /// Returns `None` if the booked `slot` is fixed.
    #[must_use]
    pub fn release_slot(&mut self, slot: Slot) -> Option<()> {
        if self.problem.states[slot.index as usize] == SlotState::Fixed {
            return None;
        }
        self.record_change(slot, -1);
        Some(())
    }

    /// Returns whether the open transaction leaves a satellite too long without a ground pass.
    pub fn has_long_interval(&self) -> bool {
        let mut released = self.changes.iter().filter(|(slot, sign)| *sign < 0 && !self.problem.is_crosslink(slot));
        released.any(|(slot, _)| {
            let [start_ms, end_ms] = self.get_interval(slot.radios[0], slot.start_ms);
            end_ms - start_ms > self.problem.get_limits(slot.radios[0]).max_interval_ms
        })
    }

    /// Returns the starts of the bookings of `radio` around `time_ms`, or the limits of the plan.
    pub fn get_interval(&self, radio: u16, time_ms: u32) -> [u32; 2] {
        let [previous, next] = self.get_neighbors(radio, time_ms);
        [previous.map_or(0, |slot| slot.start_ms), next.map_or(self.problem.duration_ms, |slot| slot.start_ms)]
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
            start_ms: slot.start_ms.max(relay.start_ms),
            end_ms: slot.end_ms.min(relay.end_ms) - TRANSFER_MARGIN_MS as u32,
            slots: [slot.index.min(relay.index), slot.index.max(relay.index)],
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
