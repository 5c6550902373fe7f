//! The transitions of the chain: new blocks, certificates, final heads and views. All inputs here are verified.

use super::{Replica, monitor::Monitor};
use crate::{Equivocation, Item, Parent, Position, SignedBlock, ViewCertificate, get_first_view, tree::Node};
use orbital_protocol::*;
use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

/// How many of the most recently active peers can each protect one branch from eviction.
const PROTECTED_PEER_COUNT: usize = 4;
/// Blocks beyond two windows plus this count trigger an eviction.
const SPARE_BLOCK_COUNT: u64 = 64;

impl Replica {
    /// Returns the certificates of the anchors, pending or in blocks, that final heads have overtaken, and that are not
    /// known to be of the final branch. Only a holder of the log can tell.
    pub fn take_pruned_certificates(&mut self) -> Vec<AnchorCertificate> {
        std::mem::take(&mut self.pool.pruned_certificates)
    }

    /// Lists the certificate of the last anchor on each branch that is pending or in a block. A later head may overtake it.
    pub fn list_branch_certificates(&self) -> impl Iterator<Item = &AnchorCertificate> {
        let parents = BTreeSet::from_iter(self.tree.list_nodes().map(|node| node.header.parent_hash));
        let leaves = self.tree.list_nodes().filter(move |node| !parents.contains(&node.id.hash));
        let logs = leaves.flat_map(|node| &node.state.chain.logs);
        let grown_logs = logs.filter(|(log, state)| state.get_size() > self.get_final_state().get_log_size(**log));
        self.pool.list_last_certificates().chain(grown_logs.filter_map(|(_, state)| state.certificate.as_ref()))
    }

    pub(super) fn insert_block(&mut self, signed: Arc<SignedBlock>, header: BlockHeader, state: RootState) {
        let node = Arc::new(Node { id: header.compute_id(), header, state, signed, arrival: self.now });
        self.detect_equivocation(&node);
        if self.tree.insert_node(Arc::clone(&node)) {
            self.pool.update_tip(&self.context, self.now, self.tree.get_tip());
        } else {
            self.select_tip(Vec::new());
        }
        // Nodes act on evidence, revocations, readmissions and rejoins before finality, and find them in the pool.
        for item in node.signed.block.items.iter().filter(|item| !matches!(item, Item::Anchor(_))) {
            self.pool.insert_item(&self.context, &self.tree, self.now, item, true);
        }
        // A satellite syncs its blocks when it signs. A gateway signs no vote, and its blocks may be the only copies.
        self.needs_sync |= self.config.node.is_center();
        self.needs_certificate_check = true;
        self.needs_base_check = true;
        self.revision += 1;
    }

    /// Bounds the tree. The chain of `newest_block` stays.
    pub(super) fn evict_blocks(&mut self, newest_block: Hash) {
        if self.tree.list_nodes().len() as u64 > 2 * self.get_block_window() + SPARE_BLOCK_COUNT {
            let mut sessions: Vec<_> = self.sessions.values().filter(|session| session.last_block.is_some()).collect();
            sessions.sort_by_key(|session| Reverse(session.last_activity));
            let branches = sessions.iter().take(PROTECTED_PEER_COUNT).filter_map(|session| session.last_block);
            let leaves: Vec<_> = self.list_essential_blocks().chain(branches).chain([newest_block]).collect();
            self.tree.retain_chains(leaves);
        }
    }

    /// Lists the blocks whose chains the voting rules depend on.
    pub(super) fn list_essential_blocks(&self) -> impl Iterator<Item = Hash> + use<> {
        let votes = Phase::ALL.map(|phase| self.vote_state.get_last_vote(phase));
        let certified = Phase::ALL.map(|phase| self.get_certified(phase));
        let locks = Vec::from_iter(self.vote_state.witness.locks.values().map(|lock| lock.get_block()));
        votes
            .into_iter()
            .chain([self.find_readmitted_base()])
            .flatten()
            .chain(certified)
            .chain(locks)
            .map(|block| block.hash)
    }

