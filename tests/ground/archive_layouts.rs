//! Measures the layouts of an archive, and the time until a new disk votes. Run them with `--run-ignored only --no-capture`.

use super::archive_groups::{ArchivedGroup, create_empty_log};
use super::archives::create_named_location;
use super::{center::*, maintenance::*};
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_protocol::*;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::log::{ArchiveProgress, Archiver, Sharder};
use orbital_storage::object_stores::open_object_store;
use orbital_storage::shards::ArchiveGroup;
use orbital_storage::shared_archive::SharedArchive;
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader, StorageError};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, ops::Range};

const PART_COUNT: u64 = 12;

#[derive(Default)]
struct Traffic {
    request_count: u64,
    read_bytes: u64,
    written_bytes: u64,
    sizes: BTreeMap<String, usize>,
}

struct CountedStore(Arc<dyn ObjectStore>, Arc<Mutex<Traffic>>);

impl ObjectStore for CountedStore {
    fn get_location(&self) -> &str {
        self.0.get_location()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let object = self.0.read_object(name, range)?;
        let mut traffic = self.1.lock().unwrap();
        traffic.request_count += 1;
        traffic.read_bytes += object.as_ref().map_or(0, Vec::len) as u64;
        Ok(object)
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let mut traffic = self.1.lock().unwrap();
        traffic.request_count += 1;
        traffic.written_bytes += bytes.len() as u64;
        traffic.sizes.insert(format!("{}/{name}", self.get_location()), bytes.len());
        self.0.write_object(name, bytes)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        let mut traffic = self.1.lock().unwrap();
        traffic.request_count += 1;
        traffic.sizes.remove(&format!("{}/{name}", self.get_location()));
        self.0.delete_object(name)
    }
}

