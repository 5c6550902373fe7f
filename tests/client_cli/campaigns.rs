//! Commands by name, dry runs, UTC and `orbital campaign`.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use serde_json::json;

const DICTIONARY: &str = include_str!("../../docs/example-dictionary.xml");
const CAMPAIGN: &str = include_str!("../../docs/example-campaign.toml");
const BURN_TEXT: &str = "/fleet/burn(delta_v = 0.25 m/s, direction = PROGRADE)";
const ISSUE_BURN: &str = "command issue --satellite 3 burn delta_v=0.25 direction=PROGRADE";

fn set_dictionary(cluster: &TestCluster, name: &str, text: &str) {
    cluster.write_file(&format!("{name}.xml"), text);
    get_stdout(cluster.run_client(&format!("governance draft {name}.json set-dictionary {name}.xml")));
    for number in 1..=2 {
        let key = format!("cluster/governance/governor-{number}.key");
        get_stdout(
            cluster.run_orbital(&format!("governance sign {name}.json --key {key} --genesis cluster/genesis.json")),
        );
    }
    get_stdout(cluster.run_client(&format!("governance submit {name}.json --wait")));
}

fn start_with_dictionary() -> TestCluster {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    assert!(get_error(cluster.run_client(ISSUE_BURN)).contains("names no command dictionary"));
    set_dictionary(&cluster, "first", DICTIONARY);
    cluster
}

#[track_caller]
fn assert_contains_all(text: &str, expected: &[&str]) {
    expected.iter().for_each(|part| assert!(text.contains(part), "{part:?} is missing from:\n{text}"));
    assert!(!text.contains('\x1b') && !text.contains("T+"), "{text}");
}

#[test]
fn show_named_command_with_reason_and_utc_everywhere() {
    let cluster = start_with_dictionary();
    assert_contains_all(
        &get_stdout(cluster.run_client("command dictionary burn")),
        &["delta_v: number, >= 0 and <= 5, in m/s"],
    );
    let draft = cluster.run_json(&format!("{ISSUE_BURN} --execute-at +30h --dry-run"));
    let time = draft["command"]["execute_at_utc"].as_str().unwrap();
    assert_eq!(draft["forecast"]["executed"]["expected_utc"], time);
    assert_eq!(cluster.run_json("command history"), json!([]));

    let report = cluster.run_json(&format!("{ISSUE_BURN} --execute-at {time} --reason =drag\x1b[2J"));
    assert_eq!(report["command"]["order"]["execute_at"], draft["command"]["order"]["execute_at"]);
    let status = format!("command status {}", report["id"].as_str().unwrap());
    let index = &report["location"]["index"];
    let get = format!("get {index} --proof proof.json");
    let verify = "verify proof.json --genesis cluster/genesis.json";
    for arguments in [&*status, "command history", "command history --csv -", "log", &get] {
        assert_contains_all(&get_stdout(cluster.run_client(arguments)), &[BURN_TEXT, r"=drag\u{1b}[2J"]);
    }
    assert_contains_all(&get_stdout(cluster.run_orbital(verify)), &["NOT DECODED: packet 1100c0"]);
    assert_contains_all(&get_stdout(cluster.run_orbital(&format!("{verify} --dictionary first.xml"))), &[BURN_TEXT]);
    let successor =
        cluster.run_json(&format!("{ISSUE_BURN} --dry-run --valid-for 20h --after {}", report["id"].as_str().unwrap()));
    assert_eq!(successor["forecast"]["executed"]["expected_utc"], time);
    assert_eq!(successor["forecast"]["warning"], "expected-to-miss-window");

    set_dictionary(&cluster, "second", &DICTIONARY.replace("m/s", "km/s"));
    let expected = [BURN_TEXT, "the current one gives /fleet/burn(delta_v = 0.25 km/s", "author     operator-1", time];
    assert_contains_all(&get_stdout(cluster.run_client(&status)), &expected);
}

