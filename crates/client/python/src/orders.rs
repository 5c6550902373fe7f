//! Drafts and decodes orders under a verified root head.

use crate::signing::{SigningKey, create_signing_error};
use crate::verifier::{Genesis, Verifier, create_proof_error};
use crate::{create_value_error, format_json, parse_json};
use orbital_orders::{
    CampaignFile, Dictionaries, DraftContext, TimeArgument, UtcScale, check_deadlines, reserve_start_time,
};
use orbital_protocol::*;
use pyo3::prelude::*;

#[pyclass]
pub struct OrderCodec {
    head: RootSnapshot,
    utc: UtcScale,
    dictionaries: Dictionaries,
}

#[pymethods]
impl OrderCodec {
    #[new]
    fn new(genesis: &Genesis) -> Self {
        let genesis = &genesis.genesis;
        Self {
            head: genesis.create_snapshot(),
            utc: UtcScale::from_genesis(genesis),
            dictionaries: Dictionaries::default(),
        }
    }

    /// Verifies the snapshot, and keeps it if it is the newest so far.
    fn update_head(&mut self, verifier: &Verifier, snapshot: &[u8]) -> PyResult<()> {
        let head: RootSnapshot = codec::decode(snapshot).map_err(create_proof_error)?;
        verifier.0.verify_snapshot(&head).map_err(create_proof_error)?;
        if head.is_newer_than(&self.head) {
            self.head = head;
        }
        Ok(())
    }

    /// Calls `download_text` with the digest of each dictionary that is needed. It returns the text, or `None`.
    fn load_dictionaries(&mut self, orders_json: &str, download_text: &Bound<'_, PyAny>) -> PyResult<()> {
        let orders: Vec<CommandOrder> = parse_json("orders", orders_json)?;
        for id in self.dictionaries.list_missing(&self.head.state.registry, &Vec::from_iter(&orders)) {
            let text: Option<String> = download_text.call1((id.digest.to_string(),))?.extract()?;
            self.dictionaries
                .insert_download(id, text.map(Vec::from).ok_or_else(|| "the server did not send it".into()));
        }
        Ok(())
    }

    fn get_dictionary_digest(&self) -> Option<String> {
        self.head.state.registry.extensions.dictionaries.first().map(|id| id.digest.to_string())
    }

    fn encode_packet(&self, name: &str, arguments_json: &str) -> PyResult<Vec<u8>> {
        let dictionary = self.dictionaries.get_current(&self.head.state.registry).map_err(create_value_error)?;
        dictionary.encode_packet(name, &parse_json("arguments", arguments_json)?).map_err(create_value_error)
    }

    fn decode_order(&self, order_json: &str) -> PyResult<String> {
        Ok(format_json(&self.dictionaries.decode_order(&self.head.state.registry, &parse_json("order", order_json)?)))
    }

    fn compute_window_end(&self, order_json: &str, has_default_window: bool, now_ms: u64) -> PyResult<u64> {
        let mut order = parse_json("order", order_json)?;
        reserve_start_time(&mut order, has_default_window, self.utc).map_err(create_value_error)?;
        let now = MissionTime(now_ms);
        check_deadlines(&order, now, self.utc).map_err(create_value_error)?;
        if TimeArgument::Mission(order.not_before).resolve_time(self.utc, now).is_err() {
            return Err(create_value_error(format!(
                "the validity window starts at {}, over 10 years from now; now_ms counts from the mission's start",
                self.utc.format_time(order.not_before)
            )));
        }
        Ok(order.not_after.0)
    }

    fn check_limits(&self, order_json: &str) -> PyResult<()> {
        let command = SignedCommand::create_unsigned(parse_json("order", order_json)?);
        command.check_limits(&self.head.state.registry).map_err(create_value_error)
    }

    /// Calls `read_image` with each image path in the file. It returns the image's bytes.
    fn draft_campaign(
        &self,
        file_name: &str,
        text: &str,
        names_table: &str,
        owner: u32,
        now_ms: u64,
        read_image: &Bound<'_, PyAny>,
    ) -> PyResult<String> {
        let names = orbital_contact_plan::NodeNames::parse_table(names_table).map_err(create_value_error)?;
        let file = CampaignFile::parse_with_names(file_name, text, names).map_err(create_value_error)?;
        let mut images = std::collections::BTreeMap::new();
        for path in file.list_image_paths() {
            images.extend(BlobId::from_bytes(read_image.call1((path,))?.extract()?).map(|id| (path.to_owned(), id)));
        }
        let context = DraftContext {
            state: self.head.state.clone(),
            owner: PrincipalId(owner),
            utc: self.utc,
            now: MissionTime(now_ms),
        };
        Ok(format_json(&file.draft_orders(&context, &self.dictionaries, &images).map_err(create_value_error)?))
    }

    /// Returns the entries of `orders_json`, signed by `principal`, as sequences where they form any.
    fn sign_orders(&self, genesis: &Genesis, key: &SigningKey, principal: u32, orders_json: &str) -> PyResult<String> {
        let orders: Vec<CommandOrder> = parse_json("orders", orders_json)?;
        let registry = &self.head.state.registry;
        let sign_digest = |digest: &Hash| key.0.sign_digest(digest).map_err(create_signing_error);
        let commands =
            SignedCommand::try_sign_orders(&genesis.context, registry, PrincipalId(principal), sign_digest, &orders)?;
        Ok(format_json(&Vec::from_iter(commands.into_iter().map(Box::new).map(Entry::Command))))
    }
}

/// Returns the orders without any field that is not signed.
#[pyfunction]
pub fn verify_campaign(campaign_id: &str, orders_json: &str) -> PyResult<String> {
    let orders: Vec<CommandOrder> = parse_json("orders", orders_json)?;
    let id = campaign_id.parse().map_err(create_value_error)?;
    orbital_protocol::verify_campaign(id, &Vec::from_iter(&orders)).map_err(create_proof_error)?;
    Ok(format_json(&orders))
}

#[pyfunction]
pub fn split_submissions(entries_json: &str) -> PyResult<String> {
    Ok(format_json(&orbital_protocol::split_submissions(parse_json::<Vec<Entry>>("entries", entries_json)?)))
}
