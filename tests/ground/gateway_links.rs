//! What validators send to a gateway that connects.

use super::{center::*, gateway::TestGateway};
use orbital_cluster::ProcessId;
use orbital_fixtures::TestFleet;
use orbital_net::{Connection, Endpoint, Service, bind_listener};
use orbital_protocol::*;
use std::collections::BTreeSet;
use tokio::{sync::mpsc, time::timeout};

/// Returns a connection of validator 1 to the center's gateway, which has sent the genesis head.
async fn accept_validator(center: &TestCenter) -> Connection {
    let endpoint = Endpoint::new(&center.get_secret_keys(KeyOwner::Gateway(CENTER)), center.fleet.context.genesis_hash);
    let address = center.cluster.get_address(ProcessId::Gateway(CENTER)).unwrap();
    let listener = wait_for_value("the gateway's port is free", async || bind_listener(address).ok()).await;
    let expected_key = center.get_secret_keys(KeyOwner::Validator(LOG, ValidatorId(1))).get_ed25519_key();
    let authorize_peer = move |key: &Ed25519PublicKey, service| {
        (*key == expected_key && service == Service::Anchoring).then_some(()).ok_or(String::new())
    };
    let (sender, mut connections) = mpsc::unbounded_channel();
    let pass_connection = move |connection, ()| {
        let _closed = sender.send(connection);
        std::future::ready(())
    };
    let server = tokio::spawn(endpoint.serve_connections(listener, authorize_peer, pass_connection));
    let mut connection: Connection = timeout(TIMEOUT, connections.recv()).await.unwrap().unwrap();
    let head = FromGateway::Head(Box::new(center.fleet.genesis.create_snapshot().create_update(None)));
    connection.writer.write_message(&head).await.unwrap();
    server.abort();
    connection
}

async fn read_message(connection: &mut Connection) -> ToGateway {
    timeout(TIMEOUT, connection.reader.read_message()).await.unwrap().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_sixteen_megabytes_of_open_commands_on_one_connection() {
    const COMMAND_COUNT: u64 = 4_000;
    const BATCH_SIZE: u64 = 40;
    let center = TestCenter::start_processes().await;
    let client = FleetSpec::FIRST_OPERATOR;
    let signer = center.fleet.create_signer(KeyOwner::Principal(client));
    let mut packet = vec![0; 4_096];
    packet[..6].copy_from_slice(&[0x10, HOUSEKEEPING_APID as u8, 0xc0, 0, 0x0f, 0xf9]);
    let create_entry = |nonce: u64| {
        let mut order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce.into());
        order.action = CommandAction::Packet { bytes: packet.clone() };
        Entry::Command(Box::new(center.fleet.sign_command(order, &[client])))
    };
    let mut submitter = center.connect_client(client, 1).await;
    for sequence in 0..COMMAND_COUNT / BATCH_SIZE {
        let entries = (sequence * BATCH_SIZE..).take(BATCH_SIZE as usize).map(create_entry).collect();
        let submission = Submission { log: LOG, client, sequence, stream: Default::default(), entries };
        submitter.submit_signed(&submission.sign(&center.fleet.context, &*signer)).await.unwrap();
    }
    let mut connection = accept_validator(&center).await;
    let mut indexes = BTreeSet::new();
    while (indexes.len() as u64) < COMMAND_COUNT {
        if let ToGateway::Command(bundle) = read_message(&mut connection).await {
            indexes.insert(bundle.index);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirm_repetition_to_the_own_gateway_after_the_last_cancellation() {
    const CANCELLATION_COUNT: usize = 200;
    let center = TestCenter::start_processes().await;
    let client = FleetSpec::FIRST_OPERATOR;
    let entries = Vec::from_iter((0..CANCELLATION_COUNT as u128).map(|nonce| {
        let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce).create_cancellation([0; 16]);
        Entry::Command(Box::new(center.fleet.sign_command(order, &[client])))
    }));
    let submission = Submission { log: LOG, client, sequence: 0, stream: Default::default(), entries };
    let signed = submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client)));
    center.connect_client(client, 1).await.submit_signed(&signed).await.unwrap();
    let mut connection = accept_validator(&center).await;
    let mut indexes = BTreeSet::new();
    loop {
        match read_message(&mut connection).await {
            ToGateway::Command(bundle) => _ = indexes.insert(bundle.index),
            ToGateway::CancellationsRepeated => break,
            _ => {}
        }
    }
    assert_eq!(indexes.len(), CANCELLATION_COUNT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirm_repetition_after_a_restart_only_behind_the_newest_cancellation() {
    let mut center = TestCenter::start_processes().await;
    let client = FleetSpec::FIRST_OPERATOR;
    for sequence in 0..3 {
        let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, sequence.into()).create_cancellation([0; 16]);
        let entries = vec![Entry::Command(Box::new(center.fleet.sign_command(order, &[client])))];
        let submission = Submission { log: LOG, client, sequence, stream: Default::default(), entries };
        let signed = submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client)));
        center.wait_until_ready(1..=7).await;
        center.connect_client(client, 1).await.submit_signed(&signed).await.unwrap();
        // Each validator has committed it before the kill, whichever of them connects first.
        for number in 1..=7 {
            wait_until("the cancellation is committed", async || center.get_status(number).await.size > sequence).await;
        }
        (1..=7).for_each(|number| center.kill_process(number));
        (1..=7).for_each(|number| center.start_process(number));
        let mut connection = accept_validator(&center).await;
        let mut indexes = BTreeSet::new();
        loop {
            match read_message(&mut connection).await {
                ToGateway::Command(bundle) => _ = indexes.insert(bundle.index),
                ToGateway::CancellationsRepeated => break,
                _ => {}
            }
        }
        assert_eq!(indexes.len() as u64, sequence + 1);
    }
}

