//! The format that a fleet writes, and the versions of the satellite software.
//!
//! Every node decodes all formats. It sends and logs only what the format of its registry allows, and governance raises
//! that format once every node runs software that knows it. Each crate keeps what it sends to a fleet in the previous
//! format in a module named `migration`.

use crate::{derive::*, *};
use std::fmt;

/// The version of this satellite software.
pub const SOFTWARE_VERSION: u8 = 6;

/// The set of entries, orders, operations and messages that a fleet may use.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[borsh(use_discriminant = true)]
#[serde(try_from = "u8", into = "u8")]
#[repr(u8)]
pub enum FleetFormat {
    /// That of a registry that names no format.
    #[default]
    V3 = 3,
    V4 = 4,
    V5 = 5,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("format {0} is unknown, expected 3 to 5")]
    Unknown(u8),
    #[error(
        "{feature} needs format {required_format}, and the fleet has format {format}; see `governance draft enable-format`"
    )]
    NotEnabled { feature: &'static str, required_format: FleetFormat, format: FleetFormat },
    #[error("format {requested_format} is not above the fleet's format {format}")]
    NotNewer { requested_format: FleetFormat, format: FleetFormat },
}

impl FleetFormat {
    /// The format of a new fleet.
    pub const NEWEST: Self = Self::V5;

    /// Returns the first [`SOFTWARE_VERSION`] that can fly in a fleet with this format.
    pub fn get_min_software_version(self) -> u8 {
        match self {
            Self::V3 => 4,
            Self::V4 => 5,
            Self::V5 => 6,
        }
    }

    /// Fails if this format is below `required_format`. `feature` names the cause in the error.
    pub fn require_format(self, required_format: Self, feature: &'static str) -> Result<(), FormatError> {
        if self < required_format {
            return Err(FormatError::NotEnabled { feature, required_format, format: self });
        }
        Ok(())
    }
}

impl Registry {
    pub fn get_format(&self) -> FleetFormat {
        self.extensions.format
    }

    pub(crate) fn raise_format(&mut self, requested_format: FleetFormat) -> Result<(), FormatError> {
        if requested_format <= self.get_format() {
            return Err(FormatError::NotNewer { requested_format, format: self.get_format() });
        }
        self.extensions.format = requested_format;
        Ok(())
    }
}

impl TryFrom<u8> for FleetFormat {
    type Error = FormatError;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        codec::decode(&[number]).map_err(|_| FormatError::Unknown(number))
    }
}

impl From<FleetFormat> for u8 {
    fn from(format: FleetFormat) -> Self {
        format as Self
    }
}

impl fmt::Display for FleetFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(formatter)
    }
}
