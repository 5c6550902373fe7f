//! Operations that overlap, or that would leave the fleet without governance.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use std::process::Output;

impl TestCluster {
    fn start_with_passes(center_count: u16, selectors: &str) -> Self {
        let cluster = Self::create_with_passes(center_count);
        get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
        cluster
    }

    pub(super) fn draft_and_sign(&self, file: &str, actions: &[&str]) {
        for action in actions {
            get_stdout(self.run_client(&format!("governance draft {file} {action} --as auditor")));
        }
        for number in 1..=2 {
            let key = format!("cluster/governance/governor-{number}.key");
            get_stdout(self.run_orbital(&format!("governance sign {file} --key {key} --genesis cluster/genesis.json")));
        }
    }

    /// Logs an operation, and waits until a gateway holds it. No satellite runs, so it stays pending.
    fn submit_pending_operation(&self, file: &str) {
        get_stdout(self.run_client(&format!("governance submit {file}")));
        let is_pending = || {
            let path = self.directory.path().join("probe.json");
            let _absent = std::fs::remove_file(path);
            let output = self.run_client("governance draft probe.json retire-center 1001 --as auditor");
            String::from_utf8_lossy(&output.stderr).contains("pending_operation_count is 1")
        };
        assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(60), is_pending));
    }

    fn format_replacement(center: u16) -> String {
        let keys = (1..=7).map(|number| format!(" cluster/validator-{center}-{number}/secret.key.pub"));
        format!("replace-validators {center}{}", String::from_iter(keys))
    }

    fn export_validator_keys(&self, center: u16) {
        for number in 1..=7 {
            let path = format!("cluster/validator-{center}-{number}/secret.key");
            self.write_file(&format!("{path}.pub"), get_stdout(self.run_orbital(&format!("key show {path}"))));
        }
    }
}

#[track_caller]
fn assert_refusal(output: Output, expected: &str) {
    let error = get_error(output);
    assert!(error.contains(expected), "{error}");
}

#[test]
fn refuse_operations_that_were_drafted_beside_a_pending_retirement() {
    let cluster = TestCluster::start_with_passes(3, "validator,gateway");
    cluster.export_validator_keys(1003);
    cluster.draft_and_sign("first.json", &["retire-center 1003"]);
    cluster.draft_and_sign("second.json", &["retire-center 1002"]);
    cluster.draft_and_sign("reopen.json", &[&TestCluster::format_replacement(1003)]);
    get_stdout(cluster.run_client("governance draft urgent.json revoke-principal 2"));
    assert_refusal(cluster.run_client("governance draft urgent.json retire-center 1003"), "a file of its own");

    cluster.submit_pending_operation("first.json");
    assert_refusal(cluster.run_client("governance submit second.json"), "pending_operation_count is 1");
    assert_refusal(cluster.run_client("governance submit reopen.json"), "center 1003 is retired");
}

#[test]
fn apply_retirement_only_to_the_registry_of_its_draft() {
    let cluster = TestCluster::start_with_passes(3, ALL_NODES);
    cluster.export_validator_keys(1003);
    cluster.draft_and_sign("outdated.json", &["retire-center 1003"]);
    cluster.draft_and_sign("rotation.json", &[&TestCluster::format_replacement(1003)]);
    get_stdout(cluster.run_client("governance submit rotation.json --wait"));
    assert_refusal(cluster.run_client("governance submit outdated.json"), "has changed the registry");

    cluster.draft_and_sign("current.json", &["retire-center 1003"]);
    get_stdout(cluster.run_client("governance submit current.json --wait"));
    assert_eq!(cluster.run_json("governance registry")["centers"]["1003"]["epochs"].as_array().unwrap().len(), 3);
}

