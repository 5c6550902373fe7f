//! Follows the input files, and predicts the opportunities on a rolling horizon. Invalid content replaces nothing.

use anyhow::{Context, anyhow, ensure};
use orbital_config::{PlannerConfig, SlotConfig, read_node_names, read_text};
use orbital_contact_plan::{Contact, ContactPlan, PlanContext, UtcScale};
use orbital_orbits::{OpportunityOptions, Predictor, Satellite, Station, parse_satellites, parse_stations};
use orbital_protocol::{MissionTime, Registry};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

const HOUR_MS: u64 = 3_600_000;
const PREDICTION_INTERVAL_MS: u64 = 6 * HOUR_MS;
/// A renewal adds up to a day beyond the horizon.
const EXTRA_PREDICTION_MS: u64 = 24 * HOUR_MS + PREDICTION_INTERVAL_MS;
/// New elements must predict most of the ground passes that are booked in this period.
const COMPARED_PERIOD_MS: u64 = 24 * HOUR_MS;

/// The inode, the size and the change time of each file that exists.
type FileVersions = Vec<Option<(u64, u64, i64, i64)>>;

pub(crate) struct InputFiles {
    config: PlannerConfig,
    utc: UtcScale,
    horizon_ms: u64,
    /// The last content that was valid.
    accepted: Option<(FileVersions, Inputs)>,
    /// The `governance_sequence` of the registry under which that content was valid.
    validated_sequence: u64,
}

pub(crate) struct Inputs {
    pub opportunities: ContactPlan,
    pub budget: Option<ContactPlan>,
    orbits: Option<Orbits>,
}

struct Orbits {
    satellites: Vec<Satellite>,
    stations: Vec<Station>,
    options: OpportunityOptions,
    predicted_at: MissionTime,
}

impl InputFiles {
    pub fn new(config: PlannerConfig, utc: UtcScale, horizon_ms: u64) -> Self {
        Self { config, utc, horizon_ms, accepted: None, validated_sequence: 0 }
    }

    pub fn get_inputs(&self) -> Option<&Inputs> {
        self.accepted.as_ref().map(|(_, inputs)| inputs)
    }

    pub fn compute_element_age_h(&self, now: MissionTime) -> Option<u64> {
        let now = self.utc.to_timestamp(now)?;
        let satellites = &self.get_inputs()?.orbits.as_ref()?.satellites;
        let epoch = satellites.iter().map(|satellite| satellite.orbit.get_epoch(now)).min()?;
        Some(now.duration_since(epoch).as_hours().try_into().unwrap_or(0))
    }

    /// Takes the files' content if it or the registry has changed. After an error, the previous content is still renewed.
    pub fn refresh_inputs(&mut self, now: MissionTime, registry: &Registry, plan: &ContactPlan) -> anyhow::Result<()> {
        let result = self.reread_files(now, registry, plan);
        if let Some((_, Inputs { opportunities, orbits: Some(orbits), .. })) = &mut self.accepted
            && now.0.abs_diff(orbits.predicted_at.0) >= PREDICTION_INTERVAL_MS
        {
            *opportunities = orbits.predict_opportunities(self.utc, now, self.horizon_ms)?;
            orbits.predicted_at = now;
        }
        result
    }

    fn reread_files(&mut self, now: MissionTime, registry: &Registry, plan: &ContactPlan) -> anyhow::Result<()> {
        let PlannerConfig { elements, stations, opportunities, names, budget, .. } = &self.config;
        let read_version =
            |path| std::fs::metadata(path).ok().map(|file| (file.ino(), file.size(), file.ctime(), file.ctime_nsec()));
        let versions =
            Vec::from_iter([elements, stations, opportunities, names, budget].into_iter().flatten().map(read_version));
        if self.validated_sequence != registry.governance_sequence
            || self.accepted.as_ref().is_none_or(|(accepted_versions, _)| *accepted_versions != versions)
        {
            let inputs = self.read_inputs(now, registry, plan)?;
            tracing::info!(opportunity_count = inputs.opportunities.get_contacts().len() / 2, "read the input files");
            self.accepted = Some((versions, inputs));
            self.validated_sequence = registry.governance_sequence;
        }
        Ok(())
    }

