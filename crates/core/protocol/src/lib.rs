//! Keys, entries, certificates, root state and proof verification, without I/O.
//!
//! Everything that is hashed, signed, stored or sent has one canonical encoding ([`codec`]). Trust starts at a
//! [`Genesis`]: a [`RootVerifier`] follows committee changes from there and checks root heads, and an [`EntryProof`]
//! ties one entry to such a head.

mod anchor;
mod batch_proof;
mod bitmap;
mod block;
mod campaign;
mod cancellation;
pub mod ccsds;
mod chain;
mod chain_check;
mod change_history;
mod checkpoint;
mod chunked_update;
pub mod codec;
mod command;
mod committee;
mod crypto;
mod difference;
mod dispute;
mod entry;
mod evidence;
mod extension;
mod fleet;
mod format;
pub mod gateway;
mod gateway_message;
mod genesis;
mod governance;
mod governance_queue;
mod handover;
mod hazard;
mod identifier;
pub mod ledger;
mod membership;
mod note;
mod order;
mod parameters;
mod plan_change;
mod principal_keys;
mod proof;
mod readmission;
mod registry;
mod registry_history;
mod retirement;
mod ruling;
mod snapshot;
mod standard_scheme;
mod state;
mod stream;
mod text;
mod time;
mod token;
mod update;
mod vote;
mod witness;

pub use anchor::*;
pub use batch_proof::*;
pub use bitmap::*;
pub use block::*;
pub use campaign::*;
pub use cancellation::*;
pub use chain::*;
pub use chain_check::*;
pub use change_history::{HeadPosition, RegistryStep};
pub use checkpoint::*;
pub use chunked_update::*;
pub use codec::Hashed;
pub use command::*;
pub use committee::*;
pub use crypto::*;
pub use difference::*;
pub use dispute::*;
pub use entry::*;
pub use evidence::*;
pub use extension::{MAX_DICTIONARY_COUNT, RegistryExtensions};
pub use fleet::*;
pub use format::*;
pub use gateway_message::*;
pub use genesis::*;
pub use governance::*;
pub use governance_queue::*;
pub use handover::*;
pub use hazard::*;
pub use identifier::*;
pub use membership::*;
pub use note::*;
pub use orbital_merkle::Hash;
pub use order::*;
pub use parameters::*;
pub use plan_change::*;
pub use principal_keys::*;
pub use proof::*;
pub use readmission::*;
pub use registry::*;
pub use registry_history::*;
pub use retirement::{MIN_ACTIVE_CENTER_COUNT, RetirementError};
pub use ruling::*;
pub use snapshot::*;
pub use standard_scheme::*;
pub use state::*;
pub use stream::*;
pub use text::*;
pub use time::*;
pub use token::*;
pub use update::*;
pub use vote::*;
pub use witness::*;

/// The derive macros that the types of this crate share.
mod derive {
    pub use borsh::{BorshDeserialize, BorshSerialize};
    pub use serde::{Deserialize, Serialize};
}
