//! Two gateways, a carrier and a target with its gate. Each seed draws commands, chains, cancellations at either gateway, lost
//! messages, cut and one-way passes, crashes and a full store.
//!
//! | Property | Checked |
//! |---|---|
//! | A node that takes a command has every cancellation that the sender had, or the target has signed for that | per message |
//! | A node that has sent anything since a cancellation arrived has it after a crash | per crash |
//! | A command with a cancellation on board does not start, and a cancelled one has not run | per outcome |
//! | Without faults, each command ends, each uncancelled one runs, and the stores empty | at the end |

use crate::cancellation_delivery::{create_filled_courier, fill_cancellation_store};
use crate::courier::{Disk, restore_courier};
use crate::{ledger::*, satellite::*};
use orbital_command::courier::*;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const CARRIER: NodeId = NodeId(1);
const GATEWAYS: [NodeId; 2] = [GATEWAY, OTHER_GATEWAY];
const NODES: [NodeId; 4] = [GATEWAY, OTHER_GATEWAY, CARRIER, TARGET];
/// From this seed on, a gateway takes the satellite for no carrier in half of its passes.
const FIRST_DIRECT_SEED: u64 = 10_000;
/// From this seed on, every pass and crosslink is direct, and the plan gives each satellite a crosslink.
const FIRST_CROSSLINKED_SEED: u64 = 1_000_000_000;

struct Network {
    satellite: TestSatellite,
    couriers: BTreeMap<NodeId, Courier>,
    disks: BTreeMap<NodeId, Disk>,
    seed: u64,
    draw_count: u64,
    has_faults: bool,
    /// Without barriers, there are only orders, and a command that no gateway has sent before its cancellation must not run.
    has_barriers: bool,
    gateway_cancellations: BTreeSet<(NodeId, CommandId)>,
    released: BTreeSet<CommandId>,
    /// Each command with the gateway whose validators have it, and the commands with a logged cancellation.
    commands: Vec<(NodeId, Arc<CommandBundle>)>,
    cancelled: BTreeSet<CommandId>,
    /// Those whose approver has cancelled them with an order of format 3.
    approver_orders: BTreeSet<CommandId>,
    /// The terminal outcome of each command on board.
    outcomes: BTreeMap<CommandId, OutcomeKind>,
    discarded_count: usize,
}

impl Network {
    fn new(seed: u64, format: FleetFormat) -> Self {
        let ledger = Ledger::from_spec(&FleetSpec { format, ..FleetSpec::new(4, 2).with_witness_votes() });
        let mut satellite = TestSatellite::from_ledger(ledger, Some(0));
        let mut couriers =
            BTreeMap::from(NODES.map(|node| (node, create_filled_courier(&satellite.ledger, node, &[]))));
        let config = satellite.gate.create_chain_config();
        couriers.get_mut(&TARGET).unwrap().start_chain(satellite.now, config, Arc::default());
        if seed.is_multiple_of(16) {
            fill_cancellation_store(&mut satellite.ledger, couriers.get_mut(&CARRIER).unwrap(), NodeId(2));
        }
        Self {
            satellite,
            couriers,
            disks: NODES.map(|node| (node, Disk::default())).into(),
            seed,
            draw_count: 0,
            has_faults: true,
            has_barriers: format == FleetFormat::V4,
            gateway_cancellations: BTreeSet::new(),
            released: BTreeSet::new(),
            commands: Vec::new(),
            cancelled: BTreeSet::new(),
            approver_orders: BTreeSet::new(),
            outcomes: BTreeMap::new(),
            discarded_count: 0,
        }
    }

    fn draw_number(&mut self, bound: usize) -> usize {
        self.draw_count += 1;
        usize::from(codec::hash_value("test", &(self.seed, self.draw_count)).0[0]) % bound
    }

    fn get_courier(&mut self, node: NodeId) -> &mut Courier {
        self.couriers.get_mut(&node).unwrap()
    }

    fn list_orders(&self) -> Vec<CommandOrder> {
        self.commands.iter().map(|(_, bundle)| bundle.get_command().unwrap().order.clone()).collect()
    }

    /// Lists the commands that `node` knows as cancelled, and that have not ended on board.
    fn list_open_cancellations(&self, node: NodeId) -> BTreeSet<CommandId> {
        let commands = self.commands.iter().map(|(_, bundle)| bundle.get_command().unwrap());
        let cancelled = commands.filter(|signed| self.couriers[&node].is_cancelled(signed.order.compute_id(), signed));
        cancelled.map(|signed| signed.order.compute_id()).filter(|id| !self.outcomes.contains_key(id)).collect()
    }

