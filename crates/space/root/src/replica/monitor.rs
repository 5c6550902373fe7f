//! Decides when a satellite complains, and toward which views.

use super::{Replica, probe::RESPONSE_TIMEOUT_MS};
use crate::{
    Complaint, HOUR_MS, Proposer, ReplicaConfig, ViewCertificate,
    deadline::{Deadlines, Expectation},
    proposer::{MAX_RANK_STEP, has_sequencer},
};
use orbital_protocol::*;
use std::sync::Arc;

/// A gateway's summary causes a check, so the next one comes exactly when the proposer's response is due.
const CHECK_INTERVAL_MS: u64 = RESPONSE_TIMEOUT_MS;
/// How many periods a complaint is relayed for: four days, in which a quorum of them must meet.
const COMPLAINT_LIFETIME_PERIODS: u64 = 24;
/// Honest satellites sign one period ahead, and one more allows for clock skew.
const COMPLAINT_LEAD_PERIODS: u64 = 2;
/// A view that has finalized blocks for this long resets the growth of the deadlines.
const SUSTAINED_PROGRESS_MS: u64 = 6 * HOUR_MS;
/// After this many failed views in a row a satellite no longer skips proposers, in case it misjudges them.
const MAX_SKIPPING_VIEW_COUNT: usize = 2;
/// How long a single proposer must have finalized blocks before the return to the sequencer. It doubles with each
/// failed term.
const RETURN_DELAY_MS: u64 = HOUR_MS;
/// A term fails if its sequencer lasts less than this.
const STABLE_TERM_MS: u64 = 72 * HOUR_MS;
const MAX_FAILED_TERM_COUNT: u32 = 10;
/// The most that the proposer's slowdown excuses, since a proposer can fill the window on purpose.
const MAX_SLOWDOWN_ALLOWANCE_MS: u64 = 6 * HOUR_MS;

/// A satellite's memory of how the views have gone. A restart resets it, which only delays complaints.
#[derive(Clone)]
pub(super) struct Monitor {
    pub is_complaining: bool,
    pub deadlines: Deadlines,
    next_check: MissionTime,
    view_start: MissionTime,
    last_final: MissionTime,
    /// The first height at which the view's chain held every item that was pending on entry.
    backlog_height: Option<u64>,
    /// When that height became final. A proposer that finalizes only empty blocks never gets this far.
    first_final: Option<MissionTime>,
    failed_view_count: usize,
    failed_term_count: u32,
}

impl Monitor {
    pub fn new(now: MissionTime, config: &ReplicaConfig, registry: &Registry) -> Self {
        Self {
            is_complaining: false,
            deadlines: create_deadlines(config, registry),
            next_check: now,
            view_start: now,
            last_final: now,
            backlog_height: None,
            first_final: None,
            failed_view_count: 0,
            failed_term_count: 0,
        }
    }

    pub fn update_plan(&mut self, config: &ReplicaConfig, registry: &Registry) {
        self.deadlines = create_deadlines(config, registry);
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.next_check
    }

    pub fn request_check(&mut self, now: MissionTime) {
        self.next_check = now;
    }

    pub fn record_final_block(&mut self, now: MissionTime, height: u64) {
        self.last_final = now;
        if self.backlog_height.is_some_and(|backlog_height| height >= backlog_height)
            && now.get_ms_since(*self.first_final.get_or_insert(now)) >= SUSTAINED_PROGRESS_MS
        {
            self.failed_view_count = 0;
        }
    }

    pub fn record_view_change(&mut self, now: MissionTime, previous_view: View) {
        if previous_view.rank == 0 {
            let has_failed = now.get_ms_since(self.view_start) < STABLE_TERM_MS;
            self.failed_term_count =
                if has_failed { (self.failed_term_count + 1).min(MAX_FAILED_TERM_COUNT) } else { 0 };
        }
        self.failed_view_count += 1;
        self.view_start = now;
        self.backlog_height = None;
        self.first_final = None;
        self.is_complaining = false;
        self.deadlines.clear_timers();
    }

