//! One satellite alternates between the image of release a96668e5 and the current one, in a fleet with format 3. All other
//! nodes are current.

use super::data::{CURRENT_BINARY, ReleasedData, get_released_binary};
use orbital_cluster::{ChildProcess, wait_until};
use std::process::Command;
use std::time::Duration;

const START_ARGUMENTS: &str = "satellite --config cluster/satellite-4/node.toml";
const SPEED: u64 = 600;
const TIMEOUT: Duration = Duration::from_secs(300);

struct MixedFleet {
    target: Option<ChildProcess>,
    data: ReleasedData,
    /// The execution logs of the target's earlier processes. Its flight software does not remember them.
    executions: String,
}

impl MixedFleet {
    /// The satellites are always in contact with the only center.
    fn start_fleet() -> Self {
        let data = ReleasedData::create_empty();
        let pairs = (1..=4).flat_map(|satellite| [format!("1001 {satellite}"), format!("{satellite} 1001")]);
        let plan: String = pairs.map(|pair| format!("a contact +0 +900000 {pair} 2000\n")).collect();
        std::fs::write(data.get_path("plan.ionrc"), plan).unwrap();
        data.run_orbital(&format!(
            "cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed {SPEED} --format 3"
        ));
        data.run_orbital("cluster up --only validator,gateway,emulator,satellite-1,satellite-2,satellite-3");
        let mut fleet = Self { target: None, data, executions: String::new() };
        fleet.start_target(&get_released_binary());
        fleet.wait_for_gate();
        fleet
    }

    fn start_target(&mut self, binary: &str) {
        self.stop_target();
        let mut command = self.data.create_binary_command(binary, START_ARGUMENTS);
        command.stderr(std::fs::File::create(self.data.get_path("target.log")).unwrap());
        self.target = Some(ChildProcess::spawn_command(command).unwrap());
        let read_log = || self.data.read_text("target.log");
        assert!(wait_until(TIMEOUT, || read_log().contains("started")), "{}", read_log());
    }

    fn stop_target(&mut self) {
        if self.target.take().is_some() {
            let name = "cluster/satellite-4/logs/executions.jsonl";
            self.executions += &self.data.read_text(name);
            std::fs::remove_file(self.data.get_path(name)).unwrap();
        }
    }

    fn has_found_old_disk(&self) -> bool {
        self.data.read_text("target.log").contains("the disk may be old")
    }

    fn run_client(&self, arguments: &str) -> serde_json::Value {
        self.data.run_json(&format!("command {arguments} --center 1001 --timeout 120s"))
    }

    /// Returns once the gate has met the gateway and decides commands. After a restore it may refuse this one.
    fn wait_for_gate(&self) {
        let report = self.run_client("issue --satellite 4 --apid 16 --data 01");
        let read_report = || self.run_client(&format!("status {}", report["id"].as_str().unwrap()));
        assert!(wait_until(TIMEOUT, || read_report()["is_terminal"] == true), "{}", read_report());
    }

    /// The tolerance outlasts the test, so only the gate's records and holds prevent a second run.
    fn schedule_burn(&self, hour_count: u64) -> String {
        let report = self.run_client(&format!(
            "issue --satellite 4 --apid 0x100 --data 01 --execute-at +{hour_count}h --tolerance 100h --valid-for 110h"
        ));
        let burn = report["id"].as_str().unwrap().to_owned();
        self.run_client(&format!("approve {burn} --as operator-2"));
        self.wait_for_stage(&burn, "accepted");
        burn
    }

    #[track_caller]
    fn wait_for_stage(&self, command: &str, stage: &str) {
        let read_report = || self.run_client(&format!("status {command}"));
        assert!(wait_until(TIMEOUT, || read_report()["stage"] == stage), "expected {stage}: {}", read_report());
    }

    fn count_executions(&mut self, command: &str) -> usize {
        self.stop_target();
        self.executions.matches(command).count()
    }
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn execute_burn_on_released_image_after_outage() {
    let mut fleet = MixedFleet::start_fleet();
    let burn = fleet.schedule_burn(6);
    fleet.stop_target();
    std::thread::sleep(Duration::from_secs(5400 / SPEED));
    fleet.start_target(&get_released_binary());
    fleet.wait_for_stage(&burn, "executed");
    assert_eq!(fleet.count_executions(&burn), 1);
}

/// The current image accepts a burn and the released one runs it. `disk-copy` is the disk from between the two.
fn execute_burn_after_fallback() -> (MixedFleet, String) {
    let mut fleet = MixedFleet::start_fleet();
    fleet.start_target(CURRENT_BINARY);
    fleet.wait_for_gate();
    let burn = fleet.schedule_burn(4);
    fleet.start_target(CURRENT_BINARY);
    assert!(!fleet.has_found_old_disk());

    fleet.stop_target();
    let [disk, disk_copy] = ["cluster/satellite-4/data", "disk-copy"].map(|name| fleet.data.get_path(name));
    assert!(Command::new("cp").arg("-r").args([&disk, &disk_copy]).status().unwrap().success());
    fleet.start_target(&get_released_binary());
    fleet.wait_for_stage(&burn, "executed");
    (fleet, burn)
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn execute_burn_once_across_fallback_restore_and_upgrade() {
    let (mut fleet, burn) = execute_burn_after_fallback();
    fleet.stop_target();
    let disk = fleet.data.get_path("cluster/satellite-4/data");
    std::fs::remove_dir_all(&disk).unwrap();
    std::fs::rename(fleet.data.get_path("disk-copy"), disk).unwrap();
    fleet.start_target(CURRENT_BINARY);
    assert!(fleet.has_found_old_disk());
    fleet.wait_for_gate();
    assert_eq!(fleet.count_executions(&burn), 1);
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn execute_burn_once_across_fallback_and_upgrade() {
    let (mut fleet, burn) = execute_burn_after_fallback();
    fleet.start_target(CURRENT_BINARY);
    assert!(!fleet.has_found_old_disk());
    fleet.wait_for_gate();
    assert_eq!(fleet.count_executions(&burn), 1);
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn cancel_burn_on_released_image_after_cancellation_of_large_campaign() {
    let mut fleet = MixedFleet::start_fleet();
    let burn = fleet.schedule_burn(90);
    // Without a quorum the campaign stays on the ground.
    fleet.data.run_orbital("cluster down");
    fleet.data.run_orbital("cluster up --only validator,gateway,emulator");
    let steps: String = (0..128).map(|index| format!("[[step]]\npacket = \"1100c0000001c0{index:02x}\"\n")).collect();
    let campaign = format!("name = \"load\"\nreason = \"test\"\nsatellites = [4]\nvalid_for = \"200h\"\n{steps}");
    std::fs::write(fleet.data.get_path("campaign.toml"), campaign).unwrap();
    let report = fleet.data.run_json("campaign issue campaign.toml --timeout 120s");
    for action in ["approve", "cancel"] {
        let id = report["id"].as_str().unwrap();
        fleet.data.run_orbital(&format!("campaign {action} {id} --as operator-2 --timeout 120s"));
    }
    // These cancellations take about two minutes on the link.
    for _ in 0..2 {
        fleet.wait_for_gate();
    }
    fleet.run_client(&format!("cancel {burn} --as operator-2"));
    fleet.wait_for_stage(&burn, "cancelled");
    assert_eq!(fleet.count_executions(&burn), 0);
}
