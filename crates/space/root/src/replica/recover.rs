//! Restart, the detection of a rolled-back disk, and rejoining.

use super::Replica;
use crate::{
    Denial, Denials, DurableState, Item, ReleaseCertificate, RestoreError, SignedReport,
    durable::{FastPathState, TwoPhaseState},
    safety::{FastMarks, VoteState},
    tree::BlockTree,
};
use orbital_protocol::{codec::Statement, *};
use std::sync::Arc;

impl Replica {
    pub(super) fn create_durable_state(&self) -> DurableState {
        let chain = TwoPhaseState {
            genesis_hash: self.context.genesis_hash,
            node: self.config.node,
            votes: VoteState { fast: FastMarks::default(), ..self.vote_state.clone() },
            view: self.view,
            view_certificate: self.view_certificate.clone(),
            snapshot: Arc::clone(self.get_snapshot()),
            blocks: self
                .tree
                .list_chains(self.list_essential_blocks())
                .into_iter()
                .map(|node| Arc::clone(&node.signed))
                .collect(),
            prepare_certificate: self.prepare_certificate.as_ref().map(|(_, certificate)| Arc::clone(certificate)),
        };
        let fast_path = FastPathState { marks: self.vote_state.fast, evidence: self.fast_evidence.clone() };
        DurableState { chain, fast_path }
    }

    /// Checks every hash again, but only the final head's signatures.
    pub(super) fn restore_state(&mut self, stored: Arc<DurableState>) -> Result<(), RestoreError> {
        let DurableState { chain: stored, fast_path } = Arc::unwrap_or_clone(stored);
        if (stored.genesis_hash, stored.node) != (self.context.genesis_hash, self.config.node) {
            return Err(RestoreError::WrongOwner { node: stored.node, genesis_hash: stored.genesis_hash });
        }
        self.verifier.verify_snapshot(&stored.snapshot)?;
        self.tree = BlockTree::new(stored.snapshot);
        (self.view, self.view_certificate, self.vote_state) = (stored.view, stored.view_certificate, stored.votes);
        for signed in stored.blocks {
            let parent_hash = signed.block.parent_hash;
            let parent = self.tree.get_parent(&parent_hash).ok_or(RestoreError::MissingBlock(parent_hash))?;
            let (header, state) = signed.block.execute(&self.context, parent, |_| true)?;
            self.insert_block(signed, header, state);
        }
        if let Some(certificate) = stored.prepare_certificate {
            let block = certificate.compute_block_id();
            if !self.tree.contains_block(&block) {
                return Err(RestoreError::MissingBlock(block.hash));
            }
            self.apply_certificate(certificate);
        }
        (self.vote_state.fast, self.fast_evidence) = (fast_path.marks, fast_path.evidence);
        self.prune_fast_evidence();
        if self.tree.has_branches() {
            self.select_tip(Vec::new());
        }
        Ok(())
    }

    /// Stops signing until a request with a fresh nonce is final.
    pub(super) fn begin_rejoin(&mut self) {
        if !self.config.node.is_satellite() {
            return;
        }
        tracing::warn!(node = %self.config.node, "the root vote state is lost or old; rejoining");
        self.draw_rejoin_nonce();
        (self.vote_state.is_rejoining, self.vote_state.is_readmitted) = (true, false);
        self.needs_sync = true;
    }

    pub(super) fn draw_rejoin_nonce(&mut self) {
        let nonce = codec::hash_value("orbital/1/rejoin-nonce", &(self.config.entropy, self.now, self.rejoin_nonce));
        self.rejoin_nonce = set_rejoin_counter(std::array::from_fn(|index| nonce.0[index]), None);
    }

    /// Returns whether `state` holds the nonce that this node has drawn last.
    pub(super) fn has_own_nonce(&self, state: &RootState) -> bool {
        let request = state.chain.rejoins.get(&self.config.node);
        request.is_some_and(|request| is_same_rejoin(&request.nonce, &self.rejoin_nonce))
    }

