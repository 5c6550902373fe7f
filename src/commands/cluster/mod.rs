//! `orbital cluster`: creates, starts, inspects and stops a cluster directory.

mod init;
mod membership;
mod planner_arguments;

use anyhow::{Context, bail, ensure};
use init::{InitArguments, initialize_cluster};
use orbital_cluster::{Cluster, ProcessId, START_TIMEOUT, wait_until};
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
    /// Write the files of a new center or satellite, and add its addresses to every configuration and profile.
    Add(membership::AddArguments),
    /// Stop a retired center or satellite, and remove its addresses. Its data stays.
    Remove { node: orbital_protocol::NodeId },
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
struct AddressArguments {
    /// The machines over which the nodes are spread, in turn.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1", value_parser = resolve_host)]
    hosts: Vec<IpAddr>,
    /// Put matching nodes on one machine, as in satellite=10.0.0.9 or validator-1001-3=alpha. Repeatable.
    #[arg(long, value_name = "SELECTOR=HOST", value_parser = parse_placement)]
    placement: Vec<(String, IpAddr)>,
    /// Use consecutive ports from this one [default: ports that are free on this machine].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    first_port: Option<u16>,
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
    // Both read and rewrite the manifest and every configuration.
    let changes_members = matches!(action, Action::Add(_) | Action::Remove { .. });
    let _lock = changes_members.then(|| std::fs::File::open(&directory).and_then(|file| file.lock().map(|()| file)));
    match action {
        Action::Init(arguments) => initialize_cluster(&directory, *arguments),
        Action::Add(arguments) => membership::add_node(open_cluster()?, arguments),
        Action::Remove { node } => Ok(open_cluster()?.remove_node(node)?),
        Action::Up(arguments) => start_cluster(open_cluster()?, &arguments),
        Action::Status { json } => print_status(&open_cluster()?, json),
        Action::Down => {
            let was_running = open_cluster()?.stop_service(STOP_TIMEOUT)?;
            println!("{}", if was_running { "The cluster is down." } else { "The cluster was not up." });
            Ok(())
        }
    }
}

fn parse_placement(text: &str) -> Result<(String, IpAddr), String> {
    let (selector, host) = text.split_once('=').ok_or("expected SELECTOR=HOST")?;
    Ok((selector.to_owned(), resolve_host(host)?))
}

fn resolve_host(name: &str) -> Result<IpAddr, String> {
    let addresses = (name, 0).to_socket_addrs().map_err(|error| format!("cannot resolve host `{name}`: {error}"))?;
    addresses
        .map(|address| address.ip())
        .min_by_key(IpAddr::is_ipv6)
        .ok_or_else(|| format!("host `{name}` has no address"))
}

fn is_selected(cluster: &Cluster, arguments: &UpArguments, id: ProcessId) -> bool {
    let is_on_host =
        arguments.host.is_none_or(|host| cluster.get_address(id).is_ok_and(|address| address.ip() == host));
    is_on_host && (arguments.only.is_empty() || arguments.only.iter().any(|selector| id.matches_selector(selector)))
}

fn select_processes(cluster: &Cluster, arguments: &UpArguments) -> anyhow::Result<Vec<ProcessId>> {
    let mut ids = cluster.get_process_ids();
    for selector in &arguments.only {
        ensure!(ids.iter().any(|id| id.matches_selector(selector)), "--only {selector} matches no node");
    }
    ids.retain(|&id| is_selected(cluster, arguments, id));
    ensure!(!ids.is_empty(), "no selected node has the address of --host");
    Ok(ids)
}

fn start_cluster(mut cluster: Cluster, arguments: &UpArguments) -> anyhow::Result<()> {
    let ids = select_processes(&cluster, arguments)?;
    let executable = std::env::current_exe()?;
    let report_ready = || println!("{} nodes are up.", ids.len());
    if arguments.foreground {
        match cluster.run_service(&executable, |cluster, id| is_selected(cluster, arguments, id), report_ready)? {}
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
