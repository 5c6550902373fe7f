//! The transport's error type.

use crate::PeerKey;
use orbital_protocol::Hash;

/// Why a connection could not be established or has ended.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the handshake did not finish within {timeout_ms} ms")]
    HandshakeTimeout { timeout_ms: u128 },
    #[error("the server's key is {actual_key}, but expected_key is {expected_key}")]
    UnexpectedKey { expected_key: PeerKey, actual_key: PeerKey },
    #[error("the peer uses wire version {peer_version}, but the local wire version is {local_version}")]
    VersionMismatch { local_version: u16, peer_version: u16 },
    #[error("the peer's genesis hash is {peer_hash}, but the local genesis hash is {local_hash}")]
    GenesisMismatch { local_hash: Hash, peer_hash: Hash },
    #[error("the server refused the connection: {reason}")]
    Refused { reason: String },
    #[error("frame length {frame_bytes} exceeds max_frame_bytes {max_frame_bytes}")]
    FrameTooLarge { frame_bytes: usize, max_frame_bytes: usize },
    #[error("the frame is not a valid message: {0}")]
    InvalidMessage(std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
}
