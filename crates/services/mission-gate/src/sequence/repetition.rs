//! Signs a repetition only if the command that it repeats has no cancellation.
//!
//! The gate logs the repetition unsigned, and then reads that command. A client logs its cancellation, and then looks for a
//! repetition. Both write to one center and read it, so at least one of the two sees the other.

use super::{LOOKUP_COMMAND_COUNT, OpenCommand, SequenceFollower};
use crate::command_finality::LoggedCommand;
use crate::command_view::Progress;
use crate::open_commands::OpenRole;
use crate::port_ledger::{CommandLookup, PortLedger};
use crate::queue::QueuedCommand;
use orbital_client::EntryLocation;
use orbital_protocol::{CommandClass, CommandError, Hash, MissionTime, NodeId};
use std::time::Duration;
use tokio::time::Instant;

/// How long a repetition waits for the centers besides the deciding one. They hold a cancellation alone only if its client has
/// failed, and without a WAN they never answer.
const UNREAD_CENTER_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a blocked packet is not issued again.
#[derive(Debug, thiserror::Error)]
pub(super) enum Obstacle {
    #[error("it is cancelled")]
    Cancelled,
    #[error("its predecessor has not succeeded, so it never runs, and its last start time has passed")]
    Expired,
    #[error("its predecessor has not succeeded, so it never runs, and no center has its entry")]
    Lost,
    #[error("its predecessor has not succeeded, and the satellite has refused it or has lost its disk")]
    Void,
    #[error("its predecessor has not succeeded, so it never runs, and it has a replacement or an alternative")]
    Superseded,
    #[error("its predecessor has not succeeded, so it never runs, and it is no longer valid: {0}")]
    Invalid(CommandError),
}

/// `lookup` is that of the blocked order of the packet of `command`. `None` denies a cancellation only for the centers read.
pub(super) fn find_obstacle(command: &QueuedCommand, lookup: &CommandLookup, now: MissionTime) -> Option<Obstacle> {
    match lookup {
        CommandLookup::Found(view) if view.is_cancelled => Some(Obstacle::Cancelled),
        _ if now > command.order.get_start_deadline() => Some(Obstacle::Expired),
        CommandLookup::Found(view) if view.is_superseded => Some(Obstacle::Superseded),
        CommandLookup::Found(view) => view.is_void.then_some(Obstacle::Void),
        CommandLookup::Missing { has_unread_center } => (!has_unread_center).then_some(Obstacle::Lost),
    }
}

/// What the gate does with an unchecked repetition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// Logs it unsigned at the deciding center too, and checks it again.
    Announce(NodeId),
    Sign(NodeId),
    /// Leaves it to its operators, who must approve it or have acted on it.
    Release,
    Cancel,
}

