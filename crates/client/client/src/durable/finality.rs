//! Follows the acknowledged entries of an outbox to root finality.
//!
//! An entry is released only with a proof that the root's anchor holds it. It becomes pending again once no such proof
//! can be expected. A wrong guess of that kind logs an entry twice, and loses nothing.
//!
//! Only the anchor of a final head counts. A witnessed one can end up in an undecided tail, which later validators do not
//! fetch, so the entries of such a tail are logged again.

use super::observer::{FinalityObserver, POLL_INTERVAL};
use super::outbox::{ReceiptSpan, Stage, StoredBatch};
use super::{DurableEvent, SharedSubmitter};
use crate::{ClientError, EntryLocation};
use futures::future::join_all;
use orbital_protocol::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::{Checkpoint, LogId, MissionTime};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use tokio::time::sleep;

/// This many spans of one level become one of the next level, so that their count grows slowly with the root gap.
const MERGE_SPAN_COUNT: usize = 32;
/// Bounds the entries that are read back when an epoch closes inside a span.
const MAX_SPAN_ENTRY_COUNT: u64 = 1 << 23;

type NumberedSpan = (Range<u64>, ReceiptSpan);

impl SharedSubmitter {
    pub(super) async fn follow_finality(&self) -> Infallible {
        let mut observer = FinalityObserver::new(&self.client, self.failover_timeout);
        loop {
            sleep(POLL_INTERVAL).await;
            let mut spans_by_log = BTreeMap::<_, Vec<_>>::new();
            for (numbers, span) in self.outbox.read_state(|state| state.list_spans()) {
                spans_by_log.entry(span.tree.log).or_default().push((numbers, span));
            }
            for (log, spans) in spans_by_log {
                self.settle_spans(log, spans, &mut observer).await;
            }
            self.merge_spans().await;
            if let entry_count @ 1.. = self.outbox.take_discarded_count() {
                self.events.send_event(DurableEvent::CopiesDiscarded { entry_count });
            }
        }
    }

    /// Applies the root's ruling to the `spans` of `log`.
    async fn settle_spans(&self, log: LogId, spans: Vec<NumberedSpan>, observer: &mut FinalityObserver) {
        let receipt_size = spans.iter().map(|(_, span)| span.tree.size).max().unwrap_or_default();
        let Some(mut ruling) = observer.observe_log(log, receipt_size).await else { return };
        let mut entry_count = 0;
        let mut rulings = Vec::new();
        for (numbers, span) in spans {
            let mut unproven_numbers = numbers.clone();
            let proof = self.skip_root_final(&mut unproven_numbers, span, ruling.anchor);
            if observer.run_proof(&mut ruling, span.tree.size, proof).await.is_none() {
                continue;
            }
            entry_count += unproven_numbers.end - unproven_numbers.start;
            let max_time = span.filter.map_or(MissionTime::MAX, |filter| filter.max_time);
            rulings.push((numbers, unproven_numbers, max_time));
        }
        if entry_count > 0 {
            self.events.send_event(DurableEvent::EntriesRequeued { log, entry_count });
        }
        for (numbers, unproven_numbers, max_time) in rulings {
            self.outbox.update_contents(|contents| {
                contents.set_stage(numbers, None);
                contents.set_stage(unproven_numbers, Some(Stage::Requeued { max_time }));
            });
        }
    }

    /// Advances the start of `numbers`, which are those of `span`, past the entries that `anchor` is proven to hold.
    async fn skip_root_final(
        &self,
        numbers: &mut Range<u64>,
        span: ReceiptSpan,
        anchor: Checkpoint,
    ) -> Result<(), ClientError> {
        if self.client.is_tree_prefix(span.tree, anchor).await? {
            numbers.start = numbers.end;
            return Ok(());
        }
        // The epoch may have closed or forked inside the span.
        let Some(filter) = span.filter else { return Ok(()) };
        let principal = self.client.get_principal()?;
        let end_index = anchor.size.min(span.tree.size);
        let mut location = EntryLocation { log: anchor.log, index: span.first_index };
        let mut expected_entries = VecDeque::new();
        while location.index < end_index {
            let max_count = (end_index - location.index).min(MAX_BATCH_ENTRY_COUNT.into()) as u32;
            let batch = self.client.read_entries(location, max_count).await?;
            location.index += batch.leaves.len() as u64;
            assert!(location.index <= batch.root_final_size, "the entries below the anchor are root-final");
            for leaf in batch.leaves.into_iter().filter(|leaf| leaf.client == principal && filter.matches_leaf(leaf)) {
                if expected_entries.is_empty()
                    && !numbers.is_empty()
                    && let Ok(StoredBatch::Entries(entries)) = self.outbox.read_batch(numbers.clone()).await
                {
                    expected_entries = entries.into();
                }
                let Some(expected) = expected_entries.front() else { return Ok(()) };
                if leaf.entry == *expected {
                    expected_entries.pop_front();
                    numbers.start += 1;
                }
            }
        }
        Ok(())
    }

    async fn merge_spans(&self) {
        let spans = self.outbox.read_state(|state| state.list_spans());
        let groups = Vec::from_iter(spans.chunk_by(is_mergeable).flat_map(|run| run.chunks_exact(MERGE_SPAN_COUNT)));
        for group in groups {
            if group[MERGE_SPAN_COUNT - 1].0.end - group[0].0.start <= MAX_SPAN_ENTRY_COUNT {
                self.merge_group(group).await;
            }
        }
    }

    /// Lets the newest tree of `group` stand for the earlier ones that it is proven to extend. A later receipt alone
    /// proves nothing about earlier entries, because it may be of another branch.
    async fn merge_group(&self, group: &[NumberedSpan]) {
        let (last_numbers, last_span) = &group[group.len() - 1];
        let mut proofs = Vec::new();
        for (_, span) in group {
            proofs.push(self.client.is_tree_prefix(span.tree, last_span.tree));
        }
        let results = join_all(proofs).await;
        let merged_count = results.iter().rev().take_while(|result| matches!(result, Ok(true))).count();
        let (unmerged, merged) = group.split_at(group.len() - merged_count);
        let (first_numbers, first_span) = merged.first().expect("a tree is a prefix of itself");
        let merge_level = last_span.merge_level.saturating_add(1);
        self.outbox.update_contents(|contents| {
            // The higher level keeps them out of the next groups.
            for (numbers, span) in unmerged {
                let span = ReceiptSpan { merge_level: merge_level.saturating_add(1), ..*span };
                contents.set_stage(numbers.clone(), Some(Stage::Acknowledged(span)));
            }
            let span = ReceiptSpan { first_index: first_span.first_index, merge_level, ..*last_span };
            contents.set_stage(first_numbers.start..last_numbers.end, Some(Stage::Acknowledged(span)));
        });
    }
}

fn is_mergeable((numbers, span): &NumberedSpan, (next_numbers, next_span): &NumberedSpan) -> bool {
    numbers.end == next_numbers.start
        && span.merge_level == next_span.merge_level
        && span.tree.log == next_span.tree.log
        && span.filter.map(|filter| filter.stream_tag) == next_span.filter.map(|filter| filter.stream_tag)
        && span.first_index < next_span.first_index
}
