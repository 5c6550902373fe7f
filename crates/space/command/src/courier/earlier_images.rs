//! Keeps satellites on earlier images from losing the cancellations that matter.
//!
//! Their gates ignore every cancellation of an operator who has 128 pending ones or 2,048 records of them. Their couriers
//! reject a cancellation once its receipt's epoch has ended or its key is replaced, and after 32 rejections drop all that
//! the peer sends.

use super::bundles::{BundleKey, HeldBundle, Priority};
use super::session::MAX_IMMEDIATE_CANCELLATION_COUNT;
use super::{Courier, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Per operator and target, of the cancellations whose commands are neither here nor on board.
const MAX_OPEN_UNATTACHED_COUNT: usize = 96;
/// Per pass, unless their commands are on board. They arrive before the head that outdates them, so the target may take them.
const MAX_OUTDATED_COUNT: usize = 8;

/// The risk that a cancelled command runs if its target does not get the cancellation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Exposure {
    /// The command is neither here nor on board.
    Unattached,
    /// It is here, and not known to have left the ground.
    Held {
        is_hazardous: bool,
    },
    Uplinked {
        is_hazardous: bool,
    },
    OnBoard {
        is_hazardous: bool,
    },
}

impl Exposure {
    /// Returns how many of its operator's 2,048 records may be in use with this cancellation.
    fn get_max_record_count(self) -> usize {
        match self {
            Self::Unattached => 1536,
            Self::Held { is_hazardous: false } => 1792,
            Self::Held { is_hazardous: true } | Self::Uplinked { is_hazardous: false } => 1920,
            Self::Uplinked { is_hazardous: true } | Self::OnBoard { .. } => usize::MAX,
        }
    }
}

type RankedCancellation<'a> = (BundleKey, &'a HeldBundle, Exposure);

impl Courier {
    /// On a gateway: records that some satellite has been sent `command`.
    pub fn mark_uplinked(&mut self, command: CommandId) {
        if self.bundles.find_bundle(command).is_some() {
            self.uplinked_commands.insert(command);
        }
    }

    pub(super) fn mark_listed_commands_uplinked(&mut self, peer: NodeId, inventory: &BTreeSet<Tag>) {
        if self.config.node.is_center() && peer.is_satellite() {
            let listed = self.bundles.list_entries().filter(|(_, held)| inventory.contains(&held.tag));
            self.uplinked_commands.extend(listed.map(|(command, _)| *command));
        }
    }

    /// Lists the cancellations that would harm the satellite `peer`, which has listed `inventory`, or their target. They still
    /// withhold their commands.
    pub(super) fn list_harmful_cancellations(
        &self,
        now: MissionTime,
        peer: NodeId,
        inventory: &BTreeSet<Tag>,
    ) -> BTreeSet<BundleKey> {
        let mut cancellations = self.rank_cancellations(peer, inventory);
        let mut harmful = self.list_cancellations_beyond_record_limits(now, &cancellations);
        if self.has_earlier_image(peer) {
            cancellations.retain(|(key, ..)| !harmful.contains(key));
            harmful.extend(self.list_excess_outdated_cancellations(peer, inventory, cancellations));
        }
        harmful
    }

