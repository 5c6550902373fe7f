//! Endorsed checkpoints on real processes: an absent endorser, the switch of the mode, and the migration of a96668e5.

use super::data::{CURRENT_BINARY, get_released_binary};
use super::upgrade::{CENTERS, Fleet, TIMEOUT, write_plan};
use orbital_client::Client;
use orbital_cluster::{ChildProcess, Cluster, wait_until};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::NodeId;
use serde_json::Value;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

fn start_fleet(binary: &str) -> (Fleet, BTreeMap<String, ChildProcess>) {
    let fleet = Fleet::new(binary.to_owned());
    write_plan(&fleet.data);
    fleet.run_client(
        "cluster init --satellite-count 4 --center-count 2 --finality witness --plan plan.ionrc --speed 240",
    );
    let mut nodes = BTreeMap::new();
    fleet.restart_nodes(&mut nodes, "", binary);
    (fleet, nodes)
}

impl Fleet {
    /// Executes a burn, and returns the proof of its root finality that a reader got first.
    fn prove_burn(&self) -> Value {
        let id = self.approve_command(2, "--apid 0x100 --data 01");
        let report = self.run_json(&format!("command status {id}"));
        let index = report["location"]["index"].as_u64().unwrap();
        self.run_json(&format!("get {index} --center {} --wait --proof proof.json", CENTERS[0]));
        self.wait_for_stage(&id, "executed");
        serde_json::from_str::<Value>(&self.data.read_text("proof.json")).unwrap()["root_record"].take()
    }

    /// A busy machine can let the final head overtake the reader, so this takes as many burns as it needs.
    fn wait_for_witnessed_proof(&self) -> Value {
        let mut proof = Value::Null;
        let has_witnessed_proof = wait_until(TIMEOUT, || {
            proof = self.prove_burn();
            is_witnessed(&proof)
        });
        assert!(has_witnessed_proof, "{proof}");
        proof
    }

    fn create_client(&self) -> Client {
        let cluster = Cluster::open_directory(&self.data.get_path("cluster")).unwrap();
        Client::from_profile(&ClientProfile::read_file(&cluster.get_profile_path("operator-1")).unwrap()).unwrap()
    }

    fn wait_for_absent_endorsers(&self, expected: &[NodeId]) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _context = runtime.enter();
        let client = self.create_client();
        let read_status = || runtime.block_on(client.get_gateway_status(NodeId(CENTERS[0])));
        let is_expected = || read_status().is_ok_and(|status| status.warnings.absent_endorsers == expected);
        assert!(wait_until(TIMEOUT, is_expected), "expected {expected:?}: {:?}", read_status());
    }

    /// Returns 0 without endorsers.
    fn read_endorsement_threshold(&self) -> u8 {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _context = runtime.enter();
        let client = self.create_client();
        let is_refreshed = || runtime.block_on(client.refresh_head(NodeId(CENTERS[0]))).is_ok();
        assert!(wait_until(TIMEOUT, is_refreshed));
        client.get_session().get_head().state.registry.get_endorsers().threshold
    }
}

fn is_witnessed(root_record: &Value) -> bool {
    root_record["head"]["certificate"]["phase"] == "witness"
}

#[test]
fn fall_back_to_two_phases_without_an_endorser_and_switch_the_mode() {
    let (fleet, mut nodes) = start_fleet(CURRENT_BINARY);
    assert_eq!(fleet.wait_for_witnessed_proof()["record"]["is_endorsed"], true);

    nodes.retain(|name, _| !name.starts_with("validator-1002"));
    let proof = fleet.prove_burn();
    assert!(!is_witnessed(&proof) && proof["record"]["is_endorsed"].is_null(), "{proof}");
    fleet.wait_for_absent_endorsers(&[NodeId(1002)]);
    // Two validators lose their endorsement records, and five suffice.
    for (number, copy_index) in [1, 2].into_iter().flat_map(|number| (0..3).map(move |index| (number, index))) {
        let path = format!("cluster/validator-1002-{number}/data/endorsements.{copy_index}");
        std::fs::remove_file(fleet.data.get_path(&path)).unwrap();
    }
    fleet.restart_nodes(&mut nodes, "validator-1002", CURRENT_BINARY);
    fleet.wait_for_absent_endorsers(&[]);
    fleet.wait_for_witnessed_proof();

    for (action, message) in
        [("enable-witness-votes", "already enabled"), ("set-endorsers 1001", "endorser_count is 1")]
    {
        let error =
            fleet.data.try_orbital(&format!("governance draft refused.json {action} --timeout 120s")).unwrap_err();
        assert!(error.contains(message), "{error}");
    }
    fleet.apply_action("disable-witness-votes");
    assert_eq!(fleet.read_endorsement_threshold(), 0);
    assert!(!is_witnessed(&fleet.prove_burn()));
    fleet.apply_action("set-endorsers 1002 1001");
    assert_eq!(fleet.wait_for_witnessed_proof()["record"]["is_endorsed"], true);
}

#[test]
#[ignore = "needs ORBITAL_RELEASED_BINARY"]
fn upgrade_fleet_with_plain_witness_votes_to_endorsers() {
    let (fleet, mut nodes) = start_fleet(&get_released_binary());
    assert_eq!(fleet.wait_for_witnessed_proof()["record"]["is_endorsed"], Value::Null);
    std::fs::copy(fleet.data.get_path("proof.json"), fleet.data.get_path("plain.json")).unwrap();
    fleet.restart_nodes(&mut nodes, "", CURRENT_BINARY);
    fleet.has_current_clients.store(true, SeqCst);
    assert_eq!(fleet.wait_for_witnessed_proof()["record"]["is_endorsed"], Value::Null);

    (1..=4).for_each(|satellite| fleet.wait_for_version(satellite, orbital_protocol::SOFTWARE_VERSION));
    fleet.apply_action("enable-format");
    assert_eq!(fleet.read_endorsement_threshold(), 2);
    assert_eq!(fleet.wait_for_witnessed_proof()["record"]["is_endorsed"], true);
    fleet.run_client("verify plain.json --genesis cluster/genesis.json");
}
