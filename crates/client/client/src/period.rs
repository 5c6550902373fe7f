//! Reads every entry of a period from every log, as the records of its proof.

use crate::{Client, ClientError, EntryLocation, ProvenEntry, Refusal, VerifiedBatch};
use futures::{StreamExt, future::join_all, stream};
use orbital_protocol::{EntryStatus, LogId, MissionTime, NodeId, codec};
use orbital_telemetry::{PeriodError, PeriodHeader, ProofRecord, is_log_superseded};
use std::ops::{Range, RangeInclusive};

/// This many digests fit into one answer.
const BATCH_ENTRY_COUNT: u64 = 8192;
const CONCURRENT_READ_COUNT: usize = 8;
/// A search starts at the end of a log, and widens by this factor, so its cost does not depend on older entries.
const SEARCH_GROWTH_FACTOR: u64 = 16;

#[derive(Debug, thiserror::Error)]
pub enum PeriodReadError {
    #[error("cannot read {log}, which may have entries of the period: {cause}")]
    UnreadLog { log: LogId, cause: Box<ClientError> },
    #[error(transparent)]
    Record(#[from] PeriodError),
}

/// Where a period lies in each log.
pub struct PeriodPlan {
    pub header: PeriodHeader,
    sections: Vec<Section>,
}

struct Section {
    /// The last entry before the period, or else the log's first one.
    first_entry: ProvenEntry,
    /// The first entry after the period, or else the log's last one.
    last_entry: ProvenEntry,
}

impl PeriodPlan {
    pub fn count_entries(&self) -> u64 {
        self.sections.iter().map(|section| section.last_entry.entry.index - section.first_entry.entry.index + 1).sum()
    }
}

fn describe_unread_log(log: LogId) -> impl Fn(ClientError) -> PeriodReadError {
    move |cause| PeriodReadError::UnreadLog { log, cause: Box::new(cause) }
}

impl Client {
    /// Finds `period` in every log. The result accounts for every entry that was ground-final before the call, and has none
    /// of a losing branch. It fails if a log that may have entries of the period is unreadable or contested.
    pub async fn plan_period(
        &self,
        satellite: NodeId,
        period: RangeInclusive<MissionTime>,
    ) -> Result<PeriodPlan, PeriodReadError> {
        let head = self.get_session().get_head();
        let logs = Vec::from_iter(head.state.chain.logs.keys().copied());
        let results = join_all(logs.iter().map(|log| self.find_section(*log, &period))).await;
        let (from, to) = period.into_inner();
        let first_entries = results.iter().flatten().flatten().map(|section| &section.first_entry.entry);
        let first_times = Vec::from_iter(first_entries.map(|entry| (entry.log, entry.leaf.time)));
        let mut sections = Vec::new();
        for (log, result) in logs.into_iter().zip(results) {
            if result.is_ok() || !is_log_superseded(&head, log, from, first_times.iter().copied()) {
                sections.extend(result.map_err(describe_unread_log(log))?);
            }
        }
        let genesis_hash = self.get_session().get_context().genesis_hash;
        Ok(PeriodPlan { header: PeriodHeader { genesis_hash, satellite, from, to, head: (*head).clone() }, sections })
    }

    /// Passes the records of `plan` to `visit_record`, for a `PeriodVerifier` and a `ProofWriter`.
    pub async fn read_period(
        &self,
        plan: PeriodPlan,
        mut visit_record: impl FnMut(ProofRecord) -> Result<(), PeriodError>,
    ) -> Result<(), PeriodReadError> {
        for Section { first_entry, last_entry } in plan.sections {
            let (log, first_index, end_index) =
                (first_entry.entry.log, first_entry.entry.index, last_entry.entry.index);
            let read_batch = async |indexes: Range<u64>| -> Result<VerifiedBatch, _> {
                let max_count = (indexes.end - indexes.start) as u32;
                let result = self.read_entries(EntryLocation { log, index: indexes.start }, max_count).await;
                result.map_err(describe_unread_log(log))
            };
            let frontier = read_batch(first_index..first_index + 1).await?.get_frontier().clone();
            visit_record(ProofRecord::Start(log, frontier))?;
            let starts = (first_index..end_index).step_by(BATCH_ENTRY_COUNT as usize);
            let ranges = starts.map(|start| start..end_index.min(start + BATCH_ENTRY_COUNT));
            let reads = stream::iter(ranges).map(async |indexes| (indexes.clone(), read_batch(indexes).await));
            let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
            while let Some((mut indexes, first_result)) = reads.next().await {
                // The timeout of a read that was started ahead can pass while the earlier ones are processed.
                let mut prefetched = first_result.ok();
                while !indexes.is_empty() {
                    let batch = match prefetched.take() {
                        Some(batch) => batch,
                        None => read_batch(indexes.clone()).await?,
                    };
                    indexes.start += batch.leaves.len() as u64;
                    visit_record(ProofRecord::Leaves(batch.leaves.iter().map(codec::encode).collect()))?;
                }
            }
            visit_record(ProofRecord::End(Box::new(last_entry.proof)))?;
        }
        Ok(())
    }

    /// Returns `None` if `log` is empty.
    async fn find_section(
        &self,
        log: LogId,
        period: &RangeInclusive<MissionTime>,
    ) -> Result<Option<Section>, ClientError> {
        let session = self.get_session();
        let state = session.get_root_log(log).ok_or(ClientError::UnknownCenter(log.center))?;
        let is_before_end = |time| time <= *period.end();
        let mut size = state.get_size();
        let mut end_index = self.find_partition_point(log, 0..size, is_before_end).await?;
        if end_index == size && !state.is_tail_orphaned() {
            if !session.is_log_open(log) {
                return Err(ClientError::Forked(log));
            }
            size = self.find_last_entry(log, size).await?.map_or(size, |last| last.entry.index + 1);
            end_index = self.find_partition_point(log, end_index..size, is_before_end).await?;
        }
        let Some(last_index) = size.checked_sub(1).map(|index| index.min(end_index)) else { return Ok(None) };
        let last_entry = self.get_entry(EntryLocation { log, index: last_index }, None).await?;
        if !matches!(last_entry.entry.status, EntryStatus::RootFinal | EntryStatus::GroundFinal) {
            return Err(ClientError::Forked(log));
        }
        let start_index = self.find_partition_point(log, 0..last_index + 1, |time| time < *period.start()).await?;
        let first_entry = self.get_entry(EntryLocation { log, index: start_index.saturating_sub(1) }, None).await?;
        Ok(Some(Section { first_entry, last_entry }))
    }

    /// Returns the first of `indexes` whose time fails `is_before`. A lost entry fails it too, since only the end of an
    /// epoch can be lost; the caller reads the entries that it relies on.
    async fn find_partition_point(
        &self,
        log: LogId,
        mut indexes: Range<u64>,
        is_before: impl Fn(MissionTime) -> bool,
    ) -> Result<u64, ClientError> {
        let mut step = 1_u64;
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end).max(indexes.end.saturating_sub(step));
            match self.get_entry(EntryLocation { log, index }, None).await {
                Ok(proven) if is_before(proven.entry.leaf.time) => indexes.start = index + 1,
                Ok(_) | Err(ClientError::Refused(Refusal::Unavailable)) => indexes.end = index,
                Err(error) => return Err(error),
            }
            step = step.saturating_mul(SEARCH_GROWTH_FACTOR);
        }
        Ok(indexes.start)
    }
}
