//! Random updates, and random orders of arrival.

use super::*;
use proptest::prelude::*;

fn generate_plan() -> impl Strategy<Value = ContactPlan> {
    let contacts = (0..20u64, 1..5u16, prop::sample::select(&[1, 100][..])).prop_map(|(slot, satellite, hours)| {
        let [contact, _] = create_pass(slot * 36_000, satellite);
        Contact { end: contact.start.add_ms(hours * HOUR_MS), ..contact }
    });
    prop::collection::vec(contacts, 0..30).prop_map(ContactPlan::new)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn subtract_exactly_the_contacts_of_the_other_plan(plan in generate_plan(), extra in generate_plan(), mask: u32) {
        let selected = plan.get_contacts().iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        let other = ContactPlan::new(selected.map(|(_, contact)| *contact)).merge_plan(&extra);
        let expected = plan.filter_contacts(|contact| !other.get_contacts().contains(contact));
        prop_assert_eq!(plan.subtract_plan(&other), expected);
    }

    /// With 170 planners each keeps 3 changes, so drafts also evict and repeat earlier edits.
    #[test]
    fn keep_each_target_until_the_next_update(
        base in generate_plan(),
        updates in prop::collection::vec((generate_plan(), generate_plan(), 0..2usize, 0..60u64), 1..10),
    ) {
        let mut fixture = Fixture::new(base.clone(), 170);
        let mut now = MissionTime::ZERO;
        let mut target = base;
        for (added, removed, planner_index, delay_hours) in updates {
            target = target.merge_plan(&added).subtract_plan(&removed);
            fixture.update_plan(&target, PLANNERS[planner_index], now).unwrap();
            now = now.add_ms(delay_hours * HOUR_MS);
            prop_assert_eq!(fixture.update_plan(&target, PLANNERS[0], now), Ok(vec![]));
        }
    }

    #[test]
    fn hold_same_changes_in_any_order_of_arrival(order in Just(Vec::from_iter(0..20u8)).prop_shuffle()) {
        let [shuffled, sorted] = [order, (0..20).collect()].map(|order| {
            let mut fixture = Fixture::new(ContactPlan::default(), 170);
            for number in order {
                fixture.insert_difference(PLANNERS[usize::from(number % 2)], (number / 8).into(), vec![number]);
            }
            fixture.changes.compute_digest()
        });
        prop_assert_eq!(shuffled, sorted);
    }
}
