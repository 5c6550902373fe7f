//! The encoding of orders and their extensions.

use orbital_protocol::*;

/// The fields of [`create_order`] that precede the extensions.
const PREFIX_HEX: &str = concat!(
    "07070707070707070707070707070707",
    "0300",
    "01000000",
    "0a00000000000000",
    "0000100000000000",
    "011400000000000000",
    "00"
);
const ACTION_HEX: &str = "0001000000ab";

fn create_order(extensions: OrderExtensions) -> CommandOrder {
    CommandOrder {
        nonce: [7; 16],
        satellite: NodeId(3),
        incarnation: 1,
        not_before: MissionTime(10),
        not_after: MissionTime(1 << 20),
        execute_at: Some(MissionTime(20)),
        predecessor: None,
        extensions,
        action: CommandAction::Packet { bytes: vec![0xab] },
    }
}

fn create_bytes(extensions_hex: &str) -> Vec<u8> {
    hex::decode([PREFIX_HEX, extensions_hex, ACTION_HEX].concat()).unwrap()
}

#[test]
fn encode_order_to_known_bytes() {
    let all = OrderExtensions {
        issued_at: Some(MissionTime(5)),
        tolerance_ms: Some(6),
        needs_approver: true,
        owner: Some(PrincipalId(9)),
        ..Default::default()
    };
    let annotations = OrderExtensions {
        reason: Some("a".into()),
        dictionary: Some(Hash([0x11; 32])),
        campaign: Some(Box::new(CampaignLink { name: "b".into(), index: 0, command_count: 2, previous: None })),
        ..Default::default()
    };
    let annotations_hex = format!("84010000006185{}8601000000620000020000", "11".repeat(32));
    for (extensions, extensions_hex) in [
        (Default::default(), ""),
        (all, "800500000000000000810600000000000000828309000000"),
        (annotations, &annotations_hex),
        (OrderExtensions { is_routine_only: true, ..Default::default() }, "87"),
    ] {
        let order = create_order(extensions);
        let bytes = create_bytes(extensions_hex);
        assert_eq!(codec::encode(&order), bytes);
        assert_eq!(codec::decode(&bytes).as_ref(), Ok(&order));
        assert_eq!(serde_json::from_str::<CommandOrder>(&serde_json::to_string(&order).unwrap()).unwrap(), order);
    }
}

#[test]
fn mark_routine_only_order_by_extension_from_format_4_and_keep_earlier_marker() {
    let unmarked = create_order(Default::default());
    let [marked_v3, marked_v4] = [FleetFormat::V3, FleetFormat::V4].map(|format| {
        let mut order = unmarked.clone();
        order.set_routine_only(true, format);
        order
    });
    assert!(marked_v3.nonce.ends_with(b"no-haz") && marked_v3.extensions == unmarked.extensions);
    assert!(marked_v4.nonce == unmarked.nonce && marked_v4.extensions.is_routine_only);
    for marked in [marked_v3, marked_v4] {
        let mut order = marked.clone();
        order.set_routine_only(true, FleetFormat::V4);
        assert!(order.is_routine_only() && order == marked);
        order.set_routine_only(false, FleetFormat::V4);
        assert!(!order.is_routine_only());
    }
}

#[test]
fn reject_unknown_repeated_or_misordered_extension() {
    for extensions_hex in ["ff", "8282", "82800500000000000000"] {
        assert!(codec::decode::<CommandOrder>(&create_bytes(extensions_hex)).is_err(), "{extensions_hex}");
    }
}

#[test]
fn limit_start_by_tolerance_and_window() {
    for (tolerance_ms, expected_deadline) in [(None, 60_020), (Some(0), 20), (Some(u64::MAX), 1 << 20)] {
        let order = create_order(OrderExtensions { tolerance_ms, ..Default::default() });
        assert_eq!(order.get_start_deadline(), MissionTime(expected_deadline));
    }
}
