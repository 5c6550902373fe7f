//! Operations beside others that are still pending, and beside commands that must be kept.

use super::{ALL_NODES, TestCluster, create_command, get_error, get_stdout};
use orbital_cluster::{ChildProcess, wait_until};
use serde_json::json;
use std::process::Output;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(240);
const ROTATION: &str = "set-principal 2 new.key.pub --name operator-2 --roles operator,approver";
const LATE_BURN: &str = "--apid 0x100 --data 01 --valid-for 600h --execute-at +500h";

/// Starts `selectors` of a cluster with passes, and generates `new.key`.
fn start_cluster(center_count: u16, options: &str, selectors: &str) -> TestCluster {
    let cluster = TestCluster::create_with_passes(center_count);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital(&format!(
        "cluster init --satellite-count 4 --center-count {center_count} --plan plan.ionrc {options}"
    )));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
    get_stdout(cluster.run_orbital("key generate new.key"));
    cluster
}

fn submit_actions(cluster: &TestCluster, file: &str, actions: &[&str], options: &str) {
    cluster.draft_and_sign(file, actions);
    get_stdout(cluster.run_client(&format!("governance submit {file}{options}")));
}

#[track_caller]
fn assert_refusal(output: Output, expected: &str) {
    let error = get_error(output);
    assert!(error.contains(expected), "{error}");
}

#[test]
fn list_and_protect_a_rekeying_that_waits() {
    let cluster = start_cluster(1, "--speed 1", "validator,gateway");
    cluster.draft_and_sign("retire.json", &["retire-satellite 1"]);
    submit_actions(&cluster, "rekey.json", &["set-satellite 1 new.key.pub"], "");
    assert_eq!(cluster.run_json("governance satellites")["satellites"][0]["pending_change"], "new-key");
    assert_refusal(cluster.run_client("governance submit retire.json"), "could undo this retirement");

    submit_actions(&cluster, "later.json", &["retire-satellite 1"], "");
    cluster.write_file("own.key.pub", get_stdout(cluster.run_orbital("key show cluster/satellite-1/secret.key")));
    let withdrawal = cluster.run_json("governance draft withdraw.json set-satellite 1 own.key.pub");
    assert_eq!(withdrawal["operation"]["actions"][1]["action"], "require-proven-key", "{withdrawal}");
    submit_actions(&cluster, "withdraw.json", &[], "");

    get_stdout(cluster.run_orbital("key generate governor.key"));
    cluster.draft_and_sign("keys.json", &["set-governance-keys --threshold 1 governor.key.pub"]);
    assert_refusal(cluster.run_client("governance submit keys.json"), "--void-operations");
    get_stdout(cluster.run_client("governance submit keys.json --void-operations"));
}

#[test]
fn say_that_a_repeated_operation_is_logged_and_voids_a_later_burn() {
    let cluster = start_cluster(1, "--speed 1", "validator,gateway");
    submit_actions(&cluster, "rotate.json", &[ROTATION], "");
    let burn = cluster.approve_new_command(&format!("--satellite 1 {LATE_BURN}"));
    let output = cluster.run_client("governance submit rotate.json");
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && stderr.contains("already logged") && stderr.contains(&burn), "{stderr}");
}

#[test]
fn keep_the_action_of_each_concurrent_draft_that_succeeds() {
    let cluster = start_cluster(1, "--speed 1", "validator");
    let drafts = [2, 3, 4].map(|id| {
        let arguments = format!("governance draft change.json revoke-principal {id} --void-commands --timeout 120s");
        create_command(cluster.directory.path(), &arguments).spawn().unwrap()
    });
    let success_count = drafts.map(|mut draft| draft.wait().unwrap()).iter().filter(|status| status.success()).count();
    let text = std::fs::read_to_string(cluster.directory.path().join("change.json")).unwrap();
    assert_eq!(text.matches("revoke-principal").count(), success_count);
}

