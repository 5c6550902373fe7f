//! Cluster directories and supervision, with a shell script in place of the `orbital` binary.

use orbital_cluster::*;
use orbital_config::{ClientProfile, ConfigFile, GatewayConfig, ValidatorConfig, read_secret_keys};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{NodeId, Signer, ValidatorId};
use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(60);
const SATELLITE: ProcessId = ProcessId::Satellite(NodeId(1));
const VALIDATOR: ProcessId = ProcessId::Validator { center: NodeId(1002), number: ValidatorId(3) };

fn create_options(has_wan: bool) -> ClusterOptions {
    let mut options = ClusterOptions::new(4, 2, ContactPlan::default(), has_wan);
    options.spec = options.spec.with_witness_votes();
    options
}

fn create_temporary_cluster(options: &ClusterOptions) -> (TemporaryDirectory, Cluster) {
    let directory = TemporaryDirectory::create_directory().unwrap();
    let cluster = create_cluster(directory.get_path(), options).unwrap();
    (directory, cluster)
}

#[test]
fn write_keys_that_genesis_names() {
    let (directory, cluster) = create_temporary_cluster(&create_options(true));
    assert_eq!(Cluster::open_directory(directory.get_path()).unwrap().get_process_ids().len(), 1 + 14 + 2 + 4);

    let config = ValidatorConfig::read_file(&cluster.get_config_path(VALIDATOR)).unwrap();
    let registry = config.node.read_genesis().unwrap().registry;
    let expected_keys = &registry.centers[&NodeId(1002)].epochs[0].members[2];
    assert_eq!(&config.node.read_secret_keys().unwrap().get_node_keys(), expected_keys);
    assert_eq!((config.validators.len(), config.gateways.len()), (6, 2));

    let profile = ClientProfile::read_file(&cluster.get_profile_path("operator-2")).unwrap();
    let key = read_secret_keys(&profile.key).unwrap().get_ed25519_key();
    assert!(registry.principals.values().any(|principal| principal.name == "operator-2" && principal.key == key));
    let key = read_secret_keys(&cluster.get_governance_key_path(2)).unwrap().get_ed25519_key();
    assert_eq!(registry.governance_keys.keys[2], key);
}

#[test]
fn generate_different_keys_for_each_cluster() {
    let [(_first_directory, first), (_second_directory, second)] =
        [(); 2].map(|()| create_temporary_cluster(&create_options(true)));
    assert_ne!(first.read_genesis().unwrap().registry, second.read_genesis().unwrap().registry);
}

#[test]
fn remove_temporary_directory_on_drop() {
    let (directory, cluster) = create_temporary_cluster(&create_options(true));
    drop(directory);
    assert!(!cluster.get_directory().exists());
}

#[test]
fn list_no_other_center_without_wan() {
    let (_directory, cluster) = create_temporary_cluster(&create_options(false));
    let gateway = GatewayConfig::read_file(&cluster.get_config_path(ProcessId::Gateway(NodeId(1001)))).unwrap();
    assert!(gateway.gateways.is_empty());
    assert!(gateway.validators.len() == 7 && gateway.validators.iter().all(|peer| peer.center == NodeId(1001)));
    let validator = ValidatorConfig::read_file(&cluster.get_config_path(VALIDATOR)).unwrap();
    assert_eq!(validator.gateways.iter().map(|peer| peer.center).collect::<Vec<_>>(), [NodeId(1002)]);
}

#[test]
fn assign_hosts_in_turn_unless_placed() {
    let hosts: Vec<IpAddr> = (1..=7).map(|index| IpAddr::from([192, 0, 2, index])).collect();
    let placements = vec![("satellite".to_owned(), hosts[6])];
    let options = ClusterOptions { hosts: hosts.clone(), placements, first_port: Some(7000), ..create_options(true) };
    let (_directory, cluster) = create_temporary_cluster(&options);
    assert_eq!(cluster.get_address(VALIDATOR).unwrap(), (hosts[2], 7009).into());
    assert_eq!(cluster.get_address(SATELLITE).unwrap().ip(), hosts[6]);
}

#[test]
fn refuse_to_overwrite_cluster() {
    let (directory, _cluster) = create_temporary_cluster(&create_options(true));
    let result = create_cluster(directory.get_path(), &create_options(true));
    assert!(matches!(result, Err(ClusterError::DirectoryNotEmpty(_))));
}

