//! Forecasts that depend on more than their own command. No satellite runs, so no command leaves the ground.

use super::{TestCluster, get_stdout};
use rustix::process::Signal;
use serde_json::{Value, json};

const BURN: &str = "--satellite 3 --apid 0x100 --data 01";

/// Each satellite has a pass of 8 minutes every 40, at centers 1001 and 1002 in turn. Mission time is wall time.
fn start_ground() -> TestCluster {
    let cluster = TestCluster::create_with_passes(2);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 3 --plan plan.ionrc --speed 1"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    cluster
}

fn wait_for_forecast(cluster: &TestCluster, id: &str) -> Value {
    cluster.wait_for_status(id, |status| !status["forecast"].is_null())["forecast"].clone()
}

#[test]
fn forecast_anchored_burn_of_stopped_center() {
    let cluster = start_ground();
    let burn = cluster.run_json(&format!("command issue {BURN} --execute-at +20h --center 1003"))["id"].clone();
    let burn = burn.as_str().unwrap();
    cluster.run_json(&format!("command approve {burn} --as operator-2 --center 1003"));
    super::history::wait_until(|| {
        cluster.run_operator(async |client| {
            let center = orbital_protocol::NodeId(1001);
            let report = client.get_command_report(center, burn.parse().unwrap()).await.unwrap();
            client.get_vote_progress(center, report.location).await.is_ok_and(|progress| progress.height.is_some())
        })
    });
    for name in (1..=7).map(|number| format!("validator-1003-{number}")).chain(["gateway-1003".into()]) {
        cluster.signal_node(&json!(name), Signal::KILL);
    }
    let forecast = wait_for_forecast(&cluster, burn);
    assert!(forecast["on_time_probability"].as_f64() > Some(0.9), "{forecast:#}");
}

#[test]
fn forecast_selection_by_image_of_its_alternative_and_warn_that_default_runs() {
    let cluster = start_ground();
    let default = cluster.approve_new_command(&format!("{BURN} --execute-at +3h"));
    cluster.write_file("image.bin", vec![7; 8_000_000]);
    let alternative = cluster
        .approve_new_command(&format!("--satellite 3 --image image.bin --execute-at +30h --alternative-to {default}"));
    cluster.run_json(&format!("command select {alternative}"));
    let selection = cluster.run_json(&format!("command select {alternative} --as operator-2"))["selection"].clone();
    assert_eq!(wait_for_forecast(&cluster, selection.as_str().unwrap())["warning"], "expected-to-miss-window");
    cluster.wait_for_status(&default, |status| {
        status["explanation"]["warnings"].to_string().contains("this command runs")
    });
}

#[test]
fn expect_replacement_of_untimed_burn_to_precede_it_in_their_common_pass() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    // Satellite 3 has passes only from the sixth hour on.
    let format_pass = |slot: u32| {
        let (satellite, period) = (1 + slot % 4, format!("+{} +{}", 600 * slot, 600 * slot + 480));
        format!("a contact {period} 1001 {satellite} 2000\na contact {period} {satellite} 1001 2000\n")
    };
    cluster.write_file(
        "plan.ionrc",
        String::from_iter((0..400).filter(|slot| slot % 4 != 2 || *slot > 36).map(format_pass)),
    );
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 1 --plan plan.ionrc --speed 1"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let old = cluster.approve_new_command(BURN);
    let new = cluster.approve_new_command(&format!("--satellite 3 --apid 0x100 --data 02 --replaces {old}"));
    let forecast = wait_for_forecast(&cluster, &new);
    assert!(forecast["on_time_probability"].as_f64() > Some(0.5), "{forecast:#}");
    assert_eq!(cluster.run_json(&format!("command status {old}"))["explanation"]["is_decision_late"], false);
}

#[test]
fn deny_no_burn_behind_long_sequence() {
    let cluster = start_ground();
    let steps = String::from_iter(
        (0..300).map(|index| format!("[[step]]\npacket = '1010c00000010100'\nexecute_at = '+{}s'\n", 36_000 + index)),
    );
    cluster.write_file("long.toml", format!("name = 'long'\nsatellites = [3]\n{steps}"));
    let last = cluster.run_json("campaign issue long.toml")["id"].clone();
    let burn = cluster.approve_new_command(&format!("{BURN} --execute-at +20h --after {}", last.as_str().unwrap()));
    let forecast = wait_for_forecast(&cluster, &burn);
    assert!(forecast["on_time_probability"].as_f64() > Some(0.9), "{forecast:#}");
}

#[test]
fn forecast_no_command_of_campaign_that_cannot_be_approved() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    cluster.write_file("pair.toml", "name = 'pair'\nsatellites = [1, 2]\n[[step]]\npacket = '1100c0000001beef'\n");
    let commands = cluster.run_json("campaign issue pair.toml")["commands"].clone();
    let [first, second] = [0, 1].map(|index| commands[index]["id"].as_str().unwrap().to_owned());
    cluster.run_json(&format!("command cancel {first}"));
    let status = cluster.run_json(&format!("command status {second}"));
    assert_eq!(
        (&status["explanation"]["obstacles"][0]["kind"], &status["forecast"]),
        (&json!("unapprovable"), &Value::Null)
    );
}

#[test]
fn forecast_load_behind_the_image_of_an_unrelated_command() {
    let cluster = start_ground();
    // The first image needs ten passes, or over six hours.
    cluster.write_file("large.bin", vec![7; 8_000_000]);
    cluster.write_file("small.bin", vec![8; 400_000]);
    let large = cluster.approve_new_command("--satellite 3 --image large.bin --valid-for 20h");
    let small = cluster.approve_new_command("--satellite 3 --image small.bin --valid-for 20h");
    let unaffected = cluster.approve_new_command("--satellite 2 --image small.bin --valid-for 20h");
    let [large, small, unaffected] = [large, small, unaffected]
        .map(|id| wait_for_forecast(&cluster, &id)["executed"]["expected_ms"].as_u64().unwrap());
    assert!(unaffected < large && large < small, "{unaffected}, {large}, {small}");
}
