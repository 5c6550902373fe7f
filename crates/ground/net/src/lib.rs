//! The ground transport: mutually authenticated TLS 1.3 over TCP, carrying length-prefixed borsh frames.
//!
//! Both sides authenticate with raw Ed25519 public keys (RFC 7250), so there is no certificate authority: the
//! dialer names the key that it expects, and the listener maps the dialer's key to a role through the current
//! registry. A handshake inside TLS then compares the wire version and the genesis hash and names the [`Service`].
//!
//! | Type | Use |
//! |---|---|
//! | [`Endpoint`] | a key and a genesis hash; dials and accepts [`Connection`]s |
//! | [`FrameReader`], [`FrameWriter`] | the two halves of a connection |
//! | [`FrameSender`] | a queue, bounded in bytes, that any thread can write frames to |
//! | [`ProcessingBudget`] | one peer's share of the thread that handles its messages |
//! | [`PrincipalQuota`] | each principal's share of a server's connections or requests |
//! | [`PeerConnection`] | a connection that redials by itself and reports [`PeerEvent`]s |
//!
//! [`ledger`] and [`gateway`] have the messages that clients exchange with nodes.

mod budget;
mod endpoint;
mod error;
mod frame;
mod handshakes;
mod head_probe;
mod peer;
mod queue;
mod quota;
mod redial;
mod signer;
mod tls;

pub use budget::{ProcessingBudget, ProcessingPermit};
pub use endpoint::{Connection, Endpoint, RemotePeer, Service, WIRE_VERSION, bind_listener, raise_connection_limit};
pub use error::NetError;
pub use frame::{Frame, FrameReader, FrameWriter, MAX_FRAME_BYTES, decode_message};
pub use head_probe::HEAD_PROBE_INTERVAL;
pub use orbital_protocol::{gateway, ledger};
pub use peer::{PeerConnection, PeerEvent, PeerOptions};
pub use queue::{FrameSender, SendError};
pub use quota::{PrincipalQuota, QuotaPermit};
pub use redial::RedialBackoff;
pub use signer::{GroundSigner, MessageSigner};

/// A raw Ed25519 public key.
pub type PeerKey = orbital_protocol::Ed25519PublicKey;
