//! `orbital mission-gate` through crashes, pauses and stops of the gate.

use super::{ALL_NODES, TestCluster, create_command, get_error, get_stdout};
use orbital_cluster::{ChildProcess, wait_until};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_mission_gate::{Endpoint, GateConfig};
use orbital_protocol::{BURN_APID, HOUSEKEEPING_APID, Hash, create_telecommand_packet};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);

/// A gate, and the socket of a mission control system that also plays the antenna.
struct TestGate {
    process: ChildProcess,
    output_path: PathBuf,
    socket: UdpSocket,
    command_address: SocketAddr,
    telemetry_address: SocketAddr,
}

fn read_events(path: &Path) -> Vec<Value> {
    let text = std::fs::read_to_string(path).unwrap();
    text.lines().map_while(|line| serde_json::from_str(line).ok()).collect()
}

fn create_packet(tag: u32) -> Vec<u8> {
    create_telecommand_packet(HOUSEKEEPING_APID, &tag.to_be_bytes()).unwrap()
}

/// Returns the process and the path of its output, once it listens.
fn spawn_gate(cluster: &TestCluster, timeout: &str) -> (ChildProcess, PathBuf) {
    let output_path = cluster.directory.path().join("gate.jsonl");
    let arguments = format!("mission-gate --config gate.toml --json --timeout {timeout}");
    let gate_command = create_command(cluster.directory.path(), &arguments);
    // With SIGXFSZ ignored, a write beyond `RLIMIT_FSIZE` fails instead of killing the gate.
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", r#"trap '' XFSZ; exec "$@""#, "sh"])
        .arg(gate_command.get_program())
        .args(gate_command.get_args());
    command.current_dir(cluster.directory.path()).env_remove("ORBITAL_PROFILE").env_remove("ORBITAL_CLUSTER");
    command.stdout(std::fs::File::create(&output_path).unwrap());
    let process = ChildProcess::spawn_command(command).unwrap();
    assert!(wait_until(TIMEOUT, || !read_events(&output_path).is_empty()));
    (process, output_path)
}

impl TestGate {
    fn start_gate(cluster: &TestCluster) -> Self {
        Self::start_gate_with(cluster, "", "2min")
    }

    fn start_gate_with(cluster: &TestCluster, settings: &str, timeout: &str) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let port = r#"satellite = 1, input.udp = "127.0.0.1:0""#;
        let output = format!("output.udp = \"{}\"", socket.local_addr().unwrap());
        cluster.write_file(
            "gate.toml",
            format!("version = 1\n{settings}\ncommand = [{{{port}}}]\ntelemetry = [{{{port}, {output}}}]"),
        );
        let (process, output_path) = spawn_gate(cluster, timeout);
        let config: GateConfig = serde_json::from_value(read_events(&output_path)[0]["ports"].take()).unwrap();
        let [Endpoint::Udp(command_address), Endpoint::Udp(telemetry_address)] =
            [config.command_ports[0].input, config.telemetry_ports[0].input]
        else {
            panic!("expected UDP ports")
        };
        Self { process, output_path, socket, command_address, telemetry_address }
    }

    fn send_command(&self, tag: u32) {
        self.socket.send_to(&create_packet(tag), self.command_address).unwrap();
    }

    fn send_packets(&self, packets: &[&Vec<u8>]) {
        for packet in packets {
            self.socket.send_to(packet, self.command_address).unwrap();
        }
    }

    fn wait_for_logged_commands(&self, count: usize) -> Vec<Value> {
        let list_logged = || select_events(&read_events(&self.output_path), "command-logged");
        assert!(wait_until(TIMEOUT, || list_logged().len() >= count), "{:?}", read_events(&self.output_path));
        list_logged()
    }

    /// Returns the digest of the packet once the gate has passed it on.
    fn exchange_telemetry(&self, tag: u32) -> String {
        self.socket.send_to(&create_packet(tag), self.telemetry_address).unwrap();
        let mut buffer = [0; 64];
        let size = self.socket.recv(&mut buffer).unwrap();
        Hash::compute(&buffer[..size]).to_string()
    }

    fn wait_for_event(&self, kind: &str) {
        assert!(wait_until(TIMEOUT, || read_events(&self.output_path).iter().any(|event| event["event"] == kind)));
    }

    /// Makes every further write of the queue fail, and sends a telecommand and `packet_count` telemetry packets. Returns
    /// the events after the start, once the gate has exited.
    fn fail_queue_with_input(&self, packet_count: u32) -> Vec<Value> {
        self.process.send_signal(Signal::STOP);
        // The limit exceeds the gate's output, and is within the first commit of its queue.
        let limit = Rlimit { current: Some(4096), maximum: Some(4096) };
        prlimit(Pid::from_raw(self.process.get_pid() as i32), Resource::Fsize, limit).unwrap();
        self.send_command(0);
        for tag in 1..=packet_count {
            self.socket.send_to(&create_packet(tag), self.telemetry_address).unwrap();
        }
        self.process.send_signal(Signal::CONT);
        assert!(wait_until(TIMEOUT, || self.process.get_exit_status().is_some()));
        assert_eq!(self.process.get_exit_status().unwrap().code(), Some(1));
        read_events(&self.output_path).split_off(1)
    }

    /// Returns the events after the start.
    fn end_gate(self, signal: Signal) -> Vec<Value> {
        self.process.send_signal(signal);
        assert!(wait_until(TIMEOUT, || self.process.get_exit_status().is_some()));
        assert_eq!(self.process.get_exit_status().unwrap().success(), signal == Signal::TERM);
        read_events(&self.output_path).split_off(1)
    }
}

