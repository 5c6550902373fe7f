//! A center whose archive directories hang, fail or are unmounted.

use super::archives::{initialize_archive, run_store};
use super::{audit::*, center::*, gateway::TestGateway, load::create_digests, maintenance::*};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_net::ledger::{ArchiveStatus, ClientMessage, EntryLocation, Refusal, Request, Response};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{fs, process::Command};

const RELEASED_INDEX: u64 = 10_000;

/// A center with one released segment, which holds a governance entry and the only entry of `CLIENTS[1]`.
struct ArchivedCenter {
    center: TestCenter,
    gateway: TestGateway,
    /// The parent of each validator's archive.
    mount_path: PathBuf,
    size: u64,
}

impl ArchivedCenter {
    async fn start() -> Self {
        let mut center = TestCenter::create();
        let mount_path = center.cluster.get_directory().join("mount");
        fs::create_dir(&mount_path).unwrap();
        for number in NUMBERS {
            let options = LogOptions { segment_bytes: 1 << 20, ..LogOptions::default() };
            let mut log =
                EntryLog::open(&Directory::open(get_log_path(&center, number)).unwrap(), LOG, options).unwrap();
            log.append_records(&[], b"segment_bytes is stored", |_| true).unwrap();
            log.get_syncer().sync_log().unwrap();
            let archive = ArchiveConfig { location: mount_path.join(number.to_string()), retained_bytes: 0 };
            initialize_archive(&archive.location);
            let config_path = center.cluster.get_config_path(get_process_id(number));
            ValidatorConfig::update_file(&config_path, |config| config.archive = Some(archive)).unwrap();
            center.start_process(number);
        }
        let mut archived = Self { gateway: TestGateway::start(&center), center, mount_path, size: 0 };
        let governance = archived.center.fleet.sign_governance(9, Vec::new());
        archived.submit_entries(FleetSpec::FIRST_OPERATOR, vec![Entry::Governance(Box::new(governance))]).await;
        archived.submit_entries(CLIENTS[1], create_digests(0)).await;
        archived.fill_segment().await;
        for number in NUMBERS {
            wait_until("the first segment is released", async || !archived.has_segment(number, 0)).await;
        }
        archived
    }

    /// Submits through a new client, which must first find its sequence number.
    async fn submit_entries(&mut self, client: PrincipalId, entries: Vec<Entry>) {
        self.size += entries.len() as u64;
        let submitter = self.center.create_client(client, NUMBERS).open_submitter(CENTER);
        tokio::time::timeout(TIMEOUT, submitter.submit_entries(entries)).await.expect("a receipt").unwrap();
    }

    /// Logs more than one segment, and makes it root-final.
    async fn fill_segment(&mut self) {
        for _ in 0..9 {
            let entry = Entry::Telemetry { satellite: NodeId(1), digest: Hash::default() };
            self.submit_entries(CLIENTS[0], vec![entry; 4000]).await;
        }
        finalize_entries(&mut self.center, &mut self.gateway, self.size).await;
    }

    fn has_segment(&self, number: u8, segment_number: u32) -> bool {
        get_log_path(&self.center, number).join(format!("records-0-{segment_number:06}")).exists()
    }

    async fn restart_validators(&mut self) {
        for number in NUMBERS {
            let started_at = Instant::now();
            self.center.supervisor.stop_process(get_process_id(number), TIMEOUT);
            assert!(started_at.elapsed() < TIMEOUT, "validator {number} ignores SIGTERM");
        }
        NUMBERS.for_each(|number| self.center.start_process(number));
        self.center.wait_until_ready(NUMBERS).await;
    }

