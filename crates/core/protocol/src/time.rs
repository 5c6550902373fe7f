//! Mission time.

use crate::derive::*;
use std::{fmt, ops::Add, time::Duration};

/// Milliseconds since the mission's start. Test clocks can run it faster than wall time.
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MissionTime(pub u64);

impl MissionTime {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    pub const fn from_seconds(seconds: u64) -> Self {
        Self(seconds.saturating_mul(1000))
    }

    /// Negative values saturate at zero.
    pub fn from_fractional_seconds(seconds: f64) -> Self {
        Self((seconds * 1000.0).round() as u64)
    }

    pub fn to_fractional_seconds(self) -> f64 {
        self.0 as f64 / 1000.0
    }

    /// Saturates at [`Self::MAX`].
    pub const fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    /// Returns 0 if `earlier` is later.
    pub const fn get_ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for MissionTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        self.add_ms(duration.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

impl fmt::Display for MissionTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "T+{}.{:03}s", self.0 / 1000, self.0 % 1000)
    }
}
