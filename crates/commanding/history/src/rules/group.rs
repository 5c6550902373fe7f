//! Who may replace a command, add an alternative to it, or select among alternatives.

use super::{SignerContext, check_not_cancelled, check_not_finished};
use crate::{
    CommandGroup, CommandRefusal, CommandReport, CommandRequest, CommandStage, GroupOrder, Permission, SignatureEffect,
};
use orbital_protocol::*;

impl SignerContext {
    /// Returns the link of a new order that replaces the command of `report`, or that is an alternative to it.
    pub fn draft_group_link(&self, report: &CommandReport, is_alternative: bool) -> Result<GroupLink, CommandRefusal> {
        self.require_role(Role::Operator)?;
        let (first, revision) = self.check_open_group(report)?;
        check_not_finished(report)?;
        let order = &report.command.order;
        check_not_staged(report.id, order)?;
        if !is_alternative && order.get_group_role() == GroupRole::Alternative && !report.has_selection() {
            return Err(CommandRefusal::UnselectedAlternative(report.id));
        }
        let others = report.list_other_members().filter(|member| {
            member.request.is_authorized && member.get_terminal_outcome().is_none_or(OutcomeKind::is_effect_unknown)
        });
        let rivals = Vec::from_iter([order].into_iter().chain(others.map(GroupOrder::get_order)));
        if rivals.len() > MAX_GROUP_RIVAL_COUNT {
            return Err(CommandRefusal::Invalid {
                command: report.id,
                cause: CommandError::TooManyRivals(rivals.len()),
            });
        }
        self.check_member_limits(report, revision)?;
        let rivals = rivals.into_iter().map(GroupMember::from_order).collect();
        Ok(GroupLink { first: Some(first), revision, is_alternative, rivals })
    }

