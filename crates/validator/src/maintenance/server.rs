//! Serves [`orbital_net::Service::CatchUp`]: each request is a `(LogId, LogRequest)`, each response a `LogResponse`.

use crate::node::{Node, run_blocking};
use orbital_net::{Connection, Frame, PeerKey};
use orbital_protocol::LogId;
use orbital_storage::transfer::{LogRequest, LogResponse, serve_request};
use std::{sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const MAX_REQUEST_BYTES: usize = 256;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Leaves the other threads of the read pool to clients, however many connections peers open.
static READ_PERMITS: Semaphore = Semaphore::const_new(2);

/// Returns the newest epoch of the center in which `key` is a validator's.
pub(crate) fn identify_validator(node: &Node, key: &PeerKey) -> Option<usize> {
    let snapshot = node.get_snapshot();
    let epochs = &snapshot.state.registry.centers.get(&node.config.center)?.epochs;
    epochs.iter().rposition(|validators| validators.find_validator(key).is_some())
}

pub(crate) async fn serve_peer(node: Arc<Node>, connection: Connection) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, mut writer, .. } = connection;
    reader.set_max_frame_bytes(MAX_REQUEST_BYTES);
    loop {
        let (log, request): (LogId, LogRequest) = timeout(IDLE_TIMEOUT, reader.read_message()).await??;
        // A validator that was replaced may not read what was logged after its last epoch.
        let is_permitted = identify_validator(&node, &peer_key).is_some_and(|epoch| log.epoch as usize <= epoch);
        let branch = node.get_epoch(log).filter(|_| is_permitted).map(|epoch| epoch.get_active_branch());
        let read_response = move || {
            let response = branch.map_or(LogResponse::Unavailable, |branch| serve_request(&branch.reader, &request));
            Frame::encode_message(&response)
        };
        let permit = READ_PERMITS.acquire().await?;
        let frame = run_blocking(read_response).await;
        drop(permit);
        timeout(IDLE_TIMEOUT, writer.write_frames([&frame])).await??;
    }
}
