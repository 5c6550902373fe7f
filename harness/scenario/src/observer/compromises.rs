//! From when a fault puts a key in the hands of an attacker. The promises hold in full before that, and for other keys.

use super::Observer;
use crate::FaultKind;
use orbital_protocol::{LogId, MissionTime, NodeId, Registry};

impl Observer {
    /// Tests whether more than two validators of `log` are faulty by `time`. An epoch that opens after a fault has new keys.
    pub fn has_log_forked(&self, log: LogId, time: MissionTime) -> bool {
        self.scenario.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::CenterFork { .. } | FaultKind::CenterByzantine { .. })
                && fault.kind.get_nodes().contains(&log.center)
                && fault.get_start() <= time
                && fault.get_end().is_none_or(|end| log <= self.find_current_log(log.center, end))
        })
    }

    /// Returns the newest log of `center` that any center knew at `time`.
    pub(super) fn find_current_log(&self, center: NodeId, time: MissionTime) -> LogId {
        self.find_registry(time)
            .and_then(|registry| registry.get_current_log(center))
            .unwrap_or(LogId { center, epoch: 0 })
    }

    /// Returns the registry of the newest head that any center had adopted by `time`.
    pub(super) fn find_registry(&self, time: MissionTime) -> Option<&Registry> {
        let (.., registry) = self.final_logs.registries.iter().rfind(|(final_time, ..)| *final_time <= time)?;
        Some(registry)
    }

    /// Tests whether `node` has been Byzantine at some time up to `time`. No fault ends with a change of its key.
    pub(super) fn is_compromised(&self, node: NodeId, time: MissionTime) -> bool {
        self.list_conditions(MissionTime::ZERO, time).iter().any(|conditions| conditions.is_node_byzantine(node))
    }
}
