//! Reads the new entries of the history, and queues an order for each that has its packet.

use super::YamcsApi;
use super::api::{HistoryEntry, SendState};
use super::comment::{find_execution_time, format_reason};
use super::config::has_prefix;
use super::matching::{Candidate, Decision, PacketView, match_packets};
use super::records::{RecordState, ScanCursor, YamcsRecord};
use crate::failures::FailureCounter;
use crate::queue::{Queue, QueuedCommand};
use crate::{CommandPort, GateEvent};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use orbital_client::Client;
use orbital_config::{MissionClock, UtcScale};
use orbital_protocol::{DEFAULT_TOLERANCE_MS, Hash, MissionTime, SignedCommand};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

const IDLE_SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// While a packet waits.
const BUSY_SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// How often an idle gate reads the older entries that wait in a queue of Yamcs.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(30);
/// Each scan starts this long before the cursor, since an entry is stored some time after its generation.
const SCAN_OVERLAP_MS: i64 = 30_000;
/// The cursor is written once it is this old, so an idle gate seldom syncs.
const CURSOR_INTERVAL_MS: i64 = 10_000;
/// How far the very first scan looks back for commands that wait in a queue of Yamcs.
const FIRST_SCAN_MS: i64 = 86_400_000;
/// A command that was sent this long before the gate's start is still issued. In a longer outage, the operators may have
/// used another link.
const MAX_RESTART_MS: i64 = 10 * 60_000;
/// A restart of Yamcs leaves its queued commands in that state for good, so only this many of the newest are followed.
const MAX_WAITING_COUNT: usize = 1024;
const MAX_PACKET_COUNT: usize = 4096;
const CONCURRENT_READ_COUNT: usize = 8;

#[derive(Clone)]
pub(crate) struct ArrivedPacket {
    pub port_index: usize,
    pub bytes: Bytes,
    pub source: SocketAddr,
    pub time: MissionTime,
}

/// The packets that wait for their entries. The history has their bytes too, so they need no disk.
#[derive(Default)]
pub(crate) struct PacketInbox {
    packets: RefCell<Vec<(ArrivedPacket, Instant)>>,
    arrival: Notify,
}

impl PacketInbox {
    fn is_full(&self) -> bool {
        self.packets.borrow().len() >= MAX_PACKET_COUNT
    }

    pub async fn wait_for_capacity(&self) {
        while self.is_full() {
            sleep(BUSY_SCAN_INTERVAL).await;
        }
    }

    /// Returns `false` if the inbox is full.
    pub fn push_packet(&self, packet: ArrivedPacket) -> bool {
        let mut packets = self.packets.borrow_mut();
        let has_capacity = packets.len() < MAX_PACKET_COUNT;
        packets.extend(has_capacity.then(|| (packet, Instant::now())));
        self.arrival.notify_one();
        has_capacity
    }
}

pub(crate) struct HistoryScanner<'a> {
    pub api: &'a YamcsApi,
    pub client: &'a Client,
    pub clock: MissionClock,
    pub queue: &'a Queue,
    pub inbox: &'a PacketInbox,
    pub ports: &'a [CommandPort],
    /// When the ports were opened.
    pub start_instant: Instant,
    pub create_command: &'a dyn Fn(ArrivedPacket) -> QueuedCommand,
    /// Takes the index of a port.
    pub has_capacity: &'a dyn Fn(usize) -> bool,
    pub log_event: &'a dyn Fn(&GateEvent),
}

