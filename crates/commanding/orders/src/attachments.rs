//! What a reviewer is shown of an attached file.

use crate::Conjunction;
use orbital_protocol::{Attachment, escape_text, quote_text};
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct AttachmentSummary {
    #[serde(flatten)]
    pub attachment: Attachment,
    /// Whether its bytes were read, and match the digest.
    pub is_available: bool,
    /// Set if the file is a CDM.
    pub conjunction: Option<Conjunction>,
    /// One line with control characters escaped.
    pub text: String,
}

impl AttachmentSummary {
    /// `bytes` must have the digest of `attachment`. They are `None` if no center has returned them.
    pub fn new(attachment: &Attachment, bytes: Option<&[u8]>) -> Self {
        let (conjunction, content) = match bytes {
            Some(bytes) => describe_file(bytes),
            None => (None, ": NOT AVAILABLE at any center that answered".into()),
        };
        let text = format!("{}, {} bytes{content}", quote_text(&attachment.name), attachment.content.size);
        Self { attachment: attachment.clone(), is_available: bytes.is_some(), conjunction, text }
    }
}

/// Also returns the suffix of a line about the file, which is empty unless it is a CDM.
pub fn describe_file(bytes: &[u8]) -> (Option<Conjunction>, String) {
    match Conjunction::parse_file(bytes) {
        None => (None, String::new()),
        Some(Ok(conjunction)) => (Some(conjunction.clone()), format!(": {conjunction}")),
        Some(Err(cause)) => (None, format!(": NOT A VALID CDM: {}", escape_text(&cause))),
    }
}
