//! Governance operations: m-of-n signed changes to the registry.

mod invariants;

use crate::{codec::Statement, derive::*, governance_queue::ActionFilter, *};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", deny_unknown_fields)]
pub enum GovernanceAction {
    /// Adds a principal, or replaces its key and roles.
    SetPrincipal {
        id: PrincipalId,
        principal: Principal,
    },
    RevokePrincipal {
        id: PrincipalId,
    },
    /// Adds a satellite, or replaces its keys. From format 4 on, they vote only after their admission.
    SetSatellite {
        id: NodeId,
        keys: NodeKeys,
    },
    RetireSatellite {
        id: NodeId,
    },
    SetGateway {
        center: NodeId,
        keys: NodeKeys,
    },
    AddCenter {
        center: NodeId,
        gateway: NodeKeys,
        validators: ValidatorSet,
    },
    /// Opens the center's next epoch at once. The previous one stays open for its closing entry.
    ReplaceValidators {
        center: NodeId,
        validators: ValidatorSet,
    },
    /// Closes an epoch at its last anchor, for validators that are dead or compromised. Later entries are orphaned.
    CloseEpoch {
        log: LogId,
    },
    SetHazardTable {
        table: HazardTable,
    },
    SetContactPlan {
        plan: BlobId,
        proposers: Vec<NodeId>,
    },
    SetGovernanceKeys {
        keys: GovernanceKeys,
    },
    SetParameters {
        parameters: Parameters,
    },
    SetRecoveryRules {
        rules: Vec<RoutineRule>,
    },
    /// Makes the operation a queued one: it applies after any number of others. It changes nothing itself.
    Queue {
        drafted_unix_ms: u64,
    },
    /// Removes the principal that has `key`, if any. No operation drafted before this one is in effect can register it.
    RevokeKey {
        key: Ed25519PublicKey,
    },
    /// Satellites act on it while it is pending. In a block it is only recorded.
    ReadmitSatellites(Readmission),
    /// The operation needs the threshold of each of `key_sets`, and is valid while any of them governs. It thus
    /// survives a pending `SetGovernanceKeys`, and nobody can remove the signatures of one set.
    RequireSigners {
        key_sets: Vec<GovernanceKeys>,
    },
    SetDictionary {
        dictionary: BlobId,
    },
    /// Only release 10e8ad4 drafts it. It starts a committee epoch with a fast quorum.
    EnableFastPath {
        quorum: FastQuorum,
    },
    /// Only release 10e8ad4 drafts it and acts on it. In a block it is only recorded.
    ReleaseFastLock {
        block: BlockId,
    },
    /// Starts a committee epoch with [`FinalityMode::Witness`]. Release 10e8ad4 cannot decode it.
    EnableWitnessVotes {},
    /// The satellites that the same operation readmits lock on these anchors. In a block it is only recorded.
    AdoptLocks {
        anchors: Vec<AnchorCertificate>,
    },
    /// Raises the fleet's format, for good. A node whose software lacks that format cannot follow the root afterwards.
    EnableFormat {
        format: FleetFormat,
    },
    /// Selects [`FinalityMode::Endorsed`], in which `threshold` of `centers` endorse a checkpoint.
    SetEndorsers {
        centers: Vec<NodeId>,
        threshold: u8,
    },
    /// Starts a committee epoch with [`FinalityMode::TwoPhase`]. It needs format 4.
    DisableWitnessVotes {},
    /// The locks that the same operation adopts cover every root-final checkpoint of these disputed logs, so the readmitted
    /// satellites need no unknown lock on them. In a block it is only recorded. It needs format 4.
    ConfirmLocks {
        logs: Vec<LogId>,
    },
    /// Replaces the limits of the principal with that number, which may be registered later. It needs format 4.
    SetPrincipalLimits {
        id: PrincipalId,
        limits: PrincipalLimits,
    },
    /// The operation stays pending until this voter has signed with the key that the operation gives it. It needs format 4.
    RequireProvenKey {
        id: NodeId,
    },
}

/// Actions that take effect together or not at all, with the exceptions that [`OperationResult`] names.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GovernanceOperation {
    /// The [`Registry::governance_sequence`] at drafting. Unless the operation is queued, it applies only at that value.
    pub sequence: u64,
    pub actions: Vec<GovernanceAction>,
}

