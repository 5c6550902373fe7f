//! Times the command history on real validators. The test signs the outcome chain in place of one satellite, because
//! passes would take days to carry this many commands.

use super::history::{GENESIS, wait_until};
use super::{TestCluster, create_command, get_stdout};
use orbital_client::Client;
use orbital_config::{ClientProfile, ConfigFile, read_secret_keys};
use orbital_fixtures::TestFleet;
use orbital_protocol::{codec::Statement, *};
use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};
use std::time::Instant;

const SATELLITE: NodeId = NodeId(4);
const CENTER_COUNT: u16 = 2;

/// Logs executed commands, spread over the centers, and the whole chain at each center. Returns the last command.
async fn log_commands(cluster: &TestCluster, command_count: u64) -> CommandId {
    let directory = cluster.directory.path().join("cluster");
    let read_keys = |node: &str| read_secret_keys(&directory.join(node).join("secret.key")).unwrap();
    let operator_keys = read_keys("clients/operator-1");
    let satellite_keys = read_keys("satellite-4");
    let profile = ClientProfile::read_file(&directory.join("clients/operator-1/profile.toml")).unwrap();
    let operator = Client::from_profile(&profile).unwrap();
    let context = operator.get_session().get_context();
    let client = operator.get_principal().unwrap();

    let mut copies = Vec::new();
    let mut events = vec![ChainEvent::Start { is_disk_current: true, disk_time: MissionTime::ZERO }];
    for index in 0..command_count {
        let center = NodeId(NodeId::FIRST_CENTER.0 + (index % u64::from(CENTER_COUNT)) as u16);
        let order = TestFleet::create_order(SATELLITE, HOUSEKEEPING_APID, index.into());
        let id = order.compute_id();
        let time = MissionTime(1);
        let mut command = SignedCommand::create_unsigned(order);
        command.add_signature(context, client, &operator_keys);
        let log = LogId { center, epoch: 0 };
        let copy = CommandCopy {
            log,
            index,
            header: LeafHeader::new(time, client, 0, Default::default(), 0),
            command,
            ground_proof: None,
        };
        let outcome = Outcome { command: id, center, satellite: SATELLITE, kind: OutcomeKind::Executed, time };
        events.push(ChainEvent::Outcome { outcome, copy: Some(Box::new(copy.clone())) });
        copies.push(copy);
    }
    let mut links = Vec::new();
    let mut previous = Hash::default();
    let boot = BootId([1; 16]);
    events.push(ChainEvent::Heartbeat { oldest_incarnation: 0, oldest_sequence: command_count });
    for (event, sequence) in events.into_iter().zip(0..) {
        let time = MissionTime(if sequence > command_count { 2 } else { 1 });
        let link = ChainLink {
            satellite: SATELLITE,
            incarnation: 0,
            boot,
            sequence,
            previous,
            final_count: sequence,
            time,
            event,
        };
        previous = link.compute_hash();
        links.push(Entry::from(link.sign(context, &satellite_keys)));
    }

    let time = MissionTime(2);
    let link_count = links.len() as u64;
    let head =
        ChainHead { satellite: SATELLITE, incarnation: 0, boot, link_count, hash: previous, final_count: 0, time };
    let signed = head.sign(context, &satellite_keys);
    links.push(Entry::ChainHead(Box::new(ReceivedChainHead { signed, received_at: time })));

    let mut last_locations = Vec::new();
    for center in (0..CENTER_COUNT).map(|offset| NodeId(NodeId::FIRST_CENTER.0 + offset)) {
        let own_copies = copies.iter().filter(|copy| copy.log.center == center);
        let commands: Vec<_> = own_copies.map(|copy| copy.to_leaf().entry).collect();
        let gateway = operator.get_session().create_client(read_keys(&format!("gateway-{center}")));
        for (author, entries) in [(&operator, &commands), (&gateway, &links)] {
            let submitter = author.open_submitter(center);
            for batch in entries.chunks(200) {
                let acknowledgement = submitter.submit_entries(batch.to_vec()).await.unwrap();
                last_locations.push(acknowledgement.get_location(batch.len() as u32 - 1));
            }
        }
    }
    for location in last_locations {
        operator.wait_until_ruled(location, None).await.unwrap();
    }
    copies.last().unwrap().command.order.compute_id()
}

/// Prints the duration of three runs, and returns the last output.
fn measure_runs(label: &str, run_command: impl Fn() -> Output) -> serde_json::Value {
    let mut stdout = String::new();
    let durations_ms = [(); 3].map(|()| {
        let start_time = Instant::now();
        stdout = get_stdout(run_command());
        start_time.elapsed().as_millis()
    });
    println!("  {durations_ms:?} ms: {label:.60}");
    serde_json::from_str(&stdout).unwrap()
}

#[test]
#[ignore = "a benchmark; it needs curl"]
fn measure_history_of_many_commands() {
    for command_count in [10, 10_000] {
        let cluster = TestCluster::create_with_passes(CENTER_COUNT);
        get_stdout(
            cluster.run_orbital("cluster up --only validator,gateway,emulator,satellite-1,satellite-2,satellite-3"),
        );
        let id = tokio::runtime::Runtime::new().unwrap().block_on(log_commands(&cluster, command_count));
        println!("command_count {command_count}");
        let measure_subcommand =
            |arguments: &str| measure_runs(arguments, || cluster.run_orbital(&format!("{arguments} --json")));
        let assert_count = |list: &serde_json::Value| assert_eq!(list.as_array().unwrap().len() as u64, command_count);
        assert_eq!(measure_subcommand(&format!("command status {id}"))["stage"], "executed");
        assert_count(&measure_subcommand("command history --stage executed"));
        let sources = Vec::from_iter((1..=CENTER_COUNT).map(|number| format!("cluster/validator-100{number}-1/data")));
        for arguments in [
            "command history --satellite 4 --proof history.json".to_owned(),
            format!("audit {} {GENESIS} --satellite 4 --proof history.json", sources.join(" --with ")),
            format!("verify history.json {GENESIS}"),
        ] {
            assert_count(&measure_subcommand(&arguments)["commands"]);
        }
        println!("  file_bytes {}", cluster.directory.path().join("history.json").metadata().unwrap().len());

        let header = format!("Authorization: Bearer {}", get_stdout(cluster.run_orbital("token")).trim());
        let mut server = create_command(cluster.directory.path(), "serve --listen 127.0.0.1:0");
        let mut server = server.stdout(Stdio::piped()).spawn().unwrap();
        let banner = BufReader::new(server.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        let fetch_path = |path: &str| {
            let url = format!("{}{path}", banner.rsplit(' ').next().unwrap());
            Command::new("curl").args(["--silent", "--fail-with-body", "--header", &header, &url]).output().unwrap()
        };
        let result = std::panic::catch_unwind(|| {
            let start_time = Instant::now();
            wait_until(|| {
                String::from_utf8_lossy(&fetch_path("/v1/commands").stdout).contains(r#""is_complete":true"#)
            });
            println!("  {} ms: the first complete page", start_time.elapsed().as_millis());
            let measure_request = |path: &str| measure_runs(path, || fetch_path(path));
            assert_eq!(measure_request("/v1/commands?stage=executed")["total_count"], command_count);
            assert_count(&measure_request("/v1/satellites/4/history")["summary"]["commands"]);
        });
        server.kill().unwrap();
        server.wait().unwrap();
        result.unwrap();
    }
}
