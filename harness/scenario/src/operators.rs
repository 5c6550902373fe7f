//! What the operators of a scenario do about held commands, in both modes.
//!
//! They follow the procedure of `docs/gate.md`: confirm a held command only if neither the ledger nor telemetry shows a
//! run, and the outcome chain has no defect that could hide one. Otherwise they cancel it.

use crate::Scenario;
use orbital_protocol::{
    BootId, ChainPoint, CommandClass, CommandId, CommandOrder, Hash, Leaf, MissionTime, NodeId, OutcomeKind,
    Prerequisite, RootVerifier, SignedLink, check_chain,
};
use std::collections::{BTreeMap, BTreeSet};

/// How long operators wait for absent links before they cancel a held command.
const GAP_TIMEOUT_MS: u64 = 24 * 3_600_000;
/// How long operators wait for the effect of an order before they repeat it.
const REPEAT_INTERVAL_MS: u64 = 12 * 3_600_000;

/// The commands that operators have issued, and the outcome chains that the centers have logged. Operators read
/// the logs of all centers, because without a WAN a link may reach only two of them.
#[derive(Default)]
pub struct Operators {
    commands: BTreeMap<usize, IssuedCommand>,
    chains: BTreeMap<NodeId, BTreeMap<Hash, LoggedLink>>,
    /// The commands with a logged hold.
    held_commands: BTreeSet<CommandId>,
    /// That of the scenario, once computed.
    validity_end: Option<MissionTime>,
}

struct IssuedCommand {
    id: CommandId,
    order: CommandOrder,
    /// When operators first saw the command held behind a gap.
    gap_time: Option<MissionTime>,
    /// The boot whose hold operators last answered, and when.
    answer: Option<(BootId, MissionTime)>,
    is_withdrawn: bool,
}

struct LoggedLink {
    point: ChainPoint,
    /// The number of the satellite's links that were logged before this one.
    arrival_index: usize,
    outcomes: BTreeMap<CommandId, OutcomeKind>,
}

impl Operators {
    /// Records and returns the result of [`Scenario::create_order`]. Its predecessor keeps the incarnation of its own issue.
    pub fn issue_order(
        &mut self,
        scenario: &Scenario,
        index: usize,
        incarnation: u32,
    ) -> (CommandOrder, Option<Vec<u8>>) {
        let validity_end = *self.validity_end.get_or_insert_with(|| scenario.compute_validity_end());
        let (mut order, image) = scenario.create_order_until(index, incarnation, validity_end);
        if let Some(predecessor) = scenario.commands[index].predecessor.and_then(|index| self.commands.get(&index)) {
            order.predecessor = Some(predecessor.id);
        }
        if let Some(other) = scenario.commands[index].prerequisite.and_then(|index| self.commands.get(&index)) {
            order.set_prerequisites(&[Prerequisite { satellite: other.order.satellite, command: other.id }]);
        }
        let get_order = |other| match self.commands.get(&other) {
            Some(issued) => issued.order.clone(),
            None => scenario.create_order(other, incarnation).0,
        };
        if let Some(link) = scenario.create_group_link(index, get_order) {
            order.set_group_link(link);
        }
        self.record_order(index, order.clone());
        (order, image)
    }

    pub fn get_order(&self, index: usize) -> Option<&CommandOrder> {
        Some(&self.commands.get(&index)?.order)
    }

    /// Records the order of the scenario's command with `index`.
    pub fn record_order(&mut self, index: usize, order: CommandOrder) {
        let command =
            IssuedCommand { id: order.compute_id(), order, gap_time: None, answer: None, is_withdrawn: false };
        self.commands.insert(index, command);
    }

    /// Records a logged leaf, if it holds a link that is valid under `verifier`.
    pub fn record_leaf(&mut self, verifier: &RootVerifier, leaf: &Leaf) {
        let Some(SignedLink { link, .. }) = leaf.entry.get_link().filter(|link| link.verify(verifier).is_ok()) else {
            return;
        };
        self.held_commands.extend(
            link.list_outcomes()
                .iter()
                .filter(|outcome| outcome.kind == OutcomeKind::Held)
                .map(|outcome| outcome.command),
        );
        let chain = self.chains.entry(link.satellite).or_default();
        let point = ChainPoint::from_link(link);
        let outcomes = link.list_outcomes().iter().map(|outcome| (outcome.command, outcome.kind)).collect();
        let logged = LoggedLink { point, arrival_index: chain.len(), outcomes };
        chain.entry(point.hash).or_insert(logged);
    }

