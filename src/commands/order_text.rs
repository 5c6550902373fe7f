//! One line of text for an order, wherever entries and histories are printed.

use orbital_config::UtcScale;
use orbital_orders::{Decoding, Dictionaries};
use orbital_protocol::{Attachment, CommandAction, CommandOrder, Genesis, GroupRole, Hashed, Registry, quote_text};
use std::path::PathBuf;

pub struct TextContext {
    pub utc: UtcScale,
    pub dictionaries: Dictionaries,
    pub registry: Hashed<Registry>,
    /// Empty offline, where the changes since genesis are unknown.
    pub principal_names: std::collections::BTreeMap<orbital_protocol::PrincipalId, String>,
}

#[derive(clap::Args)]
pub struct OfflineArguments {
    /// Decode commands with these XTCE files, in the order in which they were registered. Repeatable.
    #[arg(long, value_name = "FILE")]
    dictionary: Vec<PathBuf>,
}

impl OfflineArguments {
    /// The user vouches for the dictionary. An order that names another one is not decoded.
    pub fn create_context(&self, genesis: &Genesis) -> anyhow::Result<TextContext> {
        let mut dictionaries = Dictionaries::default();
        let mut registry = Registry::clone(&genesis.registry);
        registry.extensions.dictionaries.clear();
        if !self.dictionary.is_empty() {
            let (id, text) = super::input::join_dictionary_files(&self.dictionary)?;
            dictionaries.insert_download(id, Ok(text.into()));
            registry.extensions.set_dictionary(id);
            dictionaries.get_current(&registry)?;
        }
        Ok(TextContext {
            utc: UtcScale::from_genesis(genesis),
            dictionaries,
            registry: Hashed::new(registry),
            principal_names: Default::default(),
        })
    }
}

impl TextContext {
    /// Returns the action and the reason. A packet that is not decoded is shown in hexadecimal.
    pub fn format_order(&self, order: &CommandOrder) -> String {
        let decoded = self.dictionaries.decode_order(&self.registry, order);
        let decoded = decoded.filter(|decoded| !matches!(decoded, Decoding::Undecodable { .. }));
        let link = format_group_link(order).map_or(String::new(), |link| format!("  {link}"));
        let format_attachment =
            |file: &Attachment| format!("  attachment {} SHA-256 {}", quote_text(&file.name), file.content.digest);
        let attachments = String::from_iter(order.list_attachments().iter().map(format_attachment));
        format!("{}{link}{attachments}{}", format_action(order, decoded.as_ref()), format_reason(order))
    }
}

pub fn format_reason(order: &CommandOrder) -> String {
    order.extensions.reason.as_ref().map_or(String::new(), |reason| format!("  reason {}", quote_text(reason)))
}

/// Returns the signed condition of a replacement or an alternative.
pub fn format_group_link(order: &CommandOrder) -> Option<String> {
    let named = order.list_rivals().first().map(|rival| rival.id).or(order.get_group_id());
    match (order.get_group_role(), named) {
        (GroupRole::Replacement, Some(id)) => Some(format!("replaces {id}")),
        (GroupRole::Alternative, Some(id)) => Some(format!("only if selected, instead of {id}")),
        (GroupRole::Alternative, None) => Some("only if selected".into()),
        _ => None,
    }
}

pub fn format_action(order: &CommandOrder, decoded: Option<&Decoding>) -> String {
    let target = order.compute_confirmed_id().unwrap_or_default();
    match (&order.action, decoded) {
        (CommandAction::Packet { .. }, Some(decoded)) => decoded.to_string(),
        (CommandAction::Packet { bytes }, None) => format!("NOT DECODED: packet {}", hex::encode(bytes)),
        (CommandAction::SoftwareLoad { image }, _) => {
            format!("software-load of {} bytes, SHA-256 {}", image.size, image.digest)
        }
        (CommandAction::Cancel { .. } | CommandAction::CancelCommands { .. }, _) => {
            format!("cancel {}", format_cancelled_ids(order))
        }
        (CommandAction::GenerateKey {}, _) => "generate the satellite's next key".into(),
        (CommandAction::Confirm { boot, .. }, _) => format!("confirm {target} in boot {boot}"),
        (CommandAction::Select { choice: Some(choice) }, _) => format!("select {choice}"),
        (CommandAction::Select { choice: None }, _) => {
            format!("select none in the group of {}", order.get_group_id().unwrap_or_default())
        }
    }
}

pub fn format_cancelled_ids(order: &CommandOrder) -> String {
    Vec::from_iter(order.list_cancelled_ids().iter().map(ToString::to_string)).join(" ")
}
