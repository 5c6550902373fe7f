//! Predicts when a hazardous command becomes root-final and reaches its satellite.
//!
//! The forecast replays the command over the contact plan: to the proposer, one sweep of witness votes or two voting
//! phases, back to the center, and on to the target. It does so many times, each with a random share of the passes missed, and reports the median and
//! a late case. Votes that the gateway should have heard by now and has not mark past passes as missed. A node that
//! [`FleetHealth`] finds silent has no passes in the share of the trials that is its outage probability. The result is
//! advice from unproven data; no rule of the protocol depends on it.

mod awaited;
mod execution;
mod health;
mod transfer;

pub use awaited::Awaited;
pub use execution::{PrecedingImages, Prerequisites, compute_forecasts, count_unsent_bytes};
pub use health::{FleetHealth, LinkReports, NodeHealth, NodeState, QuorumHealth, QuorumState, UplinkLosses};

use orbital_contact_plan::{Contact, ContactPlan, NodeTimes, Topology};
use orbital_protocol::{MissionTime, NodeId, Registry, VoteProgress, compute_minimal_quorum_size};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use std::collections::BTreeMap;
use transfer::compute_vote_time;

/// A prime, for [`draw_trials`]. One trial is the median.
const TRIAL_COUNT: usize = 101;
const LATE_TRIAL_INDEX: usize = 90;
/// Bounds the work. A command that would take longer has no forecast.
const HORIZON_MS: u64 = 7 * 86_400_000;
/// From an anchor to the block that holds it.
const PROPOSAL_DELAY_MS: u64 = 15_000;
/// The trials end at the start of a pass. The late case also allows for the transfer within it.
const TRANSFER_ALLOWANCE_MS: u64 = 120_000;

pub const DEFAULT_MISS_PROBABILITY: f64 = 0.05;

#[derive(Clone, Copy, Debug)]
pub struct ForecastInput<'a> {
    pub now: MissionTime,
    /// The plan that `registry` names.
    pub plan: &'a ContactPlan,
    pub registry: &'a Registry,
    /// The center that logged the command.
    pub center: NodeId,
    pub target: NodeId,
    /// The time of the leaf with both signatures, or `now` for a command that is not approved yet.
    pub logged_at: MissionTime,
    /// The last time at which the command may start.
    pub not_after: MissionTime,
    /// What the center's gateway knows about the votes on the command's entry. Its silent nodes are left out.
    pub progress: &'a VoteProgress,
    pub health: &'a FleetHealth,
}

