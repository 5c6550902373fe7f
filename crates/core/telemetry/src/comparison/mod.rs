//! Compares the packets of a capture with logged digests.
//!
//! A *source* is what one client has logged in one log, or one run of its copies. A capture is correct if each source is a subsequence of it, no
//! packet occurs more often than all sources together have logged it, and no packet follows one that was logged over
//! [`ORDER_TOLERANCE_MS`] later. The steps are a join by digest, the alignment of each source, and a second join of
//! what the alignment has left over.

mod alignment;
mod report;
#[cfg(test)]
mod tests;

pub use report::{CaptureReport, MAX_FINDING_COUNT, MissingRange, PacketFault, PacketRange};

use crate::LoggedDigest;
use crate::disk_array::DiskArray;
use crate::sorter::Sorter;
use alignment::Aligner;
use orbital_protocol::{Hash, PrincipalId, ccsds::Packet};
use std::io;
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

/// Two centers that receive one pass may log it this far apart, for example each at the end of its own contact.
pub const ORDER_TOLERANCE_MS: u64 = 10 * 60_000;

/// In place of a position in the capture.
const NO_POSITION: u64 = u64::MAX;

/// Words compare faster than bytes.
type Digest = [u64; 4];

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct CapturedPacket {
    digest: Digest,
    /// The least and the greatest time at which it is known to be logged. Without one, `min_time > max_time`.
    min_time: u64,
    max_time: u64,
    apid: u16,
    sequence_count: u16,
    /// 1 once a source is aligned with it.
    is_aligned: u16,
    /// A [`PacketFault`], or 0.
    fault: u16,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct DigestRecord {
    digest: Digest,
    /// A position in the capture, or a count.
    value: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Source {
    center: u32,
    epoch: u32,
    client: u32,
    copy_run: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct LoggedRecord {
    digest: Digest,
    source: Source,
    index: u64,
    time: u64,
}

/// A logged digest with its occurrences in the capture. The order is that of the sources.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct JoinedEntry {
    source: Source,
    index: u64,
    time: u64,
    digest: Digest,
    /// The range of its packets in the array that is sorted by digest.
    occurrences: [u64; 2],
    /// The position of its packet, if the capture and the source each have the digest once.
    unique_position: u64,
    /// The position with which it is aligned.
    position: u64,
}

/// An entry that is not aligned.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct LeftoverEntry {
    digest: Digest,
    source: Source,
    /// Its index in the array of [`JoinedEntry`].
    slot: u64,
    /// The positions between the aligned entries around it.
    gap: [u64; 2],
    /// Where its packet would be, counted from the start and from the end of `gap`.
    expected_positions: [u64; 2],
}

/// Takes the packets of a capture in their order, and the logged digests in any order. It keeps them in temporary files.
#[derive(Default)]
pub struct CaptureComparison {
    packets: DiskArray<CapturedPacket>,
    positions: Sorter<DigestRecord>,
    entries: Sorter<LoggedRecord>,
    trusted_clients: Vec<PrincipalId>,
}

impl CaptureComparison {
    /// Ignores the digests of all other clients, unless `clients` is empty. Call it before [`Self::add_digest`].
    pub fn set_trusted_clients(&mut self, clients: Vec<PrincipalId>) {
        self.trusted_clients = clients;
    }

    pub fn add_packet(&mut self, packet: Packet<'_>) -> io::Result<()> {
        let digest = transmute!(Hash::compute(packet.get_bytes()).0);
        self.positions.push_record(DigestRecord { digest, value: self.packets.get_length() })?;
        self.packets.push_record(CapturedPacket {
            digest,
            min_time: u64::MAX,
            max_time: 0,
            apid: packet.get_apid(),
            sequence_count: packet.get_sequence_count(),
            is_aligned: 0,
            fault: 0,
        })
    }

    pub fn add_digest(&mut self, logged: LoggedDigest) -> io::Result<()> {
        let LoggedDigest { location, time, client, copy_run, digest } = logged;
        if !self.trusted_clients.is_empty() && !self.trusted_clients.contains(&client) {
            return Ok(());
        }
        let (center, epoch) = (location.log.center.0.into(), location.log.epoch);
        let source = Source { center, epoch, client: client.0, copy_run };
        self.entries.push_record(LoggedRecord {
            digest: transmute!(digest.0),
            source,
            index: location.index,
            time: time.0,
        })
    }

    pub fn create_report(self) -> io::Result<CaptureReport> {
        let mut packets = self.packets;
        let mut positions = self.positions.into_sorted()?;
        let (mut entries, surpluses) = join_digests(&mut positions, self.entries.into_sorted()?)?;
        let aligner = Aligner { packets: &mut packets, positions: &mut positions, entries: &mut entries };
        let leftover_entries = aligner.align_sources()?;
        drop(positions);
        mark_time_inversions(&mut packets)?;
        let missing_entries = pair_leftovers(&mut packets, leftover_entries, surpluses)?;
        report::create_report(packets, entries, missing_entries)
    }
}

/// Returns the entries in the order of their sources, and each digest that the capture has more often than the logs,
/// with the difference.
fn join_digests(
    positions: &mut DiskArray<DigestRecord>,
    mut logged: DiskArray<LoggedRecord>,
) -> io::Result<(DiskArray<JoinedEntry>, DiskArray<DigestRecord>)> {
    let mut entries = Sorter::default();
    let mut surpluses = DiskArray::default();
    let (mut packet_start, mut entry_start) = (0, 0);
    loop {
        let digests = [
            positions.read_optional(packet_start)?.map(|record| record.digest),
            logged.read_optional(entry_start)?.map(|record| record.digest),
        ];
        let Some(digest) = digests.into_iter().flatten().min() else { break };
        let packet_end = positions.find_run_end(packet_start, |record| record.digest == digest)?;
        let entry_end = logged.find_run_end(entry_start, |record| record.digest == digest)?;
        if let value @ 1.. = (packet_end - packet_start).saturating_sub(entry_end - entry_start) {
            surpluses.push_record(DigestRecord { digest, value })?;
        }
        while entry_start < entry_end {
            let source = logged.read_record(entry_start)?.source;
            let source_end =
                logged.find_run_end(entry_start, |record| (record.digest, record.source) == (digest, source))?;
            let is_unique = source_end - entry_start == 1 && packet_end - packet_start == 1;
            let unique_position = if is_unique { positions.read_record(packet_start)?.value } else { NO_POSITION };
            for slot in entry_start..source_end {
                let LoggedRecord { index, time, .. } = logged.read_record(slot)?;
                let (occurrences, position) = ([packet_start, packet_end], NO_POSITION);
                entries.push_record(JoinedEntry {
                    source,
                    index,
                    time,
                    digest,
                    occurrences,
                    unique_position,
                    position,
                })?;
            }
            entry_start = source_end;
        }
        packet_start = packet_end;
    }
    drop(logged);
    Ok((entries.into_sorted()?, surpluses))
}

/// Marks the packets that follow a much later one, or those that precede a much earlier one, whichever are fewer.
fn mark_time_inversions(packets: &mut DiskArray<CapturedPacket>) -> io::Result<()> {
    let mut scan_packets = |is_reversed: bool, should_mark: bool| {
        let (mut bound, mut inversion_count) = (0, 0_u64);
        for offset in 0..packets.get_length() {
            let position = if is_reversed { packets.get_length() - 1 - offset } else { offset };
            let CapturedPacket { min_time, max_time, .. } = packets.read_record(position)?;
            let (start, end) = if is_reversed { (!max_time, !min_time) } else { (min_time, max_time) };
            if start > end {
                continue;
            }
            bound = start.max(bound);
            if end.saturating_add(ORDER_TOLERANCE_MS) < bound {
                inversion_count += 1;
                if should_mark {
                    packets.get_mut(position)?.fault = PacketFault::Reordered as u16;
                }
            }
        }
        io::Result::Ok(inversion_count)
    };
    if let forward_count @ 1.. = scan_packets(false, false)? {
        let is_reversed = scan_packets(true, false)? < forward_count;
        scan_packets(is_reversed, true)?;
    }
    Ok(())
}

/// Marks the packets that are unlogged, or that belong to a leftover entry. Returns the other leftover entries, of which
/// several sources' copies count once, in the order of their sources.
fn pair_leftovers(
    packets: &mut DiskArray<CapturedPacket>,
    mut entries: DiskArray<LeftoverEntry>,
    mut surpluses: DiskArray<DigestRecord>,
) -> io::Result<DiskArray<LeftoverEntry>> {
    let mut positions = Sorter::default();
    for value in 0..packets.get_length() {
        if let CapturedPacket { digest, is_aligned: 0, .. } = packets.read_record(value)? {
            positions.push_record(DigestRecord { digest, value })?;
        }
    }
    let mut positions = positions.into_sorted()?;
    let mut faults = Sorter::default();
    let mut missing_entries = Sorter::default();
    let (mut packet_start, mut entry_start, mut surplus_index) = (0, 0, 0);
    loop {
        let digests = [
            positions.read_optional(packet_start)?.map(|record| record.digest),
            entries.read_optional(entry_start)?.map(|record| record.digest),
        ];
        let Some(digest) = digests.into_iter().flatten().min() else { break };
        let packet_end = positions.find_run_end(packet_start, |record| record.digest == digest)?;
        let surplus = surpluses.read_optional(surplus_index)?.filter(|surplus| surplus.digest == digest);
        surplus_index += u64::from(surplus.is_some());
        let unlogged_start = packet_end - surplus.map_or(0, |surplus| surplus.value);
        let mut longest_run = 0..0;
        while let Some(first) = entries.read_optional(entry_start)?.filter(|entry| entry.digest == digest) {
            let end =
                entries.find_run_end(entry_start, |entry| (entry.digest, entry.source) == (digest, first.source))?;
            if end - entry_start > longest_run.end - longest_run.start {
                longest_run = entry_start..end;
            }
            entry_start = end;
        }
        for slot in packet_start..packet_end {
            let position = positions.read_record(slot)?.value;
            if slot >= unlogged_start {
                faults.push_record([position, PacketFault::Added as u64])?;
            } else if longest_run.next().is_some() {
                faults.push_record([position, PacketFault::Reordered as u64])?;
            }
        }
        for slot in longest_run {
            // Without the digest, the order is that of the sources.
            missing_entries.push_record(LeftoverEntry { digest: Digest::default(), ..entries.read_record(slot)? })?;
        }
        packet_start = packet_end;
    }
    assert_eq!(surplus_index, surpluses.get_length(), "every surplus packet is left over");
    let mut faults = faults.into_sorted()?;
    for slot in 0..faults.get_length() {
        let [position, fault] = faults.read_record(slot)?;
        packets.get_mut(position)?.fault = fault as u16;
    }
    missing_entries.into_sorted()
}
