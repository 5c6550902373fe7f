//! Exclusion groups: commands of one satellite, of which at most one runs.
//!
//! A group has the identifier of its first command, which need not know of it. Every later member and every selection names that
//! command in a [`GroupLink`]. A replacement and a selection are *decisions*: the gate applies each that has a higher revision
//! than the last, until a member has started.

use crate::{derive::*, *};

pub const MAX_GROUP_RIVAL_COUNT: usize = 15;

/// What a gate must know about a member whose order it may never receive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GroupMember {
    pub id: CommandId,
    /// No boot can have started it before this time.
    pub runnable_from: MissionTime,
    pub not_after: MissionTime,
}

/// Makes an order a member of a group, or names the group of a selection. It needs format 4 and two signers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupLink {
    /// `None` in an alternative that starts a group without a default.
    pub first: Option<GroupMember>,
    /// Above that of every order of the group that its signers knew. It is 0 exactly if `first` is `None`.
    pub revision: u32,
    /// The command runs only once a selection names it.
    pub is_alternative: bool,
    /// The members that may have run or may yet run, as far as the signers knew. The first is the one that the operator has named.
    pub rivals: Vec<GroupMember>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum GroupRole {
    /// A first command that runs unless a decision ends it.
    Original,
    Replacement,
    Alternative,
    Selection,
}

impl GroupMember {
    pub fn from_order(order: &CommandOrder) -> Self {
        let runnable_from = order.get_start_time().max(order.extensions.issued_at.unwrap_or_default().add_ms(1));
        Self { id: order.compute_id(), runnable_from, not_after: order.not_after }
    }
}

impl GroupLink {
    /// Returns the link of an alternative that starts a group without a default.
    pub fn for_first_alternative() -> Self {
        Self { is_alternative: true, ..Self::default() }
    }
}

impl CommandOrder {
    /// Changes the identifier.
    pub fn set_group_link(&mut self, link: GroupLink) {
        self.extensions.group = Some(Box::new(link));
        self.extensions.needs_approver = true;
    }

    /// Returns the first command of the order's group, unless the order is that command or has no group.
    pub fn get_group_id(&self) -> Option<CommandId> {
        Some(self.extensions.group.as_ref()?.first?.id)
    }

    pub fn get_group_role(&self) -> GroupRole {
        match &self.extensions.group {
            None => GroupRole::Original,
            Some(_) if matches!(self.action, CommandAction::Select { .. }) => GroupRole::Selection,
            Some(link) if link.is_alternative => GroupRole::Alternative,
            Some(_) => GroupRole::Replacement,
        }
    }

    pub fn get_group_revision(&self) -> u32 {
        self.extensions.group.as_ref().map_or(0, |link| link.revision)
    }

    pub fn list_rivals(&self) -> &[GroupMember] {
        self.extensions.group.as_ref().map_or(&[], |link| &link.rivals)
    }

    /// Lists the first command and the rivals, which may repeat it.
    pub fn list_named_members(&self) -> impl Iterator<Item = &GroupMember> {
        self.extensions.group.iter().flat_map(|link| link.first.iter().chain(&link.rivals))
    }

    /// Returns whether the order is a replacement or a selection.
    pub fn is_decision(&self) -> bool {
        matches!(self.get_group_role(), GroupRole::Replacement | GroupRole::Selection)
    }

    /// Returns when the order must be on board at the latest to keep a rival from starting.
    pub fn find_first_rival_time(&self) -> Option<MissionTime> {
        self.list_rivals().iter().map(|rival| rival.runnable_from).min()
    }

    /// Lists the commands under which an index finds this order: those that it cancels, confirms or repeats, and its group.
    pub fn list_related_ids(&self) -> Vec<CommandId> {
        self.list_target_ids().into_iter().chain(self.get_group_id()).chain(self.get_repeated_id()).collect()
    }

    /// Returns the order that selects `choice` in the group of `first`, or with `None` ends every member. It has this order's window.
    pub fn create_selection(
        &self,
        nonce: [u8; 16],
        first: GroupMember,
        revision: u32,
        choice: Option<CommandId>,
    ) -> Self {
        let action = CommandAction::Select { choice };
        let extensions = OrderExtensions::default();
        let mut order = Self { nonce, execute_at: None, predecessor: None, extensions, action, ..*self };
        order.set_group_link(GroupLink { first: Some(first), revision, ..GroupLink::default() });
        order
    }

    pub(crate) fn check_group_limits(&self, registry: &Registry) -> Result<(), CommandError> {
        let is_selection = matches!(self.action, CommandAction::Select { .. });
        let Some(link) = &self.extensions.group else {
            return if is_selection { Err(CommandError::InvalidGroupLink("a selection has none")) } else { Ok(()) };
        };
        registry.get_format().require_format(FleetFormat::V4, "a replacement, alternative or selection")?;
        if link.rivals.len() > MAX_GROUP_RIVAL_COUNT {
            return Err(CommandError::TooManyRivals(link.rivals.len()));
        }
        let follows_member = link.first.iter().chain(&link.rivals).any(|member| Some(member.id) == self.predecessor);
        let defects = [
            (!self.extensions.needs_approver, "the order lacks needs_approver"),
            (self.action.is_control() && !is_selection, "a cancellation or confirmation has one"),
            (link.first.is_none() && **link != GroupLink::for_first_alternative(), "it lacks the first command"),
            (link.first.is_some() && link.revision == 0, "revision is 0"),
            (is_selection && (link.is_alternative || !self.is_unconditional()), "a selection has a condition"),
            (follows_member, "the predecessor is a member of the group, so the order could never run"),
        ];
        let defect = defects.into_iter().find(|(is_present, _)| *is_present);
        defect.map_or(Ok(()), |(_, cause)| Err(CommandError::InvalidGroupLink(cause)))
    }
}
