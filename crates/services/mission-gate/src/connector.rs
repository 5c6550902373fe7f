//! Either end of TCP connections.

use crate::config::is_host_allowed;
use crate::failures::FailureCounter;
use crate::peer_user::check_peer_user;
use crate::{Endpoint, GateEvent};
use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::net::sockopt;
use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const MAX_CONNECTION_COUNT: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// What a peer has sent before the stop arrives within this time.
pub(crate) const IN_FLIGHT_TIMEOUT: Duration = Duration::from_millis(250);
/// A silent peer is probed at this interval, and counts as dead after `KEEPALIVE_PROBE_COUNT` unanswered probes.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 4;
/// The silence after which a peer counts as dead.
pub(crate) const PEER_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(KEEPALIVE_PROBE_COUNT + 1);

pub(crate) enum Connector {
    Server {
        listener: Cell<Option<TcpListener>>,
        address: SocketAddr,
        allowed_hosts: Vec<IpAddr>,
        allowed_users: Vec<u32>,
    },
    Client(SocketAddr),
}

impl Connector {
    pub async fn bind_server(address: SocketAddr, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on TCP {address}"))?;
        let address = listener.local_addr()?;
        Ok(Self::Server {
            listener: Cell::new(Some(listener)),
            address,
            allowed_hosts: allowed_hosts.to_vec(),
            allowed_users: Vec::new(),
        })
    }

    /// Makes a server end each connection that none of the local `users` holds, unless that list is empty.
    pub fn set_allowed_users(&mut self, users: &[u32]) {
        if let Self::Server { allowed_users, .. } = self {
            *allowed_users = users.to_vec();
        }
    }

    /// Calls `serve_connection` for each connection that is made before `stop`, and returns when they have all ended. A
    /// client has one at a time.
    pub async fn serve_connections<F: Future<Output = io::Result<()>>>(
        &self,
        serve_connection: impl Fn(TcpStream, SocketAddr) -> F,
        stop: &CancellationToken,
        log_event: &dyn Fn(&GateEvent),
    ) {
        let allowed_users = if let Self::Server { allowed_users, .. } = self { &allowed_users[..] } else { &[] };
        let serve_and_report = async |stream, peer| {
            let result = match check_peer_user(&stream, allowed_users).and_then(|()| enable_keepalive(&stream)) {
                Ok(()) => serve_connection(stream, peer).await,
                Err(error) => Err(error),
            };
            match result {
                Ok(()) => tracing::info!(%peer, "the connection ended"),
                Err(error) => log_event(&GateEvent::ConnectionLost { peer, reason: error.to_string() }),
            }
        };
        match self {
            Self::Server { listener, allowed_hosts, .. } => {
                let listener = listener.take().expect("a connector is served once");
                accept_connections(listener, allowed_hosts, stop, serve_and_report).await;
            }
            Self::Client(address) => connect_repeatedly(*address, stop, serve_and_report).await,
        }
    }

    pub fn get_endpoint(&self) -> Endpoint {
        match *self {
            Self::Server { address, .. } => Endpoint::TcpServer(address),
            Self::Client(address) => Endpoint::TcpClient(address),
        }
    }
}

pub(crate) async fn sleep_after_stop(stop: &CancellationToken, duration: Duration) {
    stop.cancelled().await;
    sleep(duration).await;
}

async fn connect_repeatedly(
    address: SocketAddr,
    stop: &CancellationToken,
    serve_connection: impl AsyncFn(TcpStream, SocketAddr),
) {
    let mut failures = FailureCounter::default();
    while let Some(result) = stop.run_until_cancelled(TcpStream::connect(address)).await {
        match result {
            Ok(stream) => serve_connection(stream, address).await,
            Err(error) => failures.report_failure(format_args!("cannot connect to {address}: {error}")),
        }
        stop.run_until_cancelled(sleep(RETRY_DELAY)).await;
    }
}

async fn accept_connections(
    listener: TcpListener,
    allowed_hosts: &[IpAddr],
    stop: &CancellationToken,
    serve_connection: impl AsyncFn(TcpStream, SocketAddr),
) {
    let mut connections = FuturesUnordered::new();
    let mut failures = FailureCounter::default();
    let mut listening_end = std::pin::pin!(sleep_after_stop(stop, IN_FLIGHT_TIMEOUT));
    loop {
        tokio::select! {
            biased;
            result = listener.accept() => match result {
                Ok((_, peer)) if !is_host_allowed(allowed_hosts, peer) => {
                    failures.report_failure(format_args!("refused {peer}, which is not in allowed_hosts"));
                }
                Ok((_, peer)) if connections.len() >= MAX_CONNECTION_COUNT => {
                    failures.report_failure(format_args!("refused {peer}: {MAX_CONNECTION_COUNT} connections are open"));
                }
                Ok((stream, peer)) => connections.push(serve_connection(stream, peer)),
                Err(error) => {
                    failures.report_failure(format_args!("cannot accept a connection: {error}"));
                    let serve_open_connections = async {
                        while connections.next().await.is_some() {}
                        stop.cancelled().await;
                    };
                    let _has_timed_out = tokio::time::timeout(RETRY_DELAY, serve_open_connections).await;
                    if stop.is_cancelled() {
                        break;
                    }
                }
            },
            () = &mut listening_end => break,
            Some(()) = connections.next() => {}
        }
    }
    drop(listener);
    while connections.next().await.is_some() {}
}

/// A peer that loses power sends no FIN, so without probes its connection would stay open for good.
fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(stream, KEEPALIVE_PROBE_COUNT)?;
    // Linux sends no probes while data is unacknowledged.
    Ok(sockopt::set_tcp_user_timeout(stream, PEER_TIMEOUT.as_millis() as u32)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn probe_silent_peers_at_both_ends() {
        let server = Connector::bind_server("127.0.0.1:0".parse().unwrap(), &[]).await.unwrap();
        let Endpoint::TcpServer(address) = server.get_endpoint() else { panic!("expected a server") };
        let client = Connector::Client(address);
        let stop = CancellationToken::new();
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let report_options = async |stream: TcpStream, _| {
            sender.send((sockopt::socket_keepalive(&stream)?, sockopt::tcp_keepidle(&stream)?)).unwrap();
            std::future::pending().await
        };
        tokio::select! {
            () = server.serve_connections(&report_options, &stop, &|_| {}) => unreachable!(),
            () = client.serve_connections(&report_options, &stop, &|_| {}) => unreachable!(),
            options = async { [receiver.recv().await, receiver.recv().await] } => {
                assert_eq!(options, [Some((true, KEEPALIVE_INTERVAL)); 2]);
            }
        }
    }
}
