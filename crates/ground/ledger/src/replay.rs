//! Appends committed blocks to the log, in consensus and from the write-ahead log of an epoch that has closed.

use crate::{AppendedBatch, Batch, LedgerError, LedgerLog, SharedSubmission, WalRecord, compact::list_runs};
use orbital_bft::{Block, Record, list_committed_blocks};
use orbital_merkle::CompactRange;
use orbital_protocol::{Receipt, codec};

/// Appends the committed blocks of `records` that `log` lacks. Those before a failing one stay appended.
pub fn replay_committed_blocks(
    log: &mut impl LedgerLog,
    records: &[WalRecord],
    mut report_append: impl FnMut(AppendedBatch),
) -> Result<(), LedgerError> {
    for block in list_committed_blocks(records) {
        if block.parent.position > log.get_view().get_size() {
            break;
        }
        if let Some((_, submissions)) = find_missing_submissions(log, &block)? {
            report_append(log.append_batch(block.payload.time, submissions)?);
        }
    }
    Ok(())
}

/// Fails if a committed block of `records` contradicts `log`. Consensus takes those within the log as applied.
pub(crate) fn check_committed_blocks(log: &impl LedgerLog, records: &[WalRecord]) -> Result<(), LedgerError> {
    list_committed_blocks(records).iter().try_for_each(|block| skip_held_submissions(log, block).map(drop))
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
    log: &impl LedgerLog,
    block: &'a Block<Batch>,
) -> Result<Option<(u64, &'a [SharedSubmission])>, LedgerError> {
    let batch = &block.payload;
    let size = log.get_view().get_size();
    let (first_index, submissions) = skip_held_submissions(log, block)?;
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

/// Compares the submissions of `block` that start within `log`, as after a transfer or a restore, with its entries.
/// Returns the others, after the index of their first entry.
fn skip_held_submissions<'a>(
    log: &impl LedgerLog,
    block: &'a Block<Batch>,
) -> Result<(u64, &'a [SharedSubmission]), LedgerError> {
    let batch = &block.payload;
    let size = log.get_view().get_size();
    let mut held_range = CompactRange::create_empty(log.get_batch_start(block.parent.position, batch.time));
    let mut submissions = &batch.submissions[..];
    while held_range.get_end() < size
        && let Some(held) = submissions.split_off_first()
    {
        held_range.append_leaves(&Vec::from_iter(held.submission.hash_leaves(batch.time)), |_, _| {});
    }
    let (start_index, end_index) = (held_range.get_start(), held_range.get_end());
    // Consensus waits neither for an archive nor for a repair.
    let has_other_entries = || {
        !log.is_archived(start_index + 1)
            && CompactRange::read(log.get_view(), start_index, end_index).is_ok_and(|stored| stored != held_range)
    };
    if start_index < end_index && (end_index > size || has_other_entries()) {
        return Err(describe_divergence(block, size));
    }
    Ok((end_index, submissions))
}

fn describe_divergence(block: &Block<Batch>, size: u64) -> LedgerError {
    LedgerError::DivergentBlock { height: block.parent.height + 1, size }
}
