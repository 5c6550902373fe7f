//! The file system interface of this crate and its operating-system implementation.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Alignment of the offset and the length of every write to a file opened with [`Caching::Direct`].
pub const PAGE_BYTES: usize = 4096;
/// Largest single read. A write-ahead log on the same disk queues behind it.
const MAX_READ_BYTES: usize = 128 << 10;

/// Whether a file's data goes through the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    Buffered,
    /// `O_DIRECT` where the file system supports it. Reads need no alignment.
    Direct,
}

/// A file system. Data is durable only after [`DiskFile::sync_data`], names only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Opens a file for reading and writing. With `create`, a missing file is created empty.
    fn open_file(&self, path: &Path, caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>>;
    /// Opens an existing file without needing permission to write it.
    fn open_read_only_file(&self, path: &Path, caching: Caching) -> io::Result<Box<dyn DiskFile>> {
        self.open_file(path, caching, false)
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Creates a directory and its missing ancestors, durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns whether the syncs of one update may run on several threads.
    fn allows_concurrent_syncs(&self) -> bool {
        true
    }
}

/// An open file of a [`Disk`].
pub trait DiskFile: Send + Sync {
    /// Reads `length` bytes, or fewer if the file ends before them.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
}

/// Bytes at a page-aligned address, padded with zeros to whole pages. A direct write of them needs no further copy.
pub(crate) struct PageBuffer {
    bytes: Vec<u8>,
    start_index: usize,
}

impl PageBuffer {
    pub fn from_slices(slices: &[&[u8]]) -> Self {
        let padded_bytes = slices.iter().map(|slice| slice.len()).sum::<usize>().next_multiple_of(PAGE_BYTES);
        let mut bytes = Vec::<u8>::with_capacity(padded_bytes + PAGE_BYTES);
        let start_index = bytes.as_ptr().align_offset(PAGE_BYTES);
        bytes.resize(start_index, 0);
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
        bytes.resize(start_index + padded_bytes, 0);
        Self { bytes, start_index }
    }
}

impl std::ops::Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start_index..]
    }
}

/// The operating system's file system.
pub struct SystemDisk;

impl Disk for SystemDisk {
    fn open_file(&self, path: &Path, caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create(create).truncate(false).mode(0o600);
        Ok(Box::new(SystemFile::new(options.open(path)?, caching)))
    }

    fn open_read_only_file(&self, path: &Path, caching: Caching) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(SystemFile::new(fs::File::open(path)?, caching)))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&path)?;
        // The name of an existing directory is not durable if `mkdir` or a process that was killed has just created it.
        path.ancestors().skip(1).take(missing_count.max(1)).try_for_each(sync_foreign_directory)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }
}

/// Syncs a directory that this program does not manage, unless it is unreadable or its file system cannot sync it.
pub(crate) fn sync_foreign_directory(path: &Path) -> io::Result<()> {
    SystemDisk.sync_directory(path).or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::InvalidInput => Ok(()),
        _ => Err(error),
    })
}

#[cfg(target_os = "linux")]
fn enable_direct_io(file: &fs::File) -> bool {
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_file: &fs::File) -> bool {
    false
}

struct SystemFile {
    file: fs::File,
    is_direct: bool,
}

impl SystemFile {
    fn new(file: fs::File, caching: Caching) -> Self {
        let is_direct = caching == Caching::Direct && enable_direct_io(&file);
        Self { file, is_direct }
    }

    /// Fills `buffer` up to the end of the file and returns the byte count.
    fn fill_buffer(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled_bytes = 0;
        while filled_bytes < buffer.len() {
            let end = buffer.len().min(filled_bytes + MAX_READ_BYTES);
            match self.file.read_at(&mut buffer[filled_bytes..end], offset + filled_bytes as u64) {
                Ok(0) => break,
                Ok(byte_count) => filled_bytes += byte_count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            }
            // A direct read stops inside a page only at the end of the file, and cannot resume there.
            if self.is_direct && filled_bytes % PAGE_BYTES != 0 {
                break;
            }
        }
        Ok(filled_bytes)
    }
}

impl DiskFile for SystemFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let alignment = if self.is_direct { PAGE_BYTES } else { 1 };
        let skipped_bytes = (offset % alignment as u64) as usize;
        let aligned_length = (skipped_bytes + length).next_multiple_of(alignment);
        let mut buffer = vec![0; aligned_length + alignment - 1];
        let start = buffer.as_ptr().align_offset(alignment);
        let filled_bytes = self.fill_buffer(offset - skipped_bytes as u64, &mut buffer[start..][..aligned_length])?;
        buffer.truncate(start + filled_bytes.clamp(skipped_bytes, skipped_bytes + length));
        buffer.drain(..start + skipped_bytes);
        Ok(buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_direct || bytes.as_ptr().align_offset(PAGE_BYTES) == 0 {
            return self.file.write_all_at(bytes, offset);
        }
        self.file.write_all_at(&PageBuffer::from_slices(&[bytes])[..bytes.len()], offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
