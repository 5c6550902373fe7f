//! Decides when candidates are admitted, and which: those that have all answered in one round.
//!
//! A round ends by a timeout if one of the expected candidates stays silent. The others may have failed during that wait,
//! so the next round expects them to sign again.

use crate::HOUR_MS;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A round ends once no further candidate has answered for this long. A satellite that proposes gets signatures only
/// in its passes, and with 3 hours it needed twice as many committee changes.
const ROUND_IDLE_TIMEOUT_MS: u64 = 6 * HOUR_MS;
/// Bounds the delay from Byzantine candidates that answer one after the other, and the age of a signature at its arrival.
const MAX_ROUND_DURATION_MS: u64 = 24 * HOUR_MS;
/// A clock may be 4 hours ahead, as for complaints, and one more allows for the receiver's.
const MAX_LEAD_HOURS: u32 = 5;

/// Returns the `hour` of [`ReadinessSubject::Admission`] at `time`.
pub(crate) fn compute_admission_hour(time: MissionTime) -> u32 {
    (time.0 / HOUR_MS).try_into().unwrap_or(u32::MAX)
}

/// Returns whether a signature of `hour` can show at `now` that its candidate works.
pub(crate) fn is_recent_hour(now: MissionTime, hour: u32) -> bool {
    let earliest_hour = compute_admission_hour(MissionTime(now.0.saturating_sub(MAX_ROUND_DURATION_MS)));
    (earliest_hour..=compute_admission_hour(now).saturating_add(MAX_LEAD_HOURS)).contains(&hour)
}

#[derive(Clone)]
struct Round {
    /// Signatures of earlier hours are no answers.
    first_hour: u32,
    /// The signers of the previous round. The first round expects every candidate.
    expected: Option<BTreeSet<NodeId>>,
    signers: BTreeSet<NodeId>,
    start: MissionTime,
    last_answer: MissionTime,
}

impl Round {
    fn get_end(&self) -> MissionTime {
        self.last_answer.add_ms(ROUND_IDLE_TIMEOUT_MS).min(self.start.add_ms(MAX_ROUND_DURATION_MS))
    }

    fn is_complete(&self, candidate_count: usize) -> bool {
        self.expected
            .as_ref()
            .map_or(self.signers.len() == candidate_count, |expected| expected.is_subset(&self.signers))
    }

    /// Returns `None` if no candidate has answered.
    fn create_successor(self, now: MissionTime) -> Option<Self> {
        let first_hour = compute_admission_hour(now).saturating_add(1);
        let start = MissionTime(u64::from(first_hour) * HOUR_MS);
        let expected = Some(self.signers).filter(|signers| !signers.is_empty())?;
        Some(Self { first_hour, expected: Some(expected), signers: BTreeSet::new(), start, last_answer: start })
    }
}

#[derive(Clone, Default)]
pub(crate) struct AdmissionRounds {
    round: Option<Round>,
    /// Since when a child of the tip must hold the admission. Rounds continue until one does, and drop silent candidates.
    due_time: Option<MissionTime>,
}

impl AdmissionRounds {
    pub fn record_signature(&mut self, now: MissionTime, candidate: NodeId, hour: u32) {
        let first_round =
            || Round { first_hour: 0, expected: None, signers: BTreeSet::new(), start: now, last_answer: now };
        let round = self.round.get_or_insert_with(first_round);
        if hour >= round.first_hour && round.signers.insert(candidate) {
            round.last_answer = round.last_answer.max(now);
        }
    }

    /// `is_applicable` says whether a child of the tip can hold an admission.
    pub fn advance_time(&mut self, now: MissionTime, candidate_count: usize, is_applicable: bool) {
        self.round = self.round.take().and_then(|round| match round.get_end() <= now {
            true => round.create_successor(now),
            false => Some(round),
        });
        let is_due = |round: &Round| is_applicable && (self.due_time.is_some() || round.is_complete(candidate_count));
        self.due_time = self.round.as_ref().is_some_and(is_due).then(|| self.due_time.unwrap_or(now));
    }

    pub fn get_due_time(&self) -> Option<MissionTime> {
        self.due_time
    }

    pub fn get_round_end(&self) -> Option<MissionTime> {
        self.round.as_ref().map(Round::get_end)
    }

    /// Keeps those of `signatures` that belong into the admission.
    pub fn retain_admitted(&self, signatures: &mut BTreeMap<NodeId, BlsSignature>) {
        let lists = self.round.iter().flat_map(|round| round.expected.iter().chain([&round.signers]));
        signatures.retain(|candidate, _| lists.clone().any(|list| list.contains(candidate)));
    }
}
