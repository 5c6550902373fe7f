//! Receives a multicast group on the interfaces that lead to its allowed senders.

use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// The first octet of the IPv4 groups that are delivered only to a receiver that names their source; see RFC 4607.
const SOURCE_SPECIFIC_PREFIX: u8 = 232;

/// Returns whether `group` is in `ff3x::/96`, the source-specific range of IPv6.
pub(crate) fn is_source_specific_v6(group: IpAddr) -> bool {
    matches!(group, IpAddr::V6(group) if group.segments()[0] & 0xfff0 == 0xff30 && group.segments()[1..6] == [0; 5])
}

/// Other programs on the machine can receive `group` too.
pub(crate) fn join_group(group: SocketAddr, allowed_hosts: &[IpAddr]) -> io::Result<UdpSocket> {
    let family = if group.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = UdpSocket::from(rustix::net::socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?);
    sockopt::set_socket_reuseaddr(&socket, true)?;
    rustix::net::bind(&socket, &group)?;
    for host in allowed_hosts {
        match join_toward_host(&socket, group, host.to_canonical()) {
            // An earlier host has the same interface.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            result => result?,
        }
    }
    Ok(socket)
}

/// Without a route to `host`, the route of `group` selects the interface.
fn join_toward_host(socket: &UdpSocket, group: SocketAddr, host: IpAddr) -> io::Result<()> {
    let local_address = find_local_address(SocketAddr::new(host, group.port())).ok();
    match (group, host) {
        (SocketAddr::V4(group), IpAddr::V4(host)) => {
            let interface = if let Some(IpAddr::V4(address)) = local_address { address } else { Ipv4Addr::UNSPECIFIED };
            if group.ip().octets()[0] == SOURCE_SPECIFIC_PREFIX {
                return Ok(sockopt::set_ip_add_source_membership(socket, group.ip(), &interface, &host)?);
            }
            socket.join_multicast_v4(group.ip(), &interface)
        }
        (SocketAddr::V6(group), IpAddr::V6(_)) => {
            let index = match local_address {
                Some(IpAddr::V6(address)) if group.scope_id() == 0 => find_interface_index(address)?,
                _ => group.scope_id(),
            };
            socket.join_multicast_v6(group.ip(), index)
        }
        _ => Err(io::Error::other(format!("allowed host {host} has another IP version than the group"))),
    }
}

/// Connecting a UDP socket selects its route, and sends nothing.
fn find_local_address(peer: SocketAddr) -> io::Result<IpAddr> {
    let any_address: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_address, 0))?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}

/// Each row of `if_inet6` starts with an address and the index of its interface, in hexadecimal.
fn find_interface_index(address: Ipv6Addr) -> io::Result<u32> {
    let table = std::fs::read_to_string("/proc/self/net/if_inet6")?;
    let prefix = format!("{:032x}", address.to_bits());
    let index = table.lines().find_map(|row| row.strip_prefix(&prefix)?.split_whitespace().next());
    index
        .and_then(|text| u32::from_str_radix(text, 16).ok())
        .ok_or_else(|| io::Error::other(format!("no interface has the address {address}")))
}
