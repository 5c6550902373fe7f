//! After a pause, a gateway reads its inputs before it sends a command.
//!
//! A cancellation that was acknowledged during the pause can be behind any backlog. The gateway therefore waits until a quorum
//! of each center has repeated its cancellations on new connections. A center that does not in time counts as unreachable.

use crate::confirmations::Confirmations;
use orbital_protocol::{MissionTime, NodeId, Registry};

/// In wall time.
const RECOVERY_TIMEOUT_MS: f64 = 30_000.0;

pub struct PauseRecovery {
    start_time: MissionTime,
    timeout_ms: u64,
    /// Those since the end of the pause.
    pub confirmations: Confirmations,
}

impl PauseRecovery {
    pub fn new(now: MissionTime, clock_speed: f64) -> Self {
        let timeout_ms = (RECOVERY_TIMEOUT_MS * clock_speed) as u64;
        Self { start_time: now, timeout_ms, confirmations: Confirmations::default() }
    }

    pub fn is_complete(&self, now: MissionTime, registry: &Registry, own_center: NodeId) -> bool {
        now.0.abs_diff(self.start_time.0) >= self.timeout_ms || self.confirmations.is_complete(registry, own_center)
    }

    pub fn get_deadline(&self) -> MissionTime {
        self.start_time.add_ms(self.timeout_ms)
    }
}
