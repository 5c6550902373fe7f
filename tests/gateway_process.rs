//! Real gateways with real validators and satellites, which are always in contact.

use orbital_client::{Client, ClientError, CommandStage, EntryLocation, OrderOptions};
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster};
use orbital_config::{ClientProfile, ConfigFile, GatewayConfig, SatelliteConfig};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::TestFleet;
use orbital_gateway::{GatewayNode, GatewayProcess};
use orbital_protocol::*;
use orbital_storage::{Directory, StateStore, StoredState};
use std::time::{Duration, Instant};

const TARGET: NodeId = NodeId(1);
const CENTERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const TIMEOUT: Duration = Duration::from_secs(180);
const WINDOW: OrderOptions = OrderOptions {
    not_before: MissionTime::ZERO,
    not_after: MissionTime::from_seconds(86_400),
    execute_at: None,
    predecessor: None,
};

struct Fixture {
    supervisor: Supervisor,
    cluster: Cluster,
    options: ClusterOptions,
    _directory: TemporaryDirectory,
}

impl Fixture {
    fn new() -> Self {
        Self::with_speed(50.0)
    }

    fn with_speed(speed: f64) -> Self {
        Self::with_rates(speed, 100_000)
    }

    fn with_rates(speed: f64, bytes_per_s: u32) -> Self {
        let pairs = (1..=4).flat_map(|number| CENTERS.map(|center| (NodeId(number), center)));
        let contacts = pairs.flat_map(|(satellite, center)| [(satellite, center), (center, satellite)]).map(
            |(sender, receiver)| Contact {
                start: MissionTime::ZERO,
                end: WINDOW.not_after,
                sender,
                receiver,
                bytes_per_s,
            },
        );
        let mut options = ClusterOptions { speed, ..ClusterOptions::new(4, 2, ContactPlan::new(contacts), true) };
        options.spec.validator_count = 4;
        options.spec.finality = orbital_protocol::FinalityMode::Witness;
        let directory = TemporaryDirectory::create_directory().unwrap();
        let cluster = create_cluster(directory.get_path(), &options).unwrap();
        let supervisor = Supervisor::new(&cluster, env!("CARGO_BIN_EXE_orbital").as_ref());
        Self { supervisor, cluster, options, _directory: directory }
    }

    fn start_processes(&mut self, is_selected: impl Fn(ProcessId) -> bool) {
        self.supervisor.start_processes(is_selected).unwrap();
        self.supervisor.wait_until_listening(TIMEOUT).unwrap();
    }

    fn create_client(&self, name: &str) -> Client {
        Client::from_profile(&ClientProfile::read_file(&self.cluster.get_profile_path(name)).unwrap()).unwrap()
    }

    fn create_test_fleet(&self) -> TestFleet {
        TestFleet::from_genesis(self.options.create_fleet(), self.cluster.read_genesis().unwrap())
    }

    fn count_executions(&self) -> usize {
        let config = SatelliteConfig::read_file(&self.cluster.get_config_path(ProcessId::Satellite(TARGET))).unwrap();
        orbital_satellite::read_executions(&config.node.log_directory).unwrap().len()
    }
}

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_condition).await.unwrap_or_else(|_| panic!("timeout: {description}"));
}