/// Returns the value at `pointer` of each logged entry that has one.
fn list_logged_values(cluster: &TestCluster, pointer: &str) -> Vec<String> {
    let log = get_stdout(cluster.run_client("log --from 0 --json"));
    let lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter_map(|line| Some(line["leaf"]["entry"].pointer(pointer)?.as_str()?.to_owned())).collect()
}

fn list_logged_events(cluster: &TestCluster) -> Vec<Value> {
    let parse_action = |text| serde_json::from_slice(&hex::decode(text).unwrap()).unwrap();
    list_logged_values(cluster, "/bytes").into_iter().map(parse_action).collect()
}

/// Submits a governance operation at `center`, and waits until it is in effect.
fn apply_action(cluster: &TestCluster, action: &str, center: u16) {
    submit_action(cluster, action, center, " --wait");
}

fn submit_action(cluster: &TestCluster, action: &str, center: u16, options: &str) {
    get_stdout(
        cluster.run_client(&format!("governance draft --center {center} --void-commands operation.json {action}")),
    );
    for number in 1..=2 {
        let options = format!("--key cluster/governance/governor-{number}.key --genesis cluster/genesis.json");
        get_stdout(cluster.run_orbital(&format!("governance sign operation.json --void-commands {options}")));
    }
    get_stdout(
        cluster.run_client(&format!("governance submit operation.json --center {center} --void-commands{options}")),
    );
}

fn sum_field(events: &[Value], field: &str) -> u64 {
    events.iter().flat_map(|event| event[field].as_u64()).sum()
}

#[test]
fn log_queue_of_outage_after_crash_of_gate() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate(&cluster);
    get_stdout(cluster.run_orbital("cluster down"));
    let command_tags = [1, 1, 2];
    command_tags.into_iter().for_each(|tag| gate.send_command(tag));
    let digests = [1, 1, 2, 3].map(|tag| gate.exchange_telemetry(tag));
    assert_eq!(gate.end_gate(Signal::KILL), [Value::Null; 0]);

    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let events = TestGate::start_gate(&cluster).end_gate(Signal::TERM);
    assert_eq!(list_logged_values(&cluster, "/digest"), digests);
    assert_eq!(list_logged_values(&cluster, "/order/action/bytes"), command_tags.map(create_packet).map(hex::encode));
    let expected = serde_json::json!({
        "event": "queue-recovered", "command_count": 3, "entry_count": 4, "has_crashed": true, "is_damaged": false
    });
    assert_eq!((&events[0], events.len()), (&expected, 4));
    let [action] = &list_logged_values(&cluster, "/bytes")[..] else { panic!("expected one operator action") };
    assert_eq!(serde_json::from_slice::<Value>(&hex::decode(action).unwrap()).unwrap(), expected);
    assert_eq!(TestGate::start_gate(&cluster).end_gate(Signal::TERM), [Value::Null; 0]);
}

#[test]
fn log_each_packet_once_when_gate_crashes_with_submission_in_flight() {
    let cluster = TestCluster::start_cluster("validator");
    let mut tags = 0..;
    let mut digests = Vec::new();
    let mut commands = Vec::new();
    let mut reported_ids = BTreeSet::new();
    for round in 0..=20 {
        let gate = TestGate::start_gate(&cluster);
        let mut send_packets = |count| {
            for tag in tags.by_ref().take(count) {
                gate.send_command(tag);
                commands.push(hex::encode(create_packet(tag)));
                // The same digest recurs, so that equal batches follow each other.
                digests.extend([0, tag % 2].map(|tag| gate.exchange_telemetry(tag)));
            }
        };
        send_packets(1);
        if round % 4 != 1 {
            gate.wait_for_event("command-logged");
        }
        send_packets(round % 5);
        std::thread::sleep(Duration::from_micros(round as u64 * 300));
        let events = gate.end_gate(if round < 20 { Signal::KILL } else { Signal::TERM });
        let logged = events.iter().filter(|event| event["event"] == "command-logged");
        reported_ids.extend(logged.map(|event| event["id"].to_string()));
    }
    assert_eq!(list_logged_values(&cluster, "/digest"), digests);
    assert_eq!(list_logged_values(&cluster, "/order/action/bytes"), commands);
    assert_eq!(reported_ids.len(), commands.len());
}

