//! Orders: what operators sign.

use crate::{codec::Statement, derive::*, *};
use borsh::io;

/// How long after `execute_at` a command may still start, unless its order names another tolerance.
pub const DEFAULT_TOLERANCE_MS: u64 = 60_000;

/// How long after `not_after` a gate remembers that a command has run, for its successors. It is twice the default of the
/// longest validity window.
pub const SUCCESS_RETENTION_MS: u64 = 60 * 86_400_000;

pub const MAX_REASON_BYTES: usize = 256;

/// In format 3, it ends the nonce in place of [`OrderExtensions::is_routine_only`].
const ROUTINE_ONLY_MARKER: [u8; 6] = *b"no-haz";

/// Identifies a [`CommandOrder`]; see [`CommandOrder::compute_id`].
pub type CommandId = Hash;

/// The version of a satellite whose [`BootId`] is wholly random.
const UNMARKED_SOFTWARE_VERSION: u8 = 2;
const VERSION_MARKER: &[u8] = b"orbit";

/// Identifies one start of a satellite. Its first 10 bytes are random, so no restored disk or clock can repeat it. The rest
/// names the software version, which thereby is in every signed link and head, in a form that version 2 relays.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct BootId(#[serde(with = "hex")] pub [u8; 16]);

impl BootId {
    /// `entropy` must be new at every start.
    pub fn derive(entropy: &[u8; 32]) -> Self {
        let hash = codec::hash_value("orbital/1/boot-id", entropy);
        let bytes = [&hash.0[..10], VERSION_MARKER, &[SOFTWARE_VERSION]].concat();
        Self(bytes.try_into().expect("the parts have 16 bytes"))
    }

    pub fn get_software_version(self) -> u8 {
        let [prefix @ .., version] = self.0;
        if prefix.ends_with(VERSION_MARKER) { version } else { UNMARKED_SOFTWARE_VERSION }
    }
}

impl std::fmt::Display for BootId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum CommandAction {
    /// One CCSDS space packet for the flight software.
    Packet {
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
    SoftwareLoad {
        image: BlobId,
    },
    /// The cancellation of format 3, made by [`CommandOrder::create_cancellation`].
    Cancel {
        order_hash: Hash,
    },
    /// Made by [`CommandOrder::create_confirmation`].
    Confirm {
        order_hash: Hash,
        boot: BootId,
    },
    /// Made by [`CommandOrder::create_cancellations`]. It needs format 4.
    CancelCommands {
        targets: Vec<CancellationTarget>,
    },
    /// Made by [`CommandOrder::create_selection`]. It needs format 4.
    Select {
        choice: Option<CommandId>,
    },
    /// The satellite generates its next key, and reports it in [`ChainEvent::KeyGenerated`]. It needs format 4.
    GenerateKey {},
}

impl CommandAction {
    /// Returns whether the gate applies the action itself, instead of passing it to the flight software.
    pub fn is_control(&self) -> bool {
        self.is_cancellation() || matches!(self, Self::Confirm { .. } | Self::Select { .. })
    }

    pub fn is_cancellation(&self) -> bool {
        matches!(self, Self::Cancel { .. } | Self::CancelCommands { .. })
    }
}

/// What operators sign.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandOrder {
    /// Random, so that two orders with equal fields are two commands.
    #[serde(with = "hex")]
    pub nonce: [u8; 16],
    pub satellite: NodeId,
    /// A wiped satellite has forgotten what it ran, and gets a new incarnation.
    pub incarnation: u32,
    pub not_before: MissionTime,
    pub not_after: MissionTime,
    /// `None`: as soon as accepted.
    pub execute_at: Option<MissionTime>,
    /// A command that must have been executed first.
    pub predecessor: Option<CommandId>,
    #[serde(flatten)]
    pub extensions: OrderExtensions,
    pub action: CommandAction,
}

/// The optional fields of an order. A field with its default value takes no bytes.
///
/// Each other field is encoded before the action, as its tag and its value, in ascending order of tag. Tags start at
/// 128 and those of [`CommandAction`] stay below, so the first lower byte ends the list. An unknown tag is an error,
/// because a field may restrict what the operators authorize.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OrderExtensions {
    /// When the operator signed. It shows a satellite that the command is newer than its start. Without it the
    /// satellite relies on the time of the ledger entry, which only the center signs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub issued_at: Option<MissionTime>,
    /// Replaces [`DEFAULT_TOLERANCE_MS`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tolerance_ms: Option<u64>,
    /// The order is valid only with the two signers of a hazardous command, whatever its class.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub needs_approver: bool,
    /// The operator who may cancel the command alone, even where the command itself is not known. In a cancellation or
    /// confirmation, it is the owner of the command that the order names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owner: Option<PrincipalId>,
    /// Why the operator issued the command, in at most [`MAX_REASON_BYTES`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The digest of the dictionary that the registry named when the operator signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dictionary: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub campaign: Option<Box<CampaignLink>>,
    /// Needs format 4. Read it through [`CommandOrder::is_routine_only`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_routine_only: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<Box<GroupLink>>,
    /// Needs format 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attachments: Option<Box<[Attachment]>>,
    /// Needs format 4 and two signers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prerequisites: Option<Box<[Prerequisite]>>,
}

