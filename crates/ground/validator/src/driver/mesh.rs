//! The connections to the other validators of one epoch. Their sockets run on the consensus thread.

use super::Driver;
use crate::node::Node;
use anyhow::Context;
use bytes::Bytes;
use orbital_config::ValidatorAddress;
use orbital_net::{Connection, Endpoint, Frame, FrameSender, PeerKey, RedialBackoff, RemotePeer, Service};
use orbital_protocol::{LogId, ValidatorId};
use orbital_validator_proto::{Hello, InputRejection, PeerMessage};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    sync::{oneshot, watch},
    task::{JoinHandle, JoinSet},
};

/// Above the largest block or chunk.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// Frames beyond this are dropped, and the peer recovers them by itself. Broadcast frames are shared between queues.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const REDIAL_BACKOFF: RedialBackoff = RedialBackoff::new(Duration::from_millis(5), Duration::from_millis(100));
const LOCATE_INTERVAL: Duration = Duration::from_secs(1);

/// By the number in the epoch's validator set.
type PeerAddresses = BTreeMap<ValidatorId, SocketAddr>;

enum LinkOrigin {
    /// Dropping the sender makes the dialer dial again.
    Dialed(#[expect(dead_code)] oneshot::Sender<()>),
    Accepted {
        process_id: u64,
    },
}

struct Link {
    /// Tells this connection's inputs from those of an earlier one that are still queued.
    number: u64,
    sender: FrameSender,
    task: JoinHandle<()>,
    _origin: LinkOrigin,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) struct Mesh {
    links: BTreeMap<ValidatorId, Link>,
    link_count: u64,
    _dialers: JoinSet<()>,
}

impl Driver {
    fn get_mesh(&mut self, log: LogId) -> Option<&mut Mesh> {
        Some(&mut self.consensus.get_mut(&log)?.as_mut()?.0)
    }

    /// Replaces the peer's connection, unless a newer process holds the peer's key.
    fn add_link(&mut self, log: LogId, peer: ValidatorId, connection: Connection, origin: LinkOrigin) {
        let Connection { mut reader, mut writer, .. } = match connection.move_to_current_runtime() {
            Ok(connection) => connection,
            Err(error) => return tracing::warn!(%peer, %error, "cannot use a connection"),
        };
        let process_id = match origin {
            LinkOrigin::Accepted { process_id } => Some(process_id),
            LinkOrigin::Dialed(_) => None,
        };
        let result = self.machine.handle_peer_connected(log, peer, process_id);
        if result == Err(InputRejection::SupersededProcess) {
            tokio::spawn(tokio::time::timeout(HELLO_TIMEOUT, async move {
                writer.write_message(&PeerMessage::Superseded).await?;
                // Closing a socket with unread data would reset the connection and could discard the notice.
                while reader.read_frame().await.is_ok() {}
                Ok::<_, orbital_net::NetError>(())
            }));
            return;
        }
        let driver = self.node.driver.clone();
        let (Ok(()), Some(mesh)) = (result, self.get_mesh(log)) else { return };
        mesh.link_count += 1;
        let number = mesh.link_count;
        let (sender, write_frames) = FrameSender::create_writer(writer, MAX_QUEUED_BYTES);
        reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        let task = tokio::spawn(async move {
            let read_frames = async {
                while let Ok(payload) = reader.read_frame().await {
                    driver.send_input(move |driver| driver.handle_frame(log, peer, number, Some(payload))).await;
                }
            };
            tokio::select! {
                biased;
                _ = write_frames => {}
                () = read_frames => {}
            }
            driver.send_input(move |driver| driver.handle_frame(log, peer, number, None)).await;
        });
        mesh.links.insert(peer, Link { number, sender, task, _origin: origin });
    }

    /// `payload` is `None` at the end of the connection.
    fn handle_frame(&mut self, log: LogId, peer: ValidatorId, link_number: u64, payload: Option<Bytes>) {
        let Some(Some((mesh, _))) = self.consensus.get_mut(&log) else { return };
        if mesh.links.get(&peer).is_none_or(|link| link.number != link_number) {
            return;
        }
        match payload.map(|payload| orbital_net::decode_message(&payload)) {
            Some(Ok(message)) => return self.machine.handle_peer_message(log, peer, message),
            Some(Err(error)) => tracing::warn!(%peer, %error, "closing the connection to a validator"),
            None => {}
        }
        mesh.remove_link(peer);
        self.machine.handle_peer_disconnected(log, peer);
    }
}

impl Mesh {
    /// Starts to dial each validator with a higher number that is at one of the configured addresses.
    pub fn new(node: &Arc<Node>, log: LogId) -> Self {
        let head = node.get_snapshot();
        let mut dialers = JoinSet::new();
        let (own_id, identity_index) =
            node.machine_config.find_member(&head, log).expect("only a member runs consensus");
        let endpoint = &node.identities[identity_index].endpoint;
        let process_id = rand::random();
        let validators = head.state.registry.get_validators(log).expect("the head names the log");
        let keys: Arc<[_]> = validators.members.iter().map(|member| member.ed25519).collect();
        let addresses =
            watch::Sender::new(node.config.validators.iter().map(|peer| (peer.number, peer.address)).collect());
        for &configured in &node.config.validators {
            let locator = locate_peer(endpoint.clone(), keys.clone(), configured, addresses.clone());
            dialers.spawn_on(locator, &node.runtime);
        }
        for (index, &key) in keys.iter().enumerate().skip(own_id.get_index() + 1) {
            let peer = ValidatorId::from_index(index);
            let dialer = dial_peer(node.clone(), endpoint.clone(), log, (peer, key), addresses.subscribe(), process_id);
            dialers.spawn_on(dialer, &node.runtime);
        }
        Self { links: BTreeMap::new(), link_count: 0, _dialers: dialers }
    }

