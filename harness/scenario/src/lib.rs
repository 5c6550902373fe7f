//! Scenario files, the report of a run, and the checks of the promises.
//!
//! The simulator and the testbed both read a [`Scenario`], apply its [`Conditions`], submit its
//! [`Scenario::list_submissions`], and tell an [`Observer`] what they see. The observer writes the [`Report`].

mod commands;
mod conditions;
mod fault;
pub mod generator;
mod groups;
mod membership;
mod observer;
mod operators;
mod report;
mod scenario;
mod submissions;

pub use commands::{CommandKind, ScenarioCommand, format_commands, parse_commands};
pub use conditions::Conditions;
pub use fault::{CenterStrategy, Fault, FaultKind};
pub use observer::{EntryKey, ForecastReading, Observer, StatusCounts, StatusReading};
pub use operators::Operators;
pub use report::{
    BookingKind, BookingReport, CommandReport, CommandStatus, Distribution, ForkReport, PassByteTotals, Promise,
    Punctuality, Report, SatelliteReport, Violation, Waits,
};
pub use scenario::{FleetSize, GroundNetwork, PlannerSetup, Scenario, VALIDATOR_COUNT};
pub use submissions::{COLLUDING_OPERATOR, ScheduledSubmission, Subject};
