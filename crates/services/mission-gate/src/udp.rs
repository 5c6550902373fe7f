//! A UDP input. Its sender cannot be made to wait, so a thread does nothing but empty the kernel's buffer.

use crate::channel::{PacketReceiver, PacketSender, create_channel};
use crate::config::is_host_allowed;
use crate::failures::FailureCounter;
use crate::multicast::join_group;
use anyhow::Context;
use bytes::Bytes;
use rustix::net::{Shutdown, sockopt};
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::LazyLock;
use tokio::io::Interest;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;

pub(crate) const MAX_DATAGRAM_SIZE: usize = 65_536;
/// Linux doubles it, and charges about 1 KiB for a small datagram, so it bridges a pause of 3 s at 20,000 packets/s.
const SOCKET_BUFFER_SIZE: usize = 32 << 20;
/// The columns of `/proc/net/udp`, as in proc_net(5).
const INODE_COLUMN: usize = 9;
const DROP_COUNT_COLUMN: usize = 12;

/// One thread reads all inputs, so that telemetry never overtakes a command whose own thread is not scheduled.
static READER_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("udp-input").enable_io().build();
    runtime.expect("cannot start the thread that reads UDP inputs")
});

type Datagram = (Bytes, SocketAddr);

pub(crate) struct UdpInput {
    socket: UdpSocket,
    datagrams: Mutex<PacketReceiver<Datagram>>,
    /// Its key in the result of [`read_drop_counts`].
    pub inode: u64,
}

impl UdpInput {
    pub fn bind_socket(address: SocketAddr, allowed_hosts: &[IpAddr]) -> anyhow::Result<Self> {
        let socket = if address.ip().is_multicast() {
            join_group(address, allowed_hosts).with_context(|| format!("cannot join the multicast group {address}"))?
        } else {
            UdpSocket::bind(address).with_context(|| format!("cannot listen on UDP {address}"))?
        };
        // Only `CAP_NET_ADMIN` may exceed `net.core.rmem_max`.
        if sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER_SIZE).is_err() {
            sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_SIZE)?;
        }
        let buffer_size = sockopt::socket_recv_buffer_size(&socket)? / 2;
        if buffer_size < SOCKET_BUFFER_SIZE {
            tracing::warn!(
                %address,
                buffer_size,
                "a pause of the gate can overflow this socket's buffer; set net.core.rmem_max to {SOCKET_BUFFER_SIZE}"
            );
        }
        let (sender, receiver) = create_channel();
        let input =
            Self { inode: rustix::fs::fstat(&socket)?.st_ino, socket: socket.try_clone()?, datagrams: receiver.into() };
        socket.set_nonblocking(true)?;
        let _runtime_context = READER_RUNTIME.enter();
        let socket = tokio::net::UdpSocket::from_std(socket)?;
        tokio::spawn(read_datagrams(socket, allowed_hosts.to_vec(), sender));
        Ok(input)
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns `None` once the socket is closed, and every datagram that arrived before has been returned.
    pub async fn receive_datagram(&self) -> Option<Datagram> {
        self.datagrams.lock().await.receive_message().await
    }

    /// Makes the kernel refuse further datagrams, as at a closed port, and keep those in its buffer.
    pub fn close_socket(&self) {
        // A socket that is connected to itself matches no other source.
        let refusal = self.get_address().and_then(|address| {
            // That fails for a broadcast address, and for a group without a route.
            let loopback: IpAddr =
                if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
            self.socket.connect(address).or_else(|_| self.socket.connect((loopback, address.port())))
        });
        let shutdown = rustix::net::shutdown(&self.socket, Shutdown::Read).map_err(io::Error::from);
        if let Err(error) = refusal.and(shutdown) {
            tracing::warn!(%error, "cannot close a UDP input");
        }
    }
}

impl Drop for UdpInput {
    fn drop(&mut self) {
        self.close_socket();
    }
}

