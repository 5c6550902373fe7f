//! Finds the signs that the file system of a path is not mounted: in the system's configuration, and in its device.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The administrator's units. Those of packages include disabled ones, such as `tmp.mount`.
const UNIT_DIRECTORY: &str = "/etc/systemd/system";
/// The Filesystem Hierarchy Standard reserves these for file systems that are mounted by hand.
const MANUAL_MOUNT_DIRECTORIES: [&str; 3] = ["/mnt", "/media", "/run/media"];

#[derive(Debug, PartialEq, Eq)]
struct MountEntry {
    mount_point: PathBuf,
    is_bind: bool,
}

/// Returns the mount point at or above `path` that `fstab` or a mount unit names, if nothing is mounted there.
///
/// `LIBMOUNT_FSTAB` replaces `/etc/fstab`, as it does for `mount`.
pub fn find_unmounted_point(path: &Path) -> io::Result<Option<PathBuf>> {
    let table_path = std::env::var_os("LIBMOUNT_FSTAB").unwrap_or_else(|| "/etc/fstab".into());
    let mut entries = parse_mount_table(&fs::read(table_path).unwrap_or_default());
    let unit_paths = fs::read_dir(UNIT_DIRECTORY).into_iter().flatten().flatten().map(|entry| entry.path());
    for unit_path in unit_paths.filter(|path| path.extension().is_some_and(|extension| extension == "mount")) {
        entries.extend(parse_mount_unit(&fs::read_to_string(unit_path).unwrap_or_default()));
    }
    find_unmounted_entry(&resolve_path(path)?, entries)
}

/// Returns the directory for manual mounts, such as `/mnt`, that holds `path` on the file system of its own parent.
pub fn find_manual_mount_directory(path: &Path) -> io::Result<Option<PathBuf>> {
    find_directory_without_mount(&resolve_path(path)?, MANUAL_MOUNT_DIRECTORIES.map(Path::new))
}

/// Returns `data_directory` or `/`, whichever has the file system that `path` is on, or would be created on.
pub fn find_local_file_system<'a>(path: &Path, data_directory: &'a Path) -> io::Result<Option<&'a Path>> {
    let device = read_device(&resolve_path(path)?)?;
    for directory in [data_directory, Path::new("/")] {
        if read_device(&resolve_path(directory)?)? == device {
            return Ok(Some(directory));
        }
    }
    Ok(None)
}

/// Returns the nearest existing directory at or above `path`, unless it cannot hide an unmounted file system: it is the root of
/// a mounted one, or on a network file system.
pub fn find_possible_mount_point(path: &Path) -> io::Result<Option<PathBuf>> {
    let path = resolve_path(path)?;
    let directory = find_existing_ancestor(&path);
    let is_mounted = read_device(directory)? != read_device(directory.parent().unwrap_or(directory))?;
    Ok((!is_mounted && !is_network_file_system(directory)?).then(|| directory.into()))
}

