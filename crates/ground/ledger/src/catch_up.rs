//! Fetches log records from peers when they no longer hold the blocks that this validator lacks.
//!
//! The target is the log size of a commit certificate. Its root is trusted once more validators than can be faulty
//! have signed it: a receipt would need a full quorum besides this validator. Each chunk is verified against that root
//! before it is appended, so a peer can delay the transfer but not alter it.
//!
//! The chunks and the rule for the clients' signatures are those of [`orbital_transfer`].

use crate::Share;
use orbital_bft::Certificate;
use orbital_protocol::{Hash, ValidatorId};
use orbital_transfer::{ChunkRequest, CopyTally, RecordChunk};
use std::{collections::BTreeMap, time::Duration};

/// A chunk whose append waits for the driver's next iteration, so that its sender reads the next one meanwhile.
pub(crate) struct DeferredChunk {
    pub sender: ValidatorId,
    pub chunk: Box<RecordChunk>,
    /// The request that was sent for the records after `chunk`.
    pub next_request: Option<ChunkRequest>,
    pub append_at: Duration,
}

/// A transfer in progress.
pub(crate) struct Transfer {
    pub certificate: Certificate,
    /// `None` until enough validators have signed it.
    pub target_root: Option<Hash>,
    /// The peer that serves the chunks until it fails to.
    pub source: ValidatorId,
    /// The unanswered request.
    pub request: Option<ChunkRequest>,
    /// The answer to `request`, while the request for its successor leaves.
    pub deferred_chunk: Option<DeferredChunk>,
    /// When to ask again, for shares or at the next peer for a chunk.
    pub retry_at: Duration,
    /// When the transfer started or last appended a chunk.
    pub progress_at: Duration,
    /// The appended bytes that are not durable yet.
    pub unsynced_bytes: usize,
    /// The log size and `unsynced_bytes` at the time of the unfinished sync request.
    pub syncing: Option<(u64, usize)>,
    /// Each peer's unverified share for the target size.
    pub shares: BTreeMap<ValidatorId, Share>,
    /// The peers' copies of the next chunk.
    pub tally: CopyTally,
}

impl Transfer {
    pub fn new(now: Duration, certificate: Certificate, source: ValidatorId) -> Self {
        let shares = BTreeMap::new();
        Self {
            certificate,
            target_root: None,
            source,
            request: None,
            deferred_chunk: None,
            retry_at: now,
            progress_at: now,
            unsynced_bytes: 0,
            syncing: None,
            shares,
            tally: CopyTally::default(),
        }
    }

    pub fn get_target_size(&self) -> u64 {
        self.certificate.vote.block.position
    }

    pub fn get_deadline(&self) -> Duration {
        self.deferred_chunk.as_ref().map_or(self.retry_at, |deferred| deferred.append_at)
    }

    pub fn record_share(&mut self, sender: ValidatorId, share: Share) {
        if share.size == self.get_target_size() {
            self.shares.insert(sender, share);
        }
    }

    pub fn finish_sync(&mut self, durable_size: u64) {
        if let Some((_, byte_count)) = self.syncing.take_if(|(size, _)| *size <= durable_size) {
            self.unsynced_bytes -= byte_count;
        }
    }
}
