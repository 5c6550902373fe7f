//! The settings and keys of a validator.

use crate::{CopyKind, EndorsementStore};
use orbital_finality::AnchorLimit;
use orbital_ledger::Limits;
use orbital_protocol::{ledger::list_assigned_mirrors, *};
use std::{sync::Arc, time::Duration};

/// How long growing mirrors can delay an anchor, in mission time. Without a bound, a mirror that grows by one entry at a
/// time could keep a log from the root while the other one is down.
const MAX_ANCHOR_DELAY: Duration = Duration::from_secs(3_600);
const MIN_ANCHOR_WALL_DELAY: Duration = Duration::from_secs(72);
/// A mirror that has not grown for this mission time counts as dead. A chunk arrives sooner or times out.
const MIRROR_STALL_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_MIRROR_STALL_WALL_TIMEOUT: Duration = Duration::from_secs(5);

/// One of a validator's keys. In a planned rotation the old key closes its epoch while the next one starts another.
pub struct ValidatorKey {
    pub signer: Arc<dyn Signer>,
    /// The same key for C2SP checkpoints, which always use standard Ed25519.
    pub note_keys: Option<Arc<SecretKeys>>,
}

pub struct NodeConfig {
    pub center: NodeId,
    /// The number of the validator's address within its center.
    pub number: ValidatorId,
    /// The numbers of the center's other addresses.
    pub peers: Vec<ValidatorId>,
    /// There is at least one.
    pub identities: Vec<ValidatorKey>,
    pub verifier: RootVerifier,
    pub limits: Limits,
    /// Without periodic heartbeats a validator is ready only after a read, and no silent connection is closed.
    pub heartbeat_interval: Option<Duration>,
    /// How long commits without control entries are collected for one finality job.
    pub progress_delay: Duration,
    /// How long a due anchor waits for a commit before it is signed without one.
    pub anchor_grace_ms: u64,
    /// The centers to mirror in full besides the assigned ones. With `None` the validator copies nothing, and its anchors
    /// wait for no mirror.
    pub mirrored_centers: Option<Vec<NodeId>>,
    /// Mission time per wall time.
    pub clock_speed: f64,
    /// A log's index gets a checkpoint once it has this many new control entries, which a start would read again.
    pub index_checkpoint_entry_count: usize,
    pub endorsement_store: Arc<dyn EndorsementStore>,
}

impl NodeConfig {
    /// Returns this validator's number in `log`, and the index of the identity that has it.
    pub fn find_member(&self, head: &RootSnapshot, log: LogId) -> Option<(ValidatorId, usize)> {
        let validators = head.state.registry.get_validators(log)?;
        let mut identities = self.identities.iter().enumerate();
        identities
            .find_map(|(index, identity)| Some((validators.find_validator(&identity.signer.get_ed25519_key())?, index)))
    }

    /// Returns the index of the identity to dial with outside consensus: the one in the newest set that has any.
    pub fn select_identity(&self, head: &RootSnapshot) -> usize {
        let mut logs = head.state.chain.logs.keys().rev().filter(|log| log.center == self.center);
        logs.find_map(|log| self.find_member(head, *log)).map_or(0, |(_, index)| index)
    }

    pub(crate) fn create_anchor_limit(&self, mirrored_size: u64) -> AnchorLimit {
        let max_delay = MAX_ANCHOR_DELAY.max(MIN_ANCHOR_WALL_DELAY.mul_f64(self.clock_speed));
        AnchorLimit::Mirrored { size: mirrored_size, max_delay_ms: max_delay.as_millis() as u64 }
    }

    /// Returns a wall time, or `None` if anchors wait for no mirror.
    pub(crate) fn get_mirror_stall_timeout(&self) -> Option<Duration> {
        let timeout = MIRROR_STALL_TIMEOUT.div_f64(self.clock_speed.max(1.0)).max(MIN_MIRROR_STALL_WALL_TIMEOUT);
        self.mirrored_centers.is_some().then_some(timeout)
    }

    /// Returns how much of the logs of `center` this validator stores.
    pub(crate) fn select_copy_kind(
        &self,
        registry: &Registry,
        center: NodeId,
        has_full_copy: bool,
    ) -> Option<CopyKind> {
        if center == self.center {
            return Some(CopyKind::Full);
        }
        if !registry.parameters.has_wan {
            return None;
        }
        let configured_centers = self.mirrored_centers.as_ref()?;
        let is_assigned = list_assigned_mirrors(registry, center).contains(&self.center);
        // A new center takes over assignments. An earlier mirror continues, so that the log never has fewer copies.
        let is_full = is_assigned || has_full_copy || configured_centers.contains(&center);
        Some(if is_full { CopyKind::Full } else { CopyKind::ControlEntries })
    }
}
