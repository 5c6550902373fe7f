//! Random faults from a seed. Safety is checked throughout, and liveness after the faults end.
//!
//! `ORBITAL_SEED=N` replays one seed with a trace, and `ORBITAL_SEED_COUNT=N` runs seeds `0..N`.

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use orbital_bft::*;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Conditions};
use crate::node::Disk;
use crate::support::*;

const DEFAULT_SEED_COUNT: u64 = 300;
const FAULT_STEP_COUNT: usize = 60;

struct Simulation {
    cluster: Cluster,
    /// How many members may have lost state at one time.
    max_amnesic_count: usize,
    /// Nodes that have lost state and have not voted since.
    amnesic_indexes: Vec<usize>,
    backups: Vec<Disk>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let member_count = [4, 4, 4, 6, 7, 7, 7, 10][rng.random_range(0..8)];
        let config = Config {
            pipeline_depth: [1, 2, 8][rng.random_range(0..3)],
            retained_byte_count: [0, 8 << 10, 1 << 20][rng.random_range(0..3)],
            base_timeout: convert_ms(20),
            max_timeout: convert_ms(160),
            ..Config::new(INSTANCE, member_count, 0)
        };
        let mut members: Vec<_> = (0..member_count).collect();
        members.shuffle(&mut rng);
        let faulty_members =
            &members[..rng.random_range(0..=config.get_fault_count() + 1).min(config.get_fault_count())];
        let (twin_members, byzantine_members) = faulty_members.split_at(rng.random_range(0..=faulty_members.len()));
        let mut cluster = Cluster::new(seed, &config, twin_members);
        cluster.is_tracing = read_variable("ORBITAL_SEED").is_some();
        if cluster.is_tracing {
            println!("{config:?}, twins {twin_members:?}, Byzantine {byzantine_members:?}");
        }
        cluster.adversary.members = byzantine_members.to_vec();
        byzantine_members.iter().for_each(|member| cluster.nodes[usize::from(*member)].is_faulty = true);
        cluster.start_nodes();
        Self {
            backups: vec![Disk::default(); cluster.nodes.len()],
            cluster,
            max_amnesic_count: config.get_fault_count() - faulty_members.len(),
            amnesic_indexes: Vec::new(),
        }
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let node_count = cluster.nodes.len();
        let is_leader_targeted = cluster.rng.random_bool(0.3);
        let index =
            if is_leader_targeted { cluster.get_leader_index() } else { cluster.rng.random_range(0..node_count) };
        let node_mask: u64 = cluster.rng.random();
        let is_selected = move |index: usize| node_mask >> index & 1 == 1;
        match cluster.rng.random_range(0..20) {
            0 => cluster.kill_node(index),
            1 => cluster.cut_power(index),
            2 => {
                let selects_all = cluster.rng.random_bool(0.5);
                (0..node_count)
                    .filter(|index| selects_all || is_selected(*index))
                    .for_each(|index| cluster.cut_power(index));
                cluster.start_nodes();
            }
            3 | 4 => self.damage_disk(index),
            5 => self.backups[index] = cluster.nodes[index].disk.clone(),
            6 => cluster.nodes[index].paused_until = cluster.now + convert_ms(cluster.rng.random_range(0..200)),
            7 => {
                cluster.conditions.drop_filter = Some(Box::new(move |from, to, _| is_selected(from) != is_selected(to)))
            }
            8 => {
                cluster.conditions.drop_filter =
                    Some(Box::new(move |from, to, _| is_selected(from) && !is_selected(to)))
            }
            9 | 10 => {
                // Only one node learns that a phase has a quorum, and it tells nobody: a hidden lock or commit.
                let phase = if cluster.rng.random_bool(0.3) { Phase::Prepare } else { Phase::Commit };
                cluster.conditions.drop_filter = Some(Box::new(move |from, to, message| match message {
                    Message::Vote { vote, .. } => vote.phase == phase && to != index,
                    Message::Proposal { .. } => false,
                    _ => from == index,
                }));
            }
            11 => {
                let conditions = &mut cluster.conditions;
                conditions.message_delay_us = 50..[300, 5_000, 40_000][cluster.rng.random_range(0..3)];
                conditions.sync_delay_us = 100..[800, 30_000][cluster.rng.random_range(0..2)];
                conditions.loss_probability = [0.0, 0.02, 0.3][cluster.rng.random_range(0..3)];
                conditions.is_ordered = cluster.rng.random_bool(0.5);
            }
            12 => cluster.adversary.deceived_nodes = if cluster.rng.random_bool(0.3) { u64::MAX } else { node_mask },
            13 => cluster.announce_connection(index, false),
            14 | 15 => cluster.start_node(index),
            16 => cluster.conditions.drop_filter = None,
            _ => self.end_faults(),
        }
    }

    /// Restarts a node with an empty, old or corrupt disk, if the fault budget allows it.
    fn damage_disk(&mut self, index: usize) {
        let cluster = &mut self.cluster;
        self.amnesic_indexes
            .retain(|index| cluster.get_status(*index).is_none_or(|status| status.mode != Mode::Voting));
        if !cluster.nodes[index].is_faulty && !self.amnesic_indexes.contains(&index) {
            if self.amnesic_indexes.len() == self.max_amnesic_count {
                return;
            }
            self.amnesic_indexes.push(index);
        }
        cluster.kill_node(index);
        let disk = &mut cluster.nodes[index].disk;
        match cluster.rng.random_range(0..4) {
            0 => *disk = Disk::default(),
            1 => *disk = self.backups[index].clone(),
            2 => disk.log.truncate(cluster.rng.random_range(0..=disk.log.len())),
            _ => disk.records.retain(|_| cluster.rng.random_bool(0.7)),
        }
        disk.synced_record_count = disk.synced_record_count.min(disk.records.len());
        cluster.start_node(index);
    }

    fn end_faults(&mut self) {
        self.cluster.conditions = Conditions::default();
        self.cluster.start_nodes();
        (0..self.cluster.nodes.len()).for_each(|index| self.cluster.announce_connection(index, true));
    }

    fn run_faults(&mut self) {
        for _ in 0..FAULT_STEP_COUNT {
            self.inject_fault();
            for _ in 0..self.cluster.rng.random_range(0..8) {
                self.cluster.submit_entry();
                let max_gap_us = [500, 5_000, 50_000][self.cluster.rng.random_range(0..3)];
                let gap = std::time::Duration::from_micros(self.cluster.rng.random_range(0..max_gap_us));
                self.cluster.run_for(gap);
            }
        }
    }

    /// Checks that every honest node commits every entry and loses none. Faulty members stay faulty or stop.
    fn check_liveness(&mut self) {
        self.end_faults();
        let cluster = &mut self.cluster;
        let (faulty_indexes, honest_indexes): (Vec<_>, Vec<_>) =
            (0..cluster.nodes.len()).partition(|index| cluster.nodes[*index].is_faulty);
        if cluster.rng.random_bool(0.5) {
            faulty_indexes.iter().for_each(|index| cluster.cut_power(*index));
        }
        cluster.run_for(convert_ms(200));
        let entry_count = cluster.submit_entry();
        (1..entry_count).for_each(|entry| cluster.resubmit_entry(entry, 0..cluster.nodes.len()));
        cluster.run_for(convert_ms(5_000));
        for index in honest_indexes {
            let node = &cluster.nodes[index];
            let pending_count = node.process.as_ref().unwrap().pending_entries.len();
            assert_eq!(pending_count, 0, "node {index} has uncommitted entries");
            assert_eq!(node.disk.log, cluster.committed_log, "node {index} has another log");
        }
        assert!(!faulty_indexes.is_empty() || cluster.is_idle(), "an idle committee has timers or messages");
    }
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap_or_else(|_| panic!("{name} is not a number: {text}")))
}

