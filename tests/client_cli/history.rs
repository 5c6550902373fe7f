//! `orbital command history`, and the history proofs of it and of `orbital audit`.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

pub const GENESIS: &str = "--genesis cluster/genesis.json";

#[track_caller]
pub fn wait_until(mut is_reached: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !is_reached() {
        assert!(Instant::now() < deadline, "timed out");
        std::thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn prove_commands_of_two_centers_online_and_from_stores() {
    let cluster = TestCluster::create_with_passes(2);
    // This satellite cannot show that its first start was from a current disk.
    cluster.write_file("cluster/counters/satellite-2", "");
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let run_routine =
        |center| cluster.run_json(&format!("command issue --satellite 3 --apid 16 --data 01 --center {center} --wait"));
    let earlier = run_routine(1001);
    let from_s = (earlier["outcomes"][0]["time"].as_f64().unwrap() + 1.0) / 1e3;
    let routine = run_routine(1002)["id"].clone();
    let burn = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01")["id"].clone();
    cluster.run_json(&format!("command approve {} --as operator-2 --wait", burn.as_str().unwrap()));

    // The burn's outcome is ground-final, and may be root-final too.
    let burn_id = burn.as_str().unwrap();
    let export = cluster.run_client("export early --satellite 3");
    let names_burn = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(burn_id);
    assert!(names_burn(if export.status.success() { &export.stdout } else { &export.stderr }), "{export:?}");

    let count_commands = |options| cluster.run_json(&format!("command history {options}")).as_array().unwrap().len();
    let filters = ["--from -30d", "--center 1002", "--class hazardous", "--stage failed,held", "--satellite 2"];
    assert_eq!(filters.map(count_commands), [3, 1, 1, 0, 0]);

    let query = format!("--satellite 3 --from {from_s}");
    // At this speed, a head that waits for 50 ms shows a wrong clock. The first command is then listed too.
    let list_dated_commands = |summary: &Value| {
        let commands = summary["commands"].as_array().unwrap().iter().cloned();
        Vec::from_iter(commands.filter(|command| command["time_ms"].as_u64() >= summary["from_ms"].as_u64()))
    };
    let mut summary = Value::Null;
    wait_until(|| {
        let output = cluster.run_client(&format!("command history {query} --proof online.json --json"));
        summary = serde_json::from_slice(&output.stdout).unwrap();
        output.status.success() && list_dated_commands(&summary).get(1).is_some_and(|second| second["id"] == burn)
    });
    let [first, second] = &list_dated_commands(&summary)[..] else { panic!("{summary}") };
    let listed = summary["commands"].as_array().unwrap().split_last_chunk::<2>().unwrap().0;
    let undated = listed.iter().chain(summary["adjacent_runs"].as_array().into_iter().flatten());
    assert_eq!(Vec::from_iter(undated.map(|run| &run["id"])), [&earlier["id"]], "{summary}");
    assert_eq!((&first["id"], &first["record"]["location"]["log"]["center"]), (&routine, &json!(1002)));
    assert_eq!(second["record"]["signers"][1]["name"], "operator-2");
    let whole = cluster.run_json("command history --satellite 3 --proof whole.json");
    assert_eq!((&whole["is_complete"], &whole["commands"][2]["id"]), (&json!(true), &burn));
    for (satellite, starts_at_zero) in [(3, true), (2, false)] {
        let export = cluster.run_json(&format!("export all-{satellite} --satellite {satellite} --from -3000d"));
        assert_eq!(export["from_ms"] == 0, starts_at_zero, "{export:#}");
    }
    let future = cluster.run_client(&format!("command history {query} --to +1d --proof future.json"));
    assert!(get_error(future).contains("does not prove that the list is complete"));
    get_stdout(cluster.run_orbital("cluster down"));

    let run_offline = |arguments: &str| cluster.run_orbital(&format!("{arguments} {GENESIS} --json"));
    let read_summary = |arguments: &str| serde_json::from_str::<Value>(&get_stdout(run_offline(arguments))).unwrap();
    let mut verified = read_summary("verify online.json");
    verified.as_object_mut().unwrap().remove("genesis_fingerprint").unwrap();
    assert_eq!(verified, summary);
    assert!(get_error(run_offline("verify future.json")).contains("is valid, but"));
    let text = std::fs::read_to_string(cluster.directory.path().join("online.json")).unwrap();
    cluster.write_file("edited.json", text.replace("operator-2", "operator-3"));
    assert!(get_error(run_offline("verify edited.json")).contains("summary.commands does not follow"));

    let to_s = summary["to_ms"].as_f64().unwrap() / 1e3;
    let list_sources = |center| (1..=7).map(move |number| format!("cluster/validator-{center}-{number}/data"));
    let format_audit =
        |sources: Vec<String>| format!("audit {} {query} --to {to_s} --proof stored.json", sources.join(" --with "));
    let partial: Value =
        serde_json::from_slice(&run_offline(&format_audit(list_sources(1001).collect())).stdout).unwrap();
    assert_eq!(partial["is_complete"], false, "the order at center 1002 is missing");
    read_summary(&format_audit(list_sources(1001).chain(list_sources(1002)).collect()));
    assert_eq!(read_summary("verify stored.json")["commands"], summary["commands"]);
}

#[test]
fn name_unreachable_center_and_refuse_approval_of_cancelled_command() {
    let cluster = TestCluster::create_with_passes(2);
    let validators: Vec<_> = (1..=7).map(|number| format!("validator-1001-{number}")).collect();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {}", validators.join(","))));
    let report = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01 --valid-for 500h");
    let id = report["id"].as_str().unwrap();
    assert_eq!(report["unread_centers"], json!([1002]));

    cluster.run_json(&format!("command cancel {id}"));
    let status = get_stdout(cluster.run_client(&format!("command status {id}")));
    for expected in ["withdrawn", "requested by operator-1", "center 1002 did not answer"] {
        assert!(status.contains(expected), "{status}");
    }
    assert!(
        get_error(cluster.run_client(&format!("command approve {id} --as operator-2"))).contains("cannot be approved")
    );

    let history = cluster.run_orbital("command history");
    assert!(String::from_utf8_lossy(&history.stdout).contains(id));
    let error = get_error(history);
    assert!(error.contains("center 1002") && error.contains("the list is incomplete"), "{error}");
}

#[test]
fn name_burn_in_export_before_its_outcome_is_downlinked() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --not-before +75min");
    cluster.wait_for_status(&burn, |status| !status["outcomes"].as_array().unwrap().is_empty());
    cluster.signal_node(&json!("emulator"), rustix::process::Signal::KILL);
    cluster.wait_for_status(&burn, |status| status["explanation"]["is_run_unknown"] == true);
    let error = get_error(cluster.run_client("export claim --satellite 3"));
    assert!(error.contains(&burn) && !cluster.directory.path().join("claim").exists(), "{error}");
}

#[test]
fn export_no_history_without_an_end_while_a_log_is_unread() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    let format_contacts =
        |number| format!("a contact +0 +900000 1001 {number} 2000\na contact +0 +900000 {number} 1001 2000\n");
    cluster.write_file("plan.ionrc", String::from_iter((1..=4).map(format_contacts)));
    get_stdout(
        cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 60 --no-wan"),
    );
    get_stdout(cluster.run_orbital("cluster up --only validator-1001,gateway,satellite,emulator"));
    get_stdout(cluster.run_client("command issue --satellite 3 --apid 16 --data 01 --wait"));
    wait_until(|| {
        get_error(cluster.run_orbital("export claim --satellite 3 --timeout 5s")).contains("may have a later run")
    });
    assert!(!cluster.directory.path().join("claim").exists());
}
