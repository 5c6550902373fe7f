//! What a client remembers between runs, in one file that holds three checksummed copies. A second file
//! caches the governance operations, with one checksum.

use crate::{ClientError, Session};
use orbital_client_proto::{SavedOperations, SavedState};
use orbital_protocol::{Hash, codec};
use orbital_storage::durable_file::replace_file;
use orbital_storage::{StateCopies, StoredState};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "client-state";
const FORMAT_VERSION: u8 = 2;
/// One copy without a checksum or witnessed anchors.
const UNPROTECTED_VERSION: u8 = 1;

const OPERATIONS_FILE_NAME: &str = "client-operations";
/// Raise it with each change to the encoding of [`SavedOperations`], or to the result of a replay.
const OPERATIONS_FORMAT_VERSION: u8 = 2;

enum FileContent {
    Absent,
    /// `needs_repair`: a copy is damaged.
    Checked {
        state: SavedState,
        needs_repair: bool,
    },
    Unprotected(SavedState),
    Damaged,
}

fn create_error(path: &Path, reason: impl ToString) -> ClientError {
    ClientError::StateFile { path: PathBuf::from(path), reason: reason.to_string() }
}

fn read_content(path: &Path) -> Result<FileContent, ClientError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(FileContent::Absent),
        bytes => bytes.map_err(|error| create_error(path, error))?,
    };
    let mut copies = StateCopies::default();
    let copy_length = bytes.len().div_ceil(copies.copies.len()).max(1);
    for (copy, chunk) in copies.copies.iter_mut().zip(bytes.chunks(copy_length)) {
        *copy = chunk.to_vec();
    }
    if let StoredState::Intact { payload, repaired_copy_count } = copies.load_state() {
        let state = codec::decode_versioned(FORMAT_VERSION, &payload).map_err(|error| create_error(path, error))?;
        return Ok(FileContent::Checked { state, needs_repair: repaired_copy_count > 0 });
    }
    Ok(decode_unprotected_state(&bytes).map_or(FileContent::Damaged, FileContent::Unprotected))
}

fn decode_unprotected_state(bytes: &[u8]) -> Result<SavedState, codec::DecodeError> {
    let (genesis_hash, head, certificates, evidence) = codec::decode_versioned(UNPROTECTED_VERSION, bytes)?;
    Ok(SavedState { genesis_hash, head, certificates, evidence, witnessed_anchors: Vec::new() })
}

/// Returns `None` if the file is absent, damaged or of another version.
fn read_operations(directory: &Path) -> Option<SavedOperations> {
    let bytes = std::fs::read(directory.join(OPERATIONS_FILE_NAME)).ok()?;
    let (checksum, payload) = bytes.split_first_chunk()?;
    codec::decode_versioned(OPERATIONS_FORMAT_VERSION, payload).ok().filter(|_| Hash::compute(payload).0 == *checksum)
}

/// Returns the hash of the genesis that an earlier run has verified.
pub(crate) fn read_genesis_hash(directory: &Path) -> Option<Hash> {
    match read_content(&directory.join(FILE_NAME)).ok()? {
        FileContent::Checked { state, .. } | FileContent::Unprotected(state) => Some(state.genesis_hash),
        FileContent::Absent | FileContent::Damaged => None,
    }
}

/// Saves the state of a long-running session whenever it has changed, so that a restart shows no older head.
pub struct StateSaver {
    session: Session,
    directory: PathBuf,
    /// The session's change count before the last attempt. It is locked during a write.
    saved_count: tokio::sync::Mutex<Option<u64>>,
}

impl StateSaver {
    pub fn new(session: Session, directory: PathBuf) -> Self {
        Self { session, directory, saved_count: None.into() }
    }

    /// Returns once every head, witnessed anchor and piece of evidence that the session had at the call is on disk. Call
    /// it before showing an answer. A failure is logged, and not repeated before the next change.
    pub async fn save_changes(&self) {
        let change_count = self.session.get_change_count();
        let mut saved_count = self.saved_count.lock().await;
        if *saved_count < Some(change_count) {
            self.write_file(&mut saved_count).await;
        }
    }

