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
    /// Under light load, a submission up to this weight goes to the leader alone: that is one message instead of six.
    pub max_small_weight: usize,
    /// The time from the release of a submission to its commit, above which a validator sends less.
    pub target_latency: Duration,
    /// The shortest time without a commit after which a validator asks for another leader.
    pub base_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_waiting_weight: 8 << 20,
            max_clock_difference_ms: 30_000,
            max_small_weight: 5 << 10,
            target_latency: Duration::from_millis(20),
            base_timeout: Duration::from_millis(150),
        }
    }
}
