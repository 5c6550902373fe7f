//! Released proofs, stores and backups, without a running node.

use super::data::{FORMAT_VERSIONS, ReleasedData};

const GENESIS: &str = "--genesis cluster/genesis.json";

#[test]
fn verify_released_proof_files() {
    FORMAT_VERSIONS.into_iter().for_each(verify_proof_files);
}

fn verify_proof_files(version: &str) {
    let data = ReleasedData::unpack_archive(version);
    for (name, status) in
        [("ground-final", "ground-final"), ("root-final", "root-final"), ("root-final-after-handover", "root-final")]
    {
        let output = data.run_orbital(&format!("verify proofs/{name}.json {GENESIS}"));
        assert!(output.contains(status), "{name}: {output}");
    }
}

#[test]
fn audit_restore_and_extend_released_backup() {
    FORMAT_VERSIONS.into_iter().for_each(audit_restore_and_extend_backup);
}

fn audit_restore_and_extend_backup(version: &str) {
    let data = ReleasedData::unpack_archive(version);
    let audit_source = |source: &str| data.run_json(&format!("audit {source} {GENESIS} --offline"))["logs"].clone();
    let store = audit_source("cluster/validator-1001-1/data");
    let backup = audit_source("backup");
    assert_eq!(backup[0]["root_final_count"], data.read_text("expected/log-1001-0.jsonl").lines().count());
    assert_eq!(backup[0], store[0]);

    std::fs::remove_dir_all(data.get_path("cluster/validator-1001-2/data")).unwrap();
    data.run_orbital("store restore --config cluster/validator-1001-2/node.toml --from backup");
    assert_eq!(audit_source("cluster/validator-1001-2/data"), backup);

    data.run_orbital("store backup --config cluster/validator-1001-1/node.toml --to backup");
    assert_eq!(audit_source("backup")[1]["root_final_count"], store[1]["root_final_count"]);
}
