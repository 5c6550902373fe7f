//! Reads and writes bit fields, most significant bit first.

use orbital_protocol::MAX_COMMAND_PACKET_BYTES;

pub const MAX_BIT_COUNT: usize = 8 * MAX_COMMAND_PACKET_BYTES;

pub fn get_bit(bytes: &[u8], position: usize) -> Option<bool> {
    bytes.get(position / 8).map(|byte| byte & (0x80 >> (position % 8)) != 0)
}

fn apply_byte_order(value: u64, position: usize, size_bits: usize, is_little_endian: bool) -> Result<u64, String> {
    match (is_little_endian, position % 8, size_bits % 8) {
        (false, ..) => Ok(value),
        (true, 0, 0) => Ok(value.swap_bytes() >> (64 - size_bits)),
        _ => Err("a little-endian field that is not aligned to bytes is not supported".into()),
    }
}

#[derive(Default)]
pub struct BitWriter {
    pub bytes: Vec<u8>,
    pub position: usize,
}

impl BitWriter {
    pub fn write_bit(&mut self, bit: bool) -> Result<(), String> {
        if self.position >= MAX_BIT_COUNT {
            return Err(format!("the packet exceeds {MAX_COMMAND_PACKET_BYTES} bytes"));
        }
        let index = self.position / 8;
        let mask = 0x80 >> (self.position % 8);
        self.bytes.resize(self.bytes.len().max(index + 1), 0);
        self.bytes[index] = if bit { self.bytes[index] | mask } else { self.bytes[index] & !mask };
        self.position += 1;
        Ok(())
    }

    pub fn write_integer(&mut self, value: u64, size_bits: usize, is_little_endian: bool) -> Result<(), String> {
        let value = apply_byte_order(value, self.position, size_bits, is_little_endian)?;
        (0..size_bits).rev().try_for_each(|shift| self.write_bit((value >> shift) & 1 == 1))
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<(), String> {
        bytes.iter().try_for_each(|byte| self.write_integer((*byte).into(), 8, false))
    }
}

pub struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub position: usize,
}

impl BitReader<'_> {
    pub fn read_integer(&mut self, size_bits: usize, is_little_endian: bool) -> Result<u64, String> {
        let mut value = 0;
        for _ in 0..size_bits {
            value = (value << 1) | u64::from(get_bit(self.bytes, self.position).ok_or("the packet ends inside it")?);
            self.position += 1;
        }
        apply_byte_order(value, self.position - size_bits, size_bits, is_little_endian)
    }

    pub fn read_byte(&mut self) -> Result<u8, String> {
        Ok(self.read_integer(8, false)? as u8)
    }
}
