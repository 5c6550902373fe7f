//! Commands, their authorization, their proofs and their outcomes.

use crate::{codec::Statement, derive::*, *};
use borsh::io;
use orbital_merkle::MerkleError;
use std::sync::Arc;

pub const MAX_COMMAND_PACKET_BYTES: usize = 4096;
pub const MAX_COMMAND_SIGNATURE_COUNT: usize = 4;

/// The largest contact plan or dictionary, and before format 4 the largest software image.
pub const MAX_BLOB_BYTES: u32 = 8 << 20;
/// The largest software image from format 4 on. At 16 kbps it needs about 80 passes of 8 minutes.
pub const MAX_IMAGE_BYTES: u32 = 64 << 20;

/// Names a software image or a contact plan, which travels apart from whatever refers to it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlobId {
    /// The SHA-256 digest of the bytes.
    pub digest: Hash,
    pub size: u32,
}

impl BlobId {
    /// Returns `None` from 4 GiB on.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self { digest: Hash::compute(bytes), size: bytes.len().try_into().ok()? })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCommand {
    pub order: CommandOrder,
    pub signatures: Vec<(PrincipalId, Ed25519Signature)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequence: Option<SequenceProof>,
}

/// Set in the encoded number of signatures if a [`SequenceProof`] follows them.
const SEQUENCE_FLAG: u32 = 1 << 31;

impl BorshSerialize for SignedCommand {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = if self.sequence.is_some() { SEQUENCE_FLAG } else { 0 };
        borsh::to_writer(&mut *writer, &(&self.order, self.signatures.len() as u32 | flag))?;
        self.signatures.iter().try_for_each(|signature| borsh::to_writer(&mut *writer, signature))?;
        self.sequence.iter().try_for_each(|proof| borsh::to_writer(&mut *writer, proof))
    }
}

