//! `orbital governance`.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use orbital_cluster::wait_until;
use orbital_config::{ClientProfile, ConfigFile};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn keep_the_operation_usable_after_signing_with_a_wrong_key() {
    let cluster = TestCluster::start_cluster("validator");
    let sign_operation = |key: &str| {
        cluster.run_orbital(&format!("governance sign change.json --key {key} --genesis cluster/genesis.json"))
    };
    get_stdout(cluster.run_orbital("key generate new.key"));
    get_stdout(
        cluster.run_client("governance draft change.json set-principal 20 new.key.pub --name new --roles auditor"),
    );

    assert!(get_error(sign_operation("new.key")).contains("new.key is not one of the 3 governance keys"));
    assert!(get_stdout(sign_operation("cluster/governance/governor-1.key")).contains("1 of 2 required signatures"));
    get_stdout(sign_operation("cluster/governance/governor-2.key"));
    assert!(get_stdout(cluster.run_client("governance submit change.json")).starts_with("Logged"));
}

const DRAFT_ROTATION: &str =
    "governance draft rotate.json set-principal 2 new.key.pub --name operator-2 --roles operator,approver";

/// Returns a cluster with a burn that operator-2 has approved and satellite 3 has accepted.
fn start_with_accepted_burn(execute_at: &str) -> (TestCluster, String) {
    let cluster = TestCluster::create_with_passes(1);
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    get_stdout(cluster.run_orbital("key generate new.key"));
    let burn = cluster.approve_new_command(&format!(
        "--satellite 3 --apid 0x100 --data 01 --valid-for 600h --execute-at {execute_at} --tolerance 2h"
    ));
    cluster.wait_for_status(&burn, |status| status["stage"] == "accepted");
    (cluster, burn)
}

fn sign_rotation(cluster: &TestCluster, number: u8, options: &str) -> std::process::Output {
    let key = format!("cluster/governance/governor-{number}.key");
    cluster.run_orbital(&format!("governance sign rotate.json --key {key} --genesis cluster/genesis.json{options}"))
}

#[test]
fn void_accepted_burn_only_with_consent_at_each_step() {
    let (cluster, burn) = start_with_accepted_burn("+500h");
    let assert_refusal = |output| {
        let error = get_error(output);
        assert!(error.contains(&burn) && error.contains("--void-commands"), "{error}");
    };
    assert_refusal(cluster.run_client(DRAFT_ROTATION));
    get_stdout(cluster.run_client(&format!("{DRAFT_ROTATION} --void-commands")));
    for number in 1..=2 {
        assert_refusal(sign_rotation(&cluster, number, ""));
        get_stdout(sign_rotation(&cluster, number, " --void-commands"));
    }
    assert_refusal(cluster.run_client("governance submit rotate.json"));
    get_stdout(cluster.run_client("governance submit rotate.json --void-commands"));
    cluster.wait_for_status(&burn, |status| status["stage"] == "unauthorized");
}

#[test]
fn keep_accepted_burn_through_routine_rotation() {
    let (cluster, burn) = start_with_accepted_burn("+8h");
    get_stdout(cluster.run_client(&format!("{DRAFT_ROTATION} --keep-commands")));
    for number in 1..=2 {
        get_stdout(sign_rotation(&cluster, number, ""));
    }
    get_stdout(cluster.run_client("governance submit rotate.json --wait"));
    let status = cluster.run_json(&format!("command status {burn}"));
    assert_eq!(status["stage"], "executed");
    assert!(status["signers"][1]["key_removed_at_ms"].is_u64(), "{status}");
}

/// Without satellites, the operation that gives operator-2 a new key and `roles` stays pending.
fn start_with_pending_rotation(roles: &str) -> TestCluster {
    let cluster = TestCluster::start_cluster("validator,gateway");
    submit_rotation(&cluster, roles);
    cluster
}

fn submit_rotation(cluster: &TestCluster, roles: &str) {
    get_stdout(cluster.run_orbital("key generate new.key"));
    get_stdout(cluster.run_client(&DRAFT_ROTATION.replace("operator,approver", roles)));
    for number in 1..=2 {
        get_stdout(sign_rotation(cluster, number, ""));
    }
    get_stdout(cluster.run_client("governance submit rotate.json"));
}

