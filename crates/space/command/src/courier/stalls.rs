//! The commands that a limit keeps from their gates, as far as a gateway can tell.

use super::session::CourierSession;
use super::{Courier, TagSet};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The first inventory that lists a command can precede the downlink of its outcome.
const MIN_LISTING_COUNT: u32 = 2;

#[derive(Default)]
pub struct Stalls {
    /// The commands that the store has refused or evicted, each with its target and the end of its window.
    unstored: BTreeMap<CommandId, (NodeId, MissionTime)>,
    /// For each command without an outcome, the cause that its target's inventories suggest, and how many in a row have.
    listing_counts: BTreeMap<CommandId, (StallCause, u32)>,
    /// The commands that were sent to their targets since those targets' last inventories.
    uplinked_commands: BTreeSet<CommandId>,
    /// Per target, the loads for whose images it had no space in its last pass.
    displaced_loads: BTreeMap<NodeId, BTreeSet<CommandId>>,
}

impl Stalls {
    pub fn record_uplink(&mut self, command: CommandId) {
        self.uplinked_commands.insert(command);
    }
}

impl Courier {
    /// Lists up to [`LinkReport::MAX_STALLED_COUNT`] commands, those that were sent first.
    pub fn list_stalled_commands(&self) -> Vec<(CommandId, StallCause)> {
        let listed = self.stalls.listing_counts.iter().filter(|(command, (_, count))| {
            let held = self.bundles.find_bundle(**command);
            *count >= MIN_LISTING_COUNT
                && held.is_some_and(|held| !self.outcomes.has_outcome(held.get_order().satellite, **command))
        });
        let unstored = self.stalls.unstored.iter().filter(|(command, (target, _))| {
            self.bundles.find_bundle(**command).is_none() && !self.outcomes.has_outcome(*target, **command)
        });
        let displaced = self.stalls.displaced_loads.values().flatten();
        let displaced = displaced.filter(|command| self.bundles.find_bundle(**command).is_some());
        let withheld = self.cancellations.list_targets().flat_map(|target| {
            let commands = self.list_withheld_commands(&CourierSession::default(), target).into_iter();
            commands.filter(move |command| {
                self.bundles.find_bundle(*command).is_some() && !self.outcomes.has_outcome(target, *command)
            })
        });
        (listed.map(|(command, (cause, _))| (*command, *cause)))
            .chain(displaced.map(|command| (*command, StallCause::ImageNotStored)))
            .chain(unstored.map(|(command, _)| (*command, StallCause::GatewayFull)))
            .chain(self.list_unverifiable_successors().map(|command| (command, StallCause::PredecessorUnverifiable)))
            .chain(withheld.map(|command| (command, StallCause::CancellationPending)))
            .take(LinkReport::MAX_STALLED_COUNT)
            .collect()
    }

    pub(super) fn record_unstored_command(&mut self, command: CommandId, order: &CommandOrder) {
        if self.config.node.is_center() && self.stalls.unstored.len() < LinkReport::MAX_STALLED_COUNT {
            self.stalls.unstored.insert(command, (order.satellite, order.not_after));
        }
    }

    /// See [`super::CourierMessage::BlobRequests`].
    pub(super) fn record_displaced_images(&mut self, peer: NodeId, requests: &[(BlobId, u32)]) {
        let loads = self.bundles.list_target_entries(peer);
        let loads = loads.filter(|(_, held)| held.get_image().is_some_and(|image| requests.contains(&(image, 0))));
        self.stalls.displaced_loads.insert(peer, loads.map(|(command, _)| *command).collect());
    }

    pub(super) fn record_listed_commands(&mut self, peer: NodeId, inventory: &TagSet) {
        if !self.config.node.is_center() {
            return;
        }
        // A target without requests sends no list of them.
        self.stalls.displaced_loads.remove(&peer);
        let held_for_peer = self.bundles.list_target_entries(peer);
        for (command, tag) in BTreeMap::from_iter(held_for_peer.map(|(command, held)| (*command, held.tag))) {
            let is_listed = inventory.contains(&tag);
            let was_uplinked = self.stalls.uplinked_commands.remove(&command);
            let cause = if is_listed { StallCause::NotAdmitted } else { StallCause::NotStored };
            let previous = self.stalls.listing_counts.remove(&command).filter(|previous| previous.0 == cause);
            let count = previous.map_or(0, |(_, count)| count) + u32::from(is_listed || was_uplinked);
            if count > 0 && !self.outcomes.has_outcome(peer, command) {
                self.stalls.listing_counts.insert(command, (cause, count));
            }
        }
    }

    pub(super) fn remove_ended_stalls(&mut self, now: MissionTime) {
        let mut stalls = std::mem::take(&mut self.stalls);
        stalls.listing_counts.retain(|command, _| self.bundles.find_bundle(*command).is_some());
        stalls.uplinked_commands.retain(|command| self.bundles.find_bundle(*command).is_some());
        stalls.unstored.retain(|command, (target, not_after)| {
            now <= *not_after
                && self.bundles.find_bundle(*command).is_none()
                && !self.outcomes.has_outcome(*target, *command)
        });
        self.stalls = stalls;
    }
}
