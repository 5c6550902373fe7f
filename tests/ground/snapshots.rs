//! Validators and mirrors that start from a snapshot.

use super::archive_groups::{ArchivedGroup, create_empty_log};
use super::archives::create_named_location;
use super::{audit::*, center::*, load::*, maintenance::*, mirrors::*};
use orbital_cluster::ProcessId;
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_net::ledger::{Refusal, Request, Response};
use orbital_protocol::*;
use orbital_storage::object_stores::open_object_store;
use orbital_validator::{get_log_directory, get_mirror_directory};
use std::{ffi::OsStr, fs};

const SNAPSHOT_MESSAGE: &str = "started the log from a snapshot";

fn has_logged(center: &TestCenter, id: ProcessId, message: &str) -> bool {
    fs::read_to_string(center.cluster.get_log_path(id)).unwrap().contains(message)
}

/// Returns whether `orbital_validator_incomplete` is 1.
async fn is_incomplete(center: &TestCenter, number: u8) -> bool {
    center.get_status(number).await.mirrors.iter().any(|copy| copy.log == LOG && copy.lag_ms.is_none())
}

/// With `blocks_prefix`, the validator's new archive is a directory that does not exist, so it can store no earlier record.
async fn replace_disk(group: &mut ArchivedGroup, number: u8, blocks_prefix: bool) {
    let center = &mut group.center;
    let id = get_process_id(number);
    center.kill_process(number);
    center.cluster.wipe_data(id).unwrap();
    let location = if blocks_prefix { "absent" } else { &group.locations[usize::from(number) - 1] };
    set_archive(center, id, location);
    center.start_process(number);
    center.wait_until_ready([number]).await;
}

fn set_archive(center: &TestCenter, id: ProcessId, location: &str) {
    let archive = ArchiveConfig { location: location.into(), retained_bytes: 0 };
    ValidatorConfig::update_file(&center.cluster.get_config_path(id), |config| config.archive = Some(archive)).unwrap();
}

/// Waits until `source`, whose log may not be synced yet, reaches the anchor.
async fn assert_intact(center: &TestCenter, source: &dyn AsRef<OsStr>, archive: &str, min_size: u64) {
    let audit_copy = async || {
        let report = audit_source(center, &[source, &"--archive", &archive]).unwrap();
        (report["finding"]["cause"]["kind"] != "missing").then_some(report)
    };
    let report = wait_for_value("the copy reaches the anchor", audit_copy).await;
    assert!(report["finding"].is_null() && report["root_final_count"].as_u64() >= Some(min_size), "{report}");
}

