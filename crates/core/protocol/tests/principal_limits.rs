//! Limits on principals.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;
const APPROVER: PrincipalId = FleetSpec::SECOND_OPERATOR;
const BOTH: [PrincipalId; 2] = [OPERATOR, APPROVER];
const BURN_APID: u16 = 0x100;

fn create_fleet(id: PrincipalId, limits: PrincipalLimits) -> TestFleet {
    TestFleet::create_standard(&FleetSpec { principal_limits: [(id, limits)].into(), ..FleetSpec::new(4, 1) })
}

fn authorize_order(fleet: &TestFleet, order: CommandOrder, signers: &[PrincipalId]) -> Result<(), CommandError> {
    fleet.sign_command(order, signers).authorize(&fleet.context, &fleet.genesis.registry).map(drop)
}

#[test]
fn count_signature_only_for_listed_satellites() {
    let fleet = create_fleet(APPROVER, PrincipalLimits { satellites: Some([NodeId(2)].into()), ..Default::default() });
    let [listed, other] = [2, 3].map(|satellite| TestFleet::create_order(NodeId(satellite), BURN_APID, 1));
    assert_eq!(authorize_order(&fleet, listed, &BOTH), Ok(()));
    assert_eq!(authorize_order(&fleet, other.clone(), &BOTH), Err(CommandError::MissingApprover));
    assert_eq!(
        authorize_order(&fleet, other.create_cancellation([1; 16]), &[APPROVER]),
        Err(CommandError::MissingOperator)
    );
}

#[test]
fn keep_routine_principal_from_releasing_cancelling_or_confirming_burn() {
    let fleet = create_fleet(APPROVER, PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() });
    let (context, registry) = (&fleet.context, &fleet.genesis.registry);
    let [routine, burn] = [HOUSEKEEPING_APID, BURN_APID].map(|apid| TestFleet::create_order(NodeId(1), apid, 1));
    assert_eq!(authorize_order(&fleet, routine.clone(), &[APPROVER]), Ok(()));
    assert_eq!(authorize_order(&fleet, routine.create_cancellation([1; 16]), &[APPROVER]), Ok(()));
    assert_eq!(authorize_order(&fleet, burn.clone(), &BOTH), Err(CommandError::MissingApprover));

    let target = fleet.sign_command(burn.clone(), &[]);
    // Neither order asks for an approver, so only its target calls for two signers.
    for order in
        [burn.create_cancellation([1; 16]), burn.create_confirmation([1; 16], BootId([0; 16]), CommandClass::Routine)]
    {
        assert!(!fleet.sign_command(order, &BOTH).has_authority_over(Some(&target), context, registry));
    }
}

#[test]
fn count_signature_only_on_order_that_starts_by_expiry() {
    let burn = TestFleet::create_order(NodeId(1), BURN_APID, 1);
    let expires_at = burn.not_before.add_ms(2 * DEFAULT_TOLERANCE_MS);
    let fleet = create_fleet(OPERATOR, PrincipalLimits { expires_at: Some(expires_at), ..Default::default() });
    let time_burn = |delay_ms| CommandOrder { execute_at: Some(burn.not_before.add_ms(delay_ms)), ..burn.clone() };
    assert_eq!(authorize_order(&fleet, time_burn(DEFAULT_TOLERANCE_MS), &BOTH), Ok(()));
    assert!(authorize_order(&fleet, time_burn(DEFAULT_TOLERANCE_MS + 1), &BOTH).is_err());
    assert!(authorize_order(&fleet, burn.clone(), &BOTH).is_err());

    assert_eq!(authorize_order(&fleet, burn.create_cancellation([1; 16]), &[OPERATOR]), Ok(()));
    let later_burn = CommandOrder { not_before: expires_at.add_ms(1), ..burn };
    assert!(authorize_order(&fleet, later_burn.create_cancellation([1; 16]), &[OPERATOR]).is_err());
}

#[test]
fn admit_only_governance_from_expired_principal() {
    let expires_at = MissionTime(1_000);
    let fleet = create_fleet(OPERATOR, PrincipalLimits { expires_at: Some(expires_at), ..Default::default() });
    let check_entry = |entry, now| {
        let log = LogId { center: NodeId::FIRST_CENTER, epoch: 0 };
        let submission =
            Submission { log, client: OPERATOR, sequence: 0, stream: Default::default(), entries: vec![entry] };
        fleet.genesis.registry.check_submission_limits(&submission, MissionTime(now))
    };
    let action = Entry::OperatorAction { bytes: Vec::new() };
    assert_eq!(check_entry(action.clone(), 1_000), Ok(()));
    assert_eq!(check_entry(action, 1_001), Err(LimitError::Expired { principal: OPERATOR, expires_at }));
    assert_eq!(check_entry(Entry::Governance(Box::new(fleet.sign_governance(0, Vec::new()))), 1_001), Ok(()));
}

