//! What `orbital command status` says while the ground lacks the satellite's last word.

use super::{ALL_NODES, TestCluster, get_stdout};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_net::{Endpoint, RemotePeer, Service};
use orbital_protocol::LinkReport;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use serde_json::Value;

#[track_caller]
fn assert_explanation(status: &Value, expected_event: impl Into<Value>, expected_text: &str) {
    assert_eq!(status["explanation"]["awaited"], expected_event.into(), "{status:#}");
    assert!(status["explanation"]["text"].as_str().unwrap().contains(expected_text), "{status:#}");
}

#[test]
fn report_no_miss_between_start_time_and_downlink() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --execute-at +25min");
    let successor = cluster.approve_new_command(&format!("--satellite 3 --apid 16 --data 02 --after {burn}"));
    for id in [&burn, &successor] {
        cluster.wait_for_status(id, |status| status["stage"] == "accepted");
    }
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    cluster.wait_for_status(&burn, |status| status["explanation"].to_string().contains("last start time has passed"));
    for id in [&burn, &successor] {
        let status = cluster.run_json(&format!("command status {id}"));
        assert_explanation(&status, "outcome", "It may have run, so do not issue it again");
        assert!(status["forecast"].is_null(), "{status:#}");
    }
}

#[test]
fn forecast_no_start_of_burn_that_a_pending_rejoin_voids() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let accepted = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --not-before +400h");
    cluster.wait_for_status(&accepted, |status| status["stage"] == "accepted");
    get_stdout(cluster.run_orbital("cluster down"));
    let data_directory = cluster.directory.path().join("cluster/satellite-3/data");
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::create_dir(&data_directory).unwrap();
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator,satellite-3"));
    let unsent = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 02 --not-before +400h");
    for burn in [accepted, unsent] {
        let status = cluster.wait_for_status(&burn, |status| status["explanation"]["awaited"] == "outcome");
        assert_explanation(&status, "outcome", "refuses it once its rejoin is final");
        assert!(status["forecast"].is_null(), "{status:#}");
    }
}

#[test]
fn name_image_that_every_gateway_has_lost_and_load_it_after_upload() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    cluster.write_file("image.bin", vec![7; 10_000]);
    let load = cluster.run_json("command issue --satellite 3 --image image.bin")["id"].as_str().unwrap().to_owned();
    get_stdout(cluster.run_orbital("cluster down"));
    std::fs::remove_dir_all(cluster.directory.path().join("cluster/gateway-1001/data/blobs")).unwrap();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    cluster.run_json(&format!("command approve {load} --as operator-2"));
    let status = cluster.wait_for_status(&load, |status| status["stage"] == "accepted");
    assert_explanation(&status, "image-upload", "upload it again");
    assert!(status["forecast"].is_null(), "{status:#}");
    let output = cluster.run_orbital(&format!("command status {load}"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("run `orbital command upload FILE`"), "{output:?}");
    assert!(get_stdout(output).starts_with("accepted, but no gateway has its image"));
    get_stdout(cluster.run_orbital("command upload image.bin"));
    cluster.wait_for_status(&load, |status| status["stage"] == "executed");
}

/// Only the gateway of the load's center has the order, and the target takes the image from any gateway that holds it.
#[test]
fn name_missing_image_without_a_wan_exactly_when_no_gateway_holds_it() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    let format_contacts = |(center, satellite)| {
        format!("a contact +0 +900000 {center} {satellite} 2000\na contact +0 +900000 {satellite} {center} 2000\n")
    };
    let links = [1001, 1002].into_iter().flat_map(|center| (1..=4).map(move |satellite| (center, satellite)));
    cluster.write_file("plan.ionrc", links.map(format_contacts).collect::<String>());
    get_stdout(
        cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 60 --no-wan"),
    );
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    cluster.write_file("image.bin", vec![7; 10_000]);
    let load = cluster.run_json("command issue --satellite 3 --image image.bin")["id"].as_str().unwrap().to_owned();
    let restart_without_images = |centers: &[u16], selectors: &str| {
        get_stdout(cluster.run_orbital("cluster down"));
        for center in centers {
            std::fs::remove_dir_all(cluster.directory.path().join(format!("cluster/gateway-{center}/data/blobs")))
                .unwrap();
        }
        get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
    };
    // A satellite would carry the order to the other gateway.
    restart_without_images(&[1001, 1002], "validator,gateway-1001,satellite,emulator");
    cluster.run_json(&format!("command approve {load} --as operator-2"));
    cluster.wait_for_status(&load, |status| status["stage"] == "accepted");
    restart_without_images(&[], "validator,gateway");
    let wait_until_image_is_needed = || {
        let image = orbital_protocol::BlobId::from_bytes(&[7; 10_000]).unwrap();
        let start = std::time::Instant::now();
        cluster.run_operator(async |client| {
            for (center, is_needed) in [(1001, true), (1002, false)] {
                let fetch_status = || client.get_gateway_status(orbital_protocol::NodeId(center));
                while !fetch_status().await.is_ok_and(|status| status.missing_blobs.contains(&image) == is_needed) {
                    assert!(start.elapsed().as_secs() < 300, "gateway {center}: is_needed is not {is_needed}");
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                }
            }
        })
    };
    wait_until_image_is_needed();
    let status = cluster.wait_for_status(&load, |status| status["explanation"]["awaited"] == "image-upload");
    assert!(status["forecast"].is_null(), "{status:#}");

    get_stdout(cluster.run_orbital("command upload image.bin"));
    restart_without_images(&[1001], "validator,gateway");
    wait_until_image_is_needed();
    // The status of a gateway that answers too late is unknown.
    cluster.wait_for_status(&load, |status| status["explanation"]["awaited"] != "image-upload");
    restart_without_images(&[], ALL_NODES);
    cluster.wait_for_status(&load, |status| status["stage"] == "executed");
}

