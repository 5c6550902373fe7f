//! An unpacked copy of the released data, and the current binary run inside it.

use serde_json::Value;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

pub struct ReleasedData(TempDir);

impl ReleasedData {
    pub fn unpack_archive() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/version-1.tar.gz");
        assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&directory).status().unwrap().success());
        Self(directory)
    }

    pub fn create_empty() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read_text(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap().trim_end().to_owned()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.current_dir(&self.0).env_remove("ORBITAL_PROFILE").env_remove("ORBITAL_CLUSTER");
        command.args(arguments.split(' '));
        command
    }

    /// Returns the standard output, or after a failure the standard error.
    pub fn try_orbital(&self, arguments: &str) -> Result<String, String> {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(format!("orbital {arguments}: {stdout}{stderr}")) }
    }

    pub fn run_orbital(&self, arguments: &str) -> String {
        self.try_orbital(arguments).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_orbital(&format!("{arguments} --json"))).unwrap()
    }
}

impl Drop for ReleasedData {
    fn drop(&mut self) {
        let _not_running = self.try_orbital("cluster down");
    }
}
