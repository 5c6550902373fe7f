//! A satellite's own outcome chain: it numbers and signs events, and keeps each link until that is proven root-final.
//!
//! No clock and no bound removes a link. Memory is bounded because a full share admits no further command.

use super::bundles::Priority;
use super::report::{Report, ReportKey};
use super::shares::{Share, ShareUsage};
use crate::HOUR_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// For commands, and as much again for cancellations, which can exceed their share and must not keep out any command.
pub const MAX_CHAIN_BYTES: usize = 8 << 20;
/// Only root finality frees capacity, and a recovery command may be meant to restore it.
const RECOVERY_RESERVE_BYTES: usize = MAX_CHAIN_BYTES * 3 / 4;
/// A replacement or a selection that stays out lets its rival run.
const DECISION_RESERVE_BYTES: usize = MAX_CHAIN_BYTES / 8;
/// A smaller link is charged this size, which bounds the number of links.
pub const MIN_LINK_CHARGE_BYTES: usize = 2048;
/// See [`super::merged_proofs`].
const BATCH_PROOF_PERIOD_MS: u64 = 24 * HOUR_MS;
const MAX_UNREQUESTED_BATCH_COUNT: usize = 32;
const HEARTBEAT_INTERVAL_MS: u64 = 24 * HOUR_MS;
/// After this time without a proof, a satellite asks through crosslinks even if it meets enough gateways.
const PROOF_TIMEOUT_MS: u64 = 7 * 24 * HOUR_MS;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnprovenLink {
    pub report: Arc<Report>,
    pub key: ReportKey,
    /// The centers at which the link is proven root-final.
    pub final_centers: BTreeSet<NodeId>,
    share: Share,
    charge_bytes: usize,
}

/// An event that waits for a key, for the incarnation of a rejoin, or for capacity.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct UnsignedEvent {
    boot: BootId,
    time: MissionTime,
    event: ChainEvent,
    share: Share,
    /// It is an outcome of a command of a sequence. After a restart, each waiting event gets a link of its own.
    #[borsh(skip)]
    is_batchable: bool,
}

impl UnsignedEvent {
    fn get_batchable_outcome(&self) -> Option<(&Outcome, Option<&CommandCopy>)> {
        match &self.event {
            ChainEvent::Outcome { outcome, copy } if self.is_batchable => Some((outcome, copy.as_deref())),
            _ => None,
        }
    }

