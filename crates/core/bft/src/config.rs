//! Committee size, bounds and timeouts.

use std::time::Duration;

use crate::Digest;

/// The index of a committee member, from 0.
pub type MemberIndex = u8;

/// The largest committee. It bounds the size of certificates.
const MAX_MEMBER_COUNT: u8 = 64;

/// Proposals, votes and fetched blocks are buffered up to this many heights above the committed block.
pub const BUFFERED_HEIGHT_COUNT: u64 = 64;

/// The configuration of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// Identifies the chain, for example a hash of (center, epoch). Every signature and block hash is bound to it.
    pub instance: Digest,
    pub member_count: u8,
    pub own_index: MemberIndex,
    /// The largest number of uncommitted blocks, at most 16. It must be equal on all members and across restarts.
    pub pipeline_depth: u64,
    /// The shortest time without a commit after which a replica with pending work complains.
    pub base_timeout: Duration,
    /// The limit of the timeout's exponential backoff, and of the retransmission interval.
    pub max_timeout: Duration,
    /// The memory for committed blocks that lagging peers can fetch.
    pub retained_byte_count: usize,
}

/// An invalid [`Config`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error("member_count {0} is outside 1..={MAX_MEMBER_COUNT}")]
    MemberCount(u8),
    #[error("own_index {own_index} is not less than member_count {member_count}")]
    OwnIndex { own_index: MemberIndex, member_count: u8 },
    #[error("pipeline_depth {0} is outside 1..={max}", max = BUFFERED_HEIGHT_COUNT / 4)]
    PipelineDepth(u64),
    #[error("base_timeout {base_timeout:?} must be at least 1 ms and at most max_timeout {max_timeout:?}")]
    Timeout { base_timeout: Duration, max_timeout: Duration },
}

impl Config {
    /// Returns the defaults for a committee on one local network.
    pub fn new(instance: Digest, member_count: u8, own_index: MemberIndex) -> Self {
        Self {
            instance,
            member_count,
            own_index,
            pipeline_depth: 8,
            base_timeout: Duration::from_millis(150),
            max_timeout: Duration::from_secs(5),
            retained_byte_count: 32 << 20,
        }
    }

    /// Returns the number of Byzantine members that the committee tolerates: 2 of 7, 1 of 6.
    pub fn get_fault_count(&self) -> usize {
        usize::from(self.member_count.saturating_sub(1)) / 3
    }

    /// Returns the smallest size at which any two sets share an honest member: 5 of 7, 4 of 6.
    pub fn get_quorum_size(&self) -> usize {
        orbital_protocol::compute_minimal_quorum_size(self.member_count.into())
    }

    /// Returns the leader of `view`. View 0 has none; member 0 leads view 1.
    pub fn get_leader(&self, view: u64) -> Option<MemberIndex> {
        view.checked_sub(1).map(|offset| (offset % u64::from(self.member_count)) as MemberIndex)
    }

    pub(crate) fn check_bounds(&self) -> Result<(), ConfigError> {
        let Self { member_count, own_index, pipeline_depth, base_timeout, max_timeout, .. } = *self;
        if !(1..=MAX_MEMBER_COUNT).contains(&member_count) {
            Err(ConfigError::MemberCount(member_count))
        } else if own_index >= member_count {
            Err(ConfigError::OwnIndex { own_index, member_count })
        } else if !(1..=BUFFERED_HEIGHT_COUNT / 4).contains(&pipeline_depth) {
            Err(ConfigError::PipelineDepth(pipeline_depth))
        } else if !(Duration::from_millis(1)..=max_timeout).contains(&base_timeout) {
            Err(ConfigError::Timeout { base_timeout, max_timeout })
        } else {
            Ok(())
        }
    }
}
