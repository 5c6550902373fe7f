//! `orbital plan inspect` and `orbital telemetry inspect`.

use serde_json::{Value, json};
use std::process::{Command, Output};

fn inspect_file(subcommand: &str, content: &[u8], options: &[&str]) -> Output {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command.args([subcommand, "inspect", "--json"]).arg(file.path()).args(options).output().unwrap()
}

fn parse_summary(output: &Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn report_counts_and_finality_of_plan() {
    let plan = b"a contact +0 +10 7 268484800 5\r\na contact +990 +1000 7 268484800 5\r\na contact +990 +1000 268484800 7 5\r\n";
    let summary = parse_summary(&inspect_file("plan", plan, &["--centers", "7"]));
    let counts = ["contact_count", "node_count", "first_start_s", "last_end_s"].map(|key| summary[key].clone());
    assert_eq!(counts, [3, 2, 0, 1000].map(Value::from));
    assert_eq!(summary["finality"]["with_wan"], json!({"min_s": 491.0, "p50_s": 740.0, "p99_s": 985.0}));
    assert_eq!(summary["warnings"], json!([]));
}

#[test]
fn warn_if_plan_never_connects_quorum() {
    let plan = b"a contact +0 +9 1 1001 5\na contact +0 +9 1001 1 5\na contact +0 +9 2 3 5\n";
    let output = inspect_file("plan", plan, &[]);
    assert_eq!(parse_summary(&output)["finality"]["with_wan"]["min_s"], Value::Null);
    assert!(String::from_utf8_lossy(&output.stderr).contains("never connects a quorum of 3"));
}

#[test]
fn fail_with_cause_on_invalid_input() {
    for (subcommand, expected) in [("plan", "line 1"), ("telemetry", "byte offset 0")] {
        let output = inspect_file(subcommand, b"a contact +0060 +100 1 2 5", &[]);
        assert!(!output.status.success() && output.stdout.is_empty());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected));
    }
}

#[test]
fn count_whole_packets_of_capture() {
    let capture = [0x09, 0x80, 0xc0, 0x00, 0x00, 0x01, 0xaa, 0xbb].repeat(3);
    let summary = parse_summary(&inspect_file("telemetry", &capture[..23], &[]));
    assert_eq!((&summary["packet_count"], &summary["truncated_bytes"]), (&json!(2), &json!(7)));
}

#[test]
fn suggest_prefix_size_of_capture() {
    let capture = [0x60, 0xf0, 0x09, 0x80, 0xc0, 0x00, 0x00, 0x01, 0xaa, 0xbb].repeat(3);
    let output = inspect_file("telemetry", &capture, &[]);
    assert_eq!(parse_summary(&output)["packet_count"], 3);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--prefix-bytes 2"));
}

#[test]
fn exit_without_panic_when_output_pipe_is_closed() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    let (_, writer) = std::io::pipe().unwrap();
    let output = command.args(["telemetry", "inspect", "/dev/null"]).stdout(writer).output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}
