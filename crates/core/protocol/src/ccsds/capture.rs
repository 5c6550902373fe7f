//! Reads the packets of a capture file in constant memory. The caller states the layout; nothing is inferred.

use super::packet::read_apid;
use super::{CaptureSummary, Packet, PacketError};
use crate::PRIMARY_HEADER_BYTES;
use std::io::{self, BufRead, Read};

/// RFC 1952 section 2.3.1. These bytes are also a valid start of a primary header.
const GZIP_MAGIC: [u8; 3] = [0x1f, 0x8b, 0x08];

/// What a recorder wrote besides the packets. The default is a bare stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaptureLayout {
    /// The bytes at the start of the file.
    pub header_bytes: u32,
    /// The bytes before every packet.
    pub prefix_bytes: u16,
    /// Every zero byte between packets is fill, so no packet or prefix may start with one.
    pub has_zero_fill: bool,
    /// Accepts a cut-off last packet even if it is the first of its APID.
    pub allows_any_truncation: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum CaptureError {
    #[error("no CCSDS space packet at byte offset {offset}, after {packet_count} packets: {cause}")]
    InvalidPacket { offset: u64, packet_count: u64, cause: PacketError },
    #[error(
        "the file ends inside the packet at byte offset {offset}, whose APID no earlier packet has; either the file \
         is cut off or it has another layout"
    )]
    AmbiguousEnd { offset: u64 },
    #[error("the file is compressed with gzip; decompress it first")]
    Compressed,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A wrong layout can yield packets before it yields an error, so act on none until the reader has reached the end.
pub struct CaptureReader<R> {
    input: R,
    layout: CaptureLayout,
    /// The offset of `record` in the file.
    offset: u64,
    /// The current packet, after its prefix.
    record: Vec<u8>,
    summary: CaptureSummary,
}

impl<R: BufRead> CaptureReader<R> {
    pub fn new(mut input: R, layout: CaptureLayout) -> Result<Self, CaptureError> {
        if input.fill_buf()?.starts_with(&GZIP_MAGIC) {
            return Err(CaptureError::Compressed);
        }
        let offset = io::copy(&mut input.by_ref().take(layout.header_bytes.into()), &mut io::sink())?;
        Ok(Self { input, layout, offset, record: Vec::new(), summary: CaptureSummary::default() })
    }

    /// Returns `None` after the last whole packet.
    pub fn read_packet(&mut self) -> Result<Option<Packet<'_>>, CaptureError> {
        self.offset += self.record.len() as u64;
        self.record.clear();
        if self.layout.has_zero_fill {
            let fill_bytes = self.skip_repeated_byte(0)?;
            self.summary.padding_bytes += fill_bytes;
            self.offset += fill_bytes;
        }
        let prefix_size = usize::from(self.layout.prefix_bytes);
        self.extend_record(prefix_size + PRIMARY_HEADER_BYTES)?;
        if let Ok(size) = Packet::read_size(self.get_packet_bytes()) {
            self.extend_record(prefix_size + size)?;
        }
        if let Err(cause) = Packet::parse_first(self.get_packet_bytes()) {
            return self.check_end(cause).map(|()| None);
        }
        let packet = Packet::parse_first(&self.record[prefix_size..]).expect("the packet has just been parsed");
        self.summary.add_packet(packet);
        Ok(Some(packet))
    }

    /// Reads the remaining packets, and returns the summary of all.
    pub fn read_summary(mut self) -> Result<CaptureSummary, CaptureError> {
        while self.read_packet()?.is_some() {}
        Ok(self.summary)
    }

    /// After the last packet, a file may have a run of one fill byte, or the start of one more packet.
    fn check_end(&mut self, cause: PacketError) -> Result<(), CaptureError> {
        let Some(&first_byte) = self.record.first() else { return Ok(()) };
        if self.record.iter().all(|&byte| byte == first_byte) && (first_byte == 0 || first_byte >> 5 != 0) {
            let fill_bytes = self.record.len() as u64 + self.skip_repeated_byte(first_byte)?;
            if self.input.fill_buf()?.is_empty() {
                self.summary.padding_bytes += fill_bytes;
                return Ok(());
            }
        }
        let offset = self.offset + u64::from(self.layout.prefix_bytes);
        if cause != PacketError::Truncated {
            return Err(CaptureError::InvalidPacket { offset, packet_count: self.summary.packet_count, cause });
        }
        // A length that was read at a wrong offset also points past the end of the file.
        let is_new_apid =
            read_apid(self.get_packet_bytes()).is_some_and(|apid| !self.summary.apids.contains_key(&apid));
        if is_new_apid && !self.layout.allows_any_truncation {
            return Err(CaptureError::AmbiguousEnd { offset });
        }
        self.summary.truncated_bytes = self.record.len() as u64;
        Ok(())
    }

    fn get_packet_bytes(&self) -> &[u8] {
        self.record.get(self.layout.prefix_bytes.into()..).unwrap_or_default()
    }

    fn extend_record(&mut self, size: usize) -> io::Result<()> {
        let missing_bytes = (size - self.record.len()) as u64;
        self.input.by_ref().take(missing_bytes).read_to_end(&mut self.record).map(drop)
    }

    /// Returns the number of bytes skipped.
    fn skip_repeated_byte(&mut self, value: u8) -> io::Result<u64> {
        let mut skipped_bytes = 0;
        while let run_length @ 1.. = self.input.fill_buf()?.iter().take_while(|&&byte| byte == value).count() {
            self.input.consume(run_length);
            skipped_bytes += run_length as u64;
        }
        Ok(skipped_bytes)
    }
}