impl Statement for GovernanceOperation {
    const DOMAIN: &'static str = "orbital/1/governance";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedGovernance {
    pub operation: GovernanceOperation,
    /// In strictly ascending order of key.
    pub signatures: Vec<(Ed25519PublicKey, Ed25519Signature)>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GovernanceError {
    #[error("operation has sequence {sequence}, expected {expected_sequence}")]
    WrongSequence { sequence: u64, expected_sequence: u64 },
    #[error("the root has already taken this operation, at height {height}")]
    Repeated { height: u64 },
    #[error("the root has taken {MAX_OPERATION_RECORD_COUNT} operations since this one was drafted; draft it again")]
    Expired,
    #[error("{0} operations are already pending")]
    QueueFull(usize),
    #[error("operation has {0} bytes; the limit is {MAX_ENTRY_BYTES}")]
    TooLarge(usize),
    #[error("{0} does not exist")]
    NotFound(String),
    #[error(
        "{voter_count} voters would remain, and {byzantine_count} may be Byzantine; retire them once the new satellites vote"
    )]
    TooFewVoters { voter_count: usize, byzantine_count: usize },
    #[error("center {0} already exists")]
    CenterExists(NodeId),
    #[error("operation opens more than one epoch of center {0}")]
    RepeatedEpochChange(NodeId),
    #[error("the fast quorum is already `{0}`, and can only change once, from `off`")]
    FastQuorumFixed(FastQuorum),
    #[error(
        "no center would have an open epoch, so no further operation could be logged; the operation also needs \
         `replace-validators` for one center"
    )]
    NoOpenEpoch,
    #[error(
        "a revocation must not wait for the satellites to confirm the retirement or the new key of a voter; draft it \
         into a file of its own"
    )]
    WaitingRevocation,
    #[error("center {0} is retired, or its retirement is pending; draft the operation again, without that center")]
    RetiredCenter(NodeId),
    #[error(
        "satellite {0} is retired, or its retirement is pending, and can return only with its last key; a replacement \
         needs a new number, or it would run the commands of the retired one"
    )]
    RetiredSatellite(NodeId),
    #[error(
        "the root cannot wait for satellite {0} to prove its new key in an operation that leaves format 3 or readmits \
         satellites; draft the key into a file of its own, once that operation is in effect"
    )]
    SkippedKeyProof(NodeId),
    #[error("witness votes are already enabled")]
    WitnessVotesEnabled,
    #[error("the fast path needs the parameters has_wan, has_sequencer and lock_rule `unlock`")]
    FastPathUnsupported,
    #[error("a fleet with fast quorum `{0}` has no emergency release")]
    EmergencyReleaseUnsupported(FastQuorum),
    #[error(transparent)]
    Endorsers(#[from] EndorsersError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Registry(#[from] RegistryError),
}

impl SignedGovernance {
    pub fn create_unsigned(operation: GovernanceOperation) -> Self {
        Self { operation, signatures: Vec::new() }
    }

    pub fn add_signature(&mut self, context: &CryptoContext, signer: &dyn Signer) {
        self.insert_signature(signer.get_ed25519_key(), context.sign_ed25519(signer, &self.operation));
    }

    /// Like [`Self::add_signature`], with a `signature` on the operation that was made elsewhere.
    pub fn insert_signature(&mut self, key: Ed25519PublicKey, signature: Ed25519Signature) {
        self.signatures.retain(|signature| signature.0 != key);
        self.signatures.push((key, signature));
        self.signatures.sort_unstable();
    }

    /// Checks the size and the signatures, but not the sequence number or the actions.
    pub fn verify(&self, context: &CryptoContext, keys: &GovernanceKeys) -> Result<(), GovernanceError> {
        let size = codec::get_encoded_size(self);
        if size >= MAX_ENTRY_BYTES {
            return Err(GovernanceError::TooLarge(size));
        }
        let key_sets = self.operation.get_required_signers(keys);
        if !key_sets.contains(keys)
            || !self.signatures.is_sorted_by(|left, right| left.0 < right.0)
            || !self.signatures.iter().all(|(key, _)| key_sets.iter().any(|set| set.keys.contains(key)))
        {
            return Err(CertificateError::InvalidSigner.into());
        }
        // Anyone can name further sets, so they cost no verification until `keys` have signed.
        let message = context.compute_message(&self.operation);
        for set in [keys].into_iter().chain(key_sets.iter().filter(|set| *set != keys)) {
            let signatures = self.signatures.iter().filter(|(key, _)| set.keys.contains(key));
            let claims: Vec<_> =
                signatures.map(|&(key, signature)| SignatureClaim { key, message, signature }).collect();
            let signer_count = claims.len();
            let quorum_size = set.threshold.into();
            if signer_count < quorum_size {
                return Err(CertificateError::InsufficientSigners { signer_count, quorum_size }.into());
            }
            if !context.scheme.verify_ed25519(&claims) {
                return Err(CertificateError::InvalidSignature.into());
            }
        }
        Ok(())
    }
}

