//! Whether a fleet could finalize anything on a plan.

use crate::{ContactPlan, MissionTime, NodeId, Topology, UtcScale};
use orbital_protocol::{Committee, Registry, compute_quorum_size};

/// A plan on which nothing can become root-final within this many days is for another period or another epoch.
const MAX_IDLE_DAY_COUNT: u64 = 14;
/// Passes after a gap of this length do not postpone the end of a plan.
const MAX_GAP_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusablePlan {
    #[error("the contact plan names node {0}, which is not in the fleet; add the node first")]
    UnknownNode(NodeId),
    #[error("the contact plan has no contact after the present, {0}")]
    NoContact(MissionTime),
    #[error(
        "on the contact plan, nothing can become root-final before {0}, more than {MAX_IDLE_DAY_COUNT} days ahead; \
         check its dates and the mission's start, from which relative times count"
    )]
    TooFarAhead(MissionTime),
    #[error(
        "the contact plan never connects a quorum of {quorum_size} of the {satellite_count} satellites with a center \
         for two voting phases, so nothing could become root-final"
    )]
    NoQuorum { quorum_size: usize, satellite_count: usize },
}

impl UnusablePlan {
    /// Returns the message with its time in UTC.
    pub fn format_message(self, utc: UtcScale) -> String {
        match self {
            Self::NoContact(time) | Self::TooFarAhead(time) => {
                self.to_string().replace(&time.to_string(), &utc.format_time(time))
            }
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

    /// Returns the first time from which the fleet has no ground pass, or a quorum of `committee` no contact, for a day.
    /// It precedes `now` if that is so already.
    pub fn compute_coverage_end(&self, committee: &Committee, now: MissionTime) -> MissionTime {
        let mut last_ends = vec![MissionTime::ZERO; committee.members.len()];
        let mut ground_end = MissionTime::ZERO;
        for contact in self.get_contacts() {
            let Some(index) = committee.get_index(contact.sender) else { continue };
            for end in
                [&mut last_ends[index]].into_iter().chain(contact.receiver.is_center().then_some(&mut ground_end))
            {
                if contact.start <= now.max(*end).add_ms(MAX_GAP_MS) {
                    *end = contact.end.max(*end);
                }
            }
        }
        last_ends.sort_unstable();
        last_ends[last_ends.len() - committee.get_quorum_size()].min(ground_end)
    }

    /// Checks that an entry which some center logs at `now` can become root-final on this plan.
    pub fn check_usability(
        &self,
        satellites: &[NodeId],
        centers: &[NodeId],
        has_wan: bool,
        now: MissionTime,
    ) -> Result<(), UnusablePlan> {
        self.check_finality(satellites, compute_quorum_size(satellites.len()), &[], centers, has_wan, now)
    }

    /// Like [`Self::check_usability`], for the voters and the active centers of `registry`.
    pub fn check_fleet_usability(&self, registry: &Registry, now: MissionTime) -> Result<(), UnusablePlan> {
        let committee = &registry.committee;
        let voters = Vec::from_iter(committee.members.iter().map(|member| member.id));
        let non_voters = Vec::from_iter(committee.list_non_voters());
        let centers = Vec::from_iter(registry.list_active_centers());
        self.check_finality(
            &voters,
            committee.get_quorum_size(),
            &non_voters,
            &centers,
            registry.parameters.has_wan,
            now,
        )
    }

    fn check_finality(
        &self,
        satellites: &[NodeId],
        quorum_size: usize,
        non_voters: &[NodeId],
        centers: &[NodeId],
        has_wan: bool,
        now: MissionTime,
    ) -> Result<(), UnusablePlan> {
        let is_unknown = |node: &NodeId| [satellites, non_voters, centers].iter().all(|nodes| !nodes.contains(node));
        if let Some(node) = self.collect_nodes().into_iter().find(is_unknown) {
            return Err(UnusablePlan::UnknownNode(node));
        }
        if self.get_last_end().is_none_or(|end| end <= now) {
            return Err(UnusablePlan::NoContact(now));
        }
        let topology = Topology::new(self, satellites.iter().copied(), centers.iter().copied(), has_wan);
        let compute_finality_time = |&center| topology.compute_quorum_time(center, center, now, quorum_size, 2);
        match centers.iter().filter_map(compute_finality_time).min() {
            None => Err(UnusablePlan::NoQuorum { quorum_size, satellite_count: satellites.len() }),
            Some(time) if time.get_ms_since(now) > MAX_IDLE_DAY_COUNT * 86_400_000 => {
                Err(UnusablePlan::TooFarAhead(time))
            }
            Some(_) => Ok(()),
        }
    }
}
