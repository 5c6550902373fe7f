//! Random changes of a schedule. No move books a pass on a busy radio or releases a fixed pass.
//!
//! A function that returns `None` has failed part of the way, and its caller reverts the transaction.

use super::problem::Slot;
use super::schedule::Schedule;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

/// The number of other satellites' ground passes that one move may displace from their antennas, in a chain.
const MAX_DISPLACEMENT_COUNT: usize = 2;
/// The number of crosslinks that a move examines for one that coincides with a ground pass.
const MAX_PROBE_COUNT: usize = 24;
/// A move takes a pass at most this far. Half of the moves take it half as far.
const GROUND_RADIUS_MS: u32 = 150 * 60_000;
const CROSSLINK_RADIUS_MS: u32 = 120 * 60_000;
/// Two satellites that trade their passes each get one within this time of the other's.
const TRADE_RADIUS_MS: u32 = 30 * 60_000;
/// An uplink may start this long before the expected proof, which can come during it.
const UPLINK_SLACK_MS: u32 = 8 * 60_000;

pub(crate) struct Mover<'a, 'b> {
    pub schedule: &'a mut Schedule<'b>,
    pub random: &'a mut SmallRng,
}

impl Mover<'_, '_> {
    pub fn make_random_move(&mut self) -> Option<()> {
        let problem = self.schedule.problem;
        let satellite = self.choose_satellite();
        let crosslink_radio = satellite + problem.satellite_count;
        let has_crosslinks = problem.get_limits(crosslink_radio).pass_count > 0;
        // The width of each range is the percentage of its move.
        match self.random.random_range(0..if has_crosslinks { 100 } else { 52 }) {
            0..40 => {
                let pass = self.choose_booking(satellite)?;
                self.shift_ground_pass(pass, MAX_DISPLACEMENT_COUNT)
            }
            40..45 => {
                let pass = self.choose_booking(satellite)?;
                self.remove_ground_pass(pass)
            }
            45..50 => self.add_ground_pass(satellite),
            50..52 => {
                let pass = self.choose_booking(satellite)?;
                self.remove_ground_pass(pass)?;
                self.add_ground_pass(satellite)
            }
            52..72 => {
                let pass = self.choose_booking(satellite)?;
                self.attach_crosslink(pass)
            }
            72..92 => {
                let crosslink = self.choose_booking(crosslink_radio)?;
                self.schedule.release_slot(crosslink)?;
                let is_relay = self.schedule.list_relays(satellite, &crosslink).next().is_some();
                let radio = if is_relay { crosslink.get_other_radio(crosslink_radio) } else { crosslink_radio };
                self.add_relayed_exchange(radio, crosslink.start_ms)
            }
            92..95 => {
                let crosslink = self.choose_booking(crosslink_radio)?;
                self.schedule.release_slot(crosslink)
            }
            _ => {
                let time_ms = self.random.random_range(0..problem.duration_ms);
                self.add_relayed_exchange(crosslink_radio, time_ms)
            }
        }
    }

    /// Also moves passes between satellites, and restores one of `initial_slots`.
    pub fn make_rebooking_move(&mut self, initial_slots: &[Slot]) -> Option<()> {
        // The width of each range is the percentage of its move.
        match self.random.random_range(0..100) {
            0..24 => self.make_random_move(),
            24..32 => self.replace_exchange(),
            32..50 => self.add_exchange().map(drop),
            50..65 => {
                let satellite = self.choose_satellite();
                self.release_exchange(satellite)?;
                self.add_exchange().map(drop)
            }
            65..80 => {
                let satellite = self.add_exchange()?;
                self.release_exchange(satellite)
            }
            80..88 => {
                let satellite = self.choose_satellite();
                self.release_exchange(satellite)
            }
            _ => {
                let slot = *initial_slots.choose(self.random)?;
                self.schedule.replace_conflicts(slot)?;
                if self.random.random() {
                    self.release_exchange(slot.radios[0] % self.schedule.problem.satellite_count)?;
                }
                Some(())
            }
        }
    }

