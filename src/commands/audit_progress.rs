//! The file of `orbital audit --progress`, which holds the position that each log's audit has reached.

use anyhow::{Context, ensure};
use orbital_audit::{LogReport, ScanPosition};
use orbital_protocol::{Hash, LogId, codec};
use orbital_storage::durable_file::replace_file;
use orbital_storage::location_records::normalize_path;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const FORMAT_VERSION: u8 = 1;

pub struct AuditProgress {
    path: PathBuf,
    genesis_hash: Hash,
    /// The audited copy. The positions state nothing about another one.
    source: String,
    pub positions: BTreeMap<LogId, ScanPosition>,
}

impl AuditProgress {
    /// A missing file has no positions.
    pub fn read_file(path: &Path, genesis_hash: Hash, source: &str) -> anyhow::Result<Self> {
        let source = if source.contains("://") {
            source.trim_end_matches('/').into()
        } else {
            normalize_path(Path::new(source))?.to_string_lossy().into_owned()
        };
        let mut progress = Self { path: path.into(), genesis_hash, source, positions: BTreeMap::new() };
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(progress),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let body = bytes.split_last_chunk().filter(|(body, hash)| Hash::compute(body).0 == **hash);
        let content = body.and_then(|(body, _)| codec::decode_versioned(FORMAT_VERSION, body).ok());
        let (stored_hash, stored_source, positions): (Hash, String, _) =
            content.with_context(|| format!("{} is damaged, or is not the progress of an audit", path.display()))?;
        ensure!(stored_hash == genesis_hash, "{} is the progress of an audit under another genesis", path.display());
        ensure!(
            stored_source == progress.source,
            "{} is the progress of the audit of {stored_source}; use one file per copy",
            path.display()
        );
        progress.positions = positions;
        Ok(progress)
    }

    /// Call it only after an audit that has passed.
    pub fn write_file<'a>(mut self, reports: impl Iterator<Item = &'a LogReport>) -> anyhow::Result<()> {
        self.positions.extend(reports.map(|report| (report.log, report.final_position.clone())));
        let mut bytes = codec::encode_versioned(FORMAT_VERSION, &(self.genesis_hash, &self.source, &self.positions));
        bytes.extend(Hash::compute(&bytes).0);
        replace_file(&self.path, &bytes).with_context(|| format!("cannot write {}", self.path.display()))
    }
}
