//! `orbital governance` against real validators, gateways and satellites, which are always in contact.

use orbital_api::{Server, ServerOptions};
use orbital_client::Client;
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use std::io::{BufRead, BufReader, Write};
use std::process::Command;
use std::time::Duration;

const CENTERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

struct Fixture {
    supervisor: Supervisor,
    cluster: Cluster,
    keys: TestFleet,
    _directory: TemporaryDirectory,
}

impl Fixture {
    fn new() -> Self {
        Self::with_validator_count(4)
    }

    fn with_validator_count(validator_count: u8) -> Self {
        let pairs = (1..=4).flat_map(|number| CENTERS.map(|center| (NodeId(number), center)));
        let start = MissionTime::ZERO;
        let end = MissionTime::from_seconds(120_000);
        let contacts = (pairs.flat_map(|(satellite, center)| [(satellite, center), (center, satellite)]))
            .map(|(sender, receiver)| Contact { start, end, sender, receiver, bytes_per_s: 100_000 });
        let mut options = ClusterOptions { speed: 50.0, ..ClusterOptions::new(4, 2, ContactPlan::new(contacts), true) };
        options.spec.validator_count = validator_count;
        options.spec.finality = orbital_protocol::FinalityMode::Endorsed;
        options.spec.add_principal("planner".into(), vec![Role::Planner]);
        let directory = TemporaryDirectory::create_directory().unwrap();
        let cluster = create_cluster(directory.get_path(), &options).unwrap();
        let supervisor = Supervisor::new(&cluster, env!("CARGO_BIN_EXE_orbital").as_ref());
        let keys = TestFleet::from_genesis(options.create_fleet(), cluster.read_genesis().unwrap());
        Self { supervisor, cluster, keys, _directory: directory }
    }

    fn start_processes(&mut self, is_selected: impl Fn(ProcessId) -> bool) {
        self.supervisor.start_processes(is_selected).unwrap();
        self.supervisor.wait_until_listening(TIMEOUT).unwrap();
    }

    fn list_processes(&self, is_selected: impl Fn(ProcessId) -> bool) -> Vec<ProcessId> {
        self.cluster.get_process_ids().into_iter().filter(|id| is_selected(*id)).collect()
    }

    fn wipe_process(&mut self, id: ProcessId) {
        self.supervisor.kill_process(id);
        self.cluster.wipe_data(id).unwrap();
        self.start_processes(|other| other == id);
    }

    /// Returns the standard output, or after a failure the standard error.
    fn run_orbital(&self, arguments: &str) -> Result<String, String> {
        let directory = self.cluster.get_directory();
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.current_dir(directory).env("ORBITAL_CLUSTER", directory).env_remove("ORBITAL_PROFILE");
        let output = command.args(arguments.split(' ')).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    }

    fn draft_action(&self, file: &str, action: &str) -> Result<String, String> {
        self.run_orbital(&format!("governance draft {file} {action} --timeout 120s --json"))
    }

    fn submit_operation(&self, file: &str, options: &str) -> Result<String, String> {
        for number in 1..=2 {
            let arguments =
                format!("governance sign {file} --key governance/governor-{number}.key --genesis genesis.json");
            self.run_orbital(&arguments).unwrap();
        }
        self.run_orbital(&format!("governance submit {file} --timeout 120s {options}"))
    }

    #[track_caller]
    fn wait_for_sequence(&self, sequence: u64) -> Registry {
        let read_registry = || -> Registry {
            serde_json::from_str(&self.run_orbital("governance registry --as auditor --timeout 120s").unwrap()).unwrap()
        };
        wait_until("the operations are final", || read_registry().governance_sequence == sequence);
        read_registry()
    }
}

#[track_caller]
fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let poll_condition = || {
        std::thread::sleep(POLL_INTERVAL);
        condition()
    };
    assert!(orbital_cluster::wait_until(TIMEOUT, poll_condition), "timeout: {description}");
}

fn is_satellite(id: ProcessId) -> bool {
    matches!(id, ProcessId::Satellite(_))
}

