//! The pass protocol: encrypted, ordered message delivery over a slow, lossy link that may be one-way and may
//! end at any byte. No I/O and no clock: time is a parameter, and equal inputs give equal outputs.
//!
//! Each direction of a pass is one *stream* of length-prefixed messages, cut into numbered segments. Every frame
//! carries at most one segment or repair symbol, and the acknowledgement of the opposite stream. See `docs/protocol/links.md`.
//!
//! A driver reports input with [`Endpoint::handle_carrier`], [`Endpoint::handle_datagram`] and
//! [`Endpoint::handle_timeout`]. After any input, and whenever it has a new message to send, it drains
//! [`Endpoint::poll_event`], then drains [`Endpoint::poll_transmit`], then waits until [`Endpoint::get_deadline`].

mod cipher;
mod endpoint;
mod frame;
pub mod modem;
mod pacer;
mod peer;
mod receiver;
mod repair;
mod round_trip;
mod sender;

pub use cipher::{EncryptedFrame, FORMAT_VERSION as FRAME_FORMAT_VERSION, LinkSecret};
pub use endpoint::{Endpoint, Event, Transmit, compute_stall_ms};
pub use frame::{FrameError, check_frame_format};

/// The largest frame on the link, in bytes.
pub const MAX_FRAME_SIZE: usize = 1024;

/// The largest message, in bytes. A pass of 8 minutes at 16 kbps carries slightly less.
pub const MAX_MESSAGE_SIZE: usize = 1 << 20;

/// The number of shared secrets kept per peer: the current and previous key of each side.
pub const MAX_SECRET_COUNT: usize = 4;

/// The number of segments that may be unacknowledged; the width of the acknowledgement bitmap.
const WINDOW_SIZE: u32 = u64::BITS;

/// The size of the little-endian length that precedes each message in a stream.
const LENGTH_PREFIX_SIZE: usize = 3;
