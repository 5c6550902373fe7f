//! Reads ranges of entries, looks up submissions and asks validators for their status.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_merkle::{CompactRange, hash_leaf};
use orbital_protocol::ledger::{EntryBatch, EntryLocation, MAX_BATCH_ENTRY_COUNT, Refusal, Request, ValidatorStatus};
use orbital_protocol::{CheckpointCertificate, Hash, Leaf, LogId, NodeId, PrincipalId, ValidatorId, codec};
use orbital_protocol::{FleetFormat, ledger::Response, ledger::ValidatorDiagnostics};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How long a validator may wait for the receipt of an entry that it has just committed.
const CERTIFICATION_WAIT: Duration = Duration::from_millis(500);

/// Consecutive entries that are at least ground-final under the session's head.
#[derive(Clone, Debug)]
pub struct VerifiedBatch {
    /// The location of the first leaf.
    pub start: EntryLocation,
    /// Never empty.
    pub leaves: Vec<Leaf>,
    /// The entries of the log below this index are root-final.
    pub root_final_size: u64,
    pub certificate: Arc<CheckpointCertificate>,
    /// The tree before the first leaf, and after the last one.
    pub(crate) frontiers: [CompactRange; 2],
}

impl VerifiedBatch {
    /// Returns the tree before the first leaf.
    pub fn get_frontier(&self) -> &CompactRange {
        &self.frontiers[0]
    }

    /// Returns the roots of the trees that end before the first leaf, and with the last one.
    pub fn compute_roots(&self) -> [Hash; 2] {
        self.frontiers
            .each_ref()
            .map(|frontier| frontier.compute_root().expect("a verified frontier starts at index 0"))
    }
}

impl Client {
    /// Reads from 1 to `max_count` entries from `start`.
    pub async fn read_entries(&self, start: EntryLocation, max_count: u32) -> Result<VerifiedBatch, ClientError> {
        let result = self.poll_entries(start, max_count, Duration::ZERO).await;
        match self.resolve_mirror_end(start, result).await {
            Err(ClientError::Refused(Refusal::NotFound)) => Err(ClientError::EntryNotFound(start)),
            result => result,
        }
    }

    pub(crate) async fn poll_entries(
        &self,
        start: EntryLocation,
        max_count: u32,
        wait: Duration,
    ) -> Result<VerifiedBatch, ClientError> {
        // An anchored entry exists, although a quorum on a losing branch may lack it.
        let query =
            Query { server_wait: wait, asks_all: self.is_anchored(start), ..Query::new(start.log, Agreement::One) };
        let fetch_entries = |channel| async move {
            // A ruling of the root is the same at every validator, so it ends the query.
            match self.fetch_entries(channel, start, max_count, wait).await {
                Err(error) if error.is_ruling() && !self.is_anchored(start) => Ok(Err(error)),
                result => result.map(Ok),
            }
        };
        let result = match self.query_with_mirrors(query, fetch_entries, || true).await {
            // The mirrors are the only holders of a removed center's log.
            Err(ClientError::MirrorEnded(log))
                if query.asks_all && self.get_session().get_slots(log.center).is_err() =>
            {
                let refusal = Err(Refusal::Unavailable.into());
                Box::pin(self.confirm_origin_result(query, log, refusal, fetch_entries, || true)).await
            }
            result => result,
        };
        result?.swap_remove(0)
    }

    /// Reads up to `max_count` entries of a closed epoch that have a receipt and that [`Self::read_entries`] does not
    /// return. Those above the root's last anchor are orphaned. Those below it cannot be compared with that anchor,
    /// because later entries are lost. The result is empty at the end of them.
    pub async fn read_non_final_entries(&self, start: EntryLocation, max_count: u32) -> Result<Vec<Leaf>, ClientError> {
        let log = start.log;
        let max_count = max_count.clamp(1, MAX_BATCH_ENTRY_COUNT);
        let fetch_leaves = |channel: Arc<Channel>| async move {
            let request = Request::ReadNonFinalEntries { log, start_index: start.index, max_count };
            let batch = *expect_response!(channel, request, Entries);
            check_batch_range(&batch, start, max_count)?;
            let tree = *self.get_trust().verify_certificate(&batch.tree.certificate)?.certificate.get_checkpoint();
            let leaf_hashes = batch.leaves.iter().map(|bytes| hash_leaf(bytes));
            batch.proof.verify(leaf_hashes, tree.size, tree.root).map_err(ClientError::from_invalid_answer)?;
            batch.leaves.iter().map(|bytes| codec::decode(bytes).map_err(ClientError::from_invalid_answer)).collect()
        };
        match self.query_with_mirrors(Query::new(log, Agreement::One), fetch_leaves, || true).await {
            Err(ClientError::Refused(Refusal::NotFound)) => Ok(Vec::new()),
            result => Ok(result?.swap_remove(0)),
        }
    }

