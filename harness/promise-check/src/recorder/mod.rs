//! A client of one center that submits, retries, reads, subscribes and issues commands, and records all of it.

mod commands;
mod http;
mod load;
mod mission_gate;
mod reads;

use crate::record::{Event, Head, Location, TimedEvent};
use anyhow::Context;
use futures::future::{OptionFuture, join_all};
use orbital_client::{Client, Session, SessionOptions};
use orbital_config::{ClientProfile, ConfigFile, MissionClock};
use orbital_protocol::{Hash, NodeId, SecretKeys};
use parking_lot::Mutex;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, clap::Args)]
pub struct RecorderOptions {
    /// The cluster directory. Addresses come from the profile of --operator.
    #[arg(long)]
    pub cluster: PathBuf,
    #[arg(long)]
    pub center: NodeId,
    /// The record file to create.
    #[arg(long)]
    pub output: PathBuf,
    /// Telemetry entries per second.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Divides the rates of sampled reads and of the mission gate's packets.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub sampling_divisor: u32,
    /// Each submission has from 1 to this many entries.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub max_batch_size: u16,
    /// Uses the principals submitter-N from this N. Two recorders of one center need different principals.
    #[arg(long, default_value_t = 1)]
    pub first_submitter: u16,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    pub submitter_count: u16,
    #[arg(long, default_value = "operator-1")]
    pub operator: String,
    #[arg(long, default_value = "operator-2")]
    pub approver: String,
    /// The wall time between two commands.
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub command_interval_ms: u64,
    /// The mission time from the issue of a timed command to its execution. It should let most reach their target.
    #[arg(long, default_value_t = 8 * 3600)]
    pub timed_delay_s: u64,
    /// Send telemetry only.
    #[arg(long)]
    pub no_commands: bool,
    /// After the load, the longest wait for results, root finality and outcomes.
    #[arg(long, default_value_t = 300)]
    pub settle_timeout_s: u64,
    /// The satellites that will start from an old disk. Their held commands are cancelled, and all others confirmed.
    #[arg(long, value_delimiter = ',')]
    pub restored_satellites: Vec<NodeId>,
    /// Also read and search through the `orbital serve` at this loopback address.
    #[arg(long)]
    pub http_address: Option<SocketAddr>,
    /// Send packets to this UDP telemetry input of the center's mission gate, for a satellite other than 1.
    #[arg(long, requires = "gate_output")]
    pub gate_input: Option<SocketAddr>,
    /// Receive that port's UDP output at this address.
    #[arg(long, requires = "gate_input")]
    pub gate_output: Option<SocketAddr>,
}

/// The state that the recorder's tasks share.
struct Recorder {
    options: RecorderOptions,
    session: Session,
    clock: MissionClock,
    start: (Instant, Duration),
    /// Holds the first write error instead of the file, once there is one.
    output: Mutex<std::io::Result<BufWriter<File>>>,
    load: Mutex<load::LoadState>,
    subscription_position: Mutex<Option<Location>>,
    forwarded_digests: Mutex<Vec<Hash>>,
}

/// Runs the load until `stop_signal` resolves, then waits until the root has ruled on everything and reads it again.
pub async fn run_recorder(options: RecorderOptions, stop_signal: impl Future<Output = ()>) -> anyhow::Result<()> {
    let recorder = Arc::new(Recorder::open_session(options)?);
    let options = &recorder.options;
    let reader = recorder.create_client("auditor")?;
    let senders = load::Sender::open_submitters(&recorder)?;
    let operator = commands::Operator::open(&recorder)?;
    let http_reader =
        options.http_address.map(|address| http::HttpReader::new(&recorder, address).map(Arc::new)).transpose()?;
    let mut interfaces = vec![reads::Interface::Library(reader.clone())];
    interfaces.extend(http_reader.clone().map(reads::Interface::Http));
    let gate_socket = OptionFuture::from(options.gate_output.map(UdpSocket::bind)).await;
    let gate_socket = gate_socket.transpose().context("cannot bind --gate-output")?;
    let exchange_packets = |(socket, address)| mission_gate::exchange_packets(&recorder, socket, address);
    let connect_senders = join_all(senders.iter().map(load::Sender::wait_until_connected));
    timeout(CONNECT_TIMEOUT, connect_senders).await.context("cannot connect to the center")?;

    recorder.write_event(Event::Start { center: options.center });
    let mut tasks = JoinSet::new();
    tasks.spawn(record_heads(recorder.clone()));
    tasks.spawn(reads::follow_log(recorder.clone(), reader.clone()));
    if let Some(reader) = &http_reader {
        tasks.spawn(reader.clone().follow_commands(recorder.clone()));
        tasks.spawn(reader.clone().record_bookings(recorder.clone()));
    }
    for interface in &interfaces {
        tasks.spawn(reads::read_samples(recorder.clone(), interface.clone()));
    }
    tasks.spawn(load::retry_samples(recorder.clone(), recorder.create_client("relay")?));
    tokio::select! {
        () = load::send_telemetry(&recorder, &senders) => {}
        () = operator.issue_commands(), if !options.no_commands => {}
        () = operator.sample_reports() => {}
        Some(()) = OptionFuture::from(gate_socket.as_ref().zip(options.gate_input).map(exchange_packets)) => {}
        () = stop_signal => {}
    }
    recorder.write_event(Event::Stop);

    // What is still missing after the timeout is the checker's concern.
    let _ = timeout(Duration::from_secs(options.settle_timeout_s), async {
        while recorder.load.lock().pending_count > 0 {
            sleep(POLL_INTERVAL).await;
        }
        operator.record_reports().await;
        // The root's ruling on this entry covers the outcomes that precede it.
        senders[0].send_entries(vec![load::create_telemetry()], recorder.get_time_us());
        recorder.wait_until_settled().await;
    })
    .await;
    join_all(interfaces.iter().map(|interface| reads::read_all_samples(&recorder, interface))).await;
    if let Some(reader) = &http_reader {
        mission_gate::search_packets(&recorder, reader).await;
    }
    reads::record_histories(&recorder, &reader).await;
    tasks.shutdown().await;
    let _ = timeout(Duration::from_secs(options.settle_timeout_s), recorder.wait_for_final_head()).await;
    recorder.write_event(Event::Registry(Box::new((*recorder.session.get_head().state.registry).clone())));
    recorder.write_head();
    for ((center, validator), (_, reason)) in recorder.session.get_statistics().invalid_answers {
        recorder.write_event(Event::InvalidAnswers { center, validator: validator.0, reason });
    }
    recorder.write_event(Event::Finish);
    let output = std::mem::replace(&mut *recorder.output.lock(), Err(std::io::ErrorKind::BrokenPipe.into()));
    output.and_then(|mut file| file.flush()).with_context(|| format!("cannot write {}", options.output.display()))
}

