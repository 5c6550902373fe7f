//! `orbital plan update` in a fleet without a planner service.

use super::TestCluster;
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