#[test]
fn pass_on_and_queue_packets_when_started_during_outage() {
    let cluster = TestCluster::create_cluster();
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(1);
    let digest = gate.exchange_telemetry(2);
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    gate.wait_for_event("command-logged");
    gate.end_gate(Signal::TERM);
    assert_eq!(list_logged_values(&cluster, "/digest"), [digest]);
}

#[test]
fn log_digests_and_commands_at_other_center_during_outage() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator-1002"));
    let gate = TestGate::start_gate_with(&cluster, "", "2s");
    let burn = create_telecommand_packet(BURN_APID, &[1]).unwrap();
    gate.socket.send_to(&burn, gate.command_address).unwrap();
    let digest = gate.exchange_telemetry(2);
    gate.wait_for_event("command-logged");
    let events = gate.end_gate(Signal::TERM);
    assert!(events.contains(&serde_json::json!({"event": "center-changed", "previous_center": 1001, "center": 1002})));
    let log = get_stdout(cluster.run_client("log --center 1002 --json"));
    assert_eq!([digest, format!("\"{}\"", hex::encode(burn))].map(|text| log.matches(&text).count()), [1, 1]);
}

#[test]
fn report_dropped_digests_during_outage_and_log_their_count() {
    let cluster = TestCluster::create_cluster();
    let gate = TestGate::start_gate_with(&cluster, "max_queue_bytes = 1", "2min");
    let mut packet_count = 0;
    while !read_events(&gate.output_path).iter().any(|event| event["event"] == "telemetry-dropped") {
        assert!(packet_count < 10_000, "the gate reports no drop");
        gate.exchange_telemetry(packet_count);
        packet_count += 1;
    }
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    let count_logged_drops = || sum_field(&list_logged_events(&cluster), "packet_count");
    assert!(wait_until(TIMEOUT, || count_logged_drops() > 0));
    let dropped_count = sum_field(&gate.end_gate(Signal::TERM), "packet_count");
    assert_eq!(count_logged_drops(), dropped_count);
    assert_eq!(list_logged_values(&cluster, "/digest").len() as u64 + dropped_count, u64::from(packet_count));
}

#[test]
fn log_or_count_every_datagram_that_arrives_before_stop() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate(&cluster);
    gate.process.send_signal(Signal::STOP);
    // They exceed the largest buffers of the kernel and the gate together.
    let datagram_count = 3_000;
    for _ in 0..datagram_count {
        gate.socket.send_to(&[1; 60_000], gate.telemetry_address).unwrap();
    }
    gate.send_command(1);
    gate.process.send_signal(Signal::TERM);
    gate.process.send_signal(Signal::CONT);
    let lost_count = sum_field(&gate.end_gate(Signal::TERM), "datagram_count");
    assert!((1..datagram_count).contains(&lost_count), "{lost_count}");
    assert_eq!(sum_field(&list_logged_events(&cluster), "datagram_count"), lost_count);
    assert_eq!(list_logged_values(&cluster, "/digest").len() as u64, datagram_count - lost_count);
    assert_eq!(list_logged_values(&cluster, "/order/action/bytes"), [hex::encode(create_packet(1))]);
}

#[test]
fn log_and_pass_on_whole_tcp_stream_that_is_sent_before_stop() {
    let cluster = TestCluster::start_cluster("validator");
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [input, output, second_input] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let tables = format!(
        r#"{{satellite = 1, input.tcp_client = "{input}", output.tcp_client = "{output}"}},
           {{satellite = 2, input.tcp_client = "{second_input}", output.tcp_server = "127.0.0.1:0"}}"#
    );
    cluster.write_file("gate.toml", format!("version = 1\ntelemetry = [{tables}]"));
    let (process, output_path) = spawn_gate(&cluster, "2min");
    let [mut antenna, mut consumer, mut second_antenna] = listeners.map(|listener| listener.accept().unwrap().0);
    // The consumer gets packets only once the gate has seen its connection.
    consumer.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut marker_count = 0;
    assert!(wait_until(TIMEOUT, || {
        antenna.write_all(&create_packet(0)).unwrap();
        marker_count += 1;
        consumer.peek(&mut [0]).is_ok()
    }));

    process.send_signal(Signal::STOP);
    let stream = Vec::from_iter((1..=2_000).flat_map(create_packet));
    antenna.write_all(&stream).unwrap();
    antenna.write_all(&stream[..3]).unwrap();
    second_antenna.write_all(&create_packet(0)).unwrap();
    process.send_signal(Signal::TERM);
    process.send_signal(Signal::CONT);
    let mut forwarded = Vec::new();
    consumer.set_read_timeout(Some(TIMEOUT)).unwrap();
    consumer.read_to_end(&mut forwarded).unwrap();
    assert!(forwarded.ends_with(&stream));
    assert!(wait_until(TIMEOUT, || process.get_exit_status().is_some()));
    assert!(process.get_exit_status().unwrap().success());
    assert_eq!(list_logged_values(&cluster, "/digest").len(), marker_count + 2_001);
    let mut events = read_events(&output_path).split_off(1);
    assert_eq!(list_logged_events(&cluster), events);
    assert_eq!(sum_field(&events, "byte_count"), 3);
    events.retain(|event| event["event"] == "telemetry-undelivered" && event["satellite"] == 2);
    assert_eq!(sum_field(&events, "packet_count"), 1);
}

