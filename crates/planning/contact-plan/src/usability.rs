//! Whether a fleet could finalize anything on a plan.

use crate::{ContactPlan, MissionTime, NodeId, Topology, UtcScale};
use orbital_protocol::{Committee, compute_quorum_size};

/// Unix times, read as seconds from the mission's start, are more than 50 years ahead.
const MAX_IDLE_MS: u64 = 10 * 365 * 86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusablePlan {
    #[error("the contact plan names node {0}, which is not in the fleet; add the node first")]
    UnknownNode(NodeId),
    #[error("the contact plan has no contact after the present, {0}")]
    NoContact(MissionTime),
    #[error(
        "the contact plan's next contact is at {0}, more than 10 years ahead; times are seconds from the mission's \
         start, not Unix times"
    )]
    TooFarAhead(MissionTime),
    #[error(
        "the contact plan never connects a quorum of {quorum_size} of the {satellite_count} satellites with a center \
         for two voting phases, so nothing could become root-final"
    )]
    NoQuorum { quorum_size: usize, satellite_count: usize },
}

impl UnusablePlan {
    /// Returns the message with the present in UTC.
    pub fn format_message(self, utc: UtcScale) -> String {
        match self {
            Self::NoContact(now) => self.to_string().replace(&now.to_string(), &utc.format_time(now)),
            _ => self.to_string(),
        }
    }
}

impl ContactPlan {
    /// Returns the time from which fewer than a quorum of `committee` can send. A few later passes do not postpone it.
    pub fn compute_quorum_end(&self, committee: &Committee) -> MissionTime {
        let mut last_ends = vec![MissionTime::ZERO; committee.members.len()];
        for contact in self.get_contacts() {
            if let Some(index) = committee.get_index(contact.sender) {
                last_ends[index] = contact.end.max(last_ends[index]);
            }
        }
        last_ends.sort_unstable();
        last_ends[last_ends.len() - committee.get_quorum_size()]
    }

    /// Checks that an entry which some center logs at `now` can become root-final on this plan.
    pub fn check_usability(
        &self,
        satellites: &[NodeId],
        centers: &[NodeId],
        has_wan: bool,
        now: MissionTime,
    ) -> Result<(), UnusablePlan> {
        let is_unknown = |node: &NodeId| !satellites.contains(node) && !centers.contains(node);
        if let Some(node) = self.collect_nodes().into_iter().find(is_unknown) {
            return Err(UnusablePlan::UnknownNode(node));
        }
        let next = self.get_contacts().iter().find(|contact| contact.end > now).ok_or(UnusablePlan::NoContact(now))?;
        if next.start.get_ms_since(now) > MAX_IDLE_MS {
            return Err(UnusablePlan::TooFarAhead(next.start));
        }
        let topology = Topology::new(self, satellites.iter().copied(), centers.iter().copied(), has_wan);
        let quorum_size = compute_quorum_size(satellites.len());
        if centers.iter().all(|&center| topology.compute_quorum_time(center, center, now, quorum_size, 2).is_none()) {
            return Err(UnusablePlan::NoQuorum { quorum_size, satellite_count: satellites.len() });
        }
        Ok(())
    }
}
