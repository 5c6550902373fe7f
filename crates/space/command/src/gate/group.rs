//! Exclusion groups on board: at most one member starts.
//!
//! A group has one record beside those of its commands. It changes in the same write as the start or the decision that causes
//! that, so the counter covers it. A decision takes effect only once its member needs nothing but its time, and then ends the
//! members that it excludes. After an old disk, no member starts while another may have run in a boot whose records are lost.

use super::control::Authority;
use super::decision::Decision;
use super::state::{Record, Stage, get_command, get_order};
use super::{Gate, GateInputs};
use crate::courier::Tag;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct GroupState {
    /// That of the last decision, or 0.
    revision: u32,
    /// The only member that may start.
    choice: Option<CommandId>,
    /// A member has started, or may have.
    has_started: bool,
}

/// Returns the key of the record of `group`. No order has it as its identifier, since that would take a preimage.
fn derive_record_key(group: CommandId) -> CommandId {
    Hash(group.0.map(|byte| !byte))
}

/// Returns the group of the order of `command`. A command without a link can be the first of one.
fn get_group_id(command: CommandId, order: &CommandOrder) -> CommandId {
    order.get_group_id().unwrap_or(command)
}

impl Gate {
    /// Creates or extends the record of the group that the newly pending `command` names.
    pub(super) fn join_group(&mut self, command: CommandId, order: &CommandOrder) {
        let Some(link) = &order.extensions.group else { return };
        let key = derive_record_key(get_group_id(command, order));
        let window_ends = link.first.iter().chain(&link.rivals).map(|member| member.not_after);
        let mut record = self.state.records.get(&key).cloned().unwrap_or_else(|| {
            // A pruned record of the group or of a member may have shown a start.
            let has_started = window_ends.clone().any(|not_after| not_after <= self.state.pruned_until);
            let group = GroupState { revision: 0, choice: None, has_started };
            Record { stage: Stage::Group(group), ..self.state.records[&command] }
        });
        record.not_after = window_ends.chain([order.not_after]).fold(record.not_after, MissionTime::max);
        self.insert_record(key, record);
    }

    /// Call it before the pending `command` gets the record `new`.
    pub(super) fn record_member_change(&mut self, command: CommandId, new: &Record) {
        let Some(order) = self.state.get_pending_bundle(&command).map(|bundle| get_order(bundle)) else { return };
        let group_id = get_group_id(command, order);
        if let Some(group) = self.get_group(group_id)
            && !order.action.is_control()
            && self.may_have_started(new, new.runnable_from)
        {
            let choice = if new.stage == Stage::Started { Some(command) } else { group.choice };
            self.record_start(group_id, GroupState { choice, ..group }, command);
        }
    }

    /// The choice stays only if it is `member`, whose start a pause can take back.
    fn record_start(&mut self, group_id: CommandId, group: GroupState, member: CommandId) {
        let choice = group.choice.filter(|choice| *choice == member);
        self.set_group(group_id, GroupState { choice, has_started: true, ..group });
    }

    /// Applies to the group of the pending `command` what the other records show: a start, or a replacement that is ready.
    pub(super) fn update_group(&mut self, inputs: &GateInputs, command: CommandId, order: &CommandOrder) {
        let group_id = get_group_id(command, order);
        let Some(group) = self.get_group(group_id) else { return };
        let members = self.list_pending_members(group_id);
        let first = order.extensions.group.as_ref().and_then(|link| link.first);
        let mut named = members.iter().flat_map(|(_, order)| order.list_rivals()).chain(&first);
        let has_run = |member: &GroupMember| {
            let record = self.state.records.get(&member.id);
            inputs.past_executions.contains_key(&member.id)
                || record.is_some_and(|record| self.may_have_started(record, member.runnable_from))
        };
        if let Some(member) = named.find(|member| has_run(member)) {
            self.record_start(group_id, group, member.id);
        } else if !group.has_started {
            let replacements = members.iter().filter(|(member, order)| {
                order.get_group_role() == GroupRole::Replacement
                    && order.get_group_revision() > group.revision
                    && self.is_member_ready(inputs, *member)
            });
            if let Some((revision, member)) = replacements.map(|(id, order)| (order.get_group_revision(), *id)).max() {
                self.set_group(group_id, GroupState { revision, choice: Some(member), ..group });
                // Unlike other alternatives, the selected one must not outlast its replacement.
                if let Some((previous, _)) = members.iter().find(|(id, _)| *id != member && group.choice == Some(*id)) {
                    self.end_member(*previous, OutcomeKind::Replaced);
                }
            }
        }
        self.end_excluded_members(group_id);
    }

