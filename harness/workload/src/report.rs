//! The workload report, and how a load's record becomes one.

use crate::checker::{ExpectedLog, count_inverted_entries};
use crate::record::{CenterRecord, ClientRecord, LoadRecord, ReadResult};
use crate::replicas::{Replica, ReplicaSelection};
use crate::stalls::{find_stalls, get_longest_stall};
use crate::usage::ProcessUsage;
use hdrhistogram::Histogram;
use orbital_protocol::{EpochStatus, LogId, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A stall within this time after a fault has ended belongs to that fault.
const RETURN_PERIOD: Duration = Duration::from_secs(3);
const MAX_INTERVAL_COUNT: f64 = 60.0;

/// Counts are in entries unless their name says otherwise. `docs/testing/workloads.md` defines each field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkloadReport {
    pub entries_per_s: f64,
    pub acknowledged_count: u64,
    pub rejected_count: u64,
    pub unanswered_count: u64,
    pub lost_count: u64,
    pub duplicate_count: u64,
    pub reordered_count: u64,
    pub orphaned_count: u64,
    pub invalid_proof_count: u64,
    pub byzantine_answer_count: u64,
    pub min_replica_count: Option<usize>,
    pub root_final_count: u64,
    pub latency_ms: LatencySummary,
    pub read_latency_ms: LatencySummary,
    pub hazardous_latency_ms: LatencySummary,
    pub hazardous_count: u64,
    pub read_count: u64,
    pub root_final_read_count: u64,
    pub failed_read_count: u64,
    pub longest_stall_ms: f64,
    pub fault_stalls_ms: Vec<f64>,
    pub return_stalls_ms: Vec<f64>,
    pub view_change_count: Option<u64>,
    pub failover_count: u64,
    pub overload_refusal_count: u64,
    pub validator_cpu_s: f64,
    pub max_validator_cpu_s: f64,
    pub validator_max_rss_bytes: u64,
    pub generator_cpu_s: f64,
    pub disk_bytes_per_entry: f64,
    pub duration_s: f64,
    pub busiest_client: ClientGroupReport,
    pub other_clients: ClientGroupReport,
    pub intervals: Vec<IntervalReport>,
    /// Errors that ended a submission or a read, and running validators that did not end with the whole log.
    pub warnings: Vec<String>,
    pub violations: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl LatencySummary {
    /// Takes latencies with their weights, and returns milliseconds to three significant digits, rounded up.
    pub fn from_samples(samples: impl IntoIterator<Item = (Duration, u64)>) -> Self {
        let mut histogram = Histogram::<u64>::new(3).expect("3 significant digits are supported");
        for (latency, weight) in samples {
            histogram.record_n(latency.as_micros() as u64, weight).expect("the histogram resizes");
        }
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
        Self { p50, p99, p999, max }
    }
}

/// Shows whether a busy client takes capacity from the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientGroupReport {
    pub acknowledged_count: u64,
    pub rejected_count: u64,
    pub latency_ms: LatencySummary,
}

impl ClientGroupReport {
    fn from_records<'a>(records: impl Iterator<Item = &'a ClientRecord> + Clone) -> Self {
        let samples = records
            .clone()
            .flat_map(|record| &record.acknowledged)
            .map(|call| (call.wait.end - call.wait.start, call.submission.entry_count.into()));
        Self {
            acknowledged_count: samples.clone().map(|(_, entry_count)| entry_count).sum(),
            rejected_count: records.map(|record| record.rejected_count).sum(),
            latency_ms: LatencySummary::from_samples(samples),
        }
    }
}

/// The receipts that were verified in one part of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IntervalReport {
    pub start_s: f64,
    pub entries_per_s: f64,
    pub latency_ms: LatencySummary,
}

