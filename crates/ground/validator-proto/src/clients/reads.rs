//! Answers a client's requests.
//!
//! An answer that never changes is given at any time. Any other answer needs the epoch's lease, so that a paused or
//! isolated validator does not present an old state as the current one.

use super::*;
use crate::{Branch, EpochView};
use orbital_finality::ReadError;
use orbital_merkle::{PrefixProof, hash_leaf};
use orbital_protocol::ledger::{EntryLocation, MAX_LOCATION_COUNT, MAX_WAIT_MS, ValidatorDiagnostics};
use orbital_protocol::{EntryProof, EntryStatus, Hash, LogView, PrincipalId, RootAnchor, UpdateBase};
use std::{ops::Range, sync::Arc};

/// How long a request waits for an entry that another validator may have certified a moment ago.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(50);

impl<Reader: BranchReader> ReadPlanner<'_, Reader> {
    pub(super) fn plan_read(&mut self, request: &Request) -> Plan {
        let view = self.view;
        let get_epoch = |log: LogId| {
            view.get_epoch(log).cloned().ok_or(if log.center == view.config.center {
                Refusal::NotReady
            } else {
                Refusal::NotFound
            })
        };
        match *request {
            Request::GetStatus => Ok(Response::Status(status::get_status(view, self.clocks))),
            Request::GetDiagnostics => Ok(Response::Diagnostics(ValidatorDiagnostics {
                uptime_ms: self.clocks.monotonic_time.as_millis() as u64,
                archive: None,
            })),
            Request::GetRevocations => Ok(Response::Revocations(view.revocations.to_vec())),
            Request::GetHead { known_position, known_registry_hash } => {
                let is_newer = view.snapshot.head.header.get_position() > known_position;
                let base = UpdateBase { position: known_position, registry_hash: known_registry_hash };
                Ok(Response::Head(is_newer.then(|| Box::new(view.snapshot.create_update(Some(base))))))
            }
            Request::GetWitnessedAnchors { ref known_sizes } => {
                let is_requested = |anchor: &&RootAnchor| {
                    known_sizes
                        .iter()
                        .any(|&(log, size)| log == anchor.get_checkpoint().log && size < anchor.get_size())
                };
                Ok(Response::WitnessedAnchors(
                    view.witnessed_anchors.list_anchors().filter(is_requested).cloned().collect(),
                ))
            }
            Request::FindSubmission { log, client, sequence } => {
                self.find_submission(&*get_epoch(log)?, client, sequence)
            }
            Request::GetEntry { log, index, leaf_hash } => {
                match leaf_hash {
                    // A client that knows the entry derives from the root head that it is orphaned.
                    Some(_) => self.set_absence_rule(&*get_epoch(log)?)?,
                    None => self.set_tail_absence_rule(&*get_epoch(log)?, index)?,
                }
                self.get_entry(get_epoch(log)?, index, leaf_hash)
            }
            Request::ReadEntries { log, start_index, max_count, wait_ms } => {
                let wait = Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into()).max(RECEIPT_TIMEOUT);
                self.set_absence_rule(&*get_epoch(log)?)?;
                self.read_entries(get_epoch(log)?, start_index, max_count, wait)
            }
            Request::GetWatermark { log } => self.get_watermark(&*get_epoch(log)?),
            Request::FindCommand { command } => self.search_logs(IndexQuery::Command(command)),
            Request::FindOverlappingOrders(query) => self.search_logs(IndexQuery::Overlaps(query)),
            Request::ListControlEntries { log, start_index, max_count } => {
                self.list_control_entries(get_epoch(log)?, start_index, max_count)
            }
            Request::GetSubmissionSignature(EntryLocation { log, index }) => {
                let reader = get_epoch(log)?.active_branch.reader.clone();
                answer_in_job(move || {
                    let records = reader.read_chunk_records(index, 1).map_err(describe_storage_failure)?;
                    Ok(Response::SubmissionSignature(records.first().ok_or(Refusal::Pending)?.signed.signature))
                })
            }
            Request::ReportCertificate(ref certificate) => {
                get_epoch(certificate.get_checkpoint().log)?;
                Err(Interruption::Query(QueryKind::Certificate(certificate.clone())))
            }
            Request::ReportEvidence(ref evidence) => self.relay_evidence(evidence.clone()),
            Request::SignNote { log, size } => {
                let config = view.config.clone();
                let epoch = get_epoch(log)?;
                answer_in_job(move || note::sign_note(&config, &epoch, size))
            }
            _ => self.read_any_copy(request, get_epoch),
        }
    }

    /// Answers the requests that a log's own validators and its mirrors answer alike.
    pub(super) fn read_any_copy(
        &mut self,
        request: &Request,
        get_epoch: impl Fn(LogId) -> Result<Arc<EpochView<Reader>>, Refusal>,
    ) -> Plan {
        match *request {
            Request::GetPrefixProof { log, prefix_size, tree_size } => {
                self.prove_prefix(&*get_epoch(log)?, prefix_size, tree_size)
            }
            Request::ReadNonFinalEntries { log, start_index, max_count } => {
                self.read_non_final_entries(&*get_epoch(log)?, start_index, max_count)
            }
            Request::ListBranches { log } => self.list_receipts(&*get_epoch(log)?),
            Request::ReadBranchEntries { tree, start_index, max_count } => {
                branches::read_branch_entries(get_epoch(tree.log)?, tree, start_index, max_count)
            }
            Request::ReadBranchSubmissions { tree, start_index } => {
                branches::read_branch_submissions(get_epoch(tree.log)?, tree, start_index)
            }
            Request::ListBranchOrders { tree, start_index } => {
                branches::list_branch_orders(get_epoch(tree.log)?, tree, start_index)
            }
            Request::FindGovernance { log, skip_count } => {
                self.locate_entries([get_epoch(log)?.log], IndexQuery::Governance { skip_count })
            }
            Request::ListIndexedOrders { log, selection } => {
                Err(Interruption::Query(QueryKind::Index(get_epoch(log)?.log, IndexQuery::Orders(selection))))
            }
            _ => Err(Refusal::Invalid("only the log's own validators answer this request".into()).into()),
        }
    }

    fn get_watermark(&mut self, epoch: &EpochView<Reader>) -> Plan {
        if !epoch.prover.is_acknowledging() {
            return Ok(Response::Watermark(self.clocks.mission_time));
        }
        let block_times = epoch.consensus.ok_or(Refusal::NotReady)?.block_times;
        self.require_lease(epoch)?;
        Ok(Response::Watermark(block_times.compute_watermark(&self.view.config.limits, self.clocks.mission_time)))
    }

    fn find_submission(&mut self, epoch: &EpochView<Reader>, client: PrincipalId, sequence: Option<u64>) -> Plan {
        self.require_complete_log(epoch)?;
        let log = epoch.log;
        let reader = epoch.active_branch.reader.clone();
        // Another branch of an undecided tail may hold the submission, and may be root-final.
        // So may one of a fork that the root has not closed. That log has no lease either, and gets no closing entry.
        let is_frozen = epoch.get_root_log().status.is_active() && !epoch.prover.is_acknowledging();
        let absence = match epoch.get_root_log().is_tail_undecided() {
            true => Err(Refusal::Unavailable),
            false if is_frozen && sequence.is_some() && client != PrincipalId::LEDGER => Err(Refusal::Forked),
            false => Ok(Response::Location(None)),
        };
        let Some(sequence) = sequence.or(reader.get_next_sequence(client).checked_sub(1)) else {
            return Ok(absence?);
        };
        answer_in_job(move || {
            let record = reader.find_submission(client, sequence).map_err(describe_storage_failure)?;
            let Some(record) = record else { return absence };
            Ok(Response::Location(Some(EntryLocation { log, index: record.first_index })))
        })
    }

    pub(super) fn get_entry(&mut self, epoch: Arc<EpochView<Reader>>, index: u64, leaf_hash: Option<Hash>) -> Plan {
        if index >= epoch.prover.get_root_final_size() {
            self.require_current_head(&epoch)?;
            self.wait_for_receipt(&epoch, index.saturating_add(1), RECEIPT_TIMEOUT)?;
        }
        let format = self.view.snapshot.state.registry.get_format();
        answer_in_job(move || {
            Ok(Response::Entry(Box::new(epoch.prove_entry(index, leaf_hash)?.omit_handovers(format))))
        })
    }

    pub(super) fn prove_prefix(&mut self, epoch: &EpochView<Reader>, prefix_size: u64, tree_size: u64) -> Plan {
        if prefix_size >= tree_size {
            return Err(
                Refusal::Invalid(format!("prefix_size {prefix_size} is not below tree_size {tree_size}")).into()
            );
        }
        let reader = epoch.active_branch.reader.clone();
        if reader.get_size() < tree_size {
            self.wait_for_receipt(epoch, tree_size, RECEIPT_TIMEOUT)?;
            return Err(Refusal::NotFound.into());
        }
        answer_in_job(move || {
            PrefixProof::read(&reader, prefix_size, tree_size)
                .map(Response::PrefixProof)
                .map_err(describe_storage_failure)
        })
    }

    /// An epoch that is still being fetched delays the answer, unless a later one holds the command itself.
    fn search_logs(&mut self, query: IndexQuery) -> Plan {
        let newest_epoch = self.view.get_newest_epoch();
        // A full disk can keep a later epoch from opening.
        if self
            .view
            .snapshot
            .state
            .chain
            .logs
            .contains_key(&LogId { epoch: newest_epoch.log.epoch + 1, ..newest_epoch.log })
        {
            return Err(Refusal::NotReady.into());
        }
        self.require_complete_log(newest_epoch)?;
        let mut has_command = false;
        for epoch in self.view.list_epochs().rev() {
            let is_fetched = epoch.own_id.is_none() || !epoch.get_root_log().status.is_active();
            if is_fetched && !has_command {
                self.require_settled_log(epoch)?;
            }
            has_command |= self.query_index(epoch.log, query)?.1;
        }
        self.locate_entries(self.view.list_epochs().map(|epoch| epoch.log), query)
    }

    /// Every one of `logs` is open.
    pub(super) fn locate_entries(&self, logs: impl IntoIterator<Item = LogId>, query: IndexQuery) -> Plan {
        let mut locations = Vec::new();
        for log in logs {
            locations.extend(list_locations(log, &self.query_index(log, query)?.0));
        }
        locations.truncate(MAX_LOCATION_COUNT as usize);
        Ok(Response::Locations(locations))
    }

    fn query_index(&self, log: LogId, query: IndexQuery) -> Plan<&(Vec<u64>, bool)> {
        self.progress.indexes.get(&log).ok_or(Interruption::Query(QueryKind::Index(log, query)))
    }

    fn list_control_entries(&mut self, epoch: Arc<EpochView<Reader>>, start_index: u64, max_count: u32) -> Plan {
        let is_complete = match self.require_complete_log(&epoch) {
            Err(Interruption::Refusal(Refusal::Unavailable)) => false,
            result => result.map(|()| true)?,
        };
        let end_index = if is_complete { u64::MAX } else { epoch.get_held_anchor_size() };
        answer_in_job(move || match locate_control_entries(&epoch, start_index..end_index, max_count)? {
            // The end of the log is lost. An empty list would state that it had no further control entry.
            locations if locations.is_empty() && !is_complete => Err(Refusal::Unavailable),
            locations => Ok(Response::Locations(locations)),
        })
    }

    fn relay_evidence(&self, evidence: Box<ForkEvidence>) -> Plan {
        let log = evidence.get_log();
        let config = self.view.config.clone();
        let validators = self.view.snapshot.state.registry.get_validators(log).ok_or(Refusal::NotFound)?.clone();
        Err(match (self.progress.is_evidence_verified, self.view.get_epoch(log)) {
            (false, _) => Interruption::Job(ReadJob(Box::new(move || {
                let result = evidence.verify(config.verifier.get_context(), &validators);
                result.map(|_| ReadOutcome::EvidenceVerified).map_err(|error| Refusal::Invalid(error.to_string()))
            }))),
            (true, Some(_)) => Interruption::Query(QueryKind::OwnEvidence(evidence)),
            (true, None) => Interruption::Query(QueryKind::ForeignEvidence(evidence)),
        })
    }
}

