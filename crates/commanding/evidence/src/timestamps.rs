//! Shows that entries existed by a time: a token covers a root header, the header a log's anchor, and the anchor shares the
//! entries with the tree of a proof. Only hashes connect them, so no key of the fleet is trusted for the time.

use crate::{Authorities, Token};
use anyhow::{Context, ensure};
use jiff::Timestamp;
use orbital_contact_plan::UtcScale;
use orbital_merkle::{PrefixProof, check_root, verify_inclusion};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

const FORMAT_VERSION: u32 = 1;

/// Returns the file beside `proof_path` that holds its [`TimestampFile`].
pub fn get_timestamp_path(proof_path: &Path) -> PathBuf {
    proof_path.with_added_extension("timestamps")
}

/// An entry on which a proof rests, with the time that the fleet claims for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatedEntry {
    pub tree: Checkpoint,
    pub index: u64,
    pub logged_at: MissionTime,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct IncludedRecord {
    record: EpochRecord,
    record_index: u32,
    record_inclusion: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StampedHead {
    pub header: BlockHeader,
    /// A `TimeStampToken` over the header's block hash.
    #[serde(rename = "token_hex", with = "hex")]
    token: Vec<u8>,
    records: Vec<IncludedRecord>,
}

/// States that the anchor of `heads[head]` and `tree` agree as far as both go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TreeLink {
    head: usize,
    tree: Checkpoint,
    /// Splits the larger of the two at the size of the smaller. Absent if they are equal.
    prefix: Option<PrefixProof>,
}

/// The timestamps of one proof, or without links a stored timestamp of a head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimestampFile {
    format_version: u32,
    pub heads: Vec<StampedHead>,
    links: Vec<TreeLink>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TimeSummary {
    /// Every entry with a timestamp existed by this time, in RFC 3339.
    pub proven_time: Option<String>,
    /// The longest time from an entry's claimed time to its timestamp. It bounds by how much any was backdated.
    pub max_delay_s: u64,
    pub unstamped_count: usize,
    /// The subjects of their certificates.
    pub authorities: BTreeSet<String>,
}

impl StampedHead {
    /// `records` are proofs under `header`.
    pub fn new(header: BlockHeader, token: Vec<u8>, records: impl IntoIterator<Item = RecordProof>) -> Self {
        let convert_record = |RecordProof { record, record_index, record_inclusion, .. }| IncludedRecord {
            record,
            record_index,
            record_inclusion,
        };
        Self { header, token, records: records.into_iter().map(convert_record).collect() }
    }

    pub fn get_anchor(&self, log: LogId) -> Option<Checkpoint> {
        self.records.iter().map(|included| included.record.checkpoint).find(|anchor| anchor.log == log)
    }

    /// Checks that the token covers each record, and returns it unverified.
    pub fn parse_token(&self) -> anyhow::Result<Token<'_>> {
        let token = Token::parse_token(&self.token)?;
        ensure!(token.digest == self.header.compute_id().hash, "the token is for another root head");
        let StateDigest { records_root, record_count, .. } = self.header.state;
        for IncludedRecord { record, record_index, record_inclusion } in &self.records {
            let leaf_hash = record.compute_leaf_hash();
            verify_inclusion(leaf_hash, (*record_index).into(), record_count.into(), record_inclusion, records_root)?;
        }
        Ok(token)
    }
}

impl TimestampFile {
    pub fn new(heads: Vec<StampedHead>) -> Self {
        Self { format_version: FORMAT_VERSION, heads, links: Vec::new() }
    }

    pub fn from_json(text: &str) -> Result<Self, codec::DecodeError> {
        codec::parse_versioned_json(FORMAT_VERSION, text)
    }

    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::from_json(&orbital_config::read_text(path)?).with_context(|| format!("{} is not valid", path.display()))
    }

    pub fn to_json(&self) -> String {
        codec::format_json(self)
    }

    /// Adds `head` with its record of the log of `tree`, and the `prefix` proof that connects them.
    pub fn add_link(&mut self, head: &StampedHead, tree: Checkpoint, prefix: Option<PrefixProof>) {
        let position = self.heads.iter().position(|known| known.token == head.token).unwrap_or(self.heads.len());
        if position == self.heads.len() {
            self.heads.push(StampedHead { records: Vec::new(), ..head.clone() });
        }
        if self.heads[position].get_anchor(tree.log).is_none() {
            let records = head.records.iter().filter(|included| included.record.checkpoint.log == tree.log);
            self.heads[position].records.extend(records.cloned());
        }
        self.links.push(TreeLink { head: position, tree, prefix });
    }

    /// Returns for each of `entries` the earliest time by which a token states that it existed. It verifies all but the
    /// tokens' signatures.
    pub fn find_stated_times(&self, entries: &[DatedEntry]) -> anyhow::Result<Vec<Option<Timestamp>>> {
        let times = self.heads.iter().map(|head| Ok(head.parse_token()?.time)).collect::<anyhow::Result<Vec<_>>>()?;
        let mut stamped_sizes = BTreeMap::<_, Vec<_>>::new();
        for &TreeLink { head, tree, ref prefix } in &self.links {
            let anchor =
                self.heads.get(head).and_then(|head| head.get_anchor(tree.log)).context("a link has no anchor")?;
            let (smaller, larger) = if anchor.size <= tree.size { (anchor, tree) } else { (tree, anchor) };
            match prefix {
                Some(prefix) => {
                    check_root(prefix.compute_prefix_root(smaller.size, larger.size, larger.root)?, smaller.root)?
                }
                None => ensure!(anchor == tree, "a link lacks its prefix proof"),
            }
            stamped_sizes.entry((tree.log, tree.size, tree.root)).or_default().push((smaller.size, times[head]));
        }
        let find_time = |&DatedEntry { tree, index, .. }: &DatedEntry| {
            let sizes = stamped_sizes.get(&(tree.log, tree.size, tree.root))?;
            sizes.iter().filter(|(size, _)| index < *size).map(|(_, time)| *time).min()
        };
        Ok(entries.iter().map(find_time).collect())
    }

    pub fn verify_times(
        &self,
        entries: &[DatedEntry],
        authorities: &Authorities,
        utc: UtcScale,
    ) -> anyhow::Result<TimeSummary> {
        let verify_head = |head: &StampedHead| head.parse_token()?.verify_signature(authorities);
        let authorities = self.heads.iter().map(verify_head).collect::<anyhow::Result<_>>()?;
        Ok(TimeSummary { authorities, ..summarize_times(entries, &self.find_stated_times(entries)?, utc) })
    }
}

pub(crate) fn summarize_times(entries: &[DatedEntry], times: &[Option<Timestamp>], utc: UtcScale) -> TimeSummary {
    let compute_delay_s = |(entry, time): (&DatedEntry, &Option<Timestamp>)| {
        Some(utc.convert_timestamp((*time)?)?.get_ms_since(entry.logged_at).div_ceil(1000))
    };
    TimeSummary {
        proven_time: times.iter().flatten().max().map(ToString::to_string),
        max_delay_s: entries.iter().zip(times).filter_map(compute_delay_s).max().unwrap_or_default(),
        unstamped_count: times.iter().filter(|time| time.is_none()).count(),
        authorities: BTreeSet::new(),
    }
}