    pub fn remove_link(&mut self, peer: ValidatorId) {
        self.links.remove(&peer);
    }

    /// Queues `frame` for `recipient`, or for every peer. It is dropped for a peer that is down or too slow.
    pub fn send_frame(&self, recipient: Option<ValidatorId>, frame: &Frame) {
        if frame.get_byte_count() > MAX_FRAME_BYTES {
            return tracing::warn!(frame_bytes = frame.get_byte_count(), "dropped a frame above the peers' limit");
        }
        for (_, link) in self.links.iter().filter(|(peer, _)| recipient.is_none_or(|recipient| recipient == **peer)) {
            let _dropped = link.sender.try_send_frame(frame.clone());
        }
    }
}

/// Finds out which of the epoch's `keys` is at a configured address, since the epoch may list them in another order.
async fn locate_peer(
    endpoint: Endpoint,
    keys: Arc<[PeerKey]>,
    configured: ValidatorAddress,
    addresses: watch::Sender<PeerAddresses>,
) {
    // A process with two keys presents the one that is asked for.
    for &preferred_key in keys.iter().cycle().skip(configured.number.get_index()) {
        let connection = endpoint.connect_address(configured.address, Some(preferred_key), Service::CatchUp).await;
        let index = connection.ok().and_then(|connection| keys.iter().position(|key| *key == connection.peer_key));
        if let Some(peer) = index.map(ValidatorId::from_index) {
            if peer != configured.number {
                addresses.send_modify(|addresses| _ = addresses.insert(peer, configured.address));
            }
            return;
        }
        tokio::time::sleep(LOCATE_INTERVAL).await;
    }
}

/// Keeps one connection to `peer` until consensus stops. Handshakes run on the `service` threads.
async fn dial_peer(
    node: Arc<Node>,
    endpoint: Endpoint,
    log: LogId,
    (peer, key): (ValidatorId, PeerKey),
    addresses: watch::Receiver<PeerAddresses>,
    process_id: u64,
) {
    let run_connection = async || -> anyhow::Result<()> {
        let address = *addresses.borrow().get(&peer).context("no configured address has its key")?;
        let connection = endpoint.connect_peer(&RemotePeer { address, key }, Service::Consensus).await?;
        let mut connection = node.wrap_connection(connection).await?;
        connection.writer.write_message(&Hello { epoch: log.epoch, process_id }).await?;
        let (closing_signal, closed) = oneshot::channel();
        let origin = LinkOrigin::Dialed(closing_signal);
        node.driver.send_input(move |driver| driver.add_link(log, peer, connection, origin)).await;
        let _dropped = closed.await;
        Ok(())
    };
    let mut backoff = REDIAL_BACKOFF;
    loop {
        let log_error = |error| tracing::debug!(%peer, "dial failed: {error:#}");
        backoff.run_attempt(async { run_connection().await.unwrap_or_else(log_error) }).await;
    }
}

/// Passes an incoming connection to the consensus thread.
pub(crate) async fn accept_peer(node: &Node, mut connection: Connection) -> anyhow::Result<()> {
    connection.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    let hello: Hello = tokio::time::timeout(HELLO_TIMEOUT, connection.reader.read_message()).await??;
    let log = LogId { center: node.config.center, epoch: hello.epoch };
    let epoch = node.find_copy(log).with_context(|| format!("{log} is unknown"))?;
    let snapshot = node.get_snapshot();
    let peer = snapshot.state.registry.get_validators(log).and_then(|set| set.find_validator(&connection.peer_key));
    let peer =
        peer.filter(|peer| Some(*peer) < epoch.own_id).with_context(|| format!("the key may not dial in {log}"))?;
    let origin = LinkOrigin::Accepted { process_id: hello.process_id };
    node.driver.send_input(move |driver| driver.add_link(log, peer, connection, origin)).await;
    Ok(())
}
