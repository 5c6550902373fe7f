//! Acts as the antenna and as the mission control system of one telemetry port of `orbital mission-gate`.

use super::{Recorder, http::HttpReader};
use crate::record::Event;
use crate::tree::hash_parts;
use futures::StreamExt;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::time::MissedTickBehavior;

const PACKET_INTERVAL: Duration = Duration::from_millis(5);
const SEARCH_COUNT: usize = 100;
const SEARCH_CONCURRENCY: usize = 16;
/// The primary header of an unsegmented CCSDS telemetry packet with APID 300 and 16 bytes of data.
const PACKET_HEADER: [u8; 6] = [0x01, 0x2c, 0xc0, 0, 0, 15];

/// Sends unique packets to `input_address`, and records those that the gate forwards to `socket`. It never returns.
pub(super) async fn exchange_packets(recorder: &Recorder, socket: &UdpSocket, input_address: SocketAddr) {
    let mut interval = tokio::time::interval(PACKET_INTERVAL * recorder.options.sampling_divisor);
    let mut buffer = [0; 2048];
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            _ = interval.tick() => {
                let packet = [&PACKET_HEADER[..], &rand::random::<[u8; 16]>()].concat();
                if socket.send_to(&packet, input_address).await.is_ok() {
                    recorder.write_event(Event::PacketSent(hash_parts([&packet])));
                }
            }
            Ok(length) = socket.recv(&mut buffer) => {
                let digest = hash_parts([&buffer[..length]]);
                recorder.write_event(Event::PacketForwarded(digest));
                recorder.forwarded_digests.lock().push(digest);
            }
        }
    }
}

/// Searches all centers for evenly spaced samples of the forwarded packets.
pub(super) async fn search_packets(recorder: &Recorder, reader: &HttpReader) {
    let digests = std::mem::take(&mut *recorder.forwarded_digests.lock());
    let centers: Vec<_> = recorder.session.get_head().state.registry.centers.keys().copied().collect();
    let search_packet = async |&digest| {
        let pages =
            futures::future::try_join_all(centers.iter().map(|center| reader.search_digest(*center, digest))).await;
        let result = pages.map(|pages| pages.into_iter().flat_map(|page| page.matches).collect());
        recorder.write_event(Event::PacketSearch { digest, result: result.map_err(|error| format!("{error:#}")) });
    };
    let samples = futures::stream::iter(digests.iter().step_by(digests.len() / SEARCH_COUNT + 1));
    samples.for_each_concurrent(SEARCH_CONCURRENCY, search_packet).await;
}
