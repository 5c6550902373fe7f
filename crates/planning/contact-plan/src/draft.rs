//! Computes the changes that turn the fleet's plan into another.

use crate::notice::is_notice;
use crate::{
    Contact, ContactPlan, MAX_ADDED_CONTACTS_PER_HOUR, MAX_DIFFERENCE_CONTACT_COUNT, MissionTime, NodeId, Notice,
    NoticeError, PlanDifference,
};
use orbital_protocol::{Hash, MAX_PLAN_DIFFERENCE_BYTES, PlanChange, PlanChangeSet, PrincipalId};
use std::ops::Range;

/// A change outlives its last contact by this long, because a deadline counts from a time in the past.
const RETENTION_MS: u64 = 48 * 3_600_000;

/// The plan of a running fleet, with its parts.
#[derive(Clone, Debug)]
pub struct FleetPlan {
    /// The plan that genesis or governance has set, and the digest by which the registry names it.
    base: (ContactPlan, Hash),
    pub changes: PlanChangeSet,
    /// The base plan with the changes.
    pub current: ContactPlan,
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
        "the change gives node {sender} more than {MAX_ADDED_CONTACTS_PER_HOUR} contacts in the hour of {start}; set \
         such a plan through governance"
    )]
    TooDense { sender: NodeId, start: MissionTime },
    #[error("the plan does not fit in the {0} changes that nodes keep for a planner; set it through governance")]
    TooLarge(usize),
    #[error("planner {0} has used the greatest sequence number; revoke it, which voids its changes")]
    SequenceExhausted(PrincipalId),
}

impl FleetPlan {
    pub fn new(base: ContactPlan, base_digest: Hash, changes: PlanChangeSet) -> Self {
        Self { current: base.apply_changes(&changes), base: (base, base_digest), changes }
    }

    pub fn get_base(&self) -> &ContactPlan {
        &self.base.0
    }

    pub fn get_base_digest(&self) -> Hash {
        self.base.1
    }

    /// Lists the changes that are no notices, in the order in which they apply.
    pub fn list_differences(&self) -> impl DoubleEndedIterator<Item = &PlanChange> {
        self.changes.list_changes().map(|(_, signed)| &signed.change).filter(|change| !is_notice(change))
    }

    /// Checks that `added_count` more notices of `planner` evict no difference that matters. Half of the reserve stays
    /// free for heartbeats.
    pub fn check_notice_count(&self, planner: PrincipalId, added_count: usize) -> Result<(), NoticeError> {
        let changes = self.changes.list_changes().map(|(_, signed)| &signed.change);
        let notices = changes.filter(|change| change.planner == planner).filter_map(Notice::from_change);
        let held_count = notices.filter(|(notice, _)| !matches!(notice, Notice::Heartbeat(_))).count();
        let max_count = self.get_notice_reserve() / 2;
        if held_count + added_count <= max_count { Ok(()) } else { Err(NoticeError::TooMany(max_count)) }
    }

    /// Returns the part of a planner's share on which its differences never rely.
    fn get_notice_reserve(&self) -> usize {
        self.changes.get_share() / 4
    }

    /// Returns the changes after which the contacts that end after `now` are those of `target`.
    pub fn draft_changes(
        &self,
        target: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        let future = target.select_unfinished_contacts(now);
        let past = self.current.subtract_plan(&self.current.select_unfinished_contacts(now));
        let target = past.merge_plan(&future);
        if let Some(&Contact { sender, start, .. }) =
            target.subtract_plan(&self.base.0).select_excess_contacts().get_contacts().first()
        {
            return Err(DraftError::TooDense { sender, start });
        }
        let removed = self.current.subtract_plan(&target);
        let added = target.subtract_plan(&self.current);
        let incremental =
            Splitter { target: &target, edits: Some([&removed, &added]) }.split_changes(&removed.merge_plan(&added));
        let changes = self.wrap_differences(incremental, planner, now)?;
        if self.predict_plan(&changes, planner).select_unfinished_contacts(now) == future {
            return Ok(changes);
        }
        // The new changes would evict some that still matter, so they restate the whole future instead.
        let retained = target.select_unfinished_contacts(MissionTime(now.0.saturating_sub(RETENTION_MS / 2)));
        let mut restatement = Splitter { target: &retained, edits: None }.split_changes(&retained);
        restatement
            .push(PlanDifference { cleared_starts: MissionTime::ZERO..MissionTime::MAX, ..PlanDifference::default() });
        let changes = self.wrap_differences(restatement, planner, now)?;
        let is_complete = self.predict_plan(&changes, planner).select_unfinished_contacts(now) == future;
        if is_complete {
            Ok(changes)
        } else {
            Err(DraftError::TooLarge(self.changes.get_share() - self.get_notice_reserve()))
        }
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
        let differences =
            self.changes.list_changes().flat_map(|(_, signed)| PlanDifference::decode(&signed.change.difference));
        let added = ContactPlan::new(differences.flat_map(|difference| difference.added.get_contacts().to_vec()));
        self.base.0.merge_plan(&added)
    }

