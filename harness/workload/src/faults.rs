//! Applies a workload's faults to the validators of a local cluster.

use crate::disk::{copy_directory, flip_stored_bit};
use crate::network::EmulatedNetwork;
use crate::pacing::LoadClock;
use crate::schedule::create_rng;
use crate::specification::{Fault, FaultKind, FaultTarget, Workload};
use crate::usage::ProcessUsage;
use anyhow::Context;
use orbital_cluster::{Cluster, ProcessId, Supervisor};
use orbital_protocol::{NodeId, ValidatorId};
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

const BIT_FLIP_INTERVAL_S: f64 = 0.25;

pub(crate) type Validator = (NodeId, ValidatorId);

pub(crate) fn get_process_id((center, number): Validator) -> ProcessId {
    ProcessId::Validator { center, number }
}

pub(crate) fn list_validators(cluster: &Cluster) -> impl Iterator<Item = Validator> + use<> {
    cluster.get_process_ids().into_iter().filter_map(|id| match id {
        ProcessId::Validator { center, number } => Some((center, number)),
        _ => None,
    })
}

/// Returns the validators that `fault` may hit: all of its center if it names the leader or a follower.
fn list_candidates<'a>(cluster: &Cluster, fault: &'a Fault) -> impl Iterator<Item = Validator> + use<'a> {
    list_validators(cluster).filter(|&(center, number)| {
        center == fault.center
            && fault
                .validators
                .iter()
                .any(|target| !matches!(target, FaultTarget::Number(_)) || *target == FaultTarget::Number(number))
    })
}

pub(crate) fn collect_candidates(cluster: &Cluster, workload: &Workload, kind: FaultKind) -> BTreeSet<Validator> {
    workload
        .faults
        .iter()
        .filter(|fault| fault.kind == kind)
        .flat_map(|fault| list_candidates(cluster, fault))
        .collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    CopyDisk,
    Start,
    FlipBit,
    End,
}

/// Starts the validators, applies the faults, and accounts for the validators' CPU time and memory across restarts.
pub(crate) struct FaultInjector<'a> {
    workload: &'a Workload,
    cluster: &'a Cluster,
    supervisor: &'a mut Supervisor,
    network: &'a EmulatedNetwork,
    /// Validators that run the test node, which is honest until its trigger file exists.
    byzantine_candidates: BTreeSet<Validator>,
    /// The validators of each fault, once it has started.
    targets: Vec<BTreeSet<Validator>>,
    /// How many faults keep each validator off.
    outage_counts: BTreeMap<Validator, u32>,
    usages: BTreeMap<Validator, ProcessUsage>,
    rng: SmallRng,
}

impl<'a> FaultInjector<'a> {
    pub fn start_validators(
        workload: &'a Workload,
        cluster: &'a Cluster,
        supervisor: &'a mut Supervisor,
        network: &'a EmulatedNetwork,
    ) -> anyhow::Result<Self> {
        let mut injector = Self {
            workload,
            cluster,
            supervisor,
            network,
            byzantine_candidates: collect_candidates(cluster, workload, FaultKind::Byzantine),
            targets: vec![BTreeSet::new(); workload.faults.len()],
            outage_counts: BTreeMap::new(),
            usages: BTreeMap::new(),
            rng: create_rng(workload.seed, "faults"),
        };
        list_validators(cluster).try_for_each(|validator| injector.start_validator(validator))?;
        injector.supervisor.wait_until_listening(orbital_cluster::START_TIMEOUT)?;
        Ok(injector)
    }

