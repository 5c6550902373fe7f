//! The satellite's process driver.

use crate::counter::{CounterDevice, require_counter};
use crate::next_key::{ConfiguredKeys, NextKey};
use crate::{ExecutionRequest, ExecutionResult, FlightSoftware, SatelliteEffects, SatelliteMachine, SatelliteNode};
use anyhow::{Context, ensure};
use orbital_config::{SatelliteConfig, UptimeClock};
use orbital_link::modem::FromModem;
use orbital_protocol::{CommandAction, CommandId, MissionTime};
use orbital_relay::driver::{Host, dispatch_packet, read_setup};
use orbital_relay::{NodeEvent, NodeSetup, Records};
use orbital_storage::Directory;
use std::time::{Duration, Instant};

/// The write of a command's start may always take this long, which on a test clock exceeds any tolerance.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// An interval without a poll is a pause if it exceeds both of these. An idle node polls once per second of wall time.
/// Time in the flight software counts, because the node reads no cancellation meanwhile.
const MIN_PAUSE_MISSION_TIME: Duration = Duration::from_secs(60);
const MIN_PAUSE_WALL_TIME: Duration = Duration::from_secs(3);

/// Runs a satellite until its disk fails.
pub fn run_satellite(config: &SatelliteConfig, flight_software: impl FlightSoftware) -> anyhow::Result<()> {
    let directory = Directory::open(&config.node.data_directory)?;
    let mut process = SatelliteProcess::open(config, directory, SatelliteNode::new, flight_software)?;
    orbital_config::notify_ready();
    loop {
        process.run_iteration()?;
    }
}

pub struct SatelliteProcess<Node, Software> {
    host: Host<FromModem>,
    uptime: UptimeClock,
    last_poll_uptime_ms: u64,
    node: Node,
    flight_software: Software,
    next_key: NextKey,
    configured_keys: ConfiguredKeys,
    /// Absent if the flight software has its own counter, or no counter is readable.
    counter_device: Option<CounterDevice>,
}

impl<Node: SatelliteMachine, Software: FlightSoftware> SatelliteProcess<Node, Software> {
    /// `directory` is the configured data directory, on the system's disk or on one that injects faults.
    pub fn open(
        config: &SatelliteConfig,
        directory: Directory,
        create_node: impl FnOnce(MissionTime, NodeSetup, Records) -> Node,
        mut flight_software: Software,
    ) -> anyhow::Result<Self> {
        ensure!(config.satellite.is_satellite(), "satellite = {} is not a satellite's number", config.satellite);
        let mut setup = read_setup(config.satellite, &config.node, &config.plan)?;
        let (mut host, records) = Host::open(config.satellite, &config.node, &config.radio, directory)?;
        let next_key = NextKey::open(&config.node)?;
        let configured_keys = ConfiguredKeys(setup.signers.clone());
        next_key.extend_signers(&mut setup.signers);
        let mut counter_device = None;
        let counter = match flight_software.read_counter() {
            Ok(Some(value)) => Ok(value),
            Ok(None) => {
                CounterDevice::open(&require_counter(config)?).map(|device| counter_device.insert(device).get_value())
            }
            Err(error) => Err(error.into()),
        };
        match counter {
            Ok(value) => setup.counter = Some(value),
            Err(error) => {
                tracing::error!("without a monotonic counter, each start holds all earlier commands: {error:#}")
            }
        }
        let uptime = UptimeClock::start(host.clock);
        let mut node = create_node(uptime.get_start_time(), setup, records);
        if !next_key.has_generated_key() && configured_keys.is_first_key_new(|key| node.has_voted_with(key)) {
            node.set_signers(configured_keys.0.clone());
        }
        // Every satellite of a stopped fleet can have one, and the root halts if they all rejoin.
        ensure!(
            !node.has_fast_lock(),
            "{} has a fast lock of release 10e8ad4 above its final head; the data is unchanged, so run release a96668e5 on it until the root has a new final block",
            config.node.data_directory.display()
        );
        // Refusing to start would leave the satellite uncommandable. Without its votes it rejoins, as after a lost disk.
        host.records.open_successors(node.list_unreadable_records())?;
        node.set_past_executions(flight_software.list_past_executions());
        tracing::info!(satellite = %config.satellite, "started");
        Ok(Self {
            host,
            uptime,
            last_poll_uptime_ms: 0,
            node,
            flight_software,
            next_key,
            configured_keys,
            counter_device,
        })
    }

