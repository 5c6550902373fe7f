//! A monotonic counter in 32 bytes of a device or file, such as an FRAM or EEPROM.
//!
//! Two slots hold the value and are written one after the other, so a torn write or a flipped bit leaves one intact.
//! A slot is [`SLOT_HEADER`], the value, and the CRC-32C of both, in little-endian order.

use anyhow::{Context, ensure};
use orbital_config::{CounterConfig, SatelliteConfig};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

/// The last byte is the format version.
const SLOT_HEADER: [u8; 4] = *b"OMC\x01";
const SLOT_SIZE: usize = 16;

/// Returns the counter that `config` names, if any. Fails if `[counter]` would be restored with the data directory.
pub(crate) fn find_counter(config: &SatelliteConfig) -> anyhow::Result<Option<CounterConfig>> {
    let Some(counter) = &config.counter else {
        return Ok(config.stand_ins.get_counter_path(config.satellite).map(|path| CounterConfig { path, offset: 0 }));
    };
    let data_directory = &config.node.data_directory;
    ensure!(
        !shares_file_system(&counter.path, data_directory),
        "counter.path {} is on the file system of node.data_directory {}, so a restored volume would run commands again; \
         stop the satellite and copy the counter to a medium of its own, or on a test satellite replace [counter] with \
         stand_ins.counter_directory (docs/flight-software.md)",
        counter.path.display(),
        data_directory.display()
    );
    Ok(Some(counter.clone()))
}

/// Like [`find_counter`], but also fails if `config` names no counter.
pub(crate) fn require_counter(config: &SatelliteConfig) -> anyhow::Result<CounterConfig> {
    find_counter(config)?.context(
        "the configuration names no monotonic counter; set counter.path to its device, or on a test satellite set \
         stand_ins.counter_directory, which for the former default is \"../counters\" (docs/flight-software.md)",
    )
}

/// A counter that does not exist shares nothing: it is unreadable, so every disk counts as old.
fn shares_file_system(counter_path: &Path, data_directory: &Path) -> bool {
    let data_metadata = data_directory.ancestors().find_map(|path| Path::new(".").join(path).metadata().ok());
    let (Ok(counter_metadata), Some(data_metadata)) = (counter_path.metadata(), data_metadata) else { return false };
    if counter_metadata.file_type().is_block_device() {
        return counter_metadata.rdev() == data_metadata.dev();
    }
    counter_metadata.is_file() && counter_metadata.dev() == data_metadata.dev()
}

pub(crate) struct CounterDevice {
    file: File,
    offset: u64,
    value: u64,
}

impl CounterDevice {
    /// Reads the value. Then changes and restores the lesser slot, which repairs it and shows that the medium is writable:
    /// a failed increment ends the process, and must not do so at every start.
    pub fn open(config: &CounterConfig) -> anyhow::Result<Self> {
        let path = config.path.display();
        let file = open_file(config)?;
        let (value, outdated_index) = read_newest_value(&file, config)?;
        let device = Self { file, offset: config.offset, value };
        for value in [value.saturating_sub(1), value] {
            device.write_slot(outdated_index, value).with_context(|| format!("cannot write counter {path}"))?;
        }
        Ok(device)
    }

    /// Fails unless the counter holds a value. It writes nothing.
    pub fn check_value(config: &CounterConfig) -> anyhow::Result<()> {
        read_newest_value(&open_file(config)?, config).map(drop)
    }

    /// Starts at a random value, so that no disk matches it even if the medium has lost an earlier one.
    pub fn initialize(config: &CounterConfig) -> anyhow::Result<Self> {
        let value = getrandom::u64().context("cannot read random bytes")? / 2;
        let mut device = Self { file: open_file(config)?, offset: config.offset, value };
        device.increment_value().with_context(|| format!("cannot write counter {}", config.path.display()))?;
        Ok(device)
    }

    pub fn get_value(&self) -> u64 {
        self.value
    }

    pub fn increment_value(&mut self) -> io::Result<()> {
        self.value += 1;
        self.write_slot(0, self.value)?;
        self.write_slot(1, self.value)
    }

