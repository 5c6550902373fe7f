//! Sends telemetry to one UDP address.

use std::cell::RefCell;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::rc::Rc;
use tokio::net::UdpSocket;

pub(crate) struct UdpOutput {
    pub target: SocketAddr,
    /// Only a connected socket learns that the target's host has refused a datagram. Connecting fixes the source address,
    /// so the socket is replaced after any other error.
    socket: RefCell<Option<Rc<UdpSocket>>>,
}

impl UdpOutput {
    pub fn new(target: SocketAddr) -> Self {
        Self { target, socket: RefCell::default() }
    }

    /// Calls `count_refusal` for each earlier datagram that the target's host has refused.
    pub async fn send_datagram(&self, datagram: &[u8], count_refusal: impl Fn()) -> io::Result<()> {
        let socket = self.connect_socket().await?;
        loop {
            match socket.send(datagram).await {
                Ok(_) => return Ok(()),
                // The call has reported the pending error instead of sending.
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => count_refusal(),
                Err(error) => {
                    self.socket.take();
                    return Err(error);
                }
            }
        }
    }

    /// Returns whether a datagram has been refused since the previous call or send.
    pub fn take_refusal(&self) -> bool {
        self.socket.borrow().as_ref().is_some_and(|socket| matches!(socket.take_error(), Ok(Some(_))))
    }

    async fn connect_socket(&self) -> io::Result<Rc<UdpSocket>> {
        if let Some(socket) = self.socket.borrow().clone() {
            return Ok(socket);
        }
        let host: IpAddr =
            if self.target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = Rc::new(UdpSocket::bind((host, 0)).await?);
        socket.set_broadcast(true)?;
        socket.connect(self.target).await?;
        self.socket.replace(Some(socket.clone()));
        Ok(socket)
    }
}
