//! Recognizes the kind of a proof, and verifies it.

use crate::timestamps::summarize_times;
use crate::{Authorities, DatedEntry, Export, HISTORY_NAME, TimeSummary, TimestampFile, get_timestamp_path};
use anyhow::{Context, ensure};
use orbital_contact_plan::{UtcScale, format_duration};
use orbital_history::{HistoryProof, HistorySummary};
use orbital_protocol::codec::Statement;
use orbital_protocol::{EntryProof, Genesis, Hash, Leaf, RootVerifier, VerifiedEntry, codec};
use orbital_telemetry::{HashedCapture, LogSection, PROOF_MAGIC, PeriodError, TelemetryResult};
use serde::Serialize;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Default)]
pub struct VerifyOptions<'a> {
    /// For a telemetry proof.
    pub capture: Option<HashedCapture>,
    /// Without them, timestamps are not read.
    pub authorities: Option<&'a Authorities>,
    pub max_delay: Option<Duration>,
    /// Takes the bytes of a telemetry proof as they are read.
    pub report_progress: Option<&'a dyn Fn(u64)>,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Content {
    Entry(VerifiedEntry),
    History(HistorySummary),
    Telemetry(TelemetryResult),
}

/// What a valid proof states. [`Self::check_claims`] tells whether that is all that its reader wants.
#[derive(Serialize)]
pub struct Verification {
    #[serde(flatten)]
    pub content: Content,
    pub genesis_fingerprint: Hash,
    /// Present if authorities were given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timestamps: Option<TimeSummary>,
    /// The proof file, also within an export.
    #[serde(skip)]
    pub path: PathBuf,
    #[serde(skip)]
    pub dated_entries: Vec<DatedEntry>,
    #[serde(skip)]
    pub export: Option<Export>,
    #[serde(skip)]
    max_delay: Option<Duration>,
}

/// A fleet's fingerprint is the hash of its genesis.
pub fn check_fingerprint(genesis: &Genesis, expected: Hash) -> anyhow::Result<()> {
    let fingerprint = genesis.compute_hash();
    ensure!(
        fingerprint == expected,
        "the genesis has fingerprint {fingerprint}, expected {expected}; it is another fleet's"
    );
    Ok(())
}

/// Verifies a proof file of any kind, or the directory of an export. `verifier` must have been created from `genesis`.
pub fn verify_path(
    path: &Path,
    genesis: &Genesis,
    verifier: &RootVerifier,
    mut options: VerifyOptions<'_>,
) -> anyhow::Result<Verification> {
    let proof_path = if path.is_dir() { path.join(HISTORY_NAME) } else { path.to_owned() };
    let describe_failure = |kind: &str| format!("{} is not a valid {kind}", path.display());
    let mut export = None;
    let (content, dated_entries) = if is_telemetry_proof(path) {
        let report_progress = options.report_progress.unwrap_or(&|_| {});
        let result =
            match TelemetryResult::from_proof(File::open(path)?, verifier, options.capture.take(), report_progress) {
                Err(PeriodError::Io(error)) => Err(error).context("cannot read the proof, or use a file in TMPDIR"),
                result => result.with_context(|| describe_failure("proof")),
            }?;
        let dated_entries = list_telemetry_entries(&result);
        (Content::Telemetry(result), dated_entries)
    } else {
        let text = orbital_config::read_text(&proof_path)?;
        ensure!(options.capture.is_none(), "a capture needs a proof file of `orbital telemetry verify`");
        if path.is_dir() || HistoryProof::is_history_json(&text) {
            let history = HistoryProof::from_json(&text).with_context(|| describe_failure("history"))?;
            let summary = history.verify(genesis, verifier).with_context(|| describe_failure("history"))?;
            let dated_entries = list_history_entries(&history)?;
            if path.is_dir() {
                export =
                    Some(Export::verify_directory(path, genesis, history).with_context(|| describe_failure("export"))?);
            }
            (Content::History(summary), dated_entries)
        } else {
            let proof = EntryProof::from_json(&text).with_context(|| describe_failure("proof"))?;
            let entry = proof.verify(verifier).with_context(|| describe_failure("proof"))?;
            let dated_entry =
                DatedEntry { tree: proof.get_checkpoint(), index: entry.index, logged_at: entry.leaf.time };
            (Content::Entry(entry), vec![dated_entry])
        }
    };
    let verify_times = |authorities| {
        let (path, utc) = (get_timestamp_path(&proof_path), UtcScale::from_genesis(genesis));
        if !path.exists() {
            return Ok(summarize_times(&dated_entries, &vec![None; dated_entries.len()], utc));
        }
        let result = TimestampFile::read_file(&path)?.verify_times(&dated_entries, authorities, utc);
        result.with_context(|| format!("{} is not valid", path.display()))
    };
    let timestamps = options.authorities.map(verify_times).transpose()?;
    let (genesis_fingerprint, max_delay) = (verifier.get_context().genesis_hash, options.max_delay);
    Ok(Verification { content, genesis_fingerprint, timestamps, path: proof_path, dated_entries, export, max_delay })
}

