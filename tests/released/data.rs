//! An unpacked copy of the released data, and the current binary run inside it.

use serde_json::Value;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

pub const CURRENT_BINARY: &str = env!("CARGO_BIN_EXE_orbital");
pub const FORMAT_VERSIONS: [&str; 4] = ["1", "2", "3", "3-a96668e5"];

pub fn get_released_binary() -> String {
    let path = std::env::var("ORBITAL_RELEASED_BINARY").expect("ORBITAL_RELEASED_BINARY names the binary of a96668e5");
    std::path::absolute(path).unwrap().to_str().unwrap().to_owned()
}

pub struct ReleasedData(TempDir);

impl ReleasedData {
    pub fn unpack_archive(version: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive = &format!("{}/tests/released/version-{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&directory).status().unwrap().success());
        let data = Self(directory);
        data.name_stand_ins();
        data
    }

    /// The upgrade step of a test fleet's satellites, which the released image ignores.
    pub fn name_stand_ins(&self) {
        for entry in std::fs::read_dir(self.get_path("cluster")).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("satellite-") {
                let stand_ins = "flight_software = true\ncounter_directory = '../counters'\n";
                std::fs::write(entry.path().join("stand-ins.toml"), stand_ins).unwrap();
            }
        }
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
        self.create_binary_command(CURRENT_BINARY, arguments)
    }

    pub fn create_binary_command(&self, binary: &str, arguments: &str) -> Command {
        let mut command = Command::new(binary);
        command.current_dir(&self.0).env_remove("ORBITAL_PROFILE").env_remove("ORBITAL_CLUSTER");
        command.args(arguments.split(' '));
        command
    }

    /// Returns the standard output, or after a failure the standard error.
    pub fn try_orbital(&self, arguments: &str) -> Result<String, String> {
        self.try_binary(CURRENT_BINARY, arguments)
    }

    pub fn try_binary(&self, binary: &str, arguments: &str) -> Result<String, String> {
        let output = self.create_binary_command(binary, arguments).output().unwrap();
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