    /// Checks a selection of the command of `report`, or with `ends_all` of no member of its group. It takes two people. Also
    /// returns the order, whose nonce the first of them must set.
    pub fn check_selection<'a>(
        &self,
        report: &'a CommandReport,
        ends_all: bool,
    ) -> Result<(Permission<'a>, CommandOrder), CommandRefusal> {
        let group = report.group.as_ref().ok_or(CommandRefusal::NoGroup(report.id))?;
        let (first, revision) = self.check_open_group(report)?;
        let choice = (!ends_all).then_some(report.id);
        if !ends_all {
            check_not_finished(report)?;
            check_not_cancelled(report)?;
        }
        report.check_choice(choice, self.now)?;
        let members = group.list_members().filter(|member| choice.is_none_or(|choice| choice == member.get_id()));
        let approved = members.filter(|member| member.request.is_authorized && member.get_terminal_outcome().is_none());
        let last = approved.map(GroupOrder::get_order).max_by_key(|order| order.get_start_deadline());
        let last = last.unwrap_or(&report.command.order);
        // It has no effect after the last start time of its members, and a later end could exceed a signer's expiry.
        let not_after = last.get_start_deadline().max(last.not_before.add_ms(1));
        let mut order = CommandOrder { not_after, ..last.create_selection([0; 16], first, revision, choice) };
        // A gateway that holds only the selection must know which overdue commands its briefing may not release.
        let can_start = |member: &&GroupOrder| match member.role {
            GroupRole::Replacement => true,
            GroupRole::Alternative => group.list_selections(member.get_id()).next().is_some(),
            GroupRole::Original | GroupRole::Selection => false,
        };
        let rivals = group.list_members().filter(|member| member.is_open() && Some(member.get_id()) != choice);
        let rivals = rivals.filter(can_start).map(|member| GroupMember::from_order(member.get_order()));
        order.extensions.group.as_mut().expect("a selection has a link").rivals =
            rivals.take(MAX_GROUP_RIVAL_COUNT).collect();
        let order = group.orders.iter().find_map(|other| group.match_request(&other.request, &order)).unwrap_or(order);
        self.check_limits(&order)?;
        self.check_decision_limits(report, &order)?;
        let mut requests = group.orders.iter().map(|other| std::slice::from_ref(&other.request));
        let request = requests.find_map(|request| self.find_approvable_request(request, order.clone()));
        if request.is_none() {
            self.check_new_selection(report, &order)?;
            self.require_role(Role::Operator)?;
        }
        let effect = match (request.is_some(), ends_all) {
            (true, false) => SignatureEffect::Select,
            (true, true) => SignatureEffect::SelectNone,
            (false, false) => SignatureEffect::RequestSelection,
            (false, true) => SignatureEffect::RequestSelectionOfNone,
        };
        Ok((Permission { effect, report, request }, order))
    }

    /// Fails with the identifier of an earlier selection that makes `selection` redundant. `report` is that of a member.
    fn check_new_selection(&self, report: &CommandReport, selection: &CommandOrder) -> Result<(), CommandRefusal> {
        let Some(group) = &report.group else { return Ok(()) };
        let mut requests = group.orders.iter().map(|other| &other.request);
        if let Some(request) =
            requests.find(|request| request.awaits_approval_of(selection) && self.is_signer(&request.signers))
        {
            return Err(CommandRefusal::AlreadySigned(request.id));
        }
        let decision = group.find_last_decision().map(|decision| &decision.request);
        let Some(decision) = decision.filter(|decision| decision.command.order.action == selection.action) else {
            return Ok(());
        };
        let registry = &self.state.registry;
        let is_redundant = match decision.stage {
            CommandStage::Contested | CommandStage::Orphaned => false,
            // A target that holds a command may have lost the selection with its disk.
            CommandStage::Reported(_) => report.outcomes.iter().all(|outcome| outcome.kind != OutcomeKind::Held),
            // A selection at another center may have a route that this one lacks.
            _ => {
                (registry.parameters.has_wan || registry.list_active_centers().count() == 1)
                    && !report.unread_centers.contains(&decision.location.log.center)
            }
        };
        if is_redundant {
            return Err(CommandRefusal::AlreadyApproved { command: decision.id, stage: decision.stage });
        }
        Ok(())
    }

    /// Fails if `order`, which is new or that of `report`, can end a member of the group of `report` that the principal may not cancel.
    pub(super) fn check_decision_limits(
        &self,
        report: &CommandReport,
        order: &CommandOrder,
    ) -> Result<(), CommandRefusal> {
        self.check_member_limits(report, order.get_group_revision())
    }

    fn check_member_limits(&self, report: &CommandReport, revision: u32) -> Result<(), CommandRefusal> {
        // A voided member can be approved again.
        let is_open = |member: &&GroupOrder| member.request.is_authorized && member.get_terminal_outcome().is_none();
        let others = report.list_other_members().filter(is_open).map(GroupOrder::get_order);
        let own = Some(&report.command.order).filter(|_| report.get_terminal_outcome().is_none());
        let mut members = others.chain(own).filter(|member| member.get_group_revision() < revision);
        Ok(members.try_for_each(|member| self.state.registry.check_cancellation_limits(self.principal, member))?)
    }

    /// The gate cannot wait for a member that it has lost with its disk, so that must be on board `boot` first.
    pub(super) fn check_group_confirmation(&self, report: &CommandReport, boot: BootId) -> Result<(), CommandRefusal> {
        check_not_started(report)?;
        match report.list_other_members().find(|member| member.is_unreported_by(boot, self.now)) {
            Some(member) => Err(CommandRefusal::MemberUnreported { command: report.id, member: member.get_id() }),
            None => Ok(()),
        }
    }

    /// Returns the first command of the group of `report`, and the revision of its next order.
    fn check_open_group(&self, report: &CommandReport) -> Result<(GroupMember, u32), CommandRefusal> {
        let order = &report.command.order;
        let registry = &self.state.registry;
        let format = registry.get_format().require_format(FleetFormat::V4, "a replacement, alternative or selection");
        format.map_err(|cause| CommandRefusal::Invalid { command: report.id, cause: cause.into() })?;
        if order.action.is_control() || registry.is_recovery_order(order) {
            return Err(CommandRefusal::NotReplaceable(report.id));
        }
        check_not_started(report)?;
        if let Some(repetition) = report.repeated_as {
            return Err(CommandRefusal::Repeated { command: report.id, repetition });
        }
        let first = order.extensions.group.as_ref().and_then(|link| link.first);
        // One operator alone must not raise the revision.
        let approved = report.group.iter().flat_map(|group| &group.orders).filter(|other| other.request.is_authorized);
        let revision = approved.map(|other| other.revision).fold(order.get_group_revision(), u32::max);
        Ok((first.unwrap_or_else(|| GroupMember::from_order(order)), revision.saturating_add(1)))
    }
}

impl CommandGroup {
    /// Returns the order of `request` with the nonce of `selection`, if it awaits approval and has the same effect. A member may
    /// have ended since the request, which changes the window and the rivals.
    fn match_request(&self, request: &CommandRequest, selection: &CommandOrder) -> Option<CommandOrder> {
        let order = &request.command.order;
        let is_member = |rival| self.list_members().any(|member| GroupMember::from_order(member.get_order()) == rival);
        let mut expected =
            CommandOrder { not_before: order.not_before, not_after: order.not_after, ..selection.clone() };
        expected.extensions.group.as_mut()?.rivals = order.list_rivals().to_vec();
        let is_equivalent =
            order.not_after >= selection.not_after && order.list_rivals().iter().copied().all(is_member);
        (is_equivalent && request.awaits_approval_of(&expected)).then_some(expected)
    }
}

