//! `orbital plan predict`.

use super::loader::{NameOptions, PlanLoader};
use anyhow::{Context, anyhow, bail, ensure};
use jiff::Timestamp;
use orbital_config::{format_duration, read_text, write_text};
use orbital_contact_plan::{NodeNames, PlanContext, parse_timestamp};
use orbital_orbits::{
    GroundPasses, OpportunityOptions, Orbit, Predictor, Satellite, Station, parse_satellites, parse_stations,
};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// In a low orbit, pass times are typically off by seconds to minutes at this distance from the epoch.
const WARNING_ELEMENT_AGE: Duration = Duration::from_secs(14 * 86_400);
const DEFAULTS: OpportunityOptions = OpportunityOptions::DEFAULT;

/// Predict ground passes and crosslink opportunities from orbital elements.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("outputs").required(true).multiple(true)))]
pub struct Arguments {
    /// TLEs, OMMs or OEMs, in any usual encoding. Satellites are numbered from 1 in file order, unless --names lists them.
    #[arg(long, value_name = "FILE")]
    elements: PathBuf,
    /// CSV with the columns center or name, latitude_deg, longitude_deg, altitude_m and min_elevation_deg (WGS 84).
    #[arg(long, value_name = "FILE")]
    stations: PathBuf,
    /// The UTC time of second 0, as in 2031-05-04T12:00:00Z.
    #[arg(long, value_name = "UTC", value_parser = parse_timestamp)]
    start: Timestamp,
    /// The length of the period, as in 96h or 7d.
    #[arg(long, value_parser = orbital_contact_plan::parse_duration)]
    duration: Duration,
    /// Write every ground pass: CSV if FILE ends in .csv, and otherwise ionrc.
    #[arg(long, value_name = "FILE", group = "outputs")]
    output: Option<PathBuf>,
    /// Include in --output the passes that are in progress at the start or the end, cut to the period.
    #[arg(long)]
    keep_cut_passes: bool,
    /// Write the bookable ground passes and crosslink slots, in the same formats.
    #[arg(long, value_name = "FILE", group = "outputs")]
    opportunities: Option<PathBuf>,
    /// Write the node number of each name and catalog number, for --names.
    #[arg(long, value_name = "FILE")]
    names_output: Option<PathBuf>,
    #[command(flatten)]
    name_options: NameOptions,
    /// Refuse an element set whose epoch is further than this from --start.
    #[arg(long, default_value = "180d", value_parser = orbital_contact_plan::parse_duration)]
    max_element_age: Duration,
    /// The rate of every pass.
    #[arg(long, default_value_t = DEFAULTS.bytes_per_s, value_parser = clap::value_parser!(u32).range(1..))]
    bytes_per_s: u32,
    #[command(flatten)]
    slots: SlotArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Opportunities")]
struct SlotArguments {
    /// The shortest pass that is worth booking.
    #[arg(long, default_value_t = DEFAULTS.min_slot_s)]
    min_slot_s: u32,
    /// A longer ground pass is cut to its central part, and a longer crosslink window is divided.
    #[arg(long, default_value_t = DEFAULTS.max_slot_s)]
    max_slot_s: u32,
    /// The time between two slots of one window.
    #[arg(long, default_value_t = DEFAULTS.slot_gap_s)]
    slot_gap_s: u32,
    /// The range of the crosslink radios. 0: no crosslinks.
    #[arg(long, default_value_t = DEFAULTS.crosslink_range_km, value_parser = parse_distance)]
    crosslink_range_km: f64,
    /// The least height of a crosslink's line of sight.
    #[arg(long, default_value_t = DEFAULTS.crosslink_clearance_km, value_parser = parse_distance)]
    crosslink_clearance_km: f64,
}

fn parse_distance(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|distance_km| (0.0..=1e6).contains(distance_km)).ok_or("expected 0 to 1000000 kilometers")
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { start, duration, bytes_per_s, .. } = arguments;
    let mut names = arguments.name_options.read_names()?;
    let (satellites, stations) = read_orbits(&arguments.elements, &arguments.stations, &mut names, start)?;
    check_element_ages(&satellites, &arguments)?;
    let loader = PlanLoader::new(PlanContext { epoch: Some(start), names });