    pub fn clamp_times(&mut self, now: MissionTime) {
        let times = [&mut self.view_start, &mut self.last_final].into_iter().chain(&mut self.first_final);
        times.for_each(|time| *time = now.min(*time));
        self.next_check = self.next_check.min(now.add_ms(CHECK_INTERVAL_MS));
    }
}

fn create_deadlines(config: &ReplicaConfig, registry: &Registry) -> Deadlines {
    Deadlines::new(config.node, &config.plan, registry, config.tuning.fixed_timeout_ms)
}

impl Replica {
    pub(super) fn is_complaint_current(&self, complaint: &Complaint) -> bool {
        let period = Complaint::compute_period(self.now);
        let periods = period.saturating_sub(COMPLAINT_LIFETIME_PERIODS)..=period + COMPLAINT_LEAD_PERIODS;
        complaint.is_reachable_from(self.view) && periods.contains(&complaint.period)
    }

    pub(super) fn expire_complaints(&mut self) {
        let oldest_period = Complaint::compute_period(self.now).saturating_sub(COMPLAINT_LIFETIME_PERIODS);
        self.complaints.retain(|complaint, _| complaint.period >= oldest_period);
    }

    /// Adds verified signatures, and enters the target view if they complete a quorum.
    pub(super) fn insert_complaints(
        &mut self,
        complaint: Complaint,
        signatures: impl IntoIterator<Item = (NodeId, BlsSignature)>,
    ) {
        self.expire_complaints();
        let known = self.complaints.entry(complaint).or_default();
        known.extend(signatures);
        self.revision += 1;
        let committee = &self.tree.get_snapshot().state.registry.committee;
        if known.len() >= committee.get_quorum_size()
            && let Some(certificate) = ViewCertificate::aggregate(&self.context, committee, complaint, known)
        {
            self.enter_view(complaint.target, Some(Arc::new(certificate)));
        }
    }

    pub(super) fn check_deadlines(&mut self) {
        let Some(mut monitor) = self.monitor.take_if(|monitor| monitor.next_check <= self.now) else { return };
        monitor.next_check = self.now.add_ms(CHECK_INTERVAL_MS);
        if !self.is_view_empty() && self.pool.find_oldest_arrival().is_none_or(|arrival| arrival > monitor.view_start) {
            monitor.backlog_height.get_or_insert(self.tree.get_tip().id.height);
        }
        let signer = self.get_complaint_signer();
        let targets = if signer.is_some() { self.list_targets(&mut monitor) } else { Vec::new() };
        monitor.is_complaining = !targets.is_empty();
        self.monitor = Some(monitor);
        let Some(signer) = signer else { return };
        // Signing the next period too lets complaints match across the boundary between two periods.
        let period = Complaint::compute_period(self.now);
        for (&target, period) in targets.iter().rev().flat_map(|target| [(target, period), (target, period + 1)]) {
            let complaint = Complaint { committee_epoch: self.get_epoch(), target, period };
            let is_signed = self.complaints.get(&complaint).is_some_and(|known| known.contains_key(&self.config.node));
            if !is_signed && self.is_complaint_current(&complaint) {
                self.insert_complaints(complaint, [(self.config.node, self.context.sign_bls(&*signer, &complaint))]);
            }
        }
    }

    /// Lists the views to complain toward, in ascending order.
    fn list_targets(&self, monitor: &mut Monitor) -> Vec<View> {
        let mut targets = Vec::new();
        let next_term = View { term: self.view.term.saturating_add(1), rank: 0 };
        if self.has_view_failed(monitor) {
            let registry = self.get_proposer_registry();
            for rank in (self.view.rank..=u16::MAX).skip(1).take(MAX_RANK_STEP.into()) {
                let target = View { rank, ..self.view };
                targets.push(target);
                if monitor.failed_view_count >= MAX_SKIPPING_VIEW_COUNT
                    || !self.is_silent(monitor, Proposer::select(registry, target))
                {
                    break;
                }
            }
        }
        if self.is_sequencer_back(monitor) {
            targets.push(next_term);
        }
        targets
    }

