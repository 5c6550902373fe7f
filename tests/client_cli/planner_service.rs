//! `orbital planner` on real processes, with the stations of the link emulator.

use super::{TestCluster, create_command, get_error, get_stdout};
use orbital_cluster::{ChildProcess, wait_until};
use orbital_config::{ConfigFile, PlannerConfig, read_contact_plan, read_genesis, read_toml};
use orbital_contact_plan::{ContactPlan, Pass, PassBooking, ScheduleId, ScheduleRequest, StationPass, UtcScale};
use orbital_planner::check_added_passes;
use orbital_protocol::{MissionTime, NodeId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::collections::BTreeSet;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(240);
const HOUR_MS: u64 = 3_600_000;

impl TestCluster {
    /// Four satellites and two centers, each of which sees another satellite every 10 minutes. A sixth is booked.
    fn start_with_planners() -> Self {
        let cluster = Self::create_with_planners();
        get_stdout(cluster.run_orbital("cluster up"));
        cluster
    }

    fn create_with_planners() -> Self {
        Self::create_with_options(" --speed 600")
    }

    /// `options` are further ones of `cluster init`, each after a space.
    fn create_with_options(options: &str) -> Self {
        Self::create_with_first_slots(options, 0, 0)
    }

    /// Satellite 4 has no opportunity before `first_offered_slot`, and no planned pass before `first_planned_slot`.
    fn create_with_first_slots(options: &str, first_offered_slot: u16, first_planned_slot: u16) -> Self {
        let cluster = Self { directory: tempfile::tempdir().unwrap() };
        let create_pass = |slot: u16, station: u16| {
            let start = MissionTime::from_seconds(600 * u64::from(slot));
            let satellite = NodeId(1 + (slot + 2 * station) % 4);
            let pass = Pass { start, end: start.add_ms(480_000), satellite, peer: NodeId(1001 + station) };
            PassBooking { pass, bytes_per_s: 2000 }
        };
        let create_filter = |first_slot: u16| {
            let first_start = create_pass(first_slot, 0).pass.start;
            move |booking: &PassBooking| booking.pass.satellite.0 != 4 || booking.pass.start >= first_start
        };
        let offered = (0..720).flat_map(|slot| [create_pass(slot, 0), create_pass(slot, 1)]);
        let offered = ContactPlan::from_bookings(offered.filter(create_filter(first_offered_slot)));
        let plan = (0..720).step_by(3).map(|slot| create_pass(slot, slot / 12 % 2));
        let plan = ContactPlan::from_bookings(plan.filter(create_filter(first_planned_slot)));
        cluster.write_file("offered.ionrc", offered.format_ionrc());
        cluster.write_file("plan.ionrc", plan.format_ionrc());
        get_stdout(cluster.run_orbital(&format!(
            "cluster init --finality witness --satellite-count 4 --center-count 2 --plan plan.ionrc --opportunities offered.ionrc{options}",
        )));
        cluster
    }

    #[track_caller]
    fn wait_for_plan_status(&self, is_expected: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        let has_status = wait_until(TIMEOUT, || {
            std::thread::sleep(Duration::from_millis(200));
            status = self.run_json("plan status --output current.ionrc");
            is_expected(&status)
        });
        assert!(has_status, "{:#}", status["planner"]);
        status
    }

    /// Returns the plan of the last [`Self::wait_for_plan_status`].
    fn read_current_plan(&self) -> ContactPlan {
        read_contact_plan(&self.directory.path().join("current.ionrc")).unwrap()
    }

    /// Waits until `is_expected` holds for the plan, and the stations hold exactly its passes.
    #[track_caller]
    fn wait_for_plan(&self, is_expected: impl Fn(&[Pass]) -> bool) {
        self.wait_for_plan_status(|_| {
            let plan = self.read_current_plan();
            assert_eq!(check_added_passes(&plan, &plan), Ok(()));
            let passes = plan.list_passes();
            let held = self.read_station_passes();
            is_expected(&passes) && held.range(passes[0]..).eq(&passes)
        });
    }

    fn read_station_passes(&self) -> BTreeSet<Pass> {
        let directory = self.directory.path().join("cluster");
        let mut held = BTreeSet::from_iter(read_contact_plan(&directory.join("plan.ionrc")).unwrap().list_passes());
        for update in orbital_emulator::read_schedule_updates(&directory.join("emulator/data")).unwrap() {
            assert!(update.cancelled.iter().all(|booking| held.remove(&booking.pass)), "{update:?}");
            assert!(update.booked.iter().all(|booking| held.insert(booking.pass)), "{update:?}");
        }
        held
    }

    pub(super) fn signal_node(&self, name: &Value, signal: Signal) {
        let status: Value = serde_json::from_slice(&self.run_orbital("cluster status --json").stdout).unwrap();
        let node = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == *name).unwrap();
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Gives station 1001 a schedule that has only `pass` from its start on, and returns the HTTP status and the body.
    fn send_schedule(&self, term: &Value, pass: Pass, token: Option<&str>) -> (u16, String) {
        let directory = self.directory.path().join("cluster/planner-1");
        let config: PlannerConfig = read_toml(&directory.join("node.toml")).unwrap();
        let endpoint = &config.endpoints[&ScheduleId::Station(NodeId(1001))];
        let valid_token = orbital_config::read_token_file(&directory.join(&endpoint.token_file)).unwrap();
        let utc = UtcScale::from_genesis(&read_genesis(&directory.join("../genesis.json")).unwrap());
        let passes = vec![StationPass::from_booking(PassBooking { pass, bytes_per_s: 2000 }, utc)];
        let body = ScheduleRequest { term: term.as_u64().unwrap(), from_utc: utc.format_time(pass.start), passes };
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let http = reqwest::Client::builder().no_proxy().build().unwrap();
            let request = http.put(&endpoint.url).bearer_auth(token.unwrap_or(&valid_token));
            let request = request.header("content-type", "application/json").body(serde_json::to_vec(&body).unwrap());
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.text().await.unwrap())
        })
    }
}

