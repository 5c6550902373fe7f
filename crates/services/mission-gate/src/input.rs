//! Sockets that yield whole packets.

use crate::config::TelemetryFrames;
use crate::connector::{Connector, IN_FLIGHT_TIMEOUT, sleep_after_stop};
use crate::frames::{FrameDecoder, FrameSplitter};
use crate::stream::{Arrival, Rejection, Splitter, StreamKind, StreamSplitter, split_whole_packets};
use crate::udp::{MAX_DATAGRAM_SIZE, UdpInput};
use crate::{Endpoint, GateEvent};
use bytes::Bytes;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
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
        let decoders = RefCell::new(BTreeMap::new());
        let get_decoder = |config, source: SocketAddr| {
            let create_decoder = || (Rc::new(RefCell::new(FrameDecoder::new(config))), source);
            decoders.borrow_mut().entry(source.ip()).or_insert_with(create_decoder).0.clone()
        };
        match self {
            Self::Udp(input) => {
                let handle_datagrams = async {
                    while let Some((datagram, source)) = input.receive_datagram().await {
                        let arrivals = match framing {
                            Framing::Packets(_) => split_datagram(datagram),
                            Framing::Frames(config) => {
                                get_decoder(config, source).borrow_mut().handle_datagram(datagram)
                            }
                        };
                        for arrival in arrivals {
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
                    let splitter: Box<dyn Splitter> = match framing {
                        Framing::Packets(kind) => Box::new(StreamSplitter::new(kind)),
                        Framing::Frames(config) => Box::new(FrameSplitter::new(get_decoder(config, source))),
                    };
                    read_stream(stream, splitter, packet_timeout, stop, move |arrival| handle_arrival(arrival, source))
                };
                connector.serve_connections(serve_connection, stop, log_event).await;
            }
        }
        for (decoder, source) in decoders.into_inner().into_values() {
            let arrivals = decoder.borrow_mut().reject_partial_packets();
            for arrival in arrivals {
                handle_arrival(arrival, source).await;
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
    mut splitter: Box<dyn Splitter + '_>,
    packet_timeout: Duration,
    stop: &CancellationToken,
    handle_arrival: impl Fn(Arrival) -> F,
) -> io::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_frames::tm::{TmEncoder, TmFormat};
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn drop_copies_and_report_gap_across_connections_of_one_host() {
        let config =
            TelemetryFrames { spacecraft_id: 9, frame_bytes: 64, virtual_channels: vec![0], has_error_control: true };
        let mut encoder = TmEncoder::new(TmFormat { frame_bytes: 64, has_error_control: true }, 9, 0, false);
        // Each packet takes two frames.
        let packets = Vec::from_iter(
            (0..4).map(|index| orbital_protocol::create_telecommand_packet(300, &[index; 106]).unwrap()),
        );
        let frames = Vec::from_iter(packets.iter().flat_map(|packet| encoder.push_packet(packet)));
        let input = Input::bind_input(Endpoint::TcpServer(([127, 0, 0, 1], 0).into()), &[]).await.unwrap();
        let Ok(Endpoint::TcpServer(address)) = input.get_endpoint() else { panic!("expected a server") };
        let (stop, arrivals) = (CancellationToken::new(), RefCell::new(Vec::new()));
        let send_frames = async {
            for indexes in [0..3, 1..4, 6..8] {
                let mut stream = TcpStream::connect(address).await.unwrap();
                stream.write_all(&frames[indexes].concat()).await.unwrap();
                stream.shutdown().await.unwrap();
                assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
            }
            stop.cancel();
        };
        let record_arrival = async |arrival, _| arrivals.borrow_mut().push(arrival);
        let timeout = Duration::from_secs(60);
        tokio::join!(
            send_frames,
            input.receive_packets(Framing::Frames(&config), timeout, record_arrival, &stop, &|_| {})
        );
        let [first, second, last] = [0, 1, 3].map(|index| Arrival::Packet(packets[index].clone().into()));
        let gap = Arrival::Rejected(Bytes::new(), Rejection::MissingFrames { virtual_channel: 0, frame_count: 2 });
        assert_eq!(arrivals.into_inner(), [first, second, gap, last]);
    }

    #[tokio::test]
    async fn keep_streams_of_simultaneous_connections_apart() {
        let config =
            TelemetryFrames { spacecraft_id: 9, frame_bytes: 64, virtual_channels: vec![0], has_error_control: true };
        let packets = [1, 2].map(|tag| orbital_protocol::create_telecommand_packet(300, &[tag; 106]).unwrap());
        let encode_frames = |packet: &Vec<u8>| {
            TmEncoder::new(TmFormat { frame_bytes: 64, has_error_control: true }, 9, 0, false).push_packet(packet)
        };
        let frames = packets.each_ref().map(encode_frames);
        let input = Input::bind_input(Endpoint::TcpServer(([127, 0, 0, 1], 0).into()), &[]).await.unwrap();
        let Ok(Endpoint::TcpServer(address)) = input.get_endpoint() else { panic!("expected a server") };
        let (stop, arrivals) = (CancellationToken::new(), RefCell::new(Vec::new()));
        let send_frames = async {
            let mut streams = [TcpStream::connect(address).await.unwrap(), TcpStream::connect(address).await.unwrap()];
            for (stream_index, frame_index) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
                tokio::time::sleep(Duration::from_millis(20)).await;
                streams[stream_index].write_all(&frames[stream_index][frame_index]).await.unwrap();
            }
            stop.cancel();
        };
        let record_arrival = async |arrival, _| arrivals.borrow_mut().push(arrival);
        let timeout = Duration::from_secs(60);
        tokio::join!(
            send_frames,
            input.receive_packets(Framing::Frames(&config), timeout, record_arrival, &stop, &|_| {})
        );
        assert!(packets.into_iter().all(|packet| arrivals.borrow().contains(&Arrival::Packet(packet.into()))));
    }
}
