//! Verified, uncommitted submissions: what a leader proposes from, and what a follower expects to see committed.

use crate::{
    SharedSubmission,
    batch::{LOADED_BATCH_WEIGHT, MAX_BATCH_WEIGHT, TURN_WEIGHT},
};
use orbital_protocol::{MAX_VALIDATOR_COUNT, PrincipalId, SubmissionStream, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// The uncommitted weight of one client that a validator relays for its peers. The leader charges it to the validator.
const MAX_RELAYED_WEIGHT: usize = LOADED_BATCH_WEIGHT;

/// How a submission reached this validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    /// `None` if a client sent it.
    pub peer: Option<ValidatorId>,
    /// Whether it goes to every validator, and not only to the leader.
    pub is_disseminated: bool,
}

/// The weight that each peer is accountable for. [`crate::admission`] accounts for the clients.
#[derive(Default)]
pub(crate) struct PeerWeights([usize; MAX_VALIDATOR_COUNT]);

impl PeerWeights {
    pub fn get_weight(&self, peer: ValidatorId) -> usize {
        self.0[peer.get_index()]
    }

    pub fn get_total_weight(&self) -> usize {
        self.0.iter().sum()
    }

    pub fn add_submission(&mut self, origin: Origin, submission: &SharedSubmission) {
        if let Some(peer) = origin.peer {
            self.0[peer.get_index()] += submission.get_weight();
        }
    }

