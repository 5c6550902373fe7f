//! Keeps a client's next sequence number free for a command that has lost its own to another process with the same key.
//!
//! A process that always has a submission in flight signs each next number before any other can learn it. So every
//! validator holds back the client's other submissions until the command is committed, or for [`RESERVATION_DURATION`].
//! The command is recognized by its entry, since its signer draws a new stream for the next attempt.

use crate::SharedSubmission;
use orbital_protocol::{Entry, Hash, PrincipalId, codec};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The loser needs a few round trips, possibly over a WAN, to find the next number and to sign again.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// A submission that precedes this many committed urgent entries of its client is too old for a reservation.
const MAX_RECENT_ENTRY_COUNT: usize = 4096;

struct Reservation {
    /// The first entry of the submission that has lost.
    entry: Entry,
    ends_at: Duration,
    /// The submissions of this validator's clients that wait for the end, in order of arrival.
    held: Vec<SharedSubmission>,
}

/// What tells a submission that has just lost from a replay.
#[derive(Default)]
struct ClientHistory {
    min_sequence: u64,
    /// The sequence number and the hash of the newest committed urgent entries.
    recent_entries: VecDeque<(u64, Hash)>,
}

#[derive(Default)]
pub(crate) struct Reservations {
    histories: BTreeMap<PrincipalId, ClientHistory>,
    active: BTreeMap<PrincipalId, Reservation>,
}

impl Reservations {
    /// Tests whether `submission`, whose sequence number the log holds, would start a reservation.
    pub fn is_eligible(&self, submission: &SharedSubmission) -> bool {
        let client = submission.get_client();
        let Some(entry) = submission.submission.entries.first() else { return false };
        let is_new = |history: &ClientHistory| {
            let hash = hash_entry(entry);
            submission.get_sequence() >= history.min_sequence
                && history.recent_entries.iter().all(|(_, committed)| *committed != hash)
        };
        submission.is_urgent() && !self.active.contains_key(&client) && self.histories.get(&client).is_none_or(is_new)
    }

    /// Takes an authentic submission whose sequence number the log holds. Returns whether it starts a reservation.
    pub fn reserve_sequence(&mut self, now: Duration, submission: &SharedSubmission) -> bool {
        let is_eligible = self.is_eligible(submission);
        if is_eligible {
            let client = submission.get_client();
            let entry = submission.submission.entries[0].clone();
            self.histories.entry(client).or_default().min_sequence = submission.get_sequence() + 1;
            self.active.insert(client, Reservation { entry, ends_at: now + RESERVATION_DURATION, held: Vec::new() });
        }
        is_eligible
    }

    pub fn record_commit(&mut self, now: Duration, submission: &SharedSubmission) {
        let client = submission.get_client();
        let entries = &submission.submission.entries;
        if let Some(reservation) =
            self.active.get_mut(&client).filter(|reservation| entries.contains(&reservation.entry))
        {
            reservation.ends_at = now;
        }
        if submission.is_urgent() {
            let ClientHistory { min_sequence, recent_entries } = self.histories.entry(client).or_default();
            recent_entries.extend(entries.iter().map(|entry| (submission.get_sequence(), hash_entry(entry))));
            for (sequence, _) in recent_entries.drain(..recent_entries.len().saturating_sub(MAX_RECENT_ENTRY_COUNT)) {
                *min_sequence = (*min_sequence).max(sequence + 1);
            }
        }
    }

    /// Returns `submission` unless it must wait.
    pub fn hold_submission(&mut self, submission: SharedSubmission) -> Option<SharedSubmission> {
        match self.active.get_mut(&submission.get_client()) {
            Some(reservation) if !submission.submission.entries.contains(&reservation.entry) => {
                reservation.held.push(submission);
                None
            }
            _ => Some(submission),
        }
    }

    /// Ends the reservations that are due, and returns the submissions that they held.
    pub fn take_released(&mut self, now: Duration) -> Vec<SharedSubmission> {
        let ended = self.active.extract_if(.., |_, reservation| reservation.ends_at <= now);
        ended.flat_map(|(_, reservation)| reservation.held).collect()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.active.values().map(|reservation| reservation.ends_at).min()
    }
}

fn hash_entry(entry: &Entry) -> Hash {
    Hash::compute(&codec::encode(entry))
}