/// Each disk is replaced as soon as the previous validator votes. Two of those lack the old entries until the end.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lose_nothing_when_every_disk_is_replaced_under_load() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    let governance = group.center.fleet.sign_governance(9, Vec::new());
    let submitter = group.center.create_client(FleetSpec::FIRST_OPERATOR, NUMBERS).open_submitter(CENTER);
    submitter.submit_entries(vec![Entry::Governance(Box::new(governance))]).await.unwrap();
    group.size += 1;
    // The peers keep 32 MiB of blocks, from which a validator would catch up without a snapshot.
    group.release_entries(36).await;
    group.form_group(9).await;
    let load = Load::start(&group.center, create_digests);
    for number in [1, 2] {
        replace_disk(&mut group, number, true).await;
        assert!(has_logged(&group.center, get_process_id(number), SNAPSHOT_MESSAGE), "validator {number}");
        assert!(is_incomplete(&group.center, number).await);
        let refuses_old_entry = async || {
            let mut connection = group.center.connect_client(FleetSpec::AUDITOR, number).await;
            match connection.send_request(Request::GetEntry { log: LOG, index: 1, leaf_hash: None }).await {
                Err(Refusal::StorageFailure(_)) => true,
                Err(Refusal::NotReady) => false,
                result => panic!("expected a retryable refusal, got {result:?}"),
            }
        };
        wait_until("the validator answers", refuses_old_entry).await;
    }

    // Each receipt and the anchor now need both of them.
    [6, 7].into_iter().for_each(|number| group.center.kill_process(number));
    load.wait_for_receipts(20).await;
    let size = group.center.get_status(3).await.size;
    group.gateway.finalize_anchors(&mut group.center, LOG, |state| state.get_size() >= size).await;
    [6, 7].into_iter().for_each(|number| group.center.start_process(number));
    group.center.wait_until_ready([6, 7]).await;

    // Only four peers can vouch for the old entries.
    replace_disk(&mut group, 3, false).await;
    assert!(!has_logged(&group.center, get_process_id(3), SNAPSHOT_MESSAGE));
    for number in [1, 2] {
        group.center.kill_process(number);
        set_archive(&group.center, get_process_id(number), &group.locations[usize::from(number) - 1]);
        group.center.start_process(number);
        wait_until("the validator has the old entries", async || !is_incomplete(&group.center, number).await).await;
        group.center.wait_until_ready([number]).await;
    }
    for number in 4..=7 {
        replace_disk(&mut group, number, false).await;
        load.wait_for_receipts(20).await;
    }
    for number in NUMBERS {
        wait_until("the validator has the old entries", async || !is_incomplete(&group.center, number).await).await;
        let find_governance = async || {
            let mut connection = group.center.connect_client(FleetSpec::AUDITOR, number).await;
            connection.send_request(Request::FindGovernance { log: LOG, skip_count: 0 }).await.is_ok()
        };
        wait_until("the validator has indexed the control entries", find_governance).await;
        let location = &group.locations[usize::from(number) - 1];
        assert_intact(&group.center, &get_data_path(&group.center, number), location, group.size).await;
    }
    check_all_validators(&group.center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_a_mirror_from_a_snapshot_and_fetch_the_entries_of_a_revoked_key() {
    let mut group = ArchivedGroup::start(TestCenter::create_in_fleet(2));
    group.release_entries(4).await;
    let center = &mut group.center;
    group.gateway.finalize_governance(center, GovernanceAction::RevokePrincipal { id: FleetSpec::FIRST_OPERATOR });
    let mirror_path = get_mirror_directory(&center.cluster.get_data_directory(MIRROR), CENTER);
    create_empty_log(&get_log_directory(&mirror_path, LOG));
    orbital_validator::write_stored_head(&mirror_path, LOG, center.head.clone()).unwrap();
    let location = create_named_location(center, "mirror-archive");
    set_archive(center, MIRROR, &location);
    start_mirror(center, |_| {});
    wait_for_mirrored_receipt(center, group.size).await;
    assert!(has_logged(center, MIRROR, SNAPSHOT_MESSAGE));
    let objects = open_object_store(&location).unwrap();
    let has_head = async || objects.read_object("mirror-1001/epoch-0/head", None).unwrap().is_some();
    wait_until("the mirror has archived the head", has_head).await;
    let mirror_location = format!("{location}/mirror-1001");
    assert_intact(center, &mirror_location, &mirror_location, group.size).await;
    assert_intact(center, &mirror_path, &mirror_location, group.size).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_a_replaced_disk_as_incomplete_until_it_holds_the_active_log() {
    let mut center = TestCenter::start_processes().await;
    commit_records(&center, 3, 100).await;
    center.kill_process(1);
    center.cluster.wipe_data(get_process_id(1)).unwrap();
    (2..=7).for_each(|number| center.supervisor.pause_process(get_process_id(number)).unwrap());
    center.start_process(1);
    assert!(is_incomplete(&center, 1).await, "an empty disk is complete");
    (2..=7).for_each(|number| center.supervisor.resume_process(get_process_id(number)).unwrap());
    wait_until("the log is complete", async || !is_incomplete(&center, 1).await).await;
    assert_eq!(center.get_status(1).await.size, 300);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_a_replaced_archive_as_incomplete_until_it_holds_its_shards() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    group.release_entries(8).await;
    group.form_group(2).await;
    let objects = open_object_store(&group.locations[0]).unwrap();
    let names = ["shard-00000000", "shard-00000001", "group"].map(|name| format!("epoch-0/{name}"));
    wait_until("the archive is complete", async || !is_incomplete(&group.center, 1).await).await;
    group.center.kill_process(1);
    names.iter().for_each(|name| objects.delete_object(name).unwrap());
    // The last shard cannot be rebuilt while its peers are hidden, and the validators cannot serve their entries.
    let hide_shard = |location: &String| {
        let peer = open_object_store(location).unwrap();
        let shard = peer.read_object(&names[1], None).unwrap().unwrap();
        peer.delete_object(&names[1]).unwrap();
        (peer, shard)
    };
    let hidden_shards = Vec::from_iter(group.locations[1..].iter().map(hide_shard));
    group.center.start_process(1);
    group.center.wait_until_ready([1]).await;
    assert!(is_incomplete(&group.center, 1).await, "an archive without its shards is complete");
    hidden_shards.into_iter().for_each(|(peer, shard)| peer.write_object(&names[1], shard).unwrap());
    wait_until("the archive is complete", async || !is_incomplete(&group.center, 1).await).await;
    assert!(names.iter().all(|name| objects.read_object(name, None).unwrap().is_some()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serve_control_entries_and_idle_clients_before_the_prefix_is_fetched() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    let governance = group.center.fleet.sign_governance(9, Vec::new());
    for (client, entry) in [
        (FleetSpec::FIRST_OPERATOR, Entry::Governance(Box::new(governance))),
        (CLIENTS[1], create_digests(0).remove(0)),
    ] {
        group.center.create_client(client, NUMBERS).open_submitter(CENTER).submit_entries(vec![entry]).await.unwrap();
        group.size += 1;
    }
    group.release_entries(36).await;
    group.form_group(9).await;
    let submitter = group.center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER);
    replace_disk(&mut group, 1, true).await;
    assert!(has_logged(&group.center, get_process_id(1), SNAPSHOT_MESSAGE));
    submitter.submit_entries(create_digests(1)).await.unwrap();

    let location = EntryLocation { log: LOG, index: 0 };
    for loses_file in [false, true] {
        if loses_file {
            group.center.kill_process(1);
            fs::write(get_log_path(&group.center, 1).join("pinned-prefix"), "damaged").unwrap();
            group.center.start_process(1);
        }
        let finds_governance = async || {
            let mut connection = group.center.connect_client(FleetSpec::AUDITOR, 1).await;
            let result = connection.send_request(Request::FindGovernance { log: LOG, skip_count: 0 }).await;
            result == Ok(Response::Locations(vec![location]))
        };
        wait_until("the validator has indexed the earlier control entries", finds_governance).await;
        wait_for_status(&group.center, 1, 0, None, Ok(EntryStatus::RootFinal)).await;
    }

    [6, 7].into_iter().for_each(|number| group.center.kill_process(number));
    let client = group.center.create_client(CLIENTS[1], NUMBERS);
    let newest = wait_for_value("a quorum answers", async || client.find_submission(LOG, CLIENTS[1], None).await.ok());
    assert_eq!(newest.await.unwrap().0.index, 1);
    assert!(is_incomplete(&group.center, 1).await);
}
