//! What the annealing of a whole plan and of a running fleet's next hours share: the schedule and its random moves.

mod moves;
mod problem;
mod schedule;

pub(crate) use moves::Mover;
pub(crate) use problem::{Problem, Slot};
pub(crate) use schedule::{Exchange, Schedule};