fn has_pass(passes: &[Pass], node: u16, hours: std::ops::Range<u64>) -> bool {
    passes.iter().any(|pass| pass.has_node(NodeId(node)) && hours.contains(&(pass.start.0 / HOUR_MS)))
}

fn has_instances(status: &Value, count: usize) -> bool {
    status["planner"]["state"] == "active" && status["planner"]["instances"].as_array().unwrap().len() == count
}

#[test]
fn take_over_without_double_booking_and_fly_last_plan() {
    // Each instance has a principal of its own, as at two sites.
    let principals =
        ["operator-1=operator", "operator-2=approver", "planner=planner", "planner-1=planner", "planner-2=planner"];
    let cluster =
        TestCluster::create_with_options(&format!(" --speed 600 --principal {}", principals.join(" --principal ")));
    get_stdout(cluster.run_orbital("cluster up"));
    let first = cluster.wait_for_plan_status(|status| has_instances(status, 2))["planner"]["instances"][0].clone();
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 80..88));

    // The active instance stops after a station has accepted a schedule, and before it has logged that schedule.
    cluster.signal_node(&first["instance"], Signal::STOP);
    let start = MissionTime(100 * HOUR_MS);
    let pass = Pass { start, end: start.add_ms(300_000), satellite: NodeId(1), peer: NodeId(1001) };
    assert_eq!(cluster.send_schedule(&first["term"], pass, Some("other")).0, 401);
    assert_eq!(cluster.send_schedule(&first["term"], Pass { peer: NodeId(1002), ..pass }, None).0, 400);
    for _ in 0..2 {
        assert_eq!(cluster.send_schedule(&first["term"], pass, None), (200, r#"{"refused":[],"retained":[]}"#.into()));
    }
    assert!(cluster.read_station_passes().contains(&pass));
    cluster.run_json("plan outage 3 --from 324000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 3, 90..98) && has_pass(passes, 1001, 101..120));
    assert_eq!(cluster.send_schedule(&first["term"], pass, None).0, 409);

    cluster.signal_node(&first["instance"], Signal::CONT);
    let instances = cluster.wait_for_plan_status(|status| has_instances(status, 2))["planner"]["instances"].clone();
    assert_eq!((&instances[1]["instance"], &instances[1]["term"]), (&first["instance"], &Value::Null));
    cluster.signal_node(&instances[0]["instance"], Signal::KILL);
    cluster.run_json("plan outage 1002 --from 396000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1002, 110..118));

    cluster.signal_node(&first["instance"], Signal::KILL);
    let id = cluster.approve_new_command("--satellite 2 --apid 0x100 --data 01");
    cluster.wait_for_plan_status(|status| status["planner"]["state"] == "down");
    cluster.wait_for_status(&id, |status| status["stage"] == "executed");
    cluster.wait_for_plan_status(|status| status["outages"].as_array().unwrap().len() == 3);
    assert!(!has_pass(&cluster.read_current_plan().list_passes(), 1001, 80..88));
}

#[test]
fn keep_operators_pass_through_outage_and_withdraw_outage() {
    let cluster = TestCluster::start_with_planners();
    cluster.wait_for_plan_status(|status| status["planner"]["state"] == "active");
    cluster.write_file("added.ionrc", "a contact +288600 +289080 1001 2 2000\na contact +288600 +289080 2 1001 2000\n");
    cluster.run_json("plan update --add added.ionrc --as planner");
    for (arguments, expected) in [
        ("1001 --duration 8h", "needs the role Planner"),
        ("1003 --duration 8h --as planner", "node 1003 is not"),
        ("1001 --from +2h --to +1h --as planner", "not after its start"),
        ("1001 --withdraw --as planner", "no declared outage"),
    ] {
        let error = get_error(cluster.run_client(&format!("plan outage {arguments}")));
        assert!(error.contains(expected), "{error}");
    }
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 81..88) && has_pass(passes, 1001, 80..81));
    cluster.run_json("plan outage 1001 --withdraw --from 302400 --as planner");
    let outages = cluster.run_json("plan status")["outages"].take();
    assert_eq!((outages.as_array().unwrap().len(), &outages[0]["end_ms"]), (1, &Value::from(84 * HOUR_MS)));
}

#[test]
fn renew_plan_from_elements_after_invalid_file() {
    let cluster = TestCluster { directory: tempfile::tempdir().unwrap() };
    let start = jiff::Timestamp::from_second(orbital_config::get_unix_time().as_secs() as i64).unwrap();
    let orbits = "--elements fleet.tle --stations stations.csv";
    for arguments in [
        &format!("plan generate --output-directory . --epoch {start} --satellites 4 --planes 2 --centers 1"),
        &format!("plan predict {orbits} --start {start} --duration 36h --opportunities offered.csv"),
        "plan baseline --opportunities offered.csv --output plan.csv",
        &format!(
            "cluster init --finality witness --satellite-count 4 --center-count 1 --plan plan.csv {orbits} --planner-count 1 --speed 60 \
             --mission-start {start}"
        ),
    ] {
        get_stdout(cluster.run_orbital(arguments));
    }
    let elements = std::fs::read(cluster.directory.path().join("fleet.tle")).unwrap();
    cluster.write_file("cluster/planning/elements.txt", &elements[..200]);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator,planner"));
    let status = cluster.wait_for_plan_status(|status| status["planner"]["instances"][0]["input_error"].is_string());
    assert!(status["ends_at"].as_u64() <= Some(36 * HOUR_MS));
    let text = get_stdout(cluster.run_client("plan status"));
    assert!(text.contains("WARNING: planner-1: elements.txt: "), "{text}");

    cluster.write_file("cluster/planning/elements.txt", elements);
    cluster.wait_for_plan_status(|status| {
        status["ends_at"].as_u64() >= Some(66 * HOUR_MS) && status["planner"]["instances"][0]["input_error"].is_null()
    });
    cluster.wait_for_plan(|passes| (1..=4).all(|satellite| has_pass(passes, satellite, 48..72)));
}

#[test]
fn keep_added_pass_that_the_plan_already_had() {
    let cluster = TestCluster::start_with_planners();
    cluster.wait_for_plan_status(|status| status["planner"]["state"] == "active");
    cluster.write_file("added.ionrc", "a contact +288000 +288480 1001 1 2000\na contact +288000 +288480 1 1001 2000\n");
    assert_eq!(cluster.run_json("plan update --add added.ionrc --as planner")["added_pass_count"], 0);
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 81..88));
    assert!(has_pass(&cluster.read_current_plan().list_passes(), 1001, 80..81));
}

