//! An independent check of the promises in `docs/testing/promise-check.md`.
//!
//! The [`recorder`] is a client that writes down what it sends and receives, and judges nothing. The [`checker`] reads
//! those records, the validators' stores and the logs of satellites and gateways after the run. It shares no code with
//! the other checkers under `harness/`, and [`tree`] repeats RFC 6962 on purpose.

pub mod checker;
pub mod faults;
pub mod node_log;
pub mod record;
pub mod recorder;
pub mod station_log;
pub mod store;
pub mod tree;
