//! Puts a relay between the validator and one of its connections.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use orbital_net::ledger::{ClientMessage, ServerMessage};
use orbital_net::{
    Connection, Endpoint, Frame, FrameReader, FrameWriter, NetError, RemotePeer, Service, decode_message,
};
use orbital_protocol::LogId;
use orbital_transfer::{LogRequest, LogResponse, RecordChunk};
use orbital_validator::{Hello, PeerMessage};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peer_faults::PeerFaults;
use crate::{Adversary, Strategy, client_faults, transfer_faults};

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

/// Replaces each received message with those that `rewrite_message` returns, each after its own delay.
async fn copy_delayed_messages(
    reader: &mut FrameReader,
    writer: &mut FrameWriter,
    mut rewrite_message: impl FnMut(PeerMessage) -> Vec<(Duration, PeerMessage)>,
) -> Result<(), NetError> {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let read_messages = async {
        while sender.send(reader.read_message().await?).is_ok() {}
        Ok(())
    };
    let write_messages = async {
        // In order of due time.
        let mut queue = VecDeque::<(Instant, Frame)>::new();
        loop {
            let mut messages = Vec::new();
            let next_due_at = queue.front().map(|(due_at, _)| *due_at);
            tokio::select! {
                _ = receiver.recv_many(&mut messages, usize::MAX) => {}
                () = tokio::time::sleep_until(next_due_at.unwrap_or_else(Instant::now)), if next_due_at.is_some() => {}
            }
            let now = Instant::now();
            for (delay, message) in messages.into_iter().flat_map(&mut rewrite_message) {
                let index = queue.partition_point(|(due_at, _)| *due_at <= now + delay);
                queue.insert(index, (now + delay, Frame::encode_message(&message)));
            }
            let due_count = queue.partition_point(|(due_at, _)| *due_at <= now);
            let frames: Vec<_> = queue.drain(..due_count).map(|(_, frame)| frame).collect();
            writer.write_frames(&frames).await?;
        }
    };
    tokio::select! {
        result = read_messages => result,
        result = write_messages => result,
    }
}

async fn relay_client(adversary: &Adversary, mut local: Connection, mut remote: Connection) -> anyhow::Result<()> {
    let copy_requests = copy_frames(&mut remote.reader, &mut local.writer, |payload| {
        let message: ClientMessage = decode_message(payload)?;
        let is_censored = |client| adversary.get_strategy().is_some_and(|strategy| strategy.is_censored(client));
        let is_dropped = matches!(&message, ClientMessage::Submit(signed) if is_censored(signed.submission.client));
        Ok(Vec::from_iter((!is_dropped).then(|| Frame::encode_message(&message))))
    });
    let copy_answers = copy_frames(&mut local.reader, &mut remote.writer, |payload| {
        let mut message: ServerMessage = decode_message(payload)?;
        if adversary.get_strategy() == Some(Strategy::Lie) {
            client_faults::falsify_answer(adversary, &mut message, &mut rand::rng());
        }
        Ok(vec![Frame::encode_message(&message)])
    });
    Ok(tokio::try_join!(copy_requests, copy_answers).map(drop)?)
}

async fn relay_transfer(adversary: &Adversary, mut local: Connection, mut remote: Connection) -> anyhow::Result<()> {
    // The remainder of the last chunk, from which the next requests are answered without the disk.
    let mut cached_chunks: Vec<(LogId, RecordChunk)> = Vec::new();
    loop {
        let (log, request): (LogId, LogRequest) = remote.reader.read_message().await?;
        let strategy = adversary.get_strategy();
        let splits_chunks = matches!(strategy, Some(Strategy::Lie | Strategy::SingleRecords));
        let is_requested = |(cached_log, chunk): &mut (LogId, RecordChunk)| {
            splits_chunks && *cached_log == log && request == LogRequest::Records(chunk.request)
        };
        let mut response = if let Some((_, chunk)) = cached_chunks.pop_if(is_requested) {
            LogResponse::Records(Box::new(chunk))
        } else {
            local.writer.write_message(&(log, request)).await?;
            match local.reader.read_message().await? {
                LogResponse::Records(chunk) if splits_chunks => {
                    cached_chunks =
                        transfer_faults::split_chunk(*chunk)?.into_iter().map(|chunk| (log, chunk)).collect();
                    LogResponse::Records(Box::new(cached_chunks.pop().context("a chunk has at least one part")?.1))
                }
                response => response,
            }
        };
        if let LogResponse::Records(chunk) = &mut response
            && strategy == Some(Strategy::Lie)
            && rand::random_bool(0.5)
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
    let copy_incoming = copy_delayed_messages(&mut remote.reader, &mut local.writer, |message| {
        vec![faults.lock().filter_incoming(message)]
    });
    let copy_outgoing =
        copy_delayed_messages(&mut local.reader, &mut remote.writer, |message| faults.lock().rewrite_outgoing(message));
    Ok(tokio::try_join!(copy_incoming, copy_outgoing).map(drop)?)
}
