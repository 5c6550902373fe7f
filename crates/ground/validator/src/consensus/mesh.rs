//! The connections to the other validators of one epoch. Their sockets run on the consensus thread.

use super::{Heartbeat, Hello, Input, PeerMessage};
use crate::{epoch::Epoch, node::Node};
use anyhow::Context;
use orbital_net::{Connection, Endpoint, Frame, FrameSender, RedialBackoff, RemotePeer, Service};
use orbital_protocol::{LogId, ValidatorId, ValidatorSet};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
};

/// Above the largest block or chunk.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// Frames beyond this are dropped, and the peer recovers them by itself. Broadcast frames are shared between queues.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection without heartbeats is closed, because its peer's host may be gone.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const REDIAL_BACKOFF: RedialBackoff = RedialBackoff::new(Duration::from_millis(5), Duration::from_millis(100));
const MAX_RETIRED_PROCESS_COUNT: usize = 8;

/// An authenticated connection on its way to the consensus thread.
pub(super) struct NewLink {
    pub peer: ValidatorId,
    connection: Connection,
    origin: LinkOrigin,
}

enum LinkOrigin {
    /// Dropping the sender makes the dialer dial again.
    Dialed(#[expect(dead_code)] oneshot::Sender<()>),
    Accepted {
        process_id: u64,
    },
}

pub(super) struct Link {
    /// Tells this connection's inputs from those of an earlier one that are still queued.
    number: u64,
    sender: FrameSender,
    task: JoinHandle<()>,
    _origin: LinkOrigin,
    pub received_at: Duration,
    pub newest_heartbeat: Option<Heartbeat>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Default)]
struct Peer {
    link: Option<Link>,
    /// The processes that have dialed with the peer's key, the current one last.
    process_ids: VecDeque<u64>,
}

pub(super) struct Mesh {
    peers: Vec<Peer>,
    inputs: mpsc::Sender<Input>,
    link_count: u64,
}

impl Mesh {
    /// Starts to dial each validator with a higher number that the configuration has an address for.
    pub fn new(
        node: &Arc<Node>,
        epoch: &Epoch,
        own_id: ValidatorId,
        validators: &ValidatorSet,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let hello = Hello { epoch: epoch.log.epoch, process_id: rand::random() };
        for address in node.config.validators.iter().filter(|address| address.number > own_id) {
            let peer = address.number;
            if let Some(keys) = validators.get_keys(peer) {
                let remote = RemotePeer { address: address.address, key: keys.ed25519 };
                node.runtime.spawn(dial_peer(
                    node.clone(),
                    epoch.identity.endpoint.clone(),
                    peer,
                    remote,
                    hello,
                    inputs.clone(),
                ));
            }
        }
        Self { peers: validators.members.iter().map(|_| Peer::default()).collect(), inputs, link_count: 0 }
    }

    /// Replaces the peer's connection. Returns false instead if a newer process holds the peer's key.
    pub fn add_link(&mut self, now: Duration, NewLink { peer, connection, origin }: NewLink) -> std::io::Result<bool> {
        let Connection { mut reader, mut writer, .. } = connection.move_to_current_runtime()?;
        let state = &mut self.peers[peer.get_index()];
        if let LinkOrigin::Accepted { process_id } = origin
            && state.process_ids.back() != Some(&process_id)
        {
            if state.process_ids.contains(&process_id) {
                tokio::spawn(tokio::time::timeout(HELLO_TIMEOUT, async move {
                    writer.write_message(&PeerMessage::Superseded).await?;
                    // Closing a socket with unread data would reset the connection and could discard the notice.
                    while reader.read_frame().await.is_ok() {}
                    Ok::<_, orbital_net::NetError>(())
                }));
                return Ok(false);
            }
            state.process_ids.push_back(process_id);
            state.process_ids.drain(..state.process_ids.len().saturating_sub(MAX_RETIRED_PROCESS_COUNT));
        }
        self.link_count += 1;
        let (number, inputs) = (self.link_count, self.inputs.clone());
        let (sender, write_frames) = FrameSender::create_writer(writer, MAX_QUEUED_BYTES);
        reader.set_max_frame_bytes(MAX_FRAME_BYTES);
        let task = tokio::spawn(async move {
            let read_frames = async {
                while let Ok(payload) = reader.read_frame().await
                    && inputs.send(Input::Frame { peer, link_number: number, payload }).await.is_ok()
                {}
            };
            tokio::select! {
                biased;
                _ = write_frames => {}
                () = read_frames => {}
            }
            let _stopped = inputs.send(Input::LinkClosed { peer, link_number: number }).await;
        });
        state.link = Some(Link { number, sender, task, _origin: origin, received_at: now, newest_heartbeat: None });
        Ok(true)
    }

