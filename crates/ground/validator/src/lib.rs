//! The validator process: sockets, disks and threads around one [`orbital_validator_proto::ValidatorNode`].
//!
//! | Thread | Count | Does |
//! |---|---|---|
//! | `service` | 2, and a pool for disk reads | TLS handshakes, clients, gateways |
//! | `consensus` | 1 | peer sockets and the state machine; never waits for the disk |
//! | `verify` | a pool | large batches of signatures |
//! | `root` | 1 | verifies root heads and revocations |
//! | `mirrors` | 1 | opens mirrors, and verifies and stores the control entries of other centers |
//! | `wal` | 1 per active epoch | group commit of the write-ahead log |
//! | `log-sync` | 1 per epoch | syncs the entry log and stores the root head |
//! | `finality` | 1 per epoch | anchors, fork detection, command bundles |
//! | `maintenance` | 1 per epoch | scrubs, repairs and archives the entry log |
//! | `transfer` | 1 per epoch | fetches what consensus does not write: repairs, closed epochs and mirrors |
//!
//! The mirror of another center's log counts as an epoch. `docs/ground-ledger.md` describes the behavior.

mod clients;
mod driver;
mod epoch;
mod gateways;
mod listener;
mod maintenance;
mod mirror;
mod node;
mod spill;
mod transfer;

pub use epoch::{
    get_log_directory, read_matching_head, read_stored_head, read_stored_state, write_matching_head, write_stored_head,
    write_stored_state,
};
pub use mirror::{ControlItem, get_mirror_directory};
pub use mirror::{get_control_directory, list_mirrored_centers, read_mirrored_operations};
pub use orbital_validator_proto::{Heartbeat, Hello, PeerMessage};

use anyhow::Context;
use node::Node;
use orbital_config::ValidatorConfig;
use orbital_net::Connection;
use orbital_storage::{Directory, DirectoryLock};
use std::{pin::Pin, sync::Arc};
use tokio::signal::unix::{SignalKind, signal};

const SERVICE_THREAD_COUNT: usize = 2;
const READ_THREAD_COUNT: usize = 16;

/// Replaces each authenticated connection to a peer or client before the validator uses it, for example with a relay.
pub type ConnectionWrapper =
    Box<dyn Fn(Connection) -> Pin<Box<dyn Future<Output = anyhow::Result<Connection>> + Send>> + Send + Sync>;

/// Runs a validator until SIGTERM or SIGINT, or until a failure after which it must not acknowledge anything.
pub fn run_validator(config: ValidatorConfig) -> anyhow::Result<()> {
    run_wrapped_validator(config, None)
}

/// Like [`run_validator`], with its connections passed through `wrapper`.
pub fn run_wrapped_validator(config: ValidatorConfig, wrapper: Option<ConnectionWrapper>) -> anyhow::Result<()> {
    let _lock = DirectoryLock::acquire(&config.node.data_directory)?;
    let directory = Directory::open(&config.node.data_directory)?;
    run_node(config, directory, wrapper, wait_for_signal())
}

/// Runs a validator on `directory`, which the caller owns exclusively, until `shutdown` completes or a failure occurs.
pub fn run_validator_until(
    config: ValidatorConfig,
    directory: Directory,
    shutdown: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    run_node(config, directory, None, shutdown)
}

fn run_node(
    config: ValidatorConfig,
    directory: Directory,
    wrapper: Option<ConnectionWrapper>,
    shutdown: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(SERVICE_THREAD_COUNT)
        .max_blocking_threads(READ_THREAD_COUNT)
        .thread_name("service")
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    let listener =
        orbital_net::bind_listener(config.listen).with_context(|| format!("cannot bind {}", config.listen))?;
    let (handle, queues) = driver::DriverHandle::new();
    let node = Arc::new(Node::new(config, directory, wrapper, handle)?);
    let driver_thread = driver::spawn_driver(&node, queues)?;
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            result = shutdown => result,
            failure = node.wait_for_failure() => Err(failure),
            result = serve_center(&node, listener) => result,
        }
    });
    node.driver.send_event(|driver| driver.is_stopping = true);
    node::join_thread(driver_thread);
    node.epochs.read().values().for_each(|epoch| epoch.stop_threads());
    node.gateways.close_connections();
    result.and(node.take_failure().map_or(Ok(()), Err))
}

async fn serve_center(node: &Arc<Node>, listener: tokio::net::TcpListener) -> anyhow::Result<()> {
    drop(node.view.subscribe().wait_for(Option::is_some).await?);
    tokio::spawn(listener::accept_connections(node.clone(), listener));
    gateways::spawn_head_probes(node);
    let mut snapshots = node.snapshot.subscribe();
    loop {
        gateways::update_dialers(node);
        snapshots.changed().await?;
    }
}

async fn wait_for_signal() -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
