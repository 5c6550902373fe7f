//! Finds an order that cannot be on board in time, because too many of its operator are due between the same two uplinks.

use orbital_command::GateLimits;
use orbital_command::courier::{CARRIAGE_BUDGET_BYTES, Courier, OPERATOR_SHARE_BYTES};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::gateway::{ExceededLimit, ExcessOrder, MAX_OPEN_COMMANDS_PER_AUTHOR, OrderSummary, QueuedLoad};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// An announced order counts for this long without its bundle, which needs its approval and the root. It may never be logged.
const ANNOUNCEMENT_LIFETIME_MS: u64 = 24 * 3_600_000;
const MAX_ANNOUNCEMENT_COUNT: usize = 65_536;

/// The orders that clients have announced since the gateway's start, with the time of that.
#[derive(Default)]
pub struct Announcements(BTreeMap<CommandId, (MissionTime, OrderSummary)>);

impl Announcements {
    pub fn insert_orders(&mut self, now: MissionTime, orders: &[OrderSummary]) {
        self.0.retain(|_, (time, _)| now.0.abs_diff(time.0) <= ANNOUNCEMENT_LIFETIME_MS);
        let free_count = MAX_ANNOUNCEMENT_COUNT - self.0.len();
        self.0.extend(orders.iter().take(free_count).map(|order| (order.id, (now, *order))));
    }

    /// Forgets the order in `entry`, which now counts through its bundle, and those that it cancels. Their outcomes are kept
    /// more briefly than an announcement.
    pub fn remove_orders(&mut self, entry: &Entry) {
        let Some(order) = entry.get_order().filter(|_| !self.0.is_empty()) else { return };
        order.list_cancelled_ids().into_iter().chain([order.compute_id()]).for_each(|id| _ = self.0.remove(&id));
    }

    /// Lists the commands for `target` that `courier` holds, and the announced ones that have not ended.
    pub fn list_open_orders(
        &self,
        now: MissionTime,
        courier: &Courier,
        registry: &Registry,
        target: NodeId,
    ) -> Vec<OrderSummary> {
        let is_current = |(time, order): &&(MissionTime, OrderSummary)| {
            order.satellite == target && now.0.abs_diff(time.0) <= ANNOUNCEMENT_LIFETIME_MS
        };
        let mut orders = BTreeMap::from_iter(self.0.values().filter(is_current).map(|(_, order)| (order.id, *order)));
        for outcome in courier.list_outcomes(target).filter(|outcome| outcome.kind.is_terminal()) {
            orders.remove(&outcome.command);
        }
        let held =
            courier.list_bundles(target).filter_map(|(id, bundle)| Some((*id, bundle.leaf.entry.get_command()?)));
        let commands = held.filter(|(_, command)| !command.order.action.is_control());
        orders.extend(commands.map(|(id, command)| (id, OrderSummary::from_command(command, registry))));
        orders.into_values().collect()
    }

    /// Lists the loads among [`Self::list_open_orders`] in the order of their transfer, with the announced ones last.
    pub fn list_loads(
        &self,
        now: MissionTime,
        courier: &Courier,
        registry: &Registry,
        target: NodeId,
    ) -> Vec<QueuedLoad> {
        let held_ids = courier.list_loads_in_transfer_order(now, target);
        let find_index = |order: &OrderSummary| held_ids.iter().position(|id| *id == order.id);
        let mut orders = self.list_open_orders(now, courier, registry, target);
        orders.retain(|order| order.image.is_some() && now <= order.start_deadline);
        orders.sort_by_cached_key(|order| (find_index(order).unwrap_or(usize::MAX), order.start_time));
        orders.into_iter().map(|order| QueuedLoad { order, is_released: find_index(&order).is_some() }).collect()
    }
}