    /// Applies the pending selection in `bundle`, and returns its outcome. It waits until its member is ready.
    pub(super) fn apply_selection(
        &mut self,
        inputs: &GateInputs,
        id: CommandId,
        bundle: &CommandBundle,
        choice: Option<CommandId>,
    ) -> Option<OutcomeKind> {
        let order = get_order(bundle);
        let (group_id, revision) = (get_group_id(id, order), order.get_group_revision());
        if self.check_authority(inputs, bundle) != Authority::Sufficient {
            return None;
        }
        self.update_group(inputs, id, order);
        let Some(group) = self.get_group(group_id) else { return Some(OutcomeKind::Expired) };
        if group.has_started {
            let is_repetition = choice.is_some() && choice == group.choice;
            return Some(if is_repetition { OutcomeKind::Executed } else { OutcomeKind::Preempted });
        }
        if revision <= group.revision {
            return Some(if choice == group.choice { OutcomeKind::Executed } else { OutcomeKind::Replaced });
        }
        if let Some(member) = choice {
            self.state.get_stage(&member)?;
            if self.list_pending_members(group_id).iter().all(|(other, _)| *other != member) {
                return Some(OutcomeKind::Expired);
            }
            if !self.is_member_ready(inputs, member) {
                return None;
            }
        }
        self.set_group(group_id, GroupState { revision, choice, ..group });
        self.end_excluded_members(group_id);
        Some(OutcomeKind::Executed)
    }

    /// Returns whether the group of the pending `command`, if it has one, lets it start.
    pub(super) fn is_chosen(&self, command: CommandId, order: &CommandOrder) -> bool {
        let Some(group) = self.get_group(get_group_id(command, order)) else {
            return order.extensions.group.is_none();
        };
        let is_default = order.get_group_role() == GroupRole::Original && group.revision == 0 && !group.has_started;
        (is_default || group.choice == Some(command)) && !self.has_unconfirmed_rival(command, order)
    }

    /// Returns whether `order` is an alternative that no selection has named.
    pub(super) fn awaits_selection(&self, command: CommandId, order: &CommandOrder) -> bool {
        order.get_group_role() == GroupRole::Alternative
            && self.get_group(get_group_id(command, order)).is_none_or(|group| group.choice != Some(command))
    }

    /// Signs again each acceptance in the group of the held `command`. Clients confirm that only once this
    /// boot has shown that it knows the other members.
    pub(super) fn repeat_acceptances(&mut self, command: CommandId, order: &CommandOrder) {
        for (member, _) in self.list_pending_members(get_group_id(command, order)) {
            if self.state.is_accepted(&member) {
                self.new_outcomes.push(self.create_outcome(member, OutcomeKind::Accepted, self.clock.get_time()));
            }
        }
    }

    /// Returns whether a selection waits for `command`, whose order has a group link.
    pub(super) fn has_pending_selection(&self, command: CommandId, order: &CommandOrder) -> bool {
        let linked = order.get_group_id().into_iter().flat_map(|id| self.state.records.list_linked_commands(id));
        let mut bundles = linked.filter_map(|id| self.state.get_pending_bundle(&id));
        bundles.any(|bundle| get_order(bundle).action == CommandAction::Select { choice: Some(command) })
    }

    /// Lists the pending members that `order` follows in its group, and so can end.
    pub(super) fn list_earlier_members(&self, order: &CommandOrder) -> Vec<CommandOrder> {
        let members = order.get_group_id().into_iter().flat_map(|group_id| self.list_pending_members(group_id));
        members
            .map(|(_, member)| member)
            .filter(|member| member.get_group_revision() < order.get_group_revision())
            .collect()
    }

    /// Lists the [`Tag::from_decision`] of each decision that the group of the pending `command` no longer waits for.
    pub(super) fn list_judged_decisions(&self, inputs: &GateInputs, command: CommandId) -> Vec<Tag> {
        let group_id = self.state.get_pending_bundle(&command).map(|bundle| get_group_id(command, get_order(bundle)));
        if group_id.and_then(|group_id| self.get_group(group_id)).is_none() {
            return Vec::new();
        }
        // A finished record does not name its group.
        let judged = self.state.records.iter().filter(|(_, record)| match &record.stage {
            Stage::Pending { bundle, accepted_at } => {
                get_order(bundle).extensions.group.is_some()
                    && (accepted_at.is_some() || !inputs.awaits_root_block(bundle))
            }
            _ => true,
        });
        judged.map(|(id, _)| Tag::from_decision(*id)).collect()
    }

