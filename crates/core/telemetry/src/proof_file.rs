//! The proof of a period as a stream of records, which can be far larger than memory.

use crate::{LoggedDigest, PeriodError, PeriodSummary, PeriodVerifier};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::{EntryProof, Hash, LogId, MissionTime, NodeId, RootSnapshot, RootVerifier, codec};
use std::io::{self, Read, Write};

/// The start of a proof file. The format version follows as one byte.
pub const PROOF_MAGIC: &[u8] = b"orbital-telemetry-proof\n";
const FORMAT_VERSION: u8 = 1;
/// Above `MAX_HEAD_BYTES`.
const MAX_RECORD_BYTES: u32 = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeriodHeader {
    pub genesis_hash: Hash,
    pub satellite: NodeId,
    pub from: MissionTime,
    /// Inclusive.
    pub to: MissionTime,
    /// It lists the logs that the proof must cover.
    pub head: RootSnapshot,
}

/// The records of one log are `Start`, any number of `Leaves`, and `End`. The logs are in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProofRecord {
    /// The tree before the first leaf.
    Start(LogId, CompactRange),
    /// Encoded leaves, without a gap.
    Leaves(Vec<Vec<u8>>),
    /// The next and last leaf. Its inclusion proof commits to the earlier ones.
    End(Box<EntryProof>),
}

pub struct ProofWriter<W>(W);

impl<W: Write> ProofWriter<W> {
    pub fn new(mut output: W, header: &PeriodHeader) -> io::Result<Self> {
        output.write_all(&[PROOF_MAGIC, &[FORMAT_VERSION]].concat())?;
        borsh::to_writer(&mut output, &codec::encode(header))?;
        Ok(Self(output))
    }

    pub fn write_record(&mut self, record: &ProofRecord) -> io::Result<()> {
        borsh::to_writer(&mut self.0, &codec::encode(record))
    }

    /// Writes the empty frame that ends the file, and returns the flushed output.
    pub fn finish_proof(mut self) -> io::Result<W> {
        self.0.write_all(&[0; 4])?;
        self.0.flush()?;
        Ok(self.0)
    }
}

/// Verifies a proof file. What it has passed to `visit_digest` is proven only if it succeeds.
pub fn verify_proof_file(
    mut input: impl Read,
    verifier: &RootVerifier,
    mut visit_digest: impl FnMut(LoggedDigest) -> io::Result<()>,
) -> Result<PeriodSummary, PeriodError> {
    if read_bytes(&mut input, PROOF_MAGIC.len() as u32)? != PROOF_MAGIC {
        return Err(PeriodError::Malformed("it is not a telemetry proof"));
    }
    codec::check_version(read_bytes(&mut input, 1)?[0].into(), FORMAT_VERSION.into())?;
    let mut period = PeriodVerifier::new(verifier, codec::decode(&read_frame(&mut input)?)?)?;
    while let frame @ [_, ..] = &read_frame(&mut input)?[..] {
        period.add_record(codec::decode(frame)?, &mut visit_digest)?;
    }
    if input.read(&mut [0])? > 0 {
        return Err(PeriodError::Malformed("bytes follow its end"));
    }
    period.create_summary()
}

fn read_frame(input: &mut impl Read) -> Result<Vec<u8>, PeriodError> {
    match codec::decode(&read_bytes(input, 4)?)? {
        size @ ..=MAX_RECORD_BYTES => read_bytes(input, size),
        _ => Err(PeriodError::Malformed("a record exceeds 32 MiB")),
    }
}

fn read_bytes(input: &mut impl Read, size: u32) -> Result<Vec<u8>, PeriodError> {
    let mut bytes = Vec::new();
    if input.take(size.into()).read_to_end(&mut bytes)? < size as usize {
        return Err(PeriodError::Malformed("it is cut off"));
    }
    Ok(bytes)
}
