//! Asks the sources of an empty log for a snapshot, on a thread of its own. [`SnapshotOffers`] has the rule.

use super::final_prefix::{PrefixProver, list_sources};
use super::prefix_leaves::{fetch_prefix_leaves, keep_prefix_leaves};
use super::sleep_unless_stopped;
use crate::{node::Node, transfer::SourceLinks};
use orbital_protocol::LogId;
use orbital_storage::LogReader;
use orbital_transfer::{LogRequest, LogResponse, LogSnapshot, SnapshotOffers, SourceReply};
use std::{sync::Arc, time::Duration};
use tokio::task::JoinSet;

/// A source that has not answered by then counts as having no offer.
const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// While some sources offer a snapshot, the others get this many chances. The fetch without one can take days.
const MAX_ATTEMPT_COUNT: usize = 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn start_snapshot_search(node: &Arc<Node>, log: LogId) -> std::io::Result<()> {
    let thread_node = node.clone();
    let thread = node.spawn_thread("snapshot", move || {
        let reader = thread_node.find_copy(log).expect("a view precedes the search").active_branch.reader.clone();
        let snapshot = find_snapshot(&thread_node, &reader);
        thread_node.driver.send_event(move |driver| driver.machine.handle_snapshot(log, snapshot));
        keep_prefix_leaves(&thread_node, &reader);
        Ok(())
    })?;
    node.get_epoch(log).threads.lock().push(thread);
    Ok(())
}

/// Stores the control entries before the snapshot first, since no command of the log can be served without them.
fn find_snapshot(node: &Arc<Node>, reader: &LogReader) -> Option<LogSnapshot> {
    let log = reader.get_log_id();
    let links = Arc::new(SourceLinks::new(log));
    for _ in 0..MAX_ATTEMPT_COUNT {
        let head = node.get_snapshot();
        let registry = &head.state.registry;
        let offers = collect_offers(node, &links, log, u64::MAX, |offers| offers.find_common_size(registry).is_some())?;
        if offers.is_empty() {
            return None;
        }
        if let Some(size) = offers.find_common_size(registry) {
            let offers =
                collect_offers(node, &links, log, size, |offers| offers.find_agreed_snapshot(registry).is_some())?;
            let anchor = head.state.chain.logs.get(&log)?.get_checkpoint(log);
            if let Some(snapshot) = offers.find_agreed_snapshot(registry)
                && PrefixProver::new(log).prove_prefix(node, snapshot.tree, anchor)
                && fetch_prefix_leaves(node, reader, Some(snapshot))
            {
                return Some(snapshot.clone());
            }
        }
        sleep_unless_stopped(node, RETRY_DELAY).then_some(())?;
    }
    tracing::warn!(%log, "fewer than a quorum of validators offer the same snapshot, or none sends its control entries; fetching the whole log");
    None
}

/// Returns `None` if the validator stops.
fn collect_offers(
    node: &Arc<Node>,
    links: &Arc<SourceLinks>,
    log: LogId,
    max_size: u64,
    is_sufficient: impl Fn(&SnapshotOffers) -> bool,
) -> Option<SnapshotOffers> {
    let mut requests = JoinSet::new();
    for source in list_sources(node) {
        let (links, task_node) = (links.clone(), node.clone());
        let send_request =
            async move { links.send_request(&task_node, source, LogRequest::Snapshot { max_size }).await };
        requests.spawn_on(send_request, &node.runtime);
    }
    let mut offers = SnapshotOffers::new(log);
    let receive_offers = async {
        while !is_sufficient(&offers)
            && let Some(reply) = requests.join_next().await
        {
            if let Ok(Some(SourceReply { key, response: LogResponse::Snapshot(snapshot) })) = reply {
                offers.add_offer(key, snapshot);
            }
        }
    };
    let run_round = async { drop(tokio::time::timeout(ROUND_TIMEOUT, receive_offers).await) };
    node.runtime.block_on(node.stop_signal.run_until_cancelled(run_round))?;
    Some(offers)
}
