//! The transport over loopback sockets.

use orbital_net::{
    Connection, Endpoint, Frame, FrameSender, NetError, PeerConnection, PeerEvent, PeerKey, PeerOptions, RemotePeer,
    SendError, Service, bind_listener, decode_message,
};
use orbital_protocol::{Hash, SecretKeys, Signer};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

const SERVER_SEED: u8 = 1;
const CLIENT_SEED: u8 = 2;
const ALTERNATIVE_SEED: u8 = 9;

fn get_public_key(seed: u8) -> PeerKey {
    SecretKeys::from_seed([seed; 32]).get_ed25519_key()
}

fn create_endpoint(seed: u8) -> Endpoint {
    Endpoint::new(&SecretKeys::from_seed([seed; 32]), Hash([7; 32]))
}

/// Echoes byte vectors to the client key and closes the connection on an empty one.
fn start_echo_server() -> (RemotePeer, JoinHandle<()>) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let peer = RemotePeer { address: listener.local_addr().unwrap(), key: get_public_key(SERVER_SEED) };
    let authorize_peer =
        |key: &PeerKey, _| (*key == get_public_key(CLIENT_SEED)).then_some(()).ok_or("unknown key".into());
    let handle_connection = |mut connection: Connection, ()| async move {
        while let Ok(message) = connection.reader.read_message::<Vec<u8>>().await {
            if message.is_empty() || connection.writer.write_message(&message).await.is_err() {
                break;
            }
        }
    };
    let [keys, alternative_keys] = [SERVER_SEED, ALTERNATIVE_SEED].map(|seed| SecretKeys::from_seed([seed; 32]));
    let endpoint = Endpoint::with_alternative_keys(&keys, &[&alternative_keys], Hash([7; 32]));
    (peer, tokio::spawn(endpoint.serve_connections(listener, authorize_peer, handle_connection)))
}

async fn get_connect_error(endpoint: Endpoint, peer: &RemotePeer) -> NetError {
    endpoint.connect_peer(peer, Service::Ledger).await.err().expect("the connection must fail")
}

#[tokio::test]
async fn deliver_frames_of_mixed_sizes_in_order() {
    let (peer, _server) = start_echo_server();
    let mut connection = create_endpoint(CLIENT_SEED).connect_peer(&peer, Service::CatchUp).await.unwrap();
    let messages: Vec<Vec<u8>> =
        (0..40).map(|index| vec![index as u8; [1, 300, 65_530, 70_000, 1_500_000][index % 5]]).collect();
    let sender = FrameSender::spawn_writer(connection.writer, 100_000);
    let frames: Vec<_> = messages.iter().map(Frame::encode_message).collect();
    tokio::spawn(async move {
        for frame in frames {
            sender.send_frame(frame).await.unwrap();
        }
    });
    for expected in &messages {
        assert!(&connection.reader.read_message::<Vec<u8>>().await.unwrap() == expected);
    }
    assert!(matches!(connection.reader.read_frame().await, Err(NetError::Closed)));
}

#[tokio::test]
async fn refuse_unauthorized_key_with_reason() {
    let (peer, _server) = start_echo_server();
    let error = get_connect_error(create_endpoint(3), &peer).await;
    assert!(matches!(error, NetError::Refused { reason } if reason == "unknown key"));
}

#[tokio::test]
async fn reject_server_with_another_key() {
    let (peer, _server) = start_echo_server();
    let error = get_connect_error(create_endpoint(CLIENT_SEED), &RemotePeer { key: get_public_key(3), ..peer }).await;
    assert!(matches!(error, NetError::UnexpectedKey { .. }));
}

#[tokio::test]
async fn present_the_key_that_the_dialer_prefers() {
    let (peer, _server) = start_echo_server();
    for (preferred_seed, expected_seed) in
        [(Some(ALTERNATIVE_SEED), ALTERNATIVE_SEED), (Some(3), SERVER_SEED), (None, SERVER_SEED)]
    {
        let connection = create_endpoint(CLIENT_SEED)
            .connect_address(peer.address, preferred_seed.map(get_public_key), Service::Ledger)
            .await;
        assert_eq!(connection.unwrap().peer_key, get_public_key(expected_seed));
    }
}

