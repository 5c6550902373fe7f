//! Answers [`orbital_net::ledger::ClientMessage::MirrorRequest`] from whatever copy of the log this validator has.

use super::{batches, freshness::require_own_lease, reads, tree::describe_storage_failure};
use crate::node::{Node, run_blocking};
use orbital_net::ledger::{EntryLocation, MAX_LOCATION_COUNT, Refusal, Request, Response};
use orbital_protocol::LogId;
use std::{sync::Arc, time::Duration};

pub(super) async fn answer_request(node: Arc<Node>, log: LogId, request: Request) -> Result<Response, Refusal> {
    let result = match request {
        Request::GetHead { .. } => return reads::answer_request(node, request).await,
        _ if node.find_log_copy(log).is_some() => read_full_copy(&node, log, request).await,
        _ if node.mirrors.get_control_copy(log).is_some() => {
            require_own_lease(&node).await?;
            return run_blocking(move || read_control_copy(&node, log, request)).await;
        }
        _ => return Err(Refusal::NotFound),
    };
    // The log's own center may have what the mirror lacks.
    result.map_err(|refusal| match refusal {
        Refusal::NotFound | Refusal::Pending => Refusal::Unavailable,
        refusal => refusal,
    })
}

/// Lists the logs of the center of `newest_log`, up to it.
fn list_logs(newest_log: LogId) -> impl Iterator<Item = LogId> {
    (0..=newest_log.epoch).map(move |epoch| LogId { epoch, ..newest_log })
}

async fn read_full_copy(node: &Node, newest_log: LogId, request: Request) -> Result<Response, Refusal> {
    let get_epoch = |log| node.find_log_copy(log).ok_or(Refusal::NotReady);
    match request {
        Request::GetEntry { log, index, leaf_hash } => reads::get_entry(node, get_epoch(log)?, index, leaf_hash).await,
        Request::GetPrefixProof { log, prefix_size, tree_size } => {
            reads::prove_prefix(get_epoch(log)?, prefix_size, tree_size).await
        }
        Request::ReadEntries { log, start_index, max_count, .. } => {
            batches::read_entries(node, get_epoch(log)?, start_index, max_count, Duration::ZERO).await
        }
        Request::ReadNonFinalEntries { log, start_index, max_count } => {
            batches::read_non_final_entries(get_epoch(log)?, start_index, max_count).await
        }
        Request::FindCommand { command } => {
            let mut locations = Vec::new();
            for log in list_logs(newest_log) {
                let history = reads::read_command_history(&*get_epoch(log)?, command).await?;
                locations.extend(history.list_indexes().into_iter().map(|index| EntryLocation { log, index }));
            }
            locations.truncate(MAX_LOCATION_COUNT as usize);
            Ok(Response::Locations(locations))
        }
        Request::FindGovernance { log, skip_count } => reads::find_governance(get_epoch(log)?, skip_count).await,
        Request::ListControlEntries { log, start_index, max_count } => {
            let epoch = get_epoch(log)?;
            let end_index = epoch.matching_head.get_size().max(epoch.get_active_branch().get_certified_size());
            reads::locate_control_entries(&epoch, start_index..end_index, max_count).await.map(Response::Locations)
        }
        _ => Err(Refusal::Invalid("only the log's own validators answer this request".into())),
    }
}

fn read_control_copy(node: &Node, newest_log: LogId, request: Request) -> Result<Response, Refusal> {
    let get_copy = |log| node.mirrors.get_control_copy(log).ok_or(Refusal::NotReady);
    match request {
        Request::GetEntry { log, index, leaf_hash } => {
            let proof = get_copy(log)?.read_proof(index).map_err(describe_storage_failure)?;
            let has_leaf_hash = |bytes| leaf_hash.is_none_or(|hash| hash == orbital_merkle::hash_leaf(bytes));
            match proof {
                Some(proof) if has_leaf_hash(&proof.leaf_bytes) => Ok(Response::Entry(proof)),
                _ => Err(Refusal::NotFound),
            }
        }
        // The client needs it to update a stored proof to its newer root head.
        Request::GetPrefixProof { .. } => Err(Refusal::Unavailable),
        Request::FindCommand { command } => {
            let mut locations = Vec::new();
            for log in list_logs(newest_log) {
                let history = get_copy(log)?
                    .read_index(|index| index.commands.get_history(&command))
                    .map_err(describe_storage_failure)?;
                locations.extend(
                    history.unwrap_or_default().list_indexes().into_iter().map(|index| EntryLocation { log, index }),
                );
            }
            locations.truncate(MAX_LOCATION_COUNT as usize);
            Ok(Response::Locations(locations))
        }
        Request::ListControlEntries { log, start_index, max_count } => {
            let locations = get_copy(log)?.read_index(|index| {
                let offsets = index.read_offsets(start_index).take(max_count.min(MAX_LOCATION_COUNT) as usize);
                offsets.map(|item| item.map(|(index, _)| EntryLocation { log, index })).collect()
            });
            locations.map(Response::Locations).map_err(describe_storage_failure)
        }
        Request::FindGovernance { log, skip_count } => {
            let indexes = get_copy(log)?
                .read_index(|index| {
                    index.commands.list_governance_indexes(skip_count as usize, MAX_LOCATION_COUNT as usize)
                })
                .map_err(describe_storage_failure)?;
            Ok(Response::Locations(indexes.into_iter().map(|index| EntryLocation { log, index }).collect()))
        }
        _ => Err(Refusal::NotFound),
    }
}