/// Returns the next head that the validator sends to a gateway at genesis.
async fn receive_head(center: &TestCenter, connection: &mut Connection) -> RootSnapshot {
    let genesis = center.fleet.genesis.create_snapshot();
    let mut store = ChunkStore::default();
    connection.reader.set_max_frame_bytes(ToGateway::MAX_BYTES);
    loop {
        match read_message(connection).await {
            ToGateway::HeadChunks(chunks) => chunks.iter().for_each(|chunk| _ = store.insert_chunk((), chunk)),
            ToGateway::Head(update) => {
                return store.assemble_update(&update, &genesis).unwrap().into_snapshot(&genesis);
            }
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn give_a_head_above_the_frame_limit_to_a_peer_and_to_a_gateway() {
    let mut center = TestCenter::start_processes().await;
    center.kill_process(1);
    center.head =
        center.fleet.finalize_block(&center.head, |state| orbital_fixtures::add_test_principals(state, 40_000));
    let gateway = TestGateway::start(&center);
    wait_until("validator 2 has the head", async || center.get_status(2).await.root_height == 1).await;
    drop(gateway);
    center.start_process(1);
    center.wait_until_ready([1]).await;
    wait_until("validator 1 has the head", async || center.get_status(1).await.root_height == 1).await;
    assert_eq!(receive_head(&center, &mut accept_validator(&center).await).await, center.head);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn give_the_head_to_a_gateway_with_an_old_registry_and_then_repeat_an_operation() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
    wait_until("validator 1 has the head", async || center.get_status(1).await.root_height == 1).await;
    drop(gateway);
    center.supervisor.stop_process(get_process_id(1), TIMEOUT);
    center.start_process(1);
    let client = FleetSpec::FIRST_OPERATOR;
    let operation = center.fleet.sign_governance(1, vec![GovernanceAction::RevokePrincipal { id: CLIENTS[1] }]);
    let entries = vec![Entry::Governance(Box::new(operation.clone()))];
    let submission = Submission { log: LOG, client, sequence: 0, stream: Default::default(), entries };
    let signed = submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client)));
    center.connect_client(client, 1).await.submit_signed(&signed).await.unwrap();

    let mut connection = accept_validator(&center).await;
    assert_eq!(receive_head(&center, &mut connection).await, center.head);
    let update = Box::new(center.head.create_update(None));
    let expected = ToGateway::Governance(operation);
    while read_message(&mut connection).await != expected {}
    connection.writer.write_message(&FromGateway::Head(update)).await.unwrap();
    while read_message(&mut connection).await != expected {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_commands_from_a_replaced_validator_until_its_successors_answer() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let client = FleetSpec::FIRST_OPERATOR;
    let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0);
    let entries = vec![Entry::Command(Box::new(center.fleet.sign_command(order, &[client])))];
    let submission = Submission { log: LOG, client, sequence: 0, stream: Default::default(), entries };
    let signed = submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client)));
    center.connect_client(client, 1).await.submit_signed(&signed).await.unwrap();
    let mut validators = center.fleet.fleet.create_validator_set(LOG, 7);
    validators.members[0] = center.fleet.fleet.create_validator_set(LogId { epoch: 1, ..LOG }, 7).members.remove(0);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    let height = center.head.head.header.height;
    wait_until("validator 1 has the head", async || center.get_status(1).await.root_height == height).await;
    drop(gateway);
    center.supervisor.stop_process(get_process_id(1), TIMEOUT);
    center.start_process(1);

    let mut connection = accept_validator(&center).await;
    while !matches!(read_message(&mut connection).await, ToGateway::Command(_)) {}
    let addresses = NUMBERS.map(|number| (CENTER, ValidatorId(number), center.read_config(number).listen)).collect();
    connection.writer.write_message(&FromGateway::ValidatorAddresses(addresses)).await.unwrap();
    let has_finished =
        async || center.supervisor.read_log_tail(get_process_id(1)).contains("the successors hold every log");
    wait_until("validator 1 has heard its successors", has_finished).await;
}
