//! All eight machines of center 1001 are destroyed, and the steps of `docs/mirrors.md` rebuild it.
//!
//! `--nocapture` prints the losses and the duration of each step.

mod fleet;
mod growth;
mod load;
mod mission_gate;

use fleet::{TestFleet, TestServer, wait_until};
use load::{ENTRIES_PER_S, ENTRIES_PER_SUBMISSION, Load, LoggedSubmission, compute_digest};
use orbital_protocol::{LogId, NodeId};
use serde_json::Value;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

const CENTER: NodeId = NodeId(1001);
const LOG: LogId = LogId { center: CENTER, epoch: 0 };
const MAX_LOST_DURATION: Duration = Duration::from_secs(5);
const CONFIG: &str = "--config cluster/validator-1001-3/node.toml";

/// Runs one fleet at a time.
fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

/// Returns the identifier of a routine command of center 1001 that has been executed.
fn execute_command(fleet: &TestFleet) -> String {
    let report = fleet.run_json("command issue --satellite 1 --apid 16 --data 01 --valid-for 24h --timeout 120s");
    let id = report["id"].as_str().unwrap().to_owned();
    wait_until("the command is executed", || fleet.run_json(&format!("command status {id}"))["stage"] == "executed");
    id
}

fn check_command(fleet: &TestFleet, id: &str) {
    let report = fleet.run_json(&format!("command status {id}"));
    assert_eq!(
        (&report["stage"], &report["location"]["log"]["center"]),
        (&"executed".into(), &1001.into()),
        "{report}"
    );
    assert!(fleet.run_orbital("command history --json").0.contains(id));
}

/// Returns the status of an entry of epoch 0, after its proof has been verified offline.
fn prove_entry(fleet: &TestFleet, index: u64) -> String {
    let status =
        fleet.run_json(&format!("get {index} --epoch 0 --proof proof.json"))["status"].as_str().unwrap().to_owned();
    assert!(fleet.run_orbital("verify proof.json --genesis cluster/genesis.json").0.contains(&status));
    status
}

/// Returns the status of each entry that `orbital log` prints for epoch 0, and its warnings. Every printed entry that has
/// a receipt in `submissions` must be the one that was submitted.
fn read_log(fleet: &TestFleet, submissions: &[LoggedSubmission]) -> (Vec<String>, String) {
    let (text, warnings) = fleet.run_orbital("log --epoch 0");
    let lines: Vec<_> = text.lines().collect();
    for submission in submissions {
        for (position, line) in (0..ENTRIES_PER_SUBMISSION).zip(lines.iter().skip(submission.first_index as usize)) {
            assert!(line.contains(&compute_digest(submission.number, position).to_string()), "{line}");
        }
    }
    let parse_status = |(index, line): (usize, &&str)| {
        line.strip_prefix(&format!("{index}  ")).unwrap().split(' ').next().unwrap().to_owned()
    };
    (lines.iter().enumerate().map(parse_status).collect(), warnings)
}

fn check_search(server: &TestServer, submission: &LoggedSubmission) {
    let path = format!("/v1/centers/1001/entries?packet_digest={}", compute_digest(submission.number, 0));
    wait_until("the search finds the packet", || {
        server
            .fetch_json(&path)
            .is_some_and(|page| page["items"][0]["position"] == format!("0:{}", submission.first_index))
    });
    let entry = server.fetch_json(&format!("/v1/centers/1001/entries/0:{}", submission.first_index)).unwrap();
    assert_eq!(entry["proof"]["index"], submission.first_index);
}

/// Returns the report on epoch 0 of an audit without findings.
fn audit_source(fleet: &TestFleet, source: &str) -> Option<Value> {
    let (text, _) =
        fleet.try_orbital(&format!("audit {source} --genesis cluster/genesis.json --offline --json")).ok()?;
    Some(serde_json::from_str::<Value>(&text).unwrap()["logs"][0].take())
}

