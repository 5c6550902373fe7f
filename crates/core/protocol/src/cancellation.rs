//! The cancellation entry: one order that cancels many commands of one satellite, and needs no other data.
//!
//! Its authority over each command follows from the entry and the keys, so every node judges it alike, whether or not it has
//! that command. In format 3, a [`CommandAction::Cancel`] names one command, which may be needed to judge it.

use crate::{codec::Statement, derive::*, *};

pub const MAX_CANCELLATION_TARGET_COUNT: usize = 100;
/// Of the targets of one entry. It holds the largest command as evidence, and the entry's copy fits in [`MAX_LINK_BYTES`].
pub const MAX_CANCELLATION_BYTES: usize = 6 * 1024;

/// The parts of an order from which its identifier follows. They prove its owner and the end of its window.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancellationTarget {
    pub order_hash: Hash,
    pub incarnation: u32,
    pub not_before: MissionTime,
    pub not_after: MissionTime,
    pub owner: Option<PrincipalId>,
    /// Empty if the owner or two people sign. Otherwise the encoding of the [`SignedCommand`], which shows its class and its
    /// signers. It stays encoded, so that no input can nest orders.
    #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
    pub evidence: Vec<u8>,
}

impl CancellationTarget {
    /// For a cancellation by the owner of `order`, or by an operator and a different approver.
    pub fn from_order(order: &CommandOrder) -> Self {
        order.create_target(order.compute_hash())
    }

    /// Returns the smallest target with which `signer` can cancel `command` alone, if it may at all.
    pub fn for_signer(command: &SignedCommand, signer: PrincipalId) -> Self {
        let is_owner = command.order.extensions.owner == Some(signer);
        Self {
            evidence: if is_owner { Vec::new() } else { codec::encode(command) },
            ..Self::from_order(&command.order)
        }
    }

    /// See [`CommandOrder::compute_id`].
    pub fn compute_id(&self, satellite: NodeId) -> CommandId {
        let fields = (satellite, self.incarnation, self.not_after, self.order_hash);
        match self.owner {
            None => codec::hash_value("orbital/1/command-id", &fields),
            Some(owner) => codec::hash_value("orbital/1/owned-command-id", &(fields, self.not_before, owner)),
        }
    }

    fn decode_evidence(&self, satellite: NodeId) -> Option<SignedCommand> {
        codec::decode::<SignedCommand>(&self.evidence).ok().filter(|command| {
            command.order.compute_id() == self.compute_id(satellite)
                && command.order.not_before == self.not_before
                && !command.order.action.is_control()
                && command.signatures.len() <= MAX_COMMAND_SIGNATURE_COUNT
        })
    }
}

impl CommandOrder {
    /// Returns the fewest entries that cancel `targets` of `satellite` in their order. Each has the window of its last target
    /// to expire, and the gate applies it on arrival. See [`SignedCommand::list_authorized_targets`] for who must sign.
    pub fn create_cancellations(nonce: [u8; 16], satellite: NodeId, targets: Vec<CancellationTarget>) -> Vec<Self> {
        let mut groups = Vec::<Vec<CancellationTarget>>::new();
        let mut byte_count = 0;
        for target in targets {
            let size = codec::get_encoded_size(&target);
            byte_count += size;
            match groups.last_mut() {
                Some(group) if group.len() < MAX_CANCELLATION_TARGET_COUNT && byte_count <= MAX_CANCELLATION_BYTES => {
                    group.push(target);
                }
                _ => {
                    byte_count = size;
                    groups.push(vec![target]);
                }
            }
        }
        let create_order = |targets: Vec<CancellationTarget>| {
            let last = targets.iter().max_by_key(|target| target.not_after).expect("a group has a target");
            let CancellationTarget { incarnation, not_before, not_after, .. } = *last;
            let action = CommandAction::CancelCommands { targets };
            let extensions = OrderExtensions::default();
            Self {
                nonce,
                satellite,
                incarnation,
                not_before,
                not_after,
                execute_at: None,
                predecessor: None,
                extensions,
                action,
            }
        };
        groups.into_iter().map(create_order).collect()
    }

