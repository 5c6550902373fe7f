//! Chooses the most valuable message that a peer lacks.

use super::Replica;
use crate::{
    BudgetState, Complaints, Item, Message, Position, SessionKind, Summary,
    item::ItemKey,
    message::MAX_BATCH_SIZE,
    session::Session,
    summary::{Knowledge, Progress, SummaryExtension, VoteHeights, WitnessHoldings, create_signer_bitmap},
    votes::get_vote_position,
};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// Votes wait for at most this many blocks, so that a slow link finalizes the blocks that it has carried.
const MAX_BLOCK_STREAK: usize = 32;
/// A one-way pass sends this many bytes of the newest blocks, and assumes that the peer has the others.
const MAX_ONE_WAY_BLOCK_BYTES: usize = 64 * 1024;
/// That may be why the final head stands still. After this long, half of the one-way passes start at the oldest block.
pub(super) const STALL_TIMEOUT_MS: u64 = 6 * 60 * crate::MINUTE_MS;

/// What a session may send now.
#[derive(Clone, Copy)]
struct SendLimits {
    kind: SessionKind,
    block_streak: usize,
    budget: BudgetState,
    /// The blocks up to this position are sent only within the budget. `None`: all blocks are.
    last_budgeted_block: Option<Position>,
    /// False in the first round of a one-way pass, in which they would displace the blocks.
    sends_chunks: bool,
    /// See [`Replica::is_pass_direct`].
    is_direct: bool,
    /// See [`Replica::set_peer_crosslinked`].
    is_crosslinked: bool,
    /// See [`Replica::is_session_packed`].
    is_packed: bool,
}

impl SendLimits {
    fn allows_block(self, block: BlockId) -> bool {
        match self.budget {
            BudgetState::Available => true,
            BudgetState::Exhausted => self.last_budgeted_block.is_some_and(|last| Position::from(block) > last),
            BudgetState::AtBlockLimit | BudgetState::AtPassLimit => false,
        }
    }

    fn is_budget_exhausted(self) -> bool {
        self.budget != BudgetState::Available
    }
}

