//! Keeps a client's next sequence number free for a command that has lost its own to another process with the same key.
//!
//! A process that always has a submission in flight signs each next number before any other can learn it. So every
//! validator holds back the client's other submissions until the command is committed, or for [`RESERVATION_DURATION`].

use crate::SharedSubmission;
use orbital_protocol::PrincipalId;
use std::{collections::BTreeMap, time::Duration};

/// The loser needs a few round trips, possibly over a WAN, to find the next number and to sign again.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);

struct Reservation {
    ends_at: Duration,
    /// The submissions of this validator's clients that wait for the end, in order of arrival.
    held: Vec<SharedSubmission>,
}

#[derive(Default)]
pub(crate) struct Reservations {
    /// An urgent submission below this number is committed or has had its reservation, so a replay of it has no effect.
    min_sequences: BTreeMap<PrincipalId, u64>,
    active: BTreeMap<PrincipalId, Reservation>,
}

impl Reservations {
    /// Tests whether `submission`, whose sequence number the log holds, would start a reservation.
    pub fn is_eligible(&self, submission: &SharedSubmission) -> bool {
        let client = submission.get_client();
        submission.is_urgent()
            && !self.active.contains_key(&client)
            && self.min_sequences.get(&client).is_none_or(|min_sequence| submission.get_sequence() >= *min_sequence)
    }

    /// Takes an authentic submission whose sequence number the log holds. Returns whether it starts a reservation.
    pub fn reserve_sequence(&mut self, now: Duration, submission: &SharedSubmission) -> bool {
        let is_eligible = self.is_eligible(submission);
        if is_eligible {
            let client = submission.get_client();
            self.min_sequences.insert(client, submission.get_sequence() + 1);
            self.active.insert(client, Reservation { ends_at: now + RESERVATION_DURATION, held: Vec::new() });
        }
        is_eligible
    }

    pub fn record_commit(&mut self, now: Duration, submission: &SharedSubmission) {
        if submission.is_urgent() {
            self.min_sequences.insert(submission.get_client(), submission.get_sequence() + 1);
            self.active.entry(submission.get_client()).and_modify(|reservation| reservation.ends_at = now);
        }
    }

    /// Returns `submission` unless it must wait.
    pub fn hold_submission(&mut self, submission: SharedSubmission) -> Option<SharedSubmission> {
        match self.active.get_mut(&submission.get_client()) {
            Some(reservation) if !submission.is_urgent() => {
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
