//! Chooses the passes that shorten the wait for root finality.
//!
//! - [`optimize_plan`] reschedules a whole plan within the budget of a baseline.
//! - [`expedite_command`] adds a few passes for one urgent command.
//! - [`Planner`] keeps the plan of a running fleet fast, through missed passes and outages.
//!
//! All give advice. No rule of the protocol depends on their results.

mod baseline;
mod constraints;
mod expedite;
mod fleet;
mod flood;
mod machine;
mod optimize;
mod retiming;
mod search;
mod waits;

pub use baseline::create_baseline;
pub use constraints::{BookingRules, Violation, check_added_passes};
pub use expedite::{
    Booking, DeliveryEstimate, ExpediteError, ExpediteOptions, ExpediteReport, WaitingCommand, expedite_command,
};
pub use fleet::Fleet;
pub use flood::CastVotes;
pub use machine::{
    BookingAction, BookingChange, BookingReason, Decision, OpenCommand, Planner, PlannerInput, PlannerOptions,
};
pub use optimize::{OptimizeError, OptimizeOptions, OptimizeReport, optimize_plan};
pub use orbital_forecast::{DEFAULT_MISS_PROBABILITY, ForecastInput, count_phases};
pub use waits::{WaitPercentiles, WaitReport};
