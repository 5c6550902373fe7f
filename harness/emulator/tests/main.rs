//! All integration tests of this crate, in one binary.

mod channel;
mod pass_protocol;
mod stations;
