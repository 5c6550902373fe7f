//! Verified, uncommitted submissions: what a leader proposes from, and what a follower expects to see committed.

use crate::{
    SharedSubmission,
    batch::{MAX_BATCH_WEIGHT, TURN_WEIGHT},
};
use orbital_protocol::{MAX_VALIDATOR_COUNT, PrincipalId, ValidatorId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Who handed a submission to this validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Client,
    Peer(ValidatorId),
}

/// The weight that each peer is accountable for. [`crate::admission`] accounts for the clients.
#[derive(Default)]
pub(crate) struct PeerWeights([usize; MAX_VALIDATOR_COUNT]);

impl PeerWeights {
    pub fn get_weight(&self, peer: ValidatorId) -> usize {
        self.0[peer.get_index()]
    }

    pub fn add_submission(&mut self, origin: Origin, submission: &SharedSubmission) {
        if let Origin::Peer(peer) = origin {
            self.0[peer.get_index()] += submission.get_weight();
        }
    }

    pub fn remove_submission(&mut self, origin: Origin, submission: &SharedSubmission) {
        if let Origin::Peer(peer) = origin {
            self.0[peer.get_index()] -= submission.get_weight();
        }
    }

    fn remove_items(&mut self, items: impl IntoIterator<Item = (u64, Item)>) {
        items.into_iter().for_each(|(_, item)| self.remove_submission(item.origin, &item.submission));
    }
}

struct Item {
    submission: SharedSubmission,
    origin: Origin,
    /// When the submission arrived or, if later, when all of its predecessors had.
    ready_at: Duration,
}

struct ClientQueue {
    items: BTreeMap<u64, Item>,
    /// The first sequence number that is neither committed nor in `items`. Later items cannot be proposed yet.
    missing_sequence: u64,
    /// When a well-filled block last served the client. Waiting for one's turn in such blocks is not censorship.
    served_at: Duration,
}

impl ClientQueue {
    fn close_gap(&mut self, now: Duration) {
        while let Some(item) = self.items.get_mut(&self.missing_sequence) {
            item.ready_at = now;
            self.missing_sequence += 1;
        }
    }

    fn list_ready(&self, first_sequence: u64) -> impl Iterator<Item = &Item> {
        self.items.range(first_sequence.min(self.missing_sequence)..self.missing_sequence).map(|(_, item)| item)
    }

    /// Returns since when the leader could have committed the client's next submission.
    fn get_waiting_since(&self) -> Option<Duration> {
        Some(self.list_ready(0).next()?.ready_at.max(self.served_at))
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    /// No queue is empty.
    queues: BTreeMap<PrincipalId, ClientQueue>,
    peer_weights: PeerWeights,
    /// The client that goes first in the next block.
    next_client: u32,
}

impl Mempool {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn get_peer_weight(&self, peer: ValidatorId) -> usize {
        self.peer_weights.get_weight(peer)
    }

    pub fn get_submission(&self, client: PrincipalId, sequence: u64) -> Option<&SharedSubmission> {
        Some(&self.queues.get(&client)?.items.get(&sequence)?.submission)
    }

    pub fn contains_submission(&self, submission: &SharedSubmission) -> bool {
        self.get_submission(submission.get_client(), submission.get_sequence()) == Some(submission)
    }

    pub fn get_origin(&self, submission: &SharedSubmission) -> Option<Origin> {
        Some(self.queues.get(&submission.get_client())?.items.get(&submission.get_sequence())?.origin)
    }

    pub fn get_missing_sequence(&self, client: PrincipalId) -> Option<u64> {
        Some(self.queues.get(&client)?.missing_sequence)
    }

    /// Returns false if the sequence number is committed or taken. `next_sequence` is the client's in the log.
    pub fn insert_submission(
        &mut self,
        now: Duration,
        origin: Origin,
        submission: SharedSubmission,
        next_sequence: u64,
    ) -> bool {
        let (client, sequence) = (submission.get_client(), submission.get_sequence());
        if sequence < next_sequence || self.get_submission(client, sequence).is_some() {
            return false;
        }
        let create_queue = || ClientQueue { items: BTreeMap::new(), missing_sequence: next_sequence, served_at: now };
        let queue = self.queues.entry(client).or_insert_with(create_queue);
        self.peer_weights.add_submission(origin, &submission);
        queue.items.insert(sequence, Item { submission, origin, ready_at: now });
        queue.close_gap(now);
        true
    }

