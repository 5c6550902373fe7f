//! `orbital audit` on the data of real validators, and `orbital checkpoint` against Go's `sumdb` packages.

use super::{center::*, gateway::TestGateway, maintenance::*};
use orbital_merkle::prove_consistency;
use orbital_net::ledger::{Refusal, Request, Response};
use orbital_protocol::*;
use orbital_storage::{Directory, LogReader, LogRecord};
use serde_json::{Value, json};
use std::ffi::OsStr;
use std::process::{Command, Output};
use std::{fs, os::unix::fs::FileExt, path::PathBuf};

pub fn run_orbital(arguments: &[&dyn AsRef<OsStr>]) -> Output {
    tokio::task::block_in_place(|| Command::new(env!("CARGO_BIN_EXE_orbital")).args(arguments).output().unwrap())
}

pub fn get_data_path(center: &TestCenter, number: u8) -> PathBuf {
    center.cluster.get_data_directory(get_process_id(number))
}

/// Returns the JSON report of the first log, or the error message if there is no report.
pub fn audit_source(center: &TestCenter, arguments: &[&dyn AsRef<OsStr>]) -> Result<Value, String> {
    Ok(run_audit(center, arguments)?["logs"][0].clone())
}

pub fn run_audit(center: &TestCenter, arguments: &[&dyn AsRef<OsStr>]) -> Result<Value, String> {
    let genesis_path = center.cluster.get_genesis_path();
    let mut arguments = [&[&"audit" as &dyn AsRef<OsStr>, &"--json", &"--genesis", &genesis_path], arguments].concat();
    if !arguments.iter().any(|argument| argument.as_ref() == "--profile") {
        arguments.push(&"--offline");
    }
    let output = run_orbital(&arguments);
    let report: Value =
        serde_json::from_slice(&output.stdout).map_err(|_| String::from_utf8_lossy(&output.stderr).into_owned())?;
    assert_eq!(report["is_intact"], output.status.success());
    Ok(report)
}

/// Makes the first `size` entries root-final, and waits until every validator has stored that head.
pub async fn finalize_entries(center: &mut TestCenter, gateway: &mut TestGateway, size: u64) {
    gateway.finalize_anchors(center, LOG, |state| state.get_size() == size).await;
    for number in NUMBERS {
        let read_head = || orbital_validator::read_stored_head(&get_data_path(center, number), LOG).unwrap();
        wait_until("the head is stored", async || read_head().as_ref() == Some(&center.head)).await;
    }
}

fn create_finding(indexes: std::ops::Range<u64>, kind: &str) -> Value {
    json!([indexes.start, indexes.end, kind])
}

