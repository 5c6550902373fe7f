//! Runs scenarios on virtual time.