    fn compute_charge(&self) -> usize {
        if self.is_batchable { codec::get_encoded_size(&self.event) } else { compute_charge(&self.event) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ChainTip {
    incarnation: u32,
    link_count: u64,
    hash: Hash,
}

/// What the chain must find again after a restart. It must be written atomically with the gate's state.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeChainState {
    tip: Option<ChainTip>,
    /// In chain order. Only the first link is ever removed.
    unproven: VecDeque<UnprovenLink>,
    unsigned: VecDeque<UnsignedEvent>,
    /// The bundles that the gate has admitted, until their first outcome.
    admitted: BTreeMap<CommandId, (Share, Box<CommandCopy>)>,
    /// The time of the last two-way pass with each gateway.
    ground_pass_times: BTreeMap<NodeId, MissionTime>,
    last_heartbeat_time: Option<MissionTime>,
}

/// What identifies one run of the chain.
pub struct ChainConfig {
    pub boot: BootId,
    /// See [`ChainEvent::Start`].
    pub is_disk_current: bool,
    pub disk_time: MissionTime,
}

pub struct OutcomeChain {
    satellite: NodeId,
    boot: BootId,
    context: CryptoContext,
    signer: Option<Arc<dyn Signer>>,
    state: Arc<OutcomeChainState>,
    /// That of commands and that of cancellations. `None` after a change of `state`.
    usage: Option<[ShareUsage; 2]>,
    is_dirty: bool,
    /// Whether a link was released since the last heartbeat.
    has_released_link: bool,
    /// The number of unsigned events that [`Self::sign_unchained_outcomes`] has examined.
    unchained_count: usize,
    /// The answer to the command that is being executed, until its outcome.
    pub next_key: Option<(CommandId, KeyProof)>,
}

impl OutcomeChain {
    /// Queues the link that starts this boot.
    pub fn new(
        now: MissionTime,
        satellite: NodeId,
        context: CryptoContext,
        config: ChainConfig,
        state: Arc<OutcomeChainState>,
    ) -> Self {
        let ChainConfig { boot, mut is_disk_current, mut disk_time } = config;
        let mut chain = Self {
            satellite,
            boot,
            context,
            signer: None,
            state,
            usage: None,
            is_dirty: false,
            has_released_link: false,
            unchained_count: 0,
            next_key: None,
        };
        // Boots that signed nothing and only held commands merge into this one, so that a restart loop takes no memory.
        let state = chain.get_state_mut();
        while let Some(superseded) = state.unsigned.pop_back_if(|last| is_repeated_by_next_boot(&last.event)) {
            if let ChainEvent::Start { is_disk_current: false, disk_time: earlier_time } = superseded.event {
                is_disk_current = false;
                disk_time = disk_time.min(earlier_time);
            }
        }
        state.last_heartbeat_time.get_or_insert(now);
        chain.queue_event(now, ChainEvent::Start { is_disk_current, disk_time });
        chain
    }

    pub fn has_capacity(&mut self, share: Share) -> bool {
        self.get_usage(share).has_capacity(share)
    }

    pub fn has_decision_capacity(&mut self, share: Share) -> bool {
        self.get_usage(share).has_capacity_with_reserve(share, DECISION_RESERVE_BYTES)
    }

    /// No other command is admitted beyond the reserve of decisions, or beyond half of that limit in one share, so none can use up the reserve.
    pub fn has_recovery_capacity(&mut self, share: Share) -> bool {
        self.get_usage(share).has_capacity_with_reserve(share, RECOVERY_RESERVE_BYTES)
    }

    pub fn admit_command(&mut self, command: CommandId, share: Share, copy: CommandCopy) {
        self.get_state_mut().admitted.insert(command, (share, Box::new(copy)));
    }

    /// `default_share` is charged unless this is the first outcome of an admitted command.
    pub fn queue_outcome(
        &mut self,
        now: MissionTime,
        outcome: Outcome,
        default_share: Option<Share>,
        is_batchable: bool,
    ) {
        assert_eq!(outcome.satellite, self.satellite, "a chain holds only outcomes of its own satellite");
        let (share, copy) = self.get_state_mut().admitted.remove(&outcome.command).unzip();
        let share = share.or(default_share).unwrap_or(Share::Satellite(self.satellite));
        let event = match self.next_key.take_if(|(command, _)| *command == outcome.command && outcome.kind.is_success())
        {
            Some((_, proof)) => ChainEvent::KeyGenerated { outcome, copy, next_key: proof.into() },
            None => ChainEvent::Outcome { outcome, copy },
        };
        let unsigned = UnsignedEvent { boot: self.boot, time: now, event, share, is_batchable };
        self.get_state_mut().unsigned.push_back(unsigned);
    }

    /// Returns the time of the oldest unsigned event, if all of them could wait for further outcomes of their batch.
    pub fn find_open_batch_time(&self) -> Option<MissionTime> {
        let unsigned = &self.state.unsigned;
        let is_open = unsigned.len() < MAX_SEQUENCE_COMMAND_COUNT && unsigned.iter().all(|event| event.is_batchable);
        unsigned.front().filter(|_| is_open).map(|oldest| oldest.time)
    }

    /// Signs again each unproven link that has another key's signature. Returns the old key and new report of each.
    pub fn set_signer(&mut self, signer: &Arc<dyn Signer>) -> Vec<(ReportKey, Arc<Report>)> {
        if self.signer.as_ref().is_some_and(|current| Arc::ptr_eq(current, signer)) {
            return Vec::new();
        }
        self.signer = Some(signer.clone());
        self.unchained_count = 0;
        let mut replacements = Vec::new();
        for index in 0..self.state.unproven.len() {
            let signed = self.state.unproven[index].get_signed_link();
            if self.context.verify_ed25519(&signer.get_ed25519_key(), &signed.link, &signed.signature) {
                continue;
            }
            let report = Arc::new(Report::Link(signed.link.clone().sign(&self.context, &**signer)));
            let unproven = &mut self.get_state_mut().unproven[index];
            replacements.push((unproven.key, report.clone()));
            unproven.key = report.compute_key();
            unproven.report = report;
            unproven.final_centers = BTreeSet::new();
        }
        replacements
    }

    /// Appends the queued events and returns their links. `incarnation` is absent while the satellite rejoins: then the
    /// chain on the disk continues, or the events wait if there is none; see [`Self::sign_unchained_outcomes`].
    pub fn sign_links(&mut self, now: MissionTime, incarnation: Option<u32>) -> Vec<Arc<Report>> {
        let Some(signer) = self.signer.clone() else { return Vec::new() };
        if let Some(incarnation) = incarnation.filter(|new| self.state.tip.is_none_or(|tip| tip.incarnation < *new)) {
            self.begin_incarnation(now, incarnation);
        }
        if self.state.tip.is_none() {
            return self.sign_unchained_outcomes(&*signer);
        }
        let mut reports = Vec::new();
        while let Some(ChainTip { incarnation, link_count: sequence, hash: previous }) = self.state.tip
            && self.is_next_event_due()
            && let Some(UnsignedEvent { boot, time, event, share, .. }) = self.pop_event()
        {
            let satellite = self.satellite;
            let final_count = self.get_final_count();
            let link = ChainLink { satellite, incarnation, boot, sequence, previous, final_count, time, event };
            let tip = ChainTip { incarnation, link_count: sequence + 1, hash: link.compute_hash() };
            let charge_bytes = compute_charge(&link.event);
            let report = Arc::new(Report::Link(link.sign(&self.context, &*signer)));
            let state = self.get_state_mut();
            let key = report.compute_key();
            state.tip = Some(tip);
            reports.push(report.clone());
            state.unproven.push_back(UnprovenLink { report, key, final_centers: BTreeSet::new(), share, charge_bytes });
        }
        reports
    }

    /// Returns `None` while an event is unsigned, because the head would deny it.
    pub fn sign_head(&self, now: MissionTime) -> Option<SignedChainHead> {
        if !self.state.unsigned.is_empty() {
            return None;
        }
        let ChainTip { incarnation, link_count, hash } = self.state.tip?;
        let satellite = self.satellite;
        let boot = self.boot;
        let final_count = self.get_final_count();
        let head = ChainHead { satellite, incarnation, boot, link_count, hash, final_count, time: now };
        Some(head.sign(&self.context, &**self.signer.as_ref()?))
    }

    pub fn list_unproven_links(&self) -> impl Iterator<Item = &UnprovenLink> {
        self.state.unproven.iter()
    }

    /// Lists the links whose proofs are due. Those of batches are at the end of their [`BATCH_PROOF_PERIOD_MS`], or for a backlog.
    pub fn list_requested_links(&self, now: MissionTime) -> impl Iterator<Item = &UnprovenLink> {
        // The periods of different satellites end at different times.
        let offset_ms = u64::from(self.satellite.0) * HOUR_MS;
        let get_period = move |time: MissionTime| time.add_ms(offset_ms).0 / BATCH_PROOF_PERIOD_MS;
        let is_recent_batch =
            move |link: &&UnprovenLink| link.report.is_batch() && get_period(link.key.time) == get_period(now);
        let has_backlog = self.state.unproven.iter().filter(is_recent_batch).count() > MAX_UNREQUESTED_BATCH_COUNT;
        self.state.unproven.iter().filter(move |link| has_backlog || !is_recent_batch(link))
    }

    pub fn get_unproven_link(&self, key: ReportKey) -> Option<&UnprovenLink> {
        self.state.unproven.get(self.find_index(key)?)
    }

    /// Records a verified proof. Returns the keys of the links that are no longer kept.
    pub fn record_finality(&mut self, key: ReportKey, center: NodeId, required_center_count: usize) -> Vec<ReportKey> {
        let Some(index) = self.find_index(key) else { return Vec::new() };
        let unproven = &mut self.get_state_mut().unproven;
        let mut released = Vec::new();
        unproven[index].final_centers.insert(center);
        while let Some(link) = unproven.pop_front_if(|link| link.final_centers.len() >= required_center_count) {
            released.push(link.key);
        }
        self.has_released_link |= !released.is_empty();
        released
    }

    /// The time is written with the next change of the state.
    pub fn record_ground_pass(&mut self, now: MissionTime, gateway: NodeId) {
        Arc::make_mut(&mut self.state).ground_pass_times.insert(gateway, now);
    }

    /// Queues a heartbeat if ground passes do not suffice to deliver a head or to collect proofs, which takes `required_gateway_count` gateways.
    pub fn queue_due_heartbeat(&mut self, now: MissionTime, required_gateway_count: usize) {
        if !self.state.unsigned.iter().all(|unsigned| unsigned.is_batchable) {
            return;
        }
        let Some(tip) = self.state.tip else { return };
        let get_age_ms = |time: MissionTime| now.0.abs_diff(time.0);
        let is_recent = |time: MissionTime| get_age_ms(time) < HEARTBEAT_INTERVAL_MS;
        let gateway_count = self.state.ground_pass_times.values().filter(|time| is_recent(**time)).count();
        let oldest_key = self.state.unproven.front().map(|oldest| oldest.key);
        let timeout_ms = if gateway_count < required_gateway_count { HEARTBEAT_INTERVAL_MS } else { PROOF_TIMEOUT_MS };
        let is_proof_overdue = oldest_key.is_some_and(|key| get_age_ms(key.time) >= timeout_ms);
        let is_due = match self.state.last_heartbeat_time.is_some_and(is_recent) {
            // One heartbeat collects the proofs of one window, so a longer backlog needs several.
            true => {
                is_proof_overdue && self.has_released_link && self.state.unproven.len() > super::REQUEST_WINDOW_SIZE
            }
            false => is_proof_overdue || gateway_count == 0,
        };
        if is_due && self.has_capacity(Share::Satellite(self.satellite)) {
            let (oldest_incarnation, oldest_sequence) =
                oldest_key.and_then(|key| key.position).unwrap_or((tip.incarnation, tip.link_count));
            self.get_state_mut().last_heartbeat_time = Some(now);
            self.has_released_link = false;
            self.queue_event(now, ChainEvent::Heartbeat { oldest_incarnation, oldest_sequence });
        }
    }

    pub fn has_tip(&self) -> bool {
        self.state.tip.is_some()
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty
    }

    pub fn take_state(&mut self) -> Arc<OutcomeChainState> {
        self.is_dirty = false;
        self.state.clone()
    }

    /// A rejoin needs a root quorum, which a recovery command may be meant to restore. What has run or was cancelled is
    /// therefore reported at once, and again by its link.
    fn sign_unchained_outcomes(&mut self, signer: &dyn Signer) -> Vec<Arc<Report>> {
        let first_index = std::mem::replace(&mut self.unchained_count, self.state.unsigned.len());
        let sign_outcome = |unsigned: &UnsignedEvent| match &unsigned.event {
            ChainEvent::Outcome { outcome, .. } if outcome.kind.is_terminal() && !outcome.kind.is_effect_unknown() => {
                Some(Arc::new(Report::Unchained(outcome.clone().sign(&self.context, signer))))
            }
            _ => None,
        };
        self.state.unsigned.range(first_index..).filter_map(sign_outcome).collect()
    }

    fn begin_incarnation(&mut self, now: MissionTime, incarnation: u32) {
        let boot = self.boot;
        let share = Share::Satellite(self.satellite);
        let state = self.get_state_mut();
        state.tip = Some(ChainTip { incarnation, link_count: 0, hash: Hash::default() });
        if !matches!(state.unsigned.front(), Some(UnsignedEvent { event: ChainEvent::Start { .. }, .. })) {
            let (boot, time) = state.unsigned.front().map_or((boot, now), |first| (first.boot, first.time));
            let event = ChainEvent::Start { is_disk_current: false, disk_time: MissionTime::ZERO };
            state.unsigned.push_front(UnsignedEvent { boot, time, event, share, is_batchable: false });
        }
    }

    /// Once the satellite's own share is exhausted, a boot stays unsigned until it decides a command.
    fn is_next_event_due(&mut self) -> bool {
        let has_decision = self.state.unsigned.iter().any(|unsigned| !is_repeated_by_next_boot(&unsigned.event));
        has_decision || (!self.state.unsigned.is_empty() && self.has_capacity(Share::Satellite(self.satellite)))
    }

    /// Removes the first unsigned event, and merges the following ones into it while they fit in one batch.
    fn pop_event(&mut self) -> Option<UnsignedEvent> {
        let unsigned = &mut self.get_state_mut().unsigned;
        let Some(batch) = create_batch(unsigned) else { return unsigned.pop_front() };
        let share = unsigned[0].share;
        let last = unsigned.drain(..batch.list_outcomes().len()).next_back()?;
        Some(UnsignedEvent { event: ChainEvent::Outcomes(batch), share, ..last })
    }

    fn queue_event(&mut self, time: MissionTime, event: ChainEvent) {
        let (boot, share) = (self.boot, Share::Satellite(self.satellite));
        self.get_state_mut().unsigned.push_back(UnsignedEvent { boot, time, event, share, is_batchable: false });
    }

    fn get_final_count(&self) -> u64 {
        let Some(tip) = self.state.tip else { return 0 };
        match self.state.unproven.front().and_then(|oldest| oldest.key.position) {
            None => tip.link_count,
            Some((incarnation, sequence)) if incarnation == tip.incarnation => sequence,
            Some(_) => 0,
        }
    }

    fn find_index(&self, key: ReportKey) -> Option<usize> {
        self.state.unproven.binary_search_by_key(&key, |link| link.key).ok()
    }

    fn get_usage(&mut self, share: Share) -> &ShareUsage {
        let is_cancellation = |share: Share| matches!(share, Share::Operator(_, Priority::Cancellation));
        let usage = self.usage.get_or_insert_with(|| {
            let links = self.state.unproven.iter().map(|link| (link.share, link.charge_bytes));
            let events = self.state.unsigned.iter().map(|unsigned| (unsigned.share, unsigned.compute_charge()));
            let copies = self.state.admitted.values().map(|(share, copy)| {
                let target_count = copy.command.order.list_cancellation_targets().len();
                (*share, compute_charge(copy) + target_count * MIN_LINK_CHARGE_BYTES)
            });
            let (cancellations, commands): (Vec<_>, _) =
                links.chain(events).chain(copies).partition(|(share, _)| is_cancellation(*share));
            [commands, cancellations].map(|charges| ShareUsage::new(MAX_CHAIN_BYTES, charges))
        });
        &usage[usize::from(is_cancellation(share))]
    }

    fn get_state_mut(&mut self) -> &mut OutcomeChainState {
        self.is_dirty = true;
        self.usage = None;
        Arc::make_mut(&mut self.state)
    }
}

impl OutcomeChainState {
    /// Returns whether no chain has ever run on this state, as after provisioning or an upgrade.
    pub fn is_new(&self) -> bool {
        self.last_heartbeat_time.is_none()
    }

    /// Returns whether the current incarnation has a start from an old disk that no center has proven root-final yet.
    pub fn has_unproven_old_disk_start(&self) -> bool {
        let Some(tip) = self.tip else { return false };
        let unproven = self.unproven.iter().filter(|unproven| unproven.final_centers.is_empty());
        let links = unproven.map(|unproven| &unproven.get_signed_link().link).filter(|link| {
            // The first link after any rejoin reports an old disk.
            let ends_rejoin = link.incarnation > 0 && link.sequence == 0;
            link.incarnation == tip.incarnation && !ends_rejoin
        });
        let mut events = links.map(|link| &link.event).chain(self.unsigned.iter().map(|unsigned| &unsigned.event));
        events.any(|event| matches!(event, ChainEvent::Start { is_disk_current: false, .. }))
    }

    /// Lists the links that are not proven root-final yet.
    pub fn list_unproven_links(&self) -> impl Iterator<Item = &ChainLink> {
        self.unproven.iter().map(|unproven| &unproven.get_signed_link().link)
    }
}

impl UnprovenLink {
    fn get_signed_link(&self) -> &SignedLink {
        match &*self.report {
            Report::Link(signed) => signed,
            Report::Unchained(_) => unreachable!("the chain holds only links"),
        }
    }
}

/// Returns the longest batch of the first `events`. It is charged to the share of the first, so outcomes of other shares join it
/// only without copies, and then add little to [`MIN_LINK_CHARGE_BYTES`].
fn create_batch(events: &VecDeque<UnsignedEvent>) -> Option<OutcomeBatch> {
    let (_, first_copy) = events.front()?.get_batchable_outcome()?;
    let (mut outcomes, mut copies) = (Vec::<Outcome>::new(), Vec::<&CommandCopy>::new());
    let same_boot = events.iter().take(MAX_SEQUENCE_COMMAND_COUNT).take_while(|event| event.boot == events[0].boot);
    for (outcome, copy) in same_boot.map_while(UnsignedEvent::get_batchable_outcome) {
        let continues_copies = match (copies.last(), copy) {
            (Some(last), Some(copy)) => {
                last.command.shares_sequence(&copy.command)
                    && last.index < copy.index
                    && last.get_receipt() == copy.get_receipt()
            }
            _ => first_copy.is_some() == copy.is_some(),
        };
        if !continues_copies || outcomes.iter().any(|other| other.command == outcome.command) {
            break;
        }
        outcomes.push(outcome.clone());
        copies.extend(copy);
    }
    let mut counts = std::iter::successors(Some(outcomes.len()), |count| (*count > 1).then_some(count / 2));
    counts.find_map(|count| OutcomeBatch::new(&outcomes[..count], &copies[..count.min(copies.len())]))
}

fn compute_charge(value: &impl BorshSerialize) -> usize {
    codec::get_encoded_size(value).max(MIN_LINK_CHARGE_BYTES)
}

fn is_repeated_by_next_boot(event: &ChainEvent) -> bool {
    match event {
        ChainEvent::Start { .. } | ChainEvent::Heartbeat { .. } => true,
        ChainEvent::Outcome { outcome, copy } => outcome.kind == OutcomeKind::Held && copy.is_none(),
        ChainEvent::Outcomes(_) | ChainEvent::KeyGenerated { .. } => false,
    }
}
