//! The other orders of a command's exclusion group.

use crate::{CommandReport, CommandRequest, CommandStage};
use orbital_protocol::*;
use serde::Serialize;

/// Commands of which at most one runs, and the selections among them.
#[derive(Clone, Debug, Serialize)]
pub struct CommandGroup {
    /// Its first command.
    pub id: CommandId,
    /// By revision. They include the order of the report.
    pub orders: Vec<GroupOrder>,
}

/// A member or a selection, as its own entries show it.
#[derive(Clone, Debug, Serialize)]
pub struct GroupOrder {
    pub role: GroupRole,
    pub revision: u32,
    /// Of a selection, the member that it names. `None` if it ends all members.
    pub choice: Option<CommandId>,
    /// `is_authorized` says whether it has had every signature that it needed.
    #[serde(flatten)]
    pub request: CommandRequest,
    #[serde(skip)]
    was_deliverable: bool,
    #[serde(skip)]
    pub(crate) is_cancelled: bool,
    /// By the satellite's clock.
    #[serde(skip)]
    pub(crate) last_outcome_time: Option<MissionTime>,
    #[serde(skip)]
    signing_boots: Vec<BootId>,
    /// Operators have confirmed it after the time of its terminal outcome, which a lost disk then had. Another disk may have run it.
    #[serde(skip)]
    is_confirmed_after_end: bool,
}

impl GroupOrder {
    fn from_report(report: &CommandReport) -> Self {
        let CommandReport { id, stage, issued_at, location, ref command, .. } = *report;
        Self {
            role: command.order.get_group_role(),
            revision: command.order.get_group_revision(),
            choice: if let CommandAction::Select { choice } = command.order.action { choice } else { None },
            request: CommandRequest {
                id,
                stage,
                is_authorized: report.release.was_approved,
                signers: report.signers.clone(),
                issued_at,
                command: command.clone(),
                location,
                is_voided: !report.release.has_valid_copy && !report.is_terminal,
                is_sent_to_target: false,
                key_history: None,
            },
            was_deliverable: report.release.was_deliverable,
            is_cancelled: report.find_authorized_cancellation().is_some(),
            last_outcome_time: report.outcomes.last().map(|outcome| outcome.time),
            signing_boots: report.outcome_log.signing_boots.clone(),
            is_confirmed_after_end: false,
        }
    }

    pub fn get_id(&self) -> CommandId {
        self.request.id
    }

    pub fn get_order(&self) -> &CommandOrder {
        &self.request.command.order
    }

    pub fn get_terminal_outcome(&self) -> Option<OutcomeKind> {
        match self.request.stage {
            CommandStage::Reported(kind) if kind.is_terminal() => Some(kind),
            _ => None,
        }
    }

    /// Returns whether it is approved, and can still take effect without a further signature.
    pub fn is_open(&self) -> bool {
        let is_abandoned = self.request.stage == CommandStage::Orphaned && !self.was_deliverable;
        self.request.is_authorized && !self.request.is_voided && !is_abandoned && self.get_terminal_outcome().is_none()
    }

    /// Returns whether it is a replacement or a selection that is on its way, or that the target has applied.
    pub(crate) fn is_effective_decision(&self) -> bool {
        matches!(self.role, GroupRole::Replacement | GroupRole::Selection)
            && (self.is_open() || self.get_terminal_outcome().is_some_and(OutcomeKind::is_start))
    }

    /// Returns the member that this decision lets run.
    pub fn get_chosen_member(&self) -> Option<CommandId> {
        if self.role == GroupRole::Selection { self.choice } else { Some(self.get_id()) }
    }

    /// Returns whether it may have run by `now`, and `boot` of the target may not know of it.
    pub(crate) fn is_unreported_by(&self, boot: BootId, now: MissionTime) -> bool {
        self.was_deliverable
            && self.get_order().get_start_time() <= now
            && (self.is_confirmed_after_end
                || (self.get_terminal_outcome().is_none() && !self.signing_boots.contains(&boot)))
    }
}

impl CommandGroup {
    /// `reports` are those of the first command `id`, if it was found, and of the orders that name it. Returns `None` for a
    /// plain command that no signed order of its satellite names.
    pub(crate) fn from_reports(
        id: CommandId,
        satellite: NodeId,
        reports: &[CommandReport],
        find_confirmation_time: impl Fn(CommandId) -> Option<MissionTime>,
    ) -> Option<Self> {
        let is_relevant = |report: &&CommandReport| {
            report.command.order.satellite == satellite && (report.id == id || !report.signers.is_empty())
        };
        let mut orders = Vec::from_iter(reports.iter().filter(is_relevant).map(GroupOrder::from_report));
        for order in orders.iter_mut().filter(|order| order.get_terminal_outcome().is_some()) {
            order.is_confirmed_after_end = find_confirmation_time(order.get_id()) > order.last_outcome_time;
        }
        orders.sort_by_key(|order| (order.revision, order.request.issued_at, order.request.location));
        orders.iter().any(|order| order.role != GroupRole::Original).then_some(Self { id, orders })
    }

    pub fn list_members(&self) -> impl Iterator<Item = &GroupOrder> {
        self.orders.iter().filter(|order| order.role != GroupRole::Selection)
    }

    /// Returns the member whose start the target has signed.
    pub fn find_started_member(&self) -> Option<&GroupOrder> {
        self.list_members().find(|member| member.get_terminal_outcome().is_some_and(OutcomeKind::is_start))
    }

    /// Returns the newest decision that is on its way or applied.
    pub fn find_last_decision(&self) -> Option<&GroupOrder> {
        self.orders.iter().rfind(|order| order.is_effective_decision())
    }

