//! The client subcommands and `orbital workload`, as a user runs them, against real processes.

mod age;
mod campaigns;
mod command_flood;
mod commands;
mod conflicts;
mod entries;
mod explanations;
mod forecasts;
mod forwarding;
mod governance;
mod governance_preconditions;
mod governance_waits;
mod groups;
mod history;
mod history_timing;
mod launches;
mod mission_gate;
mod mission_gate_output;
mod plan_updates;
mod planner_service;
mod receipts;
mod telemetry;
mod workloads;

use serde_json::Value;
use std::path::Path;
use std::process::{Command, Output};
use tempfile::TempDir;

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command =
        Command::new(std::env::var("ORBITAL_TEST_BINARY").unwrap_or(env!("CARGO_BIN_EXE_orbital").into()));
    command
        .current_dir(directory)
        .env_remove("ORBITAL_PROFILE")
        .env_remove("ORBITAL_CLUSTER")
        .args(arguments.split(' '));
    command
}

fn get_stdout(output: Output) -> String {
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    stdout
}

fn get_error(output: Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

/// One center and four satellites that are always in contact with it, at 60 times wall time.
struct TestCluster {
    directory: TempDir,
}

impl TestCluster {
    fn create_cluster() -> Self {
        let format_contacts = |satellite| {
            format!("a contact +0 +900000 1001 {satellite} 2000\na contact +0 +900000 {satellite} 1001 2000\n")
        };
        Self::create_cluster_with_plan((1..=4).map(format_contacts).collect())
    }

    fn create_cluster_with_plan(plan: String) -> Self {
        let cluster = Self { directory: tempfile::tempdir().unwrap() };
        cluster.write_file("plan.ionrc", plan);
        get_stdout(cluster.run_orbital(
            "cluster init --finality witness --satellite-count 4 --center-count 1 --submitter-count 4 --plan plan.ionrc --speed 60",
        ));
        cluster
    }

    /// Four satellites, each of which meets one of the centers for 8 minutes every 40, at 1,200 times wall time.
    fn create_with_passes(center_count: u16) -> Self {
        let cluster = Self { directory: tempfile::tempdir().unwrap() };
        let format_pass = |slot: u32| {
            let satellite = 1 + slot % 4;
            let center = 1001 + slot / 4 % u32::from(center_count);
            let period = format!("+{} +{}", 600 * slot, 600 * slot + 480);
            format!("a contact {period} {center} {satellite} 2000\na contact {period} {satellite} {center} 2000\n")
        };
        cluster.write_file("plan.ionrc", (0..2_000).map(format_pass).collect::<String>());
        get_stdout(cluster.run_orbital(&format!(
            "cluster init --finality witness --satellite-count 4 --center-count {center_count} --plan plan.ionrc --speed 1200"
        )));
        cluster
    }

    fn start_cluster(selectors: &str) -> Self {
        let cluster = Self::create_cluster();
        get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
        cluster
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    fn run_orbital(&self, arguments: &str) -> Output {
        create_command(self.directory.path(), arguments).output().unwrap()
    }

    /// Runs a client subcommand with a timeout that a busy machine meets.
    fn run_client(&self, arguments: &str) -> Output {
        self.run_orbital(&format!("{arguments} --timeout 120s"))
    }

    fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&get_stdout(self.run_client(&format!("{arguments} --json")))).unwrap()
    }

    /// Runs `task` with a Rust client of the first operator.
    fn run_operator<T>(&self, task: impl AsyncFnOnce(&orbital_client::Client) -> T) -> T {
        let path = self.directory.path().join("cluster/clients/operator-1/profile.toml");
        let profile = orbital_config::ConfigFile::read_file(&path).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { task(&orbital_client::Client::from_profile(&profile).unwrap()).await })
    }

    /// Issues a command with `options`, approves it, and returns its identifier.
    fn approve_new_command(&self, options: &str) -> String {
        let id = self.run_json(&format!("command issue {options}"))["id"].as_str().unwrap().to_owned();
        self.run_json(&format!("command approve {id} --as operator-2 --allow-conflicts"));
        id
    }

    #[track_caller]
    fn wait_for_status(&self, id: &str, is_expected: impl Fn(&Value) -> bool) -> Value {
        let start = std::time::Instant::now();
        loop {
            let status = self.run_json(&format!("command status {id}"));
            if is_expected(&status) {
                return status;
            }
            assert!(status["is_terminal"] == false && start.elapsed().as_secs() < 300, "{status:#}");
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.run_orbital("cluster down");
    }
}

const ALL_NODES: &str = "validator,gateway,satellite,emulator";