    /// Books a pass of `target` that can take a proof from `proof_ms`, at once or through another satellite.
    pub fn add_uplink(&mut self, target: u16, proof_ms: u32) -> Option<()> {
        let problem = self.schedule.problem;
        let crosslink_radio = target + problem.satellite_count;
        let is_crosslink = !problem.get_limits(crosslink_radio).slots.is_empty() && self.random.random();
        let radio = if is_crosslink { crosslink_radio } else { target };
        let slots = &problem.get_limits(radio).slots;
        let later = &slots[slots.partition_point(|slot| slot.start_ms + UPLINK_SLACK_MS < proof_ms)..];
        let candidate_count = if is_crosslink { 16.0 } else { 4.0 };
        let slot = *later.get((self.random.random::<f64>().powi(2) * candidate_count) as usize)?;
        if self.random.random() {
            self.release_nearest_exchange(target, slot.start_ms)?;
        }
        self.schedule.replace_conflicts(slot)?;
        if is_crosslink && self.random.random_ratio(1, 3) {
            let peer = slot.get_other_radio(radio) - problem.satellite_count;
            let passes = get_nearby_slots(
                self.schedule,
                peer,
                proof_ms.midpoint(slot.start_ms),
                slot.start_ms.abs_diff(proof_ms) / 2 + UPLINK_SLACK_MS,
            );
            let pass = *passes.choose(self.random)?;
            if self.random.random() {
                self.release_nearest_exchange(peer, pass.start_ms)?;
            }
            self.schedule.replace_conflicts(pass)?;
        }
        if self.random.random_ratio(1, 3) {
            self.release_nearby_pass(slot.start_ms)?;
        }
        Some(())
    }

    /// Books a ground pass in place of another satellite's at about the same time.
    fn replace_exchange(&mut self) -> Option<()> {
        let slots = &self.schedule.problem.ground_slots;
        let slot = *slots.get((self.random.random::<f32>().powi(2) * slots.len() as f32) as usize)?;
        let released = self.release_nearby_pass(slot.start_ms)?;
        self.schedule.replace_conflicts(slot)?;
        // The two satellites may trade their times.
        if self.random.random() {
            let time_ms = self.release_nearest_exchange(slot.radios[0], slot.start_ms)?;
            let pass =
                *get_nearby_slots(self.schedule, released.radios[0], time_ms, TRADE_RADIUS_MS).choose(self.random)?;
            self.schedule.replace_conflicts(pass)?;
        }
        Some(())
    }

    /// Releases the pass before or after `time_ms` at any station, and returns it.
    fn release_nearby_pass(&mut self, time_ms: u32) -> Option<Slot> {
        let problem = self.schedule.problem;
        let antenna = problem.ground_slots.choose(self.random)?.radios[1];
        let pass = *self.schedule.get_neighbors(antenna, time_ms)[self.random.random_range(0..2)]?;
        self.schedule.release_slot(pass).map(|()| pass)
    }

    /// Releases the pass of `satellite` that starts nearest to `time_ms` but not at it, and returns its start.
    fn release_nearest_exchange(&mut self, satellite: u16, time_ms: u32) -> Option<u32> {
        let problem = self.schedule.problem;
        let bookings = [satellite, satellite + problem.satellite_count].map(|radio| self.schedule.get_bookings(radio));
        let others = bookings.into_iter().flatten().filter(|slot| slot.start_ms != time_ms && !problem.is_fixed(slot));
        let slot = *others.min_by_key(|slot| slot.start_ms.abs_diff(time_ms))?;
        self.schedule.release_slot(slot).map(|()| slot.start_ms)
    }

    fn choose_satellite(&mut self) -> u16 {
        self.random.random_range(0..self.schedule.problem.satellite_count)
    }

