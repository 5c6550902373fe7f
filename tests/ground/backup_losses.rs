//! A backup hides neither what its location has lost nor what it could not copy. No validator runs.

use super::{archives::run_store, audit::*, backups::*, center::*, maintenance::replace_log};
use orbital_protocol::*;
use orbital_storage::LogRecord;
use orbital_validator::{write_restored_operations, write_stored_state};
use serde_json::json;
use std::fs;

const LAST_LOG: LogId = LogId { epoch: 2, ..LOG };

impl StoredCenter {
    /// Validators 1 and 2 have different tails in the last epoch, and validator 3 lags behind both. Validator 2 is backed up.
    fn create_with_fork() -> Self {
        let stored = Self::create(2);
        stored.copy_epochs(2, 2);
        stored.copy_epochs(3, 2);
        stored.append_tail(1, 2, 3);
        stored.append_tail(2, 2, 2);
        stored.run_store(2, "backup").unwrap();
        stored
    }

    fn destroy_object(&self, name: &str, is_deleted: bool) {
        let path = format!("{}/{name}", self.backup);
        if is_deleted { fs::remove_file(path) } else { fs::write(path, "damage") }.unwrap();
    }

    #[track_caller]
    fn assert_failure(&self, number: u8, action: &str, expected: &str) {
        let error = self.run_store(number, action).expect_err("the exit code is 0");
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_records_of_a_lost_tail_until_a_validator_certifies_them() {
    for is_deleted in [true, false] {
        let stored = StoredCenter::create_with_fork();
        stored.destroy_object("epoch-2/tail", is_deleted);
        stored.assert_failure(1, "backup", "another branch");
        stored.assert_failure(3, "backup", "no receipt");
        stored.assert_failure(4, "restore", "everything else was restored");
        stored.run_store(2, "backup").unwrap();
        stored.run_store(5, "restore").unwrap();
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, 5)), json!([true, [2, 2, 5]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_records_of_a_lost_tail_that_an_anchor_replaces() {
    let stored = StoredCenter::create_with_fork();
    stored.destroy_object("epoch-2/tail", true);
    stored.anchor_log(1, LAST_LOG);
    stored.assert_failure(1, "backup", "no receipt");
    stored.assert_failure(4, "restore", "everything else was restored");
    assert_eq!(stored.audit_epochs(get_data_path(&stored.center, 4)), json!([true, [2, 2, 6]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_records_of_a_lost_head_until_a_validator_certifies_them() {
    let stored = StoredCenter::create(2);
    stored.copy_epochs(2, 2);
    stored.append_tail(1, 2, 2);
    stored.anchor_log(1, LAST_LOG);
    stored.run_store(1, "backup").unwrap();
    (0..3).for_each(|epoch| stored.destroy_object(&format!("epoch-{epoch}/head"), true));
    stored.assert_failure(2, "backup", "no receipt");
    stored.run_store(1, "backup").unwrap();
    assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [2, 2, 5]]));
}

/// The records of both branches have one size, so the last one of the longer branch stays intact after the shorter one.
#[tokio::test(flavor = "multi_thread")]
async fn repair_a_lost_tail_before_the_remainder_of_a_detached_one() {
    let stored = StoredCenter::create(2);
    stored.copy_epochs(2, 2);
    stored.append_tail(1, 2, 1);
    stored.append_tail(2, 2, 1);
    stored.append_submission(2, stored.center.sign_submission(LAST_LOG, CLIENTS[1], 1, 1, 0));
    stored.run_store(2, "backup").unwrap();
    stored.anchor_log(1, LAST_LOG);
    stored.run_store(1, "backup").unwrap();
    stored.destroy_object("epoch-2/tail", true);
    stored.run_store(1, "backup").unwrap();
    stored.run_store(3, "restore").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_a_backup_of_a_branch_that_ends_with_the_same_record_as_the_anchored_one() {
    let stored = StoredCenter::create(2);
    stored.copy_epochs(2, 2);
    for number in [1, 2] {
        stored.append_tail(number, 2, 1);
        for sequence in 1..=number.into() {
            stored.append_submission(number, stored.center.sign_submission(LAST_LOG, CLIENTS[1], sequence, 1, 0));
        }
    }
    stored.anchor_log(2, LAST_LOG);
    stored.run_store(2, "backup").unwrap();
    stored.assert_failure(1, "backup", "another branch");
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_on_the_absent_unanchored_last_epoch_of_a_retired_center() {
    let log = LogId { epoch: 3, ..LOG };
    for key_log in [log, LAST_LOG] {
        let mut stored = StoredCenter::create(2);
        let fleet = stored.center.fleet.clone();
        let validators = fleet.fleet.create_validator_set(key_log, 7);
        finalize_actions(&mut stored.center, vec![GovernanceAction::ReplaceValidators { center: CENTER, validators }]);
        finalize_actions(&mut stored.center, vec![GovernanceAction::CloseEpoch { log }]);
        let actions = stored.center.head.state.registry.create_retirement_actions(&*fleet.context.scheme, CENTER);
        finalize_actions(&mut stored.center, actions.unwrap());
        write_stored_state(&stored.data_path, LOG, stored.center.head.clone(), None).unwrap();
        // The fixture signs a receipt only with the keys that it derives for its epoch.
        if key_log == log {
            stored.append_tail(1, 3, 1);
        }
        stored.run_store(1, "backup").unwrap();
        fs::remove_dir_all(format!("{}/epoch-3", stored.backup)).unwrap();
        stored.assert_failure(2, "restore", "epoch-3 is absent");
        if key_log == log {
            // Release 59c83e23 did not write this object.
            stored.destroy_object("epoch-2/successor", true);
            stored.assert_failure(3, "restore", "epoch-3 is absent");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_on_the_absent_last_epoch_with_unchanged_validators_in_a_backup_of_an_earlier_release() {
    let log = LogId { epoch: 4, ..LOG };
    let mut stored = StoredCenter::create(2);
    let fleet = stored.center.fleet.clone();
    for epoch in [2, 3] {
        let validators = fleet.fleet.create_validator_set(log, 7);
        let replacement = GovernanceAction::ReplaceValidators { center: CENTER, validators };
        let closing = GovernanceAction::CloseEpoch { log: LogId { epoch, ..LOG } };
        finalize_actions(&mut stored.center, vec![replacement, closing]);
    }
    finalize_actions(&mut stored.center, vec![GovernanceAction::CloseEpoch { log }]);
    let actions = stored.center.head.state.registry.create_retirement_actions(&*fleet.context.scheme, CENTER);
    finalize_actions(&mut stored.center, actions.unwrap());
    write_stored_state(&stored.data_path, LOG, stored.center.head.clone(), None).unwrap();
    stored.append_tail(1, 4, 1);
    stored.run_store(1, "backup").unwrap();
    assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [2, 2, 3, 0, 1]]));
    fs::remove_dir_all(format!("{}/epoch-4", stored.backup)).unwrap();
    // Release 59c83e23 did not write this object.
    stored.destroy_object("epoch-3/successor", true);
    let error = stored.run_store(2, "restore").expect_err("the restore passes without the entry of epoch 4");
    assert!(error.contains("epoch-4 is absent"), "{error}");
}

/// Returns a backup without epoch 1, as release 59c83e23 leaves it, of a center that is retired after `create_operations`.
fn back_up_retired_center(
    has_operations: bool,
    create_operations: impl Fn(GovernanceAction, GovernanceAction) -> Vec<Vec<GovernanceAction>>,
) -> StoredCenter {
    let mut center = TestCenter::create_in_fleet(3);
    let signed = center.sign_submission(LOG, CLIENTS[0], 0, 1, 0);
    let reader = replace_log(&mut center, 1, &[LogRecord { first_index: 0, time: MissionTime::ZERO, signed }]);
    center.head = center.fleet.finalize_log(&center.head, &reader, LOG);
    let registry = center.head.state.registry.clone();
    let [opening, closing] = registry.create_closing_actions(CENTER).unwrap().try_into().unwrap();
    let mut action_lists = create_operations(opening, closing);
    action_lists.push(registry.create_retirement_actions(&*center.fleet.context.scheme, CENTER).unwrap());
    let operations = Vec::from_iter(action_lists.into_iter().map(|actions| LoggedOperation {
        logged_at: MissionTime::ZERO,
        governance: finalize_actions(&mut center, actions),
    }));
    let data_path = get_data_path(&center, 1);
    write_stored_state(&data_path, LOG, center.head.clone(), None).unwrap();
    if has_operations {
        write_restored_operations(&orbital_storage::Directory::open(&data_path).unwrap(), &operations).unwrap();
    }
    let backup = center.cluster.get_directory().join("backup").to_str().unwrap().into();
    let stored = StoredCenter { center, data_path, backup };
    stored.run_store(1, "backup").unwrap();
    fs::remove_dir_all(format!("{}/epoch-1", stored.backup)).unwrap();
    stored.destroy_object("epoch-0/successor", true);
    stored
}

#[tokio::test(flavor = "multi_thread")]
async fn decide_by_the_operations_whether_the_absent_last_epoch_was_open() {
    let stored = back_up_retired_center(true, |opening, closing| vec![vec![opening], vec![closing]]);
    stored.assert_failure(2, "restore", "epoch-1 is absent");
    assert_eq!(stored.audit_epochs(&stored.backup), json!([false, [1, 0]]));

    let stored = back_up_retired_center(true, |opening, closing| {
        vec![vec![opening, closing], vec![GovernanceAction::CloseEpoch { log: LOG }]]
    });
    stored.run_store(2, "restore").unwrap();
    assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [1, 0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_on_an_absent_epoch_that_an_earlier_backup_cannot_tell_from_a_retirement() {
    let stored = back_up_retired_center(false, |opening, closing| vec![vec![opening], vec![closing]]);
    stored.assert_failure(2, "restore", "epoch-1 is absent");
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_a_backup_and_an_audit_whose_location_has_lost_a_branch_chunk() {
    let mut center = TestCenter::create();
    let backup = back_up_losing_branch(&mut center, true);
    remove_objects(&backup, "branch-");
    // Without its receipt, the validator does not upload the branch.
    write_stored_state(&get_data_path(&center, 1), LOG, center.head.clone(), None).unwrap();
    let error = run_store(&center, 1, "backup", &backup).expect_err("the exit code is 0");
    assert!(error.contains("a losing branch"), "{error}");
    assert_eq!(run_audit(&center, &[&backup]).unwrap()["is_intact"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_root_final_entries_before_a_damaged_tail() {
    // Validator 1 is on the other branch, and validator 3 lags.
    for (number, expected_size) in [(1, 6), (3, 2)] {
        let stored = StoredCenter::create_with_fork();
        stored.destroy_object("epoch-2/records-00000000", true);
        stored.run_store(number, "backup").unwrap_err();
        stored.assert_failure(4, "restore", "everything else was restored");
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, 4)), json!([true, [2, 2, expected_size]]));
        // Validator 2 repairs its records also where the tail of validator 1 has replaced them.
        assert_eq!(stored.run_store(2, "backup").is_ok(), number == 3);
        stored.run_store(5, "restore").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_the_witnessed_entries_of_a_damaged_tail() {
    let stored = StoredCenter::create(2);
    let log_path = orbital_validator::get_log_directory(&stored.data_path, LAST_LOG);
    let directory = orbital_storage::Directory::open(log_path).unwrap();
    let reader = orbital_storage::LogReader::open_read_only(&directory).unwrap().unwrap();
    let anchor = stored.center.fleet.witness_log(&stored.center.head, &reader, LAST_LOG).get_anchor(LAST_LOG).unwrap();
    stored.append_tail(1, 2, 2);
    orbital_validator::write_witnessed_anchor(&stored.data_path, &anchor).unwrap();
    stored.run_store(1, "backup").unwrap();
    let path = format!("{}/epoch-2/records-00000000", stored.backup);
    let bytes = fs::read(&path).unwrap();
    let witnessed_length = reader.get_record_stream_length() as usize;
    for (number, length, expected_size) in [(2, bytes.len() - 1, 3), (3, witnessed_length - 1, 2)] {
        fs::write(&path, [&bytes[..length], &[!bytes[length]]].concat()).unwrap();
        stored.assert_failure(number, "restore", "everything else was restored");
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, number)), json!([true, [2, 2, expected_size]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_root_final_records_from_a_validator_of_another_branch() {
    let stored = StoredCenter::create_with_fork();
    let path = format!("{}/epoch-0/records-00000000", stored.backup);
    let mut bytes = fs::read(&path).unwrap();
    bytes[20] ^= 1;
    fs::write(&path, bytes).unwrap();
    stored.assert_failure(1, "backup", "another branch");
    assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [2, 2, 5]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_everything_else_beside_a_damaged_object() {
    for (name, expected) in [("tail", 2), ("head", 0), ("witnessed", 3), ("governance", 3), ("revocations", 3)] {
        let stored = StoredCenter::create(2);
        stored.run_store(1, "backup").unwrap();
        stored.destroy_object(&format!("epoch-2/{name}"), false);
        stored.assert_failure(2, "restore", "everything else was restored");
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, 2))[1], json!([2, 2, expected]), "{name}");
        stored.run_store(1, "backup").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_backup_to_a_directory_that_another_backup_has_locked() {
    let stored = StoredCenter::create(2);
    super::archives::initialize_archive(stored.backup.as_ref());
    let lock = orbital_storage::DirectoryLock::acquire(stored.backup.as_ref()).unwrap();
    stored.assert_failure(1, "backup", "locked by another process");
    drop(lock);
    stored.run_store(1, "backup").unwrap();
}
