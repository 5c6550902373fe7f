//! Ends disputes: by a resolution while the log is active, and by denials and a ruling once its closing is final.

use super::{Replica, Verdict, receive::Outcome};
use crate::{CheckpointLock, Item, Message, summary::Knowledge};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

impl Replica {
    /// Lists the disputes that only a holder of the log can end, with [`Self::submit_resolution`].
    pub fn list_resolution_requests(&self) -> Vec<ResolutionRequest> {
        let unresolved =
            self.tree.get_tip().state.list_active_disputes().filter(|(log, _)| !self.pool.has_resolution(*log));
        let unruled = self.list_undecided_tails().filter(|(log, _)| !self.pool.has_ruling(*log));
        let create_request = |(log, state): (LogId, &LogState)| {
            let exceptions = self.list_denials(log).filter_map(|signed| signed.denial.exception.as_ref());
            let certificates = state.dispute.get_claims().iter().chain(exceptions).cloned();
            ResolutionRequest { start_size: state.get_size(), claims: Claims::new(log, certificates) }
        };
        unresolved.chain(unruled).map(create_request).collect()
    }

    pub fn get_checkpoint_lock(&self, log: LogId) -> Option<&CheckpointLock> {
        self.vote_state.witness.locks.get(&log)
    }

    /// Adds a validator's unverified answer to a [`ResolutionRequest`].
    pub fn submit_resolution(&mut self, now: MissionTime, resolution: Resolution) {
        self.set_time(now);
        self.form_ruling(resolution.log, &resolution.anchors);
        self.submit_item(now, Item::Resolution(Arc::new(resolution)));
    }

    pub(super) fn advance_disputes(&mut self) {
        // A view's first block must be acceptable to every satellite, so it resolves nothing.
        let disputed_logs = self.tree.get_tip().state.list_active_disputes().map(|(log, _)| log);
        let withheld_logs = disputed_logs.filter(|&log| self.is_view_empty() || !self.has_quorum_for_resolution(log));
        let withheld_logs = withheld_logs.collect();
        self.pool.withhold_resolutions(&self.context, self.now, self.tree.get_tip(), withheld_logs);
        for log in Vec::from_iter(self.list_undecided_tails().map(|(log, _)| log)) {
            self.sign_denial(log);
        }
    }

    /// Follows a new final head. A change of the committee invalidates a pending ruling, which is then formed again.
    pub(super) fn prune_denials(&mut self) {
        let logs = Vec::from_iter(self.list_undecided_tails().map(|(log, _)| log));
        self.denials.retain(|log, _| logs.contains(log));
        logs.into_iter().for_each(|log| self.form_ruling(log, &[]));
    }

    pub(super) fn receive_denial(&mut self, signed: &Arc<SignedDenial>) -> Outcome {
        let Denial { log, exception } = &signed.denial;
        let head = self.get_final_state();
        let (Some(state), Some(validators)) = (head.chain.logs.get(log), head.registry.get_validators(*log)) else {
            return Ok(Verdict::Deferred);
        };
        if state.status.is_active() {
            return Ok(Verdict::Deferred);
        }
        let Some(committee) = self.find_denying_committee(*log) else { return Ok(Verdict::Ignored) };
        if self.has_denial(*log, signed.signer) {
            return Ok(Verdict::Ignored);
        }
        signed.verify(&self.context, committee)?;
        if let Some(certificate) = exception {
            let checkpoint = certificate.statement.checkpoint;
            if checkpoint.log != *log || checkpoint.size <= state.get_size() {
                return Err(CertificateError::Malformed("the exception of a denial is not in the log's tail").into());
            }
            certificate.verify(&self.context, validators)?;
        }
        self.insert_denial(Arc::clone(signed));
        Ok(Verdict::Accepted)
    }

    pub(super) fn select_denial(&self, peer: &Knowledge) -> Option<Message> {
        let mut denials = self.denials.values().flat_map(BTreeMap::values);
        let signed = denials.find(|signed| !peer.denials.contains(&(signed.denial.log, signed.signer)))?;
        Some(Message::Denial(Arc::clone(signed)))
    }

