//! Accepts connections, and bounds the number and lifetime of those that have presented no valid token.

use axum::Router;
use hyper::{Request, body::Incoming, service::Service};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use orbital_net::{PrincipalQuota, QuotaPermit, raise_connection_limit};
use orbital_protocol::PrincipalId;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};
use tokio_rustls::TlsAcceptor;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    /// One principal gets at most half. Its further connections count as unauthenticated.
    pub max_authenticated_count: usize,
    /// A further connection closes the oldest unauthenticated one. Refusing the new one instead would let idle sockets
    /// lock out every user.
    pub max_unauthenticated_count: usize,
    /// A connection is not closed for a newer one before this age, so that a burst of users is served.
    pub min_eviction_age: Duration,
    /// After this time an unauthenticated connection takes no further request. After twice this time it is closed.
    pub authentication_timeout: Duration,
    /// The wait for the next complete request header in HTTP/1, and the interval of pings in HTTP/2.
    pub idle_timeout: Duration,
}

impl Default for ConnectionLimits {
    fn default() -> Self {
        Self {
            max_authenticated_count: 4096,
            max_unauthenticated_count: 512,
            min_eviction_age: Duration::from_millis(500),
            authentication_timeout: Duration::from_secs(5),
            idle_timeout: Duration::from_secs(60),
        }
    }
}

/// The accept time and the eviction signal of each unauthenticated connection, by order of arrival.
type UnauthenticatedConnections = Mutex<BTreeMap<u64, (Instant, Arc<Notify>)>>;

/// An extension of every request.
#[derive(Clone)]
pub(crate) struct ConnectionHandle {
    number: u64,
    unauthenticated: Arc<UnauthenticatedConnections>,
    quota: PrincipalQuota,
    permit: Arc<OnceLock<QuotaPermit>>,
}

impl ConnectionHandle {
    /// Exempts the connection from eviction and from the authentication timeout, within the share of `principal`.
    pub fn mark_authenticated(&self, principal: PrincipalId) {
        if self.permit.get().is_none()
            && let Some(permit) = self.quota.acquire_permit(principal)
        {
            self.permit.get_or_init(|| permit);
            self.unauthenticated.lock().remove(&self.number);
        }
    }

    /// Completes at `deadline` if the connection is still unauthenticated, and otherwise never.
    async fn wait_for_expiry(&self, deadline: Instant) {
        sleep_until(deadline).await;
        if !self.unauthenticated.lock().contains_key(&self.number) {
            std::future::pending().await
        }
    }
}

pub(crate) async fn serve_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    limits: ConnectionLimits,
) -> Infallible {
    let quota = PrincipalQuota::new(raise_connection_limit(limits.max_authenticated_count));
    let unauthenticated = Arc::default();
    let mut number = 0;
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while let Some(retry_time) = evict_excess_connection(&unauthenticated, limits) {
            sleep_until(retry_time).await;
        }
        number += 1;
        let accept_time = Instant::now();
        let eviction = Arc::new(Notify::new());
        unauthenticated.lock().insert(number, (accept_time, Arc::clone(&eviction)));
        let handle = ConnectionHandle {
            number,
            unauthenticated: Arc::clone(&unauthenticated),
            quota: quota.clone(),
            permit: Arc::default(),
        };
        let connection = Connection { handle: handle.clone(), router: router.clone(), accept_time, limits };
        let tls = tls.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = connection.serve_socket(stream, tls) => {}
                () = eviction.notified() => {}
                () = handle.wait_for_expiry(accept_time + 2 * limits.authentication_timeout) => {}
            }
            handle.unauthenticated.lock().remove(&number);
        });
    }
}

/// Ensures capacity for one more connection, or returns when to try again.
fn evict_excess_connection(unauthenticated: &UnauthenticatedConnections, limits: ConnectionLimits) -> Option<Instant> {
    let mut connections = unauthenticated.lock();
    if connections.len() < limits.max_unauthenticated_count {
        return None;
    }
    let oldest = connections.first_entry()?;
    if oldest.get().0.elapsed() < limits.min_eviction_age {
        // Connections that authenticate or end meanwhile free capacity too.
        return Some(Instant::now() + limits.min_eviction_age / 50);
    }
    oldest.remove().1.notify_one();
    None
}

struct Connection {
    handle: ConnectionHandle,
    router: Router,
    accept_time: Instant,
    limits: ConnectionLimits,
}

