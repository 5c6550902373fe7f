//! Entries that only the write-ahead logs hold when a center loses its power.

use super::{center::*, epochs::TestGateway};
use orbital_client::EntryLocation;
use orbital_faulty_disk::FaultyDisk;
use orbital_protocol::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prove_acknowledged_entry_of_epoch_that_closed_during_power_loss() {
    let mut center = TestCenter::create();
    let disks = Vec::from_iter(NUMBERS.map(|number| FaultyDisk::new(number.into())));
    NUMBERS.zip(&disks).for_each(|(number, disk)| center.start_thread(number, disk));
    center.wait_until_ready(NUMBERS).await;
    let mut connection = center.connect_client(CLIENTS[0], 7).await;
    for sequence in 0..3 {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        assert_eq!(connection.submit_signed(&signed).await, Ok(sequence));
    }
    disks.iter().for_each(|disk| disk.schedule_power_loss(0));
    NUMBERS.for_each(|number| drop(center.stop_thread(number)));

    let gateway = TestGateway::start(&center);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    for (number, disk) in NUMBERS.zip(&disks) {
        disk.cycle_power_with(0.0);
        center.start_thread(number, disk);
    }
    for number in NUMBERS {
        wait_until("the next epoch runs", async || center.get_status(number).await.log.epoch == 1).await;
        let client = center.create_client(FleetSpec::AUDITOR, [number]);
        let read_entry = async || client.get_entry(EntryLocation { log: LOG, index: 2 }, None).await.ok();
        assert_eq!(wait_for_value("a proof", read_entry).await.entry.status, EntryStatus::Orphaned);
    }
}
