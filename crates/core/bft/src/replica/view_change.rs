//! Complaints, view entry and the start of voting in a view.

use super::{Replica, ViewState};
use crate::{Payload, Record, ReportKind, Statement, ViewCertificate};

impl<P: Payload> Replica<P> {
    pub(super) fn create_complaint_statement(&self) -> Statement {
        Statement::Complaint { instance: self.config.instance, next_view: self.get_view().saturating_add(1) }
    }

    fn is_leader_disconnected(&self) -> bool {
        self.get_leader().is_some_and(|leader| self.peers[usize::from(leader)].is_disconnected)
    }

    fn has_reason_to_complain(&self) -> bool {
        let Some(leader) = self.get_leader() else { return true };
        let complaint_count = self.iterate_peers().filter(|(_, peer)| peer.complaint.is_some()).count();
        // Closed connections replace leaders without a timeout, so one-way links could otherwise spin the view.
        let trusts_connections = self.failed_view_count < 2 * u32::from(self.config.member_count);
        // A replica that is behind knows that the leader has made progress.
        self.pacemaker.is_leader_suspect(self.now) && !self.is_behind()
            || self.is_leader_disconnected() && trusts_connections
            || self.view_state.has_leader_equivocated
            || self.view_state.is_leader_slow
            || self.peers[usize::from(leader)].complaint.is_some()
            || self.may_have_voted_in_view()
            || complaint_count > self.config.get_fault_count()
    }

    /// Announces or withdraws the complaint. Withdrawal keeps unrelated delays from adding up to a view change.
    pub(super) fn update_complaint(&mut self) -> bool {
        let complains = !self.recovery.is_collecting() && self.is_view_durable() && self.has_reason_to_complain();
        // Without a minimum duration, echoes of a complaint and of its withdrawal chase each other and multiply.
        let is_held = self.view_state.complaint.is_some() && self.now < self.view_state.complaint_held_until;
        if is_held || complains == self.view_state.complaint.is_some() {
            return false;
        }
        self.view_state.complaint_held_until = self.now + self.get_reply_interval();
        self.view_state.complaint = complains.then(|| self.keys.0.sign_statement(&self.create_complaint_statement()));
        self.broadcast_report(ReportKind::Update);
        true
    }

    /// Enters the next view if a quorum complains.
    pub(super) fn change_view(&mut self) -> bool {
        let Some(own_complaint) = self.view_state.complaint else { return false };
        if !self.has_quorum(|peer| peer.complaint.is_some()) {
            return false;
        }
        let peer_complaints = self.iterate_peers().filter_map(|(member, peer)| Some((member, peer.complaint?)));
        let mut signatures: Vec<_> = peer_complaints.chain([(self.config.own_index, own_complaint)]).collect();
        signatures.sort_unstable();
        self.enter_view(ViewCertificate { view: self.get_view() + 1, signatures });
        true
    }

    /// Enters the view of a verified certificate. The report follows when the view is durable.
    pub(super) fn enter_view(&mut self, certificate: ViewCertificate) {
        assert!(
            certificate.view > self.get_view(),
            "view {} does not follow view {}",
            certificate.view,
            self.get_view()
        );
        let was_leader_absent = self.get_leader().is_none() || self.is_leader_disconnected();
        self.pacemaker.handle_view_entry(self.now, !was_leader_absent && !self.recovery.is_incomplete());
        self.failed_view_count = self.failed_view_count.saturating_add(1);
        self.safety.view = certificate.clone();
        // The old view's proposals stay for one more view, because another replica may have locked them.
        let old_proposals = std::mem::take::<ViewState>(&mut self.view_state).proposals.into_values();
        self.store.prune_blocks(old_proposals.chain([self.safety.lock.vote.block]));
        for peer in &mut self.peers {
            peer.complaint = None;
            peer.reported_rank = None;
        }
        self.persist_record(&[], Record::View(certificate));
        self.probe_leader();
    }

    /// Expects a sign of life from the leader within the timeout, and asks for one after half of it.
    pub(super) fn probe_leader(&mut self) {
        if self.get_leader().is_some() && !self.is_leader() {
            self.pacemaker.start_probe(self.now);
        }
    }

    /// Starts voting once a quorum has reported in this view.
    ///
    /// The leader and a recovering replica count a report only once their own lock is as high as the reported one.
    /// That needs its blocks, so a certificate whose blocks nobody supplies cannot block the view.
    pub(super) fn activate_view(&mut self) -> bool {
        let is_excluded = self.recovery.is_collecting() || self.may_have_voted_in_view() || self.get_leader().is_none();
        if self.view_state.is_active || is_excluded || !self.is_view_durable() {
            return false;
        }
        let needs_locks = self.is_leader() || self.recovery.is_incomplete();
        let own_rank = self.get_durable_lock().get_rank();
        let is_counted = |rank: Option<(u64, u64)>| rank.is_some_and(|rank| !needs_locks || rank <= own_rank);
        // An unheard replica with a higher lock would refuse the proposals, so the leader waits briefly for all.
        let awaits_reports = self.is_leader()
            && self.now < self.pacemaker.get_report_deadline()
            && self.iterate_peers().any(|(_, peer)| !peer.is_disconnected && !is_counted(peer.reported_rank));
        if awaits_reports || !self.has_quorum(|peer| is_counted(peer.reported_rank)) {
            return false;
        }
        self.view_state.is_active = true;
        self.recovery.complete_recovery();
        true
    }
}