impl BorshDeserialize for SignedCommand {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (order, flagged_count): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        let signatures = (0..flagged_count & !SEQUENCE_FLAG).map(|_| BorshDeserialize::deserialize_reader(reader));
        let mut signatures: Vec<_> = signatures.collect::<io::Result<_>>()?;
        signatures.shrink_to_fit();
        let sequence =
            (flagged_count >= SEQUENCE_FLAG).then(|| SequenceProof::deserialize_reader(reader)).transpose()?;
        Ok(Self { order, signatures, sequence })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("satellite {0} is not in the fleet")]
    UnknownSatellite(NodeId),
    #[error("center {0} is not in the fleet")]
    UnknownCenter(NodeId),
    #[error("packet has {0} bytes, expected 1..={MAX_COMMAND_PACKET_BYTES}")]
    InvalidPacketSize(usize),
    #[error("image has {0} bytes, expected 1..={MAX_IMAGE_BYTES}, and before format 4 at most {MAX_BLOB_BYTES}")]
    InvalidImageSize(u32),
    #[error("validity window from {not_before} to {not_after} is empty or longer than {max_validity_ms} ms")]
    InvalidWindow { not_before: MissionTime, not_after: MissionTime, max_validity_ms: u64 },
    #[error("execute_at {0} is outside the validity window")]
    ExecutionOutsideWindow(MissionTime),
    #[error("tolerance_ms is {0}, but the order has no execute_at")]
    ToleranceWithoutTime(u64),
    #[error(
        "cancellation has {target_count} targets in {byte_count} bytes, expected 1..={MAX_CANCELLATION_TARGET_COUNT} in at most {MAX_CANCELLATION_BYTES}"
    )]
    InvalidCancellationSize { target_count: usize, byte_count: usize },
    #[error("cancellation has an execute_at or a predecessor, or a not_after before that of a target")]
    InvalidCancellationWindow,
    #[error("the group link is invalid: {0}")]
    InvalidGroupLink(&'static str),
    #[error("the group has {0} other open commands; the limit is {MAX_GROUP_RIVAL_COUNT}")]
    TooManyRivals(usize),
    #[error(transparent)]
    Attachment(#[from] AttachmentError),
    #[error(transparent)]
    Prerequisite(#[from] PrerequisiteError),
    #[error("{field} has {size} bytes; the limit is {max_size}")]
    TextTooLong { field: &'static str, size: usize, max_size: usize },
    #[error("signature_count {0} is above {MAX_COMMAND_SIGNATURE_COUNT}")]
    TooManySignatures(usize),
    #[error("a sequence holds only packets, and at most {MAX_SEQUENCE_COMMAND_COUNT}")]
    InvalidSequence,
    #[error("command has no valid signature of an operator")]
    MissingOperator,
    #[error("hazardous command needs a valid signature of an approver other than its operator")]
    MissingApprover,
    #[error("a mission gate has issued the packet as routine, and it is hazardous now")]
    NoLongerRoutine,
    #[error("hazardous command needs a root-final proof")]
    NotRootFinal,
    #[error("entry is not a command")]
    NotACommand,
    #[error("{0} is unknown or accepts no more receipts")]
    EpochNotOpen(LogId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Limit(#[from] LimitError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Merkle(#[from] MerkleError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl SignedCommand {
    pub fn create_unsigned(order: CommandOrder) -> Self {
        Self { order, signatures: Vec::new(), sequence: None }
    }

    /// Adds the signature of `principal`, replacing any earlier one.
    pub fn add_signature(&mut self, context: &CryptoContext, principal: PrincipalId, signer: &dyn Signer) {
        self.insert_signature(principal, context.sign_ed25519(signer, &self.order));
    }

    /// Like [`Self::add_signature`], with a `signature` on the order that was made elsewhere.
    pub fn insert_signature(&mut self, principal: PrincipalId, signature: Ed25519Signature) {
        self.signatures.retain(|signature| signature.0 != principal);
        self.sequence.take_if(|proof| proof.signer == principal);
        self.signatures.push((principal, signature));
    }

    /// Returns whether `key` has made the `signature` of `principal` on the order, or on the sequence that holds it.
    pub fn verify_signature(
        &self,
        context: &CryptoContext,
        principal: PrincipalId,
        key: &Ed25519PublicKey,
        signature: &Ed25519Signature,
    ) -> bool {
        if self.sequence.as_ref().is_none_or(|proof| proof.signer != principal) {
            return context.verify_ed25519(key, &self.order, signature);
        }
        let claim = self.compute_sequence_root().map(|root| context.create_claim(key, &root, signature));
        claim.is_some_and(|claim| context.scheme.verify_repeated_ed25519(&[claim]))
    }

    /// Checks the order's limits and that it has the signatures that its class needs under `registry`.
    /// Invalid signatures, those of revoked principals and those outside [`PrincipalLimits`] do not count.
    pub fn authorize(&self, context: &CryptoContext, registry: &Registry) -> Result<CommandClass, CommandError> {
        self.check_limits(registry)?;
        let signers = self.collect_valid_signers(context, registry);
        if !signers.iter().any(|signer| signer.roles.contains(&Role::Operator)) {
            return Err(CommandError::MissingOperator);
        }
        if self.order.needs_two_signers(registry) && !has_operator_and_approver(&signers) {
            return Err(CommandError::MissingApprover);
        }
        Ok(registry.hazard_table.classify_action(&self.order.action))
    }

    /// Returns whether an operator and a different approver have signed, of whom neither is limited to routine commands.
    pub fn has_two_signers(&self, context: &CryptoContext, registry: &Registry) -> bool {
        self.has_signers_among(|id| registry.permits_hazardous_orders(id), true, context, registry)
    }

    /// Returns whether the signers of this authorized cancellation may cancel `target`. Any operator may cancel a routine
    /// command. A hazardous one needs its owner, one of its own signers, or two people. Nobody may cancel a cancellation
    /// or confirmation.
    pub fn may_cancel(&self, target: &SignedCommand, context: &CryptoContext, registry: &Registry) -> bool {
        if target.order.action.is_control() || !self.has_limits_to_end(&target.order, context, registry) {
            return false;
        }
        if matches!(self.order.action, CommandAction::CancelCommands { .. }) {
            return self.list_authorized_targets(context, registry).contains(&target.order.compute_id());
        }
        let is_target_signer = |id| target.list_valid_signers(context, registry).any(|(signer, _)| signer == id);
        !target.order.needs_two_signers(registry)
            || self.may_cancel_unseen(context, registry)
            || self.list_valid_signers(context, registry).any(|(id, _)| is_target_signer(id))
    }

    /// Returns whether this authorized cancellation or decision has the signers that it needs, without those whose limits keep
    /// them from ending `target`. The order itself does not show the class or the window of `target` in every case.
    pub fn has_limits_to_end(&self, target: &CommandOrder, context: &CryptoContext, registry: &Registry) -> bool {
        let is_permitted = |id| registry.check_cancellation_limits(id, target).is_ok();
        self.signatures.iter().all(|(id, _)| is_permitted(*id))
            || self.has_signers_among(is_permitted, self.order.extensions.needs_approver, context, registry)
    }

    fn has_signers_among(
        &self,
        is_permitted: impl Fn(PrincipalId) -> bool,
        needs_approver: bool,
        context: &CryptoContext,
        registry: &Registry,
    ) -> bool {
        let signers = self.list_valid_signers(context, registry).filter(|(id, _)| is_permitted(*id));
        let signers = Vec::from_iter(signers.map(|(_, principal)| principal));
        signers.iter().any(|signer| signer.roles.contains(&Role::Operator))
            && (!needs_approver || has_operator_and_approver(&signers))
    }

    /// Returns whether [`Self::may_cancel`] holds for each target, without any data but this cancellation.
    pub fn may_cancel_unseen(&self, context: &CryptoContext, registry: &Registry) -> bool {
        self.list_authorized_targets(context, registry) == self.order.list_cancelled_ids()
    }

    /// Returns whether this authorized cancellation or confirmation has the signers that its `target` requires, or
    /// without `target`, those that any command requires.
    pub fn has_authority_over(&self, target: Option<&Self>, context: &CryptoContext, registry: &Registry) -> bool {
        match (&self.order.action, target) {
            (action, Some(target)) if action.is_cancellation() => self.may_cancel(target, context, registry),
            (action, None) if action.is_cancellation() => self.may_cancel_unseen(context, registry),
            (_, Some(target)) if registry.get_format() >= FleetFormat::V5 => {
                let is_permitted = |id| registry.check_confirmation_limits(id, &target.order).is_ok();
                self.has_signers_among(is_permitted, target.order.needs_two_signers(registry), context, registry)
            }
            (_, Some(target)) if !target.order.needs_two_signers(registry) => true,
            _ => self.has_two_signers(context, registry),
        }
    }

    fn collect_valid_signers<'a>(&'a self, context: &'a CryptoContext, registry: &'a Registry) -> Vec<&'a Principal> {
        self.list_valid_signers(context, registry).map(|(_, principal)| principal).collect()
    }

    /// Returns the first operator with a valid signature. Quotas are charged to it, since nobody can forge it.
    pub fn find_operator(&self, context: &CryptoContext, registry: &Registry) -> Result<PrincipalId, CommandError> {
        let mut signers = self.list_valid_signers(context, registry);
        let operator = signers.find(|(_, principal)| principal.roles.contains(&Role::Operator));
        operator.map(|(id, _)| id).ok_or(CommandError::MissingOperator)
    }

    /// Lists the principals of `registry` whose signatures are valid and within their limits, in the order of `signatures`.
    pub fn list_valid_signers<'a>(
        &'a self,
        context: &'a CryptoContext,
        registry: &'a Registry,
    ) -> impl Iterator<Item = (PrincipalId, &'a Principal)> {
        self.signatures.iter().filter_map(|(id, signature)| {
            let principal = registry.principals.get(id)?;
            registry.check_principal_limits(*id, &self.order).ok()?;
            self.verify_signature(context, *id, &principal.key, signature).then_some((*id, principal))
        })
    }

    /// Checks everything that [`Self::authorize`] does, except who has signed.
    pub fn check_limits(&self, registry: &Registry) -> Result<(), CommandError> {
        let CommandOrder { satellite, not_before, not_after, execute_at, ref action, .. } = self.order;
        let max_validity_ms = registry.parameters.max_command_validity_ms;
        // A retired satellite may hold commands until it learns of its retirement.
        let is_cancellation = satellite.is_satellite() && action.is_cancellation();
        if !registry.has_satellite(satellite) && !is_cancellation {
            return Err(CommandError::UnknownSatellite(satellite));
        }
        if not_after <= not_before || not_after.get_ms_since(not_before) > max_validity_ms {
            return Err(CommandError::InvalidWindow { not_before, not_after, max_validity_ms });
        }
        if let Some(time) = execute_at.filter(|time| !(not_before..=not_after).contains(time)) {
            return Err(CommandError::ExecutionOutsideWindow(time));
        }
        if let (Some(tolerance_ms), None) = (self.order.extensions.tolerance_ms, execute_at) {
            return Err(CommandError::ToleranceWithoutTime(tolerance_ms));
        }
        self.order.check_cancellation_limits()?;
        if let CommandAction::GenerateKey {} = action {
            registry.get_format().require_format(FleetFormat::V4, "generating a key")?;
        }
        self.order.check_group_limits(registry)?;
        self.order.check_attachment_limits(registry)?;
        self.order.check_prerequisite_limits(registry)?;
        if let CommandAction::Packet { bytes } = action
            && !(1..=MAX_COMMAND_PACKET_BYTES).contains(&bytes.len())
        {
            return Err(CommandError::InvalidPacketSize(bytes.len()));
        }
        let max_image_bytes = if registry.get_format() >= FleetFormat::V4 { MAX_IMAGE_BYTES } else { MAX_BLOB_BYTES };
        if let CommandAction::SoftwareLoad { image } = action
            && !(1..=max_image_bytes).contains(&image.size)
        {
            return Err(CommandError::InvalidImageSize(image.size));
        }
        if self.order.is_routine_only() && registry.hazard_table.classify_action(action) == CommandClass::Hazardous {
            return Err(CommandError::NoLongerRoutine);
        }
        let OrderExtensions { reason, campaign, .. } = &self.order.extensions;
        for (field, size, max_size) in [
            ("reason", reason.as_ref().map_or(0, String::len), MAX_REASON_BYTES),
            ("campaign name", campaign.as_ref().map_or(0, |link| link.name.len()), MAX_NAME_BYTES),
        ] {
            if size > max_size {
                return Err(CommandError::TextTooLong { field, size, max_size });
            }
        }
        if self.signatures.len() > MAX_COMMAND_SIGNATURE_COUNT {
            return Err(CommandError::TooManySignatures(self.signatures.len()));
        }
        self.sequence.as_ref().map_or(Ok(()), |proof| proof.check_limits(&self.order, registry))
    }
}

fn has_operator_and_approver(signers: &[&Principal]) -> bool {
    let list_signers = |role: Role| signers.iter().filter(move |principal| principal.roles.contains(&role));
    list_signers(Role::Operator)
        .any(|operator| list_signers(Role::Approver).any(|approver| approver.key != operator.key))
}

/// Certifies the checkpoint that holds a command.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandFinality {
    GroundFinal(Receipt),
    /// All commands of one log that become final under one head share this proof.
    RootFinal(Arc<RecordProof>),
}

impl CommandFinality {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        match self {
            Self::GroundFinal(receipt) => &receipt.checkpoint,
            Self::RootFinal(proof) => &proof.record.checkpoint,
        }
    }
}