    /// Applies each step at its time, until the load ends. A fault that would outlast the load ends with it. Returns
    /// when each fault really started and ended.
    pub fn run_faults(
        &mut self,
        clock: &LoadClock,
        find_leader: impl Fn(NodeId) -> anyhow::Result<ValidatorId>,
    ) -> anyhow::Result<Vec<Range<Duration>>> {
        for validator in list_validators(self.cluster) {
            self.usages.insert(validator, ProcessUsage { cpu_s: -self.read_usage(validator).cpu_s, max_rss_bytes: 0 });
        }
        let mut periods = vec![Duration::ZERO..Duration::ZERO; self.workload.faults.len()];
        for (time, step, fault_index) in list_steps(self.workload) {
            clock.sleep_until(time);
            let fault = &self.workload.faults[fault_index];
            match step {
                Step::CopyDisk => list_candidates(self.cluster, fault)
                    .try_for_each(|validator| self.copy_disk(validator, fault_index))?,
                Step::Start => {
                    let numbers = fault.resolve_targets(|| find_leader(fault.center))?;
                    self.targets[fault_index] = numbers.into_iter().map(|number| (fault.center, number)).collect();
                    periods[fault_index].start = clock.get_time();
                }
                Step::FlipBit => {}
                Step::End => periods[fault_index].end = clock.get_time(),
            }
            for validator in self.targets[fault_index].clone() {
                let id = get_process_id(validator);
                self.apply_step(step, fault_index, validator)
                    .with_context(|| format!("cannot apply [[fault]] number {} to {id}", fault_index + 1))?;
            }
        }
        clock.sleep_until(Duration::MAX);
        Ok(periods)
    }

    fn apply_step(&mut self, step: Step, fault_index: usize, validator: Validator) -> anyhow::Result<()> {
        let Fault { kind, delay_ms, strategy, .. } = self.workload.faults[fault_index];
        let id = get_process_id(validator);
        let delay = Duration::from_secs_f64(delay_ms.unwrap_or(0.0) / 1e3);
        tracing::info!(?kind, %id, ?step, "fault");
        match (kind, step) {
            (FaultKind::Kill | FaultKind::StaleDisk, Step::Start) => self.kill_validator(validator),
            // Deleting a long log stalls the shared disk, which would otherwise count against the catch-up.
            (FaultKind::Wipe, Step::Start) => {
                self.kill_validator(validator);
                self.cluster.wipe_data(id)?;
            }
            (FaultKind::Kill | FaultKind::Wipe | FaultKind::StaleDisk, Step::End) => {
                if kind != FaultKind::Kill {
                    self.cluster.wipe_data(id)?;
                }
                if kind == FaultKind::StaleDisk {
                    copy_directory(
                        &self.get_copy_directory(validator, fault_index),
                        &self.cluster.get_data_directory(id),
                    )?;
                }
                let outage_count = self.outage_counts.entry(validator).or_default();
                *outage_count -= 1;
                if *outage_count == 0 {
                    self.start_validator(validator)?;
                }
            }
            (FaultKind::Pause, Step::Start) if self.supervisor.is_running(id) => self.supervisor.pause_process(id)?,
            (FaultKind::Pause, Step::End) if self.supervisor.is_running(id) => self.supervisor.resume_process(id)?,
            (FaultKind::Isolate, Step::Start) => self.network.switches[&validator].isolate_node(),
            (FaultKind::Isolate, Step::End) => self.network.switches[&validator].reconnect_node(),
            (FaultKind::Delay, Step::Start) => *self.network.fault_delays[&validator].lock() += delay,
            (FaultKind::Delay, Step::End) => *self.network.fault_delays[&validator].lock() -= delay,
            (FaultKind::BitFlip, Step::FlipBit) => {
                let flipped = flip_stored_bit(&self.cluster.get_data_directory(id), &mut self.rng)?;
                tracing::info!(?flipped, "flipped a bit");
            }
            (FaultKind::Byzantine, Step::Start) => {
                let text = serde_json::to_string(&strategy.unwrap_or_default())?;
                orbital_config::write_text(&self.get_trigger_path(validator), &text)?;
            }
            (FaultKind::Byzantine, Step::End) if self.get_trigger_path(validator).exists() => {
                std::fs::remove_file(self.get_trigger_path(validator))?
            }
            _ => {}
        }
        Ok(())
    }