impl WorkloadReport {
    /// Sets the CPU and memory figures from what each validator used during the load.
    pub fn set_validator_usage(&mut self, usages: impl IntoIterator<Item = ProcessUsage>) {
        for usage in usages {
            self.validator_cpu_s += usage.cpu_s;
            self.max_validator_cpu_s = self.max_validator_cpu_s.max(usage.cpu_s);
            self.validator_max_rss_bytes = self.validator_max_rss_bytes.max(usage.max_rss_bytes);
        }
    }

    fn add_count_violations(&mut self) {
        let counts = [
            (self.lost_count, "P1: acknowledged entries are lost"),
            (self.duplicate_count, "P1: entries are logged twice"),
            (self.reordered_count, "P1: acknowledged entries are reordered"),
            (self.invalid_proof_count, "P4: answers of honest validators are invalid or contradict a receipt"),
        ];
        self.violations.extend(
            counts.iter().filter(|(count, _)| *count > 0).map(|(count, text)| format!("{text} (count {count})")),
        );
    }
}

impl LoadRecord {
    /// Checks every acknowledged entry against each selected validator's log, and returns the report. The CPU and
    /// memory figures are left to [`WorkloadReport::set_validator_usage`].
    pub fn check_logs(&self, selection: &ReplicaSelection) -> anyhow::Result<WorkloadReport> {
        let mut report = self.summarize_load();
        for center in &self.centers {
            let refresh_head =
                async { tokio::time::timeout(Duration::from_secs(2), center.client.refresh_head(center.center)).await };
            let _center_may_be_down = self.runtime.block_on(refresh_head);
            for log in center.list_acknowledged().map(|call| call.log).collect::<BTreeSet<_>>() {
                self.check_log(center, log, selection, &mut report)?;
            }
            report.reordered_count +=
                center.clients.iter().map(|(_, client)| count_inverted_entries(&client.acknowledged)).sum::<u64>();
            report.warnings.extend(
                center.errors.iter().map(|(text, count)| format!("center {}: {text} (count {count})", center.center)),
            );
            let statistics = center.client.get_session().get_statistics();
            report.failover_count += statistics.failover_count;
            report.overload_refusal_count += statistics.overload_count;
            for ((center, number), (answer_count, reason)) in statistics.invalid_answers {
                if selection.byzantine.contains(&(center, number)) {
                    report.byzantine_answer_count += answer_count;
                } else {
                    report.invalid_proof_count += answer_count;
                    report
                        .warnings
                        .push(format!("validator {number} of center {center} gave an invalid answer: {reason}"));
                }
            }
        }
        report.add_count_violations();
        Ok(report)
    }