async fn record_heads(recorder: Arc<Recorder>) {
    let mut recorded_header = None;
    loop {
        let header = Some(recorder.session.get_head().head.header.clone());
        if recorded_header != header {
            recorded_header = header;
            recorder.write_head();
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl Recorder {
    fn open_session(options: RecorderOptions) -> anyhow::Result<Self> {
        let profile = read_profile(&options, &options.operator)?;
        let session_options = SessionOptions::new(profile.validators.clone(), profile.gateways.clone());
        let output = &options.output;
        let file = File::create_new(output).with_context(|| format!("cannot create {}", output.display()))?;
        Ok(Self {
            session: Session::new(&orbital_config::read_genesis(&profile.genesis)?, session_options),
            clock: profile.read_clock()?,
            start: (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?),
            output: Mutex::new(Ok(BufWriter::new(file))),
            load: Mutex::default(),
            subscription_position: Mutex::default(),
            forwarded_digests: Mutex::default(),
            options,
        })
    }

    fn read_keys(&self, principal: &str) -> anyhow::Result<SecretKeys> {
        Ok(orbital_config::read_secret_keys(&read_profile(&self.options, principal)?.key)?)
    }

    fn create_client(&self, principal: &str) -> anyhow::Result<Client> {
        Ok(self.session.create_client(self.read_keys(principal)?))
    }

    fn get_time_us(&self) -> u64 {
        (self.start.1 + self.start.0.elapsed()).as_micros() as u64
    }

    fn write_event(&self, event: Event) {
        let mut output = self.output.lock();
        let Ok(file) = &mut *output else { return };
        let mut line = serde_json::to_vec(&TimedEvent { time_us: self.get_time_us(), event }).expect("events are JSON");
        line.push(b'\n');
        // One call per line, so that the record of a killed recorder ends with a whole line.
        if let Err(error) = file.write_all(&line) {
            *output = Err(error);
        }
    }

    fn get_head(&self) -> Head {
        let snapshot = self.session.get_head();
        let header = &snapshot.head.header;
        let logs = &snapshot.state.chain.logs;
        let find_hash = |&log| Some((log, snapshot.state.registry.get_validators(log)?.get_hash()));
        Head {
            position: header.get_position(),
            hash: header.compute_id().hash,
            parent_hash: header.parent_hash,
            anchors: logs.iter().map(|(log, state)| (state.get_checkpoint(*log), state.status.clone())).collect(),
            undecided_logs: logs.iter().filter(|(_, state)| state.is_tail_undecided()).map(|(log, _)| *log).collect(),
            validator_hashes: logs.keys().filter(|log| log.epoch > 0).filter_map(find_hash).collect(),
        }
    }

    fn write_head(&self) {
        self.write_event(Event::Head(self.get_head()));
    }

    /// Waits until the session's head holds every entry that witnessed headers have proven so far.
    async fn wait_for_final_head(&self) {
        let logs = self.get_head().anchors.into_iter().map(|(anchor, _)| anchor.log);
        let sizes: Vec<_> = logs.map(|log| (log, self.session.get_root_final_size(log))).collect();
        for (log, size) in sizes {
            while self.get_head().get_anchor_size(log) < size && !self.get_head().undecided_logs.contains(&log) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Waits until every submission has a result and a ruling, and the subscription has passed all of them.
    async fn wait_until_settled(&self) {
        let is_settled = || {
            let load = self.load.lock();
            let position = *self.subscription_position.lock();
            let is_passed = |last| self.get_head().has_ruled(last) && position > Some(last);
            load.pending_count == 0 && load.last_location.is_none_or(is_passed)
        };
        while !is_settled() {
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn read_profile(options: &RecorderOptions, principal: &str) -> anyhow::Result<ClientProfile> {
    Ok(ClientProfile::read_file(&options.cluster.join("clients").join(principal).join("profile.toml"))?)
}
