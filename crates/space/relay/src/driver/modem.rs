//! The UDP socket to a node's modems. A gateway can have one for each antenna.

use crate::Transmit;
use crossbeam_channel::Sender;
use orbital_config::RadioConfig;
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
    /// By peer: the rate and the index of the modem with the fastest carrier.
    routes: BTreeMap<NodeId, (u32, usize)>,
}

impl Modems {
    /// Starts a thread that forwards the modems' packets to `inputs`, and drops those from any other address.
    pub fn connect<Input: From<FromModem> + Send + 'static>(
        config: &RadioConfig,
        inputs: Sender<Input>,
    ) -> io::Result<Self> {
        let socket = UdpSocket::bind(config.listen)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let addresses = config.list_modems().map(|address| resolve_address(config.listen, address));
        let addresses = addresses.collect::<io::Result<_>>()?;
        let shared = Arc::new(SharedState { socket, addresses, carriers: Mutex::default() });
        let weak_state = Arc::downgrade(&shared);
        std::thread::Builder::new().name("modem".into()).spawn(move || {
            let mut buffer = vec![0; MAX_PACKET_SIZE];
            while let Some(shared) = weak_state.upgrade() {
                if let Some(packet) = shared.receive_packet(&mut buffer) {
                    drop(inputs.send(packet.into()));
                }
            }
        })?;
        shared.addresses.iter().for_each(|address| shared.send_packet(*address, &ToModem::RequestStatus));
        Ok(Self { shared })
    }

    pub fn send_datagram(&self, Transmit { peer, datagram }: Transmit) {
        // Any modem drops a datagram for a peer without a carrier.
        let index = self.shared.lock_carriers().routes.get(&peer).map_or(0, |(_, index)| *index);
        self.shared.send_packet(self.shared.addresses[index], &ToModem::Datagram { peer, datagram });
    }
}

impl SharedState {
    fn lock_carriers(&self) -> MutexGuard<'_, CarrierTable> {
        self.carriers.lock().expect("no thread panics while it holds the carriers")
    }

    fn receive_packet(&self, buffer: &mut [u8]) -> Option<FromModem> {
        let (size, sender) = match self.socket.recv_from(buffer) {
            Ok(received) => received,
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => return None,
            Err(_) => {
                std::thread::sleep(ERROR_RETRY_DELAY);
                return None;
            }
        };
        let index = self.addresses.iter().position(|address| *address == sender)?;
        match FromModem::decode_packet(&buffer[..size]) {
            Ok(FromModem::Status { carriers }) => {
                Some(FromModem::Status { carriers: self.lock_carriers().merge_status(Instant::now(), index, carriers) })
            }
            result => result.inspect_err(|error| tracing::warn!(%sender, %error, "dropped a modem packet")).ok(),
        }
    }

    /// A failure is a lost frame, which the pass protocol repairs.
    fn send_packet(&self, address: SocketAddr, packet: &ToModem) {
        if let Err(error) = self.socket.send_to(&packet.encode_packet(), address) {
            tracing::debug!(%address, %error, "cannot send to the modem");
        }
    }
}

impl CarrierTable {
    /// Returns the carriers of all modems.
    fn merge_status(&mut self, now: Instant, modem_index: usize, carriers: Vec<Carrier>) -> Vec<Carrier> {
        self.statuses.insert(modem_index, (carriers, now));
        self.statuses.retain(|_, (_, received_at)| now - *received_at < STATUS_TIMEOUT);
        self.routes.clear();
        for (&index, (carriers, _)) in &self.statuses {
            for &Carrier { peer, bytes_per_s } in carriers {
                let route = self.routes.entry(peer).or_insert((bytes_per_s, index));
                *route = (bytes_per_s, index).max(*route);
            }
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

    fn create_carrier(peer: u16) -> Carrier {
        Carrier { peer: NodeId(peer), bytes_per_s: 2000 }
    }

    #[test]
    fn send_each_datagram_through_the_modem_with_its_carrier() {
        let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [first, second, _] = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let config = RadioConfig { listen: ([127, 0, 0, 1], 0).into(), modem: first, additional_modems: vec![second] };
        let (input_sender, inputs) = crossbeam_channel::unbounded::<FromModem>();
        let modems = Modems::connect(&config, input_sender).unwrap();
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
        assert_eq!(table.routes[&NodeId(7)], (2000, 0));
    }
}
