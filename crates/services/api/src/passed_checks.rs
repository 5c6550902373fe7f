//! Remembers the submissions that have passed their check and then lost their sequence number.
//!
//! Validators keep the next number free for such a submission for only 2 s, and during an outage of other centers a check
//! takes longer. So the attempt with the same entries is not checked again.

use orbital_protocol::{Hash, Submission, codec};
use parking_lot::Mutex;
use std::{collections::HashMap, time::Duration};
use tokio::time::Instant;

const MAX_CHECK_AGE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct PassedChecks(Mutex<HashMap<Hash, Instant>>);

impl PassedChecks {
    pub fn insert_check(&self, submission: &Submission, check_time: Instant) {
        let key = compute_key(submission);
        let mut times = self.0.lock();
        times.retain(|_, time| time.elapsed() < MAX_CHECK_AGE);
        times.extend(key.map(|key| (key, check_time)));
    }

    pub fn take_check_time(&self, submission: &Submission) -> Option<Instant> {
        let key = compute_key(submission)?;
        self.0.lock().remove(&key).filter(|time| time.elapsed() < MAX_CHECK_AGE)
    }
}

/// Returns `None` for a submission without a control entry, whose check reads nothing.
fn compute_key(Submission { log, client, entries, .. }: &Submission) -> Option<Hash> {
    entries.iter().any(|entry| entry.is_control()).then(|| Hash::compute(&codec::encode(&(log, client, entries))))
}