#[test]
fn warn_of_pending_operation_that_voids_a_later_cancellation() {
    let cluster = start_with_pending_rotation("approver");
    let issued = cluster.run_json("command issue --satellite 3 --apid 16 --data 01 --execute-at +40h");
    let command = issued["id"].as_str().unwrap();
    let cancel_command = format!("command cancel {command} --as operator-2");
    let cancellation = cluster.run_json(&cancel_command)["cancellation"].as_str().unwrap().to_owned();
    for (id, expected) in [(command, "voids its cancellation"), (&cancellation, "voids it,")] {
        let status = cluster.wait_for_status(id, |status| status["explanation"].to_string().contains(expected));
        assert!(!status["explanation"].to_string().contains("in time"), "{status:#}");
    }
}

#[test]
fn warn_of_pending_operation_that_voids_a_later_burn() {
    let cluster = start_with_pending_rotation("operator,approver");
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01");
    cluster.wait_for_status(&burn, has_voiding_warning);
}

#[test]
fn warn_of_voiding_operation_while_another_gateway_is_silent() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    submit_rotation(&cluster, "operator,approver");
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --valid-for 600h");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let profile_path = cluster.directory.path().join("cluster/clients/operator-1/profile.toml");
    ClientProfile::update_file(&profile_path, |profile| profile.gateways[1].address = listener.local_addr().unwrap())
        .unwrap();
    cluster.wait_for_status(&burn, has_voiding_warning);
}

#[test]
fn warn_of_logged_voiding_operation_that_no_gateway_holds() {
    let cluster = TestCluster::create_with_passes(2);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(
        cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 1 --no-wan"),
    );
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway-1002"));
    submit_rotation(&cluster, "operator,approver");
    let burn = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01 --center 1002")["id"].take();
    let arguments = format!("{} --center 1002", burn.as_str().unwrap());
    cluster.run_json(&format!("command approve {arguments} --as operator-2"));
    cluster.wait_for_status(&arguments, has_voiding_warning);
}

fn has_voiding_warning(status: &serde_json::Value) -> bool {
    status["explanation"].to_string().contains("pending governance operation voids it")
}

#[test]
fn cancel_accepted_command_of_satellite_that_is_off_during_key_rotation() {
    let (cluster, _) = start_with_accepted_burn("+500h");
    let issued =
        cluster.run_json("command issue --satellite 3 --apid 16 --data 01 --valid-for 600h --execute-at +500h");
    let command = issued["id"].as_str().unwrap();
    cluster.wait_for_status(command, |status| status["stage"] == "accepted");
    let restart_cluster = |selectors: &str| {
        get_stdout(cluster.run_orbital("cluster down"));
        get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
    };
    restart_cluster("validator,gateway,emulator,satellite-1,satellite-2,satellite-4");
    cluster.run_json(&format!("command cancel {command} --as operator-2"));
    get_stdout(cluster.run_client(&format!("{DRAFT_ROTATION} --void-commands")));
    for number in 1..=2 {
        get_stdout(sign_rotation(&cluster, number, " --void-commands"));
    }
    get_stdout(cluster.run_client("governance submit rotate.json --void-commands --wait"));
    restart_cluster(ALL_NODES);
    cluster.wait_for_status(command, |status| status["stage"] == "cancelled");
}

#[test]
fn report_cancellation_to_requester_whose_request_was_never_approved() {
    let (cluster, burn) = start_with_accepted_burn("+500h");
    let principal = "set-principal 20 new.key.pub --name operator-3 --roles operator";
    get_stdout(cluster.run_client(&format!("governance draft rotate.json {principal}")));
    for number in 1..=2 {
        get_stdout(sign_rotation(&cluster, number, ""));
    }
    get_stdout(cluster.run_client("governance submit rotate.json --wait"));
    let clients = cluster.directory.path().join("cluster/clients");
    std::fs::create_dir(clients.join("operator-3")).unwrap();
    std::fs::copy(clients.join("auditor/profile.toml"), clients.join("operator-3/profile.toml")).unwrap();
    std::fs::rename(cluster.directory.path().join("new.key"), clients.join("operator-3/secret.key")).unwrap();
    std::thread::scope(|scope| {
        let request = scope.spawn(|| cluster.run_json(&format!("command cancel {burn} --as operator-3 --wait")));
        cluster.wait_for_status(&burn, |status| status["cancellations"][0].is_object());
        cluster.run_json(&format!("command cancel {burn} --as operator-2"));
        assert_eq!(request.join().unwrap()["result"], "cancelled");
    });
}

