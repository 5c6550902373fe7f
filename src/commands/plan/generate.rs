//! `orbital plan generate`.

use anyhow::Context;
use jiff::Timestamp;
use orbital_config::write_text;
use orbital_contact_plan::parse_timestamp;
use orbital_orbits::WalkerFleet;
use std::path::PathBuf;

const DEFAULTS: WalkerFleet = WalkerFleet::DEFAULT;

/// Write the TLEs and stations of an invented Walker constellation, to try the planning commands on.
#[derive(clap::Args)]
pub struct Arguments {
    /// Receives fleet.tle and stations.csv.
    #[arg(long)]
    output_directory: PathBuf,
    /// The epoch of the elements, as in 2031-05-04T12:00:00Z.
    #[arg(long, value_name = "UTC", value_parser = parse_timestamp)]
    epoch: Timestamp,
    #[arg(long, default_value_t = DEFAULTS.satellite_count)]
    satellites: u16,
    #[arg(long, default_value_t = DEFAULTS.plane_count)]
    planes: u16,
    #[arg(long, default_value_t = DEFAULTS.inclination_deg)]
    inclination_deg: f64,
    #[arg(long, default_value_t = DEFAULTS.altitude_km)]
    altitude_km: f64,
    #[arg(long, default_value_t = DEFAULTS.station_count)]
    centers: u16,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { output_directory, epoch, satellites, planes, inclination_deg, altitude_km, centers } = arguments;
    let fleet = WalkerFleet {
        satellite_count: satellites,
        plane_count: planes,
        inclination_deg,
        altitude_km,
        station_count: centers,
        ..DEFAULTS
    };
    let tles = fleet.format_tles(epoch).map_err(anyhow::Error::msg)?;
    std::fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    write_text(&output_directory.join("fleet.tle"), &tles)?;
    write_text(&output_directory.join("stations.csv"), &fleet.format_stations())?;
    println!("{}: fleet.tle and stations.csv", output_directory.display());
    Ok(())
}
