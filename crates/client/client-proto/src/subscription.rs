//! Follows a center's logs by index.

use crate::channel::Channel;
use crate::machine::wait_until;
use crate::tree::fetch_prefix_proof;
use crate::{Client, ClientError, VerifiedBatch};
use futures::{FutureExt, select_biased};
use orbital_merkle::CompactRange;
use orbital_protocol::ledger::{EntryLocation, MAX_BATCH_ENTRY_COUNT, Refusal};
use orbital_protocol::{Checkpoint, Entry, LogId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// After this time without a new entry the next validator is asked, in case one withholds entries.
const POLL_WAIT: Duration = Duration::from_millis(500);

/// Yields every entry of a center from a location on, in order and without a gap, across validators and epochs.
///
/// It pulls, so validators keep no state for it and a slow subscriber misses nothing. To resume in another process,
/// save [`Self::get_position`].
pub struct Subscription {
    client: Client,
    position: EntryLocation,
    /// The tree of the entries before `position`, once a batch has shown it.
    frontier: Option<CompactRange>,
    /// The returned entries below this index are root-final.
    root_final_index: u64,
    /// The first index of each undecided tail in an earlier epoch.
    skipped_tails: BTreeMap<LogId, u64>,
}

impl Client {
    pub fn subscribe_entries(&self, start: EntryLocation) -> Subscription {
        Subscription {
            client: self.clone(),
            position: start,
            frontier: None,
            root_final_index: start.index,
            skipped_tails: BTreeMap::new(),
        }
    }
}

impl Subscription {
    /// Returns the location of the next entry.
    pub fn get_position(&self) -> EntryLocation {
        self.position
    }

    /// Waits for the next entries. Cancellation safe, and may be called again after an error.
    ///
    /// After [`ClientError::SubscriptionRewound`], discard the entries from that location on: the next call returns what
    /// the winning branch has there, or the next epoch. [`ClientError::Forked`] repeats until the root has closed the
    /// epoch. A tail that the closing leaves undecided is skipped. If some of it becomes root-final later, the
    /// subscription rewinds into that epoch.
    pub async fn receive_batch(&mut self) -> Result<VerifiedBatch, ClientError> {
        loop {
            let ruling = self.get_ruling();
            self.revisit_skipped_tails()?;
            self.leave_closed_epoch()?;
            self.compare_with_anchor().await?;
            let result = select_biased! {
                result = self.client.poll_entries(self.position, MAX_BATCH_ENTRY_COUNT, POLL_WAIT).fuse() => result,
                // A poll of a forked center can last for the whole request timeout.
                () = wait_until(&self.client.get_trust().change, || self.get_ruling() != ruling).fuse() => continue,
            };
            let batch = match result {
                // The poll itself may have brought the evidence or the head.
                Err(_) if self.get_ruling() != ruling => continue,
                Ok(batch) => batch,
                Err(ClientError::Refused(Refusal::NotFound) | ClientError::Orphaned(_)) => {
                    self.client.refresh_head_from(self.position.log.center).await?;
                    self.client.sleep_for(self.client.get_timeouts().failover).await;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let [before, after] = &batch.frontiers;
            if self.frontier.as_ref().is_some_and(|frontier| frontier != before) {
                return Err(self.rewind_position(self.root_final_index));
            }
            self.position.index += batch.leaves.len() as u64;
            self.frontier = Some(after.clone());
            self.root_final_index = batch.root_final_size.clamp(self.root_final_index, self.position.index);
            if batch.leaves.last().is_some_and(|leaf| leaf.entry == Entry::Closing) {
                self.enter_next_epoch();
            }
            return Ok(batch);
        }
    }

    /// Returns the anchor of the current log and whether that log is active, unless it is active and undisputed.
    fn get_ruling(&self) -> Option<(Checkpoint, bool)> {
        let log = self.position.log;
        let session = self.client.get_session();
        let state = session.get_root_log(log)?;
        let is_active = state.status.is_active();
        (!is_active || session.get_evidence(log).is_some()).then(|| (state.get_checkpoint(log), is_active))
    }

    /// Rewinds if the anchor of a forked log contradicts returned entries. The root may close the epoch hours later, and
    /// a forked log yields no batch above its anchor that would show the contradiction.
    async fn compare_with_anchor(&mut self) -> Result<(), ClientError> {
        let (Some((anchor, true)), Some(Ok(root))) =
            (self.get_ruling(), self.frontier.as_ref().map(CompactRange::compute_root))
        else {
            return Ok(());
        };
        let returned = Checkpoint { log: anchor.log, size: self.position.index, root };
        let (prefix, tree) = if anchor.size < returned.size { (anchor, returned) } else { (returned, anchor) };
        if prefix.size <= self.root_final_index {
            return Ok(());
        }
        let fetch_root = |channel: Arc<Channel>| async move {
            fetch_prefix_proof(&channel, prefix.size, &tree).await.map(|(_, root)| root)
        };
        let prefix_root = match prefix.size == tree.size {
            true => Some(tree.root),
            false => self.client.query_any_branch(anchor.log.center, fetch_root).await,
        };
        match prefix_root {
            Some(root) if root != prefix.root => return Err(self.rewind_position(self.root_final_index)),
            Some(_) => self.root_final_index = prefix.size,
            None => {}
        }
        Ok(())
    }

    fn leave_closed_epoch(&mut self) -> Result<(), ClientError> {
        let EntryLocation { log, index } = self.position;
        let Some(state) = self.client.get_session().get_root_log(log) else { return Ok(()) };
        if state.status.is_active() || index < state.get_size() {
            return Ok(());
        }
        if index > state.get_size() || self.frontier.as_ref().is_some_and(|frontier| *frontier != state.frontier) {
            return Err(self.rewind_position(self.root_final_index.min(state.get_size())));
        }
        if state.is_tail_undecided() {
            self.skipped_tails.insert(log, index);
        }
        self.enter_next_epoch();
        self.leave_closed_epoch()
    }

    /// Rewinds to the first skipped entry that has become root-final.
    fn revisit_skipped_tails(&mut self) -> Result<(), ClientError> {
        for epoch in 0..self.position.log.epoch {
            let log = LogId { epoch, ..self.position.log };
            let Some(state) = self.client.get_session().get_root_log(log) else { break };
            if state.is_tail_undecided() {
                self.skipped_tails.entry(log).or_insert(state.get_size());
            }
            if let Some(&index) = self.skipped_tails.get(&log).filter(|index| **index < state.get_size()) {
                self.skipped_tails.retain(|skipped_log, _| *skipped_log < log);
                self.position.log = log;
                return Err(self.rewind_position(index));
            }
        }
        Ok(())
    }

    fn rewind_position(&mut self, index: u64) -> ClientError {
        self.position.index = index;
        self.frontier = None;
        self.root_final_index = index;
        ClientError::SubscriptionRewound(self.position)
    }

    fn enter_next_epoch(&mut self) {
        let log = LogId { epoch: self.position.log.epoch + 1, ..self.position.log };
        self.position = EntryLocation { log, index: 0 };
        self.frontier = None;
        self.root_final_index = 0;
    }
}
