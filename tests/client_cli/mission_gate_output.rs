//! `orbital mission-gate` with an output that nobody reads.

use super::{TestCluster, create_command};
use orbital_cluster::ChildProcess;
use orbital_protocol::{HOUSEKEEPING_APID, create_telecommand_packet};
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn issue_telecommands_while_standard_output_is_blocked() {
    let cluster = TestCluster::start_cluster("validator");
    cluster.write_file("gate.toml", "version = 1\ncommand = [{satellite = 1, input.udp = '127.0.0.1:0'}]");
    let (reader, mut writer) = UnixStream::pair().unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = create_command(cluster.directory.path(), "mission-gate --config gate.toml --json --timeout 2min");
    command.stdout(OwnedFd::from(writer.try_clone().unwrap()));
    let _gate = ChildProcess::spawn_command(command).unwrap();
    let mut events = BufReader::new(reader).lines().filter_map(|line| line.unwrap().parse::<Value>().ok());
    let ports = events.next().unwrap()["ports"].take();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();

    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for tag in 0..2 {
        let packet = create_telecommand_packet(HOUSEKEEPING_APID, &[tag]).unwrap();
        socket.send_to(&packet, ports["command"][0]["input"]["udp"].as_str().unwrap()).unwrap();
    }
    let count_commands = || {
        let log = cluster.run_client("log --from 0 --json --as auditor").stdout;
        String::from_utf8_lossy(&log).matches(r#""kind":"command""#).count()
    };
    assert!(orbital_cluster::wait_until(TIMEOUT, || count_commands() == 2), "the gate has stopped");
    assert_eq!(events.filter(|event| event["event"] == "command-logged").take(2).count(), 2);
}
