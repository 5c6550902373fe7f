//! An export: a directory with a history proof, what is needed to read it, and a report that follows from both.

use crate::report::format_report;
use crate::{TimestampFile, get_timestamp_path};
use anyhow::{Context, ensure};
use orbital_history::HistoryProof;
use orbital_orders::Dictionaries;
use orbital_protocol::codec::Statement;
use orbital_protocol::{BlobId, CommandOrder, Genesis, Hashed, Registry, RootSnapshot, codec};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};

pub const HISTORY_NAME: &str = "history.json";
pub const GENESIS_NAME: &str = "genesis.json";
const REPORT_NAME: &str = "report.txt";

pub struct Export {
    pub history: HistoryProof,
    /// That of the history's head.
    pub registry: Hashed<Registry>,
    pub dictionaries: Dictionaries,
    pub timestamps: Option<TimestampFile>,
    /// By their paths within the directory.
    blobs: BTreeMap<PathBuf, Vec<u8>>,
}

fn list_orders(history: &HistoryProof) -> Vec<&CommandOrder> {
    history.summary.commands.iter().filter_map(|command| Some(&command.record.as_ref()?.order)).collect()
}

fn decode_registry(history: &HistoryProof) -> anyhow::Result<Hashed<Registry>> {
    Ok(codec::decode::<RootSnapshot>(&history.head_bytes)?.state.registry)
}

/// Lists the dictionaries that the export of `history` must have: the current one, and those of its orders.
pub fn list_dictionaries(history: &HistoryProof) -> anyhow::Result<Vec<BlobId>> {
    Ok(Dictionaries::default().list_missing(&*decode_registry(history)?, &list_orders(history)))
}

fn get_dictionary_path(id: BlobId) -> PathBuf {
    format!("dictionaries/{}.xml", id.digest).into()
}

impl Export {
    /// `history` must be valid. `read_blob` takes each file that it names, with the file's path within the directory.
    pub fn new(
        history: HistoryProof,
        timestamps: Option<TimestampFile>,
        mut read_blob: impl FnMut(BlobId, &Path) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Self> {
        let mut blobs = BTreeMap::new();
        let mut add_blob = |id, path: PathBuf| {
            let bytes = read_blob(id, &path).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(BlobId::from_bytes(&bytes) == Some(id), "{} does not have the digest in its name", path.display());
            blobs.insert(path, bytes.clone());
            Ok(bytes)
        };
        let mut dictionaries = Dictionaries::default();
        for id in list_dictionaries(&history)? {
            dictionaries.insert_download(id, Ok(add_blob(id, get_dictionary_path(id))?));
        }
        Ok(Self { registry: decode_registry(&history)?, history, dictionaries, timestamps, blobs })
    }

    /// Returns each file with its path within the directory.
    pub fn list_files(&self, genesis: &Genesis) -> anyhow::Result<BTreeMap<PathBuf, Vec<u8>>> {
        let mut files = self.blobs.clone();
        files.insert(HISTORY_NAME.into(), self.history.to_json().into());
        files.insert(GENESIS_NAME.into(), genesis.to_json().into());
        files.insert(REPORT_NAME.into(), format_report(self, genesis)?.into());
        let timestamp_path = get_timestamp_path(HISTORY_NAME.as_ref());
        files.extend(self.timestamps.as_ref().map(|timestamps| (timestamp_path, timestamps.to_json().into())));
        Ok(files)
    }

    /// Checks that everything in `directory` follows from `history`, which is its valid proof.
    pub(crate) fn verify_directory(directory: &Path, genesis: &Genesis, history: HistoryProof) -> anyhow::Result<Self> {
        let timestamp_path = get_timestamp_path(&directory.join(HISTORY_NAME));
        let timestamps = timestamp_path.exists().then(|| TimestampFile::read_file(&timestamp_path)).transpose()?;
        let read_blob = |id: BlobId, path: &Path| {
            let mut bytes = Vec::new();
            std::fs::File::open(directory.join(path))?.take(u64::from(id.size) + 1).read_to_end(&mut bytes)?;
            Ok(bytes)
        };
        let export = Self::new(history, timestamps, read_blob)?;
        let included_genesis =
            orbital_config::read_known_genesis(&directory.join(GENESIS_NAME), Some(genesis.compute_hash()))?;
        ensure!(included_genesis.compute_hash() == genesis.compute_hash(), "{GENESIS_NAME} is another fleet's");
        ensure!(
            orbital_config::read_text(&directory.join(REPORT_NAME))? == format_report(&export, genesis)?,
            "{REPORT_NAME} does not follow from the proof; {HISTORY_NAME} by itself is valid"
        );
        // A reader would take any file beside the verified ones for evidence.
        for parent in BTreeSet::from_iter(export.blobs.keys().filter_map(|path| path.parent())) {
            for child in std::fs::read_dir(directory.join(parent))? {
                let path = parent.join(child?.file_name());
                let is_hidden = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
                ensure!(is_hidden || export.blobs.contains_key(&path), "the proof does not name {path:?}");
            }
        }
        Ok(export)
    }
}