    fn start_validator(&mut self, validator: Validator) -> anyhow::Result<()> {
        let id = get_process_id(validator);
        if !self.byzantine_candidates.contains(&validator) {
            return Ok(self.supervisor.start_process(id)?);
        }
        let trigger_path = self.get_trigger_path(validator);
        let trigger_path = trigger_path.to_str().context("the cluster's directory is not valid UTF-8")?;
        Ok(self.supervisor.start_process_with(id, &["byzantine-validator", "--trigger-file", trigger_path], &[])?)
    }

    fn kill_validator(&mut self, validator: Validator) {
        let usage = self.read_usage(validator);
        self.usages.entry(validator).or_default().add_usage(usage);
        self.supervisor.kill_process(get_process_id(validator));
        *self.outage_counts.entry(validator).or_default() += 1;
    }

    /// Pauses the validator meanwhile, so that the copy is the disk at one instant.
    fn copy_disk(&mut self, validator: Validator, fault_index: usize) -> anyhow::Result<()> {
        let id = get_process_id(validator);
        let is_paused_here = self.supervisor.get_pid(id).is_some_and(|pid| !ProcessUsage::is_stopped(pid));
        if is_paused_here {
            self.supervisor.pause_process(id)?;
            orbital_cluster::wait_until(Duration::from_secs(1), || {
                self.supervisor.get_pid(id).is_none_or(ProcessUsage::is_stopped)
            });
        }
        copy_directory(&self.cluster.get_data_directory(id), &self.get_copy_directory(validator, fault_index))?;
        if is_paused_here {
            self.supervisor.resume_process(id)?;
        }
        Ok(())
    }

    fn get_copy_directory(&self, validator: Validator, fault_index: usize) -> PathBuf {
        self.cluster.get_process_directory(get_process_id(validator)).join(format!("stale-disk-{fault_index}"))
    }

    fn get_trigger_path(&self, validator: Validator) -> PathBuf {
        self.cluster.get_process_directory(get_process_id(validator)).join("byzantine")
    }

    fn read_usage(&self, validator: Validator) -> ProcessUsage {
        self.supervisor.get_pid(get_process_id(validator)).and_then(ProcessUsage::read_usage).unwrap_or_default()
    }

    /// Returns what each validator has used since the faults started to run.
    pub fn collect_usages(&self) -> Vec<ProcessUsage> {
        let add_current_usage = |(&validator, &(mut usage)): (&Validator, &ProcessUsage)| {
            usage.add_usage(self.read_usage(validator));
            usage
        };
        self.usages.iter().map(add_current_usage).collect()
    }

    pub fn collect_byzantine_validators(&self) -> BTreeSet<Validator> {
        let faults = self.workload.faults.iter().zip(&self.targets);
        faults
            .filter(|(fault, _)| fault.kind == FaultKind::Byzantine)
            .flat_map(|(_, targets)| targets)
            .copied()
            .collect()
    }
}

/// Returns each step's time and the index of its fault, in order of time.
fn list_steps(workload: &Workload) -> Vec<(Duration, Step, usize)> {
    let mut steps = Vec::new();
    for (index, fault) in workload.faults.iter().enumerate() {
        let end_s = fault.end_s.unwrap_or(workload.duration_s).min(workload.duration_s);
        let mut add_step = |time_s, step| steps.push((Duration::from_secs_f64(time_s), step, index));
        if fault.kind == FaultKind::StaleDisk {
            add_step(fault.start_s / 2.0, Step::CopyDisk);
        }
        add_step(fault.start_s, Step::Start);
        if fault.kind == FaultKind::BitFlip {
            let times_s = (0..).map(|count| fault.start_s + f64::from(count) * BIT_FLIP_INTERVAL_S);
            times_s.take_while(|time_s| *time_s <= end_s).for_each(|time_s| add_step(time_s, Step::FlipBit));
        }
        add_step(end_s, Step::End);
    }
    // The sort is stable, so of simultaneous steps, those of an earlier fault come first.
    steps.sort_by_key(|(time, ..)| *time);
    steps
}