#[test]
fn report_the_result_of_an_applied_operation_that_is_submitted_again() {
    let cluster = TestCluster::start_with_passes(3, ALL_NODES);
    // The root keeps no record of the retirement, which is not queued and precedes every queued operation.
    for (file, action) in [("retirement.json", "retire-center 1003"), ("revocation.json", "revoke-principal 2")] {
        cluster.draft_and_sign(file, &[action]);
        let expected = cluster.run_json(&format!("governance submit {file} --wait"));
        let result = cluster.run_json(&format!("governance submit {file} --wait"));
        assert_eq!((&result["hash"], &result["is_effective"]), (&expected["hash"], &true.into()));
    }
    assert_eq!(cluster.run_json("governance submit retirement.json")["is_effective"], true);
}

#[test]
fn ask_for_no_new_draft_of_an_applied_retirement_whose_entry_cannot_be_read() {
    let cluster = TestCluster::start_with_passes(3, ALL_NODES);
    cluster.draft_and_sign("retirement.json", &["retire-center 1003"]);
    cluster.run_json("governance submit retirement.json --wait");
    get_stdout(cluster.run_orbital("cluster down"));
    let names = Vec::from_iter((1..=7).map(|number| format!("validator-1002-{number}")));
    for name in &names {
        for copy in ["mirror-1001", "control"] {
            let _absent = std::fs::remove_dir_all(cluster.directory.path().join(format!("cluster/{name}/data/{copy}")));
        }
    }
    get_stdout(cluster.run_orbital(&format!("cluster up --only {}", names.join(","))));
    assert_refusal(cluster.run_client("governance submit retirement.json --center 1002"), "may be in effect");
}

#[test]
fn relog_in_a_repeated_submit_only_with_the_profile_that_logged_the_closing() {
    check_relog_in_repeated_submit(true);
}

#[test]
fn relog_nothing_in_a_repeated_submit_if_the_first_one_did_not_wait() {
    check_relog_in_repeated_submit(false);
}

fn check_relog_in_repeated_submit(has_waited: bool) {
    let cluster = TestCluster::start_with_passes(2, ALL_NODES);
    cluster.draft_and_sign("close.json", &["close-epoch 1002 0"]);
    cluster.run_json(if has_waited { "governance submit close.json --wait" } else { "governance submit close.json" });
    let is_effective = || cluster.run_json("governance registry")["governance_sequence"] == 1;
    let is_known = || cluster.run_json("governance registry --as operator-2")["governance_sequence"] == 1;
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(240), || is_effective() && is_known()));
    for (options, has_relogged) in [("--as operator-2 --wait", false), ("--json", false), ("--wait", has_waited)] {
        let output = cluster.run_client(&format!("governance submit close.json {options}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(stderr.contains("Logged 0 orphaned"), has_relogged, "{options}: {stderr}");
        assert!(output.status.success() && stderr.contains("note: run `orbital relog") != has_relogged, "{stderr}");
    }
}

#[test]
fn list_the_open_commands_of_a_dead_center_before_closing_its_epoch() {
    let cluster = TestCluster::start_with_passes(2, "validator,gateway");
    let report = cluster.run_json("command issue --satellite 1 --apid 16 --data 01 --valid-for 600h --center 1002");
    let id = report["id"].as_str().unwrap();
    let is_mirrored = |number| {
        let source = format!("cluster/validator-1001-{number}/data/mirror-1002");
        let path = cluster.directory.path().join(source);
        let state = orbital_validator::read_stored_state(&path, orbital_fixtures::TestFleet::LOG);
        let index = report["location"]["index"].as_u64().unwrap();
        state.ok().flatten().is_some_and(|(_, receipts)| receipts.iter().any(|receipt| receipt.checkpoint.size > index))
    };
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(90), || (1..=7).all(is_mirrored)));
    get_stdout(cluster.run_orbital("cluster down"));
    let selectors = Vec::from_iter((1..=7).map(|number| format!("validator-1001-{number}"))).join(",");
    get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
    let error = get_error(cluster.run_orbital("governance draft close.json close-epoch 1002 0 --timeout 20s"));
    assert!(error.contains(id) && !error.contains("was not read"), "{error}");
    let error = get_error(cluster.run_orbital("governance draft revoke.json revoke-principal 1 --timeout 20s"));
    assert!(error.contains(id) && !error.contains("was not read"), "{error}");
}

