//! Verifies incoming messages. Cheap checks for known and obsolete content precede every signature check.

use super::{Replica, Verdict};
use crate::{
    Block, BlockError, Complaints, Equivocation, Item, Message, Parent, Position, SessionKind, SignedBlock,
    SignedHeartbeat, SignedReport, Summary, ViewCertificate,
    heartbeat::is_relevant_source,
    message::MAX_BATCH_SIZE,
    proposer::MAX_RANK_STEP,
    summary::{Knowledge, MAX_SUMMARY_BYTES, Progress},
};
use orbital_protocol::{codec::Statement, *};
use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

/// The sequencer and each candidate.
const MAX_SILENT_PROPOSER_COUNT: usize = MAX_RANK_STEP as usize + 2;

/// A day of anchors from 24 centers, at most 4 kB each.
const MAX_EARLY_ITEM_COUNT: usize = 2048;

pub(super) type Outcome = Result<Verdict, BlockError>;
type Aggregate<'a> = (BlsGroup<'a>, BlsSignature);

impl Replica {
    /// Handles a message from an authenticated `peer`.
    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: Message) {
        self.set_time(now);
        let is_new_peer = !self.sessions.contains_key(&peer);
        let session = self.sessions.entry(peer).or_default();
        session.last_activity = now;
        if session.is_ignored(now) {
            return;
        }
        if let Some(message) = self.join_parts(Some(peer), message) {
            self.record_wan_contact(peer, &message);
            match self.process_message(peer, &message) {
                Verdict::Accepted => self.retry_deferred(peer),
                Verdict::Deferred => self.defer_message(peer, message),
                Verdict::Ignored | Verdict::Invalid(_) => {}
            }
        }
        if is_new_peer {
            self.evict_closed_session();
        }
        self.advance_state();
    }

    pub(super) fn defer_message(&mut self, peer: NodeId, message: Message) {
        let session = self.sessions.entry(peer).or_default();
        session.defer_message(message);
        session.request_summary();
    }

    pub(super) fn receive_item(&mut self, item: &Item) -> Verdict {
        let verdict = self.pool.insert_item(&self.context, &self.tree, self.now, item, false);
        if verdict == Verdict::Accepted {
            self.needs_base_check |= matches!(item, Item::Governance(_));
            self.revision += 1;
        }
        verdict
    }

    /// Validators send each anchor once per connection, even to a gateway that has not caught up with them.
    pub(super) fn defer_item(&mut self, item: Item) {
        if matches!(item, Item::Anchor(_)) && !self.early_items.contains(&item) {
            if self.early_items.len() == MAX_EARLY_ITEM_COUNT {
                self.evict_early_item();
            }
            self.early_items.push_back(item);
        }
    }

    /// Drops the oldest anchor of the center that has the most, so that no center can evict another's.
    fn evict_early_item(&mut self) {
        let mut item_counts: BTreeMap<Option<NodeId>, usize> = BTreeMap::new();
        for item in &self.early_items {
            *item_counts.entry(item.get_center()).or_default() += 1;
        }
        let Some((center, _)) = item_counts.into_iter().max_by_key(|(_, item_count)| *item_count) else { return };
        if let Some(index) = self.early_items.iter().position(|item| item.get_center() == center) {
            self.early_items.remove(index);
        }
    }

    pub(super) fn retry_early_items(&mut self) {
        let mut items = std::mem::take(&mut self.early_items);
        items.retain(|item| self.receive_item(item) == Verdict::Deferred);
        self.early_items = items;
    }

    pub(super) fn receive_block(&mut self, signed: &Arc<SignedBlock>) -> Outcome {
        let block = &signed.block;
        let parent = match self.admit_block(block) {
            Ok(parent) => parent,
            Err(verdict) => return Ok(verdict),
        };
        signed.verify_authorization(&self.context, parent)?;
        let (header, state) = self.validate_block(block, parent)?;
        self.insert_block(Arc::clone(signed), header, state);
        self.evict_blocks(block.compute_id().hash);
        Ok(Verdict::Accepted)
    }

    /// Returns the parent of a new block that this replica has room for.
    pub(super) fn admit_block(&self, block: &Block) -> Result<Parent<'_>, Verdict> {
        self.check_epoch(block.committee_epoch)?;
        let head = self.tree.get_root().id;
        if block.height <= head.height || block.view < head.view || self.tree.contains_block(&block.compute_id()) {
            return Err(Verdict::Ignored);
        }
        let parent = self.tree.get_parent(&block.parent_hash).ok_or(Verdict::Deferred)?;
        if block.view > self.view || !self.is_within_window(block, parent) {
            return Err(Verdict::Deferred);
        }
        Ok(parent)
    }

    pub(super) fn validate_block(
        &self,
        block: &Block,
        parent: Parent<'_>,
    ) -> Result<(BlockHeader, RootState), BlockError> {
        self.check_block_rules(block, parent)?;
        // If the batch fails, the execution finds the cause.
        let is_batch_valid = self.verify_aggregates(self.list_item_aggregates(block, parent));
        block.execute(&self.context, parent, |item| is_batch_valid || self.is_item_verified(item))
    }

    /// Checks what [`Block::execute`] does not.
    pub(super) fn check_block_rules(&self, block: &Block, parent: Parent<'_>) -> Result<(), BlockError> {
        block.check_items(parent)?;
        block.verify_base(&self.context, &self.tree, parent, self.get_lock_rule())
    }

    /// Lists the signatures of the anchors and endorsements in `block` that are new to this node. `None` stands for one with
    /// too few or unknown signers.
    pub(super) fn list_item_aggregates<'a>(&self, block: &Block, parent: Parent<'a>) -> Vec<Option<Aggregate<'a>>> {
        let registry = &parent.state.registry;
        let select_signers = |item: &Item| match item {
            Item::Anchor(anchor) => {
                let validators = registry.get_validators(anchor.get_checkpoint().log);
                let group = validators.and_then(|set| anchor.certificate.select_signers(&self.context, set).ok());
                Some(group.zip(Some(anchor.certificate.signature)))
            }
            Item::Endorsement(endorsement) => {
                let group = registry.get_endorsers().select_signers(&self.context, endorsement).ok();
                Some(group.zip(Some(endorsement.signature)))
            }
            _ => None,
        };
        block.items.iter().filter(|item| !self.is_item_verified(item)).filter_map(select_signers).collect()
    }

    pub(super) fn verify_aggregates(&self, aggregates: Vec<Option<Aggregate<'_>>>) -> bool {
        Option::<Vec<_>>::from_iter(aggregates).is_some_and(|batch| self.context.scheme.verify_bls_aggregates(&batch))
    }

    fn is_item_verified(&self, item: &Item) -> bool {
        match item {
            Item::Anchor(anchor) => self.pool.is_verified(&anchor.certificate),
            Item::Endorsement(endorsement) => {
                self.pool.get_endorsement(endorsement.get_checkpoint().log).is_some_and(|known| known.0 == endorsement)
            }
            _ => false,
        }
    }

    pub(super) fn receive_heartbeat(&mut self, signed: &Arc<SignedHeartbeat>) -> Outcome {
        let heartbeat = &signed.heartbeat;
        let registry = &self.tree.get_tip().state.registry;
        if !self.heartbeats.is_new(self.now, heartbeat)
            || !is_relevant_source(self.get_proposer_registry(), self.view, heartbeat.source)
        {
            return Ok(Verdict::Ignored);
        }
        if heartbeat.silent_proposers.len() > MAX_SILENT_PROPOSER_COUNT {
            return Err(CertificateError::Malformed("heartbeat lists too many silent proposers").into());
        }
        signed.authorization.verify(
            &self.context,
            registry,
            heartbeat.source,
            self.context.compute_message(heartbeat),
        )?;
        self.heartbeats.insert_heartbeat(self.now, Arc::clone(signed));
        self.revision += 1;
        Ok(Verdict::Accepted)
    }

    pub(super) fn process_message(&mut self, peer: NodeId, message: &Message) -> Verdict {
        // The deferred messages that a batch releases can start another.
        while !self.is_batch_continued(peer, message) {
            self.apply_batch(peer, 0);
        }
        if let Message::PackedCertificate(packed) = message {
            return match self.unpack_certificate(packed) {
                Ok(certificate) => self.process_message(peer, &Message::Certificate(Arc::new(certificate))),
                Err(verdict) => self.process_input(peer, message, |_| Ok(verdict)),
            };
        }
        self.process_input(peer, message, |replica| replica.dispatch_message(peer, message))
    }

    fn dispatch_message(&mut self, peer: NodeId, message: &Message) -> Outcome {
        match message {
            Message::Summary(summary) => self.receive_summary(peer, summary),
            Message::View(certificate) => self.receive_view_certificate(certificate),
            Message::Handover(handover) => self.receive_handover(handover),
            Message::Jump(update) => self.receive_jump(Some(peer), update),
            Message::Chunk(chunk) => self.receive_chunk(Some(peer), chunk),
            Message::ChunkRequest(request) => Ok(self.receive_chunk_request(peer, request)),
            Message::Certificate(certificate) => self.receive_certificate(peer, certificate),
            Message::Block(signed) => self.receive_block(signed),
            Message::PackedBlock(packed) => self.receive_packed_block(peer, packed),
            Message::PackedCertificate(_) => unreachable!("process_message unpacks certificates"),
            Message::PartList(_) | Message::Part(_) | Message::PartRequest(_) => {
                Err(CertificateError::Malformed("parts are too large or hold no message").into())
            }
            Message::Votes(votes) => self.receive_votes(votes),
            Message::Complaints(batch) => self.receive_complaints(batch),
            Message::Reports(reports) => self.receive_reports(reports),
            Message::Equivocation(equivocation) => self.receive_equivocation(equivocation),
            Message::Heartbeat(signed) => self.receive_heartbeat(signed),
            Message::Item(item) => Ok(self.receive_item(item)),
            Message::LockReport(signed) => self.receive_lock_report(signed),
            Message::PlainDenial(signed) => self.receive_plain_denial(signed),
            Message::Denial(signed) => self.receive_denial(signed),
            Message::Readiness(batch) => self.receive_readiness(batch),
        }
    }

    /// Calls `receive` for `message`, and records the result in the sessions.
    pub(super) fn process_input(
        &mut self,
        peer: NodeId,
        message: &Message,
        receive: impl FnOnce(&mut Self) -> Outcome,
    ) -> Verdict {
        let revision = self.revision;
        let progress = self.get_progress();
        let verdict = receive(self).unwrap_or_else(Verdict::Invalid);
        let Some(session) = self.sessions.get_mut(&peer) else { return verdict };
        match &verdict {
            Verdict::Invalid(error) => {
                tracing::debug!(node = %self.config.node, %peer, %error, "rejected a root message");
                session.record_invalid_message(self.now);
                self.invalid_message_count += 1;
            }
            Verdict::Accepted => {
                if let Message::Block(signed) = message {
                    session.last_block = Some(signed.block.compute_id().hash);
                }
                let is_from_wan = session.kind == Some(SessionKind::Wan);
                if let Message::Heartbeat(signed) = message {
                    self.record_heartbeat_sender(&signed.heartbeat, peer);
                }
                self.form_certificates();
                self.record_origin(peer, is_from_wan, message, revision, progress);
            }
            Verdict::Ignored | Verdict::Deferred => {}
        }
        verdict
    }

    /// Notes who has an accepted message: its sender, and after a message from the WAN all gateways, which also derive
    /// the same certificates from it.
    fn record_origin(
        &mut self,
        sender: NodeId,
        is_from_wan: bool,
        message: &Message,
        previous_revision: u64,
        previous: Progress,
    ) {
        let progress = self.get_progress();
        let includes_certificates =
            is_from_wan || matches!(message, Message::Jump(_) | Message::Chunk(_) | Message::Certificate(_));
        for (&peer, session) in &mut self.sessions {
            let is_wan_peer = is_from_wan && session.kind == Some(SessionKind::Wan);
            if peer != sender && !is_wan_peer {
                continue;
            }
            let Some(knowledge) = &mut session.knowledge else { continue };
            knowledge.record_message(message);
            // The sender may have caught up elsewhere since its summary. It gets votes only for the blocks that it has.
            if let Message::Block(signed) = message
                && peer == sender
            {
                knowledge.record_chain(self.tree.list_ancestry(&signed.block.parent_hash).map(|node| node.get_key()));
            }
            if includes_certificates
                && (progress.committee_epoch, progress.head) != (previous.committee_epoch, previous.head)
            {
                knowledge.record_head(&progress);
            }
            if includes_certificates && progress.certified != previous.certified {
                knowledge.record_certified(progress.certified);
            }
            // A view change reorders blocks and items, which takes a full comparison.
            let has_news = progress.view != previous.view;
            if is_wan_peer && !has_news && session.idle_revision == Some(previous_revision) {
                session.idle_revision = Some(self.revision);
            }
        }
    }

    /// The first invalid message drops the others. They may be from an earlier pass, and must not cost the peer this one.
    pub(super) fn retry_deferred(&mut self, peer: NodeId) {
        let Some(mut deferred) = self.sessions.get_mut(&peer).map(|session| session.take_deferred()) else { return };
        loop {
            let count = deferred.len();
            for (message, byte_count) in std::mem::take(&mut deferred) {
                match self.process_message(peer, &message) {
                    Verdict::Deferred => deferred.push_back((message, byte_count)),
                    Verdict::Invalid(_) => return,
                    Verdict::Accepted | Verdict::Ignored => {}
                }
            }
            if deferred.len() == count {
                break;
            }
        }
        self.sessions.entry(peer).or_default().restore_deferred(deferred);
    }

    pub(super) fn check_epoch(&self, committee_epoch: u32) -> Result<(), Verdict> {
        match committee_epoch.cmp(&self.get_epoch()) {
            Ordering::Less => Err(Verdict::Ignored),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(Verdict::Deferred),
        }
    }

    fn receive_summary(&mut self, peer: NodeId, summary: &Summary) -> Outcome {
        if codec::get_encoded_size(summary) > MAX_SUMMARY_BYTES || summary.receiver_votes.len() > Phase::ALL.len() {
            return Err(CertificateError::Malformed("summary is too large").into());
        }
        self.check_own_signatures(&summary.receiver_votes, summary.receiver_report.as_slice())?;
        // A retired satellite keeps its links, but its key may have leaked.
        self.has_exchanged_state |= self.get_final_state().registry.get_node_keys(peer).is_some();
        self.sessions.entry(peer).or_default().apply_summary(self.now, Knowledge::from(summary), summary.needs_reply);
        if self.is_path_to_proposer(peer)
            && self.pool.find_oldest_arrival().is_some()
            && let Some(monitor) = &mut self.monitor
        {
            monitor.request_check(self.now);
        }
        Ok(Verdict::Ignored)
    }

    fn receive_view_certificate(&mut self, certificate: &Arc<ViewCertificate>) -> Outcome {
        if let Err(verdict) = self.check_epoch(certificate.complaint.committee_epoch) {
            return Ok(verdict);
        }
        if certificate.complaint.target <= self.view {
            return Ok(Verdict::Ignored);
        }
        certificate.verify(&self.context, self.get_committee())?;
        self.enter_view(certificate.complaint.target, Some(Arc::clone(certificate)));
        Ok(Verdict::Accepted)
    }

    fn receive_certificate(&mut self, peer: NodeId, certificate: &Arc<QuorumCertificate>) -> Outcome {
        if let Err(verdict) = self.check_epoch(certificate.committee_epoch) {
            return Ok(verdict);
        }
        let block = certificate.compute_block_id();
        if Position::from(block) <= self.get_certified(certificate.phase).into() {
            return Ok(Verdict::Ignored);
        }
        let certified_count = self.count_certified_blocks(peer, certificate);
        if certified_count == 0 && !self.tree.contains_block(&block) {
            return Ok(Verdict::Deferred);
        }
        certificate.verify(&self.context, self.get_committee())?;
        self.check_certified_signatures(certificate);
        if certified_count > 0 {
            self.apply_batch(peer, certified_count);
            // The batch may have failed, or have released messages that advance the certificates.
            if !self.tree.contains_block(&block) || Position::from(block) <= self.get_certified(Phase::Prepare).into() {
                return Ok(Verdict::Ignored);
            }
        }
        self.apply_certificate(Arc::clone(certificate));
        Ok(Verdict::Accepted)
    }

    fn is_phase_relayed(&self, phase: Phase) -> bool {
        match phase {
            Phase::Prepare | Phase::Commit => true,
            Phase::Fast => false,
            Phase::Witness => self.has_witness_votes(),
        }
    }

    fn receive_votes(&mut self, votes: &[Vote]) -> Outcome {
        check_batch_size(votes.len())?;
        self.check_own_signatures(votes, &[])?;
        // A vote may precede its block, but not by so much that one signer could keep this node verifying forever.
        let max_height = self.tree.get_tip().id.height + self.get_block_window();
        let mut verdict = Verdict::Ignored;
        let mut new_votes = Vec::new();
        for vote in votes {
            let VoteStatement { phase, block } = vote.statement;
            if (block.committee_epoch, block.view) > (self.get_epoch(), self.view) || block.height > max_height {
                verdict = Verdict::Deferred;
            } else if block.committee_epoch == self.get_epoch()
                && self.is_phase_relayed(phase)
                && self.get_votes(phase).is_new(vote)
            {
                new_votes.push(*vote);
            }
        }
        if new_votes.is_empty() {
            return Ok(verdict);
        }
        self.verify_signatures(new_votes.iter().map(|vote| (vote.voter, vote.statement, vote.signature)))?;
        new_votes.into_iter().for_each(|vote| self.insert_vote(vote));
        Ok(if verdict == Verdict::Deferred { verdict } else { Verdict::Accepted })
    }

    fn receive_complaints(&mut self, Complaints { complaint, signatures }: &Complaints) -> Outcome {
        check_batch_size(signatures.len())?;
        if let Err(verdict) = self.check_epoch(complaint.committee_epoch) {
            return Ok(verdict);
        }
        let known = self.complaints.get(complaint);
        let new_signatures: Vec<_> =
            signatures.iter().filter(|(signer, _)| known.is_none_or(|known| !known.contains_key(signer))).collect();
        if new_signatures.is_empty() || !self.is_complaint_current(complaint) {
            return Ok(Verdict::Ignored);
        }
        self.verify_signatures(new_signatures.iter().map(|(signer, signature)| (*signer, *complaint, *signature)))?;
        self.insert_complaints(*complaint, new_signatures.into_iter().copied());
        Ok(Verdict::Accepted)
    }

    fn receive_reports(&mut self, reports: &[SignedReport]) -> Outcome {
        check_batch_size(reports.len())?;
        self.check_own_signatures(&[], reports)?;
        let current = (self.get_epoch(), self.view);
        let certified = Position::from(self.get_certified(Phase::Prepare));
        let mut new_reports = Vec::new();
        for signed @ SignedReport { report, signer, .. } in reports {
            let view = (report.committee_epoch, report.view);
            // A report counts only with a certificate at or above its lock, or a false one could block the view.
            if view > current || (view == current && report.lock > certified) {
                return Ok(Verdict::Deferred);
            }
            if view == current
                && (self.get_final_state().get_incarnation(*signer)..=self.get_certified_incarnation(*signer))
                    .contains(&report.incarnation)
                && self.reports.get(signer).is_none_or(|known| known.report.incarnation < report.incarnation)
            {
                new_reports.push(*signed);
            }
        }
        if new_reports.is_empty() || !self.needs_reports() {
            return Ok(Verdict::Ignored);
        }
        self.verify_signatures(new_reports.iter().map(|signed| (signed.signer, signed.report, signed.signature)))?;
        self.reports.extend(new_reports.into_iter().map(|signed| (signed.signer, signed)));
        self.revision += 1;
        Ok(Verdict::Accepted)
    }

    fn receive_equivocation(&mut self, equivocation: &Arc<Equivocation>) -> Outcome {
        match equivocation.get_view().cmp(&(self.get_epoch(), self.view)) {
            Ordering::Greater => Ok(Verdict::Deferred),
            Ordering::Equal if self.equivocation.is_none() => {
                equivocation.verify(&self.context, &self.get_final_state().registry)?;
                self.record_equivocation(Arc::clone(equivocation));
                Ok(Verdict::Accepted)
            }
            _ => Ok(Verdict::Ignored),
        }
    }

    /// Verifies signatures of committee members in one batch.
    pub(super) fn verify_signatures<S: Statement>(
        &self,
        signatures: impl Iterator<Item = (NodeId, S, BlsSignature)>,
    ) -> Result<(), CertificateError> {
        let create_claim = |(signer, statement, signature)| {
            let keys = self.get_committee().get_keys(signer).ok_or(CertificateError::InvalidSigner)?;
            Ok(self.context.create_claim(&keys.bls, &statement, &signature))
        };
        let claims: Vec<_> = signatures.map(create_claim).collect::<Result<_, _>>()?;
        self.context.scheme.verify_bls(&claims).then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}

pub(super) fn check_batch_size(size: usize) -> Result<(), CertificateError> {
    if size > MAX_BATCH_SIZE { Err(CertificateError::Malformed("batch is too large")) } else { Ok(()) }
}
