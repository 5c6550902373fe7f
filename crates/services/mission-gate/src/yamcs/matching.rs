//! Decides which entry of the history each packet belongs to, and what becomes of the entries without a packet.

use super::api::{HistoryEntry, SendState};
use orbital_protocol::ccsds::Packet;
use std::ops::RangeInclusive;
use std::time::Duration;

/// How long a packet waits for an entry that a link has confirmed.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long an entry that was sent waits for its packet.
pub(super) const PACKET_TIMEOUT: Duration = Duration::from_secs(10);

/// A restart of Yamcs leaves the commands that a link still held as released for good. A slow link sends one within this time.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);

/// An entry of one of the gate's ports that has no order and no result yet.
pub(super) struct Candidate {
    pub entry: HistoryEntry,
    pub port_index: usize,
    /// The send times for which the gate was restarting, if it served the command before.
    pub restart_times_ms: Option<RangeInclusive<i64>>,
    /// For how long scans have returned it as sent.
    pub sent_age: Duration,
    /// For how long scans have returned it as released, and no earlier entry as newly sent.
    pub released_age: Duration,
}

pub(super) struct PacketView<'a> {
    pub port_index: usize,
    pub bytes: &'a [u8],
    /// At the start of the scan.
    pub age: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Without a packet, the order has the entry's bytes.
    Issue {
        candidate_index: usize,
        packet_index: Option<usize>,
    },
    RejectPacket(usize),
    FailEntry(usize),
}

impl Candidate {
    pub fn get_send_time_ms(&self) -> Option<i64> {
        if let SendState::Sent { time_ms } = self.entry.state { Some(time_ms) } else { None }
    }

    fn was_sent_during_restart(&self) -> bool {
        self.get_send_time_ms().zip(self.restart_times_ms.as_ref()).is_some_and(|(time, times)| times.contains(&time))
    }

    /// The history lacks a checksum that Yamcs's generic postprocessor appends.
    fn matches_packet(&self, packet: &PacketView) -> bool {
        let is_eligible = match self.entry.state {
            SendState::Sent { .. } => true,
            // Yamcs can stop between a packet and its confirmation.
            SendState::Released => packet.age >= ENTRY_TIMEOUT,
            SendState::Queued | SendState::Closed => false,
        };
        let binary = &self.entry.binary;
        is_eligible && self.port_index == packet.port_index && !binary.is_empty() && packet.bytes.starts_with(binary)
    }
}

/// Returns the decisions in the order in which Yamcs has sent the commands of each port. `packets` are in their order of arrival,
/// and have arrived before `candidates` were read.
pub(super) fn match_packets(candidates: &[Candidate], packets: &[PacketView]) -> Vec<Decision> {
    let mut unmatched = Vec::from_iter(0..candidates.len());
    unmatched.sort_by_key(|&index| {
        let (candidate, time_ms) = (&candidates[index], candidates[index].get_send_time_ms());
        (time_ms.is_none(), candidate.was_sent_during_restart(), time_ms, candidate.entry.generation_ms)
    });
    let mut packet_decisions = Vec::new();
    let mut waiting_ports = Vec::new();
    for (packet_index, packet) in packets.iter().enumerate() {
        if waiting_ports.contains(&packet.port_index) {
            continue;
        }
        // An entry whose packet is overdue must not take that of a later, identical command.
        let find_match = |is_overdue_allowed: bool| {
            unmatched.iter().position(|&index| {
                let candidate = &candidates[index];
                candidate.matches_packet(packet)
                    && (is_overdue_allowed || candidate.sent_age <= packet.age + ENTRY_TIMEOUT)
            })
        };
        match find_match(false).or_else(|| find_match(true).filter(|_| packet.age >= ENTRY_TIMEOUT)) {
            Some(position) => {
                let (candidate_index, packet_index) = (unmatched.remove(position), Some(packet_index));
                packet_decisions.push(Decision::Issue { candidate_index, packet_index });
            }
            None if packet.age >= ENTRY_TIMEOUT => packet_decisions.push(Decision::RejectPacket(packet_index)),
            None => waiting_ports.push(packet.port_index),
        }
    }
    let mut decisions = Vec::new();
    for candidate_index in unmatched {
        let candidate = &candidates[candidate_index];
        let binary = &candidate.entry.binary;
        if candidate.was_sent_during_restart()
            && Packet::parse_first(binary).is_ok_and(|packet| packet.get_bytes() == binary)
        {
            decisions.push(Decision::Issue { candidate_index, packet_index: None });
        } else if (candidate.sent_age >= PACKET_TIMEOUT || candidate.released_age >= RELEASE_TIMEOUT)
            && !waiting_ports.contains(&candidate.port_index)
        {
            decisions.push(Decision::FailEntry(candidate_index));
        }
    }
    decisions.extend(packet_decisions);
    decisions
}

