//! Command sequences: routine packets for one satellite under one signature.
//!
//! The operator signs the root of a Merkle tree over the orders. Each command is logged with that signature and its own path,
//! so it keeps its identifier, entry, proof and cancellation, and verifies without the others. See [`PackedCommands`] for the
//! form in which a sequence crosses a link.

use crate::{codec::Statement, derive::*, *};
use orbital_merkle::{MemoryTree, MerkleError, compute_inclusion_root, compute_root, hash_leaf, prove_inclusion};
use std::borrow::Borrow;

pub const MAX_SEQUENCE_COMMAND_COUNT: usize = 64;

/// What the operator of a sequence signs. It identifies the sequence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct SequenceRoot {
    pub command_count: u8,
    pub root: Hash,
}

impl Statement for SequenceRoot {
    const DOMAIN: &'static str = "orbital/1/command-sequence";
}

/// Leads from an order to its [`SequenceRoot`]. It needs format 4.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SequenceProof {
    /// The principal whose signature is on the root. Any other is on the order itself.
    pub signer: PrincipalId,
    pub command_count: u8,
    pub index: u8,
    pub inclusion: Vec<Hash>,
}

impl SequenceProof {
    pub fn compute_root(&self, order: &CommandOrder) -> Result<SequenceRoot, MerkleError> {
        let Self { command_count, index, ref inclusion, .. } = *self;
        let root = compute_inclusion_root(hash_member(order), index.into(), command_count.into(), inclusion)?;
        Ok(SequenceRoot { command_count, root })
    }

    pub(crate) fn check_limits(&self, order: &CommandOrder, registry: &Registry) -> Result<(), CommandError> {
        registry.get_format().require_format(FleetFormat::V4, "a command sequence")?;
        if usize::from(self.command_count) > MAX_SEQUENCE_COMMAND_COUNT
            || !matches!(order.action, CommandAction::Packet { .. })
        {
            return Err(CommandError::InvalidSequence);
        }
        Ok(self.compute_root(order).map(drop)?)
    }
}

impl CommandOrder {
    /// Returns whether an operator signs this order as part of a sequence under `registry`.
    pub fn can_join_sequence(&self, registry: &Registry) -> bool {
        registry.get_format() >= FleetFormat::V4
            && matches!(self.action, CommandAction::Packet { .. })
            && !self.needs_two_signers(registry)
            && !registry.is_recovery_order(self)
    }

    /// Gives this order the nonce after that of `previous`, which then takes no bytes on a link. It changes the identifier.
    pub fn continue_nonce(&mut self, previous: &Self) {
        let counter = u32::from_le_bytes(*previous.nonce.first_chunk().expect("a nonce has 16 bytes"));
        self.nonce = previous.nonce;
        self.nonce[..4].copy_from_slice(&counter.wrapping_add(1).to_le_bytes());
    }
}

impl SignedCommand {
    /// Signs each of `orders` as `principal`. Consecutive orders for one satellite that can join a sequence share a signature.
    pub fn sign_orders(
        context: &CryptoContext,
        registry: &Registry,
        principal: PrincipalId,
        signer: &dyn Signer,
        orders: &[CommandOrder],
    ) -> Vec<Self> {
        let sign_digest = |digest: &Hash| Ok::<_, std::convert::Infallible>(signer.sign_ed25519(digest));
        let Ok(commands) = Self::try_sign_orders(context, registry, principal, sign_digest, orders);
        commands
    }

    /// Like [`Self::sign_orders`], for a [`PrincipalSigner`].
    pub fn try_sign_orders<E>(
        context: &CryptoContext,
        registry: &Registry,
        principal: PrincipalId,
        sign_digest: impl Fn(&Hash) -> Result<Ed25519Signature, E>,
        orders: &[CommandOrder],
    ) -> Result<Vec<Self>, E> {
        let mut commands = Vec::new();
        for members in split_sequences(orders, registry) {
            if let [order] = members {
                let mut command = Self::create_unsigned(order.clone());
                command.insert_signature(principal, sign_digest(&context.compute_message(order))?);
                commands.push(command);
            } else {
                commands.extend(Self::sign_sequence(context, principal, &sign_digest, members)?);
            }
        }
        Ok(commands)
    }

    /// Returns whether a gate keeps this command within its limits for sequences.
    pub fn is_in_timed_sequence(&self, registry: &Registry) -> bool {
        self.sequence.is_some() && self.order.execute_at.is_some() && self.order.can_join_sequence(registry)
    }

    /// Returns `None` unless this command is part of a sequence. It verifies no signature.
    pub fn compute_sequence_root(&self) -> Option<SequenceRoot> {
        self.sequence.as_ref()?.compute_root(&self.order).ok()
    }

    /// Returns whether both commands claim one sequence, and differ only in their orders and paths.
    pub fn shares_sequence(&self, other: &Self) -> bool {
        let get_identity = |command: &Self| command.sequence.as_ref().map(|proof| (proof.signer, proof.command_count));
        self.sequence.is_some() && get_identity(self) == get_identity(other) && self.signatures == other.signatures
    }

    fn sign_sequence<E>(
        context: &CryptoContext,
        principal: PrincipalId,
        sign_digest: impl Fn(&Hash) -> Result<Ed25519Signature, E>,
        orders: &[CommandOrder],
    ) -> Result<Vec<Self>, E> {
        let command_count = u8::try_from(orders.len()).expect("the caller has checked MAX_SEQUENCE_COMMAND_COUNT");
        let tree = MemoryTree::from_iter(orders.iter().map(hash_member));
        let root = compute_root(&tree, command_count.into()).expect("the tree has every leaf");
        let signature = sign_digest(&context.compute_message(&SequenceRoot { command_count, root }))?;
        let create_member = |(order, index): (&CommandOrder, u8)| {
            let inclusion =
                prove_inclusion(&tree, index.into(), command_count.into()).expect("the tree has every leaf");
            let sequence = Some(SequenceProof { signer: principal, command_count, index, inclusion });
            Self { order: order.clone(), signatures: vec![(principal, signature)], sequence }
        };
        Ok(orders.iter().zip(0..).map(create_member).collect())
    }
}

/// Splits `orders` into those that [`SignedCommand::sign_orders`] signs together. A part with one order is no sequence.
pub fn split_sequences<'a, Order: Borrow<CommandOrder>>(
    orders: &'a [Order],
    registry: &Registry,
) -> impl Iterator<Item = &'a [Order]> {
    let shares_sequence = |first: &Order, second: &Order| {
        let (first, second) = (first.borrow(), second.borrow());
        first.satellite == second.satellite && first.can_join_sequence(registry) && second.can_join_sequence(registry)
    };
    orders.chunk_by(shares_sequence).flat_map(|run| run.chunks(MAX_SEQUENCE_COMMAND_COUNT))
}

pub(crate) fn hash_member(order: &CommandOrder) -> Hash {
    hash_leaf(&order.compute_hash().0)
}
