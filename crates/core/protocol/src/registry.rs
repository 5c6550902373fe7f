//! The registry: every key and table that only governance changes.

use crate::{codec::Statement, derive::*, *};
use std::collections::{BTreeMap, HashSet};

pub const MAX_VALIDATOR_COUNT: usize = 16;
/// At one time. From format 4 on, retired centers do not count.
pub const MAX_CENTER_COUNT: usize = 64;
/// Of voters, and of candidates, at one time.
pub const MAX_SATELLITE_COUNT: usize = 1000;
pub const MAX_PRINCIPAL_COUNT: usize = 65_536;
pub const MAX_NAME_BYTES: usize = 64;

/// The validators of one log, in order of [`ValidatorId`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ValidatorSet {
    pub members: Vec<NodeKeys>,
}

impl Statement for ValidatorSet {
    const DOMAIN: &'static str = "orbital/1/validator-set";
}

impl ValidatorSet {
    pub fn get_quorum_size(&self) -> usize {
        compute_quorum_size(self.members.len())
    }

    pub fn get_keys(&self, validator: ValidatorId) -> Option<&NodeKeys> {
        self.members.get(validator.get_index())
    }

    pub fn find_validator(&self, key: &Ed25519PublicKey) -> Option<ValidatorId> {
        self.members.iter().position(|keys| keys.ed25519 == *key).map(ValidatorId::from_index)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Center {
    pub gateway: NodeKeys,
    /// The validator set of each epoch, from epoch 0.
    pub epochs: Vec<Hashed<ValidatorSet>>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Logs telemetry digests and records.
    Submitter,
    /// Issues and cancels commands.
    Operator,
    /// Gives the second signature of a hazardous command.
    Approver,
    /// Only reads.
    Auditor,
    /// Logs deliveries and outcomes. Gateways have it implicitly.
    Gateway,
    /// Passes on submissions that others have signed, as the HTTP server does. It authors nothing.
    Relay,
    /// Changes the contact plan.
    Planner,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Principal {
    pub name: String,
    pub key: Ed25519PublicKey,
    pub roles: Vec<Role>,
}

/// The offline keys of which `threshold` must sign a governance operation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GovernanceKeys {
    pub threshold: u8,
    pub keys: Vec<Ed25519PublicKey>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registry {
    pub committee: Hashed<Committee>,
    pub centers: BTreeMap<NodeId, Center>,
    pub principals: BTreeMap<PrincipalId, Principal>,
    pub hazard_table: HazardTable,
    /// The canonical encoding of the contact plan.
    pub contact_plan: BlobId,
    /// The single proposers of the root chain, best first. Affects liveness only.
    pub proposers: Vec<NodeId>,
    pub governance_keys: GovernanceKeys,
    /// Increases by 1 with each governance operation that the root takes.
    pub governance_sequence: u64,
    pub parameters: Parameters,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    pub extensions: RegistryExtensions,
}

impl Statement for Registry {
    const DOMAIN: &'static str = "orbital/1/registry";
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RegistryError {
    #[error("{name} is {count}, expected {minimum}..={maximum}")]
    InvalidCount { name: String, count: usize, minimum: usize, maximum: usize },
    #[error("{0} has an identifier that is out of range, repeated or out of order")]
    InvalidIdentifier(String),
    #[error("{0} has a malformed key or an invalid proof of possession")]
    InvalidKey(String),
    #[error("{0} shares a key with another member of the fleet")]
    DuplicateKey(String),
    #[error("parameter {0} must be positive")]
    ZeroParameter(&'static str),
}

impl Registry {
    pub fn get_validators(&self, log: LogId) -> Option<&Hashed<ValidatorSet>> {
        self.centers.get(&log.center)?.epochs.get(usize::try_from(log.epoch).ok()?)
    }

    /// Returns the newest log of `center`.
    pub fn get_current_log(&self, center: NodeId) -> Option<LogId> {
        let epoch = self.centers.get(&center)?.epochs.len().checked_sub(1)?.try_into().ok()?;
        Some(LogId { center, epoch })
    }

    /// Returns the keys of a satellite or of a center's gateway. For a member they are its voting keys.
    pub fn get_node_keys(&self, node: NodeId) -> Option<&NodeKeys> {
        (self.committee.get_keys(node).or_else(|| self.committee.get_candidate_keys(node)))
            .or_else(|| Some(&self.centers.get(&node)?.gateway))
    }

    /// Returns the key and roles of an author of submissions.
    pub fn get_client(&self, client: PrincipalId) -> Option<(&Ed25519PublicKey, &[Role])> {
        match client.get_gateway() {
            Some(center) => Some((&self.centers.get(&center)?.gateway.ed25519, &[Role::Gateway])),
            None => self.principals.get(&client).map(|principal| (&principal.key, &principal.roles[..])),
        }
    }

    /// Checks limits, identifiers and keys. Keys that `previous` holds are not verified again.
    pub fn validate(&self, scheme: &dyn SignatureScheme, previous: Option<&Self>) -> Result<(), RegistryError> {
        self.check_structure()?;
        let mut seen_ed25519_keys = HashSet::new();
        let mut seen_bls_keys = HashSet::new();
        let verified_nodes: Vec<_> =
            previous.iter().flat_map(|registry| registry.list_nodes()).map(|node| node.1).collect();
        for (owner, keys) in self.list_nodes() {
            if !verified_nodes.contains(&keys) && !scheme.verify_node_keys(keys) {
                return Err(RegistryError::InvalidKey(owner));
            }
            if !seen_ed25519_keys.insert(keys.ed25519) || !seen_bls_keys.insert(keys.bls) {
                return Err(RegistryError::DuplicateKey(owner));
            }
        }
        let verified_keys: HashSet<_> =
            previous.iter().flat_map(|registry| registry.list_client_keys()).map(|client| client.1).collect();
        for (owner, key) in self.list_client_keys() {
            if !verified_keys.contains(key) && !scheme.verify_ed25519_key(key) {
                return Err(RegistryError::InvalidKey(owner));
            }
            if !seen_ed25519_keys.insert(*key) {
                return Err(RegistryError::DuplicateKey(owner));
            }
        }
        Ok(())
    }

    fn check_structure(&self) -> Result<(), RegistryError> {
        let Committee { members, candidates, .. } = &*self.committee;
        check_count("voting satellite_count", members.len(), 1, MAX_SATELLITE_COUNT)?;
        check_count("candidate satellite_count", candidates.len(), 0, MAX_SATELLITE_COUNT)?;
        let has_format_4 = self.get_format() >= FleetFormat::V4;
        let center_count = if has_format_4 { self.list_active_centers().count() } else { self.centers.len() };
        check_count("center_count", center_count, 1, MAX_CENTER_COUNT)?;
        check_count("principal_count", self.principals.len(), 0, MAX_PRINCIPAL_COUNT)?;
        check_count("limited principal_count", self.extensions.principal_limits.len(), 0, MAX_PRINCIPAL_COUNT)?;
        check_count("proposer_count", self.proposers.len(), 1, usize::from(u16::MAX))?;
        check_count("governance key_count", self.governance_keys.keys.len(), 1, u8::MAX.into())?;
        check_count("governance threshold", self.governance_keys.threshold.into(), 1, self.governance_keys.keys.len())?;
        if ![members, candidates].iter().all(|satellites| satellites.is_sorted_by(|left, right| left.id < right.id))
            || !members.iter().chain(candidates).all(|satellite| satellite.id.is_satellite())
        {
            return Err(RegistryError::InvalidIdentifier("a satellite".into()));
        }
        if let Some(satellite) = members.iter().find(|satellite| satellite.id.is_extended_satellite() && !has_format_4)
        {
            return Err(RegistryError::InvalidIdentifier(format!("before format 4, satellite {}", satellite.id)));
        }
        for (id, center) in &self.centers {
            if !id.is_center() {
                return Err(RegistryError::InvalidIdentifier(format!("center {id}")));
            }
            let validator_count = center.epochs.last().map_or(0, |validators| validators.members.len());
            check_count(&format!("validator_count of center {id}"), validator_count, 4, MAX_VALIDATOR_COUNT)?;
        }
        for (id, principal) in &self.principals {
            if *id >= PrincipalId::FIRST_RESERVED {
                return Err(RegistryError::InvalidIdentifier(format!("principal {id}")));
            }
            check_count(&format!("name length of principal {id}"), principal.name.len(), 1, MAX_NAME_BYTES)?;
        }
        let mut seen_proposers = HashSet::new();
        if let Some(node) =
            self.proposers.iter().find(|&&node| self.get_node_keys(node).is_none() || !seen_proposers.insert(node))
        {
            return Err(RegistryError::InvalidIdentifier(format!("proposer {node}")));
        }
        self.parameters.find_zero_parameter().map_or(Ok(()), |name| Err(RegistryError::ZeroParameter(name)))
    }

    /// Lists satellites, gateways and current validators, each with a description.
    pub(crate) fn list_nodes(&self) -> Vec<(String, &NodeKeys)> {
        let satellites = self.committee.members.iter().chain(&self.committee.candidates);
        let mut nodes = Vec::from_iter(satellites.map(|Satellite { id, keys }| (format!("satellite {id}"), keys)));
        for (id, center) in &self.centers {
            nodes.push((format!("gateway {id}"), &center.gateway));
            let validators = center.epochs.last().into_iter().flat_map(|validators| &validators.members);
            nodes
                .extend(validators.zip(1..).map(|(keys, number)| (format!("validator {number} of center {id}"), keys)));
        }
        nodes
    }

    pub(crate) fn list_client_keys(&self) -> impl Iterator<Item = (String, &Ed25519PublicKey)> {
        let principals = self.principals.iter().map(|(id, principal)| (format!("principal {id}"), &principal.key));
        principals.chain(
            self.governance_keys.keys.iter().enumerate().map(|(index, key)| (format!("governance key {index}"), key)),
        )
    }
}

fn check_count(name: &str, count: usize, minimum: usize, maximum: usize) -> Result<(), RegistryError> {
    if (minimum..=maximum).contains(&count) {
        return Ok(());
    }
    Err(RegistryError::InvalidCount { name: name.into(), count, minimum, maximum })
}