fn select_events(events: &[Value], kind: &str) -> Vec<Value> {
    events.iter().filter(|event| event["event"] == kind).cloned().collect()
}

#[test]
fn log_digests_and_report_telecommand_when_queue_cannot_be_written() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(100);
    gate.wait_for_event("command-logged");
    let events = gate.fail_queue_with_input(50);
    let digests = Vec::from_iter((1..=50).map(|tag| Hash::compute(&create_packet(tag)).to_string()));
    assert_eq!(list_logged_values(&cluster, "/digest"), digests);
    let failures = select_events(&events, "command-failed");
    assert_eq!((failures.len(), &failures), (1, &select_events(&list_logged_events(&cluster), "command-failed")));
    gate.socket.set_nonblocking(true).unwrap();
    let received_count = std::iter::from_fn(|| gate.socket.recv(&mut [0; 64]).ok()).count() as u64;
    assert_eq!(received_count + sum_field(&select_events(&events, "telemetry-undelivered"), "packet_count"), 50);
}

#[test]
fn count_lost_digests_when_queue_and_center_fail() {
    let cluster = TestCluster::create_cluster();
    let gate = TestGate::start_gate_with(&cluster, "", "1s");
    gate.exchange_telemetry(0);
    let events = gate.fail_queue_with_input(50);
    assert!(sum_field(&select_events(&events, "entries-lost"), "entry_count") > 50, "{events:?}");
    assert_eq!(select_events(&events, "command-failed").len(), 1);
}

