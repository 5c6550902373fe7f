//! The state that all threads of a validator share.

use crate::clients::ClientLimits;
use crate::{
    ConnectionWrapper,
    archive::Archive,
    disk_origin::DiskOriginStore,
    driver::{DriverHandle, LeaseClock},
    endorsement_file::EndorsementFile,
    epoch::Epoch,
    gateways::Gateways,
    mirror::{KnownOperations, list_mirrored_centers},
    read_pools::ReadPools,
    transfer::{AddressBook, PeerLimits, Predecessors},
};
use anyhow::Context;
use orbital_config::{GatewayAddress, MissionClock, ValidatorConfig};
use orbital_ledger::Limits;
use orbital_net::{Connection, Endpoint, GroundSigner, PeerKey};
use orbital_protocol::{
    CryptoContext, Genesis, Hashed, LogId, Registry, RootSnapshot, RootVerifier, SecretKeys, StandardScheme,
};
use orbital_storage::{Directory, LogReader, RevocationStore};
use orbital_validator_proto::{Clocks, EpochView, NodeConfig, NodeView, ValidatorKey};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant},
};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The finality job hears of ordinary commits once per mission second, and at least this often.
const MAX_PROGRESS_DELAY: Duration = Duration::from_millis(20);

/// A start verifies the signatures of up to this many entries per log again, in about 30 ms.
pub(crate) const INDEX_CHECKPOINT_ENTRY_COUNT: usize = 256;

/// One of the process's keys.
#[derive(Clone)]
pub(crate) struct Identity {
    pub keys: Arc<SecretKeys>,
    pub endpoint: Endpoint,
}

pub(crate) struct Node {
    pub config: ValidatorConfig,
    pub directory: Directory,
    pub disk_origin: Arc<DiskOriginStore>,
    /// `node.key`, then `node.next_key` if there is one.
    pub identities: Vec<Identity>,
    pub clock: MissionClock,
    pub verifier: RootVerifier,
    wrapper: Option<ConnectionWrapper>,
    /// The runtime of the `service` threads.
    pub runtime: tokio::runtime::Handle,
    pub machine_config: Arc<NodeConfig>,
    pub driver: DriverHandle,
    /// The origin of [`Clocks::monotonic_time`].
    pub started_at: Instant,
    lease_clock: LeaseClock,
    /// `None` until the center's stored epochs are open.
    pub view: watch::Sender<Option<Arc<NodeView<LogReader>>>>,
    /// Two fields of `view`, for the tasks that a new receipt should not wake.
    pub snapshot: watch::Sender<Arc<RootSnapshot>>,
    pub client_registry: watch::Sender<Hashed<Registry>>,
    pub epochs: RwLock<BTreeMap<LogId, Arc<Epoch>>>,
    pub operations: KnownOperations,
    pub revocations: RevocationStore,
    pub client_limits: ClientLimits,
    pub peer_limits: PeerLimits,
    pub read_pools: ReadPools,
    pub gateways: Gateways,
    /// Replaces `config.gateways`, since it follows the file.
    pub gateway_addresses: watch::Sender<Vec<GatewayAddress>>,
    pub addresses: AddressBook,
    pub predecessors: Predecessors,
    /// Where root-final records are copied, if anywhere.
    pub archive: Option<Archive>,
    pub scrub_error_count: AtomicU64,
    pub stop_signal: CancellationToken,
    failure: Mutex<Option<anyhow::Error>>,
    failure_signal: Notify,
}

