//! Compares the local branch with certificates from other sources and with the root's anchor, and spreads evidence.

use super::{AnchorLimit, BranchStatus, Finality, FinalityError, PeerMessage};
use crate::{RootKnowledge, fork_detector::Comparison};
use orbital_protocol::*;
use std::sync::Arc;

impl Finality {
    /// Takes a certificate from any source, and compares it with the local log as soon as that is long enough.
    pub fn handle_certificate(
        &mut self,
        view: &dyn LogView,
        certificate: CheckpointCertificate,
    ) -> Result<(), FinalityError> {
        let checkpoint = *certificate.get_checkpoint();
        self.check_log(checkpoint.log)?;
        let is_matching = self.is_local_checkpoint(view, &checkpoint)?;
        let is_anchor = matches!(certificate, CheckpointCertificate::Anchor(_));
        let is_final =
            self.branch_status == BranchStatus::Matching && checkpoint.size <= self.prover.log_state.get_size();
        if is_anchor
            && is_matching
            && is_final
            && self.prover.knowledge.snapshot.state.registry.get_format() >= FleetFormat::V5
        {
            self.effects.gateway_messages.push(ToGateway::MatchingAnchor(checkpoint));
        }
        let is_missing_anchor = is_anchor && self.anchors.is_missing(checkpoint.size);
        if is_matching && !is_missing_anchor || !is_matching && self.detector.is_held(&checkpoint) {
            return Ok(());
        }
        certificate.verify(self.verifier.get_context(), &self.prover.validators)?;
        if is_matching {
            return self.add_matching_certificate(view, certificate);
        }
        // The detector keeps only a certificate that exceeds the log, so any other would be forwarded without end.
        if self.anchor_limit == AnchorLimit::Suspended && checkpoint.size > self.get_certified_size().max(self.size) {
            // It may prove the peers' disks old too, and its holder may not have shown it to them.
            self.effects.peer_messages.push((None, PeerMessage::Certificate(certificate.clone())));
        }
        self.detector.hold_certificate(certificate);
        self.compare_held_certificates(view)
    }

    /// Takes the machine of a branch that was set aside. Its own certificates, and those that it could not compare yet, are
    /// compared with this branch.
    pub fn inherit_certificates(&mut self, previous: Self) {
        self.detector = previous.detector;
        let anchors = previous.anchors.list_certificates().cloned().map(CheckpointCertificate::Anchor);
        for certificate in anchors.chain(previous.receipt.map(CheckpointCertificate::Receipt)) {
            self.detector.hold_certificate(certificate);
        }
    }

    /// Takes evidence from any source.
    pub fn handle_evidence(&mut self, evidence: ForkEvidence) -> Result<(), FinalityError> {
        self.check_log(evidence.get_log())?;
        if self.prover.knowledge.evidence.is_some() {
            return Ok(());
        }
        let culprits = evidence.verify(self.verifier.get_context(), &self.prover.validators)?;
        tracing::error!(log = %self.log, ?culprits, "validators certified two branches");
        self.effects.peer_messages.push((None, PeerMessage::Evidence(Box::new(evidence.clone()))));
        self.effects.gateway_messages.push(ToGateway::Evidence(Box::new(evidence.clone())));
        self.round = None;
        self.set_knowledge(RootKnowledge { evidence: Some(Arc::new(evidence)), ..self.prover.knowledge.clone() })
    }

    pub(super) fn send_receipt(&mut self, recipient: ValidatorId) {
        let receipt = self.receipt.clone().map(CheckpointCertificate::Receipt);
        self.effects.peer_messages.extend(receipt.map(|receipt| (Some(recipient), PeerMessage::Certificate(receipt))));
    }

    pub(super) fn compare_held_certificates(&mut self, view: &dyn LogView) -> Result<(), FinalityError> {
        if self.detector.is_empty() {
            return Ok(());
        }
        // A log that was fetched up to the root's anchor has no other certificate.
        let root_anchor =
            self.prover.log_state.certificate.as_ref().filter(|_| self.branch_status == BranchStatus::Matching);
        let anchor =
            self.anchors.list_certificates().next_back().or(root_anchor).cloned().map(CheckpointCertificate::Anchor);
        let certificates = anchor.into_iter().chain(self.receipt.clone().map(CheckpointCertificate::Receipt));
        let Some(local) = certificates.max_by_key(|certificate| certificate.get_checkpoint().size) else {
            return Ok(());
        };
        while let Some(comparison) = self.detector.compare_next(view, &local)? {
            match comparison {
                Comparison::Match(certificate) => self.add_matching_certificate(view, certificate)?,
                Comparison::Fork(evidence) => self.handle_evidence(*evidence)?,
            }
        }
        Ok(())
    }

    /// Decides the branch status once the local log is as long as the root's anchor.
    pub(super) fn compare_with_root(&mut self, view: &dyn LogView, now: MissionTime) -> Result<(), FinalityError> {
        let record = Arc::clone(&self.prover.record);
        if record.record.checkpoint.size > self.size {
            return Ok(());
        }
        if self.is_local_checkpoint(view, &record.record.checkpoint)? {
            self.branch_status = BranchStatus::Matching;
            self.adopt_matching_record(view, now, record)?;
            return self.compare_held_certificates(view);
        }
        self.branch_status = BranchStatus::Diverged;
        self.round = None;
        if let Some(certificate) = self.prover.log_state.certificate.clone() {
            self.detector.hold_certificate(CheckpointCertificate::Anchor(certificate));
        }
        self.compare_held_certificates(view)
    }

    /// Takes a verified head that this validator has missed. If the newest anchor is withheld, only such a head proves
    /// the commands below it.
    pub fn handle_older_head(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        head: &RootSnapshot,
    ) -> Result<(), FinalityError> {
        let Some(record) = head.prove_record(self.log) else { return Ok(()) };
        let checkpoint = record.record.checkpoint;
        let matching_size =
            self.prover.knowledge.matching_record.as_ref().map_or(0, |known| known.record.checkpoint.size);
        if (matching_size + 1..=self.size).contains(&checkpoint.size) && self.is_local_checkpoint(view, &checkpoint)? {
            self.adopt_matching_record(view, now, Arc::new(record))?;
        }
        Ok(())
    }

    fn adopt_matching_record(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        record: Arc<RecordProof>,
    ) -> Result<(), FinalityError> {
        let mut knowledge = self.prover.knowledge.clone();
        knowledge.matching_witnessed_anchor.take_if(|anchor| anchor.get_size() <= record.record.checkpoint.size);
        knowledge.matching_record = Some(record);
        self.set_knowledge(knowledge)?;
        self.release_commands(view, now)?;
        self.prove_gateway_entries(view)
    }
}
