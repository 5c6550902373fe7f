//! Tests of the root replica through its public interface.

mod deadlines;
mod fast_faults;
mod fast_fleet;
mod fast_rules;
mod forge;
mod governance;
mod limits;
mod model_check;
mod network;
mod quotas;
mod random_faults;
mod readmission;
mod recovery;
mod rules;
mod transfer;
mod view_change;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
