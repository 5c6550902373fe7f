//! All integration tests of this crate, in one binary.

mod command_rules;
mod files;
mod missions;
mod observer;
mod operators;
