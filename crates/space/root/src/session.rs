//! The state of the exchange with one peer.

use crate::{
    ChunkRequest, MINUTE_MS, Message, PartRequest, Position, SECOND_MS, chunk_transfer::IncomingTransfer,
    message_transfer::IncomingParts, summary::Knowledge, tree::Node,
};
use orbital_protocol::{Hash, MissionTime, codec};
use std::{collections::VecDeque, sync::Arc};

/// Without a summary for this long, the pass counts as one-way and the peer as empty.
const SUMMARY_TIMEOUT_MS: u64 = 30 * SECOND_MS;
/// Summaries repair a wrong belief about the peer. Long sessions repeat them at this interval.
const SUMMARY_INTERVAL_MS: u64 = 15 * MINUTE_MS;
/// The least time between two summaries, and so between two retransmissions that a peer can cause.
const MIN_SUMMARY_INTERVAL_MS: u64 = 20 * SECOND_MS;
/// Bounds the messages that arrived before their prerequisites.
const MAX_DEFERRED_BYTES: usize = 256 * 1024;
const MAX_DEFERRED_COUNT: usize = 128;
/// After this many invalid messages the peer is ignored for the rest of [`PENALTY_WINDOW_MS`].
const MAX_INVALID_COUNT: u32 = 8;
const PENALTY_WINDOW_MS: u64 = 10 * MINUTE_MS;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SessionKind {
    Pass,
    /// Between two gateways. All gateways are assumed to be connected, so news from one is not echoed to the others
    /// until their next summaries show that they lack it.
    Wan,
}

/// How much of its byte budget a pass has used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum BudgetState {
    #[default]
    Available,
    /// The peer gets no complaints that may lack an honest signer, only merged anchors, no block twice, and no old blocks
    /// that it is not known to lack.
    Exhausted,
    /// In addition, the peer gets no blocks. It votes for those that it has, and gets the others in its next pass.
    AtBlockLimit,
    /// Only the peer of a one-way pass gets anything: the final head with its committee changes and registry. Each such pass
    /// starts at the first change, so a limit would withhold the later ones for good.
    AtPassLimit,
}

#[derive(Clone, Default)]
pub(crate) struct Session {
    /// Absent while the transmitter toward the peer is down. Reception needs no transmitter.
    pub kind: Option<SessionKind>,
    /// Absent until the peer's summary arrives or times out.
    pub knowledge: Option<Knowledge>,
    /// When the last summary from the peer was applied.
    pub summary_received: Option<MissionTime>,
    pub open_time: MissionTime,
    pub last_activity: MissionTime,
    /// The replica's revision at which there was nothing to send.
    pub idle_revision: Option<u64>,
    pub is_summary_due: bool,
    /// The blocks sent since votes were last considered.
    pub block_streak: usize,
    /// Whether the registry has been sent on a one-way pass.
    pub has_sent_registry: bool,
    /// Whether this one-way pass sends the blocks from the oldest on, however many they are.
    pub is_sending_all_blocks: bool,
    pub budget: BudgetState,
    /// See [`crate::Replica::set_pass_direct`].
    pub is_direct: bool,
    /// See [`crate::Replica::set_peer_crosslinked`].
    pub is_crosslinked: bool,
    /// The highest block that the peer has listed or been sent. A replayed summary does not lower it.
    pub highest_block: Position,
    /// The last block from this peer. Its branch is exempt from eviction, since a certificate may follow.
    pub last_block: Option<Hash>,
    /// The peer's last jump, while chunks of it are missing.
    pub incoming_transfer: Option<IncomingTransfer>,
    /// The unsent answer to that jump.
    pub chunk_request: Option<ChunkRequest>,
    /// The peer's last list of parts, while some are missing, and the unsent answer to it.
    pub incoming_parts: Option<IncomingParts>,
    pub part_request: Option<PartRequest>,
    /// Consecutive blocks from this peer whose signatures are not verified yet, and when they are at the latest.
    pub batch: Vec<Arc<Node>>,
    pub batch_deadline: Option<MissionTime>,
    summary_sent: Option<MissionTime>,
    summary_deadline: Option<MissionTime>,
    /// How many summaries in a row were sent early, on request.
    repair_count: u32,
    one_way_deadline: Option<MissionTime>,
    deferred: VecDeque<(Message, usize)>,
    invalid_count: u32,
    penalty_start: MissionTime,
}

impl Session {
    pub fn open(&mut self, now: MissionTime, kind: SessionKind) {
        if !self.has_recent_summary(now) {
            self.knowledge = None;
            self.summary_received = None;
            self.one_way_deadline = Some(now.add_ms(SUMMARY_TIMEOUT_MS));
        }
        self.kind = Some(kind);
        self.open_time = now;
        self.last_activity = now;
        self.is_summary_due = true;
        self.idle_revision = None;
    }

