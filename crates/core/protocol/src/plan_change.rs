//! Changes to the contact plan, which one planner signs.
//!
//! Safety does not depend on the plan, so changes bypass the root: validators pass each logged one to the gateways, and
//! nodes flood them. Nodes that hold the same changes have the same plan, whatever the order of arrival.

use crate::{codec::Statement, derive::*, *};
use std::{collections::BTreeMap, sync::Arc};

/// A node keeps this many changes. Each planner has an equal share.
pub const MAX_PLAN_CHANGE_COUNT: usize = 512;
pub const MAX_PLAN_DIFFERENCE_BYTES: usize = 16 * 1024;
/// Status reports warn this long before the plan ends.
pub const PLAN_END_WARNING_MS: u64 = 48 * 3_600_000;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanChange {
    pub planner: PrincipalId,
    /// The digest of [`Registry::contact_plan`]. Another plan from governance voids the change.
    pub base_plan: Hash,
    /// Changes apply in ascending order of this number, and then of their hash. Repeated edits keep their original number.
    pub sequence: u64,
    /// Nodes discard the change at this time.
    pub expires_at: MissionTime,
    /// An encoded `orbital_contact_plan::PlanDifference`, a repetition of several, or a notice. One that does not decode changes nothing.
    #[serde(with = "hex")]
    pub difference: Vec<u8>,
}

impl Statement for PlanChange {
    const DOMAIN: &'static str = "orbital/1/plan-change";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedPlanChange {
    pub change: PlanChange,
    pub signature: Ed25519Signature,
}

impl PlanChange {
    pub fn sign_change(self, context: &CryptoContext, signer: &dyn Signer) -> SignedPlanChange {
        SignedPlanChange { signature: context.sign_ed25519(signer, &self), change: self }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PlanChangeError {
    #[error("principal {0} does not have the planner role")]
    NotPlanner(PrincipalId),
    #[error("the change is for the plan {0}, which the registry does not name")]
    WrongBasePlan(Hash),
    #[error("the change expired at {0}")]
    Expired(MissionTime),
    #[error("the difference has {0} bytes; the limit is {MAX_PLAN_DIFFERENCE_BYTES}")]
    TooLarge(usize),
    #[error("the signature of planner {0} is invalid")]
    InvalidSignature(PrincipalId),
}

/// A gateway's unproven account of the plan that it uses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PlanStatus {
    /// For a day from this time on, the fleet has no ground pass, or fewer than a quorum of the satellites have a contact.
    pub ends_at: MissionTime,
    pub change_count: u32,
    /// Gateways with the same changes report the same digest.
    pub changes_digest: Hash,
}

/// The verified changes that are in force under one registry.
#[derive(Debug, Clone, Default)]
pub struct PlanChangeSet {
    base_plan: Hash,
    format: FleetFormat,
    satellite_count: usize,
    planner_keys: BTreeMap<PrincipalId, Ed25519PublicKey>,
    /// The key is the sequence number and the hash.
    changes: BTreeMap<(u64, Hash), Arc<SignedPlanChange>>,
    revision: u64,
    /// No change expires before this time.
    first_expiry: MissionTime,
}

impl PlanChangeSet {
    pub fn new(registry: &Registry) -> Self {
        let mut set = Self::default();
        set.set_registry(registry);
        set
    }

    /// Discards the changes of another base plan, and those of keys that have lost the planner role.
    pub fn set_registry(&mut self, registry: &Registry) {
        let planners = registry.principals.iter().filter(|(_, principal)| principal.roles.contains(&Role::Planner));
        let keys: BTreeMap<_, _> = planners.map(|(id, principal)| (*id, principal.key)).collect();
        let previous_keys = std::mem::replace(&mut self.planner_keys, keys.clone());
        self.base_plan = registry.contact_plan.digest;
        let limits = (registry.get_format(), registry.committee.members.len());
        // They decide which of the added contacts apply.
        self.revision += u64::from(limits != (self.format, self.satellite_count) && !self.changes.is_empty());
        (self.format, self.satellite_count) = limits;
        self.retain_changes(|change| {
            change.base_plan == registry.contact_plan.digest
                && keys.get(&change.planner) == previous_keys.get(&change.planner)
        });
        self.evict_excess_changes();
    }