impl HistoryScanner<'_> {
    pub async fn follow_history(&self) -> Infallible {
        let previous_run = self.queue.read_state(|state| state.yamcs.cursor.clone());
        let mut state_instants = BTreeMap::new();
        let mut failures = FailureCounter::default();
        let mut next_full_scan = Instant::now();
        loop {
            let is_full = Instant::now() >= next_full_scan || !self.inbox.packets.borrow().is_empty();
            let result = self.scan_history(previous_run.as_ref(), &mut state_instants, is_full).await;
            if is_full && result.is_ok() {
                next_full_scan = Instant::now() + FULL_SCAN_INTERVAL;
            }
            if let Err(error) = result {
                failures.report_failure(format_args!("cannot read Yamcs, so its telecommands wait: {error:#}"));
                sleep(IDLE_SCAN_INTERVAL / 2).await;
            } else if self.inbox.packets.borrow().is_empty() {
                let _is_idle = timeout(IDLE_SCAN_INTERVAL, self.inbox.arrival.notified()).await;
            } else {
                sleep(BUSY_SCAN_INTERVAL).await;
            }
        }
    }

    /// `state_instants` has, for each entry that is released or sent and undecided, when a scan first showed that state.
    async fn scan_history(
        &self,
        previous_run: Option<&ScanCursor>,
        state_instants: &mut BTreeMap<String, (SendState, Instant)>,
        is_full: bool,
    ) -> anyhow::Result<()> {
        let packets = self.inbox.packets.borrow().clone();
        if self.inbox.is_full() {
            // The packets of the other entries wait in their sockets.
            state_instants.values_mut().for_each(|(_, instant)| *instant = Instant::now());
        }
        let scan_instant = Instant::now();
        let now_ms = self.api.fetch_time_ms().await?;
        let start_ms = now_ms - scan_instant.duration_since(self.start_instant).as_millis() as i64;
        let cursor_ms = self.queue.read_state(|state| Some(state.yamcs.cursor.as_ref()?.time_ms.min(now_ms)));
        let scan_start_ms = cursor_ms.unwrap_or(now_ms - FIRST_SCAN_MS) - SCAN_OVERLAP_MS;
        let entries = self.read_entries(scan_start_ms, |id| is_full || state_instants.contains_key(id)).await?;
        let mut candidates = Vec::new();
        let mut records = Vec::new();
        for entry in entries.into_values() {
            let Some(port_index) = self.find_port(&entry.name) else { continue };
            let state = self.queue.read_state(|state| Some(state.yamcs.find_record(&entry.id)?.state.clone()));
            let send_ms = if let SendState::Sent { time_ms } = entry.state { Some(time_ms) } else { None };
            // Before its first scan, a gate may have issued the packet without the history.
            let satellite = self.ports[port_index].satellite;
            let was_served = previous_run.is_some_and(|cursor| cursor.has_served(satellite, &entry.name));
            let is_foreign = !was_served && send_ms.is_some_and(|time_ms| time_ms < start_ms - SCAN_OVERLAP_MS);
            match state {
                None | Some(RecordState::Waiting) if entry.state == SendState::Closed || is_foreign => {
                    records.extend(state.map(|_| create_record(&entry, RecordState::Finished)));
                }
                None | Some(RecordState::Waiting) => {
                    records.extend(state.is_none().then(|| create_record(&entry, RecordState::Waiting)));
                    let mut age = Duration::ZERO;
                    if entry.state != SendState::Queued {
                        let known = state_instants.entry(entry.id.clone()).or_insert((entry.state, Instant::now()));
                        if known.0 != entry.state {
                            *known = (entry.state, Instant::now());
                        }
                        age = scan_instant.saturating_duration_since(known.1);
                    }
                    let (sent_age, released_age) =
                        if send_ms.is_some() { (age, Duration::ZERO) } else { (Duration::ZERO, age) };
                    let restart_times_ms = was_served.then_some(start_ms - MAX_RESTART_MS..=start_ms);
                    candidates.push(Candidate { entry, port_index, restart_times_ms, sent_age, released_age });
                }
                Some(_) => {}
            }
        }
        // A link that has just sent an entry still works on the later ones.
        let sent = candidates.iter().filter(|candidate| candidate.get_send_time_ms().is_some());
        if let Some(sent_ms) = sent.map(|candidate| candidate.entry.generation_ms).min() {
            for candidate in &mut candidates {
                if candidate.entry.state == SendState::Released && candidate.entry.generation_ms >= sent_ms {
                    candidate.released_age = Duration::ZERO;
                    state_instants.insert(candidate.entry.id.clone(), (SendState::Released, Instant::now()));
                }
            }
        }
        let ids = BTreeSet::from_iter(candidates.iter().map(|candidate| &candidate.entry.id));
        state_instants.retain(|id, _| ids.contains(id));
        if self.queue.read_state(|state| state.is_closed) {
            return Ok(());
        }
        if !records.is_empty() {
            self.queue
                .update_state(|update| records.into_iter().for_each(|record| _ = update.set_yamcs_record(record)));
        }
        let views = packets.iter().map(|(packet, instant)| PacketView {
            port_index: packet.port_index,
            bytes: &packet.bytes,
            age: scan_instant.saturating_duration_since(*instant),
        });
        let mut used_indexes = BTreeSet::new();
        let decisions = match_packets(&candidates, &Vec::from_iter(views));
        for decision in decisions {
            match decision {
                // Capacity only shrinks here, so the port's later decisions wait too.
                Decision::Issue { candidate_index, .. }
                    if !(self.has_capacity)(candidates[candidate_index].port_index) => {}
                Decision::Issue { candidate_index, packet_index } => {
                    used_indexes.extend(packet_index);
                    let packet = packet_index.map(|index| packets[index].0.clone());
                    self.queue_command(&candidates[candidate_index], packet, now_ms);
                }
                Decision::RejectPacket(index) => {
                    used_indexes.insert(index);
                    self.reject_packet(&packets[index].0, "Yamcs's command history has no such command".to_owned());
                }
                Decision::FailEntry(index) => self.fail_lost_command(&candidates[index], start_ms),
            }
        }
        let mut indexes = 0..;
        self.inbox.packets.borrow_mut().retain(|_| indexes.next().is_some_and(|index| !used_indexes.contains(&index)));
        // Under the new cursor, a restart would issue an entry that an earlier gate may have issued without the history.
        let may_be_foreign = |candidate: &Candidate| {
            candidate.restart_times_ms.is_none()
                && candidate.get_send_time_ms().is_some_and(|time_ms| time_ms <= start_ms)
        };
        if !candidates.iter().any(may_be_foreign) {
            self.advance_cursor(now_ms, state_instants);
        }
        Ok(())
    }

    /// Returns the entries from `start_ms` on, and the earlier ones that were waiting and `is_selected`, by identifier.
    async fn read_entries(
        &self,
        start_ms: i64,
        is_selected: impl Fn(&str) -> bool,
    ) -> anyhow::Result<BTreeMap<String, HistoryEntry>> {
        let entries = self.api.list_commands(start_ms).await?;
        let mut entries = BTreeMap::from_iter(entries.into_iter().map(|entry| (entry.id.clone(), entry)));
        let waiting = self.queue.read_state(|state| {
            let records = state.yamcs.records.iter().filter(|(_, record)| record.state == RecordState::Waiting);
            let unread = records.filter(|(_, record)| !entries.contains_key(&record.id) && is_selected(&record.id));
            Vec::from_iter(unread.map(|(key, record)| (*key, record.id.clone())))
        });
        let reads = stream::iter(waiting).map(async |(key, id)| anyhow::Ok((key, self.api.fetch_command(&id).await?)));
        for (key, entry) in reads.buffered(CONCURRENT_READ_COUNT).try_collect::<Vec<_>>().await? {
            match entry {
                Some(entry) => drop(entries.insert(entry.id.clone(), entry)),
                None => drop(self.queue.update_state(|update| update.remove_yamcs_record(key))),
            }
        }
        Ok(entries)
    }

    fn find_port(&self, command_name: &str) -> Option<usize> {
        self.ports.iter().position(|port| port.yamcs_commands.iter().any(|prefix| has_prefix(command_name, prefix)))
    }

    fn queue_command(&self, candidate: &Candidate, packet: Option<ArrivedPacket>, now_ms: i64) {
        let entry = &candidate.entry;
        let packet = packet.unwrap_or_else(|| self.restore_packet(candidate, now_ms));
        let mut command = (self.create_command)(packet.clone());
        command.order.extensions.reason = Some(format_reason(entry.username.as_deref(), entry.comment.as_deref()));
        match self.schedule_command(&mut command, entry.comment.as_deref().unwrap_or_default()) {
            Ok(()) => drop(self.queue.update_state(|update| {
                command.yamcs_key = Some(update.set_yamcs_record(create_record(entry, RecordState::Queued)));
                update.append_command(command);
            })),
            Err(reason) => self.fail_command(entry, &packet, format!("It was not issued: {reason}.")),
        }
    }

    /// Returns the packet of an entry, as if it had arrived when it was sent.
    fn restore_packet(&self, Candidate { entry, port_index, .. }: &Candidate, now_ms: i64) -> ArrivedPacket {
        let age_ms = if let SendState::Sent { time_ms } = entry.state { (now_ms - time_ms).max(0) as u64 } else { 0 };
        ArrivedPacket {
            port_index: *port_index,
            bytes: entry.binary.clone().into(),
            source: ([0, 0, 0, 0], 0).into(),
            time: MissionTime(self.clock.get_time().0.saturating_sub(age_ms)),
        }
    }

    fn schedule_command(&self, QueuedCommand { order, .. }: &mut QueuedCommand, comment: &str) -> Result<(), String> {
        let session = self.client.get_session();
        let utc = UtcScale::from_genesis(session.get_genesis());
        if let Some(time) = find_execution_time(comment)? {
            let execute_at = time.resolve_time(utc, order.not_before)?;
            if execute_at < order.not_before {
                let [execute_at, now] = [execute_at, order.not_before].map(|time| utc.format_time(time));
                return Err(format!("execute_at is {execute_at}, but the mission time is already {now}"));
            }
            order.execute_at = Some(execute_at);
            order.not_after = order.not_after.max(execute_at.add_ms(DEFAULT_TOLERANCE_MS));
            let result = SignedCommand::create_unsigned(order.clone()).check_limits(&session.get_head().state.registry);
            result.map_err(|error| error.to_string())?;
        }
        orbital_orders::check_deadlines(order, self.clock.get_time(), utc).map_err(|error| error.to_string())
    }

    fn fail_lost_command(&self, candidate: &Candidate, start_ms: i64) {
        let entry = &candidate.entry;
        let was_sent_earlier = matches!(entry.state, SendState::Sent { time_ms } if time_ms <= start_ms);
        if was_sent_earlier && candidate.restart_times_ms.is_none() {
            self.queue.update_state(|update| _ = update.set_yamcs_record(create_record(entry, RecordState::Finished)));
            return;
        }
        let cause = match entry.state {
            SendState::Released => "no link of Yamcs has sent it",
            _ if was_sent_earlier => "it was sent while the gate was down",
            _ => "its packet has not arrived",
        };
        let reason = format!("The gate has not issued it: {cause}. Send it again, unless another link has carried it.");
        self.fail_command(entry, &self.restore_packet(candidate, start_ms), reason);
    }

    fn fail_command(&self, entry: &HistoryEntry, packet: &ArrivedPacket, reason: String) {
        let record = create_record(entry, RecordState::Failed { reason: reason.clone() });
        self.queue.update_state(|update| _ = update.set_yamcs_record(record));
        self.reject_packet(packet, format!("Yamcs command {:?}: {reason}", entry.id));
    }

    fn reject_packet(&self, ArrivedPacket { port_index, bytes, source, .. }: &ArrivedPacket, reason: String) {
        let (satellite, digest) = (self.ports[*port_index].satellite, Hash::compute(bytes));
        (self.log_event)(&GateEvent::InputRejected {
            satellite,
            source: *source,
            byte_count: bytes.len(),
            digest,
            reason,
        });
    }

    /// Also removes the records that no scan needs any more.
    fn advance_cursor(&self, time_ms: i64, state_instants: &BTreeMap<String, (SendState, Instant)>) {
        let list_prefixes = |port: &CommandPort| {
            Vec::from_iter(port.yamcs_commands.iter().map(|prefix| (port.satellite, prefix.clone())))
        };
        let prefixes = Vec::from_iter(self.ports.iter().flat_map(list_prefixes));
        let is_current = |cursor: &ScanCursor| {
            cursor.prefixes == prefixes && (0..CURSOR_INTERVAL_MS).contains(&(time_ms - cursor.time_ms))
        };
        if self.queue.read_state(|state| state.yamcs.cursor.as_ref().is_some_and(is_current)) {
            return;
        }
        self.queue.update_state(|update| {
            let records = update.state.yamcs.records.iter();
            let old_records = records.filter(|(_, record)| record.generation_ms < time_ms - SCAN_OVERLAP_MS);
            let finished = old_records.clone().filter(|(_, record)| record.state == RecordState::Finished);
            let unsent = old_records
                .filter(|(_, record)| record.state == RecordState::Waiting && !state_instants.contains_key(&record.id));
            let keys = Vec::from_iter(finished.chain(unsent.rev().skip(MAX_WAITING_COUNT)).map(|(key, _)| *key));
            keys.into_iter().for_each(|key| update.remove_yamcs_record(key));
            update.set_yamcs_cursor(ScanCursor { time_ms, prefixes });
        });
    }
}

fn create_record(entry: &HistoryEntry, state: RecordState) -> YamcsRecord {
    YamcsRecord { id: entry.id.clone(), name: entry.name.clone(), generation_ms: entry.generation_ms, state }
}