#[test]
fn count_padded_datagram_that_tcp_output_cannot_carry() {
    let cluster = TestCluster::start_cluster("validator");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let output = listener.local_addr().unwrap();
    let table = format!(r#"{{satellite = 1, input.udp = "127.0.0.1:0", output.tcp_client = "{output}"}}"#);
    cluster.write_file("gate.toml", format!("version = 1\ntelemetry = [{table}]"));
    let (process, output_path) = spawn_gate(&cluster, "2min");
    let config: GateConfig = serde_json::from_value(read_events(&output_path)[0]["ports"].take()).unwrap();
    let Endpoint::Udp(input) = config.telemetry_ports[0].input else { panic!("expected a UDP port") };
    let mut consumer = listener.accept().unwrap().0;
    let antenna = UdpSocket::bind("127.0.0.1:0").unwrap();
    for padding_bytes in [0, 2, 0, 2] {
        antenna.send_to(&[create_packet(1), vec![0; padding_bytes]].concat(), input).unwrap();
    }
    assert!(wait_until(TIMEOUT, || list_logged_values(&cluster, "/digest").len() == 4));
    process.send_signal(Signal::TERM);
    let mut forwarded = Vec::new();
    consumer.read_to_end(&mut forwarded).unwrap();
    assert!(wait_until(TIMEOUT, || process.get_exit_status().is_some()));
    let undelivered_count = sum_field(&read_events(&output_path), "packet_count");
    assert_eq!((forwarded.len() / create_packet(1).len()) as u64 + undelivered_count, 4);
}

#[test]
fn sign_telecommand_of_outage_for_incarnation_that_saved_head_lacks() {
    let cluster = TestCluster::create_with_passes(1);
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    get_stdout(cluster.run_orbital("cluster down"));
    std::fs::remove_dir_all(cluster.directory.path().join("cluster/satellite-1/data")).unwrap();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let draft_order = || cluster.run_json("command issue --satellite 1 --apid 16 --data 00 --dry-run --as operator-2");
    assert!(wait_until(TIMEOUT, || draft_order()["command"]["order"]["incarnation"] == 1));
    get_stdout(cluster.run_orbital("cluster down"));

    let gate = TestGate::start_gate(&cluster);
    gate.send_command(1);
    gate.exchange_telemetry(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    gate.wait_for_event("command-logged");
    let events = select_events(&gate.end_gate(Signal::TERM), "command-logged");
    let status = cluster.run_json(&format!("command status {}", events[0]["id"].as_str().unwrap()));
    assert_eq!(status["command"]["order"]["incarnation"], 1);
}

#[test]
fn start_at_center_that_saved_head_lacks() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    get_stdout(cluster.run_orbital("cluster add 1002"));
    let nodes = ["gateway-1002".to_owned()].into_iter().chain((1..=7).map(|number| format!("validator-1002-{number}")));
    let keys = Vec::from_iter(nodes.map(|node| format!("cluster/{node}/secret.key.pub"))).join(" ");
    apply_action(&cluster, &format!("add-center 1002 {keys}"), 1001);
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    cluster.write_file("gate.toml", "version = 1\ntelemetry = [{satellite = 1, input.udp = \"127.0.0.1:0\"}]");
    let (_process, output_path) = spawn_gate(&cluster, "2min --as submitter-1 --center 1002");
    assert_eq!(read_events(&output_path)[0]["event"], "listening");
}

#[test]
fn take_over_queue_of_gate_that_ends_after_start() {
    let cluster = TestCluster::create_cluster();
    let predecessor = TestGate::start_gate(&cluster);
    predecessor.send_command(1);
    let mut digests = vec![predecessor.exchange_telemetry(2)];
    let gate = TestGate::start_gate(&cluster);
    predecessor.end_gate(Signal::KILL);
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    gate.wait_for_event("command-logged");
    assert!(wait_until(TIMEOUT, || list_logged_values(&cluster, "/digest") == digests));
    digests.push(gate.exchange_telemetry(3));
    assert_eq!(select_events(&gate.end_gate(Signal::TERM), "queue-recovered").len(), 1);
    assert_eq!(list_logged_values(&cluster, "/digest"), digests);
    assert_eq!(list_logged_values(&cluster, "/order/action/bytes"), [hex::encode(create_packet(1))]);
}

#[test]
fn log_adopted_queue_before_exit_at_stop() {
    let cluster = TestCluster::create_cluster();
    let predecessor = TestGate::start_gate(&cluster);
    predecessor.send_command(1);
    let digest = predecessor.exchange_telemetry(2);
    let gate = TestGate::start_gate(&cluster);
    predecessor.end_gate(Signal::KILL);
    gate.wait_for_event("queue-recovered");
    gate.process.send_signal(Signal::STOP);
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    assert_eq!(list_logged_values(&cluster, "/digest"), [""; 0]);
    gate.process.send_signal(Signal::TERM);
    gate.process.send_signal(Signal::CONT);
    gate.end_gate(Signal::TERM);
    assert_eq!(list_logged_values(&cluster, "/digest"), [digest]);
    assert_eq!(list_logged_values(&cluster, "/order/action/bytes"), [hex::encode(create_packet(1))]);
}

#[test]
fn match_capture_whose_first_digest_is_of_an_adopted_queue() {
    let cluster = TestCluster::create_cluster();
    let predecessor = TestGate::start_gate(&cluster);
    let first_digest = predecessor.exchange_telemetry(1);
    predecessor.process.send_signal(Signal::STOP);
    let gate = TestGate::start_gate(&cluster);
    let second_digest = gate.exchange_telemetry(2);
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    assert!(wait_until(TIMEOUT, || !list_logged_values(&cluster, "/digest").is_empty()));
    predecessor.end_gate(Signal::KILL);
    gate.wait_for_event("queue-recovered");
    gate.end_gate(Signal::TERM);
    assert_eq!(list_logged_values(&cluster, "/digest"), [second_digest, first_digest]);
    cluster.write_file("pass.tlm", [1, 2].map(create_packet).concat());
    assert_eq!(cluster.run_json("telemetry verify pass.tlm --satellite 1 --from 0")["matching_count"], 2);
}

#[test]
fn report_orphaned_telecommand_and_issue_unsubmitted_ones_after_crash_and_end_of_epoch() {
    let cluster = TestCluster::create_with_passes(2);
    // Without a gateway, no anchor leaves.
    get_stdout(cluster.run_orbital("cluster up --only validator-1001"));
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(0);
    gate.wait_for_event("command-logged");
    get_stdout(cluster.run_orbital("cluster down"));
    let burns = [1, 2, 3].map(|tag| create_telecommand_packet(BURN_APID, &[tag]).unwrap());
    for burn in &burns {
        gate.socket.send_to(burn, gate.command_address).unwrap();
    }
    gate.exchange_telemetry(0);
    let orphaned_id = gate.end_gate(Signal::KILL)[0]["id"].take();
    // Validators without their disks cannot anchor the first command.
    for number in 1..=7 {
        std::fs::remove_dir_all(cluster.directory.path().join(format!("cluster/validator-1001-{number}/data")))
            .unwrap();
    }
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    apply_action(&cluster, "close-epoch 1001 0", 1002);

    let gate = TestGate::start_gate_with(&cluster, "", "2s");
    let list_values = |kind, field: &str| {
        Vec::from_iter(select_events(&read_events(&gate.output_path), kind).iter().map(|event| event[field].clone()))
    };
    let list_results = || ["command-failed", "command-logged"].map(|kind| list_values(kind, "packet_digest"));
    assert!(wait_until(TIMEOUT, || list_results().concat().len() == burns.len()));
    let digests = burns.map(|burn| Value::from(Hash::compute(&burn).to_string()));
    assert_eq!(list_results(), [&[][..], &digests[..]]);
    gate.wait_for_event("command-unproven");
    assert_eq!(list_values("command-unproven", "id"), [orphaned_id]);
}

/// A bare packet names no sender; see `journal/bug-command-port-has-no-sender.md`.
#[test]
fn refuse_approval_by_sender_of_telecommand() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate(&cluster);
    let approver_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    approver_socket.send_to(&create_telecommand_packet(BURN_APID, &[1]).unwrap(), gate.command_address).unwrap();
    gate.wait_for_event("command-logged");
    let id = gate.end_gate(Signal::TERM)[0]["id"].take();
    let approval = cluster.run_client(&format!("command approve {} --as operator-2", id.as_str().unwrap()));
    assert!(!approval.status.success(), "the sender of the burn has approved it");
    assert!(get_error(approval).contains(r#"its owner "operator-1" must approve it first"#));
    // Without a signature in the log, an approver who bypasses the client's checks has only their own.
    let run_action = |action: &str| cluster.run_json(&format!("command {action} {}", id.as_str().unwrap()));
    assert_eq!(run_action("status")["command"]["signatures"], serde_json::json!([]));
    assert_eq!(run_action("approve --as operator-1")["stage"], "awaiting-approval");
    assert_eq!(run_action("approve --as operator-2")["stage"], "awaiting-root");
}

#[test]
fn release_burn_after_one_approval_if_gate_signs_hazardous_commands() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate_with(&cluster, "sign_hazardous_commands = true", "2min");
    gate.socket.send_to(&create_telecommand_packet(BURN_APID, &[1]).unwrap(), gate.command_address).unwrap();
    gate.wait_for_event("command-logged");
    let event = gate.end_gate(Signal::TERM).swap_remove(0);
    assert_eq!(event["is_signed"], true);
    let status = cluster.run_json(&format!("command approve {} --as operator-2", event["id"].as_str().unwrap()));
    assert_eq!(status["stage"], "awaiting-root");
}

fn replace_operator_key(cluster: &TestCluster) {
    get_stdout(cluster.run_orbital("key generate new.key"));
    // A running gate keeps its key, and the operation is submitted with another one.
    let replace_key = |source: &str| {
        let directory = cluster.directory.path();
        std::fs::copy(directory.join(source), directory.join("cluster/clients/operator-1/secret.key")).unwrap();
    };
    replace_key("cluster/clients/operator-2/secret.key");
    apply_action(cluster, "set-principal 1 new.key.pub --name operator-1 --roles operator,approver", 1001);
    replace_key("new.key");
}

#[test]
fn keep_telecommand_while_only_a_center_with_an_old_head_answers() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator-1001,gateway-1001,satellite,emulator"));
    replace_operator_key(&cluster);
    assert!(wait_until(TIMEOUT, || cluster.run_client("submit action replaced").status.success()));
    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital("cluster up --only validator-1002"));
    let gate = TestGate::start_gate_with(&cluster, "", "1s");
    gate.send_command(0);
    let has_failure = || read_events(&gate.output_path).iter().any(|event| event["event"] == "command-failed");
    assert!(!wait_until(Duration::from_secs(8), has_failure));
}

