//! `orbital cluster init`: turns the options of the command line into a new cluster directory.

use super::AddressArguments;
use super::planner_arguments::PlannerArguments;
use crate::commands::input::parse_role;
use crate::commands::plan::loader::NameOptions;
use anyhow::Context;
use orbital_cluster::{Cluster, ClusterOptions, create_cluster};
use orbital_config::{ClockConfig, LinkConditions, MissionClock};
use orbital_contact_plan::{ContactPlan, UtcScale, parse_timestamp};
use orbital_protocol::NodeId;
use orbital_protocol::codec::Statement;
use orbital_protocol::{FinalityMode, FleetFormat, MAX_CENTER_COUNT, Role, RoutineRule};
use std::path::{Path, PathBuf};
use std::time::Duration;

const DISK_GROWTH_MESSAGE: &str = "without --archive no entry ever leaves a disk, and at 20,000 entries/s a validator stores \
                                   77 GB a day for its own log and for each mirror";

#[derive(clap::Args)]
pub struct InitArguments {
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(1..=1000))]
    satellite_count: u16,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=MAX_CENTER_COUNT as i64))]
    center_count: u16,
    /// The number of principals, named submitter-1 and so on, that may log telemetry.
    #[arg(long, default_value_t = 1)]
    submitter_count: u16,
    /// A principal, as in alice=operator,approver. Repeatable. Replaces the default principals operator-1, operator-2,
    /// auditor, relay, the submitters and, without --public-keys, planner.
    #[arg(long, value_name = "NAME=ROLES", value_parser = parse_principal, conflicts_with = "submitter_count")]
    principal: Vec<(String, Vec<Role>)>,
    /// The number of governance keys.
    #[arg(long, default_value_t = 3)]
    governor_count: u8,
    /// The number of governance keys that must sign an operation.
    #[arg(long, default_value_t = 2)]
    governance_threshold: u8,
    /// Generate no keys, and read NAME.pub or NAME.key.pub for every node, principal and governor from this directory.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "insecure_key_seed")]
    public_keys: Option<PathBuf>,
    /// An APID whose commands are all routine. Repeatable. Every other command is hazardous [default: 16, or none
    /// with --public-keys].
    #[arg(long, value_name = "APID", value_parser = clap::value_parser!(u16).range(..0x800))]
    routine_apid: Vec<u16>,
    /// The XTCE files of the fleet's command dictionary.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    dictionary: Vec<PathBuf>,
    /// The contact plan that the nodes are told [default: random passes every 1.5 to 6 hours].
    #[arg(long)]
    plan: Option<PathBuf>,
    #[command(flatten)]
    name_options: NameOptions,
    /// The length of the default plan.
    #[arg(long, default_value_t = 60, conflicts_with = "plan")]
    plan_days: u16,
    /// The contacts that the link emulator replays [default: the plan].
    #[arg(long)]
    actual: Option<PathBuf>,
    /// Mission seconds per wall second.
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// Let centers reach each other only through satellites.
    #[arg(long)]
    no_wan: bool,
    /// How entries become root-final: `witness`, in one sweep of two thirds of the satellites, or `two-phase`, in two.
    /// Governance can switch later [default: `witness` with a WAN and two centers, which endorse each other's checkpoints].
    #[arg(long, value_name = "MODE")]
    finality: Option<FinalityMode>,
    /// Start in an earlier format, to rehearse `governance draft enable-format`.
    #[arg(long, default_value_t = FleetFormat::NEWEST.into())]
    format: u8,
    /// The one-way delay of space links, in mission milliseconds.
    #[arg(long, default_value_t = 20)]
    link_delay_ms: u64,
    /// The probability that a space link loses a frame.
    #[arg(long, default_value_t = 0.0)]
    link_loss: f64,
    /// Carry the ground links in CCSDS TC and TM transfer frames, instead of the modem format.
    #[arg(long)]
    frames: bool,
    #[command(flatten)]
    addresses: AddressArguments,
    /// A directory or s3://BUCKET/PREFIX for old entries, with an archive per validator below it. {center} stands for the
    /// center's number. Without it, the validators' disks keep every entry.
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// Accept that a deployment's disks fill, and that with --no-wan the loss of a center loses its entries unless you run
    /// `orbital store backup`.
    #[arg(long, conflicts_with = "archive")]
    no_archive: bool,
    /// Derive every key from this text, for reproducible tests. Anyone who knows it has every key.
    #[arg(long, value_name = "TEXT")]
    insecure_key_seed: Option<String>,
    /// The Unix time of mission time zero, in milliseconds [default: now].
    #[arg(long)]
    mission_start_unix_ms: Option<u64>,
    /// The same in UTC, as in 2031-05-04T12:00:00Z.
    #[arg(long, value_name = "UTC", value_parser = parse_timestamp, conflicts_with = "mission_start_unix_ms")]
    mission_start: Option<jiff::Timestamp>,
    #[command(flatten)]
    planner: PlannerArguments,
}

