//! Every packet that the mission gate passes on gets a root-final digest, whatever happens to its center.
//!
//! `ORBITAL_TEST_PACKET_RATE` sets the packets per second.

use super::fleet::{TestFleet, TestServer, wait_until};
use super::{CENTER, LOG, lock_machine};
use base64::prelude::*;
use orbital_client::Client;
use orbital_cluster::ChildProcess;
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::{
    BatchProof, Entry, EntryStatus, Hash, NodeId, RootVerifier, StandardScheme, VerifiedEntry, codec,
};
use orbital_workload::{IsolationSwitch, TcpProxy};
use rustix::net::sockopt;
use serde_json::Value;
use std::collections::HashSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const OTHER_CENTER: NodeId = NodeId(1002);
const GATE_PRINCIPAL: &str = "submitter-1";
const SOCKET_BUFFER_SIZE: usize = 32 << 20;
const DEFAULT_PACKET_RATE: u64 = 1_000;
const PACKET_HEADER: [u8; 6] = [0x03, 0x00, 0xc0, 0x00, 0x00, 0x07];

fn get_packet_rate() -> u64 {
    std::env::var("ORBITAL_TEST_PACKET_RATE").map_or(DEFAULT_PACKET_RATE, |rate| rate.parse().unwrap())
}

/// A gate at `CENTER`, between an antenna and a mission control system.
struct LoadedGate {
    _process: ChildProcess,
    /// Cuts the gate off from the validators.
    switch: IsolationSwitch,
    _proxies: Vec<TcpProxy>,
    is_stopping: Arc<AtomicBool>,
    sender: Option<JoinHandle<u64>>,
    receiver: Option<JoinHandle<HashSet<Hash>>>,
}

impl LoadedGate {
    /// Must be called inside a tokio runtime.
    fn start_gate(fleet: &TestFleet) -> Self {
        let switch = IsolationSwitch::default();
        let mut proxies = Vec::new();
        let install_proxies = |profile: &mut ClientProfile| {
            for validator in &mut profile.validators {
                let proxy = TcpProxy::start_proxy(validator.address, vec![switch.clone()], Duration::ZERO).unwrap();
                validator.address = proxy.get_address();
                proxies.push(proxy);
            }
        };
        ClientProfile::update_file(&fleet.cluster.get_profile_path(GATE_PRINCIPAL), install_proxies).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        if sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_SIZE).is_err() {
            sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_SIZE).unwrap();
        }
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let ports = format!(r#"input.udp = "127.0.0.1:0", output.udp = "{}""#, socket.local_addr().unwrap());
        std::fs::write(fleet.get_path("gate.toml"), format!("version = 1\ntelemetry = [{{satellite = 1, {ports}}}]"))
            .unwrap();
        let process =
            fleet.spawn_orbital(&format!("mission-gate --config gate.toml --as {GATE_PRINCIPAL} --json"), "gate.jsonl");
        let read_output = || std::fs::read_to_string(fleet.get_path("gate.jsonl")).unwrap();
        wait_until("the gate listens", || read_output().contains('\n'));
        let event: Value = serde_json::from_str(read_output().lines().next().unwrap()).unwrap();
        let antenna = UdpSocket::bind("127.0.0.1:0").unwrap();
        antenna.connect(event["ports"]["telemetry"][0]["input"]["udp"].as_str().unwrap()).unwrap();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let sender_flag = is_stopping.clone();
        let receiver_flag = is_stopping.clone();
        let sender = Some(thread::spawn(move || send_packets(&antenna, &sender_flag)));
        let receiver = Some(thread::spawn(move || receive_digests(&socket, &receiver_flag)));
        Self { _process: process, switch, _proxies: proxies, is_stopping, sender, receiver }
    }

    /// Returns the digests of the packets that were passed on. The gate keeps running.
    fn stop_packets(&mut self) -> HashSet<Hash> {
        self.is_stopping.store(true, Relaxed);
        let sent_count = self.sender.take().unwrap().join().unwrap();
        let digests = self.receiver.take().unwrap().join().unwrap();
        println!("{sent_count} packets were sent, and {} received", digests.len());
        digests
    }
}

