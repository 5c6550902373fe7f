//! Finds and repairs corruption in the durable part of each branch, one span at a time.
//!
//! A span is checked by encoding its stored records again from the snapshot before it. That rehashes every entry. The
//! result must have the frontier of the snapshot after it, and must equal the stored bytes of every stream. One pass
//! from the empty log to the manifest therefore verifies every stored byte against the root.
//!
//! Later passes still read every byte, but rehash a span only if the keyed hash of its bytes has changed.

use super::LogSyncer;
use super::branch::Branch;
use super::encoder::{Increment, LogState};
use super::format::{LogRecord, StreamKind, decode_records};
use super::span::Span;
use super::syncer::SharedLog;
use crate::StorageError;
use orbital_merkle::CompactRange;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

/// Twice the spans that a validator with an archive retains by default. Older spans are rehashed in every pass.
const MAX_FINGERPRINT_COUNT: usize = 1 << 16;
/// A released span counts as at least this many bytes, since it takes several small reads.
const MIN_RELEASED_SPAN_BYTES: u64 = 32 << 10;

/// The result of checking one span.
#[derive(Debug)]
pub enum ScrubOutcome {
    /// `byte_count` bytes were verified.
    Intact { byte_count: u64 },
    /// The records were intact, and derived data was rewritten from them. The archiver rewrites pinned pages.
    Repaired,
    /// Records are corrupt. Pass a peer's copy to [`Scrubber::repair_damage`].
    Damaged(Box<Damage>),
}

/// A span whose records are corrupt.
#[derive(Debug)]
pub struct Damage {
    /// As in the [`Scrubber`] that has found it.
    branch_index: usize,
    span: Span,
}

impl Damage {
    /// The entries to fetch. Both ends are record boundaries.
    pub fn get_indexes(&self) -> Range<u64> {
        self.span.get_indexes()
    }

    pub fn has_same_start(&self, other: &Self) -> bool {
        self.branch_index == other.branch_index && self.get_indexes().start == other.get_indexes().start
    }

    /// The tree before the span and the tree after it, against which a peer's records are verified.
    pub fn get_frontiers(&self) -> [&CompactRange; 2] {
        self.span.get_frontiers()
    }
}

/// Scrubs the branches that the log had when it was created: the active one, and then each orphaned one from its fork.
pub struct Scrubber {
    shared: Arc<SharedLog>,
    /// Each with the record offset at which its pass starts.
    branches: Vec<(Arc<Branch>, u64)>,
    /// The number of the first of `branches` in the manifest.
    active_number: usize,
    /// The next span is of this branch, and starts after `span_count` spans.
    branch_index: usize,
    span_count: u64,
    pass_count: u64,
    /// Of the spans of the active branch that were found intact, by the index of their first entry.
    fingerprints: BTreeMap<u64, u64>,
    /// Random, so that whoever alters the files cannot keep a fingerprint.
    fingerprint_key: RandomState,
    rehashed_span_count: u64,
}

impl LogSyncer {
    /// Creates a scrubber whose first pass skips `start_fraction` (0 to 1) of the active branch.
    pub fn create_scrubber(&self, start_fraction: f64) -> Scrubber {
        let durable = self.0.durable.lock();
        let orphaned =
            durable.orphaned_branches.iter().map(|branch| (branch.reader.branch.clone(), branch.shared_offset));
        let branches = [(durable.active_branch.clone(), 0)].into_iter().chain(orphaned).collect();
        let active_number = durable.manifest.branches.len() - 1;
        let snapshot_count = durable.manifest.get_active_branch().state.position.get_snapshot_count();
        let span_count = (snapshot_count as f64 * start_fraction) as u64;
        Scrubber {
            shared: self.0.clone(),
            branches,
            active_number,
            branch_index: 0,
            span_count,
            pass_count: 0,
            fingerprints: BTreeMap::new(),
            fingerprint_key: RandomState::new(),
            rehashed_span_count: 0,
        }
    }
}

