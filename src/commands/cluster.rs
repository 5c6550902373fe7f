//! `orbital cluster`: creates, starts, inspects and stops a cluster directory.

use anyhow::{Context, bail, ensure};
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, START_TIMEOUT, create_cluster, wait_until};
use orbital_config::{LinkConditions, read_contact_plan};
use orbital_protocol::{Hash, MAX_CENTER_COUNT, Role, RoutineRule};
use orbital_scenario::FleetSize;
use orbital_scenario::generator::{GeneratorOptions, PlanShape, generate_scenario};
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

const STOP_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Create, start, inspect and stop a cluster of nodes.
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster directory.
    #[arg(long, global = true, env = "ORBITAL_CLUSTER", default_value = "cluster")]
    directory: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a genesis, keys, client profiles and a configuration for every node.
    Init(Box<InitArguments>),
    /// Start the nodes in the background, and return once they accept connections.
    Up(UpArguments),
    /// Show every node. Exits nonzero unless the cluster is up and no node has exited.
    Status {
        #[arg(long)]
        json: bool,
    },
    /// Stop the nodes. Their data stays.
    Down,
}

#[derive(clap::Args)]
struct InitArguments {
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u16).range(1..=1000))]
    satellite_count: u16,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=MAX_CENTER_COUNT as i64))]
    center_count: u16,
    /// The number of principals, named submitter-1 and so on, that may log telemetry.
    #[arg(long, default_value_t = 1)]
    submitter_count: u16,
    /// A principal, as in alice=operator,approver. Repeatable. Replaces the default principals operator-1, operator-2,
    /// auditor, relay and the submitters.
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
    /// The contact plan that the nodes are told [default: random passes every 1.5 to 6 hours].
    #[arg(long)]
    plan: Option<PathBuf>,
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
    /// The one-way delay of space links, in mission milliseconds.
    #[arg(long, default_value_t = 20)]
    link_delay_ms: u64,
    /// The probability that a space link loses a frame.
    #[arg(long, default_value_t = 0.0)]
    link_loss: f64,
    /// The machines over which the nodes are spread, in turn.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1", value_parser = resolve_host)]
    hosts: Vec<IpAddr>,
    /// Put matching nodes on one machine, as in satellite=10.0.0.9 or validator-1001-3=alpha. Repeatable.
    #[arg(long, value_name = "SELECTOR=HOST", value_parser = parse_placement)]
    placement: Vec<(String, IpAddr)>,
    /// Use consecutive ports from this one [default: ports that are free on this machine].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: Option<u16>,
    /// Derive every key from this text, for reproducible tests. Anyone who knows it has every key.
    #[arg(long, value_name = "TEXT")]
    insecure_key_seed: Option<String>,
    /// The Unix time of mission time zero, in milliseconds [default: now].
    #[arg(long)]
    mission_start_unix_ms: Option<u64>,
}

#[derive(clap::Args)]
struct UpArguments {
    /// Start only the nodes that match, such as validator, validator-1001 or satellite-7.
    #[arg(long, value_delimiter = ',', value_name = "SELECTOR")]
    only: Vec<String>,
    /// Start only the nodes of this machine, in a cluster that spans several.
    #[arg(long, value_parser = resolve_host)]
    host: Option<IpAddr>,
    /// Stay in the foreground, and stop the nodes on Ctrl-C.
    #[arg(long)]
    foreground: bool,
}

pub fn run_command(Arguments { directory, action }: Arguments) -> anyhow::Result<()> {
    let open_cluster = || {
        let context =
            || format!("{} is not a cluster directory; create one with `orbital cluster init`", directory.display());
        Cluster::open_directory(&directory).with_context(context)
    };
    match action {
        Action::Init(arguments) => initialize_cluster(&directory, *arguments),
        Action::Up(arguments) => start_cluster(open_cluster()?, &arguments),
        Action::Status { json } => print_status(&open_cluster()?, json),
        Action::Down => {
            let was_running = open_cluster()?.stop_service(STOP_TIMEOUT)?;
            println!("{}", if was_running { "The cluster is down." } else { "The cluster was not up." });
            Ok(())
        }
    }
}

