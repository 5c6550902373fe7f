//! Tests of the root replica through its public interface.

mod branch;
mod deadlines;
mod direct_passes;
mod earlier_release;
mod forge;
mod governance;
mod large_ruling;
mod large_state;
mod limits;
mod membership;
mod message_sizes;
mod model_check;
mod network;
mod overtaken_anchors;
mod packed_blocks;
mod quotas;
mod random_faults;
mod random_forks;
mod readmission;
mod recovery;
mod rules;
mod transfer;
mod view_change;
mod witness_rules;

const MINUTE_MS: u64 = 60_000;
const HOUR_MS: u64 = 60 * MINUTE_MS;
