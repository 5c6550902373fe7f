//! Dialing and accepting connections, and the handshake inside TLS.

use crate::frame::{BufferedSocket, prepare_socket};
use crate::handshakes::PendingHandshakes;
use crate::{FrameReader, FrameWriter, MAX_FRAME_BYTES, NetError, PeerKey, decode_message, tls};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Hash, SecretKeys};
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::ServerName;
use rustls::sign::CertifiedKey;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// The version of the framing and of every ground message.
pub const WIRE_VERSION: u16 = 2;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HANDSHAKE_FRAME_BYTES: usize = 4096;
const LISTEN_BACKLOG: u32 = 4096;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Only the dialer can replace a connection, so it probes sooner. A host that has restarted answers with a reset.
const DIALER_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The dialer gives up after this long without an acknowledgement, instead of retransmitting at ever longer intervals.
const DIALER_SILENCE_TIMEOUT_MS: u32 = 30_000;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The message types that a connection carries. One key may use several: a gateway is also a ledger client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Service {
    /// Client to validator.
    Ledger,
    /// Validator to validator: latency-critical messages.
    Consensus,
    /// Validator to validator of any center: bulk transfers, on their own connection so that they do not delay votes.
    CatchUp,
    /// Validator to gateway.
    Anchoring,
    /// Gateway to gateway.
    Wan,
    /// Client to gateway.
    GatewayClient,
    /// Client to validator, while the revocation of the client's key is pending: only the results of its submissions.
    Receipts,
    /// Replaced validator to a successor at another address. It carries [`Self::CatchUp`] in reverse: the listener requests.
    ReverseCatchUp,
}

impl Service {
    /// Returns the largest frame that a listener accepts by default.
    pub fn get_max_request_bytes(self) -> usize {
        match self {
            Self::Ledger | Self::Receipts => 2 * orbital_protocol::MAX_SUBMISSION_BYTES,
            Self::Consensus
            | Self::CatchUp
            | Self::ReverseCatchUp
            | Self::Anchoring
            | Self::Wan
            | Self::GatewayClient => MAX_FRAME_BYTES,
        }
    }
}

/// A node to dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RemotePeer {
    pub address: SocketAddr,
    /// The key that the node must authenticate with.
    pub key: PeerKey,
}

/// An authenticated connection. It closes when both halves are dropped.
pub struct Connection {
    pub peer_key: PeerKey,
    pub service: Service,
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

impl Connection {
    /// Makes the current tokio runtime, instead of the one that dialed or accepted, poll the socket for readiness.
    /// A latency-critical connection then wakes its own thread directly. Buffered frames are kept.
    pub fn move_to_current_runtime(self) -> std::io::Result<Self> {
        let (reader, writer) = crate::frame::register_socket(self.reader, self.writer)?;
        Ok(Self { reader, writer, ..self })
    }
}

/// The first frame in each direction. Every wire version starts it with `version`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello<T> {
    version: u16,
    genesis_hash: Hash,
    body: T,
}

/// A node's or client's key and genesis hash. Cloning is cheap.
#[derive(Clone)]
pub struct Endpoint {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    genesis_hash: Hash,
}

impl Endpoint {
    pub fn new(keys: &SecretKeys, genesis_hash: Hash) -> Self {
        Self::with_alternative_keys(keys, &[], genesis_hash)
    }

    /// Dials with `keys`. As a listener it presents one of `alternative_keys` to a dialer that asks for it, and `keys`
    /// to any other, so that a validator can serve two epochs on one port while its key is rotated.
    pub fn with_alternative_keys(keys: &SecretKeys, alternative_keys: &[&SecretKeys], genesis_hash: Hash) -> Self {
        let alternative_keys = alternative_keys.iter().copied().map(tls::load_key).collect();
        Self::from_certified_keys(tls::load_key(keys), alternative_keys, genesis_hash)
    }

    pub fn from_signer(signer: Arc<dyn crate::MessageSigner>, genesis_hash: Hash) -> Self {
        Self::from_certified_keys(tls::load_signer(signer), Vec::new(), genesis_hash)
    }

    fn from_certified_keys(main_key: CertifiedKey, alternative_keys: Vec<CertifiedKey>, genesis_hash: Hash) -> Self {
        let (client_config, server_config) = tls::build_configs(main_key, alternative_keys);
        Self { connector: Arc::new(client_config).into(), acceptor: Arc::new(server_config).into(), genesis_hash }
    }

