//! A node's radios that exchange bare CCSDS transfer frames, one per UDP packet.

use orbital_config::{FrameConfig, MissionClock};
use orbital_frames::{FrameLink, LOCK_TIMEOUT_MS};
use orbital_link::compute_stall_ms;
use orbital_link::modem::{Carrier, FromModem};
use orbital_protocol::{MissionTime, NodeId};
use std::net::{SocketAddr, UdpSocket};

pub(super) struct FrameRadios {
    clock: MissionClock,
    radios: Vec<FrameRadio>,
}

struct FrameRadio {
    address: SocketAddr,
    link: FrameLink,
    /// Since the last valid frame.
    rejected_count: u64,
}

impl FrameRadios {
    /// `addresses` are those of `config`, as the node's socket sees them.
    pub fn new(
        node: NodeId,
        clock: MissionClock,
        config: &FrameConfig,
        addresses: Vec<SocketAddr>,
    ) -> Result<Self, String> {
        let timeout_ms = compute_stall_ms(clock.get_speed()).max(LOCK_TIMEOUT_MS);
        let create_radio = |address| {
            let link = FrameLink::new(node, config.parameters.clone(), timeout_ms)?;
            Ok(FrameRadio { address, link, rejected_count: 0 })
        };
        Ok(Self { clock, radios: addresses.into_iter().map(create_radio).collect::<Result<_, String>>()? })
    }

    /// Returns `None` if `sender` is no radio, or if the frame brings neither a datagram nor a carrier.
    pub fn handle_frame(&mut self, sender: SocketAddr, frame: &[u8]) -> Option<Vec<FromModem>> {
        let now = self.clock.get_time();
        let radio = self.find_radio(sender)?;
        let carrier_count = radio.link.list_carriers().count();
        let datagrams = match radio.link.handle_frame(now, frame) {
            Ok(datagrams) => datagrams,
            Err(error) => {
                // Noise corrupts single frames. A wrong parameter rejects all.
                radio.rejected_count += 1;
                if radio.rejected_count >= 4 && radio.rejected_count.is_power_of_two() {
                    tracing::warn!(%sender, "dropped {} transfer frames in a row: {error}", radio.rejected_count);
                }
                return None;
            }
        };
        radio.rejected_count = 0;
        (!datagrams.is_empty() || radio.link.list_carriers().count() != carrier_count)
            .then(|| datagrams.into_iter().map(|(peer, datagram)| FromModem::Datagram { peer, datagram }).collect())
    }

    pub fn send_datagram(&mut self, socket: &UdpSocket, radio_index: usize, peer: NodeId, datagram: &[u8]) {
        self.radios[radio_index].link.send_datagram(self.clock.get_time(), peer, datagram);
        self.send_due_frames(socket);
    }

    /// A failure is a lost frame, which the pass protocol repairs.
    pub fn send_due_frames(&mut self, socket: &UdpSocket) {
        for FrameRadio { address, link, .. } in &mut self.radios {
            for frame in link.poll_frames(self.clock.get_time()) {
                if let Err(error) = socket.send_to(&frame, *address) {
                    tracing::debug!(%address, %error, "cannot send a transfer frame");
                }
            }
        }
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.radios.iter().filter_map(|radio| radio.link.get_deadline()).min()
    }

    /// Returns each carrier with the index of its radio.
    pub fn list_carriers(&self) -> impl Iterator<Item = (usize, Carrier)> {
        self.radios.iter().enumerate().flat_map(|(index, radio)| {
            radio.link.list_carriers().map(move |(peer, bytes_per_s)| (index, Carrier { peer, bytes_per_s }))
        })
    }

    /// A front end may send from another port than it listens on, which is unambiguous if its host has only one radio.
    fn find_radio(&mut self, sender: SocketAddr) -> Option<&mut FrameRadio> {
        let host_radio_count = self.radios.iter().filter(|radio| radio.address.ip() == sender.ip()).count();
        let is_sender =
            |address: SocketAddr| address == sender || (host_radio_count == 1 && address.ip() == sender.ip());
        self.radios.iter_mut().find(|radio| is_sender(radio.address))
    }
}