    pub fn remove_expired_changes(&mut self, now: MissionTime) {
        if now >= self.first_expiry {
            self.retain_changes(|change| now < change.expires_at);
            let expiries = self.changes.values().map(|signed| signed.change.expires_at);
            self.first_expiry = expiries.min().unwrap_or(MissionTime::MAX);
        }
    }

    /// Returns whether the change is new and was kept. A planner with a full share loses its lowest sequence number.
    pub fn insert_change(
        &mut self,
        context: &CryptoContext,
        now: MissionTime,
        signed: Arc<SignedPlanChange>,
    ) -> Result<bool, PlanChangeError> {
        let change @ &PlanChange { planner, base_plan, sequence, expires_at, ref difference } = &signed.change;
        let planner_key = self.planner_keys.get(&planner).ok_or(PlanChangeError::NotPlanner(planner))?;
        if base_plan != self.base_plan {
            return Err(PlanChangeError::WrongBasePlan(base_plan));
        }
        if expires_at <= now {
            return Err(PlanChangeError::Expired(expires_at));
        }
        if difference.len() > MAX_PLAN_DIFFERENCE_BYTES {
            return Err(PlanChangeError::TooLarge(difference.len()));
        }
        let key = (sequence, change.compute_hash());
        if self.changes.contains_key(&key) {
            return Ok(false);
        }
        if !context.verify_ed25519(planner_key, change, &signed.signature) {
            return Err(PlanChangeError::InvalidSignature(planner));
        }
        let previous_revision = self.revision;
        self.first_expiry = self.first_expiry.min(expires_at);
        self.changes.insert(key, signed);
        self.evict_excess_changes();
        let is_kept = self.changes.contains_key(&key);
        self.revision = previous_revision + u64::from(is_kept);
        Ok(is_kept)
    }

    /// Lists the changes in the order in which they apply, each with its hash.
    pub fn list_changes(&self) -> impl DoubleEndedIterator<Item = (Hash, &Arc<SignedPlanChange>)> + ExactSizeIterator {
        self.changes.iter().map(|((_, hash), signed)| (*hash, signed))
    }

    pub fn copy_changes(&self) -> Vec<Arc<SignedPlanChange>> {
        self.changes.values().cloned().collect()
    }

    /// Returns the format in which a planner may draft changes.
    pub fn get_format(&self) -> FleetFormat {
        self.format
    }

    pub fn get_satellite_count(&self) -> usize {
        self.satellite_count
    }

    /// Returns how many changes of one planner a node keeps.
    pub fn get_share(&self) -> usize {
        (MAX_PLAN_CHANGE_COUNT / self.planner_keys.len().max(1)).max(1)
    }

    /// Returns a number that grows whenever the set of changes or their effect differs from before.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn compute_digest(&self) -> Hash {
        codec::hash_value("orbital/1/plan-change-set", &Vec::from_iter(self.changes.keys()))
    }

    pub fn retain_changes(&mut self, is_kept: impl Fn(&PlanChange) -> bool) {
        let previous_count = self.changes.len();
        self.changes.retain(|_, signed| is_kept(&signed.change));
        self.revision += (previous_count - self.changes.len()) as u64;
    }

    fn evict_excess_changes(&mut self) {
        let mut counts = BTreeMap::<PrincipalId, usize>::new();
        let mut evicted_keys = Vec::new();
        for (key, signed) in self.changes.iter().rev() {
            let count = counts.entry(signed.change.planner).or_default();
            *count += 1;
            evicted_keys.extend((*count > self.get_share()).then_some(*key));
        }
        for key in evicted_keys {
            self.changes.remove(&key);
            self.revision += 1;
        }
    }
}