    /// `replace_location` puts something else at the path of each archive while the real one is away.
    async fn check_outage(&mut self, replace_location: impl Fn(&Path)) {
        let hidden_path = self.mount_path.with_extension("hidden");
        fs::rename(&self.mount_path, &hidden_path).unwrap();
        fs::create_dir(&self.mount_path).unwrap();
        NUMBERS.for_each(|number| replace_location(&self.mount_path.join(number.to_string())));
        self.restart_validators().await;

        let request = Request::GetEntry { log: LOG, index: RELEASED_INDEX, leaf_hash: None };
        let mut connections = Vec::new();
        for number in NUMBERS {
            let mut connection = self.center.connect_client(FleetSpec::AUDITOR, number).await;
            for id in 0..20 {
                connection.send_message(ClientMessage::Request { id, request: request.clone() }).await;
            }
            connections.push(connection);
        }
        self.submit_entries(CLIENTS[1], create_digests(1)).await;
        wait_for_status(&self.center, 1, 0, None, Ok(EntryStatus::RootFinal)).await;
        let result = connections[0].receive_response().await;
        assert!(matches!(result, Err(Refusal::StorageFailure(_))), "{result:?}");

        self.fill_segment().await;
        let path = get_log_path(&self.center, 1).join("records-0-000002");
        let file = fs::OpenOptions::new().read(true).write(true).open(&path).unwrap();
        let expected = fs::read(&path).unwrap()[200_000];
        file.write_all_at(&[!expected], 200_000).unwrap();
        wait_until("the byte is repaired", async || fs::read(&path).unwrap()[200_000] == expected).await;
        self.restart_validators().await;
        assert!(NUMBERS.into_iter().all(|number| self.has_segment(number, 1)));

        NUMBERS.for_each(|number| self.center.supervisor.pause_process(get_process_id(number)).unwrap());
        fs::rename(&self.mount_path, self.mount_path.with_extension("replacement")).unwrap();
        fs::rename(&hidden_path, &self.mount_path).unwrap();
        NUMBERS.for_each(|number| self.center.supervisor.resume_process(get_process_id(number)).unwrap());
    }

    async fn check_archive_catches_up(&self) {
        wait_until("the second segment is released", async || !self.has_segment(1, 1)).await;
        wait_for_status(&self.center, 1, RELEASED_INDEX, None, Ok(EntryStatus::RootFinal)).await;
        let report = audit_source(&self.center, &[&self.mount_path.join("1")]).unwrap();
        assert_eq!((&report["finding"], &report["root_final_count"]), (&serde_json::Value::Null, &self.size.into()));
    }

    async fn get_archive_status(&self, number: u8) -> Option<ArchiveStatus> {
        let mut connection = self.center.connect_client(FleetSpec::AUDITOR, number).await;
        match connection.send_request(Request::GetDiagnostics).await {
            Ok(Response::Diagnostics(diagnostics)) => diagnostics.archive,
            result => panic!("expected diagnostics, got {result:?}"),
        }
    }

    async fn check_start_writes_no_object(&mut self, number: u8) {
        let location = self.mount_path.join(number.to_string());
        if !self.center.supervisor.is_running(get_process_id(number)) {
            self.center.start_process(number);
        }
        let log_path = self.center.cluster.get_log_path(get_process_id(number));
        let has_failed = || fs::read_to_string(&log_path).unwrap().contains("cannot archive the log");
        let has_objects = || fs::read_dir(&location).is_ok_and(|mut entries| entries.next().is_some());
        wait_until("the validator has tried to archive", async || has_failed() || has_objects()).await;
        assert!(!has_objects(), "validator {number} archives below the mount point");
    }
}