#[test]
fn refuse_revoked_key_at_every_center_before_root_finality_and_apply_every_operation() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|id| !is_satellite(id));
    for (id, name) in [(20, "alice"), (21, "bob")] {
        fixture.run_orbital(&format!("key generate {name}.key")).unwrap();
        fixture
            .draft_action(name, &format!("set-principal {id} {name}.key.pub --name {name} --roles auditor"))
            .unwrap();
        fixture.submit_operation(name, "--as operator-1").unwrap();
    }
    assert!(
        fixture.draft_action("unknown", "revoke-principal 22").unwrap_err().contains("principal 22 does not exist")
    );
    wait_until("a gateway holds the pending principal", || {
        fixture.draft_action("revocation", "revoke-principal 21").is_ok()
    });
    fixture.run_orbital("key generate rotated.key").unwrap();
    fixture
        .draft_action("rotation", "set-principal 1 rotated.key.pub --name operator-1 --roles operator,approver")
        .unwrap();
    assert!(fixture.submit_operation("rotation", "--as operator-1 --wait").unwrap_err().contains("own key"));
    fixture.draft_action("revocation", "revoke-principal 1").unwrap();
    assert!(fixture.submit_operation("revocation", "--as operator-1 --wait").unwrap_err().contains("own key"));
    fixture.submit_operation("revocation", "--as operator-1").unwrap();

    let submit_entry =
        |name, center| fixture.run_orbital(&format!("submit action text --as {name} --center {center} --timeout 120s"));
    let is_refused = |center| submit_entry("operator-1", center).is_err_and(|error| error.contains("revoked"));
    assert!(is_refused(CENTERS[0]));
    wait_until("the other center refuses the key", || is_refused(CENTERS[1]));
    for center in CENTERS {
        submit_entry("operator-2", center).unwrap();
    }

    fixture.start_processes(is_satellite);
    let registry = fixture.wait_for_sequence(3);
    assert_eq!([1, 20, 21].map(|id| registry.principals.contains_key(&PrincipalId(id))), [false, true, false]);
    assert!(fixture.submit_operation("bob", "--as operator-2").unwrap().contains("nothing was logged"));
}

#[test]
fn refuse_revoked_token_and_upload_before_root_finality() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|id| !is_satellite(id));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let read_profile = |name| ClientProfile::read_file(&fixture.cluster.get_profile_path(name)).unwrap();
    let start_server = || {
        let options =
            ServerOptions { profile: read_profile("relay"), listen: "127.0.0.1:0".parse().unwrap(), tls: None };
        let server = runtime.block_on(Server::bind(options)).unwrap();
        let address = server.get_url().replace("http://", "");
        runtime.spawn(server.serve_requests());
        address
    };
    let token = fixture.run_orbital("token --as operator-1 --timeout 120s").unwrap();
    // Returns the first HTTP status other than 503.
    let read_status = |address: &str| {
        let mut line = String::new();
        wait_until("the server has a current head", || {
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            write!(stream, "GET /v1/registry HTTP/1.1\r\nHost: {address}\r\n").unwrap();
            write!(stream, "Authorization: Bearer {}\r\n\r\n", token.trim()).unwrap();
            line = BufReader::new(stream).lines().next().unwrap().unwrap();
            !line.contains("503")
        });
        line.split(' ').nth(1).unwrap().to_owned()
    };
    let address = start_server();
    let client = Client::from_profile(&read_profile("operator-1")).unwrap();
    let upload_blob = || runtime.block_on(client.upload_blob(vec![1]));
    assert_eq!(read_status(&address), "200");
    upload_blob().unwrap();

    fixture.draft_action("revocation", "revoke-principal 1").unwrap();
    fixture.submit_operation("revocation", "--as operator-2").unwrap();
    wait_until("the server refuses the token", || read_status(&address) == "401");
    assert_eq!(read_status(&start_server()), "401");
    wait_until("both gateways refuse the key", || {
        upload_blob().is_err_and(|error| error.to_string().matches("does not allow key").count() == 2)
    });
}

