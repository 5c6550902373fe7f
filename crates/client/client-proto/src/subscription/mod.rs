//! Follows a center's logs by index.

mod cursor;

pub use cursor::{CursorError, SubscriptionCursor};

use crate::channel::Channel;
use crate::machine::wait_until;
use crate::tree::fetch_prefix_proof;
use crate::{Client, ClientError, VerifiedBatch};
use cursor::ReturnedTree;
use futures::{FutureExt, select_biased};
use orbital_protocol::ledger::{EntryLocation, MAX_BATCH_ENTRY_COUNT, Refusal};
use orbital_protocol::{Checkpoint, Entry, LogId};
use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

/// After this time without a new entry the next validator is asked, in case one withholds entries.
const POLL_WAIT: Duration = Duration::from_millis(500);

/// Yields every entry of a center from a location on, in order and without a gap, across validators and epochs.
///
/// It pulls, so validators keep no state for it and a slow subscriber misses nothing. To resume in another process,
/// save [`Self::get_cursor`].
pub struct Subscription {
    client: Client,
    cursor: SubscriptionCursor,
}

/// The root-final entries at the end of a closed epoch that neither its center nor any other one can prove, because
/// they are lost or withheld.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("entries {}..{end_index} of {} are root-final, but are lost or can no longer be proven", start.index, start.log)]
pub struct UnreadableRange {
    pub start: EntryLocation,
    /// Exclusive. It is the size of the epoch's last anchor.
    pub end_index: u64,
    /// Continues at the start of the next epoch, without these entries.
    pub next_cursor: SubscriptionCursor,
}

impl Client {
    pub fn subscribe_entries(&self, start: EntryLocation) -> Subscription {
        self.resume_subscription(SubscriptionCursor::from_location(start))
    }

    pub fn resume_subscription(&self, cursor: SubscriptionCursor) -> Subscription {
        Subscription { client: self.clone(), cursor }
    }
}

impl Subscription {
    /// Returns the location of the next entry.
    pub fn get_position(&self) -> EntryLocation {
        self.cursor.position
    }

    /// Returns the argument for [`Client::resume_subscription`].
    pub fn get_cursor(&self) -> &SubscriptionCursor {
        &self.cursor
    }

    /// Waits for the next entries. Cancellation safe, and may be called again after an error.
    ///
    /// After [`ClientError::SubscriptionRewound`], discard the entries from that location on: the next call returns what
    /// the winning branch has there, or the next epoch. [`ClientError::Forked`] repeats until the root has closed the
    /// epoch. A tail that the closing leaves undecided is skipped. If some of it becomes root-final later, the
    /// subscription rewinds into that epoch.
    ///
    /// No root-final entry is skipped. At one that nobody can prove, [`Refusal::Unavailable`] repeats until the root has
    /// closed the epoch, and then [`ClientError::EntriesUnreadable`], whose cursor resumes after the range.
    pub async fn receive_batch(&mut self) -> Result<VerifiedBatch, ClientError> {
        self.receive_limited_batch(MAX_BATCH_ENTRY_COUNT).await
    }

    /// Continues at the root-final entry `index` of the current log, without the entries before it. Returns false, and does
    /// nothing, unless those and all returned ones are known to be root-final, so that no ruling can concern them.
    pub fn skip_to_index(&mut self, index: u64) -> bool {
        let position = self.cursor.position;
        let may_skip = (position.index..self.client.get_session().get_root_final_size(position.log)).contains(&index)
            && self.get_current_tree().is_none_or(|tree| tree.root_final_size == tree.checkpoint.size);
        if may_skip && index > position.index {
            self.cursor.trees.remove(&position.log);
            self.cursor.position.index = index;
        }
        may_skip
    }

