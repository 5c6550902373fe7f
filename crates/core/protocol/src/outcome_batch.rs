//! The outcomes of many commands of sequences, in one link of a satellite's chain.

use crate::codec::{self, DecodeError};
use crate::packed_commands::{deflate_value, inflate_value};
use crate::{derive::*, *};
use borsh::io;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

/// Leaves space for the other fields of a link within [`MAX_LINK_BYTES`].
const MAX_BATCH_BYTES: usize = MAX_LINK_BYTES - 256;

/// Up to [`MAX_SEQUENCE_COMMAND_COUNT`] outcomes of different commands, in the order of the gate's decisions. Either none
/// or each of them has a copy. Cloning copies nothing.
#[derive(Debug, Clone)]
pub struct OutcomeBatch(Arc<DecodedBatch>);

#[derive(Debug)]
struct DecodedBatch {
    encoded: EncodedBatch,
    outcomes: Vec<Outcome>,
    /// Unpacked on first use, since a copy takes over 20 times its packed size and gateways read none.
    copies: OnceLock<Vec<CommandCopy>>,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct EncodedBatch {
    /// The copies, which then supply the identifiers.
    copies: Option<(Receipt, PackedCommands)>,
    /// The deflated list of [`OutcomeRow`]s.
    rows: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OutcomeRow {
    command: Option<CommandId>,
    center: NodeId,
    satellite: NodeId,
    kind: OutcomeKind,
    /// The wrapping difference from the time of the row before it.
    elapsed_ms: u64,
}

impl OutcomeBatch {
    /// `copies` is empty, or has that of each of `outcomes`. Returns `None` if they do not fit in one batch, as when the copies
    /// differ in their sequence or their receipt.
    pub fn new(outcomes: &[Outcome], copies: &[&CommandCopy]) -> Option<Self> {
        let mut previous_time = MissionTime::ZERO;
        let create_row = |&Outcome { command, center, satellite, kind, time }: &Outcome| {
            let elapsed_ms = time.0.wrapping_sub(std::mem::replace(&mut previous_time, time).0);
            OutcomeRow { command: copies.is_empty().then_some(command), center, satellite, kind, elapsed_ms }
        };
        let rows = deflate_value(&Vec::from_iter(outcomes.iter().map(create_row)));
        let encoded = EncodedBatch { copies: if copies.is_empty() { None } else { Some(pack_copies(copies)?) }, rows };
        let fits = codec::get_encoded_size(&encoded) <= MAX_BATCH_BYTES;
        Self::from_encoded(encoded).ok().filter(|batch| fits && batch.list_outcomes() == outcomes)
    }

    /// Returns the batch with `rows` of [`Self::get_encoded_rows`], whose copies are `leaves` under `receipt`.
    pub fn from_encoded_rows(rows: Vec<u8>, receipt: Receipt, leaves: &[IncludedLeaf]) -> Option<Self> {
        let packed = PackedCommands::pack_leaves(receipt.checkpoint.size, leaves)?;
        Self::from_encoded(EncodedBatch { copies: Some((receipt, packed)), rows }).ok()
    }

    /// Returns all of the batch but its copies.
    pub fn get_encoded_rows(&self) -> &[u8] {
        &self.0.encoded.rows
    }

    pub fn list_outcomes(&self) -> &[Outcome] {
        &self.0.outcomes
    }

    pub fn list_copies(&self) -> &[CommandCopy] {
        self.0.copies.get_or_init(|| self.0.encoded.unpack_copies().expect("the copies were unpacked before"))
    }

    pub fn get_receipt(&self) -> Option<&Receipt> {
        self.0.encoded.copies.as_ref().map(|(receipt, _)| receipt)
    }

    fn from_encoded(encoded: EncodedBatch) -> Result<Self, DecodeError> {
        let rows: Vec<OutcomeRow> = inflate_value(&encoded.rows)?;
        let copies = encoded.unpack_copies()?;
        let row_count = rows.len();
        let mut time = MissionTime::ZERO;
        let create_outcome = |(index, row): (usize, OutcomeRow)| {
            let command = row.command.xor(copies.get(index).map(|copy| copy.command.order.compute_id()))?;
            time = MissionTime(time.0.wrapping_add(row.elapsed_ms));
            Some(Outcome { command, center: row.center, satellite: row.satellite, kind: row.kind, time })
        };
        let outcomes = Vec::from_iter(rows.into_iter().enumerate().filter_map(create_outcome));
        let command_count = BTreeSet::from_iter(outcomes.iter().map(|outcome| outcome.command)).len();
        if command_count != row_count
            || !(1..=MAX_SEQUENCE_COMMAND_COUNT).contains(&row_count)
            || ![0, row_count].contains(&copies.len())
        {
            return Err(DecodeError::Malformed(format!(
                "a batch has {row_count} outcomes of {command_count} commands, and {} copies; expected one outcome for each of \
                 1..={MAX_SEQUENCE_COMMAND_COUNT} commands",
                copies.len()
            )));
        }
        Ok(Self(Arc::new(DecodedBatch { encoded, outcomes, copies: OnceLock::new() })))
    }
}

impl EncodedBatch {
    fn unpack_copies(&self) -> Result<Vec<CommandCopy>, DecodeError> {
        let Some((receipt, packed)) = &self.copies else { return Ok(Vec::new()) };
        let create_copy = |included: IncludedLeaf| {
            let bundle = included.into_bundle(CommandFinality::GroundFinal(receipt.clone()));
            CommandCopy::from_bundle(&bundle).expect("a packed leaf holds a command")
        };
        Ok(packed.unpack_leaves(receipt.checkpoint.size)?.into_iter().map(create_copy).collect())
    }
}

fn pack_copies(copies: &[&CommandCopy]) -> Option<(Receipt, PackedCommands)> {
    let receipt = copies.first()?.get_receipt()?;
    let include_leaf = |copy: &&CommandCopy| {
        let proof = copy.ground_proof.as_ref().filter(|proof| proof.receipt == *receipt)?;
        Some(IncludedLeaf { leaf: copy.to_leaf(), index: copy.index, inclusion: proof.inclusion.clone() })
    };
    let leaves: Vec<_> = copies.iter().map(include_leaf).collect::<Option<_>>()?;
    Some((receipt.clone(), PackedCommands::pack_leaves(receipt.checkpoint.size, &leaves)?))
}

impl PartialEq for OutcomeBatch {
    fn eq(&self, other: &Self) -> bool {
        self.0.encoded == other.0.encoded
    }
}

impl Eq for OutcomeBatch {}

impl BorshSerialize for OutcomeBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.0.encoded, writer)
    }
}

impl BorshDeserialize for OutcomeBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let encoded = EncodedBatch::deserialize_reader(reader)?;
        Self::from_encoded(encoded).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))
    }
}

impl Serialize for OutcomeBatch {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a> {
            outcomes: &'a [Outcome],
            copies: &'a [CommandCopy],
        }
        Serialize::serialize(&Fields { outcomes: self.list_outcomes(), copies: self.list_copies() }, serializer)
    }
}
