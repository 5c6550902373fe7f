//! The stations that the emulator plays: they accept or refuse schedules, and decide which passes occur.

use anyhow::Context;
use orbital_config::{Maintenance, StationsConfig, read_contact_plan, read_genesis};
use orbital_contact_plan::{
    Antennas, ContactPlan, Pass, PassBooking, ScheduleId, ScheduleRequest, ScheduleResponse, StationPass,
    StationRefusal, UtcScale,
};
use orbital_protocol::MissionTime;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

const UPDATE_FILE_NAME: &str = "bookings.jsonl";

/// A line of `bookings.jsonl`: what one request has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduleUpdate {
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
    pub schedule: ScheduleId,
    pub term: u64,
    pub cancelled: Vec<PassBooking>,
    pub booked: Vec<PassBooking>,
}

#[derive(Debug, thiserror::Error)]
pub enum ScheduleError {
    #[error("{0}")]
    Invalid(String),
    #[error("term {term} is lower than term {newest_term}")]
    StaleTerm { term: u64, newest_term: u64 },
    #[error("cannot write {UPDATE_FILE_NAME}: {0}")]
    Storage(#[from] std::io::Error),
}

pub struct Stations {
    config: StationsConfig,
    utc: UtcScale,
    initial: BTreeSet<PassBooking>,
    available: Option<ContactPlan>,
    antennas: Antennas,
    held: BTreeSet<PassBooking>,
    terms: BTreeMap<ScheduleId, u64>,
    update_file: File,
    update_count: usize,
}

impl Stations {
    /// Restores the bookings of earlier runs from `data_directory`.
    pub fn open(config: &StationsConfig, data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(UPDATE_FILE_NAME);
        let update_file = File::options().create(true).append(true).open(&path);
        let booked = read_contact_plan(&config.booked)?;
        let offered = config.offered.as_deref().map(read_contact_plan).transpose()?;
        let initial = BTreeSet::from_iter(booked.list_bookings());
        let mut stations = Self {
            config: config.clone(),
            utc: UtcScale::from_genesis(&read_genesis(&config.genesis)?),
            antennas: Antennas::new(&offered.unwrap_or_default(), &booked),
            held: initial.clone(),
            initial,
            available: config.available.as_deref().map(read_contact_plan).transpose()?,
            terms: BTreeMap::new(),
            update_file: update_file.with_context(|| format!("cannot open {}", path.display()))?,
            update_count: 0,
        };
        stations.update_file.set_len(read_complete_lines(&path)?.len() as u64)?;
        read_schedule_updates(data_directory)?.iter().for_each(|update| stations.apply_update(update));
        Ok(stations)
    }

    pub fn set_maintenance(&mut self, maintenance: Vec<Maintenance>) {
        self.config.maintenance = maintenance;
    }

    pub(crate) fn get_update_count(&self) -> usize {
        self.update_count
    }

    /// Returns the contacts that occur, given that `actual` would without any booking.
    pub(crate) fn apply_bookings(&self, actual: &ContactPlan) -> ContactPlan {
        let cancelled = ContactPlan::from_bookings(self.initial.difference(&self.held).copied());
        let added = ContactPlan::from_bookings(self.held.difference(&self.initial).copied());
        let occurring = self.available.as_ref().map(|available| available.select_overlapping(&added));
        actual.subtract_overlapping(&cancelled).merge_plan(&occurring.unwrap_or(added))
    }

