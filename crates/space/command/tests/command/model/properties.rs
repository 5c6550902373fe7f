//! The two properties of the gate: never a wrong run, and no miss without cause. They use only what has truly happened
//! and what the satellite has signed. Each exception is a row of "Limits" in `docs/gate.md`.

use super::YEAR_MS;
use super::groups::GroupHistory;
use super::world::{BundleName, Order, Peer, Signer};
use crate::{ledger::from_hours, satellite::from_minutes};
use orbital_protocol::{MissionTime, OutcomeKind};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// One hour, less the 10 minutes between two writes of the time.
const MAX_SHORT_DOWNTIME_MS: u64 = from_minutes(50).0;

pub type Verdict = Result<(), String>;

impl Order {
    pub fn get_window(self) -> RangeInclusive<MissionTime> {
        match self {
            Self::Predecessor => MissionTime::ZERO..=from_hours(12),
            Self::Burn => from_hours(110)..=from_minutes(110 * 60 + 20),
            Self::Unrelated => from_minutes(107 * 60 - 5)..=from_hours(120),
            Self::EarlyReplacement => from_minutes(109 * 60 + 40)..=from_minutes(110 * 60 + 15),
            Self::LateReplacement => from_minutes(110 * 60 + 25)..=from_minutes(110 * 60 + 45),
            Self::Alternative => from_minutes(110 * 60 + 5)..=from_minutes(110 * 60 + 35),
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct History {
    pub is_approver_revoked: bool,
    pub is_suspended: bool,
    pub is_rejoining_with_chain: bool,
    pub group: GroupHistory,
    boot: BootHistory,
    executed_orders: BTreeSet<Order>,
    /// The orders with a signed terminal outcome.
    ended_orders: BTreeSet<Order>,
    /// Those that their group has ended. The ground may never learn of that before an old disk loses it.
    excluded_orders: BTreeSet<Order>,
    /// Some boot has had a restored disk, or no counter.
    has_had_old_disk: bool,
    /// In some boot, a hacked gateway or a recording has coincided with a faulty clock.
    has_had_false_time: bool,
    has_run_at_wrong_time: bool,
    /// A copy of the cancellation with authority has reached the satellite.
    has_received_cancellation: bool,
    has_received_second_copy: bool,
    /// The gate has had all that it needs to apply the cancellation, and no power loss interrupted that.
    is_burn_cancelled: bool,
    /// The burn is on board, and has been confirmed since any old disk.
    is_burn_scheduled: bool,
    /// A power loss has interrupted its start, or a faulty clock or a revocation has ended it.
    is_burn_lost: bool,
    /// The last time at which the satellite ran and knew the time.
    last_known_time: Option<MissionTime>,
    /// The error of the clock, if the gate had evidence of it when it was last idle.
    known_clock_error_ms: Option<i64>,
}

#[derive(Debug, Clone, Default)]
struct BootHistory {
    /// By the satellite's clock, if that is behind.
    start_time: MissionTime,
    initial_clock_offset_ms: i64,
    clock_offset_ms: i64,
    /// The previous boot knew of `initial_clock_offset_ms`.
    is_initial_error_known: bool,
    /// The clock has stepped forward as in a freeze, and no peer has reported the true time since.
    may_have_frozen: bool,
    has_had_wrong_clock: bool,
    has_had_false_time: bool,
    has_plausible_clock: bool,
    honest_peers: BTreeSet<Peer>,
    has_heard_hacked_gateway: bool,
    has_heard_recording: bool,
    /// Some peer has reported the same wrong time as the satellite's clock.
    has_heard_shared_error: bool,
    /// The copy of the cancellation in the gateway's last briefing.
    announced_copy: Option<Signer>,
    has_second_copy: bool,
    knew_time_before_burn: bool,
    is_burn_held: bool,
}

impl History {
    pub fn has_run(&self, order: Order) -> bool {
        self.executed_orders.contains(&order)
    }

    pub fn may_confirm_burn(&self) -> bool {
        self.boot.is_burn_held
            && !self.has_run(Order::Burn)
            && !self.has_received_cancellation
            && !self.ended_orders.contains(&Order::Burn)
    }

    pub fn may_confirm(&self, member: Order, now: MissionTime) -> bool {
        !self.has_run(member) && !self.ended_orders.contains(&member) && self.group.may_confirm(member, now)
    }

    pub fn record_boot(&mut self, now: MissionTime, clock_offset_ms: i64, may_be_old: bool) {
        self.group.record_boot();
        if may_be_old {
            self.has_had_old_disk = true;
            self.is_burn_scheduled = false;
            let lost_orders = std::mem::take(&mut self.excluded_orders);
            self.ended_orders.retain(|order| !lost_orders.contains(order));
        }
        if may_be_old || clock_offset_ms != 0 {
            self.last_known_time = None;
        }
        self.boot = BootHistory {
            start_time: MissionTime(now.0.saturating_add_signed(clock_offset_ms.min(0))),
            initial_clock_offset_ms: clock_offset_ms,
            is_initial_error_known: self.known_clock_error_ms == Some(clock_offset_ms),
            has_plausible_clock: self
                .last_known_time
                .is_some_and(|time| now.get_ms_since(time) <= MAX_SHORT_DOWNTIME_MS),
            ..BootHistory::default()
        };
    }

    pub fn record_briefing(&mut self, peer: Peer, offset_ms: i64) {
        match peer {
            Peer::Gateway | Peer::GatewayWithSharedClock => {
                self.boot.announced_copy = None;
                self.boot.record_time(Peer::Gateway, offset_ms);
            }
            Peer::GatewayWithCopy(signer) => {
                self.boot.announced_copy = Some(signer);
                self.boot.record_time(Peer::Gateway, offset_ms);
            }
            Peer::Neighbor | Peer::NeighborWithSharedClock => self.boot.record_time(Peer::Neighbor, offset_ms),
            Peer::HackedGateway(_) => self.boot.has_heard_hacked_gateway = true,
            Peer::Recording => self.boot.has_heard_recording = true,
        }
    }

    /// A day has passed without any pass.
    pub fn expire_briefings(&mut self) {
        self.boot.has_plausible_clock = self.boot.knows_time();
        self.boot.honest_peers.clear();
    }

    pub fn record_inputs(&mut self, clock_offset_ms: i64, inbox: &BTreeSet<BundleName>) {
        self.boot.record_clock(clock_offset_ms);
        self.boot.has_had_wrong_clock |= clock_offset_ms != 0;
        if self.boot.may_have_false_time() {
            self.boot.has_had_false_time = true;
            self.has_had_false_time = true;
            self.last_known_time = None;
        }
        self.known_clock_error_ms.take_if(|error_ms| self.boot.find_known_clock_error_ms() != Some(*error_ms));
        if self.boot.suspects_clock() {
            self.last_known_time = None;
        }
        self.boot.has_second_copy = inbox.contains(&BundleName::SecondCopy);
        let has_copy = |signer| inbox.contains(&BundleName::Cancellation(signer));
        self.is_burn_lost |= self.is_approver_revoked && !self.boot.has_second_copy;
        self.has_received_second_copy |= self.boot.has_second_copy;
        self.has_received_cancellation |= has_copy(Signer::Owner) || has_copy(Signer::Approver);
        self.group.has_fault |= self.has_received_cancellation
            || self.is_approver_revoked
            || self.is_suspended
            || clock_offset_ms != 0
            || self.boot.has_heard_hacked_gateway;
    }

    /// Never a wrong run.
    pub fn check_run(&mut self, now: MissionTime, order: Order) -> Verdict {
        // Only this order was issued within a clock's error of a boot.
        let may_repeat = order == Order::Unrelated && self.has_had_old_disk && self.has_had_false_time;
        let is_first_run = self.executed_orders.insert(order);
        if !may_repeat && (!is_first_run || self.ended_orders.contains(&order)) {
            return Err(format!("{order:?} ran twice, or after its terminal outcome"));
        }
        if order == Order::Burn && (self.is_burn_cancelled || !self.has_run(Order::Predecessor)) {
            return Err("the burn ran after its cancellation, or without its predecessor".into());
        }
        if order == Order::Burn && self.is_approver_revoked && !self.has_received_second_copy {
            return Err("the burn ran after the revocation of its only approver".into());
        }
        let is_overdue = self.boot.start_time > *order.get_window().start();
        if order == Order::Burn && is_overdue && self.boot.announced_copy == Some(Signer::Approver) {
            return Err("the overdue burn ran although the gateway has announced its cancellation".into());
        }
        self.group.check_run(order)?;
        if !order.get_window().contains(&now) {
            self.has_run_at_wrong_time = true;
            if !self.boot.may_have_false_time() && !self.boot.has_undetectable_clock_error() {
                return Err(format!("{order:?} ran outside its window, at {now}"));
            }
        }
        Ok(())
    }

    pub fn check_outcome(&mut self, order: Order, kind: OutcomeKind) -> Verdict {
        self.group.record_outcome(order, kind);
        if kind.is_terminal() {
            self.ended_orders.insert(order);
        }
        if matches!(kind, OutcomeKind::Replaced | OutcomeKind::NotSelected | OutcomeKind::Preempted) {
            self.excluded_orders.insert(order);
        }
        if order == Order::Burn {
            self.boot.is_burn_held = kind == OutcomeKind::Held;
            let has_faulty_time = self.boot.has_had_false_time || self.boot.has_undetectable_clock_error();
            self.is_burn_lost |= kind == OutcomeKind::Failed || (kind.is_terminal() && has_faulty_time);
        }
        let is_true = match kind {
            OutcomeKind::Accepted | OutcomeKind::Failed => true,
            OutcomeKind::Executed => self.has_run(order),
            OutcomeKind::Held | OutcomeKind::EffectUnknown => self.has_had_old_disk,
            OutcomeKind::Cancelled if !self.has_received_cancellation => false,
            OutcomeKind::Unauthorized if !self.is_approver_revoked || self.boot.has_second_copy => false,
            _ => {
                !self.has_run(order)
                    || (self.has_had_old_disk && (self.has_run_at_wrong_time || self.has_had_false_time))
            }
        };
        if is_true { Ok(()) } else { Err(format!("{order:?} was reported as {kind:?} without cause")) }
    }

    /// No miss without cause: an idle gate has started the burn if anything allows it to.
    pub fn check_idle_gate(&mut self, now: MissionTime, inbox: &BTreeSet<BundleName>, boot_number: u8) -> Verdict {
        let has_burn = inbox.contains(&BundleName::Command(Order::Burn));
        let has_valid_copy = (has_burn && !self.is_approver_revoked) || self.boot.has_second_copy;
        self.is_burn_scheduled |= has_valid_copy && !self.has_had_old_disk && !self.is_suspended;
        self.is_burn_cancelled |= inbox.contains(&BundleName::Cancellation(Signer::Owner));
        let may_approver_cancel =
            (has_burn || self.is_burn_scheduled) && !self.is_approver_revoked && !self.has_received_second_copy;
        self.is_burn_cancelled |= inbox.contains(&BundleName::Cancellation(Signer::Approver)) && may_approver_cancel;
        self.known_clock_error_ms = self.boot.find_known_clock_error_ms();
        if !self.boot.knows_time() {
            return Ok(());
        }
        self.last_known_time = (!self.boot.suspects_clock()).then_some(now);
        self.is_burn_scheduled |=
            inbox.contains(&BundleName::Confirmation { order: Order::Burn, boot_number }) && !self.is_approver_revoked;
        let window = Order::Burn.get_window();
        self.boot.knew_time_before_burn |= now < *window.start();
        let is_void = |signer| signer == Signer::Unrelated && inbox.contains(&BundleName::Cancellation(signer));
        let has_caught_up =
            self.boot.honest_peers.contains(&Peer::Gateway) && self.boot.announced_copy.is_none_or(is_void);
        let must_have_run = window.contains(&now)
            && self.is_burn_scheduled
            && (self.boot.knew_time_before_burn || has_caught_up)
            && !self.boot.may_have_frozen
            && !self.has_received_cancellation
            && !self.is_burn_lost
            && !self.group.has_decision
            && !(self.has_had_old_disk && self.group.has_named_unseen_rival());
        if must_have_run && !self.has_run(Order::Burn) {
            return Err(format!("the burn has not run at {now}"));
        }
        self.group.check_idle_gate(now)
    }
}

impl BootHistory {
    fn record_clock(&mut self, offset_ms: i64) {
        if std::mem::replace(&mut self.clock_offset_ms, offset_ms) != offset_ms {
            self.may_have_frozen = (1..YEAR_MS).contains(&offset_ms);
        }
    }

    fn record_time(&mut self, peer: Peer, offset_ms: i64) {
        if offset_ms == 0 {
            self.honest_peers.insert(peer);
            self.may_have_frozen = false;
        } else {
            self.honest_peers.remove(&peer);
            self.has_heard_shared_error = true;
        }
    }

    fn knows_time(&self) -> bool {
        let has_evidence =
            !self.honest_peers.is_empty() || (self.has_plausible_clock && !self.has_heard_hacked_gateway);
        self.initial_clock_offset_ms == 0 && has_evidence && !self.has_had_false_time
    }

    /// Returns whether the clock is faulty, and no majority contradicts a false peer that may support it.
    fn may_have_false_time(&self) -> bool {
        let has_hacked_support = self.has_heard_hacked_gateway && self.honest_peers.len() < 2;
        let has_honest_gateway = self.honest_peers.contains(&Peer::Gateway);
        let has_recorded_support = self.has_heard_recording && !has_honest_gateway;
        // Only the gateway shows whether a step that the neighbor shares begins an error or ends it.
        let has_shared_error = self.has_heard_shared_error && (self.clock_offset_ms != 0 || !has_honest_gateway);
        self.has_had_wrong_clock && (has_hacked_support || has_recorded_support || has_shared_error)
    }

    /// A restart ends neither case. The gate cannot tell a hacked gateway's dispute from a wrong clock, and a clock that is
    /// corrected while the gate is off reads like the wrong one after another downtime.
    fn suspects_clock(&self) -> bool {
        (self.has_heard_hacked_gateway && !self.knows_time()) || ![0, YEAR_MS].contains(&self.clock_offset_ms)
    }

    /// Returns the error of a clock that has stepped while the gate knew the time, or that only honest peers have judged.
    fn find_known_clock_error_ms(&self) -> Option<i64> {
        let is_unchanged = self.clock_offset_ms == self.initial_clock_offset_ms;
        let is_disputed = self.is_initial_error_known || self.honest_peers.contains(&Peer::Gateway);
        let has_false_peer = self.has_had_false_time || self.has_heard_hacked_gateway;
        let is_known = self.knows_time() || (is_unchanged && is_disputed && !has_false_peer);
        (is_known && self.clock_offset_ms != 0).then_some(self.clock_offset_ms)
    }

    fn has_undetectable_clock_error(&self) -> bool {
        ![0, YEAR_MS].contains(&self.initial_clock_offset_ms)
            && !self.is_initial_error_known
            && !self.honest_peers.contains(&Peer::Gateway)
    }
}
