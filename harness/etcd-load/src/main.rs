//! Runs a workload file against an etcd cluster, with the arrival times and entries that
//! `orbital workload run` uses. Each submission is one transaction, and each entry one key.
//!
//! A local cluster runs with etcd's default timing and fsync, and without TLS or authentication, which favors it.

mod api;

use anyhow::{Context, ensure};
use api::{EtcdClient, KeyValue};
use clap::Parser;
use orbital_cluster::{ChildProcess, PortReservation, TemporaryDirectory};
use orbital_protocol::{MAX_SUBMISSION_ENTRY_COUNT, NodeId, codec};
use orbital_workload::{
    ArrivalSchedule, EntryFactory, LatencySummary, LoadClock, ProcessUsage, ShapeSampler, SubmissionShape, Workload,
    WorkloadReport, create_rng, measure_allocated_bytes, run_open_loop,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tonic::transport::Endpoint;

const MEMBER_COUNT: usize = 7;
/// Bounds the requests in flight; a submission beyond it is rejected.
const MAX_REQUEST_COUNT: u32 = 16_384;
const RECENT_PERIOD: Duration = Duration::from_secs(10);

/// Run a workload against a temporary local 7-member etcd cluster, or against a running one.
#[derive(Parser)]
struct Arguments {
    /// A workload with one center and no faults.
    file: PathBuf,
    /// The etcd server binary.
    #[arg(long, default_value = "etcd")]
    etcd: PathBuf,
    /// Use a running cluster, which must have no keys. Clients are spread over these URLs, as in http://alpha:2379.
    #[arg(long, value_name = "URL", value_delimiter = ',', conflicts_with = "etcd")]
    endpoints: Vec<Endpoint>,
    /// Write the report to this JSON file.
    #[arg(long)]
    report: PathBuf,
}

struct Load {
    workload: Arc<Workload>,
    clock: LoadClock,
    clients: Vec<EtcdClient>,
    entries: EntryFactory,
    next_key: AtomicU64,
    permits: Arc<Semaphore>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// Latency and entry count of each transaction.
    writes: Vec<(Duration, u64)>,
    /// The first pair of each transaction, with the time of its acknowledgement.
    readable: Vec<(Duration, KeyValue)>,
    read_latencies: Vec<Duration>,
    report: WorkloadReport,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let workload = Arc::new(Workload::read_file(&arguments.file)?);
    ensure!(
        workload.center_count == 1 && workload.faults.is_empty(),
        "the workload must have one center and no faults"
    );
    let directory = TemporaryDirectory::create_directory()?;
    let mut ports = PortReservation::default();
    let (members, endpoints): (Vec<_>, Vec<_>) = if arguments.endpoints.is_empty() {
        start_members(&arguments.etcd, directory.get_path(), &mut ports)?.into_iter().unzip()
    } else {
        (Vec::new(), arguments.endpoints)
    };
    let runtime = Runtime::new()?;
    let connect_client = |index| runtime.block_on(connect_when_ready(&endpoints[index as usize % endpoints.len()]));
    let clients = (0..workload.client_count).map(connect_client).collect::<anyhow::Result<Vec<_>>>()?;
    // Existing keys could be overwritten, and would hide lost entries from the final count.
    let initial_key_count = runtime.block_on(clients[0].count_keys())?;
    ensure!(initial_key_count == 0, "the etcd cluster must be empty, but has {initial_key_count} keys");
    let read_usages = || members.iter().map(|member| ProcessUsage::read_usage(member.get_pid()).unwrap_or_default());
    let initial_usages: Vec<_> = read_usages().collect();

    let mut report = run_load(&runtime, workload, clients.clone());
    let subtract_initial =
        |(usage, initial): (ProcessUsage, ProcessUsage)| ProcessUsage { cpu_s: usage.cpu_s - initial.cpu_s, ..usage };
    report.set_validator_usage(read_usages().zip(initial_usages).map(subtract_initial));
    let key_count = runtime.block_on(clients[0].count_keys())?;
    report.lost_count += report.acknowledged_count.saturating_sub(key_count);
    if !members.is_empty() {
        report.disk_bytes_per_entry =
            measure_allocated_bytes(&directory.get_path().join("member-0")) as f64 / key_count.max(1) as f64;
    }
    std::fs::write(&arguments.report, serde_json::to_string_pretty(&report)? + "\n")?;
    ensure!(report.lost_count == 0, "etcd lacks or altered {} acknowledged entries", report.lost_count);
    Ok(())
}

/// Returns each member's process and client endpoint.
fn start_members(
    etcd: &Path,
    directory: &Path,
    ports: &mut PortReservation,
) -> anyhow::Result<Vec<(ChildProcess, Endpoint)>> {
    let member_ports = (0..MEMBER_COUNT)
        .map(|_| Ok([ports.allocate_port()?, ports.allocate_port()?]))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let format_url = |port: u16| format!("http://127.0.0.1:{port}");
    let peers: Vec<_> = member_ports
        .iter()
        .enumerate()
        .map(|(index, [port, _])| format!("member-{index}={}", format_url(*port)))
        .collect();
    let start_member = |(index, &[peer_port, client_port]): (usize, &[u16; 2])| {
        let name = format!("member-{index}");
        let peer_url = format_url(peer_port);
        let client_url = format_url(client_port);
        let mut command = Command::new(etcd);
        command
            .args(["--name", &name, "--initial-cluster", &peers.join(",")])
            .arg("--data-dir")
            .arg(directory.join(&name));
        command.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
        command.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
        command.args(["--max-txn-ops", &MAX_SUBMISSION_ENTRY_COUNT.to_string(), "--quota-backend-bytes", "8589934592"]);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok((
            ChildProcess::spawn_command(command).with_context(|| format!("cannot run {}", etcd.display()))?,
            client_url.parse()?,
        ))
    };
    member_ports.iter().enumerate().map(start_member).collect()
}

async fn connect_when_ready(endpoint: &Endpoint) -> anyhow::Result<EtcdClient> {
    let connect_client = async {
        loop {
            match EtcdClient::connect_member(endpoint).await {
                Ok(client) if client.count_keys().await.is_ok() => return client,
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), connect_client)
        .await
        .with_context(|| format!("etcd at {} was not ready within 60 s", endpoint.uri()))
}

fn run_load(runtime: &Runtime, workload: Arc<Workload>, clients: Vec<EtcdClient>) -> WorkloadReport {
    let load = Arc::new(Load {
        clock: LoadClock::start_clock(Some(Duration::from_secs_f64(workload.duration_s))),
        entries: EntryFactory::new(workload.clone()),
        workload,
        clients,
        next_key: AtomicU64::new(0),
        permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT as usize)),
        record: Mutex::default(),
    });
    std::thread::scope(|scope| {
        scope.spawn(|| load.run_reads(runtime));
        if load.workload.is_closed_loop() { load.run_closed_loop(runtime) } else { load.run_open_loop(runtime) }
    });
    drop(runtime.block_on(load.permits.acquire_many(MAX_REQUEST_COUNT)));
    let Record { writes, readable, read_latencies, report } = std::mem::take(&mut *load.record.lock());
    let acknowledged_count = writes.iter().map(|(_, entry_count)| entry_count).sum();
    let duration = load.clock.get_end().max(readable.last().map_or(Duration::ZERO, |(time, _)| *time));
    WorkloadReport {
        entries_per_s: acknowledged_count as f64 / duration.as_secs_f64(),
        acknowledged_count,
        latency_ms: LatencySummary::from_samples(writes),
        read_count: read_latencies.len() as u64,
        read_latency_ms: LatencySummary::from_samples(read_latencies.into_iter().map(|latency| (latency, 1))),
        duration_s: load.workload.duration_s,
        ..report
    }
}