impl CommandReport {
    /// Checks that its group leaves the order anything to approve.
    pub(super) fn check_group_approvability(&self, now: MissionTime) -> Result<(), CommandRefusal> {
        let order = &self.command.order;
        self.check_group_link(order)?;
        check_not_started(self)?;
        let Some(group) = self.group.as_ref().filter(|_| order.extensions.group.is_some()) else { return Ok(()) };
        if let Some(decision) = group.find_last_decision()
            && order.get_group_role() != GroupRole::Alternative
            && decision.get_id() != self.id
            && decision.revision >= order.get_group_revision()
        {
            return Err(CommandRefusal::Superseded { command: self.id, decision: decision.get_id() });
        }
        if let CommandAction::Select { choice } = order.action { self.check_choice(choice, now) } else { Ok(()) }
    }

    /// This is the report of any order of the group. A selection ends the other members, so no later one can name them.
    fn check_choice(&self, choice: Option<CommandId>, now: MissionTime) -> Result<(), CommandRefusal> {
        let (Some(group), Some(choice)) = (&self.group, choice) else { return Ok(()) };
        let member = group.list_members().find(|member| member.get_id() == choice);
        let member = member.ok_or(CommandRefusal::UnknownTarget(choice))?;
        if let Some(kind) = member.get_terminal_outcome() {
            return Err(CommandRefusal::Finished { command: choice, kind });
        }
        if !member.is_open() {
            return Err(CommandRefusal::NotApproved(choice));
        }
        if now > member.get_order().get_start_deadline() {
            return Err(CommandRefusal::Expired(choice));
        }
        let is_unselected = member.role == GroupRole::Alternative
            && !group.list_selections(choice).any(GroupOrder::is_effective_decision);
        let ends_member = |decision: &&GroupOrder| {
            decision.revision > member.revision
                && decision.get_chosen_member() != Some(choice)
                && (decision.role == GroupRole::Selection || !is_unselected)
        };
        match group.find_last_decision().filter(ends_member) {
            Some(decision) => Err(CommandRefusal::Superseded { command: choice, decision: decision.get_id() }),
            None => Ok(()),
        }
    }

    /// Checks that the link of `order` describes the orders of this report's group as they were logged, which the gate relies on,
    /// and that `order` omits neither their stage nor the predecessor of the one that it names.
    pub fn check_group_link(&self, order: &CommandOrder) -> Result<(), CommandRefusal> {
        let Some(link) = &order.extensions.group else { return Ok(()) };
        let known_orders = self.list_other_members().map(|member| (member.get_id(), member.get_order()));
        for (id, known) in known_orders.chain([(self.id, &self.command.order)]) {
            let is_first = order.get_group_id() == Some(id);
            let mut claims = link.first.iter().chain(&link.rivals).filter(|member| member.id == id);
            let is_false = |claim: &GroupMember| {
                *claim != GroupMember::from_order(known)
                    || known.satellite != order.satellite
                    || known.action.is_control()
                    || (is_first && known.get_group_id().is_some())
            };
            if claims.any(is_false) {
                return Err(CommandRefusal::FalseGroupLink(id));
            }
            if is_first && !order.action.is_control() {
                check_not_staged(id, known)?;
            }
            let is_named = link.rivals.first().or(link.first.as_ref()).is_some_and(|member| member.id == id);
            if let Some(predecessor) = known.predecessor.filter(|_| is_named && !order.action.is_control())
                && order.predecessor.is_none()
            {
                return Err(CommandRefusal::PredecessorOmitted { member: id, predecessor });
            }
        }
        Ok(())
    }
}

/// An order with a group link can have no prerequisites, so it would skip the stage of `member`.
fn check_not_staged(id: CommandId, member: &CommandOrder) -> Result<(), CommandRefusal> {
    if member.list_prerequisites().is_empty() { Ok(()) } else { Err(CommandRefusal::Staged(id)) }
}

fn check_not_started(report: &CommandReport) -> Result<(), CommandRefusal> {
    // A lost disk alone does not show that a command was due.
    let may_have_run = |kind: &OutcomeKind| kind.is_start() || *kind == OutcomeKind::EffectUnknown;
    let get_run = |member: &GroupOrder| Some((member.get_id(), member.get_terminal_outcome().filter(may_have_run)?));
    match report.list_other_members().find_map(get_run) {
        Some((command, kind)) => Err(CommandRefusal::Finished { command, kind }),
        None => Ok(()),
    }
}