impl GovernanceOperation {
    /// Returns the key sets that must sign: those of its `RequireSigners` action, or else `current_keys`.
    pub fn get_required_signers<'a>(&'a self, current_keys: &'a GovernanceKeys) -> &'a [GovernanceKeys] {
        let key_sets = self.actions.iter().find_map(|action| match action {
            GovernanceAction::RequireSigners { key_sets } => Some(&key_sets[..]),
            _ => None,
        });
        key_sets.unwrap_or(std::slice::from_ref(current_keys))
    }

    /// Returns the state after this operation, or the reason why the root would refuse it. Ignores signatures.
    pub fn compute_next_state(
        &self,
        scheme: &dyn SignatureScheme,
        state: &RootState,
    ) -> Result<RootState, GovernanceError> {
        self.check_revocations_do_not_wait(&state.registry)?;
        self.apply_actions(scheme, state, ActionFilter::All, state.get_height())
    }
}

impl RootState {
    pub fn has_open_epoch(&self, center: NodeId) -> bool {
        let log = self.registry.get_current_log(center);
        log.and_then(|log| self.chain.logs.get(&log)).is_some_and(|log| log.status == EpochStatus::Open)
    }

    pub fn count_open_centers(&self) -> usize {
        self.registry.list_active_centers().filter(|center| self.has_open_epoch(*center)).count()
    }

    /// Checks that the operation that leads from `previous` to this state leaves a log to take the next one.
    pub fn check_open_epoch_remains(&self, previous: &Self) -> Result<(), GovernanceError> {
        if self.count_open_centers() == 0 && previous.count_open_centers() > 0 {
            return Err(GovernanceError::NoOpenEpoch);
        }
        Ok(())
    }
}

/// A state in the middle of an operation.
pub(crate) struct Draft {
    pub registry: Registry,
    pub committee: Committee,
    chain: ChainState,
}

impl Draft {
    pub fn new(state: &RootState) -> Self {
        let committee = Committee::clone(&state.registry.committee);
        Self { registry: (*state.registry).clone(), committee, chain: state.chain.clone() }
    }

    /// Validates the result. `state` is the one before the operation.
    pub fn finish_operation(
        self,
        scheme: &dyn SignatureScheme,
        state: &RootState,
    ) -> Result<RootState, GovernanceError> {
        let Self { mut registry, mut committee, chain } = self;
        // `Registry::validate` checks only the newest validator set of each center.
        for (id, center) in &registry.centers {
            if center.epochs.len() > state.registry.centers.get(id).map_or(0, |center| center.epochs.len()) + 1 {
                return Err(GovernanceError::RepeatedEpochChange(*id));
            }
        }
        committee.set_byzantine_count(registry.committee.get_byzantine_count());
        let byzantine_count = committee.get_byzantine_count();
        if committee.excess_fault_count > 0 && byzantine_count >= committee.members.len() {
            return Err(GovernanceError::TooFewVoters { voter_count: committee.members.len(), byzantine_count });
        }
        if committee != *registry.committee {
            registry.committee = Hashed::new(Committee { epoch: committee.epoch + 1, ..committee });
        }
        if state.registry.get_format() >= FleetFormat::V4 {
            registry.keep_last_principals(&state.registry.principals);
        }
        registry.governance_sequence += 1;
        registry.validate(scheme, Some(&state.registry))?;
        Ok(RootState { registry: Hashed::new(registry), chain })
    }

