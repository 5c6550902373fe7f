//! A whole fleet on real processes, operated through the command line.

use orbital_client::Client;
use orbital_cluster::{ChildProcess, Cluster, ProcessId, Supervisor, TemporaryDirectory};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::NodeId;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(180);

/// Four satellites that are always in contact with every center, at 200 times wall time.
pub struct TestFleet {
    supervisor: Supervisor,
    pub cluster: Cluster,
    directory: TemporaryDirectory,
}

fn create_command(directory: &TemporaryDirectory, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command.current_dir(directory.get_path()).env_remove("ORBITAL_PROFILE").env_remove("ORBITAL_CLUSTER");
    command.args(arguments.split_whitespace());
    command
}

impl TestFleet {
    pub fn start_fleet(center_count: u16, init_options: &str) -> Self {
        let directory = TemporaryDirectory::create_directory().unwrap();
        let pairs = (1001..1001 + center_count)
            .flat_map(|center| (1..=4).flat_map(move |satellite| [(center, satellite), (satellite, center)]));
        let plan: String =
            pairs.map(|(sender, receiver)| format!("a contact +0 +900000 {sender} {receiver} 2000\n")).collect();
        std::fs::write(directory.get_path().join("plan.ionrc"), plan).unwrap();
        let arguments = format!(
            "cluster init --finality witness --satellite-count 4 --center-count {center_count} --plan plan.ionrc --speed 200 {init_options}"
        );
        let output = create_command(&directory, &arguments).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let mut cluster = Cluster::open_directory(&directory.get_path().join("cluster")).unwrap();
        cluster.lock_ports().unwrap();
        let mut supervisor = Supervisor::new(&cluster, env!("CARGO_BIN_EXE_orbital").as_ref());
        supervisor.start_processes(|_| true).unwrap();
        supervisor.wait_until_listening(TIMEOUT).unwrap();
        Self { supervisor, cluster, directory }
    }

