//! Submits entries, reads them and verifies every answer. No single validator or gateway is trusted.
//!
//! ```no_run
//! use orbital_client::Client;
//! use orbital_config::{ClientProfile, ConfigFile};
//! use orbital_protocol::{Entry, Hash, NodeId};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let profile = ClientProfile::read_file("profile.toml".as_ref())?;
//! let client = Client::from_profile(&profile)?;
//! let submitter = client.open_submitter(profile.center);
//! let entry = Entry::Telemetry { satellite: NodeId(7), digest: Hash::compute(b"packet") };
//! let acknowledgement = submitter.submit_entries(vec![entry]).await?;
//! let answer = client.wait_until_ruled(acknowledgement.get_location(0), Some(acknowledgement.first_leaf_hash)).await?;
//! std::fs::write("proof.json", answer.proof.to_json())?;
//! client.get_session().save_state(&profile.data_directory)?;
//! # Ok(())
//! # }
//! ```
//!
//! | Type | Holds |
//! |---|---|
//! | [`Session`] | what a process knows: genesis, the newest root head, verified certificates, read connections |
//! | [`Client`] | one key; reads, commands and uploads |
//! | [`Submitter`] | one key's ordered pipeline of submissions to one center |
//! | [`DurableSubmitter`] | entries on disk, which it logs until they are root-final |
//! | [`Subscription`] | a position in a center's logs |
//!
//! This crate is the tokio driver of [`orbital_client_proto`], which makes every decision and states the rules. The
//! first three types dereference to that crate's, and add what needs files or a runtime.

mod driver;
mod durable;
mod handles;
mod period;
mod relog;
mod relog_markers;
mod state_file;

pub use durable::*;
pub use handles::{Client, Session, Submitter};
pub use orbital_client_proto::*;
pub use orbital_net::MessageSigner;
pub use orbital_signer::{PassphraseSource, PrincipalKey};
pub use period::{PeriodPlan, PeriodReadError};
pub use relog::{RelogError, RelogOmission, RelogReport};
pub use state_file::StateSaver;