#[test]
fn keep_revocations_that_are_pending_during_a_replacement_of_the_governance_keys() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|id| !is_satellite(id));
    let draft_until = |file: &str, action, expected| {
        wait_until("a gateway holds the previous operation", || {
            let _missing_file = std::fs::remove_file(fixture.cluster.get_directory().join(file));
            fixture.draft_action(file, action).unwrap().contains(expected)
        });
    };
    fixture.draft_action("earlier", "revoke-principal 2").unwrap();
    fixture.draft_action("outdated", "revoke-principal 4").unwrap();
    fixture.run_orbital("key generate alice.key").unwrap();
    fixture.draft_action("addition", "set-principal 20 alice.key.pub --name alice --roles auditor").unwrap();
    fixture.submit_operation("earlier", "--as operator-1").unwrap();
    fixture.run_orbital("key generate new.key").unwrap();
    draft_until("replacement", "set-governance-keys --threshold 1 new.key.pub", "revoke-key");
    fixture.submit_operation("replacement", "--as operator-1").unwrap();
    draft_until("later", "revoke-principal 4", "require-signers");
    assert!(fixture.submit_operation("addition", "--as operator-1").unwrap_err().contains("draft it again"));
    assert!(fixture.submit_operation("outdated", "--as operator-1").unwrap_err().contains("draft it again"));
    assert!(fixture.submit_operation("later", "--as operator-1").unwrap_err().contains("signer_count 0"));
    fixture.run_orbital("governance sign later --key new.key --genesis genesis.json").unwrap();
    fixture.submit_operation("later", "--as operator-1").unwrap();

    fixture.start_processes(is_satellite);
    wait_until("the new keys and both revocations are final", || {
        let text = fixture.run_orbital("governance registry --timeout 120s").unwrap();
        let registry: Registry = serde_json::from_str(&text).unwrap();
        registry.governance_keys.threshold == 1
            && [2, 4].iter().all(|&id| registry.get_client(PrincipalId(id)).is_none())
    });
}

#[test]
fn readmit_more_wiped_satellites_than_the_quorum_can_spare() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|_| true);
    fixture.draft_action("first", "revoke-principal 2").unwrap();
    fixture.submit_operation("first", "--wait").unwrap();
    assert!(fixture.draft_action("early", "readmit-satellites").unwrap_err().contains("pending rejoin request"));
    let wiped = [1, 2].map(|number| ProcessId::Satellite(NodeId(number)));
    wiped.into_iter().for_each(|id| fixture.supervisor.kill_process(id));
    wiped.into_iter().for_each(|id| fixture.wipe_process(id));

    fixture.supervisor.kill_process(ProcessId::Gateway(CENTERS[1]));
    assert!(fixture.draft_action("incomplete", "readmit-satellites").unwrap_err().contains("--skip-center 1002"));
    let mut draft_count = 0;
    wait_until("both rejoin requests have arrived", || {
        draft_count += 1;
        let draft = fixture.draft_action(&format!("draft-{draft_count}"), "readmit-satellites --skip-center 1002");
        draft.is_ok_and(|text| text.matches("nonce_hex").count() == 2)
    });
    fixture.start_processes(|id| id == ProcessId::Gateway(CENTERS[1]));
    fixture.submit_operation(&format!("draft-{draft_count}"), "--as operator-1").unwrap();
    let registry = fixture.wait_for_sequence(2);
    assert_eq!(registry.get_operation_record(1).unwrap().result, OperationResult::Applied);
}

#[test]
fn adopt_a_witnessed_anchor_that_only_one_validator_holds() {
    let mut fixture = Fixture::with_validator_count(7);
    fixture.start_processes(|id| !is_satellite(id));
    fixture.wipe_process(ProcessId::Satellite(NodeId(1)));
    let mut log = FillerLog::default();
    (0..50).for_each(|_| {
        _ = log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::OperatorAction { bytes: vec![1] }))
    });
    let log_id = LogId { center: CENTERS[1], epoch: 0 };
    let anchor = fixture.keys.witness_log(&fixture.keys.genesis.create_snapshot(), &log, log_id).get_anchor(log_id);
    let gateway = ProcessId::Gateway(CENTERS[1]);
    let holder = *fixture.list_processes(|id| id.get_center() == Some(CENTERS[1]) && id != gateway).last().unwrap();
    fixture.supervisor.kill_process(holder);
    let data_directory = fixture.cluster.get_data_directory(holder);
    orbital_validator::write_stored_state(&data_directory, log_id, fixture.keys.genesis.create_snapshot(), None)
        .unwrap();
    orbital_validator::write_witnessed_anchor(&data_directory, &anchor.unwrap()).unwrap();
    fixture.start_processes(|id| id == holder);

    let mut draft_count = 0;
    wait_until("a draft adopts the anchor", || {
        draft_count += 1;
        let draft = fixture.draft_action(&format!("draft-{draft_count}"), "readmit-satellites");
        draft.is_ok_and(|text| text.contains("adopt-locks") && text.contains("\"size\": 50"))
    });
}

