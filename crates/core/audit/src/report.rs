use crate::ScanPosition;
use orbital_protocol::{Hash, LogId, PrincipalId};
use serde::Serialize;
use std::fmt;
use std::ops::Range;

/// The result for one log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LogReport {
    pub log: LogId,
    /// The entries that were rehashed, and the root over them.
    pub entry_count: u64,
    pub root: Hash,
    /// The entries below this index match the anchor of a final head.
    pub root_final_count: u64,
    /// This many further entries match a witnessed anchor. Later ones rest on their authors' signatures alone.
    pub witnessed_count: u64,
    /// Submissions whose signature matches no known key, while some keys are not known. Any of them is a finding.
    pub unverified_signature_count: u64,
    /// The entries that were not read, because an earlier audit has checked them. The other counts include them.
    pub skipped_count: u64,
    pub finding: Option<Finding>,
    /// Where the next audit can start, unless there is a finding.
    #[serde(skip)]
    pub final_position: ScanPosition,
}

/// The first thing that is wrong with a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// The first altered entry is among these.
    pub indexes: Range<u64>,
    pub cause: Cause,
}

impl Finding {
    /// Returns `earlier` if there is one, with the submissions of both if they are [`Cause::BranchSignature`].
    pub fn merge_into(self, earlier: Option<Self>) -> Self {
        let Some(mut earlier) = earlier else { return self };
        if let Cause::BranchSignature { submissions, .. } = &mut earlier.cause
            && let Cause::BranchSignature { submissions: later, .. } = self.cause
        {
            submissions.extend(later);
        }
        earlier
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Cause {
    #[error("the record at byte {offset} fails its checksum")]
    Checksum { offset: u64 },
    #[error("submission {sequence} of client {client} does not have that client's signature")]
    Signature { client: PrincipalId, sequence: u64 },
    #[error(
        "in a losing branch, submission {sequence} of client {client} does not have that client's signature; the culprits \
         of the fork may have invented it"
    )]
    BranchSignature {
        client: PrincipalId,
        sequence: u64,
        /// Every such submission: its first index and its hash, which covers the signature.
        #[serde(skip)]
        submissions: Vec<(u64, Hash)>,
    },
    #[error("the record is for another log, or its index, sequence number or time is out of order")]
    Order,
    #[error("the entries do not match the store's own tree")]
    StoredTree,
    #[error("the entries do not match the root-final anchor of size {anchor_size}")]
    Anchor { anchor_size: u64 },
    #[error("the copy ends before the root-final anchor of size {anchor_size}")]
    Missing { anchor_size: u64 },
    #[error(
        "submission {sequence} of client {client} matches no known key, and this copy lacks some governance \
         operations; pass --keys-from with a copy of the center that logged them"
    )]
    UnknownKey { client: PrincipalId, sequence: u64 },
    #[error("the store's indexes do not match its entries")]
    StoredIndex,
    #[error("the stored receipt of size {size} is invalid, or certifies entries that the copy does not hold")]
    Receipt { size: u64 },
}

impl fmt::Display for LogReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, entry_count, .. } = self;
        let root_final_count = self.root_final_count + self.witnessed_count;
        match &self.finding {
            Some(Finding { indexes: Range { start, end }, cause }) if start + 1 == *end => {
                write!(formatter, "{log}: FAILED at entry {start}: {cause}")
            }
            Some(Finding { indexes: Range { start, end }, cause }) => {
                write!(formatter, "{log}: FAILED among entries {start} to {}: {cause}", end - 1)
            }
            None => {
                write!(formatter, "{log}: {entry_count} entries intact, {root_final_count} of them root-final")?;
                match self.skipped_count {
                    0 => Ok(()),
                    count => write!(formatter, "; the first {count} were not read again since an earlier audit"),
                }
            }
        }
    }
}
