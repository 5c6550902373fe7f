//! Collects the evidence for a history proof from all centers.

use super::UnreadLog;
use crate::{Client, ClientError, ProvenEntry};
use futures::{StreamExt, future::join_all, stream};
use orbital_history::{
    HistoryBasis, HistoryDraft, HistoryGap, HistoryProof, HistoryQuery, LoggedEntry, hash_statement, is_execution,
};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The first read of the logs exceeds the period by this much at each end. It covers the default validity window.
const FIRST_MARGIN_MS: u64 = 3 * 86_400_000;
const MARGIN_GROWTH_FACTOR: u64 = 16;

const CONCURRENT_READ_COUNT: usize = 64;

/// What the logs hold about one satellite.
#[derive(Default)]
struct Evidence {
    /// Each log's first copy of each statement that the satellite has signed. Later also orders and governance entries.
    entries: Vec<ProvenEntry>,
    /// Operators can log any number of orders, so only those that ran are read again and kept.
    order_locations: Vec<(CommandId, EntryLocation)>,
    /// The governance entries that are not root-final.
    unanchored_entries: Vec<LoggedEntry>,
    unread_logs: Vec<UnreadLog>,
    /// Whether a read has stopped before the end of its log.
    has_later_entries: bool,
}

impl Client {
    /// Proves which commands a satellite ran in a period, from the root-final entries of all centers. Also returns the
    /// logs that could not be read; whatever is missing for that reason is a gap in the proof's summary.
    ///
    /// The logs are read from shortly before the period to shortly after it, and further only while that may close a gap.
    pub async fn prove_history(&self, query: HistoryQuery) -> Result<(HistoryProof, Vec<UnreadLog>), ClientError> {
        let mut margins_ms = [FIRST_MARGIN_MS; 2];
        loop {
            let start_time = MissionTime(query.from.map_or(0, |from| from.0.saturating_sub(margins_ms[0])));
            let end_time = MissionTime(query.to.map_or(u64::MAX, |to| to.0.saturating_add(margins_ms[1])));
            let mut evidence = self.collect_evidence(query, start_time..end_time).await;
            let (has_later_entries, unread_logs) =
                (evidence.has_later_entries, std::mem::take(&mut evidence.unread_logs));
            let proof = self.create_history_proof(query, evidence).await?;
            let gaps = &proof.summary.gaps;
            let needs_more = [
                start_time > MissionTime::ZERO && gaps.iter().any(|gap| may_need_older_entry(gap, query)),
                has_later_entries && gaps.iter().any(|gap| may_need_later_entry(gap, query)),
            ];
            if needs_more == [false; 2] {
                return Ok((proof, unread_logs));
            }
            for (margin_ms, _) in margins_ms.iter_mut().zip(needs_more).filter(|(_, needs_more)| *needs_more) {
                *margin_ms = margin_ms.saturating_mul(MARGIN_GROWTH_FACTOR);
            }
        }
    }

    async fn collect_evidence(&self, query: HistoryQuery, times: Range<MissionTime>) -> Evidence {
        let logs: Vec<_> = self.get_session().get_head().state.chain.logs.keys().copied().collect();
        let results = join_all(logs.into_iter().map(|log| self.read_evidence(log, query, &times))).await;
        let mut evidence = Evidence::default();
        for result in results {
            evidence.entries.extend(result.entries);
            evidence.order_locations.extend(result.order_locations);
            evidence.unread_logs.extend(result.unread_logs);
            evidence.has_later_entries |= result.has_later_entries;
        }
        let mut locations = evidence.list_executed_orders();
        let mut governance_entries = self.find_governance_entries(&self.list_centers(), None).await;
        let root_final_entries = governance_entries.extract_if(.., |entry| entry.status == EntryStatus::RootFinal);
        locations.extend(root_final_entries.map(|entry| entry.location));
        locations.sort_unstable();
        let reads = locations.chunk_by(|left, right| left.log == right.log).map(|group| self.read_locations(group));
        for (entries, unread_log) in join_all(reads).await {
            evidence.entries.extend(entries);
            evidence.unread_logs.extend(unread_log);
        }
        Evidence { unanchored_entries: governance_entries, ..evidence }
    }

    async fn create_history_proof(&self, query: HistoryQuery, evidence: Evidence) -> Result<HistoryProof, ClientError> {
        let client = self.clone();
        self.run_computation(move || client.assemble_history(query, evidence.entries, evidence.unanchored_entries))
            .await
    }

