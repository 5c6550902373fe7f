//! Outages, operators' bookings and the planner service's heartbeats, as the ledger holds them.
//!
//! A notice travels as a [`PlanChange`] whose difference has format version 2. Nodes store and flood it, and it changes
//! no plan, because it does not decode as a [`PlanDifference`](crate::PlanDifference).

use crate::{MissionTime, NodeId, Pass, PassBooking, ScheduleId};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{FleetFormat, Hash, PlanChange, PrincipalId, Registry, codec};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 2;
/// A notice's sequence number is this plus its time. Differences count from 1, so a full share evicts them first.
const FIRST_SEQUENCE: u64 = 1 << 52;
/// This many passes fit in one plan change.
pub const MAX_NOTICE_PASS_COUNT: usize = 512;
const MAX_LEAD_DAY_COUNT: u64 = 366;
const URGENT_NOTICE_LIFETIME_MS: u64 = 5 * 60_000;
/// Offers hold for the commands that are logged within this time.
pub const OFFER_LIFETIME_MS: u64 = 20 * 60_000;
/// The Borsh tag of [`Notice::UplinkOffers`].
const OFFERS_TAG: u8 = 6;
const REFUSALS_TAG: u8 = 8;

/// Where notices of operators overlap, the later one holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Notice {
    Outage(NodePeriod),
    /// Removes this period from earlier outages and maintenance.
    OutageWithdrawal(NodePeriod),
    /// The planner service books these passes, and never cancels them.
    Book(Vec<PassBooking>),
    /// The planner service cancels the passes that overlap these, and never books them.
    Cancel(Vec<PassBooking>),
    #[serde(skip_deserializing)]
    Heartbeat(Heartbeat),
    /// The planner service has charged these passes to its allowance of urgent ones. Nodes soon discard the notice, and the
    /// service's instances read it from the logs.
    #[serde(skip_deserializing)]
    UrgentBookings(Vec<Pass>),
    /// What the planner service would book for a hazardous command that is logged soon. It needs format 4, and no pass carries it.
    #[serde(skip_deserializing)]
    UplinkOffers(Vec<UplinkOffer>),
    /// An outage of a whole center, which clients and alerts also respect. It needs format 4.
    Maintenance(NodePeriod),
    /// The planner service's refusals that do not fit in its heartbeat. It renews them as it does offers, and no pass carries them.
    #[serde(skip_deserializing)]
    Refusals(Vec<RequestRefusal>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct UplinkOffer {
    #[serde(flatten)]
    pub booking: PassBooking,
    /// The service books it only for a command that the satellite's other offers would not all deliver in time.
    pub is_urgent: bool,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NodePeriod {
    pub node: NodeId,
    #[serde(rename = "start_ms")]
    pub start: MissionTime,
    #[serde(rename = "end_ms")]
    pub end: MissionTime,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Heartbeat {
    pub instance: String,
    /// A claim to the lease, which the greatest term holds. `None`: the instance is a standby.
    pub term: Option<u64>,
    #[serde(rename = "expires_at_ms")]
    pub expires_at: MissionTime,
    #[serde(flatten)]
    pub report: InstanceReport,
}

/// What an instance of the planner service reports about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct InstanceReport {
    /// Why it does not use the present content of its input files.
    pub input_error: Option<String>,
    /// Why its last planning cycle failed.
    pub cycle_error: Option<String>,
    /// The age of its oldest element set.
    pub element_age_h: Option<u64>,
    /// The schedules whose last request failed, each with the cause.
    pub endpoint_errors: Vec<(ScheduleId, String)>,
    /// The operators' requests that it could not apply.
    #[serde(skip)]
    pub refusals: Vec<RequestRefusal>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RequestRefusal {
    pub booking: PassBooking,
    /// The time of the request, so that a repeated one is tried again.
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoticeError {
    #[error("node {0} is not a satellite or center of the fleet")]
    UnknownNode(NodeId),
    #[error("node {0} is a satellite, and only a center can be in maintenance; declare an outage")]
    NotCenter(NodeId),
    #[error("maintenance needs format 4; declare an outage")]
    OldFormat,
    #[error(
        "satellite is {0} and peer is {1}; expected a satellite, and a center or a satellite with a greater number"
    )]
    InvalidNodes(NodeId, NodeId),
    #[error("the period's end is not after its start")]
    EmptyPeriod,
    #[error("the period has already ended")]
    PastPeriod,
    #[error("the period ends more than {MAX_LEAD_DAY_COUNT} days from now")]
    DistantPeriod,
    #[error("bytes_per_s is 0")]
    ZeroRate,
    #[error("the request has {0} passes; expected 1 to {MAX_NOTICE_PASS_COUNT}")]
    PassCount(usize),
    #[error(
        "the principal has reached its limit of {0} outages, withdrawals and requests whose periods have not ended; use another planner"
    )]
    TooMany(usize),
}

