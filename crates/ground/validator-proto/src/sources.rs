//! Answers the transfer requests of other validators.

use crate::{BranchReader, EpochView, NodeView};
use orbital_protocol::{Ed25519PublicKey, LogId};
use orbital_transfer::{ControlPage, LogRequest, LogResponse, LogSummary, MAX_CONTROL_PAGE_COUNT, serve_tree_request};

impl<Reader: BranchReader> NodeView<Reader> {
    /// Answers the validator with `key`. Every request but [`LogRequest::Summary`] may wait for the disk.
    pub fn answer_log_request(&self, key: &Ed25519PublicKey, log: LogId, request: &LogRequest) -> LogResponse {
        let epoch = self.copies.get(&log).filter(|_| self.may_read_log(key, log));
        epoch.and_then(|epoch| epoch.answer_log_request(request)).unwrap_or(LogResponse::Unavailable)
    }

    /// A current validator of any center may read every log. One that was replaced may read only its own center's logs,
    /// up to its last epoch.
    fn may_read_log(&self, key: &Ed25519PublicKey, log: LogId) -> bool {
        let mut newest_sets = self
            .snapshot
            .state
            .registry
            .centers
            .values()
            .filter(|center| !center.is_retired())
            .filter_map(|center| center.epochs.last());
        newest_sets.any(|validators| validators.find_validator(key).is_some())
            || self.identify_validator(log.center, key).is_some_and(|epoch| log.epoch <= epoch)
    }
}

impl<Reader: BranchReader> EpochView<Reader> {
    fn answer_log_request(&self, request: &LogRequest) -> Option<LogResponse> {
        let branch = &self.active_branch;
        match request {
            LogRequest::Summary => {
                let (matching_size, receipt) = (self.get_matching_size(), branch.receipt.clone());
                Some(LogResponse::Summary(LogSummary { size: branch.reader.get_size(), matching_size, receipt }))
            }
            LogRequest::MatchingHead => {
                Some(LogResponse::MatchingHead(self.matching_prover.as_ref()?.get_knowledge().snapshot.clone()))
            }
            LogRequest::ControlIndexes { from_index, anchor_size } => {
                self.read_control_page(*from_index, *anchor_size).map(LogResponse::ControlIndexes)
            }
            LogRequest::Proofs(indexes) => {
                let proofs =
                    indexes.iter().take(MAX_CONTROL_PAGE_COUNT).map(|index| self.prove_entry(*index, None).ok());
                proofs.collect::<Option<_>>().map(LogResponse::Proofs)
            }
            _ => Some(serve_tree_request(&branch.reader, request)),
        }
    }

    fn read_control_page(&self, from_index: u64, anchor_size: u64) -> Option<ControlPage> {
        let (matching_size, branch) = (self.get_matching_size(), &self.active_branch);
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
}
