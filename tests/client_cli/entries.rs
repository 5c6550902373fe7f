//! `orbital submit`, `get` and `log`.

use super::{ALL_NODES, TestCluster, create_command, get_error, get_stdout};
use orbital_protocol::{Hash, create_telecommand_packet};
use serde_json::Value;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _already_exited = self.0.kill();
        self.0.wait().unwrap();
    }
}

#[test]
fn take_an_entry_from_submission_to_an_offline_proof() {
    // The gateway starts later, because it logs the satellites' outcome chains and would shift the indexes.
    let cluster = TestCluster::start_cluster("validator");
    let packets: Vec<_> =
        (0..2_500u16).map(|count| create_telecommand_packet(5, &count.to_be_bytes()).unwrap()).collect();
    cluster.write_file("capture.bin", packets.concat());
    let submitted = cluster.run_json("submit telemetry --satellite 2 --capture capture.bin --as submitter-1");
    assert_eq!((&submitted["status"], &submitted["entry_count"]), (&"ground-final".into(), &2_500.into()));
    let indexes = [(); 2].map(|()| cluster.run_json("submit action handover")["index"].clone());
    assert_eq!(indexes, [2_500, 2_501], "equal entries from two runs are two entries");

    let lines = get_stdout(cluster.run_client("log --from 1000 --count 1200 --json"));
    let digests =
        lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["leaf"]["entry"]["digest"].clone());
    assert!(digests.eq(packets[1000..2200].iter().map(|packet| Value::from(Hash::compute(packet).to_string()))));
    assert_eq!(get_stdout(cluster.run_client("log --from 2500 --follow --count 2")).lines().count(), 2);

    get_stdout(cluster.run_orbital("cluster down"));
    get_stdout(cluster.run_orbital(&format!("cluster up --only {ALL_NODES}")));
    assert_eq!(cluster.run_json("get 2501 --wait --proof proof.json --as auditor")["status"], "root-final");
    assert!(
        get_stdout(cluster.run_orbital("verify proof.json --genesis cluster/genesis.json")).starts_with("root-final")
    );
}

#[test]
fn end_log_at_its_initial_size_while_entries_arrive() {
    let cluster = TestCluster::start_cluster("validator");
    let packets: Vec<_> =
        (0..2_000u16).map(|count| create_telecommand_packet(5, &count.to_be_bytes()).unwrap()).collect();
    cluster.write_file("capture.bin", packets.concat());
    cluster.run_json("submit telemetry --satellite 2 --capture capture.bin");
    let mut reader = create_command(cluster.directory.path(), "log --json").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    // The full pipe blocks the reader until this entry is logged.
    cluster.run_json("submit action later");
    assert_eq!(1 + lines.count(), 2_000);
    assert!(reader.wait().unwrap().success());
}

#[test]
fn keep_nodes_running_when_their_output_is_unwritable() {
    let cluster = TestCluster::start_cluster("emulator");
    let open_full_device = || File::options().write(true).open("/dev/full").unwrap();
    let mut nodes = Vec::new();
    for entry in std::fs::read_dir(cluster.directory.path().join("cluster")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if let Some((role @ ("validator" | "gateway" | "satellite"), _)) = name.split_once('-') {
            let mut command =
                create_command(cluster.directory.path(), &format!("{role} --config cluster/{name}/node.toml"));
            nodes.push(KilledOnDrop(command.stdout(open_full_device()).stderr(open_full_device()).spawn().unwrap()));
        }
    }
    let index = cluster.run_json("submit action note")["index"].clone();
    assert_eq!(cluster.run_json(&format!("get {index} --wait"))["status"], "root-final");
    assert!(nodes.iter_mut().all(|node| node.0.try_wait().unwrap().is_none()));
}

#[test]
fn name_the_cause_of_each_failure() {
    let cluster = TestCluster::start_cluster("validator");
    for (arguments, expected) in [
        ("get 0", "no entry at index 0"),
        ("get 0 --epoch 3", "no epoch 3"),
        ("get 0 --center 1009", "center 1009"),
        ("get 0 --as nobody", "`nobody`"),
        ("get 0 --cluster missing", "--profile"),
        ("submit action note --as auditor", "roles"),
        ("submit telemetry --satellite 1 missing.bin", "missing.bin"),
        ("submit telemetry --satellite 1001 plan.ionrc", "satellite number"),
        ("submit record --satellite 1 abc", "hexadecimal"),
        ("command issue --satellite 9 --apid 16 --data 01", "satellite 9 is not in the fleet"),
        ("command issue --satellite 1 --apid 16 --data 01 --valid-for 400d", "validity window"),
        ("command issue --satellite 1 --apid 16 --data 01 --as submitter-1", "needs the role Operator"),
        (&format!("command approve {} --as auditor", Hash::default()), "needs the role Approver"),
        ("command status 428e883371d1", "64 hexadecimal digits"),
        ("command issue --satellite 1 --image plan.ionrc", "gateway 1001"),
    ] {
        let error = get_error(cluster.run_client(arguments));
        assert!(error.contains(expected), "`{arguments}` printed: {error}");
    }
    let warning = cluster.run_client("submit telemetry --satellite 9 plan.ionrc").stderr;
    assert!(String::from_utf8(warning).unwrap().contains("satellite 9 is not in the fleet"));
    assert_eq!(get_error(cluster.run_client("submit action note --as auditor")).matches("roles").count(), 1);
    for (arguments, expected) in [
        ("serve --cluster missing", "`missing` is not a cluster directory"),
        ("audit missing --genesis cluster/genesis.json", "missing is not an existing directory"),
        ("audit cluster/validator-1001-1 --genesis cluster/genesis.json", "cluster/validator-1001-1/data"),
    ] {
        let error = get_error(cluster.run_orbital(arguments));
        assert!(error.contains(expected), "`{arguments}` printed: {error}");
    }
    get_stdout(cluster.run_orbital("cluster down"));
    assert!(get_error(cluster.run_orbital("get 0 --timeout 200ms")).contains("is the cluster up?"));
}

#[test]
fn log_capture_only_in_its_stated_layout() {
    let cluster = TestCluster::start_cluster("validator");
    let packet = [0x09, 0x80, 0xc0, 0x00, 0x00, 0x01, 0xaa, 0x00];
    cluster.write_file("capture.bin", [&[0x60, 0xf0][..], &packet].concat().repeat(3));
    let submit_capture = "submit telemetry --satellite 1 --capture capture.bin";
    assert!(get_error(cluster.run_client(submit_capture)).contains("--prefix-bytes"));
    assert_eq!(cluster.run_json("checkpoint")["checkpoint"]["size"], 0);
    assert_eq!(cluster.run_json(&format!("{submit_capture} --prefix-bytes 2"))["entry_count"], 3);
    get_stdout(cluster.run_client("submit record --satellite 1 0x18,0x10,0XC0"));
    let log = get_stdout(cluster.run_client("log --json"));
    assert_eq!(log.matches(&orbital_protocol::Hash::compute(&packet).to_string()).count(), 3);
    assert!(log.contains(r#""1810c0""#), "{log}");
}
