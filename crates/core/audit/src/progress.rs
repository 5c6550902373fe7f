//! What one audit passes on to the next, so that it reads only the new records.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::{LoggedOperation, MissionTime, PrincipalId, SignedGovernance};
use std::collections::BTreeMap;

/// The state of a scan between two records. In a report, the earlier records have passed every check and are root-final.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanPosition {
    pub(crate) record_offset: u64,
    pub(crate) frontier: CompactRange,
    pub(crate) last_time: MissionTime,
    pub(crate) next_sequences: BTreeMap<PrincipalId, u64>,
    /// The governance entries of the earlier records, which name the keys of later ones.
    pub(crate) operations: Vec<(MissionTime, SignedGovernance)>,
}

impl ScanPosition {
    pub fn get_record_offset(&self) -> u64 {
        self.record_offset
    }

    pub fn list_operations(&self) -> impl Iterator<Item = LoggedOperation> {
        self.operations.iter().cloned().map(|(logged_at, governance)| LoggedOperation { logged_at, governance })
    }
}
