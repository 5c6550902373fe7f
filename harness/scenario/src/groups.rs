//! The exclusion groups of a scenario: its replacements, alternatives and selections.

use crate::Scenario;
use orbital_protocol::{CommandOrder, GroupLink, GroupMember, MissionTime};

impl Scenario {
    /// Returns the index of the first command of the group of the command with `index`, which is `index` without a group.
    pub fn find_group_start(&self, index: usize) -> usize {
        std::iter::successors(Some(index), |index| self.commands[*index].get_rival()).last().unwrap_or(index)
    }

    /// Lists the other commands of the group of the command with `index`.
    pub fn list_other_members(&self, index: usize) -> Vec<usize> {
        let start = self.find_group_start(index);
        (start..self.commands.len()).filter(|other| *other != index && self.find_group_start(*other) == start).collect()
    }

    /// Returns the link of the command with `index`, which names all earlier members. `get_order` returns their orders.
    pub(crate) fn create_group_link(
        &self,
        index: usize,
        get_order: impl Fn(usize) -> CommandOrder,
    ) -> Option<GroupLink> {
        let command = self.commands[index];
        command.get_rival()?;
        let earlier = self.list_other_members(index).into_iter().filter(|other| *other < index);
        let rivals = Vec::from_iter(earlier.map(|other| GroupMember::from_order(&get_order(other))));
        let revision = self.count_group_orders(index, command.submit_time);
        Some(GroupLink { first: Some(rivals[0]), revision, is_alternative: command.alternative_to.is_some(), rivals })
    }

    /// Returns the time and the order of the selection of `order`, which is that of the command with `index`.
    pub fn create_selection(&self, index: usize, order: &CommandOrder) -> Option<(MissionTime, CommandOrder)> {
        let time = self.commands[index].select_time?;
        let first = order.extensions.group.as_ref().and_then(|link| link.first);
        let first = first.unwrap_or_else(|| GroupMember::from_order(order));
        let revision = self.count_group_orders(index, time) + 1;
        Some((time, order.create_selection(order.nonce, first, revision, Some(order.compute_id()))))
    }

    /// Counts the orders of the group of the command with `index` up to `time`, without that command's own.
    fn count_group_orders(&self, index: usize, time: MissionTime) -> u32 {
        let others = self.list_other_members(index).into_iter().map(|other| self.commands[other]);
        let times = others.flat_map(|other| [Some(other.submit_time), other.select_time]).flatten();
        times.filter(|other_time| *other_time <= time).count() as u32
    }
}
