//! Entries, the submissions that carry them and the leaves that record them.

use crate::{
    codec::{self, Statement},
    derive::*,
    *,
};
use borsh::io;
use orbital_merkle::{BatchHasher, NodeSource, SourceError, hash_leaf};

pub const MAX_SUBMISSION_ENTRY_COUNT: usize = 4096;
pub const MAX_SUBMISSION_BYTES: usize = 256 * 1024;
/// Keeps every leaf under the 65,536 bytes that a C2SP entry bundle allows.
pub const MAX_ENTRY_BYTES: usize = 65_000;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Entry {
    /// The SHA-256 digest of a telemetry packet.
    Telemetry {
        satellite: NodeId,
        digest: Hash,
    },
    /// A command that reached the satellite by other means. It is recorded and never uplinked.
    CommandRecord {
        satellite: NodeId,
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
    OperatorAction {
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
    /// A command to deliver to the on-board gate once it has the signatures and the finality that its class needs.
    Command(Box<SignedCommand>),
    /// What a gateway did with a command.
    Delivery(Box<Delivery>),
    /// What the target did with a command, as satellites signed it before they kept an outcome chain.
    Outcome(Box<SignedOutcome>),
    Governance(Box<SignedGovernance>),
    /// The last entry of an epoch that ends as planned.
    Closing,
    /// A link of a satellite's outcome chain that holds a single outcome. Its JSON extends that of [`Self::Outcome`].
    #[serde(rename = "outcome", skip_deserializing)]
    ChainedOutcome(Box<SignedLink>),
    /// Any other link of that chain, such as an [`OutcomeBatch`].
    #[serde(skip_deserializing)]
    ChainLink(Box<SignedLink>),
    #[serde(skip_deserializing)]
    ChainHead(Box<ReceivedChainHead>),
    PlanChange(Box<SignedPlanChange>),
    /// The file of an [`Attachment`]. It needs format 4.
    Attachment {
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
}

impl Entry {
    /// Returns whether validators act on the entry besides storing it. Stores index these entries.
    pub fn is_control(&self) -> bool {
        !matches!(self, Self::Telemetry { .. } | Self::CommandRecord { .. } | Self::OperatorAction { .. })
    }

    pub fn get_command(&self) -> Option<&SignedCommand> {
        if let Self::Command(command) = self { Some(command) } else { None }
    }

    pub fn get_order(&self) -> Option<&CommandOrder> {
        self.get_command().map(|command| &command.order)
    }

    pub fn get_attachment(&self) -> Option<&[u8]> {
        if let Self::Attachment { bytes } = self { Some(bytes) } else { None }
    }

    /// Returns the content of an operator action that is valid UTF-8.
    pub fn get_text(&self) -> Option<&str> {
        let Self::OperatorAction { bytes } = self else { return None };
        str::from_utf8(bytes).ok()
    }

    /// Returns the roles of which the entry's submitter needs one.
    pub fn get_permitted_roles(&self) -> &'static [Role] {
        match self {
            Self::Telemetry { .. } | Self::CommandRecord { .. } | Self::OperatorAction { .. } => {
                &[Role::Submitter, Role::Operator]
            }
            Self::Command(_) | Self::Governance(_) => &[Role::Operator, Role::Approver],
            Self::Delivery(_)
            | Self::Outcome(_)
            | Self::ChainedOutcome(_)
            | Self::ChainLink(_)
            | Self::ChainHead(_) => &[Role::Gateway],
            Self::PlanChange(_) => &[Role::Planner, Role::Operator],
            Self::Attachment { .. } => &[Role::Operator],
            Self::Closing => &[],
        }
    }
}

/// Entries that one client signs together. `(log, client, sequence)` identifies it for good.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Submission {
    pub log: LogId,
    pub client: PrincipalId,
    /// Consecutive per log and client, from 0.
    pub sequence: u64,
    pub stream: SubmissionStream,
    pub entries: Vec<Entry>,
}

impl BorshSerialize for Submission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let position = StreamPosition { sequence: self.sequence, stream: self.stream };
        BorshSerialize::serialize(&(self.log, self.client, position, &self.entries), writer)
    }
}

