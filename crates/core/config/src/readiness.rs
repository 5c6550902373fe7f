//! Readiness notification for a service manager, as in sd_notify(3). The crate `sd-notify` 0.5 lacks abstract addresses.

use std::ffi::OsStr;
use std::io;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// Reports that the process has opened its files and sockets. Without `NOTIFY_SOCKET` it does nothing.
///
/// A node is ready before it has reached any peer, so that nodes can start in any order.
pub fn notify_ready() {
    let Some(address) = std::env::var_os("NOTIFY_SOCKET") else { return };
    if let Err(error) =
        parse_address(&address).and_then(|address| UnixDatagram::unbound()?.send_to_addr(b"READY=1", &address))
    {
        tracing::warn!(%error, ?address, "cannot report readiness to NOTIFY_SOCKET");
    }
}

fn parse_address(address: &OsStr) -> io::Result<SocketAddr> {
    #[cfg(target_os = "linux")]
    if let Some(name) = address.as_encoded_bytes().strip_prefix(b"@") {
        return <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name);
    }
    SocketAddr::from_pathname(address)
}
