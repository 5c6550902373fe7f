//! Operations on a node's data directory, from outside the node.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

const SAMPLE_BYTES: usize = 256;
const MAX_SAMPLE_COUNT: usize = 10_000;

/// Lists regular files. Files that the running node deletes meanwhile are left out.
fn list_files(directory: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?)));
    files.filter(|(_, metadata)| metadata.is_file()).collect()
}

/// Returns the bytes that the file system has allocated to the directory's files, including preallocated ones.
pub fn measure_allocated_bytes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|(_, metadata)| metadata.blocks() * 512).sum()
}

/// Like [`measure_allocated_bytes`] for a validator's data directory, without its mirrors of other centers' entries.
pub(crate) fn measure_own_log_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let epochs = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("epoch-"));
    epochs.map(|entry| measure_allocated_bytes(&entry.path())).sum()
}

/// Copies `source` recursively. No process may write to it meanwhile.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips one random stored bit and returns its file and byte offset, or `None` if nothing is stored. Runs of zeros
/// are skipped, because they are preallocated space in which a flip has no effect.
pub fn flip_stored_bit(directory: &Path, rng: &mut impl Rng) -> io::Result<Option<(PathBuf, u64)>> {
    let files = list_files(directory);
    for _ in 0..MAX_SAMPLE_COUNT {
        let Ok((path, metadata)) = files.choose_weighted(rng, |(_, metadata)| metadata.len()) else { break };
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        let offset = rng.random_range(0..metadata.len());
        let mut sample = [0; SAMPLE_BYTES];
        file.read_at(&mut sample, offset)?;
        if sample.iter().any(|&byte| byte != 0) {
            file.write_all_at(&[sample[0] ^ (1 << rng.random_range(0..8))], offset)?;
            return Ok(Some((path.clone(), offset)));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::create_rng;

    #[test]
    fn flip_one_bit_of_written_data_in_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let source = directory.path().join("source");
        let copy = directory.path().join("copy");
        fs::create_dir_all(source.join("log")).unwrap();
        assert_eq!(flip_stored_bit(&source, &mut create_rng(1, ())).unwrap(), None);
        let content = [vec![0xa5; 1000], vec![0; 100_000]].concat();
        fs::write(source.join("log/segment"), &content).unwrap();
        copy_directory(&source, &copy).unwrap();

        let (path, offset) = flip_stored_bit(&copy, &mut create_rng(1, ())).unwrap().unwrap();
        assert!(path == copy.join("log/segment") && offset < 1000);
        let flipped_bits = fs::read(path).unwrap().into_iter().zip(&content).map(|(new, old)| (new ^ old).count_ones());
        assert_eq!(flipped_bits.sum::<u32>(), 1);
    }
}