impl Drop for LoadedGate {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
    }
}

fn send_packets(antenna: &UdpSocket, is_stopping: &AtomicBool) -> u64 {
    let start_time = Instant::now();
    let packet_rate = get_packet_rate();
    let mut sent_count = 0u64;
    while !is_stopping.load(Relaxed) {
        thread::sleep(Duration::from_micros(sent_count * 1_000_000 / packet_rate).saturating_sub(start_time.elapsed()));
        antenna.send(&[&PACKET_HEADER[..], &sent_count.to_be_bytes()].concat()).unwrap();
        sent_count += 1;
    }
    println!("packets were sent at {:.0}/s", sent_count as f64 / start_time.elapsed().as_secs_f64());
    sent_count
}

fn receive_digests(socket: &UdpSocket, is_stopping: &AtomicBool) -> HashSet<Hash> {
    let mut digests = Vec::new();
    let mut buffer = [0; 64];
    loop {
        match socket.recv(&mut buffer) {
            Ok(size) => digests.push(Hash::compute(&buffer[..size])),
            Err(_) if is_stopping.load(Relaxed) => return HashSet::from_iter(digests),
            Err(_) => {}
        }
    }
}

/// Returns every match at both centers, verified from genesis, or `None` if the server cannot search everything yet.
fn search_entries(server: &TestServer, client: &Client, filter: &str) -> Option<Vec<VerifiedEntry>> {
    let verifier = RootVerifier::new(client.get_session().get_genesis(), Arc::new(StandardScheme::default()));
    let mut entries = Vec::new();
    for center in [CENTER, OTHER_CENTER] {
        let mut cursor = Some(String::new());
        while let Some(parameter) = cursor {
            let page = server.fetch_json(&format!("/v1/centers/{center}/batches?limit=32768&{filter}{parameter}"))?;
            if page["is_current"] == false {
                return None;
            }
            for item in page["items"].as_array().unwrap() {
                let proof: BatchProof =
                    codec::decode(&BASE64_STANDARD.decode(item.as_str().unwrap()).unwrap()).unwrap();
                entries.extend(proof.verify(&verifier).unwrap());
            }
            cursor = page["next_cursor"].as_str().map(|position| format!("&cursor={position}"));
        }
    }
    Some(entries)
}

fn list_digests(entries: &[VerifiedEntry], status: EntryStatus) -> Vec<Hash> {
    let get_digest = |entry: &VerifiedEntry| match entry.leaf.entry {
        Entry::Telemetry { digest, .. } if entry.status == status => Some(digest),
        _ => None,
    };
    entries.iter().filter_map(get_digest).collect()
}

/// Waits until a search for `satellite` yields a root-final entry for each of `digests`, and looks up a sample of them
/// and of the orphaned ones by digest. Returns the orphaned ones.
fn wait_until_root_final(server: &TestServer, client: &Client, satellite: u16, digests: &HashSet<Hash>) -> Vec<Hash> {
    let search_until = |filter: &str, is_expected: &dyn Fn(&[VerifiedEntry]) -> bool| {
        let mut entries = None;
        wait_until(&format!("the search for {filter} has its result"), || {
            entries = search_entries(server, client, filter);
            entries.as_deref().is_some_and(is_expected)
        });
        entries.unwrap()
    };
    let entries = search_until(&format!("kind=telemetry&satellite={satellite}"), &|entries| {
        digests.is_subset(&HashSet::from_iter(list_digests(entries, EntryStatus::RootFinal)))
    });
    for status in [EntryStatus::RootFinal, EntryStatus::Orphaned] {
        let found = list_digests(&entries, status);
        let distinct_count = HashSet::<&Hash>::from_iter(&found).len();
        println!("satellite {satellite}: {} entries of {distinct_count} digests are {status}", found.len());
        for digest in found.iter().step_by(found.len() / 20 + 1) {
            search_until(&format!("packet_digest={digest}"), &|entries| list_digests(entries, status).contains(digest));
        }
    }
    let page = server.fetch_json(&format!("/v1/centers/{CENTER}/entries?packet_digest={}", Hash([0; 32]))).unwrap();
    assert_eq!(page["is_complete"], false, "an acknowledged entry may survive nowhere");
    list_digests(&entries, EntryStatus::Orphaned)
}

