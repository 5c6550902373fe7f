//! The second connection to each peer, which carries the disseminated submissions and so nearly all bytes.
//!
//! The `service` threads encrypt, decrypt and decode them. On the consensus thread, that work would delay every vote.
//! See `journal/ground-throughput.md`.

use super::{DriverHandle, mesh::MAX_FRAME_BYTES};
use orbital_ledger::Message;
use orbital_net::{Frame, FrameReader, FrameSender};
use orbital_protocol::{LogId, ValidatorId};
use orbital_validator_proto::PeerMessage;
use std::{sync::Arc, time::Duration};
use tokio::sync::Semaphore;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends an empty message periodically, so that the peer can tell an idle connection from a broken one.
pub(super) async fn send_keepalives(sender: FrameSender) {
    let frame = Frame::encode_message(&PeerMessage::Ledger(Message::Disseminate(Vec::new())));
    while sender.send_frame(frame.clone()).await.is_ok() {
        tokio::time::sleep(KEEPALIVE_INTERVAL).await;
    }
}

/// Passes the submissions of `peer` to the consensus thread until the connection fails.
pub(super) async fn read_submissions(
    driver: &DriverHandle,
    log: LogId,
    peer: ValidatorId,
    mut reader: FrameReader,
) -> anyhow::Result<()> {
    // A decoded message can be 40 times as large as its frame, so the driver's queue is no sufficient bound.
    let free_bytes = Arc::new(Semaphore::new(MAX_FRAME_BYTES));
    loop {
        let payload = tokio::time::timeout(READ_TIMEOUT, reader.read_frame()).await??;
        let permit = free_bytes.clone().acquire_many_owned(payload.len() as u32).await?;
        let message: PeerMessage = orbital_net::decode_message(&payload)?;
        anyhow::ensure!(message.is_dissemination(), "expected disseminated submissions");
        let input = driver.send_input(move |driver| {
            driver.machine.handle_peer_message(log, peer, message);
            drop(permit);
        });
        input.await;
    }
}