    fn check_log(
        &self,
        center: &CenterRecord,
        log: LogId,
        selection: &ReplicaSelection,
        report: &mut WorkloadReport,
    ) -> anyhow::Result<()> {
        let session = center.client.get_session();
        let head = session.get_head();
        let (Some(validators), Some(state)) =
            (head.state.registry.get_validators(log), head.state.chain.logs.get(&log))
        else {
            anyhow::bail!("{log} gave receipts but is not in the root head");
        };
        let submissions = center.list_acknowledged().filter(|call| call.log == log).map(|call| call.submission);
        let root_final_counts = submissions.clone().map(|submission| {
            state.get_size().clamp(submission.first_index, submission.get_end_index()) - submission.first_index
        });
        let root_final_count: u64 = root_final_counts.sum();
        report.root_final_count += root_final_count;
        let is_cut_off = state.status == EpochStatus::Closed
            && !state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing);
        if is_cut_off || matches!(state.status, EpochStatus::Forked { .. }) || session.get_evidence(log).is_some() {
            report.orphaned_count +=
                submissions.map(|submission| u64::from(submission.entry_count)).sum::<u64>() - root_final_count;
            report.warnings.push(format!(
                "{log} forked or was closed by governance, so P1 does not apply and its replicas were not compared"
            ));
            return Ok(());
        }
        let unanswered_counts =
            center.clients.iter().map(|(principal, client)| (*principal, client.unanswered.len())).collect();
        let expected = ExpectedLog::new(submissions.collect(), unanswered_counts);
        let numbers = (0..validators.members.len()).map(ValidatorId::from_index);
        let replicas: Vec<_> = (numbers.filter(|number| !selection.byzantine.contains(&(log.center, *number))))
            .map(|number| Replica {
                log,
                number,
                data_directory: selection.data_directories.get(&(log.center, number)).map(|path| path.as_path()),
                is_awaited: !selection.stopped.contains(&(log.center, number)),
                client: &center.client,
                runtime: self.runtime.handle(),
            })
            .collect();
        let (scans, sizes): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
            let threads: Vec<_> = replicas.iter().map(|replica| scope.spawn(|| replica.scan_log(&expected))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a scan does not panic")).unzip()
        });
        let indexes = expected.get_indexes();
        for ((replica, scan), size) in replicas.iter().zip(&scans).zip(sizes) {
            let name = format!("validator {} of {log}", replica.number);
            match size {
                Err(error) if replica.is_awaited => {
                    report.warnings.push(format!("{name} has no readable log: {error:#}"))
                }
                Ok(size) if size < indexes.end && replica.is_awaited => {
                    report
                        .violations
                        .push(format!("{name} did not catch up: its size is {size}, expected {}", indexes.end));
                }
                Ok(size) if size >= indexes.end => {
                    if let unreadable_count @ 1.. = (size - indexes.start).saturating_sub(scan.count_covered_entries())
                    {
                        let findings = if replica.is_running() { &mut report.violations } else { &mut report.warnings };
                        findings.push(format!(
                            "{name} has not repaired {unreadable_count} entries that fail their checksum"
                        ));
                    }
                    let disk_bytes = replica.data_directory.map_or(0, crate::disk::measure_own_log_bytes);
                    report.disk_bytes_per_entry = report.disk_bytes_per_entry.max(disk_bytes as f64 / size as f64);
                }
                _ => {}
            }
        }
        // Of the quorum that signed a receipt, all but the tolerated number of faulty validators must keep the entry.
        let verdict = expected.evaluate_scans(&scans, 2 * validators.get_quorum_size() - validators.members.len());
        if verdict.unverified_count > 0 {
            report.violations.push(format!(
                "{} acknowledged entries of {log} are unverified, because validators stopped serving their logs before \
                 the comparison had finished",
                verdict.unverified_count
            ));
        }
        report.lost_count += verdict.lost_count;
        report.duplicate_count += verdict.duplicate_count;
        report.reordered_count += verdict.reordered_count;
        report.min_replica_count = report.min_replica_count.into_iter().chain(verdict.min_replica_count).min();
        report.invalid_proof_count +=
            center.reads.iter().filter(|read| read.location.log == log && expected.is_wrong_read(read)).count() as u64;
        Ok(())
    }

    fn summarize_load(&self) -> WorkloadReport {
        let clients = self.centers.iter().flat_map(|center| &center.clients).map(|(_, client)| client);
        let total = ClientGroupReport::from_records(clients.clone());
        let last_receipt_time =
            self.centers.iter().flat_map(CenterRecord::list_acknowledged).map(|call| call.wait.end).max();
        let duration = self.duration.max(last_receipt_time.unwrap_or_default()).max(Duration::from_nanos(1));
        let reads = self.centers.iter().flat_map(|center| &center.reads);
        let command_latencies = self.centers.iter().flat_map(|center| &center.command_latencies);
        let count_reads =
            |predicate: fn(&ReadResult) -> bool| reads.clone().filter(|read| predicate(&read.result)).count() as u64;
        let stalls: BTreeMap<_, _> = self.centers.iter().map(|center| (center.center, list_stalls(center))).collect();
        let get_stall_ms = |center, window| get_longest_stall(&stalls[&center], window).as_micros() as f64 / 1e3;
        let faults = self.workload.faults.iter().zip(&self.fault_periods);
        WorkloadReport {
            entries_per_s: total.acknowledged_count as f64 / duration.as_secs_f64(),
            acknowledged_count: total.acknowledged_count,
            rejected_count: total.rejected_count,
            unanswered_count: clients.map(|client| client.unanswered_count).sum(),
            latency_ms: total.latency_ms,
            read_latency_ms: LatencySummary::from_samples(
                reads.clone().map(|read| (read.wait.end - read.wait.start, 1)),
            ),
            hazardous_count: command_latencies.clone().count() as u64,
            hazardous_latency_ms: LatencySummary::from_samples(command_latencies.map(|latency| (*latency, 1))),
            view_change_count: self.centers.iter().map(|center| center.view_change_count).sum(),
            read_count: count_reads(|_| true),
            root_final_read_count: count_reads(|result| {
                matches!(result, ReadResult::Found { is_root_final: true, .. })
            }),
            failed_read_count: count_reads(|result| *result == ReadResult::Failed),
            longest_stall_ms: stalls
                .keys()
                .map(|center| get_stall_ms(*center, Duration::ZERO..Duration::MAX))
                .fold(0.0, f64::max),
            fault_stalls_ms: faults
                .clone()
                .map(|(fault, period)| get_stall_ms(fault.center, period.start..period.end + RETURN_PERIOD))
                .collect(),
            return_stalls_ms: faults
                .map(|(fault, period)| get_stall_ms(fault.center, period.end..period.end + RETURN_PERIOD))
                .collect(),
            duration_s: self.duration.as_secs_f64(),
            busiest_client: ClientGroupReport::from_records(self.centers.iter().map(|center| &center.clients[0].1)),
            other_clients: ClientGroupReport::from_records(
                self.centers.iter().flat_map(|center| &center.clients[1..]).map(|(_, client)| client),
            ),
            intervals: self.summarize_intervals(),
            ..WorkloadReport::default()
        }
    }

    fn summarize_intervals(&self) -> Vec<IntervalReport> {
        let interval_s = (self.duration.as_secs_f64() / MAX_INTERVAL_COUNT).ceil().max(1.0);
        let mut intervals = vec![Vec::new(); (self.duration.as_secs_f64() / interval_s) as usize];
        for call in self.centers.iter().flat_map(CenterRecord::list_acknowledged) {
            if let Some(samples) = intervals.get_mut((call.wait.end.as_secs_f64() / interval_s) as usize) {
                samples.push((call.wait.end - call.wait.start, u64::from(call.submission.entry_count)));
            }
        }
        let summarize_interval = |(index, samples): (usize, Vec<(Duration, u64)>)| IntervalReport {
            start_s: index as f64 * interval_s,
            entries_per_s: samples.iter().map(|(_, entry_count)| *entry_count).sum::<u64>() as f64 / interval_s,
            latency_ms: LatencySummary::from_samples(samples),
        };
        intervals.into_iter().enumerate().map(summarize_interval).collect()
    }
}

fn list_stalls(center: &CenterRecord) -> Vec<Range<Duration>> {
    let unanswered: Vec<_> = center.clients.iter().flat_map(|(_, client)| client.unanswered.iter().cloned()).collect();
    find_stalls(center.list_acknowledged().map(|call| call.wait.clone()).collect(), &unanswered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_latency_by_entry_count() {
        let samples =
            [(1, 60), (2, 939), (500, 1)].map(|(latency_ms, weight)| (Duration::from_millis(latency_ms), weight));
        let summary = LatencySummary::from_samples(samples);
        assert_eq!((summary.p50, summary.p99), (2.0, 2.0));
        assert!((500.0..501.0).contains(&summary.max));
    }

    #[test]
    fn report_each_nonzero_count_as_a_violation() {
        let mut report = WorkloadReport { rejected_count: 5, byzantine_answer_count: 5, ..WorkloadReport::default() };
        report.add_count_violations();
        assert_eq!(report.violations, Vec::<String>::new());
        report =
            WorkloadReport { lost_count: 1, duplicate_count: 1, reordered_count: 1, invalid_proof_count: 1, ..report };
        report.add_count_violations();
        assert_eq!(report.violations.len(), 4);
    }
}
