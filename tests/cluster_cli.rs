//! `orbital cluster` and simulated `orbital scenario` runs, through the binary.

use orbital_cluster::{Cluster, ServiceState, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);
const INIT: &str = "cluster init --satellite-count 4 --center-count 1 --plan-days 2 --finality witness";

/// A working directory, whose cluster is stopped also if the test fails.
struct Workspace(tempfile::TempDir);

impl Workspace {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.args(arguments.split_whitespace()).current_dir(&self.0).env_remove("ORBITAL_CLUSTER");
        command
    }

    /// Returns the standard output of a command that succeeds, or the standard error of one that fails.
    fn run_orbital(&self, arguments: &str) -> Result<String, String> {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    }

    fn read_service_state(&self) -> Option<ServiceState> {
        Cluster::open_directory(&self.0.path().join("cluster")).unwrap().read_service_state().unwrap()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let _ = self.run_orbital("cluster down");
    }
}

fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.try_into().unwrap()).unwrap(), signal).unwrap();
}

/// A zombie counts as gone: its parent may be an init process that never reaps.
fn are_processes_gone(state: &ServiceState) -> bool {
    state
        .running
        .values()
        .all(|pid| fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z ")))
}

#[test]
fn start_inspect_stop_and_restart_cluster() {
    let workspace = Workspace::new();
    assert!(workspace.run_orbital("cluster up").unwrap_err().contains("orbital cluster init"));
    workspace.run_orbital(INIT).unwrap();
    assert!(workspace.run_orbital(INIT).unwrap_err().contains("not empty"));
    assert!(workspace.run_orbital("cluster up --only satelite").unwrap_err().contains("matches no node"));
    assert_eq!(workspace.run_orbital("cluster up").unwrap(), "13 nodes are up.\n");
    assert!(workspace.run_orbital("cluster up").unwrap_err().contains("already up"));

    let status: serde_json::Value =
        serde_json::from_str(&workspace.run_orbital("cluster status --json").unwrap()).unwrap();
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "running"));
    let state = workspace.read_service_state().unwrap();
    send_signal(state.running[&"satellite-2".parse().unwrap()], Signal::KILL);
    assert!(wait_until(TIMEOUT, || workspace
        .run_orbital("cluster status")
        .is_err_and(|error| error.contains("satellite-2 has exited"))));

    workspace.run_orbital("cluster down").unwrap();
    assert!(are_processes_gone(&state));
    assert!(workspace.run_orbital("cluster status").unwrap_err().contains("not up"));
    assert_eq!(workspace.run_orbital("cluster up --only validator,gateway").unwrap(), "8 nodes are up.\n");
}

#[test]
fn leave_no_process_after_interrupt_or_kill() {
    let workspace = Workspace::new();
    workspace.run_orbital(INIT).unwrap();
    for signal in [Signal::INT, Signal::KILL] {
        let mut supervisor = workspace.create_command("cluster up --foreground").stdout(Stdio::null()).spawn().unwrap();
        assert!(wait_until(TIMEOUT, || workspace.read_service_state().is_some_and(|state| state.is_ready)));
        let state = workspace.read_service_state().unwrap();
        send_signal(state.running[&"gateway-1001".parse().unwrap()], Signal::STOP);
        send_signal(supervisor.id(), signal);
        assert!(!supervisor.wait().unwrap().success());
        assert!(wait_until(TIMEOUT, || are_processes_gone(&state)), "after {signal:?}");
    }
}

#[test]
fn run_cluster_whose_genesis_has_only_seen_public_keys() {
    let workspace = Workspace::new();
    let init = format!(
        "{INIT} --public-keys keys --principal alice=operator,approver --governor-count 1 --governance-threshold 1"
    );
    let satellites = (1..=4).map(|number| format!("satellite-{number}"));
    let nodes: Vec<_> = satellites
        .chain((1..=7).map(|number| format!("validator-1001-{number}")))
        .chain(["gateway-1001".into()])
        .collect();
    for name in nodes.iter().map(String::as_str).chain(["alice"]) {
        workspace.run_orbital(&format!("key generate keys/{name}.key")).unwrap();
    }
    assert!(workspace.run_orbital(&init).unwrap_err().contains("governor-1.pub"));
    workspace.run_orbital("key generate keys/governor-1.key").unwrap();
    workspace.run_orbital(&init).unwrap();
    let genesis = orbital_config::read_genesis(&workspace.0.path().join("cluster/genesis.json")).unwrap();
    assert_eq!(genesis.registry.hazard_table.routine, []);
    let message = workspace.run_orbital("satellite --config cluster/satellite-1/node.toml").unwrap_err();
    assert!(message.contains("names no flight software"), "{message}");
    for number in 1..=4 {
        let path = workspace.0.path().join(format!("cluster/satellite-{number}/node.toml"));
        let tables = "[stand_ins]\nflight_software = true\ncounter_directory = '../counters'\n";
        fs::write(&path, fs::read_to_string(&path).unwrap() + tables).unwrap();
    }
    assert!(workspace.run_orbital("cluster up").unwrap_err().contains("secret.key"));

    let install_key = |name: &str, directory: &Path| {
        let root = workspace.0.path();
        fs::rename(root.join(format!("keys/{name}.key")), root.join("cluster").join(directory).join("secret.key"))
            .unwrap();
    };
    nodes.iter().for_each(|name| install_key(name, Path::new(name)));
    install_key("alice", Path::new("clients/alice"));
    workspace.run_orbital("cluster up").unwrap();
    workspace.run_orbital("submit action hello --as alice --timeout 120s").unwrap();
}

