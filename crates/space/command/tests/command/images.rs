//! Which images a target keeps, and the order of their transfer.

use crate::courier::{create_courier, sign_outcome};
use crate::{ledger::*, satellite::GATEWAY};
use orbital_command::{Blob, courier::*};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;

const START: MissionTime = MissionTime::ZERO;
const OWNER: PrincipalId = BOTH_OPERATORS[0];

struct Fixture {
    ledger: Ledger,
    target: Courier,
    gateway: Courier,
    /// The end of the window of each new load.
    not_after: MissionTime,
}

impl Fixture {
    /// The plan has an uplink of 480 kB at minute 30 of every hour.
    fn new() -> Self {
        Self::with_rate(2000)
    }

    fn with_rate(bytes_per_s: u32) -> Self {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        let plan = ContactPlan::new((0..100).map(|hour| {
            let start = from_hours(hour).add_ms(1_800_000);
            Contact { start, end: start.add_ms(240_000), sender: GATEWAY, receiver: TARGET, bytes_per_s }
        }));
        let [target, gateway] = [TARGET, GATEWAY].map(|node| create_courier(&ledger, node, plan.clone()));
        Self { ledger, target, gateway, not_after: from_hours(100) }
    }

    /// Gives both nodes a load, and the gateway its image.
    fn add_load(&mut self, number: u8, size: u32, hour: Option<u64>, operator: PrincipalId) -> (CommandId, BlobId) {
        let image = self.gateway.upload_blob(START, operator, &vec![number; size as usize]).unwrap();
        let order = CommandOrder {
            action: CommandAction::SoftwareLoad { image },
            execute_at: hour.map(from_hours),
            not_after: self.not_after,
            ..create_burn(0)
        };
        let bundle = self.ledger.log_order(&order, &[operator, BOTH_OPERATORS[1]]);
        let bundle = self.ledger.finalize_bundle(&bundle);
        for courier in [&mut self.target, &mut self.gateway] {
            courier.insert_bundle(START, Source::Local, bundle.clone()).unwrap();
        }
        (order.compute_id(), image)
    }

    fn transfer_image(&mut self, image: BlobId) {
        let blob = Blob::from_bytes(&self.gateway.read_blob(image).unwrap()).unwrap();
        for index in (0..Blob::count_chunks(image)).rev() {
            let message = CourierMessage::Chunk { blob: image, index, chunk: blob.get_chunk(index).unwrap() };
            self.target.handle_message(START, GATEWAY, message, true);
        }
    }

    fn find_first_image_of_one_way_pass(&mut self) -> Option<BlobId> {
        self.gateway.open_session(START, TARGET, SessionKind::OneWayPass);
        std::iter::from_fn(|| self.gateway.poll_message(START, TARGET, Urgency::Normal))
            .find_map(|message| if let CourierMessage::Chunk { blob, .. } = message { Some(blob) } else { None })
    }

    /// Fills the target's store with two complete images of `OWNER`, and returns the second load.
    fn fill_store(&mut self, hours: [u64; 2]) -> (CommandId, BlobId) {
        let loads = [0, 1].map(|index| self.add_load(index as u8, MAX_IMAGE_BYTES, Some(hours[index]), OWNER));
        loads.iter().for_each(|(_, image)| self.transfer_image(*image));
        loads[1]
    }
}

#[test]
fn keep_complete_image_against_a_load_that_can_wait_for_free_space() {
    for (hour, operator) in [(Some(44), THIRD_OPERATOR), (None, THIRD_OPERATOR), (Some(7), OWNER)] {
        let mut fixture = Fixture::new();
        let (_, image) = fixture.fill_store([3, 8]);
        fixture.add_load(2, 1000, hour, operator);
        assert!(fixture.target.read_blob(image).is_some(), "hour {hour:?}");
    }
}

#[test]
fn displace_image_beyond_its_share_for_a_load_that_cannot_wait() {
    let mut fixture = Fixture::new();
    fixture.fill_store([3, 8]);
    let (_, image) = fixture.add_load(2, 1 << 20, Some(7), THIRD_OPERATOR);
    assert_eq!(fixture.target.list_missing_blobs(), [image]);
}

