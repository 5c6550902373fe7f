//! Verifies that records hold every entry of a period, from every log.
//!
//! Times never decrease along a log, so consecutive leaves from one before the period to one after it are all of it.
//! Nothing less shows that a digest is absent, so they include the entries of other satellites and of other kinds.

use crate::copy_runs::CopyRuns;
use crate::{PeriodHeader, ProofRecord};
use orbital_merkle::{CompactRange, hash_leaf};
use orbital_protocol::codec::{self, DecodeError};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::io;

#[derive(Debug, thiserror::Error)]
pub enum PeriodError {
    #[error("{0}")]
    Malformed(&'static str),
    #[error("{log} {reason}")]
    InvalidSection { log: LogId, reason: &'static str },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedDigest {
    pub location: EntryLocation,
    /// Of a copy, an upper bound on the time of its original.
    pub time: MissionTime,
    pub client: PrincipalId,
    /// Numbers the client's runs of copies in this log and period, from 1. It is 0 unless the digest is a copy.
    pub copy_run: u32,
    pub digest: Hash,
}

/// The part of one log that a proof holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LogSection {
    /// The certified tree that holds it.
    pub tree: Checkpoint,
    pub first_index: u64,
    pub last_index: u64,
    pub first_time_ms: MissionTime,
    pub last_time_ms: MissionTime,
    /// Of the last entry.
    pub status: EntryStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SourceCount {
    pub log: LogId,
    pub client: PrincipalId,
    pub digest_count: u64,
}

/// `log` has no proven entry after the period, so it may have further digests from `from_ms` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PeriodGap {
    pub log: LogId,
    pub from_ms: MissionTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PeriodSummary {
    /// `root-final` if every section is, and otherwise `ground-final`.
    pub status: EntryStatus,
    pub satellite: NodeId,
    pub from_ms: MissionTime,
    pub to_ms: MissionTime,
    /// A packet that two centers have logged counts twice.
    pub digest_count: u64,
    pub sources: Vec<SourceCount>,
    pub sections: Vec<LogSection>,
    pub gaps: Vec<PeriodGap>,
}

struct OpenSection {
    log: LogId,
    first_index: u64,
    first_time: Option<MissionTime>,
    frontier: CompactRange,
    copy_runs: CopyRuns,
}

pub struct PeriodVerifier<'a> {
    verifier: &'a RootVerifier,
    header: PeriodHeader,
    open_section: Option<OpenSection>,
    sections: Vec<LogSection>,
    digest_counts: BTreeMap<(LogId, PrincipalId), u64>,
}

/// Returns whether the proof of a period that starts at `from` can do without `log`: it has ended without a closing entry,
/// so its end may be lost or undecided, and a later epoch has an entry before the period. `first_times` has the time of
/// one entry of each log.
pub fn is_log_superseded(
    head: &RootSnapshot,
    log: LogId,
    from: MissionTime,
    mut first_times: impl Iterator<Item = (LogId, MissionTime)>,
) -> bool {
    let is_cut_off = head.state.chain.logs.get(&log).is_some_and(|state| {
        !state.status.is_active() && !state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing)
    });
    is_cut_off && first_times.any(|(later, time)| later.center == log.center && later > log && time < from)
}

impl<'a> PeriodVerifier<'a> {
    pub fn new(verifier: &'a RootVerifier, header: PeriodHeader) -> Result<Self, PeriodError> {
        let expected_hash = verifier.get_context().genesis_hash;
        if header.genesis_hash != expected_hash {
            return Err(ProofError::WrongGenesis { genesis_hash: header.genesis_hash, expected_hash }.into());
        }
        if header.from > header.to {
            return Err(PeriodError::Malformed("the period is empty"));
        }
        verifier.verify_snapshot(&header.head)?;
        Ok(Self { verifier, header, open_section: None, sections: Vec::new(), digest_counts: BTreeMap::new() })
    }

    /// Passes the satellite's digests of the period to `visit_digest`. Only [`Self::create_summary`] confirms them.
    pub fn add_record(
        &mut self,
        record: ProofRecord,
        visit_digest: &mut impl FnMut(LoggedDigest) -> io::Result<()>,
    ) -> Result<(), PeriodError> {
        match (record, self.open_section.take()) {
            (ProofRecord::Start(log, frontier), None)
                if self.sections.last().is_none_or(|last| last.tree.log < log) =>
            {
                let first_index = frontier.get_end();
                self.open_section =
                    Some(OpenSection { log, first_index, first_time: None, frontier, copy_runs: CopyRuns::default() });
            }
            (ProofRecord::Leaves(leaves), Some(mut section)) => {
                for (bytes, index) in leaves.iter().zip(section.frontier.get_end()..) {
                    self.add_leaf(&mut section, index, &codec::decode(bytes)?, visit_digest)?;
                }
                section.frontier.append_leaves(&Vec::from_iter(leaves.iter().map(|leaf| hash_leaf(leaf))), |_, _| {});
                self.open_section = Some(section);
            }
            (ProofRecord::End(proof), Some(section)) => self.close_section(section, *proof, visit_digest)?,
            _ => return Err(PeriodError::Malformed("a record is out of order")),
        }
        Ok(())
    }