    pub(crate) fn is_anchored(&self, location: EntryLocation) -> bool {
        self.get_session().get_root_final_size(location.log) > location.index
    }

    /// Reads entries from one validator's own store, with no failover. For checking each replica.
    pub async fn read_entries_from(
        &self,
        number: ValidatorId,
        start: EntryLocation,
        max_count: u32,
    ) -> Result<VerifiedBatch, ClientError> {
        let center = start.log.center;
        let slot = self.get_session().get_slots(center)?.iter().find(|slot| slot.address.number == number);
        let slot = slot.ok_or(ClientError::UnknownCenter(center))?;
        let fetch_entries =
            async { self.fetch_entries(self.get_channel(slot).await?, start, max_count, Duration::ZERO).await };
        self.limit_request(center, self.get_timeouts().request, fetch_entries).await
    }

    async fn fetch_entries(
        &self,
        channel: Arc<Channel>,
        start: EntryLocation,
        max_count: u32,
        wait: Duration,
    ) -> Result<VerifiedBatch, ClientError> {
        let max_count = max_count.clamp(1, MAX_BATCH_ENTRY_COUNT);
        let request = Request::ReadEntries {
            log: start.log,
            start_index: start.index,
            max_count,
            wait_ms: wait.as_millis() as u32,
        };
        let batch = *expect_response!(channel, request, Entries);
        check_batch_range(&batch, start, max_count)?;
        let checkpoint = *batch.tree.certificate.get_checkpoint();
        let tree = match &batch.root_record {
            Some(root_record) => self.accept_older_anchor(&batch.tree.certificate, root_record, &channel).await?,
            None => self.accept_tree(start.log, &batch.tree, &channel).await?,
        };
        let leaf_hashes: Vec<_> = batch.leaves.iter().map(|bytes| hash_leaf(bytes)).collect();
        let final_count = leaf_hashes.len().min(tree.final_size.saturating_sub(start.index) as usize);
        let mut frontier = batch.proof.before.clone();
        leaf_hashes[..final_count].iter().for_each(|leaf_hash| frontier.append_leaf(*leaf_hash));
        let rest = orbital_merkle::RangeProof { before: frontier, after: batch.proof.after };
        rest.verify(leaf_hashes[final_count..].iter().copied(), checkpoint.size, checkpoint.root)
            .map_err(ClientError::from_invalid_answer)?;
        tree.check_final(start.index + 1)?;
        let leaves = batch.leaves[..final_count].iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>();
        Ok(VerifiedBatch {
            start,
            leaves: leaves.map_err(ClientError::from_invalid_answer)?,
            root_final_size: tree.root_final_size,
            certificate: tree.certificate,
            frontiers: [batch.proof.before, rest.before],
        })
    }

    /// Returns the first entry of the submission `sequence` of `client`, or of its newest one if `sequence` is `None`.
    /// The result accounts for every submission that was ground-final before the call.
    pub async fn find_submission(
        &self,
        log: LogId,
        client: PrincipalId,
        sequence: Option<u64>,
    ) -> Result<Option<(EntryLocation, Leaf)>, ClientError> {
        self.search_submission(log, client, sequence, false).await
    }

