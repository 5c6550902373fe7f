//! Repetitions: changes that restate the edits of evicted differences, each under its original sequence number.
//!
//! A change's own number orders its eviction. If it also ordered the repeated edits, they would overtake a delayed change.

use crate::{MAX_DIFFERENCE_CONTACT_COUNT, PlanDifference, PlanError};
use orbital_protocol::{PlanChange, PlanChangeSet};

const FORMAT_VERSION: u8 = 3;

/// The version, and the original sequence number and the encoding of each difference.
type EncodedRepetition = (u8, Vec<(u64, Vec<u8>)>);

/// Needs format 4 of the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Repetition {
    /// Each with its original sequence number.
    pub differences: Vec<(u64, PlanDifference)>,
}

/// The difference of a change, or one of those that it repeats.
pub(crate) struct OrderedDifference<'a> {
    pub change: &'a PlanChange,
    /// The index of `change` in its set.
    pub change_index: usize,
    pub sequence: u64,
    /// It may be invalid, and then changes nothing.
    pub encoding: std::borrow::Cow<'a, [u8]>,
}

impl Repetition {
    pub fn encode(&self) -> Vec<u8> {
        let parts = self.differences.iter().map(|(sequence, difference)| (*sequence, difference.encode()));
        let encoded: EncodedRepetition = (FORMAT_VERSION, parts.collect());
        let mut bytes = Vec::new();
        postcard::to_extend(&encoded, &mut bytes).expect("encoding to memory does not fail");
        bytes
    }

    /// Accepts only the output of [`Self::encode`], with at most [`MAX_DIFFERENCE_CONTACT_COUNT`] contacts in all.
    pub fn decode(bytes: &[u8]) -> Result<Self, PlanError> {
        if bytes.first() != Some(&FORMAT_VERSION) {
            return Err(PlanError::NotCanonical);
        }
        let (_, parts): EncodedRepetition = postcard::from_bytes(bytes).map_err(|_| PlanError::NotCanonical)?;
        let parts = parts.into_iter().map(|(sequence, encoding)| Ok((sequence, PlanDifference::decode(&encoding)?)));
        Some(Self { differences: parts.collect::<Result<_, PlanError>>()? })
            .filter(|repetition| {
                repetition.count_contacts() <= MAX_DIFFERENCE_CONTACT_COUNT && repetition.encode() == bytes
            })
            .ok_or(PlanError::NotCanonical)
    }

    pub fn count_contacts(&self) -> usize {
        self.differences.iter().map(|(_, difference)| difference.count_contacts()).sum()
    }
}

/// Lists the differences in the order in which they apply.
///
/// A repeated one follows the originals with its number, because only edits that have prevailed over those are repeated.
pub(crate) fn order_differences(changes: &PlanChangeSet) -> Vec<OrderedDifference<'_>> {
    let mut originals = Vec::new();
    let mut repeated = Vec::new();
    for (change_index, (_, signed)) in changes.list_changes().enumerate() {
        let change = &signed.change;
        let create_item = |sequence, encoding| OrderedDifference { change, change_index, sequence, encoding };
        match Repetition::decode(&change.difference) {
            // No edit may apply later than its change, or no later draft could revert it.
            Ok(Repetition { differences }) => {
                repeated.extend(differences.into_iter().map(|(sequence, difference)| {
                    create_item(sequence.min(change.sequence), difference.encode().into())
                }))
            }
            Err(_) => originals.push(create_item(change.sequence, change.difference.as_slice().into())),
        }
    }
    originals.append(&mut repeated);
    originals.sort_by_key(|difference| difference.sequence);
    originals
}

impl OrderedDifference<'_> {
    pub fn decode(&self) -> Option<PlanDifference> {
        PlanDifference::decode(&self.encoding).ok()
    }

    pub fn has_request_marker(&self) -> bool {
        PlanDifference::has_request_marker(&self.encoding)
    }
}