    /// Dials `peer` and returns once it has accepted this endpoint's key for `service`.
    pub async fn connect_peer(&self, peer: &RemotePeer, service: Service) -> Result<Connection, NetError> {
        let connection = self.connect_address(peer.address, Some(peer.key), service).await?;
        if connection.peer_key != peer.key {
            return Err(NetError::UnexpectedKey { expected_key: peer.key, actual_key: connection.peer_key });
        }
        Ok(connection)
    }

    /// Like [`Self::connect_peer`], but the server may prove any key, so the caller must check
    /// [`Connection::peer_key`]. A server that holds `preferred_key` presents that one.
    pub async fn connect_address(
        &self,
        address: SocketAddr,
        preferred_key: Option<PeerKey>,
        service: Service,
    ) -> Result<Connection, NetError> {
        limit_handshake(async {
            let socket = prepare_socket(dial_socket(address).await?)?;
            let server_name = preferred_key.and_then(|key| tls::format_server_name(&key).try_into().ok());
            let server_name = server_name.unwrap_or(ServerName::from(address.ip()));
            let (peer_key, mut reader, mut writer) =
                split_stream(self.connector.connect(server_name, socket).await?.into())?;
            self.write_hello(&mut writer, service).await?;
            let verdict: Result<(), String> = self.parse_hello(&reader.read_frame().await?)?;
            verdict.map_err(|reason| NetError::Refused { reason })?;
            reader.set_max_frame_bytes(MAX_FRAME_BYTES);
            Ok(Connection { peer_key, service, reader, writer })
        })
        .await
    }

    /// Runs the listener's side of the handshake. `authorize_peer` maps the dialer's proven key to a role, or
    /// returns the reason for a refusal, which the dialer receives.
    pub async fn accept_peer<Role>(
        &self,
        socket: TcpStream,
        authorize_peer: impl FnOnce(&PeerKey, Service) -> Result<Role, String>,
    ) -> Result<(Connection, Role), NetError> {
        limit_handshake(async {
            enable_keepalive(&socket, KEEPALIVE_INTERVAL)?;
            let socket = prepare_socket(socket)?;
            let (peer_key, mut reader, mut writer) = split_stream(self.acceptor.accept(socket).await?.into())?;
            let admission = self.parse_hello(&reader.read_frame().await?).and_then(|service| {
                Ok((service, authorize_peer(&peer_key, service).map_err(|reason| NetError::Refused { reason })?))
            });
            let verdict = match &admission {
                Ok(_) => Ok(()),
                Err(NetError::Refused { reason }) => Err(reason.clone()),
                Err(error) => Err(error.to_string()),
            };
            self.write_hello(&mut writer, verdict).await?;
            let (service, role) = admission?;
            reader.set_max_frame_bytes(service.get_max_request_bytes());
            Ok((Connection { peer_key, service, reader, writer }, role))
        })
        .await
    }

    /// Accepts connections until the future is dropped, which also ends every handler. Each authorized connection
    /// runs `handle_connection` in its own task. `authorize_peer` is called once per connection: a handler must
    /// end by itself when its peer's key is revoked.
    pub async fn serve_connections<Role, Authorizer, Handler, HandlerFuture>(
        self,
        listener: TcpListener,
        authorize_peer: Authorizer,
        handle_connection: Handler,
    ) where
        Role: Send + 'static,
        Authorizer: Fn(&PeerKey, Service) -> Result<Role, String> + Send + Sync + 'static,
        Handler: Fn(Connection, Role) -> HandlerFuture + Send + Sync + 'static,
        HandlerFuture: Future<Output = ()> + Send + 'static,
    {
        let server = Arc::new((self, authorize_peer, handle_connection));
        let mut handshakes = PendingHandshakes::new(raise_connection_limit(usize::MAX));
        let mut tasks = JoinSet::new();
        loop {
            while tasks.try_join_next().is_some() {}
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "accept failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let Some(slot) = handshakes.acquire_slot(std::time::Instant::now(), address.ip()) else {
                tracing::debug!(%address, "closed a connection, because every handshake slot is taken");
                continue;
            };
            let server = server.clone();
            tasks.spawn(async move {
                let (endpoint, authorize_peer, handle_connection) = &*server;
                let accepted = tokio::select! {
                    accepted = endpoint.accept_peer(socket, authorize_peer) => accepted,
                    _evicted = slot => return,
                };
                match accepted {
                    Ok((connection, role)) => handle_connection(connection, role).await,
                    Err(error) => tracing::debug!(%address, %error, "handshake failed"),
                }
            });
        }
    }

    async fn write_hello(&self, writer: &mut FrameWriter, body: impl BorshSerialize) -> Result<(), NetError> {
        writer.write_message(&Hello { version: WIRE_VERSION, genesis_hash: self.genesis_hash, body }).await
    }

    fn parse_hello<T: BorshDeserialize>(&self, payload: &[u8]) -> Result<T, NetError> {
        let peer_version = u16::deserialize(&mut &*payload).map_err(NetError::InvalidMessage)?;
        if peer_version != WIRE_VERSION {
            return Err(NetError::VersionMismatch { local_version: WIRE_VERSION, peer_version });
        }
        let hello: Hello<T> = decode_message(payload)?;
        if hello.genesis_hash != self.genesis_hash {
            let local_hash = self.genesis_hash;
            let peer_hash = hello.genesis_hash;
            return Err(NetError::GenesisMismatch { local_hash, peer_hash });
        }
        Ok(hello.body)
    }
}