fn is_validator(id: ProcessId) -> bool {
    matches!(id, ProcessId::Validator { .. })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_uplink_and_outcome_at_other_center_after_gateway_kill() {
    let mut fixture = Fixture::new();
    let gateway = ProcessId::Gateway(CENTERS[0]);
    // The satellite starts first, because it holds a command that is older than its start.
    fixture.start_processes(|id| id == ProcessId::Satellite(TARGET));
    let config = SatelliteConfig::read_file(&fixture.cluster.get_config_path(ProcessId::Satellite(TARGET))).unwrap();
    let events_path = config.node.log_directory.join("events.jsonl");
    wait_until("the satellite runs", async || events_path.metadata().is_ok_and(|metadata| metadata.len() > 0)).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture.start_processes(|id| id == gateway || (is_validator(id) && id.get_center() == Some(CENTERS[0])));
    let operator = fixture.create_client("operator-1");
    let action = CommandAction::Packet { bytes: create_telecommand_packet(HOUSEKEEPING_APID, &[1]).unwrap() };
    let order = operator.create_order(TARGET, action, WINDOW);
    operator.open_submitter(CENTERS[0]).issue_command(order.clone()).await.unwrap();
    let count_commands =
        async || operator.get_gateway_status(CENTERS[0]).await.ok().map(|status| status.pending_command_count);
    wait_until("the gateway holds the command", async || count_commands().await == Some(1)).await;

    // No ledger is up while the command runs, and the satellite never returns.
    fixture
        .cluster
        .get_process_ids()
        .into_iter()
        .filter(|id| is_validator(*id))
        .for_each(|id| fixture.supervisor.kill_process(id));
    fixture.start_processes(|id| id == ProcessId::Emulator);
    wait_until("the gateway holds the outcome", async || count_commands().await == Some(0)).await;
    [ProcessId::Satellite(TARGET), gateway].into_iter().for_each(|id| fixture.supervisor.kill_process(id));
    fixture.start_processes(|id| id == gateway || (is_validator(id) && id.get_center() == Some(CENTERS[1])));

    let mut subscription =
        operator.subscribe_entries(EntryLocation { log: LogId { center: CENTERS[1], epoch: 0 }, index: 0 });
    let mut has_uplink = false;
    let mut has_outcome = false;
    wait_until("the other center has both entries", async || {
        for leaf in subscription.receive_batch().await.map(|batch| batch.leaves).unwrap_or_default() {
            has_uplink |= matches!(&leaf.entry, Entry::Delivery(delivery) if delivery.command == order.compute_id());
            has_outcome |= leaf.entry.list_outcomes().iter().any(|outcome| outcome.kind == OutcomeKind::Executed);
        }
        has_uplink && has_outcome
    })
    .await;
    assert_eq!(fixture.count_executions(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotate_gateway_key_then_upload_and_load_image() {
    let mut fixture = Fixture::new();
    let next_seed = [9; 32];
    let config_path = fixture.cluster.get_config_path(ProcessId::Gateway(CENTERS[0]));
    orbital_config::write_key_file(&config_path.with_file_name("next.key"), &next_seed).unwrap();
    GatewayConfig::update_file(&config_path, |config| config.node.next_key = Some("next.key".into())).unwrap();
    fixture.start_processes(|id| !is_validator(id) || id.get_center() == Some(CENTERS[0]));
    let [operator, approver, auditor] = ["operator-1", "operator-2", "auditor"].map(|name| fixture.create_client(name));
    let submitter = operator.open_submitter(CENTERS[0]);

    let keys = fixture.create_test_fleet();
    let action =
        GovernanceAction::SetGateway { center: CENTERS[0], keys: SecretKeys::from_seed(next_seed).get_node_keys() };
    submitter.submit_entries(vec![Entry::Governance(Box::new(keys.sign_governance(0, vec![action])))]).await.unwrap();
    wait_until("the gateways are connected under the new key", async || {
        operator.get_session().get_head().state.registry.governance_sequence == 1
            && operator
                .get_gateway_status(CENTERS[0])
                .await
                .is_ok_and(|status| status.connected_gateways == [CENTERS[1]])
    })
    .await;

    let bytes = vec![3; 30_000];
    let refusal = auditor.upload_blob(bytes.clone()).await.unwrap_err();
    assert!(matches!(&refusal, ClientError::GatewaysFailed(reason) if reason.contains("role")), "{refusal}");
    // Only one gateway gets the image, and it is killed right after its acknowledgement.
    fixture.supervisor.kill_process(ProcessId::Gateway(CENTERS[1]));
    let (image, centers) = operator.upload_blob(bytes).await.unwrap();
    assert_eq!(centers, [CENTERS[0]]);
    fixture.supervisor.kill_process(ProcessId::Gateway(CENTERS[0]));
    fixture.start_processes(|id| matches!(id, ProcessId::Gateway(_)));

    let order = operator.create_order(TARGET, CommandAction::SoftwareLoad { image }, WINDOW);
    submitter.issue_command(order.clone()).await.unwrap();
    let signed = keys.sign_command(order.clone(), &[FleetSpec::FIRST_OPERATOR]);
    approver.open_submitter(CENTERS[0]).approve_command(signed).await.unwrap();
    wait_until("the load is logged as executed", async || {
        let report = operator.get_command_report(CENTERS[0], order.compute_id()).await;
        report.is_ok_and(|report| report.stage == CommandStage::Reported(OutcomeKind::Executed))
    })
    .await;
    assert_eq!(fixture.count_executions(), 1);
}

#[tokio::test]
async fn increase_redial_delay_while_peer_gateway_closes_connections() {
    let mut fixture = Fixture::new();
    let address = fixture.cluster.get_address(ProcessId::Gateway(CENTERS[1])).unwrap();
    let listener = orbital_net::bind_listener(address).unwrap();
    fixture.supervisor.start_process(ProcessId::Gateway(CENTERS[0])).unwrap();
    let started_at = Instant::now();
    for _ in 0..12 {
        drop(tokio::time::timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap());
    }
    // The 11 delays add up to 3.6 s, and an attempt that resets the delay takes 500 ms itself.
    assert!(started_at.elapsed() > Duration::from_secs(2), "12 dials took only {:?}", started_at.elapsed());
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn load_largest_image_within_64_mib() {
    let mut fixture = Fixture::with_rates(50.0, 400_000);
    fixture.start_processes(|id| !is_validator(id) || id.get_center() == Some(CENTERS[0]));
    let operator = fixture.create_client("operator-1");
    let keys = fixture.create_test_fleet();
    let submitter = operator.open_submitter(CENTERS[0]);
    // The flight software gets the second one in memory too.
    for size in [MAX_IMAGE_BYTES, MAX_BLOB_BYTES] {
        let (image, _) = operator.upload_blob(vec![1; size as usize]).await.unwrap();
        let order = operator.create_order(TARGET, CommandAction::SoftwareLoad { image }, WINDOW);
        let command = keys.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        submitter.submit_entries(vec![Entry::Command(Box::new(command))]).await.unwrap();
    }
    wait_until("both images are loaded", async || fixture.count_executions() == 2).await;
    let process_id = fixture.supervisor.get_pid(ProcessId::Satellite(TARGET)).unwrap();
    let peak_kib = orbital_workload::ProcessUsage::read_usage(process_id).unwrap().max_rss_bytes >> 10;
    println!("peak resident size: {peak_kib} KiB");
    assert!(peak_kib < 64 * 1024, "peak resident size is {peak_kib} KiB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn anchor_next_epoch_after_validators_are_replaced_with_same_keys() {
    let mut fixture = Fixture::new();
    fixture.start_processes(|id| !is_validator(id) || id.get_center() == Some(CENTERS[0]));
    let operator = fixture.create_client("operator-1");
    let keys = fixture.create_test_fleet();
    let submitter = operator.open_submitter(CENTERS[0]);
    let validators = ValidatorSet::clone(keys.genesis.registry.get_validators(TestFleet::LOG).unwrap());
    let action = GovernanceAction::ReplaceValidators { center: CENTERS[0], validators };
    submitter.submit_entries(vec![Entry::Governance(Box::new(keys.sign_governance(0, vec![action])))]).await.unwrap();
    let next_log = LogId { center: CENTERS[0], epoch: 1 };
    let get_final_size = || operator.get_session().get_head().state.chain.logs.get(&next_log).map(LogState::get_size);
    wait_until("the next epoch is open", async || get_final_size().is_some()).await;
    submitter.submit_entries(vec![Entry::OperatorAction { bytes: b"next epoch".into() }]).await.unwrap();
    wait_until("the next epoch has a final anchor", async || get_final_size() > Some(0)).await;
}

/// A slow machine can only lower the CPU time that the gateway gets within the flood's wall time.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn limit_cpu_time_for_invalid_commands_of_one_validator() {
    let mut fixture = Fixture::with_speed(1.0);
    let gateway = ProcessId::Gateway(CENTERS[0]);
    fixture.start_processes(|id| id == gateway);
    let fleet = fixture.create_test_fleet();
    let mut log = orbital_fixtures::FillerLog::default();
    let command = fleet.sign_command(TestFleet::create_order(TARGET, HOUSEKEEPING_APID, 1), &[]);
    let index = log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command))));
    let mut receipt = fleet.sign_receipt(Checkpoint::read(&log, TestFleet::LOG, 1).unwrap(), 1..=4);
    receipt.signatures[0].1 = receipt.signatures[1].1;
    let bundle = TestFleet::create_bundle(&log, index, CommandFinality::GroundFinal(receipt));
    let frames = vec![orbital_net::Frame::encode_message(&ToGateway::Command(Box::new(bundle))); 100];

    let config_path =
        fixture.cluster.get_config_path(ProcessId::Validator { center: CENTERS[0], number: ValidatorId(1) });
    let keys = orbital_config::ValidatorConfig::read_file(&config_path).unwrap().node.read_secret_keys().unwrap();
    let peer = orbital_net::RemotePeer {
        address: fixture.cluster.get_address(gateway).unwrap(),
        key: fleet.create_signer(KeyOwner::Gateway(CENTERS[0])).get_ed25519_key(),
    };
    let endpoint = orbital_net::Endpoint::new(&keys, fleet.context.genesis_hash);
    let mut connection = endpoint.connect_peer(&peer, orbital_net::Service::Anchoring).await.unwrap();
    let pid = fixture.supervisor.get_pid(gateway).unwrap();
    let read_cpu_s = || orbital_workload::ProcessUsage::read_usage(pid).unwrap().cpu_s;
    let start = Instant::now();
    let initial_cpu_s = read_cpu_s();
    let send_flood = async { while connection.writer.write_frames(&frames).await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(6), send_flood).await.expect_err("the gateway keeps the connection");
    let core_share = (read_cpu_s() - initial_cpu_s) / start.elapsed().as_secs_f64();
    assert!(core_share < 0.5, "core_share is {core_share}");
    assert_eq!(
        fixture.create_client("operator-1").get_gateway_status(CENTERS[0]).await.unwrap().pending_command_count,
        0
    );
}

#[test]
fn refuse_to_start_on_a_record_of_a_later_version() {
    for name in ["votes", "outbox", "sequencer", "courier", "plan-changes", "passes"] {
        let fixture = Fixture::new();
        let config =
            GatewayConfig::read_file(&fixture.cluster.get_config_path(ProcessId::Gateway(CENTERS[0]))).unwrap();
        let directory = Directory::open(&config.node.data_directory).unwrap();
        StateStore::open(&directory, name).unwrap().0.write_state(&[99, 1]).unwrap();
        let error = GatewayProcess::open(&config, directory.clone(), GatewayNode::new).err().unwrap();
        assert!(error.to_string().contains(&format!("{name} has format version 99")), "{error}");
        let expected = StoredState::Intact { payload: vec![99, 1], repaired_copy_count: 0 };
        assert_eq!(StateStore::read_state(&directory, name).unwrap(), expected);
    }
}
