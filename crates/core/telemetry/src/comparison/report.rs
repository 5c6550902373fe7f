//! The result of a comparison.

use super::{CapturedPacket, JoinedEntry, LeftoverEntry};
use crate::disk_array::DiskArray;
use orbital_protocol::{LogId, MissionTime, NodeId, ccsds::Packet};
use serde::Serialize;
use std::io;

/// The most elements of each list in a [`CaptureReport`]. The counts have no limit.
pub const MAX_FINDING_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PacketFault {
    /// The logs do not have it, or not that often.
    Added = 1,
    /// The same, and it is in the place of a missing packet.
    Altered,
    Reordered,
}

/// Consecutive packets of the capture with one fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PacketRange {
    pub kind: PacketFault,
    /// From 0.
    pub first_packet: u64,
    pub packet_count: u64,
    /// Of the first packet.
    pub apid: u16,
    pub sequence_count: u16,
}

/// Consecutive digests of one source that have no packet, not even an altered one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MissingRange {
    pub log: LogId,
    /// Other entries can lie between these two.
    pub first_index: u64,
    pub last_index: u64,
    pub packet_count: u64,
    /// When the first one was logged.
    pub time_ms: MissionTime,
    /// The position after the source's previous packet in the capture.
    pub before_packet: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CaptureReport {
    /// No packet is unlogged, missing or reordered.
    pub is_match: bool,
    pub packet_count: u64,
    /// In the capture and in the logs, in order or not.
    pub matching_count: u64,
    /// In the capture only.
    pub unlogged_count: u64,
    /// In the logs only.
    pub missing_count: u64,
    /// Each of these is also in `unlogged_count` and in `missing_count`.
    pub altered_count: u64,
    pub reordered_count: u64,
    /// Idle packets that no log has. They are fill, which a gate drops from frames, and in no other count but `packet_count`.
    pub idle_count: u64,
    pub faulty_packets: Vec<PacketRange>,
    pub missing_packets: Vec<MissingRange>,
    /// A list has reached [`MAX_FINDING_COUNT`], and omits the rest.
    pub is_truncated: bool,
}

pub(super) fn create_report(
    mut packets: DiskArray<CapturedPacket>,
    mut entries: DiskArray<JoinedEntry>,
    mut missing_entries: DiskArray<LeftoverEntry>,
) -> io::Result<CaptureReport> {
    let mut report = CaptureReport {
        packet_count: packets.get_length(),
        missing_count: missing_entries.get_length(),
        ..Default::default()
    };
    for position in 0..packets.get_length() {
        let CapturedPacket { apid, fault, .. } = packets.read_record(position)?;
        if apid == Packet::IDLE_APID && fault == PacketFault::Added as u16 {
            packets.get_mut(position)?.fault = 0;
            report.idle_count += 1;
        }
    }
    let mut next_in_range = None;
    for number in 0..missing_entries.get_length() {
        let missing = missing_entries.read_record(number)?;
        if mark_altered_packet(&mut packets, &missing)? {
            continue;
        }
        let JoinedEntry { source, index, time, .. } = entries.read_record(missing.slot)?;
        if next_in_range == Some((source, missing.slot)) {
            let range = report.missing_packets.last_mut().expect("the previous entry is in a range");
            range.last_index = index;
            range.packet_count += 1;
        } else if report.missing_packets.len() < MAX_FINDING_COUNT {
            let center = NodeId(source.center.try_into().expect("it was converted from a NodeId"));
            report.missing_packets.push(MissingRange {
                log: LogId { center, epoch: source.epoch },
                first_index: index,
                last_index: index,
                packet_count: 1,
                time_ms: MissionTime(time),
                before_packet: missing.gap[0],
            });
        } else {
            report.is_truncated = true;
            continue;
        }
        next_in_range = Some((source, missing.slot + 1));
    }
    for position in 0..packets.get_length() {
        report.add_packet(position, packets.read_record(position)?);
    }
    report.matching_count = report.packet_count - report.unlogged_count - report.idle_count;
    report.is_match = [report.unlogged_count, report.missing_count, report.reordered_count] == [0; 3];
    Ok(report)
}

/// Returns whether an added packet is where `missing` belongs.
fn mark_altered_packet(packets: &mut DiskArray<CapturedPacket>, missing: &LeftoverEntry) -> io::Result<bool> {
    let [start, end] = missing.gap;
    for position in missing.expected_positions {
        if (start..end).contains(&position) && packets.read_record(position)?.fault == PacketFault::Added as u16 {
            packets.get_mut(position)?.fault = PacketFault::Altered as u16;
            return Ok(true);
        }
    }
    Ok(false)
}

impl CaptureReport {
    fn add_packet(&mut self, position: u64, CapturedPacket { fault, apid, sequence_count, .. }: CapturedPacket) {
        use PacketFault::*;
        let Some(kind) = [Added, Altered, Reordered].into_iter().find(|kind| *kind as u16 == fault) else { return };
        self.unlogged_count += u64::from(kind != Reordered);
        self.altered_count += u64::from(kind == Altered);
        self.reordered_count += u64::from(kind == Reordered);
        let is_full = self.faulty_packets.len() == MAX_FINDING_COUNT;
        match self.faulty_packets.last_mut() {
            Some(range) if range.kind == kind && range.first_packet + range.packet_count == position => {
                range.packet_count += 1;
            }
            _ if is_full => self.is_truncated = true,
            _ => {
                let range = PacketRange { kind, first_packet: position, packet_count: 1, apid, sequence_count };
                self.faulty_packets.push(range);
            }
        }
    }
}
