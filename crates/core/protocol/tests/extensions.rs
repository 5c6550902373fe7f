//! Registry extensions leave the encoding of a registry without them unchanged, and have one encoding themselves.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

/// The marker, one field, tag 0, and one rule for APID 5 with offset 1 and pattern `07`.
const EXTENSION_HEX: &str = "ffffffff010000000001000000050001000100000007";

fn create_registries() -> (Registry, Registry) {
    let spec = FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(4, 1).with_witness_votes() };
    let plain = (*TestFleet::create_stand_in(&spec).genesis.registry).clone();
    let mut extended = plain.clone();
    extended.extensions.recovery_rules = vec![RoutineRule { apid: 5, offset: 1, pattern: vec![7] }];
    (Registry { extensions: RegistryExtensions::default(), ..plain }, extended)
}

#[test]
fn encode_extensions_as_prefix_of_plain_registry() {
    let (plain, extended) = create_registries();
    let plain_bytes = codec::encode(&plain);
    assert!(plain_bytes.starts_with(&codec::encode(&plain.committee)));
    assert!(plain_bytes.ends_with(&codec::encode(&plain.parameters)));
    assert!(!serde_json::to_string(&plain).unwrap().contains("extensions"));
    assert_eq!(codec::encode(&extended), [hex::decode(EXTENSION_HEX).unwrap(), plain_bytes].concat());
    for registry in [plain, extended] {
        assert_eq!(codec::decode(&codec::encode(&(&registry, 9u8))), Ok((registry.clone(), 9u8)));
        assert_eq!(serde_json::from_str::<Registry>(&serde_json::to_string(&registry).unwrap()).unwrap(), registry);
    }
}

#[test]
fn reject_unknown_and_noncanonical_extensions() {
    let plain_bytes = codec::encode(&create_registries().0);
    let field_hex = &EXTENSION_HEX[16..];
    for (prefix_hex, expected_message) in [
        ("ffffffff00000000", "no extension"),
        ("ffffffff010000000000000000", "empty or out of order"),
        (&format!("ffffffff02000000{field_hex}{field_hex}"), "empty or out of order"),
        ("ffffffff01000000c8", "extension 200 needs a newer program"),
    ] {
        let bytes = [&hex::decode(prefix_hex).unwrap()[..], &plain_bytes].concat();
        let message = codec::decode::<Registry>(&bytes).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}
