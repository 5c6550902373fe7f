//! `orbital planner`: drives [`orbital_planner::Planner`] on a running fleet (`docs/planner.md`).
//!
//! Each cycle reads the plan, the notices and the gateways' reports, decides, gives each station its whole schedule, and
//! logs what the stations hold. An instance stores nothing, so the first cycle of a successor also repairs whatever a
//! crash has left between the stations and the ledger.

mod commands;
mod inputs;
mod lease;
mod ledger;
mod logged_refusals;
mod offers;
mod requests;
mod service;
mod settlement;
mod stations;
mod unlisted_changes;
mod urgent_bookings;

pub use service::run_service;
pub use stations::parse_endpoint_urls;

/// Bounds each text in a heartbeat, which every satellite receives.
const MAX_REPORT_TEXT_BYTES: usize = 240;

fn truncate_text(text: &str, max_bytes: usize) -> String {
    text[..text.floor_char_boundary(max_bytes)].to_owned()
}
