//! What the peer of a TCP connection has acknowledged, from Linux's `TCP_INFO` (tcp(7), `include/uapi/linux/tcp.h`).

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

pub(crate) struct TcpProgress {
    /// Includes the SYN of the end that has connected. It stays readable after the connection has failed.
    pub acknowledged_bytes: u64,
    /// The time since the peer's last segment if it owes an answer to data or to probes, and zero otherwise. A peer
    /// that reads nothing still answers window probes.
    pub silence: Duration,
}

pub(crate) fn read_tcp_progress(socket: impl AsFd) -> io::Result<TcpProgress> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    #[allow(unsafe_code)]
    // SAFETY: `tcp_info` has only integers, so zeros are a valid value. The kernel writes at most `length` bytes to it.
    let (result, info) = unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let descriptor = socket.as_fd().as_raw_fd();
        (libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length), info)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    // Both times count milliseconds backward from now.
    let owes_acknowledgement = info.tcpi_retransmits > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
    let silence_ms = if owes_acknowledgement || info.tcpi_probes > 1 { info.tcpi_last_ack_recv } else { 0 };
    Ok(TcpProgress { acknowledged_bytes: info.tcpi_bytes_acked, silence: Duration::from_millis(silence_ms.into()) })
}