fn read_cpu_time() -> Duration {
    let read_thread = |entry: std::fs::DirEntry| {
        std::fs::read_to_string(entry.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()
    };
    Duration::from_nanos(std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(read_thread).sum())
}

fn run_steps(mut run_step: impl FnMut() -> Result<ArchiveProgress, StorageError>) {
    while run_step().unwrap() == ArchiveProgress::Unfinished {}
}

/// Prints the cost of `run_work` per one of its `unit_count` units.
fn measure_work(name: &str, traffic: &Mutex<Traffic>, unit_count: u64, run_work: impl FnOnce()) {
    let sizes = std::mem::take(&mut *traffic.lock().unwrap()).sizes;
    traffic.lock().unwrap().sizes = sizes;
    let (started_at, cpu_time) = (Instant::now(), read_cpu_time());
    run_work();
    let Traffic { request_count, read_bytes, written_bytes, sizes } = &*traffic.lock().unwrap();
    let divide = |value: f64| value / unit_count as f64;
    let old_names = Vec::from_iter((0..PART_COUNT).map(|number| format!("-{number:08}")));
    let is_old = |name: &str| name.contains("shared/") || old_names.iter().any(|old| name.contains(old));
    let stored_bytes: usize = sizes.iter().filter(|(name, _)| is_old(name)).map(|(_, size)| size).sum();
    println!(
        "{name}: cpu_ms {:.2}, wall_ms {:.2}, requests {:.1}, read_kib {:.0}, written_kib {:.0}, copies {:.4}",
        divide(read_cpu_time().saturating_sub(cpu_time).as_secs_f64() * 1e3),
        divide(started_at.elapsed().as_secs_f64() * 1e3),
        divide(*request_count as f64),
        divide(*read_bytes as f64 / 1024.0),
        divide(*written_bytes as f64 / 1024.0),
        stored_bytes as f64 / (PART_COUNT << 22) as f64
    );
}

/// The layouts take turns, so that they meet the same load.
fn measure_proofs(directory: &Directory, traffic: &Mutex<Traffic>, archives: &[(&str, LogArchive)]) {
    let open_reader = |(_, archive): &(&str, LogArchive)| {
        let reader = LogReader::open_read_only(directory).unwrap().unwrap();
        reader.attach_archive(archive.clone());
        reader
    };
    let readers = Vec::from_iter(archives.iter().map(open_reader));
    let tree = readers[0].compute_checkpoint();
    let prove_entry = |reader: &LogReader, number: u64| {
        let random = u64::from_le_bytes(*Hash::compute(&number.to_le_bytes()).0.first_chunk().unwrap());
        let index = random % (tree.size * 9 / 10);
        let started_at = Instant::now();
        let leaf = reader.read_leaf(index).unwrap();
        let proof = orbital_merkle::prove_inclusion(reader, index, tree.size).unwrap();
        let duration = started_at.elapsed();
        orbital_merkle::verify_inclusion(leaf.compute_hash(), index, tree.size, &proof, tree.root).unwrap();
        duration
    };
    let mut durations = vec![Vec::new(); readers.len()];
    for number in 0..1000 {
        readers.iter().zip(&mut durations).for_each(|(reader, durations)| durations.push(prove_entry(reader, number)));
    }
    for (((name, _), reader), mut durations) in archives.iter().zip(&readers).zip(durations) {
        durations.sort();
        println!("proof, {name}: p50 {:?}, p99 {:?}", durations[500], durations[990]);
        measure_work(&format!("proof, {name}"), traffic, 300, || {
            (1000..1300).for_each(|number| _ = prove_entry(reader, number))
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark"]
async fn measure_archive_layouts() {
    let center = TestCenter::create();
    let directory = Directory::open(get_log_path(&center, 1)).unwrap();
    let mut log =
        EntryLog::open(&directory, LOG, LogOptions { segment_bytes: 4 << 20, ..LogOptions::default() }).unwrap();
    let reader = log.get_reader();
    let mut sequence = 0;
    while reader.get_record_stream_length() < (PART_COUNT << 22) + (2 << 20) {
        log.append_batch(MissionTime::ZERO, &[center.sign_submission(LOG, CLIENTS[0], sequence, 256, 0)], &[]).unwrap();
        sequence += 1;
    }
    log.get_syncer().sync_log().unwrap();
    let head = center.fleet.finalize_log(&center.head, &reader, LOG);
    let verifier = center.fleet.create_verifier();
    let [shard_traffic, shared_traffic] = [(); 2].map(|()| Arc::new(Mutex::default()));
    let open_store = |name: String, traffic: &Arc<Mutex<Traffic>>| {
        let objects = open_object_store(&create_named_location(&center, &name)).unwrap();
        Arc::new(CountedStore(objects, traffic.clone())) as Arc<dyn ObjectStore>
    };
    let members = Vec::from_iter(NUMBERS.map(|number| open_store(format!("member-{number}"), &shard_traffic)));
    let owners = Vec::from_iter(NUMBERS.map(|number| open_store(format!("owner-{number}"), &shared_traffic)));
    let full = LogArchive::new(open_store("full".into(), &Arc::default()), 0);
    let shared = open_store("shared".into(), &shared_traffic);
    let get_member = |index: usize| {
        LogArchive::new(members[index].clone(), 0).with_group(ArchiveGroup::new(members.clone(), Some(index)))
    };
    reader.attach_archive(full.clone());
    for objects in members.iter().chain(&owners) {
        let mut archiver = Archiver::open(reader.clone(), LogArchive::new(objects.clone(), 0), &verifier).unwrap();
        run_steps(|| archiver.upload_records(&head));
    }
    let mut archiver = Archiver::open(reader.clone(), full.clone(), &verifier).unwrap();
    run_steps(|| archiver.upload_records(&head));
    measure_work("release, which rehashes a part", &shard_traffic, PART_COUNT, || {
        run_steps(|| archiver.release_segment(&log.get_syncer(), 0))
    });

    let open_sharder = |index| {
        let reader = LogReader::open_read_only(&directory).unwrap().unwrap();
        reader.attach_archive(get_member(index));
        Sharder::open(reader, get_member(index)).unwrap().unwrap()
    };
    measure_work("convert, shards", &shard_traffic, 7 * PART_COUNT, || {
        for mut sharder in (0..7).chain(0..7).map(open_sharder) {
            run_steps(|| sharder.shard_part());
        }
    });
    let get_owner = |index: usize| SharedArchive { own: owners[index].clone(), shared: shared.clone() };
    measure_work("convert without the rehash, shared", &shared_traffic, 7 * PART_COUNT, || {
        for (index, number) in (0..7).flat_map(|index| (0..PART_COUNT).map(move |number| (index, number))) {
            let name = format!("epoch-0/records-{number:08}");
            get_owner(index).share_part(&name, &owners[index].read_object(&name, None).unwrap().unwrap()).unwrap();
        }
    });
    let mut sharder = open_sharder(0);
    measure_work("scrub, shards", &shard_traffic, PART_COUNT, || run_steps(|| sharder.scrub_shard()));
    let shared_archive = LogArchive::new(Arc::new(get_owner(6)), 0);
    measure_work("scrub, shared", &shared_traffic, PART_COUNT, || {
        drop(shared_archive.read_record_bytes(0..PART_COUNT << 22))
    });
    measure_proofs(
        &directory,
        &shared_traffic,
        &[("full", full), ("shared", shared_archive), ("shards", get_member(6))],
    );
    measure_proofs(&directory, &shard_traffic, &[("shards", get_member(6))]);
    (0..PART_COUNT).for_each(|number| members[0].delete_object(&format!("epoch-0/shard-{number:08}")).unwrap());
    measure_proofs(&directory, &shard_traffic, &[("shards without a data archive", get_member(6))]);
    measure_work("repair, shards", &shard_traffic, PART_COUNT, || {
        (0..PART_COUNT).for_each(|_| assert!(matches!(sharder.scrub_shard(), Err(StorageError::Corrupt { .. }))))
    });
}

/// Logs about `megabyte_count` MiB, and waits until all but the last two segments are released.
async fn release_digests(group: &mut ArchivedGroup, megabyte_count: u64) {
    let submitter = group.center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER);
    for _ in 0..8 * megabyte_count + 1 {
        let create_entry =
            |index: u64| Entry::Telemetry { satellite: NodeId(1), digest: Hash::compute(&index.to_le_bytes()) };
        submitter.submit_entries((group.size..group.size + 3750).map(create_entry).collect()).await.unwrap();
        group.size += 3750;
    }
    super::audit::finalize_entries(&mut group.center, &mut group.gateway, group.size).await;
    for number in NUMBERS {
        let count_segments = || {
            let files = std::fs::read_dir(get_log_path(&group.center, number)).unwrap().flatten();
            files.filter(|file| file.file_name().to_string_lossy().starts_with("records")).count()
        };
        wait_until("the segments are released", async || count_segments() <= 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark"]
async fn measure_time_until_a_new_disk_votes() {
    let mut group = ArchivedGroup::start(TestCenter::create());
    release_digests(&mut group, 8).await;
    group.form_group(2).await;
    release_digests(&mut group, 28).await;
    let id = get_process_id(7);
    let config_path = group.center.cluster.get_config_path(id);
    let config = group.center.read_config(7);
    for round_count in [0, 9] {
        for _ in 0..round_count {
            release_digests(&mut group, 36).await;
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
        // A validator with a new disk votes only after it has seen a commit.
        let load = super::load::Load::start(&group.center, super::load::create_digests);
        for has_archive in [false, true].repeat(4) {
            let center = &mut group.center;
            center.kill_process(7);
            center.cluster.wipe_data(id).unwrap();
            create_empty_log(&get_log_path(center, 7));
            ValidatorConfig::update_file(&config_path, |edited| {
                edited.archive = config.archive.clone().filter(|_| has_archive);
                edited.archive_group = if has_archive { config.archive_group.clone() } else { Vec::new() };
            })
            .unwrap();
            std::fs::write(center.cluster.get_log_path(id), "").unwrap();
            let started_at = Instant::now();
            center.start_process(7);
            let has_logged = |text| std::fs::read_to_string(center.cluster.get_log_path(id)).unwrap().contains(text);
            wait_until("the validator votes", async || has_logged("mode=Voting")).await;
            let duration = started_at.elapsed();
            assert_eq!(has_logged("started the log from a snapshot"), has_archive);
            wait_until("it has every entry", async || !has_archive || has_logged("fetched the entries before")).await;
            println!(
                "size {}, snapshot {has_archive}: votes {duration:?}, whole {:?}",
                group.size,
                started_at.elapsed()
            );
        }
        group.size += load.finish_submissions().await.values().map(Vec::len).sum::<usize>() as u64;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark"]
async fn measure_audits() {
    let center = TestCenter::create();
    let data_path = super::audit::get_data_path(&center, 1);
    let mut log =
        EntryLog::open(&Directory::open(get_log_path(&center, 1)).unwrap(), LOG, LogOptions::default()).unwrap();
    let progress_path = center.cluster.get_directory().join("progress");
    let audit_log = |name: &str, binary: &str, has_progress: bool| {
        let mut command = std::process::Command::new("bash");
        command.args([
            "-c",
            "TIMEFORMAT='wall %R s, user %U s, system %S s'; time \"$@\"",
            "-",
            binary,
            "audit",
            "--offline",
        ]);
        command.arg(&data_path).arg("--genesis").arg(center.cluster.get_genesis_path());
        if has_progress {
            command.arg("--progress").arg(&progress_path);
        }
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        println!("{name}: {}", String::from_utf8_lossy(&output.stderr).trim());
    };
    let mut head = center.head.clone();
    for sequences in [0..30_000, 30_000..30_300] {
        for sequence in sequences.clone() {
            log.append_batch(MissionTime::ZERO, &[center.sign_submission(LOG, CLIENTS[0], sequence, 256, 0)], &[])
                .unwrap();
        }
        log.get_syncer().sync_log().unwrap();
        head = center.fleet.finalize_log(&head, &log.get_reader(), LOG);
        orbital_validator::write_stored_head(&data_path, LOG, head.clone()).unwrap();
        audit_log(&format!("with progress, {sequences:?}"), env!("CARGO_BIN_EXE_orbital"), true);
    }
    for _ in 0..3 {
        audit_log("before", &std::env::var("ORBITAL_EARLIER_BINARY").unwrap(), false);
        audit_log("after", env!("CARGO_BIN_EXE_orbital"), false);
    }
}
