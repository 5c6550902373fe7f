//! Flies the planner's decisions on a fleet with instant transfers, which is far quicker than the simulator.

use orbital_contact_plan::{Contact, ContactPlan, NodePeriod, Pass, Topology, UplinkOffer};
use orbital_forecast::LinkReports;
use orbital_planner::{BookingChange, OpenCommand, Planner, PlannerInput, PlannerOptions};
use orbital_protocol::{
    FleetSpec, LinkReport, MissionTime, NodeId, PassObservation, PassResult, Registry, VoteProgress,
};

const STEP_MS: u64 = 120_000;
/// Nothing crosses a pass in this time before its end.
const TRANSFER_MS: u64 = 30_000;

pub struct IdealFleet {
    pub now: MissionTime,
    pub planner: Planner,
    pub registry: Registry,
    pub plan: ContactPlan,
    pub budget: ContactPlan,
    pub opportunities: ContactPlan,
    /// Whether a pass fails if it is booked. The planner cannot see it.
    pub is_failing: Box<dyn Fn(&Pass) -> bool>,
    pub phase_count: usize,
    pub unreachable_centers: Vec<NodeId>,
    pub outages: Vec<NodePeriod>,
    pub pinned: Vec<Pass>,
    pub excluded: Vec<Pass>,
    /// The commands that are not on board yet. The planner sees each from its `logged_at`.
    pub commands: Vec<OpenCommand>,
    /// Every change so far, with the time of its decision.
    pub changes: Vec<(MissionTime, BookingChange)>,
    /// Those of the last step.
    pub offers: Vec<UplinkOffer>,
}

impl IdealFleet {
    pub fn new(plan: &ContactPlan, opportunities: &ContactPlan, options: PlannerOptions) -> Self {
        let nodes = opportunities.collect_nodes();
        let satellite_count = nodes.iter().filter(|node| node.is_satellite()).count();
        let center_count = nodes.last().unwrap().0 - 1000;
        let spec = FleetSpec::new(satellite_count as u16, center_count).with_witness_votes();
        Self {
            now: MissionTime::ZERO,
            planner: Planner::new(options),
            registry: Registry::clone(&orbital_fixtures::TestFleet::create_stand_in(&spec).genesis.registry),
            plan: plan.clone(),
            budget: plan.clone(),
            opportunities: opportunities.clone(),
            is_failing: Box::new(|_| false),
            phase_count: 1,
            unreachable_centers: Vec::new(),
            outages: Vec::new(),
            pinned: Vec::new(),
            excluded: Vec::new(),
            commands: Vec::new(),
            changes: Vec::new(),
            offers: Vec::new(),
        }
    }

    pub fn run_until(&mut self, end: MissionTime) {
        while self.now < end {
            let commands = self.update_commands();
            let input = &PlannerInput {
                now: self.now,
                registry: &self.registry,
                plan: &self.plan,
                budget: &self.budget,
                opportunities: &self.opportunities,
                reports: &self.collect_reports(),
                outages: &self.outages,
                commands: &commands,
                phase_count: self.phase_count,
                pinned: &self.pinned,
                excluded: &self.excluded,
                urgent_bookings: &self.list_urgent_bookings(),
            };
            let decision = self.planner.decide_bookings(input);
            if self.now.add_ms(STEP_MS) >= end {
                self.offers = self.planner.list_offers(input);
            }
            if !decision.changes.is_empty() {
                self.plan = decision.apply_changes(&self.plan, &self.opportunities);
                self.changes.extend(decision.changes.into_iter().map(|change| (self.now, change)));
            }
            self.now = self.now.add_ms(STEP_MS);
        }
    }

    /// Returns what the service logs of the reasons for its decisions.
    fn list_urgent_bookings(&self) -> Vec<(Pass, MissionTime)> {
        let urgent = self.changes.iter().filter(|(_, change)| change.is_urgent_booking());
        urgent.map(|(time, change)| (change.pass, *time)).collect()
    }

