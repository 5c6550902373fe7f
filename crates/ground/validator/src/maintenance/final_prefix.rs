//! Proves that a log which is still being fetched is a prefix of the root's anchor, so that its segments can be released.

use crate::node::{Node, run_blocking};
use crate::transfer::SourceLinks;
use orbital_protocol::{Checkpoint, LogId, ValidatorId};
use orbital_transfer::{LogRequest, LogResponse, SourceId};
use std::sync::Arc;
use tokio::task::JoinSet;

pub(super) struct PrefixProver {
    links: Arc<SourceLinks>,
    /// The source that has supplied the last proof.
    source: Option<SourceId>,
}

impl PrefixProver {
    pub fn new(log: LogId) -> Self {
        Self { links: Arc::new(SourceLinks::new(log)), source: None }
    }

    /// Returns whether some validator has proven that `anchor`, or an older one, extends `prefix`. Without a known source, all are asked.
    pub fn prove_prefix(&mut self, node: &Arc<Node>, prefix: Checkpoint, anchor: Checkpoint) -> bool {
        let mut requests = JoinSet::new();
        for source in self.source.map_or_else(|| list_sources(node), |source| vec![source]) {
            let links = self.links.clone();
            let task_node = node.clone();
            let request_proof =
                async move { request_proof(&links, task_node, source, prefix, anchor).await.map(|()| source) };
            requests.spawn_on(request_proof, &node.runtime);
        }
        let find_source = async {
            loop {
                if let Ok(Some(source)) = requests.join_next().await? {
                    return Some(source);
                }
            }
        };
        self.source = node.runtime.block_on(node.stop_signal.run_until_cancelled(find_source)).flatten();
        self.source.is_some()
    }
}

/// A source that lacks the end of the log proves `prefix` against the anchor of its own, older head.
async fn request_proof(
    links: &SourceLinks,
    node: Arc<Node>,
    source: SourceId,
    prefix: Checkpoint,
    mut anchor: Checkpoint,
) -> Option<()> {
    let create_request = |anchor: Checkpoint| LogRequest::Prefix { prefix_size: prefix.size, tree_size: anchor.size };
    let mut response = links.send_request(&node, source, create_request(anchor)).await?.response;
    if response == LogResponse::Unavailable {
        let reply = links.send_request(&node, source, LogRequest::MatchingHead).await?;
        let LogResponse::MatchingHead(head) = reply.response else { return None };
        anchor = head.state.chain.logs.get(&prefix.log)?.get_checkpoint(prefix.log);
        if anchor.size <= prefix.size {
            return None;
        }
        let verifier = node.verifier.clone();
        run_blocking(move || verifier.verify_snapshot(&head)).await.ok()?;
        response = links.send_request(&node, source, create_request(anchor)).await?.response;
    }
    let LogResponse::Prefix(proof) = response else { return None };
    (proof.compute_prefix_root(prefix.size, anchor.size, anchor.root) == Ok(prefix.root)).then_some(())
}

/// Lists every other validator that may hold a log.
pub(super) fn list_sources(node: &Node) -> Vec<SourceId> {
    let registry = &node.get_snapshot().state.registry;
    let centers = registry.centers.iter().filter(|(id, _)| registry.parameters.has_wan || **id == node.config.center);
    let validator_counts = centers.filter_map(|(id, center)| Some((*id, center.epochs.last()?.members.len())));
    let mut sources = Vec::new();
    for (center, validator_count) in validator_counts {
        sources.extend((0..validator_count).map(|index| SourceId { center, number: ValidatorId::from_index(index) }));
    }
    let predecessors = node.predecessors.list_numbers().into_iter();
    sources.extend(predecessors.map(|number| SourceId { center: SourceId::PREDECESSOR_CENTER, number }));
    sources.retain(|source| (source.center, source.number) != (node.config.center, node.config.number));
    sources
}
