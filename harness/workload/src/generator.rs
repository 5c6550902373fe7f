//! Drives the real client, in an open or a closed loop, and records every result.

use crate::commands::CommandIssuer;
use crate::entries::{EntryFactory, compute_checksum};
use crate::pacing::{LoadClock, run_open_loop};
use crate::record::{
    AcknowledgedSubmission, CallId, CenterRecord, ClientRecord, LoadRecord, LoggedSubmission, ReadRecord,
};
use crate::schedule::{Arrival, ArrivalSchedule, ShapeSampler, compute_submissions_per_entry, create_rng};
use crate::specification::{Workload, format_client_name};
use anyhow::{Context, bail};
use futures::future::join_all;
use orbital_client::{
    Acknowledgement, Client, ClientError, EntryLocation, Session, SessionOptions, SubmitLimits, Submitter,
};
use orbital_cluster::Cluster;
use orbital_config::{ClientProfile, ConfigFile, ValidatorAddress};
use orbital_protocol::{Genesis, NodeId, PrincipalId, ValidatorId};
use parking_lot::{Mutex, RwLock};
use rand::rngs::SmallRng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::runtime::{Handle, Runtime};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
/// After the load, a center that gives no result for this long is taken to be down.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A pacing thread creates and signs this much with less than half a core.
const SUBMISSIONS_PER_PACER_S: f64 = 10_000.0;
const ENTRIES_PER_PACER_S: f64 = 1_500_000.0;
const CLOSED_LOOP_RETRY_DELAY: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ERROR_TEXT_COUNT: usize = 16;

/// The clients of a workload, connected to a running cluster.
pub struct LoadGenerator {
    workload: Arc<Workload>,
    centers: Vec<Arc<CenterLoad>>,
    /// The view of each center before the load.
    initial_views: Vec<Option<u64>>,
    clock: Option<Arc<LoadClock>>,
    threads: Vec<JoinHandle<()>>,
    runtime: Runtime,
}

/// Counts entries over all centers.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadProgress {
    pub elapsed: Duration,
    pub acknowledged_count: u64,
}

pub(crate) struct CenterLoad {
    pub center: NodeId,
    pub clients: Vec<LoadClient>,
    /// The location after the newest acknowledged entry.
    pub log_end: Mutex<Option<EntryLocation>>,
    pub reads: Mutex<Vec<ReadRecord>>,
    commands: Option<CommandIssuer>,
    command_latencies: Mutex<Vec<Duration>>,
    errors: Mutex<BTreeMap<String, u64>>,
    acknowledged_count: AtomicU64,
    entries: EntryFactory,
    /// Present in a closed loop.
    shapes: Option<ShapeSampler>,
    runtime: Handle,
}

pub(crate) struct LoadClient {
    pub client: Client,
    principal: PrincipalId,
    /// `None` once the load is over.
    submitter: RwLock<Option<Submitter>>,
    closed_loop_caller: Mutex<Caller>,
    record: Mutex<ClientRecord>,
}

/// Makes one call to submit after another: a pacing thread, or a client in a closed loop. Calls of different callers
/// have no order, so they need no common lock.
struct Caller {
    last_call: CallId,
    rng: SmallRng,
}

impl Caller {
    fn new(workload: &Workload, center: NodeId, caller_index: u32) -> Self {
        Self {
            last_call: CallId { caller_index, call_index: 0 },
            rng: create_rng(workload.seed, ("entries", center, caller_index)),
        }
    }
}

impl LoadGenerator {
    /// Connects every client of `workload`. `validators` replaces the addresses in the clients' profiles.
    pub fn connect_clients(
        workload: &Workload,
        cluster: &Cluster,
        validators: Option<&[ValidatorAddress]>,
    ) -> anyhow::Result<Self> {
        // A workload needs one socket per client, and two more where a proxy is in between.
        orbital_net::raise_connection_limit(usize::MAX);
        // A cluster that the workload has started shares the machine's cores.
        let cores_per_thread = if validators.is_some() { 4 } else { 1 };
        let thread_count =
            std::thread::available_parallelism().map_or(2, |count| (count.get() / cores_per_thread).clamp(2, 8));
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(thread_count).thread_name("load").enable_all().build()?;
        let workload = Arc::new(workload.clone());
        let genesis = cluster.read_genesis()?;
        let centers = {
            let _context = runtime.enter();
            let create_center =
                |center| CenterLoad::new(&workload, cluster, &genesis, center, validators).map(Arc::new);
            workload.list_centers().map(create_center).collect::<anyhow::Result<Vec<_>>>()?
        };
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        for center in &centers {
            center.clients.iter().try_for_each(|client| client.wait_until_connected(&runtime, deadline))?;
            if let Some(commands) = &center.commands {
                wait_until_connected(&commands.submitter, &runtime, deadline).context("operator-1")?;
            }
        }
        let initial_views = runtime.block_on(join_all(centers.iter().map(|center| center.fetch_view())));
        Ok(Self { workload, centers, initial_views, clock: None, threads: Vec::new(), runtime })
    }

