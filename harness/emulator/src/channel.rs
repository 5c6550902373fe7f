//! The model of all space links.

use orbital_config::LinkConditions;
use orbital_contact_plan::ContactPlan;
use orbital_link::modem::Carrier;
use orbital_protocol::{MissionTime, NodeId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Geometric};
use std::collections::{BTreeMap, VecDeque};

/// A modem drops a datagram that would wait longer than this for the transmitter.
const MAX_QUEUE_DELAY_US: u64 = 30_000_000;
/// A modem drops a datagram while this many of its predecessors have not arrived.
const MAX_QUEUE_LENGTH: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChannelEvent {
    /// The transmitter of `node` toward `peer` went up, changed its rate, or went down.
    Carrier { node: NodeId, peer: NodeId, bytes_per_s: Option<u32> },
    /// A datagram arrives. It may have bit errors, and is truncated if the pass ended during its transmission.
    Datagram { sender: NodeId, receiver: NodeId, datagram: Vec<u8> },
    /// Follows the event that reports the carrier as down.
    PassEnded(PassRecord),
}

/// One direction of one pass. Contacts of one direction that overlap or touch form one pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PassRecord {
    pub sender: u16,
    pub receiver: u16,
    pub start_ms: u64,
    pub end_ms: u64,
    /// Every byte that the sender gave to its modem during the pass, whether or not it arrived.
    pub sent_bytes: u64,
}

/// (sender, receiver).
type Direction = (NodeId, NodeId);

/// One direction while its carrier is up.
struct Link {
    bytes_per_s: u32,
    start: MissionTime,
    sent_bytes: u64,
    /// Datagrams whose last byte has not left. The first one is being transmitted.
    queue: VecDeque<Vec<u8>>,
    queued_bytes: u64,
    /// When the first byte of `queue[0]` left, as if the current rate had applied throughout.
    transmit_start_us: u64,
}

/// Equal inputs and an equal seed give equal events.
pub struct Channel {
    conditions: LinkConditions,
    random: ChaCha8Rng,
    /// Future changes of rate in time order; rate 0 ends a pass.
    rate_changes: VecDeque<(MissionTime, Direction, u32)>,
    links: BTreeMap<Direction, Link>,
    /// When the next datagram of any link has left.
    first_transmit_end_us: Option<u64>,
    /// Keyed by time, then by order of creation.
    events: BTreeMap<(MissionTime, u64), ChannelEvent>,
    event_count: u64,
}

impl Link {
    fn get_transmit_end_us(&self) -> Option<u64> {
        Some(self.transmit_start_us + self.compute_duration_us(self.queue.front()?.len() as u64))
    }

    fn compute_duration_us(&self, byte_count: u64) -> u64 {
        (byte_count * 1_000_000).div_ceil(u64::from(self.bytes_per_s))
    }

    /// Returns how many bytes of `queue[0]` have left.
    fn count_transmitted_bytes(&self, time_us: u64) -> u64 {
        let elapsed_us = if self.queue.is_empty() { 0 } else { time_us.saturating_sub(self.transmit_start_us) };
        elapsed_us * u64::from(self.bytes_per_s) / 1_000_000
    }
}

