//! Connects a satellite's own [`OutcomeChain`] to its courier.

use super::chain::{ChainConfig, OutcomeChain, OutcomeChainState};
use super::outcome_store::StoreId;
use super::report::{Report, ReportProof, get_required_center_count};
use super::report_store::HeldReport;
use super::{Courier, FORWARDING_PERIOD_MS};
use crate::{HOUR_MS, gate::get_command};
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A crosslink, which may be permanent, takes the outcomes of timed sequences at most this often.
const CROSSLINK_BATCH_DELAY_MS: u64 = HOUR_MS;

impl Courier {
    /// A satellite must call this once, before the other methods of the chain.
    pub fn start_chain(&mut self, now: MissionTime, config: ChainConfig, state: Arc<OutcomeChainState>) {
        let context = self.config.verifier.get_context().clone();
        self.outcomes.chain = Some(OutcomeChain::new(now, self.config.node, context, config, state));
        self.renew_unproven_links(now);
    }

    /// Returns whether the chain can keep the outcomes of the held command or cancellation `command`. If not, the gate must not admit it yet.
    pub fn has_chain_capacity(&mut self, command: &CommandId) -> bool {
        let share = self.get_command_share(command);
        let held = self.bundles.find_bundle(*command);
        let is_recovery = held.is_some_and(|held| self.root.registry.is_recovery_order(held.get_order()));
        let is_decision = held.is_some_and(|held| held.get_order().is_decision());
        let chain = self.get_chain_mut();
        match (is_recovery, is_decision) {
            (true, _) => chain.has_recovery_capacity(share),
            (false, true) => chain.has_decision_capacity(share),
            (false, false) => chain.has_capacity(share),
        }
    }

    /// Keeps a copy of `bundle`, which the gate has admitted, for the first outcome of its command.
    pub fn record_admission(&mut self, bundle: &CommandBundle) {
        let copy = CommandCopy::from_bundle(bundle).expect("an admitted bundle holds a command");
        let command = copy.command.order.compute_id();
        let share = self.get_command_share(&command);
        self.get_chain_mut().admit_command(command, share, copy);
    }

    /// Adds the proof of `next_signer` to the outcome of `command`, which must follow.
    pub fn record_next_key(&mut self, command: CommandId, next_signer: &dyn Signer) {
        let proof = KeyProof::create(self.config.verifier.get_context(), command, next_signer);
        self.get_chain_mut().next_key = Some((command, proof));
    }

    pub fn record_outcome(&mut self, now: MissionTime, outcome: Outcome) {
        let share = (self.find_command_share(&outcome.command))
            .or_else(|| self.cancellations.list_for_command(outcome.command).next().map(|held| held.get_share()));
        let held = self.bundles.find_bundle(outcome.command);
        let is_batchable = held.is_some_and(|held| get_command(&held.bundle).sequence.is_some());
        self.outcomes.has_untimed_outcome |= held.is_some_and(|held| held.get_order().execute_at.is_none());
        self.get_chain_mut().queue_outcome(now, outcome, share, is_batchable);
    }

    /// Returns whether the recorded outcomes, which are durable all the same, should wait for further ones of their sequences.
    /// They do until a pass can take them. `is_gate_busy`: the next outcome follows at once.
    pub fn has_open_batch(&self, gate_time: MissionTime, is_gate_busy: bool) -> bool {
        self.outcomes.chain.as_ref().and_then(OutcomeChain::find_open_batch_time).is_some_and(|oldest_time| {
            let is_overdue =
                self.outcomes.has_untimed_outcome || gate_time.0.abs_diff(oldest_time.0) >= CROSSLINK_BATCH_DELAY_MS;
            is_gate_busy || !self.sessions.keys().any(|peer| peer.is_center() || is_overdue)
        })
    }

    /// Signs what has been recorded. `incarnation` is absent while the satellite rejoins. The caller must make the result
    /// of [`Self::take_chain_state`] durable before any later message leaves.
    pub fn sign_links(&mut self, now: MissionTime, signer: &Arc<dyn Signer>, incarnation: Option<u32>) {
        let (replaced_keys, mut reports): (BTreeSet<_>, Vec<_>) =
            self.get_chain_mut().set_signer(signer).into_iter().unzip();
        if !replaced_keys.is_empty() {
            let store = self.outcomes.reports.entry(StoreId::for_last_key(self.config.node)).or_default();
            store.remove_reports(|held| replaced_keys.contains(&held.key));
        }
        reports.extend(self.get_chain_mut().sign_links(now, incarnation));
        self.outcomes.has_untimed_outcome = false;
        for report in reports {
            self.store_own_link(now, report);
        }
    }

    /// Returns whether the chain has begun. That of a wiped satellite begins only once it has rejoined.
    pub fn has_chain_tip(&self) -> bool {
        self.outcomes.chain.as_ref().is_some_and(OutcomeChain::has_tip)
    }

    pub fn is_chain_dirty(&self) -> bool {
        self.outcomes.chain.as_ref().is_some_and(OutcomeChain::is_dirty)
    }

    pub fn take_chain_state(&mut self) -> Arc<OutcomeChainState> {
        self.get_chain_mut().take_state()
    }

    /// `proof` must be verified.
    pub(super) fn record_own_finality(&mut self, proof: &ReportProof) {
        let required_center_count = get_required_center_count(&self.root.registry);
        let chain = self.get_chain_mut();
        let released_keys = chain.record_finality(proof.inclusion.key, proof.get_center(), required_center_count);
        let store = self.outcomes.reports.entry(StoreId::for_last_key(self.config.node)).or_default();
        for key in released_keys {
            if let Some(held) = store.get_report_mut(key) {
                held.is_settled = true;
                self.is_dirty = true;
            }
        }
    }

    /// Makes every link that the chain keeps circulate for a full period, whatever the store has dropped.
    pub(super) fn renew_unproven_links(&mut self, now: MissionTime) {
        let Some(chain) = &self.outcomes.chain else { return };
        let store = self.outcomes.reports.entry(StoreId::for_last_key(self.config.node)).or_default();
        let mut missing_reports = Vec::new();
        for unproven in chain.list_unproven_links() {
            match store.get_report_mut(unproven.key).filter(|held| !held.is_settled) {
                Some(held) => held.forward_until = now.add_ms(FORWARDING_PERIOD_MS),
                None => missing_reports.push(unproven.report.clone()),
            }
        }
        for report in missing_reports {
            self.store_own_link(now, report);
        }
    }

    fn store_own_link(&mut self, now: MissionTime, report: Arc<Report>) {
        let held = HeldReport::new(now, report, FORWARDING_PERIOD_MS);
        self.store_report(now, StoreId::for_last_key(self.config.node), held);
    }

    fn get_chain_mut(&mut self) -> &mut OutcomeChain {
        self.outcomes.chain.as_mut().expect("start_chain precedes every other use of the chain")
    }
}
