//! Denials and rulings of a committee with witness votes and no endorsers, which a fleet of release a96668e5 can have until
//! it migrates.

use super::{Replica, Verdict, receive::Outcome};
use crate::{CheckpointLock, Item, Message, Parent, cosigned::CosignedBranch, summary::Knowledge, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// Every anchor that a satellite has witness-voted for in views that have ended.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlainBranches(Vec<CosignedBranch>);

impl PlainBranches {
    /// Adds the anchors in the chain of `block`, which has the last witness vote of a view.
    pub fn insert_chain(&mut self, tree: &BlockTree, block: BlockId) {
        for branch in CosignedBranch::list_in_chain(tree, block) {
            self.0.retain(|earlier| !branch.anchors.starts_with(&earlier.anchors));
            self.0.push(branch);
        }
    }

    pub fn prune_branches(&mut self, head: Parent<'_>) {
        self.0.retain_mut(|branch| branch.prune_anchors(head));
    }

    pub fn list_branches(&self, log: LogId) -> impl Iterator<Item = &[Anchor]> {
        self.0.iter().filter(move |branch| branch.log == log).map(|branch| branch.anchors.as_slice())
    }
}

impl Replica {
    pub(super) fn list_plain_requests(&self) -> impl Iterator<Item = ResolutionRequest> {
        self.plain_denials.keys().filter(|log| !self.pool.has_ruling(**log)).filter_map(|&log| {
            let start_size = self.get_final_state().get_log_size(log);
            Some(ResolutionRequest { start_size, claims: self.find_denial_exceptions(log)? })
        })
    }

    pub(super) fn submit_plain_links(&mut self, Resolution { log, anchors }: &Resolution) {
        let committee = self.find_plain_committee(*log);
        if committee.is_some_and(|committee| anchors.len() <= ResolutionRequest::get_max_claim_count(&committee)) {
            self.form_plain_ruling(*log, anchors);
        }
    }

    pub(super) fn receive_plain_denial(&mut self, signed: &Arc<SignedPlainDenial>) -> Outcome {
        let log = &signed.denial.log;
        if self.is_closing_pending(*log) {
            return Ok(Verdict::Deferred);
        }
        let Some(committee) = &self.find_plain_committee(*log) else { return Ok(Verdict::Ignored) };
        if self.has_denial(*log, signed.signer) {
            return Ok(Verdict::Ignored);
        }
        let head = self.get_final_state();
        let validators = head.registry.get_validators(*log).ok_or(StateError::UnknownLog(*log))?;
        signed.verify(&self.context, committee)?;
        signed.denial.check_structure(committee, *log, head.get_log_size(*log)).map_err(StateError::from)?;
        for certificate in signed.denial.list_certificates() {
            let mut verified = self.list_denials(*log).flat_map(|known| known.denial.list_certificates());
            if !verified.any(|known| known == certificate) {
                certificate.verify(&self.context, validators)?;
            }
        }
        self.insert_denial(Arc::clone(signed));
        Ok(Verdict::Accepted)
    }

    pub(super) fn select_plain_denial(&self, peer: &Knowledge) -> Option<Message> {
        let mut denials = self.plain_denials.values().flat_map(BTreeMap::values);
        let signed = denials.find(|signed| !peer.denials.contains(&(signed.denial.log, signed.signer)))?;
        Some(Message::PlainDenial(Arc::clone(signed)))
    }

    fn find_plain_committee(&self, log: LogId) -> Option<Hashed<Committee>> {
        self.find_denying_committee(log).filter(|committee| !committee.has_endorsers())
    }

    fn list_denials(&self, log: LogId) -> impl Iterator<Item = &SignedPlainDenial> {
        self.plain_denials.get(&log).into_iter().flat_map(BTreeMap::values).map(Arc::as_ref)
    }

    fn has_denial(&self, log: LogId, signer: NodeId) -> bool {
        self.plain_denials.get(&log).is_some_and(|denials| denials.contains_key(&signer))
    }

    /// The closing is final, so no later witness vote of this satellite changes its lock on `log`.
    pub(super) fn sign_plain_denial(&mut self, log: LogId) {
        let node = self.config.node;
        if self.has_denial(log, node) {
            return;
        }
        let Some(committee) = &self.find_plain_committee(log) else { return };
        let Some(signer) = self.find_denial_signer(committee) else { return };
        let exception = match self.get_checkpoint_lock(log) {
            Some(CheckpointLock::Unknown { .. }) => return,
            Some(CheckpointLock::Anchor { certificate, .. }) => {
                let anchors = self.list_cosigned_branches(log).flatten();
                let cosigned = Claims::new(log, anchors.map(|anchor| anchor.certificate.clone())).certificates;
                let is_within_limit = cosigned.len() <= PlainDenial::get_max_cosigned_count(committee);
                Some(DenialException { lock: certificate.clone(), cosigned: is_within_limit.then_some(cosigned) })
            }
            None => None,
        };
        let denial = PlainDenial { log, exception };
        let signature = self.context.sign_ed25519(&*signer, &denial);
        self.insert_denial(Arc::new(SignedPlainDenial { denial, signer: node, signature }));
    }

    fn insert_denial(&mut self, signed: Arc<SignedPlainDenial>) {
        let log = signed.denial.log;
        tracing::debug!(node = %self.config.node, %log, signer = %signed.signer, "added a denial");
        self.plain_denials.entry(log).or_default().insert(signed.signer, signed);
        self.revision += 1;
        self.form_own_plain_ruling(log);
    }

    /// Returns the checkpoints that a ruling on `log` may have to link: the claims, the locks, and the smallest undenied
    /// ones, which several branches can share. Returns `None` if no denial has a lock.
    fn find_denial_exceptions(&self, log: LogId) -> Option<Claims> {
        let tally = DenialTally::new(self.list_denials(log), &[]);
        let mut undenied = Claims::new(log, tally.list_undenied(&*self.find_plain_committee(log)?).cloned());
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
    pub(super) fn form_own_plain_ruling(&mut self, log: LogId) {
        self.form_plain_ruling(log, &[]);
        for anchors in Vec::from_iter(self.list_cosigned_branches(log).map(<[_]>::to_vec)) {
            self.form_plain_ruling(log, &anchors);
        }
    }

    /// Adds a ruling for the shortest prefix of the unverified `anchors` that the denials decide for, if any.
    fn form_plain_ruling(&mut self, log: LogId, anchors: &[Anchor]) {
        if !self.pool.has_ruling(log)
            && let Some(ruling) = self.build_ruling(log, anchors)
            && let Verdict::Invalid(error) = self.receive_item(&Item::PlainRuling(Arc::new(ruling)))
        {
            tracing::warn!(node = %self.config.node, %log, %error, "rejected the anchors for a ruling");
        }
    }

    fn build_ruling(&self, log: LogId, anchors: &[Anchor]) -> Option<PlainRuling> {
        let committee = &self.find_plain_committee(log)?;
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
        let mut ruling = PlainRuling {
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