#[test]
fn execute_campaign_after_one_approval_unless_a_part_is_cancelled() {
    let cluster = start_with_dictionary();
    cluster.write_file("image.bin", vec![7; 20_000]);
    cluster.write_file("raise.toml", format!("{CAMPAIGN}[[step]]\nimage = \"image.bin\"\nsatellites = [2]\n"));
    let expected = ["13 commands for 4 satellites", BURN_TEXT, "Drag make-up", "0 of 20000 bytes sent"];
    assert_contains_all(&get_stdout(cluster.run_client("campaign issue raise.toml --dry-run")), &expected);
    assert_eq!(cluster.run_json("command history"), json!([]));

    let campaigns = [(); 2].map(|()| cluster.run_json("campaign issue raise.toml"));
    assert_eq!(campaigns[0]["stage_counts"], json!({"awaiting-approval": 13}));
    let [id, cancelled_id] = campaigns.each_ref().map(|campaign| campaign["id"].as_str().unwrap());
    let member = campaigns[1]["commands"][5]["id"].as_str().unwrap();
    let run_approver = |arguments: String| cluster.run_client(&format!("{arguments} --as operator-2"));
    assert_contains_all(&get_stdout(run_approver(format!("campaign status {id}"))), &expected);
    assert!(get_error(cluster.run_client(&format!("campaign approve {id}"))).contains("a different operator"));
    assert!(get_error(run_approver(format!("command approve {member}"))).contains("as a whole"));
    assert!(get_error(run_approver(format!("campaign approve {member}"))).contains("not the identifier of a campaign"));
    assert!(get_error(run_approver(format!("campaign cancel {id}"))).contains("only an operator who signed"));

    get_stdout(cluster.run_client(&format!("command cancel {member}")));
    assert!(
        get_error(run_approver(format!("campaign approve {cancelled_id}")))
            .contains(&format!("command {member} cannot be approved"))
    );
    assert_eq!(cluster.run_json(&format!("campaign cancel {cancelled_id}"))["requested_count"], 12);
    let executed = cluster.run_json(&format!("campaign approve {id} --as operator-2 --wait"));
    assert_eq!(executed["stage_counts"], json!({"executed": 13}));
    let digest = orbital_protocol::Hash::compute(&[7; 20_000]);
    let expected = ["satellite 1    unknown", &format!("satellite 2    {digest}  executed at")];
    assert_contains_all(&get_stdout(cluster.run_client("command images")), &expected);
    let list = cluster.run_json("campaign list");
    assert_eq!((&list[0]["id"], &list[1]["id"]), (&json!(id), &json!(cancelled_id)));
    assert!(list[1]["stage_counts"]["executed"].is_null());
}

#[test]
fn cancel_campaign_with_few_entries_at_both_centers() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up"));
    // A successor would end as `predecessor-failed` if its own cancellation came a pass later.
    let format_step = |index: u32| {
        let start_min = 190 * 60 + 5 * index;
        format!(
            "[[step]]\npacket = \"1100c0000001c0{index:02x}\"\nindependent = true\nexecute_at = \"+{start_min}min\"\n"
        )
    };
    let steps = String::from_iter((0..64).map(format_step));
    let header = "name = \"load\"\nreason = \"test\"\nsatellites = [1, 2]\nvalid_for = \"200h\"\n";
    cluster.write_file("campaign.toml", format!("{header}{steps}"));
    let id = cluster.run_json("campaign issue campaign.toml")["id"].as_str().unwrap().to_owned();
    get_stdout(cluster.run_client(&format!("campaign approve {id} --as operator-2")));
    // The approver is not the owner, so the entries need the commands as evidence.
    get_stdout(cluster.run_client(&format!("campaign cancel {id} --as operator-2 --center 1002")));
    for center in [1001, 1002] {
        let log = get_stdout(cluster.run_client(&format!("log --center {center} --from 0 --json")));
        let entries = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        let target_counts =
            entries.filter_map(|entry| Some(entry["leaf"]["entry"]["order"]["action"]["targets"].as_array()?.len()));
        let target_counts = Vec::from_iter(target_counts);
        assert!(target_counts.len() <= 12 && target_counts.iter().sum::<usize>() == 128, "{center}: {target_counts:?}");
    }
    let get_counts = || cluster.run_json(&format!("campaign status {id}"))["stage_counts"].take();
    let is_cancelled = || get_counts() == json!({"cancelled": 128});
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(120), is_cancelled), "{}", get_counts());
    // The answer to each entry holds a copy of it, which must fit in a link of the outcome chain.
    let are_answered = || {
        let reports = cluster.run_json("command history");
        reports.as_array().unwrap().iter().all(|report| report["is_terminal"] == true)
    };
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(120), are_answered));

    // A history lists the entries, which the gate has executed, and none of their commands.
    let log = get_stdout(cluster.run_client("log --center 1001 --from 0"));
    let mut cancelled_count = 0;
    let has_proof = || {
        let output = cluster.run_client("command history --satellite 1 --proof history.json --json");
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let records = summary["commands"].as_array().into_iter().flatten().map(|command| &command["record"]);
        let count_targets = |record: &serde_json::Value| Some(record["order"]["action"]["targets"].as_array()?.len());
        cancelled_count = records.map(count_targets).sum::<Option<usize>>().unwrap_or_default();
        output.status.success() && cancelled_count == 64
    };
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(120), has_proof), "{cancelled_count}");
    get_stdout(cluster.run_orbital("verify history.json --genesis cluster/genesis.json"));
    assert!(log.lines().any(|line| line.contains("cancel ") && line.contains(&id)), "{log}");
}

