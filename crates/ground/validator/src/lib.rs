//! The validator process: sockets, disks and threads around one [`orbital_validator_proto::ValidatorNode`].
//!
//! | Thread | Count | Does |
//! |---|---|---|
//! | `service` | 2, and pools for disk and archive reads | TLS handshakes, clients, gateways |
//! | `consensus` | 1 | peer sockets and the state machine; never waits for the disk |
//! | `verify` | a pool | large batches of signatures |
//! | `root` | 1 | verifies root heads and revocations |
//! | `endorser` | 1, with witness votes | checks, stores and signs the checkpoints of all centers |
//! | `mirrors` | 1 | opens mirrors, and verifies and stores the control entries of other centers |
//! | `wal` | 1 per active epoch | group commit of the write-ahead log |
//! | `log-sync` | 1 per epoch | syncs the entry log and stores the root head and the pending revocations |
//! | `finality` | 1 per epoch | anchors, fork detection, command bundles |
//! | `index` | 1 per checkpoint | writes a log's command index |
//! | `maintenance` | 1 per epoch | scrubs and repairs the entry log |
//! | `archiver` | 1 per epoch, 1 for all past ones, and one per request | uploads, releases and shards the entry log; fetches what precedes its snapshot |
//! | `snapshot` | 1 per empty log, until it has its prefix | fetches a snapshot and the control entries before it |
//! | `transfer` | 1 per epoch | fetches what consensus does not write: repairs, closed epochs and mirrors |
//! | `past-*` | 3 | replace `log-sync`, `maintenance`, `finality` and `transfer` of all but a center's last two epochs |
//!
//! The mirror of another center's log counts as an epoch. `docs/protocol/ground-ledger.md` describes the behavior.

mod archive;
mod archive_history;
mod clients;
mod disk_origin;
mod driver;
mod endorsement_file;
mod epoch;
mod gateway_queue;
mod gateways;
mod incomplete_logs;
mod listener;
mod maintenance;
mod mirror;
mod node;
mod read_pools;
mod transfer;

pub use epoch::{
    create_log_options, get_log_directory, has_write_ahead_log, list_stored_epochs, read_matching_head,
    read_stored_head, read_stored_state, read_witnessed_anchor, write_matching_head, write_stored_head,
    write_stored_state, write_witnessed_anchor,
};
pub use mirror::{ControlItem, get_mirror_directory};
pub use mirror::{get_control_directory, list_mirrored_centers, read_mirrored_operations};
pub use mirror::{read_restored_operations, write_restored_operations};
pub use orbital_validator_proto::{Heartbeat, Hello, PeerMessage};

use anyhow::Context;
use node::Node;
use orbital_config::{ConfigWatcher, ValidatorConfig};
use orbital_net::Connection;
use orbital_storage::{Directory, DirectoryLock, RevocationStore, StorageError};
use std::{path::Path, pin::Pin, sync::Arc};
use tokio::signal::unix::{SignalKind, signal};

const SERVICE_THREAD_COUNT: usize = 2;

/// Replaces each authenticated connection to a peer or client before the validator uses it, for example with a relay.
pub type ConnectionWrapper =
    Box<dyn Fn(Connection) -> Pin<Box<dyn Future<Output = anyhow::Result<Connection>> + Send>> + Send + Sync>;

/// Opens the pending revocations in a validator's data directory.
pub fn open_revocation_store(data_directory: &Directory) -> Result<RevocationStore, StorageError> {
    RevocationStore::open(data_directory, "revocations")
}

/// Runs a validator until SIGTERM or SIGINT, or until a failure after which it must not acknowledge anything. It follows
/// the gateways' addresses in its configuration file.
pub fn run_validator(config_path: &Path) -> anyhow::Result<()> {
    let watcher = ConfigWatcher::<ValidatorConfig>::open(config_path)?;
    run_process(watcher.get_config().clone(), None, Some(watcher))
}

/// Like [`run_validator`], with fixed addresses, and with its connections passed through `wrapper`.
pub fn run_wrapped_validator(config: ValidatorConfig, wrapper: Option<ConnectionWrapper>) -> anyhow::Result<()> {
    run_process(config, wrapper, None)
}

/// Runs a validator on `directory`, which the caller owns exclusively, until `shutdown` completes or a failure occurs.
pub fn run_validator_until(
    config: ValidatorConfig,
    directory: Directory,
    shutdown: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    run_node(config, directory, None, None, shutdown)
}

fn run_process(
    config: ValidatorConfig,
    wrapper: Option<ConnectionWrapper>,
    watcher: Option<ConfigWatcher<ValidatorConfig>>,
) -> anyhow::Result<()> {
    let _lock = DirectoryLock::acquire(&config.node.data_directory)?;
    let directory = Directory::open(&config.node.data_directory)?;
    run_node(config, directory, wrapper, watcher, wait_for_signal())
}

fn run_node(
    config: ValidatorConfig,
    directory: Directory,
    wrapper: Option<ConnectionWrapper>,
    watcher: Option<ConfigWatcher<ValidatorConfig>>,
    shutdown: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(SERVICE_THREAD_COUNT)
        .max_blocking_threads(read_pools::BLOCKING_THREAD_COUNT)
        .thread_name("service")
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let listener =
        orbital_net::bind_listener(config.listen).with_context(|| format!("cannot bind {}", config.listen))?;
    let (handle, queues) = driver::DriverHandle::new();
    let node = Arc::new(Node::new(config, directory, wrapper, handle)?);
    let driver_thread = driver::spawn_driver(&node, queues)?;
    let past_epoch_thread = epoch::spawn_past_epoch_worker(&node)?;
    if let Some(watcher) = watcher {
        runtime.spawn(gateways::follow_addresses(node.clone(), watcher));
    }
    orbital_config::notify_ready();
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            result = shutdown => result,
            failure = node.wait_for_failure() => Err(failure),
            result = serve_center(&node, listener) => result,
        }
    });
    node.stop_signal.cancel();
    node.archive.iter().for_each(archive::Archive::cancel_requests);
    node.driver.send_event(|driver| driver.is_stopping = true);
    node::join_thread(driver_thread);
    node.epochs.read().values().for_each(|epoch| epoch.stop_threads());
    node::join_thread(past_epoch_thread);
    node.gateways.close_connections();
    result.and(node.take_failure().map_or(Ok(()), Err))
}

async fn serve_center(node: &Arc<Node>, listener: tokio::net::TcpListener) -> anyhow::Result<()> {
    let mut views = node.view.subscribe();
    let center = node.config.center;
    if node.get_snapshot().state.registry.centers.contains_key(&center) {
        drop(views.wait_for(Option::is_some).await?);
        tokio::spawn(gateways::maintain_connections(node.clone()));
    } else {
        tracing::warn!("waiting for a gateway with a root head in which add-center {center} is in effect");
        tokio::spawn(gateways::maintain_connections(node.clone()));
        // Clients may have this address already, and must not wait for a handshake.
        while views.borrow_and_update().is_none() {
            tokio::select! {
                result = views.changed() => result?,
                Ok(connection) = listener.accept() => drop(connection),
            }
        }
    }
    tokio::spawn(transfer::offer_logs(node.clone()));
    Ok(tokio::spawn(listener::accept_connections(node.clone(), listener)).await?)
}

async fn wait_for_signal() -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
