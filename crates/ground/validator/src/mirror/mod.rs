//! This validator's copies of other centers' logs. `docs/mirrors.md` describes them.
//!
//! A full copy is an [`Epoch`] without consensus, so it is scrubbed, archived and served like the center's own logs.

mod control_copy;
mod operations;

pub(crate) use control_copy::ControlCopy;
pub use control_copy::ControlItem;
pub use control_copy::{get_control_directory, read_mirrored_operations};

use crate::{
    epoch::Epoch,
    node::{Node, run_blocking},
};
use orbital_net::ledger::MirrorStatus;
use orbital_protocol::{LogId, NodeId, RootSnapshot};
use orbital_storage::{Directory, archive::ObjectStore};
use parking_lot::RwLock;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const DIRECTORY_PREFIX: &str = "mirror-";
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Returns where a validator keeps its mirror of `center`, below its data directory or its archive's location. The
/// result has the layout of that center's own data directory or archive.
pub fn get_mirror_directory(parent: &Path, center: NodeId) -> PathBuf {
    parent.join(get_mirror_directory_name(center))
}

fn get_mirror_directory_name(center: NodeId) -> String {
    format!("{DIRECTORY_PREFIX}{center}")
}

/// Lists, in ascending order, the centers of which `data_directory` has a full copy.
pub fn list_mirrored_centers(data_directory: &Path) -> std::io::Result<Vec<NodeId>> {
    let mut centers = Vec::new();
    for entry in std::fs::read_dir(data_directory)? {
        let name = entry?.file_name();
        centers.extend(name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse::<NodeId>().ok()));
    }
    centers.sort();
    Ok(centers)
}

#[derive(Default)]
pub(crate) struct Mirrors {
    epochs: RwLock<BTreeMap<LogId, Arc<Epoch>>>,
    control_copies: RwLock<BTreeMap<LogId, Arc<ControlCopy>>>,
    pub operations: operations::KnownOperations,
}

impl Mirrors {
    pub fn get_epoch(&self, log: LogId) -> Option<Arc<Epoch>> {
        self.epochs.read().get(&log).cloned()
    }

    pub fn list_epochs(&self) -> Vec<Arc<Epoch>> {
        self.epochs.read().values().cloned().collect()
    }

    pub fn get_control_copy(&self, log: LogId) -> Option<Arc<ControlCopy>> {
        self.control_copies.read().get(&log).cloned()
    }

    pub fn list_statuses(&self) -> Vec<MirrorStatus> {
        let describe_epoch = |epoch: &Arc<Epoch>| {
            let (matching_size, anchor) =
                (epoch.matching_head.get_size(), epoch.get_prover().get_record().record.checkpoint);
            let certified_size = epoch.get_active_branch().get_certified_size();
            // A copy that reaches the anchor's size without holding the anchor is on a branch that has lost.
            let has_lost = matching_size < anchor.size && anchor.size <= certified_size;
            MirrorStatus {
                log: epoch.log,
                size: if has_lost { matching_size } else { matching_size.max(certified_size) },
                lag_ms: Some(epoch.transfer.get_lag().as_millis() as u64),
            }
        };
        let mut statuses: Vec<_> = self.list_epochs().iter().map(describe_epoch).collect();
        for (log, copy) in self.control_copies.read().iter() {
            statuses.push(MirrorStatus { log: *log, size: copy.get_complete_size(), lag_ms: None });
        }
        statuses
    }
}

/// Opens a copy of each log that a root head names. A copy that fails to open does not stop the validator.
pub(crate) async fn follow_root(node: Arc<Node>) {
    let mut snapshots = node.snapshot.subscribe();
    loop {
        let (node, snapshot) = (node.clone(), snapshots.borrow_and_update().clone());
        if snapshot.state.registry.parameters.has_wan {
            run_blocking(move || open_copies(&node, &snapshot)).await;
        }
        let _timeout = tokio::time::timeout(OPEN_RETRY_INTERVAL, snapshots.changed()).await;
    }
}

fn open_copies(node: &Arc<Node>, snapshot: &RootSnapshot) {
    for &log in snapshot.state.chain.logs.keys().filter(|log| log.center != node.config.center) {
        let is_stopped = node.is_stopped.lock();
        if *is_stopped {
            return;
        }
        if let Err(error) = open_copy(node, snapshot, log) {
            tracing::error!(%log, "cannot open the mirror: {error:#}");
        }
    }
}

fn open_copy(node: &Arc<Node>, snapshot: &RootSnapshot, log: LogId) -> anyhow::Result<()> {
    let (mirrors, name) = (&node.mirrors, get_mirror_directory_name(log.center));
    if mirrors.get_epoch(log).is_some() {
        return Ok(());
    }
    // A new center takes over one assignment. The earlier mirror continues, so that the log never has no copy.
    let is_full_copy = orbital_net::ledger::list_mirror_centers(&snapshot.state.registry, log.center).first()
        == Some(&node.config.center)
        || node.config.mirror.centers.contains(&log.center)
        || node.directory.get_path().join(&name).is_dir();
    if is_full_copy {
        let epoch = Epoch::open(node, log, &node.directory.open_subdirectory(&name)?, open_archive(node, log.center)?)?;
        mirrors.epochs.write().insert(log, epoch.clone());
        // A head that arrived during the opening has not woken this epoch.
        epoch.finality.wake_worker();
    } else if mirrors.get_control_copy(log).is_none() {
        let copy = ControlCopy::open(node, log)?;
        mirrors.control_copies.write().insert(log, copy);
    }
    Ok(())
}

fn open_archive(node: &Node, center: NodeId) -> anyhow::Result<Option<Arc<dyn ObjectStore>>> {
    let Some(archive) = &node.config.archive else { return Ok(None) };
    let path = get_mirror_directory(&archive.location, center);
    let location = path.to_string_lossy();
    if !location.contains("://") {
        anyhow::ensure!(archive.location.is_dir(), "{} is not an existing directory", archive.location.display());
        Directory::open(&path)?;
    }
    Ok(Some(orbital_storage::object_stores::open_object_store(&location)?))
}
