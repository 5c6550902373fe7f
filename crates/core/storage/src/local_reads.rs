//! Lets a server find out whether a read needs the archive, without waiting for it.

use std::cell::Cell;
use std::io;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ArchiveAccess {
    Allowed,
    Denied,
    /// It is denied, and a read has needed it.
    Requested,
}

thread_local! {
    static ACCESS: Cell<ArchiveAccess> = const { Cell::new(ArchiveAccess::Allowed) };
}

/// Runs `read` such that each of its reads of released records fails at once. Returns `None` if there was one.
pub fn run_without_archive<T>(read: impl FnOnce() -> T) -> Option<T> {
    let previous = ACCESS.replace(ArchiveAccess::Denied);
    let result = read();
    (ACCESS.replace(previous) == ArchiveAccess::Denied).then_some(result)
}

pub(crate) fn check_archive_access() -> io::Result<()> {
    if ACCESS.get() == ArchiveAccess::Allowed {
        return Ok(());
    }
    ACCESS.set(ArchiveAccess::Requested);
    Err(io::ErrorKind::WouldBlock.into())
}