impl Connection {
    async fn serve_socket(self, stream: TcpStream, tls: Option<TlsAcceptor>) {
        let _already_closed = stream.set_nodelay(true);
        match tls {
            None => self.serve_http(stream).await,
            Some(tls) => match tls.accept(stream).await {
                Ok(stream) => self.serve_http(stream).await,
                Err(error) => tracing::debug!(%error, "the TLS handshake failed"),
            },
        }
    }

    async fn serve_http(self, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(self.limits.idle_timeout);
        builder.http2().timer(TokioTimer::new()).keep_alive_interval(self.limits.idle_timeout);
        let router = TowerToHyperService::new(self.router);
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(self.handle.clone());
            router.call(request)
        });
        let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
        let result = tokio::select! {
            result = &mut connection => result,
            () = self.handle.wait_for_expiry(self.accept_time + self.limits.authentication_timeout) => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "the connection failed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Extension, routing::get};
    use std::net::SocketAddr;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::timeout;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);
    const NEVER: Duration = Duration::from_secs(3_600);
    const LIMITS: ConnectionLimits = ConnectionLimits {
        max_authenticated_count: 4,
        max_unauthenticated_count: 4,
        min_eviction_age: Duration::from_millis(200),
        authentication_timeout: NEVER,
        idle_timeout: NEVER,
    };

    async fn start_server(limits: ConnectionLimits) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let authenticate =
            async |Extension(handle): Extension<ConnectionHandle>| handle.mark_authenticated(PrincipalId(1));
        let router = Router::new().route("/private", get(authenticate)).route("/public", get(async || ()));
        tokio::spawn(serve_connections(listener, None, router, limits));
        address
    }

    async fn open_connection(address: SocketAddr, first_bytes: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(first_bytes.as_bytes()).await.unwrap();
        stream
    }

    async fn assert_served(stream: &mut TcpStream, path: &str) {
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            response.push(timeout(TEST_TIMEOUT, stream.read_u8()).await.unwrap().unwrap());
        }
        assert!(response.starts_with(b"HTTP/1.1 200"));
    }

    async fn assert_closed(mut stream: TcpStream) {
        let _reset = timeout(TEST_TIMEOUT, stream.read_to_end(&mut Vec::new())).await.expect("the server closes it");
    }

    #[tokio::test]
    async fn evict_oldest_unauthenticated_connections_and_serve_users() {
        let address = start_server(LIMITS).await;
        let mut authenticated = open_connection(address, "").await;
        assert_served(&mut authenticated, "/private").await;
        let mut idle = Vec::new();
        for _ in 0..10 {
            idle.push(open_connection(address, "").await);
        }
        assert_served(&mut open_connection(address, "").await, "/private").await;
        assert_served(&mut authenticated, "/private").await;
        for stream in &mut idle.split_off(7) {
            assert_served(stream, "/public").await;
        }
        futures::future::join_all(idle.into_iter().map(assert_closed)).await;
    }

    #[tokio::test]
    async fn close_only_unauthenticated_connections_after_timeout() {
        let address = start_server(ConnectionLimits { authentication_timeout: Duration::from_secs(1), ..LIMITS }).await;
        let mut authenticated = open_connection(address, "").await;
        assert_served(&mut authenticated, "/private").await;
        let inputs = ["", "GET /private HT", "GET /public HTTP/1.1\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"];
        futures::future::join_all(inputs.map(async |input| assert_closed(open_connection(address, input).await).await))
            .await;
        assert_served(&mut authenticated, "/private").await;
    }

    #[tokio::test]
    async fn close_connections_beyond_the_share_of_their_principal() {
        let address = start_server(ConnectionLimits { authentication_timeout: Duration::from_secs(1), ..LIMITS }).await;
        let mut streams = Vec::new();
        for _ in 0..3 {
            let mut stream = open_connection(address, "").await;
            assert_served(&mut stream, "/private").await;
            streams.push(stream);
        }
        assert_closed(streams.pop().unwrap()).await;
        assert_served(&mut streams[1], "/private").await;
    }

    #[tokio::test]
    async fn close_idle_authenticated_connection() {
        let address = start_server(ConnectionLimits { idle_timeout: Duration::from_secs(1), ..LIMITS }).await;
        let mut stream = open_connection(address, "").await;
        assert_served(&mut stream, "/private").await;
        assert_closed(stream).await;
    }
}