fn resolve_host(name: &str) -> Result<IpAddr, String> {
    let addresses = (name, 0).to_socket_addrs().map_err(|error| format!("cannot resolve host `{name}`: {error}"))?;
    addresses
        .map(|address| address.ip())
        .min_by_key(IpAddr::is_ipv6)
        .ok_or_else(|| format!("host `{name}` has no address"))
}

fn parse_principal(text: &str) -> Result<(String, Vec<Role>), String> {
    let (name, roles) = text.split_once('=').ok_or("expected NAME=ROLE,ROLE")?;
    let parse_role = |role: &str| serde_json::from_value(role.into()).map_err(|error| error.to_string());
    Ok((name.to_owned(), roles.split(',').map(parse_role).collect::<Result<_, _>>()?))
}

fn parse_placement(text: &str) -> Result<(String, IpAddr), String> {
    let (selector, host) = text.split_once('=').ok_or("expected SELECTOR=HOST")?;
    Ok((selector.to_owned(), resolve_host(host)?))
}

fn initialize_cluster(directory: &std::path::Path, arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments { satellite_count, center_count, speed, no_wan, .. } = arguments;
    let generate_plan = || {
        let options = GeneratorOptions {
            shape: PlanShape::Random,
            fleet: FleetSize { satellite_count, center_count },
            duration_s: f64::from(arguments.plan_days) * 86_400.0,
            command_count: 0,
            has_wan: !no_wan,
            seed: 1,
        };
        Ok(generate_scenario(&options).plan)
    };
    let plan = arguments.plan.as_deref().map_or_else(generate_plan, read_contact_plan)?;
    let plan_hours = plan.get_last_end().unwrap_or_default().to_fractional_seconds() / 3600.0;
    let mut options = ClusterOptions {
        actual: arguments.actual.as_deref().map(read_contact_plan).transpose()?,
        link: LinkConditions { delay_ms: arguments.link_delay_ms, loss: arguments.link_loss, bit_error_rate: 0.0 },
        speed,
        hosts: arguments.hosts,
        placements: arguments.placement,
        first_port: arguments.first_port,
        public_key_directory: arguments.public_keys,
        ..ClusterOptions::new(satellite_count, center_count, plan, !no_wan)
    };
    for number in 1..=arguments.submitter_count {
        options.spec.add_principal(format!("submitter-{number}"), vec![Role::Submitter]);
    }
    if !arguments.principal.is_empty() {
        options.spec.principals = arguments.principal;
    }
    // The example APID of a test fleet may mean anything to real flight software.
    if options.public_key_directory.is_some() || !arguments.routine_apid.is_empty() {
        let create_rule = |apid| RoutineRule { apid, offset: 0, pattern: Vec::new() };
        options.spec.hazard_table.routine = arguments.routine_apid.into_iter().map(create_rule).collect();
    }
    options.spec.governance_key_count = arguments.governor_count;
    options.spec.governance_threshold = arguments.governance_threshold;
    options.spec.mission_start_unix_ms = arguments.mission_start_unix_ms.unwrap_or(0);
    if let Some(text) = arguments.insecure_key_seed {
        options.key_seed = Hash::compute(text.as_bytes()).0;
    }
    let cluster = create_cluster(directory, &options)?;
    println!("Created {} nodes in {}.", cluster.get_process_ids().len(), directory.display());
    println!(
        "The contact plan covers {:.1} mission days: {:.1} hours at speed {speed}.",
        plan_hours / 24.0,
        plan_hours / speed
    );
    println!("Client profile: {}", cluster.get_profile_path(&options.spec.principals[0].0).display());
    if options.public_key_directory.is_some() {
        println!("Each node and principal needs its own key as secret.key beside its configuration.");
    }
    println!("Start it with: orbital cluster up --directory {}", directory.display());
    Ok(())
}

