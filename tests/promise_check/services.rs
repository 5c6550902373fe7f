//! Runs the HTTP server, the mission gate and the audit for the recorded cluster.

use orbital_cluster::{ChildProcess, Cluster, ProcessId, wait_until};
use orbital_promise_check::recorder::RecorderOptions;
use orbital_promise_check::store::Audit;
use std::fs::File;
use std::net::UdpSocket;
use std::process::Command;

/// Starts the HTTP server and the mission gate, and sets their addresses in `options`.
pub fn start_services(options: &mut RecorderOptions) -> [ChildProcess; 2] {
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let [input, output] = sockets.map(|socket| socket.local_addr().unwrap());
    let port = format!(r#"{{ satellite = 2, input.udp = "{input}", output.udp = "{output}" }}"#);
    std::fs::write(options.cluster.join("gate.toml"), format!("version = 1\ntelemetry = [{port}]")).unwrap();
    options.gate_input = Some(input);
    options.gate_output = Some(output);
    // The recorder's approver submits nothing, so the gate can use its key.
    let processes = [("serve", "--listen 127.0.0.1:0"), ("mission-gate", "--config gate.toml --as operator-2")].map(
        |(name, arguments)| {
            let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
            let output_file = File::create(options.cluster.join(format!("{name}.log"))).unwrap();
            command
                .arg(name)
                .args(arguments.split(' '))
                .arg("--cluster=.")
                .current_dir(&options.cluster)
                .stdout(output_file);
            ChildProcess::spawn_command(command).unwrap()
        },
    );
    let read_address = || {
        let text = std::fs::read_to_string(options.cluster.join("serve.log")).unwrap();
        text.split_once('\n')?.0.split_once("http://")?.1.trim_end_matches('/').parse().ok()
    };
    assert!(wait_until(super::TIMEOUT, || read_address().is_some()), "the server printed no address");
    options.http_address = read_address();
    processes
}

pub fn run_audit(cluster: &Cluster, validator: ProcessId) -> Audit {
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    command
        .args(["audit", "--offline", "--json", "--genesis"])
        .args([cluster.get_genesis_path(), cluster.get_data_directory(validator)]);
    serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
}
