//! All integration tests of this crate, in one binary.

mod ephemerides;
mod orbit_formats;
mod prediction;
