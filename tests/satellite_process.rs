//! The satellite's process driver on a disk that fails. The test plays the modem and a gateway.

use orbital_cluster::{Cluster, ClusterOptions, ProcessId, create_cluster};
use orbital_command::courier::CourierMessage;
use orbital_config::{ConfigFile, SatelliteConfig};
use orbital_contact_plan::ContactPlan;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_gateway::{GatewayMachine, GatewayNode};
use orbital_link::modem::{Carrier, FromModem, MAX_PACKET_SIZE, ModemPacket, ToModem};
use orbital_protocol::*;
use orbital_relay::driver::RecordDirectory;
use orbital_relay::{NodeSetup, PassMessage, RadioNode, Records};
use orbital_satellite::*;
use orbital_storage::{Directory, DirectoryLock, StateStore, StorageError, StoredState};
use std::cell::RefCell;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

const SATELLITE: NodeId = NodeId(1);
const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    directory: tempfile::TempDir,
    cluster: Cluster,
    keys: TestFleet,
    order: CommandOrder,
    log: RefCell<FillerLog>,
    disk: FaultyDisk,
    counter: Option<Arc<AtomicU64>>,
}

/// The default flight software, with an optional monotonic counter.
struct TestSoftware {
    log: ExecutionLog,
    counter: Option<Arc<AtomicU64>>,
    execution_duration: Duration,
}

impl FlightSoftware for TestSoftware {
    fn execute_command(&mut self, execution: &Execution) -> ExecutionResult {
        std::thread::sleep(self.execution_duration);
        self.log.execute_command(execution)
    }

    fn recover_result(&mut self, command: CommandId) -> ExecutionResult {
        self.log.recover_result(command)
    }

    fn list_past_executions(&mut self) -> Vec<(CommandId, MissionTime)> {
        self.log.list_past_executions()
    }

    fn read_counter(&mut self) -> std::io::Result<Option<u64>> {
        Ok(self.counter.as_ref().map(|counter| counter.load(Ordering::Relaxed)))
    }

