//! Finds the local user at the other end of a TCP connection, in the kernel's table of sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use tokio::net::TcpStream;

/// The columns of `/proc/net/tcp`, as in proc_net(5).
const LOCAL_ADDRESS_COLUMN: usize = 1;
const USER_COLUMN: usize = 7;
const INODE_COLUMN: usize = 9;

/// Succeeds if `allowed_users` is empty, or one of them holds the peer's socket.
pub(crate) fn check_peer_user(stream: &TcpStream, allowed_users: &[u32]) -> io::Result<()> {
    if allowed_users.is_empty() {
        return Ok(());
    }
    let cause = match find_socket_user(stream.peer_addr()?, stream.local_addr()?)? {
        Some(user) if allowed_users.contains(&user) => return Ok(()),
        Some(user) => format!("user {user} is not in allowed_users"),
        None => "allowed_users is set, and no process of this machine holds the peer's socket".to_owned(),
    };
    Err(io::Error::new(io::ErrorKind::PermissionDenied, cause))
}

fn find_socket_user(local: SocketAddr, remote: SocketAddr) -> io::Result<Option<u32>> {
    // Java connects to an IPv4 address through an IPv6 socket.
    for (path, is_ipv6) in [("/proc/self/net/tcp", false), ("/proc/self/net/tcp6", true)] {
        let table = match std::fs::read_to_string(path) {
            Err(error) if is_ipv6 && error.kind() == io::ErrorKind::NotFound => continue,
            table => table?,
        };
        let expected = [local, remote].map(|address| format_address(address, is_ipv6));
        for columns in table.lines().map(|row| Vec::from_iter(row.split_whitespace())) {
            // A closed socket has no inode, and reads as that of user 0.
            let is_open = columns.get(INODE_COLUMN).is_some_and(|inode| *inode != "0");
            if is_open && columns[LOCAL_ADDRESS_COLUMN..][..2] == expected {
                return Ok(columns[USER_COLUMN].parse().ok());
            }
        }
    }
    Ok(None)
}

/// The table has each 4 bytes of an address as one number in the machine's byte order.
fn format_address(address: SocketAddr, is_ipv6: bool) -> String {
    let bytes = match address.ip().to_canonical() {
        IpAddr::V4(host) if is_ipv6 => host.to_ipv6_mapped().octets().to_vec(),
        IpAddr::V4(host) => host.octets().to_vec(),
        IpAddr::V6(host) => host.octets().to_vec(),
    };
    let words = bytes.as_chunks().0.iter().map(|word| format!("{:08X}", u32::from_ne_bytes(*word)));
    format!("{}:{:04X}", String::from_iter(words), address.port())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;

    #[tokio::test]
    async fn accept_only_open_connection_of_an_allowed_user() {
        let user = tempfile::tempfile().unwrap().metadata().unwrap().uid();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = listener.accept().await.unwrap().0;
        check_peer_user(&stream, &[user + 1, user]).unwrap();
        assert!(check_peer_user(&stream, &[user + 1]).unwrap_err().to_string().contains("not in allowed_users"));
        drop(peer);
        assert!(check_peer_user(&stream, &[0, user]).is_err());
    }
}