async fn read_datagrams(socket: tokio::net::UdpSocket, allowed_hosts: Vec<IpAddr>, sender: PacketSender<Datagram>) {
    let mut buffer = vec![0; MAX_DATAGRAM_SIZE];
    let mut failures = FailureCounter::default();
    while let Ok(readiness) = socket.ready(Interest::READABLE).await {
        // A flood at one input must not starve the others.
        tokio::task::consume_budget().await;
        match socket.try_recv_from(&mut buffer) {
            Ok((size, source)) => {
                if !is_host_allowed(&allowed_hosts, source) {
                    failures.report_failure(format_args!("refused {source}, which is not in allowed_hosts"));
                    continue;
                }
                // While the channel is full, the kernel drops datagrams and counts them.
                let datagram = (Bytes::copy_from_slice(&buffer[..size]), source);
                if !sender.send_message(size, datagram).await {
                    return;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                if readiness.is_read_closed() {
                    return;
                }
            }
            Err(error) => failures.report_failure(format_args!("cannot receive a datagram: {error}")),
        }
    }
}

/// Returns how many datagrams the kernel has dropped at each UDP socket, by inode. Unlike `SO_RXQ_OVFL`, this also
/// reports drops that no later datagram follows.
pub(crate) fn read_drop_counts() -> io::Result<BTreeMap<u64, u64>> {
    let mut table = std::fs::read_to_string("/proc/self/net/udp")?;
    match std::fs::read_to_string("/proc/self/net/udp6") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => table += &result?,
    }
    let parse_row = |row: &str| {
        let parse_column = |index| row.split_whitespace().nth(index)?.parse().ok();
        parse_column(INODE_COLUMN).zip(parse_column(DROP_COUNT_COLUMN))
    };
    Ok(table.lines().filter_map(parse_row).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn receive_multicast_group_on_the_interface_of_its_sender() {
        let hosts = [IpAddr::from([127, 0, 0, 1]), IpAddr::from([127, 0, 0, 2])];
        for group in ["239.255.10.1:0", "232.1.10.1:0"] {
            let input = UdpInput::bind_socket(group.parse().unwrap(), &hosts).unwrap();
            let address = input.get_address().unwrap();
            let other_receiver = UdpInput::bind_socket(address, &hosts).unwrap();
            for host in hosts {
                let sender = UdpSocket::bind((host, 0)).unwrap();
                sockopt::set_ip_multicast_if(&sender, &Ipv4Addr::LOCALHOST).unwrap();
                sender.send_to(&[1], address).unwrap();
                for receiver in [&input, &other_receiver] {
                    let datagram =
                        tokio::time::timeout(std::time::Duration::from_secs(30), receiver.receive_datagram());
                    assert_eq!(datagram.await.expect("nothing has arrived").unwrap().1.ip(), host);
                }
            }
            input.close_socket();
            assert_eq!(input.receive_datagram().await, None);
        }
    }

    #[tokio::test]
    async fn receive_or_count_every_datagram_and_refuse_those_after_close() {
        for address in ["127.0.0.1:0", "0.0.0.0:0"] {
            let input = UdpInput::bind_socket(address.parse().unwrap(), &[]).unwrap();
            let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.connect(("127.0.0.1", input.get_address().unwrap().port())).unwrap();
            // An empty datagram is not the end. The others exceed the channel and the socket's buffer.
            sender.send(&[]).unwrap();
            let sent_count = 3_000;
            for _ in 1..sent_count {
                sender.send(&[0; 60_000]).unwrap();
            }
            input.close_socket();
            sender.send(&[1]).unwrap();
            assert_eq!(sender.recv(&mut []).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
            let mut received_count = 0;
            while input.receive_datagram().await.is_some() {
                received_count += 1;
            }
            assert!((2..sent_count).contains(&received_count));
            let dropped_count = std::iter::repeat_with(|| read_drop_counts().unwrap().remove(&input.inode));
            assert_eq!(dropped_count.take(10).flatten().next(), Some(sent_count - received_count));
        }
    }
}
