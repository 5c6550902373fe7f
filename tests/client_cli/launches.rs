//! Launches, new keys and retirements of satellites, of which some never answer.

use super::{TestCluster, get_error, get_stdout};
use serde_json::Value;
use std::time::Duration;

impl TestCluster {
    /// Starts satellites 1 to 4 of genesis, and satellite 10001. The plan of the launch also has 6 and 7, which never run.
    fn start_before_launch(format: u8) -> Self {
        let cluster = Self::create_cluster();
        std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
        get_stdout(cluster.run_orbital(&format!(
            "cluster init --format {format} --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 60"
        )));
        let format_contacts = |satellite| {
            format!("a contact +0 +900000 1001 {satellite} 2000\na contact +0 +900000 {satellite} 1001 2000\n")
        };
        cluster.write_file("launch.ionrc", [1, 2, 3, 4, 6, 7, 10001].map(format_contacts).concat());
        cluster.write_file("cluster/actual.ionrc", [1, 2, 3, 4, 10001].map(format_contacts).concat());
        get_stdout(cluster.run_orbital("cluster add 10001"));
        for name in ["6", "7", "absent"] {
            get_stdout(cluster.run_orbital(&format!("key generate {name}.key")));
        }
        get_stdout(cluster.run_orbital("cluster up"));
        cluster
    }

    fn apply_operation(&self, file: &str, actions: &[&str]) {
        for action in actions {
            get_stdout(self.run_client(&format!("governance draft {file} {action}")));
        }
        self.draft_and_sign(file, &[]);
        get_stdout(self.run_client(&format!("governance submit {file} --wait")));
    }

    fn list_satellite_fields(&self, field: &str) -> Value {
        let satellites = self.run_json("governance satellites")["satellites"].take();
        satellites.as_array().unwrap().iter().map(|satellite| satellite[field].clone()).collect()
    }

    #[track_caller]
    fn wait_for_satellite_fields(&self, field: &str, expected: Value) {
        let has_fields = || self.list_satellite_fields(field) == expected;
        assert!(
            orbital_cluster::wait_until(Duration::from_secs(240), has_fields),
            "{}",
            self.list_satellite_fields(field)
        );
    }

    fn execute_burn(&self, satellite: u16) -> String {
        let id = self.approve_new_command(&format!("--satellite {satellite} --apid 0x100 --data 01"));
        self.wait_for_status(&id, |status| status["stage"] == "executed");
        id
    }
}

const LAUNCH: [&str; 4] = [
    "set-satellite 10001 cluster/satellite-10001/secret.key.pub",
    "set-satellite 6 6.key.pub",
    "set-satellite 7 7.key.pub",
    "set-contact-plan launch.ionrc",
];

#[test]
fn command_new_satellite_before_it_votes_and_keep_quorum_beside_silent_ones() {
    let cluster = TestCluster::start_before_launch(4);
    cluster.apply_operation("launch.json", &LAUNCH);
    cluster.run_json("command issue --satellite 10001 --apid 16 --data 01 --wait");
    let burn = cluster.execute_burn(10001);
    let prove_history = || cluster.run_client("command history --satellite 10001 --proof history.json --json");
    let has_burn = || {
        let output = prove_history();
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&burn)
    };
    assert!(orbital_cluster::wait_until(Duration::from_secs(240), has_burn), "{:?}", prove_history());
    assert_eq!(cluster.run_json("governance satellites")["satellites"][5]["membership"], "candidate");

    // The admission waits for the silent satellites only while they are registered.
    cluster.apply_operation("retirement.json", &["retire-satellite 6", "retire-satellite 7"]);
    cluster.wait_for_satellite_fields("membership", Value::from(["voter"; 5]));
    let drafted = cluster.run_json("governance draft pending.json set-satellite 1 absent.key.pub");
    assert_eq!(drafted["operation"]["actions"][1]["action"], "require-proven-key", "{drafted}");
    cluster.apply_operation("key.json", &["set-satellite 1 absent.key.pub --allow-unproven-key"]);
    assert_eq!(cluster.list_satellite_fields("membership")[0], "rekeying");
    // The quorum of 4 now needs the new satellite, and the one whose key is not on board.
    get_stdout(cluster.run_orbital("cluster remove 2"));
    cluster.execute_burn(10001);
    get_stdout(cluster.run_orbital("verify history.json --genesis cluster/genesis.json"));
}

#[test]
fn refuse_launch_that_could_lose_quorum_in_format_3() {
    let cluster = TestCluster::start_before_launch(3);
    cluster.wait_for_satellite_fields("state", Value::from(["responsive"; 4]));
    get_stdout(cluster.run_client("governance draft launch.json set-satellite 6 6.key.pub"));
    let error = get_error(cluster.run_client("governance draft launch.json set-satellite 7 7.key.pub"));
    assert!(error.contains("would lose the quorum: 5 of 6"), "{error}");

    cluster.draft_and_sign("launch.json", &[]);
    cluster.draft_and_sign("second.json", &["set-satellite 7 7.key.pub"]);
    get_stdout(cluster.run_client("governance submit launch.json --wait"));
    assert!(get_error(cluster.run_client("governance submit second.json")).contains("would lose the quorum"));
}
