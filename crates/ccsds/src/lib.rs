//! CCSDS space packets (CCSDS 133.0-B-2) and capture files that hold a sequence of them.

mod capture;
mod packet;

pub use capture::{ApidSummary, Capture, CaptureError, MIN_PADDING_SIZE};
pub use packet::{Packet, PacketError};
