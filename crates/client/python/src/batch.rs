//! A verified batch of entries.

use crate::{create_value_error, format_json, verifier::create_proof_error};
use base64::prelude::*;
use orbital_protocol::{BatchProof, BatchProver, RootVerifier, VerifiedEntry, codec};
use orbital_search::Filter;
use pyo3::prelude::*;
use std::sync::OnceLock;

#[pyclass(frozen)]
pub struct Batch {
    proof: BatchProof,
    /// In log order, and never empty.
    entries: Vec<VerifiedEntry>,
    /// Most callers never ask for a proof file.
    prover: OnceLock<BatchProver>,
}

impl Batch {
    pub(crate) fn verify(verifier: &RootVerifier, batch_base64: &str, filter: &Filter) -> PyResult<Self> {
        let bytes = BASE64_STANDARD.decode(batch_base64).map_err(create_proof_error)?;
        let proof: BatchProof = codec::decode(&bytes).map_err(create_proof_error)?;
        let entries = proof.verify(verifier).map_err(create_proof_error)?;
        if let Some(entry) = entries.iter().find(|entry| !filter.matches_leaf(&entry.leaf)) {
            return Err(create_proof_error(format!("the entry at index {} does not match the filter", entry.index)));
        }
        Ok(Self { proof, entries, prover: OnceLock::new() })
    }
}

#[pymethods]
impl Batch {
    /// Returns what the entries share: `[status, center, epoch, committee_epoch, height, is_witnessed]`.
    fn format_header(&self) -> String {
        let VerifiedEntry { status, log, head, is_witnessed, .. } = self.entries[0];
        format_json(&(status, log.center, log.epoch, head.committee_epoch, head.height, is_witnessed))
    }

    /// Returns `[index, time_ms, client, sequence, stream_tag, stream_id, entry, leaf_hash]` for the entries at offsets `start..end`.
    fn format_rows(&self, start: usize, end: usize) -> String {
        let entries = self.entries.iter().take(end).skip(start);
        let rows = entries.map(|VerifiedEntry { index, leaf, .. }| {
            (
                index,
                leaf.time,
                leaf.client,
                leaf.sequence,
                leaf.stream_tag,
                leaf.stream_id,
                &leaf.entry,
                leaf.compute_hash(),
            )
        });
        format_json(&rows.collect::<Vec<_>>())
    }

    /// Returns the proof file of the entry at `index` of the log.
    fn format_proof(&self, index: u64) -> PyResult<String> {
        let offset = self.entries.binary_search_by_key(&index, |entry| entry.index);
        let offset = offset.map_err(|_| create_value_error(format!("index {index} is not in the batch")))?;
        let prover = self.prover.get_or_init(|| BatchProver::new(&self.proof).expect("the batch is verified"));
        let proof = prover.prove_entry(index, codec::encode(&self.entries[offset].leaf));
        Ok(format_json(&proof.expect("the batch has the leaf")))
    }

    fn __len__(&self) -> usize {
        self.entries.len()
    }
}