    fn has_view_failed(&self, monitor: &mut Monitor) -> bool {
        let proposer = self.get_proposer();
        // Across a partition of the WAN, gateways report a live gateway as silent, so their reports end only the
        // sequencer's view.
        let is_silent = match proposer {
            Proposer::Sequencer => self.is_silent(monitor, proposer),
            Proposer::Node(_) => self.is_heartbeat_overdue(monitor, proposer),
        };
        if is_silent
            || self.equivocation.is_some()
            || self.is_view_ended_by_readmission()
            || self.is_view_refused()
            || self.is_proposer_slow(monitor.view_start)
        {
            return true;
        }
        let tip = self.tree.get_tip();
        let add_allowance = |(center, start): (Option<NodeId>, MissionTime)| {
            let center_interval_ms = center.map_or(0, |center| self.get_center_interval_ms(center));
            start.add_ms(self.get_block_interval_ms().max(center_interval_ms).min(MAX_SLOWDOWN_ALLOWANCE_MS))
        };
        let oldest_item = self.pool.list_waits().map(add_allowance).min();
        let block_wait = match oldest_item {
            _ if self.needs_reports() => Some((Expectation::JustifiedBlock, monitor.view_start)),
            _ if self.is_view_empty() => Some((Expectation::Inclusion, monitor.view_start)),
            _ if tip.changes_committee() => None,
            oldest_item => oldest_item.map(|start| (Expectation::Inclusion, start)),
        };
        // If the proposer missed the highest certificate or a checkpoint lock, the locked satellites refuse the view's chain.
        let locks = [self.get_certified(Phase::Prepare), self.get_view_base()];
        let has_hidden_lock =
            locks.iter().any(|lock| !self.tree.is_on_tip_chain(lock)) || self.find_refused_block().is_some();
        let expectation = if has_hidden_lock { Expectation::JustifiedBlock } else { Expectation::Finality };
        // The clock can have stepped back over a block's arrival.
        let get_start = |arrival| if arrival > self.now { monitor.last_final } else { monitor.last_final.max(arrival) };
        let finality_wait = self.tree.get_tip_chain().first().map(|node| (expectation, get_start(node.arrival)));
        block_wait
            .into_iter()
            .chain(finality_wait)
            .any(|(expectation, start)| self.is_overdue(monitor, expectation, proposer, start))
    }

    fn is_silent(&self, monitor: &mut Monitor, proposer: Proposer) -> bool {
        self.heartbeats.is_reported_silent(&self.tree.get_tip().state.registry, proposer)
            || self.is_heartbeat_overdue(monitor, proposer)
    }

    fn is_heartbeat_overdue(&self, monitor: &mut Monitor, proposer: Proposer) -> bool {
        let last_heard = self.heartbeats.get_arrival(proposer).unwrap_or_default();
        proposer != Proposer::Node(self.config.node)
            && self.is_overdue(monitor, Expectation::Heartbeat, proposer, last_heard)
    }

    fn is_sequencer_back(&self, monitor: &mut Monitor) -> bool {
        let delay_ms = RETURN_DELAY_MS << monitor.failed_term_count;
        self.view.rank > 0
            && has_sequencer(&self.get_final_state().registry)
            && monitor.first_final.is_some_and(|time| self.now.get_ms_since(time) >= delay_ms)
            && self.heartbeats.get_time(Proposer::Sequencer).is_some_and(|time| time > monitor.view_start)
            && !self.is_silent(monitor, Proposer::Sequencer)
    }

    /// Every wait restarts on view entry.
    fn is_overdue(
        &self,
        monitor: &mut Monitor,
        expectation: Expectation,
        proposer: Proposer,
        start: MissionTime,
    ) -> bool {
        let registry = &self.get_final_state().registry;
        let start = start.max(monitor.view_start);
        monitor.deadlines.is_expired(self.now, registry, (expectation, proposer), start, monitor.failed_view_count)
    }
}
