//! The `node.toml` of the planner service.

use crate::{ConfigFile, FormatVersion};
use orbital_contact_plan::ScheduleId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::PathBuf;

const MAX_INSTANCE_BYTES: usize = 64;
const HOUR_S: u32 = 3600;

/// An omitted option has the default that `docs/planner.md` lists.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannerConfig {
    pub version: FormatVersion,
    /// The name of this instance in reports.
    pub instance: String,
    /// The client profile of a principal with the planner role.
    pub profile: PathBuf,
    /// TLEs or OMMs. They need `stations`.
    pub elements: Option<PathBuf>,
    pub stations: Option<PathBuf>,
    /// The bookable passes, instead of `elements` and `stations`.
    pub opportunities: Option<PathBuf>,
    pub names: Option<PathBuf>,
    /// A schedule whose pass counts replace those of the base plan as the budget.
    pub budget: Option<PathBuf>,
    pub lead_s: Option<u32>,
    pub horizon_s: Option<u32>,
    pub slew_s: Option<u32>,
    pub min_interval_s: Option<u32>,
    pub max_interval_s: Option<u32>,
    pub urgent_passes_per_day: Option<u16>,
    pub rebooks_crosslinks: Option<bool>,
    #[serde(default)]
    pub slots: SlotConfig,
    /// Every change to a schedule without an endpoint counts as accepted.
    #[serde(default)]
    pub endpoints: BTreeMap<ScheduleId, BookingEndpoint>,
}

/// The `[slots]` table: the options of `orbital plan predict` with the same names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotConfig {
    pub min_slot_s: Option<u32>,
    pub max_slot_s: Option<u32>,
    pub slot_gap_s: Option<u32>,
    pub crosslink_range_km: Option<u32>,
    pub crosslink_clearance_km: Option<u32>,
    pub bytes_per_s: Option<u32>,
}

/// Where a station takes its schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BookingEndpoint {
    pub url: String,
    /// Holds the bearer token. It is read for each request.
    pub token_file: PathBuf,
    /// Permits `http://` to another machine, which exposes the token to the network. It is for test hardware.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_plain_http: bool,
}

impl ConfigFile for PlannerConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        let inputs =
            [&mut self.elements, &mut self.stations, &mut self.opportunities, &mut self.names, &mut self.budget];
        let token_files = self.endpoints.values_mut().map(|endpoint| &mut endpoint.token_file);
        inputs.into_iter().flatten().chain([&mut self.profile]).chain(token_files).collect()
    }

    fn validate_fields(&self) -> Result<(), String> {
        if !(1..=MAX_INSTANCE_BYTES).contains(&self.instance.len()) {
            return Err(format!("instance has {} bytes; expected 1 to {MAX_INSTANCE_BYTES}", self.instance.len()));
        }
        if !matches!(
            (&self.elements, &self.stations, &self.opportunities),
            (Some(_), Some(_), None) | (None, None, Some(_))
        ) {
            return Err("expected either `elements` and `stations`, or `opportunities`".to_owned());
        }
        for (key, value, range) in [
            ("lead_s", self.lead_s, 0..=12 * HOUR_S),
            ("horizon_s", self.horizon_s, 24 * HOUR_S..=14 * 24 * HOUR_S),
            ("slew_s", self.slew_s, 0..=HOUR_S),
            ("min_interval_s", self.min_interval_s, 0..=24 * HOUR_S),
            ("max_interval_s", self.max_interval_s, 60..=7 * 24 * HOUR_S),
            ("slots.max_slot_s", self.slots.max_slot_s, 1..=HOUR_S),
            ("slots.slot_gap_s", self.slots.slot_gap_s, 0..=HOUR_S),
            ("slots.bytes_per_s", self.slots.bytes_per_s, 1..=u32::MAX),
        ] {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(format!("{key} = {value} is outside {range:?}"));
            }
        }
        Ok(())
    }
}
