use orbital_contact_plan::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use proptest::prelude::*;
use std::sync::Arc;

const HOUR_MS: u64 = 3_600_000;
const PLANNERS: [PrincipalId; 2] = [PrincipalId(5), PrincipalId(6)];

struct Fixture {
    keys: TestFleet,
    base: ContactPlan,
    changes: PlanChangeSet,
}

impl Fixture {
    fn new(base: ContactPlan, planner_count: usize) -> Self {
        let mut spec = FleetSpec::new(4, 1).with_witness_votes();
        for number in 0..planner_count {
            spec.add_principal(format!("planner-{number}"), vec![Role::Planner]);
        }
        let keys = TestFleet::create_stand_in(&spec);
        Self { changes: PlanChangeSet::new(&keys.genesis.registry), keys, base }
    }

    fn get_plan(&self) -> FleetPlan {
        FleetPlan::new(self.base.clone(), self.keys.genesis.registry.contact_plan.digest, self.changes.clone())
    }

    fn create_change(&self, planner: PrincipalId, sequence: u64, difference: Vec<u8>) -> PlanChange {
        let base_plan = self.keys.genesis.registry.contact_plan.digest;
        PlanChange { planner, base_plan, sequence, expires_at: MissionTime::MAX, difference }
    }

    fn insert_signed_change(&mut self, change: PlanChange, signer: PrincipalId) -> Result<bool, PlanChangeError> {
        let signed = change.sign_change(&self.keys.context, &*self.keys.create_signer(KeyOwner::Principal(signer)));
        self.changes.insert_change(&self.keys.context, MissionTime::ZERO, Arc::new(signed))
    }

    fn insert_difference(&mut self, planner: PrincipalId, sequence: u64, difference: Vec<u8>) -> bool {
        self.insert_signed_change(self.create_change(planner, sequence, difference), planner).unwrap()
    }

    /// Returns the size of each difference.
    fn update_plan(
        &mut self,
        target: &ContactPlan,
        planner: PrincipalId,
        now: MissionTime,
    ) -> Result<Vec<usize>, DraftError> {
        self.changes.remove_expired_changes(now);
        let mut sizes = Vec::new();
        let previous = self.get_plan().current.select_unfinished_contacts(now);
        let unchanged = previous.subtract_plan(&previous.subtract_plan(target));
        for change in self.get_plan().draft_changes(target, planner, now)? {
            assert!(change.expires_at > now);
            sizes.push(change.difference.len());
            assert_eq!(self.insert_signed_change(change, planner), Ok(true));
            // The update can be interrupted here.
            let current = self.get_plan().current.select_unfinished_contacts(now);
            assert_eq!(unchanged.subtract_plan(&current).get_contacts().len(), 0, "contacts were lost");
            assert_eq!(current.subtract_plan(&previous).subtract_plan(target), ContactPlan::default());
        }
        assert_eq!(self.get_plan().current.select_unfinished_contacts(now), target.select_unfinished_contacts(now));
        Ok(sizes)
    }
}

fn create_pass(start_s: u64, satellite: u16) -> [Contact; 2] {
    let start = MissionTime::from_seconds(start_s);
    let sender = NodeId(satellite);
    let contact =
        Contact { start, end: start.add_ms(480_000), sender, receiver: NodeId::FIRST_CENTER, bytes_per_s: 2000 };
    [contact, contact.reverse_direction()]
}

/// The four satellites pass in turn, one every `interval_s`.
fn create_plan(pass_count: u16, interval_s: u64, first_start_s: u64) -> ContactPlan {
    ContactPlan::new(
        (0..pass_count).flat_map(|index| create_pass(first_start_s + u64::from(index) * interval_s, index % 4 + 1)),
    )
}

#[test]
fn encode_difference_canonically() {
    let one_way = ContactPlan::parse("a contact +0.5 +1 1001 1 7").unwrap();
    let difference = PlanDifference {
        cleared_starts: MissionTime(1)..MissionTime(2),
        removed: one_way,
        added: create_plan(1, 0, 0),
    };
    let expected = [1, 1, 2, 1, 244, 3, 244, 3, 233, 7, 1, 7, 0, 1, 0, 128, 166, 29, 1, 233, 7, 208, 15, 1];
    assert_eq!(difference.encode(), expected);
    assert_eq!(PlanDifference::decode(&expected).unwrap(), difference);
    let oversized = PlanDifference { added: create_plan(1025, 1, 0), ..PlanDifference::default() }.encode();
    for bytes in [&[1, 2, 1, 0, 0][..], &[2, 0, 0, 0, 0], &[1, 0, 0, 0, 0, 0], &oversized] {
        assert!(PlanDifference::decode(bytes).is_err());
    }
}

