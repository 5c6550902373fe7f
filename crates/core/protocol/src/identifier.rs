//! Identifiers of nodes, principals and logs.

use crate::derive::*;
use std::fmt;

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_identifier! {
    /// A node of the contact plan: a satellite (1 to 1000), or a center and its gateway (from 1001).
    NodeId(u16)
}

define_identifier! {
    /// A validator's number within its center and epoch, from 1.
    ValidatorId(u8)
}

define_identifier! {
    /// An author of submissions: a person, a program or a gateway.
    PrincipalId(u32)
}

impl NodeId {
    pub const FIRST_CENTER: Self = Self(1001);

    pub fn is_satellite(self) -> bool {
        (1..Self::FIRST_CENTER.0).contains(&self.0)
    }

    pub fn is_center(self) -> bool {
        self >= Self::FIRST_CENTER
    }
}

impl ValidatorId {
    pub fn from_index(index: usize) -> Self {
        Self(u8::try_from(index + 1).expect("a validator set has at most MAX_VALIDATOR_COUNT members"))
    }

    /// Returns the zero-based index. The invalid number 0 maps to an index outside every set.
    pub fn get_index(self) -> usize {
        usize::from(self.0.wrapping_sub(1))
    }
}

impl PrincipalId {
    /// Identifiers from here on belong to gateways and to the ledger itself.
    pub const FIRST_RESERVED: Self = Self(0xffff_0000);
    /// The author of an epoch's closing entry. It has no key.
    pub const LEDGER: Self = Self::FIRST_RESERVED;

    pub fn from_gateway(center: NodeId) -> Self {
        Self(Self::FIRST_RESERVED.0 + u32::from(center.0))
    }

    /// Returns the center if this identifies a gateway.
    pub fn get_gateway(self) -> Option<NodeId> {
        Some(NodeId(u16::try_from(self.0.checked_sub(Self::FIRST_RESERVED.0)?).ok()?)).filter(|node| node.is_center())
    }
}

/// One RFC 6962 tree: a center's log under one validator set.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct LogId {
    pub center: NodeId,
    pub epoch: u32,
}

impl fmt::Display for LogId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "center {} epoch {}", self.center, self.epoch)
    }
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct EntryLocation {
    pub log: LogId,
    pub index: u64,
}