    /// With `needs_closing`, only validators that hold the log up to its closing entry count, so absence is for good.
    pub(crate) async fn search_submission(
        &self,
        log: LogId,
        client: PrincipalId,
        sequence: Option<u64>,
        needs_closing: bool,
    ) -> Result<Option<(EntryLocation, Leaf)>, ClientError> {
        let newest_answer = &parking_lot::Mutex::new(None::<(EntryLocation, Leaf)>);
        let fetch_location = |channel: Arc<Channel>| async move {
            if needs_closing {
                let request = Request::FindSubmission { log, client: PrincipalId::LEDGER, sequence: Some(0) };
                expect_response!(channel, request, Location).ok_or(Refusal::Pending)?;
            }
            let Some(location) = expect_response!(channel, Request::FindSubmission { log, client, sequence }, Location)
            else {
                return Ok(None);
            };
            let start = EntryLocation { log, index: location.index };
            let leaf = self.fetch_entries(channel, start, 1, CERTIFICATION_WAIT).await?.leaves.swap_remove(0);
            if (leaf.client, leaf.position) != (client, 0) || sequence.is_some_and(|sequence| sequence != leaf.sequence)
            {
                return Err(ClientError::InvalidAnswer(format!(
                    "index {} does not start the requested submission",
                    start.index
                )));
            }
            Ok(Some((start, leaf)))
        };
        let fetch_answer = |channel| async move {
            match fetch_location(Arc::clone(&channel)).await {
                Err(error) if error.is_ruling() => Ok(Err(error)),
                // A validator that cannot read the newest submission, as after a start from a snapshot, still knows
                // whether one follows that which another validator has proven.
                Err(error @ ClientError::Refused(Refusal::StorageFailure(_))) if sequence.is_none() => {
                    let Some((location, leaf)) = newest_answer.lock().clone() else { return Err(error) };
                    let request = Request::FindSubmission { log, client, sequence: Some(leaf.sequence + 1) };
                    match channel.send_request(request).await {
                        Ok(Response::Location(None)) => Ok(Ok(Some((location, leaf)))),
                        _ => Err(error),
                    }
                }
                Ok(Some(answer)) => {
                    let mut newest = newest_answer.lock();
                    if newest.as_ref().is_none_or(|(location, _)| location.index < answer.0.index) {
                        *newest = Some(answer.clone());
                    }
                    Ok(Ok(Some(answer)))
                }
                result => result.map(Ok),
            }
        };
        let answers = self.query_validators(Query::new(log, Agreement::Quorum), fetch_answer).await?;
        let newest = answers.iter().flatten().flatten().max_by_key(|(location, _)| location.index).cloned();
        match answers.into_iter().find_map(Result::err) {
            Some(error) if newest.is_none() || sequence.is_none() => Err(error),
            _ => Ok(newest),
        }
    }

    /// Returns once a quorum holds `location` on the branch of `certificate`, or the session knows that the log has forked.
    pub(crate) async fn compare_quorum_trees(
        &self,
        certificate: &CheckpointCertificate,
        location: EntryLocation,
    ) -> Result<(), ClientError> {
        let compare_tree = |channel: Arc<Channel>| async move {
            let batch = self.fetch_entries(channel.clone(), location, 1, CERTIFICATION_WAIT).await?;
            self.compare_certificates(certificate, &batch.certificate, None, &channel).await
        };
        let compare_unless_forked = |channel| async move {
            match compare_tree(channel).await {
                Err(_) if self.get_session().has_forked(location.log) => Ok(()),
                result => result,
            }
        };
        self.query_validators(Query::new(location.log, Agreement::Quorum), compare_unless_forked).await.map(drop)
    }

    /// Asks each validator of `center` for its own, unproven account of its state, by validator number.
    pub async fn get_validator_statuses(
        &self,
        center: NodeId,
        timeout: Duration,
    ) -> Result<Vec<(ValidatorId, Result<ValidatorStatus, ClientError>)>, ClientError> {
        let fetch_statuses = self.get_session().get_slots(center)?.iter().map(|slot| async move {
            let fetch_status =
                async { Ok(expect_response!(self.get_channel(slot).await?, Request::GetStatus, Status)) };
            (slot.address.number, self.limit_request(center, timeout, fetch_status).await)
        });
        Ok(join_all(fetch_statuses).await)
    }

    /// Returns the reports of the validators of `center` that answer within `timeout`, and none in format 3.
    pub async fn fetch_validator_diagnostics(
        &self,
        center: NodeId,
        timeout: Duration,
    ) -> BTreeMap<ValidatorId, ValidatorDiagnostics> {
        if self.get_session().get_head().state.registry.get_format() < FleetFormat::V4 {
            return BTreeMap::new();
        }
        let requests = self.get_session().get_slots(center).unwrap_or_default().iter().map(|slot| async move {
            let request =
                async { Ok(expect_response!(self.get_channel(slot).await?, Request::GetDiagnostics, Diagnostics)) };
            Some((slot.address.number, self.limit_request(center, timeout, request).await.ok()?))
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    pub(crate) async fn limit_request<T>(
        &self,
        center: NodeId,
        timeout: Duration,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let create_error =
            || ClientError::Timeout { center, timeout_ms: timeout.as_millis(), failures: "no answer".into() };
        self.limit_time(timeout, request).await.ok_or_else(create_error)?
    }
}

fn check_batch_range(batch: &EntryBatch, start: EntryLocation, max_count: u32) -> Result<(), ClientError> {
    let first =
        EntryLocation { log: batch.tree.certificate.get_checkpoint().log, index: batch.proof.get_first_index() };
    let is_requested = first == start && (1..=max_count as usize).contains(&batch.leaves.len());
    is_requested.then_some(()).ok_or_else(|| ClientError::from_invalid_answer("the batch is not the requested range"))
}