    /// Like [`Self::receive_batch`], for up to `max_count` entries.
    pub async fn receive_limited_batch(&mut self, max_count: u32) -> Result<VerifiedBatch, ClientError> {
        loop {
            let ruling = self.get_ruling();
            self.settle_earlier_logs()?;
            self.leave_closed_epoch()?;
            self.compare_with_anchor().await?;
            let result = select_biased! {
                result = self.poll_batch(max_count).fuse() => result,
                // A poll of a forked center can last for the whole request timeout.
                () = wait_until(&self.client.get_trust().change, || self.get_ruling() != ruling).fuse() => continue,
            };
            let batch = match result {
                // The poll itself may have brought the evidence or the head.
                Err(_) if self.get_ruling() != ruling => continue,
                Ok(Some(batch)) => batch,
                Ok(None) => return Err(self.rewind_log(self.cursor.position)),
                Err(ClientError::Refused(Refusal::NotFound)) if self.follows_closing_entry().await => {
                    self.enter_next_epoch();
                    continue;
                }
                Err(ClientError::Refused(Refusal::NotFound) | ClientError::Orphaned(_)) => {
                    self.client.refresh_head_from(self.cursor.position.log.center).await?;
                    self.client.sleep_for(self.client.get_timeouts().failover).await;
                    continue;
                }
                Err(ClientError::Refused(Refusal::Unavailable)) if let Some((anchor, false)) = ruling => {
                    return Err(self.report_unreadable_range(anchor));
                }
                Err(error) => return Err(error),
            };
            self.advance_cursor(&batch);
            return Ok(batch);
        }
    }

    /// Returns `None` if the next entries are of another branch than the returned ones.
    async fn poll_batch(&self, max_count: u32) -> Result<Option<VerifiedBatch>, ClientError> {
        let batch = self.client.poll_entries(self.cursor.position, max_count, POLL_WAIT).await?;
        let Some(ReturnedTree { checkpoint, .. }) = self.get_current_tree() else { return Ok(Some(batch)) };
        // The tree of a cursor from the middle of a batch ends after its position.
        let mut frontier = batch.frontiers[0].clone();
        let mut leaves = Cow::from(&batch.leaves);
        loop {
            let missing_count = (checkpoint.size - frontier.get_end()) as usize;
            leaves.iter().take(missing_count).for_each(|leaf| frontier.append_leaf(leaf.compute_hash()));
            if frontier.get_end() == checkpoint.size {
                break;
            }
            let start = EntryLocation { log: checkpoint.log, index: frontier.get_end() };
            leaves = self.client.poll_entries(start, MAX_BATCH_ENTRY_COUNT, POLL_WAIT).await?.leaves.into();
        }
        Ok((frontier.compute_root() == Ok(checkpoint.root)).then_some(batch))
    }

    /// A subscription can resume directly after a closing entry, hours before the root closes that epoch.
    async fn follows_closing_entry(&self) -> bool {
        let EntryLocation { log, index } = self.cursor.position;
        if index == 0 || !self.client.get_session().get_current_log(log.center).is_ok_and(|current| current > log) {
            return false;
        }
        let previous = self.client.read_entries(EntryLocation { log, index: index - 1 }, 1).await;
        previous.is_ok_and(|batch| batch.leaves[0].entry == Entry::Closing)
    }

    fn advance_cursor(&mut self, batch: &VerifiedBatch) {
        let log = batch.start.log;
        let frontier = &batch.frontiers[1];
        let root = frontier.compute_root().expect("a verified frontier starts at index 0");
        let checkpoint = Checkpoint { log, size: frontier.get_end(), root };
        let previous_size = self.get_current_tree().map_or(batch.start.index, |tree| tree.root_final_size);
        let root_final_size = batch.root_final_size.max(previous_size).min(checkpoint.size);
        self.cursor.trees.insert(log, ReturnedTree { checkpoint, root_final_size });
        self.cursor.position.index = checkpoint.size;
        if batch.leaves.last().is_some_and(|leaf| leaf.entry == Entry::Closing) {
            self.enter_next_epoch();
        }
    }

    fn get_current_tree(&self) -> Option<ReturnedTree> {
        self.cursor.trees.get(&self.cursor.position.log).copied()
    }

    /// Returns the anchor of the current log and whether that log is active, unless it is active and undisputed.
    fn get_ruling(&self) -> Option<(Checkpoint, bool)> {
        let log = self.cursor.position.log;
        let session = self.client.get_session();
        let state = session.get_root_log(log)?;
        let is_active = state.status.is_active();
        (!is_active || session.get_evidence(log).is_some()).then(|| (state.get_checkpoint(log), is_active))
    }

