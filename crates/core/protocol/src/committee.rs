//! The satellites that vote or wait to, and the sizes of their quorums.

use crate::{codec::Statement, derive::*, extension::EXTENSION_MARKER, *};
use borsh::io;
use std::fmt;

/// See [`Committee::is_large`].
pub const MAX_SMALL_COMMITTEE_SIZE: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Satellite {
    pub id: NodeId,
    pub keys: NodeKeys,
}

/// How many fast votes finalize a block in a committee that release 10e8ad4 has started. Stored certificates need it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FastQuorum {
    #[default]
    Off,
    /// 28 of 31.
    High,
    /// 26 of 31.
    Medium,
    /// 21 of 31.
    Low,
}

impl FastQuorum {
    /// Returns `None` for [`Self::Off`]. The size is at least that of the two-phase quorum, and at most `member_count`.
    pub fn compute_size(self, member_count: usize) -> Option<usize> {
        let quorum_size = compute_quorum_size(member_count);
        let fault_count = member_count.saturating_sub(quorum_size);
        let size = match self {
            Self::Off => return None,
            Self::High => (2 * member_count + 2 * fault_count + 1).div_ceil(3),
            Self::Medium => (member_count + 2 * fault_count + 1).div_ceil(2),
            Self::Low => quorum_size,
        };
        Some(size.max(quorum_size))
    }
}

impl fmt::Display for FastQuorum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// What makes an entry root-final besides a commit certificate.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum FinalityMode {
    /// Nothing. Committees of the first format have this value. Entries wait about twice as long as with `Witness`, but
    /// the root rules on every fork at its closing.
    #[default]
    TwoPhase,
    /// A fast certificate from release 10e8ad4; otherwise it acts as `TwoPhase`. The quorum is not [`FastQuorum::Off`].
    Fast(FastQuorum),
    /// A witness certificate, which halves the wait. Only fleets of release a96668e5 have it, since a forked center and one
    /// faulty proposer can then leave entries contested for good (`journal/bug-undecided-tail.md`).
    Witness,
    /// A witness certificate, for the checkpoints that [`Registry::get_endorsers`] have endorsed. It needs format 4.
    Endorsed,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("finality mode `{0}` is unknown, expected `witness` or `two-phase`")]
pub struct FinalityModeError(String);

impl std::str::FromStr for FinalityMode {
    type Err = FinalityModeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "witness" => Ok(Self::Endorsed),
            "plain-witness" => Ok(Self::Witness),
            "two-phase" => Ok(Self::TwoPhase),
            _ => Err(FinalityModeError(text.to_owned())),
        }
    }
}

impl std::fmt::Display for FinalityMode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::TwoPhase | Self::Fast(_) => "two-phase",
            Self::Witness => "plain-witness",
            Self::Endorsed => "witness",
        })
    }
}

impl From<FastQuorum> for FinalityMode {
    fn from(quorum: FastQuorum) -> Self {
        if quorum == FastQuorum::Off { Self::TwoPhase } else { Self::Fast(quorum) }
    }
}

impl FinalityMode {
    /// The mode of a new fleet that [can endorse](crate::FleetSpec::can_endorse). `default` is that of the first format.
    pub const FOR_NEW_FLEETS: Self = Self::Endorsed;
    /// The other modes encode as their [`FastQuorum`].
    const WITNESS_TAG: u8 = 4;
    const ENDORSED_TAG: u8 = 5;

    pub fn get_fast_quorum(self) -> FastQuorum {
        match self {
            Self::Fast(quorum) => quorum,
            Self::TwoPhase | Self::Witness | Self::Endorsed => FastQuorum::Off,
        }
    }
}

impl BorshSerialize for FinalityMode {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Witness => writer.write_all(&[Self::WITNESS_TAG]),
            Self::Endorsed => writer.write_all(&[Self::ENDORSED_TAG]),
            Self::TwoPhase | Self::Fast(_) => BorshSerialize::serialize(&self.get_fast_quorum(), writer),
        }
    }
}

impl BorshDeserialize for FinalityMode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            Self::WITNESS_TAG => Ok(Self::Witness),
            Self::ENDORSED_TAG => Ok(Self::Endorsed),
            tag => FastQuorum::try_from_slice(&[tag]).map(Self::from),
        }
    }
}

/// Every satellite of the fleet. The chain of committees in a proof thus holds each key that a satellite has had.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "CommitteeJson", into = "CommitteeJson")]
pub struct Committee {
    pub epoch: u32,
    /// It is part of the committee, so that the chain of committees in a proof determines it.
    pub finality: FinalityMode,
    /// The voters with their voting keys, in strictly ascending order of `id`. The bitmaps of certificates index it.
    pub members: Vec<Satellite>,
    /// The registered keys that do not vote yet, in the same order: those of a new satellite, or the next ones of a member.
    pub candidates: Vec<Satellite>,
    /// How many more than a third of the members may be Byzantine, because the candidates may be the honest ones.
    pub excess_fault_count: u16,
}

impl Statement for Committee {
    const DOMAIN: &'static str = "orbital/1/committee";
}

impl Committee {
    pub fn new(epoch: u32, finality: FinalityMode, members: Vec<Satellite>) -> Self {
        Self { epoch, finality, members, candidates: Vec::new(), excess_fault_count: 0 }
    }

    /// Returns whether the fleet saves bytes and work at some cost in waits. With up to 64 voters, it takes about 15 kB of a
    /// pass to give every satellite all votes and outcomes.
    pub fn is_large(&self) -> bool {
        self.members.len() > MAX_SMALL_COMMITTEE_SIZE
    }

