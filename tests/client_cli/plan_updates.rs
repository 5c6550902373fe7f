//! `orbital plan update` in a fleet without a planner service.

use super::{TestCluster, get_stdout};
use orbital_contact_plan::{FleetPlan, Notice, NoticeSummary};
use orbital_protocol::MissionTime;

impl TestCluster {
    /// Writes a pass that starts `delay_s` after the base plan has ended, and returns the file's name.
    fn write_pass(&self, delay_s: u64) -> String {
        let name = format!("pass-{delay_s}.ionrc");
        let period = format!("+{} +{}", 1_000_000 + delay_s, 1_000_480 + delay_s);
        self.write_file(&name, format!("a contact {period} 1001 2 2000\na contact {period} 2 1001 2000\n"));
        name
    }

    fn read_fleet_plan(&self) -> FleetPlan {
        self.run_operator(async |client| client.get_fleet_plan().await.unwrap())
    }
}

#[test]
fn move_pass_without_using_the_limit_of_notices() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    cluster.run_json(&format!("plan update --add {} --as planner", cluster.write_pass(0)));
    for delay_s in 0..3 {
        let [previous, next] = [delay_s, delay_s + 1].map(|delay_s| cluster.write_pass(delay_s));
        cluster.run_json(&format!("plan update --cancel {previous} --add {next} --as planner"));
    }
    let changes = cluster.read_fleet_plan().changes;
    assert_eq!(changes.list_changes().filter_map(|(_, signed)| Notice::from_change(&signed.change)).count(), 0);
}

#[test]
fn protect_every_added_pass_from_a_later_planner_service() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    for index in 0..40 {
        cluster.run_json(&format!("plan update --add {} --as planner", cluster.write_pass(600 * index)));
    }
    let summary = NoticeSummary::from_changes(&cluster.read_fleet_plan().changes, MissionTime::ZERO);
    assert_eq!(summary.list_requests().filter(|request| !request.is_cancellation).count(), 40);
}

#[test]
fn name_outage_that_a_new_base_plan_voids() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let get_warnings = |arguments: &str| {
        let output = cluster.run_client(arguments);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let declare_outage = || get_warnings("plan outage 2 --duration 100d --as planner");
    assert_eq!(declare_outage(), "");
    cluster.run_json(&format!("plan update --add {} --as planner", cluster.write_pass(0)));
    get_warnings("plan status --output current.ionrc");
    get_warnings("governance draft plan.json set-contact-plan current.ionrc");
    for number in 1..=2 {
        let key = format!("cluster/governance/governor-{number}.key");
        get_stdout(
            cluster.run_orbital(&format!("governance sign plan.json --key {key} --genesis cluster/genesis.json")),
        );
    }
    let warnings = get_warnings("governance submit plan.json");
    assert!(warnings.contains("voids the outage of satellite 2 from"), "{warnings}");
    assert!(warnings.contains("requests to book or cancel 1 passes"), "{warnings}");
    let has_warning = || declare_outage().contains("a pending governance operation");
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(60), has_warning));
}

#[test]
fn count_possible_run_in_pass_that_was_cancelled_while_its_gateway_was_silent() {
    let cluster = TestCluster::create_with_passes(2);
    // The only pass of satellite 3 is at the silent gateway.
    let plan = std::fs::read_to_string(cluster.directory.path().join("plan.ionrc")).unwrap();
    let mut plan = String::from_iter(plan.split_inclusive('\n').filter(|line| !line.contains(" 3 ")));
    plan += "a contact +800000 +800480 1002 3 2000\na contact +800000 +800480 3 1002 2000\n";
    cluster.write_file("plan.ionrc", &plan);
    std::fs::remove_dir_all(cluster.directory.path().join("cluster")).unwrap();
    get_stdout(cluster.run_orbital("cluster init --satellite-count 4 --center-count 2 --plan plan.ionrc --speed 1200"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway-1001"));
    let lost_passes = plan.split_inclusive('\n').filter(|line| line.contains(" 1002 "));
    cluster.write_file("lost.ionrc", String::from_iter(lost_passes));
    cluster.run_json("plan update --cancel lost.ionrc --as planner");
    let id = cluster.run_json("command issue --satellite 3 --apid 16 --data 01 --valid-for 10d")["id"].take();
    let status = cluster.wait_for_status(id.as_str().unwrap(), |status| status["stage"] == "awaiting-uplink");
    assert_eq!(status["explanation"]["is_run_unknown"], true, "{status:#}");
    assert_eq!(status["explanation"]["awaited"], "outcome", "{status:#}");
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    cluster.wait_for_status(id.as_str().unwrap(), |status| status["explanation"]["is_run_unknown"] == false);
}