    fn add_leaf(
        &mut self,
        section: &mut OpenSection,
        index: u64,
        leaf: &Leaf,
        visit_digest: &mut impl FnMut(LoggedDigest) -> io::Result<()>,
    ) -> io::Result<()> {
        section.first_time.get_or_insert(leaf.time);
        if !(self.header.from..=self.header.to).contains(&leaf.time) {
            return Ok(());
        }
        let (copy_run, time) = section.copy_runs.add_leaf(leaf);
        if let Entry::Telemetry { satellite, digest } = leaf.entry
            && satellite == self.header.satellite
        {
            *self.digest_counts.entry((section.log, leaf.client)).or_default() += 1;
            let location = EntryLocation { log: section.log, index };
            visit_digest(LoggedDigest { location, time, client: leaf.client, copy_run, digest })?;
        }
        Ok(())
    }

    fn close_section(
        &mut self,
        mut section: OpenSection,
        last_entry: EntryProof,
        visit_digest: &mut impl FnMut(LoggedDigest) -> io::Result<()>,
    ) -> Result<(), PeriodError> {
        let VerifiedEntry { status, log, index, leaf, .. } = last_entry.verify(self.verifier)?;
        let require =
            |condition: bool, reason| condition.then_some(()).ok_or(PeriodError::InvalidSection { log, reason });
        let (head, record_head) = (&self.header.head.head.header, &last_entry.root_record.head.header);
        require(log == section.log, "ends the section of another log")?;
        // Otherwise an old head could hide a log, or the ruling that has orphaned the section.
        require(record_head.state.record_count <= head.state.record_count, "is proven under a head with further logs")?;
        let is_current = status == EntryStatus::GroundFinal && record_head.get_position() >= head.get_position();
        require(status == EntryStatus::RootFinal || is_current, "has entries that are not final under the head")?;
        self.add_leaf(&mut section, index, &leaf, visit_digest)?;
        let OpenSection { first_index, first_time, frontier, .. } = section;
        let first_time_ms = first_time.expect("a leaf has been added");
        require(first_index == 0 || first_time_ms < self.header.from, "lacks the entry before the period")?;
        let tree = last_entry.get_checkpoint();
        BatchProof { last_entry, runs: vec![LeafRun { gap: frontier, leaves: Vec::new() }] }.verify_runs()?;
        let last_time_ms = leaf.time;
        self.sections.push(LogSection { tree, first_index, last_index: index, first_time_ms, last_time_ms, status });
        Ok(())
    }

    pub fn create_summary(self) -> Result<PeriodSummary, PeriodError> {
        let Self { header: PeriodHeader { satellite, from, to, head, .. }, sections, .. } = self;
        if self.open_section.is_some() {
            return Err(PeriodError::Malformed("the last section has no end"));
        }
        let mut gaps = Vec::new();
        for (&log, state) in &head.state.chain.logs {
            let section = sections.iter().find(|section| section.tree.log == log);
            let first_times = sections.iter().map(|section| (section.tree.log, section.first_time_ms));
            if section.is_some_and(|section| section.last_time_ms > to)
                || is_log_superseded(&head, log, from, first_times)
            {
                continue;
            }
            if section.map_or(0, |section| section.last_index + 1) < state.get_size() {
                return Err(PeriodError::InvalidSection { log, reason: "lacks entries that the head has anchored" });
            }
            if !state.is_tail_orphaned() {
                gaps.push(PeriodGap { log, from_ms: section.map_or(from, |section| section.last_time_ms.max(from)) });
            }
        }
        let is_root_final = sections.iter().all(|section| section.status == EntryStatus::RootFinal);
        let create_count = |(&(log, client), &digest_count)| SourceCount { log, client, digest_count };
        Ok(PeriodSummary {
            status: if is_root_final { EntryStatus::RootFinal } else { EntryStatus::GroundFinal },
            satellite,
            from_ms: from,
            to_ms: to,
            digest_count: self.digest_counts.values().sum(),
            sources: self.digest_counts.iter().map(create_count).collect(),
            sections,
            gaps,
        })
    }
}