impl Load {
    fn run_open_loop(self: &Arc<Self>, runtime: &Runtime) {
        let schedule = ArrivalSchedule::create_for_pacer(self.workload.clone(), NodeId::FIRST_CENTER, 0, 1);
        let mut rng = create_rng(self.workload.seed, "entries");
        run_open_loop(&self.clock, schedule, |arrival| match self.permits.clone().try_acquire_owned() {
            Ok(permit) => {
                let load = self.clone();
                let pairs = self.create_pairs(arrival.shape, &mut rng);
                runtime.spawn(async move {
                    load.write_pairs(arrival.client_index, arrival.time, pairs).await;
                    drop(permit);
                });
            }
            Err(_) => self.record.lock().report.rejected_count += u64::from(arrival.shape.entry_count),
        });
    }

    fn run_closed_loop(self: &Arc<Self>, runtime: &Runtime) {
        let slot_count = self.clients.len() * self.workload.outstanding_per_client as usize;
        let run_slot = |slot| {
            let load = self.clone();
            runtime.spawn(async move {
                let shapes = ShapeSampler::new(load.workload.clone());
                let mut rng = create_rng(load.workload.seed, slot);
                while load.clock.is_running() {
                    let pairs = load.create_pairs(shapes.draw_shape(&mut rng), &mut rng);
                    load.write_pairs(slot % load.clients.len(), load.clock.get_time(), pairs).await;
                }
            })
        };
        for task in (0..slot_count).map(run_slot).collect::<Vec<_>>() {
            runtime.block_on(task).expect("a load task does not panic");
        }
    }

