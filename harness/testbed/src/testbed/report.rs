//! The checks at the end of a run, and its report.

use super::{Testbed, create_observer};
use crate::records;
use anyhow::Context as _;
use futures::future::join_all;
use orbital_cluster::ProcessId;
use orbital_scenario::{Promise, Report};
use orbital_workload::{LoadGenerator, LoadRecord, ReplicaSelection};
use std::time::Duration;

const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(120);

impl Testbed {
    /// Ends the run, makes the last checks, and kills every process.
    pub fn create_report(mut self) -> anyhow::Result<Report> {
        let load = self.generator.take().map(LoadGenerator::stop_load);
        self.tasks.abort_all();
        self.processes.supervisor.check_processes()?;
        let scenario = &self.context.scenario;
        let satellites = scenario.fleet.get_satellites().filter(|&satellite| scenario.is_node_honest(satellite));
        let usages: Vec<_> =
            satellites.map(|node| (node, self.processes.read_usage(ProcessId::Satellite(node)))).collect();
        // No pass follows the end of the run, so the last checks take no mission time.
        self.processes.kill_process(ProcessId::Emulator);
        records::observe_bookings(&self.context)?;
        let pass_counts = records::observe_passes(&self.context)?;
        records::observe_nodes(&self.context, &self.processes.clock_periods)?;
        self.read_centers()?;
        let workload_orphaned_count = load.map(|load| self.check_load(&load)).transpose()?.unwrap_or(0);

        let mut orphaned_counts = self.context.orphaned_counts.lock().clone();
        // The workload reports one total, which belongs to a log only if no other has forked.
        if let [count] = &mut orphaned_counts.values_mut().collect::<Vec<_>>()[..] {
            **count += workload_orphaned_count;
        }
        let mut observer = std::mem::replace(
            &mut *self.context.observer.lock(),
            create_observer(&self.context.scenario, &self.context.genesis),
        );
        observer.set_clock_speed(self.context.clock.get_speed());
        orphaned_counts.into_iter().for_each(|(log, count)| observer.observe_orphaned_count(log, count));
        let cpu_times_s =
            usages.iter().filter_map(|(node, usage)| Some(usage.cpu_s / f64::from(*pass_counts.get(node)?)));
        Ok(Report {
            satellite_max_rss_bytes: usages.iter().map(|(_, usage)| usage.max_rss_bytes).max(),
            satellite_cpu_s_per_pass: cpu_times_s.reduce(f64::max),
            ..observer.create_report()
        })
    }

    /// Reads every followed entry and every logged outcome, at each center that has power.
    fn read_centers(&self) -> anyhow::Result<()> {
        let branch_clients = self.forks.values().flat_map(|fork| &fork.branch_clients);
        let clients =
            self.centers.values().chain(branch_clients).filter(|client| client.has_power_since(self.step_time));
        let reads = join_all(clients.map(|client| async move {
            client.reread_entries().await;
            if let Err(error) = client.collect_outcomes().await {
                tracing::warn!(center = %client.center, %error, "cannot read the logged outcomes");
            }
        }));
        let result = self.runtime.block_on(async { tokio::time::timeout(FINAL_READ_TIMEOUT, reads).await });
        result
            .map(drop)
            .with_context(|| format!("the centers did not answer the last reads within {FINAL_READ_TIMEOUT:?}"))
    }

    /// Checks the stored logs against the workload's receipts, and returns how many of those were orphaned.
    fn check_load(&self, load: &LoadRecord) -> anyhow::Result<u64> {
        let mut selection = ReplicaSelection::select_stored(&self.context.cluster);
        let mut usages = Vec::new();
        for &(center, number) in selection.data_directories.keys() {
            let id = ProcessId::Validator { center, number };
            usages.push(self.processes.read_usage(id));
            if !self.processes.supervisor.is_running(id) {
                selection.stopped.insert((center, number));
            }
        }
        let mut report = load.check_logs(&selection)?;
        report.set_validator_usage(usages);
        let json = serde_json::to_value(&report)?;
        self.context.update_observer(|observer, now| {
            observer.observe_workload(now, json);
            if report.acknowledged_count == 0 {
                observer.record_violation(now, Promise::P5, "no workload entry was acknowledged".to_owned());
            }
        });
        Ok(report.orphaned_count)
    }
}
