//! All integration tests of this crate, in one binary.

mod formats;
mod pass_list;
mod plan_changes;
mod sites;
mod topology;
