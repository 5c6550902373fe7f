//! Opens an epoch for each of the center's logs, and runs consensus for those that the root keeps active.

use crate::{
    epoch::Epoch,
    gateways,
    node::{Node, run_blocking},
};
use orbital_protocol::{LogId, RootSnapshot};
use std::sync::Arc;

/// Each epoch stores a root head, and a newer head can name further epochs.
pub(crate) fn open_stored_epochs(node: &Arc<Node>) -> anyhow::Result<()> {
    while open_next_epoch(node, &node.get_snapshot())? {}
    apply_snapshot(node, &node.get_snapshot())
}

/// Applies every new root head. Returns only on a failure.
pub(crate) async fn follow_root(node: &Arc<Node>) -> anyhow::Result<()> {
    let mut snapshots = node.snapshot.subscribe();
    loop {
        let (node, snapshot) = (node.clone(), snapshots.borrow_and_update().clone());
        run_blocking(move || apply_snapshot(&node, &snapshot)).await?;
        snapshots.changed().await?;
    }
}

/// Stops every thread, after a last sync of each entry log.
pub(crate) fn stop_epochs(node: &Node) {
    *node.is_stopped.lock() = true;
    node.list_epochs().iter().for_each(|epoch| epoch.stop_threads());
    node.mirrors.list_epochs().iter().for_each(|epoch| epoch.stop_threads());
    node.gateways.close_connections();
}

fn apply_snapshot(node: &Arc<Node>, snapshot: &RootSnapshot) -> anyhow::Result<()> {
    let is_stopped = node.is_stopped.lock();
    if *is_stopped {
        return Ok(());
    }
    while open_next_epoch(node, snapshot)? {}
    gateways::update_dialers(node);
    node.mirrors.list_epochs().iter().for_each(|epoch| epoch.finality.wake_worker());
    for epoch in node.list_epochs() {
        epoch.finality.wake_worker();
        match snapshot.state.get_active_validators(epoch.log) {
            Some(_) => epoch.start_consensus(node)?,
            None => epoch.stop_consensus(),
        }
    }
    Ok(())
}

/// Returns false if `snapshot` names no log that is not open yet.
fn open_next_epoch(node: &Arc<Node>, snapshot: &RootSnapshot) -> anyhow::Result<bool> {
    let log = LogId { center: node.config.center, epoch: node.epochs.read().len().try_into()? };
    if snapshot.state.registry.get_validators(log).is_none() {
        return Ok(false);
    }
    let epoch = Epoch::open(node, log, &node.directory, node.archive.clone())?;
    node.epochs.write().push(epoch);
    Ok(true)
}
