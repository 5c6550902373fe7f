//! Sockets that yield whole packets.

use crate::Endpoint;
use crate::config::is_host_allowed;
use anyhow::Context;
use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use orbital_ccsds::{Capture, MIN_PADDING_SIZE, Packet, PacketError};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio_util::codec::{Decoder, FramedRead};

const MAX_CONNECTION_COUNT: usize = 64;
const MAX_DATAGRAM_SIZE: usize = 65_536;
const SOCKET_BUFFER_SIZE: usize = 8 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// One unit of input.
pub(crate) enum Arrival {
    Packet(Bytes),
    /// A datagram that is not a sequence of whole packets.
    Malformed(Bytes),
}

/// Either end of TCP connections.
pub(crate) enum Connector {
    Server { listener: TcpListener, allowed_hosts: Vec<IpAddr> },
    Client(SocketAddr),
}

pub(crate) enum Input {
    Udp { socket: UdpSocket, allowed_hosts: Vec<IpAddr> },
    Tcp(Connector),
}

impl Connector {
    pub async fn bind_server(address: SocketAddr, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on TCP {address}"))?;
        Ok(Self::Server { listener, allowed_hosts: allowed_hosts.to_vec() })
    }

    /// Calls `serve_connection` for each connection, forever. A client has one at a time.
    pub async fn serve_connections<F: Future<Output = io::Result<()>>>(
        &self,
        serve_connection: impl Fn(TcpStream, SocketAddr) -> F,
    ) {
        let serve_and_report = async |stream, peer| match serve_connection(stream, peer).await {
            Ok(()) => tracing::info!(%peer, "the connection ended"),
            Err(error) => tracing::warn!(%peer, %error, "closed a connection"),
        };
        let (listener, allowed_hosts) = match self {
            Self::Server { listener, allowed_hosts } => (listener, allowed_hosts),
            &Self::Client(address) => {
                let mut failures = FailureCounter::default();
                loop {
                    match TcpStream::connect(address).await {
                        Ok(stream) => serve_and_report(stream, address).await,
                        Err(error) => failures.report_failure(format_args!("cannot connect to {address}: {error}")),
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        };
        let (mut connections, mut failures) = (FuturesUnordered::new(), FailureCounter::default());
        loop {
            tokio::select! {
                Some(()) = connections.next() => {}
                result = listener.accept() => match result {
                    Ok((_, peer)) if !is_host_allowed(allowed_hosts, peer) => {
                        failures.report_failure(format_args!("refused {peer}, which is not in allowed_hosts"));
                    }
                    Ok((_, peer)) if connections.len() >= MAX_CONNECTION_COUNT => {
                        failures.report_failure(format_args!("refused {peer}: {MAX_CONNECTION_COUNT} connections are open"));
                    }
                    Ok((stream, peer)) => connections.push(serve_and_report(stream, peer)),
                    Err(error) => {
                        failures.report_failure(format_args!("cannot accept a connection: {error}"));
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                }
            }
        }
    }

    pub fn get_endpoint(&self) -> io::Result<Endpoint> {
        match self {
            Self::Server { listener, .. } => listener.local_addr().map(Endpoint::TcpServer),
            Self::Client(address) => Ok(Endpoint::TcpClient(*address)),
        }
    }
}

impl Input {
    pub async fn bind_input(endpoint: Endpoint, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        Ok(match endpoint {
            Endpoint::Udp(address) => {
                let socket =
                    UdpSocket::bind(address).await.with_context(|| format!("cannot listen on UDP {address}"))?;
                rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_SIZE)?;
                Self::Udp { socket, allowed_hosts: allowed_hosts.to_vec() }
            }
            Endpoint::TcpServer(address) => Self::Tcp(Connector::bind_server(address, allowed_hosts).await?),
            Endpoint::TcpClient(address) => Self::Tcp(Connector::Client(address)),
        })
    }

    /// Returns the endpoint with the port that the system assigned.
    pub fn get_endpoint(&self) -> io::Result<Endpoint> {
        match self {
            Self::Udp { socket, .. } => socket.local_addr().map(Endpoint::Udp),
            Self::Tcp(connector) => connector.get_endpoint(),
        }
    }

    /// Calls `handle_arrival` for the input of every allowed host, in order per source, forever.
    pub async fn receive_packets<F: Future<Output = ()>>(&self, handle_arrival: impl Fn(Arrival, SocketAddr) -> F) {
        let (socket, allowed_hosts) = match self {
            Self::Udp { socket, allowed_hosts } => (socket, allowed_hosts),
            Self::Tcp(connector) => {
                let handle_arrival = &handle_arrival;
                let read_packets = |stream, source| async move {
                    let mut packets = FramedRead::new(stream, PacketDecoder);
                    while let Some(packet) = packets.next().await {
                        handle_arrival(Arrival::Packet(packet?), source).await;
                    }
                    Ok(())
                };
                return connector.serve_connections(read_packets).await;
            }
        };
        let (mut buffer, mut failures) = (vec![0; MAX_DATAGRAM_SIZE], FailureCounter::default());
        loop {
            match socket.recv_from(&mut buffer).await {
                Ok((size, source)) if is_host_allowed(allowed_hosts, source) => {
                    for arrival in split_datagram(&Bytes::copy_from_slice(&buffer[..size])) {
                        handle_arrival(arrival, source).await;
                    }
                }
                Ok((_, source)) => {
                    failures.report_failure(format_args!("refused {source}, which is not in allowed_hosts"))
                }
                Err(error) => failures.report_failure(format_args!("cannot receive a datagram: {error}")),
            }
        }
    }
}

fn split_datagram(datagram: &Bytes) -> Vec<Arrival> {
    match Capture::parse(datagram, 0) {
        Ok(capture) if capture.truncated_size == 0 => {
            capture.packets.iter().map(|packet| Arrival::Packet(datagram.slice_ref(packet.get_bytes()))).collect()
        }
        _ => vec![Arrival::Malformed(datagram.clone())],
    }
}

/// Splits a stream by the length field of each primary header. After an invalid header the stream has no known
/// boundary, so that is an error, as is a stream that ends inside a packet.
struct PacketDecoder;

impl Decoder for PacketDecoder {
    type Item = Bytes;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Bytes>> {
        // A run of zeros is measured only once it has ended, so that the result does not depend on segmentation.
        let Some(zero_count) = buffer.iter().position(|&byte| byte != 0) else {
            buffer.truncate(MIN_PADDING_SIZE);
            return Ok(None);
        };
        if zero_count >= MIN_PADDING_SIZE {
            let Some(&bytes) = buffer[zero_count..].first_chunk() else { return Ok(None) };
            buffer.advance(zero_count - count_header_zeros(bytes));
        }
        match Packet::parse_first(buffer).map(|packet| packet.get_bytes().len()) {
            Ok(size) => Ok(Some(buffer.split_to(size).freeze())),
            Err(PacketError::Truncated) => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    fn decode_eof(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Bytes>> {
        match self.decode(buffer)? {
            None if buffer.iter().any(|&byte| byte != 0) => Err(io::Error::other(PacketError::Truncated)),
            packet => Ok(packet),
        }
    }
}

/// Returns how many of the zeros before `bytes` start a primary header, as they do in telemetry of an APID below 256
/// without a secondary header. It is the lowest count that yields version 0 and the sequence flags "unsegmented".
fn count_header_zeros(bytes: [u8; 3]) -> usize {
    let padded = [0, 0, bytes[0], bytes[1], bytes[2]];
    padded.windows(3).rev().position(|header| header[0] >> 5 == 0 && header[2] >> 6 == 0b11).unwrap_or(0)
}

/// Warns at the first, second, fourth, eighth... failure, so that a flood cannot fill the log.
#[derive(Default)]
pub(crate) struct FailureCounter(u64);

impl FailureCounter {
    pub fn report_failure(&mut self, description: std::fmt::Arguments<'_>) {
        self.0 += 1;
        if self.0.is_power_of_two() {
            tracing::warn!(failure_count = self.0, "{description}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET: [u8; 8] = [0x08, 0x10, 0xc0, 0x00, 0x00, 0x01, 0xaa, 0x00];

    #[test]
    fn split_stream_at_any_segment_size() {
        let stream = [&PACKET[..], &PACKET, &[0; 30], &PACKET, &PACKET[..7]].concat();
        for segment_size in 1..stream.len() {
            let (mut buffer, mut packets) = (BytesMut::new(), Vec::new());
            for segment in stream.chunks(segment_size) {
                buffer.extend_from_slice(segment);
                packets.extend(std::iter::from_fn(|| PacketDecoder.decode(&mut buffer).unwrap()));
            }
            assert_eq!(packets, [&PACKET[..]; 3]);
            assert!(PacketDecoder.decode_eof(&mut buffer).is_err());
        }
        assert!(PacketDecoder.decode(&mut BytesMut::from("POST / HTTP/1.1")).is_err());
    }

    /// The header of a telemetry packet without a secondary header starts with a zero byte if its APID is below 256.
    #[test]
    fn keep_leading_zeros_of_header_after_padding() {
        for (apid, zero_count) in [0, 5, 0x45, 0x105].into_iter().flat_map(|apid| [(apid, 7), (apid, 30)]) {
            let packet = [&u16::to_be_bytes(apid)[..], &[0xc0, 0x01, 0x00, 0x01, 0xaa, 0xbb]].concat();
            let stream = [&vec![0; zero_count][..], &packet, &PACKET].concat();
            for segment_size in 1..=stream.len() {
                let (mut buffer, mut packets) = (BytesMut::new(), Vec::new());
                for segment in stream.chunks(segment_size) {
                    buffer.extend_from_slice(segment);
                    packets.extend(std::iter::from_fn(|| PacketDecoder.decode(&mut buffer).unwrap()));
                }
                assert_eq!(packets, [&packet[..], &PACKET], "apid {apid}, segment_size {segment_size}");
            }
        }
    }

    #[test]
    fn split_datagram_only_if_all_packets_are_whole() {
        let datagram = Bytes::from(PACKET.repeat(2));
        assert!(matches!(split_datagram(&datagram)[..], [Arrival::Packet(_), Arrival::Packet(_)]));
        assert!(matches!(split_datagram(&datagram.slice(..15))[..], [Arrival::Malformed(_)]));
    }
}
