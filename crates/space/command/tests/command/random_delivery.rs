//! Seeds that draw small quotas, the end of the epoch, restarts and lost messages, with cancellations in flight.

use crate::cancellation_delivery::{create_current_boot, create_filled_courier, set_epoch_status};
use crate::courier::restore_courier;
use crate::{ledger::*, satellite::*};
use orbital_command::GateLimits;
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const CARRIER: NodeId = NodeId(1);

struct Network {
    satellite: TestSatellite,
    couriers: BTreeMap<NodeId, Courier>,
    signer: Arc<dyn Signer>,
    seed: u64,
    draw_count: u64,
    /// The commands of which each node has received a cancellation.
    cancelled: BTreeSet<(NodeId, CommandId)>,
    /// The commands that the gateway has sent before it received their cancellations.
    released: BTreeSet<CommandId>,
    saved_states: BTreeMap<NodeId, Vec<u8>>,
    has_message_loss: bool,
}

impl Network {
    fn new(seed: u64, max_pending_count: usize) -> Self {
        let satellite =
            TestSatellite::with_limits(GateLimits { max_pending_count, max_record_count: 2 * max_pending_count });
        let ledger = &satellite.ledger;
        let mut couriers =
            BTreeMap::from([GATEWAY, CARRIER, TARGET].map(|node| (node, create_filled_courier(ledger, node, &[]))));
        let config = ChainConfig { boot: create_current_boot(), is_disk_current: true, disk_time: MissionTime(1) };
        couriers.get_mut(&TARGET).unwrap().start_chain(satellite.now, config, Arc::default());
        let signer = ledger.keys.create_signer(KeyOwner::Satellite(TARGET));
        Self {
            satellite,
            couriers,
            signer,
            seed,
            draw_count: 0,
            cancelled: BTreeSet::new(),
            released: BTreeSet::new(),
            saved_states: BTreeMap::new(),
            has_message_loss: true,
        }
    }

    fn draw_number(&mut self, bound: usize) -> usize {
        self.draw_count += 1;
        usize::from(codec::hash_value("test", &(self.seed, self.draw_count)).0[0]) % bound
    }

    fn get_courier(&mut self, node: NodeId) -> &mut Courier {
        self.couriers.get_mut(&node).unwrap()
    }

    fn submit_bundle(&mut self, bundle: Arc<CommandBundle>) {
        let now = self.satellite.now;
        self.cancelled
            .extend(bundle.get_command().unwrap().order.compute_cancelled_id().map(|command| (GATEWAY, command)));
        let _ = self.get_courier(GATEWAY).insert_bundle(now, Source::Local, bundle);
    }

    fn restart_node(&mut self, node: NodeId) {
        let now = self.satellite.now;
        if let Some(state) = self.get_courier(node).take_state() {
            self.saved_states.insert(node, codec::encode(&state));
        }
        let state = self.saved_states.get(&node).map(|bytes| codec::decode(bytes).unwrap()).unwrap_or_default();
        let mut courier = restore_courier(&self.satellite.ledger, now, node, ContactPlan::default(), state);
        if node == TARGET {
            self.satellite.restart_gate();
            let chain_state = self.get_courier(TARGET).take_chain_state();
            courier.start_chain(now, self.satellite.gate.create_chain_config(), chain_state);
        }
        self.couriers.insert(node, courier);
        self.run_gate_until(now);
    }

    /// With `has_message_loss`, loses a quarter of the messages, as a pass that is cut does with those before a gap.
    fn run_pass(&mut self, first: NodeId, second: NodeId) {
        let now = self.satellite.now;
        for (node, peer) in [(first, second), (second, first)] {
            self.get_courier(node).open_session(now, peer, SessionKind::TwoWayPass);
        }
        for (sender, receiver) in [(first, second), (second, first)].repeat(12) {
            let Some(message) = self.get_courier(sender).poll_message(now, receiver, Urgency::Normal) else { continue };
            let mut orders = Vec::new();
            if let CourierMessage::Bundles { finality, leaves } = &message {
                let bundles = leaves.iter().map(|leaf| leaf.clone().into_bundle(finality.clone()));
                orders.extend(bundles.map(|bundle| bundle.get_command().unwrap().order.clone()));
            }
            let commands = orders.iter().map(CommandOrder::compute_id);
            self.released.extend(commands.filter(|command| !self.cancelled.contains(&(GATEWAY, *command))));
            if !self.has_message_loss || self.draw_number(4) > 0 {
                let cancelled = orders.iter().filter_map(CommandOrder::compute_cancelled_id);
                self.cancelled.extend(cancelled.map(|command| (receiver, command)));
                self.get_courier(receiver).handle_message(now, sender, message, true);
                self.run_gate_until(now);
            }
        }
        for (node, peer) in [(first, second), (second, first)] {
            self.get_courier(node).close_session(peer);
        }
    }

