//! A directory of objects that is told apart from the empty mount point that an unmounted file system leaves.
//!
//! The two look alike, so a directory without a marker is new only if neither its [`DirectoryHistory`] nor the system's
//! configuration shows that a file system belongs there.

use crate::archive::{LogArchive, ObjectStore};
use crate::mounts::{
    find_local_file_system, find_manual_mount_directory, find_possible_mount_point, find_unmounted_point,
};
use crate::object_stores::{OpenError, open_directory_store};
use parking_lot::Mutex;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// An empty object.
const MARKER_NAME: &str = "orbital-archive";

/// What the user of a directory knows about its earlier use.
pub trait DirectoryHistory: Send + Sync {
    /// Returns whether the directory is known to have held none of the user's objects before this process started.
    fn is_unused(&self) -> bool;
    /// Makes [`Self::is_unused`] false for every later process.
    fn record_use(&self) -> io::Result<()>;
    /// Returns the argument of [`start_directory`].
    fn get_protected_directory(&self) -> Option<&Path>;
}

/// Every request fails while the directory lacks its marker.
pub struct MarkedDirectory {
    objects: Arc<dyn ObjectStore>,
    /// The epochs whose objects stand for the marker, which release 59c83e23 and the backups of a96668e5 lack.
    epochs: Vec<u32>,
    /// Without it, no request starts an archive.
    history: Option<Arc<dyn DirectoryHistory>>,
    is_use_recorded: Mutex<bool>,
    /// Once it is set, objects no longer stand for the marker: a write during an unmount can leave one on the mount point.
    has_seen_marker: AtomicBool,
    lacks_marker: AtomicBool,
}

impl MarkedDirectory {
    /// Performs no I/O. `epochs` are those of the logs that the directory can already hold.
    pub fn new(location: &str, epochs: Vec<u32>, history: Option<Arc<dyn DirectoryHistory>>) -> Self {
        Self {
            objects: open_directory_store(location),
            epochs,
            history,
            is_use_recorded: Mutex::new(false),
            has_seen_marker: AtomicBool::new(false),
            lacks_marker: AtomicBool::new(false),
        }
    }

    /// Returns whether the last check has found no marker. Performs no I/O.
    pub fn lacks_marker(&self) -> bool {
        self.lacks_marker.load(Ordering::Relaxed)
    }

    /// Returns whether the directory is an archive or a backup. One that an earlier release has filled gets its marker.
    pub fn is_initialized(&self) -> io::Result<bool> {
        let is_initialized = Path::new(self.get_location()).try_exists()? && self.find_marker()?;
        self.lacks_marker.store(!is_initialized, Ordering::Relaxed);
        Ok(is_initialized)
    }