    /// Returns more than two thirds of the members, and enough for two quorums to share an honest one.
    pub fn get_quorum_size(&self) -> usize {
        let member_count = self.members.len();
        compute_quorum_size(member_count).max((member_count + self.get_byzantine_count()) / 2 + 1)
    }

    /// Returns how many members may be Byzantine without a loss of safety.
    pub fn get_byzantine_count(&self) -> usize {
        compute_fault_count(self.members.len()) + usize::from(self.excess_fault_count)
    }

    /// Returns how many members a quorum can do without.
    pub fn get_fault_count(&self) -> usize {
        self.members.len().saturating_sub(self.get_quorum_size())
    }

    /// Returns how many votes form a certificate of `phase`, or `None` if the committee has no such certificate.
    pub fn get_certificate_size(&self, phase: Phase) -> Option<usize> {
        match phase {
            Phase::Prepare | Phase::Commit => Some(self.get_quorum_size()),
            Phase::Fast => self.finality.get_fast_quorum().compute_size(self.members.len()),
            Phase::Witness => self.has_witness_votes().then(|| self.get_quorum_size()),
        }
    }

    pub fn has_witness_votes(&self) -> bool {
        matches!(self.finality, FinalityMode::Witness | FinalityMode::Endorsed)
    }

    pub fn has_endorsers(&self) -> bool {
        self.finality == FinalityMode::Endorsed
    }

    /// Returns whether this committee's witness votes prove the anchor of an undisputed log with the flag `is_endorsed`.
    pub fn can_witness_anchor(&self, is_endorsed: bool) -> bool {
        is_endorsed || !self.has_endorsers()
    }

    pub(crate) fn allows_emergency_release(&self) -> bool {
        let size = self.get_certificate_size(Phase::Fast);
        size.is_some() && size < FastQuorum::High.compute_size(self.members.len())
    }

    pub fn get_index(&self, satellite: NodeId) -> Option<usize> {
        membership::find_satellite(&self.members, satellite).ok()
    }

    /// Returns the voting keys of a member. See [`Self::get_satellite_keys`] for any satellite.
    pub fn get_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        Some(&self.members[self.get_index(satellite)?].keys)
    }

    pub fn verify_member_signature(
        &self,
        context: &CryptoContext,
        signer: NodeId,
        statement: &impl Statement,
        signature: &Ed25519Signature,
    ) -> Result<(), CertificateError> {
        let keys = self.get_keys(signer).ok_or(CertificateError::InvalidSigner)?;
        let is_valid = context.verify_ed25519(&keys.ed25519, statement, signature);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}

/// The JSON form of a [`Committee`], which stored proofs and genesis files fix.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitteeJson {
    epoch: u32,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    fast_quorum: FastQuorum,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    has_witness_votes: bool,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    has_endorsers: bool,
    members: Vec<Satellite>,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    candidates: Vec<Satellite>,
    #[serde(default, skip_serializing_if = "extension::is_default")]
    excess_fault_count: u16,
}

impl From<Committee> for CommitteeJson {
    fn from(committee: Committee) -> Self {
        Self {
            epoch: committee.epoch,
            fast_quorum: committee.finality.get_fast_quorum(),
            has_witness_votes: committee.has_witness_votes(),
            has_endorsers: committee.has_endorsers(),
            members: committee.members,
            candidates: committee.candidates,
            excess_fault_count: committee.excess_fault_count,
        }
    }
}

impl TryFrom<CommitteeJson> for Committee {
    type Error = &'static str;

    fn try_from(json: CommitteeJson) -> Result<Self, Self::Error> {
        let finality = match (json.has_witness_votes, json.fast_quorum, json.has_endorsers) {
            (false, quorum, false) => quorum.into(),
            (false, _, true) => return Err("a committee with has_endorsers must have has_witness_votes"),
            (true, FastQuorum::Off, false) => FinalityMode::Witness,
            (true, FastQuorum::Off, true) => FinalityMode::Endorsed,
            (true, ..) => return Err("a committee with has_witness_votes must have no fast_quorum"),
        };
        let CommitteeJson { epoch, members, candidates, excess_fault_count, .. } = json;
        Ok(Self { epoch, finality, members, candidates, excess_fault_count })
    }
}

/// With two phases and no candidate the encoding is that of the first format. Another mode precedes the member count,
/// and the candidates precede the epoch, each after [`EXTENSION_MARKER`], which neither of those ever equals.
impl BorshSerialize for Committee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.candidates.is_empty() || self.excess_fault_count != 0 {
            BorshSerialize::serialize(&(EXTENSION_MARKER, &self.candidates, self.excess_fault_count), writer)?;
        }
        BorshSerialize::serialize(&self.epoch, writer)?;
        if self.finality != FinalityMode::TwoPhase {
            BorshSerialize::serialize(&(EXTENSION_MARKER, self.finality), writer)?;
        }
        BorshSerialize::serialize(&self.members, writer)
    }
}

impl BorshDeserialize for Committee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ((candidates, excess_fault_count), mut reader) = extension::read_extension(reader, "committee")?;
        let epoch = u32::deserialize_reader(&mut reader)?;
        let (finality, mut reader) = extension::read_extension(&mut reader, "committee")?;
        let members = BorshDeserialize::deserialize_reader(&mut reader)?;
        Ok(Self { epoch, finality, members, candidates, excess_fault_count })
    }
}
