//! Decides when the gateways have had their chance to send a head or an anchor that proves this validator's disk old.

use orbital_protocol::{FromGateway, NodeId};
use orbital_transfer::SURVEY_TIMEOUT;
use std::{collections::BTreeSet, time::Duration};

/// A gateway sends its pending anchors right after its head, and does not mark the last one.
const QUIET_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SurveyPhase {
    /// The validator is still reading its logs, and takes no message from a gateway.
    #[default]
    NotStarted,
    Running,
    Finished,
}

#[derive(Default)]
pub(crate) struct GatewaySurvey {
    pub phase: SurveyPhase,
    pub answered_gateways: BTreeSet<NodeId>,
    quiet_at: Option<Duration>,
    timeout_at: Duration,
}

impl GatewaySurvey {
    pub fn start_survey(&mut self, now: Duration) {
        self.phase = SurveyPhase::Running;
        self.timeout_at = now + SURVEY_TIMEOUT;
    }

    pub fn record_message(&mut self, now: Duration, gateway: NodeId, message: &FromGateway) {
        let is_first_head = matches!(message, FromGateway::Head(_)) && self.answered_gateways.insert(gateway);
        if is_first_head || matches!(message, FromGateway::Certificate(_)) {
            self.quiet_at = Some(now + QUIET_INTERVAL);
        }
    }

    /// `has_backlog` states that a message from one of the expected `gateways` is not verified yet.
    pub fn update_phase(&mut self, now: Duration, gateways: &BTreeSet<NodeId>, has_backlog: bool) {
        self.quiet_at.take_if(|quiet_at| *quiet_at <= now);
        let is_complete = self.quiet_at.is_none() && !has_backlog && gateways.is_subset(&self.answered_gateways);
        if is_complete || now >= self.timeout_at {
            self.phase = SurveyPhase::Finished;
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (self.phase == SurveyPhase::Running).then(|| self.quiet_at.into_iter().fold(self.timeout_at, Duration::min))
    }
}
