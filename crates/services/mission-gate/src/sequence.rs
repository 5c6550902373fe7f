//! Runs the telecommands of a port in their order of arrival; see `journal/mission-gate-order.md`.
//!
//! Each order names as its predecessor the port's newest command that can still run, so the satellite enforces the order without
//! a round trip. A command that can never succeed thereby blocks its successors for good, and only that makes it safe to issue
//! their packets again. A command leaves its port only on what a status shows, and never on a failed read.

#[cfg(test)]
mod model;
mod repetition;

use crate::GateEvent;
use crate::command_view::{CommandView, Progress};
use crate::open_commands::OpenRole;
use crate::port_ledger::{CommandLookup, PortLedger};
use crate::queue::{Queue, QueuedCommand, UNSUBMITTED_EPOCH};
use crate::yamcs::RecordState;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use orbital_protocol::{CommandId, LogId, NodeId};
use repetition::{Obstacle, find_obstacle};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The commands of one lookup.
const LOOKUP_COMMAND_COUNT: usize = 64;
/// An operator who cancels a port's commands one by one would otherwise have the rest issued again after each.
const REPETITION_DELAY: Duration = Duration::from_secs(2);

/// While a center is unread, a command counts as lost only if no read has found it for this long, since a mirror can answer late.
const LOST_COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// Marks a command of an ordered port.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequenceMember {
    /// The satellite and the configured input, which a restart keeps.
    pub port: String,
    /// The blocked command whose packet this one repeats.
    pub replaces: Option<CommandId>,
}

/// A metadata key and its command.
type OpenCommand = (u64, QueuedCommand);

pub(crate) struct SequenceFollower<'a, L> {
    ledger: &'a L,
    queue: &'a Queue,
    report_event: &'a dyn Fn(&GateEvent),
    log_event: &'a dyn Fn(&GateEvent),
    /// By port, since when its repetitions have waited for an unread center.
    wait_starts: RefCell<BTreeMap<String, Instant>>,
    /// By port, the first command that its reads have missed, and since when.
    miss_starts: RefCell<BTreeMap<String, (u64, Instant)>>,
}

impl<'a, L: PortLedger> SequenceFollower<'a, L> {
    pub fn new(
        ledger: &'a L,
        queue: &'a Queue,
        report_event: &'a dyn Fn(&GateEvent),
        log_event: &'a dyn Fn(&GateEvent),
    ) -> Self {
        Self {
            ledger,
            queue,
            report_event,
            log_event,
            wait_starts: RefCell::default(),
            miss_starts: RefCell::default(),
        }
    }