fn parse_principal(text: &str) -> Result<(String, Vec<Role>), String> {
    let (name, roles) = text.split_once('=').ok_or("expected NAME=ROLE,ROLE")?;
    let roles: Result<_, _> = roles.split(',').map(parse_role).collect();
    Ok((name.to_owned(), roles.map_err(|error| error.to_string())?))
}

pub fn initialize_cluster(directory: &Path, arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments { satellite_count, center_count, speed, no_wan, .. } = arguments;
    let addresses = &arguments.addresses;
    let mut hosts = addresses.hosts.iter().chain(addresses.placement.iter().map(|(_, host)| host));
    let has_remote_host = hosts.any(|host| !host.is_loopback());
    if arguments.archive.is_none() && !arguments.no_archive {
        anyhow::ensure!(
            !(no_wan && (has_remote_host || arguments.public_keys.is_some())),
            "with --no-wan no other center copies a log, so a destroyed center loses its root-final entries; pass --archive, \
             or --no-archive if backups cover that"
        );
        anyhow::ensure!(
            !(has_remote_host && arguments.public_keys.is_some()),
            "{DISK_GROWTH_MESSAGE}; pass --archive, or --no-archive if the disks suffice"
        );
    }
    let mut clock = ClockConfig::start_after(Duration::ZERO, speed);
    let mission_start_unix_ms = arguments.mission_start.map(|start| u64::try_from(start.as_millisecond()));
    let mission_start_unix_ms = mission_start_unix_ms.transpose().context("--mission-start is before 1970")?;
    let mission_start_unix_ms =
        mission_start_unix_ms.or(arguments.mission_start_unix_ms).filter(|&time_ms| time_ms > 0);
    clock.origin_unix_ms = mission_start_unix_ms.unwrap_or(clock.origin_unix_ms);
    let utc = UtcScale::new(clock.origin_unix_ms);
    let mut loader = arguments.name_options.create_fleet_loader(utc)?;
    let now = MissionClock::new(clock, 0).get_time();
    let (planner, predicted_plan) = arguments.planner.read_files(&mut loader, now, arguments.plan.is_none())?;
    let plan = match (&arguments.plan, predicted_plan) {
        (Some(path), _) => loader.read_plan(path)?,
        (None, Some(plan)) => plan,
        (None, None) => generate_plan(&arguments)?,
    };
    if arguments.plan.is_some() || planner.is_some() {
        let satellites = Vec::from_iter((1..=satellite_count).map(NodeId));
        let centers = Vec::from_iter((NodeId::FIRST_CENTER.0..).take(center_count.into()).map(NodeId));
        plan.check_usability(&satellites, &centers, !no_wan, now)
            .map_err(|error| anyhow::Error::msg(error.format_message(utc)))?;
        if let Some(overlap) = crate::commands::plan::update::describe_overlap(&plan, &plan, utc) {
            eprintln!("warning: {overlap}");
        }
    }
    let plan_hours = plan.get_last_end().unwrap_or_default().to_fractional_seconds() / 3600.0;
    let mut options = ClusterOptions {
        actual: arguments.actual.as_deref().map(|path| loader.read_plan(path)).transpose()?,
        link: LinkConditions { delay_ms: arguments.link_delay_ms, loss: arguments.link_loss, bit_error_rate: 0.0 },
        has_frames: arguments.frames,
        planner,
        speed,
        hosts: arguments.addresses.hosts,
        placements: arguments.addresses.placement,
        first_port: arguments.addresses.first_port,
        public_key_directory: arguments.public_keys,
        archive: arguments.archive,
        ..ClusterOptions::new(satellite_count, center_count, plan, !no_wan)
    };
    for number in 1..=arguments.submitter_count {
        options.spec.add_principal(format!("submitter-{number}"), vec![Role::Submitter]);
    }
    // With --public-keys, every further default principal would need a key file.
    if options.public_key_directory.is_none() {
        options.spec.add_principal("planner".to_owned(), vec![Role::Planner]);
    }
    if !arguments.principal.is_empty() {
        options.spec.principals = arguments.principal;
    }
    // The example APID of a test fleet may mean anything to real flight software.
    if options.public_key_directory.is_some() || !arguments.routine_apid.is_empty() {
        let create_rule = |apid| RoutineRule { apid, offset: 0, pattern: Vec::new() };
        options.spec.hazard_table.routine = arguments.routine_apid.into_iter().map(create_rule).collect();
    }
    options.spec.finality = arguments.finality.unwrap_or(FinalityMode::FOR_NEW_FLEETS);
    options.spec.format = arguments.format.try_into()?;
    if arguments.finality.is_some_and(|finality| finality != options.spec.get_finality()) {
        eprintln!("warning: witness votes need a WAN, two centers and format 4; this fleet runs in two phases");
    }
    if !arguments.dictionary.is_empty() {
        (options.spec.dictionary, options.dictionary) =
            Some(crate::commands::input::read_dictionary(&arguments.dictionary)?).unzip();
    }
    options.spec.governance_key_count = arguments.governor_count;
    options.spec.governance_threshold = arguments.governance_threshold;
    options.spec.mission_start_unix_ms = clock.origin_unix_ms;
    if let Some(text) = arguments.insecure_key_seed {
        options.key_seed = orbital_cluster::derive_insecure_key_seed(&text);
    }
    let cluster = create_cluster(directory, &options)?;
    println!("Created {} nodes in {}.", cluster.get_process_ids().len(), directory.display());
    println!(
        "The contact plan covers {:.1} mission days: {:.1} hours at speed {speed}.",
        plan_hours / 24.0,
        plan_hours / speed
    );
    if options.planner.is_some() {
        println!(
            "The planner service continues it, and rereads the files in {}.",
            cluster.get_planning_directory().display()
        );
    }
    println!("Client profile: {}", cluster.get_profile_path(&options.spec.principals[0].0).display());
    if options.public_key_directory.is_some() {
        let fingerprint = orbital_config::read_genesis(&cluster.get_genesis_path())?.compute_hash();
        println!(
            "Copy the directory to each host, and run there: orbital host install DIRECTORY --fingerprint {fingerprint}"
        );
    }
    report_archive(&cluster, &options);
    println!("Start it with: orbital cluster up --directory {}", directory.display());
    Ok(())
}

