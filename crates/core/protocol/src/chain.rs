//! A satellite's outcome chain: the numbered, hash-linked and signed record of what one incarnation did.
//!
//! [`check_chain`] decides whether a set of links is complete. `docs/protocol/outcomes.md` specifies the protocol.

use crate::{codec::Statement, derive::*, *};

/// One element of the chain. Its hash does not cover the signature, so a new key can sign it again.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChainLink {
    pub satellite: NodeId,
    pub incarnation: u32,
    pub boot: BootId,
    /// Consecutive per incarnation, from 0.
    pub sequence: u64,
    /// The hash of the link with the preceding `sequence`. It is zero in the first link.
    pub previous: Hash,
    /// The satellite has verified that every link below this sequence number is root-final.
    pub final_count: u64,
    /// The time by the satellite's clock.
    pub time: MissionTime,
    #[serde(flatten)]
    pub event: ChainEvent,
}

impl Statement for ChainLink {
    const DOMAIN: &'static str = "orbital/1/chain-link";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum ChainEvent {
    /// The first link of every boot.
    Start {
        /// Whether a monotonic counter has shown that the disk records every command that ran before this boot.
        is_disk_current: bool,
        /// The earlier links hold every command that ran before this time, at which the disk was last written. It is
        /// zero if the stop has interrupted a command, whose outcome then follows this link.
        disk_time: MissionTime,
    },
    /// Replaces the [`ChainHead`] of a satellite with too few ground passes. It names the oldest link that the satellite
    /// still keeps, and asks other satellites to carry the proofs from there on.
    Heartbeat { oldest_incarnation: u32, oldest_sequence: u64 },
    /// A decision of the gate.
    Outcome {
        outcome: Outcome,
        /// Present in the first link that follows the gate's admission of the command's bundle.
        copy: Option<Box<CommandCopy>>,
    },
    /// Decisions about commands of sequences. The link has the time of the last one. It needs format 4.
    Outcomes(OutcomeBatch),
    /// Like [`Self::Outcome`], for the success of [`CommandAction::GenerateKey`].
    KeyGenerated { outcome: Outcome, copy: Option<Box<CommandCopy>>, next_key: Box<KeyProof> },
}

/// The content of a bundle that a gate admitted, so that no center can withhold it.
///
/// It holds no [`Leaf`], because an entry that holds a leaf could nest without limit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CommandCopy {
    pub log: LogId,
    pub index: u64,
    #[serde(flatten)]
    pub header: LeafHeader,
    pub command: SignedCommand,
    /// Absent if the bundle had a root-final proof.
    pub ground_proof: Option<GroundProof>,
}

/// A receipt, and the path from a leaf to its checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct GroundProof {
    pub receipt: Receipt,
    pub inclusion: Vec<Hash>,
}

impl CommandCopy {
    pub fn from_bundle(bundle: &CommandBundle) -> Result<Self, CommandError> {
        let ground_proof = match &bundle.finality {
            CommandFinality::GroundFinal(receipt) => {
                Some(GroundProof { receipt: receipt.clone(), inclusion: bundle.inclusion.clone() })
            }
            CommandFinality::RootFinal(_) => None,
        };
        let log = bundle.get_checkpoint().log;
        let command = bundle.get_command()?.clone();
        Ok(Self { log, index: bundle.index, header: bundle.leaf.get_header(), command, ground_proof })
    }

    pub fn get_receipt(&self) -> Option<&Receipt> {
        self.ground_proof.as_ref().map(|proof| &proof.receipt)
    }

