//! Passes a center's earlier epochs to validators on new machines.
//!
//! No configuration names the machines that were replaced, but the gateway announces the new ones. So each replaced
//! validator dials its successors, and serves their requests on that connection.

use super::serve_peer;
use crate::node::Node;
use anyhow::Context;
use orbital_net::{Connection, PeerKey, Service};
use orbital_protocol::{LogId, ValidatorId};
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{sync::Notify, task::JoinSet, time::timeout};

/// Each log that a successor fetches takes one connection.
const DIAL_INTERVAL: Duration = Duration::from_secs(2);

/// The newest unused connection of each replaced validator that has ever connected.
#[derive(Default)]
pub(crate) struct Predecessors {
    connections: Mutex<BTreeMap<ValidatorId, Option<Connection>>>,
    arrival: Notify,
}

impl Predecessors {
    pub fn list_numbers(&self) -> Vec<ValidatorId> {
        self.connections.lock().keys().copied().collect()
    }

    pub async fn take_connection(&self, number: ValidatorId) -> anyhow::Result<Connection> {
        let wait_for_connection = async {
            loop {
                let arrival = self.arrival.notified();
                if let Some(connection) = self.connections.lock().get_mut(&number).and_then(Option::take) {
                    return connection;
                }
                arrival.await;
            }
        };
        timeout(2 * DIAL_INTERVAL, wait_for_connection).await.context("the replaced validator has not connected")
    }
}

/// Returns the last log of the validator with `key` and its number there, if it was replaced in the node's center.
pub(crate) fn identify_predecessor(node: &Node, key: &PeerKey) -> Option<(LogId, ValidatorId)> {
    let view = node.get_view();
    let registry = &view.snapshot.state.registry;
    let center = node.config.center;
    let log = LogId { center, epoch: view.identify_validator(center, key)? };
    let number = registry.get_validators(log)?.find_validator(key)?;
    (registry.get_current_log(center) != Some(log)).then_some((log, number))
}

pub(crate) fn accept_predecessor(node: &Node, last_log: LogId, number: ValidatorId, connection: Connection) {
    node.predecessors.connections.lock().insert(number, Some(connection));
    node.predecessors.arrival.notify_waiters();
    node.driver.send_event(move |driver| driver.machine.handle_predecessor(last_log, number));
}

/// Dials the successors for as long as this validator runs as a replaced one.
pub(crate) async fn offer_logs(node: Arc<Node>) {
    let mut offers = JoinSet::new();
    loop {
        tokio::time::sleep(DIAL_INTERVAL).await;
        while offers.try_join_next().is_some() {}
        let head = node.get_snapshot();
        let current_log = head.state.registry.get_current_log(node.config.center);
        if current_log.is_some_and(|log| node.machine_config.find_member(&head, log).is_some()) {
            continue;
        }
        for address in node.addresses.list_new_peer_addresses(&node.config) {
            let node = node.clone();
            offers.spawn(async move {
                if let Err(error) = serve_successor(node, address).await {
                    tracing::debug!(%address, "the connection to a successor has ended: {error:#}");
                }
            });
        }
    }
}

async fn serve_successor(node: Arc<Node>, address: SocketAddr) -> anyhow::Result<()> {
    let connection = node.get_identity().endpoint.connect_address(address, None, Service::ReverseCatchUp).await?;
    serve_peer(node, connection).await
}