#[test]
fn say_that_cancellation_is_not_on_board_and_that_late_burn_gets_no_approval() {
    let cluster = TestCluster::start_cluster("validator");
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --execute-at +40h");
    cluster.run_json(&format!("command cancel {burn}"));
    assert_explanation(&cluster.run_json(&format!("command status {burn}")), "cancellation", "is not on board yet");
    let late = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01 --execute-at +0s --tolerance 0s");
    assert_explanation(&late, Value::Null, "It has no approval and gets none");
}

/// Satellite 3 only receives, so none of its outcomes arrives.
fn start_cluster_without_downlink() -> TestCluster {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    let uplinks = (1..=4).map(|satellite| format!("a contact +0 +900000 1001 {satellite} 2000\n"));
    let downlinks = [1, 2, 4].map(|satellite| format!("a contact +0 +900000 {satellite} 1001 2000\n"));
    cluster.write_file("plan.ionrc", uplinks.chain(downlinks).collect::<String>());
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 60"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    cluster
}

#[test]
fn await_outcome_of_successor_exactly_when_its_predecessor_may_have_run() {
    let cluster = start_cluster_without_downlink();
    let issue_command = |options: &str| {
        cluster.run_json(&format!("command issue --satellite 3 {options}"))["id"].as_str().unwrap().to_owned()
    };
    let burn = issue_command("--apid 0x100 --data 01");
    let successor = issue_command(&format!("--apid 16 --data 02 --after {burn}"));
    let is_forecast = |status: &Value| status["stage"] == "uplinked" && !status["miss_probability"].is_null();
    assert_explanation(&cluster.wait_for_status(&successor, is_forecast), "acceptance", "may be on board");

    cluster.run_json(&format!("command approve {burn} --as operator-2"));
    for id in [&burn, &successor] {
        let status = cluster.wait_for_status(id, |status| status["stage"] == "uplinked");
        assert_explanation(&status, "outcome", "It may have run, so do not issue it again");
        assert!(status["forecast"].is_null(), "{status:#}");
    }
}

#[test]
fn name_limit_that_keeps_a_command_from_the_gate() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    let pairs = (1..=4).flat_map(|satellite| [format!("1001 {satellite}"), format!("{satellite} 1001")]);
    cluster
        .write_file("plan.ionrc", pairs.map(|pair| format!("a contact +0 +900000 {pair} 2000\n")).collect::<String>());
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 600"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let steps = "[[step]]\npacket = \"1010c0000001c000\"\n".repeat(128);
    let header = "name = \"load\"\nreason = \"test\"\nsatellites = [3]\nnot_before = \"+400h\"\n";
    cluster.write_file("campaign.toml", format!("{header}{steps}"));
    let campaign = cluster.run_json("campaign issue campaign.toml")["id"].as_str().unwrap().to_owned();
    cluster.run_json(&format!("campaign approve {campaign} --as operator-2"));
    cluster.wait_for_status(&campaign, |status| status["stage"] == "accepted");
    let excess = cluster.run_json("command issue --satellite 3 --apid 16 --data 01 --not-before +400h");
    let status = cluster
        .wait_for_status(excess["id"].as_str().unwrap(), |status| status["explanation"]["awaited"] == "capacity");
    assert_explanation(&status, "capacity", "too many waiting or recent commands");
    assert!(status["forecast"].is_null(), "{status:#}");
    assert_eq!(fetch_link_report_as_earlier_client(&cluster).stalled_commands, []);
}