    fn read_inputs(&self, now: MissionTime, registry: &Registry, plan: &ContactPlan) -> anyhow::Result<Inputs> {
        let config = &self.config;
        let names = config.names.as_deref().map(read_node_names).transpose()?.unwrap_or_default();
        let context = PlanContext { epoch: self.utc.to_timestamp(MissionTime::ZERO), names };
        let budget = config.budget.as_deref().map(|path| read_passes(path, &context, MissionTime::ZERO)).transpose()?;
        let Some((element_path, station_path)) = config.elements.as_deref().zip(config.stations.as_deref()) else {
            let path = config.opportunities.as_deref().context("the configuration names no opportunities")?;
            return Ok(Inputs { opportunities: read_passes(path, &context, now)?, budget, orbits: None });
        };
        let timestamp = self.utc.to_timestamp(now).context("the mission time is after the year 9999")?;
        let satellites = parse_file(element_path, |text| parse_satellites(text, &context.names, timestamp))?;
        let stations = parse_file(station_path, |text| parse_stations(text, &context.names))?;
        for member in registry.committee.list_satellites() {
            let has_elements = satellites.iter().any(|satellite| satellite.node == member.id);
            ensure!(has_elements, "{} lacks satellite {}; add or retire it", format_file_name(element_path), member.id);
        }
        let ground_passes = plan.filter_contacts(|contact| {
            contact.start >= now
                && registry.is_center_active(contact.sender)
                && registry.has_satellite(contact.receiver)
        });
        // A center need not have an antenna.
        for &Contact { sender, .. } in ground_passes.get_contacts() {
            let has_station = stations.iter().any(|station| station.center == sender);
            ensure!(has_station, "{} lacks center {sender}, which has booked passes", format_file_name(station_path));
        }
        let booked = ground_passes.filter_contacts(|contact| contact.start < now.add_ms(COMPARED_PERIOD_MS));
        let orbits = Orbits { satellites, stations, options: create_slot_options(config.slots), predicted_at: now };
        let opportunities = orbits.predict_opportunities(self.utc, now, self.horizon_ms)?;
        let booked_count = booked.get_contacts().len();
        let missing_count = booked.subtract_overlapping(&opportunities).get_contacts().len();
        ensure!(
            2 * missing_count <= booked_count,
            "{} and {} do not predict {missing_count} of the next day's {booked_count} ground passes; check the \
             satellites' numbers and epochs",
            format_file_name(element_path),
            format_file_name(station_path)
        );
        Ok(Inputs { opportunities, budget, orbits: Some(orbits) })
    }
}

impl Orbits {
    fn predict_opportunities(&self, utc: UtcScale, now: MissionTime, horizon_ms: u64) -> anyhow::Result<ContactPlan> {
        // A permanent crosslink is divided from the prediction's start, so that start must not shift its slots.
        let slot_period_ms = 1000 * (u64::from(self.options.max_slot_s) + u64::from(self.options.slot_gap_s));
        let start_ms = now.0.saturating_sub(PREDICTION_INTERVAL_MS) / slot_period_ms * slot_period_ms;
        let start = utc.to_timestamp(MissionTime(start_ms)).context("the mission time is after the year 9999")?;
        let duration_ms = (now.0 - start_ms + horizon_ms + EXTRA_PREDICTION_MS).next_multiple_of(slot_period_ms);
        let predictor = Predictor::new(&self.satellites, &self.stations, start, Duration::from_millis(duration_ms))?;
        for (node, gap_s) in predictor.list_gaps() {
            let [start, end] = [gap_s.start, gap_s.end].map(|time_s| MissionTime(start_ms + 1000 * u64::from(time_s)));
            if end > now && start < now.add_ms(horizon_ms) {
                let [start, end] = [start, end].map(|time| utc.format_time(time));
                tracing::warn!(
                    "satellite {node} has no orbit from {start} to {end}: it has decayed, or its ephemeris ends"
                );
            }
        }
        let shift_contact = |contact: &Contact| Contact {
            start: contact.start.add_ms(start_ms),
            end: contact.end.add_ms(start_ms),
            ..*contact
        };
        let predicted = predictor.find_opportunities(&self.options)?;
        let sites = predicted.get_sites().shift_passes(start_ms);
        Ok(ContactPlan::new(predicted.get_contacts().iter().map(shift_contact)).with_sites(sites))
    }
}