fn select_processes(cluster: &Cluster, arguments: &UpArguments) -> anyhow::Result<Vec<ProcessId>> {
    let mut ids = cluster.get_process_ids();
    for selector in &arguments.only {
        ensure!(ids.iter().any(|id| id.matches_selector(selector)), "--only {selector} matches no node");
    }
    ids.retain(|&id| {
        let is_on_host =
            arguments.host.is_none_or(|host| cluster.get_address(id).is_ok_and(|address| address.ip() == host));
        is_on_host && (arguments.only.is_empty() || arguments.only.iter().any(|selector| id.matches_selector(selector)))
    });
    ensure!(!ids.is_empty(), "no selected node has the address of --host");
    Ok(ids)
}

fn start_cluster(mut cluster: Cluster, arguments: &UpArguments) -> anyhow::Result<()> {
    let ids = select_processes(&cluster, arguments)?;
    let executable = std::env::current_exe()?;
    let report_ready = || println!("{} nodes are up.", ids.len());
    if arguments.foreground {
        match cluster.run_service(&executable, &ids, report_ready)? {}
    }
    ensure!(cluster.read_service_state()?.is_none(), "the cluster is already up");
    let log_path = cluster.get_directory().join("supervisor.log");
    let log = File::create(&log_path).with_context(|| format!("cannot create {}", log_path.display()))?;
    let mut command = Command::new(executable);
    command.args(std::env::args_os().skip(1)).arg("--foreground").process_group(0);
    let mut supervisor = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()?;
    let is_ready = || cluster.read_service_state().is_ok_and(|state| state.is_some_and(|state| state.is_ready));
    wait_until(START_TIMEOUT * 2, || is_ready() || !matches!(supervisor.try_wait(), Ok(None)));
    if !is_ready() {
        supervisor.kill()?;
        bail!("{}", fs::read_to_string(&log_path)?.trim().trim_start_matches("error: "));
    }
    report_ready();
    Ok(())
}

#[derive(serde::Serialize)]
struct NodeStatus {
    name: ProcessId,
    address: SocketAddr,
    /// `running`, `exited` or `stopped` under this directory's supervisor; `reachable` if started by other means.
    state: &'static str,
    pid: Option<u32>,
}

fn print_status(cluster: &Cluster, json: bool) -> anyhow::Result<()> {
    let service = cluster.read_service_state()?;
    let mut nodes = Vec::new();
    for name in cluster.get_process_ids() {
        let address = cluster.get_address(name)?;
        let pid = service.as_ref().and_then(|service| service.running.get(&name).copied());
        let state = match &service {
            _ if pid.is_some() => "running",
            _ if name.get_center().is_some() && TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok() => {
                "reachable"
            }
            Some(service) if service.exited.contains(&name) => "exited",
            _ => "stopped",
        };
        nodes.push(NodeStatus { name, address, state, pid });
    }
    let mission_time_s = cluster.read_clock()?.get_time().to_fractional_seconds();
    if json {
        println!(
            "{:#}",
            serde_json::json!({ "is_up": service.is_some(), "mission_time_s": mission_time_s, "nodes": nodes })
        );
    } else {
        for NodeStatus { name, address, state, pid } in &nodes {
            println!(
                "{name:<18} {:<21} {state:<9} {}",
                address.to_string(),
                pid.map(|pid| pid.to_string()).unwrap_or_default()
            );
        }
        let running_count = nodes.iter().filter(|node| node.pid.is_some()).count();
        println!("{running_count} of {} nodes run at mission time {mission_time_s:.0} s.", nodes.len());
    }
    ensure!(service.is_some(), "the cluster is not up");
    match nodes.iter().find(|node| node.state == "exited") {
        Some(node) => bail!("{} has exited; see {}", node.name, cluster.get_log_path(node.name).display()),
        None => Ok(()),
    }
}
