//! The connections among validators and between validators and gateways, and the delivery of their messages.

use super::validator::{Input, InstanceId, Validator};
use super::{Ground, GroundEvent};
use crate::context::Context;
use crate::space::SpaceEvent;
use orbital_protocol::{FromGateway, LogId, NodeId, ToGateway, ValidatorId};
use orbital_validator_proto::PeerMessage;
use rand::RngExt;
use std::collections::BTreeSet;
use std::sync::Arc;

impl Ground {
    pub(super) fn update_peer_connections(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let runs_consensus =
            |validator: &&Validator| validator.get_epoch().is_some_and(|epoch| epoch.is_running_consensus());
        let mut connections = BTreeSet::new();
        let mut inputs = Vec::new();
        for first in self.validators.values().filter(runs_consensus) {
            for number in
                (1..=orbital_scenario::VALIDATOR_COUNT).map(ValidatorId).filter(|number| *number != first.id.number)
            {
                let mut peers = self
                    .list_validators(first.id.log)
                    .filter(|second| second.id.number == number)
                    .filter(runs_consensus);
                let connection =
                    peers.find(|second| self.can_communicate(first, second)).map(|second| (first.id, second.id));
                if connection.is_none_or(|connection| !self.peer_connections.contains(&connection)) {
                    inputs.push((first.id, Input::PeerConnection(number, connection.is_some())));
                }
                connections.extend(connection);
            }
        }
        self.peer_connections = connections;
        inputs.into_iter().try_for_each(|(id, input)| self.deliver_input(context, id, input))
    }

    /// The validator dials again at once.
    pub(super) fn close_peer_connection(&mut self, context: &mut Context, id: InstanceId, peer: ValidatorId) {
        let is_closed = |first: InstanceId, second: InstanceId| first == id && second.number == peer;
        self.peer_connections.retain(|&(first, second)| !is_closed(first, second) && !is_closed(second, first));
        context.schedule_after(0, GroundEvent::PeerConnectionsChanged);
    }

    pub(super) fn update_gateway_connections(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let previous = std::mem::take(&mut self.gateway_connections);
        let mut greeted_pairs = BTreeSet::new();
        for validator in self.validators.values().filter(|validator| validator.is_running() && !validator.is_isolated) {
            let center = validator.id.log.center;
            for gateway in context.list_linked_centers(center) {
                if !self.can_reach_gateway(validator, gateway) {
                    continue;
                }
                self.gateway_connections.insert((validator.id, gateway));
                if previous.contains(&(validator.id, gateway)) {
                    continue;
                }
                if greeted_pairs.insert((gateway, center)) {
                    context.schedule_delivery(center, gateway, SpaceEvent::ValidatorConnected { gateway, center });
                }
            }
        }
        for (id, gateway) in self.gateway_connections.difference(&previous).copied().collect::<Vec<_>>() {
            self.deliver_input(context, id, Input::Gateway(gateway, FromGateway::RepeatCommands))?;
        }
        Ok(())
    }

    /// Makes the validators connect again to a gateway that has restarted.
    pub(super) fn reconnect_gateway(&mut self, context: &mut Context, gateway: NodeId) -> anyhow::Result<()> {
        self.gateway_connections.retain(|(_, other)| *other != gateway);
        self.update_gateway_connections(context)
    }

    pub(super) fn send_to_gateway(
        &self,
        context: &mut Context,
        sender: &Validator,
        gateway: NodeId,
        message: &Arc<ToGateway>,
    ) {
        let InstanceId { log, number: validator, .. } = sender.id;
        let is_suppressed = sender.is_faulty && matches!(**message, ToGateway::Evidence(_));
        if self.gateway_connections.contains(&(sender.id, gateway)) && !is_suppressed {
            context.schedule_delivery(
                log.center,
                gateway,
                SpaceEvent::ToGateway { log, validator, gateway, message: Arc::clone(message) },
            );
        }
    }

    pub(super) fn deliver_gateway_message(
        &mut self,
        context: &mut Context,
        gateway: NodeId,
        center: NodeId,
        message: &FromGateway,
    ) -> anyhow::Result<()> {
        if !context.are_centers_linked(gateway, center) {
            return Ok(());
        }
        if let FromGateway::Head(update) = message {
            self.update_client_head(context, center, update)?;
        }
        let logs = (0..=self.get_current_log(center).epoch).map(|epoch| LogId { center, epoch });
        let recipients = logs.flat_map(|log| self.list_validators(log)).filter(|validator| {
            // Every gateway sends every head. Copying one that the validator would ignore dominated large runs.
            validator.get_node().is_some_and(|node| match message {
                FromGateway::Head(update) => node.is_head_relevant(gateway, update.head.header.get_position()),
                FromGateway::Witnessed(anchors) => anchors.iter().any(|anchor| node.is_anchor_relevant(anchor)),
                _ => true,
            }) && self.gateway_connections.contains(&(validator.id, gateway))
        });
        for id in recipients.map(|validator| validator.id).collect::<Vec<_>>() {
            if !self.intercept_request(context, id, gateway, message) {
                self.deliver_input(context, id, Input::Gateway(gateway, message.clone()))?;
            }
        }
        Ok(())
    }

    pub(super) fn send_to_peers(
        &self,
        context: &mut Context,
        sender: InstanceId,
        number: Option<ValidatorId>,
        message: &PeerMessage,
    ) {
        let peers =
            self.list_validators(sender.log).filter(|peer| number.is_none_or(|number| peer.id.number == number));
        for peer in peers.filter(|peer| self.peer_connections.contains(&(sender, peer.id))) {
            if peer.is_isolated
                || self.validators[&sender].is_isolated
                || context.random.random_bool(self.options.validator_message_loss)
            {
                continue;
            }
            let delay_ms = 1 + context.random.random_range(0..=self.options.validator_jitter_ms);
            let input = Box::new(Input::Peer(sender.number, message.clone()));
            context.schedule_after(
                delay_ms,
                GroundEvent::ValidatorInput { sender, recipient: peer.id, start_count: peer.start_count, input },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Simulation, SimulationOptions, ground::Output};
    use orbital_protocol::FinalityMode;
    use orbital_scenario::Scenario;

    #[test]
    fn send_anchors_again_when_wiped_gateway_has_caught_up() {
        [FinalityMode::Witness, FinalityMode::TwoPhase].into_iter().for_each(assert_anchors_are_sent_again);
    }

    fn assert_anchors_are_sent_again(finality: FinalityMode) {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/short/scenario.toml");
        let scenario = Scenario { finality, ..Scenario::read_file(path.as_ref()).unwrap() };
        let options = SimulationOptions::default();
        let mut simulation = Simulation::new(&scenario, &options);
        let center = NodeId::FIRST_CENTER;
        let genesis = simulation.get_client_head(center).clone();
        loop {
            simulation.run_until(simulation.get_time().add_ms(300_000)).unwrap();
            assert!(simulation.get_time() < scenario.duration, "no anchor was sent again");
            let head = simulation.get_client_head(center).clone();
            let validator = simulation.ground.validators.values_mut().next().unwrap();
            let anchor_counts = [&head, &genesis, &head].map(|head| {
                let input = Input::Gateway(center, FromGateway::Head(Box::new(head.create_update(None))));
                let outputs = validator.handle_input(&mut simulation.context, &options, input).unwrap();
                outputs.iter().filter(|output| matches!(output, Output::SendToGateway(_, ToGateway::Anchor(_)))).count()
            });
            assert_eq!(anchor_counts[..2], [0, 0]);
            if anchor_counts[2] > 0 {
                return;
            }
        }
    }
}
