//! Serves [`orbital_net::Service::CatchUp`]: each request is a `(LogId, LogRequest)`, each response a `LogResponse`.

use crate::node::{Node, run_blocking};
use orbital_net::{Connection, Frame};
use orbital_protocol::LogId;
use orbital_transfer::{LogRequest, MAX_CONTROL_PAGE_COUNT};
use std::{sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const MAX_REQUEST_BYTES: usize = 256 + 8 * MAX_CONTROL_PAGE_COUNT;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Leaves the other threads of the read pool to clients, however many connections peers open.
static READ_PERMITS: Semaphore = Semaphore::const_new(2);
/// Syncs of one log run one at a time anyway, and one without new entries does not touch the disk.
static SYNC_PERMITS: Semaphore = Semaphore::const_new(1);

pub(crate) async fn serve_peer(node: Arc<Node>, connection: Connection) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, mut writer, .. } = connection;
    reader.set_max_frame_bytes(MAX_REQUEST_BYTES);
    loop {
        let (log, request): (LogId, LogRequest) = timeout(IDLE_TIMEOUT, reader.read_message()).await??;
        let view = node.get_view();
        let reads_disk = request != LogRequest::Summary;
        let needs_sync = view.needs_sync_before_answer(&peer_key, log, &request);
        let answer_request = move || Frame::encode_message(&view.answer_log_request(&peer_key, log, &request));
        let frame = if reads_disk {
            let _permit = READ_PERMITS.acquire().await?;
            run_blocking(answer_request).await
        } else {
            answer_request()
        };
        if needs_sync {
            let epoch = node.get_epoch(log);
            let _permit = SYNC_PERMITS.acquire().await?;
            run_blocking(move || epoch.log_sync.sync_entries()).await?;
        }
        timeout(IDLE_TIMEOUT, writer.write_frames([&frame])).await??;
    }
}