/// Returns the number of committed blocks, views and catch-ups.
fn run_seed(seed: u64) -> [u64; 3] {
    let mut simulation = Simulation::new(seed);
    simulation.run_faults();
    simulation.check_liveness();
    let cluster = simulation.cluster;
    [cluster.committed_blocks.len() as u64, cluster.get_highest_view(), cluster.counters.catch_up_count]
}

#[test]
fn keep_safety_and_liveness_under_random_faults() {
    if let Some(seed) = read_variable("ORBITAL_SEED") {
        return println!("[blocks, views, catch-ups] = {:?}", run_seed(seed));
    }
    let seed_count = read_variable("ORBITAL_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    let next_seed = AtomicU64::new(0);
    let run_worker = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        seeds
            .take_while(|seed| *seed < seed_count)
            .map(|seed| catch_unwind(|| run_seed(seed)).map_err(|_| seed))
            .collect()
    };
    let worker_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let results: Vec<Vec<_>> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..worker_count).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().map(|worker| worker.join().unwrap()).collect()
    });
    let failed_seeds: Vec<_> = results.iter().flatten().filter_map(|result| result.err()).collect();
    assert!(
        failed_seeds.is_empty(),
        "{} seeds failed: {failed_seeds:?}; replay one with ORBITAL_SEED=N cargo test -p orbital-bft random_faults",
        failed_seeds.len()
    );
    let totals = [0, 1, 2].map(|column| results.iter().flatten().flatten().map(|row| row[column]).sum::<u64>());
    println!("{seed_count} seeds: [blocks, views, catch-ups] = {totals:?}");
}

#[test]
fn repeat_run_for_same_seed() {
    assert_eq!(run_seed(1), run_seed(1));
}
