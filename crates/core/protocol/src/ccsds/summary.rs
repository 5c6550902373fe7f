//! Counts the packets of a capture.

use super::Packet;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CaptureSummary {
    pub packet_count: u64,
    /// The fill bytes between and after packets.
    pub padding_bytes: u64,
    /// The bytes of a last packet that the file cuts off. That packet is not counted.
    pub truncated_bytes: u64,
    pub apids: BTreeMap<u16, ApidSummary>,
    /// Telemetry and telecommands of one APID have different senders, and each sender has its own count.
    last_sequence_counts: BTreeMap<(u16, bool), u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ApidSummary {
    pub apid: u16,
    pub packet_count: u64,
    pub first_sequence_count: u16,
    pub last_sequence_count: u16,
    /// Consecutive packets of one type whose counts do not differ by 1. A wrap from 16,383 to 0 is not a gap, and idle
    /// packets have none.
    pub gap_count: u64,
}

impl CaptureSummary {
    pub(crate) fn add_packet(&mut self, packet: Packet<'_>) {
        let apid = packet.get_apid();
        let count = packet.get_sequence_count();
        let summary = self.apids.entry(apid).or_insert(ApidSummary {
            apid,
            packet_count: 0,
            first_sequence_count: count,
            last_sequence_count: count,
            gap_count: 0,
        });
        let last_count = self.last_sequence_counts.insert((apid, packet.is_telecommand()), count);
        let is_gap = last_count.is_some_and(|last_count| (last_count + 1) % Packet::SEQUENCE_COUNT_MODULUS != count);
        summary.gap_count += u64::from(is_gap && apid != Packet::IDLE_APID);
        summary.packet_count += 1;
        summary.last_sequence_count = count;
        self.packet_count += 1;
    }
}
