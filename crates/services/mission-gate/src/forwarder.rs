//! Passes telemetry on to the mission control system, whether or not the ledger is available.

use crate::channel::{PacketSender, create_channel};
use crate::connector::Connector;
use crate::consumer::Consumer;
use crate::failures::FailureCounter;
use crate::udp_output::UdpOutput;
use crate::{Endpoint, GateEvent};
use bytes::Bytes;
use std::cell::{Cell, RefCell};
use std::net::IpAddr;
use tokio_util::sync::CancellationToken;

pub(crate) struct Forwarder {
    output: Output,
    undelivered_count: Cell<u64>,
    closing: CancellationToken,
}

enum Output {
    Udp { socket: UdpOutput, failures: RefCell<FailureCounter> },
    Tcp { connector: Connector, consumers: RefCell<Vec<PacketSender<Bytes>>> },
}

impl Forwarder {
    pub async fn bind_output(endpoint: Endpoint, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let create_tcp_output = |connector| Output::Tcp { connector, consumers: RefCell::default() };
        let output = match endpoint {
            Endpoint::Udp(target) => Output::Udp { socket: UdpOutput::new(target), failures: RefCell::default() },
            Endpoint::TcpServer(address) => create_tcp_output(Connector::bind_server(address, allowed_hosts).await?),
            Endpoint::TcpClient(address) => create_tcp_output(Connector::Client(address)),
        };
        Ok(Self { output, undelivered_count: Cell::new(0), closing: CancellationToken::new() })
    }

    pub fn get_endpoint(&self) -> Endpoint {
        match &self.output {
            Output::Udp { socket, .. } => Endpoint::Udp(socket.target),
            Output::Tcp { connector, .. } => connector.get_endpoint(),
        }
    }

    /// Returns how many packets had no consumer, could not be sent, or were not acknowledged by a consumer that is gone.
    pub fn get_undelivered_count(&self) -> u64 {
        if matches!(&self.output, Output::Udp { socket, .. } if socket.take_refusal()) {
            self.count_undelivered_packet();
        }
        self.undelivered_count.get()
    }

    pub async fn forward_packet(&self, packet: Bytes) {
        let is_delivered = match &self.output {
            Output::Udp { socket, failures } => {
                let target = socket.target;
                let result = socket.send_datagram(&packet, || self.count_undelivered_packet()).await;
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
            self.count_undelivered_packet();
        }
    }

    pub fn count_undelivered_packet(&self) {
        self.undelivered_count.update(|count| count + 1);
    }

    /// Declares that no further packet follows.
    pub fn close_output(&self) {
        self.closing.cancel();
    }

    /// Gives each TCP consumer the packets that arrive while it is connected. Returns once the output is closed and
    /// they are all acknowledged.
    pub async fn serve_consumers(&self, log_event: &dyn Fn(&GateEvent)) {
        let Output::Tcp { connector, consumers } = &self.output else { return };
        let serve_consumer = async |stream, _| {
            let (sender, packets) = create_channel();
            let consumer = Consumer::new(stream, packets, &self.undelivered_count)?;
            consumers.borrow_mut().push(sender);
            consumer.write_packets(&self.closing).await
        };
        connector.serve_connections(serve_consumer, &self.closing, log_event).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::CAPACITY_BYTES;
    use crate::connector::PEER_TIMEOUT;
    use rustix::net::sockopt;
    use std::time::Duration;
    use tokio::net::{TcpListener, TcpStream};

    const PACKET_BYTES: usize = 1000;

    /// Forwards `packet_count` packets to a consumer that reads nothing before `consume_packets`, which returns the number
    /// that its host has received. Returns that number, and the forwarder's count of undelivered packets.
    async fn forward_to_stalled_consumer(
        packet_count: usize,
        consume_packets: impl AsyncFnOnce(TcpStream) -> usize,
    ) -> (usize, usize) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let forwarder = Forwarder::bind_output(Endpoint::TcpClient(listener.local_addr().unwrap()), &[]).await.unwrap();
        let Output::Tcp { consumers, .. } = &forwarder.output else { panic!("expected a TCP output") };
        let run_consumer = async {
            let stream = listener.accept().await.unwrap().0;
            while consumers.borrow().is_empty() {
                tokio::task::yield_now().await;
            }
            for _ in 0..packet_count {
                forwarder.forward_packet(Bytes::from_static(&[7; PACKET_BYTES])).await;
            }
            forwarder.close_output();
            consume_packets(stream).await
        };
        let (received_count, ()) = tokio::join!(run_consumer, forwarder.serve_consumers(&|_| {}));
        (received_count, forwarder.get_undelivered_count() as usize)
    }

    #[tokio::test]
    async fn count_datagrams_that_host_of_output_refuses() {
        // A socket that is connected to itself keeps its port, and refuses every other source.
        let consumer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = consumer.local_addr().unwrap();
        consumer.connect(address).unwrap();
        let forwarder = Forwarder::bind_output(Endpoint::Udp(address), &[]).await.unwrap();
        for expected_count in 1..=3 {
            forwarder.forward_packet(Bytes::from_static(b"lost")).await;
            let wait_for_count = async {
                while forwarder.get_undelivered_count() < expected_count {
                    tokio::task::yield_now().await;
                }
            };
            tokio::time::timeout(PEER_TIMEOUT, wait_for_count).await.expect("the refusal is not counted");
        }
        assert_eq!(forwarder.get_undelivered_count(), 3);
    }

    #[tokio::test]
    async fn count_packets_in_socket_buffer_when_consumer_resets_connection() {
        let (received_count, undelivered_count) = forward_to_stalled_consumer(2_000, async |stream| {
            stream.readable().await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
            sockopt::set_socket_linger(&stream, Some(Duration::ZERO)).unwrap();
            rustix::io::ioctl_fionread(&stream).unwrap() as usize / PACKET_BYTES
        })
        .await;
        assert!(
            received_count < 2_000 && received_count + undelivered_count >= 2_000,
            "{received_count} {undelivered_count}"
        );
    }

    #[tokio::test]
    async fn keep_consumer_that_pauses_for_longer_than_peer_timeout() {
        let counts = forward_to_stalled_consumer(2_000, async |mut stream| {
            tokio::time::sleep(PEER_TIMEOUT + Duration::from_secs(3)).await;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap() as usize / PACKET_BYTES
        });
        assert_eq!(counts.await, (2_000, 0));
    }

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
