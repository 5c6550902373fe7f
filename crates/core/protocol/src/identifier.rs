//! Identifiers of nodes, principals and logs.

use crate::derive::*;
use std::cmp::Ordering;
use std::fmt;

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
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
    /// A node of the contact plan: a satellite (1 to 1000, and from format 4 on 10001 to 65534), or a center and its gateway
    /// (1001 to 10000). Every satellite sorts before every center.
    NodeId(u16)
}

define_identifier! {
    /// A validator's number within its center and epoch, from 1.
    #[derive(PartialOrd, Ord)]
    ValidatorId(u8)
}

define_identifier! {
    /// An author of submissions: a person, a program or a gateway.
    #[derive(PartialOrd, Ord)]
    PrincipalId(u32)
}

impl NodeId {
    pub const FIRST_CENTER: Self = Self(1001);
    /// The 1,001st satellite of a mission. A number is never reused, since commands name their target by it.
    pub const FIRST_EXTENDED_SATELLITE: Self = Self(10_001);
    const CENTER_COUNT: u16 = Self::FIRST_EXTENDED_SATELLITE.0 - Self::FIRST_CENTER.0;

    /// Lists the numbers of satellites in order.
    pub fn list_satellites() -> impl Iterator<Item = Self> + Clone {
        (1..Self::FIRST_CENTER.0).chain(Self::FIRST_EXTENDED_SATELLITE.0..u16::MAX).map(Self)
    }

    pub fn is_satellite(self) -> bool {
        (1..Self::FIRST_CENTER.0).contains(&self.0) || self.is_extended_satellite()
    }

    pub fn is_extended_satellite(self) -> bool {
        (Self::FIRST_EXTENDED_SATELLITE.0..u16::MAX).contains(&self.0)
    }

    pub fn is_center(self) -> bool {
        (Self::FIRST_CENTER.0..Self::FIRST_EXTENDED_SATELLITE.0).contains(&self.0)
    }

    /// Swaps the ranges of centers and extended satellites. 0 and `u16::MAX` stay the bounds of all numbers.
    #[inline]
    fn compute_sort_key(self) -> u16 {
        if self.is_center() {
            self.0 + (u16::MAX - Self::FIRST_EXTENDED_SATELLITE.0)
        } else if self.is_extended_satellite() {
            self.0 - Self::CENTER_COUNT
        } else {
            self.0
        }
    }
}

impl Ord for NodeId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if self.0.max(other.0) < Self::FIRST_EXTENDED_SATELLITE.0 {
            return self.0.cmp(&other.0);
        }
        self.compute_sort_key().cmp(&other.compute_sort_key())
    }
}

impl PartialOrd for NodeId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_every_satellite_before_every_center() {
        let centers = (0..=u16::MAX).map(NodeId).filter(|node| node.is_center());
        let nodes = Vec::from_iter(
            [NodeId(0)].into_iter().chain(NodeId::list_satellites()).chain(centers).chain([NodeId(u16::MAX)]),
        );
        assert_eq!(nodes.len(), 1 << 16);
        assert!(nodes.is_sorted_by(|left, right| left < right && left.compute_sort_key() < right.compute_sort_key()));
    }
}