    /// Starts the load. Without `duration`, the workload's bursts repeat until [`Self::stop_load`]. Faults are ignored.
    pub fn start_load(&mut self, duration: Option<Duration>) -> Arc<LoadClock> {
        let clock = self.clock.insert(Arc::new(LoadClock::start_clock(duration))).clone();
        for center in self.centers.clone() {
            if self.workload.is_closed_loop() {
                for client_index in 0..center.clients.len() {
                    let center = center.clone();
                    let clock = clock.clone();
                    let outstanding_count = self.workload.outstanding_per_client;
                    self.runtime.spawn(async move {
                        (0..outstanding_count).for_each(|_| center.refill_window(&clock, client_index))
                    });
                }
            } else {
                self.start_pacers(&center, &clock);
            }
            if center.commands.is_some() {
                let workload = self.workload.clone();
                let center = center.clone();
                let clock = clock.clone();
                self.threads.push(std::thread::spawn(move || center.run_commands(&workload, &clock)));
            }
            if self.workload.read_rate > 0.0 {
                let workload = self.workload.clone();
                let clock = clock.clone();
                let runtime = self.runtime.handle().clone();
                self.threads
                    .push(std::thread::spawn(move || crate::reads::run_reads(&workload, &center, &clock, &runtime)));
            }
        }
        clock
    }

    fn start_pacers(&mut self, center: &Arc<CenterLoad>, clock: &Arc<LoadClock>) {
        let peak_rate = self.workload.get_peak_rate();
        let submission_rate = peak_rate * compute_submissions_per_entry(&self.workload);
        let pacer_count = (submission_rate / SUBMISSIONS_PER_PACER_S + peak_rate / ENTRIES_PER_PACER_S)
            .ceil()
            .clamp(1.0, 32.0) as u32;
        for pacer_index in 0..pacer_count {
            let schedule =
                ArrivalSchedule::create_for_pacer(self.workload.clone(), center.center, pacer_index, pacer_count);
            let mut caller = Caller::new(&self.workload, center.center, pacer_index);
            let center = center.clone();
            let clock = clock.clone();
            self.threads.push(std::thread::spawn(move || {
                run_open_loop(&clock, schedule, |arrival| center.send_submission(&clock, &mut caller, arrival));
            }));
        }
    }

    pub fn get_progress(&self) -> LoadProgress {
        LoadProgress {
            elapsed: self.clock.as_ref().map_or(Duration::ZERO, |clock| clock.get_time()),
            acknowledged_count: self
                .centers
                .iter()
                .map(|center| center.acknowledged_count.load(Ordering::Relaxed))
                .sum(),
        }
    }

    /// Returns the leader of the highest view that the responsive validators of `center` report.
    pub fn find_leader(&self, center: NodeId) -> anyhow::Result<ValidatorId> {
        let load = self.centers.iter().find(|load| load.center == center).context("the center has no clients")?;
        for timeout_ms in [50, 500, 5_000] {
            let get_statuses = load.clients[0].client.get_validator_statuses(center, Duration::from_millis(timeout_ms));
            let statuses = self.runtime.block_on(get_statuses)?.into_iter().filter_map(|(_, status)| status.ok());
            if let Some(status) = statuses.filter(|status| status.is_ready).max_by_key(|status| status.view) {
                return Ok(status.leader);
            }
        }
        bail!("no validator of center {center} is ready, so its leader is unknown")
    }

    /// Ends the load now, unless it has ended, and waits for the outstanding results for as long as any arrive.
    pub fn stop_load(self) -> LoadRecord {
        let Self { workload, centers, initial_views, clock, threads, runtime } = self;
        clock.iter().for_each(|clock| clock.stop_load());
        threads.into_iter().for_each(|thread| thread.join().expect("a pacing thread does not panic"));
        runtime.block_on(join_all(centers.iter().map(|center| center.drain_submissions())));
        let final_views = runtime.block_on(join_all(centers.iter().map(|center| center.fetch_view())));
        let view_change_counts =
            initial_views.into_iter().zip(final_views).map(|(first, last)| last?.checked_sub(first?));
        let centers = centers.iter().zip(view_change_counts).map(|(center, count)| center.take_record(count)).collect();
        let duration = clock.map_or(Duration::ZERO, |clock| clock.get_end());
        LoadRecord { workload, duration, centers, fault_periods: Vec::new(), runtime }
    }
}

