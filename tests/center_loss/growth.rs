//! A running fleet gains a center and a satellite under load, uses them and retires them, through the CLI alone.

use super::load::{ENTRIES_PER_SUBMISSION, Load};
use orbital_client::Client;
use orbital_cluster::{ChildProcess, Cluster, ClusterOptions, TemporaryDirectory, create_cluster};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use std::io::{BufRead, BufReader, Write};
use std::process::Command;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(180);
const ADDED_SATELLITE: NodeId = NodeId(5);

struct GrowingFleet {
    cluster: Cluster,
    runtime: tokio::runtime::Runtime,
    start: Instant,
}

impl GrowingFleet {
    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.current_dir(self.cluster.get_directory()).env("ORBITAL_CLUSTER", ".").env_remove("ORBITAL_PROFILE");
        command.args(arguments.split_whitespace());
        command
    }

    /// Repeats the command until it succeeds and prints `expected`.
    fn run_until(&self, arguments: &str, expected: &str) -> String {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let output = self.create_command(arguments).output().unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            println!("{:.1?} {arguments}: {}", self.start.elapsed(), String::from_utf8_lossy(&output.stderr).trim());
            if output.status.success() && text.contains(expected) {
                return text;
            }
            assert!(!expected.is_empty() && Instant::now() < deadline, "{arguments} printed {text}");
            std::thread::sleep(Duration::from_millis(500));
        }
    }

    fn run_once(&self, arguments: &str) -> String {
        self.run_until(arguments, "")
    }

    fn apply_operation(&self, file: &str) {
        for number in 1..=2 {
            self.run_once(&format!(
                "governance sign {file} --key governance/governor-{number}.key --genesis genesis.json"
            ));
        }
        self.run_once(&format!("governance submit {file} --timeout 120s --wait"));
    }

    /// Returns the identifier of a command that has run.
    fn run_satellite_command(&self, center: NodeId, satellite: NodeId) -> String {
        let text = self.run_once(&format!(
            "command issue --satellite {satellite} --apid 16 --data 01 --center {center} --timeout 120s --json"
        ));
        let id = serde_json::from_str::<serde_json::Value>(&text).unwrap()["id"].as_str().unwrap().to_owned();
        self.run_until(&format!("command status {id} --json"), r#""stage": "executed""#);
        id
    }

    /// Epoch 0 of `center` ends with its closing entry at `size`, and epoch 1 is that of its retirement.
    fn check_end_of_removed_center(&self, center: NodeId, size: u64) {
        let run_client = |arguments: String| {
            let output =
                self.create_command(&format!("{arguments} --center {center} --timeout 120s")).output().unwrap();
            (output.status.success(), String::from_utf8(output.stderr).unwrap())
        };
        let (_, error) = run_client(format!("get {size} --epoch 0"));
        assert!(error.contains("has no entry"), "{error}");
        assert_eq!(run_client("log --epoch 0".into()), (true, String::new()));
        let (is_success, note) = run_client("log --epoch 0 --follow".into());
        assert!(is_success && note.contains("is retired") && !note.contains("epoch 2"), "{note}");
    }

    fn create_client(&self, name: &str) -> Client {
        Client::from_profile(&ClientProfile::read_file(&self.cluster.get_profile_path(name)).unwrap()).unwrap()
    }

    fn wait_until(&self, description: &str, condition: impl AsyncFn() -> bool) {
        let poll_condition = || {
            std::thread::sleep(Duration::from_millis(200));
            self.runtime.block_on(condition())
        };
        assert!(orbital_cluster::wait_until(TIMEOUT, poll_condition), "timeout: {description}");
        println!("{:.1?} {description}", self.start.elapsed());
    }
}

fn list_contacts(satellites: impl IntoIterator<Item = u16>, center: NodeId) -> Vec<Contact> {
    let pairs = satellites.into_iter().flat_map(|number| [(NodeId(number), center), (center, NodeId(number))]);
    let end = MissionTime::from_seconds(864_000);
    pairs
        .map(|(sender, receiver)| Contact { start: MissionTime::ZERO, end, sender, receiver, bytes_per_s: 100_000 })
        .collect()
}

