//! The identity and limits of a ledger.

use orbital_protocol::{CryptoContext, Hashed, LogId, Registry, Signer};
use std::{sync::Arc, time::Duration};

#[derive(Clone)]
pub struct LedgerConfig {
    pub log: LogId,
    pub context: CryptoContext,
    /// The newest root-final registry. It lists the key of `signer` among the validators of `log`.
    pub registry: Hashed<Registry>,
    pub signer: Arc<dyn Signer>,
    pub limits: Limits,
}

/// Local policy. Validators with different limits still agree on the log.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// The weight of the submissions for which this validator's own clients may wait.
    pub max_waiting_weight: usize,
    /// How far a block's time may be from the local mission clock, in mission milliseconds.
    pub max_clock_difference_ms: u64,
    /// With this many uncommitted blocks, the leader proposes only well-filled ones. A value of 2 saves a wait
    /// of half a block where the network is slow; on one machine it costs 24% more CPU and gains nothing
    /// (`journal/ground-latency.md`).
    pub eager_block_count: usize,
    /// The shortest time without a commit after which a validator asks for another leader.
    pub base_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_waiting_weight: 8 << 20,
            max_clock_difference_ms: 30_000,
            eager_block_count: 1,
            base_timeout: Duration::from_millis(150),
        }
    }
}
