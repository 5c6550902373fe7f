//! Follows the anchors that witness votes make root-final, and answers the claims of a dispute.

use super::{Finality, FinalityError};
use crate::RootKnowledge;
use orbital_protocol::*;

impl Finality {
    /// Takes a verified anchor. New anchors stay on top of the final head's, because the witnessed block may be abandoned.
    pub fn handle_witnessed_anchor(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        anchor: RootAnchor,
    ) -> Result<(), FinalityError> {
        self.check_log(anchor.get_checkpoint().log)?;
        // A proof needs the handovers to the anchor's committee.
        let has_handovers =
            anchor.proof.head.header.committee_epoch <= self.get_snapshot().state.registry.committee.epoch;
        if has_handovers
            && anchor.get_size() > self.prover.get_root_final_size()
            && let Some(certificate) = anchor.state.certificate.clone()
        {
            self.set_knowledge(RootKnowledge { witnessed_anchor: Some(anchor), ..self.prover.knowledge.clone() })?;
            self.handle_certificate(view, CheckpointCertificate::Anchor(certificate))?;
        }
        self.match_witnessed_anchor(view, now)
    }

    /// Returns the answers for a gateway that reports a dispute: the ranges between the claims that the local log holds,
    /// and then the later anchors, from the largest of those claims on. A claim on another branch yields evidence.
    pub fn answer_claims(
        &mut self,
        view: &dyn LogView,
        request: &ResolutionRequest,
    ) -> Result<Vec<ToGateway>, FinalityError> {
        self.check_log(request.claims.log)?;
        let claims = &request.claims.certificates;
        // The committee of the dispute can have been larger than the current one.
        if claims.len() > 2 * ResolutionRequest::get_max_claim_count(&self.get_snapshot().state.registry.committee) {
            return Err(CertificateError::Malformed("the request has too many claims for the committee").into());
        }
        for claim in claims {
            self.handle_certificate(view, CheckpointCertificate::Anchor(claim.clone()))?;
        }
        let Some(resolution) = request.read_resolution(view) else { return Ok(Vec::new()) };
        let resolved_size = resolution.anchors.last().map_or(request.start_size, |anchor| anchor.get_checkpoint().size);
        let mut messages = vec![ToGateway::Resolution(resolution)];
        if self.is_anchoring() {
            for anchor in self.anchors.read_anchors(view, resolved_size + 1) {
                messages.push(ToGateway::Anchor(anchor?));
            }
        }
        Ok(messages)
    }

    /// Releases the commands under the largest witnessed anchor, once the local log holds it.
    pub(super) fn match_witnessed_anchor(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        let prover = self.prover.clone();
        let Some(anchor) = &prover.knowledge.witnessed_anchor else { return Ok(()) };
        self.adopt_matching_anchor(view, now, anchor)
    }

    /// Proves entries under a verified witnessed `anchor`, if the local log holds it and no larger one.
    pub fn adopt_matching_anchor(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        anchor: &RootAnchor,
    ) -> Result<(), FinalityError> {
        let knowledge = &self.prover.knowledge;
        let is_matched =
            knowledge.list_matching_records().any(|proof| proof.record.checkpoint.size >= anchor.get_size());
        if is_matched || !self.is_local_checkpoint(view, anchor.get_checkpoint())? {
            return Ok(());
        }
        self.set_knowledge(RootKnowledge { matching_witnessed_anchor: Some(anchor.clone()), ..knowledge.clone() })?;
        self.release_commands(view, now)
    }
}
