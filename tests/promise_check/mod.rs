//! Records a small cluster of real processes while nodes are killed and wiped, and checks the record. Then it corrupts
//! the observations in one way at a time, to prove that each rule can fail.

mod corruptions;
mod lost_disk;
mod services;

use clap::{Parser, ValueEnum};
use orbital_cluster::{Cluster, ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster, wait_until};
use orbital_contact_plan::ContactPlan;
use orbital_promise_check::checker::{Observations, Rule, check_run};
use orbital_promise_check::record::{Answer, Event, Location, Record, TimedEvent, WriteResult};
use orbital_promise_check::recorder::{RecorderOptions, run_recorder};
use orbital_promise_check::store::compute_fingerprints;
use orbital_protocol::{LogId, NodeId, Role, ValidatorId};
use std::path::Path;
use std::time::Duration;

const CENTER: NodeId = NodeId(1001);
const MIRRORING_CENTER: NodeId = NodeId(1002);
const SATELLITE_COUNT: u16 = 4;
const SPEED: f64 = 300.0;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct RecorderArguments {
    #[command(flatten)]
    options: RecorderOptions,
}

fn get_validator(number: u8) -> ProcessId {
    ProcessId::Validator { center: CENTER, number: ValidatorId(number) }
}

/// Every satellite has a pass of 250 s every 300 s.
fn create_small_cluster(directory: &Path) -> Cluster {
    let passes = (0..1_000).flat_map(|round| (1..=SATELLITE_COUNT).map(move |satellite| (round * 300, satellite)));
    let format_pass = |(start_s, satellite)| {
        let prefix = format!("a contact +{start_s} +{}", start_s + 250);
        format!("{prefix} {CENTER} {satellite} 2000\n{prefix} {satellite} {CENTER} 2000\n")
    };
    let plan = ContactPlan::parse(&passes.map(format_pass).collect::<String>()).unwrap();
    let mut options = ClusterOptions { speed: SPEED, ..ClusterOptions::new(SATELLITE_COUNT, 2, plan, true) };
    options.spec.finality = orbital_protocol::FinalityMode::Endorsed;
    for number in 1..=2 {
        options.spec.add_principal(format!("submitter-{number}"), vec![Role::Submitter]);
    }
    create_cluster(directory, &options).unwrap()
}

