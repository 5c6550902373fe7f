//! Exit code 0 of a backup, a restore or an audit means that nothing was skipped. No validator runs.

use super::{archives::run_store, audit::*, center::*};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogRecord};
use orbital_validator::{get_log_directory, get_mirror_directory, write_stored_state};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

/// A center whose validator 1 holds three epochs. Each has 2 root-final entries, except that epoch 1 has `middle_size`.
/// The last one also has a ground-final entry.
pub struct StoredCenter {
    pub center: TestCenter,
    pub data_path: PathBuf,
    pub backup: String,
}

impl StoredCenter {
    pub fn create(middle_size: u64) -> Self {
        let mut center = TestCenter::create_in_fleet(3);
        let data_path = get_data_path(&center, 1);
        let fleet = center.fleet.clone();
        let mut receipt = None;
        for (epoch, size) in (0..).zip([2, middle_size, 2]) {
            let log = LogId { epoch, ..LOG };
            if let Some(epoch) = epoch.checked_sub(1) {
                let validators = fleet.fleet.create_validator_set(log, 7);
                let closing = GovernanceAction::CloseEpoch { log: LogId { epoch, ..LOG } };
                finalize_actions(
                    &mut center,
                    vec![GovernanceAction::ReplaceValidators { center: CENTER, validators }, closing],
                );
            }
            let directory = Directory::open(get_log_directory(&data_path, log)).unwrap();
            let mut writer = EntryLog::open(&directory, log, LogOptions::default()).unwrap();
            let reader = writer.get_reader();
            let mut append_entry = |center: &TestCenter, index| {
                let signed = center.sign_submission(log, CLIENTS[0], index, 1, 0);
                let record = LogRecord { first_index: index, time: MissionTime::ZERO, signed };
                let checkpoint = writer.append_records(&[record], &[], |_| true).unwrap().checkpoint;
                writer.get_syncer().sync_log().unwrap();
                checkpoint
            };
            if (0..size).map(|index| append_entry(&center, index)).count() > 0 {
                center.head = fleet.finalize_log(&center.head, &reader, log);
            }
            if epoch == 2 {
                receipt = Some(fleet.sign_receipt(append_entry(&center, size), 1..=5));
            }
        }
        for epoch in 0..3 {
            let receipt = receipt.as_ref().filter(|_| epoch == 2);
            write_stored_state(&data_path, LogId { epoch, ..LOG }, center.head.clone(), receipt).unwrap();
        }
        let backup = center.cluster.get_directory().join("backup").to_str().unwrap().into();
        Self { center, data_path, backup }
    }

    pub fn run_store(&self, number: u8, action: &str) -> Result<(), String> {
        run_store(&self.center, number, action, &self.backup)
    }

    /// Returns whether the audit passes, and each epoch's number of entries.
    pub fn audit_epochs(&self, source: impl AsRef<Path>) -> Value {
        let report = run_audit(&self.center, &[&source.as_ref()]).unwrap();
        let logs = report["logs"].as_array().unwrap();
        json!([report["is_intact"], Vec::from_iter(logs.iter().map(|log| &log["entry_count"]))])
    }
}

