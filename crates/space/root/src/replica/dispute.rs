//! Ends disputes: by a resolution while the log is active, and by denials and a ruling once its closing is final.

use super::{Replica, Verdict, receive::Outcome};
use crate::{CheckpointLock, Item, Message, denial_table::DenialTable, summary::Knowledge};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    /// Lists the disputes that only a holder of the log or an endorser can end, with [`Self::submit_resolution`].
    pub fn list_resolution_requests(&self) -> Vec<ResolutionRequest> {
        let unresolved =
            self.tree.get_tip().state.list_active_disputes().filter(|(log, _)| !self.pool.has_resolution(*log));
        let unresolved = unresolved.map(|(log, state)| ResolutionRequest {
            start_size: state.get_size(),
            claims: Claims::new(log, state.dispute.get_claims().to_vec()),
        });
        let unruled = self.denials.iter().filter(|(log, _)| !self.pool.has_ruling(**log));
        let unruled = unruled.flat_map(|(log, table)| table.list_requests(&self.get_final_state().chain.logs[log]));
        unresolved.chain(unruled).chain(self.list_plain_requests()).collect()
    }

    /// Lists the consecutive anchors of `log` that this satellite has witness-voted for in each earlier view, as far as
    /// they can be root-final beyond the final head.
    pub fn list_cosigned_branches(&self, log: LogId) -> impl Iterator<Item = &[Anchor]> {
        let marks = &self.vote_state.witness;
        marks.plain_branches.list_branches(log).chain(marks.tails.branches.list_branches(log))
    }

    pub fn get_checkpoint_lock(&self, log: LogId) -> Option<&CheckpointLock> {
        self.vote_state.witness.locks.get(&log)
    }

    /// Returns whether a lost disk may have held a witness vote beyond the final checkpoint of `log`.
    pub fn has_lost_witness_votes(&self, log: LogId) -> bool {
        self.vote_state.witness.tails.incomplete_logs.contains(&log)
    }

    /// Adds a validator's unverified answer to a [`ResolutionRequest`].
    pub fn submit_resolution(&mut self, now: MissionTime, resolution: Resolution) {
        self.set_time(now);
        match self.denials.get_mut(&resolution.log) {
            Some(table) => {
                table.insert_links(&resolution.anchors);
                self.form_ruling(resolution.log);
            }
            None => self.submit_plain_links(&resolution),
        }
        self.submit_item(now, Item::Resolution(Arc::new(resolution)));
    }

    pub(super) fn advance_disputes(&mut self) {
        // A view's first block must be acceptable to every satellite, so it resolves nothing.
        let disputed_logs = self.tree.get_tip().state.list_active_disputes().map(|(log, _)| log);
        let withheld_logs = disputed_logs.filter(|&log| self.is_view_empty() || !self.has_quorum_for_resolution(log));
        let withheld_logs = withheld_logs.collect();
        self.pool.withhold_resolutions(&self.context, self.now, self.tree.get_tip(), withheld_logs);
        self.sign_denials();
    }

    pub(super) fn sign_denials(&mut self) {
        if !self.is_voting() {
            return;
        }
        for log in self.list_undecided_tails() {
            match self.find_denial_table(log) {
                Some(_) => self.sign_denial(log),
                None => self.sign_plain_denial(log),
            }
        }
    }

    /// Follows a new final head. A part of a ruling or a change of the committee invalidates a pending ruling, which is
    /// then formed again.
    pub(super) fn prune_denials(&mut self) {
        let logs = self.list_undecided_tails();
        self.denials.retain(|log, _| logs.contains(log));
        self.plain_denials.retain(|log, _| logs.contains(log));
        for log in logs {
            self.form_ruling(log);
            self.form_own_plain_ruling(log);
        }
    }

    pub(super) fn receive_denial(&mut self, signed: &Arc<SignedDenial>) -> Outcome {
        if self.is_closing_pending(signed.log) {
            return Ok(Verdict::Deferred);
        }
        let (context, head) = (self.context.clone(), Arc::clone(self.get_snapshot()));
        let Some(table) = self.find_denial_table(signed.log).filter(|table| !table.has_denial(signed.signer)) else {
            return Ok(Verdict::Ignored);
        };
        table.insert_denial(&context, &head.state, signed)?;
        tracing::debug!(node = %self.config.node, log = %signed.log, signer = %signed.signer, "added a denial");
        self.revision += 1;
        self.form_ruling(signed.log);
        Ok(Verdict::Accepted)
    }

    pub(super) fn select_denial(&self, peer: &Knowledge) -> Option<Message> {
        let mut denials = self.denials.values().flat_map(DenialTable::list_denials);
        let signed = denials.find(|signed| !peer.denials.contains(&(signed.log, signed.signer)));
        signed.map(|signed| Message::Denial(Arc::clone(signed))).or_else(|| self.select_plain_denial(peer))
    }

    /// Lists the signers of the known denials of each tail.
    pub(super) fn list_deniers(&self) -> Vec<(LogId, Vec<NodeId>)> {
        let list_signers = |table: &DenialTable| table.list_denials().map(|signed| signed.signer).collect();
        let plain = self.plain_denials.iter().map(|(log, denials)| (*log, denials.keys().copied().collect()));
        self.denials.iter().map(|(log, table)| (*log, list_signers(table))).chain(plain).collect()
    }

    /// Returns whether a later final head can close `log`.
    pub(super) fn is_closing_pending(&self, log: LogId) -> bool {
        self.get_final_state().chain.logs.get(&log).is_none_or(|state| state.status.is_active())
    }

    pub(super) fn list_undecided_tails(&self) -> Vec<LogId> {
        let logs = self.get_final_state().chain.logs.iter();
        logs.filter(|(_, state)| state.is_tail_undecided()).map(|(log, _)| *log).collect()
    }

    pub(super) fn find_denying_committee(&self, log: LogId) -> Option<Hashed<Committee>> {
        self.get_snapshot().find_denying_committee(&self.verifier, log)
    }

    /// Returns the signer whose keys this satellite has in `committee`.
    pub(super) fn find_denial_signer(&self, committee: &Committee) -> Option<Arc<dyn Signer>> {
        self.find_key_signer(committee.get_keys(self.config.node)?)
    }

    /// Returns `None` unless the tail of `log` is undecided, and the committee of its dispute has endorsers.
    fn find_denial_table(&mut self, log: LogId) -> Option<&mut DenialTable> {
        if !self.denials.contains_key(&log) {
            let committee = self.find_denying_committee(log).filter(|committee| committee.has_endorsers())?;
            self.denials.insert(log, DenialTable::new(log, committee));
        }
        self.denials.get_mut(&log)
    }

    /// The closing is final, so no later witness vote of this satellite cosigns a checkpoint of `log`.
    fn sign_denial(&mut self, log: LogId) {
        let table = &self.denials[&log];
        if table.has_denial(self.config.node) || self.has_lost_witness_votes(log) {
            return;
        }
        let Some(signer) = self.find_denial_signer(&table.committee) else { return };
        let exception = self.vote_state.witness.tails.branches.find_latest_anchor(log);
        let denial = Denial { log, exception: exception.as_ref().map(|exception| *exception.get_checkpoint()) };
        let signature = self.context.sign_bls(&*signer, &denial);
        let signed = Arc::new(SignedDenial { log, exception, signer: self.config.node, signature });
        if let Err(error) = self.receive_denial(&signed) {
            tracing::error!(node = %self.config.node, %log, %error, "the own denial is invalid");
        }
    }

    /// Adds a ruling, or its next part, if the known denials and links allow one.
    fn form_ruling(&mut self, log: LogId) {
        let head = self.tree.get_root().state;
        let Some(table) = self.denials.get_mut(&log).filter(|_| !self.pool.has_ruling(log)) else { return };
        if let Some(kept) = head.chain.logs[&log].dispute.get_progress().and_then(|progress| progress.kept.as_ref()) {
            table.insert_checkpoint(&self.context, head, kept).expect("a final ruling has verified the checkpoint");
        }
        self.vote_state.witness.tails.branches.list_branches(log).for_each(|anchors| table.insert_links(anchors));
        if let Some(ruling) = table.build_ruling(&self.context, head)
            && let Verdict::Invalid(error) = self.receive_item(&Item::Ruling(Arc::new(ruling)))
        {
            tracing::error!(node = %self.config.node, %log, %error, "the own ruling is invalid");
        }
    }
}
