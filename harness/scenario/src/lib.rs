//! Scenario files, reports and invariant checks.