    fn issue_command(&mut self, nonce: u128) {
        let mut order = self.satellite.issue_order(create_burn(nonce));
        order.not_after = order.not_after.add_ms(from_hours(48).0);
        order.extensions.owner = Some(BOTH_OPERATORS[0]);
        match self.draw_number(3) {
            0 => order.predecessor = self.list_orders().last().map(CommandOrder::compute_id),
            1 => order.not_before = order.not_before.add_ms(from_hours(2).0),
            _ => {}
        }
        let bundle = self.satellite.ledger.finalize_order(&order);
        let (now, gateway) = (self.satellite.now, GATEWAYS[self.draw_number(2)]);
        self.get_courier(gateway).insert_bundle(now, Source::Local, bundle.clone()).unwrap();
        self.commands.push((gateway, bundle));
    }

    /// Cancels up to 3 of the newest commands with one entry, or one with an order of format 3. Their owner or their approver signs.
    fn cancel_commands(&mut self) {
        let mut orders = self.list_orders();
        orders.drain(..orders.len().saturating_sub(1 + self.draw_number(3)));
        let Some(first) = orders.first().cloned() else { return };
        let signer = BOTH_OPERATORS[self.draw_number(2)];
        let cancellation = if self.draw_number(4) == 0 || !self.has_barriers {
            orders.truncate(1);
            self.approver_orders.extend((signer == BOTH_OPERATORS[1]).then(|| first.compute_id()));
            let nonce = u128::from(self.draw_count).to_le_bytes();
            self.satellite.ledger.log_order(&first.create_cancellation(nonce), &[signer])
        } else {
            let commands = self.commands[self.commands.len() - orders.len()..].iter();
            let targets =
                commands.map(|(_, bundle)| CancellationTarget::for_signer(bundle.get_command().unwrap(), signer));
            self.satellite.ledger.log_targets(TARGET, targets.collect(), &[signer])
        };
        self.cancelled.extend(orders.iter().map(CommandOrder::compute_id));
        let (now, gateway) = (self.satellite.now, GATEWAYS[self.draw_number(2)]);
        self.get_courier(gateway).insert_bundle(now, Source::Local, cancellation).unwrap();
        self.write_disk(gateway, false);
        self.gateway_cancellations.extend(orders.iter().map(|order| (gateway, order.compute_id())));
        let stored = self.list_open_cancellations(gateway);
        for command in orders.iter().map(CommandOrder::compute_id).filter(|id| !self.outcomes.contains_key(id)) {
            assert!(stored.contains(&command), "seed {}: {gateway} ignores the cancellation of {command}", self.seed);
        }
    }

    /// Writes what a driver must before it sends, and with `is_complete` everything.
    fn write_disk(&mut self, node: NodeId, is_complete: bool) {
        let (courier, disk) = (self.couriers.get_mut(&node).unwrap(), self.disks.get_mut(&node).unwrap());
        if (is_complete || courier.has_unsaved_cancellation())
            && let Some(cancellations) = courier.take_cancellations()
        {
            disk.1 = cancellations;
        }
        if is_complete && let Some(state) = courier.take_state() {
            disk.0 = state;
        }
    }

    fn crash_node(&mut self, node: NodeId) {
        let (now, expected) = (self.satellite.now, self.list_open_cancellations(node));
        let mut courier = restore_courier(&self.satellite.ledger, now, node, self.disks[&node].clone());
        if node == TARGET {
            self.satellite.restart_gate();
            courier.start_chain(
                now,
                self.satellite.gate.create_chain_config(),
                self.get_courier(TARGET).take_chain_state(),
            );
        }
        for (_, bundle) in self.commands.iter().filter(|(gateway, _)| *gateway == node) {
            courier.insert_bundle(now, Source::Local, bundle.clone()).unwrap();
        }
        self.couriers.insert(node, courier);
        assert!(
            self.list_open_cancellations(node).is_superset(&expected),
            "seed {}: {node} lost a cancellation",
            self.seed
        );
        self.run_gate_until(now);
    }