    /// Rewinds if the anchor of a forked log contradicts returned entries. The root may close the epoch hours later, and
    /// a forked log yields no batch above its anchor that would show the contradiction.
    async fn compare_with_anchor(&mut self) -> Result<(), ClientError> {
        let (Some((anchor, true)), Some(returned)) = (self.get_ruling(), self.get_current_tree()) else {
            return Ok(());
        };
        let [prefix, tree] = match anchor.size < returned.checkpoint.size {
            true => [anchor, returned.checkpoint],
            false => [returned.checkpoint, anchor],
        };
        if prefix.size <= returned.root_final_size {
            return Ok(());
        }
        let fetch_root = |channel: Arc<Channel>| async move {
            fetch_prefix_proof(&channel, prefix.size, &tree).await.map(|(_, root)| root)
        };
        let prefix_root = match prefix.size == tree.size {
            true => Some(tree.root),
            false => self.client.query_any_branch(anchor.log, fetch_root).await,
        };
        match prefix_root {
            Some(root) if root != prefix.root => return Err(self.rewind_log(self.cursor.position)),
            Some(_) => {
                self.cursor.trees.insert(anchor.log, ReturnedTree { root_final_size: prefix.size, ..returned });
            }
            None => {}
        }
        Ok(())
    }

    fn leave_closed_epoch(&mut self) -> Result<(), ClientError> {
        let EntryLocation { log, index } = self.cursor.position;
        let Some((anchor, false)) = self.get_ruling() else { return Ok(()) };
        let returned = self.get_current_tree().map(|tree| tree.checkpoint);
        if index > anchor.size || returned.is_some_and(|tree| tree.size >= anchor.size && tree != anchor) {
            return Err(self.rewind_log(EntryLocation { log, index: index.min(anchor.size) }));
        }
        if index < anchor.size {
            return Ok(());
        }
        self.cursor = self.cursor.advance_past_anchor(anchor);
        self.leave_closed_epoch()
    }

    /// Rewinds first unless every returned entry is known to be root-final: the others cannot be compared with `anchor`.
    fn report_unreadable_range(&mut self, anchor: Checkpoint) -> ClientError {
        let start = self.cursor.position;
        if self.get_current_tree().is_some_and(|tree| [tree.root_final_size, tree.checkpoint.size] != [start.index; 2])
        {
            return self.rewind_log(start);
        }
        let next_cursor = self.cursor.advance_past_anchor(anchor);
        ClientError::EntriesUnreadable(Box::new(UnreadableRange { start, end_index: anchor.size, next_cursor }))
    }

    /// Rewinds into the first earlier log that has ended at another tree than the returned one, as when a ruling makes
    /// a skipped tail root-final. Forgets the trees that no ruling can change any more.
    fn settle_earlier_logs(&mut self) -> Result<(), ClientError> {
        for epoch in 0..self.cursor.position.log.epoch {
            let log = LogId { epoch, ..self.cursor.position.log };
            let Some(state) = self.client.get_session().get_root_log(log) else { break };
            if state.status.is_active() {
                continue;
            }
            let anchor = state.get_checkpoint(log);
            if self.cursor.trees.get(&log).is_some_and(|tree| tree.checkpoint != anchor) {
                return Err(self.rewind_log(EntryLocation { log, index: anchor.size }));
            }
            if state.is_tail_undecided() {
                self.cursor.trees.insert(log, ReturnedTree { checkpoint: anchor, root_final_size: anchor.size });
            } else {
                self.cursor.trees.remove(&log);
            }
        }
        Ok(())
    }

    /// Moves to the first returned entry of a log that is not known to be root-final, and at most to `max_position`.
    fn rewind_log(&mut self, max_position: EntryLocation) -> ClientError {
        let discarded_trees = self.cursor.trees.split_off(&max_position.log);
        let root_final_size = discarded_trees.get(&max_position.log).map_or(u64::MAX, |tree| tree.root_final_size);
        self.cursor.position = EntryLocation { index: max_position.index.min(root_final_size), ..max_position };
        ClientError::SubscriptionRewound(self.cursor.position)
    }

    fn enter_next_epoch(&mut self) {
        let log = self.cursor.position.log;
        self.cursor.position = EntryLocation { log: LogId { epoch: log.epoch + 1, ..log }, index: 0 };
    }
}
