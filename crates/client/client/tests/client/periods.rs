//! The proof of a period has every final digest of every log, and an unread log is an error.

use crate::mock::*;
use orbital_client::*;
use orbital_net::ledger::{ClientMessage, Request, ServerMessage};
use orbital_protocol::*;
use orbital_telemetry::*;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };

/// Appends one digest per tag, with the tag as its time.
fn append_digests(fleet: &MockFleet, log: LogId, branch: u8, tags: Range<u8>) {
    let mut world = fleet.lock_world();
    for (tag, entry) in tags.clone().zip(create_entries(tags)) {
        let leaf = orbital_fixtures::TestFleet::create_leaf(MissionTime(tag.into()), entry);
        world.logs.entry((log, branch)).or_default().append_leaf(leaf);
    }
}

async fn read_records(
    fleet: &MockFleet,
    head: &RootSnapshot,
    period: RangeInclusive<u64>,
    timeout_s: u64,
) -> Result<(PeriodHeader, Vec<ProofRecord>), PeriodReadError> {
    [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, head));
    let timeouts = Timeouts { request: Duration::from_secs(timeout_s), ..MockFleet::get_timeouts() };
    let client = fleet.create_client_with(OPERATOR, timeouts);
    client.get_session().accept_head(head.clone()).unwrap();
    let plan = client.plan_period(NodeId(1), MissionTime(*period.start())..=MissionTime(*period.end())).await?;
    let (header, mut records) = (plan.header.clone(), Vec::new());
    let push_record = |record| {
        records.push(record);
        Ok(())
    };
    client.read_period(plan, push_record).await?;
    Ok((header, records))
}

fn encode_proof((header, records): &(PeriodHeader, Vec<ProofRecord>)) -> Vec<u8> {
    let mut writer = ProofWriter::new(Vec::new(), header).unwrap();
    records.iter().for_each(|record| writer.write_record(record).unwrap());
    writer.finish_proof().unwrap()
}

/// Returns the tags of the digests, and the logs with a gap.
fn verify_proof(bytes: &[u8]) -> Result<(Vec<u8>, Vec<LogId>), PeriodError> {
    let mut tags = Vec::new();
    let push_tag = |logged: LoggedDigest| {
        tags.push(logged.digest.0[0]);
        Ok(())
    };
    let summary = verify_proof_file(bytes, &FLEET.create_verifier(), push_tag)?;
    Ok((tags, summary.gaps.iter().map(|gap| gap.log).collect()))
}

#[tokio::test]
async fn expose_every_omission_from_a_period() {
    let fleet = MockFleet::start_fleet();
    append_digests(&fleet, LOG, 0, 0..30);
    append_digests(&fleet, OTHER_LOG, 0, 17..25);
    let head = fleet.finalize_branch(0);
    let proof = read_records(&fleet, &head, 10..=20, 60).await.unwrap();
    let expected_tags = Vec::from_iter((10..=20).chain(17..=20));
    assert_eq!(verify_proof(&encode_proof(&proof)).unwrap(), (expected_tags, vec![]));

    let verify_edited = |edit_proof: &dyn Fn(&mut PeriodHeader, &mut Vec<ProofRecord>)| {
        let mut edited = proof.clone();
        edit_proof(&mut edited.0, &mut edited.1);
        verify_proof(&encode_proof(&edited))
    };
    for index in 0..proof.1.len() {
        assert!(verify_edited(&|_, records| drop(records.remove(index))).is_err(), "without record {index}");
    }
    let second_start = proof.1.iter().rposition(|record| matches!(record, ProofRecord::Start(..))).unwrap();
    assert!(verify_edited(&|_, records| drop(records.drain(..second_start))).is_err(), "an anchored log is omitted");
    assert_eq!(verify_edited(&|_, records| records.truncate(second_start)).unwrap().1, [OTHER_LOG]);
    assert!(verify_edited(&|_, records| records.extend_from_within(second_start..)).is_err());
    assert!(verify_edited(&|header, _| header.from = MissionTime(9)).is_err());
    assert!(verify_edited(&|header, _| header.to = MissionTime(21)).is_err());
    let change_leaf = |_: &mut PeriodHeader, records: &mut Vec<ProofRecord>| match &mut records[2] {
        ProofRecord::Leaves(leaves) => *leaves[0].last_mut().unwrap() ^= 1,
        record => panic!("{record:?}"),
    };
    assert!(verify_edited(&change_leaf).is_err());
    let bytes = encode_proof(&proof);
    assert!(verify_proof(&bytes[..bytes.len() - 4]).is_err() && verify_proof(&[&bytes[..], &[0]].concat()).is_err());
}

