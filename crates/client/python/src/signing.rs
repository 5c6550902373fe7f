//! Encodes and signs tokens, commands and submissions.

use crate::{create_value_error, format_json, parse_json, verifier::Genesis};
use orbital_contact_plan::Notice;
use orbital_protocol::{
    AccessToken, BlobId, BlobUpload, BootId, CommandOrder, Ed25519Signature, Entry, FleetFormat, Hash, LogId,
    MissionTime, NodeId, PrincipalId, PrincipalSigner, SecretKeys, SignedCommand, SignedPlanChange, SignedSubmission,
    Submission, SubmissionStream, codec,
};
use orbital_signer::{PassphraseSource, PrincipalKey};
use pyo3::prelude::*;
use std::path::PathBuf;

pyo3::import_exception!(orbital_ledger.errors, SigningError);

pub(crate) fn create_signing_error(error: impl ToString) -> PyErr {
    SigningError::new_err(error.to_string())
}

#[pyclass(frozen)]
pub struct SigningKey(pub(crate) PrincipalKey);

#[pymethods]
impl SigningKey {
    #[new]
    fn new(seed: &[u8]) -> PyResult<Self> {
        let create_error = |_| create_value_error(format!("seed has {} bytes, expected 32", seed.len()));
        let seed = seed.try_into().map_err(create_error)?;
        Ok(Self(SecretKeys::from_seed(seed).into()))
    }

    #[staticmethod]
    fn open_file(python: Python<'_>, path: PathBuf, passphrase: Option<String>) -> PyResult<Self> {
        let source = passphrase.map_or(PassphraseSource::Environment, |text| PassphraseSource::Given(text.into()));
        python
            .detach(|| PrincipalKey::open_file_with_passphrase(&path, &source))
            .map(Self)
            .map_err(create_signing_error)
    }

    fn get_public_key(&self) -> String {
        self.0.get_public_key().to_string()
    }

    fn create_token(&self, genesis: &Genesis, principal: u32, expiry_unix_s: u64) -> PyResult<String> {
        let token = AccessToken::create(&genesis.context, &self.0, PrincipalId(principal), expiry_unix_s);
        Ok(token.map_err(create_signing_error)?.to_string())
    }

    fn sign_upload(&self, genesis: &Genesis, principal: u32, image: &[u8]) -> PyResult<String> {
        let blob = BlobId::from_bytes(image).ok_or_else(|| create_value_error("the image has 4 GiB or more"))?;
        Ok(self.sign_statement(genesis, &BlobUpload { principal: PrincipalId(principal), blob })?.to_string())
    }

    fn sign_command(&self, genesis: &Genesis, principal: u32, command_json: &str) -> PyResult<String> {
        let mut command: SignedCommand = parse_json("command", command_json)?;
        command.insert_signature(PrincipalId(principal), self.sign_statement(genesis, &command.order)?);
        Ok(format_json(&Entry::Command(Box::new(command))))
    }

    fn sign_notice(
        &self,
        genesis: &Genesis,
        principal: u32,
        base_plan: [u8; 32],
        now_ms: u64,
        notice_json: &str,
    ) -> PyResult<String> {
        let notice: Notice = parse_json("notice", notice_json)?;
        let change = notice.create_change(PrincipalId(principal), Hash(base_plan), MissionTime(now_ms));
        let signed = SignedPlanChange { signature: self.sign_statement(genesis, &change)?, change };
        Ok(format_json(&Entry::PlanChange(Box::new(signed))))
    }

    /// Returns the submission, which starts a new stream, and what its leaves hold of that stream's identifier.
    /// `reported_format` counts only if it is above that of `genesis`.
    fn sign_submission(
        &self,
        genesis: &Genesis,
        reported_format: u8,
        log: (u16, u32),
        principal: u32,
        sequence: u64,
        entries_json: &str,
    ) -> PyResult<(Vec<u8>, u64)> {
        let log = LogId { center: NodeId(log.0), epoch: log.1 };
        let entries = parse_json("entries", entries_json)?;
        let format = FleetFormat::try_from(reported_format).map_err(create_value_error)?;
        let stream = SubmissionStream::new(rand::random(), format.max(genesis.genesis.registry.get_format()));
        let submission = Submission { log, client: PrincipalId(principal), sequence, stream, entries };
        Ok((
            codec::encode(&SignedSubmission { signature: self.sign_statement(genesis, &submission)?, submission }),
            stream.get_leaf_id().unwrap_or(stream.get_tag().into()),
        ))
    }
}

impl SigningKey {
    fn sign_statement(&self, genesis: &Genesis, statement: &impl codec::Statement) -> PyResult<Ed25519Signature> {
        genesis.context.request_signature(&self.0, statement).map_err(create_signing_error)
    }
}

/// Returns the entries as the verifier reports them once they are logged.
#[pyfunction]
pub fn normalize_entries(entries_json: &str) -> PyResult<String> {
    Ok(format_json(&parse_json::<Vec<Entry>>("entries", entries_json)?))
}

#[pyfunction]
pub fn compute_command_id(order_json: &str) -> PyResult<String> {
    Ok(parse_json::<CommandOrder>("order", order_json)?.compute_id().to_string())
}

#[pyfunction]
pub fn list_cancelled_ids(order_json: &str) -> PyResult<Vec<String>> {
    Ok(parse_json::<CommandOrder>("order", order_json)?.list_cancelled_ids().iter().map(Hash::to_string).collect())
}

/// Returns the orders with which `principal` alone cancels the signed commands in `commands_json`.
#[pyfunction]
pub fn plan_cancellations(fleet_format: u8, principal: u32, commands_json: &str) -> PyResult<String> {
    let format = FleetFormat::try_from(fleet_format).map_err(create_value_error)?;
    let commands: Vec<SignedCommand> = parse_json("commands", commands_json)?;
    let commands = Vec::from_iter(&commands);
    Ok(format_json(&CommandOrder::plan_cancellations(format, PrincipalId(principal), &commands, rand::random)))
}

#[pyfunction]
pub fn create_cancellation(order_json: &str, nonce: [u8; 16]) -> PyResult<String> {
    Ok(format_json(&parse_json::<CommandOrder>("order", order_json)?.create_cancellation(nonce)))
}

#[pyfunction]
pub fn create_confirmation(order_json: &str, nonce: [u8; 16], boot: [u8; 16], class_json: &str) -> PyResult<String> {
    let order: CommandOrder = parse_json("order", order_json)?;
    Ok(format_json(&order.create_confirmation(nonce, BootId(boot), parse_json("class", class_json)?)))
}