impl BorshDeserialize for Submission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (log, client, StreamPosition { sequence, stream }, entries) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { log, client, sequence, stream, entries })
    }
}

impl Statement for Submission {
    const DOMAIN: &'static str = "orbital/1/submission";
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    #[error("entry_count {0} is outside 1..={MAX_SUBMISSION_ENTRY_COUNT}")]
    InvalidEntryCount(usize),
    #[error("sequence {0} exceeds the limit of {MAX_SEQUENCE} per key and epoch")]
    SequenceTooLarge(u64),
    #[error("submission has {0} bytes; the limit is {MAX_SUBMISSION_BYTES}")]
    SubmissionTooLarge(usize),
    #[error("entry at position {position} has {size} bytes; the limit is {MAX_ENTRY_BYTES}")]
    EntryTooLarge { position: usize, size: usize },
    #[error("client {0} is not registered or was revoked")]
    UnknownClient(PrincipalId),
    #[error("client {client} has none of the roles {roles:?} that the entry at position {position} requires")]
    MissingRole { client: PrincipalId, position: usize, roles: &'static [Role] },
}

impl Submission {
    pub fn sign(self, context: &CryptoContext, signer: &dyn Signer) -> SignedSubmission {
        SignedSubmission { signature: context.sign_ed25519(signer, &self), submission: self }
    }

    pub fn check_limits(&self) -> Result<(), SubmissionError> {
        if !(1..=MAX_SUBMISSION_ENTRY_COUNT).contains(&self.entries.len()) {
            return Err(SubmissionError::InvalidEntryCount(self.entries.len()));
        }
        if self.sequence > MAX_SEQUENCE {
            return Err(SubmissionError::SequenceTooLarge(self.sequence));
        }
        let mut total_size = 0;
        for (position, entry) in self.entries.iter().enumerate() {
            let size = codec::get_encoded_size(entry);
            if size > MAX_ENTRY_BYTES {
                return Err(SubmissionError::EntryTooLarge { position, size });
            }
            total_size += size;
        }
        if total_size > MAX_SUBMISSION_BYTES {
            return Err(SubmissionError::SubmissionTooLarge(total_size));
        }
        Ok(())
    }

    /// Returns the leaf of the entry at `position`, as ordered at `time`.
    pub fn create_leaf(&self, time: MissionTime, position: u16) -> Option<Leaf> {
        let entry = self.entries.get(usize::from(position))?.clone();
        Some(Leaf::from_header(self.create_leaf_header(time, position), entry))
    }

    fn create_leaf_header(&self, time: MissionTime, position: u16) -> LeafHeader {
        LeafHeader::new(time, self.client, self.sequence, self.stream, position)
    }

    /// Returns the hash of each leaf, as ordered at `time`, without building the leaves.
    pub fn hash_leaves(&self, time: MissionTime) -> impl Iterator<Item = Hash> + '_ {
        let mut buffer = Vec::with_capacity(128);
        let mut hasher = BatchHasher::with_capacity(self.entries.len());
        for (entry, position) in self.entries.iter().zip(0..=u16::MAX) {
            buffer.clear();
            borsh::to_writer(&mut buffer, &(self.create_leaf_header(time, position), entry))
                .expect("encoding to memory does not fail");
            hasher.add_leaf(&buffer);
        }
        hasher.take_hashes().into_iter()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSubmission {
    pub submission: Submission,
    pub signature: Ed25519Signature,
}

impl SignedSubmission {
    /// Returns the unsigned submission that ends `log`. Validators vote for it only once the root has replaced them.
    pub fn create_closing(log: LogId) -> Self {
        let submission = Submission {
            log,
            client: PrincipalId::LEDGER,
            sequence: 0,
            stream: Default::default(),
            entries: vec![Entry::Closing],
        };
        Self { submission, signature: Ed25519Signature([0; 64]) }
    }

