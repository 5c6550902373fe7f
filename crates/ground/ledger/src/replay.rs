//! Appends committed blocks to the log, in consensus and from the write-ahead log of an epoch that has closed.

use crate::committed_tree::{CommittedTree, describe_divergence};
use crate::{AppendedBatch, Batch, LedgerError, LedgerLog, SharedSubmission, WalRecord, compact::list_runs};
use orbital_bft::{Block, Record, list_committed_blocks};
use orbital_protocol::{Receipt, codec};

/// Appends the committed blocks of `records` that `log` lacks. Those before a failing one stay appended.
pub fn replay_committed_blocks(
    log: &mut impl LedgerLog,
    records: &[WalRecord],
    has_forked: bool,
    mut report_append: impl FnMut(AppendedBatch),
) -> Result<(), LedgerError> {
    let mut tree = CommittedTree::from_records(records);
    for block in list_committed_blocks(records) {
        if block.parent.position > log.get_view().get_size() {
            break;
        }
        if let Some((_, submissions)) = find_missing_submissions(&mut tree, log, &block)? {
            if has_forked && !identifies_branch(records) {
                return Err(LedgerError::UnknownBranch { height: block.parent.height + 1 });
            }
            report_append(log.append_batch(block.payload.time, submissions)?);
        }
    }
    Ok(())
}

/// Returns whether `records` show which entries precede their first committed block, by a tree or a receipt. Those of release
/// 59c83e23 do not, so after a fork their blocks can be of another branch than the log's.
fn identifies_branch(records: &[WalRecord]) -> bool {
    records.iter().any(|record| matches!(record, Record::Application(_)))
        || list_committed_blocks(records).first().is_none_or(|block| block.parent.position == 0)
}

/// Fails if a committed block of `records` contradicts `log`. Consensus takes those within the log as applied.
pub(crate) fn check_committed_blocks(
    tree: &mut CommittedTree,
    log: &impl LedgerLog,
    records: &[WalRecord],
) -> Result<(), LedgerError> {
    list_committed_blocks(records).iter().try_for_each(|block| tree.skip_held_submissions(log, block).map(drop))
}

/// Yields the receipts that a ledger has stored in `records`. It had verified each.
pub fn list_stored_receipts(records: &[WalRecord]) -> impl Iterator<Item = Receipt> {
    records.iter().filter_map(|record| match record {
        Record::Application(bytes) => codec::decode(bytes).ok(),
        _ => None,
    })
}

/// Returns the submissions of a committed `block` that `log` lacks, if any, after the index of their first entry.
pub(crate) fn find_missing_submissions<'a>(
    tree: &mut CommittedTree,
    log: &impl LedgerLog,
    block: &'a Block<Batch>,
) -> Result<Option<(u64, &'a [SharedSubmission])>, LedgerError> {
    let batch = &block.payload;
    let size = log.get_view().get_size();
    let (first_index, submissions) = tree.skip_held_submissions(log, block)?;
    if block.position <= size {
        return Ok(None);
    }
    let entry_count: u64 = submissions.iter().map(SharedSubmission::get_entry_count).sum();
    let continues_log = first_index == log.get_batch_start(size, batch.time)
        && first_index + entry_count == block.position
        && batch.time >= log.get_last_time()
        && list_runs(submissions).all(|run| run[0].get_sequence() == log.get_next_sequence(run[0].get_client()));
    if !continues_log {
        return Err(describe_divergence(block, size));
    }
    Ok(Some((first_index, submissions)))
}
