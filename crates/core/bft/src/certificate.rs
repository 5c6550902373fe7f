//! Signed statements, votes and quorum certificates.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockId, Config, Digest, MemberIndex};

/// An Ed25519 signature, or a stand-in of the same size.
pub type Signature = [u8; 64];

/// The keys of a committee, as seen by one member.
pub trait Authenticator: Send + Sync {
    /// Signs `statement` with this member's key.
    fn sign_statement(&self, statement: &Statement) -> Signature;

    /// Returns whether every signature is that member's signature of `statement`.
    fn verify_signatures(&self, statement: &Statement, signatures: &[(MemberIndex, Signature)]) -> bool;
}

/// The voting phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Prepare,
    Commit,
}

/// The subject of a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub phase: Phase,
    pub view: u64,
    pub block: BlockId,
}

/// Everything that the core signs. `instance` is [`Config::instance`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Vote {
        instance: Digest,
        vote: Vote,
    },
    /// A request to enter `next_view`.
    Complaint {
        instance: Digest,
        next_view: u64,
    },
}

/// A quorum of matching votes, sorted by signer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub vote: Vote,
    pub signatures: Vec<(MemberIndex, Signature)>,
}

impl Certificate {
    /// Returns the commit certificate of genesis, which has no signatures.
    pub fn create_genesis(config: &Config) -> Self {
        let block = BlockId { height: 0, position: 0, hash: config.instance };
        Self { vote: Vote { phase: Phase::Commit, view: 0, block }, signatures: Vec::new() }
    }

    /// Returns (view, height), the order of locks.
    pub fn get_rank(&self) -> (u64, u64) {
        (self.vote.view, self.vote.block.height)
    }

    /// Returns whether a quorum of distinct members signed the vote.
    pub fn verify_quorum(&self, config: &Config, authenticator: &dyn Authenticator) -> bool {
        let statement = Statement::Vote { instance: config.instance, vote: self.vote };
        verify_quorum(config, authenticator, &statement, &self.signatures)
    }
}

/// A quorum of complaints that starts `view`, sorted by signer. View 0 needs none and has no leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ViewCertificate {
    pub view: u64,
    pub signatures: Vec<(MemberIndex, Signature)>,
}

impl ViewCertificate {
    /// Returns whether a quorum of distinct members requested the view.
    pub fn verify_quorum(&self, config: &Config, authenticator: &dyn Authenticator) -> bool {
        let statement = Statement::Complaint { instance: config.instance, next_view: self.view };
        verify_quorum(config, authenticator, &statement, &self.signatures)
    }
}

fn verify_quorum(
    config: &Config,
    authenticator: &dyn Authenticator,
    statement: &Statement,
    signatures: &[(MemberIndex, Signature)],
) -> bool {
    signatures.len() >= config.get_quorum_size()
        && signatures.is_sorted_by(|left, right| left.0 < right.0)
        && signatures.iter().all(|(signer, _)| *signer < config.member_count)
        && authenticator.verify_signatures(statement, signatures)
}
