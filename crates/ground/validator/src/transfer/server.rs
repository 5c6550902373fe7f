//! Serves [`orbital_net::Service::CatchUp`]: each request is a `(LogId, LogRequest)`, each response a `LogResponse`.

use crate::node::{Node, run_blocking};
use anyhow::Context;
use orbital_net::{Connection, Frame, PeerKey};
use orbital_protocol::LogId;
use orbital_transfer::{LogRequest, MAX_CONTROL_PAGE_COUNT};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

const MAX_REQUEST_BYTES: usize = 256 + 8 * MAX_CONTROL_PAGE_COUNT;
/// A peer needs one for each log that it is fetching, and dials a refused one again.
const MAX_KEY_CONNECTION_COUNT: usize = 128;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Syncs of one log run one at a time anyway, and one without new entries does not touch the disk.
static SYNC_PERMITS: Semaphore = Semaphore::const_new(1);

/// The connections that each validator key may still open. A replaced key keeps its right to fetch logs.
#[derive(Default)]
pub(crate) struct PeerLimits(Mutex<BTreeMap<PeerKey, Arc<Semaphore>>>);

impl PeerLimits {
    fn acquire_permit(&self, key: PeerKey) -> anyhow::Result<OwnedSemaphorePermit> {
        let permits =
            self.0.lock().entry(key).or_insert_with(|| Arc::new(Semaphore::new(MAX_KEY_CONNECTION_COUNT))).clone();
        permits.try_acquire_owned().with_context(|| format!("key {key} has {MAX_KEY_CONNECTION_COUNT} connections"))
    }
}

pub(crate) async fn serve_peer(node: Arc<Node>, connection: Connection) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, mut writer, .. } = connection;
    let _permit = node.peer_limits.acquire_permit(peer_key)?;
    reader.set_max_frame_bytes(MAX_REQUEST_BYTES);
    loop {
        let (log, request): (LogId, LogRequest) = timeout(IDLE_TIMEOUT, reader.read_message()).await??;
        let view = node.get_view();
        let reads_disk = request != LogRequest::Summary;
        let needs_sync = view.needs_sync_before_answer(&peer_key, log, &request);
        let answer_request = move || Frame::encode_message(&view.answer_log_request(&peer_key, log, &request));
        let frame = if reads_disk { node.read_pools.peers.run_read(answer_request).await } else { answer_request() };
        if needs_sync {
            let epoch = node.get_epoch(log);
            let _permit = SYNC_PERMITS.acquire().await?;
            let node = node.clone();
            run_blocking(move || epoch.log_sync.sync_epoch(&node)).await?;
        }
        timeout(IDLE_TIMEOUT, writer.write_frames([&frame])).await??;
    }
}
