//! Governance operations that the root has applied, and whose entries are not root-final.
//!
//! Gateways take an operation once it is ground-final, so a closed epoch can orphan its entry afterwards. The head's registry
//! confirms such an operation without an inclusion proof, but not the time at which it was logged.

use super::HistoryBasis;
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnanchoredOperation {
    /// The claim of the file's author.
    #[serde(rename = "logged_at_ms")]
    pub logged_at: MissionTime,
    /// The encoded [`SignedGovernance`].
    #[serde(rename = "operation_hex", with = "hex")]
    pub governance_bytes: Vec<u8>,
}

impl UnanchoredOperation {
    pub(super) fn from_operation(operation: &LoggedOperation) -> Self {
        Self { logged_at: operation.logged_at, governance_bytes: codec::encode(&operation.governance) }
    }

    pub(super) fn decode_operation(&self) -> Result<LoggedOperation, codec::DecodeError> {
        Ok(LoggedOperation { logged_at: self.logged_at, governance: codec::decode(&self.governance_bytes)? })
    }
}

/// Returns those of `candidates` that lead from the `anchored` operations to the head's registry, in order of application.
///
/// A later time would extend the validity of a satellite's replaced key. A time is therefore at most that of every later
/// operation, and 0 for an operation that changes the committee.
pub(super) fn select_unanchored_operations(
    basis: HistoryBasis<'_>,
    anchored: &[LoggedOperation],
    mut candidates: Vec<LoggedOperation>,
) -> Vec<LoggedOperation> {
    let anchored_ids = BTreeSet::from_iter(anchored.iter().map(|logged| logged.governance.operation.compute_id()));
    let reconstruct = |operations: Vec<LoggedOperation>| {
        RegistryHistory::reconstruct(
            basis.verifier.get_context(),
            basis.genesis,
            &basis.head.state.registry,
            operations,
        )
    };
    candidates.retain(|logged| !anchored_ids.contains(&logged.governance.operation.compute_id()));
    if candidates.is_empty() || reconstruct(anchored.to_vec()).is_complete() {
        return Vec::new();
    }
    let registries = reconstruct([anchored, &candidates].concat());
    if !registries.is_complete() {
        return Vec::new();
    }
    let mut selected = Vec::new();
    let mut max_time = MissionTime::MAX;
    for versions in registries.get_versions().windows(2).rev() {
        let Some(operation) = &versions[1].operation else { continue };
        max_time = max_time.min(operation.logged_at);
        if candidates.contains(operation)
            && selected.iter().all(|known: &LoggedOperation| known.governance != operation.governance)
        {
            let [before, after] = [&versions[0].registry.committee, &versions[1].registry.committee];
            if (before.finality, before.list_satellites()) != (after.finality, after.list_satellites()) {
                max_time = MissionTime::ZERO;
            }
            selected.push(LoggedOperation { logged_at: max_time, governance: operation.governance.clone() });
        }
    }
    selected.reverse();
    selected
}
