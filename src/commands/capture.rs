//! The layout options of a CCSDS capture file.

use orbital_protocol::ccsds::{CaptureError, CaptureLayout, CaptureReader, CaptureSummary};
use std::{fs::File, io::BufReader, path::Path};

#[derive(clap::Args)]
#[command(next_help_heading = "Capture layout")]
pub struct LayoutArguments {
    /// Bytes to skip at the start of the file.
    #[arg(long, value_name = "N", default_value_t = 0)]
    header_bytes: u32,
    /// Bytes to skip before every packet.
    #[arg(long, value_name = "N")]
    pub prefix_bytes: Option<u16>,
    /// Skip zero bytes between packets. Every packet must have a secondary header or an APID above 255.
    #[arg(long, conflicts_with = "prefix_bytes")]
    zero_fill: bool,
    /// Accept a cut-off last packet even if it is the first of its APID.
    #[arg(long)]
    allow_truncated: bool,
}

impl LayoutArguments {
    pub fn create_layout(&self) -> CaptureLayout {
        CaptureLayout {
            header_bytes: self.header_bytes,
            prefix_bytes: self.prefix_bytes.unwrap_or(0),
            has_zero_fill: self.zero_fill,
            allows_any_truncation: self.allow_truncated,
        }
    }
}

pub fn open_capture(path: &Path, layout: CaptureLayout) -> Result<CaptureReader<BufReader<File>>, CaptureError> {
    CaptureReader::new(BufReader::with_capacity(1 << 18, File::open(path)?), layout)
}

pub fn describe_capture_error(path: &Path, error: CaptureError) -> anyhow::Error {
    let advice = match error {
        CaptureError::InvalidPacket { .. } => "; state the layout with --header-bytes, --prefix-bytes or --zero-fill",
        CaptureError::AmbiguousEnd { .. } => "; pass --allow-truncated, --header-bytes, --prefix-bytes or --zero-fill",
        CaptureError::Compressed | CaptureError::Io(_) => "",
    };
    anyhow::anyhow!("cannot read the capture {}: {error}{advice}", path.display())
}

pub fn warn_of_truncation(summary: &CaptureSummary) {
    if summary.truncated_bytes > 0 {
        eprintln!("warning: the last {} bytes are a cut-off packet, which is left out", summary.truncated_bytes);
    }
}