/// Each fault lasts until the record has grown, so that a slow machine takes longer and sees the same faults.
fn inject_faults(cluster: &Cluster, supervisor: &mut Supervisor, record_path: &Path) {
    let count_events = |name: &str| std::fs::read_to_string(record_path).unwrap_or_default().matches(name).count();
    let wait_for_progress = || {
        for (name, added_count) in [
            (r#"{"acknowledged""#, 50),
            (r#"{"retried""#, 3),
            (r#"{"proof""#, 10),
            ("packet-forwarded", 3),
            (r#""is_complete":true"#, 3),
        ] {
            let expected_count = count_events(name) + added_count;
            assert!(wait_until(TIMEOUT, || count_events(name) >= expected_count), "no new {name} event");
        }
    };
    wait_for_progress();
    let victims = [get_validator(1), get_validator(2), ProcessId::Gateway(CENTER), ProcessId::Satellite(NodeId(1))];
    victims.into_iter().for_each(|id| supervisor.kill_process(id));
    cluster.wipe_data(get_validator(2)).unwrap();
    wait_for_progress();
    victims.into_iter().for_each(|id| supervisor.start_process(id).unwrap());
    wait_for_progress();
}

/// Stands for the Python recorder, which needs the Python package: it claims one of the mission gate's digests.
fn create_write_record(run: &Observations) -> Record {
    let log = LogId { center: CENTER, epoch: 0 };
    let (index, digest) = run.logs[&log].packet_digests[0];
    let write = Event::HttpWrite { digest, result: WriteResult::Logged(Location { log, index }) };
    let events = [write, Event::DurablyStored(digest), Event::Finish];
    Record { name: "writes".into(), events: events.map(|event| TimedEvent { time_us: 0, event }).into() }
}

fn record_run(directory: &Path) -> Observations {
    let cluster = create_small_cluster(directory);
    let mut supervisor = Supervisor::new(&cluster, Path::new(env!("CARGO_BIN_EXE_orbital")));
    supervisor.start_processes(|_| true).unwrap();
    let record_path = directory.join("record.jsonl");
    let paths = ["record", "--cluster", directory.to_str().unwrap(), "--output", record_path.to_str().unwrap()];
    let load = "--center 1001 --rate 500 --max-batch-size 8 --submitter-count 2 --command-interval-ms 200".split(' ');
    let mut options = RecorderArguments::parse_from(paths.into_iter().chain(load)).options;
    options.timed_delay_s = 3_600;
    let service_processes = services::start_services(&mut options);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    let recorder =
        std::thread::spawn(move || runtime.block_on(run_recorder(options, async { drop(stop_receiver.await) })));
    inject_faults(&cluster, &mut supervisor, &record_path);
    drop(stop_sender);
    recorder.join().unwrap().unwrap();
    drop(service_processes);
    supervisor.check_processes().unwrap();
    // After a kill, a validator's newest entries are in its write-ahead log only, which the checker does not read.
    cluster.get_process_ids().into_iter().for_each(|id| supervisor.stop_process(id, TIMEOUT));

    let get_store = |center| cluster.get_data_directory(ProcessId::Validator { center, number: ValidatorId(3) });
    let mut run =
        Observations::read_files(directory, &[record_path], &[CENTER, MIRRORING_CENTER].map(get_store)).unwrap();
    for id in cluster.get_process_ids() {
        let ProcessId::Validator { number, .. } = id else { continue };
        run.fingerprints.extend(compute_fingerprints(&cluster.get_data_directory(id), None, number).unwrap());
        run.audits.push((id.to_string(), services::run_audit(&cluster, id)));
    }
    run.python_records.push(create_write_record(&run));
    // Speed is not tested here.
    run.faults.max_stall_ms = TIMEOUT.as_millis() as u64;
    run
}

/// No final head has the checkpoint, so only the witnessed header shows that the entry of the proof is root-final.
fn assert_witnessed_checkpoint_is_final_below_withheld_tree(run: &Observations) {
    let mut run = run.clone();
    // Other reads can have later checkpoints, which the invented tree does not extend.
    let mut has_read = false;
    run.records[0].events.retain(|timed| match &timed.event {
        Event::Read(read) => {
            matches!(&read.answer, Answer::Proof(proof) if proof.verdict.get_status() == orbital_protocol::EntryStatus::RootFinal)
                && !read.is_http
                && !std::mem::replace(&mut has_read, true)
        }
        event => matches!(event, Event::Head(_)),
    });
    corruptions::withhold_tree_near_witnessed_checkpoint(&mut run, 0);
    let report = check_run(&run).unwrap();
    assert_eq!(report.counts["reads under a witnessed header"], 1);
    let violated_rules = report.list_violated_rules();
    for rule in [Rule::WitnessedIsKept, Rule::StatusMatchesRoot] {
        assert!(!violated_rules.contains(&rule), "{report:#?}");
    }
}

#[test]
fn keep_promises_and_detect_each_corruption() {
    let directory = TemporaryDirectory::create_directory().unwrap();
    let run = record_run(directory.get_path());
    let report = check_run(&run).unwrap();
    assert_eq!(report.list_violated_rules(), [], "{report:#?}");
    for name in [
        "executions, hazardous",
        "executions, routine",
        "commands, unapproved",
        "reads, root-final",
        "searches, complete",
    ] {
        assert!(report.counts.contains_key(name), "the run has no {name}: {report:#?}");
    }

    for (index, (rule, corrupt_run)) in corruptions::CORRUPTIONS.iter().enumerate() {
        let mut corrupt = run.clone();
        corrupt_run(&mut corrupt);
        let violated_rules = check_run(&corrupt).unwrap().list_violated_rules();
        assert!(violated_rules.contains(rule), "corruption {index} violates {violated_rules:?}, expected {rule:?}");
    }
    assert_witnessed_checkpoint_is_final_below_withheld_tree(&run);
    lost_disk::assert_only_true_account_is_accepted(&run, directory.get_path());
    for rule in Rule::value_variants() {
        assert!(corruptions::CORRUPTIONS.iter().any(|(covered, _)| covered == rule), "no corruption for {rule:?}");
    }
}
