//! Collects the evidence for a history proof from all centers.

use super::UnreadLog;
use crate::{Client, ClientError, ProvenEntry};
use futures::future::join_all;
use orbital_history::{HistoryBasis, HistoryDraft, HistoryGap, HistoryProof, HistoryQuery, LoggedEntry};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// How long before the period the first read of the logs starts. It covers the default validity window.
const FIRST_LOOKBACK_MS: u64 = 3 * 86_400_000;
const LOOKBACK_GROWTH_FACTOR: u64 = 16;

/// The relevant root-final entries of one log, and why there may be more.
type LogEvidence = (Vec<ProvenEntry>, Option<UnreadLog>);

impl Client {
    /// Proves which commands a satellite ran in a period, from the root-final entries of all centers. Also returns the
    /// logs that could not be read; whatever is missing for that reason is a gap in the proof's summary.
    ///
    /// The logs are read from shortly before the period, and from further back only while that may close a gap.
    pub async fn prove_history(&self, query: HistoryQuery) -> Result<(HistoryProof, Vec<UnreadLog>), ClientError> {
        let mut lookback_ms = FIRST_LOOKBACK_MS;
        loop {
            let start_time = MissionTime(query.from.map_or(0, |from| from.0.saturating_sub(lookback_ms)));
            let (proof, unread_logs) = self.prove_history_since(query, start_time).await?;
            if start_time == MissionTime::ZERO || !proof.summary.gaps.iter().any(|gap| may_need_older_entry(gap, query))
            {
                return Ok((proof, unread_logs));
            }
            lookback_ms = lookback_ms.saturating_mul(LOOKBACK_GROWTH_FACTOR);
        }
    }

    async fn prove_history_since(
        &self,
        query: HistoryQuery,
        start_time: MissionTime,
    ) -> Result<(HistoryProof, Vec<UnreadLog>), ClientError> {
        let logs: Vec<_> = self.get_session().get_head().state.chain.logs.keys().copied().collect();
        let results = join_all(logs.into_iter().map(|log| self.read_evidence(log, query, start_time))).await;
        let (evidence, unread_logs): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let mut evidence = evidence.concat();
        let mut unread_logs = Vec::from_iter(unread_logs.into_iter().flatten());
        for LoggedEntry { location, .. } in self.find_governance_entries(&self.list_centers()).await {
            match self.get_entry(location, None).await {
                Ok(proven) => evidence.push(proven),
                Err(error) => unread_logs.push(UnreadLog {
                    log: location.log,
                    reason: error.to_string(),
                    is_remainder_read: false,
                }),
            }
        }
        let client = self.clone();
        let proof = self.run_computation(move || client.assemble_history(query, evidence)).await;
        Ok((proof?, unread_logs))
    }

    fn assemble_history(&self, query: HistoryQuery, evidence: Vec<ProvenEntry>) -> Result<HistoryProof, ClientError> {
        let trust = self.get_trust();
        let head = self.get_session().get_head();
        let basis = HistoryBasis { genesis: &trust.genesis, verifier: &trust.verifier, head: &head };
        let mut entries = Vec::new();
        let mut proofs = BTreeMap::new();
        for proven in evidence.into_iter().filter(|proven| proven.entry.status == EntryStatus::RootFinal) {
            let entry = LoggedEntry::from(proven.entry);
            proofs.insert(entry.location, proven.proof);
            entries.push(entry);
        }
        let HistoryDraft { summary, locations } = HistoryDraft::from_entries(basis, query, &entries)?;
        let mut history = HistoryProof::new(basis, summary);
        for location in locations {
            let proof = proofs.remove(&location).expect("the draft selects among the entries");
            history.add_entry(&proof.root_record, proof.index, proof.leaf_bytes, proof.inclusion);
        }
        Ok(history)
    }

    async fn read_evidence(&self, log: LogId, query: HistoryQuery, start_time: MissionTime) -> LogEvidence {
        let anchor_size = self.get_session().get_root_final_size(log);
        let mut start = EntryLocation { log, index: self.find_start_index(log, anchor_size, start_time).await };
        let mut evidence = Vec::new();
        while start.index < anchor_size {
            let page = match self.collect_control_entries(start).await {
                Ok(page) => page,
                Err(error) => {
                    return (evidence, Some(UnreadLog { log, reason: error.to_string(), is_remainder_read: false }));
                }
            };
            start.index = page.last().map_or(anchor_size, |(last, _)| last.index + 1);
            let entries = page.into_iter().map(|(_, proven)| proven);
            evidence.extend(entries.filter(|proven| query.is_relevant(&proven.entry.leaf.entry)));
        }
        (evidence, None)
    }

    /// Returns an index up to `size` below which every entry is older than `time`. It is the greatest such index, unless
    /// a read fails.
    async fn find_start_index(&self, log: LogId, size: u64, time: MissionTime) -> u64 {
        let mut indexes = 0..if time == MissionTime::ZERO { 0 } else { size };
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            match self.get_entry(EntryLocation { log, index }, None).await {
                Ok(proven) if proven.entry.leaf.time < time => indexes.start = index + 1,
                Ok(_) => indexes.end = index,
                Err(_) => break,
            }
        }
        indexes.start
    }
}

fn may_need_older_entry(gap: &HistoryGap, query: HistoryQuery) -> bool {
    match gap {
        HistoryGap::UnprovenPeriod { from_ms, .. } => Some(*from_ms) == query.from,
        HistoryGap::MissingLinks(_) | HistoryGap::MissingOrder { .. } | HistoryGap::MissingAuthorization { .. } => true,
        HistoryGap::BranchedChain(_) | HistoryGap::MissingGovernance {} => false,
    }
}
