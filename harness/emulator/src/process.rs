//! The emulator process: one UDP socket that is the modem of every node.

use crate::frame_radios::{FrameRadios, is_ground_link};
use crate::{Channel, ChannelEvent, PassRecord, Stations};
use anyhow::Context;
use orbital_config::{
    ClockConfig, ConfigFile, EmulatorConfig, FrameConfig, MissionClock, RadioAddress, read_contact_plan,
};
use orbital_contact_plan::ContactPlan;
use orbital_link::modem::{FromModem, MAX_PACKET_SIZE, ModemPacket, ToModem};
use orbital_protocol::{MissionTime, NodeId};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

const PASS_FILE_NAME: &str = "passes.csv";
/// Every node's status is repeated at this wall-clock interval, which repairs a lost packet.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// Packets read between two checks of the clock.
const MAX_BATCH_SIZE: usize = 256;
const SOCKET_BUFFER_SIZE: usize = 4 << 20;

pub struct Emulator {
    channel: Channel,
    plan_path: PathBuf,
    plan_version: Option<(SystemTime, u64)>,
    /// The content of the file at `plan_path`.
    plan: ContactPlan,
    stations: Option<Arc<Mutex<Stations>>>,
    /// The number of the stations' updates that the channel has.
    applied_update_count: usize,
    clock: MissionClock,
    /// The greatest time read from the clock.
    now: MissionTime,
    socket: UdpSocket,
    /// With these, `socket` serves only the crosslinks.
    frame_radios: Option<(UdpSocket, FrameRadios)>,
    addresses: HashMap<NodeId, SocketAddr>,
    nodes: HashMap<SocketAddr, NodeId>,
    pass_writer: csv::Writer<File>,
    next_status_time: Instant,
}

impl Emulator {
    /// Binds the socket and creates `passes.csv` in the data directory, which gets a row whenever a pass ends.
    pub fn open(config: &EmulatorConfig) -> anyhow::Result<Self> {
        let socket = bind_socket(config.listen)?;
        let open_frame_radios = |frames: &FrameConfig| {
            frames.parameters.validate_fields().map_err(anyhow::Error::msg)?;
            let [address] = frames.radios[..] else { anyhow::bail!("frames.radios must have one address") };
            Ok((bind_socket(address)?, FrameRadios::new(frames.parameters.clone())))
        };
        let pass_path = config.data_directory.join(PASS_FILE_NAME);
        let pass_file = (fs::create_dir_all(&config.data_directory).and_then(|()| File::create(&pass_path)))
            .with_context(|| format!("cannot create {}", pass_path.display()))?;
        let plan = read_contact_plan(&config.plan)?;
        let stations = config.stations.as_ref().map(|stations| Stations::open(stations, &config.data_directory));
        let mut emulator = Self {
            plan_path: config.plan.clone(),
            plan_version: read_file_version(&config.plan),
            channel: Channel::new(&plan, config.link, config.seed),
            plan,
            stations: stations.transpose()?.map(|stations| Arc::new(Mutex::new(stations))),
            applied_update_count: 0,
            clock: MissionClock::new(ClockConfig::read_file(&config.clock)?, 0),
            now: MissionTime(0),
            socket,
            frame_radios: config.frames.as_ref().map(open_frame_radios).transpose()?,
            addresses: HashMap::new(),
            nodes: HashMap::new(),
            pass_writer: csv::Writer::from_writer(pass_file),
            next_status_time: Instant::now(),
        };
        emulator.set_radios(&config.radios);
        Ok(emulator)
    }

    pub fn set_radios(&mut self, radios: &[RadioAddress]) {
        self.addresses = radios.iter().map(|radio| (radio.node, radio.address)).collect();
        self.nodes = radios.iter().map(|radio| (radio.address, radio.node)).collect();
    }

    pub fn get_stations(&self) -> Option<&Arc<Mutex<Stations>>> {
        self.stations.as_ref()
    }

    pub fn get_clock(&self) -> MissionClock {
        self.clock
    }

    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Waits at most 250 ms for a packet or a deadline, and handles everything that is due.
    pub fn run_iteration(&mut self) -> anyhow::Result<()> {
        self.wait_for_input()?;
        self.now = self.now.max(self.clock.get_time());
        self.receive_packets()?;
        self.receive_frames()?;
        while let Some(event) = self.channel.poll_event(self.now) {
            match event {
                ChannelEvent::Carrier { node, peer, bytes_per_s } => {
                    if let Some((_, radios)) = &mut self.frame_radios {
                        radios.handle_carrier(self.now, node, peer, bytes_per_s.is_some());
                    }
                    self.send_status(node);
                }
                ChannelEvent::Datagram { sender, receiver, datagram } if self.has_frames(sender, receiver) => {
                    self.send_frame(receiver, &datagram);
                }
                ChannelEvent::Datagram { sender, receiver, datagram } => {
                    self.send_packet(receiver, &FromModem::Datagram { peer: sender, datagram });
                }
                ChannelEvent::PassEnded(record) => {
                    self.pass_writer.serialize(record)?;
                    self.pass_writer.flush().with_context(|| format!("cannot write {PASS_FILE_NAME}"))?;
                }
            }
        }
        let idle_frames = self.frame_radios.as_mut().map(|(_, radios)| radios.poll_idle_frames(self.now));
        idle_frames.into_iter().flatten().for_each(|(center, frame)| self.send_frame(center, &frame));
        if self.next_status_time <= Instant::now() {
            self.next_status_time = Instant::now() + STATUS_INTERVAL;
            self.addresses.keys().for_each(|&node| self.send_status(node));
            self.reload_changed_plan();
        }
        Ok(())
    }