impl<L: PortLedger> SequenceFollower<'_, L> {
    /// Decides on the unchecked repetitions of `port`. Fails if one of them has to wait.
    pub(super) async fn check_repetitions(&self, port: &str) -> anyhow::Result<()> {
        let is_unchecked = |command: &QueuedCommand| command.role == OpenRole::UncheckedRepetition;
        let unchecked = self.list_commands(port, is_unchecked, usize::MAX);
        let Some(center) = self.find_center(port).filter(|_| !unchecked.is_empty()) else { return Ok(()) };
        let wait_start = *self.wait_starts.borrow_mut().entry(port.to_owned()).or_insert_with(Instant::now);
        let mut waiting_count = 0;
        for commands in unchecked.chunks(LOOKUP_COMMAND_COUNT) {
            let needs_all_centers = wait_start.elapsed() < UNREAD_CENTER_TIMEOUT;
            waiting_count += self.check_commands(center, commands, needs_all_centers).await?;
        }
        anyhow::ensure!(
            waiting_count == 0,
            "{waiting_count} repeated packets are unsigned, since a center that does not answer may have their cancellations"
        );
        self.wait_starts.borrow_mut().remove(port);
        Ok(())
    }

    /// Returns how many of `commands` remain unchecked.
    async fn check_commands(
        &self,
        center: NodeId,
        commands: &[OpenCommand],
        needs_all_centers: bool,
    ) -> anyhow::Result<usize> {
        let list_ids = |(_, command): &OpenCommand| {
            [command.get_repeated_id().expect("an unchecked command is a repetition"), command.order.compute_id()]
        };
        let original_ids = Vec::from_iter(commands.iter().map(|open| list_ids(open)[0]));
        let deciding_centers = self.ledger.find_repetition_centers(center, &original_ids).await?;
        let lookups = self.ledger.read_commands(center, &Vec::from_iter(commands.iter().flat_map(list_ids))).await?;
        let mut batches = Vec::<(Action, Vec<_>)>::new();
        let mut waiting_count = commands.len();
        for ((open, pair), deciding_center) in commands.iter().zip(lookups.chunks(2)).zip(deciding_centers) {
            let action = self.select_action(&open.1, &pair[0], &pair[1], deciding_center, needs_all_centers);
            if let Some((action, obstacle)) = action {
                let item = (open, pair[1].get_view(), obstacle);
                match batches.last_mut() {
                    Some((last_action, batch)) if *last_action == action => batch.push(item),
                    _ => batches.push((action, vec![item])),
                }
            }
        }
        for (action, batch) in batches {
            let orders = Vec::from_iter(batch.iter().map(|((_, command), ..)| command.order.clone()));
            let entries = match action {
                Action::Announce(center) => self.ledger.log_orders(center, &orders, false).await?,
                Action::Sign(center) => self.ledger.log_orders(center, &orders, true).await?,
                Action::Cancel => self.ledger.cancel_orders(center, &orders).await.map(|()| Vec::new())?,
                Action::Release => Vec::new(),
            };
            for (index, ((key, command), view, obstacle)) in batch.into_iter().enumerate() {
                let entry = entries.get(index).copied().or(view.map(|view| (view.location, view.leaf_hash)));
                let log = entries.get(index).map_or(command.log, |(location, _)| location.log);
                let role = match (action, &obstacle) {
                    (Action::Announce(_), _) => OpenRole::UncheckedRepetition,
                    (_, Some(_)) => OpenRole::StoppedRepetition,
                    (_, None) => OpenRole::Packet,
                };
                waiting_count -= usize::from(role != OpenRole::UncheckedRepetition);
                match (action, obstacle, entry) {
                    (Action::Announce(_), ..) | (_, Some(Obstacle::Cancelled), _) | (_, None, None) => {}
                    (_, Some(obstacle), _) => (self.log_event)(&command.describe_failure(obstacle.to_string())),
                    (_, None, Some(entry)) => {
                        let is_signed = action != Action::Release || view.is_some_and(|view| view.is_signed);
                        self.report_repetition(command, entry, is_signed);
                    }
                }
                let command = QueuedCommand { role, log, ..command.clone() };
                self.queue.update_state(|update| update.set_open_command(*key, command));
            }
        }
        Ok(waiting_count)
    }

    /// Returns `None` if `command` has to wait. `original` is the lookup of the command that it repeats.
    fn select_action(
        &self,
        command: &QueuedCommand,
        original: &CommandLookup,
        repetition: &CommandLookup,
        deciding_center: Option<NodeId>,
        needs_all_centers: bool,
    ) -> Option<(Action, Option<Obstacle>)> {
        let view = repetition.get_view();
        if view.is_some_and(|view| view.is_cancelled) {
            return Some((Action::Release, Some(Obstacle::Cancelled)));
        }
        let obstacle = find_obstacle(command, original, self.ledger.get_time());
        let is_cancelled = matches!(obstacle, Some(Obstacle::Cancelled));
        if !is_cancelled && view.is_some_and(|view| view.is_signed) {
            return Some((Action::Release, None));
        }
        let needs_signature = match (obstacle, self.ledger.classify_order(&command.order)) {
            (Some(obstacle), _) => return Some((Action::Cancel, Some(obstacle))),
            (None, Err(error)) => return Some((Action::Cancel, Some(Obstacle::Invalid(error)))),
            (None, Ok((_, needs_signature))) => needs_signature,
        };
        let (center, unread_centers) = (deciding_center?, &original.get_view()?.unread_centers);
        if unread_centers.contains(&center) || (needs_all_centers && !unread_centers.is_empty()) {
            return None;
        }
        // A hazardous order that has lost its entry is never logged again.
        let is_logged = view.is_some_and(|view| view.progress == Progress::Open && !view.is_superseded);
        let action = match needs_signature && (is_logged || command.order.is_routine_only()) {
            _ if command.log.center != center => Action::Announce(center),
            true => Action::Sign(center),
            false => Action::Release,
        };
        Some((action, None))
    }

    fn report_repetition(
        &self,
        command: &QueuedCommand,
        (location, leaf_hash): (EntryLocation, Hash),
        is_signed: bool,
    ) {
        let class = self.ledger.classify_order(&command.order).map_or(CommandClass::Hazardous, |(class, _)| class);
        (self.report_event)(&command.describe_logging(class, is_signed, location));
        let mut displaced = None;
        let logged = LoggedCommand::new(command, location, leaf_hash);
        self.queue.update_state(|update| displaced = update.push_logged_command(logged));
        displaced.iter().for_each(self.log_event);
    }
}
