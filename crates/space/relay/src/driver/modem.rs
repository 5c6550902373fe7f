//! The UDP socket to a node's modems. A gateway can have one for each antenna.

use super::frame_radios::FrameRadios;
use crate::Transmit;
use crossbeam_channel::Sender;
use orbital_config::{FrameConfig, MissionClock, RadioConfig};
use orbital_link::modem::{Carrier, FromModem, MAX_PACKET_SIZE, ModemPacket, ToModem};
use orbital_protocol::NodeId;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How often the reader checks whether the [`Modems`] were dropped.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const ERROR_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A modem repeats its status every 250 ms. Its carriers count as down once it has been silent for this long, and another has not.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// To the node, they are one modem with the carriers of all.
pub struct Modems {
    shared: Arc<SharedState>,
}

struct SharedState {
    socket: UdpSocket,
    addresses: Vec<SocketAddr>,
    carriers: Mutex<CarrierTable>,
}

#[derive(Default)]
struct CarrierTable {
    /// By the index of the modem: its last status, and when that arrived.
    statuses: BTreeMap<usize, (Vec<Carrier>, Instant)>,
    frame_radios: Option<FrameRadios>,
    /// By peer: the rate and the route of the fastest carrier.
    routes: BTreeMap<NodeId, (u32, Route)>,
}

/// Each has an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Route {
    Modem(usize),
    FrameRadio(usize),
}

impl Modems {
    /// Starts a thread that forwards the modems' packets to `inputs`, and drops those from any other address.
    pub fn connect<Input: From<FromModem> + Send + 'static>(
        node: NodeId,
        clock: MissionClock,
        config: &RadioConfig,
        inputs: Sender<Input>,
    ) -> io::Result<Self> {
        let resolve_addresses = |addresses: &mut dyn Iterator<Item = SocketAddr>| {
            addresses.map(|address| resolve_address(config.listen, address)).collect::<io::Result<Vec<_>>>()
        };
        let addresses = resolve_addresses(&mut config.list_modems())?;
        if addresses.is_empty() && config.frames.as_ref().is_none_or(|frames| frames.radios.is_empty()) {
            return Err(io::Error::other("[radio] has neither `modem` nor an address in `frames.radios`"));
        }
        let create_frame_radios = |frames: &FrameConfig| {
            let addresses = resolve_addresses(&mut frames.radios.iter().copied())?;
            FrameRadios::new(node, clock, frames, addresses).map_err(io::Error::other)
        };
        let frame_radios = config.frames.as_ref().map(create_frame_radios).transpose()?;
        let socket = UdpSocket::bind(config.listen)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let carriers = Mutex::new(CarrierTable { frame_radios, ..CarrierTable::default() });
        let shared = Arc::new(SharedState { socket, addresses, carriers });
        let weak_state = Arc::downgrade(&shared);
        std::thread::Builder::new().name("modem".into()).spawn(move || {
            let mut buffer = vec![0; MAX_PACKET_SIZE];
            while let Some(shared) = weak_state.upgrade() {
                for packet in shared.receive_packets(&mut buffer).unwrap_or_default() {
                    drop(inputs.send(packet.into()));
                }
            }
        })?;
        shared.addresses.iter().for_each(|address| shared.send_packet(*address, &ToModem::RequestStatus));
        Ok(Self { shared })
    }

    pub fn send_datagram(&self, Transmit { peer, datagram }: Transmit) {
        let mut carriers = self.shared.lock_carriers();
        // Any modem drops a datagram for a peer without a carrier.
        match carriers.routes.get(&peer).map_or(Route::Modem(0), |(_, route)| *route) {
            Route::Modem(index) => {
                if let Some(address) = self.shared.addresses.get(index) {
                    self.shared.send_packet(*address, &ToModem::Datagram { peer, datagram });
                }
            }
            Route::FrameRadio(index) => {
                let radios = carriers.frame_radios.as_mut().expect("a route leads to them");
                radios.send_datagram(&self.shared.socket, index, peer, &datagram);
            }
        }
    }

    /// Sends the transfer frames that are due, and returns the status of all carriers, since no frame ends one.
    pub fn poll_frame_radios(&self) -> Option<FromModem> {
        let mut carriers = self.shared.lock_carriers();
        carriers.frame_radios.as_mut()?.send_due_frames(&self.shared.socket);
        Some(FromModem::Status { carriers: carriers.update_routes(Instant::now()) })
    }

    /// Returns the mission time until the next call of [`Self::poll_frame_radios`] is due.
    pub fn get_delay(&self) -> Option<Duration> {
        self.shared.lock_carriers().frame_radios.as_ref()?.get_delay()
    }
}