#[test]
fn lose_no_root_final_entry_and_rebuild_the_center_from_its_mirror() {
    let _machine = lock_machine();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut fleet = TestFleet::start_fleet(3, "");
    let command = execute_command(&fleet);
    let client = fleet.create_client("submitter-1");
    let get_root_final_size = || {
        runtime.block_on(client.refresh_head(NodeId(1003))).unwrap();
        client.get_session().get_head().state.chain.logs[&LOG].get_size()
    };
    let load = Load::start_load(&client, CENTER);
    let load_start_time = Instant::now();
    wait_until("the first seconds of the load are root-final", || get_root_final_size() >= 5 * ENTRIES_PER_S);
    let destruction_time = Instant::now();
    fleet.destroy_center(CENTER);
    let submissions = load.stop_load();

    // The mirror answers for the center.
    let (statuses, warnings) = read_log(&fleet, &submissions);
    assert!(warnings.contains("a mirror answered"), "{warnings}");
    let size = statuses.len() as u64;
    let (kept, lost) = submissions.split_at(submissions.partition_point(|submission| submission.first_index < size));
    let lost_duration = lost.first().map_or(Duration::ZERO, |oldest| destruction_time - oldest.acknowledged_at);
    let rate =
        (submissions.len() as u64 * ENTRIES_PER_SUBMISSION) as f64 / (destruction_time - load_start_time).as_secs_f64();
    let lost_count = lost.len() as u64 * ENTRIES_PER_SUBMISSION;
    println!("at {rate:.0} entries/s, {size} entries survive; {lost_count} from the last {lost_duration:?} are lost");
    assert!(lost_duration <= MAX_LOST_DURATION && get_root_final_size() <= size);
    assert_eq!([0, size - 1].map(|index| prove_entry(&fleet, index)), ["root-final", "ground-final"]);
    let error = fleet.try_orbital(&format!("get {size}")).unwrap_err();
    assert!(error.contains("its mirrors have no further entries"), "a mirror must not deny an entry: {error}");
    check_command(&fleet, &command);
    let server = fleet.start_server();
    check_search(&server, kept.last().unwrap());
    assert_eq!(server.fetch_center_metric("mirrored_entries", 1001), Some(size as f64));
    assert_eq!(server.fetch_center_metric("mirror_up", 1001), Some(1.0));
    assert!(server.fetch_center_metric("mirror_lag_seconds", 1001).unwrap() > MAX_LOST_DURATION.as_secs_f64());
    assert_eq!(server.fetch_center_metric("unmirrored_anchored_entries", 1001), Some(0.0));
    // Center 1003 has lost one of its two mirrors.
    assert_eq!(server.fetch_center_metric("mirror_up", 1003), Some(1.0));
    let second_mirror = fleet.list_validators(NodeId(1002));
    fleet.kill_processes(&second_mirror);
    wait_until("center 1003 has no mirror", || server.fetch_center_metric("mirror_up", 1003) == Some(0.0));
    fleet.run_orbital("submit action unmirrored --center 1003");
    wait_until("an anchor without a mirror is reported", || {
        server.fetch_center_metric("unmirrored_anchored_entries", 1003) > Some(0.0)
            && server.fetch_center_metric("mirror_anchor_wait_seconds", 1003) > Some(10.0)
    });
    fleet.start_processes(&second_mirror);

    fleet.replace_keys();
    fleet.start_center(CENTER);
    fleet.run_orbital("submit action rebuilt --timeout 120s");
    check_command(&fleet, &command);
    fleet.apply_operation("close.json", &["close-epoch 1001 0"]);
    let root_final_size = get_root_final_size();
    for number in 1..=7 {
        wait_until("a new validator has stored the old epoch", || {
            audit_source(&fleet, &format!("cluster/validator-1001-{number}/data"))
                .is_some_and(|report| report["entry_count"] == size && report["root_final_count"] == root_final_size)
        });
    }
    wait_until("center 1003 is mirrored again", || {
        server.fetch_center_metric("unmirrored_anchored_entries", 1003) == Some(0.0)
    });
    let (statuses, warnings) = read_log(&fleet, &submissions);
    let expected = (0..size).map(|index| if index < root_final_size { "root-final" } else { "orphaned" });
    assert!(statuses.iter().eq(expected) && warnings.is_empty(), "{warnings}");
    assert_eq!([0, size - 1].map(|index| prove_entry(&fleet, index)), ["root-final", "orphaned"]);
    check_command(&fleet, &command);
    check_search(&server, &kept[0]);
    fleet.run_orbital(&format!("store backup {CONFIG} --to backup"));
    for source in ["backup", "cluster/validator-1002-1/data/mirror-1001", "cluster/validator-1003-1/data/mirror-1001"] {
        assert_eq!(audit_source(&fleet, source).unwrap()["root_final_count"], root_final_size);
    }
    execute_command(&fleet);
}