impl Notice {
    /// Returns the notice of `change`, if it is one, and the time at which it was issued.
    pub fn from_change(change: &PlanChange) -> Option<(Self, MissionTime)> {
        let issued_at = MissionTime(change.sequence.checked_sub(FIRST_SEQUENCE)?);
        Some((codec::decode_versioned(FORMAT_VERSION, &change.difference).ok()?, issued_at))
    }

    /// Returns whether `change` holds [`Self::UplinkOffers`], without decoding it.
    pub fn has_offers(change: &PlanChange) -> bool {
        is_notice(change) && change.difference.get(1) == Some(&OFFERS_TAG)
    }

    /// Returns whether only clients read `change`, so that no pass carries it.
    pub fn is_for_clients(change: &PlanChange) -> bool {
        is_notice(change) && matches!(change.difference.get(1), Some(&(OFFERS_TAG | REFUSALS_TAG)))
    }

    /// Returns the change that `planner` signs. It expires when the notice has no more effect.
    pub fn create_change(&self, planner: PrincipalId, base_plan: Hash, issued_at: MissionTime) -> PlanChange {
        let expires_at = match self {
            Self::Outage(period) | Self::OutageWithdrawal(period) | Self::Maintenance(period) => period.end,
            Self::Book(bookings) | Self::Cancel(bookings) => {
                bookings.iter().map(|booking| booking.pass.end).max().unwrap_or(issued_at)
            }
            Self::Heartbeat(heartbeat) => heartbeat.expires_at,
            Self::UrgentBookings(_) => issued_at.add_ms(URGENT_NOTICE_LIFETIME_MS),
            Self::UplinkOffers(_) | Self::Refusals(_) => issued_at.add_ms(OFFER_LIFETIME_MS),
        };
        let sequence = FIRST_SEQUENCE.saturating_add(issued_at.0);
        PlanChange {
            planner,
            base_plan,
            sequence,
            expires_at,
            difference: codec::encode_versioned(FORMAT_VERSION, self),
        }
    }

    pub fn validate_fields(&self, registry: &Registry, now: MissionTime) -> Result<(), NoticeError> {
        match self {
            Self::Outage(period) | Self::OutageWithdrawal(period) => period.validate_fields(registry, now),
            Self::Maintenance(period) if period.node.is_satellite() => Err(NoticeError::NotCenter(period.node)),
            Self::Maintenance(_) if registry.get_format() < FleetFormat::V4 => Err(NoticeError::OldFormat),
            Self::Maintenance(period) => period.validate_fields(registry, now),
            Self::Book(passes) | Self::Cancel(passes) => {
                if !(1..=MAX_NOTICE_PASS_COUNT).contains(&passes.len()) {
                    return Err(NoticeError::PassCount(passes.len()));
                }
                passes.iter().try_for_each(|pass| pass.validate_fields(registry, now))
            }
            Self::Heartbeat(_) | Self::UrgentBookings(_) | Self::UplinkOffers(_) | Self::Refusals(_) => Ok(()),
        }
    }
}

/// Also true for a kind of notice that only a later release decodes.
pub(crate) fn is_notice(change: &PlanChange) -> bool {
    change.sequence >= FIRST_SEQUENCE && change.difference.first() == Some(&FORMAT_VERSION)
}

impl NodePeriod {
    pub fn affects_pass(&self, pass: &Pass) -> bool {
        pass.has_node(self.node) && self.start < pass.end && pass.start < self.end
    }

    fn validate_fields(&self, registry: &Registry, now: MissionTime) -> Result<(), NoticeError> {
        if registry.get_node_keys(self.node).is_none() || registry.is_center_retired(self.node) {
            Err(NoticeError::UnknownNode(self.node))
        } else if self.end <= self.start {
            Err(NoticeError::EmptyPeriod)
        } else if self.end <= now {
            Err(NoticeError::PastPeriod)
        } else if self.end.get_ms_since(now) > MAX_LEAD_DAY_COUNT * 86_400_000 {
            Err(NoticeError::DistantPeriod)
        } else {
            Ok(())
        }
    }
}

impl PassBooking {
    pub fn validate_fields(&self, registry: &Registry, now: MissionTime) -> Result<(), NoticeError> {
        let Pass { start, end, satellite, peer } = self.pass;
        if !satellite.is_satellite() || peer <= satellite {
            return Err(NoticeError::InvalidNodes(satellite, peer));
        }
        if self.bytes_per_s == 0 {
            return Err(NoticeError::ZeroRate);
        }
        let periods = [satellite, peer].map(|node| NodePeriod { node, start, end });
        periods.iter().try_for_each(|period| period.validate_fields(registry, now))
    }
}
