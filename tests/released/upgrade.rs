//! A fleet of release a96668e5 or 9ba1fb51 follows `docs/upgrade.md` under load, while its satellites execute burns.

use super::data::{CURRENT_BINARY, ReleasedData, get_released_binary};
use orbital_cluster::{ChildProcess, wait_until};
use orbital_protocol::{SOFTWARE_VERSION, create_telecommand_packet};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

pub const TIMEOUT: Duration = Duration::from_secs(300);
const SATELLITES: [u16; 4] = [1, 2, 3, 4];
pub const CENTERS: [u16; 2] = [1001, 1002];
const BURN: &str = "--apid 0x100 --data 01";
const DRAFT: &str = "governance draft format.json enable-format --timeout 120s";

pub struct Fleet {
    pub data: ReleasedData,
    released_binary: String,
    pub has_current_clients: AtomicBool,
}

impl Fleet {
    pub fn new(released_binary: String) -> Self {
        Self { data: ReleasedData::create_empty(), released_binary, has_current_clients: AtomicBool::new(false) }
    }

    pub fn run_client(&self, arguments: &str) -> String {
        let binary = if self.has_current_clients.load(SeqCst) { CURRENT_BINARY } else { &self.released_binary };
        self.data.try_binary(binary, arguments).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_client(&format!("{arguments} --timeout 120s --json"))).unwrap()
    }

    /// Kills the nodes whose names contain `pattern`, and starts them with `binary`.
    pub fn restart_nodes(&self, nodes: &mut BTreeMap<String, ChildProcess>, pattern: &str, binary: &str) {
        nodes.retain(|name, _| !name.contains(pattern));
        self.data.name_stand_ins();
        for entry in std::fs::read_dir(self.data.get_path("cluster")).unwrap().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            if !name.contains(pattern) || !entry.path().join("node.toml").exists() {
                continue;
            }
            let role = name.split('-').next().unwrap();
            let arguments = format!("{role} --config cluster/{name}/node.toml");
            let mut command = self.data.create_binary_command(binary, &arguments);
            command.stderr(File::options().create(true).append(true).open(entry.path().join("output.log")).unwrap());
            nodes.insert(name, ChildProcess::spawn_command(command).unwrap());
        }
    }

    /// Issues and approves a hazardous command through the center that `satellite` selects.
    pub fn approve_command(&self, satellite: u16, arguments: &str) -> String {
        let center = CENTERS[usize::from(satellite) % 2];
        let id = self.issue_command(satellite, &format!("{arguments} --center {center}"));
        self.run_json(&format!("command approve {id} --as operator-2 --center {center}"));
        id
    }

    fn issue_command(&self, satellite: u16, arguments: &str) -> String {
        let report = self.run_json(&format!("command issue --satellite {satellite} --valid-for 200h {arguments}"));
        report["id"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn wait_for_stage(&self, id: &str, stage: &str) {
        let read_report = || self.run_json(&format!("command status {id}"));
        assert!(wait_until(TIMEOUT, || read_report()["stage"] == stage), "expected {stage}: {}", read_report());
    }

    /// Executes one burn on each satellite, and returns their identifiers.
    pub fn execute_burns(&self) -> [String; 4] {
        let burns = SATELLITES.map(|satellite| self.approve_command(satellite, BURN));
        burns.iter().for_each(|burn| self.wait_for_stage(burn, "executed"));
        burns
    }

    /// Executes one burn on each satellite, and cancels another that is on board.
    fn execute_and_cancel_burns(&self, executed: &mut Vec<String>) {
        let burns = SATELLITES.map(|satellite| self.approve_command(satellite, &format!("{BURN} --execute-at +190h")));
        executed.extend(self.execute_burns());
        for burn in &burns {
            self.wait_for_stage(burn, "accepted");
            self.run_json(&format!("command cancel {burn}"));
        }
        burns.iter().for_each(|burn| self.wait_for_stage(burn, "cancelled"));
    }

    pub fn wait_for_version(&self, satellite: u16, version: u8) {
        let read_versions = || self.run_json("governance versions");
        let has_version = || read_versions()[usize::from(satellite) - 1]["version"] == version;
        assert!(wait_until(TIMEOUT, has_version), "{}", read_versions());
    }

    /// Drafts, signs and submits one action, and waits until it has taken effect.
    pub fn apply_action(&self, action: &str) {
        let _is_absent = std::fs::remove_file(self.data.get_path("operation.json"));
        self.run_client(&format!("governance draft operation.json {action} --timeout 120s"));
        for number in [1, 2] {
            let key = format!("cluster/governance/governor-{number}.key");
            self.run_client(&format!("governance sign operation.json --key {key} --genesis cluster/genesis.json"));
        }
        self.run_json("governance submit operation.json --wait");
    }

    fn enable_format(&self) {
        self.apply_action("enable-format");
        assert_eq!(self.run_json("governance registry")["extensions"]["format"], 5);
    }

    /// Returns every command that must have run.
    fn upgrade_nodes(&self, nodes: &mut BTreeMap<String, ChildProcess>, released_version: u8) -> Vec<String> {
        // These burns stay on board until their predecessors are approved, after the last step.
        let predecessors = SATELLITES.map(|satellite| self.issue_command(satellite, BURN));
        let approve_successor = |(satellite, id)| self.approve_command(satellite, &format!("{BURN} --after {id}"));
        let waiting_burns = Vec::from_iter(SATELLITES.into_iter().zip(&predecessors).map(approve_successor));
        waiting_burns.iter().for_each(|burn| self.wait_for_stage(burn, "accepted"));

        let mut executed = Vec::new();
        for center in CENTERS {
            self.restart_nodes(nodes, &center.to_string(), CURRENT_BINARY);
            self.execute_and_cancel_burns(&mut executed);
        }
        self.has_current_clients.store(true, SeqCst);
        let flight_image =
            std::env::var("ORBITAL_ARM_SATELLITE").expect("ORBITAL_ARM_SATELLITE names the satellite image");
        let mut flight_image = Some(std::fs::read(flight_image).unwrap());
        // Satellite 1 falls back once.
        for (satellite, is_current) in [(1, true), (2, true), (3, true), (1, false), (4, true), (1, true)] {
            let error = self.data.try_orbital(DRAFT).unwrap_err();
            assert!(error.contains("needs software version 6"), "{error}");
            let (binary, version) = if is_current {
                (CURRENT_BINARY, SOFTWARE_VERSION)
            } else {
                (&*self.released_binary, released_version)
            };
            // Only the first load is the real image, which takes many passes. The restart stands for the flight software's.
            let image = flight_image.take().unwrap_or_else(|| binary.repeat(100).into());
            std::fs::write(self.data.get_path("image.bin"), image).unwrap();
            let load = self.approve_command(satellite, "--image image.bin");
            self.wait_for_stage(&load, "executed");
            executed.push(load);
            self.restart_nodes(nodes, &format!("satellite-{satellite}"), binary);
            self.wait_for_version(satellite, version);
            self.execute_and_cancel_burns(&mut executed);
        }
        self.enable_format();
        self.execute_and_cancel_burns(&mut executed);

        for (predecessor, burn) in predecessors.iter().zip(&waiting_burns) {
            self.wait_for_stage(burn, "accepted");
            self.run_json(&format!("command approve {predecessor} --as operator-2"));
        }
        waiting_burns.iter().for_each(|burn| self.wait_for_stage(burn, "executed"));
        [executed, predecessors.into(), waiting_burns].concat()
    }
}

pub fn write_plan(data: &ReleasedData) {
    let format_pass = |slot: usize| {
        let satellite = SATELLITES[slot % 4];
        let center = CENTERS[slot / 4 % 2];
        let period = format!("+{} +{}", 150 * slot, 150 * slot + 140);
        format!("a contact {period} {center} {satellite} 2000\na contact {period} {satellite} {center} 2000\n")
    };
    std::fs::write(data.get_path("plan.ionrc"), String::from_iter((0..5_000).map(format_pass))).unwrap();
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY and ORBITAL_ARM_SATELLITE"]
fn upgrade_flying_fleet_from_format_3() {
    upgrade_flying_fleet(get_released_binary(), 4);
}

#[test]
#[ignore = "needs ORBITAL_FORMAT_4_BINARY and ORBITAL_ARM_SATELLITE"]
fn upgrade_flying_fleet_from_format_4() {
    let path = std::env::var("ORBITAL_FORMAT_4_BINARY").expect("ORBITAL_FORMAT_4_BINARY names the binary of 9ba1fb51");
    upgrade_flying_fleet(std::path::absolute(path).unwrap().to_str().unwrap().to_owned(), 5);
}

fn upgrade_flying_fleet(released_binary: String, released_version: u8) {
    let fleet = Fleet::new(released_binary);
    write_plan(&fleet.data);
    let packets = (0..4_000_u16).flat_map(|count| create_telecommand_packet(5, &count.to_be_bytes()).unwrap());
    std::fs::write(fleet.data.get_path("capture.bin"), Vec::from_iter(packets)).unwrap();
    fleet.run_client(
        "cluster init --satellite-count 4 --center-count 2 --submitter-count 1 --plan plan.ionrc --speed 480",
    );
    let mut nodes = BTreeMap::new();
    fleet.restart_nodes(&mut nodes, "", &fleet.released_binary);

    let mut receipts = Vec::new();
    let burns = std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| fleet.upgrade_nodes(&mut nodes, released_version));
        for center in CENTERS.into_iter().cycle().take_while(|_| !upgrade.is_finished()) {
            let arguments =
                format!("submit telemetry --satellite 1 --capture capture.bin --as submitter-1 --center {center}");
            receipts.push((center, fleet.run_json(&arguments)["submissions"][0].take()));
            std::thread::sleep(Duration::from_millis(100));
        }
        upgrade.join().unwrap()
    });

    let read_entry = |(center, receipt): &(u16, Value)| {
        let leaf_hash = receipt["first_leaf_hash"].as_str().unwrap();
        fleet.run_json(&format!(
            "get {} --leaf-hash {leaf_hash} --center {center} --wait --proof proof.json",
            receipt["index"]
        ))
    };
    // A lost entry would move every later one, so a sample with each center's last receipt suffices.
    let mut sample = receipts.rchunks(CENTERS.len()).step_by(16).flatten();
    assert!(receipts.len() > CENTERS.len());
    assert!(sample.all(|receipt| read_entry(receipt)["status"] == "root-final"));
    let executions = SATELLITES
        .map(|satellite| fleet.data.read_text(&format!("cluster/satellite-{satellite}/logs/executions.jsonl")));
    assert_eq!(executions.concat().matches("\"command\"").count(), burns.len(), "a cancelled burn has run");
    for burn in &burns {
        assert_eq!(executions.concat().matches(burn).count(), 1, "burn {burn}");
    }
    println!("burn_count {}, entry_count {}", burns.len(), 4_000 * receipts.len());
}
