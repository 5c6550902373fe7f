//! One operator floods signed commands: the index, and the memory of a validator and of `orbital serve`.

use super::{TestCluster, create_command, get_stdout};
use orbital_client::Client;
use orbital_config::{ClientProfile, ConfigFile, read_secret_keys};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::{fs, ops::Range, path::Path};

async fn log_commands(cluster: &TestCluster, operator: &str, nonces: Range<u32>) {
    let directory = cluster.directory.path().join("cluster/clients").join(operator);
    let keys = read_secret_keys(&directory.join("secret.key")).unwrap();
    let client = Client::from_profile(&ClientProfile::read_file(&directory.join("profile.toml")).unwrap()).unwrap();
    let create_entry = |nonce: u32| {
        let mut command = SignedCommand::create_unsigned(create_order(nonce));
        command.add_signature(client.get_session().get_context(), client.get_principal().unwrap(), &keys);
        Entry::Command(Box::new(command))
    };
    let submitter = client.open_submitter(NodeId::FIRST_CENTER);
    for batch in Vec::from_iter(nonces.map(create_entry)).chunks(1_100) {
        submitter.submit_entries(batch.to_vec()).await.unwrap();
    }
}

fn create_order(nonce: u32) -> CommandOrder {
    TestFleet::create_order(NodeId(4), HOUSEKEEPING_APID, nonce.into())
}

/// Returns the anonymous resident memory of the first process in `directory` whose arguments contain `argument`.
fn read_memory(directory: &Path, argument: &str) -> Option<String> {
    fs::read_dir("/proc").ok()?.flatten().find_map(|process| {
        let arguments =
            fs::read_to_string(process.path().join("cmdline")).ok().filter(|text| text.contains(argument))?;
        let is_in_directory = arguments.contains(directory.to_str()?)
            || fs::read_link(process.path().join("cwd")).ok()?.starts_with(directory);
        if !is_in_directory {
            return None;
        }
        let status = fs::read_to_string(process.path().join("status")).ok()?;
        status.lines().find_map(|line| Some(line.strip_prefix("RssAnon:")?.trim().to_owned()))
    })
}

/// A validator reads the control entries of a commit from its log, 1,024 at a time.
#[test]
fn index_every_command_of_a_commit_that_exceeds_one_page() {
    let cluster = TestCluster::create_with_passes(1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    runtime.block_on(log_commands(&cluster, "operator-1", 0..1_101));
    for id in [0, 1_023, 1_024, 1_099, 1_100].map(|nonce| create_order(nonce).compute_id().to_string()) {
        assert!(get_stdout(cluster.run_orbital(&format!("command status {id} --json"))).contains(&id));
    }
}

#[test]
#[ignore = "a benchmark; it needs curl and Linux"]
fn measure_memory_under_flood() {
    let cluster = TestCluster::create_with_passes(1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let directory = cluster.directory.path();
    get_stdout(cluster.run_orbital("cluster up --only validator"));
    runtime.block_on(log_commands(&cluster, "operator-2", 0..1));
    let header = format!("Authorization: Bearer {}", get_stdout(cluster.run_orbital("token")).trim());
    let mut server = create_command(directory, "serve --listen 127.0.0.1:0").stdout(Stdio::piped()).spawn().unwrap();
    let banner = BufReader::new(server.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let fetch_json = |path: &str| {
        let url = format!("{}{path}", banner.rsplit(' ').next().unwrap());
        let output = Command::new("curl").args(["--silent", "--header", &header, &url]).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        for command_count in (50_000..=250_000).step_by(50_000) {
            runtime.block_on(log_commands(&cluster, "operator-1", command_count - 49_999..command_count + 1));
            let last_id = create_order(command_count).compute_id().to_string();
            assert!((0..100).any(|_| fetch_json("/v1/commands?center=1001&limit=1")["items"][0]["id"] == last_id));
            let memory = ["validator-1001-1", "serve"].map(|argument| read_memory(directory, argument));
            println!("command_count {command_count}: validator and server {memory:?}");
        }
        let page = fetch_json("/v1/commands?order=ascending&limit=1");
        assert_eq!(page["items"][0]["id"], create_order(0).compute_id().to_string());
        assert!(page["is_complete"] == false && page["unread_logs"].to_string().contains("principals [1]"), "{page}");
        let evicted_id = create_order(1).compute_id().to_string();
        assert_eq!(fetch_json(&format!("/v1/commands/{evicted_id}"))["id"], evicted_id);
    }));
    server.kill().unwrap();
    server.wait().unwrap();
    result.unwrap();
    for command_count in (400_000..=1_000_000).step_by(150_000) {
        runtime.block_on(log_commands(&cluster, "operator-1", command_count - 149_999..command_count + 1));
        println!("command_count {command_count}: validator {:?}", read_memory(directory, "validator-1001-1"));
    }
}

#[test]
fn refuse_cancellations_beyond_the_limit_of_one_operator_and_satellite() {
    let cluster = TestCluster::start_cluster("validator");
    let (logged_count, error) = cluster.run_operator(async |client| {
        let submitter = client.open_submitter(NodeId::FIRST_CENTER);
        for index in 0..256 {
            let targets =
                (100 * index..100 * (index + 1)).map(|nonce| CancellationTarget::from_order(&create_order(nonce)));
            let order = CommandOrder::create_cancellations([0; 16], NodeId(4), targets.collect()).remove(0);
            let id = order.compute_id();
            if let Err(error) = submitter.issue_command(order).await {
                return (100 * index, error);
            }
            // Validators count an entry once they have indexed it.
            client.get_command_report(NodeId::FIRST_CENTER, id).await.unwrap();
        }
        panic!("the validators have refused none of 25,600 targets");
    });
    assert!(logged_count >= 7_500, "logged_count is {logged_count}");
    assert!(error.to_string().contains("too many cancellations"), "{error}");

    let cancel_command = |satellite: u16, operator: &str| {
        let report = cluster.run_json(&format!("command issue --satellite {satellite} --apid 16 --data 01"));
        cluster.run_client(&format!("command cancel {} --as {operator}", report["id"].as_str().unwrap()))
    };
    assert!(super::get_error(cancel_command(4, "operator-1")).contains("as another operator"));
    get_stdout(cancel_command(4, "operator-2"));
    get_stdout(cancel_command(3, "operator-1"));
}