#[test]
fn prove_a_command_at_a_fourth_center_after_its_center_and_its_mirrors_are_destroyed() {
    let _machine = lock_machine();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut fleet = TestFleet::start_fleet(4, "");
    let command = execute_command(&fleet);
    let client = fleet.create_client("auditor");
    let index = fleet.run_json(&format!("command status {command}"))["location"]["index"].as_u64().unwrap();
    fleet.run_orbital(&format!("get {index} --wait"));
    runtime.block_on(client.refresh_head(CENTER)).unwrap();
    let height = client.get_session().get_head().head.header.height;
    wait_until("center 1004 holds the root proof of the command", || {
        let statuses = runtime.block_on(client.get_validator_statuses(NodeId(1004), Duration::from_secs(10))).unwrap();
        statuses.into_iter().all(|(_, status)| {
            let status = status.unwrap();
            status.root_height >= height
                && status.mirrors.iter().any(|copy| copy.log == LOG && !copy.is_full_copy() && copy.size > index)
        })
    });
    fleet.destroy_center(CENTER);
    fleet.destroy_center(NodeId(1002));
    fleet.destroy_center(NodeId(1003));
    assert_eq!(prove_entry(&fleet, index), "root-final");
    check_command(&fleet, &command);
}

#[test]
fn serve_a_partly_lost_epoch_from_one_restored_validator() {
    let _machine = lock_machine();
    let mut fleet = TestFleet::start_fleet(2, "--no-wan");
    let command = execute_command(&fleet);
    let finalize_entry = |fleet: &TestFleet| {
        fleet.run_orbital("submit action final");
        let index = read_log(fleet, &[]).0.len() as u64 - 1;
        fleet.run_orbital(&format!("get {index} --wait"));
        index
    };
    let kept_index = finalize_entry(&fleet);
    wait_until("the backup holds the first root-final entries", || {
        fleet.run_orbital(&format!("store backup {CONFIG} --to backup"));
        audit_source(&fleet, "backup").unwrap()["root_final_count"].as_u64() > Some(kept_index)
    });
    let provable_size = audit_source(&fleet, "backup").unwrap()["root_final_count"].as_u64().unwrap() as usize;
    let lost_index = finalize_entry(&fleet);
    fleet.destroy_center(CENTER);

    fleet.replace_keys();
    fleet.apply_operation("close.json", &["close-epoch 1001 0"]);
    fleet.run_orbital("store restore --config cluster/validator-1001-5/node.toml --from backup");
    fleet.start_center(CENTER);
    wait_until("the center accepts entries", || fleet.try_orbital("submit action rebuilt").is_ok());
    let (statuses, warnings) = read_log(&fleet, &[]);
    assert!(statuses[..provable_size].iter().all(|status| status == "root-final"), "{statuses:?}");
    assert!(statuses[provable_size..].iter().all(|status| status == "unproven"), "{statuses:?}");
    assert!(warnings.contains(&format!("entries {provable_size}..")), "{warnings}");
    assert_eq!(prove_entry(&fleet, kept_index), "root-final");
    assert!(fleet.try_orbital(&format!("get {lost_index} --epoch 0")).unwrap_err().contains("does not have its data"));
    check_command(&fleet, &command);
    let backup_command = format!("store backup {CONFIG} --to second-backup");
    wait_until("a peer of the restored validator backs up the surviving entries, and names the lost ones", || {
        let loss = format!("cannot prove entries {provable_size} to");
        fleet.try_orbital(&backup_command).is_err_and(|error| error.contains(&loss))
    });
    fleet.run_orbital(&format!("{backup_command} --allow-lost-entries"));
    fleet.destroy_center(CENTER);
    let (report, _) = fleet.run_orbital(&format!("store restore {CONFIG} --from second-backup --allow-lost-entries"));
    assert!(report.contains(&format!("epoch 0: {provable_size} root-final entries")), "{report}");
}