fn grow_and_shrink_fleet(center_count: u16, validator_count: u8) {
    let first = NodeId::FIRST_CENTER;
    let added = NodeId(NodeId::FIRST_CENTER.0 + center_count);
    let mut options = ClusterOptions::new(4, center_count, ContactPlan::new(list_contacts(1..=4, first)), true);
    options.speed = 100.0;
    options.spec.finality = orbital_protocol::FinalityMode::Endorsed;
    options.spec.validator_count = validator_count;
    let directory = TemporaryDirectory::create_directory().unwrap();
    drop(create_cluster(directory.get_path(), &options).unwrap());
    let cluster = Cluster::open_directory(directory.get_path()).unwrap();
    let fleet = GrowingFleet { cluster, runtime: tokio::runtime::Runtime::new().unwrap(), start: Instant::now() };
    let _guard = fleet.runtime.enter();
    let _supervisor = ChildProcess::spawn_command(fleet.create_command("cluster up --foreground")).unwrap();
    fleet.run_until("submit action first", "index");
    let mut ports = orbital_cluster::PortReservation::default();
    let server_address = format!("127.0.0.1:{}", ports.allocate_port().unwrap());
    let _server =
        ChildProcess::spawn_command(fleet.create_command(&format!("serve --listen {server_address}"))).unwrap();
    let token = fleet.run_once("token --as auditor");
    let is_served = async || {
        let read_status = || {
            let mut stream = std::net::TcpStream::connect(&server_address).ok()?;
            write!(stream, "GET /v1/centers/{added}/entries/0:0 HTTP/1.1\r\nHost: {server_address}\r\n").ok()?;
            write!(stream, "Authorization: Bearer {}\r\n\r\n", token.trim()).ok()?;
            BufReader::new(stream).lines().next()?.ok()
        };
        read_status().is_some_and(|line| line.contains("200"))
    };
    let load = Load::start_load(&fleet.create_client("operator-2"), first);
    let load_start = Instant::now();

    for node in [added, ADDED_SATELLITE] {
        let text = fleet.run_once(&format!("cluster add {node} --validator-count {validator_count}"));
        fleet.run_once(&format!("governance draft growth {}", text.split_once(".json").unwrap().1));
    }
    // Only the added center reaches the added satellite.
    let plan = ContactPlan::new([list_contacts(1..=4, first), list_contacts([ADDED_SATELLITE.0], added)].concat());
    orbital_config::write_text(&fleet.cluster.get_actual_plan_path(), &plan.format_ionrc()).unwrap();
    fleet.run_once("governance draft growth set-contact-plan actual.ionrc");
    fleet.apply_operation("growth");

    // This profile's saved head is older than the center.
    fleet.run_once(&format!("submit action hello --as operator-2 --center {added} --timeout 120s"));
    let command = fleet.run_satellite_command(added, ADDED_SATELLITE);
    fleet.wait_until("the running server reads the added center", is_served);
    let client = fleet.create_client("auditor");
    for (origin, mirror) in [(added, first), (NodeId(added.0 - 1), added)] {
        fleet.wait_until(&format!("center {mirror} mirrors center {origin}"), async || {
            let statuses = client.get_validator_statuses(mirror, Duration::from_secs(5)).await.unwrap();
            let mut copies = statuses.into_iter().flat_map(|(_, status)| status).flat_map(|status| status.mirrors);
            copies.any(|copy| copy.log.center == origin && copy.is_full_copy() && copy.size > 0)
        });
    }

    fleet.run_once(&format!("governance draft retirement retire-satellite {ADDED_SATELLITE}"));
    fleet.run_once(&format!("governance draft retirement retire-center {added}"));
    fleet.apply_operation("retirement");
    let read_log_state = async |center| {
        let _outdated = client.refresh_head(first).await;
        client.get_session().get_head().state.chain.logs[&LogId { center, epoch: 0 }].clone()
    };
    fleet.wait_until("the retired center has anchored its closing entry", async || {
        read_log_state(added).await.certificate.is_some_and(|anchor| anchor.statement.is_closing)
    });
    let output = fleet.create_command(&format!("submit action late --center {added}")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("center {added} is retired")), "{output:?}");
    for node in [added, ADDED_SATELLITE] {
        fleet.run_once(&format!("cluster remove {node}"));
    }
    fleet.run_satellite_command(first, NodeId(1));
    let report = fleet.run_until(&format!("command status {command} --json"), r#""unread_centers": []"#);
    assert!(report.contains(r#""stage": "executed""#), "{report}");
    fleet.run_until(&format!("log --center {added} --epoch 0"), "hello");
    let retired_size = fleet.runtime.block_on(read_log_state(added)).get_size();
    for mirror in [first, NodeId(first.0 + 1)] {
        fleet.wait_until(&format!("center {mirror} holds the retired log"), async || {
            let statuses = client.get_validator_statuses(mirror, Duration::from_secs(5)).await.unwrap();
            statuses.into_iter().all(|(_, status)| {
                let mut copies = status.into_iter().flat_map(|status| status.mirrors);
                copies.any(|copy| copy.log.center == added && copy.is_full_copy() && copy.size >= retired_size)
            })
        });
    }

    fleet.check_end_of_removed_center(added, retired_size);

    let mirror_path = format!("validator-{first}-1/data/mirror-{added}");
    fleet.run_until(
        &format!("audit {mirror_path} --genesis genesis.json --profile clients/auditor/profile.toml"),
        "intact",
    );

    let submissions = load.stop_load();
    assert!(submissions.iter().map(|logged| logged.number).eq(0..submissions.len() as u64), "a submission failed");
    let end_index = submissions.last().unwrap().first_index + ENTRIES_PER_SUBMISSION;
    let longest_gap = submissions.windows(2).map(|pair| pair[1].acknowledged_at - pair[0].acknowledged_at).max();
    let entry_count = submissions.len() as u64 * ENTRIES_PER_SUBMISSION;
    let entries_per_s = entry_count as f64 / load_start.elapsed().as_secs_f64();
    println!("{entry_count} entries at {entries_per_s:.0}/s; longest interval between receipts {longest_gap:?}");
    fleet.wait_until("the load is root-final", async || read_log_state(first).await.get_size() >= end_index);
    fleet.wait_until("the server reads the retired center from its mirror", is_served);
    fleet.run_once("cluster status");
    fleet.run_once("cluster down");
}

#[test]
fn add_use_and_retire_center_and_satellite_under_load() {
    grow_and_shrink_fleet(2, 4);
}

#[test]
#[ignore = "runs over 60 processes"]
fn grow_from_six_to_seven_centers_under_load() {
    grow_and_shrink_fleet(6, 7);
}
