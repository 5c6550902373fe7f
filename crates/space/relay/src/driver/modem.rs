//! The UDP socket to a node's modem.

use crate::Transmit;
use crossbeam_channel::Sender;
use orbital_config::RadioConfig;
use orbital_link::modem::{FromModem, MAX_PACKET_SIZE, ModemPacket, ToModem};
use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

/// How often the reader checks whether the [`Modem`] was dropped.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const ERROR_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The socket is connected, so it exchanges packets with the modem's address only.
pub struct Modem {
    socket: Arc<UdpSocket>,
}

impl Modem {
    /// Starts a thread that forwards the modem's packets to `inputs`.
    pub fn connect<Input: From<FromModem> + Send + 'static>(
        config: &RadioConfig,
        inputs: Sender<Input>,
    ) -> io::Result<Self> {
        let socket = Arc::new(UdpSocket::bind(config.listen)?);
        socket.connect(config.modem)?;
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let weak_socket = Arc::downgrade(&socket);
        std::thread::Builder::new().name("modem".into()).spawn(move || {
            let mut buffer = vec![0; MAX_PACKET_SIZE];
            while let Some(socket) = weak_socket.upgrade() {
                match socket.recv(&mut buffer).map(|size| FromModem::decode_packet(&buffer[..size])) {
                    Ok(Ok(packet)) => drop(inputs.send(packet.into())),
                    Ok(Err(error)) => tracing::warn!(%error, "dropped a modem packet"),
                    Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => {}
                    // The modem is not running.
                    Err(_) => std::thread::sleep(ERROR_RETRY_DELAY),
                }
            }
        })?;
        let modem = Self { socket };
        modem.send_packet(&ToModem::RequestStatus);
        Ok(modem)
    }

    pub fn send_datagram(&self, Transmit { peer, datagram }: Transmit) {
        self.send_packet(&ToModem::Datagram { peer, datagram });
    }

    /// A failure is a lost frame, which the pass protocol repairs.
    fn send_packet(&self, packet: &ToModem) {
        if let Err(error) = self.socket.send(&packet.encode_packet()) {
            tracing::debug!(%error, "cannot send to the modem");
        }
    }
}
