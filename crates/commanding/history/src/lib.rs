//! Derives what became of commands from logged entries, without I/O.
//!
//! A [`CommandCatalog`] takes verified entries of any center and yields one [`CommandReport`] per command, and
//! [`CommandReport::derive_status`] is the one rule for its stage, a possible run and its obstacles. A
//! [`HistoryProof`] shows offline what one satellite ran in a period, and that nothing is left out.
//! `docs/command-history.md` specifies both. A [`SignerContext`] decides who may approve, cancel or confirm a command.

mod authorization;
mod campaigns;
mod catalog;
mod conflicts;
mod images;
mod links;
mod outcomes;
mod pending_operations;
mod proof;
mod report;
mod rules;
mod shares;
mod stage;
mod statement;
mod status;
mod versions;
mod voiding;

pub use authorization::CommandSigner;
pub use campaigns::{CampaignRefusals, CampaignSummary, StageCounts};
pub use catalog::{CatalogCheckpoint, CommandArchive, CommandCatalog, Evictions};
pub use conflicts::{Conflict, ConflictFinder, Conflicts, MAX_CONFLICT_COUNT};
pub use images::{InstalledImage, SoftwareLoad, UnknownImageCause};
pub use proof::*;
pub use report::{CommandGroup, CommandReport, CommandRequest, GroupOrder, may_have_lost_tail};
pub use rules::{CommandRefusal, Permission, SignatureEffect, SignerContext};
pub use stage::CommandStage;
pub use statement::{hash_statement, is_execution};
pub use status::{AwaitedEvent, CommandStatus, Obstacle, StatusEvidence, StoppedPredecessor};
pub use versions::{SatelliteVersion, SatelliteVersions};
pub use voiding::{StateChange, VoidingCause};

use orbital_protocol::{EntryLocation, EntryStatus, Leaf, RegistryHistory, RootVerifier, VerifiedEntry};

/// An entry whose inclusion and status the caller has verified. The signatures inside it are not verified.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct LoggedEntry {
    pub location: EntryLocation,
    pub status: EntryStatus,
    pub leaf: Leaf,
}

impl From<VerifiedEntry> for LoggedEntry {
    fn from(VerifiedEntry { status, log, index, leaf, .. }: VerifiedEntry) -> Self {
        Self { location: EntryLocation { log, index }, status, leaf }
    }
}

/// Every key that the fleet has had, up to one root head.
#[derive(Clone, Copy)]
pub struct FleetKeys<'a> {
    /// It must have verified that head.
    pub verifier: &'a RootVerifier,
    pub registries: &'a RegistryHistory,
}
