//! Which peers in the own center are asked for proofs before the log's center is.
//!
//! Each log ranks the center's validators differently. The first one fetches over the WAN. Every other one asks those
//! before it, and uses the WAN only for what they have not supplied in time.

use crate::SourceId;
use orbital_protocol::{LogId, ValidatorId, compute_quorum_size};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Per predecessor. An honest one has had three polls of the log's center by then.
const SUPPLY_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct ProofPeers {
    /// In the order in which they are asked. If there are more than can be faulty, later ones are left out.
    predecessors: Vec<SourceId>,
    unanswered_peers: Vec<SourceId>,
    poll_at: Duration,
}

impl ProofPeers {
    pub fn new(log: LogId, own_id: SourceId, validator_count: usize) -> Self {
        let max_count = validator_count - compute_quorum_size(validator_count) + 1;
        let indexes = (0..max_count).map(|rank| (usize::from(log.center.0) + rank) % validator_count);
        let peers = indexes.map(|index| SourceId { number: ValidatorId::from_index(index), ..own_id });
        let predecessors = peers.take_while(|peer| *peer != own_id).collect();
        Self { predecessors, unanswered_peers: Vec::new(), poll_at: Duration::ZERO }
    }

    pub fn get_timeout(&self) -> Duration {
        SUPPLY_TIMEOUT * self.predecessors.len() as u32
    }

    pub fn get_poll_time(&self) -> Duration {
        self.poll_at
    }

    pub fn start_request(&mut self, now: Duration) -> Option<SourceId> {
        if now < self.poll_at {
            return None;
        }
        self.poll_at = now + POLL_INTERVAL;
        let index = self.predecessors.iter().position(|peer| !self.unanswered_peers.contains(peer))?;
        let peer = self.predecessors[index];
        self.predecessors[index..].rotate_left(1);
        self.unanswered_peers.push(peer);
        Some(peer)
    }

    /// Returns whether `source` is a peer that had a request.
    pub fn finish_request(&mut self, source: SourceId) -> bool {
        self.unanswered_peers.extract_if(.., |peer| *peer == source).count() > 0
    }

    /// A peer that has completed a page is asked first for the next one, without a pause.
    pub fn record_supplier(&mut self, now: Duration, supplier: SourceId) {
        self.predecessors.sort_by_key(|peer| *peer != supplier);
        self.poll_at = now;
    }
}