    /// Returns them in ledger order, so that all gateways select the same ones.
    fn rank_cancellations(&self, peer: NodeId, inventory: &BTreeSet<Tag>) -> Vec<RankedCancellation<'_>> {
        let mut cancellations = Vec::from_iter(self.bundles.list_entries().filter(|(_, held)| {
            held.priority == Priority::Cancellation
                && (self.has_earlier_image(peer) || self.has_earlier_image(held.get_order().satellite))
        }));
        cancellations.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let mut visited = BTreeSet::new();
        Vec::from_iter(cancellations.into_iter().filter_map(|(id, held)| {
            let target = held.get_order().satellite;
            let command = held.get_order().compute_cancelled_id()?;
            let is_listed = target == peer
                && inventory.contains(&Tag::from_command(target, command))
                && !self.has_outcome(target, command)
                && visited.insert((command, held.operator));
            Some(((*id, held.copy_tag), held, self.compute_exposure(command, held, is_listed)))
        }))
    }

    /// `is_listed`: only the target's inventory shows that `command` is on board.
    fn compute_exposure(&self, command: CommandId, cancellation: &HeldBundle, is_listed: bool) -> Exposure {
        let is_hazardous = self.bundles.find_bundle(command).is_none_or(|held| held.priority == Priority::Hazardous);
        if !is_listed && !cancellation.is_attached {
            Exposure::Unattached
        } else if is_listed || self.is_accepted(cancellation.get_order().satellite, command) {
            Exposure::OnBoard { is_hazardous }
        } else if self.config.node.is_satellite() || self.uplinked_commands.contains(&command) {
            Exposure::Uplinked { is_hazardous }
        } else {
            Exposure::Held { is_hazardous }
        }
    }

    /// A cancellation is charged from when it may be sent, since its outcome can take several passes.
    fn list_cancellations_beyond_record_limits(
        &self,
        now: MissionTime,
        cancellations: &[RankedCancellation<'_>],
    ) -> BTreeSet<BundleKey> {
        let mut usages = BTreeMap::new();
        let mut unattached_counts = BTreeMap::<_, usize>::new();
        let mut excess = BTreeSet::new();
        for &(key, held, exposure) in cancellations {
            let order = held.get_order();
            let target = order.satellite;
            if !self.has_earlier_image(target) {
                continue;
            }
            let unattached_count = unattached_counts.entry((target, held.operator)).or_default();
            *unattached_count += usize::from(exposure == Exposure::Unattached);
            let usage = usages.entry(target).or_insert_with(|| self.compute_record_usage(now, target));
            let is_accepted = order.compute_cancelled_id().is_some_and(|command| self.is_accepted(target, command));
            let record_count = if is_accepted { 1 } else { 2 };
            if (exposure == Exposure::Unattached && *unattached_count > MAX_OPEN_UNATTACHED_COUNT)
                || !usage.try_add_records(held.operator, record_count, exposure.get_max_record_count())
            {
                excess.insert(key);
            }
        }
        excess
    }

    fn list_excess_outdated_cancellations(
        &self,
        peer: NodeId,
        inventory: &BTreeSet<Tag>,
        mut cancellations: Vec<RankedCancellation<'_>>,
    ) -> Vec<BundleKey> {
        cancellations.retain(|(_, held, _)| self.has_receipt_of_ended_epoch(held) || self.has_replaced_key(held));
        cancellations.sort_by_key(|(.., exposure)| std::cmp::Reverse(*exposure));
        let mut selected_count = 0;
        let mut excess = Vec::new();
        for (key, held, exposure) in cancellations {
            let max_count = match exposure {
                Exposure::Unattached => 0,
                Exposure::Held { .. } | Exposure::Uplinked { .. } => MAX_OUTDATED_COUNT,
                Exposure::OnBoard { .. } => MAX_IMMEDIATE_CANCELLATION_COUNT,
            };
            if selected_count < max_count && held.get_order().satellite == peer && !inventory.contains(&held.copy_tag) {
                selected_count += 1;
            } else {
                excess.push(key);
            }
        }
        excess
    }

    pub(super) fn has_earlier_image(&self, satellite: NodeId) -> bool {
        let claim = self.get_store(satellite).and_then(|store| store.get_newest_claim());
        claim.is_some_and(|claim| claim.point.boot.get_software_version() < LASTING_CANCELLATION_SOFTWARE_VERSION)
    }

    fn has_replaced_key(&self, held: &HeldBundle) -> bool {
        matches!(self.resolve_registry(get_command(&held.bundle)), Cow::Owned(_))
    }

    fn has_receipt_of_ended_epoch(&self, held: &HeldBundle) -> bool {
        matches!(held.bundle.finality, CommandFinality::GroundFinal(_))
            && self.root.get_active_validators(held.bundle.get_checkpoint().log).is_none()
    }
}
