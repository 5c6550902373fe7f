//! Sockets that yield whole packets.

use crate::config::TelemetryFrames;
use crate::connector::{Connector, IN_FLIGHT_TIMEOUT, sleep_after_stop};
use crate::frames::FrameSplitter;
use crate::stream::{Arrival, Rejection, Splitter, StreamKind, StreamSplitter, split_whole_packets};
use crate::udp::{MAX_DATAGRAM_SIZE, UdpInput};
use crate::{Endpoint, GateEvent};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

/// How long after the stop the gate reads from a TCP peer that keeps sending.
pub(crate) const READ_TIMEOUT_AFTER_STOP: Duration = Duration::from_secs(5);

pub(crate) enum Input {
    Udp(UdpInput),
    Tcp(Connector),
}

/// What the bytes of an input are.
#[derive(Clone, Copy)]
pub(crate) enum Framing<'a> {
    Packets(StreamKind),
    Frames(&'a TelemetryFrames),
}

impl Input {
    pub async fn bind_input(endpoint: Endpoint, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        Ok(match endpoint {
            Endpoint::Udp(address) => Self::Udp(UdpInput::bind_socket(address, allowed_hosts)?),
            Endpoint::TcpServer(address) => Self::Tcp(Connector::bind_server(address, allowed_hosts).await?),
            Endpoint::TcpClient(address) => Self::Tcp(Connector::Client(address)),
        })
    }

    /// Returns the endpoint with the port that the system assigned.
    pub fn get_endpoint(&self) -> io::Result<Endpoint> {
        match self {
            Self::Udp(input) => input.get_address().map(Endpoint::Udp),
            Self::Tcp(connector) => Ok(connector.get_endpoint()),
        }
    }

    /// Calls `handle_arrival` for the input of every allowed host, in order per source. Returns when it has done so for
    /// all that was sent before `stop`.
    pub async fn receive_packets<F: Future<Output = ()>>(
        &self,
        framing: Framing<'_>,
        packet_timeout: Duration,
        handle_arrival: impl Fn(Arrival, SocketAddr) -> F,
        stop: &CancellationToken,
        log_event: &dyn Fn(&GateEvent),
    ) {
        let handle_arrival = &handle_arrival;
        match self {
            Self::Udp(input) => {
                let handle_datagrams = async {
                    // A packet can span the frames of one host, whose port may change.
                    let mut splitters = BTreeMap::new();
                    while let Some((datagram, source)) = input.receive_datagram().await {
                        let arrivals = match framing {
                            Framing::Packets(_) => split_datagram(datagram),
                            Framing::Frames(config) => {
                                let entry = splitters.entry(source.ip());
                                entry.or_insert_with(|| (FrameSplitter::new(config), source)).0.handle_frame(datagram)
                            }
                        };
                        for arrival in arrivals {
                            handle_arrival(arrival, source).await;
                        }
                    }
                    for (mut splitter, source) in splitters.into_values() {
                        for arrival in splitter.reject_buffer(Rejection::Disconnected) {
                            handle_arrival(arrival, source).await;
                        }
                    }
                };
                let close_at_stop = async {
                    stop.cancelled().await;
                    input.close_socket();
                };
                tokio::join!(handle_datagrams, close_at_stop);
            }
            Self::Tcp(connector) => {
                let serve_connection = |stream, source| {
                    read_stream(stream, framing, packet_timeout, stop, move |arrival| handle_arrival(arrival, source))
                };
                connector.serve_connections(serve_connection, stop, log_event).await;
            }
        }
    }
}

fn split_datagram(datagram: Bytes) -> Vec<Arrival> {
    match split_whole_packets(datagram.clone()) {
        Some(packets) => packets.into_iter().map(Arrival::Packet).collect(),
        None => vec![Arrival::Malformed(datagram)],
    }
}

async fn read_stream<F: Future<Output = ()>>(
    mut stream: TcpStream,
    framing: Framing<'_>,
    packet_timeout: Duration,
    stop: &CancellationToken,
    handle_arrival: impl Fn(Arrival) -> F,
) -> io::Result<()> {
    let mut splitter: Box<dyn Splitter + Send> = match framing {
        Framing::Packets(kind) => Box::new(StreamSplitter::new(kind)),
        Framing::Frames(config) => Box::new(FrameSplitter::new(config)),
    };
    let mut buffer = vec![0; MAX_DATAGRAM_SIZE];
    let mut result = Ok(());
    let mut read_deadline = std::pin::pin!(sleep_after_stop(stop, READ_TIMEOUT_AFTER_STOP));
    while !splitter.is_broken() {
        let read_result = tokio::select! {
            biased;
            () = &mut read_deadline => Some(Err(io::Error::other(format!(
                "the peer was still sending {READ_TIMEOUT_AFTER_STOP:?} after the gate was told to stop"
            )))),
            size = stream.read(&mut buffer) => Some(size),
            () = sleep_after_stop(stop, IN_FLIGHT_TIMEOUT) => Some(Ok(0)),
            () = tokio::time::sleep(packet_timeout), if splitter.has_partial_input() => None,
        };
        let arrivals = match read_result {
            Some(Ok(size @ 1..)) => splitter.handle_bytes(&buffer[..size]),
            Some(end) => {
                result = end.map(drop);
                splitter.reject_buffer(Rejection::Disconnected)
            }
            None => splitter.reject_buffer(Rejection::Timeout),
        };
        for arrival in arrivals {
            handle_arrival(arrival).await;
        }
    }
    result
}