#[test]
fn tell_station_of_pass_that_is_added_within_lead_time() {
    let cluster = TestCluster::create_with_planners();
    for instance in 1..=2 {
        let path = cluster.directory.path().join(format!("cluster/planner-{instance}/node.toml"));
        let config = PlannerConfig { lead_s: Some(43_200), ..read_toml(&path).unwrap() };
        std::fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    }
    get_stdout(cluster.run_orbital("cluster up"));
    cluster.wait_for_plan_status(|status| status["planner"]["state"] == "active");
    cluster.write_file("added.ionrc", "a contact +43800 +44280 1001 2 2000\na contact +43800 +44280 2 1001 2000\n");
    cluster.run_json("plan update --add added.ionrc --as planner");
    let is_held = || cluster.read_station_passes().iter().any(|pass| pass.start == MissionTime::from_seconds(43_800));
    assert!(wait_until(Duration::from_secs(60), is_held));
}

#[test]
fn take_over_from_instance_whose_cycle_hangs() {
    let cluster = TestCluster::create_with_planners();
    let get_input_path = |instance: &str| cluster.directory.path().join(format!("cluster/{instance}/own.ionrc"));
    for instance in ["planner-1", "planner-2"] {
        std::fs::copy(cluster.directory.path().join("offered.ionrc"), get_input_path(instance)).unwrap();
        let path = get_input_path(instance).with_file_name("node.toml");
        let config = PlannerConfig { opportunities: Some("own.ionrc".into()), ..read_toml(&path).unwrap() };
        std::fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    }
    get_stdout(cluster.run_orbital("cluster up"));
    let get_active = |status: &Value| status["planner"]["instances"][0]["instance"].clone();
    let first = get_active(&cluster.wait_for_plan_status(|status| has_instances(status, 2)));
    // A read of a pipe without a writer blocks, as one of a hung network mount does.
    let pipe_path = cluster.directory.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, rustix::fs::Mode::RWXU).unwrap();
    std::fs::rename(pipe_path, get_input_path(first.as_str().unwrap())).unwrap();
    cluster.wait_for_plan_status(|status| has_instances(status, 1) && get_active(status) != first);
    cluster.signal_node(&first, Signal::KILL);
}

