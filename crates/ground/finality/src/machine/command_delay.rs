//! How long the anchor of a hazardous command waits for a mirror.
//!
//! A backlog has two possible causes. If the center logged faster than a mirror has to copy, the wait is the center's own,
//! and a mirror that delivers is not charged for it. Any other backlog is the mirror's, and delays the command by a fixed
//! time at most, whatever sizes the mirror claims. See `journal/mirrored-anchors.md`.

use crate::schedule;
use orbital_merkle::SourceError;
use orbital_protocol::{LogView, MissionTime, codec};
use std::ops::Range;

/// The distance between two samples is this fraction of their distance from the cut, plus `MIN_SAMPLE_DISTANCE`.
const SAMPLE_DISTANCE_DIVISOR: u64 = 8;
const MIN_SAMPLE_DISTANCE: u64 = 1024;

/// The first hazardous command that has no anchor.
pub(super) struct CommandDelay {
    pub index: u64,
    /// When its anchor became due.
    pub cut: MissionTime,
    /// The time after `cut` for which the mirror is not charged.
    pub credit_ms: u64,
    /// The largest size that the mirror has reported since `cut`. Each entry earns credit once.
    mirrored_size: Option<u64>,
    /// Sampled when the mirror first grows without reaching the command.
    backlog: Option<Backlog>,
}

/// An estimate of the entries that had no anchor at the cut.
struct Backlog {
    /// Ranges of indexes, each with the size of one of its entries.
    spans: Vec<(Range<u64>, u64)>,
    /// An upper bound on when a mirror that always copies at the reference rate has them all.
    copy_end_time: MissionTime,
}

impl CommandDelay {
    pub fn new(index: u64, cut: MissionTime) -> Self {
        Self { index, cut, credit_ms: 0, mirrored_size: None, backlog: None }
    }

    /// Credits the time that the entries up to `mirrored_size` take at `reference_bytes_per_s`.
    pub fn record_progress(
        &mut self,
        view: &dyn LogView,
        now: MissionTime,
        unanchored: Range<u64>,
        mirrored_size: u64,
        reference_bytes_per_s: u64,
    ) -> Result<(), SourceError> {
        if now < self.cut || mirrored_size >= unanchored.end {
            return Ok(());
        }
        let delivered = *self.mirrored_size.get_or_insert(mirrored_size)..mirrored_size;
        if delivered.is_empty() {
            return Ok(());
        }
        let backlog = match &mut self.backlog {
            Some(backlog) => backlog,
            unsampled @ None => {
                let end_index = schedule::find_first_index_at(view, unanchored.clone(), self.cut)?;
                if mirrored_size >= end_index {
                    return Ok(());
                }
                unsampled.insert(Backlog::sample_entries(view, unanchored.start..end_index, reference_bytes_per_s)?)
            }
        };
        let earned_ms = backlog.count_bytes(delivered).saturating_mul(1000) / reference_bytes_per_s;
        // Credit cannot be saved for later, so a mirror that turns slow is charged from then on.
        let max_credit_ms = now.min(backlog.copy_end_time).0.saturating_sub(self.cut.0);
        self.credit_ms = self.credit_ms.saturating_add(earned_ms).min(max_credit_ms);
        self.mirrored_size = Some(mirrored_size);
        Ok(())
    }
}

impl Backlog {
    /// Reads about 160 of 100 million `indexes`.
    fn sample_entries(view: &dyn LogView, indexes: Range<u64>, bytes_per_s: u64) -> Result<Self, SourceError> {
        let mut backlog = Self { spans: Vec::new(), copy_end_time: MissionTime::ZERO };
        let mut end_index = indexes.end;
        let mut later_entry_bytes = 0;
        while end_index > indexes.start {
            let distance = (indexes.end - end_index) / SAMPLE_DISTANCE_DIVISOR + MIN_SAMPLE_DISTANCE;
            let index = end_index.saturating_sub(distance).max(indexes.start);
            let entry_bytes = codec::get_encoded_size(&view.read_leaf(index)?.entry) as u64;
            // One large entry among small ones must not stand for its span.
            backlog.spans.push((index..end_index, entry_bytes.min(later_entry_bytes)));
            let copy_ms = backlog.count_bytes(index..indexes.end).saturating_mul(1000) / bytes_per_s;
            backlog.copy_end_time = backlog.copy_end_time.max(view.read_time(end_index - 1)?.add_ms(copy_ms));
            later_entry_bytes = entry_bytes;
            end_index = index;
        }
        Ok(backlog)
    }

    fn count_bytes(&self, indexes: Range<u64>) -> u64 {
        let count_overlap = |span: &Range<u64>| span.end.min(indexes.end).saturating_sub(span.start.max(indexes.start));
        self.spans.iter().map(|(span, entry_bytes)| count_overlap(span) * entry_bytes).sum()
    }
}