fn read_process_state(pid: u32) -> Option<char> {
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

#[test]
fn pause_resume_kill_and_restart_process() {
    let (_directory, cluster) = create_temporary_cluster(&create_options(true));
    let mut supervisor = Supervisor::new(&cluster, Path::new("/bin/sh"));
    let start_satellite =
        |supervisor: &mut Supervisor| supervisor.start_process_with(SATELLITE, &["-c", "exec sleep 600"], &[]);
    start_satellite(&mut supervisor).unwrap();
    assert!(matches!(start_satellite(&mut supervisor), Err(ClusterError::AlreadyRunning(_))));
    let pid = supervisor.get_pid(SATELLITE).unwrap();

    supervisor.pause_process(SATELLITE).unwrap();
    assert!(wait_until(TIMEOUT, || read_process_state(pid) == Some('T')));
    supervisor.resume_process(SATELLITE).unwrap();
    assert!(wait_until(TIMEOUT, || read_process_state(pid) == Some('S')));
    supervisor.kill_process(SATELLITE);
    assert_eq!(read_process_state(pid), None);

    // A process outlives the thread that started it, and not the supervisor.
    std::thread::scope(|scope| scope.spawn(|| start_satellite(&mut supervisor).unwrap()).join().unwrap());
    let pid = supervisor.get_pid(SATELLITE).unwrap();
    assert!(wait_until(TIMEOUT, || read_process_state(pid) == Some('S')));
    drop(supervisor);
    assert_eq!(read_process_state(pid), None);
}

#[test]
fn report_log_of_process_that_exits() {
    let (_directory, cluster) = create_temporary_cluster(&create_options(true));
    let mut supervisor = Supervisor::new(&cluster, Path::new("/bin/sh"));
    supervisor.start_process_with(VALIDATOR, &["-c", "echo $CAUSE; exit 3"], &[("CAUSE", "disk is full")]).unwrap();
    let message = supervisor.wait_until_listening(TIMEOUT).unwrap_err().to_string();
    assert!(message.contains("validator-1002-3 exited") && message.contains("disk is full"), "{message}");
}

#[test]
fn keep_counter_of_satellite_that_is_added_again() {
    let (directory, mut cluster) = create_temporary_cluster(&create_options(true));
    let read_counter = || std::fs::read(directory.get_path().join("counters/satellite-4")).unwrap();
    let expected = read_counter();
    cluster.remove_node(NodeId(4)).unwrap();
    let placement =
        orbital_cluster::Placement { hosts: vec![[127, 0, 0, 1].into()], placements: Vec::new(), first_port: None };
    cluster.add_node(NodeId(4), &[ProcessId::Satellite(NodeId(4))], &placement, true).unwrap();
    assert!(!expected.is_empty());
    assert_eq!(read_counter(), expected);
}

#[test]
fn provision_no_satellite_that_is_added_again_without_its_data() {
    let (directory, mut cluster) = create_temporary_cluster(&create_options(true));
    let read_counter = || std::fs::read(directory.get_path().join("counters/satellite-4")).unwrap();
    let expected = read_counter();
    let id = ProcessId::Satellite(NodeId(4));
    cluster.wipe_data(id).unwrap();
    cluster.remove_node(NodeId(4)).unwrap();
    let placement =
        orbital_cluster::Placement { hosts: vec![[127, 0, 0, 1].into()], placements: Vec::new(), first_port: None };
    cluster.add_node(NodeId(4), &[id], &placement, true).unwrap();
    assert!(!orbital_satellite::is_provisioned(&cluster.get_data_directory(id)).unwrap());
    assert_eq!(read_counter(), expected);
}

#[test]
fn keep_settings_of_nodes_that_are_added_again() {
    let (_directory, mut cluster) = create_temporary_cluster(&create_options(true));
    let placement =
        orbital_cluster::Placement { hosts: vec![[127, 0, 0, 1].into()], placements: Vec::new(), first_port: None };
    for node in [NodeId(4), NodeId(1002)] {
        let mut ids = cluster.get_process_ids();
        ids.retain(|id| id.get_center() == Some(node) || *id == ProcessId::Satellite(node));
        for path in ids.iter().map(|id| cluster.get_config_path(*id)) {
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, text.replace("[node]\n", "[node]\nnext_key = \"other.key\"\n")).unwrap();
        }
        cluster.remove_node(node).unwrap();
        cluster.add_node(node, &ids, &placement, true).unwrap();
        for id in ids {
            let text = std::fs::read_to_string(cluster.get_config_path(id)).unwrap();
            assert!(
                text.contains("other.key") && text.contains(&cluster.get_address(id).unwrap().to_string()),
                "{text}"
            );
        }
    }
}
