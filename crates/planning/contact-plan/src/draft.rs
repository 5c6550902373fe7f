//! Computes the changes that turn the fleet's plan into another.

use crate::difference::get_max_added_count;
use crate::edits::{Edits, EncodedEdits, SplitEdits, split_edits};
use crate::marked_edits::list_marked_requests;
use crate::migration;
use crate::notice::is_notice;
use crate::repetition::{OrderedDifference, order_differences};
use crate::{Contact, ContactPlan, MissionTime, NodeId, Notice, NoticeError, NoticeSummary};
use orbital_protocol::{
    Hash, MAX_PLAN_CHANGE_COUNT, PlanChange, PlanChangeSet, PrincipalId, Registry, SignedPlanChange,
};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

/// A change outlives its last contact by this long, because a deadline counts from a time in the past.
const RETENTION_MS: u64 = 48 * 3_600_000;
/// A share keeps room for this many heartbeats that a draft has not seen.
const CONCURRENT_HEARTBEAT_COUNT: usize = 4;

/// The plan of a running fleet, with its parts.
#[derive(Clone, Debug)]
pub struct FleetPlan {
    /// The plan that genesis or governance has set, and the digest by which the registry names it.
    base: (ContactPlan, Hash),
    pub changes: PlanChangeSet,
    /// The base plan with the changes.
    pub current: ContactPlan,
    /// Those of `changes` that no answering gateway has listed, apart from heartbeats.
    pub unlisted_changes: Vec<Arc<SignedPlanChange>>,
}

/// The part of the planners' changes that another plan would revert. A pass that only shifts is not reverted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RevertedChanges {
    /// Contacts that a planner has added, and that the other plan lacks.
    pub bookings: ContactPlan,
    /// Contacts of the other plan that a planner has removed.
    pub cancellations: ContactPlan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DraftError {
    #[error(
        "the change gives node {sender} more than {max_count} contacts in the hour of {start}; set \
         such a plan through governance"
    )]
    TooDense { sender: NodeId, start: MissionTime, max_count: usize },
    #[error("the plan does not fit in the {0} changes that nodes keep for a planner; set it through governance")]
    TooLarge(usize),
    #[error("planner {0} has used the greatest sequence number; revoke it, which voids its changes")]
    SequenceExhausted(PrincipalId),
}

impl FleetPlan {
    pub fn new(base: ContactPlan, base_digest: Hash, changes: PlanChangeSet) -> Self {
        Self { current: base.apply_changes(&changes), base: (base, base_digest), changes, unlisted_changes: Vec::new() }
    }

    pub fn get_base(&self) -> &ContactPlan {
        &self.base.0
    }

    pub fn get_base_digest(&self) -> Hash {
        self.base.1
    }

    /// Returns the plan on which a forecast may rely: `current` without the coming passes that operators have declared
    /// unavailable. One that has started stays, since it may have delivered a command.
    pub fn select_expected_passes(&self, now: MissionTime) -> ContactPlan {
        let available = NoticeSummary::from_changes(&self.changes, now).select_available_passes(&self.current);
        available.merge_plan(&self.current.filter_contacts(|contact| contact.start <= now))
    }

    /// Lists the changes that are no notices, in the order of their sequence numbers.
    pub fn list_differences(&self) -> impl DoubleEndedIterator<Item = &PlanChange> {
        self.changes.list_changes().map(|(_, signed)| &signed.change).filter(|change| !is_notice(change))
    }

    /// Checks that `added_count` more notices of `planner` evict no difference that matters. Notices have an eighth of the
    /// share, and up to half of it while differences leave that free.
    pub fn check_notice_count(&self, planner: PrincipalId, added_count: usize) -> Result<(), NoticeError> {
        let share = self.changes.get_share();
        let difference_count = self.list_differences().filter(|change| change.planner == planner).count();
        let free_count = share.saturating_sub(self.get_heartbeat_reserve(planner) + difference_count);
        let max_count = free_count.clamp(share / 8, share / 2);
        if self.count_notices(planner) + added_count <= max_count {
            Ok(())
        } else {
            Err(NoticeError::TooMany(max_count))
        }
    }

