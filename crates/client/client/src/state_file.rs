//! What a client remembers between runs.

use crate::{ClientError, Session};
use orbital_client_proto::SavedState;
use orbital_protocol::codec;
use orbital_storage::durable_file::replace_file;
use std::io;
use std::path::Path;

const FILE_NAME: &str = "client-state";
const FORMAT_VERSION: u8 = 1;

/// Returns `None` if the file is missing or damaged. The result is not verified.
pub(crate) fn read_saved_state(directory: &Path) -> Option<SavedState> {
    codec::decode_versioned(FORMAT_VERSION, &std::fs::read(directory.join(FILE_NAME)).ok()?).ok()
}

impl Session {
    /// Merges the state saved in `directory`, if there is any, into this session. Fails if it has another genesis.
    pub fn load_state(&self, directory: &Path) -> Result<(), ClientError> {
        let path = directory.join(FILE_NAME);
        let create_error = |reason: String| ClientError::StateFile { path: path.clone(), reason };
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            bytes => bytes.map_err(|error| create_error(error.to_string()))?,
        };
        let create_damage_error = |cause: &dyn std::fmt::Display| {
            create_error(format!("it is damaged ({cause}); delete it to start again from genesis"))
        };
        let state: SavedState =
            codec::decode_versioned(FORMAT_VERSION, &bytes).map_err(|error| create_damage_error(&error))?;
        let genesis_hash = self.get_context().genesis_hash;
        if state.genesis_hash != genesis_hash {
            return Err(ClientError::GenesisChanged { path, saved_hash: state.genesis_hash, genesis_hash });
        }
        self.merge_state(state).map_err(|error| match error {
            ClientError::InvalidAnswer(reason) => create_damage_error(&reason),
            error => error,
        })
    }

    /// Atomically replaces the state in `directory`, unless another process has saved a newer head there.
    pub fn save_state(&self, directory: &Path) -> Result<(), ClientError> {
        let path = directory.join(FILE_NAME);
        let create_error = |error: io::Error| ClientError::StateFile { path: path.clone(), reason: error.to_string() };
        std::fs::create_dir_all(directory).map_err(create_error)?;
        let lock = std::fs::File::open(directory).map_err(create_error)?;
        lock.lock().map_err(create_error)?;
        if let Some(saved) =
            read_saved_state(directory).filter(|saved| saved.genesis_hash == self.get_context().genesis_hash)
        {
            self.merge_state(SavedState { certificates: Vec::new(), ..saved })?;
        }
        replace_file(&path, &codec::encode_versioned(FORMAT_VERSION, &self.collect_state())).map_err(create_error)
    }
}
