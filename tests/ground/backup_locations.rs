//! A backup goes to no local directory in place of an unmounted file system or a mistyped remote location.

use super::{archives::*, backups::StoredCenter, center::get_process_id};
use orbital_config::{ConfigFile, ValidatorConfig};
use std::{fs, path::Path, process::Command};

/// Runs a backup of validator 1 in the directory `current`, and returns its success and its standard error.
/// The file `fstab` beside that directory stands for `/etc/fstab`.
fn back_up_to(stored: &StoredCenter, location: &str) -> (bool, String) {
    let directory = stored.center.cluster.get_directory().join("current");
    fs::create_dir_all(&directory).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command.env("LIBMOUNT_FSTAB", directory.with_file_name("fstab"));
    command.args(["store", "backup", "--to", location, "--config"]);
    let output = command.arg(stored.center.cluster.get_config_path(get_process_id(1))).current_dir(directory).output();
    let output = output.unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

fn is_empty(path: &Path) -> bool {
    fs::read_dir(path).unwrap().next().is_none()
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_backup_to_an_unmounted_location() {
    for (location, other_spelling) in [("nas", "./nas/"), ("nas/one", "../current/nas/one"), ("nas/a/b", "nas/a//b")] {
        let stored = StoredCenter::create(2);
        let directory = stored.center.cluster.get_directory().join("current");
        fs::create_dir_all(directory.join(location)).unwrap();
        let (has_succeeded, messages) = back_up_to(&stored, location);
        assert!(has_succeeded && messages.contains("held no backup"), "{messages}");
        assert_eq!(back_up_to(&stored, location), (true, String::new()));

        fs::rename(directory.join("nas"), directory.join("unmounted")).unwrap();
        fs::create_dir(directory.join("nas")).unwrap();
        let (has_succeeded, messages) = back_up_to(&stored, other_spelling);
        assert!(!has_succeeded && messages.contains("mount its file system"), "{location}: {messages}");
        assert!(is_empty(&directory.join("nas")));

        fs::create_dir_all(directory.join(location).parent().unwrap()).unwrap();
        initialize_archive(&directory.join(location));
        assert_eq!(back_up_to(&stored, location), (true, String::new()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_the_first_backup_to_an_unmounted_file_system() {
    let stored = StoredCenter::create(2);
    let mount_point = stored.center.cluster.get_directory().join("current/nas");
    fs::create_dir_all(&mount_point).unwrap();
    let table = format!("nas:/backups {} nfs noauto 0 0", mount_point.display());
    fs::write(stored.center.cluster.get_directory().join("fstab"), table).unwrap();
    for location in ["nas", "nas/one"] {
        let (has_succeeded, messages) = back_up_to(&stored, location);
        assert!(!has_succeeded && messages.contains("which is not mounted"), "{location}: {messages}");
        assert!(is_empty(&mount_point));
    }
    assert!(back_up_to(&stored, "local").0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_the_first_backup_to_the_file_system_of_the_data() {
    let stored = StoredCenter::create(2);
    assert!(back_up_to(&stored, "earlier").0);
    // The validator is not started again, so nothing uses this address.
    let config_path = stored.center.cluster.get_config_path(get_process_id(1));
    ValidatorConfig::update_file(&config_path, |config| config.listen.set_ip([0; 4].into())).unwrap();
    let mount_point = stored.center.cluster.get_directory().join("current/nas");
    fs::create_dir(&mount_point).unwrap();
    for location in ["nas", "nas/monday"] {
        let (has_succeeded, messages) = back_up_to(&stored, location);
        assert!(!has_succeeded && messages.contains("on the same file system as"), "{location}: {messages}");
        assert!(is_empty(&mount_point));
    }
    assert_eq!(back_up_to(&stored, "earlier"), (true, String::new()));
    initialize_archive(&mount_point);
    assert!(back_up_to(&stored, "nas/monday").0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_backup_to_the_unmounted_source_of_a_restore() {
    let stored = StoredCenter::create(2);
    stored.run_store(1, "backup").unwrap();
    stored.run_store(2, "restore").unwrap();
    fs::remove_dir_all(&stored.backup).unwrap();
    assert!(stored.run_store(2, "backup").unwrap_err().contains("mount its file system"));
}

#[tokio::test(flavor = "multi_thread")]
async fn create_no_directory_for_a_mistyped_location() {
    let stored = StoredCenter::create(2);
    let locations = [
        "s3:/bucket/one",
        "s3:bucket",
        "s3//bucket",
        "nas:backups",
        "me@nas",
        r"\\nas\share",
        "~",
        "$BACKUP",
        "a/b",
        "",
    ];
    for location in locations {
        let (has_succeeded, messages) = back_up_to(&stored, location);
        assert!(!has_succeeded, "{location}: {messages}");
        assert!(is_empty(&stored.center.cluster.get_directory().join("current")), "{location}");
    }
    assert!(back_up_to(&stored, "./daily-12:00").0);
}

#[tokio::test(flavor = "multi_thread")]
async fn extend_a_backup_without_a_marker() {
    let stored = StoredCenter::create(2);
    stored.run_store(1, "backup").unwrap();
    fs::remove_file(format!("{}/orbital-archive", stored.backup)).unwrap();
    assert_eq!(back_up_to(&stored, &stored.backup), (true, String::new()));
}