    /// Books a ground pass or a relayed exchange of any satellite, and returns that satellite. Early ones are likelier,
    /// because no later search can correct them.
    fn add_exchange(&mut self) -> Option<u16> {
        let problem = self.schedule.problem;
        let satellite = self.choose_satellite();
        let crosslink_radio = satellite + problem.satellite_count;
        let has_crosslinks = !problem.get_limits(crosslink_radio).slots.is_empty();
        let radio = if has_crosslinks && self.random.random_ratio(1, 3) { crosslink_radio } else { satellite };
        let slots = &problem.get_limits(radio).slots;
        let slot = *slots.get((self.random.random::<f64>().powi(3) * slots.len() as f64) as usize)?;
        if radio == crosslink_radio {
            self.add_relayed_exchange(radio, slot.start_ms)?;
        } else {
            self.schedule.replace_conflicts(slot)?;
            if has_crosslinks && self.random.random_ratio(1, 4) {
                self.attach_crosslink(slot)?;
            }
        }
        Some(satellite)
    }

    /// Releases any ground pass or crosslink of `satellite` that is not fixed.
    fn release_exchange(&mut self, satellite: u16) -> Option<()> {
        let problem = self.schedule.problem;
        let bookings = [satellite, satellite + problem.satellite_count].map(|radio| self.schedule.get_bookings(radio));
        let slot = *bookings.into_iter().flatten().filter(|slot| !problem.is_fixed(slot)).choose(self.random)?;
        if problem.is_crosslink(&slot) {
            self.schedule.release_slot(slot)
        } else {
            self.release_ground_pass(slot).map(drop)
        }
    }

    fn choose_booking(&mut self, radio: u16) -> Option<Slot> {
        self.schedule.get_bookings(radio).choose(self.random).copied()
    }

    /// Releases a ground pass and the crosslink that it relays. Returns the radio at the far end of that crosslink.
    fn release_ground_pass(&mut self, pass: Slot) -> Option<Option<u16>> {
        let radio = pass.radios[0] + self.schedule.problem.satellite_count;
        self.schedule.release_slot(pass)?;
        let Some(crosslink) = self.schedule.list_relays(radio, &pass).next().copied() else { return Some(None) };
        Some(self.schedule.release_slot(crosslink).map(|()| crosslink.get_other_radio(radio)))
    }

    /// Replaces `pass` by another ground pass of its satellite at about the same time.
    fn shift_ground_pass(&mut self, pass: Slot, displacement_count: usize) -> Option<()> {
        let satellite = pass.radios[0];
        let radius_ms = GROUND_RADIUS_MS >> self.random.random_range(0..2);
        let replacement = *get_nearby_slots(self.schedule, satellite, pass.start_ms, radius_ms).choose(self.random)?;
        if replacement.index == pass.index {
            return None;
        }
        let relayed_radio = self.release_ground_pass(pass)?;
        self.book_ground_pass(replacement, displacement_count)?;
        if self.schedule.is_interval_too_long(satellite, pass.start_ms) {
            let neighbor = *self.schedule.get_neighbors(satellite, pass.start_ms)
                [usize::from(replacement.start_ms < pass.start_ms)]?;
            self.shift_ground_pass(neighbor, displacement_count.checked_sub(2)?)?;
        }
        match relayed_radio {
            Some(radio) if self.random.random() => self.add_relayed_exchange(radio, pass.start_ms),
            Some(_) => self.attach_crosslink(replacement),
            None => Some(()),
        }
    }

    /// Books `pass`, and shifts the passes that are in its way.
    fn book_ground_pass(&mut self, pass: Slot, displacement_count: usize) -> Option<()> {
        if self.schedule.find_conflict(pass.radios[0], &pass).is_some() {
            return None;
        }
        if let Some(conflict) = self.schedule.find_conflict(pass.radios[1], &pass) {
            self.shift_ground_pass(conflict, displacement_count.checked_sub(1)?)?;
            if !self.schedule.is_free(&pass) {
                return None;
            }
        }
        self.schedule.book_slot(pass);
        Some(())
    }