#[test]
fn stay_at_center_that_gives_receipts() {
    let cluster = TestCluster::start_with_planners();
    cluster.wait_for_plan_status(|status| has_instances(status, 2));
    for number in 1..=3 {
        cluster.signal_node(&format!("validator-1001-{number}").into(), Signal::KILL);
    }
    let count_heartbeats = || get_stdout(cluster.run_client("log --center 1002")).matches("plan").count();
    assert!(wait_until(TIMEOUT, || count_heartbeats() >= 12));
    let count_failures = |instance: u8| {
        let path = cluster.directory.path().join(format!("cluster/planner-{instance}/output.log"));
        std::fs::read_to_string(path).unwrap().matches("cannot log at center 1001").count()
    };
    // The heartbeat task and the planning cycle of an instance can each find the failure once.
    assert!([1, 2].map(count_failures).iter().all(|count| *count <= 2), "{:?}", [1, 2].map(count_failures));
}

#[test]
fn keep_logged_plan_when_only_gateway_without_its_changes_answers() {
    for is_restarted in [false, true] {
        // With a WAN, the validators of 1001 would give their changes to the other gateway.
        let cluster = TestCluster::create_with_options(" --speed 600 --no-wan");
        get_stdout(cluster.run_orbital("cluster up --only validator,gateway-1001,emulator,planner-1"));
        cluster.write_file(
            "added.ionrc",
            "a contact +720600 +721080 1001 2 2000\na contact +720600 +721080 2 1001 2000\n",
        );
        cluster.wait_for_plan_status(|status| has_instances(status, 1));
        cluster.run_json("plan update --add added.ionrc --as planner");
        cluster.run_json("plan outage 1001 --from 396000 --duration 8h --as planner");
        let is_expected = |passes: &[Pass]| !has_pass(passes, 1001, 110..118) && has_pass(passes, 1001, 200..201);
        cluster.wait_for_plan(is_expected);
        let read_updates = || {
            orbital_emulator::read_schedule_updates(&cluster.directory.path().join("cluster/emulator/data")).unwrap()
        };
        let update_count = read_updates().len();

        cluster.signal_node(&"gateway-1001".into(), Signal::KILL);
        let start_node = |role: &str, name: &str| {
            let arguments = format!("{role} --config cluster/{name}/node.toml");
            ChildProcess::spawn_command(create_command(cluster.directory.path(), &arguments)).unwrap()
        };
        let _planner = is_restarted.then(|| {
            cluster.signal_node(&"planner-1".into(), Signal::KILL);
            start_node("planner", "planner-1")
        });
        let _gateway = start_node("gateway", "gateway-1002");
        assert!(wait_until(TIMEOUT, || cluster.run_client("plan status").status.success()));
        cluster.wait_for_plan(|passes| {
            for update in &read_updates()[update_count..] {
                let [booked, cancelled] = [&update.booked, &update.cancelled]
                    .map(|bookings| Vec::from_iter(bookings.iter().map(|booking| booking.pass)));
                assert!(!has_pass(&booked, 1001, 110..118), "the station has booked a pass in its outage");
                assert!(!has_pass(&cancelled, 1001, 200..201), "the station has cancelled the operator's pass");
            }
            is_expected(passes)
        });
    }
}

