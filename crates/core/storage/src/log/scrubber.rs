//! Finds and repairs corruption in the durable part of a branch, one span at a time.
//!
//! A span is checked by encoding its stored records again from the snapshot before it. That rehashes every entry. The
//! result must have the frontier of the snapshot after it, and must equal the stored bytes of every stream. One pass
//! from the empty log to the manifest therefore verifies every stored byte against the root.

use super::LogSyncer;
use super::branch::Branch;
use super::encoder::Increment;
use super::format::{LogRecord, StreamKind, decode_records};
use super::span::Span;
use super::syncer::SharedLog;
use crate::StorageError;
use orbital_merkle::CompactRange;
use std::ops::Range;
use std::sync::Arc;

/// The result of checking one span.
#[derive(Debug)]
pub enum ScrubOutcome {
    /// `byte_count` record bytes were verified.
    Intact { byte_count: u64 },
    /// The records were intact, and derived data was rewritten from them.
    Repaired,
    /// Records are corrupt. Pass a peer's copy to [`Scrubber::repair_damage`].
    Damaged(Box<Damage>),
}

/// A span whose records are corrupt.
#[derive(Debug)]
pub struct Damage(Span);

impl Damage {
    /// The entries to fetch. Both ends are record boundaries.
    pub fn get_indexes(&self) -> Range<u64> {
        self.0.get_indexes()
    }

    /// The tree before the span and the tree after it, against which a peer's records are verified.
    pub fn get_frontiers(&self) -> [&CompactRange; 2] {
        self.0.get_frontiers()
    }
}

/// Scrubs the branch that was active when it was created.
pub struct Scrubber {
    shared: Arc<SharedLog>,
    branch: Arc<Branch>,
    branch_number: usize,
    /// The next span starts after this many.
    span_count: u64,
    pass_count: u64,
}

impl LogSyncer {
    /// Creates a scrubber whose first pass skips `start_fraction` (0 to 1) of the log.
    pub fn create_scrubber(&self, start_fraction: f64) -> Scrubber {
        let durable = self.0.durable.lock();
        let branch = durable.active_branch.clone();
        let branch_number = durable.manifest.branches.len() - 1;
        let snapshot_count = durable.manifest.get_active_branch().state.position.get_snapshot_count();
        let span_count = (snapshot_count as f64 * start_fraction) as u64;
        Scrubber { shared: self.0.clone(), branch, branch_number, span_count, pass_count: 0 }
    }
}

impl Scrubber {
    /// How often the scrubber has reached the end of the durable log and returned to its start.
    pub fn get_pass_count(&self) -> u64 {
        self.pass_count
    }

    /// Calls `listener`, which must not block, whenever a reader meets corruption.
    pub fn set_suspect_listener(&self, listener: impl Fn() + Send + 'static) {
        *self.branch.suspect_listener.lock() = Some(Box::new(listener));
    }

    /// Whether a reader has met corruption that [`Self::scrub_span`] has not visited yet.
    pub fn has_suspects(&self) -> bool {
        !self.branch.suspects.lock().is_empty()
    }

    /// Checks a span in which a reader met corruption, or else the next span. The scrubber advances also on an error.
    pub fn scrub_span(&mut self) -> Result<ScrubOutcome, StorageError> {
        let durable = self.shared.durable.lock().manifest.branches[self.branch_number].state.clone();
        let suspect = self.branch.suspects.lock().pop_first();
        let span = match suspect {
            Some((kind, offset)) => self.branch.find_span(kind, offset, &durable)?,
            None => {
                let mut span = self.branch.load_span(self.span_count, &durable)?;
                // Rereading archived records on every pass would cost more than the object store's own checks.
                let released_offset = self.branch.cold_records.get_released_offset();
                if span.get_range(StreamKind::Records).end < released_offset {
                    span = self.branch.find_span(StreamKind::Records, released_offset, &durable)?;
                }
                self.span_count = span.end_span_count.unwrap_or(0);
                if span.end_span_count.is_none() {
                    self.pass_count += 1;
                    self.shared.guard_write(|| self.shared.durable.lock().store.scrub_copies())?;
                }
                if span.get_range(StreamKind::Records).start < released_offset {
                    return Ok(ScrubOutcome::Intact { byte_count: 0 });
                }
                span
            }
        };
        let outcome = self.check_span(span);
        if let Ok(ScrubOutcome::Damaged(damage)) = &outcome {
            self.forget_suspects(&damage.0);
        }
        outcome
    }

    /// Overwrites a damaged span with `records`, durably, if they lead to the frontier stored after the span.
    /// The tree does not cover signatures; the caller vouches for them. A crash leaves the span no worse than before.
    pub fn repair_damage(&self, damage: &Damage, records: &[LogRecord]) -> Result<(), StorageError> {
        let increment = damage.0.encode_records(&self.branch.format, records)?;
        self.rewrite_span(&damage.0, &increment).map(drop)
    }

    fn check_span(&self, span: Span) -> Result<ScrubOutcome, StorageError> {
        let range = span.get_range(StreamKind::Records);
        span.check_size().inspect_err(|_| self.forget_suspects(&span))?;
        let byte_count = range.end - range.start;
        let stored = self.branch.get_stream(StreamKind::Records).read_stored_bytes(range.clone())?;
        let Ok(increment) = span.encode_records(&self.branch.format, &decode_records(&stored, range.start).0) else {
            return Ok(ScrubOutcome::Damaged(Box::new(Damage(span))));
        };
        Ok(if self.rewrite_span(&span, &increment)? {
            ScrubOutcome::Repaired
        } else {
            ScrubOutcome::Intact { byte_count }
        })
    }

    /// Writes the streams whose bytes differ from `increment`, on disk or in memory. Returns whether any did.
    fn rewrite_span(&self, span: &Span, increment: &Increment) -> Result<bool, StorageError> {
        let mut was_damaged = false;
        for (kind, expected) in StreamKind::ALL.into_iter().zip(&increment.streams) {
            let stream = self.branch.get_stream(kind);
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
                stream.sync_files()?;
                self.shared.directory.sync_names()
            })?;
        }
        self.forget_suspects(span);
        Ok(was_damaged)
    }

    fn forget_suspects(&self, span: &Span) {
        self.branch.suspects.lock().retain(|(kind, offset)| !span.get_range(*kind).contains(offset));
    }
}
