//! Answers the transfer requests of other validators.

use crate::{BranchReader, EpochView, NodeView};
use orbital_protocol::{Ed25519PublicKey, EpochStatus, LogId};
use orbital_transfer::{
    CertifiedChunk, LogRequest, LogResponse, LogSummary, MAX_CONTROL_PAGE_COUNT, ProvenLeaf, serve_tree_request,
};

impl<Reader: BranchReader> NodeView<Reader> {
    /// Answers the validator with `key`. Every request but [`LogRequest::Summary`] may wait for the disk.
    pub fn answer_log_request(&self, key: &Ed25519PublicKey, log: LogId, request: &LogRequest) -> LogResponse {
        let response = match (self.copies.get(&log), self.control_stores.get(&log), request) {
            _ if !self.may_read_log(key, log) => None,
            (Some(epoch), _, LogRequest::Completeness { certified_size }) => {
                // The losing branches of a fork can be longer than the log.
                let has_tail = matches!(epoch.get_root_log().status, EpochStatus::Forked { .. })
                    || epoch.get_matching_size().max(epoch.active_branch.get_certified_size()) >= *certified_size;
                (has_tail && self.holds_every_log()).then_some(LogResponse::Complete)
            }
            (Some(epoch), ..) => epoch.answer_log_request(request),
            (None, Some(store), LogRequest::Proofs(indexes)) => {
                let proofs =
                    indexes.iter().take(MAX_CONTROL_PAGE_COUNT).filter_map(|index| store.read_proof(*index).ok()?);
                Some(LogResponse::Proofs(proofs.map(|proof| *proof).collect()))
            }
            _ => None,
        };
        match response {
            Some(LogResponse::Proofs(proofs)) => {
                let format = self.snapshot.state.registry.get_format();
                LogResponse::Proofs(proofs.into_iter().map(|proof| proof.omit_handovers(format)).collect())
            }
            response => response.unwrap_or(LogResponse::Unavailable),
        }
    }

    /// Returns whether the driver must sync the copy of `log`, with its receipt, between [`Self::answer_log_request`] and
    /// sending the answer, because the log's center anchors the size that a mirror reports.
    pub fn needs_sync_before_answer(&self, key: &Ed25519PublicKey, log: LogId, request: &LogRequest) -> bool {
        let is_mirror = log.center != self.config.center && self.copies.contains_key(&log);
        *request == LogRequest::Summary && is_mirror && self.identify_validator(log.center, key).is_some()
    }

    fn holds_every_log(&self) -> bool {
        self.has_opened_every_log() && !self.copies.values().any(|copy| copy.is_incomplete())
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
                let matching_size = self.get_matching_size();
                let receipt = branch.receipt.clone();
                Some(LogResponse::Summary(LogSummary { size: branch.reader.get_size(), matching_size, receipt }))
            }
            LogRequest::MatchingHead => {
                Some(LogResponse::MatchingHead(self.matching_prover.as_ref()?.get_knowledge().snapshot.clone()))
            }
            LogRequest::MatchingAnchor => self
                .prover
                .get_knowledge()
                .matching_witnessed_anchor
                .clone()
                .map(Box::new)
                .map(LogResponse::MatchingAnchor),
            LogRequest::ControlIndexes { from_index, anchor_size } => {
                self.read_control_page(*from_index, *anchor_size).map(LogResponse::ControlIndexes)
            }
            LogRequest::Proofs(indexes) => {
                let proofs =
                    indexes.iter().take(MAX_CONTROL_PAGE_COUNT).map(|index| self.prove_entry(*index, None).ok());
                proofs.collect::<Option<_>>().map(LogResponse::Proofs)
            }
            LogRequest::CertifiedRecords { from_index } => {
                let chunk = CertifiedChunk::read_chunk(
                    &branch.reader,
                    branch.receipt.as_deref(),
                    self.extension.as_deref(),
                    *from_index,
                );
                chunk.map(Box::new).map(LogResponse::CertifiedRecords)
            }
            LogRequest::Snapshot { max_size } => branch.reader.read_safe_snapshot(*max_size).map(LogResponse::Snapshot),
            LogRequest::ControlLeaves { from_index, tree_size } => {
                ProvenLeaf::read_page(&branch.reader, *from_index, *tree_size).ok().map(LogResponse::ControlLeaves)
            }
            LogRequest::Branches => Some(LogResponse::Branches(self.list_branch_receipts().cloned().collect())),
            LogRequest::OnBranch { tree, request } => {
                Some(serve_tree_request(&self.find_branch(tree)?.reader, request))
            }
            _ => Some(serve_tree_request(&branch.reader, request)),
        }
    }
}
