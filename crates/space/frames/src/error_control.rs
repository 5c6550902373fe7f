//! The frame error control field, which is the same in both kinds of frame.

use crate::FrameError;

const FIELD_BYTES: usize = 2;
/// The polynomial 0x1021 with a preset of all ones.
const CRC: crc::Crc<u16> = crc::Crc::<u16>::new(&crc::CRC_16_IBM_3740);

pub(crate) fn get_field_size(has_error_control: bool) -> usize {
    FIELD_BYTES * usize::from(has_error_control)
}

pub(crate) fn append_field(mut frame: Vec<u8>, has_error_control: bool) -> Vec<u8> {
    if has_error_control {
        frame.extend(CRC.checksum(&frame).to_be_bytes());
    }
    frame
}

/// Returns the frame without the field.
pub(crate) fn check_field(frame: &[u8], has_error_control: bool) -> Result<&[u8], FrameError> {
    if !has_error_control {
        return Ok(frame);
    }
    let (body, field) = frame.split_last_chunk().ok_or(FrameError::Truncated(frame.len()))?;
    let (found, computed) = (u16::from_be_bytes(*field), CRC.checksum(body));
    if found == computed { Ok(body) } else { Err(FrameError::WrongChecksum { found, computed }) }
}
