//! A gateway: it owns a center's antenna, relays root traffic, uplinks commands and logs what became of them.
//!
//! Nobody trusts a gateway: whatever it sends verifies on its own. [`GatewayNode`] has no I/O and no clock.
//! [`GatewayProcess`] drives it with a UDP modem, a TLS server, WAN connections and a ledger client.

mod accounting;
mod capacity;
mod confirmations;
mod endorsement_collector;
mod log_attempts;
mod machine;
mod node;
mod outbox;
mod pass_log;
mod pause_recovery;
mod process;
mod queries;
mod validator_feed;
mod vote_status;

pub use machine::{GatewayEffects, GatewayMachine, LogRequest, ValidatorMessage, WanMessage};
pub use node::GatewayNode;
pub use process::{GatewayProcess, run_gateway};
pub use queries::answer_query;
pub use vote_status::read_vote_progress;