#[test]
fn write_equal_reports_for_generated_scenario() {
    let workspace = Workspace::new();
    let generate =
        "scenario generate --satellite-count 4 --center-count 2 --days 4 --command-count 5 --output-directory input";
    workspace.run_orbital(generate).unwrap();
    let [first, second] = ["first.json", "second.json"].map(|name| {
        workspace
            .run_orbital(&format!(
                "scenario run input/scenario.toml --mode simulation --set finality=witness --report {name}"
            ))
            .unwrap();
        fs::read_to_string(workspace.0.path().join(name)).unwrap()
    });
    assert_eq!(first, second);
    let report: serde_json::Value = serde_json::from_str(&first).unwrap();
    assert_eq!(report["commands"][4]["status"], "executed");
    assert!(report["commands"][4]["root_final_s"].is_f64() && report["commands"][4]["accepted_s"].is_f64());
    assert!(report["pass_bytes"]["p99"].as_f64() > Some(0.0) && report["workload"].is_null());
}

#[test]
fn refuse_a_genesis_that_format_3_cannot_carry() {
    let error = Workspace::new().run_orbital(&format!("{INIT} --format 3 --submitter-count 20000")).unwrap_err();
    assert!(error.contains("format 3 carries at most 983040"), "{error}");
}

#[test]
fn require_a_second_copy_without_a_wan_and_share_the_scrub_rate_of_a_host() {
    use orbital_config::{ConfigFile, ValidatorConfig};
    let workspace = Workspace::new();
    let init =
        "cluster init --satellite-count 4 --center-count 2 --plan-days 2 --no-wan --hosts 192.0.2.1 --first-port 7000";
    let error = workspace.run_orbital(init).unwrap_err();
    assert!(error.contains("--no-archive"), "{error}");
    workspace.run_orbital(&format!("{init} --no-archive")).unwrap();
    let config = ValidatorConfig::read_file(&workspace.0.path().join("cluster/validator-1002-1/node.toml")).unwrap();
    assert_eq!(config.scrub_bytes_per_s.get(), 2 << 20);
}

#[test]
fn require_an_archive_for_a_deployment_with_a_wan() {
    let workspace = Workspace::new();
    let init = format!("{INIT} --hosts 192.0.2.1 --first-port 7000");
    let error = workspace.run_orbital(&format!("{init} --public-keys keys")).unwrap_err();
    assert!(error.contains("--no-archive"), "{error}");
    let error = workspace.run_orbital(&format!("{init} --public-keys keys --no-archive")).unwrap_err();
    assert!(error.contains("keys") && !error.contains("archive"), "{error}");
    workspace.run_orbital(&init).unwrap();
}

#[test]
fn set_up_an_archive_group_for_each_center() {
    use orbital_config::{ConfigFile, ValidatorConfig};
    let workspace = Workspace::new();
    let root = workspace.0.path().canonicalize().unwrap();
    let read_group = |path: &str| ValidatorConfig::read_file(&root.join(path).join("node.toml")).unwrap().archive_group;
    let error = workspace.run_orbital(&format!("{INIT} --archive nas:archive")).unwrap_err();
    assert!(error.contains("neither a directory"), "{error}");
    workspace.run_orbital(&format!("{INIT} --directory remote --archive s3://orbital-{{center}}/log/")).unwrap();
    let expected = (1..=7).map(|number| format!("s3://orbital-1001/log/validator-1001-{number}"));
    assert!(read_group("remote/validator-1001-3").iter().map(|location| location.to_str().unwrap()).eq(expected));

    workspace.run_orbital(&format!("{INIT} --archive archive")).unwrap();
    workspace.run_orbital("cluster add 1002").unwrap();
    assert_eq!(read_group("cluster/validator-1002-1")[6], root.join("archive/validator-1002-7"));
    workspace.run_orbital("cluster up --only validator-1001").unwrap();
    workspace.run_orbital("submit action archived").unwrap();
    let has_group = |number| root.join(format!("archive/validator-1001-{number}/epoch-0/group")).exists();
    assert!(wait_until(TIMEOUT, || (1..=7).all(has_group)));
}