/// Opening a named pipe without a writer blocks, as any access to a dead file server does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_submit_anchor_repair_and_stop_while_archive_hangs() {
    let create_pipes = |location: &Path| {
        fs::create_dir_all(location.join("epoch-0")).unwrap();
        let names = ["orbital-archive", "epoch-0/owner", "epoch-0/head", "epoch-0/records-00000000"];
        assert!(Command::new("mkfifo").args(names).current_dir(location).status().unwrap().success());
    };
    ArchivedCenter::start().await.check_outage(create_pipes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_submit_anchor_repair_and_stop_while_archive_fails() {
    let mut archived = ArchivedCenter::start().await;
    let healthy = ArchiveStatus { is_failing: false, lacks_marker: false };
    assert_eq!(archived.get_archive_status(1).await, Some(healthy));
    archived.check_outage(|location| fs::write(location, "not a directory").unwrap()).await;
    assert!(archived.get_archive_status(1).await.unwrap().is_failing);
    archived.check_archive_catches_up().await;
}

/// The location is the mount point itself at some validators, and a directory below it at the others.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_and_release_nothing_while_archive_is_unmounted() {
    let mut archived = ArchivedCenter::start().await;
    let leave_mount_point = |location: &Path| {
        if location.ends_with("1") {
            fs::create_dir(location).unwrap();
        }
    };
    archived.check_outage(leave_mount_point).await;
    let replacement_path = archived.mount_path.with_extension("replacement");
    assert_eq!(fs::read_dir(&replacement_path).unwrap().count(), 1);
    assert_eq!(fs::read_dir(replacement_path.join("1")).unwrap().count(), 0);
    archived.check_archive_catches_up().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mark_no_empty_mount_point_in_place_of_an_archive_without_a_marker() {
    let mut archived = ArchivedCenter::start().await;
    for number in NUMBERS {
        fs::remove_file(archived.mount_path.join(format!("{number}/orbital-archive"))).unwrap();
    }
    archived.check_outage(|location| fs::create_dir(location).unwrap()).await;
    assert_eq!(fs::read_dir(archived.mount_path.with_extension("replacement").join("1")).unwrap().count(), 0);
    archived.check_archive_catches_up().await;
}

/// The location is the mount point itself at validator 1, and a directory below it at validator 2.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mark_no_empty_mount_point_at_the_first_start_after_a_restore() {
    let mut archived = ArchivedCenter::start().await;
    let location = |number: u8| archived.mount_path.join(number.to_string());
    for number in [1, 2] {
        archived.center.kill_process(number);
        archived.center.cluster.wipe_data(get_process_id(number)).unwrap();
        run_store(&archived.center, number, "restore", location(number).to_str().unwrap()).unwrap();
        fs::rename(location(number), location(number).with_extension("hidden")).unwrap();
    }
    fs::create_dir(location(1)).unwrap();
    for number in [1, 2] {
        archived.check_start_writes_no_object(number).await;
    }
    archived.center.wait_until_ready([1, 2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mark_no_empty_mount_point_at_the_first_start_on_a_new_disk() {
    let mut archived = ArchivedCenter::start().await;
    let location = archived.mount_path.join("1");
    archived.center.kill_process(1);
    archived.center.cluster.wipe_data(get_process_id(1)).unwrap();
    fs::rename(&location, location.with_extension("hidden")).unwrap();
    fs::create_dir(&location).unwrap();
    let log_path = archived.center.cluster.get_log_path(get_process_id(1));
    for _start in 0..2 {
        archived.center.supervisor.stop_process(get_process_id(1), TIMEOUT);
        fs::write(&log_path, "").unwrap();
        archived.check_start_writes_no_object(1).await;
    }

    // The archive is of a release that wrote no marker.
    fs::remove_file(location.with_extension("hidden").join("orbital-archive")).unwrap();
    fs::rename(location.with_extension("hidden"), &location).unwrap();
    wait_until("the mounted archive is marked", async || location.join("orbital-archive").exists()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mark_no_empty_mount_point_before_the_first_anchor_of_a_key() {
    let mut center = TestCenter::create();
    let mount_path = center.cluster.get_directory().join("mount");
    let get_location = |number: u8| mount_path.join(number.to_string());
    // Validator 1 has a mount point, validator 2 a directory below one, and validator 3 a new directory.
    [1, 3].into_iter().for_each(|number| fs::create_dir_all(get_location(number)).unwrap());
    let table_path = mount_path.with_extension("fstab");
    fs::write(&table_path, format!("nas:/archive {} nfs defaults 0 0", get_location(1).display())).unwrap();
    for number in 1..=3 {
        let archive = ArchiveConfig { location: get_location(number), retained_bytes: 0 };
        let config_path = center.cluster.get_config_path(get_process_id(number));
        ValidatorConfig::update_file(&config_path, |config| config.archive = Some(archive)).unwrap();
    }
    let environment = [("LIBMOUNT_FSTAB", table_path.to_str().unwrap())];
    center.supervisor.start_process_with(get_process_id(1), &["validator"], &environment).unwrap();
    (3..=7).for_each(|number| center.start_process(number));
    let gateway = TestGateway::start(&center);
    let mut archived = ArchivedCenter { gateway, center, mount_path: mount_path.clone(), size: 0 };
    assert_eq!(archived.get_archive_status(4).await, None);
    wait_until("validator 3 archives", async || get_location(3).join("epoch-0/owner").exists()).await;

    // The archive of validator 3 is unmounted, and its disk is replaced.
    archived.center.kill_process(3);
    archived.center.cluster.wipe_data(get_process_id(3)).unwrap();
    fs::rename(get_location(3), get_location(3).with_extension("hidden")).unwrap();
    fs::create_dir(get_location(3)).unwrap();
    for number in 1..=3 {
        archived.check_start_writes_no_object(number).await;
        let expected = ArchiveStatus { is_failing: true, lacks_marker: true };
        assert_eq!(archived.get_archive_status(number).await, Some(expected));
        initialize_archive(&get_location(number));
        wait_until("the validator archives", async || get_location(number).join("epoch-0/owner").exists()).await;
        assert!(!archived.get_archive_status(number).await.unwrap().lacks_marker);
    }
}

/// An earlier release has left no pinned pages.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn anchor_without_archive_after_an_upgrade() {
    let mut archived = ArchivedCenter::start().await;
    for number in NUMBERS {
        archived.center.supervisor.stop_process(get_process_id(number), TIMEOUT);
        fs::remove_file(get_log_path(&archived.center, number).join("pinned-000000")).unwrap();
    }
    let hidden_path = archived.mount_path.with_extension("hidden");
    fs::rename(&archived.mount_path, &hidden_path).unwrap();
    NUMBERS.for_each(|number| archived.center.start_process(number));
    archived.submit_entries(CLIENTS[2], create_digests(1)).await;
    finalize_entries(&mut archived.center, &mut archived.gateway, archived.size).await;

    let mut connection = archived.center.connect_client(FleetSpec::AUDITOR, 1).await;
    let mut find_governance =
        async || connection.send_request(Request::FindGovernance { log: LOG, skip_count: 0 }).await;
    assert_eq!(find_governance().await, Err(Refusal::NotReady));
    let log_path = archived.center.cluster.get_log_path(get_process_id(1));
    let names_step = async || fs::read_to_string(&log_path).unwrap().contains("make the archive reachable");
    wait_until("the validator names the step to take", names_step).await;
    // A validator that cannot write its pinned pages must not read every control entry from the archive.
    let blocked_path = get_log_path(&archived.center, 1).join("pinned-000000.new");
    let _absent = fs::remove_file(&blocked_path);
    fs::create_dir(&blocked_path).unwrap();
    fs::rename(&hidden_path, &archived.mount_path).unwrap();
    wait_until("a peer has its pinned pages", async || {
        get_log_path(&archived.center, 2).join("pinned-000000").exists()
    })
    .await;
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert_eq!(find_governance().await, Err(Refusal::NotReady));
    fs::remove_dir(&blocked_path).unwrap();
    let expected = Ok(Response::Locations(vec![EntryLocation { log: LOG, index: 0 }]));
    wait_until("the released entry is indexed", async || find_governance().await == expected).await;
    archived.submit_entries(CLIENTS[1], create_digests(2)).await;
    finalize_entries(&mut archived.center, &mut archived.gateway, archived.size).await;
}