    pub fn stop_waiting_for_summary(&mut self, now: MissionTime) {
        self.one_way_deadline = self.one_way_deadline.map(|_| now);
    }

    /// Forgets what was sent, since the end of it may be lost.
    pub fn close(&mut self) {
        *self = Self {
            last_activity: self.last_activity,
            last_block: self.last_block,
            batch: std::mem::take(&mut self.batch),
            batch_deadline: self.batch_deadline,
            deferred: std::mem::take(&mut self.deferred),
            invalid_count: self.invalid_count,
            penalty_start: self.penalty_start,
            ..Self::default()
        };
    }

    pub fn has_recent_summary(&self, now: MissionTime) -> bool {
        self.summary_received.is_some_and(|time| now.get_ms_since(time) <= SUMMARY_INTERVAL_MS)
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.summary_deadline.into_iter().chain(self.one_way_deadline).chain(self.batch_deadline).min()
    }

    /// Returns whether the pass has just turned out to be one-way.
    pub fn handle_timeout(&mut self, now: MissionTime) -> bool {
        self.is_summary_due |= self.summary_deadline.take_if(|deadline| *deadline <= now).is_some();
        self.one_way_deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    /// Moves every timer that lies after a clock that stepped back.
    pub fn clamp_times(&mut self, now: MissionTime) {
        let times = [
            &mut self.summary_received,
            &mut self.summary_sent,
            &mut self.summary_deadline,
            &mut self.one_way_deadline,
            &mut self.batch_deadline,
        ];
        times
            .into_iter()
            .flatten()
            .chain([&mut self.open_time, &mut self.last_activity, &mut self.penalty_start])
            .for_each(|time| *time = now.min(*time));
    }

    pub fn record_summary_sent(&mut self, now: MissionTime) {
        self.is_summary_due = false;
        let is_early = self.summary_sent.is_some_and(|sent| now.get_ms_since(sent) < SUMMARY_INTERVAL_MS);
        self.repair_count = if is_early { self.repair_count + 1 } else { 0 };
        self.summary_sent = Some(now);
        self.summary_deadline = Some(now.add_ms(SUMMARY_INTERVAL_MS));
    }

    /// Schedules an early summary. The delay doubles each time, since some messages, such as the anchors of another
    /// branch, stay unusable however often they are repeated.
    pub fn request_summary(&mut self) {
        if let (Some(sent), Some(deadline)) = (self.summary_sent, &mut self.summary_deadline) {
            *deadline = sent.add_ms(MIN_SUMMARY_INTERVAL_MS << self.repair_count.min(u8::BITS)).min(*deadline);
        }
    }

    /// Replaces the belief about the peer, unless it sends summaries faster than an honest node.
    pub fn apply_summary(&mut self, now: MissionTime, knowledge: Knowledge, needs_reply: bool) {
        if self.summary_received.is_some_and(|time| now.get_ms_since(time) < MIN_SUMMARY_INTERVAL_MS / 2) {
            return;
        }
        // Two first summaries that cross need no reply.
        let has_crossed = self.summary_received.is_none()
            && self.summary_sent.is_some_and(|time| now.get_ms_since(time) < MIN_SUMMARY_INTERVAL_MS);
        if needs_reply && !has_crossed {
            self.request_summary();
        }
        self.highest_block = self.highest_block.max(knowledge.progress.tip);
        self.knowledge = Some(knowledge);
        self.summary_received = Some(now);
        self.one_way_deadline = None;
        self.idle_revision = None;
    }

    /// Keeps `message` for another attempt, at the expense of the oldest deferred ones.
    pub fn defer_message(&mut self, message: Message) {
        let byte_count = codec::get_encoded_size(&message);
        self.deferred.push_back((message, byte_count));
        let mut total_bytes: usize = self.deferred.iter().map(|entry| entry.1).sum();
        while total_bytes > MAX_DEFERRED_BYTES || self.deferred.len() > MAX_DEFERRED_COUNT {
            total_bytes -= self.deferred.pop_front().map_or(0, |entry| entry.1);
        }
    }

    pub fn take_deferred(&mut self) -> VecDeque<(Message, usize)> {
        std::mem::take(&mut self.deferred)
    }

    pub fn restore_deferred(&mut self, deferred: VecDeque<(Message, usize)>) {
        self.deferred = deferred;
    }

    pub fn record_invalid_message(&mut self, now: MissionTime) {
        if now.get_ms_since(self.penalty_start) > PENALTY_WINDOW_MS {
            self.penalty_start = now;
            self.invalid_count = 0;
        }
        self.invalid_count += 1;
    }

    pub fn is_ignored(&self, now: MissionTime) -> bool {
        self.invalid_count >= MAX_INVALID_COUNT && now.get_ms_since(self.penalty_start) <= PENALTY_WINDOW_MS
    }
}
