//! `orbital command`.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use orbital_protocol::{BURN_APID, Entry, MissionTime, NodeId, SignedCommand};
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

#[test]
fn issue_approve_cancel_and_list_commands() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let issue_command = |options: &str| cluster.run_json(&format!("command issue --satellite 3 {options}"));
    let get_id = |report: &serde_json::Value| report["id"].as_str().unwrap().to_owned();

    let burn = issue_command("--apid 0x100 --data 0102");
    assert_eq!((&burn["class"], &burn["stage"]), (&"hazardous".into(), &"awaiting-approval".into()));
    assert!(burn["forecast"]["uplinked"]["expected_ms"].as_u64() > burn["issued_at_ms"].as_u64(), "{burn}");
    assert!(burn["forecast"]["warning"].is_null());
    let burn = get_id(&burn);
    assert!(get_error(cluster.run_client(&format!("command approve {burn}"))).contains("a different operator"));
    let executed = cluster.run_json(&format!("command approve {burn} --as operator-2 --wait"));
    assert_eq!((&executed["stage"], &executed["status"]), (&"executed".into(), &"root-final".into()));
    assert!(get_error(cluster.run_client(&format!("command cancel {burn}"))).contains("too late"));

    let scheduled = get_id(&issue_command("--apid 16 --data 03 --execute-at +40h"));
    assert_eq!(cluster.run_json(&format!("command cancel {scheduled} --wait"))["result"], "cancelled");
    assert!(
        get_error(cluster.run_client(&format!("command status {scheduled} --wait"))).contains("ended as cancelled")
    );

    cluster.write_file("image.bin", vec![7; 20_000]);
    let load = get_id(&issue_command("--image image.bin"));
    assert_eq!(cluster.run_json(&format!("command approve {load} --as operator-2 --wait"))["stage"], "executed");

    let history = get_stdout(cluster.run_client("command history --csv -"));
    let rows: Vec<_> = csv::Reader::from_reader(history.as_bytes()).into_records().map(Result::unwrap).collect();
    let summary: Vec<_> = rows.iter().map(|row| [&row[7], &row[9], &row[10]]).collect();
    let expected = [
        ["packet", "operator-1, operator-2", "executed"],
        ["packet", "operator-1", "cancelled"],
        ["cancel", "operator-1", "executed"],
        ["software-load", "operator-1, operator-2", "executed"],
    ];
    assert_eq!(summary, expected);
}

#[test]
fn warn_when_the_forecast_misses_the_window() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let arguments = "command issue --satellite 3 --apid 0x100 --data 01 --valid-for 5s";
    let output = get_stdout(cluster.run_client(&format!("{arguments} --dry-run")));
    assert!(output.contains("expected to arrive after its validity window"), "{output}");
    let output = cluster.run_client(arguments);
    assert!(String::from_utf8_lossy(&output.stderr).contains("after its last start time"), "{output:?}");
}

#[test]
fn request_no_approval_after_the_window_has_ended() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let report = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01 --valid-for 1min");
    let output = cluster.run_client(&format!("command status {} --wait", report["id"].as_str().unwrap()));
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("ended before approval") && !text.contains("must run"), "{text}");
    let status = cluster.run_json(&format!("command status {}", report["id"].as_str().unwrap()));
    assert_eq!((&status["stage"], &status["is_authorized"]), (&"window-ended".into(), &false.into()));
    let history = get_stdout(cluster.run_client("command history --csv -"));
    assert!(history.contains(",window-ended,"), "{history}");
}

#[test]
fn warn_about_late_burn_and_report_late_command_as_missed() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let issue_command = |options: &str| cluster.run_client(&format!("command issue --satellite 3 --data 01 {options}"));
    get_stdout(issue_command("--apid 16 --execute-at +1min --tolerance 3h --wait"));
    let output = issue_command("--apid 0x100 --execute-at +1s --tolerance 1s --json");
    assert!(String::from_utf8_lossy(&output.stderr).contains("may arrive after its last start time"), "{output:?}");
    let error = get_error(issue_command("--apid 16 --execute-at +0s --tolerance 0s --wait"));
    assert!(error.contains("ended as missed"), "{error}");
}

