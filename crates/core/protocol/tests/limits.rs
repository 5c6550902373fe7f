//! The limits that format 4 raises.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const FORMATS: [(FleetFormat, bool); 2] = [(FleetFormat::V3, false), (FleetFormat::V4, true)];

#[test]
fn launch_more_than_1000_satellites_from_format_4_on() {
    for (format, is_allowed) in FORMATS {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(4, 1) });
        let mut state = fleet.genesis.create_snapshot().state;
        let satellite = NodeId::list_satellites().nth(1000).unwrap();
        let signed = fleet.sign_governance(0, vec![fleet.create_launch_action(satellite)]);
        assert_eq!(state.apply_governance(&fleet.context, &signed).is_ok(), is_allowed);
        assert_eq!(state.registry.has_satellite(satellite), is_allowed);
    }
}

#[test]
fn count_no_retired_center_from_format_4_on() {
    for (format, is_allowed) in FORMATS {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(4, MAX_CENTER_COUNT as u16) });
        let mut state = fleet.genesis.create_snapshot().state;
        let center = NodeId(1065);
        let addition = GovernanceAction::AddCenter {
            center,
            gateway: fleet.create_signer(KeyOwner::Gateway(center)).get_node_keys(),
            validators: fleet.fleet.create_validator_set(LogId { center, epoch: 0 }, 7),
        };
        assert!(state.apply_governance(&fleet.context, &fleet.sign_governance(0, vec![addition.clone()])).is_err());
        let retirement = state.registry.create_retirement_actions(&*fleet.context.scheme, NodeId(1064)).unwrap();
        state.apply_governance(&fleet.context, &fleet.sign_governance(0, retirement)).unwrap();
        assert_eq!(
            state.apply_governance(&fleet.context, &fleet.sign_governance(1, vec![addition])).is_ok(),
            is_allowed
        );
    }
}

#[test]
fn load_image_of_64_mib_from_format_4_on() {
    for (format, is_allowed) in FORMATS {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(4, 1) });
        let is_accepted = |size| {
            let action = CommandAction::SoftwareLoad { image: BlobId { digest: Hash([1; 32]), size } };
            let order = CommandOrder { action, ..TestFleet::create_order(NodeId(1), BURN_APID, 0) };
            fleet.sign_command(order, &[]).check_limits(&fleet.genesis.registry).is_ok()
        };
        assert_eq!([8 << 20, 64 << 20, (64 << 20) + 1].map(is_accepted), [true, is_allowed, false]);
    }
}