/// The position of an order in a campaign. Each order names the one before it, so the last one commits to all.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CampaignLink {
    /// At most [`MAX_NAME_BYTES`].
    pub name: String,
    pub index: u16,
    pub command_count: u16,
    /// The command at `index - 1`. Unlike a predecessor, it does not constrain execution.
    pub previous: Option<CommandId>,
}

const ISSUED_AT_TAG: u8 = 128;
const TOLERANCE_TAG: u8 = 129;
const NEEDS_APPROVER_TAG: u8 = 130;
const OWNER_TAG: u8 = 131;
const REASON_TAG: u8 = 132;
const DICTIONARY_TAG: u8 = 133;
const CAMPAIGN_TAG: u8 = 134;
const ROUTINE_ONLY_TAG: u8 = 135;
const GROUP_TAG: u8 = 136;
const ATTACHMENTS_TAG: u8 = 137;
const PREREQUISITES_TAG: u8 = 138;

impl BorshSerialize for CommandOrder {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { nonce, satellite, incarnation, not_before, not_after, execute_at, predecessor, extensions, action } =
            self;
        let OrderExtensions {
            issued_at,
            tolerance_ms,
            needs_approver,
            owner,
            reason,
            dictionary,
            campaign,
            is_routine_only,
            group,
            attachments,
            prerequisites,
        } = extensions;
        borsh::to_writer(
            &mut *writer,
            &(nonce, satellite, incarnation, not_before, not_after, execute_at, predecessor),
        )?;
        write_extension(writer, ISSUED_AT_TAG, issued_at)?;
        write_extension(writer, TOLERANCE_TAG, tolerance_ms)?;
        write_extension(writer, NEEDS_APPROVER_TAG, &needs_approver.then_some(()))?;
        write_extension(writer, OWNER_TAG, owner)?;
        write_extension(writer, REASON_TAG, reason)?;
        write_extension(writer, DICTIONARY_TAG, dictionary)?;
        write_extension(writer, CAMPAIGN_TAG, campaign)?;
        write_extension(writer, ROUTINE_ONLY_TAG, &is_routine_only.then_some(()))?;
        write_extension(writer, GROUP_TAG, group)?;
        write_extension(writer, ATTACHMENTS_TAG, attachments)?;
        write_extension(writer, PREREQUISITES_TAG, prerequisites)?;
        borsh::to_writer(writer, action)
    }
}

impl BorshDeserialize for CommandOrder {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, satellite, incarnation, not_before, not_after, execute_at, predecessor) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut tag = u8::deserialize_reader(reader)?;
        let extensions = OrderExtensions {
            issued_at: read_extension(reader, &mut tag, ISSUED_AT_TAG)?,
            tolerance_ms: read_extension(reader, &mut tag, TOLERANCE_TAG)?,
            needs_approver: read_extension::<()>(reader, &mut tag, NEEDS_APPROVER_TAG)?.is_some(),
            owner: read_extension(reader, &mut tag, OWNER_TAG)?,
            reason: read_extension(reader, &mut tag, REASON_TAG)?,
            dictionary: read_extension(reader, &mut tag, DICTIONARY_TAG)?,
            campaign: read_extension(reader, &mut tag, CAMPAIGN_TAG)?,
            is_routine_only: read_extension::<()>(reader, &mut tag, ROUTINE_ONLY_TAG)?.is_some(),
            group: read_extension(reader, &mut tag, GROUP_TAG)?,
            attachments: read_extension(reader, &mut tag, ATTACHMENTS_TAG)?,
            prerequisites: read_extension(reader, &mut tag, PREREQUISITES_TAG)?,
        };
        // An unknown, repeated or misordered extension fails here, as an unknown action.
        let action = borsh::de::EnumExt::deserialize_variant(reader, tag)?;
        Ok(Self { nonce, satellite, incarnation, not_before, not_after, execute_at, predecessor, extensions, action })
    }
}

fn write_extension(writer: &mut impl io::Write, tag: u8, value: &Option<impl BorshSerialize>) -> io::Result<()> {
    value.as_ref().map_or(Ok(()), |value| borsh::to_writer(writer, &(tag, value)))
}

/// If `next_tag` equals `expected_tag`, reads the value and then the following tag into `next_tag`.
fn read_extension<T: BorshDeserialize>(
    reader: &mut impl io::Read,
    next_tag: &mut u8,
    expected_tag: u8,
) -> io::Result<Option<T>> {
    if *next_tag != expected_tag {
        return Ok(None);
    }
    let value = T::deserialize_reader(reader)?;
    *next_tag = u8::deserialize_reader(reader)?;
    Ok(Some(value))
}

impl Statement for CommandOrder {
    const DOMAIN: &'static str = "orbital/1/command";
}