/// `held` are the open commands for the targets of `new_orders`. They count, and are never refused.
pub fn find_excess_order(
    plan: &ContactPlan,
    held: &[OrderSummary],
    new_orders: &[OrderSummary],
) -> Option<ExcessOrder> {
    let new_ids = BTreeSet::from_iter(new_orders.iter().map(|order| order.id));
    let held = held.iter().filter(|order| !new_ids.contains(&order.id));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for order in held.chain(new_orders) {
        groups.entry((order.satellite, order.is_in_sequence, order.owner, order.class)).or_default().push(order);
    }
    groups.into_iter().find_map(|((satellite, is_in_sequence, ..), orders)| {
        let contacts = plan.get_contacts().iter().filter(|contact| contact.receiver == satellite);
        let (uplinks, crosslinks): (Vec<&Contact>, Vec<_>) = contacts.partition(|contact| contact.sender.is_center());
        let mut gaps = BTreeMap::<_, Vec<_>>::new();
        for order in &orders {
            gaps.entry(find_gap(&uplinks, order)).or_default().push(*order);
        }
        gaps.into_iter().find_map(|(gap, due_orders)| {
            let (start, end) = gap?;
            let crosslink_count = crosslinks.iter().filter(|contact| (start..end).contains(&contact.start)).count();
            let capacity = OPERATOR_SHARE_BYTES + crosslink_count * CARRIAGE_BUDGET_BYTES;
            let limits = GateLimits::default();
            let mut free_count =
                if is_in_sequence { limits.get_max_sequence_count() } else { limits.max_pending_count } / 2;
            // The commands that the gate has accepted take no space in the store.
            let is_new = |order: &&OrderSummary| new_ids.contains(&order.id);
            let (due_new, due_held): (Vec<_>, Vec<_>) = due_orders.into_iter().partition(is_new);
            // The held commands of later periods reach the gate before the new ones, and keep their records.
            let later = orders.iter().copied().filter(|order| order.start_time >= end && !is_new(order));
            let overflow = due_held.into_iter().chain(later).chain(due_new).skip_while(|order| {
                let weight = if is_in_sequence { GateLimits::weigh_sequence_order(order.size as usize) } else { 1 };
                free_count.checked_sub(weight).inspect(|count| free_count = *count).is_some()
            });
            let mut stored = overflow.filter(|order| order.start_time < end);
            let mut byte_count = 0;
            let excess = stored.find(|order| {
                byte_count += estimate_bundle_bytes(order);
                byte_count > capacity && new_ids.contains(&order.id)
            })?;
            Some(ExcessOrder {
                command: excess.id,
                limit: ExceededLimit::Satellite { satellite, gap_start: start, gap_end: end },
            })
        })
    })
}

/// Returns the first of `new_orders` that the validators of `center` would defer. `open` are the commands that they have released.
pub fn find_deferred_order<'a>(
    center: NodeId,
    open: impl Iterator<Item = (&'a CommandId, PrincipalId)>,
    new_orders: &[OrderSummary],
) -> Option<ExcessOrder> {
    let new_ids = BTreeSet::from_iter(new_orders.iter().map(|order| order.id));
    let mut counts = BTreeMap::<_, usize>::new();
    open.filter(|(id, _)| !new_ids.contains(id)).for_each(|(_, author)| *counts.entry(Some(author)).or_default() += 1);
    let excess = new_orders.iter().find(|order| {
        let count = counts.entry(order.owner).or_default();
        *count += 1;
        *count > MAX_OPEN_COMMANDS_PER_AUTHOR
    })?;
    Some(ExcessOrder { command: excess.id, limit: ExceededLimit::Center(center) })
}

/// Returns the period between two planned uplinks that holds every start time of `order`, if there is one.
fn find_gap(uplinks: &[&Contact], order: &OrderSummary) -> Option<(MissionTime, MissionTime)> {
    let next_index = uplinks.partition_point(|uplink| uplink.start <= order.start_deadline);
    let previous_end = uplinks[next_index.checked_sub(1)?].end;
    let next_start = uplinks.get(next_index)?.start;
    (previous_end < order.start_time).then_some((previous_end, next_start))
}