    /// Removes the submissions of `client` below `next_sequence`.
    pub fn remove_committed(&mut self, now: Duration, client: PrincipalId, next_sequence: u64, is_loaded: bool) {
        let Some(queue) = self.queues.get_mut(&client) else { return };
        let uncommitted = queue.items.split_off(&next_sequence);
        self.peer_weights.remove_items(std::mem::replace(&mut queue.items, uncommitted));
        queue.missing_sequence = queue.missing_sequence.max(next_sequence);
        queue.close_gap(now);
        if is_loaded {
            queue.served_at = now;
        }
        if queue.items.is_empty() {
            self.queues.remove(&client);
        }
    }

    pub fn remove_client(&mut self, client: PrincipalId) {
        self.peer_weights.remove_items(self.queues.remove(&client).into_iter().flat_map(|queue| queue.items));
    }

    /// Removes the submissions that arrived before `cutoff` and still lack a predecessor.
    pub fn remove_stranded(&mut self, cutoff: Duration) {
        self.queues.retain(|_, queue| {
            let is_expired = |_: &u64, item: &mut Item| item.ready_at < cutoff;
            self.peer_weights.remove_items(queue.items.extract_if(queue.missing_sequence.., is_expired));
            !queue.items.is_empty()
        });
    }

    pub fn list_clients(&self) -> impl Iterator<Item = PrincipalId> {
        self.queues.keys().copied()
    }

    /// Returns since when the longest-waiting client has waited for the leader.
    pub fn get_waiting_since(&self) -> Option<Duration> {
        self.queues.values().filter_map(ClientQueue::get_waiting_since).min()
    }

    /// Lists the next submission of each client that has waited since `cutoff` or longer.
    pub fn list_overdue(&self, cutoff: Duration) -> impl Iterator<Item = &SharedSubmission> {
        let is_overdue = move |queue: &&ClientQueue| queue.get_waiting_since().is_some_and(|since| since <= cutoff);
        self.queues.values().filter(is_overdue).filter_map(|queue| Some(&queue.list_ready(0).next()?.submission))
    }

    /// Lists the submissions of `client` for which this validator answers to a client, and the client's next one.
    pub fn list_forwardable(&self, client: PrincipalId) -> impl Iterator<Item = &SharedSubmission> {
        let items = self.queues.get(&client).into_iter().flat_map(|queue| queue.list_ready(0)).enumerate();
        items.filter(|(index, item)| *index == 0 || item.origin == Origin::Client).map(|(_, item)| &item.submission)
    }

    /// Fills a block round-robin over the clients, so that a busy client cannot delay the others. Returns nothing if
    /// the block would weigh less than `min_weight`. The result is sorted by client and sequence number.
    pub fn select_submissions(
        &mut self,
        min_weight: usize,
        get_next_sequence: impl Fn(PrincipalId) -> u64,
    ) -> Vec<SharedSubmission> {
        let first_client = PrincipalId(self.next_client);
        let queues = self.queues.range(first_client..).chain(self.queues.range(..first_client));
        let mut turns: VecDeque<_> =
            queues.map(|(client, queue)| queue.list_ready(get_next_sequence(*client))).collect();
        let (mut selected, mut weight) = (Vec::new(), 0);
        'turns: while let Some(mut items) = turns.pop_front() {
            let turn_end = weight + TURN_WEIGHT;
            while weight < turn_end {
                let Some(Item { submission, .. }) = items.next() else { continue 'turns };
                if weight + submission.get_weight() > MAX_BATCH_WEIGHT {
                    // A client that has had part of its turn does not go first again.
                    self.next_client = submission.get_client().0.wrapping_add((weight + TURN_WEIGHT > turn_end).into());
                    break 'turns;
                }
                weight += submission.get_weight();
                selected.push(submission);
            }
            turns.push_back(items);
        }
        if weight < min_weight {
            return Vec::new();
        }
        selected.sort_by_key(|submission| submission.get_client());
        selected.into_iter().cloned().collect()
    }
}
