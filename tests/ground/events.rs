//! Server-sent events and searches of the HTTP API while the root orphans entries.

use super::{
    audit::get_data_path,
    center::*,
    gateway::TestGateway,
    maintenance::{commit_records, replace_log},
};
use orbital_api::{Server, ServerOptions};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::*;
use orbital_storage::LogRecord;
use std::net::SocketAddr;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;

async fn start_server(center: &TestCenter) -> SocketAddr {
    let name = &center.fleet.genesis.registry.principals[&CLIENTS[1]].name;
    let profile = ClientProfile::read_file(&center.cluster.get_profile_path(name)).unwrap();
    let server = Server::bind(ServerOptions { profile, listen: ([127, 0, 0, 1], 0).into(), tls: None }).await.unwrap();
    let address = server.get_address();
    tokio::spawn(server.serve_requests());
    address
}

async fn send_request(center: &TestCenter, server: SocketAddr, path: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(server).await.unwrap();
    let keys = center.get_secret_keys(KeyOwner::Principal(CLIENTS[1]));
    let expiry_unix_s = orbital_config::get_unix_time().as_secs() + 86_400;
    let token = orbital_protocol::AccessToken::create(&center.fleet.context, &keys, CLIENTS[1], expiry_unix_s).unwrap();
    // The response to HTTP/1.0 has no chunked encoding.
    let request = format!("GET /v1/centers/{CENTER}/{path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    BufReader::new(stream)
}

/// Returns the number of entries of `client`, once the search is current.
async fn count_entries(center: &TestCenter, server: SocketAddr, client: PrincipalId) -> usize {
    wait_for_value("a current search", async || {
        let mut response = String::new();
        let mut stream = send_request(center, server, &format!("entries?client={client}")).await;
        stream.read_to_string(&mut response).await.unwrap();
        let page: serde_json::Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        (page["is_current"] == true).then(|| page["items"].as_array().unwrap().len())
    })
    .await
}

/// Returns the `event` and `id` fields of the next event.
async fn read_event(lines: &mut Lines<BufReader<TcpStream>>) -> String {
    let mut fields = Vec::new();
    loop {
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
        if line.starts_with("event:") || line.starts_with("id:") {
            fields.push(line);
        } else if line.is_empty() && !fields.is_empty() {
            return fields.join(", ");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_orphaned_entries_to_subscriber() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let server = start_server(&center).await;
    let mut lines = send_request(&center, server, "events").await.lines();
    let mut last_event = String::new();
    for sequence in 0..2 {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        assert_eq!(center.connect_client(CLIENTS[0], 1).await.submit_signed(&signed).await, Ok(sequence));
        // The second entry arrives under a head that anchors the first.
        gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 1).await;
        for number in NUMBERS {
            wait_until("the anchor is final", async || center.get_status(number).await.root_final_size == 1).await;
        }
        last_event = read_event(&mut lines).await;
        assert_eq!(last_event.split('~').next().unwrap(), format!("event: entry, id: 0:{sequence}"));
    }
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    assert_eq!(read_event(&mut lines).await, "event: orphaned, id: 0:0");
    let path = format!("events?cursor={}", last_event.split_once("id: ").unwrap().1);
    assert_eq!(read_event(&mut send_request(&center, server, &path).await.lines()).await, "event: orphaned, id: 0:0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_winning_branch_of_epoch_that_ends_without_evidence() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let server = start_server(&center).await;
    commit_records(&center, 1, 2).await;
    assert_eq!(count_entries(&center, server, CLIENTS[0]).await, 2);

    NUMBERS.for_each(|number| center.kill_process(number));
    let signed = center.sign_submission(LOG, CLIENTS[2], 0, 3, 0);
    let records = [LogRecord { first_index: 0, time: MissionTime::ZERO, signed }];
    let readers = Vec::from_iter(NUMBERS.map(|number| replace_log(&mut center, number, &records)));
    center.head = center.fleet.finalize_log(&center.head, &readers[0], LOG);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    for number in NUMBERS {
        orbital_validator::write_stored_head(&get_data_path(&center, number), LOG, center.head.clone()).unwrap();
        center.start_process(number);
    }
    assert_eq!(count_entries(&center, server, CLIENTS[2]).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_winning_branch_after_restart_with_index_of_another() {
    let mut center = TestCenter::start_processes().await;
    let name = &center.fleet.genesis.registry.principals[&CLIENTS[1]].name;
    let data_directory = ClientProfile::read_file(&center.cluster.get_profile_path(name)).unwrap().data_directory;
    let first_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let server = tokio::task::block_in_place(|| first_runtime.block_on(start_server(&center)));
    commit_records(&center, orbital_search::DEFAULT_BLOCK_SIZE / 4096 + 1, 4096).await;
    assert_eq!(count_entries(&center, server, CLIENTS[2]).await, 0);
    tokio::task::block_in_place(|| drop(first_runtime));
    // Its certificates would expose the fork.
    std::fs::remove_file(data_directory.join("client-state")).unwrap();

    NUMBERS.for_each(|number| center.kill_process(number));
    let signed = center.sign_submission(LOG, CLIENTS[2], 0, 3, 0);
    let records = [LogRecord { first_index: 0, time: MissionTime::ZERO, signed }];
    let readers = Vec::from_iter(NUMBERS.map(|number| replace_log(&mut center, number, &records)));
    center.head = center.fleet.finalize_log(&center.head, &readers[0], LOG);
    for number in NUMBERS {
        orbital_validator::write_stored_head(&get_data_path(&center, number), LOG, center.head.clone()).unwrap();
        center.start_process(number);
    }
    assert_eq!(count_entries(&center, start_server(&center).await, CLIENTS[2]).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_every_match_of_a_long_log_to_a_subscriber_through_the_search_index() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let mut expected_indexes = Vec::new();
    let [mut bulk, mut rare] = [center.connect_client(CLIENTS[0], 1).await, center.connect_client(CLIENTS[2], 1).await];
    for sequence in 0..16 {
        bulk.submit_signed(&center.sign_submission(LOG, CLIENTS[0], sequence, 4096, 0)).await.unwrap();
        if sequence % 5 == 0 {
            let signed = center.sign_submission(LOG, CLIENTS[2], sequence / 5, 2, 0);
            let index = rare.submit_signed(&signed).await.unwrap();
            expected_indexes.extend([index, index + 1]);
        }
    }
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 16 * 4096 + 8).await;
    for number in NUMBERS {
        wait_until("the anchor is final", async || center.get_status(number).await.root_final_size > 16 * 4096).await;
    }
    let server = start_server(&center).await;
    assert_eq!(count_entries(&center, server, CLIENTS[2]).await, 8);
    let mut lines = send_request(&center, server, &format!("events?client={}", CLIENTS[2])).await.lines();
    let signed = center.sign_submission(LOG, CLIENTS[2], 4, 1, 0);
    expected_indexes.push(rare.submit_signed(&signed).await.unwrap());
    for index in expected_indexes {
        let mut event = read_event(&mut lines).await;
        while !event.starts_with("event: ") {
            event = read_event(&mut lines).await;
        }
        assert_eq!(event.split('~').next().unwrap(), format!("event: entry, id: 0:{index}"));
    }
}