    /// Returns the peer's connection if it is the one with `link_number`.
    pub fn find_link(&mut self, peer: ValidatorId, link_number: u64) -> Option<&mut Link> {
        self.peers[peer.get_index()].link.as_mut().filter(|link| link.number == link_number)
    }

    pub fn remove_link(&mut self, peer: ValidatorId) {
        self.peers[peer.get_index()].link = None;
    }

    pub fn list_links(&self) -> impl Iterator<Item = (ValidatorId, &Link)> {
        let peers = self.peers.iter().enumerate();
        peers.filter_map(|(index, peer)| Some((ValidatorId::from_index(index), peer.link.as_ref()?)))
    }

    pub fn list_silent_peers(&self, now: Duration) -> Vec<ValidatorId> {
        self.list_links().filter(|(_, link)| now > link.received_at + SILENCE_TIMEOUT).map(|(peer, _)| peer).collect()
    }

    /// Queues `frame` for `recipient`, or for every peer. It is dropped for a peer that is down or too slow.
    pub fn send_frame(&self, recipient: Option<ValidatorId>, frame: &Frame) {
        if frame.get_byte_count() > MAX_FRAME_BYTES {
            return tracing::warn!(frame_bytes = frame.get_byte_count(), "dropped a frame above the peers' limit");
        }
        for (_, link) in self.list_links().filter(|(peer, _)| recipient.is_none_or(|recipient| recipient == *peer)) {
            let _dropped = link.sender.try_send_frame(frame.clone());
        }
    }
}

/// Keeps one connection to `peer` until consensus stops. Handshakes run on the `service` threads.
async fn dial_peer(
    node: Arc<Node>,
    endpoint: Endpoint,
    peer: ValidatorId,
    remote: RemotePeer,
    hello: Hello,
    inputs: mpsc::Sender<Input>,
) {
    let run_connection = async || -> anyhow::Result<()> {
        let connection = endpoint.connect_peer(&remote, Service::Consensus).await?;
        let mut connection = node.wrap_connection(connection).await?;
        connection.writer.write_message(&hello).await?;
        let (closing_signal, closed) = oneshot::channel();
        let link = NewLink { peer, connection, origin: LinkOrigin::Dialed(closing_signal) };
        inputs.send(Input::NewLink(Box::new(link))).await.ok().context("consensus has stopped")?;
        let _dropped = closed.await;
        Ok(())
    };
    let mut backoff = REDIAL_BACKOFF;
    while !inputs.is_closed() {
        let log_error = |error| tracing::debug!(%peer, "dial failed: {error:#}");
        backoff.run_attempt(async { run_connection().await.unwrap_or_else(log_error) }).await;
    }
}

/// Passes an incoming connection to the consensus thread of the epoch that it names.
pub(crate) async fn accept_peer(node: &Node, mut connection: Connection) -> anyhow::Result<()> {
    connection.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    let hello: Hello = tokio::time::timeout(HELLO_TIMEOUT, connection.reader.read_message()).await??;
    let log = LogId { center: node.config.center, epoch: hello.epoch };
    let epoch = node.get_epoch(log).with_context(|| format!("{log} is unknown"))?;
    let snapshot = node.get_snapshot();
    let peer = snapshot.state.registry.get_validators(log).and_then(|set| set.find_validator(&connection.peer_key));
    let peer =
        peer.filter(|peer| Some(*peer) < epoch.own_id).with_context(|| format!("the key may not dial in {log}"))?;
    let link = NewLink { peer, connection, origin: LinkOrigin::Accepted { process_id: hello.process_id } };
    let consensus = epoch.get_consensus().with_context(|| format!("consensus does not run for {log}"))?;
    consensus.inputs.send(Input::NewLink(Box::new(link))).await.ok().context("consensus has stopped")
}
