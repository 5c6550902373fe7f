//! The path of a command from a gateway to its target, and of its outcome back. No I/O and no clock.
//!
//! | Type | Runs on | Job |
//! |---|---|---|
//! | [`Gate`] | satellites | decides whether and when a command runs, at most once |
//! | [`FlightSoftware`] | satellites | runs what the gate has released |
//! | [`courier::Courier`] | satellites and gateways | stores and forwards bundles, outcomes and [`Blob`]s |
//!
//! The gate trusts no courier, not even its own. `docs/protocol/gate-protocol.md` and `docs/commands.md` specify the rules.

mod blob;
pub mod courier;
mod flight;
mod gate;

pub use blob::{Blob, BlobDisk, BlobRecord, CHUNK_BYTES, Chunk, ChunkError, StoredBlobs};
pub use flight::{Execution, ExecutionRequest, ExecutionResult, FlightSoftware};
pub use gate::{Gate, GateChanges, GateConfig, GateError, GateInputs, GateLimits, GateState, GateStateV1, GateWrite};

const HOUR_MS: u64 = 3_600_000;

/// How long after `not_after` a command is still delivered, so that its target can sign that it expired.
pub const EXPIRY_GRACE_MS: u64 = 48 * HOUR_MS;