    /// Saves the state regardless of changes, for the sampled certificates or after a failure.
    pub async fn save_state(&self) {
        self.write_file(&mut *self.saved_count.lock().await).await;
    }

    async fn write_file(&self, saved_count: &mut Option<u64>) {
        let change_count = self.session.get_change_count();
        let session = self.session.clone();
        let directory = self.directory.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || session.save_state(&directory)).await {
            tracing::warn!(%error, "cannot save the root head");
        }
        *saved_count = Some(change_count);
    }
}

impl Session {
    /// Merges the state saved in `directory`, if there is any, into this session, and repairs a damaged file. Fails if
    /// the state has another genesis or a later format version.
    pub fn load_state(&self, directory: &Path) -> Result<(), ClientError> {
        let needs_repair = self.merge_file(&directory.join(FILE_NAME))?;
        // The removal of the state resets a client, and the operations must not outlast that.
        if directory.join(FILE_NAME).exists() {
            read_operations(directory).into_iter().for_each(|operations| self.restore_operations(operations));
        } else {
            let _absent = std::fs::remove_file(directory.join(OPERATIONS_FILE_NAME));
        }
        if needs_repair && let Err(error) = self.save_state(directory) {
            tracing::warn!(%error, "cannot repair the client's state");
        }
        Ok(())
    }

    /// Atomically replaces the state in `directory`, after merging what another process has saved there.
    pub fn save_state(&self, directory: &Path) -> Result<(), ClientError> {
        let path = directory.join(FILE_NAME);
        let convert_error = |error| create_error(&path, error);
        std::fs::create_dir_all(directory).map_err(convert_error)?;
        let lock = File::open(directory).map_err(convert_error)?;
        lock.lock().map_err(convert_error)?;
        self.merge_file(&path)?;
        let mut copies = StateCopies::default();
        copies.write_state(&codec::encode_versioned(FORMAT_VERSION, &self.collect_state()));
        replace_file(&path, &copies.copies.concat()).map_err(convert_error)?;
        if let Some(operations) = self.take_changed_operations() {
            let payload = codec::encode_versioned(OPERATIONS_FORMAT_VERSION, &operations);
            let bytes = [&Hash::compute(&payload).0[..], &payload].concat();
            if let Err(error) = replace_file(&directory.join(OPERATIONS_FILE_NAME), &bytes) {
                tracing::warn!(%error, "cannot save the governance operations");
            }
        }
        Ok(())
    }

    /// Returns whether the file should be written again.
    fn merge_file(&self, path: &Path) -> Result<bool, ClientError> {
        let (state, needs_repair) = match read_content(path)? {
            FileContent::Absent => return Ok(false),
            FileContent::Checked { state, needs_repair } => (state, needs_repair),
            FileContent::Unprotected(state) => (state, true),
            FileContent::Damaged => {
                tracing::warn!(path = %path.display(), "no copy is intact; the root head is fetched again");
                return Ok(true);
            }
        };
        let genesis_hash = self.get_context().genesis_hash;
        // Damage changes a few bytes of an unprotected hash, and another genesis nearly all of them.
        let changed_count =
            genesis_hash.0.iter().zip(state.genesis_hash.0).filter(|(own, saved)| *own != saved).count();
        if changed_count > genesis_hash.0.len() / 2 {
            return Err(ClientError::GenesisChanged {
                path: path.into(),
                saved_hash: state.genesis_hash,
                genesis_hash,
            });
        }
        match self.merge_state(state) {
            Err(ClientError::InvalidAnswer(reason)) => {
                tracing::warn!(path = %path.display(), reason, "the state is damaged; the root head is fetched again");
                Ok(true)
            }
            result => result.map(|()| needs_repair),
        }
    }
}
