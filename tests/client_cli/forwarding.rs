//! A satellite that forwards commands over UDP. The test plays the command handler.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};
use orbital_cluster::{Cluster, ProcessId};
use orbital_protocol::{BURN_APID, Hash, NodeId, create_telecommand_packet};
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::path::PathBuf;

/// Starts a cluster whose satellite 3 forwards to `handler`. Also returns the path of its configuration.
fn start_forwarding_cluster(handler: &UdpSocket) -> (TestCluster, PathBuf) {
    let cluster = TestCluster::create_cluster();
    let path = Cluster::open_directory(&cluster.directory.path().join("cluster"))
        .unwrap()
        .get_config_path(ProcessId::Satellite(NodeId(3)));
    let table =
        format!("\n[forwarding]\naddress = \"{}\"\nimage_directory = \"images\"\n", handler.local_addr().unwrap());
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &table).unwrap();
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    (cluster, path)
}

/// No code of this project sees the datagram; see `journal/bug-command-port-has-no-sender.md`.
#[test]
#[should_panic(expected = "the handler has received a burn that bypassed the gate")]
fn deliver_no_datagram_of_another_sender_to_the_command_handler() {
    let handler = UdpSocket::bind("127.0.0.1:0").unwrap();
    handler.set_nonblocking(true).unwrap();
    let (cluster, _) = start_forwarding_cluster(&handler);
    let burn = create_telecommand_packet(BURN_APID, &[1]).unwrap();
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&burn, handler.local_addr().unwrap()).unwrap();
    get_stdout(cluster.run_client("command issue --satellite 3 --apid 16 --data 0102 --wait"));
    let mut buffer = [0; 768];
    let size = handler.recv(&mut buffer).unwrap();
    assert_ne!(buffer[..size], burn, "the handler has received a burn that bypassed the gate");
}

#[test]
fn forward_each_released_packet_once_and_report_no_execution() {
    let handler = UdpSocket::bind("127.0.0.1:0").unwrap();
    handler.set_nonblocking(true).unwrap();
    let (cluster, path) = start_forwarding_cluster(&handler);
    let issue_command = |options: &str| {
        cluster.run_json(&format!("command issue --satellite 3 {options}"))["id"].as_str().unwrap().to_owned()
    };
    let approve_command = |id: &str| cluster.run_json(&format!("command approve {id} --as operator-2 --wait"));
    let receive_packet = || {
        let mut buffer = [0; 768];
        handler.recv(&mut buffer).map(|size| buffer[..size].to_vec()).map_err(|error| error.kind())
    };

    let burn = issue_command("--apid 0x100 --data 0102");
    let successor = issue_command(&format!("--apid 16 --data 030405 --after {burn}"));
    let too_long =
        cluster.run_client(&format!("command issue --satellite 3 --apid 16 --data {} --wait", "00".repeat(763)));
    assert!(get_error(too_long).contains("ended as failed"));
    assert_eq!(receive_packet(), Err(ErrorKind::WouldBlock));

    assert_eq!(approve_command(&burn)["stage"], "forwarded");
    assert_eq!(cluster.run_json(&format!("command status {successor} --wait"))["stage"], "forwarded");
    assert_eq!(receive_packet(), Ok(vec![0x11, 0x00, 0xc0, 0x00, 0, 1, 1, 2]));
    assert_eq!(receive_packet(), Ok(vec![0x10, 0x10, 0xc0, 0x00, 0, 2, 3, 4, 5]));
    assert!(get_error(cluster.run_client(&format!("command cancel {burn}"))).contains("too late"));

    let image = vec![7; 2_000];
    cluster.write_file("image.bin", &image);
    assert_eq!(approve_command(&issue_command("--image image.bin"))["stage"], "forwarded");
    let image_path = path.with_file_name("images").join(&Hash::compute(&image).to_string()[..16]);
    assert_eq!(std::fs::read(image_path).unwrap(), image);
    assert_eq!(receive_packet(), Err(ErrorKind::WouldBlock));

    // A socket that is connected to itself keeps the port, and the kernel rejects every other sender.
    handler.connect(handler.local_addr().unwrap()).unwrap();
    let rejected = cluster.run_client("command issue --satellite 3 --apid 16 --data 0607 --wait");
    assert!(get_error(rejected).contains("ended as failed"));
}
