//! The HTTP API, its metrics and the web console.
//!
//! The server is an ordinary verifying client of the ledger, with a key that can read and relay but not author. Users
//! sign their own submissions and can verify every proof, so a compromised server can withhold or delay, but not forge.

mod approval_alerts;
mod batches;
mod blocking;
mod branch_indexer;
mod center_alerts;
mod command_alerts;
mod command_archive;
mod connections;
mod consensus_monitor;
mod culprit_store;
mod error;
mod forecasts;
mod forks;
mod freshness;
mod indexer;
mod metrics;
mod oidc;
mod overview;
mod passed_checks;
mod position;
mod readable_prefix;
mod revocations;
mod routes;
mod search_retention;
mod server;
mod state;

pub use oidc::OidcOptions;
pub use routes::credentials::AccessOptions;
pub use search_retention::SearchRetention;
pub use server::{Server, ServerError, ServerOptions, TlsFiles};