    /// Reads the entries at `locations`, which are of one log, until one fails.
    async fn read_locations(&self, locations: &[EntryLocation]) -> (Vec<ProvenEntry>, Option<UnreadLog>) {
        let reads = stream::iter(locations.to_vec()).map(|location| self.get_entry(location, None));
        let mut results = reads.buffered(CONCURRENT_READ_COUNT);
        let mut entries = Vec::new();
        while let Some(result) = results.next().await {
            match result {
                Ok(proven) => entries.push(proven),
                Err(error) => return (entries, Some(UnreadLog::new(locations[0].log, error))),
            }
        }
        (entries, None)
    }

    /// `unanchored_entries` are the governance entries that are not root-final.
    fn assemble_history(
        &self,
        query: HistoryQuery,
        evidence: Vec<ProvenEntry>,
        unanchored_entries: Vec<LoggedEntry>,
    ) -> Result<HistoryProof, ClientError> {
        let trust = self.get_trust();
        let head = self.get_session().get_head();
        let basis = HistoryBasis { genesis: &trust.genesis, verifier: &trust.verifier, head: &head };
        let mut entries = unanchored_entries;
        let mut proofs = BTreeMap::new();
        for proven in evidence.into_iter().filter(|proven| proven.entry.status == EntryStatus::RootFinal) {
            let entry = LoggedEntry::from(proven.entry);
            proofs.insert(entry.location, proven.proof);
            entries.push(entry);
        }
        let HistoryDraft { summary, locations, unanchored_operations } =
            HistoryDraft::from_entries(basis, query, &entries)?;
        let mut history = HistoryProof { unanchored_operations, ..HistoryProof::new(basis, summary) };
        for location in locations {
            let proof = proofs.remove(&location).expect("the draft selects among the entries");
            history.add_entry(&proof.root_record, proof.index, proof.leaf_bytes, proof.inclusion);
        }
        Ok(history)
    }

    async fn read_evidence(&self, log: LogId, query: HistoryQuery, times: &Range<MissionTime>) -> Evidence {
        let anchor_size = self.get_session().get_root_final_size(log);
        let mut start = EntryLocation { log, index: self.find_start_index(log, anchor_size, times.start).await };
        let mut evidence = Evidence::default();
        let mut statement_hashes = BTreeSet::new();
        while start.index < anchor_size && !evidence.has_later_entries {
            let page = match self.collect_control_entries(start).await {
                Ok(page) => page,
                Err(error) => {
                    evidence.unread_logs.push(UnreadLog::new(log, error));
                    break;
                }
            };
            start.index = page.last().map_or(anchor_size, |(last, _)| last.index + 1);
            evidence.has_later_entries =
                start.index < anchor_size && page.last().is_some_and(|(_, last)| last.entry.leaf.time >= times.end);
            for (location, proven) in page.into_iter().filter(|(_, proven)| query.is_relevant(&proven.entry.leaf.entry))
            {
                let entry = &proven.entry.leaf.entry;
                if let Entry::Command(command) = entry {
                    evidence.order_locations.push((command.order.compute_id(), location));
                } else if entry.verify_satellite_signature(&self.get_trust().verifier).is_ok() {
                    let is_new = statement_hashes.insert(hash_statement(entry));
                    evidence.entries.extend(is_new.then_some(proven));
                }
            }
        }
        evidence
    }
}

impl Evidence {
    fn list_executed_orders(&self) -> Vec<EntryLocation> {
        let outcomes = self.entries.iter().flat_map(|proven| proven.entry.leaf.entry.list_outcomes());
        let ids = BTreeSet::from_iter(outcomes.filter(|outcome| is_execution(outcome)).map(|outcome| outcome.command));
        self.order_locations.iter().filter(|(id, _)| ids.contains(id)).map(|(_, location)| *location).collect()
    }
}

fn may_need_older_entry(gap: &HistoryGap, query: HistoryQuery) -> bool {
    match gap {
        HistoryGap::UnprovenPeriod { from_ms, .. } => Some(*from_ms) == query.from,
        HistoryGap::MissingLinks(_)
        | HistoryGap::MissingOrder { .. }
        | HistoryGap::MissingAuthorization { .. }
        | HistoryGap::MissingAdmission { .. } => true,
        HistoryGap::BranchedChain(_) | HistoryGap::MissingGovernance {} => false,
    }
}

fn may_need_later_entry(gap: &HistoryGap, query: HistoryQuery) -> bool {
    match gap {
        HistoryGap::UnprovenPeriod { to_ms, .. } => Some(*to_ms) == query.to,
        gap => may_need_older_entry(gap, query),
    }
}
