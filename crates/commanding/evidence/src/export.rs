//! An export: a directory with a history proof, what is needed to read it, and a report that follows from both.

use crate::report::format_report;
use crate::{TimestampFile, get_timestamp_path};
use anyhow::{Context, bail, ensure};
use orbital_history::HistoryProof;
use orbital_orders::Dictionaries;
use orbital_protocol::codec::Statement;
use orbital_protocol::{Attachment, BlobId, CommandOrder, Genesis, Hashed, Registry, RootSnapshot, codec};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};

pub const HISTORY_NAME: &str = "history.json";
pub const GENESIS_NAME: &str = "genesis.json";
const REPORT_NAME: &str = "report.txt";
const DICTIONARY_DIRECTORY: &str = "dictionaries";
const ATTACHMENT_DIRECTORY: &str = "attachments";

pub struct Export {
    pub history: HistoryProof,
    /// That of the history's head.
    pub registry: Hashed<Registry>,
    pub dictionaries: Dictionaries,
    pub timestamps: Option<TimestampFile>,
    /// The report marks each of them.
    pub(crate) missing_attachments: BTreeSet<PathBuf>,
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

/// Lists the files that the orders of `history` name, each once.
pub fn list_attachments(history: &HistoryProof) -> BTreeSet<BlobId> {
    list_orders(history)
        .into_iter()
        .flat_map(CommandOrder::list_attachments)
        .map(|attachment| attachment.content)
        .collect()
}

fn get_dictionary_path(id: BlobId) -> PathBuf {
    format!("{DICTIONARY_DIRECTORY}/{}.xml", id.digest).into()
}

/// The check keeps the name, which the fleet has chosen, inside the directory.
pub(crate) fn get_attachment_path(attachment: &Attachment) -> anyhow::Result<PathBuf> {
    attachment.check_limits()?;
    Ok(format!("{ATTACHMENT_DIRECTORY}/{}-{}", attachment.content.digest, attachment.name).into())
}

impl Export {
    /// `history` must be valid. `read_blob` takes each file that it names, with the file's path within the directory, and
    /// returns `None` if that is not available.
    pub fn new(
        history: HistoryProof,
        timestamps: Option<TimestampFile>,
        mut read_blob: impl FnMut(BlobId, &Path) -> anyhow::Result<Option<Vec<u8>>>,
    ) -> anyhow::Result<Self> {
        let mut blobs = BTreeMap::new();
        let mut add_blob = |id, path: &Path| {
            let bytes = read_blob(id, path).with_context(|| format!("cannot read {path:?}"))?;
            let is_intact = bytes.as_ref().is_none_or(|bytes| BlobId::from_bytes(bytes) == Some(id));
            ensure!(is_intact, "{path:?} does not have the digest in its name");
            blobs.extend(bytes.clone().map(|bytes| (path.to_owned(), bytes)));
            Ok(bytes)
        };
        let mut dictionaries = Dictionaries::default();
        for id in list_dictionaries(&history)? {
            let path = get_dictionary_path(id);
            dictionaries.insert_download(id, Ok(add_blob(id, &path)?.with_context(|| format!("{path:?} is missing"))?));
        }
        let mut missing_attachments = BTreeSet::new();
        for attachment in list_orders(&history).into_iter().flat_map(CommandOrder::list_attachments) {
            let path = get_attachment_path(attachment)?;
            missing_attachments.extend(add_blob(attachment.content, &path)?.is_none().then_some(path));
        }
        Ok(Self { registry: decode_registry(&history)?, history, dictionaries, timestamps, missing_attachments, blobs })
    }

    pub fn check_attachments(&self) -> anyhow::Result<()> {
        let Some(first_path) = self.missing_attachments.first() else { return Ok(()) };
        bail!("the export lacks {} attachments, such as {first_path:?}", self.missing_attachments.len())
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
            if !directory.join(path).exists() {
                return Ok(None);
            }
            let mut bytes = Vec::new();
            std::fs::File::open(directory.join(path))?.take(u64::from(id.size) + 1).read_to_end(&mut bytes)?;
            Ok(Some(bytes))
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
        let files = export.list_files(genesis)?;
        let parents = ["", DICTIONARY_DIRECTORY, ATTACHMENT_DIRECTORY].map(Path::new);
        for parent in parents.into_iter().filter(|parent| directory.join(parent).exists()) {
            for child in std::fs::read_dir(directory.join(parent))? {
                let path = parent.join(child?.file_name());
                let is_hidden = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
                let is_expected = files.contains_key(&path) || parents.contains(&path.as_path());
                ensure!(is_hidden || is_expected, "the proof does not name {path:?}");
            }
        }
        Ok(export)
    }
}