#[test]
fn keep_limits_across_revocation_and_follow_newest_draft() {
    let fleet = TestFleet::create_standard(&FleetSpec::new(4, 1));
    let mut state = fleet.genesis.create_snapshot().state;
    let mut apply_action = |drafted_unix_ms, action| {
        state
            .apply_governance(&fleet.context, &fleet.sign_queued_governance(0, drafted_unix_ms, vec![action]))
            .unwrap();
        assert_eq!(codec::decode::<Registry>(&codec::encode(&*state.registry)).unwrap(), *state.registry);
        state.registry.get_principal_limits(APPROVER).cloned()
    };
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    let set_limits = |limits| GovernanceAction::SetPrincipalLimits { id: APPROVER, limits };
    assert_eq!(apply_action(2, set_limits(limits.clone())).as_ref(), Some(&limits));
    assert_eq!(apply_action(1, set_limits(PrincipalLimits::default())).as_ref(), Some(&limits));
    assert_eq!(apply_action(3, GovernanceAction::RevokePrincipal { id: APPROVER }), Some(limits));
    assert_eq!(apply_action(4, set_limits(PrincipalLimits::default())), None);
}

#[test]
fn keep_routine_principal_from_ending_burn_by_group_link_or_as_its_owner() {
    let fleet = create_fleet(APPROVER, PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() });
    let (context, registry) = (&fleet.context, &fleet.genesis.registry);
    let mut burn = TestFleet::create_order(NodeId(1), BURN_APID, 1);
    burn.extensions.owner = Some(APPROVER);
    let first = GroupMember::from_order(&burn);
    for is_alternative in [false, true] {
        let mut member = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 2);
        member.set_group_link(GroupLink { first: Some(first), revision: 1, is_alternative, rivals: vec![first] });
        assert_eq!(authorize_order(&fleet, member, &BOTH), Err(CommandError::MissingApprover));
    }
    let target = fleet.sign_command(burn.clone(), &[]);
    let entries = CommandOrder::create_cancellations([1; 16], NodeId(1), vec![CancellationTarget::from_order(&burn)]);
    for order in entries.into_iter().chain([burn.create_cancellation([1; 16])]) {
        assert!(!fleet.sign_command(order, &[APPROVER]).may_cancel(&target, context, registry));
    }
}

#[test]
fn let_limited_principal_confirm_only_what_it_could_sign() {
    let burn = TestFleet::create_order(NodeId(1), BURN_APID, 1);
    let expires_at = burn.not_before.add_ms(2 * DEFAULT_TOLERANCE_MS);
    let time_burn = |delay_ms| CommandOrder { execute_at: Some(burn.not_before.add_ms(delay_ms)), ..burn.clone() };
    let mut staged = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 2);
    staged.set_prerequisites(&[Prerequisite { satellite: NodeId(2), command: CommandId::default() }]);
    let expiring = PrincipalLimits { expires_at: Some(expires_at), ..Default::default() };
    let routine = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    for (limits, order, expected) in [
        (&expiring, time_burn(DEFAULT_TOLERANCE_MS), true),
        (&expiring, time_burn(DEFAULT_TOLERANCE_MS + 1), false),
        (&routine, staged, true),
        (&routine, burn.clone(), false),
    ] {
        let fleet = create_fleet(APPROVER, limits.clone());
        let (context, registry) = (&fleet.context, &fleet.genesis.registry);
        let target = fleet.sign_command(order.clone(), &BOTH);
        let class = registry.hazard_table.classify_action(&order.action);
        let confirmation = fleet.sign_command(order.create_confirmation([1; 16], BootId([0; 16]), class), &BOTH);
        let is_effective = confirmation.authorize(context, registry).is_ok()
            && confirmation.has_authority_over(Some(&target), context, registry);
        assert_eq!((target.authorize(context, registry).is_ok(), is_effective), (expected, expected), "{order:?}");
    }
}

#[test]
fn keep_routine_replacement_valid_in_format_4_unless_it_ends_a_burn() {
    let limits = PrincipalLimits { class: Some(CommandClass::Routine), ..Default::default() };
    let spec =
        FleetSpec { format: FleetFormat::V4, principal_limits: [(APPROVER, limits)].into(), ..FleetSpec::new(4, 1) };
    let fleet = TestFleet::create_standard(&spec);
    for (apid, expected) in [(HOUSEKEEPING_APID, true), (BURN_APID, false)] {
        let original = TestFleet::create_order(NodeId(1), apid, 1);
        let mut order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 2);
        order.set_group_link(GroupLink {
            first: Some(GroupMember::from_order(&original)),
            revision: 1,
            ..Default::default()
        });
        assert_eq!(authorize_order(&fleet, order.clone(), &BOTH), Ok(()));
        let signed = fleet.sign_command(order, &BOTH);
        assert_eq!(signed.has_limits_to_end(&original, &fleet.context, &fleet.genesis.registry), expected);
    }
}
