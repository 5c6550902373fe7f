//! Puts a relay between the validator and one of its connections.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Context;
use orbital_net::ledger::{ClientMessage, ServerMessage};
use orbital_net::{
    Connection, Endpoint, Frame, FrameReader, FrameWriter, NetError, RemotePeer, Service, decode_message,
};
use orbital_protocol::{LogId, PrincipalId};
use orbital_transfer::{LogRequest, LogResponse};
use orbital_validator::{Hello, PeerMessage};
use parking_lot::Mutex;

use crate::peer_faults::PeerFaults;
use crate::{Adversary, client_faults};

/// Returns whether the validator ignores the submissions of `client` while it misbehaves.
pub(crate) fn is_censored(client: PrincipalId) -> bool {
    client.0.is_multiple_of(2)
}

/// Returns the connection that the validator uses in place of `remote`.
pub(crate) async fn start_relay(
    adversary: Arc<Adversary>,
    endpoint: Endpoint,
    remote: Connection,
) -> anyhow::Result<Connection> {
    let listener = orbital_net::bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
    let own_peer = RemotePeer { address: listener.local_addr()?, key: adversary.signer.get_ed25519_key() };
    let accept_relay = async {
        let check_key = |key: &_, _| (*key == own_peer.key).then_some(()).ok_or("not the relay's key".to_owned());
        endpoint.accept_peer(listener.accept().await?.0, check_key).await
    };
    let (local, (inner, ())) = tokio::try_join!(endpoint.connect_peer(&own_peer, remote.service), accept_relay)?;
    let peer_key = remote.peer_key;
    tokio::spawn(async move {
        let result = match remote.service {
            Service::Consensus => relay_peer(adversary, local, remote).await,
            Service::CatchUp => relay_transfer(&adversary, local, remote).await,
            _ => relay_client(&adversary, local, remote).await,
        };
        tracing::debug!(?result, "a relay ended");
    });
    Ok(Connection { peer_key, ..inner })
}

/// Replaces each received frame with the frames that `rewrite_frame` returns, until either side closes.
async fn copy_frames(
    reader: &mut FrameReader,
    writer: &mut FrameWriter,
    mut rewrite_frame: impl FnMut(&[u8]) -> Result<Vec<Frame>, NetError>,
) -> Result<(), NetError> {
    loop {
        let mut frames = rewrite_frame(&reader.read_frame().await?)?;
        while let Some(payload) = reader.take_buffered_frame()? {
            frames.extend(rewrite_frame(&payload)?);
        }
        writer.write_frames(&frames).await?;
    }
}

async fn relay_client(adversary: &Adversary, mut local: Connection, mut remote: Connection) -> anyhow::Result<()> {
    let copy_requests = copy_frames(&mut remote.reader, &mut local.writer, |payload| {
        let message: ClientMessage = decode_message(payload)?;
        let is_dropped = adversary.get_fault_duration().is_some()
            && matches!(&message, ClientMessage::Submit(signed) if is_censored(signed.submission.client));
        Ok(Vec::from_iter((!is_dropped).then(|| Frame::encode_message(&message))))
    });
    let copy_answers = copy_frames(&mut local.reader, &mut remote.writer, |payload| {
        let mut message: ServerMessage = decode_message(payload)?;
        if adversary.get_fault_duration().is_some() {
            client_faults::falsify_answer(adversary, &mut message, &mut rand::rng());
        }
        Ok(vec![Frame::encode_message(&message)])
    });
    Ok(tokio::try_join!(copy_requests, copy_answers).map(drop)?)
}

async fn relay_transfer(adversary: &Adversary, mut local: Connection, mut remote: Connection) -> anyhow::Result<()> {
    loop {
        let request: (LogId, LogRequest) = remote.reader.read_message().await?;
        local.writer.write_message(&request).await?;
        let mut response = local.reader.read_message().await?;
        if let (LogResponse::Records(chunk), Some(_)) = (&mut response, adversary.get_fault_duration())
            && let Some(record) = chunk.records.last_mut()
        {
            client_faults::flip_last_bit(&mut record.signed.signature.0);
        }
        remote.writer.write_message(&response).await?;
    }
}

async fn relay_peer(adversary: Arc<Adversary>, mut local: Connection, mut remote: Connection) -> anyhow::Result<()> {
    // The first frame is the dialer's, which may be either side.
    let (hello, writer): (Hello, _) = tokio::select! {
        hello = local.reader.read_message() => (hello?, &mut remote.writer),
        hello = remote.reader.read_message() => (hello?, &mut local.writer),
    };
    writer.write_message(&hello).await?;
    let faults = PeerFaults::new(adversary, hello.epoch, &remote.peer_key);
    let faults = Mutex::new(faults.context("the test validator supports only the validators of genesis")?);
    let copy_incoming = copy_frames(&mut remote.reader, &mut local.writer, |payload| {
        Ok(vec![Frame::encode_message(&faults.lock().filter_incoming(decode_message(payload)?))])
    });
    let copy_outgoing = copy_frames(&mut local.reader, &mut remote.writer, |payload| {
        let messages: Vec<PeerMessage> = faults.lock().rewrite_outgoing(decode_message(payload)?);
        Ok(messages.iter().map(Frame::encode_message).collect())
    });
    Ok(tokio::try_join!(copy_incoming, copy_outgoing).map(drop)?)
}
