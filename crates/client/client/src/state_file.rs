//! What a client remembers between runs.

use crate::{ClientError, Session};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{CheckpointCertificate, ForkEvidence, Hash, RootSnapshot, codec};
use std::io::{self, Write};
use std::path::Path;

const FILE_NAME: &str = "client-state";
const FORMAT_VERSION: u8 = 1;
const MAX_CERTIFICATES_PER_LOG: usize = 32;

/// Everything in it is verified again on loading, so it needs no checksum.
#[derive(BorshSerialize, BorshDeserialize)]
struct SavedState {
    genesis_hash: Hash,
    head: RootSnapshot,
    certificates: Vec<CheckpointCertificate>,
    evidence: Vec<ForkEvidence>,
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

    fn merge_state(&self, state: SavedState) -> Result<(), ClientError> {
        let trust = &self.0.trust;
        trust.accept_head(state.head)?;
        for certificate in state.certificates {
            // The file is one more source of samples, and each of its certificates takes its own slot.
            let source = orbital_protocol::Ed25519PublicKey(certificate.get_checkpoint().root.0);
            trust.sample_certificate(source, &trust.verify_certificate(&certificate)?.certificate);
        }
        state.evidence.into_iter().try_for_each(|evidence| trust.accept_evidence(evidence))
    }

    /// Atomically replaces the state in `directory`, unless another process has saved a newer head there.
    pub fn save_state(&self, directory: &Path) -> Result<(), ClientError> {
        let path = directory.join(FILE_NAME);
        let create_error = |error: io::Error| ClientError::StateFile { path: path.clone(), reason: error.to_string() };
        std::fs::create_dir_all(directory).map_err(create_error)?;
        let lock = std::fs::File::open(directory).map_err(create_error)?;
        lock.lock().map_err(create_error)?;
        let saved = std::fs::read(&path)
            .ok()
            .and_then(|bytes| codec::decode_versioned::<SavedState>(FORMAT_VERSION, &bytes).ok());
        if let Some(saved) = saved.filter(|saved| saved.genesis_hash == self.get_context().genesis_hash) {
            self.merge_state(SavedState { certificates: Vec::new(), ..saved })?;
        }
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&codec::encode_versioned(FORMAT_VERSION, &self.collect_state()))?;
            file.as_file().sync_data()?;
            file.persist(&path)?;
            lock.sync_all()
        };
        write_file().map_err(create_error)
    }

    fn collect_state(&self) -> SavedState {
        let trust = &self.0.trust;
        let audits = trust.audits.lock().clone();
        let certificates = audits
            .values()
            .flat_map(|audit| audit.reference.iter().chain(audit.samples.values()).take(MAX_CERTIFICATES_PER_LOG));
        SavedState {
            genesis_hash: self.get_context().genesis_hash,
            head: (*self.get_head()).clone(),
            certificates: certificates.map(|certificate| (**certificate).clone()).collect(),
            evidence: trust.list_pending_evidence().iter().map(|evidence| (**evidence).clone()).collect(),
        }
    }
}