#[test]
fn refuse_campaign_that_cannot_be_on_board_between_two_uplinks() {
    let format_pass = |slot: u32| {
        let (start_s, satellite) = (slot / 4 * 86_400 + slot % 4 * 900, slot % 4 + 1);
        let period = format!("+{start_s} +{}", start_s + 600);
        format!("a contact {period} 1001 {satellite} 100000\na contact {period} {satellite} 1001 100000\n")
    };
    let cluster = TestCluster::create_cluster_with_plan((0..40).map(format_pass).collect());
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let format_row = |index: usize| {
        let packet = orbital_protocol::create_telecommand_packet(0x100, &index.to_le_bytes().repeat(500)).unwrap();
        format!("1,{},+36h,48h\n", hex::encode(packet))
    };
    let rows: String = (0..128).map(format_row).collect();
    cluster.write_file("steps.csv", format!("satellite,packet,execute_at,valid_for\n{rows}"));
    for options in [" --dry-run", "", " --dry-run", ""] {
        get_stdout(cluster.run_client(&format!("campaign issue steps.csv{options}")));
    }
    for options in [" --dry-run", ""] {
        let error = get_error(cluster.run_client(&format!("campaign issue steps.csv{options}")));
        assert!(error.contains("cannot be on board in time"), "{error}");
    }
}

#[test]
fn name_open_commands_when_a_campaign_identifier_cancels_only_one() {
    let cluster = TestCluster::start_cluster(super::ALL_NODES);
    let text = "name = 'raise'\nsatellites = '1-3'\n[[step]]\npacket = '1100c000000001'\nexecute_at = '+40h'\n";
    cluster.write_file("campaign.toml", text);
    let id = cluster.run_json("campaign issue campaign.toml")["id"].as_str().unwrap().to_owned();
    cluster.run_json(&format!("campaign approve {id} --as operator-2"));
    let output = cluster.run_client(&format!("command cancel {id} --wait --json"));
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["open_commands"].as_array().unwrap().len(), 2);
    assert!(get_error(output).contains(&format!("orbital campaign cancel {id}")));
    assert_eq!(cluster.run_json(&format!("command cancel {id} --wait --single"))["result"], "cancelled");
}

#[test]
fn execute_routine_campaign_as_sequences_without_its_cancelled_command() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let format_step = |index: u8, fields: &str| format!("[[step]]\npacket = \"1010c000000101{index:02x}\"\n{fields}\n");
    let steps = (0..20).map(|index| format_step(index, "")).chain([format_step(20, "execute_at = \"+190h\"")]);
    let header = "name = \"upload\"\nsatellites = [1, 2]\nvalid_for = \"200h\"\n";
    cluster.write_file("upload.toml", format!("{header}{}", String::from_iter(steps)));
    let campaign = cluster.run_json("campaign issue upload.toml");
    let get_id = |index: usize| campaign["commands"][index]["id"].as_str().unwrap();
    get_stdout(cluster.run_client(&format!("command cancel {} --wait", get_id(20))));
    for index in [19, 40] {
        let report = cluster.run_json(&format!("command status {} --wait", get_id(index)));
        assert_eq!(
            (&report["stage"], &report["command"]["sequence"]["command_count"]),
            (&json!("executed"), &json!(21))
        );
    }
    let status = cluster.run_json(&format!("campaign status {}", get_id(41)));
    assert_eq!((&status["stage_counts"]["executed"], &status["stage_counts"]["cancelled"]), (&json!(40), &json!(1)));
    get_stdout(cluster.run_client(&format!("get {} --proof proof.json", status["commands"][5]["location"]["index"])));
    assert_contains_all(
        &get_stdout(cluster.run_orbital("verify proof.json --genesis cluster/genesis.json")),
        &[get_id(5)],
    );
}
