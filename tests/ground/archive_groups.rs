//! A center whose archives hold erasure-coded shards. They are directories, or prefixes of `ORBITAL_TEST_S3_BUCKET` if it is set.

use super::archives::{create_named_location, run_store};
use super::{audit::*, center::*, gateway::TestGateway, maintenance::*};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_protocol::*;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::object_stores::open_object_store;
use orbital_storage::{Directory, EntryLog, LogOptions};
use std::{path::Path, process::Command, sync::Arc};

const SHARD_NAMES: [&str; 2] = ["epoch-0/shard-00000000", "epoch-0/shard-00000001"];

pub struct ArchivedGroup {
    pub center: TestCenter,
    pub gateway: TestGateway,
    pub locations: Vec<String>,
    pub size: u64,
}

impl ArchivedGroup {
    /// Starts validators with segments of 1 MiB, whose archives form no group yet.
    pub fn start(mut center: TestCenter) -> Self {
        let locations =
            Vec::from_iter(NUMBERS.map(|number| create_named_location(&center, &format!("archive-{number}"))));
        for (number, location) in NUMBERS.zip(&locations) {
            let archive = ArchiveConfig { location: location.into(), retained_bytes: 0 };
            let config_path = center.cluster.get_config_path(get_process_id(number));
            let update_config = |config: &mut ValidatorConfig| {
                config.archive = Some(archive);
                config.segment_bytes = Some(1 << 20);
            };
            ValidatorConfig::update_file(&config_path, update_config).unwrap();
            center.start_process(number);
        }
        Self { gateway: TestGateway::start(&center), center, locations, size: 0 }
    }

    /// Logs a little more than `megabyte_count` MiB of distinct entries, and waits until they are root-final and released.
    pub async fn release_entries(&mut self, megabyte_count: u64) {
        let submitter = self.center.create_client(FleetSpec::FIRST_OPERATOR, NUMBERS).open_submitter(CENTER);
        for _ in 0..8 * megabyte_count + 1 {
            let create_entry = |index: u64| match index - self.size {
                ..2 => Entry::OperatorAction { bytes: index.to_le_bytes().repeat(7500) },
                _ => Entry::Telemetry { satellite: NodeId(1), digest: Hash::compute(&index.to_le_bytes()) },
            };
            submitter.submit_entries((self.size..self.size + 320).map(create_entry).collect()).await.unwrap();
            self.size += 320;
        }
        finalize_entries(&mut self.center, &mut self.gateway, self.size).await;
        for number in NUMBERS {
            let path = get_log_path(&self.center, number).join(format!("records-0-{:06}", megabyte_count - 1));
            wait_until("the segments are released", async || !path.exists() && has_released(&self.center, number))
                .await;
        }
    }

    /// Restarts the validators with `archive_group`, and waits until shards have replaced the first `part_count` parts.
    pub async fn form_group(&mut self, part_count: u64) {
        for number in NUMBERS {
            self.center.supervisor.stop_process(get_process_id(number), TIMEOUT);
            let group = self.locations.iter().map(Into::into).collect();
            let config_path = self.center.cluster.get_config_path(get_process_id(number));
            ValidatorConfig::update_file(&config_path, |config| config.archive_group = group).unwrap();
            self.center.start_process(number);
        }
        let name = format!("epoch-0/records-{:08}", part_count - 1);
        // The object ends with the counts of the compacted and the scrubbed parts, and a checksum.
        let has_progress = |object: Vec<u8>| object[object.len() - 20..].starts_with(&part_count.to_le_bytes());
        for number in NUMBERS {
            let is_compacted = async || self.read_object(number, "epoch-0/group").is_some_and(has_progress);
            wait_until("the full copies are deleted", is_compacted).await;
            assert_eq!(self.read_object(number, &name), None);
        }
    }

    fn open_archive(&self, number: u8) -> Arc<dyn ObjectStore> {
        open_object_store(&self.locations[usize::from(number) - 1]).unwrap()
    }

    fn read_object(&self, number: u8, name: &str) -> Option<Vec<u8>> {
        self.open_archive(number).read_object(name, None).unwrap()
    }
}

