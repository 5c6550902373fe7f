//! Joins the telecommands of a port with Yamcs's command history, in both directions; see `journal/yamcs-history.md`.
//!
//! A packet becomes an order only together with its entry in that history, which has its user and comment. The queue
//! stores the entry's identifier in the same change as the order, so no entry is issued twice. Each stage of the order
//! then goes back into the entry.

mod api;
mod comment;
mod config;
mod matching;
mod progress;
mod records;
mod reporter;
mod scanner;

pub(crate) use api::YamcsApi;
pub use config::YamcsConfig;
pub(crate) use config::check_command_prefixes;
#[cfg(test)]
pub(crate) use records::ScanCursor;
pub(crate) use records::{FIRST_YAMCS_KEY, RecordState, YamcsState};
pub(crate) use reporter::report_progress;
pub(crate) use scanner::{ArrivedPacket, HistoryScanner, PacketInbox};

/// Runs the parsers of what Yamcs and its users write, for the fuzzer.
#[doc(hidden)]
pub fn parse_yamcs_input(bytes: &[u8]) {
    let entries = api::parse_page(bytes).unwrap_or_default();
    let comments = entries.into_iter().filter_map(|entry| entry.comment);
    for comment in comments.chain([String::from_utf8_lossy(bytes).into_owned()]) {
        drop(comment::find_execution_time(&comment));
        assert!(comment::format_reason(None, Some(&comment)).len() <= orbital_protocol::MAX_REASON_BYTES);
    }
}
