//! Contact plans: the schedule of which node can transmit to which, when, and how fast.
//!
//! - [`PlanFile`] is an ION `ionrc` file, HDTN JSON or a CSV pass list as written, with arbitrary node numbers.
//! - [`ContactPlan`] is a fleet's plan in canonical form. Genesis names the digest of its encoding.
//! - [`FleetPlan`] is that plan with the planners' changes, each of which holds a [`PlanDifference`].
//! - [`Notice`] is a change that holds an outage, an operator's booking or a heartbeat of the planner service instead.
//! - [`Antennas`] says how many passes each of a center's [`Sites`] serves at a time.
//! - [`Topology`] computes when news can arrive, and when a quorum of votes can return, at the earliest.

mod antennas;
mod booking;
mod difference;
mod draft;
mod duration;
mod edits;
mod estimate;
mod file;
mod ground_passes;
mod hdtn;
mod ionrc;
mod marked_edits;
mod migration;
mod names;
mod notice;
mod notice_summary;
mod offers;
mod pass;
mod pass_list;
mod pass_list_writer;
mod plan;
mod repetition;
mod sites;
pub mod table;
mod time_zone;
mod timestamp;
mod topology;
mod usability;
mod utc;

pub use antennas::Antennas;
pub use booking::{
    MAX_SCHEDULE_BYTES, PassBooking, ScheduleId, ScheduleRequest, ScheduleResponse, StationPass, StationRefusal,
};
pub use difference::{EditedSatellites, MAX_ADDED_CONTACTS_PER_HOUR, MAX_DIFFERENCE_CONTACT_COUNT, PlanDifference};
pub use draft::{DraftError, FleetPlan, RevertedChanges};
pub use duration::parse_duration;
pub use estimate::{FinalityEstimate, WaitSummary, estimate_finality};
pub use file::{ParseError, PlanContext, PlanFile, PlanFormat, ScheduledContact};
pub use ground_passes::GroundPass;
pub use names::NodeNames;
pub use notice::{
    Heartbeat, InstanceReport, MAX_NOTICE_PASS_COUNT, NodePeriod, Notice, NoticeError, OFFER_LIFETIME_MS,
    RequestRefusal, UplinkOffer,
};
pub use notice_summary::{
    BookingRequest, BookingState, BookingStatus, NoticeSummary, PlannerCountError, ServiceState, ServiceStatus,
};
pub use orbital_protocol::{MissionTime, NodeId};
pub use pass::{Pass, Radio, list_two_way_passes};
pub use pass_list::DEFAULT_BYTES_PER_S;
pub use plan::{Contact, ContactPlan, PlanError, UNLIMITED_RATE};
pub use repetition::Repetition;
pub use sites::{Site, Sites};
pub use time_zone::{StatedZone, TableZones};
pub use timestamp::{parse_timestamp, parse_utc_timestamp, truncate_fraction};
pub use topology::{NodeTimes, Topology};
pub use usability::UnusablePlan;
pub use utc::{UtcScale, format_duration};