    fn find_marker(&self) -> io::Result<bool> {
        if self.objects.read_object(MARKER_NAME, None)?.is_some() {
            self.has_seen_marker.store(true, Ordering::Relaxed);
            return Ok(true);
        }
        if self.has_seen_marker.load(Ordering::Relaxed) {
            return Ok(false);
        }
        for &epoch in &self.epochs {
            if LogArchive::new(self.objects.clone(), epoch).has_objects().map_err(io::Error::other)? {
                // A write-protected directory still serves reads.
                let _write_protected = self.objects.write_object(MARKER_NAME, Vec::new());
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn require_marker(&self) -> io::Result<()> {
        if self.is_initialized()? {
            return Ok(());
        }
        let location = self.get_location();
        if let Some(history) = self.history.as_ref().filter(|history| history.is_unused())
            && !self.has_seen_marker.load(Ordering::Relaxed)
            && Path::new(location).is_dir()
        {
            start_directory(location, history.get_protected_directory()).map_err(io::Error::other)?;
            if self.is_initialized()? {
                return Ok(());
            }
        }
        Err(io::Error::other(format!(
            "{location}/{MARKER_NAME} is missing: mount its file system, or start an empty archive there with \
             `orbital store init {location}`"
        )))
    }

    fn record_use(&self) -> io::Result<()> {
        let mut is_use_recorded = self.is_use_recorded.lock();
        if let Some(history) = self.history.as_ref().filter(|_| !*is_use_recorded) {
            history.record_use()?;
            *is_use_recorded = true;
        }
        Ok(())
    }
}

impl ObjectStore for MarkedDirectory {
    fn get_location(&self) -> &str {
        self.objects.get_location()
    }

    /// Only a marked directory shows that an object is absent.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let result = self.objects.read_object(name, range);
        if !matches!(result, Ok(Some(_))) {
            self.require_marker()?;
        }
        result
    }

    /// The second check fails a write during which the directory was unmounted.
    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.require_marker()?;
        // A full local disk fails the record, and needs the uploads to gain space. The next write repeats it.
        let _disk_full = self.record_use();
        self.objects.write_object(name, bytes)?;
        self.require_marker()
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.require_marker()?;
        self.objects.delete_object(name)
    }
}

/// Does what [`initialize_directory`] does for a caller that has not been told that the file system is mounted.
///
/// An unmounted mount point is on a local disk. With a `protected_directory`, `location` must therefore be on neither its file
/// system nor the root's, and in no possible mount point that holds no other archive. A marker in the parent overrides that.
pub fn start_directory(location: &str, protected_directory: Option<&Path>) -> Result<(), OpenError> {
    let create_error = |error: io::Error| OpenError::Unusable { location: location.into(), reason: error.to_string() };
    let path = std::path::absolute(location).map_err(create_error)?;
    if !path.ancestors().take(2).any(|directory| directory.join(MARKER_NAME).exists()) {
        if let Some(directory) = find_manual_mount_directory(&path).map_err(create_error)? {
            return Err(OpenError::NoManualMount { location: location.into(), directory });
        }
        if let Some(protected_directory) = protected_directory
            && !resembles_remote_location(location)
        {
            if let Some(directory) = find_local_file_system(&path, protected_directory).map_err(create_error)? {
                return Err(OpenError::LocalFileSystem { location: location.into(), directory: directory.into() });
            }
            if let Some(directory) = find_possible_mount_point(&path).map_err(create_error)?
                && !has_marked_child(&directory)
            {
                return Err(OpenError::PossibleMountPoint { location: location.into(), directory });
            }
        }
    }
    initialize_directory(location)
}

fn has_marked_child(directory: &Path) -> bool {
    let mut children = std::fs::read_dir(directory).into_iter().flatten().flatten();
    children.any(|child| child.path().join(MARKER_NAME).exists())
}

/// Writes the marker, and creates the directory `location` but none of its parents.
pub fn initialize_directory(location: &str) -> Result<(), OpenError> {
    if resembles_remote_location(location) {
        return Err(OpenError::UnsupportedScheme(location.into()));
    }
    let create_error = |error: io::Error| OpenError::Unusable { location: location.into(), reason: error.to_string() };
    let path = std::path::absolute(location).map_err(create_error)?;
    if let Some(mount_point) = find_unmounted_point(&path).map_err(create_error)? {
        return Err(OpenError::Unmounted { location: location.into(), mount_point });
    }
    if !path.is_dir() {
        let parent = path.parent().unwrap_or(&path);
        if !parent.is_dir() {
            return Err(OpenError::MissingParent { location: location.into(), parent: parent.into() });
        }
        std::fs::create_dir(&path).map_err(create_error)?;
        // A drop directory can be writable without being readable.
        if let Ok(parent) = std::fs::File::open(parent) {
            parent.sync_all().map_err(create_error)?;
        }
    }
    open_directory_store(location).write_object(MARKER_NAME, Vec::new()).map_err(create_error)
}

/// Matches `s3:/bucket`, `host:path`, `user@host`, `//server/share`, `\\server\share` and what a shell has not expanded.
/// A relative path with such a name can start with `./`.
fn resembles_remote_location(location: &str) -> bool {
    let first_component = location.split('/').next().unwrap_or(location);
    location.starts_with("//") || location.starts_with(['~', '$']) || first_component.contains([':', '@', '\\'])
}

#[cfg(test)]
mod tests {
    use super::*;

    struct UnusedHistory(tempfile::TempDir);

    impl DirectoryHistory for UnusedHistory {
        fn is_unused(&self) -> bool {
            true
        }

        fn record_use(&self) -> io::Result<()> {
            Ok(())
        }

        fn get_protected_directory(&self) -> Option<&Path> {
            Some(self.0.path())
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn start_no_archive_in_a_possible_mount_point_on_a_third_file_system() {
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        let start_below =
            |name: &str| start_directory(parent.path().join(name).to_str().unwrap(), Some(Path::new("/")));
        std::fs::create_dir(parent.path().join("nas")).unwrap();
        for name in ["nas", "nas/monday"] {
            let error = start_below(name).unwrap_err();
            assert!(error.to_string().contains("may be an unmounted mount point"), "{name}: {error}");
        }
        assert!(std::fs::read_dir(parent.path().join("nas")).unwrap().next().is_none());
        initialize_directory(parent.path().join("nas/monday").to_str().unwrap()).unwrap();
        start_below("nas/tuesday").unwrap();

        // A directory that does not exist is no mount point, and its parent is mounted.
        std::fs::remove_dir_all(parent.path()).unwrap();
        start_directory(parent.path().to_str().unwrap(), Some(Path::new("/"))).unwrap();
    }

    #[test]
    fn start_no_archive_on_the_file_system_of_the_data() {
        let mount_point = tempfile::tempdir().unwrap();
        let location = mount_point.path().to_str().unwrap();
        let history = Arc::new(UnusedHistory(tempfile::tempdir().unwrap()));
        let directory = MarkedDirectory::new(location, vec![0], Some(history));
        let error = directory.write_object("object", Vec::new()).unwrap_err();
        assert!(error.to_string().contains("on the same file system as"), "{error}");
        assert!(directory.lacks_marker() && std::fs::read_dir(location).unwrap().next().is_none());
        initialize_directory(location).unwrap();
        directory.write_object("object", Vec::new()).unwrap();
    }
}