#[test]
fn send_no_schedule_before_each_center_has_answered() {
    let cluster = TestCluster::create_with_options(" --speed 600 --no-wan");
    get_stdout(cluster.run_orbital("cluster up --only validator-1001,gateway-1001,emulator,planner-1"));
    let get_error = |status: &Value| status["planner"]["instances"][0]["cycle_error"].as_str().map(str::to_owned);
    cluster.wait_for_plan_status(|status| get_error(status).is_some_and(|error| error.contains("center 1002")));
    get_stdout(cluster.run_orbital("cluster down"));
    let updates = orbital_emulator::read_schedule_updates(&cluster.directory.path().join("cluster/emulator/data"));
    assert!(updates.unwrap().iter().all(|update| update.cancelled.is_empty()));
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway-1001,emulator,planner-1"));
    cluster.wait_for_plan_status(|status| has_instances(status, 1) && get_error(status).is_none());
}

#[test]
fn keep_allowance_of_urgent_passes_through_restart() {
    let cluster = TestCluster::create_with_options(" --speed 60 --planner-count 1");
    let directory = cluster.directory.path().join("cluster/planner-1");
    let config_path = directory.join("node.toml");
    let config = PlannerConfig { urgent_passes_per_day: Some(2), ..read_toml(&config_path).unwrap() };
    std::fs::write(&config_path, toml::to_string(&config).unwrap()).unwrap();
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator,satellite"));
    let log_path = directory.join("output.log");
    let start_planner = || {
        let mut command = create_command(&directory, "planner --config node.toml");
        command.stderr(std::fs::File::options().create(true).append(true).open(&log_path).unwrap());
        ChildProcess::spawn_command(command).unwrap()
    };
    let count_urgent_passes = || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        let mut passes = BTreeSet::new();
        for line in log.lines().filter(|line| line.contains("changed a booking")) {
            let Some((pass, reason)) = line.split_once("satellite=").and_then(|(_, rest)| rest.split_once("reason="))
            else {
                continue;
            };
            if line.contains("action=Book") && reason.contains("Deadline") {
                passes.insert(pass);
            } else {
                passes.remove(pass);
            }
        }
        passes.len()
    };
    let issue_urgent_burns = || {
        for satellite in 1..=4 {
            cluster.approve_new_command(&format!(
                "--satellite {satellite} --apid 0x100 --data 01 --execute-at +90min --tolerance 24h"
            ));
        }
    };
    let planner = start_planner();
    assert!(wait_until(TIMEOUT, || {
        issue_urgent_burns();
        wait_until(Duration::from_secs(15), || count_urgent_passes() == 2)
    }));
    drop(planner);

    issue_urgent_burns();
    let _planner = start_planner();
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 80..88));
    // The cycle that applies a second outage follows the log lines of the first.
    cluster.run_json("plan outage 1001 --from 396000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 110..118));
    let pass_count = count_urgent_passes();
    assert!(pass_count <= 2, "the restarted service has spent the allowance again: pass_count is {pass_count}");
}