    /// Counts the notices other than heartbeats, offers and refusals, also those that a later one has withdrawn or replaced.
    fn count_notices(&self, planner: PrincipalId) -> usize {
        self.list_notices(planner)
            .filter(|notice| !matches!(notice, Notice::Heartbeat(_) | Notice::UplinkOffers(_) | Notice::Refusals(_)))
            .count()
    }

    fn list_notices(&self, planner: PrincipalId) -> impl Iterator<Item = Notice> {
        let changes = self.changes.list_changes().map(|(_, signed)| &signed.change);
        changes
            .filter(move |change| change.planner == planner)
            .filter_map(|change| Some(Notice::from_change(change)?.0))
    }

    /// An eighth of the share, or more if the heartbeats and offers need it, since their number does not depend on the share.
    fn get_heartbeat_reserve(&self, planner: PrincipalId) -> usize {
        let min_count = self.changes.get_share() / 4 - self.changes.get_share() / 8;
        let heartbeat_count = self.list_notices(planner).count() - self.count_notices(planner);
        min_count.max(heartbeat_count + min_count.min(CONCURRENT_HEARTBEAT_COUNT))
    }

    /// Returns on how many differences of `planner` the plan may rely.
    fn get_difference_capacity(&self, planner: PrincipalId) -> usize {
        let share = self.changes.get_share();
        share.saturating_sub(self.get_heartbeat_reserve(planner) + self.count_notices(planner).max(share / 8))
    }

    /// Counts the outages, withdrawals and requests that the shares under `registry` would evict, at once or with heartbeats.
    pub fn count_evicted_notices(&self, registry: &Registry, now: MissionTime) -> usize {
        let mut smaller = self.clone();
        smaller.changes.set_registry(registry);
        let get_max_count =
            |planner| smaller.changes.get_share().saturating_sub(smaller.get_heartbeat_reserve(planner));
        let planners = BTreeSet::from_iter(smaller.changes.list_changes().map(|(_, signed)| signed.change.planner));
        let mut unexpired = self.clone();
        unexpired.changes.remove_expired_changes(now);
        planners
            .into_iter()
            .map(|planner| unexpired.count_notices(planner).saturating_sub(get_max_count(planner)))
            .sum()
    }

    /// Returns the plan without the changes that `registry` voids, if it names the same base plan.
    pub fn apply_registry(&self, registry: &Registry) -> ContactPlan {
        let mut changes = self.changes.clone();
        changes.set_registry(registry);
        self.base.0.apply_changes(&changes)
    }

    /// Counts the unfinished passes that would change under `registry` only because it gives each planner a smaller share,
    /// at once or when notices take their part of it.
    pub fn count_evicted_passes(&self, registry: &Registry, now: MissionTime) -> usize {
        let mut kept = self.changes.clone();
        kept.set_registry(registry);
        let planners = BTreeSet::from_iter(kept.list_changes().map(|(_, signed)| signed.change.planner));
        let mut valid = self.changes.clone();
        valid.retain_changes(|change| planners.contains(&change.planner));
        let smaller = Self { changes: kept.clone(), ..self.clone() };
        for &planner in &planners {
            let mut differences = smaller.list_differences().rev().filter(|change| change.planner == planner);
            if let Some(evicted) = differences.nth(smaller.get_difference_capacity(planner)) {
                kept.retain_changes(|change| {
                    change.planner != planner || is_notice(change) || change.sequence > evicted.sequence
                });
            }
        }
        let [before, after] =
            [valid, kept].map(|changes| self.base.0.apply_changes(&changes).select_unfinished_contacts(now));
        before.subtract_plan(&after).merge_plan(&after.subtract_plan(&before)).list_contact_pairs().count()
    }