    /// Removes each open command from the queue once it has ended, and issues the packets that it blocks again.
    pub async fn follow_sequences(&self) -> Infallible {
        let mut failures = crate::failures::FailureCounter::default();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let ports = self.queue.read_state(|state| Vec::from_iter(state.open_commands.list_ports().cloned()));
            for (port, result) in ports.iter().zip(join_all(ports.iter().map(|port| self.advance_port(port))).await) {
                if let Err(error) = result {
                    failures.report_failure(format_args!("the open telecommands of port {port} wait: {error:#}"));
                }
            }
        }
    }

    async fn advance_port(&self, port: &str) -> anyhow::Result<()> {
        self.check_repetitions(port).await?;
        let mut window_size = 1;
        loop {
            let window = self.list_commands(port, |_| true, window_size);
            let lookups = self.read_commands(port, &window).await?;
            self.record_open_group(port, &window, &lookups);
            let is_loss_certain = self.record_misses(port, &window, &lookups);
            // The commands before this one are lost or late. Each stays until a later command shows what has become of it.
            let decisive = lookups.iter().enumerate().find_map(|(index, lookup)| {
                Some((index, lookup.get_view().filter(|view| !is_undecided(view, index))?))
            });
            let Some((index, view)) = decisive else {
                if window.len() < window_size {
                    self.remove_expired_commands(port, &window);
                    return Ok(());
                }
                window_size *= 2;
                continue;
            };
            let (skipped, (key, _)) = (&window[..index], &window[index]);
            match view.progress {
                Progress::Succeeded => {
                    let has_succeeded = |lookup: &CommandLookup| {
                        lookup.get_view().is_some_and(|view| view.progress == Progress::Succeeded)
                    };
                    let last_index = lookups.iter().rposition(has_succeeded).unwrap_or(index);
                    self.remove_commands(window[..=last_index].iter().map(|(key, _)| *key));
                }
                _ if view.progress.is_stopped() && (view.open_members.is_empty() || view.chosen_member.is_some()) => {
                    // An unread command may have blocked this one by giving way to a replacement, which it must then follow.
                    if lookups[..index].iter().any(is_unread) && !(view.is_cancelled && is_loss_certain) {
                        return Ok(());
                    }
                    return self.repeat_successors(port, skipped, &window[index], view).await;
                }
                Progress::Ended if view.open_members.is_empty() => self.remove_commands([*key]),
                _ => {
                    self.remove_expired_commands(port, skipped);
                    return Ok(());
                }
            }
            window_size = LOOKUP_COMMAND_COUNT;
        }
    }

    fn record_open_group(&self, port: &str, commands: &[OpenCommand], lookups: &[CommandLookup]) {
        let has_open_member =
            |lookup: &CommandLookup| lookup.get_view().is_some_and(|view| !view.open_members.is_empty());
        let id = lookups.iter().position(has_open_member).map(|index| commands[index].1.order.compute_id());
        if self.queue.read_state(|state| state.open_group_ids.get(port).copied().flatten() != id) {
            self.queue.update_state(|update| _ = update.state.open_group_ids.insert(port.to_owned(), id));
        }
    }

    /// Returns whether the unread ones among the port's oldest `commands` have been missing for long enough.
    fn record_misses(&self, port: &str, commands: &[OpenCommand], lookups: &[CommandLookup]) -> bool {
        let mut miss_starts = self.miss_starts.borrow_mut();
        let missed = commands.iter().zip(lookups).filter(|(_, lookup)| is_unread(lookup)).map(|(command, _)| command);
        let Some((first_key, _)) = missed.clone().next() else {
            // A shorter read says nothing about a later command.
            miss_starts.retain(|other, (key, _)| other != port || commands.last().is_some_and(|(last, _)| last < key));
            return false;
        };
        let (key, start) = miss_starts.entry(port.to_owned()).or_insert((*first_key, Instant::now()));
        if key != first_key {
            (*key, *start) = (*first_key, Instant::now());
        }
        // A burn may be approved and on board, so only the end of its log shows that it is lost.
        let may_be_lost =
            |(_, command): &OpenCommand| command.order.is_routine_only() || !self.ledger.is_log_open(command.log);
        start.elapsed() >= LOST_COMMAND_TIMEOUT && missed.into_iter().all(may_be_lost)
    }

    /// Returns up to `max_count` of the port's selected open commands, oldest first.
    fn list_commands(
        &self,
        port: &str,
        mut is_selected: impl FnMut(&QueuedCommand) -> bool,
        max_count: usize,
    ) -> Vec<OpenCommand> {
        self.queue.read_state(|state| {
            let selected = state.open_commands.list_commands(port).filter(|(_, command)| is_selected(command));
            selected.take(max_count).map(|(key, command)| (key, command.clone())).collect()
        })
    }

    /// Returns the center that has most recently answered for `port`.
    fn find_center(&self, port: &str) -> Option<NodeId> {
        self.queue.read_state(|state| Some(state.open_commands.list_commands(port).next_back()?.1.log.center))
    }

    async fn read_commands(&self, port: &str, commands: &[OpenCommand]) -> anyhow::Result<Vec<CommandLookup>> {
        let ids = Vec::from_iter(commands.iter().map(|(_, command)| command.order.compute_id()));
        match self.find_center(port) {
            Some(center) if !ids.is_empty() => self.ledger.read_commands(center, &ids).await,
            _ => Ok(Vec::new()),
        }
    }

    fn remove_commands(&self, keys: impl IntoIterator<Item = u64>) {
        self.queue.update_state(|update| keys.into_iter().for_each(|key| update.remove_open_command(key)));
    }

    /// Removes those of the port's oldest `commands` that neither can start nor are followed by a command that can.
    fn remove_expired_commands(&self, port: &str, commands: &[OpenCommand]) {
        let now = self.ledger.get_time();
        let expired = commands.iter().take_while(|(_, command)| now > command.order.not_after);
        let ids = BTreeSet::from_iter(expired.clone().map(|(_, command)| command.order.compute_id()));
        let is_awaiting = |command: &QueuedCommand| {
            now <= command.order.not_after && command.order.predecessor.is_some_and(|id| ids.contains(&id))
        };
        let has_queued_command = self.queue.read_state(|state| state.list_queued_commands(port).next().is_some());
        if !ids.is_empty() && !has_queued_command && self.list_commands(port, is_awaiting, 1).is_empty() {
            self.remove_commands(expired.map(|(key, _)| *key));
        }
    }

    /// Lists the commands that follow `head`, directly or through others.
    fn list_successors(&self, port: &str, head: &QueuedCommand) -> Vec<OpenCommand> {
        let mut ids = BTreeSet::from([head.order.compute_id()]);
        let is_successor = |command: &QueuedCommand| {
            command.order.predecessor.is_some_and(|id| ids.contains(&id)) && ids.insert(command.order.compute_id())
        };
        self.list_commands(port, is_successor, usize::MAX)
    }

    /// Replaces the stopped `head` and its successors with the member of its group that is in force, and with new orders for the
    /// packets that must still run. `skipped` are the port's commands before `head`.
    async fn repeat_successors(
        &self,
        port: &str,
        skipped: &[OpenCommand],
        head: &OpenCommand,
        view: &CommandView,
    ) -> anyhow::Result<()> {
        let is_head_blocked = view.progress == Progress::Blocked && head.1.role != OpenRole::GroupMember;
        let list_blocked = || {
            let head_packet = (is_head_blocked && view.chosen_member.is_none()).then(|| head.clone());
            Vec::from_iter(head_packet.into_iter().chain(self.list_successors(port, &head.1)))
        };
        if !list_blocked().is_empty() {
            tokio::time::sleep(REPETITION_DELAY).await;
        }
        let blocked = list_blocked();
        let blocked_ids =
            BTreeSet::from_iter(blocked.iter().chain([head]).map(|(_, command)| command.order.compute_id()));
        let mut obstacles = BTreeMap::new();
        for commands in blocked.chunks(LOOKUP_COMMAND_COUNT) {
            for ((key, command), lookup) in commands.iter().zip(self.read_commands(port, commands).await?) {
                let mut members = lookup.get_view().into_iter().flat_map(|view| &view.open_members);
                if members.any(|member| member.predecessor.is_none_or(|id| !blocked_ids.contains(&id))) {
                    // The later packets must not overtake that member.
                    return Ok(());
                }
                let obstacle = find_obstacle(command, &lookup, self.ledger.get_time());
                obstacles.extend(obstacle.map(|cause| (*key, cause)));
            }
        }
        // Operators give up a lost command by cancelling the next one. It must not run later, when its center returns.
        let is_abandoning = view.chosen_member.is_none() && (view.is_cancelled || view.progress == Progress::Blocked);
        let abandoned = if is_abandoning { skipped } else { &[] };
        let now = self.ledger.get_time();
        let lost = abandoned
            .iter()
            .map(|(_, command)| command)
            .filter(|command| command.role != OpenRole::GroupMember && now <= command.order.get_start_deadline());
        let lost_orders = Vec::from_iter(lost.clone().map(|command| command.order.clone()));
        // The event goes first, since after a restart the cancellation would look like an operator's.
        let reason = "it is lost and the next command has ended, so the gate cancels it; it may have run";
        lost.for_each(|command| (self.log_event)(&command.describe_failure(reason.into())));
        if let Some(center) = self.find_center(port).filter(|_| !lost_orders.is_empty()) {
            self.ledger.cancel_orders(center, &lost_orders).await?;
        }
        // A queued command may name a blocked one, and must join the port first. A closed queue issues nothing more.
        self.queue.wait_until(|state| !state.is_closed && state.list_queued_commands(port).next().is_none()).await;
        let blocked = list_blocked();
        if blocked.iter().chain([head]).any(|(_, command)| command.role == OpenRole::UncheckedRepetition) {
            return Ok(());
        }
        let mut failures = Vec::new();
        self.queue.update_state(|update| {
            abandoned.iter().chain([head]).chain(&blocked).for_each(|(key, _)| update.remove_open_command(*key));
            if let Some(order) = view.open_members.iter().find(|order| Some(order.compute_id()) == view.chosen_member) {
                let member = QueuedCommand { order: order.clone(), yamcs_key: None, ..head.1.clone() };
                update.set_open_command(head.0, QueuedCommand { role: OpenRole::GroupMember, ..member });
            }
            for (key, command) in blocked.iter().filter(|(_, command)| command.role == OpenRole::Packet) {
                match obstacles.get(key) {
                    None => {
                        update.set_yamcs_state(command.yamcs_key, RecordState::Queued);
                        update.append_command(self.create_repetition(command));
                    }
                    Some(Obstacle::Cancelled) => {}
                    Some(obstacle) => failures.push(command.describe_failure(obstacle.to_string())),
                }
            }
        });
        failures.iter().for_each(self.log_event);
        Ok(())
    }

    fn create_repetition(&self, command: &QueuedCommand) -> QueuedCommand {
        let replaces = Some(command.order.compute_id());
        QueuedCommand {
            order: self.ledger.create_repetition(&command.order),
            sequence: command.sequence.clone().map(|member| SequenceMember { replaces, ..member }),
            log: LogId { epoch: UNSUBMITTED_EPOCH, ..command.log },
            ..*command
        }
    }
}

fn is_unread(lookup: &CommandLookup) -> bool {
    matches!(lookup, CommandLookup::Missing { has_unread_center: true })
}

/// A command behind the oldest one stays after its end, since it links its successors to the earlier ones.
fn is_undecided(view: &CommandView, index: usize) -> bool {
    (view.progress == Progress::Unknown || (view.progress == Progress::Ended && index > 0))
        && view.open_members.is_empty()
}
