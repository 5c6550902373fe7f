//! Drafts orders and campaigns from what operators write, and decodes them for review. It performs no I/O, so the
//! command line, the HTTP server and the Python module share it.

mod attachments;
mod campaign_file;
mod campaign_stages;
mod campaign_table;
mod conjunction;
mod dictionaries;
mod draft;
mod time_argument;

pub use attachments::{AttachmentSummary, describe_file};
pub use campaign_file::CampaignFile;
pub use conjunction::Conjunction;
pub use dictionaries::Dictionaries;
pub use draft::{DraftContext, Schedule, check_deadlines, check_packet, reserve_start_time};
pub use orbital_contact_plan::UtcScale;
pub use orbital_xtce::{Arguments, CommandSummary, DecodedCommand, Decoding, Dictionary};
pub use time_argument::{TimeArgument, parse_time};

#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum OrderError {
    #[error("the registry names no command dictionary; `orbital governance draft FILE set-dictionary` adds one")]
    NoDictionary,
    #[error("dictionary {digest:.16} is unavailable: {reason}")]
    DictionaryUnavailable { digest: orbital_protocol::Hash, reason: String },
    #[error(transparent)]
    Xtce(#[from] orbital_xtce::XtceError),
    #[error(transparent)]
    Command(#[from] orbital_protocol::CommandError),
    #[error("{0}")]
    InvalidInput(String),
}

impl From<String> for OrderError {
    fn from(message: String) -> Self {
        Self::InvalidInput(message)
    }
}