#[test]
fn confirm_held_commands_with_signers_of_their_class() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let [burn, routine] = ["0x100", "16"].map(|apid| {
        let report = cluster.run_json(&format!("command issue --satellite 3 --apid {apid} --data 01"));
        report["id"].as_str().unwrap().to_owned()
    });
    cluster.run_json(&format!("command approve {burn} --as operator-2"));
    assert!(get_error(cluster.run_client(&format!("command confirm {burn}"))).contains("only a held command"));
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("satellite --config cluster/satellite-3/node.toml --initialize-counter"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let start = Instant::now();
    while [&burn, &routine].iter().any(|id| cluster.run_json(&format!("command status {id}"))["stage"] != "held") {
        assert!(start.elapsed() < Duration::from_secs(300), "the commands are not held");
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(cluster.run_json(&format!("command confirm {routine} --wait"))["stage"], "executed");
    for _ in 0..2 {
        assert_eq!(cluster.run_json(&format!("command confirm {burn}"))["result"], "awaiting-approval");
    }
    assert_eq!(cluster.run_json(&format!("command confirm {burn} --as operator-2 --wait"))["stage"], "executed");
    let offsets = cluster.run_json("command clocks");
    assert!(
        offsets.as_array().unwrap().iter().any(|row| row["satellite"] == 3 && row["offset_ms"].is_i64()),
        "{offsets}"
    );
}

#[test]
fn report_execution_to_operator_who_awaits_a_redundant_confirmation() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01");
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("satellite --config cluster/satellite-3/node.toml --initialize-counter"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    cluster.wait_for_status(&burn, |status| status["stage"] == "held");
    let center = NodeId::FIRST_CENTER;
    let report =
        cluster.run_operator(async |client| client.get_command_report(center, burn.parse().unwrap()).await.unwrap());

    let mut command =
        super::create_command(cluster.directory.path(), &format!("command confirm {burn} --wait --timeout 120s"));
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with("waiting:"));
    let confirmation = cluster.run_operator(async |client| {
        let submitter = client.open_submitter(center);
        submitter.confirm_command(&report, report.outcomes[0].time).await.unwrap().0
    });
    cluster.run_json(&format!("command approve {confirmation} --as operator-2"));
    let errors = Vec::from_iter(lines);
    assert!(child.wait().unwrap().success(), "{errors:?}");
}

#[test]
fn instruct_owner_to_approve_unsigned_packet_first() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let id = cluster.run_operator(async |client| {
        let mut order = orbital_fixtures::TestFleet::create_order(NodeId(3), BURN_APID, 0);
        order.not_after = MissionTime::from_seconds(86_400);
        order.extensions.owner = client.get_principal().ok();
        let entry = Entry::Command(Box::new(SignedCommand::create_unsigned(order.clone())));
        client.open_submitter(NodeId::FIRST_CENTER).submit_entries(vec![entry]).await.unwrap();
        order.compute_id()
    });
    let text = get_stdout(cluster.run_client(&format!("command status {id}")));
    assert!(text.contains("Its owner must run") && !text.contains("second operator must"), "{text}");
}

#[test]
fn require_second_person_to_cancel_burn_of_other_operator() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let report = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01");
    let output = cluster.run_client(&format!("command cancel {} --as operator-2", report["id"].as_str().unwrap()));
    assert!(!output.status.success() && output.stdout.starts_with(b"awaiting-approval"), "{output:?}");
}

#[test]
fn fail_unauthorized_cancellation_although_output_is_closed() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let report = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01");
    let arguments = format!("command cancel {} --as operator-2 --timeout 120s", report["id"].as_str().unwrap());
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let output = super::create_command(cluster.directory.path(), &arguments).stdout(closed_pipe).output().unwrap();
    assert!(!output.status.success(), "{output:?}");
}

#[test]
fn issue_command_to_named_satellite() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    cluster.write_file("names.csv", "node,name\n3,FLOCK 3P-1\n1001,Svalbard\n");
    let format_arguments = |name| format!("command issue --satellite {name} --names names.csv --apid 16 --data 01");
    assert_eq!(cluster.run_json(&format_arguments("flock-3p-1"))["command"]["order"]["satellite"], 3);
    for (name, expected) in [("Svalbard", "expected a satellite"), ("dove", "nor a known name")] {
        let error = get_error(cluster.run_client(&format_arguments(name)));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn refuse_predecessor_that_the_gate_cannot_know() {
    let cluster = TestCluster::start_cluster("validator");
    let first = cluster.run_json("command issue --satellite 3 --apid 16 --data 01");
    let arguments = format!("command issue --apid 16 --data 02 --after {}", first["id"].as_str().unwrap());
    for options in ["--satellite 2", "--satellite 3 --not-before +61d"] {
        let error = get_error(cluster.run_client(&format!("{arguments} {options}")));
        assert!(error.contains("cannot know predecessor"), "{error}");
    }
    cluster.run_json(&format!("{arguments} --satellite 3 --not-before +20d"));
}
