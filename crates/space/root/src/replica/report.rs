//! Signs, keeps and relays the reports of checkpoint locks.

use super::{Replica, Verdict, receive::Outcome};
use crate::{CheckpointLock, LockReport, Message, ReportVersion, SignedLockReport, summary::Knowledge};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    pub(super) fn sign_lock_report(&mut self) {
        let version = ReportVersion { view: self.view, has_equivocation: self.equivocation.is_some() };
        if !self.has_witness_votes() || !self.is_report_new(self.config.node, version) || !self.is_lock_report_due() {
            return;
        }
        let Some(signer) = self.get_voting_signer() else { return };
        let is_active = |lock: &&CheckpointLock| self.get_final_state().get_active_validators(lock.get_log()).is_some();
        let mut locks = self.vote_state.witness.locks.clone();
        if self.vote_state.is_readmitted {
            // The readmission itself names the other adopted locks.
            let unknown_locks = self.adopted_locks.iter().filter(|lock| lock.get_certificate().is_none());
            locks.extend(unknown_locks.map(|lock| (lock.get_log(), lock.clone())));
        }
        let locks = locks.values().filter(is_active).filter_map(|lock| self.select_reported_lock(lock)).collect();
        let report = LockReport { committee_epoch: self.get_epoch(), version, locks };
        let signature = self.context.sign_ed25519(&*signer, &report);
        self.insert_lock_report(Arc::new(SignedLockReport { report, signer: self.config.node, signature }));
    }

    /// A report has one lock per log, so of the substitutes for `stored` it names one that the tip's claims omit.
    fn select_reported_lock(&self, stored: &CheckpointLock) -> Option<CheckpointLock> {
        let Some(substitutes) = self.find_substitute_locks(stored) else { return Some(stored.clone()) };
        let claims = self.tree.get_tip().state.chain.logs[&stored.get_log()].dispute.get_claims();
        let is_claimed =
            |lock: &CheckpointLock| claims.iter().any(|claim| lock.has_checkpoint(&claim.statement.checkpoint));
        substitutes.iter().find(|lock| !is_claimed(lock)).cloned()
    }

    pub(super) fn receive_lock_report(&mut self, signed: &Arc<SignedLockReport>) -> Outcome {
        let report = &signed.report;
        if let Err(verdict) = self.check_epoch(report.committee_epoch) {
            return Ok(verdict);
        }
        if !self.has_witness_votes()
            || !self.is_report_new(signed.signer, report.version)
            || report.is_obsolete(self.tree.get_root(), self.view)
        {
            return Ok(Verdict::Ignored);
        }
        let registry = &self.get_final_state().registry;
        let validator_sets: Option<Vec<_>> =
            report.locks.iter().map(|lock| registry.get_validators(lock.get_log())).collect();
        let Some(validator_sets) = validator_sets else { return Ok(Verdict::Deferred) };
        if report.version.view > self.view {
            return Ok(Verdict::Deferred);
        }
        report.check_structure()?;
        registry.committee.verify_member_signature(&self.context, signed.signer, report, &signed.signature)?;
        for (lock, validators) in report.locks.iter().zip(validator_sets) {
            if let Some(certificate) = lock.get_certificate().filter(|certificate| !self.pool.is_verified(certificate))
            {
                certificate.verify(&self.context, validators)?;
            }
        }
        self.insert_lock_report(Arc::clone(signed));
        Ok(Verdict::Accepted)
    }

    pub(super) fn select_lock_report(&self, peer: &Knowledge) -> Option<Message> {
        let mut reports = self.lock_reports.values();
        let signed = reports.find(|signed| peer.report_versions.get(&signed.signer) < Some(&signed.report.version))?;
        Some(Message::LockReport(Arc::clone(signed)))
    }

    /// Returns whether so many satellites refuse a block of the tip's chain that it cannot be certified.
    pub(super) fn is_view_refused(&self) -> bool {
        let check = self.create_tip_check();
        let overriding_base = self.find_overriding_base_of_tip();
        let is_refusing = |lock| {
            let check = check.apply_override(lock, overriding_base);
            check.may_be_binding(lock) && check.find_refused_block(lock).is_some()
        };
        let refusal_count = self.list_view_reports().filter(|report| report.locks.iter().any(is_refusing)).count();
        refusal_count > self.get_committee().get_byzantine_count()
    }

    /// A satellite with an unknown lock on `log` refuses every resolution. Once one has reported, a resolution waits
    /// until a quorum of others has reported in this view, so that it does not make one view after the other fail.
    pub(super) fn has_quorum_for_resolution(&self, log: LogId) -> bool {
        let supporters = self.list_view_reports().filter(|report| !report.has_unknown_lock(log));
        let has_unknown_lock = self.lock_reports.values().any(|signed| signed.report.has_unknown_lock(log));
        !has_unknown_lock || supporters.count() >= self.get_committee().get_quorum_size()
    }

    fn list_view_reports(&self) -> impl Iterator<Item = &LockReport> {
        self.lock_reports.values().map(|signed| &signed.report).filter(|report| report.version.view == self.view)
    }

    fn is_report_new(&self, signer: NodeId, version: ReportVersion) -> bool {
        self.lock_reports.get(&signer).is_none_or(|known| known.report.version < version)
    }

    /// Usually the last witness vote and its block, which relays carry with the tip's chain, reveal every lock. In a
    /// dispute all satellites report: the claims may omit a lock, and [`Self::has_quorum_for_resolution`] counts reports.
    fn is_lock_report_due(&self) -> bool {
        // The rejoin can add unknown locks, and no second report could reveal them in this view.
        if self.vote_state.is_readmitted {
            return self.find_refused_block().is_some();
        }
        let is_off_chain = |block| self.tree.contains_block(&block) && !self.tree.is_on_tip_chain(&block);
        self.equivocation.is_some()
            || self.vote_state.witness.last_vote.is_some_and(is_off_chain)
            || self.tree.get_tip().state.list_active_disputes().next().is_some()
            || self.find_refused_block().is_some()
    }

    fn insert_lock_report(&mut self, signed: Arc<SignedLockReport>) {
        self.lock_reports.insert(signed.signer, signed);
        self.needs_base_check = true;
        self.revision += 1;
    }
}
