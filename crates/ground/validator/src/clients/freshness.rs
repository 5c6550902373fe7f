//! Decides whether an epoch's state is recent enough for an answer that can change.

use super::tree::get_root_log;
use crate::{epoch::Epoch, node::Node};
use orbital_net::ledger::Refusal;
use orbital_protocol::LogView;
use std::time::Duration;
use tokio::time::timeout;

/// How long a request waits for a lease that has run out, or for a transfer to end.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);

/// Succeeds if a status that the epoch proves is current: the root has closed the epoch, or a known fork has frozen it,
/// or the validator has a lease. The validators of a forked log may never agree again.
pub(super) async fn require_current_head(node: &Node, epoch: &Epoch) -> Result<(), Refusal> {
    match epoch.own_id {
        _ if !epoch.get_prover().is_acknowledging() => Ok(()),
        Some(_) => wait_for_lease(epoch).await,
        None => require_own_lease(node).await,
    }
}

/// Succeeds if a quorum of this validator's center vouches for its root head.
pub(super) async fn require_own_lease(node: &Node) -> Result<(), Refusal> {
    wait_for_lease(&node.get_own_epoch()).await
}

/// Succeeds if the epoch has every final entry, so that the absence of an entry may be reported.
pub(super) async fn require_complete_log(node: &Node, epoch: &Epoch) -> Result<(), Refusal> {
    let prover = epoch.get_prover();
    let root_log = get_root_log(epoch, &prover);
    if root_log.status.is_active() {
        epoch.own_id.ok_or(Refusal::NotReady)?;
        return require_current_head(node, epoch).await;
    }
    if epoch.get_active_branch().reader.get_size() >= root_log.get_size() {
        return Ok(());
    }
    require_settled_log(epoch).await?;
    Err(Refusal::Unavailable)
}

/// Succeeds unless the epoch is still being fetched.
pub(super) async fn require_settled_log(epoch: &Epoch) -> Result<(), Refusal> {
    let mut records = epoch.transfer.settled_record.subscribe();
    let is_settled = records.wait_for(|record| record.as_ref() == Some(&epoch.get_prover().get_record().record));
    timeout(WAIT_TIMEOUT, is_settled).await.map(drop).map_err(|_| Refusal::NotReady)
}

async fn wait_for_lease(epoch: &Epoch) -> Result<(), Refusal> {
    let mut lease_ends = epoch.lease_end.subscribe();
    let has_lease =
        lease_ends.wait_for(|lease_end| lease_end.is_some_and(|lease_end| lease_end > epoch.lease_clock.get_time()));
    timeout(WAIT_TIMEOUT, has_lease).await.map(drop).map_err(|_| Refusal::NotReady)
}
