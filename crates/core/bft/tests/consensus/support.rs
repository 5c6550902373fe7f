//! Stand-in keys and payloads.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use orbital_bft::*;

pub const INSTANCE: Digest = [7; 32];

pub type TestMessage = Message<Entries>;

pub fn convert_ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn compute_fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// A list of unique entry numbers. The position after a block is the length of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entries(pub Vec<u64>);

impl Payload for Entries {
    fn compute_digest(&self) -> Digest {
        self.0.iter().flat_map(|entry| entry.to_le_bytes()).collect::<Vec<u8>>().compute_digest()
    }

    fn get_byte_count(&self) -> usize {
        self.0.len() * 8
    }
}

/// The keys of one member. A signature is a fingerprint, so a test can sign as any member.
pub struct TestKeys(pub MemberIndex);

impl Authenticator for TestKeys {
    fn sign_statement(&self, statement: &Statement) -> Signature {
        let mut signature = [0; 64];
        signature[..8].copy_from_slice(&compute_fingerprint(&(self.0, statement)).to_le_bytes());
        signature
    }

    fn verify_signatures(&self, statement: &Statement, signatures: &[(MemberIndex, Signature)]) -> bool {
        signatures.iter().all(|(signer, signature)| Self(*signer).sign_statement(statement) == *signature)
    }
}

pub fn sign_vote(signer: MemberIndex, vote: Vote) -> Signature {
    TestKeys(signer).sign_statement(&Statement::Vote { instance: INSTANCE, vote })
}

pub fn create_vote(signer: MemberIndex, vote: Vote) -> TestMessage {
    Message::Vote { vote, signature: sign_vote(signer, vote) }
}

pub fn create_proposal(signer: MemberIndex, view: u64, block: Block<Entries>) -> TestMessage {
    let signature = sign_vote(signer, Vote { phase: Phase::Prepare, view, block: block.compute_id() });
    Message::Proposal { view, block: block.into(), signature }
}

/// Returns the vote that `message` carries.
pub fn extract_vote(message: &TestMessage) -> Option<Vote> {
    match message {
        Message::Proposal { view, block, .. } => {
            Some(Vote { phase: Phase::Prepare, view: *view, block: block.compute_id() })
        }
        Message::Vote { vote, .. } => Some(*vote),
        _ => None,
    }
}

pub fn format_block(id: &BlockId) -> String {
    format!("{}:{:02x}{:02x}", id.height, id.hash[0], id.hash[1])
}

pub fn format_vote(vote: &Vote) -> String {
    format!("{:?}(view {}, {})", vote.phase, vote.view, format_block(&vote.block))
}

pub fn format_message(message: &TestMessage) -> String {
    match message {
        Message::Proposal { view, block, .. } => {
            format!("Proposal(view {view}, {} on {})", format_block(&block.compute_id()), format_block(&block.parent))
        }
        Message::Vote { vote, .. } => format_vote(vote),
        Message::Report(report) => format!(
            "{:?} view {} complaint {} lock {} committed {} pruned {}",
            report.kind,
            report.view.view,
            report.complaint.is_some(),
            format_vote(&report.lock.vote),
            format_block(&report.committed.vote.block),
            report.pruned_height
        ),
        Message::Fetch { .. } => format!("{message:?}"),
        Message::Certificate(certificate) => format!("Certificate {}", format_vote(&certificate.vote)),
        Message::Block(block) => format!("Block {}", format_block(&block.compute_id())),
    }
}