fn summarize_finding(report: Result<Value, String>) -> Value {
    let finding = &report.unwrap()["finding"];
    json!([finding["indexes"]["start"], finding["indexes"]["end"], finding["cause"]["kind"]])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_first_altered_entry() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let records = commit_records(&center, 10, 100).await;
    finalize_entries(&mut center, &mut gateway, 1000).await;
    let source = get_data_path(&center, 2);
    let reference = get_data_path(&center, 1);
    let report = audit_source(&center, &[&source]).unwrap();
    assert_eq!((&report["finding"], &report["root_final_count"]), (&Value::Null, &json!(1000)));

    // An insider rewrites the store with valid checksums and a matching tree, and keeps the root head.
    let mut altered_entry = records.clone();
    altered_entry[4].signed.submission.entries[37] = Entry::Telemetry { satellite: NodeId(1), digest: Hash([0; 32]) };
    let mut signed_again = records.clone();
    signed_again[6].signed = center.sign_submission(LOG, CLIENTS[0], 6, 100, 1);
    let mut altered_time = records.clone();
    altered_time[9].time = altered_time[9].time.add_ms(1);
    let cases: [(&[LogRecord], _, _, u64); 4] = [
        (&altered_entry, 400..500, "signature", 437),
        (&signed_again, 512..768, "anchor", 600),
        (&altered_time, 896..960, "anchor", 900),
        (&records[..8], 800..801, "missing", 800),
    ];
    for (records, indexes, kind, index) in cases {
        replace_log(&mut center, 2, records);
        orbital_validator::write_stored_head(&source, LOG, center.head.clone()).unwrap();
        assert_eq!(summarize_finding(audit_source(&center, &[&source])), create_finding(indexes, kind));
        let narrowed = audit_source(&center, &[&source, &"--reference", &reference]);
        assert_eq!(summarize_finding(narrowed), create_finding(index..index + 1, kind));
    }

    // A rollback of the head as well is exposed by the current head only.
    replace_log(&mut center, 2, &signed_again);
    assert_eq!(audit_source(&center, &[&source]).unwrap()["root_final_count"], 0);
    let current = audit_source(&center, &[&source, &"--profile", &center.cluster.get_profile_path("auditor")]);
    assert_eq!(summarize_finding(current), create_finding(512..768, "anchor"));

    // Edits of the files themselves.
    for (name, offset, indexes, kind) in
        [("records", 500, 0..100, "checksum"), ("records", 0, 0..4096, "checksum"), ("tree", 20, 0..256, "stored-tree")]
    {
        replace_log(&mut center, 2, &records);
        let path = get_log_path(&center, 2).join(format!("{name}-0-000000"));
        fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(b"edit", offset).unwrap();
        assert_eq!(summarize_finding(audit_source(&center, &[&source])), create_finding(indexes, kind));
    }

    let mut forged_head = center.head.clone();
    forged_head.head.header.height += 1;
    orbital_validator::write_stored_head(&source, LOG, forged_head).unwrap();
    assert!(audit_source(&center, &[&source]).unwrap_err().contains("does not verify from this genesis"));
    assert!(audit_source(&center, &[&center.cluster.get_directory()]).unwrap_err().contains("holds no log"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_changed_or_removed_ground_final_entries() {
    let mut center = TestCenter::create();
    let records = Vec::from_iter((0..3).map(|index| LogRecord {
        first_index: index,
        time: MissionTime::ZERO,
        signed: center.sign_submission(LOG, CLIENTS[0], index, 1, 0),
    }));
    let checkpoint = replace_log(&mut center, 1, &records).compute_checkpoint();
    let receipt = center.fleet.sign_receipt(checkpoint, 1..=5);
    let source = get_data_path(&center, 1);
    let mut altered_time = records.clone();
    altered_time[2].time = MissionTime(1);
    let cases = [(&records[..], Value::Null), (&altered_time, json!("receipt")), (&records[..2], json!("receipt"))];
    for (records, expected) in cases {
        replace_log(&mut center, 1, records);
        orbital_validator::write_stored_state(&source, LOG, center.head.clone(), Some(&receipt)).unwrap();
        assert_eq!(audit_source(&center, &[&source]).unwrap()["finding"]["cause"]["kind"], expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verify_signatures_under_replaced_keys() {
    let mut center = TestCenter::create();
    let client = PrincipalId(50);
    let operator = FleetSpec::FIRST_OPERATOR;
    let fleet = center.fleet.clone();
    let key = fleet.create_signer(KeyOwner::Principal(client)).get_ed25519_key();
    let principal = Principal { name: "temporary".into(), key, roles: vec![Role::Submitter] };
    let operations = [
        fleet.sign_governance(0, vec![GovernanceAction::SetPrincipal { id: client, principal }]),
        fleet.sign_governance(1, vec![GovernanceAction::RevokePrincipal { id: client }]),
    ];
    let log_operation = |sequence: u64| {
        let entries = vec![Entry::Governance(Box::new(operations[sequence as usize].clone()))];
        let signer = fleet.create_signer(KeyOwner::Principal(operator));
        Submission { log: LOG, client: operator, sequence, stream: Default::default(), entries }
            .sign(&fleet.context, &*signer)
    };
    let telemetry = center.sign_submission(LOG, client, 0, 1, 0);
    // In the second case another center has logged the operations, so the client's key is not known.
    let mut destroyed = center.sign_submission(LOG, CLIENTS[0], 0, 1, 0);
    destroyed.signature.0 = [0x55; 64];
    let cases = [
        (vec![log_operation(0), telemetry.clone(), log_operation(1)], Value::Null, 0),
        (vec![telemetry], json!("unknown-key"), 1),
        (vec![destroyed, log_operation(0), log_operation(1)], json!("signature"), 0),
    ];
    for ((submissions, kind, unverified_count), number) in cases.into_iter().zip(1..) {
        let create_record = |(first_index, signed)| LogRecord { first_index, time: MissionTime::ZERO, signed };
        let reader = replace_log(&mut center, number, &Vec::from_iter((0..).zip(submissions).map(create_record)));
        let head = fleet.finalize_block(&fleet.finalize_log(&center.head, &reader, LOG), |state| {
            operations.iter().for_each(|operation| state.apply_governance(&fleet.context, operation).unwrap());
        });
        orbital_validator::write_stored_head(&get_data_path(&center, number), LOG, head).unwrap();
        let report = audit_source(&center, &[&get_data_path(&center, number)]).unwrap();
        assert_eq!(
            (&report["finding"]["cause"]["kind"], &report["unverified_signature_count"]),
            (&kind, &json!(unverified_count))
        );
    }
    let [complete, incomplete] = [1, 2].map(|number| get_data_path(&center, number));
    assert_eq!(audit_source(&center, &[&incomplete, &"--keys-from", &complete]).unwrap()["finding"], Value::Null);

    // Commands are found through the index of control entries, so it is audited too.
    let index_file = fs::OpenOptions::new().write(true).open(get_log_path(&center, 1).join("control-0-000000"));
    index_file.unwrap().write_all_at(b"edit", 2).unwrap();
    assert_eq!(summarize_finding(audit_source(&center, &[&complete])), create_finding(0..3, "stored-index"));
    (0..3).for_each(|number| fs::write(complete.join(format!("epoch-0/root.{number}")), "edit").unwrap());
    assert!(audit_source(&center, &[&complete]).unwrap_err().contains("root head"));
}

/// `ORBITAL_TEST_GOPATH` is a GOPATH with `golang.org/x/mod` (Debian: `/usr/share/gocode`).
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs Go and ORBITAL_TEST_GOPATH"]
async fn verify_note_and_proofs_with_go_sumdb() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    commit_records(&center, 7, 111).await;
    finalize_entries(&mut center, &mut gateway, 777).await;
    let mut connection = center.connect_client(FleetSpec::AUDITOR, 3).await;
    assert_eq!(connection.send_request(Request::SignNote { log: LOG, size: 778 }).await, Err(Refusal::Pending));
    let run_checkpoint = |flags: &[&str]| {
        let profile_path = center.cluster.get_profile_path("auditor");
        let mut arguments: Vec<&dyn AsRef<OsStr>> = vec![&"checkpoint", &"--profile", &profile_path];
        arguments.extend(flags.iter().map(|flag| flag as &dyn AsRef<OsStr>));
        String::from_utf8(run_orbital(&arguments).stdout).unwrap()
    };
    let note = run_checkpoint(&[]);
    let keys = run_checkpoint(&["--keys"]);
    assert_eq!((note.lines().nth(1), note.lines().count(), keys.lines().count()), (Some("777"), 9, 7));

    let mut entries = Vec::new();
    for index in [0, 255, 256, 511, 512, 776] {
        match connection.send_request(Request::GetEntry { log: LOG, index, leaf_hash: None }).await {
            Ok(Response::Entry(proof)) => entries.push(proof),
            result => panic!("expected an entry, got {result:?}"),
        }
    }
    let reader = LogReader::open_read_only(&Directory::open(get_log_path(&center, 3)).unwrap()).unwrap().unwrap();
    let prefixes = [1, 2, 100, 256, 512, 700, 776].map(|size| {
        let root = Checkpoint::read(&reader, LOG, size).unwrap().root;
        let proof = prove_consistency(&reader, size, 777).unwrap();
        json!({ "size": size, "root_hex": root, "consistency_hex": proof })
    });
    let go_path = std::env::var_os("ORBITAL_TEST_GOPATH").unwrap();
    let run_verifier = |input: &Value| {
        let path = center.cluster.get_directory().join("sumdb.json");
        fs::write(&path, input.to_string()).unwrap();
        let mut command = Command::new("go");
        command.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sumdb/verify.go")]).arg(path);
        let output = command.env("GOPATH", &go_path).env("GO111MODULE", "off").output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let input = json!({ "note": note, "keys": Vec::from_iter(keys.lines()), "entries": entries, "prefixes": prefixes });
    assert_eq!(run_verifier(&input), "verified 5 signatures, 6 entries and 7 prefixes at size 777\n");
    for (pointer, value, expected) in [
        ("/note", json!(note.replace("\n777\n", "\n778\n")), "note:"),
        ("/entries/1/entry_hex", json!("00"), "entry 255:"),
        ("/prefixes/2/root_hex", json!(Hash([0; 32])), "prefix 100:"),
    ] {
        let mut altered = input.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert!(run_verifier(&altered).starts_with(expected), "{pointer}");
    }
}

/// A copy that was rolled back with its head equals one that was taken earlier.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_rolled_back_copy_without_profile() {
    let mut center = TestCenter::create();
    let create_record = |sequence| {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        LogRecord { first_index: sequence, time: MissionTime::ZERO, signed }
    };
    let records = [0, 1].map(create_record);
    let source = get_data_path(&center, 1);
    for record_count in [2, 1] {
        let reader = replace_log(&mut center, 1, &records[..record_count]);
        let head = center.fleet.finalize_log(&center.head, &reader, LOG);
        orbital_validator::write_stored_head(&source, LOG, head).unwrap();
    }
    let output = run_orbital(&[&"audit", &source, &"--genesis", &center.cluster.get_genesis_path()]);
    assert!(!output.status.success(), "the audit passes a rolled-back copy");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--offline"), "{output:?}");
    assert_eq!(run_audit(&center, &[&source]).unwrap()["is_offline"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_only_the_entries_after_an_earlier_audit() {
    let mut center = TestCenter::create();
    let create_record = |center: &TestCenter, sequence: u64, tag| {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 4000, tag);
        LogRecord { first_index: 4000 * sequence, time: MissionTime::ZERO, signed }
    };
    // The log exceeds the largest window of the audit.
    let records = Vec::from_iter((0..140).map(|sequence| create_record(&center, sequence, 0)));
    let [first_head, second_head] = [10, 140].map(|record_count| {
        let reader = replace_log(&mut center, 1, &records[..record_count]);
        center.head = center.fleet.finalize_log(&center.head, &reader, LOG);
        center.head.clone()
    });
    let data_path = get_data_path(&center, 1);
    let progress_path = center.cluster.get_directory().join("progress");
    let mut audit_records = |records: &[LogRecord], head: &RootSnapshot| {
        replace_log(&mut center, 1, records);
        orbital_validator::write_stored_head(&data_path, LOG, head.clone()).unwrap();
        let report = audit_source(&center, &[&data_path, &"--progress", &progress_path]).unwrap();
        json!([report["skipped_count"], report["root_final_count"], report["finding"]["cause"]["kind"]])
    };
    assert_eq!(audit_records(&records[..12], &first_head), json!([0, 40_000, null]));

    // The entries above the first anchor are read again, and a failed audit records nothing.
    let mut altered = records.clone();
    altered[11].signed.signature.0[0] ^= 1;
    assert_eq!(audit_records(&altered, &second_head), json!([36_000, 36_000, "signature"]));
    altered[11] = records[11].clone();
    altered[139].time = MissionTime(1);
    assert_eq!(audit_records(&altered, &second_head), json!([36_000, 36_000, "anchor"]));
    assert_eq!(audit_records(&records, &second_head), json!([36_000, 560_000, null]));
    assert_eq!(audit_records(&records, &second_head), json!([556_000, 560_000, null]));
    assert_eq!(audit_records(&records[..100], &second_head), json!([0, 0, "missing"]));

    replace_log(&mut center, 2, &records[..1]);
    let result = audit_source(&center, &[&get_data_path(&center, 2), &"--progress", &progress_path]);
    assert!(result.unwrap_err().contains("use one file per copy"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn compare_a_copy_with_the_witnessed_anchors_of_the_fleet_and_with_a_passed_one() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let records = commit_records(&center, 3, 10).await;
    let whole_log = replace_log(&mut center, 1, &records);
    let newest_head = center.fleet.finalize_log(&center.head, &whole_log, LOG);
    let witnessed_log = replace_log(&mut center, 1, &records[..2]);
    let anchor = center.fleet.witness_log(&center.head, &witnessed_log, LOG).get_anchor(LOG).unwrap();
    let source = get_data_path(&center, 1);
    orbital_validator::write_stored_head(&source, LOG, newest_head).unwrap();
    orbital_validator::write_witnessed_anchor(&source, &anchor).unwrap();
    let report = audit_source(&center, &[&source]).unwrap();
    assert_eq!([&report["root_final_count"], &report["witnessed_count"]], [0, 20], "a passed anchor is ignored");

    gateway.witnessed_anchors.send_replace(vec![anchor]);
    for number in 2..=7 {
        wait_until("the anchor is known", async || center.get_status(number).await.root_final_size == 20).await;
    }
    replace_log(&mut center, 1, &records[..1]);
    let report = audit_source(&center, &[&source, &"--profile", &center.cluster.get_profile_path("auditor")]);
    assert_eq!(summarize_finding(report), create_finding(10..11, "missing"));
}