    /// The first difference gets the greatest sequence number, so nodes send it first and apply it last.
    fn wrap_differences(
        &self,
        differences: Vec<PlanDifference>,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, DraftError> {
        let newest = self.list_differences().next_back();
        let (last_sequence, last_planner) = newest.map_or((0, planner), |change| (change.sequence, change.planner));
        // A difference must outlive every contact that it clears, even one that an evictable change has removed.
        let known = self.collect_known_contacts();
        let wrap_difference = |(difference, offset): (PlanDifference, u64)| {
            let cleared = select_starts(&known, &difference.cleared_starts);
            let contacts = [cleared, difference.removed.get_contacts(), difference.added.get_contacts()];
            let last_end = contacts.into_iter().flatten().map(|contact| contact.end).fold(now, MissionTime::max);
            Ok(PlanChange {
                planner,
                base_plan: self.base.1,
                sequence: last_sequence.checked_add(offset).ok_or(DraftError::SequenceExhausted(last_planner))?,
                expires_at: last_end.add_ms(RETENTION_MS),
                difference: difference.encode(),
            })
        };
        differences.into_iter().rev().zip(1..).map(wrap_difference).collect()
    }

    /// Returns the plan of a node that has received `new_changes` of `planner`, and as many notices as it may log.
    fn predict_plan(&self, new_changes: &[PlanChange], planner: PrincipalId) -> ContactPlan {
        let mut changes = Vec::from_iter(self.list_differences().chain(new_changes));
        let own_count = changes.iter().filter(|change| change.planner == planner).count();
        let evicted_count = own_count.saturating_sub(self.changes.get_share() - self.get_notice_reserve());
        changes.extract_if(.., |change| change.planner == planner).take(evicted_count).for_each(drop);
        self.base.0.apply_differences(changes.into_iter().map(|change| &change.difference[..]))
    }
}

/// Divides a change by start time into differences that are within the limits, and apply in any order.
struct Splitter<'a> {
    target: &'a ContactPlan,
    /// The removed and the added contacts. `None`: every difference must clear and restate its range.
    edits: Option<[&'a ContactPlan; 2]>,
}

impl Splitter<'_> {
    /// Returns differences, earliest first, that cover the starts of the contacts in `changed`.
    fn split_changes(&self, changed: &ContactPlan) -> Vec<PlanDifference> {
        let mut starts: Vec<MissionTime> = changed.get_contacts().iter().map(|contact| contact.start).collect();
        starts.dedup();
        let mut differences = Vec::new();
        let mut remaining = &starts[..];
        while let Some(&first_start) = remaining.first() {
            let create_difference = |last_start: MissionTime| self.create_difference(first_start..last_start.add_ms(1));
            let candidates = &remaining[..remaining.len().min(MAX_DIFFERENCE_CONTACT_COUNT)];
            let start_count = candidates.partition_point(|&start| create_difference(start).is_some()).max(1);
            // If even one start has too many contacts, the caller finds that the result differs from the target.
            differences.extend(create_difference(remaining[start_count - 1]));
            remaining = &remaining[start_count..];
        }
        differences
    }

    /// Returns the smaller of the edits and the restatement of `starts`, or `None` if both exceed a limit.
    fn create_difference(&self, starts: Range<MissionTime>) -> Option<PlanDifference> {
        let select_part = |plan: &ContactPlan| ContactPlan::new(select_starts(plan, &starts).iter().copied());
        let edits = self.edits.map(|plans| plans.map(select_part));
        let edits = edits.map(|[removed, added]| PlanDifference { removed, added, ..PlanDifference::default() });
        let restatement =
            PlanDifference { added: select_part(self.target), cleared_starts: starts, ..PlanDifference::default() };
        (edits.into_iter().chain([restatement]))
            .filter(|difference| difference.count_contacts() <= MAX_DIFFERENCE_CONTACT_COUNT)
            .map(|difference| (difference.encode().len(), difference))
            .filter(|(size, _)| *size <= MAX_PLAN_DIFFERENCE_BYTES)
            .min_by_key(|(size, _)| *size)
            .map(|(_, difference)| difference)
    }
}

fn select_starts<'a>(plan: &'a ContactPlan, starts: &Range<MissionTime>) -> &'a [Contact] {
    let contacts = plan.get_contacts_from(starts.start);
    &contacts[..contacts.partition_point(|contact| contact.start < starts.end)]
}
