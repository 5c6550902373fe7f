//! Port allocation for several clusters on one machine.
//!
//! Ports come in blocks outside the range from which Linux assigns outgoing ports, so a node's port stays free while
//! the node restarts. A listening socket on a block's first port is the lock on that block: it excludes other
//! processes, needs no file, and is released however its owner exits.

use crate::ClusterError;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

const PORT_RANGE: Range<u16> = 10_240..32_768;
const BLOCK_SIZE: u16 = 32;

/// Exclusive use of some blocks of ports, until dropped.
#[derive(Debug, Default)]
pub struct PortReservation {
    locks: Vec<(u16, TcpListener)>,
    unassigned_ports: Range<u16>,
}

impl PortReservation {
    /// Locks the blocks that an earlier reservation held.
    pub fn lock_blocks(first_ports: &[u16]) -> Result<Self, ClusterError> {
        let lock_block = |&port: &u16| match TcpListener::bind((Ipv4Addr::LOCALHOST, port)) {
            Ok(listener) => Ok((port, listener)),
            Err(cause) => Err(ClusterError::PortBlockInUse { port, cause }),
        };
        Ok(Self { locks: first_ports.iter().map(lock_block).collect::<Result<_, _>>()?, unassigned_ports: 0..0 })
    }

    /// Returns the first port of each locked block.
    pub fn get_blocks(&self) -> Vec<u16> {
        self.locks.iter().map(|(port, _)| *port).collect()
    }

    /// Returns a port that is free for both TCP and UDP and that no other reservation returns.
    pub fn allocate_port(&mut self) -> Result<u16, ClusterError> {
        loop {
            if let Some(port) = self.unassigned_ports.find(|&port| is_port_free(port)) {
                return Ok(port);
            }
            self.lock_free_block()?;
        }
    }

    /// Starts at a random block, so that clusters that are initialized now and started later rarely share one.
    fn lock_free_block(&mut self) -> Result<(), ClusterError> {
        let mut first_ports: Vec<_> = PORT_RANGE.step_by(BLOCK_SIZE.into()).collect();
        let start_index = rand::random_range(0..first_ports.len());
        first_ports.rotate_left(start_index);
        if let Some((low, high)) = read_outgoing_port_range() {
            first_ports.sort_by_key(|&port| port <= high && port + BLOCK_SIZE > low);
        }
        let (port, listener) = (first_ports.into_iter())
            .find_map(|port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?)))
            .ok_or(ClusterError::NoFreePort { range: PORT_RANGE })?;
        self.locks.push((port, listener));
        self.unassigned_ports = port + 1..port + BLOCK_SIZE;
        Ok(())
    }
}

/// Returns the lowest and the highest port that Linux assigns to outgoing connections.
fn read_outgoing_port_range() -> Option<(u16, u16)> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ports = text.split_whitespace().map(|port| port.parse().ok());
    Some((ports.next()??, ports.next()??))
}

fn is_port_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn allocate_disjoint_ports_to_concurrent_reservations() {
        let mut reservations: [PortReservation; 4] = Default::default();
        let ports: BTreeSet<u16> = (0..400).map(|index| reservations[index % 4].allocate_port().unwrap()).collect();
        assert_eq!(ports.len(), 400);
        let result = PortReservation::lock_blocks(&reservations[0].get_blocks());
        assert!(matches!(result, Err(ClusterError::PortBlockInUse { .. })));
    }
}