    /// A faulty pass can be one-way, end early, and lose a fifth of its messages, as one that is cut does before a gap.
    fn run_session(&mut self, first: NodeId, second: NodeId) {
        let now = self.satellite.now;
        let kind = if second.is_center() {
            SessionKind::Wan
        } else if self.has_faults && self.draw_number(4) == 0 {
            SessionKind::OneWayPass
        } else {
            SessionKind::TwoWayPass
        };
        let directions = &[(first, second), (second, first)][..if kind == SessionKind::OneWayPass { 1 } else { 2 }];
        directions.iter().for_each(|&(node, peer)| self.get_courier(node).open_session(now, peer, kind));
        if self.seed >= FIRST_DIRECT_SEED && first.is_center() && second.is_satellite() {
            let is_direct = if self.has_faults { self.draw_number(2) == 0 } else { second == TARGET };
            self.get_courier(first).set_pass_direct(second, is_direct);
            self.get_courier(second).set_pass_direct(first, true);
        }
        if self.seed >= FIRST_CROSSLINKED_SEED && second.is_satellite() {
            directions.iter().for_each(|&(node, peer)| self.get_courier(node).set_pass_direct(peer, true));
            self.get_courier(first).set_peer_crosslinked(second, first.is_center());
        }
        let turn_count = if self.has_faults { 2 + self.draw_number(20) } else { 200 };
        for (sender, receiver) in directions.repeat(turn_count) {
            let Some(message) = self.get_courier(sender).poll_message(now, receiver, Urgency::Normal) else { continue };
            if !self.has_faults || kind == SessionKind::Wan || self.draw_number(5) > 0 {
                self.deliver_message(sender, receiver, message);
            }
        }
        if second == TARGET {
            let (briefing, barrier) = self.couriers[&first].create_briefing(now, TARGET, (0, 0));
            let briefing = self.get_courier(TARGET).check_briefing(now, first, briefing, barrier);
            if self.list_orders().iter().any(|order| briefing.excludes_cancellation(Tag::from_order(order), &[])) {
                self.assert_causal_delivery(first, TARGET);
            }
            self.satellite.receive_briefing(first, briefing, true);
            self.run_gate_until(now);
        }
        for &(node, peer) in directions {
            self.get_courier(node).close_session(peer);
            let is_complete = self.draw_number(2) == 0;
            self.write_disk(node, is_complete);
        }
    }

    fn deliver_message(&mut self, sender: NodeId, receiver: NodeId, message: CourierMessage) {
        let now = self.satellite.now;
        let is_guarded_command = matches!(message, CourierMessage::Guarded { payload: Payload::Bundles { .. }, .. });
        let list_commands = |courier: &Courier| {
            let commands = courier.list_bundles(TARGET).filter(|(_, bundle)| !is_cancellation(bundle));
            BTreeSet::from_iter(commands.map(|(command, _)| *command))
        };
        let previous_commands = list_commands(&self.couriers[&receiver]);
        self.get_courier(receiver).handle_message(now, sender, message, true);
        if sender.is_center() {
            let new_commands = &list_commands(&self.couriers[&receiver]) - &previous_commands;
            self.released
                .extend(new_commands.into_iter().filter(|id| !self.gateway_cancellations.contains(&(sender, *id))));
        }
        if list_commands(&self.couriers[&receiver]).is_subset(&previous_commands) {
            self.discarded_count += usize::from(is_guarded_command);
        } else if sender != TARGET {
            self.assert_causal_delivery(sender, receiver);
        }
        self.write_disk(receiver, false);
        self.run_gate_until(now);
    }

    fn assert_causal_delivery(&self, sender: NodeId, receiver: NodeId) {
        let mut expected = self.list_open_cancellations(sender);
        // An approver's order of format 3 is a cancellation only beside its command, which here is at neither end.
        let has_command = |node, id: &CommandId| self.couriers[&node].list_command_copies(*id).next().is_some();
        expected.retain(|id| {
            receiver != TARGET
                || !self.approver_orders.contains(id)
                || has_command(sender, id)
                || has_command(TARGET, id)
        });
        let is_causal = expected.is_subset(&self.list_open_cancellations(receiver));
        assert!(
            is_causal || !self.has_barriers,
            "seed {}: a message of {sender} overtook a cancellation at {receiver}",
            self.seed
        );
    }

    fn run_gate_until(&mut self, end: MissionTime) {
        let cancelled_on_board = self.list_open_cancellations(TARGET);
        let courier = self.couriers.get_mut(&TARGET).unwrap();
        self.satellite.admit_from_courier(courier);
        self.satellite.run_gate_until(end);
        for outcome in std::mem::take(&mut self.satellite.outcomes) {
            let has_run = self.satellite.executed.contains(&outcome.command);
            let is_cancelled = outcome.kind == OutcomeKind::Cancelled
                || cancelled_on_board.contains(&outcome.command)
                || !self.released.contains(&outcome.command);
            assert!(!(has_run && is_cancelled), "seed {}: the cancelled command {} ran", self.seed, outcome.command);
            if outcome.kind.is_terminal() {
                self.outcomes.insert(outcome.command, outcome.kind);
            }
            courier.record_outcome(end, outcome);
        }
        courier.sign_links(end, &self.satellite.ledger.keys.create_signer(KeyOwner::Satellite(TARGET)), Some(0));
    }

    fn advance_time(&mut self, duration: MissionTime) {
        let end = self.satellite.now.add_ms(duration.0);
        self.run_gate_until(end);
        self.couriers.values_mut().for_each(|courier| courier.handle_timeout(end));
    }
}