/// Returns a cluster without a WAN in which only validators run. `retire.json` holds a signed retirement of center 1003,
/// and `rotate.json` a signed revocation.
fn start_with_drafted_retirement() -> TestCluster {
    let cluster = TestCluster::create_with_passes(3);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 3 --plan plan.ionrc --no-wan"));
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let draft_and_sign = |action: &str| {
        get_stdout(cluster.run_client(&format!("governance draft rotate.json {action}")));
        (1..=2).for_each(|number| drop(get_stdout(sign_rotation(&cluster, number, ""))));
    };
    draft_and_sign("retire-center 1003");
    let directory = cluster.directory.path();
    std::fs::rename(directory.join("rotate.json"), directory.join("retire.json")).unwrap();
    draft_and_sign("revoke-principal 2");
    cluster
}

fn format_validator_selectors(center: u32) -> String {
    Vec::from_iter((1..=7).map(|number| format!("validator-{center}-{number}"))).join(",")
}

#[test]
fn refuse_retirement_beside_an_operation_that_a_silent_gateway_has_not_reported() {
    let cluster = start_with_drafted_retirement();
    get_stdout(cluster.run_client("governance submit rotate.json --center 1002"));
    // On a slow machine, a log counts as unread.
    let error = get_error(cluster.run_client("governance submit retire.json"));
    assert!(error.contains("pending_operation_count is 1") || error.contains("may hold a pending"), "{error}");

    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {}", format_validator_selectors(1001))));
    let error = get_error(cluster.run_client("governance submit retire.json"));
    assert!(error.contains("may hold a pending"), "{error}");
}

#[test]
fn refuse_retirement_while_a_remaining_center_runs_only_its_gateway() {
    let cluster = start_with_drafted_retirement();
    get_stdout(cluster.run_client("governance submit rotate.json --center 1002"));
    get_stdout(cluster.run_orbital("cluster down"));
    let selectors = [1001, 1003].map(format_validator_selectors).join(",");
    get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors},gateway-1002")));
    let error = get_error(cluster.run_client("governance submit retire.json"));
    assert!(error.contains("may hold a pending"), "{error}");
}

#[test]
fn accept_retirement_of_a_center_that_runs_only_its_gateway() {
    let cluster = start_with_drafted_retirement();
    get_stdout(cluster.run_orbital("cluster down"));
    let selectors = [1001, 1002].map(format_validator_selectors).join(",");
    get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors},gateway")));
    // On a slow machine, a log counts as unread. The scan for open commands waits `--timeout` for the dead log.
    assert!(wait_until(TIMEOUT, || cluster
        .run_orbital("governance submit retire.json --timeout 10s")
        .status
        .success()));
}

#[test]
fn refuse_new_governance_keys_that_would_void_a_pending_operation() {
    let cluster = TestCluster::create_with_passes(2);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --no-wan"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    get_stdout(cluster.run_orbital("key generate new.key"));
    let replacement = "set-governance-keys --threshold 1 new.key.pub";
    let submit_pending_operation = |action: &str, pending_count| {
        let file = format!("pending-{pending_count}.json");
        cluster.draft_and_sign(&file, &[action]);
        get_stdout(cluster.run_client(&format!("governance submit {file} --center 1002")));
        wait_for_pending_count(&cluster, pending_count);
    };
    cluster.draft_and_sign("outdated.json", &[replacement]);
    submit_pending_operation("revoke-principal 2", 1);
    let error = get_error(cluster.run_client("governance submit outdated.json"));
    assert!(error.contains("pending revocation"), "{error}");

    cluster.draft_and_sign("current.json", &[replacement]);
    get_stdout(cluster.run_orbital("key generate auditor.key"));
    submit_pending_operation("set-principal 20 auditor.key.pub --name new --roles auditor", 2);
    let error = get_error(cluster.run_client("governance submit current.json"));
    assert!(error.contains("--center 1002"), "{error}");

    submit_pending_operation("revoke-principal 20", 3);
    let error = get_error(cluster.run_client("governance submit current.json --center 1002"));
    assert!(error.contains("pending revocation"), "{error}");
    cluster.draft_and_sign("last.json", &[replacement]);
    get_stdout(cluster.run_client("governance submit last.json --center 1002"));
}