    fn run_gate_until(&mut self, end: MissionTime) {
        let courier = self.couriers.get_mut(&TARGET).unwrap();
        let mut bundles = Vec::from_iter(courier.list_bundles().map(|(command, bundle)| (*command, bundle.clone())));
        bundles.sort_by_key(|(_, bundle)| (bundle.get_command().unwrap().order.action.is_control(), bundle.index));
        for (command, bundle) in bundles {
            if self.satellite.gate.is_new_copy(&command, bundle.get_command().unwrap())
                && self.satellite.receive_bundle(&bundle).is_ok()
            {
                courier.record_admission(&bundle);
            }
        }
        self.satellite.run_gate_until(end);
        for outcome in std::mem::take(&mut self.satellite.outcomes) {
            let is_cancelled =
                self.cancelled.contains(&(TARGET, outcome.command)) || !self.released.contains(&outcome.command);
            let has_run = outcome.kind == OutcomeKind::Executed && self.satellite.executed.contains(&outcome.command);
            assert!(!(has_run && is_cancelled), "seed {}: the cancelled command {} ran", self.seed, outcome.command);
            courier.record_outcome(end, outcome);
        }
        courier.sign_links(end, &self.signer, Some(0));
    }
}

#[test]
fn start_no_command_that_was_cancelled_before_its_uplink_or_on_board() {
    let mut execution_count = 0;
    for seed in 0..150 {
        let mut network = Network::new(seed, 4 + seed as usize % 13);
        let mut orders = Vec::<CommandOrder>::new();
        let closing_step = 20 + network.draw_number(60) as u128;
        for step in 0..70 {
            network.run_gate_until(network.satellite.now.add_ms(from_minutes(10).0));
            if step == closing_step {
                let root = set_epoch_status(&mut network.satellite.ledger, EpochStatus::Closed);
                let now = network.satellite.now;
                network.get_courier(TARGET).set_root_state(now, root);
            }
            let node = [GATEWAY, CARRIER][network.draw_number(2)];
            let (now, root) = (network.satellite.now, Arc::new(network.satellite.ledger.head.state.clone()));
            match network.draw_number(8) {
                0 | 1 if step < closing_step => {
                    let mut order = network.satellite.issue_order(create_burn(step));
                    order.execute_at = [None, Some(now.add_ms(from_hours(4).0))][network.draw_number(2)];
                    order.extensions.owner = Some(BOTH_OPERATORS[0]);
                    // The others are never approved.
                    if network.draw_number(3) > 0 {
                        let bundle = network.satellite.ledger.finalize_order(&order);
                        network.submit_bundle(bundle);
                    }
                    orders.push(order);
                }
                2 | 3 if step < closing_step && !orders.is_empty() => {
                    let order = orders[network.draw_number(orders.len())].create_cancellation(step.to_le_bytes());
                    let signer = BOTH_OPERATORS[network.draw_number(2)];
                    let bundle = network.satellite.ledger.log_order(&order, &[signer]);
                    network.submit_bundle(bundle);
                }
                4 => network.get_courier(node).set_root_state(now, root),
                5 => network.run_pass(GATEWAY, CARRIER),
                _ => network.run_pass(node, TARGET),
            }
        }
        execution_count += network.satellite.executed.len();
    }
    assert!(execution_count > 150, "execution_count {execution_count}");
}

#[test]
fn end_every_command_and_cancellation_after_restarts_and_message_loss_stop() {
    end_every_order_through_passes(&[(GATEWAY, TARGET)]);
}

#[test]
fn end_every_command_and_cancellation_through_carrier_after_restarts() {
    end_every_order_through_passes(&[(GATEWAY, CARRIER), (CARRIER, TARGET), (GATEWAY, CARRIER)]);
}

/// After the last fault, only the `final_passes` occur, once per hour.
fn end_every_order_through_passes(final_passes: &[(NodeId, NodeId)]) {
    for seed in 0..100 {
        let mut network = Network::new(seed, 256);
        let mut burns = Vec::<CommandOrder>::new();
        let mut open_commands = BTreeSet::new();
        for step in 0..50 {
            network.run_gate_until(network.satellite.now.add_ms(from_minutes(10).0));
            match network.draw_number(8) {
                0 => {
                    let mut order = network.satellite.issue_order(create_burn(step));
                    order.extensions.owner = Some(BOTH_OPERATORS[0]);
                    let bundle = network.satellite.ledger.finalize_order(&order);
                    network.submit_bundle(bundle);
                    open_commands.insert(order.compute_id());
                    burns.push(order);
                }
                1 | 2 if !burns.is_empty() => {
                    let order = burns.remove(network.draw_number(burns.len())).create_cancellation([0; 16]);
                    let signer = BOTH_OPERATORS[network.draw_number(2)];
                    let bundle = network.satellite.ledger.log_order(&order, &[signer]);
                    network.submit_bundle(bundle);
                    open_commands.insert(order.compute_id());
                }
                3 | 4 => {
                    let node = [GATEWAY, CARRIER, TARGET][network.draw_number(3)];
                    network.restart_node(node);
                }
                5 => network.run_pass(GATEWAY, CARRIER),
                6 => network.run_pass(CARRIER, TARGET),
                _ => network.run_pass(GATEWAY, TARGET),
            }
        }
        network.has_message_loss = false;
        // These passes precede every `not_after`, so no expiry ends a stalled command.
        for _ in 0..4 {
            network.run_gate_until(network.satellite.now.add_ms(from_hours(1).0));
            network.satellite.open_ground_pass();
            final_passes.iter().for_each(|&(first, second)| network.run_pass(first, second));
        }
        for outcome in network.get_courier(GATEWAY).list_outcomes(TARGET).filter(|outcome| outcome.kind.is_terminal()) {
            open_commands.remove(&outcome.command);
        }
        assert!(open_commands.is_empty(), "seed {seed}: no terminal outcome for {open_commands:?}");
    }
}