    pub fn handle_request(
        &mut self,
        now: MissionTime,
        schedule: ScheduleId,
        request: &ScheduleRequest,
    ) -> Result<ScheduleResponse, ScheduleError> {
        let (first_start, requested) = self.parse_request(schedule, request).map_err(ScheduleError::Invalid)?;
        let newest_term = self.terms.get(&schedule).copied();
        if let Some(newest_term) = newest_term.filter(|newest_term| request.term < *newest_term) {
            return Err(ScheduleError::StaleTerm { term: request.term, newest_term });
        }
        let is_imminent = |pass: &Pass| pass.start < now.add_ms(1000 * u64::from(self.config.lead_s));
        let slew_ms = 1000 * u64::from(self.config.slew_s);
        let lead_reason = format!("the pass starts in less than {} s", self.config.lead_s);
        let create_refusal = |booking, reason: &str| StationRefusal {
            pass: StationPass::from_booking(booking, self.utc),
            reason: reason.to_owned(),
        };
        let mut response = ScheduleResponse::default();
        let is_in_schedule = |booking: &PassBooking| ScheduleId::from_peer(booking.pass.peer) == schedule;
        let previous = BTreeSet::from_iter(self.held.iter().copied().filter(is_in_schedule));
        let mut held = previous.clone();
        for booking in previous.difference(&requested).filter(|booking| booking.pass.start >= first_start) {
            if is_imminent(&booking.pass) {
                response.retained.push(create_refusal(*booking, &lead_reason));
            } else {
                held.remove(booking);
            }
        }
        for booking in requested {
            if self.is_in_maintenance(&booking.pass) {
                held.remove(&booking);
                response.refused.push(create_refusal(booking, "the station is in maintenance"));
            } else if held.contains(&booking) {
                continue;
            } else if is_imminent(&booking.pass) {
                response.refused.push(create_refusal(booking, &lead_reason));
            } else if self.antennas.find_conflict(&booking.pass, held.iter().map(|other| other.pass), slew_ms).is_some()
            {
                response.refused.push(create_refusal(booking, "the radio serves another pass"));
            } else {
                held.insert(booking);
            }
        }
        if held != previous || newest_term != Some(request.term) {
            let cancelled = previous.difference(&held).copied().collect();
            let booked = held.difference(&previous).copied().collect();
            let update = ScheduleUpdate { time: now, schedule, term: request.term, cancelled, booked };
            let line = serde_json::to_string(&update).expect("an update has no map") + "\n";
            self.update_file.write_all(line.as_bytes())?;
            self.apply_update(&update);
        }
        Ok(response)
    }

    fn parse_request(
        &self,
        schedule: ScheduleId,
        request: &ScheduleRequest,
    ) -> Result<(MissionTime, BTreeSet<PassBooking>), String> {
        let first_start = request.parse_start(self.utc)?;
        let parse_pass = |(index, pass): (usize, &StationPass)| {
            let booking = pass.to_booking(self.utc).map_err(|reason| format!("passes[{index}]: {reason}"))?;
            let pass = booking.pass;
            if !pass.satellite.is_satellite()
                || pass.peer <= pass.satellite
                || ScheduleId::from_peer(pass.peer) != schedule
            {
                Err(format!(
                    "passes[{index}]: nodes {} and {} do not belong to schedule {schedule}",
                    pass.satellite, pass.peer
                ))
            } else if pass.start < first_start || pass.end <= pass.start || booking.bytes_per_s == 0 {
                Err(format!("passes[{index}]: expected from_utc <= start_utc < end_utc, and bytes_per_s above 0"))
            } else {
                Ok(booking)
            }
        };
        Ok((first_start, request.passes.iter().enumerate().map(parse_pass).collect::<Result<_, _>>()?))
    }

    fn is_in_maintenance(&self, pass: &Pass) -> bool {
        self.config.maintenance.iter().any(|&Maintenance { center, start_s, end_s }| {
            let [start, end] = [start_s, end_s].map(|time_s| MissionTime::from_seconds(time_s.into()));
            center == pass.peer && start < pass.end && pass.start < end
        })
    }

    fn apply_update(&mut self, update: &ScheduleUpdate) {
        for pass in &update.cancelled {
            self.held.remove(pass);
        }
        self.held.extend(&update.booked);
        self.terms.insert(update.schedule, update.term);
        self.update_count += 1;
    }
}

/// Reads what the stations of the emulator with this data directory have accepted, in order.
pub fn read_schedule_updates(data_directory: &Path) -> anyhow::Result<Vec<ScheduleUpdate>> {
    let path = data_directory.join(UPDATE_FILE_NAME);
    let updates: Result<_, _> = read_complete_lines(&path)?.lines().map(serde_json::from_str).collect();
    updates.with_context(|| format!("cannot parse {}", path.display()))
}

fn read_complete_lines(path: &Path) -> anyhow::Result<String> {
    let mut text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.truncate(text.rfind('\n').map_or(0, |index| index + 1));
    Ok(text)
}
