//! Acts as the antenna and as the mission control system of one telemetry port of `orbital mission-gate`.

use super::Recorder;
use crate::record::Event;
use crate::tree::hash_parts;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::time::MissedTickBehavior;

const PACKET_INTERVAL: Duration = Duration::from_millis(20);
/// The primary header of an unsegmented CCSDS telemetry packet with APID 300 and 16 bytes of data.
const PACKET_HEADER: [u8; 6] = [0x01, 0x2c, 0xc0, 0, 0, 15];

/// Sends unique packets to `input_address`, and records those that the gate forwards to `socket`. It never returns.
pub(super) async fn exchange_packets(recorder: &Recorder, socket: &UdpSocket, input_address: SocketAddr) {
    let mut interval = tokio::time::interval(PACKET_INTERVAL);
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
                recorder.write_event(Event::PacketForwarded(hash_parts([&buffer[..length]])));
            }
        }
    }
}