    /// Returns the changes after which the contacts that end after `now` are those of `target`, in the order
    /// of logging. Any prefix of them changes only contacts in which the two plans differ.
    pub fn draft_changes(
        &self,
        target: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        self.draft_marked_changes(target, &ContactPlan::default(), planner, now)
    }

    /// Does what [`Self::draft_changes`] does, and makes the edits that overlap `marked_passes` requests, which the planner
    /// service never reverts. That includes those of `marked_passes` that are in both plans.
    pub fn draft_marked_changes(
        &self,
        target: &ContactPlan,
        marked_passes: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        let future = target.select_unfinished_contacts(now);
        let past = self.current.subtract_plan(&self.current.select_unfinished_contacts(now));
        let target = past.merge_plan(&future);
        let max_count = get_max_added_count(&self.changes);
        if let Some(&Contact { sender, start, .. }) =
            target.subtract_plan(&self.base.0).select_excess_contacts(max_count).get_contacts().first()
        {
            return Err(DraftError::TooDense { sender, start, max_count });
        }
        let mut requested = Edits {
            removed: self.current.subtract_plan(&target),
            added: target.subtract_plan(&self.current),
            is_marked: false,
            original_sequence: None,
        };
        // Contacts that nodes ignore as too dense must not take the place of removed ones, or displace added ones.
        let unlimited = self.base.0.apply_differences(&self.changes);
        let edited = unlimited.subtract_plan(&requested.removed).merge_plan(&requested.added);
        if edited.remove_excess_contacts(&self.base.0, max_count) != target {
            requested.removed = unlimited.subtract_plan(&target);
        }
        let mut marked = requested.extract_marked(marked_passes);
        let own_requests =
            list_marked_requests(&self.changes, now).into_iter().filter(|request| request.principal == planner);
        let kept = marked_passes.subtract_plan(&marked_passes.subtract_plan(&future));
        let unmarked = kept.subtract_plan(&ContactPlan::from_bookings(own_requests.map(|request| request.booking)));
        marked.added = marked.added.merge_plan(&unmarked);
        let requested = [requested, marked];
        if requested
            .iter()
            .all(|edits| edits.removed.get_contacts().is_empty() && edits.added.get_contacts().is_empty())
        {
            return Ok(Vec::new());
        }
        self.draft_edits(&requested, &target, planner, now)
    }

    /// Returns the changes that `planner` must log before a heartbeat, which would otherwise evict a needed difference.
    pub fn draft_repetitions(&self, planner: PrincipalId, now: MissionTime) -> Result<Vec<PlanChange>, DraftError> {
        self.draft_edits(&[], &self.current, planner, now)
    }

    fn draft_edits(
        &self,
        requested: &[Edits],
        target: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        let capacity = self.get_difference_capacity(planner);
        let held = self.list_needed_edits(target, planner, MissionTime(now.0.saturating_sub(RETENTION_MS / 2)));
        let differences = split_edits(requested, held, capacity).ok_or(DraftError::TooLarge(capacity))?;
        self.wrap_differences(differences, planner, now)
    }

