//! The state that all threads of a validator share.

use crate::{ConnectionWrapper, epoch::Epoch, gateways::Gateways, mirror::Mirrors, transfer::AddressBook};
use anyhow::ensure;
use orbital_config::{MissionClock, ValidatorConfig};
use orbital_finality::PendingOperations;
use orbital_net::{Connection, Endpoint};
use orbital_protocol::{
    CertificateError, CryptoContext, GovernanceError, Hashed, LogId, Registry, RootSnapshot, RootUpdate, RootVerifier,
    SecretKeys, SignedGovernance, Signer, StandardScheme, ValidatorId,
};
use orbital_storage::{Directory, archive::ObjectStore};
use parking_lot::{Mutex, RwLock};
use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
};
use tokio::sync::{Notify, watch};

/// One of the process's keys. In a planned rotation the old key closes its epoch while the next one starts another.
#[derive(Clone)]
pub(crate) struct Identity {
    pub keys: Arc<SecretKeys>,
    pub endpoint: Endpoint,
}

pub(crate) struct Node {
    pub config: ValidatorConfig,
    pub directory: Directory,
    /// `node.key`, then `node.next_key` if there is one.
    pub identities: Vec<Identity>,
    pub clock: MissionClock,
    pub verifier: RootVerifier,
    wrapper: Option<ConnectionWrapper>,
    /// The runtime of the `service` threads.
    pub runtime: tokio::runtime::Handle,
    /// The newest verified root head.
    pub snapshot: watch::Sender<Arc<RootSnapshot>>,
    /// The registry that authorizes clients: that of the head, without the principals whose revocation is pending.
    pub client_registry: watch::Sender<Hashed<Registry>>,
    /// Outlives the epoch in which a revocation was learned.
    revocations: Mutex<PendingOperations>,
    /// By epoch number, from 0. Closed epochs stay for reads.
    pub epochs: RwLock<Vec<Arc<Epoch>>>,
    pub mirrors: Mirrors,
    pub gateways: Gateways,
    pub addresses: AddressBook,
    /// Where root-final records are copied, if anywhere.
    pub archive: Option<Arc<dyn ObjectStore>>,
    pub scrub_error_count: AtomicU64,
    /// Held while epochs are opened, started or stopped.
    pub is_stopped: Mutex<bool>,
    /// Several gateways deliver each head at once, and only the first copy needs verification.
    head_verification: Mutex<()>,
    failure: Mutex<Option<anyhow::Error>>,
    failure_signal: Notify,
}