#[tokio::test]
async fn reject_server_with_another_genesis() {
    let (peer, _server) = start_echo_server();
    let endpoint = Endpoint::new(&SecretKeys::from_seed([CLIENT_SEED; 32]), Hash([8; 32]));
    assert!(matches!(get_connect_error(endpoint, &peer).await, NetError::GenesisMismatch { .. }));
}

#[tokio::test]
async fn reject_frame_above_the_limit() {
    let (peer, _server) = start_echo_server();
    let mut connection = create_endpoint(CLIENT_SEED).connect_peer(&peer, Service::Ledger).await.unwrap();
    connection.reader.set_max_frame_bytes(100);
    connection.writer.write_message(&vec![0u8; 97]).await.unwrap();
    let result = connection.reader.read_frame().await;
    assert!(matches!(result, Err(NetError::FrameTooLarge { frame_bytes: 101, max_frame_bytes: 100 })));
}

#[tokio::test]
async fn keep_connection_after_its_first_runtime_ends() {
    let (peer, _server) = start_echo_server();
    let dial_peer = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(create_endpoint(CLIENT_SEED).connect_peer(&peer, Service::Ledger)).unwrap()
    };
    let mut connection = tokio::task::spawn_blocking(dial_peer).await.unwrap().move_to_current_runtime().unwrap();
    connection.writer.write_message(&vec![9u8]).await.unwrap();
    assert_eq!(connection.reader.read_message::<Vec<u8>>().await.unwrap(), [9]);
}

#[test]
fn reject_trailing_bytes() {
    assert_eq!(decode_message::<u8>(&[5]).unwrap(), 5);
    assert!(matches!(decode_message::<u8>(&[5, 0]), Err(NetError::InvalidMessage(_))));
}

#[tokio::test]
async fn refuse_frames_beyond_the_queue_bound() {
    let (peer, _server) = start_echo_server();
    let connection = create_endpoint(CLIENT_SEED).connect_peer(&peer, Service::Ledger).await.unwrap();
    let sender = FrameSender::spawn_writer(connection.writer, 250);
    // The writer task cannot run between these calls on a single-threaded runtime.
    let results = [(); 3].map(|()| sender.try_send_frame(Frame::encode_message(&vec![1u8; 92])));
    assert_eq!(results, [Ok(()), Ok(()), Err(SendError::Full)]);
    assert_eq!(sender.get_queued_bytes(), 200);
}

#[tokio::test]
async fn redial_after_the_peer_closes() {
    let (peer, _server) = start_echo_server();
    let (event_sender, mut events) = mpsc::channel(16);
    let handle_event = move |event| {
        event_sender.try_send(event).unwrap();
        std::future::ready(())
    };
    let endpoint = create_endpoint(CLIENT_SEED);
    let connection =
        PeerConnection::spawn_dialer(endpoint, peer, Service::Ledger, PeerOptions::default(), handle_event);
    assert_eq!(connection.try_send_frame(Frame::encode_message(&0u8)), Err(SendError::Disconnected));
    for round in 0..3u8 {
        assert!(matches!(events.recv().await, Some(PeerEvent::Up)));
        let frame = Frame::encode_message(&vec![round]);
        connection.try_send_frame(frame.clone()).unwrap();
        assert!(matches!(events.recv().await, Some(PeerEvent::Received(payload)) if payload == frame.get_payload()));
        if round == 1 {
            connection.request_redial();
        } else {
            connection.try_send_frame(Frame::encode_message(&Vec::<u8>::new())).unwrap();
        }
        assert!(matches!(events.recv().await, Some(PeerEvent::Down(_))));
    }
}