impl Channel {
    /// `plan` lists the contacts that really occur. Where contacts overlap, the highest rate applies.
    pub fn new(plan: &ContactPlan, conditions: LinkConditions, seed: u64) -> Self {
        Self {
            conditions,
            random: ChaCha8Rng::seed_from_u64(seed),
            rate_changes: compute_rate_changes(plan),
            links: BTreeMap::new(),
            first_transmit_end_us: None,
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Follows `plan` from `now` on. A pass in progress continues if `plan` has it too.
    pub fn replace_plan(&mut self, now: MissionTime, plan: &ContactPlan) {
        self.advance_time(now);
        self.rate_changes = compute_rate_changes(plan);
        let mut rates: BTreeMap<Direction, u32> = self.links.keys().map(|&direction| (direction, 0)).collect();
        while let Some((_, direction, bytes_per_s)) = self.rate_changes.pop_front_if(|change| change.0 <= now) {
            rates.insert(direction, bytes_per_s);
        }
        for (direction, bytes_per_s) in rates {
            if self.links.get(&direction).map_or(0, |link| link.bytes_per_s) != bytes_per_s {
                self.change_rate(now, direction, bytes_per_s);
            }
        }
    }

    /// Queues a datagram at the sender's modem, which drops it if the carrier is down or its queue is full.
    /// `now` must not decrease between calls.
    pub fn send_datagram(&mut self, now: MissionTime, sender: NodeId, receiver: NodeId, datagram: Vec<u8>) {
        self.advance_time(now);
        let Some(link) = self.links.get_mut(&(sender, receiver)) else { return };
        link.sent_bytes += datagram.len() as u64;
        if link.queue.is_empty() {
            link.transmit_start_us = now.0 * 1000;
        } else if link.queue.len() >= MAX_QUEUE_LENGTH
            || link.compute_duration_us(link.queued_bytes) > MAX_QUEUE_DELAY_US
        {
            return;
        }
        link.queued_bytes += datagram.len() as u64;
        link.queue.push_back(datagram);
        self.first_transmit_end_us = link.get_transmit_end_us().into_iter().chain(self.first_transmit_end_us).min();
    }

    /// Returns the next event that is due at `now`.
    pub fn poll_event(&mut self, now: MissionTime) -> Option<ChannelEvent> {
        self.advance_time(now);
        self.events.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    /// Returns when to call [`Self::poll_event`] next. It changes with every datagram that is sent.
    pub fn get_deadline(&self) -> Option<MissionTime> {
        let deadlines = [
            self.first_transmit_end_us.map(|time_us| self.compute_arrival_time(time_us)),
            self.rate_changes.front().map(|&(time, ..)| time),
            self.events.first_key_value().map(|(&(time, _), _)| time),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Returns the carriers of `node` that are up, for a node that starts during a pass.
    pub fn get_carriers(&self, node: NodeId) -> Vec<Carrier> {
        (self.links.range((node, NodeId(0))..=(node, NodeId(u16::MAX))))
            .map(|(&(_, peer), link)| Carrier { peer, bytes_per_s: link.bytes_per_s })
            .collect()
    }

    fn advance_time(&mut self, now: MissionTime) {
        while let Some((time, direction, bytes_per_s)) = self.rate_changes.pop_front_if(|change| change.0 <= now) {
            self.complete_transmissions(time);
            self.change_rate(time, direction, bytes_per_s);
        }
        self.complete_transmissions(now);
    }

    fn complete_transmissions(&mut self, time: MissionTime) {
        if self.first_transmit_end_us.is_none_or(|end_us| end_us > time.0 * 1000) {
            return;
        }
        let mut completed = Vec::new();
        for (&direction, link) in &mut self.links {
            while let Some(end_us) = link.get_transmit_end_us().filter(|&end_us| end_us <= time.0 * 1000)
                && let Some(datagram) = link.queue.pop_front()
            {
                link.transmit_start_us = end_us;
                link.queued_bytes -= datagram.len() as u64;
                completed.push((end_us, direction, datagram));
            }
        }
        for (end_us, direction, datagram) in completed {
            self.propagate_datagram(end_us, direction, datagram);
        }
        self.update_first_transmit_end();
    }

    fn update_first_transmit_end(&mut self) {
        self.first_transmit_end_us = self.links.values().filter_map(Link::get_transmit_end_us).min();
    }

    fn change_rate(&mut self, time: MissionTime, direction: Direction, bytes_per_s: u32) {
        let time_us = time.0 * 1000;
        let (node, peer) = direction;
        self.push_event(
            time,
            ChannelEvent::Carrier { node, peer, bytes_per_s: Some(bytes_per_s).filter(|&rate| rate > 0) },
        );
        let mut link = self.links.remove(&direction).unwrap_or_else(|| Link {
            bytes_per_s,
            start: time,
            sent_bytes: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            transmit_start_us: time_us,
        });
        let transmitted_bytes = link.count_transmitted_bytes(time_us);
        if bytes_per_s > 0 {
            link.bytes_per_s = bytes_per_s;
            link.transmit_start_us = time_us.saturating_sub(link.compute_duration_us(transmitted_bytes));
            self.links.insert(direction, link);
            return self.update_first_transmit_end();
        }
        self.update_first_transmit_end();
        if let Some(mut datagram) = link.queue.pop_front()
            && transmitted_bytes > 0
        {
            datagram.truncate(transmitted_bytes as usize);
            self.propagate_datagram(time_us, direction, datagram);
        }
        let start_ms = link.start.0;
        let end_ms = time.0;
        let sent_bytes = link.sent_bytes;
        let record = PassRecord { sender: node.0, receiver: peer.0, start_ms, end_ms, sent_bytes };
        self.push_event(time, ChannelEvent::PassEnded(record));
    }

    fn propagate_datagram(&mut self, transmit_end_us: u64, (sender, receiver): Direction, mut datagram: Vec<u8>) {
        if self.random.random::<f64>() < self.conditions.loss {
            return;
        }
        if let Ok(error_distance) = Geometric::new(self.conditions.bit_error_rate) {
            let mut bit = error_distance.sample(&mut self.random);
            while bit < datagram.len() as u64 * 8 {
                datagram[(bit / 8) as usize] ^= 1 << (bit % 8);
                bit = error_distance.sample(&mut self.random).saturating_add(bit + 1);
            }
        }
        self.push_event(
            self.compute_arrival_time(transmit_end_us),
            ChannelEvent::Datagram { sender, receiver, datagram },
        );
    }

    fn compute_arrival_time(&self, transmit_end_us: u64) -> MissionTime {
        MissionTime(transmit_end_us.div_ceil(1000).saturating_add(self.conditions.delay_ms))
    }

    fn push_event(&mut self, time: MissionTime, event: ChannelEvent) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }
}

fn compute_rate_changes(plan: &ContactPlan) -> VecDeque<(MissionTime, Direction, u32)> {
    let mut boundaries = BTreeMap::<_, Vec<_>>::new();
    for contact in plan.get_contacts() {
        let direction = (contact.sender, contact.receiver);
        boundaries.entry((contact.start, direction)).or_default().push(contact);
        boundaries.entry((contact.end, direction)).or_default();
    }
    let mut open_contacts = BTreeMap::<Direction, Vec<_>>::new();
    let mut changes = VecDeque::new();
    for ((time, direction), starting_contacts) in boundaries {
        let contacts = open_contacts.entry(direction).or_default();
        let get_rate = |contacts: &[&orbital_contact_plan::Contact]| {
            contacts.iter().map(|contact| contact.bytes_per_s).max().unwrap_or(0)
        };
        let previous_rate = get_rate(contacts);
        contacts.retain(|contact| contact.end > time);
        contacts.extend(starting_contacts);
        if get_rate(contacts) != previous_rate {
            changes.push_back((time, direction, get_rate(contacts)));
        }
    }
    changes
}
