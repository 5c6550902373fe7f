//! Connections to every gateway that the validator can reach, so that no single gateway can cut off the center.

use crate::{gateway_queue::GatewayQueue, node::Node};
use anyhow::Context;
use orbital_config::{CONFIG_POLL_INTERVAL, ConfigWatcher, ValidatorConfig};
use orbital_net::{Frame, PeerConnection, PeerEvent, PeerKey, PeerOptions, RemotePeer, Service};
use orbital_protocol::{FromGateway, NodeId, Registry, RootUpdate, Signer, ToGateway};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{sync::Notify, task::JoinHandle};

const OPTIONS: PeerOptions = PeerOptions {
    // What does not fit waits in the `GatewayQueue`, where an urgent message can overtake it.
    max_queued_bytes: 256 << 10,
    min_redial_delay: Duration::from_millis(20),
    max_redial_delay: Duration::from_millis(500),
};

/// The gateway's address, its key and this validator's key that a dialer uses.
type Route = (SocketAddr, [PeerKey; 2]);

#[derive(Default)]
struct Outbox {
    /// `None` while the connection is down. A new connection receives everything that is still pending.
    queue: Mutex<Option<GatewayQueue>>,
    arrival: Notify,
    /// The pending messages follow the first head of a connection, so that a gateway that is behind gets the newer head first.
    awaits_head: AtomicBool,
}

struct GatewayLink {
    route: Route,
    connection: Arc<PeerConnection>,
    outbox: Arc<Outbox>,
    sender_task: JoinHandle<()>,
}

impl Drop for GatewayLink {
    fn drop(&mut self) {
        self.sender_task.abort();
    }
}

#[derive(Default)]
pub(crate) struct Gateways(RwLock<BTreeMap<NodeId, GatewayLink>>);

impl Gateways {
    /// Sends `message` to the gateway of `center`, or to all.
    pub fn send_message(&self, registry: &Registry, center: Option<NodeId>, message: &ToGateway) {
        let frame = Frame::encode_message(message);
        for (_, link) in self.0.read().iter().filter(|(id, _)| center.is_none_or(|center| center == **id)) {
            let mut queue = link.outbox.queue.lock();
            match queue.as_mut().map(|queue| queue.push_message(registry, message, frame.clone())) {
                Some(Ok(())) => link.outbox.arrival.notify_one(),
                Some(Err(_)) => {
                    *queue = None;
                    link.connection.request_redial();
                }
                None => {}
            }
        }
    }

    pub fn close_connections(&self) {
        self.0.write().clear();
    }
}

pub(crate) async fn follow_addresses(node: Arc<Node>, mut watcher: ConfigWatcher<ValidatorConfig>) {
    loop {
        tokio::time::sleep(CONFIG_POLL_INTERVAL).await;
        if let Some(config) = watcher.poll_change() {
            node.gateway_addresses.send_replace(config.gateways.clone());
        }
    }
}

/// Keeps a dialer and a head probe for each gateway. The probe lets a validator catch up whose head is too old to know
/// the gateway's key.
pub(crate) async fn maintain_connections(node: Arc<Node>) {
    let mut snapshots = node.snapshot.subscribe();
    let mut addresses = node.gateway_addresses.subscribe();
    let mut probes = tokio::task::JoinSet::new();
    addresses.mark_changed();
    loop {
        tokio::select! {
            _ = snapshots.changed() => {}
            _ = addresses.changed() => {
                probes.shutdown().await;
                for gateway in addresses.borrow().iter() {
                    probes.spawn(probe_gateway(node.clone(), gateway.center, gateway.address));
                }
            }
        }
        update_dialers(&node);
    }
}

/// Dials each configured gateway that has no dialer for the current address and keys.
fn update_dialers(node: &Arc<Node>) {
    let snapshot = node.get_snapshot();
    let identity = node.get_identity();
    let mut dialers = node.gateways.0.write();
    let gateways = node.gateway_addresses.borrow().clone();
    dialers.retain(|center, _| gateways.iter().any(|gateway| gateway.center == *center));
    for gateway in gateways {
        let center = gateway.center;
        let Some(key) = snapshot.state.registry.centers.get(&center).map(|center| center.gateway.ed25519) else {
            continue;
        };
        let route = (gateway.address, [key, identity.keys.get_ed25519_key()]);
        if dialers.get(&center).is_none_or(|link| link.route != route) {
            let peer = RemotePeer { address: gateway.address, key };
            let node = node.clone();
            let endpoint = identity.endpoint.clone();
            let outbox = Arc::new(Outbox::default());
            let event_outbox = outbox.clone();
            let handle_event = move |event| handle_event(node.clone(), center, event_outbox.clone(), event);
            let connection =
                Arc::new(PeerConnection::spawn_dialer(endpoint, peer, Service::Anchoring, OPTIONS, handle_event));
            let sender_task = tokio::spawn(send_queued_frames(outbox.clone(), connection.clone()));
            dialers.insert(center, GatewayLink { route, connection, outbox, sender_task });
        }
    }
}