impl Node {
    /// Must be called inside the `service` runtime.
    pub fn new(
        config: ValidatorConfig,
        directory: Directory,
        wrapper: Option<ConnectionWrapper>,
    ) -> anyhow::Result<Self> {
        let genesis = config.node.read_genesis()?;
        ensure!(genesis.registry.centers.contains_key(&config.center), "genesis has no center {}", config.center);
        let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
        let read_identity = |path: &PathBuf| {
            let keys = Arc::new(orbital_config::read_secret_keys(path)?);
            anyhow::Ok(Identity { endpoint: Endpoint::new(&keys, verifier.get_context().genesis_hash), keys })
        };
        let key_paths = [&config.node.key].into_iter().chain(&config.node.next_key);
        let location = config.archive.as_ref().map(|archive| archive.location.to_string_lossy());
        Ok(Self {
            archive: location.as_deref().map(orbital_storage::object_stores::open_object_store).transpose()?,
            scrub_error_count: AtomicU64::new(0),
            client_registry: watch::Sender::new(genesis.registry.clone()),
            revocations: Mutex::new(PendingOperations::new(
                verifier.get_context().clone(),
                Arc::new(genesis.create_snapshot()),
            )),
            identities: key_paths.map(read_identity).collect::<Result<_, _>>()?,
            clock: config.node.read_clock()?,
            config,
            directory,
            wrapper,
            verifier,
            runtime: tokio::runtime::Handle::current(),
            snapshot: watch::Sender::new(Arc::new(genesis.create_snapshot())),
            epochs: RwLock::default(),
            mirrors: Mirrors::default(),
            gateways: Gateways::default(),
            addresses: AddressBook::default(),
            is_stopped: Mutex::new(false),
            head_verification: Mutex::default(),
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

    /// Returns the identity that is a validator of `log`, and its number there.
    pub fn find_member(&self, log: LogId) -> Option<(ValidatorId, &Identity)> {
        let snapshot = self.get_snapshot();
        let validators = snapshot.state.registry.get_validators(log)?;
        let find_id = |identity: &Identity| validators.find_validator(&identity.keys.get_ed25519_key());
        self.identities.iter().find_map(|identity| Some((find_id(identity)?, identity)))
    }

    /// Returns the identity to dial with outside consensus: the one in the newest validator set that has any.
    pub fn get_identity(&self) -> &Identity {
        let center = self.config.center;
        let newest_log = self.get_snapshot().state.registry.get_current_log(center);
        let mut epochs = (0..=newest_log.map_or(0, |log| log.epoch)).rev();
        epochs
            .find_map(|epoch| self.find_member(LogId { center, epoch }))
            .map_or(&self.identities[0], |member| member.1)
    }

    pub fn get_snapshot(&self) -> Arc<RootSnapshot> {
        self.snapshot.borrow().clone()
    }

    pub fn get_epoch(&self, log: LogId) -> Option<Arc<Epoch>> {
        self.epochs.read().get(log.epoch as usize).filter(|epoch| epoch.log == log).cloned()
    }

    /// Returns the center's own epoch, or the full mirror of another center's.
    pub fn find_log_copy(&self, log: LogId) -> Option<Arc<Epoch>> {
        self.get_epoch(log).or_else(|| self.mirrors.get_epoch(log))
    }

    /// Returns the newest epoch that this process is a validator of, or else the newest one.
    pub fn get_own_epoch(&self) -> Arc<Epoch> {
        self.list_epochs().into_iter().rfind(|epoch| epoch.own_id.is_some()).unwrap_or_else(|| self.get_newest_epoch())
    }

    pub fn measure_available_disk_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(self.directory.get_path()).ok().map(|disk| disk.f_bavail * disk.f_frsize)
    }

    pub fn list_epochs(&self) -> Vec<Arc<Epoch>> {
        self.epochs.read().clone()
    }

    pub fn get_newest_epoch(&self) -> Arc<Epoch> {
        self.epochs.read().last().expect("epoch 0 is opened before any request is served").clone()
    }

    /// Verifies a head from any source and adopts it if it is newer. It blocks for milliseconds.
    pub fn adopt_update(&self, update: RootUpdate) -> Result<(), CertificateError> {
        self.adopt_snapshot(Arc::new(update.into_snapshot(&self.get_snapshot())))
    }

    pub fn adopt_snapshot(&self, snapshot: Arc<RootSnapshot>) -> Result<(), CertificateError> {
        let _guard = self.head_verification.lock();
        if snapshot.is_newer_than(&self.get_snapshot()) {
            self.verifier.verify_snapshot(&snapshot)?;
            self.update_revocations(|revocations| revocations.set_head(snapshot.clone()));
            self.snapshot.send_replace(snapshot);
        }
        Ok(())
    }

    /// Refuses the principals that `signed` revokes from now on.
    pub fn adopt_revocation(&self, signed: &SignedGovernance) -> Result<(), GovernanceError> {
        let is_new = self.update_revocations(|revocations| revocations.insert_operation(signed))?;
        if is_new {
            tracing::info!(operation = %signed.operation.compute_id().hash, "adopted a pending revocation");
        }
        Ok(())
    }

    pub fn list_revocations(&self) -> Vec<SignedGovernance> {
        self.revocations.lock().list_revocations().cloned().collect()
    }

    fn update_revocations<T>(&self, update: impl FnOnce(&mut PendingOperations) -> T) -> T {
        let mut revocations = self.revocations.lock();
        let result = update(&mut revocations);
        if *self.client_registry.borrow() != *revocations.get_client_registry() {
            self.client_registry.send_replace(revocations.get_client_registry().clone());
        }
        result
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

/// Runs `work`, which may wait for the disk or compute for milliseconds, outside the calling runtime's workers.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and drops the caller.
        Err(_) => std::future::pending().await,
    }
}