    /// Keys ascend, as log indexes do, which is the cheapest order for etcd's B+ tree.
    fn create_pairs(&self, shape: SubmissionShape, rng: &mut SmallRng) -> Vec<KeyValue> {
        let keys = self.next_key.fetch_add(shape.entry_count.into(), Ordering::Relaxed)..;
        let entries = self.entries.create_entries(shape, rng);
        keys.zip(entries).map(|(key, entry)| (key.to_be_bytes().to_vec(), codec::encode(&entry))).collect()
    }

    async fn write_pairs(&self, client_index: usize, scheduled_time: Duration, pairs: Vec<KeyValue>) {
        let first_pair = pairs[0].clone();
        let entry_count = pairs.len() as u64;
        let result = self.clients[client_index].put_values(pairs).await;
        let now = self.clock.get_time();
        let mut record = self.record.lock();
        if result.is_ok() {
            record.writes.push((now - scheduled_time, entry_count));
            record.readable.push((now, first_pair));
        } else {
            record.report.unanswered_count += entry_count;
        }
    }

    fn run_reads(self: &Arc<Self>, runtime: &Runtime) {
        let mut rng = create_rng(self.workload.seed, "reads");
        for scheduled_time in
            self.clock.pace_arrivals(self.workload.read_rate, create_rng(self.workload.seed, "read times"))
        {
            let (key, expected_value) = {
                let readable = &self.record.lock().readable;
                let Some(last_index) = readable.len().checked_sub(1) else { continue };
                let recent_index =
                    readable.partition_point(|(time, _)| *time + RECENT_PERIOD < scheduled_time).min(last_index);
                let first_index = if rng.random_bool(self.workload.read_recent_fraction) { recent_index } else { 0 };
                readable[rng.random_range(first_index..=last_index)].1.clone()
            };
            let load = self.clone();
            let client_index = rng.random_range(0..self.clients.len());
            let Ok(permit) = self.permits.clone().try_acquire_owned() else {
                self.record.lock().report.failed_read_count += 1;
                continue;
            };
            runtime.spawn(async move {
                let result = load.clients[client_index].get_value(key).await;
                let now = load.clock.get_time();
                let mut record = load.record.lock();
                record.read_latencies.push(now - scheduled_time);
                record.report.failed_read_count += u64::from(result.is_err());
                record.report.lost_count += u64::from(result.is_ok_and(|value| value != Some(expected_value)));
                drop(permit);
            });
        }
    }
}