#[cfg(test)]
mod tests {
    use super::Decision::*;
    use super::*;

    const PACKET: &[u8] = &[0x10, 0x10, 0xc0, 0, 0, 0, 1];
    const OTHER_PACKET: &[u8] = &[0x10, 0x10, 0xc0, 0, 0, 0, 2];

    /// The gate was restarting from time 100 to 200.
    fn create_candidate(binary: &[u8], state: SendState, sent_age_s: u64) -> Candidate {
        let (id, name, binary) = (String::new(), String::new(), binary.to_vec());
        let entry = HistoryEntry { id, name, generation_ms: 0, state, username: None, comment: None, binary };
        let (sent_age, released_age) = (Duration::from_secs(sent_age_s), Duration::ZERO);
        Candidate { entry, port_index: 0, restart_times_ms: Some(100..=200), sent_age, released_age }
    }

    fn create_sent(binary: &[u8], time_ms: i64) -> Candidate {
        create_candidate(binary, SendState::Sent { time_ms }, 0)
    }

    fn create_packet(bytes: &[u8], age_s: u64) -> PacketView<'_> {
        PacketView { port_index: 0, bytes, age: Duration::from_secs(age_s) }
    }

    fn create_issue(candidate_index: usize, packet_index: impl Into<Option<usize>>) -> Decision {
        Issue { candidate_index, packet_index: packet_index.into() }
    }

    #[test]
    fn issue_commands_of_a_restart_first_and_identical_ones_once_each() {
        let candidates = [302, 301, 150].map(|time_ms| create_sent(PACKET, time_ms));
        let decisions = match_packets(&candidates, &[create_packet(PACKET, 0), create_packet(PACKET, 0)]);
        assert_eq!(decisions, [create_issue(2, None), create_issue(1, 0), create_issue(0, 1)]);
    }

    #[test]
    fn fail_entry_without_packet_unless_a_restart_explains_it() {
        let create_overdue = |binary, time_ms| create_candidate(binary, SendState::Sent { time_ms }, 10);
        let candidates = [create_overdue(PACKET, 99), create_overdue(PACKET, 201), create_overdue(&PACKET[..6], 150)];
        assert_eq!(match_packets(&candidates, &[]), [FailEntry(0), FailEntry(1), FailEntry(2)]);
        assert_eq!(match_packets(&[create_sent(PACKET, 201)], &[]), []);
        let candidates = [create_overdue(PACKET, 201), create_sent(PACKET, 300)];
        assert_eq!(match_packets(&candidates, &[create_packet(PACKET, 0)]), [FailEntry(0), create_issue(1, 0)]);
    }

    #[test]
    fn fail_released_entry_that_no_link_sends() {
        let create_released =
            |released_age| Candidate { released_age, ..create_candidate(PACKET, SendState::Released, 0) };
        assert_eq!(match_packets(&[RELEASE_TIMEOUT / 2, RELEASE_TIMEOUT].map(create_released), &[]), [FailEntry(1)]);
    }

    #[test]
    fn keep_order_of_a_port_while_an_entry_is_unconfirmed() {
        let candidates = [create_candidate(PACKET, SendState::Released, 0), create_sent(OTHER_PACKET, 300)];
        let list_packets = |age_s| [create_packet(PACKET, age_s), create_packet(OTHER_PACKET, age_s)];
        assert_eq!(match_packets(&candidates, &list_packets(0)), []);
        assert_eq!(match_packets(&candidates, &list_packets(3)), [create_issue(0, 0), create_issue(1, 1)]);
    }

    #[test]
    fn reject_repeated_packet_and_that_of_another_port_or_a_queued_entry() {
        let with_checksum = [PACKET, &[7, 7]].concat();
        let candidates = [create_sent(PACKET, 300), create_candidate(OTHER_PACKET, SendState::Queued, 0)];
        let packets = [
            PacketView { port_index: 1, ..create_packet(PACKET, 3) },
            create_packet(&with_checksum, 3),
            create_packet(&with_checksum, 3),
            create_packet(OTHER_PACKET, 3),
        ];
        assert_eq!(
            match_packets(&candidates, &packets),
            [RejectPacket(0), create_issue(0, 1), RejectPacket(2), RejectPacket(3)]
        );
    }
}