/// Both times are `None` if the working nodes have no way to get there within a week.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Estimate {
    /// The median.
    #[serde(rename = "expected_ms")]
    pub expected: Option<MissionTime>,
    /// About the 90th percentile.
    #[serde(rename = "late_ms")]
    pub late: Option<MissionTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum WindowWarning {
    /// The late case is ready to run only after the validity window or tolerance.
    MayMissWindow,
    /// The expected case does.
    ExpectedToMissWindow,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Forecast {
    /// When the center holds the root proof. `now` if it does already.
    pub root_final: Estimate,
    /// When the target holds the command with its proof.
    pub uplinked: Estimate,
    /// When it runs: after its image, its predecessor and its execution time.
    pub executed: Estimate,
    /// The probability that it is ready to run by its last start time.
    pub on_time_probability: f64,
    pub warning: Option<WindowWarning>,
    /// Present exactly if `executed` has no expected time.
    pub awaited: Option<Awaited>,
}

/// Equal inputs give equal forecasts.
pub fn compute_forecast(input: &ForecastInput<'_>) -> Forecast {
    compute_forecasts(&[(*input, Prerequisites::default())])[0]
}

/// Returns the sweeps from the entry of `progress` to its proof. While an endorser is away, gateways report no witness votes.
pub fn count_phases(progress: &VoteProgress) -> usize {
    if progress.has_witness_votes { 1 } else { 2 }
}

/// Returns the satellites that have voted in the sweep that a command is in, and the number of sweeps that it still
/// needs, including that one. After a long outage of an endorser, the commit votes can be ahead of the witness votes.
pub fn get_current_sweep(progress: &VoteProgress) -> (&[NodeId], usize) {
    if progress.is_final {
        (&[], 0)
    } else if progress.has_witness_votes && progress.witness_voters.len() >= progress.commit_voters.len() {
        (&progress.witness_voters, 1)
    } else if progress.is_prepared {
        (&progress.commit_voters, 1)
    } else {
        (&progress.prepare_voters, 2)
    }
}

/// One draw of missed passes.
struct Trial {
    /// The frame loss and the other traffic of each uplink are this many standard deviations above their estimates.
    deviation_count: f64,
    contacts: Vec<Contact>,
    root_final: Option<MissionTime>,
    /// When each node can hold the command with its proof.
    arrivals: NodeTimes,
}

impl Estimate {
    fn from_trials(times: impl Iterator<Item = Option<MissionTime>>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_by_key(|time| time.unwrap_or(MissionTime::MAX));
        Self {
            expected: times[TRIAL_COUNT / 2],
            late: times[LATE_TRIAL_INDEX].map(|time| time.add_ms(TRANSFER_ALLOWANCE_MS)),
        }
    }
}

impl ForecastInput<'_> {
    fn get_anchor_time(&self) -> MissionTime {
        self.logged_at.add_ms(self.registry.parameters.anchor_delay_ms.saturating_mul(3) / 2)
    }

    /// A node that does not vote may not relay either.
    fn is_excluded(&self, node: NodeId) -> bool {
        self.progress.silent_nodes.contains(&node) || self.health.non_voting_satellites.contains(&node)
    }

    fn get_outage_probability(&self, node: NodeId) -> f64 {
        if self.is_excluded(node) || self.health.unreliable_satellites.contains(&node) {
            1.0
        } else {
            self.health.get_node(node).outage_probability
        }
    }

    fn may_be_down(&self, node: NodeId) -> bool {
        self.get_outage_probability(node) > 0.0
    }

    fn create_topology(&self, contacts: impl IntoIterator<Item = Contact>) -> Topology {
        let is_available = |node: &NodeId| !self.is_excluded(*node);
        let satellites = self.registry.committee.members.iter().map(|member| member.id).filter(is_available);
        let centers = self.registry.list_active_centers();
        let non_voters = self.registry.committee.list_non_voters().filter(is_available);
        let plan = ContactPlan::new(contacts);
        Topology::with_non_voters(&plan, satellites, non_voters, centers, self.registry.parameters.has_wan)
    }

    /// Returns when the proposer makes the command's block.
    fn compute_proposal_time(&self, topology: &Topology) -> Option<MissionTime> {
        let arrival = topology.compute_arrival(self.center, self.get_proposer(), self.get_anchor_time())?;
        Some(arrival.add_ms(PROPOSAL_DELAY_MS))
    }

    /// Returns whether no block holds the command, and the proposer of the gateway's view cannot make one.
    fn awaits_view_change(&self) -> bool {
        let is_working = |center: &NodeId| {
            !self.progress.silent_nodes.contains(center)
                && self.health.get_node(*center).state != NodeState::Unreachable
        };
        let gateway_count = self.registry.list_active_centers().count();
        self.progress.height.is_none()
            && match self.progress.proposer {
                Some(proposer) if proposer.is_satellite() => self.get_outage_probability(proposer) >= 1.0,
                Some(proposer) => !is_working(&proposer),
                None => {
                    self.registry.list_active_centers().filter(is_working).count()
                        < compute_minimal_quorum_size(gateway_count.max(1))
                }
            }
    }

    /// The sequencer is as near as the center's own gateway. So is, at best, the successor of a proposer that is down.
    fn get_proposer(&self) -> NodeId {
        self.progress.proposer.filter(|node| self.get_outage_probability(*node) < 1.0).unwrap_or(self.center)
    }

    fn compute_phase_end(
        &self,
        topology: &Topology,
        origin: NodeId,
        start: MissionTime,
        phase_count: usize,
    ) -> Option<MissionTime> {
        topology.compute_quorum_time(origin, self.center, start, self.registry.committee.get_quorum_size(), phase_count)
    }

    /// Lists the planned contacts from the command's entry to the horizon, without the past ones that would have
    /// brought a vote that the gateway lacks.
    fn list_possible_contacts(&self) -> Vec<Contact> {
        let start = self.logged_at.min(self.now);
        let end = self.now.add_ms(HORIZON_MS);
        let planned = self.plan.get_contacts().iter().take_while(|contact| contact.start < end);
        let mut contacts: Vec<Contact> = planned.filter(|contact| contact.end > start).copied().collect();
        if self.progress.is_final {
            return contacts;
        }
        for (phase, voters) in [&self.progress.prepare_voters, &self.progress.commit_voters].into_iter().enumerate() {
            let topology = self.create_topology(contacts.iter().copied());
            let phase_start = self.compute_proposal_time(&topology).and_then(|time| match phase {
                0 => topology.compute_arrival(self.get_proposer(), self.center, time),
                _ => self.compute_phase_end(&topology, self.get_proposer(), time, 1),
            });
            if phase == 0 && self.progress.is_prepared {
                continue;
            }
            let Some(phase_start) = phase_start else { continue };
            contacts.retain(|contact| {
                let satellite = contact.sender.min(contact.receiver);
                let center = contact.sender.max(contact.receiver);
                let is_heard = center == self.center || (center.is_center() && self.registry.parameters.has_wan);
                !(is_heard && phase_start < contact.end && contact.end <= self.now && !voters.contains(&satellite))
            });
        }
        contacts
    }

    fn has_same_trials(&self, other: &Self) -> bool {
        let get_key = |input: &Self| (input.now, input.center, input.logged_at, input.progress);
        std::ptr::eq(self.plan, other.plan)
            && std::ptr::eq(self.health, other.health)
            && std::ptr::eq(self.registry, other.registry)
            && get_key(self) == get_key(other)
    }

    /// Returns for each of `contacts` and each trial whether the contact fails, by chance or in an outage.
    fn draw_failures(&self, contacts: &[Contact]) -> Vec<[bool; TRIAL_COUNT]> {
        let mut outages = BTreeMap::new();
        let draw_contact = |contact: &Contact| {
            let is_coming = contact.end > self.now;
            let nodes = [contact.sender.min(contact.receiver), contact.sender.max(contact.receiver)];
            let miss_probability = if is_coming { self.health.miss_probability } else { 0.0 };
            let mut failures = draw_trials(contact.start, nodes, miss_probability);
            for node in nodes.into_iter().filter(|node| self.may_be_down(*node)) {
                let is_unheard = self.health.get_node(node).last_heard_at.is_some_and(|time| time < contact.start);
                if is_coming || is_unheard {
                    let draw_outages = || draw_trials(MissionTime::ZERO, [node; 2], self.get_outage_probability(node));
                    let outages = outages.entry(node).or_insert_with(draw_outages);
                    failures = std::array::from_fn(|trial| failures[trial] || outages[trial]);
                }
            }
            failures
        };
        contacts.iter().map(draw_contact).collect()
    }

    fn run_trial(&self, trial_index: usize, contacts: Vec<Contact>) -> Trial {
        let topology = self.create_topology(contacts.iter().copied());
        let root_final =
            if self.progress.is_final { Some(self.now) } else { self.compute_root_final(trial_index, &topology) };
        // The quantile of a logistic distribution with variance 1.
        let share = (trial_index as f64 + 0.5) / TRIAL_COUNT as f64;
        let deviation_count = (share / (1.0 - share)).ln() * 3f64.sqrt() / std::f64::consts::PI;
        let arrivals = root_final.map(|time| self.compute_proof_arrivals(&topology, &contacts, time, deviation_count));
        Trial { deviation_count, contacts, root_final, arrivals: arrivals.unwrap_or_default() }
    }

    /// The last vote arrives some time after the start of its pass, `root_final`. A contact that ends earlier carries no proof.
    fn compute_proof_arrivals(
        &self,
        topology: &Topology,
        contacts: &[Contact],
        root_final: MissionTime,
        deviation_count: f64,
    ) -> NodeTimes {
        let carries_last_vote = |contact: &&Contact| {
            !self.progress.is_final
                && contact.start == root_final
                && (contact.sender.is_center() || contact.receiver.is_center())
        };
        let vote_times = contacts.iter().filter(carries_last_vote).map(|pass| compute_vote_time(pass, deviation_count));
        let departure = vote_times.max().unwrap_or(root_final);
        // `TRANSFER_ALLOWANCE_MS` covers the time within a pass.
        let arrivals = topology.compute_arrivals(self.center, departure).into_iter();
        arrivals.map(|(node, time)| (node, if time == departure { root_final } else { time })).collect()
    }

    fn compute_root_final(&self, trial_index: usize, topology: &Topology) -> Option<MissionTime> {
        let mut proposal_time = self.compute_proposal_time(topology)?;
        if let Some(change) = &self.progress.proposal.committee_change {
            let quorum_size = self.registry.committee.get_quorum_size();
            let phase_end = self.compute_collection_end(topology, &change.voters, quorum_size)?;
            let final_time = if change.is_prepared {
                phase_end
            } else {
                self.compute_phase_end(topology, self.center, phase_end, 1)?
            };
            proposal_time = proposal_time.max(final_time.add_ms(PROPOSAL_DELAY_MS));
        }
        if self.awaits_view_change() {
            // A quorum of satellites must complain first. No report says how many have, so the trials span none to all.
            let start = proposal_time.max(self.now);
            let sweep_ms = self.compute_phase_end(topology, self.center, start, 1)?.get_ms_since(start);
            proposal_time = start.add_ms(sweep_ms * trial_index as u64 / (TRIAL_COUNT - 1) as u64);
        }
        if self.progress.has_witness_votes {
            return self.compute_witness_end(topology, proposal_time);
        }
        // A replay can end in the past if crosslinks were missed, which no gateway can tell.
        let end = self.compute_phase_end(topology, self.get_proposer(), proposal_time, 2)?;
        if end > self.now { Some(end) } else { self.compute_overdue_end(topology) }
    }

    /// Returns when the missing votes can be here, if no vote is under way.
    fn compute_overdue_end(&self, topology: &Topology) -> Option<MissionTime> {
        if !self.progress.is_prepared {
            return self.compute_phase_end(topology, self.center, self.now, 2);
        }
        self.compute_collection_end(topology, &self.progress.commit_voters, self.registry.committee.get_quorum_size())
    }

    /// Returns when the center can hold a witness certificate for a block of `proposal_time`.
    fn compute_witness_end(&self, topology: &Topology, proposal_time: MissionTime) -> Option<MissionTime> {
        let quorum_size = self.registry.committee.get_quorum_size();
        let end = topology.compute_quorum_time(self.get_proposer(), self.center, proposal_time, quorum_size, 1)?;
        if end > self.now {
            return Some(end);
        }
        self.compute_collection_end(topology, &self.progress.witness_voters, quorum_size)
    }

    /// Returns when round trips from now on can have raised the votes of `known_voters` to `quorum_size`.
    fn compute_collection_end(
        &self,
        topology: &Topology,
        known_voters: &[NodeId],
        quorum_size: usize,
    ) -> Option<MissionTime> {
        let missing_count = quorum_size.saturating_sub(known_voters.len());
        let arrivals = topology.compute_arrivals(self.center, self.now).into_iter();
        let voters = arrivals.filter(|(node, _)| node.is_satellite() && !known_voters.contains(node));
        let mut returns: Vec<_> =
            voters.filter_map(|(node, time)| topology.compute_arrival(node, self.center, time)).collect();
        returns.sort_unstable();
        missing_count.checked_sub(1).map_or(Some(self.now), |index| returns.get(index).copied())
    }
}

