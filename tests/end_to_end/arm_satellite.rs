//! The satellite binary for 64-bit ARM Linux, under `qemu-user`, in a fleet of native processes.

use super::scenarios::finish_run;
use super::{create_run_options, create_scenario, lock_machine, start_testbed_with_options};
use std::os::unix::fs::PermissionsExt;

/// Satellites 1 and 2 are emulated, so every quorum of 3 has a vote of one of them.
#[test]
#[ignore = "needs qemu-aarch64, and ORBITAL_ARM_SATELLITE from tools/build_arm_satellite.sh"]
fn vote_and_execute_commands_on_arm() {
    let _lock = lock_machine();
    let binary = std::env::var("ORBITAL_ARM_SATELLITE").unwrap();
    let directory = tempfile::tempdir().unwrap();
    let launcher = directory.path().join("orbital");
    let starts = directory.path().join("emulated-starts");
    let script = format!(
        r#"#!/bin/sh
case "$*" in
  satellite\ *satellite-[12]/node.toml) shift; echo "$*" >>"{}"; exec qemu-aarch64 "{binary}" "$@" ;;
  *) exec "{}" "$@" ;;
esac
"#,
        starts.display(),
        env!("CARGO_BIN_EXE_orbital")
    );
    std::fs::write(&launcher, script).unwrap();
    std::fs::set_permissions(&launcher, std::fs::Permissions::from_mode(0o755)).unwrap();

    let scenario = create_scenario(&[(100, 1001, 1), (200, 1002, 2), (300, 1001, 1)], "");
    let options = orbital_testbed::RunOptions { executable: launcher, ..create_run_options() };
    finish_run(start_testbed_with_options(&scenario, &options), &[0, 1, 2]);
    assert_eq!(std::fs::read_to_string(starts).unwrap().lines().count(), 2);
}
