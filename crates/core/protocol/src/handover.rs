//! One step of the chain of committees, by which a head verifies from genesis.

use crate::{derive::*, *};
use borsh::io;

/// Precedes a difference. A whole committee starts with its epoch or the extension marker, and no handover leads to epoch 0.
const DIFFERENCE_MARKER: [u8; 4] = [0; 4];

/// A final header of one committee that names the next.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "HandoverJson", into = "HandoverJson")]
pub struct Handover {
    pub head: CertifiedHeader,
    pub committee: NextCommittee,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum NextCommittee {
    /// The change was made in format 3.
    Whole(Hashed<Committee>),
    /// From the encoding of the committee that has signed the handover.
    Difference(Difference),
}

impl Handover {
    /// `head` is signed by `committee`, and names `next`.
    pub fn new(head: CertifiedHeader, committee: &Committee, next: &Hashed<Committee>, format: FleetFormat) -> Self {
        let committee = if format < FleetFormat::V4 {
            NextCommittee::Whole(next.clone())
        } else {
            NextCommittee::Difference(Difference::compute(&codec::encode(committee), &codec::encode(next)))
        };
        Self { head, committee }
    }

    /// Returns the epoch of the next committee.
    pub fn get_next_epoch(&self) -> u32 {
        self.head.header.committee_epoch.saturating_add(1)
    }

    /// Returns the successor of `committee`, if it is the one that the header names. No signature is verified.
    pub fn build_committee(&self, committee: &Committee) -> Option<Hashed<Committee>> {
        let next: Hashed<Committee> = match &self.committee {
            NextCommittee::Whole(next) => next.clone(),
            NextCommittee::Difference(difference) => {
                codec::decode(&difference.apply(&codec::encode(committee))?).ok()?
            }
        };
        (next.epoch == self.get_next_epoch() && next.get_hash() == self.head.header.state.committee_hash)
            .then_some(next)
    }
}

impl RootSnapshot {
    /// Rebuilds every committee since genesis, the first one first. It ends early unless the snapshot is valid.
    pub fn list_committees(&self, genesis: &Genesis) -> impl Iterator<Item = Hashed<Committee>> {
        self.list_committees_from(genesis.registry.committee.clone())
    }

    /// The same from `first`, one of those committees, on.
    pub fn list_committees_from(&self, first: Hashed<Committee>) -> impl Iterator<Item = Hashed<Committee>> + use<'_> {
        let mut handovers = self.handovers.iter().skip(first.epoch as usize);
        std::iter::successors(Some(first), move |committee| handovers.next()?.build_committee(committee))
    }
}

impl EntryProof {
    /// In format 4, a proof travels without its handovers, since its recipient needs a head that holds them anyway.
    pub fn omit_handovers(mut self, format: FleetFormat) -> Self {
        if format >= FleetFormat::V4 {
            self.handovers = Vec::new();
        }
        self
    }

    /// Returns whether the proof has the handovers to its committee, or `head` does.
    pub fn is_committee_known(&self, head: &RootSnapshot) -> bool {
        self.handovers.len().max(head.handovers.len()) >= self.root_record.head.header.committee_epoch as usize
    }

    /// Adds the omitted handovers, as far as `head` has them.
    pub fn restore_handovers(&mut self, head: &RootSnapshot) {
        let needed = head.handovers.iter().take(self.root_record.head.header.committee_epoch as usize);
        self.handovers.extend(needed.skip(self.handovers.len()).cloned());
    }
}

impl BorshSerialize for NextCommittee {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Whole(committee) => BorshSerialize::serialize(committee, writer),
            Self::Difference(difference) => BorshSerialize::serialize(&(DIFFERENCE_MARKER, difference), writer),
        }
    }
}

impl BorshDeserialize for NextCommittee {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = <[u8; 4]>::deserialize_reader(reader)?;
        if prefix == DIFFERENCE_MARKER {
            return Difference::deserialize_reader(reader).map(Self::Difference);
        }
        Hashed::deserialize_reader(&mut io::Read::chain(&prefix[..], reader)).map(Self::Whole)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HandoverJson {
    head: CertifiedHeader,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    committee: Option<Hashed<Committee>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    committee_difference: Option<Difference>,
}

impl From<Handover> for HandoverJson {
    fn from(Handover { head, committee }: Handover) -> Self {
        match committee {
            NextCommittee::Whole(committee) => Self { head, committee: Some(committee), committee_difference: None },
            NextCommittee::Difference(difference) => {
                Self { head, committee: None, committee_difference: Some(difference) }
            }
        }
    }
}

impl TryFrom<HandoverJson> for Handover {
    type Error = &'static str;

    fn try_from(json: HandoverJson) -> Result<Self, Self::Error> {
        let committee = match (json.committee, json.committee_difference) {
            (Some(committee), None) => NextCommittee::Whole(committee),
            (None, Some(difference)) => NextCommittee::Difference(difference),
            _ => return Err("a handover must have exactly one of committee and committee_difference"),
        };
        Ok(Self { head: json.head, committee })
    }
}