#[test]
fn refuse_to_extend_draft_whose_key_was_revoked_meanwhile() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    get_stdout(cluster.run_orbital("key generate new.key"));
    let registration = "set-principal 20 new.key.pub --name new --roles operator";
    get_stdout(cluster.run_client(&format!("governance draft outdated.json {registration},approver")));
    get_stdout(cluster.run_client("governance draft unaffected.json revoke-principal 2"));
    cluster.draft_and_sign("revoke.json", &[registration, "revoke-principal 20"]);
    get_stdout(cluster.run_client("governance submit revoke.json --wait"));

    assert_refusal(cluster.run_client("governance draft outdated.json revoke-principal 4"), "a revocation overrides");
    get_stdout(cluster.run_client("governance draft unaffected.json revoke-principal 4"));
}

#[test]
fn register_operator_after_revocation_of_the_last_one() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    get_stdout(cluster.run_orbital("key generate new.key"));
    cluster.draft_and_sign("register.json", &["set-principal 20 new.key.pub --name new --roles operator,approver"]);
    assert_refusal(cluster.run_client("governance submit register.json --as auditor"), "none of the roles");

    cluster.draft_and_sign("revoke.json", &["revoke-principal 1", "revoke-principal 2"]);
    get_stdout(cluster.run_client("governance submit revoke.json"));
    let is_registered = || cluster.run_client("governance submit register.json --as auditor --wait").status.success();
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(240), is_registered));
    assert_eq!(cluster.run_json("governance registry --as auditor")["principals"]["20"]["name"], "new");
}

#[test]
fn keep_an_open_epoch_and_a_principal_under_overlapping_drafts() {
    let cluster = TestCluster::start_with_passes(2, "validator,gateway");
    let principals = cluster.run_json("governance registry")["principals"].take();
    let others = principals.as_object().unwrap().keys().filter(|id| *id != "4");
    let revocations = Vec::from_iter(others.map(|id| format!("revoke-principal {id}")));
    cluster.draft_and_sign("others.json", &Vec::from_iter(revocations.iter().map(String::as_str)));
    cluster.draft_and_sign("first.json", &["close-epoch 1002 0", "revoke-principal 4"]);
    cluster.draft_and_sign("second.json", &["close-epoch 1001 0"]);

    cluster.submit_pending_operation("first.json");
    assert_refusal(cluster.run_client("governance submit second.json"), "no center would have an open epoch");
    assert_refusal(cluster.run_client("governance submit others.json"), "no principal would remain");
}

#[test]
fn see_later_draft_beside_pending_governance_keys() {
    let cluster = TestCluster::start_with_passes(2, "validator,gateway");
    get_stdout(cluster.run_orbital("key generate governor.key"));
    cluster.draft_and_sign("keys.json", &["set-governance-keys --threshold 1 governor.key.pub"]);
    cluster.draft_and_sign("first.json", &["close-epoch 1002 0"]);
    cluster.submit_pending_operation("first.json");
    get_stdout(cluster.run_client("governance submit keys.json"));
    let get_state = || cluster.run_operator(async |client| client.get_pending_state(None).await);
    let has_new_keys = || get_state().registry.governance_keys.threshold == 1;
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(60), has_new_keys));

    cluster.draft_and_sign("second.json", &["close-epoch 1001 0"]);
    get_stdout(cluster.run_orbital("governance sign second.json --key governor.key --genesis cluster/genesis.json"));
    assert_refusal(cluster.run_client("governance submit second.json"), "no center would have an open epoch");
}

#[test]
fn name_the_principal_that_an_operation_replaces() {
    let cluster = TestCluster::start_with_passes(1, "validator,gateway");
    let create_registration = |id: u32, name: &str| {
        get_stdout(cluster.run_orbital(&format!("key generate {name}.key")));
        format!("set-principal {id} {name}.key.pub --name {name} --roles auditor")
    };
    let draft = cluster.run_client(&format!("governance draft alice.json {}", create_registration(2, "alice")));
    let signing = cluster.run_orbital(
        "governance sign alice.json --key cluster/governance/governor-1.key --genesis cluster/genesis.json",
    );
    for output in [draft, signing] {
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && text.contains("replaces principal 2, \"operator-2\""), "{text}");
    }

    // Both drafts find the number free.
    cluster.draft_and_sign("bob.json", &[&create_registration(20, "bob")]);
    cluster.draft_and_sign("carol.json", &[&create_registration(20, "carol")]);
    cluster.submit_pending_operation("bob.json");
    assert_refusal(cluster.run_client("governance submit carol.json"), "replaces principal 20, \"bob\"");
}