#[tokio::test]
async fn count_no_orphaned_digest_and_read_each_epoch() {
    let fleet = MockFleet::start_fleet();
    append_digests(&fleet, LOG, 0, 0..5);
    let anchored_head = fleet.finalize_branch(0);
    append_digests(&fleet, LOG, 0, 5..9);
    let stale_proof = read_records(&fleet, &anchored_head, 3..=7, 60).await.unwrap();
    let head =
        finalize_governance(&anchored_head, vec![create_replacement(), GovernanceAction::CloseEpoch { log: LOG }]);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    append_digests(&fleet, NEXT_LOG, 0, 20..25);
    let proof = read_records(&fleet, &head, 3..=21, 60).await.unwrap();
    assert_eq!(verify_proof(&encode_proof(&proof)).unwrap(), (vec![3, 4, 20, 21], vec![OTHER_LOG]));
    assert!(
        verify_proof(&encode_proof(&(PeriodHeader { head: head.clone(), ..stale_proof.0 }, stale_proof.1))).is_err()
    );
    assert!(verify_proof(&encode_proof(&(PeriodHeader { head: anchored_head, ..proof.0 }, proof.1))).is_err());

    // The loss of an epoch fails only the periods that it can overlap.
    let refuse_old_epoch: Behavior = Arc::new(|message, answer_honestly| match *message {
        ClientMessage::Request { id, request: Request::GetEntry { log: LOG, .. } } => {
            vec![ServerMessage::Response { id, result: Err(Refusal::Unavailable) }]
        }
        _ => answer_honestly(),
    });
    fleet.set_behavior(1..=7, refuse_old_epoch);
    let proof = read_records(&fleet, &head, 21..=22, 60).await.unwrap();
    assert_eq!(verify_proof(&encode_proof(&proof)).unwrap().0, [21, 22]);
    let result = read_records(&fleet, &head, 20..=22, 60).await;
    assert!(matches!(result, Err(PeriodReadError::UnreadLog { log: LOG, .. })), "{result:?}");
}

#[tokio::test]
async fn fail_for_a_center_without_a_quorum_or_with_an_undecided_tail() {
    let fleet = MockFleet::start_fleet();
    append_digests(&fleet, LOG, 0, 0..5);
    let genesis = FLEET.genesis.create_snapshot();
    let disputed_head = FLEET.close_disputed_log(&genesis, &fleet.lock_world().logs[&(LOG, 0)], LOG);
    let result = read_records(&fleet, &disputed_head, 0..=9, 60).await;
    assert!(matches!(result, Err(PeriodReadError::UnreadLog { log: LOG, .. })), "{result:?}");

    let behavior = change_results(|result| *result = Err(Refusal::NotReady));
    fleet.update_validators(OTHER_CENTER, 1..=3, |validator| validator.behavior = Some(behavior.clone()));
    let result = read_records(&fleet, &genesis, 0..=9, 3).await;
    assert!(matches!(result, Err(PeriodReadError::UnreadLog { .. })), "{result:?}");
}

/// The log has the packets 4 and 5, then the copies of 0 to 3 in two submissions, and then 6 and 7.
#[tokio::test]
async fn match_capture_whose_first_digests_an_outbox_has_logged_again() {
    let fleet = MockFleet::start_fleet();
    let client = fleet.create_client(OPERATOR);
    let directory = tempfile::tempdir().unwrap();
    let create_packet = |number: u8| create_telecommand_packet(16, &[number]).unwrap();
    let open_submitter = |center| {
        let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
        client.open_durable_submitter(center, outbox, DurableOptions::default())
    };
    let log_packets = async |submitter: &DurableSubmitter, numbers: Range<u8>| {
        let digests = numbers.map(|number| Hash::compute(&create_packet(number)));
        let entries = digests.map(|digest| Entry::Telemetry { satellite: NodeId(1), digest });
        submitter.store_entries(entries.collect()).await.unwrap();
        submitter.get_outbox().wait_until_acknowledged().await.unwrap();
    };
    let submitter = open_submitter(CENTER);
    log_packets(&submitter, 0..2).await;
    log_packets(&submitter, 2..4).await;
    submitter.close_submitter().await;
    let submitter = open_submitter(OTHER_CENTER);
    log_packets(&submitter, 4..6).await;
    let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    client.get_session().accept_head(head.clone()).unwrap();
    let wait_for_requeue =
        async { while !matches!(submitter.receive_event().await, DurableEvent::EntriesRequeued { .. }) {} };
    tokio::time::timeout(Duration::from_secs(60), wait_for_requeue).await.unwrap();
    log_packets(&submitter, 6..8).await;

    let proof = encode_proof(&read_records(&fleet, &head, 0..=1000, 60).await.unwrap());
    let compare_capture = |numbers: [u8; 8]| {
        let mut comparison = CaptureComparison::default();
        for packet in numbers.map(create_packet) {
            comparison.add_packet(ccsds::Packet::parse_first(&packet).unwrap()).unwrap();
        }
        verify_proof_file(&proof[..], &FLEET.create_verifier(), |logged| comparison.add_digest(logged)).unwrap();
        let report = comparison.create_report().unwrap();
        [report.matching_count, report.missing_count, report.reordered_count]
    };
    assert_eq!(compare_capture([0, 1, 2, 3, 4, 5, 6, 7]), [8, 0, 0]);
    // Within a submission of copies, between two of them, and between the packets before and after the copies.
    for numbers in [[1, 0, 2, 3, 4, 5, 6, 7], [0, 2, 1, 3, 4, 5, 6, 7], [0, 1, 2, 3, 4, 6, 5, 7]] {
        assert_eq!(compare_capture(numbers), [8, 0, 1], "{numbers:?}");
    }
}
