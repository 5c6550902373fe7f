//! Serves [`orbital_net::Service::CatchUp`]: each request is a `(LogId, LogRequest)`, each response a `LogResponse`.

use crate::{
    clients::prove_entry,
    epoch::Epoch,
    node::{Node, run_blocking},
};
use orbital_net::{Connection, Frame, PeerKey};
use orbital_protocol::{LogId, LogView, NodeId};
use orbital_transfer::{ControlPage, LogRequest, LogResponse, LogSummary, MAX_CONTROL_PAGE_COUNT, serve_tree_request};
use std::{sync::Arc, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

const MAX_REQUEST_BYTES: usize = 256 + 8 * MAX_CONTROL_PAGE_COUNT;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Leaves the other threads of the read pool to clients, however many connections peers open.
static READ_PERMITS: Semaphore = Semaphore::const_new(2);

/// Returns the newest epoch of `center` in which `key` is a validator's.
pub(crate) fn identify_validator(node: &Node, center: NodeId, key: &PeerKey) -> Option<u32> {
    let snapshot = node.get_snapshot();
    let epochs = &snapshot.state.registry.centers.get(&center)?.epochs;
    epochs.iter().rposition(|validators| validators.find_validator(key).is_some())?.try_into().ok()
}

/// A current validator of any center may read every log. One that was replaced may read only its own center's logs, up
/// to its last epoch.
fn may_read_log(node: &Node, key: &PeerKey, log: LogId) -> bool {
    let snapshot = node.get_snapshot();
    let mut newest_sets = snapshot.state.registry.centers.values().filter_map(|center| center.epochs.last());
    newest_sets.any(|validators| validators.find_validator(key).is_some())
        || identify_validator(node, log.center, key).is_some_and(|epoch| log.epoch <= epoch)
}

pub(crate) async fn serve_peer(node: Arc<Node>, connection: Connection) -> anyhow::Result<()> {
    let Connection { peer_key, mut reader, mut writer, .. } = connection;
    reader.set_max_frame_bytes(MAX_REQUEST_BYTES);
    loop {
        let (log, request): (LogId, LogRequest) = timeout(IDLE_TIMEOUT, reader.read_message()).await??;
        let frame = match node.find_log_copy(log).filter(|_| may_read_log(&node, &peer_key, log)) {
            None => Frame::encode_message(&LogResponse::Unavailable),
            Some(epoch) if request == LogRequest::Summary => Frame::encode_message(&answer_request(&epoch, &request)),
            Some(epoch) => {
                let _permit = READ_PERMITS.acquire().await?;
                run_blocking(move || Frame::encode_message(&answer_request(&epoch, &request))).await
            }
        };
        timeout(IDLE_TIMEOUT, writer.write_frames([&frame])).await??;
    }
}

/// Every request but [`LogRequest::Summary`] may wait for the disk.
fn answer_request(epoch: &Epoch, request: &LogRequest) -> LogResponse {
    let branch = epoch.get_active_branch();
    let response = match request {
        LogRequest::Summary => {
            let (matching_size, receipt) = (epoch.matching_head.get_size(), branch.receipt);
            Some(LogResponse::Summary(LogSummary { size: branch.reader.get_size(), matching_size, receipt }))
        }
        LogRequest::MatchingHead => {
            let prover = epoch.matching_head.get_prover();
            prover.map(|prover| LogResponse::MatchingHead(prover.get_knowledge().snapshot.clone()))
        }
        LogRequest::ControlIndexes { from_index, anchor_size } => {
            read_control_page(epoch, *from_index, *anchor_size).map(LogResponse::ControlIndexes)
        }
        LogRequest::Proofs(indexes) => {
            let proofs = indexes.iter().take(MAX_CONTROL_PAGE_COUNT).map(|index| prove_entry(epoch, *index, None).ok());
            proofs.collect::<Option<_>>().map(LogResponse::Proofs)
        }
        _ => Some(serve_tree_request(&branch.reader, request)),
    };
    response.unwrap_or(LogResponse::Unavailable)
}

fn read_control_page(epoch: &Epoch, from_index: u64, anchor_size: u64) -> Option<ControlPage> {
    let (matching_size, branch) = (epoch.matching_head.get_size(), epoch.get_active_branch());
    // Without the requester's anchor, the entries above `matching_size` may be on a branch that has lost.
    let end_index =
        if matching_size < anchor_size { matching_size } else { matching_size.max(branch.get_certified_size()) };
    let mut indexes = branch.reader.read_control_indexes(from_index, MAX_CONTROL_PAGE_COUNT).ok()?;
    indexes.retain(|index| *index < end_index);
    Some(ControlPage {
        end_index: indexes.get(MAX_CONTROL_PAGE_COUNT - 1).map_or(end_index, |index| index + 1),
        indexes,
    })
}