#[test]
fn repeat_pending_revocation_of_principal_that_has_a_new_key() {
    let cluster = TestCluster::start_with_passes(1, "validator,gateway");
    let revoked_key = cluster.run_json("governance registry")["principals"]["2"]["key"].take();
    for name in ["principal", "governor"] {
        get_stdout(cluster.run_orbital(&format!("key generate {name}.key")));
    }
    let registration = "set-principal 2 principal.key.pub --name operator-2 --roles operator";
    cluster.draft_and_sign("revoke.json", &["revoke-principal 2", registration]);
    cluster.submit_pending_operation("revoke.json");
    let draft = cluster.run_json("governance draft keys.json set-governance-keys --threshold 1 governor.key.pub");
    assert_eq!(draft["operation"]["actions"][0], serde_json::json!({"action": "revoke-key", "key": revoked_key}));
}

#[test]
fn upload_plan_in_the_encoding_that_the_registry_names() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    get_stdout(cluster.run_client("governance draft plan.json set-contact-plan plan.ionrc"));
    cluster.draft_and_sign("plan.json", &[]);
    get_stdout(cluster.run_client("governance submit plan.json --wait"));
    let expected = cluster.run_json("governance registry")["contact_plan"].take();
    assert_eq!(cluster.run_json("command upload plan.ionrc")["image"], expected);
}

#[test]
fn retire_center_without_wan_and_rotate_key_afterwards() {
    let cluster = TestCluster::create_with_passes(3);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(
        cluster
            .run_orbital("cluster init --satellite-count 4 --center-count 3 --plan plan.ionrc --speed 1200 --no-wan"),
    );
    get_stdout(cluster.run_orbital("cluster up"));
    let plan = std::fs::read_to_string(cluster.directory.path().join("plan.ionrc")).unwrap();
    cluster.write_file("reduced.ionrc", plan.replace(" 1003 ", " 1002 "));
    get_stdout(cluster.run_client("governance draft first.json retire-center 1003"));
    assert_refusal(
        cluster.run_client("governance draft first.json set-contact-plan reduced.ionrc"),
        "needs its passes",
    );
    cluster.draft_and_sign("first.json", &[]);
    get_stdout(cluster.run_client("governance submit first.json --wait"));
    let is_drafted = || cluster.run_client("governance draft second.json retire-center 1003").status.success();
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(240), is_drafted));
    cluster.draft_and_sign("second.json", &[]);
    get_stdout(cluster.run_client("governance submit second.json --wait"));
    get_stdout(cluster.run_orbital("cluster remove 1003"));
    let burn = cluster.run_json("command issue --satellite 1 --apid 0x100 --data 01");
    assert_eq!(burn["explanation"]["is_run_unknown"], false, "{burn:#}");
    assert_eq!(burn["unread_centers"], serde_json::json!([]));

    get_stdout(cluster.run_orbital("key generate new.key"));
    cluster.draft_and_sign("rotation.json", &["set-principal 2 new.key.pub --name operator-2 --roles operator"]);
    let mut command =
        super::create_command(cluster.directory.path(), "governance submit rotation.json --keep-commands");
    let mut child = command.spawn().unwrap();
    let has_ended =
        orbital_cluster::wait_until(std::time::Duration::from_secs(120), || child.try_wait().unwrap().is_some());
    child.kill().unwrap();
    assert!(has_ended && child.wait().unwrap().success());
}