/// A logged command with the proof that its class needs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommandBundle {
    pub leaf: Leaf,
    pub index: u64,
    pub inclusion: Vec<Hash>,
    pub finality: CommandFinality,
}

impl CommandBundle {
    pub fn get_command(&self) -> Result<&SignedCommand, CommandError> {
        self.leaf.entry.get_command().ok_or(CommandError::NotACommand)
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        self.finality.get_checkpoint()
    }

    pub fn to_included_leaf(&self) -> IncludedLeaf {
        IncludedLeaf { leaf: self.leaf.clone(), index: self.index, inclusion: self.inclusion.clone() }
    }

    pub fn get_receipt(&self) -> Option<&Receipt> {
        if let CommandFinality::GroundFinal(receipt) = &self.finality { Some(receipt) } else { None }
    }

    /// Checks inclusion, signatures and finality. Keys, epochs and classes come from `state`, the newest that the
    /// caller knows. The validity window, incarnation and at-most-once rule are the gate's concern.
    pub fn verify(&self, verifier: &RootVerifier, state: &RootState) -> Result<CommandClass, CommandError> {
        self.verify_with_key_history(verifier, state, &PrincipalKeyHistory::default(), false)
    }

    /// Like [`Self::verify`], and a cancellation may be signed with the replaced keys in `key_history`.
    /// `is_on_board`: its target has verified it on arrival, so the epoch of its receipt may have ended since.
    pub fn verify_with_key_history(
        &self,
        verifier: &RootVerifier,
        state: &RootState,
        key_history: &PrincipalKeyHistory,
        is_on_board: bool,
    ) -> Result<CommandClass, CommandError> {
        let checkpoint = self.get_checkpoint();
        checkpoint.verify_inclusion(self.leaf.compute_hash(), self.index, &self.inclusion)?;
        let signed = self.get_command()?;
        let registry = key_history.resolve_registry(verifier.get_context(), &state.registry, signed);
        let class = signed.authorize(verifier.get_context(), &registry)?;
        match &self.finality {
            CommandFinality::RootFinal(proof) => proof.verify_anchor(verifier)?,
            CommandFinality::GroundFinal(_) if class == CommandClass::Hazardous => {
                return Err(CommandError::NotRootFinal);
            }
            CommandFinality::GroundFinal(receipt) => {
                // Retired validators must not release a command. A cancellation only stops one, on the authority of its
                // signers, and must stay valid for as long as the root-final proof of its command does.
                let validators = match is_on_board || signed.order.action.is_cancellation() {
                    true => state.registry.get_validators(checkpoint.log),
                    false => state.get_active_validators(checkpoint.log),
                };
                let claims = receipt.list_claims(
                    verifier.get_context(),
                    validators.ok_or(CommandError::EpochNotOpen(checkpoint.log))?,
                )?;
                if !verifier.get_context().scheme.verify_repeated_ed25519(&claims) {
                    return Err(CertificateError::InvalidSignature.into());
                }
            }
        }
        Ok(class)
    }
}