    /// Applies the node's effects, then waits for input or its next deadline. After an error the process must end.
    pub fn run_iteration(&mut self) -> anyhow::Result<()> {
        let poll_instant = Instant::now();
        let poll_uptime_ms = self.uptime.get_uptime_ms();
        let poll_time = self.host.clock.get_time();
        self.node.handle_uptime(poll_uptime_ms);
        if self.has_paused(poll_uptime_ms) {
            self.node.handle_pause(poll_time, None);
        }
        self.last_poll_uptime_ms = poll_uptime_ms;
        let SatelliteEffects { is_counter_increment_due, mut writes, transmits, request, events } =
            self.node.poll_effects(poll_time);
        if is_counter_increment_due {
            self.host.commit_effects(std::mem::take(&mut writes), Vec::new(), &[])?;
            self.increment_counter().context("cannot increment the monotonic counter")?;
        }
        self.host.commit_effects(writes, transmits, &events)?;
        for event in &events {
            if let NodeEvent::Outcome(outcome) = event {
                tracing::info!(command = %outcome.command, kind = ?outcome.kind, "gate decision");
                self.flight_software.observe_outcome(outcome);
            }
        }
        if events.iter().any(|event| matches!(event, NodeEvent::Head { .. })) {
            self.promote_next_key();
        }
        if let Some(request) = request {
            self.dispatch_request(request, poll_time, poll_instant);
        }
        for packet in self.host.wait_for_inputs(self.node.get_deadline()) {
            dispatch_packet(&mut self.node, self.host.clock.get_time(), packet);
        }
        Ok(())
    }

    fn dispatch_request(&mut self, request: ExecutionRequest, poll_time: MissionTime, poll_instant: Instant) {
        let poll_uptime_ms = self.last_poll_uptime_ms;
        let uptime_ms = self.uptime.get_uptime_ms();
        // A full or slow disk can delay the write for hours.
        let mut delay_ms = uptime_ms.saturating_sub(poll_uptime_ms);
        let (command, result) = match request {
            ExecutionRequest::Run(execution) if self.is_late(poll_instant.elapsed(), execution.max_delay_ms) => {
                (execution.command, ExecutionResult::Missed)
            }
            // A cancellation may have arrived meanwhile.
            ExecutionRequest::Run(execution) if self.has_paused(uptime_ms) => {
                self.node.handle_uptime(uptime_ms);
                return self.node.handle_pause(poll_time.add_ms(delay_ms), Some(execution.command));
            }
            ExecutionRequest::Run(execution) if execution.order.action == (CommandAction::GenerateKey {}) => {
                delay_ms = delay_ms.min(execution.max_delay_ms);
                (execution.command, self.generate_key(execution.command))
            }
            ExecutionRequest::Run(mut execution) => {
                // A write within MIN_WRITE_TIMEOUT counts as on time.
                delay_ms = delay_ms.min(execution.max_delay_ms);
                execution.time = execution.time.add_ms(delay_ms);
                execution.max_delay_ms -= delay_ms;
                ExecutionRequest::Run(execution).dispatch_request(&mut self.flight_software)
            }
            request => request.dispatch_request(&mut self.flight_software),
        };
        self.node.handle_uptime(poll_uptime_ms + delay_ms);
        self.node.handle_execution_result(poll_time.add_ms(delay_ms), command, result);
    }

    fn generate_key(&mut self, command: CommandId) -> ExecutionResult {
        if self.configured_keys.is_rotation_open(self.node.get_settled_key(), |key| self.node.has_voted_with(key)) {
            tracing::error!(%command, "cannot generate a key during a rotation by node.next_key; finish that, and restart");
            return ExecutionResult::Failed;
        }
        self.promote_next_key();
        match self.next_key.provide_key() {
            Ok(signers) => {
                self.node.handle_next_key(command, signers);
                ExecutionResult::Succeeded
            }
            Err(error) => {
                tracing::error!(%command, "cannot generate the next key: {error:#}");
                ExecutionResult::Failed
            }
        }
    }

    /// After a failure the node goes on with both files.
    fn promote_next_key(&mut self) {
        if let Err(error) = self.next_key.promote_key(self.node.get_settled_key()) {
            tracing::error!(%error, "cannot replace the key file with the generated key");
        }
    }

    fn has_paused(&self, uptime_ms: u64) -> bool {
        let interval = Duration::from_millis(uptime_ms.saturating_sub(self.last_poll_uptime_ms));
        interval > MIN_PAUSE_MISSION_TIME && self.host.clock.convert_to_wall_duration(interval) > MIN_PAUSE_WALL_TIME
    }

    fn increment_counter(&mut self) -> std::io::Result<()> {
        match &mut self.counter_device {
            Some(device) => device.increment_value(),
            None => self.flight_software.increment_counter(),
        }
    }

    fn is_late(&self, wall_delay: Duration, max_delay_ms: u64) -> bool {
        wall_delay
            > self.host.clock.convert_to_wall_duration(Duration::from_millis(max_delay_ms)).max(MIN_WRITE_TIMEOUT)
    }
}
