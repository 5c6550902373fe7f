//! The validator process: sockets, disks and threads around [`orbital_ledger`] and [`orbital_finality`].
//!
//! | Thread | Count | Does |
//! |---|---|---|
//! | `service` | 2, and a pool for disk reads | TLS handshakes, clients, gateways, root heads |
//! | `consensus` | 1 per active epoch | peer sockets and the ledger; never waits for the disk |
//! | `verify` | a pool per active epoch | large batches of signatures |
//! | `wal` | 1 per active epoch | group commit of the write-ahead log |
//! | `log-sync` | 1 per epoch | syncs the entry log and stores the root head |
//! | `finality` | 1 per epoch | anchors, fork detection, command bundles |
//! | `maintenance` | 1 per epoch | scrubs, repairs and archives the entry log |
//! | `transfer` | 1 per epoch | fetches what consensus does not write: repairs, closed epochs and mirrors |
//!
//! The mirror of another center's log counts as an epoch. `docs/ground-ledger.md` describes the behavior.

mod clients;
mod consensus;
mod epoch;
mod gateways;
mod lifecycle;
mod listener;
mod maintenance;
mod mirror;
mod node;
mod spill;
mod transfer;

pub use consensus::{Heartbeat, Hello, PeerMessage};
pub use epoch::{
    get_log_directory, read_matching_head, read_stored_head, read_stored_state, write_matching_head, write_stored_head,
    write_stored_state,
};
pub use mirror::{ControlItem, get_mirror_directory};
pub use mirror::{get_control_directory, list_mirrored_centers, read_mirrored_operations};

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
    let node = Arc::new(Node::new(config, directory, wrapper)?);
    let result = runtime.block_on(async {
        tokio::select! {
            biased;
            result = shutdown => result,
            failure = node.wait_for_failure() => Err(failure),
            result = serve_center(&node, listener) => result,
        }
    });
    lifecycle::stop_epochs(&node);
    result.and(node.take_failure().map_or(Ok(()), Err))
}

async fn serve_center(node: &Arc<Node>, listener: tokio::net::TcpListener) -> anyhow::Result<()> {
    lifecycle::open_stored_epochs(node)?;
    tokio::spawn(listener::accept_connections(node.clone(), listener));
    if node.config.mirror.enabled {
        tokio::spawn(mirror::follow_root(node.clone()));
    }
    gateways::spawn_head_probes(node);
    lifecycle::follow_root(node).await
}

async fn wait_for_signal() -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