impl CenterLoad {
    /// Each center has a session of its own, as its clients would on their own machines.
    fn new(
        workload: &Arc<Workload>,
        cluster: &Cluster,
        genesis: &Genesis,
        center: NodeId,
        validators: Option<&[ValidatorAddress]>,
    ) -> anyhow::Result<Self> {
        let first_client_index = u32::from(center.0 - NodeId::FIRST_CENTER.0) * workload.client_count;
        let read_profile = |index| {
            ClientProfile::read_file(&cluster.get_profile_path(&format_client_name(first_client_index + index)))
                .with_context(|| {
                    let submitter_count = u32::from(workload.center_count) * workload.client_count;
                    format!("the workload needs a cluster that was created with {submitter_count} submitters")
                })
        };
        let mut addresses =
            validators.map_or_else(|| anyhow::Ok(read_profile(0)?.validators), |addresses| Ok(addresses.to_vec()))?;
        addresses.retain(|address| address.center == center);
        anyhow::ensure!(!addresses.is_empty(), "the cluster has no center {center}");
        let session = Session::new(genesis, SessionOptions::new(addresses, Vec::new()));
        let is_unlimited = workload.is_closed_loop() || workload.has_unbounded_queues;
        let limits = if is_unlimited { SubmitLimits::UNLIMITED } else { SubmitLimits::default() };
        let create_client = |index| {
            let client = session.create_client(orbital_config::read_secret_keys(&read_profile(index)?.key)?);
            Ok(LoadClient {
                principal: client.get_principal()?,
                submitter: RwLock::new(Some(client.open_submitter_with_limits(center, limits))),
                client,
                closed_loop_caller: Mutex::new(Caller::new(workload, center, index)),
                record: Mutex::default(),
            })
        };
        Ok(Self {
            center,
            clients: (0..workload.client_count).map(create_client).collect::<anyhow::Result<_>>()?,
            log_end: Mutex::default(),
            reads: Mutex::default(),
            commands: (workload.hazardous_rate > 0.0)
                .then(|| CommandIssuer::new(cluster, &session, center))
                .transpose()?,
            command_latencies: Mutex::default(),
            errors: Mutex::default(),
            acknowledged_count: AtomicU64::new(0),
            entries: EntryFactory::new(workload.clone()),
            shapes: workload.is_closed_loop().then(|| ShapeSampler::new(workload.clone())),
            runtime: Handle::current(),
        })
    }

    /// In a closed loop, sends the client's next submission.
    fn refill_window(self: &Arc<Self>, clock: &Arc<LoadClock>, client_index: usize) {
        if let Some(shapes) = &self.shapes
            && clock.is_running()
        {
            let mut caller = self.clients[client_index].closed_loop_caller.lock();
            let arrival = Arrival { time: clock.get_time(), client_index, shape: shapes.draw_shape(&mut caller.rng) };
            self.send_submission(clock, &mut caller, arrival);
        }
    }

    fn send_submission(self: &Arc<Self>, clock: &Arc<LoadClock>, caller: &mut Caller, arrival: Arrival) {
        let Arrival { time: scheduled_time, client_index, shape } = arrival;
        let Some(submitter) = &*self.clients[client_index].submitter.read() else { return };
        let entries = self.entries.create_entries(shape, &mut caller.rng);
        caller.last_call.call_index += 1;
        let call = Call {
            client_index,
            id: caller.last_call,
            scheduled_time,
            entry_count: shape.entry_count,
            entries_checksum: compute_checksum(&entries),
        };
        let center = self.clone();
        let result_clock = clock.clone();
        if let Err(error) =
            submitter.submit_with_callback(entries, move |result| center.handle_result(result_clock, call, result))
        {
            self.record_failure(clock, call, &error);
        }
    }

    fn handle_result(self: Arc<Self>, clock: Arc<LoadClock>, call: Call, result: Result<Acknowledgement, ClientError>) {
        match result {
            Ok(acknowledgement) => {
                self.record_acknowledgement(call, call.scheduled_time..clock.get_time(), &acknowledgement);
                self.refill_window(&clock, call.client_index);
            }
            Err(error) => {
                self.record_failure(&clock, call, &error);
                if self.shapes.is_some() && clock.is_running() {
                    self.runtime.clone().spawn(async move {
                        tokio::time::sleep(CLOSED_LOOP_RETRY_DELAY).await;
                        self.refill_window(&clock, call.client_index);
                    });
                }
            }
        }
    }

