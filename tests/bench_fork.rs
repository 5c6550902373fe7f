use serde_json::Value;
use std::path::Path;
use std::process::{Command, Output};

fn run_benchmark(directory: &Path, [entry_count, fork_index, winning_count]: [u64; 3]) -> Output {
    let arguments =
        format!("bench fork --entry-count {entry_count} --fork-index {fork_index} --winning-count {winning_count}");
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command.args(arguments.split(' ')).arg("--report").arg(directory.join("report.json")).env("TMPDIR", directory);
    command.output().unwrap()
}

#[test]
fn resolve_fork_and_remove_stores() {
    for counts @ [entry_count, fork_index, _] in
        [[200_000, 70_001, 100_000], [1, 0, 1], [4096, 4095, 9000], [777, 0, 5]]
    {
        let directory = tempfile::tempdir().unwrap();
        let output = run_benchmark(directory.path(), counts);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: Value =
            serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap()).unwrap();
        assert_eq!(report["found_index"], fork_index);
        assert_eq!(report["orphaned_count"], entry_count - fork_index);
        assert!(report["search_bytes"].as_u64().unwrap() < 5000);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}

#[test]
fn reject_impossible_arguments() {
    for (counts, expected) in [([10, 10, 20], "fork_index 10 must be less"), ([u64::MAX, 0, 1], "set TMPDIR")] {
        let output = run_benchmark(tempfile::tempdir().unwrap().path(), counts);
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected));
    }
}