fn wait_for_root_final_size(client: &Client, size: u64) {
    wait_until("the first packets are root-final", || {
        client.get_session().get_head().state.chain.logs[&LOG].get_size() > size
    });
}

fn create_entries(satellite: u16, digests: &HashSet<Hash>) -> Vec<Entry> {
    digests.iter().map(|&digest| Entry::Telemetry { satellite: NodeId(satellite), digest }).collect()
}

#[test]
fn finalize_every_digest_after_center_with_two_faulty_validators_is_destroyed() {
    let _machine = lock_machine();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut fleet = TestFleet::start_fleet(2, "");
    for id in &fleet.list_validators(CENTER)[..2] {
        fleet.restart_as_byzantine(*id);
    }
    let client = fleet.create_client("operator-2");
    let mut gate = LoadedGate::start_gate(&fleet);
    wait_for_root_final_size(&client, 3 * get_packet_rate());

    // No further anchor reaches the root. The author of these entries never returns.
    let gateways = fleet.list_gateways();
    fleet.kill_processes(&gateways);
    let abandoned_digests = HashSet::from_iter((0..100u8).map(|tag| Hash::compute(&[tag])));
    runtime.block_on(client.open_submitter(CENTER).submit_entries(create_entries(2, &abandoned_digests))).unwrap();
    let burn = fleet.run_json("command issue --satellite 1 --apid 0x100 --data 01 --valid-for 48h --timeout 120s");
    let burn_id = burn["id"].as_str().unwrap();
    fleet.run_orbital(&format!("command approve {burn_id} --as operator-2 --timeout 120s"));
    let last_index = fleet.run_json("submit action last --timeout 120s")["index"].as_u64().unwrap();
    wait_until("the mirror holds them", || {
        let statuses = runtime.block_on(client.get_validator_statuses(OTHER_CENTER, Duration::from_secs(10))).unwrap();
        let mut copies = statuses.into_iter().flat_map(|(_, status)| status).flat_map(|status| status.mirrors);
        copies.any(|copy| copy.log == LOG && copy.size > last_index)
    });
    fleet.destroy_center(CENTER);
    fleet.start_processes(&gateways[1..]);

    fleet.replace_keys();
    fleet.start_center(CENTER);
    fleet.apply_operation("close.json", &["close-epoch 1001 0"]);
    wait_until("the gate has returned to its center", || {
        fleet.try_orbital("log --epoch 1 --count 1000").is_ok_and(|(text, _)| text.contains("telemetry"))
    });
    let digests = gate.stop_packets();
    let server = fleet.start_server();
    wait_until_root_final(&server, &client, 1, &digests);
    assert_eq!(HashSet::from_iter(wait_until_root_final(&server, &client, 2, &abandoned_digests)), abandoned_digests);
    assert_eq!(fleet.run_json("relog 1001 0 --wait")["copied_count"], 0);
    let commands = search_entries(&server, &client, "kind=command").unwrap();
    assert_eq!(Vec::from_iter(commands.iter().map(|entry| entry.status)), [EntryStatus::Orphaned; 2]);
}

