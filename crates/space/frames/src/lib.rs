//! CCSDS TC (232.0-B-4) and TM (132.0-B-3) transfer frames, and the pass protocol as space packets (133.0-B-2) on a
//! virtual channel of its own. No I/O. Synchronization and channel coding are the radio's.

mod encapsulation;
mod error_control;
mod frame_link;
mod parameters;
mod space_packet;
pub mod tc;
pub mod tm;

pub use frame_link::{FrameLink, LOCK_TIMEOUT_MS};
pub use parameters::FrameParameters;

/// The greatest value of the 10-bit field of both kinds of frame.
pub const MAX_SPACECRAFT_ID: u16 = 0x3ff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the frame has {size} bytes, expected {expected_size}")]
    WrongSize { size: usize, expected_size: usize },
    #[error("the frame has {0} bytes, which is too few for its headers")]
    Truncated(usize),
    #[error("the frame error control field is {found:#06x}, but the frame's CRC is {computed:#06x}")]
    WrongChecksum { found: u16, computed: u16 },
    #[error("the transfer frame version number is {0}, expected 0")]
    UnsupportedVersion(u8),
    #[error("the synchronization flag is set, so the frame holds no packets")]
    NotPackets,
    #[error("the first header pointer {pointer} is outside the data field of {data_size} bytes")]
    InvalidPointer { pointer: usize, data_size: usize },
    #[error("the spacecraft identifier {0} is not configured")]
    UnknownSpacecraft(u16),
}