#[test]
fn send_only_the_cancelled_pass() {
    let mut fixture = Fixture::new(create_plan(20_000, 300, 0), 1);
    let target = fixture.base.subtract_plan(&ContactPlan::new(create_pass(1_200_000, 1)));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO), Ok(vec![19]));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO), Ok(vec![]));
}

#[test]
fn send_shifted_pass_as_one_removal_and_one_addition() {
    let mut fixture = Fixture::new(create_plan(5000, 300, 0), 1);
    let sizes = fixture.update_plan(&create_plan(5000, 300, 2), PLANNERS[0], MissionTime::ZERO).unwrap();
    assert!(sizes.len() == 10 && sizes.iter().sum::<usize>() < 2 * 13 * 5000, "{sizes:?}");
}

#[test]
fn keep_few_changes_through_a_year_of_daily_extensions() {
    let mut fixture = Fixture::new(create_plan(168, 3600, 0), 1);
    for day in 1..365 {
        fixture
            .update_plan(&create_plan(168, 3600, day * 86_400), PLANNERS[0], MissionTime(day * 24 * HOUR_MS))
            .unwrap();
        assert!(fixture.changes.list_changes().len() <= 9);
    }
}

#[test]
fn reject_unauthorized_changes() {
    use PlanChangeError::*;
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    let valid = fixture.create_change(PLANNERS[0], 1, Vec::new());
    let operator = FleetSpec::FIRST_OPERATOR;
    let size = MAX_PLAN_DIFFERENCE_BYTES + 1;
    for (change, signer, expected) in [
        (valid.clone(), PLANNERS[1], InvalidSignature(PLANNERS[0])),
        (PlanChange { planner: operator, ..valid.clone() }, operator, NotPlanner(operator)),
        (PlanChange { base_plan: Hash([1; 32]), ..valid.clone() }, PLANNERS[0], WrongBasePlan(Hash([1; 32]))),
        (PlanChange { expires_at: MissionTime::ZERO, ..valid.clone() }, PLANNERS[0], Expired(MissionTime::ZERO)),
        (PlanChange { difference: vec![0; size], ..valid.clone() }, PLANNERS[0], TooLarge(size)),
    ] {
        assert_eq!(fixture.insert_signed_change(change, signer), Err(expected));
    }
    assert_eq!(fixture.changes.list_changes().len(), 0);
}

#[test]
fn void_changes_with_their_key_role_or_base_plan() {
    let edits: [fn(&mut Registry); 4] = [
        |registry| drop(registry.principals.remove(&PLANNERS[0])),
        |registry| registry.principals.get_mut(&PLANNERS[0]).unwrap().roles.clear(),
        |registry| registry.principals.get_mut(&PLANNERS[0]).unwrap().key = registry.governance_keys.keys[0],
        |registry| registry.contact_plan.digest = Hash([1; 32]),
    ];
    for (edit_registry, expected_count) in edits.into_iter().zip([1, 1, 1, 0]) {
        let mut fixture = Fixture::new(ContactPlan::default(), 2);
        for planner in PLANNERS {
            fixture.insert_difference(planner, 1, Vec::new());
        }
        let mut registry = (*fixture.keys.genesis.registry).clone();
        edit_registry(&mut registry);
        fixture.changes.set_registry(&registry);
        assert_eq!(fixture.changes.list_changes().len(), expected_count);
    }
}