#[test]
fn keep_pass_that_was_added_while_no_heartbeat_was_in_force() {
    let cluster = TestCluster::create_with_planners();
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator"));
    cluster.write_file("added.ionrc", "a contact +288600 +289080 1001 2 2000\na contact +288600 +289080 2 1001 2000\n");
    cluster.run_json("plan update --add added.ionrc --as planner");
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    let command = create_command(cluster.directory.path(), "planner --config cluster/planner-1/node.toml");
    let _planner = ChildProcess::spawn_command(command).unwrap();
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 81..88));
    assert!(has_pass(&cluster.read_current_plan().list_passes(), 1001, 80..81));
}

#[test]
fn send_schedule_to_endpoint_that_is_added_while_the_service_runs() {
    let cluster = TestCluster::create_with_planners();
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator"));
    let path = cluster.directory.path().join("cluster/planner-1/node.toml");
    let complete: PlannerConfig = read_toml(&path).unwrap();
    let mut partial = complete.clone();
    partial.endpoints.remove(&ScheduleId::Station(NodeId(1001)));
    partial.write_file(&path).unwrap();
    let mut command = create_command(cluster.directory.path(), "planner --config cluster/planner-1/node.toml");
    let log_path = path.with_file_name("output.log");
    command.stderr(std::fs::File::create(&log_path).unwrap());
    let _planner = ChildProcess::spawn_command(command).unwrap();
    cluster.wait_for_plan_status(|status| has_instances(status, 1));
    partial.endpoints.values_mut().for_each(|endpoint| endpoint.url = "invalid".into());
    partial.write_file(&path).unwrap();
    assert!(wait_until(TIMEOUT, || std::fs::read_to_string(&log_path).unwrap().contains("url is `invalid`")));
    complete.write_file(&path).unwrap();
    cluster.run_json("plan outage 1001 --from 288000 --duration 8h --as planner");
    cluster.wait_for_plan(|passes| !has_pass(passes, 1001, 80..88));
}

#[test]
fn forecast_no_delivery_through_passes_in_declared_outages() {
    let cluster = TestCluster::create_with_options(" --speed 1");
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator,satellite"));
    let id = cluster.approve_new_command("--satellite 2 --apid 0x100 --data 01 --execute-at +12h");
    let get_probability = |status: &Value| status["forecast"]["on_time_probability"].as_f64();
    cluster.wait_for_status(&id, |status| get_probability(status) > Some(0.5));
    for center in [1001, 1002] {
        cluster.run_json(&format!("plan outage {center} --duration 24h --as planner"));
    }
    assert_eq!(get_probability(&cluster.wait_for_status(&id, |status| get_probability(status).is_some())), Some(0.0));
}

#[test]
fn expedite_without_overlapping_passes_in_declared_outage() {
    let cluster = TestCluster::create_with_options(" --speed 1");
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway,emulator,satellite"));
    let id = cluster.approve_new_command("--satellite 2 --apid 0x100 --data 01");
    cluster.run_json("plan outage 1001 --duration 24h --as planner");
    let plan = read_contact_plan(&cluster.directory.path().join("plan.ionrc")).unwrap();
    let move_booking =
        |booking: PassBooking| PassBooking { pass: Pass { peer: NodeId(1002), ..booking.pass }, ..booking };
    cluster.write_file(
        "moved.ionrc",
        ContactPlan::from_bookings(plan.list_bookings().into_iter().map(move_booking)).format_ionrc(),
    );
    let report = cluster.run_json(&format!("plan expedite --command {id} --opportunities moved.ionrc"));
    assert_eq!(report["bookings"], serde_json::json!([]));
}

/// The first opportunity of satellite 4 is within the offers' range, and beyond that of the randomized search, which could book it.
#[test]
fn count_uplink_that_the_service_would_book_in_dry_run() {
    let cluster = TestCluster::create_with_first_slots(" --speed 10 --planner-count 1", 36, 56);
    get_stdout(cluster.run_orbital("cluster up"));
    let has_unplanned_uplink = || {
        let draft = cluster.run_json("command issue --satellite 4 --apid 0x100 --data 01 --dry-run");
        let Some(time) = draft["forecast"]["uplinked"]["expected_ms"].as_u64().map(MissionTime) else { return false };
        cluster.wait_for_plan_status(|_| true);
        let mut passes = cluster.read_current_plan().list_passes().into_iter();
        time < passes.find(|pass| pass.satellite.0 == 4).unwrap().start
    };
    assert!(wait_until(TIMEOUT, has_unplanned_uplink));
}
