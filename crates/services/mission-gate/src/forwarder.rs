//! Passes telemetry on to the mission control system, whether or not the ledger is available.

use crate::input::{Connector, FailureCounter};
use crate::{Endpoint, GateEvent};
use anyhow::Context;
use bytes::Bytes;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::broadcast::{self, error::RecvError};

/// A TCP consumer that falls this many packets behind is disconnected.
const QUEUE_LENGTH: usize = 4096;

pub(crate) enum Forwarder {
    Udp { socket: UdpSocket, target: SocketAddr, failures: std::sync::Mutex<FailureCounter> },
    Tcp { connector: Connector, packets: broadcast::Sender<Bytes> },
}

impl Forwarder {
    pub async fn bind_output(endpoint: Endpoint, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let connector = match endpoint {
            Endpoint::Udp(target) => {
                let host: IpAddr =
                    if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                let socket =
                    UdpSocket::bind((host, 0)).await.with_context(|| format!("cannot open a socket for {target}"))?;
                return Ok(Self::Udp { socket, target, failures: Default::default() });
            }
            Endpoint::TcpServer(address) => Connector::bind_server(address, allowed_hosts).await?,
            Endpoint::TcpClient(address) => Connector::Client(address),
        };
        Ok(Self::Tcp { connector, packets: broadcast::Sender::new(QUEUE_LENGTH) })
    }

    pub fn get_endpoint(&self) -> io::Result<Endpoint> {
        match self {
            Self::Udp { target, .. } => Ok(Endpoint::Udp(*target)),
            Self::Tcp { connector, .. } => connector.get_endpoint(),
        }
    }

    pub async fn forward_packet(&self, packet: Bytes) {
        match self {
            Self::Udp { socket, target, failures } => {
                if let (Err(error), Ok(mut failures)) = (socket.send_to(&packet, target).await, failures.lock()) {
                    failures.report_failure(format_args!("cannot forward a packet to {target}: {error}"));
                }
            }
            Self::Tcp { packets, .. } => {
                let _has_no_consumer = packets.send(packet);
                // An input that has many packets buffered would otherwise overrun a consumer that keeps up.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Serves TCP consumers forever. Each gets the packets that arrive while it is connected.
    pub async fn serve_consumers(&self, log_event: &dyn Fn(&GateEvent)) {
        if let Self::Tcp { connector, packets } = self {
            connector.serve_connections(|stream, _| write_packets(stream, packets.subscribe()), log_event).await;
        }
    }
}

async fn write_packets(mut stream: TcpStream, mut packets: broadcast::Receiver<Bytes>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut ignored_input = [0; 256];
    loop {
        tokio::select! {
            packet = packets.recv() => match packet {
                Ok(packet) => stream.write_all(&packet).await?,
                Err(RecvError::Lagged(_)) => return Err(io::Error::other(format!("the consumer is {QUEUE_LENGTH} packets behind"))),
                Err(RecvError::Closed) => return Ok(()),
            },
            size = stream.read(&mut ignored_input) => if size? == 0 {
                return Ok(());
            },
        }
    }
}