/// Sends the request of release 59c83e23, which cannot decode a report with `stalled_commands`.
#[tokio::main(flavor = "current_thread")]
async fn fetch_link_report_as_earlier_client(cluster: &TestCluster) -> LinkReport {
    let profile_path = cluster.directory.path().join("cluster/clients/operator-1/profile.toml");
    let profile = ClientProfile::read_file(&profile_path).unwrap();
    let client = orbital_client::Client::from_profile(&profile).unwrap();
    let session = client.get_session();
    let keys = orbital_config::read_secret_keys(&profile.key).unwrap();
    let gateway = profile.gateways[0];
    let key = session.get_head().state.registry.centers[&gateway.center].gateway.ed25519;
    let endpoint = Endpoint::new(&keys, session.get_context().genesis_hash);
    let peer = RemotePeer { address: gateway.address, key };
    let mut connection = endpoint.connect_peer(&peer, Service::GatewayClient).await.unwrap();
    connection.writer.write_message(&GatewayRequest::GetLinkReport).await.unwrap();
    match connection.reader.read_message().await.unwrap() {
        GatewayResponse::LinkReport(report) => report,
        response => panic!("expected LinkReport, got {response:?}"),
    }
}

#[test]
fn expect_no_arrival_of_unsent_cancellation_at_unread_center_without_a_wan() {
    let cluster = TestCluster::create_with_passes(2);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(
        cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 1 --no-wan"),
    );
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --execute-at +40h");
    cluster.run_json(&format!("command cancel {burn}"));
    cluster.run_operator(async |client| {
        let center = orbital_protocol::NodeId::FIRST_CENTER;
        let mut report = client.get_command_report(center, burn.parse().unwrap()).await.unwrap();
        let plan = client.get_contact_plan().await.unwrap();
        for unread_centers in [vec![], vec![center]] {
            report.set_unread_centers(&unread_centers);
            let progress = client.forecast_commands(&[&report], &plan, report.logged_at).await.unwrap()[0];
            assert_eq!(progress.cancellation_arrival.is_some(), unread_centers.is_empty());
        }
    });
}

/// Each satellite meets one of two centers every 40 minutes, in wall time, so no pass ends during a test.
fn start_slow_cluster(selectors: &str) -> TestCluster {
    let cluster = TestCluster::create_with_passes(2);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 1"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {selectors}")));
    cluster
}

#[test]
fn forecast_unapproved_burn_and_deny_its_run_while_no_root_block_can_be_final() {
    let cluster = start_slow_cluster("validator-1001,gateway");
    let status = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01");
    let approved = cluster.run_json(&format!("command approve {} --as operator-2", status["id"].as_str().unwrap()));
    assert_explanation(&status, "approval", "It needs an approval");
    assert_explanation(&approved, "root-finality", "is sent once it is root-final");
    for status in [status, approved] {
        assert_eq!(status["unread_centers"], serde_json::json!([1002]));
        assert_eq!(status["explanation"]["is_run_unknown"], false, "{status:#}");
        assert_eq!(status["explanation"]["forecast_state"], "available", "{status:#}");
        assert_two_sweeps(&status);
    }
}

/// One sweep of a slow cluster ends within 40 minutes, and two cannot end earlier.
#[track_caller]
fn assert_two_sweeps(status: &Value) {
    assert!(status["forecast"]["root_final"]["expected_ms"].as_u64().unwrap() >= 2_400_000, "{status:#}");
}

#[test]
fn forecast_two_sweeps_for_draft_while_an_endorsing_center_is_down() {
    let cluster = start_slow_cluster("validator-1001,gateway-1001");
    let draft = cluster.run_json("command issue --satellite 3 --apid 0x100 --data 01 --dry-run");
    assert_two_sweeps(&draft);
}

#[test]
fn name_start_of_original_as_cause_that_replacement_is_late() {
    let cluster = start_slow_cluster("validator,gateway");
    let original = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --execute-at +15min");
    let options = format!("--satellite 3 --apid 0x100 --data 02 --execute-at +40h --replaces {original}");
    let output = cluster.run_client(&format!("command issue {options}"));
    for text in [String::from_utf8_lossy(&output.stderr).into_owned(), get_stdout(output)] {
        assert!(text.contains("arrive after the start time of another command of its group"), "{text}");
    }
}

