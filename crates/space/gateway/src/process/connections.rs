//! The message loop of each kind of connection.

use super::{Input, network::Network};
use crate::WanMessage;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_net::gateway::{GatewayRequest, GatewayResponse, MAX_UPLOAD_BYTES};
use orbital_net::{Connection, Frame, FrameSender, FrameWriter};
use orbital_protocol::{LogId, NodeId, PrincipalId, ValidatorId};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;

const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_CLIENT_FRAME_BYTES: usize = 4096;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const WAN_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum WanFrame {
    Heartbeat,
    Message(WanMessage),
}

/// The node thread's handle on a connection. Dropping it ends the connection.
pub struct Link {
    pub id: u64,
    sender: FrameSender,
    _alive: oneshot::Sender<()>,
}

static NEXT_LINK_ID: AtomicU64 = AtomicU64::new(0);

impl Link {
    /// Returns an identifier above that of every link so far.
    pub fn get_next_id() -> u64 {
        NEXT_LINK_ID.load(Ordering::Relaxed)
    }

    /// The task that reads the connection holds the guard. The receiver completes when the link is dropped.
    fn new(network: &Network, writer: FrameWriter) -> (Self, LinkGuard<'_>, oneshot::Receiver<()>) {
        let (alive, dropped) = oneshot::channel();
        let sender = FrameSender::spawn_writer(writer, MAX_QUEUED_BYTES);
        let id = NEXT_LINK_ID.fetch_add(1, Ordering::Relaxed);
        (Self { id, sender, _alive: alive }, LinkGuard { network, link_id: id }, dropped)
    }

    /// Returns `false` if the connection is down or its queue is full.
    pub fn try_send_frame(&self, frame: Frame) -> bool {
        self.sender.try_send_frame(frame).is_ok()
    }
}

/// Makes the node's thread drop a link when its reading task ends or is cancelled. Otherwise the writing half would keep
/// the connection open, and the peer would never redial.
struct LinkGuard<'a> {
    network: &'a Network,
    link_id: u64,
}

impl Drop for LinkGuard<'_> {
    fn drop(&mut self) {
        self.network.send_input(Input::LinkClosed { link_id: self.link_id });
    }
}

pub async fn serve_gateway(network: &Network, connection: Connection, peer: NodeId) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, writer, .. } = connection;
    let budget = network.get_peer_budget(peer_key);
    let (link, _guard, dropped) = Link::new(network, writer);
    let link_id = link.id;
    let sender = link.sender.clone();
    network.send_input(Input::WanOpened { peer, link });
    let send_heartbeats = async {
        while sender.send_frame(Frame::encode_message(&WanFrame::Heartbeat)).await.is_ok() {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    let read_messages = budget.run_metered(async {
        loop {
            if let WanFrame::Message(message) = timeout(WAN_SILENCE_TIMEOUT, reader.read_message()).await?? {
                let permit = budget.acquire_permit().await;
                network.send_input(Input::WanMessage { peer, link_id, message, permit });
            }
        }
    });
    tokio::select! {
        result = read_messages => result,
        () = send_heartbeats => Ok(()),
        _ = dropped => Ok(()),
    }
}

pub async fn serve_validator(
    network: &Network,
    connection: Connection,
    log: LogId,
    validator: ValidatorId,
) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, writer, .. } = connection;
    let budget = network.get_peer_budget(peer_key);
    reader.set_max_frame_bytes(orbital_protocol::ToGateway::MAX_BYTES);
    let (link, _guard, dropped) = Link::new(network, writer);
    link.try_send_frame(Frame::encode_message(&network.addresses.borrow().create_announcement()));
    let link_id = link.id;
    network.send_input(Input::ValidatorConnected { log, validator, link });
    let read_messages = budget.run_metered(async {
        loop {
            let message = reader.read_message().await?;
            let permit = budget.acquire_permit().await;
            network.send_input(Input::ValidatorMessage { log, validator, link_id, message, permit });
        }
    });
    tokio::select! {
        result = read_messages => result,
        _ = dropped => Ok(()),
    }
}

pub async fn serve_client(
    network: &Network,
    connection: Connection,
    principal: PrincipalId,
    may_upload: bool,
) -> anyhow::Result<()> {
    let Connection { mut reader, mut writer, .. } = connection;
    // A client without the role may send an upload too, so that it gets the reason for the refusal.
    reader.set_max_frame_bytes(MAX_UPLOAD_BYTES + MAX_CLIENT_FRAME_BYTES);
    loop {
        let response = match timeout(CLIENT_TIMEOUT, reader.read_message()).await?? {
            GatewayRequest::UploadBlob(_)
            | GatewayRequest::RelayBlob { .. }
            | GatewayRequest::AnnounceOrders { is_draft: false, .. }
            | GatewayRequest::AnnounceApproval { .. }
                if !may_upload =>
            {
                GatewayResponse::Refused("an upload needs the operator, approver or relay role".into())
            }
            request => {
                let (reply, response) = oneshot::channel();
                network.send_input(Input::ClientRequest { principal, request, reply });
                response.await?
            }
        };
        timeout(CLIENT_TIMEOUT, writer.write_message(&response)).await??;
    }
}

/// Answers one request for the head. It takes no client permit, so another center cannot lock out the operators.
pub async fn serve_head_probe(network: &Network, connection: Connection) -> anyhow::Result<()> {
    let Connection { mut reader, mut writer, .. } = connection;
    reader.set_max_frame_bytes(MAX_CLIENT_FRAME_BYTES);
    let GatewayRequest::GetHead { known_position, known_registry_hash } =
        timeout(WAN_SILENCE_TIMEOUT, reader.read_message()).await??
    else {
        anyhow::bail!("a node may request only the head");
    };
    let response = super::create_head_response(&network.head.borrow(), known_position, known_registry_hash);
    Ok(timeout(CLIENT_TIMEOUT, writer.write_message(&response)).await??)
}