/// Reads nothing of a pipe, which can hold only a JSON proof.
fn is_telemetry_proof(path: &Path) -> bool {
    let mut magic = [0; PROOF_MAGIC.len()];
    path.is_file() && File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok() && magic == PROOF_MAGIC
}

/// `history` must be valid.
pub fn list_history_entries(history: &HistoryProof) -> anyhow::Result<Vec<DatedEntry>> {
    let entries = history.entries.iter().map(|entry| {
        let tree = history.root_records[entry.root_record].record.checkpoint;
        Ok(DatedEntry { tree, index: entry.index, logged_at: codec::decode::<Leaf>(&entry.leaf_bytes)?.time })
    });
    entries.collect()
}

/// Each log's last entry of the period stands for all, with the earliest time that any can have.
fn list_telemetry_entries(TelemetryResult { period, .. }: &TelemetryResult) -> Vec<DatedEntry> {
    let has_digest = |section: &&LogSection| period.sources.iter().any(|source| source.log == section.tree.log);
    let create_entry = |section: &LogSection| DatedEntry {
        tree: section.tree,
        index: section.last_index.saturating_sub(u64::from(section.last_time_ms > period.to_ms)),
        logged_at: section.first_time_ms.max(period.from_ms),
    };
    period.sections.iter().filter(has_digest).map(create_entry).collect()
}

impl Verification {
    /// Fails if a history or a capture is not proven complete, an attachment is missing, or the timestamps do not prove what was asked for.
    pub fn check_claims(&self) -> anyhow::Result<()> {
        let valid_file = format!("{} is valid, but", self.path.display());
        match &self.content {
            Content::Entry(_) => {}
            Content::History(HistorySummary { is_complete, gaps, .. }) => {
                ensure!(
                    is_complete,
                    "{valid_file} does not prove that the list is complete (gap_count {})",
                    gaps.len()
                );
            }
            Content::Telemetry(result) => {
                result.check_match()?;
                let gap_count = result.capture.as_ref().map_or(0, |_| result.period.gaps.len());
                ensure!(
                    gap_count == 0,
                    "{valid_file} does not prove that the capture is complete (gap_count {gap_count})"
                );
            }
        }
        self.export.as_ref().map_or(Ok(()), Export::check_attachments)?;
        let Some(TimeSummary { unstamped_count, max_delay_s, .. }) = self.timestamps else { return Ok(()) };
        ensure!(
            unstamped_count == 0,
            "{valid_file} {unstamped_count} of its {} entries have no timestamp; `orbital timestamp proof` adds them",
            self.dated_entries.len()
        );
        ensure!(
            self.max_delay.is_none_or(|max_delay| max_delay_s <= max_delay.as_secs()),
            "{valid_file} an entry got its timestamp {} after its claimed time, so it may be backdated",
            format_duration(max_delay_s.saturating_mul(1000))
        );
        Ok(())
    }
}