    pub fn apply_action(&mut self, action: GovernanceAction) -> Result<(), GovernanceError> {
        match action {
            GovernanceAction::SetPrincipal { id, principal } => {
                self.registry.principals.insert(id, principal);
            }
            GovernanceAction::RevokePrincipal { id } => {
                self.registry
                    .principals
                    .remove(&id)
                    .ok_or_else(|| GovernanceError::NotFound(format!("principal {id}")))?;
            }
            GovernanceAction::SetPrincipalLimits { id, limits } => self.registry.set_principal_limits(id, limits)?,
            GovernanceAction::SetSatellite { id, keys } => {
                if self.committee.get_satellite_keys(id).is_none() {
                    self.registry.proposers.push(id);
                }
                self.registry.extensions.retired_satellites.retain(|other, key| (*other, *key) != (id, keys.ed25519));
                self.committee.register_satellite(Satellite { id, keys }, self.registry.get_format());
            }
            GovernanceAction::RetireSatellite { id } => {
                let Some(keys) = self.committee.get_satellite_keys(id) else {
                    return Err(GovernanceError::NotFound(format!("satellite {id}")));
                };
                if self.registry.get_format() >= FleetFormat::V5 {
                    self.registry.extensions.retired_satellites.entry(id).or_insert(keys.ed25519);
                }
                self.committee.remove_satellite(id);
                self.registry.proposers.retain(|&proposer| proposer != id);
            }
            GovernanceAction::SetGateway { center, keys } => self.get_center(center)?.gateway = keys,
            GovernanceAction::AddCenter { center, gateway, validators } => {
                if self.registry.centers.insert(center, Center { gateway, epochs: Vec::new() }).is_some() {
                    return Err(GovernanceError::CenterExists(center));
                }
                self.open_epoch(center, validators)?;
            }
            GovernanceAction::ReplaceValidators { center, validators } => self.open_epoch(center, validators)?,
            GovernanceAction::CloseEpoch { log } => {
                let state = self.chain.logs.get_mut(&log).ok_or_else(|| GovernanceError::NotFound(log.to_string()))?;
                if state.status.is_active() {
                    state.status = EpochStatus::Closed;
                }
            }
            GovernanceAction::SetHazardTable { table } => self.registry.hazard_table = table,
            GovernanceAction::SetContactPlan { plan, proposers } => {
                self.registry.contact_plan = plan;
                self.registry.proposers = proposers;
            }
            GovernanceAction::SetGovernanceKeys { keys } => self.registry.governance_keys = keys,
            GovernanceAction::SetParameters { parameters } => self.registry.parameters = parameters,
            GovernanceAction::SetRecoveryRules { rules } => self.registry.extensions.recovery_rules = rules,
            GovernanceAction::SetDictionary { dictionary } => self.registry.extensions.set_dictionary(dictionary),
            GovernanceAction::RevokeKey { key } => self.registry.principals.retain(|_, principal| principal.key != key),
            GovernanceAction::EnableFastPath { quorum } => self.enable_fast_path(quorum)?,
            GovernanceAction::ReleaseFastLock { .. } if !self.registry.committee.allows_emergency_release() => {
                return Err(GovernanceError::EmergencyReleaseUnsupported(
                    self.registry.committee.finality.get_fast_quorum(),
                ));
            }
            GovernanceAction::EnableWitnessVotes {} => self.set_finality(FinalityMode::Witness)?,
            GovernanceAction::EnableFormat { format } => self.registry.raise_format(format)?,
            GovernanceAction::SetEndorsers { centers, threshold } => {
                let epoch = self.registry.get_next_endorsers_epoch();
                let endorsers = Endorsers::new(&self.registry, epoch, &centers, threshold)?;
                self.registry.extensions.endorser_sets.push(endorsers);
                self.committee.finality = FinalityMode::Endorsed;
            }
            GovernanceAction::DisableWitnessVotes {} => {
                self.registry.get_format().require_format(FleetFormat::V4, "disabling witness votes")?;
                self.committee.finality = FinalityMode::TwoPhase;
            }
            GovernanceAction::ConfirmLocks { .. } => {
                self.registry.get_format().require_format(FleetFormat::V4, "confirming adopted locks")?;
            }
            GovernanceAction::RequireProvenKey { .. } => {
                self.registry.get_format().require_format(FleetFormat::V4, "requiring a proven key")?;
            }
            GovernanceAction::Queue { .. }
            | GovernanceAction::AdoptLocks { .. }
            | GovernanceAction::ReleaseFastLock { .. }
            | GovernanceAction::ReadmitSatellites(_)
            | GovernanceAction::RequireSigners { .. } => {}
        }
        Ok(())
    }

    fn enable_fast_path(&mut self, quorum: FastQuorum) -> Result<(), GovernanceError> {
        if self.committee.finality.get_fast_quorum() != FastQuorum::Off || quorum == FastQuorum::Off {
            return Err(GovernanceError::FastQuorumFixed(self.committee.finality.get_fast_quorum()));
        }
        if !self.registry.parameters.supports_fast_path() {
            return Err(GovernanceError::FastPathUnsupported);
        }
        self.set_finality(quorum.into())
    }

    fn set_finality(&mut self, finality: FinalityMode) -> Result<(), GovernanceError> {
        if self.committee.has_witness_votes() {
            return Err(GovernanceError::WitnessVotesEnabled);
        }
        self.committee.finality = finality;
        Ok(())
    }

    fn get_center(&mut self, center: NodeId) -> Result<&mut Center, GovernanceError> {
        self.registry.centers.get_mut(&center).ok_or_else(|| GovernanceError::NotFound(format!("center {center}")))
    }

    fn open_epoch(&mut self, center: NodeId, validators: ValidatorSet) -> Result<(), GovernanceError> {
        let previous_log = self.registry.get_current_log(center);
        if let Some(previous) = previous_log.and_then(|log| self.chain.logs.get_mut(&log))
            && previous.status == EpochStatus::Open
        {
            previous.status = EpochStatus::Closing;
        }
        self.get_center(center)?.epochs.push(Hashed::new(validators));
        let epoch = previous_log.map_or(0, |log| log.epoch + 1);
        self.chain.logs.insert(LogId { center, epoch }, LogState::default());
        Ok(())
    }
}
