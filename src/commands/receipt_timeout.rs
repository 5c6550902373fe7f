//! Starts a receipt's timeout when the submission is queued.
//!
//! The checks before that must not use it up. The submission would then leave at the instant of the timeout, and be
//! logged although it is reported as failed.

use std::time::Duration;
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The checks before a submission wait for no more silent nodes in a row.
const MAX_PREPARATION_TIMEOUT_COUNT: u32 = 4;

#[derive(Debug, PartialEq)]
pub enum SubmitTimeout {
    /// No submission was pending for this long.
    Preparation(Duration),
    Receipt,
}

/// Awaits `result`, unless `is_pending` holds for `receipt_timeout`, or fails for a multiple of that.
pub async fn limit_receipt_wait<T>(
    receipt_timeout: Duration,
    is_pending: impl Fn() -> bool,
    result: impl Future<Output = T>,
) -> Result<T, SubmitTimeout> {
    let wait_until_pending = async |is_expected: bool| {
        while is_pending() != is_expected {
            sleep(POLL_INTERVAL).await;
        }
    };
    let preparation_timeout = receipt_timeout.saturating_mul(MAX_PREPARATION_TIMEOUT_COUNT);
    let wait_for_timeout = async {
        loop {
            if timeout(preparation_timeout, wait_until_pending(true)).await.is_err() {
                return SubmitTimeout::Preparation(preparation_timeout);
            }
            if timeout(receipt_timeout, wait_until_pending(false)).await.is_err() {
                return SubmitTimeout::Receipt;
            }
        }
    };
    tokio::select! {
        biased;
        result = result => Ok(result),
        cause = wait_for_timeout => Err(cause),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test(start_paused = true)]
    async fn start_timeout_when_submission_is_queued() {
        let run_submission = async |preparation_s, receipt_s| {
            let is_pending = Cell::new(false);
            let submission = async {
                sleep(Duration::from_secs(preparation_s)).await;
                is_pending.set(true);
                sleep(Duration::from_secs(receipt_s)).await;
            };
            limit_receipt_wait(Duration::from_secs(10), || is_pending.get(), submission).await
        };
        assert_eq!(run_submission(10, 9).await, Ok(()));
        assert_eq!(run_submission(0, 11).await, Err(SubmitTimeout::Receipt));
        assert_eq!(run_submission(41, 0).await, Err(SubmitTimeout::Preparation(Duration::from_secs(40))));
    }
}
