//! Fleet-wide protocol parameters. Durations are in mission time.

use crate::derive::*;

/// What keeps a view change of the root chain from reverting a final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LockRule {
    /// A view's first block carries a quorum's reports of their locks, and extends the highest. No hidden lock can
    /// cost a view, but every view change takes one more sweep and drops the blocks in flight, so it is not the
    /// default. Choose it if Byzantine proposers are likelier than outages (`journal/root-lock-rule.md`).
    Reports,
    /// A satellite votes against its lock only on a prepare certificate from a higher view.
    Unlock,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Every entry is anchored within twice this time.
    pub anchor_interval_ms: u64,
    /// A hazardous command is anchored within twice this time. A longer delay finds a better-aligned size.
    pub anchor_delay_ms: u64,
    /// The longest validity window of a command. It bounds how long a satellite remembers a command.
    pub max_command_validity_ms: u64,
    /// How many blocks a proposer may stream beyond the final head. Values above 512 act as 512.
    pub block_window: u16,
    /// Only the value in genesis counts, since safety requires one rule for all satellites at all times. A committee
    /// with witness votes always follows [`LockRule::Unlock`].
    pub lock_rule: LockRule,
    /// Whether the gateways jointly propose root blocks. It has no effect without `has_wan`.
    pub has_sequencer: bool,
    /// Whether the centers reach each other directly.
    pub has_wan: bool,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            anchor_interval_ms: 1_200_000,
            anchor_delay_ms: 10_000,
            max_command_validity_ms: 30 * 86_400_000,
            block_window: 256,
            lock_rule: LockRule::Unlock,
            has_sequencer: true,
            has_wan: true,
        }
    }
}

impl Parameters {
    /// Part of the validity of [`crate::GovernanceAction::EnableFastPath`].
    pub(crate) fn supports_fast_path(&self) -> bool {
        self.has_wan && self.has_sequencer && self.lock_rule == LockRule::Unlock
    }

    /// Returns the name of a parameter that must be positive and is 0.
    pub(crate) fn find_zero_parameter(&self) -> Option<&'static str> {
        [
            ("anchor_interval_ms", self.anchor_interval_ms),
            ("anchor_delay_ms", self.anchor_delay_ms),
            ("max_command_validity_ms", self.max_command_validity_ms),
            ("block_window", self.block_window.into()),
        ]
        .into_iter()
        .find_map(|(name, value)| (value == 0).then_some(name))
    }
}