impl Node {
    /// Must be called inside the `service` runtime.
    pub fn new(
        config: ValidatorConfig,
        directory: Directory,
        wrapper: Option<ConnectionWrapper>,
        driver: DriverHandle,
    ) -> anyhow::Result<Self> {
        let genesis = config.node.read_genesis()?;
        anyhow::ensure!(config.center.is_center(), "center = {} is not a center's number", config.center);
        let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
        let head = read_initial_head(&config, &genesis, &verifier)?;
        let read_identity = |path: &PathBuf| {
            let keys = Arc::new(orbital_config::read_secret_keys(path)?);
            anyhow::Ok(Identity { endpoint: Endpoint::new(&keys, verifier.get_context().genesis_hash), keys })
        };
        let key_paths = [&config.node.key].into_iter().chain(&config.node.next_key);
        let identities: Vec<_> = key_paths.map(read_identity).collect::<Result<_, _>>()?;
        let clock = config.node.read_clock()?;
        let disk_origin = Arc::new(DiskOriginStore::open(&directory)?);
        Ok(Self {
            archive: Archive::open(&config, &directory, &disk_origin)?,
            disk_origin,
            operations: KnownOperations::open(&directory)?,
            revocations: crate::open_revocation_store(&directory)?,
            client_limits: ClientLimits::new(),
            peer_limits: PeerLimits::default(),
            read_pools: ReadPools::new(),
            scrub_error_count: AtomicU64::new(0),
            client_registry: watch::Sender::new(head.state.registry.clone()),
            gateway_addresses: watch::Sender::new(config.gateways.clone()),
            machine_config: Arc::new(create_machine_config(&config, &directory, &identities, &clock, verifier.clone())),
            driver,
            started_at: Instant::now(),
            lease_clock: LeaseClock::new(),
            view: watch::Sender::new(None),
            identities,
            clock,
            config,
            directory,
            wrapper,
            verifier,
            runtime: tokio::runtime::Handle::current(),
            snapshot: watch::Sender::new(Arc::new(head)),
            epochs: RwLock::default(),
            gateways: Gateways::default(),
            addresses: AddressBook::default(),
            predecessors: Predecessors::default(),
            stop_signal: CancellationToken::new(),
            failure: Mutex::default(),
            failure_signal: Notify::new(),
        })
    }

    pub async fn wrap_connection(&self, connection: Connection) -> anyhow::Result<Connection> {
        match &self.wrapper {
            Some(wrapper) => wrapper(connection).await,
            None => Ok(connection),
        }
    }

    pub fn get_context(&self) -> &CryptoContext {
        self.verifier.get_context()
    }

    /// Returns the identity to dial with outside consensus.
    pub fn get_identity(&self) -> &Identity {
        &self.identities[self.machine_config.select_identity(&self.get_snapshot())]
    }

    pub fn get_snapshot(&self) -> Arc<RootSnapshot> {
        self.snapshot.borrow().clone()
    }

    pub fn get_view(&self) -> Arc<NodeView<LogReader>> {
        self.view.borrow().clone().expect("no connection is served before the first view")
    }

    /// Returns the state of the center's own epoch, or of the full mirror of another center's.
    pub fn find_copy(&self, log: LogId) -> Option<Arc<EpochView<LogReader>>> {
        self.view.borrow().as_ref()?.copies.get(&log).cloned()
    }

    pub fn publish_view(&self, view: Arc<NodeView<LogReader>>) {
        self.disk_origin.handle_view(&view);
        self.view.send_replace(Some(view.clone()));
        if !Arc::ptr_eq(&self.snapshot.borrow(), &view.snapshot) {
            self.snapshot.send_replace(view.snapshot.clone());
        }
        if self.client_registry.borrow().get_hash() != view.client_registry.get_hash() {
            self.client_registry.send_replace(view.client_registry.clone());
        }
    }

    /// Returns whether `view` refuses `key`, but a power loss may undo that. The client is not told so until the write ends.
    pub fn has_unsynced_revocation(&self, view: &NodeView<LogReader>, key: &PeerKey) -> bool {
        !view.revocations.is_empty()
            && view.find_client(key).is_none()
            && view.find_registered_client(key).is_some()
            && !self.revocations.contains_revocations(&view.revocations)
    }

    /// Returns the files of a log that the state machine has opened.
    pub fn get_epoch(&self, log: LogId) -> Arc<Epoch> {
        self.epochs.read()[&log].clone()
    }

    /// Returns whether the root has closed `log`, and its center has opened two later epochs. Such logs share their threads.
    pub fn is_past_epoch(&self, log: LogId) -> bool {
        let state = &self.snapshot.borrow().state;
        state.chain.logs.get(&log).is_some_and(|log_state| !log_state.status.is_active())
            && state.registry.get_current_log(log.center).is_some_and(|current| current.epoch >= log.epoch + 2)
    }

