//! Flight software that passes each verified packet to a command handler as one UDP datagram, as cFS's `ci_lab` expects.

use crate::{Execution, ExecutionResult, FlightSoftware};
use anyhow::{Context, bail, ensure};
use orbital_config::ForwardingConfig;
use orbital_protocol::CommandAction;
use orbital_storage::durable_file::replace_file_with;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

/// How long the handler's host has to report that nothing listens on the port.
const REJECTION_TIMEOUT: Duration = Duration::from_millis(20);

/// UDP has no acknowledgement, so the best result is [`ExecutionResult::Forwarded`], and nothing is sent twice.
pub struct UdpForwarder {
    config: ForwardingConfig,
}

impl UdpForwarder {
    pub fn new(config: ForwardingConfig) -> Self {
        Self { config }
    }

    fn forward_command(&self, execution: &Execution) -> anyhow::Result<()> {
        let ForwardingConfig { address, max_packet_size, ref image_directory } = self.config;
        match (&execution.order.action, &execution.stored_image) {
            (CommandAction::Packet { bytes }, _) => {
                let size = bytes.len();
                ensure!(
                    size <= max_packet_size,
                    "the packet has {size} bytes, but forwarding.max_packet_size is {max_packet_size}"
                );
                send_datagram(address, bytes).with_context(|| format!("cannot send to forwarding.address {address}"))
            }
            (CommandAction::SoftwareLoad { image }, Some(blob)) => {
                let directory = image_directory.as_ref().context("forwarding.image_directory is not set")?;
                // The default limit of a file name in cFS is 19 characters.
                let path = directory.join(&image.digest.to_string()[..16]);
                replace_file_with(&path, &|output| blob.write_bytes(output))
                    .with_context(|| format!("cannot write {}", path.display()))
            }
            _ => bail!("the command has neither a packet nor an image"),
        }
    }
}

impl FlightSoftware for UdpForwarder {
    fn execute_command(&mut self, execution: &Execution) -> ExecutionResult {
        match self.forward_command(execution) {
            Ok(()) => ExecutionResult::Forwarded,
            Err(error) => {
                tracing::error!(command = %execution.command, "cannot forward the command: {error:#}");
                ExecutionResult::Failed
            }
        }
    }
}

/// Each datagram has its own socket, so that a late ICMP error cannot fail another command.
fn send_datagram(address: SocketAddr, bytes: &[u8]) -> io::Result<()> {
    let any_address: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_address, 0))?;
    socket.connect(address)?;
    socket.set_read_timeout(Some(REJECTION_TIMEOUT))?;
    socket.send(bytes)?;
    match socket.recv(&mut [0]) {
        Err(error) if !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Err(error),
        _ => Ok(()),
    }
}