    /// Returns the orders with which `signer` alone cancels `commands` in a fleet with `format`, each with a nonce from
    /// `draw_nonce`. A single command of its owner takes the shorter order of format 3, which needs no other data either.
    pub fn plan_cancellations(
        format: FleetFormat,
        signer: PrincipalId,
        commands: &[&SignedCommand],
        mut draw_nonce: impl FnMut() -> [u8; 16],
    ) -> Vec<Self> {
        let mut orders = Vec::new();
        let mut groups = std::collections::BTreeMap::<_, Vec<_>>::new();
        commands.iter().for_each(|command| groups.entry(command.order.satellite).or_default().push(*command));
        for (satellite, group) in groups {
            let is_single_owned = matches!(group[..], [command] if command.order.extensions.owner == Some(signer));
            if format < FleetFormat::V4 || is_single_owned {
                orders.extend(group.iter().map(|command| command.order.create_cancellation(draw_nonce())));
            } else {
                let targets = group.iter().map(|command| CancellationTarget::for_signer(command, signer)).collect();
                orders.extend(Self::create_cancellations(draw_nonce(), satellite, targets));
            }
        }
        orders
    }

    /// Lists the commands that this order cancels, in either format, whether or not its signers may.
    pub fn list_cancellation_targets(&self) -> Vec<CancellationTarget> {
        match &self.action {
            CommandAction::CancelCommands { targets } => targets.clone(),
            CommandAction::Cancel { order_hash } => vec![self.create_target(*order_hash)],
            _ => Vec::new(),
        }
    }

    /// Lists the identifiers of [`Self::list_cancellation_targets`].
    pub fn list_cancelled_ids(&self) -> Vec<CommandId> {
        self.list_cancellation_targets().iter().map(|target| target.compute_id(self.satellite)).collect()
    }

    /// Lists the commands that this order cancels or confirms.
    pub fn list_target_ids(&self) -> Vec<CommandId> {
        self.list_cancelled_ids().into_iter().chain(self.compute_confirmed_id()).collect()
    }

    /// Returns whether an entry that `cancellers` sign may cancel this order, if its evidence has the valid `evidence_signers`.
    pub fn permits_cancellation<'a>(
        &self,
        cancellers: &[PrincipalId],
        mut evidence_signers: impl Iterator<Item = (PrincipalId, &'a Principal)>,
        registry: &Registry,
    ) -> bool {
        let owner = self.extensions.owner;
        // Anyone can add a signature to the evidence. Besides the owner, only an approver's counts on a command.
        let is_countersigned = |(id, principal): (PrincipalId, &Principal)| {
            cancellers.contains(&id) && (owner.is_none() || principal.roles.contains(&Role::Approver))
        };
        !self.needs_two_signers(registry)
            || owner.is_some_and(|owner| cancellers.contains(&owner))
            || evidence_signers.any(is_countersigned)
    }

    pub(crate) fn create_target(&self, order_hash: Hash) -> CancellationTarget {
        let Self { incarnation, not_before, not_after, .. } = *self;
        let owner = self.extensions.owner;
        CancellationTarget { order_hash, incarnation, not_before, not_after, owner, evidence: Vec::new() }
    }

    pub(crate) fn check_cancellation_limits(&self) -> Result<(), CommandError> {
        let CommandAction::CancelCommands { targets } = &self.action else { return Ok(()) };
        let byte_count = targets.iter().map(codec::get_encoded_size).sum();
        if !(1..=MAX_CANCELLATION_TARGET_COUNT).contains(&targets.len()) || byte_count > MAX_CANCELLATION_BYTES {
            return Err(CommandError::InvalidCancellationSize { target_count: targets.len(), byte_count });
        }
        if !self.is_unconditional() || targets.iter().any(|target| target.not_after > self.not_after) {
            return Err(CommandError::InvalidCancellationWindow);
        }
        Ok(())
    }
}

impl SignedCommand {
    /// Lists the commands over which this authorized cancellation has authority by itself. Its owner or two people may cancel
    /// any command. With the command as evidence, any operator may if it is routine, and otherwise one who has signed it.
    pub fn list_authorized_targets(&self, context: &CryptoContext, registry: &Registry) -> Vec<CommandId> {
        let satellite = self.order.satellite;
        let signers = Vec::from_iter(self.list_valid_signers(context, registry).map(|(id, _)| id));
        let has_two_signers = self.has_two_signers(context, registry);
        let permits_cancellation = |command: SignedCommand| {
            command.order.permits_cancellation(&signers, command.list_valid_signers(context, registry), registry)
        };
        let targets = self.order.list_cancellation_targets().into_iter().filter(|target| {
            has_two_signers
                || target.owner.is_some_and(|owner| signers.contains(&owner))
                || target.decode_evidence(satellite).is_some_and(permits_cancellation)
        });
        targets.map(|target| target.compute_id(satellite)).collect()
    }
}
