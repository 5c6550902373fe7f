//! Makes the log of a closed epoch hold the root's last anchor: bisects, sets a losing branch aside, fetches the rest.
//!
//! Nothing happens while the root keeps the epoch open, even if the local branch has lost. A validator that changed
//! branches then could sign checkpoints on both, and fork evidence would convict it.

use super::peers::Peers;
use crate::epoch::Epoch;
use orbital_protocol::{Checkpoint, LogView};
use orbital_storage::EntryLog;
use orbital_storage::fork::find_first_difference;
use orbital_storage::transfer::{TransferError, append_chunk, request_chunk};
use std::time::{Duration, Instant};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A peer may learn the ruling, or fetch the winner, a little later. That is no reason for an alert.
const MIN_ALERT_DELAY: Duration = Duration::from_secs(1);
const SYNC_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct RulingTask {
    is_done: bool,
    retry_delay: Duration,
    retry_at: Option<Instant>,
}

impl RulingTask {
    /// Returns whether the active branch was replaced.
    pub fn follow_ruling(&mut self, epoch: &Epoch, peers: &mut Peers) -> bool {
        let prover = epoch.get_prover();
        let root_log = &prover.get_knowledge().snapshot.state.chain.logs[&epoch.log];
        if self.is_done || root_log.status.is_active() || self.retry_at.is_some_and(|time| Instant::now() < time) {
            return false;
        }
        epoch.stop_consensus();
        let mut writer = epoch.writer.lock();
        let Some(writer) = writer.as_mut() else { return false };
        let (anchor, branch_count) = (root_log.get_checkpoint(epoch.log), writer.get_orphaned_branches().len());
        match adopt_anchor(epoch, writer, peers, &anchor) {
            Ok(()) => self.is_done = true,
            Err(error) => {
                self.retry_delay = (2 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                self.retry_at = Some(Instant::now() + self.retry_delay);
                if self.retry_delay >= MIN_ALERT_DELAY {
                    tracing::error!(log = %epoch.log, anchor_size = anchor.size, %error, "anchored entries are unavailable");
                }
            }
        }
        peers.close_connections();
        writer.get_orphaned_branches().len() > branch_count
    }
}

fn adopt_anchor(
    epoch: &Epoch,
    writer: &mut EntryLog,
    peers: &mut Peers,
    anchor: &Checkpoint,
) -> Result<(), TransferError> {
    let (log, reader) = (epoch.log, writer.get_reader());
    if reader.holds_checkpoint(anchor)? {
        return Ok(());
    }
    // The ruling must be durable before the log changes, or a restart would run consensus on the other branch.
    // The same write keeps the receipt that proves the losing entries.
    epoch.log_sync.sync_epoch(epoch)?;
    if let Some(fork_index) = peers.try_each_peer(|peer| find_first_difference(&reader, peer, anchor))? {
        writer.set_branch_aside(fork_index)?;
        epoch.reload_branches(writer);
        tracing::warn!(%log, fork_index, orphaned_count = reader.get_size() - fork_index, "set the losing branch aside");
    }
    while writer.get_size() < anchor.size {
        if writer.get_unwritten_bytes() >= SYNC_BYTES {
            writer.get_syncer().sync_log()?;
        }
        let size = writer.get_size();
        peers.fetch_records(
            |peer| request_chunk(peer, size, anchor.size),
            |chunk| &chunk.records,
            |chunk| Ok(append_chunk(writer, chunk, anchor, &[]).map(drop)?),
        )?;
    }
    epoch.reload_branches(writer);
    epoch.log_sync.request_sync();
    tracing::info!(%log, size = anchor.size, "fetched the anchored branch");
    Ok(())
}
