//! Keeps a set of processes in the state that a scenario's conditions prescribe.

use crate::records::ClockPeriod;
use clap::ValueEnum;
use orbital_cluster::{Cluster, ProcessId, Supervisor};
use orbital_config::{ConfigFile, GatewayConfig, NodeFiles, SatelliteConfig, ValidatorConfig};
use orbital_protocol::NodeId;
use orbital_scenario::{CenterStrategy, Conditions};
use orbital_workload::{ProcessUsage, copy_directory};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// How a running process was started. A change needs a restart.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Launch {
    clock_offset_ms: i64,
    is_byzantine: bool,
    strategy: Option<CenterStrategy>,
}

pub(crate) struct ProcessGroup {
    pub cluster: Cluster,
    pub supervisor: Supervisor,
    /// `None`: the process is not running.
    launches: BTreeMap<ProcessId, Option<Launch>>,
    /// The usage of each process's earlier runs.
    past_usages: BTreeMap<ProcessId, ProcessUsage>,
    /// Each change of a process's clock offset, in order.
    pub clock_periods: BTreeMap<ProcessId, Vec<ClockPeriod>>,
}

impl ProcessGroup {
    pub fn new(cluster: &Cluster, executable: &Path, ids: impl IntoIterator<Item = ProcessId>) -> Self {
        Self {
            cluster: cluster.clone(),
            supervisor: Supervisor::new(cluster, executable),
            launches: ids.into_iter().map(|id| (id, None)).collect(),
            past_usages: BTreeMap::new(),
            clock_periods: BTreeMap::new(),
        }
    }

    /// Starts the processes as [`Self::apply_conditions`] does, but every validator, so that clients can connect.
    pub fn start_processes(&mut self, conditions: &Conditions) -> anyhow::Result<()> {
        self.apply_launches(|id| {
            compute_launch(conditions, id).or(matches!(id, ProcessId::Validator { .. }).then(Launch::default))
        })
    }

    /// Kills, starts or restarts each process whose state differs from `conditions`.
    pub fn apply_conditions(&mut self, conditions: &Conditions) -> anyhow::Result<()> {
        self.apply_launches(|id| compute_launch(conditions, id))
    }

    /// Sends SIGKILL. The next [`Self::apply_conditions`] starts the process again.
    pub fn kill_process(&mut self, id: ProcessId) {
        self.past_usages.insert(id, self.read_usage(id));
        self.supervisor.kill_process(id);
        self.launches.entry(id).and_modify(|launch| *launch = None);
    }

    /// Copies the data directory while the process is paused, so that the copy is a state that a crash could leave.
    pub fn copy_disk(&mut self, id: ProcessId, backup_index: usize) -> anyhow::Result<()> {
        let is_running = self.supervisor.is_running(id);
        if is_running {
            self.supervisor.pause_process(id)?;
        }
        copy_directory(&self.cluster.get_data_directory(id), &self.get_backup_directory(id, backup_index))?;
        if is_running {
            self.supervisor.resume_process(id)?;
        }
        Ok(())
    }

    /// Kills the process, and replaces its data directory with a copy from [`Self::copy_disk`].
    pub fn restore_disk(&mut self, id: ProcessId, backup_index: usize) -> anyhow::Result<()> {
        self.kill_process(id);
        self.cluster.wipe_data(id)?;
        copy_directory(&self.get_backup_directory(id, backup_index), &self.cluster.get_data_directory(id))?;
        Ok(())
    }

    fn get_backup_directory(&self, id: ProcessId, backup_index: usize) -> PathBuf {
        self.cluster.get_process_directory(id).join(format!("backup-{backup_index}"))
    }

    /// Returns the usage over all runs of the process.
    pub fn read_usage(&self, id: ProcessId) -> ProcessUsage {
        let mut usage = self.past_usages.get(&id).copied().unwrap_or_default();
        usage.add_usage(self.supervisor.get_pid(id).and_then(ProcessUsage::read_usage).unwrap_or_default());
        usage
    }

    /// Changes the `[node]` table of a validator, gateway or satellite. It applies from the next start.
    pub fn update_node_files(&self, id: ProcessId, update: impl FnOnce(&mut NodeFiles)) -> anyhow::Result<()> {
        let path = self.cluster.get_config_path(id);
        match id {
            ProcessId::Validator { .. } => ValidatorConfig::update_file(&path, |config| update(&mut config.node))?,
            ProcessId::Gateway(_) => GatewayConfig::update_file(&path, |config| update(&mut config.node))?,
            ProcessId::Satellite(_) => SatelliteConfig::update_file(&path, |config| update(&mut config.node))?,
            ProcessId::Emulator | ProcessId::Planner(_) => {}
        }
        Ok(())
    }

    fn apply_launches(&mut self, get_launch: impl Fn(ProcessId) -> Option<Launch>) -> anyhow::Result<()> {
        // A restart must not hide a process that has crashed.
        self.supervisor.check_processes()?;
        let changed_ids: Vec<_> =
            self.launches.iter().filter(|(id, launch)| **launch != get_launch(**id)).map(|(id, _)| *id).collect();
        changed_ids.iter().for_each(|&id| self.kill_process(id));
        for id in changed_ids {
            let Some(launch) = get_launch(id) else { continue };
            self.update_node_files(id, |files| files.clock_offset_ms = launch.clock_offset_ms)?;
            let periods = self.clock_periods.entry(id).or_default();
            if periods.last().map_or(0, |period| period.offset_ms) != launch.clock_offset_ms {
                periods.push(ClockPeriod::start_now(&self.cluster, id, launch.clock_offset_ms)?);
            }
            let strategy = launch.strategy.and_then(|strategy| strategy.to_possible_value());
            let mut arguments = vec!["byzantine", id.get_role()];
            arguments.extend(strategy.iter().flat_map(|strategy| ["--strategy", strategy.get_name()]));
            self.supervisor.start_process_with(id, &arguments[usize::from(!launch.is_byzantine)..], &[])?;
            self.launches.insert(id, Some(launch));
        }
        Ok(())
    }
}

fn compute_launch(conditions: &Conditions, id: ProcessId) -> Option<Launch> {
    let create_launch = |node: NodeId, is_byzantine| Launch {
        clock_offset_ms: conditions.get_clock_offset_ms(node),
        is_byzantine,
        strategy: if is_byzantine { conditions.get_center_strategy(node) } else { None },
    };
    match id {
        ProcessId::Emulator | ProcessId::Planner(_) => Some(Launch::default()),
        ProcessId::Validator { center, number } => {
            conditions.is_validator_online(center, number).then(|| create_launch(center, false))
        }
        ProcessId::Gateway(node) | ProcessId::Satellite(node) => {
            conditions.is_node_online(node).then(|| create_launch(node, conditions.is_node_byzantine(node)))
        }
    }
}
