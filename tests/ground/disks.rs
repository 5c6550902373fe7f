//! Validators on simulated disks: power loss, a failed fsync and a full disk.

use super::{center::*, load::*};
use orbital_faulty_disk::FaultyDisk;
use orbital_net::ledger::{ClientMessage, Refusal};
use orbital_protocol::FleetSpec;
use std::{collections::BTreeMap, time::Duration};

async fn start_center() -> (TestCenter, BTreeMap<u8, FaultyDisk>) {
    let mut center = TestCenter::create();
    let disks: BTreeMap<_, _> = NUMBERS.map(|number| (number, FaultyDisk::new(number.into()))).collect();
    disks.iter().for_each(|(number, disk)| center.start_thread(*number, disk));
    center.wait_until_ready(NUMBERS).await;
    (center, disks)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_acknowledged_entries_through_power_loss_of_all_validators() {
    let (mut center, disks) = start_center().await;
    let load = Load::start(&center, create_digests);
    for round in 0..4 {
        load.wait_for_receipts(100).await;
        // Each disk fails at another point of a write, a sync or a rename.
        disks.iter().for_each(|(number, disk)| disk.schedule_power_loss(u64::from(number * round % 5)));
        NUMBERS.for_each(|number| drop(center.stop_thread(number)));
        for (number, disk) in &disks {
            disk.cycle_power();
            center.start_thread(*number, disk);
        }
    }
    load.wait_for_receipts(100).await;
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_entries_through_power_loss_after_write_ahead_log_truncation() {
    let (mut center, disks) = start_center().await;
    let load = Load::start(&center, create_large_entry);
    load.wait_for_receipts(400).await;
    disks.values().for_each(|disk| disk.schedule_power_loss(0));
    NUMBERS.for_each(|number| drop(center.stop_thread(number)));
    for (number, disk) in &disks {
        disk.cycle_power();
        center.start_thread(*number, disk);
    }
    load.wait_for_receipts(20).await;
    check_all_validators(&center, load).await;
}

/// With a random loss, one validator usually keeps its unsynced writes and supplies the others.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_acknowledged_entry_when_no_unsynced_write_survives() {
    let (mut center, disks) = start_center().await;
    for (expected_index, client) in (0..).zip(CLIENTS) {
        let mut connection = center.connect_client(client, 7).await;
        assert_eq!(connection.submit_signed(&center.sign_submission(LOG, client, 0, 1, 0)).await, Ok(expected_index));
        disks.values().for_each(|disk| disk.schedule_power_loss(0));
        NUMBERS.for_each(|number| drop(center.stop_thread(number)));
        for (number, disk) in &disks {
            disk.cycle_power_with(0.0);
            center.start_thread(*number, disk);
        }
        center.wait_until_ready(NUMBERS).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_and_acknowledge_nothing_after_failed_fsync() {
    check_sync_failure(0, &[1, 2, 3], &[], Duration::ZERO).await;
}

/// No later write follows this sync before the receipt. With two validators stopped every vote is needed, so none can lag
/// and store its lock and the commit in one sync. The delay lets the periodic sync of the entry log finish first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_and_acknowledge_nothing_after_failed_fsync_of_commit_record() {
    // One wrong signature completes a receipt, so each validator also fails alone.
    for failing_numbers in [&[1][..], &[2], &[3], &[1, 2, 3]] {
        check_sync_failure(1, failing_numbers, &[4, 5], Duration::from_secs(4)).await;
    }
}

/// After one block and `idle_duration`, lets `sync_count` syncs of `failing_numbers` succeed and fails the next.
async fn check_sync_failure(sync_count: u64, failing_numbers: &[u8], stopped_numbers: &[u8], idle_duration: Duration) {
    let (mut center, disks) = start_center().await;
    // The first receipt then shows that no view change, with syncs of its own, is still due.
    stopped_numbers.iter().for_each(|number| center.stop_thread(*number).unwrap());
    let mut connection = center.connect_client(CLIENTS[0], 7).await;
    assert_eq!(connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 1, 0)).await, Ok(0));
    tokio::time::sleep(idle_duration).await;

    // The other validators are no quorum, so a receipt would prove that a failed one went on.
    failing_numbers.iter().for_each(|number| disks[number].schedule_sync_failure(sync_count));
    connection.send_message(ClientMessage::Submit(center.sign_submission(LOG, CLIENTS[0], 1, 1, 0))).await;
    for &number in failing_numbers {
        wait_until("the validator has stopped", async || center.has_thread_ended(number)).await;
        let message = center.stop_thread(number).unwrap_err().to_string();
        assert!(message.contains("fsync"), "{message}");
    }
    assert!(tokio::time::timeout(Duration::from_millis(500), connection.receive_commit()).await.is_err());

    for &number in failing_numbers {
        disks[&number].cycle_power();
        center.start_thread(number, &disks[&number]);
    }
    assert_eq!(connection.receive_commit().await.unwrap().proof.get_first_index(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_submissions_on_full_disk_and_resume_without_restart() {
    let (center, disks) = start_center().await;
    let load = Load::start(&center, create_large_entry);
    load.wait_for_receipts(20).await;
    let leader = center.get_status(1).await.leader.0;
    disks[&leader].set_free_bytes(Some(0));
    let mut connection = center.connect_client(FleetSpec::FIRST_OPERATOR, leader).await;
    // `is_ready` is also false while a lease has lapsed. This probe is never admitted, so it cannot wait for the disk.
    let probe = center.sign_submission(LOG, FleetSpec::FIRST_OPERATOR, 5, 1, 0);
    let is_full = async || matches!(connection.submit_signed(&probe).await, Err(Refusal::StorageFailure(_)));
    wait_until("the write-ahead log is full", is_full).await;
    assert!(!center.get_status(leader).await.is_ready);
    let result = connection.submit_signed(&center.sign_submission(LOG, FleetSpec::FIRST_OPERATOR, 0, 1, 0)).await;
    assert_eq!(result, Err(Refusal::StorageFailure("the disk is full".into())));
    load.wait_for_receipts(50).await;

    disks[&leader].set_free_bytes(None);
    load.wait_for_receipts(20).await;
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fail_a_shutdown_whose_sync_a_full_disk_prevents() {
    let (mut center, disks) = start_center().await;
    let load = Load::start(&center, create_large_entry);
    load.wait_for_receipts(20).await;
    disks[&7].set_free_bytes(Some(0));
    let mut connection = center.connect_client(FleetSpec::FIRST_OPERATOR, 7).await;
    let probe = center.sign_submission(LOG, FleetSpec::FIRST_OPERATOR, 5, 1, 0);
    let is_full = async || matches!(connection.submit_signed(&probe).await, Err(Refusal::StorageFailure(_)));
    wait_until("the write-ahead log is full", is_full).await;
    let error = center.stop_thread(7).unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(orbital_storage::StorageError::DiskFull { .. })), "{error:#}");

    disks[&7].set_free_bytes(None);
    disks[&7].cycle_power();
    center.start_thread(7, &disks[&7]);
    check_all_validators(&center, load).await;
}