#[test]
fn refuse_new_governance_keys_that_would_void_a_revocation_in_an_unread_log() {
    let cluster = start_with_drafted_retirement();
    get_stdout(cluster.run_orbital("key generate new.key"));
    cluster.draft_and_sign("keys.json", &["set-governance-keys --threshold 1 new.key.pub"]);
    get_stdout(cluster.run_client("governance submit rotate.json --center 1002"));
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {}", format_validator_selectors(1001))));
    let error = get_error(cluster.run_client("governance submit keys.json"));
    assert!(error.contains("could void an operation in center 1002 epoch 0"), "{error}");
    get_stdout(cluster.run_client("governance submit keys.json --skip-center 1002 --skip-center 1003"));
}

/// Leaves 16 operations pending, and a signed one in `116.json`.
fn fill_gateway(cluster: &TestCluster) {
    for id in 100..117 {
        get_stdout(cluster.run_orbital(&format!("key generate {id}.key")));
        let action = format!("set-principal {id} {id}.key.pub --name user-{id} --roles auditor");
        cluster.draft_and_sign(&format!("{id}.json"), &[&action]);
    }
    for id in 100..116 {
        get_stdout(cluster.run_client(&format!("governance submit {id}.json")));
    }
    wait_for_pending_count(cluster, 16);
}

fn wait_for_pending_count(cluster: &TestCluster, pending_count: u64) {
    let get_state = || cluster.run_operator(async |client| client.get_pending_state(None).await);
    let is_pending = || get_state().registry.governance_sequence == pending_count;
    assert!(wait_until(TIMEOUT, is_pending), "pending_count is not {pending_count}");
}

#[test]
fn warn_of_voiding_operation_that_a_full_gateway_does_not_hold() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    fill_gateway(&cluster);
    submit_rotation(&cluster, "operator,approver");
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01");
    cluster.wait_for_status(&burn, has_voiding_warning);
}

#[test]
fn find_the_pending_operations_that_a_full_gateway_does_not_hold() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    get_stdout(cluster.run_orbital("key generate new.key"));
    let replacement = "set-governance-keys --threshold 1 new.key.pub";
    cluster.draft_and_sign("early.json", &[replacement]);
    fill_gateway(&cluster);
    // On a slow machine, a log counts as unread.
    let wait_for_refusal = |file: &str, expected: &str| {
        let is_refused = || {
            let output = cluster.run_client(&format!("governance submit {file}"));
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected)
        };
        assert!(wait_until(Duration::from_secs(60), is_refused), "{file} is accepted");
    };
    cluster.draft_and_sign("urgent.json", &[replacement, "revoke-principal 4"]);
    wait_for_refusal("urgent.json", "--void-operations");
    cluster.draft_and_sign("late.json", &[replacement]);
    get_stdout(cluster.run_client("governance submit late.json"));
    wait_for_pending_count(&cluster, 17);
    wait_for_refusal("116.json", "pending governance keys");
    wait_for_refusal("early.json", "could void later drafts");
}

#[test]
fn refuse_governance_keys_beside_the_backlog_of_another_center() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    fill_gateway(&cluster);
    get_stdout(cluster.run_client("governance submit 116.json"));
    wait_for_pending_count(&cluster, 17);
    get_stdout(cluster.run_orbital("key generate new.key"));
    cluster.draft_and_sign("keys.json", &["set-governance-keys --threshold 1 new.key.pub"]);
    // On a slow machine, a log counts as unread.
    let is_refused =
        || get_error(cluster.run_client("governance submit keys.json --center 1002")).contains("--center 1001");
    assert!(wait_until(TIMEOUT, is_refused));
}