    /// Returns the leaf that `log` must hold at `index`.
    pub fn to_leaf(&self) -> Leaf {
        Leaf::from_header(self.header, Entry::Command(Box::new(self.command.clone())))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SignedLink {
    #[serde(flatten)]
    pub link: ChainLink,
    pub signature: Ed25519Signature,
}

impl ChainLink {
    pub fn sign(self, context: &CryptoContext, signer: &dyn Signer) -> SignedLink {
        SignedLink { signature: context.sign_ed25519(signer, &self), link: self }
    }

    /// No two of them are of one command.
    pub fn list_outcomes(&self) -> &[Outcome] {
        match &self.event {
            ChainEvent::Outcome { outcome, .. } | ChainEvent::KeyGenerated { outcome, .. } => {
                std::slice::from_ref(outcome)
            }
            ChainEvent::Outcomes(batch) => batch.list_outcomes(),
            ChainEvent::Start { .. } | ChainEvent::Heartbeat { .. } => &[],
        }
    }

    /// Is empty, or has the copy for each of [`Self::list_outcomes`].
    pub fn list_copies(&self) -> &[CommandCopy] {
        match &self.event {
            ChainEvent::Outcome { copy, .. } | ChainEvent::KeyGenerated { copy, .. } => {
                copy.as_deref().map_or(&[], std::slice::from_ref)
            }
            ChainEvent::Outcomes(batch) => batch.list_copies(),
            ChainEvent::Start { .. } | ChainEvent::Heartbeat { .. } => &[],
        }
    }

    /// Returns the copy that accompanies the outcome of `command`.
    pub fn find_copy(&self, command: CommandId) -> Option<&CommandCopy> {
        let index = self.list_outcomes().iter().position(|outcome| outcome.command == command)?;
        self.list_copies().get(index)
    }

    /// Returns the receipt on which the satellite admitted the copies.
    pub fn get_receipt(&self) -> Option<&Receipt> {
        match &self.event {
            ChainEvent::Outcomes(batch) => batch.get_receipt(),
            _ => self.list_copies().first()?.get_receipt(),
        }
    }
}

/// Holds the largest order, a cancellation of [`MAX_CANCELLATION_BYTES`], with the longest path and the largest receipt.
pub const MAX_LINK_BYTES: usize = 12 * 1024;

impl SignedLink {
    /// Checks the satellite's signature and that the parts of the link agree. It does not check the copy's signatures.
    pub fn verify(&self, verifier: &RootVerifier) -> Result<KeyStatus, ChainError> {
        let link = &self.link;
        let size = codec::get_encoded_size(self);
        if size > MAX_LINK_BYTES {
            return Err(ChainError::LinkTooLarge(size));
        }
        if let Some(outcome) = link.list_outcomes().iter().find(|outcome| outcome.satellite != link.satellite) {
            return Err(ChainError::ForeignOutcome { signer: link.satellite, satellite: outcome.satellite });
        }
        // The identifiers in a batch are derived from its copies.
        if let ChainEvent::Outcome { outcome, copy: Some(copy) }
        | ChainEvent::KeyGenerated { outcome, copy: Some(copy), .. } = &link.event
            && copy.command.order.compute_id() != outcome.command
        {
            return Err(ChainError::WrongCopy(outcome.command));
        }
        verify_satellite_statement(verifier, link.satellite, link, &self.signature)
    }
}

/// A satellite's statement that its chain has no further link at `time`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChainHead {
    pub satellite: NodeId,
    pub incarnation: u32,
    pub boot: BootId,
    pub link_count: u64,
    /// The hash of the last link.
    pub hash: Hash,
    /// See [`ChainLink::final_count`].
    pub final_count: u64,
    /// The time by the satellite's clock.
    pub time: MissionTime,
}

impl Statement for ChainHead {
    const DOMAIN: &'static str = "orbital/1/chain-head";
}

impl ChainHead {
    pub fn sign(self, context: &CryptoContext, signer: &dyn Signer) -> SignedChainHead {
        SignedChainHead { signature: context.sign_ed25519(signer, &self), head: self }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SignedChainHead {
    #[serde(flatten)]
    pub head: ChainHead,
    pub signature: Ed25519Signature,
}

impl SignedChainHead {
    pub fn verify(&self, verifier: &RootVerifier) -> Result<KeyStatus, ChainError> {
        verify_satellite_statement(verifier, self.head.satellite, &self.head, &self.signature)
    }
}

/// A head as the gateway that received it in a pass logs it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReceivedChainHead {
    #[serde(flatten)]
    pub signed: SignedChainHead,
    /// The time by the gateway's clock.
    pub received_at: MissionTime,
}

impl ReceivedChainHead {
    /// Returns how far the satellite's clock is ahead of the gateway's, less the transmission delay.
    pub fn get_clock_offset_ms(&self) -> i64 {
        let time = self.signed.head.time.0;
        let received_at = self.received_at.0;
        let magnitude = i64::try_from(time.abs_diff(received_at)).unwrap_or(i64::MAX);
        if time < received_at { -magnitude } else { magnitude }
    }
}

/// The voting_status of the key that signed a satellite's statement, under the newest committee that the verifier knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyStatus {
    Current,
    /// The last key of a satellite that has left the fleet.
    Retired,
    /// Governance has replaced the key, possibly because it leaked. The statement may be older than that, or forged.
    Replaced,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("satellite {0} has never been in the fleet")]
    UnknownSatellite(NodeId),
    #[error("signature matches no current or former key of satellite {0}")]
    InvalidSignature(NodeId),
    #[error("link has {0} bytes; the limit is {MAX_LINK_BYTES}")]
    LinkTooLarge(usize),
    #[error("link of satellite {signer} holds an outcome of satellite {satellite}")]
    ForeignOutcome { signer: NodeId, satellite: NodeId },
    #[error("link holds a copy of another command than {0}")]
    WrongCopy(CommandId),
    #[error("entry is not an outcome, a chain link or a chain head")]
    NotASatelliteStatement,
}