fn create_slot_options(slots: SlotConfig) -> OpportunityOptions {
    let defaults = OpportunityOptions::DEFAULT;
    OpportunityOptions {
        min_slot_s: slots.min_slot_s.unwrap_or(defaults.min_slot_s),
        max_slot_s: slots.max_slot_s.unwrap_or(defaults.max_slot_s),
        slot_gap_s: slots.slot_gap_s.unwrap_or(defaults.slot_gap_s),
        crosslink_range_km: slots.crosslink_range_km.map_or(defaults.crosslink_range_km, f64::from),
        crosslink_clearance_km: slots.crosslink_clearance_km.map_or(defaults.crosslink_clearance_km, f64::from),
        bytes_per_s: slots.bytes_per_s.unwrap_or(defaults.bytes_per_s),
    }
}

fn read_passes(path: &Path, context: &PlanContext, min_end: MissionTime) -> anyhow::Result<ContactPlan> {
    let (plan, warnings) =
        parse_file(path, |text| ContactPlan::parse_in_context(text, context).map_err(|error| error.to_string()))?;
    ensure!(plan.get_last_end().is_some_and(|end| end > min_end), "{} has no future pass", format_file_name(path));
    for warning in warnings {
        tracing::warn!("{}: {warning}", path.display());
    }
    Ok(plan)
}

fn parse_file<T>(path: &Path, parse_text: impl FnOnce(&str) -> Result<T, String>) -> anyhow::Result<T> {
    parse_text(&read_text(path)?).map_err(|reason| anyhow!("{}: {reason}", format_file_name(path)))
}