#[test]
fn show_no_forecast_of_burn_that_a_pending_operation_voids_in_any_view() {
    for action in ["revoke-principal 2", "close-epoch 1001 0"] {
        let cluster = start_slow_cluster("validator,gateway");
        cluster.write_file("campaign.toml", format!("{CAMPAIGN_HEADER}{BURN_STEP}"));
        let burn = cluster.run_json("campaign issue campaign.toml")["id"].as_str().unwrap().to_owned();
        assert!(
            !cluster.run_json(&format!("campaign approve {burn} --as operator-2"))["commands"][0]["forecast"].is_null()
        );
        get_stdout(cluster.run_client(&format!("governance draft --void-commands operation.json {action}")));
        for number in 1..=2 {
            let options = format!("--key cluster/governance/governor-{number}.key --genesis cluster/genesis.json");
            get_stdout(cluster.run_orbital(&format!("governance sign operation.json --void-commands {options}")));
        }
        get_stdout(cluster.run_client("governance submit operation.json --void-commands --center 1002"));
        let status = cluster.wait_for_status(&burn, |status| status["forecast"].is_null());
        assert_eq!(status["explanation"]["obstacles"][0]["kind"], "voiding-pending", "{status:#}");
        let text = get_stdout(cluster.run_client(&format!("campaign status {burn}")));
        assert!(text.starts_with("1 voiding-pending") && text.contains("operation voids it"), "{text}");
    }
}

const CAMPAIGN_HEADER: &str = "name = \"burns\"\nsatellites = [3]\n";
const BURN_STEP: &str = "[[step]]\npacket = \"1100c000000001\"\n";

#[test]
fn count_commands_of_campaign_under_their_obstacles() {
    let cluster = start_slow_cluster("validator,gateway");
    let steps = ["01", "02", "03"].map(|data| BURN_STEP.replace("01\"", &format!("{data}\""))).concat();
    cluster.write_file("campaign.toml", format!("{CAMPAIGN_HEADER}{steps}"));
    for (is_approved, expected) in [
        (false, serde_json::json!({"withdrawn": 1, "unapprovable": 2})),
        (true, serde_json::json!({"cancellation-pending": 1, "predecessor-stopped": 2})),
    ] {
        let campaign = cluster.run_json("campaign issue campaign.toml");
        let [id, first] = [&campaign["id"], &campaign["commands"][0]["id"]].map(|id| id.as_str().unwrap());
        if is_approved {
            cluster.run_json(&format!("campaign approve {id} --as operator-2"));
        }
        cluster.run_json(&format!("command cancel {first}"));
        assert_eq!(cluster.run_json(&format!("campaign status {id}"))["status_counts"], expected);
        assert_eq!(cluster.run_json("campaign list")[usize::from(is_approved)]["status_counts"], expected);
    }
}

#[test]
fn show_warning_of_campaign_command_beside_its_forecast() {
    let cluster = start_slow_cluster("validator,gateway");
    cluster.write_file("campaign.toml", format!("{CAMPAIGN_HEADER}{BURN_STEP}"));
    let burn = cluster.run_json("campaign issue campaign.toml")["id"].as_str().unwrap().to_owned();
    cluster.run_client(&format!("command cancel {burn} --as operator-2"));
    let text = get_stdout(cluster.run_client(&format!("campaign status {burn}")));
    assert!(text.contains("  runs ") && text.contains("which needs a second signature"), "{text}");
}

#[test]
fn forecast_root_final_burn_while_its_center_is_down() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up"));
    let burn = cluster.approve_new_command("--satellite 3 --apid 0x100 --data 01 --not-before +200h");
    cluster.wait_for_status(&burn, |status| status["stage"] == "accepted");
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("cluster up --only validator-1002,gateway-1002,satellite,emulator"));
    let status = cluster.wait_for_status(&format!("{burn} --center 1002"), |status| status["stage"] == "accepted");
    assert_eq!(status["unread_centers"], serde_json::json!([1001]));
    assert!(!status["forecast"].is_null(), "{status:#}");
}

#[test]
fn refuse_predecessor_of_another_satellite_in_dry_run_as_in_issue() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let other = cluster.run_json("command issue --satellite 2 --apid 16 --data 01")["id"].take();
    let arguments = format!("command issue --satellite 3 --apid 16 --data 01 --after {}", other.as_str().unwrap());
    for option in [" --dry-run", ""] {
        let error = super::get_error(cluster.run_client(&format!("{arguments}{option}")));
        assert!(error.contains("cannot know predecessor"), "{error}");
    }
}

/// Gateways with new disks answer in the same way after they have sent the command.
#[test]
fn count_possible_run_after_a_planned_pass_although_no_gateway_reports_an_uplink() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let id = cluster.run_json("command issue --satellite 3 --apid 16 --data 01 --valid-for 10d")["id"].take();
    // One revolution of 40 minutes takes 2 s.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let status = cluster.run_json(&format!("command status {}", id.as_str().unwrap()));
    assert_eq!(status["stage"], "awaiting-uplink");
    assert_explanation(&status, "outcome", "It may have run");
}
