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
        let unresolved = unresolved.map(|(log, state)| (state, Claims::new(log, state.dispute.get_claims().to_vec())));
        let unruled = unruled.filter_map(|(log, state)| Some((state, self.find_denial_exceptions(log)?)));
        let create_request =
            |(state, claims): (&LogState, _)| ResolutionRequest { start_size: state.get_size(), claims };
        unresolved.chain(unruled).map(create_request).collect()
    }

    /// Lists the consecutive anchors of `log` that this satellite has witness-voted for in each earlier view, as far as
    /// they can be root-final beyond the final head.
    pub fn list_cosigned_branches(&self, log: LogId) -> impl Iterator<Item = &[Anchor]> {
        self.vote_state.witness.cosigned.list_branches(log)
    }

    pub fn get_checkpoint_lock(&self, log: LogId) -> Option<&CheckpointLock> {
        self.vote_state.witness.locks.get(&log)
    }

    /// Adds a validator's unverified answer to a [`ResolutionRequest`].
    pub fn submit_resolution(&mut self, now: MissionTime, resolution: Resolution) {
        self.set_time(now);
        let committee = self.find_denying_committee(resolution.log);
        if committee
            .is_some_and(|committee| resolution.anchors.len() <= ResolutionRequest::get_max_claim_count(&committee))
        {
            self.form_ruling(resolution.log, &resolution.anchors);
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
        for log in Vec::from_iter(self.list_undecided_tails().map(|(log, _)| log)) {
            self.sign_denial(log);
        }
    }

    /// Follows a new final head. A change of the committee invalidates a pending ruling, which is then formed again.
    pub(super) fn prune_denials(&mut self) {
        let logs = Vec::from_iter(self.list_undecided_tails().map(|(log, _)| log));
        self.denials.retain(|log, _| logs.contains(log));
        logs.into_iter().for_each(|log| self.form_own_ruling(log));
    }

    pub(super) fn receive_denial(&mut self, signed: &Arc<SignedDenial>) -> Outcome {
        let log = &signed.denial.log;
        let head = self.get_final_state();
        let (Some(state), Some(validators)) = (head.chain.logs.get(log), head.registry.get_validators(*log)) else {
            return Ok(Verdict::Deferred);
        };
        if state.status.is_active() {
            return Ok(Verdict::Deferred);
        }
        let Some(committee) = &self.find_denying_committee(*log) else { return Ok(Verdict::Ignored) };
        if self.has_denial(*log, signed.signer) {
            return Ok(Verdict::Ignored);
        }
        signed.verify(&self.context, committee)?;
        signed.denial.check_structure(committee, *log, state.get_size()).map_err(StateError::from)?;
        for certificate in signed.denial.list_certificates() {
            let mut verified = self.list_denials(*log).flat_map(|known| known.denial.list_certificates());
            if !verified.any(|known| known == certificate) {
                certificate.verify(&self.context, validators)?;
            }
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

    fn find_denying_committee(&self, log: LogId) -> Option<Hashed<Committee>> {
        self.get_snapshot().find_denying_committee(&self.verifier, log)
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
        let Some(committee) = &self.find_denying_committee(log) else { return };
        let Some(keys) = committee.get_keys(node) else { return };
        let exception = match self.get_checkpoint_lock(log) {
            Some(CheckpointLock::Unknown { .. }) => return,
            Some(CheckpointLock::Anchor { certificate, .. }) => {
                let anchors = self.list_cosigned_branches(log).flatten();
                let cosigned = Claims::new(log, anchors.map(|anchor| anchor.certificate.clone())).certificates;
                let is_within_limit = cosigned.len() <= Denial::get_max_cosigned_count(committee);
                Some(DenialException { lock: certificate.clone(), cosigned: is_within_limit.then_some(cosigned) })
            }
            None => None,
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
        tracing::debug!(node = %self.config.node, %log, signer = %signed.signer, "added a denial");
        self.denials.entry(log).or_default().insert(signed.signer, signed);
        self.revision += 1;
        self.form_own_ruling(log);
    }

    /// Returns the checkpoints that a ruling on `log` may have to link: the claims, the locks, and the smallest undenied
    /// ones, which several branches can share. Returns `None` if no denial has a lock.
    fn find_denial_exceptions(&self, log: LogId) -> Option<Claims> {
        let tally = DenialTally::new(self.list_denials(log), &[]);
        let mut undenied = Claims::new(log, tally.list_undenied(&*self.find_denying_committee(log)?).cloned());
        undenied.certificates.truncate(MAX_COSIGNED_COUNT);
        let certificates = self.list_claims_and_locks(log).cloned().chain(undenied.certificates);
        self.list_denial_locks(log).next().is_some().then(|| Claims::new(log, certificates))
    }

    fn get_final_claims(&self, log: LogId) -> &[AnchorCertificate] {
        self.get_final_state().chain.logs[&log].dispute.get_claims()
    }

    fn list_claims_and_locks(&self, log: LogId) -> impl Iterator<Item = &AnchorCertificate> {
        self.get_final_claims(log).iter().chain(self.list_denial_locks(log))
    }

    fn list_denial_locks(&self, log: LogId) -> impl Iterator<Item = &AnchorCertificate> {
        self.list_denials(log).filter_map(|signed| signed.denial.get_lock())
    }

    /// Adds a ruling that needs no holder of `log`: one that orphans the tail, or keeps a branch that this node cosigned.
    fn form_own_ruling(&mut self, log: LogId) {
        self.form_ruling(log, &[]);
        for anchors in Vec::from_iter(self.list_cosigned_branches(log).map(<[_]>::to_vec)) {
            self.form_ruling(log, &anchors);
        }
    }

    /// Adds a ruling for the shortest prefix of the unverified `anchors` that the denials decide for, if any.
    fn form_ruling(&mut self, log: LogId, anchors: &[Anchor]) {
        if !self.pool.has_ruling(log)
            && let Some(ruling) = self.build_ruling(log, anchors)
            && let Verdict::Invalid(error) = self.receive_item(&Item::Ruling(Arc::new(ruling)))
        {
            tracing::warn!(node = %self.config.node, %log, %error, "rejected the anchors for a ruling");
        }
    }

    fn build_ruling(&self, log: LogId, anchors: &[Anchor]) -> Option<Ruling> {
        let committee = &self.find_denying_committee(log)?;
        let is_decided = |anchors: &[Anchor]| DenialTally::new(self.list_denials(log), anchors).is_decided(committee);
        let prefixes = Vec::from_iter((0..=anchors.len()).map(|anchor_count| &anchors[..anchor_count]));
        let (anchors, later_anchors) =
            anchors.split_at_checked(prefixes.partition_point(|prefix| !is_decided(prefix)))?;

        let is_lock = |anchor: &&Anchor| {
            self.list_denial_locks(log).any(|lock| lock.statement.checkpoint == *anchor.get_checkpoint())
        };
        let locks = Vec::from_iter(anchors.iter().filter(is_lock).cloned());
        let tally = DenialTally::new(self.list_denials(log), &locks);
        let is_needed = |anchor: &Anchor| {
            let mut undenied = tally.list_undenied(committee);
            is_lock(&anchor) || undenied.any(|undenied| undenied.statement.checkpoint == *anchor.get_checkpoint())
        };
        let merge_run =
            |run: &[Anchor]| run[1..].iter().try_fold(run[0].clone(), |merged, next| merged.merge(next).ok());
        let mut ruling = Ruling {
            log,
            anchors: anchors.split_inclusive(is_needed).map(merge_run).collect::<Option<_>>()?,
            links: Vec::new(),
            denials: self.list_denials(log).cloned().collect(),
            committee: (committee.epoch != self.get_epoch()).then(|| committee.clone()),
        };

        let is_link_end = |anchor: &Anchor| {
            self.list_claims_and_locks(log).any(|known| known.statement.checkpoint == *anchor.get_checkpoint())
        };
        let mut later_runs = later_anchors.split_inclusive(is_link_end);
        while !ruling.predates_closing(committee, self.get_final_claims(log)) {
            ruling.links.push(merge_run(later_runs.next()?)?);
        }
        Some(ruling)
    }
}
