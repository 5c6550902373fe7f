//! Fetches the control entries before a snapshot, to the local disk.

use super::final_prefix::list_sources;
use super::sleep_unless_stopped;
use crate::{node::Node, transfer::SourceLinks};
use orbital_storage::log::PrefixLeafWriter;
use orbital_storage::{LogReader, StorageError};
use orbital_transfer::{LogRequest, LogResponse, LogSnapshot, SourceId};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

enum FetchEnd {
    Complete,
    SourceFailed,
    /// The source has no further entry, so it or an earlier one has omitted some.
    Omission,
}

/// Fetches the entries again whenever their file is lost. Returns once the log has its prefix, or the validator stops.
pub(crate) fn keep_prefix_leaves(node: &Node, reader: &LogReader) {
    while sleep_unless_stopped(node, CHECK_INTERVAL) && reader.require_prefix().is_err() {
        if reader.lacks_prefix_leaves() && node.find_copy(reader.get_log_id()).is_some() {
            fetch_prefix_leaves(node, reader, None);
        }
    }
}

/// Returns whether the entries before `snapshot`, or before the installed one, are stored. It asks the nearest sources first.
pub(super) fn fetch_prefix_leaves(node: &Node, reader: &LogReader, snapshot: Option<&LogSnapshot>) -> bool {
    let log = reader.get_log_id();
    let links = SourceLinks::new(log);
    let mut sources = list_sources(node);
    sources.sort_by_key(|source| ![node.config.center, SourceId::PREDECESSOR_CENTER].contains(&source.center));
    let fetch_leaves = || {
        let mut writer = reader.create_prefix_leaf_writer(snapshot)?;
        for source in sources {
            // After an omission, the same source starts again from index 0.
            for _attempt in 0..2 {
                match fetch_from_source(node, &links, source, &mut writer)? {
                    FetchEnd::Complete => return writer.finish_file().map(|()| true),
                    FetchEnd::SourceFailed => break,
                    FetchEnd::Omission => writer = reader.create_prefix_leaf_writer(snapshot)?,
                }
            }
        }
        Ok(false)
    };
    fetch_leaves().unwrap_or_else(|error| {
        tracing::error!(%log, %error, "cannot store the control entries before the snapshot");
        false
    })
}

fn fetch_from_source(
    node: &Node,
    links: &SourceLinks,
    source: SourceId,
    writer: &mut PrefixLeafWriter,
) -> Result<FetchEnd, StorageError> {
    while let Some(from_index) = writer.get_next_index() {
        let request = LogRequest::ControlLeaves { from_index, tree_size: writer.get_tree().size };
        let reply =
            node.runtime.block_on(node.stop_signal.run_until_cancelled(links.send_request(node, source, request)));
        let Some(LogResponse::ControlLeaves(leaves)) = reply.flatten().map(|reply| reply.response) else {
            return Ok(FetchEnd::SourceFailed);
        };
        match writer.append_leaves(&leaves) {
            Ok(()) if leaves.is_empty() => return Ok(FetchEnd::Omission),
            Err(StorageError::InvalidRecords(_)) => return Ok(FetchEnd::SourceFailed),
            result => result?,
        }
    }
    Ok(FetchEnd::Complete)
}
