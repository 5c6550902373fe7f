//! The parts of a process driver that satellites and gateways share: files, the modem socket and start-up.

mod blob_directory;
mod file_directory;
mod frame_radios;
mod json_log;
mod modem;
mod record_directory;

pub use blob_directory::BlobDirectory;
pub use json_log::{JsonLog, read_json_log};
pub use modem::Modems;
pub use record_directory::RecordDirectory;

use crate::{NodeEvent, NodeSetup, RadioNode, Records, Transmit, Write};
use anyhow::{Context, ensure};
use crossbeam_channel::{Receiver, Sender};
use orbital_config::{MissionClock, NodeFiles, RadioConfig, read_contact_plan};
use orbital_link::modem::FromModem;
use orbital_protocol::{BlobId, MissionTime, NodeId, Signer, StandardScheme};
use orbital_storage::{Directory, DirectoryLock};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const EVENT_LOG_NAME: &str = "events.jsonl";
/// Senders wait while this many inputs are queued.
const INPUT_QUEUE_LENGTH: usize = 1024;
/// The longest wait for input, so that a step of the system clock delays no deadline for long.
const MAX_WAIT: Duration = Duration::from_secs(1);
const MIN_WAIT_BEFORE_MISSION: Duration = Duration::from_millis(10);
const FULL_DISK_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Reads the `events.jsonl` of a node's `log_directory`.
pub fn read_events(log_directory: &Path) -> anyhow::Result<Vec<NodeEvent>> {
    read_json_log(&log_directory.join(EVENT_LOG_NAME))
}

/// Reads a node's genesis, keys and contact plan.
pub fn read_setup(node: NodeId, files: &NodeFiles, plan_path: &Path) -> anyhow::Result<NodeSetup> {
    let genesis = Arc::new(files.read_genesis()?);
    let plan = read_contact_plan(plan_path)?;
    let expected_id = genesis.registry.contact_plan;
    ensure!(
        BlobId::from_bytes(&plan.encode()) == Some(expected_id),
        "contact plan {} is not the one that genesis names (digest {}); later plans arrive through governance",
        plan_path.display(),
        expected_id.digest,
    );
    let mut entropy = [0; 32];
    getrandom::fill(&mut entropy).context("cannot read random bytes")?;
    let signer = Arc::new(files.read_secret_keys()?);
    let mut setup = NodeSetup::new(node, genesis, Arc::new(StandardScheme::default()), signer, Arc::new(plan), entropy);
    setup.clock_speed = files.read_clock()?.get_speed();
    setup.blob_disk = Some(Arc::new(BlobDirectory::new(&files.data_directory)));
    if let Some(path) = &files.next_key {
        setup.signers.push(Arc::new(orbital_config::read_secret_keys(path)?) as Arc<dyn Signer>);
    }
    Ok(setup)
}

/// The clock, disk, modem and input queue of one process. `Input` is whatever its threads report.
pub struct Host<Input> {
    pub clock: MissionClock,
    pub records: RecordDirectory,
    modems: Modems,
    event_log: JsonLog,
    input_sender: Sender<Input>,
    inputs: Receiver<Input>,
    _lock: DirectoryLock,
}

impl<Input: From<FromModem> + Send + 'static> Host<Input> {
    /// Locks the data directory, loads the records of `directory` and connects to the modem.
    pub fn open(
        node: NodeId,
        files: &NodeFiles,
        radio: &RadioConfig,
        directory: Directory,
    ) -> anyhow::Result<(Self, Records)> {
        let lock = DirectoryLock::acquire(&files.data_directory)?;
        let (records, stored) = RecordDirectory::open(directory)?;
        let (input_sender, inputs) = crossbeam_channel::bounded(INPUT_QUEUE_LENGTH);
        let clock = files.read_clock()?;
        let host = Self {
            clock,
            records,
            modems: Modems::connect(node, clock, radio, input_sender.clone())
                .with_context(|| format!("cannot open the radio socket {}", radio.listen))?,
            event_log: JsonLog::open(&files.log_directory.join(EVENT_LOG_NAME))?,
            input_sender,
            inputs,
            _lock: lock,
        };
        Ok((host, stored))
    }

    pub fn create_input_sender(&self) -> Sender<Input> {
        self.input_sender.clone()
    }

    /// Waits until `deadline` or the first input, and returns everything that is queued.
    pub fn wait_for_inputs(&self, deadline: Option<MissionTime>) -> Vec<Input> {
        let timeout = deadline.map_or(MAX_WAIT, |deadline| {
            // A clock before the mission's start reads zero, so `deadline` then counts from now.
            let delay_from_zero = self.clock.convert_to_wall_duration(Duration::from_millis(deadline.0));
            self.clock.get_wall_delay(deadline).min(delay_from_zero.clamp(MIN_WAIT_BEFORE_MISSION, MAX_WAIT))
        });
        let timeout =
            self.modems.get_delay().map_or(timeout, |delay| timeout.min(self.clock.convert_to_wall_duration(delay)));
        let first_input = self.inputs.recv_timeout(timeout).ok();
        let mut inputs = Vec::from_iter(first_input.into_iter().chain(self.inputs.try_iter().take(INPUT_QUEUE_LENGTH)));
        inputs.extend(self.modems.poll_frame_radios().map(Input::from));
        inputs
    }

    /// Makes the critical `writes` durable, and queues the others. While the disk is full the node waits here
    /// and signs nothing. Any other failure is returned, and the process must end.
    pub fn commit_writes(&mut self, writes: Vec<Write>) -> anyhow::Result<()> {
        self.records.queue_writes(writes);
        let mut has_warned = false;
        while let Err(error) = self.records.flush_critical_records() {
            ensure!(error.is_retryable(), error);
            if !std::mem::replace(&mut has_warned, true) {
                tracing::error!(%error, "the node is suspended until space is freed");
            }
            std::thread::sleep(FULL_DISK_RETRY_DELAY);
        }
        Ok(())
    }

    /// Calls [`Self::commit_writes`], then sends `transmits`, logs `events` and flushes the other records.
    pub fn commit_effects(
        &mut self,
        writes: Vec<Write>,
        transmits: Vec<Transmit>,
        events: &[NodeEvent],
    ) -> anyhow::Result<()> {
        self.commit_writes(writes)?;
        transmits.into_iter().for_each(|transmit| self.modems.send_datagram(transmit));
        for event in events {
            if let Err(error) = self.event_log.append_line(event) {
                tracing::warn!(%error, "cannot append to {EVENT_LOG_NAME}");
            }
        }
        Ok(self.records.flush_other_records()?)
    }

    /// Returns whether every write so far is durable.
    pub fn is_flushed(&self) -> bool {
        self.records.is_flushed()
    }
}

/// Passes a modem packet to `node`.
pub fn dispatch_packet(node: &mut impl RadioNode, now: MissionTime, packet: FromModem) {
    match packet {
        FromModem::Status { carriers } => node.handle_carriers(&carriers),
        FromModem::Datagram { peer, datagram } => node.handle_datagram(now, peer, &datagram),
    }
}
