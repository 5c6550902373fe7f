//! A center whose archive group is on an S3 server that is slow or does not answer.

use super::archive_groups::ArchivedGroup;
use super::{center::*, gateway::TestGateway, s3_server::S3Server};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_net::ledger::{ClientMessage, Refusal, Request, Response};
use orbital_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// Shards have replaced the first part of each archive.
async fn start_group() -> (ArchivedGroup, Arc<S3Server>) {
    let server = S3Server::start();
    let mut center = TestCenter::create();
    let locations = Vec::from_iter(NUMBERS.map(|number| format!("s3://orbital/{number}")));
    for (number, location) in NUMBERS.zip(&locations) {
        let update_config = |config: &mut ValidatorConfig| {
            config.archive = Some(ArchiveConfig { location: location.into(), retained_bytes: 0 });
            config.archive_group = locations.iter().map(Into::into).collect();
            config.segment_bytes = Some(1 << 20);
        };
        let id = get_process_id(number);
        ValidatorConfig::update_file(&center.cluster.get_config_path(id), update_config).unwrap();
        center.supervisor.start_process_with(id, &["validator"], &server.list_environment()).unwrap();
    }
    let mut group = ArchivedGroup { gateway: TestGateway::start(&center), center, locations, size: 0 };
    // A validator keeps the newest 16 MiB in memory.
    group.release_entries(22).await;
    let has_full_copy = || server.objects.lock().unwrap().keys().any(|path| path.ends_with("records-00000000"));
    wait_until("the full copies are deleted without DeleteObjects", async || !has_full_copy()).await;
    (group, server)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_excess_reads_of_a_slow_archive_and_answer_other_reads_first() {
    let (group, server) = start_group().await;
    *server.read_delay.lock().unwrap() = Duration::from_secs(1);
    let mut connection = group.center.connect_client(FleetSpec::AUDITOR, 1).await;
    for id in 0..60 {
        let request = Request::GetEntry { log: LOG, index: 100 * id, leaf_hash: None };
        connection.send_message(ClientMessage::Request { id, request }).await;
    }
    let request = Request::ListControlEntries { log: LOG, start_index: 0, max_count: 1 };
    connection.send_message(ClientMessage::Request { id: 60, request }).await;
    let mut results = Vec::new();
    for _ in 0..=60 {
        results.push(connection.receive_response().await);
    }
    let position = results.iter().position(|result| matches!(result, Ok(Response::Locations(_)))).unwrap();
    let waited_count = results[..position].iter().filter(|result| **result != Err(Refusal::Overloaded)).count();
    assert!(waited_count < 24, "a local read has waited for {waited_count} reads of the archive");
    assert!(results.contains(&Err(Refusal::Overloaded)), "every read of the archive is queued");

    *server.read_delay.lock().unwrap() = Duration::ZERO;
    let client = group.center.create_client(FleetSpec::AUDITOR, NUMBERS);
    client.get_entry(EntryLocation { log: LOG, index: 7000 }, None).await.unwrap();
}
