//! Follows a center's logs by index.

use crate::{Client, ClientError, VerifiedBatch};
use orbital_merkle::CompactRange;
use orbital_net::ledger::{EntryLocation, MAX_BATCH_ENTRY_COUNT, Refusal};
use orbital_protocol::{Entry, LogId};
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
}

impl Client {
    pub fn subscribe_entries(&self, start: EntryLocation) -> Subscription {
        Subscription { client: self.clone(), position: start, frontier: None, root_final_index: start.index }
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
    /// the winning branch has there, or the next epoch. [`ClientError::Forked`] repeats until the root has ruled.
    pub async fn receive_batch(&mut self) -> Result<VerifiedBatch, ClientError> {
        loop {
            self.leave_closed_epoch()?;
            let batch = match self.client.poll_entries(self.position, MAX_BATCH_ENTRY_COUNT, POLL_WAIT).await {
                Ok(batch) => batch,
                Err(ClientError::Refused(Refusal::NotFound) | ClientError::Orphaned(_)) => {
                    self.client.refresh_head_from(self.position.log.center).await?;
                    tokio::time::sleep(self.client.get_timeouts().failover).await;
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

    fn leave_closed_epoch(&mut self) -> Result<(), ClientError> {
        let EntryLocation { log, index } = self.position;
        let head = self.client.get_session().get_head();
        let Some(state) = head.state.chain.logs.get(&log) else { return Ok(()) };
        if state.status.is_active() || index < state.get_size() {
            return Ok(());
        }
        if index > state.get_size() || self.frontier.as_ref().is_some_and(|frontier| *frontier != state.frontier) {
            return Err(self.rewind_position(self.root_final_index.min(state.get_size())));
        }
        self.enter_next_epoch();
        self.leave_closed_epoch()
    }

    fn rewind_position(&mut self, index: u64) -> ClientError {
        (self.position.index, self.frontier, self.root_final_index) = (index, None, index);
        ClientError::SubscriptionRewound(self.position)
    }

    fn enter_next_epoch(&mut self) {
        let log = LogId { epoch: self.position.log.epoch + 1, ..self.position.log };
        (self.position, self.frontier, self.root_final_index) = (EntryLocation { log, index: 0 }, None, 0);
    }
}
