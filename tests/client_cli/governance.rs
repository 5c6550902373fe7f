//! `orbital governance`.

use crate::{TestCluster, get_error, get_stdout};

#[test]
fn keep_the_operation_usable_after_signing_with_a_wrong_key() {
    let cluster = TestCluster::start_cluster("validator");
    let sign_operation = |key: &str| {
        cluster.run_orbital(&format!("governance sign change.json --key {key} --genesis cluster/genesis.json"))
    };
    get_stdout(cluster.run_orbital("key generate new.key"));
    get_stdout(
        cluster.run_client("governance draft change.json set-principal 20 new.key.pub --name new --roles auditor"),
    );

    assert!(get_error(sign_operation("new.key")).contains("new.key is not one of the 3 governance keys"));
    assert!(get_stdout(sign_operation("cluster/governance/governor-1.key")).contains("1 of 2 required signatures"));
    get_stdout(sign_operation("cluster/governance/governor-2.key"));
    assert!(get_stdout(cluster.run_client("governance submit change.json")).starts_with("Logged"));
}