    /// Follows edits of the plan file, and the stations' bookings.
    fn reload_changed_plan(&mut self) {
        let version = read_file_version(&self.plan_path);
        let stations = self.stations.as_ref().map(|stations| stations.lock());
        let update_count = stations.as_ref().map_or(0, |stations| stations.get_update_count());
        if version != self.plan_version {
            self.plan_version = version;
            match read_contact_plan(&self.plan_path) {
                Ok(plan) => self.plan = plan,
                Err(error) => tracing::warn!(%error, "keeping the previous plan"),
            }
        } else if update_count == self.applied_update_count {
            return;
        }
        self.applied_update_count = update_count;
        let booked_plan = stations.map(|stations| stations.apply_bookings(&self.plan));
        self.channel.replace_plan(self.now, booked_plan.as_ref().unwrap_or(&self.plan));
    }

    /// Uses `poll` because a socket's read timeout is rounded up to a scheduler tick, which is seconds of mission time.
    fn wait_for_input(&self) -> anyhow::Result<()> {
        let idle_frame_time = self.frame_radios.as_ref().and_then(|(_, radios)| radios.get_deadline());
        let deadline = self.channel.get_deadline().into_iter().chain(idle_frame_time).min();
        let channel_delay = deadline.map(|deadline| self.clock.get_wall_delay(deadline));
        let status_delay = self.next_status_time.saturating_duration_since(Instant::now());
        let timeout = Timespec::try_from(channel_delay.map_or(status_delay, |delay| delay.min(status_delay)))?;
        let sockets = [&self.socket].into_iter().chain(self.frame_radios.iter().map(|(socket, _)| socket));
        let mut descriptors = Vec::from_iter(sockets.map(|socket| PollFd::new(socket, PollFlags::IN)));
        match rustix::event::poll(&mut descriptors, Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error).context("cannot poll the emulator's socket"),
        }
    }

    fn receive_packets(&mut self) -> anyhow::Result<()> {
        let mut buffer = [0; MAX_PACKET_SIZE];
        for _ in 0..MAX_BATCH_SIZE {
            let Some((size, address)) = receive_packet(&self.socket, &mut buffer)? else { break };
            match (self.nodes.get(&address), ToModem::decode_packet(&buffer[..size])) {
                (Some(&node), Ok(ToModem::RequestStatus)) => self.send_status(node),
                (Some(&node), Ok(ToModem::Datagram { peer, datagram })) => {
                    if !self.has_frames(node, peer) {
                        self.channel.send_datagram(self.now, node, peer, datagram);
                    }
                }
                (Some(_), Err(error)) => tracing::debug!(%address, %error, "dropped a packet"),
                (None, _) => tracing::debug!(%address, "dropped a packet from an address that is not in `radios`"),
            }
        }
        Ok(())
    }

    fn receive_frames(&mut self) -> anyhow::Result<()> {
        let Some((socket, radios)) = &self.frame_radios else { return Ok(()) };
        let mut buffer = [0; MAX_PACKET_SIZE];
        for _ in 0..MAX_BATCH_SIZE {
            let Some((size, address)) = receive_packet(socket, &mut buffer)? else { break };
            if let Some(&node) = self.nodes.get(&address) {
                radios.send_frame(&mut self.channel, self.now, node, &buffer[..size]);
            }
        }
        Ok(())
    }

    fn has_frames(&self, node: NodeId, peer: NodeId) -> bool {
        self.frame_radios.is_some() && is_ground_link(node, peer)
    }

    fn send_status(&self, node: NodeId) {
        let mut carriers = self.channel.get_carriers(node);
        carriers.retain(|carrier| !self.has_frames(node, carrier.peer));
        self.send_packet(node, &FromModem::Status { carriers });
    }

    fn send_frame(&self, node: NodeId, frame: &[u8]) {
        self.frame_radios.iter().for_each(|(socket, _)| self.send_bytes(socket, node, frame));
    }

    fn send_packet(&self, node: NodeId, packet: &FromModem) {
        self.send_bytes(&self.socket, node, &packet.encode_packet());
    }

    /// A failure to send is packet loss, which nodes tolerate.
    fn send_bytes(&self, socket: &UdpSocket, node: NodeId, bytes: &[u8]) {
        if let Some(address) = self.addresses.get(&node)
            && let Err(error) = socket.send_to(bytes, address)
        {
            tracing::debug!(%address, %error, "cannot send a packet");
        }
    }
}

fn bind_socket(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_SIZE)?;
    Ok(socket)
}

/// Returns `None` if no packet is queued.
fn receive_packet(socket: &UdpSocket, buffer: &mut [u8]) -> anyhow::Result<Option<(usize, SocketAddr)>> {
    match socket.recv_from(buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some).context("cannot receive from the emulator's socket"),
    }
}

/// Returns the modification time and the size.
fn read_file_version(path: &Path) -> Option<(SystemTime, u64)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.modified().ok()?, metadata.len()))
}

/// Reads the passes that the emulator with this data directory has completed.
pub fn read_pass_records(data_directory: &Path) -> anyhow::Result<Vec<PassRecord>> {
    let path = data_directory.join(PASS_FILE_NAME);
    (csv::Reader::from_path(&path).and_then(|reader| reader.into_deserialize().collect()))
        .with_context(|| format!("cannot read {}", path.display()))
}