#[test]
fn report_telecommands_as_failed_after_key_of_gate_is_replaced() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let gate = TestGate::start_gate(&cluster);
    replace_operator_key(&cluster);
    let digest = gate.exchange_telemetry(0);
    (1..=2).for_each(|tag| gate.send_command(tag));
    let count_failures =
        || read_events(&gate.output_path).iter().filter(|event| event["event"] == "command-failed").count();
    assert!(wait_until(TIMEOUT, || count_failures() == 2));
    gate.end_gate(Signal::KILL);

    let gate = TestGate::start_gate(&cluster);
    assert!(wait_until(TIMEOUT, || list_logged_values(&cluster, "/digest").contains(&digest)));
    let events = gate.end_gate(Signal::TERM);
    assert!(events.iter().all(|event| event["event"] != "command-logged"), "{events:?}");
}

/// Returns the action that makes the packets of [`create_packet`] hazardous.
fn write_stricter_hazard_table(cluster: &TestCluster) -> &'static str {
    cluster.write_file("hazards.toml", "[[routine]]\napid = 17\noffset = 0\npattern_hex = ''");
    "set-hazard-table hazards.toml"
}

#[test]
fn sign_no_packet_that_is_hazardous_under_pending_table() {
    let cluster = TestCluster::start_cluster("validator,gateway");
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(0);
    gate.wait_for_event("command-logged");
    submit_action(&cluster, write_stricter_hazard_table(&cluster), 1001, "");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let profile = ClientProfile::read_file(&cluster.directory.path().join("cluster/clients/auditor/profile.toml"));
    let client = runtime.block_on(async { orbital_client::Client::from_profile(&profile.unwrap()).unwrap() });
    let head = client.get_session().get_head();
    assert!(wait_until(TIMEOUT, || runtime.block_on(client.get_pending_state(None)).registry != head.state.registry));
    gate.send_command(1);
    let list_flags =
        || Vec::from_iter(read_events(&gate.output_path).iter().filter_map(|event| event["is_signed"].as_bool()));
    assert!(wait_until(TIMEOUT, || list_flags().len() == 2));
    assert_eq!(list_flags(), [true, false]);
}

