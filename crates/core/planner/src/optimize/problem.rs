//! The constraints in the dense form that the search reads.

use crate::constraints::Constraints;
use crate::fleet::{Fleet, TRANSFER_MARGIN_MS};
use crate::pass::{Pass, Radio};
use itertools::Itertools;
use orbital_protocol::MissionTime;

/// An index into [`Problem::slots`].
pub(super) type SlotIndex = u32;

/// A pass that a schedule can hold. Times are milliseconds from the start of the plan.
#[derive(Clone, Copy, Debug)]
pub(super) struct Slot {
    pub index: SlotIndex,
    pub start_ms: u32,
    pub end_ms: u32,
    /// Indexes into [`Problem::radios`]. The first radio of a ground pass is the satellite's.
    pub radios: [u16; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SlotState {
    Optional,
    Fixed,
    /// A pass of the baseline that is no opportunity. The search removes it and never books it.
    Withdrawn,
}

pub(super) struct RadioLimits {
    /// The passes that the radio can serve, by start.
    pub slots: Vec<Slot>,
    pub pass_count: usize,
    pub min_interval_ms: u32,
    pub max_interval_ms: u32,
}

pub(super) struct Problem {
    pub passes: Vec<Pass>,
    pub slots: Vec<Slot>,
    pub states: Vec<SlotState>,
    /// The satellites' ground radios, then their crosslink radios, then the antennas.
    pub radios: Vec<RadioLimits>,
    pub satellite_count: u16,
    pub slew_ms: u32,
    pub duration_ms: u32,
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

impl Problem {
    pub fn new(constraints: &Constraints, baseline: &[Pass], fleet: &Fleet) -> Self {
        let (satellites, period) = (fleet.get_satellites(), &constraints.period);
        let duration_ms = period.end.get_ms_since(period.start);
        let convert_time = |time: MissionTime| time.get_ms_since(period.start) as u32;
        let convert_duration = |value_ms: u64| value_ms.min(duration_ms) as u32;
        let radio_names: Vec<Radio> = [(satellites, false), (satellites, true), (fleet.get_centers(), false)]
            .into_iter()
            .flat_map(|(nodes, is_crosslink)| nodes.iter().map(move |&node| Radio { node, is_crosslink }))
            .collect();
        let radio_indexes: std::collections::BTreeMap<Radio, u16> = radio_names.iter().copied().zip(0..).collect();
        let create_limits = |&radio: &Radio| RadioLimits {
            slots: Vec::new(),
            pass_count: constraints.get_budget(radio).pass_count,
            min_interval_ms: if radio.node.is_satellite() {
                convert_duration(constraints.rules.min_interval_ms)
            } else {
                0
            },
            max_interval_ms: convert_duration(constraints.get_budget(radio).max_interval_ms),
        };
        let mut problem = Self {
            passes: constraints.opportunities.iter().merge(baseline).dedup().copied().collect(),
            slots: Vec::new(),
            states: Vec::new(),
            radios: radio_names.iter().map(create_limits).collect(),
            satellite_count: satellites.len() as u16,
            slew_ms: convert_duration(constraints.rules.slew_ms),
            duration_ms: duration_ms as u32,
        };
        for (pass, index) in problem.passes.iter().zip(0..) {
            let radios = pass.get_radios().map(|radio| radio_indexes[&radio]);
            let slot = Slot { index, start_ms: convert_time(pass.start), end_ms: convert_time(pass.end), radios };
            let state = match (constraints.fixed.binary_search(pass), constraints.opportunities.binary_search(pass)) {
                (Ok(_), _) => SlotState::Fixed,
                (_, Ok(_)) => SlotState::Optional,
                _ => SlotState::Withdrawn,
            };
            problem.slots.push(slot);
            problem.states.push(state);
            for radio in radios.into_iter().filter(|_| state == SlotState::Optional) {
                problem.radios[usize::from(radio)].slots.push(slot);
            }
        }
        problem
    }

    pub fn get_limits(&self, radio: u16) -> &RadioLimits {
        &self.radios[usize::from(radio)]
    }

    pub fn is_crosslink(&self, slot: &Slot) -> bool {
        slot.radios[0] >= self.satellite_count
    }
}