#[test]
fn refuse_a_new_key_for_the_number_of_a_retired_satellite() {
    // No satellite runs. With passes, they would soon count as down, and a retirement would be refused for that reason.
    let links = (1..=4).flat_map(|satellite| [format!("1001 {satellite}"), format!("{satellite} 1001")]);
    let cluster = TestCluster::create_cluster_with_plan(
        links.map(|link| format!("a contact +80000 +900000 {link} 2000\n")).collect(),
    );
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    for name in ["added", "replacement"] {
        get_stdout(cluster.run_orbital(&format!("key generate {name}.key")));
    }
    cluster.write_file("own.key.pub", get_stdout(cluster.run_orbital("key show cluster/satellite-4/secret.key")));
    cluster.draft_and_sign("retire.json", &["set-satellite 5 added.key.pub", "retire-satellite 4"]);
    for action in ["set-satellite 5 added.key.pub", "retire-satellite 4"] {
        get_stdout(cluster.run_client(&format!("governance draft combined.json {action}")));
    }
    assert_refusal(
        cluster.run_client("governance draft combined.json set-satellite 4 replacement.key.pub"),
        "needs a new number",
    );
    cluster.submit_pending_operation("retire.json");
    assert_refusal(
        cluster.run_client("governance draft reuse.json set-satellite 4 replacement.key.pub"),
        "needs a new number",
    );
    get_stdout(cluster.run_client("governance draft return.json set-satellite 4 own.key.pub"));
}

#[test]
fn refuse_operation_that_revives_voided_plan_change() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    cluster.write_file(
        "added.ionrc",
        "a contact +9000000 +9000480 1001 2 2000\na contact +9000000 +9000480 2 1001 2000\n",
    );
    cluster.run_json("plan update --add added.ionrc --as planner");
    cluster.write_file("old.key.pub", get_stdout(cluster.run_orbital("key show cluster/clients/planner/secret.key")));
    get_stdout(cluster.run_orbital("key generate new.key"));
    let set_planner = |key: &str, role: &str| {
        let file = format!("{key}-{role}.json");
        cluster.draft_and_sign(&file, &[&format!("set-principal 6 {key}.key.pub --name planner --roles {role}")]);
        cluster.run_client(&format!("governance submit {file} --wait"))
    };
    get_stdout(set_planner("old", "auditor"));
    assert_refusal(set_planner("old", "planner"), "a voided plan change of planner 6");
    get_stdout(set_planner("new", "planner"));
}

#[test]
fn refuse_rotation_of_planner_key_that_ends_the_plan() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    for (name, slots) in [("plan.ionrc", 0..144), ("added.ionrc", 144..720)] {
        let format_pass = |slot: u32| {
            let period = format!("+{} +{}", 600 * slot, 600 * slot + 480);
            format!("a contact {period} 1001 {0} 2000\na contact {period} {0} 1001 2000\n", 1 + slot % 4)
        };
        cluster.write_file(name, slots.map(format_pass).collect::<String>());
    }
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 1"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    cluster.run_json("plan update --add added.ionrc --as planner");
    get_stdout(cluster.run_orbital("key generate new.key"));
    let rotation = "set-principal 6 new.key.pub --name planner --roles planner";
    cluster.draft_and_sign("rotation.json", &[rotation]);
    assert_refusal(cluster.run_client("governance submit rotation.json"), "without which the plan ends");

    cluster.run_json("plan status --output current.ionrc");
    get_stdout(cluster.run_client("governance draft both.json set-contact-plan current.ionrc"));
    cluster.draft_and_sign("both.json", &[rotation]);
    get_stdout(cluster.run_client("governance submit both.json"));
}

/// Writes `planners.json`, which adds 20 planners, and a service's `planner.toml`.
fn write_planner_files(cluster: &TestCluster) {
    let add_planner = |id| {
        get_stdout(cluster.run_orbital(&format!("key generate {id}.key")));
        format!("set-principal {id} {id}.key.pub --name planner-{id} --roles planner")
    };
    let actions = Vec::from_iter((100..120).map(add_planner));
    cluster.draft_and_sign("planners.json", &Vec::from_iter(actions.iter().map(String::as_str)));
    let config =
        "version = 1\ninstance = 'only'\nprofile = 'cluster/clients/planner/profile.toml'\nopportunities = 'absent'\n";
    cluster.write_file("planner.toml", config);
}

