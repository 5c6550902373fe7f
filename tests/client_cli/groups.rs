//! `orbital command issue --replaces`, alternatives and `orbital command select`.

use super::{ALL_NODES, TestCluster, get_error, get_stdout};

#[test]
fn run_one_command_of_each_group_and_prove_which() {
    let cluster = TestCluster::start_cluster(ALL_NODES);
    let approve_burn = |options: &str| cluster.approve_new_command(&format!("--apid 0x100 --data 01 {options}"));
    let wait_for_stage = |id: &str, stage: &str| cluster.wait_for_status(id, |status| status["stage"] == stage);

    let original = approve_burn("--satellite 3 --execute-at +40h");
    let default = approve_burn("--satellite 2 --execute-at +40h");
    let alternatives = [(); 2].map(|()| approve_burn(&format!("--satellite 2 --alternative-to {default}")));
    wait_for_stage(&original, "accepted");
    assert_eq!(cluster.run_json(&format!("command countersign {original}"))["result"], "already-signed");
    let issue_options = format!("command issue --apid 0x100 --data 02 --replaces {original}");
    let error = get_error(cluster.run_client(&format!("{issue_options} --satellite 2")));
    assert!(error.contains("another satellite"), "{error}");
    let replacement = approve_burn(&format!("--satellite 3 --replaces {original}"));
    wait_for_stage(&replacement, "executed");
    let status = wait_for_stage(&original, "replaced");
    assert!(status["explanation"]["text"].as_str().unwrap().contains(&replacement), "{status:#}");
    assert!(get_error(cluster.run_client(&format!("{issue_options} --satellite 3"))).contains("too late"));

    let status = wait_for_stage(&alternatives[1], "accepted");
    assert_eq!(status["explanation"]["awaited"], "selection");
    assert_eq!(status["explanation"]["is_run_unknown"], false);
    let select = format!("command select {}", alternatives[1]);
    let request = cluster.run_json(&select);
    assert_eq!(request["result"], "awaiting-approval");
    assert_eq!(cluster.run_json(&select), request);
    let selection = cluster.run_json(&format!("{select} --as operator-2 --wait"));
    assert_eq!(selection["result"], "selected");
    for (id, stage) in [(&alternatives[1], "executed"), (&alternatives[0], "not-selected"), (&default, "replaced")] {
        wait_for_stage(id, stage);
    }

    let original = approve_burn("--satellite 1 --not-before +400h");
    let replacement = approve_burn(&format!("--satellite 1 --not-before +401h --replaces {original}"));
    wait_for_stage(&original, "replaced");
    let output = cluster.run_client(&format!("command cancel {replacement}"));
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("{original} is replaced")), "{output:?}");

    let predecessor = approve_burn("--satellite 4 --execute-at +30h");
    let successor = approve_burn(&format!("--satellite 4 --execute-at +40h --after {predecessor}"));
    let issue_options = format!("command issue --satellite 4 --apid 0x100 --data 02 --replaces {successor}");
    let replacement = cluster.run_json(&format!("{issue_options} --execute-at +35h"));
    assert_eq!(replacement["command"]["order"]["predecessor"], predecessor.as_str());
    assert!(get_error(cluster.run_client(&format!("{issue_options} --execute-at +20h"))).contains("could never run"));

    let start = std::time::Instant::now();
    let text = loop {
        cluster.run_client("command history --satellite 2 --proof history.json");
        let output = cluster.run_orbital("verify history.json --genesis cluster/genesis.json");
        let text = String::from_utf8(output.stdout).unwrap();
        if text.contains("only if selected") && text.contains(&format!("select {}", alternatives[1])) {
            break text;
        }
        assert!(start.elapsed().as_secs() < 300, "{text}");
        std::thread::sleep(std::time::Duration::from_millis(500));
    };
    assert!(!text.contains(&alternatives[0][..12]), "{text}");
    let text = get_stdout(cluster.run_client(&format!("command status {default}")));
    assert!(text.contains(&format!("alternative: executed ({})", alternatives[1])), "{text}");
}