/// A heartbeat truncates an error, so the directory must not displace the cause.
fn format_file_name(path: &Path) -> impl std::fmt::Display {
    path.file_name().unwrap_or_default().display()
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_orbits::WalkerFleet;
    use orbital_protocol::FleetSpec;

    const HORIZON_MS: u64 = 24 * HOUR_MS;
    /// 2030-01-01T00:00:00Z.
    const UTC: UtcScale = UtcScale::new(1_893_456_000_000);

    #[test]
    fn predict_from_each_element_set_after_its_epoch() {
        let directory = tempfile::tempdir().unwrap();
        let [elements, stations] = ["fleet.tle", "stations.csv"].map(|name| directory.path().join(name));
        std::fs::write(&stations, WalkerFleet::DEFAULT.format_stations()).unwrap();
        let config = PlannerConfig { elements: Some(elements.clone()), stations: Some(stations), ..Default::default() };
        let registry = &TestFleet::create_stand_in(&FleetSpec::new(31, 6)).genesis.registry;
        let predict_second_day = |epochs_h: &[u64]| {
            let epochs = epochs_h.iter().map(|hour| UTC.to_timestamp(MissionTime(hour * HOUR_MS)).unwrap());
            let tles = String::from_iter(epochs.map(|epoch| WalkerFleet::DEFAULT.format_tles(epoch).unwrap()));
            std::fs::write(&elements, tles).unwrap();
            let mut files = InputFiles::new(config.clone(), UTC, HORIZON_MS);
            files.refresh_inputs(MissionTime::ZERO, registry, &ContactPlan::default()).unwrap();
            let opportunities = &files.get_inputs().unwrap().opportunities;
            let passes =
                opportunities.filter_contacts(|contact| contact.sender.is_center() && contact.start.0 > 24 * HOUR_MS);
            (passes, files.compute_element_age_h(MissionTime(24 * HOUR_MS)))
        };
        let (expected, _) = predict_second_day(&[12]);
        // The search for the bounds of a pass may round to the other second.
        let is_predicted = |plan: &ContactPlan, contact: &Contact| {
            let is_near = |other: &Contact| other.start.0.abs_diff(contact.start.0) <= 1000;
            plan.get_contacts().iter().any(|other| other.receiver == contact.receiver && is_near(other))
        };
        let has_expected_passes = |plan| expected.get_contacts().iter().all(|contact| is_predicted(&plan, contact));
        let (passes, age_h) = predict_second_day(&[0, 12]);
        assert_eq!(age_h, Some(12));
        assert!(has_expected_passes(passes) && !has_expected_passes(predict_second_day(&[0]).0));
    }

    #[test]
    fn name_the_site_of_each_predicted_pass() {
        let directory = tempfile::tempdir().unwrap();
        let [elements, stations] = ["fleet.tle", "stations.csv"].map(|name| directory.path().join(name));
        let tles = WalkerFleet::DEFAULT.format_tles(UTC.to_timestamp(MissionTime::ZERO).unwrap()).unwrap();
        std::fs::write(&elements, tles).unwrap();
        let header = "center,name,latitude_deg,longitude_deg,altitude_m,min_elevation_deg";
        std::fs::write(&stations, format!("{header}\n1001,West,40,-120,0,5\n1001,East,40,60,0,5\n")).unwrap();
        let config = PlannerConfig { elements: Some(elements), stations: Some(stations), ..Default::default() };
        let registry = &TestFleet::create_stand_in(&FleetSpec::new(31, 1)).genesis.registry;
        let mut files = InputFiles::new(config, UTC, HORIZON_MS);
        files.refresh_inputs(MissionTime(20 * HOUR_MS), registry, &ContactPlan::default()).unwrap();
        let opportunities = &files.get_inputs().unwrap().opportunities;
        let passes = opportunities.list_passes().into_iter().filter(|pass| !pass.is_crosslink());
        let names = passes.map(|pass| opportunities.get_sites().find_site(&pass).map(|site| &*site.name));
        assert_eq!(std::collections::BTreeSet::from_iter(names), [Some("East"), Some("West")].into());
    }

    #[test]
    fn keep_predicting_from_last_valid_elements() {
        let directory = tempfile::tempdir().unwrap();
        let [elements, stations] = ["fleet.tle", "stations.csv"].map(|name| directory.path().join(name));
        let tles = WalkerFleet::DEFAULT.format_tles(UTC.to_timestamp(MissionTime::ZERO).unwrap()).unwrap();
        std::fs::write(&stations, WalkerFleet::DEFAULT.format_stations()).unwrap();
        let config = PlannerConfig { elements: Some(elements.clone()), stations: Some(stations), ..Default::default() };
        let registry = &TestFleet::create_stand_in(&FleetSpec::new(31, 6).with_witness_votes()).genesis.registry;
        let mut files = InputFiles::new(config, UTC, HORIZON_MS);
        let error = files.refresh_inputs(MissionTime::ZERO, registry, &ContactPlan::default()).unwrap_err();
        assert!(error.to_string().contains("fleet.tle") && files.get_inputs().is_none(), "{error}");
        std::fs::write(&elements, &tles).unwrap();
        files.refresh_inputs(MissionTime::ZERO, registry, &ContactPlan::default()).unwrap();
        let plan = files.get_inputs().unwrap().opportunities.clone();
        let mut grown = Registry::clone(&TestFleet::create_stand_in(&FleetSpec::new(32, 6)).genesis.registry);
        grown.governance_sequence += 1;
        let error = files.refresh_inputs(MissionTime::ZERO, &grown, &plan).unwrap_err().to_string();
        assert!(error.contains("lacks satellite 32"), "{error}");

        let lines = Vec::from_iter(tles.lines());
        let reordered = [&lines[30..], &lines[..30]].concat().join("\n");
        let now = MissionTime(20 * HOUR_MS + 1234);
        for (text, expected) in [
            (&tles[..200], "fleet.tle: "),
            (&lines[..60].join("\n"), "fleet.tle lacks satellite"),
            (&reordered, "do not predict"),
        ] {
            std::fs::write(&elements, text).unwrap();
            let error = files.refresh_inputs(now, registry, &plan).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
        std::fs::write(&elements, lines[..90].join("\n")).unwrap();
        let error = files.refresh_inputs(now, registry, &ContactPlan::default()).unwrap_err().to_string();
        assert!(error.contains("lacks satellite 31"), "a satellite without booked passes may be omitted: {error}");
        let renewed = &files.get_inputs().unwrap().opportunities;
        assert!(renewed.get_last_end() > Some(now.add_ms(HORIZON_MS + 24 * HOUR_MS)));
        let next_day = plan.filter_contacts(|contact| (now..now.add_ms(HORIZON_MS)).contains(&contact.start));
        let shifted_count = next_day.subtract_plan(renewed).get_contacts().len();
        assert!(50 * shifted_count < next_day.get_contacts().len(), "{shifted_count} contacts have shifted");
    }
}