    pub(super) fn form_certificates(&mut self) {
        if !std::mem::take(&mut self.needs_certificate_check) {
            return;
        }
        for phase in [Phase::Commit, Phase::Prepare, Phase::Witness] {
            let certified = self.get_certified(phase).into();
            if let Some(certificate) =
                self.get_votes(phase).build_certificate(&self.context, &self.tree, phase, certified)
            {
                self.apply_certificate(Arc::new(certificate));
            }
        }
    }

    /// Applies a certificate for a block of the tree that is higher than the known one of its phase.
    pub(super) fn apply_certificate(&mut self, certificate: Arc<QuorumCertificate>) {
        let block = certificate.compute_block_id();
        let Some(node) = self.tree.get_node(&block.hash) else { return };
        let known = self.get_certified(certificate.phase);
        assert!(
            Position::from(node.id) > known.into(),
            "a certificate for {block:?} must not replace that for {known:?}"
        );
        self.needs_base_check = true;
        if certificate.phase == Phase::Prepare {
            self.prepare_certificate = Some((block, certificate));
            if !self.tree.is_on_tip_chain(&block) {
                self.select_tip(Vec::new());
            }
            self.revision += 1;
            return;
        }
        let head =
            CertifiedHeader { header: node.header.clone(), certificate: Some(Arc::unwrap_or_clone(certificate)) };
        if head.is_witnessed() {
            // The gate obeys a witnessed revocation, also after a restart.
            let known_state = self.get_witnessed_block().map_or(self.get_final_state(), |known| &known.state);
            self.needs_sync |= self.config.node.is_center() || node.state.registry != known_state.registry;
            self.witnessed = Some((block, Arc::new(WitnessedBlock { head, state: node.state.clone() })));
            self.revision += 1;
            return;
        }
        self.apply_head(Arc::new(self.tree.create_snapshot(head, node)));
    }

    /// Makes `snapshot`, which is later than the final head, the final head.
    pub(super) fn apply_head(&mut self, snapshot: Arc<RootSnapshot>) {
        let previous_epoch = self.get_epoch();
        let previous_registry = self.get_final_state().registry.get_hash();
        let head = Parent::from_snapshot(&snapshot).id;
        if (head.committee_epoch, head.view) > (previous_epoch, self.view) {
            self.vote_state.witness.store_cosigned_anchors(&self.tree, self.view);
        }
        self.pool.pruned_certificates.extend(self.tree.list_overtaken_certificates(&snapshot.state));
        let dropped_blocks = self.tree.advance_root(snapshot);
        tracing::debug!(node = %self.config.node, height = head.height, view = %head.view, "finalized a root block");
        self.prepare_certificate.take_if(|(block, _)| !self.tree.contains_block(block) || *block < head);
        self.witnessed.take_if(|(block, _)| !self.tree.contains_block(block));
        self.vote_state.witness.prune_marks(self.tree.get_root());
        self.lock_reports.retain(|_, signed| !signed.report.is_obsolete(self.tree.get_root(), self.view));
        if head.committee_epoch != previous_epoch {
            self.lock_reports.clear();
            self.votes = Default::default();
            self.complaints.clear();
            self.pool.readiness = Default::default();
            let root = self.tree.get_root();
            let view = if root.is_epoch_base() { get_first_view(&root.state.registry) } else { head.view };
            self.reset_view(view, None);
            self.monitor = None;
        } else if head.view > self.view {
            self.enter_view(head.view, None);
        }
        if self.get_final_state().registry.get_hash() != previous_registry {
            // A retired satellite signs none later, since no peer would reveal a rollback of its disk.
            self.sign_denials();
            self.apply_registry();
        }
        self.pool.prune_items(&self.context, &self.tree.get_snapshot().state);
        self.select_tip(dropped_blocks);
        self.retry_early_items();
        self.prune_denials();
        if let Some(monitor) = &mut self.monitor {
            monitor.record_final_block(self.now, head.height);
        }
        self.needs_sync = true;
        self.revision += 1;
    }

