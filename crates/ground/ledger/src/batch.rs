//! The payload of a ground block.

use borsh::{BorshDeserialize, BorshSerialize, io};
use orbital_protocol::{
    CryptoContext, Ed25519Claim, Ed25519PublicKey, Ed25519Signature, Entry, Hash, MissionTime, PrincipalId,
    SignedSubmission, Submission, SubmissionStream, ValidatorId,
    codec::{self, Statement},
};
use std::{
    borrow::Borrow,
    ops::Deref,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// The weight of a submission beyond its bytes. It makes one limit bound both bytes and signature checks.
const SUBMISSION_BASE_WEIGHT: usize = 1024;
/// An entry of a few bytes still costs a decoded value and two hashes.
const MIN_ENTRY_WEIGHT: usize = 32;
/// The heaviest valid block. It exceeds the heaviest valid submission.
pub(crate) const MAX_BATCH_WEIGHT: usize = 512 << 10;
pub(crate) const MAX_BATCH_SUBMISSION_COUNT: usize = MAX_BATCH_WEIGHT / SUBMISSION_BASE_WEIGHT;
/// A leader that leaves out a waiting submission for lack of room has proposed at least this weight.
pub(crate) const LOADED_BATCH_WEIGHT: usize = MAX_BATCH_WEIGHT / 4;
/// The weight that one client contributes to a block or a verification job per turn. Adjacent submissions of a client
/// share one key in a signature batch, and one proof in the reply.
pub(crate) const TURN_WEIGHT: usize = 32 << 10;

/// Returns the time that six copies of `weight` take at 100 Mbit/s, the slowest link that timeouts allow for.
pub(crate) fn estimate_transmission_time(weight: usize) -> Duration {
    Duration::from_nanos(weight as u64 * 480)
}

/// A submission with its encoding and the hash of that encoding. Cloning is cheap.
///
/// A validator sends, hashes and stores a submission several times, and encodes it once.
#[derive(Debug, Clone)]
pub struct SharedSubmission(Arc<EncodedSubmission>);

#[derive(Debug)]
struct EncodedSubmission {
    signed: SignedSubmission,
    byte_count: usize,
    /// The bytes and their hash. Decoding leaves them to the verification job.
    encoding: OnceLock<(Vec<u8>, Hash)>,
}

/// The encoding of a [`Submission`], which yields the same signed message without another pass over the entries.
struct SubmissionBytes<'a>(&'a [u8]);

impl BorshSerialize for SubmissionBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

impl Statement for SubmissionBytes<'_> {
    const DOMAIN: &'static str = Submission::DOMAIN;
}

impl SharedSubmission {
    pub fn new(signed: SignedSubmission) -> Self {
        let submission = Self::defer_encoding(signed);
        submission.cache_encoding();
        submission
    }

    fn defer_encoding(signed: SignedSubmission) -> Self {
        Self(Arc::new(EncodedSubmission {
            byte_count: codec::get_encoded_size(&signed),
            signed,
            encoding: OnceLock::new(),
        }))
    }

    pub(crate) fn cache_encoding(&self) {
        self.get_encoding();
    }

    fn get_encoding(&self) -> &(Vec<u8>, Hash) {
        self.0.encoding.get_or_init(|| {
            // The exact capacity keeps small submissions dense; `codec::encode` reserves 1 KiB.
            let mut bytes = Vec::with_capacity(self.0.byte_count);
            self.0.signed.serialize(&mut bytes).expect("encoding to memory does not fail");
            let hash = Hash::compute(&bytes);
            (bytes, hash)
        })
    }

    pub(crate) fn create_claim(&self, context: &CryptoContext, key: &Ed25519PublicKey) -> Ed25519Claim {
        let bytes = &self.get_encoding().0;
        let unsigned_bytes = SubmissionBytes(&bytes[..bytes.len() - size_of::<Ed25519Signature>()]);
        context.create_claim(key, &unsigned_bytes, &self.signature)
    }

    pub fn get_client(&self) -> PrincipalId {
        self.submission.client
    }

    pub fn get_stream(&self) -> SubmissionStream {
        self.submission.stream
    }

    pub fn get_sequence(&self) -> u64 {
        self.submission.sequence
    }

    pub fn get_entry_count(&self) -> u64 {
        self.submission.entries.len() as u64
    }

    pub(crate) fn get_hash(&self) -> Hash {
        self.get_encoding().1
    }

    /// Returns whether the submission holds only commands and governance operations, which wait for no telemetry.
    pub(crate) fn is_urgent(&self) -> bool {
        self.submission.entries.iter().all(|entry| matches!(entry, Entry::Command(_) | Entry::Governance(_)))
    }

    /// Returns the cost against which queues and blocks are bounded.
    pub fn get_weight(&self) -> usize {
        self.0.byte_count.max(self.submission.entries.len() * MIN_ENTRY_WEIGHT) + SUBMISSION_BASE_WEIGHT
    }
}

impl Deref for SharedSubmission {
    type Target = SignedSubmission;

    fn deref(&self) -> &SignedSubmission {
        &self.0.signed
    }
}

impl Borrow<SignedSubmission> for SharedSubmission {
    fn borrow(&self) -> &SignedSubmission {
        self
    }
}

impl PartialEq for SharedSubmission {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.get_hash() == other.get_hash()
    }
}

impl Eq for SharedSubmission {}

impl BorshSerialize for SharedSubmission {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.get_encoding().0)
    }
}

impl BorshDeserialize for SharedSubmission {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        SignedSubmission::deserialize_reader(reader).map(Self::defer_encoding)
    }
}

/// The submissions of one block, in log order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The time of every leaf of the batch.
    pub time: MissionTime,
    pub submissions: Vec<SharedSubmission>,
    /// The validators whose clients wait for this batch, as far as the leader knows. They get the checkpoint shares at
    /// once, and the others with the next vote. A wrong value costs only a delay.
    pub waiting_validators: ValidatorMask,
}

/// A set of validators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorMask(u16);

impl ValidatorMask {
    pub const ALL: Self = Self(u16::MAX);

    pub fn insert_validator(&mut self, validator: ValidatorId) {
        self.0 |= 1 << validator.get_index();
    }

    pub fn insert_validators(&mut self, validators: Self) {
        self.0 |= validators.0;
    }

    pub fn count_validators(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn contains_validator(self, validator: ValidatorId) -> bool {
        self.0 >> validator.get_index() & 1 == 1
    }
}

impl Batch {
    pub fn get_entry_count(&self) -> u64 {
        self.submissions.iter().map(SharedSubmission::get_entry_count).sum()
    }

    pub fn get_weight(&self) -> usize {
        self.submissions.iter().map(SharedSubmission::get_weight).sum()
    }
}

impl orbital_bft::Payload for Batch {
    fn compute_digest(&self) -> orbital_bft::Digest {
        let hashes: Vec<_> = self.submissions.iter().map(SharedSubmission::get_hash).collect();
        codec::hash_value("orbital/1/batch", &(self.time, hashes, self.waiting_validators)).0
    }

    /// Counts the decoded entries as well as the encoding.
    fn get_byte_count(&self) -> usize {
        2 * self.get_weight()
    }
}