#[test]
fn report_load_whose_image_is_displaced_as_stalled() {
    // At this rate the last load can wait.
    let mut fixture = Fixture::with_rate(16_000);
    let (load, _) = fixture.fill_store([3, 3]);
    fixture.add_load(2, 1000, Some(3), THIRD_OPERATOR);
    fixture.add_load(3, MAX_IMAGE_BYTES, Some(99), OWNER);
    fixture.target.open_session(START, GATEWAY, SessionKind::TwoWayPass);
    fixture.gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
    let inventory = fixture.gateway.poll_message(START, TARGET, Urgency::Normal).unwrap();
    fixture.target.handle_message(START, GATEWAY, inventory, true);
    while let Some(message) = fixture.target.poll_message(START, GATEWAY, Urgency::Normal) {
        fixture.gateway.handle_message(START, TARGET, message, true);
    }
    assert_eq!(Vec::from_iter(fixture.gateway.list_stalled_commands().into_iter().map(|stall| stall.0)), [load]);
    fixture.gateway.handle_message(START, TARGET, CourierMessage::BlobRequests(Vec::new()), true);
    assert_eq!(fixture.gateway.list_stalled_commands(), []);
}

#[test]
fn collect_second_timed_image_before_an_untimed_one_of_other_signers() {
    let mut fixture = Fixture::new();
    let (_, untimed) = fixture.add_load(0, 7 << 20, None, THIRD_OPERATOR);
    let [first, second] = [1, 2].map(|number| fixture.add_load(number, 40_000, Some(3), OWNER).1);
    assert_eq!(fixture.target.list_missing_blobs(), [first, second, untimed]);
}

#[test]
fn collect_timed_images_by_due_time_once_they_need_the_remaining_passes() {
    for (size, is_urgent) in [(40_000, false), (7 << 20, true)] {
        let mut fixture = Fixture::new();
        let (_, untimed) = fixture.add_load(0, 1 << 20, None, OWNER);
        let (_, second) = fixture.add_load(1, size, Some(30), OWNER);
        let (_, first) = fixture.add_load(2, 40_000, Some(25), OWNER);
        let expected = if is_urgent { [first, second, untimed] } else { [untimed, first, second] };
        assert_eq!(fixture.target.list_missing_blobs(), expected, "size {size}");
    }
}

#[test]
fn collect_untimed_images_that_expire_earlier_first_up_to_the_size_of_a_timed_image() {
    let mut fixture = Fixture::new();
    let (_, timed) = fixture.add_load(0, MAX_IMAGE_BYTES, Some(24), OWNER);
    fixture.not_after = from_hours(4);
    let (_, small) = fixture.add_load(1, 20_000, None, OWNER);
    fixture.not_after = from_hours(20);
    let (_, large) = fixture.add_load(2, MAX_IMAGE_BYTES - 20_000, None, OWNER);
    assert_eq!(fixture.target.list_missing_blobs(), [small, large, timed]);
}

#[test]
fn collect_timed_image_before_untimed_ones_that_expire_earlier_and_exceed_its_size() {
    let mut fixture = Fixture::new();
    let (_, timed) = fixture.add_load(0, 40_000, Some(3), OWNER);
    fixture.not_after = from_hours(2);
    let [first, second] = [1, 2].map(|number| fixture.add_load(number, 30_000, None, OWNER).1);
    assert_eq!(fixture.target.list_missing_blobs(), [first, timed, second]);
}

#[test]
fn charge_untimed_load_that_has_ended_to_the_margin_of_a_timed_image_if_it_was_transferred() {
    for is_transferred in [true, false] {
        let mut fixture = Fixture::new();
        let (_, timed) = fixture.add_load(0, 40_000, Some(3), OWNER);
        fixture.not_after = from_hours(2);
        let [(first_load, first), (_, second)] = [1, 2].map(|number| fixture.add_load(number, 30_000, None, OWNER));
        if is_transferred {
            fixture.transfer_image(first);
        }
        fixture.target.insert_report(START, sign_outcome(&fixture.ledger, TARGET, TARGET, first_load)).unwrap();
        fixture.not_after = from_hours(1);
        let (_, small) = fixture.add_load(3, 10_000, None, OWNER);
        let expected = if is_transferred { [small, timed, second] } else { [small, second, timed] };
        assert_eq!(fixture.target.list_missing_blobs(), expected, "is_transferred {is_transferred}");
    }
}