    fn increment_counter(&mut self) -> std::io::Result<()> {
        self.counter.as_ref().unwrap().fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

/// What the gateway saw of one run of the satellite's process.
#[derive(Debug, Default)]
struct Run {
    /// The terminal outcome.
    outcome: Option<OutcomeKind>,
    outcome_time: MissionTime,
    was_held: bool,
    error: Option<String>,
    datagram_count: usize,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions { speed: 20.0, ..ClusterOptions::new(4, 1, ContactPlan::default(), true) };
        options.spec.finality = orbital_protocol::FinalityMode::Witness;
        let cluster = create_cluster(directory.path(), &options).unwrap();
        let keys = TestFleet::from_genesis(options.create_fleet(), cluster.read_genesis().unwrap());

        let order = TestFleet::create_order(SATELLITE, HOUSEKEEPING_APID, 1);
        let mut fixture = Self {
            directory,
            cluster,
            keys,
            order,
            log: RefCell::default(),
            disk: FaultyDisk::new(seed),
            counter: None,
        };
        fixture.reset_satellite(seed);
        fixture
    }

    fn reset_satellite(&mut self, seed: u64) {
        self.restore_provisioned_disk(seed);
        let _ = std::fs::remove_dir_all(self.read_config().node.log_directory);
    }

    fn restore_provisioned_disk(&mut self, seed: u64) {
        self.disk = FaultyDisk::new(seed);
        let (mut records, _) = RecordDirectory::open(self.open_directory().unwrap()).unwrap();
        let counter = self.counter.as_ref().map(|counter| counter.load(Ordering::Relaxed));
        records.queue_writes([create_provisioning_write(counter)]);
        records.flush_critical_records().unwrap();
    }

    fn read_config(&self) -> SatelliteConfig {
        SatelliteConfig::read_file(&self.cluster.get_config_path(ProcessId::Satellite(SATELLITE))).unwrap()
    }

    fn open_directory(&self) -> Result<Directory, StorageError> {
        Directory::open_on_disk(Arc::new(self.disk.clone()), self.read_config().node.data_directory)
    }

    fn count_executions(&self) -> usize {
        read_executions(&self.read_config().node.log_directory).unwrap().len()
    }

    /// Runs the satellite in a pass with a new gateway that uplinks the command, until the gateway has an outcome,
    /// the process fails, or `should_stop` holds. An operator confirms the command if it is held.
    fn run_pass(&self, mut should_stop: impl FnMut(&Run) -> bool) -> Run {
        let modem = UdpSocket::bind("127.0.0.1:0").unwrap();
        modem.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
        let mut config = self.read_config();
        config.radio.listen = "127.0.0.1:0".parse().unwrap();
        config.radio.modem = Some(modem.local_addr().unwrap());
        let clock = config.node.read_clock().unwrap();
        let mut gateway = self.create_gateway(clock.get_time());
        let directory = self.open_directory();
        let is_stopped = Arc::new(AtomicBool::new(false));
        let boot = Arc::new(OnceLock::new());
        let process = std::thread::spawn({
            let is_stopped = is_stopped.clone();
            let boot = boot.clone();
            let counter = self.counter.clone();
            move || {
                let log = ExecutionLog::open(&config.node.log_directory)?;
                let flight_software = TestSoftware { log, counter, execution_duration: Duration::ZERO };
                let create_node = |now, setup: NodeSetup, records| {
                    boot.set(BootId::derive(&setup.entropy)).unwrap();
                    SatelliteNode::new(now, setup, records)
                };
                let mut process = SatelliteProcess::open(&config, directory?, create_node, flight_software)?;
                while !is_stopped.load(Ordering::Relaxed) {
                    process.run_iteration()?;
                }
                anyhow::Ok(())
            }
        });

        let status = FromModem::Status { carriers: vec![Carrier { peer: GATEWAY, bytes_per_s: 100_000 }] };
        let mut run = Run::default();
        let start = Instant::now();
        let mut buffer = vec![0; MAX_PACKET_SIZE];
        while !process.is_finished() {
            assert!(start.elapsed() < TIMEOUT, "the pass does not end: {run:?}");
            is_stopped.fetch_or(run.outcome.is_some() || should_stop(&run), Ordering::Relaxed);
            if let Ok((size, address)) = modem.recv_from(&mut buffer) {
                modem.connect(address).unwrap();
                gateway.handle_carrier(SATELLITE, Some(100_000));
                if let ToModem::Datagram { datagram, .. } = ToModem::decode_packet(&buffer[..size]).unwrap() {
                    run.datagram_count += 1;
                    gateway.handle_datagram(clock.get_time(), SATELLITE, &datagram);
                }
            }
            let _ = modem.send(&status.encode_packet());
            let effects = gateway.poll_effects(clock.get_time());
            for transmit in effects.transmits {
                let _ = modem.send(&FromModem::Datagram { peer: GATEWAY, datagram: transmit.datagram }.encode_packet());
            }
            for request in effects.log_requests {
                let outcome = request.entry.find_outcome(self.order.compute_id());
                match outcome.map(|outcome| outcome.kind) {
                    Some(OutcomeKind::Held) => {
                        run.was_held = true;
                        let order = self.order.create_confirmation([0; 16], *boot.wait(), CommandClass::Routine);
                        self.submit_order(&mut gateway, clock.get_time(), order);
                    }
                    Some(kind) if kind.is_terminal() => {
                        run.outcome = Some(kind);
                        run.outcome_time = outcome.unwrap().time;
                    }
                    _ => {}
                }
            }
        }
        Run { error: process.join().unwrap().err().map(|error| format!("{error:#}")), ..run }
    }

    fn create_gateway(&self, now: MissionTime) -> GatewayNode {
        let genesis = Arc::new(self.keys.genesis.clone());
        let scheme = self.keys.context.scheme.clone();
        let signer = self.keys.create_signer(KeyOwner::Gateway(GATEWAY));
        let entropy = Hash::compute(&now.0.to_le_bytes()).0;
        let setup = NodeSetup::new(GATEWAY, genesis, scheme, signer, Arc::default(), entropy);
        let mut gateway = GatewayNode::new(now, setup, Records::default());
        for validator in (1..=5).map(ValidatorId) {
            gateway.handle_validator_message(now, TestFleet::LOG, validator, ToGateway::CancellationsRepeated);
        }
        self.submit_order(&mut gateway, now, self.order.clone());
        gateway
    }

    fn submit_order(&self, gateway: &mut GatewayNode, now: MissionTime, order: CommandOrder) {
        let message = ToGateway::Command(Box::new(self.log_order(order)));
        gateway.handle_validator_message(now, TestFleet::LOG, ValidatorId(1), message);
    }

    fn log_order(&self, order: CommandOrder) -> CommandBundle {
        let time = order.extensions.issued_at.unwrap_or_default();
        let entry = Entry::Command(Box::new(self.keys.sign_command(order, &[FleetSpec::FIRST_OPERATOR])));
        let mut log = self.log.borrow_mut();
        let index = log.append_leaf(TestFleet::create_leaf(time, entry));
        let receipt = self.keys.sign_receipt(Checkpoint::read(&*log, TestFleet::LOG, index + 1).unwrap(), 1..=5);
        TestFleet::create_bundle(&*log, index, CommandFinality::GroundFinal(receipt))
    }

    /// Injects a fault at each successive step until a pass completes. After each, the satellite loses power.
    fn check_every_fault_step(&mut self, schedule_fault: impl Fn(&FaultyDisk, u64), expected_error: &str) {
        let mut outcomes = Vec::new();
        self.counter = Some(Arc::default());
        for step in 0.. {
            self.reset_satellite(step);
            schedule_fault(&self.disk, step);
            let first_run = self.run_pass(|_| false);
            let Some(error) = first_run.error else { break };
            assert!(error.contains(expected_error), "step {step}: {error}");
            self.disk.cycle_power();
            let second_run = self.run_pass(|_| false);
            assert!(!second_run.was_held, "step {step}: the power loss was taken for a rollback");
            let outcome = second_run.outcome.unwrap();
            assert!(first_run.outcome.is_none_or(|kind| kind == outcome), "step {step}: the outcome changed");
            assert_eq!(self.count_executions(), usize::from(outcome == OutcomeKind::Executed), "step {step}");
            outcomes.push(outcome);
        }
        assert!(outcomes.len() > 6 && outcomes.contains(&OutcomeKind::Executed), "{outcomes:?}");
    }
}

#[test]
fn execute_at_most_once_with_power_loss_at_every_disk_operation() {
    Fixture::new(0).check_every_fault_step(FaultyDisk::schedule_power_loss, "failed");
}

#[test]
fn stop_at_failed_fsync_and_execute_at_most_once() {
    Fixture::new(0).check_every_fault_step(FaultyDisk::schedule_sync_failure, "fsync");
}

#[test]
fn execute_nothing_while_disk_is_full_and_resume_afterwards() {
    for is_full_at_start in [true, false] {
        let fixture = Fixture::new(0);
        fixture.disk.set_free_bytes(is_full_at_start.then_some(0));
        let mut full_since = is_full_at_start.then(Instant::now);
        let mut is_full = true;
        let run = fixture.run_pass(|run| {
            // The satellite writes the start of its outcome chain before its first datagram.
            if run.datagram_count > 0 && full_since.is_none() {
                fixture.disk.set_free_bytes(Some(0));
                full_since = Some(Instant::now());
            }
            if is_full && full_since.is_some_and(|start| start.elapsed() > Duration::from_secs(2)) {
                assert_eq!(fixture.count_executions(), 0);
                fixture.disk.set_free_bytes(None);
                is_full = false;
            }
            false
        });
        assert_eq!((is_full, run.error, run.outcome), (false, None, Some(OutcomeKind::Executed)));
        assert_eq!(fixture.count_executions(), 1);
    }
}

#[test]
fn execute_nothing_that_full_disk_has_delayed_past_its_tolerance() {
    let mut fixture = Fixture::new(0);
    let clock = fixture.read_config().node.read_clock().unwrap();
    let execute_at = clock.get_time().add_ms(200_000);
    fixture.order.execute_at = Some(execute_at);
    fixture.order.extensions.tolerance_ms = Some(20_000);
    let run = fixture.run_pass(|_| {
        let is_full = clock.get_time().0.abs_diff(execute_at.0 + 20_000) < 30_000;
        fixture.disk.set_free_bytes(is_full.then_some(0));
        false
    });
    assert_eq!((run.error, run.outcome, fixture.count_executions()), (None, Some(OutcomeKind::Missed), 0));
}

#[test]
fn date_run_that_full_disk_has_delayed_by_its_dispatch() {
    let mut fixture = Fixture::new(0);
    let clock = fixture.read_config().node.read_clock().unwrap();
    fixture.order.not_before = clock.get_time().add_ms(100_000);
    let full_period = MissionTime(fixture.order.not_before.0 - 20_000)..fixture.order.not_before.add_ms(40_000);
    let mut last_idle_time = MissionTime::ZERO;
    let run = fixture.run_pass(|_| {
        let now = clock.get_time();
        fixture.disk.set_free_bytes(full_period.contains(&now).then_some(0));
        if full_period.contains(&now) && fixture.count_executions() == 0 {
            last_idle_time = now;
        }
        false
    });
    let execution_time = read_executions(&fixture.read_config().node.log_directory).unwrap()[0].time;
    assert_eq!((run.outcome, run.outcome_time), (Some(OutcomeKind::Executed), execution_time));
    assert!(execution_time >= last_idle_time, "execution_time {execution_time}, last_idle_time {last_idle_time}");
}

#[test]
fn start_no_command_without_a_briefing_after_a_pause_in_the_flight_software() {
    let mut fixture = Fixture { counter: Some(Arc::default()), ..Fixture::new(0) };
    fixture.reset_satellite(0);
    let modem = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut config = fixture.read_config();
    config.radio.listen = "127.0.0.1:0".parse().unwrap();
    config.radio.modem = Some(modem.local_addr().unwrap());
    let create_node = |now: MissionTime, setup, records| {
        let first = CommandOrder { not_before: now.add_ms(70_000), ..fixture.order.clone() };
        let second = CommandOrder { predecessor: Some(first.compute_id()), ..first.clone() };
        let mut node = SatelliteNode::new(now, setup, records);
        for order in [first, second] {
            let message = CourierMessage::from_bundles([&fixture.log_order(order)]).unwrap();
            node.get_relay_mut().handle_message(now, GATEWAY, PassMessage::Courier(message), true);
        }
        node
    };
    let log = ExecutionLog::open(&config.node.log_directory).unwrap();
    let software = TestSoftware { log, counter: fixture.counter.clone(), execution_duration: Duration::from_secs(4) };
    let mut process =
        SatelliteProcess::open(&config, fixture.open_directory().unwrap(), create_node, software).unwrap();
    let start = Instant::now();
    while fixture.count_executions() == 0 {
        assert!(start.elapsed() < TIMEOUT, "the first command did not run within {TIMEOUT:?}");
        process.run_iteration().unwrap();
    }
    (0..3).for_each(|_| process.run_iteration().unwrap());
    assert_eq!(fixture.count_executions(), 1, "a command ran that may have been cancelled in the pause");
}

#[test]
fn hold_command_after_restart_only_without_counter() {
    for (has_device, counter) in [(false, None), (true, None), (false, Some(Arc::new(AtomicU64::new(5))))] {
        let mut fixture = Fixture { counter, ..Fixture::new(0) };
        if !has_device {
            std::fs::remove_file(fixture.read_config().stand_ins.get_counter_path(SATELLITE).unwrap()).unwrap();
        }
        fixture.run_pass(|_| false);
        fixture.order.extensions.issued_at =
            Some(read_executions(&fixture.read_config().node.log_directory).unwrap()[0].time);
        let clock = fixture.read_config().node.read_clock().unwrap();
        std::thread::sleep(clock.get_wall_delay(clock.get_time().add_ms(1000)));
        let run = fixture.run_pass(|_| false);
        assert_eq!(
            (run.outcome, run.was_held),
            (Some(OutcomeKind::Executed), !has_device && fixture.counter.is_none())
        );
        assert!(fixture.counter.is_none_or(|counter| counter.load(Ordering::Relaxed) > 5));
    }
}

#[test]
fn report_execution_that_only_flight_software_remembers() {
    let mut fixture = Fixture::new(0);
    assert_eq!(fixture.run_pass(|_| false).outcome, Some(OutcomeKind::Executed));
    fixture.restore_provisioned_disk(1);
    let run = fixture.run_pass(|_| false);
    assert_eq!((run.outcome, run.was_held, fixture.count_executions()), (Some(OutcomeKind::Executed), false, 1));
}

#[test]
fn repair_flipped_bits_and_run_nothing_from_corrupt_disk() {
    // The same bit flipped in every copy defeats the majority; different bits do not.
    for (bit_step, expected_outcome) in [(9, Some(OutcomeKind::Executed)), (0, None)] {
        let fixture = Fixture::new(0);
        assert_eq!(fixture.run_pass(|_| false).outcome, Some(OutcomeKind::Executed));
        for copy_index in 0..3 {
            let path = fixture.read_config().node.data_directory.join(format!("votes.{copy_index}"));
            fixture.disk.flip_bit(&path, 200 + copy_index * bit_step);
        }
        for path in fixture.disk.read_files().keys().filter(|path| path.to_string_lossy().contains("courier")) {
            fixture.disk.replace_file(path, &[]);
        }
        // Only the disk may know of the run. A wiped satellite reports what its flight software remembers.
        std::fs::remove_dir_all(fixture.read_config().node.log_directory).unwrap();
        let start = Instant::now();
        let has_waited = |run: &Run| run.datagram_count > 2 && start.elapsed() > Duration::from_secs(2);
        let run = fixture.run_pass(|run| expected_outcome.is_none() && has_waited(run));
        assert_eq!((run.error, run.outcome, fixture.count_executions()), (None, expected_outcome, 0));
    }
}

#[test]
fn start_on_time_after_a_wait_for_the_start_of_the_mission() {
    let mut fixture = Fixture { counter: Some(Arc::default()), ..Fixture::new(0) };
    fixture.reset_satellite(0);
    let config = fixture.read_config();
    let setup = orbital_relay::driver::read_setup(SATELLITE, &config.node, &config.plan).unwrap();
    let (_, records) = RecordDirectory::open(fixture.open_directory().unwrap()).unwrap();
    let mut node = SatelliteNode::new(MissionTime::ZERO, NodeSetup { counter: Some(0), ..setup }, records);
    let (wait_ms, execute_at) = (605_000, MissionTime(905_000));
    let bundle = fixture.log_order(CommandOrder { execute_at: Some(execute_at), ..fixture.order.clone() });
    let start_time = (0..200).map(|step| step * 10_000u64).find_map(|uptime_ms| {
        let now = MissionTime(uptime_ms.saturating_sub(wait_ms));
        if now == MissionTime(5_000) {
            let message = PassMessage::Courier(CourierMessage::from_bundles([&bundle]).unwrap());
            node.get_relay_mut().handle_message(now, GATEWAY, message, false);
        }
        node.handle_uptime(uptime_ms);
        node.poll_effects(now).request.map(|_| now)
    });
    assert_eq!(start_time, Some(execute_at));
}

#[test]
fn tell_a_voting_key_from_a_new_one() {
    let fixture = Fixture::new(0);
    let config = fixture.read_config();
    let setup = orbital_relay::driver::read_setup(SATELLITE, &config.node, &config.plan).unwrap();
    let keys = [setup.signers[0].get_ed25519_key(), SecretKeys::generate().get_ed25519_key()];
    let (_, records) = RecordDirectory::open(fixture.open_directory().unwrap()).unwrap();
    let node = SatelliteNode::new(MissionTime::ZERO, setup, records);
    assert_eq!(keys.map(|key| node.has_voted_with(key)), [true, false]);
}

#[test]
fn refuse_to_start_from_a_fast_lock_and_change_no_record() {
    let fixture = Fixture::new(0);
    let mut config = fixture.read_config();
    config.radio.listen = "127.0.0.1:0".parse().unwrap();
    let modem = UdpSocket::bind("127.0.0.1:0").unwrap();
    config.radio.modem = Some(modem.local_addr().unwrap());
    let setup = orbital_relay::driver::read_setup(SATELLITE, &config.node, &config.plan).unwrap();
    let mut replica = orbital_root::Replica::new(setup.create_replica_config(), Default::default(), MissionTime::ZERO);
    let mut record = codec::encode(&orbital_root::StoredState::Restored(replica.take_durable_state().unwrap()));
    // The tag of a record with a fast path, and its last vote, lock, last endorsed block, endorsements and releases.
    record[0] = 3;
    let lock = Some(BlockId { committee_epoch: 0, view: View::default(), height: 1, hash: Hash::default() });
    record.extend(codec::encode(&(lock, lock, None::<BlockId>, 0u32, 0u32)));
    let record: VoteRecord = (codec::decode(&record).unwrap(), Default::default(), Default::default());
    let (mut records, _) = RecordDirectory::open(fixture.open_directory().unwrap()).unwrap();
    records.queue_writes([orbital_relay::Write::with_version(orbital_relay::RecordName::Votes, 2, record)]);
    records.flush_critical_records().unwrap();
    let expected_files = fixture.disk.read_files();
    let software = ExecutionLog::open(&config.node.log_directory).unwrap();
    let result = SatelliteProcess::open(&config, fixture.open_directory().unwrap(), SatelliteNode::new, software);
    assert!(result.err().unwrap().to_string().contains("run release a96668e5"));
    assert!(fixture.disk.read_files() == expected_files);
}

#[test]
fn refuse_second_process_and_second_provisioning() {
    let fixture = Fixture::new(0);
    let config = fixture.read_config();
    let message = provision_satellite(&config).unwrap_err().to_string();
    assert!(message.contains("not empty"), "{message}");
    let _lock = DirectoryLock::acquire(&config.node.data_directory).unwrap();
    let message =
        run_satellite(&config, ExecutionLog::open(fixture.directory.path()).unwrap()).unwrap_err().to_string();
    assert!(message.contains("locked by another process"), "{message}");
}

#[test]
fn keep_records_of_a_later_version_and_continue_in_their_successors() {
    let fixture = Fixture::new(0);
    let directory = fixture.open_directory().unwrap();
    // The last one has a known version and an unknown content, as after the addition of an enum variant.
    let records = [("votes", [99, 1]), ("courier", [99, 2]), ("plan-changes", [1, 99])];
    for (name, payload) in records {
        StateStore::open(&directory, name).unwrap().0.write_state(&payload).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(fixture.run_pass(|run| run.datagram_count > 2).error, None);
    }
    let read_state = |name| StateStore::read_state(&directory, name).unwrap();
    for (name, payload) in records {
        assert_eq!(read_state(name), StoredState::Intact { payload: payload.into(), repaired_copy_count: 0 });
    }
    assert!(matches!(["votes-1", "votes-2"].map(read_state), [StoredState::Intact { .. }, StoredState::Empty]));
}
