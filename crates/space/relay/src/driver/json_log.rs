//! A file of JSON lines with a bounded size.

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// At this size the file replaces `NAME.1`, and a new one starts.
const MAX_FILE_BYTES: u64 = 4 << 20;

pub struct JsonLog {
    path: PathBuf,
    file: File,
    size: u64,
}

impl JsonLog {
    /// Creates the file and its directory if they are missing, and removes a torn last line.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        Self::open_file(path).with_context(|| format!("cannot open {}", path.display()))
    }

    /// Writes the whole line or nothing.
    pub fn append_line(&mut self, value: &impl Serialize) -> io::Result<()> {
        if self.size >= MAX_FILE_BYTES {
            // An earlier call may have renamed the full file, and then failed to create or to sync the new one.
            if self.path.try_exists()? && self.path.metadata()?.len() >= MAX_FILE_BYTES {
                fs::rename(&self.path, get_previous_path(&self.path))?;
            }
            *self = Self::open_file(&self.path)?;
        }
        let mut line = serde_json::to_vec(value)?;
        line.push(b'\n');
        self.file.write_all(&line).or_else(|error| self.file.set_len(self.size).and(Err(error)))?;
        self.size += line.len() as u64;
        Ok(())
    }

    pub fn sync_lines(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn open_file(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        orbital_storage::Directory::open(directory).map_err(io::Error::other)?;
        let file = File::options().create(true).append(true).open(&path)?;
        let size = strip_torn_line(&fs::read(&path)?).len() as u64;
        file.set_len(size)?;
        File::open(directory)?.sync_all()?;
        Ok(Self { path, file, size })
    }
}

/// Reads the complete lines of a [`JsonLog`], oldest first. A missing file is empty.
pub fn read_json_log<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let mut values = Vec::new();
    for path in [get_previous_path(path), path.into()] {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        for value in serde_json::Deserializer::from_slice(strip_torn_line(&bytes)).into_iter() {
            values.push(value.with_context(|| format!("invalid line in {}", path.display()))?);
        }
    }
    Ok(values)
}

fn strip_torn_line(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1)]
}

fn get_previous_path(path: &Path) -> PathBuf {
    path.with_added_extension("1")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remove_torn_line_on_open() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.jsonl");
        fs::write(&path, "[1]\n[2").unwrap();
        assert_eq!(read_json_log::<[u8; 1]>(&path).unwrap(), [[1]]);
        JsonLog::open(&path).unwrap().append_line(&[3]).unwrap();
        assert_eq!(read_json_log::<[u8; 1]>(&path).unwrap(), [[1], [3]]);
    }

    #[test]
    fn resume_interrupted_rotation_and_keep_previous_file() {
        for has_new_file in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("log.jsonl");
            let mut log = JsonLog::open(&path).unwrap();
            log.append_line(&"x".repeat(MAX_FILE_BYTES as usize)).unwrap();
            fs::rename(&path, get_previous_path(&path)).unwrap();
            if has_new_file {
                File::create(&path).unwrap();
            }
            log.append_line(&"y").unwrap();
            assert_eq!(read_json_log::<String>(&path).unwrap().len(), 2);
        }
    }

    #[test]
    fn keep_newest_lines_within_two_files() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log.jsonl");
        let mut log = JsonLog::open(&path).unwrap();
        for index in 0..10 {
            log.append_line(&(index, "x".repeat(1 << 20))).unwrap();
        }
        let indexes: Vec<_> = read_json_log::<(u8, String)>(&path).unwrap().into_iter().map(|line| line.0).collect();
        assert_eq!(indexes, [4, 5, 6, 7, 8, 9]);
    }
}