/// Creates a log with segments of 1 MiB.
pub fn create_empty_log(path: &Path) {
    let options = LogOptions { segment_bytes: 1 << 20, ..LogOptions::default() };
    let mut log = EntryLog::open(&Directory::open(path).unwrap(), LOG, options).unwrap();
    log.append_records(&[], b"segment_bytes is stored", |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
}

fn has_released(center: &TestCenter, number: u8) -> bool {
    get_log_path(center, number).join("pinned-000000").exists()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn convert_full_archives_to_shards_and_survive_the_loss_of_four() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    group.release_entries(8).await;
    group.form_group(2).await;
    let read_shards = |group: &ArchivedGroup, number| SHARD_NAMES.map(|name| group.read_object(number, name));
    let expected = Vec::from_iter(NUMBERS.map(|number| read_shards(&group, number)));

    // The validators 1 to 3 hold the data shards.
    (1..=4).for_each(|number| group.center.kill_process(number));
    for name in SHARD_NAMES {
        [1, 2].into_iter().for_each(|number| group.open_archive(number).delete_object(name).unwrap());
        for number in [3, 4] {
            let mut shard = group.read_object(number, name).unwrap();
            shard[10_000..].iter_mut().for_each(|byte| *byte ^= 1);
            group.open_archive(number).write_object(name, shard).unwrap();
        }
    }
    for number in [1, 3] {
        let report = run_audit(&group.center, &[&group.locations[number - 1]]).unwrap();
        assert_eq!(report["omissions"].as_array().unwrap().len(), 2, "the audit passes a lost shard: {report}");
    }
    let location = &group.locations[5];
    assert_eq!(run_audit(&group.center, &[location]).unwrap()["is_intact"], true);
    let report = audit_source(&group.center, &[location]).unwrap();
    assert_eq!((&report["finding"], &report["root_final_count"]), (&serde_json::Value::Null, &group.size.into()));
    let report = audit_source(&group.center, &[&get_data_path(&group.center, 6), &"--archive", location]).unwrap();
    assert_eq!(report["root_final_count"], group.size);
    group.center.cluster.wipe_data(get_process_id(1)).unwrap();
    run_store(&group.center, 1, "restore", &group.locations[0]).unwrap();

    (1..=4).for_each(|number| group.center.start_process(number));
    for (number, expected) in NUMBERS.zip(&expected) {
        wait_for_status(&group.center, number, 2500 * u64::from(number), None, Ok(EntryStatus::RootFinal)).await;
        wait_until("the shards are rebuilt", async || read_shards(&group, number) == *expected).await;
    }
    assert!(group.center.get_status(4).await.scrub_error_count > 0);
}

/// Opening a named pipe without a writer blocks, as any access to a dead file server does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_from_a_moved_group_of_which_one_archive_hangs() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    group.release_entries(4).await;
    group.form_group(1).await;
    NUMBERS.for_each(|number| group.center.kill_process(number));
    let moved_paths =
        Vec::from_iter(NUMBERS.map(|number| group.center.cluster.get_directory().join(format!("disk-{number}"))));
    for (number, path) in NUMBERS.zip(&moved_paths) {
        std::fs::create_dir_all(path.join("epoch-0")).unwrap();
        std::fs::write(path.join("orbital-archive"), "").unwrap();
        for name in ["owner", "head", "tail", "group", "shard-00000000", "records-00000001"] {
            let name = format!("epoch-0/{name}");
            match number {
                1 => assert!(Command::new("mkfifo").arg(path.join(name)).status().unwrap().success()),
                _ => std::fs::write(path.join(&name), group.read_object(number, &name).unwrap()).unwrap(),
            }
        }
        group.open_archive(number).delete_object(SHARD_NAMES[0]).unwrap();
    }
    let update_config = |config: &mut ValidatorConfig| {
        config.archive = None;
        config.archive_group.clone_from(&moved_paths);
    };
    ValidatorConfig::update_file(&group.center.cluster.get_config_path(get_process_id(4)), update_config).unwrap();
    group.center.cluster.wipe_data(get_process_id(4)).unwrap();
    run_store(&group.center, 4, "restore", moved_paths[3].to_str().unwrap()).unwrap();
    let report = audit_source(&group.center, &[&get_data_path(&group.center, 4)]).unwrap();
    assert_eq!(report["root_final_count"], group.size);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_no_destroyed_epoch_from_an_archive_that_lags_behind_its_group() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    for (sequence, numbers) in [(0, 1..=7), (1, 2..=7)] {
        let signed = group.center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        assert_eq!(group.center.connect_client(CLIENTS[0], 2).await.submit_signed(&signed).await, Ok(sequence));
        group.gateway.finalize_anchors(&mut group.center, LOG, |state| state.get_size() > sequence).await;
        for number in numbers {
            let read_anchor = || LogArchive::new(group.open_archive(number), 0).read_head().unwrap()?.get_anchor();
            wait_until("the anchor is archived", async || read_anchor().is_some_and(|tree| tree.size > sequence)).await;
        }
        group.center.kill_process(1);
    }
    for destroyed_epochs in [vec![], vec![0]] {
        let is_destroyed = !destroyed_epochs.is_empty();
        let update_config = |config: &mut ValidatorConfig| {
            config.archive_group = group.locations.iter().map(Into::into).collect();
            config.destroyed_epochs = destroyed_epochs;
        };
        ValidatorConfig::update_file(&group.center.cluster.get_config_path(get_process_id(1)), update_config).unwrap();
        group.center.cluster.wipe_data(get_process_id(1)).unwrap();
        let result = run_store(&group.center, 1, "restore", &group.locations[0]);
        assert_eq!(result.is_err_and(|error| error.contains("has 2 final entries")), is_destroyed);
    }
    run_store(&group.center, 1, "restore", &group.locations[1]).unwrap();

    // A new validator has other archives, and finds the old ones through the source. Its owner writes the object `group`.
    group.center.cluster.wipe_data(get_process_id(1)).unwrap();
    (2..=7).for_each(|number| group.center.kill_process(number));
    group.center.start_process(1);
    wait_until("the group is stored", async || group.read_object(1, "epoch-0/group").is_some()).await;
    group.center.kill_process(1);
    group.center.cluster.wipe_data(get_process_id(1)).unwrap();
    let config_path = group.center.cluster.get_config_path(get_process_id(1));
    ValidatorConfig::update_file(&config_path, |config| config.archive_group.clear()).unwrap();
    let error = run_store(&group.center, 1, "restore", &group.locations[0]).unwrap_err();
    assert!(error.contains("has 2 final entries"), "{error}");
}
