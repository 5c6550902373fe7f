//! The burn's group, and its two properties: at most one member runs, and without a fault the intended one does.

use super::properties::Verdict;
use super::world::{BundleName, Order};
use orbital_protocol::{MissionTime, OutcomeKind};
use std::collections::{BTreeMap, BTreeSet};

/// Each replacement was signed without knowledge of the other. The alternative names all three.
pub const MEMBERS: [Order; 4] = [Order::Burn, Order::EarlyReplacement, Order::LateReplacement, Order::Alternative];

impl Order {
    pub fn list_rivals(self) -> &'static [Self] {
        match self {
            Self::EarlyReplacement | Self::LateReplacement => &MEMBERS[..1],
            Self::Alternative => &MEMBERS[..3],
            _ => &[],
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct GroupHistory {
    /// The members that have reached any boot.
    received: BTreeSet<Order>,
    /// The members that operators have confirmed in any boot.
    confirmed: BTreeSet<Order>,
    /// The last outcome of each member in this boot.
    outcomes: BTreeMap<Order, OutcomeKind>,
    /// A replacement or a selection has reached the satellite.
    pub has_decision: bool,
    /// What the decisions so far make run, if nothing fails. `None` before the first; `Some(None)` if nothing runs.
    choice: Option<Option<Order>>,
    has_selection: bool,
    started: Option<Order>,
    /// A restart, a cancellation or a revocation has occurred, after which any member may miss.
    pub has_fault: bool,
}

impl GroupHistory {
    pub fn record_boot(&mut self) {
        self.outcomes.clear();
        self.has_fault = true;
    }

    pub fn record_inputs(&mut self, now: MissionTime, inbox: &BTreeSet<BundleName>) {
        let is_ready =
            |member: Order| inbox.contains(&BundleName::Command(member)) && now <= *member.get_window().end();
        for member in MEMBERS.into_iter().filter(|member| inbox.contains(&BundleName::Command(*member))) {
            self.received.insert(member);
            let is_replacement = matches!(member, Order::EarlyReplacement | Order::LateReplacement);
            self.has_decision |= is_replacement;
            if is_replacement && is_ready(member) && self.started.is_none() {
                self.choice.get_or_insert(Some(member));
            }
        }
        for name in inbox {
            if let BundleName::Confirmation { order, .. } = name {
                self.confirmed.insert(*order);
            }
        }
        for choice in [Some(Order::Alternative), None] {
            if inbox.contains(&BundleName::Selection(choice)) {
                self.has_decision = true;
                if choice.is_none_or(is_ready) && self.started.is_none() && !self.has_selection {
                    (self.choice, self.has_selection) = (Some(choice), true);
                }
            }
        }
    }

    pub fn record_outcome(&mut self, order: Order, kind: OutcomeKind) {
        if MEMBERS.contains(&order) {
            self.outcomes.insert(order, kind);
        }
    }

    /// Operators check only `member` in telemetry. Their client also waits for this boot's word on each other member that the
    /// order does not name, or that they have confirmed before. The gate must exclude all the rest.
    pub fn may_confirm(&self, member: Order, now: MissionTime) -> bool {
        let is_unreported = |other: &Order| {
            (!member.list_rivals().contains(other) || (self.confirmed.contains(other) && *other != member))
                && *other.get_window().start() <= now
                && !self.outcomes.contains_key(other)
        };
        self.outcomes.get(&member) == Some(&OutcomeKind::Held) && !self.received.iter().any(is_unreported)
    }

    /// Returns whether the alternative has told the gate of the replacements, which a lost boot may have run.
    pub fn has_named_unseen_rival(&self) -> bool {
        self.received.contains(&Order::Alternative)
    }

    pub fn check_run(&mut self, order: Order) -> Verdict {
        if !MEMBERS.contains(&order) {
            return Ok(());
        }
        if let Some(other) = self.started.replace(order) {
            return Err(format!("{order:?} ran after {other:?} of its group"));
        }
        let is_intended = self.choice.map_or(order == Order::Burn, |choice| choice == Some(order));
        if !is_intended && (!self.has_fault || (order == Order::Alternative && !self.has_decision)) {
            return Err(format!("{order:?} ran, and the choice is {:?}", self.choice));
        }
        Ok(())
    }

    pub fn check_idle_gate(&self, now: MissionTime) -> Verdict {
        let default = self.received.contains(&Order::Burn).then_some(Order::Burn);
        match self.choice.unwrap_or(default) {
            Some(member) if member.get_window().contains(&now) && self.started.is_none() && !self.has_fault => {
                Err(format!("{member:?} is chosen, and has not run at {now}"))
            }
            _ => Ok(()),
        }
    }
}