#[test]
fn bound_storage_and_density_under_flood_of_one_planner() {
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    let honest_plan = create_plan(4, 3600, 86_400);
    fixture.update_plan(&honest_plan, PLANNERS[0], MissionTime::ZERO).unwrap();
    for index in 0..600 {
        let difference = PlanDifference { added: create_plan(100, 1, index), ..PlanDifference::default() };
        fixture.insert_difference(
            PLANNERS[1],
            u64::MAX - index,
            if index == 0 { vec![0xff; 9] } else { difference.encode() },
        );
    }
    assert_eq!(fixture.changes.list_changes().len(), 1 + MAX_PLAN_CHANGE_COUNT / 2);
    let plan = fixture.get_plan().current;
    assert_eq!(honest_plan.subtract_plan(&plan), ContactPlan::default());
    assert_eq!(plan.subtract_plan(&honest_plan).get_contacts().len(), 5 * MAX_ADDED_CONTACTS_PER_HOUR);
    assert_eq!(
        fixture.update_plan(&honest_plan, PLANNERS[0], MissionTime::ZERO),
        Err(DraftError::SequenceExhausted(PLANNERS[1]))
    );
}

#[test]
fn refuse_draft_that_nodes_would_not_keep() {
    let mut fixture = Fixture::new(ContactPlan::default(), 256);
    let mut update_plan = |target| fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO);
    assert!(matches!(
        update_plan(create_plan(65, 1, 0)),
        Err(DraftError::TooDense { sender: NodeId::FIRST_CENTER, .. })
    ));
    assert_eq!(update_plan(create_plan(3000, 300, 0)), Err(DraftError::TooLarge(2)));
}

#[test]
fn end_plan_with_its_quorum() {
    let committee = &Fixture::new(ContactPlan::default(), 0).keys.genesis.registry.committee.clone();
    let plan = create_plan(4, 1000, 0).merge_plan(&ContactPlan::new(create_pass(900_000, 4)));
    assert_eq!(plan.compute_quorum_end(committee), MissionTime::from_seconds(1480));
}

