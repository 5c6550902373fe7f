//! A fleet of release 10e8ad4 follows `docs/upgrade.md` under load, while its satellites execute burns.

use super::data::{CURRENT_BINARY, ReleasedData, get_released_binary};
use orbital_cluster::{ChildProcess, wait_until};
use orbital_protocol::create_telecommand_packet;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

pub const TIMEOUT: Duration = Duration::from_secs(300);
const SATELLITES: [u16; 4] = [1, 2, 3, 4];
const CENTERS: [u16; 2] = [1001, 1002];

pub struct Fleet {
    pub data: ReleasedData,
    pub has_current_clients: AtomicBool,
}

impl Fleet {
    pub fn run_client(&self, arguments: &str) -> String {
        let binary = if self.has_current_clients.load(SeqCst) { CURRENT_BINARY.into() } else { get_released_binary() };
        self.data.try_binary(&binary, arguments).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_client(&format!("{arguments} --timeout 120s --json"))).unwrap()
    }

    /// Kills the nodes whose names contain `pattern`, and starts them with `binary`.
    pub fn restart_nodes(&self, nodes: &mut BTreeMap<String, ChildProcess>, pattern: &str, binary: &str) {
        nodes.retain(|name, _| !name.contains(pattern));
        for entry in std::fs::read_dir(self.data.get_path("cluster")).unwrap().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            if !name.contains(pattern) || !entry.path().join("node.toml").exists() {
                continue;
            }
            let role = name.split('-').next().unwrap();
            let arguments = format!("{role} --config cluster/{name}/node.toml");
            if role == "satellite" && binary == CURRENT_BINARY {
                std::fs::create_dir_all(self.data.get_path("cluster/counters")).unwrap();
                File::options()
                    .create(true)
                    .append(true)
                    .open(self.data.get_path("cluster/counters").join(&name))
                    .unwrap();
                self.data.run_orbital(&format!("{arguments} --initialize-counter"));
            }
            let mut command = self.data.create_binary_command(binary, &arguments);
            command.stderr(File::options().create(true).append(true).open(entry.path().join("output.log")).unwrap());
            nodes.insert(name, ChildProcess::spawn_command(command).unwrap());
        }
    }

    /// Executes one burn on each satellite, and returns their identifiers.
    pub fn execute_burns(&self) -> [String; 4] {
        let burns = SATELLITES.map(|satellite| {
            let center = CENTERS[usize::from(satellite) % 2];
            let report = self
                .run_json(&format!("command issue --satellite {satellite} --apid 0x100 --data 01 --center {center}"));
            let burn = report["id"].as_str().unwrap().to_owned();
            self.run_json(&format!("command approve {burn} --as operator-2 --center {center}"));
            (burn, center)
        });
        burns.map(|(burn, center)| {
            let read_report = || self.run_json(&format!("command status {burn} --center {center}"));
            assert!(wait_until(TIMEOUT, || read_report()["stage"] == "executed"), "{}", read_report());
            burn
        })
    }

    fn wait_for_version(&self, satellite: u16, version: u8) {
        let read_versions = || self.run_json("governance versions");
        let has_version = || read_versions()[usize::from(satellite) - 1]["version"] == version;
        assert!(wait_until(TIMEOUT, has_version), "{}", read_versions());
    }

    fn upgrade_nodes(&self, nodes: &mut BTreeMap<String, ChildProcess>) -> Vec<String> {
        const DRAFT: &str = "governance draft witness.json enable-witness-votes --timeout 120s";
        let mut burns = Vec::from(self.execute_burns());
        for center in CENTERS {
            self.restart_nodes(nodes, &center.to_string(), CURRENT_BINARY);
            burns.extend(self.execute_burns());
        }
        self.has_current_clients.store(true, SeqCst);
        // Satellite 1 falls back once.
        for (satellite, is_current) in [(1, true), (2, true), (3, true), (1, false), (4, true), (1, true)] {
            let version = if is_current { orbital_protocol::SOFTWARE_VERSION } else { 2 };
            let error = self.data.try_orbital(DRAFT).unwrap_err();
            assert!(error.contains("need software version 3"), "{error}");
            let binary = if is_current { CURRENT_BINARY.into() } else { get_released_binary() };
            self.restart_nodes(nodes, &format!("satellite-{satellite}"), &binary);
            self.wait_for_version(satellite, version);
            burns.extend(self.execute_burns());
        }
        self.run_client(DRAFT);
        for number in [1, 2] {
            let key = format!("cluster/governance/governor-{number}.key");
            self.run_client(&format!("governance sign witness.json --key {key} --genesis cluster/genesis.json"));
        }
        self.run_json("governance submit witness.json --wait");
        burns.extend(self.execute_burns());
        burns
    }
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn upgrade_flying_fleet_to_witness_votes() {
    let fleet = Fleet { data: ReleasedData::create_empty(), has_current_clients: AtomicBool::new(false) };
    let format_pass = |slot: usize| {
        let satellite = SATELLITES[slot % 4];
        let center = CENTERS[slot / 4 % 2];
        let period = format!("+{} +{}", 150 * slot, 150 * slot + 140);
        format!("a contact {period} {center} {satellite} 2000\na contact {period} {satellite} {center} 2000\n")
    };
    std::fs::write(fleet.data.get_path("plan.ionrc"), String::from_iter((0..2_000).map(format_pass))).unwrap();
    let packets = (0..4_000_u16).flat_map(|count| create_telecommand_packet(5, &count.to_be_bytes()).unwrap());
    std::fs::write(fleet.data.get_path("capture.bin"), Vec::from_iter(packets)).unwrap();
    fleet.run_client(
        "cluster init --satellite-count 4 --center-count 2 --submitter-count 1 --plan plan.ionrc --speed 240",
    );
    let mut nodes = BTreeMap::new();
    fleet.restart_nodes(&mut nodes, "", &get_released_binary());

    let mut receipts = Vec::new();
    let burns = std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| fleet.upgrade_nodes(&mut nodes));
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
    assert!(sample.all(|receipt| read_entry(receipt)["status"] == "root-final"));
    let has_witnessed_proof = || {
        read_entry(&(CENTERS[0], fleet.run_json("submit action witnessed")["submissions"][0].take()));
        fleet.data.read_text("proof.json").contains("\"phase\": \"witness\"")
    };
    assert!(wait_until(TIMEOUT, has_witnessed_proof));
    let executions = SATELLITES
        .map(|satellite| fleet.data.read_text(&format!("cluster/satellite-{satellite}/logs/executions.jsonl")));
    for burn in &burns {
        assert_eq!(executions.concat().matches(burn).count(), 1, "burn {burn}");
    }
    println!("burn_count {}, entry_count {}", burns.len(), 4_000 * receipts.len());
}

/// The documented order has the centers first; see `journal/bug-client-before-center.md`.
#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn tell_current_client_to_upgrade_released_center() {
    let error = format!("{:?}", submit_entry_at_released_center().unwrap_err());
    assert!(error.contains("upgrade the center before its clients") && !error.contains("no receipt within"), "{error}");
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
#[should_panic(expected = "the released center has logged nothing")]
fn log_entry_of_current_client_at_released_center() {
    let result = submit_entry_at_released_center();
    assert!(result.is_ok(), "the released center has logged nothing: {result:?}");
}

fn submit_entry_at_released_center() -> Result<String, String> {
    let fleet = Fleet { data: ReleasedData::create_empty(), has_current_clients: false.into() };
    fleet.run_client("cluster init --satellite-count 4 --center-count 1");
    let mut nodes = BTreeMap::new();
    fleet.restart_nodes(&mut nodes, "validator", &get_released_binary());
    fleet.run_json("submit action released");
    fleet.data.try_orbital("submit action current --as operator-2 --timeout 2min")
}