/// Verifies `signature` under each key that `satellite` has had in the committees that `verifier` knows.
pub fn verify_satellite_statement(
    verifier: &RootVerifier,
    satellite: NodeId,
    statement: &impl Statement,
    signature: &Ed25519Signature,
) -> Result<KeyStatus, ChainError> {
    let (keys, is_member) = verifier.list_satellite_keys(satellite);
    match keys.iter().position(|key| verifier.get_context().verify_ed25519(key, statement, signature)) {
        Some(0) if is_member => Ok(KeyStatus::Current),
        Some(0) => Ok(KeyStatus::Retired),
        Some(_) => Ok(KeyStatus::Replaced),
        None if keys.is_empty() => Err(ChainError::UnknownSatellite(satellite)),
        None => Err(ChainError::InvalidSignature(satellite)),
    }
}

impl From<SignedLink> for Entry {
    fn from(signed: SignedLink) -> Self {
        match signed.link.event {
            ChainEvent::Outcome { .. } | ChainEvent::KeyGenerated { .. } => Self::ChainedOutcome(Box::new(signed)),
            _ => Self::ChainLink(Box::new(signed)),
        }
    }
}

impl Entry {
    pub fn get_link(&self) -> Option<&SignedLink> {
        match self {
            Self::ChainedOutcome(signed) | Self::ChainLink(signed) => Some(signed),
            _ => None,
        }
    }

    /// Lists the outcomes of a link or an unchained outcome entry, without verifying them.
    pub fn list_outcomes(&self) -> &[Outcome] {
        match self {
            Self::Outcome(signed) => std::slice::from_ref(&signed.outcome),
            _ => self.get_link().map_or(&[], |signed| signed.link.list_outcomes()),
        }
    }

    /// Returns the one of [`Self::list_outcomes`] that is about `command`.
    pub fn find_outcome(&self, command: CommandId) -> Option<&Outcome> {
        self.list_outcomes().iter().find(|outcome| outcome.command == command)
    }

    /// Lists the commands that an order, a delivery or the outcomes in this entry are about.
    pub fn list_command_ids(&self) -> Vec<CommandId> {
        match self {
            Self::Command(command) => vec![command.order.compute_id()],
            Self::Delivery(delivery) => vec![delivery.command],
            _ => self.list_outcomes().iter().map(|outcome| outcome.command).collect(),
        }
    }

    /// Verifies an outcome, a link or a head. `verifier` must have verified the handovers of the newest root head.
    pub fn verify_satellite_signature(&self, verifier: &RootVerifier) -> Result<KeyStatus, ChainError> {
        match self {
            Self::Outcome(signed) => {
                verify_satellite_statement(verifier, signed.outcome.satellite, &signed.outcome, &signed.signature)
            }
            Self::ChainedOutcome(signed) | Self::ChainLink(signed) => signed.verify(verifier),
            Self::ChainHead(received) => received.signed.verify(verifier),
            _ => Err(ChainError::NotASatelliteStatement),
        }
    }
}