impl SharedState {
    fn lock_carriers(&self) -> MutexGuard<'_, CarrierTable> {
        self.carriers.lock().expect("no thread panics while it holds the carriers")
    }

    fn receive_packets(&self, buffer: &mut [u8]) -> Option<Vec<FromModem>> {
        let (size, sender) = match self.socket.recv_from(buffer) {
            Ok(received) => received,
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => return None,
            Err(_) => {
                std::thread::sleep(ERROR_RETRY_DELAY);
                return None;
            }
        };
        let Some(index) = self.addresses.iter().position(|address| *address == sender) else {
            let mut carriers = self.lock_carriers();
            let mut packets = carriers.frame_radios.as_mut()?.handle_frame(sender, &buffer[..size])?;
            packets.insert(0, FromModem::Status { carriers: carriers.update_routes(Instant::now()) });
            return Some(packets);
        };
        let packet = match FromModem::decode_packet(&buffer[..size]) {
            Ok(FromModem::Status { carriers }) => {
                FromModem::Status { carriers: self.lock_carriers().merge_status(Instant::now(), index, carriers) }
            }
            result => result.inspect_err(|error| tracing::warn!(%sender, %error, "dropped a modem packet")).ok()?,
        };
        Some(vec![packet])
    }

    /// A failure is a lost frame, which the pass protocol repairs.
    fn send_packet(&self, address: SocketAddr, packet: &ToModem) {
        if let Err(error) = self.socket.send_to(&packet.encode_packet(), address) {
            tracing::debug!(%address, %error, "cannot send to the modem");
        }
    }
}

impl CarrierTable {
    fn merge_status(&mut self, now: Instant, modem_index: usize, carriers: Vec<Carrier>) -> Vec<Carrier> {
        self.statuses.insert(modem_index, (carriers, now));
        self.update_routes(now)
    }

    /// Returns the carriers of all modems and radios.
    fn update_routes(&mut self, now: Instant) -> Vec<Carrier> {
        self.statuses.retain(|_, (_, received_at)| now - *received_at < STATUS_TIMEOUT);
        let modem_carriers = (self.statuses.iter())
            .flat_map(|(&index, (carriers, _))| carriers.iter().map(move |carrier| (Route::Modem(index), *carrier)));
        let frame_carriers = self.frame_radios.iter().flat_map(FrameRadios::list_carriers);
        let frame_carriers = frame_carriers.map(|(index, carrier)| (Route::FrameRadio(index), carrier));
        self.routes.clear();
        for (route, Carrier { peer, bytes_per_s }) in modem_carriers.chain(frame_carriers) {
            let fastest = self.routes.entry(peer).or_insert((bytes_per_s, route));
            *fastest = (bytes_per_s, route).max(*fastest);
        }
        self.routes.iter().map(|(&peer, &(bytes_per_s, _))| Carrier { peer, bytes_per_s }).collect()
    }
}