#[test]
fn keep_an_uncertified_block_with_overridden_locks() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|_| true);
    wait_until("every satellite has reported its version", || {
        !fixture.run_orbital("governance versions --timeout 120s").unwrap().contains("unknown")
    });
    let wiped = [1, 2].map(|number| ProcessId::Satellite(NodeId(number)));
    wiped.into_iter().for_each(|id| fixture.supervisor.kill_process(id));
    // Its block precedes the rejoin requests, and cannot be certified.
    fixture.draft_action("first", "revoke-principal 2").unwrap();
    fixture.submit_operation("first", "--as operator-1").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let profile = ClientProfile::read_file(&fixture.cluster.get_profile_path("operator-1")).unwrap();
    let client = Client::from_profile(&profile).unwrap();
    wait_until("a gateway has a vote for the block", || {
        runtime.block_on(client.get_gateway_status(CENTERS[0])).is_ok_and(|status| !status.blocks_in_flight.is_empty())
    });
    wiped.into_iter().for_each(|id| fixture.wipe_process(id));

    let mut draft_count = 0;
    wait_until("a draft names both requests and an uncertified base", || {
        draft_count += 1;
        let draft = fixture.draft_action(&format!("draft-{draft_count}"), "readmit-satellites --override-locks");
        draft
            .is_ok_and(|text| (text.matches("nonce_hex").count(), text.matches("readmit-satellites").count()) == (2, 3))
    });
    fixture.submit_operation(&format!("draft-{draft_count}"), "--as operator-1").unwrap();
    let registry = fixture.wait_for_sequence(2);
    assert_eq!(
        [0, 1].map(|index| registry.get_operation_record(index).unwrap().result),
        [OperationResult::Applied, OperationResult::Applied]
    );
}

#[test]
fn catch_up_on_the_ground_after_every_key_is_replaced_and_discarded() {
    let mut fixture = Fixture::new();
    let gateways = CENTERS.map(ProcessId::Gateway);
    let validators = fixture.list_processes(|id| id.get_center() == Some(CENTERS[0]) && !gateways.contains(&id));
    let rotated = [&gateways[..], &validators].concat();
    let edit_config = |fixture: &Fixture, id, old_text, new_text| {
        let path = fixture.cluster.get_config_path(id);
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(old_text, new_text)).unwrap();
    };
    for &id in &rotated {
        fixture.run_orbital(&format!("key generate {id}/next.key")).unwrap();
        edit_config(&fixture, id, "[node]\n", "[node]\nnext_key = \"next.key\"\n");
    }
    fixture.start_processes(|id| rotated.contains(&id) || id.get_center().is_none());
    for (center, id) in CENTERS.into_iter().zip(gateways) {
        fixture.draft_action("rotation", &format!("set-gateway {center} {id}/next.key.pub")).unwrap();
    }
    let key_paths: Vec<_> = validators.iter().map(|id| format!("{id}/next.key.pub")).collect();
    fixture.draft_action("rotation", &format!("replace-validators 1001 {}", key_paths.join(" "))).unwrap();
    fixture.submit_operation("rotation", "--wait").unwrap();

    for id in fixture.list_processes(|id| is_satellite(id) || rotated.contains(&id)) {
        fixture.supervisor.kill_process(id);
    }
    for &id in &rotated {
        edit_config(&fixture, id, "next_key = \"next.key\"\n", "");
        edit_config(&fixture, id, "secret.key", "next.key");
    }
    fixture.start_processes(|id| gateways.contains(&id));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let profile = ClientProfile::read_file(&fixture.cluster.get_profile_path("operator-1")).unwrap();
    let client = Client::from_profile(&profile).unwrap();
    let are_gateways_connected = || {
        let status = runtime.block_on(client.get_gateway_status(CENTERS[1]));
        status.is_ok_and(|status| status.connected_gateways == [CENTERS[0]])
    };
    wait_until("both gateways have the new head", are_gateways_connected);
    fixture.wipe_process(gateways[1]);
    wait_until("the wiped gateway has caught up without a satellite", are_gateways_connected);
    fixture.wipe_process(validators[0]);
    let epoch_directory = fixture.cluster.get_data_directory(validators[0]).join("epoch-1");
    wait_until("the wiped validator has opened the current epoch", || epoch_directory.exists());
}