impl Scrubber {
    /// How often the scrubber has reached the end of the last branch and returned to the start of the log.
    pub fn get_pass_count(&self) -> u64 {
        self.pass_count
    }

    /// How many checks have rehashed their span's entries, and not only compared its fingerprint.
    pub fn get_rehashed_span_count(&self) -> u64 {
        self.rehashed_span_count
    }

    /// Calls `listener`, which must not block, whenever a reader meets corruption.
    pub fn set_suspect_listener(&self, listener: impl Fn() + Clone + Send + 'static) {
        for (branch, _) in &self.branches {
            *branch.suspect_listener.lock() = Some(Box::new(listener.clone()));
        }
    }

    /// Whether a reader has met corruption that [`Self::scrub_span`] has not visited yet.
    pub fn has_suspects(&self) -> bool {
        self.branches.iter().any(|(branch, _)| !branch.suspects.lock().is_empty())
    }

    /// Checks a span in which a reader met corruption, or else the next span. The scrubber advances also on an error.
    pub fn scrub_span(&mut self) -> Result<ScrubOutcome, StorageError> {
        for (branch_index, (branch, _)) in self.branches.iter().enumerate() {
            let suspect = branch.suspects.lock().pop_first();
            if let Some((kind, offset)) = suspect {
                let span = branch.find_span(kind, offset, &self.copy_durable_state(branch_index))?;
                return self.check_span(branch_index, span);
            }
        }
        let branch_index = self.branch_index;
        let (branch, shared_offset) = &self.branches[branch_index];
        let durable = self.copy_durable_state(branch_index);
        let mut span = branch.load_span(self.span_count, &durable)?;
        let released_offset = branch.get_released_offset();
        if span.get_range(StreamKind::Records).end < *shared_offset {
            span = branch.find_span(StreamKind::Records, *shared_offset, &durable)?;
        }
        self.span_count = span.end_span_count.unwrap_or(0);
        if span.end_span_count.is_none() {
            self.finish_branch()?;
        }
        if span.get_range(StreamKind::Records).start < released_offset {
            return self.check_released_span(branch_index, span, released_offset);
        }
        self.check_span(branch_index, span)
    }

    /// Checks what stays on the disk of a span that starts below `released_offset`. The archiver checks the released records.
    fn check_released_span(
        &mut self,
        branch_index: usize,
        span: Span,
        released_offset: u64,
    ) -> Result<ScrubOutcome, StorageError> {
        let (branch, _) = &self.branches[branch_index];
        let range = span.get_range(StreamKind::Records);
        let has_pinned_damage = branch.report_damaged_pinned_files(range.start..range.end.min(released_offset))?;
        let Some(byte_count) = branch.verify_derived_items(&span)? else { return self.check_span(branch_index, span) };
        let mut outcome = ScrubOutcome::Intact { byte_count: byte_count.max(MIN_RELEASED_SPAN_BYTES) };
        if range.end > released_offset {
            outcome = match self.check_span(branch_index, span) {
                Err(StorageError::Archive { .. } | StorageError::ArchiveMissing { .. }) => outcome,
                result => result?,
            };
        }
        let is_intact = matches!(outcome, ScrubOutcome::Intact { .. });
        Ok(if is_intact && has_pinned_damage { ScrubOutcome::Repaired } else { outcome })
    }

    /// Overwrites a damaged span with `records`, durably, if they lead to the frontier stored after the span.
    /// The tree does not cover signatures; the caller vouches for them. A crash leaves the span no worse than before.
    pub fn repair_damage(&self, damage: &Damage, records: &[LogRecord]) -> Result<(), StorageError> {
        let (branch, _) = &self.branches[damage.branch_index];
        let increment = damage.span.encode_records(&branch.format, records)?;
        self.rewrite_span(branch, &damage.span, &increment).map(drop)
    }

    fn copy_durable_state(&self, branch_index: usize) -> LogState {
        match branch_index {
            0 => self.shared.durable.lock().manifest.branches[self.active_number].state.clone(),
            _ => self.branches[branch_index].0.tip.read().copy_state(),
        }
    }

