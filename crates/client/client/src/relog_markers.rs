//! Finds the copies that any profile has logged, by the operator action that precedes each run of them.

use crate::{Client, ClientError, EntryLocation};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use orbital_protocol::{
    Checkpoint, Entry, EntryStatus, FleetFormat, Hash, Leaf, LogId, MAX_SUBMISSION_ENTRY_COUNT, MissionTime, NodeId,
    PrincipalId, RegistryHistory, codec,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};

/// A key with more submissions since the closed log's last entry belongs to a data stream, and is not searched.
const MAX_SUBMISSION_COUNT: u64 = 4096;
const CONCURRENT_LOOKUP_COUNT: usize = 16;

/// Names the origin of the `entry_count` copies that follow it, since they have another submitter and time.
#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename = "entries-relogged")]
pub(crate) struct RelogMarker {
    pub tree: Checkpoint,
    pub first_index: u64,
    pub end_index: u64,
    pub entry_count: usize,
}

impl RelogMarker {
    pub fn create_entry(&self) -> Entry {
        Entry::OperatorAction { bytes: serde_json::to_vec(self).expect("a marker has no map") }
    }

    fn from_entry(entry: &Entry, log: LogId) -> Option<Self> {
        serde_json::from_str::<Self>(entry.get_text()?).ok().filter(|marker| marker.tree.log == log)
    }
}