/// Returns `modem` as a socket at `listen` sees it in a received packet, which differs for a wildcard or a mapped address.
fn resolve_address(listen: SocketAddr, modem: SocketAddr) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind((listen.ip(), 0))?;
    socket.connect(modem)?;
    socket.peer_addr()
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::MissionTime;

    fn create_clock() -> MissionClock {
        MissionClock::new(orbital_config::ClockConfig::start_after(Duration::ZERO, 1.0), 0)
    }

    fn create_carrier(peer: u16) -> Carrier {
        Carrier { peer: NodeId(peer), bytes_per_s: 2000 }
    }

    #[test]
    fn send_each_datagram_through_the_modem_with_its_carrier() {
        let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [first, second, _] = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let config = RadioConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            modem: Some(first),
            additional_modems: vec![second],
            frames: None,
        };
        let (input_sender, inputs) = crossbeam_channel::unbounded::<FromModem>();
        let modems = Modems::connect(NodeId(1001), create_clock(), &config, input_sender).unwrap();
        let node_address = modems.shared.socket.local_addr().unwrap();
        let send_status = |index: usize, peer| {
            let status = FromModem::Status { carriers: vec![create_carrier(peer)] };
            sockets[index].send_to(&status.encode_packet(), node_address).unwrap();
        };
        // The third socket is no configured modem.
        send_status(2, 9);
        for (index, peer) in [(0, 7), (1, 8)] {
            send_status(index, peer);
            let FromModem::Status { carriers } = inputs.recv().unwrap() else { panic!("expected a status") };
            assert_eq!(carriers.last(), Some(&create_carrier(peer)));
            modems.send_datagram(Transmit { peer: NodeId(peer), datagram: vec![1] });
            for expected in [ToModem::RequestStatus, ToModem::Datagram { peer: NodeId(peer), datagram: vec![1] }] {
                let mut buffer = [0; 64];
                let size = sockets[index].recv(&mut buffer).unwrap();
                assert_eq!(ToModem::decode_packet(&buffer[..size]).unwrap(), expected);
            }
        }
    }

    #[test]
    fn drop_the_carriers_of_a_silent_modem() {
        let mut table = CarrierTable::default();
        let start = Instant::now();
        table.merge_status(start, 1, vec![create_carrier(7), create_carrier(8)]);
        assert_eq!(table.merge_status(start, 0, vec![create_carrier(6)]), [6, 7, 8].map(create_carrier));
        assert_eq!(table.merge_status(start + STATUS_TIMEOUT, 0, vec![create_carrier(7)]), [create_carrier(7)]);
        assert_eq!(table.routes[&NodeId(7)], (2000, Route::Modem(0)));
    }

    #[test]
    fn answer_bare_tm_frames_from_any_port_of_the_radio_with_tc_frames() {
        let [radio, other_port] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let parameters = orbital_frames::FrameParameters::default();
        let frames = FrameConfig { radios: vec![radio.local_addr().unwrap()], parameters: parameters.clone() };
        let mut config = RadioConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            modem: None,
            additional_modems: Vec::new(),
            frames: None,
        };
        let (input_sender, inputs) = crossbeam_channel::unbounded::<FromModem>();
        let connect_modems = |config: &_| Modems::connect(NodeId(1001), create_clock(), config, input_sender.clone());
        assert!(connect_modems(&config).err().unwrap().to_string().contains("neither `modem`"));
        config.frames = Some(frames);
        let modems = connect_modems(&config).unwrap();
        let frame = parameters.create_tm_encoder(7).encode_idle_frame();
        other_port.send_to(&frame, modems.shared.socket.local_addr().unwrap()).unwrap();
        let FromModem::Status { carriers } = inputs.recv().unwrap() else { panic!("expected a status") };
        assert_eq!(carriers, [Carrier { peer: NodeId(7), bytes_per_s: 1954 }]);
        modems.send_datagram(Transmit { peer: NodeId(7), datagram: vec![42] });
        let mut buffer = [0; 64];
        let size = radio.recv(&mut buffer).unwrap();
        let mut satellite = orbital_frames::FrameLink::new(NodeId(7), parameters, 1).unwrap();
        assert_eq!(satellite.handle_frame(MissionTime::ZERO, &buffer[..size]), Ok(vec![(NodeId(1001), vec![42])]));
    }
}
