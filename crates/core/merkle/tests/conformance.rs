//! Known-answer tests. `RFC6962_VECTORS` names the vector file, which is third-party data.

use orbital_merkle::*;
use serde_json::Value;

fn parse_hash(value: &Value) -> Option<Hash> {
    value.as_str().unwrap().parse().ok()
}

fn parse_proof(case: &Value) -> Option<Vec<Hash>> {
    case["proof"].as_array().unwrap().iter().map(parse_hash).collect()
}

fn check_inclusion(case: &Value) -> Option<()> {
    let index = case["leaf_index"].as_u64().unwrap();
    let tree_size = case["tree_size"].as_u64().unwrap();
    verify_inclusion(
        parse_hash(&case["leaf_hash"])?,
        index,
        tree_size,
        &parse_proof(case)?,
        parse_hash(&case["root_hash"])?,
    )
    .ok()
}

fn check_consistency(case: &Value) -> Option<()> {
    let old_size = case["old_size"].as_u64().unwrap();
    let new_size = case["new_size"].as_u64().unwrap();
    let old_root = parse_hash(&case["old_root_hash"])?;
    let new_root = parse_hash(&case["new_root_hash"])?;
    verify_consistency(old_size, new_size, &parse_proof(case)?, old_root, new_root).ok()
}

/// The test runs if `RFC6962_VECTORS` names a file, and is reported as ignored otherwise.
fn main() {
    let path = std::env::var_os("RFC6962_VECTORS");
    let is_ignored = path.is_none();
    let trial = libtest_mimic::Trial::test("match_rfc6962_vectors", || {
        match_rfc6962_vectors(path.ok_or("RFC6962_VECTORS is not set")?);
        Ok(())
    });
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), vec![trial.with_ignored_flag(is_ignored)]).exit();
}

fn match_rfc6962_vectors(path: std::ffi::OsString) {
    let vectors: Value = serde_json::from_str(&std::fs::read_to_string(path).unwrap()).unwrap();
    let list_cases = |name: &str| {
        let cases = vectors[name].as_array().unwrap();
        assert!(!cases.is_empty(), "{name} has no cases");
        cases
    };
    for case in list_cases("tree_roots") {
        let leaves = case["leaves"].as_array().unwrap().iter();
        let tree: MemoryTree = leaves.map(|leaf| hash_leaf(&hex::decode(leaf.as_str().unwrap()).unwrap())).collect();
        assert_eq!(Some(tree.compute_root()), parse_hash(&case["expected_root_hash"]), "{}", case["name"]);
    }
    for case in list_cases("inclusion") {
        assert_eq!(check_inclusion(case).is_some(), case["expected_valid"], "{}", case["name"]);
    }
    for case in list_cases("consistency") {
        assert_eq!(check_consistency(case).is_some(), case["expected_valid"], "{}", case["name"]);
    }
}