#[test]
fn need_consent_to_void_the_commands_of_an_unread_log() {
    let validators = Vec::from_iter((1..=7).map(|number| format!("validator-1001-{number}")));
    let cluster = start_cluster(2, "--speed 1 --no-wan", &validators.join(","));
    let draft = "governance draft revoke.json revoke-principal 2 --timeout 10s";
    assert_refusal(cluster.run_orbital(draft), "1 unread logs, so nothing was changed");
    get_stdout(cluster.run_orbital(&format!("{draft} --void-commands")));

    let output = cluster.run_client("governance draft keys.json set-governance-keys --threshold 1 new.key.pub");
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("not read"), "{output:?}");
}

#[test]
fn keep_burn_of_an_operator_who_is_registered_during_the_wait() {
    let principals = "--principal operator-1=operator --principal operator-2=approver --principal auditor=auditor";
    let cluster = start_cluster(1, &format!("--speed 1200 {principals}"), ALL_NODES);
    let directory = cluster.directory.path();
    let first_burn = cluster.approve_new_command(&format!("--satellite 1 {LATE_BURN}"));
    cluster.draft_and_sign("rotate.json", &[&format!("{ROTATION} --keep-commands")]);
    let mut command = create_command(directory, "governance submit rotate.json --timeout 120s");
    command.stderr(std::fs::File::create(directory.join("submit.log")).unwrap());
    let _submit = ChildProcess::spawn_command(command).unwrap();
    assert!(wait_until(TIMEOUT, || std::fs::read_to_string(directory.join("submit.log"))
        .unwrap()
        .contains(&first_burn)));

    let clients = directory.join("cluster/clients");
    std::fs::create_dir(clients.join("carol")).unwrap();
    std::fs::copy(clients.join("operator-1/profile.toml"), clients.join("carol/profile.toml")).unwrap();
    get_stdout(cluster.run_orbital("key generate cluster/clients/carol/secret.key"));
    let registration = "set-principal 20 cluster/clients/carol/secret.key.pub --name carol --roles operator";
    submit_actions(&cluster, "carol.json", &[registration], " --wait");
    let second_burn = cluster.approve_new_command(&format!("--satellite 2 {LATE_BURN} --as carol"));
    cluster.run_json(&format!("command cancel {first_burn} --wait"));
    let get_state = || cluster.run_operator(async |client| client.get_pending_state(None).await);
    let is_logged = || {
        let mut principals = get_state().registry.principals.clone().into_values();
        let new_key = orbital_signer::read_public_key(&directory.join("new.key.pub")).unwrap();
        principals.any(|principal| principal.key == new_key)
    };
    assert!(!wait_until(Duration::from_secs(10), is_logged));
    cluster.run_json(&format!("command cancel {second_burn} --as carol --wait"));
    assert!(wait_until(TIMEOUT, || cluster.run_json("governance registry")["governance_sequence"] == 2));
}

#[test]
fn list_the_commands_of_a_center_that_is_retired_without_wan() {
    let cluster = start_cluster(3, "--speed 1200 --no-wan", ALL_NODES);
    let burn = cluster.approve_new_command(&format!("--satellite 1 {LATE_BURN}"));
    cluster.wait_for_status(&burn, |status| status["stage"] == "accepted");
    let unapproved = cluster.run_json(&format!("command issue --satellite 2 {LATE_BURN}"))["id"].take();
    submit_actions(&cluster, "close.json", &["retire-center 1001"], " --wait --center 1002");
    let draft = "governance draft retire.json retire-center 1001 --center 1002";
    let lists_command = || get_error(cluster.run_client(draft)).contains(unapproved.as_str().unwrap());
    assert!(wait_until(TIMEOUT, lists_command));
    get_stdout(cluster.run_client(&format!("{draft} --void-commands")));
    for number in 1..=2 {
        let options = format!("--key cluster/governance/governor-{number}.key --genesis cluster/genesis.json");
        get_stdout(cluster.run_orbital(&format!("governance sign retire.json {options} --void-commands")));
    }
    get_stdout(cluster.run_client("governance submit retire.json --wait --void-commands --center 1002"));
    get_stdout(cluster.run_orbital("cluster remove 1001"));
    assert_refusal(cluster.run_client(&format!("governance draft rotate.json {ROTATION} --center 1002")), &burn);
}

