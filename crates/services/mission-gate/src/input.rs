//! Sockets that yield whole packets.

use crate::config::is_host_allowed;
use crate::stream::{Arrival, Rejection, StreamKind, StreamSplitter, split_whole_packets};
use crate::{Endpoint, GateEvent};
use anyhow::Context;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::net::sockopt;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream, UdpSocket};

const MAX_CONNECTION_COUNT: usize = 64;
const MAX_DATAGRAM_SIZE: usize = 65_536;
const SOCKET_BUFFER_SIZE: usize = 8 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A silent peer is probed at this interval, and counts as dead after `KEEPALIVE_PROBE_COUNT` unanswered probes.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 4;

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
        log_event: &dyn Fn(&GateEvent),
    ) {
        let serve_and_report = async |stream, peer| {
            let result = match enable_keepalive(&stream) {
                Ok(()) => serve_connection(stream, peer).await,
                Err(error) => Err(error),
            };
            match result {
                Ok(()) => tracing::info!(%peer, "the connection ended"),
                Err(error) => log_event(&GateEvent::ConnectionLost { peer, reason: error.to_string() }),
            }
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
        let mut connections = FuturesUnordered::new();
        let mut failures = FailureCounter::default();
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
                sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_SIZE)?;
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
    pub async fn receive_packets<F: Future<Output = ()>>(
        &self,
        kind: StreamKind,
        packet_timeout: Duration,
        handle_arrival: impl Fn(Arrival, SocketAddr) -> F,
        log_event: &dyn Fn(&GateEvent),
    ) {
        let (socket, allowed_hosts) = match self {
            Self::Udp { socket, allowed_hosts } => (socket, allowed_hosts),
            Self::Tcp(connector) => {
                let handle_arrival = &handle_arrival;
                let serve_connection = |stream, source| {
                    read_stream(stream, kind, packet_timeout, move |arrival| handle_arrival(arrival, source))
                };
                return connector.serve_connections(serve_connection, log_event).await;
            }
        };
        let mut buffer = vec![0; MAX_DATAGRAM_SIZE];
        let mut failures = FailureCounter::default();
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
    match split_whole_packets(datagram.clone()) {
        Some(packets) => packets.into_iter().map(Arrival::Packet).collect(),
        None => vec![Arrival::Malformed(datagram.clone())],
    }
}

async fn read_stream<F: Future<Output = ()>>(
    mut stream: TcpStream,
    kind: StreamKind,
    packet_timeout: Duration,
    handle_arrival: impl Fn(Arrival) -> F,
) -> io::Result<()> {
    let mut splitter = StreamSplitter::new(kind);
    let mut buffer = vec![0; MAX_DATAGRAM_SIZE];
    let mut result = Ok(());
    while !splitter.is_broken {
        let arrivals = tokio::select! {
            biased;
            size = stream.read(&mut buffer) => match size {
                Ok(size @ 1..) => splitter.handle_bytes(&buffer[..size]),
                end => {
                    result = end.map(drop);
                    Vec::from_iter(splitter.reject_buffer(Rejection::Disconnected))
                }
            },
            () = tokio::time::sleep(packet_timeout), if splitter.has_partial_packet() => {
                Vec::from_iter(splitter.reject_buffer(Rejection::Timeout))
            }
        };
        for arrival in arrivals {
            handle_arrival(arrival).await;
        }
    }
    result
}

/// A peer that loses power sends no FIN, so without probes its connection would stay open for good.
fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(stream, KEEPALIVE_PROBE_COUNT)?;
    // Linux sends no probes while data is unacknowledged.
    let user_timeout = KEEPALIVE_INTERVAL * (KEEPALIVE_PROBE_COUNT + 1);
    Ok(sockopt::set_tcp_user_timeout(stream, user_timeout.as_millis() as u32)?)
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

    #[tokio::test]
    async fn probe_silent_peers_at_both_ends() {
        let server = Connector::bind_server("127.0.0.1:0".parse().unwrap(), &[]).await.unwrap();
        let Ok(Endpoint::TcpServer(address)) = server.get_endpoint() else { panic!("expected a server") };
        let client = Connector::Client(address);
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let report_options = async |stream: TcpStream, _| {
            sender.send((sockopt::socket_keepalive(&stream)?, sockopt::tcp_keepidle(&stream)?)).unwrap();
            std::future::pending().await
        };
        tokio::select! {
            () = server.serve_connections(&report_options, &|_| {}) => unreachable!(),
            () = client.serve_connections(&report_options, &|_| {}) => unreachable!(),
            options = async { [receiver.recv().await, receiver.recv().await] } => {
                assert_eq!(options, [Some((true, KEEPALIVE_INTERVAL)); 2]);
            }
        }
    }
}
