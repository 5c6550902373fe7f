//! Decides whether a replaced or retired validator that still runs sends commands to the gateways.
//!
//! It may read no later log, so it never learns that a command has ended. But it can be the only holder of one. So it
//! sends its commands until a quorum of its successors has stated that they hold every log.

use crate::{BranchReader, CopyKind, LogEffect, NodeView};
use orbital_protocol::{LogId, ValidatorId, ValidatorSet};
use orbital_transfer::{LogRequest, LogResponse, SourceId, SourceReply, find_successor_center};
use std::{collections::BTreeSet, time::Duration};

/// After a start, the successors have this long to answer before the validator sends its commands.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Succession {
    /// The end of [`START_TIMEOUT`], until it has passed.
    start_deadline: Option<Duration>,
    /// The log whose validators are asked. `None` unless this validator is replaced or retired.
    successor_log: Option<LogId>,
    /// By the numbers of their keys in `successor_log`.
    complete_successors: BTreeSet<ValidatorId>,
    is_finished: bool,
    unanswered_sources: BTreeSet<SourceId>,
    poll_at: Duration,
    poll_interval: Duration,
}

impl Succession {
    pub fn new(now: Duration) -> Self {
        Self {
            start_deadline: Some(now + START_TIMEOUT),
            successor_log: None,
            complete_successors: BTreeSet::new(),
            is_finished: false,
            unanswered_sources: BTreeSet::new(),
            poll_at: now,
            poll_interval: MIN_POLL_INTERVAL,
        }
    }

    pub fn may_send_commands(&self) -> bool {
        self.successor_log.is_none() || (!self.is_finished && self.start_deadline.is_none())
    }

    pub fn handle_reply<Reader>(&mut self, view: &NodeView<Reader>, source: SourceId, reply: Option<SourceReply>) {
        self.unanswered_sources.remove(&source);
        if let Some(SourceReply { key, response: LogResponse::Complete }) = reply
            && let Some(successors) = self.get_successors(view)
        {
            self.complete_successors.extend(successors.find_validator(&key));
            if !self.is_finished && self.complete_successors.len() >= successors.get_quorum_size() {
                tracing::info!("the successors hold every log; sending no further commands");
                self.is_finished = true;
            }
        }
    }

    /// Returns the due requests.
    pub fn poll_effects(&mut self, now: Duration, view: &NodeView<impl BranchReader>) -> Vec<(LogId, LogEffect)> {
        self.start_deadline.take_if(|deadline| *deadline <= now);
        let epoch = view.get_own_epoch();
        let state = &view.snapshot.state;
        let has_ended = epoch.own_id.is_some() && state.get_active_validators(epoch.log).is_none();
        let current_log = if has_ended {
            state.registry.get_current_log(find_successor_center(&state.registry, epoch.log.center))
        } else {
            None
        };
        let successor_log = current_log.filter(|log| view.config.find_member(&view.snapshot, *log).is_none());
        if self.successor_log != successor_log {
            self.successor_log = successor_log;
            self.complete_successors.clear();
            self.is_finished &= successor_log.is_some();
        }
        let Some(successors) = self.get_successors(view) else { return Vec::new() };
        if now < self.poll_at {
            return Vec::new();
        }
        self.poll_at = now + self.poll_interval;
        self.poll_interval = MAX_POLL_INTERVAL.min(2 * self.poll_interval);
        let request = LogRequest::Completeness { certified_size: epoch.active_branch.get_certified_size() };
        (0..successors.members.len())
            .map(|index| SourceId { center: SourceId::SUCCESSOR_CENTER, number: ValidatorId::from_index(index) })
            .filter(|source| self.unanswered_sources.insert(*source))
            .map(|source| (epoch.log, LogEffect::RequestSource(CopyKind::Full, source, request.clone())))
            .collect()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        if self.successor_log.is_none() || self.is_finished {
            return None;
        }
        // Each reply causes a poll.
        let poll_at = self.unanswered_sources.is_empty().then_some(self.poll_at);
        poll_at.into_iter().chain(self.start_deadline).min()
    }

    fn get_successors<'a, Reader>(&self, view: &'a NodeView<Reader>) -> Option<&'a ValidatorSet> {
        Some(view.snapshot.state.registry.get_validators(self.successor_log?)?)
    }
}