#[test]
fn change_plan_as_planner_until_revocation() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|_| true);
    let directory = fixture.cluster.get_directory().to_owned();
    let utc = orbital_config::UtcScale::new(fixture.cluster.read_clock().unwrap().get_origin_unix_ms());
    let format_rows = |satellites: &[&str], interval_s: u64| {
        let format_row = |(satellite, index): (&&str, u64)| {
            let times = [200_000, 200_480].map(|time_s| MissionTime::from_seconds(time_s + index * interval_s));
            format!("{satellite},Kiruna,{}\n", times.map(|time| utc.format_time(time)).join(","))
        };
        format!("satellite,station,AOS,LOS\n{}", String::from_iter(satellites.iter().zip(0..).map(format_row)))
    };
    std::fs::write(directory.join("names.csv"), "node,name\n1,Dove 1\n1001,Kiruna\n").unwrap();
    std::fs::write(directory.join("added.csv"), format_rows(&["Dove 1", "2", "3", "4"], 480)).unwrap();
    std::fs::write(directory.join("overlapping.csv"), format_rows(&["2", "3"], 479)).unwrap();
    std::fs::write(directory.join("cancelled.csv"), format_rows(&["Dove 1"], 0)).unwrap();
    let read_status = |fixture: &Fixture| {
        let status: serde_json::Value =
            serde_json::from_str(&fixture.run_orbital("plan status --json --timeout 120s").ok()?).unwrap();
        Some((status["remaining_pass_count"].as_u64()?, status["is_ending"].as_bool()?))
    };
    let update_plan =
        |options: &str| fixture.run_orbital(&format!("plan update --names names.csv --timeout 120s {options}"));
    assert_eq!(read_status(&fixture), Some((8, true)));
    assert!(update_plan("--add added.csv").unwrap_err().contains("role Planner"));
    assert!(update_plan("added.csv --as planner").unwrap_err().contains("--from now to cancel them"));
    assert!(
        update_plan("added.csv --from +1d --dry-run").unwrap().starts_with("Not logged: 4 passes added and 0 removed")
    );
    assert!(update_plan("--add overlapping.csv --dry-run").unwrap_err().contains("1001 has passes with both 2 and 3"));
    assert!(update_plan("--add overlapping.csv --dry-run --allow-overlaps").unwrap().contains("2 passes added"));
    fixture.run_orbital("plan status --output older.csv --timeout 120s").unwrap();
    update_plan("--add added.csv --as planner").unwrap();
    for options in ["", " --revert-changes 3"] {
        let message = update_plan(&format!("older.csv --as planner{options}")).unwrap_err();
        assert!(message.contains("removes 4 passes"), "{message}");
    }
    assert!(update_plan("older.csv --dry-run --revert-changes 4").unwrap().contains("0 passes added and 4 removed"));
    assert!(update_plan("older.csv --as planner --keep-changes").unwrap().contains("already has this plan"));
    assert_eq!(read_status(&fixture), Some((12, false)));
    assert!(
        update_plan("--cancel cancelled.csv --as planner --center 1002")
            .unwrap()
            .contains("0 passes added and 1 removed")
    );
    assert!(update_plan("--cancel cancelled.csv --as planner").unwrap_err().contains("no contact from 1 to 1001"));
    assert!(fixture.run_orbital("log --json --timeout 120s").unwrap().contains("plan-change"));
    for satellite in fixture.list_processes(is_satellite) {
        let read_log = || std::fs::read_to_string(fixture.cluster.get_log_path(satellite)).unwrap().replace("\":", "=");
        wait_until("the satellite uses both changes", || read_log().contains("contact_count=22"));
    }

    // Only the validators' logs still have the changes.
    for id in fixture.list_processes(|_| true) {
        fixture.supervisor.kill_process(id);
    }
    for center in CENTERS {
        fixture.cluster.wipe_data(ProcessId::Gateway(center)).unwrap();
    }
    fixture.start_processes(|id| !is_satellite(id));
    wait_until("the gateways have the changes again", || read_status(&fixture) == Some((11, false)));

    fixture.draft_action("revocation", "revoke-principal 5").unwrap();
    fixture.submit_operation("revocation", "--as operator-1").unwrap();
    wait_until("the changes are void", || read_status(&fixture) == Some((8, true)));
}