    /// Lists the selections of `member` that have had both signatures, whatever became of them.
    pub fn list_selections(&self, member: CommandId) -> impl Iterator<Item = &GroupOrder> {
        self.orders.iter().filter(move |order| order.choice == Some(member) && order.request.is_authorized)
    }

    /// If no log shows an uplink or an outcome of a member that `decision` would end, returns the first of their last start times.
    pub fn find_unsent_rival_deadline(&self, decision: &CommandOrder) -> Option<MissionTime> {
        let chosen =
            if let CommandAction::Select { choice } = decision.action { choice } else { Some(decision.compute_id()) };
        let get_deadline = |member: &GroupOrder| {
            let is_unsent = matches!(member.request.stage, CommandStage::AwaitingRoot | CommandStage::AwaitingUplink);
            is_unsent.then(|| member.get_order().get_start_deadline())
        };
        self.list_members()
            .filter(|member| member.is_open() && Some(member.get_id()) != chosen)
            .map(get_deadline)
            .min()?
    }

    /// Returns the time by which `decision` must take effect: the first start time of another member that runs without it.
    pub fn find_decision_deadline(&self, decision: &CommandOrder) -> Option<MissionTime> {
        let chosen = match decision.action {
            CommandAction::Select { choice } => choice,
            _ if decision.get_group_role() == GroupRole::Replacement => Some(decision.compute_id()),
            _ => return None,
        };
        let members = self.list_members().filter(|member| member.is_open());
        let get_deadline = |member: &GroupOrder| {
            if Some(member.get_id()) == chosen {
                return Some(member.get_order().get_start_deadline());
            }
            let can_start =
                member.role != GroupRole::Alternative || self.list_selections(member.get_id()).next().is_some();
            (can_start && member.revision < decision.get_group_revision()).then(|| member.get_order().get_start_time())
        };
        members.filter_map(get_deadline).min()
    }
}

impl CommandReport {
    /// Returns the first command of its group, which is the command itself unless its order names one.
    pub fn get_group_id(&self) -> CommandId {
        self.command.order.get_group_id().unwrap_or(self.id)
    }

    /// Returns [`CommandGroup::find_decision_deadline`] of an order for its group that is not logged yet.
    pub fn find_draft_deadline(&self, draft: &CommandOrder) -> Option<MissionTime> {
        let single = || CommandGroup { id: self.id, orders: vec![GroupOrder::from_report(self)] };
        self.group.clone().unwrap_or_else(single).find_decision_deadline(draft)
    }

    /// Returns its last start time. For a replacement or a selection, that is at most when the command that it ends starts.
    pub fn find_effective_deadline(&self) -> MissionTime {
        let order = &self.command.order;
        let decision_deadline = self.group.as_ref().and_then(|group| group.find_decision_deadline(order));
        decision_deadline.map_or(order.get_start_deadline(), |time| time.min(order.get_start_deadline()))
    }

    /// Lists the other commands of its group.
    pub fn list_other_members(&self) -> impl Iterator<Item = &GroupOrder> {
        self.group.iter().flat_map(CommandGroup::list_members).filter(|member| member.get_id() != self.id)
    }

    /// Returns the newest decision, if it ends this command once the target applies it.
    pub fn find_excluding_decision(&self) -> Option<&GroupOrder> {
        let order = &self.command.order;
        let group = self.group.as_ref().filter(|_| !order.action.is_control())?;
        let is_unselected = order.get_group_role() == GroupRole::Alternative && !self.has_selection();
        group.find_last_decision().filter(|decision| {
            decision.revision > order.get_group_revision()
                && decision.get_chosen_member() != Some(self.id)
                && (decision.role == GroupRole::Selection || !is_unselected)
        })
    }

    /// Lists the other commands of its group that are approved, and that have not ended by `now`.
    pub fn list_open_members(&self, now: MissionTime) -> Vec<CommandId> {
        let has_started = self.group.as_ref().is_some_and(|group| group.find_started_member().is_some());
        let is_open = |member: &&GroupOrder| member.is_open() && now <= member.get_order().get_start_deadline();
        self.list_other_members().filter(is_open).filter(|_| !has_started).map(GroupOrder::get_id).collect()
    }

    /// Returns a warning for a cancellation of this command, if other commands of its group can still run.
    pub fn describe_open_members(&self, now: MissionTime) -> Option<String> {
        let names = Vec::from_iter(self.list_open_members(now).iter().map(CommandId::to_string));
        (!names.is_empty()).then(|| {
            format!(
                "Another command of its group can still run: {}. To end them all, select none of the group (`orbital command select {} --none`).",
                names.join(", "),
                self.id
            )
        })
    }

    /// Returns a warning for a cancellation of this command, if the target has ended an earlier member for it, or may have.
    pub fn describe_replaced_member(&self) -> Option<String> {
        let order = &self.command.order;
        let is_chosen = order.get_group_role() == GroupRole::Replacement || self.has_selection();
        let is_earlier = |member: &&GroupOrder| {
            member.revision < order.get_group_revision()
                && member.role != GroupRole::Alternative
                && (member.is_open() || member.get_terminal_outcome() == Some(OutcomeKind::Replaced))
        };
        let member = self.list_other_members().filter(is_earlier).last();
        let member = member.filter(|_| is_chosen && self.release.was_deliverable)?;
        let state = if member.is_open() { "may already be replaced, and then" } else { "is replaced, and" };
        Some(format!("Command {} {state} does not run even if this one is cancelled.", member.get_id()))
    }

    /// Returns whether two people have signed a selection of this command.
    pub(crate) fn has_selection(&self) -> bool {
        self.group.as_ref().is_some_and(|group| group.list_selections(self.id).next().is_some())
    }
}
