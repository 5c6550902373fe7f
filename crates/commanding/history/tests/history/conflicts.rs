//! Which commands conflict, and which conflicts need consent.

use crate::ledger::*;
use orbital_history::*;
use orbital_protocol::*;

const START_MS: u64 = 1_000_000;

fn create_burn(ledger: &Ledger, owner: PrincipalId, execute_at_ms: Option<u64>) -> CommandOrder {
    let mut order = CommandOrder { execute_at: execute_at_ms.map(MissionTime), ..ledger.create_order(BURN_APID) };
    order.extensions.owner = Some(owner);
    order
}

/// Returns `needs_consent` of each conflict.
fn list_conflicts(ledger: &Ledger, order: &CommandOrder) -> Vec<bool> {
    let catalog = ledger.fill_catalog(CommandCatalog::default());
    let conflicts = ConflictFinder::new(catalog.list_reports(), ledger.now, true).find_conflicts(order);
    assert_eq!(
        conflicts.check_approval(order.compute_id()).is_err(),
        conflicts.details.iter().any(|other| other.needs_consent)
    );
    conflicts.details.iter().map(|other| other.needs_consent).collect()
}

#[test]
fn list_open_burn_only_if_start_times_can_overlap() {
    let mut ledger = Ledger::new();
    let burn = create_burn(&ledger, OPERATOR, Some(START_MS));
    ledger.log_order(HOME, &burn, &[OPERATOR]);
    let overlapping = create_burn(&ledger, OPERATOR, Some(START_MS + DEFAULT_TOLERANCE_MS));
    assert_eq!(list_conflicts(&ledger, &overlapping), [false]);
    ledger.log_order(OTHER, &burn, &[OPERATOR, APPROVER]);
    ledger.log_order(HOME, &ledger.create_order(HOUSEKEEPING_APID), &[OPERATOR]);
    let mut replacement = overlapping.clone();
    let first = Some(GroupMember::from_order(&burn));
    replacement.set_group_link(GroupLink { first, revision: 1, ..GroupLink::default() });
    for (order, expected) in [
        (overlapping.clone(), &[true][..]),
        (create_burn(&ledger, APPROVER, Some(START_MS - DEFAULT_TOLERANCE_MS)), &[true]),
        (create_burn(&ledger, APPROVER, None), &[true]),
        (create_burn(&ledger, OPERATOR, None), &[false]),
        (create_burn(&ledger, APPROVER, Some(START_MS + DEFAULT_TOLERANCE_MS + 1)), &[]),
        (create_burn(&ledger, APPROVER, Some(START_MS - DEFAULT_TOLERANCE_MS - 1)), &[]),
        (CommandOrder { satellite: NodeId(1), ..overlapping.clone() }, &[]),
        (CommandOrder { predecessor: Some(burn.compute_id()), ..overlapping.clone() }, &[]),
        (replacement, &[]),
        (burn.clone(), &[]),
    ] {
        assert_eq!(list_conflicts(&ledger, &order), expected, "{order:?}");
    }
    ledger.log_order(HOME, &burn.create_cancellation([0; 16]), &[OPERATOR]);
    assert_eq!(list_conflicts(&ledger, &overlapping), [true]);
    ledger.log_outcome(&burn, OutcomeKind::Cancelled);
    assert!(list_conflicts(&ledger, &overlapping).is_empty());
}

#[test]
fn keep_approved_conflict_behind_flood_of_unapproved_ones() {
    let mut ledger = Ledger::new();
    for _ in 0..MAX_CONFLICT_COUNT {
        ledger.log_order(HOME, &create_burn(&ledger, OPERATOR, None), &[OPERATOR]);
    }
    let burn = create_burn(&ledger, OPERATOR, Some(START_MS));
    ledger.log_order(HOME, &burn, &[OPERATOR, APPROVER]);
    let catalog = ledger.fill_catalog(CommandCatalog::default());
    let finder = ConflictFinder::new(catalog.list_reports(), ledger.now, true);
    let conflicts = finder.find_conflicts(&create_burn(&ledger, APPROVER, None));
    assert_eq!((conflicts.ids.len(), conflicts.ids[0]), (MAX_CONFLICT_COUNT, burn.compute_id()));
    assert!(conflicts.may_have_more_conflicts);
}

#[test]
fn check_conflicts_again_once_an_approval_is_void() {
    let mut ledger = Ledger::new();
    let burn = ledger.log_burn(HOME);
    assert!(!ledger.create_report(&burn).needs_conflict_check(ledger.now));
    ledger.apply_governance(GovernanceAction::RevokePrincipal { id: APPROVER });
    let report = ledger.create_report(&burn);
    assert!(report.was_approved() && report.needs_conflict_check(ledger.now));
}
