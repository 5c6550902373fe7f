//! This validator's copies of other centers' logs. `docs/mirrors.md` describes them.
//!
//! A full copy is an epoch without consensus, so it is scrubbed, archived and served like the center's own logs.

mod control_file;
mod operations;

pub(crate) use control_file::ControlFile;
pub use control_file::ControlItem;
pub use control_file::{get_control_directory, read_mirrored_operations};
pub(crate) use operations::KnownOperations;
pub use operations::{read_restored_operations, write_restored_operations};

use orbital_protocol::NodeId;
use std::path::{Path, PathBuf};

const DIRECTORY_PREFIX: &str = "mirror-";
/// A third of the usual share of a core. With much less, a busy machine would let the mirror fall behind.
const MIRROR_NICE_INCREMENT: i32 = 5;

/// Returns where a validator keeps its mirror of `center`, below its data directory or its archive's location. The
/// result has the layout of that center's own data directory or archive.
pub fn get_mirror_directory(parent: &Path, center: NodeId) -> PathBuf {
    parent.join(get_mirror_directory_name(center))
}

pub(crate) fn get_mirror_directory_name(center: NodeId) -> String {
    format!("{DIRECTORY_PREFIX}{center}")
}

/// Lists, in ascending order, the centers of which `data_directory` has a full copy.
pub fn list_mirrored_centers(data_directory: &Path) -> std::io::Result<Vec<NodeId>> {
    crate::epoch::list_numbered_directories(data_directory, DIRECTORY_PREFIX)
}

/// Lets consensus have a contended core before the calling thread, which works for a mirror.
pub(crate) fn lower_thread_priority() {
    // Only Linux keeps a nice value per thread.
    if cfg!(target_os = "linux") {
        let _best_effort = rustix::process::nice(MIRROR_NICE_INCREMENT);
    }
}
