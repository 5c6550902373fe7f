//! Byzantine nodes that hold their real keys and speak the real pass protocol. Test equipment only.
//!
//! They implement the same traits as honest nodes, so the simulator and the process drivers run them unchanged.
//!
//! | Behavior | [`ByzantineSatellite`] | [`ByzantineGateway`] |
//! |---|---|---|
//! | withholds | every block, vote, command and outcome of others | the same, and every ledger entry |
//! | equivocates | votes in every phase for conflicting blocks; proposes a different block to each peer | proposes likewise |
//! | complains | in every pass, for every reachable view | |
//! | replays | old messages and frames | the same, and old heads to validators |
//! | forges | altered messages, bundles, chunks and outcomes | the same, and uplinks commands that are not final |
//! | floods | [`FLOOD_BYTES`] per pass | the same, and on the WAN |

mod adversary;
mod archive;
mod collusion;
mod equivocation;
mod forgery;
mod gateway;
mod machine;
mod proposer;
mod satellite;
mod sequencer;

pub use adversary::FLOOD_BYTES;
pub use collusion::{ColludingGateway, Collusion};
pub use gateway::ByzantineGateway;
pub use machine::NodeMachine;
pub use proposer::CensoringSatellite;
pub use satellite::ByzantineSatellite;
pub use sequencer::forge_sequencer_block;
