//! Verifies every kind of proof file, its RFC 3161 timestamps, and exports. `orbital verify` and the Python package both
//! call [`verify_path`]. See `docs/evidence.md`, and `journal/timestamps.md` for the reasons.

mod export;
mod report;
mod signer_certificate;
mod timestamps;
mod token;
mod verification;

pub use export::{Export, GENESIS_NAME, HISTORY_NAME, list_attachments, list_dictionaries};
pub use timestamps::{DatedEntry, StampedHead, TimeSummary, TimestampFile, get_timestamp_path};
pub use token::{Authorities, Token, TokenRequest};
pub use verification::{Content, Verification, VerifyOptions, check_fingerprint, list_history_entries, verify_path};
