//! Files under the signatures of an order. The order has the digest, and an [`Entry::Attachment`] the bytes, which no pass carries.

use crate::{derive::*, *};

pub const MAX_ATTACHMENT_COUNT: usize = 4;
/// One entry holds the file.
pub const MAX_ATTACHMENT_BYTES: usize = 64_000;
pub const MAX_ATTACHMENT_NAME_BYTES: usize = 128;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Attachment {
    /// A file name without a directory.
    pub name: String,
    #[serde(flatten)]
    pub content: BlobId,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AttachmentError {
    #[error("the order has {0} attachments; the limit is {MAX_ATTACHMENT_COUNT}")]
    TooMany(usize),
    #[error("attachment {name:?} has {size} bytes, expected 1..={MAX_ATTACHMENT_BYTES}")]
    InvalidSize { name: String, size: usize },
    #[error(
        "attachment name {0:?} must have 1 to {MAX_ATTACHMENT_NAME_BYTES} bytes, no slash, no control character and no leading dot"
    )]
    InvalidName(String),
    #[error("two attachments have the name {0:?}")]
    DuplicateName(String),
}

impl Attachment {
    pub fn from_file(name: String, bytes: &[u8]) -> Result<Self, AttachmentError> {
        let Some(content) = BlobId::from_bytes(bytes) else {
            return Err(AttachmentError::InvalidSize { name, size: bytes.len() });
        };
        let attachment = Self { name, content };
        attachment.check_limits()?;
        Ok(attachment)
    }

    /// Returns the key under which validators index the entry with `digest`. It differs from every command's identifier.
    pub fn derive_index_key(digest: Hash) -> Hash {
        codec::hash_value("orbital/1/attachment-key", &digest)
    }

    /// A reader can then use the name in any directory.
    pub fn check_limits(&self) -> Result<(), AttachmentError> {
        let name = &self.name;
        let has_separator = name.contains(|character: char| character.is_control() || "/\\".contains(character));
        if !(1..=MAX_ATTACHMENT_NAME_BYTES).contains(&name.len()) || name.starts_with('.') || has_separator {
            return Err(AttachmentError::InvalidName(name.clone()));
        }
        let size = self.content.size as usize;
        if !(1..=MAX_ATTACHMENT_BYTES).contains(&size) {
            return Err(AttachmentError::InvalidSize { name: name.clone(), size });
        }
        Ok(())
    }
}

impl CommandOrder {
    pub fn list_attachments(&self) -> &[Attachment] {
        self.extensions.attachments.as_deref().unwrap_or_default()
    }

    /// Changes the identifier, unless `attachments` is empty.
    pub fn set_attachments(&mut self, attachments: Vec<Attachment>) {
        self.extensions.attachments = (!attachments.is_empty()).then(|| attachments.into());
    }

    pub(crate) fn check_attachment_limits(&self, registry: &Registry) -> Result<(), CommandError> {
        let Some(attachments) = self.extensions.attachments.as_deref() else { return Ok(()) };
        registry.get_format().require_format(FleetFormat::V4, "an attachment")?;
        if attachments.len() > MAX_ATTACHMENT_COUNT {
            return Err(AttachmentError::TooMany(attachments.len()).into());
        }
        for (index, attachment) in attachments.iter().enumerate() {
            attachment.check_limits()?;
            if attachments[..index].iter().any(|earlier| earlier.name == attachment.name) {
                return Err(AttachmentError::DuplicateName(attachment.name.clone()).into());
            }
        }
        Ok(())
    }
}