#[test]
fn sign_no_packet_that_is_hazardous_under_pending_table_while_no_gateway_answers() {
    let cluster = TestCluster::start_cluster("validator");
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(0);
    assert_eq!(gate.wait_for_logged_commands(1)[0]["is_signed"], true);
    submit_action(&cluster, write_stricter_hazard_table(&cluster), 1001, "");
    gate.send_command(1);
    assert_eq!(gate.wait_for_logged_commands(2)[1]["is_signed"], false);
}

/// Waits until satellite 1 has run as many packets as `expected` has, and compares them.
#[track_caller]
fn assert_executions(cluster: &TestCluster, expected: &[&Vec<u8>]) {
    let log_directory = cluster.directory.path().join("cluster/satellite-1/logs");
    let read_digests = || {
        let records = orbital_satellite::read_executions(&log_directory).unwrap_or_default();
        Vec::from_iter(records.iter().map(|record| record.payload_digest))
    };
    wait_until(TIMEOUT, || read_digests().len() >= expected.len());
    assert_eq!(read_digests(), Vec::from_iter(expected.iter().map(|packet| Hash::compute(packet))));
}

fn get_id(event: &Value) -> &str {
    event["id"].as_str().unwrap()
}

#[test]
fn run_commands_of_a_port_in_the_order_sent_across_a_crash_of_the_gate() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let [heater_on, heater_off] = [1, 2].map(create_packet);
    let burn = create_telecommand_packet(BURN_APID, &[1]).unwrap();
    let gate = TestGate::start_gate(&cluster);
    gate.send_packets(&[&heater_on, &burn]);
    let burn_id = get_id(&gate.wait_for_logged_commands(2)[1]).to_owned();
    gate.exchange_telemetry(0);
    gate.end_gate(Signal::KILL);
    let gate = TestGate::start_gate(&cluster);
    gate.send_packets(&[&heater_off]);
    let digest = Hash::compute(&heater_off).to_string();
    let find_event = || read_events(&gate.output_path).into_iter().find(|event| event["packet_digest"] == digest);
    assert!(wait_until(TIMEOUT, || find_event().is_some()));
    let event = find_event().unwrap();
    // The satellite keeps the order without the gate.
    gate.end_gate(Signal::TERM);
    for operator in ["operator-1", "operator-2"] {
        get_stdout(cluster.run_client(&format!("command approve {burn_id} --as {operator}")));
    }
    assert_executions(&cluster, &[&heater_on, &burn, &heater_off]);
    assert_eq!(event["predecessor"], burn_id);
}

/// The gate is killed once it has stored the second burst, of which it has logged any part.
#[test]
fn sign_a_burst_of_packets_as_a_sequence_and_run_each_once_in_order_across_a_crash() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let packets = Vec::from_iter((0..40).map(create_packet));
    let packets = Vec::from_iter(&packets);
    let gate = TestGate::start_gate(&cluster);
    for burst in packets.chunks(20) {
        gate.process.send_signal(Signal::STOP);
        gate.send_packets(burst);
        gate.process.send_signal(Signal::CONT);
        gate.wait_for_logged_commands(20);
    }
    gate.exchange_telemetry(0);
    gate.end_gate(Signal::KILL);
    let gate = TestGate::start_gate(&cluster);
    assert_executions(&cluster, &packets);
    assert_eq!(select_events(&gate.end_gate(Signal::TERM), "command-failed"), [Value::Null; 0]);
    let signatures = list_logged_values(&cluster, "/signatures/0/1");
    assert!(signatures.len() >= 40 && BTreeSet::from_iter(&signatures).len() < 30, "{signatures:?}");
}

#[test]
fn run_each_uncancelled_command_once_after_the_cancellation_of_a_burn() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let [first, second, cancelled, third, fourth] = [1, 2, 3, 4, 5].map(create_packet);
    let burn = create_telecommand_packet(BURN_APID, &[1]).unwrap();
    let gate = TestGate::start_gate(&cluster);
    gate.send_packets(&[&first, &burn, &second, &cancelled, &third]);
    let events = gate.wait_for_logged_commands(5);
    for index in [3, 1] {
        get_stdout(cluster.run_client(&format!("command cancel {}", get_id(&events[index]))));
    }
    gate.send_packets(&[&fourth]);
    assert_executions(&cluster, &[&first, &second, &third, &fourth]);
    let replaced = Vec::from_iter(read_events(&gate.output_path).into_iter().map(|mut event| event["replaces"].take()));
    assert_eq!([2, 3, 4].map(|index| replaced.contains(&events[index]["id"])), [true, false, true]);
}