    /// Releases `pass`, and fills the gap with a relayed exchange or with a neighboring pass.
    fn remove_ground_pass(&mut self, pass: Slot) -> Option<()> {
        let satellite = pass.radios[0];
        let problem = self.schedule.problem;
        if let Some(radio) = self.release_ground_pass(pass)? {
            self.add_relayed_exchange(radio, pass.start_ms)?;
        }
        match self.random.random_range(0..4) {
            0 => Some(()),
            1 => self.add_relayed_exchange(satellite + problem.satellite_count, pass.start_ms),
            side => self.shift_ground_pass(*self.schedule.get_neighbors(satellite, pass.start_ms)[side - 2]?, 1),
        }
    }

    /// Books any ground pass of `satellite`, in place of a relayed exchange or with a neighboring pass shifted.
    fn add_ground_pass(&mut self, satellite: u16) -> Option<()> {
        let problem = self.schedule.problem;
        let pass = *problem.get_limits(satellite).slots.choose(self.random)?;
        match self.random.random_range(0..4) {
            0 => {}
            1 => self.release_nearest_booking(satellite + problem.satellite_count, pass.start_ms)?,
            side => self.shift_ground_pass(*self.schedule.get_neighbors(satellite, pass.start_ms)[side - 2]?, 0)?,
        }
        self.book_ground_pass(pass, 1)
    }

    fn release_nearest_booking(&mut self, radio: u16, time_ms: u32) -> Option<()> {
        let neighbors = self.schedule.get_neighbors(radio, time_ms).into_iter().flatten();
        let nearest = *neighbors.min_by_key(|slot| slot.start_ms.abs_diff(time_ms))?;
        self.schedule.release_slot(nearest)
    }

    /// Books a crosslink that the ground pass `pass` relays.
    fn attach_crosslink(&mut self, pass: Slot) -> Option<()> {
        let radio = pass.radios[0] + self.schedule.problem.satellite_count;
        let nearby = get_nearby_slots(self.schedule, radio, pass.start_ms, pass.end_ms - pass.start_ms);
        let crosslink = *nearby.choose(self.random).filter(|crosslink| crosslink.can_relay(&pass))?;
        if self.random.random() {
            self.release_nearest_booking(crosslink.get_other_radio(radio), crosslink.start_ms)?;
        }
        self.schedule.replace_conflicts(crosslink)
    }

    /// Books a crosslink of `radio` near `time_ms` whose peer is in a ground pass.
    fn add_relayed_exchange(&mut self, radio: u16, time_ms: u32) -> Option<()> {
        let radius_ms = CROSSLINK_RADIUS_MS >> self.random.random_range(0..2);
        let nearby = get_nearby_slots(self.schedule, radio, time_ms, radius_ms);
        let (head, tail) = nearby.split_at(self.random.random_range(0..=nearby.len()));
        let crosslink = *tail.iter().chain(head).take(MAX_PROBE_COUNT).find(|crosslink| {
            let peer = crosslink.get_other_radio(radio) - self.schedule.problem.satellite_count;
            self.schedule.list_relays(peer, crosslink).next().is_some()
                && self.schedule.get_changes().first().is_none_or(|(slot, _)| slot.index != crosslink.index)
        })?;
        self.schedule.replace_conflicts(crosslink)
    }
}

/// Returns the opportunities of `radio` that start within `radius_ms` of `time_ms`.
fn get_nearby_slots<'a>(schedule: &Schedule<'a>, radio: u16, time_ms: u32, radius_ms: u32) -> &'a [Slot] {
    let slots = &schedule.problem.get_limits(radio).slots;
    let find_index = |time_ms: u32| slots.partition_point(|slot| slot.start_ms < time_ms);
    &slots[find_index(time_ms.saturating_sub(radius_ms))..find_index(time_ms.saturating_add(radius_ms))]
}
