//! No failure after a receipt may look like a refusal, since a repeated `issue` runs its commands twice.

use super::{TestCluster, get_error, get_stdout};
use orbital_config::{ClientProfile, ConfigFile, read_secret_keys};
use orbital_net::ledger::{ClientMessage, Refusal, Response, ServerMessage};
use orbital_net::{Connection, Endpoint, NetError, Service, bind_listener};
use serde_json::Value;
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// Forwards all messages, but refuses every lookup once a receipt has passed.
async fn forward_messages(client: Connection, server: Connection, has_receipt: &AtomicBool) -> Result<(), NetError> {
    let Connection { reader: mut client_reader, writer: mut client_writer, .. } = client;
    let Connection { reader: mut server_reader, writer: mut server_writer, .. } = server;
    let forward_requests = async {
        loop {
            server_writer.write_message(&client_reader.read_message::<ClientMessage>().await?).await?;
        }
    };
    let forward_answers = async {
        loop {
            let mut answer = server_reader.read_message().await?;
            match &mut answer {
                ServerMessage::Committed(_) => has_receipt.store(true, SeqCst),
                ServerMessage::Response { result: result @ Ok(Response::Locations(_)), .. }
                    if has_receipt.load(SeqCst) =>
                {
                    *result = Err(Refusal::Unavailable)
                }
                _ => {}
            }
            client_writer.write_message(&answer).await?;
        }
    };
    tokio::select! {
        result = forward_requests => result,
        result = forward_answers => result,
    }
}

/// Routes the profile of operator-1 through one proxy per validator. Must be called inside a tokio runtime.
fn start_proxies(cluster: &TestCluster, has_receipt: &Arc<AtomicBool>) {
    let directory = cluster.directory.path().join("cluster");
    let profile_path = directory.join("clients/operator-1/profile.toml");
    let mut profile = ClientProfile::read_file(&profile_path).unwrap();
    let genesis_hash = orbital_client::Client::from_profile(&profile).unwrap().get_session().get_context().genesis_hash;
    let client_endpoint = Arc::new(Endpoint::new(&read_secret_keys(&profile.key).unwrap(), genesis_hash));
    for validator in &mut profile.validators {
        let keys =
            read_secret_keys(&directory.join(format!("validator-1001-{}/secret.key", validator.number))).unwrap();
        let server_endpoint = Arc::new(Endpoint::new(&keys, genesis_hash));
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = std::mem::replace(&mut validator.address, listener.local_addr().unwrap());
        let shared_state = (server_endpoint, client_endpoint.clone(), has_receipt.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (server_endpoint, client_endpoint, has_receipt) = shared_state.clone();
                tokio::spawn(async move {
                    let (client, ()) = server_endpoint.accept_peer(socket, |_, _| Ok(())).await?;
                    let server = client_endpoint.connect_address(address, None, Service::Ledger).await?;
                    forward_messages(client, server, &has_receipt).await
                });
            }
        });
    }
    std::fs::write(profile_path, toml::to_string(&profile).unwrap()).unwrap();
}

fn parse_id(output: Output) -> String {
    let result: Value = serde_json::from_str(&get_stdout(output)).unwrap();
    assert!(result["status"].is_null(), "a fork may have followed the receipt: {result}");
    result["id"].as_str().unwrap().to_owned()
}

#[test]
fn report_order_as_logged_although_its_status_cannot_be_read() {
    let cluster = TestCluster::start_cluster("validator");
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let has_receipt = Arc::default();
    runtime.block_on(async { start_proxies(&cluster, &has_receipt) });
    let run_client = |arguments: &str| {
        has_receipt.store(false, SeqCst);
        cluster.run_client(&format!("{arguments} --json"))
    };
    let id = parse_id(run_client("command issue --satellite 1 --apid 16 --data 01"));
    let error = get_error(run_client(&format!("command cancel {id}")));
    assert!(error.contains("is logged, but its status is unknown"), "{error}");
    let error = get_error(run_client("command issue --satellite 1 --apid 16 --data 01 --wait"));
    assert!(error.contains("is logged, but its status is unknown"), "{error}");

    cluster.write_file("a.toml", "name = 'a'\nreason = 'b'\nsatellites = [1]\n[[step]]\npacket = '1010c00000010100'");
    let id = parse_id(run_client("campaign issue a.toml"));
    assert!(get_stdout(cluster.run_client("campaign list --as auditor")).contains(&id));
}