/// Binds a listener that a restarted node can rebind at once, with a backlog for a center's clients failing over
/// together. Must be called inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Raises the process's limit of open files to its hard limit. Returns how many of them clients may have: half, and at
/// most `max_count`.
pub fn raise_connection_limit(max_count: usize) -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _keeps_the_old_limit = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.map_or(max_count, |file_count| max_count.min(file_count as usize / 2))
}

async fn dial_socket(address: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    enable_keepalive(&socket, DIALER_KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(&socket, DIALER_SILENCE_TIMEOUT_MS)?;
    Ok(socket)
}

/// Ends the idle connection of a machine that is gone. It would count against its key for good, or never be dialed again.
fn enable_keepalive(socket: &TcpStream, interval: Duration) -> std::io::Result<()> {
    sockopt::set_tcp_keepidle(socket, interval)?;
    sockopt::set_tcp_keepintvl(socket, interval)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

fn split_stream(stream: TlsStream<BufferedSocket>) -> Result<(PeerKey, FrameReader, FrameWriter), NetError> {
    let peer_key = tls::get_peer_key(stream.get_ref().1)?;
    let (read_half, write_half) = tokio::io::split(stream);
    Ok((peer_key, FrameReader::new(read_half, MAX_HANDSHAKE_FRAME_BYTES), FrameWriter::new(write_half)))
}

async fn limit_handshake<T>(handshake: impl Future<Output = Result<T, NetError>>) -> Result<T, NetError> {
    let timeout_error = NetError::HandshakeTimeout { timeout_ms: HANDSHAKE_TIMEOUT.as_millis() };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| timeout_error)?
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::Signer;

    #[tokio::test]
    async fn reject_dialer_without_the_private_key() {
        let [server_keys, claimed_keys, held_keys] = [1, 2, 3].map(|seed| SecretKeys::from_seed([seed; 32]));
        let mismatched_key = CertifiedKey::new(tls::load_key(&claimed_keys).cert, tls::load_key(&held_keys).key);
        let dialer = Endpoint::from_certified_keys(mismatched_key, Vec::new(), Hash::default());
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let peer = RemotePeer { address: listener.local_addr().unwrap(), key: server_keys.get_ed25519_key() };
        let accept_dialer = async {
            let socket = listener.accept().await.unwrap().0;
            Endpoint::new(&server_keys, Hash::default()).accept_peer(socket, |_, _| Ok(())).await
        };
        let (accepted, dialed) = tokio::join!(accept_dialer, dialer.connect_peer(&peer, Service::Ledger));
        assert!(accepted.err().unwrap().to_string().contains("BadSignature") && dialed.is_err());
    }

    #[tokio::test]
    async fn probe_a_silent_peer_on_a_dialed_socket() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let socket = dial_socket(listener.local_addr().unwrap()).await.unwrap();
        assert!(sockopt::socket_keepalive(&socket).unwrap());
        assert_eq!(sockopt::tcp_keepidle(&socket).unwrap(), DIALER_KEEPALIVE_INTERVAL);
        assert_eq!(sockopt::tcp_user_timeout(&socket).unwrap(), DIALER_SILENCE_TIMEOUT_MS);
    }

    #[test]
    fn reject_hello_of_another_wire_version() {
        let endpoint = Endpoint::new(&SecretKeys::from_seed([1; 32]), Hash::default());
        let result = endpoint.parse_hello::<Service>(&[1, 0, 0xff]);
        assert!(matches!(result, Err(NetError::VersionMismatch { local_version: 2, peer_version: 1 })));
    }
}
