//! Tests against the kernel of what the simulated disk does not model: permissions, special files and system calls.
#![cfg(target_os = "linux")]

use orbital_protocol::{Ed25519Signature, Entry, LogId, NodeId, PrincipalId, SignedSubmission, Submission};
use orbital_storage::durable_file::{create_private_file, replace_file};
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader, StateStore, StoredState};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::process::Command;

const TRACED_DIRECTORY_VARIABLE: &str = "ORBITAL_TEST_TRACED_DIRECTORY";

fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// Runs `action` on a thread to which file modes apply even if the user is root.
fn run_without_capabilities(action: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut sets = capabilities(None).unwrap();
            sets.effective = CapabilitySet::empty();
            set_capabilities(None, sets).unwrap();
            action();
        });
    });
}

/// Runs the test `test_name` again under `strace`, where this function calls `action` and returns `None`.
/// Otherwise it returns each sync and rename as `CALL PATH`, with `D` for the directory and `TMP` for a temporary name.
fn trace_system_calls(test_name: &str, action: impl FnOnce(&Path)) -> Option<Vec<String>> {
    if let Some(directory) = std::env::var_os(TRACED_DIRECTORY_VARIABLE) {
        action(directory.as_ref());
        return None;
    }
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path().canonicalize().unwrap();
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--decode-fds=path", "--successful-only", "--trace=/^(fsync|rename.*)$"]);
    command.arg(std::env::current_exe().unwrap()).args(["--ignored", "--exact", &format!("system_disk::{test_name}")]);
    let output = command.env(TRACED_DIRECTORY_VARIABLE, &directory).output().expect("strace is installed");
    let trace = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{trace}");
    let summarize_call = |line: &str| {
        let (call, last_argument) = line.rsplit_once(directory.to_str().unwrap())?;
        let path = last_argument.split(['>', '"']).next()?;
        let path = path.split_once(".tmp").map_or(path.to_owned(), |(parent, _)| format!("{parent}TMP"));
        Some(format!("{} D{path}", if call.contains("fsync(") { "fsync" } else { "rename" }))
    };
    Some(trace.lines().filter_map(summarize_call).collect())
}

#[test]
#[ignore = "needs strace"]
fn sync_content_before_rename_and_directories_after_it() {
    let Some(calls) = trace_system_calls("sync_content_before_rename_and_directories_after_it", |directory| {
        create_private_file(&directory.join("a/b/key"), b"secret").unwrap();
        replace_file(&directory.join("a/genesis"), b"text").unwrap();
    }) else {
        return;
    };
    let key_calls = ["fsync D/a", "fsync D", "fsync D/a/b/TMP", "rename D/a/b/key", "fsync D/a/b"];
    let genesis_calls = ["fsync D", "fsync D/a/TMP", "rename D/a/genesis", "fsync D/a"];
    assert_eq!(calls, [&key_calls[..], &genesis_calls].concat());
}

#[test]
#[ignore = "needs strace"]
fn sync_name_of_existing_directory() {
    let Some(calls) = trace_system_calls("sync_name_of_existing_directory", |directory| {
        fs::create_dir(directory.join("data")).unwrap();
        Directory::open(directory.join("data")).unwrap();
    }) else {
        return;
    };
    assert_eq!(calls, ["fsync D"]);
}

#[test]
fn open_directory_whose_parent_is_not_readable() {
    let parent = tempfile::tempdir().unwrap();
    fs::create_dir(parent.path().join("data")).unwrap();
    set_mode(parent.path(), 0o100);
    run_without_capabilities(|| drop(Directory::open(parent.path().join("data")).unwrap()));
    set_mode(parent.path(), 0o700);
}

#[test]
fn replace_file_atomically_with_its_owner_and_mode() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    replace_file(&path, b"old").unwrap();
    set_mode(&path, 0o640);
    if rustix::process::geteuid().is_root() {
        chown(&path, Some(1234), Some(5678)).unwrap();
    }
    let get_attributes = || fs::metadata(&path).map(|metadata| (metadata.uid(), metadata.gid(), metadata.mode()));
    let expected_attributes = get_attributes().unwrap();
    let open_file = File::open(&path).unwrap();
    replace_file(&path, b"new").unwrap();
    assert_eq!(io::read_to_string(open_file).unwrap(), "old");
    assert_eq!((fs::read(&path).unwrap(), get_attributes().unwrap()), (b"new".into(), expected_attributes));
    assert_eq!(create_private_file(&path, b"key").unwrap_err().kind(), ErrorKind::AlreadyExists);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn write_through_symbolic_link_and_into_pipe() {
    let directory = tempfile::tempdir().unwrap();
    let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
    symlink(&target, &link).unwrap();
    replace_file(&link, b"text").unwrap();
    assert_eq!(fs::read(&target).unwrap(), b"text");

    let (reader, writer) = io::pipe().unwrap();
    replace_file(format!("/dev/fd/{}", writer.as_raw_fd()).as_ref(), b"text").unwrap();
    drop(writer);
    assert_eq!(io::read_to_string(reader).unwrap(), "text");
}

#[test]
fn obey_mode_of_file_instead_of_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("proof.json");
    replace_file(&path, b"old").unwrap();
    run_without_capabilities(|| {
        set_mode(directory.path(), 0o500);
        replace_file(&path, b"new").unwrap();
        set_mode(directory.path(), 0o700);
        set_mode(&path, 0o400);
        assert_eq!(replace_file(&path, b"refused").unwrap_err().kind(), ErrorKind::PermissionDenied);
    });
    assert_eq!(fs::read(&path).unwrap(), b"new");
}

#[test]
fn read_write_protected_log_and_state() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path()).unwrap();
    let log = LogId { center: NodeId::FIRST_CENTER, epoch: 0 };
    let entries = vec![Entry::Telemetry { satellite: NodeId(1), digest: Default::default() }];
    let submission = Submission { log, client: PrincipalId(1), sequence: 0, stream: Default::default(), entries };
    let signed = SignedSubmission { submission, signature: Ed25519Signature([1; 64]) };
    let mut writer = EntryLog::open(&directory, log, LogOptions::default()).unwrap();
    writer.append_batch(Default::default(), &[&signed], b"").unwrap();
    writer.get_syncer().sync_log().unwrap();
    StateStore::open(&directory, "head").unwrap().0.write_state(b"head").unwrap();
    fs::read_dir(&temporary).unwrap().for_each(|entry| set_mode(&entry.unwrap().path(), 0o400));

    run_without_capabilities(|| {
        let reader = LogReader::open_read_only(&directory).unwrap().unwrap();
        assert_eq!(reader.read_records(0, 1).unwrap()[0].signed, signed);
        let expected = StoredState::Intact { payload: b"head".into(), repaired_copy_count: 0 };
        assert_eq!(StateStore::read_state(&directory, "head").unwrap(), expected);
    });
}