    let predictor = Predictor::new(&satellites, &stations, start, duration)?;
    report_gaps(&predictor, &satellites, &arguments)?;
    println!("{} satellites and {} stations from {start}", satellites.len(), stations.len());
    if let Some(path) = &arguments.output {
        let GroundPasses { mut passes, mut cut_passes } = predictor.find_ground_passes()?;
        if arguments.keep_cut_passes {
            passes.append(&mut cut_passes);
        }
        loader.write_plan(path, &predictor.convert_passes(&passes, bytes_per_s))?;
        println!("{}: {} ground passes", path.display(), passes.len());
        if !cut_passes.is_empty() {
            println!("{} more are in progress at the start or the end; --keep-cut-passes adds them", cut_passes.len());
        }
    }
    if let Some(path) = &arguments.opportunities {
        let SlotArguments { min_slot_s, max_slot_s, slot_gap_s, crosslink_range_km, crosslink_clearance_km } =
            arguments.slots;
        let options = OpportunityOptions {
            min_slot_s,
            max_slot_s,
            slot_gap_s,
            crosslink_range_km,
            crosslink_clearance_km,
            bytes_per_s,
        };
        let plan = predictor.find_opportunities(&options)?;
        loader.write_plan(path, &plan)?;
        let ground_count = plan.get_contacts().iter().filter(|contact| contact.sender.is_center()).count();
        let crosslink_count = plan.get_contacts().len() / 2 - ground_count;
        println!("{}: {ground_count} ground and {crosslink_count} crosslink opportunities", path.display());
    }
    if let Some(path) = &arguments.names_output {
        write_text(path, &loader.get_context().names.format_table())?;
    }
    Ok(())
}

/// Reads both files, and adds the names in them to `names`.
pub fn read_orbits(
    element_path: &Path,
    station_path: &Path,
    names: &mut NodeNames,
    start: Timestamp,
) -> anyhow::Result<(Vec<Satellite>, Vec<Station>)> {
    let element_text = read_text(element_path)?;
    let satellites = parse_satellites(&element_text, names, start)
        .map_err(|reason| anyhow!("{}: {reason}", element_path.display()))?;
    if let Some(description) = orbital_orbits::describe_skipped_header(&element_text, names) {
        eprintln!("note: {}: {description}", element_path.display());
    }
    let stations = parse_stations(&read_text(station_path)?, names)
        .map_err(|reason| anyhow!("{}: {reason}", station_path.display()))?;
    add_names(names, &satellites, &stations);
    Ok((satellites, stations))
}

fn check_element_ages(satellites: &[Satellite], arguments: &Arguments) -> anyhow::Result<()> {
    let describe_excess = |end: Timestamp, max_age: Duration| {
        let ages = satellites
            .iter()
            .filter_map(|satellite| Some((satellite.orbit.find_max_element_age(arguments.start..end)?, satellite)));
        let ((age, epoch), satellite) = ages.max_by_key(|((age, _), _)| *age)?;
        (age > max_age)
            .then(|| format!("the epoch of {satellite}, {epoch}, is {}", format_duration(age.as_millis() as u64)))
    };
    if let Some(excess) = describe_excess(arguments.start, arguments.max_element_age) {
        bail!("{excess} from --start; use elements of that time, or raise --max-element-age");
    }
    let end = arguments.start.checked_add(arguments.duration).context("--duration is out of range")?;
    if let Some(excess) = describe_excess(end, WARNING_ELEMENT_AGE) {
        eprintln!("warning: {excess} from a part of the period, where passes may be off by minutes");
    }
    Ok(())
}

fn report_gaps(predictor: &Predictor, satellites: &[Satellite], arguments: &Arguments) -> anyhow::Result<()> {
    for (node, gap_s) in predictor.list_gaps() {
        let satellite =
            satellites.iter().find(|satellite| satellite.node == node).expect("the predictor has these satellites");
        let [start, end] = [gap_s.start, gap_s.end].map(|time_s| arguments.start + Duration::from_secs(time_s.into()));
        if matches!(satellite.orbit, Orbit::Elements(_)) {
            eprintln!(
                "warning: satellite {node} has decayed by {start} according to SGP4, and has no passes from then until {end}"
            );
            continue;
        }
        let text = format!("the ephemeris of {satellite} has no states from {start} to {end}");
        ensure!(gap_s.len() as u64 != arguments.duration.as_secs(), "{text}; check --start");
        eprintln!("warning: {text}, so that period has no passes");
    }
    Ok(())
}

fn add_names(names: &mut NodeNames, satellites: &[Satellite], stations: &[Station]) {
    let nodes = satellites.iter().map(|satellite| satellite.node).chain(stations.iter().map(|station| station.center));
    let node_numbers: Vec<String> = nodes.map(|node| node.0.to_string()).collect();
    for satellite in satellites {
        // A catalog number that is also a node number would make that number ambiguous.
        for name in satellite.names.iter().filter(|name| !node_numbers.contains(name)) {
            names.add_name(satellite.node, name);
        }
    }
    for station in stations {
        names.add_name(station.center, station.name.as_deref().unwrap_or_default());
    }
}
