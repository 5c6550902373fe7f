//! Why a forecast has no time.

use crate::ForecastInput;
use serde::Serialize;
use std::fmt;

/// What must change before a command can run. It displays as the object of "waits for".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Awaited {
    /// Only `available_count` satellites are neither silent nor without votes.
    Quorum { available_count: usize, quorum_size: usize },
    /// Its center has no quorum of validators, and no root block holds its entry.
    Center,
    /// The target is silent.
    Target,
    /// The passes that it needs are at silent stations.
    Station,
    /// The plan lacks the passes that it needs within a week.
    PlannedPasses,
    /// Its predecessor has not run, and is not under way.
    Predecessor,
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Quorum { available_count, quorum_size } => {
                write!(formatter, "a quorum of satellites: {available_count} can vote, and {quorum_size} are needed")
            }
            Self::Center => formatter.write_str("its center, which has no quorum of validators to anchor it"),
            Self::Target => formatter.write_str("its satellite, which is silent"),
            Self::Station => formatter.write_str("a pass at a station that is not silent"),
            Self::PlannedPasses => formatter.write_str("passes that the plan of the next week lacks"),
            Self::Predecessor => formatter.write_str("its predecessor, which is not under way"),
        }
    }
}

impl ForecastInput<'_> {
    /// Returns why the command has no expected time of root finality.
    pub(crate) fn explain_missing_finality(&self) -> Awaited {
        let committee = &self.registry.committee;
        let available_count = committee.members.iter().filter(|member| !self.may_be_down(member.id)).count();
        let quorum_size = committee.get_quorum_size();
        if available_count < quorum_size {
            Awaited::Quorum { available_count, quorum_size }
        } else if self.registry.list_active_centers().any(|center| self.may_be_down(center)) {
            Awaited::Station
        } else {
            Awaited::PlannedPasses
        }
    }

    /// Returns why the command or its image has no expected time of arrival after root finality.
    pub(crate) fn explain_missing_delivery(&self) -> Awaited {
        let mut coming = self.plan.get_contacts().iter().filter(|contact| contact.end > self.now);
        if self.may_be_down(self.target) {
            Awaited::Target
        } else if coming.any(|contact| {
            contact.receiver == self.target && contact.sender.is_center() && self.may_be_down(contact.sender)
        }) {
            Awaited::Station
        } else {
            Awaited::PlannedPasses
        }
    }
}