impl Replica {
    /// Reports that no summary will arrive in the open session with `peer`.
    pub fn mark_session_one_way(&mut self, peer: NodeId) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.stop_waiting_for_summary(self.now);
        }
    }

    pub fn set_budget_state(&mut self, peer: NodeId, budget: BudgetState) {
        if let Some(session) = self.sessions.get_mut(&peer).filter(|session| session.budget != budget) {
            session.budget = budget;
            session.idle_revision = None;
        }
    }

    /// Returns the next message for `peer`, and assumes that it arrives unless the session closes.
    pub fn poll_message(&mut self, now: MissionTime, peer: NodeId) -> Option<Message> {
        let session = self.sessions.get_mut(&peer).filter(|session| session.kind.is_some())?;
        let is_at_limit = session.budget == BudgetState::AtPassLimit;
        if is_at_limit && session.summary_received.is_some() {
            return None;
        }
        if session.is_summary_due && !is_at_limit {
            session.record_summary_sent(now);
            let needs_reply = session.summary_received.is_none();
            self.prune_knowledge(now, peer);
            return Some(Message::Summary(Arc::new(self.create_summary(peer, needs_reply))));
        }
        if let Some(request) = session.chunk_request.take() {
            return Some(Message::ChunkRequest(request));
        }
        if let Some(request) = session.part_request.take() {
            return Some(Message::PartRequest(request));
        }
        if let Some(part) = session.knowledge.as_mut().and_then(|knowledge| knowledge.parts.as_mut()?.poll_part()) {
            return Some(Message::Part(part));
        }
        if session.idle_revision == Some(self.revision) {
            return None;
        }
        let mut knowledge = session.knowledge.take()?;
        let Session { block_streak, budget, is_crosslinked, is_sending_all_blocks, .. } = *session;
        let last_budgeted_block =
            (!is_sending_all_blocks || session.summary_received.is_some()).then_some(session.highest_block);
        let sends_chunks = session.summary_received.is_some() || session.has_sent_registry;
        let (kind, has_summary) = (session.kind?, session.summary_received.is_some());
        let (is_direct, is_packed) = (self.is_pass_direct(peer), self.is_session_packed(peer));
        let limits = SendLimits {
            kind,
            block_streak,
            budget,
            last_budgeted_block,
            sends_chunks,
            is_direct,
            is_crosslinked,
            is_packed,
        };
        let message = self.select_message(&mut knowledge, limits);
        let revision = self.revision;
        let has_new_registry = self.get_final_state().registry.governance_sequence > 0;
        let session = self.sessions.get_mut(&peer)?;
        session.block_streak = if matches!(message, Some(Message::Block(_))) { block_streak + 1 } else { 0 };
        if let Some(Message::Block(signed)) = &message {
            session.highest_block = session.highest_block.max(signed.block.compute_id().into());
        }
        match &message {
            Some(message) => knowledge.record_message(message),
            // The peer of a one-way pass may have an old registry. It is large, so it goes in a second round.
            None if session.summary_received.is_none() && has_new_registry && !session.has_sent_registry => {
                session.has_sent_registry = true;
                session.is_sending_all_blocks = true;
                session.knowledge = Some(Knowledge::default());
                return self.poll_message(now, peer);
            }
            None => session.idle_revision = Some(revision),
        }
        let is_listed = has_summary && kind == SessionKind::Pass;
        let message =
            if is_packed { message.map(|message| self.pack_message(message, &knowledge, is_listed)) } else { message };
        let message = message.map(|message| self.split_message(message, kind, &mut knowledge));
        self.sessions.get_mut(&peer)?.knowledge = Some(knowledge);
        message
    }

    pub(super) fn handle_session_timeouts(&mut self) {
        let Progress { committee_epoch, registry_hash, head, .. } = self.get_progress();
        let (last_head, head_time) = self.observed_head;
        self.observed_head = (head, if head == last_head { head_time.min(self.now) } else { self.now });
        let is_stalled = self.now.get_ms_since(self.observed_head.1) >= STALL_TIMEOUT_MS;
        for session in self.sessions.values_mut() {
            if session.handle_timeout(self.now) {
                let mut knowledge = Knowledge::default();
                knowledge.progress = Progress { committee_epoch, registry_hash, ..Progress::default() };
                // A hash of the time is independent of the periods of any plan.
                let draw = Hash::compute(&self.now.0.to_le_bytes()).0[0];
                session.is_sending_all_blocks = is_stalled && draw.is_multiple_of(2);
                if !session.is_sending_all_blocks {
                    let mut byte_count = 0;
                    for node in self.tree.get_tip_chain().iter().rev() {
                        if byte_count >= MAX_ONE_WAY_BLOCK_BYTES {
                            knowledge.record_message(&Message::Block(Arc::clone(&node.signed)));
                        }
                        byte_count += codec::get_encoded_size(&node.signed);
                    }
                }
                session.knowledge = Some(knowledge);
            }
        }
    }

    /// Bounds the belief about a peer that sends no summaries.
    fn prune_knowledge(&mut self, now: MissionTime, peer: NodeId) {
        let session = self.sessions.get_mut(&peer).filter(|session| !session.has_recent_summary(now));
        let Some(Session { knowledge: Some(knowledge), .. }) = session else { return };
        knowledge.retain_blocks(self.tree.list_nodes().map(|node| node.get_key()));
        knowledge.complaints.retain(|(complaint, _)| self.complaints.contains_key(complaint));
        knowledge.items.retain(|key| !key.is_superseded(&self.tree.get_snapshot().state));
        for (log, known) in &mut knowledge.logs {
            known.prune_boundaries(self.tree.get_root().state.chain.logs.get(log).map_or(0, LogState::get_size));
        }
    }

    fn create_summary(&self, peer: NodeId, needs_reply: bool) -> Summary {
        let progress = self.get_progress();
        let mut votes: BTreeMap<(Phase, View), Vec<&Vote>> = BTreeMap::new();
        let has_own_votes_only = self.is_pass_direct(peer) && !self.is_peer_crosslinked(peer);
        for phase in Phase::ALL {
            let open_votes = self.get_votes(phase).list_votes_above(self.get_certified(phase).into());
            for vote in open_votes.filter(|vote| !has_own_votes_only || vote.voter == peer) {
                votes.entry((phase, vote.statement.block.view)).or_default().push(vote);
            }
        }
        let get_offset = |vote: &&Vote| {
            vote.statement.block.height.saturating_sub(progress.head.height).try_into().unwrap_or(u16::MAX)
        };
        let tip_logs = self.tree.get_tip().state.chain.logs.iter().filter(|(_, state)| state.status.is_active());
        let mut summary = Summary {
            needs_reply,
            progress,
            handover_count: self.count_handovers(),
            blocks: self.tree.list_nodes().map(|node| node.get_key()).collect(),
            votes: (votes.into_iter())
                .map(|((phase, view), votes)| VoteHeights {
                    phase,
                    view,
                    voters: create_signer_bitmap(votes.iter().map(|vote| vote.voter)),
                    offsets: votes.iter().map(get_offset).collect(),
                })
                .collect(),
            complaints: (self.complaints.iter())
                .map(|(complaint, signatures)| (*complaint, create_signer_bitmap(signatures.keys().copied())))
                .collect(),
            reporters: (!self.reports.is_empty())
                .then(|| create_signer_bitmap(self.list_current_reports().map(|report| report.signer))),
            heartbeats: self
                .heartbeats
                .list_heartbeats()
                .map(|signed| (signed.heartbeat.source, signed.heartbeat.time))
                .collect(),
            log_sizes: tip_logs.map(|(log, state)| (*log, state.get_size())).collect(),
            anchor_ranges: self.pool.list_anchor_ranges(),
            items: self.pool.list_keyed_items().map(|(key, _)| *key).collect(),
            receiver_votes: self.votes.iter().filter_map(|table| table.get_vote(peer)).copied().collect(),
            receiver_report: self.reports.get(&peer).copied(),
            extension: self.create_summary_extension(),
            signer_table: Vec::new(),
            reserved: Default::default(),
        };
        summary.limit_size(self.get_final_state().registry.get_format());
        summary
    }

    fn create_summary_extension(&self) -> SummaryExtension {
        let deniers = self.list_deniers();
        // A tail can stay undecided after a change to two phases.
        let witness = (self.has_witness_votes() || !deniers.is_empty()).then(|| WitnessHoldings {
            witnessed: self.get_certified(Phase::Witness).into(),
            report_versions: self.lock_reports.values().map(|signed| (signed.signer, signed.report.version)).collect(),
            denials: deniers
                .into_iter()
                .map(|(log, signers)| (log, create_signer_bitmap(signers.into_iter())))
                .collect(),
        });
        let signers = self.pool.readiness.list_signers();
        if signers.is_empty() {
            return witness.map_or(SummaryExtension::None, SummaryExtension::Witness);
        }
        SummaryExtension::Readiness { signers, witness }
    }

    /// Every message follows what it depends on, so any prefix of a session is useful.
    fn select_message(&self, peer: &mut Knowledge, limits: SendLimits) -> Option<Message> {
        peer.transfer.take_if(|transfer| transfer.is_finished());
        if let Some(transfer) = &mut peer.transfer {
            return transfer.poll_chunk(limits.kind).map(Message::Chunk);
        }
        let own = self.get_progress();
        if peer.progress.committee_epoch > own.committee_epoch {
            return None;
        }
        // The next proposer must know the checkpoint locks when it enters its view. So until the view has a block, what
        // ends a view follows the blocks, votes and reports that reveal them.
        let sends_locks_first = self.has_witness_votes();
        if !(sends_locks_first && self.is_view_empty())
            && let Some(message) = self.select_view_certificate(peer)
        {
            return Some(message);
        }
        if (peer.progress.committee_epoch, peer.progress.head) < (own.committee_epoch, own.head) {
            return Some(self.select_head(peer, &own, limits));
        }
        if limits.budget == BudgetState::AtPassLimit {
            return None;
        }
        if let Some(message) = self.select_heartbeat(peer).or_else(|| self.select_equivocation(peer)) {
            return Some(message);
        }
        // Byzantine satellites can sign many complaints, so those that need not have an honest signer go last.
        let honest_threshold = self.get_committee().get_fault_count() + 1;
        if !sends_locks_first && let Some(message) = self.select_complaints(peer, limits, honest_threshold) {
            return Some(message);
        }
        // The certificate follows its block at once, and spares the peer the signatures in its batch of blocks.
        if limits.is_packed
            && let Some(message) = self.select_prepare_certificate(peer)
        {
            return Some(message);
        }
        if limits.block_streak.is_multiple_of(MAX_BLOCK_STREAK)
            && let Some(message) = self.select_votes(peer, limits)
        {
            return Some(message);
        }
        // With only the signatures from its crosslinks, a satellite would end a round of the admission too early.
        let sends_readiness = || !limits.is_direct || limits.is_crosslinked || self.has_overdue_wait(None);
        (self.select_block(peer, limits))
            .or_else(|| self.select_votes(peer, limits))
            .or_else(|| self.select_lock_report(peer))
            .or_else(|| self.select_view_certificate(peer))
            .or_else(|| self.select_complaints(peer, limits, honest_threshold))
            .or_else(|| self.select_reports(peer))
            .or_else(|| self.select_item(peer, limits))
            .or_else(|| sends_readiness().then(|| self.select_readiness(peer))?)
            .or_else(|| self.select_denial(peer))
            .or_else(|| if limits.is_budget_exhausted() { None } else { self.select_complaints(peer, limits, 1) })
    }

    fn select_view_certificate(&self, peer: &Knowledge) -> Option<Message> {
        if peer.progress.committee_epoch != self.get_epoch() || peer.progress.view >= self.view {
            return None;
        }
        self.view_certificate.clone().map(Message::View)
    }

    fn select_equivocation(&self, peer: &Knowledge) -> Option<Message> {
        if peer.progress.view > self.view || peer.progress.has_equivocation {
            return None;
        }
        self.equivocation.clone().map(Message::Equivocation)
    }

    fn select_head(&self, peer: &mut Knowledge, own: &Progress, limits: SendLimits) -> Message {
        match &self.get_snapshot().head.certificate {
            Some(certificate) if peer.has_block(&certificate.compute_block_id()) => {
                peer.record_head(own);
                Message::Certificate(Arc::new(certificate.clone()))
            }
            _ => self.select_jump(peer, own, limits.sends_chunks),
        }
    }

    fn select_heartbeat(&self, peer: &Knowledge) -> Option<Message> {
        let mut heartbeats = self.heartbeats.list_heartbeats();
        let signed =
            heartbeats.find(|signed| peer.heartbeats.get(&signed.heartbeat.source) < Some(&signed.heartbeat.time))?;
        Some(Message::Heartbeat(Arc::clone(signed)))
    }

    fn select_complaints(&self, peer: &Knowledge, limits: SendLimits, min_signer_count: usize) -> Option<Message> {
        if peer.progress.view > self.view || limits.is_direct {
            return None;
        }
        // The highest target goes first, so that the peer skips the dead proposers before it.
        self.complaints.iter().rev().filter(|entry| entry.1.len() >= min_signer_count).find_map(
            |(&complaint, signatures)| {
                let missing = signatures.iter().filter(|(signer, _)| !peer.complaints.contains(&(complaint, **signer)));
                let signatures = collect_batch(missing.map(|(signer, signature)| (*signer, *signature)))?;
                Some(Message::Complaints(Complaints { complaint, signatures }))
            },
        )
    }

    /// The chains of the witnessed and of the certified block precede the tip's. They differ only around a view change.
    /// The peer's gate needs the witnessed block for the commands that it proves, even if the new view abandons it.
    fn select_block(&self, peer: &Knowledge, limits: SendLimits) -> Option<Message> {
        let is_above_head = |id: &BlockId| id.height > peer.progress.head.height && id.view >= peer.progress.head.view;
        let is_missing = |id: &BlockId| is_above_head(id) && !peer.has_block(id);
        let find_branch_node = |phase, peer_position: Position| {
            let block = self.get_certified(phase);
            let is_needed = !self.tree.is_on_tip_chain(&block) && peer_position < block.into();
            is_needed.then(|| self.tree.list_ancestry(&block.hash).take_while(|node| is_missing(&node.id)).last())?
        };
        let tip_node = || self.tree.get_tip_chain().iter().rev().take_while(|node| is_missing(&node.id)).last();
        find_branch_node(Phase::Witness, peer.witnessed)
            .filter(|node| limits.allows_block(node.id))
            .or_else(|| find_branch_node(Phase::Prepare, peer.progress.certified))
            .or_else(tip_node)
            .filter(|node| limits.allows_block(node.id))
            .map(|node| Message::Block(Arc::clone(&node.signed)))
    }

    /// Returns the witness or prepare certificate or a batch of votes, for blocks that the peer has.
    fn select_votes(&self, peer: &mut Knowledge, limits: SendLimits) -> Option<Message> {
        let witnessed = self.get_certified(Phase::Witness);
        if let Some(certificate) = self.get_witness_certificate()
            && peer.witnessed < Position::from(witnessed)
            && peer.has_block(&witnessed)
        {
            return Some(Message::Certificate(Arc::new(certificate.clone())));
        }
        if let Some(message) = self.select_prepare_certificate(peer) {
            return Some(message);
        }
        if limits.is_direct || peer.drained_vote_count == Some(self.vote_count) {
            return None;
        }
        let phases = [
            (Phase::Witness, peer.witnessed.max(peer.progress.head)),
            (Phase::Commit, peer.progress.head),
            (Phase::Prepare, peer.progress.certified),
        ];
        let votes = phases.into_iter().flat_map(|(phase, peer_certified)| {
            let certified = peer_certified.max(self.get_certified(phase).into());
            self.list_votes_since(phase, peer.drained_vote_count)
                .filter(move |vote| get_vote_position(vote) > certified)
        });
        let batch =
            collect_batch(votes.filter(|vote| !peer.has_vote(vote) && peer.has_block(&vote.statement.block)).copied());
        if batch.is_none() {
            peer.drained_vote_count = Some(self.vote_count);
        }
        batch.map(Message::Votes)
    }

    fn select_prepare_certificate(&self, peer: &mut Knowledge) -> Option<Message> {
        let (block, certificate) = self.prepare_certificate.as_ref()?;
        (peer.progress.certified < Position::from(*block) && peer.has_block(block)).then(|| {
            peer.record_certified((*block).into());
            Message::Certificate(Arc::clone(certificate))
        })
    }

    fn select_reports(&self, peer: &Knowledge) -> Option<Message> {
        if !self.needs_reports() || peer.progress.view > self.view || peer.progress.tip.view == self.view {
            return None;
        }
        collect_batch(self.list_current_reports().filter(|report| !peer.reporters.contains(&report.signer)).copied())
            .map(Message::Reports)
    }

    /// The log of which the peer lacks the fewest anchors goes first, so that a flood of one center delays no other.
    /// Evidence follows the anchors of its log, or it would orphan the entries that both branches share.
    fn select_item(&self, peer: &mut Knowledge, limits: SendLimits) -> Option<Message> {
        let mut missing_paths = Vec::new();
        let paths = self.pool.list_paths().filter(|(_, path)| !path.is_empty());
        for (log, path) in paths.filter(|(log, _)| !limits.is_direct || self.has_overdue_anchor(*log)) {
            let missing_path = peer.logs.entry(log).or_default().find_missing_path(path);
            if !missing_path.is_empty() {
                missing_paths.push((log, missing_path));
            }
        }
        let is_withheld = |key: &ItemKey| match key {
            ItemKey::Endorsement { log, .. } => limits.is_direct && !self.has_overdue_anchor(*log),
            _ => false,
        };
        let is_due = |key: &ItemKey| {
            !peer.items.contains(key)
                && !is_withheld(key)
                && missing_paths.iter().all(|(log, _)| *key != ItemKey::Evidence(*log))
        };
        if let Some((_, item)) = self.pool.list_keyed_items().find(|(key, _)| is_due(key)) {
            return Some(Message::Item(item.clone()));
        }
        let (log, path) = missing_paths.into_iter().min_by_key(|(_, path)| path.len())?;
        let anchor = match limits.kind {
            SessionKind::Pass => {
                peer.logs.entry(log).or_default().take_pass_anchor(path, limits.is_budget_exhausted())?
            }
            SessionKind::Wan => Arc::clone(&path[0].anchor),
        };
        Some(Message::Item(Item::Anchor(anchor)))
    }
}

pub(super) fn collect_batch<T>(values: impl Iterator<Item = T>) -> Option<Vec<T>> {
    Some(values.take(MAX_BATCH_SIZE).collect::<Vec<_>>()).filter(|batch| !batch.is_empty())
}
