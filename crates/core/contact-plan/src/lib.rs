//! Contact plans: the schedule of which node can transmit to which, when, and how fast.
//!
//! - [`PlanFile`] is an ION `ionrc` or HDTN JSON file as written, with arbitrary node numbers.
//! - [`ContactPlan`] is a fleet's plan in canonical form. Genesis names the digest of its encoding.
//! - [`Topology`] computes when news can arrive, and when a quorum of votes can return, at the earliest.

mod estimate;
mod file;
mod hdtn;
mod ionrc;
mod plan;
mod topology;
mod usability;

pub use estimate::{FinalityEstimate, WaitSummary, estimate_finality};
pub use file::{ParseError, PlanFile, PlanFormat, ScheduledContact, parse_utc_timestamp};
pub use orbital_protocol::{MissionTime, NodeId};
pub use plan::{Contact, ContactPlan, PlanError, UNLIMITED_RATE};
pub use topology::{NodeTimes, Topology};
pub use usability::UnusablePlan;
