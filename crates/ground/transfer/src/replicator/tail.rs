//! Tracks whether a source holds acknowledged entries above the anchor that the log lacks.

use super::{Replicator, sources::Source};
use crate::SourceId;
use orbital_protocol::EpochStatus;
use std::{collections::BTreeSet, time::Duration};

/// What the sources have stated since the log's status last changed.
#[derive(Default)]
pub(super) struct TailSurvey {
    started_at: Duration,
    answered_sources: BTreeSet<SourceId>,
    /// The sources that are known to run. A failed poll does not count as their answer.
    connected_sources: BTreeSet<SourceId>,
    /// The size of the largest verified receipt that the log must reach. The failure of its source does not reset it.
    required_size: u64,
}

impl TailSurvey {
    pub fn restart_survey(&mut self, now: Duration) {
        *self = Self { started_at: now, required_size: self.required_size, ..Self::default() };
    }
}

impl Replicator {
    /// Reports that `source` has dialed this validator.
    pub fn handle_source_connected(&mut self, source: SourceId) {
        self.tail_survey.connected_sources.insert(source);
    }

    /// Returns whether a source has offered a receipt beyond the log, or has yet to state what it holds.
    pub fn may_lack_tail(&self) -> bool {
        if self.is_written_by_consensus() || !self.may_have_tail() {
            return false;
        }
        let survey = &self.tail_survey;
        let is_unanswered = |source: &Source| {
            !survey.answered_sources.contains(&source.id)
                && (survey.connected_sources.contains(&source.id) || !source.was_polled_since(survey.started_at))
        };
        self.get_proven_size() < survey.required_size || self.sources.list_polled_sources().any(is_unanswered)
    }

    /// Returns whether a log of the own center is active, or a quorum of its validators, which can hold a receipt that no
    /// other source has, has yet to answer since it was closed without a closing entry. After a fork, no more answers
    /// are needed than there are validators besides the culprits, whose hosts are rebuilt.
    pub fn lacks_answers_of_writers(&self) -> bool {
        let log = self.config.log;
        if log.center != self.config.own_center || !(self.may_have_tail() || self.has_forked()) {
            return false;
        }
        if self.get_log_state().status.is_active() {
            return true;
        }
        let epochs = &self.head.state.registry.centers[&log.center].epochs;
        let writers = &epochs[log.epoch as usize];
        let is_writer = |source: &&SourceId| {
            // A validator that has kept its key answers as a peer.
            let keys = epochs.last().and_then(|validators| validators.get_keys(source.number));
            let has_kept_key = keys.is_some_and(|keys| writers.find_validator(&keys.ed25519).is_some());
            source.center == SourceId::PREDECESSOR_CENTER || (source.center == log.center && has_kept_key)
        };
        let answer_count = self.tail_survey.answered_sources.iter().filter(is_writer).count();
        let silent_count = writers.members.len().saturating_sub(answer_count);
        let culprit_count = match &self.get_log_state().status {
            EpochStatus::Forked { culprits } => culprits.len(),
            _ => 0,
        };
        silent_count >= writers.get_quorum_size() && silent_count > culprit_count
    }

    /// Follows the reply to a request for a summary that was sent at `sent_at`.
    pub(super) fn record_offered_tail(&mut self, id: SourceId, sent_at: Duration) {
        // A mirror is always a little behind a growing log, so only the first answer of a source that follows it counts.
        let is_source_growing = self.is_growing() && id.center != SourceId::PREDECESSOR_CENTER;
        let source = self.sources.find_source(id).expect("the source had a request");
        let Some(summary) = &source.summary else { return };
        let survey = &mut self.tail_survey;
        let is_first_answer = sent_at >= survey.started_at && survey.answered_sources.insert(id);
        if let Some(receipt) = &summary.receipt
            && (is_first_answer || !is_source_growing)
        {
            survey.required_size = survey.required_size.max(receipt.checkpoint.size);
        }
    }
}
