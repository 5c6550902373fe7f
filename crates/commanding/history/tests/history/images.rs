//! The installed image of a satellite.

use crate::ledger::*;
use orbital_history::{UnknownImageCause::*, *};
use orbital_protocol::{OutcomeKind::*, *};

/// Logs an approved, root-final load of an image of `size` bytes.
fn log_load(ledger: &mut Ledger, size: usize) -> CommandOrder {
    let action = CommandAction::SoftwareLoad { image: BlobId::from_bytes(&vec![7; size]).unwrap() };
    let load = CommandOrder { action, ..ledger.create_order(BURN_APID) };
    ledger.log_order(HOME, &load, &[OPERATOR, APPROVER]);
    ledger.finalize_logs();
    load
}

/// Returns the size of the installed image, or why that is unknown.
fn get_image_size(ledger: &Ledger) -> Result<u32, UnknownImageCause> {
    let catalog = ledger.fill_catalog(CommandCatalog::default());
    let images = catalog.list_installed_images(Vec::new(), &ledger.head.state, &[], ledger.now);
    let (own, others): (Vec<InstalledImage>, Vec<_>) = images.iter().partition(|image| image.satellite == SATELLITE);
    assert_eq!(Vec::from_iter(others.iter().map(|image| image.unknown_cause)), [Some(NoLoad); 6]);
    assert_eq!(own[0].image.is_none(), own[0].unknown_cause.is_some());
    own[0].image.map(|image| image.size).ok_or_else(|| own[0].unknown_cause.unwrap())
}

#[test]
fn report_last_success_unless_later_load_may_have_started() {
    for (kind, expected) in [
        (Executed, Ok(2)),
        (Forwarded, Ok(2)),
        (Cancelled, Ok(1)),
        (Missed, Ok(1)),
        (PredecessorFailed, Ok(1)),
        (Accepted, Err(UncertainLoad)),
        (Failed, Err(UncertainLoad)),
        (EffectUnknown, Err(UncertainLoad)),
    ] {
        let mut ledger = Ledger::new();
        assert_eq!(get_image_size(&ledger), Err(NoLoad));
        let first = log_load(&mut ledger, 1);
        ledger.log_outcome(&first, Executed);
        let second = log_load(&mut ledger, 2);
        assert_eq!(get_image_size(&ledger), Err(UncertainLoad));
        ledger.log_outcome(&second, kind);
        assert_eq!(get_image_size(&ledger), expected, "{kind:?}");

        let third = log_load(&mut ledger, 3);
        ledger.log_outcome(&third, Executed);
        assert_eq!(get_image_size(&ledger), if kind == Accepted { Err(UncertainLoad) } else { Ok(3) }, "{kind:?}");
    }
}

#[test]
fn order_loads_by_start_within_times_of_ledger() {
    let mut ledger = Ledger::new();
    let loads = [1, 2].map(|size| log_load(&mut ledger, size));
    loads.iter().rev().for_each(|load| ledger.log_outcome(load, Executed));
    assert_eq!(get_image_size(&ledger), Ok(1));

    for (size, time) in [(3, ledger.now.add_ms(3_600_000)), (4, MissionTime::ZERO)] {
        let load = log_load(&mut ledger, size);
        let outcome = Outcome { time, ..ledger.create_outcome(&load, Executed) };
        ledger.log_link(ChainEvent::Outcome { outcome, copy: None });
        assert_eq!(get_image_size(&ledger), Ok(size as u32));
    }
}

#[test]
fn ignore_unapproved_load_and_forged_success() {
    let mut ledger = Ledger::new();
    let load = log_load(&mut ledger, 1);
    ledger.log_outcome(&load, Executed);
    let unapproved = CommandOrder { nonce: [9; 16], ..load };
    ledger.log_order(HOME, &unapproved, &[OPERATOR]);
    assert_eq!(get_image_size(&ledger), Ok(1));

    let load = log_load(&mut ledger, 2);
    ledger.satellite_key = KeyOwner::Satellite(NodeId(1));
    ledger.log_outcome(&load, Executed);
    assert_eq!(get_image_size(&ledger), Err(UncertainLoad));
}

#[test]
fn use_archived_load_until_satellite_loses_its_disk() {
    let mut ledger = Ledger::new();
    let order = log_load(&mut ledger, 1);
    ledger.log_outcome(&order, Executed);
    let mut state = ledger.head.state.clone();
    let load = SoftwareLoad::from_report(&ledger.create_report(&order), &state, &[], ledger.now).unwrap();
    let find_image = |state: &RootState| {
        let images = CommandCatalog::default().list_installed_images(vec![load], state, &[], ledger.now);
        images.into_iter().find(|image| image.satellite == SATELLITE).unwrap()
    };
    assert_eq!(find_image(&state).image, Some(load.image));
    state
        .chain
        .rejoins
        .insert(SATELLITE, RejoinRequest { satellite: SATELLITE, previous_incarnation: 0, nonce: [0; 16] });
    let installed = find_image(&state);
    assert_eq!((installed.image, installed.unknown_cause, installed.last_load), (None, Some(LostDisk), Some(load)));
}

#[test]
fn order_loads_of_one_downlink_by_the_clock_of_their_satellite() {
    let mut ledger = Ledger::new();
    let loads = [1, 2].map(|size| log_load(&mut ledger, size));
    let downlink_time = ledger.now;
    for (load, lead_ms) in loads.iter().rev().zip([1_800_000, 1_800_001]) {
        let outcome = Outcome { time: downlink_time.add_ms(lead_ms), ..ledger.create_outcome(load, Executed) };
        ledger.now = downlink_time;
        ledger.log_link(ChainEvent::Outcome { outcome, copy: None });
    }
    assert_eq!(get_image_size(&ledger), Ok(1));
}