async fn send_queued_frames(outbox: Arc<Outbox>, connection: Arc<PeerConnection>) {
    loop {
        let frame = outbox.queue.lock().as_mut().and_then(GatewayQueue::pop_frame);
        match frame {
            Some(frame) => drop(connection.send_frame(frame).await),
            None => outbox.arrival.notified().await,
        }
    }
}

async fn probe_gateway(node: Arc<Node>, center: NodeId, address: SocketAddr) {
    let adopt_head = async |endpoint: &orbital_net::Endpoint| {
        let Some(update) = endpoint.probe_head(center, address, &node.get_snapshot()).await? else { return Ok(()) };
        deliver_message(&node, center, FromGateway::Head(update)).await;
        anyhow::Ok(())
    };
    loop {
        tokio::time::sleep(orbital_net::HEAD_PROBE_INTERVAL).await;
        if node.gateways.0.read().get(&center).is_some_and(|link| link.connection.is_connected()) {
            continue;
        }
        if let Err(error) = adopt_head(&node.get_identity().endpoint).await {
            tracing::debug!(%center, "head probe failed: {error:#}");
        }
    }
}

async fn handle_event(node: Arc<Node>, center: NodeId, outbox: Arc<Outbox>, event: PeerEvent) {
    match event {
        PeerEvent::Up => {
            let key = node.get_identity().keys.get_ed25519_key();
            *outbox.queue.lock() = Some(GatewayQueue::new(&node.get_snapshot().state.registry, &key));
            outbox.awaits_head.store(true, Ordering::Relaxed);
        }
        PeerEvent::Received(payload) => match orbital_net::decode_message(&payload) {
            Ok(FromGateway::ValidatorAddresses(addresses)) => node.addresses.replace_addresses(center, addresses),
            Ok(FromGateway::Head(update)) => match complete_head(&node, center, update).await {
                Ok(update) => {
                    deliver_message(&node, center, FromGateway::Head(update)).await;
                    if outbox.awaits_head.swap(false, Ordering::Relaxed) {
                        deliver_message(&node, center, FromGateway::RepeatCommands).await;
                    }
                }
                Err(error) => {
                    tracing::warn!(%center, "cannot fetch the root head that a gateway has announced: {error:#}");
                    node.gateways.0.read().get(&center).into_iter().for_each(|link| link.connection.request_redial());
                }
            },
            Ok(message) => deliver_message(&node, center, message).await,
            Err(error) => tracing::debug!(%center, %error, "ignored a gateway's message"),
        },
        PeerEvent::Down(error) => {
            *outbox.queue.lock() = None;
            tracing::info!(%center, %error, "lost the connection to a gateway")
        }
    }
}

/// Returns `update`, or a fetched one if it omits something that this validator lacks. The connection's later messages wait.
async fn complete_head(node: &Node, center: NodeId, update: Box<RootUpdate>) -> anyhow::Result<Box<RootUpdate>> {
    let known = node.get_snapshot();
    if update.head.header.get_position() <= known.head.header.get_position() || !update.needs_later_base(&known) {
        return Ok(update);
    }
    let (address, _) = node.gateways.0.read().get(&center).context("the gateway is not configured any more")?.route;
    node.get_identity().endpoint.fetch_head(address, &known).await?.context("the gateway has no newer head")
}

/// Returns once the state machine has handled `message`, so that a gateway cannot fill a queue.
async fn deliver_message(node: &Node, gateway: NodeId, message: FromGateway) {
    let (signal, handled) = tokio::sync::oneshot::channel();
    node.driver.send_event(move |driver| {
        driver.machine.handle_gateway_message(gateway, message);
        driver.watch_gateway_backlog(gateway, signal);
    });
    let _dropped = handled.await;
}