    /// A gateway cannot tell whether its disk is old, so it rejoins after every start before it endorses a block.
    pub(super) fn advance_rejoin(&mut self) {
        let is_rejoining = match self.config.node.is_center() {
            true => self.has_fast_quorum() && !self.has_own_nonce(self.get_final_state()),
            false => self.vote_state.is_rejoining,
        };
        let Some(signer) = self.signer.as_ref().filter(|_| is_rejoining) else { return };
        let (satellite, nonce, state) = (self.config.node, self.rejoin_nonce, self.get_final_state());
        if self.has_own_nonce(state) {
            tracing::info!(node = %satellite, incarnation = state.get_incarnation(satellite), "rejoined the root committee");
            self.vote_state.resume_at(self.tree.get_root().id);
            self.needs_sync = true;
            self.revision += 1;
            return;
        }
        let previous_incarnation = state.get_incarnation(satellite);
        let pending_nonce = self.pool.find_rejoin_nonce(satellite);
        if pending_nonce > Some(nonce) {
            self.rejoin_nonce = set_rejoin_counter(nonce, pending_nonce);
        }
        if pending_nonce < Some(self.rejoin_nonce) {
            let request = RejoinRequest { satellite, previous_incarnation, nonce: self.rejoin_nonce };
            let signature = self.context.sign_ed25519(&**signer, &request);
            self.pool.remove_rejoin(satellite);
            self.receive_item(&Item::Rejoin(Arc::new(SignedRejoin { request, signature })));
        }
    }

    /// Rejoins if one of the unverified `votes` or `reports` is this satellite's and is newer than its disk.
    pub(super) fn check_own_signatures(
        &mut self,
        votes: &[Vote],
        reports: &[SignedReport],
    ) -> Result<(), CertificateError> {
        let node = self.config.node;
        if let Some(vote) =
            votes.iter().find(|vote| vote.voter == node && self.vote_state.is_beyond_last_vote(vote.statement))
        {
            self.confirm_rollback(&vote.statement, &vote.signature)?;
        }
        let is_unknown = |signed: &&SignedReport| {
            let report = &signed.report;
            signed.signer == node
                && report.incarnation >= self.get_final_state().get_incarnation(node)
                && Some((report.committee_epoch, report.view)) > self.vote_state.last_report
        };
        match reports.iter().find(is_unknown) {
            Some(signed) => self.confirm_rollback(&signed.report, &signed.signature),
            None => Ok(()),
        }
    }

    /// Rejoins if the verified `certificate` holds a vote of this satellite that is newer than its disk.
    pub(super) fn check_certified_signatures(&mut self, certificate: &QuorumCertificate) {
        if self.vote_state.is_suspended() || !self.config.node.is_satellite() {
            return;
        }
        let committee = match certificate.committee_epoch == self.get_epoch() {
            true => Ok(self.get_final_state().registry.committee.clone()),
            false => self.verifier.get_committee(certificate.committee_epoch),
        };
        let Some(index) = committee.ok().and_then(|committee| committee.get_index(self.config.node)) else { return };
        let Some(group) = certificate.groups.iter().find(|group| group.signers.contains_index(index)) else { return };
        let block = BlockId { height: certificate.height + u64::from(group.offset), ..certificate.compute_block_id() };
        if self.vote_state.is_beyond_last_vote(VoteStatement { phase: certificate.phase, block }) {
            self.begin_rejoin();
        }
    }

    /// Rejoins if the unverified `denials` show that this satellite has been in a later view than its disk says.
    pub(super) fn check_own_denial(&mut self, Denials { block, signatures }: &Denials) -> Result<(), CertificateError> {
        match signatures.iter().find(|(signer, _)| *signer == self.config.node) {
            Some((_, signature)) if !self.has_left_view(block) => self.confirm_rollback(&Denial(*block), signature),
            _ => Ok(()),
        }
    }

    /// The same for the denials in a verified `certificate`.
    pub(super) fn check_released_signatures(&mut self, certificate: &ReleaseCertificate) {
        let own_index = self.get_committee().get_index(self.config.node);
        if own_index.is_some_and(|index| certificate.signers.contains_index(index))
            && !self.has_left_view(&certificate.block)
            && !self.vote_state.is_suspended()
        {
            self.begin_rejoin();
        }
    }

    fn has_left_view(&self, block: &BlockId) -> bool {
        (block.committee_epoch, block.view) < (self.get_epoch(), self.view)
    }

    fn confirm_rollback(
        &mut self,
        statement: &impl Statement,
        signature: &BlsSignature,
    ) -> Result<(), CertificateError> {
        if self.vote_state.is_suspended() {
            return Ok(());
        }
        let is_signer =
            |signer: &Arc<dyn Signer>| self.context.verify_bls(&signer.get_node_keys().bls, statement, signature);
        if !self.config.signers.iter().any(is_signer) {
            return Err(CertificateError::InvalidSignature);
        }
        self.begin_rejoin();
        Ok(())
    }
}
