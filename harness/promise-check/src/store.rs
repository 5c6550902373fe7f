//! Reads the logs in the data directory of a stopped validator, and hashes them again.

use crate::record::LOAD_SATELLITE;
use crate::tree::{Tree, hash_content, hash_entry};
use anyhow::{Context, ensure};
use orbital_protocol::{Entry, Hash, LogId, MissionTime, NodeId, PrincipalId, ValidatorId};
use orbital_storage::object_stores::{RetryPolicy, open_log_archive, open_with_retry_policy};
use orbital_storage::{Directory, LogReader};
use orbital_validator::{
    get_log_directory, get_mirror_directory, list_mirrored_centers, read_matching_head, read_stored_head,
};
use serde::{Deserialize, Serialize};
use std::path::Path;

const READ_BYTES: usize = 4 << 20;
const MAX_EPOCH_COUNT: u32 = 64;

#[derive(Clone)]
pub struct StoredLog {
    pub id: LogId,
    pub submissions: Vec<StoredSubmission>,
    /// Commands, deliveries, outcomes and governance entries, with their indexes.
    pub control_entries: Vec<(u64, Entry)>,
    /// The telemetry digests of all satellites but [`LOAD_SATELLITE`], with their indexes.
    pub packet_digests: Vec<(u64, Hash)>,
    pub tree: Tree,
    /// The size of the anchor in the validator's own root head or, if the log ends before that, in its matching head.
    pub anchor_size: u64,
}

#[derive(Clone, Debug)]
pub struct StoredSubmission {
    pub first_index: u64,
    pub time: MissionTime,
    pub client: PrincipalId,
    pub sequence: u64,
    pub content: Hash,
}

/// Stands for one validator's copy of a log, so that the copy need not leave its machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    pub log: LogId,
    pub validator: ValidatorId,
    /// The validator's own center, if the copy is a mirror.
    #[serde(default)]
    pub mirroring_center: Option<NodeId>,
    /// The size and root at the validator's anchor, or at the end of the log if that comes first.
    pub anchored: (u64, Hash),
    pub complete: (u64, Hash),
}

/// The output of `orbital audit --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Audit {
    pub is_intact: bool,
    pub logs: Vec<AuditedLog>,
    pub mirrored_logs: Vec<AuditedLog>,
    pub omissions: Vec<String>,
    /// Added for a backup or archive: it must hold every entry that was acknowledged before this Unix time.
    pub complete_until_ms: Option<u64>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct AuditedLog {
    pub log: LogId,
    pub entry_count: u64,
    pub root: Hash,
    pub root_final_count: u64,
    pub finding: Option<serde_json::Value>,
}

impl AuditedLog {
    /// Returns whether the finding is that the copy ends before an anchor.
    pub fn ends_before_anchor(&self) -> bool {
        self.finding.as_ref().is_some_and(|finding| finding["cause"]["kind"] == "missing")
    }
}

/// Hashes the validator's own logs and its full mirrors. Released segments are read from `archive_location`.
pub fn compute_fingerprints(
    data_directory: &Path,
    archive_location: Option<&Path>,
    validator: ValidatorId,
) -> anyhow::Result<Vec<Fingerprint>> {
    let logs = StoredLog::read_archived_logs(data_directory, archive_location)?;
    let center = logs.first().with_context(|| format!("{} holds no log", data_directory.display()))?.id.center;
    let mut fingerprints: Vec<_> = logs.into_iter().map(|log| log.create_fingerprint(validator)).collect();
    for mirrored_center in list_mirrored_centers(data_directory)? {
        let get_mirror_path = |parent| get_mirror_directory(parent, mirrored_center);
        let mirror_archive = archive_location.map(get_mirror_path);
        for log in StoredLog::read_archived_logs(&get_mirror_path(data_directory), mirror_archive.as_deref())? {
            fingerprints.push(Fingerprint { mirroring_center: Some(center), ..log.create_fingerprint(validator) });
        }
    }
    Ok(fingerprints)
}

impl StoredLog {
    /// Returns every epoch in `data_directory`.
    pub fn read_logs(data_directory: &Path) -> anyhow::Result<Vec<Self>> {
        let logs = Self::read_archived_logs(data_directory, None)?;
        ensure!(!logs.is_empty(), "{} holds no log", data_directory.display());
        Ok(logs)
    }

    fn read_archived_logs(data_directory: &Path, archive_location: Option<&Path>) -> anyhow::Result<Vec<Self>> {
        let mut logs = Vec::new();
        for epoch in 0..MAX_EPOCH_COUNT {
            // The path depends on the epoch only.
            let path = get_log_directory(data_directory, LogId { center: NodeId::FIRST_CENTER, epoch });
            if path.is_dir()
                && let Some(reader) = LogReader::open_read_only(&Directory::open(&path)?)?
            {
                if let Some(location) = archive_location
                    && reader.get_released_offset() > 0
                {
                    let objects = open_with_retry_policy(&location.to_string_lossy(), RetryPolicy::Extended)?;
                    reader.attach_archive(open_log_archive(objects, epoch));
                }
                let log = Self::read_log(&reader, data_directory);
                logs.push(log.with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        Ok(logs)
    }

    fn read_log(reader: &LogReader, data_directory: &Path) -> anyhow::Result<Self> {
        let id = reader.get_log_id();
        let heads = [read_stored_head(data_directory, id)?, read_matching_head(data_directory, id)?];
        let mut submissions = Vec::new();
        let mut control_entries = Vec::new();
        let mut tree = Tree::default();
        let mut packet_digests = Vec::new();
        loop {
            let records = reader.read_records(tree.get_size(), READ_BYTES)?;
            if records.is_empty() {
                let mut anchor_sizes = heads.iter().flatten().map(|head| head.state.get_log_size(id));
                let anchor_size = anchor_sizes.find(|size| *size <= tree.get_size()).unwrap_or(tree.get_size());
                return Ok(Self { id, submissions, control_entries, packet_digests, tree, anchor_size });
            }
            for record in records {
                let first_index = tree.get_size();
                let time = record.time;
                let submission = record.signed.submission;
                ensure!(
                    record.first_index == first_index,
                    "first_index {}, expected {first_index}",
                    record.first_index
                );
                let client = submission.client;
                let sequence = submission.sequence;
                let content = hash_content(&submission.entries);
                submissions.push(StoredSubmission { first_index, time, client, sequence, content });
                for (entry, position) in submission.entries.into_iter().zip(0..) {
                    tree.append_leaf(hash_entry(
                        time,
                        client,
                        sequence,
                        (submission.stream.get_tag(), submission.stream.get_leaf_id()),
                        position,
                        &entry,
                    ));
                    if let Entry::Telemetry { satellite, digest } = entry
                        && satellite != LOAD_SATELLITE
                    {
                        packet_digests.push((tree.get_size() - 1, digest));
                    } else if entry.is_control() {
                        control_entries.push((tree.get_size() - 1, entry));
                    }
                }
            }
        }
    }

    pub fn create_fingerprint(&self, validator: ValidatorId) -> Fingerprint {
        let [anchored, complete] = [self.anchor_size.min(self.tree.get_size()), self.tree.get_size()]
            .map(|size| (size, self.tree.compute_root(size).expect("size is within the tree")));
        Fingerprint { log: self.id, validator, mirroring_center: None, anchored, complete }
    }
}
