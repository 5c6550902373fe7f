//! Tracks whether a source holds acknowledged entries above the anchor that the log lacks.

use super::{Replicator, sources::Source};
use crate::SourceId;
use orbital_protocol::{EpochStatus, NodeId, ValidatorSet};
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

    /// Returns whether validators that have not answered can hold a receipt that no other source has: a quorum of those that
    /// wrote the log, and for a mirror also a quorum of this center's replaced ones. A log of the own center that is active
    /// always can. After a fork, no more answers are needed than there are validators besides the culprits, whose hosts
    /// are rebuilt.
    pub fn lacks_answers_of_holders(&self) -> bool {
        let log = self.config.log;
        let own_center = self.config.own_center;
        let status = &self.get_log_state().status;
        if !(self.may_have_tail() || self.has_forked()) {
            return false;
        }
        let centers = &self.head.state.registry.centers;
        let writers = &centers[&log.center].epochs[log.epoch as usize];
        let silent_count = self.count_silent_validators(log.center, writers);
        if log.center == own_center {
            let culprit_count = if let EpochStatus::Forked { culprits } = status { culprits.len() } else { 0 };
            return status.is_active() || (silent_count >= writers.get_quorum_size() && silent_count > culprit_count);
        }
        let own_epochs = centers.get(&own_center).map_or(&[][..], |center| &center.epochs);
        let replaced = own_epochs.iter().rfind(|validators| Some(*validators) != own_epochs.last());
        silent_count >= writers.get_quorum_size()
            && replaced.is_some_and(|replaced| {
                self.count_silent_validators(own_center, replaced) >= replaced.get_quorum_size()
            })
    }

    /// Counts the `validators` of `center` that have not answered. One that has kept its key answers as a current one.
    fn count_silent_validators(&self, center: NodeId, validators: &ValidatorSet) -> usize {
        let current = self.head.state.registry.centers[&center].epochs.last();
        let is_member = |source: &&SourceId| {
            let keys = current.and_then(|current| current.get_keys(source.number));
            let has_kept_key = keys.is_some_and(|keys| validators.find_validator(&keys.ed25519).is_some());
            (source.center == SourceId::PREDECESSOR_CENTER && center == self.config.own_center)
                || (source.center == center && has_kept_key)
        };
        validators.members.len().saturating_sub(self.tail_survey.answered_sources.iter().filter(is_member).count())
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
