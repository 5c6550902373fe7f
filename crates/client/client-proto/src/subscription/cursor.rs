//! The whole state of a subscription, and its text form.

use orbital_protocol::ledger::{EntryLocation, MAX_BATCH_ENTRY_COUNT};
use orbital_protocol::{Checkpoint, LogId, NodeId};
use std::collections::BTreeMap;
use std::fmt;

/// Resumes a subscription without a gap, also if the root has ruled on its earlier entries meanwhile.
///
/// It displays as `EPOCH:INDEX` of the last returned entry, where the index is -1 at the start of an epoch. Then follows
/// `~EPOCH.ROOT_FINAL_SIZE.SIZE.ROOT` for each log in which a ruling can still change what the subscriber should have.
/// The position may be replaced by that of an earlier entry of the same batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubscriptionCursor {
    /// The location of the next entry.
    pub(super) position: EntryLocation,
    /// Holds no log after that of `position`.
    pub(super) trees: BTreeMap<LogId, ReturnedTree>,
}

/// The tree at the end of the last batch of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReturnedTree {
    pub checkpoint: Checkpoint,
    /// The returned entries below this index are root-final.
    pub root_final_size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cursor {0:.200?} is neither EPOCH:INDEX nor the cursor of a subscription")]
pub struct CursorError(String);

impl SubscriptionCursor {
    /// Returns the cursor of a subscriber that has no entry before `start`.
    pub fn from_location(start: EntryLocation) -> Self {
        Self { position: start, trees: BTreeMap::new() }
    }

    pub fn parse_text(center: NodeId, text: &str) -> Result<Self, CursorError> {
        Self::parse_fields(center, text).ok_or_else(|| CursorError(text.to_owned()))
    }

    /// Returns the cursor that continues after the entry at `location`, which is one of the last batch.
    pub fn rewind_to_entry(&self, location: EntryLocation) -> Self {
        assert!(location < self.position, "entry {location:?} has not been returned");
        let trees = self.trees.range(..=location.log).map(|(log, tree)| (*log, *tree)).collect();
        Self { position: EntryLocation { index: location.index + 1, ..location }, trees }
    }

    /// Returns the cursor at the start of the epoch that follows the closing `anchor` of the current log.
    pub(super) fn advance_past_anchor(&self, anchor: Checkpoint) -> Self {
        let mut trees = self.trees.clone();
        trees.insert(anchor.log, ReturnedTree { checkpoint: anchor, root_final_size: anchor.size });
        Self { position: EntryLocation { log: LogId { epoch: anchor.log.epoch + 1, ..anchor.log }, index: 0 }, trees }
    }

    fn parse_fields(center: NodeId, text: &str) -> Option<Self> {
        let mut parts = text.split('~');
        let (epoch, last_index) = parts.next()?.split_once(':')?;
        let index = 1u64.checked_add_signed(last_index.parse().ok()?)?;
        let position = EntryLocation { log: LogId { center, epoch: epoch.parse().ok()? }, index };
        let batch_ends = index..=index + u64::from(MAX_BATCH_ENTRY_COUNT);
        let mut cursor = Self::from_location(position);
        for part in parts {
            let [epoch, root_final_size, size, root] = Vec::from_iter(part.split('.'))[..] else { return None };
            let log = LogId { center, epoch: epoch.parse().ok()? };
            let checkpoint = Checkpoint { log, size: size.parse().ok()?, root: root.parse().ok()? };
            let root_final_size = root_final_size.parse().ok()?;
            let fits_position = log < position.log || (log == position.log && batch_ends.contains(&checkpoint.size));
            if !fits_position || root_final_size > checkpoint.size {
                return None;
            }
            cursor.trees.insert(log, ReturnedTree { checkpoint, root_final_size });
        }
        Some(cursor)
    }
}

impl fmt::Display for SubscriptionCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.position.log.epoch, i128::from(self.position.index) - 1)?;
        for &ReturnedTree { checkpoint: Checkpoint { log, size, root }, root_final_size } in self.trees.values() {
            if log < self.position.log || root_final_size < self.position.index {
                write!(formatter, "~{}.{root_final_size}.{size}.{root}", log.epoch)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_displayed_cursors_and_reject_inconsistent_ones() {
        let parse_text = |text: &str| {
            let text = text.replace("ROOT", &"ab".repeat(32));
            SubscriptionCursor::parse_text(NodeId::FIRST_CENTER, &text).map(|cursor| cursor.to_string() == text)
        };
        for text in ["0:0", "3:-1", "0:9223372036854775807", "1:4~1.2.9.ROOT", "2:-1~0.7.7.ROOT~1.0.3.ROOT"] {
            assert_eq!(parse_text(text), Ok(true), "{text}");
        }
        for text in [
            "",
            "1",
            "0:-2",
            "0:1~",
            "0:1~0.0.2.ab",
            "0:1~1.0.0.ROOT",
            "0:1~0.3.2.ROOT",
            "0:5~0.0.2.ROOT",
            "0:1~0.0.99999.ROOT",
        ] {
            assert!(parse_text(text).is_err(), "{text}");
        }
    }
}
