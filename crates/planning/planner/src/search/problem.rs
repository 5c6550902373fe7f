//! The constraints in the dense form that the search reads.

use super::schedule::Schedule;
use crate::constraints::Constraints;
use crate::fleet::{Fleet, TRANSFER_MARGIN_MS};
use orbital_contact_plan::{Pass, Radio};
use orbital_protocol::MissionTime;
use std::collections::{BTreeMap, BTreeSet};

/// A pass that ends later is cut off, so that sums of times fit 32 bits.
const MAX_TIME_MS: u64 = 40 * 86_400_000;

/// An index into [`Problem::slots`] and [`Problem::passes`].
pub(crate) type SlotIndex = u32;

/// A pass that a schedule can hold. Times are milliseconds from the start of the plan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub index: SlotIndex,
    pub start_ms: u32,
    pub end_ms: u32,
    /// Indexes into [`Problem::radios`]. The first radio of a ground pass is the satellite's.
    pub radios: [u16; 2],
}

pub(crate) struct RadioLimits {
    /// The passes that the search may book, by start: those that are not fixed and conflict with no fixed pass.
    pub slots: Vec<Slot>,
    /// The passes that it serves at a time.
    pub capacity: usize,
    pub pass_count: usize,
    pub min_interval_ms: u32,
    pub max_interval_ms: u32,
}

pub(crate) struct Problem<'a> {
    pub passes: &'a [Pass],
    pub slots: Vec<Slot>,
    /// The satellites' ground radios, then their crosslink radios, then the stations.
    pub radios: Vec<RadioLimits>,
    /// The ground passes that the search may book, by start.
    pub ground_slots: Vec<Slot>,
    pub satellite_count: u16,
    pub duration_ms: u32,
    fixed_flags: Vec<bool>,
    pub slew_ms: u32,
    pub longest_slot_ms: u32,
}

impl Slot {
    /// Returns whether data has time to cross both passes while both are up.
    pub fn can_relay(&self, other: &Self) -> bool {
        self.start_ms.max(other.start_ms) + (TRANSFER_MARGIN_MS as u32) < self.end_ms.min(other.end_ms)
    }

    pub fn get_other_radio(&self, radio: u16) -> u16 {
        self.radios[0] ^ self.radios[1] ^ radio
    }
}

impl<'a> Problem<'a> {
    pub fn new(constraints: &'a Constraints, fleet: &Fleet) -> Self {
        let Constraints { rules, antennas, opportunities, fixed, period, .. } = constraints;
        let satellites = fleet.get_satellites();
        let duration_ms = period.end.get_ms_since(period.start);
        let convert_time = |time: MissionTime| time.get_ms_since(period.start).min(MAX_TIME_MS) as u32;
        let convert_duration = |value_ms: u64| value_ms.min(duration_ms) as u32;
        let pass_radios = Vec::from_iter(opportunities.iter().map(|pass| antennas.get_radios(pass)));
        let stations =
            BTreeSet::from_iter(pass_radios.iter().map(|radios| radios[1]).filter(|radio| radio.node.is_center()));
        let radios: Vec<Radio> = [false, true]
            .into_iter()
            .flat_map(|is_crosslink| satellites.iter().map(move |&node| Radio::new(node, is_crosslink)))
            .chain(stations)
            .collect();
        let radio_indexes: BTreeMap<Radio, u16> = radios.iter().copied().zip(0..).collect();
        let create_limits = |&radio: &Radio| RadioLimits {
            slots: Vec::new(),
            capacity: antennas.get_capacity(radio),
            pass_count: constraints.get_budget(radio).pass_count,
            min_interval_ms: if radio.node.is_satellite() { convert_duration(rules.min_interval_ms) } else { 0 },
            max_interval_ms: convert_duration(constraints.get_budget(radio).max_interval_ms),
        };
        let create_slot = |(pass, index): (&Pass, SlotIndex)| Slot {
            index,
            start_ms: convert_time(pass.start),
            end_ms: convert_time(pass.end),
            radios: pass_radios[index as usize].map(|radio| radio_indexes[&radio]),
        };
        let mut problem = Self {
            passes: opportunities,
            slots: opportunities.iter().zip(0..).map(create_slot).collect(),
            radios: radios.iter().map(create_limits).collect(),
            ground_slots: Vec::new(),
            satellite_count: satellites.len() as u16,
            duration_ms: duration_ms as u32,
            fixed_flags: vec![false; opportunities.len()],
            longest_slot_ms: opportunities
                .iter()
                .map(|pass| convert_time(pass.end) - convert_time(pass.start))
                .max()
                .unwrap_or(0),
            slew_ms: convert_duration(rules.slew_ms),
        };
        for index in fixed.iter().filter_map(|pass| opportunities.binary_search(pass).ok()) {
            problem.fixed_flags[index] = true;
        }
        let fixed_schedule = Schedule::new(&problem, &[]);
        let optional: Vec<Slot> = problem.slots.iter().filter(|slot| fixed_schedule.is_free(slot)).copied().collect();
        problem.ground_slots = optional.iter().filter(|slot| !problem.is_crosslink(slot)).copied().collect();
        for slot in optional {
            for radio in slot.radios {
                problem.radios[usize::from(radio)].slots.push(slot);
            }
        }
        problem
    }

    /// Lets every radio book all of its opportunities.
    pub fn remove_pass_limits(&mut self) {
        self.radios.iter_mut().for_each(|limits| limits.pass_count = limits.slots.len());
    }

    pub fn get_limits(&self, radio: u16) -> &RadioLimits {
        &self.radios[usize::from(radio)]
    }

    /// Lists the radios of the stations, in descending order of their opportunities.
    pub fn list_antennas(&self) -> Vec<u16> {
        let mut antennas = Vec::from_iter(2 * self.satellite_count..self.radios.len() as u16);
        antennas.sort_by_key(|&antenna| std::cmp::Reverse(self.get_limits(antenna).slots.len()));
        antennas
    }

    pub fn is_crosslink(&self, slot: &Slot) -> bool {
        slot.radios[0] >= self.satellite_count
    }

    pub fn is_fixed(&self, slot: &Slot) -> bool {
        self.fixed_flags[slot.index as usize]
    }

    pub fn has_conflict(&self, radio: u16, earlier: &Slot, later: &Slot) -> bool {
        later.start_ms - earlier.start_ms < self.get_limits(radio).min_interval_ms
            || later.start_ms < earlier.end_ms.saturating_add(self.slew_ms)
    }
}
