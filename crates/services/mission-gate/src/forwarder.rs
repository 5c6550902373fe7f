//! Passes telemetry on to the mission control system, whether or not the ledger is available.

use crate::channel::{CAPACITY_BYTES, PacketReceiver, PacketSender, create_channel};
use crate::connector::Connector;
use crate::failures::FailureCounter;
use crate::{Endpoint, GateEvent};
use anyhow::Context;
use bytes::Bytes;
use std::cell::{Cell, RefCell};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio_util::sync::CancellationToken;

/// Queued packets are joined into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub(crate) struct Forwarder {
    output: Output,
    undelivered_count: Cell<u64>,
    closing: CancellationToken,
}

enum Output {
    Udp { socket: UdpSocket, target: SocketAddr, failures: RefCell<FailureCounter> },
    Tcp { connector: Connector, consumers: RefCell<Vec<PacketSender<Bytes>>> },
}

/// The packets for one TCP consumer. Dropping it counts those that were not written.
struct ConsumerQueue<'a> {
    packets: PacketReceiver<Bytes>,
    /// The packets of the write in progress.
    unwritten_count: usize,
    undelivered_count: &'a Cell<u64>,
}

impl Forwarder {
    pub async fn bind_output(endpoint: Endpoint, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let create_tcp_output = |connector| Output::Tcp { connector, consumers: RefCell::default() };
        let output = match endpoint {
            Endpoint::Udp(target) => {
                let host: IpAddr =
                    if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
                let socket =
                    UdpSocket::bind((host, 0)).await.with_context(|| format!("cannot open a socket for {target}"))?;
                Output::Udp { socket, target, failures: RefCell::default() }
            }
            Endpoint::TcpServer(address) => create_tcp_output(Connector::bind_server(address, allowed_hosts).await?),
            Endpoint::TcpClient(address) => create_tcp_output(Connector::Client(address)),
        };
        Ok(Self { output, undelivered_count: Cell::new(0), closing: CancellationToken::new() })
    }

    pub fn get_endpoint(&self) -> Endpoint {
        match &self.output {
            Output::Udp { target, .. } => Endpoint::Udp(*target),
            Output::Tcp { connector, .. } => connector.get_endpoint(),
        }
    }

    /// Returns how many packets had no consumer, could not be sent, or were queued for a consumer that disconnected.
    pub fn get_undelivered_count(&self) -> u64 {
        self.undelivered_count.get()
    }

    pub async fn forward_packet(&self, packet: Bytes) {
        let is_delivered = match &self.output {
            Output::Udp { socket, target, failures } => {
                let result = socket.send_to(&packet, target).await;
                if let Err(error) = &result {
                    failures.borrow_mut().report_failure(format_args!("cannot forward a packet to {target}: {error}"));
                }
                result.is_ok()
            }
            Output::Tcp { consumers, .. } => {
                let mut consumers = consumers.borrow_mut();
                consumers.retain(|consumer| consumer.try_send_message(packet.len(), packet.clone()));
                !consumers.is_empty()
            }
        };
        if !is_delivered {
            self.undelivered_count.update(|count| count + 1);
        }
    }

    /// Declares that no further packet follows.
    pub fn close_output(&self) {
        self.closing.cancel();
    }

    /// Gives each TCP consumer the packets that arrive while it is connected. Returns once the output is closed and
    /// they are all written.
    pub async fn serve_consumers(&self, log_event: &dyn Fn(&GateEvent)) {
        let Output::Tcp { connector, consumers } = &self.output else { return };
        let serve_consumer = async |stream, _| {
            let (sender, packets) = create_channel();
            consumers.borrow_mut().push(sender);
            let queue = ConsumerQueue { packets, unwritten_count: 0, undelivered_count: &self.undelivered_count };
            queue.write_packets(stream, &self.closing).await
        };
        connector.serve_connections(serve_consumer, &self.closing, log_event).await;
    }
}

impl ConsumerQueue<'_> {
    async fn write_packets(mut self, mut stream: TcpStream, closing: &CancellationToken) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut ignored_input = [0; 256];
        loop {
            tokio::select! {
                biased;
                size = stream.read(&mut ignored_input) => if size? == 0 {
                    return Ok(());
                },
                packet = self.packets.receive_message() => match packet {
                    Some(packet) => self.write_batch(&mut stream, packet).await?,
                    None => return Err(io::Error::other(format!("the consumer was {CAPACITY_BYTES} bytes behind"))),
                },
                () = closing.cancelled() => match self.packets.try_receive_message() {
                    Some(packet) => self.write_batch(&mut stream, packet).await?,
                    None => return Ok(()),
                },
            }
        }
    }

    async fn write_batch(&mut self, stream: &mut TcpStream, first_packet: Bytes) -> io::Result<()> {
        let mut bytes = first_packet.to_vec();
        self.unwritten_count = 1;
        while bytes.len() < WRITE_BYTES
            && let Some(packet) = self.packets.try_receive_message()
        {
            bytes.extend_from_slice(&packet);
            self.unwritten_count += 1;
        }
        stream.write_all(&bytes).await?;
        self.unwritten_count = 0;
        Ok(())
    }
}

impl Drop for ConsumerQueue<'_> {
    fn drop(&mut self) {
        self.undelivered_count.update(|count| count + (self.unwritten_count + self.packets.count_messages()) as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn write_or_count_every_packet_for_consumer_that_falls_behind() {
        static PACKET: [u8; 60_000] = [7; 60_000];
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let forwarder = Forwarder::bind_output(Endpoint::TcpClient(listener.local_addr().unwrap()), &[]).await.unwrap();
        let Output::Tcp { consumers, .. } = &forwarder.output else { panic!("expected a TCP output") };
        let packet_count = 2 * CAPACITY_BYTES / PACKET.len();
        let consume_late = async {
            let mut stream = listener.accept().await.unwrap().0;
            while consumers.borrow().is_empty() {
                tokio::task::yield_now().await;
            }
            for _ in 0..packet_count {
                forwarder.forward_packet(Bytes::from_static(&PACKET)).await;
            }
            let byte_count = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap();
            forwarder.close_output();
            byte_count as usize
        };
        let event_count = Cell::new(0);
        let count_event = |_: &GateEvent| event_count.update(|count| count + 1);
        let (byte_count, ()) = tokio::join!(consume_late, forwarder.serve_consumers(&count_event));
        assert!(byte_count > CAPACITY_BYTES * 9 / 10);
        assert_eq!(byte_count, (packet_count - forwarder.get_undelivered_count() as usize) * PACKET.len());
        assert_eq!(event_count.get(), 1);
    }
}
