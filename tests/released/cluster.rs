//! Every node role starts on the data that the release left at a kill, and finishes the work that was in flight.

use super::data::ReleasedData;
use orbital_cluster::{ChildProcess, PortReservation, wait_until};
use orbital_config::{ClockConfig, ConfigFile, get_unix_time};
use orbital_protocol::Hash;
use serde_json::Value;
use std::collections::BTreeMap;
use std::time::Duration;

const SPEED: u64 = 20;
/// Twenty minutes before the software load that satellite 3 has accepted is due.
const RESUME_TIME_MS: u64 = 38_800_000;
const TIMEOUT: Duration = Duration::from_secs(300);
const QUEUED_TELECOMMAND: &[u8] = b"\x10\x10\xc0\x00\x00\x00\x07";
/// The order that the mission gate of version 2 made of `QUEUED_TELECOMMAND`.
const QUEUED_COMMAND_ID: &str = "47f732f97357fc6facee494c462e579f46e0dd47f0503dbe6cf267e57f8d3cd7";
const QUEUED_TELEMETRY: &[u8] = b"\x08\x01\xc0\x00\x00\x00\x08";

/// Moves every address in the configuration files to a port that is free now.
fn assign_free_ports(data: &ReleasedData) {
    let mut manifest: toml::Table = data.read_text("cluster/cluster.toml").parse().unwrap();
    let mut reservation = PortReservation::default();
    let addresses: BTreeMap<_, _> = (manifest["processes"].as_table().unwrap().values())
        .map(|address| {
            (address.as_str().unwrap().to_owned(), format!("127.0.0.1:{}", reservation.allocate_port().unwrap()))
        })
        .collect();
    manifest["port_blocks"] = toml::Value::try_from(reservation.get_blocks()).unwrap();
    std::fs::write(data.get_path("cluster/cluster.toml"), manifest.to_string()).unwrap();
    let mut paths = vec![data.get_path("cluster/cluster.toml")];
    for (directory, name) in [("cluster", "node.toml"), ("cluster/clients", "profile.toml")] {
        let children = std::fs::read_dir(data.get_path(directory)).unwrap();
        paths.extend(children.map(|child| child.unwrap().path().join(name)).filter(|path| path.exists()));
    }
    for path in paths {
        let text = std::fs::read_to_string(&path).unwrap();
        let parts: Vec<_> = text.split('"').map(|part| addresses.get(part).map_or(part, String::as_str)).collect();
        std::fs::write(path, parts.join("\"")).unwrap();
    }
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Later versions may add fields.
fn has_released_fields(actual: &Value, released: &Value) -> bool {
    match (actual, released) {
        (_, Value::Object(fields)) => fields.iter().all(|(name, value)| has_released_fields(&actual[name], value)),
        (Value::Array(actual), Value::Array(released)) => {
            actual.len() == released.len()
                && actual.iter().zip(released).all(|pair| has_released_fields(pair.0, pair.1))
        }
        _ => actual == released,
    }
}

#[test]
fn continue_cluster_of_version_1_without_loss_or_repeat() {
    continue_cluster("1");
}

#[test]
fn continue_cluster_of_version_2_without_loss_or_repeat() {
    continue_cluster("2");
}

#[test]
fn continue_cluster_of_version_3_without_loss_or_repeat() {
    continue_cluster("3");
}

#[test]
fn continue_cluster_of_a96668e5_without_loss_or_repeat() {
    continue_cluster("3-a96668e5");
}

fn continue_cluster(version: &str) {
    let data = ReleasedData::unpack_archive(version);
    assign_free_ports(&data);
    ClockConfig::update_file(&data.get_path("cluster/clock.toml"), |clock| {
        clock.speed = SPEED as f64;
        clock.origin_unix_ms = get_unix_time().as_millis() as u64 - RESUME_TIME_MS / SPEED;
    })
    .unwrap();
    data.run_orbital("cluster up");
    // A satellite without a counter holds every command that was issued before its start.
    let has_started =
        |satellite| data.read_text(&format!("cluster/satellite-{satellite}/output.log")).contains("started");
    assert!(wait_until(TIMEOUT, || (1..=4).all(has_started)));
    let run_client = |arguments: &str| data.run_orbital(&format!("{arguments} --timeout 120s"));
    let read_log = |center, epoch| run_client(&format!("log --center {center} --epoch {epoch} --json"));
    for (center, epoch) in [(1001, 0), (1001, 1), (1002, 0)] {
        let expected = parse_lines(&data.read_text(&format!("expected/log-{center}-{epoch}.jsonl")));
        let actual = parse_lines(&read_log(center, epoch));
        assert!(!expected.is_empty() && actual.len() >= expected.len());
        for (actual, expected) in actual.iter().zip(&expected) {
            assert!(has_released_fields(&actual["leaf"], &expected["leaf"]), "{actual} was {expected}");
            assert!(expected["status"] != "root-final" || actual["status"] == "root-final", "{actual}");
        }
    }

    let get_id = |name: &str| data.read_text(&format!("commands/{name}"));
    let wait_for_stage = |name: &str, stage: &str| {
        let read_report = || data.run_json(&format!("command status {} --timeout 120s", get_id(name)));
        assert!(wait_until(TIMEOUT, || read_report()["stage"] == stage), "{name}: {}", read_report());
    };
    let gate_config = "version = 1\ntelemetry = [{ satellite = 1, input.udp = \"127.0.0.1:0\" }]";
    std::fs::write(data.get_path("gate.toml"), gate_config).unwrap();
    let _gate = ChildProcess::spawn_command(data.create_command("mission-gate --config gate.toml")).unwrap();
    run_client(&format!("command approve {} --as operator-2", get_id("unapproved")));
    run_client("governance submit unsubmitted-operation.json --as operator-2 --wait");
    // Satellite 4 was wiped once under the release. A satellite that lost its record now would be one further.
    let issued = data.run_json("command issue --satellite 4 --apid 16 --data 09 --as operator-2 --timeout 120s");
    std::fs::write(data.get_path("commands/new"), issued["id"].as_str().unwrap()).unwrap();

    // Only version 3 has counters that prove its disks current.
    // An order of version 1 has no time of issue, and counts from its approval.
    let held_names: &[&str] = match version {
        "1" => &["timed-load"],
        "2" => &["timed-load", "unapproved"],
        _ => &[],
    };
    for name in held_names {
        wait_for_stage(name, "held");
        for operator in ["operator-1", "operator-2"] {
            run_client(&format!("command confirm {} --as {operator}", get_id(name)));
        }
    }
    if version == "2" {
        std::fs::write(data.get_path("commands/queued"), QUEUED_COMMAND_ID).unwrap();
        wait_for_stage("queued", "held");
        run_client(&format!("command confirm {QUEUED_COMMAND_ID} --as operator-2"));
    }
    let executed = ["routine", "burn", "second-burn", "unlogged-outcome", "unapproved", "timed-load", "new"];
    executed.iter().for_each(|name| wait_for_stage(name, "executed"));
    wait_for_stage("cancelled", "cancelled");
    let count_executions = |text: &str| -> usize {
        let read_executions =
            |satellite| data.read_text(&format!("cluster/satellite-{satellite}/logs/executions.jsonl"));
        (1..=4).map(|satellite| read_executions(satellite).matches(text).count()).sum()
    };
    assert_eq!(executed.map(|name| count_executions(&get_id(name))), [1; 7]);
    assert_eq!(count_executions(&get_id("cancelled")), 0);
    // This burn was on board and due with `timed-load`, and its cancellation still on the ground.
    if version == "3-a96668e5" {
        wait_for_stage("late-cancelled", "cancelled");
        assert_eq!(count_executions(&get_id("late-cancelled")), 0);
    }
    let [telecommand, telemetry] = [QUEUED_TELECOMMAND, QUEUED_TELEMETRY].map(|bytes| Hash::compute(bytes).to_string());
    assert!(wait_until(TIMEOUT, || count_executions(&telecommand) == 1));
    assert!(wait_until(TIMEOUT, || read_log(1001, 1).matches(&telemetry).count() == 1));
    for node in ["gateway-1001", "gateway-1002", "satellite-1", "satellite-2", "satellite-3", "satellite-4"] {
        let output = data.read_text(&format!("cluster/{node}/output.log"));
        assert!(!output.contains("discarded"), "{node}: {output}");
    }
}