/// After the last fault, only the `final_sessions` occur, once per hour.
fn check_delivery(format: FleetFormat, seeds: std::ops::Range<u64>, final_sessions: &[(NodeId, NodeId)]) {
    let mut counts = BTreeMap::<OutcomeKind, usize>::new();
    let mut discarded_count = 0;
    for seed in seeds {
        let mut network = Network::new(seed, format);
        for step in 0..60 {
            network.advance_time(from_minutes(10));
            let node = NODES[network.draw_number(4)];
            match network.draw_number(10) {
                0 | 1 => network.issue_command(step),
                2 => network.cancel_commands(),
                3 => network.crash_node(node),
                4 => network.run_session(GATEWAY, OTHER_GATEWAY),
                _ if node.is_satellite() => network.run_session(CARRIER, TARGET),
                5..8 => network.run_session(node, CARRIER),
                _ => network.run_session(node, TARGET),
            }
        }
        network.has_faults = false;
        // A full carrier delivers nothing that is behind a cancellation.
        let direct_session = seed.is_multiple_of(16).then_some((GATEWAY, TARGET));
        for _ in 0..6 {
            network.advance_time(from_hours(1));
            network.satellite.open_ground_pass();
            final_sessions
                .iter()
                .chain(&direct_session)
                .for_each(|&(first, second)| network.run_session(first, second));
        }
        for order in network.list_orders() {
            let command = order.compute_id();
            let kind =
                *network.outcomes.get(&command).unwrap_or_else(|| panic!("seed {seed}: {command} has not ended"));
            let can_run = order.predecessor.is_none_or(|id| network.outcomes[&id] == OutcomeKind::Executed);
            let is_expected = kind == OutcomeKind::Executed || !can_run || network.cancelled.contains(&command);
            assert!(is_expected, "seed {seed}: the valid command {command} is {kind:?}");
            *counts.entry(kind).or_default() += 1;
        }
        for node in GATEWAYS.into_iter().chain([TARGET]) {
            assert_eq!(network.couriers[&node].list_bundles(TARGET).count(), 0, "seed {seed}: {node}");
        }
        discarded_count += network.discarded_count;
    }
    println!("{counts:?}; {discarded_count} messages were discarded or redundant");
    let min_count = counts[&OutcomeKind::Executed].min(counts[&OutcomeKind::Cancelled]);
    assert!(
        min_count > 50 && (discarded_count > 50 || format == FleetFormat::V3),
        "the seeds rarely exercise the barrier"
    );
}

const DIRECT_SESSIONS: &[(NodeId, NodeId)] = &[(GATEWAY, OTHER_GATEWAY), (GATEWAY, TARGET)];
const CARRIED_SESSIONS: &[(NodeId, NodeId)] = &[(GATEWAY, OTHER_GATEWAY), (GATEWAY, CARRIER), (CARRIER, TARGET)];

#[test]
fn deliver_causally_and_end_every_command_through_ground_passes() {
    check_delivery(FleetFormat::V4, 0..100, DIRECT_SESSIONS);
}

#[test]
fn deliver_causally_and_end_every_command_through_a_carrier() {
    check_delivery(FleetFormat::V4, 100..200, CARRIED_SESSIONS);
}

#[test]
fn end_every_command_without_barriers_and_run_none_that_was_cancelled_before_its_release() {
    check_delivery(FleetFormat::V3, 200..260, DIRECT_SESSIONS);
    check_delivery(FleetFormat::V3, 260..320, CARRIED_SESSIONS);
}

#[test]
fn deliver_causally_and_end_every_command_with_direct_passes() {
    for (index, format) in (0..).zip([FleetFormat::V3, FleetFormat::V4]) {
        let seed = FIRST_DIRECT_SEED + 100 * index;
        check_delivery(format, seed..seed + 50, DIRECT_SESSIONS);
        check_delivery(format, seed + 50..seed + 100, CARRIED_SESSIONS);
        check_delivery(format, FIRST_CROSSLINKED_SEED..FIRST_CROSSLINKED_SEED + 50, CARRIED_SESSIONS);
    }
}

#[test]
#[ignore = "takes minutes"]
fn deliver_causally_in_many_seeds() {
    check_delivery(FleetFormat::V4, 1000..4000, DIRECT_SESSIONS);
}

/// In seed 4113, the carrier loses the outcome with which the target asks for a cancelled command.
#[test]
fn deliver_cancelled_command_through_a_carrier_that_lost_the_request() {
    check_delivery(FleetFormat::V4, 4100..4140, CARRIED_SESSIONS);
}

#[test]
#[ignore = "takes minutes"]
fn end_every_command_through_a_carrier_in_many_seeds() {
    check_delivery(FleetFormat::V4, 4000..7000, CARRIED_SESSIONS);
}

/// In seed 6879, no gateway has the request when its forwarding period on the carrier ends.
#[test]
fn end_cancelled_command_whose_target_meets_only_a_carrier() {
    check_delivery(FleetFormat::V4, 6860..6900, CARRIED_SESSIONS);
}