/// Returns the content of the entry that ends a `relog` of `log` without omissions. It is an attachment, so that validators index it.
fn format_completion_marker(log: LogId) -> Vec<u8> {
    format!(r#"{{"event":"epoch-relogged","center":{},"epoch":{}}}"#, log.center, log.epoch).into_bytes()
}

/// A marker is not trusted: it only tells which logged entries to compare with which originals.
#[derive(Default)]
pub(crate) struct LoggedCopies(Vec<(RelogMarker, HashMap<Hash, usize>)>);

impl LoggedCopies {
    /// Returns whether the original `entry` at `index` has a copy. Each copy stands for one original.
    pub fn take_copy(&mut self, index: u64, entry: &Entry) -> bool {
        let runs = self.0.iter_mut().filter(|(marker, _)| (marker.first_index..marker.end_index).contains(&index));
        let mut counts = runs.filter_map(|(_, counts)| counts.get_mut(&hash_entry(entry)));
        counts.find(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

fn hash_entry(entry: &Entry) -> Hash {
    Hash::compute(&codec::encode(entry))
}

impl Client {
    /// Returns whether a center that answers has an operator's word that every orphaned entry of `log` has its copy.
    pub async fn is_relog_complete(&self, log: LogId) -> bool {
        let digest = Hash::compute(&format_completion_marker(log));
        let centers = Vec::from_iter(self.get_session().get_head().state.registry.list_active_centers());
        let lookups = stream::FuturesUnordered::from_iter(
            centers.into_iter().map(|center| self.find_indexed_attachment(center, digest)),
        );
        let is_marker = |result: Result<Option<crate::ProvenEntry>, _>| {
            std::future::ready(
                result.is_ok_and(|found| found.is_some_and(|proven| proven.entry.status != EntryStatus::Orphaned)),
            )
        };
        lookups.any(is_marker).await
    }

    /// Logs the entry that [`Self::is_relog_complete`] finds, at `center` or else at another open one. Does nothing if it exists, or
    /// if the fleet's format or this client's roles permit none.
    pub async fn mark_relog_complete(&self, center: NodeId, log: LogId) -> Result<(), ClientError> {
        let marker = Entry::Attachment { bytes: format_completion_marker(log) };
        let session = self.get_session();
        let registry = &session.get_head().state.registry;
        let roles = registry.get_client(self.get_principal()?).map_or(&[][..], |(_, roles)| roles);
        let is_permitted = registry.get_format() >= FleetFormat::V4
            && roles.iter().any(|role| marker.get_permitted_roles().contains(role));
        if !is_permitted || !session.may_have_branches(log) || self.is_relog_complete(log).await {
            return Ok(());
        }
        let is_open = |center: &NodeId| registry.get_current_log(*center).is_some_and(|log| session.is_log_open(log));
        let center = [center].into_iter().chain(registry.list_active_centers()).find(is_open).unwrap_or(center);
        self.open_submitter(center).submit_entries(vec![marker]).await.map(drop)
    }

    /// Collects the copies of the entries of `closed_log` that were logged from `start_time` on. It skips what cannot be read
    /// of an ended log or of a center without a quorum: a second copy does less harm than none.
    pub(crate) async fn collect_logged_copies(
        &self,
        closed_log: LogId,
        start_time: MissionTime,
        registries: &RegistryHistory,
    ) -> Result<LoggedCopies, ClientError> {
        let roles = Entry::OperatorAction { bytes: Vec::new() }.get_permitted_roles();
        let principals = registries.get_versions().iter().flat_map(|version| &version.registry.principals);
        let authors = principals.filter(|(_, principal)| principal.roles.iter().any(|role| roles.contains(role)));
        let authors = &BTreeSet::from_iter(authors.map(|(id, _)| *id));
        let head = &self.get_session().get_head();
        let search_log = |log: LogId| async move {
            let timeout = self.get_session().get_timeouts().failover * 20;
            let statuses = self.get_validator_statuses(log.center, timeout).await.unwrap_or_default();
            let ready_count = statuses.iter().flat_map(|(_, status)| status).filter(|status| status.is_ready).count();
            if head
                .state
                .registry
                .get_validators(log)
                .is_none_or(|validators| ready_count < validators.get_quorum_size())
            {
                return Ok(Vec::new());
            }
            let search_author = |author| self.collect_runs(closed_log, log, author, start_time);
            let searches = stream::iter(authors.iter().copied()).map(search_author).buffered(CONCURRENT_LOOKUP_COUNT);
            let mut results: Vec<_> = searches.collect().await;
            results.retain(|result| result.is_ok() || head.state.registry.get_current_log(log.center) == Some(log));
            results.into_iter().collect::<Result<Vec<_>, ClientError>>()
        };
        let logs = head.state.chain.logs.keys().filter(|log| log.center != closed_log.center || **log > closed_log);
        let results = try_join_all(logs.copied().map(search_log)).await?;
        Ok(LoggedCopies(results.into_iter().flatten().flat_map(|copies| copies.0).collect()))
    }

    async fn collect_runs(
        &self,
        closed_log: LogId,
        log: LogId,
        author: PrincipalId,
        start_time: MissionTime,
    ) -> Result<LoggedCopies, ClientError> {
        let mut runs = LoggedCopies::default();
        let mut missing_count = 0;
        for (start, first_leaf) in self.list_recent_submissions(log, author, start_time).await? {
            // A run starts a submission, and can continue in the next ones.
            if missing_count == 0 && RelogMarker::from_entry(&first_leaf.entry, closed_log).is_none() {
                continue;
            }
            for entry in self.read_submission(start, &first_leaf).await? {
                if let Some(marker) = RelogMarker::from_entry(&entry, closed_log) {
                    missing_count = marker.entry_count;
                    runs.0.push((marker, HashMap::new()));
                } else if let Some((_, counts)) = runs.0.last_mut() {
                    missing_count = missing_count.saturating_sub(1);
                    *counts.entry(hash_entry(&entry)).or_default() += 1;
                }
            }
        }
        Ok(runs)
    }

    /// Lists the first entry of each submission of `author` from `start_time` on, unless there are too many.
    async fn list_recent_submissions(
        &self,
        log: LogId,
        author: PrincipalId,
        start_time: MissionTime,
    ) -> Result<Vec<(EntryLocation, Leaf)>, ClientError> {
        let find_recent = |sequence| async move {
            let submission = self.find_submission(log, author, sequence).await?;
            Ok::<_, ClientError>(submission.filter(|(_, leaf)| leaf.time >= start_time))
        };
        let Some((_, newest)) = find_recent(None).await? else { return Ok(Vec::new()) };
        if let Some(sequence) = newest.sequence.checked_sub(MAX_SUBMISSION_COUNT)
            && find_recent(Some(sequence)).await?.is_some()
        {
            return Ok(Vec::new());
        }
        let sequences = stream::iter((0..=newest.sequence).rev());
        let mut lookups = sequences.map(|sequence| find_recent(Some(sequence))).buffered(CONCURRENT_LOOKUP_COUNT);
        let mut submissions = Vec::new();
        while let Some(Some(submission)) = lookups.try_next().await? {
            submissions.push(submission);
        }
        submissions.reverse();
        Ok(submissions)
    }

    async fn read_submission(&self, mut location: EntryLocation, first_leaf: &Leaf) -> Result<Vec<Entry>, ClientError> {
        let mut entries = Vec::new();
        loop {
            let leaves = match self.read_entries(location, MAX_SUBMISSION_ENTRY_COUNT as u32).await {
                Err(ClientError::EntryNotFound(_) | ClientError::Orphaned(_) | ClientError::Forked(_)) => {
                    return Ok(entries);
                }
                result => result?.leaves,
            };
            for leaf in leaves {
                if (leaf.client, leaf.sequence) != (first_leaf.client, first_leaf.sequence) {
                    return Ok(entries);
                }
                entries.push(leaf.entry);
                location.index += 1;
            }
        }
    }
}