    /// Lists the outcomes of the command with `index` that any center has logged.
    pub fn list_outcomes(&self, index: usize) -> BTreeSet<OutcomeKind> {
        let Some(command) = self.commands.get(&index) else { return BTreeSet::new() };
        let links = self.chains.get(&command.order.satellite).into_iter().flat_map(BTreeMap::values);
        links.filter_map(|link| link.outcomes.get(&command.id).copied()).collect()
    }

    /// Tests whether operators have cancelled the command with `index` instead of confirming it.
    pub fn is_withdrawn(&self, index: usize) -> bool {
        self.commands.get(&index).is_some_and(|command| command.is_withdrawn)
    }

    /// Lists the indexes of the commands with a logged hold.
    pub fn list_held_indexes(&self) -> Vec<usize> {
        let commands = self.commands.iter().take_while(|_| !self.held_commands.is_empty());
        commands.filter(|(_, command)| self.held_commands.contains(&command.id)).map(|(index, _)| *index).collect()
    }

    /// Returns the confirmation or cancellation that is due for the command with `index`.
    /// `has_run` answers from telemetry, the only trace of a run whose link was lost with a disk.
    pub fn answer_hold(
        &mut self,
        now: MissionTime,
        index: usize,
        has_run: impl Fn(CommandId) -> bool,
    ) -> Option<CommandOrder> {
        // These operators log a confirmation even if their client refuses it, so they look for the members that the gate may have lost.
        let held = self.commands.get(&index)?;
        let group = held.order.get_group_id().unwrap_or(held.id);
        let mut later_members = self.commands.range(index + 1..).map(|(_, other)| other);
        let has_lost_rival = later_members.any(|other| other.order.get_group_id() == Some(group) && has_run(other.id));
        let command = self.commands.get_mut(&index).filter(|command| self.held_commands.contains(&command.id))?;
        let id = command.id;
        let links = self.chains.get(&command.order.satellite)?.values();
        let outcomes = links.clone().filter_map(|link| Some((link, *link.outcomes.get(&id)?)));
        // An old disk repeats sequence numbers, so only the order of arrival compares the holds of two branches.
        let holds = outcomes.clone().filter(|(_, kind)| *kind == OutcomeKind::Held).map(|(link, _)| link);
        let last_logged_hold = holds.clone().max_by_key(|link| link.arrival_index)?;
        if outcomes.clone().any(|(_, kind)| kind.is_terminal()) {
            return None;
        }
        // A command outlasts a rejoin from an old disk, so its holds can be in other incarnations than its order.
        let incarnations = holds.clone().map(|link| link.point.incarnation).chain([command.order.incarnation]);
        let incarnations = incarnations.clone().min()?..=incarnations.max()?;
        let points = links.map(|link| link.point).filter(|point| incarnations.contains(&point.incarnation));
        // The satellite's clock may be wrong, so the times of links exclude no defect.
        let report = check_chain(points, MissionTime::ZERO..=MissionTime::MAX);
        let has_branch = !report.branches.is_empty();
        let last_signed_hold = holds.max_by_key(|link| (link.point.incarnation, link.point.link_count))?;
        let hold = if has_branch { last_logged_hold } else { last_signed_hold }.point;
        if command.answer.is_some_and(|(boot, time)| boot == hold.boot && now.get_ms_since(time) < REPEAT_INTERVAL_MS) {
            return None;
        }
        let has_gap =
            report.gaps.iter().any(|gap| (gap.incarnation, gap.first_sequence) < (hold.incarnation, hold.link_count));
        if has_gap && !has_branch && now.get_ms_since(*command.gap_time.get_or_insert(now)) < GAP_TIMEOUT_MS {
            return None;
        }
        command.answer = Some((hold.boot, now));
        command.is_withdrawn |= has_gap || has_branch || has_lost_rival || has_run(id);
        let nonce = u128::from(now.0).to_be_bytes();
        let mut order = match command.is_withdrawn {
            true => command.order.create_cancellation(nonce),
            // Two operators sign every answer, which satisfies either class.
            false => command.order.create_confirmation(nonce, hold.boot, CommandClass::Hazardous),
        };
        order.extensions.issued_at = Some(now);
        Some(order)
    }
}
