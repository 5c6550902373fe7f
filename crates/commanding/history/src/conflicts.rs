//! The open hazardous commands of one satellite whose start times can overlap.

use crate::{CommandRefusal, CommandReport, CommandStage};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A list has this many conflicts, first those that need consent.
pub const MAX_CONFLICT_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Conflicts {
    #[serde(rename = "conflicts")]
    pub ids: Vec<CommandId>,
    #[serde(rename = "conflict_details")]
    pub details: Vec<Conflict>,
    /// Whether a center was unread, or the list was cut.
    pub may_have_more_conflicts: bool,
    /// A center whose commands were read neither from its validators nor from a mirror.
    #[serde(skip)]
    pub unlisted_center: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Conflict {
    pub id: CommandId,
    pub stage: CommandStage,
    pub author: Option<String>,
    #[serde(rename = "start_ms")]
    pub start_time: MissionTime,
    #[serde(rename = "end_ms")]
    pub start_deadline: MissionTime,
    /// Whether an approval is refused without explicit consent.
    pub needs_consent: bool,
    /// Whether that would hold once this command is approved.
    #[serde(skip)]
    pub is_rival: bool,
}

/// The commands that can conflict, by satellite.
pub struct ConflictFinder<'a> {
    candidates: BTreeMap<NodeId, BTreeMap<CommandId, &'a CommandReport>>,
    now: MissionTime,
    is_complete: bool,
}

impl<'a> ConflictFinder<'a> {
    /// `is_complete`: `reports` include every open command of the satellites in question.
    pub fn new(reports: impl IntoIterator<Item = &'a CommandReport>, now: MissionTime, is_complete: bool) -> Self {
        let mut candidates = BTreeMap::<_, BTreeMap<_, _>>::new();
        for report in reports.into_iter().filter(|report| report.can_conflict(now)) {
            candidates.entry(report.command.order.satellite).or_default().insert(report.id, report);
        }
        Self { candidates, now, is_complete }
    }

    /// `order` is hazardous and open, or a draft. Commands do not conflict within a group or a campaign, or if one follows the other.
    pub fn find_conflicts(&self, order: &CommandOrder) -> Conflicts {
        let id = order.compute_id();
        let no_candidates = BTreeMap::new();
        let candidates = self.candidates.get(&order.satellite).unwrap_or(&no_candidates);
        let get_predecessor = |id: &CommandId| candidates.get(id)?.command.order.predecessor;
        let predecessors = BTreeSet::from_iter(std::iter::successors(order.predecessor, get_predecessor));
        let mut others = Vec::from_iter(candidates.values().filter(|report| {
            let other = &report.command.order;
            ledger::OverlapQuery::from_order(order).overlaps_order(other)
                && report.get_group_id() != order.get_group_id().unwrap_or(id)
                && !predecessors.contains(&report.id)
                && other.predecessor != Some(id)
                && !is_same_campaign(order, other)
        }));
        let get_key = |report: &CommandReport| {
            let other = &report.command.order;
            (!needs_consent(order, report), is_queued(order, other), other.get_start_time())
        };
        let is_cut = others.len() > MAX_CONFLICT_COUNT;
        if is_cut {
            others.select_nth_unstable_by_key(MAX_CONFLICT_COUNT, |report| (get_key(report), report.id));
            others.truncate(MAX_CONFLICT_COUNT);
        }
        others.sort_by_key(|report| (get_key(report), report.id));
        let create_conflict = |report: &&CommandReport| Conflict {
            id: report.id,
            stage: report.get_stage_at(self.now).0,
            author: report.find_author().map(|author| author.name.clone()),
            start_time: report.command.order.get_start_time(),
            start_deadline: report.command.order.get_start_deadline(),
            needs_consent: needs_consent(order, report),
            is_rival: !is_queued(order, &report.command.order),
        };
        Conflicts {
            ids: others.iter().map(|report| report.id).collect(),
            may_have_more_conflicts: is_cut || !self.is_complete,
            details: others.into_iter().map(create_conflict).collect(),
            unlisted_center: None,
        }
    }
}

impl Conflicts {
    /// Fails if the approval of `command`, whose conflicts these are, needs explicit consent.
    pub fn check_approval(&self, command: CommandId) -> Result<(), CommandRefusal> {
        let others = Vec::from_iter(self.details.iter().filter(|other| other.needs_consent).map(|other| other.id));
        if !others.is_empty() {
            return Err(CommandRefusal::Conflict { command, others });
        }
        self.unlisted_center.map_or(Ok(()), |center| Err(CommandRefusal::ConflictsUnknown { command, center }))
    }

    /// Lists the commands whose approval would make [`Self::check_approval`] fail.
    pub fn list_rivals(&self) -> impl Iterator<Item = CommandId> {
        self.details.iter().filter(|other| other.is_rival).map(|other| other.id)
    }
}

impl CommandReport {
    /// Returns whether an approval releases it, for the first time or after a void one, so that its conflicts need consent.
    pub fn needs_conflict_check(&self, now: MissionTime) -> bool {
        self.can_conflict(now) && !(self.release.was_approved && self.release.has_valid_copy)
    }

    /// Returns whether it is hazardous, and can still start or be approved.
    pub fn can_conflict(&self, now: MissionTime) -> bool {
        let (stage, is_terminal) = self.get_stage_at(now);
        self.class == CommandClass::Hazardous
            && !is_terminal
            && stage != CommandStage::Withdrawn
            && !self.release.is_abandoned
            && (self.release.was_approved || now <= self.command.order.get_start_deadline())
    }
}

/// An unapproved command cannot run, so the later approval of a pair needs the consent.
fn needs_consent(order: &CommandOrder, other: &CommandReport) -> bool {
    other.release.was_approved && !is_queued(order, &other.command.order)
}

/// One operator's untimed commands are a queue, which the gate runs one at a time.
fn is_queued(order: &CommandOrder, other: &CommandOrder) -> bool {
    let has_same_owner = order.extensions.owner.is_some() && order.extensions.owner == other.extensions.owner;
    has_same_owner && (order.execute_at.is_none() || other.execute_at.is_none())
}

fn is_same_campaign(left: &CommandOrder, right: &CommandOrder) -> bool {
    let (left, right) = (&left.extensions, &right.extensions);
    left.campaign.as_ref().zip(right.campaign.as_ref()).is_some_and(|(left_link, right_link)| {
        (&left_link.name, left_link.command_count) == (&right_link.name, right_link.command_count)
            && left_link.index != right_link.index
            && (left.owner, left.issued_at) == (right.owner, right.issued_at)
    })
}
