//! The order in which a submitter tries the validators of its center.

use std::collections::VecDeque;

pub(super) struct Candidates {
    indexes: VecDeque<usize>,
    /// Whether the last connection has ended with a failure or a refusal.
    has_failed: bool,
}

impl Candidates {
    pub fn new(indexes: VecDeque<usize>) -> Self {
        Self { indexes, has_failed: false }
    }

    pub fn record_end(&mut self, has_failed: bool) {
        self.has_failed = has_failed;
    }

    /// After a failure, every other validator precedes that one. A validator without receipts is never known to be slow,
    /// so it would otherwise be first again.
    pub fn prefer_fast(&mut self, is_slow: impl Fn(usize) -> bool) {
        if !self.has_failed {
            self.indexes.make_contiguous().sort_by_cached_key(|index| is_slow(*index));
        }
    }

    pub fn take_next(&mut self) -> usize {
        let index = self.indexes[0];
        self.indexes.rotate_left(1);
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn try_every_validator_after_failures_although_all_but_one_are_slow() {
        let mut candidates = Candidates::new((0..7).collect());
        let indexes = [(); 7].map(|()| {
            candidates.prefer_fast(|index| index != 4);
            candidates.record_end(true);
            candidates.take_next()
        });
        assert_eq!(indexes, [4, 0, 1, 2, 3, 5, 6]);
    }
}