    fn finish_branch(&mut self) -> Result<(), StorageError> {
        self.branch_index = (self.branch_index + 1) % self.branches.len();
        if self.branch_index > 0 {
            return Ok(());
        }
        self.pass_count += 1;
        self.shared.guard_write(|| {
            let durable = &mut *self.shared.durable.lock();
            durable.store.scrub_copies()?;
            if !durable.copies.is_empty() {
                durable.copy_store.scrub_copies()?;
            }
            Ok(())
        })
    }

    fn check_span(&mut self, branch_index: usize, span: Span) -> Result<ScrubOutcome, StorageError> {
        let (branch, _) = &self.branches[branch_index];
        let range = span.get_range(StreamKind::Records);
        span.check_size().inspect_err(|_| forget_suspects(branch, &span))?;
        let byte_count = range.end - range.start;
        let stored = branch.get_stream(StreamKind::Records).read_stored_bytes(range.clone())?;
        let first_index = span.get_indexes().start;
        if branch_index == 0 && self.is_unchanged(branch, &span, &stored)? {
            forget_suspects(branch, &span);
            return Ok(ScrubOutcome::Intact { byte_count });
        }
        self.rehashed_span_count += 1;
        let Ok(increment) = span.encode_records(&branch.format, &decode_records(&stored, range.start).0) else {
            forget_suspects(branch, &span);
            return Ok(ScrubOutcome::Damaged(Box::new(Damage { branch_index, span })));
        };
        if self.rewrite_span(branch, &span, &increment)? {
            return Ok(ScrubOutcome::Repaired);
        }
        if branch_index == 0 {
            self.fingerprints.insert(first_index, self.fingerprint_key.hash_one(&increment.streams[..]));
            if self.fingerprints.len() > MAX_FINGERPRINT_COUNT {
                self.fingerprints.pop_first();
            }
        }
        Ok(ScrubOutcome::Intact { byte_count })
    }

    /// Returns whether the files, and memory where it overlaps, still hold the bytes that an earlier check has verified.
    fn is_unchanged(&self, branch: &Branch, span: &Span, stored_records: &[u8]) -> Result<bool, StorageError> {
        let Some(fingerprint) = self.fingerprints.get(&span.get_indexes().start) else { return Ok(false) };
        let mut streams = Vec::new();
        for kind in StreamKind::ALL {
            let stream = branch.get_stream(kind);
            let range = span.get_range(kind);
            let bytes = match kind {
                StreamKind::Records => Cow::Borrowed(stored_records),
                _ => Cow::Owned(stream.read_stored_bytes(range.clone())?),
            };
            if !stream.matches_memory(range.start, &bytes) {
                return Ok(false);
            }
            streams.push(bytes);
        }
        Ok(self.fingerprint_key.hash_one(&streams[..]) == *fingerprint)
    }

    /// Writes the streams whose bytes differ from `increment`, on disk or in memory. Returns whether any did.
    fn rewrite_span(&self, branch: &Branch, span: &Span, increment: &Increment) -> Result<bool, StorageError> {
        let mut was_damaged = false;
        for (kind, expected) in StreamKind::ALL.into_iter().zip(&increment.streams) {
            let stream = branch.get_stream(kind);
            let range = span.get_range(kind);
            if stream.holds_bytes(range.start, expected)? {
                continue;
            }
            was_damaged = true;
            // No sync may wait for the archive.
            stream.overwrite_released_bytes(range.start, expected)?;
            let _sync_guard = self.shared.durable.lock();
            self.shared.guard_write(|| {
                stream.overwrite_bytes(range.start, expected)?;
                stream.take_dirty_files().try_for_each(|file| file.sync_data())?;
                self.shared.directory.sync_names()
            })?;
        }
        forget_suspects(branch, span);
        Ok(was_damaged)
    }
}

fn forget_suspects(branch: &Branch, span: &Span) {
    branch.suspects.lock().retain(|(kind, offset)| !span.get_range(*kind).contains(offset));
}
