//! Restart, the detection of a rolled-back disk, and rejoining.

use super::Replica;
use crate::{
    DurableState, Item, RestoreError, SignedReport,
    durable::{FastPathState, TwoPhaseState, WitnessState},
    safety::{TailMarks, VoteState, WitnessMarks},
    tree::BlockTree,
};
use orbital_protocol::{codec::Statement, *};
use std::sync::Arc;

impl Replica {
    pub(super) fn create_durable_state(&self) -> DurableState {
        let chain = TwoPhaseState {
            genesis_hash: self.context.genesis_hash,
            node: self.config.node,
            votes: VoteState { witness: Default::default(), ..self.vote_state.clone() },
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
        let fast_path = FastPathState::default();
        let mut marks = self.vote_state.witness.clone();
        let mut tails = std::mem::take(&mut marks.tails);
        // A fallback image of the previous format could not decode them.
        if self.get_final_state().registry.get_format() < FleetFormat::V4 {
            tails = TailMarks::default();
        }
        let witness = WitnessState { marks, certificate: self.get_witness_certificate().cloned() };
        DurableState { chain, fast_path, witness, tails }
    }

    /// Checks every hash again, but only the final head's signatures.
    pub(super) fn restore_state(&mut self, stored: Arc<DurableState>) -> Result<(), RestoreError> {
        let DurableState { chain: stored, fast_path, witness, tails } = Arc::unwrap_or_clone(stored);
        if (stored.genesis_hash, stored.node) != (self.context.genesis_hash, self.config.node) {
            return Err(RestoreError::WrongOwner { node: stored.node, genesis_hash: stored.genesis_hash });
        }
        self.verifier.verify_snapshot(&stored.snapshot)?;
        self.tree = BlockTree::new(stored.snapshot);
        self.view = stored.view;
        self.view_certificate = stored.view_certificate;
        self.vote_state = VoteState { witness: WitnessMarks { tails, ..witness.marks }, ..stored.votes };
        for signed in stored.blocks {
            let parent_hash = signed.block.parent_hash;
            let parent = self.tree.get_parent(&parent_hash).ok_or(RestoreError::MissingBlock(parent_hash))?;
            let (header, state) = signed.block.execute(&self.context, parent, |_| true)?;
            self.insert_block(signed, header, state);
        }
        for certificate in stored.prepare_certificate.into_iter().chain(witness.certificate.map(Arc::new)) {
            let block = certificate.compute_block_id();
            if !self.tree.contains_block(&block) {
                return Err(RestoreError::MissingBlock(block.hash));
            }
            self.apply_certificate(certificate);
        }
        // No voting rule honors a fast lock, so one that still binds counts as a lost vote.
        self.vote_state.is_rejoining |= fast_path.lock.is_some_and(|lock| self.tree.get_node(&lock.hash).is_some());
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
        self.vote_state.is_rejoining = true;
        self.vote_state.is_readmitted = false;
        self.vote_state.witness.tails.substitute_locks.clear();
        self.needs_sync = true;
    }

    /// Lets a rejoin after a lost vote keep earlier orders valid. Call it only if the gate holds them for a confirmation.
    pub fn enable_old_disk_marker(&mut self) {
        self.is_old_disk_marker_enabled = true;
    }

    /// Does the same for a rejoin that an earlier start has begun. Call it before the first session.
    pub fn mark_resumed_rejoin(&mut self) {
        self.has_old_disk_marker = true;
        self.pool.remove_rejoin(self.config.node);
        self.advance_rejoin();
    }

    /// Returns whether this satellite is in a rejoin that voids its earlier orders.
    pub fn has_unmarked_rejoin(&self) -> bool {
        self.vote_state.is_rejoining && !self.has_old_disk_marker
    }

    fn begin_rejoin_from_old_disk(&mut self) {
        // A readmitted satellite is still rejoining, possibly from an empty disk.
        if !self.vote_state.is_rejoining {
            self.has_old_disk_marker = self.is_old_disk_marker_enabled;
        }
        self.begin_rejoin();
    }

    fn draw_rejoin_nonce(&mut self) {
        let nonce = codec::hash_value("orbital/1/rejoin-nonce", &(self.config.entropy, self.now, self.rejoin_nonce));
        self.rejoin_nonce = set_rejoin_counter(std::array::from_fn(|index| nonce.0[index]), None);
    }

    /// Returns whether `state` holds the nonce that this node has drawn last.
    fn has_own_nonce(&self, state: &RootState) -> bool {
        let request = state.chain.rejoins.get(&self.config.node);
        request.is_some_and(|request| is_same_rejoin(&request.nonce, &self.rejoin_nonce))
    }

    pub(super) fn advance_rejoin(&mut self) {
        if !self.vote_state.is_rejoining {
            return;
        }
        let Some(signer) = &self.signer else { return };
        let satellite = self.config.node;
        let state = self.get_final_state();
        if self.has_own_nonce(state) {
            tracing::info!(node = %satellite, incarnation = state.get_incarnation(satellite), "rejoined the root committee");
            if self.vote_state.is_readmitted {
                self.set_substitute_locks();
            }
            self.vote_state.resume_at(self.tree.get_root());
            self.needs_sync = true;
            self.revision += 1;
            return;
        }
        let previous_incarnation = state.get_incarnation(satellite);
        let pending_nonce = self.pool.find_rejoin_nonce(satellite);
        if self.has_old_disk_marker {
            self.rejoin_nonce = state.set_old_disk_marker(satellite, self.rejoin_nonce);
        }
        if pending_nonce > Some(self.rejoin_nonce) {
            self.rejoin_nonce = set_rejoin_counter(self.rejoin_nonce, pending_nonce);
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
            self.begin_rejoin_from_old_disk();
        }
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
        self.begin_rejoin_from_old_disk();
        Ok(())
    }
}