    /// Returns the contacts of the plan that occur.
    pub fn select_flown_contacts(&self) -> ContactPlan {
        self.plan.filter_contacts(|contact| !(self.is_failing)(&contact.into()))
    }

    pub fn create_topology(&self) -> Topology {
        let shorten_contact = |contact: &Contact| Contact { end: MissionTime(contact.end.0 - TRANSFER_MS), ..*contact };
        let flown = ContactPlan::new(self.select_flown_contacts().get_contacts().iter().map(shorten_contact));
        let satellites = self.registry.committee.members.iter().map(|member| member.id);
        Topology::new(&flown, satellites, self.registry.list_active_centers(), true)
    }

    /// Returns when the proof of `command` is at its center and at its target.
    pub fn compute_arrivals(&self, topology: &Topology, command: &OpenCommand) -> [MissionTime; 2] {
        let OpenCommand { center, target, logged_at, .. } = *command;
        let proof = topology.compute_quorum_time(
            center,
            center,
            logged_at,
            self.registry.committee.get_quorum_size(),
            self.phase_count,
        );
        [proof, proof.and_then(|time| topology.compute_arrival(center, target, time))]
            .map(|time| time.unwrap_or(MissionTime::MAX))
    }

    /// Removes the commands that are on board, and returns the other logged ones with their votes.
    fn update_commands(&mut self) -> Vec<OpenCommand> {
        let (mut logged, later): (Vec<_>, Vec<_>) =
            self.commands.drain(..).partition(|command| command.logged_at <= self.now);
        if !logged.is_empty() {
            let topology = self.create_topology();
            logged.retain(|command| self.compute_arrivals(&topology, command)[1] > self.now);
            for command in logged.iter_mut().filter(|command| !command.progress.is_final) {
                command.progress = self.collect_votes(&topology, command);
            }
        }
        self.commands = logged.iter().cloned().chain(later).collect();
        logged
    }

    fn collect_votes(&self, topology: &Topology, command: &OpenCommand) -> VoteProgress {
        let quorum_size = self.registry.committee.get_quorum_size();
        let first_end = topology.compute_quorum_time(command.center, command.center, command.logged_at, quorum_size, 1);
        let prepared_at = first_end.filter(|time| self.phase_count == 2 && *time <= self.now);
        let mut arrivals = topology.compute_arrivals(command.center, prepared_at.unwrap_or(command.logged_at));
        arrivals.retain(|&node, &mut time| {
            node.is_satellite()
                && time <= self.now
                && topology.compute_arrival(node, command.center, time).is_some_and(|time| time <= self.now)
        });
        let voters = Vec::from_iter(arrivals.into_keys());
        VoteProgress {
            is_final: voters.len() >= quorum_size,
            is_prepared: prepared_at.is_some(),
            prepare_voters: voters.clone(),
            commit_voters: if prepared_at.is_some() { voters.clone() } else { Vec::new() },
            witness_voters: voters,
            has_witness_votes: self.phase_count == 1,
            ..VoteProgress::default()
        }
    }

    fn collect_reports(&self) -> LinkReports {
        let create_report = |center| (center, (!self.unreachable_centers.contains(&center)).then(LinkReport::default));
        let mut reports: LinkReports = self.registry.list_active_centers().map(create_report).collect();
        for pass in
            self.plan.filter_contacts(|contact| contact.start < self.now && contact.sender.is_center()).list_passes()
        {
            let Some(Some(report)) = reports.get_mut(&pass.peer) else { continue };
            let Pass { start, end, satellite, .. } = pass;
            if !(self.is_failing)(&pass) {
                report.last_heard_at.insert(satellite, end.min(self.now));
                report.passes.push(PassObservation { satellite, start, end, result: PassResult::Heard });
            } else if end <= self.now {
                report.passes.push(PassObservation { satellite, start, end, result: PassResult::Missed });
            }
        }
        reports
    }
}
