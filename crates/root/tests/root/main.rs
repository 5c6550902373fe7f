//! Tests of the root replica through its public interface.

mod forge;
mod governance;
mod limits;
mod model_check;
mod network;
mod random_faults;
mod recovery;
mod rules;
mod transfer;
mod view_change;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