    /// Returns standard output and standard error, or only the latter on a failure.
    pub fn try_orbital(&self, arguments: &str) -> Result<(String, String), String> {
        let start_time = Instant::now();
        let output = create_command(&self.directory, arguments).output().unwrap();
        println!("{:5.1} s  orbital {arguments}", start_time.elapsed().as_secs_f64());
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok((stdout, stderr)) } else { Err(stderr) }
    }

    pub fn run_orbital(&self, arguments: &str) -> (String, String) {
        self.try_orbital(arguments).unwrap_or_else(|error| panic!("`orbital {arguments}` failed: {error}"))
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_orbital(&format!("{arguments} --json")).0).unwrap()
    }

    /// Must be called inside a tokio runtime.
    pub fn create_client(&self, name: &str) -> Client {
        Client::from_profile(&ClientProfile::read_file(&self.cluster.get_profile_path(name)).unwrap()).unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.get_path().join(name)
    }

    pub fn spawn_orbital(&self, arguments: &str, output_name: &str) -> ChildProcess {
        let mut command = create_command(&self.directory, arguments);
        command.stdout(std::fs::File::create(self.get_path(output_name)).unwrap());
        ChildProcess::spawn_command(command).unwrap()
    }

    pub fn list_validators(&self, center: NodeId) -> Vec<ProcessId> {
        self.list_processes(center).into_iter().filter(|id| matches!(id, ProcessId::Validator { .. })).collect()
    }

    pub fn list_gateways(&self) -> Vec<ProcessId> {
        self.cluster.get_process_ids().into_iter().filter(|id| matches!(id, ProcessId::Gateway { .. })).collect()
    }

    pub fn kill_processes(&mut self, ids: &[ProcessId]) {
        ids.iter().for_each(|id| self.supervisor.kill_process(*id));
    }

    pub fn start_processes(&mut self, ids: &[ProcessId]) {
        ids.iter().for_each(|id| self.supervisor.start_process(*id).unwrap());
    }

    pub fn restart_as_byzantine(&mut self, id: ProcessId) {
        let trigger_path = self.get_path("byzantine-trigger");
        std::fs::write(&trigger_path, []).unwrap();
        self.supervisor.kill_process(id);
        let arguments = ["byzantine-validator", "--trigger-file", trigger_path.to_str().unwrap()];
        self.supervisor.start_process_with(id, &arguments, &[]).unwrap();
    }

    /// Replaces the directory `target` of a stopped node by a copy of its directory `source`.
    pub fn copy_directory(&self, id: ProcessId, source: &str, target: &str) {
        let directory = self.cluster.get_process_directory(id);
        let _is_absent = std::fs::remove_dir_all(directory.join(target));
        assert!(Command::new("cp").args(["-R", source, target]).current_dir(directory).status().unwrap().success());
    }

    /// Kills the validators and the gateway of `center`, and deletes their data and keys.
    pub fn destroy_center(&mut self, center: NodeId) {
        let ids = self.list_processes(center);
        ids.iter()
            .filter(|id| self.supervisor.is_running(**id))
            .for_each(|id| self.supervisor.pause_process(*id).unwrap());
        for id in ids {
            self.supervisor.kill_process(id);
            self.cluster.wipe_data(id).unwrap();
            std::fs::remove_file(self.cluster.get_process_directory(id).join("secret.key")).unwrap();
        }
    }

    /// Creates new keys for the machines of center 1001, and registers them through center 1002.
    pub fn replace_keys(&self) {
        for id in self.list_processes(NodeId(1001)) {
            self.run_orbital(&format!("key generate cluster/{id}/secret.key"));
        }
        let validator_keys: String =
            (1..=7).map(|number| format!(" cluster/validator-1001-{number}/secret.key.pub")).collect();
        let replace_validators = format!("replace-validators 1001{validator_keys}");
        self.apply_operation(
            "rebuild.json",
            &["set-gateway 1001 cluster/gateway-1001/secret.key.pub", &replace_validators],
        );
    }

    pub fn apply_operation(&self, file: &str, actions: &[&str]) {
        for action in actions {
            self.run_orbital(&format!("governance draft {file} --void-commands --center 1002 {action}"));
        }
        for number in 1..=2 {
            let key = format!("cluster/governance/governor-{number}.key");
            self.run_orbital(&format!(
                "governance sign {file} --void-commands --key {key} --genesis cluster/genesis.json"
            ));
        }
        self.run_orbital(&format!("governance submit {file} --void-commands --center 1002 --wait"));
    }

    pub fn start_center(&mut self, center: NodeId) {
        self.list_processes(center).into_iter().for_each(|id| self.supervisor.start_process(id).unwrap());
    }

    pub fn start_server(&self) -> TestServer {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let token = self.run_orbital("token --as auditor").0.trim().to_owned();
        let process =
            create_command(&self.directory, &format!("serve --listen {address}")).stderr(Stdio::null()).spawn();
        TestServer { process: process.unwrap(), address, token }
    }

    fn list_processes(&self, center: NodeId) -> Vec<ProcessId> {
        self.cluster.get_process_ids().into_iter().filter(|id| id.get_center() == Some(center)).collect()
    }
}

impl Drop for TestFleet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for id in self.supervisor.get_started_ids() {
                eprintln!("{id}:\n{}", self.supervisor.read_log_tail(id));
            }
        }
    }
}

pub struct TestServer {
    process: Child,
    address: SocketAddr,
    token: String,
}

impl TestServer {
    /// Returns the body of a response with status 200.
    pub fn fetch_text(&self, path: &str) -> Option<String> {
        let mut stream = TcpStream::connect(self.address).ok()?;
        let mut response = String::new();
        write!(stream, "GET {path} HTTP/1.0\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\r\n", self.address, self.token)
            .ok()?;
        stream.read_to_string(&mut response).ok()?;
        let (header, body) = response.split_once("\r\n\r\n")?;
        (header.split(' ').nth(1) == Some("200")).then(|| body.to_owned())
    }

    pub fn fetch_json(&self, path: &str) -> Option<Value> {
        Some(serde_json::from_str(&self.fetch_text(path)?).unwrap())
    }

    pub fn fetch_center_metric(&self, name: &str, center: u16) -> Option<f64> {
        let prefix = format!("orbital_center_{name}{{center=\"{center}\"}} ");
        self.fetch_text("/metrics")?.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }
}

impl Drop for TestServer {
    fn drop(&mut self) {
        let _already_exited = self.process.kill();
        self.process.wait().unwrap();
    }
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TIMEOUT, "timeout waiting until {description}");
        std::thread::sleep(Duration::from_millis(500));
    }
    println!("{:5.1} s  until {description}", start_time.elapsed().as_secs_f64());
}