#[test]
fn refuse_start_of_planner_service_with_more_planners_than_it_supports() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    write_planner_files(&cluster);
    get_stdout(cluster.run_client("governance submit planners.json --wait"));
    let mut command = super::create_command(cluster.directory.path(), "planner --config planner.toml");
    let mut child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    orbital_cluster::wait_until(std::time::Duration::from_secs(60), || child.try_wait().unwrap().is_some());
    child.kill().unwrap();
    assert_refusal(child.wait_with_output().unwrap(), "supports at most 20");
}

#[test]
fn refuse_more_planners_than_the_planner_service_supports() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    write_planner_files(&cluster);
    let command = super::create_command(cluster.directory.path(), "planner --config planner.toml");
    let _planner = orbital_cluster::ChildProcess::spawn_command(command).unwrap();
    let has_heartbeat = || cluster.run_json("plan status")["planner"]["state"] != "unused";
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(120), has_heartbeat));
    assert_refusal(cluster.run_client("governance submit planners.json"), "supports at most 20");
}

#[test]
fn book_no_pass_at_retired_center() {
    let cluster = TestCluster::start_with_passes(3, ALL_NODES);
    cluster.draft_and_sign("retirement.json", &["retire-center 1003"]);
    get_stdout(cluster.run_client("governance submit retirement.json --wait"));
    for center in [1001, 1002] {
        cluster.run_json(&format!("plan outage {center} --duration 100d --as planner"));
    }
    let format_pass = |slot: u32| {
        let period = format!("+{} +{}", 600 * slot + 490, 600 * slot + 590);
        let satellite = 1 + (slot + 2) % 4;
        format!("a contact {period} 1003 {satellite} 2000\na contact {period} {satellite} 1003 2000\n")
    };
    cluster.write_file("offered.ionrc", (0..2_000).map(format_pass).collect::<String>());
    let id = cluster.run_json("command issue --satellite 2 --apid 0x100 --data 01 --valid-for 20d")["id"].take();
    let output = cluster
        .run_client(&format!("plan expedite --command {} --opportunities offered.ionrc --json", id.as_str().unwrap()));
    assert!(!String::from_utf8_lossy(&output.stdout).contains(r#""peer": 1003"#), "{output:?}");
    cluster.write_file("added.ionrc", format_pass(10_000));
    assert_refusal(cluster.run_client("plan update --add added.ionrc --as planner"), "names node 1003");
}

#[test]
fn draft_exported_plan_after_a_retirement() {
    let cluster = TestCluster::start_with_passes(2, ALL_NODES);
    cluster.draft_and_sign("retirement.json", &["retire-satellite 4"]);
    get_stdout(cluster.run_client("governance draft mixed.json retire-satellite 4"));
    let revocation = cluster.run_client("governance draft mixed.json revoke-principal 5");
    assert_refusal(revocation, "a revocation must not wait");
    get_stdout(cluster.run_client("governance submit retirement.json --wait"));
    get_stdout(cluster.run_client("plan status --output current.csv"));
    get_stdout(cluster.run_client("governance draft plan.json set-contact-plan current.csv"));
}

#[test]
fn upload_dictionary_of_two_files_again() {
    let cluster = TestCluster::start_with_passes(1, ALL_NODES);
    cluster.write_file("first.xml", include_str!("../../docs/example-dictionary.xml"));
    cluster.write_file("second.xml", r#"<SpaceSystem name="Second" xmlns="http://www.omg.org/spec/XTCE/20180204"/>"#);
    assert_refusal(cluster.run_client("command upload first.xml second.xml"), "no dictionary of the registry");
    get_stdout(cluster.run_client("governance draft dictionary.json set-dictionary first.xml second.xml"));
    cluster.draft_and_sign("dictionary.json", &[]);
    get_stdout(cluster.run_client("governance submit dictionary.json --wait"));
    assert!(get_stdout(cluster.run_client("command upload first.xml second.xml")).starts_with("uploaded dictionary"));
}
