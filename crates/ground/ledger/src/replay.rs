//! Appends committed blocks to the log, in consensus and from the write-ahead log of an epoch that has closed.

use crate::{AppendedBatch, Batch, LedgerError, LedgerLog, SharedSubmission, WalRecord, compact::list_runs};
use orbital_bft::{Block, Record, list_committed_blocks};
use orbital_protocol::{Receipt, codec};

/// Appends the committed blocks of `records` that `log` lacks. Those before a failing one stay appended.
pub fn replay_committed_blocks(
    log: &mut impl LedgerLog,
    records: &[WalRecord],
    mut report_append: impl FnMut(AppendedBatch),
) -> Result<(), LedgerError> {
    for (_, block) in list_committed_blocks(records, log.get_view().get_size()) {
        let (_, submissions) = find_missing_submissions(log, &block)?;
        report_append(log.append_batch(block.payload.time, submissions)?);
    }
    Ok(())
}

/// Yields the receipts that a ledger has stored in `records`. It had verified each.
pub fn list_stored_receipts(records: &[WalRecord]) -> impl Iterator<Item = Receipt> {
    records.iter().filter_map(|record| match record {
        Record::Application(bytes) => codec::decode(bytes).ok(),
        _ => None,
    })
}

/// Returns the submissions of a committed `block` that `log` lacks, after the index of their first entry.
pub(crate) fn find_missing_submissions<'a>(
    log: &impl LedgerLog,
    block: &'a Block<Batch>,
) -> Result<(u64, &'a [SharedSubmission]), LedgerError> {
    let batch = &block.payload;
    let size = log.get_view().get_size();
    // A transfer may have ended inside the block.
    let mut first_index = log.get_batch_start(block.parent.position, batch.time);
    let mut submissions = &batch.submissions[..];
    while first_index < size
        && let Some(held) = submissions.split_off_first()
    {
        first_index += held.get_entry_count();
    }
    let entry_count: u64 = submissions.iter().map(SharedSubmission::get_entry_count).sum();
    let continues_log = first_index == log.get_batch_start(size, batch.time)
        && first_index + entry_count == block.position
        && batch.time >= log.get_last_time()
        && list_runs(submissions).all(|run| run[0].get_sequence() == log.get_next_sequence(run[0].get_client()));
    if !continues_log {
        return Err(LedgerError::DivergentBlock { height: block.parent.height + 1, size });
    }
    Ok((first_index, submissions))
}
