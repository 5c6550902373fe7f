//! Booked passes, and the messages in which a station accepts or refuses them (`docs/stations.md`).

use crate::{Contact, ContactPlan, MissionTime, NodeId, Pass, UtcScale};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The largest body of a request to a station, and of its response: about 100,000 passes.
pub const MAX_SCHEDULE_BYTES: usize = 16 << 20;

/// A pass with its data rate in each direction.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PassBooking {
    #[serde(flatten)]
    pub pass: Pass,
    pub bytes_per_s: u32,
}

impl ContactPlan {
    /// Returns the plan that has each of `bookings` in both directions.
    pub fn from_bookings(bookings: impl IntoIterator<Item = PassBooking>) -> Self {
        Self::new(bookings.into_iter().flat_map(|PassBooking { pass, bytes_per_s }| {
            let Pass { start, end, satellite, peer } = pass;
            let contact = Contact { start, end, sender: satellite, receiver: peer, bytes_per_s };
            [contact, contact.reverse_direction()]
        }))
    }

    /// Lists the passes of satellites by start, each with the rate of its slower direction.
    pub fn list_bookings(&self) -> Vec<PassBooking> {
        let convert_contact =
            |contact: &Contact| PassBooking { pass: contact.into(), bytes_per_s: contact.bytes_per_s };
        let mut bookings = Vec::from_iter(self.get_contacts().iter().map(convert_contact));
        bookings.retain(|booking| booking.pass.satellite.is_satellite());
        bookings.sort_unstable();
        bookings.dedup_by_key(|booking| booking.pass);
        bookings
    }

    /// Returns the contacts that overlap a contact of `other` with the same sender and receiver.
    pub fn select_overlapping(&self, other: &Self) -> Self {
        self.subtract_plan(&self.subtract_overlapping(other))
    }
}

/// The passes that one party accepts or refuses. Its text is a center's number, or `crosslinks`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub enum ScheduleId {
    Station(NodeId),
    Crosslinks,
}

impl ScheduleId {
    /// Returns the schedule that holds the passes of satellites with `peer`.
    pub fn from_peer(peer: NodeId) -> Self {
        if peer.is_center() { Self::Station(peer) } else { Self::Crosslinks }
    }
}

impl fmt::Display for ScheduleId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Station(center) => write!(formatter, "{}", center.0),
            Self::Crosslinks => formatter.write_str("crosslinks"),
        }
    }
}

impl TryFrom<String> for ScheduleId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.parse().map(NodeId) {
            Ok(center) if center.is_center() => Ok(Self::Station(center)),
            _ if text == "crosslinks" => Ok(Self::Crosslinks),
            _ => Err(format!("schedule {text:?} is neither a center's number nor `crosslinks`")),
        }
    }
}

impl From<ScheduleId> for String {
    fn from(schedule: ScheduleId) -> String {
        schedule.to_string()
    }
}

/// Asks a station to hold exactly `passes` among those that start at or after `from_utc`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleRequest {
    /// Grows with each takeover. A station refuses a request with a lower term than it has seen.
    pub term: u64,
    pub from_utc: String,
    pub passes: Vec<StationPass>,
}

/// The differences between the requested schedule and the one that the station now holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleResponse {
    /// Requested passes that it does not hold.
    #[serde(default, deserialize_with = "deserialize_nullable_list")]
    pub refused: Vec<StationRefusal>,
    /// Passes that the request omits, and that it does not cancel.
    #[serde(default, deserialize_with = "deserialize_nullable_list")]
    pub retained: Vec<StationRefusal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationRefusal {
    #[serde(flatten)]
    pub pass: StationPass,
    pub reason: String,
}

/// A [`PassBooking`] with its times in RFC 3339.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationPass {
    pub start_utc: String,
    pub end_utc: String,
    pub satellite: NodeId,
    pub peer: NodeId,
    pub bytes_per_s: u32,
    /// The name of the site, if the center has declared any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
}

impl StationPass {
    pub fn from_booking(PassBooking { pass, bytes_per_s }: PassBooking, utc: UtcScale) -> Self {
        let Pass { start, end, satellite, peer } = pass;
        Self {
            start_utc: utc.format_time(start),
            end_utc: utc.format_time(end),
            satellite,
            peer,
            bytes_per_s,
            site: None,
        }
    }

    pub fn to_booking(&self, utc: UtcScale) -> Result<PassBooking, String> {
        let start = parse_utc_field("start_utc", &self.start_utc, utc)?;
        let end = parse_utc_field("end_utc", &self.end_utc, utc)?;
        let pass = Pass { start, end, satellite: self.satellite, peer: self.peer };
        Ok(PassBooking { pass, bytes_per_s: self.bytes_per_s })
    }
}

impl ScheduleRequest {
    pub fn parse_start(&self, utc: UtcScale) -> Result<MissionTime, String> {
        parse_utc_field("from_utc", &self.from_utc, utc)
    }
}

/// Go encodes an empty list as `null`.
fn deserialize_nullable_list<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<StationRefusal>, D::Error> {
    Ok(<Option<_> as Deserialize>::deserialize(deserializer)?.unwrap_or_default())
}

fn parse_utc_field(name: &str, text: &str, utc: UtcScale) -> Result<MissionTime, String> {
    let time = text.parse().ok().and_then(|timestamp| utc.convert_timestamp(timestamp));
    time.ok_or_else(|| format!("{name} is `{text:.40}`, expected RFC 3339 at or after the mission's start"))
}
