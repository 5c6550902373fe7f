//! Conflicts, consent and attachments on the command line.

use super::{TestCluster, get_error, get_stdout};
use serde_json::json;

const CDM: &str = "\u{feff}CCSDS_CDM_VERS = 1.0\r\nTCA = 2031-05-04T12:00:00.000\r\nMISS_DISTANCE = 55 [m]\r\n";

#[test]
fn show_conflict_and_conjunction_and_approve_only_with_consent() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let burn = "--satellite 3 --apid 0x100 --data 01 --valid-for 25d --tolerance 1d";
    let first = cluster.approve_new_command(&format!("{burn} --execute-at +20d"));
    assert_eq!(cluster.run_json(&format!("command issue {burn} --execute-at +10d"))["conflicts"], json!([]));

    cluster.write_file("warning.cdm", CDM);
    let issue = format!("command issue {burn} --execute-at +20d --attach warning.cdm --center 1002 --as operator-2");
    let [draft, second] = [format!("{issue} --dry-run"), issue].map(|arguments| cluster.run_json(&arguments));
    for report in [&draft, &second] {
        assert_eq!((&report["conflicts"], &report["may_have_more_conflicts"]), (&json!([first]), &json!(false)));
        assert_eq!(report["attachments"][0]["conjunction"]["miss_distance_m"], 55.0);
    }
    let second = second["id"].as_str().unwrap();
    let text = get_stdout(cluster.run_client(&format!("command status {second}")));
    assert!(text.contains(&first) && text.contains("closest approach at 2031-05-04T12:00:00Z"), "{text}");
    let error = get_error(cluster.run_client(&format!("command approve {second}")));
    assert!(error.contains(&first) && error.contains("--allow-conflicts"), "{error}");
    assert_eq!(cluster.run_json(&format!("command approve {second} --allow-conflicts"))["is_authorized"], true);
    assert_eq!(cluster.run_json(&format!("command status {first}"))["conflicts"], json!([second]));

    let save = format!("command attachments {second} --output-directory saved");
    cluster.run_json(&save);
    assert_eq!(std::fs::read_to_string(cluster.directory.path().join("saved/warning.cdm")).unwrap(), CDM);
    let text = get_stdout(cluster.run_orbital("verify saved/warning.cdm.proof.json --genesis cluster/genesis.json"));
    assert!(text.contains("miss distance 55 m"), "{text}");
    assert!(get_error(cluster.run_client(&save)).contains("cannot create"));
    cluster.write_file("large.pdf", vec![0; 64_001]);
    assert!(
        get_error(cluster.run_client(&format!("command issue {burn} --execute-at +1d --attach large.pdf")))
            .contains("64001 bytes")
    );
}

#[test]
fn find_conflict_of_stopped_center_at_its_mirror() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let burn = "--satellite 3 --apid 0x100 --data 01 --valid-for 25d --tolerance 1d";
    let first = cluster.run_json(&format!("command issue {burn} --execute-at +20d"))["id"].as_str().unwrap().to_owned();
    cluster.run_json(&format!("command approve {first} --as operator-2 --center 1002"));
    let issue_burn = |time| cluster.run_json(&format!("command issue {burn} --execute-at {time}"))["id"].clone();
    let [overlapping, separate] = ["+20d", "+10d"].map(issue_burn);
    let is_mirrored = || {
        get_stdout(cluster.run_orbital("cluster down"));
        get_stdout(cluster.run_orbital("cluster up --only validator-1001,gateway-1001"));
        let is_mirrored = cluster.run_json(&format!("command status {first}"))["is_authorized"] == true;
        if !is_mirrored {
            get_stdout(cluster.run_orbital("cluster down"));
            get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
            // The mirror reads the log while the lookup runs.
            cluster.run_json(&format!("command status {first}"));
        }
        is_mirrored
    };
    assert!(orbital_cluster::wait_until(std::time::Duration::from_secs(120), is_mirrored));
    let approve_burn = |id: &serde_json::Value| {
        cluster.run_client(&format!("command approve {} --as operator-2", id.as_str().unwrap()))
    };
    let error = get_error(approve_burn(&overlapping));
    assert!(error.contains(&first) && error.contains("--allow-conflicts"), "{error}");
    get_stdout(approve_burn(&separate));
}

#[test]
fn approve_only_one_of_two_overlapping_burns_at_a_time() {
    let cluster = TestCluster::create_with_passes(2);
    get_stdout(cluster.run_orbital("cluster up --only validator,gateway"));
    let issue_burns = |day: u32| {
        [1001, 1002].map(|center| {
            let burn =
                format!("--satellite 3 --apid 0x100 --data 01 --valid-for 25d --tolerance 12h --execute-at +{day}d");
            cluster.run_json(&format!("command issue {burn} --center {center}"))["id"].as_str().unwrap().to_owned()
        })
    };
    let approve_burn =
        |id: &str, center: u16| cluster.run_client(&format!("command approve {id} --as operator-2 --center {center}"));

    // The first approval has passed its check, and is not logged yet.
    let [first, second] = issue_burns(20);
    cluster.run_operator(async |client| {
        let center = orbital_protocol::NodeId::FIRST_CENTER;
        let report = client.get_command_report(center, first.parse().unwrap()).await.unwrap();
        let announcement =
            client.check_conflicts(center, std::slice::from_ref(&report), report.logged_at).await.unwrap();
        let error = get_error(approve_burn(&second, 1002));
        assert!(error.contains(&first) && error.contains("someone is approving"), "{error}");
        announcement.withdraw_commands().await;
    });
    // Neither a withdrawn nor a refused approval keeps its announcement.
    get_error(cluster.run_client(&format!("command approve {first}")));
    get_stdout(approve_burn(&second, 1002));

    for day in [10, 12, 14] {
        let [first, second] = issue_burns(day);
        let outputs = std::thread::scope(|scope| {
            let other = scope.spawn(|| approve_burn(&first, 1001));
            [approve_burn(&second, 1002), other.join().unwrap()]
        });
        assert!(!outputs.iter().all(|output| output.status.success()), "{outputs:?}");
    }
}
