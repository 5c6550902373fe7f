//! This validator's copies of other centers' logs. `docs/mirrors.md` describes them.
//!
//! A full copy is an epoch without consensus, so it is scrubbed, archived and served like the center's own logs.

mod control_file;
mod operations;

pub(crate) use control_file::ControlFile;
pub use control_file::ControlItem;
pub use control_file::{get_control_directory, read_mirrored_operations};
pub(crate) use operations::KnownOperations;

use crate::node::Node;
use orbital_protocol::NodeId;
use orbital_storage::{Directory, archive::ObjectStore};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

const DIRECTORY_PREFIX: &str = "mirror-";
/// A third of the usual share of a core. With much less, a busy machine would let the mirror fall behind.
const MIRROR_NICE_INCREMENT: i32 = 5;

/// Returns where a validator keeps its mirror of `center`, below its data directory or its archive's location. The
/// result has the layout of that center's own data directory or archive.
pub fn get_mirror_directory(parent: &Path, center: NodeId) -> PathBuf {
    parent.join(get_mirror_directory_name(center))
}

fn get_mirror_directory_name(center: NodeId) -> String {
    format!("{DIRECTORY_PREFIX}{center}")
}

/// Lists, in ascending order, the centers of which `data_directory` has a full copy.
pub fn list_mirrored_centers(data_directory: &Path) -> std::io::Result<Vec<NodeId>> {
    let mut centers = Vec::new();
    for entry in std::fs::read_dir(data_directory)? {
        let name = entry?.file_name();
        centers.extend(name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse::<NodeId>().ok()));
    }
    centers.sort();
    Ok(centers)
}

/// Lets consensus have a contended core before the calling thread, which works for a mirror.
pub(crate) fn lower_thread_priority() {
    // Only Linux keeps a nice value per thread.
    if cfg!(target_os = "linux") {
        let _best_effort = rustix::process::nice(MIRROR_NICE_INCREMENT);
    }
}

/// Returns the directory and the archive of the full copies of the logs of `center`.
pub(crate) fn open_mirror_stores(
    node: &Node,
    center: NodeId,
) -> anyhow::Result<(Directory, Option<Arc<dyn ObjectStore>>)> {
    Ok((node.directory.open_subdirectory(&get_mirror_directory_name(center))?, open_archive(node, center)?))
}

fn open_archive(node: &Node, center: NodeId) -> anyhow::Result<Option<Arc<dyn ObjectStore>>> {
    let Some(archive) = &node.config.archive else { return Ok(None) };
    let path = get_mirror_directory(&archive.location, center);
    let location = path.to_string_lossy();
    if !location.contains("://") {
        anyhow::ensure!(archive.location.is_dir(), "{} is not an existing directory", archive.location.display());
        Directory::open(&path)?;
    }
    Ok(Some(orbital_storage::object_stores::open_object_store(&location)?))
}
