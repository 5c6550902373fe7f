//! Reports and history proofs, from logs that the tests write entry by entry.

mod clock_faults;
mod conflicts;
mod groups;
mod images;
mod ledger;
mod mutations;
mod outcomes;
mod proofs;
mod repetitions;
mod reports;
mod rollouts;
mod rules;
mod shares;
mod statuses;
mod voiding;
