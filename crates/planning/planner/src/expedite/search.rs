//! The free passes, and simulated annealing over sets of them.

use super::{ExpediteOptions, WaitingCommand};
use crate::fleet::Link;
use crate::flood::{Arrival, Flood, Origin};
use crate::machine::Draft;
use itertools::Itertools;
use orbital_contact_plan::{Antennas, ContactPlan, Pass, list_two_way_passes};
use orbital_protocol::MissionTime;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use std::ops::Range;

/// Passes that start later than this after the present are ignored, which bounds the work.
pub(super) const HORIZON_MS: u64 = 4 * 86_400_000;
const CHAIN_COUNT: u64 = 8;
const MOVE_COUNT: u32 = 30_000;

/// Sorted indexes into [`Search::candidates`].
pub(super) type Selection = Vec<usize>;

pub(super) fn remove_candidate(selection: &Selection, candidate: usize) -> Selection {
    selection.iter().copied().filter(|&other| other != candidate).collect()
}

pub(super) struct Search<'a> {
    pub command: &'a WaitingCommand,
    pub options: &'a ExpediteOptions,
    /// The opportunities whose radios the plan leaves free, by start.
    pub candidates: Vec<(Pass, Link)>,
    planned_links: Vec<Link>,
    antennas: Antennas,
}

impl<'a> Search<'a> {
    pub fn new(
        plan: &ContactPlan,
        opportunities: &ContactPlan,
        command: &'a WaitingCommand,
        options: &'a ExpediteOptions,
    ) -> Self {
        let is_relevant = |pass: &Pass| pass.end > command.now && pass.start < command.now.add_ms(HORIZON_MS);
        let mut planned = plan.list_passes();
        planned.retain(|pass| pass.end.add_ms(options.slew_ms) > command.now);
        let antennas = Antennas::new(opportunities, plan);
        let bookings = Draft::new(&planned, antennas.clone(), options.slew_ms);
        let is_free = |pass: &Pass| bookings.list_displaced_passes(*pass).is_empty();
        let candidates = list_two_way_passes(opportunities.get_contacts_from(command.now.add_ms(options.lead_ms)))
            .into_iter()
            .filter(|pass| (options.allows_crosslinks || !pass.is_crosslink()) && is_relevant(pass) && is_free(pass))
            .filter_map(|pass| {
                Some((pass, Link { needs_plan_change: pass.is_crosslink(), ..command.fleet.create_link(&pass)? }))
            })
            .collect();
        let usable: Vec<Pass> = list_two_way_passes(plan.get_contacts()).into_iter().filter(is_relevant).collect();
        Self { command, options, candidates, planned_links: command.fleet.create_links(&usable), antennas }
    }

    /// Returns the time from the present to `arrival`. An arrival that never occurs counts as the horizon.
    pub fn get_wait_ms(&self, arrival: MissionTime) -> u64 {
        arrival.get_ms_since(self.command.now).min(HORIZON_MS)
    }

    /// Returns a cost in seconds. The arrival on board changes in steps of whole orbits, so the time of the proof and
    /// the number of votes guide the search between them.
    pub fn compute_delay_cost(&self, arrival: &Arrival) -> f64 {
        let wait_ms = self.get_wait_ms(arrival.on_board) + self.get_wait_ms(arrival.root_final) / 2;
        wait_ms as f64 / 1000.0 - 600.0 * arrival.vote_count as f64
    }

    pub fn replay_selection(&self, selection: &Selection) -> Arrival {
        self.replay_links(&mut Flood::new(&self.command.fleet), self.list_links(selection))
    }

    /// Replays `selection` once per trial, with random passes missed. A pass that has begun is not missed.
    pub fn run_trials(&self, selection: &Selection, trials: Range<u64>) -> Vec<Arrival> {
        let mut flood = Flood::new(&self.command.fleet);
        let run_trial = |trial| {
            let occurs =
                |link: &Link| link.start < self.command.now || !link.is_missed(trial, self.options.miss_probability);
            self.replay_links(&mut flood, self.list_links(selection).filter(occurs))
        };
        trials.map(run_trial).collect()
    }

    pub fn compute_lower_bound(&self) -> MissionTime {
        self.replay_selection(&(0..self.candidates.len()).collect()).on_board
    }

    /// Returns whether two candidates need one radio at the same time, so a site gets one further pass at a time. A candidate conflicts with itself.
    pub fn has_conflict(&self, first: usize, second: usize) -> bool {
        self.antennas.has_shared_radio(&self.candidates[first].0, &self.candidates[second].0, self.options.slew_ms)
    }

    pub fn count_candidates_until(&self, time: MissionTime) -> usize {
        self.candidates.partition_point(|(pass, _)| pass.start <= time)
    }

