//! A TCP proxy that can delay traffic, cap it, or withhold all of it as a network partition does.

use crate::shaping::{Shaping, sleep_precisely_until};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

const BUFFER_BYTES: usize = 64 << 10;
const MAX_DELAYED_CHUNK_COUNT: usize = 1024;

/// Counts the faults that isolate one node. Traffic flows while the count is 0.
#[derive(Clone, Default)]
pub struct IsolationSwitch(watch::Sender<u32>);

impl IsolationSwitch {
    pub fn isolate_node(&self) {
        self.0.send_modify(|fault_count| *fault_count += 1);
    }

    pub fn reconnect_node(&self) {
        self.0.send_modify(|fault_count| *fault_count = fault_count.saturating_sub(1));
    }
}

/// Forwards a loopback port to `target` until it is dropped.
///
/// While any of its switches is isolated, no byte and no close passes in either direction, so the endpoints notice
/// only through their own timeouts. Afterwards the withheld bytes arrive, as they do by TCP retransmission.
pub struct TcpProxy {
    address: SocketAddr,
    task: JoinHandle<()>,
}

impl TcpProxy {
    /// Starts the proxy on the current tokio runtime. `delay` is added in each direction.
    pub fn start_proxy(target: SocketAddr, switches: Vec<IsolationSwitch>, delay: Duration) -> std::io::Result<Self> {
        let shaping = Shaping { delay, ..Shaping::default() };
        Self::start_shaped_proxy(target, switches, [shaping.clone(), shaping])
    }

    /// Starts a proxy without delay that listens at `address`.
    pub fn start_proxy_at(address: SocketAddr, target: SocketAddr, switch: IsolationSwitch) -> std::io::Result<Self> {
        Self::serve_route(address, Route { target, switches: vec![switch], shapings: Default::default() })
    }

    /// The first of `shapings` applies toward `target`, and the second to its answers.
    pub(crate) fn start_shaped_proxy(
        target: SocketAddr,
        switches: Vec<IsolationSwitch>,
        shapings: [Shaping; 2],
    ) -> std::io::Result<Self> {
        Self::serve_route((Ipv4Addr::LOCALHOST, 0).into(), Route { target, switches, shapings })
    }

    fn serve_route(address: SocketAddr, route: Route) -> std::io::Result<Self> {
        let listener = orbital_net::bind_listener(address)?;
        Ok(Self { address: listener.local_addr()?, task: tokio::spawn(accept_connections(listener, route)) })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for TcpProxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_connections(listener: TcpListener, route: Route) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((inbound, _)) => drop(connections.spawn(route.clone().forward_connection(inbound))),
            Err(error) => {
                tracing::warn!(target = %route.target, %error, "the proxy cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

#[derive(Clone)]
struct Route {
    target: SocketAddr,
    switches: Vec<IsolationSwitch>,
    shapings: [Shaping; 2],
}

impl Route {
    async fn forward_connection(self, mut inbound: TcpStream) -> std::io::Result<()> {
        wait_until_connected(&self.switches).await;
        let mut outbound = TcpStream::connect(self.target).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let (inbound_reader, inbound_writer) = inbound.split();
        let (outbound_reader, outbound_writer) = outbound.split();
        tokio::join!(
            self.forward_bytes(inbound_reader, outbound_writer, &self.shapings[0]),
            self.forward_bytes(outbound_reader, inbound_writer, &self.shapings[1])
        );
        Ok(())
    }

    async fn forward_bytes(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, shaping: &Shaping) {
        let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNK_COUNT);
        let read_chunks = async move {
            let mut buffer = Vec::with_capacity(BUFFER_BYTES);
            while let Ok(1..) = reader.read_buf(&mut buffer).await {
                wait_until_connected(&self.switches).await;
                let (arrival_time, resume_time) = shaping.schedule_bytes(Instant::now(), buffer.len());
                if sender.send((arrival_time, buffer.clone())).await.is_err() {
                    break;
                }
                buffer.clear();
                sleep_precisely_until(resume_time).await;
            }
            wait_until_connected(&self.switches).await;
        };
        let write_chunks = async move {
            while let Some((arrival_time, chunk)) = receiver.recv().await {
                sleep_precisely_until(arrival_time).await;
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        let ((), _closed_by_peer) = tokio::join!(biased; read_chunks, write_chunks);
    }
}

async fn wait_until_connected(switches: &[IsolationSwitch]) {
    while let Some(switch) = switches.iter().find(|switch| *switch.0.borrow() > 0) {
        let _ = switch.0.subscribe().wait_for(|fault_count| *fault_count == 0).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn withhold_bytes_and_close_while_isolated() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let switch = IsolationSwitch::default();
        let switches = vec![IsolationSwitch::default(), switch.clone()];
        let proxy = TcpProxy::start_proxy(listener.local_addr().unwrap(), switches, Duration::from_millis(20)).unwrap();
        let mut client = TcpStream::connect(proxy.get_address()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let send_time = Instant::now();
        server.write_u8(1).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 1);
        assert!(send_time.elapsed() >= Duration::from_millis(20));

        switch.isolate_node();
        client.write_u8(2).await.unwrap();
        drop(client);
        assert!(tokio::time::timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        switch.reconnect_node();
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [2]);
    }
}