    pub fn read_clocks(&self) -> Clocks {
        Clocks {
            monotonic_time: self.started_at.elapsed(),
            lease_time: self.lease_clock.get_time(),
            mission_time: self.clock.get_time(),
        }
    }

    pub fn measure_available_disk_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(self.directory.get_path()).ok().map(|disk| disk.f_bavail * disk.f_frsize)
    }

    /// Stops the process with `error`, unless an earlier failure does.
    pub fn report_failure(&self, error: anyhow::Error) {
        self.failure.lock().get_or_insert(error);
        self.failure_signal.notify_one();
    }

    pub fn take_failure(&self) -> Option<anyhow::Error> {
        self.failure.lock().take()
    }

    pub async fn wait_for_failure(&self) -> anyhow::Error {
        self.failure_signal.notified().await;
        self.take_failure().expect("a failure is stored before it is signaled")
    }

    /// Starts a named thread whose error stops the process.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run_thread: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> std::io::Result<std::thread::JoinHandle<()>> {
        let node = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = run_thread() {
                node.report_failure(error);
            }
        })
    }
}

/// Returns the stored head of the newest epoch that has one, or else genesis. It names every stored epoch, so they open at
/// once, and an added center restarts without a gateway.
fn read_initial_head(
    config: &ValidatorConfig,
    genesis: &Genesis,
    verifier: &RootVerifier,
) -> anyhow::Result<RootSnapshot> {
    let data_directory = &config.node.data_directory;
    let epochs = crate::list_stored_epochs(data_directory).unwrap_or_default().into_iter();
    // An epoch reports an unreadable head when it is opened.
    let read_head = |epoch| {
        let log = LogId { center: config.center, epoch };
        Some((log, crate::read_stored_head(data_directory, log).ok()??))
    };
    let Some((log, head)) = epochs.rev().find_map(read_head) else { return Ok(genesis.create_snapshot()) };
    verifier.verify_snapshot(&head).with_context(|| format!("the root head of {log} is not from this genesis"))?;
    Ok(head)
}

fn create_machine_config(
    config: &ValidatorConfig,
    directory: &Directory,
    identities: &[Identity],
    clock: &MissionClock,
    verifier: RootVerifier,
) -> NodeConfig {
    let defaults = Limits::default();
    // Blocks are in flight for wall time, however fast the mission clock runs.
    let max_clock_difference_ms = (defaults.max_clock_difference_ms as f64 * clock.get_speed().max(1.0)) as u64;
    let target_latency = config.target_latency_ms.map_or(defaults.target_latency, Duration::from_millis);
    let create_key = |Identity { keys, .. }: &Identity| ValidatorKey {
        signer: Arc::new(GroundSigner::new(keys.clone())),
        note_keys: Some(keys.clone()),
    };
    let stored_mirrors = list_mirrored_centers(directory.get_path()).unwrap_or_default();
    NodeConfig {
        center: config.center,
        number: config.number,
        peers: config.validators.iter().map(|peer| peer.number).collect(),
        identities: identities.iter().map(create_key).collect(),
        verifier,
        limits: Limits { max_clock_difference_ms, target_latency, ..defaults },
        heartbeat_interval: Some(HEARTBEAT_INTERVAL),
        progress_delay: clock.convert_to_wall_duration(Duration::from_secs(1)).min(MAX_PROGRESS_DELAY),
        anchor_grace_ms: 0,
        mirrored_centers: config
            .mirror
            .enabled
            .then(|| config.mirror.centers.iter().copied().chain(stored_mirrors).collect()),
        clock_speed: clock.get_speed(),
        index_checkpoint_entry_count: INDEX_CHECKPOINT_ENTRY_COUNT,
        endorsement_store: Arc::new(EndorsementFile::new(directory)),
    }
}

pub(crate) fn join_thread(thread: std::thread::JoinHandle<()>) {
    if let Err(panic) = thread.join() {
        std::panic::resume_unwind(panic);
    }
}

/// Runs `work`, which may wait for the disk or compute for milliseconds, outside the calling runtime's workers.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops the caller.
        Err(_) => std::future::pending().await,
    }
}