#[test]
fn finalize_every_digest_after_fork_and_show_both_branches() {
    let _machine = lock_machine();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut fleet = TestFleet::start_fleet(2, "");
    let client = fleet.create_client("operator-2");
    let mut gate = LoadedGate::start_gate(&fleet);
    wait_for_root_final_size(&client, 3 * get_packet_rate());

    // Cut off from every other node, five validators return to old disks and sign a second branch.
    let validators = fleet.list_validators(CENTER);
    let gateways = fleet.list_gateways();
    let mirrors = fleet.list_validators(OTHER_CENTER);
    fleet.kill_processes(&[&gateways[..], &mirrors, &validators].concat());
    validators[..5].iter().for_each(|id| fleet.copy_directory(*id, "data", "snapshot"));
    fleet.start_processes(&validators);
    let fork_index = fleet.run_json("submit action first --timeout 120s")["index"].as_u64().unwrap();
    wait_until("the first branch has grown", || {
        fleet.try_orbital(&format!("get {}", fork_index + get_packet_rate())).is_ok()
    });
    // Otherwise the kill can erase the first branch, and there is no fork.
    wait_until("the other two validators have stored a receipt of the first branch", || {
        validators[5..].iter().all(|id| {
            let state = orbital_validator::read_stored_state(&fleet.cluster.get_data_directory(*id), LOG);
            state
                .ok()
                .flatten()
                .is_some_and(|(_, receipts)| receipts.iter().any(|receipt| receipt.checkpoint.size > fork_index))
        })
    });
    fleet.kill_processes(&validators);
    validators[..5].iter().for_each(|id| fleet.copy_directory(*id, "snapshot", "data"));
    // The gate's receipts would prove the disks old.
    gate.switch.isolate_node();
    fleet.start_processes(&validators[..5]);
    let submitter = client.open_submitter(CENTER);
    let filler = create_entries(2, &HashSet::from_iter((0..=u8::MAX).map(|tag| Hash::compute(&[tag]))));
    let extend_second_branch =
        async { while submitter.submit_entries(filler.clone()).await.unwrap().first_index < fork_index {} };
    runtime.block_on(tokio::time::timeout(Duration::from_secs(120), extend_second_branch)).unwrap();
    gate.switch.reconnect_node();

    fleet.start_processes(&[&validators[5..], &mirrors].concat());
    let read_position = |name: &str| fleet.run_json(&format!("get {fork_index} --as {name} --timeout 120s"));
    wait_until("both entries of a position are shown", || {
        read_position("operator-1")["other_branches"][0]["status"] == "contested"
    });
    // Each principal starts at another validator.
    let expected = read_position("operator-1");
    for name in ["operator-2", "auditor", "submitter-1"] {
        assert_eq!(read_position(name), expected);
    }
    let (text, _) = fleet.run_orbital(&format!("log --from {fork_index} --timeout 120s"));
    assert_eq!(text.lines().filter(|line| line.starts_with(&format!("{fork_index}  contested"))).count(), 2);

    fleet.start_processes(&gateways);
    wait_until("the root has closed the epoch", || {
        !client.get_session().get_head().state.chain.logs[&LOG].status.is_active()
    });
    let digests = gate.stop_packets();
    let server = fleet.start_server();
    wait_until_root_final(&server, &client, 1, &digests);
    let entry = server.fetch_json(&format!("/v1/centers/{CENTER}/entries/0:{fork_index}")).unwrap();
    // The root may anchor either branch before the evidence closes the epoch.
    assert_eq!(entry["other_branches"][0]["status"], "orphaned");
    let list_leaves =
        |entry: &Value| HashSet::from([entry["leaf"].clone(), entry["other_branches"][0]["leaf"].clone()]);
    assert_eq!(list_leaves(&entry), list_leaves(&expected));
    let path = format!("/v1/centers/{CENTER}/entries?limit=1&cursor=0:{}", fork_index + 1);
    let page = server.fetch_json(&path).unwrap();
    let positions = Vec::from_iter(page["items"].as_array().unwrap().iter().map(|item| &item["position"]));
    assert_eq!(positions, [&entry["position"]; 2]);
}