#[test]
fn send_timed_image_in_a_one_way_pass_after_an_untimed_load_has_used_its_margin() {
    let mut fixture = Fixture::new();
    let (_, timed) = fixture.add_load(0, 40_000, Some(3), OWNER);
    fixture.not_after = from_hours(2);
    let [(first_load, first), _] = [1, 2].map(|number| fixture.add_load(number, 30_000, None, OWNER));
    assert_eq!(fixture.find_first_image_of_one_way_pass(), Some(first));
    fixture.gateway.insert_report(START, sign_outcome(&fixture.ledger, TARGET, TARGET, first_load)).unwrap();
    assert_eq!(fixture.find_first_image_of_one_way_pass(), Some(timed));
}

#[test]
fn keep_complete_timed_image_against_an_untimed_load_that_expires_earlier() {
    let mut fixture = Fixture::new();
    let (_, image) = fixture.fill_store([3, 8]);
    fixture.not_after = from_hours(2);
    fixture.add_load(2, 1000, None, OWNER);
    assert!(fixture.target.read_blob(image).is_some());
}

#[test]
fn send_image_of_timed_load_first_in_a_one_way_pass() {
    let mut fixture = Fixture::new();
    (0..8).for_each(|number| _ = fixture.add_load(number, 1000, None, OWNER));
    let (_, timed) = fixture.add_load(8, 1000, Some(3), OWNER);
    assert_eq!(fixture.find_first_image_of_one_way_pass(), Some(timed));
}

/// Returns whether an image outlasts its first load and a full store at `hour`, while a second load whose window
/// ends after 24 hours awaits its approval.
fn is_image_of_unapproved_load_kept(hour: u64) -> bool {
    let Fixture { mut ledger, mut gateway, .. } = Fixture::new();
    let image = gateway.upload_blob(START, OWNER, b"image").unwrap();
    let orders =
        [0, 1].map(|nonce| CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(nonce) });
    let registry = ledger.head.state.registry.clone();
    gateway.retain_images(OWNER, &orders.each_ref().map(|order| gateway::OrderSummary::new(order, &registry)));
    let state = gateway.take_state().unwrap();
    assert_eq!(codec::decode(&codec::encode(&state)).as_ref(), Ok(&state));
    gateway.insert_bundle(from_hours(2), Source::Local, ledger.finalize_order(&orders[0])).unwrap();
    gateway.insert_report(from_hours(hour), sign_outcome(&ledger, TARGET, TARGET, orders[0].compute_id())).unwrap();
    assert!(
        (0u32..).any(|number| gateway.upload_blob(from_hours(hour), THIRD_OPERATOR, &number.to_le_bytes()).is_err())
    );
    gateway.read_blob(image).is_some()
}

#[test]
fn keep_image_of_unapproved_load_until_its_window_ends() {
    assert_eq!([4, 25].map(is_image_of_unapproved_load_kept), [true, false]);
}

/// In format 3 an upload cannot name its order.
#[test]
fn keep_image_that_is_uploaded_again_without_its_order() {
    let Fixture { mut ledger, mut gateway, .. } = Fixture::new();
    let image = gateway.upload_blob(START, OWNER, b"image").unwrap();
    let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(0) };
    gateway.insert_bundle(from_hours(2), Source::Local, ledger.finalize_order(&order)).unwrap();
    gateway.upload_blob(from_hours(3), OWNER, b"image").unwrap();
    gateway.insert_report(from_hours(4), sign_outcome(&ledger, TARGET, TARGET, order.compute_id())).unwrap();
    assert!((0u32..).any(|number| gateway.upload_blob(from_hours(4), THIRD_OPERATOR, &number.to_le_bytes()).is_err()));
    assert!(gateway.read_blob(image).is_some(), "the image of the unapproved load is evicted");
}

#[test]
fn store_whole_image_in_its_first_record_while_a_satellite_can_fall_back() {
    let ledger = Ledger::from_spec(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(4, 2) });
    let mut target = create_courier(&ledger, TARGET, ContactPlan::default());
    let bytes = Vec::from_iter((0..2_500_000u32).map(|index| index as u8));
    let image = target.upload_blob(START, OWNER, &bytes).unwrap();
    let (_, record) = target.take_blob_changes().into_iter().find(|(name, _)| *name == image.digest).unwrap();
    let (id, chunks): (BlobId, Vec<(Hash, Vec<u8>)>) = codec::decode(&codec::encode(&record.unwrap())).unwrap();
    assert!(id == image && chunks.into_iter().rev().flat_map(|(_, chunk)| chunk).eq(bytes));
}
