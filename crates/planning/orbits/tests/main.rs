//! All integration tests of this crate, in one binary.

mod orbit_formats;
mod prediction;
