//! Verifies proofs from genesis.

use crate::{batch::Batch, create_value_error, format_json, parse_json};
use orbital_evidence::{Authorities, VerifyOptions, check_fingerprint, verify_path};
use orbital_protocol::ccsds::{CaptureLayout, CaptureReader};
use orbital_protocol::{CryptoContext, EntryProof, KeyStatus, Leaf, RootVerifier, StandardScheme, codec};
use orbital_telemetry::HashedCapture;
use pyo3::prelude::*;
use std::{fs::File, io::BufReader, path::PathBuf, sync::Arc, time::Duration};

pyo3::import_exception!(orbital_ledger.errors, ProofError);

pub(crate) fn create_proof_error(error: impl ToString) -> PyErr {
    ProofError::new_err(error.to_string())
}

#[pyclass(frozen)]
pub struct Genesis {
    pub(crate) genesis: orbital_protocol::Genesis,
    pub(crate) context: CryptoContext,
}

#[pymethods]
impl Genesis {
    #[new]
    fn new(genesis_json: &str) -> PyResult<Self> {
        let scheme = Arc::new(StandardScheme::default());
        let genesis = orbital_protocol::Genesis::from_json(genesis_json, &*scheme).map_err(create_value_error)?;
        Ok(Self { context: genesis.create_context(scheme), genesis })
    }

    fn get_hash(&self) -> &[u8] {
        &self.context.genesis_hash.0
    }

    fn check_fingerprint(&self, fingerprint: &str) -> PyResult<()> {
        let expected =
            fingerprint.parse().map_err(|_| create_value_error("fingerprint must be 64 hexadecimal digits"))?;
        check_fingerprint(&self.genesis, expected).map_err(create_proof_error)
    }

    fn get_start_unix_ms(&self) -> u64 {
        self.genesis.mission_start_unix_ms
    }

    fn format_registry(&self) -> String {
        format_json(&self.genesis.registry)
    }
}

#[pyclass(frozen)]
pub struct Verifier(pub(crate) RootVerifier);

#[pymethods]
impl Verifier {
    #[new]
    fn new(genesis: &Genesis) -> Self {
        Self(RootVerifier::new(&genesis.genesis, Arc::clone(&genesis.context.scheme)))
    }

    /// Returns the entry as `orbital verify --json` prints it, and its leaf hash.
    fn verify_proof(&self, python: Python<'_>, proof_json: &str) -> PyResult<(String, String)> {
        let entry = python.detach(|| EntryProof::from_json(proof_json)?.verify(&self.0)).map_err(create_proof_error)?;
        Ok((format_json(&entry), entry.leaf.compute_hash().to_string()))
    }

    /// Returns what `orbital verify --json` prints, and why it would then exit with an error. `capture` has its layout.
    fn verify_file(
        &self,
        python: Python<'_>,
        genesis: &Genesis,
        path: PathBuf,
        capture: Option<(PathBuf, u32, u16, bool)>,
        authority_certificates: Option<&[u8]>,
        max_delay_s: Option<u64>,
    ) -> PyResult<(String, Option<String>)> {
        let authorities =
            authority_certificates.map(Authorities::parse_certificates).transpose().map_err(create_value_error)?;
        let hash_capture = |(path, header_bytes, prefix_bytes, has_zero_fill): (PathBuf, _, _, _)| {
            let layout = CaptureLayout { header_bytes, prefix_bytes, has_zero_fill, allows_any_truncation: false };
            let reader = CaptureReader::new(BufReader::with_capacity(1 << 18, File::open(path)?), layout);
            reader.and_then(|reader| HashedCapture::read_capture(reader, |_| {})).map_err(create_value_error)
        };
        python.detach(|| {
            let options = VerifyOptions {
                capture: capture.map(hash_capture).transpose()?,
                authorities: authorities.as_ref(),
                max_delay: max_delay_s.map(Duration::from_secs),
                report_progress: None,
            };
            let format_error = |error: anyhow::Error| format!("{error:#}");
            let result = verify_path(&path, &genesis.genesis, &self.0, options);
            let verification = result.map_err(|error| create_proof_error(format_error(error)))?;
            let value = orbital_config::UtcScale::from_genesis(&genesis.genesis).to_json(&verification);
            Ok((format_json(&value.map_err(create_value_error)?), verification.check_claims().err().map(format_error)))
        })
    }

    fn verify_batch(&self, python: Python<'_>, batch_base64: &str, filter_json: &str) -> PyResult<Batch> {
        let filter = parse_json("filter", filter_json)?;
        python.detach(|| Batch::verify(&self.0, batch_base64, &filter))
    }

    /// Returns the outcomes that the entry holds. Also returns whether the key that signed them has been replaced.
    fn verify_outcomes(&self, leaf_bytes: &[u8]) -> PyResult<(String, bool)> {
        let Leaf { entry, .. } = codec::decode(leaf_bytes).map_err(create_proof_error)?;
        if entry.list_outcomes().is_empty() {
            return Err(create_proof_error("entry is not an outcome"));
        }
        let key_status = entry.verify_satellite_signature(&self.0).map_err(create_proof_error)?;
        Ok((format_json(&entry.list_outcomes()), key_status == KeyStatus::Replaced))
    }
}