/// A gateway's own account of a command. Only an [`Outcome`] shows what the satellite did.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Delivery {
    pub command: CommandId,
    pub event: DeliveryEvent,
    pub time: MissionTime,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum DeliveryEvent {
    /// The gateway sent the bundle to `satellite`: the target, or one that carries it there.
    Uplinked { satellite: NodeId },
    /// The validity window ended, and no outcome had arrived.
    Expired,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum OutcomeKind {
    /// The command waits until its execution time, predecessor or image arrives.
    Accepted,
    Executed,
    /// Execution started, and failed or was interrupted by a restart. It is not repeated.
    Failed,
    Expired,
    Cancelled,
    /// For a cancellation: its target command had already started.
    CancelledTooLate,
    /// The satellite has lost its state since the command was signed. An earlier incarnation may have executed it.
    WrongIncarnation,
    PredecessorFailed,
    /// A key was revoked or the class changed between acceptance and execution.
    Unauthorized,
    /// An earlier boot could have run or cancelled the command, and its record could be lost. It waits for a confirmation.
    Held,
    /// A timed command could not start within its tolerance.
    Missed,
    /// The command has not run since this boot and never will. The satellite cannot tell whether it ran before.
    EffectUnknown,
    /// For a confirmation: the satellite has restarted since the boot that it names.
    WrongBoot,
    /// The command was passed to a command handler that acknowledges nothing. It is not repeated.
    Forwarded,
    /// A replacement or a selection has chosen another member of its group, or none. For a selection: a later one has.
    Replaced,
    /// No selection has named the alternative in time.
    NotSelected,
    /// Another member of its group has started, or may have.
    Preempted,
}

impl OutcomeKind {
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Accepted | Self::Held)
    }

    /// Returns whether this terminal outcome leaves open if the command took effect.
    pub fn is_effect_unknown(self) -> bool {
        matches!(self, Self::Failed | Self::WrongIncarnation | Self::EffectUnknown | Self::Forwarded)
    }

    /// Returns whether a boot whose records are lost may have signed another terminal outcome, which then replaces this one.
    pub fn may_conceal_outcome(self) -> bool {
        matches!(self, Self::WrongIncarnation | Self::EffectUnknown)
    }

    /// Returns the outcome of a cancellation whose command has this terminal outcome.
    pub fn derive_cancellation_outcome(self) -> Self {
        match self {
            Self::Executed | Self::Forwarded | Self::Failed => Self::CancelledTooLate,
            _ if self.is_effect_unknown() => self,
            _ => Self::Executed,
        }
    }

    /// Returns whether the flight software was given the command.
    pub fn is_start(self) -> bool {
        self.is_success() || self == Self::Failed
    }

    /// Returns whether the flight software took the command and reported no error.
    pub fn is_success(self) -> bool {
        matches!(self, Self::Executed | Self::Forwarded)
    }
}

/// What the target did with a command.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Outcome {
    pub command: CommandId,
    /// The center that logged the command.
    pub center: NodeId,
    pub satellite: NodeId,
    pub kind: OutcomeKind,
    /// The time by the satellite's clock.
    pub time: MissionTime,
}

impl Statement for Outcome {
    const DOMAIN: &'static str = "orbital/1/outcome";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedOutcome {
    pub outcome: Outcome,
    pub signature: Ed25519Signature,
}

impl Outcome {
    pub fn sign(self, context: &CryptoContext, signer: &dyn Signer) -> SignedOutcome {
        SignedOutcome { signature: context.sign_ed25519(signer, &self), outcome: self }
    }
}

impl SignedOutcome {
    pub fn verify(&self, context: &CryptoContext, registry: &Registry) -> Result<(), CommandError> {
        let satellite = self.outcome.satellite;
        let keys = registry.get_satellite_keys(satellite).ok_or(CommandError::UnknownSatellite(satellite))?;
        if !registry.centers.contains_key(&self.outcome.center) {
            return Err(CommandError::UnknownCenter(self.outcome.center));
        }
        let is_valid = context.verify_ed25519(&keys.ed25519, &self.outcome, &self.signature);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature.into())
    }
}
