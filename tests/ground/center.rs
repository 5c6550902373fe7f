//! Seven validators, as processes on the real disk or as threads on simulated disks.

use super::connection::RawConnection;
use orbital_client::{Client, Session, SessionOptions, ValidatorStatus};
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster};
use orbital_config::{ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::TestFleet;
use orbital_net::{Endpoint, RemotePeer, Service};
use orbital_protocol::*;
use std::{collections::BTreeMap, ops::RangeInclusive, thread::JoinHandle, time::Duration};
use tokio::sync::oneshot;

pub const CENTER: NodeId = NodeId::FIRST_CENTER;
pub const LOG: LogId = TestFleet::LOG;
pub const NUMBERS: RangeInclusive<u8> = 1..=7;
/// The principals with the submitter role.
pub const CLIENTS: [PrincipalId; 4] = [PrincipalId(4), PrincipalId(5), PrincipalId(6), PrincipalId(7)];
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub struct TestCenter {
    pub supervisor: Supervisor,
    threads: BTreeMap<u8, (oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
    pub cluster: Cluster,
    pub fleet: TestFleet,
    /// The newest root head that the test has made.
    pub head: RootSnapshot,
    _directory: TemporaryDirectory,
}

impl TestCenter {
    /// Writes the files of a center. No validator runs yet.
    pub fn create() -> Self {
        Self::create_in_fleet(1)
    }

    pub fn create_in_fleet(center_count: u16) -> Self {
        orbital_config::initialize_logging();
        let mut options = ClusterOptions::new(4, center_count, Default::default(), true);
        options.spec.finality = FinalityMode::Witness;
        options.spec.principals.truncate(3);
        for client in CLIENTS {
            assert_eq!(options.spec.add_principal(format!("client-{client}"), vec![Role::Submitter]), client);
        }
        options.spec.parameters.anchor_interval_ms = 1_000;
        options.spec.parameters.anchor_delay_ms = 200;
        let directory = TemporaryDirectory::create_directory().unwrap();
        let cluster = create_cluster(&directory.get_path().join("cluster"), &options).unwrap();
        configure_mirror_addresses(&cluster);
        let genesis = cluster.read_genesis().unwrap();
        Self {
            supervisor: Supervisor::new(&cluster, env!("CARGO_BIN_EXE_orbital").as_ref()),
            threads: BTreeMap::new(),
            cluster,
            head: genesis.create_snapshot(),
            fleet: TestFleet::from_genesis(options.create_fleet(), genesis),
            _directory: directory,
        }
    }

    pub async fn start_processes() -> Self {
        Self::create().start_validators().await
    }

    /// Like [`Self::start_processes`], in a fleet with a second center, of which nothing runs yet.
    pub async fn start_with_mirror_center() -> Self {
        Self::create_in_fleet(2).start_validators().await
    }

    async fn start_validators(mut self) -> Self {
        NUMBERS.for_each(|number| self.start_process(number));
        self.wait_until_ready(NUMBERS).await;
        self
    }

    /// Advances `head`, and tells no validator. It may close the only open epoch, as the root of a larger fleet would.
    pub fn finalize_governance(&mut self, action: GovernanceAction) {
        let sequence = self.head.state.registry.governance_sequence;
        let operation = self.fleet.sign_governance(sequence, vec![action]).operation;
        let scheme = &*self.fleet.context.scheme;
        self.head = self
            .fleet
            .finalize_block(&self.head, |state| *state = operation.compute_next_state(scheme, state).unwrap());
    }

    pub fn start_process(&mut self, number: u8) {
        self.supervisor.start_process(get_process_id(number)).unwrap();
    }

    pub fn kill_process(&mut self, number: u8) {
        self.supervisor.kill_process(get_process_id(number));
    }

    pub fn read_config(&self, number: u8) -> ValidatorConfig {
        ValidatorConfig::read_file(&self.cluster.get_config_path(get_process_id(number))).unwrap()
    }

    pub fn start_thread(&mut self, number: u8, disk: &FaultyDisk) {
        let config = self.read_config(number);
        let directory = disk.open_directory("/data");
        let (stop_signal, stopped) = oneshot::channel();
        let shutdown = async move { stopped.await.or(Ok(())) };
        let thread = std::thread::spawn(move || orbital_validator::run_validator_until(config, directory, shutdown));
        assert!(self.threads.insert(number, (stop_signal, thread)).is_none(), "validator {number} already runs");
    }

    pub fn has_thread_ended(&self, number: u8) -> bool {
        self.threads[&number].1.is_finished()
    }

    /// Returns what the validator ended with.
    pub fn stop_thread(&mut self, number: u8) -> anyhow::Result<()> {
        let (stop_signal, thread) = self.threads.remove(&number).unwrap();
        drop(stop_signal);
        thread.join().unwrap()
    }

    pub fn get_secret_keys(&self, owner: KeyOwner) -> SecretKeys {
        SecretKeys::from_seed(self.fleet.fleet.derive_seed(owner))
    }

    /// Returns a client that has nothing cached, and that can reach only the validators with `numbers`.
    pub fn create_client(&self, client: PrincipalId, numbers: impl IntoIterator<Item = u8>) -> Client {
        let create_address = |number| ValidatorAddress {
            center: CENTER,
            number: ValidatorId(number),
            address: self.read_config(number).listen,
        };
        let options = SessionOptions::new(numbers.into_iter().map(create_address).collect(), Vec::new());
        Session::new(&self.fleet.genesis, options).create_client(self.get_secret_keys(KeyOwner::Principal(client)))
    }

    /// Returns `None` if the validator does not accept the connection.
    pub async fn try_connect(&self, client: PrincipalId, number: u8) -> Option<RawConnection> {
        self.try_connect_service(client, number, Service::Ledger).await
    }

    pub async fn try_connect_service(
        &self,
        client: PrincipalId,
        number: u8,
        service: Service,
    ) -> Option<RawConnection> {
        let endpoint =
            Endpoint::new(&self.get_secret_keys(KeyOwner::Principal(client)), self.fleet.context.genesis_hash);
        let config = self.read_config(number);
        let peer =
            RemotePeer { address: config.listen, key: config.node.read_secret_keys().unwrap().get_ed25519_key() };
        endpoint.connect_peer(&peer, service).await.ok().map(RawConnection)
    }

    pub async fn connect_client(&self, client: PrincipalId, number: u8) -> RawConnection {
        wait_for_value("a connection", || self.try_connect(client, number)).await
    }

    pub async fn get_status(&self, number: u8) -> ValidatorStatus {
        self.connect_client(FleetSpec::AUDITOR, number).await.get_status().await
    }

    pub async fn wait_until_ready(&self, numbers: impl IntoIterator<Item = u8>) {
        for number in numbers {
            wait_until(&format!("validator {number} is ready"), async || self.get_status(number).await.is_ready).await;
        }
    }

    /// Returns a submission of `entry_count` digests that differ with `tag`.
    pub fn sign_submission(
        &self,
        log: LogId,
        client: PrincipalId,
        sequence: u64,
        entry_count: u32,
        tag: u8,
    ) -> SignedSubmission {
        let digest = Hash::compute(&codec::encode(&(client, sequence, tag)));
        let entries = vec![Entry::Telemetry { satellite: NodeId(1), digest }; entry_count as usize];
        let signer = self.fleet.create_signer(KeyOwner::Principal(client));
        Submission { log, client, sequence, stream: Default::default(), entries }.sign(&self.fleet.context, &*signer)
    }
}

impl Drop for TestCenter {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for id in self.supervisor.get_started_ids() {
                eprintln!("{id}:\n{}", self.supervisor.read_log_tail(id));
            }
        }
        let threads: Vec<_> = std::mem::take(&mut self.threads).into_values().map(|(_, thread)| thread).collect();
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

/// The test's gateway announces no addresses.
fn configure_mirror_addresses(cluster: &Cluster) {
    let find_address = |id| match id {
        ProcessId::Validator { center, number } => {
            Some(ValidatorAddress { center, number, address: cluster.get_address(id).unwrap() })
        }
        _ => None,
    };
    let addresses: Vec<_> = cluster.get_process_ids().into_iter().filter_map(find_address).collect();
    for &ValidatorAddress { center, number, .. } in &addresses {
        ValidatorConfig::update_file(&cluster.get_config_path(ProcessId::Validator { center, number }), |config| {
            config.mirror.validators = addresses.iter().filter(|other| other.center != center).copied().collect();
        })
        .unwrap();
    }
}

pub fn get_process_id(number: u8) -> ProcessId {
    ProcessId::Validator { center: CENTER, number: ValidatorId(number) }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for_value(description, async || condition().await.then_some(())).await;
}

pub async fn wait_for_value<T>(description: &str, mut find_value: impl AsyncFnMut() -> Option<T>) -> T {
    let poll_value = async {
        loop {
            match find_value().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, poll_value).await.unwrap_or_else(|_| panic!("timeout waiting for: {description}"))
}
