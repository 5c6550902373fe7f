//! Asks the validators which root-final orders of a log are selected.
//!
//! Each answer denies the entries in its range that it does not list. A denial stays true, so any honest validator's counts,
//! however far behind it is. An entry is skipped only if more validators deny it than can be faulty.

use crate::channel::{Channel, expect_response};
use crate::query::{Agreement, Query};
use crate::{Client, ClientError};
use orbital_protocol::LogId;
use orbital_protocol::ledger::{IndexedOrders, MAX_LOCATION_COUNT, OrderSelection, Request};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Client {
    /// Returns a range and, in ascending order, entries in it among which are all that are selected.
    pub(super) async fn fetch_indexed_orders(
        &self,
        log: LogId,
        selection: OrderSelection,
    ) -> Result<IndexedOrders, ClientError> {
        let fetch_answer = |channel: Arc<Channel>| async move {
            let answer = expect_response!(channel, Request::ListIndexedOrders { log, selection }, IndexedOrders);
            if answer.indexes.len() > MAX_LOCATION_COUNT as usize {
                return Err(ClientError::from_invalid_answer("the indexed orders are too many"));
            }
            Ok(answer)
        };
        let answers = self.query_with_mirrors(Query::new(log, Agreement::Quorum), fetch_answer, || true).await?;
        // The answers hold a quorum of some center, and may include those of replaced validators.
        let head = self.get_session().get_head();
        let sets = head.state.registry.centers.values().flat_map(|center| &center.epochs);
        let min_honest_count = sets.map(|set| 2 * set.get_quorum_size() - set.members.len()).min().unwrap_or(1);
        let honest_count = answers.len() + 1 - min_honest_count.clamp(1, answers.len());
        Ok(combine_answers(answers, honest_count))
    }
}

/// At least one of any `honest_count` answers is honest.
fn combine_answers(mut answers: Vec<IndexedOrders>, honest_count: usize) -> IndexedOrders {
    let mut end_indexes = Vec::from_iter(answers.iter().map(|answer| answer.end_index));
    end_indexes.sort_unstable();
    let end_index = end_indexes[end_indexes.len() - honest_count];
    let mut start_indexes =
        Vec::from_iter(answers.iter().filter(|answer| answer.end_index >= end_index).map(|answer| answer.start_index));
    start_indexes.sort_unstable();
    let start_index = start_indexes[honest_count - 1].min(end_index);
    answers.iter_mut().for_each(|answer| answer.indexes.sort_unstable());
    let is_denied = |index: &u64| {
        let denies_entry = |answer: &&IndexedOrders| {
            (answer.start_index..answer.end_index).contains(index) && answer.indexes.binary_search(index).is_err()
        };
        answers.iter().filter(denies_entry).count() >= honest_count
    };
    let listed = BTreeSet::from_iter(answers.iter().flat_map(|answer| &answer.indexes).copied());
    let indexes = listed.range(start_index..end_index).copied().filter(|index| !is_denied(index)).collect();
    IndexedOrders { start_index, end_index, indexes }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn keep_every_selected_entry_whatever_two_of_five_validators_answer() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..10_000 {
            let selected = Vec::from_iter((0..20).filter(|_| random.random_ratio(1, 3)));
            let has_equal_ranges = random.random();
            let create_answer = |number| {
                let is_honest = number < 3;
                let (start_index, end_index) = if is_honest && has_equal_ranges {
                    (0, 15)
                } else {
                    (random.random_range(0..10), random.random_range(0..25))
                };
                let is_listed = |index: &u64| if is_honest { selected.contains(index) } else { random.random() };
                IndexedOrders { start_index, end_index, indexes: (start_index..end_index).filter(is_listed).collect() }
            };
            let combined = combine_answers((0..5).map(create_answer).collect(), 3);
            let range = combined.start_index..combined.end_index;
            let expected = Vec::from_iter(selected.iter().copied().filter(|index| range.contains(index)));
            assert!(expected.iter().all(|index| combined.indexes.contains(index)), "{selected:?} {combined:?}");
            if has_equal_ranges {
                assert_eq!(combined, IndexedOrders { start_index: 0, end_index: 15, indexes: expected });
            }
        }
    }
}
