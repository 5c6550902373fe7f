//! Why a validator does not vote for a block.

use crate::Rejection;
use orbital_protocol::{MissionTime, PrincipalId};

/// The rule that a proposed block violates.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockRejection {
    #[error("its parent ends at position {parent_position}, before the end of the log")]
    StaleParent { parent_position: u64 },
    #[error("it follows the closing entry")]
    LogClosed,
    #[error("it has no submission")]
    Empty,
    #[error("it exceeds the weight or the submission count of a block")]
    Oversized,
    #[error("its submissions are not sorted by client")]
    UnsortedClients,
    #[error("{client} has sequence {sequence} where expected_sequence is {expected_sequence}")]
    WrongSequence { client: PrincipalId, sequence: u64, expected_sequence: u64 },
    #[error("submission {sequence} of {client} does not continue the stream of its predecessor")]
    BrokenStream { client: PrincipalId, sequence: u64 },
    #[error("its position is {position}; expected_position is {expected_position}")]
    WrongPosition { position: u64, expected_position: u64 },
    #[error("its time {time} precedes parent_time {parent_time}")]
    TimeBeforeParent { time: MissionTime, parent_time: MissionTime },
    #[error("its time {time} is too far from local_time {local_time}")]
    ClockDifference { time: MissionTime, local_time: MissionTime },
    #[error("it holds an invalid submission: {0}")]
    InvalidSubmission(Rejection),
    #[error("a run that the leader supplied does not match its digest")]
    RunMismatch,
}

/// The blocks that a validator has rejected since its start.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RejectedBlocks {
    pub count: u64,
    pub last_view: u64,
    pub last_reason: Option<BlockRejection>,
}