/// Draws one event for each trial. The draws depend only on the arguments, so they do not change as time passes.
///
/// The trials take evenly spaced values in a random order, so the event occurs in its share of them to within one.
fn draw_trials(start: MissionTime, nodes: [NodeId; 2], probability: f64) -> [bool; TRIAL_COUNT] {
    let mut random = ChaCha8Rng::seed_from_u64(start.0);
    random.set_stream(u64::from(nodes[0].0) << 16 | u64::from(nodes[1].0));
    let stride = random.random_range(1..TRIAL_COUNT);
    let offset = random.random_range(0..TRIAL_COUNT);
    let event_count = (probability * TRIAL_COUNT as f64 + random.random::<f64>()) as usize;
    std::array::from_fn(|trial| (trial * stride + offset) % TRIAL_COUNT < event_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetSpec, FrameLoss, LinkReport};

    const CENTER: NodeId = NodeId::FIRST_CENTER;

    fn convert_hours(hours: u64) -> MissionTime {
        MissionTime::from_seconds(hours * 3600)
    }

    /// Satellite `s` of 4 passes over the only center at the hours `s`, `s + 4` and so on. The quorum is 3.
    fn forecast_command(change_input: impl FnOnce(&mut ForecastInput<'_>), progress: &VoteProgress) -> Forecast {
        forecast_with_health(change_input, progress, &FleetHealth::default())
    }

    fn forecast_with_health(
        change_input: impl FnOnce(&mut ForecastInput<'_>),
        progress: &VoteProgress,
        health: &FleetHealth,
    ) -> Forecast {
        let plan = ContactPlan::new((1..40).flat_map(|hour| {
            let satellite = NodeId((hour - 1) % 4 + 1);
            let start = convert_hours(hour.into());
            [(satellite, CENTER), (CENTER, satellite)].map(|(sender, receiver)| Contact {
                start,
                end: start.add_ms(480_000),
                sender,
                receiver,
                bytes_per_s: 2000,
            })
        }));
        let genesis = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes()).genesis;
        let mut input = ForecastInput {
            now: MissionTime::ZERO,
            plan: &plan,
            registry: &genesis.registry,
            center: CENTER,
            target: NodeId(3),
            logged_at: MissionTime::ZERO,
            not_after: convert_hours(24),
            progress,
            health,
        };
        change_input(&mut input);
        compute_forecast(&input)
    }

    #[test]
    fn forecast_two_phases_and_next_pass_of_target() {
        let forecast = forecast_command(|_| {}, &VoteProgress::default());
        // Satellites 1 to 3 prepare; 3, 4 and 1 commit.
        assert_eq!(
            forecast.root_final,
            Estimate { expected: Some(convert_hours(5)), late: Some(convert_hours(5).add_ms(TRANSFER_ALLOWANCE_MS)) }
        );
        assert_eq!((forecast.uplinked.expected, forecast.warning), (Some(convert_hours(7)), None));
    }

    #[test]
    fn forecast_one_sweep_of_witness_votes() {
        let mut progress = VoteProgress { has_witness_votes: true, ..VoteProgress::default() };
        assert_eq!(forecast_command(|_| {}, &progress).root_final.expected, Some(convert_hours(3)));
        progress.silent_nodes = vec![NodeId(2)];
        assert_eq!(forecast_command(|_| {}, &progress).root_final.expected, Some(convert_hours(4)));
    }

    #[test]
    fn start_sweep_when_pending_committee_change_is_final() {
        // Satellites 1 to 3 prepare the change; 3, 4 and 1 commit it; 1 to 3 witness the command.
        for (is_prepared, expected_hour) in [(false, 7), (true, 5)] {
            let mut progress = VoteProgress { has_witness_votes: true, ..VoteProgress::default() };
            let change = orbital_protocol::CommitteeChangeVotes { is_prepared, voters: Vec::new() };
            progress.proposal.committee_change = Some(change);
            assert_eq!(forecast_command(|_| {}, &progress).root_final.expected, Some(convert_hours(expected_hour)));
        }
    }

    #[test]
    fn raise_probability_with_each_pass_of_target() {
        let progress = VoteProgress { is_final: true, ..VoteProgress::default() };
        let health = FleetHealth { miss_probability: 0.5, ..FleetHealth::default() };
        for (deadline_hour, expected) in [(2, 0.0), (4, 0.5), (8, 0.75), (32, 1.0)] {
            let forecast =
                forecast_with_health(|input| input.not_after = convert_hours(deadline_hour), &progress, &health);
            assert!((forecast.on_time_probability - expected).abs() < 0.1, "{forecast:?}");
        }
    }

    #[test]
    fn delay_late_case_if_pass_of_target_ends_before_the_last_vote_can_arrive() {
        for (overlap_ms, expected_hour) in [(1500, 4), (60_000, 3)] {
            let check_burn = |input: &mut ForecastInput<'_>| {
                let end = convert_hours(3).add_ms(overlap_ms);
                let (sender, receiver) = (CENTER, NodeId(4));
                let uplink = Contact { start: MissionTime(end.0 - 480_000), end, sender, receiver, bytes_per_s: 2000 };
                let plan = ContactPlan::new(input.plan.get_contacts().iter().copied().chain([uplink]));
                let forecast = compute_forecast(&ForecastInput { plan: &plan, target: receiver, ..*input });
                let late = convert_hours(expected_hour).add_ms(TRANSFER_ALLOWANCE_MS);
                assert_eq!(forecast.uplinked, Estimate { expected: Some(convert_hours(3)), late: Some(late) });
            };
            forecast_command(check_burn, &VoteProgress { has_witness_votes: true, ..VoteProgress::default() });
        }
    }

    #[test]
    fn add_detour_to_satellite_proposer() {
        let progress = VoteProgress { proposer: Some(NodeId(2)), ..VoteProgress::default() };
        assert_eq!(forecast_command(|_| {}, &progress).root_final.expected, Some(convert_hours(6)));
    }

    #[test]
    fn add_sweep_of_complaints_while_proposer_is_down() {
        let silent_nodes = vec![NodeId(4)];
        let progress = VoteProgress { proposer: Some(NodeId(4)), silent_nodes, ..VoteProgress::default() };
        let forecast = forecast_command(|input| input.not_after = convert_hours(8), &progress);
        // Satellites 1 to 3 complain; 3, 1 and 2 prepare; 2, 3 and 1 commit.
        assert_eq!(forecast.root_final.late, Some(convert_hours(9).add_ms(TRANSFER_ALLOWANCE_MS)));
        assert!(forecast.on_time_probability < 0.9, "{forecast:?}");
    }

    #[test]
    fn postpone_forecast_when_vote_is_missing() {
        let forecast_with_voters = |voters: &[u16]| {
            let progress = VoteProgress {
                prepare_voters: voters.iter().copied().map(NodeId).collect(),
                ..VoteProgress::default()
            };
            forecast_command(|input| input.now = convert_hours(2).add_ms(600_000), &progress).root_final.expected
        };
        assert_eq!(forecast_with_voters(&[1, 2]), Some(convert_hours(5)));
        assert_eq!(forecast_with_voters(&[1]), Some(convert_hours(6)));
    }

    #[test]
    fn forecast_only_uplink_of_final_command() {
        let progress = VoteProgress { is_final: true, ..VoteProgress::default() };
        let forecast = forecast_command(|input| input.now = convert_hours(8), &progress);
        assert_eq!(
            (forecast.root_final.expected, forecast.uplinked.expected),
            (Some(convert_hours(8)), Some(convert_hours(11)))
        );
    }

    #[test]
    fn queue_images_behind_each_other_and_successors_behind_their_loads() {
        let check_sequence = |input: &mut ForecastInput<'_>| {
            // A pass carries 832,000 bytes, and those of the target start at the hours 3, 7, 11 and 15.
            let create_load = |name: &[u8]| Prerequisites {
                image: orbital_protocol::BlobId::from_bytes(name).zip(Some(1_245_000)),
                ..Default::default()
            };
            let successor = Prerequisites { predecessor: Some(0), ..Default::default() };
            let blocked = Prerequisites { is_blocked: true, ..Default::default() };
            input.not_after = convert_hours(10);
            let steps = [create_load(b"a"), create_load(b"a"), create_load(b"b"), successor, blocked];
            let forecasts = compute_forecasts(&steps.map(|step| (*input, step)));
            let first = Some(7 * 60 + 4);
            let second = Some(11 * 60 + 8);
            let get_minute = |forecast: &Forecast| forecast.executed.expected.map(|time| (time.0 + 30_000) / 60_000);
            let late = Some(WindowWarning::ExpectedToMissWindow);
            assert_eq!(
                Vec::from_iter(forecasts.iter().map(|forecast| (get_minute(forecast), forecast.warning))),
                [(first, None), (first, None), (second, late), (first, None), (None, late)]
            );
        };
        forecast_with_health(
            check_sequence,
            &VoteProgress { is_final: true, ..VoteProgress::default() },
            &create_lossy_health(40),
        );
    }

    #[test]
    fn delay_image_by_reported_frame_loss() {
        for (repeated_count, expected_hour) in [(40, 3), (400, 7), (1400, 15)] {
            let check_load = |input: &mut ForecastInput<'_>| {
                let image = orbital_protocol::BlobId::from_bytes(b"a").zip(Some(800_000));
                let forecast = compute_forecasts(&[(*input, Prerequisites { image, ..Default::default() })])[0];
                assert_eq!(forecast.executed.expected.unwrap().0 / 3_600_000, expected_hour);
            };
            forecast_with_health(
                check_load,
                &VoteProgress { is_final: true, ..VoteProgress::default() },
                &create_lossy_health(repeated_count),
            );
        }
    }

    #[test]
    fn delay_command_by_cancellations_that_exceed_its_pass() {
        for (cancellation_bytes, expected_hour, expected_probability) in
            [(0, 3, 1.0), (6000, 3, 1.0), (1_000_000, 7, 0.0)]
        {
            let check_burn = |input: &mut ForecastInput<'_>| {
                input.not_after = convert_hours(5);
                let forecast =
                    compute_forecasts(&[(*input, Prerequisites { cancellation_bytes, ..Default::default() })])[0];
                assert_eq!(forecast.uplinked.expected.unwrap().0 / 3_600_000, expected_hour);
                assert_eq!(forecast.on_time_probability, expected_probability);
            };
            forecast_with_health(
                check_burn,
                &VoteProgress { is_final: true, ..VoteProgress::default() },
                &create_lossy_health(40),
            );
        }
    }

    #[test]
    fn delay_image_by_those_of_other_commands() {
        // A pass carries 832,000 bytes. Released images can use the one at hour 3, and the command that at hour 7.
        for (released_bytes, unreleased_bytes, expected_hour) in
            [(0, 0, 7), (800_000, 0, 7), (1_500_000, 0, 11), (0, 800_000, 11)]
        {
            let check_load = |input: &mut ForecastInput<'_>| {
                let image = orbital_protocol::BlobId::from_bytes(b"a").zip(Some(400_000));
                let preceding_images = PrecedingImages { released_bytes, unreleased_bytes };
                let load = Prerequisites { image, preceding_images, ..Default::default() };
                assert_eq!(
                    compute_forecasts(&[(*input, load)])[0].executed.expected.unwrap().0 / 3_600_000,
                    expected_hour
                );
            };
            forecast_with_health(check_load, &VoteProgress::default(), &create_lossy_health(40));
        }
    }

    /// Each pass carries 480 bytes, which is less than a root proof.
    #[test]
    fn delay_command_that_exceeds_a_pass_of_a_slow_uplink() {
        let check_burn = |input: &mut ForecastInput<'_>| {
            let contacts = input.plan.get_contacts().iter().map(|contact| Contact { bytes_per_s: 1, ..*contact });
            let forecast = compute_forecast(&ForecastInput { plan: &ContactPlan::new(contacts), ..*input });
            let is_delayed = forecast.uplinked.late.is_none_or(|time| time > convert_hours(4));
            assert!(is_delayed, "the forecast ignores the size of the command");
        };
        forecast_command(check_burn, &VoteProgress { is_final: true, ..VoteProgress::default() });
    }

    /// The gateway has sent 2,000 frames to satellite 3.
    fn create_lossy_health(repeated_count: u16) -> FleetHealth {
        let uplink_losses = [(NodeId(3), FrameLoss { sent_count: 2000, repeated_count })].into();
        let reports = [(CENTER, Some(LinkReport { uplink_losses, ..LinkReport::default() }))].into();
        FleetHealth { uplink_losses: UplinkLosses::from_reports(&reports), ..FleetHealth::default() }
    }

    #[test]
    fn warn_if_window_ends_first() {
        let progress = VoteProgress::default();
        let warning = forecast_command(|input| input.not_after = convert_hours(6), &progress).warning;
        assert_eq!(warning, Some(WindowWarning::ExpectedToMissWindow));
        let health = FleetHealth { miss_probability: 0.2, ..FleetHealth::default() };
        let warning = forecast_with_health(|input| input.not_after = convert_hours(8), &progress, &health).warning;
        assert_eq!(warning, Some(WindowWarning::MayMissWindow));
    }

    fn forecast_outage(nodes: &[u16], outage_probability: f64) -> Forecast {
        let node_health = NodeHealth { outage_probability, ..NodeHealth::default() };
        let nodes = nodes.iter().map(|node| (NodeId(*node), node_health));
        let (stations, satellites) = nodes.partition(|(node, _)| node.is_center());
        let health = FleetHealth { satellites, stations, ..FleetHealth::default() };
        forecast_with_health(|_| {}, &VoteProgress::default(), &health)
    }

    #[test]
    fn name_what_is_awaited_instead_of_time() {
        let quorum = Awaited::Quorum { available_count: 2, quorum_size: 3 };
        for (nodes, expected) in [(&[1, 2][..], quorum), (&[3], Awaited::Target), (&[CENTER.0], Awaited::Station)] {
            let forecast = forecast_outage(nodes, 1.0);
            assert_eq!((forecast.uplinked.expected, forecast.awaited), (None, Some(expected)));
            assert_eq!(forecast.root_final.expected.is_some(), expected == Awaited::Target);
        }
        assert_eq!(forecast_outage(&[1], 1.0).awaited, None);
        let after_plan = forecast_command(|input| input.now = convert_hours(50), &VoteProgress::default());
        assert_eq!(after_plan.awaited, Some(Awaited::PlannedPasses));
    }

    #[test]
    fn warn_and_give_no_late_case_while_target_may_be_down() {
        let forecast = forecast_outage(&[3], 0.3);
        assert_eq!(forecast.uplinked, Estimate { expected: Some(convert_hours(7)), late: None });
        assert_eq!(forecast.warning, Some(WindowWarning::MayMissWindow));
    }

    #[test]
    fn return_no_time_without_quorum() {
        let forecast = forecast_command(
            |_| {},
            &VoteProgress { silent_nodes: vec![NodeId(1), NodeId(2)], ..VoteProgress::default() },
        );
        assert_eq!((forecast.root_final.expected, forecast.warning), (None, Some(WindowWarning::ExpectedToMissWindow)));
    }
}