#[test]
fn enable_format_beside_no_launch_and_no_unproven_key() {
    let cluster = start_cluster(1, "--speed 1200 --format 3", ALL_NODES);
    let is_drafted = |file| cluster.run_client(&format!("governance draft {file} enable-format")).status.success();
    assert!(wait_until(TIMEOUT, || is_drafted("format.json")) && is_drafted("combined.json"));
    assert_refusal(
        cluster.run_client("governance draft combined.json set-satellite 1 new.key.pub"),
        "a file of its own",
    );
    cluster.draft_and_sign("format.json", &[]);
    cluster.draft_and_sign("rekey.json", &["set-satellite 1 new.key.pub"]);

    get_stdout(cluster.run_orbital("key generate launch.key"));
    submit_actions(&cluster, "launch.json", &["set-satellite 5 launch.key.pub"], "");
    assert_refusal(cluster.run_client("governance submit format.json"), "satellite 5: unknown");
    get_stdout(cluster.run_client("governance submit launch.json --wait"));
    submit_actions(&cluster, "retire.json", &["retire-satellite 5"], " --wait");
    get_stdout(cluster.run_client("governance submit format.json --wait"));
    assert_refusal(cluster.run_client("governance submit rekey.json"), "drafted in format 3");
}

#[test]
fn leave_no_added_center_out_of_the_endorsers() {
    let cluster = start_cluster(2, "--speed 1 --finality two-phase", "validator,gateway");
    cluster.draft_and_sign("early.json", &["enable-witness-votes"]);
    get_stdout(cluster.run_orbital("cluster add 1003"));
    let format_addition = |validator_count| {
        let keys = (1..=validator_count).map(|number| format!(" cluster/validator-1003-{number}/secret.key.pub"));
        format!("add-center 1003 cluster/gateway-1003/secret.key.pub{}", String::from_iter(keys))
    };
    let draft = format!("governance draft small.json {}", format_addition(4));
    assert_refusal(cluster.run_client(&draft), "got 4 validator keys, expected 7");
    get_stdout(cluster.run_client(&format!("{draft} --validator-count 4")));
    submit_actions(&cluster, "add.json", &[&format_addition(7)], "");

    assert_refusal(cluster.run_client("governance submit early.json"), "center 1003 was added after this draft");
    let drafted = cluster.run_json("governance draft late.json enable-witness-votes");
    assert_eq!(drafted["operation"]["actions"][0]["centers"], json!([1001, 1002, 1003]));
    submit_actions(&cluster, "late.json", &[], "");
}

#[test]
fn revoke_no_successor_of_a_named_principal() {
    let cluster = start_cluster(1, "--speed 1", "validator,gateway");
    cluster.draft_and_sign("bob.json", &["set-principal 2 new.key.pub --name bob --roles operator"]);
    cluster.draft_and_sign("early.json", &["revoke-principal operator-2"]);
    get_stdout(cluster.run_client("governance submit bob.json"));
    assert_refusal(cluster.run_client("governance submit early.json"), "who has got number 2");
    assert_refusal(
        cluster.run_client("governance draft limit.json limit-principal operator-2 --class routine"),
        "to another principal",
    );
    submit_actions(&cluster, "late.json", &["revoke-principal operator-2"], "");
    let registry = cluster.run_operator(async |client| client.get_pending_state(None).await).registry;
    assert_eq!(
        (registry.governance_sequence, &*registry.principals[&orbital_protocol::PrincipalId(2)].name),
        (2, "bob")
    );
}

#[test]
fn keep_each_node_of_concurrent_additions() {
    let cluster = TestCluster::create_cluster();
    let additions = [1002, 1003, 1004, 1005, 1006, 1007, 1008, 1009]
        .map(|center| create_command(cluster.directory.path(), &format!("cluster add {center}")).spawn().unwrap());
    assert!(additions.map(|mut addition| addition.wait().unwrap()).iter().all(|status| status.success()));
    let manifest = std::fs::read_to_string(cluster.directory.path().join("cluster/cluster.toml")).unwrap();
    assert!((1001..=1009).all(|center| manifest.contains(&format!("gateway-{center}"))), "{manifest}");
}
