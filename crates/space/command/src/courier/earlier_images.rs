//! Keeps satellites on earlier images from losing the cancellations that matter.
//!
//! Their gates ignore every cancellation of an operator who has 128 pending ones or 2,048 records of them. Their couriers
//! reject a cancellation once its receipt's epoch has ended or its key is replaced, and after 32 rejections drop all that
//! the peer sends.

use super::bundles::{BundleKey, HeldBundle, Priority};
use super::{Courier, RETENTION_MS};
use crate::gate::get_command;
use orbital_protocol::*;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// Per operator and target, of the cancellations whose commands are neither here nor on board.
const MAX_OPEN_UNATTACHED_COUNT: usize = 96;
/// Per target. Each cancelled command takes up to two records.
const MAX_CANCELLED_COUNT: usize = 768;
/// Per pass. They arrive before the head that outdates them, so the target may still take them.
const MAX_OUTDATED_COUNT: usize = 8;

impl Courier {
    /// Lists the cancellations that would harm the satellite `peer` or their target. They still withhold their commands.
    pub(super) fn list_harmful_cancellations(&self, now: MissionTime, peer: NodeId) -> BTreeSet<BundleKey> {
        let cancellations = self.bundles.list_entries().filter(|(_, held)| held.priority == Priority::Cancellation);
        let mut cancellations = Vec::from_iter(cancellations);
        cancellations.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let mut unattached_limits = BTreeMap::new();
        let mut unattached_counts = BTreeMap::<_, usize>::new();
        let mut outdated_count = 0;
        let mut harmful = BTreeSet::new();
        for (command, held) in cancellations {
            let target = held.get_order().satellite;
            let mut is_harmful = false;
            if !held.is_attached && self.has_earlier_image(target) {
                let limit =
                    unattached_limits.entry(target).or_insert_with(|| self.compute_unattached_limit(now, target));
                let count = unattached_counts.entry((target, held.operator)).or_default();
                *count += 1;
                is_harmful = *count > *limit;
            }
            if self.has_earlier_image(peer) && (self.has_receipt_of_ended_epoch(held) || self.has_replaced_key(held)) {
                let is_urgent = held.is_attached && target == peer;
                outdated_count += usize::from(is_urgent);
                is_harmful |= !is_urgent || outdated_count > MAX_OUTDATED_COUNT;
            }
            if is_harmful {
                harmful.insert((*command, held.copy_tag));
            }
        }
        harmful
    }

    fn has_earlier_image(&self, satellite: NodeId) -> bool {
        let claim = self.get_store(satellite).and_then(|store| store.get_newest_claim());
        claim.is_some_and(|claim| claim.point.boot.get_software_version() < LASTING_CANCELLATION_SOFTWARE_VERSION)
    }

    fn compute_unattached_limit(&self, now: MissionTime, target: NodeId) -> usize {
        let is_recent_cancellation = |outcome: &&Outcome| {
            outcome.kind == OutcomeKind::Cancelled && now.get_ms_since(outcome.time) <= RETENTION_MS
        };
        let cancelled_count = self.list_outcomes(target).filter(is_recent_cancellation).count();
        MAX_CANCELLED_COUNT.saturating_sub(cancelled_count).min(MAX_OPEN_UNATTACHED_COUNT)
    }

    fn has_replaced_key(&self, held: &HeldBundle) -> bool {
        matches!(self.resolve_registry(get_command(&held.bundle)), Cow::Owned(_))
    }

    fn has_receipt_of_ended_epoch(&self, held: &HeldBundle) -> bool {
        matches!(held.bundle.finality, CommandFinality::GroundFinal(_))
            && self.root.get_active_validators(held.bundle.get_checkpoint().log).is_none()
    }
}