    pub fn find_earliest_selection(&self) -> Selection {
        let empty = Selection::new();
        let lower_bound = self.compute_lower_bound();
        if self.options.max_pass_count == 0 || lower_bound == self.replay_selection(&empty).on_board {
            return empty;
        }
        let compute_cost = |arrival: &Arrival, pass_count| self.compute_delay_cost(arrival) / 300.0 + 0.05 * pass_count;
        self.run_chains(&empty, lower_bound, compute_cost)
    }

    /// Returns the fewest passes that arrive by `latest_arrival`, as those of `initial` do.
    pub fn find_smallest_selection(&self, initial: &Selection, latest_arrival: MissionTime) -> Selection {
        if self.replay_selection(&Selection::new()).on_board <= latest_arrival {
            return Selection::new();
        }
        self.run_chains(initial, latest_arrival, |arrival, pass_count| match arrival.on_board <= latest_arrival {
            true => pass_count + self.get_wait_ms(arrival.root_final) as f64 / 3_600_000.0,
            false => f64::INFINITY,
        })
    }

    /// Anneals from `initial` under `compute_cost`, which takes the arrival and the number of passes. Returns the
    /// earliest selection that any chain visited. Among those that arrive by `goal`, the smallest wins.
    fn run_chains(
        &self,
        initial: &Selection,
        goal: MissionTime,
        compute_cost: impl Fn(&Arrival, f64) -> f64 + Sync,
    ) -> Selection {
        let run_chain = |seed| {
            let mut random = SmallRng::seed_from_u64(seed);
            let mut flood = Flood::new(&self.command.fleet);
            let mut selection = initial.clone();
            let mut arrival = self.replay_selection(initial);
            let mut best = ((arrival.on_board.max(goal), selection.len(), arrival), selection.clone());
            for move_index in 0..MOVE_COUNT {
                let temperature = 0.4 * 0.03_f64.powf(f64::from(move_index) / f64::from(MOVE_COUNT));
                let changed =
                    self.change_selection(&selection, self.draw_last_start(&arrival, goal, &mut random), &mut random);
                let changed_arrival = self.replay_links(&mut flood, self.list_links(&changed));
                let rank = (changed_arrival.on_board.max(goal), changed.len(), changed_arrival);
                if rank < best.0 {
                    best = (rank, changed.clone());
                }
                let cost_change = compute_cost(&changed_arrival, changed.len() as f64)
                    - compute_cost(&arrival, selection.len() as f64);
                if random.random::<f64>() < (-cost_change / temperature).exp() {
                    selection = changed;
                    arrival = changed_arrival;
                }
            }
            best
        };
        (0..CHAIN_COUNT).into_par_iter().map(run_chain).min().expect("CHAIN_COUNT is not 0").1
    }

    /// Returns the latest start of the pass that a move adds. Far from `goal`, some moves add only early passes,
    /// because late ones would take too many moves to migrate forward.
    fn draw_last_start(&self, arrival: &Arrival, goal: MissionTime, random: &mut SmallRng) -> MissionTime {
        match random.random_range(0..3) {
            0 => arrival.on_board,
            1 => arrival.root_final,
            _ => arrival.root_final.min(goal.add_ms(self.get_wait_ms(goal))),
        }
    }

    /// Removes a pass, adds one in place of those in its way, or does both.
    fn change_selection(&self, selection: &Selection, last_start: MissionTime, random: &mut SmallRng) -> Selection {
        let mut changed = selection.clone();
        let useful_count = self.count_candidates_until(last_start);
        let added = (useful_count > 0 && random.random_ratio(5, 6)).then(|| random.random_range(0..useful_count));
        if let Some(added) = added {
            let satellite = self.candidates[added].0.satellite;
            let replaces_same_satellite: bool = random.random();
            changed.retain(|&other| {
                !self.has_conflict(added, other)
                    && (!replaces_same_satellite || self.candidates[other].0.satellite != satellite)
            });
        }
        let must_remove = added.is_none() || changed.len() >= self.options.max_pass_count;
        if !changed.is_empty() && (must_remove || random.random_ratio(1, 4)) {
            changed.remove(random.random_range(0..changed.len()));
        }
        changed.into_iter().merge(added).collect()
    }

    fn list_links(&self, selection: &Selection) -> impl Iterator<Item = Link> {
        let extra_links = selection.iter().map(|&candidate| self.candidates[candidate].1);
        self.planned_links.iter().copied().merge_by(extra_links, |planned, extra| planned.start <= extra.start)
    }

    fn replay_links(&self, flood: &mut Flood<'_>, links: impl Iterator<Item = Link>) -> Arrival {
        let WaitingCommand { now, center, target, ref votes, .. } = *self.command;
        let plan_change_time = self.options.allows_crosslinks.then(|| now.add_ms(self.options.lead_ms));
        flood.replay_command(&Origin { start: now, center, target: Some(target), votes, plan_change_time }, links)
    }
}