    fn record_acknowledgement(&self, call: Call, wait: std::ops::Range<Duration>, acknowledgement: &Acknowledgement) {
        let Acknowledgement { log, client, sequence, first_index, time, .. } = *acknowledgement;
        let Call { id: call_id, entry_count, entries_checksum, .. } = call;
        let submission = LoggedSubmission { client, sequence, first_index, entry_count, time, entries_checksum };
        self.clients[call.client_index].record.lock().acknowledged.push(AcknowledgedSubmission {
            log,
            submission,
            call_id,
            wait,
        });
        self.acknowledged_count.fetch_add(entry_count.into(), Ordering::Relaxed);
        let mut log_end = self.log_end.lock();
        *log_end = (*log_end).max(Some(acknowledgement.get_location(entry_count)));
    }

    fn record_failure(&self, clock: &LoadClock, call: Call, error: &ClientError) {
        let mut record = self.clients[call.client_index].record.lock();
        match error {
            ClientError::UnknownResult { cause, .. } => {
                record.unanswered.push(call.scheduled_time..clock.get_time());
                record.unanswered_count += u64::from(call.entry_count);
                self.count_error(cause);
            }
            error => {
                record.rejected_count += u64::from(call.entry_count);
                if !matches!(error, ClientError::Overloaded { .. }) {
                    self.count_error(error);
                }
            }
        }
    }

    pub fn count_error(&self, error: &ClientError) {
        let mut errors = self.errors.lock();
        let text = error.to_string();
        let is_listed = errors.len() < MAX_ERROR_TEXT_COUNT || errors.contains_key(&text);
        *errors.entry(if is_listed { text } else { "other errors".to_owned() }).or_default() += 1;
    }

    async fn drain_submissions(&self) {
        let count_pending =
            |client: &LoadClient| client.submitter.read().as_ref().map_or(0, |submitter| submitter.get_pending_count());
        let mut last_count = usize::MAX;
        let mut last_change_time = Instant::now();
        while last_count > 0 && last_change_time.elapsed() < DRAIN_TIMEOUT {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let pending_count = self.clients.iter().map(count_pending).sum();
            if pending_count != last_count {
                last_count = pending_count;
                last_change_time = Instant::now();
            }
        }
        for client in &self.clients {
            let submitter = client.submitter.write().take();
            drop(submitter);
        }
        // The last callbacks may still be running.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    fn run_commands(&self, workload: &Workload, clock: &Arc<LoadClock>) {
        if let Some(commands) = &self.commands {
            *self.command_latencies.lock() = commands.run_commands(workload, self, clock);
        }
    }

    /// Returns the highest view that more validators report than can lie about it.
    async fn fetch_view(&self) -> Option<u64> {
        let statuses = self.clients[0].client.get_validator_statuses(self.center, STATUS_TIMEOUT).await.ok()?;
        let fault_count = statuses.len() - orbital_protocol::compute_quorum_size(statuses.len());
        let mut views: Vec<_> = statuses.into_iter().filter_map(|(_, status)| Some(status.ok()?.view)).collect();
        views.sort_unstable();
        // The election of the first leader is not a view change.
        views.into_iter().rev().nth(fault_count).map(|view| view.max(1))
    }

    fn take_record(&self, view_change_count: Option<u64>) -> CenterRecord {
        CenterRecord {
            view_change_count,
            command_latencies: std::mem::take(&mut self.command_latencies.lock()),
            center: self.center,
            clients: self
                .clients
                .iter()
                .map(|client| (client.principal, std::mem::take(&mut *client.record.lock())))
                .collect(),
            reads: std::mem::take(&mut self.reads.lock()),
            errors: self.errors.lock().clone(),
            client: self.clients[0].client.clone(),
        }
    }
}

/// One call to submit.
#[derive(Clone, Copy)]
struct Call {
    client_index: usize,
    id: CallId,
    scheduled_time: Duration,
    entry_count: u32,
    entries_checksum: u32,
}

impl LoadClient {
    fn wait_until_connected(&self, runtime: &Runtime, deadline: Instant) -> anyhow::Result<()> {
        let submitter = self.submitter.read();
        let submitter = submitter.as_ref().context("the load is over")?;
        wait_until_connected(submitter, runtime, deadline).with_context(|| format!("client {}", self.principal))
    }
}

fn wait_until_connected(submitter: &Submitter, runtime: &Runtime, deadline: Instant) -> anyhow::Result<()> {
    let connect = async { tokio::time::timeout_at(deadline.into(), submitter.wait_until_connected()).await };
    runtime.block_on(connect).map_err(|_| {
        let cause = submitter.get_last_failure().map_or("no answer".to_owned(), |error| error.to_string());
        anyhow::anyhow!("did not connect within {CONNECT_TIMEOUT:?}: {cause}")
    })
}
