//! Contact plan formats and earliest-arrival computation.