    fn list_undecided_tails(&self) -> impl Iterator<Item = (LogId, &LogState)> {
        let logs = self.get_final_state().chain.logs.iter().map(|(log, state)| (*log, state));
        logs.filter(|(_, state)| state.is_tail_undecided())
    }

    /// Returns the committee of the dispute, if the tail of `log` is undecided in the final head.
    fn find_denying_committee(&self, log: LogId) -> Option<&Hashed<Committee>> {
        let (_, state) = self.list_undecided_tails().find(|(undecided_log, _)| *undecided_log == log)?;
        let Dispute::Disputed { committee_hash, .. } = state.dispute else { return None };
        let later_committees = self.get_snapshot().handovers.iter().map(|handover| &handover.committee);
        let mut committees = later_committees.rev().chain([&self.config.genesis.registry.committee]);
        committees.find(|committee| committee.get_hash() == committee_hash)
    }

    fn list_denials(&self, log: LogId) -> impl Iterator<Item = &SignedDenial> {
        self.denials.get(&log).into_iter().flat_map(BTreeMap::values).map(Arc::as_ref)
    }

    fn has_denial(&self, log: LogId, signer: NodeId) -> bool {
        self.denials.get(&log).is_some_and(|denials| denials.contains_key(&signer))
    }

    /// The closing is final, so no later witness vote of this satellite changes its lock on `log`.
    fn sign_denial(&mut self, log: LogId) {
        let node = self.config.node;
        if !self.is_voting() || self.has_denial(log, node) {
            return;
        }
        let exception = match self.get_checkpoint_lock(log) {
            Some(CheckpointLock::Unknown { .. }) => return,
            Some(CheckpointLock::Anchor { certificate, .. }) => Some(certificate.clone()),
            None => None,
        };
        let Some(keys) = self.find_denying_committee(log).and_then(|committee| committee.get_keys(node)) else {
            return;
        };
        let Some(signer) = self.config.signers.iter().find(|signer| signer.get_ed25519_key() == keys.ed25519) else {
            return;
        };
        let denial = Denial { log, exception };
        let signature = self.context.sign_ed25519(&**signer, &denial);
        self.insert_denial(Arc::new(SignedDenial { denial, signer: node, signature }));
    }

    fn insert_denial(&mut self, signed: Arc<SignedDenial>) {
        let log = signed.denial.log;
        self.denials.entry(log).or_default().insert(signed.signer, signed);
        self.revision += 1;
        self.form_ruling(log, &[]);
    }

    /// Adds a ruling for the shortest prefix of the unverified `anchors` that a quorum of denials supports, if any.
    fn form_ruling(&mut self, log: LogId, anchors: &[Anchor]) {
        let Some(committee) = self.find_denying_committee(log) else { return };
        // Each satellite accounts for at most one claim and one exception.
        if self.pool.has_ruling(log) || anchors.len() > 2 * committee.members.len() {
            return;
        }
        let create_ruling = |anchors: &[Anchor]| {
            let denials = self.list_denials(log).filter(|signed| signed.denial.supports_branch(anchors));
            Ruling {
                log,
                anchors: anchors.to_vec(),
                denials: denials.cloned().collect(),
                committee: (committee.epoch != self.get_epoch()).then(|| committee.clone()),
            }
        };
        let claims = self.get_final_state().chain.logs[&log].dispute.get_claims();
        let mut rulings = (0..=anchors.len()).map(|anchor_count| create_ruling(&anchors[..anchor_count]));
        if let Some(ruling) = rulings.find(|ruling| ruling.check_support(committee, claims).is_ok())
            && let Verdict::Invalid(error) = self.receive_item(&Item::Ruling(Arc::new(ruling)))
        {
            tracing::warn!(node = %self.config.node, %log, %error, "rejected the anchors for a ruling");
        }
    }
}
