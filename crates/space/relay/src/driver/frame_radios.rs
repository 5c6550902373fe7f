//! A node's radios that exchange bare CCSDS transfer frames, one per UDP packet.

use orbital_config::{FrameConfig, MissionClock, UptimeClock};
use orbital_frames::{FrameLink, LOCK_TIMEOUT_MS};
use orbital_link::compute_stall_ms;
use orbital_link::modem::{Carrier, FromModem};
use orbital_protocol::{MissionTime, NodeId};
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

pub(super) struct FrameRadios {
    /// The links measure only intervals, so no fault of the system clock affects them.
    uptime: UptimeClock,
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
        let radios = addresses.into_iter().map(create_radio).collect::<Result<_, String>>()?;
        Ok(Self { uptime: UptimeClock::start(clock), radios })
    }

    /// Returns `None` if `sender` is no radio, or if the frame brings neither a datagram nor a carrier.
    pub fn handle_frame(&mut self, sender: SocketAddr, frame: &[u8]) -> Option<Vec<FromModem>> {
        let now = self.get_uptime();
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
        let now = self.get_uptime();
        self.radios[radio_index].link.send_datagram(now, peer, datagram);
        self.send_due_frames(socket);
    }

    /// A failure is a lost frame, which the pass protocol repairs.
    pub fn send_due_frames(&mut self, socket: &UdpSocket) {
        let now = self.get_uptime();
        for FrameRadio { address, link, .. } in &mut self.radios {
            for frame in link.poll_frames(now) {
                if let Err(error) = socket.send_to(&frame, *address) {
                    tracing::debug!(%address, %error, "cannot send a transfer frame");
                }
            }
        }
    }

    /// Returns the mission time until a frame is due or a carrier ends.
    pub fn get_delay(&self) -> Option<Duration> {
        let deadline = self.radios.iter().filter_map(|radio| radio.link.get_deadline()).min()?;
        Some(Duration::from_millis(deadline.get_ms_since(self.get_uptime())))
    }

    fn get_uptime(&self) -> MissionTime {
        MissionTime(self.uptime.get_uptime_ms())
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