    pub(super) fn enter_view(&mut self, view: View, certificate: Option<Arc<ViewCertificate>>) {
        assert!(view > self.view, "view {view} must be later than the current view {}", self.view);
        tracing::info!(node = %self.config.node, %view, "entered a root view");
        if let Some(monitor) = &mut self.monitor {
            monitor.record_view_change(self.now, self.view);
        }
        self.view_change_count += 1;
        self.vote_state.witness.store_cosigned_anchors(&self.tree, self.view);
        self.reset_view(view, certificate);
        self.select_tip(Vec::new());
    }

    /// Recomputes what depends on the final registry and the plan.
    pub(super) fn apply_registry(&mut self) {
        let registry = &self.tree.get_snapshot().state.registry;
        self.signer = self.find_signer(registry).or_else(|| self.find_candidate_signer());
        match &mut self.monitor {
            Some(monitor) => monitor.update_plan(&self.config, registry),
            None if self.config.node.is_satellite() => {
                self.monitor = Some(Monitor::new(self.now, &self.config, registry))
            }
            None => {}
        }
        if let (Some(monitor), Some(plan)) = (&mut self.monitor, &self.changed_plan) {
            monitor.deadlines.set_changed_plan(plan, registry);
        }
    }

    /// Replaces [`crate::ReplicaConfig::signers`]. They must still hold each key that the node signs with now.
    pub fn set_signers(&mut self, signers: Vec<Arc<dyn Signer>>) {
        self.config.signers = signers;
    }

    /// Returns the signer whose keys `registry` names for this node.
    pub fn find_signer(&self, registry: &Registry) -> Option<Arc<dyn Signer>> {
        self.find_key_signer(registry.get_node_keys(self.config.node)?)
    }

    pub(super) fn find_key_signer(&self, keys: &NodeKeys) -> Option<Arc<dyn Signer>> {
        self.config.signers.iter().find(|signer| signer.get_node_keys() == *keys).cloned()
    }

    /// Chooses the tip again, and returns the items of abandoned blocks to the pool.
    pub(super) fn select_tip(&mut self, mut dropped_blocks: Vec<Arc<Node>>) {
        let tip = self.choose_tip();
        dropped_blocks.extend(self.tree.set_tip(&tip));
        self.pool.update_tip(&self.context, self.now, self.tree.get_tip());
        for item in dropped_blocks.iter().flat_map(|node| &node.signed.block.items) {
            self.pool.insert_item(&self.context, &self.tree, self.now, item, true);
        }
    }

    pub(super) fn record_equivocation(&mut self, equivocation: Arc<Equivocation>) {
        tracing::warn!(node = %self.config.node, view = %self.view, "the root proposer equivocated");
        self.equivocation = Some(equivocation);
        self.monitor.iter_mut().for_each(|monitor| monitor.request_check(self.now));
        self.revision += 1;
    }

    fn reset_view(&mut self, view: View, certificate: Option<Arc<ViewCertificate>>) {
        self.view = view;
        self.view_certificate = certificate;
        self.reports.clear();
        self.equivocation = None;
        self.complaints.retain(|complaint, _| complaint.is_reachable_from(view));
        self.heartbeats.retain_relevant(&self.tree.get_tip().state.registry, view);
        self.schedule.record_view_change(self.now);
        self.needs_sync = true;
        self.revision += 1;
    }

    fn detect_equivocation(&mut self, node: &Node) {
        if self.equivocation.is_some()
            || node.id.view != self.view
            || node.header.parent_hash == self.tree.get_tip().id.hash
        {
            return;
        }
        let Some(rival) = self.tree.list_nodes().find(|other| Position::from(other.id) == node.id.into()) else {
            return;
        };
        let blocks = [&**rival, node].map(|node| (node.id, node.signed.authorization.clone()));
        self.record_equivocation(Arc::new(Equivocation { blocks }));
    }
}
