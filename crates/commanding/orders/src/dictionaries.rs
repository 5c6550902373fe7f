//! Selects the dictionary for an order, and decodes its packet.

use crate::OrderError;
use itertools::Itertools;
use orbital_protocol::{BlobId, CommandAction, CommandOrder, Registry};
use orbital_xtce::{Decoding, Dictionary};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Parsed dictionaries, or the reason why one is unavailable. Only those that a registry names are ever used, so an
/// operator cannot choose how an approver reads a packet.
#[derive(Clone, Default)]
pub struct Dictionaries(BTreeMap<BlobId, Result<Arc<Dictionary>, String>>);

impl Dictionaries {
    /// Lists the current dictionary and those of `orders`, as far as they are not loaded.
    pub fn list_missing(&self, registry: &Registry, orders: &[&CommandOrder]) -> Vec<BlobId> {
        let signed = orders.iter().filter_map(|order| select_dictionary(registry, order).ok());
        let needed = registry.extensions.dictionaries.first().copied().into_iter().chain(signed).unique();
        needed.filter(|id| self.get_dictionary(*id).is_err()).collect()
    }

    /// Checks the result of a download against `id`, and parses it.
    pub fn insert_download(&mut self, id: BlobId, download: Result<Vec<u8>, String>) {
        let parse_bytes = |bytes: Vec<u8>| {
            if BlobId::from_bytes(&bytes) != Some(id) {
                return Err("the bytes have another digest".to_owned());
            }
            let text = String::from_utf8(bytes).map_err(|error| error.to_string())?;
            Dictionary::parse(&text).map(Arc::new).map_err(|error| error.to_string())
        };
        self.0.insert(id, download.and_then(parse_bytes));
    }

    /// Loads [`Self::list_missing`] through `download_blob`, and drops the dictionaries that `registry` no longer names.
    pub async fn load_missing<Download: Future<Output = Result<Vec<u8>, impl ToString>>>(
        &mut self,
        registry: &Registry,
        orders: &[&CommandOrder],
        download_blob: impl Fn(BlobId) -> Download,
    ) {
        for id in self.list_missing(registry, orders) {
            self.insert_download(id, download_blob(id).await.map_err(|error| error.to_string()));
        }
        self.0.retain(|id, _| registry.extensions.dictionaries.contains(id));
    }

    pub fn get_current(&self, registry: &Registry) -> Result<&Dictionary, OrderError> {
        self.get_dictionary(*registry.extensions.dictionaries.first().ok_or(OrderError::NoDictionary)?)
    }

    /// Decodes the packet under the dictionary that the order names. Returns `None` for any other action.
    pub fn decode_order(&self, registry: &Registry, order: &CommandOrder) -> Option<Decoding> {
        let CommandAction::Packet { bytes } = &order.action else { return None };
        Some(self.decode_packet(registry, order, bytes).unwrap_or_else(|error| Decoding::Undecodable {
            reason: match error {
                OrderError::NoDictionary => "the registry names no command dictionary".into(),
                error => orbital_protocol::escape_text(&error.to_string()),
            },
        }))
    }

    fn decode_packet(&self, registry: &Registry, order: &CommandOrder, packet: &[u8]) -> Result<Decoding, OrderError> {
        let id = select_dictionary(registry, order)?;
        let registered = &registry.extensions.dictionaries;
        let mut decoding = self.get_dictionary(id)?.decode_packet(packet);
        let Decoding::Decoded(command) = &mut decoding else { return Ok(decoding) };
        if id != registered[0] {
            let current = self.get_current(registry)?.decode_packet(packet).to_string();
            if current != command.to_string() {
                command
                    .warnings
                    .push(format!("this is its meaning in a former dictionary; the current one gives {current}"));
            }
        } else if order.extensions.dictionary.is_none() && registered.len() > 1 {
            command.warnings.push("the order names no dictionary; this is its meaning in the current one".into());
        }
        Ok(decoding)
    }

    fn get_dictionary(&self, id: BlobId) -> Result<&Dictionary, OrderError> {
        let result =
            self.0.get(&id).map_or(Err("it is not loaded"), |result| result.as_deref().map_err(String::as_str));
        result.map_err(|reason| OrderError::DictionaryUnavailable { digest: id.digest, reason: reason.into() })
    }
}

fn select_dictionary(registry: &Registry, order: &CommandOrder) -> Result<BlobId, OrderError> {
    let mut registered = registry.extensions.dictionaries.iter().copied();
    let Some(digest) = order.extensions.dictionary else { return registered.next().ok_or(OrderError::NoDictionary) };
    let create_error = || OrderError::DictionaryUnavailable { digest, reason: "the registry does not name it".into() };
    registered.find(|id| id.digest == digest).ok_or_else(create_error)
}