#[cfg(target_os = "linux")]
fn is_network_file_system(path: &Path) -> io::Result<bool> {
    /// From `linux/magic.h`: NFS, CIFS, SMB2, Ceph, 9P and FUSE.
    const MAGIC_NUMBERS: [u32; 6] = [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x00c3_6400, 0x0102_1997, 0x6573_5546];
    Ok(MAGIC_NUMBERS.contains(&(rustix::fs::statfs(path)?.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn is_network_file_system(_path: &Path) -> io::Result<bool> {
    Ok(false)
}

fn find_unmounted_entry(path: &Path, entries: Vec<MountEntry>) -> io::Result<Option<PathBuf>> {
    for MountEntry { mount_point, is_bind } in entries {
        // A dead file server makes any access to its mount point hang, so only the parent of an unrelated one is read.
        let (Some(parent), Some(name)) = (mount_point.parent(), mount_point.file_name()) else { continue };
        let Ok(mount_point) = parent.canonicalize().map(|parent| parent.join(name)) else { continue };
        if !path.starts_with(&mount_point) {
            continue;
        }
        // A sandbox can bind an empty mount point to itself, so only a bind mount is looked up in the kernel's table.
        let is_mounted = if is_bind {
            parse_mount_table(&fs::read("/proc/self/mounts")?).iter().any(|entry| entry.mount_point == mount_point)
        } else {
            read_device(&mount_point)? != read_device(parent)?
        };
        if !is_mounted {
            return Ok(Some(mount_point));
        }
    }
    Ok(None)
}

fn find_directory_without_mount<'a>(
    path: &Path,
    directories: impl IntoIterator<Item = &'a Path>,
) -> io::Result<Option<PathBuf>> {
    let Some(directory) = directories.into_iter().find(|directory| path.starts_with(directory)) else {
        return Ok(None);
    };
    let has_no_mount = read_device(path)? == read_device(directory.parent().unwrap_or(directory))?;
    Ok(has_no_mount.then(|| directory.into()))
}

/// Returns the device of `path`, or of its nearest existing ancestor.
fn read_device(path: &Path) -> io::Result<u64> {
    Ok(fs::metadata(find_existing_ancestor(path))?.dev())
}

/// Resolves the symbolic links in the existing part of `path`.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let ancestor = find_existing_ancestor(&path);
    Ok(ancestor.canonicalize()?.join(path.strip_prefix(ancestor).unwrap_or(&path)))
}

fn find_existing_ancestor(path: &Path) -> &Path {
    path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(path)
}

/// Parses the format of fstab(5).
fn parse_mount_table(table: &[u8]) -> Vec<MountEntry> {
    let parse_line = |line: &[u8]| {
        let mut fields = line.split(u8::is_ascii_whitespace).filter(|field| !field.is_empty());
        fields.next().filter(|source| !source.starts_with(b"#"))?;
        let mount_point = decode_octal_escapes(fields.next()?);
        let is_bind = has_bind_option(&String::from_utf8_lossy(fields.nth(1).unwrap_or_default()));
        mount_point.is_absolute().then_some(MountEntry { mount_point, is_bind })
    };
    table.split(|byte| *byte == b'\n').filter_map(parse_line).collect()
}

/// Parses the format of systemd.mount(5).
fn parse_mount_unit(unit: &str) -> Option<MountEntry> {
    let find_value = |key: &str| {
        let mut settings = unit.lines().filter_map(|line| line.split_once('='));
        settings.rfind(|(name, _)| name.trim() == key).map(|(_, value)| value.trim())
    };
    Some(MountEntry {
        mount_point: find_value("Where")?.into(),
        is_bind: find_value("Options").is_some_and(has_bind_option),
    })
}

fn has_bind_option(options: &str) -> bool {
    options.split(',').any(|option| matches!(option, "bind" | "rbind"))
}

fn decode_octal_escapes(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    while let Some((&first, rest)) = field.split_first() {
        let digits = rest.get(..3).filter(|_| first == b'\\').and_then(|digits| str::from_utf8(digits).ok());
        let escaped = digits.and_then(|digits| u8::from_str_radix(digits, 8).ok());
        bytes.push(escaped.unwrap_or(first));
        field = &rest[escaped.map_or(0, |_| 3)..];
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_entry(mount_point: impl Into<PathBuf>, is_bind: bool) -> MountEntry {
        MountEntry { mount_point: mount_point.into(), is_bind }
    }

    #[test]
    fn parse_tables_and_units() {
        let table = b"# nas:/old /old nfs\n\nnas:/a\t/srv/my\\040share  nfs4 noauto 0 0\n/swap none swap sw\n/a /b none ro,bind";
        assert_eq!(parse_mount_table(table), [create_entry("/srv/my share", false), create_entry("/b", true)]);
        let unit = "[Mount]\nWhat=nas:/a\n#Where=/old\nWhere = /srv/a\nOptions=rbind\n";
        assert_eq!(parse_mount_unit(unit), Some(create_entry("/srv/a", true)));
    }

    #[test]
    fn find_only_an_unmounted_point_above_the_path() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        fs::create_dir(root.join("nas")).unwrap();
        std::os::unix::fs::symlink("nas", root.join("link")).unwrap();
        for is_bind in [false, true] {
            let find_point = |path: PathBuf| {
                let entries = ["/".into(), "/proc".into(), root.join("nas")].map(|path| create_entry(path, is_bind));
                find_unmounted_entry(&resolve_path(&path).unwrap(), entries.into()).unwrap()
            };
            for name in ["nas", "nas/absent/one", "link/one"] {
                assert_eq!(find_point(root.join(name)), Some(root.join("nas")), "{name}");
            }
            assert_eq!(find_point(root.join("nas-2")), None);
            assert_eq!(find_point("/proc/absent".into()), None);
        }
    }

    #[test]
    fn find_the_file_systems_of_the_data_and_of_the_root() {
        let (proc, root) = (Path::new("/proc"), Path::new("/"));
        assert_eq!(find_local_file_system(Path::new("/proc/absent/one"), proc).unwrap(), Some(proc));
        assert_eq!(find_local_file_system(Path::new("/absent/one"), proc).unwrap(), Some(root));
        assert_eq!(find_local_file_system(Path::new("/proc/absent"), root).unwrap(), None);
    }

    #[test]
    fn find_a_directory_for_manual_mounts_only_without_a_mount() {
        let directory = tempfile::tempdir().unwrap();
        let parent = directory.path().join("mnt");
        let find_directory = |path: &Path| find_directory_without_mount(path, [&*parent, Path::new("/proc")]).unwrap();
        assert_eq!(find_directory(&parent.join("nas/one")), Some(parent.clone()));
        assert_eq!(find_directory(directory.path()), None);
        assert_eq!(find_directory(Path::new("/proc/absent")), None);
    }
}