    pub fn remove_submission(&mut self, origin: Origin, submission: &SharedSubmission) {
        if let Some(peer) = origin.peer {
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
    /// This validator has sent the submission to the leader, and so may expect its commit. A peer may have disseminated
    /// it to the followers alone. In each queue, the watched items precede the others and lack no predecessor.
    is_watched: bool,
    arrived_at: Duration,
    /// When the submission arrived or, if later, when all of its predecessors had, or when it became watched.
    ready_at: Duration,
    /// When it was last sent to every validator as overdue.
    retransmitted_at: Option<Duration>,
}

impl Item {
    /// Returns from when the leader's time limit runs. A disseminated submission may first wait for `queue_delay`.
    fn get_due_time(&self, queue_delay: Duration) -> Duration {
        match self.origin {
            Origin { is_disseminated: false, .. } => self.ready_at,
            Origin { peer: None, .. } => self.ready_at + queue_delay,
            Origin { peer: Some(_), .. } => self.ready_at.max(self.arrived_at + queue_delay),
        }
    }
}

struct ClientQueue {
    items: BTreeMap<u64, Item>,
    /// The first sequence number that is neither committed nor in `items`. Later items cannot be proposed yet.
    missing_sequence: u64,
    /// The items below this sequence number must reach the leader.
    requested_end: u64,
    /// The items below this sequence number are watched.
    watched_end: u64,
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

    /// Watches the next requested items, and appends them to `unsent`.
    fn watch_requested(&mut self, now: Duration, unsent: &mut Vec<(SharedSubmission, Origin)>) {
        let end = self.requested_end.min(self.missing_sequence);
        let sequences = self.watched_end.min(end)..end;
        let get_relayed_weight = |item: &Item| item.origin.peer.map_or(0, |_| item.submission.get_weight());
        let mut relayed_weight = 0;
        if self.items.range(sequences.clone()).any(|(_, item)| item.origin.peer.is_some()) {
            relayed_weight = self.items.range(..sequences.start).map(|(_, item)| get_relayed_weight(item)).sum();
        }
        for (sequence, item) in self.items.range_mut(sequences) {
            if item.origin.peer.is_some() && relayed_weight >= MAX_RELAYED_WEIGHT {
                break;
            }
            relayed_weight += get_relayed_weight(item);
            item.is_watched = true;
            item.ready_at = now;
            self.watched_end = sequence + 1;
            unsent.push((item.submission.clone(), item.origin));
        }
    }

    fn list_watched(&self) -> impl Iterator<Item = &Item> {
        self.list_ready(0).take_while(|item| item.is_watched)
    }
}

#[derive(Default)]
pub(crate) struct Mempool {
    /// No queue is empty.
    queues: BTreeMap<PrincipalId, ClientQueue>,
    /// The clients whose queues have changed since [`Self::take_unsent`].
    changed_clients: BTreeSet<PrincipalId>,
    peer_weights: PeerWeights,
    /// The client that goes first in the next block.
    next_client: u32,
    /// Until when each client's submissions are proposed inline although they were disseminated.
    inline_until: BTreeMap<PrincipalId, Duration>,
    /// The same for the submissions that each peer has disseminated.
    peer_inline_until: [Duration; MAX_VALIDATOR_COUNT],
}

impl Mempool {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn get_peer_weights(&self) -> &PeerWeights {
        &self.peer_weights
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

    /// Returns `count` submissions of `client` from `first_sequence`, if all are here.
    pub fn get_run(&self, client: PrincipalId, first_sequence: u64, count: u16) -> Option<Vec<SharedSubmission>> {
        let last_sequence = first_sequence.checked_add(count.checked_sub(1)?.into())?;
        let items = &self.queues.get(&client).filter(|queue| queue.items.contains_key(&last_sequence))?.items;
        let run: Vec<_> =
            items.range(first_sequence..=last_sequence).map(|(_, item)| item.submission.clone()).collect();
        (run.len() == usize::from(count)).then_some(run)
    }

    /// Returns whether every validator should have `submission`.
    pub fn is_disseminated(&self, now: Duration, submission: &SharedSubmission) -> bool {
        self.get_origin(submission).is_some_and(|origin| !self.is_inline(now, origin, submission.get_client()))
    }

    pub fn force_inline(&mut self, client: PrincipalId, until: Duration) {
        self.inline_until.insert(client, until);
    }

    /// Applies to every submission of the peer that has sent `submission`.
    pub fn force_origin_inline(&mut self, submission: &SharedSubmission, until: Duration) {
        if let Some(peer) = self.get_origin(submission).and_then(|origin| origin.peer) {
            self.peer_inline_until[peer.get_index()] = until;
        }
    }

    fn is_inline(&self, now: Duration, origin: Origin, client: PrincipalId) -> bool {
        !origin.is_disseminated
            || origin.peer.is_some_and(|peer| now < self.peer_inline_until[peer.get_index()])
            || self.inline_until.get(&client).is_some_and(|until| now < *until)
    }

    pub fn get_missing_sequence(&self, client: PrincipalId) -> Option<u64> {
        Some(self.queues.get(&client)?.missing_sequence)
    }

    /// Does nothing if the sequence number is committed or taken. `next_sequence` is the client's in the log.
    pub fn insert_submission(
        &mut self,
        now: Duration,
        origin: Origin,
        submission: SharedSubmission,
        next_sequence: u64,
    ) {
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        if sequence < next_sequence || self.get_submission(client, sequence).is_some() {
            return;
        }
        let create_queue = || ClientQueue {
            items: BTreeMap::new(),
            missing_sequence: next_sequence,
            requested_end: 0,
            watched_end: 0,
        };
        let queue = self.queues.entry(client).or_insert_with(create_queue);
        self.peer_weights.add_submission(origin, &submission);
        queue.items.insert(
            sequence,
            Item { submission, origin, is_watched: false, arrived_at: now, ready_at: now, retransmitted_at: None },
        );
        queue.close_gap(now);
        self.changed_clients.insert(client);
    }

    /// Records that the submissions of `client` up to `sequence` must reach the leader.
    pub fn request_forwarding(&mut self, client: PrincipalId, sequence: u64) {
        if let Some(queue) = self.queues.get_mut(&client) {
            queue.requested_end = queue.requested_end.max(sequence.saturating_add(1));
            self.changed_clients.insert(client);
        }
    }

    /// Returns the requested submissions that the caller must now send, and watches them. One that lacks a predecessor
    /// waits, because it might never commit, and would occupy this validator's quota at its peers.
    pub fn take_unsent(&mut self, now: Duration) -> Vec<(SharedSubmission, Origin)> {
        let mut unsent = Vec::new();
        while let Some(client) = self.changed_clients.pop_first() {
            if let Some(queue) = self.queues.get_mut(&client) {
                queue.watch_requested(now, &mut unsent);
            }
        }
        unsent
    }

    /// Removes the submissions of `client` below `next_sequence`.
    pub fn remove_committed(&mut self, now: Duration, client: PrincipalId, next_sequence: u64) {
        let Some(queue) = self.queues.get_mut(&client) else { return };
        let uncommitted = queue.items.split_off(&next_sequence);
        self.peer_weights.remove_items(std::mem::replace(&mut queue.items, uncommitted));
        queue.missing_sequence = queue.missing_sequence.max(next_sequence);
        queue.close_gap(now);
        self.changed_clients.insert(client);
        if queue.items.is_empty() {
            self.queues.remove(&client);
        }
    }

    /// If the submission of `client` at `sequence` cannot follow `predecessor`, removes it with its successors and
    /// returns `true`.
    pub fn remove_displaced(&mut self, client: PrincipalId, sequence: u64, predecessor: SubmissionStream) -> bool {
        let Some(queue) = self.queues.get_mut(&client) else { return false };
        if queue.items.get(&sequence).is_none_or(|item| item.submission.get_stream().can_follow(predecessor)) {
            return false;
        }
        self.peer_weights.remove_items(queue.items.split_off(&sequence));
        queue.missing_sequence = queue.missing_sequence.min(sequence);
        queue.requested_end = queue.requested_end.min(sequence);
        queue.watched_end = queue.watched_end.min(sequence);
        if queue.items.is_empty() {
            self.queues.remove(&client);
        }
        true
    }

    pub fn remove_client(&mut self, client: PrincipalId) {
        self.peer_weights.remove_items(self.queues.remove(&client).into_iter().flat_map(|queue| queue.items));
    }

    /// Removes the submissions from `first_sequence` on that `client` has sent here and that lack a predecessor.
    pub fn remove_rejected(&mut self, client: PrincipalId, first_sequence: u64) {
        let Some(queue) = self.queues.get_mut(&client) else { return };
        let sequences = first_sequence.max(queue.missing_sequence)..;
        queue.items.extract_if(sequences, |_, item| item.origin.peer.is_none()).for_each(drop);
        if queue.items.is_empty() {
            self.queues.remove(&client);
        }
    }

    /// Removes the submissions that arrived before `cutoff` and still lack a predecessor, or that nobody watches.
    pub fn remove_unwatched(&mut self, cutoff: Duration) {
        self.queues.retain(|_, queue| {
            let is_expired = |_: &u64, item: &mut Item| item.ready_at < cutoff;
            if let Some((&sequence, _)) =
                queue.items.first_key_value().filter(|(_, item)| !item.is_watched && item.ready_at < cutoff)
            {
                queue.missing_sequence = queue.missing_sequence.min(sequence);
            }
            self.peer_weights.remove_items(queue.items.extract_if(queue.missing_sequence.., is_expired));
            !queue.items.is_empty()
        });
    }

    pub fn list_clients(&self) -> impl Iterator<Item = PrincipalId> {
        self.queues.keys().copied()
    }

    /// Returns since when the longest-waiting client has waited for the leader.
    pub fn find_due_time(&self, queue_delay: Duration) -> Option<Duration> {
        let heads = self.queues.values().filter_map(|queue| queue.list_watched().next());
        heads.map(|item| item.get_due_time(queue_delay)).min()
    }

    /// Returns about [`MAX_RELAYED_WEIGHT`] of the submissions that have waited since `cutoff`, the longest wait first.
    /// Each is returned once per `interval`. One that a peer has sent waits for that interval first, because an honest
    /// peer sends it to all validators itself.
    pub fn take_overdue(
        &mut self,
        now: Duration,
        cutoff: Duration,
        queue_delay: Duration,
        interval: Duration,
    ) -> Vec<SharedSubmission> {
        let is_overdue = |item: &&mut Item| item.is_watched && item.get_due_time(queue_delay) <= cutoff;
        let is_sendable = |item: &&mut Item| {
            let sent_at = item.retransmitted_at.or(item.origin.peer.and(Some(item.ready_at)));
            sent_at.is_none_or(|sent_at| sent_at + interval <= now)
        };
        let overdue = self.queues.values_mut().flat_map(|queue| queue.items.values_mut().take_while(is_overdue));
        let mut items: Vec<_> = overdue.filter(is_sendable).collect();
        items.sort_by_key(|item| item.retransmitted_at.unwrap_or(item.ready_at));
        let mut submissions = Vec::new();
        let mut weight = 0;
        for item in items {
            if weight >= MAX_RELAYED_WEIGHT {
                break;
            }
            weight += item.submission.get_weight();
            item.retransmitted_at = Some(now);
            submissions.push(item.submission.clone());
        }
        submissions
    }

    /// Lists the watched submissions of `client` that came from the client, and the next one.
    pub fn list_forwardable(&self, client: PrincipalId) -> impl Iterator<Item = (&SharedSubmission, Origin)> {
        let items = self.queues.get(&client).into_iter().flat_map(ClientQueue::list_watched);
        items
            .enumerate()
            .filter(|(index, item)| *index == 0 || item.origin.peer.is_none())
            .map(|(_, item)| (&item.submission, item.origin))
    }

    /// Fills a block round-robin over the clients, so that a busy client cannot delay the others. Inline submissions
    /// stop at [`LOADED_BATCH_WEIGHT`]. Returns nothing if the block would weigh less than `min_weight` and hold nothing
    /// urgent. The result is sorted by client and sequence number.
    pub fn select_submissions(
        &mut self,
        now: Duration,
        min_weight: usize,
        get_next_sequence: impl Fn(PrincipalId) -> u64,
    ) -> Vec<SharedSubmission> {
        let first_client = PrincipalId(self.next_client);
        let queues = self.queues.range(first_client..).chain(self.queues.range(..first_client));
        let mut turns: VecDeque<_> =
            queues.map(|(client, queue)| queue.list_ready(get_next_sequence(*client))).collect();
        let mut selected = Vec::new();
        let mut weight = 0;
        let mut inline_weight = 0;
        let mut next_client = None;
        'turns: while let Some(mut items) = turns.pop_front() {
            let turn_end = weight + TURN_WEIGHT;
            while weight < turn_end {
                let Some(Item { submission, origin, .. }) = items.next() else { continue 'turns };
                let is_inline = self.is_inline(now, *origin, submission.get_client());
                let is_full = weight + submission.get_weight() > MAX_BATCH_WEIGHT;
                if is_full || is_inline && inline_weight >= LOADED_BATCH_WEIGHT {
                    // A client that has had part of its turn does not go first again.
                    let has_started_turn = weight + TURN_WEIGHT > turn_end;
                    next_client = next_client.or(Some(submission.get_client().0.wrapping_add(has_started_turn.into())));
                    if is_full {
                        break 'turns;
                    }
                    continue 'turns;
                }
                weight += submission.get_weight();
                inline_weight += if is_inline { submission.get_weight() } else { 0 };
                selected.push(submission);
            }
            turns.push_back(items);
        }
        if weight < min_weight && !selected.iter().any(|submission| submission.is_urgent()) {
            return Vec::new();
        }
        self.next_client = next_client.unwrap_or(self.next_client);
        selected.sort_by_key(|submission| submission.get_client());
        selected.into_iter().cloned().collect()
    }
}
