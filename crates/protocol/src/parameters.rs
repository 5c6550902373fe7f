//! Fleet-wide protocol parameters. Durations are in mission time.

use crate::derive::*;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Every entry is anchored within twice this time.
    pub anchor_interval_ms: u64,
    /// A hazardous command is anchored within twice this time. A longer delay finds a better-aligned size.
    pub anchor_delay_ms: u64,
    /// The longest validity window of a command. It bounds how long a satellite remembers a command.
    pub max_command_validity_ms: u64,
    /// How many blocks a proposer may stream beyond its highest certified block.
    pub block_window: u16,
    /// Whether the centers reach each other directly.
    pub has_wan: bool,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            anchor_interval_ms: 600_000,
            anchor_delay_ms: 10_000,
            max_command_validity_ms: 30 * 86_400_000,
            block_window: 128,
            has_wan: true,
        }
    }
}

impl Parameters {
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