/// States what the operator must still do, so that old entries leave the disks.
fn report_archive(cluster: &Cluster, options: &ClusterOptions) {
    let is_remote = |id| cluster.get_address(id).is_ok_and(|address| !address.ip().is_loopback());
    let has_remote_node = cluster.get_process_ids().into_iter().any(is_remote);
    match &options.archive {
        None if has_remote_node || options.public_key_directory.is_some() => {
            eprintln!("warning: {DISK_GROWTH_MESSAGE}")
        }
        Some(location) if location.contains("://") => {
            println!("Each validator needs S3 credentials that write its own archive, and read those of its center.")
        }
        Some(_) if has_remote_node => {
            println!("Mount the center's archives on each validator, and run `orbital store init` for its own.")
        }
        _ => {}
    }
}

#[cfg(feature = "harness")]
fn generate_plan(arguments: &InitArguments) -> anyhow::Result<ContactPlan> {
    use orbital_scenario::FleetSize;
    use orbital_scenario::generator::{GeneratorOptions, PlanShape, generate_scenario};
    let options = GeneratorOptions {
        shape: PlanShape::Random,
        fleet: FleetSize { satellite_count: arguments.satellite_count, center_count: arguments.center_count },
        duration_s: f64::from(arguments.plan_days) * 86_400.0,
        command_count: 0,
        has_wan: !arguments.no_wan,
        seed: 1,
    };
    Ok(generate_scenario(&options).map_err(anyhow::Error::msg)?.plan)
}

#[cfg(not(feature = "harness"))]
fn generate_plan(_: &InitArguments) -> anyhow::Result<ContactPlan> {
    anyhow::bail!("--plan is required: this build has no test harness, which generates the default plan")
}