/// Adds the signatures, the inclusion proof, and the receipt or root proof.
fn estimate_bundle_bytes(order: &OrderSummary) -> usize {
    order.size as usize + if order.class == CommandClass::Hazardous || order.is_in_sequence { 2048 } else { 1024 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: NodeId = NodeId(1);

    fn convert_hours(hour_count: u64) -> MissionTime {
        MissionTime::from_seconds(3600 * hour_count)
    }

    fn create_contact(sender: NodeId, hour: u64) -> Contact {
        let start = convert_hours(hour);
        Contact { start, end: start.add_ms(600_000), sender, receiver: TARGET, bytes_per_s: 100_000 }
    }

    fn create_orders(numbers: std::ops::Range<u32>, hour: u64) -> Vec<OrderSummary> {
        let create_order = |number: u32| OrderSummary {
            id: Hash::compute(&number.to_le_bytes()),
            satellite: TARGET,
            owner: Some(PrincipalId(1)),
            class: CommandClass::Routine,
            start_time: convert_hours(hour),
            start_deadline: convert_hours(hour).add_ms(60_000),
            not_after: convert_hours(48),
            size: 3072,
            image: None,
            is_in_sequence: false,
        };
        numbers.map(create_order).collect()
    }

    /// The gate takes 4,096 orders, and the store 455.
    #[test]
    fn refuse_only_commands_of_sequences_beyond_their_own_capacity() {
        let plan = ContactPlan::new([0, 6].map(|hour| create_contact(NodeId::FIRST_CENTER, hour)));
        let mut orders = create_orders(0..5000, 3);
        orders.iter_mut().for_each(|order| (order.size, order.is_in_sequence) = (256, true));
        let excess = find_excess_order(&plan, &create_orders(5000..5384, 3), &orders).unwrap();
        assert_eq!(excess.command, orders[4096 + 455].id);
    }

    /// The store takes 256 orders, and drops those that are due last.
    #[test]
    fn count_held_orders_of_later_gaps_against_the_gate() {
        let plan = ContactPlan::new([0, 6, 12].map(|hour| create_contact(NodeId::FIRST_CENTER, hour)));
        let orders = create_orders(0..384, 3);
        for (later_count, excess_index) in [(100, 284), (1000, 256)] {
            let excess = find_excess_order(&plan, &create_orders(1000..1000 + later_count, 9), &orders);
            assert_eq!(excess.map(|excess| excess.command), Some(orders[excess_index].id));
        }
    }

    #[test]
    fn forget_announcement_at_its_bundle_or_cancellation() {
        let orders = [0, 1, 2].map(|nonce| orbital_fixtures::TestFleet::create_order(TARGET, BURN_APID, nonce));
        let summary = create_orders(0..1, 3)[0];
        let mut announcements = Announcements::default();
        let summaries = orders.each_ref().map(|order| OrderSummary { id: order.compute_id(), ..summary });
        announcements.insert_orders(MissionTime::ZERO, &summaries);
        for order in [orders[0].clone(), orders[1].create_cancellation([0; 16])] {
            announcements.remove_orders(&Entry::Command(Box::new(SignedCommand::create_unsigned(order))));
        }
        assert_eq!(Vec::from_iter(announcements.0.into_keys()), [summaries[2].id]);
    }

    #[test]
    fn refuse_the_first_order_that_validators_would_defer() {
        let orders = create_orders(0..MAX_OPEN_COMMANDS_PER_AUTHOR as u32 + 2, 3);
        let (open, new_orders) = orders.split_at(MAX_OPEN_COMMANDS_PER_AUTHOR - 1);
        for (author, expected) in [(PrincipalId(1), Some(new_orders[1].id)), (PrincipalId(2), None)] {
            let excess =
                find_deferred_order(NodeId::FIRST_CENTER, open.iter().map(|order| (&order.id, author)), new_orders);
            assert_eq!(excess.map(|excess| excess.command), expected);
        }
    }

    /// The gate takes 128 orders, and the store 256.
    #[test]
    fn refuse_only_orders_beyond_the_capacity_of_one_gap() {
        let uplinks = [0, 6, 12].map(|hour| create_contact(NodeId::FIRST_CENTER, hour));
        let plan = ContactPlan::new(uplinks);
        let held = create_orders(0..384, 3);
        let find_excess =
            |orders: &[OrderSummary]| find_excess_order(&plan, &held, orders).map(|excess| excess.command);
        let excess = create_orders(384..385, 4);
        assert_eq!(find_excess(&excess), Some(excess[0].id));
        assert_eq!(find_excess(&held), None, "a repetition counts once");
        assert_eq!(find_excess(&[OrderSummary { owner: Some(PrincipalId(2)), ..excess[0] }]), None);
        assert_eq!(find_excess(&[OrderSummary { start_deadline: convert_hours(7), ..excess[0] }]), None);
        assert_eq!(find_excess(&create_orders(384..768, 9)), None, "an uplink precedes them");
        assert_eq!(find_excess(&create_orders(384..2000, 13)), None, "the plan has ended");
        let with_crosslink = ContactPlan::new(uplinks.into_iter().chain([create_contact(NodeId(2), 1)]));
        assert_eq!(find_excess_order(&with_crosslink, &held, &excess), None);
    }
}