pub fn finalize_actions(center: &mut TestCenter, actions: Vec<GovernanceAction>) -> SignedGovernance {
    let fleet = &center.fleet;
    let governance = fleet.sign_governance(center.head.state.registry.governance_sequence, actions);
    center.head =
        fleet.finalize_block(&center.head, |state| state.apply_governance(&fleet.context, &governance).unwrap());
    governance
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_back_up_and_restore_epochs_after_empty_one() {
    let stored = StoredCenter::create(0);
    let expected = json!([true, [2, 0, 3]]);
    assert_eq!(stored.audit_epochs(&stored.data_path), expected);
    stored.run_store(1, "backup").unwrap();
    assert_eq!(stored.audit_epochs(&stored.backup), expected);
    stored.run_store(2, "restore").unwrap();
    assert_eq!(stored.audit_epochs(get_data_path(&stored.center, 2)), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn find_edit_in_mirror_after_empty_epoch() {
    let stored = StoredCenter::create(0);
    stored.run_store(1, "backup").unwrap();
    stored.run_store(2, "restore").unwrap();
    let host_path = get_data_path(&stored.center, 2);
    let mirror_path = get_mirror_directory(&host_path, CENTER);
    fs::rename(&stored.data_path, &mirror_path).unwrap();
    let find_cause =
        || run_audit(&stored.center, &[&host_path]).unwrap()["mirrored_logs"][2]["finding"]["cause"]["kind"].clone();
    assert_eq!(find_cause(), Value::Null);
    fs::write(mirror_path.join("epoch-2/log/records-0-000000"), "edit").unwrap();
    assert_eq!(find_cause(), "checksum");
    fs::remove_dir_all(mirror_path.join("epoch-2/log")).unwrap();
    assert_eq!(find_cause(), "receipt");
}

#[tokio::test(flavor = "multi_thread")]
async fn report_lost_epoch_and_keep_later_ones() {
    let stored = StoredCenter::create(2);
    fs::remove_dir_all(stored.data_path.join("epoch-1")).unwrap();
    let expected = json!([false, [2, 0, 3]]);
    assert_eq!(stored.audit_epochs(&stored.data_path), expected);
    let error = stored.run_store(1, "backup").unwrap_err();
    assert!(error.contains("entries 0 to 1 of center 1001 epoch 1"), "{error}");
    let config_path = stored.center.cluster.get_config_path(get_process_id(1));
    let output = run_orbital(&[
        &"store",
        &"backup",
        &"--config",
        &config_path,
        &"--to",
        &stored.backup,
        &"--allow-lost-entries",
    ]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(stored.audit_epochs(&stored.backup), expected);
    let error = stored.run_store(2, "restore").unwrap_err();
    assert!(error.contains("entries 0 to 1 of center 1001 epoch 1"), "{error}");
    let config_path = stored.center.cluster.get_config_path(get_process_id(3));
    let output = run_orbital(&[
        &"store",
        &"restore",
        &"--config",
        &config_path,
        &"--from",
        &stored.backup,
        &"--allow-lost-entries",
    ]);
    assert!(output.status.success(), "{output:?}");
    for number in [2, 3] {
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, number)), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_on_absent_epoch_of_which_no_head_shows_entries() {
    let stored = StoredCenter::create(0);
    stored.run_store(1, "backup").unwrap();
    let path = Path::new(&stored.backup).join("epoch-1");
    assert!(fs::remove_dir_all(&path).is_ok() || !path.exists());
    assert_eq!(stored.audit_epochs(&stored.backup), json!([false, [2, 0, 3]]));
    let error = stored.run_store(2, "restore").unwrap_err();
    assert!(error.contains("epoch-1 is absent"), "{error}");
}

/// Release 59c83e23 wrote no object for an empty epoch, and a removed center cannot repeat its backup.
#[tokio::test(flavor = "multi_thread")]
async fn accept_backup_without_the_epoch_that_a_retirement_opens_and_closes() {
    let mut stored = StoredCenter::create(2);
    let (fleet, registry) = (stored.center.fleet.clone(), stored.center.head.state.registry.clone());
    let mut actions = registry.create_closing_actions(CENTER).unwrap();
    actions.extend(registry.create_retirement_actions(&*fleet.context.scheme, CENTER).unwrap());
    finalize_actions(&mut stored.center, actions);
    write_stored_state(&stored.data_path, LOG, stored.center.head.clone(), None).unwrap();
    stored.run_store(1, "backup").unwrap();
    fs::remove_dir_all(Path::new(&stored.backup).join("epoch-3")).unwrap();
    fs::remove_file(Path::new(&stored.backup).join("epoch-2/successor")).unwrap();
    // The backup lacks the operation, so it equals one that has lost an epoch with entries.
    const OPTION: &str = "--allow-absent-last-epoch";
    assert_eq!(stored.audit_epochs(&stored.backup), json!([false, [2, 2, 3, 0]]));
    assert_eq!(run_audit(&stored.center, &[&stored.backup, &OPTION]).unwrap()["is_intact"], true);
    assert!(stored.run_store(4, "restore").unwrap_err().contains(OPTION));
    let config_path = stored.center.cluster.get_config_path(get_process_id(2));
    let output = run_orbital(&[&"store", &"restore", &"--config", &config_path, &"--from", &stored.backup, &OPTION]);
    assert!(output.status.success(), "{output:?}");
    for number in [2, 4] {
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, number)), json!([true, [2, 2, 3, 0]]));
    }

    fs::remove_dir_all(Path::new(&stored.backup).join("epoch-2")).unwrap();
    let error = stored.run_store(3, "restore").unwrap_err();
    assert!(error.contains("epoch-2"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_the_mirrors_in_an_archive() {
    let stored = StoredCenter::create(2);
    let mirror_path = get_mirror_directory(Path::new(&stored.backup), CENTER);
    stored.run_store(1, "backup").unwrap();
    run_store(&stored.center, 1, "backup", mirror_path.to_str().unwrap()).unwrap();
    let audit_archive = || {
        let report = run_audit(&stored.center, &[&stored.backup]).unwrap();
        json!([report["is_intact"], report["mirrored_logs"][0]["finding"]["cause"]["kind"], report["omissions"]])
    };
    assert_eq!(audit_archive(), json!([true, null, []]));
    fs::remove_file(mirror_path.join("epoch-2/tail")).unwrap();
    let omissions = ["mirror-1001/epoch-2 has records after its anchor, and its tail was deleted"];
    assert_eq!(audit_archive(), json!([false, null, omissions]));
    fs::remove_file(mirror_path.join("epoch-0/records-00000000")).unwrap();
    assert_eq!(audit_archive(), json!([false, "checksum", omissions]));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_on_records_whose_head_or_tail_is_deleted() {
    let stored = StoredCenter::create(2);
    stored.run_store(1, "backup").unwrap();
    for (number, name, expected) in
        [(2, "epoch-2/tail", [2, 2, 2]), (3, "epoch-2/head", [2, 2, 0]), (4, "epoch-0/head", [0, 2, 3])]
    {
        fs::remove_file(Path::new(&stored.backup).join(name)).unwrap();
        assert_eq!(stored.audit_epochs(&stored.backup), json!([false, expected]), "{name}");
        let error = stored.run_store(number, "restore").unwrap_err();
        assert!(error.contains("everything else was restored"), "{error}");
        assert_eq!(stored.audit_epochs(get_data_path(&stored.center, number))[1], json!(expected), "{name}");
        stored.run_store(1, "backup").unwrap();
        assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [2, 2, 3]]), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_restore_that_was_interrupted_between_two_renames() {
    let stored = StoredCenter::create(2);
    stored.run_store(1, "backup").unwrap();
    stored.run_store(2, "restore").unwrap();
    let data_path = get_data_path(&stored.center, 2);
    let names = fs::read_dir(&data_path).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let names = Vec::from_iter(names.filter(|name| name != "lock"));
    fs::create_dir(data_path.join("restoring")).unwrap();
    fs::write(data_path.join("restoring/installing"), names.join("\n")).unwrap();
    fs::rename(data_path.join("epoch-1"), data_path.join("restoring/epoch-1")).unwrap();
    stored.run_store(2, "restore").unwrap();
    assert_eq!(stored.audit_epochs(&data_path), json!([true, [2, 2, 3]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_backup_without_keys_and_restore_them_with_the_entries() {
    let mut center = TestCenter::create_in_fleet(2);
    let client = PrincipalId(50);
    let key = center.fleet.create_signer(KeyOwner::Principal(client)).get_ed25519_key();
    let principal = Principal { name: "temporary".into(), key, roles: vec![Role::Submitter] };
    let signed = center.sign_submission(LOG, client, 0, 1, 0);
    let record = LogRecord { first_index: 0, time: MissionTime::ZERO, signed };
    let reader = super::maintenance::replace_log(&mut center, 1, &[record]);
    center.head = center.fleet.finalize_log(&center.head, &reader, LOG);
    let actions =
        [GovernanceAction::SetPrincipal { id: client, principal }, GovernanceAction::RevokePrincipal { id: client }];
    let entries =
        actions.map(|action| Entry::Governance(Box::new(finalize_actions(&mut center, vec![action])))).to_vec();
    write_stored_state(&get_data_path(&center, 1), LOG, center.head.clone(), None).unwrap();
    let backup = center.cluster.get_directory().join("backup").to_str().unwrap().to_owned();
    let error = run_store(&center, 1, "backup", &backup).unwrap_err();
    assert!(error.contains("a restore would refuse 1 submissions"), "{error}");

    // Another center has logged the operations.
    let other_log = LogId { center: NodeId(1002), epoch: 0 };
    let other_path = center.cluster.get_directory().join("other-center");
    let directory = Directory::open(get_log_directory(&other_path, other_log)).unwrap();
    let mut writer = EntryLog::open(&directory, other_log, LogOptions::default()).unwrap();
    let client = FleetSpec::FIRST_OPERATOR;
    let submission = Submission { log: other_log, client, sequence: 0, stream: Default::default(), entries };
    let signed = submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client)));
    writer.append_batch(MissionTime::ZERO, &[signed], &[]).unwrap();
    writer.get_syncer().sync_log().unwrap();
    let config_path = center.cluster.get_config_path(get_process_id(1));
    let output =
        run_orbital(&[&"store", &"backup", &"--config", &config_path, &"--to", &backup, &"--keys-from", &other_path]);
    assert!(output.status.success(), "{output:?}");
    run_store(&center, 2, "restore", &backup).unwrap();
    assert_eq!(audit_source(&center, &[&get_data_path(&center, 2)]).unwrap()["finding"], Value::Null);
}

/// Backs up a log of one root-final entry with a losing branch of one entry. Returns the backup's location.
pub fn back_up_losing_branch(center: &mut TestCenter, is_signed: bool) -> String {
    let data_path = get_data_path(center, 1);
    let directory = Directory::open(get_log_directory(&data_path, LOG)).unwrap();
    let mut writer = EntryLog::open(&directory, LOG, LogOptions::default()).unwrap();
    let [mut loser, winner] = [0, 1].map(|tag| LogRecord {
        first_index: 0,
        time: MissionTime::ZERO,
        signed: center.sign_submission(LOG, CLIENTS[0], 0, 1, tag),
    });
    loser.signed.signature.0[0] ^= u8::from(!is_signed);
    let receipt = center.fleet.sign_receipt(writer.append_records(&[loser], &[], |_| true).unwrap().checkpoint, 1..=5);
    writer.detach_branch(0).unwrap();
    writer.append_records(&[winner], &[], |_| true).unwrap();
    writer.get_syncer().sync_log().unwrap();
    center.head = center.fleet.finalize_log(&center.head, &writer.get_reader(), LOG);
    write_stored_state(&data_path, LOG, center.head.clone(), Some(&receipt)).unwrap();
    let backup = center.cluster.get_directory().join("backup").to_str().unwrap().to_owned();
    run_store(center, 1, "backup", &backup).unwrap();
    backup
}

pub fn assert_branch_is_restored(center: &TestCenter, number: u8, backup: &str) {
    run_store(center, number, "restore", backup).unwrap();
    let directory = Directory::open(get_log_directory(&get_data_path(center, number), LOG)).unwrap();
    let log = EntryLog::open(&directory, LOG, LogOptions::default()).unwrap();
    assert_eq!((log.get_size(), log.get_orphaned_branches().len()), (1, 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_and_restore_a_backup_whose_losing_branch_lacks_a_signature() {
    let mut center = TestCenter::create();
    let backup = back_up_losing_branch(&mut center, false);
    fs::remove_file(format!("{backup}/epoch-0/records-00000000")).unwrap();
    run_store(&center, 1, "backup", &backup).unwrap();
    assert_branch_is_restored(&center, 2, &backup);
    let report = run_audit(&center, &[&get_data_path(&center, 2)]).unwrap();
    assert_eq!(report["logs"][0]["finding"]["cause"]["kind"], "branch-signature");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_a_losing_branch_after_the_loss_of_any_list() {
    let mut center = TestCenter::create();
    let backup = back_up_losing_branch(&mut center, true);
    remove_objects(&backup, "branches");
    assert_branch_is_restored(&center, 2, &backup);
    fs::write(format!("{backup}/epoch-0/branches"), "damage").unwrap();
    assert_branch_is_restored(&center, 3, &backup);

    // A validator without the branch's receipt repairs each list from the other.
    write_stored_state(&get_data_path(&center, 1), LOG, center.head.clone(), None).unwrap();
    for prefix in ["branches", "head", "branches"] {
        remove_objects(&backup, prefix);
        run_store(&center, 1, "backup", &backup).unwrap();
    }
    assert_branch_is_restored(&center, 4, &backup);

    remove_objects(&backup, "branches");
    remove_objects(&backup, "head");
    let error = run_store(&center, 5, "restore", &backup).unwrap_err();
    assert!(error.contains("has records and no head"), "{error}");
}

pub fn remove_objects(backup: &str, name_prefix: &str) {
    for entry in fs::read_dir(format!("{backup}/epoch-0")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_str().unwrap().starts_with(name_prefix) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_damage_beside_a_losing_branch_that_lacks_a_signature() {
    let mut center = TestCenter::create();
    back_up_losing_branch(&mut center, false);
    let data_path = get_data_path(&center, 1);
    // No stored branch has the certified entry.
    let receipt = center.fleet.sign_receipt(Checkpoint { log: LOG, size: 1, root: Hash::default() }, 1..=5);
    write_stored_state(&data_path, LOG, center.head.clone(), Some(&receipt)).unwrap();
    assert_eq!(audit_source(&center, &[&data_path]).unwrap()["finding"]["cause"]["kind"], "receipt");
}

/// Validators 2 to 4 hold the same branch as validator 1, with the signature of `is_signed`. Returns the findings of the
/// audit of validator 1, whose copy has an invalid signature, while two and three of them run.
async fn audit_beside_other_holders(is_signed: bool) -> Vec<Value> {
    let mut center = TestCenter::create();
    let first_head = center.head.clone();
    let backup = back_up_losing_branch(&mut center, is_signed);
    (2..=4).for_each(|number| assert_branch_is_restored(&center, number, &backup));
    fs::remove_dir_all(get_data_path(&center, 1)).unwrap();
    fs::remove_dir_all(&backup).unwrap();
    center.head = first_head;
    back_up_losing_branch(&mut center, false);
    let _gateway = super::gateway::TestGateway::start(&center);
    let profile_path = center.cluster.get_profile_path("auditor");
    let mut findings = Vec::new();
    for numbers in [&[2, 3, 5, 6, 7][..], &[4]] {
        for &number in numbers {
            center.start_process(number);
            center.get_status(number).await;
        }
        let report = audit_source(&center, &[&get_data_path(&center, 1), &"--profile", &profile_path]).unwrap();
        findings.push(report["finding"]["cause"]["kind"].clone());
    }
    findings
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pass_the_audit_of_a_losing_branch_with_an_invented_entry() {
    assert_eq!(audit_beside_other_holders(false).await, [json!("branch-signature"), Value::Null]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fail_the_audit_of_a_losing_branch_whose_signature_was_destroyed() {
    assert_eq!(audit_beside_other_holders(true).await, [json!("branch-signature"), json!("branch-signature")]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_into_the_root_of_a_new_file_system() {
    let stored = StoredCenter::create(2);
    stored.run_store(1, "backup").unwrap();
    let data_path = get_data_path(&stored.center, 2);
    fs::create_dir_all(data_path.join("lost+found")).unwrap();
    stored.run_store(2, "restore").unwrap();
    assert_eq!(stored.audit_epochs(&data_path), json!([true, [2, 2, 3]]));
}

impl StoredCenter {
    /// Copies the logs of validator 1 up to `epoch` to validator `number`.
    pub fn copy_epochs(&self, number: u8, epoch: u32) {
        let data_path = get_data_path(&self.center, number);
        fs::create_dir_all(&data_path).unwrap();
        let sources = (0..=epoch).map(|epoch| self.data_path.join(format!("epoch-{epoch}")));
        assert!(std::process::Command::new("cp").arg("-R").args(sources).arg(data_path).status().unwrap().success());
    }

    /// Appends `entry_count` ground-final entries, which differ with `number`. Returns their tree.
    pub fn append_tail(&self, number: u8, epoch: u32, entry_count: u32) -> Checkpoint {
        let signed = self.center.sign_submission(LogId { epoch, ..LOG }, CLIENTS[1], 0, entry_count, number);
        self.append_submission(number, signed)
    }

    pub fn append_submission(&self, number: u8, signed: SignedSubmission) -> Checkpoint {
        let log = signed.submission.log;
        let data_path = get_data_path(&self.center, number);
        let directory = Directory::open(get_log_directory(&data_path, log)).unwrap();
        let mut writer = EntryLog::open(&directory, log, LogOptions::default()).unwrap();
        let checkpoint = writer.append_batch(MissionTime::ZERO, &[signed], &[]).unwrap().checkpoint;
        writer.get_syncer().sync_log().unwrap();
        let receipt = self.center.fleet.sign_receipt(checkpoint, 1..=5);
        write_stored_state(&data_path, log, self.center.head.clone(), Some(&receipt)).unwrap();
        checkpoint
    }

    /// Gives validator `number` a head that anchors all of its `log`.
    pub fn anchor_log(&self, number: u8, log: LogId) {
        let data_path = get_data_path(&self.center, number);
        let directory = Directory::open(get_log_directory(&data_path, log)).unwrap();
        let winner = orbital_storage::LogReader::open_read_only(&directory).unwrap().unwrap();
        let head = self.center.fleet.finalize_log(&self.center.head, &winner, log);
        write_stored_state(&data_path, log, head, None).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_both_tails_of_a_closed_epoch_and_the_later_epochs() {
    for entry_count in [1, 2, 3] {
        let stored = StoredCenter::create(2);
        stored.copy_epochs(2, 0);
        let tails = [stored.append_tail(2, 0, 2), stored.append_tail(1, 0, entry_count)];
        stored.run_store(2, "backup").unwrap_err();
        (0..2).for_each(|_| stored.run_store(1, "backup").unwrap());
        stored.run_store(3, "restore").unwrap();
        let data_path = get_data_path(&stored.center, 3);
        assert_eq!(stored.audit_epochs(&data_path), json!([true, [4, 2, 3]]));
        let directory = Directory::open(get_log_directory(&data_path, LOG)).unwrap();
        let log = EntryLog::open(&directory, LOG, LogOptions::default()).unwrap();
        let mut trees = vec![log.get_reader().compute_checkpoint()];
        trees.extend(log.get_orphaned_branches().iter().map(|branch| branch.reader.compute_checkpoint()));
        assert_eq!(trees, tails, "entry_count {entry_count}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_a_backup_whose_location_has_another_tail_of_an_active_epoch() {
    for entry_count in [1, 2, 3] {
        let stored = StoredCenter::create(2);
        stored.copy_epochs(2, 2);
        stored.copy_epochs(3, 2);
        stored.append_tail(2, 2, 2);
        stored.append_tail(1, 2, entry_count);
        stored.run_store(2, "backup").unwrap();
        // Validator 3 only lags.
        stored.run_store(3, "backup").unwrap();
        let error = stored.run_store(1, "backup").unwrap_err();
        assert!(error.contains("branch"), "{error}");
        assert_eq!(stored.audit_epochs(&stored.backup), json!([true, [2, 2, 5]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn back_up_the_epochs_after_a_damaged_one() {
    let stored = StoredCenter::create(2);
    fs::write(stored.data_path.join("epoch-0/log/records-0-000000"), "edit").unwrap();
    stored.run_store(1, "backup").unwrap_err();
    assert_eq!(stored.audit_epochs(&stored.backup), json!([false, [0, 2, 3]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn fail_a_backup_whose_location_has_a_longer_anchor_of_another_branch() {
    let stored = StoredCenter::create(2);
    stored.copy_epochs(2, 2);
    stored.copy_epochs(3, 2);
    stored.append_tail(1, 2, 1);
    let log = stored.append_tail(2, 2, 3).log;
    stored.anchor_log(2, log);
    stored.run_store(2, "backup").unwrap();
    // Validator 3 only lags.
    stored.run_store(3, "backup").unwrap();
    let error = stored.run_store(1, "backup").unwrap_err();
    assert!(error.contains("another branch"), "{error}");
}
