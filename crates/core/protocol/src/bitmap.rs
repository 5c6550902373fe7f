//! Signer sets, and the errors that all certificates share.

use crate::derive::*;

/// Returns the smallest size at which any two sets of `member_count` share an honest member: 5 of 7, 4 of 6.
pub const fn compute_minimal_quorum_size(member_count: usize) -> usize {
    (member_count + member_count.saturating_sub(1) / 3) / 2 + 1
}

/// Returns the number of signers that a certificate of validators or satellites needs: more than two thirds.
pub const fn compute_quorum_size(member_count: usize) -> usize {
    2 * member_count / 3 + 1
}

/// Returns the greatest number that is less than a third of `member_count`.
pub const fn compute_fault_count(member_count: usize) -> usize {
    member_count.saturating_sub(1) / 3
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("signer_count {signer_count} is less than quorum_size {quorum_size}")]
    InsufficientSigners { signer_count: usize, quorum_size: usize },
    #[error("signer bitmap does not match member_count {member_count}")]
    MalformedBitmap { member_count: usize },
    #[error("a signer is repeated, out of order or not a member")]
    InvalidSigner,
    #[error("signature is invalid")]
    InvalidSignature,
    #[error("certificate is malformed: {0}")]
    Malformed(&'static str),
    #[error("committee_epoch {epoch} is unknown; the newest known is {newest_epoch}")]
    UnknownCommittee { epoch: u32, newest_epoch: u32 },
}

pub fn check_quorum(signer_count: usize, member_count: usize) -> Result<(), CertificateError> {
    check_signer_count(signer_count, compute_quorum_size(member_count))
}

pub fn check_signer_count(signer_count: usize, quorum_size: usize) -> Result<(), CertificateError> {
    if signer_count < quorum_size {
        return Err(CertificateError::InsufficientSigners { signer_count, quorum_size });
    }
    Ok(())
}

/// A set of member indexes. Bit `i % 8` of byte `i / 8` stands for index `i`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Bitmap(#[serde(with = "hex")] Vec<u8>);

impl Bitmap {
    pub fn create_empty(member_count: usize) -> Self {
        Self(vec![0; member_count.div_ceil(8)])
    }

    pub fn from_indexes(member_count: usize, indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut bitmap = Self::create_empty(member_count);
        indexes.into_iter().for_each(|index| bitmap.insert_index(index));
        bitmap
    }

    /// # Panics
    /// If `index` is beyond the bitmap's length.
    pub fn insert_index(&mut self, index: usize) {
        self.0[index / 8] |= 1 << (index % 8);
    }

    pub fn contains_index(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Returns the length, with the padding.
    pub fn count_bits(&self) -> usize {
        self.0.len() * 8
    }

    pub fn count_indexes(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().enumerate().flat_map(|(byte_index, &byte)| {
            let remainders = std::iter::successors(Some(byte), |bits| Some(bits & bits.wrapping_sub(1)));
            remainders.take_while(|bits| *bits != 0).map(move |bits| 8 * byte_index + bits.trailing_zeros() as usize)
        })
    }

    /// Returns the selected members. Fails if the length is wrong or a padding bit is set.
    pub fn select_members<'a, T>(&self, members: &'a [T]) -> Result<Vec<&'a T>, CertificateError> {
        let has_expected_length = self.0.len() == members.len().div_ceil(8);
        has_expected_length
            .then(|| self.list_indexes().map(|index| members.get(index)).collect())
            .flatten()
            .ok_or(CertificateError::MalformedBitmap { member_count: members.len() })
    }
}
