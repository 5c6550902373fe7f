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
//! | [`Subscription`] | a position in a center's logs |
//!
//! # Rules
//!
//! 1. The session keeps the newest root head that it has verified, and refreshes it from every center it can reach.
//! 2. An entry is ground-final only if a quorum certified a tree that holds it, that tree extends the head's anchor,
//!    and the epoch is still active. An answer that was made under an older head is evaluated under the newer one.
//! 3. Certificates are compared with each other and with the anchor. Evidence of a fork goes to every center.
//! 4. An answer without a proof counts only from enough validators: absence from 5 of 7, a refusal from 3 of 7.
//! 5. A signed submission is repeated unchanged until its result is known, so it is logged at most once.
//! 6. While a center is down, its mirrors answer reads. They prove entries, and never an absence.

mod batch_proof;
mod channel;
mod client;
mod command;
mod error;
mod gateway;
mod governance;
mod mirror;
mod mirror_report;
mod monitor;
mod note;
mod proof;
mod query;
mod read;
mod relay;
mod session;
mod state_file;
mod submit;
mod subscription;
mod tree;
mod trust;

pub use client::Client;
pub use command::{CommandFollower, CommandReport, CommandStage, OrderOptions, UnreadLog};
pub use error::ClientError;
pub use mirror_report::MirrorReport;
pub use note::SignedNote;
pub use orbital_forecast::{Estimate, Forecast, WindowWarning};
pub use orbital_net::ledger::{EntryLocation, MirrorStatus, Refusal, ValidatorStatus};
pub use proof::ProvenEntry;
pub use read::VerifiedBatch;
pub use session::{Session, SessionOptions, SessionStatistics, Timeouts};
pub use submit::{Acknowledgement, SubmissionLookup, SubmitLimits, Submitter};
pub use subscription::Subscription;