impl CommandOrder {
    pub fn compute_id(&self) -> CommandId {
        self.derive_id(self.compute_hash())
    }

    /// Returns the first time at which the command may start.
    pub fn get_start_time(&self) -> MissionTime {
        self.execute_at.unwrap_or(self.not_before)
    }

    /// Returns the last time at which the command may start.
    pub fn get_start_deadline(&self) -> MissionTime {
        let tolerance_ms = self.extensions.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS);
        self.execute_at.map_or(self.not_after, |time| time.add_ms(tolerance_ms).min(self.not_after))
    }

    /// Returns whether the order depends on no time inside its window and on no other command.
    pub fn is_unconditional(&self) -> bool {
        self.execute_at.is_none() && self.list_required_commands().next().is_none()
    }

    /// Returns whether the target still has the record of `predecessor` at this order's last start time.
    pub fn can_follow(&self, predecessor: &Self) -> bool {
        predecessor.satellite == self.satellite
            && self.get_start_deadline() <= predecessor.not_after.add_ms(SUCCESS_RETENTION_MS)
    }

    /// Returns the order of format 3 that cancels this one. It has the same window, but the gate applies it on arrival.
    ///
    /// See [`SignedCommand::may_cancel`] for who must sign it.
    pub fn create_cancellation(&self, nonce: [u8; 16]) -> Self {
        self.create_control_order(nonce, CommandAction::Cancel { order_hash: self.compute_hash() })
    }

    /// Returns the order that lets this command, which is of `class` and held, run until the end of `boot`.
    pub fn create_confirmation(&self, nonce: [u8; 16], boot: BootId, class: CommandClass) -> Self {
        let mut order =
            self.create_control_order(nonce, CommandAction::Confirm { order_hash: self.compute_hash(), boot });
        order.extensions.needs_approver = class == CommandClass::Hazardous || self.extensions.needs_approver;
        order
    }

    /// Returns the command that this order cancels, if it is a cancellation of format 3. See [`Self::list_cancelled_ids`].
    pub fn compute_cancelled_id(&self) -> Option<CommandId> {
        match self.action {
            CommandAction::Cancel { order_hash } => Some(self.derive_id(order_hash)),
            _ => None,
        }
    }

    /// Returns the command that this order confirms, if it is a confirmation.
    pub fn compute_confirmed_id(&self) -> Option<CommandId> {
        match self.action {
            CommandAction::Confirm { order_hash, .. } => Some(self.derive_id(order_hash)),
            _ => None,
        }
    }

    /// Returns the command that this order confirms, or cancels in format 3. See [`Self::list_target_ids`].
    pub fn compute_target_id(&self) -> Option<CommandId> {
        self.compute_cancelled_id().or_else(|| self.compute_confirmed_id())
    }

    /// Returns whether an outcome of `kind` ends the delivery of this order. A gate signs [`OutcomeKind::Cancelled`] for
    /// an identifier whose order it has not seen, and that must not void a cancellation.
    pub fn is_ended_by(&self, kind: OutcomeKind) -> bool {
        kind.is_terminal() && !(kind == OutcomeKind::Cancelled && self.action.is_cancellation())
    }

    /// Returns whether the order needs an operator and a different approver under `registry`.
    pub fn needs_two_signers(&self, registry: &Registry) -> bool {
        self.extensions.needs_approver || registry.hazard_table.classify_action(&self.action) == CommandClass::Hazardous
    }

    /// Returns whether the order is void while it is hazardous, because its first signature is a mission gate's.
    pub fn is_routine_only(&self) -> bool {
        self.extensions.is_routine_only || self.nonce.ends_with(&ROUTINE_ONLY_MARKER)
    }

    /// Changes the identifier, unless [`Self::is_routine_only`] returns that value already.
    pub fn set_routine_only(&mut self, is_routine_only: bool, format: FleetFormat) {
        if is_routine_only == self.is_routine_only() {
            return;
        }
        self.extensions.is_routine_only = is_routine_only && format >= FleetFormat::V4;
        let needs_marker = is_routine_only && !self.extensions.is_routine_only;
        let suffix = self.nonce.last_chunk_mut().expect("the marker is shorter than a nonce");
        if needs_marker != (*suffix == ROUTINE_ONLY_MARKER) {
            *suffix = if needs_marker { ROUTINE_ONLY_MARKER } else { Default::default() };
        }
    }

    fn create_control_order(&self, nonce: [u8; 16], action: CommandAction) -> Self {
        let extensions = OrderExtensions { owner: self.extensions.owner, ..Default::default() };
        Self { nonce, execute_at: None, predecessor: None, extensions, action, ..*self }
    }

    /// A cancellation or confirmation can name only a command with its own satellite, incarnation and `not_after`. A
    /// gate that accepts it therefore still remembers that command, and knows for how long to block it. With an owner,
    /// the same holds for the owner and `not_before`, from which the gate judges a cancellation of an unseen command.
    fn derive_id(&self, order_hash: Hash) -> CommandId {
        self.create_target(order_hash).compute_id(self.satellite)
    }
}