impl<Reader: BranchReader> EpochView<Reader> {
    /// Tries the active branch, then the orphaned ones from the newest. It may wait for the disk.
    pub fn prove_entry(&self, index: u64, leaf_hash: Option<Hash>) -> Result<EntryProof, Refusal> {
        let active_branch = &self.active_branch;
        // Without the end of the newest anchor, only an older head can prove an entry.
        let lacks_anchor = active_branch.reader.get_size() < self.get_root_log().get_size();
        let prover = match &self.matching_prover {
            Some(older_prover) if lacks_anchor && index < self.get_matching_size() => older_prover,
            _ => &self.prover,
        };
        let prove_in_branch = |branch: &Branch<Reader>, winner: Option<&Reader>| {
            let certificate = branch.receipt.as_deref().cloned().map(CheckpointCertificate::Receipt);
            let winner = winner.map(|reader| reader as &dyn LogView);
            let proof =
                prover.prove_entry(&branch.reader, certificate.as_ref(), winner, index).map_err(
                    |error| match error {
                        ReadError::NotFound { .. } => Refusal::NotFound,
                        ReadError::Pending(_) => Refusal::Pending,
                        ReadError::Unavailable(_) => Refusal::Unavailable,
                        ReadError::Storage(error) => describe_storage_failure(error),
                    },
                )?;
            let is_selected = leaf_hash.is_none_or(|leaf_hash| leaf_hash == hash_leaf(&proof.leaf_bytes));
            is_selected.then_some(proof).ok_or(Refusal::NotFound)
        };
        prove_in_branch(active_branch, None).or_else(|refusal| {
            let mut proofs =
                self.orphaned_branches.iter().rev().map(|branch| prove_in_branch(branch, Some(&active_branch.reader)));
            proofs
                .find_map(|proof| proof.ok().filter(|proof| proof.verdict.get_status() != EntryStatus::GroundFinal))
                .ok_or(refusal)
        })
    }
}

pub(super) fn locate_control_entries(
    epoch: &EpochView<impl BranchReader>,
    range: Range<u64>,
    max_count: u32,
) -> Result<Vec<EntryLocation>, Refusal> {
    let indexes =
        epoch.active_branch.reader.read_control_indexes(range.start, max_count.min(MAX_LOCATION_COUNT) as usize);
    let indexes = indexes.map_err(describe_storage_failure)?;
    Ok(list_locations(epoch.log, &indexes).filter(|location| location.index < range.end).collect())
}

pub(super) fn list_locations(log: LogId, indexes: &[u64]) -> impl Iterator<Item = EntryLocation> {
    indexes.iter().map(move |&index| EntryLocation { log, index })
}