    pub fn is_closing(&self) -> bool {
        self.submission.client == PrincipalId::LEDGER && *self == Self::create_closing(self.submission.log)
    }

    /// Checks limits and roles, and returns the signature claim, which the caller must still verify.
    pub fn authorize(&self, context: &CryptoContext, registry: &Registry) -> Result<Ed25519Claim, SubmissionError> {
        Ok(context.create_claim(self.check_permissions(registry)?, &self.submission, &self.signature))
    }

    /// Checks limits and roles, and returns the key under which the caller must still verify the signature.
    pub fn check_permissions<'a>(&self, registry: &'a Registry) -> Result<&'a Ed25519PublicKey, SubmissionError> {
        self.submission.check_limits()?;
        let client = self.submission.client;
        let (key, client_roles) = registry.get_client(client).ok_or(SubmissionError::UnknownClient(client))?;
        for (position, entry) in self.submission.entries.iter().enumerate() {
            let roles = entry.get_permitted_roles();
            let has_role = |held_roles: &[Role]| roles.iter().any(|role| held_roles.contains(role));
            // Otherwise, revoking the last holder of these roles would leave the governance keys without effect.
            let is_open_to_all = || {
                matches!(entry, Entry::Governance(_))
                    && !registry.principals.values().any(|principal| has_role(&principal.roles))
            };
            if !has_role(client_roles) && !is_open_to_all() {
                return Err(SubmissionError::MissingRole { client, position, roles });
            }
        }
        Ok(key)
    }
}

/// An entry as the tree records it. Its encoding is the RFC 6962 leaf input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Leaf {
    /// The mission time of the ground block. It never decreases along a log.
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
    pub client: PrincipalId,
    pub sequence: u64,
    /// See [`SubmissionStream::get_tag`].
    #[serde(skip_serializing_if = "extension::is_default")]
    pub stream_tag: u32,
    /// The whole identifier of the stream, if its submission asks for that. JSON has it as 16 hexadecimal digits.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_stream_id")]
    pub stream_id: Option<u64>,
    /// The entry's index within its submission.
    pub position: u16,
    pub entry: Entry,
}

fn serialize_stream_id<S: serde::Serializer>(stream_id: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    Serialize::serialize(&stream_id.map(|id| format!("{id:016x}")), serializer)
}

impl BorshSerialize for Leaf {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.get_header(), &self.entry), writer)
    }
}

impl BorshDeserialize for Leaf {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, entry) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_header(header, entry))
    }
}

impl Leaf {
    pub fn from_header(header: LeafHeader, entry: Entry) -> Self {
        let LeafHeader { time, client, sequence, stream_tag, stream_id, position } = header;
        Self { time, client, sequence, stream_tag, stream_id, position, entry }
    }

    pub fn get_header(&self) -> LeafHeader {
        let Self { time, client, sequence, stream_tag, stream_id, position, .. } = *self;
        LeafHeader { time, client, sequence, stream_tag, stream_id, position }
    }

    pub fn compute_hash(&self) -> Hash {
        hash_leaf(&codec::encode(self))
    }
}

/// Read access to the committed entries of one log.
pub trait LogView: NodeSource {
    fn get_size(&self) -> u64;
    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError>;

    /// Returns the time of the leaf at `index`.
    fn read_time(&self, index: u64) -> Result<MissionTime, SourceError> {
        Ok(self.read_leaf(index)?.time)
    }

    /// Extends `frontier` to `end_index` with the leaves between two submissions. Only a simulated log has such leaves.
    fn append_skipped_leaves(&self, _frontier: &mut orbital_merkle::CompactRange, _end_index: u64) {}
}
