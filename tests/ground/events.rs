//! Server-sent events of the HTTP API while the root orphans entries.

use super::{center::*, epochs::TestGateway};
use orbital_api::{Server, ServerOptions};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::*;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;

async fn open_event_stream(center: &TestCenter) -> Lines<BufReader<TcpStream>> {
    let name = &center.fleet.genesis.registry.principals[&CLIENTS[1]].name;
    let profile = ClientProfile::read_file(&center.cluster.get_profile_path(name)).unwrap();
    let server = Server::bind(ServerOptions { profile, listen: ([127, 0, 0, 1], 0).into(), tls: None }).await.unwrap();
    let mut stream = TcpStream::connect(server.get_url().trim_start_matches("http://")).await.unwrap();
    tokio::spawn(server.serve_requests());
    let keys = center.get_secret_keys(KeyOwner::Principal(CLIENTS[1]));
    let token = orbital_protocol::AccessToken::create(&center.fleet.context, &keys, CLIENTS[1], u64::MAX);
    // The response to HTTP/1.0 has no chunked encoding.
    let request = format!("GET /v1/centers/{CENTER}/events HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    BufReader::new(stream).lines()
}

/// Returns the `event` field of the next event, and the position in its `id`.
async fn read_event(lines: &mut Lines<BufReader<TcpStream>>) -> String {
    let mut fields = Vec::new();
    loop {
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
        if line.starts_with("event:") || line.starts_with("id:") {
            fields.extend(line.split('~').next().map(str::to_owned));
        } else if line.is_empty() && !fields.is_empty() {
            return fields.join(", ");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_orphaned_entries_to_subscriber() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let mut lines = open_event_stream(&center).await;
    for sequence in 0..2 {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        assert_eq!(center.connect_client(CLIENTS[0], 1).await.submit_signed(&signed).await, Ok(sequence));
        // The second entry arrives under a head that anchors the first.
        gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 1).await;
        for number in NUMBERS {
            wait_until("the anchor is final", async || center.get_status(number).await.root_final_size == 1).await;
        }
        assert_eq!(read_event(&mut lines).await, format!("event: entry, id: 0:{sequence}"));
    }
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    assert_eq!(read_event(&mut lines).await, "event: orphaned, id: 0:0");
}
