//! Tells a current disk from an old copy, by a monotonic counter on another medium.
//!
//! A state with changed records is written with the counter's next value. Then the counter is incremented, and only
//! then does the change take effect. A disk that is one ahead of the counter is therefore current, and so is the disk
//! before it. Such a write could return later, when another state has its value. Each boot therefore spends one value on
//! a first write that has no effects, and writes its state again with a value that no other has.
//! See `journal/gate-counter.md`.

use super::GateState;
use orbital_protocol::MissionTime;

/// What a boot knows about the disk that it found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskStatus {
    /// The records hold every start and every cancellation after `complete_after`.
    Current { complete_after: MissionTime },
    /// The counter differs, or is unreadable or absent. Anything before this boot may be missing.
    Old,
}

impl DiskStatus {
    pub fn from_state(state: &GateState, counter: Option<u64>) -> Self {
        match (state.counter, counter) {
            (Some(written), Some(counter)) if matches!(written.checked_sub(counter), Some(0 | 1)) => {
                Self::Current { complete_after: state.complete_after }
            }
            _ => Self::Old,
        }
    }
}
