//! All integration tests of this crate, in one binary.

mod batch_proofs;
mod captures;
mod endorsements;
mod extensions;
mod fast_quorum;
mod governance_queue;
mod limits;
mod membership;
mod order;
mod outcome_chain;
mod principal_keys;
mod principal_limits;
mod registry_history;
mod root_state;
mod sequences;
mod signatures;
mod tokens;
mod updates;
