//! Derives a whole fleet's keys and genesis from one seed, for fleets that one person operates.

use crate::{codec::hash_value, derive::*, *};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

/// The only APID that [`FleetSpec::new`] classifies as routine.
pub const HOUSEKEEPING_APID: u16 = 0x010;
pub const BURN_APID: u16 = 0x100;
pub const KEY_ROTATION_APID: u16 = 0x101;

/// Whose key to derive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub enum KeyOwner {
    Satellite(NodeId),
    Gateway(NodeId),
    Validator(LogId, ValidatorId),
    Principal(PrincipalId),
    /// By index, from 0.
    Governance(u8),
}

#[derive(Debug, Clone)]
pub struct FleetSpec {
    pub satellite_count: u16,
    pub center_count: u16,
    pub validator_count: u8,
    /// Names and roles of the principals 1, 2 and so on.
    pub principals: Vec<(String, Vec<Role>)>,
    pub principal_limits: BTreeMap<PrincipalId, PrincipalLimits>,
    pub governance_key_count: u8,
    pub governance_threshold: u8,
    pub hazard_table: HazardTable,
    pub dictionary: Option<BlobId>,
    pub contact_plan: BlobId,
    pub proposers: Vec<NodeId>,
    pub parameters: Parameters,
    pub finality: FinalityMode,
    /// How many endorsers must sign. `None` means all. One less hides the outage of a center, but fewer hacked centers
    /// can then leave a fork contested, so choose it only if outages are long and common (`journal/endorsing-centers.md`).
    pub endorsement_threshold: Option<u8>,
    pub format: FleetFormat,
    pub mission_start_unix_ms: u64,
}

impl FleetSpec {
    pub const FIRST_OPERATOR: PrincipalId = PrincipalId(1);
    pub const SECOND_OPERATOR: PrincipalId = PrincipalId(2);
    pub const AUDITOR: PrincipalId = PrincipalId(3);

    /// Returns a fleet with 7 validators per center, two operators who can approve each other's commands, an auditor,
    /// a relay for submissions that others signed, 2-of-3 governance, an empty contact plan and the satellites as proposers.
    pub fn new(satellite_count: u16, center_count: u16) -> Self {
        let operator_roles = vec![Role::Operator, Role::Approver];
        Self {
            satellite_count,
            center_count,
            validator_count: 7,
            principals: vec![
                ("operator-1".into(), operator_roles.clone()),
                ("operator-2".into(), operator_roles),
                ("auditor".into(), vec![Role::Auditor]),
                ("relay".into(), vec![Role::Relay]),
            ],
            principal_limits: BTreeMap::new(),
            governance_key_count: 3,
            governance_threshold: 2,
            hazard_table: HazardTable {
                routine: vec![RoutineRule { apid: HOUSEKEEPING_APID, offset: 0, pattern: Vec::new() }],
            },
            dictionary: None,
            contact_plan: BlobId { digest: Hash::compute(&[]), size: 0 },
            proposers: (1..=satellite_count).map(NodeId).collect(),
            parameters: Parameters::default(),
            finality: FinalityMode::default(),
            endorsement_threshold: None,
            format: FleetFormat::NEWEST,
            mission_start_unix_ms: 0,
        }
    }

    pub fn with_witness_votes(self) -> Self {
        Self { finality: FinalityMode::Witness, ..self }
    }

    /// Returns whether the fleet has what [`FinalityMode::Endorsed`] needs: a WAN, two centers and format 4.
    pub fn can_endorse(&self) -> bool {
        self.parameters.has_wan
            && usize::from(self.center_count) >= MIN_ENDORSER_COUNT
            && self.format >= FleetFormat::V4
    }

    /// Returns `finality`, or two phases if the fleet cannot endorse.
    pub fn get_finality(&self) -> FinalityMode {
        if self.finality == FinalityMode::Endorsed && !self.can_endorse() {
            FinalityMode::TwoPhase
        } else {
            self.finality
        }
    }

    /// Returns the genesis with the public keys that `get_keys` supplies. It is not validated; see
    /// [`Genesis::validate`].
    pub fn build_genesis<E>(&self, get_keys: impl Fn(KeyOwner) -> Result<NodeKeys, E>) -> Result<Genesis, E> {
        self.build_genesis_with_client_keys(&get_keys, |owner| Ok(get_keys(owner)?.ed25519))
    }