    /// Lists for each difference of `planner`, oldest first, the edits that `target` needs and that no later one repeats.
    /// Contacts that end by `min_end` are no longer needed.
    ///
    /// An edit that restores the base plan is needed too. The change that it has reverted can return after its eviction, from
    /// a node that has kept it, whenever the share has room.
    fn list_needed_edits(&self, target: &ContactPlan, planner: PrincipalId, min_end: MissionTime) -> Vec<Vec<Edits>> {
        let known = self.collect_known_contacts();
        let is_own = |change: &PlanChange| change.planner == planner && !is_notice(change);
        let is_in_plan = |plan: &ContactPlan, contact: &Contact| plan.get_contacts().binary_search(contact).is_ok();
        let own_changes = self.changes.list_changes().enumerate().filter(|(_, (_, signed))| is_own(&signed.change));
        let mut own_edits = BTreeMap::from_iter(own_changes.map(|(index, _)| (index, Vec::new())));
        let mut later_contacts = BTreeSet::new();
        for ordered in order_differences(&self.changes).iter().rev().filter(|ordered| is_own(ordered.change)) {
            let difference = ordered.decode().unwrap_or_default();
            let cleared = select_starts(&known, &difference.cleared_starts);
            let removed = ContactPlan::new([cleared, difference.removed.get_contacts()].concat());
            let [removed, added] = [(removed.subtract_plan(&difference.added), false), (difference.added, true)].map(
                |(contacts, is_addition)| {
                    ContactPlan::new(contacts.get_contacts().iter().copied().filter(|contact| {
                        contact.end > min_end
                            && later_contacts.insert(*contact)
                            && [&self.current, target].iter().all(|plan| is_in_plan(plan, contact) == is_addition)
                    }))
                },
            );
            let original_sequence = migration::allows_repetitions(&self.changes).then_some(ordered.sequence);
            let edits = Edits { removed, added, is_marked: ordered.has_request_marker(), original_sequence };
            own_edits.entry(ordered.change_index).or_default().push(edits);
        }
        own_edits.into_values().collect()
    }

    /// Returns what `target` would revert of the changes to contacts that end after `now`.
    pub fn find_reverted_changes(&self, target: &ContactPlan, now: MissionTime) -> RevertedChanges {
        let booked = self.current.subtract_plan(&self.base.0).select_unfinished_contacts(now);
        let cancelled = self.collect_known_contacts().subtract_plan(&self.current);
        let added = target.select_unfinished_contacts(now).subtract_overlapping(&self.current);
        RevertedChanges {
            bookings: booked.subtract_overlapping(target),
            cancellations: added.subtract_plan(&added.subtract_overlapping(&cancelled)),
        }
    }

    /// Returns the base plan with every contact that a change has added, even if a later one has removed it.
    fn collect_known_contacts(&self) -> ContactPlan {
        let ordered = order_differences(&self.changes);
        let differences = ordered.iter().filter_map(OrderedDifference::decode);
        let added = ContactPlan::new(differences.flat_map(|difference| difference.added.get_contacts().to_vec()));
        self.base.0.merge_plan(&added)
    }

    /// The last difference has the earliest contacts and gets the greatest sequence number, so nodes send it first.
    /// Repetitions directly follow the differences that they replace, and so are evicted next.
    fn wrap_differences(
        &self,
        SplitEdits { repeated, replaced_count, requested }: SplitEdits,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        let wrap_difference = |EncodedEdits { bytes, last_end }, predecessor: Option<&PlanChange>, offset: u64| {
            let (last_sequence, last_planner) =
                predecessor.map_or((0, planner), |change| (change.sequence, change.planner));
            Ok(PlanChange {
                planner,
                base_plan: self.base.1,
                sequence: last_sequence.checked_add(offset).ok_or(DraftError::SequenceExhausted(last_planner))?,
                expires_at: last_end.max(now).add_ms(RETENTION_MS),
                difference: bytes,
            })
        };
        let last_replaced =
            self.list_differences().filter(|change| change.planner == planner).take(replaced_count).last();
        let newest = self.list_differences().next_back();
        let repeated =
            zip(repeated, 1..).map(|(difference, offset)| wrap_difference(difference, last_replaced, offset));
        let requested = zip(requested, MAX_PLAN_CHANGE_COUNT as u64 + 1..)
            .map(|(difference, offset)| wrap_difference(difference, newest, offset));
        repeated.chain(requested).collect()
    }
}

fn select_starts<'a>(plan: &'a ContactPlan, starts: &Range<MissionTime>) -> &'a [Contact] {
    let contacts = plan.get_contacts_from(starts.start);
    &contacts[..contacts.partition_point(|contact| contact.start < starts.end)]
}
