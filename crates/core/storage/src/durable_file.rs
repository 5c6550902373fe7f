//! Whole files that users name and keep: configuration, genesis, keys, proofs and reports.
//!
//! Both functions create missing directories. When they return, the content and the name are durable.

use crate::disk::{Disk, SystemDisk, sync_foreign_directory};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

type WriteContent<'a> = &'a dyn Fn(&mut dyn Write) -> io::Result<()>;

/// Creates or replaces `path`. After a crash or an error it has the old or the new content, and a replaced file keeps
/// its owner and mode.
///
/// A target that a rename cannot replace faithfully is overwritten instead, which is not atomic: a symbolic link, a
/// device, a pipe, a mount point, a file of another owner, or a file in a directory without write permission.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file_with(path, &|output| output.write_all(bytes))
}

/// Does what [`replace_file`] does, without holding the content in memory. It may call `write_content` twice.
pub fn replace_file_with(path: &Path, write_content: WriteContent) -> io::Result<()> {
    let previous = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return rename_over_file(path, write_content, None),
        result => result?,
    };
    if !previous.is_file() {
        return overwrite_file(path, write_content);
    }
    // A rename ignores the mode of its target, so it would replace a write-protected file.
    File::options().write(true).open(path)?;
    rename_over_file(path, write_content, Some(&previous)).or_else(|error| match error.kind() {
        // `fchown` reports an owner outside the user namespace as invalid input, and `rename` a mount point as busy.
        ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem
        | ErrorKind::ResourceBusy
        | ErrorKind::InvalidInput
        | ErrorKind::Unsupported => overwrite_file(path, write_content),
        _ => Err(error),
    })
}

/// Creates `path` with mode 0600, and fails if it exists. After a crash or an error it is complete or absent.
pub fn create_private_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (mut file, directory) = create_temporary_file(path, 0o600)?;
    write_and_sync(file.as_file_mut(), &|output| output.write_all(bytes))?;
    file.persist_noclobber(path)?;
    sync_foreign_directory(&directory)
}

fn rename_over_file(path: &Path, write_content: WriteContent, previous: Option<&Metadata>) -> io::Result<()> {
    let (mut file, directory) = create_temporary_file(path, previous.map_or(0o666, |_| 0o600))?;
    if let Some(previous) = previous {
        fchown(file.as_file(), Some(previous.uid()), Some(previous.gid()))?;
        file.as_file().set_permissions(previous.permissions())?;
    }
    write_and_sync(file.as_file_mut(), write_content)?;
    file.persist(path)?;
    sync_foreign_directory(&directory)
}

/// Returns an empty file beside `path`, and their directory. The umask applies to `mode`.
fn create_temporary_file(path: &Path, mode: u32) -> io::Result<(NamedTempFile, PathBuf)> {
    let directory = std::path::absolute(path)?.parent().ok_or(ErrorKind::IsADirectory)?.to_owned();
    SystemDisk.create_directory(&directory)?;
    let file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(&directory)?;
    Ok((file, directory))
}

fn overwrite_file(path: &Path, write_content: WriteContent) -> io::Result<()> {
    write_and_sync(&mut File::create(path)?, write_content)
}

fn write_and_sync(file: &mut File, write_content: WriteContent) -> io::Result<()> {
    let mut output = BufWriter::new(&*file);
    write_content(&mut output)?;
    output.flush()?;
    // `fsync` fails on a pipe or a terminal.
    if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
}