    /// Like [`Self::build_genesis`], and `get_client_key` supplies the keys of principals and governors.
    pub fn build_genesis_with_client_keys<E>(
        &self,
        get_keys: impl Fn(KeyOwner) -> Result<NodeKeys, E>,
        get_client_key: impl Fn(KeyOwner) -> Result<Ed25519PublicKey, E>,
    ) -> Result<Genesis, E> {
        let create_member = |id| Ok(Satellite { id, keys: get_keys(KeyOwner::Satellite(id))? });
        let members = (1..=self.satellite_count).map(NodeId).map(create_member).collect::<Result<_, E>>()?;
        let mut centers = BTreeMap::new();
        for center in (NodeId::FIRST_CENTER.0..=u16::MAX).take(self.center_count.into()).map(NodeId) {
            let owners = (1..=self.validator_count)
                .map(|number| KeyOwner::Validator(LogId { center, epoch: 0 }, ValidatorId(number)));
            let validators = ValidatorSet { members: owners.map(&get_keys).collect::<Result<_, E>>()? };
            centers.insert(
                center,
                Center { gateway: get_keys(KeyOwner::Gateway(center))?, epochs: vec![Hashed::new(validators)] },
            );
        }
        let mut principals = BTreeMap::new();
        for (id, (name, roles)) in (1..).map(PrincipalId).zip(self.principals.clone()) {
            principals.insert(id, Principal { name, key: get_client_key(KeyOwner::Principal(id))?, roles });
        }
        let governance_keys = (0..self.governance_key_count).map(|index| get_client_key(KeyOwner::Governance(index)));
        let mut registry = Registry {
            extensions: RegistryExtensions {
                dictionaries: Vec::from_iter(self.dictionary),
                format: self.format,
                principal_limits: self.principal_limits.clone(),
                ..Default::default()
            },
            committee: Hashed::new(Committee::new(0, self.get_finality(), members)),
            centers,
            principals,
            hazard_table: self.hazard_table.clone(),
            contact_plan: self.contact_plan,
            proposers: self.proposers.clone(),
            governance_keys: GovernanceKeys {
                threshold: self.governance_threshold,
                keys: governance_keys.collect::<Result<_, E>>()?,
            },
            governance_sequence: 0,
            parameters: self.parameters.clone(),
        };
        if registry.committee.has_endorsers() {
            let mut endorsers = Endorsers::select_for_genesis(&registry);
            endorsers.threshold = self.endorsement_threshold.unwrap_or(endorsers.threshold);
            registry.extensions.endorser_sets.push(endorsers);
        }
        Ok(Genesis {
            format_version: GENESIS_FORMAT_VERSION,
            mission_start_unix_ms: self.mission_start_unix_ms,
            registry: Hashed::new(registry),
        })
    }

    pub fn add_principal(&mut self, name: String, roles: Vec<Role>) -> PrincipalId {
        self.principals.push((name, roles));
        PrincipalId(self.principals.len().try_into().expect("principal_count fits in u32"))
    }
}

/// Creates the keys of a signature scheme from a seed.
pub type SignerFactory = fn([u8; 32]) -> Arc<dyn Signer>;

pub fn create_standard_signer(seed: [u8; 32]) -> Arc<dyn Signer> {
    Arc::new(SecretKeys::from_seed(seed))
}

/// Derives every secret key from one seed.
#[derive(Clone, Copy)]
pub struct Fleet {
    seed: [u8; 32],
    signer_factory: SignerFactory,
}

impl Fleet {
    pub fn new(seed: [u8; 32], signer_factory: SignerFactory) -> Self {
        Self { seed, signer_factory }
    }

    pub fn derive_seed(&self, owner: KeyOwner) -> [u8; 32] {
        hash_value("orbital/1/fleet-key", &(self.seed, owner)).0
    }

    pub fn create_signer(&self, owner: KeyOwner) -> Arc<dyn Signer> {
        (self.signer_factory)(self.derive_seed(owner))
    }

    pub fn create_validator_set(&self, log: LogId, validator_count: u8) -> ValidatorSet {
        let create_keys = |number| self.create_signer(KeyOwner::Validator(log, ValidatorId(number))).get_node_keys();
        ValidatorSet { members: (1..=validator_count).map(create_keys).collect() }
    }

    /// The result is not validated; see [`Genesis::validate`].
    pub fn create_genesis(&self, spec: &FleetSpec) -> Genesis {
        let Ok(genesis) = spec.build_genesis(|owner| Ok::<_, Infallible>(self.create_signer(owner).get_node_keys()));
        genesis
    }
}
