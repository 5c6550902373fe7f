//! Known-answer bytes of the records that mirrors and archives store. `known-answers.txt` is never written again.

use orbital_finality::{Prover, RootKnowledge};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, Archiver};
use orbital_storage::{Directory, EntryLog, ItemFile, LogOptions, LogRecord, StateStore, StoredState};
use orbital_validator::{ControlItem, read_matching_head, write_matching_head};
use std::{fs, path::Path, sync::Arc};

const LOG: LogId = TestFleet::LOG;

fn find_hex<'a>(text: &'a str, name: &str) -> &'a str {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).expect("name has a known answer")
}

fn assert_known_answer(name: &str, bytes: &[u8]) {
    assert_eq!(hex::encode(bytes), find_hex(include_str!("known-answers.txt"), name), "{name}");
}

/// A log of one governance entry, under the released genesis.
struct Sample {
    fleet: TestFleet,
    log: EntryLog,
    operation: LoggedOperation,
    head: RootSnapshot,
}

fn create_sample(path: &Path) -> Sample {
    let genesis = hex::decode(find_hex(include_str!("../released/version-1-records.txt"), "genesis")).unwrap();
    let fleet = TestFleet::from_genesis(Fleet::new([7; 32], create_standard_signer), codec::decode(&genesis).unwrap());
    let governance = fleet.sign_governance(3, vec![GovernanceAction::RevokePrincipal { id: PrincipalId(4) }]);
    let client = FleetSpec::FIRST_OPERATOR;
    let entries = vec![Entry::Governance(Box::new(governance.clone()))];
    let signer = fleet.create_signer(KeyOwner::Principal(client));
    let signed = Submission { log: LOG, client, sequence: 0, stream: Default::default(), entries }
        .sign(&fleet.context, &*signer);
    let mut log = EntryLog::open(&Directory::open(path.join("log")).unwrap(), LOG, LogOptions::default()).unwrap();
    log.append_records(&[LogRecord { first_index: 0, time: MissionTime(5), signed }], &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    let head = fleet.finalize_log(&fleet.genesis.create_snapshot(), &log.get_reader(), LOG);
    Sample { fleet, log, operation: LoggedOperation { logged_at: MissionTime(5), governance }, head }
}

#[test]
fn store_matching_head_as_known_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let head = create_sample(directory.path()).head;
    write_matching_head(path, LOG, &head).unwrap();
    let stored = StateStore::read_state(&Directory::open(path.join("epoch-0")).unwrap(), "matching-head").unwrap();
    let StoredState::Intact { payload, .. } = stored else { panic!("expected an intact matching-head") };
    assert_known_answer("matching-head", &payload);
    assert_eq!(read_matching_head(path, LOG).unwrap(), Some(head));
}

#[test]
fn store_control_items_as_known_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let Sample { fleet, log, operation, head } = create_sample(directory.path());
    let prover = Prover::new(fleet.context.genesis_hash, LOG, RootKnowledge::from_snapshot(Arc::new(head))).unwrap();
    let proof = prover.prove_entry(&log.get_reader(), None, None, 0).unwrap();
    let path = directory.path().join("control");
    let mut file = ItemFile::open(&Directory::open(&path).unwrap(), "1001-0", |_, _| {}).unwrap();
    for item in [ControlItem::Proof(Box::new(proof)), ControlItem::FinalSize(6)] {
        file.append_item(&codec::encode_versioned(1, &item)).unwrap();
    }
    assert_known_answer("control-items", &fs::read(path.join("1001-0")).unwrap());
    assert_eq!(orbital_validator::read_mirrored_operations(directory.path()).unwrap(), [operation]);
}

#[test]
fn store_archive_objects_as_known_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let Sample { fleet, log, operation, .. } = create_sample(directory.path());
    let archive = LogArchive::new(
        orbital_storage::object_stores::open_object_store(directory.path().to_str().unwrap()).unwrap(),
        0,
    );
    let mut archiver = Archiver::open(log.get_reader(), archive.clone(), &fleet.create_verifier()).unwrap();
    let receipt = fleet.sign_receipt(log.get_reader().compute_checkpoint(), 1..=5);
    let operations = [operation];
    archiver.upload_records(&fleet.genesis.create_snapshot()).unwrap();
    while archiver.upload_tail(&receipt).unwrap() == ArchiveProgress::Unfinished {}
    archive.add_operations(&operations).unwrap();
    for name in ["tail", "owner", "governance"] {
        assert_known_answer(
            &format!("archive/{name}"),
            &fs::read(directory.path().join("epoch-0").join(name)).unwrap(),
        );
    }
    assert_eq!(archive.read_tail().unwrap().unwrap().receipt, receipt);
    assert_eq!(archive.read_operations().unwrap(), operations);
}