    fn write_slot(&self, index: u64, value: u64) -> io::Result<()> {
        let offset = compute_slot_offset(self.offset, index);
        self.file.write_all_at(&encode_slot(value), offset)?;
        match self.file.sync_data() {
            // A device that writes synchronously may not implement `fsync`.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            result => result?,
        }
        // A write-protected or worn EEPROM acknowledges a write and keeps its bytes.
        if read_slot(&self.file, offset) != Some(value) {
            return Err(io::Error::other(format!("slot {index} does not hold the written value {value}")));
        }
        Ok(())
    }
}

/// Never creates the file, which could put the counter on the disk that it must check.
fn open_file(config: &CounterConfig) -> anyhow::Result<File> {
    let file = File::options().read(true).write(true).open(&config.path);
    file.with_context(|| {
        format!("cannot open counter {}, which must be an existing device or file", config.path.display())
    })
}

/// Returns the greater value of the two slots, and the index of the other slot.
fn read_newest_value(file: &File, config: &CounterConfig) -> anyhow::Result<(u64, u64)> {
    let values = [0, 1].map(|index| read_slot(file, compute_slot_offset(config.offset, index)));
    let value = values[0].max(values[1]).with_context(|| {
        format!(
            "counter {} has no valid value; run the satellite once with --initialize-counter",
            config.path.display()
        )
    })?;
    Ok((value, u64::from(values[1] < values[0])))
}

fn compute_slot_offset(offset: u64, index: u64) -> u64 {
    offset.saturating_add(index * SLOT_SIZE as u64)
}

fn encode_slot(value: u64) -> Vec<u8> {
    let mut bytes = [&SLOT_HEADER[..], &value.to_le_bytes()].concat();
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

fn read_slot(file: &File, offset: u64) -> Option<u64> {
    let mut bytes = [0; SLOT_SIZE];
    file.read_exact_at(&mut bytes, offset).ok()?;
    let value = u64::from_le_bytes(*bytes[SLOT_HEADER.len()..].first_chunk()?);
    (encode_slot(value) == bytes).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::NamedTempFile;

    fn create_medium(bytes: &[u8], offset: u64) -> (NamedTempFile, CounterConfig) {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        let config = CounterConfig { path: file.path().into(), offset };
        (file, config)
    }

    fn read_value(bytes: &[u8]) -> anyhow::Result<u64> {
        let (_file, config) = create_medium(bytes, 0);
        Ok(CounterDevice::open(&config)?.get_value())
    }

    #[test]
    fn encode_slot_to_known_bytes() {
        assert_eq!(encode_slot(0x0102), b"OMC\x01\x02\x01\0\0\0\0\0\0\x0c\x42\x52\x22");
    }

    #[test]
    fn keep_value_after_any_bit_flip() {
        for bit_index in 0..2 * SLOT_SIZE * 8 {
            let mut bytes = encode_slot(7).repeat(2);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(read_value(&bytes).unwrap(), 7, "bit_index {bit_index}");
        }
    }

    #[test]
    fn read_previous_or_next_value_after_torn_increment() {
        for written_size in 0..=2 * SLOT_SIZE {
            let mut bytes = encode_slot(255).repeat(2);
            bytes[..written_size].copy_from_slice(&encode_slot(256).repeat(2)[..written_size]);
            let expected = if written_size < SLOT_SIZE { 255 } else { 256 };
            assert_eq!(read_value(&bytes).unwrap(), expected, "written_size {written_size}");
        }
    }

    #[test]
    fn reject_erased_medium() {
        for bytes in [&[][..], &[0; 32], &[0xff; 32]] {
            assert!(read_value(bytes).unwrap_err().to_string().contains("--initialize-counter"));
        }
    }

    #[test]
    fn write_only_bytes_at_configured_offset() {
        let (file, config) = create_medium(&[0xff; 64], 8);
        let mut device = CounterDevice::initialize(&config).unwrap();
        let initial_value = device.get_value();
        device.increment_value().unwrap();
        assert_eq!(CounterDevice::open(&config).unwrap().get_value(), initial_value + 1);
        let bytes = std::fs::read(file).unwrap();
        assert_eq!([&bytes[..8], &bytes[40..]].concat(), [0xff; 32]);
    }
}