fn generate_plan() -> impl Strategy<Value = ContactPlan> {
    let contacts = (0..20u64, 1..5u16, prop::sample::select(&[1, 100][..])).prop_map(|(slot, satellite, hours)| {
        let [contact, _] = create_pass(slot * 36_000, satellite);
        Contact { end: contact.start.add_ms(hours * HOUR_MS), ..contact }
    });
    prop::collection::vec(contacts, 0..30).prop_map(ContactPlan::new)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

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

#[test]
#[ignore = "a benchmark"]
fn measure_cost_of_largest_forged_plan() {
    let satellites = (1..=31).map(NodeId);
    let centers = (1001..=1006).map(NodeId);
    for (name, interval_ms, duration_ms) in [("overlapping", 1, 100 * HOUR_MS), ("at the hourly limit", 4000, HOUR_MS)]
    {
        let mut fixture = Fixture::new(ContactPlan::default(), 1);
        let mut contacts = (0u64..).map(|index| {
            let start = MissionTime(index * interval_ms);
            let sender = NodeId((index % 30 + 1) as u16);
            let receiver = NodeId(((index + index / 30 % 29 + 1) % 30 + 1) as u16);
            Contact { start, end: start.add_ms(duration_ms), sender, receiver, bytes_per_s: 1 }
        });
        for sequence in 0..MAX_PLAN_CHANGE_COUNT as u64 {
            let passes = contacts.by_ref().take(MAX_DIFFERENCE_CONTACT_COUNT / 2);
            let added = ContactPlan::new(passes.flat_map(|contact| [contact, contact.reverse_direction()]));
            fixture.insert_difference(PLANNERS[0], sequence, PlanDifference { added, ..Default::default() }.encode());
        }
        let start = std::time::Instant::now();
        let plan = fixture.get_plan().current;
        let topology = Topology::new(&plan, satellites.clone(), centers.clone(), true);
        let update_time = start.elapsed();
        // Satellite 31 has no contact, so the query reads the whole plan.
        assert_eq!(topology.compute_arrival(NodeId(1), NodeId(31), MissionTime::ZERO), None);
        let contact_count = plan.get_contacts().len();
        let query_time = start.elapsed() - update_time;
        println!("{name}: {contact_count} contacts, update {update_time:?}, route {query_time:?}");
    }
}

#[test]
fn find_bookings_and_cancellations_that_an_older_plan_reverts() {
    let base = create_plan(8, 3600, 0);
    let bookings = ContactPlan::new(create_pass(5000, 1));
    let cancellations = ContactPlan::new(create_pass(7200, 3));
    let mut fixture = Fixture::new(base.clone(), 1);
    let changed = base.merge_plan(&bookings).subtract_plan(&cancellations);
    fixture.update_plan(&changed, PLANNERS[0], MissionTime::ZERO).unwrap();
    let find_reverted =
        |target, now_s| fixture.get_plan().find_reverted_changes(target, MissionTime::from_seconds(now_s));
    assert_eq!(find_reverted(&base, 0), RevertedChanges { bookings, cancellations });
    assert_eq!(find_reverted(&base, 8000), RevertedChanges::default());
    let delay_start = |contact: &Contact| Contact { start: contact.start.add_ms(2000), ..*contact };
    let shifted = ContactPlan::new(changed.get_contacts().iter().map(delay_start));
    assert_eq!(find_reverted(&shifted, 0), RevertedChanges::default());
}

#[test]
fn keep_notices_and_plan_when_share_is_full() {
    let mut fixture = Fixture::new(create_plan(8, 600, 0), 32);
    let start = MissionTime(HOUR_MS);
    let insert_outage = |fixture: &mut Fixture, node| {
        let notice = Notice::Outage(NodePeriod { node: NodeId(node), start, end: MissionTime::MAX });
        let change = notice.create_change(PLANNERS[0], fixture.get_plan().get_base_digest(), MissionTime::ZERO);
        assert!(PlanDifference::decode(&change.difference).is_err());
        assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
    };
    insert_outage(&mut fixture, 1);
    for pass_count in 9..60 {
        let expected = create_plan(pass_count, 600, 0);
        fixture.update_plan(&expected, PLANNERS[0], MissionTime::ZERO).unwrap();
        let changes = fixture.changes.clone();
        (2..=4).for_each(|node| insert_outage(&mut fixture, node));
        assert_eq!(fixture.get_plan().current, expected);
        assert_eq!(NoticeSummary::from_changes(&fixture.changes, start).outages.len(), 4);
        fixture.changes = changes;
    }
    assert_eq!(fixture.get_plan().check_notice_count(PLANNERS[0], 2), Err(NoticeError::TooMany(2)));
}

#[test]
fn keep_plan_after_each_change_of_update_with_full_share() {
    let mut fixture = Fixture::new(create_plan(3000, 600, 0), 64);
    let mut target = fixture.base.clone();
    for index in 0..20 {
        target = target.merge_plan(&ContactPlan::new(create_pass(300 + 600 * index, 1)));
        // Beyond 6 differences, every other update has a second change, which repeats the displaced edits.
        let expected_count = if index < 6 || index % 2 == 1 { 1 } else { 2 };
        assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap().len(), expected_count);
    }
    target = target.merge_plan(&create_plan(2500, 600, 100_000));
    assert_eq!(fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap().len(), 4);
    for index in 20..40 {
        target = target.merge_plan(&ContactPlan::new(create_pass(300 + 600 * index, 1)));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn keep_effect_of_cleared_range_of_earlier_release_beyond_its_eviction() {
    let mut fixture = Fixture::new(create_plan(40, 600, 0), 128);
    let mut target = create_plan(10, 600, 5);
    let cleared_starts = MissionTime::ZERO..MissionTime::MAX;
    let restatement = PlanDifference { cleared_starts, added: target.clone(), ..PlanDifference::default() };
    fixture.insert_difference(PLANNERS[0], 1, restatement.encode());
    for index in 0..10 {
        target = target.merge_plan(&ContactPlan::new(create_pass(100_000 + 600 * index, 1)));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn apply_concurrent_addition_among_cancelled_passes() {
    for addition_start_s in 700..720 {
        let mut fixture = Fixture::new(create_plan(8, 600, 0), 2);
        let addition = ContactPlan::new(create_pass(addition_start_s, 1));
        let remaining = fixture.base.subtract_plan(&create_plan(4, 600, 0));
        let plan = fixture.get_plan();
        for (planner, target) in PLANNERS.into_iter().zip([&remaining, &fixture.base.merge_plan(&addition)]) {
            for change in plan.draft_changes(target, planner, MissionTime::ZERO).unwrap() {
                fixture.insert_signed_change(change, planner).unwrap();
            }
        }
        assert_eq!(fixture.get_plan().current, remaining.merge_plan(&addition));
    }
}

#[test]
fn void_pass_of_revoked_planner_among_edits_of_another() {
    let mut fixture = Fixture::new(create_plan(30, 600, 0), 128);
    let addition = ContactPlan::new(create_pass(700, 1));
    fixture.update_plan(&fixture.base.merge_plan(&addition), PLANNERS[1], MissionTime::ZERO).unwrap();
    let mut remaining = ContactPlan::default();
    for cancelled_count in 4..20 {
        remaining = fixture.base.subtract_plan(&create_plan(cancelled_count, 600, 0));
        fixture.update_plan(&remaining.merge_plan(&addition), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let mut registry = (*fixture.keys.genesis.registry).clone();
    registry.principals.remove(&PLANNERS[1]);
    fixture.changes.set_registry(&registry);
    assert_eq!(fixture.get_plan().current, remaining);
}

#[test]
fn keep_edits_that_two_processes_with_one_key_evict_together() {
    let mut fixture = Fixture::new(ContactPlan::default(), 32);
    let mut expected = ContactPlan::default();
    for round in 0..30 {
        let plan = fixture.get_plan();
        for satellite in [1, 2] {
            let addition = ContactPlan::new(create_pass(3600 * round + 600 * u64::from(satellite), satellite));
            expected = expected.merge_plan(&addition);
            let target = plan.current.merge_plan(&addition);
            for change in plan.draft_changes(&target, PLANNERS[0], MissionTime::ZERO).unwrap() {
                fixture.insert_signed_change(change, PLANNERS[0]).unwrap();
            }
        }
        assert_eq!(fixture.get_plan().current, expected);
    }
}

#[test]
fn end_coverage_before_distant_bookings_and_crosslinks() {
    let committee = &Fixture::new(ContactPlan::default(), 0).keys.genesis.registry.committee.clone();
    let near = create_plan(8, 1000, 0);
    let distant = create_plan(4, 1000, 30 * 86_400);
    let ground_passes = create_plan(100, 3000, 0);
    let crosslinks = ContactPlan::new(
        ground_passes
            .get_contacts()
            .iter()
            .filter(|contact| contact.sender.is_satellite())
            .map(|contact| Contact { receiver: NodeId(contact.sender.0 % 4 + 1), ..*contact }),
    );
    for (later, expected_s) in [(&distant, 5480), (&crosslinks, 7480)] {
        let end = near.merge_plan(later).compute_coverage_end(committee, MissionTime::ZERO);
        assert_eq!(end, MissionTime::from_seconds(expected_s));
    }
    let now = MissionTime::from_seconds(30 * 86_400);
    assert_eq!(near.merge_plan(&distant).compute_coverage_end(committee, now), now.add_ms(1_480_000));
}

fn insert_notice(fixture: &mut Fixture, notice: Notice, time_ms: u64) {
    let change = notice.create_change(PLANNERS[0], fixture.get_plan().get_base_digest(), MissionTime(time_ms));
    fixture.insert_signed_change(change, PLANNERS[0]).unwrap();
}

#[test]
fn admit_notices_into_unused_share_without_evicting_differences() {
    let mut fixture = Fixture::new(ContactPlan::default(), 4);
    let period = NodePeriod { node: NodeId(1), start: MissionTime::ZERO, end: MissionTime::MAX };
    let mut notice_count = 0;
    while fixture.get_plan().check_notice_count(PLANNERS[0], 1).is_ok() {
        notice_count += 1;
        insert_notice(&mut fixture, Notice::OutageWithdrawal(period), notice_count);
    }
    assert_eq!(notice_count, 64);
    for pass_count in 1..200 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn report_request_as_booked_only_if_a_pass_covers_it() {
    let mut fixture = Fixture::new(create_plan(1, 0, 1000), 1);
    let own = fixture.base.list_bookings()[0];
    let list_states = |fixture: &Fixture| {
        let statuses = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_statuses(&fixture.base);
        Vec::from_iter(statuses.into_iter().map(|status| (status.booking, status.state, status.requested_by)))
    };
    let overlapping = create_plan(1, 0, 1420).list_bookings()[0];
    insert_notice(&mut fixture, Notice::Book(vec![overlapping]), 1);
    let requested = (overlapping, BookingState::Requested, Some(PLANNERS[0]));
    assert_eq!(list_states(&fixture), [(own, BookingState::Booked, None), requested]);
    let covered = PassBooking { pass: Pass { start: overlapping.pass.start, ..own.pass }, ..own };
    insert_notice(&mut fixture, Notice::Book(vec![covered]), 2);
    assert_eq!(list_states(&fixture), [(own, BookingState::Booked, Some(PLANNERS[0]))]);
}

#[test]
fn remove_passes_that_outages_and_cancellations_make_unavailable() {
    let mut fixture = Fixture::new(create_plan(4, 1000, 0), 1);
    let bookings = fixture.base.list_bookings();
    insert_notice(
        &mut fixture,
        Notice::Outage(NodePeriod { node: NodeId(2), start: MissionTime::ZERO, end: MissionTime::MAX }),
        1,
    );
    insert_notice(&mut fixture, Notice::Cancel(vec![bookings[2]]), 2);
    let available =
        NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).select_available_passes(&fixture.base);
    assert_eq!(available.list_bookings(), [bookings[0], bookings[3]]);
}

#[test]
fn detect_passes_that_a_smaller_share_would_evict() {
    let mut fixture = Fixture::new(ContactPlan::default(), 1);
    for pass_count in 1..=150 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let count_lost_passes = |planner_count| {
        let registry = Fixture::new(ContactPlan::default(), planner_count).keys.genesis.registry;
        fixture.get_plan().count_evicted_passes(&registry, MissionTime::ZERO)
    };
    assert_eq!([2, 4].map(count_lost_passes), [0, 54]);
}

#[test]
fn keep_room_for_notices_in_a_smaller_share() {
    let registry = Fixture::new(ContactPlan::default(), 4).keys.genesis.registry;
    let mut fixture = Fixture::new(ContactPlan::default(), 1);
    for pass_count in 1..=125 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
        let evicted_count = fixture.get_plan().count_evicted_passes(&registry, MissionTime::ZERO);
        assert_eq!(evicted_count > 0, pass_count > 96, "pass_count is {pass_count}");
    }
}

#[test]
fn keep_plan_when_evicted_change_returns() {
    let mut fixture = Fixture::new(create_plan(8, 600, 0), 32);
    let base = fixture.base.clone();
    let edited = base.subtract_plan(&ContactPlan::new(create_pass(0, 1))).merge_plan(&create_plan(1, 0, 9000));
    fixture.update_plan(&edited, PLANNERS[0], MissionTime::ZERO).unwrap();
    let [reverted] = &fixture.changes.copy_changes()[..] else { panic!("expected one change") };
    let period = NodePeriod { node: NodeId(1), start: MissionTime::ZERO, end: MissionTime(1) };
    insert_notice(&mut fixture, Notice::Outage(period), 0);
    for pass_count in 0..40 {
        let target = base.merge_plan(&create_plan(pass_count, 600, 20_000));
        fixture.update_plan(&target, PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let expected = fixture.get_plan().current;
    fixture.changes.remove_expired_changes(period.end);
    assert_eq!(fixture.insert_signed_change(reverted.change.clone(), PLANNERS[0]), Ok(true));
    assert_eq!(fixture.get_plan().current, expected);
}

#[test]
fn detect_notices_that_a_smaller_share_would_evict() {
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    for (booking, time_ms) in create_plan(110, 600, 0).list_bookings().into_iter().zip(0..) {
        insert_notice(&mut fixture, Notice::Book(vec![booking]), time_ms);
    }
    let count_lost_notices = |planner_count| {
        let registry = Fixture::new(ContactPlan::default(), planner_count).keys.genesis.registry;
        fixture.get_plan().count_evicted_notices(&registry, MissionTime::ZERO)
    };
    assert_eq!([4, 5].map(count_lost_notices), [0, 21]);
}

#[test]
fn keep_booked_pass_when_overlapping_request_is_withdrawn() {
    let mut fixture = Fixture::new(create_plan(1, 0, 1000), 1);
    let [booked, refused] = [1000, 1420].map(|start_s| create_plan(1, 0, start_s).list_bookings()[0]);
    let list_states = |fixture: &Fixture| {
        let statuses = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_statuses(&fixture.base);
        Vec::from_iter(statuses.into_iter().map(|status| (status.state, status.requested_by.is_some())))
    };
    insert_notice(&mut fixture, Notice::Book(vec![booked]), 1);
    insert_notice(&mut fixture, Notice::Book(vec![refused]), 2);
    assert_eq!(list_states(&fixture), [(BookingState::Booked, true), (BookingState::Requested, true)]);
    insert_notice(&mut fixture, Notice::Book(create_plan(1, 0, 1450).list_bookings()), 3);
    for time_ms in [4, 5] {
        insert_notice(&mut fixture, Notice::Cancel(vec![refused]), time_ms);
        assert_eq!(list_states(&fixture), [(BookingState::Booked, true), (BookingState::Cancelled, true)]);
    }
    insert_notice(&mut fixture, Notice::Cancel(vec![booked]), 6);
    assert_eq!(list_states(&fixture), [(BookingState::CancellationRequested, true)]);
}

#[test]
fn apply_concurrent_cancellation_of_pass_that_another_planner_repeats() {
    let mut fixture = Fixture::new(ContactPlan::default(), 32);
    let now = MissionTime::ZERO;
    for pass_count in 1..=40 {
        let plan = fixture.get_plan();
        let addition = create_plan(pass_count, 600, 0).subtract_plan(&plan.current);
        let changes = plan.draft_changes(&plan.current.merge_plan(&addition), PLANNERS[0], now).unwrap();
        for booking in plan.current.list_bookings() {
            let remainder = plan.current.subtract_plan(&ContactPlan::from_bookings([booking]));
            let cancellation = plan.draft_changes(&remainder, PLANNERS[1], now).unwrap();
            for change in changes.iter().chain(&cancellation) {
                fixture.insert_signed_change(change.clone(), change.planner).unwrap();
            }
            assert_eq!(fixture.get_plan().current, remainder.merge_plan(&addition));
            fixture.changes = plan.changes.clone();
        }
        fixture.update_plan(&plan.current.merge_plan(&addition), PLANNERS[0], now).unwrap();
    }
}

/// One planner adds `pass_count` passes in as many updates. The other drafts the cancellation of each, which arrives after
/// `delay_count` further updates. A share has room for 12 differences.
fn check_delayed_cancellations(pass_count: u16, delay_count: u16) {
    let mut fixture = Fixture::new(ContactPlan::default(), 32);
    let now = MissionTime::ZERO;
    for count in 1..=pass_count {
        fixture.update_plan(&create_plan(count, 600, 0), PLANNERS[0], now).unwrap();
    }
    let plan = fixture.get_plan();
    for count in pass_count + 1..=pass_count + delay_count {
        fixture.update_plan(&create_plan(count, 600, 0), PLANNERS[0], now).unwrap();
    }
    let updated = fixture.get_plan();
    for booking in plan.current.list_bookings() {
        let cancelled = ContactPlan::from_bookings([booking]);
        for change in plan.draft_changes(&plan.current.subtract_plan(&cancelled), PLANNERS[1], now).unwrap() {
            assert_eq!(fixture.insert_signed_change(change, PLANNERS[1]), Ok(true));
        }
        let current = fixture.get_plan().current;
        assert!(current != updated.current, "a repeated edit has reverted the delayed cancellation of {cancelled:?}");
        assert_eq!(current, updated.current.subtract_plan(&cancelled));
        fixture.changes = updated.changes.clone();
    }
}

#[test]
fn apply_cancellation_that_is_delayed_across_two_updates_of_planner_with_full_share() {
    check_delayed_cancellations(40, 2);
}

#[test]
fn apply_cancellation_that_is_delayed_across_half_of_the_differences_of_a_share() {
    for pass_count in 1..=30 {
        check_delayed_cancellations(pass_count, 6);
    }
}

/// Nodes order and evict changes by the same number; see `journal/bug-repeated-edit-reverts-concurrent-change.md`.
#[test]
#[should_panic(expected = "a repeated edit has reverted the delayed cancellation")]
fn apply_cancellation_that_is_delayed_across_a_whole_share_of_updates() {
    check_delayed_cancellations(40, 16);
}

fn insert_heartbeat(fixture: &mut Fixture, time_ms: u64) {
    let heartbeat =
        Heartbeat { instance: "any".into(), term: None, expires_at: MissionTime::MAX, report: Default::default() };
    insert_notice(fixture, Notice::Heartbeat(heartbeat), time_ms);
}

#[test]
fn keep_updates_beside_more_heartbeats_than_an_eighth_of_the_share() {
    let mut fixture = Fixture::new(ContactPlan::default(), 16);
    (0..12).for_each(|time_ms| insert_heartbeat(&mut fixture, time_ms));
    for pass_count in 1..=60 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
}

#[test]
fn repeat_differences_before_heartbeats_evict_them() {
    let mut fixture = Fixture::new(ContactPlan::default(), 16);
    for pass_count in 1..=24 {
        fixture.update_plan(&create_plan(pass_count, 600, 0), PLANNERS[0], MissionTime::ZERO).unwrap();
    }
    let mut heartbeat_count = 0;
    while let Ok(changes) = fixture.get_plan().draft_repetitions(PLANNERS[0], MissionTime::ZERO) {
        for change in changes {
            assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
        }
        insert_heartbeat(&mut fixture, heartbeat_count);
        heartbeat_count += 1;
        assert_eq!(fixture.get_plan().current, create_plan(24, 600, 0));
    }
    assert_eq!(heartbeat_count, 24);
}

fn list_requests(fixture: &Fixture, is_cancellation: bool) -> ContactPlan {
    let summary = NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO);
    let requests = summary.list_requests().filter(|request| request.is_cancellation == is_cancellation);
    ContactPlan::from_bookings(requests.map(|request| request.booking))
}

fn log_marked_changes(fixture: &mut Fixture, target: &ContactPlan, passes: &ContactPlan) {
    for change in fixture.get_plan().draft_marked_changes(target, passes, PLANNERS[0], MissionTime::ZERO).unwrap() {
        assert_eq!(fixture.insert_signed_change(change, PLANNERS[0]), Ok(true));
    }
    assert_eq!(fixture.get_plan().current, *target);
    assert_eq!(fixture.get_plan().draft_marked_changes(target, passes, PLANNERS[0], MissionTime::ZERO), Ok(vec![]));
}

#[test]
fn keep_marked_edits_apart_from_others_through_repetitions() {
    let mut fixture = Fixture::new(create_plan(40, 1800, 0), 32);
    for count in 1..=40 {
        let [cancelled, booked, unmarked] = [0, 600, 1200].map(|start_s| create_plan(count, 1800, start_s));
        let target = fixture.base.subtract_plan(&cancelled).merge_plan(&booked).merge_plan(&unmarked);
        log_marked_changes(&mut fixture, &target, &cancelled.merge_plan(&booked));
        assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [cancelled, booked]);
    }
}

#[test]
fn end_marked_request_with_the_edit_that_reverts_it() {
    let mut fixture = Fixture::new(create_plan(2, 600, 0), 2);
    let kept = create_plan(1, 600, 0);
    let base = fixture.base.clone();
    log_marked_changes(&mut fixture, &kept, &base);
    assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [base.subtract_plan(&kept), kept]);
    fixture.update_plan(&ContactPlan::new(create_pass(601, 2)), PLANNERS[1], MissionTime::ZERO).unwrap();
    assert_eq!(NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).list_requests().count(), 0);
}

#[test]
fn keep_marked_requests_that_the_service_reverts() {
    let mut fixture = Fixture::new(create_plan(1, 600, 0), 2);
    let [cancelled, booked, accepted] = [0, 600, 1200].map(|start_s| create_plan(1, 600, start_s));
    let requested = booked.merge_plan(&accepted);
    log_marked_changes(&mut fixture, &requested, &requested.merge_plan(&cancelled));
    let target = cancelled.merge_plan(&accepted);
    for notice in NoticeSummary::from_changes(&fixture.changes, MissionTime::ZERO).restate_unmet_requests(&target) {
        insert_notice(&mut fixture, notice, 1);
    }
    fixture.update_plan(&target, PLANNERS[1], MissionTime::ZERO).unwrap();
    assert_eq!([list_requests(&fixture, true), list_requests(&fixture, false)], [cancelled, requested]);
}
