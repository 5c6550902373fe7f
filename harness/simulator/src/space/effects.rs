//! Carries out what satellites and gateways ask for, and shows the observer what the honest ones do.

use super::host::HostId;
use super::{Space, SpaceEvent};
use crate::context::Context;
use crate::ground::{GroundEvent, Item, Origin};
use orbital_gateway::{GatewayEffects, LogRequest, ValidatorMessage};
use orbital_protocol::FromGateway;
use orbital_relay::{NodeEvent, Transmit, Write};
use orbital_satellite::{ExecutionRequest, ExecutionResult, SatelliteEffects};
use std::sync::Arc;

impl Space {
    /// Polls every host that has had input.
    pub fn poll_hosts(&mut self, context: &mut Context) {
        while let Some(id) = self.unpolled.pop_first() {
            let Some(host) = self.hosts.get_mut(&id) else { continue };
            let _span = tracing::debug_span!("poll", now = %context.now, node = %id.node).entered();
            let now = context.get_local_time(id.node);
            let uptime_ms = context.now.get_ms_since(host.start_time);
            if let Some(satellite) = host.get_satellite() {
                satellite.handle_uptime(uptime_ms);
                let effects = satellite.poll_effects(now);
                self.apply_satellite_effects(context, id, effects);
            } else if let Some(gateway) = host.get_gateway() {
                gateway.get_radio_mut().handle_uptime(now, uptime_ms);
                let effects = gateway.poll_effects(now);
                self.apply_gateway_effects(context, id, effects);
            }
        }
    }

    fn apply_satellite_effects(&mut self, context: &mut Context, id: HostId, effects: SatelliteEffects) {
        let SatelliteEffects { is_counter_increment_due, writes, transmits, request, events } = effects;
        self.apply_common_effects(context, id, writes, transmits, events);
        let host = self.hosts.entry(id).or_default();
        host.counter = host.counter.map(|counter| counter + u64::from(is_counter_increment_due));
        let (command, result) = match request {
            None => return,
            Some(ExecutionRequest::Recover(command)) => (command, ExecutionResult::Failed),
            Some(ExecutionRequest::Run(execution)) => {
                if host.is_honest() {
                    context.observer.observe_execution(context.now, id.node, execution.command);
                }
                if self.options.has_command_reviews {
                    crate::ground::schedule_run_reviews(context, execution.command);
                }
                if let (orbital_protocol::CommandAction::GenerateKey {}, Some(satellite)) =
                    (&execution.order.action, host.get_satellite())
                {
                    let signer = context.keys.context.scheme.create_signer(execution.command.0);
                    context.installed_keys.entry(id.node).or_default().push(signer);
                    satellite.handle_next_key(execution.command, context.list_signers(id.node));
                }
                (execution.command, ExecutionResult::Succeeded)
            }
        };
        if let Some(satellite) = host.get_satellite() {
            satellite.handle_execution_result(context.get_local_time(id.node), command, result);
        }
        self.unpolled.insert(id);
    }

    fn apply_gateway_effects(&mut self, context: &mut Context, id: HostId, effects: GatewayEffects) {
        let GatewayEffects { writes, transmits, wan_messages, validator_messages, log_requests, events } = effects;
        self.apply_common_effects(context, id, writes, transmits, events);
        let gateway = id.node;
        for (peer, message) in wan_messages {
            let recipient = self.select_host(peer, gateway);
            if let Some(&session) = self.wan_sessions.get(&(id, recipient)) {
                let message = Box::new(message);
                context.schedule_delivery(
                    gateway,
                    peer,
                    SpaceEvent::WanMessage { sender: id, recipient, session, message },
                );
            }
        }
        for ValidatorMessage { center: addressee, message } in validator_messages {
            let host = &self.hosts[&id];
            if let FromGateway::Evidence(evidence) = &message
                && let Some(relay) = host.get_relay()
                && host.is_honest()
            {
                context.observe_evidence(&relay.get_root_state().registry, evidence);
            }
            let message = Arc::new(message);
            for center in context.list_linked_centers(gateway) {
                if addressee.is_none_or(|addressee| addressee == center) {
                    let message = Arc::clone(&message);
                    context.schedule_delivery(gateway, center, GroundEvent::FromGateway { gateway, center, message });
                }
            }
        }
        for batch in LogRequest::split_into_batches(log_requests) {
            let center = batch[0].center;
            let create_item =
                |LogRequest { id, entry, .. }| Item::new(entry, Origin::Gateway { gateway, request_id: id });
            let item = Box::new(Item::from_batch(batch.into_iter().map(create_item)));
            context.schedule_delivery(gateway, gateway, GroundEvent::LogRequest { center, item });
        }
    }

    fn apply_common_effects(
        &mut self,
        context: &mut Context,
        id: HostId,
        writes: Vec<Write>,
        transmits: Vec<Transmit>,
        events: Vec<NodeEvent>,
    ) {
        let host = self.hosts.entry(id).or_default();
        host.disk.apply_writes(writes);
        for Transmit { peer, datagram } in transmits {
            self.channel.send_datagram(context.now, id.node, peer, datagram);
        }
        let deadline = host.get_radio().and_then(|radio| radio.get_deadline());
        let deadline = deadline.map(|deadline| context.convert_local_time(id.node, deadline));
        // A clock before the mission's start stands still, and the timers of a node do not.
        let is_clock_stopped = context.get_local_time(id.node).0 == 0;
        let is_honest = host.is_honest();
        let uptime_deadline = match host.get_radio() {
            Some(node) if is_clock_stopped && (is_honest || id.node.is_satellite()) => node.get_deadline(),
            // A Byzantine gateway has the running clock only in its radio.
            Some(node) if is_clock_stopped => {
                let radio = node.get_radio_mut();
                radio.get_deadline().map(|deadline| radio.get_clock().convert_deadline(deadline))
            }
            _ => None,
        };
        let deadline = deadline.into_iter().chain(uptime_deadline.map(|delay| context.now.add_ms(delay.0))).min();
        host.timer.set_deadline(context, deadline, SpaceEvent::Timeout(id));

        if !host.is_honest() {
            return;
        }
        let Some(relay) = host.process.as_ref().and_then(|(_, machine)| machine.get_relay()) else { return };
        let witnessed = relay.get_replica().get_witnessed_block();
        let head_position = relay.get_replica().get_snapshot().head.header.get_position();
        let positions = (head_position, witnessed.map(|block| block.head.header.compute_id()));
        if host.observed_positions.replace(positions) != Some(positions) {
            for state in witnessed.map(|block| &block.state).into_iter().chain([&**relay.get_root_state()]) {
                context.observer.observe_root_state(context.now, id.node, state);
            }
        }
        if id.node.is_satellite() {
            self.disputes.record_chain(id.node, relay.get_replica());
        }
        for event in events {
            tracing::debug!(?event);
            match event {
                NodeEvent::Witnessed { .. } => {}
                NodeEvent::Head { .. } => {
                    context.observer.observe_head(context.now, id.node, relay.get_replica().get_snapshot())
                }
                NodeEvent::View { view, .. } => {
                    context.observer.observe_view(relay.get_root_state().registry.committee.epoch, view)
                }
                NodeEvent::Outcome(outcome) => context.observer.observe_decision(context.now, &outcome),
            }
        }
    }
}
