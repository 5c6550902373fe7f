//! CRC-32C trailers. The seed binds a value to its location, so that a misdirected write is detected.

pub(crate) const CHECKSUM_BYTES: usize = 4;

pub(crate) fn compute_checksum(seed: u64, bytes: &[u8]) -> u32 {
    // The constant keeps an all-zero value at seed 0 from having a valid all-zero trailer.
    crc32c::crc32c_append((seed ^ (seed >> 32)) as u32 ^ 0x4f52_4254, bytes)
}

/// Appends the checksum of `buffer[start..]` to `buffer`.
pub(crate) fn append_checksum(buffer: &mut Vec<u8>, start: usize, seed: u64) {
    let checksum = compute_checksum(seed, &buffer[start..]);
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

/// Returns `bytes` without the trailer, if the trailer matches.
pub(crate) fn strip_checksum(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, trailer) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(seed, body) == u32::from_le_bytes(*trailer)).then_some(body)
}