#[test]
fn stop_packet_under_any_of_its_identifiers() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let [blocked, repeated, last] = [1, 2, 3].map(create_packet);
    let [first_burn, second_burn] = [1, 2].map(|tag| create_telecommand_packet(BURN_APID, &[tag]).unwrap());
    let gate = TestGate::start_gate(&cluster);
    gate.send_packets(&[&first_burn, &blocked, &second_burn, &repeated, &last]);
    let events = gate.wait_for_logged_commands(5);
    let read_status = |index: usize| cluster.run_json(&format!("command status {}", get_id(&events[index])));
    let cancel_command = |index: usize| cluster.run_json(&format!("command cancel {} --wait", get_id(&events[index])));
    gate.end_gate(Signal::TERM);
    cancel_command(0);
    assert!(wait_until(TIMEOUT, || read_status(1)["stage"] == "predecessor-failed"));
    assert!(!read_status(1).to_string().contains("never will"));
    assert_eq!(cancel_command(1)["result"], "cancelled");
    let gate = TestGate::start_gate(&cluster);
    let repetitions = gate.wait_for_logged_commands(3);
    assert_eq!(read_status(3)["repeated_as"], repetitions[1]["id"]);
    let replacement = format!("command issue --satellite 1 --apid 16 --data 09 --replaces {}", get_id(&events[3]));
    assert!(get_error(cluster.run_client(&replacement)).contains("again"));
    for index in [3, 2] {
        assert_eq!(cancel_command(index)["result"], "cancelled");
    }
    assert_executions(&cluster, &[&last]);
}

#[test]
fn run_successor_after_the_replacement_of_its_burn() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let [burn, changed_burn] = [1, 2].map(|tag| create_telecommand_packet(BURN_APID, &[tag]).unwrap());
    let heater_off = create_packet(1);
    let gate = TestGate::start_gate(&cluster);
    gate.send_packets(&[&burn, &heater_off]);
    let burn_id = get_id(&gate.wait_for_logged_commands(2)[0]).to_owned();
    let options = format!("--satellite 1 --packet {} --replaces {burn_id}", hex::encode(&changed_burn));
    let replacement = cluster.run_json(&format!("command issue {options}"));
    get_stdout(cluster.run_client(&format!("command cancel {burn_id} --wait")));
    // The gate would issue the successor again within seconds.
    assert!(!wait_until(Duration::from_secs(5), || select_events(&read_events(&gate.output_path), "command-logged")
        .len()
        > 2));
    get_stdout(cluster.run_client(&format!("command approve {} --as operator-2", get_id(&replacement))));
    assert_executions(&cluster, &[&changed_burn, &heater_off]);
}

#[test]
fn run_command_behind_a_burn_whose_window_ends_without_approval() {
    let cluster = TestCluster::create_with_passes(1);
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    let packets = [create_telecommand_packet(BURN_APID, &[1]).unwrap(), create_packet(1)];
    for (packet, valid_for_s) in packets.iter().zip([7200, 200_000]) {
        let port = format!("satellite = 1, input.udp = '127.0.0.1:0', valid_for_s = {valid_for_s}");
        cluster.write_file("gate.toml", format!("version = 1\ncommand = [{{{port}}}]"));
        let (process, output_path) = spawn_gate(&cluster, "2min");
        let address = read_events(&output_path)[0]["ports"]["command"][0]["input"]["udp"].take();
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(packet, address.as_str().unwrap()).unwrap();
        assert!(wait_until(TIMEOUT, || !select_events(&read_events(&output_path), "command-logged").is_empty()));
        if valid_for_s > 7200 {
            assert_executions(&cluster, &[packet]);
        }
        process.send_signal(Signal::TERM);
        assert!(wait_until(TIMEOUT, || process.get_exit_status().is_some()));
    }
}

#[test]
fn refuse_single_approval_of_packet_that_gate_signed_before_it_became_hazardous() {
    let cluster = TestCluster::start_cluster("validator,gateway,emulator,satellite-2,satellite-3,satellite-4");
    let gate = TestGate::start_gate(&cluster);
    gate.send_command(0);
    gate.wait_for_event("command-logged");
    let events = gate.end_gate(Signal::KILL);
    let id = events.iter().find_map(|event| event["id"].as_str()).unwrap();
    apply_action(&cluster, write_stricter_hazard_table(&cluster), 1001);
    let output = cluster.run_client(&format!("command approve {id} --as operator-2"));
    assert!(!output.status.success(), "one person has released a hazardous packet");
    assert!(get_error(output).contains("has issued the packet as routine"));
}