    /// Ends the members that can no longer be chosen, and the alternatives below the last decision if that is a selection.
    fn end_excluded_members(&mut self, group_id: CommandId) {
        let members = self.list_pending_members(group_id);
        // A replacement chooses itself, and so has the group's revision.
        let is_selection = |group: &GroupState| {
            let is_earlier = |choice| {
                members.iter().any(|(member, order)| *member == choice && order.get_group_revision() < group.revision)
            };
            group.choice.is_none_or(is_earlier)
        };
        let selection_revision = self.get_group(group_id).filter(is_selection).map_or(0, |group| group.revision);
        for (member, order) in members {
            let Some(group) = self.get_group(group_id).filter(|group| group.choice != Some(member)) else { continue };
            let revision = order.get_group_revision();
            let kind = match order.get_group_role() {
                GroupRole::Alternative if group.has_started || revision < selection_revision => {
                    OutcomeKind::NotSelected
                }
                GroupRole::Alternative => continue,
                _ if revision < group.revision => OutcomeKind::Replaced,
                _ if group.has_started => OutcomeKind::Preempted,
                GroupRole::Replacement if revision == group.revision => OutcomeKind::Replaced,
                _ => continue,
            };
            self.end_member(member, kind);
        }
    }

    fn end_member(&mut self, member: CommandId, kind: OutcomeKind) {
        if self.is_run_unconfirmed(member) {
            self.refuse_command(member, kind);
        } else {
            self.report_outcome(member, kind);
        }
    }

    /// Returns whether the pending `member` needs nothing but its time, which has not passed.
    fn is_member_ready(&self, inputs: &GateInputs, member: CommandId) -> bool {
        let Some(bundle) = self.state.get_pending_bundle(&member) else { return false };
        let order = get_order(bundle);
        let has_image = match order.action {
            CommandAction::SoftwareLoad { image } => (inputs.read_image)(image).is_some(),
            _ => true,
        };
        matches!(self.check_boot_and_window(inputs, member, bundle), None | Some(Decision::Wait))
            && self.clock.has_valid_bounds()
            && self.clock.get_bounds().latest <= order.get_start_deadline()
            && self.check_predecessor(order).is_none()
            && (inputs.evaluate_prerequisites)(order) == PrerequisiteState::Met
            && has_image
            && (self.state.is_accepted(&member) || !inputs.awaits_root_block(bundle))
            && !inputs.is_revocation_witnessed(bundle)
            && !(inputs.is_cancelled)(member, get_command(bundle))
            && !self.has_unconfirmed_rival(member, order)
    }

    /// Returns whether another member may have run in a boot whose records are lost, and operators have not excluded that.
    fn has_unconfirmed_rival(&self, command: CommandId, order: &CommandOrder) -> bool {
        let members = self.list_pending_members(get_group_id(command, order));
        let mut named = members.iter().flat_map(|(_, order)| order.list_rivals());
        named.any(|rival| !self.state.records.contains_key(&rival.id) && self.may_lack_records_at(rival.runnable_from))
            || members.iter().any(|(member, _)| *member != command && self.is_run_unconfirmed(*member))
    }

    fn is_run_unconfirmed(&self, member: CommandId) -> bool {
        self.state.get_pending_bundle(&member).is_some_and(|bundle| {
            self.may_lack_records_at(self.get_runnable_time(member)) && self.needs_confirmation(member, bundle)
        })
    }

    /// `record` is that of a command that no boot can have started before `runnable_from`.
    fn may_have_started(&self, record: &Record, runnable_from: MissionTime) -> bool {
        match record.stage {
            Stage::Started => true,
            Stage::Finished { kind, .. } if kind.may_conceal_outcome() => self.may_lack_records_at(runnable_from),
            Stage::Finished { kind, .. } => kind.is_start(),
            Stage::Pending { .. } | Stage::Group(_) => false,
        }
    }

    fn list_pending_members(&self, group_id: CommandId) -> Vec<(CommandId, CommandOrder)> {
        let ids = [group_id].into_iter().chain(self.state.records.list_linked_commands(group_id));
        let orders = ids.filter_map(|id| Some((id, get_order(self.state.get_pending_bundle(&id)?))));
        orders.filter(|(_, order)| !order.action.is_control()).map(|(id, order)| (id, order.clone())).collect()
    }

    fn get_group(&self, group_id: CommandId) -> Option<GroupState> {
        match self.state.get_stage(&derive_record_key(group_id))? {
            Stage::Group(group) => Some(*group),
            _ => None,
        }
    }

    fn set_group(&mut self, group_id: CommandId, group: GroupState) {
        if self.get_group(group_id) != Some(group) {
            let key = derive_record_key(group_id);
            self.insert_record(key, Record { stage: Stage::Group(group), ..self.state.records[&key] });
        }
    }
}
