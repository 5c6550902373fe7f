//! The connections among validators and between validators and gateways, and the delivery of their messages.

use super::validator::{Input, InstanceId, Message, Validator};
use super::{Ground, GroundEvent};
use crate::context::Context;
use crate::space::SpaceEvent;
use orbital_protocol::{FromGateway, LogId, NodeId, RootSnapshot, ToGateway, ValidatorId};
use rand::RngExt;
use std::collections::BTreeSet;
use std::sync::Arc;

pub(super) fn report_disconnection(context: &mut Context, id: InstanceId, gateway: NodeId) {
    context.schedule_after(0, SpaceEvent::ValidatorDisconnected { gateway, log: id.log, validator: id.number });
}

impl Ground {
    pub(super) fn update_peer_connections(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let mut connections = BTreeSet::new();
        for first in self.validators.values().filter(|validator| validator.get_finality().is_some()) {
            let peers = self.list_validators(first.id.log).filter(|second| {
                second.get_finality().is_some()
                    && first.id.number != second.id.number
                    && self.can_communicate(first, second)
            });
            connections.extend(peers.map(|second| (first.id, second.id)));
        }
        let previous = std::mem::replace(&mut self.peer_connections, connections);
        for id in self.validators.keys().copied().collect::<Vec<_>>() {
            let peers: Vec<_> =
                self.list_validators(id.log).map(|peer| peer.id).filter(|peer| peer.number != id.number).collect();
            for &peer in &peers {
                let is_connected = |peer: InstanceId| self.peer_connections.contains(&(id, peer));
                if !peers.iter().any(|&twin| twin.number == peer.number && is_connected(twin)) {
                    self.deliver_input(context, id, Input::PeerConnection(peer.number, false))?;
                } else if is_connected(peer) && !previous.contains(&(id, peer)) {
                    self.deliver_input(context, id, Input::PeerConnection(peer.number, true))?;
                }
            }
            // The clock may have changed.
            self.deliver_input(context, id, Input::Timeout)?;
        }
        Ok(())
    }

    pub(super) fn update_gateway_connections(&mut self, context: &mut Context) -> anyhow::Result<()> {
        let previous = std::mem::take(&mut self.gateway_connections);
        let mut greeted_pairs = BTreeSet::new();
        for validator in self.validators.values() {
            let Some(finality) = validator.get_finality() else { continue };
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
                for message in finality.list_gateway_messages(validator.get_log())? {
                    self.send_to_gateway(context, validator, gateway, &Arc::new(message));
                }
            }
        }
        for &(id, gateway) in previous.difference(&self.gateway_connections) {
            report_disconnection(context, id, gateway);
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
        let mut position = None;
        if let FromGateway::Head(update) = message {
            position = Some(update.head.header.get_position());
            self.update_client_head(context, center, update)?;
        }
        let logs = (0..=self.get_current_log(center).epoch).map(|epoch| LogId { center, epoch });
        let recipients = logs.flat_map(|log| self.list_validators(log)).filter(|validator| {
            // Every gateway sends every head. Copying one that the validator would ignore dominated large runs.
            let is_news = |snapshot: &RootSnapshot| {
                position.is_none_or(|position| position > snapshot.head.header.get_position())
            };
            validator.get_finality().is_some_and(|finality| is_news(finality.get_snapshot()))
                && self.can_reach_gateway(validator, gateway)
        });
        for id in recipients.map(|validator| validator.id).collect::<Vec<_>>() {
            self.deliver_input(context, id, Input::Gateway(message.clone()))?;
        }
        Ok(())
    }

    pub(super) fn send_to_peers(
        &self,
        context: &mut Context,
        sender: InstanceId,
        number: Option<ValidatorId>,
        message: &Message,
    ) {
        let peers =
            self.list_validators(sender.log).filter(|peer| number.is_none_or(|number| peer.id.number == number));
        for peer in peers.filter(|peer| self.peer_connections.contains(&(sender, peer.id))) {
            if context.random.random_bool(self.options.validator_message_loss) {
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
