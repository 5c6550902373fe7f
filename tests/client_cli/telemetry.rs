//! `orbital telemetry verify`, and its proof.

use super::history::GENESIS;
use super::{TestCluster, get_error, get_stdout};
use serde_json::{Value, json};
use std::process::Output;

fn create_packet(number: u32) -> Vec<u8> {
    [&[0x08, 0x21][..], &(0xc000 | number as u16).to_be_bytes(), &[0, 3], &number.to_be_bytes()].concat()
}

fn parse_output(output: Output) -> (bool, Value) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{stderr}")))
}

#[test]
fn compare_capture_with_two_centers_online_and_offline() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let mut packets = Vec::from_iter((0..20_000).map(create_packet));
    cluster.write_file("whole.tlm", packets.concat());
    for (satellite, center, range) in [(3, 1001, 0..12_000), (2, 1001, 0..50), (3, 1002, 11_000..20_000)] {
        cluster.write_file("part.tlm", packets[range].concat());
        cluster.run_json(&format!("submit telemetry --satellite {satellite} --capture part.tlm --center {center}"));
    }
    let verify_online =
        |arguments: &str| cluster.run_client(&format!("telemetry verify --satellite 3 --from 0 {arguments}"));
    let verify_offline = |arguments: &str| cluster.run_orbital(&format!("verify {arguments} {GENESIS}"));
    let (is_success, report) = parse_output(verify_online("whole.tlm --proof open.proof --json"));
    assert!(is_success, "{report:#}");
    assert_eq!([&report["matching_count"], &report["unlogged_count"], &report["missing_count"]], [20_000, 0, 0]);
    assert!(get_stdout(verify_offline("open.proof")).contains("GAP: center 1002"));
    assert!(get_error(verify_offline("open.proof --capture whole.tlm")).contains("is valid, but"));

    for center in [1001, 1002] {
        cluster.run_json(&format!("submit action end --center {center}"));
    }
    packets.swap(15_000, 15_001);
    packets.insert(13_000, create_packet(99_999));
    packets.drain(11_500..11_600);
    packets[7][9] ^= 1;
    cluster.write_file("edited.tlm", packets.concat());
    let to_s = report["to_ms"].as_f64().unwrap() / 1e3;
    let (is_success, report) =
        parse_output(verify_online(&format!("edited.tlm --to {to_s} --proof closed.proof --json")));
    let counts = ["matching_count", "unlogged_count", "missing_count", "altered_count", "reordered_count"];
    assert_eq!((is_success, json!(counts.map(|name| &report[name]))), (false, json!([19_899, 2, 101, 1, 1])));
    assert!(get_error(verify_online("whole.tlm --proof whole.tlm")).contains("names the capture"));

    let validators = Vec::from_iter((1..=7).map(|number| format!("validator-1001-{number}")));
    get_stdout(cluster.run_orbital("cluster down"));
    let (is_success, mut verified) = parse_output(verify_offline("closed.proof --capture edited.tlm --json"));
    verified.as_object_mut().unwrap().remove("genesis_fingerprint").unwrap();
    assert_eq!((is_success, verified), (false, report));
    assert!(get_stdout(verify_offline("closed.proof --capture whole.tlm")).starts_with("match\n"));
    let text = String::from_utf8(verify_offline("closed.proof --capture edited.tlm").stdout).unwrap();
    for expected in
        ["ALTERED: packet 7, APID 33", "ADDED: packet 12900,", "MISSING: 100 before packet 11500", "REORDERED"]
    {
        assert!(text.contains(expected), "{text}");
    }
    let whole = std::fs::read(cluster.directory.path().join("whole.tlm")).unwrap();
    cluster.write_file("cut.tlm", [&whole[..], &whole[..8]].concat());
    assert!(get_error(verify_offline("closed.proof --capture cut.tlm")).contains("truncated_bytes 8"));
    cluster.write_file("padded.tlm", [&whole[..], &[0; 100]].concat());
    let output = verify_offline("closed.proof --capture padded.tlm");
    assert!(
        output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("100 bytes of the capture are fill")
    );

    get_stdout(cluster.run_orbital(&format!("cluster up --only {}", validators.join(","))));
    cluster.run_json("submit action ready");
    let output = cluster.run_orbital("telemetry verify whole.tlm --satellite 3 --from 0 --json");
    assert!(output.stdout.is_empty());
    assert!(get_error(output).contains("cannot read center 1002"));
}
