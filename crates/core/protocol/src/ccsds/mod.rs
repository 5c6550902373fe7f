//! CCSDS space packets (CCSDS 133.0-B-2) and capture files that hold a sequence of them.

mod capture;
mod packet;
mod summary;

pub use capture::{CaptureError, CaptureLayout, CaptureReader};
pub use packet::{Packet, PacketError};
pub use summary::{ApidSummary, CaptureSummary};
