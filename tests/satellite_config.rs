//! What a satellite's configuration must name before the process starts.

use orbital_cluster::{ChildProcess, ClusterOptions, create_cluster, wait_until};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::FleetFormat;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

const FORWARDING: &str = "[forwarding]\naddress = '127.0.0.1:9'\n";

struct Satellite {
    directory: tempfile::TempDir,
    _cluster: orbital_cluster::Cluster,
    /// The `node.toml` that release a96668e5 writes.
    released_config: String,
}

impl Satellite {
    fn new(format: FleetFormat) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(4, 1, ContactPlan::default(), true);
        options.spec.format = format;
        let cluster = create_cluster(directory.path(), &options).unwrap();
        let config = fs::read_to_string(directory.path().join("satellite-1/node.toml")).unwrap();
        let released_config = config.split("[stand_ins]").next().unwrap().to_owned();
        Self { directory, _cluster: cluster, released_config }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn set_tables(&self, tables: &str) {
        fs::write(self.get_path("satellite-1/node.toml"), self.released_config.clone() + tables).unwrap();
    }

    fn create_command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
        command.args(["satellite", "--config"]).arg(self.get_path("satellite-1/node.toml"));
        command
    }

    /// Returns the log up to the start or the error. `--check-config` must agree.
    fn start_process(&self) -> String {
        let is_valid = self.create_command().arg("--check-config").output().unwrap().status.success();
        let mut command = self.create_command();
        command.stderr(fs::File::create(self.get_path("output.log")).unwrap());
        let _process = ChildProcess::spawn_command(command).unwrap();
        let read_log = || fs::read_to_string(self.get_path("output.log")).unwrap();
        let has_result = |log: String| log.ends_with('\n') && (log.contains("started") || log.contains("error: "));
        assert!(wait_until(Duration::from_secs(60), || has_result(read_log())), "{}", read_log());
        assert_eq!(read_log().contains("started"), is_valid, "{}", read_log());
        read_log()
    }

    #[track_caller]
    fn assert_refusal(&self, tables: &str, expected: &str) {
        self.set_tables(tables);
        let log = self.start_process();
        assert!(log.contains(expected) && !log.contains("started"), "{log}");
    }

    #[track_caller]
    fn assert_start_from_current_disk(&self) {
        let log = self.start_process();
        assert!(log.contains("started") && !log.contains("may be old"), "{log}");
    }
}

#[test]
fn refuse_start_without_flight_software() {
    let tables = "[stand_ins]\ncounter_directory = '../counters'\n";
    Satellite::new(FleetFormat::V4).assert_refusal(tables, "names no flight software");
}

#[test]
fn refuse_start_without_counter_although_one_is_beside_genesis() {
    let satellite = Satellite::new(FleetFormat::V4);
    assert!(satellite.get_path("counters/satellite-1").exists());
    for tables in [FORWARDING, "[stand_ins]\nflight_software = true\n"] {
        satellite.assert_refusal(tables, "names no monotonic counter");
    }
}

#[test]
fn refuse_counter_on_file_system_of_data_and_accept_its_copy_on_another() {
    let satellite = Satellite::new(FleetFormat::V4);
    let medium = tempfile::tempdir_in("/dev/shm").unwrap();
    let [link, copy] = ["link", "copy"].map(|name| medium.path().join(name));
    let counter = satellite.get_path("counters/satellite-1");
    std::os::unix::fs::symlink(&counter, &link).unwrap();
    let format_tables = |path: &PathBuf| format!("{FORWARDING}[counter]\npath = '{}'\n", path.display());
    for path in [&counter, &link] {
        satellite.assert_refusal(&format_tables(path), "is on the file system of node.data_directory");
    }
    fs::copy(&counter, &copy).unwrap();
    satellite.set_tables(&format_tables(&copy));
    satellite.assert_start_from_current_disk();
}

#[test]
fn name_stand_ins_outside_node_toml_only_in_format_3() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        let satellite = Satellite::new(format);
        let config = fs::read_to_string(satellite.get_path("satellite-1/node.toml")).unwrap();
        assert_eq!(config == satellite.released_config, format == FleetFormat::V3);
        satellite.assert_start_from_current_disk();
    }
}
