//! `orbital plan generate`, `baseline`, `optimize` and `expedite`, without a cluster.

use serde_json::Value;
use std::path::Path;
use std::process::Command;

/// Returns the standard output, or the standard error of a failure.
fn run_plan_command(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command.current_dir(directory).env("RAYON_NUM_THREADS", "2").arg("plan").args(arguments.split_whitespace());
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

fn create_problem() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for arguments in [
        "generate --output-directory . --epoch 2030-01-01T00:00:00Z --satellites 10",
        "predict --elements fleet.tle --stations stations.csv --start 2030-01-01T00:00:00Z --duration 36h \
         --opportunities offered.csv",
        "baseline --opportunities offered.csv --output baseline.csv",
    ] {
        run_plan_command(directory.path(), arguments).unwrap();
    }
    directory
}

#[test]
fn optimize_pass_list_and_keep_rows_marked_as_fixed() {
    let directory = create_problem();
    let read_file = |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let baseline = read_file("baseline.csv");
    let rows: Vec<&str> = baseline.lines().filter(|line| !line.starts_with('#')).collect();
    let marks = ["fixed"].into_iter().chain(["yes", "", "", "", "", "", "", ""].into_iter().cycle());
    let marked: String = rows.iter().zip(marks).map(|(row, mark)| format!("{row},{mark}\r\n")).collect();
    std::fs::write(directory.path().join("marked.csv"), marked).unwrap();

    let arguments =
        "optimize --opportunities offered.csv --baseline marked.csv --output plan.csv --json --witness-votes";
    let report: Value = serde_json::from_str(&run_plan_command(directory.path(), arguments).unwrap()).unwrap();
    let [before, after] = ["baseline", "optimized"].map(|key| report[key]["as_planned"]["p99_s"].as_f64().unwrap());
    assert!(after < before, "{report}");
    let plan = read_file("plan.csv");
    assert!(rows[1..].iter().step_by(8).all(|row| plan.contains(row)));
    assert!(read_file("plan.csv.svg").contains(&format!("Optimized: p99 {:.2} h", after / 3600.0)));
}

#[test]
fn optimize_for_witness_votes_by_default() {
    let directory = create_problem();
    let [two_phases, earlier_spelling, default, witness_votes] =
        ["--two-phases", "--fast-quorum off", "--running-fleet", "--witness-votes"].map(|option| {
            let files = "--opportunities offered.csv --baseline baseline.csv --output plan.csv";
            let output =
                run_plan_command(directory.path(), &format!("optimize {files} --time-limit 1s --json {option}"));
            serde_json::from_str::<Value>(&output.unwrap()).unwrap()["baseline"].take()
        });
    assert_eq!(two_phases, earlier_spelling);
    assert_eq!(witness_votes, default);
    assert_ne!(two_phases, witness_votes);
}

#[test]
fn expedite_by_name_and_utc_or_name_cause_of_failure() {
    let directory = create_problem();
    let expedite_command = |options: &str| {
        let arguments = format!(
            "expedite --opportunities offered.csv --plan baseline.csv --max-passes 6 --witness-votes {options}"
        );
        run_plan_command(directory.path(), &arguments)
    };
    let text = expedite_command("--submit 2030-01-01T05:00:00Z --satellite SAT-3 --bookings extra.csv").unwrap();
    assert_eq!(expedite_command("--submit-s 18000 --center 1002 --satellite 3"), Ok(text.clone()));
    assert_eq!(expedite_command("--submit-s 18000 --center station-2 --satellite 3"), Ok(text.clone()));
    let booking_count =
        text.lines().filter(|line| line.starts_with("2030-01-01T") && line.contains("STATION-")).count();
    let bookings = std::fs::read_to_string(directory.path().join("extra.csv")).unwrap();
    assert!((1..=6).contains(&booking_count) && bookings.matches("STATION-").count() == booking_count, "{text}");
    for (options, expected) in [
        ("--submit-s 18000 --satellite 3 --deadline +20min", "after the deadline"),
        ("--submit-s 18000 --satellite 3 --deadline 3600", "--deadline must be after 2030-01-01T05:00:00Z"),
        ("--submit-s 900000 --satellite 3", "baseline.csv is outdated"),
        ("--submit-s 0 --satellite 11", "node 11 is not a satellite"),
        ("--submit-s 0 --satellite 3 --center 1007", "node 1007 is not a center"),
        ("--submit-s 0 --satellite 3 --center SAT-2", "node 2 is not a center"),
        ("--submit-s 0 --satellite 3 --center STATION-9", "neither a node number nor a known name"),
        ("--submit 2029-01-01T00:00:00Z --satellite 3", "before the plan's epoch"),
    ] {
        let error = expedite_command(options).unwrap_err();
        assert!(error.contains(expected), "{options}: {error}");
    }
}
